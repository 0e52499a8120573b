//! Applies the commands of a file's life without storage servers, so that a benchmark can build a large state.

use std::collections::BTreeMap;

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{Epoch, FileId, ObjectId, ReplicaId, TargetId, Timestamp};
use stripefs_protocol::metadata::{FileError, RegisterServer};

use crate::UpdateError;
use crate::command::file::{FileChange, ObjectTotals, UpdateFile, update_file};
use crate::command::membership::{self, Register};
use crate::command::object::ObjectChange;
use crate::state::tables::{COUNTERS, Counters, FILES, TARGET_COUNTS, TargetCounts};

pub fn register_server(
    transaction: &mut dyn Transaction,
    request: RegisterServer,
) -> Result<(), UpdateError> {
    let observed_counters = vec![0; request.disks.len()];
    membership::register_server(transaction, Register { request, observed_counters })
}

/// Allocates, activates and seals a new file. `components` lists the write sets of each one.
pub fn write_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    size: u64,
    components: Vec<Vec<Vec<TargetId>>>,
    now: Timestamp,
) -> Result<(), UpdateError> {
    let components = (0..).zip(components).collect();
    let changes = vec![FileChange::PrepareWrite { components, uses_draining_servers: false }];
    update_file(transaction, UpdateFile { file, revision: 0, now, changes })?;
    let record = FILES.get_row(transaction, &file)?.ok_or(FileError::StaleHandle)?;
    let activations = record.objects.iter().map(|object| FileChange::Object {
        object: object.id,
        epoch: object.get_epoch(),
        change: ObjectChange::RecordActivation { complete_replicas: object.write_set.members.clone() },
    });
    let totals = ObjectTotals { size, modification_time: Some(now), stored_bytes: Some(size) };
    let confirmation = FileChange::ConfirmGeneration { generation: record.generation.get_next(), totals };
    let changes = activations.chain([FileChange::BeginSeal, confirmation]).collect();
    update_file(transaction, UpdateFile { file, revision: record.revision, now, changes })
}

/// Makes later epochs, object IDs and replica IDs greater than `last_id`.
pub fn skip_ids(transaction: &mut dyn Transaction, last_id: u64) -> Result<(), StoreError> {
    let (last_epoch, last_object, last_replica) = (Epoch(last_id), ObjectId(last_id), ReplicaId(last_id));
    let counters = Counters { last_epoch, last_object, last_replica, ..Counters::load(transaction)? };
    COUNTERS.put_row(transaction, &(), &counters);
    Ok(())
}

/// Sums the counts of states that were built separately from one without files.
#[derive(Default)]
pub struct Totals {
    pub object_count: u64,
    replica_counts: BTreeMap<TargetId, u64>,
}

impl Totals {
    pub fn add_state(&mut self, view: &dyn View) -> Result<(), StoreError> {
        self.object_count += Counters::load(view)?.object_count;
        for (target, counts) in TARGET_COUNTS.scan_rows(view, &(), None, usize::MAX)? {
            *self.replica_counts.entry(target).or_default() += counts.referenced_replica_count;
        }
        Ok(())
    }

    pub fn store_totals(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let counters = Counters { object_count: self.object_count, ..Counters::load(transaction)? };
        COUNTERS.put_row(transaction, &(), &counters);
        for (target, &count) in &self.replica_counts {
            let counts = TargetCounts { referenced_replica_count: count, healthy_member_count: count };
            TARGET_COUNTS.put_row(transaction, target, &counts);
        }
        Ok(())
    }
}
