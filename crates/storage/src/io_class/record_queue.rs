//! The records of one replica that wait for the disk's credit.
//!
//! They must reach the store in order. So a record that gets its credit, or needs none, takes all earlier ones with it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_engine::{Change, Completion};
use stripefs_flow::{Class, Credit, Flow, MAX_SMALL_BYTES};
use stripefs_layout::ReplicaId;
use stripefs_protocol::history::Mutation;
use stripefs_replication::Record;

use crate::target::Target;

pub(crate) struct QueuedRecord {
    /// Rises with each record of the replica.
    pub number: u64,
    pub record: Record,
    pub size: u64,
    pub completion: Completion,
}

impl QueuedRecord {
    /// Returns `None` for a record that never waits: one without file data, an activation, or an import, whose sender
    /// has the credit.
    fn get_flow(&self, replica: ReplicaId) -> Option<Flow> {
        match &self.record {
            Record::Append(entry) if matches!(entry.mutation, Mutation::Fill { .. }) => {
                Some(Flow::new(Class::Restore, replica.0))
            }
            Record::Append(entry) if self.size > 0 => {
                Some(Flow::for_client(entry.write_id.map_or(0, |id| id.client.0), replica.0))
            }
            _ => None,
        }
    }

    fn submit_to_store(self, target: &Target, replica: ReplicaId, credit: Option<Credit>) {
        let Self { record, mut completion, .. } = self;
        if let Some(credit) = credit {
            completion = Box::new(move |result| {
                credit.complete_request();
                completion(result)
            });
        }
        target.store.submit_change(replica, Change::Apply(record), completion);
    }
}

#[derive(Default)]
pub(crate) struct RecordQueue(Arc<Mutex<VecDeque<(Class, QueuedRecord)>>>);

/// Submits the records up to `last_number`, which has `credit`, and the small ones that follow it.
fn release_records(
    records: &mut VecDeque<(Class, QueuedRecord)>,
    (target, replica): (&Target, ReplicaId),
    last_number: u64,
    mut credit: Option<Credit>,
) {
    while let Some((class, record)) =
        records.pop_front_if(|(_, record)| record.number <= last_number || record.size <= MAX_SMALL_BYTES)
    {
        let credit = credit.take_if(|_| record.number == last_number);
        let credit = credit.unwrap_or_else(|| target.write_credits.force_credit(class, record.size));
        record.submit_to_store(target, replica, Some(credit));
    }
}

impl RecordQueue {
    /// `credit` is that of an import.
    pub fn submit_record(
        &self,
        target: &Arc<Target>,
        replica: ReplicaId,
        record: QueuedRecord,
        credit: Option<Credit>,
    ) {
        let (mut records, number, size) = (self.0.lock(), record.number, record.size);
        let flow = record.get_flow(replica);
        // A program does not wait for the share of a fill.
        let outranks_queue = |flow: Flow| records.back().is_some_and(|(class, _)| flow.class < *class);
        if flow.is_none_or(outranks_queue) {
            release_records(&mut records, (target, replica), number, None);
        }
        let Some(flow) = flow.filter(|_| size > MAX_SMALL_BYTES || !records.is_empty()) else {
            return record.submit_to_store(target, replica, credit);
        };
        if records.is_empty()
            && let credit @ Some(_) = target.write_credits.try_acquire_credit(flow.class, size)
        {
            return record.submit_to_store(target, replica, credit);
        }
        records.push_back((flow.class, record));
        if size > MAX_SMALL_BYTES {
            let (records, owner) = (self.0.clone(), target.clone());
            target.node.runtime.spawn(async move {
                let credit = owner.write_credits.acquire_credit(flow, size).await;
                release_records(&mut records.lock(), (&owner, replica), number, Some(credit));
            });
        }
    }

    /// Submits all records. The replica is about to be unloaded or deleted, and they must not follow that.
    pub fn release_all(&self, target: &Target, replica: ReplicaId) {
        release_records(&mut self.0.lock(), (target, replica), u64::MAX, None);
    }
}
