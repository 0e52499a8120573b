//! Tells a server on which the tier hangs from a slow tier: another server reads the marker, and this one does not.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_protocol::archive::{AccessTier, TierAction};
use stripefs_rpc::Lane;

use crate::Controller;

/// A server is probed at this interval while one of its calls is unanswered for as long.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Far below `PROBE_TIMEOUT`, so that the usual variation of a busy tier is no proof.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct ProbeState {
    next_probe_time: BootTime,
    avoidance_end: BootTime,
}

#[derive(Default)]
pub(crate) struct HungServers(Mutex<BTreeMap<SocketAddr, ProbeState>>);

impl Controller {
    pub(super) fn is_tier_hung(&self, server: SocketAddr) -> bool {
        self.runtime.get_boot_time() < self.get_avoidance_end(server)
    }

    fn get_avoidance_end(&self, server: SocketAddr) -> BootTime {
        self.hung_servers.0.lock().get(&server).map(|state| state.avoidance_end).unwrap_or_default()
    }

    /// Returns once a probe that ends after this call finds the tier hung on `server`.
    pub(super) async fn wait_for_hung_tier(&self, server: SocketAddr, tier_revision: u64) {
        let previous_end = self.get_avoidance_end(server);
        let reads_marker = |server, timeout| async move {
            let call = AccessTier { tier_revision, action: TierAction::CheckMarker };
            self.call_storage_with_timeout(server, Lane::Control, call, timeout).await.is_ok()
        };
        while self.get_avoidance_end(server) == previous_end {
            self.runtime.sleep(PROBE_INTERVAL).await;
            if self.claim_probe(server)
                && let Some(other) = self.choose_server(Some(server)).filter(|&other| other != server)
                && join(reads_marker(server, PROBE_TIMEOUT), reads_marker(other, COMPARISON_TIMEOUT)).await
                    == (false, true)
            {
                tracing::warn!(%server, "the archive tier does not answer a storage server");
                let avoidance_end = self.runtime.get_boot_time() + AVOIDANCE_DURATION;
                self.hung_servers.0.lock().entry(server).or_default().avoidance_end = avoidance_end;
            }
        }
    }

    fn claim_probe(&self, server: SocketAddr) -> bool {
        let (now, mut servers) = (self.runtime.get_boot_time(), self.hung_servers.0.lock());
        let state = servers.entry(server).or_default();
        let is_due = now >= state.next_probe_time;
        if is_due {
            state.next_probe_time = now + PROBE_INTERVAL;
        }
        is_due
    }
}
