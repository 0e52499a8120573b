//! Answers a client's one periodic call, which renews its session and all of its leases, and carries its reports.
//!
//! The term is confirmed at the end of the hold, and the leases count from that confirmation. So a lease must cover
//! one hold instead of two.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use rustc_hash::FxBuildHasher;
use stripefs_controller_state::list_revoked_names;
use stripefs_layout::BootTime;
use stripefs_protocol::metadata::*;
use stripefs_protocol::timing::SESSION_POLL_INTERVAL;

use super::leader::round_down_time;
use super::{Leader, RETRY_INTERVAL};
use crate::LeaseDefect;
use crate::failure::Result;

/// The polls that time out within one interval share a quorum round, and the wake-ups of the threads.
const REPLY_INTERVAL: Duration = Duration::from_millis(100);

/// A writer's grant follows the revocation that it has caused. Its recalls would otherwise wait for the next poll.
const REVOCATION_DELAY: Duration = Duration::from_millis(5);

impl Leader {
    pub async fn poll_session(&self, poll: PollSession) -> Result<PollReply> {
        let result = self.answer_poll(poll).await;
        if result.is_err() {
            // A deposed leader does not know the sessions of its successor.
            self.confirm_term().await?;
        }
        result
    }

    async fn answer_poll(&self, poll: PollSession) -> Result<PollReply> {
        let PollSession { renewal: request, leases, reports, max_hold } = poll;
        let (arrival_time, session) = (self.runtime.get_boot_time(), request.session);
        let had_recalls =
            leases.as_ref().is_some_and(|call| self.leases.table.lock().acknowledge_recalls(call));
        let is_accepted = self.accept_renewal(&request).await?;
        let SessionReports { activity, slow_calls, jobs } = reports;
        activity.into_iter().for_each(|report| self.record_activity(report));
        slow_calls.into_iter().for_each(|report| self.reports.lock().record_slow_calls(report, arrival_time));
        // The job's other clients get their parts from this demand, while this client's part is computed at the reply.
        let record_jobs =
            || OptionFuture::from(jobs.clone().map(|report| Box::pin(self.record_job_usage(report))));
        record_jobs().await.transpose()?;

        // After one event another is likely, whose reply then waits for no quorum.
        let mut is_confirmed = had_recalls || !request.updates.is_empty();
        if is_confirmed {
            self.confirm_term().await?;
        }
        let end_time = round_down_time(
            arrival_time + max_hold.min(SESSION_POLL_INTERVAL) + REPLY_INTERVAL / 2,
            REPLY_INTERVAL,
        );
        let has_timed_out = is_accepted && self.hold_poll(&request, leases.as_ref(), end_time).await;
        is_confirmed |= self.get_confirmation_time() > arrival_time;
        let skips_confirmation = self.leases.defect == Some(LeaseDefect::SkipPollConfirmation);
        if (has_timed_out || !is_confirmed) && !skips_confirmation {
            self.confirm_term().await?;
        }
        let allotments = record_jobs().await.transpose()?.unwrap_or_default();

        // Any later leader starts its wait after this time.
        let confirmation_time =
            if skips_confirmation { self.runtime.get_boot_time() } else { self.get_confirmation_time() };
        // Each extension shares a lock with its list of recalls. A recall that the list lacks waits for the extension.
        let (lease_start, renewal) = self.with_sessions(|table| {
            let lease_start = table.extend_session(session, confirmation_time)?.max(arrival_time);
            Ok::<_, MetadataError>((
                lease_start,
                is_accepted.then(|| table.answer_renewal(session)).transpose()?,
            ))
        })?;
        let leases = leases.and_then(|call| {
            let mut table = self.leases.table.lock();
            let holder = table.extend_leases(&call, lease_start);
            table.answer_renewal(holder)
        });
        Ok(PollReply {
            renewal: renewal.map(|renewal| self.complete_renewal(renewal)).unwrap_or_default(),
            leases,
            allotments,
            lease_offset: lease_start - arrival_time,
            has_timed_out,
            cluster_version: self.controller.get_cluster_version(),
            membership_digest: self.membership_digest.load(Ordering::Relaxed),
            waiting_client_count: self.request_queue.count_waiting_clients(),
        })
    }

    /// Returns whether `end_time` has come before the client had anything to learn.
    async fn hold_poll(
        &self,
        request: &RenewSession,
        leases: Option<&RenewLeases>,
        end_time: BootTime,
    ) -> bool {
        let now = self.runtime.get_boot_time();
        let mut recall = None;
        if let Some(call) = leases {
            let mut table = self.leases.table.lock();
            match call.holder.filter(|holder| table.is_unexpired(*holder, now)) {
                Some(holder) => match table.wait_for_recall(holder) {
                    None => return false,
                    signal => recall = signal,
                },
                // No change waits for expired leases.
                None if call.is_idle => {}
                None => return false,
            }
        }
        let Some(notification) = self.with_sessions(|table| table.wait_for_notification(request.session))
        else {
            return false;
        };
        let notification = async {
            notification.await;
            if self.with_sessions(|table| table.may_expect_recall(request.session)) {
                self.runtime.sleep(REVOCATION_DELAY).await;
            }
        };
        let has_recall_signal = recall.is_some();
        tokio::select! {
            biased;
            () = notification => false,
            _ = OptionFuture::from(recall), if has_recall_signal => false,
            () = self.runtime.sleep(end_time - now) => true,
        }
    }

    /// Spares each client two periodic queries.
    pub async fn maintain_membership_digest(&self) {
        loop {
            let read_names = || self.read_applied_rows(|view| Ok(list_revoked_names(view)?));
            let names = self.retry_until_success("membership digest", read_names).await;
            let digest = FxBuildHasher.hash_one((names, self.list_metadata_addresses()));
            self.membership_digest.store(digest, Ordering::Relaxed);
            self.runtime.sleep(RETRY_INTERVAL).await;
        }
    }

    pub fn list_metadata_addresses(&self) -> Vec<std::net::SocketAddr> {
        let addresses = self.store.list_replicas().into_iter().map(|replica| replica.address);
        std::collections::BTreeSet::from_iter(addresses).into_iter().collect()
    }
}
