//! Stores the large pieces of a fill as codewords.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefs_coding::{ShardAccess, get_data_count};
use stripefs_layout::{Generation, MIB, ObjectId};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{CodingGroup, Content};
use stripefs_protocol::history::Mutation;
use stripefs_protocol::storage::{CopyPriority, StorageError};

use super::BackedObject;

/// A file's groups in one generation.
#[derive(Default)]
pub(super) struct ShardRoutes {
    pub generation: Generation,
    pub groups: Vec<CodingGroup>,
}

impl ShardRoutes {
    pub fn access_shards(&self, object: ObjectId, priority: CopyPriority) -> ShardAccess<'_> {
        ShardAccess {
            object,
            groups: &self.groups,
            capability: None,
            priority: Some(priority),
            is_overwrite: false,
        }
    }
}

/// Returns a length whose codewords have all data fragments, or 0 if no group takes any.
pub(crate) fn compute_codeword_bytes(groups: &[CodingGroup]) -> u64 {
    groups.iter().find(|group| !group.is_frozen).map_or(0, |group| {
        let length = u64::from(group.geometry.data_count) * u64::from(group.min_fragment_length);
        length.next_power_of_two().max(MIB)
    })
}

impl BackedObject {
    fn get_routes(&self) -> Arc<ShardRoutes> {
        self.routes.lock().clone()
    }

    /// Returns once the fill of `data` at `offset` is committed.
    pub(super) async fn store_piece(
        &self,
        offset: u64,
        data: Payload,
        priority: CopyPriority,
    ) -> Result<(), StorageError> {
        // At most one mutation may ever refer to a codeword. Only attempts that were refused are repeated here.
        let mut codeword = None;
        loop {
            let routes = self.get_routes();
            if routes.groups.iter().all(|group| get_data_count(group, data.data.len()).is_none()) {
                break;
            }
            let (access, shards) = (routes.access_shards(self.id, priority), &self.target.node.shard_client);
            let result = match shards.store_data(access, routes.generation, &data.data, &mut codeword).await {
                Some(slice) => {
                    let mutation = Mutation::Fill { offset, data: Content::Reference(slice) };
                    self.commit_fill(mutation, routes.generation).await.map(|()| true)
                }
                None => Ok(false),
            };
            match result {
                Ok(true) => return Ok(()),
                Ok(false) | Err(StorageError::StaleGeneration { .. })
                    if self.get_routes().generation > routes.generation => {}
                Ok(false) if self.permits_inline.load(Ordering::Relaxed) => break,
                Ok(false) | Err(StorageError::StaleGeneration { .. }) => return Err(StorageError::NotReady),
                Err(error) => return Err(error),
            }
        }
        self.commit_fill(Mutation::Fill { offset, data: data.into() }, Generation::default()).await
    }
}
