//! Elections, failover and the leader's calls.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use stripefs_consensus::{ConsensusError, MAX_COMMAND_SIZE, ReplicatedStore};
use stripefs_protocol::Frame;
use stripefs_rpc::Role;

use crate::cluster::{Cluster, OBSERVATION_TIME, call_service, get_address, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_proposals_apply_once_and_in_order() {
    let cluster = Cluster::start(3).await;
    let [leader, follower, _] = cluster.wait_for_roles().await;
    let store = &cluster.stores[&leader];
    let earlier_view = store.get_view();
    let replies = try_join_all((0..2000).map(|_| store.propose_command("key=x".into()))).await.unwrap();
    assert!(replies.into_iter().eq((1..=2000).map(|length| length.to_string().into_bytes())));
    assert_eq!(store.get_view().get_value(b"key").unwrap().unwrap().len(), 2000);
    assert_eq!(earlier_view.get_value(b"key"), Ok(None));
    assert_eq!(store.confirm_leadership().await, Ok(store.get_leader_term().unwrap()));
    cluster.wait_for_value("key", &"x".repeat(2000)).await;

    let expected = ConsensusError::NotLeader { leader: Some(get_address(leader)) };
    assert_eq!(cluster.stores[&follower].propose_command("key=y".into()).await, Err(expected));
    let oversized = store.propose_command(vec![b'x'; MAX_COMMAND_SIZE + 1]).await;
    assert!(matches!(oversized, Err(ConsensusError::Store(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_leader_has_every_committed_command_and_a_higher_term() {
    let mut cluster = Cluster::start(3).await;
    let mut last_term = 0;
    for round in 1..=3 {
        let leader = cluster.wait_for_leader().await;
        let term = cluster.stores[&leader].get_leader_term().unwrap();
        assert!(term > std::mem::replace(&mut last_term, term));
        assert_eq!(
            cluster.stores[&leader].propose_command("key=x".into()).await,
            Ok(round.to_string().into())
        );
        cluster.crash_replicas([leader]).await;
        cluster.wait_for_leader().await;
        cluster.start_replicas([leader]).await;
        cluster.wait_for_value("key", &"x".repeat(round)).await;
        cluster.commit_command(&format!("round{round}=done")).await;
        cluster.wait_for_value(&format!("round{round}"), "done").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_isolated_leader_cannot_confirm_or_commit_and_resigns() {
    let cluster = Cluster::start(3).await;
    let store = &cluster.stores[&cluster.wait_for_leader().await];
    let term = store.confirm_leadership().await.unwrap();
    let leader_change = store.wait_for_leader_change(Some(term));
    assert!(store.wait_for_leader_change(Some(term)).now_or_never().is_none());
    cluster.isolate_replica(cluster.wait_for_leader().await);
    let (confirmation, proposal) =
        tokio::join!(store.confirm_leadership(), store.propose_command("key=lost".into()));
    assert!(matches!(confirmation, Err(ConsensusError::NotLeader { .. })));
    assert!(matches!(proposal, Err(ConsensusError::NotLeader { .. })));
    assert!(leader_change.now_or_never().is_some() && store.get_leader_term().is_err());
    cluster.commit_command("key=kept").await;
    cluster.heal_network();
    cluster.wait_for_value("key", "kept").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_term_does_not_resume_when_its_quorum_returns() {
    let cluster = Cluster::start(3).await;
    let store = &cluster.stores[&cluster.wait_for_leader().await];
    let term = store.get_leader_term().unwrap();
    (0..3).for_each(|index| cluster.isolate_replica(index));
    store.wait_for_leader_change(Some(term)).await;
    cluster.assert_no_leader().await;
    cluster.heal_network();
    assert!(cluster.stores[&cluster.wait_for_leader().await].confirm_leadership().await.unwrap() > term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_returns_from_a_partition_or_a_restart_causes_no_election() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = cluster.wait_for_roles().await;
    let term = cluster.stores[&leader].get_leader_term().unwrap();
    cluster.isolate_replica(follower);
    tokio::time::sleep(OBSERVATION_TIME).await;
    assert!(!cluster.stores[&leader].list_replicas()[follower].is_reachable);
    cluster.heal_network();
    cluster.commit_command("key=a").await;
    cluster.wait_for_value("key", "a").await;
    cluster.crash_replicas([follower]).await;
    cluster.start_replicas([follower]).await;
    cluster.commit_command("key=b").await;
    cluster.wait_for_value("key", "ab").await;
    assert_eq!(cluster.stores[&leader].confirm_leadership().await, Ok(term));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shutdown_returns_once_another_replica_leads() {
    let cluster = Cluster::start(3).await;
    cluster.commit_command("key=a").await;
    let [leader, followers @ ..] = cluster.wait_for_roles::<3>().await;
    cluster.stores[&leader].shutdown().await;
    let leads = |index: &usize| cluster.stores[index].list_replicas()[*index].is_leader;
    assert!(followers.iter().any(leads));
    assert!(cluster.stores[&leader].get_leader_term().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_raft_frames_from_servers_bypass_the_inner_service() {
    let cluster = Cluster::start(1).await;
    wait_until("the replica leads", || cluster.find_leader()).await;
    let service = cluster.stores[&0].create_service(Arc::new(stripefs_rpc::EchoService));
    for (role, header, is_echoed) in [
        (Role::Server, &[0u8, 1][..], true),
        (Role::Server, &[], true),
        (Role::Client, &[0x7f, 1], true),
        (Role::Administrator, &[0x7f, 1], true),
        (Role::Server, &[0x7f, 1], false),
        (Role::Server, &[0x7f, 2], false),
    ] {
        let request = Frame { header: header.to_vec().into(), attachments: Vec::new() };
        let reply = call_service(service.clone(), role, request.clone()).await.unwrap();
        assert_eq!(reply == request, is_echoed, "{role:?} {header:?}");
    }
}

/// Makes each `open` of `path` block until the result is dropped. Returns `None` if the file is open.
fn block_opens(path: &Path) -> Option<File> {
    let file = File::options().append(true).create(true).open(path).unwrap();
    // Without an owner, the kernel sends no signal when the lease is contended.
    let commands = [(libc::F_SETLEASE, libc::F_WRLCK), (libc::F_SETOWN, 0)];
    // SAFETY: both commands take an integer, and the descriptor is open.
    let run_command =
        |(command, argument): (i32, i32)| unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } == 0;
    commands.into_iter().all(run_command).then_some(file)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_disk_hangs_resigns() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.wait_for_leader().await;
    let _lease = block_opens(&cluster.get_directory(leader).join("log/000000000001")).unwrap();
    // More than the first log file holds. The followers commit the rest.
    for _ in 0..20 {
        drop(cluster.stores[&leader].propose_command(vec![b'x'; 1 << 20]).await);
    }
    wait_until("another replica leads", || cluster.find_leader().filter(|index| *index != leader)).await;
    cluster.commit_command("key=a").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_resigns_when_a_command_or_a_query_hangs_in_a_read() {
    for is_query in [false, true] {
        let mut cluster = Cluster::format(3).await;
        cluster.options.snapshot_entry_count = 4;
        cluster.start_replicas(0..3).await;
        let list_tables = |cluster: &Cluster, index| {
            let entries = std::fs::read_dir(cluster.get_directory(index).join("state/0/tables")).unwrap();
            entries.map(|entry| entry.unwrap().path()).collect::<Vec<_>>()
        };
        // A start opens only the newest table, and this row is in the oldest.
        cluster.commit_command("old=a").await;
        while (0..3).any(|index| list_tables(&cluster, index).len() < 2) {
            cluster.commit_command("recent=a").await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        cluster.crash_replicas(0..3).await;
        cluster.options.snapshot_entry_count = 10_000;
        cluster.start_replicas(0..3).await;
        let leader = cluster.wait_for_leader().await;
        let leases: Vec<_> =
            list_tables(&cluster, leader).iter().filter_map(|path| block_opens(path)).collect();
        assert!(!leases.is_empty());

        let store = cluster.stores[&leader].clone();
        if is_query {
            tokio::task::spawn_blocking(move || store.get_view().get_value(b"old"));
        } else {
            tokio::spawn(store.propose_command("old=b".into()));
        }
        wait_until("another replica leads", || cluster.find_leader().filter(|index| *index != leader)).await;
        cluster.commit_command("key=a").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_is_bounded_in_bytes_although_a_follower_hangs() {
    let cluster = Cluster::start(3).await;
    let [leader, follower, hung_follower] = cluster.wait_for_roles().await;
    let _lease = block_opens(&cluster.get_directory(hung_follower).join("log/000000000001")).unwrap();
    for _ in 0..256 {
        // A busy machine can cause an election.
        while cluster.stores[&cluster.wait_for_leader().await]
            .propose_command(vec![b'x'; 1 << 20])
            .await
            .is_err()
        {}
    }
    for index in [leader, follower] {
        let count_segments = || std::fs::read_dir(cluster.get_directory(index).join("log")).unwrap().count();
        wait_until("the log has at most 10 files of 16 MiB", || (count_segments() <= 10).then_some(())).await;
    }
}

/// Waits until another replica leads after `inject_fault`, which gets the indexes of the leader and its followers.
async fn assert_leader_is_replaced(inject_fault: impl AsyncFnOnce(&Cluster, usize, [usize; 2])) {
    let cluster = Cluster::start(3).await;
    let [leader, followers @ ..] = cluster.wait_for_roles::<3>().await;
    inject_fault(&cluster, leader, followers).await;
    let find_successor =
        || followers.into_iter().find(|index| cluster.stores[index].get_leader_term().is_ok());
    wait_until("a follower leads", find_successor).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_no_follower_can_call_is_replaced() {
    assert_leader_is_replaced(async |cluster, leader, followers| {
        cluster.network.lock().blocked.extend(followers.map(|follower| (follower, leader)));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_accepts_no_connection_is_replaced() {
    assert_leader_is_replaced(async |cluster, leader, _| {
        cluster.network.lock().closed_port_indexes = vec![leader]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_link_drops_large_packets_is_replaced() {
    assert_leader_is_replaced(async |cluster, leader, _| {
        cluster.network.lock().small_mtu_index = Some(leader)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_succeeds_although_only_the_leader_has_the_last_entry() {
    assert_leader_is_replaced(async |cluster, leader, followers| {
        cluster.network.lock().blocked_data.extend(followers.map(|follower| (leader, follower)));
        let store = &cluster.stores[&leader];
        let proposal = tokio::spawn(store.propose_command("key=x".into()));
        let is_appended = || proposal.is_finished() || store.list_replicas()[followers[0]].lag > 0;
        wait_until("the leader has appended the entry", || is_appended().then_some(())).await;
        store.transfer_leadership().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_flushes_no_entry_is_listed_as_down() {
    let cluster = Cluster::start(3).await;
    let [leader, stalled, follower] = cluster.wait_for_roles().await;
    let find_status = |is_expected_up| {
        let store = cluster.stores.values().find(|store| store.get_leader_term().is_ok())?;
        (store.list_replicas()[stalled].is_reachable == is_expected_up).then_some(())
    };
    wait_until("the follower is up", || find_status(true)).await;
    cluster.network.lock().blocked_data.extend([(leader, stalled), (follower, stalled)]);
    cluster.commit_command("key=x").await;
    wait_until("the follower is down", || find_status(false)).await;
    cluster.heal_network();
    wait_until("the follower is up again", || find_status(true)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_stays_if_no_follower_accepts_connections_either() {
    let cluster = Cluster::start(3).await;
    let leader = &cluster.stores[&cluster.wait_for_leader().await];
    let term = leader.get_leader_term().unwrap();
    cluster.network.lock().closed_port_indexes = vec![0, 1, 2];
    tokio::time::sleep(std::time::Duration::from_millis(1200)).await;
    assert_eq!(leader.get_leader_term().ok(), Some(term));
}
