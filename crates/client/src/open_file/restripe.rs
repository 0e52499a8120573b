//! Continues the calls whose objects a restripe has replaced.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use stripefs_layout::{Generation, Layout, ObjectId, Stripe, subtract_ranges};
use stripefs_protocol::history::ObjectAttributes;
use stripefs_protocol::storage::Operation;

use super::append::Overflow;
use super::write::list_punches;
use super::{LockEpoch, OpenFile};
use crate::Result;

impl OpenFile {
    /// Applies `operation`, which `object` of `old_layout` never applies, to the objects that own its bytes now.
    pub(super) fn split_again<'a>(
        self: &'a Arc<Self>,
        old_layout: &'a Layout,
        object: ObjectId,
        operation: Operation,
        lock_epoch: LockEpoch,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            match operation {
                Operation::Write { offset, data } => self.write_at(offset, data.data, lock_epoch).await,
                Operation::Extend { size } => self.allocate(size - 1..size, true, lock_epoch).await,
                Operation::Punch { range } => {
                    // A release replaces objects too, with a layout that has none to punch.
                    let mut view = self.get_view();
                    while self.restore_if_released(&view, range.start).await? {
                        view = self.get_view();
                    }
                    // The other old objects may have punched their units, which may have been written since.
                    let stripe = old_layout.find_stripe(object);
                    let ranges = stripe.iter().flat_map(|stripe| stripe.list_owned_ranges(range.clone()));
                    let punches: Box<dyn Iterator<Item = _> + Send> =
                        Box::new(ranges.flat_map(|range| list_punches(&view.layout, range)));
                    self.apply_operations(&view.layout, punches, lock_epoch).await
                }
                Operation::Append { .. } | Operation::CopyOverflow { .. } => {
                    unreachable!("an append pins its generation, and handles a refusal itself")
                }
            }
        })
    }

    /// Copies what a restripe has left out of this client's overflow. The append was in `generation`, and its
    /// origin had `stripe`.
    pub(super) fn finish_frozen_overflow<'a>(
        self: &'a Arc<Self>,
        stripe: Option<Stripe>,
        generation: Generation,
        overflow: Overflow,
        lock_epoch: LockEpoch,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let Overflow { origin, offset, data, .. } = overflow;
            let frozen = self.stat_frozen_objects(origin).await?;
            let limits = frozen.iter().map(|attributes| attributes.get_truncate_offset_since(generation));
            let range = offset..limits.fold(offset + data.len() as u64, u64::min);
            let mut copied_ranges = list_copied_ranges(&frozen);
            copied_ranges.extend(stripe.iter().flat_map(|stripe| stripe.list_owned_ranges(range.clone())));
            for range in subtract_ranges(range, copied_ranges) {
                let snapshot = self.query_snapshot().await?;
                let end = snapshot.get_truncate_offset_since(generation).clamp(range.start, range.end);
                let data = data.slice((range.start - offset) as usize..(end - offset) as usize);
                let overflow = Overflow { origin, offset: range.start, data, is_appender: true };
                self.finish_overflow(snapshot.view.clone(), overflow, lock_epoch).await?;
            }
            Ok(())
        })
    }

    /// Fails if `origin` is no longer among them.
    async fn stat_frozen_objects(self: &Arc<Self>, origin: ObjectId) -> Result<Vec<ObjectAttributes>> {
        loop {
            let view = self.get_view();
            view.get_object(origin)?;
            let stats = view.frozen_objects.iter().map(|object| self.stat_object(&view, object.route.object));
            if let Some(stats) = try_join_all(stats).await?.into_iter().collect::<Option<Vec<_>>>() {
                return Ok(stats.into_iter().map(|(_, stat)| stat.attributes).collect());
            }
        }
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
