//! The records of one running call.

use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use stripefs_handover::{Record, Store};
use stripefs_layout::{BootTime, FileId, Layout, ObjectId, Sequence};
use stripefs_protocol::Capability;
use stripefs_protocol::history::WriteId;
use stripefs_protocol::metadata::RequestId;
use stripefs_protocol::storage::Operation;

use crate::records::{ChangeKind, ChangeRecord, MutationKind, MutationRecord};

/// Makes the servers keep what a repetition needs, until it is dropped.
pub type Hold = Box<dyn Send + Sync>;

/// A file that a predecessor had open.
pub trait RecoveredFile: Send + Sync + 'static {
    /// Ends once the predecessor's mutation was applied or never is.
    fn cancel_mutation(self: Arc<Self>, record: MutationRecord) -> BoxFuture<'static, ()>;
}

tokio::task_local! {
    static CURRENT_JOURNAL: Journal;
}

struct ChangeStep {
    record: Record<ChangeRecord>,
    value: ChangeRecord,
    number: Number,
}

/// Where a change's ID comes from.
enum Number {
    /// A predecessor has sent the change, and this client has not.
    Recovered,
    Repeated,
    /// Makes the leader keep the result.
    Own(#[expect(dead_code, reason = "it acts when it is dropped")] Hold),
}

pub(crate) struct RecoveredMutation {
    pub(crate) record: Record<MutationRecord>,
    pub(crate) value: MutationRecord,
    pub(crate) file: Weak<dyn RecoveredFile>,
    pub(crate) _layout_hold: Hold,
}

impl RecoveredMutation {
    /// Ends once the mutation was applied or never is.
    pub(crate) fn cancel(&self) -> impl Future<Output = ()> + use<> {
        let (file, value) = (self.file.upgrade(), self.value.clone());
        async move {
            if let Some(file) = file {
                file.cancel_mutation(value).await;
            }
        }
    }
}

/// The records of one call.
#[derive(Default)]
pub(crate) struct Steps {
    changes: Vec<ChangeStep>,
    /// The predecessor's mutations that this client has not repeated.
    pub(crate) recovered_mutations: Vec<RecoveredMutation>,
    ended_mutations: Vec<(Record<MutationRecord>, Option<Hold>)>,
}

impl Steps {
    pub(crate) fn add_recovered_change(&mut self, record: Record<ChangeRecord>, value: ChangeRecord) {
        self.changes.push(ChangeStep { record, value, number: Number::Recovered });
    }

    pub(crate) fn list_truncated_files(&self) -> impl Iterator<Item = FileId> {
        self.changes.iter().filter(|step| step.value.kind == ChangeKind::Truncate).map(|step| step.value.file)
    }

    pub(crate) fn list_change_ids(&self) -> impl Iterator<Item = RequestId> {
        self.changes.iter().map(|step| step.value.id)
    }
}

struct JournalState {
    call: u64,
    store: Store,
    steps: Mutex<Steps>,
}

/// The records of a call that a successor may repeat. They are deleted with the last clone, which must outlive the
/// possibility of a repetition.
#[derive(Clone)]
pub struct Journal(Arc<JournalState>);

impl Journal {
    pub(crate) fn new(call: u64, store: Store, steps: Steps) -> Self {
        Self(Arc::new(JournalState { call, store, steps: Mutex::new(steps) }))
    }

    /// Records the changes that `call` makes in its own task.
    pub fn record_call<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        let journal = self.clone();
        CURRENT_JOURNAL.scope(self.clone(), call).then(|result| async move {
            if !journal.0.steps.lock().recovered_mutations.is_empty() {
                Box::pin(journal.cancel_recovered_mutations()).await;
            }
            result
        })
    }

    /// A repetition can make other mutations than its predecessor, whose attempts must not arrive after it.
    async fn cancel_recovered_mutations(&self) {
        let cancellations: Vec<_> =
            self.0.steps.lock().recovered_mutations.iter().map(RecoveredMutation::cancel).collect();
        join_all(cancellations).await;
    }

    /// Returns whether a predecessor has performed the current call as an append (true) or at an offset (false),
    /// if it has sent any of its data.
    pub fn is_repeated_append(file: FileId) -> Option<bool> {
        let is_append = |record: &MutationRecord| match record.kind {
            MutationKind::Write { .. } => Some(false),
            MutationKind::Append { .. } => Some(true),
            _ => None,
        };
        list_recovered_mutations(file).iter().filter_map(is_append).max()
    }

    fn get_current() -> Option<Self> {
        CURRENT_JOURNAL.try_with(Self::clone).ok()
    }
}

/// Returns the ID for a change. Within a journal that is the predecessor's ID for the same change, if there is one,
/// and the journal keeps the hold that `allocate_id` returns.
pub fn allocate_change_id<H: Send + Sync + 'static>(
    kind: ChangeKind,
    file: FileId,
    allocate_id: impl FnOnce() -> (RequestId, H),
) -> (RequestId, Option<H>) {
    let Some(Journal(journal)) = Journal::get_current() else {
        let (id, hold) = allocate_id();
        return (id, Some(hold));
    };
    let changes = &mut journal.steps.lock().changes;
    let last_step = changes.iter_mut().find(|step| (step.value.kind, step.value.file) == (kind, file));
    if let Some(step @ ChangeStep { number: Number::Recovered, .. }) = last_step {
        step.number = Number::Repeated;
        return (step.value.id, None);
    }
    let (id, hold) = allocate_id();
    let (value, number) = (ChangeRecord { call: journal.call, kind, file, id }, Number::Own(Box::new(hold)));
    match last_step {
        Some(step) => {
            step.record.update(&value);
            (step.value, step.number) = (value, number);
        }
        None => changes.push(ChangeStep { record: journal.store.insert(&value), value, number }),
    }
    (id, None)
}

/// Returns the mutations of `file` that a predecessor has sent for the current call, and this client has not.
pub fn list_recovered_mutations(file: FileId) -> Vec<MutationRecord> {
    let list_records = |Journal(journal): &Journal| {
        let steps = journal.steps.lock();
        let records = steps.recovered_mutations.iter().map(|step| &step.value);
        records.filter(|record| record.capability.file == file).cloned().collect()
    };
    CURRENT_JOURNAL.try_with(list_records).unwrap_or_default()
}

/// The record of one mutation while it runs. Outside a journal it records nothing.
#[derive(Default)]
pub struct MutationStep {
    journal: Option<Journal>,
    record: Option<Record<MutationRecord>>,
    value: Option<MutationRecord>,
    layout_hold: Option<Hold>,
}

impl MutationStep {
    /// `pinned_capability` is that of an operation which is valid in one generation only.
    pub fn begin(object: ObjectId, operation: &Operation, pinned_capability: Option<Capability>) -> Self {
        let mut step = Self::default();
        step.journal = Journal::get_current();
        let Some(Journal(journal)) = &step.journal else { return step };
        let is_same = |RecoveredMutation { value, .. }: &mut RecoveredMutation| {
            (value.object, value.kind) == (object, operation.into())
                && pinned_capability.is_none_or(|pinned| pinned.generation == value.capability.generation)
        };
        if let Some(recovered) = journal.steps.lock().recovered_mutations.extract_if(.., is_same).next() {
            let RecoveredMutation { record, value, _layout_hold: layout_hold, .. } = recovered;
            (step.record, step.value, step.layout_hold) = (Some(record), Some(value), Some(layout_hold));
        }
        step
    }

    /// Returns a step that continues `value` outside any journal.
    pub fn from_record(value: MutationRecord) -> Self {
        Self { journal: None, record: None, value: Some(value), layout_hold: None }
    }

    /// Before the first attempt, returns what a predecessor has recorded.
    pub fn get_record(&self) -> Option<&MutationRecord> {
        self.value.as_ref()
    }

    /// Must precede the sending of each attempt.
    pub fn record_attempt(
        &mut self,
        layout: &Layout,
        (object, operation): (ObjectId, &Operation),
        (id, capability, prior_sequence): (WriteId, Capability, Option<Sequence>),
        expiry: BootTime,
    ) {
        let Some(Journal(journal)) = &self.journal else { return };
        let (call, kind) = (journal.call, MutationKind::from(operation));
        let expiry = self.value.as_ref().map_or(expiry, |earlier| earlier.expiry.max(expiry));
        let stripe = self.value.as_ref().map_or_else(|| layout.find_stripe(object), |earlier| earlier.stripe);
        let value = MutationRecord {
            call,
            object,
            stripe,
            kind,
            id,
            capability,
            prior_sequence,
            expiry,
            applied_offset: None,
        };
        match &mut self.record {
            Some(record) => record.update(&value),
            None => self.record = Some(journal.store.insert(&value)),
        }
        self.value = Some(value);
    }

    /// Must precede the release of the mutation's number, after which the object may forget the result.
    /// `applied_offset` is `None` if the mutation is never applied.
    pub fn record_outcome(&mut self, applied_offset: Option<u64>) {
        match (applied_offset, self.record.as_mut().zip(self.value.as_mut())) {
            (Some(_), Some((record, value))) => {
                value.applied_offset = applied_offset;
                record.update(value);
            }
            _ => self.record = None,
        }
    }
}

impl Drop for MutationStep {
    fn drop(&mut self) {
        if let Some((Journal(journal), record)) = self.journal.take().zip(self.record.take()) {
            journal.steps.lock().ended_mutations.push((record, self.layout_hold.take()));
        }
    }
}
