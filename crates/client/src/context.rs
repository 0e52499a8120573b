//! The state that all handles of one client share, and its calls to the metadata service.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_call_journal::ChangeKind;
use stripefs_coding::ShardClient;
use stripefs_flow::{Flow, Rounds};
use stripefs_layout::{BootTime, ClientId, FileId};
use stripefs_page_lease::LeaseHolders;
use stripefs_protocol::metadata::{
    Attempt, DelayCause, ExtendAttempt, GetAttributes, MetadataError, OVERLOAD_REASON, RequestId,
    TypedAttempt,
};
use stripefs_protocol::timing::{
    DEADLINE_EXTENSION_INTERVAL, POLL_QUIET_DURATION, SESSION_POLL_INTERVAL, SILENCE_TIMEOUT,
    UNREACHABLE_TIMEOUT, WRITE_ATTEMPT_LIFETIME,
};
use stripefs_protocol::{Call, OpenPermit};
use stripefs_rpc::{Lane, MetadataClient, Transport};
use stripefs_runtime::Runtime;
use tokio::sync::oneshot;

use crate::activity::{Account, Meter};
use crate::background_call::run_in_background;
use crate::cache::Cache;
use crate::call_window::{Admission, CallWindow};
use crate::clock::ClockEstimate;
use crate::handover::Handover;
use crate::job::JobTransport;
use crate::lease_channel::{ChannelSelector, HolderLimits};
use crate::numbers::{InFlightNumber, InFlightNumbers};
use crate::pending_changes::{Attempts, ChangeScope, PendingChanges};
use crate::retry::{Retry, create_unreachable_error};
use crate::server::ServerView;
use crate::session::Sessions;
use crate::slow_calls::{CallTracer, TracedTransport, Wait};
use crate::write_clock::WriteClock;
use crate::{Error, Result, SessionOptions, WaitPolicy};

/// The metadata service keeps a bounded number of results above a client's watermark.
const MAX_REQUEST_NUMBER_SPAN: u64 = 2048;

/// The request numbers under one client ID.
struct RequestSeries {
    client: ClientId,
    counter: AtomicU64,
    numbers: Arc<InFlightNumbers>,
}

impl RequestSeries {
    fn new(client: ClientId) -> Self {
        Self { client, counter: AtomicU64::new(0), numbers: Arc::default() }
    }
}

pub(crate) struct Context {
    pub(crate) runtime: Runtime,
    pub(crate) transport: Arc<dyn Transport>,
    pub(crate) metadata: MetadataClient,
    pub(crate) shards: ShardClient,
    pub(crate) id: ClientId,
    pub(crate) options: SessionOptions,
    pub(crate) sessions: Sessions,
    pub(crate) cache: Cache,
    pub(crate) lease_holders: LeaseHolders,
    pub(crate) lease_channel: ChannelSelector,
    pub(crate) holder_limits: HolderLimits,
    pub(crate) meter: Arc<Meter>,
    pub(crate) tracer: Arc<CallTracer>,
    /// Counts the requests to the metadata service.
    account: Option<Account>,
    pub(crate) write_counter: AtomicU64,
    pub(crate) pending_changes: PendingChanges,
    /// Set if the client can have a successor.
    pub(crate) handover: OnceLock<Handover>,
    pub(crate) is_closed: AtomicBool,
    requests: Mutex<RequestSeries>,
    leader_clock: ClockEstimate,
    pub(crate) write_clock: WriteClock,
    servers: Mutex<FxHashMap<SocketAddr, Arc<ServerView>>>,
    /// The [`BootTime`] of the metadata service's last successful reply.
    last_reply_time: AtomicU64,
    outage_probes: Rounds<(), Error>,
    pub(crate) call_window: CallWindow,
    next_warning_time: Mutex<BootTime>,
}

impl Context {
    pub(crate) fn new(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        metadata: MetadataClient,
        options: SessionOptions,
    ) -> Self {
        let (id, meter) = (ClientId(runtime.get_random()), Arc::<Meter>::default());
        meter.jobs.set_client(id);
        let tracer = Arc::new(CallTracer::new(runtime.clone(), transport.clone()));
        let transport = Arc::new(JobTransport { inner: transport, meter: meter.clone() });
        let transport: Arc<dyn Transport> = Arc::new(TracedTransport(transport));
        Self {
            tracer,
            account: options.uid.map(|uid| Account::new(&meter, uid, options.job, None)),
            meter,
            metadata,
            shards: ShardClient::new(runtime.clone(), transport.clone()),
            runtime,
            transport,
            id,
            options,
            sessions: Sessions::default(),
            cache: Cache::default(),
            lease_holders: LeaseHolders::default(),
            lease_channel: ChannelSelector::default(),
            holder_limits: HolderLimits::default(),
            write_counter: AtomicU64::new(0),
            pending_changes: PendingChanges::default(),
            handover: OnceLock::new(),
            is_closed: AtomicBool::new(false),
            requests: Mutex::new(RequestSeries::new(id)),
            leader_clock: ClockEstimate::default(),
            write_clock: WriteClock::default(),
            servers: Mutex::default(),
            last_reply_time: AtomicU64::new(0),
            outage_probes: Rounds::default(),
            call_window: CallWindow::default(),
            next_warning_time: Mutex::default(),
        }
    }

    pub(crate) fn is_mount(&self) -> bool {
        self.options.description.mount_point.is_some()
    }

    pub(crate) fn check_open(&self) -> Result<()> {
        if self.is_closed.load(Ordering::SeqCst) { Err(Error::Closed) } else { Ok(()) }
    }

    pub(crate) fn get_server(&self, address: SocketAddr) -> Arc<ServerView> {
        self.servers.lock().entry(address).or_default().clone()
    }

    /// Returns the flow of a write to `file` that has had `attempt_count` attempts.
    pub(crate) fn create_write_flow(&self, file: FileId, attempt_count: u64) -> Flow {
        self.meter.jobs.assign_job(Flow::for_attempt(file.0, attempt_count))
    }

    pub(crate) fn start_retry(&self) -> Retry {
        Retry::new(self.options.wait_policy, self.runtime.get_boot_time())
    }

    /// Counts a failure. Once the timeout has passed, returns or logs the error from `create_error`.
    pub(crate) fn record_failure(
        &self,
        retry: &mut Retry,
        create_error: impl FnOnce() -> Error,
    ) -> Result<()> {
        self.check_open()?;
        if retry.record_failure(self.runtime.get_boot_time()) {
            match retry.get_policy() {
                WaitPolicy::Timeout => return Err(create_error()),
                WaitPolicy::Forever => self.log_wait(create_error),
            }
        }
        Ok(())
    }

    /// Runs `join`, which waits for a query that calls share, with the timeout of this call alone.
    pub(crate) async fn join_shared_query<T, F>(&self, join: impl Fn() -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let _wait = Wait::begin(DelayCause::Metadata);
        let start_time = self.runtime.get_boot_time();
        match run_in_background(&self.runtime, self.is_mount(), join()).await {
            Err(error) => self.retry_until_timeout(start_time, error, join).await,
            result => result,
        }
    }

    /// A shared query can fail with `error` just after a call has joined it. That call gets the rest of its own
    /// timeout for `retry`, which runs in the background because later calls may come to depend on it.
    pub(crate) async fn retry_until_timeout<T, F>(
        &self,
        start_time: BootTime,
        error: Error,
        retry: impl FnOnce() -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let remaining = UNREACHABLE_TIMEOUT.saturating_sub(self.runtime.get_boot_time() - start_time);
        if !error.is_retryable() || remaining.is_zero() {
            return Err(error);
        }
        let ((sender, receiver), query) = (oneshot::channel(), Box::pin(retry()));
        self.runtime.spawn(async move { _ = sender.send(query.await) });
        match self.runtime.run_with_timeout(remaining, receiver).await {
            Ok(Ok(result)) => result,
            _ => Err(error),
        }
    }

    /// Logs why a call waits, at a rate that does not grow with the number of calls.
    pub(crate) fn log_wait(&self, create_error: impl FnOnce() -> Error) {
        let now = self.runtime.get_boot_time();
        let mut next_warning_time = self.next_warning_time.lock();
        if now >= *next_warning_time {
            *next_warning_time = now + UNREACHABLE_TIMEOUT;
            drop(next_warning_time);
            tracing::warn!("still waiting: {}", create_error());
        }
    }

    /// Returns an ID that may be retried until the second value is dropped.
    pub(crate) fn allocate_request_id(&self) -> (RequestId, InFlightNumber) {
        let mut series = self.requests.lock();
        loop {
            let in_flight = series.numbers.allocate_number(&series.counter);
            let InFlightNumber { number, watermark, .. } = in_flight;
            if number - watermark < MAX_REQUEST_NUMBER_SPAN {
                return (RequestId { client: series.client, number, watermark }, in_flight);
            }
            // One slow request must not block the others, so they continue under another ID.
            *series = RequestSeries::new(ClientId(self.runtime.get_random()));
        }
    }

    /// Sends a change that takes effect once, however often it is repeated.
    pub(crate) async fn change_metadata<C: Call<Error = MetadataError>>(
        &self,
        build_call: impl FnOnce(RequestId) -> C,
    ) -> Result<C::Response> {
        let (id, _in_flight) = self.allocate_request_id();
        self.send_scoped_change(ChangeScope::Other, id, None, build_call(id)).await
    }

    /// Like [`Self::change_metadata`], but it also takes effect once if a successor repeats it.
    pub(crate) async fn change_file<C: Call<Error = MetadataError>>(
        &self,
        kind: ChangeKind,
        file: FileId,
        build_call: impl FnOnce(RequestId) -> C,
    ) -> Result<C::Response> {
        let (id, _in_flight) = self.allocate_change_id(kind, file);
        self.send_change(id, build_call(id)).await
    }

    /// Like [`Self::call_metadata`] for the change `id`. After an error it was applied earlier or never is.
    pub(crate) async fn send_change<C: Call<Error = MetadataError>>(
        &self,
        id: RequestId,
        call: C,
    ) -> Result<C::Response> {
        self.send_scoped_change(ChangeScope::Namespace, id, None, call).await
    }

    pub(crate) async fn send_scoped_change<C: Call<Error = MetadataError>>(
        &self,
        scope: ChangeScope,
        id: RequestId,
        permit: Option<OpenPermit>,
        call: C,
    ) -> Result<C::Response> {
        let mut attempts = Attempts::new(self, scope);
        let result = self.repeat_call(call, Admission::Immediate, Some((id, permit, &mut attempts))).await;
        attempts.finish(!matches!(result, Err(Error::Unreachable { .. } | Error::Closed))).await;
        result
    }

    /// Returns the leader's first answer other than the refusal of a deadline.
    async fn send_attempts<C: Call<Error = MetadataError>>(
        &self,
        call: &mut C,
        (id, permit, attempts): &mut (RequestId, Option<OpenPermit>, &mut Attempts<'_>),
        retry: &Retry,
    ) -> Result<C::Response> {
        loop {
            let sample = self.leader_clock.fetch_leader_sample(self).await?;
            let expiry = self.runtime.get_boot_time() + retry.get_attempt_lifetime();
            let attempt = Attempt {
                id: *id,
                deadline: sample.get_deadline(expiry),
                permit: *permit,
                request: call.clone(),
            };
            attempts.begin_attempt(expiry)?;
            let result = tokio::select! {
                biased;
                result = self.call_metadata_once(TypedAttempt(attempt), None) => result,
                never = self.extend_attempt(*id, attempts) => never,
            };
            // The attempt may have been sent more than once, so one refusal decides nothing.
            attempts.end_attempt(true);
            let Err(Error::Metadata(MetadataError::DeadlineExpired(clock))) = result else { return result };
            self.leader_clock.record_sample(clock, self.runtime.get_boot_time());
        }
    }

    /// Keeps an attempt of the change `id` from expiring while its caller waits.
    async fn extend_attempt(&self, id: RequestId, attempts: &mut Attempts<'_>) -> ! {
        let mut send_time = self.runtime.get_boot_time();
        loop {
            self.runtime.sleep(send_time + DEADLINE_EXTENSION_INTERVAL - self.runtime.get_boot_time()).await;
            send_time = self.runtime.get_boot_time();
            let expiry = send_time + WRITE_ATTEMPT_LIFETIME;
            // In an outage, the caller's error must not wait for an extension to expire.
            if send_time - self.get_last_reply_time() < DEADLINE_EXTENSION_INTERVAL
                && let Some(sample) = self.leader_clock.get_sample()
                && attempts.begin_attempt(expiry).is_ok()
            {
                let call = ExtendAttempt { id, deadline: sample.get_deadline(expiry) };
                if let Ok(clock) =
                    Box::pin(self.call_metadata_once(call, Some(DEADLINE_EXTENSION_INTERVAL))).await
                {
                    self.leader_clock.record_sample(clock, self.runtime.get_boot_time());
                }
            }
        }
    }

    /// Repeats `call` until it succeeds or fails permanently, whatever the wait policy.
    pub(crate) async fn retry_without_timeout<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            match call().await {
                Err(error) if error.is_retryable() => self.log_wait(|| error),
                result => return result,
            }
        }
    }

    pub(crate) async fn wait_for_metadata_service(&self) -> Result<()> {
        self.retry_without_timeout(|| self.call_metadata(GetAttributes { file: FileId::ROOT }))
            .await
            .map(drop)
    }

    pub(crate) fn is_in_outage(&self) -> bool {
        self.runtime.get_boot_time() - self.get_last_reply_time() > 2 * SESSION_POLL_INTERVAL
    }

    /// Completes once the metadata service does not even answer the session's renewals.
    pub(crate) async fn wait_for_outage(&self) {
        // This process may have been paused.
        self.runtime.sleep(SILENCE_TIMEOUT / 2).await;
        while !self.is_in_outage() {
            self.runtime.sleep(SILENCE_TIMEOUT / 2).await;
        }
    }

    fn get_last_reply_time(&self) -> BootTime {
        BootTime(self.last_reply_time.load(Ordering::Relaxed))
    }

    /// Repeats `call` until the leader answers it, or the wait policy gives up.
    pub(crate) async fn call_metadata<C: Call<Error = MetadataError>>(&self, call: C) -> Result<C::Response> {
        self.repeat_call(call, Admission::Immediate, None).await
    }

    /// Like [`Self::call_metadata`], for a query that the leader never holds for a lock, a recall or a transfer.
    pub(crate) async fn query_metadata<C: Call<Error = MetadataError>>(
        &self,
        call: C,
    ) -> Result<C::Response> {
        self.repeat_call(call, Admission::Query, None).await
    }

    /// With a `change`, each attempt has a deadline.
    async fn repeat_call<C: Call<Error = MetadataError>>(
        &self,
        mut call: C,
        first_admission: Admission,
        mut change: Option<(RequestId, Option<OpenPermit>, &mut Attempts<'_>)>,
    ) -> Result<C::Response> {
        let _wait = Wait::begin(DelayCause::Metadata);
        self.check_open()?;
        self.account.iter().for_each(Account::record_metadata_call);
        let (mut retry, start_time) = (self.start_retry(), self.runtime.get_boot_time());
        let mut admission = first_admission;
        loop {
            let answer = self.call_window.run_call(&self.runtime, admission, async {
                match &mut change {
                    Some(change) => Box::pin(self.send_attempts(&mut call, change, &retry)).await,
                    None => self.call_metadata_once(call.clone(), None).await,
                }
            });
            let result = tokio::select! {
                biased;
                result = answer => result,
                error = self.wait_for_metadata_timeout() => return Err(error),
            };
            admission = match &result {
                Err(Error::Unreachable { reason, .. }) if reason.ends_with(OVERLOAD_REASON) => {
                    Admission::Refused
                }
                _ => first_admission,
            };
            match result {
                Err(error) if error.is_retryable() => self.record_failure(&mut retry, || error)?,
                result => {
                    if let Some(account) = &self.account {
                        account.record_metadata_latency(self.runtime.get_boot_time() - start_time);
                    }
                    return result;
                }
            }
            self.runtime.sleep(retry.draw_backoff(&self.runtime)).await;
        }
    }

    /// Returns the leader's first answer to `call`.
    pub(crate) async fn call_metadata_once<C: Call<Error = MetadataError>>(
        &self,
        call: C,
        timeout: Option<Duration>,
    ) -> Result<C::Response> {
        self.call_metadata_on_lane(Lane::Control, call, timeout).await
    }

    pub(crate) async fn call_metadata_on_lane<C: Call<Error = MetadataError>>(
        &self,
        lane: Lane,
        call: C,
        timeout: Option<Duration>,
    ) -> Result<C::Response> {
        let _wait = Wait::begin(DelayCause::Metadata);
        tracing::trace!(call = std::any::type_name::<C>());
        // One call searches for the leader on behalf of all.
        let metadata = self.metadata.clone();
        let call = async move { metadata.call_on_lane(lane, call, timeout).await };
        let response = run_in_background(&self.runtime, self.is_mount(), call).await?;
        self.last_reply_time.store(self.runtime.get_boot_time().0, Ordering::Relaxed);
        Ok(response)
    }

    /// The waiting calls share one probe, and send none while the reply to the session's poll is not overdue.
    async fn probe_metadata_service(&self) -> Result<()> {
        let silence = self.runtime.get_boot_time() - self.get_last_reply_time();
        if silence < POLL_QUIET_DURATION && self.sessions.get_current().is_some() {
            self.runtime.sleep(SILENCE_TIMEOUT / 2).await;
            return Err(create_unreachable_error("the metadata leader", "it has not answered a poll"));
        }
        let probe = self.call_metadata_once(GetAttributes { file: FileId::ROOT }, Some(SILENCE_TIMEOUT / 2));
        Box::pin(self.outage_probes.run(async { probe.await.map(drop) })).await
    }

    /// Completes once the service has answered nothing for the timeout. A slow call alone is not an outage.
    async fn wait_for_metadata_timeout(&self) -> Error {
        let mut retry = self.start_retry();
        self.runtime.sleep(SILENCE_TIMEOUT / 2).await;
        loop {
            let probe_time = self.runtime.get_boot_time();
            // Otherwise each slow call would add a probe to the load of a busy service.
            if probe_time - self.get_last_reply_time() < SILENCE_TIMEOUT / 2 {
                retry.reset(probe_time);
                self.runtime.sleep(SILENCE_TIMEOUT / 2).await;
                continue;
            }
            match self.probe_metadata_service().await {
                Err(error) if error.is_retryable() && self.get_last_reply_time() < probe_time => {
                    if let Err(error) = self.record_failure(&mut retry, || error) {
                        return error;
                    }
                    self.runtime.sleep(retry.draw_backoff(&self.runtime)).await;
                }
                _ => {
                    retry.reset(self.runtime.get_boot_time());
                    self.runtime.sleep(SILENCE_TIMEOUT).await;
                }
            }
        }
    }
}
