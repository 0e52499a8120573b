//! Identifies a node's process by the lock that it holds.
//!
//! The kernel reports a POSIX lock's holder and releases the lock when the holder exits, so a reused
//! process ID is never mistaken for the node.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{FlockType, Pid, PidfdFlags, Signal, fcntl_getlk, pidfd_open, pidfd_send_signal};

/// The node's own side.
pub struct PidFile(File);

impl PidFile {
    pub fn lock(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("cannot open pid_file {path:?}"))?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => bail!("another process holds pid_file {path:?}"),
            result => result.with_context(|| format!("cannot lock pid_file {path:?}"))?,
        }
        file.set_len(0)?;
        Ok(Self(file))
    }

    pub fn report_ready(&self) -> io::Result<()> {
        (&self.0).write_all(format!("{}\n", std::process::id()).as_bytes())
    }
}

/// The holder of a [`PidFile`], seen from another process.
pub struct Process {
    pub id: Pid,
    pub is_ready: bool,
    descriptor: OwnedFd,
}

impl Process {
    pub fn find(pid_file: &Path) -> Result<Option<Self>> {
        let file = match File::open(pid_file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot open {pid_file:?}"))?,
        };
        let get_holder = || -> Result<Option<Pid>> {
            let lock = fcntl_getlk(&file, &FlockType::WriteLock.into())?;
            lock.map(|lock| {
                lock.pid.with_context(|| format!("{pid_file:?} is locked from another PID namespace"))
            })
            .transpose()
        };
        while let Some(id) = get_holder()? {
            let descriptor = match pidfd_open(id, PidfdFlags::empty()) {
                Err(Errno::SRCH) => continue,
                result => result?,
            };
            // The ID could have been reused between the query and `pidfd_open`.
            if get_holder()? == Some(id) {
                let is_ready = fs::read_to_string(pid_file)? == format!("{id}\n");
                return Ok(Some(Self { id, is_ready, descriptor }));
            }
        }
        Ok(None)
    }

    /// Returns the process's children, in ascending order of their IDs.
    pub fn list_children(&self) -> Result<Vec<Self>> {
        let is_child = |id: Pid| {
            let status = fs::read_to_string(format!("/proc/{id}/status")).unwrap_or_default();
            status.contains(&format!("\nPPid:\t{}\n", self.id))
        };
        let mut children = Vec::new();
        for entry in fs::read_dir("/proc")? {
            let id = entry?.file_name().to_str().and_then(|name| name.parse().ok()).and_then(Pid::from_raw);
            // The ID could have been reused between the first check and `pidfd_open`.
            if let Some(id) = id.filter(|&id| is_child(id))
                && let Ok(descriptor) = pidfd_open(id, PidfdFlags::empty())
                && is_child(id)
            {
                children.push(Self { id, is_ready: true, descriptor });
            }
        }
        Ok(children)
    }

    /// Succeeds if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.descriptor, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {}", self.id)),
        }
    }

    /// Returns whether some thread has yet to obey a SIGSTOP. One that is blocked in the kernel counts only
    /// with `includes_blocked`.
    pub fn is_stop_pending(&self, includes_blocked: bool) -> bool {
        let states: &[_] = if includes_blocked { &["R", "S", "D"] } else { &["R", "S"] };
        let threads = fs::read_dir(format!("/proc/{}/task", self.id)).into_iter().flatten().flatten();
        let mut statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
        statuses.any(|status| states.iter().any(|state| status.contains(&format!("\nState:\t{state}"))))
    }

    /// Returns false on a timeout.
    pub fn wait_for_exit(&self, timeout: Duration) -> Result<bool> {
        let timeout = Timespec::try_from(timeout)?;
        let mut descriptors = [PollFd::new(&self.descriptor, PollFlags::IN)];
        Ok(retry_on_intr(|| poll(&mut descriptors, Some(&timeout)))? > 0)
    }
}
