//! [`ReadQueue`] on a model of a hard disk and its page cache, in virtual time.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::queue::{ReadQueue, SLICE_DURATION, TURN_TIMEOUT};
use super::{SegmentRange, WINDOW_BYTES};

const SEGMENT_BYTES: u64 = 64 << 20;
const FRAGMENT_BYTES: u64 = 256 << 10;
const PAGE_BYTES: u64 = 32 << 10;
const SEEK_DURATION: Duration = Duration::from_millis(8);
const BYTES_PER_SECOND: f64 = 250e6;
/// Of a 4+1 code.
const DATA_FRACTION: f64 = 0.8;

/// `address` counts from the start of the first segment.
fn create_range(address: u64, size: u64) -> SegmentRange {
    let offset = address % SEGMENT_BYTES;
    SegmentRange { segment: address / SEGMENT_BYTES, offsets: offset..offset + size }
}

fn list_pages(range: &SegmentRange) -> std::ops::Range<u64> {
    let base = range.segment * SEGMENT_BYTES;
    (base + range.offsets.start) / PAGE_BYTES
        ..(base + range.offsets.end.min(SEGMENT_BYTES)).div_ceil(PAGE_BYTES)
}

/// Serves loads in order of submission.
struct ModelDisk {
    queue: ReadQueue,
    now: Instant,
    /// The time at which each page's load ends.
    cache: HashMap<u64, Instant>,
    /// A page leaves the cache this long after its load.
    cache_lifetime: Duration,
    head_page: u64,
    completion_times: VecDeque<Instant>,
    loaded_bytes: u64,
    max_latency: Duration,
}

impl ModelDisk {
    fn new() -> Self {
        Self {
            queue: ReadQueue::new(SEGMENT_BYTES),
            now: Instant::now(),
            cache: HashMap::new(),
            cache_lifetime: Duration::from_secs(1_000_000),
            head_page: 0,
            completion_times: VecDeque::new(),
            loaded_bytes: 0,
            max_latency: Duration::ZERO,
        }
    }

    fn get_load_time(&self, page: u64) -> Option<Instant> {
        self.cache.get(&page).copied().filter(|time| self.now < *time + self.cache_lifetime)
    }

    fn submit_loads(&mut self) {
        let page_duration = Duration::from_secs_f64(PAGE_BYTES as f64 / BYTES_PER_SECOND);
        while let Some(load) = self.queue.start_load(self.now) {
            let mut time = self.completion_times.back().copied().unwrap_or(self.now);
            for page in list_pages(&load.range) {
                if self.get_load_time(page).is_none() {
                    let gap = page.checked_sub(self.head_page).map(|count| page_duration * count as u32);
                    time += gap.unwrap_or(SEEK_DURATION).min(SEEK_DURATION) + page_duration;
                    (self.head_page, self.loaded_bytes) = (page + 1, self.loaded_bytes + PAGE_BYTES);
                    self.cache.insert(page, time);
                }
            }
            self.completion_times.push_back(time);
            self.queue.release_requests(&load);
        }
    }

    /// Reads `size` bytes at each of `addresses`, `thread_count` at a time. Returns the bytes per second.
    fn run_reads(&mut self, addresses: &[u64], size: u64, thread_count: usize) -> f64 {
        let (start_time, mut remaining, mut running) = (self.now, addresses.iter(), Vec::new());
        loop {
            while running.len() < thread_count
                && let Some(address) = remaining.next()
            {
                let range = create_range(*address, size);
                let is_cached = list_pages(&range).all(|page| self.get_load_time(page).is_some());
                running.push((
                    self.queue.add_request(vec![(range.clone(), is_cached)], size >= PAGE_BYTES, self.now),
                    range,
                    self.now,
                ));
            }
            if running.is_empty() {
                return (addresses.len() as u64 * size) as f64 / (self.now - start_time).as_secs_f64();
            }
            self.submit_loads();
            let running_count = running.len();
            running.retain(|(request, range, arrival_time)| {
                self.max_latency = self.max_latency.max(self.now - *arrival_time);
                self.queue.is_waiting(*request) || list_pages(range).any(|page| self.cache[&page] > self.now)
            });
            if running.len() == running_count {
                self.now = self.completion_times.pop_front().expect("a waiting request has a running load");
                self.queue.finish_load();
            }
        }
    }
}

/// Returns the addresses of fragments that were written in this order, without those that are parity.
fn list_data_fragments(count: u64) -> Vec<u64> {
    (0..count).filter(|index| index % 5 != 4).map(|index| index * FRAGMENT_BYTES).collect()
}

fn list_random_addresses(count: usize, size: u64) -> Vec<u64> {
    let mut random = StdRng::seed_from_u64(1);
    (0..count).map(|_| random.random_range(0..(1 << 40) / size) * size).collect()
}

#[test]
fn a_restart_reads_at_nearly_the_rate_of_the_disk() {
    for (rank_count, thread_count) in [(1, 1), (8, 8), (340, 340)] {
        // The ranks read their records in a different order than they wrote them.
        let (mut addresses, mut random) = (list_data_fragments(8000), StdRng::seed_from_u64(1));
        addresses.chunks_mut(rank_count).for_each(|round| round.shuffle(&mut random));
        let mut disk = ModelDisk::new();
        let rate = disk.run_reads(&addresses, FRAGMENT_BYTES, thread_count);
        assert!(rate > 0.8 * DATA_FRACTION * BYTES_PER_SECOND, "rank_count={rank_count} rate={rate}");
        assert!(disk.max_latency < Duration::from_millis(1500), "max_latency={:?}", disk.max_latency);
    }
}

#[test]
fn interleaved_streams_are_read_in_long_runs() {
    let addresses: Vec<_> =
        (0..8000).map(|index| (index % 8) * (1 << 34) + index / 8 * FRAGMENT_BYTES).collect();
    let rate = ModelDisk::new().run_reads(&addresses, FRAGMENT_BYTES, 8);
    assert!(rate > 0.8 * BYTES_PER_SECOND, "rate={rate}");
}

#[test]
fn random_reads_load_only_their_own_bytes() {
    for size in [PAGE_BYTES, FRAGMENT_BYTES, 4 * WINDOW_BYTES] {
        let mut disk = ModelDisk::new();
        disk.run_reads(&list_random_addresses(300, size), size, 48);
        assert!(disk.loaded_bytes <= 300 * size, "size={size} loaded_bytes={}", disk.loaded_bytes);
    }
}

#[test]
fn read_ahead_ends_soon_after_a_stream_and_a_hot_block_does_not_sustain_it() {
    let mut disk = ModelDisk::new();
    disk.run_reads(&list_data_fragments(1000), FRAGMENT_BYTES, 8);
    let addresses =
        list_random_addresses(1000, PAGE_BYTES).into_iter().flat_map(|address| [address, 0, 0, 0, 0]);
    disk.loaded_bytes = 0;
    disk.run_reads(&Vec::from_iter(addresses), PAGE_BYTES, 1);
    assert!(disk.loaded_bytes < 1000 * PAGE_BYTES + 16 * WINDOW_BYTES, "loaded_bytes={}", disk.loaded_bytes);
}

#[test]
fn random_reads_of_a_file_that_was_streamed_before_are_not_read_ahead() {
    // A page is the model's smallest load.
    for (size, count, max_bytes) in
        [(4096, 1000, 1000 * PAGE_BYTES), (FRAGMENT_BYTES, 100, 100 * FRAGMENT_BYTES + 12 * WINDOW_BYTES)]
    {
        let (mut disk, mut addresses) = (ModelDisk::new(), list_data_fragments(4000));
        disk.run_reads(&addresses, FRAGMENT_BYTES, 8);
        (disk.cache, disk.loaded_bytes) = Default::default();
        disk.now += Duration::from_secs(10);
        addresses.shuffle(&mut StdRng::seed_from_u64(1));
        // These reads find out that the windows have left the page cache.
        disk.run_reads(&addresses[2000..], 4096, 8);
        (disk.cache, disk.loaded_bytes) = Default::default();
        disk.run_reads(&addresses[..count], size, 8);
        assert!(disk.loaded_bytes <= max_bytes, "size={size} loaded_bytes={}", disk.loaded_bytes);
    }
}

#[test]
fn windows_are_loaded_for_later_passes_only_if_the_page_cache_keeps_them() {
    // One reader of a file that many have written passes through the log once for each writer.
    let addresses: Vec<_> =
        (0..100 * 64).map(|index| index % 100 * WINDOW_BYTES + index / 100 * 2 * PAGE_BYTES).collect();
    let unscheduled_rate = PAGE_BYTES as f64 / SEEK_DURATION.as_secs_f64();
    assert!(ModelDisk::new().run_reads(&addresses, PAGE_BYTES, 1) > 8.0 * unscheduled_rate);
    let mut disk = ModelDisk { cache_lifetime: Duration::from_millis(200), ..ModelDisk::new() };
    let rate = disk.run_reads(&addresses, PAGE_BYTES, 1);
    assert!(rate > 0.5 * unscheduled_rate, "rate={rate}");
}

#[test]
fn waiting_reads_are_sorted_and_merged_across_gaps_that_cost_less_than_a_seek() {
    let (mut queue, now) = (ReadQueue::new(SEGMENT_BYTES), Instant::now());
    for address in [9 * SEGMENT_BYTES, 3 * SEGMENT_BYTES + (1 << 20), 5 * SEGMENT_BYTES, 3 * SEGMENT_BYTES] {
        queue.add_request(vec![(create_range(address, 4096), false)], false, now);
    }
    let start_load =
        || queue.start_load(now).inspect(|load| queue.release_requests(load)).map(|load| load.range);
    let expected = [(3, (1 << 20) + 4096), (5, 4096), (9, 4096)];
    assert!(
        std::iter::from_fn(start_load)
            .eq(expected.map(|(segment, size)| create_range(segment * SEGMENT_BYTES, size)))
    );
}

#[test]
fn a_read_behind_an_endless_stream_meets_its_deadline() {
    let mut addresses = list_data_fragments(20_000);
    addresses.insert(10_000, addresses[4] - FRAGMENT_BYTES);
    let mut disk = ModelDisk { cache_lifetime: Duration::from_secs(2), ..ModelDisk::new() };
    disk.run_reads(&addresses, FRAGMENT_BYTES, 48);
    assert!(disk.max_latency < Duration::from_millis(800), "max_latency={:?}", disk.max_latency);
}

#[test]
fn reads_and_the_log_alternate_in_slices() {
    let mut disk = ModelDisk::new();
    let ranges =
        list_random_addresses(200, PAGE_BYTES).into_iter().map(|address| create_range(address, PAGE_BYTES));
    disk.queue.add_request(ranges.map(|range| (range, false)).collect(), false, disk.now);
    for _ in 0..5 {
        let start_time = disk.now;
        disk.queue.request_write_turn();
        while !disk.queue.can_start_write_turn() {
            disk.submit_loads();
            disk.now = disk.completion_times.pop_front().unwrap();
            disk.queue.finish_load();
        }
        assert!((disk.now - start_time).abs_diff(SLICE_DURATION) <= SEEK_DURATION);
        disk.queue.start_write_turn(disk.now);
        assert_eq!(disk.queue.start_load(disk.now), None);
        disk.queue.finish_write_turn();
    }
    disk.queue.start_write_turn(disk.now);
    assert!(disk.queue.start_load(disk.now + TURN_TIMEOUT).is_some());
}
