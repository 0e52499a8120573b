//! Measures the data of a file that may have writers.

use std::sync::Arc;

use futures::future::try_join_all;
use stripefs_layout::FileId;
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{FileError, GetLayout, MetadataError, Route};
use stripefs_protocol::storage::{ObjectAccess, StatObject};
use stripefs_rpc::Lane;

use super::layout::MAX_WAIT;
use crate::Controller;

impl Controller {
    /// Returns the data of `file` without copies and parities, or `None` unless all of its objects answer in time.
    pub async fn measure_stored_bytes(self: &Arc<Self>, file: FileId) -> Option<u64> {
        let request = GetLayout {
            session: None,
            file,
            mode: AccessMode::Read,
            write_range: None,
            failures: Vec::new(),
        };
        let measurement = async {
            let grant = match self.get_layout(&request).await {
                Err(MetadataError::File(FileError::StaleHandle)) => return Some(0),
                result => result.ok()?,
            };
            let objects = std::collections::BTreeSet::from_iter(grant.layout.list_objects());
            let mut calls = Vec::new();
            for &Route { object, epoch, primary, is_lost, .. } in &grant.routes {
                if objects.contains(&object) && !is_lost {
                    let access = ObjectAccess {
                        target: primary.target,
                        replica: primary.replica,
                        epoch,
                        capability: grant.capability,
                    };
                    calls.push(self.call_storage(primary.address, Lane::Control, StatObject { access }));
                }
            }
            let replies = try_join_all(calls).await.ok()?;
            Some(
                replies
                    .iter()
                    .map(|reply| reply.stored_bytes)
                    .fold(0, u64::saturating_add)
                    .max(grant.backed_bytes),
            )
        };
        self.runtime.run_with_timeout(MAX_WAIT, measurement).await.ok()?
    }
}
