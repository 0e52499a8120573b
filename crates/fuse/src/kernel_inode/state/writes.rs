//! Classifies direct writes, and records the sizes that their replies give the kernel.

use std::ops::Range;

use super::opens::Creation;
use super::{CacheState, EarlyRaise, INFLATED_SIZE, LockHolder, Version, Writer};
use crate::inspection::REQUEST_PAGE_COUNT;

/// Where a direct write begins, relative to the sizes at which the kernel may have placed an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum WritePosition {
    Inside,
    AtEnd,
    PastEnd,
    /// Only an append, or the file position after one, has such an offset.
    Inflated,
}

/// A direct write that awaits its reply.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Write {
    range: Range<u64>,
    position: WritePosition,
    writer: Writer,
    /// Its caller is known to hold the inode lock until the reply.
    holds_lock: bool,
    /// It belongs to an append whose other requests may not have arrived.
    is_partial: bool,
    pub(super) is_positional: bool,
    /// Its reply waits only for its privileges.
    pub(super) is_stored: bool,
    /// It is asynchronous, and overlaps a request whose forced reply may lack its extension.
    is_overtaken: bool,
    start_version: Version,
}

impl CacheState {
    /// Returns the write's ID and position.
    pub(crate) fn begin_write(
        &mut self,
        writer: Writer,
        request_id: u64,
        range: Range<u64>,
    ) -> (u64, WritePosition) {
        let max_size = self.append_offsets.sizes.map(|sizes| sizes.max);
        let position = match range.start {
            offset if (INFLATED_SIZE..INFLATED_SIZE + stripefs_layout::MAX_FILE_SIZE).contains(&offset) => {
                WritePosition::Inflated
            }
            offset if self.may_be_kernel_size(offset) || self.continues_append(offset) => {
                WritePosition::AtEnd
            }
            offset if max_size.is_some_and(|size| offset > size) => WritePosition::PastEnd,
            _ => WritePosition::Inside,
        };
        // An asynchronous write outlives its shared lock, and may have been within the size at its submission.
        let (last_lock_id, last_size_user_id) = self.last_lock_ids;
        let is_exclusive = request_id > last_lock_id
            && !self.may_be_inflated()
            && max_size.is_some_and(|size| range.end > size);
        self.record_write_request(request_id);
        if self
            .creation
            .is_some_and(|Creation { call, .. }| Writer::new(call.thread_id, call.request_id) == writer)
        {
            self.record_applied_creation();
        }
        if is_exclusive {
            self.record_exclusive_write(range.start, writer.get_thread_id());
        }
        self.is_update_queued = false;
        self.write_count += 1;
        let start_version = self.get_leased_version();
        let write = Write {
            range,
            position,
            writer,
            holds_lock: is_exclusive,
            is_partial: false,
            is_positional: false,
            is_stored: false,
            is_overtaken: request_id < last_size_user_id || self.has_forced_reply(),
            start_version,
        };
        self.writes.push((self.write_count, write));
        self.mark_overtaken_writes();
        (self.write_count, position)
    }

    /// Follows a measurement for a write whose position was [`WritePosition::Inside`]. Returns its position, and whether
    /// a raise may have hidden the size that it had read if it is an append.
    pub(crate) fn review_write_position(&mut self, id: u64, offset: u64) -> (WritePosition, bool) {
        let position =
            if self.may_be_kernel_size(offset) { WritePosition::AtEnd } else { WritePosition::Inside };
        self.writes
            .iter_mut()
            .filter(|(other, _)| *other == id)
            .for_each(|(_, write)| write.position = position);
        // A running raise has widened the offsets, which are old only after its end.
        let may_be_raising = self.append_offsets.sizes.is_some_and(|sizes| sizes.min < sizes.max);
        (position, !self.is_below_measured_size(offset) || may_be_raising || self.has_old_append_offsets())
    }

    pub(super) fn mark_overtaken_writes(&mut self) {
        if self.lock_holders.iter().any(|holder| *holder != LockHolder::Other) {
            self.writes.iter_mut().for_each(|(_, write)| write.is_overtaken = true);
        }
    }

    /// Follows the commit of a write whose data ends at `end` in the file. Returns the raise that must precede its reply.
    pub(crate) fn prepare_write_reply(&mut self, id: u64, end: u64) -> Option<EarlyRaise> {
        let (_, write) = self.writes.iter().rev().find(|(other, _)| *other == id)?;
        if write.is_overtaken || write.position == WritePosition::Inflated {
            return None;
        }
        self.begin_early_raise(end.min(write.range.end), write.start_version)
    }

    /// Records that a write is no append.
    pub(crate) fn record_positional_write(&mut self, id: u64) {
        if let Some((_, write)) = self.writes.iter_mut().rev().find(|(other, _)| *other == id) {
            write.is_positional = true;
            self.users.record_write(write.writer, &write.range, write.range.end > self.size.min);
        }
    }

    /// Records that a write is an append, of which the kernel may send other requests at once if `is_partial`.
    pub(crate) fn record_append(&mut self, id: u64, is_partial: bool) {
        if let Some((_, write)) = self.writes.iter_mut().rev().find(|(other, _)| *other == id) {
            (write.holds_lock, write.is_partial) = (true, is_partial);
            let (offset, thread_id) = (write.range.start, write.writer.get_thread_id());
            // The other requests of a partial append may have their replies already.
            if !is_partial {
                self.record_exclusive_write(offset, thread_id);
            }
        }
    }

    pub(super) fn has_locking_write(&self) -> bool {
        self.writes.iter().any(|(_, write)| write.holds_lock)
    }

    /// Returns whether an append that has a request at `offset` may have begun below it.
    pub(crate) fn has_append_offset_before(&self, offset: u64) -> bool {
        self.append_offsets.sizes.is_some_and(|sizes| sizes.min < offset)
    }

    /// Returns whether an earlier request of the same long append may be running.
    pub(crate) fn has_append_before(&self, offset: u64) -> bool {
        self.writes.iter().any(|(_, write)| {
            write.range.start < offset && write.position != WritePosition::Inside && !write.is_positional
        })
    }

    pub(crate) fn continues_append(&self, offset: u64) -> bool {
        self.append_offsets.continuation == Some(offset)
    }

    /// `end` is where the data ends in the file. An append can end elsewhere than the kernel expects. Returns the
    /// version that the reply must wait for.
    pub(crate) fn record_stored_write(&mut self, id: u64, end: u64) -> Option<Version> {
        let (_, write) = self.writes.iter_mut().find(|(other, _)| *other == id)?;
        write.is_stored = true;
        let write = write.clone();
        if write.position == WritePosition::Inflated {
            self.record_unannounced_append();
            self.set_append_continuation(Some(write.range.end));
            self.record_inflated_extension(write.writer.get_thread_id());
            return None;
        }
        if write.is_overtaken {
            // Only a query can tell whether the write or a truncate took effect last.
            self.record_overtaken_step(write.range.end);
            return Some(self.requested_version);
        }
        self.record_extension(write.range.end, write.writer.get_thread_id());
        if write.is_positional {
            return None;
        }
        // A request that is not the last of its call has used all its pages, each for at least a byte.
        let may_continue = write.range.end - write.range.start >= REQUEST_PAGE_COUNT;
        self.set_append_continuation(may_continue.then_some(write.range.end));
        let version = (end != write.range.end).then(|| self.request_update());
        version.filter(|_| end > write.range.end).or(self.find_raise())
    }

    /// Precedes the reply to a write.
    pub(crate) fn end_write(&mut self, id: u64, has_failed: bool) {
        let Some(index) = self.writes.iter().position(|(other, _)| *other == id) else { return };
        let (_, write) = self.writes.swap_remove(index);
        if has_failed {
            // A part of the call may have extended the file.
            self.request_update();
        } else if write.is_partial {
            self.needs_lock = true;
        } else if write.holds_lock && write.is_positional {
            self.retire_append_offsets();
        } else if write.holds_lock {
            self.retire_old_sizes();
            self.needs_lock |= self.has_old_continuation();
        } else if write.position != WritePosition::Inside && self.update.is_none() {
            self.needs_lock |= self.has_old_append_offsets();
        }
    }
}
