//! Decides when a codeword gets a surplus fragment, and frees that once the regular ones are durable.
//!
//! The surplus is one more parity fragment on the group's spare, so that a write need not wait for its slowest shard. See
//! `journal/surplus-fragments.md`.

use std::future::ready;
use std::time::Duration;

use futures::{Stream, StreamExt};
use stripefs_layout::{BootTime, ShardId};
use stripefs_protocol::coding::FreeSurplusFragment;
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, ReplyTiming};

use crate::{ShardAccess, ShardClient, compute_hedge_delay};

/// The weight of the history in the means. Stragglers are rare, so it is long.
const HISTORY_WEIGHT: u32 = 63;
/// A surplus must save this multiple of its share of the bytes. On one link, each fragment follows the previous one by its share.
const MIN_GAIN_FACTOR: u32 = 2;
/// That of [`ReplyTiming`]. A shorter wait may have been rounded to zero.
const TIMING_RESOLUTION: Duration = Duration::from_millis(1);

/// Means over this node's recent codewords, with or without a surplus.
#[derive(Default)]
pub(crate) struct SurplusPolicy {
    pub is_permitted: bool,
    /// From the second to last regular fragment until the last one, which a surplus saves.
    straggler_delay: Duration,
    /// What more bytes can add to a write.
    load_delay: Duration,
}

impl SurplusPolicy {
    /// A saturated link, disk or CPU delays most fragments, in this process, the network or their servers. Then a shorter wait for
    /// the last one would only lengthen those queues.
    pub fn is_beneficial(&self) -> bool {
        self.is_permitted && self.straggler_delay > self.load_delay
    }

    fn record_codeword(&mut self, timing: &CodewordTiming) {
        let (Some(&[(previous, _), (last, _)]), count) = (timing.replies.last_chunk(), timing.replies.len())
        else {
            return;
        };
        let majority = &timing.replies[..=count / 2];
        let (typical, _) = majority[count / 2];
        let wait = majority.iter().map(|(_, wait)| *wait).sum::<Duration>() / majority.len() as u32;
        // A hedge would end a longer delay, and one stall must not decide for hundreds of codewords.
        let straggler_delay = (last - previous).min(compute_hedge_delay(typical));
        // The network's queues are in no `ReplyTiming`, but they delay even the first fragment.
        let queue_delay = (wait + TIMING_RESOLUTION).max(majority[0].0);
        let load_delay = queue_delay.max((previous + straggler_delay) * MIN_GAIN_FACTOR / count as u32);
        for (mean, sample) in
            [(&mut self.straggler_delay, straggler_delay), (&mut self.load_delay, load_delay)]
        {
            *mean = (*mean * HISTORY_WEIGHT + sample) / (HISTORY_WEIGHT + 1);
        }
    }
}

/// The answer to one transfer of a fragment.
pub(crate) struct FragmentReply {
    pub index: usize,
    pub shard: ShardId,
    pub time: BootTime,
    /// `Ok` if the fragment is durable. Some transports measure no timing.
    pub result: Result<Option<ReplyTiming>, CallError<StorageError>>,
}

/// When the regular fragments of one codeword became durable.
pub(crate) struct CodewordTiming {
    start_time: BootTime,
    /// Each one's latency, and the part of it in this process and in the server, in ascending order of the latency.
    replies: Vec<(Duration, Duration)>,
}

impl CodewordTiming {
    pub fn new(start_time: BootTime) -> Self {
        Self { start_time, replies: Vec::new() }
    }

    pub fn record_reply(&mut self, time: BootTime, timing: Option<ReplyTiming>) {
        let previous = self.replies.last().map_or(Duration::ZERO, |(latency, _)| *latency);
        let latency = (time - self.start_time).max(previous);
        self.replies.push((latency, timing.map_or(latency, |timing| timing.queue_time + timing.hold_time)));
    }
}

/// A codeword's surplus fragment, from the return of its reference on.
pub(crate) struct PendingSurplus {
    pub free: FreeSurplusFragment,
    /// The index and shard of the reference's one fragment that is not durable yet, which may be the surplus itself.
    pub awaited: Option<(usize, ShardId)>,
    /// Lacks only `awaited`.
    pub timing: Option<CodewordTiming>,
}

impl ShardClient {
    /// Lets applications' codewords have a surplus fragment. Every server must know that such a fragment may be absent.
    pub fn permit_surplus_fragments(&self) {
        self.surplus_policy.lock().is_permitted = true;
    }

    /// `timing` has all regular fragments of a codeword's first attempt.
    pub(crate) fn record_timing(&self, timing: &CodewordTiming) {
        self.surplus_policy.lock().record_codeword(timing);
    }

    /// Continues a codeword's `calls` in the background. If that fails, a sweep decodes the missing fragment or deletes the surplus.
    pub(crate) fn free_surplus(
        &self,
        access: ShardAccess,
        PendingSurplus { free, awaited, timing }: PendingSurplus,
        mut calls: impl Stream<Item = FragmentReply> + Unpin + Send + 'static,
    ) {
        let (transport, policy) = (self.transport.clone(), self.surplus_policy.clone());
        // The control lane would need a further connection to each server.
        let lane = access.describe_transfer(free.location.target, 0).lane;
        self.runtime.spawn(async move {
            if let Some(awaited) = awaited.filter(|_| !CodingDefect::FreeSurplusEarly.is_injected()) {
                let mut replies = calls.by_ref().filter(|reply| ready((reply.index, reply.shard) == awaited));
                let Some(FragmentReply { time, result: Ok(reply_timing), .. }) = replies.next().await else {
                    return;
                };
                if let Some(mut timing) = timing {
                    timing.record_reply(time, reply_timing);
                    policy.lock().record_codeword(&timing);
                }
            }
            drop(calls);
            _ = transport.call(free.location.address, lane, free).await;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each fragment has a latency and the part of it in the client and the server, in milliseconds.
    fn record_codewords(policy: &mut SurplusPolicy, count: usize, replies: &[(u64, u64)]) -> bool {
        let convert = Duration::from_millis;
        let replies = replies.iter().map(|&(latency, wait)| (convert(latency), convert(wait))).collect();
        let timing = CodewordTiming { start_time: BootTime::default(), replies };
        (0..count).for_each(|_| policy.record_codeword(&timing));
        policy.is_beneficial()
    }

    #[test]
    fn only_a_straggler_that_exceeds_the_queues_of_the_others_gets_a_surplus() {
        let straggler = [(10, 4), (11, 4), (12, 4), (14, 4), (40, 4)];
        let saturated = [(100, 90), (120, 90), (130, 100), (150, 110), (220, 120)];
        let distant = [(100, 1), (100, 1), (101, 1), (101, 1), (110, 1)];
        let stalled = [(100, 90), (120, 90), (130, 100), (150, 110), (600_000, 120)];
        let mut policy = SurplusPolicy::default();
        assert!(!record_codewords(&mut policy, 1, &straggler), "the cluster is not finalized");
        policy.is_permitted = true;
        assert!(record_codewords(&mut policy, 1000, &straggler));
        assert!(!record_codewords(&mut policy, 64, &saturated));
        assert!(!record_codewords(&mut policy, 1, &stalled));
        assert!(!record_codewords(&mut policy, 1000, &distant));
        let shared_link = [(60, 1), (62, 1), (64, 1), (66, 1), (120, 1)];
        assert!(!record_codewords(&mut policy, 1000, &shared_link));
        let own_link = [(10, 1), (20, 1), (30, 1), (40, 1), (52, 1)];
        assert!(!record_codewords(&mut policy, 1000, &own_link));
    }
}
