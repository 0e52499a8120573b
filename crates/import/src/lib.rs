//! Walks the source of an import, and makes the unpublished tree equal to it.
//!
//! A pass keeps no state. The leader compares each entry with the tree, so a repeated pass commits only the differences,
//! whether the previous one has ended or was interrupted.

mod comparison;
mod identity;
mod source;

use std::io;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use source::{CONCURRENT_BATCH_COUNT, Directory, walk_directories};
pub use source::{PassReport, PathList};
use stripefs_client::{Administration, Bytes, Error, FileId};
use stripefs_protocol::import::{
    BeginImport, ImportPass, ImportStatus, ProbeSource, SkipReason, SourceEntry, SourcePath, TREE_NAME,
    UpdateImport, UpdateImportEntries, UpdatedImportEntries,
};
use stripefs_protocol::metadata::{DirectoryEntry, MetadataError, Name, NewFile, ReadDirectory, User};
use stripefs_runtime::Runtime;
use stripefs_source_tree::{Description, SourceTree};
use tokio::sync::Semaphore;

/// Bounds the commands that other clients' changes wait for.
const MAX_SENT_NAME_COUNT: usize = 4 * UpdateImport::MAX_NAME_COUNT;
/// A request ends with the entry whose extended attributes reach this.
const MAX_ATTRIBUTE_BYTES_PER_REQUEST: usize = 1 << 20;
const ROOT_USER: User = User { uid: 0, gid: 0, supplementary_groups: Vec::new() };

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("cannot read the source: {0}")]
    Source(#[from] io::Error),
    #[error(
        "the metadata leader runs release 0.5.0, whose passes can delete written files; upgrade it, and repeat the command"
    )]
    PreviousRelease,
    #[error(
        "the source has another birth time, so it is not the directory that import {0} has read; mount that, or run `stripefs import --remove {0}`"
    )]
    OtherSource(FileId),
    #[error(transparent)]
    Cluster(#[from] Error),
}

pub struct Importer {
    runtime: Runtime,
    administration: Administration,
    tree: Arc<dyn SourceTree>,
    root: SourcePath,
    sent_names: Semaphore,
    report: Mutex<PassReport>,
}

/// What a part of a directory's entries has become.
#[derive(Default)]
struct UpdatedEntries {
    /// The names that the directory now has as in the source.
    name_count: u64,
    subdirectories: Vec<Directory>,
    /// The highest count of the directory's entries that any request has seen.
    entry_count: u64,
}

impl Importer {
    /// `root` is an absolute path without symbolic links.
    pub fn new(
        runtime: Runtime,
        administration: Administration,
        tree: Arc<dyn SourceTree>,
        root: Bytes,
    ) -> Self {
        let (root, sent_names) =
            (SourcePath { root, relative: Bytes::new() }, Semaphore::new(MAX_SENT_NAME_COUNT));
        Self { runtime, administration, tree, root, sent_names, report: Mutex::default() }
    }

    /// Returns the progress of the running pass, or the result of the last one.
    pub fn get_report(&self) -> PassReport {
        self.report.lock().clone()
    }

    /// Creates or continues the import whose destination is `name` in `parent`.
    pub async fn begin_pass(&self, parent: FileId, name: Name) -> Result<ImportStatus, ImportError> {
        let inode = self.describe_root().await?.inode.version.inode;
        let source = ProbeSource { root: self.root.root.clone(), inode };
        Ok(self.administration.call_with_id(|id| BeginImport { id, source, parent, name }).await?)
    }

    async fn check_leader_release(&self, pass: ImportPass) -> Result<(), ImportError> {
        let (path, entries, removed_names) = Default::default();
        let update = UpdateImport { pass, directory: pass.import, path, entries, removed_names };
        match self.administration.call(UpdateImportEntries { update: update.clone() }).await {
            Err(Error::Metadata(MetadataError::InvalidRequest(_))) => {
                self.administration.call(update).await?;
                Err(ImportError::PreviousRelease)
            }
            result => Ok(result.map(drop)?),
        }
    }

    /// Continues after an entry that cannot be read, and reports it.
    pub async fn run_pass(&self, pass: ImportPass) -> Result<PassReport, ImportError> {
        *self.report.lock() = PassReport::default();
        self.check_leader_release(pass).await?;
        let root = self.describe_root().await?;
        let birth_time = root.birth_time;
        self.check_birth_time(pass.import, birth_time).await?;
        let holder = Directory::new(self.root.clone(), pass.import, &root);
        let roots = self.send_entries(pass, &holder, vec![(TREE_NAME.into(), root)]).await?.subdirectories;
        // The leader has now accepted the root's inode number.
        self.store_birth_time(pass.import, birth_time).await?;
        for mut root in roots {
            root.path = self.root.clone();
            walk_directories(root, |directory| self.update_directory(pass, directory)).await?;
        }
        Ok(self.get_report())
    }

    fn report_skipped_name(&self, path: &SourcePath, reason: &SkipReason) {
        let report = &mut *self.report.lock();
        match reason {
            SkipReason::Refused(reason) => report.failures.add_path(path, reason),
            SkipReason::Written => report
                .written_paths
                .add_path(path, "the destination keeps what it had before the metadata restore"),
            SkipReason::WrittenElsewhere(other_path) => {
                let location = other_path
                    .clone()
                    .map_or("another name".into(), |path| format!("the path {:?}", Name(path)));
                report
                    .written_paths
                    .add_path(path, format!("its file has {location} since the metadata restore"))
            }
        }
    }

    async fn send_update(
        &self,
        pass: ImportPass,
        directory: &Directory,
        (entries, removed_names): (Vec<SourceEntry>, Vec<Name>),
    ) -> Result<UpdatedImportEntries, ImportError> {
        let name_count = entries.len() as u64;
        let _permits = self.sent_names.acquire_many((entries.len() + removed_names.len()) as u32).await;
        let path = directory.path.relative.clone();
        let update = UpdateImport { pass, directory: directory.file, path, entries, removed_names };
        let response = self.administration.call(UpdateImportEntries { update }).await?;
        for (name, reason) in &response.skipped_names {
            let is_root = directory.file == pass.import;
            self.report_skipped_name(
                &if is_root { self.root.clone() } else { directory.path.join_name(name) },
                reason,
            );
        }
        let mut report = self.report.lock();
        report.name_count += name_count;
        report.changed_count += response.directory.changed_count;
        Ok(response)
    }

    /// Sends at least one request, to learn the entry count.
    async fn send_entries(
        &self,
        pass: ImportPass,
        directory: &Directory,
        mut entries: Vec<(Name, Description)>,
    ) -> Result<UpdatedEntries, ImportError> {
        entries.iter_mut().for_each(|(_, description)| self.remove_unstored_attributes(description));
        let mut updated = UpdatedEntries::default();
        loop {
            let mut attribute_bytes = 0;
            let fits_in_request = |(_, description): &&(Name, Description)| {
                let attributes = description.inode.extended_attributes.iter();
                let bytes = attributes.map(|(name, value)| name.0.len() + value.len()).sum::<usize>();
                attribute_bytes += bytes;
                attribute_bytes - bytes < MAX_ATTRIBUTE_BYTES_PER_REQUEST
            };
            let count = entries.iter().take_while(fits_in_request).count();
            let mut sent = Vec::from_iter(entries.drain(..count));
            let create_entry = |(name, Description { inode, access_time, .. }): &(Name, Description)| {
                SourceEntry { name: name.clone(), inode: inode.clone(), access_time: *access_time }
            };
            let sent_entries = Vec::from_iter(sent.iter().map(create_entry));
            let response = self.send_update(pass, directory, (sent_entries, Vec::new())).await?;
            sent.retain(|(name, _)| response.skipped_names.iter().all(|(skipped, _)| skipped != name));
            for ((name, description), file) in sent.iter().zip(response.directory.files) {
                if matches!(description.inode.kind, NewFile::Directory) {
                    updated.subdirectories.push(Directory::new(
                        directory.path.join_name(name),
                        file,
                        description,
                    ));
                }
                updated.name_count += 1;
            }
            updated.entry_count = updated.entry_count.max(response.directory.entry_count);
            if entries.is_empty() {
                return Ok(updated);
            }
        }
    }

    /// Returns the subdirectories.
    async fn update_directory(
        &self,
        pass: ImportPass,
        directory: Directory,
    ) -> Result<Vec<Directory>, ImportError> {
        let Some((handle, mut names)) = self.list_directory(&directory).await else { return Ok(Vec::new()) };
        // A listing beside a rename can have a name twice.
        names.sort_unstable();
        names.dedup();
        let mut updates = Vec::new();
        for entries in self.describe_batches((&directory, handle), &names) {
            updates.push(async { self.send_entries(pass, &directory, entries.await).await });
        }
        let mut results = stream::iter(updates).buffer_unordered(CONCURRENT_BATCH_COUNT);
        let (mut name_count, mut subdirectories, mut entry_count) = (0, Vec::new(), 0);
        while let Some(updated) = results.try_next().await? {
            name_count += updated.name_count;
            subdirectories.extend(updated.subdirectories);
            entry_count = entry_count.max(updated.entry_count);
        }
        if entry_count > name_count {
            self.remove_other_names(pass, &directory, &names).await?;
        }
        Ok(subdirectories)
    }

    /// `after` becomes `None` with the last page. This bypasses the client's cache, because an unpublished tree changes
    /// without recalls.
    async fn read_next_entries(
        &self,
        directory: FileId,
        after: &mut Option<u64>,
        includes_attributes: bool,
    ) -> Result<Vec<DirectoryEntry>, ImportError> {
        let request = ReadDirectory {
            user: ROOT_USER,
            directory,
            after: after.unwrap_or_default(),
            max_entry_count: UpdateImport::MAX_NAME_COUNT as u32,
            includes_attributes,
            permit: None,
        };
        let page = self.administration.call(request).await?;
        *after = page.entries.last().map(|entry| entry.cookie).or(*after).filter(|_| !page.is_last);
        Ok(page.entries)
    }

    /// `sorted_names` is the source's listing, so it includes the names that could not be described.
    async fn remove_other_names(
        &self,
        pass: ImportPass,
        directory: &Directory,
        sorted_names: &[Name],
    ) -> Result<(), ImportError> {
        let mut after = Some(0);
        while after.is_some() {
            let entries = self.read_next_entries(directory.file, &mut after, false).await?;
            let mut others = Vec::from_iter(entries.into_iter().map(|entry| entry.name));
            others.retain(|name| sorted_names.binary_search(name).is_err());
            self.send_update(pass, directory, (Vec::new(), others)).await?;
        }
        Ok(())
    }
}
