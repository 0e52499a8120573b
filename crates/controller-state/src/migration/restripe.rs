//! Swaps in a file's new objects, with the old ones as their backing.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Generation, MigrationId, ObjectId, Sequence, Striping, TargetId};

use super::backing::{freeze_objects, start_fill};
use super::update_report;
use crate::UpdateError;
use crate::error::check_condition;
use crate::record::{BackingRecord, FileUpdate, SealState, SourceRecord};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestripePlan {
    pub striping: Striping,
    pub components: Vec<(u16, Vec<Vec<TargetId>>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restripe {
    pub id: MigrationId,
    /// The sealed generation, in which the objects reported `sequences` and `overflow`.
    pub generation: Generation,
    pub sequences: Vec<(ObjectId, Sequence)>,
    /// An append that is stored but not copied. The swap completes it, as the next appender would.
    pub overflow: Option<(ObjectId, Range<u64>)>,
    pub plan: RestripePlan,
    /// Saves the file's writers a generation change.
    pub unseals: bool,
}

pub(super) fn swap_objects(update: &mut FileUpdate, restripe: Restripe) -> Result<(), UpdateError> {
    let Restripe { id, generation, sequences, overflow, plan, unseals } = restripe;
    check_condition(update.record.generation == generation, "the file has a new generation")?;
    let layout = update.record.get_layout();
    freeze_objects(update, &sequences)?;
    let record = &mut update.record;
    record.size = overflow.as_ref().map_or(record.size, |(_, range)| range.end);
    record.set_striping(plan.striping);
    record.backing = Some(BackingRecord {
        source: SourceRecord::Objects { layout, overflow },
        length: record.size,
        stored_bytes: record.stored_bytes,
        migration: None,
    });
    // Its writers would change the file without another command, so an unseal invalidates a copy.
    if unseals && record.get_clean_copy().is_none() {
        record.seal_state = SealState::Unsealed;
    }
    crate::queue_manifest_update(update.transaction, update.file, false)?;
    update_report(update, id, |report| report.old_generation = generation)?;
    start_fill(update, id, plan.components, false)
}
