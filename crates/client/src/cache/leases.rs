//! Renews the read leases, and returns those that the leader recalls.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use stripefs_layout::{BootTime, SessionId};
use stripefs_protocol::metadata::{LeaseRenewal, RenewLeases};
use stripefs_protocol::timing::{
    LEASE_DURATION, LEASE_POLL_INTERVAL, LEASE_RENEWAL_MARGIN, UNREACHABLE_TIMEOUT, shorten_by_rate_error,
};
use stripefs_rpc::Lane;

use super::{Cache, CacheState};
use crate::context::Context;
use crate::session::Session;

/// A reply that more recalls than this have overtaken is not cached.
const MAX_RECENT_RECALL_COUNT: usize = 256;

/// A cache that is unused for this long lets its leases expire, so that idle mounts delay no change.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Half of the time for which the leader keeps expired leases renewable.
const IDLE_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

impl CacheState {
    /// Extends the leases from `lease_start`, unless the request was idle. Returns whether `renewal` has a new recall.
    pub(crate) fn apply_renewal(&mut self, renewal: LeaseRenewal, lease_start: Option<BootTime>) -> bool {
        if renewal.holder.leader_term < self.leader_term {
            return false;
        } else if self.holder != Some(renewal.holder) {
            self.replace_holder(Some(renewal.holder));
        }
        let new_count = renewal.recall_count.saturating_sub(self.recall_count) as usize;
        let files = &renewal.recalled_files;
        self.recent_recalls.extend(&files[files.len().saturating_sub(new_count)..]);
        self.recent_recalls.drain(..self.recent_recalls.len().saturating_sub(MAX_RECENT_RECALL_COUNT));
        files.iter().for_each(|&file| self.remove_file(file));
        self.recall_count = self.recall_count.max(renewal.recall_count);
        let expiry = lease_start.map(|time| time + shorten_by_rate_error(LEASE_DURATION));
        self.expiry = self.expiry.max(expiry.unwrap_or_default());
        new_count > 0
    }
}

impl Cache {
    /// Returns the request, unless the cache is disabled, and the time for which the leader may hold it.
    pub(crate) fn build_renewal(&self, session: SessionId, now: BootTime) -> (Option<RenewLeases>, Duration) {
        self.expired_use.notified().now_or_never();
        if !self.is_enabled() {
            return (None, Duration::MAX);
        }
        let mut state = self.lock_state();
        if state.renewing_session.replace(session) != Some(session) {
            state.last_use_time = now;
        }
        let is_idle = now - state.last_use_time > IDLE_TIMEOUT;
        let call = RenewLeases { session, holder: state.holder, recall_count: state.recall_count, is_idle };
        let hold =
            if is_idle { Duration::MAX } else { (state.expiry - now).saturating_sub(LEASE_RENEWAL_MARGIN) };
        (Some(call), hold)
    }

    /// Follows a [`Self::build_renewal`] that extends nothing, and completes once the leases are needed.
    pub(crate) async fn wait_for_use(&self) {
        self.expired_use.notified().await;
    }
}

impl Context {
    /// Serves only a leader of the previous release.
    pub(crate) async fn renew_leases(&self, session: &Session) -> ! {
        loop {
            // The leases count from the send, because the reply may be delayed.
            let send_time = self.runtime.get_boot_time();
            let (Some(call), _) = self.cache.build_renewal(session.id, send_time) else {
                self.cache.wait_for_use().await;
                continue;
            };
            let is_idle = call.is_idle;
            match self.call_metadata_on_lane(Lane::Poll, call, Some(UNREACHABLE_TIMEOUT / 2)).await {
                Ok(renewal) => {
                    self.cache.lock_state().apply_renewal(renewal, (!is_idle).then_some(send_time));
                    // Until its leases have expired, the client must hear recalls.
                    if is_idle && self.runtime.get_boot_time() >= self.cache.lock_state().expiry {
                        _ = self
                            .runtime
                            .run_with_timeout(IDLE_RENEWAL_INTERVAL, self.cache.wait_for_use())
                            .await;
                    }
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot renew the read leases");
                    self.runtime.sleep(LEASE_POLL_INTERVAL).await;
                }
            }
        }
    }

    /// Opens the session that leases need, in the background.
    pub(super) fn request_session(self: &Arc<Self>) {
        if self.sessions.get_current().is_none() && self.cache.begin_opening_session() {
            let context = self.clone();
            self.runtime.spawn(async move {
                if let Err(error) = context.get_session().await {
                    tracing::debug!(%error, "cannot open a session for read leases");
                }
                context.cache.is_opening_session.store(false, Ordering::SeqCst);
            });
        }
    }
}
