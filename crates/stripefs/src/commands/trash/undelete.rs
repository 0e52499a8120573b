//! `stripefs undelete`.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use clap::builder::{OsStringValueParser, TypedValueParser};
use futures::{StreamExt, stream};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{CONCURRENT_PATH_COUNT, FailureCounter, FileAccess, Location};
use stripefs_protocol::compute_checksum;
use stripefs_protocol::metadata::{
    FileKind, JOURNAL_SUFFIXES, LossReason, MAX_NAME_LENGTH, MAX_TRASH_BATCH_SIZE, Name, TrashQuery,
    strip_journal_suffix,
};
use stripefs_terminal::output::{format_table, print_diagnostic, print_line};

use super::format_age;
use super::journals::{JournalVerdict, find_database_name, select_journals};
use super::removals::{RemovalId, Removals, is_temporary};
use super::tree::{
    Content, Directory, DirectoryHandle, Parent, RemovedFile, TrashTree, join_name, list_files, split_name,
};
use crate::commands::inspection::find::parse_age;

/// The most removals that a successful run lists.
const MAX_MENTIONED_COUNT: usize = 5;

/// Recover removed files and trees from the trash; it never replaces a file
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs undelete /mnt/scratch/climate/run7
  stripefs undelete --within 10m /mnt/scratch/climate
  stripefs undelete --removal 81720346 /mnt/scratch/climate
  stripefs undelete --id 4711 --as namelist.old /mnt/scratch/climate/namelist")]
pub struct UndeleteArguments {
    /// Recover only what was removed within this time, with a suffix s, m, h or d
    #[arg(long, value_name = "AGE", value_parser = parse_age_with_suffix)]
    within: Option<i64>,
    /// The file with this ID in `trash list` [default: the last one that had the name]
    #[arg(long)]
    id: Option<u64>,
    /// Another name for it in the same directory
    #[arg(long = "as", value_name = "NAME", value_parser = OsStringValueParser::new().try_map(parse_name))]
    new_name: Option<Name>,
    /// Below a directory, recover these of the removals that `undelete` has listed [default: the one that has removed the
    /// directory, or the only one]
    #[arg(long = "removal", value_name = "ID", value_delimiter = ',')]
    removals: Vec<RemovalId>,
    /// Below a directory, give each missing name its last file, also the lock files that programs have removed
    #[arg(long, conflicts_with = "removals")]
    all: bool,
    /// The former path, under a mount or as stripefs:/PATH. For an existing directory, what was removed below it
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<Location>,
}

fn parse_age_with_suffix(text: &str) -> Result<i64> {
    ensure!(!text.ends_with(|last: char| last.is_ascii_digit()), "the age needs a suffix s, m, h or d");
    parse_age(text)
}

fn parse_name(text: OsString) -> Result<Name> {
    let name = text.as_bytes();
    ensure!(
        !matches!(name, b"" | b"." | b"..") && !name.contains(&b'/'),
        "expected one file name, without a directory"
    );
    Ok(name.into())
}

fn describe_loss(reason: LossReason) -> &'static str {
    match reason {
        LossReason::OtherLink => "it was a hard link of a file that had another name",
        LossReason::Expired => "its retention has ended",
        LossReason::Space => "the trash has lacked the space for it",
    }
}

/// Returns a table of the last `max_count` of the removals that have one of the files at `indexes`.
fn format_removals(
    tree: &TrashTree,
    removals: &Removals,
    indexes: impl Iterator<Item = usize>,
    max_count: usize,
) -> Option<String> {
    let mut groups = BTreeMap::<_, Vec<usize>>::new();
    for index in indexes {
        removals.ids[index].into_iter().for_each(|id| groups.entry(id).or_default().push(index));
    }
    let mut rows = Vec::from_iter(groups.iter().filter_map(|(id, indexes)| {
        let last_index = *indexes.iter().max_by_key(|&&index| tree.files[index].removal.service_time)?;
        Some((id, indexes.len(), last_index))
    }));
    rows.sort_by_key(|&(.., index)| Reverse(tree.files[index].removal.service_time));
    let format_row = |&(id, count, index): &(&RemovalId, usize, usize)| {
        [
            id.to_string(),
            format_age(tree.files[index].age),
            count.to_string(),
            tree.build_path(index).format_argument(),
        ]
    };
    let table =
        format_table(["REMOVAL", "AGE", "FILES", "LAST PATH"], rows.iter().take(max_count).map(format_row));
    let further_count = rows.len().saturating_sub(max_count);
    let suffix =
        if further_count > 0 { format!("\nand {further_count} earlier removals") } else { String::new() };
    (!rows.is_empty()).then(|| format!("{table}{suffix}"))
}

/// The indexes and new names of files that return together or not at all.
type FileGroup = Vec<(usize, Name)>;

struct Selection {
    is_selected: Vec<bool>,
    journal_verdicts: HashMap<usize, JournalVerdict>,
    /// A table of the removals that stay in the trash.
    other_removals: Option<String>,
}

/// One run of `undelete`.
struct Recovery<'a> {
    arguments: &'a UndeleteArguments,
    access: FileAccess,
    start_time: Instant,
    recovered_count: Cell<usize>,
    /// The directories and names of the journals that have returned with an argument, since `db*` names those too.
    recovered_journals: RefCell<HashSet<(PathBuf, Name)>>,
}

impl Recovery<'_> {
    /// `--within` counts from the command's start, however long a tree takes. It includes each file that `trash list`
    /// showed with that age.
    fn is_recent(&self, file: &RemovedFile) -> bool {
        let age = file.age.saturating_sub(file.listing_time - self.start_time);
        self.arguments.within.is_none_or(|seconds| age.as_secs() <= seconds.unsigned_abs())
    }

    /// Returns the files called `name` that were removed from the last file of `tree`, or else from its directory.
    async fn list_named_files(&self, tree: &TrashTree, name: &Name) -> Result<Vec<RemovedFile>> {
        let query = TrashQuery {
            removed_directory: tree.files.last().and_then(RemovedFile::get_entry).map(|entry| entry.file),
            name_checksum: Some(compute_checksum(&name.0)),
            after: None,
        };
        let parent = tree.files.len().checked_sub(1).map_or(Parent::Existing(0), Parent::Removed);
        let (mut files, _) = list_files(&self.access, &tree.directories[0].handle, parent, query).await?;
        files.retain(|file| file.get_name() == name);
        Ok(files)
    }

    /// After `rm -r DIR; mkdir DIR`, the directory at `location` has none of its predecessor's trash.
    async fn report_replaced_file(&self, location: &Location) {
        let Some((directory, name)) = split_name(location) else { return };
        let tree = TrashTree { directories: vec![Directory::new(&directory)], files: Vec::new() };
        // The parent may be unreadable, or outside the mount.
        let files = self.list_named_files(&tree, &name).await.unwrap_or_default();
        if files.iter().any(|file| file.get_entry().is_some() && self.is_recent(file)) {
            print_diagnostic(format_args!(
                "stripefs: {}: the trash has an earlier file or tree of this name; pass --as NAME to recover it",
                location.format_argument()
            ));
        }
    }

    /// Returns the removed ancestors of `location`, the file that had this path, and the number of those. The journals
    /// of that name follow them, with the other files that had it.
    async fn find_removed_path(&self, location: &Location) -> Result<(TrashTree, usize)> {
        let (mut directory, mut names) = (location.clone(), Vec::new());
        while names.is_empty() || !self.access.is_directory(&directory).await? {
            let (parent, name) = split_name(&directory).context("the path has no file name")?;
            names.push(name);
            directory = parent;
        }
        let mut tree = TrashTree { directories: vec![Directory::new(&directory)], files: Vec::new() };
        let mut journals = Vec::new();
        while let Some(name) = names.pop() {
            let is_selected = |file: &RemovedFile| match self.arguments.id {
                _ if !self.is_recent(file) => false,
                _ if !names.is_empty() => file.is_directory(),
                Some(id) => file.get_entry().is_some_and(|entry| entry.file.0 == id),
                None => true,
            };
            let mut namesakes = self.list_named_files(&tree, &name).await?;
            let Some(index) = namesakes.iter().position(is_selected) else {
                bail!("the trash has no such file of yours with the name {name:?}")
            };
            let file = namesakes.remove(index);
            let is_renamed = names.is_empty() && self.arguments.new_name.is_some();
            match &file.content {
                Content::Kept(entry) => {
                    ensure!(is_renamed || !entry.is_name_in_use, "another file has this name; pass --as NAME")
                }
                Content::Lost(lost) => bail!(
                    "the last file with this name cannot return, because {}; `trash list` shows any earlier ones for --id",
                    describe_loss(lost.reason)
                ),
            }
            for suffix in JOURNAL_SUFFIXES.into_iter().filter(|_| !file.is_directory()) {
                journals
                    .extend(self.list_named_files(&tree, &[&name.0[..], suffix].concat()[..].into()).await?);
            }
            if !journals.is_empty() {
                journals.extend(namesakes);
            }
            tree.files.push(file);
        }
        let path_length = tree.files.len();
        tree.files.extend(journals.into_iter().filter(|file| !file.is_directory()));
        Ok((tree, path_length))
    }

    /// The first `path_length` files lead to the argument.
    fn select_files(&self, tree: &TrashTree, path_length: usize) -> Result<Selection> {
        let (removals, file_count) = (Removals::new(tree), tree.files.len());
        let is_tree = path_length == 0 || tree.files[path_length - 1].is_directory();
        let argument_indexes = path_length.saturating_sub(1)..if is_tree { file_count } else { path_length };
        let is_recent =
            |index: usize| argument_indexes.contains(&index) && self.is_recent(&tree.files[index]);
        let mut is_blocked = vec![false; file_count];
        for (index, file) in tree.files.iter().enumerate().skip(path_length) {
            is_blocked[index] = file.get_entry().is_some_and(|entry| entry.is_name_in_use)
                || matches!(file.parent, Parent::Removed(parent) if is_blocked[parent]);
        }
        let is_eligible = |index| is_recent(index) && !is_blocked[index];
        let is_recoverable = |&index: &usize| is_eligible(index) && tree.files[index].get_entry().is_some();
        let refuse_selection = |reason: &str| match format_removals(
            tree,
            &removals,
            (0..file_count).filter(is_recoverable),
            usize::MAX,
        ) {
            Some(table) => Err(anyhow!(
                "{reason}, so nothing was recovered; pass --removal ID, --within AGE or --all\n{table}"
            )),
            None => Ok(()),
        };
        let mut ids = BTreeSet::from_iter(self.arguments.removals.iter().copied());
        if let Some(id) = ids.iter().find(|&&id| !removals.ids.contains(&Some(id))) {
            refuse_selection(&format!("this tree has no removal {id}"))?;
            bail!("this tree has no removal {id}");
        } else if ids.is_empty() && !self.arguments.all {
            match removals.select_default(path_length, is_eligible) {
                Some(default_ids) if !default_ids.is_empty() || path_length > 0 => ids = default_ids,
                Some(_) => refuse_selection("this tree has only earlier removals and temporary files")?,
                None => refuse_selection("several removals have taken files from this tree")?,
            }
        }
        let is_requested = |index: usize| match &tree.files[index].content {
            _ if !self.arguments.all => removals.ids[index].is_some_and(|id| ids.contains(&id)),
            _ if find_database_name(&tree.files[index]).is_some()
                && removals.ids[index].is_some_and(is_temporary) =>
            {
                false
            }
            Content::Kept(_) => !is_blocked[index],
            Content::Lost(lost) => lost.reason != LossReason::OtherLink && !is_blocked[index],
        };
        let mut is_selected = Vec::from_iter(
            (0..file_count).map(|index| index < path_length || (is_recent(index) && is_requested(index))),
        );
        for index in (0..file_count).rev() {
            if let (true, Parent::Removed(parent)) = (is_selected[index], tree.files[index].parent) {
                is_selected[parent] = true;
            }
        }
        let journal_verdicts = select_journals(tree, &removals, &mut is_selected, path_length);
        let other_indexes = (0..file_count).filter(is_recoverable).filter(|&index| !is_selected[index]);
        let other_removals = format_removals(tree, &removals, other_indexes, MAX_MENTIONED_COUNT);
        Ok(Selection { is_selected, journal_verdicts, other_removals })
    }

    /// Recovers `groups`, which were removed from `directory`. Returns the result of each.
    async fn undelete_files(
        &self,
        tree: &TrashTree,
        directory: &DirectoryHandle,
        groups: &[FileGroup],
    ) -> Vec<Result<()>> {
        let undelete_batch = async |batch: &[FileGroup]| {
            let files = batch.iter().flatten();
            let entries = Vec::from_iter(
                files.filter_map(|(index, name)| Some((tree.files[*index].get_entry()?.file, name.clone()))),
            );
            let entry_count = entries.len();
            self.access.undelete_files(&directory.location, entries).await?;
            self.recovered_count.update(|count| count + entry_count);
            Ok(())
        };
        let mut results = Vec::new();
        let max_group_size = groups.iter().map(Vec::len).max().unwrap_or(1);
        for batch in groups.chunks(MAX_TRASH_BATCH_SIZE / max_group_size) {
            match undelete_batch(batch).await {
                Ok(()) => results.extend(batch.iter().map(|_| Ok(()))),
                Err(error) if batch.len() == 1 => results.push(Err(error)),
                // One refusal fails the whole batch.
                Err(_) => {
                    for group in batch {
                        results.push(undelete_batch(std::slice::from_ref(group)).await);
                    }
                }
            }
        }
        results
    }

    /// Fails if `name` would make `file` the database of a later journal in `directory`, or the journal of a later database.
    async fn check_neighbors(
        &self,
        directory: &DirectoryHandle,
        file: &RemovedFile,
        name: &Name,
    ) -> Result<()> {
        if file.get_entry().is_none_or(|entry| entry.kind != FileKind::Regular) {
            return Ok(());
        }
        let database = strip_journal_suffix(&name.0);
        let neighbors = match database {
            Some(database) => vec![database.to_vec()],
            None => Vec::from(JOURNAL_SUFFIXES.map(|suffix| [&name.0[..], suffix].concat())),
        };
        for neighbor in
            neighbors.iter().filter(|name| name.len() <= MAX_NAME_LENGTH).map(|name| Name::from(&name[..]))
        {
            let Some(id) = self.access.find_file_id(&join_name(&directory.location, &neighbor)).await? else {
                continue;
            };
            // Without a record, only the user can tell that a journal belongs to the database.
            ensure!(
                file.max_file_id.map_or(database.is_some(), |max_id| id <= max_id),
                "not recovered, because {neighbor:?} may belong to another database, and SQLite would combine the two; pass --as NAME"
            );
        }
        Ok(())
    }

    /// Gives each name its last selected file, and reports those that cannot return.
    async fn recover_files(&self, tree: &TrashTree, selection: &Selection, path_length: usize) -> Result<()> {
        let (mut failures, mut children) = (FailureCounter::default(), HashMap::<_, Vec<FileGroup>>::new());
        let (mut names, mut is_omitted) = (HashSet::new(), vec![false; tree.files.len()]);
        let mut journals = HashMap::<_, Vec<_>>::new();
        for (&index, &verdict) in &selection.journal_verdicts {
            if let JournalVerdict::Paired(database) = verdict {
                journals.entry(database).or_default().push(index);
            }
        }
        for (index, file) in tree.files.iter().enumerate().filter(|(index, _)| selection.is_selected[*index])
        {
            let new_name = self.arguments.new_name.as_ref().filter(|_| index + 1 == path_length);
            let verdict = selection.journal_verdicts.get(&index);
            let print_notice = |reason: &str| {
                print_diagnostic(format_args!(
                    "stripefs: {}: {reason}",
                    tree.build_path(index).format_argument()
                ))
            };
            is_omitted[index] = true;
            if matches!(file.parent, Parent::Removed(parent) if is_omitted[parent])
                || !names.insert((file.parent, file.get_name()))
            {
                continue;
            }
            match &file.content {
                Content::Kept(_) if matches!(verdict, Some(JournalVerdict::Paired(_))) => {}
                Content::Kept(entry) if verdict.is_some() => {
                    let mut options = format!("--id {}", entry.file.0);
                    if let Some((new_name, database)) =
                        self.arguments.new_name.as_ref().zip(find_database_name(file))
                        && !tree.files[path_length - 1].is_directory()
                    {
                        let name =
                            Name::from(&[&new_name.0[..], &entry.name.0[database.len()..]].concat()[..]);
                        options += &format!(" --as {name:?}");
                    }
                    let error = anyhow!(
                        "not recovered, because a journal that is stale or of another database damages a database; if this \
                         one was in use at the removal, pass its path with {options} before you open the database"
                    );
                    failures.record_result(&tree.build_path(index), Err(error))?
                }
                Content::Kept(entry) if entry.is_name_in_use && new_name.is_none() => {
                    print_notice("not recovered, because another file has this name; pass it with --as NAME")
                }
                Content::Kept(entry) => {
                    is_omitted[index] = false;
                    let name = new_name.unwrap_or(&entry.name);
                    let members = std::iter::once(index).chain(journals.remove(&index).unwrap_or_default());
                    let group = members.map(|index| {
                        let suffix = &tree.files[index].get_name().0[entry.name.0.len()..];
                        (index, [&name.0[..], suffix].concat()[..].into())
                    });
                    children.entry(file.parent).or_default().push(group.collect());
                }
                Content::Lost(lost) => {
                    let mut reason = format!("not recovered, because {}", describe_loss(lost.reason));
                    if lost.further_count > 0 {
                        reason += &format!(
                            "; {} further files of its directory cannot return either",
                            lost.further_count
                        );
                    }
                    match lost.reason {
                        LossReason::OtherLink => print_notice(&reason),
                        _ => failures.record_result(&tree.build_path(index), Err(anyhow!(reason)))?,
                    }
                }
            }
        }
        let directories = tree.directories.iter().enumerate();
        for (index, directory) in directories.clone() {
            let groups = children.remove(&Parent::Existing(index)).unwrap_or_default();
            let check_group = async |group: FileGroup| {
                (self.check_neighbors(&directory.handle, &tree.files[group[0].0], &group[0].1).await, group)
            };
            let mut checks = stream::iter(groups).map(check_group).buffered(CONCURRENT_PATH_COUNT);
            while let Some((result, group)) = checks.next().await {
                match result {
                    Ok(()) => children.entry(Parent::Existing(index)).or_default().push(group),
                    error => failures.record_result(&tree.build_path(group[0].0), error)?,
                }
            }
        }
        let mut level = Vec::from_iter(
            directories.map(|(index, directory)| (Parent::Existing(index), directory.handle.clone())),
        );
        while !level.is_empty() {
            let recover_directory = async |(parent, handle): (Parent, DirectoryHandle)| {
                let files = children.get(&parent).map_or(&[][..], Vec::as_slice);
                (self.undelete_files(tree, &handle, files).await, files, handle)
            };
            let mut recoveries = stream::iter(std::mem::take(&mut level))
                .map(recover_directory)
                .buffered(CONCURRENT_PATH_COUNT);
            while let Some((results, files, handle)) = recoveries.next().await {
                for (result, group) in results.into_iter().zip(files) {
                    let (index, ref name) = group[0];
                    let result = match &group[1..] {
                        [] => result,
                        _ => result.context("cannot recover this database together with its journals"),
                    };
                    let has_children = children.contains_key(&Parent::Removed(index));
                    match result.and_then(|()| has_children.then(|| handle.open_child(name)).transpose()) {
                        Ok(child) => level.extend(child.map(|child| (Parent::Removed(index), child))),
                        Err(error) => failures.record_result(&tree.build_path(index), Err(error))?,
                    }
                }
            }
        }
        failures.get_result()
    }

    async fn recover_path(&self, location: &Location) -> Result<()> {
        let split_argument = split_name(location).map(|(directory, name)| (directory.get_argument(), name));
        if split_argument.as_ref().is_some_and(|argument| self.recovered_journals.borrow().contains(argument))
        {
            return Ok(());
        }
        let names_file = self.arguments.id.is_some() || self.arguments.new_name.is_some();
        let (tree, path_length, listing_result) = if !names_file
            && self.access.is_directory(location).await?
            && !self.access.is_symbolic_link(location).await?
        {
            self.report_replaced_file(location).await;
            let (tree, result) = TrashTree::load_tree(&self.access, location).await;
            (tree, 0, result)
        } else {
            let (mut tree, path_length) = self.find_removed_path(location).await?;
            tree.load_descendants(&self.access, path_length - 1).await?;
            (tree, path_length, Ok(()))
        };
        let selection = self.select_files(&tree, path_length)?;
        let result = self.recover_files(&tree, &selection, path_length).await;
        if let (Ok(()), Some((directory, _))) = (&result, split_argument) {
            let journals = selection.journal_verdicts.iter().filter(|(_, verdict)| matches!(verdict, JournalVerdict::Paired(database) if database + 1 == path_length));
            self.recovered_journals.borrow_mut().extend(
                journals.map(|(&index, _)| (directory.clone(), tree.files[index].get_name().clone())),
            );
        }
        if let Some(table) = selection.other_removals {
            print_diagnostic(format_args!(
                "stripefs: {}: other removals stay in the trash; --removal ID recovers one\n{table}",
                location.format_argument()
            ));
        }
        result.and(listing_result)
    }
}

impl UndeleteArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        ensure!(
            self.paths.len() == 1 || (self.id.is_none() && self.new_name.is_none()),
            "--id and --as need one PATH"
        );
        let recovery = Recovery {
            arguments: &self,
            access: FileAccess::new(selector, &self.paths),
            start_time: Instant::now(),
            recovered_count: Default::default(),
            recovered_journals: Default::default(),
        };
        let mut failures = FailureCounter::default();
        for location in &self.paths {
            failures.record_result(location, recovery.recover_path(location).await)?;
        }
        print_line(format!("files recovered: {}", recovery.recovered_count.get()))?;
        failures.get_result()
    }
}
