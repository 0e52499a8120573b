//! Compares a published tree with a source. Equal paths do not show that either is still the one of the import.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use stripefs_client::FileId;
use stripefs_protocol::import::SourceInode;
use stripefs_protocol::metadata::{Attributes, FileKind, Lookup, Name, NewFile};

use crate::source::{CONCURRENT_BATCH_COUNT, Directory, walk_directories};
use crate::{ImportError, Importer, PassReport, ROOT_USER};

/// Permission, set-ID and sticky bits.
const MODE_MASK: u16 = 0o7777;

fn get_kind(source: &SourceInode) -> FileKind {
    match source.kind {
        NewFile::Regular { .. } => FileKind::Regular,
        NewFile::Directory => FileKind::Directory,
        NewFile::SymbolicLink { .. } => FileKind::SymbolicLink,
        NewFile::Special { kind, .. } => kind,
    }
}

/// Creates and removals change the size and the times of a directory, whose entries are compared instead.
fn is_copy(file: &Attributes, source: &SourceInode) -> bool {
    let version = source.version;
    (file.uid, file.gid, file.mode) == (source.uid, source.gid, source.mode & MODE_MASK)
        && (file.kind == FileKind::Directory
            || (file.modification_time == version.modification_time
                && version.change_time <= file.change_time))
        && (file.kind != FileKind::Regular || file.size == version.size)
}

impl Importer {
    /// Changes nothing. The report's failures are the source's files that `name` in `parent` lacks, or has in an older
    /// state. Names that only the destination has are ignored.
    pub async fn compare_destination(&self, parent: FileId, name: Name) -> Result<PassReport, ImportError> {
        *self.report.lock() = PassReport::default();
        let root = self.describe_root().await?;
        let file = self.administration.call(Lookup { user: ROOT_USER, parent, name }).await?.file;
        let root = Directory::new(self.root.clone(), file, &root);
        walk_directories(root, |directory| self.compare_directory(directory)).await?;
        Ok(self.get_report())
    }

    /// Returns the subdirectories.
    async fn compare_directory(&self, directory: Directory) -> Result<Vec<Directory>, ImportError> {
        let Some((handle, names)) = self.list_directory(&directory).await else { return Ok(Vec::new()) };
        let (mut files, mut after, mut subdirectories) = (BTreeMap::new(), Some(0), Vec::new());
        while after.is_some() {
            let entries = self.read_next_entries(directory.file, &mut after, true).await?;
            files.extend(entries.into_iter().filter_map(|entry| Some((entry.name, entry.attributes?))));
        }
        let mut batches = stream::iter(self.describe_batches((&directory, handle), &names))
            .buffer_unordered(CONCURRENT_BATCH_COUNT);
        while let Some(entries) = batches.next().await {
            let mut report = self.report.lock();
            for (name, description) in entries {
                let (path, source) = (directory.path.join_name(&name), &description.inode);
                report.name_count += 1;
                let Some(file) = files.get(&name).filter(|file| file.kind == get_kind(source)) else {
                    report.failures.add_path(&path, "the destination lacks it");
                    continue;
                };
                if file.kind == FileKind::Directory {
                    subdirectories.push(Directory::new(path.clone(), file.file, &description));
                }
                if is_copy(file, source) {
                    continue;
                } else if file.modification_time > source.version.change_time
                    && file.kind == FileKind::Regular
                {
                    report.written_paths.add_path(&path, "it is newer in the destination");
                } else {
                    report.failures.add_path(&path, "it differs in the destination");
                }
            }
        }
        Ok(subdirectories)
    }
}
