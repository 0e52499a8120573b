//! One replica in memory: its state, and the runs that are newer than the index.

use std::ops::Range;
use std::sync::Arc;
use std::{io, iter, mem};

use serde::{Deserialize, Deserializer, Serialize};
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::object::ObjectIdentity;
use stripefs_replication::{Record, ReplicaState};

use super::IndexSnapshot;
use super::shard::Shard;
use crate::OverwrittenCodeword;
use crate::disk::log::blob::Blob;
use crate::disk::log::segments::LogPosition;
use crate::disk::space::usage::UsageChanges;
use crate::extent_map::{ExtentMap, Run};
use crate::stored_content::StoredContent;

#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaRow {
    /// The key of the extents. It is never reused, so a deletion can leave them to the next checkpoint.
    pub map_id: u64,
    /// No run ends after this offset.
    pub mapped_end: u64,
    pub stored_bytes: u64,
    pub owned_bytes: u64,
    pub state: ReplicaState<StoredContent<Blob>>,
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub coded_bytes: u64,
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub file_label: FileLabel,
    /// Omits what a program without this field has stored.
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub written_bytes: u64,
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub damaged_versions: VersionSet,
}

/// A row of an earlier format version ends before this field.
fn deserialize_appended_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// The runs are in three layers: `active`, `frozen` and the index. Each hides the bytes of those below,
/// whatever their sequence. No byte is ever unmapped, so a layer needs no deletion markers.
pub struct Replica {
    pub row: Arc<ReplicaRow>,
    active: ExtentMap<Blob>,
    /// The runs that the running checkpoint writes.
    frozen: Option<Arc<ExtentMap<Blob>>>,
    /// No run in the index ends after this offset, so a growing file needs no lookup there.
    indexed_end: u64,
    /// `None` for the replica of an object.
    pub shard: Option<Box<Shard>>,
}

/// Merges two ascending sequences of disjoint runs. `upper` hides the bytes of `lower`.
fn overlay_runs(
    upper: impl Iterator<Item = Run<Blob>>,
    lower: impl Iterator<Item = io::Result<Run<Blob>>>,
) -> impl Iterator<Item = io::Result<Run<Blob>>> {
    let (mut upper, mut lower) = (upper.peekable(), lower.peekable());
    let mut offset = 0;
    iter::from_fn(move || {
        while lower.next_if(|run| matches!(run, Ok(run) if run.range.end <= offset)).is_some() {}
        let gap = offset..upper.peek().map_or(u64::MAX, |run| run.range.start);
        let run = match lower.peek() {
            Some(Err(_)) => return lower.next(),
            Some(Ok(run)) if run.range.start.max(gap.start) < gap.end => run.clip_to(&gap),
            _ => upper.next()?,
        };
        offset = run.range.end;
        Some(Ok(run))
    })
}

/// The runs of a range at one instant. Taking it reads nothing from the disk.
pub struct RunSnapshot {
    pub range: Range<u64>,
    recent_runs: Vec<Run<Blob>>,
    index: Option<(Arc<IndexSnapshot>, u64)>,
}

impl RunSnapshot {
    pub fn iterate_runs(self) -> io::Result<impl Iterator<Item = io::Result<Run<Blob>>>> {
        let indexed = self.index.map(|(index, map_id)| index.iterate_runs(map_id, self.range)).transpose()?;
        Ok(overlay_runs(self.recent_runs.into_iter(), indexed.into_iter().flatten()))
    }
}

fn iterate_blobs<'a>(
    entries: impl IntoIterator<Item = &'a Entry<StoredContent<Blob>>>,
) -> impl Iterator<Item = &'a Blob> {
    entries.into_iter().filter_map(|entry| entry.mutation.get_data()?.get_bytes())
}

impl Replica {
    pub fn new(identity: ObjectIdentity, map_id: u64) -> Self {
        Self::from_row(ReplicaRow {
            map_id,
            mapped_end: 0,
            stored_bytes: 0,
            owned_bytes: 0,
            coded_bytes: 0,
            written_bytes: 0,
            damaged_versions: VersionSet::default(),
            file_label: FileLabel::default(),
            state: ReplicaState::new(identity),
        })
    }

    pub fn from_row(row: ReplicaRow) -> Self {
        Self {
            indexed_end: row.mapped_end,
            row: Arc::new(row),
            active: ExtentMap::default(),
            frozen: None,
            shard: None,
        }
    }

    /// Shortens `range` if it has more than `max_recent_count` runs in memory. `index` must be current.
    pub fn snapshot_runs(
        &self,
        index: &Arc<IndexSnapshot>,
        mut range: Range<u64>,
        max_recent_count: usize,
    ) -> RunSnapshot {
        let frozen = self.frozen.iter().flat_map(|frozen| frozen.iterate_runs(range.clone())).map(Ok);
        let recent_runs = overlay_runs(self.active.iterate_runs(range.clone()), frozen).flatten();
        let recent_runs: Vec<_> = recent_runs.take(max_recent_count).collect();
        if let Some(last) = recent_runs.last().filter(|_| recent_runs.len() == max_recent_count) {
            range.end = last.range.end;
        }
        let index = (range.start < self.indexed_end).then(|| (index.clone(), self.row.map_id));
        RunSnapshot { range, recent_runs, index }
    }

    /// Returns the runs that the next checkpoint must write.
    pub fn freeze_runs(&mut self) -> Arc<ExtentMap<Blob>> {
        self.indexed_end = self.row.mapped_end;
        self.frozen.insert(Arc::new(mem::take(&mut self.active))).clone()
    }

    /// Call this once the current index contains the frozen runs.
    pub fn drop_frozen_runs(&mut self) {
        self.frozen = None;
        self.shard.iter_mut().for_each(|shard| shard.drop_frozen_keys());
    }

    /// Releases the tail, and returns the runs that are not yet frozen.
    pub fn delete_contents(self, usage: &mut UsageChanges) -> ExtentMap<Blob> {
        iterate_blobs(&self.row.state.tail).for_each(|blob| usage.release_bytes(blob, blob.length));
        usage.released_bytes += self.row.stored_bytes as i64;
        self.active
    }

    /// A tail entry keeps its whole blob live, and a run only its own bytes.
    pub fn apply_record(
        &mut self,
        index: &Arc<IndexSnapshot>,
        record: Record<StoredContent<Blob>>,
        usage: &mut UsageChanges,
    ) -> io::Result<Vec<OverwrittenCodeword>> {
        let state = &mut Arc::make_mut(&mut self.row).state;
        let is_activation = matches!(record, Record::Activate(_));
        let is_commit = matches!(record, Record::Commit(_) | Record::Resolve(_));
        let mut retained_count = state.tail.len();
        if is_activation {
            iterate_blobs(&state.tail).for_each(|blob| usage.release_bytes(blob, blob.length));
            retained_count = 0;
        }
        let mut extents = Vec::new();
        state.apply_record(record, |extent| extents.push(extent));
        let added_entries = state.tail.iter().skip(retained_count);
        iterate_blobs(added_entries).for_each(|blob| usage.retain_bytes(blob, blob.length));
        let mut overwritten = Vec::new();
        for extent in extents {
            if let Some(StoredContent::Bytes(blob)) = extent.data.as_ref().filter(|_| is_commit) {
                usage.release_bytes(blob, blob.length);
            }
            self.store_run(index, Run::from_extent(extent), usage, &mut overwritten)?;
        }
        Ok(overwritten)
    }

    fn store_run(
        &mut self,
        index: &Arc<IndexSnapshot>,
        run: Run<Blob>,
        usage: &mut UsageChanges,
        overwritten: &mut Vec<OverwrittenCodeword>,
    ) -> io::Result<()> {
        let existing = self.snapshot_runs(index, run.range.clone(), usize::MAX).iterate_runs()?;
        let row = Arc::make_mut(&mut self.row);
        let parts = run.select_visible_parts(existing, |old| {
            row.stored_bytes -= old.get_data_length();
            row.owned_bytes -= old.count_owned_bytes(&row.state.identity.stripe);
            row.written_bytes = row.written_bytes.saturating_sub(old.count_written_bytes(&row.state));
            row.coded_bytes -= old.count_coded_bytes(&row.state.identity.stripe);
            old.get_bytes().iter().for_each(|blob| usage.release_bytes(blob, old.get_data_length()));
            overwritten.extend(OverwrittenCodeword::from_run(old));
        })?;
        overwritten.extend(OverwrittenCodeword::from_run(&run).filter(|_| parts.is_empty()));
        for part in parts {
            row.stored_bytes += part.get_data_length();
            row.owned_bytes += part.count_owned_bytes(&row.state.identity.stripe);
            row.written_bytes += part.count_written_bytes(&row.state);
            row.coded_bytes += part.count_coded_bytes(&row.state.identity.stripe);
            row.mapped_end = row.mapped_end.max(part.range.end);
            part.get_bytes().iter().for_each(|blob| usage.retain_bytes(blob, part.get_data_length()));
            self.active.overwrite_run(part);
        }
        Ok(())
    }

    /// An empty blob has the position of the next one, and is never returned.
    pub fn find_tail_blob(&self, position: LogPosition) -> Option<Blob> {
        iterate_blobs(&self.row.state.tail).find(|blob| blob.position == position && blob.length > 0).copied()
    }

    /// Makes what still refers to the blob at `source` refer to `copy`, which starts at file offset `origin`.
    pub fn relocate_blob(
        &mut self,
        index: &Arc<IndexSnapshot>,
        source: LogPosition,
        origin: u64,
        copy: Blob,
        usage: &mut UsageChanges,
    ) -> io::Result<()> {
        for entry in &mut Arc::make_mut(&mut self.row).state.tail {
            if let Mutation::Write { data, .. }
            | Mutation::Append { data, .. }
            | Mutation::Fill { data, .. }
            | Mutation::CopyOverflow { data, .. } = &mut entry.mutation
                && let StoredContent::Bytes(data) = data
                && (data.position, data.length) == (source, copy.length)
            {
                usage.release_bytes(data, data.length);
                usage.retain_bytes(&copy, copy.length);
                *data = copy;
            }
        }
        let range = origin..origin.saturating_add(copy.length);
        for run in self.snapshot_runs(index, range, usize::MAX).iterate_runs()? {
            let run = run?;
            if let Some(blob) = run.get_bytes().copied().filter(|blob| blob.position == source) {
                usage.release_bytes(&blob, run.get_data_length());
                usage.retain_bytes(&copy, run.get_data_length());
                self.active.overwrite_run(Run { origin, data: Some(StoredContent::Bytes(copy)), ..run });
            }
        }
        Ok(())
    }
}
