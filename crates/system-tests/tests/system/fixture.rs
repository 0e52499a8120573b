//! A cluster in memory, whose clients' requests a test can delay or lose one by one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_archive::{MemoryTier, TierOpener};
use stripefs_client::*;
use stripefs_consensus::{LeaderChange, MemoryCluster};
use stripefs_engine::MemoryStore;
use stripefs_layout::KIB;
use stripefs_metadata::{MetadataOptions, MetadataService, MetadataStateMachine};
use stripefs_protocol::Frame;
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::{DeadlineRequest, FindPendingWork, MetadataRequest, SessionRequest};
use stripefs_protocol::storage::StorageRequest;
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::{Lane, MetadataClient, Peer, Responder, Role, RpcError, Service, Transport};
use stripefs_runtime::{Runtime, VirtualEnvironment};
use stripefs_storage::{StorageOptions, StorageServer};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

pub const UNIT: u64 = 64 * KIB;
pub const ROOT: &User = &User { uid: 0, gid: 0, supplementary_groups: Vec::new() };
pub const SERVER_COUNT: u8 = 4;
pub const METADATA_HOST: u8 = 100;
const LATENCY: Duration = Duration::from_millis(1);
const CONDITION_TIMEOUT: Duration = Duration::from_secs(120);
/// Selects a placement seed, to find the tests that assume a placement.
const SEED_VARIABLE: &str = "STRIPEFS_PLACEMENT_SEED";

pub fn get_address(host: u8) -> SocketAddr {
    ([127, 0, 0, host], 1).into()
}

pub async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

pub async fn wait_until(description: &str, is_satisfied: impl AsyncFn() -> bool) {
    let wait = async {
        while !is_satisfied().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let result = timeout(CONDITION_TIMEOUT, wait).await;
    assert!(result.is_ok(), "timeout after {CONDITION_TIMEOUT:?} waiting until {description}");
}

pub enum Request {
    Metadata(MetadataRequest),
    Storage(StorageRequest),
}

/// What happens to one request.
pub enum Fault {
    None,
    /// It waits in a queue of a live server.
    Delay(Duration),
    /// It is served at once, and its reply is delayed.
    DelayReply(Duration),
    /// It is not sent.
    Refuse,
    /// It is not sent, because something other than a server of this cluster has the address.
    ForeignPeer,
    /// The connection breaks, and the request arrives after the duration.
    LoseReply(Duration),
    /// The server cannot decode it, like one of the previous release.
    UnknownRequest,
}

/// Makes a client send a separate request for each part of its poll, as to a leader of the previous release.
pub fn refuse_polls(request: &Request) -> Fault {
    match request {
        Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))) => Fault::UnknownRequest,
        _ => Fault::None,
    }
}

type Services = Arc<Mutex<BTreeMap<SocketAddr, Arc<dyn Service>>>>;
type Interceptor = Box<dyn FnMut(&Request) -> Fault + Send>;

/// One node's access to the network.
pub struct Link {
    services: Services,
    peer: Peer,
    interceptor: Mutex<Option<Interceptor>>,
    /// Calls to this address time out.
    pub silent_address: Mutex<Option<SocketAddr>>,
    /// The same for the connections that carry file data, whose messages are lost.
    pub blocked_data_addresses: Mutex<Vec<SocketAddr>>,
    /// How long a call to any of those addresses takes.
    pub failure_delay: Mutex<Duration>,
}

impl Link {
    pub fn set_interceptor(&self, interceptor: impl FnMut(&Request) -> Fault + Send + 'static) {
        *self.interceptor.lock() = Some(Box::new(interceptor));
    }

    pub fn clear_interceptor(&self) {
        *self.interceptor.lock() = None;
    }

    fn choose_fault(&self, address: SocketAddr, frame: &Frame) -> Fault {
        self.interceptor.lock().as_mut().map_or(Fault::None, |interceptor| {
            interceptor(&if address == get_address(METADATA_HOST) {
                Request::Metadata(match frame.clone().decode().unwrap() {
                    MetadataRequest::Deadline(DeadlineRequest::EncodedAttempt(attempt)) => {
                        attempt.get_frame().decode().unwrap()
                    }
                    request => request,
                })
            } else {
                Request::Storage(frame.clone().decode().unwrap())
            })
        })
    }

    fn is_blocked(&self, address: SocketAddr, lane: Lane) -> bool {
        matches!(lane, Lane::Data(_)) && self.blocked_data_addresses.lock().contains(&address)
    }

    /// Returns `None` if either end is a stopped server.
    fn find_service(&self, address: SocketAddr) -> Option<Arc<dyn Service>> {
        let services = self.services.lock();
        let is_stopped = self.peer.role == Role::Server && !services.contains_key(&self.peer.address);
        services.get(&address).filter(|_| !is_stopped).cloned()
    }
}

impl Transport for Link {
    fn call_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        let reason = "injected fault".to_owned();
        if *self.silent_address.lock() == Some(address) || self.is_blocked(address, lane) {
            let delay = *self.failure_delay.lock();
            return Box::pin(async move {
                sleep(delay).await;
                Err(RpcError::ConnectFailed { address, reason })
            });
        }
        let fault = self.choose_fault(address, &request);
        let request = if let Fault::UnknownRequest = fault { Frame::encode(&u32::MAX) } else { request };
        let reply_delay = if let Fault::DelayReply(delay) = fault { delay } else { LATENCY };
        let (delay, loses_reply, service) = match (fault, self.find_service(address)) {
            (Fault::ForeignPeer, _) => {
                return Box::pin(async move { Err(RpcError::Refused { address, reason }) });
            }
            (Fault::Refuse, _) | (_, None) => {
                return Box::pin(async move { Err(RpcError::ConnectFailed { address, reason }) });
            }
            (Fault::None | Fault::DelayReply(_) | Fault::UnknownRequest, Some(service)) => {
                (Duration::ZERO, false, service)
            }
            (Fault::Delay(delay), Some(service)) => (delay, false, service),
            (Fault::LoseReply(delay), Some(service)) => (delay, true, service),
        };
        let (sender, receiver) = oneshot::channel();
        let peer = self.peer.clone();
        tokio::spawn(async move {
            sleep(LATENCY + delay).await;
            service.handle_call(&peer, request, Responder::new(move |reply| drop(sender.send(reply))));
        });
        Box::pin(async move {
            let reply = if loses_reply { None } else { receiver.await.ok() };
            sleep(if loses_reply { SILENCE_TIMEOUT / 10 } else { reply_delay }).await;
            reply.ok_or(RpcError::ConnectionLost { address, reason })
        })
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        if let Some(service) = self.find_service(address).filter(|_| !self.is_blocked(address, lane)) {
            let peer = self.peer.clone();
            tokio::spawn(async move { service.handle_message(&peer, message) });
        }
    }
}

/// Answers nobody, or with `only_for_leader` everybody else.
struct BlockedPort {
    service: Arc<dyn Service>,
    only_for_leader: bool,
}

impl Service for BlockedPort {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        if self.only_for_leader && peer.address != get_address(METADATA_HOST) {
            self.service.clone().handle_call(peer, request, responder);
        }
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        if self.only_for_leader {
            self.service.clone().handle_message(peer, message);
        }
    }
}

pub struct Cluster {
    pub environment: Arc<VirtualEnvironment>,
    runtime: Runtime,
    services: Services,
    pub consensus: Arc<MemoryCluster>,
    /// In the order of the server IDs.
    pub server_links: Vec<Arc<Link>>,
    /// Of the first metadata process.
    pub metadata_link: Option<Arc<Link>>,
    pub disks: Vec<Arc<MemoryStore>>,
    /// How long each disk takes for one change, in addition to the latency of a flush.
    pub change_durations: Vec<Arc<Mutex<Duration>>>,
    pub tier: MemoryTier,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with(MetadataOptions::default(), |_, _| {}).await
    }

    /// `configure` gets each storage server's host number, which starts at 1.
    pub async fn start_with(options: MetadataOptions, configure: impl Fn(u8, &mut StorageOptions)) -> Self {
        Self::start_sized(SERVER_COUNT, options, configure).await
    }

    pub async fn start_sized(
        server_count: u8,
        mut options: MetadataOptions,
        configure: impl Fn(u8, &mut StorageOptions),
    ) -> Self {
        let environment = VirtualEnvironment::new();
        let runtime = Runtime::new(environment.clone());
        let (disks, change_durations) =
            (1..=server_count).map(|host| start_disk(MemoryStore::new(host.into()))).unzip();
        let mut cluster = Self {
            environment,
            runtime: runtime.clone(),
            services: Services::default(),
            consensus: MemoryCluster::new(Arc::new(MetadataStateMachine), &[get_address(METADATA_HOST)]),
            server_links: Vec::new(),
            metadata_link: None,
            disks,
            change_durations,
            tier: MemoryTier::new(runtime.clone()),
        };
        cluster.consensus.set_leader(Some(0), LeaderChange::default());
        let store = cluster.consensus.open_store(0, runtime.clone());
        let link = cluster.create_link(Role::Server, METADATA_HOST);
        cluster.metadata_link = Some(link.clone());
        options.controller.default_tier = Some(TierLocation::Directory { path: "/tier".into() });
        if let Ok(seed) = std::env::var(SEED_VARIABLE) {
            options.controller.placement_seed.get_or_insert(seed.parse().unwrap());
        }
        options.controller.archive_chunk_size = UNIT as u32;
        let metadata = MetadataService::start(runtime.clone(), link, store, options);
        cluster.services.lock().insert(get_address(METADATA_HOST), metadata);
        for host in 1..=server_count {
            let link = cluster.start_server(host, &configure).await.unwrap();
            cluster.server_links.push(link);
        }
        sleep_seconds(1).await;
        cluster
    }

    async fn start_server(
        &self,
        host: u8,
        configure: impl Fn(u8, &mut StorageOptions),
    ) -> std::result::Result<Arc<Link>, String> {
        // The link of a server works only while its address is taken.
        let placeholder = self.services.lock()[&get_address(METADATA_HOST)].clone();
        self.services.lock().insert(get_address(host), placeholder);
        let link = self.create_link(Role::Server, host);
        let metadata =
            MetadataClient::new(self.runtime.clone(), link.clone(), vec![get_address(METADATA_HOST)]);
        let mut options = StorageOptions::new(format!("server-{host}"), get_address(host));
        options.tier_opener = TierOpener::from_tier(Arc::new(self.tier.clone()));
        configure(host, &mut options);
        let address = options.address;
        let disk = self.disks[usize::from(host) - 1].clone();
        let server = StorageServer::start(self.runtime.clone(), link.clone(), metadata, options, vec![disk]);
        let server = server.await.map_err(|error| error.to_string())?;
        self.services.lock().insert(address, server);
        Ok(link)
    }

    /// Replaces the metadata service by a new process with the default options, which keeps only the committed state.
    pub fn restart_metadata(&self) {
        self.consensus.set_leader(None, LeaderChange::default());
        let store = self.consensus.open_store(0, self.runtime.clone());
        let link = self.create_link(Role::Server, METADATA_HOST);
        let metadata = MetadataService::start(self.runtime.clone(), link, store, MetadataOptions::default());
        self.services.lock().insert(get_address(METADATA_HOST), metadata);
        self.consensus.set_leader(Some(0), LeaderChange::default());
    }

    /// Replaces the server at `index` by a new process on `disk`, as after a reboot.
    pub async fn restart_server(&mut self, index: usize, disk: Arc<MemoryStore>) {
        self.restart_server_with(index, disk, |_, _| {}).await;
    }

    pub async fn restart_server_with(
        &mut self,
        index: usize,
        disk: Arc<MemoryStore>,
        configure: impl Fn(u8, &mut StorageOptions),
    ) {
        self.try_restart_server(index, disk, configure).await.unwrap();
    }

    pub async fn try_restart_server(
        &mut self,
        index: usize,
        disk: Arc<MemoryStore>,
        configure: impl Fn(u8, &mut StorageOptions),
    ) -> std::result::Result<(), String> {
        self.server_links[index].set_interceptor(|_| Fault::Refuse);
        (self.disks[index], self.change_durations[index]) = start_disk(disk);
        self.server_links[index] = self.start_server(index as u8 + 1, configure).await?;
        Ok(())
    }

    pub fn create_link(&self, role: Role, host: u8) -> Arc<Link> {
        let peer = Peer { role, name: "test".into(), address: get_address(host) };
        Arc::new(Link {
            services: self.services.clone(),
            peer,
            interceptor: Mutex::default(),
            silent_address: Mutex::default(),
            blocked_data_addresses: Mutex::default(),
            failure_delay: Mutex::new(SILENCE_TIMEOUT),
        })
    }

    pub fn start_client(&self, wait_policy: WaitPolicy) -> (Client, Arc<Link>) {
        self.connect_client(SessionOptions { wait_policy, uid: Some(0), ..SessionOptions::default() })
    }

    pub fn start_mount(&self) -> (Client, Arc<Link>) {
        self.start_mount_with(WaitPolicy::Forever)
    }

    pub fn start_mount_with(&self, wait_policy: WaitPolicy) -> (Client, Arc<Link>) {
        let description = ClientDescription { mount_point: Some("/mount".into()), ..Default::default() };
        self.connect_client(SessionOptions { wait_policy, description, ..Default::default() })
    }

    pub fn connect_client(&self, options: SessionOptions) -> (Client, Arc<Link>) {
        let link = self.create_link(Role::Administrator, 200);
        (Client::start(self.runtime.clone(), link.clone(), vec![get_address(METADATA_HOST)], options), link)
    }

    /// Opens `/file`, which has three stripes of `UNIT` bytes, through a new client.
    pub async fn open_file(&self) -> (Arc<File>, Arc<Link>) {
        let (client, link) = self.start_client(WaitPolicy::Timeout);
        (open_striped(&client, 3).await, link)
    }

    /// Waits until no background work is left, and the servers have reported their usage since. No file may be open
    /// for writing, or be unlinked and open.
    pub async fn wait_until_quiescent(&self) {
        let administration = self.start_client(WaitPolicy::Timeout).0.get_administration();
        let (start_time, mut busy_time) = (Instant::now(), Instant::now());
        while busy_time.elapsed() < 2 * SILENCE_TIMEOUT {
            if let Some(work) = administration.call(FindPendingWork).await.unwrap() {
                assert!(
                    start_time.elapsed() < CONDITION_TIMEOUT,
                    "timeout after {CONDITION_TIMEOUT:?}: {work}"
                );
                busy_time = Instant::now();
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn replace_services(&self, replace: impl Fn(Arc<dyn Service>) -> Option<Arc<dyn Service>>) {
        let services = std::mem::take(&mut *self.services.lock());
        let services =
            services.into_iter().filter_map(|(address, service)| Some((address, replace(service)?)));
        *self.services.lock() = services.collect();
    }

    pub fn stop_server(&self, address: SocketAddr) {
        drop(self.disconnect_server(address));
    }

    /// Breaks the reference cycles between the nodes and their links, so that the end of the runtime frees the disks.
    pub fn stop_all_nodes(&self) {
        let services = std::mem::take(&mut *self.services.lock());
        drop(services);
    }

    /// Like [`Self::disconnect_server`], but the server's own calls still work.
    pub fn block_port(&self, address: SocketAddr, only_for_leader: bool) -> Box<dyn FnOnce()> {
        let service = self.services.lock()[&address].clone();
        let unblock = self.disconnect_server(address);
        self.services.lock().insert(address, Arc::new(BlockedPort { service, only_for_leader }));
        unblock
    }

    /// Returns a function that connects the server again.
    pub fn disconnect_server(&self, address: SocketAddr) -> Box<dyn FnOnce()> {
        let (services, service) = (self.services.clone(), self.services.lock().remove(&address));
        Box::new(move || services.lock().extend(service.map(|service| (address, service))))
    }
}

/// Makes the files that were removed from the root directory be deleted, each once it is closed.
pub async fn empty_trash(client: &Client) {
    let page = client.list_trash(ROOT, FileId::ROOT, TrashQuery::default()).await.unwrap();
    client.discard_trash(ROOT, page.entries.iter().map(|entry| entry.file).collect()).await.unwrap();
}

pub async fn open_striped(client: &Client, stripe_count: u32) -> Arc<File> {
    let striping = Some(Striping::new(UNIT, StripeCount::AtMost(stripe_count)));
    Arc::new(
        client
            .open_path(ROOT, "/file", &OpenOptions { striping, ..OpenOptions::for_creating(0o644) })
            .await
            .unwrap(),
    )
}

pub fn create_data(value: u8, length: u64) -> Bytes {
    vec![value; length as usize].into()
}

/// Returns the file's content as runs of equal bytes.
pub async fn read_runs(file: &File) -> Vec<(u8, u64)> {
    list_runs(&file.read_at(0, usize::MAX).await.unwrap())
}

pub fn list_runs(data: &[u8]) -> Vec<(u8, u64)> {
    data.chunk_by(|left, right| left == right).map(|run| (run[0], run.len() as u64)).collect()
}

fn start_disk(store: Arc<MemoryStore>) -> (Arc<MemoryStore>, Arc<Mutex<Duration>>) {
    let change_duration = Arc::new(Mutex::new(Duration::ZERO));
    let shared_duration = change_duration.clone();
    let get_duration = move || *shared_duration.lock();
    let signal = Arc::new(Notify::new());
    let (disk, waker) = (store.clone(), signal.clone());
    store.set_wake_callback(move || waker.notify_one());
    tokio::spawn(async move {
        loop {
            signal.notified().await;
            sleep(LATENCY).await;
            while !get_duration().is_zero() && disk.get_queued_count() > 0 {
                sleep(get_duration()).await;
                disk.flush_changes(1);
            }
            disk.flush_changes(usize::MAX);
        }
    });
    (store, change_duration)
}
