//! Finds data and holes.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use stripefs_layout::{Component, ObjectId, Piece, intersect_ranges};
use stripefs_protocol::storage::{MapObject, MapResponse};
use stripefs_rpc::Lane;

use super::view::LayoutView;
use super::{MAX_CONCURRENT_PIECE_COUNT, OpenFile};
use crate::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SeekTarget {
    Data,
    Hole,
}

/// One object's share of a component.
#[derive(Clone, Copy)]
struct Stripe<'a> {
    component: &'a Component,
    index: usize,
}

impl Stripe<'_> {
    /// Returns the first offset in `range` that belongs to this stripe.
    fn find_owned_offset(self, range: Range<u64>) -> Option<u64> {
        Some(self.component.get_stripe(self.index).find_owned_range(range)?.start)
    }

    /// Searches the part of `range` that `page` describes. The object's other bytes are not the file's.
    fn search_page(self, page: &MapResponse, range: Range<u64>, target: SeekTarget) -> Option<u64> {
        let end = range.end.min(page.end);
        let search =
            |part: Range<u64>| self.find_owned_offset(part.start.max(range.start)..part.end.min(end));
        let ranges = page.data_ranges.iter();
        match target {
            SeekTarget::Data => ranges.cloned().find_map(search),
            SeekTarget::Hole => {
                let starts = [range.start].into_iter().chain(ranges.clone().map(|data| data.end));
                let ends = ranges.map(|data| data.start).chain([end]);
                starts.zip(ends).find_map(|(start, end)| search(start..end))
            }
        }
    }
}

/// Returns how many bytes of `range` lie in the ascending, disjoint `ranges`.
fn count_overlap(ranges: &[Range<u64>], range: &Range<u64>) -> u64 {
    let candidates = &ranges[ranges.partition_point(|candidate| candidate.end <= range.start)..];
    let overlaps = candidates.iter().map(|candidate| intersect_ranges(candidate, range));
    overlaps.take_while(|overlap| !overlap.is_empty()).map(|overlap| overlap.end - overlap.start).sum()
}

/// The layout's generation changed during a search, which has no result before `resume_offset`.
struct Outdated {
    resume_offset: u64,
}

impl OpenFile {
    pub(crate) async fn seek(self: &Arc<Self>, offset: u64, target: SeekTarget) -> Result<Option<u64>> {
        self.seek_within(offset..u64::MAX, target).await
    }

    /// Treats the file as if it ended with `range`.
    pub(super) async fn seek_within(
        self: &Arc<Self>,
        range: Range<u64>,
        target: SeekTarget,
    ) -> Result<Option<u64>> {
        let mut offset = range.start;
        loop {
            let (view, size) = self.query_layout_and_size().await?;
            let size = size.min(range.end);
            if self.restore_if_released(&view, offset).await? {
                continue;
            }
            match self.search_file(&view, offset..size, target).await? {
                Ok(found) => {
                    return Ok(found.or((target == SeekTarget::Hole && range.start < size).then_some(size)));
                }
                Err(Outdated { resume_offset }) => offset = resume_offset,
            }
        }
    }

    /// Returns how many bytes of the ascending, disjoint `ranges` lie in holes or past the end of the file.
    pub(super) async fn count_hole_bytes(self: &Arc<Self>, ranges: &[Range<u64>]) -> Result<u64> {
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return Ok(0) };
        let (mut offset, mut hole_bytes) = (first.start, count_overlap(ranges, &(first.start..last.end)));
        'attempts: loop {
            let (view, size) = self.query_layout_and_size().await?;
            if self.restore_if_released(&view, offset).await? {
                continue;
            }
            let mut counts =
                stream::iter(Vec::from_iter(view.layout.split_range(offset..last.end.min(size))))
                    .map(|piece| self.count_data_bytes(&view, piece, ranges))
                    .buffered(MAX_CONCURRENT_PIECE_COUNT);
            while let Some(result) = counts.next().await {
                match result? {
                    Ok(data_bytes) => hole_bytes = hole_bytes.saturating_sub(data_bytes),
                    Err(Outdated { resume_offset }) => {
                        offset = resume_offset;
                        continue 'attempts;
                    }
                }
            }
            return Ok(hole_bytes);
        }
    }

    /// Returns how many stored bytes of `piece` lie in `ranges`.
    async fn count_data_bytes(
        self: &Arc<Self>,
        view: &LayoutView,
        Piece { object, mut range }: Piece,
        ranges: &[Range<u64>],
    ) -> Result<Result<u64, Outdated>> {
        let (resume_offset, mut data_bytes) = (range.start, 0);
        while let Some(object) = object.filter(|_| !range.is_empty()) {
            let Some(page) = self.fetch_map_page(view, object, range.clone()).await? else {
                return Ok(Err(Outdated { resume_offset }));
            };
            let mapped_range = range.start..page.end.clamp(range.start, range.end);
            for data_range in &page.data_ranges {
                data_bytes += count_overlap(ranges, &intersect_ranges(data_range, &mapped_range));
            }
            range.start = mapped_range.end;
        }
        Ok(Ok(data_bytes))
    }

    async fn fetch_map_page(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        range: Range<u64>,
    ) -> Result<Option<MapResponse>> {
        let build_call = |access| MapObject { access, range: range.clone(), erased_since: None };
        self.query_object(view, object, Lane::Control, build_call, |_| true).await
    }

    async fn search_file(
        self: &Arc<Self>,
        view: &LayoutView,
        range: Range<u64>,
        target: SeekTarget,
    ) -> Result<Result<Option<u64>, Outdated>> {
        for component in &view.layout.components {
            let range = range.start.max(component.range.start)..range.end.min(component.range.end);
            if range.is_empty() {
                continue;
            }
            let mut first =
                (component.objects.is_empty() && target == SeekTarget::Hole).then_some(range.start);
            let mut searches = stream::iter(0..component.objects.len())
                .map(|index| self.search_stripe(view, Stripe { component, index }, range.clone(), target))
                .buffer_unordered(MAX_CONCURRENT_PIECE_COUNT);
            let mut searched_end = u64::MAX;
            while let Some(result) = searches.next().await {
                match result? {
                    Ok(found) => first = first.into_iter().chain(found).min(),
                    Err(Outdated { resume_offset }) => searched_end = searched_end.min(resume_offset),
                }
            }
            if searched_end < first.unwrap_or(u64::MAX) {
                return Ok(Err(Outdated { resume_offset: searched_end }));
            }
            if first.is_some() {
                return Ok(Ok(first));
            }
        }
        Ok(Ok(None))
    }

    async fn search_stripe(
        self: &Arc<Self>,
        view: &LayoutView,
        stripe: Stripe<'_>,
        mut range: Range<u64>,
        target: SeekTarget,
    ) -> Result<Result<Option<u64>, Outdated>> {
        let object = stripe.component.objects[stripe.index];
        while let Some(start) = stripe.find_owned_offset(range.clone()) {
            let Some(page) = self.fetch_map_page(view, object, start..range.end).await? else {
                return Ok(Err(Outdated { resume_offset: start }));
            };
            if let Some(found) = stripe.search_page(&page, start..range.end, target) {
                return Ok(Ok(Some(found)));
            }
            range.start = page.end.clamp(start, range.end);
        }
        Ok(Ok(None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stripe_reports_only_its_own_units() {
        let component =
            Component { range: 10..1000, stripe_size: 10, objects: [1, 2, 3].map(ObjectId).to_vec() };
        // The stripe owns 20..30, 40..50, 70..80 and 120..130. Bytes 30..35 are the overflow of an append.
        let stripe = Stripe { component: &component, index: 1 };
        let page = MapResponse { data_ranges: vec![20..35, 40..47, 72..80], end: 100 };
        let search = |start, target| stripe.search_page(&page, start..1000, target);
        assert_eq!(search(10, SeekTarget::Data), Some(20));
        assert_eq!(search(30, SeekTarget::Data), Some(40));
        assert_eq!(search(80, SeekTarget::Data), None);
        assert_eq!(search(10, SeekTarget::Hole), Some(47));
        assert_eq!(search(50, SeekTarget::Hole), Some(70));
        assert_eq!(search(72, SeekTarget::Hole), None);
    }
}
