//! Finds the followers that answer heartbeats but flush no entries, as with a hung disk.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::leadership::{count_matched_entries, get_lag};
use super::{Metrics, NodeId};

const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The entry count of each follower that lags, and since when it has had that count.
#[derive(Default)]
pub(super) struct StalledFollowers(BTreeMap<NodeId, (u64, Instant)>);

impl StalledFollowers {
    pub(super) fn record_progress(&mut self, metrics: &Metrics) {
        let purged_count = metrics.purged.map_or(0, |log_id| log_id.index + 1);
        let followers = metrics.membership_config.voter_ids().filter_map(|id| {
            // The count does not rise during the transfer of a snapshot.
            let count = count_matched_entries(metrics, id).filter(|count| *count >= purged_count)?;
            let previous = self.0.get(&id).copied().filter(|(previous_count, _)| *previous_count == count);
            (id != metrics.id && get_lag(metrics, id) > 0)
                .then(|| (id, previous.unwrap_or((count, Instant::now()))))
        });
        self.0 = followers.collect();
    }

    pub(super) fn is_stalled(&self, id: NodeId) -> bool {
        self.0.get(&id).is_some_and(|(_, time)| time.elapsed() >= STALL_TIMEOUT)
    }
}
