//! Walks the source of an import, and makes the unpublished tree equal to it.
//!
//! A pass keeps no state. The leader compares each entry with the tree, so a repeated pass commits only the differences,
//! whether the previous one has ended or was interrupted.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use stripefs_client::{Administration, Bytes, FileId};
use stripefs_protocol::import::{
    BeginImport, ImportPass, ImportStatus, ProbeSource, SourceEntry, SourcePath, TREE_NAME, UpdateImport,
};
use stripefs_protocol::metadata::{
    ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE, Name, NewFile, ReadDirectory, User,
};
use stripefs_runtime::Runtime;
use stripefs_source_tree::{Description, SourceTree, get_absolute_path};
use tokio::sync::Semaphore;

const CONCURRENT_DIRECTORY_COUNT: usize = 64;
/// Of one directory. Each is a thread that waits for the source.
const CONCURRENT_BATCH_COUNT: usize = 8;
/// Bounds the commands that other clients' changes wait for.
const MAX_SENT_NAME_COUNT: usize = 4 * UpdateImport::MAX_NAME_COUNT;
/// A request ends with the entry whose extended attributes reach this.
const MAX_ATTRIBUTE_BYTES_PER_REQUEST: usize = 1 << 20;
const MAX_LISTED_FAILURE_COUNT: usize = 100;
const KEPT_ATTRIBUTE_PREFIXES: [&[u8]; 5] =
    [b"user.", b"trusted.", b"security.", ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE];

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("cannot read the source: {0}")]
    Source(#[from] io::Error),
    #[error(transparent)]
    Cluster(#[from] stripefs_client::Error),
}

#[derive(Clone, Debug, Default)]
pub struct PassReport {
    pub name_count: u64,
    /// The names that were added, changed or removed. A removed tree counts once.
    pub changed_count: u64,
    /// The tree lacks these names, so it must not be published.
    pub failure_count: u64,
    pub first_failures: Vec<(PathBuf, String)>,
    /// How many files have each extended attribute of a namespace that stripefs lacks.
    pub skipped_attributes: BTreeMap<Name, u64>,
}

pub struct Importer {
    runtime: Runtime,
    administration: Administration,
    tree: Arc<dyn SourceTree>,
    root: SourcePath,
    sent_names: Semaphore,
    report: Mutex<PassReport>,
}

/// A directory of the source, and its counterpart.
struct Directory {
    path: SourcePath,
    file: FileId,
    device: u64,
}

/// What a part of a directory's entries has become.
#[derive(Default)]
struct UpdatedEntries {
    names: Vec<Name>,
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

    async fn describe_root(&self) -> io::Result<Description> {
        let (tree, root) = (self.tree.clone(), self.root.clone());
        let description = self.runtime.run_blocking(move || tree.describe_file(&root)).await?;
        match description.inode.kind {
            NewFile::Directory => Ok(description),
            _ => Err(io::ErrorKind::NotADirectory.into()),
        }
    }

    /// Creates or continues the import whose destination is `name` in `parent`.
    pub async fn begin_pass(&self, parent: FileId, name: Name) -> Result<ImportStatus, ImportError> {
        let inode = self.describe_root().await?.inode.version.inode;
        let source = ProbeSource { root: self.root.root.clone(), inode };
        Ok(self.administration.call_with_id(|id| BeginImport { id, source, parent, name }).await?)
    }

    /// Continues after an entry that cannot be read, and reports it.
    pub async fn run_pass(&self, pass: ImportPass) -> Result<PassReport, ImportError> {
        *self.report.lock() = PassReport::default();
        let root = self.describe_root().await?;
        let holder = Directory { path: self.root.clone(), file: pass.import, device: root.device };
        let entry = self.create_entry(TREE_NAME.into(), root);
        let mut pending = self.send_entries(pass, &holder, vec![entry]).await?.subdirectories;
        pending.iter_mut().for_each(|root| root.path = self.root.clone());
        let mut running = FuturesUnordered::new();
        loop {
            // The last directories come first, which keeps the list short.
            let first_index = pending.len().saturating_sub(CONCURRENT_DIRECTORY_COUNT - running.len());
            running
                .extend(pending.drain(first_index..).map(|directory| self.update_directory(pass, directory)));
            match running.try_next().await? {
                Some(subdirectories) => pending.extend(subdirectories),
                None => return Ok(self.get_report()),
            }
        }
    }

    fn record_failure(&self, path: &SourcePath, reason: String) {
        let mut report = self.report.lock();
        report.failure_count += 1;
        if report.first_failures.len() < MAX_LISTED_FAILURE_COUNT {
            report.first_failures.push((get_absolute_path(path), reason));
        }
    }

    fn create_entry(
        &self,
        name: Name,
        Description { mut inode, access_time, .. }: Description,
    ) -> SourceEntry {
        let is_skipped = |(name, _): &mut (Name, Bytes)| {
            !KEPT_ATTRIBUTE_PREFIXES.iter().any(|prefix| name.0.starts_with(prefix))
        };
        for (name, _) in inode.extended_attributes.extract_if(.., is_skipped) {
            *self.report.lock().skipped_attributes.entry(name).or_default() += 1;
        }
        SourceEntry { name, inode, access_time }
    }

    async fn describe_entries(&self, directory: &Directory, names: Vec<Name>) -> Vec<SourceEntry> {
        let (tree, path) = (self.tree.clone(), directory.path.clone());
        let describe_name = move |name| (tree.describe_file(&path.join_name(&name)), name);
        let results =
            self.runtime.run_blocking(|| Vec::from_iter(names.into_iter().map(describe_name))).await;
        let mut entries = Vec::new();
        for (result, name) in results {
            let path = directory.path.join_name(&name);
            match result {
                Ok(description) if description.device == directory.device => {
                    entries.push(self.create_entry(name, description))
                }
                Ok(_) => {
                    self.record_failure(&path, "it is in another file system; import that separately".into())
                }
                Err(error) => self.record_failure(&path, error.to_string()),
            }
        }
        entries
    }

    async fn send_update(
        &self,
        pass: ImportPass,
        directory: &Directory,
        (entries, removed_names): (Vec<SourceEntry>, Vec<Name>),
    ) -> Result<(Vec<FileId>, u64), ImportError> {
        let name_count = entries.len() as u64;
        let _permits = self.sent_names.acquire_many((entries.len() + removed_names.len()) as u32).await;
        let path = directory.path.relative.clone();
        let request = UpdateImport { pass, directory: directory.file, path, entries, removed_names };
        let response = self.administration.call(request).await?;
        let mut report = self.report.lock();
        report.name_count += name_count;
        report.changed_count += response.changed_count;
        Ok((response.files, response.entry_count))
    }

    /// Sends at least one request, to learn the entry count.
    async fn send_entries(
        &self,
        pass: ImportPass,
        directory: &Directory,
        mut entries: Vec<SourceEntry>,
    ) -> Result<UpdatedEntries, ImportError> {
        let mut updated = UpdatedEntries::default();
        loop {
            let mut attribute_bytes = 0;
            let fits_in_request = |entry: &&SourceEntry| {
                let attributes = entry.inode.extended_attributes.iter();
                let bytes = attributes.map(|(name, value)| name.0.len() + value.len()).sum::<usize>();
                attribute_bytes += bytes;
                attribute_bytes - bytes < MAX_ATTRIBUTE_BYTES_PER_REQUEST
            };
            let count = entries.iter().take_while(fits_in_request).count();
            let sent = Vec::from_iter(entries.drain(..count));
            let is_directory = |entry: &SourceEntry| matches!(entry.inode.kind, NewFile::Directory);
            let names = Vec::from_iter(sent.iter().map(|entry| (entry.name.clone(), is_directory(entry))));
            let (files, entry_count) = self.send_update(pass, directory, (sent, Vec::new())).await?;
            for ((name, is_directory), file) in names.into_iter().zip(files) {
                if is_directory {
                    let path = directory.path.join_name(&name);
                    updated.subdirectories.push(Directory { path, file, device: directory.device });
                }
                updated.names.push(name);
            }
            updated.entry_count = updated.entry_count.max(entry_count);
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
        let (tree, path) = (self.tree.clone(), directory.path.clone());
        let names = match self.runtime.run_blocking(move || tree.list_names(&path)).await {
            Ok(names) => names,
            Err(error) => {
                self.record_failure(&directory.path, error.to_string());
                return Ok(Vec::new());
            }
        };
        let mut batches = Vec::from_iter(names.chunks(UpdateImport::MAX_NAME_COUNT).map(<[Name]>::to_vec));
        batches.resize(batches.len().max(1), Vec::new());
        let update_batch = async |names| {
            let entries = self.describe_entries(&directory, names).await;
            self.send_entries(pass, &directory, entries).await
        };
        let mut results = stream::iter(batches).map(update_batch).buffer_unordered(CONCURRENT_BATCH_COUNT);
        let (mut names, mut subdirectories, mut entry_count) = (BTreeSet::new(), Vec::new(), 0);
        while let Some(updated) = results.try_next().await? {
            names.extend(updated.names);
            subdirectories.extend(updated.subdirectories);
            entry_count = entry_count.max(updated.entry_count);
        }
        if entry_count > names.len() as u64 {
            self.remove_other_names(pass, &directory, &names).await?;
        }
        Ok(subdirectories)
    }

    async fn remove_other_names(
        &self,
        pass: ImportPass,
        directory: &Directory,
        names: &BTreeSet<Name>,
    ) -> Result<(), ImportError> {
        let mut request = ReadDirectory {
            user: User { uid: 0, gid: 0, supplementary_groups: Vec::new() },
            directory: directory.file,
            after: 0,
            max_entry_count: UpdateImport::MAX_NAME_COUNT as u32,
            includes_attributes: false,
            permit: None,
        };
        loop {
            // This bypasses the client's cache, because an unpublished tree changes without recalls.
            let page = self.administration.call(request.clone()).await?;
            request.after = page.entries.last().map_or(request.after, |entry| entry.cookie);
            let others =
                page.entries.into_iter().map(|entry| entry.name).filter(|name| !names.contains(name));
            self.send_update(pass, directory, (Vec::new(), others.collect())).await?;
            if page.is_last {
                return Ok(());
            }
        }
    }
}
