//! Measures an object before a failover chooses the target of its replacement.
//!
//! The record of an unsealed file has no current size, and the primary may be the member that has failed. A replacement
//! that has taken writes keeps their space until the object is rebuilt, so a wrong choice cannot be undone for free.

use stripefs_controller_state::command::object::{MemberChoice, Reconfiguration};
use stripefs_controller_state::record::ObjectRecord;
use stripefs_layout::{BootTime, ObjectId};

use super::catch_up::build_size_query;
use super::space::{MEASUREMENT_LIFETIME, MEASUREMENT_TIMEOUT};
use super::{Event, Reconciler, Step};

/// The last size query to a surviving member.
#[derive(Clone, Copy)]
pub struct SurvivorQuery {
    start_time: BootTime,
    has_ended: bool,
}

/// Returns whether `plan` has a replacement that may not fit. No object exceeds what its members' targets store.
fn depends_on_size(step: &Step, object: &ObjectRecord, plan: &Reconfiguration) -> bool {
    let get_space = |target| step.cluster.get_space(target);
    let max_bytes = object.list_members().map(|member| get_space(member.target).usage.stored_bytes).max();
    let may_not_fit = |member: &MemberChoice| match *member {
        MemberChoice::Replacement(target) => !get_space(target).has_free_space(max_bytes.unwrap_or(0)),
        MemberChoice::Existing(_) => false,
    };
    !step.record.is_immutable() && plan.members.iter().any(may_not_fit)
}

/// Returns whether `plan` must wait for the size of `object`, and asks a member that it keeps.
pub(super) fn awaits_object_size(
    step: &mut Step,
    object: &ObjectRecord,
    plan: &Reconfiguration,
    query: &mut Option<SurvivorQuery>,
) -> bool {
    let survivor = object.list_members().find(|member| {
        step.cluster.is_complete(object, member) && plan.members.contains(&MemberChoice::Existing(member.id))
    });
    let Some(survivor) = survivor.filter(|_| depends_on_size(step, object, plan)) else { return false };
    query.take_if(|query| step.now - query.start_time >= MEASUREMENT_LIFETIME);
    let query = query.get_or_insert_with(|| {
        let (call, object) = (build_size_query(step.cluster.get_location(survivor)), object.id);
        step.call_storage(call.destination.address, call, move |result| Event::SurvivorSize {
            object,
            stored_bytes: result.ok().map(|status| status.stored_bytes),
        });
        SurvivorQuery { start_time: step.now, has_ended: false }
    });
    !query.has_ended && !step.is_due(query.start_time + MEASUREMENT_TIMEOUT)
}

impl Reconciler {
    /// `stored_bytes` is `None` if the query has failed.
    pub(super) fn handle_survivor_size(&mut self, object: ObjectId, stored_bytes: Option<u64>) {
        let Some(tracker) = self.objects.get_mut(&object) else { return };
        tracker.survivor_query.iter_mut().for_each(|query| query.has_ended = true);
        self.space.sizes.measured_bytes.extend(stored_bytes.map(|bytes| (object, bytes)));
    }
}
