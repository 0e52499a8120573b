//! Collects the opens of files with an old access time, and commits them in batches that no read waits for.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_consensus::View;
use stripefs_layout::{FileId, Timestamp};

use super::Leader;
use crate::failure::Result;
use crate::namespace::Inode;
use crate::namespace::access_times::{compute_resolution, compute_sweep_interval};
use crate::namespace::policy::{Policy, check_not_purged, list_policies};
use crate::state::Change;
use crate::state::tables::INODES;

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const BATCH_SIZE: usize = 1024;

pub(super) struct AccessTimes {
    resolution_seconds: AtomicU32,
    /// Each with the time to replace. A file stays here until its new time is applied.
    pending_files: Mutex<BTreeMap<FileId, Timestamp>>,
    /// Held from a change of the policies until `resolution_seconds` follows it.
    pub resolution_lock: tokio::sync::Mutex<()>,
}

pub(super) fn load_resolution(view: &dyn View) -> Result<u32> {
    Ok(list_policies(view)?
        .iter()
        .map(Policy::get_resolution_seconds)
        .min()
        .unwrap_or(compute_resolution(None)))
}

impl AccessTimes {
    pub fn new(resolution_seconds: u32) -> Self {
        Self {
            resolution_seconds: resolution_seconds.into(),
            pending_files: Mutex::default(),
            resolution_lock: Default::default(),
        }
    }

    pub fn set_resolution(&self, seconds: u32) {
        self.resolution_seconds.store(seconds, Relaxed);
    }

    pub fn is_pending(&self, file: FileId) -> bool {
        self.pending_files.lock().contains_key(&file)
    }
}

impl Leader {
    /// A time in the future shows no read either.
    fn needs_new_access_time(&self, access_time: Timestamp) -> bool {
        let age_seconds = self.clock.get_time().seconds.saturating_sub(access_time.seconds);
        !(0..self.access_times.resolution_seconds.load(Relaxed).into()).contains(&age_seconds)
    }

    /// Call while a client holds `file`, whose stored time is `access_time`.
    pub fn record_access(&self, file: FileId, access_time: Timestamp) {
        if self.needs_new_access_time(access_time) {
            self.access_times.pending_files.lock().insert(file, access_time);
        }
    }

    /// Counts an explicit restore as a read. No lock protects the file, so this waits for the commit.
    pub async fn record_staging(&self, inode: &Inode) -> Result<()> {
        let (file, access_time) = (inode.file, inode.access_time);
        if self.needs_new_access_time(access_time) {
            self.commit_change::<()>(Change::RecordAccessTimes(vec![(file, access_time)])).await?;
        }
        self.read_applied_rows(move |view| check_not_purged(view, file)).await
    }

    /// The leader sees no read of a file that stays open.
    async fn record_open_files(&self) -> Result<()> {
        for batch in self.with_sessions(|table| table.locks.list_accessed_files()).chunks(BATCH_SIZE) {
            let batch = batch.to_vec();
            let read = move |view: &dyn View| {
                batch.iter().map(|file| Ok(INODES.get_row(view, file)?)).collect::<Result<Vec<_>>>()
            };
            for inode in self.read_applied_state(read).await?.into_iter().flatten() {
                self.record_access(inode.file, inode.access_time);
            }
        }
        Ok(())
    }

    async fn commit_access_times(&self) -> Result<()> {
        let pending_files = &self.access_times.pending_files;
        let files = Vec::from_iter(pending_files.lock().iter().map(|(&file, &time)| (file, time)));
        for batch in files.chunks(BATCH_SIZE) {
            self.commit_change::<()>(Change::RecordAccessTimes(batch.to_vec())).await?;
            let mut pending_files = pending_files.lock();
            for (file, time) in batch {
                if pending_files.get(file) == Some(time) {
                    pending_files.remove(file);
                }
            }
        }
        Ok(())
    }

    /// Runs until it is dropped.
    pub async fn maintain_access_times(&self) {
        let mut sweep_time = None;
        loop {
            self.runtime.sleep(COMMIT_INTERVAL).await;
            let interval = compute_sweep_interval(self.access_times.resolution_seconds.load(Relaxed));
            let now = self.runtime.get_boot_time();
            if sweep_time.is_none_or(|time| (now - time).as_secs() >= interval.into()) {
                // Until then, a session may still assert further locks.
                sweep_time = self.with_sessions(|table| table.is_recovered()).then_some(now);
                self.retry_until_success("access time sweep", || self.record_open_files()).await;
            }
            self.retry_until_success("access time update", || self.commit_access_times()).await;
        }
    }
}
