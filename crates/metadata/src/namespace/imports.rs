//! The life of an import: passes over its source build a tree without a name, and one command publishes that.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View, encode_value};
use stripefs_controller_state::record::tables::{FAILED_RESTORES, FILES, IMPORT_PROGRESS, IMPORTED_FILES};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::import::{BeginImport, ImportId, ImportPass, ImportStatus, TREE_NAME, UpdateImport};
use stripefs_protocol::metadata::{FileError, GetPaths, MetadataError, Name};

use super::create::{allocate_inode, get_parent_of_new_name};
use super::directory::{get_entry_at, insert_entry, list_entries, remove_entry};
use super::import_comparison::has_written_file;
use super::import_entries::{
    MAX_REMOVALS_PER_COMMAND, ROOT_USER, find_top_ancestor, remove_tree, update_entries,
};
use super::inode::Content;
use super::unlink::delete_inode;
use super::{find_entry, find_inode, get_inode, get_path_suffix};
use crate::failure::{Failure, Result, require_condition};
use crate::state::tables::{IMPORTS, PUBLICATION_TIMES, SOURCE_INODES, get_counters};

/// Each request reads all of them.
const MAX_IMPORT_COUNT: usize = 1024;
const MAX_SCANNED_FAILURE_COUNT: usize = 4096;
const MAX_LISTED_FAILURE_COUNT: usize = 20;
const SWEPT_ROWS_PER_COMMAND: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ImportRecord {
    pub source: Bytes,
    pub parent: FileId,
    pub name: Name,
    /// Only the last pass changes or publishes the tree.
    pub last_pass: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ImportChange {
    /// Returns the [`ImportId`].
    Begin(BeginImport),
    /// Returns whether it is finished, like `Remove`.
    Update(UpdateImport),
    /// Has the destination, whose leases the leader recalls.
    Publish(ImportPass, FileId, Name),
    Remove(ImportId),
    /// Deletes some of the rows that only the passes need.
    Sweep(ImportId),
}

pub(crate) fn refuse_request<T>(reason: String) -> Result<T> {
    Err(MetadataError::InvalidRequest(reason).into())
}

pub(crate) fn is_published(view: &dyn View, import: ImportId) -> Result<bool> {
    Ok(IMPORT_PROGRESS.get_row(view, &import)?.is_some_and(|progress| progress.published.is_some()))
}

pub(crate) fn load_import(view: &dyn View, import: ImportId) -> Result<ImportRecord> {
    IMPORTS
        .get_row(view, &import)?
        .map_or_else(|| refuse_request(format!("import {import} does not exist")), Ok)
}

pub(super) fn load_unpublished_import(
    view: &dyn View,
    ImportPass { import, number }: ImportPass,
) -> Result<ImportRecord> {
    let record = load_import(view, import)?;
    if record.last_pass != number || is_published(view, import)? {
        return refuse_request(format!("another command has continued or removed import {import}"));
    }
    Ok(record)
}

/// Returns whether the unpublished tree of `import` has a file that programs may have written.
pub(crate) fn has_written_tree(view: &dyn View, import: ImportId) -> Result<bool> {
    find_entry(view, import, &TREE_NAME.into())?.map_or(Ok(false), |root| has_written_file(view, &root))
}

fn join_path(parent: &[u8], name: &[u8]) -> Bytes {
    [parent.strip_suffix(b"/").unwrap_or(parent), b"/", name].concat().into()
}

/// Returns the path that `file` gets at the publication, if it is in an unpublished tree. That is relative if the
/// destination's directory is deleted.
pub(crate) fn find_unpublished_path(view: &dyn View, mut file: FileId) -> Result<Option<Bytes>> {
    let import = find_top_ancestor(view, file)?;
    let Some(record) = IMPORTS.get_row(view, &import)? else { return Ok(None) };
    let mut names = Vec::new();
    while let Some(position) = get_inode(view, file)?.first_link.filter(|(parent, _)| *parent != import) {
        names.push(get_entry_at(view, position)?.name.0);
        file = position.0;
    }
    names.push(record.name.0);
    names.reverse();
    let parent = get_path_suffix(view, record.parent, usize::MAX)?.unwrap_or("...".into());
    Ok(Some(join_path(&parent, &names.join(&b'/'))))
}

fn begin_import(transaction: &mut dyn Transaction, request: BeginImport, now: Timestamp) -> Result<ImportId> {
    let BeginImport { source, parent, name, .. } = request;
    let imports = IMPORTS.scan_rows(transaction, &(), None, usize::MAX)?;
    let mut earlier =
        imports.iter().rfind(|(_, record)| record.parent == parent && record.name == name).cloned();
    if let Some((import, record)) =
        earlier.take_if(|(import, _)| is_published(transaction, *import).unwrap_or(true))
        && record.source == source.root
        && find_entry(transaction, parent, &name)?.is_some()
    {
        return Ok(import);
    }
    let directory = get_parent_of_new_name(transaction, &ROOT_USER, parent, &name)?;
    let (import, mut record) = match earlier {
        Some((import, record)) if record.source != source.root => {
            let source = Name(record.source);
            return refuse_request(format!(
                "import {import} has that destination and the source {source:?}; remove it first"
            ));
        }
        Some(earlier) => earlier,
        None if imports.len() >= MAX_IMPORT_COUNT => {
            return refuse_request(format!(
                "the cluster has {MAX_IMPORT_COUNT} imports; remove the finished ones"
            ));
        }
        None => {
            let content =
                Content::Directory { entry_count: 0, default_striping: directory.get_default_striping() };
            let holder = allocate_inode(transaction, content, (0, 0), 0o700, now)?;
            holder.save_inode(transaction);
            (holder.file, ImportRecord { source: source.root, parent, name, last_pass: 0 })
        }
    };
    record.last_pass += 1;
    IMPORTS.put_row(transaction, &import, &record);
    Ok(import)
}

fn publish_import(transaction: &mut dyn Transaction, pass: ImportPass, now: Timestamp) -> Result<()> {
    let import = pass.import;
    if is_published(transaction, import)? {
        return Ok(());
    }
    let ImportRecord { parent, name, .. } = load_unpublished_import(transaction, pass)?;
    get_parent_of_new_name(transaction, &ROOT_USER, parent, &name)?;
    let entry = find_entry(transaction, import, &TREE_NAME.into())?.ok_or(FileError::NotFound)?;
    let mut root = get_inode(transaction, entry.file)?;
    require_condition(root.is_directory(), FileError::NotDirectory)?;
    remove_entry(transaction, (import, entry.cookie), &mut root, now)?;
    insert_entry(transaction, parent, &name, &mut root, now)?;
    root.save_inode(transaction);
    let holder = get_inode(transaction, import)?;
    require_condition(!holder.has_entries(), FileError::NotEmpty)?;
    delete_inode(transaction, &holder)?;
    let mut progress = IMPORT_PROGRESS.get_row(transaction, &import)?.unwrap_or_default();
    progress.published = Some(progress.remaining);
    IMPORT_PROGRESS.put_row(transaction, &import, &progress);
    record_publication(transaction, import, now)
}

/// The IDs of the import's files lie between its own and the last one. That range also has other files.
fn record_publication(transaction: &mut dyn Transaction, import: ImportId, now: Timestamp) -> Result<()> {
    let earlier_time = find_publication_time(transaction, import)?;
    for (file, _) in PUBLICATION_TIMES.scan_rows(transaction, &(), Some(&import), usize::MAX)? {
        PUBLICATION_TIMES.delete_row(transaction, &file);
    }
    let last_file = get_counters(transaction)?.last_file;
    PUBLICATION_TIMES.put_row(transaction, &import, &earlier_time);
    PUBLICATION_TIMES.put_row(transaction, &last_file, &Some(now));
    Ok(())
}

/// Returns the time until which `file` may have been in an unpublished import, where nobody could use it.
pub(super) fn find_publication_time(view: &dyn View, file: FileId) -> Result<Option<Timestamp>> {
    let previous_file = FileId(file.0.saturating_sub(1));
    Ok(PUBLICATION_TIMES.scan_rows(view, &(), Some(&previous_file), 1)?.pop().and_then(|(_, time)| time))
}

/// Returns whether no row is left.
fn sweep_inodes(transaction: &mut dyn Transaction, import: ImportId) -> Result<bool> {
    let rows = SOURCE_INODES.scan_rows(transaction, &import, None, SWEPT_ROWS_PER_COMMAND)?;
    rows.iter().for_each(|(key, _)| SOURCE_INODES.delete_row(transaction, key));
    Ok(rows.len() < SWEPT_ROWS_PER_COMMAND)
}

/// Returns whether nothing is left.
fn remove_import(transaction: &mut dyn Transaction, import: ImportId, now: Timestamp) -> Result<bool> {
    let Some(record) = IMPORTS.get_row(transaction, &import)? else { return Ok(true) };
    let holder = find_inode(transaction, import)?;
    let file_count = IMPORT_PROGRESS.get_row(transaction, &import)?.unwrap_or_default().remaining.file_count;
    if holder.is_none() && file_count > 0 {
        return refuse_request(format!(
            "import {import} is published, and {file_count} files need its source; delete them, or wait for their fills"
        ));
    }
    IMPORTS.put_row(transaction, &import, &ImportRecord { last_pass: record.last_pass + 1, ..record });
    if let Some(entry) = list_entries(transaction, import, 0, 1)?.pop() {
        remove_tree(transaction, (import, entry), &mut MAX_REMOVALS_PER_COMMAND.clone(), now)?;
        return Ok(false);
    } else if !sweep_inodes(transaction, import)? {
        return Ok(false);
    }
    holder.map(|holder| delete_inode(transaction, &holder)).transpose()?;
    IMPORTS.delete_row(transaction, &import);
    // A metadata restore can have moved some of the files to `lost+found`.
    let mut progress = IMPORT_PROGRESS.get_row(transaction, &import)?.unwrap_or_default();
    if progress.remaining.file_count == 0 {
        IMPORT_PROGRESS.delete_row(transaction, &import);
    } else {
        progress.published = Some(progress.remaining);
        IMPORT_PROGRESS.put_row(transaction, &import, &progress);
    }
    Ok(true)
}

pub(crate) fn change_import(
    transaction: &mut dyn Transaction,
    change: ImportChange,
    now: Timestamp,
) -> Result<Bytes> {
    Ok(Bytes::from(match change {
        ImportChange::Begin(request) => encode_value(&begin_import(transaction, request, now)?),
        ImportChange::Update(request) => encode_value(&update_entries(transaction, &request, now)?),
        ImportChange::Publish(pass, ..) => encode_value(&publish_import(transaction, pass, now)?),
        ImportChange::Remove(import) => encode_value(&remove_import(transaction, import, now)?),
        ImportChange::Sweep(import) => encode_value(&sweep_inodes(transaction, import)?),
    }))
}

/// Returns a published import that still has rows of its passes.
pub(crate) fn find_unswept_import(view: &dyn View) -> Result<Option<ImportId>> {
    for (import, progress) in IMPORT_PROGRESS.scan_rows(view, &(), None, usize::MAX)? {
        if progress.published.is_some() && !SOURCE_INODES.scan_rows(view, &import, None, 1)?.is_empty() {
            return Ok(Some(import));
        }
    }
    Ok(None)
}

/// Returns false if the destination's name is absent, or has a file that is older or newer than the published tree.
fn has_published_root(view: &dyn View, import: ImportId, record: &ImportRecord) -> Result<bool> {
    match find_entry(view, record.parent, &record.name)? {
        Some(entry) if entry.file > import => Ok(find_publication_time(view, entry.file)?.is_some()),
        _ => Ok(false),
    }
}

/// Returns the source of an import without a record. A metadata restore puts files of one that is newer than its backup
/// into `lost+found`.
fn find_unrecorded_source(view: &dyn View, import: ImportId) -> Result<Option<Bytes>> {
    let Some(((_, file), ())) = IMPORTED_FILES.scan_rows(view, &import, None, 1)?.pop() else {
        return Ok(None);
    };
    Ok(FILES.get_row(view, &file)?.and_then(|record| Some(record.get_imported_source()?.path.root.clone())))
}

pub(crate) fn list_imports(view: &dyn View) -> Result<Vec<ImportStatus>> {
    let failed_files = FAILED_RESTORES.scan_rows(view, &(), None, MAX_SCANNED_FAILURE_COUNT)?;
    let get_path = |file| get_path_suffix(view, file, GetPaths::LENGTH_LIMIT);
    let describe_import = |import: ImportId, source: Bytes, record: Option<&ImportRecord>| {
        let (progress, mut failures) =
            (IMPORT_PROGRESS.get_row(view, &import)?.unwrap_or_default(), Vec::new());
        for (file, reason) in failed_files.iter().filter(|_| progress.remaining.file_count > 0) {
            if failures.len() < MAX_LISTED_FAILURE_COUNT
                && IMPORTED_FILES.get_row(view, &(import, *file))?.is_some()
            {
                failures.push((*file, get_path(*file)?, reason.clone()));
            }
        }
        let (mut destination, mut published) = (None, progress.published);
        match record {
            None => published = published.or(Some(progress.remaining)),
            Some(record) if published.is_some() && !has_published_root(view, import, record)? => {}
            Some(record) => {
                destination = get_path(record.parent)?.map(|parent| join_path(&parent, &record.name.0))
            }
        }
        let pass = ImportPass { import, number: record.map_or(0, |record| record.last_pass) };
        Ok::<_, Failure>(ImportStatus {
            pass,
            destination,
            source,
            published,
            remaining: progress.remaining,
            failures,
        })
    };
    let mut imports = Vec::new();
    for (import, record) in IMPORTS.scan_rows(view, &(), None, usize::MAX)? {
        imports.push(describe_import(import, record.source.clone(), Some(&record))?);
    }
    for (import, _) in IMPORT_PROGRESS.scan_rows(view, &(), None, usize::MAX)? {
        if IMPORTS.get_row(view, &import)?.is_none()
            && let Some(source) = find_unrecorded_source(view, import)?
        {
            imports.push(describe_import(import, source, None)?);
        }
    }
    Ok(imports)
}
