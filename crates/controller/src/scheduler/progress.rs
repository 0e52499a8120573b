//! Measures a migration's copy rate, and estimates the time that it has left.

use std::time::Duration;

use stripefs_layout::BootTime;

/// The rate is the average over one to two of these.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct ProgressMeter {
    pub copied_bytes: u64,
    pub total_bytes: u64,
    /// When `copied_bytes` last changed.
    update_time: BootTime,
    /// The last two samples of the time and `copied_bytes`, the older first.
    samples: Option<[(BootTime, u64); 2]>,
}

impl ProgressMeter {
    pub fn record_bytes(&mut self, now: BootTime, copied_bytes: u64, total_bytes: u64) {
        self.total_bytes = total_bytes;
        if std::mem::replace(&mut self.copied_bytes, copied_bytes) == copied_bytes {
            return;
        }
        // The first report may include an earlier leader's bytes, and a long gap is a pause.
        self.samples.take_if(|_| now - self.update_time > SAMPLE_INTERVAL);
        self.update_time = now;
        let samples = self.samples.get_or_insert([(now, copied_bytes); 2]);
        if now - samples[1].0 >= SAMPLE_INTERVAL {
            *samples = [samples[1], (now, copied_bytes)];
        }
    }

    pub fn estimate_time_left(&self) -> Option<Duration> {
        let (start_time, start_bytes) = self.samples?[0];
        let ratio = self.total_bytes.saturating_sub(self.copied_bytes) as f64
            / self.copied_bytes.checked_sub(start_bytes)? as f64;
        Duration::try_from_secs_f64((self.update_time - start_time).as_secs_f64() * ratio).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_recent_rate_and_ignores_a_pause() {
        let mut meter = ProgressMeter::default();
        let mut record_bytes = |seconds, copied_bytes| {
            meter.record_bytes(BootTime(0) + Duration::from_secs(seconds), copied_bytes, 1000);
            meter.estimate_time_left().map(|time| time.as_secs())
        };
        assert_eq!(record_bytes(100, 400), None);
        assert_eq!(record_bytes(101, 500), Some(5));
        assert_eq!(record_bytes(200, 510), None);
        assert_eq!(record_bytes(201, 520), Some(48));
    }
}
