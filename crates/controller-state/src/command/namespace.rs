//! Changes that the namespace makes inside its own commands. After each but `create_file` commits, the
//! leader calls `Controller::notify_file_changed`.

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{FileId, Generation, MAX_FILE_SIZE, Placement, Striping, Timestamp};
use stripefs_protocol::metadata::{DELETED_FILE_REASON, FileError, MetadataError};

use crate::migration::abort::abort_all_migrations;
use crate::record::archive::ArchiveRecord;
use crate::record::tables::{FILES, SERVERS};
use crate::record::{FileRecord, FileUpdate, SealState};
use crate::{UpdateError, get_cluster_version};

/// The attributes of a regular file that follow from its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileSummary {
    pub generation: Generation,
    pub size: u64,
    pub stored_bytes: u64,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
    /// If false, the file is not sealed and its objects may have a greater size and later times.
    pub is_exact: bool,
    /// A restripe is queued until its swap.
    pub has_queued_migration: bool,
}

pub fn get_file_summary(view: &dyn View, file: FileId) -> Result<Option<FileSummary>, StoreError> {
    Ok(FILES.get_row(view, &file)?.map(|record| FileSummary {
        generation: record.generation,
        size: record.size,
        stored_bytes: record.stored_bytes,
        modification_time: record.modification_time,
        change_time: record.change_time,
        is_exact: record.seal_state == SealState::Sealed,
        has_queued_migration: !record.queued_migrations.is_empty(),
    }))
}

/// Refuses a striping that is out of limits or names an unknown server or pool.
pub fn check_striping(view: &dyn View, striping: &Striping) -> Result<(), UpdateError> {
    striping.validate()?;
    check_placement(view, &striping.placement)
}

pub fn check_placement(view: &dyn View, placement: &Placement) -> Result<(), UpdateError> {
    for server in placement.servers.iter().chain(&placement.first_server) {
        SERVERS.get_row(view, server)?.ok_or(MetadataError::UnknownServer(*server))?;
    }
    if let Some(pool) = &placement.pool
        && !SERVERS
            .scan_rows(view, &(), None, usize::MAX)?
            .iter()
            .any(|(_, server)| server.pool == placement.pool)
    {
        return Err(MetadataError::InvalidRequest(format!("no storage server is in pool {pool:?}")).into());
    }
    Ok(())
}

/// Creates an empty, sealed file without objects.
pub fn create_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    striping: &Striping,
    now: Timestamp,
) -> Result<(), UpdateError> {
    striping.validate()?;
    FILES.put_row(transaction, &file, &FileRecord::new(striping, now));
    Ok(())
}

/// Starts a generation without any other change, unless the file is sealed or being sealed.
pub fn fence_writers(transaction: &mut dyn Transaction, file: FileId) -> Result<(), UpdateError> {
    let mut update = FileUpdate::load(transaction, file)?;
    if update.record.seal_state == SealState::Unsealed {
        update.record.start_barrier(None, false);
    }
    update.store_record()
}

/// Sets the size, and the modification and change times.
pub fn truncate_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    size: u64,
    now: Timestamp,
) -> Result<(), UpdateError> {
    if size > MAX_FILE_SIZE {
        return Err(FileError::FileTooLarge.into());
    }
    let is_version_5 = get_cluster_version(transaction)? >= stripefs_layout::ClusterVersion(5);
    let mut update = FileUpdate::load(transaction, file)?;
    update.delete_proven_size()?;
    let record = &mut update.record;
    // Every rank of an MPI-IO program truncates the new file, which changes only its times.
    let is_new = record.objects.is_empty()
        && record.backing.is_none()
        && record.archive == ArchiveRecord::default()
        && record.migration.is_none()
        && record.queued_migrations.is_empty();
    if !(is_version_5 && is_new && size == record.size) {
        record.start_barrier(Some(size), true);
    }
    record.size = size;
    record.stored_bytes = record.stored_bytes.min(size);
    (record.modification_time, record.change_time) = (now, now);
    update.store_record()
}

pub fn set_modification_time(
    transaction: &mut dyn Transaction,
    file: FileId,
    time: Timestamp,
    now: Timestamp,
) -> Result<(), UpdateError> {
    let mut update = FileUpdate::load(transaction, file)?;
    update.record.start_barrier(None, true);
    (update.record.modification_time, update.record.change_time) = (time, now);
    update.store_record()
}

/// Replaces a change time in the future, which would hide a change of the inode at `now`. Ignores a file without a record.
pub fn reset_change_time(
    transaction: &mut dyn Transaction,
    file: FileId,
    now: Timestamp,
) -> Result<(), StoreError> {
    if let Some(record) =
        FILES.get_row(transaction, &file)?.filter(|record| record.change_time.is_in_future(now))
    {
        FILES.put_row(transaction, &file, &FileRecord { change_time: now, ..record });
    }
    Ok(())
}

/// Replaces the striping of a file without objects.
pub fn set_striping(
    transaction: &mut dyn Transaction,
    file: FileId,
    striping: &Striping,
) -> Result<(), UpdateError> {
    check_striping(transaction, striping)?;
    let mut update = FileUpdate::load(transaction, file)?;
    if !update.record.objects.is_empty() {
        let reason =
            "the file already has objects; only a file that was never written can change its striping";
        return Err(MetadataError::InvalidRequest(reason.into()).into());
    }
    update.record.set_striping(striping.clone());
    update.record.revision += 1;
    update.record.start_barrier(None, false);
    update.store_record()
}

/// Ends the migrations of a file that is unlinked and unlocked, and retires its replicas.
pub fn delete_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    now: Timestamp,
) -> Result<(), UpdateError> {
    let mut update = FileUpdate::load(transaction, file)?;
    abort_all_migrations(&mut update, DELETED_FILE_REASON, now)?;
    Ok(update.delete_record()?)
}
