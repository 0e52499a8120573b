//! Set-ID bits and file capabilities, which a mount clears when an unprivileged user writes.

use stripefs_consensus::View;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{GetPrivileges, Privileges};

use super::extended_attributes::FILE_CAPABILITIES;
use super::permissions::{SET_UID, is_root};
use crate::failure::Result;
use crate::state::tables::{EXTENDED_ATTRIBUTES, INODES};

pub(crate) fn has_privileges(view: &dyn View, file: FileId) -> Result<bool> {
    let Some(inode) = INODES.get_row(view, &file)?.filter(|inode| inode.is_regular()) else {
        return Ok(false);
    };
    Ok(inode.mode & SET_UID != 0
        || inode.is_set_gid_executable()
        || inode.extended_attribute_count > 0
            && EXTENDED_ATTRIBUTES.get_row(view, &(file, FILE_CAPABILITIES))?.is_some())
}

pub(crate) fn get_privileges(view: &dyn View, request: &GetPrivileges) -> Result<Privileges> {
    Ok(match has_privileges(view, request.file)? {
        false => Privileges::Absent,
        true if is_root(&request.user) => Privileges::Kept,
        true => Privileges::Cleared,
    })
}
