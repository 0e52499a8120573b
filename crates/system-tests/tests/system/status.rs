//! The status of an outage that affects more files than one page of an index holds.

use std::collections::BTreeSet;

use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_protocol::metadata::{
    FilePage, ListUnreadableFiles, ServerState, SetServerState, UnreadableCause,
};

use crate::fixture::*;

const FILE_COUNT: usize = 3 * FilePage::MAX_FILE_COUNT;

#[tokio::test(start_paused = true)]
async fn the_counts_and_the_list_span_all_pages() {
    let cluster = Cluster::start().await;
    let client = cluster.start_client(WaitPolicy::Timeout).0;
    let administration = client.get_administration();
    let servers = administration.get_status().await.unwrap().servers;
    let (stopped, running) = (&servers[..3], servers[3].id);
    let mut expected = BTreeSet::new();
    for index in 0..FILE_COUNT {
        let file =
            client.open_path(ROOT, format!("/{index}"), &OpenOptions::for_creating(0o644)).await.unwrap();
        file.write_at(0, create_data(1, 1)).await.unwrap();
        let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
            panic!("file {index} has no layout");
        };
        if objects[0].replicas.iter().all(|replica| replica.server != running) {
            expected.insert(file.get_id());
        }
        file.close().await.unwrap();
    }
    assert!(expected.len() > FilePage::MAX_FILE_COUNT && expected.len() < FILE_COUNT);
    cluster.wait_until_quiescent().await;
    stopped.iter().for_each(|server| cluster.stop_server(server.address));
    sleep_seconds(10).await;

    let data = administration.get_status().await.unwrap().data;
    assert_eq!(data.unavailable_file_count, expected.len() as u64);
    assert!(data.needed_servers.iter().eq(stopped.iter().map(|server| &server.id)));
    let mut request = ListUnreadableFiles { cause: UnreadableCause::Unavailable, after: None };
    let mut listed = Vec::new();
    loop {
        let page = administration.call(request.clone()).await.unwrap();
        listed.extend(page.files);
        request.after = page.next;
        if request.after.is_none() {
            break;
        }
    }
    assert_eq!(listed, Vec::from_iter(expected));
}

#[tokio::test(start_paused = true)]
async fn an_object_stays_degraded_while_a_drain_waits_for_both_of_its_copies() {
    let cluster = Cluster::start_sized(4, Default::default(), |_, _| {}).await;
    let client = cluster.start_client(WaitPolicy::Timeout).0;
    let (administration, file) = (client.get_administration(), open_striped(&client, 1).await);
    file.write_at(0, create_data(1, 10)).await.unwrap();
    file.close().await.unwrap();
    cluster.wait_until_quiescent().await;
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout");
    };
    let servers = Vec::from_iter(objects[0].replicas.iter().map(|replica| replica.server));
    servers.iter().for_each(|server| cluster.stop_server(get_address(server.0 as u8 + 1)));
    sleep_seconds(10).await;
    administration.call(SetServerState { servers, state: ServerState::Draining }).await.unwrap();
    sleep_seconds(10).await;
    let data = administration.get_status().await.unwrap().data;
    assert_eq!((data.unavailable_file_count, data.degraded_object_count), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_new_spelling_of_a_failure_domain_is_refused() {
    let mut cluster = Cluster::start().await;
    for (domain, is_accepted) in [("Server-2", false), ("Server-1", true), ("server-2", true)] {
        let disk = cluster.disks[0].take_snapshot();
        let result =
            cluster.try_restart_server(0, disk, |_, options| options.failure_domain = domain.into()).await;
        assert_eq!(result.is_ok(), is_accepted, "{domain}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_is_unavailable_while_its_only_reachable_copy_is_damaged() {
    let cluster = Cluster::start().await;
    let client = cluster.start_client(WaitPolicy::Timeout).0;
    let (administration, file) = (client.get_administration(), open_striped(&client, 1).await);
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    file.close().await.unwrap();
    cluster.wait_until_quiescent().await;
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout");
    };
    let [primary, backup] = [0, 1].map(|index| objects[0].replicas[index].server);
    let reconnect_backup = cluster.disconnect_server(get_address(backup.0 as u8 + 1));
    let disk = &cluster.disks[primary.0 as usize];
    assert!(disk.corrupt_range(disk.list_replicas(None, 1).unwrap()[0].replica, 0..1));
    let file = client.open_file(ROOT, file.get_id(), libc::R_OK as u8).await.unwrap();
    assert!(file.read_at(0, 1).await.unwrap_err().is_retryable());

    let data = administration.get_status().await.unwrap().data;
    assert_eq!((data.unavailable_files, data.needed_servers), (vec![file.get_id()], vec![backup]));
    let request = ListUnreadableFiles { cause: UnreadableCause::Unavailable, after: None };
    assert_eq!(administration.call(request).await.unwrap().files, [file.get_id()]);
    reconnect_backup();
    sleep_seconds(10).await;
    assert_eq!(administration.get_status().await.unwrap().data.unavailable_file_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_only_the_leader_cannot_call_keeps_taking_writes() {
    let cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (file, _) = cluster.open_file().await;
    file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
    drop(cluster.block_port(get_address(2), true));
    sleep_seconds(10).await;
    file.write_at(0, create_data(2, 3 * UNIT)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn neither_a_new_leader_nor_a_majority_of_blocked_ports_reports_one_as_up() {
    for blocked_count in [1, 3] {
        let cluster = Cluster::start().await;
        let administration =
            cluster.start_client(stripefs_client::WaitPolicy::Forever).0.get_administration();
        (1..=blocked_count).for_each(|host| drop(cluster.block_port(get_address(host), false)));
        cluster.consensus.set_leader(Some(0), Default::default());
        let servers = administration.get_status().await.unwrap().servers;
        assert_eq!(servers.iter().filter(|server| !server.is_up).count(), usize::from(blocked_count));
    }
}

#[tokio::test(start_paused = true)]
async fn refused_probes_do_not_count_a_server_as_down_before_its_heartbeats_do() {
    for delay in (0..500).step_by(25).map(std::time::Duration::from_millis) {
        let cluster = Cluster::start().await;
        let administration =
            cluster.start_client(stripefs_client::WaitPolicy::Forever).0.get_administration();
        tokio::time::sleep(delay).await;
        // The last heartbeat follows the first refused probe.
        drop(cluster.block_port(get_address(1), false));
        tokio::time::sleep(stripefs_protocol::timing::HEARTBEAT_INTERVAL).await;
        cluster.stop_server(get_address(1));
        tokio::time::sleep(2 * stripefs_protocol::timing::HEARTBEAT_INTERVAL).await;
        assert!(administration.get_status().await.unwrap().servers[0].is_up, "{delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn placement_depends_on_its_seed_and_on_no_other_random_number() {
    let list_primaries = async |seed, skipped_count| {
        let mut options = stripefs_metadata::MetadataOptions::default();
        options.controller.placement_seed = Some(seed);
        let cluster = Cluster::start_with(options, |_, _| {}).await;
        for _ in 0..skipped_count {
            stripefs_runtime::Environment::get_random(&*cluster.environment);
        }
        let (client, mut primaries) = (cluster.start_client(WaitPolicy::Timeout).0, Vec::new());
        for index in 0..8 {
            let options = OpenOptions::for_creating(0o644);
            let file = client.open_path(ROOT, format!("/{index}"), &options).await.unwrap();
            file.write_at(0, create_data(1, 1)).await.unwrap();
            let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
                panic!("the file has no layout");
            };
            primaries.push(objects[0].replicas[0].server);
        }
        primaries
    };
    let primaries = list_primaries(1, 0).await;
    assert_eq!(list_primaries(1, 5).await, primaries);
    assert_ne!(list_primaries(2, 0).await, primaries);
}
