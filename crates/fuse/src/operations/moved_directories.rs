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
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags, ResolveFlags};
use stripefs_client::{Attributes, FileId, FileKind};
use stripefs_layout::Timestamp;

use super::FileSystem;
use crate::kernel_inode::is_own_thread;
use crate::request::Caller;

/// Bounds the delay of a request whose caller holds a lock that the move needs.
const MOVE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_PENDING_MOVE_COUNT: usize = 256;
/// `FILEID_INO64_GEN`.
const HANDLE_TYPE: u32 = 0x81;

struct PathComponent {
    parent: FileId,
    name: Box<[u8]>,
    directory: FileId,
}

/// The new path of a directory. The kernel has the inode of the first component's parent.
type DirectoryMove = Arc<[PathComponent]>;

#[derive(Clone)]
struct KernelEntry {
    parent: FileId,
    /// Is empty if it is unknown. Only the parent is then checked.
    name: Box<[u8]>,
    /// That of the directory when its entry was last checked. A rename changes it.
    change_time: Timestamp,
    /// The last move ended with [`MoveOutcome::Blocked`].
    is_move_blocked: bool,
}

impl KernelEntry {
    fn new(parent: FileId, name: &[u8]) -> Self {
        Self { parent, name: name.into(), change_time: Timestamp::default(), is_move_blocked: false }
    }
}

/// Unless a move is complete, the kernel keeps its entry until another lookup of the new name.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MoveOutcome {
    Complete,
    /// Other calls held the old parent's lock or the rename lock, for which the kernel does not wait.
    Blocked,
    Failed,
}

#[derive(Default)]
pub(super) struct DirectoryEntries {
    entries: FxHashMap<FileId, KernelEntry>,
    /// The replies that the kernel has not forgotten, by directory. It omits those of an earlier worker.
    lookup_counts: FxHashMap<FileId, u64>,
    /// The kernel has entries from an earlier worker, which `entries` lacks.
    has_unknown_entries: bool,
    /// The lookups whose move may have failed, by thread ID, each with the directory's previous entry.
    pending_moves: VecDeque<(u32, DirectoryMove, Option<KernelEntry>)>,
    /// The paths that the mount is resolving.
    running_moves: Vec<Weak<[PathComponent]>>,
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

/// The call changes the thread's working directory.
fn resolve_new_path(mount: BorrowedFd, components: &[PathComponent]) -> io::Result<()> {
    let ancestor = open_by_id(mount, components.first().ok_or(io::ErrorKind::InvalidInput)?.parent)?;
    let path = PathBuf::from_iter(components.iter().map(|component| OsStr::from_bytes(&component.name)));
    let flags = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    Ok(rustix::fs::openat2(ancestor, path, OFlags::PATH, Mode::empty(), flags).map(drop)?)
}

impl FileSystem {
    pub(crate) fn record_unknown_directories(&self) {
        self.directory_entries.lock().has_unknown_entries = true;
    }

    pub(super) fn may_have_directory_entries(&self) -> bool {
        let state = self.directory_entries.lock();
        state.has_unknown_entries || !state.entries.is_empty()
    }

    pub(super) fn may_have_directory_entry(&self, directory: FileId) -> bool {
        let state = self.directory_entries.lock();
        state.has_unknown_entries || state.entries.contains_key(&directory)
    }

    /// The kernel also forgets a single reply that contradicts a cached entry, and then keeps the inode.
    pub(crate) fn forget_directory(&self, directory: FileId, lookup_count: u64) {
        let mut state = self.directory_entries.lock();
        match state.lookup_counts.remove(&directory) {
            Some(count) if count > lookup_count => {
                _ = state.lookup_counts.insert(directory, count - lookup_count)
            }
            _ => _ = state.entries.remove(&directory),
        }
    }

    /// Precedes a reply that resolves `name`.
    pub(crate) fn record_entry(&self, caller: &Caller, parent: FileId, name: &[u8], attributes: &Attributes) {
        if attributes.kind != FileKind::Directory {
            return;
        }
        let (directory, mut state) = (attributes.file, self.directory_entries.lock());
        *state.lookup_counts.entry(directory).or_default() += 1;
        if state.entries.get(&directory).map_or(!state.has_unknown_entries, |entry| entry.parent == parent) {
            let entry = KernelEntry { change_time: attributes.change_time, ..KernelEntry::new(parent, name) };
            state.entries.insert(directory, entry);
        } else if can_move_entries(caller) {
            let component = PathComponent { parent, name: name.into(), directory };
            let old_entry = state.entries.get(&directory).cloned();
            state.pending_moves.truncate(MAX_PENDING_MOVE_COUNT - 1);
            state.pending_moves.push_front((caller.thread_id, [component].into(), old_entry));
        }
    }

    /// Answers the mount's own lookup of a new path, which the metadata service may refuse to a squashed root.
    pub(super) fn find_moved_directory(
        &self,
        caller: &Caller,
        parent: FileId,
        name: &[u8],
    ) -> Option<FileId> {
        let paths =
            Vec::from_iter(self.directory_entries.lock().running_moves.iter().filter_map(Weak::upgrade));
        let mut components = paths.iter().flat_map(|path| path.iter());
        let component =
            components.rfind(|component| component.parent == parent && *component.name == *name)?;
        is_own_thread(caller.thread_id).then_some(component.directory)
    }

    /// Returns the parent and the name by which the kernel has found `directory`.
    pub(super) fn find_kernel_entry(&self, directory: FileId) -> Option<(FileId, Box<[u8]>)> {
        self.directory_entries.lock().entries.get(&directory).map(|entry| (entry.parent, entry.name.clone()))
    }

    /// Precedes the reply to a rename, after which the kernel moves its entry without a lookup.
    pub(super) fn record_local_rename(&self, directory: FileId, parent: FileId, name: &[u8]) {
        if let Some(entry) = self.directory_entries.lock().entries.get_mut(&directory) {
            *entry = KernelEntry::new(parent, name);
        }
    }

    /// Completes the move that the caller's previous lookup may have failed to make.
    pub(super) async fn complete_pending_move(&self, caller: &Caller) {
        let pending_move = {
            let moves = &mut self.directory_entries.lock().pending_moves;
            moves.iter().position(|(id, ..)| *id == caller.thread_id).and_then(|index| moves.remove(index))
        };
        let Some((_, path, old_entry)) = pending_move else { return };
        // `find_moved_directory` answers from the path, which a rename since that lookup has outdated.
        let verify_path = async {
            let Some(PathComponent { parent, name, directory }) = path.last() else { return Ok(None) };
            let result = self.client.look_up_inexact(&caller.get_user(), *parent, name).await;
            Ok(result.is_ok_and(|attributes| attributes.file == *directory).then(|| path.clone()))
        };
        if Box::pin(self.move_entry(caller, verify_path, true)).await == MoveOutcome::Complete
            && let Some(old_entry) = old_entry.filter(|entry| !entry.name.is_empty())
        {
            let find_move = async { Ok(self.find_exchanged_directory(caller, old_entry).await) };
            Box::pin(self.move_entry(caller, find_move, true)).await;
        }
    }

    /// Returns the move of the directory that now has another one's `old_entry`. A repeated `rename` between the two
    /// would fail at that name.
    async fn find_exchanged_directory(
        &self,
        caller: &Caller,
        old_entry: KernelEntry,
    ) -> Option<DirectoryMove> {
        let KernelEntry { parent, name, .. } = old_entry;
        let Attributes { file: directory, kind, .. } =
            self.client.look_up_inexact(&caller.get_user(), parent, &name).await.ok()?;
        let kernel_parent = self.directory_entries.lock().entries.get(&directory).map(|entry| entry.parent);
        (kind == FileKind::Directory && kernel_parent != Some(parent))
            .then(|| [PathComponent { parent, name, directory }].into())
    }

    /// Precedes the reply to an attribute request, after which the kernel may resolve `..`.
    pub(super) async fn check_parent(&self, caller: &Caller, attributes: &Attributes) {
        if attributes.kind != FileKind::Directory || attributes.file == FileId::ROOT {
            return;
        }
        let old_entry = {
            let entries = &mut self.directory_entries.lock().entries;
            // No directory is its own parent.
            let unknown_entry = KernelEntry::new(attributes.file, b"");
            let entry = entries.entry(attributes.file).or_insert(unknown_entry);
            (entry.change_time != attributes.change_time).then(|| entry.clone())
        };
        if let Some(old_entry) = old_entry.filter(|_| can_move_entries(caller)) {
            let find_move = Box::pin(self.find_move(caller, attributes.file, old_entry.clone()));
            // The next request repeats a check that has failed, as for a caller without search permission.
            let Ok(new_path) = find_move.await else { return };
            let should_retry = !old_entry.is_move_blocked;
            let outcome = Box::pin(self.move_entry(caller, async { Ok(new_path) }, should_retry)).await;
            let entries = &mut self.directory_entries.lock().entries;
            entries.entry(attributes.file).and_modify(|entry| {
                entry.is_move_blocked = outcome == MoveOutcome::Blocked;
                if !entry.is_move_blocked {
                    entry.change_time = attributes.change_time;
                }
                // Otherwise each change of the directory would repeat a move that has timed out.
                if outcome == MoveOutcome::Failed {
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
            && let Ok(attributes) = self.client.look_up_inexact(user, old_entry.parent, &old_entry.name).await
            && attributes.file == directory
        {
            return Ok(None);
        }
        let parent = self.client.look_up_name(user, directory, b"..").await?.file;
        if parent == old_entry.parent && old_entry.name.is_empty() {
            return Ok(None);
        }
        let (mut child, mut path) = (directory, VecDeque::new());
        for (parent, name) in self.client.list_ancestors(user, directory).await? {
            path.push_front(PathComponent { parent, name: (*name.0).into(), directory: child });
            if parent == FileId::ROOT || self.directory_entries.lock().entries.contains_key(&parent) {
                return Ok(Some(path.into_iter().collect()));
            }
            child = parent;
        }
        Ok(None)
    }

    /// With `should_retry`, it repeats a blocked move until [`MOVE_TIMEOUT`].
    async fn move_entry(
        &self,
        caller: &Caller,
        find_move: impl Future<Output = stripefs_client::Result<Option<DirectoryMove>>>,
        should_retry: bool,
    ) -> MoveOutcome {
        let mut is_blocked = false;
        let secret_directory = &self.context.connection.secret_directory;
        let run_move = async {
            let Some(new_path) = find_move.await.map_err(io::Error::other)? else { return Ok(()) };
            let _reference = secret_directory.add_reference(caller.get_thread());
            {
                let moves = &mut self.directory_entries.lock().running_moves;
                moves.retain(|path| path.strong_count() > 0);
                moves.push(Arc::downgrade(&new_path));
            }
            loop {
                let path = new_path.clone();
                match secret_directory.run_call(move |mount| resolve_new_path(mount, &path)).await {
                    Err(error) if error.raw_os_error() == Some(libc::ESTALE) => {
                        is_blocked = true;
                        if !should_retry {
                            return Err(error);
                        }
                        tokio::time::sleep(RETRY_INTERVAL).await
                    }
                    result => break result?,
                }
            }
            if let Some(PathComponent { parent, name, directory }) = new_path.last() {
                let entry = KernelEntry::new(*parent, name);
                self.directory_entries.lock().entries.insert(*directory, entry);
            }
            io::Result::Ok(())
        };
        let result =
            tokio::time::timeout(MOVE_TIMEOUT, run_move).await.unwrap_or_else(|error| Err(error.into()));
        let Err(error) = result else { return MoveOutcome::Complete };
        tracing::debug!("cannot move the kernel's entry of a directory: {error}");
        if is_blocked { MoveOutcome::Blocked } else { MoveOutcome::Failed }
    }
}
