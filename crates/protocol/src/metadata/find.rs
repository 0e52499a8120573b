//! Searches of directory trees.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, ServerId};

use super::{FileKind, Name, User};

/// A file matches if it meets every condition that is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileFilter {
    pub kind: Option<FileKind>,
    pub uid: Option<u32>,
    pub size: Option<RangeInclusive<u64>>,
    /// Since the Unix epoch.
    pub modification_seconds: Option<RangeInclusive<i64>>,
    /// A server in one of these ranges has a replica or a shard of the file.
    pub servers: Vec<RangeInclusive<ServerId>>,
}

impl FileFilter {
    pub fn has_size_or_time(&self) -> bool {
        self.size.is_some() || self.modification_seconds.is_some()
    }

    pub fn matches_size_and_time(&self, size: u64, modification_seconds: i64) -> bool {
        self.size.as_ref().is_none_or(|range| range.contains(&size))
            && self.modification_seconds.as_ref().is_none_or(|range| range.contains(&modification_seconds))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveCondition {
    /// It has no copy.
    Unarchived,
    /// Its copy is current, and its data is on the servers too.
    Archived,
    /// It has changed since its copy was made, and is not released.
    Dirty,
    Released,
}

/// The conditions that version 5 adds to a [`FileFilter`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilterExtension {
    /// Since the Unix epoch.
    pub access_seconds: Option<RangeInclusive<i64>>,
    pub change_seconds: Option<RangeInclusive<i64>>,
    /// A server of this pool has a replica or a shard of the file.
    pub pool: Option<String>,
    pub archive: Option<ArchiveCondition>,
}

impl FilterExtension {
    pub fn matches_change_time(&self, seconds: i64) -> bool {
        self.change_seconds.as_ref().is_none_or(|range| range.contains(&seconds))
    }
}

/// The entries of `directory` whose cookie is above `after` and at most `last`, and their trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchCursor {
    pub directory: FileId,
    pub after: u64,
    pub last: u64,
}

impl SearchCursor {
    pub fn for_directory(directory: FileId) -> Self {
        Self { directory, after: 0, last: i64::MAX as u64 }
    }

    /// Cookies are hashes, so the halves have about equally many entries.
    pub fn split_range(self) -> [Self; 2] {
        let middle = self.after.midpoint(self.last);
        [Self { last: middle, ..self }, Self { after: middle, ..self }]
    }
}

/// Searches a bounded part of what `user` may list in the tree of `root`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFiles {
    pub user: User,
    pub root: FileId,
    /// `None` starts with `root` itself. A directory that has left the tree gives no entries.
    pub cursor: Option<SearchCursor>,
    pub filter: FileFilter,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFilesExtended(pub FindFiles, pub FilterExtension);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubtreeStatus {
    Complete,
    AccessDenied,
    /// The cursors of a reply are disjoint, so their searches can run in parallel.
    Incomplete(SearchCursor),
}

/// A reply lists, in preorder, the matches, the directories that are not complete, and the ancestors of both.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundEntry {
    /// 0 for the file at which the request started, whose `name` is empty.
    pub depth: u8,
    pub name: Name,
    pub file: FileId,
    /// `None` if it depends on the size or time of a file with writers. The client library resolves that.
    pub is_match: Option<bool>,
    pub subtree: SubtreeStatus,
}
