//! Moves the calls away from a former leader that answers none of them, although it still sends keepalives.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefs_protocol::metadata::{MetadataError, WaitForLeadership};
use stripefs_protocol::timing::{POLL_QUIET_DURATION, UNREACHABLE_TIMEOUT};

use super::{Leader, MetadataClient, Route};
use crate::{CallError, Lane};

const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// The interval grows with the call's wait up to this, because a leader that stays silent without a successor is busy.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(2);

impl MetadataClient {
    /// Runs beside a call to `leader`, and completes once another replica is known to lead.
    pub(super) async fn wait_for_successor(&self, leader: Leader) {
        let start_time = self.0.runtime.get_boot_time();
        loop {
            let leader_found = self.0.leader_found.notified();
            {
                let (mut state, now) = (self.0.state.lock(), self.0.runtime.get_boot_time());
                if state.leader.is_some_and(|current| current.route.address != leader.route.address) {
                    return;
                }
                if now >= *state.successor_search_time.get_or_insert(now + POLL_QUIET_DURATION) {
                    let interval = ((now - start_time) / 5).clamp(SEARCH_INTERVAL, MAX_SEARCH_INTERVAL);
                    state.successor_search_time = Some(now + interval);
                    self.0.runtime.spawn(self.clone().search_successor(leader, state.discovery_count));
                }
            }
            _ = self.0.runtime.run_with_timeout(SEARCH_INTERVAL, leader_found).await;
        }
    }

    /// Sends nothing to `leader`, and delays no call to it, because it may only be busy. The replicas hold each probe
    /// until about the next search, so an election's winner is found before the page leases of all mounts need coordinators.
    async fn search_successor(self, leader: Leader, discovery_count: u64) {
        let addresses = self.get_addresses().into_iter().filter(|address| *address != leader.route.address);
        let transport = &self.0.transport;
        let mut probes: FuturesUnordered<_> =
            addresses
                .map(|address| async move {
                    (address, transport.call(address, Lane::Poll, WaitForLeadership).await)
                })
                .collect();
        while let Ok(Some((address, result))) =
            self.0.runtime.run_with_timeout(UNREACHABLE_TIMEOUT, probes.next()).await
        {
            match result {
                Ok(()) => {
                    let mut state = self.0.state.lock();
                    if state.discovery_count == discovery_count {
                        self.record_leader(&mut state, Route { address, relay: None });
                    }
                    return;
                }
                Err(CallError::Service(MetadataError::NotLeader { leader })) => self.add_addresses(leader),
                Err(_) => {}
            }
        }
    }
}
