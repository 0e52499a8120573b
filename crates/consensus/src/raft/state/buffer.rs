//! The changes since a checkpoint, in memory. Every version is kept, so a view is only a version number.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::overlay::{Change, Changes, RowKey};

/// The lock is released after this many rows, so that a long scan or update delays nobody.
const LOCK_ROW_COUNT: usize = 128;
/// The memory of a row apart from its versions, and of a version apart from its value.
const ROW_OVERHEAD: usize = 128;
const VERSION_OVERHEAD: usize = 64;

/// In ascending order of the number. `None` deletes the key.
type Versions = SmallVec<[(u64, Option<Bytes>); 1]>;

/// Both maps hold indexes of `versions`.
#[derive(Default)]
struct Rows {
    hashed: FxHashMap<RowKey, usize>,
    sorted: BTreeMap<RowKey, usize>,
    versions: Vec<Versions>,
}

impl Rows {
    fn find_version(&self, index: usize, version: u64) -> Option<Option<Bytes>> {
        let versions = &self.versions[index];
        let found = match versions.last()? {
            last if last.0 <= version => last,
            _ => versions[..versions.partition_point(|(number, _)| *number <= version)].last()?,
        };
        Some(found.1.clone())
    }
}

#[derive(Default)]
pub(super) struct Buffer(RwLock<Rows>);

impl Buffer {
    /// `version` is above that of every view. Returns the approximate memory that the changes add.
    pub fn insert_changes(&self, version: u64, changes: Changes) -> usize {
        let (mut changes, mut size) = (changes.into_iter().peekable(), 0);
        while changes.peek().is_some() {
            let Rows { hashed, sorted, versions } = &mut *self.0.write();
            for (key, value) in changes.by_ref().take(LOCK_ROW_COUNT) {
                let index = *hashed.entry(key).or_insert_with_key(|key| {
                    size += ROW_OVERHEAD + if key.spilled() { 2 * key.len() } else { 0 };
                    sorted.insert(RowKey::from_slice(key), versions.len());
                    versions.push(Versions::new());
                    versions.len() - 1
                });
                size += VERSION_OVERHEAD + value.as_ref().map_or(0, Bytes::len);
                versions[index].push((version, value));
            }
        }
        size
    }

    /// Returns `None` if the key had no change up to `version`.
    pub fn get_change(&self, key: &[u8], version: u64) -> Option<Option<Bytes>> {
        let rows = self.0.read();
        rows.find_version(*rows.hashed.get(key)?, version)
    }

    /// Returns the changes up to `version` in ascending key order. `range` is not empty.
    pub fn iterate_changes(
        &self,
        range: Range<&[u8]>,
        version: u64,
    ) -> impl Iterator<Item = Change> + use<'_> {
        let (mut start, end) = (Some(RowKey::from(range.start)), RowKey::from(range.end));
        let mut page_size = 4;
        let read_page = move || {
            let (rows, first) = (self.0.read(), start.take()?);
            let mut keys = rows.sorted.range::<[u8], _>((Bound::Included(&*first), Bound::Excluded(&*end)));
            page_size = LOCK_ROW_COUNT.min(2 * page_size);
            let page = keys.by_ref().take(page_size);
            let changes: Vec<_> = page
                .filter_map(|(key, index)| {
                    Some((RowKey::from_slice(key), rows.find_version(*index, version)?))
                })
                .collect();
            start = keys.next().map(|(key, _)| RowKey::from_slice(key));
            Some(changes)
        };
        std::iter::from_fn(read_page).flatten()
    }
}

/// Freeing a full buffer takes tens of milliseconds, and the last view may be a client's or a command's.
impl Drop for Buffer {
    fn drop(&mut self) {
        let rows = std::mem::take(self.0.get_mut());
        std::thread::spawn(move || drop(rows));
    }
}
