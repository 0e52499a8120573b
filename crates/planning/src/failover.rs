//! Chooses an object's next write set after a failure, a restart or a return.

use stripefs_controller_state::command::object::{MemberChoice, Reconfiguration};
use stripefs_controller_state::record::{FileRecord, ObjectHealth, ObjectRecord, Replica, WriteSet};
use stripefs_layout::{Epoch, ReplicaId, TargetId};

use super::placement::{Candidates, Load};
use crate::cluster::{ClusterMap, LINK_FAILURE_TTL_TICKS, SpaceDefect};
use crate::trust::may_lack_history;

/// When writes would otherwise wait, a failed link is tried again after this many ticks.
const LINK_RETRY_TICKS: u64 = 20;

/// What was reported about an object in its current epoch, beyond what heartbeats show.
#[derive(Clone, Debug, Default)]
pub struct ObjectFailures {
    /// Must leave the write set, and may return.
    pub unreachable: Vec<ReplicaId>,
    /// Must leave for good.
    pub missing: Vec<ReplicaId>,
    /// On rolled-back disks, but they have shown that they have every acknowledged write.
    pub proven_replicas: Vec<ReplicaId>,
    /// Full or corrupt: leave for good if another target can take them.
    pub full_or_corrupt_replicas: Vec<ReplicaId>,
    /// The primary's pool is at its limit: members there leave for good if another pool can take them.
    pub needs_other_pool: bool,
    /// Somebody cannot reach the primary, although its server is alive.
    pub needs_other_primary: bool,
    /// The primary stays although its server is slow, because its clients have just followed it there.
    pub keeps_slow_primary: bool,
    pub needs_epoch: bool,
    /// A client has failed to reach the primary.
    pub has_waiting_client: bool,
    /// The read-only write sets that need no fence; see [`list_ended_epochs`].
    pub ended_epochs: Vec<Epoch>,
    /// The space that a replica of the object needs.
    pub stored_bytes: u64,
}

pub struct FailoverPlanner<'a> {
    pub cluster: &'a ClusterMap,
    pub record: &'a FileRecord,
    pub min_copies: u8,
    pub seed: u64,
    /// Computed on first use, and shared by the file's objects so that replacements spread.
    pub load: Option<Load>,
}

/// The copies of the next write set while they are being chosen.
#[derive(Clone)]
struct Draft<'a> {
    object: &'a ObjectRecord,
    failures: &'a ObjectFailures,
    kept: Vec<&'a Replica>,
    replacements: Vec<TargetId>,
    abandoned: Vec<ReplicaId>,
    includes_slow_targets: bool,
}

impl Draft<'_> {
    fn list_targets(&self) -> Vec<TargetId> {
        self.kept.iter().map(|replica| replica.target).chain(self.replacements.iter().copied()).collect()
    }

    fn count_copies(&self) -> usize {
        self.kept.len() + self.replacements.len()
    }

    fn is_kept(&self, id: ReplicaId) -> bool {
        self.kept.iter().any(|replica| replica.id == id)
    }
}

/// Returns whether a server that `object` needs refuses its epoch, because it has registered since.
pub fn is_epoch_stale(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    let priors = object.prior_write_sets.iter().filter(|_| !object.is_activated);
    let mut replicas =
        priors.chain([&object.write_set]).flat_map(|write_set| object.list_replicas(write_set));
    replicas.any(|replica| cluster.get_registration(replica.target) > object.get_epoch())
}

/// Returns the write sets that the next epoch must fence.
pub fn list_unfenced_write_sets<'a>(
    cluster: &'a ClusterMap,
    object: &'a ObjectRecord,
) -> impl Iterator<Item = &'a WriteSet> {
    object.prior_write_sets.iter().chain([&object.write_set]).filter(|write_set| {
        let targets = object.list_replicas(write_set).map(|member| member.target);
        write_set
            .needs_fence(targets.map(|id| (&cluster.get_target(id).record, &cluster.get_server(id).record)))
    })
}

/// Returns the epochs of the read-only write sets whose disks have all stopped serving. Such a disk answers no fence. As
/// after its loss, the saved history has the tail that reads have seen.
pub fn list_ended_epochs(cluster: &ClusterMap, object: &ObjectRecord) -> Vec<Epoch> {
    let has_ended = |write_set: &&WriteSet| {
        write_set.is_read_only()
            && object.list_replicas(write_set).all(|member| cluster.has_stopped_serving(member.target))
    };
    list_unfenced_write_sets(cluster, object).filter(has_ended).map(|write_set| write_set.epoch).collect()
}

/// Returns whether no epoch can be activated, because each disk of a write set is lost, or was found to lack its history.
pub fn is_object_lost(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    list_unfenced_write_sets(cluster, object).any(|write_set| {
        object.list_replicas(write_set).all(|member| {
            cluster.is_lost(member.target)
                || (object.is_lost() && may_lack_history(cluster, object, write_set, member))
        })
    })
}

/// Returns whether a read-only write set has lost all members. It committed nothing, so new replicas can take the
/// history from an abandoned one, such as a replica whose disk failed and returned.
fn is_write_set_lost(cluster: &ClusterMap, object: &ObjectRecord, failures: &ObjectFailures) -> bool {
    let is_lost = |member: &Replica| cluster.is_lost(member.target) || failures.missing.contains(&member.id);
    object.write_set.is_read_only() && object.list_members().all(is_lost)
}

impl FailoverPlanner<'_> {
    /// Returns `None` if the write set is right, or no better one could be activated.
    pub fn plan_reconfiguration(
        &mut self,
        object: &ObjectRecord,
        failures: &ObjectFailures,
    ) -> Option<Reconfiguration> {
        let cluster = self.cluster;
        let can_activate = list_unfenced_write_sets(cluster, object).all(|write_set| {
            failures.ended_epochs.contains(&write_set.epoch)
                || object.list_replicas(write_set).any(|replica| {
                    cluster.is_reachable(replica.target)
                        && (cluster.is_reliable(replica.target, write_set.epoch)
                            || failures.proven_replicas.contains(&replica.id))
                        && (write_set.is_read_only() || !failures.missing.contains(&replica.id))
                })
        });
        if !can_activate {
            return None;
        }
        // A slow disk is better than writes that wait for a failure domain, or reads that wait for a copy.
        let has_slow_source = object.list_copies().any(|replica| {
            cluster.is_working(replica.target)
                && !cluster.is_available(replica.target)
                && cluster.is_complete(object, replica)
        });
        let min_copies = usize::from(self.get_min_copy_count(object));
        let mut draft = self
            .create_draft(object, failures, false)
            .filter(|draft| draft.count_copies() >= min_copies)
            .filter(|draft| !has_slow_source || self.has_whole_history(draft))
            .or_else(|| self.create_draft(object, failures, true))?;
        let is_read_only = draft.count_copies() < min_copies;
        if is_read_only && !self.can_serve_reads(&draft) {
            return None;
        }
        if draft.replacements.is_empty() || !draft.kept.is_empty() {
            self.choose_primary(&mut draft)?;
        }
        let plan = self.finish_plan(draft, is_read_only);
        let current_members = object.write_set.members.iter().map(|&id| MemberChoice::Existing(id));
        let has_changed = !plan.members.iter().copied().eq(current_members)
            || is_read_only != object.write_set.is_read_only()
            || !plan.promoted.is_empty()
            || object.list_destinations().any(|destination| plan.abandoned.contains(&destination.id));
        (has_changed || failures.needs_epoch || is_epoch_stale(cluster, object)).then_some(plan)
    }

    /// A frozen object takes no data, and may have fewer copies than the file's new code needs.
    fn get_min_copy_count(&self, object: &ObjectRecord) -> u8 {
        if object.freeze.is_some() {
            self.min_copies
        } else {
            self.record.get_min_copy_count(self.min_copies)
        }
    }

    /// Returns `None` if no member of the current write set is usable.
    fn create_draft<'a>(
        &mut self,
        object: &'a ObjectRecord,
        failures: &'a ObjectFailures,
        includes_slow_targets: bool,
    ) -> Option<Draft<'a>> {
        let (kept, replacements, abandoned) = (Vec::new(), Vec::new(), failures.missing.clone());
        let mut draft = Draft { object, failures, kept, replacements, abandoned, includes_slow_targets };
        draft.kept = object.list_copies().filter(|replica| self.is_usable(&draft, replica)).collect();
        self.promote_destinations(&mut draft);
        self.drop_surplus_copies(&mut draft);
        // A surviving member makes it likely that the next epoch can fence this one, even if this one is
        // never activated.
        let has_survivor = draft.kept.iter().any(|replica| object.is_member(replica.id));
        if !has_survivor && !object.write_set.is_read_only() {
            return None;
        }
        self.fill_write_set(&mut draft, self.record.get_object_copy_count(object), false);
        self.fill_write_set(&mut draft, self.get_min_copy_count(object), true);
        self.replace_unusable_member(&mut draft);
        self.restore_standbys(&mut draft);
        Some(draft)
    }

    fn is_usable(&self, draft: &Draft, replica: &Replica) -> bool {
        let (cluster, failures) = (self.cluster, draft.failures);
        let may_be_slow = draft.includes_slow_targets
            || (failures.keeps_slow_primary && replica.id == draft.object.get_primary().id);
        !replica.is_abandoned()
            && (cluster.is_available(replica.target) || (may_be_slow && cluster.is_working(replica.target)))
            && !failures.unreachable.contains(&replica.id)
            && !failures.missing.contains(&replica.id)
    }

    fn has_whole_history(&self, draft: &Draft) -> bool {
        draft.kept.iter().any(|replica| self.is_complete(draft, replica))
    }

    fn is_complete(&self, draft: &Draft, replica: &Replica) -> bool {
        self.cluster.is_complete(draft.object, replica)
            || draft.failures.proven_replicas.contains(&replica.id)
    }

    /// Returns whether a read-only `draft` is useful. Later epochs must fence it, so a copy that is still catching up
    /// does not take over from a complete one that may return, and a partial copy does so only for a waiting client.
    fn can_serve_reads(&self, draft: &Draft) -> bool {
        let object = draft.object;
        let has_ended = draft.failures.ended_epochs.contains(&object.get_epoch())
            || (object.write_set.is_read_only()
                && object.list_members().all(|member| self.cluster.is_lost(member.target)));
        // A copy that was rebuilt from a damaged one never becomes complete.
        let may_be_partial = !object
            .replicas
            .iter()
            .any(|replica| replica.is_complete && !self.cluster.is_lost(replica.target))
            || (object.damage.health == ObjectHealth::Partial && draft.failures.has_waiting_client);
        self.has_whole_history(draft)
            || (may_be_partial && draft.kept.iter().any(|replica| object.is_member(replica.id)))
            || (has_ended && draft.kept.iter().any(|replica| !replica.is_replacement))
    }

    /// Returns whether `target` can be in one write set with `peers`.
    fn is_compatible(&self, target: TargetId, peers: &[TargetId], link_memory_ticks: u64) -> bool {
        peers.iter().all(|&peer| {
            self.cluster.get_domain(peer) != self.cluster.get_domain(target)
                && !self.cluster.has_link_failed(peer, target, link_memory_ticks)
        })
    }

    /// Lets a migration destination take over from its failed source.
    fn promote_destinations(&self, draft: &mut Draft) {
        for destination in draft.object.list_destinations() {
            if let Some(source) = destination.get_source().filter(|&source| !draft.is_kept(source))
                && self.is_usable(draft, destination)
                && self.is_compatible(destination.target, &draft.list_targets(), LINK_FAILURE_TTL_TICKS)
            {
                draft.kept.push(destination);
                draft.abandoned.push(source);
            }
        }
    }

    /// Follows a lower copy count. The dropped replicas stay as sources until the others are complete.
    fn drop_surplus_copies(&self, draft: &mut Draft) {
        let (object, copy_count) = (draft.object, self.record.get_object_copy_count(draft.object).into());
        if draft.kept.len() > copy_count {
            draft.kept.sort_by_key(|replica| {
                let is_leaving = replica.is_leaving() || self.cluster.is_draining(replica.target);
                (!self.cluster.is_complete(object, replica), !object.is_member(replica.id), is_leaving)
            });
            draft.abandoned.extend(draft.kept.drain(copy_count..).map(|replica| replica.id));
        }
    }

    /// Adds standbys, and then new replicas, until the draft has `copy_count` copies.
    fn fill_write_set(&mut self, draft: &mut Draft, copy_count: u8, is_last_resort: bool) {
        let link_memory_ticks = if is_last_resort { LINK_RETRY_TICKS } else { LINK_FAILURE_TTL_TICKS };
        let required_bytes = if is_last_resort { 0 } else { draft.failures.stored_bytes };
        while draft.count_copies() < copy_count.into() {
            let peers = draft.list_targets();
            let standbys = draft.object.list_standbys().filter(|standby| {
                self.is_usable(draft, standby)
                    && (is_last_resort || !self.cluster.is_suspect(self.cluster.get_server(standby.target)))
                    && self.is_compatible(standby.target, &peers, link_memory_ticks)
            });
            if let Some(standby) = standbys.min_by_key(|standby| standby.is_replacement) {
                draft.kept.push(standby);
            } else if let Some(target) =
                self.choose_replacement(draft, &peers, required_bytes, is_last_resort, |_| true)
            {
                draft.replacements.push(target);
            } else {
                return;
            }
        }
    }

    fn choose_replacement(
        &mut self,
        draft: &Draft,
        peers: &[TargetId],
        required_bytes: u64,
        is_last_resort: bool,
        is_allowed: impl Fn(TargetId) -> bool,
    ) -> Option<TargetId> {
        let Draft { object, failures, .. } = draft;
        let cluster = self.cluster;
        let link_memory_ticks = if is_last_resort { LINK_RETRY_TICKS } else { LINK_FAILURE_TTL_TICKS };
        let mut load = self.load.take().unwrap_or_else(|| Load::from_objects(cluster, &self.record.objects));
        let get_penalty = |target| {
            let list_residents = || object.replicas.iter().filter(move |replica| replica.target == target);
            let is_excluded = list_residents().any(|replica| {
                failures.unreachable.contains(&replica.id)
                    || failures.full_or_corrupt_replicas.contains(&replica.id)
            });
            let is_excluded =
                is_excluded || !is_allowed(target) || !load.has_free_space(cluster, target, required_bytes);
            let displaces_destination = object
                .list_destinations()
                .any(|destination| cluster.get_domain(destination.target) == cluster.get_domain(target));
            let takes_headroom =
                cluster.pools.len() > 1 && !load.has_spare_bytes(cluster, target, required_bytes);
            // An object that fits nowhere goes where the least must move away.
            let space = cluster.get_space(target);
            let missing_sizes = [space.get_unreserved_bytes(), space.usage.available_bytes]
                .map(|free_bytes| failures.stored_bytes.saturating_sub(free_bytes));
            let penalty = (
                missing_sizes,
                list_residents().count(),
                displaces_destination,
                takes_headroom,
                load.get_counts(cluster, target),
            );
            (!is_excluded
                && (!peers.is_empty() || is_write_set_lost(cluster, object, failures))
                && self.is_compatible(target, peers, link_memory_ticks))
            .then_some(penalty)
        };
        let target = self.record.list_placements().iter().find_map(|placement| {
            Candidates::new(cluster, placement, required_bytes, is_last_resort)
                .include_slow_targets(draft.includes_slow_targets)
                .choose_target(peers, self.seed, get_penalty)
        });
        if let Some(target) = target {
            load.add_target(cluster, target);
            load.reserve_space(target, failures.stored_bytes);
        }
        self.load = Some(load);
        target
    }

    /// Replaces one member at a time, so that the write set keeps a survivor. The last complete member stays however
    /// full its target is, because only it can serve reads.
    fn replace_unusable_member(&mut self, draft: &mut Draft) {
        let (cluster, object, failures) = (self.cluster, draft.object, draft.failures);
        let complete_count = draft.kept.iter().filter(|replica| cluster.is_complete(object, replica)).count();
        let is_over_limit = |replica: &Replica| {
            failures.needs_other_pool && cluster.get_pool(replica.target).space.is_at_limit()
        };
        let Some(index) = draft.kept.iter().rposition(|replica| {
            (failures.full_or_corrupt_replicas.contains(&replica.id) || is_over_limit(replica))
                && (complete_count > 1
                    || !cluster.is_complete(object, replica)
                    || cluster.has_defect(SpaceDefect::ReplaceLastCompleteMember))
        }) else {
            return;
        };
        let unusable = draft.kept.remove(index);
        let has_survivor = draft.kept.iter().any(|replica| object.is_member(replica.id));
        let peers = draft.list_targets();
        let is_allowed = |target| {
            !cluster.get_pool(target).space.is_at_limit()
                || (cluster.is_same_pool(target, unusable.target) && !is_over_limit(unusable))
        };
        // Writes fail beside a full member, so a draining server, a link that failed earlier and then a slow disk are
        // last resorts. A target without space for the whole object is none: the parts would block each other's repair.
        let attempts = [false, true].into_iter().filter(|_| has_survivor);
        let mut find_target = |draft: &Draft| {
            attempts.clone().find_map(|is_last_resort| {
                self.choose_replacement(draft, &peers, failures.stored_bytes, is_last_resort, is_allowed)
            })
        };
        let target = find_target(draft)
            .or_else(|| find_target(&Draft { includes_slow_targets: true, ..draft.clone() }));
        match target {
            Some(target) => {
                draft.replacements.push(target);
                draft.abandoned.push(unusable.id);
            }
            None => draft.kept.insert(index, unusable),
        }
    }

    /// Gives a standby that has returned its position back from a replacement that is still incomplete.
    fn restore_standbys(&self, draft: &mut Draft) {
        let object = draft.object;
        for standby in object.list_standbys().filter(|standby| object.is_activated && !standby.is_replacement)
        {
            let Some(index) = draft.kept.iter().rposition(|replica| replica.is_replacement) else { return };
            let mut peers = draft.list_targets();
            peers.remove(index);
            let mut others = draft.kept.iter().filter(|replica| replica.id != draft.kept[index].id);
            if others.any(|replica| object.is_member(replica.id))
                && self.is_usable(draft, standby)
                && self.cluster.is_stable(standby.target)
                && !self.cluster.is_draining(standby.target)
                && !self.cluster.must_postpone_return(standby.target, &draft.list_targets())
                && self.is_compatible(standby.target, &peers, LINK_FAILURE_TTL_TICKS)
            {
                draft.kept[index] = standby;
            }
        }
    }

    /// Moves the replica that lacks the least data to the front. The current primary wins a tie.
    fn choose_primary(&self, draft: &mut Draft) -> Option<()> {
        let object = draft.object;
        let (index, _) = draft.kept.iter().enumerate().min_by_key(|(_, replica)| {
            let is_primary = replica.id == object.get_primary().id;
            let is_complete = self.is_complete(draft, replica);
            (!is_complete, replica.is_replacement, is_primary == draft.failures.needs_other_primary)
        })?;
        draft.kept[..=index].rotate_right(1);
        Some(())
    }

    /// Keeps the destinations that are healthy and whose swap would still leave distinct failure domains.
    fn finish_plan(&self, mut draft: Draft, is_read_only: bool) -> Reconfiguration {
        let object = draft.object;
        let mut members: Vec<_> =
            draft.kept.iter().map(|replica| MemberChoice::Existing(replica.id)).collect();
        members.extend(draft.replacements.iter().map(|&target| MemberChoice::Replacement(target)));
        let staying = draft.kept.iter().filter(|replica| object.find_destination(replica.id).is_none());
        let mut peers: Vec<_> =
            staying.map(|replica| replica.target).chain(draft.replacements.clone()).collect();
        let mut promoted = Vec::new();
        let mut mirrors = Vec::new();
        for destination in object.list_destinations() {
            if draft.is_kept(destination.id) {
                promoted.push(destination.id);
            } else if !is_read_only
                && destination.get_source().is_some_and(|source| draft.is_kept(source))
                && self.is_usable(&draft, destination)
                && !draft.failures.full_or_corrupt_replicas.contains(&destination.id)
                && !self.cluster.is_draining(destination.target)
                && self.is_compatible(destination.target, &peers, 0)
            {
                peers.push(destination.target);
                mirrors.push(destination.id);
            } else {
                draft.abandoned.push(destination.id);
            }
        }
        let mirrors = object.write_set.members.iter().filter(|member| mirrors.contains(member));
        members.extend(mirrors.map(|&id| MemberChoice::Existing(id)));
        Reconfiguration { members, is_read_only, promoted, abandoned: draft.abandoned }
    }
}
