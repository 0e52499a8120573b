//! The client's one periodic call, which renews its session and all of its leases, and carries its reports.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, SessionId, Timestamp};
use stripefs_protocol::metadata::{
    AcknowledgePageRecalls, MetadataError, PollSession, RenewSession, Renewal, RenewalId, ReportClock,
    SessionReports, WakePoll,
};
use stripefs_protocol::timing::{
    CLOCK_TOLERANCE, SESSION_POLL_INTERVAL, SESSION_TIMEOUT, SILENCE_TIMEOUT, shorten_by_rate_error,
};
use stripefs_rpc::Lane;

use super::{RENEWAL_DELAY, Session, detect_expiry};
use crate::activity::ActivityReporter;
use crate::context::Context;
use crate::{Error, Result};

/// The renewal after a failure lists all layout locks.
const RENEWAL_BACKOFF: Backoff = Backoff::new(RENEWAL_DELAY, Duration::from_millis(320));
const POLL_TIMEOUT: Duration = SESSION_TIMEOUT.checked_div(3).unwrap();

/// Returns whether a report that was last sent `elapsed` ago must go with a poll that the leader may hold for `hold`.
pub(crate) fn is_report_due(interval: Duration, elapsed: Duration, hold: Duration) -> bool {
    elapsed >= interval / 2 && elapsed + hold > interval + interval / 10
}

/// What one session's polls carry from each to the next.
pub(super) struct Poller<'a> {
    context: &'a Arc<Context>,
    session: &'a Session,
    acknowledged: Option<RenewalId>,
    /// The term of the latest sample of the cluster clock.
    sample_term: Option<u64>,
    activity: ActivityReporter,
    /// The last poll ended at an event, which may have ended those of all clients.
    needs_new_phase: bool,
}

impl<'a> Poller<'a> {
    pub(super) fn new(context: &'a Arc<Context>, session: &'a Session) -> Self {
        let activity = ActivityReporter::new(context.runtime.get_boot_time());
        Self { context, session, acknowledged: None, sample_term: None, activity, needs_new_phase: true }
    }

    pub(super) async fn run_until_end(mut self) {
        let (context, session) = (self.context, self.session);
        loop {
            let has_previous_leader = tokio::select! {
                biased;
                has_previous_leader = self.run_renewals(false) => has_previous_leader,
                never = context.acknowledge_page_recalls(session.id) => never,
            };
            if !has_previous_leader {
                return;
            }
            // A leader of the previous release takes a separate request for each part of a poll.
            tokio::select! {
                biased;
                has_new_leader = self.run_renewals(true) => if !has_new_leader { return },
                never = context.renew_leases(session) => never,
            }
        }
    }

    /// Returns false once the session has ended, and true once the leader may need the other kind of requests.
    async fn run_renewals(&mut self, is_separate: bool) -> bool {
        // Only a leader that has answered before and after the refusal of a poll is known to be the one that refused it.
        let (context, refusing_term, mut backoff) = (self.context, self.sample_term, Duration::ZERO);
        while !self.session.has_ended() {
            context.cache.release_retained_opens(context.runtime.get_boot_time());
            // Only this task remains once the user has dropped every handle.
            if Arc::strong_count(context) == 1 || context.check_open().is_err() {
                if let Err(error) = context.close_session().await {
                    tracing::debug!(%error, "cannot close the session, which will expire instead");
                }
                return false;
            }
            let result =
                if is_separate { self.send_separate_requests().await } else { self.send_poll().await };
            if detect_expiry(self.session, &result) {
                if context.check_open().is_ok() {
                    tracing::warn!(session = %self.session.id, "the session has expired or was evicted, and its file locks are lost");
                }
                return false;
            }
            if let Err(error) = result {
                tracing::debug!(%error, "cannot renew the session");
                // The updates may be lost, so the next renewal lists all locks.
                self.acknowledged = None;
                if !is_separate && matches!(error, Error::Metadata(MetadataError::InvalidRequest(_))) {
                    return true;
                }
                backoff = RENEWAL_BACKOFF.increase_delay(backoff);
                context.runtime.sleep(context.runtime.add_jitter(backoff)).await;
                continue;
            }
            backoff = Duration::ZERO;
            if is_separate && self.acknowledged.is_some() && self.sample_term != refusing_term {
                return true;
            }
        }
        false
    }

    fn build_renewal(&self) -> RenewSession {
        let mut table = self.context.sessions.layout_locks.lock();
        let (is_complete, updates) = table.take_updates(self.acknowledged.is_none());
        RenewSession {
            session: self.session.id,
            acknowledged: self.acknowledged.filter(|_| !is_complete),
            updates,
            uses_page_leases: table.uses_page_leases(),
            successor: self.context.handover.get().map(|_| self.context.id),
        }
    }

    /// Returns once the next poll is due.
    async fn send_poll(&mut self) -> Result<()> {
        let (context, session) = (self.context, self.session.id);
        let send_time = context.runtime.get_boot_time();
        let (leases, lease_hold) = context.cache.build_renewal(session, send_time);
        let mut max_hold = lease_hold.min(context.get_job_report_interval()).min(SESSION_POLL_INTERVAL);
        if self.needs_new_phase {
            max_hold = context.runtime.add_jitter(max_hold).saturating_sub(max_hold / 2);
        }
        let jobs = context.take_due_job_report(session, max_hold);
        let reports = SessionReports {
            jobs: jobs.as_ref().map(|jobs| jobs.build_report(session)),
            ..self.activity.take_due_reports(context, session, max_hold)
        };
        let is_idle = leases.as_ref().is_none_or(|call| call.is_idle);
        let poll = PollSession { renewal: self.build_renewal(), leases, reports, max_hold };
        let mut call = pin!(context.call_metadata_on_lane(Lane::Poll, poll, Some(POLL_TIMEOUT)));
        let reply = tokio::select! {
            biased;
            result = &mut call => result,
            never = context.wake_poll_on_use(session), if is_idle => never,
        }?;

        let lease_start = send_time + shorten_by_rate_error(reply.lease_offset);
        let has_recalls = reply.leases.is_some_and(|renewal| {
            context.cache.lock_state().apply_renewal(renewal, (!is_idle).then_some(lease_start))
        });
        jobs.inspect(|jobs| context.apply_allotments(jobs, reply.allotments));
        context.record_cluster_version(reply.cluster_version);
        context.metadata.record_membership_digest(reply.membership_digest);
        context.call_window.record_backlog(reply.waiting_client_count);
        self.needs_new_phase = !reply.has_timed_out;
        self.apply_renewal(reply.renewal, send_time, lease_start, SESSION_POLL_INTERVAL).await;
        // A change waits for the acknowledgement of its recall.
        if !has_recalls {
            tokio::select! {
                biased;
                () = context.cache.wait_for_use(), if is_idle => {}
                () = context.wait_before_renewal() => {}
            }
        }
        Ok(())
    }

    /// Like [`Self::send_poll`], without the read leases.
    async fn send_separate_requests(&mut self) -> Result<()> {
        let (context, session, call) = (self.context, self.session.id, self.build_renewal());
        let hold = call.get_max_hold();
        // Only the updates of `call` can acknowledge these.
        context.sessions.layout_locks.lock().page_leases.take_finished_recalls();
        let reports = self.activity.take_due_reports(context, session, hold);
        let (jobs, sender) = (context.take_due_job_report(session, hold), context.clone());
        context.runtime.spawn(async move {
            sender.send_job_reports(session, Vec::from_iter(jobs)).await;
            sender.send_activity_reports(reports).await;
        });
        let send_time = context.runtime.get_boot_time();
        let renewal = context.call_metadata_on_lane(Lane::Poll, call, Some(POLL_TIMEOUT)).await?;
        self.apply_renewal(renewal, send_time, send_time, hold).await;
        context.wait_before_renewal().await;
        Ok(())
    }

    /// The leader may hold the next renewal for `hold`.
    async fn apply_renewal(
        &mut self,
        renewal: Renewal,
        send_time: BootTime,
        lease_start: BootTime,
        hold: Duration,
    ) {
        let (context, session) = (self.context, self.session);
        session.extend_lease(lease_start);
        context.record_session(session);
        // The acknowledgement tells a new leader that it need not wait for this client's leases.
        renewal.id.inspect(|id| context.cache.record_leader_term(id.leader_term));
        renewal.id.inspect(|id| context.sessions.version_link.record_leader_term(id.leader_term));
        self.acknowledged = renewal.id;
        session.has_asserted_locks.fetch_or(renewal.id.is_some(), Ordering::SeqCst);
        context.sessions.record_quota_revision(renewal.quota_revision);
        context.apply_page_renewal(&renewal, lease_start, hold);
        let revoked_files = context.sessions.layout_locks.lock().apply_renewal(&renewal);
        renewal.revocations.iter().for_each(|&(file, _)| context.cache.release_unused_open(file));
        for (file, generation) in revoked_files {
            file.upgrade().into_iter().for_each(|file| file.notify_revocation(generation));
        }
        if let Some((id, leader_time)) = renewal.id.zip(renewal.wall_time) {
            let is_new_term = self.sample_term.is_some_and(|term| term != id.leader_term);
            if context.synchronize_clock(leader_time, send_time, is_new_term).await.is_ok() {
                self.sample_term = Some(id.leader_term);
            }
        }
    }
}

impl Context {
    async fn wait_before_renewal(&self) {
        _ = self.runtime.run_with_timeout(RENEWAL_DELAY, self.sessions.recall_acknowledged.notified()).await;
    }

    async fn acknowledge_page_recalls(&self, session: SessionId) -> ! {
        loop {
            self.sessions.recall_finished.notified().await;
            let recalls = self.sessions.layout_locks.lock().page_leases.take_finished_recalls();
            // After a failure the next poll acknowledges them.
            let call = AcknowledgePageRecalls { session, recalls };
            if !call.recalls.is_empty() {
                _ = Box::pin(self.metadata.call(call, Some(SESSION_POLL_INTERVAL))).await;
            }
        }
    }

    /// Makes the leader answer the poll in flight, which extends no read lease, once the cache is used.
    async fn wake_poll_on_use(&self, session: SessionId) -> ! {
        self.cache.wait_for_use().await;
        // After a failure the poll ends at its usual time.
        _ = Box::pin(self.metadata.call(WakePoll { session }, Some(SESSION_POLL_INTERVAL))).await;
        std::future::pending().await
    }

    /// A new leader may have restarted, so that only its clients know the time. It commits no change of a file
    /// before the next renewal has acknowledged its term.
    async fn synchronize_clock(
        &self,
        mut leader_time: Timestamp,
        mut send_time: BootTime,
        is_new_term: bool,
    ) -> Result<()> {
        let time = self.write_clock.get_time(&self.runtime);
        if is_new_term && time - leader_time > CLOCK_TOLERANCE {
            send_time = self.runtime.get_boot_time();
            leader_time =
                Box::pin(self.call_metadata_on_lane(Lane::Poll, ReportClock { time }, Some(SILENCE_TIMEOUT)))
                    .await?;
        }
        self.write_clock.record_sample(leader_time, send_time, self.runtime.get_boot_time());
        Ok(())
    }
}
