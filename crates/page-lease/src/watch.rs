//! A holder's view of the watch with which its coordinator extends its subscriptions.

use std::time::Duration;

use stripefs_layout::{BootTime, Generation};
use stripefs_protocol::page_lease::{PageLeaseLevel, Subscriber};
use stripefs_protocol::timing::SUBSCRIPTION_INTERVAL;

/// How long a holder waits for a confirmation before it extends its subscriptions by itself.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(800);
/// Bounds the doubling of the delay after each watch that has ended without a confirmation.
const MAX_REFUSAL_COUNT: u32 = 5;

/// Returns the time between a subscription and the start of its watch. A lease that ends sooner needs none.
pub(crate) fn get_start_delay(refusal_count: u32) -> Duration {
    SUBSCRIPTION_INTERVAL * (1 << refusal_count.min(MAX_REFUSAL_COUNT))
}

#[derive(Clone, Copy)]
pub(crate) struct FirstConfirmation {
    pub time: BootTime,
    /// The digest at every object counts this holder.
    pub is_counted: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Watch {
    pub subscriber: Subscriber,
    pub generation: Generation,
    pub first_confirmation: Option<FirstConfirmation>,
    /// The end of the wait for a confirmation, or `None` while it is confirmed.
    pub wait_end: Option<BootTime>,
    pub deadline: BootTime,
}

impl Watch {
    /// Returns whether it can replace the subscriptions of `subscriber`. One for this client alone also serves it
    /// beside other holders.
    pub fn can_replace(&self, subscriber: Subscriber, generation: Generation) -> bool {
        let sole_client = self.subscriber.sole_client.or(subscriber.sole_client);
        self.generation == generation && self.subscriber == Subscriber { sole_client, ..subscriber }
    }

    /// Returns the level that it protects, if the holder's last subscription was sent at `send_time`.
    pub fn get_level(&self, send_time: BootTime) -> Option<PageLeaseLevel> {
        let FirstConfirmation { time, is_counted } = self.first_confirmation?;
        // A confirmation has the size, but only a later subscription has the ranges from before it.
        if time < send_time {
            Some(self.subscriber.level)
        } else {
            is_counted.then_some(PageLeaseLevel::Size)
        }
    }
}
