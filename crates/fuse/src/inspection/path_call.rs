//! The system calls that cannot use a directory without a request for its attributes or for its removal.

use super::system_call::read_call;
use super::{SLEEP_TIMEOUT, Thread};

fn parse_line(line: &str) -> Option<bool> {
    let mut fields = line.split_whitespace();
    let number = fields.next()?.parse().ok()?;
    let values = fields.map(|field| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok());
    let [arguments @ .., stack_pointer, _] =
        <[u64; 8]>::try_from(values.collect::<Option<Vec<_>>>()?).ok()?;
    let has_flag = |index: usize, flags: i32| arguments[index] as i32 & flags != 0;
    // With the other flags, the kernel returns `EISDIR` or `EEXIST` before its permission check.
    let opens_for_reading =
        |index| !has_flag(index, libc::O_PATH | libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC);
    let is_checked = match number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_stat | libc::SYS_lstat | libc::SYS_access | libc::SYS_rmdir => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => opens_for_reading(1),
        libc::SYS_openat => opens_for_reading(2),
        libc::SYS_chdir | libc::SYS_faccessat | libc::SYS_faccessat2 => true,
        libc::SYS_newfstatat => !has_flag(3, libc::AT_STATX_DONT_SYNC),
        libc::SYS_statx => {
            !has_flag(2, libc::AT_STATX_DONT_SYNC) && has_flag(3, libc::STATX_BASIC_STATS as i32)
        }
        libc::SYS_unlinkat => has_flag(2, libc::AT_REMOVEDIR),
        _ => false,
    };
    // In a 32-bit process these numbers are other calls.
    (stack_pointer > u32::MAX.into()).then_some(is_checked)
}

impl Thread {
    /// Returns whether the thread's call sends another request for each directory that it looks up, and fails with it.
    pub(crate) async fn is_in_checked_path_call(self) -> Option<bool> {
        read_call(self, SLEEP_TIMEOUT, parse_line).await
    }
}
