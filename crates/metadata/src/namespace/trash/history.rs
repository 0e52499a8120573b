//! What `undelete` needs to return exactly one removal, and to name the files of it that the trash lacks.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View};
use stripefs_controller_state::get_cluster_version;
use stripefs_layout::FileId;
use stripefs_protocol::compute_checksum;
use stripefs_protocol::metadata::{LossReason, LostFile, Name, Removal, RemovalCause, User};

use super::{TrashRecord, get_trash_key, is_known_to};
use crate::failure::Result;
use crate::namespace::Inode;
use crate::state::service_clock::get_command_time;
use crate::state::tables::{
    TRASH, TRASH_CAUSES, TRASH_HISTORIES, TRASH_NAME_LOSSES, TRASH_NAMES, get_counters,
};

/// Keeps the row of a directory small, since each loss rewrites it.
const MAX_LOSS_COUNT: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loss {
    file: LostFile,
    /// The owner and the remover.
    uids: [u32; 2],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DirectoryHistory {
    /// The removal from which the directory was last undeleted.
    pub recovered_removal: Option<Removal>,
    /// The earliest removal first.
    losses: Vec<Loss>,
}

impl DirectoryHistory {
    /// Adds `name_loss` unless the history still has it.
    pub fn list_lost_files(mut self, user: &User, name_loss: Option<Loss>) -> Vec<LostFile> {
        let is_listed = |loss: &Loss| {
            let identity = (&loss.file.name, loss.file.removal);
            self.losses.iter().any(|other| (&other.file.name, other.file.removal) == identity)
        };
        self.losses.extend(name_loss.filter(|loss| !is_listed(loss)));
        self.losses.into_iter().filter(|loss| is_known_to(user, loss.uids)).map(|loss| loss.file).collect()
    }

    fn add_loss(&mut self, loss: Loss) {
        let time = loss.file.removal.service_time;
        self.losses.insert(self.losses.partition_point(|other| other.file.removal.service_time < time), loss);
        if self.losses.len() > MAX_LOSS_COUNT {
            let Loss { file, uids } = self.losses.remove(0);
            let is_alike =
                |other: &&mut Loss| (other.file.removal.cause, other.uids) == (file.removal.cause, uids);
            if let Some(other) = self.losses.iter_mut().find(is_alike) {
                other.file.further_count += file.further_count + 1;
            }
        }
    }
}

fn update_history(
    transaction: &mut dyn Transaction,
    key: FileId,
    update: impl FnOnce(&mut DirectoryHistory),
) -> Result<()> {
    if get_cluster_version(transaction)?.is_current() {
        let mut history = TRASH_HISTORIES.get_row(transaction, &key)?.unwrap_or_default();
        update(&mut history);
        TRASH_HISTORIES.put_row(transaction, &key, &history);
    }
    Ok(())
}

fn has_files_of_name(view: &dyn View, name_key: (FileId, u32)) -> Result<bool> {
    Ok(!TRASH_NAMES.scan_rows(view, &name_key, None, 1)?.is_empty())
}

pub(super) fn insert_name(
    transaction: &mut dyn Transaction,
    file: FileId,
    record: &TrashRecord,
) -> Result<()> {
    if get_cluster_version(transaction)?.is_current() {
        let max_file_id = get_counters(transaction)?.last_file;
        TRASH_NAMES.put_row(transaction, &(record.compute_name_key(), file), &max_file_id);
    }
    Ok(())
}

pub(super) fn delete_name(
    transaction: &mut dyn Transaction,
    file: FileId,
    record: &TrashRecord,
) -> Result<()> {
    let name_key = record.compute_name_key();
    TRASH_NAMES.delete_row(transaction, &(name_key, file));
    if TRASH_NAME_LOSSES.get_row(transaction, &name_key)?.is_some()
        && !has_files_of_name(transaction, name_key)?
    {
        TRASH_NAME_LOSSES.delete_row(transaction, &name_key);
    }
    Ok(())
}

/// The directory's history forgets a loss, after which an earlier file would seem to be the last of its name.
fn record_name_loss(transaction: &mut dyn Transaction, parent_key: FileId, loss: &Loss) -> Result<()> {
    let name_key = (parent_key, compute_checksum(&loss.file.name.0));
    let is_earlier = |other: Loss| other.file.removal.service_time <= loss.file.removal.service_time;
    if has_files_of_name(transaction, name_key)?
        && TRASH_NAME_LOSSES.get_row(transaction, &name_key)?.is_none_or(is_earlier)
    {
        TRASH_NAME_LOSSES.put_row(transaction, &name_key, loss);
    }
    Ok(())
}

pub(super) fn get_removal(view: &dyn View, file: FileId, record: &TrashRecord) -> Result<Removal> {
    let cause = TRASH_CAUSES.get_row(view, &file)?.unwrap_or_default();
    Ok(Removal { cause, service_time: record.service_time })
}

/// Follows the removal of a name of `file`. Returns false if the file has another name.
pub(in crate::namespace) fn record_cause(
    transaction: &mut dyn Transaction,
    file: FileId,
    cause: RemovalCause,
) -> Result<bool> {
    let is_in_trash = TRASH.get_row(transaction, &file)?.is_some();
    if is_in_trash && cause != RemovalCause::Unknown && get_cluster_version(transaction)?.is_current() {
        TRASH_CAUSES.put_row(transaction, &file, &cause);
    }
    Ok(is_in_trash)
}

/// Records that `user` has removed a hard link of a file of `owner_uid`, which was not its last.
pub(in crate::namespace) fn record_lost_link(
    transaction: &mut dyn Transaction,
    (parent, name): (FileId, &Name),
    user: &User,
    cause: RemovalCause,
    owner_uid: u32,
) -> Result<()> {
    let removal = Removal { cause, service_time: get_command_time(transaction)? };
    let file = LostFile { name: name.clone(), removal, reason: LossReason::OtherLink, further_count: 0 };
    let (key, loss) = (get_trash_key(transaction, parent)?, Loss { file, uids: [owner_uid, user.uid] });
    record_name_loss(transaction, key, &loss)?;
    update_history(transaction, key, |history| history.add_loss(loss))
}

/// Precedes the deletion of `record`, the record of `file`.
pub(super) fn record_eviction(
    transaction: &mut dyn Transaction,
    (file, record): (FileId, &TrashRecord),
    owner_uid: u32,
    reason: LossReason,
) -> Result<()> {
    let removal = get_removal(transaction, file, record)?;
    let file = LostFile { name: record.name.clone(), removal, reason, further_count: 0 };
    let loss = Loss { file, uids: [owner_uid, record.remover_uid] };
    record_name_loss(transaction, record.parent_key, &loss)?;
    // Each existing directory would otherwise get a row for good.
    if reason == LossReason::Expired && TRASH.get_row(transaction, &record.parent_key)?.is_none() {
        return Ok(());
    }
    update_history(transaction, record.parent_key, |history| history.add_loss(loss))
}

/// Precedes the undelete of `file`.
pub(super) fn record_recovery(
    transaction: &mut dyn Transaction,
    file: FileId,
    record: &TrashRecord,
) -> Result<()> {
    let mut removal = get_removal(transaction, file, record)?;
    if let RemovalCause::Process(remover) = &mut removal.cause
        && std::mem::take(&mut remover.is_directory_open)
        && let Some(mut history) = TRASH_HISTORIES.get_row(transaction, &record.parent_key)?
        && let Some(Removal { cause: RemovalCause::Process(recovered), .. }) = &mut history.recovered_removal
        && recovered == remover
    {
        // The files that stay in the trash no longer show that this process has walked the directory.
        recovered.is_directory_open = true;
        TRASH_HISTORIES.put_row(transaction, &record.parent_key, &history);
    }
    if record.inode.as_ref().is_some_and(Inode::is_directory) {
        let key = get_trash_key(transaction, file)?;
        update_history(transaction, key, |history| history.recovered_removal = Some(removal))?;
    }
    Ok(())
}
