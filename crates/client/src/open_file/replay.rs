//! Repeats the mutations that a predecessor has sent for the same call, at the objects that it has sent them to.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use stripefs_call_journal::{
    MutationKind, MutationRecord, MutationStep, RecoveredFile, list_recovered_mutations,
};
use stripefs_layout::{FileId, Generation, Layout, ObjectId, Sequence, Striping, Timestamp, subtract_ranges};
use stripefs_protocol::metadata::LayoutGrant;
use stripefs_protocol::storage::Operation;
use stripefs_protocol::{AccessMode, CapabilityKey, OpenPermit, Payload};

use super::mutate::Mutation;
use super::overflow::{OverflowDestination, OverflowPlan};
use super::punch::Punch;
use super::write::{ObjectOperation, slice_payload};
use super::{LockEpoch, OpenFile};
use crate::Result;
use crate::context::Context;
use crate::numbers::InFlightNumber;

impl OpenFile {
    /// Returns the state of a file that a predecessor has opened, without a request. Its layout has no objects and
    /// precedes all generations, so the first call fetches the current one.
    pub(crate) fn attach_recovered(
        context: &Arc<Context>,
        file: FileId,
        permit: Option<OpenPermit>,
    ) -> Arc<Self> {
        let grant = LayoutGrant {
            capability: CapabilityKey([0; 32]).sign_capability(file, Generation::default(), AccessMode::Read),
            permit,
            layout: Layout::new(&Striping::default()),
            routes: Vec::new(),
            groups: Vec::new(),
            group_threshold: None,
            is_sealed: false,
            is_released: false,
            size: 0,
            modification_time: Timestamp::default(),
            change_time: Timestamp::default(),
            backed_bytes: 0,
            has_page_lease: false,
            has_pending_page_recalls: false,
            has_many_writers: false,
            has_privileges: false,
            read_source: None,
            quota_revision: Default::default(),
        };
        Self::attach(context, grant, context.create_grant_ticket())
    }

    /// Until the result is dropped, the layout lock keeps the objects that a restripe has replaced.
    pub(crate) fn hold_frozen_objects(&self) -> InFlightNumber {
        self.recovered_numbers.allocate_number(&self.context.write_counter)
    }

    /// Returns the pieces of `range` that a predecessor has sent.
    pub(super) fn list_recovered_pieces(&self, range: &Range<u64>) -> Vec<(Option<ObjectId>, Range<u64>)> {
        let pieces = list_recovered_mutations(self.id).into_iter().filter_map(|record| match record.kind {
            MutationKind::Write { offset, length } => Some((Some(record.object), offset..offset + length)),
            _ => None,
        });
        pieces.filter(|(_, piece)| range.start <= piece.start && piece.end <= range.end).collect()
    }

    pub(super) fn list_recovered_punches(&self) -> Vec<Punch> {
        let to_punch = |record: MutationRecord| match (record.kind, record.stripe) {
            (MutationKind::Punch { offset, end }, Some(stripe)) => {
                Some(Punch { object: record.object, stripe, range: offset..end })
            }
            _ => None,
        };
        list_recovered_mutations(self.id).into_iter().filter_map(to_punch).collect()
    }

    /// Returns the object to which a predecessor has sent an extension to `size`.
    pub(super) fn find_recovered_extension(&self, size: u64) -> Option<ObjectId> {
        let mut records = list_recovered_mutations(self.id).into_iter();
        records.find(|record| record.kind == MutationKind::Extend { size }).map(|record| record.object)
    }

    /// Writes `data`, of which a predecessor has sent `pieces`, possibly in another layout than `layout`.
    pub(super) async fn repeat_write(
        self: &Arc<Self>,
        layout: &Layout,
        (offset, data): (u64, Bytes),
        mut pieces: Vec<(Option<ObjectId>, Range<u64>)>,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let sent_ranges: Vec<_> = pieces.iter().map(|(_, range)| range.clone()).collect();
        for range in subtract_ranges(offset..offset + data.len() as u64, sent_ranges) {
            pieces.extend(layout.split_range(range).map(|piece| (piece.object, piece.range)));
        }
        let operations: Vec<_> = (pieces.into_iter())
            .map(|(object, range)| {
                let data = slice_payload(&data, offset, &range);
                ObjectOperation::new(object, Operation::Write { offset: range.start, data })
            })
            .collect();
        self.apply_operations(operations.into_iter(), lock_epoch).await
    }

    /// Completes a predecessor's append of `data`, and returns its offset. Returns `None` if it has sent none, or
    /// one that is never applied.
    pub(super) async fn repeat_append(
        self: &Arc<Self>,
        data: &Payload,
        lock_epoch: LockEpoch,
    ) -> Result<Option<u64>> {
        let data_length = data.data.len() as u64;
        let is_same = |record: &MutationRecord| matches!(record.kind, MutationKind::Append { length, .. } if length == data_length);
        let Some(MutationRecord {
            kind: MutationKind::Append { minimum_offset, is_exact, unit_end, .. },
            object,
            capability,
            stripe,
            ..
        }) = list_recovered_mutations(self.id).into_iter().find(is_same)
        else {
            return Ok(None);
        };
        let operation = Operation::Append { minimum_offset, is_exact, unit_end, data: data.clone() };
        let mutation = Mutation { object, operation, capability: Some(capability), lock_epoch };
        let to_destination = |record: MutationRecord| {
            let (stripe, sequence) = (record.stripe?, Sequence(record.applied_offset?));
            (record.kind == MutationKind::CheckSpace && record.capability.generation == capability.generation)
                .then_some(OverflowDestination { object: record.object, stripe, sequence })
        };
        let destinations = list_recovered_mutations(self.id).into_iter().filter_map(to_destination).collect();
        self.apply_append(mutation, OverflowPlan { origin_stripe: stripe, destinations }).await
    }

    /// Copies the overflow of a predecessor's append that no call repeats.
    pub(crate) async fn finish_recovered_append(self: &Arc<Self>) {
        if let Err(error) = self.context.retry_without_timeout(|| self.complete_last_append()).await {
            tracing::warn!(file = %self.id, "cannot complete an aborted append: {error}");
        }
        self.wait_for_recalls().await;
    }
}

impl RecoveredFile for OpenFile {
    /// An empty mutation with the same ID makes the predecessor's attempts duplicates.
    fn cancel_mutation(self: Arc<Self>, record: MutationRecord) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let runtime = &self.context.runtime;
            if !record.is_pending(runtime.get_boot_time()) {
                return;
            }
            let timeout = record.expiry - runtime.get_boot_time();
            let (object, operation) = (record.object, Operation::Extend { size: 0 });
            let mutation =
                Mutation { object, operation, capability: None, lock_epoch: self.get_lock_epoch() };
            // After an error, this too waits for the predecessor's attempts to expire.
            _ = runtime
                .run_with_timeout(
                    timeout,
                    self.run_step(mutation, MutationStep::from_record(record), Default::default()),
                )
                .await;
        })
    }
}
