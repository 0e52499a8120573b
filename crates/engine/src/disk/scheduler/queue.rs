//! Orders the reads of one disk, and divides its time between them and the log. It does no I/O and reads no clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::SegmentRange;
use super::costs::ReadCosts;
use super::read_ahead::{ReadAhead, WINDOW_BYTES};

/// The disk time that reads get between two turns of the log. No more than this is in the disk's own queue either.
pub(super) const SLICE_DURATION: Duration = Duration::from_millis(100);
/// Enough to keep the disk busy. Each step of a checkpoint or of the file system's own I/O waits behind these bytes.
const MAX_RUNNING_BYTES: u64 = 3 * WINDOW_BYTES / 2;
/// Once in each slice, the elevator jumps to the oldest request if that has waited this long.
const DEADLINE: Duration = SLICE_DURATION;
/// With this many ranges waiting, no stream is read ahead: it would delay them all, and they form runs by themselves.
const DEEP_QUEUE_LENGTH: usize = 32;
/// While a request has waited this long, no window is loaded on a prediction.
const CONGESTION_AGE: Duration = Duration::from_secs(1);
/// Neither reads nor the log wait longer for the other's turn, which may be stuck.
pub(super) const TURN_TIMEOUT: Duration = Duration::from_millis(500);
/// Stands for the read-ahead of a stream, for which no request waits.
const NO_REQUEST: u64 = u64::MAX;

/// A segment and an offset. Segments are allocated in about the order of their numbers.
type Position = (u64, u64);

/// One contiguous read into the page cache.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Load {
    pub range: SegmentRange,
    /// The offsets from here on are read-ahead, and may be beyond the end of the segment.
    pub required_end: u64,
    pub needs_seek: bool,
    estimated_duration: Duration,
}

#[derive(Clone, Copy)]
struct WaitingRange {
    end: u64,
    allows_read_ahead: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteTurn {
    Idle,
    Requested,
    Running(Instant),
}

pub(super) struct ReadQueue {
    pub costs: ReadCosts,
    read_ahead: ReadAhead,
    /// By the range's start and its request's number.
    waiting: BTreeMap<(Position, u64), WaitingRange>,
    /// The arrival time of each waiting range of a request.
    arrivals: BTreeMap<(u64, Position), Instant>,
    request_count: u64,
    running: VecDeque<Load>,
    /// The end of the last load.
    head: Position,
    /// Where the elevator continues. A load that crosses into the next window leaves this at that window's start.
    cursor: Position,
    /// The estimated duration of the loads since the last turn of the log.
    slice_duration: Duration,
    /// The same since the last jump to an overdue request.
    sweep_duration: Duration,
    write_turn: WriteTurn,
}

impl ReadQueue {
    pub fn new(segment_bytes: u64) -> Self {
        Self {
            costs: ReadCosts::default(),
            read_ahead: ReadAhead::new(segment_bytes),
            waiting: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            request_count: 0,
            running: VecDeque::new(),
            head: (u64::MAX, 0),
            cursor: (0, 0),
            slice_duration: Duration::ZERO,
            sweep_duration: Duration::ZERO,
            write_turn: WriteTurn::Idle,
        }
    }

    /// Queues those of `ranges` that are not cached, and returns the number for [`Self::is_waiting`]. Only a large request starts read-ahead.
    pub fn add_request(&mut self, ranges: Vec<(SegmentRange, bool)>, is_large: bool, now: Instant) -> u64 {
        self.request_count += 1;
        for (range, is_cached) in ranges {
            let window = self.read_ahead.find_window(&range);
            let window_range = self.read_ahead.locate_window(window);
            let is_running = self.running.iter().any(|load| load.range.contains(&range));
            if !is_cached && !is_running {
                let is_pending = self.is_stream_waiting(window)
                    || self.running.iter().any(|load| load.range.contains(&window_range));
                // The rest of a range that crosses the window's end was not loaded with it.
                if !is_pending && window_range.contains(&range) {
                    self.read_ahead.record_eviction(window);
                }
                self.insert_range(&range, self.request_count, is_large);
                self.arrivals.insert((self.request_count, range.get_start()), now);
            }
            if is_large
                && self.read_ahead.record_read(&range, is_cached, &self.costs, now)
                && self.arrivals.len() < DEEP_QUEUE_LENGTH
            {
                for window in self.read_ahead.plan_stream(window, &self.costs, now) {
                    self.insert_range(&self.read_ahead.locate_window(window), NO_REQUEST, true);
                }
            }
        }
        self.request_count
    }

    fn is_stream_waiting(&self, window: u64) -> bool {
        self.waiting.contains_key(&(self.read_ahead.locate_window(window).get_start(), NO_REQUEST))
    }

    fn insert_range(&mut self, range: &SegmentRange, request: u64, allows_read_ahead: bool) {
        let waiting = self
            .waiting
            .entry((range.get_start(), request))
            .or_insert(WaitingRange { end: 0, allows_read_ahead });
        waiting.end = waiting.end.max(range.offsets.end);
    }

    /// Returns whether a range of `request` has yet to be submitted to the disk.
    pub fn is_waiting(&self, request: u64) -> bool {
        self.arrivals.range((request, (0, 0))..).next().is_some_and(|((number, _), _)| *number == request)
    }

    pub fn has_waiting_ranges(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn can_start_load(&self, now: Instant) -> bool {
        let has_turn = match self.write_turn {
            WriteTurn::Idle => true,
            WriteTurn::Requested => self.slice_duration < SLICE_DURATION,
            WriteTurn::Running(start_time) => now >= start_time + TURN_TIMEOUT,
        };
        let running_bytes: u64 = self.running.iter().map(|load| load.range.get_size()).sum();
        has_turn
            && (running_bytes < MAX_RUNNING_BYTES || self.running.len() < 2)
            && self.running.iter().map(|load| load.estimated_duration).sum::<Duration>() < SLICE_DURATION
    }

    /// Returns the next load, which the caller submits and then passes to [`Self::release_requests`].
    pub fn start_load(&mut self, now: Instant) -> Option<Load> {
        if !self.can_start_load(now) {
            return None;
        }
        let oldest = self.arrivals.first_key_value().map(|((_, start), time)| (*start, now - *time));
        if let Some((start, age)) = oldest
            && age >= DEADLINE
            && self.sweep_duration >= SLICE_DURATION
        {
            (self.cursor, self.sweep_duration) = (start, Duration::ZERO);
        }
        let is_congested = oldest.is_some_and(|(_, age)| age >= CONGESTION_AGE);
        let (&((segment, start), _), &WaitingRange { end, allows_read_ahead }) =
            self.waiting.range((self.cursor, 0)..).next().or(self.waiting.first_key_value())?;
        let range = SegmentRange { segment, offsets: start..end };
        let window = self.read_ahead.find_window(&range);
        let loads_window = self.is_stream_waiting(window)
            || allows_read_ahead
                && (self.read_ahead.is_profitable(window, &self.costs)
                    || !is_congested && self.read_ahead.predicts_profit(window, &self.costs, now));
        let load = self.extend_load(range, loads_window);
        if loads_window {
            self.read_ahead.record_load(window);
        } else if allows_read_ahead {
            self.read_ahead.record_partial_load(window, load.range.get_size(), &self.costs);
        }
        self.slice_duration += load.estimated_duration;
        self.sweep_duration += load.estimated_duration;
        self.running.push_back(load.clone());
        Some(load)
    }

    /// Extends `range` to its window, or else over the waiting ranges that no seek separates from it.
    fn extend_load(&mut self, mut range: SegmentRange, loads_window: bool) -> Load {
        let (window, seek_bytes) = (self.read_ahead.find_window(&range), self.costs.get_seek_bytes());
        let window_range = self.read_ahead.locate_window(window);
        let window_end = window_range.offsets.end.max(range.offsets.start + 1);
        if loads_window {
            range.offsets = window_range.offsets.start..range.offsets.end.max(window_end);
        }
        let mut required_end = range.offsets.start;
        for (&((_, start), request), &WaitingRange { end, .. }) in
            self.waiting.range((range.get_start(), 0)..((range.segment, window_end), 0))
        {
            if start > range.offsets.end + seek_bytes {
                break;
            }
            range.offsets.end = range.offsets.end.max(end);
            required_end = required_end.max(if request == NO_REQUEST { 0 } else { end });
        }
        let is_continuation = self.head.0 == range.segment
            && (range.offsets.start.saturating_sub(seek_bytes)..range.offsets.end).contains(&self.head.1);
        self.head = (range.segment, range.offsets.end);
        self.cursor = (range.segment, range.offsets.end.min(window_end));
        let estimated_duration = self.costs.estimate_duration(range.get_size(), !is_continuation);
        Load { range, required_end, needs_seek: !is_continuation, estimated_duration }
    }

    /// Removes the waiting ranges that `load` covers. Their reads then wait in the page cache.
    pub fn release_requests(&mut self, load: &Load) {
        let SegmentRange { segment, offsets } = &load.range;
        let starts = ((*segment, offsets.start), 0)..((*segment, offsets.end), 0);
        for ((start, request), _) in self.waiting.extract_if(starts, |_, waiting| waiting.end <= offsets.end)
        {
            self.arrivals.remove(&(request, start));
        }
    }

    /// Notes that the oldest running load has ended.
    pub fn finish_load(&mut self) {
        self.running.pop_front();
    }

    pub fn request_write_turn(&mut self) {
        self.write_turn = WriteTurn::Requested;
    }

    /// Returns whether the reads have used their slice, or need no more of it.
    pub fn can_start_write_turn(&self) -> bool {
        self.running.is_empty() && (self.waiting.is_empty() || self.slice_duration >= SLICE_DURATION)
    }

    pub fn start_write_turn(&mut self, now: Instant) {
        self.write_turn = WriteTurn::Running(now);
    }

    pub fn finish_write_turn(&mut self) {
        (self.write_turn, self.slice_duration) = (WriteTurn::Idle, Duration::ZERO);
    }
}
