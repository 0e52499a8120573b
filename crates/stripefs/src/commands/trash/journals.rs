//! Decides which journals of SQLite return with their databases.
//!
//! SQLite applies any journal that it finds beside a database. A stale one undoes commits, and without a current one the
//! database is incomplete. So a journal returns only in the same request as the database that it belonged to when one
//! removal took both, and only if that removal was no commit. One that may have belonged to it is reported.

use std::collections::HashMap;

use stripefs_protocol::metadata::{RemovalCause, Remover, strip_journal_suffix};

use super::removals::{Removals, is_walked};
use super::tree::{RemovedFile, TrashTree};

/// Returns the name of the database, if `file` has that of a journal.
pub fn find_database_name(file: &RemovedFile) -> Option<&[u8]> {
    strip_journal_suffix(&file.get_name().0).filter(|_| !file.is_directory())
}

/// Returns false only if the remover of `journal` did not have the database open.
fn may_be_commit(journal: &RemovedFile) -> bool {
    !matches!(journal.removal.cause, RemovalCause::Process(remover) if remover.process & Remover::CLOSED_DATABASE_FLAG != 0)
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

/// Finds among `journals`, which have one name, the one that the database at index `database` may need. `namesakes` are
/// all files with that database's name.
fn judge_journals(
    tree: &TrashTree,
    removals: &Removals,
    is_selected: &[bool],
    journals: &[usize],
    database: usize,
    namesakes: &[usize],
) -> Option<(usize, JournalVerdict)> {
    let database_file = &tree.files[database];
    let get_time = |index: &usize| tree.files[*index].removal.service_time;
    let (later, earlier): (Vec<_>, Vec<_>) =
        journals.iter().copied().partition(|index| get_time(index) >= get_time(&database));
    let build_verdict = |index: usize, existed: Option<bool>| {
        let is_paired = existed.is_some()
            && !may_be_commit(&tree.files[index])
            && removals.have_same_remover(index, database);
        Some((index, if is_paired { JournalVerdict::Paired(database) } else { JournalVerdict::Doubtful }))
    };
    if let Some(index) = later.into_iter().min_by_key(get_time) {
        // One that was created afterwards belongs to a successor.
        let existed = existed_at_removal(&tree.files[index], database_file);
        if existed != Some(false) {
            return build_verdict(index, existed);
        }
    }
    let index = earlier.into_iter().max_by_key(get_time)?;
    let (journal, entry) = (&tree.files[index], tree.files[index].get_entry());
    let existed = existed_at_removal(database_file, journal);
    let is_earlier_removal = removals.precedes_walk[index]
        || (!is_walked(journal) && !removals.have_same_remover(index, database));
    let is_commit = !is_selected[index] && may_be_commit(journal) && is_earlier_removal;
    if existed == Some(false) || is_commit || entry.is_some_and(|entry| entry.is_name_in_use) {
        return None;
    }
    // The process may have discarded the journal, and then changed the database. The times alone would miss that after a
    // step of the clock.
    let is_unchanged =
        entry.zip(database_file.data_change_time).is_some_and(|(entry, time)| time < entry.removal_time);
    let is_one_removal = is_walked(journal) && is_walked(database_file);
    // A rename can put an older file in the place of the journal's database.
    let may_have_other_database = namesakes.iter().any(|other| {
        *other != database
            && existed_at_removal(journal, &tree.files[*other]).unwrap_or(get_time(other) > get_time(&index))
    });
    build_verdict(index, existed.filter(|_| is_unchanged && is_one_removal && !may_have_other_database))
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
    let mut namesakes: HashMap<_, _> =
        journals.keys().map(|&(parent, name, _)| ((parent, name), Vec::new())).collect();
    for (index, file) in tree.files.iter().enumerate() {
        if let Some(indexes) = namesakes.get_mut(&(file.parent, &file.get_name().0[..])) {
            indexes.push(index);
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
            Some(database) => {
                judge_journals(tree, removals, is_selected, &indexes, database, &namesakes[&(parent, name)])
            }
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
