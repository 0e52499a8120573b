//! Continues the calls whose objects a restripe has replaced.

use std::sync::Arc;

use futures::future::BoxFuture;
use stripefs_protocol::storage::Operation;

use super::{LockEpoch, OpenFile};
use crate::Result;

impl OpenFile {
    /// Applies `operation`, which a replaced object never applies, to the objects that own its bytes now.
    pub(super) fn split_again<'a>(
        self: &'a Arc<Self>,

        operation: Operation,
        lock_epoch: LockEpoch,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            match operation {
                Operation::Write { offset, data } => self.write_at(offset, data.data, lock_epoch).await,
                Operation::Extend { size } => self.allocate(size - 1..size, true, lock_epoch).await,
                Operation::Punch { .. }
                | Operation::Append { .. }
                | Operation::WriteReference { .. }
                | Operation::CopyOverflow { .. }
                | Operation::CheckSpace
                | Operation::WriteBack { .. }
                | Operation::WatchRange { .. } => {
                    unreachable!("a punch, an append, a reference or a write-back handles a refusal itself")
                }
            }
        })
    }
}
