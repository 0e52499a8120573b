//! The applied state: recent changes in memory, over a checkpoint.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::buffer::Buffer;
use super::checkpoint::{Checkpoint, PROGRESS_KEY, Progress, is_valid_key};
use crate::overlay::scan_merged;
use crate::{StoreError, View};

#[derive(Clone)]
pub(in crate::raft) struct StateView {
    pub progress: Progress,
    /// The view includes the buffered changes up to this version.
    pub(super) version: u64,
    /// The changes since `frozen`.
    pub(super) active: Arc<Buffer>,
    /// The approximate memory of `active`, in bytes.
    pub(super) active_size: usize,
    /// The changes that are being written to the next checkpoint.
    pub(super) frozen: Option<Arc<Buffer>>,
    pub(super) checkpoint: Arc<Checkpoint>,
}

impl StateView {
    pub(super) fn new(checkpoint: Checkpoint) -> Self {
        Self {
            progress: checkpoint.progress.clone(),
            version: 0,
            active: Arc::default(),
            active_size: 0,
            frozen: None,
            checkpoint: Arc::new(checkpoint),
        }
    }

    /// The other replicas have intact rows, and can answer only once this one no longer leads.
    fn report_failure(&self, error: &StoreError) {
        self.checkpoint.tree.directory.report_failure(&error.0);
    }
}

impl View for StateView {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        if !is_valid_key(key) {
            return Ok(None);
        }
        let mut buffers = std::iter::once(&self.active).chain(&self.frozen);
        match buffers.find_map(|buffer| buffer.get_change(key, self.version)) {
            Some(value) => Ok(value),
            None => self.checkpoint.get_value(key).inspect_err(|error| self.report_failure(error)),
        }
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        if range.start.len().max(range.end.len()) > u16::MAX.into() {
            return Err(StoreError(format!("a scan bound is longer than {} bytes", u16::MAX)));
        }
        let scan_checkpoint = |range: Range<&[u8]>, limit| {
            self.checkpoint.scan_range(range, limit).inspect_err(|error| self.report_failure(error))
        };
        scan_merged(
            range.start..range.end.min(PROGRESS_KEY),
            limit,
            |range| self.active.iterate_changes(range, self.version),
            |range, limit| match &self.frozen {
                Some(frozen) => scan_merged(
                    range,
                    limit,
                    |range| frozen.iterate_changes(range, self.version),
                    scan_checkpoint,
                ),
                None => scan_checkpoint(range, limit),
            },
        )
    }
}
