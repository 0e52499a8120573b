//! Reads the bytes of the references in a primary's reply from the file's shards.

use std::sync::Arc;

use stripefs_coding::ByteChain;
use stripefs_coding::{ReadError, SliceError};
use stripefs_layout::ObjectId;
use stripefs_protocol::coding::CodewordId;
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::storage::{ReadResponse, StorageError};

use super::OpenFile;
use super::view::LayoutView;
use crate::retry::{Retry, create_unreachable_error};
use crate::{Error, Result};

/// What the earlier tries of one read have found, all in one generation.
#[derive(Default)]
pub(super) struct ReferenceFailures {
    retry: Option<Retry>,
    /// A codeword for each try that found too few of its fragments.
    missing: Vec<CodewordId>,
}

impl OpenFile {
    /// Returns the bytes of `response`, which `object` has sent for a read from `offset` under `view`. Returns `None`
    /// if the object must be asked again, because it may have newer references.
    pub(super) async fn resolve_references(
        self: &Arc<Self>,
        view: &LayoutView,
        (object, offset): (ObjectId, u64),
        response: &ReadResponse,
        failures: &mut ReferenceFailures,
    ) -> Result<Option<ByteChain>> {
        let (context, current) = (&*self.context, self.get_view());
        let retry = failures.retry.get_or_insert_with(|| context.start_retry());
        let read = context.shards.read_response(self.access_shards(&current, object), offset, response);
        let SliceError { range, codeword, error } = match read.await {
            Ok(data) => return Ok(Some(data)),
            Err(error) => error,
        };
        if error == ReadError::Unavailable {
            self.request_refresh(None);
            let subject = || format!("offset {} of file {}", range.start, self.id);
            context.record_failure(retry, || create_unreachable_error(subject(), error))?;
            context.runtime.sleep(retry.draw_backoff(&context.runtime)).await;
            return Ok(None);
        }
        failures.missing.push(codeword);
        match failures.missing.iter().filter(|missing| **missing == codeword).count() {
            1 if CodingDefect::ReadMissingAsHole.is_injected() => {
                return Ok(Some(bytes::Bytes::from(vec![0; response.get_length() as usize]).into()));
            }
            // It was probably overwritten and freed, which must not need the metadata service.
            1 if !CodingDefect::FailReadAtOnce.is_injected() => {}
            // Its shards may have moved.
            2 => drop(self.fetch_view(None).await?),
            _ if current.get_generation() != view.get_generation() => {}
            _ => return Err(Error::Storage { file: self.id, object, error: StorageError::DataLost(range) }),
        }
        Ok(None)
    }
}
