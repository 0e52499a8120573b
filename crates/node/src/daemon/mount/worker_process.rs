//! The supervisor's handle of one worker process.

use std::ffi::OsStr;
use std::fs;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, getpid, getppid, kill_process, set_parent_process_death_signal};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::channel::{Channel, SupervisorMessage, WorkerMessage};

/// A worker has this name, and its supervisor's arguments. The package's `postinst` looks for it.
pub(super) const WORKER_NAME: &std::ffi::CStr = c"stripefs-worker";
const STOP_TIMEOUT: Duration = Duration::from_millis(100);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(1);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A binary that can be started even after a package has replaced or removed it.
#[derive(Clone)]
pub struct Executable(Arc<OwnedFd>);

impl Executable {
    pub fn open(path: &Path) -> Result<Self> {
        let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        Ok(Self(Arc::new(file.with_context(|| format!("cannot open {path:?}"))?)))
    }
}

/// Why a worker no longer serves.
#[derive(Debug, thiserror::Error)]
pub enum WorkerEnd {
    #[error("the file system was unmounted")]
    Unmounted,
    /// By another process, or by the kernel for lack of memory.
    #[error("the worker was killed")]
    Killed,
    #[error("the worker does not respond")]
    Unresponsive,
    #[error("{0}")]
    Failed(String),
}

/// Dropping it kills the process.
pub struct WorkerProcess {
    pub id: u32,
    pub executable: Executable,
    child: Child,
    channel: Channel,
}

impl WorkerProcess {
    /// The kernel kills the worker when the calling thread exits, so only the main thread calls this.
    pub fn spawn(executable: &Executable) -> Result<Self> {
        let (own_socket, worker_socket) = UnixDatagram::pair()?;
        let mut command = Command::new(format!("/proc/self/fd/{}", executable.0.as_raw_fd()));
        command.arg0(OsStr::from_bytes(WORKER_NAME.to_bytes())).args(std::env::args_os().skip(1));
        command.env_remove("NOTIFY_SOCKET").stdin(OwnedFd::from(worker_socket)).kill_on_drop(true);
        let supervisor = getpid();
        let prepare_child = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(supervisor) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
        };
        // SAFETY: `prepare_child` only makes system calls, which is safe between fork and exec.
        unsafe { command.pre_exec(prepare_child) };
        let child = command.spawn().context("cannot start a worker")?;
        let (id, channel) = (child.id().context("the worker has exited")?, Channel::new(own_socket.into())?);
        Ok(Self { id, executable: executable.clone(), child, channel })
    }

    /// A failure shows as the worker's end.
    pub fn send_message(&self, message: &SupervisorMessage, descriptors: &[BorrowedFd]) {
        if let Err(error) = self.channel.send_message(message, descriptors) {
            tracing::debug!(%error, worker = self.id, "cannot send a message to the worker");
        }
    }

    /// Dropping the call loses no message.
    pub async fn receive_message(&mut self) -> Result<WorkerMessage, WorkerEnd> {
        let status = tokio::select! {
            biased;
            result = self.channel.receive_message() => return match result {
                Ok((WorkerMessage::Failed(reason), _)) => Err(WorkerEnd::Failed(reason)),
                Ok((message, _)) => Ok(message),
                Err(error) => Err(WorkerEnd::Failed(format!("{error:#}"))),
            },
            status = self.child.wait() => status.map_err(|error| WorkerEnd::Failed(error.to_string()))?,
        };
        Err(match self.channel.take_last_message() {
            Some(WorkerMessage::Failed(reason)) => WorkerEnd::Failed(reason),
            _ if status.success() => WorkerEnd::Unmounted,
            _ if status.signal() == Some(libc::SIGKILL) => WorkerEnd::Killed,
            _ => WorkerEnd::Failed(format!("the worker has ended with {status}")),
        })
    }

    /// Returns whether the process has begun to exit. It may not finish before a successor has answered a request
    /// of its own threads.
    pub fn is_exiting(&self) -> bool {
        read_thread_state(Path::new(&format!("/proc/{}", self.id))) == Some('Z')
    }

    /// Returns whether a thread runs, or waits for a CPU.
    pub fn is_runnable(&self) -> bool {
        !self.have_all_threads_state("SDTtZXI")
    }

    /// Kills the process, and returns once it can neither run nor read a request.
    pub async fn kill(&mut self) {
        // SIGKILL would fail a request that the kernel is copying, whereas SIGSTOP waits for the system call's end.
        if self.send_signal(Signal::STOP) {
            let deadline = Instant::now() + STOP_TIMEOUT;
            while !self.have_all_threads_state("TDZ") && Instant::now() < deadline {
                sleep(STOP_POLL_INTERVAL).await;
            }
            self.send_signal(Signal::KILL);
        }
        let mut blocked_count = 0;
        // A thread that is blocked briefly may still be copying a request.
        while blocked_count < 2 && timeout(EXIT_POLL_INTERVAL, self.child.wait()).await.is_err() {
            blocked_count = if self.have_all_threads_state("DZ") { blocked_count + 1 } else { 0 };
        }
    }

    /// Returns false if the process was reaped.
    fn send_signal(&self, signal: Signal) -> bool {
        let id = self.child.id().and_then(|id| Pid::from_raw(id as i32));
        id.is_some_and(|id| kill_process(id, signal).is_ok())
    }

    fn have_all_threads_state(&self, states: &str) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.id)).into_iter().flatten().flatten();
        threads.filter_map(|thread| read_thread_state(&thread.path())).all(|state| states.contains(state))
    }
}

/// Returns the state letter of proc_pid_stat(5), or `None` if the thread is gone.
fn read_thread_state(directory: &Path) -> Option<char> {
    fs::read_to_string(directory.join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}
