//! The exact size and times of an unsealed file.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_layout::FileId;
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{FileTotals, GetLayout, LayoutGrant};
use stripefs_protocol::storage::{ObjectAccess, StatObject};
use stripefs_rpc::Lane;

use crate::Controller;

const STAT_TIMEOUT: Duration = Duration::from_millis(400);

impl Controller {
    /// Returns `None` unless all objects answer promptly.
    pub async fn query_file_totals(self: &Arc<Self>, file: FileId) -> Option<FileTotals> {
        let request = GetLayout {
            session: None,
            file,
            mode: AccessMode::Read,
            write_range: None,
            failures: Vec::new(),
        };
        let query = async {
            let mut failed_generation = None;
            loop {
                let grant = self.get_layout(&request).await.ok()?;
                let LayoutGrant { capability, size, backed_bytes, modification_time, change_time, .. } =
                    grant;
                // The first writes of a shared file bring new generations.
                (failed_generation.replace(capability.generation) < Some(capability.generation))
                    .then_some(())?;
                // The objects confirm the generation, and are newer than those that they have replaced.
                let first_object = grant.layout.list_objects().min()?;
                let calls = grant.routes.iter().filter(|route| route.object >= first_object).map(|route| {
                    let (primary, epoch) = (route.primary, route.epoch);
                    let access =
                        ObjectAccess { target: primary.target, replica: primary.replica, epoch, capability };
                    self.transport.call(primary.address, Lane::Control, StatObject { access })
                });
                if let Ok(stats) = try_join_all(calls).await {
                    let totals =
                        FileTotals { size, stored_bytes: backed_bytes, modification_time, change_time };
                    return Some(totals.include_objects(&stats));
                }
            }
        };
        self.runtime.run_with_timeout(STAT_TIMEOUT, query).await.ok()?
    }
}
