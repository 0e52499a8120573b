//! Writes and allocation.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefs_coding::FragmentChecksums;
use stripefs_layout::ObjectId;
use stripefs_protocol::Payload;
use stripefs_protocol::metadata::FileError;
use stripefs_protocol::storage::Operation;

use super::coded_write::CodedWrite;
use super::group_commit::Admission;
use super::mutate::{Mutation, Outcome};
use super::view::LayoutView;
use super::{LockEpoch, MAX_CONCURRENT_PIECE_COUNT, OpenFile};
use crate::Result;

/// Returns the bytes at `range` of `data`, which starts at the file offset `offset`.
fn slice_data(data: &Bytes, offset: u64, range: &Range<u64>) -> Bytes {
    data.slice((range.start - offset) as usize..(range.end - offset) as usize)
}

pub(super) fn slice_payload(data: &Bytes, offset: u64, range: &Range<u64>) -> Payload {
    Payload::new(slice_data(data, offset, range))
}

/// One object's part of a call. It is split again if a restripe replaces the object first.
pub(super) struct ObjectOperation {
    /// `None` if the layout has no object there.
    pub(super) object: Option<ObjectId>,
    pub(super) operation: Operation,
    coded_write: CodedWrite,
}

impl ObjectOperation {
    pub(super) fn new(object: Option<ObjectId>, operation: Operation) -> Self {
        Self { object, operation, coded_write: CodedWrite::default() }
    }

    fn create_write(view: &LayoutView, object: Option<ObjectId>, offset: u64, data: Bytes) -> Self {
        let (checksums, data) = FragmentChecksums::compute(data, &view.groups);
        Self {
            object,
            operation: Operation::Write { offset, data },
            coded_write: CodedWrite::from_checksums(checksums),
        }
    }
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
        self.charge_write(data.len() as u64, std::slice::from_ref(&range), Duration::ZERO).await?;
        let view = self.get_writable_view(range.clone()).await?;
        let recovered_pieces = self.list_recovered_pieces(&range);
        if !recovered_pieces.is_empty() {
            return Box::pin(self.repeat_write(&view.layout, (offset, data), recovered_pieces, lock_epoch))
                .await;
        }
        if let Some(unit) = view.layout.get_unit(offset).filter(|unit| range.end <= unit.range.end) {
            let mut operation = ObjectOperation::create_write(&view, unit.object, offset, data.clone());
            let Admission { running: _running, slice, sends } = self.admit_write(&view, &range, &data).await;
            operation.coded_write.shared_slice = slice;
            let mut write = Box::pin(self.apply_operation(operation, lock_epoch));
            if let Some(sends) = sends
                && let Poll::Ready(result) =
                    poll_fn(|context| Poll::Ready(sends.collect_frames(|| write.as_mut().poll(context))))
                        .await
            {
                return result;
            }
            return write.await;
        }
        let operations = view.layout.split_range(range).map(|piece| {
            let data = slice_data(&data, offset, &piece.range);
            ObjectOperation::create_write(&view, piece.object, piece.range.start, data)
        });
        // Boxed, because each caller's future contains this one.
        Box::pin(self.apply_operations(operations, lock_epoch)).await
    }

    /// `range` is not empty.
    pub(crate) async fn allocate(
        self: &Arc<Self>,
        range: Range<u64>,
        extends: bool,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        if !extends {
            return self.confirm_writable_view(range).await;
        }
        let size = range.end;
        let view = self.get_writable_view(range).await?;
        let object = self.find_recovered_extension(size).or_else(|| view.layout.get_unit(size - 1)?.object);
        self.apply_operation(ObjectOperation::new(object, Operation::Extend { size }), lock_epoch).await
    }

    /// Returns once an object has accepted the generation of a layout that has the objects of `range`.
    async fn confirm_writable_view(self: &Arc<Self>, range: Range<u64>) -> Result<()> {
        loop {
            let view = self.get_writable_view(range.clone()).await?;
            let object = view.layout.get_unit(range.end - 1).and_then(|unit| unit.object);
            if self.stat_object(&view, object.ok_or(FileError::StaleHandle)?).await?.is_some() {
                return Ok(());
            }
        }
    }

    async fn apply_operation(
        self: &Arc<Self>,
        ObjectOperation { object, operation, coded_write }: ObjectOperation,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let object = object.ok_or(FileError::StaleHandle)?;
        let mutation = Mutation { object, operation: operation.clone(), capability: None, lock_epoch };
        match self.apply_coded_mutation(mutation, coded_write).await? {
            Outcome::Applied { .. } => Ok(()),
            Outcome::Refused | Outcome::Conflict(_) => self.split_again(operation, lock_epoch).await,
        }
    }

    /// Applies `operations` in parallel. After an error it starts no more of them, but waits for the rest,
    /// so that none is applied after the error is returned.
    pub(super) async fn apply_operations(
        self: &Arc<Self>,
        mut operations: impl Iterator<Item = ObjectOperation>,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let Some(first) = operations.next() else { return Ok(()) };
        let Some(second) = operations.next() else {
            return self.apply_operation(first, lock_epoch).await;
        };
        let mut running: FuturesUnordered<_> = [first, second]
            .into_iter()
            .map(|operation| self.apply_operation(operation, lock_epoch))
            .collect();
        let mut result = Ok(());
        loop {
            while result.is_ok()
                && running.len() < MAX_CONCURRENT_PIECE_COUNT
                && let Some(operation) = operations.next()
            {
                running.push(self.apply_operation(operation, lock_epoch));
            }
            match running.next().await {
                Some(piece_result) => result = result.and(piece_result),
                None => return result,
            }
        }
    }
}
