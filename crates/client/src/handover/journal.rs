//! Records the IDs of a call's changes before they are sent. A successor that repeats the call uses the same IDs,
//! so the servers apply each change once.

use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefs_handover::{Persistent, Record, RecordKind, Store};
use stripefs_layout::{BootTime, FileId, Layout, ObjectId, Sequence, Stripe, Version};
use stripefs_protocol::Capability;
use stripefs_protocol::history::{Data, WriteId};
use stripefs_protocol::metadata::RequestId;
use stripefs_protocol::storage::Operation;

use crate::Client;
use crate::context::Context;
use crate::numbers::InFlightNumber;
use crate::open_file::OpenFile;

tokio::task_local! {
    static CURRENT_JOURNAL: Journal;
}

/// A call makes changes of one kind to one file one after another, so only the last needs a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChangeKind {
    Create,
    Link,
    Unlink,
    Rename,
    SetAttributes,
    Truncate,
    SetExtendedAttribute,
    SetStriping,
    /// It belongs to no call; see [`Context::record_lock_request`].
    SetFileLock,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChangeRecord {
    pub(super) call: u64,
    pub(super) kind: ChangeKind,
    pub(super) file: FileId,
    pub(super) id: RequestId,
}

impl Persistent for ChangeRecord {
    const KIND: RecordKind = RecordKind::MetadataChange;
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
    Own(#[expect(dead_code, reason = "it acts when it is dropped")] InFlightNumber),
}

/// An [`Operation`] without its data, which the repeated call supplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MutationKind {
    Write { offset: u64, length: u64 },
    Append { minimum_offset: u64, is_exact: bool, unit_end: u64, length: u64 },
    CopyOverflow { offset: u64, length: u64, is_appender: bool },
    Punch { offset: u64, end: u64 },
    Extend { size: u64 },
    CheckSpace,
    WriteBack { offset: u64, length: u64, read_version: Option<Version> },
    WatchRange { offset: u64 },
}

impl From<&Operation> for MutationKind {
    fn from(operation: &Operation) -> Self {
        match *operation {
            Operation::Write { offset, ref data } => Self::Write { offset, length: data.get_length() },
            // A repeated call may choose the other form for the same bytes.
            Operation::WriteReference { offset, ref slice, .. } => {
                Self::Write { offset, length: slice.get_length() }
            }
            Operation::Append { minimum_offset, is_exact, unit_end, ref data, .. } => {
                Self::Append { minimum_offset, is_exact, unit_end, length: data.get_length() }
            }
            Operation::CopyOverflow { offset, ref data, is_appender, .. } => {
                Self::CopyOverflow { offset, length: data.get_length(), is_appender }
            }
            Operation::Punch { ref range } => Self::Punch { offset: range.start, end: range.end },
            Operation::Extend { size } => Self::Extend { size },
            Operation::CheckSpace => Self::CheckSpace,
            Operation::WriteBack { offset, ref data, read_version, .. } => {
                Self::WriteBack { offset, length: data.get_length(), read_version }
            }
            Operation::WatchRange { ref range } => Self::WatchRange { offset: range.start },
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MutationRecord {
    pub(super) call: u64,
    pub(crate) object: ObjectId,
    /// That of `object`, which no layout has after a restripe.
    pub(crate) stripe: Option<Stripe>,
    pub(crate) kind: MutationKind,
    pub(crate) id: WriteId,
    /// That of the last attempt.
    pub(crate) capability: Capability,
    /// That of the last attempt, which holds for the earlier ones too.
    pub(crate) prior_sequence: Option<Sequence>,
    /// The latest of all attempts.
    pub(crate) expiry: BootTime,
    pub(crate) applied_offset: Option<u64>,
}

impl Persistent for MutationRecord {
    const KIND: RecordKind = RecordKind::ObjectMutation;
}

impl MutationRecord {
    /// Returns whether an attempt may still be applied.
    pub(crate) fn is_pending(&self, now: BootTime) -> bool {
        self.applied_offset.is_none() && now <= self.expiry
    }
}

pub(super) struct RecoveredMutation {
    pub(super) record: Record<MutationRecord>,
    pub(super) value: MutationRecord,
    pub(super) file: Weak<OpenFile>,
    pub(super) _layout_hold: InFlightNumber,
}

impl RecoveredMutation {
    /// Ends once the mutation was applied or never is.
    pub(super) fn cancel(&self) -> impl Future<Output = ()> + use<> {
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
pub(super) struct Steps {
    changes: Vec<ChangeStep>,
    /// The predecessor's mutations that this client has not repeated.
    pub(super) recovered_mutations: Vec<RecoveredMutation>,
    ended_mutations: Vec<(Record<MutationRecord>, Option<InFlightNumber>)>,
}

impl Steps {
    pub(super) fn add_recovered_change(&mut self, record: Record<ChangeRecord>, value: ChangeRecord) {
        self.changes.push(ChangeStep { record, value, number: Number::Recovered });
    }

    pub(super) fn list_truncated_files(&self) -> impl Iterator<Item = FileId> {
        self.changes.iter().filter(|step| step.value.kind == ChangeKind::Truncate).map(|step| step.value.file)
    }

    pub(super) fn list_change_ids(&self) -> impl Iterator<Item = RequestId> {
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
#[doc(hidden)]
pub struct Journal(Arc<JournalState>);

impl Journal {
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

impl Client {
    /// Returns the journal of the call with the ID `call`, which has the predecessor's records if it is a
    /// repetition.
    ///
    /// # Panics
    ///
    /// Unless it follows [`Self::recover_state`].
    #[doc(hidden)]
    pub fn open_journal(&self, call: u64, is_repetition: bool) -> Journal {
        let handover = self.context.handover.get().expect("the client has a store");
        let steps = is_repetition.then(|| handover.recovered_calls.lock().remove(&call)).flatten();
        let steps = Mutex::new(steps.unwrap_or_default());
        Journal(Arc::new(JournalState { call, store: handover.store.clone(), steps }))
    }
}

impl Context {
    /// Like [`Self::allocate_request_id`], but within a journal it returns the predecessor's ID for the same
    /// change, and the journal holds the number.
    pub(crate) fn allocate_change_id(
        &self,
        kind: ChangeKind,
        file: FileId,
    ) -> (RequestId, Option<InFlightNumber>) {
        let Some(Journal(journal)) = Journal::get_current() else {
            let (id, in_flight) = self.allocate_request_id();
            return (id, Some(in_flight));
        };
        let changes = &mut journal.steps.lock().changes;
        let last_step = changes.iter_mut().find(|step| (step.value.kind, step.value.file) == (kind, file));
        if let Some(step @ ChangeStep { number: Number::Recovered, .. }) = last_step {
            step.number = Number::Repeated;
            return (step.value.id, None);
        }
        let (id, in_flight) = self.allocate_request_id();
        let (value, number) = (ChangeRecord { call: journal.call, kind, file, id }, Number::Own(in_flight));
        match last_step {
            Some(step) => {
                step.record.update(&value);
                (step.value, step.number) = (value, number);
            }
            None => changes.push(ChangeStep { record: journal.store.insert(&value), value, number }),
        }
        (id, None)
    }
}

/// Returns the mutations of `file` that a predecessor has sent for the current call, and this client has not.
pub(crate) fn list_recovered_mutations(file: FileId) -> Vec<MutationRecord> {
    let list_records = |Journal(journal): &Journal| {
        let steps = journal.steps.lock();
        let records = steps.recovered_mutations.iter().map(|step| &step.value);
        records.filter(|record| record.capability.file == file).cloned().collect()
    };
    CURRENT_JOURNAL.try_with(list_records).unwrap_or_default()
}

/// The record of one mutation while it runs. Outside a journal it records nothing.
#[derive(Default)]
pub(crate) struct MutationStep {
    journal: Option<Journal>,
    record: Option<Record<MutationRecord>>,
    value: Option<MutationRecord>,
    layout_hold: Option<InFlightNumber>,
}

impl MutationStep {
    /// `pinned_capability` is that of an operation which is valid in one generation only.
    pub(crate) fn begin(
        object: ObjectId,
        operation: &Operation,
        pinned_capability: Option<Capability>,
    ) -> Self {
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
    pub(crate) fn from_record(value: MutationRecord) -> Self {
        Self { journal: None, record: None, value: Some(value), layout_hold: None }
    }

    /// Before the first attempt, returns what a predecessor has recorded.
    pub(crate) fn get_record(&self) -> Option<&MutationRecord> {
        self.value.as_ref()
    }

    /// Must precede the sending of each attempt.
    pub(crate) fn record_attempt(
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
    pub(crate) fn record_outcome(&mut self, applied_offset: Option<u64>) {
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
