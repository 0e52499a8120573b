//! `stripefs trash`.

mod journals;
mod removals;
mod tree;
mod undelete;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Subcommand;
use serde_json::json;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{FileAccess, Location};
use stripefs_protocol::metadata::{FileKind, MAX_TRASH_BATCH_SIZE, TrashEntry};
use stripefs_terminal::output::{escape_control_characters, escape_path, format_table, print_line};
use stripefs_terminal::size::format_size;
use tree::{Directory, RemovedFile, TrashTree, visit_directories};
pub use undelete::UndeleteArguments;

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

/// A file's former path, its entry and its age.
type Row<'a> = (Location, &'a TrashEntry, Duration);

fn format_age(age: Duration) -> String {
    let seconds = age.as_secs();
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

fn describe_kind(kind: FileKind) -> &'static str {
    match kind {
        FileKind::Regular => "file",
        FileKind::Directory => "directory",
        FileKind::SymbolicLink => "link",
        _ => "special",
    }
}

fn format_row((path, entry, age): &Row) -> [String; 6] {
    let owner = uzers::get_user_by_uid(entry.uid).map(|user| escape_path(Path::new(user.name())));
    [
        entry.file.0.to_string(),
        format_age(*age),
        describe_kind(entry.kind).into(),
        owner.unwrap_or_else(|| entry.uid.to_string()),
        if entry.kind == FileKind::Regular { format_size(entry.size) } else { "-".into() },
        path.format_argument(),
    ]
}

fn format_json((path, entry, age): &Row) -> String {
    let line = json!({
        "id": entry.file.0,
        "path": path.get_argument().to_string_lossy(),
        "type": describe_kind(entry.kind),
        "uid": entry.uid,
        "size_bytes": entry.size,
        // The name in release 0.5.0.
        "size": entry.size,
        "removal_time": entry.removal_time.seconds,
        "age_seconds": age.as_secs(),
    });
    escape_control_characters(&line.to_string()).to_string()
}

async fn print_trash(access: &FileAccess, root: &Location, is_recursive: bool, is_json: bool) -> Result<()> {
    let (tree, result) = if is_recursive {
        TrashTree::load_tree(access, root).await
    } else {
        (
            TrashTree::load_directory(access, Directory::new(root))
                .await
                .with_context(|| root.format_argument())?,
            Ok(()),
        )
    };
    let files = tree.files.iter().enumerate();
    let mut rows = Vec::from_iter(
        files.filter_map(|(index, file)| Some((tree.build_path(index), file.get_entry()?, file.age))),
    );
    rows.sort_by_cached_key(|(path, ..)| path.get_argument());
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

async fn discard_trash(access: &FileAccess, directory: Directory) -> Result<()> {
    let mut tree = TrashTree::load_directory(access, directory).await?;
    let level_ends = tree.load_descendants(access, 0).await?;
    let level_starts = std::iter::once(0).chain(level_ends.iter().copied());
    let levels = Vec::from_iter(level_starts.zip(&level_ends).map(|(start, &end)| &tree.files[start..end]));
    // A file that is undeleted and removed again gets a later time than any that was listed before.
    let get_time = |file: &RemovedFile| file.removal.service_time;
    let start_time = tree.files.iter().map(|file| get_time(file) + file.age).min().unwrap_or_default();
    let listing_time = tree.files.iter().map(get_time).max().unwrap_or_default().min(start_time);
    for level in levels.into_iter().rev() {
        let files = Vec::from_iter(level.iter().filter_map(RemovedFile::get_entry).map(|entry| entry.file));
        for batch in files.chunks(MAX_TRASH_BATCH_SIZE) {
            access.discard_trash(&tree.directories[0].handle.location, batch.to_vec(), listing_time).await?;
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
