//! Maps each FUSE request to an operation, and its result to the reply.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use fuser::*;
use stripefs_client::{
    Bytes, CreationMode, ExtendedAttributeChange, LockFamily, LockKind, LockRequest, NewFile,
};

use crate::accounting::RequestClass;
use crate::convert::*;
use crate::kernel_inode::LOCK_ATTRIBUTE;
use crate::operations::{FileSystem, WriteRequest, to_lock_range};
use crate::reply::{ExtendedAttributeReply, NewHandle, Respond};
use crate::request::RequestRunner;
use crate::request_buffers::RequestBuffers;

/// The kernel lowers this to `fs.fuse.max_pages_limit`, which is 1 MiB unless an administrator raises it.
pub(crate) const MAX_REQUEST_SIZE: u32 = 16 << 20;
/// Bounds the asynchronous calls, write-backs and releases in flight. Those that wait for one unreachable file delay
/// all others once they reach it.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 8192;
/// A default ACL replaces the umask, so the metadata service applies either.
pub(crate) const ACL_FLAGS: InitFlags = InitFlags::FUSE_POSIX_ACL.union(InitFlags::FUSE_DONT_MASK);

pub(crate) struct Dispatcher {
    file_system: Arc<FileSystem>,
    runner: Arc<RequestRunner>,
    buffers: Arc<RequestBuffers>,
}

impl Dispatcher {
    pub(crate) fn new(
        file_system: Arc<FileSystem>,
        runner: Arc<RequestRunner>,
        buffers: RequestBuffers,
    ) -> Self {
        Self { file_system, runner, buffers: Arc::new(buffers) }
    }
}

/// Answers `INIT`. The supervisor and each worker call it, and a worker whose flags differ cannot take over.
pub(crate) fn configure_kernel(config: &mut KernelConfig) -> io::Result<()> {
    let required = InitFlags::FUSE_POSIX_LOCKS
        | InitFlags::FUSE_FLOCK_LOCKS
        | InitFlags::FUSE_PARALLEL_DIROPS
        | ACL_FLAGS
        | InitFlags::FUSE_EXPLICIT_INVAL_DATA
        // Without it, `io_uring` fills the rest of a short read with the same bytes again.
        | InitFlags::FUSE_ASYNC_DIO
        | InitFlags::FUSE_HANDLE_KILLPRIV_V2;
    let optional = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP | InitFlags::FUSE_CACHE_SYMLINKS;
    config.add_capabilities(required | (optional & config.capabilities())).map_err(|missing| {
        io::Error::other(format!("the kernel lacks {missing:?}; stripefs needs Linux 5.11 or later"))
    })?;
    // After an asynchronous read-ahead, `sendfile` looks its pages up again. An invalidation that has waited for
    // them often drops them first, so frequent writes could starve it.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
    config.set_max_write(MAX_REQUEST_SIZE).map_err(|_| io::ErrorKind::InvalidInput)?;
    config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).map_err(|_| io::ErrorKind::InvalidInput)?;
    Ok(())
}

/// Runs `$body`, with the file system and the caller in scope, as the task of a request.
macro_rules! run {
    ($self:ident, $request:ident, $reply:expr, |$file_system:ident, $caller:pat_param| $body:expr) => {
        run!($self, $request, $reply, RequestClass::Metadata, |$file_system, $caller| $body)
    };
    ($self:ident, $request:ident, $reply:expr, $class:path, |$file_system:ident, $caller:pat_param| $body:expr) => {{
        let $file_system = $self.file_system.clone();
        $self.runner.start($request, $class, $reply, |caller| async move {
            let $caller = &caller;
            $body
        })
    }};
}

/// Like `run`, for a request in `$directory` that counts toward its caller's limit on calls.
macro_rules! run_limited {
    ($self:ident, $request:ident, $directory:expr, $reply:expr, |$file_system:ident, $caller:pat_param| $body:expr) => {
        run!($self, $request, $reply, |$file_system, caller| {
            $file_system.wait_for_call_limit(caller, $directory).await;
            let $caller = caller;
            $body
        })
    };
}

fn copy_name(name: impl AsRef<OsStr>) -> Bytes {
    Bytes::copy_from_slice(name.as_ref().as_bytes())
}

impl Dispatcher {
    fn create_entry(
        &self,
        request: &Request,
        (parent, name): (INodeNo, &OsStr),
        mode: CreationMode,
        new_file: NewFile,
        reply: ReplyEntry,
    ) {
        let name = copy_name(name);
        run_limited!(self, request, to_file_id(parent), reply, |file_system, caller| {
            let user = caller.get_user();
            let result =
                file_system.client.create_entry(&user, to_file_id(parent), &name, mode, new_file).await;
            let result = result.inspect(|attributes| {
                file_system.record_entry(caller, to_file_id(parent), &name, attributes)
            });
            file_system.report_attributes(result).await
        });
    }

    fn change_lock(
        &self,
        request: &Request,
        (node, handle): (INodeNo, FileHandle),
        lock: LockRequest,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let (runner, buffers) = (self.runner.clone(), self.buffers.clone());
        run!(self, request, reply, RequestClass::Lock, |file_system, caller| {
            if lock.kind == LockKind::Unlock {
                // A write names no owner of a `flock` or open file description lock.
                runner.wait_for_writes(caller, node, None).await;
            }
            file_system.set_lock(caller, handle, lock, waits, &buffers).await
        });
    }

    fn change_extended_attribute(
        &self,
        request: &Request,
        node: INodeNo,
        name: &OsStr,
        change: ExtendedAttributeChange,
        reply: ReplyEmpty,
    ) {
        let name = copy_name(name);
        run!(self, request, reply, |file_system, caller| {
            file_system.change_extended_attribute(caller, to_file_id(node), &name, change).await
        });
    }
}

#[rustfmt::skip]
impl Filesystem for Dispatcher {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        configure_kernel(config)
    }

    fn forget(&self, request: &Request, node: INodeNo, lookup_count: u64) {
        self.file_system.forget_directory(to_file_id(node), lookup_count);
        self.runner.run_in_runtime(|| self.file_system.forget_inode(to_file_id(node)));
        self.buffers.handle_forget(request);
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        // fuser repeats an interrupt that arrives before its request's handler has returned.
        self.runner.interrupt(id);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = copy_name(name);
        run_limited!(self, request, to_file_id(parent), reply, |file_system, caller| file_system.look_up_name(caller, to_file_id(parent), &name).await);
    }

    fn getattr(&self, request: &Request, node: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        run!(self, request, reply, |file_system, caller| match handle {
            Some(handle) => file_system.get_attributes_for_seek(caller, handle).await,
            None => file_system.get_attributes(caller, to_file_id(node)).await,
        });
    }

    fn statx(&self, request: &Request, node: INodeNo, _: Option<FileHandle>, _: StatxMask, reply: ReplyStatx) {
        run!(self, request, reply, |file_system, caller| file_system.get_attributes(caller, to_file_id(node)).await);
    }

    fn setattr(
        &self, request: &Request, node: INodeNo, changes: SetAttr, handle: Option<FileHandle>,
        clears_privileges: bool, reply: ReplyAttr,
    ) {
        let changes = to_attribute_changes(changes, clears_privileges);
        run!(self, request, reply, |file_system, caller| {
            file_system.set_attributes(caller, to_file_id(node), changes, handle).await
        });
    }

    fn readlink(&self, request: &Request, node: INodeNo, reply: ReplyData) {
        run!(self, request, reply, |file_system, _| {
            file_system.client.read_link(to_file_id(node)).await.map(Into::into).map_err(to_errno)
        });
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode, umask: Mode,
        device: u32, _: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let new_file = match file_type {
            FileType::RegularFile => NewFile::Regular { striping: None },
            _ => NewFile::Special { kind: to_file_kind(file_type), device },
        };
        self.create_entry(request, (parent, name), to_creation_mode(mode, umask), new_file, reply);
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        self.create_entry(request, (parent, name), to_creation_mode(mode, umask), NewFile::Directory, reply);
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let new_file = NewFile::SymbolicLink { target: copy_name(target) };
        self.create_entry(request, (parent, name), 0o777.into(), new_file, reply);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = copy_name(name);
        run_limited!(self, request, to_file_id(parent), reply, |file_system, caller| {
            file_system.remove_entry(caller, to_file_id(parent), &name, false).await
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = copy_name(name);
        run_limited!(self, request, to_file_id(parent), reply, |file_system, caller| {
            file_system.remove_entry(caller, to_file_id(parent), &name, true).await
        });
    }

    fn rename(
        &self, request: &Request, old_parent: INodeNo, old_name: &OsStr, new_parent: INodeNo,
        new_name: &OsStr, flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let (old_name, new_name) = (copy_name(old_name), copy_name(new_name));
        run_limited!(self, request, to_file_id(old_parent), reply, |file_system, caller| {
            let (old, new) = ((to_file_id(old_parent), &*old_name), (to_file_id(new_parent), &*new_name));
            file_system.rename(caller, old, new, flags).await
        });
    }

    fn link(&self, request: &Request, node: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = copy_name(name);
        run_limited!(self, request, to_file_id(parent), reply, |file_system, caller| {
            file_system.create_link(caller, to_file_id(node), to_file_id(parent), &name).await
        });
    }

    fn open(&self, request: &Request, node: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        run!(self, request, reply, |file_system, caller| {
            let _record = file_system.record_unowned_handle(FileHandle(caller.request_id));
            file_system.open(caller, to_file_id(node), flags).await
        });
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags,
        clears_privileges: bool, _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let (parent, name) = (to_file_id(parent), copy_name(name));
        run_limited!(self, request, parent, reply, |file_system, caller| {
            let _record = file_system.record_unowned_handle(FileHandle(caller.request_id));
            file_system.create_file(caller, parent, &name, to_creation_mode(mode, umask), flags, clears_privileges).await
        });
    }

    fn read(
        &self, request: &Request, node: INodeNo, handle: FileHandle, offset: u64, length: u32, flags: OpenFlags,
        lock_owner: Option<LockOwner>, reply: ReplyData,
    ) {
        // The kernel names a lock owner in every direct read.
        let fills_page_cache = lock_owner.is_none();
        run!(self, request, reply, RequestClass::Read, |file_system, caller| {
            match file_system.read(caller, handle, offset, length as usize, fills_page_cache, flags.0 & libc::O_DIRECT != 0).await {
                Err(Errno::EAGAIN) if !fills_page_cache => Err(file_system.choose_timeout_errno(caller, to_file_id(node)).await),
                result => result,
            }
        });
    }

    fn write(
        &self, request: &Request, node: INodeNo, handle: FileHandle, offset: u64, data: &[u8],
        flags: WriteFlags, open_flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (record, runner) = (self.file_system.record_running_write(handle), self.runner.clone());
        self.buffers.mark_recorded(request);
        let (length, appends) = (data.len() as u32, open_flags.0 & libc::O_APPEND != 0);
        let is_direct = open_flags.0 & libc::O_DIRECT != 0;
        let write = WriteRequest { handle, offset, data: Bytes::copy_from_slice(data), flags, appends, is_direct };
        run!(self, request, reply, RequestClass::Write, |file_system, caller| {
            let _record = record;
            // A write-back has no owner.
            owner.map_or(Ok(()), |owner| runner.register_write(caller, node, owner))?;
            match file_system.write(caller, write).await {
                Err(Errno::EAGAIN) if owner.is_some() => Err(file_system.choose_timeout_errno(caller, to_file_id(node)).await),
                result => result.map(|()| length),
            }
        });
    }

    fn flush(&self, request: &Request, node: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        let (record, runner) = (self.file_system.record_running_flush(handle, owner), self.runner.clone());
        self.buffers.mark_recorded(request);
        run!(self, request, reply, |file_system, caller| {
            let _record = record;
            // If the process is killed, the writes are cancelled instead.
            caller.run_without_cancellation(runner.wait_for_writes(caller, node, Some(owner))).await;
            file_system.flush(caller, handle, owner).await?;
            file_system.check_aborted_writes(handle)
        });
    }

    fn release(
        &self, request: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        if let Some(preparation) = self.file_system.prepare_release(handle) {
            let record = self.file_system.record_unowned_handle(handle);
            self.buffers.mark_recorded(request);
            return run!(self, request, reply, |file_system, _| {
                let _guards = (record, preparation.await);
                file_system.release(handle)
            });
        }
        let result = self.runner.run_in_runtime(|| self.file_system.release(handle));
        self.buffers.mark_recorded(request);
        reply.respond(result);
    }

    fn fsync(&self, request: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        run!(self, request, reply, |file_system, caller| {
            file_system.sync(caller, handle).await?;
            file_system.check_aborted_writes(handle)
        });
    }

    fn opendir(&self, request: &Request, node: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        run_limited!(self, request, to_file_id(node), reply, |file_system, caller| {
            Ok(NewHandle { handle: file_system.open_directory(caller, to_file_id(node)).await?, keeps_pages: false })
        });
    }

    fn readdir(&self, request: &Request, node: INodeNo, handle: FileHandle, after: u64, reply: ReplyDirectory) {
        run_limited!(self, request, to_file_id(node), reply, |file_system, caller| file_system.read_directory(caller, handle, after).await);
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        reply.respond(self.file_system.release_directory(handle));
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        // Every change of a directory is durable when it returns.
        reply.ok();
    }

    fn statfs(&self, request: &Request, node: INodeNo, reply: ReplyStatfs) {
        run!(self, request, reply, |file_system, _| {
            file_system.client.get_file_capacity(to_file_id(node)).await.map_err(to_errno)
        });
    }

    fn setxattr(
        &self, request: &Request, node: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32, _: bool,
        reply: ReplyEmpty,
    ) {
        let value = Bytes::copy_from_slice(value);
        let change = match flags {
            XattrFlags::XATTR_CREATE => ExtendedAttributeChange::Create(value),
            XattrFlags::XATTR_REPLACE => ExtendedAttributeChange::Replace(value),
            _ if flags.is_empty() => ExtendedAttributeChange::Set(value),
            _ => return reply.error(Errno::EINVAL),
        };
        self.change_extended_attribute(request, node, name, change, reply);
    }

    fn removexattr(&self, request: &Request, node: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if name == LOCK_ATTRIBUTE {
            return run!(self, request, reply, |file_system, caller| {
                file_system.hold_inode_lock(caller, to_file_id(node)).await;
                Ok(())
            });
        }
        self.change_extended_attribute(request, node, name, ExtendedAttributeChange::Remove, reply);
    }

    fn getxattr(&self, request: &Request, node: INodeNo, name: &OsStr, buffer_size: u32, reply: ReplyXattr) {
        let name = copy_name(name);
        run!(self, request, ExtendedAttributeReply { reply, buffer_size }, |file_system, caller| {
            if buffer_size == 0 {
                file_system.handle_attribute_probe(to_file_id(node), &name).await?;
            }
            file_system.get_extended_attribute(caller, to_file_id(node), &name).await
        });
    }

    fn listxattr(&self, request: &Request, node: INodeNo, buffer_size: u32, reply: ReplyXattr) {
        run!(self, request, ExtendedAttributeReply { reply, buffer_size }, |file_system, caller| {
            file_system.list_extended_attributes(&caller.get_user(), to_file_id(node)).await
        });
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, first_offset: u64,
        last_offset: u64, lock_type: LockType, reply: ReplyLock,
    ) {
        let (kind, range) = (to_lock_kind(lock_type), to_lock_range(first_offset, last_offset));
        let lock = LockRequest { owner: owner.0, pid: 0, family: LockFamily::Fcntl, kind, range };
        let buffers = self.buffers.clone();
        run!(self, request, reply, |file_system, caller| file_system.test_lock(caller, handle, lock, &buffers).await);
    }

    fn setlk(
        &self, request: &Request, node: INodeNo, handle: FileHandle, owner: LockOwner, first_offset: u64,
        last_offset: u64, lock_type: LockType, pid: u32, waits: bool, reply: ReplyEmpty,
    ) {
        let (kind, range) = (to_lock_kind(lock_type), to_lock_range(first_offset, last_offset));
        let lock = LockRequest { owner: owner.0, pid, family: LockFamily::Fcntl, kind, range };
        self.change_lock(request, (node, handle), lock, waits, reply);
    }

    fn flock(
        &self, request: &Request, node: INodeNo, handle: FileHandle, _: LockOwner, lock_type: LockType, pid: u32,
        waits: bool, reply: ReplyEmpty,
    ) {
        // The kernel's owner is an address, which a new open can reuse before the old one's release has run.
        let (owner, kind) = (handle.0, to_lock_kind(lock_type));
        let lock = LockRequest { owner, pid, family: LockFamily::Flock, kind, range: 0..u64::MAX };
        self.change_lock(request, (node, handle), lock, waits, reply);
    }

    fn fallocate(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length: u64,
        mode: FallocateFlags, reply: ReplyEmpty,
    ) {
        run!(self, request, reply, RequestClass::Write, |file_system, caller| {
            file_system.allocate(caller, handle, offset..offset.saturating_add(length), mode).await?;
            file_system.clear_privileges_after_allocation(caller, handle).await
        });
    }

    fn ioctl(&self, _: &Request, _: INodeNo, _: FileHandle, _: IoctlFlags, _: u32, _: &[u8], _: u32, reply: ReplyIoctl) {
        // Programs ask every file whether it is a terminal.
        reply.error(Errno::ENOTTY);
    }

    fn poll(&self, _: &Request, _: INodeNo, _: FileHandle, _: PollEvents, _: Option<PollNotifier>, reply: ReplyPoll) {
        // The kernel then treats every file as ready, and asks no more.
        reply.error(Errno::ENOSYS);
    }

    fn lseek(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek,
    ) {
        run!(self, request, reply, |file_system, _| file_system.seek(handle, offset, whence).await);
    }

    fn copy_file_range(
        &self, request: &Request, _: INodeNo, source: FileHandle, source_offset: u64, _: INodeNo,
        destination: FileHandle, destination_offset: u64, length: u64, _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        run!(self, request, reply, RequestClass::Write, |file_system, caller| {
            let length =
                file_system.copy_range(caller, (source, source_offset), (destination, destination_offset), length).await?;
            file_system.clear_new_privileges(caller, destination, false).await?;
            Ok(length)
        });
    }
}
