//! Divides the rest of a scan among concurrent fetches.

use std::ops::Range;

use stripefs_layout::merge_ranges;
use stripefs_protocol::storage::FetchResponse;

/// The offsets that a scan has not covered yet.
#[derive(Clone)]
pub(super) struct PendingRanges {
    /// Disjoint, not empty and in ascending order.
    ranges: Vec<Range<u64>>,
    /// The offsets that the last full chunk spanned. Objects are sparse, so this is not its size.
    chunk_span: u64,
}

impl Default for PendingRanges {
    fn default() -> Self {
        Self { ranges: std::iter::once(0..u64::MAX).collect(), chunk_span: 0 }
    }
}

impl PendingRanges {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Returns these ranges with the chunk span that the `previous` scan of them has found.
    pub fn restart_after(&self, previous: &Self) -> Self {
        Self { ranges: merge_ranges(self.ranges.clone()), chunk_span: previous.chunk_span }
    }

    /// Returns up to `count` ranges to fetch next. The open-ended one among them skips any hole.
    pub fn plan_fetches(&mut self, count: usize) -> Vec<Range<u64>> {
        while self.ranges.len() < count
            && let Some(last) = self.ranges.last_mut().filter(|last| last.end == u64::MAX)
            && let middle = last.start.saturating_add(self.chunk_span)
            && (last.start < middle && middle < u64::MAX)
        {
            last.end = middle;
            self.ranges.push(middle..u64::MAX);
        }
        self.ranges.iter().take(count).cloned().collect()
    }

    /// `start` is that of a range from [`Self::plan_fetches`].
    pub fn record_response(&mut self, start: u64, response: &FetchResponse) {
        if let Some(range) = self.ranges.iter_mut().find(|range| range.start == start) {
            if let Some(first) =
                response.extents.first().filter(|_| range.end == u64::MAX && response.end < u64::MAX)
            {
                self.chunk_span = response.end.saturating_sub(first.range.start);
            }
            range.start = response.end;
        }
        self.ranges.retain(|range| !range.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::Sequence;
    use stripefs_protocol::history::Extent;

    use super::*;

    #[test]
    fn concurrent_fetches_cover_each_extent_once() {
        let offsets: Vec<u64> =
            (0..200).map(|index| index * index + if index > 150 { 1 << 50 } else { 0 }).collect();
        let (mut pending, mut fetched, mut round_count) = (PendingRanges::default(), Vec::new(), 0);
        while !pending.is_empty() {
            round_count += 1;
            for range in pending.plan_fetches(8) {
                let mut matches = offsets.iter().copied().filter(|offset| range.contains(offset));
                let chunk: Vec<_> = matches.by_ref().take(4).collect();
                let create_extent = |&start| Extent {
                    sequence: Sequence(1),
                    is_fill: false,
                    range: start..start + 1,
                    data: None,
                };
                let response = FetchResponse {
                    extents: chunk.iter().map(create_extent).collect(),
                    end: matches.next().unwrap_or(range.end),
                    ..FetchResponse::default()
                };
                pending.record_response(range.start, &response);
                fetched.extend(chunk);
            }
        }
        fetched.sort();
        assert_eq!(fetched, offsets);
        assert!(round_count < 20, "{round_count} rounds; one fetch at a time takes 50");
    }
}
