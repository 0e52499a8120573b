//! Sends calls to the metadata leader, wherever it is.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use stripefs_protocol::Call;
use stripefs_protocol::metadata::{CheckLeader, MetadataError};
use stripefs_runtime::Runtime;

use crate::{CallError, Lane, RpcError, Transport};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(160);

type Error = CallError<MetadataError>;

/// Clones share what they learn about the leader.
#[derive(Clone)]
pub struct MetadataClient(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    transport: Arc<dyn Transport>,
    state: Mutex<State>,
    /// Held by the one caller that probes the replicas on behalf of all.
    discovery: tokio::sync::Mutex<()>,
}

struct State {
    addresses: Vec<SocketAddr>,
    leader: Option<Leader>,
    discovery_count: u64,
    /// Why the latest discovery has not found a leader.
    discovery_error: Error,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Leader {
    address: SocketAddr,
    /// Keeps the late failure of an old call from invalidating a newer discovery of the same address.
    discovery_index: u64,
}

impl MetadataClient {
    pub fn new(runtime: Runtime, transport: Arc<dyn Transport>, addresses: Vec<SocketAddr>) -> Self {
        let discovery_error = CallError::Service(MetadataError::NotLeader { leader: None });
        let state =
            Mutex::new(State { addresses: Vec::new(), leader: None, discovery_count: 0, discovery_error });
        let client = Self(Arc::new(Shared { runtime, transport, state, discovery: Default::default() }));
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

    /// Sends `call` to the leader, and repeats it after `NotLeader` and connection errors.
    ///
    /// `timeout` limits the whole call; `None` retries forever. A call that times out after it was sent
    /// returns [`RpcError::ConnectionLost`], and may still be executed.
    pub async fn call<C: Call<Error = MetadataError>>(
        &self,
        call: C,
        timeout: Option<Duration>,
    ) -> Result<C::Response, Error> {
        let mut last_address = None;
        let attempts = self.call_until_answered(call, &mut last_address);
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
        call: C,
        last_address: &mut Option<SocketAddr>,
    ) -> Result<C::Response, Error> {
        let mut delay = Duration::ZERO;
        loop {
            let leader = self.find_leader().await?;
            *last_address = Some(leader.address);
            let reply = self.0.transport.call(leader.address, Lane::Control, call.clone());
            match reply.await {
                Err(CallError::Service(MetadataError::NotLeader { leader })) => self.add_addresses(leader),
                Err(CallError::Rpc(RpcError::ConnectFailed { .. } | RpcError::ConnectionLost { .. })) => {}
                result => return result,
            }
            self.0.state.lock().leader.take_if(|current| *current == leader);
            if !delay.is_zero() {
                self.0.runtime.sleep(delay).await;
            }
            delay = increase_delay(delay);
        }
    }

    async fn find_leader(&self) -> Result<Leader, Error> {
        if let Some(leader) = self.0.state.lock().leader {
            return Ok(leader);
        }
        let _discovery = self.0.discovery.lock().await;
        if let Some(leader) = self.0.state.lock().leader {
            return Ok(leader);
        }
        let address = self.probe_replicas().await?;
        let mut state = self.0.state.lock();
        state.discovery_count += 1;
        let leader = Leader { address, discovery_index: state.discovery_count };
        state.leader = Some(leader);
        Ok(leader)
    }

    /// Probes every replica independently, so that a silent one, or a hint to it, delays nothing.
    async fn probe_replicas(&self) -> Result<SocketAddr, Error> {
        let mut probes = FuturesUnordered::new();
        let mut errors: BTreeMap<SocketAddr, Option<Error>> = BTreeMap::new();
        loop {
            for address in self.get_addresses() {
                errors.entry(address).or_insert_with(|| {
                    probes.push(self.probe_replica(address, Duration::ZERO));
                    None
                });
            }
            let Some((address, delay, result)) = probes.next().await else {
                let reason = "the list of metadata addresses is empty".to_owned();
                return Err(CallError::Service(MetadataError::InvalidRequest(reason)));
            };
            let error = match result {
                Err(error @ CallError::Service(MetadataError::NotLeader { leader })) => {
                    self.add_addresses(leader);
                    error
                }
                Err(error @ CallError::Rpc(_)) => error,
                Ok(()) | Err(CallError::Service(_)) => return Ok(address),
            };
            errors.insert(address, Some(error));
            if let Some(error) = errors.values().flatten().max_by_key(|error| get_relevance(error)) {
                // One refusal can come from an address that another cluster reuses, so it is final only
                // if no replica accepts the credential.
                if is_permanent(error) && errors.values().all(Option::is_some) {
                    return Err(error.clone());
                }
                self.0.state.lock().discovery_error = error.clone();
            }
            probes.push(self.probe_replica(address, increase_delay(delay)));
        }
    }

    async fn probe_replica(
        &self,
        address: SocketAddr,
        delay: Duration,
    ) -> (SocketAddr, Duration, Result<(), Error>) {
        if !delay.is_zero() {
            self.0.runtime.sleep(delay).await;
        }
        (address, delay, self.0.transport.call(address, Lane::Control, CheckLeader).await)
    }
}

fn increase_delay(delay: Duration) -> Duration {
    (delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
}

fn is_permanent(error: &Error) -> bool {
    matches!(error, CallError::Rpc(RpcError::Refused { .. } | RpcError::Malformed(_)))
}

/// Orders a replica's answer above a refusal, and a refusal above an unreachable replica.
fn get_relevance(error: &Error) -> (bool, bool) {
    (matches!(error, CallError::Service(_)), is_permanent(error))
}
