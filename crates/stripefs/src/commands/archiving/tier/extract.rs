//! Lists and extracts archive copies without a cluster.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt, fchown};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use stripefs_archive::{Archive, CopyReader, Manifest, open_tier};
use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::archive::ArchiveError;
use stripefs_terminal::output::{
    ProgressUnit, create_progress_bar, escape_path, escape_text, print_diagnostic, print_json, print_line,
};
use stripefs_terminal::size::format_size;

use super::location::TierArguments;
use super::output_directory::OutputDirectory;
use super::output_paths::OutputPaths;
use crate::commands::AlreadyReported;

const CONCURRENT_MANIFEST_COUNT: usize = 32;
const CONCURRENT_CHUNK_COUNT: usize = 8;

#[derive(Args)]
struct Selection {
    #[command(flatten)]
    tier: TierArguments,
    /// A file or a directory tree, by its path in the cluster when it was archived
    #[arg(value_name = "PATH", default_value = "/")]
    path: PathBuf,
    /// Select one cluster's archive in a shared tier
    #[arg(long, value_name = "ID")]
    archive: Option<String>,
    /// Select one copy, and read no other manifest
    #[arg(long, value_name = "ID")]
    copy: Option<u64>,
}

/// List the copies in a tier; needs no cluster
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs tier list /mnt/cold /run7")]
pub struct ListArguments {
    #[command(flatten)]
    selection: Selection,
    /// Print one line of JSON for each copy
    #[arg(long)]
    json: bool,
}

/// Copy files out of a tier, each from its newest copy; needs no cluster
///
/// If several files were archived under one path, the last one gets that name, and the others NAME.copy-ID.
/// New directories get mode 0700, and no symbolic link below the output is followed.
#[derive(Args)]
#[command(mut_arg("path", |argument| argument.default_value(None).required(true)), after_help = "Examples:
  stripefs tier extract /mnt/cold /run7/checkpoint --output checkpoint
  stripefs tier extract s3://runs/scratch /run7 -o run7 --endpoint https://s3.example.org --keys keys.toml")]
pub struct ExtractArguments {
    #[command(flatten)]
    selection: Selection,
    /// The file to create, or for a tree the directory; no file is overwritten
    #[arg(short, long, value_name = "PATH")]
    output: PathBuf,
}

fn get_path(reader: &CopyReader) -> &Path {
    Path::new(OsStr::from_bytes(&reader.get_manifest().description.path))
}

async fn list_copy_ids(archive: &Archive) -> Result<Vec<ArchiveCopyId>> {
    let mut ids = Vec::new();
    for group in archive.list_groups().await? {
        ids.extend(archive.list_copies(group).await?);
    }
    Ok(ids)
}

impl Selection {
    async fn list_archives(&self) -> Result<Vec<Archive>> {
        let mut archives = Archive::list_archives(&open_tier(&self.tier.load_location()?)?).await?;
        archives.retain(|archive| self.archive.as_ref().is_none_or(|id| *id == archive.get_id().to_string()));
        ensure!(!archives.is_empty(), "the tier has no archive, or none with the ID of --archive");
        Ok(archives)
    }

    /// Visits the selected copies in ascending order, and returns how many manifests are damaged.
    async fn visit_copies(
        &self,
        archive: &Archive,
        mut visit: impl FnMut(CopyReader) -> Result<()>,
    ) -> Result<usize> {
        let ids = match self.copy {
            Some(id) => vec![ArchiveCopyId(id)],
            None => list_copy_ids(archive).await?,
        };
        let mut readers =
            stream::iter(ids).map(|id| archive.open_updated_copy(id)).buffered(CONCURRENT_MANIFEST_COUNT);
        let (root, mut failure_count) = (Path::new("/"), 0);
        while let Some(result) = readers.next().await {
            match result {
                Ok(reader) if root.join(get_path(&reader)).starts_with(root.join(&self.path)) => {
                    visit(reader)?
                }
                Ok(_) => {}
                // Only the cluster knows whether its upload had finished.
                Err(error @ ArchiveError::Missing { .. }) if self.copy.is_none() => {
                    print_diagnostic(format_args!("stripefs: skipping an incomplete copy: {error}"))
                }
                Err(error @ ArchiveError::Unavailable(_)) => return Err(error.into()),
                Err(error) => {
                    print_diagnostic(format_args!("stripefs: {error}"));
                    failure_count += 1;
                }
            }
        }
        Ok(failure_count)
    }
}

impl ListArguments {
    pub async fn run_command(self) -> Result<()> {
        let mut failure_count = 0;
        for archive in self.selection.list_archives().await? {
            let print_copy = |reader: CopyReader| {
                let (copy, description) = (reader.get_manifest().copy, &reader.get_manifest().description);
                if !self.json {
                    let (size, path) =
                        (format_size(reader.get_manifest().get_file_size()), escape_text(&description.path));
                    return print_line(format_args!(
                        "{} {:>8} {size:>10}  {path}",
                        archive.get_id(),
                        copy.id
                    ));
                }
                print_json(&json!({
                    "archive": archive.get_id().to_string(),
                    "copy": copy.id,
                    "path": get_path(&reader).to_string_lossy(),
                    "size": reader.get_manifest().get_file_size(),
                    "modification_time": description.modification_time.seconds,
                    "archive_time": description.archive_time.seconds,
                }))
            };
            failure_count += self.selection.visit_copies(&archive, print_copy).await?;
        }
        ensure!(failure_count == 0, AlreadyReported);
        Ok(())
    }
}

/// The output appears complete or not at all.
async fn extract_copy(reader: &CopyReader, output_path: &Path, output_root: &Path) -> Result<()> {
    let (size, description) = (reader.get_manifest().get_file_size(), &reader.get_manifest().description);
    let label = reader.get_manifest().label.as_ref();
    let valid_length = label.map_or(size, |label| label.valid_length);
    let (parent, name) = output_path.parent().zip(output_path.file_name()).context("it already exists")?;
    let directory = OutputDirectory::create_path(parent, output_root)?;
    let path = directory.get_path().join(name);
    ensure!(fs::symlink_metadata(&path).is_err(), "it already exists");
    let output = tempfile::NamedTempFile::new_in(directory.get_path())?;
    let file = output.as_file();
    file.set_len(size)?;
    let progress = create_progress_bar("extracting", ProgressUnit::Bytes, size);
    let ranges = reader.list_chunk_ranges().map(|range| range.start..range.end.min(valid_length));
    let reads =
        stream::iter(ranges.take_while(|range| !range.is_empty())).map(|range| reader.read_data(range));
    let mut chunks = reads.buffered(CONCURRENT_CHUNK_COUNT);
    while let Some(parts) = chunks.try_next().await? {
        for (offset, data) in parts {
            file.write_all_at(&data, offset)?;
            progress.set_position(offset + data.len() as u64);
        }
    }
    if rustix::process::geteuid().is_root() {
        fchown(file, Some(description.uid), Some(description.gid))?;
    }
    file.set_permissions(Permissions::from_mode(u32::from(description.mode) & 0o777))?;
    file.set_modified(label.map_or(description.modification_time, |label| label.modification_time).into())?;
    file.sync_all()?;
    output.persist_noclobber(path)?;
    directory.flush_names()
}

impl ExtractArguments {
    fn get_output_path(&self, path: &Path) -> Result<PathBuf> {
        if self.selection.copy.is_some() {
            return Ok(self.output.clone());
        }
        let relative_path = path.strip_prefix(Path::new("/").join(&self.selection.path)).unwrap_or(path);
        let mut output_path = self.output.clone();
        for component in relative_path.components() {
            ensure!(matches!(component, Component::Normal(_)), "its path leaves the output directory");
            output_path.push(component);
        }
        Ok(output_path)
    }

    async fn extract_file(&self, archive: &Archive, id: ArchiveCopyId, output_path: &Path) -> Result<()> {
        let name = escape_path(output_path);
        extract_copy(&archive.open_updated_copy(id).await?, output_path, &self.output)
            .await
            .with_context(|| format!("cannot write {name}"))?;
        print_line(format_args!("{name}: extracted copy {id}"))
    }

    pub async fn run_command(self) -> Result<()> {
        let (mut matches, mut failure_count) = (Vec::new(), 0);
        for archive in self.selection.list_archives().await? {
            let mut newest_copies = BTreeMap::new();
            let record_copy = |reader: CopyReader| {
                // A file that was unlinked has no path.
                if self.selection.copy.is_some() || get_path(&reader).has_root() {
                    let Manifest { copy, description, .. } = reader.get_manifest();
                    let key = (get_path(&reader).to_owned(), description.file);
                    newest_copies.insert(key, (description.archive_time, copy.id));
                }
                Ok(())
            };
            failure_count += self.selection.visit_copies(&archive, record_copy).await?;
            matches.extend((!newest_copies.is_empty()).then_some((archive, newest_copies)));
        }
        let path = escape_path(&self.selection.path);
        ensure!(
            matches.len() <= 1,
            "{} archives have copies at {path}; select one with --archive",
            matches.len()
        );
        let (archive, copies) = matches.pop().with_context(|| format!("the tier has no copy at {path}"))?;
        let mut copies = Vec::from_iter(
            copies.into_iter().map(|((path, _), order)| (order, self.get_output_path(&path), path)),
        );
        copies.sort_by_key(|(order, ..)| std::cmp::Reverse(*order));
        let mut output_paths =
            OutputPaths::new(copies.iter().filter_map(|(_, path, _)| path.as_deref().ok()));
        for ((_, id), output_path, path) in copies {
            let extraction =
                async { self.extract_file(&archive, id, &output_paths.assign_path(&output_path?, id)).await };
            if let Err(error) = extraction.await {
                print_diagnostic(format_args!("stripefs: {}: {error:#}", escape_path(&path)));
                failure_count += 1;
            }
        }
        ensure!(failure_count == 0, AlreadyReported);
        Ok(())
    }
}
