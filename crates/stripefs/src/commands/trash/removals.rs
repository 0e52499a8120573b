//! Groups removed files by the removal that took them, and decides which removal `undelete` of a directory means.
//!
//! An absent file has a meaning to many programs, so what a program has removed in its normal work stays in the trash.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use stripefs_protocol::metadata::{LossReason, Removal, RemovalCause, Remover};

use super::journals::find_database_name;
use super::tree::{Content, Parent, RemovedFile, TrashTree};

/// Separates the removals whose process is unknown.
const MAX_REMOVAL_GAP: Duration = Duration::from_secs(2);
/// Keeps an ID short enough to type.
const PROCESS_ID_COUNT: u64 = 1_000_000_000;
/// A removal of nothing but such files and journals is a program's, even if it has happened only once.
const LOCK_SUFFIX: &[u8] = b".lock";

/// Even for the files that one process has removed. The next number has the temporary files of that process.
pub type RemovalId = u64;

pub fn is_temporary(id: RemovalId) -> bool {
    id % 2 == 1
}

fn is_directory_open(removal: Removal) -> bool {
    matches!(removal.cause, RemovalCause::Process(remover) if remover.is_directory_open)
}

/// Returns whether the process that has removed `file` was listing its directory.
pub fn is_walked(file: &RemovedFile) -> bool {
    is_directory_open(file.removal)
}

pub struct Removals<'a> {
    tree: &'a TrashTree,
    /// For each time of a removal without a process, the last time before a gap.
    sequence_ends: BTreeMap<Duration, Duration>,
    /// For each file. A file that a rename has replaced belongs to no removal.
    pub ids: Vec<Option<RemovalId>>,
    /// For each file, whether its process has removed it before it began the walk that took the directory.
    pub precedes_walk: Vec<bool>,
    /// The files that count as temporary, although their process may have removed them with the rest.
    doubtful_indexes: Vec<usize>,
}

impl<'a> Removals<'a> {
    pub fn new(tree: &'a TrashTree) -> Self {
        let recovered = tree.directories.iter().filter_map(|directory| directory.recovered_removal);
        let removals = tree.files.iter().map(|file| file.removal).chain(recovered);
        let unknown = removals.filter(|removal| removal.cause == RemovalCause::Unknown);
        let times = Vec::from_iter(BTreeSet::from_iter(unknown.map(|removal| removal.service_time)));
        let sequences = times.chunk_by(|earlier, later| *later - *earlier <= MAX_REMOVAL_GAP);
        let sequence_ends =
            sequences.flat_map(|times| times.iter().map(|&time| (time, times[times.len() - 1]))).collect();
        let mut removals = Self {
            tree,
            sequence_ends,
            ids: Vec::new(),
            precedes_walk: Vec::new(),
            doubtful_indexes: Vec::new(),
        };
        removals.ids = tree.files.iter().map(|file| removals.compute_id(file.removal)).collect();
        removals.precedes_walk = removals.find_files_before_walks();
        removals.separate_temporary_files();
        removals
    }

    fn compute_id(&self, removal: Removal) -> Option<RemovalId> {
        let number = match removal.cause {
            RemovalCause::Process(remover) => {
                (remover.process & !Remover::CLOSED_DATABASE_FLAG) % PROCESS_ID_COUNT
            }
            RemovalCause::Unknown => PROCESS_ID_COUNT + self.sequence_ends[&removal.service_time].as_secs(),
            RemovalCause::Rename => return None,
        };
        Some(2 * number)
    }

    /// Returns the removal that has last taken the directory of `file`, if that happened after the file's own.
    fn find_directory_removal(&self, file: &RemovedFile) -> Option<RemovalId> {
        let removal = match file.parent {
            Parent::Existing(index) => self.tree.directories[index].recovered_removal?,
            Parent::Removed(index) => self.tree.files[index].removal,
        };
        self.compute_id(removal).filter(|_| file.removal.service_time < removal.service_time)
    }

    pub fn have_same_remover(&self, first_index: usize, second_index: usize) -> bool {
        self.ids[first_index]
            .zip(self.ids[second_index])
            .is_some_and(|(first, second)| first / 2 == second / 2)
    }

    fn list_files(&self) -> impl Iterator<Item = (usize, &RemovedFile, RemovalId)> {
        let files = self.tree.files.iter().zip(&self.ids).enumerate();
        files.filter_map(|(index, (file, id))| Some((index, file, (*id)?)))
    }

    /// A process may both use temporary files and remove a tree. Its walk has a known start only if that took all the
    /// rest of the directory.
    fn find_files_before_walks(&self) -> Vec<bool> {
        let files = self
            .list_files()
            .filter(|&(_, file, id)| !file.is_directory() && self.find_directory_removal(file) == Some(id));
        let (walked, unwalked): (Vec<_>, Vec<_>) = files.partition(|(_, file, _)| is_walked(file));
        let mut start_times = HashMap::new();
        for (_, file, id) in walked {
            let time = start_times.entry((id, file.parent)).or_insert(Duration::MAX);
            *time = file.removal.service_time.min(*time);
        }
        for &(_, file, id) in &unwalked {
            if start_times.get(&(id, file.parent)).is_some_and(|&time| time <= file.removal.service_time) {
                start_times.remove(&(id, file.parent));
            }
        }
        let mut precedes_walk = vec![false; self.ids.len()];
        for (index, file, id) in unwalked {
            precedes_walk[index] = start_times.contains_key(&(id, file.parent));
        }
        precedes_walk
    }

    fn separate_temporary_files(&mut self) {
        let (mut ordinary_ids, mut name_times) = (HashSet::new(), HashMap::<_, Vec<_>>::new());
        for (_, file, id) in self.list_files() {
            name_times.entry((id, file.parent, file.get_name())).or_default().push(file.removal.service_time);
            let has_suffix = find_database_name(file).is_some() || file.get_name().0.ends_with(LOCK_SUFFIX);
            // The rest of a removal that was recovered in part can be any of its files.
            if !has_suffix || is_walked(file) || self.find_directory_removal(file) == Some(id) {
                ordinary_ids.insert(id);
            }
        }
        name_times.values_mut().for_each(|times| times.sort());
        let (mut temporary_indexes, mut doubtful_indexes) = (Vec::new(), Vec::new());
        for (index, file, id) in self.list_files() {
            let times = &name_times[&(id, file.parent, file.get_name())];
            let has_left_with_directory = self.find_directory_removal(file) == Some(id);
            // The files that showed where the walk began have returned.
            let is_walk_recovered = has_left_with_directory
                && matches!(file.parent, Parent::Existing(parent)
                    if self.tree.directories[parent].recovered_removal.is_some_and(is_directory_open));
            if !ordinary_ids.contains(&id) || self.precedes_walk[index] {
                temporary_indexes.push(index);
            } else if !file.is_directory() && !is_walked(file) && (times.len() > 1 || is_walk_recovered) {
                let is_doubtful = has_left_with_directory && times.last() == Some(&file.removal.service_time);
                // A doubtful journal is reported by itself, and need not hold back the tree.
                if !is_doubtful || find_database_name(file).is_none() {
                    temporary_indexes.push(index);
                    doubtful_indexes.extend(is_doubtful.then_some(index));
                }
            }
        }
        temporary_indexes.into_iter().for_each(|index| self.ids[index] = self.ids[index].map(|id| id + 1));
        self.doubtful_indexes = doubtful_indexes;
    }

    /// Returns the removals that the user means among the files for which `is_eligible` holds, or `None` if that is
    /// ambiguous. The first `path_length` files lead to the argument.
    pub fn select_default(
        &self,
        path_length: usize,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Option<BTreeSet<RemovalId>> {
        // Such a file was gone when another removal took a directory above it.
        let mut is_earlier = vec![false; self.ids.len()];
        for (index, file) in self.tree.files.iter().enumerate().skip(path_length) {
            is_earlier[index] =
                self.find_directory_removal(file).is_some_and(|id| Some(id) != self.ids[index])
                    || matches!(file.parent, Parent::Removed(parent) if is_earlier[parent]);
        }
        let files =
            self.tree.files.iter().zip(&self.ids).enumerate().filter(|(index, _)| is_eligible(*index));
        let files = files.filter_map(|(index, (file, id))| {
            Some((file, id.filter(|&id| !is_temporary(id))?, is_earlier[index]))
        });
        let kept_times = files.clone().filter(|(file, ..)| file.get_entry().is_some());
        let last_time = kept_times.map(|(file, ..)| file.removal.service_time).max();
        // Lost files are remembered for longer than the retention, so only the newest can be meant.
        let files = files.filter(|(file, ..)| match &file.content {
            Content::Kept(_) => true,
            Content::Lost(lost) => {
                lost.reason == LossReason::Space && Some(file.removal.service_time) > last_time
            }
        });
        let mut ids =
            BTreeSet::from_iter(files.clone().filter_map(|(_, id, is_earlier)| (!is_earlier).then_some(id)));
        if ids.len() > 1 {
            return None;
        }
        // After `rm DIR/*; rmdir DIR`, the last removal has taken no file.
        let has_files = self.tree.files.iter().zip(&self.ids).any(|(file, id)| {
            let is_resumed =
                matches!(file.parent, Parent::Existing(_)) && self.find_directory_removal(file) == *id;
            id.is_some_and(|id| ids.contains(&id)) && (!file.is_directory() || is_resumed)
        });
        if !ids.is_empty() && !has_files {
            let earlier =
                files.filter(|(file, ..)| !file.is_directory() && matches!(file.parent, Parent::Removed(_)));
            ids.extend(earlier.map(|(_, id, _)| id));
        }
        let is_doubtful =
            |&index: &usize| is_eligible(index) && self.ids[index].is_some_and(|id| ids.contains(&(id - 1)));
        (ids.len() <= 2 && !self.doubtful_indexes.iter().any(is_doubtful)).then_some(ids)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use stripefs_layout::FileId;
    use stripefs_protocol::metadata::{FileKind, TrashEntry};

    use super::*;
    use crate::commands::trash::tree::Directory;

    /// Each file is `NAME PROCESS SECOND`. A name with a slash at its end is a directory, which the later files are in.
    /// Process 0 is unknown, and a negative one has had the directory open.
    fn select_names(files: &[&str]) -> Option<Vec<String>> {
        let root = Directory::new(&std::ffi::OsString::from(".").into());
        let (mut tree, mut parent) =
            (TrashTree { directories: vec![root], files: Vec::new() }, Parent::Existing(0));
        for (index, line) in files.iter().enumerate() {
            let [name, process, second] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
            let (process, service_time) =
                (process.parse::<i64>().unwrap(), Duration::from_secs(second.parse().unwrap()));
            let remover = Remover { process: process.unsigned_abs(), is_directory_open: process < 0 };
            let cause = if process == 0 { RemovalCause::Unknown } else { RemovalCause::Process(remover) };
            let entry = TrashEntry {
                name: name.as_bytes().into(),
                file: FileId(index as u64),
                kind: if name.ends_with('/') { FileKind::Directory } else { FileKind::Regular },
                uid: 0,
                size: 0,
                removal_time: Default::default(),
                service_time,
                is_name_in_use: false,
            };
            let (removal, content) = (Removal { cause, service_time }, Content::Kept(entry));
            tree.files.push(RemovedFile {
                parent,
                removal,
                content,
                max_file_id: None,
                data_change_time: None,
                age: Duration::ZERO,
                listing_time: Instant::now(),
            });
            parent = if name.ends_with('/') { Parent::Removed(index) } else { parent };
        }
        let removals = Removals::new(&tree);
        let ids = removals.select_default(0, |_| true)?;
        let selected =
            files.iter().zip(&removals.ids).filter(|(_, id)| id.is_some_and(|id| ids.contains(&id)));
        Some(selected.map(|(line, _)| line.split(' ').next().unwrap().to_owned()).collect())
    }

    #[test]
    fn a_removed_directory_has_only_the_files_of_its_own_removal() {
        for earlier_file in ["flag 2 9", "flag 1 8", "flag 0 8"] {
            assert_eq!(select_names(&["run/ 1 10", "db -1 9", earlier_file]).unwrap(), ["run/", "db"]);
        }
        assert_eq!(select_names(&["run/ 1 10", "db -1 9", "old/ 2 5", "file -2 4"]).unwrap(), ["run/", "db"]);
        assert_eq!(select_names(&["run/ 0 10", "db 0 9", "flag 0 5"]).unwrap(), ["run/", "db"]);
    }

    #[test]
    fn temporary_files_are_never_the_default() {
        assert!(select_names(&["db-journal 1 9"]).unwrap().is_empty());
        assert_eq!(select_names(&["result 1 9", "flag 1 8", "flag 1 7"]).unwrap(), ["result"]);
    }

    #[test]
    fn a_listing_that_ends_before_the_last_file_splits_no_removal() {
        let names = select_names(&["run/ 1 10", "third 1 9", "second -1 8", "first 1 7"]);
        assert_eq!(names.unwrap(), ["run/", "third", "second", "first"]);
    }

    #[test]
    fn a_file_that_may_be_temporary_or_part_of_the_tree_is_ambiguous() {
        for process in [0, 1] {
            let lines = [("run/", 10), ("output", 9), ("output", 8)]
                .map(|(name, second)| format!("{name} {process} {second}"));
            assert_eq!(select_names(&lines.each_ref().map(String::as_str)), None, "{lines:?}");
        }
    }

    #[test]
    fn two_removals_are_ambiguous_unless_one_has_only_directories() {
        assert_eq!(select_names(&["first 1 9", "second 2 9"]), None);
        assert_eq!(select_names(&["run/ 3 10", "first 1 9", "second 2 9"]), None);
        assert_eq!(
            select_names(&["run/ 3 10", "first 1 9", "second 1 9"]).unwrap(),
            ["run/", "first", "second"]
        );
    }
}
