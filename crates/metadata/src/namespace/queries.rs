//! Requests that only read the namespace.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use stripefs_consensus::View;
use stripefs_controller_state::get_cluster_version;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::AccessMode;
use stripefs_protocol::archive::FileDescription;
use stripefs_protocol::metadata::{
    Attributes, CheckAccess, CompareEntries, DirectoryEntry, DirectoryPage, FileError, ListAncestors, Lookup,
    Name, Open, ReadDirectory, StripingReport,
};

use super::directory::{StoredEntry, find_entry, get_entry_at, get_searchable_directory, list_entries};
use super::inode::Content;
use super::permissions::{EXECUTE, READ};
use super::{Inode, get_attributes, get_inode};
use crate::failure::{Result, require_condition};
use crate::state::tables::{CAPABILITY_KEY, INODES};

const MAX_PAGE_ENTRY_COUNT: u32 = 4096;
/// No path within `PATH_MAX` has more components.
const MAX_ANCESTOR_COUNT: usize = 2048;
/// Four times `PATH_MAX`. Each queued migration and each manifest holds the path.
const MAX_ARCHIVED_PATH_LENGTH: usize = 16 << 10;

pub(super) fn find_file(view: &dyn View, request: &Lookup) -> Result<Option<FileId>> {
    let parent = get_searchable_directory(view, &request.user, request.parent)?;
    Ok(match &*request.name.0 {
        b"." => Some(parent.file),
        b".." => Some(parent.get_parent()),
        _ => find_entry(view, parent.file, &request.name)?.map(|entry| entry.file),
    })
}

pub(crate) fn look_up_name(view: &dyn View, request: &Lookup) -> Result<Attributes> {
    get_attributes(view, find_file(view, request)?.ok_or(FileError::NotFound)?)
}

pub(crate) fn compare_entries(view: &dyn View, request: &CompareEntries) -> Result<bool> {
    let [first, second] = request.entries.clone().map(|(parent, name)| -> Result<FileId> {
        Ok(find_file(view, &Lookup { user: request.user.clone(), parent, name })?
            .ok_or(FileError::NotFound)?)
    });
    Ok(first? == second?)
}

pub(crate) fn check_access(view: &dyn View, request: &CheckAccess) -> Result<()> {
    get_inode(view, request.file)?.check_permission(&request.user, request.mask)
}

pub(crate) fn get_regular_file(view: &dyn View, file: FileId) -> Result<Inode> {
    let inode = get_inode(view, file)?;
    require_condition(!inode.is_directory(), FileError::IsDirectory)?;
    require_condition(inode.is_regular(), FileError::InvalidArgument)?;
    Ok(inode)
}

pub(crate) fn check_open(view: &dyn View, request: &Open) -> Result<Attributes> {
    get_regular_file(view, request.file)?.check_permission(&request.user, request.mask)?;
    get_attributes(view, request.file)
}

pub(crate) fn read_link(view: &dyn View, file: FileId) -> Result<Bytes> {
    match get_inode(view, file)?.content {
        Content::SymbolicLink { target } => Ok(target),
        _ => Err(FileError::InvalidArgument.into()),
    }
}

pub(crate) fn read_directory(view: &dyn View, request: &ReadDirectory) -> Result<DirectoryPage> {
    let directory = get_inode(view, request.directory)?;
    require_condition(directory.is_directory(), FileError::NotDirectory)?;
    let key = CAPABILITY_KEY.get_row(view, &())?;
    if !key.as_ref().is_some_and(|key| key.verify_permit(request.permit, directory.file, AccessMode::Read)) {
        directory.check_permission(&request.user, READ)?;
    }
    let permit = key.map(|key| key.sign_permit(directory.file, AccessMode::Read));
    let includes_attributes = request.includes_attributes && directory.has_permission(&request.user, EXECUTE);
    let limit = request.max_entry_count.clamp(1, MAX_PAGE_ENTRY_COUNT) as usize;
    let entries = list_entries(view, directory.file, request.after, limit + 1)?;
    let is_last = entries.len() <= limit;
    let entries = entries.into_iter().take(limit).map(|StoredEntry { name, file, kind, cookie }| {
        let attributes = includes_attributes.then(|| get_attributes(view, file)).transpose()?;
        Ok(DirectoryEntry { name, file, kind, cookie, attributes })
    });
    Ok(DirectoryPage {
        parent: directory.get_parent(),
        entries: entries.collect::<Result<_>>()?,
        is_last,
        permit,
    })
}

/// Returns `None` for a regular file, whose striping the controller reports.
pub(crate) fn get_directory_striping(view: &dyn View, file: FileId) -> Result<Option<StripingReport>> {
    match get_inode(view, file)?.content {
        Content::Regular => Ok(None),
        Content::Directory { default_striping, .. } => Ok(Some(StripingReport::Directory {
            is_set: default_striping.is_some(),
            striping: default_striping.unwrap_or_default(),
        })),
        _ => Err(FileError::InvalidArgument.into()),
    }
}

/// Returns the pool of a regular file, or of a directory's new files. A file that no longer exists has none.
pub(crate) fn find_pool(view: &dyn View, file: FileId) -> Result<Option<String>> {
    Ok(match FILES.get_row(view, &file)? {
        Some(record) => record.get_placement().pool,
        None => INODES.get_row(view, &file)?.and_then(|inode| inode.get_default_striping()?.placement.pool),
    })
}

pub(crate) fn list_ancestors(view: &dyn View, request: &ListAncestors) -> Result<Vec<(FileId, Name)>> {
    let mut link = get_searchable_directory(view, &request.user, request.directory)?.first_link;
    let mut ancestors = Vec::new();
    while let Some(position @ (parent, _)) = link.filter(|_| ancestors.len() < MAX_ANCESTOR_COUNT) {
        ancestors.push((parent, get_entry_at(view, position)?.name));
        link = get_inode(view, parent)?.first_link;
    }
    Ok(ancestors)
}

/// Returns one absolute path of `file`, or `None` if it is unlinked.
pub(crate) fn get_path(view: &dyn View, file: FileId) -> Result<Option<Bytes>> {
    get_path_suffix(view, file, usize::MAX)
}

/// Like [`get_path`], but `...` replaces the components before the one with which the path reaches `length_limit`.
pub(crate) fn get_path_suffix(view: &dyn View, file: FileId, length_limit: usize) -> Result<Option<Bytes>> {
    PathCache::default().get_path_suffix(view, file, length_limit)
}

/// Returns what an archive copy records about a regular file.
pub(crate) fn describe_file(view: &dyn View, file: FileId, now: Timestamp) -> Result<FileDescription> {
    PathCache::default().describe_file(view, file, now)
}

/// The parent and the name of each file on the paths so far. It is valid while no name changes.
#[derive(Default)]
pub(crate) struct PathCache(BTreeMap<FileId, (FileId, Name)>);

impl PathCache {
    pub fn get_path_suffix(
        &mut self,
        view: &dyn View,
        mut file: FileId,
        length_limit: usize,
    ) -> Result<Option<Bytes>> {
        let (mut names, mut length) = (Vec::new(), 0);
        while file != FileId::ROOT && length < length_limit {
            let (parent, name) = match self.0.entry(file) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let Some(position) = INODES.get_row(view, &file)?.and_then(|inode| inode.first_link)
                    else {
                        return Ok(None);
                    };
                    entry.insert((position.0, get_entry_at(view, position)?.name))
                }
            };
            length += 1 + name.0.len();
            names.push(name.0.clone());
            file = *parent;
        }
        names.reverse();
        let prefix = if file == FileId::ROOT { "/" } else { ".../" };
        Ok(Some([prefix.into(), names.join(&b'/')].concat().into()))
    }

    pub fn describe_file(
        &mut self,
        view: &dyn View,
        file: FileId,
        now: Timestamp,
    ) -> Result<FileDescription> {
        let inode = get_regular_file(view, file)?;
        let (uid, gid, mode) = (inode.uid, inode.gid, inode.get_mode_without_acl());
        let mut path = self.get_path_suffix(view, file, usize::MAX)?.unwrap_or_default();
        if path.len() > MAX_ARCHIVED_PATH_LENGTH && get_cluster_version(view)?.is_current() {
            // `tier extract` selects a copy by the start of its path.
            let find_last_separator = |part: &[u8]| part.iter().rposition(|byte| *byte == b'/').unwrap_or(0);
            let start = &path[..find_last_separator(&path[..=MAX_ARCHIVED_PATH_LENGTH / 2])];
            path = [start, b"/...", &path[find_last_separator(&path)..]].concat().into();
        }
        Ok(FileDescription { file, path, uid, gid, mode, archive_time: now, ..FileDescription::default() })
    }
}
