//! Limits the trash by the free space of the metadata replicas' disks. See `journal/trash-evictions.md`.

use std::time::Duration;

use stripefs_layout::MIB;

use super::Leader;
use crate::namespace::trash::{ENTRY_BYTES, Resource, sum_accounts};

const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const FREE_SPACE_DIVISOR: u64 = 4;
/// The log alone varies by more than this. So a trash of this size stops no replica, and no eviction saves a replica with
/// less free space.
const NEGLIGIBLE_BYTES: u64 = 32 * MIB;

/// Returns how many entries the trash may have beside replicas with these `free_bytes`.
fn compute_entry_limit(free_bytes: impl Iterator<Item = u64>) -> Option<u64> {
    let min_free_bytes = free_bytes.filter(|&bytes| bytes >= NEGLIGIBLE_BYTES).min()?;
    Some((min_free_bytes / FREE_SPACE_DIVISOR).max(NEGLIGIBLE_BYTES) / ENTRY_BYTES)
}

impl Leader {
    /// Runs until it is dropped.
    pub async fn maintain_trash_disk_limit(&self) {
        loop {
            let read = || self.read_applied_state(|view| Ok(sum_accounts(view, &Resource::Entries)?));
            let entry_count = self.retry_until_success("trash disk limit", read).await;
            let is_negligible = entry_count <= NEGLIGIBLE_BYTES / ENTRY_BYTES;
            // A replica that does not answer sets no limit, since it may have space again.
            let answers =
                if is_negligible { Vec::new() } else { self.controller.query_replica_free_bytes().await };
            *self.trash.disk_entry_limit.lock() = compute_entry_limit(answers.into_iter().flatten());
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
}
