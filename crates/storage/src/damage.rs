//! The replicas of a target that are known to be damaged. Each stays listed until it is repaired or deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_engine::DamagedRanges;
use stripefs_flow::Backoff;
use stripefs_layout::ReplicaId;
use stripefs_protocol::history::Entry;
use stripefs_protocol::metadata::DamageState;
use stripefs_protocol::storage::StorageError;

use crate::scrub::repair_damage;
use crate::target::Target;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// While repairs fail, their interval doubles up to this.
const RETRY_BACKOFF: Backoff = Backoff::new(POLL_INTERVAL, Duration::from_secs(32));

#[derive(Default)]
struct State {
    pending: DamagedRanges,
    /// Those of `pending` that have damage for which no repair has failed with `DataLost`.
    repairable: BTreeSet<ReplicaId>,
    /// Has left `pending` in this state, and returns there if its repair fails.
    in_repair: Option<(ReplicaId, DamageState)>,
    has_checked_files: bool,
    /// Checked whole since their damage began. Damage that lasts must not repeat that.
    checked_replicas: BTreeSet<ReplicaId>,
    /// The end of each stored fragment that a sync could neither copy nor decode, by its shard and its first offset.
    lost_fragments: BTreeMap<(ReplicaId, u64), u64>,
}

#[derive(Default)]
pub(crate) struct DamageList(Mutex<State>);

impl DamageList {
    pub fn add_range(&self, replica: ReplicaId, range: Range<u64>) {
        let is_lost = self.is_in_lost_fragment(replica, &range);
        let mut state = self.0.lock();
        state.pending.add_range(replica, range);
        state.repairable.extend((!is_lost).then_some(replica));
    }

    /// Damage within `offsets` of the shard `replica` no longer counts as repairable.
    pub fn add_lost_fragment(&self, replica: ReplicaId, offsets: Range<u64>) {
        self.0.lock().lost_fragments.insert((replica, offsets.start), offsets.end);
    }

    pub fn is_in_lost_fragment(&self, replica: ReplicaId, range: &Range<u64>) -> bool {
        let state = self.0.lock();
        let fragment = state.lost_fragments.range((replica, 0)..=(replica, range.start)).next_back();
        fragment.is_some_and(|(_, &end)| range.end <= end)
    }

    /// No other member has an intact copy of `range`.
    pub fn add_lost_range(&self, replica: ReplicaId, range: Range<u64>) {
        self.0.lock().pending.add_range(replica, range);
    }

    /// Starts a check of the whole replica, because one corrupt block makes more of them likely.
    pub fn add_replica(&self, replica: ReplicaId) {
        let mut state = self.0.lock();
        if state.checked_replicas.insert(replica) {
            state.pending.add_range(replica, 0..u64::MAX);
            state.repairable.insert(replica);
        }
    }

    /// Returns whether any of `entries` is damaged.
    pub fn add_damaged_entries<'a>(
        &self,
        replica: ReplicaId,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> bool {
        let damaged = entries
            .into_iter()
            .filter(|entry| entry.mutation.get_data().is_some_and(|data| data.is_damaged()));
        let mut has_damage = false;
        for extent in damaged.filter_map(Entry::get_extent) {
            tracing::warn!(%replica, range = ?extent.range, "an uncommitted write does not match its checksum");
            self.add_range(replica, extent.range);
            has_damage = true;
        }
        has_damage
    }

    pub fn get_state(&self) -> DamageState {
        let state = self.0.lock();
        if !state.repairable.is_empty() || matches!(state.in_repair, Some((_, DamageState::Damaged))) {
            DamageState::Damaged
        } else if !state.pending.0.is_empty() || state.in_repair.is_some() {
            DamageState::Unrepairable
        } else if state.has_checked_files {
            DamageState::Clean
        } else {
            DamageState::Unchecked
        }
    }

    fn list_replicas(&self) -> BTreeMap<ReplicaId, DamageState> {
        let state = self.0.lock();
        let mut replicas =
            BTreeMap::from_iter(state.pending.0.keys().map(|&id| (id, DamageState::Unrepairable)));
        replicas.extend(state.in_repair);
        replicas.extend(state.repairable.iter().map(|&id| (id, DamageState::Damaged)));
        replicas
    }
}

/// Adds what the store has noticed, and returns all damaged replicas. The first call checks the files in any case.
pub(crate) async fn find_damaged_replicas(
    target: &Arc<Target>,
    checks_files: bool,
) -> Result<BTreeMap<ReplicaId, DamageState>, StorageError> {
    let owner = target.clone();
    // The store reports a range only once, so it is added even if this future is dropped.
    let result = target.read_store(move |store| {
        let checks_files = checks_files || !owner.damage.0.lock().has_checked_files;
        let ranges = store.find_damaged_ranges(checks_files)?;
        ranges.0.into_iter().for_each(|(replica, range)| owner.damage.add_range(replica, range));
        owner.damage.0.lock().has_checked_files = true;
        Ok(owner.damage.list_replicas())
    });
    result.await.map_err(|error| target.convert_error(error))
}

/// Finds files that do not open, at the start and then long before the scrub would reach them.
pub(crate) async fn run_file_checks(target: &Arc<Target>) {
    while find_damaged_replicas(target, true).await.is_ok() {
        target.node.runtime.sleep(target.node.options.scrub_interval).await;
    }
}

pub(crate) async fn run_repairs(target: &Arc<Target>) {
    let (runtime, damage, mut interval) = (&target.node.runtime, &target.damage.0, POLL_INTERVAL);
    loop {
        runtime.sleep(interval).await;
        let Ok(replicas) = find_damaged_replicas(target, false).await else { return };
        let mut has_progress = replicas.is_empty();
        for replica in replicas.into_keys() {
            let range = {
                let mut state = damage.lock();
                let is_repairable = state.repairable.remove(&replica);
                state.in_repair = Some((
                    replica,
                    if is_repairable { DamageState::Damaged } else { DamageState::Unrepairable },
                ));
                state.pending.0.remove(&replica)
            };
            repair_damage(target, replica, range.unwrap_or_default()).await;
            let mut state = damage.lock();
            state.in_repair = None;
            if !state.pending.0.contains_key(&replica) {
                has_progress = true;
                state.checked_replicas.remove(&replica);
                state.lost_fragments.retain(|&(shard, _), _| shard != replica);
            }
        }
        interval = if has_progress { POLL_INTERVAL } else { RETRY_BACKOFF.increase_delay(interval) };
    }
}
