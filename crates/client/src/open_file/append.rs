//! Appends that are atomic across clients. `docs/protocol.md` describes the overflow.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use stripefs_layout::{Generation, MAX_FILE_SIZE, ObjectId};
use stripefs_protocol::Payload;
use stripefs_protocol::metadata::FileError;
use stripefs_protocol::storage::Operation;

use super::mutate::{Mutation, Outcome};
use super::size::Snapshot;
use super::view::LayoutView;
use super::write::slice_payload;
use super::{LockEpoch, OpenFile};
use crate::{MAX_APPEND_SIZE, Result};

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

    /// Returns each object that could still accept an append which reaches the file's last stripe unit,
    /// with the end of its unit before that one. Appends alone leave no such object, since they fill units.
    fn list_unfilled_units(&self) -> BTreeMap<ObjectId, u64> {
        let layout = &self.view.layout;
        let end = layout.get_unit(self.size).map_or(0, |unit| unit.range.start);
        let units = layout.split_range(self.size.saturating_sub(MAX_APPEND_SIZE)..end);
        let mut unit_ends: BTreeMap<_, _> =
            units.filter_map(|unit| Some((unit.object?, unit.range.end))).collect();
        for (object, stat) in &self.objects {
            if unit_ends.get(object).is_some_and(|unit_end| *unit_end <= stat.attributes.size) {
                unit_ends.remove(object);
            }
        }
        unit_ends
    }
}

impl LayoutView {
    fn is_unit_boundary(&self, offset: u64) -> bool {
        offset > 0 && self.layout.get_unit(offset).is_none_or(|unit| unit.range.start == offset)
    }
}

impl OpenFile {
    /// `data` is not empty, and fits in one request. Returns `None` if the file does not end at `expected_offset`.
    pub(crate) async fn append(
        self: &Arc<Self>,
        data: Bytes,
        expected_offset: Option<u64>,
        lock_epoch: LockEpoch,
    ) -> Result<Option<u64>> {
        let is_exact = expected_offset.is_some();
        let data = Payload::new(data);
        if let Some(offset) = self.repeat_append(&data, lock_epoch).await? {
            return Ok(Some(offset));
        }
        let length = data.data.len() as u64;
        let view = self.get_view();
        let known_size = view.get_known_size();
        // The only object of a file knows the size itself.
        let mut known_end = (!is_exact && view.objects.len() == 1 && !view.is_unit_boundary(known_size))
            .then_some((view, known_size));
        loop {
            let (view, minimum_offset) = match known_end.take() {
                Some(known_end) => known_end,
                None => self.find_end(lock_epoch).await?,
            };
            if expected_offset.is_some_and(|offset| offset != minimum_offset) {
                return Ok(None);
            }
            let range = minimum_offset..minimum_offset.saturating_add(length);
            let unit = view.layout.get_unit(minimum_offset).filter(|_| range.end <= MAX_FILE_SIZE);
            let unit = unit.ok_or(FileError::FileTooLarge)?;
            let Some(object) = unit.object.filter(|_| view.is_writable(range.clone())) else {
                self.get_writable_view(range).await?;
                continue;
            };
            let unit_end = unit.range.end;
            // Keeps the object after a restripe, until the overflow is copied.
            let Some(_in_flight) = self.allocate_write_number(object) else { continue };
            let operation = Operation::Append { minimum_offset, is_exact, unit_end, data: data.clone() };
            let mutation = Mutation { object, operation, capability: Some(view.capability), lock_epoch };
            let Outcome::Applied { offset } = self.apply_mutation(mutation).await? else { continue };
            if offset.saturating_add(length) > unit_end {
                let overflow = data.data.slice((unit_end.saturating_sub(offset)) as usize..);
                let overflow =
                    Overflow { origin: object, offset: unit_end, data: overflow, is_appender: true };
                self.finish_overflow(view, overflow, lock_epoch).await?;
            }
            return Ok(Some(offset));
        }
    }

    /// Returns a layout and a size that the file had in it. If the layout is writable there, no overflow from
    /// an earlier stripe unit can still arrive after that size.
    async fn find_end(self: &Arc<Self>, lock_epoch: LockEpoch) -> Result<(Arc<LayoutView>, u64)> {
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
            let unfilled_units = snapshot.list_unfilled_units();
            if unfilled_units.is_empty() || !view.is_writable(size..size + 1) {
                return Ok((view.clone(), size));
            }
            // A delayed append in such a unit would overflow onto this one. Once the unit is full, that
            // append is either refused or shown by the next snapshot. The file's size does not change.
            let fill_unit = |(object, size)| {
                let operation = Operation::Extend { size };
                self.apply_mutation(Mutation {
                    object,
                    operation,
                    capability: Some(view.capability),
                    lock_epoch,
                })
            };
            try_join_all(unfilled_units.into_iter().map(fill_unit)).await?;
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
                let stripe = view.layout.find_stripe(overflow.origin);
                return self.finish_frozen_overflow(stripe, generation, overflow, lock_epoch).await;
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
