//! Asks the locations of a shard which fragments they hold.

use std::collections::BTreeSet;
use std::time::Duration;

use stripefs_protocol::coding::{FragmentKey, LocateFragments, MAX_LOCATED_KEY_COUNT, ShardRoute};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane};

use crate::node::Node;

/// A shard that takes longer counts as unreachable.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    Confirmed,
    /// A location has not answered.
    Unknown,
}

/// Returns those of `keys` that no location of `route` has reported as intact.
pub(crate) async fn find_absent_keys(
    node: &Node,
    route: &ShardRoute,
    mut keys: BTreeSet<FragmentKey>,
) -> (BTreeSet<FragmentKey>, Absence) {
    let mut absence = Absence::Confirmed;
    for &location in route.sources.iter().chain([&route.location]).filter(|_| !route.is_lost) {
        for page in Vec::from_iter(keys.iter().copied()).chunks(MAX_LOCATED_KEY_COUNT) {
            let request = LocateFragments { location, keys: page.to_vec() };
            let reply = node.transport.call(location.address, Lane::Data(location.replica.0), request);
            match node.runtime.run_with_timeout(LOOKUP_TIMEOUT, reply).await {
                Ok(Ok(offsets)) => {
                    for (key, _) in page.iter().zip(offsets).filter(|(_, offset)| offset.is_some()) {
                        keys.remove(key);
                    }
                }
                Ok(Err(CallError::Service(StorageError::MissingReplica(_)))) => {}
                _ => absence = Absence::Unknown,
            }
        }
    }
    (keys, absence)
}
