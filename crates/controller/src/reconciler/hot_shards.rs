//! Applies the slowdown budget to moving shards. Their destinations take the writes, as in a mirror phase.

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::record::{FileRecord, ShardRecord};
use stripefs_planning::hot_file::{HotFilePolicy, Round};
use stripefs_protocol::metadata::SlowdownBudget;

use super::Step;
use super::hot_file::Measurement;

/// Returns the moving shards that take writes, and whose origins could take them instead.
fn list_suspendable_shards<'a>(step: &Step<'a>) -> impl Iterator<Item = &'a ShardRecord> + use<'a> {
    let cluster = step.cluster;
    step.record.list_groups(false).flat_map(|group| &group.shards).filter(move |shard| {
        let origin = shard.get_origin().map(|origin| origin.target);
        !shard.is_degraded()
            && origin.is_some_and(|origin| {
                cluster.is_working(origin) && cluster.get_space(origin).has_free_space(0)
            })
    })
}

/// Returns the fragment bytes that one shard gets for each byte of the file.
fn compute_shard_share(record: &FileRecord) -> f64 {
    let shard_count: usize = record.list_groups(false).map(|group| group.shards.len()).sum();
    record.striping.geometry.map_or(0.0, |geometry| {
        geometry.get_fragment_count() as f64 / f64::from(geometry.data_count) / shard_count as f64
    })
}

pub(super) fn record_shard_round(
    step: &Step,
    policy: &mut HotFilePolicy,
    (previous, current): (&Measurement, &Measurement),
    budget: SlowdownBudget,
) {
    let (record, share) = (step.record, compute_shard_share(step.record));
    let list_primaries = || record.list_current_objects().map(|object| object.get_primary().id);
    // A round is empty unless both measurements cover every primary and destination.
    let build_round = |file_rate: Option<f64>, get_total_rate: &dyn Fn(_) -> Option<f64>| {
        let mut round = Round { file_rate: file_rate?, ..Round::default() };
        for destination in list_suspendable_shards(step).filter_map(ShardRecord::get_destination) {
            let rates = round.targets.entry(destination.target).or_default();
            rates.written += round.file_rate * share;
            rates.total = get_total_rate(destination.replica)?;
        }
        Some(round)
    };
    if !policy.has_baseline() {
        let earlier_rate = list_primaries().map(|id| Some(current.get(&id)?.recent_coded_rate as f64)).sum();
        policy.update_baselines(&build_round(earlier_rate, &|_| Some(0.0)).unwrap_or_default(), false);
    }
    let file_rate = list_primaries()
        .map(|id| current.get(&id)?.compute_rate(previous.get(&id)?, |counters| counters.coded_bytes))
        .sum();
    let get_total_rate =
        |id| current.get(&id)?.compute_rate(previous.get(&id)?, |counters| counters.target_bytes);
    let round = build_round(file_rate, &get_total_rate).unwrap_or_default();
    let is_suspended =
        policy.is_backed_off() && list_suspendable_shards(step).all(ShardRecord::is_move_suspended);
    policy.record_round(&round, !is_suspended, budget, step.now);
}

pub(super) fn plan_suspensions(step: &mut Step) {
    let shards = list_suspendable_shards(step).filter(|shard| !shard.is_move_suspended());
    step.changes.extend(shards.map(|shard| FileChange::Shards(ShardChange::SuspendMove(shard.id))));
}
