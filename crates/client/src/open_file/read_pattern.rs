//! Predicts a handle's next reads from its earlier ones.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

pub(super) const PAGE_SIZE: u64 = 4096;
pub(super) const BLOCK_SIZE: u64 = 64 << 10;
pub(super) const MAX_EXTENT_SIZE: u64 = 1 << 20;
/// Eight stripe units of the default size, so that one stream keeps as many servers busy.
const MAX_READ_AHEAD: u64 = 32 << 20;
/// The most strided records that are requested together, and their most bytes. Up to two such groups are ahead.
const MAX_GROUP_RECORD_COUNT: u64 = 16;
const MAX_GROUP_BYTES: u64 = 384 << 10;
/// The strided readers of a file share this for their groups. Many keep the servers busy without read-ahead.
const TOTAL_GROUP_BYTES: u64 = 8 << 20;
/// A smaller group saves no messages.
const MIN_GROUP_RECORD_COUNT: u64 = 3;

/// Each strided reader of a file holds a clone.
pub(super) type ReaderToken = Arc<()>;

#[derive(Default)]
struct History {
    token: Option<ReaderToken>,
    /// The bytes that were last read consecutively.
    run: Range<u64>,
    /// The distance between the starts of the last two runs.
    stride: u64,
    /// How many further runs before them had that distance.
    repetition_count: u64,
    /// The records after `run` that are predicted already.
    predicted_count: u64,
}

#[derive(Default)]
pub(crate) struct ReadPattern(Mutex<History>);

/// What is worth reading ahead.
#[derive(Default)]
pub(super) struct Prediction {
    /// The end of the bytes that follow the read.
    pub(super) sequential_end: u64,
    pub(super) records: Vec<Range<u64>>,
    pub(super) is_strided: bool,
}

impl History {
    /// `range` starts a new run.
    fn predict_records(&mut self, range: &Range<u64>, token: &ReaderToken) -> Vec<Range<u64>> {
        let (stride, length) = (range.start.saturating_sub(self.run.start), range.end - range.start);
        if std::mem::replace(&mut self.stride, stride) != stride
            || stride < length
            || length != self.run.end - self.run.start
        {
            (self.repetition_count, self.predicted_count, self.token) = (0, 0, None);
            return Vec::new();
        }
        (self.repetition_count, self.predicted_count) =
            (self.repetition_count + 1, self.predicted_count.saturating_sub(1));
        let reader_count = Arc::strong_count(self.token.get_or_insert_with(|| token.clone())) as u64 - 1;
        let max_count = MAX_GROUP_BYTES.min(TOTAL_GROUP_BYTES / reader_count) / length;
        let group_count = self.repetition_count.min(MAX_GROUP_RECORD_COUNT).min(max_count);
        if self.predicted_count >= group_count || max_count < MIN_GROUP_RECORD_COUNT {
            return Vec::new();
        }
        let first_index = self.predicted_count + 1;
        self.predicted_count += group_count;
        let starts = (first_index..=self.predicted_count)
            .map(|index| stride.saturating_mul(index).saturating_add(range.start));
        starts.map(|start| start..start.saturating_add(length)).collect()
    }
}

impl ReadPattern {
    /// `range` is not empty.
    pub(super) fn record_read(&self, range: &Range<u64>, token: &ReaderToken) -> Prediction {
        let mut history = self.0.lock();
        if history.run.end != range.start || history.run.is_empty() {
            let records = history.predict_records(range, token);
            let is_strided = history.token.is_some();
            history.run = range.clone();
            return Prediction { sequential_end: range.end, records, is_strided };
        }
        history.run.end = range.end;
        let (earlier_length, length) = (range.start - history.run.start, range.end - range.start);
        // The kernel splits an unaligned record of 1 MiB into two reads, which do not make a stream.
        if earlier_length + length == MAX_EXTENT_SIZE && length <= PAGE_SIZE {
            return Prediction { sequential_end: range.end, ..Prediction::default() };
        }
        let window = (2 * earlier_length).next_power_of_two().clamp(BLOCK_SIZE, MAX_READ_AHEAD);
        let sequential_end = (range.end + window).next_multiple_of(window.min(MAX_EXTENT_SIZE));
        Prediction { sequential_end, ..Prediction::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_predicted_starts(starts: impl IntoIterator<Item = u64>, length: u64) -> Vec<u64> {
        let (pattern, token) = (ReadPattern::default(), ReaderToken::default());
        let records = starts
            .into_iter()
            .flat_map(|start| pattern.record_read(&(start..start + length), &token).records);
        records.map(|record| record.start).collect()
    }

    #[test]
    fn each_strided_record_is_predicted_once_and_at_most_two_groups_ahead() {
        let starts = list_predicted_starts((0..100).map(|index| 7 + 1000 * index), 10);
        assert_eq!(starts, Vec::from_iter((3..3 + starts.len() as u64).map(|index| 7 + 1000 * index)));
        assert!(
            (97 + MAX_GROUP_RECORD_COUNT..=97 + 2 * MAX_GROUP_RECORD_COUNT).contains(&(starts.len() as u64))
        );
    }

    #[test]
    fn other_patterns_predict_no_records() {
        for starts in [[0, 10, 20, 30], [500, 500, 500, 500], [900, 600, 300, 0], [100, 300, 600, 1000]] {
            assert_eq!(list_predicted_starts(starts, 10), [0; 0], "{starts:?}");
        }
        assert!(list_predicted_starts((0..9).map(|index| index << 30), MAX_GROUP_BYTES + 1).is_empty());
    }
}
