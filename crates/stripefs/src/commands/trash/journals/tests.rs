//! Random histories of one database and its journal, whose true owners the model knows.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{FileKind, Removal, RemovalCause, Remover, TrashEntry};

use super::*;
use crate::commands::trash::tree::{Content, Directory, Parent};

const DATABASE_NAME: &str = "db";

#[derive(Default)]
struct Model {
    max_file_id: u64,
    database: Option<FileId>,
    journal: Option<FileId>,
    database_change_time: Timestamp,
    /// The earliest removal first.
    removed_files: Vec<RemovedFile>,
    /// The journal that each removed database needs.
    required_journals: HashMap<FileId, FileId>,
}

impl Model {
    fn allocate_file(&mut self) -> FileId {
        self.max_file_id += 1;
        FileId(self.max_file_id)
    }

    /// Each removal takes a second, and the other steps happen between those.
    fn get_time(&self, nanoseconds: u32) -> Timestamp {
        Timestamp { seconds: self.removed_files.len() as i64, nanoseconds }
    }

    fn record_removal(&mut self, file: FileId, name: &str, cause: RemovalCause) {
        let service_time = Duration::from_secs(self.removed_files.len() as u64);
        let entry = TrashEntry {
            name: name.as_bytes().into(),
            file,
            kind: FileKind::Regular,
            uid: 0,
            size: 1,
            removal_time: self.get_time(1),
            service_time,
            is_name_in_use: false,
        };
        self.removed_files.push(RemovedFile {
            parent: Parent::Existing(0),
            removal: Removal { cause, service_time },
            content: Content::Kept(entry),
            max_file_id: Some(FileId(self.max_file_id)),
            data_change_time: Some(self.database_change_time),
            age: Duration::ZERO,
            listing_time: Instant::now(),
        });
    }

    fn remove_database(&mut self, cause: RemovalCause) {
        if let Some(database) = self.database.take() {
            self.required_journals.extend(self.journal.map(|journal| (database, journal)));
            self.record_removal(database, DATABASE_NAME, cause);
        }
    }

    fn remove_journal(&mut self, name: &str, cause: RemovalCause) -> Option<FileId> {
        let journal = self.journal.take()?;
        self.record_removal(journal, name, cause);
        Some(journal)
    }

    fn run_step(&mut self, generator: &mut StdRng, journal_name: &str, is_finalized: bool) {
        let (process, is_directory_open) = (generator.random_range(0..3), generator.random());
        let build_cause = |flag: u64| match is_finalized && process > 0 {
            true => RemovalCause::Process(Remover { process: process | flag, is_directory_open }),
            false => RemovalCause::Unknown,
        };
        // A process can also remove the files of a database that it has open.
        let cause = build_cause(0);
        let journal_cause =
            build_cause(if generator.random_bool(0.8) { Remover::CLOSED_DATABASE_FLAG } else { 0 });
        match (generator.random_range(0..10), self.database) {
            (0..3, None) => {
                // SQLite removes a journal that it finds beside an empty database.
                self.database = Some(self.allocate_file());
                self.remove_journal(journal_name, cause);
            }
            (0..3, Some(_)) if self.journal.is_none() => self.journal = Some(self.allocate_file()),
            // A commit or the last close, also of a database that has lost its name.
            (0..4, _) => {
                let journal = self.remove_journal(journal_name, cause);
                self.required_journals.retain(|_, required| Some(*required) != journal);
            }
            // A rename to another directory.
            (4, _) => self.database = None,
            (5, _) => self.remove_database(cause),
            (6, _) => {
                self.remove_database(cause);
                self.remove_journal(journal_name, journal_cause);
            }
            // The journal is discarded, and the database overwritten with a backup.
            (9, Some(_)) => {
                let journal = self.remove_journal(journal_name, journal_cause);
                self.required_journals.retain(|_, required| Some(*required) != journal);
                self.database_change_time = self.get_time(0);
            }
            (step, database) => {
                let journal = self.remove_journal(journal_name, journal_cause);
                // Each `rm` of `find -exec` is another process.
                let other = Remover { process: 3, is_directory_open: false };
                self.remove_database(if step == 8 && journal_cause != cause {
                    RemovalCause::Process(other)
                } else {
                    cause
                });
                self.required_journals.extend(database.zip(journal));
            }
        }
    }

    /// Returns the trash as the leader lists it.
    fn build_tree(&mut self, is_finalized: bool) -> TrashTree {
        let mut files = Vec::from_iter(self.removed_files.drain(..).rev());
        for file in &mut files {
            let is_journal = find_database_name(file).is_some();
            file.max_file_id = file.max_file_id.filter(|_| is_finalized);
            if let Content::Kept(entry) = &mut file.content {
                entry.is_name_in_use =
                    if is_journal { self.journal.is_some() } else { self.database.is_some() };
            }
        }
        TrashTree { directories: vec![Directory::new(&std::ffi::OsString::from(".").into())], files }
    }
}

/// The selection is random too, since the options and a partial recovery can give any.
#[test]
fn a_journal_returns_only_with_its_database_and_a_required_one_is_never_omitted_silently() {
    let (mut paired_count, mut doubtful_count) = (0, 0);
    for seed in 0..60_000 {
        let (generator, mut model) = (&mut StdRng::seed_from_u64(seed), Model::default());
        let (journal_name, is_finalized) = (["db-journal", "db-wal"][seed as usize % 2], seed % 5 > 0);
        (0..generator.random_range(1..16))
            .for_each(|_| model.run_step(generator, journal_name, is_finalized));
        let tree = model.build_tree(is_finalized);
        let get_file = |index: usize| tree.files[index].get_entry().unwrap().file;
        let mut is_selected = Vec::from_iter(tree.files.iter().map(|_| generator.random()));
        let verdicts = select_journals(&tree, &Removals::new(&tree), &mut is_selected, 0);

        let mut selected_indexes = (0..tree.files.len()).filter(|&index| is_selected[index]);
        let is_journal = |index: &usize| find_database_name(&tree.files[*index]).is_some();
        assert!(selected_indexes.clone().filter(is_journal).eq(verdicts.keys().copied()), "seed {seed}");
        let database = selected_indexes.find(|index| !is_journal(index)).filter(|_| model.database.is_none());
        let required_journal =
            database.and_then(|index| model.required_journals.get(&get_file(index)).copied());
        let verdict = verdicts.iter().next().map(|(&index, &verdict)| (get_file(index), verdict));
        if let Some((journal, JournalVerdict::Paired(index))) = verdict {
            assert!(Some(index) == database && required_journal == Some(journal), "seed {seed}");
            paired_count += 1;
        } else if required_journal.is_some() && model.journal.is_none() {
            assert_eq!(verdict.map(|(_, verdict)| verdict), Some(JournalVerdict::Doubtful), "seed {seed}");
            doubtful_count += 1;
        }
    }
    assert!(paired_count > 500 && doubtful_count > 500, "{paired_count} paired, {doubtful_count} doubtful");
}
