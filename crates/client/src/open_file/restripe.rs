//! Continues the calls whose objects a restripe has replaced.

use std::sync::Arc;

use futures::future::BoxFuture;
use stripefs_layout::Stripe;
use stripefs_protocol::storage::Operation;

use super::punch::list_punches;
use super::write::ObjectOperation;
use super::{LockEpoch, OpenFile};
use crate::Result;

impl OpenFile {
    /// Applies `operation`, which the replaced object of `stripe` never applies, to the objects that own its bytes now.
    pub(super) fn split_again<'a>(
        self: &'a Arc<Self>,
        stripe: Option<Stripe>,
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
                    let ranges = stripe.iter().flat_map(|stripe| stripe.list_owned_ranges(range.clone()));
                    let punches: Box<dyn Iterator<Item = _> + Send> = Box::new(
                        ranges.flat_map(|range| list_punches(&view.layout, range)).map(ObjectOperation::from),
                    );
                    self.apply_operations(punches, lock_epoch).await
                }
                Operation::Append { .. }
                | Operation::WriteReference { .. }
                | Operation::CopyOverflow { .. }
                | Operation::CheckSpace
                | Operation::WriteBack { .. }
                | Operation::WatchRange { .. } => {
                    unreachable!(
                        "an append, a reference or a write-back pins its generation, and handles a refusal itself"
                    )
                }
            }
        })
    }
}
