//! POSIX permission rules. User 0 has every capability.

use stripefs_protocol::metadata::{FileError, User};

use super::Inode;
use crate::failure::{Result, require_condition};

pub(super) const READ: u8 = 4;
pub(crate) const WRITE: u8 = 2;
pub(super) const EXECUTE: u8 = 1;

pub(super) const MODE_MASK: u16 = 0o7777;
pub(super) const SET_UID: u16 = 0o4000;
pub(super) const SET_GID: u16 = 0o2000;
pub(super) const STICKY: u16 = 0o1000;
const GROUP_BITS: u16 = 0o070;
const GROUP_EXECUTE: u16 = 0o010;

pub(super) fn is_root(user: &User) -> bool {
    user.uid == 0
}

fn is_in_group(user: &User, gid: u32) -> bool {
    user.gid == gid || user.supplementary_groups.contains(&gid)
}

pub(super) fn is_root_or_in_group(user: &User, gid: u32) -> bool {
    is_root(user) || is_in_group(user, gid)
}

impl Inode {
    pub(super) fn has_permission(&self, user: &User, mask: u8) -> bool {
        if is_root(user) {
            return mask & EXECUTE == 0 || self.is_directory() || self.mode & 0o111 != 0;
        }
        let granted_bits = if user.uid == self.uid {
            self.mode >> 6
        } else if let Some(acl) = &self.access_acl
            // Linux ignores an ACL with an empty mask.
            && self.mode & GROUP_BITS != 0
        {
            return acl.permits_access(user.uid, |gid| is_in_group(user, gid), self.gid, mask);
        } else if is_in_group(user, self.gid) {
            self.mode >> 3
        } else {
            self.mode
        };
        u16::from(mask) & !(granted_bits & 7) == 0
    }

    pub(super) fn check_permission(&self, user: &User, mask: u8) -> Result<()> {
        require_condition(self.has_permission(user, mask), FileError::AccessDenied)
    }

    pub(super) fn is_controlled_by(&self, user: &User) -> bool {
        is_root(user) || user.uid == self.uid
    }

    pub(super) fn check_owner(&self, user: &User) -> Result<()> {
        require_condition(self.is_controlled_by(user), FileError::NotPermitted)
    }

    /// Checks that `user` may remove this directory's entry for `victim`.
    pub(super) fn check_removal(&self, user: &User, victim: &Inode, expects_directory: bool) -> Result<()> {
        self.check_permission(user, WRITE | EXECUTE)?;
        if self.mode & STICKY != 0 && user.uid != self.uid {
            victim.check_owner(user)?;
        }
        match (expects_directory, victim.is_directory()) {
            (true, false) => Err(FileError::NotDirectory.into()),
            (false, true) => Err(FileError::IsDirectory.into()),
            _ => Ok(()),
        }
    }

    pub(super) fn is_set_gid_executable(&self) -> bool {
        self.mode & (SET_GID | GROUP_EXECUTE) == SET_GID | GROUP_EXECUTE
    }

    /// Applies Linux's `protected_hardlinks` rule, which stops users from pinning the files of others.
    pub(super) fn check_link_source(&self, user: &User) -> Result<()> {
        let is_safe = self.is_regular()
            && self.mode & SET_UID == 0
            && !self.is_set_gid_executable()
            && self.has_permission(user, READ | WRITE);
        if is_safe { Ok(()) } else { self.check_owner(user) }
    }

    /// Returns the set-ID bits that a write or a change of owner by `user` clears.
    pub(super) fn get_bits_to_clear(&self, user: &User) -> u16 {
        let keeps_set_gid = !self.is_set_gid_executable() && is_root_or_in_group(user, self.gid);
        self.mode & if keeps_set_gid { SET_UID } else { SET_UID | SET_GID }
    }
}
