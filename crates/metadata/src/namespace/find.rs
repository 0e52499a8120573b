//! One page of the search of a directory tree.

use std::collections::BTreeSet;

use stripefs_consensus::View;
use stripefs_controller_state::record::tables::{FILES, TARGETS};
use stripefs_controller_state::record::{FileRecord, SealState};
use stripefs_layout::{FileId, TargetId};
use stripefs_protocol::metadata::{
    FileFilter, FileKind, FindFiles, FoundEntry, Name, SearchCursor, SubtreeStatus,
};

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
    /// Those of the filter's servers.
    targets: BTreeSet<TargetId>,
    entries: Vec<FoundEntry>,
    visited_count: usize,
    reply_bytes: usize,
}

impl Search<'_> {
    fn has_selected_target(&self, record: &FileRecord) -> bool {
        let replicas = record.objects.iter().flat_map(|object| &object.replicas);
        let locations = record.list_shards().flat_map(|(_, shard)| shard.list_locations());
        let mut targets =
            replicas.map(|replica| replica.target).chain(locations.map(|location| location.target));
        targets.any(|target| self.targets.contains(&target))
    }

    /// Returns [`FoundEntry::is_match`]. It reads only the rows that the filter needs.
    fn match_file(&self, file: FileId, kind: FileKind) -> Result<Option<bool>> {
        let filter = &self.request.filter;
        let has_servers = !filter.servers.is_empty();
        if filter.kind.is_some_and(|expected| expected != kind)
            || has_servers && kind != FileKind::Regular
            || filter.uid.is_some() && INODES.get_row(self.view, &file)?.map(|inode| inode.uid) != filter.uid
        {
            return Ok(Some(false));
        } else if !has_servers && !filter.has_size_or_time() {
            return Ok(Some(true));
        }
        let Some(record) = FILES.get_row(self.view, &file)? else {
            let attributes = get_attributes(self.view, file)?;
            return Ok(Some(
                filter.matches_size_and_time(attributes.size, attributes.modification_time.seconds),
            ));
        };
        if has_servers && !self.has_selected_target(&record) {
            return Ok(Some(false));
        }
        let is_decidable = record.seal_state == SealState::Sealed || !filter.has_size_or_time();
        Ok(is_decidable.then(|| filter.matches_size_and_time(record.size, record.modification_time.seconds)))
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
        let needs_attributes = || *filter != FileFilter { kind: filter.kind, ..FileFilter::default() };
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

pub(crate) fn find_files(view: &dyn View, request: &FindFiles) -> Result<Vec<FoundEntry>> {
    let servers = &request.filter.servers;
    let rows =
        if servers.is_empty() { Vec::new() } else { TARGETS.scan_rows(view, &(), None, usize::MAX)? };
    let rows =
        rows.into_iter().filter(|(_, record)| servers.iter().any(|range| range.contains(&record.server)));
    let targets = rows.map(|(target, _)| target).collect();
    let mut search = Search { view, request, targets, entries: Vec::new(), visited_count: 0, reply_bytes: 0 };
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
