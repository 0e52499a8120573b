//! `stat`, `chmod`, `chown`, `truncate`, `utimensat` and `setstripe`.

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_controller_state::queue_manifest_update;
use stripefs_controller_state::{FileSummary, get_file_summary};
use stripefs_layout::{FileId, MAX_FILE_SIZE, Timestamp};
use stripefs_protocol::metadata::{
    AttributeChanges, Attributes, FileError, FileKind, SetAttributes, SetStriping, TimeChange, User,
};

use super::acl_changes::copy_mode_to_acl;
use super::extended_attributes::remove_file_capabilities;
use super::inode::Content;
use super::permissions::{MODE_MASK, SET_GID, WRITE, is_root, is_root_or_in_group};
use super::{Inode, get_inode};
use crate::failure::{Result, require_condition};

const DIRECTORY_SIZE: u64 = 4096;

pub(crate) fn get_attributes(view: &dyn View, file: FileId) -> Result<Attributes> {
    let inode = get_inode(view, file)?;
    let summary = if inode.is_regular() { get_file_summary(view, file)? } else { None };
    build_attributes(inode, summary)
}

pub(super) fn build_attributes(inode: Inode, summary: Option<FileSummary>) -> Result<Attributes> {
    let file = inode.file;
    let mut attributes = Attributes {
        file,
        kind: inode.get_kind(),
        mode: inode.mode,
        uid: inode.uid,
        gid: inode.gid,
        link_count: inode.link_count,
        device: 0,
        size: 0,
        stored_bytes: 0,
        access_time: inode.access_time,
        modification_time: inode.modification_time,
        change_time: inode.change_time,
        creation_time: inode.creation_time,
        is_exact: true,
    };
    match inode.content {
        Content::Regular => {
            let missing = || StoreError(format!("regular file {file} has no layout"));
            let summary = summary.ok_or_else(missing)?;
            attributes.size = summary.size;
            attributes.stored_bytes = summary.stored_bytes;
            attributes.modification_time = summary.modification_time;
            attributes.change_time = summary.change_time.max(inode.change_time);
            attributes.is_exact = summary.is_exact;
        }
        Content::Directory { .. } => attributes.size = DIRECTORY_SIZE,
        Content::SymbolicLink { target } => attributes.size = target.len() as u64,
        Content::Special { device, .. } => attributes.device = device,
    }
    Ok(attributes)
}

fn check_time_changes(inode: &Inode, user: &User, changes: &AttributeChanges) -> Result<()> {
    let times = [changes.access_time, changes.modification_time];
    let is_invalid =
        |time| matches!(time, Some(TimeChange::At(Timestamp { nanoseconds: 1_000_000_000.., .. })));
    require_condition(!times.into_iter().any(is_invalid), FileError::InvalidArgument)?;
    match times {
        [None, None] => Ok(()),
        // The kernel adds this time to a truncate, which has its own check.
        [None, Some(TimeChange::Now)] if changes.size.is_some() => Ok(()),
        [Some(TimeChange::Now), Some(TimeChange::Now)] if !inode.is_controlled_by(user) => {
            inode.check_permission(user, WRITE)
        }
        _ => inode.check_owner(user),
    }
}

pub(crate) fn check_changes(inode: &Inode, request: &SetAttributes) -> Result<()> {
    let SetAttributes { user, changes, .. } = request;
    if let Some(size) = changes.size {
        require_condition(!inode.is_directory(), FileError::IsDirectory)?;
        require_condition(inode.is_regular(), FileError::InvalidArgument)?;
        require_condition(size <= MAX_FILE_SIZE, FileError::FileTooLarge)?;
    }
    // The kernel sets `clears_privileges` in a `chown` too, which has its own check.
    let changes_owner = changes.uid.is_some() || changes.gid.is_some();
    let needs_write_access = changes.size.is_some()
        || changes.clears_privileges && !changes_owner && !inode.is_controlled_by(user);
    if needs_write_access && !request.has_write_handle {
        inode.check_permission(user, WRITE)?;
    }
    if let Some(uid) = changes.uid {
        inode.check_owner(user)?;
        require_condition(uid == inode.uid || is_root(user), FileError::NotPermitted)?;
    }
    if let Some(gid) = changes.gid {
        inode.check_owner(user)?;
        require_condition(gid == inode.gid || is_root_or_in_group(user, gid), FileError::NotPermitted)?;
    }
    if changes.mode.is_some() {
        require_condition(inode.get_kind() != FileKind::SymbolicLink, FileError::Unsupported)?;
        inode.check_owner(user)?;
    }
    check_time_changes(inode, user, changes)
}

pub(crate) fn set_attributes(
    transaction: &mut dyn Transaction,
    request: &SetAttributes,
    now: Timestamp,
) -> Result<Attributes> {
    let SetAttributes { user, file, changes, .. } = request;
    let mut inode = get_inode(transaction, *file)?;
    check_changes(&inode, request)?;
    let old_permissions = (inode.uid, inode.gid, inode.mode);

    let clears_privileges = changes.clears_privileges || changes.uid.is_some() || changes.gid.is_some();
    if !inode.is_directory() && (clears_privileges || changes.size.is_some()) {
        remove_file_capabilities(transaction, &mut inode)?;
        if clears_privileges || !is_root(user) {
            inode.mode &= !inode.get_bits_to_clear(user);
        }
    }
    inode.uid = changes.uid.unwrap_or(inode.uid);
    inode.gid = changes.gid.unwrap_or(inode.gid);
    if let Some(mode) = changes.mode {
        inode.mode =
            mode & if is_root_or_in_group(user, inode.gid) { MODE_MASK } else { MODE_MASK & !SET_GID };
        copy_mode_to_acl(transaction, &mut inode)?;
    }
    let resolve_time = |change| if let TimeChange::At(time) = change { time } else { now };
    inode.access_time = changes.access_time.map_or(inode.access_time, resolve_time);
    if let Some(size) = changes.size {
        stripefs_controller_state::truncate_file(transaction, *file, size, now)?;
    }
    match changes.modification_time {
        None => {}
        Some(TimeChange::Now) if changes.size.is_some() => {}
        Some(change) if inode.is_regular() => {
            stripefs_controller_state::set_modification_time(transaction, *file, resolve_time(change), now)?;
        }
        Some(change) => inode.modification_time = resolve_time(change),
    }
    inode.mark_changed(now);
    inode.save_inode(transaction);
    queue_manifest_update(transaction, *file, old_permissions != (inode.uid, inode.gid, inode.mode))?;
    get_attributes(transaction, *file)
}

pub(crate) fn set_striping(
    transaction: &mut dyn Transaction,
    request: &SetStriping,
    now: Timestamp,
) -> Result<()> {
    let mut inode = get_inode(transaction, request.file)?;
    inode.check_owner(&request.user)?;
    let striping = request.striping.clone();
    match &mut inode.content {
        Content::Regular => {
            stripefs_controller_state::set_striping(
                transaction,
                request.file,
                &striping.unwrap_or_default(),
            )?;
            queue_manifest_update(transaction, request.file, false)?;
        }
        Content::Directory { default_striping, .. } => {
            striping
                .iter()
                .try_for_each(|striping| stripefs_controller_state::check_striping(transaction, striping))?;
            *default_striping = striping;
        }
        _ => return Err(FileError::InvalidArgument.into()),
    }
    inode.mark_changed(now);
    inode.save_inode(transaction);
    Ok(())
}
