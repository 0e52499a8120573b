//! One page of the search of a directory tree.

use std::collections::BTreeSet;

use stripefs_consensus::View;
use stripefs_controller_state::record::tables::{FILES, SERVERS, TARGETS};
use stripefs_controller_state::record::{FileRecord, SealState};
use stripefs_layout::{FileId, ServerId, TargetId, Timestamp};
use stripefs_protocol::metadata::{
    ArchiveCondition, FileFilter, FileKind, FilterExtension, FindFiles, FoundEntry, MetadataError, Name,
    SearchCursor, SubtreeStatus,
};

use super::access_times::get_tracking_start;
use super::directory::list_entries;
use super::permissions::{EXECUTE, READ};
use super::{get_attributes, get_inode};
use crate::failure::Result;
use crate::state::tables::INODES;

/// Bounds the time for which a request occupies a thread.
const MAX_VISITED_COUNT: usize = 4096;
/// A mount returns the reply as an extended attribute of at most 64 KiB.
const MAX_REPLY_BYTES: usize = 60_000;
/// Bounds the encoding of an entry without its name and cursor.
const ENTRY_OVERHEAD_BYTES: usize = 16;
/// A deeper directory gets a cursor, which bounds the recursion.
const MAX_DEPTH: u8 = 32;
const SCAN_ROW_COUNT: usize = 256;

struct Search<'a> {
    view: &'a dyn View,
    request: &'a FindFiles,
    extension: &'a FilterExtension,
    /// A file needs a target of each: those of the filter's servers, and those of its pool.
    target_sets: Vec<BTreeSet<TargetId>>,
    tracking_start: i64,
    entries: Vec<FoundEntry>,
    visited_count: usize,
    reply_bytes: usize,
}

impl Search<'_> {
    /// Returns [`FoundEntry::is_match`]. It reads only the rows that the filter needs.
    fn match_file(&self, file: FileId, kind: FileKind) -> Result<Option<bool>> {
        let (filter, extension) = (&self.request.filter, self.extension);
        let needs_data = !self.target_sets.is_empty() || extension.archive.is_some();
        if filter.kind.is_some_and(|expected| expected != kind) || needs_data && kind != FileKind::Regular {
            return Ok(Some(false));
        }
        let mut change_time = Timestamp::default();
        if filter.uid.is_some() || extension.access_seconds.is_some() || extension.change_seconds.is_some() {
            let Some(inode) = INODES.get_row(self.view, &file)? else { return Ok(Some(false)) };
            let access_seconds = inode.access_time.seconds.max(self.tracking_start);
            if filter.uid.is_some_and(|uid| uid != inode.uid)
                || extension.access_seconds.as_ref().is_some_and(|range| !range.contains(&access_seconds))
            {
                return Ok(Some(false));
            }
            change_time = inode.change_time;
        }
        let needs_objects = filter.has_size_or_time() || extension.change_seconds.is_some();
        if !needs_data && !needs_objects {
            return Ok(Some(true));
        }
        let matches_values = |size, modification_time: Timestamp, change_time: Timestamp| {
            filter.matches_size_and_time(size, modification_time.seconds)
                && extension.matches_change_time(change_time.seconds)
        };
        let Some(record) = FILES.get_row(self.view, &file)? else {
            let attributes = get_attributes(self.view, file)?;
            return Ok(Some(matches_values(attributes.size, attributes.modification_time, change_time)));
        };
        let has_target =
            |targets: &BTreeSet<_>| list_targets(&record).any(|target| targets.contains(&target));
        if !self.target_sets.iter().all(has_target)
            || extension.archive.is_some_and(|expected| expected != classify_archive_state(&record))
        {
            return Ok(Some(false));
        }
        let is_decidable = record.seal_state == SealState::Sealed || !needs_objects;
        Ok(is_decidable.then(|| {
            matches_values(record.size, record.modification_time, record.change_time.max(change_time))
        }))
    }

    fn visit_file(
        &mut self,
        depth: u8,
        name: Name,
        file: FileId,
        kind: FileKind,
        is_reachable: bool,
    ) -> Result<()> {
        let (index, entry_bytes) = (self.entries.len(), name.0.len() + ENTRY_OVERHEAD_BYTES);
        let is_match = self.match_file(file, kind)?;
        self.visited_count += 1;
        self.reply_bytes += entry_bytes;
        self.entries.push(FoundEntry { depth, name, file, is_match, subtree: SubtreeStatus::Complete });
        let subtree = match kind {
            FileKind::Directory if is_reachable => {
                self.search_directory(depth, SearchCursor::for_directory(file))?
            }
            FileKind::Directory => SubtreeStatus::AccessDenied,
            _ => SubtreeStatus::Complete,
        };
        self.entries[index].subtree = subtree;
        if is_match == Some(false) && subtree == SubtreeStatus::Complete && self.entries.len() == index + 1 {
            self.entries.pop();
            self.reply_bytes -= entry_bytes;
        }
        Ok(())
    }

    fn search_directory(&mut self, depth: u8, mut cursor: SearchCursor) -> Result<SubtreeStatus> {
        let FindFiles { user, filter, .. } = self.request;
        let directory = get_inode(self.view, cursor.directory)?;
        let is_searchable = directory.has_permission(user, EXECUTE);
        // Without search permission, a user learns only the names and kinds.
        let needs_attributes = || {
            *filter != FileFilter { kind: filter.kind, ..FileFilter::default() }
                || *self.extension != FilterExtension::default()
        };
        if !directory.has_permission(user, READ) || !is_searchable && needs_attributes() {
            return Ok(SubtreeStatus::AccessDenied);
        } else if depth == MAX_DEPTH {
            // Ending the page here leaves at most one cursor for each depth.
            self.visited_count = MAX_VISITED_COUNT;
        }
        let mut has_more_entries = directory.has_entries();
        while has_more_entries {
            let mut entries = list_entries(self.view, cursor.directory, cursor.after, SCAN_ROW_COUNT)?;
            entries.retain(|entry| entry.cookie <= cursor.last);
            has_more_entries = entries.len() == SCAN_ROW_COUNT;
            for entry in entries {
                if self.visited_count >= MAX_VISITED_COUNT || self.reply_bytes >= MAX_REPLY_BYTES {
                    return Ok(SubtreeStatus::Incomplete(cursor));
                }
                cursor.after = entry.cookie;
                self.visit_file(depth + 1, entry.name, entry.file, entry.kind, is_searchable)?;
            }
        }
        Ok(SubtreeStatus::Complete)
    }

    /// The user chooses `cursor`, so this checks the path that leads to it.
    fn resume_search(&mut self, cursor: SearchCursor) -> Result<SubtreeStatus> {
        let (mut file, mut is_reachable) = (cursor.directory, true);
        while file != self.request.root {
            let Some((parent, _)) = INODES.get_row(self.view, &file)?.and_then(|inode| inode.first_link)
            else {
                return Ok(SubtreeStatus::Complete);
            };
            let inode = get_inode(self.view, parent)?;
            // Different entries of an ACL may give the two permissions.
            is_reachable &=
                [READ, EXECUTE].into_iter().all(|mask| inode.has_permission(&self.request.user, mask));
            file = parent;
        }
        if is_reachable { self.search_directory(0, cursor) } else { Ok(SubtreeStatus::AccessDenied) }
    }
}

fn classify_archive_state(record: &FileRecord) -> ArchiveCondition {
    match record.archive.stored {
        _ if record.is_released() => ArchiveCondition::Released,
        Some(stored) if stored.is_dirty => ArchiveCondition::Dirty,
        Some(_) => ArchiveCondition::Archived,
        None => ArchiveCondition::Unarchived,
    }
}

/// Returns the target of each replica and shard.
pub(super) fn list_targets(record: &FileRecord) -> impl Iterator<Item = TargetId> {
    let replicas = record.objects.iter().flat_map(|object| &object.replicas);
    let locations = record.list_shards().flat_map(|(_, shard)| shard.list_locations());
    replicas.map(|replica| replica.target).chain(locations.map(|location| location.target))
}

fn list_server_targets(
    view: &dyn View,
    is_selected: impl Fn(ServerId) -> bool,
) -> Result<BTreeSet<TargetId>> {
    let rows = TARGETS.scan_rows(view, &(), None, usize::MAX)?.into_iter();
    Ok(rows.filter(|(_, record)| is_selected(record.server)).map(|(target, _)| target).collect())
}

pub(super) fn list_pool_targets(view: &dyn View, pool: &str) -> Result<BTreeSet<TargetId>> {
    let rows = SERVERS.scan_rows(view, &(), None, usize::MAX)?.into_iter();
    let servers = BTreeSet::from_iter(
        rows.filter(|(_, record)| record.pool.as_deref() == Some(pool)).map(|(server, _)| server),
    );
    list_server_targets(view, |server| servers.contains(&server))
}

/// Refuses a pool or a list of IDs without any server, which would otherwise look like one without data.
fn check_servers(view: &dyn View, filter: &FileFilter, pool: Option<&String>) -> Result<()> {
    if filter.servers.is_empty() && pool.is_none() {
        return Ok(());
    }
    let rows = SERVERS.scan_rows(view, &(), None, usize::MAX)?;
    let is_listed = |id| filter.servers.iter().any(|range| range.contains(id));
    let reason = match pool {
        Some(pool) if !rows.iter().any(|(_, server)| server.pool.as_ref() == Some(pool)) => {
            format!("no storage server is in pool {pool:?}")
        }
        _ if !filter.servers.is_empty() && !rows.iter().any(|(id, _)| is_listed(id)) => {
            "no storage server has one of the listed IDs".into()
        }
        _ => return Ok(()),
    };
    Err(MetadataError::InvalidRequest(reason).into())
}

pub(crate) fn find_files(
    view: &dyn View,
    request: &FindFiles,
    extension: &FilterExtension,
) -> Result<Vec<FoundEntry>> {
    check_servers(view, &request.filter, extension.pool.as_ref())?;
    let (servers, mut target_sets) = (&request.filter.servers, Vec::new());
    if !servers.is_empty() {
        target_sets
            .push(list_server_targets(view, |server| servers.iter().any(|range| range.contains(&server)))?);
    }
    target_sets.extend(extension.pool.as_ref().map(|pool| list_pool_targets(view, pool)).transpose()?);
    let mut search = Search {
        view,
        request,
        extension,
        target_sets,
        tracking_start: get_tracking_start(view)?,
        entries: Vec::new(),
        visited_count: 0,
        reply_bytes: 0,
    };
    let name = Name::default();
    if let Some(cursor) = request.cursor {
        let (file, subtree) = (cursor.directory, SubtreeStatus::Complete);
        search.entries.push(FoundEntry { depth: 0, name, file, is_match: Some(false), subtree });
        search.entries[0].subtree = search.resume_search(cursor)?;
    } else {
        search.visit_file(0, name, request.root, get_inode(view, request.root)?.get_kind(), true)?;
    }
    Ok(search.entries)
}
