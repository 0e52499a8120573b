//! The two roles of a storage server in page leases: coordinator, and keeper of an object's subscriptions.

mod channels;
mod coordinator;
mod file_watches;
mod overwrite_log;
mod replica_watches;
mod running_overwrites;
mod subscriptions;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use channels::{ChannelExpiry, Channels};
use coordinator::{Coordinator, Output, PollToken};
use file_watches::FileWatches;
use overwrite_log::OverwriteLog;
use parking_lot::Mutex;
pub(crate) use replica_watches::IncomingLinks;
use running_overwrites::RunningOverwrites;
use stripefs_layout::{BootTime, FileId, MAX_FILE_SIZE};
use stripefs_protocol::lease_channel::*;
use stripefs_protocol::page_lease::*;
use stripefs_protocol::storage::{ReadClock, StorageError};
use stripefs_protocol::timing::PAGE_LEASE_DURATION;
use stripefs_rpc::{Lane, Responder, Transport, batch_sends};
use stripefs_runtime::Runtime;
pub(crate) use subscriptions::Subscriptions;

use crate::client_requests::respond_with_error;
use crate::{PageLeaseDefect, StorageOptions};

const TICK_INTERVAL: Duration = Duration::from_millis(100);

enum Poller {
    Call(Responder),
    /// `expiry` is set for a standing poll.
    Channel {
        channel: u64,
        id: u64,
        expiry: Option<ChannelExpiry>,
    },
}

impl PollToken for Poller {
    fn get_standing_expiry(&self) -> Option<BootTime> {
        match self {
            Self::Call(_) => None,
            Self::Channel { expiry, .. } => expiry.as_ref().map(ChannelExpiry::get_time),
        }
    }
}

enum Reply {
    Recalls(Responder, Option<Recalls>),
    Published(Responder, SizeBound),
    Channel(Responder, Option<ChannelReply>),
}

/// One lock covers all of it, so that no reply extends a lease without the events that precede it.
struct State {
    id: CoordinatorId,
    files: BTreeMap<FileId, Coordinator<Poller, Responder>>,
    /// The others have only standing polls, and cost nothing.
    ticking_files: BTreeSet<FileId>,
    channels: Channels,
    watches: FileWatches,
    replies: Vec<Reply>,
    is_ticking: bool,
}

impl State {
    fn update_file<R>(
        &mut self,
        file: FileId,
        now: BootTime,
        update: impl FnOnce(&mut Coordinator<Poller, Responder>) -> R,
    ) -> R {
        let coordinator = self.files.entry(file).or_insert_with(|| Coordinator::new(self.id, now));
        let result = update(coordinator);
        self.ticking_files.insert(file);
        for output in std::mem::take(&mut coordinator.outputs) {
            match output {
                Output::Published(responder, size) => self.replies.push(Reply::Published(responder, size)),
                Output::Recalls(Poller::Call(responder), recalls) => {
                    self.replies.push(Reply::Recalls(responder, recalls))
                }
                Output::Recalls(Poller::Channel { channel, id, .. }, recalls) => {
                    self.channels.add_event(channel, id, ChannelEvent::Recalls(recalls))
                }
            }
        }
        result
    }

    fn answer_channels(&mut self, now: BootTime) {
        for ((channel, id), event) in std::mem::take(&mut self.watches.events) {
            self.channels.add_event(channel, id, ChannelEvent::Watch(event));
        }
        if std::mem::take(&mut self.watches.has_dropped_link) {
            self.channels.answer_all();
        }
        let replies = self.channels.take_replies(now, || self.watches.get_expiry(now));
        self.replies
            .extend(replies.into_iter().map(|(responder, reply)| Reply::Channel(responder, Some(reply))));
    }

    fn run_command(&mut self, channel: u64, id: u64, command: ChannelCommand, now: BootTime) {
        let (poll, expiry) = match command {
            ChannelCommand::Poll(poll) => (poll, None),
            ChannelCommand::StandingPoll(poll) => {
                let expiry = self.channels.add_standing_poll(channel, id, &poll);
                (poll, expiry)
            }
            ChannelCommand::StartWatch(start) => {
                let coordinator = self.files.get(&start.capability.file);
                return match coordinator.filter(|_| start.subscriber.coordinator == self.id) {
                    Some(coordinator) => {
                        self.watches.add_watcher((channel, id), start, coordinator.get_digest())
                    }
                    None => self.channels.add_event(channel, id, ChannelEvent::Watch(WatchEvent::Ended)),
                };
            }
            ChannelCommand::Cancel => {
                if let Some((file, holder)) = self.channels.find_standing_poll(channel, id) {
                    self.update_file(file, now, |coordinator| coordinator.answer_poll(holder, now));
                }
                return self.watches.remove_watcher((channel, id));
            }
        };
        self.update_file(poll.capability.file, now, |coordinator| {
            coordinator.handle_poll(Poller::Channel { channel, id, expiry }, poll, now)
        });
    }

    fn handle_tick(&mut self, now: BootTime) {
        for (channel, files) in self.channels.handle_tick(now) {
            self.watches.remove_channel(channel);
            self.ticking_files.extend(files);
        }
        for file in std::mem::take(&mut self.ticking_files) {
            let (is_unused, needs_ticks) = self.update_file(file, now, |coordinator| {
                coordinator.handle_tick(now);
                (coordinator.is_unused(), coordinator.needs_ticks())
            });
            if is_unused {
                self.files.remove(&file);
            }
            if is_unused || !needs_ticks {
                self.ticking_files.remove(&file);
            }
        }
    }
}

/// The files for which this server is a coordinator. The capabilities of its requests must have been checked.
pub(crate) struct Coordinators {
    runtime: Runtime,
    transport: Arc<dyn Transport>,
    id: CoordinatorId,
    skips_recall_wait: bool,
    state: Mutex<State>,
    pub incoming_links: IncomingLinks,
}

impl Coordinators {
    pub fn new(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        id: CoordinatorId,
        options: &StorageOptions,
    ) -> Arc<Self> {
        let skips_recall_wait = options.has_defect(PageLeaseDefect::SkipRecallWait);
        let (files, ticking_files, channels, watches, replies, is_ticking) = Default::default();
        let state = Mutex::new(State { id, files, ticking_files, channels, watches, replies, is_ticking });
        Arc::new(Self {
            runtime,
            transport,
            id,
            skips_recall_wait,
            state,
            incoming_links: Default::default(),
        })
    }

    /// Runs `action`, and sends the replies that follow from it.
    fn access_state<R>(&self, action: impl FnOnce(&mut State, BootTime) -> R) -> R {
        let mut state = self.state.lock();
        let now = self.runtime.get_boot_time();
        let result = action(&mut state, now);
        state.answer_channels(now);
        let replies = std::mem::take(&mut state.replies);
        drop(state);
        batch_sends(|| {
            for reply in replies {
                match reply {
                    Reply::Recalls(responder, recalls) => responder.respond::<PollRecalls>(Ok(recalls)),
                    Reply::Published(responder, size) => responder.respond::<PublishChange>(Ok(size)),
                    Reply::Channel(responder, reply) => responder.respond::<PollChannel>(Ok(reply)),
                }
            }
        });
        result
    }

    /// Like [`Self::access_state`], for an `action` that can add state.
    fn run_action<R>(self: &Arc<Self>, action: impl FnOnce(&mut State, BootTime) -> R) -> R {
        let (was_ticking, result) = self
            .access_state(|state, now| (std::mem::replace(&mut state.is_ticking, true), action(state, now)));
        if !was_ticking {
            self.runtime.spawn(self.clone().run_ticks());
        }
        result
    }

    /// Ends when no state is left.
    async fn run_ticks(self: Arc<Self>) {
        loop {
            self.runtime.sleep(TICK_INTERVAL).await;
            let (requests, is_ticking) = self.access_state(|state, now| {
                state.handle_tick(now);
                let requests = state.watches.handle_tick(now, || self.runtime.get_random());
                state.is_ticking =
                    !(state.files.is_empty() && state.channels.is_idle() && state.watches.is_idle());
                (requests, state.is_ticking)
            });
            for (address, request) in requests {
                self.runtime.spawn(self.clone().renew_link(address, request));
            }
            if !is_ticking {
                return;
            }
        }
    }

    async fn renew_link(self: Arc<Self>, address: SocketAddr, request: RenewWatches) {
        let reply = self.transport.call(address, Lane::Control, request);
        let reply = self.runtime.run_with_timeout(PAGE_LEASE_DURATION, reply).await;
        if !matches!(reply, Ok(Ok(Some(_)))) {
            tracing::debug!(%address, "the watches of page leases have ended: {:?}", reply.as_ref().ok());
        }
        let reports = reply.ok().and_then(Result::ok).flatten();
        self.access_state(|State { files, watches, .. }, now| {
            let get_holders = |file| {
                let coordinator = files.get(&file);
                coordinator
                    .map(|coordinator| (coordinator.get_digest().version, coordinator.get_recalled_size()))
                    .unwrap_or_default()
            };
            watches.handle_reply(address, reports, now, get_holders)
        });
    }

    pub fn poll_channel(self: &Arc<Self>, call: PollChannel, responder: Responder) {
        let PollChannel { channel, number, commands } = call;
        self.run_action(|state, now| {
            if !state.channels.extend_channel(channel, number, now) {
                return state.replies.push(Reply::Channel(responder, None));
            }
            // The previous request also takes the events of these commands, so that the new one can be held.
            commands.into_iter().for_each(|(id, command)| state.run_command(channel, id, command, now));
            state.answer_channels(now);
            state.channels.hold_request(channel, responder, now);
        });
    }

    pub fn poll_recalls(self: &Arc<Self>, poll: PollRecalls, responder: Responder) {
        self.run_action(|state, now| {
            state.update_file(poll.capability.file, now, |coordinator| {
                coordinator.handle_poll(Poller::Call(responder), poll, now)
            })
        });
    }

    pub fn release_lease(self: &Arc<Self>, release: ReleasePageLease, responder: Responder) {
        let holders = self.run_action(|state, now| {
            state.update_file(release.capability.file, now, |coordinator| {
                coordinator.handle_release(release.holder, now)
            })
        });
        responder.respond::<ReleasePageLease>(Ok((self.id, holders)));
    }

    /// Serves a writer that cannot reach the coordinator of `change`.
    async fn relay_publication(self: Arc<Self>, change: PublishChange, responder: Responder) {
        let CoordinatorId { address, registration } = change.coordinator;
        // Any other process at that address would relay the request again.
        let clock = self.transport.call(address, Lane::Control, ReadClock).await;
        let size = match clock.is_ok_and(|clock| clock.registration == registration) {
            true => self.transport.call(address, Lane::Control, change).await.ok(),
            false => None,
        };
        responder.respond::<PublishChange>(size.ok_or(StorageError::NotReady));
    }

    pub fn publish_change(self: &Arc<Self>, change: PublishChange, mut responder: Responder) {
        if self.skips_recall_wait {
            std::mem::replace(&mut responder, Responder::new(drop))
                .respond::<PublishChange>(Ok(SizeBound::default()));
        }
        let reason = if change.coordinator.address != self.id.address
            && change.coordinator.registration != self.id.registration
        {
            return self.runtime.spawn(self.clone().relay_publication(change, responder));
        } else if change.coordinator != self.id {
            format!("coordinator {:?} was replaced by {:?}", change.coordinator, self.id)
        } else if change.ranges.len() > MAX_RECALLED_RANGE_COUNT {
            format!(
                "a change has {} ranges, above the limit of {MAX_RECALLED_RANGE_COUNT}",
                change.ranges.len()
            )
        } else if change.size.size > MAX_FILE_SIZE || change.size.generation > change.capability.generation {
            format!("{:?} exceeds {MAX_FILE_SIZE} bytes or the generation of the capability", change.size)
        } else {
            return self.run_action(|state, now| {
                state.update_file(change.capability.file, now, |coordinator| {
                    coordinator.handle_publication(responder, change, now)
                })
            });
        };
        respond_with_error(responder, StorageError::InvalidRequest(reason));
    }
}
