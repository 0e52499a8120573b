//! Appends that are atomic across clients. `docs/internals/protocol.md` describes the overflow.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stripefs_layout::{MAX_FILE_SIZE, ObjectId, Sequence};
use stripefs_protocol::Payload;
use stripefs_protocol::metadata::FileError;
use stripefs_protocol::storage::{Operation, StorageError};

use super::mutate::{Mutation, Outcome};
use super::overflow::{Overflow, OverflowDestination, OverflowPlan};
use super::size::Snapshot;
use super::view::LayoutView;
use super::{LockEpoch, OpenFile};
use crate::{Error, MAX_APPEND_SIZE, Result};

impl Snapshot {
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
    pub(super) fn is_unit_boundary(&self, offset: u64) -> bool {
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
        self.charge_write(length, &[], Duration::ZERO).await?;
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
            let operation = Operation::Append { minimum_offset, is_exact, unit_end, data: data.clone() };
            // The append can start as late as the unit's end.
            let overflow_range = unit_end..(unit_end + length).min(MAX_FILE_SIZE);
            let plan = match operation.can_overflow() {
                true => self.prepare_overflow(&view, object, overflow_range, lock_epoch).await?,
                false => Some(OverflowPlan::default()),
            };
            let Some(plan) = plan else { continue };
            self.clear_writer_privileges(&view).await?;
            let mutation = Mutation { object, operation, capability: Some(view.capability), lock_epoch };
            if let Some(offset) = self.apply_append(mutation, plan).await? {
                return Ok(Some(offset));
            }
        }
    }

    /// Fails unless `range` can take an overflow from `origin`, since no error can withdraw a stored append.
    /// Returns `None` if `view` is outdated.
    async fn prepare_overflow(
        self: &Arc<Self>,
        view: &LayoutView,
        origin: ObjectId,
        range: Range<u64>,
        lock_epoch: LockEpoch,
    ) -> Result<Option<OverflowPlan>> {
        if !view.is_writable(range.clone()) {
            return self.get_writable_view(range).await.map(|_| None);
        }
        let objects: BTreeSet<_> = view.layout.split_range(range).filter_map(|piece| piece.object).collect();
        let check_space = |object| async move {
            let (operation, capability) = (Operation::CheckSpace, Some(view.capability));
            let outcome = self.apply_mutation(Mutation { object, operation, capability, lock_epoch }).await?;
            let state = outcome.get_offset().map(Sequence).zip(view.layout.find_stripe(object));
            Ok::<_, Error>(state.map(|(sequence, stripe)| OverflowDestination { object, stripe, sequence }))
        };
        let destinations =
            try_join_all(objects.into_iter().filter(|object| *object != origin).map(check_space)).await?;
        let destinations: Option<Vec<_>> = destinations.into_iter().collect();
        Ok(destinations.map(|destinations| OverflowPlan {
            origin_stripe: view.layout.find_stripe(origin),
            destinations,
        }))
    }

    /// Applies the append `mutation` wholly or not at all. Returns its offset, or `None` if it was refused.
    pub(super) async fn apply_append(
        self: &Arc<Self>,
        mutation: Mutation,
        plan: OverflowPlan,
    ) -> Result<Option<u64>> {
        let (Operation::Append { unit_end, data, .. }, Some(capability), true) =
            (mutation.operation.clone(), mutation.capability, mutation.operation.can_overflow())
        else {
            return Ok(self.apply_mutation(mutation).await?.get_offset());
        };
        let (file, origin) = (self.clone(), mutation.object);
        let append = async move {
            // Keeps the object after a restripe, until the overflow is copied.
            let _in_flight = file.allocate_write_number(origin);
            let result = file.apply_mutation(mutation).await.map(Outcome::get_offset);
            match result {
                Ok(Some(offset)) => {
                    let length = data.data.len() as u64;
                    let Some(stored_length) = unit_end.checked_sub(offset).filter(|stored| *stored <= length)
                    else {
                        let reason = format!(
                            "the reply's offset {offset} does not put the append across offset {unit_end}"
                        );
                        let error = StorageError::InvalidRequest(reason);
                        return Err(Error::Storage { file: file.id, object: origin, error });
                    };
                    let data = data.data.slice(stored_length as usize..);
                    let generation = capability.generation;
                    let overflow = Overflow { origin, generation, offset: unit_end, data, plan: Some(plan) };
                    file.context.retry_without_timeout(|| file.finish_overflow(&overflow)).await?;
                }
                // An attempt without an answer may have been stored.
                Err(Error::LockLost(_) | Error::Unreachable { .. }) => {
                    file.context.retry_without_timeout(|| file.complete_last_append()).await?;
                }
                Ok(None) | Err(_) => {}
            }
            result
        };
        self.context.run_irrevocable_change(self.id, append).await
    }

    /// Returns a layout and a size that the file had in it. If the layout is writable there, no overflow from
    /// an earlier stripe unit can still arrive after that size.
    async fn find_end(self: &Arc<Self>, lock_epoch: LockEpoch) -> Result<(Arc<LayoutView>, u64)> {
        loop {
            let snapshot = self.complete_last_append().await?;
            let (view, size) = (&snapshot.view, snapshot.size);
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
}
