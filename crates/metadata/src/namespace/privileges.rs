//! Set-ID bits and file capabilities, which a mount clears when an unprivileged user writes.

use stripefs_consensus::View;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{
    DescribePrivileges, GetPrivileges, PrivilegeDetails, Privileges, SetGroupId,
};

use super::Inode;
use super::extended_attributes::FILE_CAPABILITIES;
use super::permissions::{SET_GID, SET_UID, is_root, is_root_or_in_group};
use crate::failure::Result;
use crate::state::tables::{EXTENDED_ATTRIBUTES, INODES};

fn find_regular_file(view: &dyn View, file: FileId) -> Result<Option<Inode>> {
    Ok(INODES.get_row(view, &file)?.filter(Inode::is_regular))
}

/// Returns whether the write of every unprivileged user clears something.
fn has_effective_privileges(view: &dyn View, file: FileId, inode: &Inode) -> Result<bool> {
    Ok(inode.mode & SET_UID != 0
        || inode.is_set_gid_executable()
        || inode.extended_attribute_count > 0
            && EXTENDED_ATTRIBUTES.get_row(view, &(file, FILE_CAPABILITIES))?.is_some())
}

/// Returns whether the write of any user clears something.
pub(crate) fn has_privileges(view: &dyn View, file: FileId) -> Result<bool> {
    let Some(inode) = find_regular_file(view, file)? else { return Ok(false) };
    Ok(inode.mode & SET_GID != 0 || has_effective_privileges(view, file, &inode)?)
}

pub(crate) fn describe_privileges(view: &dyn View, request: &DescribePrivileges) -> Result<PrivilegeDetails> {
    let Some(inode) = find_regular_file(view, request.file)? else {
        return Ok(PrivilegeDetails { privileges: Privileges::Absent, set_group_id: None });
    };
    let privileges = match has_effective_privileges(view, request.file, &inode)? {
        false => Privileges::Absent,
        true if is_root(&request.user) => Privileges::Kept,
        true => Privileges::Cleared,
    };
    let set_group_id =
        SetGroupId { gid: inode.gid, is_user_exempt: is_root_or_in_group(&request.user, inode.gid) };
    Ok(PrivilegeDetails { privileges, set_group_id: (inode.mode & SET_GID != 0).then_some(set_group_id) })
}

pub(crate) fn get_privileges(
    view: &dyn View,
    GetPrivileges { user, file }: &GetPrivileges,
) -> Result<Privileges> {
    Ok(describe_privileges(view, &DescribePrivileges { user: user.clone(), file: *file })?.privileges)
}
