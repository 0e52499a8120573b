//! The rows of the metadata service. Tags from 128 belong to the controller.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Table, Transaction, View};
use stripefs_layout::{ClientId, FileId, ServerId, SessionId};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::import::ImportId;
use stripefs_protocol::metadata::{FileLock, JobLimits, JobSubject};

use super::clock::ClockRecord;
use super::lock_index::{ClassKey, OwnerKey};
use super::replies::{ClientRecord, Reply};
use super::retentions::RetentionRecord;
use super::service_clock::ServiceClock;
use super::sessions::SessionRecord;
use crate::namespace::import_entries::ImportedInode;
use crate::namespace::imports::ImportRecord;
use crate::namespace::policy::Policy;
use crate::namespace::trash::{Account, AccountKey, DirectoryHistory, QueuedFile, TrashRecord};
use crate::namespace::{Inode, StoredEntry};
use crate::quota::{Charge, QuotaRecord};

/// The latest term in which a leader began to serve.
pub(crate) const LEADER_TERM: Table<(), u64> = Table::new(1);
pub(crate) const COUNTERS: Table<(), Counters> = Table::new(2);
pub(crate) const INODES: Table<FileId, Inode> = Table::new(3);
/// The entries of a directory whose names have one hash.
pub(crate) const ENTRIES: Table<(FileId, u64), Vec<StoredEntry>> = Table::new(4);
/// The (directory, cookie) of each hard link other than the one in the inode.
pub(crate) const EXTRA_LINKS: Table<(FileId, (FileId, u64)), ()> = Table::new(5);
pub(crate) const EXTENDED_ATTRIBUTES: Table<(FileId, Bytes), Bytes> = Table::new(6);
/// Regular files without a name, which stay until no client has them open.
pub(crate) const ORPHANS: Table<FileId, ()> = Table::new(7);
pub(crate) const CLIENTS: Table<ClientId, ClientRecord> = Table::new(8);
pub(crate) const REPLIES: Table<(ClientId, u64), Reply> = Table::new(9);
pub(crate) const SESSIONS: Table<SessionId, SessionRecord> = Table::new(10);
/// The locks of schema versions 1 to 3, until they are moved to `OWNED_LOCKS`.
pub(crate) const FILE_LOCKS: Table<FileId, Vec<FileLock>> = Table::new(11);
pub(crate) const LOCKED_FILES: Table<(SessionId, FileId), ()> = Table::new(12);
pub(crate) const CAPABILITY_KEY: Table<(), CapabilityKey> = Table::new(13);
pub(crate) const RETENTIONS: Table<SessionId, RetentionRecord> = Table::new(16);
/// Apart from `RETENTIONS`, whose rows each sweep rewrites.
pub(crate) const RETAINED_FILES: Table<SessionId, Vec<FileId>> = Table::new(17);
pub(crate) const OPEN_FILES: Table<(SessionId, u8), Vec<FileId>> = Table::new(18);
/// The time for which leaders have served since the last sweep.
pub(crate) const SWEEP_TIMER: Table<(), std::time::Duration> = Table::new(19);
/// The number of subjects that have a limit. Usage is recorded once this row exists.
pub(crate) const QUOTA_COUNT: Table<(), u64> = Table::new(20);
/// Keyed by the kind and ID of the subject.
pub(crate) const QUOTAS: Table<(u8, u64), QuotaRecord> = Table::new(21);
pub(crate) const CHARGES: Table<FileId, Charge> = Table::new(22);
/// Directories whose entries above this cookie may have outdated charges.
pub(crate) const UNCOUNTED_DIRECTORIES: Table<FileId, u64> = Table::new(23);
/// The directory that had the last name of each orphan.
pub(crate) const ORPHAN_PARENTS: Table<FileId, FileId> = Table::new(24);
pub(crate) const OWNED_LOCKS: Table<OwnerKey, FileLock> = Table::new(30);
pub(crate) const CLASSIFIED_LOCKS: Table<ClassKey, FileLock> = Table::new(31);
/// The number of a file's locks in each class that has any.
pub(crate) const LOCK_CLASSES: Table<FileId, BTreeMap<u16, u32>> = Table::new(32);
pub(crate) const SESSION_LOCK_COUNTS: Table<(SessionId, FileId), u32> = Table::new(33);
/// The name in the credential with which each storage server last registered.
pub(crate) const SERVER_CREDENTIALS: Table<ServerId, String> = Table::new(34);
pub(crate) const CLOCK: Table<(), ClockRecord> = Table::new(45);
pub(crate) const CLOCK_STEPS: Table<(), super::clock_steps::ClockSteps> = Table::new(46);
pub(crate) const IMPORTS: Table<ImportId, ImportRecord> = Table::new(103);
/// Keyed by the inode number in the source. An import needs its rows until it is published.
pub(crate) const SOURCE_INODES: Table<(ImportId, u64), ImportedInode> = Table::new(104);
/// For the files from the previous key, exclusive, up to this one: the last publication of an import that was
/// unpublished when they were created.
pub(crate) const PUBLICATION_TIMES: Table<FileId, Option<stripefs_layout::Timestamp>> = Table::new(97);
/// Keyed by the kind and ID of the subject.
pub(crate) const JOB_LIMITS: Table<(u8, u64), (JobSubject, JobLimits)> = Table::new(91);
pub(crate) const TRASH: Table<FileId, TrashRecord> = Table::new(60);
/// The checksum of each removed file's name, by the trash key of its directory.
pub(crate) const TRASH_INDEX: Table<(FileId, FileId), u32> = Table::new(61);
/// The first ID of each directory that was undeleted.
pub(crate) const TRASH_KEYS: Table<FileId, FileId> = Table::new(62);
pub(crate) const TRASH_ACCOUNTS: Table<AccountKey, Account> = Table::new(63);
pub(crate) const SERVICE_CLOCK: Table<(), ServiceClock> = Table::new(67);
/// The files of each account, numbered from the oldest.
pub(crate) const TRASH_QUEUES: Table<(AccountKey, u64), QueuedFile> = Table::new(64);
/// Omits the files whose cause is unknown.
pub(crate) const TRASH_CAUSES: Table<FileId, stripefs_protocol::metadata::RemovalCause> = Table::new(110);
/// By the trash key of the directory.
pub(crate) const TRASH_HISTORIES: Table<FileId, DirectoryHistory> = Table::new(111);
/// The highest file ID at each removal, by the trash key of the directory, the name's checksum and the file.
pub(crate) const TRASH_NAMES: Table<((FileId, u32), FileId), FileId> = Table::new(113);
/// The last lost file of each name that has a row in [`TRASH_NAMES`].
pub(crate) const TRASH_NAME_LOSSES: Table<(FileId, u32), crate::namespace::trash::Loss> = Table::new(114);
/// The longest retention of the replicas when all of them had last answered a leader.
pub(crate) const TRASH_RETENTION: Table<(), std::time::Duration> = Table::new(112);
pub(crate) const POLICIES: Table<Bytes, Policy> = Table::new(65);
/// Since when opens set access times. A cluster that has never had an earlier version lacks this row.
pub(crate) const ACCESS_TRACKING_START: Table<(), stripefs_layout::Timestamp> = Table::new(66);
/// The last rename of each directory, and the last request to migrate each regular file to a pool.
pub(crate) const MOVE_TIMES: Table<FileId, stripefs_layout::Timestamp> = Table::new(75);
/// The finalization of version 6, unless the cluster has never had an earlier one.
pub(crate) const MOVE_TRACKING_START: Table<(), stripefs_layout::Timestamp> = Table::new(76);
/// The highest access time that a read has set. It is in the future after a step back of the clock.
pub(crate) const MAX_RECORDED_ACCESS: Table<(), stripefs_layout::Timestamp> = Table::new(77);
/// The files whose last removal was a purge.
pub(crate) const PURGED_FILES: Table<FileId, ()> = Table::new(78);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub last_file: FileId,
    pub file_count: u64,
    pub last_session: SessionId,
    pub session_count: u64,
}

pub(crate) fn get_counters(view: &dyn View) -> Result<Counters, StoreError> {
    Ok(COUNTERS.get_row(view, &())?.unwrap_or_default())
}

/// Applies `update` and returns the new values.
pub(crate) fn update_counters(
    transaction: &mut dyn Transaction,
    update: impl FnOnce(&mut Counters),
) -> Result<Counters, StoreError> {
    let mut counters = get_counters(transaction)?;
    update(&mut counters);
    COUNTERS.put_row(transaction, &(), &counters);
    Ok(counters)
}
