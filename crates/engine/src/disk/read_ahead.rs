//! Decides when the read of a fragment also reads its neighbours in the shard.
//!
//! A hard disk spends five times as long on a seek as on a fragment. Fragments that were written together are
//! mostly read together, so such a disk reads a whole window of the shard into the page cache, in the order of the
//! log. `journal/shard-reads.md` has the measurements.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

const WINDOW_BYTES: u64 = 4 << 20;
/// A smaller read is probably a random one.
const MIN_READ_BYTES: u64 = 64 << 10;
/// Virtual disks claim to be rotational, so a disk is bound by seeks if it is busy this long for two reads in three.
/// One stall of the disk or the CPU would raise a mean.
const MIN_SEEK_DURATION: Duration = Duration::from_millis(3);
/// A busy flash disk has slow periods of a few reads.
const READS_PER_SAMPLE: u32 = 48;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// The pages of a younger window may still be on their way.
const PREFETCH_DURATION: Duration = Duration::from_secs(1);
const MAX_WINDOW_COUNT: usize = 512;
/// A window takes about as long as this many further reads, which it must spare.
const WINDOW_COST: f64 = 3.0;
const MAX_DEBT: f64 = 12.0 * WINDOW_COST;
/// Permits an occasional window while they spare nothing, which then costs 10%.
const DEBT_DECREMENT_PER_READ: f64 = 0.1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum ReadPlan {
    /// Read only the requested bytes.
    Single,
    /// The same, and then call [`ReadAhead::finish_measured_read`].
    Measured,
    /// First prefetch the fragments that start at these offsets.
    Prefetch(Range<u64>),
    /// Read them through the page cache. It has them, or reads them with their checksums in one seek.
    Buffered,
}

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The number of running measured reads, and the later of the first one's start and the last completion.
    running: Option<(u32, Instant)>,
    slow_count: u32,
    finished_count: u32,
    seek_bound_until: Option<Instant>,
    /// The extent map ID and the index of each recent window, with the time of its prefetch. The newest is first.
    windows: VecDeque<((u64, u64), Instant)>,
    /// The cost of the windows less the reads that they have spared.
    debt: f64,
}

impl ReadAhead {
    /// Plans a read of `size` bytes of the fragment at `offset` in the shard with the extent map `map_id`.
    pub fn plan_read(
        &mut self,
        map_id: u64,
        offset: u64,
        size: u64,
        now: Instant,
        is_uncached: impl FnOnce() -> bool,
    ) -> ReadPlan {
        if size < MIN_READ_BYTES {
            return ReadPlan::Single;
        }
        let index = offset / WINDOW_BYTES;
        if self.seek_bound_until.is_some_and(|time| now > time + SAMPLE_LIFETIME) {
            (self.seek_bound_until, self.windows, self.debt) = Default::default();
        }
        let prefetch_time =
            self.windows.iter().find_map(|(key, time)| (*key == (map_id, index)).then_some(*time));
        if prefetch_time.is_some_and(|time| now < time + PREFETCH_DURATION || !is_uncached()) {
            self.debt = (self.debt - 1.0).max(0.0);
            return ReadPlan::Buffered;
        }
        if self.seek_bound_until.is_none_or(|time| now > time) {
            self.running.get_or_insert((0, now)).0 += 1;
            return ReadPlan::Measured;
        }
        if self.debt + WINDOW_COST > MAX_DEBT {
            self.debt -= DEBT_DECREMENT_PER_READ;
            return ReadPlan::Buffered;
        }
        self.debt += WINDOW_COST;
        self.windows.truncate(MAX_WINDOW_COUNT - 1);
        self.windows.push_front(((map_id, index), now));
        ReadPlan::Prefetch(index * WINDOW_BYTES..(index + 1) * WINDOW_BYTES)
    }

    pub fn finish_measured_read(&mut self, now: Instant) {
        let Some((count, start_time)) = self.running else { return };
        self.running = (count > 1).then(|| (count - 1, now));
        self.slow_count += u32::from(now.saturating_duration_since(start_time) >= MIN_SEEK_DURATION);
        self.finished_count += 1;
        if self.finished_count == READS_PER_SAMPLE {
            if 3 * self.slow_count >= 2 * READS_PER_SAMPLE {
                self.seek_bound_until = Some(now + SAMPLE_LIFETIME);
            }
            (self.slow_count, self.finished_count) = (0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAGMENT_BYTES: u64 = 256 << 10;

    /// Returns the number of windows that reads of `size` bytes at each multiple of `stride` prefetch.
    fn count_windows(read_count: u64, stride: u64, size: u64, read_duration: Duration) -> usize {
        let (mut read_ahead, mut now, mut window_count) = (ReadAhead::default(), Instant::now(), 0);
        for index in 0..read_count {
            let plan = read_ahead.plan_read(1, index * stride, size, now, || false);
            if plan == ReadPlan::Measured {
                now += read_duration;
                read_ahead.finish_measured_read(now);
            }
            window_count += usize::from(matches!(plan, ReadPlan::Prefetch(_)));
        }
        window_count
    }

    #[test]
    fn only_large_reads_from_a_disk_with_seeks_prefetch_each_window_once() {
        let [flash, hard_disk] = [1, 7].map(Duration::from_millis);
        // The sample reads the first three of the 1,000 windows.
        assert_eq!(count_windows(16_000, FRAGMENT_BYTES, FRAGMENT_BYTES, hard_disk), 997);
        assert_eq!(count_windows(16_000, FRAGMENT_BYTES, FRAGMENT_BYTES, flash), 0);
        assert_eq!(count_windows(16_000, FRAGMENT_BYTES, 4096, hard_disk), 0);
    }

    #[test]
    fn an_evicted_window_is_prefetched_again() {
        let now = Instant::now();
        let mut read_ahead =
            ReadAhead { seek_bound_until: Some(now + SAMPLE_LIFETIME), ..Default::default() };
        let prefetch = || ReadPlan::Prefetch(0..WINDOW_BYTES);
        let plans = [(0, true), (0, true), (2, false), (2, true)].map(|(seconds, is_uncached)| {
            read_ahead.plan_read(1, 0, FRAGMENT_BYTES, now + Duration::from_secs(seconds), || is_uncached)
        });
        assert_eq!(plans, [prefetch(), ReadPlan::Buffered, ReadPlan::Buffered, prefetch()]);
    }

    #[test]
    fn windows_that_spare_no_read_become_rare() {
        let window_count = count_windows(30_000, WINDOW_BYTES, FRAGMENT_BYTES, Duration::from_millis(7));
        assert!((950..1050).contains(&window_count), "{window_count}");
    }

    #[test]
    fn one_stall_does_not_make_a_fast_disk_read_ahead() {
        let (mut read_ahead, mut now) = (ReadAhead::default(), Instant::now());
        for index in 0..4 * u64::from(READS_PER_SAMPLE) {
            let plan = read_ahead.plan_read(1, index * MIN_READ_BYTES, MIN_READ_BYTES, now, || true);
            assert_eq!(plan, ReadPlan::Measured);
            now += Duration::from_millis(if index == 3 { 100 } else { 1 });
            read_ahead.finish_measured_read(now);
        }
    }
}
