//! The POSIX namespace, as deterministic functions of a view or a transaction.
//!
//! Where several errors apply, the checks run in the order of Linux's VFS.

pub(crate) mod access_times;
mod acl;
mod acl_changes;
mod attributes;
mod create;
pub(crate) mod depth;
pub(crate) mod directory;
mod extended_attributes;
mod find;
pub(crate) mod import_comparison;
pub(crate) mod import_entries;
pub(crate) mod imports;
pub(crate) mod inode;
mod lease_queries;
pub(crate) mod lost_files;
mod permissions;
pub(crate) mod policy;
mod privileges;
mod queries;
mod rename;
pub(crate) mod trash;
mod unlink;

pub(crate) use acl_changes::set_acl;
pub(crate) use attributes::{check_changes, get_attributes, set_attributes, set_striping};
pub(crate) use create::{create_file, create_root, link_file};
pub(crate) use directory::{StoredEntry, find_entry};
pub(crate) use extended_attributes::{
    get_extended_attribute, is_acl_attribute, list_extended_attributes, set_extended_attribute,
};
pub(crate) use find::find_files;
pub(crate) use inode::{Inode, find_inode, get_inode};
pub(crate) use lease_queries::{LeaseCandidate, list_lease_candidates, read_candidate};
pub(crate) use permissions::WRITE;
pub(crate) use privileges::{describe_privileges, get_privileges, has_privileges};
pub(crate) use queries::{
    PathCache, check_access, check_open, compare_entries, describe_file, find_pool, get_directory_striping,
    get_path, get_path_suffix, get_regular_file, list_ancestors, look_up_name, read_directory, read_link,
};
pub(crate) use rename::rename_file;
pub(crate) use unlink::{delete_orphan, delete_orphan_inode, unlink_file};
