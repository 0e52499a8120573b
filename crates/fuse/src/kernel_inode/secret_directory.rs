//! Keeps the secret directory open, so that the mount's calls on itself need neither the mount point's path nor the
//! root directory's lock.
//!
//! A descriptor makes its mount busy, so it is opened in a detached clone of the mount. That clone keeps the file
//! system alive, so it is closed once the mount table lacks the file system and no file is open. A mount without
//! `CAP_SYS_ADMIN` has no clone, and keeps the descriptor only while a file is open.
//!
//! The descriptor is stored in the queue of a socket of the supervisor, where it outlives the worker. Each call
//! receives its own copy with `MSG_PEEK`.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use stripefs_client::FileId;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::watch;

use crate::inspection::{Device, Thread};
use crate::isolated_thread::{retain_descriptors, run_isolated};
use crate::mount_table::{OWN_MOUNT_TABLE, list_mounts};

/// The node of the secret directory. No file has this ID.
pub(crate) const SECRET_DIRECTORY: FileId = FileId(u64::MAX);
/// Bounds the wait for the directory's lookup, which needs its parent's lock.
const OPEN_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Descriptor {
    Closed,
    Opening,
    Open { is_in_clone: bool },
}

struct State {
    descriptor: Descriptor,
    handle_count: usize,
    is_in_mount_table: bool,
    /// It has reached the file system, perhaps by a path that this process lacks.
    last_opener: Thread,
}

pub(crate) struct SecretDirectory {
    name: String,
    pub(super) device: Device,
    /// The sending and the receiving end of the socket.
    sockets: [OwnedFd; 2],
    state: watch::Sender<State>,
}

/// Counts as an open file until it is dropped.
pub(crate) struct DirectoryReference(Arc<SecretDirectory>);

impl Drop for DirectoryReference {
    fn drop(&mut self) {
        self.0.change_state(|state| state.handle_count -= 1);
    }
}

impl SecretDirectory {
    /// `sockets` may hold the descriptor of an earlier worker.
    pub(crate) fn new(device: Device, sockets: [OwnedFd; 2]) -> Self {
        let descriptor = receive_descriptor(&sockets[1], RecvFlags::PEEK)
            .map_or(Descriptor::Closed, |(_, is_in_clone)| Descriptor::Open { is_in_clone });
        let state = State { descriptor, handle_count: 0, is_in_mount_table: true, last_opener: Thread(0) };
        let name = format!(".stripefs-{:016x}", RandomState::new().hash_one(()));
        Self { name, device, sockets, state: watch::Sender::new(state) }
    }

    /// The name resolves in every directory, because a bind mount or a working directory can hide the root.
    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    /// The mount's user owns the directory, so that the kernel requests no ACL.
    pub(crate) fn get_attributes() -> FileAttr {
        FileAttr {
            ino: INodeNo(SECRET_DIRECTORY.0),
            size: 0,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::Directory,
            perm: 0o100,
            nlink: 2,
            uid: rustix::process::geteuid().as_raw(),
            gid: rustix::process::getegid().as_raw(),
            rdev: 0,
            blksize: 0,
            flags: 0,
        }
    }

    /// Starts to open the directory if it is closed.
    pub(crate) fn add_reference(self: &Arc<Self>, opener: Thread) -> DirectoryReference {
        self.change_state(|state| (state.handle_count, state.last_opener) = (state.handle_count + 1, opener));
        self.start_opening();
        DirectoryReference(self.clone())
    }

    pub(crate) fn is_open(&self) -> bool {
        matches!(self.state.borrow().descriptor, Descriptor::Open { .. })
    }

    /// Returns once the directory is open, or the attempt has failed or taken [`OPEN_TIMEOUT`].
    pub(crate) async fn wait_for_opening(self: &Arc<Self>) {
        if !self.is_open() {
            self.start_opening();
            let mut state = self.state.subscribe();
            let attempt = state.wait_for(|state| state.descriptor != Descriptor::Opening);
            _ = tokio::time::timeout(OPEN_TIMEOUT, attempt).await;
        }
    }

    /// Runs `call` with a descriptor of the directory, on a thread that can wait for this mount's replies.
    pub(crate) async fn run_call<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce(BorrowedFd) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.wait_for_opening().await;
        self.run_with_sockets(move |this| {
            let (directory, _) = receive_descriptor(&this.sockets[1], RecvFlags::PEEK)
                .map_err(|error| io::Error::other(format!("the secret directory is not open: {error}")))?;
            call(directory.as_fd())
        })
        .await
    }

    async fn run_with_sockets<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let this = self.clone();
        run_isolated(self.sockets.each_ref().map(AsRawFd::as_raw_fd), move || call(&this)).await
    }

    /// Lets an unmount end the file system. It must follow the references of an earlier worker's files.
    pub(crate) fn start_mount_table_watch(self: &Arc<Self>) -> io::Result<()> {
        // SAFETY: the result owns the descriptor, and nothing replaces it.
        let table =
            unsafe { AsyncFd::register_with_interest(File::open(OWN_MOUNT_TABLE)?, Interest::PRIORITY) }?;
        let this = self.clone();
        tokio::spawn(async move {
            loop {
                let is_in_mount_table = !this.list_mount_points(OWN_MOUNT_TABLE.as_ref()).is_empty();
                this.change_state(|state| state.is_in_mount_table = is_in_mount_table);
                let Ok(mut readiness) = table.ready(Interest::PRIORITY).await else { return };
                readiness.clear_ready();
            }
        });
        Ok(())
    }

    fn list_mount_points(&self, table: &Path) -> Vec<PathBuf> {
        let mounts = list_mounts(table).unwrap_or_default().into_iter();
        mounts.filter(|mount| mount.device == self.device).map(|mount| mount.mount_point).collect()
    }

    /// Runs `change`, and closes a descriptor that would then prevent an unmount or the end of the file system.
    fn change_state(&self, change: impl FnOnce(&mut State)) {
        self.state.send_modify(|state| {
            change(state);
            if let Descriptor::Open { is_in_clone } = state.descriptor
                && state.handle_count == 0
                && !(is_in_clone && state.is_in_mount_table)
            {
                drop(receive_descriptor(&self.sockets[1], RecvFlags::empty()));
                state.descriptor = Descriptor::Closed;
            }
        });
    }

    fn start_opening(self: &Arc<Self>) {
        let starts = self.state.send_if_modified(|state| {
            let is_closed = state.descriptor == Descriptor::Closed;
            if is_closed {
                state.descriptor = Descriptor::Opening;
            }
            is_closed
        });
        if !starts {
            return;
        }
        let (this, opener) = (self.clone(), self.state.borrow().last_opener);
        tokio::spawn(async move {
            let descriptor = match this.run_with_sockets(move |this| this.open_by_any_path(opener)).await {
                Ok(is_in_clone) => Descriptor::Open { is_in_clone },
                Err(error) => {
                    tracing::warn!("the mount cannot reach its own file system: {error}");
                    Descriptor::Closed
                }
            };
            this.change_state(|state| state.descriptor = descriptor);
        });
    }

    /// Makes the kernel send a request, on a new thread, also if the mount point is detached, moved or covered.
    pub(crate) fn start_probe(self: &Arc<Self>) -> io::Result<std::thread::JoinHandle<()>> {
        let this = self.clone();
        std::thread::Builder::new().name("fuse-probe".into()).spawn(move || {
            if retain_descriptors([this.sockets[1].as_raw_fd()]).is_err() {
                return;
            }
            let find_directory = || {
                let entries = Path::new("/proc").read_dir().ok()?.flatten();
                let processes = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
                this.list_directories(processes.map(Thread)).next()
            };
            let directory = receive_descriptor(&this.sockets[1], RecvFlags::PEEK).ok();
            _ = directory.map(|(directory, _)| directory).or_else(find_directory).map(rustix::fs::fstatfs);
        })
    }

    /// Opens directories of this file system: the mount points of this process, and then the mount points and the
    /// directories of `threads`.
    pub(crate) fn list_directories(
        &self,
        threads: impl Iterator<Item = Thread>,
    ) -> impl Iterator<Item = OwnedFd> {
        let thread_paths = threads.filter_map(Thread::find_directory).flat_map(|process| {
            let (root, working_directory) = (process.join("root"), process.join("cwd"));
            let mut paths = self.list_mount_points(&process.join("mountinfo"));
            paths.iter_mut().for_each(|path| *path = root.iter().chain(path.iter().skip(1)).collect());
            paths.extend([working_directory, root]);
            paths.extend(
                process.join("fd").read_dir().into_iter().flatten().flatten().map(|entry| entry.path()),
            );
            paths
        });
        let paths = self.list_mount_points(OWN_MOUNT_TABLE.as_ref()).into_iter().chain(thread_paths);
        paths.filter_map(|path| self.open_parent(&path))
    }

    fn open_by_any_path(&self, opener: Thread) -> io::Result<bool> {
        let mut result =
            Err(io::Error::other("no mount point or directory of the opening process leads to it"));
        for parent in self.list_directories([opener].into_iter()) {
            result = self.open_in_parent(parent);
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Returns `None` unless `path` is a directory of this file system.
    fn open_parent(&self, path: &Path) -> Option<OwnedFd> {
        let parent = rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY, Mode::empty()).ok()?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let status = rustix::fs::statx(&parent, "", flags, StatxFlags::empty()).ok()?;
        ((status.stx_dev_major, status.stx_dev_minor) == self.device).then_some(parent)
    }

    /// Stores the directory's descriptor, and returns whether it is in a clone of the mount.
    fn open_in_parent(&self, parent: OwnedFd) -> io::Result<bool> {
        let clone = open_tree(&parent, "", OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::AT_EMPTY_PATH);
        let is_in_clone = clone.as_ref().inspect(|clone| clear_read_only_flag(clone)).is_ok();
        let directory = rustix::fs::openat(clone.unwrap_or(parent), &self.name, OFlags::PATH, Mode::empty())?;
        let (descriptors, mut space) = ([directory.as_fd()], [MaybeUninit::uninit(); ANCILLARY_SIZE]);
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(
            &self.sockets[0],
            &[IoSlice::new(&[is_in_clone.into()])],
            &mut ancillary,
            SendFlags::DONTWAIT,
        )?;
        Ok(is_in_clone)
    }
}

/// A remount changes the file system's flag, but not that of a clone. It has no effect before Linux 5.12.
fn clear_read_only_flag(clone: &OwnedFd) {
    let change =
        libc::mount_attr { attr_set: 0, attr_clr: libc::MOUNT_ATTR_RDONLY, propagation: 0, userns_fd: 0 };
    let (descriptor, size) = (clone.as_raw_fd(), size_of_val(&change));
    // SAFETY: `change` has `size` bytes.
    unsafe {
        libc::syscall(libc::SYS_mount_setattr, descriptor, c"".as_ptr(), libc::AT_EMPTY_PATH, &change, size)
    };
}

const ANCILLARY_SIZE: usize = rustix::cmsg_space!(ScmRights(1));

/// Returns the stored descriptor, and whether it is in a clone of the mount.
fn receive_descriptor(socket: &OwnedFd, flags: RecvFlags) -> io::Result<(OwnedFd, bool)> {
    let (mut is_in_clone, mut space) = ([0], [MaybeUninit::uninit(); ANCILLARY_SIZE]);
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let flags = flags | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    recvmsg(socket, &mut [IoSliceMut::new(&mut is_in_clone)], &mut ancillary, flags)?;
    let descriptor = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    Ok((descriptor.ok_or(io::ErrorKind::NotFound)?, is_in_clone != [0]))
}
