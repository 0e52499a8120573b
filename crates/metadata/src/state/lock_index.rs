//! The rows of held file locks, indexed so that a request reads only the locks near its range.
//!
//! The locks of one class have the same family and kind, and lengths with the same highest bit. So those that
//! overlap a range end within a known distance of it.

use std::ops::Range;

use stripefs_consensus::{Key, StoreError, Table, Transaction, View};
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::metadata::{FileLock, LockFamily, LockKind};

use super::file_locks::is_conflicting;
use super::tables::{CLASSIFIED_LOCKS, FILE_LOCKS, LOCK_CLASSES, OWNED_LOCKS, SESSION_LOCK_COUNTS};

type Result<T> = std::result::Result<T, StoreError>;

/// The file, the session, the owner, the family and the range's end.
pub(crate) type OwnerKey = ((FileId, SessionId), ((u64, u8), u64));
/// The file, the class, the range's end, the session and the owner.
pub(crate) type ClassKey = ((FileId, u16), (u64, (SessionId, u64)));

/// The low bits of a class are the number of leading zeros of its lengths.
const LENGTH_MASK: u16 = 0x3f;
const EXCLUSIVE_BIT: u16 = 1 << 8;
const FLOCK_BIT: u16 = 1 << 9;

fn get_class(lock: &FileLock) -> u16 {
    let length = lock.range.end.saturating_sub(lock.range.start).max(1);
    length.leading_zeros() as u16
        + u16::from(lock.kind == LockKind::Exclusive) * EXCLUSIVE_BIT
        + u16::from(lock.family == LockFamily::Flock) * FLOCK_BIT
}

fn get_max_length(class: u16) -> u64 {
    u64::MAX >> (class & LENGTH_MASK)
}

fn build_owner_key(file: FileId, lock: &FileLock, end: u64) -> OwnerKey {
    ((file, lock.session), ((lock.owner, (lock.family == LockFamily::Flock).into()), end))
}

fn build_class_key(file: FileId, lock: &FileLock) -> ClassKey {
    ((file, get_class(lock)), (lock.range.end, (lock.session, lock.owner)))
}

/// Passes the locks above the key `after` and up to `last` to `visit`, until that returns false.
fn visit_locks<K: Key>(
    view: &dyn View,
    table: Table<K, FileLock>,
    (mut after, last): (K, K),
    mut visit: impl FnMut(FileLock) -> bool,
) -> Result<()> {
    let mut page_size = 1;
    loop {
        let rows = table.scan_rows_between(view, &after, &last, page_size)?;
        let is_last_page = rows.len() < page_size;
        for (key, lock) in rows {
            after = key;
            if !visit(lock) {
                return Ok(());
            }
        }
        if is_last_page {
            return Ok(());
        }
        page_size *= 4;
    }
}

/// Returns the locks with the owner and family of `lock` that overlap or touch `range`.
pub(super) fn list_owned_locks(
    view: &dyn View,
    file: FileId,
    lock: &FileLock,
    range: Range<u64>,
) -> Result<Vec<FileLock>> {
    // An unbounded scan would pass the tombstones of all locks that the owner has released after `range`.
    let classes = LOCK_CLASSES.get_row(view, &file)?.unwrap_or_default().into_keys();
    let lengths = classes.filter(|class| (class ^ get_class(lock)) & FLOCK_BIT == 0).map(get_max_length);
    let last_end = range.end.saturating_add(lengths.max().unwrap_or(0));
    let keys = [range.start.saturating_sub(1), last_end].map(|end| build_owner_key(file, lock, end));
    let mut locks = Vec::new();
    if has_session_lock(view, lock.session, file)? {
        visit_locks(view, OWNED_LOCKS, keys.into(), |held| {
            (held.range.start <= range.end).then(|| locks.push(held)).is_some()
        })?;
    }
    Ok(locks)
}

/// Returns the locks that conflict with `lock`, but at most `limit` of each class.
pub(crate) fn list_conflicts(
    view: &dyn View,
    file: FileId,
    lock: &FileLock,
    limit: usize,
) -> Result<Vec<FileLock>> {
    let (own_class, mut conflicts) = (get_class(lock), Vec::new());
    let can_conflict = |class: &u16| {
        lock.kind != LockKind::Unlock
            && (class ^ own_class) & FLOCK_BIT == 0
            && (class | own_class) & EXCLUSIVE_BIT != 0
    };
    for class in LOCK_CLASSES.get_row(view, &file)?.unwrap_or_default().into_keys().filter(can_conflict) {
        let last_end = lock.range.end.saturating_sub(1).saturating_add(get_max_length(class));
        let keys =
            [lock.range.start, last_end].map(|end| ((file, class), (end, (SessionId(u64::MAX), u64::MAX))));
        let earlier_count = conflicts.len();
        visit_locks(view, CLASSIFIED_LOCKS, keys.into(), |held| {
            conflicts.extend(is_conflicting(&held, lock).then_some(held));
            conflicts.len() - earlier_count < limit
        })?;
    }
    Ok(conflicts)
}

pub(super) fn has_session_lock(view: &dyn View, session: SessionId, file: FileId) -> Result<bool> {
    Ok(SESSION_LOCK_COUNTS.get_row(view, &(session, file))?.is_some())
}

/// Deletes the held locks `old_locks` of `session`, and adds its `new_locks`. Returns the number of locks on `file`.
pub(super) fn replace_locks(
    transaction: &mut dyn Transaction,
    key @ (_, file): (SessionId, FileId),
    old_locks: &[FileLock],
    new_locks: &[FileLock],
) -> Result<u32> {
    let mut classes = LOCK_CLASSES.get_row(transaction, &file)?.unwrap_or_default();
    for lock in old_locks {
        OWNED_LOCKS.delete_row(transaction, &build_owner_key(file, lock, lock.range.end));
        CLASSIFIED_LOCKS.delete_row(transaction, &build_class_key(file, lock));
        classes.entry(get_class(lock)).and_modify(|count| *count = count.saturating_sub(1));
    }
    for lock in new_locks {
        OWNED_LOCKS.put_row(transaction, &build_owner_key(file, lock, lock.range.end), lock);
        CLASSIFIED_LOCKS.put_row(transaction, &build_class_key(file, lock), lock);
        *classes.entry(get_class(lock)).or_default() += 1;
    }
    let old_count = SESSION_LOCK_COUNTS.get_row(transaction, &key)?.unwrap_or_default();
    match (old_count + new_locks.len() as u32).saturating_sub(old_locks.len() as u32) {
        0 => SESSION_LOCK_COUNTS.delete_row(transaction, &key),
        count => SESSION_LOCK_COUNTS.put_row(transaction, &key, &count),
    }
    classes.retain(|_, count| *count > 0);
    if classes.is_empty() {
        LOCK_CLASSES.delete_row(transaction, &file);
    } else {
        LOCK_CLASSES.put_row(transaction, &file, &classes);
    }
    Ok(classes.values().sum())
}

pub(super) fn delete_session_locks(
    transaction: &mut dyn Transaction,
    session: SessionId,
    file: FileId,
) -> Result<()> {
    migrate_locks(transaction, file)?;
    let rows = OWNED_LOCKS.scan_rows(transaction, &(file, session), None, usize::MAX)?;
    let locks: Vec<_> = rows.into_iter().map(|(_, lock)| lock).collect();
    replace_locks(transaction, (session, file), &locks, &[]).map(drop)
}

/// Moves the locks of `file` out of `FILE_LOCKS`. It precedes each change, because the log of an earlier version is
/// applied before the first term of this one.
pub(super) fn migrate_locks(transaction: &mut dyn Transaction, file: FileId) -> Result<()> {
    let Some(locks) = FILE_LOCKS.get_row(transaction, &file)? else { return Ok(()) };
    FILE_LOCKS.delete_row(transaction, &file);
    locks
        .into_iter()
        .try_for_each(|lock| replace_locks(transaction, (lock.session, file), &[], &[lock]).map(drop))
}

/// Precedes all queries of a term.
pub(super) fn migrate_all_locks(transaction: &mut dyn Transaction) -> Result<()> {
    let rows = FILE_LOCKS.scan_rows(transaction, &(), None, usize::MAX)?;
    rows.into_iter().try_for_each(|(file, _)| migrate_locks(transaction, file))
}
