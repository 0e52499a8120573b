//! Spaces out the role swaps of an object that do not help.
//!
//! If the object's own load makes its servers seem unreachable, that load follows each swap, and grows by the
//! handshakes of its clients. So the interval grows with the rate of reports, which is about the number of those clients.
//! A few clients with bad links keep the shortest one, since any swap may help them.

use std::time::Duration;

use stripefs_layout::BootTime;
use stripefs_protocol::timing::STALL_LIMIT;

/// Keeps one badly connected client from stalling an object's other clients.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// Many times the cost of a handshake, so that a successor has time left to serve.
const INTERVAL_PER_REPORTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct RemedyBackoff {
    remedy_time: Option<BootTime>,
    /// The symptoms in each second between the last two remedies.
    symptom_rate: u32,
    /// Since the last remedy.
    symptom_count: u32,
    symptom_time: BootTime,
}

impl RemedyBackoff {
    /// A symptom that returns after a pause has another cause, which must not wait for the back-off.
    pub fn record_symptom(&mut self, time: BootTime) {
        if time - std::mem::replace(&mut self.symptom_time, time) >= STALL_LIMIT {
            (self.symptom_rate, self.symptom_count) = (0, 0);
        }
        self.symptom_count = self.symptom_count.saturating_add(1);
    }

    pub fn record_remedy(&mut self, time: BootTime) {
        let symptom_count = f64::from(std::mem::take(&mut self.symptom_count));
        let elapsed = self.remedy_time.replace(time).map(|previous| (time - previous).max(MIN_INTERVAL));
        self.symptom_rate = elapsed.map_or(0, |elapsed| (symptom_count / elapsed.as_secs_f64()) as u32);
    }

    pub fn get_next_time(&self) -> BootTime {
        let interval =
            INTERVAL_PER_REPORTER.saturating_mul(self.symptom_rate).clamp(MIN_INTERVAL, MAX_INTERVAL);
        self.remedy_time.map_or(BootTime::default(), |time| time + interval)
    }
}
