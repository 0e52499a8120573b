//! Removed files that can be recovered.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, Timestamp};

use super::{FileKind, Name, RequestId, Unlink, User};

/// The most files in one [`Undelete`] or [`DiscardTrash`]. Their names fit in an extended attribute.
pub const MAX_TRASH_BATCH_SIZE: usize = 224;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashQuery {
    /// Lists what was removed from this directory, which is in the trash itself.
    pub removed_directory: Option<FileId>,
    /// Omits the entries whose name has another [`crate::compute_checksum`].
    pub name_checksum: Option<u32>,
    /// The [`TrashPage::next`] of the previous page.
    pub after: Option<FileId>,
}

/// Lists a bounded part of the files that lost their last name in `directory`, and that `user` owns or has removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTrash {
    pub user: User,
    pub directory: FileId,
    pub query: TrashQuery,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrashEntry {
    pub name: Name,
    pub file: FileId,
    pub kind: FileKind,
    pub uid: u32,
    /// A lower bound if the file is unsealed and its objects do not answer.
    pub size: u64,
    /// By the cluster clock, which can step.
    pub removal_time: Timestamp,
    /// The [`TrashPage::service_time`] of the removal. A later removal has a higher one.
    pub service_time: Duration,
    /// The directory has another file with this name.
    pub is_name_in_use: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrashPage {
    pub entries: Vec<TrashEntry>,
    /// `None` on the last page.
    pub next: Option<FileId>,
    /// For how long leaders have served. Neither an outage nor a step of the cluster clock changes it.
    pub service_time: Duration,
}

/// Gives each of the files that were removed from `directory` a name there, or else none of them. A directory gets a new
/// ID, and what was removed from it stays in its trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undelete {
    pub id: RequestId,
    pub user: User,
    pub directory: FileId,
    pub entries: Vec<(FileId, Name)>,
}

/// Deletes files from the trash for good. It skips those of other owners, and directories that still have trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardTrash {
    pub id: RequestId,
    pub user: User,
    pub files: Vec<FileId>,
}

/// Like [`DiscardTrash`], but skips the files whose [`TrashEntry::service_time`] is later than this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardListedTrash(pub DiscardTrash, pub Duration);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remover {
    /// Identifies a process, also among those that have had its process ID. It can include [`Self::CLOSED_DATABASE_FLAG`].
    pub process: u64,
    /// The process had a descriptor open through which it had listed the directory, as in a recursive removal.
    pub is_directory_open: bool,
}

impl Remover {
    /// The name is a journal's, and the process did not have its database open. SQLite has, when it removes a journal.
    pub const CLOSED_DATABASE_FLAG: u64 = 1 << 63;
}

/// The suffixes of the files that SQLite keeps beside a database.
pub const JOURNAL_SUFFIXES: [&[u8]; 3] = [b"-journal", b"-wal", b"-shm"];

/// Returns the name of the database, if `name` is that of a journal.
pub fn strip_journal_suffix(name: &[u8]) -> Option<&[u8]> {
    JOURNAL_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(*suffix)).filter(|name| !name.is_empty())
}

/// An [`Unlink`], or with a directory a [`super::RemoveDirectory`], whose remover the trash records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveEntry(pub Unlink, pub Option<FileId>, pub Remover);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RemovalCause {
    /// A policy, a client of version 5, or a process that its mount cannot identify.
    #[default]
    Unknown,
    Process(Remover),
    /// Another file has replaced it.
    Rename,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub cause: RemovalCause,
    pub service_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossReason {
    /// The name was not the file's last.
    OtherLink,
    Expired,
    /// A limit of the trash, or a shortage.
    Space,
}

/// A removed name that the trash cannot return.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostFile {
    pub name: Name,
    pub removal: Removal,
    pub reason: LossReason,
    /// The earlier lost files of the same cause whose names are not kept.
    pub further_count: u64,
}

/// Like [`ListTrash`], with what tells one removal from another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRemovals(pub ListTrash);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RemovalPage {
    pub page: TrashPage,
    /// One for each entry of `page`.
    pub causes: Vec<RemovalCause>,
    /// The removal from which the directory was last undeleted. Its `is_directory_open` is that of the files that have
    /// returned since. Only the first page has this and `lost_files`.
    pub recovered_removal: Option<Removal>,
    pub lost_files: Vec<LostFile>,
    /// For each entry of `page`, the highest file ID at its removal. A file with a higher ID was created afterwards.
    pub max_file_ids: Vec<Option<FileId>>,
    /// For each entry of `page`, the last change of its data or modification time, unless its objects do not answer.
    pub data_change_times: Vec<Option<Timestamp>>,
}

/// Converts the reply of a leader or a mount of version 5.
impl From<TrashPage> for RemovalPage {
    fn from(page: TrashPage) -> Self {
        let entry_count = page.entries.len();
        let (causes, max_file_ids) = (vec![RemovalCause::Unknown; entry_count], vec![None; entry_count]);
        Self { page, causes, max_file_ids, data_change_times: vec![None; entry_count], ..Self::default() }
    }
}

/// Returns the retention that the receiving metadata replica is configured with, whether or not it leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTrashRetention;
