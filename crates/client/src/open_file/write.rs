//! Writes, hole punches and allocation.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefs_layout::{Layout, ObjectId, intersect_ranges};
use stripefs_protocol::Payload;
use stripefs_protocol::metadata::FileError;
use stripefs_protocol::storage::Operation;

use super::mutate::{Mutation, Outcome};
use super::publish::ReachedSize;
use super::{LockEpoch, MAX_CONCURRENT_PIECE_COUNT, OpenFile};
use crate::Result;

/// Returns the bytes at `range` of `data`, which starts at the file offset `offset`.
pub(super) fn slice_payload(data: &Bytes, offset: u64, range: &Range<u64>) -> Payload {
    Payload::new(data.slice((range.start - offset) as usize..(range.end - offset) as usize))
}

pub(super) fn list_punches(layout: &Layout, range: Range<u64>) -> Vec<(Option<ObjectId>, Operation)> {
    let mut operations = Vec::new();
    for component in layout.list_components(range.clone()) {
        let range = intersect_ranges(&range, &component.range);
        for (index, &object) in component.objects.iter().enumerate() {
            if let Some(first) = component.get_stripe(index).find_owned_range(range.clone()) {
                operations.push((Some(object), Operation::Punch { range: first.start..range.end }));
            }
        }
    }
    operations
}

impl OpenFile {
    /// `data` ends at or before `MAX_FILE_SIZE`.
    pub(crate) async fn write_at(
        self: &Arc<Self>,
        offset: u64,
        data: Bytes,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let range = offset..offset + data.len() as u64;
        let view = self.get_writable_view(range.clone()).await?;
        let recovered_pieces = self.list_recovered_pieces(&range);
        if !recovered_pieces.is_empty() {
            return Box::pin(self.repeat_write(&view.layout, (offset, data), recovered_pieces, lock_epoch))
                .await;
        }
        let operations = view.layout.split_range(range).map(|piece| {
            let data = slice_payload(&data, offset, &piece.range);
            (piece.object, Operation::Write { offset: piece.range.start, data })
        });
        self.apply_operations(&view.layout, operations, lock_epoch).await
    }

    pub(crate) async fn punch_hole(self: &Arc<Self>, range: Range<u64>, lock_epoch: LockEpoch) -> Result<()> {
        // The cached layout may lack components that another client has written to.
        let mut snapshot = self.query_snapshot().await?;
        while self.restore_if_released(&snapshot.view, range.start).await? {
            snapshot = self.query_snapshot().await?;
        }
        let layout = &snapshot.view.layout;
        // Later stripe units may hold only uncopied overflow. The last one is punched past the size, because
        // a write can extend it meanwhile, and each call is atomic within a unit.
        let last_unit = snapshot.size.checked_sub(1).and_then(|offset| layout.get_unit(offset));
        let end = range.end.min(last_unit.map_or(0, |unit| unit.range.end));
        self.apply_operations(layout, list_punches(layout, range.start..end).into_iter(), lock_epoch).await?;
        if range.start.max(end) < range.end {
            // A truncate that is still running may have removed the rest, without having recalled its pages yet.
            self.publish_foreign_change(range.start.max(end)..range.end, ReachedSize::default());
        }
        Ok(())
    }

    /// `range` is not empty.
    pub(crate) async fn allocate(
        self: &Arc<Self>,
        range: Range<u64>,
        extends: bool,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let size = range.end;
        let view = self.get_writable_view(range).await?;
        let last_piece = view.layout.split_range(size - 1..size).filter(|_| extends);
        let operations = last_piece.map(|piece| (piece.object, Operation::Extend { size }));
        self.apply_operations(&view.layout, operations, lock_epoch).await
    }

    async fn apply_operation(
        self: &Arc<Self>,
        layout: &Layout,
        (object, operation): (Option<ObjectId>, Operation),
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let object = object.ok_or(FileError::StaleHandle)?;
        let mutation = Mutation { object, operation: operation.clone(), capability: None, lock_epoch };
        match self.apply_mutation(mutation).await? {
            Outcome::Applied { .. } => Ok(()),
            Outcome::Refused | Outcome::Conflict(_) => {
                self.split_again(layout, object, operation, lock_epoch).await
            }
        }
    }

    /// Applies `operations` in parallel. After an error it starts no more of them, but waits for the rest,
    /// so that none is applied after the error is returned.
    pub(super) async fn apply_operations(
        self: &Arc<Self>,
        layout: &Layout,
        mut operations: impl Iterator<Item = (Option<ObjectId>, Operation)>,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let Some(first) = operations.next() else { return Ok(()) };
        let Some(second) = operations.next() else {
            return self.apply_operation(layout, first, lock_epoch).await;
        };
        let mut running: FuturesUnordered<_> = [first, second]
            .into_iter()
            .map(|operation| self.apply_operation(layout, operation, lock_epoch))
            .collect();
        let mut result = Ok(());
        loop {
            while result.is_ok()
                && running.len() < MAX_CONCURRENT_PIECE_COUNT
                && let Some(operation) = operations.next()
            {
                running.push(self.apply_operation(layout, operation, lock_epoch));
            }
            match running.next().await {
                Some(piece_result) => result = result.and(piece_result),
                None => return result,
            }
        }
    }
}
