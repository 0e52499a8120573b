//! Copies the part of an append that crosses its stripe unit's end to the objects that own those bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefs_layout::{Generation, ObjectId, Sequence, Stripe, subtract_ranges};
use stripefs_protocol::history::ObjectAttributes;
use stripefs_protocol::metadata::{FileError, FreedErasures, ListFreedErasures};
use stripefs_protocol::storage::{MapObject, Operation};
use stripefs_rpc::Lane;

use super::OpenFile;
use super::mutate::{Mutation, Outcome};
use super::publish::ReachedSize;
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
    /// `None` unless this client has made the append.
    pub(super) plan: Option<OverflowPlan>,
}

/// What an appender knew before it sent an append that can overflow.
#[derive(Default)]
pub(super) struct OverflowPlan {
    pub(super) origin_stripe: Option<Stripe>,
    pub(super) destinations: Vec<OverflowDestination>,
}

/// An object other than the origin that may own bytes of the overflow.
pub(super) struct OverflowDestination {
    pub(super) object: ObjectId,
    pub(super) stripe: Stripe,
    /// Its last mutation before the append. A hole that a later one has made must stay.
    pub(super) sequence: Sequence,
}

impl OverflowPlan {
    /// Returns the state before the append of `object`, which was in one layout with `origin`. Returns `None` if it
    /// owns no byte of the overflow.
    fn find_state(&self, origin: ObjectId, object: ObjectId) -> Option<(Option<Stripe>, Sequence)> {
        let destination = self.destinations.iter().find(|destination| destination.object == object);
        // The append has overwritten the origin's older holes.
        let origin_state = (object == origin).then_some((self.origin_stripe, Sequence(0)));
        destination.map(|destination| (Some(destination.stripe), destination.sequence)).or(origin_state)
    }
}

/// The state before the append of an object of a later layout.
const NEW_OBJECT_STATE: (Option<Stripe>, Sequence) = (None, Sequence(0));

fn list_owned_ranges(stripe: Option<Stripe>, range: Range<u64>) -> Vec<Range<u64>> {
    stripe.map_or(vec![range.clone()], |stripe| stripe.list_owned_ranges(range).collect())
}

impl Overflow {
    fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.data.len() as u64
    }
}

/// Returns the overflows that clients had copied to the `frozen` objects, and the one that the swap completed.
fn list_copied_ranges(frozen: &[ObjectAttributes]) -> Vec<Range<u64>> {
    // The last truncate gave the file a size that no object may have reached.
    let last_truncate = frozen.iter().filter_map(|attributes| attributes.truncates.last()).max();
    let truncated_size = last_truncate.map_or(0, |(_, size)| *size);
    let size = frozen.iter().map(|attributes| attributes.size).fold(truncated_size, u64::max);
    let copied_ranges = frozen.iter().flat_map(|attributes| attributes.copied_overflows.iter().cloned());
    copied_ranges.chain(frozen.iter().map(|attributes| size..attributes.append_end)).collect()
}

impl Snapshot {
    /// Returns the object with the last uncopied overflow, and the part of it after the file's end.
    pub(super) fn find_uncopied_overflow(&self) -> Option<(ObjectId, Range<u64>)> {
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
                let (generation, data) = (view.get_generation(), response.data.into_bytes());
                let overflow = Overflow { origin, generation, offset, data, plan: None };
                self.write_overflow(view, &overflow, overflow.get_range(), &mut 0).await?;
            }
        }
    }

    /// Copies the overflow of this client's append, except what a later truncate has discarded.
    pub(super) async fn finish_overflow(self: &Arc<Self>, overflow: &Overflow) -> Result<()> {
        let mut view = self.get_view();
        let mut uncopied = (view.get_generation() == overflow.generation).then(|| vec![overflow.get_range()]);
        let mut copied_end = 0;
        loop {
            if let Some(mut ranges) = uncopied {
                ranges.reverse();
                while let Some(range) = ranges.last()
                    && self.write_overflow(&view, overflow, range.clone(), &mut copied_end).await?
                {
                    ranges.pop();
                }
                if ranges.is_empty() {
                    return Ok(());
                }
            }
            let snapshot = self.query_snapshot().await?;
            uncopied = self.list_uncopied_ranges(&snapshot, overflow).await?;
            view = snapshot.view.clone();
            // A swap that has completed the overflow recalls no page lease, and a truncate may not have done so yet.
            if uncopied.as_ref().is_some_and(|ranges| *ranges != [overflow.get_range()]) {
                let size = ReachedSize::new(Some(view.get_generation()), snapshot.size);
                self.publish_foreign_change(overflow.get_range(), size);
            }
        }
    }

    /// Returns the parts of `overflow` that no truncate up to `snapshot` has discarded, and that no restripe has
    /// taken over: a hole in those is newer. Returns `None` if `snapshot` is outdated.
    async fn list_uncopied_ranges(
        self: &Arc<Self>,
        snapshot: &Snapshot,
        overflow @ &Overflow { origin, generation, .. }: &Overflow,
    ) -> Result<Option<Vec<Range<u64>>>> {
        let mut copied_ranges = Vec::new();
        let view = &snapshot.view;
        let mut objects: Vec<_> =
            snapshot.objects.iter().map(|(object, stat)| (*object, stat.attributes.clone())).collect();
        // Only the objects that a restripe has replaced know the truncates before it.
        if let Some(plan) = overflow.plan.as_ref().filter(|_| view.is_replaced(origin)) {
            let mut frozen_attributes = Vec::new();
            for frozen in &view.frozen_objects {
                match self.stat_object(view, frozen.route.object).await {
                    Ok(Some((object, stat))) => {
                        frozen_attributes.push(stat.attributes.clone());
                        objects.push((object, stat.attributes));
                    }
                    Ok(None) => return Ok(None),
                    Err(Error::ObjectFreed { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            // Without the size of every frozen object, the overflow that the swap completed is unknown.
            if frozen_attributes.len() == view.frozen_objects.len() && view.get_object(origin).is_ok() {
                copied_ranges = list_copied_ranges(&frozen_attributes);
                copied_ranges.extend(
                    plan.origin_stripe
                        .iter()
                        .flat_map(|stripe| stripe.list_owned_ranges(overflow.get_range())),
                );
            }
            let freed = self
                .context
                .call_metadata(ListFreedErasures { file: self.id, range: overflow.get_range() })
                .await?;
            for range in subtract_ranges(overflow.get_range(), copied_ranges.clone()) {
                match self.list_replaced_changes(view, (origin, plan), &freed, range).await? {
                    Some(changed) => copied_ranges.extend(changed),
                    None => return Ok(None),
                }
            }
            for (object, erasures) in freed {
                objects.push((
                    object,
                    ObjectAttributes { truncates: erasures.truncates, ..ObjectAttributes::default() },
                ));
            }
            if objects.iter().all(|(object, _)| *object != origin) {
                return Err(Error::ObjectFreed { file: self.id, object: origin });
            }
        }
        // Of the objects that existed at the append, only the origin keeps its truncates apart from earlier ones.
        let origin_attributes = objects.iter().find(|(object, _)| *object == origin);
        let last_origin_truncate = origin_attributes.and_then(|(_, attributes)| attributes.truncates.last());
        let later_generation = last_origin_truncate.map_or(generation, |truncate| truncate.0.max(generation));
        let offsets = objects.iter().map(|(object, attributes)| {
            attributes.get_truncate_offset_since(if *object == origin {
                generation
            } else {
                later_generation
            })
        });
        let range = overflow.offset..offsets.fold(overflow.get_range().end, u64::min);
        Ok(Some(subtract_ranges(range, copied_ranges)))
    }

    /// Returns ranges that cover what has changed in `range` since the append, in the frozen and the `freed` objects.
    /// Returns `None` if `view` is outdated.
    async fn list_replaced_changes(
        self: &Arc<Self>,
        view: &LayoutView,
        (origin, plan): (ObjectId, &OverflowPlan),
        freed: &FreedErasures,
        range: Range<u64>,
    ) -> Result<Option<Vec<Range<u64>>>> {
        let mut changed = Vec::new();
        // No later layout is replaced before the origin is freed.
        let freed_origin = freed.iter().find(|(object, _)| *object == origin).map(|(_, erasures)| erasures);
        for &(object, ref erasures) in freed {
            let is_new =
                freed_origin.is_some_and(|origin| erasures.freeze_generation > origin.freeze_generation);
            let state = if is_new { Some(NEW_OBJECT_STATE) } else { plan.find_state(origin, object) };
            let Some((stripe, sequence)) = state else { continue };
            if range.start < erasures.holes.start {
                return Err(Error::ObjectFreed { file: self.id, object });
            }
            let holes = erasures.holes.ranges.iter().filter(|hole| hole.1 > sequence);
            changed.extend(holes.flat_map(|hole| list_owned_ranges(stripe, hole.0.clone())));
        }
        for object in view.frozen_objects.iter().map(|frozen| frozen.route.object) {
            let is_new = freed_origin.is_some_and(|origin| object > origin.last_frozen_object);
            let state = if is_new { Some(NEW_OBJECT_STATE) } else { plan.find_state(origin, object) };
            let Some((stripe, sequence)) = state.filter(|_| freed.iter().all(|freed| freed.0 != object))
            else {
                continue;
            };
            match self.list_changed_ranges(view, object, range.clone(), Some(sequence)).await {
                Ok(Some(ranges)) => {
                    changed.extend(ranges.into_iter().flat_map(|range| list_owned_ranges(stripe, range)))
                }
                Ok(None) | Err(Error::ObjectFreed { .. }) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        Ok(Some(changed))
    }

    /// Writes `range` of `overflow` in ascending order, so that the size never passes a missing piece. Returns
    /// false if `view` is outdated. It continues at `copied_end`, and advances that.
    async fn write_overflow(
        self: &Arc<Self>,
        view: &LayoutView,
        overflow: &Overflow,
        range: Range<u64>,
        copied_end: &mut u64,
    ) -> Result<bool> {
        let range = range.start.max(*copied_end)..range.end;
        if range.is_empty() {
            return Ok(true);
        } else if !view.is_writable(range.clone()) {
            self.get_writable_view(range).await?;
            return Ok(false);
        }
        for piece in view.layout.split_range(range) {
            let object = piece.object.ok_or(FileError::StaleHandle)?;
            if !self.write_overflow_piece(view, overflow, object, piece.range.clone()).await? {
                return Ok(false);
            }
            *copied_end = piece.range.end;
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
                    (slice_payload(&overflow.data, overflow.offset, &hole), overflow.plan.is_some());
                Operation::CopyOverflow { offset: hole.start, data, is_appender, mapped_version }
            };
            let (capability, lock_epoch) = (Some(view.capability), self.get_lock_epoch());
            match self.apply_mutation(Mutation { object, operation, capability, lock_epoch }).await {
                Ok(Outcome::Applied { .. }) => {}
                Ok(Outcome::Refused) | Err(Error::LockLost(_)) => return Ok(false),
                Ok(Outcome::Conflict(version)) => {
                    let erased_since = (overflow.plan.as_ref())
                        .map(|plan| plan.find_state(overflow.origin, object).unwrap_or(NEW_OBJECT_STATE).1);
                    let Some(changed) =
                        self.list_changed_ranges(view, object, hole.clone(), erased_since).await?
                    else {
                        return Ok(false);
                    };
                    holes.extend(subtract_ranges(hole, changed).into_iter().rev());
                    mapped_version = Some(version);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Returns the parts of `range` that have data or were erased after `erased_since`, or `None` if `view` is
    /// outdated.
    pub(super) async fn list_changed_ranges(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        range: Range<u64>,
        erased_since: Option<Sequence>,
    ) -> Result<Option<Vec<Range<u64>>>> {
        let (mut data_ranges, mut start) = (Vec::new(), range.start);
        while start < range.end {
            let build_call = |access| MapObject { access, range: start..range.end, erased_since };
            let Some(page) = self.query_object(view, object, Lane::Control, build_call, |_| true).await?
            else {
                return Ok(None);
            };
            data_ranges.extend(page.data_ranges);
            start = page.end;
        }
        Ok(Some(data_ranges))
    }
}
