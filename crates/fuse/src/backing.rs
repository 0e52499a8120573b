//! A second, detached connection whose inodes hold the pages of mappings.
//!
//! With `FOPEN_PASSTHROUGH | FOPEN_DIRECT_IO`, `mmap` uses a backing file, and all other calls reach the worker. A backing
//! inode has its file's ID and a constant size, so no change of the size waits for a page, and no page for a size.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use fuser::*;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag, fsconfig_set_string,
    fsmount, fsopen,
};
use stripefs_client::Bytes;

use crate::accounting::RequestClass;
use crate::convert::to_file_id;
use crate::kernel_inode::SecretDirectory;
use crate::operations::FileSystem;
use crate::reply::Respond;
use crate::request::RequestRunner;

fn configure_backing_kernel(config: &mut KernelConfig) -> io::Result<()> {
    config.add_capabilities(InitFlags::FUSE_EXPLICIT_INVAL_DATA).map_err(|_| io::ErrorKind::Unsupported)?;
    config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
    config.set_max_background(8192).map_err(|_| io::ErrorKind::InvalidInput)?;
    Ok(())
}

struct BackingNegotiator;

impl Filesystem for BackingNegotiator {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        configure_backing_kernel(config)
    }
}

/// The supervisor's part of the connection.
pub struct BackingMount {
    session: Session<BackingNegotiator>,
    root: OwnedFd,
}

impl BackingMount {
    pub(crate) fn create() -> io::Result<Self> {
        let device = std::fs::File::options().read(true).write(true).open(crate::mount::DEVICE_PATH)?;
        let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
        let descriptor = device.as_raw_fd().to_string();
        for (key, value) in [("fd", &*descriptor), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")]
        {
            fsconfig_set_string(&context, key, value)?;
        }
        fsconfig_set_flag(&context, "allow_other")?;
        fsconfig_create(&context)?;
        let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOATIME)?;
        let session = Session::from_fd(BackingNegotiator, device.into(), SessionACL::All, Config::default())?;
        Ok(Self { session, root })
    }

    /// Returns the device and the root directory.
    pub fn get_descriptors(&self) -> [BorrowedFd<'_>; 2] {
        [self.session.as_fd(), self.root.as_fd()]
    }

    pub fn clone_device(&self) -> io::Result<OwnedFd> {
        crate::device::clone_device(self.session.as_fd())
    }
}

fn get_backing_attributes(node: INodeNo) -> FileAttr {
    let size = 2 * stripefs_layout::MAX_FILE_SIZE;
    FileAttr {
        ino: node,
        size,
        kind: FileType::RegularFile,
        perm: 0o600,
        nlink: 1,
        ..SecretDirectory::get_attributes()
    }
}

pub(crate) struct BackingDispatcher {
    pub(crate) file_system: Arc<FileSystem>,
    pub(crate) runner: Arc<RequestRunner>,
}

#[rustfmt::skip]
impl Filesystem for BackingDispatcher {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        configure_backing_kernel(config)
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        self.runner.interrupt(id);
        Ok(())
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match name.to_str().and_then(|name| name.parse().ok()) {
            Some(id) => reply.entry(&std::time::Duration::from_secs(1 << 30), &get_backing_attributes(INodeNo(id)), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, node: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.respond(Ok(get_backing_attributes(node)));
    }

    fn setattr(&self, _: &Request, node: INodeNo, _: SetAttr, _: Option<FileHandle>, _: bool, reply: ReplyAttr) {
        reply.respond(Ok(get_backing_attributes(node)));
    }

    fn open(&self, request: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let (handle, keeps_pages) = self.file_system.find_opened_handle(request.pid());
        let mut flags = FopenFlags::FOPEN_NOFLUSH;
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, keeps_pages);
        self.runner.threads.run_request(request.pid(), || reply.opened(handle, flags));
    }

    fn read(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        let file_system = self.file_system.clone();
        self.runner.start(request, RequestClass::Read, reply, |_| async move {
            file_system.read_backing_pages(handle, offset, length as usize).await
        });
    }

    fn write(
        &self, request: &Request, node: INodeNo, _: FileHandle, offset: u64, data: &[u8], _: WriteFlags, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (file_system, data) = (self.file_system.clone(), Bytes::copy_from_slice(data));
        self.runner.start(request, RequestClass::Write, reply, |_| async move {
            file_system.write_backing_pages(to_file_id(node), offset, data).await
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let file_system = self.file_system.clone();
        self.runner.start(request, RequestClass::Metadata, reply, |_| async move { file_system.sync_backing_pages(handle).await });
    }

    /// The backing file outlives the visible one by its mappings, so its release closes the handle.
    fn release(
        &self, request: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        if let Some(preparation) = self.file_system.prepare_release(handle) {
            let file_system = self.file_system.clone();
            return self.runner.start(request, RequestClass::Metadata, reply, |_| async move {
                let _guard = preparation.await;
                file_system.release(handle)
            });
        }
        reply.respond(self.runner.run_in_runtime(|| self.file_system.release(handle)));
    }
}
