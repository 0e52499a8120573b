//! The extent index of one replica: for each byte, the last extent with the highest precedence.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Sequence, Stripe, intersect_ranges};
use stripefs_protocol::coding::ReferenceSlice;
use stripefs_protocol::history::{Data, Extent, ExtentKind};

use crate::stored_content::{EncodedBytes, StoredContent};

/// A contiguous part of an extent. All offsets are file offsets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "D: EncodedBytes")]
pub(crate) struct Run<D> {
    pub range: Range<u64>,
    pub sequence: Sequence,
    pub is_fill: bool,
    /// The offset of the first byte of `data`, which is at or before `range.start`.
    pub origin: u64,
    /// See [`Extent::data`].
    pub data: Option<StoredContent<D>>,
}

impl<D: Data + Clone> Run<D> {
    pub fn from_extent(Extent { sequence, is_fill, mut range, data }: Extent<StoredContent<D>>) -> Self {
        if let Some(data) = &data {
            range.end = range.end.min(range.start.saturating_add(data.get_length()));
        }
        Self { origin: range.start, range, sequence, is_fill, data }
    }

    fn get_kind(&self) -> ExtentKind {
        ExtentKind::new(self.is_fill, self.data.is_some())
    }

    pub fn is_unfilled(&self) -> bool {
        self.get_kind() == ExtentKind::Unfilled
    }

    pub fn clip_to(&self, range: &Range<u64>) -> Self {
        Self { range: intersect_ranges(&self.range, range), ..self.clone() }
    }

    /// Returns `None` for a tombstone or a reference.
    pub fn get_bytes(&self) -> Option<&D> {
        self.data.as_ref()?.get_bytes()
    }

    /// Returns the bytes that this run occupies on the disk, which a reference does not.
    pub fn get_data_length(&self) -> u64 {
        self.get_bytes().map_or(0, |_| self.range.end.saturating_sub(self.range.start))
    }

    /// Returns the offsets in `data` of this run's bytes.
    pub fn get_data_offsets(&self) -> Range<u64> {
        self.range.start - self.origin..self.range.end - self.origin
    }

    pub fn get_data_part(&self) -> Option<(D, Range<u64>)> {
        Some((self.get_bytes()?.clone(), self.get_data_offsets()))
    }

    pub fn get_slice(&self) -> Option<ReferenceSlice> {
        self.data.as_ref()?.select_slice(self.get_data_offsets())
    }

    pub fn count_owned_bytes(&self, stripe: &Stripe) -> u64 {
        if self.data.is_some() || self.is_unfilled() {
            stripe.count_owned_bytes(self.range.clone())
        } else {
            0
        }
    }

    /// Counts the owned bytes that a client has written past the end of the object's backing. A truncate that lowers that end
    /// erases more than was counted, so a sum must saturate at zero.
    pub fn count_written_bytes<T>(&self, state: &stripefs_replication::ReplicaState<T>) -> u64 {
        let backed_end = state.committed.attributes.backed_range.end;
        if self.is_fill || self.range.end <= backed_end {
            return 0;
        }
        self.clip_to(&(backed_end..u64::MAX)).count_owned_bytes(&state.identity.stripe)
    }

    pub fn count_coded_bytes(&self, stripe: &Stripe) -> u64 {
        if matches!(self.data, Some(StoredContent::Reference(_))) {
            self.count_owned_bytes(stripe)
        } else {
            0
        }
    }

    /// Returns the parts of this run before and after `range`.
    pub fn subtract_range(&self, range: &Range<u64>) -> impl Iterator<Item = Self> + use<D> {
        [self.clip_to(&(0..range.start)), self.clip_to(&(range.end..u64::MAX))]
            .into_iter()
            .filter(|part| !part.range.is_empty())
    }

    /// Returns the parts of this run that no higher precedence hides. `existing` yields the runs within
    /// `self.range` in ascending order; those that this run replaces are passed to `release_run`.
    pub fn select_visible_parts<E>(
        &self,
        existing: impl Iterator<Item = Result<Self, E>>,
        mut release_run: impl FnMut(&Self),
    ) -> Result<Vec<Self>, E> {
        let mut parts = Vec::new();
        let mut start = self.range.start;
        for run in existing {
            let run = run?;
            if (run.get_kind(), run.sequence) > (self.get_kind(), self.sequence) {
                parts.push(self.clip_to(&(start..run.range.start)));
                start = run.range.end;
            } else {
                release_run(&run);
            }
        }
        parts.push(self.clip_to(&(start..self.range.end)));
        parts.retain(|part| !part.range.is_empty());
        Ok(parts)
    }
}

/// Disjoint, non-empty runs. The key is the end offset, so one forward scan finds all overlaps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ExtentMap<D>(BTreeMap<u64, Run<D>>);

impl<D> Default for ExtentMap<D> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<D: Data + Clone> ExtentMap<D> {
    /// Returns the runs that overlap `range`, clipped to it, in ascending order.
    pub fn iterate_runs(&self, range: Range<u64>) -> impl Iterator<Item = Run<D>> {
        self.0
            .range((Excluded(range.start), Unbounded))
            .map(move |(_, run)| run.clip_to(&range))
            .take_while(|run| !run.range.is_empty())
    }

    /// Stores `run`, which must not be empty, whatever the sequences that it overlaps.
    pub fn overwrite_run(&mut self, run: Run<D>) {
        while let Some((&end, old)) = self.0.range((Excluded(run.range.start), Unbounded)).next()
            && old.range.start < run.range.end
        {
            let remainders = old.subtract_range(&run.range);
            self.0.remove(&end);
            self.0.extend(remainders.map(|part| (part.range.end, part)));
        }
        self.0.insert(run.range.end, run);
    }
}
