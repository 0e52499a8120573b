//! Imports a tree of another file system. Its regular files are backed by that source until they are filled.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, Timestamp};

use crate::metadata::{Name, NewFile, RequestId};

/// The ID of the unnamed directory that holds the tree until it is published.
pub type ImportId = FileId;

/// The name of the tree's root in that directory.
pub const TREE_NAME: &[u8] = b"tree";

/// Differs after any change of a file's content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceVersion {
    pub inode: u64,
    pub size: u64,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourcePath {
    /// Absolute, and the same on every storage server.
    pub root: Bytes,
    /// Has no symbolic link. It is empty for the root itself.
    pub relative: Bytes,
}

impl SourcePath {
    pub fn join_name(&self, name: &Name) -> Self {
        let separator: &[u8] = if self.relative.is_empty() { b"" } else { b"/" };
        Self { root: self.root.clone(), relative: [&self.relative, separator, &name.0].concat().into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceFile {
    pub import: ImportId,
    pub path: SourcePath,
    pub version: SourceVersion,
}

/// What all names of a file in the source have in common, apart from its access time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceInode {
    pub kind: NewFile,
    pub version: SourceVersion,
    pub stored_bytes: u64,
    pub has_several_links: bool,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// Sorted by name. They include the ACLs.
    pub extended_attributes: Vec<(Name, Bytes)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceEntry {
    pub name: Name,
    pub inode: SourceInode,
    pub access_time: Timestamp,
}

/// Checks that a storage server has the directory `root`, with this inode number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeSource {
    pub root: Bytes,
    pub inode: u64,
}

/// Starts a pass over the source, which ends any other. Returns a published import of that destination unchanged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginImport {
    pub id: RequestId,
    pub source: ProbeSource,
    pub parent: FileId,
    pub name: Name,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPass {
    pub import: ImportId,
    pub number: u64,
}

/// Makes some entries of a directory of an unpublished import equal to those of the source. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateImport {
    pub pass: ImportPass,
    pub directory: FileId,
    /// Of the source's directory, relative to its root.
    pub path: Bytes,
    pub entries: Vec<SourceEntry>,
    /// A directory is removed with all of its entries.
    pub removed_names: Vec<Name>,
}

impl UpdateImport {
    pub const MAX_NAME_COUNT: usize = 256;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UpdatedDirectory {
    /// The file of each of the request's entries.
    pub files: Vec<FileId>,
    /// How many of the request's names had differed.
    pub changed_count: u64,
    pub entry_count: u64,
}

/// Like [`UpdateImport`], which fails if it must skip a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateImportEntries {
    pub update: UpdateImport,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UpdatedImportEntries {
    /// Its `files` omit the skipped names.
    pub directory: UpdatedDirectory,
    pub skipped_names: Vec<(Name, SkipReason)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SkipReason {
    /// The name has a file, or a tree with a file, that programs may have written before a metadata restore.
    Written,
    /// The source's file has become such a file under another name, which is this path if it is visible.
    WrittenElsewhere(Option<Bytes>),
    /// The source's file exceeds a limit.
    Refused(String),
}

/// Publishes a tree whose publication a metadata restore has undone, without a pass. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishRestoredImport {
    pub import: ImportId,
}

/// Gives the tree its name, and starts the fills. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishImport {
    pub pass: ImportPass,
}

/// Deletes a part of an unpublished import without written files, or the record of a finished one. Returns whether nothing is left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveImport {
    pub import: ImportId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListImports;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportTotals {
    pub file_count: u64,
    /// The sum of the sizes, with holes.
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportStatus {
    pub pass: ImportPass,
    pub source: Bytes,
    /// `None` if its directory is deleted, or the published tree no longer has that name.
    pub destination: Option<Bytes>,
    /// The files that needed the source at the publication. `None` until then.
    pub published: Option<ImportTotals>,
    /// The files that still need the source, whether or not they have a name.
    pub remaining: ImportTotals,
    /// The first of those that cannot be filled, with their paths and the reasons.
    pub failures: Vec<(FileId, Option<Bytes>, String)>,
}

impl ImportStatus {
    /// Returns whether no file needs the source.
    pub fn is_finished(&self) -> bool {
        self.published.is_some() && self.remaining.file_count == 0
    }
}
