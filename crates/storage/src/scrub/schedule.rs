//! When each section of a target was last verified, and the rate that verifies each again in time.

use std::ops::Range;
use std::time::Duration;

use stripefs_engine::{ScrubMark, ScrubPosition};

/// A range of positions that have the same time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Section {
    pub range: Range<ScrubPosition>,
    pub time: i64,
    /// The bytes that its verification is charged.
    pub cost: u64,
}

/// The marks are sorted by position, and the first is at [`ScrubPosition::MIN`]. Times are seconds of the wall clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Schedule(Vec<ScrubMark>);

impl Schedule {
    /// Without valid `marks`, all data counts as verified at `now`.
    pub fn new(marks: Vec<ScrubMark>, now: i64) -> Self {
        let is_valid = marks.first().is_some_and(|mark| mark.start == ScrubPosition::MIN)
            && marks.is_sorted_by(|first, second| first.start < second.start);
        Self(if is_valid { marks } else { vec![ScrubMark { start: ScrubPosition::MIN, time: now }] })
    }

    pub fn get_marks(&self) -> &[ScrubMark] {
        &self.0
    }

    /// Returns the longest time for which any byte has been neither verified nor written.
    pub fn get_max_age(&self, now: i64) -> Duration {
        compute_age(self.0.iter().map(|mark| mark.time).min().unwrap_or(now), now)
    }

    fn find_mark_index(&self, position: ScrubPosition) -> usize {
        self.0.partition_point(|mark| mark.start <= position) - 1
    }

    fn get_range(&self, index: usize) -> Range<ScrubPosition> {
        self.0[index].start..self.0.get(index + 1).map_or(ScrubPosition::MAX, |mark| mark.start)
    }

    /// Returns the index of each mark that overlaps `range`, with the overlap.
    pub fn list_overlaps(
        &self,
        range: Range<ScrubPosition>,
    ) -> impl Iterator<Item = (usize, Range<ScrubPosition>)> {
        (self.find_mark_index(range.start)..self.0.len())
            .map(move |index| {
                let own = self.get_range(index);
                (index, own.start.max(range.start)..own.end.min(range.end))
            })
            .take_while(|(_, overlap)| !overlap.is_empty())
    }

    pub fn record_verification(&mut self, range: Range<ScrubPosition>, time: i64) {
        if range.is_empty() {
            return;
        }
        let next = ScrubMark { start: range.end, ..self.0[self.find_mark_index(range.end)] };
        self.0.retain(|mark| !(range.start..=range.end).contains(&mark.start));
        let index = self.0.partition_point(|mark| mark.start < range.start);
        let marks = [ScrubMark { start: range.start, time }, next];
        self.0.splice(index..index, marks.into_iter().filter(|mark| mark.start < ScrubPosition::MAX));
        self.0.dedup_by_key(|mark| mark.time);
        while self.0.len() > ScrubMark::MAX_COUNT
            && let Some(index) =
                (1..self.0.len()).min_by_key(|&index| self.0[index].time.abs_diff(self.0[index - 1].time))
        {
            let time = self.0.remove(index).time;
            self.0[index - 1].time = self.0[index - 1].time.min(time);
        }
    }

    /// Returns the sections that have data, oldest first. `costs` has an entry for each mark, and the target had no data
    /// from `end` on at `now`. Later replicas belong to later passes, so they never delay an older section.
    pub fn plan_pass(&mut self, costs: &[u64], end: ScrubPosition, now: i64) -> Vec<Section> {
        let mut sections = Vec::<Section>::new();
        for (mark, &cost) in self.0.iter().zip(costs).filter(|(_, cost)| **cost > 0) {
            let start = sections.last_mut().map_or(ScrubPosition::MIN, |previous| {
                previous.range.end = mark.start;
                mark.start
            });
            // A time in the future is from before a step back of the clock, and would postpone its section.
            sections.push(Section { range: start..end, time: mark.time.min(now), cost });
        }
        let marks =
            sections.iter().map(|section| ScrubMark { start: section.range.start, time: section.time });
        *self = Self::new(marks.collect(), now);
        self.record_verification(end..ScrubPosition::MAX, now);
        sections.sort_by_key(|section| section.time);
        sections
    }
}

fn compute_age(time: i64, now: i64) -> Duration {
    Duration::from_secs(now.saturating_sub(time).max(0).unsigned_abs())
}

/// Returns the lowest rate in bytes per second that verifies each of `sections`, in their order, before it has `max_age`.
/// A section that has less than `min_duration` left gets that long.
pub(super) fn compute_rate(sections: &[Section], now: i64, max_age: Duration, min_duration: Duration) -> u64 {
    let mut total_cost = 0.0;
    let rates = sections.iter().map(|section| {
        total_cost += section.cost as f64;
        let duration = max_age.saturating_sub(compute_age(section.time, now)).max(min_duration);
        (total_cost / duration.as_secs_f64()).ceil() as u64
    });
    rates.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use stripefs_layout::ReplicaId;

    use super::*;

    fn get_position(replica: u64) -> ScrubPosition {
        ScrubPosition { replica: ReplicaId(replica), ..ScrubPosition::MIN }
    }

    fn list_marks(schedule: &Schedule) -> Vec<(u64, i64)> {
        schedule.0.iter().map(|mark| (mark.start.replica.0, mark.time)).collect()
    }

    fn create_schedule(marks: &[(u64, i64)]) -> Schedule {
        let marks = marks.iter().map(|&(replica, time)| ScrubMark { start: get_position(replica), time });
        Schedule::new(marks.collect(), 1000)
    }

    #[test]
    fn a_pass_starts_with_the_oldest_data_and_omits_empty_sections_and_later_replicas() {
        let mut schedule = create_schedule(&[(0, 1), (10, 50), (20, 2), (30, 40), (40, 900)]);
        let sections = schedule.plan_pass(&[0, 5, 0, 6, 7], get_position(45), 100);
        let sections =
            sections.iter().map(|section| (section.range.start.replica.0, section.range.end.replica.0));
        assert_eq!(Vec::from_iter(sections), [(30, 40), (0, 30), (40, 45)]);
        assert_eq!(list_marks(&schedule), [(0, 50), (30, 40), (40, 100)]);
        schedule.record_verification(get_position(30)..get_position(35), 100);
        assert_eq!(list_marks(&schedule), [(0, 50), (30, 100), (35, 40), (40, 100)]);
        assert_eq!(schedule.get_max_age(110), Duration::from_secs(70));
    }

    #[test]
    fn excess_marks_are_merged_without_making_any_position_younger() {
        let (mut schedule, get_time) = (create_schedule(&[(0, 0)]), |replica| replica as i64 * 37 % 101);
        for replica in 0..1000 {
            schedule.record_verification(get_position(replica)..get_position(replica + 1), get_time(replica));
        }
        assert_eq!(schedule.0.len(), ScrubMark::MAX_COUNT);
        for replica in 0..1000 {
            assert!(schedule.0[schedule.find_mark_index(get_position(replica))].time <= get_time(replica));
        }
    }

    #[test]
    fn invalid_marks_are_discarded() {
        for marks in [&[][..], &[(1, 5)], &[(0, 5), (2, 6), (2, 7)]] {
            assert_eq!(list_marks(&create_schedule(marks)), [(0, 1000)]);
        }
    }

    #[test]
    fn the_rate_meets_every_deadline_and_stays_finite_after_a_missed_one() {
        let compute = |sections: [(i64, u64); 2]| {
            let range = ScrubPosition::MIN..ScrubPosition::MAX;
            let sections = sections.map(|(time, cost)| Section { range: range.clone(), time, cost });
            compute_rate(&sections, 1000, Duration::from_secs(100), Duration::from_secs(5))
        };
        assert_eq!(compute([(910, 500), (1000, 500)]), 50);
        assert_eq!(compute([(910, 500), (1000, 9500)]), 100);
        assert_eq!(compute([(0, 500), (1000, 500)]), 100);
    }
}
