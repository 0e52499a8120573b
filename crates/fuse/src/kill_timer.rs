//! Kills this process if it stalls in a section that is correct only before a deadline.

use std::io;
use std::time::Duration;

/// The kernel sends SIGKILL at the deadline, even to a stopped process, unless this is dropped first.
pub(crate) struct KillTimer(libc::timer_t);

// SAFETY: the value is an ID that is valid in the whole process.
unsafe impl Send for KillTimer {}

impl KillTimer {
    /// `deadline` is a time of `CLOCK_BOOTTIME`.
    pub(crate) fn start(deadline: Duration) -> io::Result<Self> {
        // SAFETY: both structures are plain data.
        let (mut event, mut time): (libc::sigevent, libc::itimerspec) = unsafe { std::mem::zeroed() };
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        (time.it_value.tv_sec, time.it_value.tv_nsec) =
            (deadline.as_secs() as _, deadline.subsec_nanos() as _);
        let check_result = |result| if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
        let mut id = std::ptr::null_mut();
        // SAFETY: the call reads `event`, and writes `id`.
        check_result(unsafe { libc::timer_create(libc::CLOCK_BOOTTIME, &raw mut event, &raw mut id) })?;
        let timer = Self(id);
        // SAFETY: the timer exists, and the call only reads `time`.
        check_result(unsafe {
            libc::timer_settime(id, libc::TIMER_ABSTIME, &raw const time, std::ptr::null_mut())
        })?;
        Ok(timer)
    }
}

impl Drop for KillTimer {
    fn drop(&mut self) {
        // SAFETY: nothing else deletes the timer.
        unsafe { libc::timer_delete(self.0) };
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::{CommandExt, ExitStatusExt};

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    #[test]
    fn process_is_killed_once_the_deadline_has_passed() {
        for (timeout_seconds, expected_signal) in [(0, Some(libc::SIGKILL)), (3600, None)] {
            let deadline = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap()
                + Duration::from_secs(timeout_seconds);
            let run_section = move || {
                KillTimer::start(deadline).map(|_timer| std::thread::sleep(Duration::from_millis(100)))
            };
            // SAFETY: the section only makes system calls.
            let status = unsafe { std::process::Command::new("true").pre_exec(run_section).status() };
            assert_eq!(status.unwrap().signal(), expected_signal);
        }
    }
}
