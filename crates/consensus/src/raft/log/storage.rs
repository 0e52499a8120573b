//! The log as openraft sees it.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::time::Instant;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};

use super::{Content, Log, Record, Slot};
use crate::decode_value;
use crate::raft::{BATCH_SIZE, Entry, LogId, Types, Vote};

impl Content {
    pub(super) fn get_size(&self) -> usize {
        match self {
            Self::Cached(entry) => match &entry.payload {
                EntryPayload::Normal(batch) => batch.0.iter().map(|command| command.len() + 1).sum(),
                _ => 0,
            },
            Self::Stored(location) => location.length,
        }
    }

    fn load_entry(self) -> io::Result<Entry> {
        match self {
            Self::Cached(entry) => Ok(Entry::clone(&entry)),
            Self::Stored(location) => match decode_value(&location.read_record()?)? {
                Record::Entry(entry) => Ok(entry),
                _ => Err(io::Error::other("the log index points to a record that is not an entry")),
            },
        }
    }
}

impl Log {
    /// Returns whether the entries in `range` hold more than `size_limit` bytes.
    pub(in crate::raft) fn exceeds_size(&self, range: Range<u64>, size_limit: usize) -> bool {
        self.find_excess_entry(range, size_limit).is_some()
    }

    /// Returns the index of the last entry in `range` that is not within the range's last `size_limit` bytes.
    pub(in crate::raft) fn find_excess_entry(&self, range: Range<u64>, size_limit: usize) -> Option<u64> {
        let index = self.index.lock();
        let slots = index.entries.range(range.start..range.end.max(range.start));
        let end = slots.clone().next_back()?.1.offsets.end;
        let is_excess = |(_, slot): &(&u64, &Slot)| end - slot.offsets.start > size_limit;
        slots.clone().next().filter(is_excess)?;
        slots.rev().find(is_excess).map(|(index, _)| *index)
    }

    /// Returns the entries in `range`, up to the one that reaches `size_limit`.
    async fn read_entries(&self, range: impl RangeBounds<u64>, size_limit: usize) -> io::Result<Vec<Entry>> {
        let mut contents = Vec::new();
        let mut size = 0;
        for (index, Slot { content, .. }) in
            self.index.lock().entries.range((range.start_bound(), Bound::Unbounded))
        {
            if !range.contains(index) || size >= size_limit {
                break;
            }
            size += content.get_size();
            contents.push(content.clone());
        }
        let is_cached = contents.iter().all(|content| matches!(content, Content::Cached(_)));
        let load_entries = || contents.into_iter().map(Content::load_entry).collect();
        if is_cached { load_entries() } else { tokio::task::spawn_blocking(load_entries).await? }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.read_entries(range, usize::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_entries(start..end, BATCH_SIZE).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read_hard_state(|state| state.vote))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.read_hard_state(|state| state.last_purged);
        Ok(LogState { last_purged_log_id, last_log_id: self.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let previous = self.read_hard_state(|state| state.vote);
        let start_time = Instant::now();
        let flush = self.update_hard_state(|state| state.vote = Some(*vote));
        // Marking a durable vote as the winner promises nothing new. Waiting for that flush would
        // delay the first heartbeats beyond the election timeout on a slow disk.
        if previous.is_none_or(|previous| previous.leader_id != vote.leader_id) {
            flush.await?;
            // The other voters need about as long to flush this vote.
            *self.election_pause_end.lock() = Instant::now() + 2 * start_time.elapsed();
        }
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.queue_records(|_| entries.into_iter().map(Record::Entry).collect(), callback);
        Ok(())
    }

    /// Waits for the flush, so that no checkpoint of the state is ever newer than a conflicting entry.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.write_records(|_| vec![Record::Truncate { first_removed_index: last_log_id.next_index() }]).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        drop(self.update_hard_state(|state| state.last_purged = Some(log_id)));
        Ok(())
    }
}
