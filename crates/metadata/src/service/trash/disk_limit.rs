//! Limits the trash by the free space of the metadata replicas' disks. See `journal/trash-evictions.md`.

use std::time::Duration;

use stripefs_layout::{BootTime, MIB};

use super::Leader;
use crate::namespace::trash::{ENTRY_BYTES, Resource, sum_accounts};

const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const FREE_SPACE_DIVISOR: u64 = 4;
/// The log alone varies by more than this. So a trash of this size stops no replica, and no eviction saves a replica with
/// less free space.
const NEGLIGIBLE_BYTES: u64 = 32 * MIB;
const NEGLIGIBLE_ENTRY_COUNT: u64 = NEGLIGIBLE_BYTES / ENTRY_BYTES;
/// Another program may take a disk's space only briefly. For this long, that only stops the trash's growth.
const SHRINK_DELAY: Duration = Duration::from_hours(1);

/// Returns how many entries the trash may have beside replicas with these `free_bytes`.
fn compute_entry_limit(free_bytes: impl Iterator<Item = u64>) -> Option<u64> {
    let min_free_bytes = free_bytes.filter(|&bytes| bytes >= NEGLIGIBLE_BYTES).min()?;
    Some((min_free_bytes / FREE_SPACE_DIVISOR / ENTRY_BYTES).max(NEGLIGIBLE_ENTRY_COUNT))
}

/// The time and the entry count of the last measurement that found the trash within its limit, or else of the first.
#[derive(Default)]
struct AcceptedSize(Option<(BootTime, u64)>);

impl AcceptedSize {
    /// Returns `limit`, raised so that a recent fall of the free space evicts nothing by itself.
    fn adjust_limit(&mut self, limit: Option<u64>, entry_count: u64, now: BootTime) -> Option<u64> {
        // A replica that misses a query must not make an excess count as accepted.
        if entry_count <= limit.unwrap_or(NEGLIGIBLE_ENTRY_COUNT) {
            self.0 = None;
        }
        let (time, accepted_count) = *self.0.get_or_insert((now, entry_count));
        let min_limit = if now - time < SHRINK_DELAY { accepted_count + NEGLIGIBLE_ENTRY_COUNT } else { 0 };
        limit.map(|limit| limit.max(min_limit))
    }
}

impl Leader {
    /// Runs until it is dropped.
    pub async fn maintain_trash_disk_limit(&self) {
        let mut accepted_size = AcceptedSize::default();
        loop {
            let read = || self.read_applied_state(|view| Ok(sum_accounts(view, &Resource::Entries)?));
            let entry_count = self.retry_until_success("trash disk limit", read).await;
            let is_negligible = entry_count <= NEGLIGIBLE_ENTRY_COUNT;
            // A replica that does not answer sets no limit, since it may have space again.
            let answers =
                if is_negligible { Vec::new() } else { self.controller.query_replica_free_bytes().await };
            let (limit, now) =
                (compute_entry_limit(answers.into_iter().flatten()), self.runtime.get_boot_time());
            *self.trash.disk_entry_limit.lock() = accepted_size.adjust_limit(limit, entry_count, now);
            self.runtime.sleep(QUERY_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fullest_replica_that_an_eviction_can_save_sets_the_limit() {
        let compute_limit_mib = |free_mib: &[u64]| {
            compute_entry_limit(free_mib.iter().map(|mib| mib * MIB)).map(|count| count * ENTRY_BYTES / MIB)
        };
        assert_eq!(compute_limit_mib(&[4000, 400, 8000]), Some(100));
        assert_eq!(compute_limit_mib(&[4000, 40, 8000]), Some(32));
        assert_eq!(compute_limit_mib(&[4000, 0, 8000]), Some(1000));
        assert_eq!(compute_limit_mib(&[0]), None);
    }

    #[test]
    fn a_lower_limit_stops_the_growth_at_once_and_shrinks_the_trash_after_the_delay() {
        let (mut size, start) = (AcceptedSize::default(), BootTime::default());
        let held_limit = 100_000 + NEGLIGIBLE_ENTRY_COUNT;
        assert_eq!(size.adjust_limit(Some(500_000), 100_000, start), Some(500_000));
        for entry_count in [100_000, held_limit, 200_000] {
            assert_eq!(size.adjust_limit(Some(20_000), entry_count, start), Some(held_limit));
        }
        assert_eq!(size.adjust_limit(Some(20_000), held_limit, start + SHRINK_DELAY), Some(20_000));
    }
}
