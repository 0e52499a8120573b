//! Listing directories.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{FileHandle, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefs_client::{DirectoryPage, Error, FileError, FileId, User};
use stripefs_handover::{Persistent, Record, RecordKind};
use stripefs_protocol::OpenPermit;
use stripefs_protocol::metadata::ReadDirectory;

use super::{FileSystem, Result};
use crate::convert::{to_errno, to_file_type};
use crate::request::Caller;

/// The kernel asks for as few as 100 entries at a time, so one page serves several requests.
const PAGE_ENTRY_COUNT: u32 = 1024;
/// The cookie of `..`. That of `.` is 1, and those of stored entries are higher.
const PARENT_COOKIE: u64 = 2;

/// The handles of each open directory, with the hash of the process that has last read its first entries.
///
/// A new worker knows no such process, so the trash takes the rest of a running removal for single unlinks.
#[derive(Default)]
pub(super) struct OpenDirectories(FxHashMap<FileId, FxHashMap<FileHandle, Option<u64>>>);

impl OpenDirectories {
    pub(super) fn is_open(&self, directory: FileId) -> bool {
        self.0.contains_key(&directory)
    }

    pub(super) fn is_listed_by(&self, directory: FileId, process: u64) -> bool {
        self.0.get(&directory).is_some_and(|handles| handles.values().any(|reader| *reader == Some(process)))
    }

    fn add_handle(&mut self, directory: FileId, handle: FileHandle) {
        self.0.entry(directory).or_default().insert(handle, None);
    }

    fn set_reader(&mut self, directory: FileId, handle: FileHandle, process: Option<u64>) {
        if let Some(reader) = self.0.get_mut(&directory).and_then(|handles| handles.get_mut(&handle)) {
            *reader = process;
        }
    }

    fn remove_handle(&mut self, directory: FileId, handle: FileHandle) {
        if let Some(handles) = self.0.get_mut(&directory) {
            handles.remove(&handle);
            if handles.is_empty() {
                self.0.remove(&directory);
            }
        }
    }
}

pub(super) struct OpenDirectory {
    directory: FileId,
    /// The permissions of whoever opened the directory apply to all users of the descriptor.
    user: User,
    permit: Option<OpenPermit>,
    /// The latest page, and the cookie after which it starts.
    page: Mutex<Option<(u64, Arc<DirectoryPage>)>>,
}

/// The position is not part of it: each request names a cookie, which stays valid.
#[derive(Serialize, Deserialize)]
pub(super) struct DirectoryRecord {
    handle: u64,
    directory: FileId,
    user: User,
    permit: Option<OpenPermit>,
}

impl Persistent for DirectoryRecord {
    const KIND: RecordKind = RecordKind::OpenDirectory;
}

/// The entries of a directory whose cookie is above `after`, up to the end of a page.
pub(crate) struct Listing {
    directory: FileId,
    after: u64,
    page: Arc<DirectoryPage>,
}

impl Listing {
    /// Returns each entry's node, cookie, type and name.
    pub(crate) fn list_entries(&self) -> impl Iterator<Item = (INodeNo, u64, FileType, &OsStr)> {
        let dots = [(self.directory, 1, "."), (self.page.parent, PARENT_COOKIE, "..")]
            .into_iter()
            .filter(|(_, cookie, _)| *cookie > self.after)
            .map(|(file, cookie, name)| (INodeNo(file.0), cookie, FileType::Directory, OsStr::new(name)));
        let first_index = self.page.entries.partition_point(|entry| entry.cookie <= self.after);
        dots.chain(self.page.entries[first_index..].iter().map(|entry| {
            (INodeNo(entry.file.0), entry.cookie, to_file_type(entry.kind), OsStr::from_bytes(&entry.name.0))
        }))
    }
}

fn build_page_request(
    user: &User,
    directory: FileId,
    after: u64,
    permit: Option<OpenPermit>,
) -> ReadDirectory {
    ReadDirectory {
        user: user.clone(),
        directory,
        after,
        max_entry_count: PAGE_ENTRY_COUNT,
        includes_attributes: false,
        permit,
    }
}

impl FileSystem {
    pub(crate) async fn open_directory(&self, caller: &Caller, directory: FileId) -> Result<FileHandle> {
        let user = caller.get_user();
        let permit = match self.client.open_directory(build_page_request(&user, directory, 0, None)).await {
            // It was removed or replaced after its lookup, so it has no entries.
            Err(Error::File(FileError::StaleHandle)) => None,
            result => result.map_err(to_errno)?,
        };
        let value = DirectoryRecord { handle: caller.request_id, directory, user, permit };
        let handle = self.insert_directory(self.store.insert(&value), value);
        caller.run_without_cancellation(self.discard_cached_acls(caller, directory)).await;
        Ok(handle)
    }

    pub(super) fn insert_directory(
        &self,
        record: Record<DirectoryRecord>,
        value: DirectoryRecord,
    ) -> FileHandle {
        let DirectoryRecord { handle, directory, user, permit } = value;
        // An earlier worker may have opened the directory for the same request.
        _ = self.release_directory(FileHandle(handle));
        self.open_directories.lock().add_handle(directory, FileHandle(handle));
        let open_directory = Arc::new(OpenDirectory { directory, user, permit, page: Mutex::default() });
        self.directories.insert(FileHandle(handle), open_directory, record);
        FileHandle(handle)
    }

    pub(crate) fn release_directory(&self, handle: FileHandle) -> Result<()> {
        let directory = self.directories.remove(handle)?.directory;
        self.open_directories.lock().remove_handle(directory, handle);
        Ok(())
    }

    pub(crate) async fn read_directory(
        &self,
        caller: &Caller,
        handle: FileHandle,
        after: u64,
    ) -> Result<Listing> {
        let open_directory = self.directories.get(handle)?;
        let OpenDirectory { directory, ref user, permit, .. } = *open_directory;
        if after == 0 {
            let process = caller.get_thread().compute_process_hash();
            self.open_directories.lock().set_reader(directory, handle, process);
        }
        // `rewinddir` must show the current entries.
        let cached_page = open_directory.page.lock().clone().filter(|(start, page)| {
            after > 0
                && after >= *start
                && (page.is_last || page.entries.last().is_some_and(|entry| entry.cookie > after))
        });
        if let Some((_, page)) = cached_page {
            return Ok(Listing { directory, after, page });
        }
        let mut result = self.client.read_directory(user, directory, after, PAGE_ENTRY_COUNT, false).await;
        if let Err(Error::File(FileError::AccessDenied)) = result {
            result =
                self.client.read_open_directory(build_page_request(user, directory, after, permit)).await;
        }
        let page = match result {
            // The C library treats this errno, of a removed directory, as the end of the entries.
            Err(Error::File(FileError::StaleHandle)) => return Err(fuser::Errno::ENOENT),
            result => Arc::new(result.map_err(to_errno)?),
        };
        *open_directory.page.lock() = Some((after, page.clone()));
        Ok(Listing { directory, after, page })
    }
}
