//! Walks a source, whose users may rename and replace its directories meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use stripefs_client::{Bytes, FileId};
use stripefs_protocol::import::{SourcePath, UpdateImport};
use stripefs_protocol::metadata::{Name, is_stored_attribute};
use stripefs_source_tree::{Description, OpenDirectory, get_absolute_path};

use crate::{ImportError, Importer};

const CONCURRENT_DIRECTORY_COUNT: usize = 64;
/// Of one directory. Each is a thread that waits for the source.
pub(crate) const CONCURRENT_BATCH_COUNT: usize = 8;
const MAX_LISTED_PATH_COUNT: usize = 100;
/// Linux's `PATH_MAX`, without the NUL.
const MAX_PATH_LENGTH: usize = 4095;

#[derive(Clone, Debug, Default)]
pub struct PathList {
    pub count: u64,
    /// Each with a reason.
    pub first_paths: Vec<(PathBuf, String)>,
}

impl PathList {
    pub(crate) fn add_path(&mut self, path: &SourcePath, reason: impl ToString) {
        self.count += 1;
        if self.first_paths.len() < MAX_LISTED_PATH_COUNT {
            self.first_paths.push((get_absolute_path(path), reason.to_string()));
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct PassReport {
    pub name_count: u64,
    /// The names that were added, changed or removed. A removed tree counts once.
    pub changed_count: u64,
    /// The tree may lack these names, so it must not be published.
    pub failures: PathList,
    /// These differ from the source, and stay so, because programs may have written them in the destination.
    pub written_paths: PathList,
    /// How many files have each extended attribute that stripefs does not store.
    pub skipped_attributes: BTreeMap<Name, u64>,
}

/// An inode number can be reused at once, so this includes who may access the directory.
#[derive(Clone, Copy, PartialEq, Eq)]
struct DirectoryIdentity {
    device: u64,
    inode: u64,
    permissions: (u32, u32, u16),
}

impl DirectoryIdentity {
    fn new(Description { inode, device, .. }: &Description) -> Self {
        Self { device: *device, inode: inode.version.inode, permissions: (inode.uid, inode.gid, inode.mode) }
    }
}

/// A directory of the source, and its counterpart.
pub(crate) struct Directory {
    pub path: SourcePath,
    pub file: FileId,
    identity: DirectoryIdentity,
}

impl Directory {
    pub fn new(path: SourcePath, file: FileId, description: &Description) -> Self {
        Self { path, file, identity: DirectoryIdentity::new(description) }
    }
}

/// Calls `visit` for `root`, and for each directory that it returns.
pub(crate) async fn walk_directories<F: Future<Output = Result<Vec<Directory>, ImportError>>>(
    root: Directory,
    visit: impl Fn(Directory) -> F,
) -> Result<(), ImportError> {
    let (mut pending, mut running) = (vec![root], FuturesUnordered::new());
    loop {
        // The last directories come first, which keeps the list short.
        let first_index = pending.len().saturating_sub(CONCURRENT_DIRECTORY_COUNT - running.len());
        running.extend(pending.drain(first_index..).map(&visit));
        match running.try_next().await? {
            Some(subdirectories) => pending.extend(subdirectories),
            None => return Ok(()),
        }
    }
}

impl Importer {
    /// Refuses an empty root, because nothing tells it from the mount point of an unmounted source.
    pub(crate) async fn describe_root(&self) -> io::Result<Description> {
        let (tree, root) = (self.tree.clone(), self.root.clone());
        let describe = move || {
            let directory = tree.open_directory(&root)?;
            if directory.list_names(1)?.is_empty() {
                return Err(io::Error::other("it is empty; check that its file system is mounted"));
            }
            directory.describe_directory()
        };
        self.runtime.run_blocking(describe).await
    }

    /// Returns `None`, and reports a failure, unless the path still leads to the directory that was described.
    pub(crate) async fn list_directory(
        &self,
        directory: &Directory,
    ) -> Option<(Arc<dyn OpenDirectory>, Vec<Name>)> {
        let (tree, path, identity) = (self.tree.clone(), directory.path.clone(), directory.identity);
        let list = move || {
            let handle = tree.open_directory(&path)?;
            if DirectoryIdentity::new(&handle.describe_directory()?) != identity {
                return Err(io::Error::other(
                    "it was replaced, or its owner or mode has changed, during the pass",
                ));
            }
            let names = handle.list_names(usize::MAX)?;
            Ok((handle.into(), names))
        };
        let result = self.runtime.run_blocking(list).await;
        result.inspect_err(|error| self.report.lock().failures.add_path(&directory.path, error)).ok()
    }

    pub(crate) fn remove_unstored_attributes(&self, description: &mut Description) {
        let is_skipped = |(name, _): &mut (Name, Bytes)| !is_stored_attribute(&name.0);
        for (name, _) in description.inode.extended_attributes.extract_if(.., is_skipped) {
            *self.report.lock().skipped_attributes.entry(name).or_default() += 1;
        }
    }

    /// Returns at least one batch. It omits and reports the names that cannot be imported.
    pub(crate) fn describe_batches<'a>(
        &'a self,
        (directory, handle): (&'a Directory, Arc<dyn OpenDirectory>),
        names: &[Name],
    ) -> Vec<BoxFuture<'a, Vec<(Name, Description)>>> {
        let mut batches = Vec::from_iter(names.chunks(UpdateImport::MAX_NAME_COUNT).map(<[Name]>::to_vec));
        batches.resize(batches.len().max(1), Vec::new());
        batches
            .into_iter()
            .map(|names| self.describe_entries((directory, handle.clone()), names).boxed())
            .collect()
    }

    async fn describe_entries(
        &self,
        (directory, handle): (&Directory, Arc<dyn OpenDirectory>),
        names: Vec<Name>,
    ) -> Vec<(Name, Description)> {
        let describe_name = move |name| (handle.describe_entry(&name), name);
        let results =
            self.runtime.run_blocking(|| Vec::from_iter(names.into_iter().map(describe_name))).await;
        let mut entries = Vec::new();
        for (result, name) in results {
            let path = directory.path.join_name(&name);
            let reason = match result {
                _ if path.root.len() + 1 + path.relative.len() > MAX_PATH_LENGTH => {
                    format!("its path exceeds {MAX_PATH_LENGTH} bytes")
                }
                Ok(description)
                    if description.is_mount_point || description.device != directory.identity.device =>
                {
                    "it is a mount point, or in another file system; import that separately".into()
                }
                Ok(description) => {
                    entries.push((name, description));
                    continue;
                }
                Err(error) => error.to_string(),
            };
            self.report.lock().failures.add_path(&path, reason);
        }
        entries
    }
}
