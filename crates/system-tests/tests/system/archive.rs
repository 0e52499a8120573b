//! Races and failures of archive, release and restore.

mod damaged_files;
mod failures;
mod lost_objects;
mod tier_changes;
mod tier_rate;

use std::time::Duration;

use stripefs_archive::TierFaults;
use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_layout::{MigrationId, ServerId};
use stripefs_protocol::metadata::{
    ArchiveAction, CancelMigration, GetMigrations, MetadataRequest, MigrationPhase, PauseMigrations,
    Residency, ServerState, SessionRequest, SetServerState,
};
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const SIZE: u64 = 40 * UNIT;
const SLOW_TIER: TierFaults =
    TierFaults { max_delay: Duration::from_secs(1), error_percent: 0, write_corruption_percent: 0 };

struct Fixture {
    cluster: Cluster,
    client: Client,
    file: std::sync::Arc<File>,
}

impl Fixture {
    async fn start() -> Self {
        Self::create_file(Cluster::start().await).await
    }

    /// Writes `SIZE` bytes of value 1 to `/file`.
    async fn create_file(cluster: Cluster) -> Self {
        let client = cluster.start_client(WaitPolicy::Timeout).0;
        let file = open_striped(&client, 3).await;
        file.write_at(0, create_data(1, SIZE)).await.unwrap();
        Self { cluster, client, file }
    }

    async fn start_action(&self, action: ArchiveAction) -> MigrationId {
        self.client.get_administration().start_archive_action(self.file.get_id(), action, None).await.unwrap()
    }

    /// Returns the reason if the migration was aborted.
    async fn wait_for_migration(&self, id: MigrationId) -> Result<(), String> {
        for _ in 0..600 {
            let request = GetMigrations { ids: vec![id], waits: true };
            match self.client.get_administration().call(request).await.unwrap().remove(0).phase {
                MigrationPhase::Finished => return Ok(()),
                MigrationPhase::Aborted { reason } => return Err(reason),
                _ => {}
            }
        }
        panic!("migration {id} does not end");
    }

    async fn run_action(&self, action: ArchiveAction) -> Result<(), String> {
        self.wait_for_migration(self.start_action(action).await).await
    }

    async fn archive_and_release(&self) {
        self.run_action(ArchiveAction::Archive).await.unwrap();
        self.run_action(ArchiveAction::Release).await.unwrap();
    }

    async fn get_residency(&self) -> Residency {
        self.client.get_archive_state(self.file.get_id()).await.unwrap().residency
    }

    fn list_objects(&self) -> Vec<String> {
        self.cluster
            .tier
            .with_objects(|objects| objects.keys().filter(|key| !key.ends_with("marker")).cloned().collect())
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_races_with_a_release_is_never_lost() {
    let fixture = Fixture::start().await;
    let (writer, _) = fixture.cluster.open_file().await;
    let mut outcomes = Vec::new();
    for delay in 0..40 {
        fixture.run_action(ArchiveAction::Archive).await.unwrap();
        // The release would otherwise wait for the deletion of the replaced copy, and lose every race.
        sleep_seconds(5).await;
        let write = async {
            sleep(Duration::from_millis(delay.into())).await;
            writer.write_at(0, create_data(2 + delay, 10)).await.unwrap();
        };
        outcomes.push(tokio::join!(fixture.run_action(ArchiveAction::Release), write).0);
        assert_eq!(read_runs(&fixture.file).await, [(2 + delay, 10), (1, SIZE - 10)]);
    }
    assert!(
        outcomes[0].as_ref().unwrap_err().contains("has changed")
            && outcomes.iter().any(|outcome| outcome.is_ok()),
        "{outcomes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_write_or_cancellation_ends_an_upload_and_its_objects_are_deleted() {
    let fixture = Fixture::start().await;
    fixture.cluster.tier.set_faults(SLOW_TIER);
    for cancels in [false, true] {
        let id = fixture.start_action(ArchiveAction::Archive).await;
        sleep_seconds(5).await;
        assert!(!fixture.list_objects().is_empty());
        if cancels {
            fixture.client.get_administration().call(CancelMigration { id }).await.unwrap();
        } else {
            fixture.file.write_at(0, create_data(2, 1)).await.unwrap();
        }
        let reason = fixture.wait_for_migration(id).await.unwrap_err();
        assert!(reason.contains(if cancels { "cancelled" } else { "was written" }), "{reason}");
        assert!(fixture.run_action(ArchiveAction::Release).await.unwrap_err().contains("no archive copy"));
        sleep_seconds(60).await;
        assert_eq!(fixture.list_objects(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_resumes_after_an_outage_and_rewrites_what_fails_verification() {
    let fixture = Fixture::start().await;
    let tier = &fixture.cluster.tier;
    tier.set_faults(SLOW_TIER);
    let id = fixture.start_action(ArchiveAction::Archive).await;
    while tier.get_written_bytes() < SIZE * 3 / 4 {
        sleep(Duration::from_millis(10)).await;
    }
    tier.set_faults(TierFaults { error_percent: 100, ..TierFaults::default() });
    sleep_seconds(100).await;
    let written_bytes = tier.get_written_bytes();
    tier.set_faults(TierFaults { write_corruption_percent: 100, ..TierFaults::default() });
    fixture.wait_for_migration(id).await.unwrap();
    assert!(tier.get_written_bytes() - written_bytes < SIZE * 3 / 4);
    fixture.run_action(ArchiveAction::Release).await.unwrap();
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
}

#[tokio::test(start_paused = true)]
async fn a_client_with_the_layout_from_before_a_release_sees_later_writes() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let (reader, link) = fixture.cluster.open_file().await;
    let is_renewal = |request: &Request| {
        matches!(request, Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))))
    };
    link.set_interceptor(move |request| if is_renewal(request) { Fault::Refuse } else { Fault::None });
    sleep_seconds(2).await;
    fixture.run_action(ArchiveAction::Release).await.unwrap();
    fixture.file.write_at(0, create_data(2, 10)).await.unwrap();
    assert_eq!(read_runs(&reader).await, [(2, 10), (1, SIZE - 10)]);
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_access_restores_a_released_file_but_stat_and_truncation_to_zero_do_not() {
    let fixture = Fixture::start().await;
    let file = &fixture.file;
    fixture.archive_and_release().await;
    assert_eq!(file.get_size().await, Ok(SIZE));
    assert_eq!(file.read_at(SIZE, 1).await, Ok(Bytes::new()));
    assert_eq!(fixture.get_residency().await, Residency::Released);
    assert_eq!(file.seek_hole(0).await, Ok(Some(SIZE)));
    fixture.archive_and_release().await;
    file.punch_hole(0..10).await.unwrap();
    fixture.archive_and_release().await;
    assert_eq!(file.append_data(create_data(3, 5)).await, Ok(SIZE));
    fixture.archive_and_release().await;
    file.set_size(SIZE + 2).await.unwrap();
    fixture.archive_and_release().await;
    assert_eq!(read_runs(file).await, [(0, 10), (1, SIZE - 10), (3, 2)]);

    fixture.archive_and_release().await;
    let read_bytes = fixture.cluster.tier.get_read_bytes();
    file.set_size(0).await.unwrap();
    file.write_at(SIZE, create_data(4, 1)).await.unwrap();
    assert_eq!(read_runs(file).await, [(0, SIZE), (4, 1)]);
    assert_eq!(fixture.cluster.tier.get_read_bytes(), read_bytes);
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_neither_for_slots_nor_for_the_queue() {
    let fixture = Fixture::start().await;
    // A small file would have slots of its own.
    fixture.file.write_at(SIZE, create_data(1, SIZE)).await.unwrap();
    let administration = fixture.client.get_administration();
    fixture.archive_and_release().await;
    let mut other_files = Vec::new();
    for index in 0..12 {
        let options = OpenOptions {
            striping: Some(Striping::new(UNIT, StripeCount::All)),
            ..OpenOptions::for_creating(0o644)
        };
        let other = fixture.client.open_path(ROOT, format!("/other-{index}"), &options).await.unwrap();
        other.write_at(0, create_data(9, 2 * SIZE)).await.unwrap();
        for action in [ArchiveAction::Archive, ArchiveAction::Release] {
            let id = administration.start_archive_action(other.get_id(), action, None).await.unwrap();
            fixture.wait_for_migration(id).await.unwrap();
        }
        other_files.push(other.get_id());
    }
    for file in other_files {
        // With a lower limit it would count as a small copy.
        fixture.client.start_restore(file, Some(33 * UNIT)).await.unwrap();
    }
    administration.call_with_id(|id| PauseMigrations { id, ids: None, is_paused: true }).await.unwrap();
    fixture.start_action(ArchiveAction::Archive).await;
    let start_time = Instant::now();
    assert_eq!(list_runs(&fixture.file.read_at(SIZE / 2, 100).await.unwrap()), [(1, 100)]);
    assert!(start_time.elapsed() < Duration::from_millis(100));
    // The limited restores ahead of this one each keep their slots for 2 s.
    sleep_seconds(1).await;
    let residency = fixture.get_residency().await;
    assert!(
        matches!(&residency, Residency::Restoring { wait_reason: Some(reason), .. } if reason.contains("slots")),
        "{residency:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_silent_tier_is_a_retryable_error_and_a_missing_object_is_a_final_one() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    fixture
        .cluster
        .tier
        .set_faults(TierFaults { max_delay: Duration::from_secs(100), ..TierFaults::default() });
    let start_time = Instant::now();
    let error = fixture.file.read_at(0, 1).await.unwrap_err();
    assert!(error.is_retryable() && error.to_string().contains("archive tier"), "{error}");
    assert!(start_time.elapsed() < Duration::from_secs(7));
    let key = fixture.list_objects().remove(0);
    fixture.cluster.tier.with_objects(|objects| objects.remove(&key));
    fixture.cluster.tier.set_faults(TierFaults::default());
    sleep_seconds(300).await;
    let error = fixture.file.read_at(0, 1).await.unwrap_err();
    assert!(error.get_errno() == libc::EIO && error.to_string().contains(&key), "{error}");
    // The restore finishes once nothing needs the object.
    fixture.file.write_at(0, create_data(2, UNIT)).await.unwrap();
    sleep_seconds(10).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);
    assert_eq!(read_runs(&fixture.file).await, [(2, UNIT), (1, SIZE - UNIT)]);
}

/// Runs `actions` while the overflow of an append is not copied.
async fn interrupt_append(actions: impl AsyncFnOnce(&Fixture)) {
    let fixture = Fixture::start().await;
    fixture.file.set_size(SIZE - 10).await.unwrap();
    let (appender, link) = fixture.cluster.open_file().await;
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Mutate(Mutate {
            operation: Operation::CopyOverflow { .. },
            ..
        })) => Fault::Delay(Duration::from_secs(3)),
        _ => Fault::None,
    });
    let actions = async {
        sleep_seconds(1).await;
        link.clear_interceptor();
        actions(&fixture).await;
    };
    assert_eq!(tokio::join!(appender.append_data(create_data(2, 30)), actions).0, Ok(SIZE - 10));
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE - 10), (2, 30)]);
}

#[tokio::test(start_paused = true)]
async fn an_archive_copy_never_ends_within_an_append() {
    interrupt_append(async |fixture| {
        assert!(fixture.run_action(ArchiveAction::Archive).await.unwrap_err().contains("written"));
        sleep(Duration::from_millis(100)).await;
        fixture.run_action(ArchiveAction::Archive).await.unwrap();
        fixture.run_action(ArchiveAction::Release).await.unwrap();
        assert_eq!(read_runs(&fixture.file).await, [(1, SIZE - 10), (2, 30)]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_dirty_copy_and_its_file_are_deleted_promptly_unless_the_tier_fails() {
    for restarts_in_outage in [false, true] {
        let fixture = Fixture::start().await;
        // The inode is deleted first. The record keeps the replicas.
        let file_exists = async || {
            let view = fixture.cluster.consensus.get_view();
            stripefs_controller_state::get_file_summary(&*view, fixture.file.get_id()).unwrap().is_some()
        };
        fixture.run_action(ArchiveAction::Archive).await.unwrap();
        fixture.file.write_at(0, create_data(2, 1)).await.unwrap();
        fixture.file.close().await.unwrap();
        let error_percent = if restarts_in_outage { 100 } else { 0 };
        fixture.cluster.tier.set_faults(TierFaults { error_percent, ..TierFaults::default() });
        fixture.client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
        empty_trash(&fixture.client).await;
        sleep_seconds(3).await;
        if restarts_in_outage {
            fixture.cluster.restart_metadata();
            sleep_seconds(60).await;
            assert!(file_exists().await, "the new leader has deleted the file before its copy");
            fixture.cluster.tier.set_faults(TierFaults::default());
            wait_until("the file is deleted", async || !file_exists().await).await;
        }
        assert!(!file_exists().await && fixture.list_objects().is_empty(), "{restarts_in_outage}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unlink_alone_deletes_the_replicas_the_copy_and_the_record_after_the_retention() {
    for retention_seconds in [0, 60] {
        let trash_retention = Some(Duration::from_secs(retention_seconds));
        let options = stripefs_metadata::MetadataOptions { trash_retention, ..Default::default() };
        let fixture = Fixture::create_file(Cluster::start_with(options, |_, _| {}).await).await;
        let (cluster, file) = (&fixture.cluster, fixture.file.get_id());
        let list_remains = || {
            let summary = stripefs_controller_state::get_file_summary(&*cluster.consensus.get_view(), file);
            let has_replicas = cluster.disks.iter().any(|disk| disk.get_usage().replica_count > 0);
            [has_replicas, !fixture.list_objects().is_empty(), summary.unwrap().is_some()]
        };
        let case = format!("retention_seconds={retention_seconds}");
        fixture.run_action(ArchiveAction::Archive).await.unwrap();
        fixture.client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
        sleep_seconds(retention_seconds + 20).await;
        assert_eq!(list_remains(), [true; 3], "the file is open: {case}");
        fixture.file.close().await.unwrap();
        if retention_seconds > 0 {
            sleep_seconds(retention_seconds).await;
            assert_eq!(list_remains(), [true; 3], "the retention has not passed: {case}");
        }
        sleep_seconds(20).await;
        assert_eq!(list_remains(), [false; 3], "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_with_a_stale_copy_is_deleted_only_after_that_copy() {
    for stale_copy in ["dirty", "backing", "replaced"] {
        let fixture = Fixture::start().await;
        let (client, tier) = (&fixture.client, &fixture.cluster.tier);
        // A file that has left the trash has only this record.
        let file_exists = async |file| {
            let view = fixture.cluster.consensus.get_view();
            stripefs_controller_state::get_file_summary(&*view, file).unwrap().is_some()
        };
        fixture.run_action(ArchiveAction::Archive).await.unwrap();
        let stale_manifest =
            fixture.list_objects().into_iter().find(|key| key.ends_with("/manifest")).unwrap();
        if stale_copy == "backing" {
            fixture.run_action(ArchiveAction::Release).await.unwrap();
            tier.set_faults(TierFaults { max_delay: Duration::from_secs(1), ..TierFaults::default() });
        }
        fixture.file.write_at(0, create_data(2, 1)).await.unwrap();
        if stale_copy == "replaced" {
            fixture.run_action(ArchiveAction::Archive).await.unwrap();
        }
        tier.set_faults(TierFaults { error_percent: 100, ..TierFaults::default() });
        let is_restoring = matches!(fixture.get_residency().await, Residency::Restoring { .. });
        assert_eq!(is_restoring, stale_copy == "backing");
        fixture.file.close().await.unwrap();
        client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
        let other_file = open_striped(client, 1).await;
        other_file.close().await.unwrap();
        client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
        // Both files pass through the trash.
        sleep_seconds(3).await;
        empty_trash(client).await;
        sleep_seconds(3).await;
        assert!(!file_exists(other_file.get_id()).await, "the tier delays the deletion of another file");
        sleep(Duration::from_secs(60)).await;
        assert!(file_exists(fixture.file.get_id()).await, "the file with a {stale_copy} copy is deleted");

        tier.set_faults(TierFaults::default());
        wait_until("the file is deleted", async || !file_exists(fixture.file.get_id()).await).await;
        assert!(!fixture.list_objects().contains(&stale_manifest), "the {stale_copy} copy remains");
        wait_until("all copies are deleted", async || fixture.list_objects().is_empty()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_write_to_a_deleted_copy_is_collected_but_no_other_object() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let late_key = fixture.list_objects().remove(0);
    fixture.file.write_at(0, create_data(2, 1)).await.unwrap();
    fixture.archive_and_release().await;
    sleep_seconds(10).await;
    assert!(!fixture.list_objects().contains(&late_key));
    let add_object =
        |key: String| fixture.cluster.tier.with_objects(|objects| objects.insert(key, Bytes::new()));
    add_object(format!("{:032x}/0/1/0", 7));
    add_object(late_key.replace("/0/1/", "/0/3/"));
    let expected = fixture.list_objects();
    add_object(late_key);
    sleep_seconds(40).await;
    assert_eq!(fixture.list_objects(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_restore_finishes_although_its_primaries_are_unloaded_between_retries() {
    let idle_timeout = Duration::from_millis(300);
    let cluster =
        Cluster::start_with(Default::default(), |_, options| options.idle_timeout = idle_timeout).await;
    let fixture = Fixture::create_file(cluster).await;
    fixture.archive_and_release().await;
    fixture.cluster.tier.set_faults(TierFaults { error_percent: 100, ..TierFaults::default() });
    fixture.client.start_restore(fixture.file.get_id(), None).await.unwrap();
    sleep_seconds(20).await;
    fixture.cluster.tier.set_faults(TierFaults::default());
    sleep_seconds(20).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);
}

#[tokio::test(start_paused = true)]
async fn a_restore_uses_a_draining_server_if_reads_would_otherwise_wait() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    let request = SetServerState { servers: [0, 1, 2].map(ServerId).into(), state: ServerState::Draining };
    fixture.client.get_administration().call(request).await.unwrap();
    let read = tokio::time::timeout(Duration::from_secs(5), read_runs(&fixture.file));
    assert_eq!(read.await.unwrap(), [(1, SIZE)]);
}
