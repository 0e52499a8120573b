//! Estimates how fast background work can run on a target before applications notice.

use std::time::Duration;

use stripefs_layout::MIB;

/// Bytes per second that each class gets whatever the load.
pub(super) const FLOOR_RATE: f64 = 2.0 * MIB as f64;
/// The spare rate with which background work starts beside applications.
const INITIAL_RATE: f64 = 64.0 * MIB as f64;
/// Application latency may exceed its baseline by this factor, plus its usual deviation.
const LATENCY_TOLERANCE: f64 = 1.1;
const INCREASE_FACTOR: f64 = 1.25;
const DECREASE_FACTOR: f64 = 0.7;
/// Applications or background work are absent after this many seconds without a byte.
const ABSENCE_SECONDS: f64 = 0.3;

/// What happened on a target during one tick.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub duration: Duration,
    pub application_bytes: u64,
    /// A part of `application_bytes`.
    pub forwarded_bytes: u64,
    /// The part of `application_bytes` that was written to files that a drain is moving.
    pub drained_file_bytes: u64,
    /// By how much the sources of those drains were found to have grown.
    pub drained_growth_bytes: u64,
    /// The mean, if any request ended.
    pub disk_latency: Option<Duration>,
    pub link_latency: Duration,
    pub background_bytes: u64,
}

/// Rates are in bytes per second, and times in seconds.
#[derive(Debug)]
pub(super) struct Feedback {
    /// Infinite while no application uses the target.
    pub spare_rate: f64,
    pub application_rate: f64,
    pub forward_rate: f64,
    pub drained_file_rate: f64,
    pub drained_growth_rate: f64,
    pub application_latency: f64,
    /// The part of `application_latency` that was not spent in the queue of a limited link.
    pub disk_latency: Duration,
    background_rate: f64,
    /// The application latency without background work, or with as little as the classes allow.
    baseline: Option<f64>,
    deviation: f64,
    application_absence: f64,
    background_absence: f64,
}

impl Default for Feedback {
    fn default() -> Self {
        Self {
            spare_rate: f64::INFINITY,
            application_rate: 0.0,
            forward_rate: 0.0,
            drained_file_rate: 0.0,
            drained_growth_rate: 0.0,
            application_latency: 0.0,
            disk_latency: Duration::ZERO,
            background_rate: 0.0,
            baseline: None,
            deviation: 0.0,
            application_absence: f64::INFINITY,
            background_absence: f64::INFINITY,
        }
    }
}

impl Feedback {
    pub fn record_sample(&mut self, sample: Sample) {
        let seconds = sample.duration.as_secs_f64().max(1e-3);
        self.application_rate = self.application_rate.midpoint(sample.application_bytes as f64 / seconds);
        self.forward_rate = self.forward_rate.midpoint(sample.forwarded_bytes as f64 / seconds);
        self.drained_file_rate = self.drained_file_rate.midpoint(sample.drained_file_bytes as f64 / seconds);
        // Growth is seen only by fetches, which can be several ticks apart.
        self.drained_growth_rate +=
            (sample.drained_growth_bytes as f64 / seconds - self.drained_growth_rate) / 4.0;
        self.background_rate = self.background_rate.midpoint(sample.background_bytes as f64 / seconds);
        self.background_absence =
            if sample.background_bytes > 0 { 0.0 } else { self.background_absence + seconds };
        let Some(disk_latency) = sample.disk_latency else {
            self.application_absence += seconds;
            if self.application_absence > ABSENCE_SECONDS + 2.0 * self.application_latency {
                self.spare_rate = f64::INFINITY;
            }
            return;
        };
        let latency = (disk_latency + sample.link_latency).as_secs_f64();
        (self.application_latency, self.disk_latency, self.application_absence) =
            (latency, disk_latency, 0.0);
        let is_background_absent = self.background_absence > ABSENCE_SECONDS;
        let baseline = self.baseline.get_or_insert(latency);
        // Latency that stays high at the floor is the applications' own, so it becomes the baseline.
        if is_background_absent || self.spare_rate <= FLOOR_RATE || latency < *baseline / 2.0 {
            self.deviation += ((latency - *baseline).abs().min(latency / 2.0) - self.deviation) / 4.0;
            *baseline += (latency - *baseline) / 4.0;
        }
        self.spare_rate = if is_background_absent {
            INITIAL_RATE
        } else if latency > *baseline * LATENCY_TOLERANCE + self.deviation {
            (self.spare_rate.min(self.background_rate) * DECREASE_FACTOR).max(FLOOR_RATE)
        } else {
            (self.spare_rate * INCREASE_FACTOR).min(INITIAL_RATE.max(2.0 * self.background_rate))
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: f64 = 1000.0 * MIB as f64;

    /// Runs a queueing model of a disk. Returns the background's mean share of it, and the mean latency.
    fn run_model(feedback: &mut Feedback, application_share: f64, has_background: bool) -> (f64, f64) {
        let mut sums = (0.0, 0.0);
        for tick in 0..300 {
            let limit = if has_background { 0.99 - application_share } else { 0.0 };
            let share = (feedback.spare_rate / CAPACITY).min(limit);
            let utilization = application_share + share;
            let latency = 0.005 + 0.0005 * utilization / (1.0 - utilization);
            feedback.record_sample(Sample {
                duration: Duration::from_millis(100),
                application_bytes: (application_share * CAPACITY / 10.0) as u64,
                forwarded_bytes: 0,
                drained_file_bytes: 0,
                drained_growth_bytes: 0,
                link_latency: Duration::ZERO,
                disk_latency: (application_share > 0.0).then(|| Duration::from_secs_f64(latency)),
                background_bytes: (share * CAPACITY / 10.0) as u64,
            });
            if tick >= 100 {
                sums = (sums.0 + share / 200.0, sums.1 + latency / 200.0);
            }
        }
        sums
    }

    #[test]
    fn background_takes_idle_capacity_and_yields_to_applications() {
        let mut feedback = Feedback::default();
        let (_, light_latency) = run_model(&mut feedback, 0.1, false);
        let (light_share, latency) = run_model(&mut feedback, 0.1, true);
        assert!(light_share > 0.3 && latency < 1.2 * light_latency, "{light_share} {latency}");

        let (_, heavy_latency) = run_model(&mut Feedback::default(), 0.9, false);
        let (heavy_share, latency) = run_model(&mut feedback, 0.9, true);
        assert!((FLOOR_RATE / CAPACITY / 2.0..0.05).contains(&heavy_share), "{heavy_share}");
        assert!(latency < 1.3 * heavy_latency, "{latency} {heavy_latency}");

        assert!(run_model(&mut feedback, 0.0, true).0 > 0.98);
    }
}
