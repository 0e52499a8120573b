//! Reads the data fragments that hold a range, and decodes those that are missing, corrupt or late.

use std::ops::Range;

use bytes::{Buf, Bytes};
use futures::future::{OptionFuture, join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stripefs_layout::Geometry;
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{
    CodewordId, CodingGroup, FragmentKey, FragmentPlacement, ReadFragment, Reference, ReferenceSlice,
    ShardRoute,
};
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{ReadResponse, StorageError};
use stripefs_rpc::CallError;

use crate::codec::decode_fragments;
use crate::load::{Direction, SPEED_CHECK_INTERVAL};
use crate::{ByteChain, MAX_HEDGE_DELAY, ShardAccess, ShardClient};

/// The unit in which a shard verifies a fragment.
const BLOCK_BYTES: u32 = 4096;

/// The extent may have been overwritten and freed, or its shards may have moved. So a caller first gets the
/// current layout and references, and believes `Missing` only if neither has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum ReadError {
    #[error("too few shards of a codeword answer")]
    Unavailable,
    /// Some of the fragments exist, but their disks report damage. That can end, as after a reset of their enclosure.
    #[error("too few intact fragments of a codeword are readable")]
    Unreadable,
    #[error("too few intact fragments of a codeword exist")]
    Missing,
}

/// A reference of a read that could not be resolved.
#[derive(Clone, Debug)]
pub struct SliceError {
    /// File offsets.
    pub range: Range<u64>,
    pub codeword: CodewordId,
    pub error: ReadError,
}

/// Why one decode of a range has failed.
struct DecodeError {
    error: ReadError,
    /// Enough fragments have answered, so a part of the range may avoid their bad blocks.
    is_divisible: bool,
}

impl From<ReadError> for DecodeError {
    fn from(error: ReadError) -> Self {
        Self { error, is_divisible: false }
    }
}

impl DecodeError {
    fn from_failures(fragments: &[Fragment], geometry: Geometry) -> Self {
        let failures = fragments.iter().filter_map(|fragment| fragment.failure);
        let error = classify_failures(failures.clone(), geometry);
        let (damaged, absent): (Vec<_>, Vec<_>) = failures.partition(|error| *error == ReadError::Unreadable);
        let has_enough_answers = !damaged.is_empty() && absent.len() <= geometry.parity_count.into();
        Self { error, is_divisible: error == ReadError::Unreadable || has_enough_answers }
    }
}

struct Fragment<'a> {
    key: FragmentKey,
    placement: FragmentPlacement,
    route: Option<(&'a CodingGroup, &'a ShardRoute)>,
    is_avoided: bool,
    /// The range of the last request.
    requested: Option<Range<u32>>,
    received: Option<(Range<u32>, Bytes)>,
    failure: Option<ReadError>,
    is_retried: bool,
}

fn covers_range(outer: &Range<u32>, inner: &Range<u32>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

impl Fragment<'_> {
    fn get_bytes(&self, range: &Range<u32>) -> Option<Bytes> {
        let (received, data) =
            self.received.as_ref().filter(|(received, _)| covers_range(received, range))?;
        Some(data.slice((range.start - received.start) as usize..(range.end - received.start) as usize))
    }

    fn is_unavailable(&self) -> bool {
        self.failure == Some(ReadError::Unavailable)
    }

    fn is_outstanding(&self) -> bool {
        self.failure.is_none() && self.requested.as_ref().is_some_and(|range| self.get_bytes(range).is_none())
    }

    fn is_expected(&self, range: &Range<u32>) -> bool {
        self.failure.is_none()
            && self.requested.as_ref().is_some_and(|requested| covers_range(requested, range))
    }
}

fn get_geometry(reference: &Reference) -> Result<Geometry, ReadError> {
    let parity_count = reference.fragments.len().checked_sub(reference.data_count.into());
    let parity_count = parity_count.and_then(|count| count.try_into().ok()).ok_or(ReadError::Missing)?;
    Ok(Geometry { data_count: reference.data_count, parity_count })
}

impl ShardClient {
    /// Returns the bytes of `response`, which answers a read from `offset`, with those of its references.
    pub async fn read_response(
        &self,
        access: ShardAccess<'_>,
        offset: u64,
        response: &ReadResponse,
    ) -> Result<ByteChain, SliceError> {
        let (mut inline, mut end, mut reads) = (response.data.data.clone(), offset, Vec::new());
        for slices in response.references.chunk_by(are_slices_adjacent) {
            let ((start, first), (_, last)) = (&slices[0], &slices[slices.len() - 1]);
            let span = ReferenceSlice { range: first.range.start..last.range.end, ..first.clone() };
            let range = *start..start.saturating_add(span.range.len() as u64);
            let inline_length = start.checked_sub(std::mem::replace(&mut end, range.end));
            let gap_length =
                span.range.len() - slices.iter().map(|(_, slice)| slice.range.len()).sum::<usize>();
            let create_error = |error| SliceError { range, codeword: first.reference.codeword, error };
            let is_present = |length: &u64| length.saturating_add(gap_length as u64) <= inline.len() as u64;
            let Some(inline_length) = inline_length.filter(is_present) else {
                return Err(create_error(ReadError::Missing));
            };
            let (preceding, gaps) = (inline.split_to(inline_length as usize), inline.split_to(gap_length));
            reads.push(async move {
                let mut parts = self.read_slice_parts(access, &span).await.map_err(create_error)?;
                if !gaps.is_empty() {
                    parts = vec![insert_inline_bytes(&parts, slices, gaps)];
                }
                Ok([preceding].into_iter().chain(parts))
            });
        }
        Ok(try_join_all(reads).await?.into_iter().flatten().chain([inline]).collect())
    }

    pub async fn read_slice(
        &self,
        access: ShardAccess<'_>,
        slice: &ReferenceSlice,
    ) -> Result<Bytes, ReadError> {
        self.read_slice_parts(access, slice).await.map(|parts| ByteChain::from_iter(parts).into_bytes())
    }

    async fn read_slice_parts(
        &self,
        access: ShardAccess<'_>,
        slice: &ReferenceSlice,
    ) -> Result<Vec<Bytes>, ReadError> {
        let (Range { start, end }, length) = (slice.range.clone(), slice.reference.get_fragment_length());
        if start >= end || end > slice.reference.length {
            return if start == end { Ok(Vec::new()) } else { Err(ReadError::Missing) };
        }
        let locate_part = |index: u32| {
            let offset = index * length;
            (index as usize, start.saturating_sub(offset)..length.min(end - offset))
        };
        let parts: Vec<_> = (start / length..end.div_ceil(length)).map(locate_part).collect();
        if let Some(capability) = access.capability.filter(|_| slice.reference.is_shared) {
            let read_part = |part| self.read_shared_part((access, capability.file), &slice.reference, part);
            return try_join_all(parts.into_iter().map(read_part)).await;
        }
        self.read_parts(access, &slice.reference, &parts, false).await
    }

    /// Decodes the fragment `index` from the others, and verifies it against the reference.
    pub async fn rebuild_fragment(
        &self,
        access: ShardAccess<'_>,
        reference: &Reference,
        index: u8,
    ) -> Result<Payload, ReadError> {
        let placement = reference.fragments.get(usize::from(index)).ok_or(ReadError::Missing)?;
        let part = (index.into(), 0..reference.get_fragment_length());
        let data = self.read_parts(access, reference, &[part], true).await?.swap_remove(0);
        Ok(Payload { checksum: placement.checksum, data, ..Payload::default() })
    }

    /// Reads every fragment, and returns the indexes of those that are unreadable, with the reason. Fails if the
    /// others do not decode to the reference's checksums.
    pub async fn verify_codeword(
        &self,
        access: ShardAccess<'_>,
        reference: &Reference,
    ) -> Result<Vec<(u8, ReadError)>, ReadError> {
        let (fragments, length) = (self.list_fragments(access, reference), reference.get_fragment_length());
        let reads = fragments.iter().map(|fragment| self.read_fragment(access, fragment, 0..length, length));
        let results = join_all(reads).await;
        let failures: Vec<_> = (0..=u8::MAX)
            .zip(&results)
            .filter_map(|(index, result)| Some((index, *result.as_ref().err()?)))
            .collect();
        let geometry = get_geometry(reference)?;
        if failures.len() > geometry.parity_count.into() {
            return Err(classify_failures(failures.iter().map(|(_, error)| *error), geometry));
        }
        // Computing the parity again checks it against the data.
        let mut sources: Vec<_> = results.into_iter().map(Result::ok).collect();
        sources
            .iter_mut()
            .filter(|source| source.is_some())
            .skip(geometry.data_count.into())
            .for_each(|source| *source = None);
        decode_window(reference, sources, &(0..length)).map(|_| failures)
    }

    fn list_fragments<'a>(&self, access: ShardAccess<'a>, reference: &Reference) -> Vec<Fragment<'a>> {
        let describe_fragment = |(key, placement): (FragmentKey, FragmentPlacement)| {
            let route = access.groups.iter().find_map(|group| {
                Some((group, group.shards.iter().find(|route| route.shard == placement.shard)?))
            });
            Fragment {
                key,
                placement,
                route,
                is_avoided: false,
                requested: None,
                received: None,
                failure: None,
                is_retried: false,
            }
        };
        reference.list_fragments(access.object).map(describe_fragment).collect()
    }

    /// Avoiding a slow shard reads `extra_bytes` more.
    fn mark_avoided_fragments(
        &self,
        fragments: &mut [Fragment],
        extra_bytes: u64,
        is_needed: impl Fn(usize, &Fragment) -> bool,
    ) {
        let (mut loads, now) = (self.loads.lock(), self.runtime.get_boot_time());
        let group = fragments.iter().find_map(|fragment| fragment.route);
        let slow = group.and_then(|(group, _)| loads.find_slow_shard(group, Direction::Read, now));
        for (index, fragment) in fragments.iter_mut().enumerate() {
            let size = if is_needed(index, fragment) { extra_bytes } else { 0 };
            fragment.is_avoided = fragment.is_avoided
                || fragment.route.is_none_or(|(_, route)| {
                    loads.get_rank(route, now).is_avoided
                        || (fragment.key.stamp < route.fence && loads.has_avoided_source(route, now))
                })
                || slow.is_some_and(|slow| {
                    slow.shard == fragment.placement.shard && loads.permit_hedge(slow, size)
                });
        }
    }

    /// Returns the bytes of each of `parts`, which are fragment indexes with ranges. `must_decode` leaves those
    /// fragments unread.
    pub(crate) async fn read_parts(
        &self,
        access: ShardAccess<'_>,
        reference: &Reference,
        parts: &[(usize, Range<u32>)],
        must_decode: bool,
    ) -> Result<Vec<Bytes>, ReadError> {
        match self.read_or_decode_parts(access, reference, parts, must_decode).await {
            Err(DecodeError { is_divisible: true, .. }) => {
                Box::pin(try_join_all(
                    parts.iter().map(|part| self.read_by_bisection(access, reference, part)),
                ))
                .await
            }
            result => result.map_err(|failure| failure.error),
        }
    }

    /// Reads a part of a codeword whose fragments are damaged at different offsets, so that each block is decodable.
    async fn read_by_bisection(
        &self,
        access: ShardAccess<'_>,
        reference: &Reference,
        (index, range): &(usize, Range<u32>),
    ) -> Result<Bytes, ReadError> {
        let (mut pending, mut data) = (vec![range.clone()], Vec::with_capacity(range.len()));
        while let Some(Range { start, end }) = pending.pop() {
            let middle = (start / BLOCK_BYTES).midpoint(end.div_ceil(BLOCK_BYTES)) * BLOCK_BYTES;
            match self.read_or_decode_parts(access, reference, &[(*index, start..end)], false).await {
                Err(DecodeError { is_divisible: true, .. }) if middle > start => {
                    pending.extend([middle..end, start..middle])
                }
                result => data.extend_from_slice(&result.map_err(|failure| failure.error)?[0]),
            }
        }
        let is_whole = *range == (0..reference.get_fragment_length());
        if is_whole && stripefs_protocol::compute_checksum(&data) != reference.fragments[*index].checksum {
            return Err(ReadError::Unreadable);
        }
        Ok(data.into())
    }

    async fn read_or_decode_parts(
        &self,
        access: ShardAccess<'_>,
        reference: &Reference,
        parts: &[(usize, Range<u32>)],
        must_decode: bool,
    ) -> Result<Vec<Bytes>, DecodeError> {
        let (geometry, length) = (get_geometry(reference)?, reference.get_fragment_length());
        let (data_count, mut fragments) =
            (usize::from(geometry.data_count), self.list_fragments(access, reference));
        // The range of each fragment that a decode needs.
        let window = if let [(_, range)] = parts { range.clone() } else { 0..length };
        let extra_bytes =
            (window.len() * data_count).saturating_sub(parts.iter().map(|(_, range)| range.len()).sum());
        let is_needed = |index, _: &Fragment| !must_decode && parts.iter().any(|part| part.0 == index);
        self.mark_avoided_fragments(&mut fragments, extra_bytes as u64, is_needed);
        let mut requests = Vec::new();
        // How many fragments to get the window of. It stays zero while the parts arrive by themselves.
        let mut source_count = 0;
        for (index, range) in parts {
            let fragment = fragments.get_mut(*index).ok_or(ReadError::Missing)?;
            fragment.failure = must_decode.then_some(ReadError::Missing);
            if must_decode || fragment.is_avoided {
                source_count = data_count;
            } else {
                fragment.requested = Some(range.clone());
                requests.push(*index);
            }
        }
        let (mut calls, mut hedge_time) = (FuturesUnordered::new(), self.runtime.get_boot_time());
        let mut speed_check = self.runtime.sleep(SPEED_CHECK_INTERVAL);
        let mut retry_timer = self.runtime.sleep(2 * MAX_HEDGE_DELAY);
        loop {
            let expected_count = fragments.iter().filter(|fragment| fragment.is_expected(&window)).count();
            let mut candidates: Vec<_> = (0..fragments.len())
                .filter(|&index| fragments[index].failure.is_none() && !fragments[index].is_expected(&window))
                .collect();
            // A fragment whose part is still outstanding may be the late one.
            candidates.sort_by_key(|&index| {
                let fragment = &fragments[index];
                (fragment.is_avoided, fragment.requested.is_some() && fragment.received.is_none())
            });
            for index in candidates.drain(..source_count.saturating_sub(expected_count).min(candidates.len()))
            {
                fragments[index].requested = Some(window.clone());
                requests.retain(|other| *other != index);
                requests.push(index);
            }
            for index in requests.drain(..) {
                let range = fragments[index].requested.clone().unwrap_or_default();
                let read = self.read_fragment(access, &fragments[index], range.clone(), length);
                calls.push(async move { (index, range, read.await) });
            }
            let (typical, elapsed) = (
                self.loads.lock().get_mean_latency(Direction::Read),
                self.runtime.get_boot_time() - hedge_time,
            );
            let typical = typical.unwrap_or(MAX_HEDGE_DELAY / 4);
            let size =
                u64::from(window.end - window.start) * (data_count.saturating_sub(expected_count) as u64 + 1);
            let hedge = (!candidates.is_empty()).then(|| self.wait_for_hedge(typical, elapsed, size));
            let awaits_first_call =
                fragments.iter().any(|fragment| fragment.is_outstanding() && !fragment.is_retried);
            tokio::select! {
                biased;
                Some((index, range, result)) = calls.next() => match result {
                    Ok(data) if fragments[index].get_bytes(&range).is_none() => fragments[index].received = Some((range, data)),
                    Ok(_) => {}
                    Err(error) => (fragments[index].failure, source_count) = (Some(error), source_count.max(data_count)),
                },
                Some(()) = OptionFuture::from(hedge) => {
                    (source_count, hedge_time) = (source_count.max(data_count) + 1, self.runtime.get_boot_time());
                }
                () = &mut retry_timer, if awaits_first_call && fragments.iter().any(Fragment::is_unavailable) => {
                    // The remaining calls may wait for a stalled disk, while another shard has returned.
                    retry_timer = self.runtime.sleep(2 * MAX_HEDGE_DELAY);
                    for fragment in fragments.iter_mut().filter(|fragment| fragment.is_unavailable()) {
                        (fragment.failure, fragment.requested, fragment.is_retried) = (None, None, true);
                        source_count += 1;
                    }
                }
                () = &mut speed_check, if !candidates.is_empty() => {
                    speed_check = self.runtime.sleep(SPEED_CHECK_INTERVAL);
                    self.mark_avoided_fragments(&mut fragments, size, |_, fragment| fragment.is_outstanding());
                    let is_delayed = |fragment: &&Fragment| fragment.is_avoided && fragment.is_outstanding();
                    if fragments.iter().any(|fragment| is_delayed(&fragment)) {
                        let delayed_sources = fragments.iter().filter(is_delayed).filter(|fragment| fragment.is_expected(&window));
                        source_count = source_count.max(data_count + delayed_sources.count());
                    }
                }
                else => return Err(DecodeError::from_failures(&fragments, geometry)),
            }
            if let Some(parts) =
                parts.iter().map(|(index, range)| fragments[*index].get_bytes(range)).collect()
            {
                return Ok(parts);
            }
            let sources: Vec<_> = fragments.iter().map(|fragment| fragment.get_bytes(&window)).collect();
            if sources.iter().flatten().count() >= data_count {
                let decoded = decode_window(reference, sources, &window)?;
                let get_part = |(index, range): &(usize, Range<u32>)| {
                    decoded[*index]
                        .slice((range.start - window.start) as usize..(range.end - window.start) as usize)
                };
                return Ok(parts.iter().map(get_part).collect());
            }
        }
    }

    /// Asks all locations of the fragment's shard at once, since a moving shard has it in an unknown one.
    fn read_fragment<'a>(
        &'a self,
        access: ShardAccess<'a>,
        fragment: &Fragment<'a>,
        range: Range<u32>,
        length: u32,
    ) -> impl Future<Output = Result<Bytes, ReadError>> + use<'a> {
        let (key, route) = (fragment.key, fragment.route);
        let checksum = (range == (0..length)).then_some(fragment.placement.checksum);
        async move {
            // The layout is older than the reference.
            let (_, route) = route.ok_or(ReadError::Unavailable)?;
            let locations = route.sources.iter().chain([&route.location]).filter(|_| !route.is_lost);
            let mut reads: FuturesUnordered<_> =
                locations.map(|location| self.read_location(access, *location, key, range.clone())).collect();
            let mut failure = ReadError::Missing;
            while let Some(result) = reads.next().await {
                match result {
                    Ok(payload) if checksum.is_none_or(|checksum| checksum == payload.checksum) => {
                        return Ok(payload.data);
                    }
                    Ok(_) => {}
                    Err(error) => failure = failure.min(error),
                }
            }
            Err(failure)
        }
    }

    async fn read_location(
        &self,
        access: ShardAccess<'_>,
        location: ReplicaLocation,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, ReadError> {
        let (size, start_time) = (range.len(), self.runtime.get_boot_time());
        let call =
            ReadFragment { location, capability: access.capability, priority: access.priority, key, range };
        let options = access.describe_transfer(location.target, size as u64);
        let reply = self.transport.transfer_data(location.address, options, call);
        // Only silence counts against the target here, also if a hedge has ended this read before.
        let reply = reply.map(|result| match result {
            Err(CallError::Rpc(error)) => Err(CallError::Rpc(error)),
            result => Ok(result),
        });
        let result = self.track_read(location.target, size as u64, reply).await.flatten();
        let result =
            result.map(|payload| (payload.data.len() == size && payload.is_intact()).then_some(payload));
        let (mut loads, now) = (self.loads.lock(), self.runtime.get_boot_time());
        match result {
            Ok(Some(payload)) => {
                loads.record_success(location.target, size as u64);
                loads.record_latency(Direction::Read, now - start_time);
                Ok(payload)
            }
            Err(CallError::Service(StorageError::MissingFragment | StorageError::MissingReplica(_))) => {
                Err(ReadError::Missing)
            }
            Err(CallError::Service(StorageError::DataLost(_))) => Err(ReadError::Unreadable),
            Ok(None) | Err(_) => {
                loads.record_failure(location.target, now);
                Err(ReadError::Unavailable)
            }
        }
    }
}

fn classify_failures(failures: impl Iterator<Item = ReadError>, geometry: Geometry) -> ReadError {
    let mut failures: Vec<_> = failures.collect();
    // The parity replaces the most conclusive ones.
    failures.sort_unstable();
    failures.into_iter().nth_back(geometry.parity_count.into()).unwrap_or(ReadError::Unavailable)
}

/// Returns whether one read of a codeword should cover both slices, which have file offsets. It then reads no further block.
fn are_slices_adjacent(
    (offset, slice): &(u64, ReferenceSlice),
    (next_offset, next): &(u64, ReferenceSlice),
) -> bool {
    slice.find_gap(*offset, next, *next_offset).is_some_and(|gap| gap < BLOCK_BYTES)
}

/// Returns `data`, which spans `slices`, with the bytes of `inline` between them.
fn insert_inline_bytes(data: &[Bytes], slices: &[(u64, ReferenceSlice)], mut inline: Bytes) -> Bytes {
    let (mut data, start) = (data.concat(), slices[0].1.range.start);
    for pair in slices.windows(2) {
        let gap = (pair[0].1.range.end - start) as usize..(pair[1].1.range.start - start) as usize;
        inline.copy_to_slice(&mut data[gap]);
    }
    data.into()
}

/// Decodes `window` of every fragment. A whole one must match its checksum in the reference.
fn decode_window(
    reference: &Reference,
    sources: Vec<Option<Bytes>>,
    window: &Range<u32>,
) -> Result<Vec<Bytes>, ReadError> {
    let is_whole = *window == (0..reference.get_fragment_length());
    let checksums: Vec<_> = (sources.iter().zip(&reference.fragments))
        .map(|(source, placement)| (is_whole && source.is_none()).then_some(placement.checksum))
        .collect();
    let decoded = decode_fragments(sources, get_geometry(reference)?).ok_or(ReadError::Missing)?;
    let is_intact = decoded.iter().zip(checksums).all(|(data, checksum)| {
        checksum.is_none_or(|checksum| stripefs_protocol::compute_checksum(data) == checksum)
    });
    is_intact.then_some(decoded).ok_or(ReadError::Missing)
}
