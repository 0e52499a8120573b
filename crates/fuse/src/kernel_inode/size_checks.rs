//! Measures the kernel's size before a write is taken for an overwrite; see `state::size_checks`.

use std::sync::Arc;

use super::state::SizeCheck;
use super::{KernelInode, PendingWrite, WritePosition};

/// Records its result when it is dropped.
struct Measurement<'a> {
    inode: &'a Arc<KernelInode>,
    check: SizeCheck,
    cached_size: Option<u64>,
}

impl Drop for Measurement<'_> {
    fn drop(&mut self) {
        let Self { inode, check, cached_size } = *self;
        if !inode.change_state(|state| state.record_measurement(check, cached_size)) {
            tracing::error!(file = %inode.file, cached_size, "the kernel has an unexpected size");
        }
    }
}

impl KernelInode {
    /// It waits for no server and no directory's lock, because its caller holds the inode lock.
    async fn measure_size_above(self: &Arc<Self>, offset: u64) {
        let _guard = self.measurement_lock.lock().await;
        let is_possible =
            self.context.connection.secret_directory.is_open() && self.attributes.lock().is_some();
        if is_possible && !self.state.lock().is_below_measured_size(offset) {
            let check = self.state.lock().begin_measurement();
            let mut measurement = Measurement { inode: self, check, cached_size: None };
            measurement.cached_size = self.query_cached_size().await;
        }
    }
}

impl PendingWrite<'_> {
    /// Corrects the position if the kernel's size is this write's offset. Returns whether the write may be an append
    /// although its position is [`WritePosition::Inside`].
    pub(crate) async fn verify_position(&mut self) -> bool {
        if self.is_verified || self.position != WritePosition::Inside {
            return false;
        }
        // Boxed to keep the future of a parallel write small.
        Box::pin(self.inode.measure_size_above(self.offset)).await;
        let is_uncertain;
        (self.position, is_uncertain) = self.inode.state.lock().review_write_position(self.id, self.offset);
        is_uncertain
    }
}
