//! The history that an object serves while its write set is too small to commit. Reads see its tail, so a later epoch
//! needs it even if every disk of that write set is lost.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View, decode_value, encode_value};
use stripefs_layout::{Epoch, FileId, ObjectId};
use stripefs_protocol::peer::ReplicaSummary;
use stripefs_protocol::{Frame, compute_checksum};

use crate::UpdateError;
use crate::record::tables::{FILES, SAVED_HISTORIES, SAVED_HISTORY_PARTS};

const PART_SIZE: usize = 1 << 20;

/// The epoch, and the checksum of the encoded history, which separates the parts of concurrent attempts.
pub type HistoryId = (u64, u32);

/// The parts of a history must be applied in order.
#[derive(Clone, Serialize, Deserialize)]
pub struct HistoryPart {
    file: FileId,
    object: ObjectId,
    id: HistoryId,
    index: u32,
    is_last: bool,
    data: Vec<u8>,
}

/// Omits the file data.
impl std::fmt::Debug for HistoryPart {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "part {} of history {:?} of object {}", self.index, self.id, self.object)
    }
}

pub fn split_history(file: FileId, object: ObjectId, history: &ReplicaSummary) -> Vec<HistoryPart> {
    let Frame { header, attachments } = Frame::encode(history);
    let encoded = encode_value(&(header, attachments));
    let id = (history.position.activated_epoch.0, compute_checksum(&encoded));
    let part_count = encoded.len().div_ceil(PART_SIZE) as u32;
    let parts = (0..).zip(encoded.chunks(PART_SIZE));
    parts
        .map(|(index, data)| HistoryPart {
            file,
            object,
            id,
            index,
            is_last: index + 1 == part_count,
            data: data.to_vec(),
        })
        .collect()
}

pub fn find_saved_epoch(view: &dyn View, object: ObjectId) -> Result<Option<Epoch>, StoreError> {
    Ok(SAVED_HISTORIES.get_row(view, &object)?.map(|(epoch, _)| Epoch(epoch)))
}

pub fn count_history_bytes(view: &dyn View, object: ObjectId) -> Result<u64, StoreError> {
    let parts = SAVED_HISTORY_PARTS.scan_rows(view, &object, None, usize::MAX)?;
    Ok(parts.iter().map(|(_, data)| data.len() as u64).sum())
}

/// Reads all saved histories.
pub fn count_saved_bytes(view: &dyn View) -> Result<u64, StoreError> {
    const PARTS_PER_PAGE: usize = 16;
    let (mut total_bytes, mut after) = (0, None);
    loop {
        let parts = SAVED_HISTORY_PARTS.scan_rows(view, &(), after.as_ref(), PARTS_PER_PAGE)?;
        let Some((last_key, _)) = parts.last() else { return Ok(total_bytes) };
        after = Some(*last_key);
        total_bytes += parts.iter().map(|(_, data)| data.len() as u64).sum::<u64>();
    }
}

/// Returns the saved history of `object`, if it is from an epoch before `epoch`.
pub fn load_history(
    view: &dyn View,
    object: ObjectId,
    epoch: Epoch,
) -> Result<Option<Box<ReplicaSummary>>, StoreError> {
    let Some(id) = SAVED_HISTORIES.get_row(view, &object)?.filter(|id| Epoch(id.0) < epoch) else {
        return Ok(None);
    };
    let parts = SAVED_HISTORY_PARTS.scan_rows(view, &(object, id), None, usize::MAX)?;
    let encoded: Vec<u8> = parts.into_iter().flat_map(|(_, data)| data).collect();
    let (header, attachments) = decode_value(&encoded)?;
    let history = Frame { header, attachments }.decode().map(Some);
    history
        .map_err(|error| StoreError(format!("cannot decode the saved history of object {object}: {error}")))
}

pub(super) fn save_part(transaction: &mut dyn Transaction, part: HistoryPart) -> Result<(), UpdateError> {
    let HistoryPart { file, object, id, index, is_last, data } = part;
    let epoch = Some(Epoch(id.0));
    let record = FILES.get_row(transaction, &file)?;
    if record.and_then(|record| Some(record.find_object(object)?.get_epoch())) != epoch {
        return Err(UpdateError::from_conflict("an object has a new epoch"));
    }
    if find_saved_epoch(transaction, object)? == epoch {
        return Ok(());
    }
    SAVED_HISTORY_PARTS.put_row(transaction, &(object, (id, index)), &data);
    if is_last {
        replace_history(transaction, object, Some(id))?;
    }
    Ok(())
}

/// Makes `id` the saved history of `object`, and deletes the parts of all others.
pub(crate) fn replace_history(
    transaction: &mut dyn Transaction,
    object: ObjectId,
    id: Option<HistoryId>,
) -> Result<(), StoreError> {
    let parts = SAVED_HISTORY_PARTS.scan_rows(transaction, &object, None, usize::MAX)?;
    match id {
        Some(id) => SAVED_HISTORIES.put_row(transaction, &object, &id),
        None if parts.is_empty() => {}
        None => SAVED_HISTORIES.delete_row(transaction, &object),
    }
    for (key @ (_, (part_id, _)), _) in parts {
        if Some(part_id) != id {
            SAVED_HISTORY_PARTS.delete_row(transaction, &key);
        }
    }
    Ok(())
}
