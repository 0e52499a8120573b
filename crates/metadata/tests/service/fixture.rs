//! Two metadata replicas without storage servers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use stripefs_consensus::{LeaderChange, MemoryCluster};
use stripefs_layout::{ClientId, FileId, SessionId};
use stripefs_metadata::{MetadataOptions, MetadataService, MetadataStateMachine, RootDirectory};
use stripefs_protocol::metadata::*;
use stripefs_protocol::{Call, Frame};
use stripefs_rpc::{Lane, Peer, Responder, Role, RpcError, Service, Transport};
use stripefs_runtime::{Runtime, VirtualEnvironment};

pub const ROOT: FileId = FileId::ROOT;
pub const SECOND: Duration = Duration::from_secs(1);
pub type Result<T> = std::result::Result<T, MetadataError>;

pub struct DisconnectedTransport;

impl Transport for DisconnectedTransport {
    fn call_frame(
        &self,
        address: SocketAddr,
        _: Lane,
        _: Frame,
    ) -> BoxFuture<'static, std::result::Result<Frame, RpcError>> {
        Box::pin(async move { Err(RpcError::ConnectFailed { address, reason: "no network".into() }) })
    }

    fn send_frame(&self, _: SocketAddr, _: Lane, _: Frame) {}
}

pub fn get_address(replica_index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1 + replica_index as u16))
}

pub fn build_user(uid: u32) -> User {
    User { uid, gid: uid, supplementary_groups: Vec::new() }
}

pub fn build_name(name: &str) -> Name {
    name.as_bytes().into()
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: Result<T>, expected: FileError) {
    assert_eq!(result.unwrap_err(), MetadataError::File(expected));
}

pub struct Fixture {
    pub cluster: Arc<MemoryCluster>,
    pub environment: Arc<VirtualEnvironment>,
    services: Vec<Arc<MetadataService>>,
    last_number: AtomicU64,
}

impl Fixture {
    pub fn start() -> Self {
        let root_directory = RootDirectory { mode: 0o777, ..RootDirectory::default() };
        Self::start_with_options(MetadataOptions { root_directory, ..MetadataOptions::default() })
    }

    pub fn start_with_options(options: MetadataOptions) -> Self {
        let environment = VirtualEnvironment::new();
        let runtime = Runtime::new(environment.clone());
        let cluster = MemoryCluster::new(Arc::new(MetadataStateMachine), &[0, 1].map(get_address));
        cluster.set_leader(Some(0), LeaderChange::default());
        let services = (0..2).map(|index| {
            let store = cluster.open_store(index, runtime.clone());
            MetadataService::start(runtime.clone(), Arc::new(DisconnectedTransport), store, options.clone())
        });
        Self { services: services.collect(), cluster, environment, last_number: 0.into() }
    }

    pub fn change_leader(&self) {
        let index = self.cluster.get_leader_index().map_or(0, |index| 1 - index);
        self.cluster.set_leader(Some(index), LeaderChange::default());
    }

    /// Advances the boot clock without running any task, as a stopped process sees it.
    pub fn pause_replicas(&self, seconds: u64) {
        self.environment.skip_boot_time(seconds);
    }

    /// Sends the frame before it returns.
    pub fn call_frame(
        &self,
        replica_index: usize,
        role: Role,
        frame: Frame,
    ) -> impl Future<Output = Frame> + use<> {
        self.call_as_peer(replica_index, Peer { role, name: "test".into(), address: get_address(9) }, frame)
    }

    pub fn call_as_peer(
        &self,
        replica_index: usize,
        peer: Peer,
        frame: Frame,
    ) -> impl Future<Output = Frame> + use<> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let responder = Responder::new(|reply| drop(sender.send(reply)));
        self.services[replica_index].clone().handle_call(&peer, frame, responder);
        async { receiver.await.unwrap() }
    }

    pub fn call_replica<C: Call<Error = MetadataError>>(
        &self,
        replica_index: usize,
        role: Role,
        call: C,
    ) -> impl Future<Output = Result<C::Response>> + use<C> {
        let reply = self.call_frame(replica_index, role, Frame::encode::<C::Request>(&call.into()));
        async { reply.await.decode().unwrap() }
    }

    pub fn call<C: Call<Error = MetadataError>>(
        &self,
        call: C,
    ) -> impl Future<Output = Result<C::Response>> + use<C> {
        self.call_replica(self.cluster.get_leader_index().unwrap(), Role::Administrator, call)
    }

    /// Returns an ID whose watermark leaves the previous 100 requests open to a retry.
    pub fn allocate_id(&self) -> RequestId {
        let number = self.last_number.fetch_add(1, Relaxed) + 1;
        RequestId { client: ClientId(1), number, watermark: number.saturating_sub(100) }
    }

    pub fn build_create(&self, parent: FileId, name: &str, new_file: NewFile) -> Create {
        let (id, user, name) = (self.allocate_id(), build_user(0), build_name(name));
        Create { id, user, parent, name, mode: 0o755.into(), new_file, open: None }
    }

    pub async fn create_file(&self, parent: FileId, name: &str) -> FileId {
        let request = self.build_create(parent, name, NewFile::Regular { striping: None });
        self.call(request).await.unwrap().attributes.file
    }

    pub async fn create_directory(&self, parent: FileId, name: &str) -> FileId {
        self.call(self.build_create(parent, name, NewFile::Directory)).await.unwrap().attributes.file
    }

    pub async fn link_file(&self, file: FileId, parent: FileId, name: &str) -> Result<Attributes> {
        self.call(Link { id: self.allocate_id(), user: build_user(0), file, parent, name: build_name(name) })
            .await
    }

    pub fn build_unlink(&self, parent: FileId, name: &str) -> Unlink {
        Unlink {
            id: self.allocate_id(),
            user: build_user(0),
            parent,
            name: build_name(name),
            is_directory: false,
        }
    }

    pub async fn unlink_file(&self, parent: FileId, name: &str) {
        self.call(self.build_unlink(parent, name)).await.unwrap();
    }

    pub async fn look_up_name(&self, parent: FileId, name: &str) -> Result<Attributes> {
        self.call(Lookup { user: build_user(0), parent, name: build_name(name) }).await
    }

    pub async fn get_attributes(&self, file: FileId) -> Result<Attributes> {
        self.call(GetAttributes { file }).await
    }

    pub async fn set_attributes(
        &self,
        user: &User,
        file: FileId,
        changes: AttributeChanges,
    ) -> Result<Attributes> {
        let (id, user) = (self.allocate_id(), user.clone());
        self.call(SetAttributes { id, user, file, changes, has_write_handle: false, lock_session: None })
            .await
    }

    pub async fn open_session(&self, client: u64) -> SessionId {
        self.call(OpenSession { client: ClientId(client), description: Default::default() }).await.unwrap()
    }

    /// Sends a renewal that lists all of the session's layout locks.
    pub async fn reassert_locks(&self, session: SessionId, updates: &[LayoutLockUpdate]) -> Result<Renewal> {
        self.call(RenewSession {
            session,
            acknowledged: None,
            updates: updates.to_vec(),
            uses_page_leases: false,
            successor: None,
        })
        .await
    }
}
