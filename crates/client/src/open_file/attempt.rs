//! Sends one request to an object's primary, and decides what follows a failure.

use std::pin::pin;
use std::sync::Arc;

use stripefs_flow::{Class, Flow, MAX_SMALL_BYTES, SendCredit};
use stripefs_layout::{BootTime, Epoch, ObjectId};
use stripefs_protocol::Call;
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::metadata::{DelayCause, FileError, MetadataError, Route, RouteFailure};
use stripefs_protocol::storage::{ObjectAccess, Read, StatObject, StorageError};
use stripefs_protocol::timing::{NO_SPACE_TIMEOUT, SILENCE_TIMEOUT, UNREACHABLE_TIMEOUT};
use stripefs_rpc::{CallError, Lane, RpcError, Transfer};

use super::OpenFile;
use super::report_pacing::{SUSPECT_REPLY_TIMEOUT, get_poll_interval};
use super::view::{LayoutView, ObjectView};
use crate::retry::{Retry, create_unreachable_error};
use crate::slow_calls::Wait;
use crate::{Error, Result, WaitPolicy};

pub(super) type AttemptError = CallError<StorageError>;

fn create_route_failure(route: &Route, is_unreachable: bool) -> RouteFailure {
    RouteFailure { object: route.object, epoch: route.epoch, target: route.primary.target, is_unreachable }
}

impl OpenFile {
    /// Waits until `size` bytes of file data may be sent to the primary of `target`. A small request needs no credit.
    pub(super) async fn acquire_send_credit(
        &self,
        target: &ObjectView,
        flow: Flow,
        size: u64,
    ) -> Result<Option<SendCredit>, AttemptError> {
        if size <= MAX_SMALL_BYTES {
            return Ok(None);
        }
        let (context, address) = (&self.context, target.route.primary.address);
        let start_time = context.runtime.get_boot_time();
        let _wait = Wait::begin_for_server(DelayCause::Queue, Some(address));
        let credit = context.shards.credits.acquire_credit(address, flow, size).await;
        let now = context.runtime.get_boot_time();
        // Otherwise the waiting calls would each take their own timeout, one window after another.
        if now - start_time >= SILENCE_TIMEOUT / 2 && target.server.is_suspect(now) {
            return Err(RpcError::ConnectFailed {
                address,
                reason: "the calls ahead of this one have timed out".into(),
            }
            .into());
        }
        Ok(Some(credit))
    }

    /// Sends `call` to the primary of `target`, and waits until that answers or is replaced.
    pub(super) async fn send_attempt<C: Call<Error = StorageError>>(
        self: &Arc<Self>,
        target: &ObjectView,
        lane: Lane,
        call: C,
    ) -> Result<C::Response, AttemptError> {
        self.send_monitored_attempt(target, (lane, 0), call, || {}).await
    }

    /// Like [`Self::send_attempt`], with the `reply_size` of a [`Transfer`] and the `on_delay` of [`Self::wait_for_primary`].
    pub(super) async fn send_monitored_attempt<C: Call<Error = StorageError>>(
        self: &Arc<Self>,
        target: &ObjectView,
        (lane, reply_size): (Lane, u64),
        call: C,
        on_delay: impl FnMut(),
    ) -> Result<C::Response, AttemptError> {
        let transfer = Transfer { lane, flow: Flow::new(Class::Application, self.id.0), reply_size };
        let reply = self.context.transport.transfer_data(target.route.primary.address, transfer, call);
        self.wait_for_primary(target, reply, on_delay).await.inspect(|_| target.server.record_reply())
    }

    /// Waits until `reply` arrives from the primary of `target`, or that primary is replaced. Meanwhile it calls
    /// `on_delay` at least twice a second.
    pub(super) async fn wait_for_primary<T>(
        self: &Arc<Self>,
        target: &ObjectView,
        reply: impl Future<Output = Result<T, AttemptError>>,
        on_delay: impl FnMut(),
    ) -> Result<T, AttemptError> {
        let runtime = &self.context.runtime;
        let start_time = runtime.get_boot_time();
        let result = tokio::select! {
            biased;
            result = reply => result,
            epoch = self.wait_for_replacement(target, start_time, on_delay) => {
                return Err(CallError::Service(StorageError::NotPrimary { epoch }));
            }
        };
        if let Err(CallError::Rpc(RpcError::ConnectFailed { .. } | RpcError::ConnectionLost { .. })) = result
            && runtime.get_boot_time() - start_time >= SILENCE_TIMEOUT / 2
        {
            target.server.record_silence(runtime.get_boot_time());
        }
        result
    }

    /// A live server with a stalled disk keeps its connection, and a failover revokes no layout, so this polls.
    ///
    /// A server that has just been silent is reported without another timeout. Otherwise one program call would
    /// wait once for each file, component or migration that gives it a primary on that server.
    async fn wait_for_replacement(
        self: &Arc<Self>,
        target: &ObjectView,
        start_time: BootTime,
        mut on_delay: impl FnMut(),
    ) -> Epoch {
        let (runtime, route) = (&self.context.runtime, &target.route);
        let find_new_epoch = |view: &LayoutView| match view.get_object(route.object) {
            Ok(object) => (object.route.primary != route.primary).then_some(object.route.epoch),
            Err(_) => Some(route.epoch),
        };
        let get_interval =
            |now| if target.server.is_suspect(now) { SUSPECT_REPLY_TIMEOUT } else { SILENCE_TIMEOUT / 2 };
        runtime.sleep(get_interval(start_time)).await;
        loop {
            if let Some(epoch) = find_new_epoch(&self.get_view()) {
                return epoch;
            }
            on_delay();
            let now = runtime.get_boot_time();
            if target.server.is_suspect(now) {
                self.request_refresh(Some(create_route_failure(route, true)));
            } else {
                self.refresh_if_older(get_poll_interval(now - start_time, SILENCE_TIMEOUT / 2));
            }
            let replacement = Box::pin(self.wait_for_view(|view| find_new_epoch(view).is_some()));
            let _ = runtime.run_with_timeout(get_interval(now), replacement).await;
        }
    }

    /// Repeats a request that changes nothing. Returns `None` once the generation of `view` is outdated.
    pub(super) async fn query_object<C: Call<Error = StorageError>>(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        lane: Lane,
        build_call: impl Fn(ObjectAccess) -> C,
        is_intact: fn(&C::Response) -> bool,
    ) -> Result<Option<C::Response>> {
        self.query_data(view, object, (lane, 0), build_call, is_intact).await
    }

    /// Like [`Self::query_object`], with the `reply_size` of a [`Transfer`].
    pub(super) async fn query_data<C: Call<Error = StorageError>>(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        (lane, reply_size): (Lane, u64),
        build_call: impl Fn(ObjectAccess) -> C,
        is_intact: fn(&C::Response) -> bool,
    ) -> Result<Option<C::Response>> {
        let mut retry = self.context.start_retry();
        loop {
            let current = self.get_view();
            if current.get_generation() != view.get_generation() {
                return Box::pin(self.wait_until_reachable(retry, object)).await.map(|()| None);
            }
            let target = current.get_object(object)?;
            let call = build_call(target.create_access(current.capability));
            let error = match self.send_monitored_attempt(target, (lane, reply_size), call, || {}).await {
                Ok(response) if is_intact(&response) => return Ok(Some(response)),
                Ok(_) => CallError::Service(StorageError::ChecksumMismatch),
                Err(error) => error,
            };
            Box::pin(self.prepare_retry(&mut retry, &current, object, error)).await?;
        }
    }

    /// Continues the timeout of a query that a new generation has interrupted. Its caller starts again, so
    /// frequent layout changes would otherwise keep it from ever timing out.
    async fn wait_until_reachable(self: &Arc<Self>, mut retry: Retry, object: ObjectId) -> Result<()> {
        while retry.get_policy() == WaitPolicy::Timeout && !retry.get_unreachable_duration().is_zero() {
            let view = self.get_view();
            // A restripe replaces the objects.
            let Some(target) = view.get_object(object).ok().or(view.objects.first()) else { break };
            let call = StatObject { access: target.create_access(view.capability) };
            let Err(error) = self.send_attempt(target, Lane::Control, call).await else { break };
            self.prepare_retry(&mut retry, &view, target.route.object, error).await?;
        }
        Ok(())
    }

    /// Returns when the request that failed with `error` under `view` should be sent again.
    pub(super) async fn prepare_retry(
        self: &Arc<Self>,
        retry: &mut Retry,
        view: &LayoutView,
        object: ObjectId,
        mut error: AttemptError,
    ) -> Result<()> {
        let address = view.get_object(object).ok().map(|target| target.route.primary.address);
        let _wait = Wait::begin_for_server(DelayCause::Retry, address);
        if let CallError::Service(StorageError::Archive(ArchiveError::Fetching { offset })) = error {
            let target = view.get_object(object)?;
            let (access, range) = (target.create_access(view.capability), offset..offset.saturating_add(1));
            let wait = self.send_attempt(target, Lane::Control, Read { access, range, is_leased: false });
            let Err(wait_error) = wait.await else {
                retry.reset(self.context.runtime.get_boot_time());
                return Ok(());
            };
            error = wait_error;
        }
        let now = self.context.runtime.get_boot_time();
        // `Some` reports the route to the controller, with the value of `RouteFailure::is_unreachable`.
        let report = match &error {
            // A new connection shows whether the server is at fault.
            CallError::Rpc(RpcError::ConnectionLost { .. }) if retry.is_inconclusive(now) => None,
            CallError::Rpc(RpcError::ConnectFailed { .. } | RpcError::ConnectionLost { .. }) => Some(true),
            // The metadata service accepts this client, so the address probably belongs to something else now.
            CallError::Rpc(RpcError::Refused { .. }) => {
                (retry.get_unreachable_duration() >= SILENCE_TIMEOUT).then_some(true)
            }
            CallError::Rpc(error) => return Err(Error::Rpc(error.clone())),
            CallError::Service(error) => match error {
                StorageError::TargetOffline(_) => Some(true),
                StorageError::NotPrimary { .. }
                | StorageError::MissingReplica(_)
                | StorageError::EpochTooOld(_) => Some(false),
                // The server asks the controller itself, unless it is cut off from it.
                StorageError::NotReady | StorageError::MemberUnreachable(_) => {
                    (retry.get_unreachable_duration() >= SILENCE_TIMEOUT).then_some(false)
                }
                StorageError::StaleGeneration { .. }
                | StorageError::ChecksumMismatch
                | StorageError::Archive(ArchiveError::Unavailable(_))
                | StorageError::DeadlineExpired(_) => None,
                // The cached route can be outdated either way. The error of an object that was freed since is void.
                StorageError::DataLost(_)
                    if !self
                        .fetch_view(None)
                        .await?
                        .get_object(object)
                        .is_ok_and(|target| target.route.is_damaged) =>
                {
                    None
                }
                StorageError::NoSpace
                    if retry.record_no_space(now) < NO_SPACE_TIMEOUT
                        && !self
                            .fetch_view(None)
                            .await?
                            .get_object(object)
                            .is_ok_and(|target| target.route.is_full) =>
                {
                    None
                }
                StorageError::NoSpace
                | StorageError::ObsoleteWrite
                | StorageError::OutdatedPriorSequence { .. }
                | StorageError::UnitFull { .. }
                | StorageError::RangeConflict(_)
                | StorageError::WritablePagesHeld(_)
                | StorageError::LateWriteBack
                | StorageError::DataLost(_)
                | StorageError::BackingLost { .. }
                | StorageError::Archive(_)
                | StorageError::MissingFragment
                | StorageError::FragmentFenced { .. }
                | StorageError::PermissionDenied
                | StorageError::InvalidRequest(_) => {
                    return Err(Error::Storage { file: self.id, object, error: error.clone() });
                }
            },
        };
        let route = &view.get_object(object)?.route;
        let failure = report.map(|is_unreachable| create_route_failure(route, is_unreachable));
        let is_stale = matches!(error, CallError::Service(StorageError::StaleGeneration { .. }));
        // After a swap, it is the route that is refused.
        if is_stale || report == Some(false) {
            self.record_stale_generation(view.get_generation(), retry.get_attempt_duration(now));
        }
        loop {
            if is_stale && self.get_generation() > view.get_generation() {
                retry.reset(self.context.runtime.get_boot_time());
                return Ok(());
            }
            self.check_object_loss(object, view, &error).await?;
            self.record_failure(retry, object, &error)?;
            let has_changed = |current: &LayoutView| {
                if is_stale {
                    current.get_generation() > view.get_generation()
                } else {
                    current.differs_for(view, object)
                }
            };
            // An unreachable server is reported even if the route has changed, so that no other route leads to it.
            if report == Some(true) || !has_changed(&self.get_view()) {
                self.request_refresh(failure);
                let _ = self
                    .context
                    .runtime
                    .run_with_timeout(
                        retry.draw_backoff(&self.context.runtime),
                        self.wait_for_view(has_changed),
                    )
                    .await;
            }
            // Only a newer generation makes a stale request worth its bandwidth.
            if !is_stale {
                return Ok(());
            }
        }
    }

    /// Fails if no wait can end, because `object` or one that a layout change needs has no copy left. A later epoch
    /// or generation than that of `failed_view` is tried first, since the primary may have a part of the object.
    async fn check_object_loss(
        self: &Arc<Self>,
        object: ObjectId,
        failed_view: &LayoutView,
        error: &AttemptError,
    ) -> Result<()> {
        let is_stale = matches!(error, CallError::Service(StorageError::StaleGeneration { .. }));
        // The answer of a partial copy for the bytes that it lacks. Its other errors end as those of any copy do.
        let lacks_bytes = matches!(error, CallError::Service(StorageError::NotReady));
        let failed_epoch = failed_view.get_object(object)?.route.epoch;
        let is_lost = |view: &LayoutView| {
            let has_changed = |epoch| match is_stale {
                true => view.get_generation() > failed_view.get_generation(),
                false => epoch != failed_epoch,
            };
            view.get_object(object).is_ok_and(|ObjectView { route, .. }| {
                route.is_lost && (lacks_bytes || !route.has_partial_copy) && !has_changed(route.epoch)
            })
        };
        let has_failed =
            matches!(self.refresh.lock().error, Some(Error::Metadata(MetadataError::ObjectLost { .. })));
        // A lost disk can return, so only a new answer counts.
        if (has_failed || is_lost(&self.get_view())) && is_lost(&*self.fetch_view(None).await?) {
            return Err(Error::Metadata(MetadataError::ObjectLost { file: self.id, object }));
        }
        Ok(())
    }

    pub(crate) fn is_in_outage(&self) -> bool {
        let now = self.context.runtime.get_boot_time();
        self.refresh.lock().unreachable_time.is_some_and(|time| now - time < UNREACHABLE_TIMEOUT)
    }

    fn record_failure(&self, retry: &mut Retry, object: ObjectId, error: &AttemptError) -> Result<()> {
        let refresh_error = self.refresh.lock().error.clone();
        if let Some(Error::File(FileError::StaleHandle | FileError::NotFound)) = refresh_error {
            return Err(FileError::StaleHandle.into());
        }
        if retry.get_unreachable_duration() >= SILENCE_TIMEOUT {
            self.refresh.lock().unreachable_time = Some(self.context.runtime.get_boot_time());
        }
        self.context.record_failure(retry, || {
            let subject = format!("object {object} of file {}", self.id);
            match refresh_error {
                Some(refresh_error) => create_unreachable_error(subject, format!("{error}; {refresh_error}")),
                None => create_unreachable_error(subject, error),
            }
        })
    }

    pub(super) async fn wait_for_view(&self, is_expected: impl Fn(&LayoutView) -> bool) {
        loop {
            let mut change = pin!(self.view_changed.notified());
            change.as_mut().enable();
            if is_expected(&self.get_view()) {
                return;
            }
            change.await;
        }
    }
}
