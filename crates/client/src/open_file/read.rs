//! Reads, which must tell holes from the end of the file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{OptionFuture, maybe_done, pending};
use futures::{FutureExt, StreamExt, stream};
use stripefs_coding::ByteChain;
use stripefs_layout::{ObjectId, Piece};
use stripefs_protocol::storage::{Read, ReadResponse};
use stripefs_rpc::Lane;

use super::coded_read::ReferenceFailures;
use super::view::LayoutView;
use super::{MAX_CONCURRENT_PIECE_COUNT, OpenFile};
use crate::Result;

/// A [`ReadResponse`] with the bytes of its references.
pub(super) struct ObjectData {
    pub(super) data: ByteChain,
    pub(super) size: u64,
}

/// Returns the part of `range` before `size`, from `data` at the range's start and then zeros.
fn fit_to_size(data: ByteChain, range: &Range<u64>, size: u64) -> ByteChain {
    let (length, mut fitted) =
        (size.min(range.end).saturating_sub(range.start) as usize, ByteChain::default());
    if length == data.len() {
        return data;
    }
    fitted.append_range(&data, 0..length);
    fitted.append_buffer(vec![0; length - fitted.len()].into());
    fitted
}

impl OpenFile {
    /// Each piece is the file's exact content at some time during the call. The result ends with the first
    /// piece that met the end of the file, so a concurrent truncate leaves no invented zeros in it.
    pub(crate) async fn read_at(self: &Arc<Self>, range: Range<u64>) -> Result<ByteChain> {
        let mut parts = ByteChain::default();
        let mut offset = range.start;
        'layout: while offset < range.end {
            let view = self.get_view();
            if view.layout.get_unit(offset).is_some_and(|unit| range.end <= unit.range.end) {
                match self.read_piece(offset..range.end).await? {
                    Some(data) if parts.is_empty() => return Ok(data),
                    Some(data) => parts.append_range(&data, 0..data.len()),
                    None => continue,
                }
                break;
            }
            let known_end = offset.max(view.get_known_size());
            let mut pieces = stream::iter(view.layout.split_range(offset..range.end))
                .map(|Piece { range, .. }| async move { (range.end, self.read_piece(range).await) })
                .buffered(MAX_CONCURRENT_PIECE_COUNT)
                .boxed();
            while let Some((end, result)) = pieces.next().await {
                let Some(data) = result? else { continue 'layout };
                // The previous piece may have been read later, and end with the first part of an append.
                if data.is_empty() && known_end < offset {
                    continue 'layout;
                }
                offset += data.len() as u64;
                parts.append_range(&data, 0..data.len());
                if offset < end {
                    break;
                }
            }
            break;
        }
        Ok(parts)
    }

    /// Like [`Self::read_at`], but the result is valid only while the lease `lease_number` lasts, which must
    /// have begun before the call.
    ///
    /// No write starts before every object refuses a sealed generation. So one confirmed read proves that the
    /// generation has the leased data, and the later ones need no confirmation.
    pub(super) async fn read_leased(
        self: &Arc<Self>,
        range: Range<u64>,
        lease_number: u64,
    ) -> Result<ByteChain> {
        let view = self.get_view();
        let unit =
            view.layout.get_unit(range.start).filter(|unit| view.is_sealed && range.end <= unit.range.end);
        if let Some(object) = unit.and_then(|unit| unit.object) {
            if !view.groups.is_empty()
                && let Some(data) =
                    Box::pin(self.read_cached_references(&view, (lease_number, object), range.clone())).await
            {
                return Ok(data);
            }
            if let Some(data) = self.read_from_backup(&view, lease_number, range.clone()).await {
                return Ok(fit_to_size(data.into(), &range, view.size));
            }
            let proof = Some((lease_number, view.get_generation()));
            let is_leased = self.lease_requests.lock().confirmed_generation == proof;
            if let Some(response) = self.send_read(&view, object, range.clone(), is_leased).await? {
                self.lease_requests.lock().confirmed_generation = proof;
                return Ok(fit_to_size(response.data, &range, view.get_known_size().max(response.size)));
            }
        }
        Box::pin(self.read_at(range)).await
    }

    /// Returns `None` if `range` is no longer within one stripe unit, because the striping has changed.
    async fn read_piece(self: &Arc<Self>, range: Range<u64>) -> Result<Option<ByteChain>> {
        loop {
            let view = self.get_view();
            let Some(unit) = view.layout.get_unit(range.start).filter(|unit| range.end <= unit.range.end)
            else {
                return Ok(None);
            };
            let data = match unit.object {
                Some(object) => self.read_allocated(&view, object, &range).await?,
                None => {
                    let (view, size) = Box::pin(self.query_layout_and_size()).await?;
                    if self.restore_if_released(&view, range.start).await? {
                        continue;
                    }
                    let is_hole = view
                        .layout
                        .list_components(range.clone())
                        .all(|component| component.objects.is_empty());
                    is_hole.then(|| fit_to_size(ByteChain::default(), &range, size))
                }
            };
            if data.is_some() {
                return Ok(data);
            }
        }
    }

    /// Returns `None` if the read must be repeated.
    async fn read_allocated(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        range: &Range<u64>,
    ) -> Result<Option<ByteChain>> {
        // A size proves a hole only for a read that starts after the file has reached it.
        let known_size = view.get_known_size();
        let is_size_shared =
            |size| !view.is_sealed && (view.objects.len() > 1 || view.is_unit_boundary(size));
        // Data sieving reads at the end before each write, so after one such read the size is queried beside the next.
        let is_past_known_size = known_size <= range.start && is_size_shared(known_size);
        let mut size_query = (is_past_known_size && self.has_read_past_end.load(Relaxed))
            .then(|| Box::pin(maybe_done(self.query_whole_records())));
        let response = tokio::select! {
            biased;
            response = self.read_object(view, object, range.clone()) => response?,
            never = OptionFuture::from(size_query.as_mut()).then(|_| pending()) => never,
        };
        let Some(response) = response else { return Ok(None) };
        view.raise_known_size(response.size);
        let size = known_size.max(response.size);
        if is_past_known_size {
            self.has_read_past_end.store(size <= range.start, Relaxed);
        }
        let wait_for_new_generation =
            || self.wait_for_view(|current| current.get_generation() != view.get_generation());
        if let Some(mut query) = size_query.filter(|_| size <= range.start) {
            tokio::select! {
                biased;
                () = &mut query => {}
                () = wait_for_new_generation() => return Ok(None),
            }
            match query.as_mut().take_output() {
                // A larger size is known from now on, so the repetition can prove a hole.
                Some(Ok(snapshot)) => return Ok((snapshot.size <= range.start).then(ByteChain::default)),
                Some(Err(error)) if !error.is_file_end_lost() => return Err(error),
                _ => {}
            }
        }
        if size < range.end && is_size_shared(size) {
            // If no other object is longer now, none was at the time of the read.
            let snapshot = tokio::select! {
                biased;
                snapshot = self.query_whole_records() => match snapshot {
                    Err(error) if error.is_file_end_lost()
                        && Box::pin(self.query_lower_bounds()).await?.size >= range.end => return Ok(None),
                    snapshot => snapshot?,
                },
                // A snapshot of the next generation would only shorten the time in which the read can be repeated.
                () = wait_for_new_generation() => return Ok(None),
            };
            if snapshot.view.get_generation() != view.get_generation()
                || snapshot.get_size_without(object) > size.max(range.start)
                // The read may have preceded the copy of an append that began in an earlier stripe unit.
                || (size <= range.start && range.start < snapshot.size && view.is_unit_boundary(range.start))
            {
                return Ok(None);
            }
        }
        Ok(Some(fit_to_size(response.data, range, size)))
    }

    /// Returns `None` once the generation of `view` is outdated.
    pub(super) async fn read_object(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        range: Range<u64>,
    ) -> Result<Option<ObjectData>> {
        self.send_read(view, object, range, false).await
    }

    async fn send_read(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
        range: Range<u64>,
        is_leased: bool,
    ) -> Result<Option<ObjectData>> {
        let build_call = |access| Read { access, range: range.clone(), is_leased };
        let is_intact = |response: &ReadResponse| response.data.is_intact();
        // The primary of a coded file mostly answers with references.
        let reply_size = if view.groups.is_empty() { range.end - range.start } else { 0 };
        let mut failures = ReferenceFailures::default();
        while let Some(response) =
            self.query_data(view, object, (Lane::Data(object.0), reply_size), build_call, is_intact).await?
        {
            if response.references.is_empty() {
                return Ok(Some(ObjectData { data: response.data.data.into(), size: response.size }));
            }
            let resolution = self.resolve_references(view, (object, range.start), &response, &mut failures);
            if let Some(data) = Box::pin(resolution).await? {
                return Ok(Some(ObjectData { data, size: response.size }));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_is_cut_or_padded_to_the_size() {
        let fit = |size| fit_to_size(bytes::Bytes::from("abc").into(), &(10..15), size).into_bytes();
        assert_eq!(fit(3), "");
        assert_eq!(fit(12), "ab");
        assert_eq!(fit(14), "abc\0");
        assert_eq!(fit(99), "abc\0\0");
    }
}
