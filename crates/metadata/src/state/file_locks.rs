//! Held `fcntl` and `flock` locks.

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{FileError, FileLock, LockFamily, LockKind};

use super::lock_index::{has_session_lock, list_conflicts, list_owned_locks, migrate_locks, replace_locks};
use super::tables::{LOCKED_FILES, SESSIONS};
use crate::failure::{Result, require_condition};
use crate::namespace::get_inode;

const MAX_LOCK_COUNT_PER_FILE: u32 = 16_384;
const MAX_LOCKED_FILE_COUNT_PER_SESSION: u32 = 16_384;

fn has_same_owner(first: &FileLock, second: &FileLock) -> bool {
    (first.session, first.owner, first.family) == (second.session, second.owner, second.family)
}

pub(crate) fn is_conflicting(first: &FileLock, second: &FileLock) -> bool {
    use LockKind::{Exclusive, Shared};
    matches!((first.kind, second.kind), (Exclusive, Exclusive | Shared) | (Shared, Exclusive))
        && first.family == second.family
        && !has_same_owner(first, second)
        && first.range.start < second.range.end
        && second.range.start < first.range.end
}

/// Returns whether `requested` releases `held` even if it then has to wait. `flock` converts a lock that
/// way, so that two readers can both upgrade.
fn is_flock_conversion(held: &FileLock, requested: &FileLock) -> bool {
    requested.family == LockFamily::Flock && has_same_owner(held, requested) && held.kind != requested.kind
}

pub(crate) fn converts_held_flock(
    view: &dyn View,
    file: FileId,
    lock: &FileLock,
) -> Result<bool, StoreError> {
    Ok(lock.family == LockFamily::Flock
        && list_owned_locks(view, file, lock, 0..u64::MAX)?
            .iter()
            .any(|held| is_flock_conversion(held, lock)))
}

/// Replaces the owner's locks in the range of `requested`, splitting and merging as POSIX requires.
fn replace_range(locks: &mut Vec<FileLock>, mut requested: FileLock) {
    let range = requested.range.clone();
    let is_affected = |held: &mut FileLock| {
        has_same_owner(held, &requested) && held.range.start <= range.end && range.start <= held.range.end
    };
    for held in locks.extract_if(.., is_affected).collect::<Vec<_>>() {
        if held.kind == requested.kind {
            let merged = &mut requested.range;
            *merged = merged.start.min(held.range.start)..merged.end.max(held.range.end);
        } else {
            let remainders = [held.range.start..range.start, range.end..held.range.end];
            let remainders = remainders.into_iter().filter(|range| !range.is_empty());
            locks.extend(remainders.map(|range| FileLock { range, ..held.clone() }));
        }
    }
    if requested.kind != LockKind::Unlock {
        locks.push(requested);
    }
}

/// Returns false if another owner holds a conflicting lock.
pub(crate) fn set_file_lock(transaction: &mut dyn Transaction, file: FileId, lock: FileLock) -> Result<bool> {
    let session = lock.session;
    let mut record = super::sessions::get_session(transaction, session)?;
    if lock.kind != LockKind::Unlock {
        get_inode(transaction, file)?;
    }
    migrate_locks(transaction, file)?;
    let is_granted = list_conflicts(transaction, file, &lock, 1)?.is_empty();
    if !is_granted && !converts_held_flock(transaction, file, &lock)? {
        return Ok(false);
    }
    let was_locked = has_session_lock(transaction, session, file)?;
    let affected_range = if lock.family == LockFamily::Flock { 0..u64::MAX } else { lock.range.clone() };
    let old_locks = list_owned_locks(transaction, file, &lock, affected_range)?;
    let mut locks: Vec<_> =
        old_locks.iter().filter(|held| !is_flock_conversion(held, &lock)).cloned().collect();
    if is_granted {
        replace_range(&mut locks, lock);
    }
    let lock_count = replace_locks(transaction, (session, file), &old_locks, &locks)?;
    require_condition(lock_count <= MAX_LOCK_COUNT_PER_FILE, FileError::TooManyLocks)?;
    if was_locked != has_session_lock(transaction, session, file)? {
        if was_locked {
            record.locked_file_count -= 1;
            LOCKED_FILES.delete_row(transaction, &(session, file));
        } else {
            record.locked_file_count += 1;
            let is_within_limit = record.locked_file_count <= MAX_LOCKED_FILE_COUNT_PER_SESSION;
            require_condition(is_within_limit, FileError::TooManyLocks)?;
            LOCKED_FILES.put_row(transaction, &(session, file), &());
        }
        SESSIONS.put_row(transaction, &session, &record);
    }
    Ok(is_granted)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use stripefs_layout::SessionId;

    use super::*;
    use crate::state::tables::{FILE_LOCKS, LOCK_CLASSES, OWNED_LOCKS};
    use crate::state::tests::{open_first_session, request_lock};

    /// Applies a function in place of a command.
    struct RowEditor<F>(F);

    impl<F: Fn(&mut dyn Transaction) + Send + Sync + 'static> stripefs_consensus::StateMachine for RowEditor<F> {
        fn apply_command(&self, transaction: &mut dyn Transaction, _: &[u8]) -> Result<Vec<u8>, StoreError> {
            self.0(transaction);
            Ok(Vec::new())
        }
    }

    #[test]
    fn the_index_matches_a_list_of_locks_that_an_earlier_version_has_begun() {
        let (mut random, (mut view, session)) = (StdRng::seed_from_u64(1), open_first_session());
        let (family, kind) = (LockFamily::Fcntl, LockKind::Exclusive);
        let mut expected = vec![FileLock { session, owner: 9, pid: 1, family, kind, range: 70..75 }];
        let old_row = expected.clone();
        let write_old_rows = move |transaction: &mut dyn Transaction| {
            let mut record = SESSIONS.get_row(transaction, &session).unwrap().unwrap();
            record.locked_file_count = 1;
            SESSIONS.put_row(transaction, &session, &record);
            LOCKED_FILES.put_row(transaction, &(session, FileId::ROOT), &());
            FILE_LOCKS.put_row(transaction, &FileId::ROOT, &old_row);
        };
        view.apply_command(&RowEditor(write_old_rows), &[]).unwrap();
        for number in 0..10_000 {
            let (start, owner) = (random.random_range(0..80), random.random_range(0..5));
            let end = if random.random_bool(0.1) { u64::MAX } else { start + random.random_range(1..18) };
            let kind = [LockKind::Shared, LockKind::Exclusive, LockKind::Unlock][random.random_range(0..3)];
            let (family, range) =
                if random.random_bool(0.2) { (LockFamily::Flock, 0..u64::MAX) } else { (family, start..end) };
            let lock = FileLock { session, owner, pid: 1, family, kind, range };
            expected.retain(|held| !is_flock_conversion(held, &lock));
            let is_granted = !expected.iter().any(|held| is_conflicting(held, &lock));
            assert_eq!(request_lock(&mut view, number, lock.clone()), is_granted);
            if is_granted {
                replace_range(&mut expected, lock);
            }
            expected.sort_by_key(|lock| (lock.owner, lock.family, lock.range.end));
            let rows = OWNED_LOCKS.scan_rows(&view, &(), None, usize::MAX).unwrap();
            assert_eq!(rows.into_iter().map(|(_, lock)| lock).collect::<Vec<_>>(), expected);
        }
        let end_session = move |transaction: &mut dyn Transaction| {
            assert!(crate::state::sessions::end_session(transaction, session).is_ok());
        };
        view.apply_command(&RowEditor(end_session), &[]).unwrap();
        assert_eq!(LOCK_CLASSES.get_row(&view, &FileId::ROOT), Ok(None));
    }

    #[test]
    fn ranges_split_and_merge_like_a_lock_per_byte() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut locks, mut expected_kinds) = (Vec::new(), [LockKind::Unlock; 24]);
        for _ in 0..5000 {
            let start = random.random_range(0..24);
            let end = random.random_range(start + 1..=24);
            let kind = [LockKind::Shared, LockKind::Exclusive, LockKind::Unlock][random.random_range(0..3)];
            expected_kinds[start..end].fill(kind);
            let (family, range) = (LockFamily::Fcntl, start as u64..end as u64);
            replace_range(
                &mut locks,
                FileLock { session: SessionId(1), owner: 1, pid: 1, family, kind, range },
            );

            let mut offset = 0;
            let mut expected = Vec::new();
            for run in expected_kinds.chunk_by(PartialEq::eq) {
                expected.push((run[0], offset..offset + run.len() as u64));
                offset += run.len() as u64;
            }
            expected.retain(|(kind, _)| *kind != LockKind::Unlock);
            locks.sort_by_key(|lock| lock.range.start);
            assert_eq!(
                locks.iter().map(|lock| (lock.kind, lock.range.clone())).collect::<Vec<_>>(),
                expected
            );
        }
    }
}
