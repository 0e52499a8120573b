//! Predicts which windows of the log are worth loading whole.
//!
//! Data that was written together is mostly read together. A window is profitable if its reads, one by one, would take the
//! disk longer than one read of all of it. All costs are in bytes, and a seek counts as [`ReadCosts::get_seek_bytes`].

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::SegmentRange;
use super::costs::ReadCosts;

pub(in crate::disk) const WINDOW_BYTES: u64 = 4 << 20;
/// Only the first read of each such part of a window counts, since a repetition finds it in the page cache anyway.
const UNIT_BYTES: u64 = WINDOW_BYTES / u128::BITS as u64;
/// The page cache is assumed to hold this many windows for each disk.
const MAX_WINDOW_COUNT: usize = 512;
/// Limits how long the previous access pattern decides.
const MAX_BALANCE: i64 = 6 * WINDOW_BYTES as i64;
/// A stream is read in runs whose transfer takes this many times as long as their seek.
const RUN_TO_SEEK_RATIO: u64 = 8;
const MAX_RUN_WINDOW_COUNT: u64 = 8;
/// A window whose last read is older belongs to a stream that has ended.
const STREAM_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Window {
    /// One bit for each unit that was read.
    read_units: u128,
    /// What its reads would have cost one by one.
    separate_cost: u64,
    /// The part of that which the disk has spent, and which a load can no longer save.
    spent_cost: u64,
    last_read_time: Option<Instant>,
    /// The balance includes the cost of its load.
    is_charged: bool,
    /// Its load is queued, running or complete.
    is_loaded: bool,
}

pub(super) struct ReadAhead {
    windows_per_segment: u64,
    /// By window number, which continues from one segment to the next.
    windows: FxHashMap<u64, Window>,
    eviction_order: VecDeque<u64>,
    /// What loading every window at its first read would have saved.
    balance: i64,
}

impl ReadAhead {
    pub fn new(segment_bytes: u64) -> Self {
        Self {
            windows_per_segment: segment_bytes.div_ceil(WINDOW_BYTES),
            windows: FxHashMap::default(),
            eviction_order: VecDeque::new(),
            balance: 0,
        }
    }

    /// Returns the number of the window in which `range` starts.
    pub fn find_window(&self, range: &SegmentRange) -> u64 {
        let index = (range.offsets.start / WINDOW_BYTES).min(self.windows_per_segment - 1);
        range.segment.wrapping_mul(self.windows_per_segment).wrapping_add(index)
    }

    /// The last window of a segment is longer, because a segment ends with the batch that crosses its size.
    pub fn locate_window(&self, number: u64) -> SegmentRange {
        let (segment, index) = (number / self.windows_per_segment, number % self.windows_per_segment);
        let end_index = index + if index + 1 == self.windows_per_segment { 2 } else { 1 };
        SegmentRange { segment, offsets: index * WINDOW_BYTES..end_index * WINDOW_BYTES }
    }

    fn add_balance(&mut self, change: i64) {
        self.balance = (self.balance + change).clamp(-MAX_BALANCE, MAX_BALANCE);
    }

    fn get_or_insert_window(&mut self, number: u64, costs: &ReadCosts) -> &mut Window {
        if !self.windows.contains_key(&number) {
            if self.eviction_order.len() == MAX_WINDOW_COUNT {
                self.eviction_order.pop_front().map(|oldest| self.windows.remove(&oldest));
            }
            self.eviction_order.push_back(number);
        }
        if !std::mem::replace(&mut self.windows.entry(number).or_default().is_charged, true) {
            self.add_balance(-(compute_window_cost(costs) as i64));
        }
        self.windows.entry(number).or_default()
    }

    pub fn record_load(&mut self, number: u64) {
        if let Some(window) = self.windows.get_mut(&number).filter(|window| !window.is_loaded) {
            window.is_loaded = true;
            let charge = window.spent_cost;
            self.add_balance(-(charge as i64));
        }
    }

    /// Notes that the disk reads `size` bytes of the window `number` by themselves.
    pub fn record_partial_load(&mut self, number: u64, size: u64, costs: &ReadCosts) {
        self.windows.entry(number).and_modify(|window| window.spent_cost += costs.get_seek_bytes() + size);
    }

    /// Notes that the page cache lacks a part of the window `number`, whose load is neither queued nor running.
    pub fn record_eviction(&mut self, number: u64) {
        if let Some(window) = self.windows.get_mut(&number).filter(|window| window.is_loaded) {
            *window = Window::default();
        }
    }

    /// Counts a read of `range`. Returns `false` if it says nothing about read-ahead.
    pub fn record_read(
        &mut self,
        range: &SegmentRange,
        is_cached: bool,
        costs: &ReadCosts,
        now: Instant,
    ) -> bool {
        let number = self.find_window(range);
        // A write has left it in the page cache.
        if is_cached && !self.windows.get(&number).is_some_and(|window| window.is_loaded) {
            return false;
        }
        let size = range.get_size();
        let unit = 1 << ((range.offsets.start + size / 2) % WINDOW_BYTES / UNIT_BYTES);
        let window = self.get_or_insert_window(number, costs);
        if window.read_units & unit != 0 {
            return false;
        }
        let cost = costs.get_seek_bytes() + size.min(WINDOW_BYTES);
        window.read_units |= unit;
        window.separate_cost += cost;
        window.last_read_time = Some(now);
        self.add_balance(cost as i64);
        true
    }

    /// Returns the windows after `number` that should be loaded before their first read.
    pub fn plan_stream(&mut self, number: u64, costs: &ReadCosts, now: Instant) -> Range<u64> {
        if !self.continues_stream(number, costs, now) {
            return 0..0;
        }
        let run_length =
            (RUN_TO_SEEK_RATIO * costs.get_seek_bytes()).div_ceil(WINDOW_BYTES).min(MAX_RUN_WINDOW_COUNT);
        let preceding = (1..=2 * run_length).map_while(|distance| number.checked_sub(distance));
        let stream_length = preceding.take_while(|number| self.is_profitable(*number, costs)).count() as u64;
        // Random reads of several windows each leave no balance, and must not pass for a stream.
        let max_count = if self.balance > 0 || stream_length == 2 * run_length {
            run_length.min(2 * stream_length)
        } else {
            0
        };
        let is_new = |number: &u64| self.windows.get(number).is_none_or(|window| !window.is_loaded);
        let count = (number + 1..=number + max_count).take_while(is_new).count() as u64;
        let numbers = number + 1..number + 1 + count;
        numbers.clone().for_each(|number| self.get_or_insert_window(number, costs).is_loaded = true);
        numbers
    }

    /// Returns whether the reads of the window `number` so far pay for its load. Those that the disk has served count half, since
    /// random reads return to a window too.
    pub fn is_profitable(&self, number: u64, costs: &ReadCosts) -> bool {
        self.windows.get(&number).is_some_and(|window| {
            window.separate_cost.saturating_sub(window.spent_cost / 2) >= compute_window_cost(costs)
        })
    }

    /// Returns whether the reads of other windows suggest that the window `number` will be profitable.
    pub fn predicts_profit(&self, number: u64, costs: &ReadCosts, now: Instant) -> bool {
        self.balance > 0 || self.continues_stream(number, costs, now)
    }

    fn continues_stream(&self, number: u64, costs: &ReadCosts, now: Instant) -> bool {
        let previous = number.wrapping_sub(1);
        let last_read_time = self.windows.get(&previous).and_then(|window| window.last_read_time);
        last_read_time.is_some_and(|time| now < time + STREAM_TIMEOUT) && self.is_profitable(previous, costs)
    }
}

fn compute_window_cost(costs: &ReadCosts) -> u64 {
    costs.get_seek_bytes() + WINDOW_BYTES
}
