//! Writes the changes since the last checkpoint to the index, while new ones continue.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;
use std::{io, mem};

use redb::{ReadableTable, Table, WriteTransaction};
use stripefs_layout::ReplicaId;

use super::ledger::IndexChanges;
use super::replica::ReplicaRow;
use super::shard::{FrozenShard, ShardTables};
use super::{
    Checkpoint, DELETED_MAPS, EXTENTS, IndexSnapshot, IntoIoResult, OCCUPANCY, OWNERS, REPLICAS, SEGMENTS,
    commit_checkpoint, decode_row, encode_row, get_extent_keys, get_row,
};
use crate::disk::Engine;
use crate::disk::log::blob::Blob;
use crate::disk::space::usage::{OccupancyKey, SegmentChange, SegmentUsage, UsageChanges};
use crate::extent_map::{ExtentMap, Run};

type FrozenReplica = (ReplicaId, Option<(Arc<ReplicaRow>, Arc<ExtentMap<Blob>>, Option<FrozenShard>)>);

pub struct IndexTables<'a> {
    replicas: Table<'a, u64, &'static [u8]>,
    extents: Table<'a, (u64, u64), &'static [u8]>,
    segments: Table<'a, u64, &'static [u8]>,
    deleted_maps: Table<'a, u64, ()>,
    occupancy: Table<'a, OccupancyKey, ()>,
    owners: Table<'a, (u64, u64), &'static [u8]>,
    shard_tables: ShardTables<'a>,
}

impl<'a> IndexTables<'a> {
    pub fn open_tables(transaction: &'a WriteTransaction) -> io::Result<Self> {
        Ok(Self {
            replicas: transaction.open_table(REPLICAS).into_io_result()?,
            extents: transaction.open_table(EXTENTS).into_io_result()?,
            segments: transaction.open_table(SEGMENTS).into_io_result()?,
            deleted_maps: transaction.open_table(DELETED_MAPS).into_io_result()?,
            occupancy: transaction.open_table(OCCUPANCY).into_io_result()?,
            owners: transaction.open_table(OWNERS).into_io_result()?,
            shard_tables: ShardTables::open_tables(transaction)?,
        })
    }

    fn find_next_run(&self, map_id: u64, offset: u64) -> io::Result<Option<Run<Blob>>> {
        let row = self.extents.range(get_extent_keys(map_id, offset)).into_io_result()?.next();
        row.map(|row| decode_row(row.into_io_result()?.1.value())).transpose()
    }

    fn insert_run(&mut self, map_id: u64, run: &Run<Blob>) -> io::Result<()> {
        self.extents.insert((map_id, run.range.end), encode_row(run)?.as_slice()).into_io_result().map(drop)
    }

    fn overwrite_runs(
        &mut self,
        map_id: u64,
        runs: &ExtentMap<Blob>,
        keeps_tombstones: bool,
    ) -> io::Result<()> {
        for run in runs.iterate_runs(0..u64::MAX) {
            let (mut offset, is_kept) = (run.range.start, keeps_tombstones || run.data.is_some());
            while offset < run.range.end
                && let Some(old) = self.find_next_run(map_id, offset)?
                && old.range.start < run.range.end
            {
                // From `run.range.end` on, an insertion below replaces the row.
                if old.range.end < run.range.end || !is_kept {
                    self.extents.remove((map_id, old.range.end)).into_io_result()?;
                }
                old.subtract_range(&run.range).try_for_each(|part| self.insert_run(map_id, &part))?;
                offset = old.range.end;
            }
            if is_kept {
                self.insert_run(map_id, &run)?;
            }
        }
        Ok(())
    }

    fn write_replica(&mut self, (id, replica): &FrozenReplica) -> io::Result<()> {
        let Some((row, runs, shard)) = replica else {
            return self.replicas.remove(id.0).into_io_result().map(drop);
        };
        self.replicas.insert(id.0, encode_row(row)?.as_slice()).into_io_result()?;
        shard.iter().try_for_each(|shard| self.shard_tables.write_shard(row.map_id, shard))?;
        // A shard never writes to the offsets of a deleted fragment again.
        self.overwrite_runs(row.map_id, runs, shard.is_none())
    }

    /// Deletes the first `row_limit` rows of an extent map, deducts their number, and returns whether these were all.
    fn delete_rows(
        &mut self,
        map_id: u64,
        row_limit: &mut usize,
        usage: &mut UsageChanges,
    ) -> io::Result<bool> {
        let (mut last_end, mut is_finished) = (None, true);
        for row in self.extents.range(get_extent_keys(map_id, 0)).into_io_result()? {
            if *row_limit == 0 {
                is_finished = false;
                break;
            }
            *row_limit -= 1;
            let run: Run<Blob> = decode_row(row.into_io_result()?.1.value())?;
            run.get_bytes().iter().for_each(|blob| usage.release_bytes(blob, run.get_data_length()));
            last_end = Some(run.range.end);
        }
        if let Some(end) = last_end {
            self.extents.retain_in((map_id, 0)..=(map_id, end), |_, _| false).into_io_result()?;
        }
        Ok(is_finished && self.shard_tables.delete_rows(map_id, row_limit)?)
    }

    /// Deletes up to `row_limit` rows of deleted replicas, and leaves the rest to later checkpoints.
    fn delete_maps(
        &mut self,
        changes: &mut IndexChanges,
        row_limit: usize,
        totals: &mut Checkpoint,
    ) -> io::Result<()> {
        let (usage, mut row_limit) = (&mut changes.usage, row_limit + changes.deleted_maps.len());
        let old_released_bytes = usage.released_bytes;
        for (map_id, runs) in &changes.deleted_maps {
            self.overwrite_runs(*map_id, runs, false)?;
            if !self.delete_rows(*map_id, &mut row_limit, usage)? {
                self.deleted_maps.insert(map_id, ()).into_io_result()?;
                totals.deleted_map_count += 1;
            }
        }
        while let Some(map_id) =
            self.deleted_maps.first().into_io_result().map(|row| row.map(|row| row.0.value()))?
            && self.delete_rows(map_id, &mut row_limit, usage)?
        {
            self.deleted_maps.remove(map_id).into_io_result()?;
            totals.deleted_map_count -= 1;
        }
        totals.deleted_bytes += changes.deleted_bytes as i64 - (usage.released_bytes - old_released_bytes);
        Ok(())
    }

    /// Removes the usage of `segment` from all tables and from `totals`, and returns it.
    fn take_usage(&mut self, segment: u64, totals: &mut Checkpoint) -> io::Result<SegmentUsage> {
        let usage: SegmentUsage = get_row(&self.segments, segment)?.unwrap_or_default();
        self.segments.remove(segment).into_io_result()?;
        self.occupancy.remove(usage.get_occupancy_key(segment)).into_io_result()?;
        totals.log_bytes -= usage.file_bytes;
        totals.garbage_bytes -= usage.compute_garbage_bytes();
        Ok(usage)
    }

    fn update_segment(
        &mut self,
        segment: u64,
        change: &SegmentChange,
        totals: &mut Checkpoint,
    ) -> io::Result<()> {
        let usage = self.take_usage(segment, totals)?.add_usage(&change.usage);
        if usage.live_bytes < 0 {
            return Err(format!("segment {segment} has {} live bytes", usage.live_bytes)).into_io_result();
        }
        totals.log_bytes += usage.file_bytes;
        totals.garbage_bytes += usage.compute_garbage_bytes();
        self.segments.insert(segment, encode_row(&usage)?.as_slice()).into_io_result()?;
        self.occupancy.insert(usage.get_occupancy_key(segment), ()).into_io_result()?;
        if let Some(first) = change.owners.first() {
            let row = encode_row(&change.owners)?;
            self.owners.insert((segment, first.blob_offset), row.as_slice()).into_io_result()?;
        }
        Ok(())
    }

    fn remove_segment(&mut self, segment: u64, totals: &mut Checkpoint) -> io::Result<()> {
        self.take_usage(segment, totals)?;
        self.owners.retain_in((segment, 0)..=(segment, u64::MAX), |_, _| false).into_io_result()
    }
}

impl Engine {
    /// Returns the number of the checkpoint that will contain every change that was applied before the call.
    pub fn schedule_checkpoint(&self) -> u64 {
        let mut ledger = self.ledger.lock();
        ledger.changes.first_change_time.get_or_insert_with(Instant::now);
        ledger.totals.number + 1
    }

    /// Like [`Self::schedule_checkpoint`], but it starts at once.
    pub fn request_checkpoint(&self) -> u64 {
        let number = self.schedule_checkpoint();
        self.ledger.lock().changes.is_checkpoint_requested = true;
        self.checkpoint_signal.notify_thread();
        number
    }

    /// Returns once the index durably contains every change that was applied before the call.
    pub fn write_checkpoint(&self) -> io::Result<()> {
        let _guard = self.checkpoint_lock.lock();
        let mut ledger = self.ledger.lock();
        if ledger.changes.first_change_time.is_none() {
            return Ok(());
        }
        // A failed checkpoint has consumed its changes, so the failure is recorded under the lock.
        self.run_critical_io(|| {
            ledger.totals.number += 1;
            let (totals, changes) = (ledger.totals, mem::take(&mut ledger.changes));
            let mut replicas = Vec::with_capacity(changes.slots.len());
            for (&id, slot) in &changes.slots {
                let mut slot = slot.lock();
                let replica = slot.load_replica(&self.index, id)?.as_mut();
                let frozen = replica.map(|replica| {
                    let shard = replica.shard.as_mut().map(|shard| shard.freeze_keys());
                    (replica.row.clone(), replica.freeze_runs(), shard)
                });
                replicas.push((id, frozen));
            }
            self.unindexed_operation_count.store(0, Ordering::Relaxed);
            drop(ledger);
            self.pipeline.recheck_admission();
            self.destage_batches(totals.counter)?;
            self.write_changes(totals, changes, &replicas)
        })
        .map_err(io::Error::other)
    }

    fn write_changes(
        &self,
        totals: Checkpoint,
        mut changes: IndexChanges,
        replicas: &[FrozenReplica],
    ) -> io::Result<()> {
        let Checkpoint { log_bytes, garbage_bytes, deleted_map_count, deleted_bytes, .. } =
            self.index.get_snapshot().checkpoint;
        let mut totals = Checkpoint { log_bytes, garbage_bytes, deleted_map_count, deleted_bytes, ..totals };
        let estimated_garbage_bytes = garbage_bytes + deleted_bytes + changes.usage.released_bytes;

        let transaction = self.index.database.begin_write().into_io_result()?;
        let mut tables = IndexTables::open_tables(&transaction)?;
        replicas.iter().try_for_each(|replica| tables.write_replica(replica))?;
        tables.delete_maps(&mut changes, self.limits.get_deleted_row_limit(), &mut totals)?;
        for (&segment, change) in &changes.usage.segments {
            tables.update_segment(segment, change, &mut totals)?;
        }
        let garbage_correction = totals.garbage_bytes + totals.deleted_bytes - estimated_garbage_bytes;
        for &segment in &changes.removed_segments {
            tables.remove_segment(segment, &mut totals)?;
        }
        drop(tables);
        commit_checkpoint(transaction, &totals)?;

        let snapshot = IndexSnapshot::load_latest(&self.index.database)?;
        *self.index.snapshot.lock() = snapshot;
        for (&id, slot) in &changes.slots {
            slot.lock()
                .load_replica(&self.index, id)?
                .iter_mut()
                .for_each(|replica| replica.drop_frozen_runs());
        }
        if totals.deleted_map_count > 0 {
            self.request_checkpoint();
        }
        let index_bytes = self.index.file.get_length()?;
        let mut space = self.space.lock();
        space.garbage_bytes += garbage_correction;
        space.index_bytes = index_bytes as i64;
        Ok(())
    }
}
