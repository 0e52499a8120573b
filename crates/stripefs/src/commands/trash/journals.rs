//! Decides which journals of SQLite return with their databases.
//!
//! SQLite applies any journal that it finds beside a database. A stale one undoes commits, and without a current one the
//! database is incomplete. So a journal returns only in the same request as the database that it belonged to when one
//! removal took both. One that may have belonged to it is reported.

use std::collections::HashMap;

use super::removals::{Removals, is_walked};
use super::tree::{RemovedFile, TrashTree};

const ROLLBACK_SUFFIX: &[u8] = b"-journal";
/// The name of the database precedes the suffix.
pub const JOURNAL_SUFFIXES: [&[u8]; 3] = [ROLLBACK_SUFFIX, b"-wal", b"-shm"];

/// Returns the name of the database, if `file` has that of a journal.
pub fn find_database_name(file: &RemovedFile) -> Option<&[u8]> {
    let name = JOURNAL_SUFFIXES.iter().find_map(|suffix| file.get_name().0.strip_suffix(*suffix))?;
    (!name.is_empty() && !file.is_directory()).then_some(name)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JournalVerdict {
    /// It returns with the database at this index.
    Paired(usize),
    /// It stays in the trash, although a database may need it.
    Doubtful,
}

/// Returns whether `file` was created before the removal of `other`, if that is known.
fn existed_at_removal(file: &RemovedFile, other: &RemovedFile) -> Option<bool> {
    Some(file.get_entry()?.file <= other.max_file_id?)
}

/// Finds among `journals`, which have one name, the one that the database at index `database` may need.
fn judge_journals(
    tree: &TrashTree,
    removals: &Removals,
    is_selected: &[bool],
    journals: &[usize],
    database: usize,
) -> Option<(usize, JournalVerdict)> {
    let database_file = &tree.files[database];
    let get_time = |index: &usize| tree.files[*index].removal.service_time;
    let (later, earlier): (Vec<_>, Vec<_>) =
        journals.iter().copied().partition(|index| get_time(index) >= get_time(&database));
    let build_verdict = |index: usize, has_proof: bool| {
        let is_paired = has_proof && removals.have_same_remover(index, database);
        Some((index, if is_paired { JournalVerdict::Paired(database) } else { JournalVerdict::Doubtful }))
    };
    if let Some(index) = later.into_iter().min_by_key(get_time) {
        // One that was created afterwards belongs to a successor.
        let existed = existed_at_removal(&tree.files[index], database_file);
        if existed != Some(false) {
            return build_verdict(index, existed.is_some());
        }
    }
    let index = earlier.into_iter().max_by_key(get_time)?;
    let (journal, entry) = (&tree.files[index], tree.files[index].get_entry());
    let existed = existed_at_removal(database_file, journal);
    let is_ended_by_program = !is_walked(journal)
        && !is_selected[index]
        && (removals.precedes_walk[index] || !removals.have_same_remover(index, database));
    if existed == Some(false) || is_ended_by_program || entry.is_some_and(|entry| entry.is_name_in_use) {
        return None;
    }
    // A process can commit while it lists the directory. A log that it has closed meanwhile only repeats what the
    // database has, but a rollback journal would undo that commit.
    let is_idempotent =
        entry.is_some_and(|entry| entry.size == 0 || !entry.name.0.ends_with(ROLLBACK_SUFFIX));
    build_verdict(index, existed.is_some() && is_idempotent && is_walked(journal) && is_walked(database_file))
}

/// Replaces the selection of journals with at most one for each name, and returns the verdicts on those. The first
/// `path_length` files lead to the argument, and return in any case.
pub fn select_journals(
    tree: &TrashTree,
    removals: &Removals,
    is_selected: &mut [bool],
    path_length: usize,
) -> HashMap<usize, JournalVerdict> {
    let (mut journals, mut last_files) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
    for (index, file) in tree.files.iter().enumerate() {
        match find_database_name(file).filter(|_| index >= path_length) {
            Some(name) => journals.entry((file.parent, name, file.get_name())).or_default().push(index),
            None if is_selected[index] => {
                last_files.entry((file.parent, &file.get_name().0[..])).or_insert(index);
            }
            None => {}
        }
    }
    let is_returning = |&index: &usize| {
        let file = &tree.files[index];
        !file.is_directory()
            && file.get_entry().is_some_and(|entry| !entry.is_name_in_use || index < path_length)
    };
    let mut verdicts = HashMap::new();
    for ((parent, name, _), indexes) in journals {
        let verdict = match last_files.get(&(parent, name)).copied().filter(is_returning) {
            Some(database) => judge_journals(tree, removals, is_selected, &indexes, database),
            None => indexes
                .iter()
                .find(|&&index| is_selected[index])
                .map(|&index| (index, JournalVerdict::Doubtful)),
        };
        verdicts.extend(verdict);
        indexes.into_iter().for_each(|index| is_selected[index] = verdicts.contains_key(&index));
    }
    verdicts
}

#[cfg(test)]
mod tests;
