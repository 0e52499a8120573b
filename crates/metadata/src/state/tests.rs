//! State machine behaviour that takes days, or a stalled task, to reach through the service, and its formats.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use stripefs_consensus::{MemoryView, Table};
use stripefs_protocol::metadata::{Attributes, FileLock, LockFamily, LockKind, NewFile};
use stripefs_schema::Schema;

use super::replies::{CLIENT_RETENTION_SWEEP_COUNT, REPLY_RETENTION_SWEEP_COUNT};
use super::tables::{CLIENTS, REPLIES};
use super::*;

fn apply_in_term(view: &mut MemoryView, term: u64, change: Change) -> Reply {
    let command = Command { term, time: Timestamp::default(), change }
        .encode_command(ClusterVersion::CURRENT, BootTime(0))
        .unwrap();
    decode_value(&view.apply_command(&MetadataStateMachine, &command).unwrap()).unwrap()
}

fn build_begin_term(key_byte: u8) -> Change {
    Change::BeginTerm { root: RootDirectory::default(), new_key: CapabilityKey([key_byte; 32]) }
}

fn build_create() -> Change {
    Change::Create(Create {
        id: RequestId { client: ClientId(1), number: 0, watermark: 0 },
        user: stripefs_protocol::metadata::User { uid: 0, gid: 0, supplementary_groups: Vec::new() },
        parent: FileId::ROOT,
        name: b"directory"[..].into(),
        mode: 0o755.into(),
        new_file: NewFile::Directory,
        open: None,
    })
}

#[test]
fn a_new_term_keeps_the_key_and_refuses_commands_of_earlier_terms() {
    let mut view = MemoryView::default();
    let key = apply_in_term(&mut view, 1, build_begin_term(1)).unwrap();
    assert_eq!(apply_in_term(&mut view, 3, build_begin_term(3)), Ok(key));
    for change in [build_begin_term(1), build_create(), Change::DeleteOrphans(Vec::new())] {
        assert_eq!(apply_in_term(&mut view, 1, change), Err(MetadataError::NotLeader { leader: None }));
    }
    apply_in_term(&mut view, 3, build_create()).unwrap();
}

#[test]
fn a_new_term_raises_an_earlier_schema_version_and_refuses_a_later_one() {
    let mut view = MemoryView::default();
    let encode_with_version = |version, term| {
        encode_value(&(version, Command { term, time: Timestamp::default(), change: build_begin_term(1) }))
    };
    view.apply_command(&MetadataStateMachine, &encode_with_version(1, 1)).unwrap();
    view.apply_command(&MetadataStateMachine, &encode_with_version(4, 2)).unwrap();
    view.apply_command(&MetadataStateMachine, &encode_with_version(3, 3)).unwrap();
    assert_eq!(get_cluster_version(&view), Ok(ClusterVersion(4)));
    let error =
        view.apply_command(&MetadataStateMachine, &encode_with_version(ClusterVersion::CURRENT.0 + 1, 4));
    assert!(error.unwrap_err().0.contains("is not supported"));
}

#[test]
fn an_idle_client_loses_its_replies_and_later_its_watermark() {
    let mut view = MemoryView::default();
    apply_in_term(&mut view, 1, build_begin_term(1)).unwrap();
    let first_reply = apply_in_term(&mut view, 1, build_create());
    for sweep_count in 0..=CLIENT_RETENTION_SWEEP_COUNT {
        let reply = apply_in_term(&mut view, 1, build_create());
        if sweep_count <= REPLY_RETENTION_SWEEP_COUNT {
            assert_eq!(reply, first_reply);
        } else {
            assert!(reply.unwrap_err().to_string().contains("below its watermark"));
            assert!(REPLIES.scan_rows(&view, &(), None, 1).unwrap().is_empty());
        }
        apply_in_term(&mut view, 1, Change::SweepClients { after: None }).unwrap();
    }
    assert!(CLIENTS.scan_rows(&view, &(), None, 1).unwrap().is_empty());
}

#[test]
fn a_retention_expires_a_day_after_its_session() {
    let (mut view, session) = open_first_session();
    let mut apply_change = |change| apply_in_term(&mut view, 1, change).unwrap();
    apply_change(Change::RetainFiles(retentions::RetainFiles {
        session,
        files: vec![FileId(7)],
        has_unknown_locks: false,
    }));
    apply_change(Change::SweepRetentions);
    apply_change(Change::EndSession(session));
    for _ in 0..retentions::RETENTION_SWEEP_COUNT {
        assert_eq!(decode_value(&apply_change(Change::SweepRetentions)), Ok(Vec::<SessionId>::new()));
    }
    assert_eq!(decode_value(&apply_change(Change::SweepRetentions)), Ok(vec![session]));
}

#[test]
fn a_file_has_an_absent_holder_until_that_returns_or_the_file_is_deleted() {
    use stripefs_controller_state::record::freed::has_absent_holder;
    for sweep_count in [0, retentions::RETENTION_SWEEP_COUNT + 1] {
        let (mut view, session) = open_first_session();
        let Change::Create(create) = build_create() else { unreachable!() };
        let create = Create { new_file: NewFile::Regular { striping: None }, ..create };
        let reply = apply_in_term(&mut view, 1, Change::Create(create.clone())).unwrap();
        let file = decode_value::<Attributes>(&reply).unwrap().file;
        let retention = retentions::RetainFiles { session, files: vec![file], has_unknown_locks: false };
        let changes = [Change::RetainFiles(retention), Change::EndSession(session)].into_iter();
        let sweeps = (0..sweep_count).map(|_| Change::SweepRetentions);
        changes.chain(sweeps).for_each(|change| drop(apply_in_term(&mut view, 1, change).unwrap()));
        assert_eq!(has_absent_holder(&view, file), Ok(true));
        apply_in_term(&mut view, 1, Change::ReleaseFiles(session)).unwrap();
        assert_eq!(has_absent_holder(&view, file), Ok(sweep_count > 0));

        let Create { id, user, parent, name, .. } = create;
        let unlink = stripefs_protocol::metadata::Unlink {
            id: RequestId { number: 1, ..id },
            user,
            parent,
            name,
            is_directory: false,
        };
        apply_in_term(&mut view, 1, Change::Unlink(unlink)).unwrap();
        apply_in_term(&mut view, 1, Change::DeleteOrphans(vec![file])).unwrap();
        assert_eq!(has_absent_holder(&view, file), Ok(false));
    }
}

/// Counts the bytes of the rows that are read or written.
struct MeteredView(MemoryView, AtomicUsize);

impl View for MeteredView {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.0
            .get_value(key)
            .inspect(|value| _ = self.1.fetch_add(value.as_ref().map_or(0, Bytes::len), Relaxed))
    }

    fn scan_range(
        &self,
        range: std::ops::Range<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.0
            .scan_range(range, limit)
            .inspect(|rows| _ = self.1.fetch_add(rows.iter().map(|row| row.1.len()).sum(), Relaxed))
    }
}

/// Discards all changes.
impl Transaction for MeteredView {
    fn put_value(&mut self, _: Vec<u8>, value: Vec<u8>) {
        *self.1.get_mut() += value.len();
    }
    fn delete_value(&mut self, _: Vec<u8>) {}
    fn roll_back_command(&mut self) {}
}

/// Returns a state with one session.
pub(super) fn open_first_session() -> (MemoryView, SessionId) {
    let mut view = MemoryView::default();
    apply_in_term(&mut view, 1, build_begin_term(1)).unwrap();
    let request = OpenSession { client: ClientId(1), description: Default::default() };
    let reply = apply_in_term(&mut view, 1, Change::OpenSession { request, credential_name: String::new() });
    (view, decode_value(&reply.unwrap()).unwrap())
}

/// Returns whether `lock` on the root directory is granted. Each request has another `number`.
pub(super) fn request_lock(view: &mut MemoryView, number: u64, lock: FileLock) -> bool {
    let id = RequestId { client: ClientId(1), number, watermark: number };
    let request = SetFileLock { id, file: FileId::ROOT, lock, waits: false };
    let reply = apply_in_term(view, 1, Change::SetFileLock { request, refusal: None });
    decode_value(&reply.unwrap()) == Ok(LockOutcome::Granted)
}

#[test]
fn a_lock_request_does_not_read_the_unrelated_locks_of_its_file() {
    for kind in [LockKind::Shared, LockKind::Exclusive] {
        let (mut view, session) = open_first_session();
        let build_lock = |owner| {
            let range = if kind == LockKind::Shared { 0..u64::MAX } else { owner..owner + 1 };
            FileLock { session, owner, pid: 1, family: LockFamily::Fcntl, kind, range }
        };
        assert!((1..2000).all(|owner| request_lock(&mut view, owner, build_lock(owner))));
        let mut view = MeteredView(view, AtomicUsize::new(0));
        for lock in [build_lock(0), FileLock { kind: LockKind::Unlock, ..build_lock(1000) }] {
            assert!(
                file_locks::set_file_lock(&mut view, FileId::ROOT, lock).is_ok_and(|is_granted| is_granted)
            );
        }
        assert!(view.1.into_inner() < 1000);
    }
}

/// Counts the rows of `earlier` that each scan of `current` passes, as a log-structured store passes their tombstones.
struct TombstoneCounter {
    current: MemoryView,
    earlier: MemoryView,
    passed_count: AtomicUsize,
}

impl View for TombstoneCounter {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.current.get_value(key)
    }

    fn scan_range(
        &self,
        range: std::ops::Range<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        let rows = self.current.scan_range(range.clone(), limit)?;
        let end = rows.get(limit - 1).map_or(range.end, |(key, _)| key);
        self.passed_count.fetch_add(self.earlier.scan_range(range.start..end, usize::MAX)?.len(), Relaxed);
        Ok(rows)
    }
}

#[test]
fn a_lock_request_does_not_scan_the_distant_locks_that_its_owner_has_released() {
    let (mut view, session) = open_first_session();
    let build_lock =
        |kind, range| FileLock { session, owner: 1, pid: 1, family: LockFamily::Fcntl, kind, range };
    for index in 0..500 {
        assert!(request_lock(&mut view, index, build_lock(LockKind::Exclusive, 10 * index..10 * index + 1)));
    }
    let earlier = view.clone();
    assert!(request_lock(&mut view, 500, build_lock(LockKind::Unlock, 1..u64::MAX)));
    let view = TombstoneCounter { current: view, earlier, passed_count: AtomicUsize::new(0) };
    let lock = build_lock(LockKind::Exclusive, 10..11);
    assert!(
        lock_index::list_owned_locks(&view, FileId::ROOT, &lock, 10..11).is_ok_and(|locks| locks.is_empty())
    );
    assert!(lock_index::list_conflicts(&view, FileId::ROOT, &lock, 1).is_ok_and(|locks| locks.is_empty()));
    let passed_count = view.passed_count.into_inner();
    assert!((1..10).contains(&passed_count), "passed_count={passed_count}");
}

#[test]
fn a_refused_lock_request_does_not_rewrite_the_locks_of_its_owner() {
    let (mut view, session) = open_first_session();
    let (family, kind) = (LockFamily::Fcntl, LockKind::Exclusive);
    let build_lock = |owner, range| FileLock { session, owner, pid: 1, family, kind, range };
    assert!((0..2000).all(|index| request_lock(
        &mut view,
        index,
        build_lock(index.min(1), 2 * index..2 * index + 1)
    )));
    let mut view = MeteredView(view, AtomicUsize::new(0));
    assert!(
        file_locks::set_file_lock(&mut view, FileId::ROOT, build_lock(1, 0..u64::MAX))
            .is_ok_and(|is_granted| !is_granted)
    );
    assert!(view.1.into_inner() < 1000);
}

#[test]
fn commands_and_rows_keep_their_encoding() {
    fn add_table<K, V: serde::de::DeserializeOwned>(schema: &mut Schema, table: Table<K, V>) {
        schema.add_root::<V>(format_args!("{table:?}"));
    }
    let mut schema = Schema::default();
    schema.add_root::<Command>("command").add_root::<BootTime>("suffix of a command since version 5");
    // `REPLIES` holds these as bytes. The other stored responses are integers.
    schema.add_root::<Attributes>("stored response").add_root::<LockOutcome>("stored response");
    macro_rules! add_tables {
        ($($table:ident)*) => { [$(add_table(&mut schema, tables::$table)),*].len() };
    }
    add_table(&mut schema, stripefs_controller_state::version::CLUSTER_VERSION);
    let table_count = add_tables! {
        LEADER_TERM COUNTERS INODES ENTRIES EXTRA_LINKS EXTENDED_ATTRIBUTES ORPHANS CLIENTS REPLIES
        SESSIONS FILE_LOCKS LOCKED_FILES CAPABILITY_KEY QUOTA_COUNT QUOTAS CHARGES UNCOUNTED_DIRECTORIES ORPHAN_PARENTS
        RETENTIONS RETAINED_FILES OWNED_LOCKS CLASSIFIED_LOCKS LOCK_CLASSES SESSION_LOCK_COUNTS SERVER_CREDENTIALS
        OPEN_FILES SWEEP_TIMER CLOCK CLOCK_STEPS
        IMPORTS SOURCE_INODES PUBLICATION_TIMES
        JOB_LIMITS
        TRASH TRASH_INDEX TRASH_KEYS TRASH_ACCOUNTS SERVICE_CLOCK TRASH_QUEUES POLICIES ACCESS_TRACKING_START
        MOVE_TIMES MOVE_TRACKING_START MAX_RECORDED_ACCESS PURGED_FILES
        TRASH_CAUSES TRASH_HISTORIES TRASH_RETENTION TRASH_NAMES TRASH_NAME_LOSSES
    };
    assert_eq!(
        table_count,
        include_str!("tables.rs").matches("Table::new(").count(),
        "a table is not listed"
    );
    schema.assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/state.schema"));
}
