//! Applies a target's [budgets](crate::space::TargetBudgets) to the writes of its primaries.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stripefs_layout::{DEFAULT_COPY_COUNT, ReplicaId, intersect_ranges, subtract_ranges};
use stripefs_protocol::coding::ReferenceSlice;
use stripefs_protocol::history::Data;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::Member;
use stripefs_protocol::storage::{Operation, StorageError};
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;
use stripefs_replication::MutationRequest;

use crate::backing::complete_map;
use crate::driver::Driver;
use crate::target::Target;

const MAPPED_RANGES_PER_PAGE: usize = 256;
/// Twice what the rows of a punch take in the index.
const MIN_FREED_BYTES: u64 = 512;
/// A write does not need its object's backing, so it counts as an overwrite if that is not mapped in this time.
const BACKING_MAP_TIMEOUT: Duration = Duration::from_millis(250);
/// A client that is refused after this time tries again.
const MAX_BUDGET_WAIT: Duration = Duration::from_millis(750);

/// How a write changes the stored bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SpaceEffect {
    /// It frees as many as it takes.
    Replacement,
    /// It overwrites a part of a codeword, or replaces one by a narrower code or by whole copies.
    Expansion,
    Growth,
}

/// A write whose admission depends on what it replaces. The index is read only for these, so that costs nothing while
/// the pools have space.
pub(crate) struct WriteCheck {
    target: Arc<Target>,
    replica: ReplicaId,
    /// `None` for an append.
    range: Option<Range<u64>>,
    length: u64,
    growth_bytes: u64,
    /// Those that store a copy of the data.
    members: Vec<Member>,
    /// 1 for inline data.
    data_count: u8,
    has_groups: bool,
}

/// A budget is in bytes of data that has at least the default count of whole copies. A code stores less for each byte.
fn compute_coded_charge(length: u64, data_count: u8, fragment_count: usize) -> u64 {
    let copied_count = u64::from(data_count.max(1)) * u64::from(DEFAULT_COPY_COUNT);
    (length * fragment_count as u64).div_ceil(copied_count).min(length)
}

impl Driver {
    /// Applies what the server knows about full targets to this primary.
    pub fn apply_full_targets(&mut self) {
        let full_targets = &self.target.node.full_targets;
        self.replica.mark_full_members(|target| full_targets.contains(target));
    }

    /// Charges the data of `operation`. Returns `None` if it is admitted.
    pub fn charge_operation(&self, operation: &Operation) -> Option<WriteCheck> {
        let members = &self.replica.get_state().write_set[..];
        let (offset, length, data_count, members) = match operation {
            Operation::Write { offset, data } | Operation::WriteBack { offset, data, .. } => {
                (Some(*offset), data.get_length(), 1, members)
            }
            Operation::Append { data, .. } => (None, data.get_length(), 1, members),
            Operation::WriteReference { offset, slice, .. } => {
                (Some(*offset), slice.get_length(), slice.reference.data_count, &[][..])
            }
            Operation::Punch { range } if !self.target.node.full_targets.charge_punch(members) => {
                (Some(range.start), range.end.saturating_sub(range.start), 1, members)
            }
            // An overflow completes an append that was charged already.
            _ => return None,
        };
        let growth_bytes = match operation {
            Operation::WriteReference { slice, .. } => {
                compute_coded_charge(length, data_count, slice.reference.fragments.len())
            }
            _ => length,
        };
        let is_punch = matches!(operation, Operation::Punch { .. });
        (is_punch || !self.target.budgets.charge_growth(growth_bytes, members)).then(|| WriteCheck {
            growth_bytes,
            target: self.target.clone(),
            replica: self.id,
            range: offset.map(|offset| offset..offset + length),
            length,
            members: members.to_vec(),
            data_count,
            has_groups: !self.groups.is_empty(),
        })
    }

    fn report_expansion(&mut self) {
        if self.conditions.now >= self.next_expansion_report {
            self.next_expansion_report = self.conditions.now + HEARTBEAT_INTERVAL;
            let state = self.replica.get_state();
            self.target.node.problems.add_report(state.identity, state.activated_epoch, Problem::Expansion);
        }
    }
}

impl WriteCheck {
    /// Marks `mutation`, for which this check was created, if it must wait for space or be refused.
    pub async fn mark_mutation(self, mutation: &mut MutationRequest) {
        match &mutation.operation {
            Operation::Punch { range } => {
                mutation.exceeds_punch_allowance = !self.frees_space(range.clone()).await
            }
            _ => mutation.exceeds_budget = !self.admit_write().await,
        }
    }

    /// Returns whether a punch of `range` frees more than its index rows take.
    async fn frees_space(&self, mut range: Range<u64>) -> bool {
        let (replica, mut freed_bytes) = (self.replica, 0);
        while !range.is_empty() && freed_bytes < MIN_FREED_BYTES {
            let requested = range.clone();
            let page = self
                .target
                .read_store(move |store| store.map_range(replica, requested, MAPPED_RANGES_PER_PAGE));
            let Ok((runs, end)) = page.await else { return false };
            let parts =
                runs.iter().filter(|run| !run.is_tombstone).map(|run| intersect_ranges(&run.range, &range));
            freed_bytes += parts.map(|part| part.end.saturating_sub(part.start)).sum::<u64>();
            range.start = end;
        }
        freed_bytes >= MIN_FREED_BYTES
    }

    /// Returns false if the write must be refused. An overwrite never is, since a repack returns what it adds.
    async fn admit_write(self) -> bool {
        let (budgets, runtime) = (&self.target.budgets, &self.target.node.runtime);
        let effect = match self.range.clone() {
            Some(range) => self.find_effect(range).await.unwrap_or(SpaceEffect::Growth),
            None => SpaceEffect::Growth,
        };
        if effect == SpaceEffect::Growth {
            let wait = budgets.wait_for_growth(self.growth_bytes, &self.members);
            return runtime.run_with_timeout(MAX_BUDGET_WAIT, wait).await.unwrap_or(false);
        } else if effect == SpaceEffect::Expansion {
            self.target.run_action(self.replica, None, |driver| driver.map_or((), Driver::report_expansion));
            if !budgets.charge_expansion(self.length) {
                runtime.sleep(HEARTBEAT_INTERVAL).await;
            }
        }
        true
    }

    async fn find_effect(&self, mut range: Range<u64>) -> Result<SpaceEffect, StorageError> {
        let (target, replica, mut effect) = (&self.target, self.replica, SpaceEffect::Replacement);
        while !range.is_empty() {
            let requested = range.clone();
            let page = target.read_store(move |store| {
                let backed_range = store.get_replica_info(replica)?.attributes.backed_range;
                Ok((backed_range, store.map_range(replica, requested, MAPPED_RANGES_PER_PAGE)?))
            });
            let (backed_range, (runs, end)) = page.await.map_err(|error| target.convert_error(error))?;
            let mut mapped = range.start..end.min(range.end);
            let is_expanded = |slice: &ReferenceSlice| {
                self.data_count < slice.reference.data_count
                    || slice.get_length() < slice.reference.length.into()
            };
            let run_ranges = runs.iter().map(|run| run.range.clone()).collect();
            let is_unfilled =
                !subtract_ranges(intersect_ranges(&mapped, &backed_range), run_ranges).is_empty();
            if runs.iter().flat_map(|run| &run.reference).any(is_expanded)
                || (is_unfilled && self.has_groups && self.data_count == 1)
            {
                effect = SpaceEffect::Expansion;
            }
            let map = complete_map(target, replica, mapped.clone(), runs, backed_range);
            if let Ok(Ok(map)) = target.node.runtime.run_with_timeout(BACKING_MAP_TIMEOUT, map).await {
                mapped.end = map.end;
                if mapped.is_empty() || !subtract_ranges(mapped.clone(), map.data_ranges).is_empty() {
                    return Ok(SpaceEffect::Growth);
                }
            }
            range.start = mapped.end;
        }
        Ok(effect)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coded_write_is_charged_like_two_copies_of_the_same_stored_size() {
        let charges = [(4, 5), (2, 4), (1, 3)].map(|(data, total)| compute_coded_charge(800, data, total));
        assert_eq!(charges, [500, 800, 800]);
    }
}
