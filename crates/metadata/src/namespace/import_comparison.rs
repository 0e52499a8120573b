//! Selects the changes that make the entries of an unpublished import equal to those of its source.
//!
//! The selection omits each name with a written file, so that it is safe even for a cluster version whose apply lacks
//! that check.

use stripefs_consensus::View;
use stripefs_controller_state::get_cluster_version;
use stripefs_controller_state::record::tables::FILES;
use stripefs_protocol::import::{
    ImportId, SkipReason, SourceEntry, SourcePath, UpdateImport, UpdatedImportEntries,
};
use stripefs_protocol::metadata::{FileKind, GetPaths, NewFile};

use super::directory::{StoredEntry, list_entries};
use super::import_entries::{
    check_request, check_source_root, find_equal_file, find_imported_inode, find_top_ancestor,
    has_source_attributes, is_written,
};
use super::inode::Content;
use super::{find_entry, get_inode, get_path_suffix};
use crate::failure::Result;

const ENTRIES_PER_PAGE: usize = 1024;

enum Comparison {
    Equal,
    Different,
    Skipped(SkipReason),
}

/// Returns whether `entry`, or a file below it, is written.
pub(super) fn has_written_file(view: &dyn View, entry: &StoredEntry) -> Result<bool> {
    if entry.kind != FileKind::Directory {
        return is_written(view, entry.file);
    }
    let mut cursors = vec![(entry.file, 0)];
    while let Some((directory, after)) = cursors.pop() {
        let entries = list_entries(view, directory, after, ENTRIES_PER_PAGE)?;
        cursors.extend(entries.get(ENTRIES_PER_PAGE - 1).map(|last| (directory, last.cookie)));
        for entry in entries {
            if entry.kind == FileKind::Directory {
                cursors.push((entry.file, 0));
            } else if is_written(view, entry.file)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns `None` unless an update of `entry` would change a written file.
fn compare_written_entry(
    view: &dyn View,
    import: ImportId,
    entry: &SourceEntry,
    stored: Option<&StoredEntry>,
) -> Result<Option<Comparison>> {
    let is_directory = matches!(entry.inode.kind, NewFile::Directory);
    let find_equal_id =
        || find_equal_file(view, import, &entry.inode).map(|equal| equal.map(|(inode, _)| inode.file));
    if let Some(stored) = stored
        && !(is_directory && stored.kind == FileKind::Directory)
        && has_written_file(view, stored)?
    {
        let is_equal = find_equal_id()? == Some(stored.file);
        return Ok(Some(if is_equal { Comparison::Equal } else { Comparison::Skipped(SkipReason::Written) }));
    }
    let imported = find_imported_inode(view, import, entry.inode.version.inode)?;
    let Some(inode) = imported.filter(|_| !is_directory) else { return Ok(None) };
    if !is_written(view, inode.file)? {
        return Ok(None);
    }
    // The backup lacks this link. A doubtful file is in `lost+found`, and must not get a name of the tree.
    let is_missing_link = entry.inode.has_several_links
        && get_cluster_version(view)?.is_current()
        && find_equal_id()?.is_some()
        && find_top_ancestor(view, inode.file)? == import;
    if is_missing_link {
        return Ok(Some(Comparison::Different));
    }
    let path = get_path_suffix(view, inode.file, GetPaths::LENGTH_LIMIT)?;
    Ok(Some(Comparison::Skipped(SkipReason::WrittenElsewhere(path))))
}

fn compare_entry(
    view: &dyn View,
    (import, directory_path): (ImportId, &SourcePath),
    entry: &SourceEntry,
    stored: Option<&StoredEntry>,
) -> Result<Comparison> {
    if let Some(comparison) = compare_written_entry(view, import, entry, stored)? {
        return Ok(comparison);
    }
    let Some((inode, stored_bytes)) = find_equal_file(view, import, &entry.inode)? else {
        return Ok(Comparison::Different);
    };
    // The digest is not enough: a directory keeps its ID while another of the source has its name.
    let mut is_equal = stored.is_some_and(|stored| stored.file == inode.file)
        && (inode.access_time, stored_bytes) == (entry.access_time, entry.inode.stored_bytes)
        && inode.modification_time == entry.inode.version.modification_time
        && has_source_attributes(view, &inode, &entry.inode)?;
    if is_equal && entry.inode.has_several_links {
        // The link in its record may have left the source without a change of the file.
        let (record, path) = (FILES.get_row(view, &inode.file)?, directory_path.join_name(&entry.name));
        is_equal = record
            .as_ref()
            .and_then(|record| record.get_imported_source())
            .is_none_or(|source| source.path == path);
    }
    Ok(if is_equal { Comparison::Equal } else { Comparison::Different })
}

/// Returns what `request` has yet to change, and the response to it once that is nothing.
pub(crate) fn compare_entries(
    view: &dyn View,
    request: &UpdateImport,
) -> Result<(UpdateImport, UpdatedImportEntries)> {
    let (path, directory) = (check_request(view, request)?, request.directory);
    check_source_root(view, request)?;
    let (mut entries, mut removed_names, mut response) =
        (Vec::new(), Vec::new(), UpdatedImportEntries::default());
    for entry in &request.entries {
        let stored = find_entry(view, directory, &entry.name)?;
        match compare_entry(view, (request.pass.import, &path), entry, stored.as_ref())? {
            Comparison::Equal => {}
            Comparison::Different => entries.push(entry.clone()),
            Comparison::Skipped(reason) => {
                response.skipped_names.push((entry.name.clone(), reason));
                continue;
            }
        }
        response.directory.files.extend(stored.map(|stored| stored.file));
    }
    for name in &request.removed_names {
        match find_entry(view, directory, name)? {
            Some(stored) if has_written_file(view, &stored)? => {
                response.skipped_names.push((stored.name, SkipReason::Written))
            }
            stored => removed_names.extend(stored.map(|stored| stored.name)),
        }
    }
    if let Content::Directory { entry_count, .. } = get_inode(view, directory)?.content {
        response.directory.entry_count = entry_count;
    }
    Ok((
        UpdateImport { pass: request.pass, directory, path: request.path.clone(), entries, removed_names },
        response,
    ))
}
