//! Admits storage servers.

use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::lineage::AdmitServer;
use stripefs_controller_state::command::membership::Register;
use stripefs_controller_state::command::timeline::Witness;
use stripefs_controller_state::record::tables::{RESTORE_ANCESTRY, RESTORE_BOUNDS, TargetCounts};
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_protocol::metadata::{
    DiskEvidence, DiskIdentity, JoinCluster, MetadataError, RegisterServer, Registration, ServerState,
    TargetRegistration,
};

use crate::Controller;

const MAX_DISK_COUNT: usize = 1024;
const MAX_LABEL_LENGTH: usize = 255;
/// Fewer may have been in flight when their process ended.
const LIVE_HEARTBEAT_COUNT: u64 = 4;

fn check_request(JoinCluster { server, disks, .. }: &JoinCluster) -> Result<(), MetadataError> {
    let labels = [
        ("name", Some(&server.name)),
        ("failure_domain", Some(&server.failure_domain)),
        ("pool", server.pool.as_ref()),
    ];
    for (field, label) in labels {
        if label.is_some_and(|label| !(1..=MAX_LABEL_LENGTH).contains(&label.len())) {
            return Err(MetadataError::InvalidRequest(format!(
                "{field} must have 1..={MAX_LABEL_LENGTH} bytes"
            )));
        }
    }
    let (disk_count, evidence_count) = (server.disks.len(), disks.len());
    if !(1..=MAX_DISK_COUNT).contains(&disk_count) || evidence_count != disk_count {
        return Err(MetadataError::InvalidRequest(format!(
            "disk count {disk_count} is outside 1..={MAX_DISK_COUNT}, or is not the evidence count {evidence_count}"
        )));
    }
    Ok(())
}

impl Controller {
    /// Returns the disk's target, and the highest counter that it has reported.
    fn find_disk(&self, identity: &DiskIdentity) -> Option<(TargetRegistration, u64)> {
        let cluster = self.cluster.read();
        let (id, target) = cluster.targets.iter().find(|(_, target)| target.record.disk == identity.disk)?;
        let registration = TargetRegistration { target: *id, rollback_epoch: target.record.rollback_epoch };
        Some((registration, target.durable_counter))
    }

    /// A restore changes the cluster's ID. A reused disk of an unrelated cluster has no referenced replica.
    fn has_joined_later_restore(
        &self,
        identity: &DiskIdentity,
        disk: &DiskEvidence,
    ) -> Result<bool, MetadataError> {
        let Some((TargetRegistration { target, .. }, _)) = self.find_disk(identity) else { return Ok(false) };
        self.read_state(|view, _| {
            // Another cluster has used the disk since it reported to the restore of this state.
            if let Some((last_epoch, first_new_target)) = RESTORE_BOUNDS.get_row(view, &())?
                && target < first_new_target
                && disk.metadata.last_epoch > last_epoch
            {
                return Ok(true);
            }
            Ok(disk.ancestry.descends_from(&RESTORE_ANCESTRY.get_row(view, &())?.unwrap_or_default())
                && TargetCounts::load(view, target)?.referenced_replica_count > 0)
        })
    }

    async fn check_disk_evidence(
        &self,
        JoinCluster { server, disks, .. }: &JoinCluster,
    ) -> Result<(), MetadataError> {
        let mut has_evidence = false;
        for ((identity, _), disk) in server.disks.iter().zip(disks) {
            let (name, mut evidence) = (server.name.clone(), disk.metadata);
            if evidence.position.is_some()
                && !self.is_own_evidence(&evidence)
                && !self.has_joined_later_restore(identity, disk)?
            {
                (evidence.position, evidence.last_epoch) = Default::default();
            }
            if evidence.position.is_some() || self.find_disk(identity).is_some() {
                self.check_witness(Witness::Server { name, evidence }).await?;
                has_evidence = true;
            }
        }
        // Empty disks contradict nothing, but they confirm nothing either.
        if has_evidence {
            self.record_agreement(server.name.clone());
        }
        self.check_verification().await
    }

    /// Waits until the registered process of that name has proved to be alive, or has fallen silent. One that
    /// had the same address has ended, because the new process listens there.
    async fn refuse_clone(&self, request: &RegisterServer) -> Result<(), MetadataError> {
        #[cfg(feature = "fault-injection")]
        if self.options.rollback_defect == Some(crate::RollbackDefect::SkipCloneCheck) {
            return Ok(());
        }
        let find_rival = || {
            let cluster = self.cluster.read();
            let server = cluster.servers.values().find(|server| server.record.name == request.name)?;
            (server.record.address != request.address && cluster.may_be_running(server))
                .then_some((server.record.address, server.heartbeat_count + server.relayed_heartbeat_count))
        };
        let Some((_, first_count)) = find_rival() else { return Ok(()) };
        while let Some((address, heartbeat_count)) = find_rival() {
            if heartbeat_count >= first_count + LIVE_HEARTBEAT_COUNT {
                return Err(MetadataError::InvalidRequest(format!(
                    "storage server {:?} is running at {address}; stop it first, or use another name and empty disks",
                    request.name
                )));
            }
            self.run_until_stopped(self.runtime.sleep(TICK_INTERVAL)).await?;
        }
        Ok(())
    }

    fn has_domain(&self, domain: &str) -> bool {
        let cluster = self.cluster.read();
        let mut records = cluster.servers.values().map(|server| &server.record);
        records.any(|record| record.state != ServerState::Removed && record.failure_domain == domain)
    }

    /// Refuses a new spelling of a failure domain, because one rack could then get two copies of an object.
    fn check_domain_spelling(&self, request: &RegisterServer) -> Result<(), MetadataError> {
        if self.has_domain(&request.failure_domain) {
            return Ok(());
        }
        let (cluster, domain) = (self.cluster.read(), &request.failure_domain);
        let records = cluster.servers.values().map(|server| &server.record);
        let mut records = records.filter(|record| record.state != ServerState::Removed);
        let lowercase_domain = domain.to_lowercase();
        let other = records.find(|record| {
            record.name != request.name && record.failure_domain.to_lowercase() == lowercase_domain
        });
        other.map_or(Ok(()), |other| {
            Err(MetadataError::InvalidRequest(format!(
                "failure domain {domain:?} differs only in case from {:?} of storage server {:?}; use that spelling, \
                 or a distinct name",
                other.failure_domain, other.name
            )))
        })
    }

    pub async fn register_server(&self, request: JoinCluster) -> Result<Registration, MetadataError> {
        check_request(&request)?;
        self.check_disk_evidence(&request).await?;
        let JoinCluster { server: request, disks, final_counters, has_pending_targets } = request;
        self.refuse_clone(&request).await?;
        let is_known_domain = self.has_domain(&request.failure_domain);
        let _guard = if is_known_domain { None } else { Some(self.new_domain_lock.lock().await) };
        self.check_domain_spelling(&request)?;
        let list_targets = || request.disks.iter().map(|(identity, _)| self.find_disk(identity));
        let observed_counters =
            list_targets().map(|target| target.map_or(0, |(_, counter)| counter)).collect();
        let create_command =
            if has_pending_targets { Command::AdmitPartialServer } else { Command::AdmitServer };
        self.propose_command(&create_command(AdmitServer {
            register: Register { request: request.clone(), observed_counters },
            disk_incarnations: disks.into_iter().map(|disk| disk.incarnations).collect(),
            final_counters,
        }))
        .await?;
        self.announce_topology_change();

        let ancestry = self.read_state(|view, _| RESTORE_ANCESTRY.get_row(view, &()))?.unwrap_or_default();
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
        let (capability_key, position) = (self.capability_key.clone(), self.get_position());
        Ok(Registration { server: id, epoch, targets, capability_key, position, ancestry })
    }
}
