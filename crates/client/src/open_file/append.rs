//! Appends that are atomic across clients. `docs/protocol.md` describes the overflow.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefs_layout::{Generation, MAX_FILE_SIZE, ObjectId};
use stripefs_protocol::Payload;
use stripefs_protocol::metadata::FileError;
use stripefs_protocol::storage::Operation;

use super::mutate::{Mutation, Outcome};
use super::size::Snapshot;
use super::view::LayoutView;
use super::write::slice_payload;
use super::{LockEpoch, OpenFile};
use crate::Result;

/// The part of an append that `origin` stores past the end of its stripe unit.
pub(super) struct Overflow {
    pub(super) origin: ObjectId,
    pub(super) offset: u64,
    pub(super) data: Bytes,
    pub(super) is_appender: bool,
}

impl Snapshot {
    /// Returns the offset from which truncates after `generation` have discarded bytes, or `u64::MAX`.
    pub(super) fn get_truncate_offset_since(&self, generation: Generation) -> u64 {
        let offsets =
            self.objects.iter().map(|(_, stat)| stat.attributes.get_truncate_offset_since(generation));
        offsets.fold(u64::MAX, u64::min)
    }

    /// Returns the object with the last uncopied overflow, and the part of it after the file's end.
    fn find_uncopied_overflow(&self) -> Option<(ObjectId, Range<u64>)> {
        let (object, stat) = self.objects.iter().max_by_key(|(_, stat)| stat.attributes.append_end)?;
        (self.size < stat.attributes.append_end).then_some((*object, self.size..stat.attributes.append_end))
    }
}

impl LayoutView {
    fn is_unit_boundary(&self, offset: u64) -> bool {
        offset > 0 && self.layout.get_unit(offset).is_none_or(|unit| unit.range.start == offset)
    }
}

impl OpenFile {
    /// `data` is not empty, and fits in one request.
    pub(crate) async fn append(self: &Arc<Self>, data: Bytes, lock_epoch: LockEpoch) -> Result<u64> {
        let data = Payload::new(data);
        let length = data.data.len() as u64;
        let view = self.get_view();
        let known_size = view.get_known_size();
        // The only object of a file knows the size itself.
        let mut known_end =
            (view.objects.len() == 1 && !view.is_unit_boundary(known_size)).then_some((view, known_size));
        loop {
            let (view, minimum_offset) = match known_end.take() {
                Some(known_end) => known_end,
                None => self.find_end(lock_epoch).await?,
            };
            let range = minimum_offset..minimum_offset + length;
            let unit = view.layout.get_unit(minimum_offset).filter(|_| range.end <= MAX_FILE_SIZE);
            let unit = unit.ok_or(FileError::FileTooLarge)?;
            let Some(object) = unit.object.filter(|_| view.is_writable(range.clone())) else {
                self.get_writable_view(range).await?;
                continue;
            };
            let unit_end = unit.range.end;
            // Keeps the object after a restripe, until the overflow is copied.
            let Some(_in_flight) = self.allocate_write_number(object) else { continue };
            let operation = Operation::Append { minimum_offset, unit_end, data: data.clone() };
            let mutation = Mutation { object, operation, capability: Some(view.capability), lock_epoch };
            let Outcome::Applied { offset } = self.apply_mutation(mutation).await? else { continue };
            if offset + length > unit_end {
                let overflow = data.data.slice((unit_end.saturating_sub(offset)) as usize..);
                let overflow =
                    Overflow { origin: object, offset: unit_end, data: overflow, is_appender: true };
                self.finish_overflow(view, overflow, lock_epoch).await?;
            }
            return Ok(offset);
        }
    }

    /// Returns a layout, and a size that the file had in it with no uncopied overflow.
    async fn find_end(self: &Arc<Self>, lock_epoch: LockEpoch) -> Result<(Arc<LayoutView>, u64)> {
        let mut previous_end = None;
        loop {
            let snapshot = self.query_snapshot().await?;
            let (view, size) = (&snapshot.view, snapshot.size);
            if let Some((origin, range)) = snapshot.find_uncopied_overflow() {
                if let Some(response) = self.read_object(view, origin, range).await? {
                    let overflow =
                        Overflow { origin, offset: size, data: response.data.data, is_appender: false };
                    self.write_overflow(view, &overflow, lock_epoch).await?;
                }
                continue;
            }
            // The objects answer at different times. A size at a boundary may come from the copy of an
            // overflow's middle, whose origin answered before the append. The next snapshot shows that one.
            let end = Some((view.get_generation(), size));
            if !view.is_unit_boundary(size) || std::mem::replace(&mut previous_end, end) == end {
                return Ok((view.clone(), size));
            }
        }
    }

    /// Copies the overflow of this client's append in `view`, except what a later truncate has discarded.
    pub(super) async fn finish_overflow(
        self: &Arc<Self>,
        mut view: Arc<LayoutView>,
        mut overflow: Overflow,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let generation = view.get_generation();
        while !overflow.data.is_empty() && !self.write_overflow(&view, &overflow, lock_epoch).await? {
            let snapshot = self.query_snapshot().await?;
            if snapshot.view.is_replaced(overflow.origin) && !view.is_replaced(overflow.origin) {
                return self.finish_frozen_overflow(&view.layout, generation, overflow, lock_epoch).await;
            }
            let limit = snapshot.get_truncate_offset_since(generation);
            overflow.data.truncate(limit.saturating_sub(overflow.offset) as usize);
            view = snapshot.view.clone();
        }
        Ok(())
    }

    /// Writes `overflow` in ascending order, so that the size never passes a missing piece. Returns false
    /// if `view` is outdated.
    async fn write_overflow(
        self: &Arc<Self>,
        view: &LayoutView,
        overflow: &Overflow,
        lock_epoch: LockEpoch,
    ) -> Result<bool> {
        let &Overflow { origin, offset, ref data, is_appender } = overflow;
        let range = offset..offset + data.len() as u64;
        if !view.is_writable(range.clone()) {
            self.get_writable_view(range).await?;
            return Ok(false);
        }
        for piece in view.layout.split_range(range) {
            let object = piece.object.ok_or(FileError::StaleHandle)?;
            let operation = if object == origin {
                Operation::Extend { size: piece.range.end }
            } else {
                let data = slice_payload(data, offset, &piece.range);
                Operation::CopyOverflow { offset: piece.range.start, data, is_appender }
            };
            let mutation = Mutation { object, operation, capability: Some(view.capability), lock_epoch };
            if let Outcome::Refused = self.apply_mutation(mutation).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
