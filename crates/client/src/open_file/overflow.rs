//! Copies the part of an append that crosses its stripe unit's end to the objects that own those bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefs_layout::{Generation, ObjectId, subtract_ranges};
use stripefs_protocol::history::ObjectAttributes;
use stripefs_protocol::metadata::{FileError, ListFreedTruncates};
use stripefs_protocol::storage::{MapObject, Operation};
use stripefs_rpc::Lane;

use super::OpenFile;
use super::mutate::{Mutation, Outcome};
use super::size::Snapshot;
use super::view::LayoutView;
use super::write::slice_payload;
use crate::{Error, Result};

/// The part of an append that `origin` stores past the end of its stripe unit.
pub(super) struct Overflow {
    pub(super) origin: ObjectId,
    /// The generation in which it was stored or read.
    pub(super) generation: Generation,
    pub(super) offset: u64,
    pub(super) data: Bytes,
    pub(super) is_appender: bool,
}

impl Snapshot {
    /// Returns the object with the last uncopied overflow, and the part of it after the file's end.
    fn find_uncopied_overflow(&self) -> Option<(ObjectId, Range<u64>)> {
        let (object, stat) = self.objects.iter().max_by_key(|(_, stat)| stat.attributes.append_end)?;
        (self.size < stat.attributes.append_end).then_some((*object, self.size..stat.attributes.append_end))
    }
}

impl OpenFile {
    /// Copies whatever overflow is uncopied at the end of the file, and returns a snapshot without one.
    pub(super) async fn complete_last_append(self: &Arc<Self>) -> Result<Arc<Snapshot>> {
        loop {
            let snapshot = self.query_snapshot().await?;
            let Some((origin, range)) = snapshot.find_uncopied_overflow() else { return Ok(snapshot) };
            let (view, offset) = (&snapshot.view, range.start);
            if let Some(response) = self.read_object(view, origin, range).await? {
                let (generation, data) = (view.get_generation(), response.data.data);
                let overflow = Overflow { origin, generation, offset, data, is_appender: false };
                self.write_overflow(view, &overflow, u64::MAX).await?;
            }
        }
    }

    /// Copies the overflow of this client's append, except what a later truncate has discarded.
    pub(super) async fn finish_overflow(self: &Arc<Self>, overflow: &Overflow) -> Result<()> {
        let (mut view, mut limit) = (self.get_view(), Some(u64::MAX));
        limit.take_if(|_| view.get_generation() != overflow.generation);
        loop {
            if let Some(limit) = limit
                && (limit <= overflow.offset || self.write_overflow(&view, overflow, limit).await?)
            {
                return Ok(());
            }
            let snapshot = self.query_snapshot().await?;
            (view, limit) = (snapshot.view.clone(), self.find_truncate_offset(&snapshot, overflow).await?);
        }
    }

    /// Returns the offset from which truncates up to `snapshot` have discarded `overflow`, which is `u64::MAX`
    /// without one. Returns `None` if `snapshot` is outdated.
    async fn find_truncate_offset(
        self: &Arc<Self>,
        snapshot: &Snapshot,
        &Overflow { origin, generation, .. }: &Overflow,
    ) -> Result<Option<u64>> {
        let view = &snapshot.view;
        let mut objects: Vec<_> =
            snapshot.objects.iter().map(|(object, stat)| (*object, stat.attributes.clone())).collect();
        // Only the objects that a restripe has replaced know the truncates before it.
        if view.is_replaced(origin) {
            for frozen in &view.frozen_objects {
                match self.stat_object(view, frozen.route.object).await {
                    Ok(Some((object, stat))) => objects.push((object, stat.attributes)),
                    Ok(None) => return Ok(None),
                    Err(Error::ObjectFreed { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            for (object, truncates) in
                self.context.call_metadata(ListFreedTruncates { file: self.id }).await?
            {
                objects.push((object, ObjectAttributes { truncates, ..ObjectAttributes::default() }));
            }
            if objects.iter().all(|(object, _)| *object != origin) {
                return Err(Error::ObjectFreed { file: self.id, object: origin });
            }
        }
        let offsets = objects.iter().map(|(_, attributes)| attributes.get_truncate_offset_since(generation));
        Ok(Some(offsets.fold(u64::MAX, u64::min)))
    }

    /// Writes `overflow` up to `limit` in ascending order, so that the size never passes a missing piece. Returns
    /// false if `view` is outdated.
    async fn write_overflow(
        self: &Arc<Self>,
        view: &LayoutView,
        overflow: &Overflow,
        limit: u64,
    ) -> Result<bool> {
        let range = overflow.offset..limit.min(overflow.offset + overflow.data.len() as u64);
        if !view.is_writable(range.clone()) {
            self.get_writable_view(range).await?;
            return Ok(false);
        }
        for piece in view.layout.split_range(range) {
            let object = piece.object.ok_or(FileError::StaleHandle)?;
            if !self.write_overflow_piece(view, overflow, object, piece.range).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The file ended before `range` when the append took effect, so any write there is newer and must survive.
    /// For the same reason the copy needs none of the caller's locks.
    async fn write_overflow_piece(
        self: &Arc<Self>,
        view: &LayoutView,
        overflow: &Overflow,
        object: ObjectId,
        range: Range<u64>,
    ) -> Result<bool> {
        // The first one is last.
        let (mut holes, mut mapped_version) = (vec![range], None);
        while let Some(hole) = holes.pop() {
            let operation = if object == overflow.origin {
                Operation::Extend { size: hole.end }
            } else {
                let (data, is_appender) =
                    (slice_payload(&overflow.data, overflow.offset, &hole), overflow.is_appender);
                Operation::CopyOverflow { offset: hole.start, data, is_appender, mapped_version }
            };
            let (capability, lock_epoch) = (Some(view.capability), self.get_lock_epoch());
            match self.apply_mutation(Mutation { object, operation, capability, lock_epoch }).await {
                Ok(Outcome::Applied { .. }) => {}
                Ok(Outcome::Refused) | Err(Error::LockLost(_)) => return Ok(false),
                Ok(Outcome::Conflict(version)) => {
                    let Some(found) = self.list_holes(view, object, hole.clone()).await? else {
                        return Ok(false);
                    };
                    holes.extend(found.into_iter().rev());
                    mapped_version = Some(version);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Returns `None` if `view` is outdated.
    async fn list_holes(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        range: Range<u64>,
    ) -> Result<Option<Vec<Range<u64>>>> {
        let (mut data_ranges, mut start) = (Vec::new(), range.start);
        while start < range.end {
            let build_call = |access| MapObject { access, range: start..range.end };
            let Some(page) = self.query_object(view, object, Lane::Control, build_call, |_| true).await?
            else {
                return Ok(None);
            };
            data_ranges.extend(page.data_ranges);
            start = page.end;
        }
        Ok(Some(subtract_ranges(range, data_ranges)))
    }
}
