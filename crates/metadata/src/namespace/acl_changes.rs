//! Sets and inherits access control lists, and keeps the mode bits equal to their entries.

use bytes::Bytes;
use stripefs_consensus::Transaction;
use stripefs_layout::Timestamp;
use stripefs_protocol::metadata::{
    ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE, ExtendedAttributeChange, FileError, FileKind,
    SetExtendedAttribute,
};

use super::acl::Acl;
use super::extended_attributes::{insert_attribute, remove_attribute};
use super::permissions::{SET_GID, is_root_or_in_group};
use super::{Inode, get_inode};
use crate::failure::{Result, require_condition};

/// The caller saves `inode`, as for all functions that take one.
fn store_acl(
    transaction: &mut dyn Transaction,
    inode: &mut Inode,
    name: &'static [u8],
    acl: Option<&Acl>,
) -> Result<()> {
    remove_attribute(transaction, inode, Bytes::from_static(name))?;
    acl.map_or(Ok(()), |acl| {
        insert_attribute(transaction, inode, Bytes::from_static(name), &acl.encode_acl())
    })
}

fn store_access_acl(transaction: &mut dyn Transaction, inode: &mut Inode, acl: Option<Acl>) -> Result<()> {
    inode.mode = acl.as_ref().map_or(inode.mode, |acl| inode.mode & !0o777 | acl.get_mode());
    let acl = acl.filter(Acl::is_extended);
    store_acl(transaction, inode, ACCESS_ACL_ATTRIBUTE, acl.as_ref())?;
    inode.access_acl = acl;
    Ok(())
}

/// Follows a `chmod`.
pub(super) fn copy_mode_to_acl(transaction: &mut dyn Transaction, inode: &mut Inode) -> Result<()> {
    let Some(acl) = inode.access_acl.as_ref().map(|acl| acl.with_mode(inode.mode)) else { return Ok(()) };
    store_access_acl(transaction, inode, Some(acl))
}

/// Restricts the mode of a new file by the default ACL of `parent`, or else by `umask`.
pub(super) fn inherit_permissions(
    transaction: &mut dyn Transaction,
    parent: &Inode,
    inode: &mut Inode,
    umask: u16,
) -> Result<()> {
    let Some(default_acl) = parent.read_acl(transaction, DEFAULT_ACL_ATTRIBUTE)? else {
        inode.mode &= !umask;
        return Ok(());
    };
    if inode.is_directory() {
        store_acl(transaction, inode, DEFAULT_ACL_ATTRIBUTE, Some(&default_acl))?;
    }
    let acl = default_acl.with_mode(inode.mode & default_acl.get_mode());
    store_access_acl(transaction, inode, Some(acl))
}

/// Like Linux, it ignores whether the ACL exists.
pub(crate) fn set_acl(
    transaction: &mut dyn Transaction,
    request: &SetExtendedAttribute,
    now: Timestamp,
) -> Result<()> {
    use ExtendedAttributeChange::{Create, Remove, Replace, Set};
    let acl = match &request.change {
        Set(value) | Create(value) | Replace(value) => Acl::decode_acl(value)?,
        Remove => None,
    };
    let mut inode = get_inode(transaction, request.file)?;
    require_condition(inode.get_kind() != FileKind::SymbolicLink, FileError::Unsupported)?;
    let is_default = request.name.0 == DEFAULT_ACL_ATTRIBUTE;
    if is_default && !inode.is_directory() {
        return require_condition(acl.is_none(), FileError::AccessDenied);
    }
    inode.check_owner(&request.user)?;
    require_condition(acl.as_ref().is_none_or(Acl::is_valid), FileError::InvalidArgument)?;
    if is_default {
        store_acl(transaction, &mut inode, DEFAULT_ACL_ATTRIBUTE, acl.as_ref())?;
    } else {
        if acl.is_some() && !is_root_or_in_group(&request.user, inode.gid) {
            inode.mode &= !SET_GID;
        }
        store_access_acl(transaction, &mut inode, acl)?;
        stripefs_controller_state::queue_manifest_update(transaction, request.file, true)?;
    }
    inode.mark_changed(now);
    inode.save_inode(transaction);
    Ok(())
}
