//! Access times, and the rules that the cluster runs by itself.

mod uses;

use std::convert::Infallible;
use std::time::Duration;

use stripefs_client::*;
use stripefs_controller_state::version::CLUSTER_VERSION;
use stripefs_engine::Store;
use stripefs_layout::{MIB, ServerId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::*;
use tokio::time::sleep;

use crate::fixture::*;
use crate::trash::{ALICE, BOB, create_shared_directory, list_names, read_file, write_file};

const AGE_SECONDS: u64 = 40;

struct Setup {
    cluster: Cluster,
    client: Client,
    shared: FileId,
}

impl Setup {
    async fn start() -> Self {
        Self::start_in(Cluster::start().await).await
    }

    async fn start_in(cluster: Cluster) -> Self {
        let (client, shared) = create_shared_directory(&cluster).await;
        Self { cluster, client, shared }
    }

    /// New files of the shared directory are in the pool `flash`. The other pool is `disk`.
    async fn start_with_pools() -> Self {
        let set_pool = |host, options: &mut stripefs_storage::StorageOptions| {
            options.pool = Some(if host <= 2 { "flash" } else { "disk" }.into())
        };
        let setup = Self::start_in(Cluster::start_with(MetadataOptions::default(), set_pool).await).await;
        let placement = Placement { pool: Some("flash".into()), ..Placement::default() };
        setup
            .client
            .set_striping(ROOT, setup.shared, Some(Striping { placement, ..Striping::default() }))
            .await
            .unwrap();
        setup
    }

    fn build_rule(&self, action: PolicyAction, age_seconds: u64) -> PolicyRule {
        PolicyRule {
            directory: self.shared,
            action,
            age_seconds: age_seconds as u32,
            interval_seconds: 2,
            uid: None,
            size: None,
            name_pattern: None,
            pool: None,
        }
    }

    async fn add_policy(&self, name: &str, rule: PolicyRule) -> Result<()> {
        self.client.get_administration().call_with_id(|id| AddPolicy { id, name: name.into(), rule }).await
    }

    async fn get_status(&self) -> PolicyStatus {
        self.client.get_administration().call(ListPolicies).await.unwrap().remove(0)
    }

    /// Returns the sorted names of the matches in the shared directory.
    async fn find_names(&self, extension: FilterExtension) -> Vec<String> {
        let filter = FileFilter { kind: Some(FileKind::Regular), ..FileFilter::default() };
        let request = FindFiles { user: ROOT.clone(), root: self.shared, cursor: None, filter };
        let entries = self.client.find_files_extended(request, extension).await.unwrap();
        let matches = entries.iter().filter(|entry| entry.is_match == Some(true));
        let mut names =
            Vec::from_iter(matches.map(|entry| String::from_utf8_lossy(&entry.name.0).into_owned()));
        names.sort();
        names
    }

    async fn list_files(&self) -> Vec<String> {
        self.find_names(FilterExtension::default()).await
    }

    async fn find_archive_state(&self, condition: ArchiveCondition) -> Vec<String> {
        self.find_names(FilterExtension { archive: Some(condition), ..Default::default() }).await
    }

    async fn write_old_file(&self, name: &str) -> FileId {
        let file = write_file(&self.client, ALICE, &format!("/shared/{name}"), 1, 1).await;
        let time = Some(TimeChange::At(Timestamp { seconds: -1_000_000, nanoseconds: 0 }));
        let changes = AttributeChanges { access_time: time, modification_time: time, ..Default::default() };
        self.client.set_attributes(ALICE, file, changes, false).await.unwrap();
        file
    }

    async fn fetch_access_seconds(&self, file: FileId) -> i64 {
        self.cluster
            .start_client(WaitPolicy::Timeout)
            .0
            .get_attributes(file)
            .await
            .unwrap()
            .access_time
            .seconds
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_sets_an_old_access_time_once_and_changes_nothing_else() {
    let setup = Setup::start().await;
    let (file, _) = (setup.write_old_file("read").await, setup.write_old_file("unread").await);
    setup.cluster.wait_until_quiescent().await;
    let before = setup.client.get_attributes(file).await.unwrap();
    read_file(&setup.client, "/shared/read").await;
    sleep_seconds(3).await;
    let access_seconds = setup.fetch_access_seconds(file).await;
    assert!(access_seconds > before.change_time.seconds);
    sleep_seconds(600).await;
    read_file(&setup.client, "/shared/read").await;
    sleep_seconds(3).await;
    assert_eq!(setup.fetch_access_seconds(file).await, access_seconds);
    let old = Some(i64::MIN..=before.change_time.seconds);
    assert_eq!(
        setup.find_names(FilterExtension { access_seconds: old.clone(), ..Default::default() }).await,
        ["unread"]
    );
    for (change_seconds, count) in [(old, 2), (Some(access_seconds..=i64::MAX), 0)] {
        assert_eq!(
            setup.find_names(FilterExtension { change_seconds, ..Default::default() }).await.len(),
            count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_file_of_version_4_counts_as_unread_since_before_the_upgrade() {
    let options = MetadataOptions { starts_unfinalized: true, ..Default::default() };
    let setup = Setup::start_in(Cluster::start_with(options, |_, _| {}).await).await;
    setup.write_old_file("file").await;
    let extension = FilterExtension { access_seconds: Some(i64::MIN..=-1), ..Default::default() };
    assert_eq!(setup.find_names(extension.clone()).await, ["file"]);
    let consensus = &setup.cluster.consensus;
    consensus.set_leader(None, Default::default());
    let mut state = consensus.take_snapshot();
    _ = state.update_rows(|transaction| {
        CLUSTER_VERSION.put_row(transaction, &(), &4);
        Ok::<_, Infallible>(())
    });
    consensus.replace_state(state);
    setup.cluster.restart_metadata();
    assert!(setup.find_names(extension.clone()).await.is_empty());
    sleep_seconds(30).await;
    setup.client.get_administration().call(FinalizeUpgrade).await.unwrap();
    assert!(setup.find_names(extension).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_purge_takes_only_the_files_that_nobody_has_used() {
    let setup = Setup::start().await;
    for name in ["idle", "open", "read"] {
        setup.write_old_file(name).await;
    }
    write_file(&setup.client, ALICE, "/shared/idle.keep", 1, 1).await;
    write_file(&setup.client, BOB, "/shared/bobs", 1, 1).await;
    write_file(&setup.client, ROOT, "/outside", 1, 1).await;
    let handle = setup.client.open_path(ROOT, "/shared/open", &OpenOptions::for_reading()).await.unwrap();
    let rule = setup.build_rule(PolicyAction::Purge, AGE_SECONDS);
    let rule = PolicyRule { uid: Some(ALICE.uid), name_pattern: Some(b"????"[..].into()), ..rule };
    setup.add_policy("purge", rule).await.unwrap();
    let (reader, _) = setup.cluster.start_client(WaitPolicy::Forever);
    for round in 0..8 {
        sleep_seconds(AGE_SECONDS - 5).await;
        read_file(&reader, "/shared/read").await;
        if round == 3 {
            sleep_seconds(2).await;
            setup.cluster.restart_metadata();
        }
    }
    setup.write_old_file("copy").await;
    handle.close().await.unwrap();
    sleep_seconds(AGE_SECONDS - 5).await;
    assert_eq!(setup.list_files().await, ["bobs", "copy", "idle.keep", "open", "read"]);
    assert_eq!(list_names(&setup.client, ALICE, setup.shared).await, ["idle"]);
    sleep_seconds(AGE_SECONDS).await;
    assert_eq!(setup.list_files().await, ["bobs", "idle.keep"]);
    setup.client.resolve_path(ROOT, "/outside").await.unwrap();
}

/// A silent client's lease on the directory holds the purge between its scan and its command.
#[tokio::test(start_paused = true)]
async fn a_purge_spares_a_file_that_changes_after_the_scan() {
    let setup = Setup::start().await;
    let (changed, _) = (setup.write_old_file("changed").await, setup.write_old_file("idle").await);
    let rule = PolicyRule { interval_seconds: 3600, ..setup.build_rule(PolicyAction::Purge, AGE_SECONDS) };
    setup.add_policy("purge", rule).await.unwrap();
    sleep_seconds(2 * AGE_SECONDS).await;
    let administration = setup.client.get_administration();
    let preview = administration.call(PreviewPolicy { name: "purge".into(), cursor: None }).await.unwrap();
    assert!(preview.paths.len() == 2 && preview.paths.contains(&"/shared/changed".into()));
    let (holder, link) = setup.cluster.start_mount();
    holder.enable_cache();
    for _ in 0..2 {
        holder.look_up_name(ROOT, setup.shared, b"absent").await.unwrap_err();
        sleep_seconds(2).await;
    }
    link.set_interceptor(|_| Fault::Refuse);
    administration.call_with_id(|id| RunPolicy { id, name: "purge".into() }).await.unwrap();
    sleep(Duration::from_millis(1050)).await;
    let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
    setup.client.set_attributes(ALICE, changed, changes, false).await.unwrap();
    assert!(setup.get_status().await.last_run.is_none(), "the lease has not delayed the purge");
    wait_until("the run ends", async || setup.get_status().await.last_run.is_some()).await;
    assert_eq!(setup.list_files().await, ["changed"]);
    assert_eq!(setup.get_status().await.last_run.map(|run| (run.file_count, run.bytes)), Some((1, UNIT)));
}

#[tokio::test(start_paused = true)]
async fn a_step_of_the_clock_makes_no_file_older() {
    const YEAR: u64 = 365 * 86_400;
    const PURGE_AGE_SECONDS: u64 = 200;
    // The wall clock's offsets while the file is written and afterwards.
    for (use_offset, final_offset) in
        [(YEAR, 2 * YEAR), (YEAR, YEAR + 3600), (YEAR, YEAR + 12), (0, YEAR), (YEAR - 3600, YEAR)]
    {
        for changes_leader in [false, true] {
            let cluster = Cluster::start().await;
            cluster.environment.set_wall_offset(YEAR);
            let setup = Setup::start_in(cluster).await;
            setup
                .add_policy("purge", setup.build_rule(PolicyAction::Purge, PURGE_AGE_SECONDS))
                .await
                .unwrap();
            let case = format!("offsets {use_offset} and {final_offset}, changes_leader={changes_leader}");
            setup.cluster.environment.set_wall_offset(use_offset);
            sleep_seconds(8).await;
            write_file(&setup.client, ALICE, "/shared/file", 1, 1).await;
            setup.cluster.environment.set_wall_offset(final_offset);
            if changes_leader {
                setup.cluster.restart_metadata();
            }
            let administration = setup.client.get_administration();
            administration.call_with_id(|id| RunPolicy { id, name: "purge".into() }).await.unwrap();
            sleep_seconds(PURGE_AGE_SECONDS - 5).await;
            assert_eq!(setup.list_files().await, ["file"], "{case}");
            sleep_seconds(PURGE_AGE_SECONDS).await;
            assert!(setup.list_files().await.is_empty(), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_small_steps_make_no_file_older() {
    let setup = Setup::start().await;
    setup.add_policy("purge", setup.build_rule(PolicyAction::Purge, AGE_SECONDS)).await.unwrap();
    write_file(&setup.client, ALICE, "/shared/file", 1, 1).await;
    for step_count in 1..=(AGE_SECONDS - 5) / 2 {
        setup.cluster.environment.set_wall_offset(4 * step_count);
        sleep_seconds(2).await;
    }
    assert_eq!(setup.list_files().await, ["file"]);
    sleep_seconds(2 * AGE_SECONDS).await;
    assert!(setup.list_files().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn archived_files_are_released_between_the_watermarks_and_the_oldest_first() {
    let setup = Setup::start().await;
    // The pool offers 48 MiB of data.
    setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(32 * MIB));
    setup.add_policy("archive", setup.build_rule(PolicyAction::Archive, 0)).await.unwrap();
    let release = PolicyAction::Release { high_percent: 50, low_percent: 30 };
    setup
        .add_policy("release", PolicyRule { interval_seconds: 20, ..setup.build_rule(release, 0) })
        .await
        .unwrap();
    let add_file = async |index: u8| {
        write_file(&setup.client, ALICE, &format!("/shared/{index}"), index, 4 * MIB / UNIT).await;
        sleep_seconds(30).await;
    };
    for index in 1..=5 {
        add_file(index).await;
    }
    assert_eq!(setup.find_archive_state(ArchiveCondition::Archived).await.len(), 5);
    add_file(6).await;
    sleep_seconds(60).await;
    assert_eq!(setup.find_archive_state(ArchiveCondition::Released).await, ["1", "2", "3"]);
    assert_eq!(read_file(&setup.client, "/shared/2").await, [(2, 4 * MIB)]);
}

#[tokio::test(start_paused = true)]
async fn unused_files_migrate_to_another_pool() {
    let setup = Setup::start_with_pools().await;
    let build_rule =
        |pool: &str| setup.build_rule(PolicyAction::Migrate { destination_pool: pool.into() }, AGE_SECONDS);
    assert!(setup.add_policy("cold", build_rule("absent")).await.is_err());
    setup.add_policy("cold", build_rule("disk")).await.unwrap();
    for name in ["old", "new"] {
        write_file(&setup.client, ALICE, &format!("/shared/{name}"), 1, 3).await;
        sleep_seconds(AGE_SECONDS - 3).await;
    }
    for (pool, expected) in [("flash", "new"), ("disk", "old")] {
        assert_eq!(
            setup.find_names(FilterExtension { pool: Some(pool.into()), ..Default::default() }).await,
            [expected]
        );
    }
    let filter = FileFilter { servers: vec![ServerId(99)..=ServerId(99)], ..FileFilter::default() };
    for (filter, pool) in [(filter, None), (FileFilter::default(), Some("Flash".into()))] {
        let request = FindFiles { user: ROOT.clone(), root: setup.shared, cursor: None, filter };
        let result =
            setup.client.find_files_extended(request, FilterExtension { pool, ..Default::default() }).await;
        assert!(result.unwrap_err().to_string().contains("no storage server"));
    }
    assert_eq!(read_file(&setup.client, "/shared/old").await, [(1, 3 * UNIT)]);
    assert_eq!(setup.get_status().await.last_run.unwrap().file_count, 0, "a file is moved again");
    assert!(setup.cluster.disks[2].get_usage().stored_bytes > 0);
}

#[tokio::test(start_paused = true)]
async fn a_purge_with_the_rounded_size_of_version_5_is_refused() {
    let setup = Setup::start().await;
    let build_rule =
        |size| PolicyRule { size: Some(size), ..setup.build_rule(PolicyAction::Purge, AGE_SECONDS) };
    // `1G`, `0.5G`, `0.3G` and `2G`.
    for size in [1..=1 << 30, 0..=1 << 29, 0..=322_122_547, (1 << 30) + 1..=2 << 30] {
        let error = setup.add_policy("purge", build_rule(size)).await.unwrap_err();
        assert!(error.to_string().contains("without a sign"), "{error}");
    }
    // `+0.5G`, `-0.5G` and `100`.
    for (name, size) in
        [("larger", (1 << 29) + 1..=u64::MAX), ("smaller", 0..=(1 << 29) - 1), ("exact", 100..=100)]
    {
        setup.add_policy(name, build_rule(size)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_reports_a_directory_beyond_the_depth_limit_and_handles_all_others() {
    let setup = Setup::start().await;
    let (mut directory, mut parents) = (setup.shared, Vec::new());
    for depth in 1..=4200 {
        let create_entry = |name, new_file| setup.client.create_entry(ROOT, directory, name, 0o755, new_file);
        if depth == 4096 || depth == 4200 {
            create_entry(b"file", NewFile::Regular { striping: None }).await.unwrap();
            parents.push(directory);
        }
        directory = create_entry(b"d", NewFile::Directory).await.unwrap().file;
    }
    setup.write_old_file("later").await;
    sleep_seconds(5).await;
    setup.add_policy("purge", setup.build_rule(PolicyAction::Purge, 1)).await.unwrap();
    let count_entries =
        async |directory| setup.client.list_directory(ROOT, directory, false).await.unwrap().len();
    wait_until("the files within the limit are purged", async || {
        count_entries(setup.shared).await + count_entries(parents[0]).await == 2
    })
    .await;
    sleep_seconds(10).await;
    assert_eq!(count_entries(parents[1]).await, 2);
    let error = setup.get_status().await.last_run.unwrap().error.unwrap();
    assert!(error.contains("more than 4096 levels deep"), "{error}");
}
