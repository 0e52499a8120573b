//! Stores the changed bytes of dirty pages, and leaves the bytes between them as other clients wrote them.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use stripefs_layout::{ObjectId, Version, intersect_ranges, merge_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::metadata::FileError;
use stripefs_protocol::storage::Operation;

use super::mutate::{Mutation, Outcome};
use super::view::LayoutView;
use super::write::slice_payload;
use super::{LockEpoch, MAX_CONCURRENT_PIECE_COUNT, OpenFile};
use crate::Result;

/// More runs in one stripe unit are merged with the bytes between them, which takes three round trips.
const MAX_SEPARATE_RUN_COUNT: usize = 8;
/// After this many concurrent changes of a merged range, its runs are written one by one.
const MAX_CONFLICT_COUNT: usize = 4;

/// Ascending file ranges that do not touch.
type Runs = Vec<Range<u64>>;

fn get_span(runs: &[Range<u64>]) -> Range<u64> {
    runs.first().zip(runs.last()).map_or(0..0, |(first, last)| first.start..last.end)
}

/// One pass over the pages, in the generation of `view`. A truncate thus refuses what it would not have kept.
struct WriteBack<'a> {
    file: &'a Arc<OpenFile>,
    view: &'a LayoutView,
    offset: u64,
    data: &'a Bytes,
    lock_epoch: LockEpoch,
}

impl WriteBack<'_> {
    async fn apply_operation(&self, object: ObjectId, operation: Operation) -> Result<Outcome> {
        let (capability, lock_epoch) = (Some(self.view.capability), self.lock_epoch);
        self.file.apply_mutation(Mutation { object, operation, capability, lock_epoch }).await
    }

    /// Returns the runs that were not stored. `runs` lie in one stripe unit, and are merged if they are several.
    async fn store_runs(&self, object: ObjectId, runs: Runs) -> Result<Runs> {
        let span = get_span(&runs);
        let operation = match runs.len() {
            1 => Operation::WriteBack {
                offset: span.start,
                data: slice_payload(self.data, self.offset, &span),
                read_version: None,
            },
            _ => Operation::WatchRange { range: span },
        };
        let mut outcome = self.apply_operation(object, operation).await?;
        if let Outcome::Conflict(version) = outcome {
            outcome = self.store_merged(object, &runs, version).await?;
        }
        Ok(if let Outcome::Applied { .. } = outcome { Runs::new() } else { runs })
    }

    async fn store_merged(&self, object: ObjectId, runs: &[Range<u64>], version: Version) -> Result<Outcome> {
        let span = get_span(runs);
        let Some(stored) = self.file.read_object(self.view, object, span.clone()).await? else {
            return Ok(Outcome::Refused);
        };
        let mut merged = BytesMut::from(stored.data.into_bytes());
        merged.resize((span.end - span.start) as usize, 0);
        for run in runs {
            let (source, length) = ((run.start - self.offset) as usize, (run.end - run.start) as usize);
            merged[(run.start - span.start) as usize..][..length]
                .copy_from_slice(&self.data[source..][..length]);
        }
        let data = Payload::new(merged.freeze());
        self.apply_operation(
            object,
            Operation::WriteBack { offset: span.start, data, read_version: Some(version) },
        )
        .await
    }

    /// Returns the runs that were not stored. It waits for every request, even after an error.
    async fn store_all(&self, runs: Runs, may_merge: bool) -> Result<Runs> {
        let layout = &self.view.layout;
        let pieces: Vec<_> = runs.into_iter().flat_map(|run| layout.split_range(run)).collect();
        let get_unit_start = |offset| layout.get_unit(offset).map(|unit| unit.range.start);
        let mut groups = Vec::new();
        for unit in pieces
            .chunk_by(|left, right| get_unit_start(left.range.start) == get_unit_start(right.range.start))
        {
            let object = unit[0].object.ok_or(FileError::StaleHandle)?;
            let group_size = if may_merge && unit.len() > MAX_SEPARATE_RUN_COUNT { unit.len() } else { 1 };
            groups.extend(
                unit.chunks(group_size)
                    .map(|group| (object, Runs::from_iter(group.iter().map(|piece| piece.range.clone())))),
            );
        }
        let results: Vec<_> = stream::iter(groups)
            .map(|(object, runs)| self.store_runs(object, runs))
            .buffered(MAX_CONCURRENT_PIECE_COUNT)
            .collect()
            .await;
        Ok(results.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }
}

impl OpenFile {
    /// `runs` are file offsets within `data`, which starts at `offset`.
    pub(crate) async fn write_back(
        self: &Arc<Self>,
        offset: u64,
        data: Bytes,
        runs: Runs,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let (mut runs, mut conflict_count) = (merge_ranges(runs), 0);
        self.charge_write(runs.iter().map(|run| run.end - run.start).sum(), &runs).await?;
        while !runs.is_empty() {
            let mut view = self.get_view();
            let mut may_merge = runs.len() > MAX_SEPARATE_RUN_COUNT && conflict_count < MAX_CONFLICT_COUNT;
            if may_merge || view.get_known_size() < get_span(&runs).end {
                let snapshot = self.query_snapshot().await?;
                runs =
                    merge_ranges(runs.into_iter().map(|run| run.start..run.end.min(snapshot.size)).collect());
                // Zeros in the place of an uncopied overflow would count as newer than it.
                let mut overflows =
                    snapshot.objects.iter().map(|(_, stat)| stat.attributes.size..stat.attributes.append_end);
                may_merge &=
                    overflows.all(|overflow| intersect_ranges(&overflow, &get_span(&runs)).is_empty());
                view = snapshot.view.clone();
            }
            if runs.is_empty() {
                break;
            } else if !view.is_writable(get_span(&runs)) {
                self.get_writable_view(get_span(&runs)).await?;
                continue;
            }
            runs = WriteBack { file: self, view: &view, offset, data: &data, lock_epoch }
                .store_all(runs, may_merge)
                .await?;
            conflict_count += 1;
        }
        Ok(())
    }
}
