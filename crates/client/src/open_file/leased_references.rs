//! Fetches a sealed file's references ahead of its small reads, which then need one round trip instead of two.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use stripefs_coding::ByteChain;
use stripefs_layout::{GIB, ObjectId};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{ListReferences, MAX_LOCATED_KEY_COUNT};
use stripefs_protocol::storage::ReadResponse;
use stripefs_rpc::Lane;

use super::OpenFile;
use super::view::LayoutView;

/// A longer read spends most of its time on the data.
pub(super) const MAX_SMALL_READ_SIZE: u64 = 128 << 10;
/// A page starts no earlier than a multiple of this, so that random reads share it.
const PAGE_ALIGNMENT: u64 = 4 * GIB;
/// After a page, the next waits for one uncached read per this many slices. Pages that are never used then
/// cost a primary about as much as those reads do, however many clients share the file.
const SLICES_PER_READ: usize = 16;
const FIRST_READ_COUNT: usize = 4;
const FULL_PAGE_READ_COUNT: usize = MAX_LOCATED_KEY_COUNT / SLICES_PER_READ;

pub(super) struct PageRequests {
    /// The uncached small reads until the next page is fetched.
    remaining_read_count: usize,
    /// A page of each is being fetched.
    pending_objects: BTreeSet<ObjectId>,
}

impl Default for PageRequests {
    fn default() -> Self {
        Self { remaining_read_count: FIRST_READ_COUNT, pending_objects: BTreeSet::new() }
    }
}

impl OpenFile {
    /// Returns `None` if `object` must be asked. The result is valid while the lease `lease_number` lasts.
    pub(super) async fn read_cached_references(
        self: &Arc<Self>,
        view: &Arc<LayoutView>,
        (lease_number, object): (u64, ObjectId),
        range: Range<u64>,
    ) -> Option<ByteChain> {
        let references =
            self.context.cache.lock_state().references.find_slices(lease_number, object, range.clone());
        let Some(references) = references else {
            if range.end - range.start <= MAX_SMALL_READ_SIZE {
                self.request_page(view, (lease_number, object), range.start);
            }
            return None;
        };
        let response = ReadResponse { data: Payload::default(), references, size: range.end };
        self.context.shards.read_response(self.access_shards(view, object), range.start, &response).await.ok()
    }

    fn request_page(
        self: &Arc<Self>,
        view: &Arc<LayoutView>,
        (lease_number, object): (u64, ObjectId),
        offset: u64,
    ) {
        let gap_start =
            self.context.cache.lock_state().references.find_gap_start((lease_number, object, offset));
        let Some(offset) = gap_start.map(|start| start.max(offset - offset % PAGE_ALIGNMENT)) else { return };
        {
            let pages = &mut self.lease_requests.lock().pages;
            let is_due = pages.remaining_read_count == 0;
            pages.remaining_read_count = pages.remaining_read_count.saturating_sub(1);
            if !is_due || !pages.pending_objects.insert(object) {
                return;
            }
            pages.remaining_read_count = FULL_PAGE_READ_COUNT;
        }
        let (file, view) = (self.clone(), view.clone());
        self.context.runtime.spawn(async move {
            // The primary confirms the sealed generation during the lease, so the page has the leased data.
            let build_call = |access| ListReferences { access, shard: None, offset };
            let page = file
                .query_object(&view, object, Lane::Data(object.0), build_call, |_| true)
                .await
                .ok()
                .flatten();
            let read_count = page.as_ref().map_or(0, |page| page.slices.len() / SLICES_PER_READ);
            if let Some(page) = page {
                file.context.cache.lock_state().references.insert_page((lease_number, object, offset), page);
            }
            let pages = &mut file.lease_requests.lock().pages;
            let unused_count = FULL_PAGE_READ_COUNT.saturating_sub(read_count.max(FIRST_READ_COUNT));
            pages.remaining_read_count = pages.remaining_read_count.saturating_sub(unused_count);
            pages.pending_objects.remove(&object);
        });
    }
}
