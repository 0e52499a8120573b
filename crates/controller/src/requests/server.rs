//! Requests from storage servers.

use std::net::SocketAddr;
use std::sync::Arc;

use stripefs_controller_state::command::timeline::Witness;
use stripefs_protocol::metadata::{
    Heartbeat, HeartbeatResponse, MetadataError, MetadataPosition, ReportProblems, ReportStop,
};

use crate::Controller;
use crate::reconciler::Demand;

impl Controller {
    /// Checks the first heartbeat of each server in this term, and any that is ahead of this leader.
    pub async fn check_heartbeat_evidence(&self, heartbeat: &Heartbeat) -> Result<(), MetadataError> {
        let (evidence, id) = (heartbeat.evidence, heartbeat.server);
        let name = self.cluster.read().servers.get(&id).map(|server| server.record.name.clone());
        let name = name.unwrap_or_else(|| id.to_string());
        let get_mark = |position: Option<MetadataPosition>| position.map(|position| position.mark);
        if (!self.has_server_agreed(&name) || get_mark(evidence.position) > get_mark(self.get_position()))
            && self.is_own_evidence(&evidence)
        {
            self.check_witness(Witness::Server { name: name.clone(), evidence }).await?;
            self.record_agreement(name);
        }
        self.check_rollback()
    }

    pub fn record_heartbeat(&self, heartbeat: Heartbeat) -> Result<HeartbeatResponse, MetadataError> {
        let tier = self.get_tier().filter(|tier| tier.revision > heartbeat.tier_revision);
        let mut cluster = self.cluster.write();
        // Only a deposed leader can lack a registration, and its answer must not make the server exit.
        if cluster
            .servers
            .get(&heartbeat.server)
            .is_none_or(|server| server.record.registration < heartbeat.registration)
        {
            return Err(MetadataError::NotLeader { leader: None });
        }
        let budgets = cluster.compute_budgets(&cluster.servers[&heartbeat.server].record.pool);
        Ok(HeartbeatResponse {
            position: self.get_position(),
            is_registered: cluster.record_heartbeat(&heartbeat),
            tier,
            membership: self.membership_summary.lock().clone(),
            budgets,
        })
    }

    /// Also returns whether the sender is still registered.
    pub fn record_relayed_heartbeat(&self, heartbeat: &Heartbeat) -> (Option<MetadataPosition>, bool) {
        let is_registered = self.cluster.write().record_relayed_heartbeat(heartbeat);
        (self.get_position(), is_registered)
    }

    /// Returns a random storage server that answers probes.
    pub fn choose_peer(&self, excluded_addresses: &[SocketAddr]) -> Option<SocketAddr> {
        self.cluster.read().choose_probed_server(excluded_addresses, self.runtime.get_random())
    }

    pub fn record_stop(&self, request: &ReportStop) {
        self.cluster.write().record_stop(request.server, request.registration);
        self.announce_topology_change();
    }

    pub fn report_problems(self: &Arc<Self>, request: ReportProblems) -> Result<(), MetadataError> {
        for report in request.reports {
            self.submit_demands(report.identity.file, [Demand::Problem(report)], None);
        }
        Ok(())
    }
}
