//! Tells a server on which the tier hangs from a slow tier: another server reads the marker, and this one does not.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_protocol::archive::{AccessTier, TierAction};
use stripefs_rpc::Lane;

use crate::Controller;

/// A server is probed at this interval while one of its calls is unanswered for as long.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A server gets this multiple of the other's time, so that the usual variation of a busy tier is no proof.
const COMPARISON_FACTOR: u32 = 4;
/// A probe that neither server has answered by then proves nothing.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(10);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct ProbeState {
    next_probe_time: BootTime,
    avoidance_end: BootTime,
}

#[derive(Default)]
pub(super) struct HungServers {
    servers: Mutex<BTreeMap<SocketAddr, ProbeState>>,
    last_marker_time: Mutex<Option<BootTime>>,
}

impl Controller {
    pub(super) fn is_tier_hung(&self, server: SocketAddr) -> bool {
        self.runtime.get_boot_time() < self.get_avoidance_end(server)
    }

    fn get_avoidance_end(&self, server: SocketAddr) -> BootTime {
        self.tier_load
            .hung_servers
            .servers
            .lock()
            .get(&server)
            .map(|state| state.avoidance_end)
            .unwrap_or_default()
    }

    /// Returns once a probe that ends after this call finds the tier hung on `server`.
    pub(super) async fn wait_for_hung_tier(&self, server: SocketAddr, tier_revision: u64) {
        let previous_end = self.get_avoidance_end(server);
        while self.get_avoidance_end(server) == previous_end {
            self.runtime.sleep(PROBE_INTERVAL).await;
            if self.claim_probe(server) && self.compare_servers(server, tier_revision).await {
                tracing::warn!(%server, "the archive tier does not answer a storage server");
                let avoidance_end = self.runtime.get_boot_time() + AVOIDANCE_DURATION;
                self.tier_load.hung_servers.servers.lock().entry(server).or_default().avoidance_end =
                    avoidance_end;
            }
        }
    }

    /// Returns whether another server reads the marker, and `server` fails or takes several times as long.
    async fn compare_servers(&self, server: SocketAddr, tier_revision: u64) -> bool {
        let (runtime, start_time) = (&self.runtime, self.runtime.get_boot_time());
        let read_marker = |server, timeout| {
            let call = AccessTier { tier_revision, action: TierAction::CheckMarker };
            let reply = self.call_storage_with_timeout(server, Lane::Control, call, timeout);
            async move {
                reply.await.ok()?;
                let now =
                    *self.tier_load.hung_servers.last_marker_time.lock().insert(runtime.get_boot_time());
                Some(now - start_time)
            }
        };
        let own_read = read_marker(server, COMPARISON_FACTOR * COMPARISON_TIMEOUT);
        let other = self.choose_server(Some(server)).filter(|&other| other != server);
        let other_read = OptionFuture::from(other.map(|other| read_marker(other, COMPARISON_TIMEOUT)));
        let comparison = async {
            let other_duration = other_read.await.flatten();
            let timeout = other_duration
                .map_or(COMPARISON_TIMEOUT, |duration| MIN_PROBE_TIMEOUT.max(COMPARISON_FACTOR * duration));
            runtime.sleep(start_time + timeout - runtime.get_boot_time()).await;
            other_duration.is_some()
        };
        tokio::select! {
            biased;
            Some(_) = own_read => false,
            is_hung = comparison => is_hung,
        }
    }

    pub(super) fn was_marker_read_within(&self, duration: Duration) -> bool {
        let last_time = *self.tier_load.hung_servers.last_marker_time.lock();
        last_time.is_some_and(|time| self.runtime.get_boot_time() - time < duration)
    }

    fn claim_probe(&self, server: SocketAddr) -> bool {
        let (now, mut servers) = (self.runtime.get_boot_time(), self.tier_load.hung_servers.servers.lock());
        let state = servers.entry(server).or_default();
        let is_due = now >= state.next_probe_time;
        if is_due {
            state.next_probe_time = now + PROBE_INTERVAL;
        }
        is_due
    }
}
