//! Checks reads that are not atomic: each byte must come from a store that began before the read ended, and that no
//! acknowledged store had replaced before the read began.

use std::collections::HashMap;
use std::ops::Range;

use super::calls::list_observations;
use super::linearizability::ZEROS;
use super::{BoundedCall, Violation, ViolationKind, describe_context, sort_endpoints};
use crate::cell::{CELL_SIZE, Content, WriteId, encode_cell};
use crate::history::{Call, Time};

/// A write, or with the value [`ZEROS`] a truncate or a hole punch.
pub struct Store<'a> {
    pub bounded: BoundedCall<'a>,
    pub range: Range<u64>,
    pub value: WriteId,
}

impl Store<'_> {
    /// `replacement_time` is the latest start of an acknowledged store to the cell before `read`.
    fn is_visible(&self, read: &Call, offset: u64, replacement_time: Option<Time>) -> bool {
        self.range.contains(&offset)
            && self.bounded.call.start <= read.end
            && Some(self.bounded.deadline) >= replacement_time
    }
}

/// The bytes of one cell can come from different stores.
fn is_mix_of_visible_stores(
    stores: &[Store],
    read: &Call,
    (offset, cell): (u64, u128),
    replacement_time: Option<Time>,
) -> bool {
    let encode_store = |store: &Store| match store.value {
        ZEROS => 0,
        id => encode_cell(read.file, id, ((offset - store.range.start) / CELL_SIZE) as u32),
    };
    let visible_stores = stores.iter().filter(|store| store.is_visible(read, offset, replacement_time));
    let candidates: Vec<_> =
        visible_stores.map(encode_store).chain(replacement_time.is_none().then_some(0)).collect();
    (0..u128::BITS)
        .step_by(8)
        .all(|shift| candidates.iter().any(|candidate| ((candidate ^ cell) >> shift) as u8 == 0))
}

/// Returns the first violation.
pub fn check_freshness(stores: &[Store], reads: &[BoundedCall]) -> Option<Violation> {
    let get_read_range = |read: &Call| {
        list_observations(read).map(|(range, _)| range).reduce(|first, next| first.start..next.end)
    };
    let end = reads.iter().filter_map(|read| get_read_range(read.call)).map(|range| range.end).max()?;
    let get_cell_index = |offset: u64| offset.min(end).div_ceil(CELL_SIZE) as usize;
    let get_cells = |range: &Range<u64>| get_cell_index(range.start)..get_cell_index(range.end);
    let writes: HashMap<WriteId, &Store> = stores.iter().map(|store| (store.value, store)).collect();
    // For each cell: the latest start of an acknowledged store, and the latest deadline of a started erasure.
    let mut replacement_times = vec![None; get_cell_index(end)];
    let mut erasure_deadlines = replacement_times.clone();
    let mut times_at_start: HashMap<usize, Vec<Option<Time>>> = HashMap::new();
    let calls = stores.iter().map(|store| &store.bounded).chain(reads);
    for (_, is_end, index) in sort_endpoints(calls.map(|bounded| (bounded.call.start, bounded.deadline))) {
        if let Some(Store { bounded, range, value }) = stores.get(index) {
            let (times, time) = match is_end {
                true if bounded.call.errno.is_none() => (&mut replacement_times, bounded.call.start),
                false if *value == ZEROS => (&mut erasure_deadlines, bounded.deadline),
                _ => continue,
            };
            times[get_cells(range)].iter_mut().for_each(|latest| *latest = Some(time).max(*latest));
            continue;
        }
        let bounded = reads[index - stores.len()];
        let read = bounded.call;
        let Some(read_range) = get_read_range(read) else { continue };
        if !is_end {
            times_at_start.insert(index, replacement_times[get_cells(&read_range)].to_vec());
            continue;
        }
        let cells = list_observations(read).flat_map(|(range, content)| {
            range.step_by(CELL_SIZE as usize).map(move |offset| (offset, content))
        });
        for ((offset, content), replacement_time) in cells.zip(times_at_start.remove(&index)?) {
            let kind = match content {
                Content::Zeros if erasure_deadlines[get_cell_index(offset)] >= replacement_time => continue,
                Content::Zeros => ViolationKind::Zeros,
                Content::Written { id, origin } => match writes.get(&id) {
                    Some(write) if write.range.start as i64 != origin => ViolationKind::Misplaced,
                    Some(write) if write.is_visible(read, offset, replacement_time) => continue,
                    Some(_) => ViolationKind::Stale,
                    None => ViolationKind::Misplaced,
                },
                Content::OtherFile(_) => ViolationKind::Misplaced,
                Content::Corrupt(cell) => {
                    if is_mix_of_visible_stores(stores, read, (offset, cell), replacement_time) {
                        continue;
                    }
                    ViolationKind::Corrupt
                }
            };
            let related = stores.iter().filter(|store| store.range.contains(&offset));
            let related = related.map(|store| (store.bounded, (&store.range, Some(store.value))));
            let context = describe_context(read, related.chain([(bounded, (&read_range, None))]));
            let description = format!("{content:?} at offset {offset}; {context}");
            return Some(Violation { kind, time: read.start, description });
        }
    }
    None
}
