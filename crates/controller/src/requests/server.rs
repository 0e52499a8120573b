//! Requests from storage servers.

use std::sync::Arc;

use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::membership::Register;
use stripefs_layout::DEFAULT_COPY_COUNT;
use stripefs_protocol::metadata::{
    DiskIdentity, Heartbeat, HeartbeatResponse, MetadataError, RegisterServer, Registration, ReportProblems,
    ReportStop, TargetRegistration,
};

use crate::Controller;
use crate::reconciler::Demand;

const MAX_DISK_COUNT: usize = 1024;
const MAX_LABEL_LENGTH: usize = 255;

fn check_registration(request: &RegisterServer) -> Result<(), MetadataError> {
    let labels = [
        ("name", Some(&request.name)),
        ("failure_domain", Some(&request.failure_domain)),
        ("pool", request.pool.as_ref()),
    ];
    for (field, label) in labels {
        if label.is_some_and(|label| !(1..=MAX_LABEL_LENGTH).contains(&label.len())) {
            return Err(MetadataError::InvalidRequest(format!(
                "{field} must have 1..={MAX_LABEL_LENGTH} bytes"
            )));
        }
    }
    let disk_count = request.disks.len();
    if !(1..=MAX_DISK_COUNT).contains(&disk_count) {
        return Err(MetadataError::InvalidRequest(format!(
            "disk count {disk_count} is outside 1..={MAX_DISK_COUNT}"
        )));
    }
    Ok(())
}

impl Controller {
    pub async fn register_server(&self, request: RegisterServer) -> Result<Registration, MetadataError> {
        check_registration(&request)?;
        let find_target = |identity: &DiskIdentity| {
            let cluster = self.cluster.read();
            let (id, target) =
                cluster.targets.iter().find(|(_, target)| target.record.disk == identity.disk)?;
            Some((
                TargetRegistration { target: *id, rollback_epoch: target.record.rollback_epoch },
                target.durable_counter,
            ))
        };
        let list_targets = || request.disks.iter().map(|(identity, _)| find_target(identity));
        let observed_counters =
            list_targets().map(|target| target.map_or(0, |(_, counter)| counter)).collect();
        self.propose_command(&Command::RegisterServer(Register {
            request: request.clone(),
            observed_counters,
        }))
        .await?;
        self.announce_topology_change();

        let targets: Option<_> = list_targets().map(|target| Some(target?.0)).collect();
        let cluster = self.cluster.read();
        let server = cluster.servers.iter().find(|(_, server)| {
            server.record.name == request.name
                && server.record.incarnations.last() == Some(&request.incarnation)
        });
        let Some(((&id, server), targets)) = server.zip(targets) else {
            let reason = format!("a later process has registered as storage server {:?}", request.name);
            return Err(MetadataError::InvalidRequest(reason));
        };
        let epoch = server.record.registration;
        tracing::info!(server = %id, name = ?request.name, %epoch, "a storage server has registered");
        Ok(Registration { server: id, epoch, targets, capability_key: self.capability_key.clone() })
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
        let pool = cluster.pools.get(&cluster.servers[&heartbeat.server].record.pool);
        let budget_bytes = pool.and_then(|pool| pool.space.get_growth_budget());
        let growth_budget_bytes = budget_bytes.map(|bytes| bytes / u64::from(DEFAULT_COPY_COUNT));
        Ok(HeartbeatResponse {
            is_registered: cluster.record_heartbeat(&heartbeat),
            tier,
            growth_budget_bytes,
        })
    }

    pub fn record_relayed_heartbeat(&self, heartbeat: &Heartbeat) {
        self.cluster.write().record_relayed_heartbeat(heartbeat);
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
