//! Adding names: `creat`, `mkdir`, `symlink`, `mknod` and `link`.

use stripefs_consensus::{Transaction, View};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{Attributes, Create, FileError, FileKind, Link, Name, NewFile, User};

use super::acl_changes::inherit_permissions;
use super::directory::{find_entry, get_searchable_directory, insert_entry, is_dot_name};
use super::inode::Content;
use super::permissions::{EXECUTE, MODE_MASK, SET_GID, SET_UID, WRITE, is_root, is_root_or_in_group};
use super::{Inode, get_attributes, get_inode};
use crate::RootDirectory;
use crate::failure::{Result, require_condition};
use crate::quota::check_same_trees;
use crate::state::tables::update_counters;

const MAX_LINK_COUNT: u32 = 65_000;

/// Allocates a file ID. The inode has no name yet, and is not saved.
pub(super) fn allocate_inode(
    transaction: &mut dyn Transaction,
    content: Content,
    (uid, gid): (u32, u32),
    mode: u16,
    now: Timestamp,
) -> Result<Inode> {
    let counters = update_counters(transaction, |counters| {
        counters.last_file = counters.last_file.get_next();
        counters.file_count += 1;
    })?;
    Ok(Inode {
        file: counters.last_file,
        // A directory's `.` is a link.
        link_count: matches!(content, Content::Directory { .. }).into(),
        content,
        mode: mode & MODE_MASK,
        uid,
        gid,
        first_link: None,
        access_time: now,
        modification_time: now,
        change_time: now,
        creation_time: now,
        extended_attribute_count: 0,
        extended_attribute_bytes: 0,
        access_acl: None,
    })
}

pub(crate) fn create_root(
    transaction: &mut dyn Transaction,
    root: RootDirectory,
    now: Timestamp,
) -> Result<()> {
    let content = Content::Directory { entry_count: 0, default_striping: None };
    let inode = allocate_inode(transaction, content, (root.uid, root.gid), root.mode, now)?;
    Inode { link_count: 2, ..inode }.save_inode(transaction);
    Ok(())
}

pub(super) fn get_parent_of_new_name(
    view: &dyn View,
    user: &User,
    parent: FileId,
    name: &Name,
) -> Result<Inode> {
    let inode = get_searchable_directory(view, user, parent)?;
    let is_new = !is_dot_name(name) && find_entry(view, parent, name)?.is_none();
    require_condition(is_new, FileError::AlreadyExists)?;
    Ok(inode)
}

pub(super) fn build_content(new_file: &NewFile, user: &User, parent: &Inode) -> Result<Content> {
    Ok(match new_file.clone() {
        NewFile::Regular { .. } => Content::Regular,
        NewFile::Directory => {
            Content::Directory { entry_count: 0, default_striping: parent.get_default_striping() }
        }
        NewFile::SymbolicLink { target } => {
            require_condition(!target.is_empty(), FileError::NotFound)?;
            require_condition(!target.contains(&0), FileError::InvalidArgument)?;
            Content::SymbolicLink { target }
        }
        NewFile::Special { kind: kind @ (FileKind::Fifo | FileKind::Socket), .. } => {
            Content::Special { kind, device: 0 }
        }
        NewFile::Special { kind: kind @ (FileKind::CharacterDevice | FileKind::BlockDevice), device } => {
            let is_whiteout = kind == FileKind::CharacterDevice && device == 0;
            require_condition(is_whiteout || is_root(user), FileError::NotPermitted)?;
            Content::Special { kind, device }
        }
        NewFile::Special { .. } => return Err(FileError::InvalidArgument.into()),
    })
}

pub(crate) fn create_file(
    transaction: &mut dyn Transaction,
    request: &Create,
    now: Timestamp,
) -> Result<Attributes> {
    let Create { user, name, .. } = request;
    let parent = get_parent_of_new_name(transaction, user, request.parent, name)?;
    parent.check_permission(user, WRITE | EXECUTE)?;
    let is_regular = matches!(request.new_file, NewFile::Regular { .. });
    require_condition(is_regular || request.open.is_none(), FileError::InvalidArgument)?;
    let content = build_content(&request.new_file, user, &parent)?;
    let gid = if parent.mode & SET_GID != 0 { parent.gid } else { user.gid };
    let mut inode = allocate_inode(transaction, content, (user.uid, gid), request.mode.get_mode(), now)?;
    match inode.get_kind() {
        FileKind::Directory => inode.mode = inode.mode & !(SET_UID | SET_GID) | parent.mode & SET_GID,
        FileKind::SymbolicLink => inode.mode = 0o777,
        _ if inode.is_set_gid_executable() && !is_root_or_in_group(user, gid) => inode.mode &= !SET_GID,
        _ => {}
    }
    if inode.get_kind() != FileKind::SymbolicLink {
        inherit_permissions(transaction, &parent, &mut inode, request.mode.get_umask())?;
    }
    if let NewFile::Regular { striping } = &request.new_file {
        // The pool of a directory's default may have lost its servers since. The commands of earlier versions refused that.
        let checks_placement = striping.is_some()
            || stripefs_controller_state::get_cluster_version(transaction)?
                < stripefs_layout::ClusterVersion(4);
        let striping = striping.clone().or_else(|| parent.get_default_striping()).unwrap_or_default();
        if checks_placement {
            stripefs_controller_state::check_striping(transaction, &striping)?;
        }
        stripefs_controller_state::create_file(transaction, inode.file, &striping, now)?;
    }
    insert_entry(transaction, parent.file, name, &mut inode, now)?;
    inode.save_inode(transaction);
    get_attributes(transaction, inode.file)
}

pub(crate) fn link_file(
    transaction: &mut dyn Transaction,
    request: &Link,
    now: Timestamp,
) -> Result<Attributes> {
    let Link { user, name, .. } = request;
    let mut inode = get_inode(transaction, request.file)?;
    let parent = get_parent_of_new_name(transaction, user, request.parent, name)?;
    inode.check_link_source(user)?;
    parent.check_permission(user, WRITE | EXECUTE)?;
    require_condition(!inode.is_directory(), FileError::NotPermitted)?;
    require_condition(inode.link_count > 0, FileError::NotFound)?;
    require_condition(inode.link_count < MAX_LINK_COUNT, FileError::TooManyLinks)?;
    check_same_trees(transaction, inode.get_parent(), parent.file)?;
    insert_entry(transaction, parent.file, name, &mut inode, now)?;
    inode.save_inode(transaction);
    get_attributes(transaction, inode.file)
}
