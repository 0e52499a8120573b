//! Finds the files that a command changes from the rows that it writes, so that no command can omit its charges.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::FileId;

use super::charge::update_measured_charges;
use crate::state::tables::{INODES, ORPHANS, QUOTA_COUNT};

struct TrackedTransaction<'a> {
    inner: &'a mut dyn Transaction,
    changed_files: BTreeSet<FileId>,
}

impl TrackedTransaction<'_> {
    fn record_change(&mut self, key: &[u8]) {
        self.changed_files.extend(INODES.decode_row_key(key).or_else(|| FILES.decode_row_key(key)));
    }
}

impl View for TrackedTransaction<'_> {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.inner.get_value(key)
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.inner.scan_range(range, limit)
    }
}

impl Transaction for TrackedTransaction<'_> {
    fn put_value(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.record_change(&key);
        self.inner.put_value(key, value);
    }

    fn delete_value(&mut self, key: Vec<u8>) {
        self.record_change(&key);
        self.inner.delete_value(key);
    }

    fn roll_back_command(&mut self) {
        self.changed_files.clear();
        self.inner.roll_back_command();
    }
}

/// Returns the result of `apply`, and whether it has raised a usage above its limit. `closed_file` is charged
/// no bytes if it ends up unlinked.
pub(crate) fn charge_changed_files<T, E: From<StoreError>>(
    transaction: &mut dyn Transaction,
    closed_file: Option<FileId>,
    apply: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
) -> Result<(T, bool), E> {
    if QUOTA_COUNT.get_row(transaction, &())?.is_none() {
        return Ok((apply(transaction)?, false));
    }
    let mut tracked = TrackedTransaction { inner: transaction, changed_files: BTreeSet::new() };
    let response = apply(&mut tracked)?;
    let discharged_file = match closed_file {
        Some(file) => ORPHANS.get_row(&tracked, &file)?.map(|()| file),
        None => None,
    };
    let files =
        tracked.changed_files.into_iter().map(|file| (file, (Some(file) == discharged_file).then_some(0)));
    Ok((response, update_measured_charges(tracked.inner, files)?))
}
