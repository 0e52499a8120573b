//! Asks the objects of a file that may have writers for its size, data and times.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_layout::{FileId, Generation, Timestamp};
use stripefs_protocol::metadata::{FileError, FileTotals, GetLayout, LayoutGrant, MetadataError, Route};
use stripefs_protocol::storage::{ObjectAccess, StatObject, StatResponse};
use stripefs_protocol::{AccessMode, Capability};
use stripefs_rpc::Lane;

use super::layout::MAX_WAIT;
use crate::Controller;

const STAT_TIMEOUT: Duration = Duration::from_millis(400);

pub(super) fn create_request(file: FileId) -> GetLayout {
    GetLayout { session: None, file, mode: AccessMode::Read, write_range: None, failures: Vec::new() }
}

pub(super) fn create_access(&Route { epoch, primary, .. }: &Route, capability: Capability) -> ObjectAccess {
    ObjectAccess { target: primary.target, replica: primary.replica, epoch, capability }
}

pub(super) fn list_current_routes(grant: &LayoutGrant) -> impl Iterator<Item = &Route> {
    // IDs ascend, so the layout's objects are newer than those that they replaced.
    let first_object = grant.layout.list_objects().min();
    grant.routes.iter().filter(move |route| first_object.is_some_and(|first| route.object >= first))
}

impl Controller {
    /// Omits lost objects. Returns `None` if another object fails.
    pub(super) async fn collect_stats(&self, grant: &LayoutGrant) -> Option<Vec<StatResponse>> {
        let calls = list_current_routes(grant).filter(|route| !route.is_lost).map(|route| {
            let access = create_access(route, grant.capability);
            self.call_storage(route.primary.address, Lane::Control, StatObject { access })
        });
        try_join_all(Vec::from_iter(calls)).await.ok()
    }

    /// Omits lost objects. Returns `None` if another object fails, and otherwise also whether the size may lie within an append.
    async fn stat_objects(&self, grant: &LayoutGrant) -> Option<(FileTotals, bool)> {
        let LayoutGrant { size, backed_bytes, modification_time, change_time, .. } = *grant;
        let stats = self.collect_stats(grant).await?;
        let totals = FileTotals { size, stored_bytes: backed_bytes, modification_time, change_time }
            .include_objects(&stats);
        let is_unit_end =
            grant.layout.get_unit(totals.size).is_some_and(|unit| unit.range.start == totals.size);
        Some((
            totals,
            is_unit_end && stats.iter().any(|stat| stat.attributes.append_end >= totals.size.max(1)),
        ))
    }

    /// Returns the latest time of the objects of `file` with their generation, or `None` unless all answer in time.
    pub async fn query_write_time(self: &Arc<Self>, file: FileId) -> Option<(Generation, Option<Timestamp>)> {
        let query = async {
            let grant = self.get_layout(&create_request(file)).await.ok()?;
            let stats = self.collect_stats(&grant).await?;
            Some((
                grant.capability.generation,
                stats.iter().filter_map(|stat| stat.attributes.modification_time).max(),
            ))
        };
        self.runtime.run_with_timeout(MAX_WAIT, query).await.ok()?
    }

    /// Returns the data of `file` without copies and parities, or `None` unless all of its objects answer in time.
    pub async fn measure_stored_bytes(self: &Arc<Self>, file: FileId) -> Option<u64> {
        let measurement = async {
            match self.get_layout(&create_request(file)).await {
                Err(MetadataError::File(FileError::StaleHandle)) => Some(0),
                result => Some(self.stat_objects(&result.ok()?).await?.0.stored_bytes),
            }
        };
        self.runtime.run_with_timeout(MAX_WAIT, measurement).await.ok()?
    }

    /// Returns exact totals, or `None` unless all objects answer promptly.
    pub async fn query_file_totals(self: &Arc<Self>, file: FileId) -> Option<FileTotals> {
        let query = async {
            let mut last_generation = None;
            loop {
                let grant = self.get_layout(&create_request(file)).await.ok()?;
                // Only objects can confirm the generation, which the first writes of a shared file raise.
                let generation = grant.capability.generation;
                if last_generation.replace(generation) == Some(generation)
                    || grant.layout.list_objects().next().is_none()
                    || grant.routes.iter().any(|route| route.is_lost)
                {
                    return None;
                }
                if let Some((totals, may_split_append)) = self.stat_objects(&grant).await {
                    return (!may_split_append).then_some(totals);
                }
            }
        };
        self.runtime.run_with_timeout(STAT_TIMEOUT, query).await.ok()?
    }
}
