//! Storage servers that store nothing. They register, send heartbeats, list the loaded replicas, and report success
//! at once.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use stripefs_layout::Epoch;
use stripefs_local::{LocalCluster, NodeName};
use stripefs_node::configuration::Configuration;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{
    DiskHealth, Heartbeat, JoinCluster, MetadataEvidence, ReportServerVersion, TargetHeartbeat,
};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_protocol::storage::*;
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;
use stripefs_rpc::{Listener, MetadataClient, Peer, Responder, Service, TlsTransport};
use stripefs_runtime::Runtime;
use tokio::sync::Semaphore;

use crate::population::{Population, SERVER_COUNT, USAGE};

const LIST_PAGE_SIZE: usize = 1024;

struct StubService {
    runtime: Runtime,
    population: Population,
    /// A listing takes milliseconds, and all 400 may be requested at once.
    list_permits: Semaphore,
}

impl StubService {
    async fn list_replicas(&self, ListReplicas { target, after }: ListReplicas) -> Vec<StoredReplica> {
        let (_permit, population) = (self.list_permits.acquire().await, self.population);
        let describe_replica = |(file, replica)| {
            let identity = ObjectIdentity {
                object: Default::default(),
                file,
                component_index: 0,
                stripe_index: 0,
                stripe: Default::default(),
            };
            StoredReplica { replica, identity, stored_bytes: 0 }
        };
        self.runtime
            .run_blocking(move || {
                population
                    .list_replicas(target, after.unwrap_or_default())
                    .take(LIST_PAGE_SIZE)
                    .map(describe_replica)
                    .collect()
            })
            .await
    }
}

impl Service for StubService {
    fn handle_call(self: Arc<Self>, _: &Peer, request: Frame, responder: Responder) {
        let clock = ServerClock { registration: Epoch(1), time: self.runtime.get_boot_time() };
        match request.decode() {
            Ok(StorageRequest::ReadClock(_)) => responder.respond::<ReadClock>(Ok(clock)),
            Ok(StorageRequest::Mutate(_)) => responder.respond::<Mutate>(Ok(MutateResponse {
                has_shared_overwrites: false,
                offset: 0,
                clock,
                subscriptions: Vec::new(),
            })),
            Ok(StorageRequest::Configure(call)) => {
                let members = call.configuration.write_set.iter();
                responder.respond::<Configure>(Ok(ObjectStatus {
                    written_bytes: 0,
                    unsaved_history: None,
                    coded_bytes: 0,
                    writes: None,
                    committed: Default::default(),
                    attributes: Default::default(),
                    stored_bytes: 0,
                    complete_replicas: members.map(|member| member.location.replica).collect(),
                }));
            }
            Ok(StorageRequest::CatchUp(_)) => {
                responder
                    .respond::<CatchUp>(Ok(CatchUpStatus { has_finished_pass: true, ..Default::default() }));
            }
            Ok(StorageRequest::DeleteReplicas(_)) => responder.respond::<DeleteReplicas>(Ok(())),
            Ok(StorageRequest::FindAbsentReplicas(_)) => {
                responder.respond::<FindAbsentReplicas>(Ok(Vec::new()))
            }
            Ok(StorageRequest::FindDamagedReplicas(_)) => {
                responder.respond::<FindDamagedReplicas>(Ok(Default::default()))
            }
            Ok(StorageRequest::ListReplicas(call)) => {
                tokio::spawn(
                    async move { responder.respond::<ListReplicas>(Ok(self.list_replicas(call).await)) },
                );
            }
            _ => responder
                .respond::<ReadClock>(Err(StorageError::InvalidRequest("this is a stub server".into()))),
        }
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}

/// Returns once all have registered. They run until the process exits.
pub async fn start_stub_servers(cluster: &LocalCluster, population: &Population) -> Result<()> {
    let configuration = Configuration::load(&cluster.get_node_directory(NodeName::for_storage(0)))?;
    let (credential, runtime) =
        (configuration.load_credential()?, Runtime::from_tokio(tokio::runtime::Handle::current()));
    let listener = Listener::bind(population.server_address, &credential)?;
    let service =
        StubService { runtime: runtime.clone(), population: *population, list_permits: Semaphore::new(4) };
    tokio::spawn(listener.serve(Arc::new(service)));
    let client = MetadataClient::new(
        runtime,
        TlsTransport::new(&credential),
        configuration.resolve_metadata_addresses()?,
    );
    let start_server = async |index| {
        let server = population.build_registration(index);
        let version = stripefs_layout::ClusterVersion::CURRENT;
        client.call(ReportServerVersion { incarnation: server.incarnation, version }, None).await?;
        let request = JoinCluster {
            server,
            disks: vec![Default::default()],
            final_counters: Vec::new(),
            has_pending_targets: false,
        };
        let (client, registration) = (client.clone(), client.call(request, None).await?);
        let target = registration.targets[0].target;
        tokio::spawn(async move {
            loop {
                // As on a busy server, the counter rises, so the leader records each heartbeat.
                let durable_counter =
                    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
                let report = TargetHeartbeat {
                    target,
                    durable_counter,
                    usage: USAGE,
                    health: DiskHealth::Healthy,
                    damage: stripefs_protocol::metadata::DamageState::Clean,
                    write_speed: Default::default(),
                    read_speed: Default::default(),
                };
                let heartbeat = Heartbeat {
                    node_speed: Default::default(),
                    round_trip: Default::default(),
                    leader_delay: Default::default(),
                    server: registration.server,
                    registration: registration.epoch,
                    targets: vec![report],
                    tier_revision: u64::MAX,
                    evidence: MetadataEvidence { position: registration.position, ..Default::default() },
                };
                drop(client.call(heartbeat, Some(4 * HEARTBEAT_INTERVAL)).await);
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        });
        anyhow::Ok(())
    };
    futures::future::try_join_all((0..SERVER_COUNT).map(start_server)).await.map(drop)
}
