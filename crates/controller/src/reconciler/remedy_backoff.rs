//! Spaces out the role swaps of an object that do not help.
//!
//! If the object's own load makes its servers seem unreachable, that load follows each swap, and grows by the
//! handshakes of its clients.

use std::time::Duration;

use stripefs_flow::Backoff;
use stripefs_layout::BootTime;
use stripefs_protocol::timing::STALL_LIMIT;

/// The minimum keeps one badly connected client from stalling an object's other clients.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(60));

#[derive(Default)]
pub(super) struct RemedyBackoff {
    /// Since the symptom began.
    remedy_count: u32,
    remedy_time: Option<BootTime>,
    symptom_time: BootTime,
}

impl RemedyBackoff {
    /// A symptom that returns after a pause has another cause, which must not wait for the back-off.
    pub fn record_symptom(&mut self, time: BootTime) {
        if time - std::mem::replace(&mut self.symptom_time, time) >= STALL_LIMIT {
            self.remedy_count = 0;
        }
    }

    pub fn record_remedy(&mut self, time: BootTime) {
        (self.remedy_count, self.remedy_time) = (self.remedy_count.saturating_add(1), Some(time));
    }

    pub fn get_next_time(&self) -> BootTime {
        let interval = BACKOFF.get_delay(self.remedy_count.saturating_sub(1));
        self.remedy_time.map_or(BootTime::default(), |time| time + interval)
    }
}
