//! Checks that the calls on each stripe unit are linearizable.
//!
//! The search follows the history in time order. It keeps every reachable pair of the unit's content and
//! the set of running calls that have taken effect, and extends that set only when a call returns.
//! An outage makes dozens of writes concurrent, so it does not distinguish the orders of those that no later read returns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::size::{get_produced_size, list_size_causes};
use crate::history::{CELLS_PER_UNIT, Cell, Event, Operation};
use crate::platform::Time;

/// Cells after the end of the file are zero.
type Content = [Cell; CELLS_PER_UNIT];

/// Replaces each value other than zero that no running or later read returns.
const UNOBSERVED: Cell = Cell::MAX;

/// The part of one call that lies in one stripe unit.
struct Piece<'a> {
    event: &'a Event,
    interval: Range<Time>,
    cells: [Option<Cell>; CELLS_PER_UNIT],
    /// The piece of an append after its first unit, which replaces only holes.
    is_overflow: bool,
}

impl Piece<'_> {
    fn is_read(&self) -> bool {
        matches!(self.event.operation, Operation::Read { .. })
    }

    fn apply_to(&self, content: &Content) -> Content {
        let get_cell = |index: usize| self.cells[index].filter(|_| !self.is_overflow || content[index] == 0);
        std::array::from_fn(|index| get_cell(index).unwrap_or(content[index]))
    }

    /// Such a mutation cannot help any read to match.
    fn is_unobserved(&self) -> bool {
        self.cells.iter().flatten().all(|&cell| cell == UNOBSERVED)
    }

    /// A failed append has pieces only if a read has seen one of them, and must then have applied all.
    fn is_required(&self) -> bool {
        let Event { operation, has_succeeded, has_returned, .. } = self.event;
        *has_succeeded || *has_returned && matches!(operation, Operation::Append { .. })
    }
}

pub(super) fn check_units(events: &[Event]) -> Result<(), String> {
    let mut units: BTreeMap<usize, Vec<Piece>> = BTreeMap::new();
    let read_ends = events.iter().filter_map(|event| match &event.operation {
        Operation::Read { range, .. } => Some(range.end),
        _ => None,
    });
    let cell_count = read_ends.max().unwrap_or_default();
    for event in events {
        let (offset, cells) = list_cells(events, event, cell_count);
        for unit in offset / CELLS_PER_UNIT..(offset + cells.len()).div_ceil(CELLS_PER_UNIT) {
            let get_cell =
                |index: usize| cells.get((unit * CELLS_PER_UNIT + index).checked_sub(offset)?).copied();
            let mut piece = Piece {
                event,
                interval: event.start..event.end,
                cells: std::array::from_fn(get_cell),
                is_overflow: false,
            };
            let mut boundaries = BTreeSet::from([0, CELLS_PER_UNIT]);
            match &event.operation {
                // A hole is returned only while the file extends past it.
                Operation::Read { cells, .. }
                    if !cells.is_empty() && offset + cells.len() > unit * CELLS_PER_UNIT =>
                {
                    piece.interval.start = find_earliest_read_time(events, event, offset, cells, unit);
                }
                Operation::Append { .. } if unit > offset / CELLS_PER_UNIT => {
                    piece.is_overflow = true;
                    // The next appender copies the overflow of a client that has crashed.
                    piece.interval.end = if event.has_returned { event.end } else { Time::MAX };
                    // Each hole between concurrent changes is copied by itself.
                    for size in list_concurrent_boundaries(events, piece.interval.clone()) {
                        let index =
                            size.checked_sub(unit * CELLS_PER_UNIT).filter(|index| *index < CELLS_PER_UNIT);
                        boundaries.extend(index);
                    }
                }
                _ => {}
            }
            for (start, end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
                let cells = std::array::from_fn(|index| {
                    piece.cells[index].filter(|_| (*start..*end).contains(&index))
                });
                units.entry(unit).or_default().push(Piece {
                    interval: piece.interval.clone(),
                    cells,
                    ..piece
                });
            }
        }
    }
    units.iter().try_for_each(|(unit, pieces)| {
        check_unit(pieces).map_err(|reason| format!("stripe unit {unit}: {reason}"))
    })
}

/// Returns the offsets at which calls other than appends start or end a change during `interval`.
fn list_concurrent_boundaries(events: &[Event], interval: Range<Time>) -> impl Iterator<Item = usize> {
    let concurrent =
        events.iter().filter(move |event| event.end > interval.start && event.start < interval.end);
    concurrent.flat_map(|event| match &event.operation {
        Operation::Write { offset, cells } => vec![*offset, offset + cells.len()],
        Operation::Punch { range } => vec![range.start, range.end],
        Operation::Truncate { size } | Operation::Extend { size } => vec![*size],
        Operation::Append { .. } | Operation::Read { .. } | Operation::GetSize { .. } => Vec::new(),
    })
}

/// Returns the earliest time at which the file was long enough for `read` to return its `cells` in `unit`.
fn find_earliest_read_time(
    events: &[Event],
    read: &Event,
    offset: usize,
    cells: &[Cell],
    unit: usize,
) -> Time {
    let unit_range = unit * CELLS_PER_UNIT..(unit + 1) * CELLS_PER_UNIT;
    let is_hole = |index: usize| {
        unit_range.contains(&index)
            && index.checked_sub(offset).and_then(|index| cells.get(index)) == Some(&0)
    };
    let get_time = |cause: &Event| match &cause.operation {
        // A write that sets the size within this unit also fills its cells, until something erases them.
        Operation::Write { offset, cells }
            if get_produced_size(&cause.operation) <= Some(unit_range.end)
                && (*offset..offset + cells.len()).any(is_hole) =>
        {
            let erasures = events.iter().filter(|event| {
                matches!(event.operation, Operation::Punch { .. }) && event.end > cause.start
            });
            erasures.map(|event| event.start.max(cause.start)).min()
        }
        _ => Some(cause.start),
    };
    let causes = list_size_causes(events, read, (offset + cells.len()).min(unit_range.end));
    // Without a cause in time, the read ends before it starts and fails the check.
    causes.filter_map(get_time).min().unwrap_or(Time::MAX).max(read.start)
}

/// Returns the offset and the values of the cells that `event` stores or observes.
fn list_cells(events: &[Event], event: &Event, cell_count: usize) -> (usize, Vec<Cell>) {
    match &event.operation {
        Operation::Write { offset, cells } => (*offset, cells.clone().collect()),
        Operation::Append { offset, cells } => match offset.or_else(|| find_observed_offset(events, cells)) {
            Some(offset) => (offset, cells.clone().collect()),
            None => (0, Vec::new()),
        },
        Operation::Punch { range } => (range.start, vec![0; range.len()]),
        Operation::Truncate { size } => (*size, vec![0; cell_count.saturating_sub(*size)]),
        Operation::Read { range, cells } if event.has_succeeded => {
            (range.start, cells.iter().copied().chain(std::iter::repeat(0)).take(range.len()).collect())
        }
        Operation::Read { .. } | Operation::Extend { .. } | Operation::GetSize { .. } => (0, Vec::new()),
    }
}

/// Returns the offset of an append that did not return one, if any read saw its data.
fn find_observed_offset(events: &[Event], appended: &Range<Cell>) -> Option<usize> {
    events.iter().find_map(|event| {
        let Operation::Read { range, cells } = &event.operation else { return None };
        let index = cells.iter().position(|cell| appended.contains(cell))?;
        (range.start + index).checked_sub((cells[index] - appended.start) as usize)
    })
}

/// The content, and one bit for each slot whose running call has taken effect.
type State = (Content, u128);

fn check_unit(pieces: &[Piece]) -> Result<(), String> {
    let mut boundaries: Vec<_> = (pieces.iter().enumerate())
        .flat_map(|(index, piece)| [(piece.interval.start, false, index), (piece.interval.end, true, index)])
        .filter(|(time, ..)| *time < Time::MAX)
        .collect();
    boundaries.sort_unstable();
    let mut last_read_ends = FxHashMap::<Cell, Time>::default();
    for read in pieces.iter().filter(|piece| piece.is_read()) {
        for &cell in read.cells.iter().flatten() {
            if cell == UNOBSERVED {
                return Err(format!("{:?} returned {cell}, which no call writes", read.event));
            }
            let end = last_read_ends.entry(cell).or_default();
            *end = read.interval.end.max(*end);
        }
    }
    let mut running: Vec<(u128, &Piece)> = Vec::new();
    let mut states = FxHashSet::from_iter([State::default()]);
    for (time, is_end, index) in boundaries {
        let piece = &pieces[index];
        if !is_end {
            let used_slots: u128 = running.iter().map(|(slot, _)| slot).sum();
            running.push((
                1u128.checked_shl(used_slots.trailing_ones()).ok_or("over 128 concurrent calls")?,
                piece,
            ));
            continue;
        }
        let position = running
            .iter()
            .position(|(_, other)| std::ptr::eq(*other, piece))
            .ok_or_else(|| format!("{:?} returned a hole before the file was that long", piece.event))?;
        let reduce_cell = |cell: Cell| {
            let is_observed = cell == 0 || last_read_ends.get(&cell).is_some_and(|&end| end >= time);
            if is_observed { cell } else { UNOBSERVED }
        };
        let reduced_running = Vec::from_iter(running.iter().map(|&(slot, piece)| {
            let cells = piece.cells.map(|cell| cell.map(reduce_cell));
            (slot, Piece { interval: piece.interval.clone(), cells, ..*piece })
        }));
        let reduced_states = states.iter().map(|(content, applied)| (content.map(reduce_cell), *applied));
        let next_states = finish_call(reduced_states.collect(), &reduced_running, position);
        if next_states.is_empty() {
            let contents: FxHashSet<_> = states.iter().map(|state| state.0).collect();
            return Err(format!("{:?} matches none of the possible contents {contents:?}", piece.event));
        }
        states = next_states;
        running.swap_remove(position);
    }
    Ok(())
}

/// Returns the states in which the call at `position` has taken effect, after any sequence of other running calls.
fn finish_call(mut stack: Vec<State>, running: &[(u128, Piece)], position: usize) -> FxHashSet<State> {
    let (mut finished, mut visited) = (FxHashSet::default(), FxHashSet::default());
    let (slot, piece) = &running[position];
    let collect_slots = |predicate: &dyn Fn(&Piece) -> bool| -> u128 {
        running.iter().filter(|(_, other)| predicate(other)).map(|(slot, _)| slot).sum()
    };
    let omitted_slots = collect_slots(&|other| other.is_unobserved() && !other.is_required());
    while let Some((content, mut applied)) = stack.pop() {
        // These calls are of no use later. Applying them at once, where they change nothing, loses no order.
        applied |= omitted_slots
            | collect_slots(&|other| {
                (other.is_read() || other.is_unobserved()) && other.apply_to(&content) == content
            });
        if !visited.insert((content, applied)) {
            continue;
        }
        if applied & slot != 0 || !piece.is_required() {
            finished.insert((content, applied & !slot));
        }
        if applied & slot == 0 {
            for (slot, mutation) in
                running.iter().filter(|(slot, other)| applied & slot == 0 && !other.is_read())
            {
                let next = mutation.apply_to(&content);
                // The same holds for those that this mutation would overwrite.
                let overwritten_slots = collect_slots(&|other| {
                    other.is_unobserved() && mutation.apply_to(&other.apply_to(&content)) == next
                });
                stack.push((next, applied | slot | overwritten_slots));
            }
        }
    }
    finished
}
