//! The channels of clients at this coordinator. Each holds at most one request, and answers it with its events.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::lease_channel::{CHANNEL_POLL_INTERVAL, ChannelEvent, ChannelReply};
use stripefs_protocol::page_lease::{HolderId, PollRecalls};
use stripefs_protocol::timing::PAGE_LEASE_DURATION;
use stripefs_rpc::Responder;

use super::TICK_INTERVAL;

/// Lets a standing poll follow the expiry of its channel. The coordinator's lock orders all accesses.
#[derive(Clone, Default)]
pub(super) struct ChannelExpiry(Arc<AtomicU64>);

impl ChannelExpiry {
    pub fn get_time(&self) -> BootTime {
        BootTime(self.0.load(Relaxed))
    }
}

#[derive(Default)]
struct Channel {
    expiry: ChannelExpiry,
    next_number: u64,
    /// The request that is held, and its arrival.
    request: Option<(Responder, BootTime)>,
    events: Vec<(u64, ChannelEvent)>,
    /// Those without an answer, by their ID.
    standing_polls: BTreeMap<u64, (FileId, HolderId)>,
}

#[derive(Default)]
pub(super) struct Channels {
    channels: BTreeMap<u64, Channel>,
    /// Those whose held request is answered at the end of the current action.
    due_channels: BTreeSet<u64>,
}

impl Channels {
    pub fn is_idle(&self) -> bool {
        self.channels.is_empty()
    }

    /// Extends the channel `id`, and returns whether the request `number` is its next one. [`Self::hold_request`] follows.
    pub fn extend_channel(&mut self, id: u64, number: u64, now: BootTime) -> bool {
        if number == 0 {
            self.channels.entry(id).or_default();
        }
        let is_next = |channel: &&mut Channel| {
            channel.next_number == number && (number == 0 || now < channel.expiry.get_time())
        };
        let Some(channel) = self.channels.get_mut(&id).filter(is_next) else { return false };
        channel.next_number += 1;
        channel.expiry.0.store((now + PAGE_LEASE_DURATION).0, Relaxed);
        self.due_channels.insert(id);
        true
    }

    /// The previous request must have been answered.
    pub fn hold_request(&mut self, id: u64, responder: Responder, now: BootTime) {
        let Some(channel) = self.channels.get_mut(&id) else { return };
        channel.request = Some((responder, now));
        if channel.next_number == 1 || !channel.events.is_empty() {
            self.due_channels.insert(id);
        }
    }

    pub fn add_standing_poll(&mut self, channel: u64, id: u64, poll: &PollRecalls) -> Option<ChannelExpiry> {
        let channel = self.channels.get_mut(&channel)?;
        channel.standing_polls.insert(id, (poll.capability.file, poll.holder));
        Some(channel.expiry.clone())
    }

    pub fn find_standing_poll(&self, channel: u64, id: u64) -> Option<(FileId, HolderId)> {
        self.channels.get(&channel)?.standing_polls.get(&id).copied()
    }

    pub fn add_event(&mut self, channel_id: u64, id: u64, event: ChannelEvent) {
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        channel.standing_polls.remove(&id);
        channel.events.push((id, event));
        self.due_channels.insert(channel_id);
    }

    pub fn answer_all(&mut self) {
        self.due_channels.extend(self.channels.keys());
    }

    /// Returns each expired channel with the files of its standing polls.
    pub fn handle_tick(&mut self, now: BootTime) -> Vec<(u64, Vec<FileId>)> {
        let is_due =
            |(_, arrival_time): &(_, BootTime)| now - *arrival_time + TICK_INTERVAL >= CHANNEL_POLL_INTERVAL;
        let due = self.channels.iter().filter(|(_, channel)| channel.request.as_ref().is_some_and(is_due));
        self.due_channels.extend(due.map(|(id, _)| *id));
        let expired = self.channels.extract_if(.., |_, channel| channel.expiry.get_time() <= now);
        expired
            .map(|(id, channel)| (id, channel.standing_polls.into_values().map(|(file, _)| file).collect()))
            .collect()
    }

    /// Returns the replies that are due. Every event from before `get_watch_expiry` must have been added.
    pub fn take_replies(
        &mut self,
        now: BootTime,
        get_watch_expiry: impl Fn() -> BootTime,
    ) -> Vec<(Responder, ChannelReply)> {
        let mut watch_expiry = None;
        let create_reply = |id| {
            let channel = self.channels.get_mut(&id)?;
            let (responder, arrival_time) = channel.request.take()?;
            let hold_time = if now < channel.expiry.get_time() { now - arrival_time } else { Duration::ZERO };
            channel.expiry.0.store((arrival_time + hold_time + PAGE_LEASE_DURATION).0, Relaxed);
            let watch_time = *watch_expiry.get_or_insert_with(&get_watch_expiry) - arrival_time;
            Some((
                responder,
                ChannelReply { events: std::mem::take(&mut channel.events), hold_time, watch_time },
            ))
        };
        std::mem::take(&mut self.due_channels).into_iter().filter_map(create_reply).collect()
    }
}
