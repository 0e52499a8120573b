//! Removed files: their recovery, who may see them, and their end.

use std::time::Duration;

use stripefs_archive::TierFaults;
use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{FinalizeUpgrade, GetMigrations, QuotaSubject, SetQuota};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

pub const ALICE: &User = &User { uid: 1001, gid: 1001, supplementary_groups: Vec::new() };
pub const BOB: &User = &User { uid: 1002, gid: 1002, supplementary_groups: Vec::new() };
const CAROL: &User = &User { uid: 1003, gid: 1003, supplementary_groups: Vec::new() };

pub async fn list_entries(client: &Client, user: &User, directory: FileId) -> Vec<TrashEntry> {
    let page = client.list_trash(user, directory, TrashQuery::default()).await.unwrap();
    assert_eq!(page.next, None);
    page.entries
}

pub async fn list_names(client: &Client, user: &User, directory: FileId) -> Vec<String> {
    let entries = list_entries(client, user, directory).await;
    entries.iter().map(|entry| String::from_utf8_lossy(&entry.name.0).into()).collect()
}

async fn undelete_file(
    client: &Client,
    user: &User,
    directory: FileId,
    file: FileId,
    name: &str,
) -> Result<()> {
    client.undelete_files(user, directory, vec![(file, name.as_bytes().into())]).await
}

/// Returns a mount's client, and the directory `/shared`, to which everybody may write.
pub async fn create_shared_directory(cluster: &Cluster) -> (Client, FileId) {
    let (client, _) = cluster.start_mount();
    client.enable_cache();
    let directory = client.create_path(ROOT, "/shared", 0o777, NewFile::Directory).await.unwrap().file;
    (client, directory)
}

pub async fn write_file(client: &Client, user: &User, path: &str, value: u8, unit_count: u64) -> FileId {
    let file = client.open_path(user, path, &OpenOptions::for_creating(0o644)).await.unwrap();
    file.write_at(0, create_data(value, unit_count * UNIT)).await.unwrap();
    file.close().await.unwrap();
    client.resolve_path(user, path).await.unwrap()
}

pub async fn read_file(client: &Client, path: &str) -> Vec<(u8, u64)> {
    let file = client.open_path(ROOT, path, &OpenOptions::for_reading()).await.unwrap();
    let runs = read_runs(&file).await;
    file.close().await.unwrap();
    runs
}

fn count_stored_bytes(cluster: &Cluster) -> u64 {
    cluster.disks.iter().map(|disk| disk.get_usage().stored_bytes).sum()
}

fn assert_refusal<T: std::fmt::Debug>(result: Result<T>, expected: FileError) {
    assert!(matches!(result, Err(Error::File(error)) if error == expected), "{result:?}");
}

pub async fn run_archive_actions(client: &Client, file: FileId, actions: &[ArchiveAction]) {
    let administration = client.get_administration();
    for &action in actions {
        let ids = vec![administration.start_archive_action(file, action, None).await.unwrap()];
        let request = GetMigrations { ids, waits: true };
        wait_until("it ends", async || {
            administration.call(request.clone()).await.unwrap()[0].phase.has_ended()
        })
        .await;
    }
}

async fn start_with_retention(seconds: u64, starts_unfinalized: bool) -> Cluster {
    let trash_retention = Some(Duration::from_secs(seconds));
    Cluster::start_with(
        MetadataOptions { trash_retention, starts_unfinalized, ..Default::default() },
        |_, _| {},
    )
    .await
}

async fn limit_bytes(client: &Client, subject: QuotaSubject, unit_count: u64) {
    let build_call =
        |id| SetQuota { id, subject, limit_bytes: Some(unit_count * UNIT), limit_file_count: None };
    client.get_administration().call_with_id(build_call).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_removed_tree_comes_back_after_a_restart_of_the_leader() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let tree = client.create_path(ALICE, "/shared/tree", 0o750, NewFile::Directory).await.unwrap().file;
    let label = ExtendedAttributeChange::Set("value".into());
    client.set_extended_attribute(ALICE, tree, b"user.label", label).await.unwrap();
    let link = NewFile::SymbolicLink { target: "file".into() };
    client.create_path(ALICE, "/shared/tree/link", 0o777, link).await.unwrap();
    let file = write_file(&client, ALICE, "/shared/tree/file", 7, 3).await;
    for name in ["file", "link"] {
        client.unlink_file(ALICE, tree, name.as_bytes()).await.unwrap();
    }
    client.remove_directory(ALICE, shared, b"tree").await.unwrap();
    cluster.wait_until_quiescent().await;
    cluster.restart_metadata();
    assert_refusal(client.get_attributes(file).await, FileError::StaleHandle);
    assert_eq!(client.get_capacity().await.unwrap().file_count, 2);

    undelete_file(&client, ALICE, shared, tree, "tree").await.unwrap();
    let new_tree = client.look_up_name(ALICE, shared, b"tree").await.unwrap();
    assert_eq!((new_tree.uid, new_tree.mode, new_tree.link_count), (ALICE.uid, 0o750, 2));
    assert_eq!(client.get_extended_attribute(ALICE, new_tree.file, b"user.label").await.unwrap(), "value");
    // This must recall the cached absence of the name.
    assert_refusal(client.look_up_name(ALICE, new_tree.file, b"file").await, FileError::NotFound);
    let entries = list_entries(&client, ALICE, new_tree.file).await;
    let entries = entries.into_iter().map(|entry| (entry.file, entry.name)).collect();
    client.undelete_files(ALICE, new_tree.file, entries).await.unwrap();
    assert_eq!(read_file(&client, "/shared/tree/link").await, [(7, 3 * UNIT)]);
    assert_eq!(client.get_capacity().await.unwrap().file_count, 5);
    assert!(list_names(&client, ROOT, new_tree.file).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_undelete_at_any_time_after_the_unlink_keeps_the_file() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let file = write_file(&client, ALICE, "/shared/file", 7, 1).await;
    for milliseconds in (0..1500).step_by(7) {
        client.unlink_file(ALICE, shared, b"file").await.unwrap();
        sleep(Duration::from_millis(milliseconds)).await;
        undelete_file(&client, ALICE, shared, file, "file").await.unwrap();
        assert_eq!(read_file(&client, "/shared/file").await, [(7, UNIT)], "{milliseconds} ms");
    }
    cluster.wait_until_quiescent().await;
    assert_eq!(read_file(&client, "/shared/file").await, [(7, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn an_open_file_is_undeleted_with_its_later_writes() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let handle = client.open_path(ALICE, "/shared/log", &OpenOptions::for_creating(0o644)).await.unwrap();
    client.unlink_file(ALICE, shared, b"log").await.unwrap();
    sleep_seconds(10).await;
    let file = list_entries(&client, ALICE, shared).await[0].file;
    undelete_file(&client, ALICE, shared, file, "log").await.unwrap();
    handle.write_at(0, create_data(3, UNIT)).await.unwrap();
    handle.close().await.unwrap();
    cluster.wait_until_quiescent().await;
    assert_eq!(read_file(&client, "/shared/log").await, [(3, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_file_comes_back_under_another_name() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let old_file = write_file(&client, ALICE, "/shared/file", 1, 1).await;
    write_file(&client, ALICE, "/shared/new", 2, 1).await;
    client.rename_path(ALICE, "/shared/new", "/shared/file", RenameMode::Replace).await.unwrap();
    cluster.wait_until_quiescent().await;
    assert!(list_entries(&client, ALICE, shared).await[0].is_name_in_use);
    assert_refusal(undelete_file(&client, ALICE, shared, old_file, "file").await, FileError::AlreadyExists);
    undelete_file(&client, ALICE, shared, old_file, "old").await.unwrap();
    assert_eq!(read_file(&client, "/shared/old").await, [(1, UNIT)]);
    assert_eq!(read_file(&client, "/shared/file").await, [(2, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_released_file_keeps_its_archive_copy_until_it_is_discarded() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let file = write_file(&client, ALICE, "/shared/file", 5, 3).await;
    let administration = client.get_administration();
    run_archive_actions(&client, file, &[ArchiveAction::Archive, ArchiveAction::Release]).await;
    let has_copy = async || {
        let totals = administration.get_status().await.unwrap().tier.unwrap().totals;
        totals.archived_file_count + totals.released_file_count > 0
    };
    client.unlink_file(ALICE, shared, b"file").await.unwrap();
    cluster.wait_until_quiescent().await;
    assert_eq!((count_stored_bytes(&cluster), has_copy().await), (0, true));
    undelete_file(&client, ALICE, shared, file, "file").await.unwrap();
    assert_eq!(read_file(&client, "/shared/file").await, [(5, 3 * UNIT)]);

    client.unlink_file(ALICE, shared, b"file").await.unwrap();
    cluster.wait_until_quiescent().await;
    client.discard_trash(ALICE, vec![file]).await.unwrap();
    cluster.wait_until_quiescent().await;
    assert_eq!((count_stored_bytes(&cluster), has_copy().await), (0, false));
}

#[tokio::test(start_paused = true)]
async fn only_the_owner_and_the_remover_reach_a_removed_file() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let set_mode = async |user, file, mode| {
        let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
        client.set_attributes(user, file, changes, false).await.unwrap();
    };
    let file = write_file(&client, ALICE, "/shared/secret", 1, 1).await;
    set_mode(ALICE, file, 0o4755).await;
    client.unlink_file(BOB, shared, b"secret").await.unwrap();
    cluster.wait_until_quiescent().await;
    for (user, count) in [(ALICE, 1), (BOB, 1), (CAROL, 0), (ROOT, 1)] {
        assert_eq!(list_entries(&client, user, shared).await.len(), count, "{user:?}");
    }
    assert_refusal(undelete_file(&client, CAROL, shared, file, "copy").await, FileError::NotFound);
    let own = client.create_path(BOB, "/shared/own", 0o700, NewFile::Directory).await.unwrap().file;
    assert_refusal(undelete_file(&client, BOB, own, file, "copy").await, FileError::NotFound);
    for user in [BOB, CAROL] {
        client.discard_trash(user, vec![file]).await.unwrap();
    }
    set_mode(ROOT, shared, 0o711).await;
    assert_refusal(client.list_trash(ALICE, shared, TrashQuery::default()).await, FileError::AccessDenied);
    assert_refusal(undelete_file(&client, ALICE, shared, file, "secret").await, FileError::AccessDenied);
    set_mode(ROOT, shared, 0o777).await;
    undelete_file(&client, BOB, shared, file, "secret").await.unwrap();
    let attributes = client.get_attributes(file).await.unwrap();
    assert_eq!((attributes.uid, attributes.mode), (ALICE.uid, 0o755));

    client.remove_directory(BOB, shared, b"own").await.unwrap();
    let query = TrashQuery { removed_directory: Some(own), ..Default::default() };
    assert_refusal(client.list_trash(CAROL, shared, query).await, FileError::NotFound);
}

#[tokio::test(start_paused = true)]
async fn a_quota_ignores_the_trash_and_limits_an_undelete() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let subject = QuotaSubject::User(ALICE.uid);
    limit_bytes(&client, subject, 16).await;
    let file = write_file(&client, ALICE, "/shared/first", 1, 10).await;
    client.unlink_file(ALICE, shared, b"first").await.unwrap();
    write_file(&client, ALICE, "/shared/second", 2, 10).await;
    cluster.wait_until_quiescent().await;
    assert_refusal(undelete_file(&client, ALICE, shared, file, "first").await, FileError::QuotaExceeded);
    client.unlink_file(ALICE, shared, b"second").await.unwrap();
    cluster.wait_until_quiescent().await;
    undelete_file(&client, ALICE, shared, file, "first").await.unwrap();
    let report = client.get_quotas(ALICE, shared).await.unwrap();
    let quota = report.quotas.iter().find(|quota| quota.subject == subject).unwrap();
    assert_eq!((quota.used_bytes, quota.file_count), (10 * UNIT, 1));
}

#[tokio::test(start_paused = true)]
async fn a_file_expires_after_the_retention_whatever_the_wall_clock_does() {
    let options = MetadataOptions { trash_retention: Some(Duration::from_secs(60)), ..Default::default() };
    let cluster = Cluster::start_with(options, |_, _| {}).await;
    let (client, shared) = create_shared_directory(&cluster).await;
    for name in ["first", "second"] {
        write_file(&client, ALICE, &format!("/shared/{name}"), 1, 1).await;
        client.unlink_file(ALICE, shared, name.as_bytes()).await.unwrap();
        sleep_seconds(29).await;
    }
    cluster.environment.set_wall_offset(365 * 86_400);
    sleep_seconds(1).await;
    assert_eq!(list_names(&client, ALICE, shared).await, ["first", "second"]);
    sleep_seconds(10).await;
    assert_eq!(list_names(&client, ALICE, shared).await, ["second"]);
    sleep_seconds(30).await;
    assert!(list_names(&client, ALICE, shared).await.is_empty());
    assert_eq!(count_stored_bytes(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn a_listing_has_the_size_of_a_file_that_was_written_just_before_its_removal() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let open_file = client.open_path(ALICE, "/shared/open", &OpenOptions::for_creating(0o644)).await.unwrap();
    open_file.write_at(0, create_data(1, UNIT)).await.unwrap();
    write_file(&client, ALICE, "/shared/closed", 1, 3).await;
    for name in ["open", "closed"] {
        client.unlink_file(ALICE, shared, name.as_bytes()).await.unwrap();
    }
    for _ in 0..10 {
        let entries = list_entries(&client, ALICE, shared).await;
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.size)), [UNIT, 3 * UNIT]);
        sleep_seconds(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn removals_keep_their_order_and_age_whatever_the_wall_clock_does() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let mut removals = Vec::new();
    for (wall_offset, changes_leader) in [(3600, false), (0, false), (5, false), (7200, true), (0, true)] {
        cluster.environment.set_wall_offset(wall_offset);
        if changes_leader {
            cluster.restart_metadata();
        }
        sleep_seconds(30).await;
        let file = write_file(&client, ALICE, "/shared/file", 1, 1).await;
        client.unlink_file(ALICE, shared, b"file").await.unwrap();
        removals.push((file, Instant::now()));
    }
    cluster.environment.set_wall_offset(365 * 86_400);
    sleep_seconds(7).await;
    let mut page = client.list_trash(ALICE, shared, TrashQuery::default()).await.unwrap();
    page.entries.sort_by_key(|entry| entry.service_time);
    assert_eq!(page.entries.len(), removals.len());
    for (entry, (file, removal_time)) in page.entries.iter().zip(removals) {
        let (age, expected_age) = (page.service_time - entry.service_time, removal_time.elapsed());
        assert_eq!(entry.file, file);
        assert!(
            age.abs_diff(expected_age) < Duration::from_secs(2),
            "age={age:?}, expected={expected_age:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_leader_counts_no_retention() {
    let options = MetadataOptions { trash_retention: Some(Duration::from_secs(60)), ..Default::default() };
    let cluster = Cluster::start_with(options, |_, _| {}).await;
    let (client, shared) = create_shared_directory(&cluster).await;
    write_file(&client, ALICE, "/shared/file", 1, 1).await;
    client.unlink_file(ALICE, shared, b"file").await.unwrap();
    sleep_seconds(10).await;
    cluster.environment.skip_boot_time(3600);
    sleep_seconds(20).await;
    assert_eq!(list_names(&client, ALICE, shared).await, ["file"]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_all_servers_under_a_new_leader_evicts_nothing() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let file = write_file(&client, ALICE, "/shared/file", 1, 4).await;
    client.unlink_file(ALICE, shared, b"file").await.unwrap();
    cluster.wait_until_quiescent().await;
    let reconnections =
        Vec::from_iter((1..=SERVER_COUNT).map(|host| cluster.disconnect_server(get_address(host))));
    sleep_seconds(20).await;
    cluster.restart_metadata();
    sleep_seconds(400).await;
    reconnections.into_iter().for_each(|reconnect| reconnect());
    undelete_file(&client, ALICE, shared, file, "file").await.unwrap();
    assert_eq!(read_file(&client, "/shared/file").await, [(1, 4 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_directory_expires_only_with_its_last_file() {
    for starts_unfinalized in [false, true] {
        let cluster = start_with_retention(20, starts_unfinalized).await;
        let (client, shared) = create_shared_directory(&cluster).await;
        let run = client.create_path(ALICE, "/shared/run", 0o755, NewFile::Directory).await.unwrap().file;
        let options = OpenOptions::for_creating(0o644);
        let handle = client.open_path(ALICE, "/shared/run/output", &options).await.unwrap();
        client.unlink_file(ALICE, run, b"output").await.unwrap();
        client.remove_directory(ALICE, shared, b"run").await.unwrap();
        // It is behind the directory in its owner's queue.
        write_file(&client, ALICE, "/shared/later", 1, 1).await;
        client.unlink_file(ALICE, shared, b"later").await.unwrap();
        sleep_seconds(30).await;
        handle.close().await.unwrap();
        sleep_seconds(15).await;
        assert_eq!(list_names(&client, ALICE, shared).await, ["run"]);
        let query = TrashQuery { removed_directory: Some(run), ..Default::default() };
        assert_eq!(client.list_trash(ALICE, shared, query).await.unwrap().entries.len(), 1);
        sleep_seconds(10).await;
        assert!(list_names(&client, ALICE, shared).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_restore_evicts_nothing() {
    for fails_before_removal in [false, true] {
        let cluster = Cluster::start().await;
        let (client, shared) = create_shared_directory(&cluster).await;
        let file = write_file(&client, ALICE, "/shared/file", 5, 3).await;
        run_archive_actions(&client, file, &[ArchiveAction::Archive, ArchiveAction::Release]).await;
        let objects = cluster.tier.with_objects(|objects| {
            Vec::from_iter(
                objects.extract_if(.., |key, _| !key.ends_with("marker") && !key.ends_with("manifest")),
            )
        });
        if !fails_before_removal {
            cluster.tier.set_faults(TierFaults { error_percent: 100, ..TierFaults::default() });
        }
        client.start_restore(file, None).await.unwrap();
        sleep_seconds(5).await;
        client.unlink_file(ALICE, shared, b"file").await.unwrap();
        sleep_seconds(5).await;
        cluster.tier.set_faults(TierFaults::default());
        sleep_seconds(30).await;
        let status = client.get_administration().get_status().await.unwrap();
        assert_eq!((status.data.failed_restore_count, status.data.damaged_file_count), (0, 0));
        assert!(status.tier.unwrap().failed_restores.is_empty());

        undelete_file(&client, ALICE, shared, file, "file").await.unwrap();
        let has_failure =
            async || client.get_administration().get_status().await.unwrap().data.failed_restore_count > 0;
        wait_until("the failure is reported", has_failure).await;
        cluster.tier.with_objects(|remaining| remaining.extend(objects));
        wait_until("the restore continues", async || !has_failure().await).await;
        assert_eq!(read_file(&client, "/shared/file").await, [(5, 3 * UNIT)]);
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_absent_for_a_while_evict_nothing() {
    let mut cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    let file = write_file(&client, ALICE, "/shared/file", 5, 3).await;
    client.unlink_file(ALICE, shared, b"file").await.unwrap();
    cluster.wait_until_quiescent().await;
    let disks = Vec::from_iter(
        cluster.disks.iter().cloned().enumerate().filter(|(_, disk)| disk.get_usage().stored_bytes > 0),
    );
    disks.iter().for_each(|&(index, _)| cluster.server_links[index].set_interceptor(|_| Fault::Refuse));
    disks.iter().for_each(|&(index, _)| cluster.stop_server(get_address(index as u8 + 1)));
    sleep_seconds(5).await;
    for &(index, _) in &disks {
        cluster.restart_server(index, stripefs_engine::MemoryStore::new(100 + index as u128)).await;
    }
    sleep_seconds(30).await;
    let status = client.get_administration().get_status().await.unwrap().data;
    assert_eq!((status.damaged_file_count, status.degraded_object_count), (0, 0), "{status:?}");
    assert_eq!(list_names(&client, ALICE, shared).await, ["file"]);
    for (index, disk) in disks {
        cluster.stop_server(get_address(index as u8 + 1));
        sleep_seconds(5).await;
        cluster.restart_server(index, disk).await;
    }
    sleep_seconds(30).await;
    undelete_file(&client, ALICE, shared, file, "file").await.unwrap();
    assert_eq!(read_file(&client, "/shared/file").await, [(5, 3 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn no_leader_returns_a_file_whose_copy_is_being_deleted() {
    for starts_unfinalized in [false, true] {
        let cluster = start_with_retention(0, starts_unfinalized).await;
        let (client, shared) = create_shared_directory(&cluster).await;
        let file = write_file(&client, ALICE, "/shared/file", 5, 3).await;
        run_archive_actions(&client, file, &[ArchiveAction::Archive]).await;
        let handle = client.open_file(ALICE, file, libc::W_OK as u8).await.unwrap();
        handle.write_at(0, create_data(6, 1)).await.unwrap();
        handle.close().await.unwrap();
        cluster.tier.set_faults(TierFaults { error_percent: 100, ..TierFaults::default() });
        client.unlink_file(ALICE, shared, b"file").await.unwrap();
        sleep_seconds(5).await;
        // The next leader has a retention.
        cluster.restart_metadata();
        assert_refusal(
            client.open_file(ROOT, file, libc::R_OK as u8).await.map(drop),
            FileError::StaleHandle,
        );
        sleep_seconds(10).await;
        assert!(list_names(&client, ALICE, shared).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_discard_skips_a_file_that_was_removed_again_after_its_listing() {
    let cluster = start_with_retention(3600, true).await;
    let (client, shared) = create_shared_directory(&cluster).await;
    for name in ["before", "after"] {
        let file = write_file(&client, ALICE, &format!("/shared/{name}"), 1, 1).await;
        client.unlink_file(ALICE, shared, name.as_bytes()).await.unwrap();
        let get_time = async || list_entries(&client, ALICE, shared).await[0].service_time;
        let listing_time = get_time().await;
        undelete_file(&client, ALICE, shared, file, name).await.unwrap();
        client.unlink_file(ALICE, shared, name.as_bytes()).await.unwrap();
        client.discard_listed_trash(ALICE, vec![file], listing_time).await.unwrap();
        assert_eq!(list_names(&client, ALICE, shared).await, [name]);
        client.discard_listed_trash(ALICE, vec![file], get_time().await).await.unwrap();
        assert!(list_names(&client, ALICE, shared).await.is_empty());
        assert!(client.get_administration().call(FinalizeUpgrade).await.unwrap().is_finalized());
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_reaches_a_file_through_the_removed_directories_of_another_user() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    for (path, mode) in [("/shared/tree", 0o755), ("/shared/tree/open", 0o777)] {
        client.create_path(ALICE, path, mode, NewFile::Directory).await.unwrap();
    }
    write_file(&client, BOB, "/shared/tree/open/file", 4, 1).await;
    for path in ["/shared/tree/open/file", "/shared/tree/open", "/shared/tree"] {
        client.remove_path(ALICE, path).await.unwrap();
    }
    assert!(list_names(&client, CAROL, shared).await.is_empty());
    let tree = list_entries(&client, BOB, shared).await[0].file;
    assert_refusal(undelete_file(&client, CAROL, shared, tree, "tree").await, FileError::NotFound);
    undelete_file(&client, BOB, shared, tree, "tree").await.unwrap();
    let tree = client.look_up_name(BOB, shared, b"tree").await.unwrap();
    assert_eq!((tree.uid, tree.mode), (ALICE.uid, 0o755));
    let open = list_entries(&client, BOB, tree.file).await[0].file;
    assert_refusal(undelete_file(&client, BOB, tree.file, open, "open").await, FileError::AccessDenied);
    undelete_file(&client, ALICE, tree.file, open, "open").await.unwrap();
    let open = client.resolve_path(BOB, "/shared/tree/open").await.unwrap();
    assert_eq!(list_names(&client, BOB, open).await, ["file"]);
}

#[tokio::test(start_paused = true)]
async fn an_undelete_sees_the_current_usage_of_open_and_just_removed_files() {
    let cluster = Cluster::start().await;
    let (client, shared) = create_shared_directory(&cluster).await;
    limit_bytes(&client, QuotaSubject::User(ALICE.uid), 1600).await;
    let file = write_file(&client, ALICE, "/shared/file", 1, 60).await;
    client.unlink_file(ALICE, shared, b"file").await.unwrap();
    cluster.wait_until_quiescent().await;
    limit_bytes(&client, QuotaSubject::User(ALICE.uid), 100).await;
    let other = client.open_path(ALICE, "/shared/other", &OpenOptions::for_creating(0o644)).await.unwrap();
    other.write_at(0, create_data(2, 45 * UNIT)).await.unwrap();
    assert_refusal(undelete_file(&client, ALICE, shared, file, "file").await, FileError::QuotaExceeded);
    other.close().await.unwrap();
    client.unlink_file(ALICE, shared, b"other").await.unwrap();
    undelete_file(&client, ALICE, shared, file, "file").await.unwrap();
}
