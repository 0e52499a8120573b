//! Records the IDs of a call's changes before they are sent. A mount's next worker that repeats the call uses the same
//! IDs, so the servers apply each change once.

mod journal;
mod records;
mod recovery;

pub use journal::{Hold, Journal, MutationStep, RecoveredFile, allocate_change_id, list_recovered_mutations};
pub use records::{ChangeKind, ChangeRecord, MutationKind, MutationRecord};
pub use recovery::{CancellationPlan, RecoveredCalls};
