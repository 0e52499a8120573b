//! The arguments of the `fcntl` call behind a lock request.

use std::fs::File;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;

use super::memory_lock::inspect_address_space;
use super::system_call::SystemCall;
use super::{SLEEP_TIMEOUT, Thread};

impl Thread {
    /// Returns the first offset of the lock that the thread requests, relative to its `l_whence`.
    pub(crate) async fn find_relative_lock_start(self) -> Option<i64> {
        let SystemCall::Control { address } = SystemCall::read(self, SLEEP_TIMEOUT).await? else {
            return None;
        };
        let read_start = move || {
            let mut lock = [0; size_of::<libc::flock>()];
            File::open(self.find_path("mem")?).ok()?.read_exact_at(&mut lock, address).ok()?;
            let [start, length] = [offset_of!(libc::flock, l_start), offset_of!(libc::flock, l_len)]
                .map(|offset| lock[offset..].first_chunk().copied().map(i64::from_ne_bytes));
            start?.checked_add(length?.min(0))
        };
        inspect_address_space(self, read_start).await
    }
}
