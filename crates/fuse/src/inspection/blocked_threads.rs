//! Finds the threads that may wait for a lock of the kernel, which sends no request before it has that lock.

use std::path::Path;

use stripefs_client::FileId;

use super::status::ThreadStatus;
use super::{Device, Thread, get_identity};

/// A thread of another process in an uninterruptible sleep.
pub(crate) struct BlockedThread {
    pub(crate) thread: Thread,
    pub(crate) uid: u32,
    /// The mount's files whose descriptors are among the arguments of its system call.
    pub(crate) files: Vec<FileId>,
    pub(crate) is_renaming: bool,
    sleep_count: u64,
}

impl BlockedThread {
    fn read(thread: Thread, device: Device) -> Option<Self> {
        let status = ThreadStatus::read(thread)?;
        let (sleep_count, uid) = (status.find_uninterruptible_sleep()?, status.find_file_system_uid()?);
        let line = std::fs::read_to_string(thread.find_path("syscall")?).unwrap_or_default();
        let mut fields = line.split_whitespace();
        let is_renaming = match fields.next().and_then(|number| number.parse().ok()) {
            #[cfg(target_arch = "x86_64")]
            Some(libc::SYS_rename) => true,
            number => matches!(number, Some(libc::SYS_renameat | libc::SYS_renameat2)),
        };
        let find_file = |argument: &str| {
            let descriptor = i32::from_str_radix(argument.strip_prefix("0x")?, 16).ok()?;
            let identity = get_identity(&thread.find_path(&format!("fd/{descriptor}"))?).ok()?;
            (identity.0 == device).then_some(identity.1)
        };
        Some(Self {
            thread,
            uid,
            files: fields.take(6).filter_map(find_file).collect(),
            is_renaming,
            sleep_count,
        })
    }

    /// Returns whether the thread has not run since it was listed.
    pub(crate) fn is_still_blocked(&self) -> bool {
        ThreadStatus::read(self.thread).and_then(|status| status.find_uninterruptible_sleep())
            == Some(self.sleep_count)
    }
}

fn list_threads(directory: &Path) -> impl Iterator<Item = Thread> + use<> {
    let entries = directory.read_dir().into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok().map(Thread))
}

/// Reads the status of each thread of each program. It can block for as long as such a thread is in `execve`.
pub(crate) fn list_blocked_threads(device: Device) -> Vec<BlockedThread> {
    // This omits the kernel's threads, which can be thousands.
    let has_program =
        |process: &Thread| process.find_path("exe").is_some_and(|path| path.read_link().is_ok());
    list_threads("/proc".as_ref())
        .filter(|process| process.0 != std::process::id() && has_program(process))
        .filter_map(|process| process.find_path("task"))
        .flat_map(|directory| list_threads(&directory))
        .filter_map(|thread| BlockedThread::read(thread, device))
        .collect()
}
