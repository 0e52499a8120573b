//! Imports from a source in memory.

use std::sync::Arc;

use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_import::{ImportError, Importer, PassReport};
use stripefs_layout::MIB;
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::import::*;
use stripefs_protocol::metadata::{
    AddPolicy, ArchiveAction, MetadataError, PauseMigrations, PolicyAction, PolicyRule, QuotaSubject,
    Residency, SetQuota,
};
use stripefs_runtime::Runtime;
use stripefs_source_tree::{Description, MemoryTree, OpenDirectory, OpenFile, SourceTree};

use crate::fixture::*;
use crate::trash;

struct Fixture {
    cluster: Cluster,
    client: Client,
    administration: Administration,
    source: MemoryTree,
    importer: Importer,
}

/// Returns `value` in `length` bytes, and then a hole of the same length.
fn create_content(value: u8, length: u64) -> Vec<u8> {
    [vec![value; length as usize], vec![0; length as usize]].concat()
}

impl Fixture {
    async fn start() -> Self {
        let source = MemoryTree::default();
        let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
            options.source_tree = Arc::new(source.clone())
        });
        let cluster = cluster.await;
        let client = cluster.start_client(WaitPolicy::Forever).0;
        let (runtime, administration) =
            (Runtime::new(cluster.environment.clone()), client.get_administration());
        let importer =
            Importer::new(runtime, administration.clone(), Arc::new(source.clone()), "/old".into());
        Self { cluster, client, administration, source, importer }
    }

    async fn begin_pass(&self) -> ImportPass {
        self.importer.begin_pass(FileId::ROOT, b"new"[..].into()).await.unwrap().pass
    }

    async fn prepare_import(&self) -> PassReport {
        self.importer.run_pass(self.begin_pass().await).await.unwrap()
    }

    async fn publish_import(&self) -> PassReport {
        let pass = self.begin_pass().await;
        let report = self.importer.run_pass(pass).await.unwrap();
        self.administration.call(PublishImport { pass }).await.unwrap();
        report
    }

    async fn pause_fills(&self, is_paused: bool) {
        self.administration.call_with_id(|id| PauseMigrations { id, ids: None, is_paused }).await.unwrap();
    }

    async fn get_status(&self) -> ImportStatus {
        self.administration.call(ListImports).await.unwrap().pop().unwrap()
    }

    async fn wait_for_fills(&self) {
        wait_until("the import has finished", async || self.get_status().await.is_finished()).await;
    }

    async fn open_file(&self, path: &str) -> File {
        let options = OpenOptions::for_writing();
        self.client.open_path(ROOT, format!("/new/{path}"), &options).await.unwrap()
    }

    async fn read_file(&self, path: &str) -> Result<Vec<(u8, u64)>> {
        self.open_file(path).await.read_at(0, usize::MAX).await.map(|data| list_runs(&data))
    }

    async fn list_names(&self, path: &str) -> Vec<String> {
        let directory = self.client.resolve_path(ROOT, path).await.unwrap();
        let entries = self.client.list_directory(ROOT, directory, false).await.unwrap();
        let mut names =
            Vec::from_iter(entries.iter().map(|entry| String::from_utf8_lossy(&entry.name.0).into()));
        names.sort();
        names
    }

    async fn count_files(&self) -> u64 {
        self.administration.get_status().await.unwrap().file_count
    }
}

#[tokio::test(start_paused = true)]
async fn files_are_read_and_written_before_their_fill_and_need_no_source_after_it() {
    let fixture = Fixture::start().await;
    ["read", "written", "cut", "unlinked"]
        .into_iter()
        .for_each(|path| fixture.source.write_file(path, create_content(1, UNIT)));
    fixture.pause_fills(true).await;
    fixture.publish_import().await;
    assert_eq!(fixture.read_file("read").await.unwrap(), [(1, UNIT), (0, UNIT)]);
    fixture.open_file("written").await.write_at(10, create_data(2, UNIT)).await.unwrap();
    let cut = fixture.open_file("cut").await;
    cut.set_size(10).await.unwrap();
    cut.set_size(20).await.unwrap();
    let unlinked = fixture.open_file("unlinked").await;
    fixture.client.remove_path(ROOT, "/new/unlinked").await.unwrap();
    assert_eq!(fixture.get_status().await.remaining.file_count, 4);

    fixture.cluster.restart_metadata();
    fixture.pause_fills(false).await;
    fixture.wait_for_fills().await;
    fixture.source.set_read_error(Some(libc::EIO));
    assert_eq!(fixture.read_file("written").await.unwrap(), [(1, 10), (2, UNIT), (0, UNIT - 10)]);
    assert_eq!(read_runs(&cut).await, [(1, 10), (0, 10)]);
    assert_eq!(read_runs(&unlinked).await, [(1, UNIT), (0, UNIT)]);
    assert_eq!(unlinked.seek_hole(0).await.unwrap(), Some(UNIT));
}

#[tokio::test(start_paused = true)]
async fn the_last_pass_takes_only_the_differences() {
    let fixture = Fixture::start().await;
    let source = &fixture.source;
    ["kept", "renamed", "removed", "removed/inner", "moved_out"]
        .into_iter()
        .for_each(|path| source.create_file(path, NewFile::Directory));
    (0..1500).for_each(|index| source.write_file(&format!("removed/inner/{index}"), vec![1]));
    (0..600).for_each(|index| source.write_file(&format!("kept/{index}"), vec![1]));
    ["changed", "renamed/file", "moved_out/link", "becomes_directory"]
        .into_iter()
        .for_each(|path| source.write_file(path, vec![2]));
    source.link_file("moved_out/link", "link");
    source.link_file("renamed/file", "second_link");
    assert_eq!(fixture.prepare_import().await.name_count, 2112);
    assert_eq!(fixture.list_names("/").await, [""; 0]);

    source.write_file("changed", vec![3, 3]);
    source.rename_tree("renamed", "new_name");
    ["moved_out", "removed", "becomes_directory", "kept/7"]
        .into_iter()
        .for_each(|path| source.remove_tree(path));
    source.write_file("removed", vec![4]);
    source.create_file("becomes_directory", NewFile::Directory);
    source.change_file("kept/8", |file| file.inode.uid = 1000);
    let report = fixture.publish_import().await;
    assert!((9..=11).contains(&report.changed_count), "{report:?}");

    let expected = ["becomes_directory", "changed", "kept", "link", "new_name", "removed", "second_link"];
    assert_eq!(fixture.list_names("/new").await, expected);
    for (path, expected) in
        [("changed", (3, 2)), ("removed", (4, 1)), ("link", (2, 1)), ("new_name/file", (2, 1))]
    {
        assert_eq!(fixture.read_file(path).await.unwrap(), [expected], "{path}");
    }
    let stat_path = async |path| fixture.client.stat_path(ROOT, path).await.unwrap();
    let (first, second) = (stat_path("/new/new_name/file").await, stat_path("/new/second_link").await);
    assert_eq!((first.file, first.link_count), (second.file, 2));
    assert_eq!(stat_path("/new/kept/8").await.uid, 1000);
    // Both roots, three directories, and the regular files.
    assert_eq!(fixture.count_files().await, 2 + 3 + 599 + 4);
    fixture.wait_for_fills().await;
}

#[tokio::test(start_paused = true)]
async fn a_source_that_is_changed_absent_or_short_fails_reads_until_it_is_repaired() {
    let fixture = Fixture::start().await;
    let source = &fixture.source;
    ["changed", "absent", "short", "intact"]
        .into_iter()
        .for_each(|path| source.write_file(path, vec![1; UNIT as usize]));
    fixture.pause_fills(true).await;
    fixture.publish_import().await;
    source.write_file("changed", vec![2; UNIT as usize]);
    source.rename_tree("absent", "elsewhere");
    source.write_file("short", vec![1]);
    for path in ["changed", "absent", "short"] {
        assert_eq!(fixture.read_file(path).await.unwrap_err().get_errno(), libc::EIO, "{path}");
    }
    fixture.pause_fills(false).await;
    let is_reported = async || {
        let status = fixture.get_status().await;
        (status.remaining.file_count, status.failures.len()) == (3, 3)
    };
    wait_until("the intact file is filled, and the others are listed", is_reported).await;

    source.rename_tree("elsewhere", "absent");
    fixture.open_file("changed").await.set_size(0).await.unwrap();
    fixture.open_file("short").await.write_at(0, create_data(3, UNIT)).await.unwrap();
    fixture.wait_for_fills().await;
    assert_eq!(fixture.read_file("absent").await.unwrap(), [(1, UNIT)]);
    assert_eq!(fixture.read_file("short").await.unwrap(), [(3, UNIT)]);
    let is_repaired =
        async || fixture.administration.get_status().await.unwrap().data.damaged_files.is_empty();
    wait_until("no file is damaged", is_repaired).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_for_a_source_that_times_out() {
    let fixture = Fixture::start().await;
    fixture.source.write_file("file", vec![1; 10]);
    fixture.source.set_read_error(Some(libc::ETIMEDOUT));
    fixture.publish_import().await;
    let end_outage = async {
        sleep_seconds(60).await;
        assert!(fixture.get_status().await.failures.is_empty());
        assert!(fixture.administration.get_status().await.unwrap().tier.unwrap().outage.is_none());
        fixture.source.set_read_error(None);
    };
    assert_eq!(tokio::join!(fixture.read_file("file"), end_outage).0.unwrap(), [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_file_is_released_only_to_its_archive_copy() {
    let fixture = Fixture::start().await;
    fixture.source.write_file("file", vec![1; 10]);
    fixture.publish_import().await;
    let file = fixture.client.resolve_path(ROOT, "/new/file").await.unwrap();
    for action in [ArchiveAction::Archive, ArchiveAction::Release] {
        fixture.administration.start_archive_action(file, action, None).await.unwrap();
    }
    fixture.cluster.wait_until_quiescent().await;
    assert_eq!(fixture.client.get_archive_state(file).await.unwrap().residency, Residency::Released);
    assert!(fixture.get_status().await.is_finished());
    fixture.source.set_read_error(Some(libc::EIO));
    assert_eq!(fixture.read_file("file").await.unwrap(), [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_later_pass_or_a_removal_ends_a_pass() {
    let fixture = Fixture::start().await;
    (0..1100).for_each(|index| fixture.source.write_file(&index.to_string(), vec![1]));
    let is_refused = |error: &Error| matches!(error, Error::Metadata(MetadataError::InvalidRequest(_)));
    let (first, second) = (fixture.begin_pass().await, fixture.begin_pass().await);
    assert!(
        matches!(fixture.importer.run_pass(first).await, Err(ImportError::Cluster(error)) if is_refused(&error))
    );
    fixture.importer.run_pass(second).await.unwrap();
    assert!(is_refused(&fixture.administration.call(PublishImport { pass: first }).await.unwrap_err()));

    let remove_part =
        async || fixture.administration.call(RemoveImport { import: first.import }).await.unwrap();
    assert!(!remove_part().await);
    assert!(is_refused(&fixture.administration.call(PublishImport { pass: second }).await.unwrap_err()));
    while !remove_part().await {}
    assert_eq!(fixture.count_files().await, 1);
    assert!(fixture.administration.call(ListImports).await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_publication_recalls_a_cached_absence_and_replaces_no_name() {
    let fixture = Fixture::start().await;
    fixture.source.write_file("file", Vec::new());
    let (pass, mount) = (fixture.begin_pass().await, fixture.cluster.start_mount().0);
    fixture.importer.run_pass(pass).await.unwrap();
    mount.create_path(ROOT, "/new", 0o755, NewFile::Directory).await.unwrap();
    let error = fixture.administration.call(PublishImport { pass }).await.unwrap_err();
    assert_eq!(error.get_errno(), libc::EEXIST);
    mount.remove_path(ROOT, "/new").await.unwrap();
    for _ in 0..3 {
        sleep_seconds(1).await;
        mount.stat_path(ROOT, "/new").await.unwrap_err();
    }
    fixture.administration.call(PublishImport { pass }).await.unwrap();
    mount.stat_path(ROOT, "/new").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fill_that_has_space_evicts_no_trash() {
    let fixture = Fixture::start().await;
    trash::write_file(&fixture.client, ROOT, "/removed", 1, 1).await;
    fixture.client.remove_path(ROOT, "/removed").await.unwrap();
    fixture.cluster.wait_until_quiescent().await;
    fixture.source.write_file("file", vec![1; 10]);
    fixture.source.set_read_error(Some(libc::ETIMEDOUT));
    fixture.publish_import().await;
    sleep_seconds(5).await;
    fixture.cluster.restart_metadata();
    sleep_seconds(10).await;
    fixture.source.set_read_error(None);
    fixture.wait_for_fills().await;
    sleep_seconds(5).await;
    assert_eq!(trash::list_names(&fixture.client, ROOT, FileId::ROOT).await, ["removed"]);
}

#[tokio::test(start_paused = true)]
async fn files_that_are_removed_before_their_fill_count_toward_the_limit_of_the_trash() {
    let fixture = Fixture::start().await;
    let disks = &fixture.cluster.disks;
    disks.iter().for_each(|disk| disk.set_capacity(64 * MIB));
    sleep_seconds(10).await;
    (0..20).for_each(|index| fixture.source.write_file(&index.to_string(), vec![1; MIB as usize]));
    fixture.publish_import().await;
    for index in 0..20 {
        fixture.client.remove_path(ROOT, format!("/new/{index}")).await.unwrap();
    }
    fixture.wait_for_fills().await;
    fixture.cluster.wait_until_quiescent().await;
    let stored_bytes: u64 = disks.iter().map(|disk| disk.get_usage().stored_bytes).sum();
    let max_bytes = disks.len() as u64 * 64 * MIB / 20;
    assert!((1..=max_bytes).contains(&stored_bytes), "the trash stores {stored_bytes} of {max_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn a_removed_file_stays_in_the_trash_while_its_source_is_absent() {
    let fixture = Fixture::start().await;
    ["early", "late"].into_iter().for_each(|path| fixture.source.write_file(path, vec![1; 10]));
    fixture.pause_fills(true).await;
    fixture.publish_import().await;
    fixture.client.remove_path(ROOT, "/new/early").await.unwrap();
    ["early", "late"].into_iter().for_each(|path| fixture.source.rename_tree(path, &format!("{path}.moved")));
    fixture.pause_fills(false).await;
    sleep_seconds(10).await;
    fixture.client.remove_path(ROOT, "/new/late").await.unwrap();
    sleep_seconds(10).await;
    ["early", "late"].into_iter().for_each(|path| fixture.source.rename_tree(&format!("{path}.moved"), path));
    fixture.wait_for_fills().await;
    let directory = fixture.client.resolve_path(ROOT, "/new").await.unwrap();
    let entries = trash::list_entries(&fixture.client, ROOT, directory).await.into_iter();
    let entries = entries.map(|entry| (entry.file, entry.name)).collect();
    fixture.client.undelete_files(ROOT, directory, entries).await.unwrap();
    assert_eq!(fixture.list_names("/new").await, ["early", "late"]);
    assert_eq!(fixture.read_file("early").await.unwrap(), [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_counts_the_age_of_an_imported_file_from_the_publication() {
    const AGE_SECONDS: u64 = 40;
    let fixture = Fixture::start().await;
    let rule = PolicyRule {
        directory: FileId::ROOT,
        action: PolicyAction::Purge,
        age_seconds: AGE_SECONDS as u32,
        interval_seconds: 2,
        uid: None,
        size: None,
        name_pattern: None,
        pool: None,
    };
    fixture.source.write_file("empty", Vec::new());
    fixture.source.write_file("file", vec![1; 10]);
    let earlier_pass = fixture.importer.begin_pass(FileId::ROOT, b"earlier"[..].into()).await.unwrap().pass;
    fixture.importer.run_pass(earlier_pass).await.unwrap();
    fixture.prepare_import().await;
    fixture.administration.call_with_id(|id| AddPolicy { id, name: "purge".into(), rule }).await.unwrap();
    sleep_seconds(2 * AGE_SECONDS).await;
    fixture.administration.call(PublishImport { pass: earlier_pass }).await.unwrap();
    sleep_seconds(AGE_SECONDS / 2).await;
    assert_eq!(fixture.publish_import().await.changed_count, 0);
    assert_eq!(fixture.list_names("/earlier").await, ["empty", "file"]);
    sleep_seconds(AGE_SECONDS - 5).await;
    assert_eq!(fixture.list_names("/earlier").await, [""; 0]);
    assert_eq!(fixture.list_names("/new").await, ["empty", "file"]);
    sleep_seconds(15).await;
    assert_eq!(fixture.list_names("/new").await, [""; 0]);
}

/// ZFS and XFS change the block count of an idle file.
#[tokio::test(start_paused = true)]
async fn hard_links_stay_one_file_if_its_block_count_changes_during_the_pass() {
    let fixture = Fixture::start().await;
    fixture.source.write_file("first", vec![1; 10]);
    fixture.source.link_file("first", "second");
    let pass = fixture.begin_pass().await;
    fixture.importer.run_pass(pass).await.unwrap();
    let root =
        fixture.source.open_directory(&SourcePath { root: "/old".into(), relative: Bytes::new() }).unwrap();
    let Description { inode, access_time, .. } = root.describe_entry(&b"second"[..].into()).unwrap();
    let inode = SourceInode { stored_bytes: 5, ..inode };
    let entries = vec![SourceEntry { name: b"second"[..].into(), inode, access_time }];
    let directory = fixture.client.look_up_name(ROOT, pass.import, TREE_NAME).await.unwrap().file;
    let request = UpdateImport { pass, directory, path: Bytes::new(), entries, removed_names: Vec::new() };
    assert_eq!(fixture.administration.call(request).await.unwrap().changed_count, 1);
    fixture.administration.call(PublishImport { pass }).await.unwrap();
    assert_eq!(fixture.client.stat_path(ROOT, "/new/first").await.unwrap().link_count, 2);
}

#[tokio::test(start_paused = true)]
async fn a_directory_that_returns_to_its_name_gets_its_own_attributes_again() {
    let fixture = Fixture::start().await;
    let source = &fixture.source;
    for (path, uid, label) in [("owner", 1001, "a"), ("attribute", 0, "b")] {
        source.create_file(path, NewFile::Directory);
        source.change_file(path, |file| {
            (file.inode.uid, file.inode.extended_attributes) =
                (uid, vec![(b"user.label"[..].into(), label.into())])
        });
    }
    fixture.prepare_import().await;
    for path in ["owner", "attribute"] {
        // The pass does not reach a path whose parent is absent.
        source.rename_tree(path, &format!("outside/{path}"));
        source.create_file(path, NewFile::Directory);
        source.change_file(path, |file| {
            file.inode.extended_attributes = vec![(b"user.label"[..].into(), "a".into())]
        });
    }
    fixture.prepare_import().await;
    ["owner", "attribute"].into_iter().for_each(|path| source.rename_tree(&format!("outside/{path}"), path));
    fixture.publish_import().await;
    assert_eq!(fixture.client.stat_path(ROOT, "/new/owner").await.unwrap().uid, 1001);
    let directory = fixture.client.resolve_path(ROOT, "/new/attribute").await.unwrap();
    assert_eq!(fixture.client.get_extended_attribute(ROOT, directory, b"user.label").await.unwrap(), "b");
}

/// Exchanges `public` with `private/secret` after the description of the former, and before its listing.
#[derive(Debug)]
struct ExchangingTree(MemoryTree);

impl SourceTree for ExchangingTree {
    fn open_directory(&self, path: &SourcePath) -> std::io::Result<Box<dyn OpenDirectory>> {
        if path.relative == "public" {
            self.0.rename_tree("private/secret", "public");
        }
        self.0.open_directory(path)
    }

    fn open_file(&self, path: &SourcePath) -> std::io::Result<Box<dyn OpenFile>> {
        self.0.open_file(path)
    }
}

#[tokio::test(start_paused = true)]
async fn a_directory_that_is_replaced_during_a_pass_is_not_listed() {
    let fixture = Fixture::start().await;
    ["public", "private/secret"]
        .into_iter()
        .for_each(|path| fixture.source.create_file(path, NewFile::Directory));
    fixture.source.write_file("private/secret/file", vec![1]);
    let (runtime, tree) =
        (Runtime::new(fixture.cluster.environment.clone()), ExchangingTree(fixture.source.clone()));
    let importer = Importer::new(runtime, fixture.administration.clone(), Arc::new(tree), "/old".into());
    let report = importer.run_pass(fixture.begin_pass().await).await.unwrap();
    assert_eq!((report.failures.count, report.failures.first_paths[0].0.to_str()), (1, Some("/old/public")));
    assert_eq!(fixture.get_status().await.remaining.file_count, 0);
}

#[tokio::test(start_paused = true)]
async fn an_unmounted_source_or_an_unreadable_name_removes_nothing() {
    let fixture = Fixture::start().await;
    ["first", "second"].into_iter().for_each(|path| fixture.source.write_file(path, vec![1]));
    fixture.prepare_import().await;
    let (pass, mount_source) = (fixture.begin_pass().await, fixture.source.unmount_tree());
    let error = fixture.importer.run_pass(pass).await.unwrap_err().to_string();
    assert!(error.contains("it is empty"), "{error}");
    fixture.source.write_file("covered", vec![2]);
    let error = fixture.importer.run_pass(pass).await.unwrap_err().to_string();
    assert!(error.contains("is not the directory that import"), "{error}");
    mount_source();
    fixture.source.set_unreadable_path(Some("first"));
    assert_eq!(fixture.prepare_import().await.failures.count, 1);
    fixture.source.set_unreadable_path(None);
    assert_eq!(fixture.publish_import().await.changed_count, 0);
}

#[tokio::test(start_paused = true)]
async fn files_beyond_a_limit_are_listed_and_fail_no_other() {
    let fixture = Fixture::start().await;
    ["attributes", "huge", "valid"].into_iter().for_each(|path| fixture.source.write_file(path, vec![1]));
    let create_attribute = |index| (format!("user.{index:03}").as_bytes().into(), Bytes::new());
    fixture.source.change_file("attributes", |file| {
        file.inode.extended_attributes = (0..300).map(create_attribute).collect()
    });
    fixture.source.change_file("huge", |file| file.inode.version.size = 1 << 62);
    let failures = fixture.prepare_import().await.failures.first_paths;
    assert_eq!(
        Vec::from_iter(failures.iter().map(|(path, _)| path.to_str().unwrap())),
        ["/old/attributes", "/old/huge"]
    );
    assert!(failures[0].1.contains("256"), "{failures:?}");
    assert_eq!(fixture.get_status().await.remaining.file_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_security_label_is_counted_and_skipped() {
    let fixture = Fixture::start().await;
    fixture.source.write_file("file", Vec::new());
    let [kept, label] = [&b"security.other"[..], b"security.selinux"].map(|name| (name.into(), Bytes::new()));
    fixture
        .source
        .change_file("file", |file| file.inode.extended_attributes = vec![kept.clone(), label.clone()]);
    assert_eq!(fixture.publish_import().await.skipped_attributes, [(label.0, 1)].into());
    let file = fixture.client.resolve_path(ROOT, "/new/file").await.unwrap();
    assert_eq!(fixture.client.list_extended_attributes(ROOT, file).await.unwrap(), [kept.0]);
}

#[tokio::test(start_paused = true)]
async fn a_published_tree_is_charged_to_the_quota_above_it() {
    let fixture = Fixture::start().await;
    let subject = QuotaSubject::Tree(FileId::ROOT);
    let build_call = |id| SetQuota { id, subject, limit_bytes: None, limit_file_count: Some(4) };
    fixture.administration.call_with_id(build_call).await.unwrap();
    sleep_seconds(10).await;
    fixture.source.create_file("directory", NewFile::Directory);
    ["directory/first", "directory/second"]
        .into_iter()
        .for_each(|path| fixture.source.write_file(path, vec![1]));
    fixture.publish_import().await;
    sleep_seconds(10).await;
    let result = fixture.client.create_path(ROOT, "/new/directory/third", 0o755, NewFile::Directory).await;
    assert_eq!(result.unwrap_err().get_errno(), libc::EDQUOT);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_destination_is_not_shown_as_that_of_the_import() {
    let fixture = Fixture::start().await;
    fixture.source.write_file("file", Vec::new());
    fixture.publish_import().await;
    assert_eq!(fixture.get_status().await.destination.unwrap(), "/new");
    fixture.client.rename_path(ROOT, "/new", "/moved", RenameMode::Replace).await.unwrap();
    fixture.client.create_path(ROOT, "/new", 0o755, NewFile::Directory).await.unwrap();
    assert_eq!(fixture.get_status().await.destination, None);
}

#[tokio::test(start_paused = true)]
async fn a_bind_mount_is_listed_and_not_entered() {
    let fixture = Fixture::start().await;
    fixture.source.create_file("inputs", NewFile::Directory);
    fixture.source.write_file("inputs/foreign", vec![1]);
    fixture.source.add_bind_mount("inputs");
    assert_eq!(fixture.prepare_import().await.failures.first_paths[0].0.to_str(), Some("/old/inputs"));
    assert_eq!(fixture.get_status().await.remaining.file_count, 0);
}

#[tokio::test(start_paused = true)]
async fn an_empty_file_does_not_count_as_written() {
    let fixture = Fixture::start().await;
    ["extended", "removed"].into_iter().for_each(|path| fixture.source.write_file(path, Vec::new()));
    fixture.source.write_file("emptied", vec![1]);
    fixture.prepare_import().await;
    fixture.source.write_file("extended", vec![2]);
    fixture.source.write_file("emptied", Vec::new());
    fixture.source.remove_tree("removed");
    assert_eq!(fixture.publish_import().await.written_paths.count, 0);
    assert_eq!(fixture.list_names("/new").await, ["emptied", "extended"]);
    assert_eq!(fixture.read_file("extended").await.unwrap(), [(2, 1)]);
    assert_eq!(fixture.read_file("emptied").await.unwrap(), []);
    assert_eq!(fixture.get_status().await.published.unwrap().file_count, 1);
}

#[tokio::test(start_paused = true)]
async fn reads_of_unfilled_files_keep_no_source_file_open_for_long() {
    const FILE_COUNT: usize = 10;
    let fixture = Fixture::start().await;
    (0..FILE_COUNT).for_each(|index| fixture.source.write_file(&index.to_string(), vec![1; 10]));
    fixture.pause_fills(true).await;
    fixture.publish_import().await;
    for index in 0..FILE_COUNT {
        assert_eq!(fixture.read_file(&index.to_string()).await.unwrap(), [(1, 10)]);
    }
    assert!(fixture.source.count_open_files() > 0);
    sleep_seconds(5).await;
    assert_eq!(fixture.source.count_open_files(), 0);
}

#[tokio::test(start_paused = true)]
async fn limited_restores_do_not_delay_the_fills_of_other_files() {
    const LIMITED_FILE_COUNT: u64 = 300;
    let fixture = Fixture::start().await;
    let list_limited_paths = || (0..LIMITED_FILE_COUNT).map(|index| format!("limited-{index}"));
    list_limited_paths().for_each(|path| fixture.source.write_file(&path, vec![1; MIB as usize / 4]));
    fixture.source.write_file("other", vec![2; MIB as usize / 4]);
    fixture.pause_fills(true).await;
    fixture.publish_import().await;
    for path in list_limited_paths() {
        let file = fixture.client.resolve_path(ROOT, format!("/new/{path}")).await.unwrap();
        fixture.client.start_restore(file, Some(1)).await.unwrap();
    }
    fixture.pause_fills(false).await;
    sleep_seconds(4).await;
    assert_eq!(fixture.get_status().await.remaining.file_count, LIMITED_FILE_COUNT);
}
