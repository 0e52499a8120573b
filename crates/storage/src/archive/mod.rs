//! Transfers between this server and the archive tier.

mod cache;
mod relay;
mod upload;

use std::any::TypeId;
use std::sync::Arc;

pub(crate) use cache::ArchiveCache;
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_archive::{COPIES_PER_GROUP, Manifest};
use stripefs_layout::{ArchiveCopyId, MAX_FILE_SIZE, MAX_STRIPE_SIZE};
use stripefs_protocol::archive::{
    AccessTier, ArchiveError, ChunkRun, FindIncompleteCopies, FindOmittedCopy, ListChunks, ListCopies,
    MapCopy, ProbeReplacementTier, ProbeTier, ReadCopy, TierAction, TierLocation, UploadChunk, UploadOutcome,
};
use stripefs_protocol::backup::{AccessBackups, BackupId, FindNewestBackup};
use stripefs_protocol::storage::{MapResponse, StorageError};
use stripefs_protocol::{Call, Payload};
use stripefs_rpc::Responder;

use crate::client_requests::check_range;
use crate::node::Node;
use crate::target::Target;

pub(crate) const MAX_MAPPED_RANGE_COUNT: usize = 1024;

/// Answers a call from a task of its own.
pub(crate) fn spawn_call<C, F>(node: &Arc<Node>, call: C, responder: Responder, serve: fn(Arc<Node>, C) -> F)
where
    C: Call<Error = StorageError>,
    F: Future<Output = Result<C::Response, StorageError>> + Send + 'static,
{
    let (response, shared_node) = (serve(node.clone(), call), node.clone());
    // A probe brings its own configuration.
    let is_probe = [
        TypeId::of::<ProbeTier>(),
        TypeId::of::<ProbeReplacementTier>(),
        TypeId::of::<FindIncompleteCopies>(),
        TypeId::of::<FindOmittedCopy>(),
    ]
    .contains(&TypeId::of::<C>());
    node.runtime.spawn(async move {
        let result = if is_probe {
            response.await
        } else {
            shared_node.archive.run_until_reconfigured(response).await
        };
        responder.respond::<C>(result)
    });
}

pub(crate) async fn upload_chunk(
    target: Arc<Target>,
    call: UploadChunk,
) -> Result<UploadOutcome, StorageError> {
    let upload = async {
        let _slot = target.node.archive.acquire_background_slot().await;
        upload::upload_chunk(target.clone(), call).await
    };
    target.node.archive.run_until_reconfigured(upload).await
}

pub(crate) async fn probe_tier(node: Arc<Node>, call: ProbeTier) -> Result<(), StorageError> {
    let archive = node.open_archive(call.tier).await?;
    if call.writes_marker {
        archive.write_marker().await?;
    }
    Ok(archive.check_marker().await?)
}

/// The marker comes last, because a location that has it is accepted without `--abandon-copies`.
pub(crate) async fn probe_replacement_tier(
    node: Arc<Node>,
    call: ProbeReplacementTier,
) -> Result<(), StorageError> {
    node.open_archive(call.tier.clone()).await?.write_abandoned_copies(call.abandoned).await?;
    probe_tier(node, ProbeTier { tier: call.tier, writes_marker: true }).await
}

pub(crate) async fn find_incomplete_copies(
    node: Arc<Node>,
    call: FindIncompleteCopies,
) -> Result<Vec<ArchiveCopyId>, StorageError> {
    let archive = &node.open_archive(call.tier).await?;
    let checks = stream::iter(call.copies).map(|copy| async move {
        match archive.check_copy(copy).await {
            Ok(()) => Ok(None),
            Err(error @ ArchiveError::Unavailable(_)) => Err(error),
            Err(_) => Ok(Some(copy)),
        }
    });
    let results: Vec<_> = checks.buffered(FindIncompleteCopies::MAX_COPY_COUNT).try_collect().await?;
    Ok(results.into_iter().flatten().collect())
}

pub(crate) async fn find_omitted_copy(
    node: Arc<Node>,
    call: FindOmittedCopy,
) -> Result<Option<ArchiveCopyId>, StorageError> {
    let is_directory = matches!(call.old.location, TierLocation::Directory { .. });
    let old = &match node.open_archive(call.old).await {
        // It was renamed or removed.
        Err(_) if is_directory => return Ok(None),
        result => result?,
    };
    if old.is_absent().await {
        return Ok(None);
    }
    let new = &node.open_archive(call.new).await?;
    let checks = stream::iter(call.copies).map(|copy| async move {
        Ok::<_, ArchiveError>(old.has_unmirrored_part(new, copy).await?.then_some(copy))
    });
    let results: Vec<_> = checks.buffered(FindIncompleteCopies::MAX_COPY_COUNT).try_collect().await?;
    Ok(results.into_iter().flatten().next())
}

pub(crate) async fn access_tier(node: Arc<Node>, call: AccessTier) -> Result<(), StorageError> {
    let archive = node.get_archive(call.tier_revision).await?;
    // Readers wait for the marker when they look for a relay.
    let _slot = match call.action {
        TierAction::CheckMarker => None,
        _ => node.archive.acquire_background_slot().await,
    };
    Ok(match call.action {
        TierAction::CheckMarker => node.check_marker().await,
        TierAction::VerifyChunk(copy, chunk) => archive.verify_chunk(copy, chunk.first, chunk.table).await,
        TierAction::WriteManifest(copy, description, label, chunks) => {
            archive.write_manifest(Manifest { copy, description, label: Some(*label), chunks }).await
        }
        TierAction::UpdateManifest(copy, update) => archive.update_manifest(copy, *update).await,
        TierAction::UpdateLabel(copy, update) => archive.update_label(copy, *update).await,
        TierAction::CheckCopy(copy) => archive.check_copy(copy).await,
        TierAction::DeleteCopy(copy) => archive.delete_copy(copy).await,
    }?)
}

pub(crate) async fn map_copy(node: Arc<Node>, call: MapCopy) -> Result<MapResponse, StorageError> {
    check_range(&call.range, MAX_FILE_SIZE)?;
    let reader = node.get_copy_reader(call.tier_revision, call.copy).await?;
    let (data_ranges, end) = reader.map_data(call.range, MAX_MAPPED_RANGE_COUNT).await?;
    Ok(MapResponse { data_ranges, end })
}

pub(crate) async fn read_copy(node: Arc<Node>, call: ReadCopy) -> Result<Vec<(u64, Payload)>, StorageError> {
    check_range(&call.range, MAX_STRIPE_SIZE)?;
    let parts = node.get_copy_reader(call.tier_revision, call.copy).await?.read_data(call.range).await?;
    Ok(parts.into_iter().map(|(offset, data)| (offset, Payload::new(data))).collect())
}

pub(crate) async fn list_chunks(node: Arc<Node>, call: ListChunks) -> Result<Vec<ChunkRun>, StorageError> {
    Ok(node.get_archive(call.tier_revision).await?.list_chunks(call.copy).await?)
}

pub(crate) async fn list_copies(
    node: Arc<Node>,
    call: ListCopies,
) -> Result<Vec<ArchiveCopyId>, StorageError> {
    let archive = node.get_archive(call.tier_revision).await?;
    let mut groups = archive.list_groups().await?;
    groups.retain(|&group| group >= call.start.0 / COPIES_PER_GROUP);
    for group in groups {
        let mut copies = archive.list_copies(group).await?;
        copies.retain(|&copy| copy >= call.start);
        if !copies.is_empty() {
            return Ok(copies);
        }
    }
    Ok(Vec::new())
}

pub(crate) async fn access_backups(node: Arc<Node>, call: AccessBackups) -> Result<(), StorageError> {
    Ok(node.get_archive(call.tier_revision).await?.open_backups().await?.apply_action(call.action).await?)
}

pub(crate) async fn find_newest_backup(
    node: Arc<Node>,
    call: FindNewestBackup,
) -> Result<Option<BackupId>, StorageError> {
    let backups = node.get_archive(call.tier_revision).await?.open_backups().await?;
    Ok(backups.find_newest_backup().await?.map(|(id, _)| id))
}
