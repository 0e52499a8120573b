//! Recognizes the request with which `io_uring` continues a read that has met the end of the file.
//!
//! The kernel does not advance the position of an asynchronous FUSE read. So that request has the call's first
//! offset again, and its reply would fill the rest of the buffer with copies of the same bytes.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::process::has_ring_descriptor;
use crate::system_call::SystemCall;

/// The kernel splits a call with one buffer into requests of at least this length.
const MIN_SPLIT_LENGTH: u64 = (1 << 20) - MAX_PAGE_SIZE;
const MAX_PAGE_SIZE: u64 = 64 << 10;
/// Bounds the records that no request follows, as those of synchronous reads.
const MAX_RECORD_COUNT: usize = 1024;

/// One thread's consecutive requests that were answered in full. Any of them may have begun its current call.
#[derive(Clone)]
struct Run {
    range: Range<u64>,
    last_length: u64,
}

/// The requests that could continue a short read.
struct Repetition {
    offsets: RangeInclusive<u64>,
    lengths: RangeInclusive<u64>,
}

#[derive(Default)]
struct State {
    runs: FxHashMap<u32, Run>,
    repetitions: VecDeque<Repetition>,
}

/// The recent reads of one handle.
#[derive(Default)]
pub(crate) struct ShortReads(Mutex<State>);

/// Returns whether the thread's request may come from `io_uring`.
async fn is_ring_thread(thread_id: u32) -> bool {
    match Box::pin(SystemCall::read(thread_id)).await {
        Some(call) => call.is_ring_call(),
        None => has_ring_descriptor(thread_id),
    }
}

impl State {
    /// Returns the requests that could continue the call, if this request has ended it early.
    fn record_read(&mut self, thread_id: u32, range: Range<u64>, length: u64) -> Option<Repetition> {
        let run = self.runs.remove(&thread_id).filter(|run| run.range.end == range.start);
        let start = run.as_ref().map_or(range.start, |run| run.range.start);
        let requested_length = range.end - range.start;
        let missing_length = requested_length - length;
        if missing_length == 0 {
            if self.runs.len() == MAX_RECORD_COUNT {
                self.runs.clear();
            }
            self.runs.insert(thread_id, Run { range: start..range.end, last_length: length });
            return None;
        }
        let last_offset = match length {
            0 => run.filter(|run| run.last_length >= MIN_SPLIT_LENGTH)?.range.end - 1,
            _ => range.start,
        };
        // A long request may not be the call's last.
        let lengths = match requested_length {
            MIN_SPLIT_LENGTH.. => missing_length.min(MIN_SPLIT_LENGTH)..=u64::MAX,
            _ => missing_length..=missing_length,
        };
        Some(Repetition { offsets: start..=last_offset, lengths })
    }

    fn take_repetition(&mut self, range: &Range<u64>) -> Option<Repetition> {
        let index = self.repetitions.iter().position(|repetition| {
            repetition.offsets.contains(&range.start)
                && repetition.lengths.contains(&(range.end - range.start))
        });
        self.repetitions.remove(index?)
    }
}

impl ShortReads {
    /// Records that a request for `range` is about to return `length` bytes.
    pub(crate) async fn record_read(&self, thread_id: u32, range: Range<u64>, length: u64) {
        let Some(repetition) = self.0.lock().record_read(thread_id, range, length) else { return };
        // A short request is too cheap for the check, and other reads rarely match its one continuation.
        let is_unique = repetition.offsets.start() == repetition.offsets.end()
            && repetition.lengths.start() == repetition.lengths.end();
        if is_unique || is_ring_thread(thread_id).await {
            let repetitions = &mut self.0.lock().repetitions;
            repetitions.truncate(MAX_RECORD_COUNT - 1);
            repetitions.push_front(repetition);
        }
    }

    /// Returns whether a request for `range` may continue a short read.
    pub(crate) async fn is_repetition(&self, thread_id: u32, range: &Range<u64>) -> bool {
        let Some(repetition) = self.0.lock().take_repetition(range) else { return false };
        let is_ring_request = is_ring_thread(thread_id).await;
        if !is_ring_request {
            // The continuation may still arrive.
            self.0.lock().repetitions.push_back(repetition);
        }
        is_ring_request
    }
}
