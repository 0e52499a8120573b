//! Extended attributes in the `user`, `trusted` and `security` namespaces, and those that hold ACLs.

use bytes::Bytes;
use stripefs_consensus::{Transaction, View};
use stripefs_layout::Timestamp;
use stripefs_protocol::metadata::{
    ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE, ExtendedAttributeChange, FileError, GetExtendedAttribute,
    ListExtendedAttributes, Name, SetExtendedAttribute, User,
};

use super::permissions::{READ, STICKY, WRITE, is_root};
use super::{Inode, get_inode};
use crate::failure::{Result, require_condition};
use crate::state::tables::EXTENDED_ATTRIBUTES;

/// This many names of the greatest length fill the 64 KiB that `listxattr` can return.
const MAX_COUNT_PER_FILE: u32 = 256;
const MAX_BYTES_PER_FILE: u32 = 128 << 10;
pub(super) const FILE_CAPABILITIES: Bytes = Bytes::from_static(b"security.capability");

pub(crate) fn is_acl_attribute(name: &Name) -> bool {
    name.0 == ACCESS_ACL_ATTRIBUTE || name.0 == DEFAULT_ACL_ATTRIBUTE
}

fn check_attribute_access(inode: &Inode, user: &User, name: &Name, mask: u8) -> Result<()> {
    require_condition(!name.0.is_empty() && !name.0.contains(&0), FileError::InvalidArgument)?;
    let refusal = if mask == WRITE { FileError::NotPermitted } else { FileError::NoAttribute };
    let prefix_length = name.0.iter().position(|&byte| byte == b'.').map_or(0, |index| index + 1);
    match &name.0[..prefix_length] {
        b"security." => require_condition(mask == READ || is_root(user), refusal)?,
        b"system." if mask == READ && is_acl_attribute(name) => {}
        b"trusted." => require_condition(is_root(user), refusal)?,
        b"user." => {
            require_condition(inode.is_regular() || inode.is_directory(), refusal)?;
            if mask == WRITE && inode.is_directory() && inode.mode & STICKY != 0 {
                inode.check_owner(user)?;
            }
            inode.check_permission(user, mask)?;
        }
        _ => return Err(FileError::Unsupported.into()),
    }
    require_condition(name.0.len() > prefix_length, FileError::InvalidArgument)
}

pub(crate) fn get_extended_attribute(view: &dyn View, request: &GetExtendedAttribute) -> Result<Bytes> {
    check_attribute_access(&get_inode(view, request.file)?, &request.user, &request.name, READ)?;
    let key = (request.file, request.name.0.clone());
    Ok(EXTENDED_ATTRIBUTES.get_row(view, &key)?.ok_or(FileError::NoAttribute)?)
}

fn list_names(view: &dyn View, inode: &Inode) -> Result<Vec<Bytes>> {
    if inode.extended_attribute_count == 0 {
        return Ok(Vec::new());
    }
    let rows = EXTENDED_ATTRIBUTES.scan_rows(view, &inode.file, None, MAX_COUNT_PER_FILE as usize)?;
    Ok(rows.into_iter().map(|((_, name), _)| name).collect())
}

pub(crate) fn list_extended_attributes(
    view: &dyn View,
    request: &ListExtendedAttributes,
) -> Result<Vec<Name>> {
    let names = list_names(view, &get_inode(view, request.file)?)?.into_iter();
    Ok(names.filter(|name| is_root(&request.user) || !name.starts_with(b"trusted.")).map(Name).collect())
}

/// The attribute must not exist. The caller saves `inode`.
pub(super) fn insert_attribute(
    transaction: &mut dyn Transaction,
    inode: &mut Inode,
    name: Bytes,
    value: &Bytes,
) -> Result<()> {
    inode.extended_attribute_count += 1;
    inode.extended_attribute_bytes += (name.len() + value.len()) as u32;
    require_condition(inode.extended_attribute_count <= MAX_COUNT_PER_FILE, FileError::NoSpace)?;
    require_condition(inode.extended_attribute_bytes <= MAX_BYTES_PER_FILE, FileError::NoSpace)?;
    EXTENDED_ATTRIBUTES.put_row(transaction, &(inode.file, name), value);
    Ok(())
}

/// Returns whether the attribute existed. The caller saves `inode`.
pub(super) fn remove_attribute(
    transaction: &mut dyn Transaction,
    inode: &mut Inode,
    name: Bytes,
) -> Result<bool> {
    if inode.extended_attribute_count == 0 {
        return Ok(false);
    }
    let key = (inode.file, name);
    let Some(value) = EXTENDED_ATTRIBUTES.get_row(transaction, &key)? else { return Ok(false) };
    EXTENDED_ATTRIBUTES.delete_row(transaction, &key);
    inode.extended_attribute_count -= 1;
    inode.extended_attribute_bytes -= (key.1.len() + value.len()) as u32;
    Ok(true)
}

pub(super) fn remove_file_capabilities(transaction: &mut dyn Transaction, inode: &mut Inode) -> Result<bool> {
    remove_attribute(transaction, inode, FILE_CAPABILITIES)
}

pub(super) fn delete_extended_attributes(transaction: &mut dyn Transaction, inode: &Inode) -> Result<()> {
    for name in list_names(transaction, inode)? {
        EXTENDED_ATTRIBUTES.delete_row(transaction, &(inode.file, name));
    }
    Ok(())
}

/// Gives the attributes of `inode` to the ID `file`.
pub(super) fn move_extended_attributes(
    transaction: &mut dyn Transaction,
    inode: &Inode,
    file: stripefs_layout::FileId,
) -> Result<()> {
    for name in list_names(transaction, inode)? {
        if let Some(value) = EXTENDED_ATTRIBUTES.get_row(transaction, &(inode.file, name.clone()))? {
            EXTENDED_ATTRIBUTES.put_row(transaction, &(file, name), &value);
        }
    }
    delete_extended_attributes(transaction, inode)
}

pub(crate) fn set_extended_attribute(
    transaction: &mut dyn Transaction,
    request: &SetExtendedAttribute,
    now: Timestamp,
) -> Result<()> {
    use ExtendedAttributeChange::{Create, Remove, Replace, Set};
    let mut inode = get_inode(transaction, request.file)?;
    check_attribute_access(&inode, &request.user, &request.name, WRITE)?;
    let name = &request.name.0;
    match (&request.change, remove_attribute(transaction, &mut inode, name.clone())?) {
        (Create(_), true) => return Err(FileError::AlreadyExists.into()),
        (Replace(_) | Remove, false) => return Err(FileError::NoAttribute.into()),
        (Remove, true) => {}
        (Set(value) | Create(value) | Replace(value), _) => {
            insert_attribute(transaction, &mut inode, name.clone(), value)?;
        }
    }
    inode.mark_changed(now);
    inode.save_inode(transaction);
    Ok(())
}
