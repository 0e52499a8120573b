//! `stripefs trash` and `stripefs undelete`.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::{StreamExt, stream};
use serde_json::json;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{CONCURRENT_PATH_COUNT, FailureCounter, FileAccess, Location};
use stripefs_layout::FileId;
use stripefs_protocol::compute_checksum;
use stripefs_protocol::metadata::{FileKind, MAX_TRASH_BATCH_SIZE, Name, TrashEntry, TrashQuery};
use stripefs_terminal::output::{
    escape_control_characters, escape_path, format_table, print_diagnostic, print_line,
};
use stripefs_terminal::size::format_size;

use super::inspection::find::parse_age;

#[derive(Subcommand)]
pub enum TrashCommand {
    /// List the files that were removed from DIR, and that you own or have removed
    #[command(after_help = "Examples:
  stripefs trash list /mnt/scratch/climate
  stripefs trash list --recursive --json /mnt/scratch/climate")]
    List {
        /// Also list what was removed from the directories below DIR, including the removed ones
        #[arg(short, long)]
        recursive: bool,
        /// Print one line of JSON for each file
        #[arg(long)]
        json: bool,
        /// A path under a mount, or stripefs:/PATH
        #[arg(value_name = "DIR", default_value = ".")]
        directory: Location,
    },
    /// Delete for good your files that were removed from the tree at DIR; root deletes those of all users
    #[command(after_help = "Examples:
  stripefs trash empty /mnt/scratch/climate")]
    Empty {
        /// A path under a mount, or stripefs:/PATH
        #[arg(value_name = "DIR", default_value = ".")]
        directory: Location,
    },
}

/// Recover removed files and trees from the trash; it never replaces a file
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs undelete /mnt/scratch/climate/run7
  stripefs undelete --within 10m /mnt/scratch/climate
  stripefs undelete --id 4711 --as namelist.old /mnt/scratch/climate/namelist")]
pub struct UndeleteArguments {
    /// Recover only what was removed within this time, with a suffix s, m, h or d
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    within: Option<i64>,
    /// The file with this ID in `trash list` [default: the last one that had the name]
    #[arg(long)]
    id: Option<u64>,
    /// Another name for it in the same directory
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<PathBuf>,
    /// The former path, under a mount or as stripefs:/PATH. For an existing directory, all that is missing below it
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<Location>,
}

/// A listed file. Its age comes from the leader's service time, which no step of a wall clock changes.
struct RemovedFile {
    entry: TrashEntry,
    age: Duration,
    listing_time: Instant,
}

fn join_name(directory: &Location, name: &Name) -> Location {
    directory.get_argument().join(OsStr::from_bytes(&name.0)).into_os_string().into()
}

/// Returns the directory of `location`, and its name there.
fn split_name(location: &Location) -> Option<(Location, Name)> {
    let (Location::Mounted(path) | Location::InCluster(path)) = location;
    let parent = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new(".")).to_owned();
    let name = Name::from(path.file_name()?.as_bytes());
    Some(match location {
        Location::Mounted(_) => (Location::Mounted(parent), name),
        Location::InCluster(_) => (Location::InCluster(parent), name),
    })
}

/// Returns all entries for `query`, the last removal first.
async fn list_entries(
    access: &FileAccess,
    directory: &Location,
    mut query: TrashQuery,
) -> Result<Vec<RemovedFile>> {
    let mut files = Vec::new();
    loop {
        let page = access.list_trash(directory, query).await?;
        let listing_time = Instant::now();
        files.extend(page.entries.into_iter().map(|entry| RemovedFile {
            age: page.service_time.saturating_sub(entry.service_time),
            entry,
            listing_time,
        }));
        query.after = page.next;
        if page.next.is_none() {
            files.sort_by_key(|RemovedFile { entry, .. }| Reverse((entry.service_time, entry.file)));
            return Ok(files);
        }
    }
}

/// Returns the trash of `directory` with the former paths. With `is_recursive`, the entries of each removed directory
/// form a later level than the directory.
async fn list_levels(
    access: &FileAccess,
    directory: &Location,
    is_recursive: bool,
) -> Result<Vec<Vec<(Location, RemovedFile)>>> {
    let (mut levels, mut parents) = (Vec::new(), vec![(directory.clone(), None)]);
    while !parents.is_empty() {
        let list_parent = async |(path, removed_directory)| {
            let query = TrashQuery { removed_directory, ..TrashQuery::default() };
            (path, removed_directory, list_entries(access, directory, query).await)
        };
        let mut listings = stream::iter(parents).map(list_parent).buffered(CONCURRENT_PATH_COUNT);
        let mut level = Vec::new();
        while let Some((path, removed_directory, entries)) = listings.next().await {
            let entries = match entries {
                // It has left the trash since its parent was listed.
                Err(error) if removed_directory.is_some() && FailureCounter::is_missing_file(&error) => {
                    continue;
                }
                result => result?,
            };
            level.extend(entries.into_iter().map(|file| (join_name(&path, &file.entry.name), file)));
        }
        let directories =
            level.iter().filter(|(_, file)| is_recursive && file.entry.kind == FileKind::Directory);
        parents = directories.map(|(path, file)| (path.clone(), Some(file.entry.file))).collect();
        levels.push(level);
    }
    Ok(levels)
}

/// Calls `visit` on each directory of the tree at `root`, before it lists the subdirectories of that one.
async fn visit_directories(
    access: &FileAccess,
    root: &Location,
    visit: impl AsyncFn(&Location) -> Result<()>,
) -> Result<()> {
    let mut failures = FailureCounter::for_trees(std::slice::from_ref(root));
    let mut directories = vec![root.clone()];
    while !directories.is_empty() {
        let visit_directory = async |directory: Location| {
            let result = visit(&directory).await;
            let children = access.list_subdirectories(&directory).await;
            (directory, result, children)
        };
        let level = std::mem::take(&mut directories);
        let mut visits = stream::iter(level).map(visit_directory).buffered(CONCURRENT_PATH_COUNT);
        while let Some((directory, result, children)) = visits.next().await {
            failures.record_result(
                &directory,
                result.and(children.map(|children| directories.extend(children))),
            )?;
        }
    }
    failures.get_result()
}

fn describe_kind(kind: FileKind) -> &'static str {
    match kind {
        FileKind::Regular => "file",
        FileKind::Directory => "directory",
        FileKind::SymbolicLink => "link",
        _ => "special",
    }
}

fn format_row((path, RemovedFile { entry, age, .. }): &(Location, RemovedFile)) -> [String; 6] {
    let owner = uzers::get_user_by_uid(entry.uid).map(|user| escape_path(Path::new(user.name())));
    let age = age.as_secs();
    [
        entry.file.0.to_string(),
        format!("{}:{:02}:{:02}", age / 3600, age / 60 % 60, age % 60),
        describe_kind(entry.kind).into(),
        owner.unwrap_or_else(|| entry.uid.to_string()),
        if entry.kind == FileKind::Regular { format_size(entry.size) } else { "-".into() },
        path.format_argument(),
    ]
}

fn format_json((path, RemovedFile { entry, age, .. }): &(Location, RemovedFile)) -> String {
    let line = json!({
        "id": entry.file.0,
        "path": path.get_argument().to_string_lossy(),
        "type": describe_kind(entry.kind),
        "uid": entry.uid,
        "size": entry.size,
        "removal_time": entry.removal_time.seconds,
        "age_seconds": age.as_secs(),
    });
    escape_control_characters(&line.to_string()).to_string()
}

async fn print_trash(access: &FileAccess, root: &Location, is_recursive: bool, is_json: bool) -> Result<()> {
    let rows = std::cell::RefCell::new(Vec::new());
    let add_rows = async |directory: &Location| {
        let levels = list_levels(access, directory, is_recursive).await?;
        rows.borrow_mut().extend(levels.into_iter().flatten());
        Ok(())
    };
    let result = if is_recursive {
        visit_directories(access, root, add_rows).await
    } else {
        add_rows(root).await.with_context(|| root.format_argument())
    };
    let mut rows = rows.into_inner();
    rows.sort_by_cached_key(|(path, _)| path.get_argument());
    if is_json {
        rows.iter().try_for_each(|row| print_line(format_json(row)))?;
    } else if !rows.is_empty() {
        print_line(format_table(
            ["ID", "AGE", "TYPE", "OWNER", "SIZE", "PATH"],
            rows.iter().map(format_row),
        ))?;
    } else if result.is_ok() {
        print_line("the trash has nothing of yours from this directory")?;
    }
    result
}

async fn discard_trash(access: &FileAccess, directory: &Location) -> Result<()> {
    for level in list_levels(access, directory, true).await?.iter().rev() {
        for batch in level.chunks(MAX_TRASH_BATCH_SIZE) {
            access.discard_trash(directory, batch.iter().map(|(_, file)| file.entry.file).collect()).await?;
        }
    }
    Ok(())
}

impl TrashCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let (Self::List { directory, .. } | Self::Empty { directory }) = &self;
        let access = FileAccess::new(selector, std::slice::from_ref(directory));
        match self {
            Self::List { recursive, json, .. } => print_trash(&access, directory, recursive, json).await,
            Self::Empty { .. } => {
                visit_directories(&access, directory, async |directory| {
                    discard_trash(&access, directory).await
                })
                .await
            }
        }
    }
}

/// One run of `undelete`.
struct Recovery<'a> {
    arguments: &'a UndeleteArguments,
    access: FileAccess,
    start_time: Instant,
    recovered_count: std::cell::Cell<usize>,
}

impl Recovery<'_> {
    /// `--within` counts from the command's start, however long a tree takes. It includes each file that `trash list`
    /// showed with that age.
    fn is_recent(&self, file: &RemovedFile) -> bool {
        let age = file.age.saturating_sub(file.listing_time - self.start_time);
        self.arguments.within.is_none_or(|seconds| age.as_secs() <= seconds.unsigned_abs())
    }

    async fn list_recent_entries(
        &self,
        directory: &Location,
        name: Option<&Name>,
    ) -> Result<Vec<TrashEntry>> {
        let query =
            TrashQuery { name_checksum: name.map(|name| compute_checksum(&name.0)), ..Default::default() };
        let files = list_entries(&self.access, directory, query).await?.into_iter();
        let entries = files.filter(|file| self.is_recent(file)).map(|file| file.entry);
        Ok(entries.filter(|entry| name.is_none_or(|name| *name == entry.name)).collect())
    }

    async fn undelete_files(&self, directory: &Location, entries: &[(FileId, Name)]) -> Result<()> {
        self.access.undelete_files(directory, entries.to_vec()).await?;
        self.recovered_count.update(|count| count + entries.len());
        Ok(())
    }

    /// Recovers the last file of each name that `directory` lacks.
    async fn recover_entries(&self, directory: &Location) -> Result<()> {
        let (mut names, mut failures) = (HashSet::new(), FailureCounter::default());
        let entries = self.list_recent_entries(directory, None).await?.into_iter();
        let entries = entries.filter(|entry| !entry.is_name_in_use && names.insert(entry.name.clone()));
        for batch in
            Vec::from_iter(entries.map(|entry| (entry.file, entry.name))).chunks(MAX_TRASH_BATCH_SIZE)
        {
            // One refusal fails the whole batch.
            if self.undelete_files(directory, batch).await.is_err() {
                for entry in batch {
                    let result = self.undelete_files(directory, std::slice::from_ref(entry)).await;
                    failures.record_result(&join_name(directory, &entry.1), result)?;
                }
            }
        }
        failures.get_result()
    }

    /// After `rm -r DIR; mkdir DIR`, the directory at `location` has none of its predecessor's trash.
    async fn report_replaced_file(&self, location: &Location) {
        let Some((directory, name)) = split_name(location) else { return };
        // The parent may be unreadable, or outside the mount.
        if self.list_recent_entries(&directory, Some(&name)).await.is_ok_and(|entries| !entries.is_empty()) {
            print_diagnostic(format_args!(
                "stripefs: {}: the trash has an earlier file or tree of this name; pass --as NAME to recover it",
                location.format_argument()
            ));
        }
    }

    /// Gives the file at `location` its name back, after those of its removed ancestors. Returns its new location, and
    /// whether it is a directory.
    async fn recover_name(&self, location: &Location, is_argument: bool) -> Result<(Location, bool)> {
        let id = self.arguments.id.filter(|_| is_argument);
        let new_name = self.arguments.new_name.as_ref().filter(|_| is_argument);
        if id.is_none() && new_name.is_none() && self.access.is_directory(location).await? {
            if is_argument {
                self.report_replaced_file(location).await;
            }
            return Ok((location.clone(), true));
        }
        let (directory, name) = split_name(location).context("the path has no file name")?;
        if !self.access.is_directory(&directory).await? {
            Box::pin(self.recover_name(&directory, false)).await?;
        }
        let entries = self.list_recent_entries(&directory, Some(&name)).await?;
        let is_selected = |entry: &TrashEntry| {
            id.is_none_or(|id| id == entry.file.0) && (is_argument || entry.kind == FileKind::Directory)
        };
        let Some(entry) = entries.into_iter().find(is_selected) else {
            bail!("the trash has no such file of yours with the name {name:?}")
        };
        ensure!(new_name.is_some() || !entry.is_name_in_use, "another file has this name; pass --as NAME");
        let name = new_name.map_or(name, |name| name.as_os_str().as_bytes().into());
        self.undelete_files(&directory, &[(entry.file, name.clone())]).await?;
        Ok((join_name(&directory, &name), entry.kind == FileKind::Directory))
    }

    async fn recover_tree(&self, location: &Location) -> Result<()> {
        match self.recover_name(location, true).await? {
            (root, true) => {
                visit_directories(&self.access, &root, async |directory| {
                    self.recover_entries(directory).await
                })
                .await
            }
            (_, false) => Ok(()),
        }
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
        };
        let mut failures = FailureCounter::default();
        for location in &self.paths {
            failures.record_result(location, recovery.recover_tree(location).await)?;
        }
        print_line(format!("files recovered: {}", recovery.recovered_count.get()))?;
        failures.get_result()
    }
}
