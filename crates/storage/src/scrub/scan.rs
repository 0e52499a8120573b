//! Verifies the checksums of a range of one replica, and repairs what fails.

use std::ops::Range;
use std::sync::Arc;

use stripefs_engine::{ReadSource, StoreError};
use stripefs_flow::{Class, Flow};
use stripefs_layout::{MIB, ReplicaId, Sequence};
use stripefs_protocol::VersionSet;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::storage::StorageError;

use crate::copy::{VersionBands, count_data_bytes};
use crate::repair::repair_range;
use crate::shards::report_corrupt_fragment;
use crate::target::Target;

/// An entry can be repaired only once it has committed, and an idle object needs a new epoch for that.
async fn check_tail(target: &Arc<Target>, replica: ReplicaId) {
    if let Ok(state) = target.read_store(move |store| store.load_replica(replica)).await
        && target.damage.add_damaged_entries(replica, &state.tail)
    {
        target.node.problems.add_report(state.identity, state.fenced_epoch, Problem::EpochTooOld);
    }
}

/// Verifies and repairs the tail and `range`, which is known to be damaged. What stays damaged is added to the target's
/// damage list.
pub(crate) async fn repair_damage(target: &Arc<Target>, replica: ReplicaId, range: Range<u64>) {
    let mut scan = RangeScan::start(target, replica, range, Class::Repair).await;
    while !scan.is_done() {
        if scan.verify_next_chunk().await.is_err() {
            return target.damage.add_range(replica, scan.range);
        }
    }
}

pub(super) struct RangeScan<'a> {
    target: &'a Arc<Target>,
    replica: ReplicaId,
    class: Class,
    /// What remains of `band`.
    range: Range<u64>,
    band: VersionSet,
    /// With the offset at which each of them starts.
    later_bands: Option<(VersionBands, u64)>,
}

impl<'a> RangeScan<'a> {
    /// Also verifies the tail. `class` is `Scrub` or `Repair`.
    pub async fn start(target: &'a Arc<Target>, replica: ReplicaId, range: Range<u64>, class: Class) -> Self {
        check_tail(target, replica).await;
        let band = VersionSet::from_prefix(Sequence(u64::MAX));
        Self { target, replica, class, range, band, later_bands: None }
    }

    pub fn is_done(&self) -> bool {
        self.range.is_empty()
    }

    /// Returns the offset below which all versions are verified.
    pub fn get_verified_end(&self) -> u64 {
        match &self.later_bands {
            Some((_, start)) if !self.is_done() => *start,
            _ => self.range.start.min(self.range.end),
        }
    }

    /// Returns the count of bytes that it has read. Fails only if the disk has failed.
    pub async fn verify_next_chunk(&mut self) -> Result<u64, StoreError> {
        let (target, replica, class) = (self.target, self.replica, self.class);
        let (versions, indexes) = (self.band.clone(), target.version_indexes.clone());
        let can_split = self.later_bands.is_none() && class == Class::Scrub;
        let (max_bytes, remaining) = (target.get_chunk_bytes(class).min(MIB), self.range.clone());
        let credit = target.read_credits.acquire_credit(Flow::new(class, 0), max_bytes).await;
        let result = target.read_store(move |store| {
            let (extents, end) =
                indexes.read_extents(store, ReadSource::Device, replica, &versions, remaining, max_bytes)?;
            credit.complete_request();
            let bands = match can_split.then(|| store.find_band_length(replica, end)).flatten() {
                Some(length) => {
                    Some(VersionBands::new(versions, length, store.get_replica_info(replica)?.committed.last))
                }
                None => None,
            };
            Ok((count_data_bytes(&extents), end, bands))
        });
        let (size, end) = match result.await {
            Ok((size, end, bands)) => {
                if let Some(mut bands) = bands {
                    self.band = bands.next().unwrap_or_default();
                    self.later_bands = Some((bands, end));
                }
                target.corrupt_fragments.forget_offsets(replica, self.range.start..end);
                (size, end)
            }
            Err(StoreError::Corrupt { range: corrupt, .. })
                if report_corrupt_fragment(target, replica, corrupt.clone()).await =>
            {
                target.corrupt_fragments.forget_offsets(replica, self.range.start..corrupt.start);
                (0, corrupt.end)
            }
            Err(StoreError::Corrupt { range: corrupt, sequence }) => {
                let result = repair_range(target, replica, sequence, corrupt.clone()).await;
                if class == Class::Repair && result == Err(StorageError::NotReady) {
                    // Each further range would wait for the same unreachable member.
                    target.damage.add_range(replica, self.range.clone());
                    (0, self.range.end)
                } else {
                    (0, corrupt.end)
                }
            }
            Err(error @ StoreError::Failed(_)) => return Err(error),
            Err(_) => {
                target.corrupt_fragments.forget_offsets(replica, 0..u64::MAX);
                self.later_bands = None;
                (0, self.range.end)
            }
        };
        self.range.start = end.max(self.range.start + 1);
        if self.range.is_empty()
            && let Some((bands, start)) = &mut self.later_bands
            && *start < self.range.end
            && let Some(next_band) = bands.next()
        {
            (self.band, self.range.start) = (next_band, *start);
        }
        Ok(size)
    }
}
