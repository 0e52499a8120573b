//! One holder's poll and watch in its client's channel.

use std::sync::{Arc, Weak};

use stripefs_layout::BootTime;
use stripefs_page_lease::LeaseState;
use stripefs_protocol::lease_channel::{ChannelCommand, ChannelEvent, StartWatch, WatchEvent};
use stripefs_protocol::page_lease::{PollRecalls, Recalls};

use super::LeaseHolder;
use crate::lease_channel::{Channel, ChannelListener};

struct Command {
    id: u64,
    /// The number of the first request whose reply extends it, or `None` while none does.
    first_number: Option<u64>,
}

pub(super) struct EnrollmentChannel {
    pub(super) channel: Arc<Channel>,
    listener: Weak<dyn ChannelListener>,
    poll: Option<Command>,
    /// The answer to the last poll.
    pub(super) poll_reply: Option<Option<Recalls>>,
    watch: Option<Command>,
}

impl EnrollmentChannel {
    pub(super) fn new(channel: Arc<Channel>, holder: &Arc<LeaseHolder>) -> Self {
        Self { channel, listener: Arc::downgrade(holder) as _, poll: None, poll_reply: None, watch: None }
    }

    pub(super) fn send_poll(&mut self, poll: PollRecalls, is_standing: bool) {
        let command =
            if is_standing { ChannelCommand::StandingPoll(poll) } else { ChannelCommand::Poll(poll) };
        let (id, number) = self.channel.send_command(command, self.listener.clone());
        // The coordinator answers the previous poll when this one arrives.
        let previous = self.poll.replace(Command { id, first_number: is_standing.then_some(number) });
        previous.inspect(|previous| self.channel.forget_command(previous.id));
        self.poll_reply = None;
    }

    pub(super) fn start_watch(&mut self, start: StartWatch) {
        self.stop_watch();
        let (id, _) = self.channel.send_command(ChannelCommand::StartWatch(start), self.listener.clone());
        self.watch = Some(Command { id, first_number: None });
    }

    pub(super) fn stop_watch(&mut self) {
        self.watch.take().inspect(|watch| self.channel.cancel_command(watch.id));
    }

    /// Passes what the channel has granted to `lease`. Returns the deadline that the channel's next reply extends
    /// without a call of the holder, if there is one.
    pub(super) fn extend_lease(&self, lease: &mut LeaseState, now: BootTime) -> Option<BootTime> {
        let renewal = self.channel.get_renewal();
        let is_extended = |command: &Option<Command>| {
            command
                .as_ref()
                .and_then(|command| command.first_number)
                .is_some_and(|number| number < renewal.reply_count)
        };
        let poll_deadline = is_extended(&self.poll).then_some(renewal.poll_deadline);
        let watch_deadline = is_extended(&self.watch).then_some(renewal.watch_deadline);
        lease.extend_by_channel(poll_deadline, watch_deadline, now);
        (lease.is_covered_by_watch() && !renewal.has_ended).then_some(poll_deadline?.min(watch_deadline?))
    }
}

impl Drop for EnrollmentChannel {
    fn drop(&mut self) {
        self.stop_watch();
        self.poll.take().inspect(|poll| self.channel.cancel_command(poll.id));
    }
}

impl ChannelListener for LeaseHolder {
    fn handle_event(self: Arc<Self>, channel: &Arc<Channel>, id: u64, event: ChannelEvent) {
        let own_size = self.file.get_own_size();
        self.update_state(|shared, now| {
            let Some(own) = shared.channel.as_mut().filter(|own| Arc::ptr_eq(&own.channel, channel)) else {
                return;
            };
            match event {
                ChannelEvent::Recalls(reply) => {
                    if own.poll.take_if(|poll| poll.id == id).is_some() {
                        channel.forget_command(id);
                        own.poll_reply = Some(reply);
                    }
                }
                ChannelEvent::Watch(event) => {
                    let Some(watch) = own.watch.as_mut().filter(|watch| watch.id == id) else { return };
                    match event {
                        WatchEvent::Confirmed { .. } => {
                            watch.first_number = Some(channel.get_renewal().reply_count)
                        }
                        WatchEvent::Suspended | WatchEvent::Ended => watch.first_number = None,
                        WatchEvent::Changed { .. } => {}
                    }
                    shared.lease.apply_watch_event(event, own_size, now);
                }
            }
        });
    }

    fn handle_renewal(self: Arc<Self>) {
        self.update_state(|_, _| ());
    }
}
