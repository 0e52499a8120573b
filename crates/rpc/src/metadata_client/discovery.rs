//! Finds the leader, and a follower to relay the calls if the link to the leader has failed.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stripefs_protocol::metadata::{CheckLeader, MetadataError, WaitForLeadership};

use super::{Error, Leader, MetadataClient, RETRY_BACKOFF, Route, Shared, is_connection_error};
use crate::{CallError, Lane, RpcError};

/// The latest error of each replica, or `None` until its first probe ends.
type ProbeErrors = BTreeMap<SocketAddr, Option<Error>>;

/// Decides when to probe a relayed route. One such probe runs at a time.
struct RelaySelector {
    /// The last leader, if a connection to it failed before this discovery.
    unreachable_leader: Option<SocketAddr>,
    is_probing: bool,
}

impl RelaySelector {
    /// Returns the route to probe after `follower` has named `leader`.
    fn select_route(
        &mut self,
        follower: SocketAddr,
        leader: SocketAddr,
        errors: &ProbeErrors,
    ) -> Option<Route> {
        let is_unreachable = match errors.get(&leader) {
            Some(Some(error)) => is_connection_error(error),
            _ => self.unreachable_leader == Some(leader),
        };
        (is_unreachable && !std::mem::replace(&mut self.is_probing, true))
            .then_some(Route { address: leader, relay: Some(follower) })
    }
}

impl MetadataClient {
    pub(super) async fn find_leader(&self) -> Result<Leader, Error> {
        if let Some(leader) = self.0.state.lock().leader {
            return Ok(leader);
        }
        let _discovery = self.0.discovery.lock().await;
        if let Some(leader) = self.0.state.lock().leader {
            return Ok(leader);
        }
        self.0.preparation.clone().await;
        // Boxed to keep this rare path out of the size and the type of every call's future.
        let route = self.probe_replicas().boxed().await?;
        let leader = self.record_leader(&mut self.0.state.lock(), route);
        if let Some(relay) = route.relay {
            tracing::warn!(leader = %route.address, %relay, "cannot reach the metadata leader; a follower relays the calls");
            self.0.runtime.spawn(Self::restore_direct_route(Arc::downgrade(&self.0), leader));
        }
        Ok(leader)
    }

    /// Probes the link to a relayed `leader`, until it works or the route changes.
    async fn restore_direct_route(shared: Weak<Shared>, leader: Leader) {
        let route = Route { relay: None, ..leader.route };
        let mut delay = Duration::ZERO;
        while let Some(client) = shared.upgrade().map(Self)
            && client.0.state.lock().leader == Some(leader)
        {
            if client.probe_route(route, delay).await.2.is_ok()
                && let Some(current) = &mut client.0.state.lock().leader
                && *current == leader
            {
                current.route = route;
            }
            delay = RETRY_BACKOFF.increase_delay(delay);
        }
    }

    /// Probes every replica independently, so that a silent one, or a hint to it, delays nothing.
    async fn probe_replicas(&self) -> Result<Route, Error> {
        let (mut probes, mut errors) = (FuturesUnordered::new(), ProbeErrors::new());
        let mut relays =
            RelaySelector { unreachable_leader: self.0.state.lock().unreachable_leader, is_probing: false };
        loop {
            for address in self.get_addresses() {
                errors.entry(address).or_insert_with(|| {
                    probes.push(self.probe_route(Route { address, relay: None }, Duration::ZERO));
                    None
                });
            }
            let Some((route, delay, result)) = probes.next().await else {
                let reason = "the list of metadata addresses is empty".to_owned();
                return Err(CallError::Service(MetadataError::InvalidRequest(reason)));
            };
            let error = match result {
                Err(_) if route.relay.is_some() => {
                    relays.is_probing = false;
                    continue;
                }
                Err(error @ CallError::Service(MetadataError::NotLeader { leader })) => {
                    self.add_addresses(leader);
                    let relayed =
                        leader.and_then(|leader| relays.select_route(route.address, leader, &errors));
                    relayed
                        .into_iter()
                        .for_each(|route| probes.push(self.probe_route(route, Duration::ZERO)));
                    error
                }
                Err(error @ CallError::Rpc(_)) => error,
                Ok(()) | Err(CallError::Service(_)) => return Ok(route),
            };
            errors.insert(route.address, Some(error));
            self.record_discovery_error(&errors)?;
            probes.push(self.probe_route(route, RETRY_BACKOFF.increase_delay(delay)));
        }
    }

    /// Returns whether a replica other than the leader answers within `timeout`.
    pub async fn probe_followers(&self, timeout: Duration) -> bool {
        let routes = self.get_addresses().into_iter().map(|address| Route { address, relay: None });
        let probes: FuturesUnordered<_> =
            routes.map(|route| self.call_route(route, Lane::Control, CheckLeader)).collect();
        let has_follower_answered = probes.any(|result| {
            std::future::ready(matches!(result, Err(CallError::Service(MetadataError::NotLeader { .. }))))
        });
        self.0.runtime.run_with_timeout(timeout, has_follower_answered).await.unwrap_or(false)
    }

    /// Fails if further probes cannot succeed.
    fn record_discovery_error(&self, errors: &ProbeErrors) -> Result<(), Error> {
        let mut state = self.0.state.lock();
        // A refusal can come from a former member's address that something else now uses. Once a leader has
        // accepted the credential, it therefore counts only if every address refuses.
        let counts_refusals = state.discovery_count == 0
            || errors.values().all(|error| error.as_ref().is_some_and(is_permanent));
        let counted = errors.values().flatten().filter(|error| counts_refusals || !is_permanent(error));
        if let Some(error) = counted.max_by_key(|error| get_relevance(error)) {
            if is_permanent(error) && errors.values().all(Option::is_some) {
                return Err(error.clone());
            }
            state.discovery_error = error.clone();
        }
        Ok(())
    }

    async fn probe_route(&self, route: Route, delay: Duration) -> (Route, Duration, Result<(), Error>) {
        if delay.is_zero() {
            return (route, delay, self.call_route(route, Lane::Control, CheckLeader).await);
        }
        // The delay overlaps the wait, so that an election's winner nearly always holds a probe.
        let next_probe = self.0.runtime.sleep(self.0.runtime.add_jitter(delay));
        let result = self.call_route(route, Lane::Poll, WaitForLeadership).await;
        if result.is_err() {
            next_probe.await;
        }
        (route, delay, result)
    }
}

fn is_permanent(error: &Error) -> bool {
    matches!(error, CallError::Rpc(RpcError::Refused { .. } | RpcError::Malformed(_)))
}

/// Orders a replica's answer above a refusal, and a refusal above an unreachable replica.
fn get_relevance(error: &Error) -> (bool, bool) {
    (matches!(error, CallError::Service(_)), is_permanent(error))
}
