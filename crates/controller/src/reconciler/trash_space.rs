//! Asks the trash for the space that a file's work lacks.

use stripefs_controller_state::record::{FileRecord, MigrationIntent, MigrationKind, RepackCause};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::moves::plan_moves;
use stripefs_planning::object_sizes::ObjectSizes;
use stripefs_planning::recode::plan_recode;
use stripefs_planning::restripe::plan_restripe;
use stripefs_planning::space::Reservations;

use super::{Action, Reconciler, Step};

fn is_optional_repack(cause: RepackCause) -> bool {
    matches!(cause, RepackCause::Age | RepackCause::Garbage)
}

/// Returns whether nobody has requested the work, and no file's redundancy depends on it.
fn is_optional(intent: &MigrationIntent) -> bool {
    match intent.kind {
        MigrationKind::Repack { cause, .. } => is_optional_repack(cause),
        MigrationKind::Rebalance(_) | MigrationKind::Return(_) => true,
        _ => false,
    }
}

/// Each of these returns whether work without a plan should wait, because an eviction from the trash may give it one.
impl Reconciler {
    fn awaits_trash(
        &self,
        step: &mut Step,
        create_plan: impl Fn(&ClusterMap, &FileRecord, &ObjectSizes) -> Option<Reservations>
        + Send
        + Sync
        + 'static,
    ) -> bool {
        let is_waiting = step.cluster.may_evict_trash_for(step.file, false);
        if is_waiting {
            let (record, sizes) = (step.record.clone(), self.space.sizes.clone());
            let create_plan = move |cluster: &ClusterMap| create_plan(cluster, &record, &sizes);
            step.actions.push(Action::RequestTrashSpace(Box::new(create_plan)));
        }
        is_waiting
    }

    pub(super) fn awaits_trash_for_moves(
        &self,
        step: &mut Step,
        intent: &MigrationIntent,
        seed: u64,
    ) -> bool {
        let intent = intent.clone();
        !is_optional(&intent)
            && self.awaits_trash(step, move |cluster, record, sizes| {
                let plan = plan_moves(cluster, record, &intent, sizes, seed, &[]);
                let mut reservations = Reservations::default();
                plan.moves.iter().for_each(|planned| sizes.reserve_move(&mut reservations, record, planned));
                for planned in &plan.shard_moves {
                    sizes.reserve_shard_move(&mut reservations, record, planned);
                }
                plan.blocked_targets.is_empty().then_some(reservations)
            })
    }

    pub(super) fn awaits_trash_for_restripe(
        &self,
        step: &mut Step,
        intent: &MigrationIntent,
        seed: u64,
    ) -> bool {
        let (intent, file_sizes) = (intent.clone(), self.estimate_sizes(step.record));
        let min_copies = step.options.min_copies;
        !is_optional(&intent)
            && self.awaits_trash(step, move |cluster, record, sizes| {
                let result = plan_restripe(cluster, (record, sizes), &intent, file_sizes, min_copies, seed);
                result.ok().map(|(_, plan)| plan.reservations)
            })
    }

    pub(super) fn awaits_trash_for_recode(&self, step: &mut Step, cause: RepackCause, seed: u64) -> bool {
        let size = self.estimate_sizes(step.record).0;
        !is_optional_repack(cause)
            && self.awaits_trash(step, move |cluster, record, sizes| {
                plan_recode(cluster, (record, sizes), cause, size, seed).ok().map(|plan| plan.reservations)
            })
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::Placement;

    use super::*;

    #[test]
    fn only_required_work_asks_for_the_trash() {
        let repack = |cause| MigrationKind::Repack { cause, placement: Placement::default() };
        for (kind, is_expected_optional) in [
            (repack(RepackCause::Age), true),
            (repack(RepackCause::Garbage), true),
            (MigrationKind::Rebalance(Vec::new()), true),
            (repack(RepackCause::Repair), false),
            (MigrationKind::Migrate(Placement::default()), false),
        ] {
            assert_eq!(is_optional(&MigrationIntent::new(kind, None)), is_expected_optional);
        }
    }
}
