//! Hole punches.

use std::ops::Range;
use std::sync::Arc;

use stripefs_layout::{Layout, ObjectId, Stripe, intersect_ranges, subtract_ranges};
use stripefs_protocol::storage::Operation;

use super::publish::ReachedSize;
use super::view::LayoutView;
use super::write::ObjectOperation;
use super::{LockEpoch, OpenFile};
use crate::Result;

/// One object's part of a punch, which erases the bytes of `stripe` within `range`.
#[derive(Clone)]
pub(super) struct Punch {
    pub(super) object: ObjectId,
    pub(super) stripe: Stripe,
    pub(super) range: Range<u64>,
}

impl Punch {
    /// Returns `None` if `stripe` has no byte in `range`.
    fn new(object: ObjectId, stripe: Stripe, range: Range<u64>) -> Option<Self> {
        Some(Self { object, stripe, range: stripe.find_owned_range(range.clone())?.start..range.end })
    }
}

impl From<Punch> for ObjectOperation {
    fn from(Punch { object, stripe, range }: Punch) -> Self {
        Self { object: Some(object), stripe: Some(stripe), operation: Operation::Punch { range } }
    }
}

pub(super) fn list_punches(layout: &Layout, range: Range<u64>) -> Vec<Punch> {
    let mut punches = Vec::new();
    for component in layout.list_components(range.clone()) {
        let range = intersect_ranges(&range, &component.range);
        for (index, &object) in component.objects.iter().enumerate() {
            punches.extend(Punch::new(object, component.get_stripe(index), range.clone()));
        }
    }
    punches
}

/// Returns the punches for the bytes of `range` that `sent` do not cover. `sent` may be from earlier layouts.
fn list_remaining_punches(view: &LayoutView, range: Range<u64>, sent: &[Punch]) -> Vec<Punch> {
    let replaced = sent.iter().filter(|punch| view.is_replaced(punch.object));
    let covered =
        replaced.flat_map(|punch| punch.stripe.list_owned_ranges(intersect_ranges(&punch.range, &range)));
    let mut remaining = Vec::new();
    for range in subtract_ranges(range.clone(), covered.collect()) {
        for Punch { object, stripe, range } in list_punches(&view.layout, range) {
            let covered = sent.iter().filter(|punch| punch.object == object).map(|punch| punch.range.clone());
            let parts = subtract_ranges(range, covered.collect());
            remaining.extend(parts.into_iter().filter_map(|part| Punch::new(object, stripe, part)));
        }
    }
    remaining
}

impl OpenFile {
    pub(crate) async fn punch_hole(self: &Arc<Self>, range: Range<u64>, lock_epoch: LockEpoch) -> Result<()> {
        // The cached layout may lack components that another client has written to.
        let mut snapshot = self.query_snapshot().await?;
        while self.restore_if_released(&snapshot.view, range.start).await? {
            snapshot = self.query_snapshot().await?;
        }
        // Later stripe units may hold only uncopied overflow. The last one is punched past the size, because
        // a write can extend it meanwhile, and each call is atomic within a unit.
        let last_unit = snapshot.size.checked_sub(1).and_then(|offset| snapshot.view.layout.get_unit(offset));
        let end = range.end.min(last_unit.map_or(0, |unit| unit.range.end));
        let mut punches = self.list_recovered_punches();
        punches.extend(list_remaining_punches(&snapshot.view, range.start..end, &punches));
        self.apply_operations(punches.into_iter().map(ObjectOperation::from), lock_epoch).await?;
        if range.start.max(end) < range.end {
            // A truncate that is still running may have removed the rest, without having recalled its pages yet.
            self.publish_foreign_change(range.start.max(end)..range.end, ReachedSize::default());
        }
        Ok(())
    }
}
