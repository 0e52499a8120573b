//! Keeps a file usable between a lookup of its name and the request that follows, although it has lost that name.
//!
//! The kernel resolves a path with several requests, and repeats the whole call once after `ESTALE`. So a regular
//! file is kept only for a while after some request has found its file deleted, and space is otherwise freed at
//! once. Any other file that a rename replaces is always remembered, which takes no space on a disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::metadata::{
    Attributes, FileError, FileKind, LeasedFile, LeasedFiles, MetadataError, Name,
};
use stripefs_protocol::timing::{SESSION_POLL_INTERVAL, UNREACHABLE_TIMEOUT};
use stripefs_runtime::Runtime;

use super::Leader;
use crate::failure::{Failure, Result};
use crate::namespace;
use crate::session::SessionTable;

/// How long a removed file is kept. A single failure delays the request after a lookup by less.
const RETENTION_DURATION: Duration = UNREACHABLE_TIMEOUT;
/// How long after a stale handle its call may still be resolving the path again.
const RETRY_WINDOW: Duration = Duration::from_secs(30);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A directory, symbolic link or special file, as it was before a rename replaced it.
#[derive(Clone)]
pub(super) struct ReplacedFile {
    pub attributes: Attributes,
    pub link_target: Option<Bytes>,
    pub access_acl: Option<Bytes>,
}

impl ReplacedFile {
    /// Returns the reply to a query of the attributes, without a lease.
    pub fn into_reply(self) -> LeasedFiles {
        let file = LeasedFile {
            name: Name::default(),
            attributes: self.attributes,
            has_extended_attributes: self.access_acl.is_some(),
            access_acl: self.access_acl,
            entry_count: None,
            is_leased: false,
        };
        LeasedFiles { is_directory_leased: false, files: vec![file], page: None }
    }
}

#[derive(Default)]
pub(super) struct RemovedFiles {
    retry_window_end: BootTime,
    /// The end of each retention, in ascending order, and whether the file is an orphan.
    retentions: VecDeque<(BootTime, FileId, bool)>,
    /// Each with the end of its latest retention.
    replaced_files: BTreeMap<FileId, (BootTime, ReplacedFile)>,
}

pub(super) fn is_stale<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Failure::Refused(MetadataError::File(FileError::StaleHandle))))
}

/// Makes the clients that hold `files` report their closes, and returns the files that stay open. Returns none if a
/// client that is not silent yet takes longer than a renewal.
pub(super) async fn confirm_open_files(
    table: &Mutex<SessionTable>,
    runtime: &Runtime,
    mut files: Vec<FileId>,
) -> Vec<FileId> {
    let deadline = runtime.get_boot_time() + SESSION_POLL_INTERVAL;
    let requests = table.lock().request_renewals(&files);
    while !table.lock().have_renewed(&requests) {
        if runtime.get_boot_time() >= deadline {
            return Vec::new();
        }
        runtime.sleep(REPORT_POLL_INTERVAL).await;
    }
    let table = table.lock();
    files.retain(|&file| table.locks.is_locked(file));
    files
}

impl Leader {
    pub fn record_stale_handle(&self) {
        self.removed_files.lock().retry_window_end = self.runtime.get_boot_time() + RETRY_WINDOW;
    }

    /// Queues `orphan` for deletion, after a retention if a call may be resolving its path again.
    pub fn release_orphan(&self, orphan: FileId) {
        self.controller.notify_file_unlinked(orphan);
        let mut removed = self.removed_files.lock();
        let now = self.runtime.get_boot_time();
        if now < removed.retry_window_end {
            return removed.retentions.push_back((now + RETENTION_DURATION, orphan, true));
        }
        drop(removed);
        self.with_sessions(|table| table.locks.add_orphan(orphan));
    }

    /// Must precede the proposal of a rename to `name`, while no other change of that name can run.
    /// Returns the file that it has remembered.
    pub fn remember_replaced_file(&self, parent: FileId, name: &Name) -> Option<FileId> {
        let view = self.store.get_view();
        // The command reports any error itself.
        let entry = namespace::find_entry(&*view, parent, name).ok()?;
        let file = entry.filter(|entry| entry.kind != FileKind::Regular)?.file;
        let attributes = Attributes { link_count: 0, ..namespace::get_attributes(&*view, file).ok()? };
        let access_acl = namespace::get_inode(&*view, file).ok()?.encode_access_acl();
        let link_target = namespace::read_link(&*view, file).ok();
        let mut removed = self.removed_files.lock();
        let end = self.runtime.get_boot_time() + RETENTION_DURATION;
        removed.retentions.push_back((end, file, false));
        removed.replaced_files.insert(file, (end, ReplacedFile { attributes, link_target, access_acl }));
        Some(file)
    }

    pub fn forget_replaced_file(&self, file: FileId) {
        self.removed_files.lock().replaced_files.remove(&file);
    }

    /// If `result` says that `file` is deleted, but it is remembered, returns the result of `answer` instead.
    pub fn fall_back_to_replaced_file<T>(
        &self,
        file: FileId,
        result: Result<T>,
        answer: impl FnOnce(ReplacedFile) -> Option<T>,
    ) -> Result<T> {
        let replaced =
            is_stale(&result).then(|| self.removed_files.lock().replaced_files.get(&file).cloned());
        replaced.flatten().and_then(|(_, replaced)| answer(replaced)).map_or(result, Ok)
    }

    pub fn end_retentions(&self) {
        let (mut removed, mut orphans) = (self.removed_files.lock(), Vec::new());
        let now = self.runtime.get_boot_time();
        while let Some((end, file, is_orphan)) = removed.retentions.pop_front_if(|(end, ..)| *end <= now) {
            if is_orphan {
                orphans.push(file);
            } else if removed.replaced_files.get(&file).is_some_and(|(latest_end, _)| *latest_end == end) {
                removed.replaced_files.remove(&file);
            }
        }
        drop(removed);
        self.with_sessions(|table| orphans.into_iter().for_each(|orphan| table.locks.add_orphan(orphan)));
    }
}
