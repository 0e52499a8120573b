//! Applies one mutation to one object exactly once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use stripefs_call_journal::MutationStep;
use stripefs_flow::{Credit, MAX_SMALL_BYTES, SendCredit};
use stripefs_layout::{ObjectId, Version};
use stripefs_protocol::Capability;
use stripefs_protocol::history::WriteId;
use stripefs_protocol::metadata::{DelayCause, FindFreedWrite, FreedWrite};
use stripefs_protocol::page_lease::{Footprint, PageOrdering};
use stripefs_protocol::storage::{Mutate, Operation, StorageError};
use stripefs_rpc::CallError;

use super::coded_write::CodedWrite;
use super::deadline::DeadlineExtension;
use super::exactly_once::{CapabilityChoice, Decision, ExactlyOnce};
use super::publish::ReachedSize;
use super::running_overwrites::Announcement;
use super::{LockEpoch, OpenFile};
use crate::numbers::InFlightNumber;
use crate::pending_changes::{Attempts, ChangeScope};
use crate::retry::Retry;
use crate::slow_calls::Wait;
use crate::{Error, Result, WaitPolicy};

pub(super) enum Outcome {
    Applied {
        offset: u64,
    },
    /// The pinned generation is outdated, and the layout is refreshed; the append's stripe unit is full; or
    /// a restripe has replaced the object. The mutation was not applied, and never is.
    Refused,
    /// A conditional mutation was not applied, because its range may have newer data.
    Conflict(Version),
}

impl Outcome {
    pub(super) fn get_offset(self) -> Option<u64> {
        if let Self::Applied { offset } = self { Some(offset) } else { None }
    }
}

pub(super) struct Mutation {
    pub(super) object: ObjectId,
    pub(super) operation: Operation,
    /// Pins the generation, for an operation that is valid only in the one that it was computed in. The
    /// primary recognizes a retry before it checks the generation, so the outcome is definite.
    pub(super) capability: Option<Capability>,
    pub(super) lock_epoch: LockEpoch,
}

fn get_inline_size(operation: &Operation) -> u64 {
    match operation {
        Operation::Write { data, .. }
        | Operation::WriteBack { data, .. }
        | Operation::Append { data, .. }
        | Operation::CopyOverflow { data, .. } => data.data.len() as u64,
        _ => 0,
    }
}

impl OpenFile {
    /// An error means that the mutation was applied earlier or never is.
    pub(super) async fn apply_mutation(self: &Arc<Self>, mutation: Mutation) -> Result<Outcome> {
        self.apply_coded_mutation(mutation, CodedWrite::default()).await
    }

    /// Like [`Self::apply_mutation`], with the fragments that `coded_write` has stored.
    pub(super) async fn apply_coded_mutation(
        self: &Arc<Self>,
        mutation: Mutation,
        coded_write: CodedWrite,
    ) -> Result<Outcome> {
        let step = MutationStep::begin(mutation.object, &mutation.operation, mutation.capability);
        self.run_step(mutation, step, coded_write).await
    }

    /// Applies `mutation`, as a repetition if a predecessor has begun `step`.
    pub(super) async fn run_step(
        self: &Arc<Self>,
        mutation: Mutation,
        mut step: MutationStep,
        mut coded_write: CodedWrite,
    ) -> Result<Outcome> {
        let mut attempts = Attempts::new(&self.context, ChangeScope::Content(self.id));
        let (id, _in_flight) = if let Some(record) = step.get_record() {
            if let Some(offset) = record.applied_offset {
                return Ok(self.recover_applied_mutation(&mutation, offset));
            }
            attempts.begin_attempt(record.expiry)?;
            attempts.end_attempt(true);
            (record.id, None)
        } else {
            // While this is held, so is the layout lock that keeps the object after a restripe.
            let Some(in_flight) = self.allocate_write_number(mutation.object) else {
                return Ok(Outcome::Refused);
            };
            let InFlightNumber { number, watermark, .. } = in_flight;
            (WriteId { client: self.context.id, number, watermark }, Some(in_flight))
        };
        let result = self.send_attempts(&mutation, id, &mut attempts, &mut step, &mut coded_write).await;
        match result {
            Ok(Outcome::Applied { offset }) => step.record_outcome(Some(offset)),
            Ok(Outcome::Refused | Outcome::Conflict(_)) => step.record_outcome(None),
            Err(_) => {}
        }
        attempts.finish(result.is_ok()).await;
        result
    }

    /// Returns `None` if a restripe has replaced `object`.
    pub(super) fn allocate_write_number(&self, object: ObjectId) -> Option<InFlightNumber> {
        let view = self.get_view();
        let target = view.get_object(object).ok().filter(|_| !view.is_replaced(object))?;
        Some(target.write_numbers.allocate_number(&self.context.write_counter))
    }

    async fn send_attempts(
        self: &Arc<Self>,
        mutation: &Mutation,
        id: WriteId,
        attempts: &mut Attempts<'_>,
        step: &mut MutationStep,
        coded_write: &mut CodedWrite,
    ) -> Result<Outcome> {
        let (context, object) = (&*self.context, mutation.object);
        // Without an answer, its caller could not copy the overflow.
        let policy =
            if mutation.operation.can_overflow() { WaitPolicy::Forever } else { context.options.wait_policy };
        let mut retry = Retry::new(policy, context.runtime.get_boot_time());
        let recovered = step.get_record().map(|record| (record.capability, record.prior_sequence));
        let mut exactly_once = ExactlyOnce::new(mutation.capability, recovered);
        if recovered.is_some() {
            // A recovered file has no routes yet.
            self.get_writable_view(0..0).await?;
        }
        let overwritten_range = mutation.operation.get_overwritten_range();
        let mut unrecalled_range = overwritten_range.clone();
        let (mut page_ordering, mut announcement) = (PageOrdering::default(), Announcement::new(context));
        let loss_count = mutation.operation.is_uncompared_write_back().then(|| self.get_page_loss_count());
        let (mut codeword_credit, mut unused_credit, mut has_timed_out) = (None, None, false);
        let (mut was_sent, mut transfer_count, mut coded_generation) = (false, 0, None);
        let is_out_of_space = self.is_out_of_space.load(Relaxed);
        loop {
            // Nothing else may wait while it holds that credit.
            let mut held_credit = unused_credit.take().filter(|_| self.get_view().is_writable(0..0));
            let view = match mutation.capability {
                Some(_) => self.get_view(),
                None => self.get_writable_view(0..0).await?,
            };
            // An append has done this for its pinned generation, and its overflow counts as written in that one.
            if mutation.capability.is_none()
                && !matches!(mutation.operation, Operation::CopyOverflow { .. })
                && !self.list_unchecked_writers(&view).is_empty()
            {
                drop((codeword_credit.take(), held_credit));
                Box::pin(self.clear_writer_privileges(&view)).await?;
                retry.reset(context.runtime.get_boot_time());
                continue;
            }
            context.write_clock.wait_for_first_sample(&context.runtime).await;
            if overwritten_range.is_some()
                && let Some(is_acknowledged) = self.wait_for_leader_recalls().await
            {
                page_ordering.has_unacknowledged_recall |= !is_acknowledged;
                retry.reset(context.runtime.get_boot_time());
            }
            if let Some(range) = unrecalled_range.take()
                && self.may_lack_subscriptions(&view, object)
            {
                page_ordering.has_unacknowledged_recall |=
                    !Box::pin(self.recall_inherited_dirty_pages(range)).await;
                retry.reset(context.runtime.get_boot_time());
                // The layout may have changed during the wait.
                continue;
            }
            let pinned_capability = match exactly_once.choose_capability(view.is_replaced(object)) {
                CapabilityChoice::Current => None,
                CapabilityChoice::Pinned(capability) => Some(capability),
                CapabilityChoice::Refused => return Ok(Outcome::Refused),
            };
            let capability = pinned_capability.unwrap_or(view.capability);
            let Ok(target) = view.get_object(object) else {
                return Box::pin(self.find_freed_outcome(mutation, id)).await;
            };
            // The primary would only defer the data, which holds the credit that other files need for that server.
            if target.route.is_read_only
                && pinned_capability.is_none()
                && get_inline_size(&mutation.operation) > MAX_SMALL_BYTES
            {
                drop((codeword_credit.take(), held_credit));
                Box::pin(self.prepare_retry(
                    &mut retry,
                    &view,
                    object,
                    CallError::Service(StorageError::NotReady),
                ))
                .await?;
                continue;
            }
            // The queued writes would all send their data in vain while the next generation reaches the objects.
            if pinned_capability.is_none()
                && !has_timed_out
                && view.is_refused.load(Relaxed)
                && get_inline_size(&mutation.operation) > MAX_SMALL_BYTES
            {
                drop((codeword_credit.take(), held_credit));
                has_timed_out = !Box::pin(self.wait_for_next_generation(&view)).await;
                continue;
            }
            // A reference is valid only in the generation whose fences its fragments were compared with.
            let mut reference = coded_write
                .refer_to_shared_slice(&view, &mutation.operation)
                .filter(|_| pinned_capability.is_none());
            if !is_out_of_space
                && capability == view.capability
                && coded_write.is_possible(&view, object, &mutation.operation)
            {
                held_credit = None;
                let size = coded_write.count_unstored_bytes(&view, get_inline_size(&mutation.operation));
                if size > 0 && codeword_credit.is_none() {
                    let flow = context.create_write_flow(self.id, transfer_count);
                    let credits = &context.shards.credits;
                    codeword_credit = Some(match coded_generation {
                        Some(generation) if generation < view.get_generation() => {
                            credits.force_codeword_credit(flow, size)
                        }
                        _ => {
                            let _wait = Wait::begin(DelayCause::Queue);
                            credits.acquire_codeword_credit(flow, size).await
                        }
                    });
                    // The layout may have changed during the wait.
                    continue;
                }
                transfer_count += u64::from(size > 0);
                coded_generation = Some(view.get_generation());
                reference =
                    Box::pin(self.encode_write(&view, (object, &mutation.operation), coded_write)).await;
                if let Some(credit) = codeword_credit.take_if(|_| reference.is_some()) {
                    context.shards.credits.complete_codeword(credit, coded_write.get_mean_link_wait());
                }
                // A write whose fragments a new generation has voided stays ahead of those that wait for credit.
                codeword_credit.iter_mut().for_each(Credit::restart_timer);
                if self.get_view().differs_for(&view, object) {
                    continue;
                }
            }
            // An inline attempt must not hold it while it waits for the same window.
            codeword_credit = None;
            let operation = reference.unwrap_or_else(|| mutation.operation.clone());
            let lane = view.choose_lane(object, &operation);
            let size = get_inline_size(&operation);
            let flow = context.create_write_flow(self.id, transfer_count);
            let preparation = async {
                let credit = match held_credit.filter(|(primary, _)| *primary == target.route.primary) {
                    Some((_, credit)) => credit,
                    None => self.acquire_send_credit(target, flow, size).await?,
                };
                Ok((
                    credit,
                    target.server.clock.fetch_sample(context, target.route.primary.address, lane).await?,
                ))
            };
            let (credit, sample) = match self.wait_for_primary(target, preparation, || {}).await {
                Ok(prepared) => prepared,
                Err(error) => {
                    Box::pin(self.prepare_retry(&mut retry, &view, object, error)).await?;
                    continue;
                }
            };
            if credit.is_some()
                && pinned_capability.is_none()
                && (self.get_view().differs_for(&view, object)
                    || (!has_timed_out && view.is_refused.load(Relaxed)))
            {
                unused_credit = Some((target.route.primary, credit));
                continue;
            }
            let Some(expiry) = self.get_expiry(mutation.lock_epoch, retry.get_attempt_lifetime())? else {
                drop(credit);
                self.wait_for_lease().await;
                retry.reset(context.runtime.get_boot_time());
                continue;
            };
            if loss_count.is_some_and(|count| count != self.get_page_loss_count()) {
                return Err(Error::Storage { file: self.id, object, error: StorageError::LateWriteBack });
            }
            let modification_time =
                match context.write_clock.assign_write_time(&context.runtime, view.change_time) {
                    Ok(time) => time,
                    Err(delay) => {
                        drop(credit);
                        context.runtime.sleep(delay).await;
                        retry.reset(context.runtime.get_boot_time());
                        continue;
                    }
                };
            let attempt = exactly_once.begin_attempt(capability, pinned_capability.is_some(), || {
                target.get_recent_sequence(context.runtime.get_boot_time())
            });
            // Another primary has let holders fill the recalled pages again.
            page_ordering.has_recalled_pages = announcement.is_known_to(target);
            let call = Mutate {
                access: target.create_access(capability),
                id,
                deadline: sample.get_deadline(expiry),
                page_ordering,
                prior_sequence: attempt.prior_sequence,
                modification_time,
                operation,
            };
            let mut record_expiry = |expiry| {
                attempts.begin_attempt(expiry)?;
                step.record_attempt(
                    &view.layout,
                    (object, &mutation.operation),
                    (id, capability, attempt.prior_sequence),
                    expiry,
                );
                Ok(())
            };
            record_expiry(expiry)?;
            transfer_count += u64::from(size > 0);
            if std::mem::replace(&mut was_sent, true) {
                context.shards.credits.record_resend(size);
            }
            let mut extension =
                DeadlineExtension::new(&call, mutation.lock_epoch, context.runtime.get_boot_time());
            let extend_deadline = || self.extend_deadline(target, &mut extension, &mut record_expiry);
            let result = self.send_monitored_attempt(target, (lane, 0), call, extend_deadline).await;
            credit.filter(|_| result.is_ok()).into_iter().for_each(SendCredit::complete_request);
            let error = match result {
                Ok(response) => {
                    announcement.record_commit();
                    if is_out_of_space {
                        self.is_out_of_space.store(false, Relaxed);
                    }
                    if response.has_shared_overwrites {
                        self.pause_batching();
                    }
                    target.server.clock.record_sample(response.clock, context.runtime.get_boot_time());
                    let (range, size) = Footprint::new(&mutation.operation).get_effect(response.offset);
                    // A read below this size then needs no query of the other objects.
                    if matches!(mutation.operation, Operation::Write { .. })
                        && attempt.effective_generation == Some(view.get_generation())
                    {
                        view.raise_known_size(size);
                    }
                    let size = ReachedSize::new(attempt.effective_generation, size);
                    self.publish_mutation(&view, object, (range, size), &response.subscriptions);
                    return Ok(Outcome::Applied { offset: response.offset });
                }
                Err(error) => error,
            };
            let decision = exactly_once.record_failure(attempt, &error, extension.was_sent);
            attempts.end_attempt(decision == Decision::Ambiguous);
            match (decision, error) {
                (Decision::UnitFull, _) => return Ok(Outcome::Refused),
                (Decision::Conflict(version), _) => return Ok(Outcome::Conflict(version)),
                (Decision::GenerationEnded, error) => {
                    if view.get_generation() == capability.generation {
                        Box::pin(self.prepare_retry(&mut retry, &view, object, error)).await?;
                    }
                    return Ok(Outcome::Refused);
                }
                (Decision::Resequenced { committed }, _) => {
                    *target.committed_sequence.lock() = Some((committed, context.runtime.get_boot_time()));
                }
                (_, CallError::Service(StorageError::WritablePagesHeld(holders)))
                    if !page_ordering.has_recalled_pages =>
                {
                    announcement.record_refusal(target, capability, id);
                    page_ordering.has_unacknowledged_recall |= !Box::pin(
                        self.recall_dirty_pages(overwritten_range.clone().unwrap_or_default(), &holders),
                    )
                    .await;
                    retry.reset(context.runtime.get_boot_time());
                }
                (_, CallError::Service(StorageError::DeadlineExpired(clock))) => {
                    let now = context.runtime.get_boot_time();
                    target.server.clock.record_sample(clock, now);
                    retry.reset(now);
                    context.runtime.sleep(retry.draw_backoff(&context.runtime)).await;
                }
                (_, error) => {
                    let lacks_space = matches!(error, CallError::Service(StorageError::NoSpace));
                    let result = Box::pin(self.prepare_retry(&mut retry, &view, object, error)).await;
                    result.inspect_err(|_| self.is_out_of_space.store(lacks_space, Relaxed))?;
                }
            }
        }
    }

    /// Follows the discovery that `mutation` was applied, although no reply said so.
    fn recover_applied_mutation(self: &Arc<Self>, mutation: &Mutation, offset: u64) -> Outcome {
        let (range, size) = Footprint::new(&mutation.operation).get_effect(offset);
        self.publish_foreign_change(range, ReachedSize::new(None, size));
        Outcome::Applied { offset }
    }

    /// The session has expired during `mutation`, so no layout lock has kept its replaced object.
    async fn find_freed_outcome(self: &Arc<Self>, mutation: &Mutation, id: WriteId) -> Result<Outcome> {
        let (file, object) = (self.id, mutation.object);
        match self.context.call_metadata(FindFreedWrite { file, object, id }).await? {
            FreedWrite::Applied { offset } => Ok(self.recover_applied_mutation(mutation, offset)),
            FreedWrite::NotApplied => Ok(Outcome::Refused),
            FreedWrite::Forgotten => Err(Error::ObjectFreed { file, object }),
        }
    }
}
