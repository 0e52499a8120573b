//! Sends the first attempt of a coded write beside its fragments, so that both become durable in one step.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use stripefs_flow::Credit;
use stripefs_layout::{BootTime, ObjectId};
use stripefs_protocol::coding::{CodingGroup, ReferenceSlice};
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::staging::{DecideWrite, StagedWrite};
use stripefs_protocol::storage::{MutateResponse, Operation, StorageError};
use stripefs_protocol::timing::STAGING_WINDOW;
use stripefs_rpc::{CallError, Lane};

use super::OpenFile;
use super::attempt::AttemptError;
use super::coded_write::CodedWrite;
use super::view::{LayoutView, ObjectView};
use crate::context::Context;

/// With more, a link or a CPU is the limit rather than the latency, and the decision's messages only cost.
const MAX_RUNNING_CODEWORD_COUNT: u64 = 16;
/// A primary refuses staged writes while they would delay reads, appends or its other writes.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// Tells whether this client's next coded write to a file would gain from staging.
#[derive(Default)]
pub(super) struct StagingPolicy {
    /// A moving average of the time until the fragments of a write are durable.
    mean_latency: Duration,
    pause_end: BootTime,
}

impl StagingPolicy {
    pub(super) fn record_latency(&mut self, latency: Duration) {
        self.mean_latency = (self.mean_latency * 7 + latency.min(2 * STAGING_WINDOW)) / 8;
    }

    fn permits_staging(&self, now: BootTime) -> bool {
        now >= self.pause_end && self.mean_latency < STAGING_WINDOW / 2
    }
}

/// A staged write whose fragments are not sent yet.
pub(super) struct StagedAttempt {
    slice: ReferenceSlice,
    codeword_credit: Option<Credit>,
}

/// Sends the decision when it is dropped, so that a cancelled write delays no read.
struct PendingDecision<'a> {
    context: &'a Context,
    address: SocketAddr,
    call: DecideWrite,
}

impl Drop for PendingDecision<'_> {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let reply = self.context.transport.call(self.address, Lane::Control, self.call.clone());
            self.context.runtime.spawn(async move { drop(reply.await) });
        }
    }
}

/// Returns whether a primary could store a codeword in `group` after as many failures as its code survives.
fn permits_reencoding(group: &CodingGroup) -> bool {
    group.shards.len() >= 2 + 2 * usize::from(group.geometry.parity_count)
        && group.shards.iter().all(|route| !route.is_avoided && !route.is_lost)
}

impl OpenFile {
    /// Returns the operation that replaces `operation` in its first attempt, or `None` if that follows the fragments.
    pub(super) fn plan_staged_write(
        self: &Arc<Self>,
        view: &LayoutView,
        (object, operation): (ObjectId, &Operation),
        write: &mut CodedWrite,
        codeword_credit: &mut Option<Credit>,
    ) -> Option<(Operation, StagedAttempt)> {
        let (&Operation::Write { offset, ref data }, context) = (operation, &self.context) else {
            return None;
        };
        if write.codeword.is_some()
            || !context.get_cluster_version().is_current()
            || !self.write_pattern.lock().staging.permits_staging(context.runtime.get_boot_time())
            || context.shards.count_running_codewords(view.groups.first()?) > MAX_RUNNING_CODEWORD_COUNT
        {
            return None;
        }
        // The fragments would wait for a query of the primary's clock.
        view.get_object(object).ok()?.server.clock.get_recent_sample(context.runtime.get_boot_time())?;
        let (access, data) = (self.access_shards(view, object), (&data.data, &write.checksums));
        let (codeword, slice) = context.shards.plan_codeword(access, view.get_generation(), data)?;
        write.codeword = Some(codeword);
        let find_replicas = |group: &CodingGroup| {
            let find_route = |shard| group.shards.iter().find(|route| route.shard == shard);
            let placements = slice.reference.fragments.iter();
            placements.map(|placement| Some(find_route(placement.shard)?.location.replica)).collect()
        };
        let replicas =
            view.groups.iter().filter(|group| permits_reencoding(group)).find_map(find_replicas)?;
        let operation =
            Operation::StageWrite(Box::new(StagedWrite { offset, slice: slice.clone(), replicas }));
        Some((operation, StagedAttempt { slice, codeword_credit: codeword_credit.take() }))
    }

    /// Stores the fragments beside `reply`, which sends the attempt once it is polled. Returns `None` if the attempt may
    /// have a version, and an unstaged one must follow at once.
    pub(super) async fn run_staged_attempt(
        self: &Arc<Self>,
        (view, target): (&LayoutView, &ObjectView),
        (operation, write): (&Operation, &mut CodedWrite),
        StagedAttempt { slice, codeword_credit }: StagedAttempt,
        reply: impl Future<Output = Result<MutateResponse, AttemptError>>,
    ) -> Option<Result<MutateResponse, AttemptError>> {
        let (context, runtime) = (&self.context, &self.context.runtime);
        let (access, codeword) = (target.create_access(view.capability), slice.reference.codeword);
        let call = DecideWrite { access, codeword, is_committed: false };
        let mut decision = Some(PendingDecision { context, address: target.route.primary.address, call });
        let window = if CodingDefect::IgnoreStagingWindow.is_injected() {
            STAGING_WINDOW * 100
        } else {
            STAGING_WINDOW
        };
        let window_end = runtime.get_boot_time() + window;
        let store_fragments = async {
            let (is_durable, reference) = {
                let mut store = pin!(self.encode_write(view, (target.route.object, operation), write));
                let result = runtime.run_with_timeout(window, &mut store).await.ok();
                // The clock decides, because a timer can be late.
                let is_durable = runtime.get_boot_time() <= window_end
                    && matches!(&result, Some(Some(Operation::WriteReference { slice: stored, .. })) if *stored == slice);
                // A commit follows the reply, which shows that the primary knows the write.
                if let Some(decision) = &mut decision {
                    decision.call.is_committed = is_durable;
                }
                decision.take_if(|_| !is_durable);
                match result {
                    Some(reference) => (is_durable, reference),
                    None => (is_durable, store.await),
                }
            };
            if let Some(credit) = codeword_credit.filter(|_| reference.is_some()) {
                context.shards.credits.complete_codeword(credit, write.get_mean_link_wait());
            }
            is_durable
        };
        let results = futures::future::join(store_fragments, reply).await;
        match results {
            (true, Ok(response)) => Some(Ok(response)),
            (false, Ok(_)) | (false, Err(CallError::Service(StorageError::NotReady))) => None,
            (true, Err(CallError::Service(StorageError::NotReady))) => {
                self.write_pattern.lock().staging.pause_end = runtime.get_boot_time() + REFUSAL_PAUSE;
                None
            }
            (_, Err(error)) => Some(Err(error)),
        }
    }
}
