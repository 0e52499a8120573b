//! The calls that a predecessor has left unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;

use futures::FutureExt;
use futures::future::BoxFuture;
use stripefs_handover::{Record, Store};
use stripefs_layout::{BootTime, ClientId, FileId};

use crate::journal::{Hold, Journal, RecoveredFile, RecoveredMutation, Steps};
use crate::records::{ChangeRecord, MutationKind, MutationRecord};

/// The calls that have not been repeated, by their ID. Dropping it deletes their records.
#[derive(Default)]
pub struct RecoveredCalls(BTreeMap<u64, Steps>);

/// What a client must do so that no recovered call takes effect later, or stays applied in part.
#[derive(Default)]
pub struct CancellationPlan {
    /// Those under whose IDs metadata changes were sent.
    pub clients: BTreeSet<ClientId>,
    /// Each ends once one mutation was applied or never is.
    pub cancellations: Vec<BoxFuture<'static, ()>>,
    pub truncated_files: Vec<FileId>,
    pub appended_files: BTreeSet<FileId>,
}

impl RecoveredCalls {
    pub fn add_change(&mut self, record: Record<ChangeRecord>, value: ChangeRecord) {
        self.0.entry(value.call).or_default().add_recovered_change(record, value);
    }

    /// `layout_hold` keeps the mutation's object if a restripe replaces it.
    pub fn add_mutation(
        &mut self,
        (record, value): (Record<MutationRecord>, MutationRecord),
        file: Weak<dyn RecoveredFile>,
        layout_hold: Hold,
    ) {
        let mutations = &mut self.0.entry(value.call).or_default().recovered_mutations;
        mutations.push(RecoveredMutation { record, value, file, _layout_hold: layout_hold });
    }

    /// Returns the journal of the call with the ID `call`, which takes over that call's records if it is a repetition.
    pub fn open_journal(&mut self, store: &Store, call: u64, is_repetition: bool) -> Journal {
        let steps = is_repetition.then(|| self.0.remove(&call)).flatten();
        Journal::new(call, store.clone(), steps.unwrap_or_default())
    }

    /// Returns whether an attempt of one of these calls can still change `file`.
    pub fn has_pending_attempt(&self, file: FileId, now: BootTime) -> bool {
        let mut mutations = self.0.values().flat_map(|steps| &steps.recovered_mutations);
        mutations.any(|mutation| mutation.value.capability.file == file && mutation.value.is_pending(now))
    }

    pub fn plan_cancellation(&self) -> CancellationPlan {
        let mut plan = CancellationPlan::default();
        for steps in self.0.values() {
            plan.clients.extend(steps.list_change_ids().map(|id| id.client));
            plan.truncated_files.extend(steps.list_truncated_files());
            for mutation in &steps.recovered_mutations {
                plan.cancellations.push(mutation.cancel().boxed());
                if matches!(mutation.value.kind, MutationKind::Append { .. }) {
                    plan.appended_files.insert(mutation.value.capability.file);
                }
            }
        }
        plan
    }
}
