//! Brings the records of a backup up to date with what the targets and the tier hold. It runs before the state is
//! replicated, so no log has its changes.

mod assessment;
mod branches;
mod copies;
mod decision;
mod evidence;
mod file;
mod loss;
mod membership;
mod objects;
mod retention;
#[cfg(test)]
mod tests;

pub use decision::FileOutcome;
pub use evidence::{FileEvidence, FoundCopy, HighestIds};
pub use file::restore_file;
pub use loss::{RestoredDisks, TierLoss};
pub use membership::{AbsentServers, ServerReport, find_newest_membership, restore_membership};
pub use retention::get_retention;
pub(crate) use retention::is_shard_retained;

/// A month of 25,000 allocations a second. A restore skips up to a sixteenth more IDs, so that two restores differ.
pub const MIN_SKIPPED_ID_COUNT: u64 = 1 << 36;
