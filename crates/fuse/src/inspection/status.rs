//! A thread's groups and signals.

use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};

use super::Thread;

/// The signals whose default action does not end the process.
const NON_FATAL_SIGNALS: [i32; 8] = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];

/// The text of `/proc/THREAD/status`.
pub(super) struct ThreadStatus(String);

impl ThreadStatus {
    pub(super) fn read(thread: Thread) -> Option<Self> {
        // The thread's name need not be UTF-8. The kernel escapes line breaks in it.
        let content = std::fs::read(thread.find_path("status")?).ok()?;
        Some(Self(String::from_utf8_lossy(&content).into_owned()))
    }

    fn get_field(&self, name: &str) -> &str {
        self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).unwrap_or_default().trim()
    }

    fn list_ids(&self, name: &str) -> Vec<u32> {
        self.get_field(name).split_whitespace().filter_map(|id| id.parse().ok()).collect()
    }

    /// Returns the letter of the thread's state: `R` if it runs, and `D` if it waits for a lock.
    pub(super) fn find_state(&self) -> Option<char> {
        self.get_field("State").chars().next()
    }

    /// Returns the number of the thread's current sleep, if its state is `D`.
    pub(super) fn find_uninterruptible_sleep(&self) -> Option<u64> {
        (self.find_state()? == 'D').then(|| self.get_field("voluntary_ctxt_switches").parse().ok())?
    }

    pub(super) fn find_file_system_uid(&self) -> Option<u32> {
        self.list_ids("Uid").get(3).copied()
    }

    pub(super) fn find_process_id(&self) -> Option<i32> {
        self.get_field("Tgid").parse().ok()
    }

    /// Returns `None` if the request carries credentials other than the thread's own, as with overlayfs.
    pub(super) fn list_supplementary_groups(&self, request_uid: u32) -> Option<Vec<u32>> {
        self.list_ids("Uid").contains(&request_uid).then(|| self.list_ids("Groups"))
    }

    pub(super) fn has_fatal_signal(&self) -> bool {
        let get_mask = |name| u64::from_str_radix(self.get_field(name), 16).unwrap_or(0);
        let non_fatal = NON_FATAL_SIGNALS.iter().fold(0, |mask, signal| mask | 1 << (signal - 1));
        let handled = get_mask("SigBlk") | get_mask("SigIgn") | get_mask("SigCgt");
        (get_mask("SigPnd") | get_mask("ShdPnd")) & !handled & !non_fatal != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_status(pending_signal: i32, caught_signal: i32) -> ThreadStatus {
        let (pending, caught) = (1u64 << (pending_signal - 1), 1u64 << (caught_signal - 1));
        ThreadStatus(format!(
            "Name:\tGroups: 0\nUid:\t7\t7\t7\t7\nGroups:\t20 30 \nSigPnd:\t0\nShdPnd:\t{pending:016x}\n\
             SigBlk:\t0\nSigIgn:\t0\nSigCgt:\t{caught:016x}\n"
        ))
    }

    #[test]
    fn only_an_unhandled_terminating_signal_is_fatal() {
        assert!(build_status(libc::SIGKILL, libc::SIGTERM).has_fatal_signal());
        assert!(build_status(libc::SIGQUIT, libc::SIGTERM).has_fatal_signal());
        assert!(!build_status(libc::SIGTERM, libc::SIGTERM).has_fatal_signal());
        assert!(!build_status(SIGTSTP, libc::SIGTERM).has_fatal_signal());
    }

    #[test]
    fn groups_belong_to_the_uid_of_the_request() {
        assert_eq!(build_status(1, 1).list_supplementary_groups(7), Some(vec![20, 30]));
        assert_eq!(build_status(1, 1).list_supplementary_groups(8), None);
    }
}
