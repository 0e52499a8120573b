//! A [`Transaction`] that keeps its changes in memory, on top of a read-only view.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::{Bound, Range};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{StateMachine, StoreError, Transaction, View};

/// Holds all but the longest keys without an allocation.
pub(crate) type RowKey = SmallVec<[u8; 24]>;
/// A key and its new value. `None` deletes the key.
pub(crate) type Change = (RowKey, Option<Bytes>);
/// One for each changed key, in no particular order.
pub(crate) type Changes = Vec<Change>;

/// Returns the first `limit` rows in `range` that result from applying the sorted changes of `list_changes` to
/// the rows of `scan_base`.
pub(crate) fn scan_merged<I: Iterator<Item = Change>>(
    range: Range<&[u8]>,
    limit: usize,
    list_changes: impl Fn(Range<&[u8]>) -> I,
    scan_base: impl Fn(Range<&[u8]>, usize) -> Result<Vec<(Bytes, Bytes)>, StoreError>,
) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
    let mut rows = Vec::new();
    let mut start = range.start.to_vec();
    let mut page_size = limit;
    while rows.len() < limit && start.as_slice() < range.end {
        let page = scan_base(&start..range.end, page_size)?;
        // A full page says nothing about the keys after its last one.
        let end = match page.last() {
            Some((key, _)) if page.len() == page_size => [key, &[0][..]].concat(),
            _ => range.end.to_vec(),
        };
        let mut page = page.into_iter().peekable();
        for (key, value) in list_changes(&start..&end) {
            rows.extend(std::iter::from_fn(|| page.next_if(|row| row.0[..] < key[..])));
            page.next_if(|row| row.0[..] == key[..]);
            rows.extend(value.map(|value| (Bytes::copy_from_slice(&key), value)));
            if rows.len() >= limit {
                break;
            }
        }
        rows.extend(page);
        start = end;
        // Doubling bounds the number of scans when `changes` deletes a long run of keys.
        page_size = page_size.saturating_mul(2);
    }
    rows.truncate(limit);
    Ok(rows)
}

#[derive(Clone)]
struct Row {
    value: Option<Bytes>,
    is_changed: bool,
}

#[derive(Default)]
struct Rows {
    /// Includes what has been read from the base. The commands of one entry read the same few rows again and again.
    values: FxHashMap<RowKey, Row>,
    /// Every changed key is in one of these two. Scans are rare, so only they sort.
    sorted_keys: BTreeSet<RowKey>,
    unsorted_keys: Vec<RowKey>,
}

pub(crate) struct Overlay<'a> {
    base: &'a dyn View,
    rows: Mutex<Rows>,
    /// The rows that the current command replaced, oldest first.
    undo_log: Vec<(RowKey, Option<Row>)>,
}

impl<'a> Overlay<'a> {
    pub(crate) fn new(base: &'a dyn View) -> Self {
        Self { base, rows: Mutex::default(), undo_log: Vec::new() }
    }

    pub(crate) fn apply_command(
        &mut self,
        state_machine: &dyn StateMachine,
        command: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        self.undo_log.clear();
        state_machine.apply_command(self, command)
    }

    pub(crate) fn into_changes(self) -> Changes {
        let rows = self.rows.into_inner().values.into_iter();
        rows.filter(|(_, row)| row.is_changed).map(|(key, row)| (key, row.value)).collect()
    }

    fn record_change(&mut self, key: &[u8], value: Option<Bytes>) {
        let rows = self.rows.get_mut();
        let previous = rows.values.insert(RowKey::from_slice(key), Row { value, is_changed: true });
        if previous.as_ref().is_none_or(|row| !row.is_changed) {
            rows.unsorted_keys.push(RowKey::from_slice(key));
        }
        self.undo_log.push((RowKey::from_slice(key), previous));
    }
}

impl View for Overlay<'_> {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(match self.rows.lock().values.entry(RowKey::from_slice(key)) {
            Entry::Occupied(entry) => entry.get().value.clone(),
            Entry::Vacant(entry) => {
                entry.insert(Row { value: self.base.get_value(key)?, is_changed: false }).value.clone()
            }
        })
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        let Rows { values, sorted_keys, unsorted_keys } = &mut *self.rows.lock();
        sorted_keys.extend(unsorted_keys.drain(..));
        let list_changes = |range: Range<&[u8]>| {
            let keys =
                sorted_keys.range::<[u8], _>((Bound::Included(range.start), Bound::Excluded(range.end)));
            keys.filter_map(|key| {
                Some((RowKey::from_slice(key), values.get(key).filter(|row| row.is_changed)?.value.clone()))
            })
        };
        scan_merged(range, limit, list_changes, |range, limit| self.base.scan_range(range, limit))
    }
}

impl Transaction for Overlay<'_> {
    fn put_value(&mut self, key: Vec<u8>, value: Vec<u8>) {
        // A copy has no spare capacity, which the buffer would keep.
        self.record_change(&key, Some(Bytes::copy_from_slice(&value)));
    }

    fn delete_value(&mut self, key: Vec<u8>) {
        self.record_change(&key, None);
    }

    fn roll_back_command(&mut self) {
        let values = &mut self.rows.get_mut().values;
        while let Some((key, previous)) = self.undo_log.pop() {
            match previous {
                Some(row) => values.insert(key, row),
                None => values.remove(&key),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryView;

    #[test]
    fn scans_match_the_merged_state_for_every_combination_of_changes() {
        const KEY_COUNT: u8 = 4;
        // Each key is present or absent in the base, and is kept, written or deleted by the overlay.
        for combination in 0..6u32.pow(KEY_COUNT.into()) {
            let get_case = |key: u8| combination / 6u32.pow(key.into()) % 6;
            let mut base = MemoryView::default();
            let base_keys = (0..KEY_COUNT).filter(|key| get_case(*key) % 2 == 1);
            base.apply_changes(base_keys.map(|key| (vec![key].into(), Some("old".into()))).collect());
            let mut overlay = Overlay::new(&base);
            for key in 0..KEY_COUNT {
                match get_case(key) / 2 {
                    1 => overlay.put_value(vec![key], b"new".to_vec()),
                    2 => overlay.delete_value(vec![key]),
                    _ => {}
                }
            }
            let mut merged = base.clone();
            let changed_keys = (0..KEY_COUNT).filter(|key| get_case(*key) >= 2);
            let create_change = |key| (vec![key].into(), (get_case(key) / 2 == 1).then(|| "new".into()));
            merged.apply_changes(changed_keys.map(create_change).collect());
            for (start, end) in [(0, 4), (1, 3), (2, 2), (3, 1)] {
                for limit in [0, 1, 2, 3, usize::MAX] {
                    let expected = merged.scan_range(&[start]..&[end], limit);
                    assert_eq!(overlay.scan_range(&[start]..&[end], limit), expected);
                }
            }
        }
    }

    #[test]
    fn a_rollback_keeps_the_changes_of_earlier_commands() {
        struct Writer;
        impl StateMachine for Writer {
            fn apply_command(
                &self,
                store: &mut dyn Transaction,
                command: &[u8],
            ) -> Result<Vec<u8>, StoreError> {
                store.put_value(b"shared".to_vec(), command.to_vec());
                store.put_value(command.to_vec(), Vec::new());
                if command == b"second" {
                    store.delete_value(b"shared".to_vec());
                    store.roll_back_command();
                }
                Ok(Vec::new())
            }
        }
        let base = MemoryView::default();
        let mut overlay = Overlay::new(&base);
        overlay.apply_command(&Writer, b"first").unwrap();
        overlay.apply_command(&Writer, b"second").unwrap();
        let expected = [("first".into(), "".into()), ("shared".into(), "first".into())];
        assert_eq!(overlay.scan_range(b"a"..b"z", usize::MAX).unwrap(), expected);
        assert_eq!(overlay.into_changes().len(), expected.len());
    }
}
