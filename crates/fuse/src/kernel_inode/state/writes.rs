//! Classifies direct writes, and records the sizes that their replies give the kernel.

use std::ops::Range;
use std::time::Instant;

use super::{CacheState, INFLATED_SIZE, LockHolder, ReplyKind, Version, Writer};

/// Where a direct write begins, relative to the sizes at which the kernel may have placed an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WritePosition {
    Inside,
    /// Below the sizes that this worker knows, but possibly at one that the previous worker gave the kernel.
    Unknown,
    AtEnd,
    PastEnd,
    /// Only an append, or the file position after one, has such an offset.
    Inflated,
}

/// A direct write that awaits its reply.
#[derive(Clone, Debug)]
pub(super) struct Write {
    range: Range<u64>,
    position: WritePosition,
    writer: Writer,
    is_exclusive: bool,
    pub(super) is_positional: bool,
    /// It is asynchronous, and overlaps a request whose forced reply may lack its extension.
    is_overtaken: bool,
    start_version: Version,
}

impl CacheState {
    /// Returns the write's ID and position.
    pub(crate) fn begin_write(&mut self, writer: Writer, range: Range<u64>) -> (u64, WritePosition) {
        let max_size = self.append_offsets.map(|offsets| offsets.max).filter(|_| !self.may_be_inflated());
        let position = match range.start {
            offset if (INFLATED_SIZE..INFLATED_SIZE + stripefs_layout::MAX_FILE_SIZE).contains(&offset) => {
                WritePosition::Inflated
            }
            offset if self.may_be_kernel_size(offset) || self.append_continuation == Some(offset) => {
                WritePosition::AtEnd
            }
            offset if max_size.is_some_and(|size| offset > size) => WritePosition::PastEnd,
            _ if self.is_inherited => WritePosition::Unknown,
            _ => WritePosition::Inside,
        };
        let is_exclusive = max_size.is_some_and(|size| range.end > size);
        // An asynchronous write outlives its shared lock, so it shows less than an exclusive one.
        if is_exclusive
            || self.unapplied_reply.is_some_and(|reply| {
                reply.kind == ReplyKind::Extension
                    || matches!(writer, Writer::Thread(_)) && reply.caller == Some(writer)
            })
        {
            self.record_applied_reply();
        }
        self.retire_append_offsets();
        self.write_count += 1;
        let start_version = self.requested_version;
        let write = Write {
            range,
            position,
            writer,
            is_exclusive,
            is_positional: false,
            is_overtaken: false,
            start_version,
        };
        self.writes.push((self.write_count, write));
        self.mark_overtaken_writes();
        (self.write_count, position)
    }

    pub(super) fn mark_overtaken_writes(&mut self) {
        if self.lock_holders.iter().any(|holder| *holder != LockHolder::Other) {
            self.writes.iter_mut().for_each(|(_, write)| write.is_overtaken = true);
        }
    }

    /// Follows the commit of a write. Returns the size to raise the kernel's to, if the reply may not do that: the
    /// write may be asynchronous, and the size may have been lowered since its submission.
    pub(crate) fn prepare_write_reply(&mut self, id: u64) -> Option<u64> {
        let (_, write) = self.writes.iter().rev().find(|(other, _)| *other == id)?;
        let end = write.range.end;
        if write.is_overtaken || write.position == WritePosition::Inflated || self.is_inflated {
            return None;
        }
        if let Some(update) = &mut self.update {
            update.local_end = update.local_end.max(end);
        }
        let may_be_lower = end > self.size.min || self.update.is_some() || self.is_size_unknown;
        (may_be_lower && end <= self.size_before_shrink).then(|| {
            self.widen_size(end.max(self.size.min));
            end
        })
    }

    /// Records that a write is no append.
    pub(crate) fn record_positional_write(&mut self, id: u64) {
        if let Some((_, write)) = self.writes.iter_mut().rev().find(|(other, _)| *other == id) {
            write.is_positional = true;
            self.users.record_write(write.writer, &write.range, write.range.end > self.size.min);
        }
    }

    /// Returns whether an earlier request of the same long append may be running.
    pub(crate) fn has_append_before(&self, offset: u64) -> bool {
        self.writes.iter().any(|(_, write)| {
            write.range.start < offset && write.position != WritePosition::Inside && !write.is_positional
        })
    }

    pub(crate) fn continues_append(&self, offset: u64) -> bool {
        self.append_continuation == Some(offset)
    }

    /// `end` is where the data ends in the file, or `None` after a failure. An append can end elsewhere than the
    /// kernel expects. Returns the version that the reply must wait for.
    pub(crate) fn end_write(&mut self, id: u64, end: Option<u64>, now: Instant) -> Option<Version> {
        let (_, write) = self.writes.swap_remove(self.writes.iter().position(|(other, _)| *other == id)?);
        let Some(end) = end else {
            // A part of the call may have extended the file.
            self.request_update();
            return None;
        };
        if write.position == WritePosition::Inflated {
            (self.users.has_appended, self.append_continuation) = (true, Some(write.range.end));
            // The reply raises the size past the inflated one, whatever the kernel has now.
            self.record_unknown_size(now);
            return None;
        }
        if write.is_overtaken {
            // Only a query can tell whether the write or a truncate took effect last.
            self.widen_size(write.range.end.max(self.size.min));
            return Some(self.request_update());
        }
        self.record_extension(write.range.end, write.start_version, Some(write.writer), now);
        if write.is_exclusive || !write.is_positional {
            self.retire_append_offsets();
        }
        if write.is_positional {
            return None;
        }
        self.append_continuation = Some(write.range.end);
        let version = (end != write.range.end).then(|| self.request_update());
        version.filter(|_| end > write.range.end)
    }

    /// Records an append through a descriptor that was opened without `O_APPEND`.
    pub(crate) fn record_unannounced_append(&mut self) {
        self.users.has_appended = true;
    }
}
