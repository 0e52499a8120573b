//! What `/proc` tells about the thread that sent a request. No other module reads a caller's state.
//!
//! A request omits its call's flags, its supplementary groups and the signal that interrupted it. Every answer here
//! is `None` unless it is certain, and the caller of this module then refuses what could go wrong.

mod attribute_call;
mod blocked_threads;
mod buffers;
mod descriptor_scan;
mod lock_call;
mod mappings;
mod memory_lock;
mod path_call;
mod ring;
mod status;
mod system_call;

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags};
use stripefs_client::FileId;

pub(crate) use self::attribute_call::AttributeCall;
pub(crate) use self::blocked_threads::{BlockedThread, list_blocked_threads};
pub(crate) use self::buffers::REQUEST_PAGE_COUNT;
pub(crate) use self::descriptor_scan::AsynchronousInterfaces;
use self::descriptor_scan::{find_interfaces, inspect_rings};
use self::memory_lock::inspect_address_space;
pub(crate) use self::ring::{EntryId, RingEntry, RingScan, are_rings_enabled};
use self::status::ThreadStatus;
use self::system_call::SystemCall;

/// The major and minor number of a mount.
pub(crate) type Device = (u32, u32);

const APPEND_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;
/// A thread that runs for longer is not about to wait for its request, or gets no processor.
const SLEEP_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a thread that may poll for a completion. The wait continues while it gets no processor.
const PREEMPTION_TIMEOUT: Duration = Duration::from_millis(1);

/// `PF_EXITING` and `PF_IO_WORKER`, in the flags of proc_pid_stat(5).
const EXITING_FLAG: u32 = 4;
const IO_WORKER_FLAG: u32 = 0x10;

/// False if `/proc` belongs to another PID namespace, in which a request's thread ID names another thread.
static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    std::fs::read_link("/proc/self").is_ok_and(|id| id == Path::new(&std::process::id().to_string()))
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// A direct read or write request.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub(crate) file: FileId,
    pub(crate) direction: Direction,
    pub(crate) offset: u64,
    pub(crate) length: u64,
    /// The file position was `offset` a moment ago.
    pub(crate) is_at_old_position: bool,
}

/// The source of a direct request.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A call of the `read` or `write` family.
    Call { uses_position: bool },
    /// `io_uring`, Linux AIO or `splice`.
    Unidentified {
        /// `None` if the process has a ring that cannot be read.
        rings: Option<RingScan>,
        /// The thread is in `io_uring_enter`, or is a worker of `io_uring`.
        is_ring_call: bool,
    },
}

/// The call behind a write request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WriteCall {
    /// Its `RWF_APPEND` and `RWF_NOAPPEND` flags.
    pub(crate) flags: i32,
    /// It is asynchronous and may be longer than the request. The kernel sends all requests of such a call at once.
    pub(crate) has_parallel_requests: bool,
}

impl WriteCall {
    /// The thread has left an asynchronous write, which therefore extends nothing.
    pub(crate) const RETURNED: Self = Self { flags: 0, has_parallel_requests: true };
}

/// A thread, by its ID in the mount's PID namespace. All threads outside that namespace have the ID 0.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Thread(pub(crate) u32);

impl Thread {
    pub(crate) fn find_directory(self) -> Option<PathBuf> {
        (self.0 != 0 && *IS_PROC_USABLE).then(|| format!("/proc/{}", self.0).into())
    }

    fn find_path(self, name: &str) -> Option<PathBuf> {
        Some(self.find_directory()?.join(name))
    }

    /// Returns whether the mount may list the thread's descriptors.
    pub(crate) fn is_inspectable(self) -> bool {
        // This link needs the same right as those in `fd`, and every thread has it.
        self.find_path("ns/pid").is_some_and(|path| path.read_link().is_ok())
    }

    pub(crate) fn list_supplementary_groups(self, request_uid: u32) -> Option<Vec<u32>> {
        ThreadStatus::read(self)?.list_supplementary_groups(request_uid)
    }

    pub(crate) fn find_file_system_uid(self) -> Option<u32> {
        ThreadStatus::read(self)?.find_file_system_uid()
    }

    /// Returns whether a pending signal ends the process as soon as the thread leaves the kernel.
    pub(crate) fn has_fatal_signal(self) -> Option<bool> {
        Some(ThreadStatus::read(self)?.has_fatal_signal())
    }

    /// Returns the soft `RLIMIT_FSIZE`, unless it is unlimited or unknown.
    pub(crate) fn find_file_size_limit(self) -> Option<u64> {
        let text = std::fs::read_to_string(self.find_path("limits")?).ok()?;
        text.lines()
            .find_map(|line| line.strip_prefix("Max file size"))?
            .split_whitespace()
            .next()?
            .parse()
            .ok()
    }

    /// It has no effect unless the mount may signal the thread.
    pub(crate) fn send_signal(self, signal: i32) {
        if let Some(process) = self.find_process() {
            // SAFETY: the call has no preconditions.
            unsafe { libc::syscall(libc::SYS_tgkill, process.as_raw_pid(), self.0, signal) };
        }
    }

    pub(crate) fn is_running(self) -> Option<bool> {
        Some(ThreadStatus::read(self)?.find_state()? == 'R')
    }

    pub(crate) fn waits_for_lock_in_lseek(self) -> Option<bool> {
        let line = std::fs::read_to_string(self.find_path("syscall")?).ok()?;
        let is_in_lseek = line.split(' ').next()?.parse() == Ok(libc::SYS_lseek);
        Some(is_in_lseek && ThreadStatus::read(self)?.find_state()? == 'D')
    }

    fn find_cpu_time(self) -> Option<Duration> {
        let line = std::fs::read_to_string(self.find_path("schedstat")?).ok()?;
        // A kernel without these statistics reports 0.
        line.split(' ').next()?.parse().ok().filter(|time| *time > 0).map(Duration::from_nanos)
    }

    pub(crate) fn find_process(self) -> Option<Pid> {
        Pid::from_raw(ThreadStatus::read(self)?.find_process_id()?)
    }

    pub(crate) fn find_main_thread(self) -> Option<Self> {
        Some(Self(self.find_process()?.as_raw_pid().unsigned_abs()))
    }

    /// Hashes the ID and the start time of the thread's process. A later process with that ID has another start time.
    pub(crate) fn compute_process_hash(self) -> Option<u64> {
        // `starttime` is field 22 of `stat`, and the name is field 2.
        const START_TIME_INDEX: usize = 19;
        let main_thread = self.find_main_thread()?;
        let line = std::fs::read(main_thread.find_path("stat")?).ok()?;
        let line = String::from_utf8_lossy(&line);
        let start_time = line.rsplit_once(") ")?.1.split(' ').nth(START_TIME_INDEX)?;
        Some(stripefs_protocol::compute_checksum(format!("{} {start_time}", main_thread.0).as_bytes()).into())
    }

    /// Returns false only if no descriptor of the thread has a file that is or was called `name`.
    pub(crate) fn may_have_open_file(self, name: &[u8]) -> bool {
        // Bounds the delay of a request.
        const MAX_DESCRIPTOR_COUNT: usize = 4096;
        let Some(entries) = self.find_path("fd").and_then(|path| path.read_dir().ok()) else { return true };
        let suffix = [b"/", name].concat();
        entries.enumerate().any(|(index, entry)| match entry.and_then(|entry| entry.path().read_link()) {
            _ if index == MAX_DESCRIPTOR_COUNT => true,
            Ok(path) => {
                let path = path.as_os_str().as_encoded_bytes();
                path.strip_suffix(b" (deleted)").unwrap_or(path).ends_with(&suffix)
            }
            // Another thread has closed it.
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        })
    }

    fn read_state(self) -> Option<(char, u32)> {
        read_state(&self.find_directory()?).ok()
    }

    /// Returns whether `descriptor` lacks `O_DIRECT`, so that only workers of `io_uring` write through it.
    pub(crate) fn is_buffered(self, descriptor: i32) -> Option<bool> {
        let text = std::fs::read_to_string(self.find_path(&format!("fdinfo/{descriptor}"))?).ok()?;
        let flags = text.lines().find_map(|line| line.strip_prefix("flags:"))?;
        Some(i32::from_str_radix(flags.trim(), 8).ok()? & libc::O_DIRECT == 0)
    }

    /// Returns false also if the thread is not visible.
    pub(crate) fn is_runnable(self) -> bool {
        self.read_state().is_some_and(|(state, _)| state == 'R')
    }

    pub(crate) fn has_exited(self) -> bool {
        self.find_directory().is_some_and(|directory| is_exiting(&directory))
    }

    /// Returns whether this main thread's process has exited, and its parent has learned of that.
    pub(crate) fn is_reaped(self) -> bool {
        Pid::from_raw(self.0 as i32)
            .is_some_and(|id| rustix::process::test_kill_process(id) == Err(Errno::SRCH))
    }

    /// Returns whether all threads of this main thread's process have begun to exit.
    pub(crate) fn is_process_exiting(self) -> bool {
        let list_threads =
            || self.find_path("task").and_then(|path| path.read_dir().ok()).into_iter().flatten().flatten();
        self.has_exited() && list_threads().all(|thread| is_exiting(&thread.path()))
    }

    /// Returns `None` also if a ring has a truncate of `file` to `size`, because that entry may have completed.
    pub(crate) async fn is_in_ftruncate(self, file: FileId, size: u64) -> Option<bool> {
        let transfer = Transfer {
            file,
            direction: Direction::Write,
            offset: size,
            length: 0,
            is_at_old_position: false,
        };
        match SystemCall::read(self, SLEEP_TIMEOUT).await? {
            SystemCall::Ring => {
                match inspect_rings(self, move |rings| ring::scan_rings(self, rings, transfer)).await {
                    Some(RingScan { has_truncate: true, .. }) => None,
                    _ => Some(false),
                }
            }
            call => Some(call == SystemCall::Truncate),
        }
    }

    /// Returns whether the thread is in a call that changes a file's content. `io_uring` has no `chown`.
    pub(crate) async fn is_in_content_change(self) -> Option<bool> {
        use SystemCall::{Allocate, Ring, Splice, Submit, Truncate, Write};
        Some(matches!(
            SystemCall::read(self, SLEEP_TIMEOUT).await?,
            Allocate | Ring | Splice | Submit(_) | Truncate | Write { .. }
        ))
    }

    pub(crate) async fn is_in_splice(self) -> Option<bool> {
        Some(SystemCall::read(self, SLEEP_TIMEOUT).await? == SystemCall::Splice)
    }

    /// Identifies the call of a write that may be an append. The thread of an append waits for the reply.
    /// `is_synchronous` tells that the kernel runs even an asynchronous call like a plain one.
    pub(crate) async fn find_write_call(self, transfer: Transfer, is_synchronous: bool) -> Option<WriteCall> {
        let call = self.read_write_call(transfer, is_synchronous).await;
        // The thread of an asynchronous write may be gone.
        call.or_else(|| self.has_exited().then_some(WriteCall::RETURNED))
    }

    async fn read_write_call(self, transfer: Transfer, is_synchronous: bool) -> Option<WriteCall> {
        let to_call = |flags| WriteCall { flags: flags & APPEND_FLAGS, has_parallel_requests: false };
        let system_call = SystemCall::read(self, SLEEP_TIMEOUT).await?;
        let is_ring_call = system_call == SystemCall::Ring;
        // An asynchronous append waits uninterruptibly, and a synchronous write does so only after a signal.
        let is_blocked = self.read_state()?.0 == 'D' || is_synchronous && is_ring_call;
        let own_call = match system_call {
            SystemCall::Write { flags: 0, .. } if !is_blocked => Some(to_call(0)),
            SystemCall::Splice => Some(to_call(0)),
            SystemCall::Write { descriptor, flags, .. } if self.has_descriptor(descriptor, transfer) => {
                Some(to_call(flags))
            }
            // Another thread may have closed the descriptor.
            SystemCall::Write { flags: 1.., .. } => return None,
            SystemCall::Submit(batch) => {
                match inspect_address_space(self, move || batch.list_write_calls(self, transfer)).await? {
                    calls if calls.is_empty() => None,
                    calls => return merge_calls(calls),
                }
            }
            _ => None,
        };
        if !is_blocked && !is_ring_call {
            return Some(own_call.unwrap_or(WriteCall::RETURNED));
        }
        // The kernel issues a linked entry while its thread returns from any call, which `/proc` still shows.
        let scan_rings =
            move |rings: &[i32]| Some((rings.is_empty(), ring::scan_rings(self, rings, transfer)?.entries));
        let (has_no_rings, mut entries) = inspect_rings(self, scan_rings).await?;
        let has_other_length = is_ring_call && entries.iter().all(|entry| entry.has_other_length);
        entries.retain(|entry| entry.has_other_length == has_other_length);
        let is_append = |entry: &RingEntry| entry.call.flags & libc::RWF_APPEND != 0;
        if entries.is_empty() && (!is_blocked || has_no_rings && !is_ring_call) {
            return Some(own_call.unwrap_or(WriteCall::RETURNED));
        }
        // The appends of a thread that is not blocked have most likely completed. Alone, they leave the call unknown.
        entries.retain(|entry| is_blocked || !is_append(entry));
        if own_call.is_none() && entries.iter().all(|entry| entry.is_past_buffers) {
            return None;
        }
        merge_calls(own_call.into_iter().chain(entries.into_iter().map(|entry| entry.call)))
    }

    pub(crate) async fn find_origin(self, transfer: Transfer) -> Option<Origin> {
        let call = SystemCall::read(self, Duration::ZERO).await;
        if let Some(uses_position) = call.as_ref().and_then(|call| self.match_plain_call(call, transfer)) {
            return Some(Origin::Call { uses_position });
        }
        match (&call, transfer.direction) {
            // A read at the end of the file sends no request, so its entry would match this one.
            (Some(SystemCall::Splice), Direction::Read) if transfer.is_at_old_position => {
                return Some(Origin::Call { uses_position: false });
            }
            _ => self.is_inspectable().then_some(())?,
        }
        // An asynchronous request does not block its thread, which may be in any call by now.
        // A kernel thread without a program, such as a loop device's, has no ring.
        let is_ring_call = call == Some(SystemCall::Ring) && self.find_path("exe")?.read_link().is_ok()
            || self.read_state()?.1 & IO_WORKER_FLAG != 0;
        let rings = inspect_rings(self, move |rings| ring::scan_rings(self, rings, transfer)).await;
        Some(Origin::Unidentified { rings, is_ring_call })
    }

    pub(crate) async fn find_interfaces(self) -> Option<AsynchronousInterfaces> {
        find_interfaces(self).await
    }

    /// Returns whether the thread's call uses the file position, if that call can have sent the request. Unlike
    /// [`Self::find_origin`], it waits for a thread that was preempted before it could sleep.
    pub(crate) async fn find_position_use(self, transfer: Transfer) -> Option<bool> {
        match SystemCall::read(self, PREEMPTION_TIMEOUT).await? {
            SystemCall::Splice | SystemCall::Submit(_) => Some(false),
            call => self.match_plain_call(&call, transfer),
        }
    }

    /// Returns whether `call` uses the file position, if it reads or writes the file as `transfer` does.
    fn match_plain_call(self, call: &SystemCall, transfer: Transfer) -> Option<bool> {
        match (call, transfer.direction) {
            (SystemCall::Read { descriptor, uses_position, .. }, Direction::Read)
            | (SystemCall::Write { descriptor, uses_position, .. }, Direction::Write) => {
                self.has_descriptor(*descriptor, transfer).then_some(*uses_position)
            }
            _ => None,
        }
    }

    /// Returns whether the thread has descriptors of the file, none of which is positioned at the request's offset.
    pub(crate) async fn is_explicit_offset(self, transfer: Transfer) -> bool {
        let compare_positions = move |_: &[i32]| {
            let descriptors = self.list_descriptors().filter(|number| self.has_descriptor(*number, transfer));
            let positions: Vec<_> =
                descriptors.map(|descriptor| self.find_position(descriptor)).collect::<Option<_>>()?;
            Some(!positions.is_empty() && !positions.contains(&transfer.offset))
        };
        !transfer.is_at_old_position && inspect_rings(self, compare_positions).await == Some(true)
    }

    /// Returns false only if a direct request for `file` is known not to come from `io_uring`.
    pub(crate) async fn may_use_ring(self, file: FileId) -> bool {
        let transfer =
            Transfer { file, direction: Direction::Read, offset: 0, length: 0, is_at_old_position: false };
        match SystemCall::read(self, Duration::ZERO).await {
            Some(SystemCall::Read { descriptor, .. } | SystemCall::Write { descriptor, .. })
                if self.has_descriptor(descriptor, transfer) =>
            {
                false
            }
            call if call == Some(SystemCall::Ring) || !self.is_inspectable() => are_rings_enabled(),
            _ => inspect_rings(self, |rings| Some(rings.is_empty())).await != Some(true),
        }
    }

    fn list_descriptors(self) -> impl Iterator<Item = i32> {
        let entries = self.find_path("fd").and_then(|path| path.read_dir().ok()).into_iter().flatten();
        entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
    }

    /// Returns whether `descriptor` has the inode number of the request's file. The device differs under overlayfs.
    fn has_descriptor(self, descriptor: i32, transfer: Transfer) -> bool {
        let identity = self.find_path(&format!("fd/{descriptor}")).and_then(|path| get_identity(&path).ok());
        identity.is_some_and(|(_, file)| file == transfer.file)
    }

    pub(crate) fn find_position(self, descriptor: i32) -> Option<u64> {
        let text = std::fs::read_to_string(self.find_path(&format!("fdinfo/{descriptor}"))?).ok()?;
        text.lines().next()?.strip_prefix("pos:")?.trim().parse().ok()
    }
}

/// Returns the state letter and the flags of the thread of `directory` in `/proc`.
fn read_state(directory: &Path) -> std::io::Result<(char, u32)> {
    let parse_line = |line: &str| {
        let mut fields = line.rsplit_once(") ")?.1.split(' ');
        Some((fields.next()?.parse().ok()?, fields.nth(5)?.parse().ok()?))
    };
    let line = std::fs::read(directory.join("stat"))?;
    parse_line(&String::from_utf8_lossy(&line)).ok_or(std::io::ErrorKind::InvalidData.into())
}

/// Returns whether the thread of `directory` in `/proc` has begun to exit, or is gone.
fn is_exiting(directory: &Path) -> bool {
    match read_state(directory) {
        Ok((_, flags)) => flags & EXITING_FLAG != 0,
        Err(error) => matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)),
    }
}

/// Combines the writes that a request may belong to, if their append flags agree.
fn merge_calls(candidates: impl IntoIterator<Item = WriteCall>) -> Option<WriteCall> {
    let mut candidates =
        candidates.into_iter().map(|call| WriteCall { flags: call.flags & APPEND_FLAGS, ..call });
    let first = candidates.next()?;
    candidates.try_fold(first, |merged, call| {
        (call.flags == merged.flags).then_some(if call.has_parallel_requests { call } else { merged })
    })
}

async fn run_blocking<T: Send + 'static>(read: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    tokio::task::spawn_blocking(read).await.ok()?
}

/// Returns a descriptor of the open file description that `thread` has as `descriptor`.
pub(crate) fn copy_descriptor(thread: Thread, descriptor: i32) -> std::io::Result<OwnedFd> {
    /// `PIDFD_THREAD` (Linux 6.9). The main thread may have exited, or have another descriptor table.
    const THREAD_FLAG: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL as u32);
    let (thread, process) =
        Pid::from_raw(thread.0 as i32).zip(thread.find_process()).ok_or(std::io::ErrorKind::NotFound)?;
    let owner = rustix::process::pidfd_open(thread, THREAD_FLAG)
        .or_else(|_| rustix::process::pidfd_open(process, PidfdFlags::empty()))?;
    Ok(rustix::process::pidfd_getfd(owner, descriptor, PidfdGetfdFlags::empty())?)
}

/// Returns the device and the inode number of `path`, without a request for its attributes.
pub(crate) fn get_identity(path: &Path) -> std::io::Result<(Device, FileId)> {
    let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok(((status.stx_dev_major, status.stx_dev_minor), FileId(status.stx_ino)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nothing_is_known_about_a_thread_of_another_namespace() {
        let transfer = Transfer {
            file: FileId(2),
            direction: Direction::Write,
            offset: 0,
            length: 1,
            is_at_old_position: false,
        };
        assert!(Thread(std::process::id()).is_inspectable() && !Thread(0).is_inspectable());
        assert_eq!(Thread(0).find_write_call(transfer, false).await, None);
        assert_eq!(Thread(0).find_origin(transfer).await, None);
        assert_eq!(Thread(0).is_in_ftruncate(FileId(2), 0).await, None);
        assert_eq!(Thread(0).has_fatal_signal(), None);
    }

    #[test]
    fn candidates_must_agree_on_the_append_flags() {
        let find_common_flags = |flags: &[i32]| {
            let calls = flags.iter().map(|&flags| WriteCall { flags, has_parallel_requests: false });
            merge_calls(calls).map(|call| call.flags)
        };
        assert_eq!(
            find_common_flags(&[libc::RWF_APPEND | libc::RWF_DSYNC, libc::RWF_APPEND]),
            Some(libc::RWF_APPEND)
        );
        assert_eq!(find_common_flags(&[libc::RWF_APPEND, 0]), None);
        assert_eq!(find_common_flags(&[]), None);
    }
}
