//! Makes the entries of an unpublished import equal to those of its source.
//!
//! No path leads to these files, so nobody has them open or cached, and they are deleted at once. But a metadata
//! restore can undo a publication, so they may have been written. Such a file is never deleted or changed.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View, encode_value};
use stripefs_controller_state::get_cluster_version;
use stripefs_controller_state::record::import::set_imported_source;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::{ClientId, FileId, Timestamp};
use stripefs_protocol::import::{ImportId, SourceEntry, SourceFile, SourceInode, SourcePath, UpdateImport};
use stripefs_protocol::metadata::{
    ExtendedAttributeChange, FileError, FileKind, Name, NewFile, RequestId, SetExtendedAttribute, User,
};

use super::create::{allocate_inode, build_content};
use super::directory::{StoredEntry, insert_entry, is_dot_name, list_entries, remove_entry};
use super::extended_attributes::delete_extended_attributes;
use super::imports::{load_unpublished_import, refuse_request};
use super::permissions::MODE_MASK;
use super::unlink::delete_inode;
use super::{Inode, find_entry, find_inode, get_inode, is_acl_attribute, set_acl, set_extended_attribute};
use crate::failure::{Result, require_condition};
use crate::state::tables::{EXTENDED_ATTRIBUTES, INODES, SOURCE_INODES};

/// Bounds the delay of the commands behind one that removes a tree.
pub(super) const MAX_REMOVALS_PER_COMMAND: usize = 1024;
pub(super) const ROOT_USER: User = User { uid: 0, gid: 0, supplementary_groups: Vec::new() };

/// The file that a source's inode has become, with the digest of its attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImportedInode {
    file: FileId,
    digest: [u8; 32],
    /// Not in the digest, because ZFS and XFS change it for an idle file, also between the reads of two of its links.
    stored_bytes: u64,
}

fn compute_digest(inode: &SourceInode) -> [u8; 32] {
    blake3::hash(&encode_value(&SourceInode { stored_bytes: 0, ..inode.clone() })).into()
}

/// Returns the file that has the digest of `inode`, with its stored bytes.
pub(super) fn find_equal_file(
    view: &dyn View,
    import: ImportId,
    inode: &SourceInode,
) -> Result<Option<(Inode, u64)>> {
    let row = SOURCE_INODES.get_row(view, &(import, inode.version.inode))?;
    let Some(row) = row.filter(|row| row.digest == compute_digest(inode)) else { return Ok(None) };
    Ok(find_inode(view, row.file)?.map(|file| (file, row.stored_bytes)))
}

/// Returns the file that the source's inode `number` has last become, whatever its digest.
pub(super) fn find_imported_inode(view: &dyn View, import: ImportId, number: u64) -> Result<Option<Inode>> {
    let Some(row) = SOURCE_INODES.get_row(view, &(import, number))? else { return Ok(None) };
    Ok(find_inode(view, row.file)?)
}

/// Returns whether `file` may have content that its source lacks.
pub(crate) fn is_written(view: &dyn View, file: FileId) -> Result<bool> {
    Ok(FILES.get_row(view, &file)?.is_some_and(|record| !record.is_unwritten_import()))
}

/// Compares the owner, the group, the mode and the extended attributes, which include the ACLs.
pub(super) fn has_source_attributes(view: &dyn View, inode: &Inode, source: &SourceInode) -> Result<bool> {
    let mut is_equal = (inode.uid, inode.gid, inode.mode)
        == (source.uid, source.gid, source.mode & MODE_MASK)
        && inode.extended_attribute_count as usize == source.extended_attributes.len();
    for (name, value) in &source.extended_attributes {
        is_equal = is_equal
            && EXTENDED_ATTRIBUTES.get_row(view, &(inode.file, name.0.clone()))?.as_ref() == Some(value);
    }
    Ok(is_equal)
}

/// For a file of an unpublished tree, the result is the ID of its import.
pub(super) fn find_top_ancestor(view: &dyn View, mut file: FileId) -> Result<FileId> {
    while let Some((parent, _)) = INODES.get_row(view, &file)?.and_then(|inode| inode.first_link) {
        file = parent;
    }
    Ok(file)
}

/// Returns the path of the request's directory in the source, if that directory is in the request's import.
pub(super) fn check_request(view: &dyn View, request: &UpdateImport) -> Result<SourcePath> {
    let record = load_unpublished_import(view, request.pass)?;
    require_condition(get_inode(view, request.directory)?.is_directory(), FileError::NotDirectory)?;
    let import = find_top_ancestor(view, request.directory)?;
    require_condition(import == request.pass.import, FileError::InvalidArgument)?;
    Ok(SourcePath { root: record.source, relative: request.path.clone() })
}

/// Refuses a root other than that of the earlier passes, such as the mount point of an unmounted source.
pub(super) fn check_source_root(view: &dyn View, request: &UpdateImport) -> Result<()> {
    let import = request.pass.import;
    for entry in request.entries.iter().filter(|_| request.directory == import) {
        let number = entry.inode.version.inode;
        if let Some(root) = find_entry(view, import, &entry.name)?
            && find_imported_inode(view, import, number)?.is_none_or(|inode| inode.file != root.file)
        {
            return refuse_request(format!(
                "the source has the inode number {number}, so it is not the directory that import {import} has read; mount that, or run `stripefs import --remove {import}`"
            ));
        }
    }
    Ok(())
}

/// Removes `entry` of `directory` and all below it, and takes each name from `budget`. Returns whether that has sufficed.
pub(super) fn remove_tree(
    transaction: &mut dyn Transaction,
    (directory, entry): (FileId, StoredEntry),
    budget: &mut usize,
    now: Timestamp,
) -> Result<bool> {
    let (mut stack, is_current) = (vec![(directory, entry)], get_cluster_version(transaction)?.is_current());
    while let Some((directory, entry)) = stack.pop_if(|_| *budget > 0) {
        let mut inode = get_inode(transaction, entry.file)?;
        if inode.has_entries() {
            let children = list_entries(transaction, inode.file, 0, *budget)?;
            stack.push((directory, entry));
            stack.extend(children.into_iter().map(|child| (inode.file, child)));
            continue;
        }
        if is_current && is_written(transaction, inode.file)? {
            return refuse_request(format!("file {} may have been written, so it is kept", inode.file));
        }
        *budget -= 1;
        remove_entry(transaction, (directory, entry.cookie), &mut inode, now)?;
        if inode.first_link.is_some() {
            inode.save_inode(transaction);
            continue;
        }
        delete_inode(transaction, &inode)?;
        if inode.is_regular() {
            stripefs_controller_state::delete_file(transaction, inode.file, now)?;
        }
    }
    Ok(stack.is_empty())
}

/// Saves `inode` with the attributes of `source`. The change time stays `now`, so that a purge by age skips the file.
fn copy_attributes(
    transaction: &mut dyn Transaction,
    mut inode: Inode,
    source: &SourceInode,
    now: Timestamp,
) -> Result<()> {
    delete_extended_attributes(transaction, &inode)?;
    (inode.extended_attribute_count, inode.extended_attribute_bytes) = (0, 0);
    (inode.uid, inode.gid, inode.mode) = (source.uid, source.gid, source.mode & MODE_MASK);
    inode.modification_time = source.version.modification_time;
    inode.save_inode(transaction);
    for (name, value) in source.extended_attributes.iter().cloned() {
        let set_attribute = if is_acl_attribute(&name) { set_acl } else { set_extended_attribute };
        let (id, change) = (
            RequestId { client: ClientId::default(), number: 0, watermark: 0 },
            ExtendedAttributeChange::Set(value),
        );
        set_attribute(
            transaction,
            &SetExtendedAttribute { id, user: ROOT_USER, file: inode.file, name, change },
            now,
        )?;
    }
    Ok(())
}

struct DirectoryUpdate<'a> {
    transaction: &'a mut dyn Transaction,
    import: ImportId,
    directory: Inode,
    path: SourcePath,
    removal_budget: usize,
    is_current: bool,
    now: Timestamp,
}

impl DirectoryUpdate<'_> {
    /// Returns false if the command may remove no more.
    fn remove_name(&mut self, name: &Name) -> Result<bool> {
        let Some(entry) = find_entry(self.transaction, self.directory.file, name)? else { return Ok(true) };
        remove_tree(self.transaction, (self.directory.file, entry), &mut self.removal_budget, self.now)
    }

    fn create_file(&mut self, source: &SourceInode) -> Result<Inode> {
        let content = build_content(&source.kind, &ROOT_USER, &self.directory)?;
        let inode =
            allocate_inode(self.transaction, content, (source.uid, source.gid), source.mode, self.now)?;
        if inode.is_regular() {
            let striping = self.directory.get_default_striping().unwrap_or_default();
            stripefs_controller_state::create_file(self.transaction, inode.file, &striping, self.now)?;
        }
        Ok(inode)
    }

    /// Returns `stored_file` if only the content of its source has changed. It keeps its ID, so that the restore of a
    /// backup from before this pass finds its later writes under its name.
    fn find_rewritten_file(
        &self,
        source: &SourceInode,
        stored_file: Option<FileId>,
    ) -> Result<Option<FileId>> {
        let is_single_file = matches!(source.kind, NewFile::Regular { .. }) && !source.has_several_links;
        if self.is_current
            && is_single_file
            && let Some(inode) = find_imported_inode(self.transaction, self.import, source.version.inode)?
            && Some(inode.file) == stored_file
            && inode.is_regular()
            && inode.link_count == 1
            && has_source_attributes(self.transaction, &inode, source)?
        {
            return Ok(stored_file);
        }
        Ok(None)
    }

    /// Returns false if the command may remove no more.
    fn update_entry(
        &mut self,
        SourceEntry { name, inode: source, access_time }: &SourceEntry,
    ) -> Result<bool> {
        require_condition(!is_dot_name(name), FileError::InvalidArgument)?;
        let stored = find_entry(self.transaction, self.directory.file, name)?;
        let (stored_file, is_directory) =
            (stored.as_ref().map(|entry| entry.file), matches!(source.kind, NewFile::Directory));
        let kept_inode = match stored.filter(|entry| is_directory && entry.kind == FileKind::Directory) {
            Some(entry) => Some(entry.file),
            None if is_directory => None,
            None => find_equal_file(self.transaction, self.import, source)?
                .map(|(inode, _)| inode.file)
                .filter(|file| source.has_several_links || Some(*file) == stored_file)
                .or(self.find_rewritten_file(source, stored_file)?),
        };
        let is_linked = kept_inode.is_some() && kept_inode == stored_file;
        if !is_linked && !self.remove_name(name)? {
            return Ok(false);
        }
        // A removed directory may have had the file's only other link.
        let kept_inode = kept_inode.map(|file| find_inode(self.transaction, file)).transpose()?.flatten();
        let is_written = match &kept_inode {
            Some(inode) if self.is_current => is_written(self.transaction, inode.file)?,
            _ => false,
        };
        let mut inode = match kept_inode {
            Some(inode) => inode,
            None => self.create_file(source)?,
        };
        if !is_linked {
            insert_entry(self.transaction, self.directory.file, name, &mut inode, self.now)?;
        }
        if is_written {
            inode.save_inode(self.transaction);
            return Ok(true);
        }
        if self.is_current {
            // A comparison with the source takes an earlier one for an earlier state.
            inode.change_time = self.now;
        }
        let (file, is_regular) = (inode.file, inode.is_regular());
        copy_attributes(self.transaction, Inode { access_time: *access_time, ..inode }, source, self.now)?;
        if is_regular {
            let backing =
                SourceFile { import: self.import, path: self.path.join_name(name), version: source.version };
            set_imported_source(self.transaction, file, backing, source.stored_bytes)?;
        }
        let row = ImportedInode { file, digest: compute_digest(source), stored_bytes: source.stored_bytes };
        SOURCE_INODES.put_row(self.transaction, &(self.import, source.version.inode), &row);
        Ok(true)
    }
}

/// Returns false if the command must be repeated to remove more.
pub(super) fn update_entries(
    transaction: &mut dyn Transaction,
    request: &UpdateImport,
    now: Timestamp,
) -> Result<bool> {
    let (path, directory) =
        (check_request(transaction, request)?, get_inode(transaction, request.directory)?);
    let (import, modification_time) = (request.pass.import, directory.modification_time);
    let is_current = get_cluster_version(transaction)?.is_current();
    if is_current {
        check_source_root(transaction, request)?;
    }
    let mut update = DirectoryUpdate {
        is_current,
        transaction,
        import,
        directory,
        path,
        removal_budget: MAX_REMOVALS_PER_COMMAND,
        now,
    };
    let mut is_finished = true;
    for name in &request.removed_names {
        is_finished &= update.remove_name(name)?;
    }
    for entry in &request.entries {
        is_finished &= update.update_entry(entry)?;
    }
    Inode { modification_time, ..get_inode(transaction, request.directory)? }.save_inode(transaction);
    Ok(is_finished)
}
