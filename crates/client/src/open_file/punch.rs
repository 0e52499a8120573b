//! Hole punches.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use stripefs_layout::{Layout, ObjectId, Stripe, intersect_ranges, subtract_ranges};
use stripefs_protocol::storage::Operation;

use super::mutate::{Mutation, Outcome};
use super::publish::ReachedSize;
use super::seek::SeekTarget;
use super::view::LayoutView;
use super::{LockEpoch, MAX_CONCURRENT_PIECE_COUNT, OpenFile};
use crate::Result;

/// After this many stripe units, a punch that is repeated unit by unit skips to the next data.
const UNITS_PER_BATCH: usize = 128;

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

fn list_punches(layout: &Layout, range: Range<u64>) -> Vec<Punch> {
    let mut punches = Vec::new();
    for component in layout.list_components(range.clone()) {
        let range = intersect_ranges(&range, &component.range);
        for (index, &object) in component.objects.iter().enumerate() {
            punches.extend(Punch::new(object, component.get_stripe(index), range.clone()));
        }
    }
    punches
}

/// Returns the bytes of `punches`, with one contiguous range for those that cover all stripes of a component.
fn merge_punches(mut punches: Vec<Punch>) -> Vec<(Stripe, Range<u64>)> {
    // The objects of a component have consecutive IDs.
    punches.sort_by_key(|punch| (punch.range.end, punch.object));
    let get_key = |punch: &Punch| (punch.stripe.get_whole_component(), punch.range.end);
    let mut merged = Vec::new();
    for group in punches.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let ((component, stripe_count), end) = get_key(&group[0]);
        let range = group.iter().map(|punch| punch.range.start).fold(end, u64::min)..end;
        let is_whole =
            |punch: &&Punch| punch.stripe.find_owned_range(range.start..punch.range.start).is_none();
        if FxHashSet::from_iter(group.iter().filter(is_whole).map(|punch| punch.stripe)).len() == stripe_count
        {
            merged.push((component, range));
        } else {
            merged.extend(group.iter().map(|punch| (punch.stripe, punch.range.clone())));
        }
    }
    merged
}

/// Returns the punches for the bytes of `range` that `sent` do not cover. `sent` may be from earlier layouts.
fn list_remaining_punches(view: &LayoutView, range: Range<u64>, sent: &[Punch]) -> Vec<Punch> {
    let replaced =
        merge_punches(sent.iter().filter(|punch| view.is_replaced(punch.object)).cloned().collect());
    let covered = replaced
        .iter()
        .flat_map(|(stripe, sent_range)| stripe.list_owned_ranges(intersect_ranges(sent_range, &range)));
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
    /// Applies `punches` in parallel, and then the refused ones to the objects that own their bytes now.
    fn apply_punches<'a>(
        self: &'a Arc<Self>,
        punches: Vec<Punch>,
        lock_epoch: LockEpoch,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (error, refused) = (OnceLock::new(), Mutex::new(Vec::new()));
            // After an error no further punch starts, and the running ones end, so that none is applied later.
            stream::iter(punches)
                .for_each_concurrent(MAX_CONCURRENT_PIECE_COUNT, |punch: Punch| async {
                    let operation = Operation::Punch { range: punch.range.clone() };
                    let mutation = Mutation { object: punch.object, operation, capability: None, lock_epoch };
                    if error.get().is_none() {
                        match self.apply_coded_mutation(mutation, Default::default()).await {
                            Ok(Outcome::Applied { .. }) => {}
                            Ok(Outcome::Refused | Outcome::Conflict(_)) => refused.lock().push(punch),
                            Err(cause) => _ = error.set(cause),
                        }
                    }
                })
                .await;
            error.into_inner().map_or(Ok(()), Err)?;
            for (stripe, range) in merge_punches(refused.into_inner()) {
                self.punch_replaced_stripe(stripe, range, lock_epoch).await?;
            }
            Ok(())
        })
    }

    /// Erases only the units of `stripe`. The other old objects may have punched theirs, which may have been written since.
    async fn punch_replaced_stripe(
        self: &Arc<Self>,
        stripe: Stripe,
        mut range: Range<u64>,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        loop {
            if stripe.list_owned_ranges(range.clone()).nth(UNITS_PER_BATCH).is_some() {
                let data_offset = self.seek_within(range.clone(), SeekTarget::Data).await?;
                let hole = range.start..data_offset.map_or(range.end, |offset| stripe.get_unit_start(offset));
                if !hole.is_empty() {
                    range.start = hole.end;
                    self.publish_foreign_change(hole, ReachedSize::default());
                }
            }
            let units = Vec::from_iter(stripe.list_owned_ranges(range.clone()).take(UNITS_PER_BATCH));
            let Some(end) = units.last().map(|unit| unit.end) else { return Ok(()) };
            // A release replaces objects too, with a layout that has none to punch.
            let mut view = self.get_view();
            while self.restore_if_released(&view, range.start).await? {
                view = self.get_view();
            }
            let punches = units.into_iter().flat_map(|unit| list_punches(&view.layout, unit)).collect();
            self.apply_punches(punches, lock_epoch).await?;
            range.start = end;
        }
    }

    pub(crate) async fn punch_hole(self: &Arc<Self>, range: Range<u64>, lock_epoch: LockEpoch) -> Result<()> {
        // The cached layout may lack components that another client has written to.
        let mut snapshot = self.query_snapshot().await?;
        let mut has_recalled_pages = false;
        loop {
            if !self.restore_if_released(&snapshot.view, range.start).await? {
                let content = intersect_ranges(&range, &(0..snapshot.size));
                let layout = &snapshot.view.layout;
                if content.is_empty()
                    || layout.list_components(content.clone()).all(|component| !component.objects.is_empty())
                    || std::mem::replace(&mut has_recalled_pages, true)
                {
                    break;
                }
                // No primary recalls the older stores to a component without objects. Their write-back creates those.
                self.get_writable_view(0..0).await?;
                self.publish_foreign_change(content, ReachedSize::default());
                self.wait_for_recalls().await;
            }
            snapshot = self.query_snapshot().await?;
        }
        // Later stripe units may hold only uncopied overflow. The last one is punched past the size, because
        // a write can extend it meanwhile, and each call is atomic within a unit.
        let last_unit = snapshot.size.checked_sub(1).and_then(|offset| snapshot.view.layout.get_unit(offset));
        let end = range.end.min(last_unit.map_or(0, |unit| unit.range.end));
        let mut punches = self.list_recovered_punches();
        punches.extend(list_remaining_punches(&snapshot.view, range.start..end, &punches));
        self.apply_punches(punches, lock_epoch).await?;
        if range.start.max(end) < range.end {
            // A truncate that is still running may have removed the rest, without having recalled its pages yet.
            self.publish_foreign_change(range.start.max(end)..range.end, ReachedSize::default());
        }
        Ok(())
    }
}
