//! A replicated state and a cluster map with one file, driven by hand.

use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_consensus::{MemoryView, StateMachine, StoreError, Transaction, decode_value, encode_value};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::{FileChange, ObjectTotals, UpdateFile};
use stripefs_controller_state::command::membership::Register;
use stripefs_controller_state::command::object::{ObjectChange, Reconfiguration};
use stripefs_controller_state::record::tables::*;
use stripefs_controller_state::record::{FileRecord, ObjectRecord};
use stripefs_controller_state::{UpdateError, apply_command, create_file};
use stripefs_layout::{
    Epoch, FileId, GIB, MIB, ReplicaId, ServerId, StripeCount, Striping, TargetId, Timestamp,
};
use stripefs_protocol::metadata::*;

use crate::allocation::plan_component;
use crate::cluster::ClusterMap;
use crate::failover::{FailoverPlanner, ObjectFailures};

pub const FILE: FileId = FileId(2);
pub const NOW: Timestamp = Timestamp { seconds: 1000, nanoseconds: 0 };
pub const USAGE: TargetUsage =
    TargetUsage { capacity_bytes: 100 * GIB, available_bytes: 100 * GIB, stored_bytes: 0, replica_count: 0 };

type Apply = Box<dyn FnOnce(&mut dyn Transaction) -> Result<Vec<u8>, StoreError> + Send>;

struct SingleCommand(Mutex<Option<Apply>>);

impl StateMachine for SingleCommand {
    fn apply_command(&self, transaction: &mut dyn Transaction, _: &[u8]) -> Result<Vec<u8>, StoreError> {
        self.0.lock().take().unwrap()(transaction)
    }
}

/// Returns a registration of the server with `index`, whose disk has the same number.
pub fn build_registration(index: u32, incarnation: u64, durable_counter: u64) -> RegisterServer {
    RegisterServer {
        omitted_targets: Vec::new(),
        name: format!("server-{index}"),
        incarnation,
        previous_registration: Epoch::default(),
        address: SocketAddr::from(([127, 0, 0, 1], 1000 + index as u16)),
        failure_domain: format!("domain-{index}"),
        pool: None,
        disks: vec![(DiskIdentity { disk: index.into(), durable_counter }, USAGE)],
    }
}

pub struct Fixture {
    pub view: MemoryView,
    pub cluster: ClusterMap,
    pub min_copies: u8,
    /// The servers that send no heartbeats. A server's first target has the same number.
    pub silent_targets: Vec<TargetId>,
    pub stalled_targets: Vec<TargetId>,
    /// The speeds of writes and of reads that each target reports.
    pub speeds: std::collections::BTreeMap<TargetId, [stripefs_protocol::metadata::Speed; 2]>,
    pub node_speeds: std::collections::BTreeMap<TargetId, stripefs_protocol::metadata::Speed>,
}

impl Fixture {
    pub fn new(server_count: u32) -> Self {
        let mut fixture = Self {
            view: MemoryView::default(),
            cluster: ClusterMap::new(Duration::from_secs(60)),
            min_copies: 2,
            silent_targets: Vec::new(),
            stalled_targets: Vec::new(),
            speeds: Default::default(),
            node_speeds: Default::default(),
        };
        (0..server_count)
            .for_each(|index| fixture.register_server(build_registration(index, 0, 10)).unwrap());
        fixture.advance_ticks(30);
        fixture
    }

    /// Returns a fixture whose file is unsealed, and has `stripe_count` active objects.
    pub fn with_file(server_count: u32, stripe_count: u32) -> Self {
        let mut fixture = Self::new(server_count);
        fixture.create_file(Striping::new(MIB, StripeCount::AtMost(stripe_count)));
        let write_sets = plan_component(&fixture.cluster, &fixture.get_record(), 0, 2, 1).unwrap();
        fixture
            .update_file(FileChange::PrepareWrite {
                components: vec![(0, write_sets)],
                uses_draining_servers: false,
            })
            .unwrap();
        fixture.activate_objects();
        fixture.confirm_generation(0);
        fixture
    }

    /// Each rack is a failure domain of 20 servers.
    pub fn with_racks(rack_count: u32) -> Self {
        let mut fixture = Self::new(0);
        for index in 0..rack_count * 20 {
            let failure_domain = format!("rack-{}", index / 20);
            fixture
                .register_server(RegisterServer { failure_domain, ..build_registration(index, 0, 0) })
                .unwrap();
        }
        fixture
    }

    fn apply_to_view(&mut self, apply: Apply) -> Result<(), MetadataError> {
        let reply = self.view.apply_command(&SingleCommand(Mutex::new(Some(apply))), &[]).unwrap();
        self.cluster.update_membership(
            self.get_counters().membership_revision,
            SERVERS.scan_rows(&self.view, &(), None, usize::MAX).unwrap(),
            TARGETS.scan_rows(&self.view, &(), None, usize::MAX).unwrap(),
        );
        decode_value(&reply).unwrap()
    }

    pub fn apply_command(&mut self, command: &Command) -> Result<(), MetadataError> {
        let command = command.encode_command();
        self.apply_to_view(Box::new(move |transaction| apply_command(transaction, &command)))
    }

    /// Runs `change` as a command of the namespace does.
    pub fn run_transaction(
        &mut self,
        change: impl FnOnce(&mut dyn Transaction) -> Result<(), UpdateError> + Send + 'static,
    ) -> Result<(), MetadataError> {
        self.apply_to_view(Box::new(|transaction| match change(transaction) {
            Ok(()) => Ok(encode_value(&Ok::<_, MetadataError>(()))),
            Err(UpdateError::Refused(error)) => Ok(encode_value(&Err::<(), _>(error))),
            Err(UpdateError::Store(error)) => Err(error),
        }))
    }

    /// Repeats a stale `request`, as a running process does.
    pub fn register_server(&mut self, request: RegisterServer) -> Result<(), MetadataError> {
        match self.apply_registration(request.clone()) {
            Err(MetadataError::StaleRegistration { current }) => {
                self.apply_registration(RegisterServer { previous_registration: current, ..request })
            }
            result => result,
        }
    }

    pub fn apply_registration(&mut self, request: RegisterServer) -> Result<(), MetadataError> {
        let observed_counters = vec![0; request.disks.len()];
        self.apply_command(&Command::RegisterServer(Register { request, observed_counters }))
    }

    pub fn set_server_state(&mut self, target: TargetId, state: ServerState) {
        let servers = vec![ServerId(target.0)];
        self.apply_command(&Command::SetServerState(SetServerState { servers, state })).unwrap();
    }

    pub fn advance_ticks(&mut self, tick_count: u32) {
        for _ in 0..tick_count {
            let targets: Vec<_> = self.cluster.targets.keys().copied().collect();
            for target in targets.into_iter().filter(|target| !self.silent_targets.contains(target)) {
                let health = if self.stalled_targets.contains(&target) {
                    DiskHealth::Stalled
                } else {
                    DiskHealth::Healthy
                };
                let usage = self.cluster.get_target(target).usage;
                let [write_speed, read_speed] = self.speeds.get(&target).copied().unwrap_or_default();
                self.cluster.record_heartbeat(&Heartbeat {
                    node_speed: self.node_speeds.get(&target).copied().unwrap_or_default(),
                    round_trip: Default::default(),
                    leader_delay: Default::default(),
                    evidence: Default::default(),
                    tier_revision: 0,
                    server: self.cluster.get_server_id(target),
                    registration: self.cluster.get_registration(target),
                    targets: vec![TargetHeartbeat {
                        target,
                        durable_counter: 0,
                        usage,
                        health,
                        damage: Default::default(),
                        write_speed,
                        read_speed,
                    }],
                });
            }
            self.cluster.advance_tick();
        }
    }

    /// Makes exactly `targets` silent, for long enough that they are down and all others are stable.
    pub fn set_down_targets(&mut self, targets: &[TargetId]) {
        self.silent_targets = targets.to_vec();
        self.advance_ticks(60);
    }

    pub fn create_file(&mut self, striping: Striping) {
        self.run_transaction(move |transaction| create_file(transaction, FILE, &striping, NOW)).unwrap();
    }

    pub fn get_counters(&self) -> Counters {
        Counters::load(&self.view).unwrap()
    }

    pub fn get_record(&self) -> FileRecord {
        FILES.get_row(&self.view, &FILE).unwrap().unwrap()
    }

    pub fn get_object(&self) -> ObjectRecord {
        self.get_record().objects.remove(0)
    }

    /// Returns the targets of the first object's write set.
    pub fn list_member_targets(&self) -> Vec<TargetId> {
        self.get_object().list_members().map(|member| member.target).collect()
    }

    pub fn list_retired_replicas(&self) -> Vec<ReplicaId> {
        let rows = RETIRED_REPLICAS.scan_rows(&self.view, &(), None, usize::MAX).unwrap();
        let mut replicas: Vec<_> = rows.into_iter().map(|((_, replica), _)| replica).collect();
        replicas.sort();
        replicas
    }

    pub fn build_update(&self, change: FileChange) -> Command {
        Command::UpdateFile(UpdateFile {
            file: FILE,
            revision: self.get_record().revision,
            now: NOW,
            changes: vec![change],
        })
    }

    pub fn update_file(&mut self, change: FileChange) -> Result<(), MetadataError> {
        self.apply_command(&self.build_update(change))
    }

    pub fn change_object(
        &mut self,
        object: &ObjectRecord,
        change: ObjectChange,
    ) -> Result<(), MetadataError> {
        self.update_file(FileChange::Object { object: object.id, epoch: object.get_epoch(), change })
    }

    /// Activates each new epoch, with the members complete that the record takes for complete.
    pub fn activate_objects(&mut self) {
        for object in self.get_record().objects.iter().filter(|object| !object.is_activated) {
            let complete_members = object.list_members().filter(|member| member.is_complete);
            let complete_replicas = complete_members.map(|member| member.id).collect();
            self.change_object(object, ObjectChange::RecordActivation { complete_replicas }).unwrap();
        }
    }

    pub fn complete_members(&mut self) {
        for object in &self.get_record().objects {
            for member in object.list_members().filter(|member| !member.is_complete) {
                self.change_object(object, ObjectChange::RecordCompletion(member.id)).unwrap();
            }
        }
    }

    pub fn confirm_generation(&mut self, size: u64) {
        let totals = ObjectTotals { size, modification_time: None, stored_bytes: Some(size) };
        self.update_file(FileChange::ConfirmGeneration { generation: self.get_record().generation, totals })
            .unwrap();
    }

    pub fn seal_file(&mut self, size: u64) {
        self.update_file(FileChange::BeginSeal).unwrap();
        self.confirm_generation(size);
    }

    pub fn plan_reconfiguration(&self, failures: &ObjectFailures) -> Option<Reconfiguration> {
        let record = self.get_record();
        let mut planner = FailoverPlanner {
            cluster: &self.cluster,
            record: &record,
            min_copies: self.min_copies,
            seed: 1,
            load: None,
        };
        planner.plan_reconfiguration(&record.objects[0], failures)
    }

    /// Applies the first object's next reconfiguration, which must exist.
    pub fn reconfigure_object(&mut self, failures: &ObjectFailures) {
        let plan = self.plan_reconfiguration(failures).expect("the object needs a reconfiguration");
        self.change_object(&self.get_object(), ObjectChange::from(plan)).unwrap();
    }

    pub fn fail_over(&mut self, down_targets: &[TargetId]) {
        self.set_down_targets(down_targets);
        self.reconfigure_object(&ObjectFailures::default());
    }
}
