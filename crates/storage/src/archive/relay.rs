//! Finds another server through which this one reads the tier, while it does not reach the tier itself.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_protocol::archive::{AccessTier, ArchiveError, TierAction};
use stripefs_rpc::Lane;
use tokio::sync::oneshot;

use crate::node::Node;

/// A server whose marker takes longer is passed, if that of another takes much less.
const MARKER_TIMEOUT: Duration = Duration::from_secs(1);
/// Beyond `MARKER_TIMEOUT`, this server gets this multiple of the other's time.
const COMPARISON_FACTOR: u32 = 3;
/// The longest wait for the markers of the other servers, and for an earlier read of this one's.
const SLOW_MARKER_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// After this long, a server that uses a relay tries the tier again.
const RELAY_LIFETIME: Duration = Duration::from_secs(10);
const PROBED_PEER_COUNT: usize = 6;

#[derive(Default)]
pub(super) struct TierRoute {
    /// The relay that the last check has chosen, and its time.
    last_check: Mutex<Option<(Option<SocketAddr>, BootTime)>>,
    check_lock: tokio::sync::Mutex<()>,
    /// Held while the marker is read, so that those requests do not pile up on a silent tier.
    marker_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Node {
    pub(super) async fn check_marker(self: &Arc<Self>) -> Result<(), ArchiveError> {
        let create_error = || ArchiveError::Unavailable("it has not answered a read of its marker".into());
        let lock = self.archive.get_current(0)?.route.marker_lock.clone().lock_owned();
        let guard =
            self.runtime.run_with_timeout(SLOW_MARKER_TIMEOUT, lock).await.map_err(|_| create_error())?;
        let (node, (sender, receiver)) = (self.clone(), oneshot::channel());
        // A dropped request would leave its thread on a hung file system, and release the lock for the next.
        self.runtime.spawn(async move {
            _ = sender.send(async { node.get_archive(0).await?.check_marker().await }.await);
            drop(guard);
        });
        receiver.await.map_err(|_| create_error())?
    }

    /// Returns `None` if this server reads the tier itself.
    pub(crate) fn get_tier_relay(self: &Arc<Self>, peers: &[SocketAddr]) -> Option<SocketAddr> {
        let current = self.archive.get_current(0).ok()?;
        let (relay, time) = (*current.route.last_check.lock())?;
        if relay.is_some()
            && self.runtime.get_boot_time() - time >= RELAY_LIFETIME
            && current.route.check_lock.try_lock().is_ok()
        {
            let (node, peers) = (self.clone(), peers.to_vec());
            self.runtime.spawn(async move { _ = node.choose_tier_relay(&peers).await });
        }
        relay
    }

    /// Returns one of `peers` that reaches the tier, unless this server does.
    pub(crate) async fn choose_tier_relay(self: &Arc<Self>, peers: &[SocketAddr]) -> Option<SocketAddr> {
        let (runtime, current) = (&self.runtime, self.archive.get_current(0).ok()?);
        let _guard = current.route.check_lock.lock().await;
        let last_check = *current.route.last_check.lock();
        let previous = last_check.and_then(|(relay, _)| relay);
        if last_check.is_some_and(|(_, time)| runtime.get_boot_time() - time < MIN_CHECK_INTERVAL) {
            return previous;
        }
        let probe_peers = async || {
            let (before, after) = peers.split_at((runtime.get_random() as usize).checked_rem(peers.len())?);
            let others = after.iter().chain(before).copied().filter(|&peer| peer != self.options.address);
            let probe_peer = |peer| {
                let call = AccessTier {
                    tier_revision: self.archive.get_revision(),
                    action: TierAction::CheckMarker,
                };
                self.transport.call(peer, Lane::Control, call).map_ok(move |()| peer).boxed()
            };
            let probes =
                Vec::from_iter(previous.into_iter().chain(others).take(PROBED_PEER_COUNT).map(probe_peer));
            let first_success = (!probes.is_empty()).then(|| select_ok(probes))?;
            Some(runtime.run_with_timeout(SLOW_MARKER_TIMEOUT, first_success).await.ok()?.ok()?.0)
        };
        let find_faster_peer = async {
            runtime.sleep(MARKER_TIMEOUT).await;
            let start_time = runtime.get_boot_time();
            let peer = probe_peers().await?;
            let duration = runtime.get_boot_time() - start_time;
            if duration > MARKER_TIMEOUT {
                runtime.sleep((COMPARISON_FACTOR - 1) * duration).await;
            }
            Some(peer)
        };
        let relay = tokio::select! {
            biased;
            result = self.check_marker() => match result {
                Err(ArchiveError::Unavailable(_)) => probe_peers().await,
                _ => None,
            },
            peer = find_faster_peer => peer,
        };
        if let Some(relay) = relay.filter(|_| previous.is_none()) {
            tracing::warn!(%relay, "this server does not reach the archive tier, and reads it through another");
        }
        *current.route.last_check.lock() = Some((relay, runtime.get_boot_time()));
        relay
    }
}
