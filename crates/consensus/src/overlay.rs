//! A [`Transaction`] that keeps its changes in memory, on top of a read-only view.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{StateMachine, StoreError, Transaction, View};

/// The new value of each changed key. `None` deletes the key.
pub(crate) type Changes = BTreeMap<Bytes, Option<Bytes>>;

/// A sorted map from keys to their new values.
pub(crate) trait ChangeSet {
    fn iterate_range<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)>;
}

impl ChangeSet for Changes {
    fn iterate_range<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)> {
        self.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)))
    }
}

/// Returns the first `limit` rows in `range` that result from applying `changes` to the rows of `scan_base`.
pub(crate) fn scan_merged(
    range: Range<&[u8]>,
    limit: usize,
    changes: &impl ChangeSet,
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
        for (key, value) in changes.iterate_range(&start, &end) {
            rows.extend(std::iter::from_fn(|| page.next_if(|row| row.0 < key)));
            page.next_if(|row| row.0 == key);
            rows.extend(value.clone().map(|value| (key.clone(), value)));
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

pub(crate) struct Overlay<'a> {
    base: &'a dyn View,
    /// What has been read from `base`. The commands of one entry read the same few rows again and again.
    base_values: Mutex<FxHashMap<Box<[u8]>, Option<Bytes>>>,
    changes: Changes,
    /// The entries of `changes` that the current command replaced, oldest first.
    undo_log: Vec<(Bytes, Option<Option<Bytes>>)>,
}

impl<'a> Overlay<'a> {
    pub(crate) fn new(base: &'a dyn View) -> Self {
        Self { base, base_values: Mutex::default(), changes: Changes::new(), undo_log: Vec::new() }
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
        self.changes
    }

    fn record_change(&mut self, key: Bytes, value: Option<Bytes>) {
        let previous = self.changes.insert(key.clone(), value);
        self.undo_log.push((key, previous));
    }
}

impl View for Overlay<'_> {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        if let Some(value) = self.changes.get(key) {
            return Ok(value.clone());
        }
        let mut base_values = self.base_values.lock();
        if let Some(value) = base_values.get(key) {
            return Ok(value.clone());
        }
        let value = self.base.get_value(key)?;
        base_values.insert(key.into(), value.clone());
        Ok(value)
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        scan_merged(range, limit, &self.changes, |range, limit| self.base.scan_range(range, limit))
    }
}

impl Transaction for Overlay<'_> {
    fn put_value(&mut self, key: Vec<u8>, value: Vec<u8>) {
        // Copies have no spare capacity, which the buffer would keep.
        self.record_change(Bytes::copy_from_slice(&key), Some(Bytes::copy_from_slice(&value)));
    }

    fn delete_value(&mut self, key: Vec<u8>) {
        self.record_change(key.into(), None);
    }

    fn roll_back_command(&mut self) {
        while let Some((key, previous)) = self.undo_log.pop() {
            match previous {
                Some(value) => self.changes.insert(key, value),
                None => self.changes.remove(&key),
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
            merged.apply_changes(overlay.changes.clone());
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
        let expected = [("first".into(), Some("".into())), ("shared".into(), Some("first".into()))];
        assert_eq!(overlay.into_changes(), Changes::from(expected));
    }
}
