//! A process that fails the requests of a mount whose supervisor has died, and drops the pages that no worker protects.
//!
//! The kernel fails requests itself once the connection's last device is closed. But a killed worker keeps its device while
//! one of its invalidations waits for a locked page, and the read that has locked the page waits for an answer.

use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use stripefs_fuse::drop_abandoned_pages;
use stripefs_handover::{Observer, SharedMemory};
use stripefs_protocol::timing::WORKER_HEARTBEAT_INTERVAL;
use tokio::process::Command;

/// The process has this name, and no arguments.
pub const CLEANER_NAME: &str = "stripefs-cleaner";
/// A blocked worker exits as soon as it gets the page's lock.
pub(super) const CLEANUP_DURATION: Duration = Duration::from_secs(10);
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// The kernel refuses a buffer that could not hold the largest request.
const REQUEST_BUFFER_SIZE: usize = 17 << 20;
/// The size of `fuse_out_header`.
const REPLY_SIZE: u32 = 16;

/// Keeps a cleaner running, which reads from `device` once this process has exited.
pub fn start_cleaner(device: OwnedFd, memory: &SharedMemory) -> io::Result<()> {
    let mut command = Command::new("/proc/self/exe");
    // A signal to the supervisor's process group must not reach it.
    command.arg0(CLEANER_NAME).process_group(0).current_dir("/");
    let (reader, writer) = io::pipe()?;
    let mut cleaner = command.stdin(reader).stdout(device).stderr(memory.open_observer()?.0).spawn()?;
    tokio::spawn(async move {
        let _writer = writer;
        loop {
            if let Some(id) = cleaner.id() {
                tokio::spawn(move_to_own_scope(id));
            }
            let status = cleaner.wait().await;
            tracing::warn!(?status, "the cleaner has exited; starting another");
            tokio::time::sleep(RESTART_DELAY).await;
            match command.spawn() {
                Ok(child) => cleaner = child,
                Err(error) => tracing::error!("cannot start the cleaner process: {error}"),
            }
        }
    });
    Ok(())
}

/// Returns whether `/proc/self/cgroup` shows a unit of systemd, all of whose processes can be frozen together.
fn is_in_systemd_unit(groups: &str) -> bool {
    groups.lines().any(|line| {
        line.starts_with("0::")
            && [".service", ".scope", ".mount"].iter().any(|suffix| line.ends_with(suffix))
    })
}

/// Makes systemd give the cleaner a control group of its own, so that it drops the pages while the mount is frozen.
async fn move_to_own_scope(process_id: u32) {
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    if !rustix::process::geteuid().is_root() || !is_in_systemd_unit(&groups) {
        return;
    }
    // Without the default dependencies, a shutdown does not stop the cleaner before its mount.
    let arguments = format!(
        "call org.freedesktop.systemd1 /org/freedesktop/systemd1 org.freedesktop.systemd1.Manager StartTransientUnit \
         ssa(sv)a(sa(sv)) {CLEANER_NAME}-{process_id}.scope fail 2 PIDs au 1 {process_id} DefaultDependencies b false 0"
    );
    let error = match Command::new("busctl").args(arguments.split(' ')).output().await {
        Ok(output) if output.status.success() => return,
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim_end().to_owned(),
        Err(error) => error.to_string(),
    };
    tracing::warn!("the cleaner stays in the mount's control group, because busctl has failed: {error}");
}

fn open_memory() -> io::Result<Observer> {
    Ok(Observer(io::stderr().as_fd().try_clone_to_owned()?.into()))
}

fn get_device() -> BorrowedFd<'static> {
    // SAFETY: this process never closes its standard output.
    unsafe { BorrowedFd::borrow_raw(libc::STDOUT_FILENO) }
}

/// A page can block its thread for a whole outage, during which another lease can end.
fn start_invalidation() {
    let drop_pages = || drop_abandoned_pages(&open_memory()?, get_device());
    while std::thread::Builder::new().spawn(drop_pages).is_err() {
        std::thread::sleep(WORKER_HEARTBEAT_INTERVAL);
    }
}

/// Drops the pages whenever a lease ends that no worker has renewed or given up, as when the supervisor is stopped too.
fn watch_leases() -> io::Result<()> {
    let (memory, mut handled_deadline) = (open_memory()?, 0);
    loop {
        std::thread::sleep(WORKER_HEARTBEAT_INTERVAL);
        let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
        let deadline = memory.read_lease_deadline()?;
        // A running worker replaces a past deadline with its next heartbeat.
        if deadline != handled_deadline
            && now > Duration::from_nanos(deadline) + 2 * WORKER_HEARTBEAT_INTERVAL
        {
            handled_deadline = deadline;
            start_invalidation();
        }
    }
}

/// Exits after `CLEANUP_DURATION`, or when the connection ends.
pub fn run_cleaner() -> ! {
    // systemd logs this name when the cleaner outlives its unit, and it would be `exe`.
    _ = std::ffi::CString::new(CLEANER_NAME).map(|name| rustix::thread::set_name(&name));
    std::thread::spawn(watch_leases);
    _ = io::stdin().read_to_end(&mut Vec::new());
    start_invalidation();
    std::thread::spawn(|| {
        std::thread::sleep(CLEANUP_DURATION);
        std::process::exit(0)
    });
    let (device, mut request) = (io::stdout(), vec![0; REQUEST_BUFFER_SIZE]);
    // `ENOENT` stands for a request that was interrupted during the read.
    while let Ok(1..) | Err(Errno::INTR | Errno::NOENT) = rustix::io::read(&device, &mut request[..]) {
        let (request_id, error) = (&request[8..16], -libc::ENOTCONN);
        // The kernel refuses the reply to a request that needs none.
        _ = rustix::io::write(
            &device,
            &[&REPLY_SIZE.to_ne_bytes(), &error.to_ne_bytes(), request_id].concat(),
        );
    }
    std::process::exit(0)
}
