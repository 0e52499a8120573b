//! A process that fails the requests of a mount whose supervisor has died.
//!
//! The kernel does that itself once the connection's last device is closed. But a killed worker keeps its device while
//! one of its invalidations waits for a locked page, and the read that has locked the page waits for an answer.

use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::io::Errno;

/// The process has this name, and no arguments.
pub const CLEANER_NAME: &str = "stripefs-cleaner";
/// A blocked worker exits as soon as it gets the page's lock.
const CLEANUP_DURATION: Duration = Duration::from_secs(10);
/// The kernel refuses a buffer that could not hold the largest request.
const REQUEST_BUFFER_SIZE: usize = 17 << 20;
/// The size of `fuse_out_header`.
const REPLY_SIZE: u32 = 16;

/// The cleaner reads from `device` once the result is dropped, or this process has exited.
pub fn start_cleaner(device: OwnedFd) -> io::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    // A signal to the supervisor's process group must not reach it.
    command.arg0(CLEANER_NAME).process_group(0).current_dir("/");
    command.stdin(Stdio::piped()).stdout(device).stderr(Stdio::null()).spawn()
}

/// Exits after `CLEANUP_DURATION`, or when the connection ends.
pub fn run_cleaner() -> ! {
    // systemd logs this name when the cleaner outlives its unit, and it would be `exe`.
    _ = std::ffi::CString::new(CLEANER_NAME).map(|name| rustix::thread::set_name(&name));
    _ = io::stdin().read_to_end(&mut Vec::new());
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
