//! Sends calls to the metadata leader, wherever it is.

mod discovery;
mod succession;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use stripefs_flow::Backoff;
use stripefs_layout::BootTime;
use stripefs_protocol::metadata::{CheckLeader, MetadataError, MetadataRequest, RelayRequest};
use stripefs_protocol::timing::MEMBERSHIP_POLL_INTERVAL;
use stripefs_protocol::{Call, Frame};
use stripefs_runtime::Runtime;
use tokio::sync::Notify;

use crate::revocation::fetch_revoked_names;
use crate::transport::decode_reply;
use crate::{CallError, Lane, RpcError, TlsTransport, Transport};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(160));

/// Well below the transport's idle timeout.
const CONNECTION_REFRESH_INTERVAL: Duration = Duration::from_secs(10);

type Error = CallError<MetadataError>;

const NO_LEADER_ERROR: Error = CallError::Service(MetadataError::NotLeader { leader: None });

/// Clones share what they learn about the leader.
#[derive(Clone)]
pub struct MetadataClient(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    transport: Arc<dyn Transport>,
    state: Mutex<State>,
    /// Held by the one caller that probes the replicas on behalf of all.
    discovery: tokio::sync::Mutex<()>,
    leader_found: Notify,
    membership_changed: Notify,
    /// Precedes the first discovery.
    preparation: futures::future::Shared<BoxFuture<'static, ()>>,
}

struct State {
    addresses: Vec<SocketAddr>,
    leader: Option<Leader>,
    /// The last leader, if a connection to it failed.
    unreachable_leader: Option<SocketAddr>,
    discovery_count: u64,
    /// Why the latest discovery has not found a leader.
    discovery_error: Error,
    /// When to ask the other replicas whether one of them leads. Each answer of the leader clears it.
    successor_search_time: Option<BootTime>,
    /// From the last poll of this node's session, with the time of its reply.
    membership_digest: Option<(u64, BootTime)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Route {
    address: SocketAddr,
    /// The follower that relays the calls, while the link to `address` does not work.
    relay: Option<SocketAddr>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Leader {
    route: Route,
    /// Keeps the late failure of an old call from invalidating a newer discovery of the same address.
    discovery_index: u64,
}

impl State {
    fn forget_leader(&mut self, leader: Leader, is_unreachable: bool) {
        if self.leader.take_if(|current| *current == leader).is_some() {
            self.unreachable_leader = is_unreachable.then_some(leader.route.address);
        }
    }
}

impl MetadataClient {
    pub fn new(runtime: Runtime, transport: Arc<dyn Transport>, addresses: Vec<SocketAddr>) -> Self {
        Self::with_preparation(runtime, transport, addresses, async {}.boxed())
    }

    /// Like [`Self::new`], but `transport` learns the revoked credentials before any replica is taken for the leader.
    pub fn with_tls(runtime: Runtime, transport: Arc<TlsTransport>, addresses: Vec<SocketAddr>) -> Self {
        let fetch = fetch_revoked_names(transport.clone(), addresses.iter().copied().collect());
        Self::with_preparation(runtime, transport, addresses, fetch.map(drop).boxed())
    }

    fn with_preparation(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        addresses: Vec<SocketAddr>,
        preparation: BoxFuture<'static, ()>,
    ) -> Self {
        let state = Mutex::new(State {
            addresses: Vec::new(),
            leader: None,
            unreachable_leader: None,
            discovery_count: 0,
            discovery_error: NO_LEADER_ERROR,
            successor_search_time: None,
            membership_digest: None,
        });
        let (discovery, leader_found, membership_changed) = Default::default();
        let client = Self(Arc::new(Shared {
            runtime,
            transport,
            state,
            discovery,
            leader_found,
            membership_changed,
            preparation: preparation.shared(),
        }));
        client.add_addresses(addresses);
        client
    }

    /// Adds replicas to probe when the leader is unknown.
    pub fn add_addresses(&self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let mut state = self.0.state.lock();
        for address in addresses {
            if !state.addresses.contains(&address) {
                state.addresses.push(address);
            }
        }
    }

    pub fn get_addresses(&self) -> Vec<SocketAddr> {
        self.0.state.lock().addresses.clone()
    }

    pub fn record_membership_digest(&self, digest: u64) {
        let previous =
            self.0.state.lock().membership_digest.replace((digest, self.0.runtime.get_boot_time()));
        if previous.is_none_or(|(previous, _)| previous != digest) {
            self.0.membership_changed.notify_waiters();
        }
    }

    /// Returns `None` unless a session of this node has recently polled the leader.
    fn get_membership_digest(&self) -> Option<u64> {
        let (digest, time) = self.0.state.lock().membership_digest?;
        (self.0.runtime.get_boot_time() - time < MEMBERSHIP_POLL_INTERVAL).then_some(digest)
    }

    /// Sends `call`, whose reply changes only with the membership digest, unless that equals `known_digest`.
    pub(crate) async fn query_membership<C: Call<Error = MetadataError>>(
        &self,
        call: C,
        known_digest: &mut Option<u64>,
    ) -> Option<C::Response> {
        let digest = self.get_membership_digest();
        if digest.is_some() && digest == *known_digest {
            return None;
        }
        let reply = self.call(call, Some(MEMBERSHIP_POLL_INTERVAL)).await.ok()?;
        *known_digest = digest;
        Some(reply)
    }

    /// Completes after `MEMBERSHIP_POLL_INTERVAL`, or when the digest changes. Both count from this call.
    pub(crate) fn wait_for_membership_query(&self) -> impl Future<Output = ()> {
        let change = Box::pin(self.0.membership_changed.notified());
        futures::future::select(change, self.0.runtime.sleep(MEMBERSHIP_POLL_INTERVAL)).map(drop)
    }

    /// Keeps a connection to every replica until the future is dropped. Otherwise all nodes would start their
    /// handshakes with the followers just when those hold an election.
    pub async fn maintain_connections(&self) -> ! {
        let Shared { runtime, transport, .. } = &*self.0;
        // The random phase spreads the handshakes of nodes that start together.
        let mut delay = CONNECTION_REFRESH_INTERVAL / 1000 * (runtime.get_random() % 1000) as u32;
        loop {
            runtime.sleep(std::mem::replace(&mut delay, CONNECTION_REFRESH_INTERVAL)).await;
            // A session's polls keep the connection to the leader.
            let polled = self.get_membership_digest().and_then(|_| self.0.state.lock().leader);
            let is_polled =
                |address| polled.is_some_and(|leader| leader.route == Route { address, relay: None });
            let addresses = self.get_addresses().into_iter().filter(|address| !is_polled(*address));
            join_all(addresses.map(|address| transport.call(address, Lane::Control, CheckLeader))).await;
        }
    }

    /// Sends `call` to the leader, and repeats it after `NotLeader` and connection errors.
    ///
    /// `timeout` limits the whole call; `None` retries forever. A call that times out after it was sent
    /// returns [`RpcError::ConnectionLost`], and may still be executed.
    pub async fn call<C: Call<Error = MetadataError>>(
        &self,
        call: C,
        timeout: Option<Duration>,
    ) -> Result<C::Response, Error> {
        self.call_on_lane(Lane::Control, call, timeout).await
    }

    /// Like [`Self::call`], which uses [`Lane::Control`].
    pub async fn call_on_lane<C: Call<Error = MetadataError>>(
        &self,
        lane: Lane,
        call: C,
        timeout: Option<Duration>,
    ) -> Result<C::Response, Error> {
        let mut last_address = None;
        let attempts = self.call_until_answered(lane, call, &mut last_address);
        let Some(timeout) = timeout else { return attempts.await };
        let result = self.0.runtime.run_with_timeout(timeout, attempts).await;
        result.unwrap_or_else(|_| {
            Err(match last_address {
                Some(address) => {
                    let reason = format!("no metadata leader answered within {timeout:?}");
                    RpcError::ConnectionLost { address, reason }.into()
                }
                None => self.0.state.lock().discovery_error.clone(),
            })
        })
    }

    async fn call_until_answered<C: Call<Error = MetadataError>>(
        &self,
        lane: Lane,
        call: C,
        last_address: &mut Option<SocketAddr>,
    ) -> Result<C::Response, Error> {
        let mut delay = Duration::ZERO;
        loop {
            let leader = self.find_leader().await?;
            *last_address = Some(leader.route.address);
            let result = tokio::select! {
                biased;
                result = self.call_route(leader.route, lane, call.clone()) => result,
                () = self.wait_for_successor(leader) => continue,
            };
            self.0.state.lock().successor_search_time = None;
            let is_unreachable = match result {
                Err(CallError::Service(MetadataError::NotLeader { leader })) => {
                    self.add_addresses(leader);
                    false
                }
                Err(error) if is_connection_error(&error) => true,
                result => return result,
            };
            self.0.state.lock().forget_leader(leader, is_unreachable);
            if !delay.is_zero() {
                self.0.runtime.sleep(self.0.runtime.add_jitter(delay)).await;
            }
            delay = RETRY_BACKOFF.increase_delay(delay);
        }
    }

    fn record_leader(&self, state: &mut State, route: Route) -> Leader {
        state.discovery_count += 1;
        (state.discovery_error, state.successor_search_time) = (NO_LEADER_ERROR, None);
        self.0.leader_found.notify_waiters();
        *state.leader.insert(Leader { route, discovery_index: state.discovery_count })
    }

    async fn call_route<C: Call<Error = MetadataError>>(
        &self,
        route: Route,
        lane: Lane,
        call: C,
    ) -> Result<C::Response, Error> {
        let Some(relay) = route.relay else {
            return self.0.transport.call(route.address, lane, call).await;
        };
        let request = Frame::encode::<C::Request>(&call.into()).header;
        let request = MetadataRequest::Relay(RelayRequest::Forward { leader: route.address, request });
        decode_reply::<C>(self.0.transport.call_frame(relay, lane, Frame::encode(&request)).await?)
    }
}

fn is_connection_error(error: &Error) -> bool {
    matches!(error, CallError::Rpc(RpcError::ConnectFailed { .. } | RpcError::ConnectionLost { .. }))
}
