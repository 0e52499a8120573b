//! Makes a call wait for the limits of its job before it takes effect, unless it would delay another user.
//!
//! The kernel holds a file's lock during each write request, a directory's during most requests for a name, and one
//! mutex of the mount during a `rename`. It tells nobody who waits for them, so the mount looks for such threads in
//! `/proc`. A call that blocks one proceeds, and its job pays the debt in later calls. See `journal/job-limits.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use stripefs_client::{Account, FileId, LimitCharge};
use tokio::sync::watch;

use super::FileSystem;
use crate::handles::OpenFile;
use crate::inspection::{BlockedThread, Device, list_blocked_threads};
use crate::kernel_inode::is_own_thread;
use crate::request::Caller;

/// The pause before a scan is this multiple of the last one's duration, within the bounds below.
const SCAN_INTERVAL_FACTOR: u32 = 20;
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// Lists the blocked threads for as long as calls wait for limits.
pub(crate) struct BlockedThreadScanner {
    requests: SyncSender<()>,
    results: watch::Receiver<Arc<[BlockedThread]>>,
}

fn run_scans(device: Device, requests: &Receiver<()>, results: &watch::Sender<Arc<[BlockedThread]>>) {
    let mut interval = MIN_SCAN_INTERVAL;
    while requests.recv().is_ok() {
        std::thread::sleep(interval);
        let start_time = Instant::now();
        results.send_replace(list_blocked_threads(device).into());
        interval = (start_time.elapsed() * SCAN_INTERVAL_FACTOR).clamp(MIN_SCAN_INTERVAL, MAX_SCAN_INTERVAL);
    }
}

impl BlockedThreadScanner {
    pub(crate) fn start(device: Device) -> std::io::Result<Self> {
        let ((requests, receiver), (sender, results)) = (sync_channel(1), watch::channel(Arc::default()));
        std::thread::Builder::new()
            .name("blocked-threads".into())
            .spawn(move || run_scans(device, &receiver, &sender))?;
        Ok(Self { requests, results })
    }
}

/// The locks that a thread may hold or wait for.
struct LockUse {
    uid: u32,
    files: Vec<FileId>,
    /// It may have the mount's rename mutex or wait for it.
    may_rename: bool,
}

impl LockUse {
    fn may_share_lock(&self, other: &Self) -> bool {
        self.may_rename && other.may_rename || self.files.iter().any(|file| other.files.contains(file))
    }
}

/// Returns the indexes of the `threads` of other users that may wait for `holder`, or behind a thread that does.
fn list_delayed_threads(threads: &[LockUse], holder: &LockUse) -> impl Iterator<Item = usize> {
    let waiters = Vec::from_iter(threads.iter().filter(|thread| thread.may_share_lock(holder)));
    (0..threads.len()).filter(move |&index| {
        threads[index].uid != holder.uid
            && waiters.iter().any(|waiter| waiter.may_share_lock(&threads[index]))
    })
}

impl FileSystem {
    fn find_lock_use(&self, blocked: &BlockedThread) -> LockUse {
        let mut files = self.recent_lookups.lock().list_recent_files(blocked.thread.0);
        // A `rename` on this mount has checked the permissions of its directories.
        let may_rename = blocked.is_renaming && !files.is_empty();
        files.extend(&blocked.files);
        LockUse { uid: blocked.uid, files, may_rename }
    }

    /// Returns once a thread of another user may be waiting for `holder`.
    async fn wait_for_delayed_user(&self, holder: LockUse) {
        let mut results = self.blocked_threads.results.clone();
        loop {
            let threads = results.borrow_and_update().clone();
            let uses = Vec::from_iter(threads.iter().map(|thread| self.find_lock_use(thread)));
            if list_delayed_threads(&uses, &holder).any(|index| threads[index].is_still_blocked()) {
                return;
            }
            // A full queue has a request already.
            _ = self.blocked_threads.requests.try_send(());
            if results.changed().await.is_err() {
                return;
            }
        }
    }

    /// Precedes a call on a name in `directory`, or on its listing. A close, a sync and an unlock never wait.
    pub(crate) async fn wait_for_call_limit(&self, caller: &Caller, directory: FileId) {
        let account = self.accounting.get_account(caller.thread_id, caller.uid);
        // A recall can wait for the calls of this process on its own mount.
        if account.is_limited() && !is_own_thread(caller.thread_id) {
            // A change also locks the files that it has looked up, and a `rename` both parents.
            let files = {
                let lookups = self.recent_lookups.lock();
                [
                    lookups.list_recent_files(caller.thread_id),
                    lookups.list_recent_parents(caller.thread_id),
                    vec![directory],
                ]
                .concat()
            };
            let exemption = self.wait_for_delayed_user(LockUse { uid: caller.uid, files, may_rename: true });
            Box::pin(self.client.wait_for_limits(&account, 0, exemption)).await;
        }
    }

    /// Returns the account of a transfer, if it has a limit.
    pub(super) fn find_limited_account<'a>(
        &self,
        caller: &Caller,
        open_file: &'a OpenFile,
    ) -> Option<&'a Account> {
        if open_file.lacks_opener.load(Ordering::Relaxed) {
            open_file.file.set_opener(&self.accounting.get_account(caller.thread_id, caller.uid));
            open_file.lacks_opener.store(false, Ordering::Relaxed);
        }
        Some(open_file.file.get_account()).filter(|account| account.is_limited())
    }

    /// Follows the inspection of the caller, which cannot wait. A read holds no lock.
    pub(super) async fn wait_for_read_limits(
        &self,
        caller: &Caller,
        open_file: &OpenFile,
        size: u64,
    ) -> LimitCharge {
        match self.find_limited_account(caller, open_file) {
            Some(account) => {
                Box::pin(self.client.wait_for_limits(account, size, std::future::pending())).await
            }
            None => LimitCharge::default(),
        }
    }

    /// The same for a write. A write-back never waits, because a recall can wait for it.
    pub(super) async fn wait_for_write_limits(&self, caller: &Caller, open_file: &OpenFile, size: u64) {
        if let Some(account) = self.find_limited_account(caller, open_file) {
            let holder = LockUse { uid: caller.uid, files: vec![open_file.file.get_id()], may_rename: false };
            let exemption = self.wait_for_delayed_user(holder);
            Box::pin(self.client.wait_for_limits(account, size, exemption)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_users_that_wait_for_the_lock_or_behind_its_waiters_are_delayed() {
        let build_use = |uid, files: &[u64], may_rename| LockUse {
            uid,
            files: files.iter().copied().map(FileId).collect(),
            may_rename,
        };
        let threads = [
            build_use(1, &[10, 20], false),
            build_use(2, &[20], false),
            build_use(2, &[11], false),
            build_use(1, &[12], false),
            build_use(3, &[21], true),
        ];
        let list_indexes = |holder| Vec::from_iter(list_delayed_threads(&threads, &holder));
        assert_eq!(
            [10, 11, 12].map(|file| list_indexes(build_use(1, &[file], false))),
            [vec![1], vec![2], vec![]]
        );
        assert_eq!(list_indexes(build_use(1, &[22], true)), [4]);
    }
}
