//! A library instance with its own session and connections, whose requests are counted.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use futures::future::BoxFuture;
use stripefs_client::{Client, ClientDescription, ClientOptions, FileSystem, Generation, SessionOptions};
use stripefs_protocol::Frame;
use stripefs_protocol::storage::{StorageError, StorageRequest};
use stripefs_rpc::{Credential, Lane, RpcError, TlsTransport, Transport};
use stripefs_runtime::Runtime;

#[derive(Default)]
pub struct RequestCounters {
    pub metadata_count: AtomicU64,
    pub storage_count: AtomicU64,
    /// Reads and writes with a generation below [`CountingTransport::current_generation`].
    pub stale_count: AtomicU64,
    pub accepted_stale_count: AtomicU64,
}

struct CountingTransport {
    inner: Arc<TlsTransport>,
    metadata_addresses: Vec<SocketAddr>,
    counters: Arc<RequestCounters>,
    /// While this is 0, no request is decoded.
    current_generation: AtomicU64,
}

impl CountingTransport {
    fn is_stale(&self, request: &Frame) -> bool {
        let current_generation = self.current_generation.load(Ordering::Relaxed);
        if current_generation == 0 {
            return false;
        }
        let access = match request.clone().decode() {
            Ok(StorageRequest::Read(read)) => read.access,
            Ok(StorageRequest::Mutate(mutate)) => mutate.access,
            _ => return false,
        };
        access.capability.generation.0 < current_generation
    }
}

impl Transport for CountingTransport {
    fn call_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        let is_storage = !self.metadata_addresses.contains(&address);
        let counter = if is_storage { &self.counters.storage_count } else { &self.counters.metadata_count };
        counter.fetch_add(1, Ordering::Relaxed);
        let is_stale = is_storage && self.is_stale(&request);
        let reply = self.inner.call_frame(address, lane, request);
        if !is_stale {
            return reply;
        }
        let counters = self.counters.clone();
        counters.stale_count.fetch_add(1, Ordering::Relaxed);
        Box::pin(async move {
            let reply = reply.await?;
            let is_refused = matches!(reply.clone().decode::<Result<(), StorageError>>(), Ok(Err(_)));
            counters.accepted_stale_count.fetch_add(u64::from(!is_refused), Ordering::Relaxed);
            Ok(reply)
        })
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        self.inner.send_frame(address, lane, message);
    }
}

#[derive(Clone)]
pub struct SimulatedClient {
    /// Unique among all parts.
    pub index: u64,
    pub client: Client,
    pub file_system: FileSystem,
    transport: Arc<CountingTransport>,
}

impl SimulatedClient {
    /// Starts a client on the current tokio runtime. It shares no TLS state with the others.
    pub fn start(index: u64, options: &ClientOptions) -> Result<Self> {
        let transport = Arc::new(CountingTransport {
            inner: TlsTransport::new(&Credential::load(&options.credential_path)?),
            metadata_addresses: options.metadata_addresses.clone(),
            counters: Arc::default(),
            current_generation: AtomicU64::new(0),
        });
        let client = Client::start(
            Runtime::from_tokio(tokio::runtime::Handle::current()),
            transport.clone(),
            options.metadata_addresses.clone(),
            SessionOptions {
                wait_policy: options.wait_policy,
                description: ClientDescription { host_name: format!("bench-{index}"), ..Default::default() },
                ..Default::default()
            },
        );
        Ok(Self { index, file_system: client.get_file_system(), client, transport })
    }

    pub fn get_counters(&self) -> &RequestCounters {
        &self.transport.counters
    }

    pub fn get_connection_count(&self) -> usize {
        self.transport.inner.get_connection_count()
    }

    /// From now on, counts the reads and writes with an older generation, whatever their file.
    pub fn set_current_generation(&self, generation: Generation) {
        self.transport.current_generation.store(generation.0, Ordering::Relaxed);
    }
}
