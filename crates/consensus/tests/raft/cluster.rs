//! Replicas in one process, on real directories and an in-memory network with partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_consensus::{RaftOptions, RaftStore, ReplicatedStore, StateMachine, StoreError, Transaction};
use stripefs_layout::MetadataNodeId;
use stripefs_protocol::Frame;
use stripefs_rpc::{EchoService, Lane, Peer, Responder, Role, RpcError, Service, Transport};
use tokio::time::sleep;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for several elections.
pub const OBSERVATION_TIME: Duration = Duration::from_secs(4);

/// `key=suffix` appends to a value and returns its new length, so a lost or repeated command shows.
/// `key` alone deletes the value, and an empty command fails.
pub struct Appender {
    /// Commands wait while a test holds this lock.
    pause: Arc<Mutex<()>>,
}

impl StateMachine for Appender {
    fn apply_command(
        &self,
        transaction: &mut dyn Transaction,
        command: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        drop(self.pause.lock());
        if command.is_empty() {
            return Err(StoreError("empty command".into()));
        }
        let Some(index) = command.iter().position(|byte| *byte == b'=') else {
            transaction.delete_value(command.to_vec());
            return Ok(Vec::new());
        };
        let value =
            [&transaction.get_value(&command[..index])?.unwrap_or_default(), &command[index + 1..]].concat();
        let reply = value.len().to_string().into_bytes();
        transaction.put_value(command[..index].to_vec(), value);
        Ok(reply)
    }
}

#[derive(Default)]
pub struct Network {
    services: BTreeMap<usize, Arc<dyn Service>>,
    /// (caller, callee) pairs whose calls fail.
    pub blocked: BTreeSet<(usize, usize)>,
    /// Pairs for which only log entries and snapshots fail.
    pub blocked_data: BTreeSet<(usize, usize)>,
    /// The replica whose link carries no request above 1,400 bytes.
    pub small_mtu_index: Option<usize>,
    /// The replicas that accept no new connection.
    pub closed_port_indexes: Vec<usize>,
    /// The callee of each call on the background lane, which carries snapshot chunks.
    pub snapshot_calls: Vec<usize>,
    /// Snapshot chunks fail once this many were sent.
    pub snapshot_call_limit: Option<usize>,
}

struct Endpoint {
    index: usize,
    network: Arc<Mutex<Network>>,
}

pub fn call_service(
    service: Arc<dyn Service>,
    role: Role,
    request: Frame,
) -> BoxFuture<'static, Option<Frame>> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let peer = Peer { role, name: "test".into(), address: get_address(0) };
    service.handle_call(&peer, request, Responder::new(move |reply| drop(sender.send(reply))));
    receiver.map(Result::ok).boxed()
}

impl Transport for Endpoint {
    fn call_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        let link = (self.index, usize::from(address.port()));
        let mut network = self.network.lock();
        let is_blocked = network.blocked.contains(&link)
            || (request.get_size() > 1400
                && network.small_mtu_index.is_some_and(|index| index == link.0 || index == link.1))
            || !network.services.contains_key(&self.index)
            || (lane != Lane::Control && network.blocked_data.contains(&link))
            || (lane == Lane::Background
                && network.snapshot_call_limit == Some(network.snapshot_calls.len()));
        let service = network.services.get(&link.1).filter(|_| !is_blocked).cloned();
        if service.is_some() && lane == Lane::Background {
            network.snapshot_calls.push(link.1);
        }
        let reply = service.map(|service| call_service(service, Role::Server, request));
        async move { reply?.await }
            .map(move |reply| reply.ok_or(RpcError::ConnectionLost { address, reason: "no reply".into() }))
            .boxed()
    }

    fn send_frame(&self, _: SocketAddr, _: Lane, _: Frame) {}

    fn probe_port(&self, address: SocketAddr) -> BoxFuture<'static, bool> {
        std::future::ready(!self.network.lock().closed_port_indexes.contains(&address.port().into())).boxed()
    }
}

/// No socket has this address.
pub fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], index as u16))
}

pub async fn wait_until<T>(description: &str, mut get_result: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(result) = get_result() {
            return result;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep(Duration::from_millis(5)).await;
    }
}

pub fn copy_directory(source: &Path, destination: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-a").arg(source).arg(destination).status().unwrap().success()
    );
}

pub struct Cluster {
    pub stores: BTreeMap<usize, Arc<RaftStore>>,
    pub network: Arc<Mutex<Network>>,
    pub options: RaftOptions,
    pub apply_pauses: [Arc<Mutex<()>>; 6],
    directory: tempfile::TempDir,
}

impl Cluster {
    pub async fn format(replica_count: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
        drop(tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init());
        let directory = tempfile::tempdir().unwrap();
        let cluster = Self {
            stores: BTreeMap::new(),
            network: Arc::default(),
            options: RaftOptions::new(""),
            apply_pauses: Default::default(),
            directory,
        };
        let members: Vec<_> =
            (0..replica_count).map(|index| (MetadataNodeId(index as u64 + 1), get_address(index))).collect();
        for (index, (node_id, _)) in members.iter().enumerate() {
            RaftStore::format(&cluster.get_directory(index), *node_id, &members).unwrap();
        }
        cluster
    }

    pub async fn start(replica_count: usize) -> Self {
        let mut cluster = Self::format(replica_count).await;
        cluster.start_replicas(0..replica_count).await;
        cluster
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub async fn open_store(&self, index: usize) -> Result<Arc<RaftStore>, StoreError> {
        let options = RaftOptions {
            directory: self.get_directory(index),
            address: Some(get_address(index)),
            ..self.options.clone()
        };
        RaftStore::start(
            options,
            Arc::new(Appender { pause: self.apply_pauses[index].clone() }),
            Arc::new(Endpoint { index, network: self.network.clone() }),
        )
        .await
    }

    pub async fn start_replicas(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let store = self.open_store(index).await.unwrap();
            self.network.lock().services.insert(index, store.create_service(Arc::new(EchoService)));
            self.stores.insert(index, store);
        }
    }

    /// Stops the replicas at once, without a leadership transfer or a checkpoint.
    pub async fn crash_replicas(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let indexes: Vec<_> = indexes.into_iter().collect();
        self.network.lock().services.retain(|index, _| !indexes.contains(index));
        self.stores.retain(|index, _| !indexes.contains(index));
        for index in indexes {
            let path = self.get_directory(index).join("lock");
            wait_until("the directory is unlocked", || std::fs::File::open(&path).unwrap().try_lock().ok())
                .await;
        }
    }

    pub fn isolate_replica(&self, index: usize) {
        let others = self.stores.keys().filter(|other| **other != index);
        self.network.lock().blocked.extend(others.flat_map(|other| [(index, *other), (*other, index)]));
    }

    pub fn heal_network(&self) {
        let mut network = self.network.lock();
        network.blocked.clear();
        network.blocked_data.clear();
    }

    pub fn find_leader(&self) -> Option<usize> {
        let terms =
            self.stores.iter().filter_map(|(index, store)| Some((store.get_leader_term().ok()?, *index)));
        terms.max().map(|(_, index)| index)
    }

    pub async fn wait_for_leader(&self) -> usize {
        wait_until("a replica leads", || self.find_leader()).await
    }

    /// Returns the leader and then the other running replicas.
    pub async fn wait_for_roles<const COUNT: usize>(&self) -> [usize; COUNT] {
        let leader = self.wait_for_leader().await;
        let followers = self.stores.keys().copied().filter(|index| *index != leader);
        [leader].into_iter().chain(followers).collect::<Vec<_>>().try_into().unwrap()
    }

    pub async fn assert_no_leader(&self) {
        let deadline = Instant::now() + OBSERVATION_TIME;
        while Instant::now() < deadline {
            assert_eq!(self.find_leader(), None, "a replica was elected");
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn commit_command(&self, command: &str) {
        self.stores[&self.wait_for_leader().await].propose_command(command.into()).await.unwrap();
    }

    pub async fn wait_for_value(&self, key: &str, expected: &str) {
        for (index, store) in &self.stores {
            let has_value =
                || store.get_view().get_value(key.as_bytes()).unwrap().filter(|value| value == expected);
            wait_until(&format!("replica {index} has the expected value of {key}"), has_value).await;
        }
    }

    /// Waits until the running replicas are the only members and all vote.
    pub async fn wait_for_membership(&self) {
        let expected: BTreeSet<_> = self.stores.values().map(|store| (store.get_node_id(), true)).collect();
        let has_membership = |store: &Arc<RaftStore>| {
            store
                .list_replicas()
                .iter()
                .map(|replica| (replica.id, replica.is_voter))
                .collect::<BTreeSet<_>>()
                == expected
        };
        wait_until("all replicas vote", || self.stores.values().all(has_membership).then_some(())).await;
    }
}
