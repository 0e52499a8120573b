//! Queries the index of a shard.

use stripefs_engine::ShardInfo;
use stripefs_layout::ReplicaId;
use stripefs_protocol::coding::{FragmentKey, MAX_LOCATED_KEY_COUNT};
use stripefs_protocol::storage::StorageError;

use crate::target::Target;

impl Target {
    pub async fn get_shard_info(&self, replica: ReplicaId) -> Result<ShardInfo, StorageError> {
        let info = self.read_store(move |store| store.get_shard_info(replica)).await;
        info.map_err(|error| self.convert_error(error))
    }

    /// Returns the offset within the shard of each of `keys`, or `None` if it is absent or known to be corrupt.
    pub async fn locate_intact_fragments(
        &self,
        replica: ReplicaId,
        keys: Vec<FragmentKey>,
    ) -> Result<Vec<Option<u64>>, StorageError> {
        if keys.len() > MAX_LOCATED_KEY_COUNT {
            let reason =
                format!("the request has {} keys, expected at most {MAX_LOCATED_KEY_COUNT}", keys.len());
            return Err(StorageError::InvalidRequest(reason));
        }
        let ranges = self.read_store(move |store| {
            keys.into_iter().map(|key| store.locate_fragment(replica, key)).collect::<Result<Vec<_>, _>>()
        });
        let ranges = ranges.await.map_err(|error| self.convert_error(error))?.into_iter();
        let intact =
            ranges.map(|range| range.filter(|range| !self.corrupt_fragments.overlaps_range(replica, range)));
        Ok(intact.map(|range| Some(range?.start)).collect())
    }
}
