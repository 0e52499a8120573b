//! Reports this client's version, and follows the cluster's.

use std::time::Duration;

use stripefs_layout::ClusterVersion;
use stripefs_protocol::metadata::ReportClientVersion;
use stripefs_protocol::timing::UNREACHABLE_TIMEOUT;
use tokio::sync::Notify;

use super::Session;
use crate::context::Context;

/// Applies only after a failure. Thousands of clients send these reports.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct VersionLink {
    cluster_version: parking_lot::Mutex<ClusterVersion>,
    /// Of the last renewal.
    leader_term: parking_lot::Mutex<u64>,
    term_change: Notify,
}

impl VersionLink {
    pub(crate) fn record_leader_term(&self, term: u64) {
        if std::mem::replace(&mut *self.leader_term.lock(), term) != term {
            self.term_change.notify_one();
        }
    }
}

impl Context {
    /// Is the previous version until the first session's poll or report is answered.
    pub(crate) fn get_cluster_version(&self) -> ClusterVersion {
        *self.sessions.version_link.cluster_version.lock()
    }

    pub(super) fn record_cluster_version(&self, version: ClusterVersion) {
        let mut known = self.sessions.version_link.cluster_version.lock();
        *known = version.max(*known);
        if known.is_current() {
            self.shards.permit_surplus_fragments();
        }
    }

    pub(super) async fn report_version(&self, session: &Session) -> ! {
        let link = &self.sessions.version_link;
        loop {
            let mut reported_term = *link.leader_term.lock();
            let report = ReportClientVersion {
                session: session.id,
                client: self.id,
                version: ClusterVersion::CURRENT,
            };
            let reply = self.metadata.call(report, Some(UNREACHABLE_TIMEOUT)).await;
            if let Ok(committed) = reply {
                self.record_cluster_version(committed.version);
                reported_term = committed.leader_term;
            }
            let next_leader = async {
                while *link.leader_term.lock() <= reported_term {
                    link.term_change.notified().await;
                }
            };
            // Only a leader that answers polls can finalize, and their replies have the version.
            if reply.is_ok() {
                next_leader.await;
            } else {
                _ = self
                    .runtime
                    .run_with_timeout(self.runtime.add_jitter(REPORT_INTERVAL), next_leader)
                    .await;
            }
        }
    }
}
