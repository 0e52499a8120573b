//! The offsets at which the request of an append can still arrive. The kernel omits `RWF_APPEND` from it.
//!
//! An append reads the kernel's size under the exclusive inode lock, and holds that lock until its last reply. So an
//! offset is retired only during a request that is known to hold the lock. An asynchronous overwrite does not.
//!
//! `fuse_direct_IO` reads the size a second time. If it has risen in between, an asynchronous append counts as an
//! overwrite, and its thread leaves the call whose flags the mount needs. So the size rises under the lock too.

use serde::{Deserialize, Serialize};
use stripefs_client::FileId;
use stripefs_handover::{Persistent, RecordKind};

use super::{Bounds, CacheState};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct AppendOffsets {
    /// The sizes that an append may have read, other than an inflated one.
    pub(super) sizes: Option<Bounds>,
    /// The offset of the next request of a long append.
    pub(super) continuation: Option<u64>,
    /// The ID of the latest request for a truncate to one of `sizes`. It retires them, and can be resent afterwards.
    truncate_id: Option<u64>,
}

/// It is persistent because a request outlives the worker that has given the kernel its offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct AppendRecord {
    pub(crate) file: FileId,
    offsets: AppendOffsets,
    has_appended: bool,
}

impl Persistent for AppendRecord {
    const KIND: RecordKind = RecordKind::AppendOffsets;
}

impl CacheState {
    /// Returns what the next worker must find.
    pub(crate) fn get_append_record(&self, file: FileId) -> Option<AppendRecord> {
        let record =
            AppendRecord { file, offsets: self.append_offsets, has_appended: self.users.has_appended };
        self.has_append_record.then_some(record)
    }

    /// Must precede [`Self::forget_kernel_state`].
    pub(crate) fn restore_append_offsets(&mut self, value: AppendRecord) {
        (self.append_offsets, self.users.has_appended) = (value.offsets, value.has_appended);
        self.has_append_record = true;
    }

    /// Must precede whatever gives the kernel one of `sizes`.
    pub(super) fn include_append_offsets(&mut self, sizes: Bounds) {
        self.append_offsets.sizes = Some(self.append_offsets.sizes.map_or(sizes, |old| old.include(sizes)));
        self.include_checked_offsets(sizes);
    }

    pub(super) fn set_append_continuation(&mut self, offset: Option<u64>) {
        self.append_offsets.continuation = offset;
    }

    /// Records an append through a descriptor that was opened without `O_APPEND`.
    pub(crate) fn record_unannounced_append(&mut self) {
        self.users.has_appended = true;
    }

    /// Returns the sizes that an append can read from now on.
    fn get_current_append_offsets(&self) -> Option<Bounds> {
        if self.update.is_none() && self.is_inflated {
            None
        } else if self.may_be_inflated() || self.is_refreshing() || self.get_overtaken_extension_end() > 0 {
            self.append_offsets.sizes
        } else {
            Some(self.size)
        }
    }

    pub(super) fn has_old_append_offsets(&self) -> bool {
        self.append_offsets.sizes != self.get_current_append_offsets() || self.has_old_continuation()
    }

    /// Returns whether the kernel's size has passed the end of the latest append.
    pub(super) fn has_old_continuation(&self) -> bool {
        self.append_offsets.continuation.is_some_and(|offset| !self.may_be_kernel_size(offset))
    }

    /// Requires that no append lies between its choice of an offset and its last request.
    pub(crate) fn retire_append_offsets(&mut self) {
        self.append_offsets.continuation = None;
        self.retire_old_sizes();
    }

    /// Requires that no append lies between its choice of an offset and its first request.
    pub(super) fn retire_old_sizes(&mut self) {
        self.append_offsets.sizes = self.get_current_append_offsets();
    }

    pub(super) fn has_descriptors(&self) -> bool {
        self.has_restored_handles || !self.is_first_update()
    }

    /// Returns whether a raise must wait for the inode lock. It cannot wait for a write.
    pub(super) fn may_raise_during_append(&self) -> bool {
        self.has_descriptors()
            && self.users.has_positional_writers()
            && self.lock_holders.is_empty()
            && self.writes.is_empty()
    }

    /// Returns whether a write whose thread has left its call may be an append that a raise without the lock has hit.
    pub(crate) fn may_be_overtaken_append(&self, offset: u64) -> bool {
        self.users.has_appended
            && self.append_offsets.sizes.is_some_and(|sizes| sizes.min == offset && offset < sizes.max)
    }

    /// Returns whether the kernel may have taken the `size` of a truncate from its cache.
    pub(crate) fn classify_truncate(&mut self, request_id: u64, size: u64) -> bool {
        if self.may_be_kernel_size(size) {
            self.append_offsets.truncate_id = Some(request_id);
        }
        self.append_offsets.truncate_id == Some(request_id)
    }

    pub(crate) fn may_be_kernel_size(&self, size: u64) -> bool {
        self.append_offsets.sizes.is_some_and(|sizes| sizes.contains(size))
    }
}
