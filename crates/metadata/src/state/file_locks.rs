//! Held `fcntl` and `flock` locks. All locks of a file are one row, so a conflict test is one read.

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{FileError, FileLock, LockFamily, LockKind};

use super::tables::{FILE_LOCKS, LOCKED_FILES, SESSIONS};
use crate::failure::{Result, require_condition};
use crate::namespace::get_inode;

const MAX_LOCK_COUNT_PER_FILE: usize = 16_384;
const MAX_LOCKED_FILE_COUNT_PER_SESSION: u32 = 16_384;

pub(crate) fn get_file_locks(view: &dyn View, file: FileId) -> Result<Vec<FileLock>, StoreError> {
    Ok(FILE_LOCKS.get_row(view, &file)?.unwrap_or_default())
}

pub(super) fn put_file_locks(transaction: &mut dyn Transaction, file: FileId, locks: &Vec<FileLock>) {
    if locks.is_empty() {
        FILE_LOCKS.delete_row(transaction, &file);
    } else {
        FILE_LOCKS.put_row(transaction, &file, locks);
    }
}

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
pub(crate) fn is_flock_conversion(held: &FileLock, requested: &FileLock) -> bool {
    requested.family == LockFamily::Flock && has_same_owner(held, requested) && held.kind != requested.kind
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
    let mut locks = get_file_locks(transaction, file)?;
    let has_session_lock = |locks: &[FileLock]| locks.iter().any(|held| held.session == session);
    let was_locked = has_session_lock(&locks);
    locks.retain(|held| !is_flock_conversion(held, &lock));
    let is_granted = !locks.iter().any(|held| is_conflicting(held, &lock));
    if is_granted {
        replace_range(&mut locks, lock);
    }
    require_condition(locks.len() <= MAX_LOCK_COUNT_PER_FILE, FileError::TooManyLocks)?;
    put_file_locks(transaction, file, &locks);
    if was_locked != has_session_lock(&locks) {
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
