//! Reads of shards. They take a snapshot under the shard's lock, and read the disk without it.

use std::ops::Range;
use std::sync::atomic::Ordering;

use stripefs_layout::{ObjectId, ReplicaId};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::FragmentKey;

use super::Engine;
use super::index::replica::Replica;
use super::index::shard::Shard;
use super::log::blob::Blob;
use super::planned_reads::{RunReader, is_large_read, locate_parts};
use super::scheduler::ReadMode;
use crate::assembly::assemble_payload;
use crate::extent_map::Run;
use crate::shard::{get_key_range, locate_fragment_range};
use crate::{PendingRead, ReadSource, StoreError, StoredFragment};

/// A listing copies at most this many keys of each layer under the shard's lock at a time.
const WINDOW_KEY_COUNT: usize = 256;

impl Engine {
    /// `inspect` must not read the disk.
    pub fn inspect_shard<T>(
        &self,
        id: ReplicaId,
        inspect: impl FnOnce(&Replica, &Shard) -> T,
    ) -> Result<T, StoreError> {
        let output = self.inspect_replica(id, |replica| Some(inspect(replica, replica.shard.as_ref()?)))?;
        output.ok_or(StoreError::MissingReplica(id))
    }

    /// Returns the shard's extent map ID and the fragment's offsets.
    pub fn find_fragment(&self, id: ReplicaId, key: FragmentKey) -> Result<(u64, Range<u64>), StoreError> {
        let (map_id, recent, index) = self.inspect_shard(id, |_, shard| {
            (shard.map_id, shard.find_recent_change(&key), self.index.get_snapshot())
        })?;
        let offsets = recent.map_or_else(|| self.run_critical_io(|| index.find_fragment(map_id, key)), Ok)?;
        Ok((map_id, offsets.ok_or(StoreError::MissingFragment)?))
    }

    /// See [`crate::Store::read_fragment`].
    pub fn read_fragment(
        &self,
        source: ReadSource,
        id: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError> {
        self.has_read.store(true, Ordering::Relaxed);
        self.seek_count.fetch_add(1, Ordering::Relaxed);
        let _pin = self.read_epoch.pin_segments();
        let (offsets, runs) = self.find_fragment_runs(id, key, range)?;
        let mut reader = match source {
            ReadSource::Cache => RunReader::for_runs(self, &runs),
            ReadSource::Device => RunReader::for_verification(self),
        };
        assemble_payload(offsets, &runs, |run, blob, buffer| reader.append_run(run, blob, buffer))
    }

    /// See [`crate::Store::schedule_fragment_read`]. The read itself reports any error.
    pub fn schedule_fragment_read(
        &self,
        id: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Option<PendingRead> {
        if !self.scheduler.is_seek_bound() || self.scheduler.get_read_mode() != ReadMode::Scheduled {
            return None;
        }
        let _pin = self.read_epoch.pin_segments();
        let (_, runs) = self.find_fragment_runs(id, key, range).ok()?;
        let parts = runs.iter().filter_map(Run::get_data_part);
        self.scheduler
            .queue_ranges(locate_parts(&mut self.create_segment_reader(), parts), is_large_read(&runs))
    }

    /// Returns the offsets in the shard of the bytes `range` of a fragment, and their runs.
    fn find_fragment_runs(
        &self,
        id: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<(Range<u64>, Vec<Run<Blob>>), StoreError> {
        let mut location = self.find_fragment(id, key)?;
        loop {
            let offsets = locate_fragment_range(&location.1, &range);
            let (map_id, snapshot) = self.inspect_shard(id, |replica, shard| {
                (shard.map_id, replica.snapshot_runs(&self.index.get_snapshot(), offsets.clone(), usize::MAX))
            })?;
            let runs: Vec<Run<_>> = self.run_critical_io(|| snapshot.iterate_runs()?.collect())?;
            let found_bytes: u64 = runs.iter().map(Run::get_data_length).sum();
            if map_id == location.0 && found_bytes == offsets.end - offsets.start {
                return Ok((offsets, runs));
            }
            // The fragment was replaced or deleted between the two lookups.
            let previous = std::mem::replace(&mut location, self.find_fragment(id, key)?);
            if location == previous {
                return Err(StoreError::MissingFragment);
            }
        }
    }

    /// See [`crate::Store::list_fragments`].
    pub fn list_fragments(
        &self,
        id: ReplicaId,
        object: Option<ObjectId>,
        mut after: Option<FragmentKey>,
        limit: usize,
    ) -> Result<Vec<StoredFragment>, StoreError> {
        let mut fragments = Vec::new();
        loop {
            let snapshot = self.inspect_shard(id, |_, shard| {
                shard.snapshot_keys(self.index.get_snapshot(), get_key_range(object, after), WINDOW_KEY_COUNT)
            })?;
            let (window, last) = self.run_critical_io(|| snapshot.list_fragments())?;
            fragments.extend(window);
            if last.is_none() || fragments.len() >= limit {
                fragments.truncate(limit);
                return Ok(fragments);
            }
            after = last;
        }
    }
}
