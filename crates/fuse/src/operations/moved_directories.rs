//! Moves the kernel's entry of a directory that another mount has renamed.
//!
//! A directory has one entry, from which the kernel answers `..` and `getcwd` without a request. A lookup of the new name moves
//! it, but fails with `ESTALE` while a rename between directories runs, even the caller's own. The kernel then repeats
//! the call once. So the mount looks that name up itself, during a permission check that precedes the repetition or `..`.

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::io;
use std::os::fd::{BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags, ResolveFlags};
use stripefs_client::{Attributes, FileId, FileKind, User};
use stripefs_layout::Timestamp;

use super::FileSystem;
use super::directory::PAGE_ENTRY_COUNT;
use crate::request::Caller;

/// Bounds the delay of a request whose caller holds a lock that the move needs.
const MOVE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_PENDING_MOVE_COUNT: usize = 256;
/// `FILEID_INO64_GEN`.
const HANDLE_TYPE: u32 = 0x81;

/// The new path of a directory.
#[derive(Clone)]
struct DirectoryMove {
    directory: FileId,
    parent: FileId,
    /// The start of `path`. The kernel has its inode.
    ancestor: FileId,
    path: PathBuf,
}

#[derive(Clone)]
struct KernelEntry {
    parent: FileId,
    /// Is empty if it is unknown. Only the parent is then checked.
    name: Box<[u8]>,
    /// That of the directory when its entry was last checked. A rename changes it.
    change_time: Timestamp,
}

#[derive(Default)]
pub(super) struct DirectoryEntries {
    entries: FxHashMap<FileId, KernelEntry>,
    /// The kernel has entries from an earlier worker, which `entries` lacks.
    has_unknown_entries: bool,
    /// The lookups whose move may have failed, by thread ID.
    pending_moves: VecDeque<(u32, DirectoryMove)>,
}

/// Returns false for the mount's own lookups, and if it may not open a directory by its ID.
fn can_move_entries(caller: &Caller) -> bool {
    rustix::process::geteuid().is_root()
        && caller.get_thread().find_process() != Some(rustix::process::getpid())
}

/// The kernel must have the inode of `file`. The call changes the thread's working directory.
pub(super) fn open_by_id(mount: BorrowedFd, file: FileId) -> io::Result<OwnedFd> {
    // `struct file_handle`, with the node ID and the generation.
    let handle: [u32; 5] = [12, HANDLE_TYPE, (file.0 >> 32) as u32, file.0 as u32, 0];
    // SAFETY: this unshares only the working directory and the umask.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::FS) }?;
    rustix::process::fchdir(mount)?;
    // SAFETY: `handle` has the length that its first field states.
    let result =
        unsafe { libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, handle.as_ptr(), libc::O_PATH) };
    // SAFETY: nothing else owns the new descriptor.
    (result >= 0).then(|| unsafe { OwnedFd::from_raw_fd(result as i32) }).ok_or_else(io::Error::last_os_error)
}

/// Resolves the new path as `user`. It changes the thread's working directory and credentials.
fn resolve_new_path(
    mount: BorrowedFd,
    DirectoryMove { ancestor, path, .. }: &DirectoryMove,
    user: &User,
) -> io::Result<()> {
    let ancestor = open_by_id(mount, *ancestor)?;
    let groups =
        Vec::from_iter(user.supplementary_groups.iter().copied().map(rustix::fs::Gid::from_raw_unchecked));
    rustix::thread::set_thread_groups(&groups)?;
    // SAFETY: the calls have no preconditions.
    unsafe {
        libc::setfsgid(user.gid);
        libc::setfsuid(user.uid);
    }
    let flags = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    Ok(rustix::fs::openat2(ancestor, path, OFlags::PATH, Mode::empty(), flags).map(drop)?)
}

impl FileSystem {
    pub(crate) fn record_unknown_directories(&self) {
        self.directory_entries.lock().has_unknown_entries = true;
    }

    pub(crate) fn forget_directory(&self, directory: FileId) {
        self.directory_entries.lock().entries.remove(&directory);
    }

    /// Precedes a reply that resolves `name`.
    pub(crate) fn record_entry(&self, caller: &Caller, parent: FileId, name: &[u8], attributes: &Attributes) {
        if attributes.kind != FileKind::Directory {
            return;
        }
        let (directory, mut state) = (attributes.file, self.directory_entries.lock());
        if state.entries.get(&directory).map_or(!state.has_unknown_entries, |entry| entry.parent == parent) {
            let entry = KernelEntry { parent, name: name.into(), change_time: attributes.change_time };
            state.entries.insert(directory, entry);
        } else if can_move_entries(caller) {
            let path = OsStr::from_bytes(name).into();
            state.pending_moves.truncate(MAX_PENDING_MOVE_COUNT - 1);
            state
                .pending_moves
                .push_front((caller.thread_id, DirectoryMove { directory, parent, ancestor: parent, path }));
        }
    }

    /// Precedes the reply to a rename, after which the kernel moves its entry without a lookup.
    pub(super) fn record_local_rename(&self, directory: FileId, parent: FileId, name: &[u8]) {
        if let Some(entry) = self.directory_entries.lock().entries.get_mut(&directory) {
            *entry = KernelEntry { parent, name: name.into(), change_time: Timestamp::default() };
        }
    }

    /// Completes the move that the caller's previous lookup may have failed to make.
    pub(super) async fn complete_pending_move(&self, caller: &Caller) {
        let pending_move = {
            let moves = &mut self.directory_entries.lock().pending_moves;
            moves.iter().position(|(id, _)| *id == caller.thread_id).and_then(|index| moves.remove(index))
        };
        if let Some((_, pending_move)) = pending_move {
            Box::pin(self.move_entry(caller, async { Ok(Some(pending_move)) })).await;
        }
    }

    /// Precedes the reply to an attribute request, after which the kernel may resolve `..`.
    pub(super) async fn check_parent(&self, caller: &Caller, attributes: &Attributes) {
        if attributes.kind != FileKind::Directory || attributes.file == FileId::ROOT {
            return;
        }
        let old_entry = {
            let entries = &mut self.directory_entries.lock().entries;
            // No directory is its own parent.
            let unknown_entry = KernelEntry {
                parent: attributes.file,
                name: Box::default(),
                change_time: Timestamp::default(),
            };
            let entry = entries.entry(attributes.file).or_insert(unknown_entry);
            (entry.change_time != attributes.change_time).then(|| entry.clone())
        };
        if let Some(old_entry) = old_entry.filter(|_| can_move_entries(caller)) {
            let has_succeeded =
                Box::pin(self.move_entry(caller, self.find_move(caller, attributes.file, old_entry))).await;
            let entries = &mut self.directory_entries.lock().entries;
            entries.entry(attributes.file).and_modify(|entry| {
                entry.change_time = attributes.change_time;
                // Otherwise each change of the directory would repeat a listing of its parent that has timed out.
                if !has_succeeded {
                    entry.name = Box::default();
                }
            });
        }
    }

    /// Returns `None` if `directory` still has `old_entry`, or is moved again meanwhile.
    async fn find_move(
        &self,
        caller: &Caller,
        directory: FileId,
        old_entry: KernelEntry,
    ) -> stripefs_client::Result<Option<DirectoryMove>> {
        let user = &caller.get_user();
        if !old_entry.name.is_empty()
            && let Ok(attributes) = self.client.look_up_name(user, old_entry.parent, &old_entry.name).await
            && attributes.file == directory
        {
            return Ok(None);
        }
        let parent = self.client.look_up_name(user, directory, b"..").await?.file;
        if parent == old_entry.parent && old_entry.name.is_empty() {
            return Ok(None);
        }
        let (mut child, mut ancestor, mut path) = (directory, parent, PathBuf::new());
        loop {
            let Some(name) = self.find_name(user, ancestor, child).await? else { return Ok(None) };
            path = name.join(path);
            if ancestor == FileId::ROOT || self.directory_entries.lock().entries.contains_key(&ancestor) {
                return Ok(Some(DirectoryMove { directory, parent, ancestor, path }));
            }
            (child, ancestor) = (ancestor, self.client.look_up_name(user, ancestor, b"..").await?.file);
        }
    }

    async fn find_name(
        &self,
        user: &User,
        parent: FileId,
        child: FileId,
    ) -> stripefs_client::Result<Option<PathBuf>> {
        let mut cookie = 0;
        loop {
            let page = self.client.read_directory(user, parent, cookie, PAGE_ENTRY_COUNT, false).await?;
            match (page.entries.iter().find(|entry| entry.file == child), page.entries.last()) {
                (None, Some(last_entry)) if !page.is_last => cookie = last_entry.cookie,
                (entry, _) => {
                    return Ok(entry.map(|entry| Path::new(OsStr::from_bytes(&entry.name.0)).into()));
                }
            }
        }
    }

    /// Returns false after a failure. The kernel then keeps its entry, until another lookup of the new name.
    async fn move_entry(
        &self,
        caller: &Caller,
        find_move: impl Future<Output = stripefs_client::Result<Option<DirectoryMove>>>,
    ) -> bool {
        let secret_directory = &self.context.connection.secret_directory;
        let run_move = async {
            let Some(new_path) = find_move.await.map_err(io::Error::other)? else { return Ok(()) };
            let _reference = secret_directory.add_reference(caller.get_thread());
            loop {
                let (path, user) = (new_path.clone(), caller.get_user());
                match secret_directory.run_call(move |mount| resolve_new_path(mount, &path, &user)).await {
                    Err(error) if error.raw_os_error() == Some(libc::ESTALE) => {
                        tokio::time::sleep(RETRY_INTERVAL).await
                    }
                    result => break result?,
                }
            }
            let name = new_path.path.file_name().unwrap_or_default().as_bytes().into();
            let entry = KernelEntry { parent: new_path.parent, name, change_time: Timestamp::default() };
            self.directory_entries.lock().entries.insert(new_path.directory, entry);
            io::Result::Ok(())
        };
        let result =
            tokio::time::timeout(MOVE_TIMEOUT, run_move).await.unwrap_or_else(|error| Err(error.into()));
        result
            .inspect_err(|error| tracing::debug!("cannot move the kernel's entry of a directory: {error}"))
            .is_ok()
    }
}
