//! Renews the read leases, and returns those that the leader recalls.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefs_layout::BootTime;
use stripefs_protocol::metadata::{LeaseRenewal, RenewLeases};
use stripefs_protocol::timing::{LEASE_DURATION, LEASE_POLL_INTERVAL, UNREACHABLE_TIMEOUT};
use stripefs_rpc::Lane;

use super::CacheState;
use crate::clock::shorten_by_rate_error;
use crate::context::Context;
use crate::session::Session;

/// A reply that more recalls than this have overtaken is not cached.
const MAX_RECENT_RECALL_COUNT: usize = 256;

impl CacheState {
    /// `send_time` is when the request was sent, because its reply may have been delayed.
    fn apply_renewal(&mut self, renewal: LeaseRenewal, send_time: BootTime) {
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
        self.expiry = self.expiry.max(send_time + shorten_by_rate_error(LEASE_DURATION));
    }
}

impl Context {
    /// Runs until it is dropped.
    pub(crate) async fn renew_leases(&self, session: &Session) {
        self.cache.enablement.wait().await;
        loop {
            let call = {
                let state = self.cache.lock_state();
                RenewLeases { session: session.id, holder: state.holder, recall_count: state.recall_count }
            };
            let send_time = self.runtime.get_boot_time();
            match self.call_metadata_on_lane(Lane::Poll, call, Some(UNREACHABLE_TIMEOUT / 2)).await {
                Ok(renewal) => self.cache.lock_state().apply_renewal(renewal, send_time),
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
