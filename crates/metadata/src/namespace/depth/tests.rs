//! Counts the rows that commands read at the bottom of deep trees.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use stripefs_consensus::{MemoryView, StateMachine, StoreError, Transaction, decode_value};
use stripefs_layout::{BootTime, ClientId, ClusterVersion, Timestamp};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::*;

use super::*;
use crate::namespace::{PathCache, find_entry};
use crate::state::{Change, Command, Reply};
use crate::{MetadataStateMachine, RootDirectory};

const USER: User = User { uid: 0, gid: 0, supplementary_groups: Vec::new() };

struct CountingTransaction<'a>(&'a mut dyn Transaction, &'a AtomicUsize);

impl View for CountingTransaction<'_> {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.get_value(key)
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.0.scan_range(range, limit)
    }
}

impl Transaction for CountingTransaction<'_> {
    fn put_value(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.0.put_value(key, value);
    }

    fn delete_value(&mut self, key: Vec<u8>) {
        self.0.delete_value(key);
    }

    fn roll_back_command(&mut self) {
        self.0.roll_back_command();
    }
}

#[derive(Default)]
struct CountingStateMachine(AtomicUsize);

impl StateMachine for CountingStateMachine {
    fn apply_command(
        &self,
        transaction: &mut dyn Transaction,
        command: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        MetadataStateMachine.apply_command(&mut CountingTransaction(transaction, &self.0), command)
    }
}

struct Fixture {
    view: MemoryView,
    version: ClusterVersion,
    request_count: u64,
    /// Of the last command.
    read_count: usize,
    /// A chain of directories named `d`, by depth.
    directories: Vec<FileId>,
}

fn build_name(name: &str) -> Name {
    name.as_bytes().into()
}

impl Fixture {
    fn new(version: ClusterVersion, depth: usize) -> Self {
        let directories = vec![FileId::ROOT];
        let mut fixture =
            Self { view: MemoryView::default(), version, request_count: 0, read_count: 0, directories };
        let (root, new_key) = (RootDirectory::default(), CapabilityKey([0; 32]));
        fixture.apply_change(|_| Change::BeginTerm { root, new_key }).unwrap();
        for index in 0..depth {
            let directory = fixture.create_file(fixture.directories[index], "d", NewFile::Directory);
            fixture.directories.push(directory);
        }
        fixture
    }

    fn apply_change(&mut self, build_change: impl FnOnce(RequestId) -> Change) -> Reply {
        self.request_count += 1;
        let id = RequestId { client: ClientId(1), number: self.request_count, watermark: self.request_count };
        let command = Command { term: 1, time: Timestamp::default(), change: build_change(id) };
        let (command, machine) = (
            command.encode_command(self.version, BootTime::default()).unwrap(),
            CountingStateMachine::default(),
        );
        let reply = decode_value(&self.view.apply_command(&machine, &command).unwrap()).unwrap();
        self.read_count = machine.0.into_inner();
        reply
    }

    fn create_file(&mut self, parent: FileId, name: &str, new_file: NewFile) -> FileId {
        let (name, mode) = (build_name(name), 0o755.into());
        let request = |id| Create { id, user: USER, parent, name: name.clone(), mode, new_file, open: None };
        self.apply_change(|id| Change::Create(request(id))).unwrap();
        find_entry(&self.view, parent, &name).unwrap().unwrap().file
    }

    fn create_regular_file(&mut self, depth: usize, name: &str) -> FileId {
        self.create_file(self.directories[depth], name, NewFile::Regular { striping: None })
    }

    fn link_file(&mut self, file: FileId, depth: usize, name: &str) -> Reply {
        let (parent, name) = (self.directories[depth], build_name(name));
        self.apply_change(|id| Change::Link(Link { id, user: USER, file, parent, name }))
    }

    fn move_directory(&mut self, name: &str, old_depth: usize, new_depth: usize) -> Reply {
        let (old_parent, new_parent) = (self.directories[old_depth], self.directories[new_depth]);
        let (old_name, new_name, mode) = (build_name(name), build_name("moved"), RenameMode::Replace);
        self.apply_change(|id| {
            Change::Rename(Rename { id, user: USER, old_parent, old_name, new_parent, new_name, mode })
        })
    }

    fn set_tree_quota(&mut self, depth: usize) {
        let subject = QuotaSubject::Tree(self.directories[depth]);
        let request = |id| SetQuota { id, subject, limit_bytes: Some(1), limit_file_count: None };
        self.apply_change(|id| Change::SetQuota(request(id))).unwrap();
    }

    /// Returns the most rows that one step has read.
    fn finish_count(&mut self) -> usize {
        let mut max_read_count = 0;
        while crate::quota::build_report(&self.view, None).unwrap().is_counting {
            self.apply_change(|_| Change::CountLinkedFiles { after: FileId::default() }).unwrap();
            max_read_count = max_read_count.max(self.read_count);
        }
        max_read_count
    }
}

#[test]
fn a_link_under_a_quota_reads_no_ancestor_once_the_count_has_ended() {
    const DEPTH: usize = MAX_WALK_DEPTH + 2;
    let mut fixture = Fixture::new(ClusterVersion::CURRENT, DEPTH);
    let file = fixture.create_regular_file(DEPTH, "file");
    fixture.set_tree_quota(1);
    assert_eq!(fixture.link_file(file, DEPTH - 1, "link"), Err(FileError::NameTooLong.into()));
    fixture.finish_count();
    assert!(fixture.link_file(file, DEPTH - 1, "link").is_ok());
    assert!(fixture.read_count < 100, "{} reads", fixture.read_count);
    assert_eq!(fixture.link_file(file, 0, "link"), Err(FileError::CrossesQuotaTrees.into()));
}

#[test]
fn a_step_of_a_count_reads_each_ancestor_once() {
    let mut fixture = Fixture::new(ClusterVersion::CURRENT, 1000);
    for index in 0..100 {
        let file = fixture.create_regular_file(1000, &index.to_string());
        fixture.link_file(file, 1, &index.to_string()).unwrap();
    }
    fixture.set_tree_quota(1);
    let read_count = fixture.finish_count();
    assert!(read_count < 20_000, "{read_count} reads");
}

#[test]
fn a_tree_moves_out_of_any_depth_and_only_into_a_limited_one() {
    const DEPTH: usize = MAX_WALK_DEPTH + 10;
    for version in [ClusterVersion(5), ClusterVersion::CURRENT] {
        let mut fixture = Fixture::new(version, DEPTH);
        assert!(fixture.move_directory("d", DEPTH - 2, 0).is_ok());
        assert!(fixture.read_count < 100, "{} reads", fixture.read_count);
        assert!(fixture.move_directory("moved", 0, MAX_WALK_DEPTH).is_ok());
        let error = fixture.move_directory("moved", MAX_WALK_DEPTH, MAX_WALK_DEPTH + 1).err();
        assert_eq!(error, version.is_current().then(|| FileError::NameTooLong.into()));
        assert!(fixture.move_directory("d", 0, MAX_WALK_DEPTH + 2).is_err());
    }
}

#[test]
fn a_long_path_of_an_archive_copy_keeps_its_start_and_its_name() {
    for (version, depth, is_shortened) in [
        (ClusterVersion::CURRENT, 63, false),
        (ClusterVersion::CURRENT, 100, true),
        (ClusterVersion(5), 100, false),
    ] {
        let (mut fixture, name) = (Fixture::new(version, 0), "n".repeat(255));
        let parent =
            (0..depth).fold(FileId::ROOT, |parent, _| fixture.create_file(parent, &name, NewFile::Directory));
        let file = fixture.create_file(parent, "file", NewFile::Regular { striping: None });
        let description =
            PathCache::default().describe_file(&fixture.view, file, Timestamp::default()).unwrap();
        let (kept_count, suffix) = if is_shortened { (32, "/.../file") } else { (depth, "/file") };
        assert_eq!(description.path, format!("/{name}").repeat(kept_count) + suffix);
    }
}
