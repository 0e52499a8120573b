//! Decides when a read also reads its neighbours in the log.
//!
//! A hard disk spends 5 times as long on a seek as on a fragment, and 30 times as long as on a record of 47 KB. Data that
//! was written together is mostly read together, so such a disk reads a whole window into the page cache.
//! `journal/hard-disk-reads.md` has the measurements.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

pub(super) const WINDOW_BYTES: u64 = 4 << 20;
/// Virtual disks claim to be rotational, so a disk is bound by seeks if it is busy this long for two reads in three.
/// One stall of the disk or the CPU would raise a mean.
const MIN_SEEK_DURATION: Duration = Duration::from_millis(3);
/// A busy flash disk has slow periods of a few reads.
const READS_PER_SAMPLE: u32 = 48;
const SLOW_SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// Short, because a hard disk's cached reads are fast too.
const FAST_SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// The pages of a younger window may still be on their way.
const PREFETCH_DURATION: Duration = Duration::from_secs(1);
/// The page cache is assumed to hold this many windows for each disk.
pub(super) const MAX_WINDOW_COUNT: usize = 512;
/// A window takes about as long as this many further reads, which it must spare.
pub(super) const WINDOW_COST: i32 = 3;
/// A prefetch after a window's first read costs one further read for this many bytes of the request.
const BYTES_PER_LATE_COST: u64 = 48 << 10;
/// Limits how long the previous access pattern decides.
const MAX_BALANCE: i32 = 6 * WINDOW_COST;

/// The address space that a window is a part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WindowSpace {
    /// By extent map ID.
    Shard(u64),
    Segment(u64),
}

#[derive(Clone, Copy)]
pub(super) struct ReadRequest {
    pub space: WindowSpace,
    pub offset: u64,
    pub size: u64,
    pub may_prefetch: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum ReadPlan {
    /// Read only the requested bytes, in the way that suits flash.
    Single,
    /// Read them through the page cache. It has them, or reads them with their checksums in one seek.
    Buffered,
    /// The same, and then call [`ReadAhead::finish_measured_read`].
    Measured,
    /// First prefetch these offsets.
    Prefetch(Range<u64>),
}

struct Window {
    key: (WindowSpace, u64),
    prefetch_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The number of running measured reads, and the later of the first one's start and the last completion.
    running: Option<(u32, Instant)>,
    slow_count: u32,
    finished_count: u32,
    seek_bound_until: Option<Instant>,
    fast_until: Option<Instant>,
    /// Those that recent reads were in, the newest first.
    windows: VecDeque<Window>,
    /// The reads that prefetching every window would have spared, less the cost of those windows.
    balance: i32,
}

impl ReadAhead {
    pub fn is_fast(&self, now: Instant) -> bool {
        self.fast_until.is_some_and(|time| now < time)
    }

    /// Stays true while the next sample is taken.
    pub fn has_been_seek_bound(&self, now: Instant) -> bool {
        self.seek_bound_until.is_some_and(|time| now < time + SLOW_SAMPLE_LIFETIME)
    }

    fn is_seek_bound(&self, now: Instant) -> bool {
        self.seek_bound_until.is_some_and(|time| now < time)
    }

    pub fn plan_read(
        &mut self,
        request: ReadRequest,
        now: Instant,
        is_uncached: impl FnOnce() -> bool,
    ) -> ReadPlan {
        if self.is_fast(now) {
            return ReadPlan::Single;
        }
        let (index, is_seek_bound) = (request.offset / WINDOW_BYTES, self.is_seek_bound(now));
        let position = self.windows.iter().position(|window| window.key == (request.space, index));
        self.balance = (self.balance + position.map_or(-WINDOW_COST, |_| 1)).clamp(-MAX_BALANCE, MAX_BALANCE);
        if position.is_none() {
            self.windows.truncate(MAX_WINDOW_COUNT - 1);
            self.windows.push_front(Window { key: (request.space, index), prefetch_time: None });
        }
        let window = &mut self.windows[position.unwrap_or(0)];
        if let Some(time) = window.prefetch_time {
            if now < time + PREFETCH_DURATION || !is_uncached() {
                return ReadPlan::Buffered;
            }
            // The page cache has not kept the window until this read.
            (window.prefetch_time, self.balance) = (None, self.balance - 1 - WINDOW_COST);
        }
        if !is_seek_bound {
            self.running.get_or_insert((0, now)).0 += 1;
            ReadPlan::Measured
        } else if request.may_prefetch && self.balance > 0 {
            window.prefetch_time = Some(now);
            // The window's earlier reads were not spared, and the larger they are, the fewer can follow.
            self.balance -=
                position.map_or(0, |_| (request.size / BYTES_PER_LATE_COST).min(MAX_BALANCE as u64) as i32);
            ReadPlan::Prefetch(index * WINDOW_BYTES..(index + 1) * WINDOW_BYTES)
        } else {
            ReadPlan::Buffered
        }
    }

    pub fn finish_measured_read(&mut self, now: Instant) {
        let Some((count, start_time)) = self.running else { return };
        self.running = (count > 1).then(|| (count - 1, now));
        self.slow_count += u32::from(now.saturating_duration_since(start_time) >= MIN_SEEK_DURATION);
        self.finished_count += 1;
        if self.finished_count == READS_PER_SAMPLE {
            if 3 * self.slow_count >= 2 * READS_PER_SAMPLE {
                self.seek_bound_until = Some(now + SLOW_SAMPLE_LIFETIME);
            } else if !self.is_seek_bound(now) {
                self.fast_until = Some(now + FAST_SAMPLE_LIFETIME);
            }
            (self.slow_count, self.finished_count) = (0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAGMENT_BYTES: u64 = 256 << 10;
    const SEEK_DURATION: Duration = Duration::from_millis(7);

    fn create_request(offset: u64) -> ReadRequest {
        ReadRequest { space: WindowSpace::Shard(1), offset, size: FRAGMENT_BYTES, may_prefetch: true }
    }

    /// Returns the number of windows that reads at `offsets` prefetch. `get_duration` takes a read's index.
    fn count_windows(offsets: impl Iterator<Item = u64>, get_duration: impl Fn(usize) -> Duration) -> usize {
        let (mut read_ahead, mut now, mut window_count) = (ReadAhead::default(), Instant::now(), 0);
        for (index, offset) in offsets.enumerate() {
            let plan = read_ahead.plan_read(create_request(offset), now, || false);
            if plan == ReadPlan::Measured {
                now += get_duration(index);
                read_ahead.finish_measured_read(now);
            }
            window_count += usize::from(matches!(plan, ReadPlan::Prefetch(_)));
        }
        window_count
    }

    #[test]
    fn only_a_disk_with_seeks_prefetches_each_window_once() {
        let offsets = (0..16_000).map(|index| index * FRAGMENT_BYTES);
        // The sample reads the first three of the 1,000 windows.
        assert_eq!(count_windows(offsets.clone(), |_| SEEK_DURATION), 997);
        let get_flash_duration = |index| Duration::from_millis(if index == 3 { 100 } else { 1 });
        assert_eq!(count_windows(offsets, get_flash_duration), 0);
    }

    #[test]
    fn a_window_is_prefetched_only_once_windows_would_have_spared_reads() {
        let list_offsets =
            |window_count: u64| (0..30_000).map(move |index| index % window_count * WINDOW_BYTES);
        assert_eq!(count_windows(list_offsets(10_000), |_| SEEK_DURATION), 0);
        // One reader of a file that many have written passes through the log once for each writer.
        assert_eq!(count_windows(list_offsets(300), |_| SEEK_DURATION), 300);
    }

    #[test]
    fn an_evicted_window_is_prefetched_again() {
        let now = Instant::now();
        let mut read_ahead = ReadAhead {
            seek_bound_until: Some(now + SLOW_SAMPLE_LIFETIME),
            balance: MAX_BALANCE,
            ..Default::default()
        };
        let prefetch = || ReadPlan::Prefetch(0..WINDOW_BYTES);
        let plans = [(0, true), (0, true), (2, false), (2, true)].map(|(seconds, is_uncached)| {
            read_ahead.plan_read(create_request(0), now + Duration::from_secs(seconds), || is_uncached)
        });
        assert_eq!(plans, [prefetch(), ReadPlan::Buffered, ReadPlan::Buffered, prefetch()]);
    }
}
