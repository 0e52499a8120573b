//! Clusters that fill up.

mod coded;
mod full_targets;
mod headroom;
mod trash;
mod unlinks;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_layout::{ComponentChange, MAX_FILE_SIZE, MIB, MigrationId, ServerId};
use stripefs_protocol::metadata::{
    ArchiveAction, CheckServerStop, GetMigrations, MigrationPhase, ServerState, SetServerState, StopBlocker,
};
use stripefs_protocol::storage::{StorageError, StorageRequest};
use stripefs_rpc::{CallError, Lane, Transport};
use tokio::time::{Instant, timeout};

use crate::fixture::*;

const RECORD_BYTES: u64 = 4 * UNIT;

struct Setup {
    cluster: Cluster,
    client: Client,
}

fn get_record_value(index: u64) -> u8 {
    (index % 250) as u8 + 1
}

async fn write_records(file: &File, size: u64) -> Result<(), Error> {
    for index in 0..size / RECORD_BYTES {
        file.write_at(index * RECORD_BYTES, create_data(get_record_value(index), RECORD_BYTES)).await?;
    }
    Ok(())
}

/// Returns the acknowledged bytes.
async fn write_until_full(file: &File) -> u64 {
    for index in 0.. {
        let data = create_data(get_record_value(index), RECORD_BYTES);
        if let Err(error) = file.write_at(index * RECORD_BYTES, data).await {
            assert_eq!(error.get_errno(), libc::ENOSPC, "{error}");
            return index * RECORD_BYTES;
        }
    }
    unreachable!("the disks are finite")
}

async fn assert_records(file: &File, size: u64) {
    let expected: Vec<_> =
        (0..size / RECORD_BYTES).map(|index| (get_record_value(index), RECORD_BYTES)).collect();
    assert_eq!(list_runs(&file.read_at(0, size as usize).await.unwrap()), expected);
}

impl Setup {
    /// From six servers on, each stripe unit is a codeword.
    async fn start<const N: usize>(capacities_mib: [u64; N]) -> Self {
        Self::start_with_pools(capacities_mib, 0).await
    }

    /// The first `named_count` servers form a pool of their own.
    async fn start_with_pools<const N: usize>(capacities_mib: [u64; N], named_count: u8) -> Self {
        Self::start_with_options(capacities_mib, named_count, Default::default()).await
    }

    async fn start_with_options<const N: usize>(
        capacities_mib: [u64; N],
        named_count: u8,
        mut options: stripefs_metadata::MetadataOptions,
    ) -> Self {
        options.controller.coding.min_fragment_length = UNIT as u32 / 8;
        options.controller.coding.inline_length = 0;
        let cluster = Cluster::start_sized(N as u8, options, |host, options| {
            options.pool = (host <= named_count).then(|| "flash".into())
        })
        .await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let setup = Self { cluster, client };
        setup.set_capacities(capacities_mib).await;
        setup
    }

    async fn set_capacities<const N: usize>(&self, capacities_mib: [u64; N]) {
        self.cluster.disks.iter().zip(capacities_mib).for_each(|(disk, mib)| disk.set_capacity(mib * MIB));
        sleep_seconds(1).await;
    }

    /// Empty `servers` permit all.
    async fn create_file(&self, name: &str, stripe_count: u32, servers: &[u32]) -> Arc<File> {
        let placement =
            Placement { servers: servers.iter().copied().map(ServerId).collect(), ..Placement::default() };
        let striping = Some(Striping { placement, ..Striping::new(UNIT, StripeCount::AtMost(stripe_count)) });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        Arc::new(self.client.open_path(ROOT, &format!("/{name}"), &options).await.unwrap())
    }

    async fn get_available_bytes(&self) -> u64 {
        self.client.get_capacity().await.unwrap().available_bytes
    }

    fn list_stored_bytes(&self) -> Vec<u64> {
        self.cluster.disks.iter().map(|disk| disk.get_usage().stored_bytes).collect()
    }

    async fn drain_servers(&self, servers: &[u32]) {
        let request = SetServerState {
            servers: servers.iter().copied().map(ServerId).collect(),
            state: ServerState::Draining,
        };
        self.client.get_administration().call(request).await.unwrap();
    }

    async fn list_stop_blockers(&self, server: u32) -> Vec<StopBlocker> {
        let request = CheckServerStop { servers: vec![ServerId(server)], after: None };
        let check = self.client.get_administration().call(request).await.unwrap();
        check.blockers.into_iter().map(|(_, blocker)| blocker).collect()
    }

    async fn stop_server(&self, index: usize) {
        let status = self.client.get_administration().get_status().await.unwrap();
        self.cluster.stop_server(status.servers[index].address);
    }

    async fn count_degraded_objects(&self) -> u64 {
        self.client.get_administration().get_status().await.unwrap().data.degraded_object_count
    }

    async fn wait_for_migration(&self, id: MigrationId) -> MigrationPhase {
        let (administration, request) =
            (self.client.get_administration(), GetMigrations { ids: vec![id], waits: true });
        let wait = async {
            loop {
                let phase = administration.call(request.clone()).await.unwrap().remove(0).phase;
                if phase.has_ended() {
                    return phase;
                }
            }
        };
        timeout(Duration::from_secs(120), wait).await.expect("the migration ends")
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_cluster_serves_reads_and_overwrites_and_takes_data_again_after_a_deletion() {
    let setup = Setup::start([32; 4]).await;
    assert_eq!(setup.get_available_bytes().await, 48 * MIB, "one server is headroom");
    let names: Vec<_> = (0..16).map(|index| format!("file-{index}")).collect();
    let files = join_all(names.iter().map(|name| setup.create_file(name, 2, &[]))).await;
    let sizes = join_all(files.iter().map(|file| write_until_full(file))).await;
    let stored_bytes: u64 = setup.list_stored_bytes().iter().sum();
    assert!((96 * MIB..104 * MIB).contains(&stored_bytes), "{stored_bytes}");
    sleep_seconds(5).await;
    assert_eq!((setup.get_available_bytes().await, setup.count_degraded_objects().await), (0, 0));
    for (file, &size) in files.iter().zip(&sizes) {
        assert_records(file, size).await;
        write_records(file, size).await.unwrap();
    }

    let start_time = Instant::now();
    let error = files[0].write_at(1 << 30, create_data(1, UNIT)).await.unwrap_err();
    assert_eq!(error.get_errno(), libc::ENOSPC);
    assert!(start_time.elapsed() < Duration::from_millis(500), "{:?}", start_time.elapsed());
    for (file, name) in files.iter().zip(&names).skip(8) {
        assert!(matches!(file.close().await, Err(Error::EarlierWriteFailed(_))));
        setup.client.unlink_file(ROOT, FileId::ROOT, name.as_bytes()).await.unwrap();
    }
    while setup.list_stored_bytes().iter().sum::<u64>() > 88 * MIB {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    files[0].write_at(1 << 30, create_data(1, UNIT)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_object_stays_readable_while_it_leaves_two_full_targets() {
    let setup = Setup::start([16, 16, 64, 64]).await;
    let file = setup.create_file("file", 1, &[0, 1]).await;
    write_records(&file, 15 * MIB).await.unwrap();
    // The copies to the other servers take minutes.
    setup.cluster.change_durations[2..]
        .iter()
        .for_each(|duration| *duration.lock() = Duration::from_millis(200));
    let writer = tokio::spawn({
        let file = file.clone();
        async move { write_records(&file, 20 * MIB).await }
    });
    for _ in 0..30 {
        let StripingReport::File { objects, .. } = setup.client.get_striping(file.get_id()).await.unwrap()
        else {
            panic!("expected a file");
        };
        assert!(objects[0].replicas[0].is_complete, "{objects:?}");
        assert_eq!(file.read_at(0, 1).await.unwrap()[..], [1]);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    writer.abort();
}

#[tokio::test(start_paused = true)]
async fn the_stop_check_counts_no_draining_server_as_a_spare() {
    let setup = Setup::start([64; 3]).await;
    write_records(&*setup.create_file("file", 1, &[0, 1]).await, MIB).await.unwrap();
    write_records(&*setup.create_file("other", 1, &[1, 2]).await, MIB).await.unwrap();
    assert_eq!(setup.list_stop_blockers(0).await, []);

    let pause = |id| stripefs_protocol::metadata::PauseMigrations { id, ids: None, is_paused: true };
    setup.client.get_administration().call_with_id(pause).await.unwrap();
    setup.drain_servers(&[2]).await;
    sleep_seconds(5).await;
    assert!(setup.list_stored_bytes()[2] > 0);
    assert_eq!(setup.list_stop_blockers(0).await, [StopBlocker::TooFewDomains]);
}

#[tokio::test(start_paused = true)]
async fn drained_servers_take_no_data_when_the_others_are_full_or_down() {
    let setup = Setup::start([16; 4]).await;
    let file = setup.create_file("file", 4, &[]).await;
    write_records(&file, 4 * MIB).await.unwrap();
    setup.drain_servers(&[2, 3]).await;
    sleep_seconds(10).await;
    assert_eq!(setup.list_stored_bytes()[2..], [0, 0]);
    let size = write_until_full(&file).await;
    assert_records(&file, size).await;
    let start_time = Instant::now();
    assert!(file.write_at(size, create_data(1, RECORD_BYTES)).await.is_err());
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());

    setup.set_capacities([64; 4]).await;
    setup.stop_server(1).await;
    assert!(file.write_at(0, create_data(1, UNIT)).await.is_err());
    assert!(setup.create_file("new", 1, &[]).await.write_at(0, create_data(1, UNIT)).await.is_err());
    assert!(setup.cluster.disks[2..].iter().all(|disk| disk.get_usage().replica_count == 0));
}

#[tokio::test(start_paused = true)]
async fn restripes_that_fit_only_one_at_a_time_all_finish() {
    let setup = Setup::start([64; 4]).await;
    let mut files = Vec::new();
    for (index, servers) in [[0, 1], [2, 3], [0, 2], [1, 3]].iter().enumerate() {
        files.push(setup.create_file(&format!("file-{index}"), 2, servers).await);
        write_records(&files[index], 20 * MIB).await.unwrap();
    }
    let other = setup.create_file("other", 4, &[]).await;
    write_records(&other, 2 * MIB).await.unwrap();
    sleep_seconds(1).await;
    let administration = setup.client.get_administration();
    let mut ids = Vec::new();
    for file in &files {
        let change = ComponentChange {
            end: MAX_FILE_SIZE,
            stripe_size: None,
            stripe_count: Some(StripeCount::AtMost(4)),
        };
        let placement = Placement { servers: (0..4).map(ServerId).collect(), ..Placement::default() };
        ids.push(
            administration
                .start_restripe(file.get_id(), vec![change], placement, Some(8 * MIB))
                .await
                .unwrap(),
        );
    }
    let overwrites = async {
        loop {
            write_records(&other, 2 * MIB).await.unwrap();
            assert!(setup.cluster.disks.iter().all(|disk| disk.get_usage().available_bytes > 0));
        }
    };
    tokio::select! {
        phases = join_all(ids.iter().map(|&id| setup.wait_for_migration(id))) => {
            assert_eq!(phases, vec![MigrationPhase::Finished; 4]);
        }
        () = overwrites => {}
    }
    for file in &files {
        assert_records(file, 20 * MIB).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_drain_of_an_open_file_that_cannot_fit_is_blocked_and_copies_nothing() {
    let setup = Setup::start([64, 64, 16, 16]).await;
    let file = setup.create_file("file", 1, &[0, 1]).await;
    write_records(&file, 24 * MIB).await.unwrap();
    setup.drain_servers(&[0]).await;
    for _ in 0..10 {
        sleep_seconds(2).await;
        let status = setup.client.get_administration().get_status().await.unwrap();
        assert!(status.servers[0].drain_blocker.as_ref().is_some_and(|reason| reason.contains("has space")));
        assert_eq!((status.data.running_migration_count, &setup.list_stored_bytes()[2..]), (0, &[0, 0][..]));
    }
    setup.set_capacities([64; 4]).await;
    sleep_seconds(10).await;
    assert_eq!(setup.list_stored_bytes()[0], 0);
    assert_records(&file, 24 * MIB).await;
}

#[tokio::test(start_paused = true)]
async fn a_nearly_full_cluster_takes_overwrites_and_repairs_itself_after_the_loss_of_a_server() {
    for (file_count, stripe_count) in [(1, 4), (2, 4), (6, 1), (6, 4), (9, 2), (12, 1), (20, 1)] {
        let setup = Setup::start([64; 4]).await;
        let size = setup.get_available_bytes().await * 86 / 100 / file_count / RECORD_BYTES * RECORD_BYTES;
        let mut files = Vec::new();
        for index in 0..file_count as usize {
            files.push(setup.create_file(&format!("file-{index}"), stripe_count, &[]).await);
            write_records(&files[index], size).await.unwrap();
        }
        sleep_seconds(10).await;
        // An object of server 0 has two other servers to go to. If both lack space, its replacement needs a move.
        let lacks_space = |stored_bytes: &&u64| **stored_bytes + size > 63 * MIB;
        let may_need_move =
            stripe_count == 1 && setup.list_stored_bytes()[1..].iter().filter(lacks_space).count() >= 2;
        let mut blockers = setup.list_stop_blockers(0).await;
        blockers.retain(|blocker| !may_need_move || *blocker != StopBlocker::NoSpace);
        assert_eq!(blockers, [], "{file_count} files of {stripe_count} stripes");
        setup.stop_server(0).await;
        for delay_seconds in [0, 400] {
            sleep_seconds(delay_seconds).await;
            for file in &files {
                let result = write_records(file, size).await;
                assert_eq!(result, Ok(()), "{file_count} files of {stripe_count} stripes");
                assert_records(file, size).await;
            }
        }
        assert_eq!(setup.count_degraded_objects().await, 0, "{file_count} files of {stripe_count} stripes");
    }
}

/// Has its own runtime, because a cluster's tasks run until that ends.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn check_overwrites_after_stop(placement_seed: u64) {
    let mut options = stripefs_metadata::MetadataOptions::default();
    options.controller.placement_seed = Some(placement_seed);
    let setup = Setup::start_with_options([64; 4], 0, options).await;
    let (size, mut files) = (55 * RECORD_BYTES, Vec::new());
    for index in 0..6 {
        files.push(setup.create_file(&format!("file-{index}"), 1, &[]).await);
        write_records(&files[index], size).await.unwrap();
    }
    sleep_seconds(10).await;
    // This includes the placements in which `ok-to-stop` refuses, because an object needs a move.
    setup.stop_server(0).await;
    for file in &files {
        assert_eq!(write_records(file, size).await, Ok(()), "placement_seed={placement_seed}");
    }
    sleep_seconds(400).await;
    assert_eq!(setup.count_degraded_objects().await, 0, "placement_seed={placement_seed}");
    setup.cluster.stop_all_nodes();
}

#[test]
fn overwrites_succeed_just_after_an_approved_stop_in_every_placement() {
    (1..=40).for_each(check_overwrites_after_stop);
}

#[tokio::test(start_paused = true)]
async fn the_first_replacement_of_an_open_file_has_space_for_its_object() {
    let setup = Setup::start([64, 64, 0, 64]).await;
    // Without the object's size, the failover would prefer the listed server 2.
    let file = setup.create_file("file", 1, &[0, 1, 2]).await;
    write_records(&file, 8 * MIB).await.unwrap();
    setup.set_capacities([64, 64, 4, 64]).await;
    sleep_seconds(10).await;
    setup.stop_server(0).await;
    write_records(&file, RECORD_BYTES).await.unwrap();
    sleep_seconds(5).await;
    // A move of the replacement would have started the rebuild.
    assert_eq!(setup.list_stored_bytes()[2..], [0, RECORD_BYTES]);
}

#[tokio::test(start_paused = true)]
async fn a_stop_is_refused_if_no_other_server_can_take_an_object() {
    let setup = Setup::start([64, 64, 16, 16]).await;
    let file = setup.create_file("file", 1, &[0, 1]).await;
    write_records(&file, 8 * MIB).await.unwrap();
    sleep_seconds(1).await;
    assert_eq!(setup.list_stop_blockers(0).await, []);
    write_records(&file, 24 * MIB).await.unwrap();
    sleep_seconds(1).await;
    assert_eq!(setup.list_stop_blockers(0).await, [StopBlocker::NoSpace]);
}

#[tokio::test(start_paused = true)]
async fn a_stop_is_approved_only_if_the_rebuild_of_whole_objects_ends() {
    let mut approved_count = 0;
    for (file_count, size_mib) in [(6, 14), (6, 15), (7, 13), (10, 8), (11, 8), (12, 8), (17, 5), (19, 5)] {
        let setup = Setup::start([64; 4]).await;
        setup.write_files(file_count, 1, size_mib * MIB).await;
        let blockers = setup.list_stop_blockers(0).await;
        assert!(blockers.iter().all(|blocker| *blocker == StopBlocker::NoSpace), "{blockers:?}");
        if blockers.is_empty() {
            approved_count += 1;
            setup.stop_server(0).await;
            sleep_seconds(400).await;
            assert_eq!(setup.count_degraded_objects().await, 0, "{file_count} files of {size_mib} MiB");
        }
    }
    assert!(approved_count >= 2, "{approved_count}");
}

#[tokio::test(start_paused = true)]
async fn a_released_file_that_does_not_fit_is_readable_and_restored_once_it_fits() {
    let setup = Setup::start([32; 4]).await;
    let file = setup.create_file("file", 4, &[]).await;
    write_records(&file, 32 * MIB).await.unwrap();
    let id = file.get_id();
    file.close().await.unwrap();
    for action in [ArchiveAction::Archive, ArchiveAction::Release] {
        let migration =
            setup.client.get_administration().start_archive_action(id, action, None).await.unwrap();
        assert_eq!(setup.wait_for_migration(migration).await, MigrationPhase::Finished);
    }
    sleep_seconds(60).await;
    let filler = setup.create_file("filler", 4, &[]).await;
    write_records(&filler, 32 * MIB).await.unwrap();
    sleep_seconds(1).await;
    let file = setup.client.open_file(ROOT, id, 4).await.unwrap();
    assert_records(&file, RECORD_BYTES).await;
    sleep_seconds(30).await;
    assert!(setup.list_stored_bytes().iter().sum::<u64>() < 80 * MIB, "{:?}", setup.list_stored_bytes());
    for offset in (0..32 * MIB).step_by(MIB as usize) {
        file.read_at(offset, MIB as usize).await.unwrap();
        sleep_seconds(1).await;
    }
    // One of the four servers is headroom.
    assert!(setup.list_stored_bytes().iter().sum::<u64>() < 100 * MIB, "{:?}", setup.list_stored_bytes());
    filler.set_size(0).await.unwrap();
    sleep_seconds(30).await;
    assert_eq!(setup.list_stored_bytes().iter().sum::<u64>(), 64 * MIB);
    assert_records(&file, 32 * MIB).await;
}

#[tokio::test(start_paused = true)]
async fn a_duplicate_of_an_attempt_that_failed_for_lack_of_space_never_takes_effect() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    cluster.disks.iter().for_each(|disk| disk.set_capacity(disk.get_usage().stored_bytes));
    let (sender, attempts) = std::sync::mpsc::channel();
    link.set_interceptor(move |request| {
        if let Request::Storage(StorageRequest::Mutate(attempt)) = request {
            sender.send(attempt.clone()).unwrap();
        }
        Fault::None
    });
    assert_eq!(file.write_at(0, create_data(2, UNIT)).await.unwrap_err().get_errno(), libc::ENOSPC);
    link.clear_interceptor();

    cluster.disks.iter().for_each(|disk| disk.set_capacity(1000 * MIB));
    let StripingReport::File { objects, .. } = client.get_striping(file.get_id()).await.unwrap() else {
        panic!("not a file")
    };
    let duplicate = attempts.try_iter().last().unwrap();
    let transport: Arc<dyn Transport> = link;
    let (other, _) = cluster.open_file().await;
    other.write_at(0, create_data(3, 10)).await.unwrap();
    let result = transport.call(objects[0].replicas[0].location.address, Lane::Control, duplicate).await;
    assert!(matches!(result, Err(CallError::Service(StorageError::DeadlineExpired(_)))), "{result:?}");
    assert_eq!(read_runs(&file).await, [(3, 10)]);
}
