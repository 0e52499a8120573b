//! Tracks the versions of all nodes, and raises the cluster's. `docs/internals/upgrades.md` has the rules.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefs_controller_state::record::tables::SERVERS;
use stripefs_layout::ClusterVersion;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::*;
use stripefs_protocol::timing::SERVER_VERSION_REPORT_INTERVAL;
use stripefs_rpc::{CallError, Lane};

use super::Leader;
use super::dispatch::encode_response;
use crate::failure::Result;
use crate::state::Change;
use crate::state::tables::SESSIONS;

const REPLICA_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the memory for the reports of processes that never register.
const MAX_REPORT_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct ServerVersions {
    /// By incarnation. A late report of a server's earlier process therefore replaces no later one.
    reports: Mutex<BTreeMap<u64, ClusterVersion>>,
    /// A finalization excludes registrations and new replicas between its check and its commit.
    admission_lock: tokio::sync::RwLock<()>,
}

fn refuse_outdated_node(node: &str, cluster_version: ClusterVersion) -> MetadataError {
    MetadataError::InvalidRequest(format!(
        "{node} does not support cluster version {cluster_version}, which has been finalized; \
         install the release that the other servers run, and start it again"
    ))
}

impl Leader {
    pub async fn answer_version_request(&self, request: VersionRequest) -> Result<Frame> {
        let committed =
            CommittedVersion { version: self.controller.get_cluster_version(), leader_term: self.term };
        Ok(match request {
            VersionRequest::GetReplicaVersion(_) => {
                encode_response::<GetReplicaVersion>(ClusterVersion::CURRENT)
            }
            VersionRequest::GetTrashRetention(_) => {
                encode_response::<GetTrashRetention>(self.trash.configured_retention)
            }
            VersionRequest::GetReplicaFreeBytes(_) => {
                encode_response::<GetReplicaFreeBytes>(self.store.measure_free_bytes().await)
            }
            VersionRequest::GetClusterVersion(_) => {
                self.confirm_term().await?;
                encode_response::<GetClusterVersion>(self.controller.get_cluster_version())
            }
            VersionRequest::ReportServerVersion(report) => {
                let mut reports = self.server_versions.reports.lock();
                if reports.len() >= MAX_REPORT_COUNT {
                    // Each server repeats its report for as long as that matters.
                    reports.clear();
                }
                reports.insert(report.incarnation, report.version);
                encode_response::<ReportServerVersion>(committed)
            }
            VersionRequest::ReportClientVersion(report) => {
                self.with_sessions(|table| table.record_version(&report));
                encode_response::<ReportClientVersion>(committed)
            }
            VersionRequest::ReportClock(report) => {
                encode_response::<stripefs_protocol::metadata::ReportClock>(
                    self.clock.advance_time(report.time),
                )
            }
            VersionRequest::GetUpgradeStatus(_) => {
                encode_response::<GetUpgradeStatus>(self.get_upgrade_status().await?)
            }
            VersionRequest::FinalizeUpgrade(_) => {
                encode_response::<FinalizeUpgrade>(self.finalize_upgrade().await?)
            }
        })
    }

    pub async fn register_server(&self, request: JoinCluster) -> Result<Registration> {
        let _guard = self.server_versions.admission_lock.read().await;
        let (server, cluster_version) = (&request.server, self.controller.get_cluster_version());
        let version = self.server_versions.reports.lock().get(&server.incarnation).copied();
        if version.unwrap_or(ClusterVersion::UNREPORTED) < cluster_version {
            return Err(
                refuse_outdated_node(&format!("storage server {:?}", server.name), cluster_version).into()
            );
        }
        Ok(self.controller.register_server(request).await?)
    }

    pub async fn change_membership(&self, change: ChangeMetadataMembership) -> Result<()> {
        // The removal of a replica that blocks a finalization must not wait for that.
        let ChangeMetadataMembership::Add { address } = change else {
            return Ok(self.store.change_membership(change).await?);
        };
        let _guard = self.server_versions.admission_lock.read().await;
        let cluster_version = self.controller.get_cluster_version();
        if self.query_replica_version(address).await.is_some_and(|version| version < cluster_version) {
            return Err(refuse_outdated_node(&format!("the replica at {address}"), cluster_version).into());
        }
        Ok(self.store.change_membership(change).await?)
    }

    async fn query_replica_version(&self, address: SocketAddr) -> Option<ClusterVersion> {
        let reply = self.transport.call(address, Lane::Control, GetReplicaVersion);
        match self.runtime.run_with_timeout(REPLICA_QUERY_TIMEOUT, reply).await.ok()? {
            Ok(version) => Some(version),
            Err(CallError::Service(MetadataError::InvalidRequest(_))) => Some(ClusterVersion::UNREPORTED),
            Err(_) => None,
        }
    }

    async fn list_node_versions(&self) -> Result<Vec<NodeVersion>> {
        let replicas = self.store.list_replicas().into_iter().map(async |replica| {
            let version = match replica.is_leader {
                true => Some(ClusterVersion::CURRENT),
                false => self.query_replica_version(replica.address).await,
            };
            NodeVersion { server_name: None, address: replica.address, version }
        });
        let mut nodes = join_all(replicas).await;
        let cluster_version = self.controller.get_cluster_version();
        if !cluster_version.is_current() {
            // A missing report means the previous release only once every server has had time to send one.
            let reporting_end = self.start_time + 2 * SERVER_VERSION_REPORT_INTERVAL;
            self.runtime.sleep(reporting_end - self.runtime.get_boot_time()).await;
        }
        self.controller.wait_for_discovery().await;
        let controller = self.controller.clone();
        let (records, statuses) = self
            .read_applied_state(move |view| {
                Ok((SERVERS.scan_rows(view, &(), None, usize::MAX)?, controller.list_servers()?))
            })
            .await?;
        let up_servers: std::collections::BTreeSet<_> =
            statuses.iter().filter(|server| server.is_up).map(|server| server.id).collect();
        let reports = self.server_versions.reports.lock();
        for (id, record) in records.into_iter().filter(|(_, record)| record.state != ServerState::Removed) {
            let reported =
                record.incarnations.last().and_then(|incarnation| reports.get(incarnation)).copied();
            // A server stops reporting when the cluster has reached its version. One that is down may be going back.
            let version = up_servers.contains(&id).then(|| reported.unwrap_or(cluster_version));
            nodes.push(NodeVersion { server_name: Some(record.name), address: record.address, version });
        }
        Ok(nodes)
    }

    async fn get_upgrade_status(&self) -> Result<UpgradeStatus> {
        self.confirm_term().await?;
        let nodes = self.list_node_versions().await?;
        let sessions =
            self.read_applied_state(|view| Ok(SESSIONS.scan_rows(view, &(), None, usize::MAX)?)).await?;
        let clients = self.with_sessions(|table| {
            let describe_client = |(session, record): (_, crate::state::SessionRecord)| ClientVersion {
                session,
                description: record.description,
                version: table.get_version(session),
            };
            sessions.into_iter().map(describe_client).collect()
        });
        let committed_version = self.controller.get_cluster_version();
        Ok(UpgradeStatus { committed_version, leader_version: ClusterVersion::CURRENT, nodes, clients })
    }

    async fn finalize_upgrade(&self) -> Result<UpgradeStatus> {
        let _guard = self.server_versions.admission_lock.write().await;
        let status = self.get_upgrade_status().await?;
        if status.is_finalized() || status.list_blocking_nodes().next().is_some() {
            return Ok(status);
        }
        self.commit_in_version::<()>(ClusterVersion::CURRENT, Change::FinalizeUpgrade).await?;
        self.controller.record_finalization();
        tracing::info!(version = %ClusterVersion::CURRENT, "finalized the upgrade");
        Ok(UpgradeStatus { committed_version: ClusterVersion::CURRENT, ..status })
    }
}
