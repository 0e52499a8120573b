//! Makes a change take effect before its deadline or never, as far as any request can tell.
//!
//! A proposal of an earlier term needs no wait: it commits before this term's first command, or is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, ClientId, Epoch};
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{EncodedAttempt, ExtendAttempt, MetadataError, RequestId};
use stripefs_protocol::storage::ServerClock;
use stripefs_protocol::timing::WRITE_ATTEMPT_LIFETIME;
use tokio::sync::Notify;

use super::Leader;
use super::admission::decode_attempt;
use crate::failure::Result;

#[derive(Default)]
struct State {
    /// The latest deadline of each change, and the number of its attempts that are being served.
    changes: BTreeMap<(ClientId, u64), (BootTime, usize)>,
    /// The deadline and the number of each proposal that has no result yet.
    proposals: BTreeSet<(BootTime, u64)>,
    proposal_count: u64,
    /// The later deadlines of the changes whose clients still wait.
    extensions: BTreeMap<(ClientId, u64), BootTime>,
    next_expiry_time: BootTime,
}

impl State {
    fn get_extended_deadline(&self, id: RequestId, deadline: BootTime) -> BootTime {
        self.extensions.get(&(id.client, id.number)).map_or(deadline, |extended| deadline.max(*extended))
    }
}

#[derive(Default)]
pub(super) struct Deadlines {
    state: Mutex<State>,
    proposal_end: Notify,
}

/// Request tasks are never cancelled, so each entry that is inserted here is also removed.
impl Leader {
    pub fn get_clock(&self) -> ServerClock {
        ServerClock { registration: Epoch(self.term), time: self.runtime.get_boot_time() }
    }

    pub fn extend_attempt(&self, call: &ExtendAttempt) -> ServerClock {
        let (mut state, clock) = (self.deadlines.state.lock(), self.get_clock());
        let max_deadline = clock.time + WRITE_ATTEMPT_LIFETIME;
        if state.next_expiry_time < clock.time {
            state.next_expiry_time = max_deadline;
            state.extensions.retain(|_, deadline| *deadline >= clock.time);
        }
        if call.deadline.registration == clock.registration {
            let deadline = state.get_extended_deadline(call.id, call.deadline.time.min(max_deadline));
            state.extensions.insert((call.id.client, call.id.number), deadline);
        }
        clock
    }

    pub async fn answer_attempt(
        self: Arc<Self>,
        credential_name: &str,
        attempt: EncodedAttempt,
    ) -> Result<Frame> {
        let (request, clock) = (decode_attempt(&attempt)?, self.get_clock());
        let key = (attempt.id.client, attempt.id.number);
        {
            let mut state = self.deadlines.state.lock();
            if attempt.deadline.registration != clock.registration
                || state.get_extended_deadline(attempt.id, attempt.deadline.time) < clock.time
            {
                return Err(MetadataError::DeadlineExpired(clock).into());
            }
            let (deadline, attempt_count) = state.changes.entry(key).or_default();
            (*deadline, *attempt_count) = (attempt.deadline.time.max(*deadline), *attempt_count + 1);
        }
        let result = self.clone().answer_plain_request(credential_name, request, attempt.permit).await;
        let changes = &mut self.deadlines.state.lock().changes;
        match changes.get_mut(&key) {
            Some((_, attempt_count @ 2..)) => *attempt_count -= 1,
            _ => _ = changes.remove(&key),
        }
        result
    }

    /// Runs `proposal`, unless the change `id` has a deadline that has passed.
    pub async fn propose_before_deadline<T>(
        &self,
        id: Option<RequestId>,
        proposal: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let entry = {
            let mut state = self.deadlines.state.lock();
            let deadline = id.and_then(|id| {
                Some(state.get_extended_deadline(id, state.changes.get(&(id.client, id.number))?.0))
            });
            // The clock is read under the lock, so a request that sees a later time also sees the entry.
            let clock = self.get_clock();
            if deadline.is_some_and(|deadline| deadline < clock.time) {
                return Err(MetadataError::DeadlineExpired(clock).into());
            }
            state.proposal_count += 1;
            let entry = deadline.map(|deadline| (deadline, state.proposal_count));
            state.proposals.extend(entry);
            entry
        };
        let result = proposal.await;
        if let Some(entry) = entry {
            self.deadlines.state.lock().proposals.remove(&entry);
            self.deadlines.proposal_end.notify_waiters();
        }
        result
    }

    /// Waits for the proposals whose deadline has passed, because their clients may have reported an error.
    pub async fn wait_for_expired_proposals(&self) {
        let arrival = self.runtime.get_boot_time();
        let has_expired_proposal =
            || self.deadlines.state.lock().proposals.first().is_some_and(|(deadline, _)| *deadline < arrival);
        while has_expired_proposal() {
            let mut end = pin!(self.deadlines.proposal_end.notified());
            end.as_mut().enable();
            if has_expired_proposal() {
                end.await;
            }
        }
    }
}
