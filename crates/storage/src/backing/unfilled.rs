//! Records the backing's data as unfilled extents, so that writes, punches and truncates count as in any other object.

use std::ops::Range;
use std::sync::Arc;

use futures::future::OptionFuture;
use stripefs_layout::Generation;
use stripefs_protocol::backing::MapBacking;
use stripefs_protocol::history::Mutation;
use stripefs_protocol::storage::StorageError;

use super::{BackedObject, FetchWindow, access_backing, get_backed_info};
use crate::target::Target;

/// Bounds the time for which a client's write waits behind one of them.
const MAX_RANGES_PER_MUTATION: usize = 1024;

pub(crate) async fn map_backing(target: Arc<Target>, call: MapBacking) -> Result<Option<u64>, StorageError> {
    let MapBacking { primary, generation, offset } = call;
    let backed_range = get_backed_info(&target, primary.replica, generation).await?.attributes.backed_range;
    let range = backed_range.start.max(offset)..backed_range.end;
    if range.is_empty() {
        return Ok(None);
    }
    access_backing(&target, primary.replica, |object| object.mark_first_page(range)).await
}

impl BackedObject {
    /// Returns the start of the part of `range` that remains.
    async fn mark_first_page(self: Arc<Self>, range: Range<u64>) -> Result<Option<u64>, StorageError> {
        let window = self.get_source().get_window();
        drop(OptionFuture::from(window.as_deref().map(FetchWindow::wait_for_capacity)).await);
        let page = self.wait_for_source(self.map_source(range.clone())).await?;
        for ranges in page.data_ranges.chunks(MAX_RANGES_PER_MUTATION) {
            self.commit_fill(Mutation::MarkUnfilled { ranges: ranges.to_vec() }, Generation::default())
                .await?;
        }
        Ok(Some(page.end).filter(|&end| end < range.end))
    }
}
