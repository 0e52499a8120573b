//! Reads one chunk from the primaries of a sealed file, as a client would, and stores it in the tier.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_archive::{MAX_CHUNK_SIZE, get_chunk_range};
use stripefs_coding::{ShardAccess, SliceError};
use stripefs_flow::{Class, Flow};
use stripefs_layout::{ObjectId, Piece};
use stripefs_protocol::Call;
use stripefs_protocol::archive::{ArchiveError, UploadChunk, UploadOutcome};
use stripefs_protocol::metadata::{LayoutGrant, Route};
use stripefs_protocol::storage::{
    CopyPriority, MapObject, MapResponse, ObjectAccess, Read, ReadResponse, StorageError,
};
use stripefs_rpc::{CallError, Lane};

use crate::references::convert_read_error;
use crate::target::Target;

const MAX_CONCURRENT_CALL_COUNT: usize = 8;
/// A shorter read of a backed object still fetches and replicates this much.
const MIN_READ_COST_BYTES: u64 = 256 << 10;

struct SourceFailure(ObjectId, StorageError);

struct SealedFile<'a> {
    /// Any local target.
    target: &'a Target,
    grant: &'a LayoutGrant,
}

pub(crate) async fn upload_chunk(
    target: Arc<Target>,
    call: UploadChunk,
) -> Result<UploadOutcome, StorageError> {
    let UploadChunk { tier_revision, copy, index, grant } = call;
    if !grant.is_sealed || grant.size != copy.size || !(1..=MAX_CHUNK_SIZE).contains(&copy.chunk_size) {
        return Err(StorageError::InvalidRequest(format!(
            "the layout is not sealed, or does not fit {copy:?}"
        )));
    }
    let archive = target.node.get_archive(tier_revision).await?;
    let (file, range) = (SealedFile { target: &target, grant: &grant }, get_chunk_range(copy, index));
    let outcome = match file.read_data(range.clone()).await {
        Ok(parts) if parts.is_empty() => {
            file.find_data(range.end).await.map(|end| UploadOutcome::Hole { end })
        }
        Ok(parts) => Ok(UploadOutcome::Stored(archive.write_chunk(copy, index, parts).await?)),
        Err(failure) => Err(failure),
    };
    Ok(outcome.unwrap_or_else(|SourceFailure(object, error)| UploadOutcome::SourceFailed { object, error }))
}

impl SealedFile<'_> {
    async fn call_primary<C: Call<Error = StorageError>>(
        &self,
        object: ObjectId,
        build_call: impl FnOnce(ObjectAccess) -> C,
    ) -> Result<C::Response, SourceFailure> {
        let Some(&Route { epoch, primary, .. }) =
            self.grant.routes.iter().find(|route| route.object == object)
        else {
            return Err(SourceFailure(
                object,
                StorageError::InvalidRequest("the object has no route".into()),
            ));
        };
        let capability = self.grant.capability;
        let access = ObjectAccess { target: primary.target, replica: primary.replica, epoch, capability };
        match self.target.node.transport.call(primary.address, Lane::Background, build_call(access)).await {
            Ok(response) => Ok(response),
            Err(CallError::Service(error)) => Err(SourceFailure(object, error)),
            Err(CallError::Rpc(_)) => Err(SourceFailure(object, StorageError::MemberUnreachable(primary))),
        }
    }

    async fn map_object(&self, object: ObjectId, range: Range<u64>) -> Result<MapResponse, SourceFailure> {
        self.call_primary(object, |access| MapObject { access, range, erased_since: None }).await
    }

    /// Returns the data in `range` by file offset, in ascending order.
    async fn read_data(&self, range: Range<u64>) -> Result<Vec<(u64, Bytes)>, SourceFailure> {
        let pieces: Vec<_> =
            self.grant.layout.split_range(range).map(|piece| self.read_piece(piece)).collect();
        stream::iter(pieces).buffered(MAX_CONCURRENT_CALL_COUNT).try_concat().await
    }

    async fn read_piece(
        &self,
        Piece { object, mut range }: Piece,
    ) -> Result<Vec<(u64, Bytes)>, SourceFailure> {
        let Some(object) = object else { return Ok(Vec::new()) };
        let mut data_ranges = Vec::new();
        while !range.is_empty() {
            let page = self.map_object(object, range.clone()).await?;
            let clipped =
                page.data_ranges.iter().map(|data| data.start.max(range.start)..data.end.min(range.end));
            data_ranges.extend(clipped.filter(|data| !data.is_empty()));
            range.start = page.end.max(range.start);
        }
        let Some((first, last)) = data_ranges.first().zip(data_ranges.last()) else { return Ok(Vec::new()) };
        let (start, end) = (first.start, last.end);
        let bytes = self.read_bytes(object, start..end).await?;
        // A client reads zeros after the end of the response.
        let clamp = |offset: u64| bytes.len().min((offset - start) as usize);
        let parts =
            data_ranges.iter().map(|data| (data.start, bytes.slice(clamp(data.start)..clamp(data.end))));
        Ok(parts.filter(|(_, data)| !data.is_empty()).collect())
    }

    /// A recode frees codewords of a sealed file, so one counts as lost only if the object still refers to it.
    async fn read_bytes(&self, object: ObjectId, range: Range<u64>) -> Result<Bytes, SourceFailure> {
        let mut response = self.read_object(object, range.clone()).await?;
        loop {
            let result = self.resolve_references(object, range.start, &response).await;
            if let Err(StorageError::BackingLost { .. }) = result {
                let previous =
                    std::mem::replace(&mut response, self.read_object(object, range.clone()).await?);
                if previous.references != response.references {
                    continue;
                }
            }
            return result.map_err(|error| SourceFailure(object, error));
        }
    }

    async fn read_object(
        &self,
        object: ObjectId,
        Range { start, end }: Range<u64>,
    ) -> Result<ReadResponse, SourceFailure> {
        let flow = Flow::new(Class::Rebalance, self.grant.capability.file.0);
        let credit = self
            .target
            .node
            .upload_credits
            .acquire_credit(flow, (end - start).max(MIN_READ_COST_BYTES))
            .await;
        let read_range = |range| self.call_primary(object, |access| Read { access, range, is_leased: false });
        let response = loop {
            match read_range(start..end).await {
                Err(SourceFailure(_, StorageError::Archive(ArchiveError::Fetching { offset }))) => {
                    read_range(offset..offset.saturating_add(1)).await?
                }
                result => break result?,
            };
        };
        credit.complete_request();
        if !response.data.is_intact() {
            return Err(SourceFailure(object, StorageError::ChecksumMismatch));
        }
        Ok(response)
    }

    /// Returns the bytes of `response`, which `object` has sent for a read from `offset`.
    async fn resolve_references(
        &self,
        object: ObjectId,
        offset: u64,
        response: &ReadResponse,
    ) -> Result<Bytes, StorageError> {
        let (node, priority) = (&self.target.node, Some(CopyPriority::Rebalance));
        let access = ShardAccess {
            object,
            groups: &self.grant.groups,
            capability: None,
            priority,
            is_overwrite: false,
        };
        let SliceError { range, codeword, error } =
            match node.shard_client.read_response(access, offset, response).await {
                Ok(data) => return Ok(data.into_bytes()),
                Err(error) => error,
            };
        let failed = response.references.iter().find(|(_, slice)| slice.reference.codeword == codeword);
        let (_, slice) = failed.ok_or(StorageError::NotReady)?;
        Err(convert_read_error(node, access, (range, &slice.reference), error).await)
    }

    /// Returns an offset before which the file has no data after `start`.
    async fn find_data(&self, start: u64) -> Result<u64, SourceFailure> {
        let size = self.grant.size;
        let pages: Vec<_> =
            self.grant.routes.iter().map(|route| self.map_object(route.object, start..size)).collect();
        let pages: Vec<_> = stream::iter(pages).buffered(MAX_CONCURRENT_CALL_COUNT).try_collect().await?;
        Ok(pages
            .iter()
            .map(|page| page.data_ranges.first().map_or(page.end, |data| data.start))
            .fold(size, u64::min))
    }
}
