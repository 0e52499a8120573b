//! Threads whose state in the kernel a test observes.

use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use rustix::thread::{Gid, Uid};

use crate::support::wait_until;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// The request is with the mount. That sleep is interruptible until the first signal.
    Reply,
    /// The thread waits for the inode lock, or for a reply after a signal.
    Uninterruptible,
}

/// Returns why a thread of any process sleeps, if it does so in `system_call`.
pub fn get_wait_reason(thread_id: i32, system_call: i64) -> Option<WaitReason> {
    let read_file = |name| std::fs::read_to_string(format!("/proc/{thread_id}/{name}")).ok();
    read_file("syscall").filter(|content| content.starts_with(&format!("{system_call} ")))?;
    match read_file("stat")?.rsplit_once(") ")?.1.chars().next()? {
        'S' => Some(WaitReason::Reply),
        'D' => Some(WaitReason::Uninterruptible),
        _ => None,
    }
}

pub struct BlockedThread<T> {
    pub id: i32,
    pub handle: JoinHandle<T>,
}

/// Runs `call` on a new thread, and returns once that sleeps in `system_call`.
pub fn spawn_blocked_thread<T: Send + 'static>(
    system_call: i64,
    call: impl FnOnce() -> T + Send + 'static,
) -> BlockedThread<T> {
    let (sender, receiver) = mpsc::channel();
    let handle = thread::spawn(move || {
        sender.send(rustix::thread::gettid().as_raw_pid()).unwrap();
        call()
    });
    let id = receiver.recv().unwrap();
    wait_until("the thread sleeps in its system call", || {
        assert!(!handle.is_finished(), "system call {system_call} did not block");
        get_wait_reason(id, system_call).is_some()
    });
    BlockedThread { id, handle }
}

/// Runs `call` in `directory` on a thread with this user ID, the equal group ID and a umask of 027.
pub fn run_as_user<T: Send>(id: u32, groups: &[u32], directory: &Path, call: impl FnOnce() -> T + Send) -> T {
    let run = || {
        // SAFETY: this unshares only the working directory and the umask.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_FS) }, 0);
        std::env::set_current_dir(directory).unwrap();
        rustix::process::umask(0o027.into());
        let groups: Vec<_> = groups.iter().copied().map(Gid::from_raw).collect();
        rustix::thread::set_thread_groups(&groups).expect("the permission tests must run as root");
        rustix::thread::set_thread_gid(Gid::from_raw(id)).unwrap();
        rustix::thread::set_thread_uid(Uid::from_raw(id)).unwrap();
        call()
    };
    thread::scope(|scope| scope.spawn(run).join().unwrap())
}

/// A forked child, which is killed when it is dropped.
pub struct ChildProcess(Option<rustix::process::Pid>);

impl ChildProcess {
    /// Runs `call` in a child that has this thread's descriptors, and returns once that sleeps in `system_call`.
    pub fn start_blocked(system_call: i64, call: impl FnOnce()) -> Self {
        let child = Self::start(call);
        child.wait_until_blocked(system_call);
        child
    }

    pub fn start(call: impl FnOnce()) -> Self {
        // SAFETY: the child only allocates and makes system calls, and never returns.
        let id = unsafe { libc::fork() };
        if id == 0 {
            _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(call));
            // SAFETY: the call has no preconditions.
            unsafe { libc::_exit(0) }
        }
        Self(rustix::process::Pid::from_raw(id))
    }

    pub fn wait_until_blocked(&self, system_call: i64) {
        let id = self.0.unwrap().as_raw_pid();
        wait_until("the child sleeps in its system call", || get_wait_reason(id, system_call).is_some());
    }

    pub fn copy_descriptor(&self, descriptor: i32) -> std::fs::File {
        use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
        let process = pidfd_open(self.0.unwrap(), PidfdFlags::empty()).unwrap();
        pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty()).unwrap().into()
    }

    pub fn kill_and_wait(mut self) {
        let id = self.0.take().unwrap();
        rustix::process::kill_process(id, rustix::process::Signal::KILL).unwrap();
        let options = rustix::process::WaitOptions::NOHANG;
        wait_until("the killed child exits", || {
            rustix::process::waitpid(Some(id), options).unwrap().is_some()
        });
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        if let Some(id) = self.0 {
            _ = rustix::process::kill_process(id, rustix::process::Signal::KILL);
        }
    }
}
