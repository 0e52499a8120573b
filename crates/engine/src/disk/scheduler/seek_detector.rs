//! Decides whether a disk is bound by seeks, from the duration of reads that miss the page cache.

use std::time::{Duration, Instant};

/// Virtual disks claim to be rotational, so a disk is bound by seeks if it is busy this long for two reads in three.
/// One stall of the disk or the CPU would raise a mean.
const MIN_SEEK_DURATION: Duration = Duration::from_millis(3);
/// A busy flash disk has slow periods of a few reads.
const READS_PER_SAMPLE: u32 = 48;
/// Enough for a disk whose flushes are slow too. Unsorted reads delay its log, so a long sample would make it seem slow.
const SLOW_READS_PER_SHORT_SAMPLE: u32 = 8;
/// Further reads wait for the result, so that a hard disk does not get them all unsorted.
const MAX_RUNNING_READ_COUNT: u32 = 8;
/// It doubles with each consecutive slow sample, because a sample suspends read-ahead.
const SLOW_SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
const MAX_DOUBLING_COUNT: u32 = 5;
const FAST_SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// After a sample's count of consecutive cached reads, the page cache is not probed for this long.
const CACHED_SAMPLE_LIFETIME: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::disk) enum ReadMode {
    /// Each read goes to the disk at once, which suits flash.
    Immediate,
    /// The same, but uncached reads are measured.
    Sampled,
    Scheduled,
}

#[derive(Default)]
pub(super) struct SeekDetector {
    /// The number of running measured reads, and the later of the first one's start and the last completion.
    running: Option<(u32, Instant)>,
    slow_count: u32,
    fast_count: u32,
    cached_count: u32,
    /// With the time until which it applies.
    result: Option<(ReadMode, Instant)>,
    slow_sample_count: u32,
}

impl SeekDetector {
    pub fn get_mode(&self, now: Instant) -> ReadMode {
        self.result.filter(|(_, end_time)| now < *end_time).map_or(ReadMode::Sampled, |(mode, _)| mode)
    }

    /// Stays true while the next sample is taken.
    pub fn has_been_seek_bound(&self) -> bool {
        self.slow_sample_count > 0
    }

    pub fn record_cached_read(&mut self, now: Instant) {
        self.cached_count += 1;
        if self.cached_count >= READS_PER_SAMPLE && self.get_mode(now) == ReadMode::Sampled {
            (self.result, self.cached_count) = (Some((ReadMode::Immediate, now + CACHED_SAMPLE_LIFETIME)), 0);
        }
    }

    /// Returns `false` if enough measured reads are running.
    pub fn try_start_read(&mut self, now: Instant) -> bool {
        let (count, _) = self.running.get_or_insert((0, now));
        let can_start = *count < MAX_RUNNING_READ_COUNT;
        *count += u32::from(can_start);
        self.cached_count = 0;
        can_start
    }

    pub fn finish_read(&mut self, has_slow_flushes: bool, now: Instant) {
        let Some((count, start_time)) = self.running else { return };
        self.running = (count > 1).then(|| (count - 1, now));
        // A read that outlasts its sample competes with scheduled ones.
        if self.get_mode(now) == ReadMode::Scheduled {
            return;
        }
        let is_slow = now.saturating_duration_since(start_time) >= MIN_SEEK_DURATION;
        *if is_slow { &mut self.slow_count } else { &mut self.fast_count } += 1;
        let min_slow_count =
            if has_slow_flushes { SLOW_READS_PER_SHORT_SAMPLE } else { 2 * READS_PER_SAMPLE / 3 };
        if self.slow_count >= min_slow_count.max(2 * self.fast_count) {
            let lifetime = SLOW_SAMPLE_LIFETIME * (1 << self.slow_sample_count.min(MAX_DOUBLING_COUNT));
            self.result = Some((ReadMode::Scheduled, now + lifetime));
            self.slow_sample_count = self.slow_sample_count.saturating_add(1);
        } else if 3 * self.fast_count > READS_PER_SAMPLE {
            (self.result, self.slow_sample_count) =
                (Some((ReadMode::Immediate, now + FAST_SAMPLE_LIFETIME)), 0);
        } else {
            return;
        }
        (self.slow_count, self.fast_count) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mode after one sample. `get_milliseconds` takes a read's index.
    fn run_sample(
        detector: &mut SeekDetector,
        now: &mut Instant,
        get_milliseconds: fn(u32) -> u64,
    ) -> ReadMode {
        for index in 0..READS_PER_SAMPLE {
            if detector.get_mode(*now) == ReadMode::Sampled {
                assert!(detector.try_start_read(*now));
                *now += Duration::from_millis(get_milliseconds(index));
                detector.finish_read(false, *now);
            }
        }
        detector.get_mode(*now)
    }

    #[test]
    fn only_a_disk_with_mostly_slow_reads_is_scheduled() {
        let find_mode =
            |get_duration| run_sample(&mut SeekDetector::default(), &mut Instant::now(), get_duration);
        assert_eq!(find_mode(|_| 7), ReadMode::Scheduled);
        assert_eq!(find_mode(|index| if index % 4 == 0 { 0 } else { 7 }), ReadMode::Scheduled);
        assert_eq!(find_mode(|index| if index < 20 { 100 } else { 1 }), ReadMode::Immediate);
    }

    #[test]
    fn a_disk_with_slow_flushes_needs_only_a_short_sample() {
        for (has_slow_flushes, expected) in [(true, ReadMode::Scheduled), (false, ReadMode::Sampled)] {
            let (mut detector, mut now) = (SeekDetector::default(), Instant::now());
            for _ in 0..SLOW_READS_PER_SHORT_SAMPLE {
                assert!(detector.try_start_read(now));
                now += 2 * MIN_SEEK_DURATION;
                detector.finish_read(has_slow_flushes, now);
            }
            assert_eq!(detector.get_mode(now), expected);
        }
    }

    #[test]
    fn a_flash_disk_leaves_the_scheduler_after_a_slow_period() {
        let (mut detector, mut now) = (SeekDetector::default(), Instant::now());
        assert_eq!(run_sample(&mut detector, &mut now, |_| 7), ReadMode::Scheduled);
        now += SLOW_SAMPLE_LIFETIME;
        assert!(detector.has_been_seek_bound());
        assert_eq!(run_sample(&mut detector, &mut now, |_| 1), ReadMode::Immediate);
        assert!(!detector.has_been_seek_bound());
    }
}
