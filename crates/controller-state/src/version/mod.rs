//! The committed cluster version.

mod released_variants;

pub use released_variants::ReleasedVariants;
use stripefs_consensus::{StoreError, Table, Transaction, View};
use stripefs_layout::ClusterVersion;

/// Every release refuses a state in which this row exceeds its own version.
pub const CLUSTER_VERSION: Table<(), u8> = Table::new(0);

/// An empty state has the version with which this build initializes it.
pub fn get_cluster_version(view: &dyn View) -> Result<ClusterVersion, StoreError> {
    Ok(CLUSTER_VERSION.get_row(view, &())?.map_or(ClusterVersion::CURRENT, ClusterVersion))
}

/// Never lowers the version.
pub fn raise_cluster_version(
    transaction: &mut dyn Transaction,
    version: ClusterVersion,
) -> Result<(), StoreError> {
    let stored_version = CLUSTER_VERSION.get_row(transaction, &())?.unwrap_or(0);
    CLUSTER_VERSION.put_row(transaction, &(), &stored_version.max(version.0));
    Ok(())
}
