//! Reports this server's version, and follows the cluster's.

use stripefs_layout::ClusterVersion;
use stripefs_protocol::metadata::{CommittedVersion, ReportServerVersion};
use stripefs_protocol::storage::CopyPriority;
use stripefs_protocol::timing::{SERVER_VERSION_REPORT_INTERVAL, SILENCE_TIMEOUT};
use stripefs_rpc::MetadataClient;
use tokio::sync::SetOnce;

use crate::node::Node;
use crate::target::Target;

pub(crate) struct VersionLink {
    incarnation: u64,
    finalization: SetOnce<()>,
}

impl VersionLink {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, finalization: SetOnce::new() }
    }

    /// Returns `None` if the leader has not answered within `timeout`.
    pub async fn send_report(
        &self,
        metadata: &MetadataClient,
        timeout: Option<std::time::Duration>,
    ) -> Option<CommittedVersion> {
        let report = ReportServerVersion { incarnation: self.incarnation, version: ClusterVersion::CURRENT };
        let committed = metadata.call(report, timeout).await.ok()?;
        if committed.version.is_current() {
            _ = self.finalization.set(());
        }
        Some(committed)
    }
}

impl Node {
    /// The gate for sending. [`stripefs_engine::Store::get_format_version`] is the one for storing.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.version_link.finalization.get().map_or(ClusterVersion::PREVIOUS, |()| ClusterVersion::CURRENT)
    }

    pub fn get_verification_priority(&self) -> CopyPriority {
        if self.get_cluster_version().is_current() {
            CopyPriority::Verification
        } else {
            CopyPriority::Rebalance
        }
    }

    pub async fn report_until_finalized(&self) {
        while !self.get_cluster_version().is_current() {
            let interval = self.runtime.sleep(SERVER_VERSION_REPORT_INTERVAL);
            self.version_link.send_report(&self.metadata, Some(SILENCE_TIMEOUT)).await;
            interval.await;
        }
    }
}

/// Runs for each target, so that a hung disk delays no other. A failure has failed the target.
pub(crate) async fn raise_format_after_finalization(target: std::sync::Arc<Target>) {
    target.node.version_link.finalization.wait().await;
    let store = target.store.clone();
    if !store.get_format_version().is_current() {
        _ = target.node.runtime.run_blocking(move || store.raise_format_version()).await;
    }
}
