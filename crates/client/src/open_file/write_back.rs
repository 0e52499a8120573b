//! Stores the changed bytes of dirty pages.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefs_layout::merge_ranges;
use stripefs_protocol::storage::Operation;

use super::write::slice_payload;
use super::{LockEpoch, OpenFile};
use crate::Result;

impl OpenFile {
    /// `runs` are file offsets within `data`, which starts at `offset`.
    pub(crate) async fn write_back(
        self: &Arc<Self>,
        offset: u64,
        data: Bytes,
        runs: Vec<Range<u64>>,
        lock_epoch: LockEpoch,
    ) -> Result<()> {
        let size = self.query_size().await?;
        let runs = merge_ranges(runs.into_iter().map(|run| run.start..run.end.min(size)).collect());
        let Some((first, last)) = runs.first().zip(runs.last()) else { return Ok(()) };
        let view = self.get_writable_view(first.start..last.end).await?;
        let pieces: Vec<_> = runs.into_iter().flat_map(|run| view.layout.split_range(run)).collect();
        let operations = pieces.into_iter().map(|piece| {
            let data = slice_payload(&data, offset, &piece.range);
            (piece.object, Operation::Write { offset: piece.range.start, data })
        });
        self.apply_operations(&view.layout, operations, lock_epoch).await
    }
}
