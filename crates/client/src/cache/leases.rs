//! Renews the read leases, and returns those that the leader recalls.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefs_layout::BootTime;
use stripefs_protocol::metadata::{LeaseRenewal, RenewLeases};
use stripefs_protocol::timing::{
    LEASE_DURATION, LEASE_POLL_INTERVAL, UNREACHABLE_TIMEOUT, shorten_by_rate_error,
};
use stripefs_rpc::Lane;

use super::CacheState;
use crate::context::Context;
use crate::session::Session;

/// A reply that more recalls than this have overtaken is not cached.
const MAX_RECENT_RECALL_COUNT: usize = 256;

/// A cache that is unused for this long lets its leases expire, so that idle mounts cost the leader little.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Half of the time for which the leader keeps expired leases renewable.
const IDLE_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

impl CacheState {
    fn apply_renewal(&mut self, renewal: LeaseRenewal, expiry: BootTime) {
        if renewal.holder.leader_term < self.leader_term {
            return;
        } else if self.holder != Some(renewal.holder) {
            self.replace_holder(Some(renewal.holder));
        }
        let new_count = renewal.recall_count.saturating_sub(self.recall_count) as usize;
        let files = &renewal.recalled_files;
        self.recent_recalls.extend(&files[files.len().saturating_sub(new_count)..]);
        self.recent_recalls.drain(..self.recent_recalls.len().saturating_sub(MAX_RECENT_RECALL_COUNT));
        files.iter().for_each(|&file| self.remove_file(file));
        self.recall_count = self.recall_count.max(renewal.recall_count);
        self.expiry = self.expiry.max(expiry);
    }
}

impl Context {
    /// Runs until it is dropped.
    pub(crate) async fn renew_leases(&self, session: &Session) {
        self.cache.enablement.wait().await;
        self.cache.lock_state().last_use_time = self.runtime.get_boot_time();
        loop {
            // The leases count from the send, because the reply may be delayed.
            let send_time = self.runtime.get_boot_time();
            let call = {
                let state = self.cache.lock_state();
                let is_idle = send_time - state.last_use_time > IDLE_TIMEOUT;
                RenewLeases {
                    session: session.id,
                    holder: state.holder,
                    recall_count: state.recall_count,
                    is_idle,
                }
            };
            let is_idle = call.is_idle;
            match self.call_metadata_on_lane(Lane::Poll, call, Some(UNREACHABLE_TIMEOUT / 2)).await {
                Ok(renewal) if is_idle => {
                    self.cache.lock_state().apply_renewal(renewal, BootTime::default());
                    // Until its leases have expired, the client must hear recalls.
                    if self.runtime.get_boot_time() >= self.cache.lock_state().expiry {
                        _ = self
                            .runtime
                            .run_with_timeout(IDLE_RENEWAL_INTERVAL, self.cache.expired_use.notified())
                            .await;
                    }
                }
                Ok(renewal) => {
                    self.cache
                        .lock_state()
                        .apply_renewal(renewal, send_time + shorten_by_rate_error(LEASE_DURATION));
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
