//! Tells the `io_uring` entry of a request from those that have completed, and are still in their slots.

use serde::{Deserialize, Serialize};

use crate::inspection::{Direction, EntryId, RingEntry, Transfer};

const MAX_RING_COUNT: usize = 16;

/// The latest entries of one ring and direction that the mount has matched with requests of a handle.
#[derive(Clone, Serialize, Deserialize)]
struct RingProgress {
    ring: u64,
    is_write: bool,
    last_sequence: u32,
    /// The latest entry with the offset -1, and the request that it has caused.
    last_position_entry: Option<(u32, u64)>,
    /// Entries with the offset -1 up to that one may cause further requests: it was split, or came in a batch.
    has_pending_entries: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MatchedEntries(Vec<RingProgress>);

/// Entries with and without an explicit offset match, and would put the data at different offsets.
pub(crate) struct AmbiguousEntries;

fn is_later(id: EntryId, sequence: u32) -> bool {
    id.sequence.wrapping_sub(sequence) as i32 > 0
}

impl MatchedEntries {
    fn find_index(&self, entry: &RingEntry, is_write: bool) -> Option<usize> {
        self.0.iter().position(|progress| (progress.ring, progress.is_write) == (entry.id.ring, is_write))
    }

    /// Returns whether `entry` was submitted after the matched ones, or `None` if it has completed.
    fn is_new(&self, entry: &RingEntry, is_write: bool, request_id: u64) -> Option<bool> {
        let Some(progress) = self.find_index(entry, is_write).map(|index| &self.0[index]) else {
            return Some(true);
        };
        match progress.last_position_entry {
            _ if !entry.uses_position => Some(is_later(entry.id, progress.last_sequence)),
            Some((sequence, last_request_id))
                if !is_later(entry.id, sequence) && last_request_id != request_id =>
            {
                progress.has_pending_entries.then_some(false)
            }
            _ => Some(true),
        }
    }

    /// Returns the one of `entries` that has caused a request, if any can have. `is_from_ring` tells what the
    /// calling thread proves.
    pub(crate) fn select_entry(
        &mut self,
        entries: &[RingEntry],
        transfer: Transfer,
        request_id: u64,
        is_from_ring: impl Fn(&RingEntry) -> Option<bool>,
    ) -> Result<Option<RingEntry>, AmbiguousEntries> {
        let is_write = transfer.direction == Direction::Write;
        let get_rank = |entry: &RingEntry| {
            // Such an entry matches every later offset, so it does not show that the request's offset is explicit.
            if entry.is_past_buffers && !entry.uses_position {
                return None;
            }
            Some((!entry.is_past_buffers, !entry.has_other_length, self.is_new(entry, is_write, request_id)?))
        };
        let Some(best_rank) = entries.iter().filter_map(get_rank).max() else { return Ok(None) };
        let candidates = Vec::from_iter(entries.iter().filter(|entry| get_rank(entry) == Some(best_rank)));
        let entry = *candidates[0];
        // A read at the end of the file completes without a request, so the latest read of a ring decides.
        let is_conflict = |other: &&RingEntry| {
            other.uses_position != entry.uses_position && (is_write || other.id.ring != entry.id.ring)
        };
        if transfer.is_at_old_position && candidates.iter().any(is_conflict) {
            return Err(AmbiguousEntries);
        }
        let (.., is_new) = best_rank;
        if !is_new {
            // Linux AIO and `splice` leave no entry, so a move needs more than an entry that may have completed.
            let is_cause = !transfer.is_at_old_position || is_from_ring(&entry).ok_or(AmbiguousEntries)?;
            return Ok(is_cause.then_some(entry));
        }
        let is_in_batch = entries.iter().any(|other| {
            other.uses_position
                && other.id != entry.id
                && self.is_new(other, is_write, request_id) == Some(true)
        });
        let EntryId { ring, sequence } = entry.id;
        let mut progress = match self.find_index(&entry, is_write) {
            Some(index) => self.0.remove(index),
            None => RingProgress {
                ring,
                is_write,
                last_sequence: sequence,
                last_position_entry: None,
                has_pending_entries: false,
            },
        };
        if is_later(entry.id, progress.last_sequence) {
            progress.last_sequence = sequence;
        }
        if entry.uses_position {
            progress.last_position_entry = Some((sequence, request_id));
            progress.has_pending_entries |=
                is_in_batch || !entry.ends_with_request || entry.call.has_parallel_requests;
        }
        self.0.truncate(MAX_RING_COUNT - 1);
        self.0.insert(0, progress);
        Ok(Some(entry))
    }
}
