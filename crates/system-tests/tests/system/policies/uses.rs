//! What counts as a use of a file, and what does not.

use super::*;

const READ_MASK: u8 = 4;
const READ_WRITE_MASK: u8 = 6;
const YEAR_SECONDS: u64 = 365 * 86_400;

impl Setup {
    /// Adds a rule that runs only on request.
    async fn add_manual_policy(&self, action: PolicyAction) {
        let rule = PolicyRule { interval_seconds: u32::MAX, ..self.build_rule(action, AGE_SECONDS) };
        self.add_policy("rule", rule).await.unwrap();
    }

    async fn request_run(&self) -> u64 {
        self.client
            .get_administration()
            .call_with_id(|id| RunPolicy { id, name: "rule".into() })
            .await
            .unwrap()
    }

    async fn wait_for_run(&self, number: u64) -> PolicyRun {
        let get_run = async || self.get_status().await.last_run.filter(|run| run.request_number >= number);
        wait_until("the run ends", async || get_run().await.is_some()).await;
        get_run().await.unwrap()
    }

    async fn run_policy(&self) -> PolicyRun {
        self.wait_for_run(self.request_run().await).await
    }

    async fn list_selected_paths(&self) -> Vec<String> {
        let request = PreviewPolicy { name: "rule".into(), cursor: None };
        let paths = self.client.get_administration().call(request).await.unwrap().paths;
        let mut paths = Vec::from_iter(paths.iter().map(|path| String::from_utf8_lossy(path).into_owned()));
        paths.sort();
        paths
    }

    /// Creates `path/inner/file`.
    async fn create_tree(&self, path: &str) {
        for directory in [path, &format!("{path}/inner")] {
            self.client.create_path(ROOT, directory, 0o755, NewFile::Directory).await.unwrap();
        }
        write_file(&self.client, ROOT, &format!("{path}/inner/file"), 1, 1).await;
    }

    async fn move_into_tree(&self, name: &str, mode: RenameMode) {
        let name = name.as_bytes();
        self.client.rename_entry(ROOT, FileId::ROOT, name, self.shared, name, mode).await.unwrap();
    }

    async fn set_future_times(&self, file: FileId) {
        let time = Some(TimeChange::At(Timestamp { seconds: 1 << 40, nanoseconds: 0 }));
        let changes = AttributeChanges { access_time: time, modification_time: time, ..Default::default() };
        self.client.set_attributes(ALICE, file, changes, false).await.unwrap();
    }

    /// Makes a silent client's lease hold the next purge between its scan and its command.
    async fn start_silent_holder(&self) -> Client {
        let (holder, link) = self.cluster.start_mount();
        holder.enable_cache();
        for _ in 0..2 {
            holder.look_up_name(ROOT, self.shared, b"absent").await.unwrap_err();
            sleep_seconds(2).await;
        }
        link.set_interceptor(|_| Fault::Refuse);
        holder
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_spares_a_file_that_is_opened_after_the_scan() {
    let setup = Setup::start().await;
    let (opened, _) = (setup.write_old_file("opened").await, setup.write_old_file("idle").await);
    setup.add_manual_policy(PolicyAction::Purge).await;
    sleep_seconds(2 * AGE_SECONDS).await;
    let _holder = setup.start_silent_holder().await;
    let number = setup.request_run().await;
    sleep(Duration::from_millis(1050)).await;
    assert!(setup.get_status().await.last_run.is_none(), "the lease has not delayed the purge");
    let _handle = setup.client.open_file(ALICE, opened, READ_WRITE_MASK).await.unwrap();
    setup.wait_for_run(number).await;
    assert_eq!(setup.list_files().await, ["opened"]);
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_lookup_has_preceded_a_purge_finds_a_stale_handle() {
    let setup = Setup::start().await;
    let file = setup.write_old_file("file").await;
    setup.add_manual_policy(PolicyAction::Purge).await;
    sleep_seconds(2 * AGE_SECONDS).await;
    // After a stale handle, a removed file stays an orphan for a few seconds.
    setup.client.get_attributes(FileId(u64::MAX)).await.unwrap_err();
    assert_eq!(setup.run_policy().await.file_count, 1);
    let changes = AttributeChanges { access_time: Some(TimeChange::Now), ..Default::default() };
    for result in [
        setup.client.open_file(ALICE, file, READ_WRITE_MASK).await.map(drop),
        setup.client.set_attributes(ALICE, file, changes, false).await.map(drop),
        setup.client.start_restore(file, None).await,
    ] {
        assert!(matches!(result, Err(Error::File(FileError::StaleHandle))), "{result:?}");
    }
    assert_eq!(setup.client.get_attributes(file).await.unwrap().link_count, 0);

    // After an ordinary removal, the same file can be opened through a descriptor again.
    setup.client.undelete_files(ALICE, setup.shared, vec![(file, b"file"[..].into())]).await.unwrap();
    let _handle = setup.client.open_file(ALICE, file, READ_MASK).await.unwrap();
    setup.client.unlink_file(ALICE, setup.shared, b"file").await.unwrap();
    setup.client.open_file(ALICE, file, READ_WRITE_MASK).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_move_of_a_directory_is_a_use_of_its_tree() {
    let setup = Setup::start().await;
    for path in ["/moved", "/exchanged", "/shared/exchanged", "/shared/idle"] {
        setup.create_tree(path).await;
    }
    setup.add_manual_policy(PolicyAction::Purge).await;
    sleep_seconds(2 * AGE_SECONDS).await;
    setup.move_into_tree("moved", RenameMode::Replace).await;
    let name = b"exchanged";
    setup
        .client
        .rename_entry(ROOT, setup.shared, name, FileId::ROOT, name, RenameMode::Exchange)
        .await
        .unwrap();
    sleep_seconds(AGE_SECONDS - 5).await;
    assert_eq!(setup.list_selected_paths().await, ["/shared/idle/inner/file"]);
    assert_eq!(setup.run_policy().await.file_count, 1);
    sleep_seconds(10).await;
    assert_eq!(setup.run_policy().await.file_count, 2);
}

#[tokio::test(start_paused = true)]
async fn a_purge_waits_for_the_finalization_and_spares_a_tree_that_was_moved_before_it() {
    let options = MetadataOptions { starts_unfinalized: true, ..Default::default() };
    let setup = Setup::start_in(Cluster::start_with(options, |_, _| {}).await).await;
    for path in ["/moved", "/shared/idle"] {
        setup.create_tree(path).await;
    }
    write_file(&setup.client, ROOT, "/shared/idle/inner/read", 1, 1).await;
    setup.add_manual_policy(PolicyAction::Purge).await;
    sleep_seconds(AGE_SECONDS / 2).await;
    read_file(&setup.client, "/shared/idle/inner/read").await;
    sleep_seconds(AGE_SECONDS + 5).await;
    setup.move_into_tree("moved", RenameMode::Replace).await;
    let run = setup.run_policy().await;
    assert!(run.file_count == 0 && run.error.unwrap().contains("upgrade finalize"));
    setup.client.get_administration().call(FinalizeUpgrade).await.unwrap();
    sleep_seconds(5).await;
    assert_eq!(setup.run_policy().await.file_count, 1);
    // That purge has changed the directory, which must not count as its move.
    sleep_seconds(25).await;
    assert_eq!(setup.list_selected_paths().await, ["/shared/idle/inner/read"]);
    sleep_seconds(15).await;
    assert_eq!(setup.run_policy().await.file_count, 2);
}

#[tokio::test(start_paused = true)]
async fn one_run_purges_all_names_of_a_file_and_counts_its_bytes_once() {
    let setup = Setup::start().await;
    let file = setup.write_old_file("0").await;
    // More than one batch.
    for index in 1..300 {
        setup.client.create_link(ALICE, file, setup.shared, index.to_string().as_bytes()).await.unwrap();
    }
    setup.add_manual_policy(PolicyAction::Purge).await;
    sleep_seconds(2 * AGE_SECONDS).await;
    let run = setup.run_policy().await;
    assert_eq!((run.file_count, run.bytes), (300, UNIT));
    assert_eq!(list_names(&setup.client, ALICE, setup.shared).await.len(), 1);
    let page = setup.client.list_removals(ALICE, setup.shared, Default::default()).await.unwrap();
    assert_eq!(page.lost_files.iter().map(|file| 1 + file.further_count).sum::<u64>(), 299);
}

#[tokio::test(start_paused = true)]
async fn times_that_a_user_has_set_to_the_future_are_no_use() {
    for (action, expected_count) in [(PolicyAction::Purge, 1), (PolicyAction::Archive, 2)] {
        let setup = Setup::start().await;
        setup.add_manual_policy(action).await;
        for name in ["read", "unread"] {
            setup.set_future_times(setup.write_old_file(name).await).await;
        }
        sleep_seconds(2 * AGE_SECONDS).await;
        read_file(&setup.client, "/shared/read").await;
        sleep_seconds(15).await;
        assert_eq!(setup.list_selected_paths().await.last().unwrap(), "/shared/unread");
        assert_eq!(setup.run_policy().await.file_count, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_while_the_clock_was_ahead_stays_a_use() {
    let setup = Setup::start().await;
    setup.add_manual_policy(PolicyAction::Purge).await;
    for name in ["read", "unread"] {
        setup.write_old_file(name).await;
    }
    sleep_seconds(3 * AGE_SECONDS).await;
    setup.cluster.environment.set_wall_offset(YEAR_SECONDS);
    sleep_seconds(3).await;
    read_file(&setup.client, "/shared/read").await;
    // The client keeps the file open for 10 s, in which the leader would record another read.
    sleep_seconds(15).await;
    setup.cluster.environment.set_wall_offset(0);
    sleep_seconds(15).await;
    assert_eq!(setup.list_selected_paths().await, ["/shared/unread"]);
}

#[tokio::test(start_paused = true)]
async fn an_open_without_access_time_is_no_use_unless_another_open_shares_its_lock() {
    let setup = Setup::start().await;
    setup.add_manual_policy(PolicyAction::Purge).await;
    let (scanned, read) = (setup.write_old_file("scanned").await, setup.write_old_file("read").await);
    sleep_seconds(2 * AGE_SECONDS).await;
    let mut handles = Vec::new();
    for (file, flag) in
        [(scanned, NO_ACCESS_TIME_FLAG), (read, NO_ACCESS_TIME_FLAG), (read, 0), (read, NO_ACCESS_TIME_FLAG)]
    {
        handles.push(setup.client.open_file(ALICE, file, READ_MASK | flag).await.unwrap());
    }
    sleep_seconds(2 * AGE_SECONDS).await;
    for handle in handles {
        handle.close().await.unwrap();
    }
    sleep_seconds(15).await;
    assert_eq!(setup.list_selected_paths().await, ["/shared/scanned"]);
}

#[tokio::test(start_paused = true)]
async fn a_read_or_a_restore_keeps_a_file_from_a_release_and_a_purge() {
    for action in [PolicyAction::Release { high_percent: 0, low_percent: 0 }, PolicyAction::Purge] {
        let setup = Setup::start().await;
        setup.add_manual_policy(action).await;
        let (administration, mut files) = (setup.client.get_administration(), Vec::new());
        for name in ["released", "online", "read", "unused"] {
            let file = write_file(&setup.client, ALICE, &format!("/shared/{name}"), 1, 1).await;
            administration.start_archive_action(file, ArchiveAction::Archive, None).await.unwrap();
            files.push(file);
        }
        administration.start_archive_action(files[0], ArchiveAction::Release, None).await.unwrap();
        sleep_seconds(2 * AGE_SECONDS).await;
        assert_eq!(setup.find_archive_state(ArchiveCondition::Released).await, ["released"]);
        for &file in &files[..2] {
            setup.client.start_restore(file, None).await.unwrap();
        }
        read_file(&setup.client, "/shared/read").await;
        sleep_seconds(AGE_SECONDS - 5).await;
        assert_eq!(setup.list_selected_paths().await, ["/shared/unused"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_does_not_undo_a_migration_to_a_pool_within_its_age() {
    let setup = Setup::start_with_pools().await;
    setup.add_manual_policy(PolicyAction::Migrate { destination_pool: "disk".into() }).await;
    let file = write_file(&setup.client, ALICE, "/shared/file", 1, 1).await;
    sleep_seconds(2 * AGE_SECONDS).await;
    assert_eq!(setup.run_policy().await.file_count, 1);
    let placement = Placement { pool: Some("flash".into()), ..Placement::default() };
    setup.client.get_administration().start_migration(file, placement, None).await.unwrap();
    for (seconds, expected_count) in [(AGE_SECONDS - 5, 0), (10, 1)] {
        sleep_seconds(seconds).await;
        assert_eq!(setup.run_policy().await.file_count, expected_count);
    }
}
