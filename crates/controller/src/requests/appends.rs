//! Copies the overflow of a stalled or dead appender, which a reader has no capability to do.

use std::ops::Range;
use std::sync::Arc;

use stripefs_layout::{ClientId, FileId, ObjectId, Timestamp};
use stripefs_protocol::history::WriteId;
use stripefs_protocol::metadata::{GetLayout, LayoutGrant, LostOverflow, MetadataError, Route};
use stripefs_protocol::storage::{Mutate, Operation, Read, ReadClock, ServerClock, StorageError};
use stripefs_protocol::timing::WRITE_ATTEMPT_LIFETIME;
use stripefs_protocol::{AccessMode, Payload};
use stripefs_rpc::{CallError, Lane};
use tokio::sync::SetOnce;

use super::layout::{MAX_WAIT, RETRY_DELAY};
use super::totals::{create_access, create_request, list_current_routes};
use crate::Controller;

type CompletionResult = Result<Option<LostOverflow>, MetadataError>;

/// The result of one file's running copy, which all requests share.
pub(crate) type AppendCompletion = Arc<SetOnce<CompletionResult>>;

fn create_error(file: FileId, reason: impl std::fmt::Display) -> MetadataError {
    MetadataError::Unavailable(format!("the last append to file {file} is incomplete: {reason}"))
}

fn get_route(grant: &LayoutGrant, object: Option<ObjectId>) -> Result<&Route, MetadataError> {
    let route = grant.routes.iter().find(|route| Some(route.object) == object);
    route.ok_or_else(|| create_error(grant.capability.file, "its overflow has no object"))
}

impl Controller {
    /// Returns once the uncopied overflow at the end of `file` is copied. The copy continues after a timeout.
    pub async fn complete_append(self: &Arc<Self>, file: FileId) -> CompletionResult {
        let completion = self.start_append_completion(file);
        let result = self.runtime.run_with_timeout(MAX_WAIT, completion.wait()).await;
        result.map_err(|_| create_error(file, "its overflow is being copied"))?.clone()
    }

    pub(crate) fn start_append_completion(self: &Arc<Self>, file: FileId) -> AppendCompletion {
        let completion = AppendCompletion::default();
        let running = self.append_completions.lock().entry(file).or_insert(completion.clone()).clone();
        if Arc::ptr_eq(&running, &completion) {
            self.spawn_task(|controller| async move {
                let result = controller.copy_overflow(file).await;
                if result.is_err() {
                    controller.runtime.sleep(RETRY_DELAY).await;
                }
                controller.append_completions.lock().remove(&file);
                _ = completion.set(result);
            });
        }
        running
    }

    /// Acts as the next appender would. It copies in ascending order, so that the size never passes a missing piece.
    async fn copy_overflow(self: &Arc<Self>, file: FileId) -> CompletionResult {
        let grant =
            self.get_layout(&GetLayout { mode: AccessMode::ReadWrite, ..create_request(file) }).await?;
        if grant.is_sealed {
            return Ok(None);
        }
        if let Some(route) = list_current_routes(&grant).find(|route| route.is_lost) {
            return Err(MetadataError::ObjectLost { file, object: route.object });
        }
        let stats = self.collect_stats(&grant).await;
        let stats = stats.ok_or_else(|| create_error(file, "an object does not report its size"))?;
        let size = stats.iter().map(|stat| stat.attributes.size).fold(grant.size, u64::max);
        let objects = list_current_routes(&grant).zip(&stats);
        let Some((origin, stat)) = objects.max_by_key(|(_, stat)| stat.attributes.append_end) else {
            return Ok(None);
        };
        let modification_time = stat.attributes.modification_time.unwrap_or(grant.modification_time);
        let client = ClientId(self.runtime.get_random());
        for (number, piece) in (1..).zip(grant.layout.split_range(size..stat.attributes.append_end.max(size)))
        {
            let route = get_route(&grant, piece.object)?;
            let operation = if route.object == origin.object {
                Operation::Extend { size: piece.range.end }
            } else {
                let offset = piece.range.start;
                match self.read_overflow(&grant, origin, piece.range).await? {
                    Ok(data) => {
                        Operation::CopyOverflow { offset, data, is_appender: false, mapped_version: None }
                    }
                    Err(loss) => return Ok(Some(loss)),
                }
            };
            let id = WriteId { client, number, watermark: number };
            let result = self.apply_operation(&grant, route, id, modification_time, operation).await;
            result.map_err(|error| create_error(file, error))?;
        }
        Ok(None)
    }

    async fn read_overflow(
        &self,
        grant: &LayoutGrant,
        origin: &Route,
        range: Range<u64>,
    ) -> Result<Result<Payload, LostOverflow>, MetadataError> {
        let (file, length) = (grant.capability.file, range.end - range.start);
        let call = Read { access: create_access(origin, grant.capability), range, is_leased: false };
        match self.call_storage(origin.primary.address, Lane::Data(origin.object.0), call).await {
            // An append is stored inline, so it has no references.
            Ok(response) if response.data.is_intact() && response.data.data.len() as u64 == length => {
                Ok(Ok(response.data))
            }
            Ok(_) => Err(create_error(file, "the read of its overflow is short or fails its checksum")),
            Err(CallError::Service(StorageError::DataLost(range))) if origin.is_damaged => {
                Ok(Err(LostOverflow { object: origin.object, range }))
            }
            Err(error) => Err(create_error(file, error)),
        }
    }

    /// `operation` is idempotent, so the caller may repeat it under another `id`.
    async fn apply_operation(
        &self,
        grant: &LayoutGrant,
        route: &Route,
        id: WriteId,
        modification_time: Timestamp,
        operation: Operation,
    ) -> Result<(), CallError<StorageError>> {
        let (address, lane) = (route.primary.address, Lane::Data(route.object.0));
        let clock = self.call_storage(address, lane, ReadClock).await?;
        let call = Mutate {
            access: create_access(route, grant.capability),
            id,
            deadline: ServerClock { time: clock.time + WRITE_ATTEMPT_LIFETIME, ..clock },
            page_ordering: Default::default(),
            prior_sequence: None,
            modification_time,
            operation,
        };
        match self.call_storage(address, lane, call.clone()).await {
            Err(CallError::Service(StorageError::OutdatedPriorSequence { committed })) => {
                self.call_storage(address, lane, Mutate { prior_sequence: Some(committed), ..call }).await
            }
            result => result,
        }
        .map(drop)
    }
}
