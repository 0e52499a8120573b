//! An archive copy as the source of a restore.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use stripefs_layout::{ArchiveCopyId, Stripe};
use stripefs_protocol::Payload;
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::storage::{CopyPriority, MapResponse, StorageError};

use super::FetchWindow;
use super::source::{Pieces, Source};
use crate::node::Node;

const MAX_MAPPED_RANGE_COUNT: usize = 1024;
const POLL_INTERVAL: Duration = Duration::from_secs(4);
/// A request is repeated from this age on although the tier answers others, because its own connection may be dead.
const FIRST_REPETITION_AGE: Duration = Duration::from_secs(60);

pub(super) struct ArchiveSource {
    pub node: Arc<Node>,
    pub copy: ArchiveCopyId,
}

fn convert_error(range: &Range<u64>, error: ArchiveError) -> StorageError {
    match error {
        ArchiveError::Unavailable(_) => error.into(),
        _ => StorageError::BackingLost { range: range.clone(), reason: error.to_string() },
    }
}

impl ArchiveSource {
    /// Returns the first answer to `send_request`, which it repeats after an outage. The earlier attempts continue,
    /// so a slow tier is not mistaken for a dead one.
    async fn run_request<T, F: Future<Output = Result<T, ArchiveError>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> Result<T, ArchiveError> {
        let (node, mut age, mut repetition_age) = (&self.node, Duration::ZERO, FIRST_REPETITION_AGE);
        let mut attempts = FuturesUnordered::from_iter([send_request()]);
        let wait_for_answer = async {
            loop {
                if let Ok(Some(result)) = node.runtime.run_with_timeout(POLL_INTERVAL, attempts.next()).await
                {
                    return result;
                }
                age += POLL_INTERVAL;
                let is_due = if node.tier_window.check_silence(2 * POLL_INTERVAL).is_err() {
                    repetition_age = age;
                    node.tier_window.claim_probe()
                } else {
                    age >= repetition_age
                };
                if is_due {
                    repetition_age = FIRST_REPETITION_AGE.max(2 * age);
                    node.archive.forget_pending_reader(self.copy);
                    attempts.push(send_request());
                }
            }
        };
        node.archive.run_until_reconfigured(wait_for_answer).await
    }

    async fn map_stripe(&self, stripe: &Stripe, range: Range<u64>) -> Result<MapResponse, ArchiveError> {
        let reader = self.node.get_copy_reader(self.copy).await?;
        let Some(first) = stripe.find_owned_range(range.clone()) else {
            return Ok(MapResponse { data_ranges: Vec::new(), end: range.end });
        };
        let (file_ranges, end) = reader.map_data(first.start..range.end, MAX_MAPPED_RANGE_COUNT).await?;
        let mut owned_ranges = file_ranges.into_iter().flat_map(|data| stripe.list_owned_ranges(data));
        let data_ranges = owned_ranges.by_ref().take(MAX_MAPPED_RANGE_COUNT).collect();
        Ok(MapResponse { data_ranges, end: owned_ranges.next().map_or(end, |next| next.start) })
    }
}

impl Source for ArchiveSource {
    fn map_data<'a>(
        &'a self,
        stripe: &'a Stripe,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<MapResponse, StorageError>> {
        Box::pin(async move {
            self.run_request(|| self.map_stripe(stripe, range.clone()))
                .await
                .map_err(|error| convert_error(&range, error))
        })
    }

    fn read_data(&self, range: Range<u64>, _: CopyPriority) -> BoxFuture<'_, Result<Pieces, StorageError>> {
        Box::pin(async move {
            let parts = self.run_request(|| async {
                self.node.get_copy_reader(self.copy).await?.read_data(range.clone()).await
            });
            let parts = parts.await.map_err(|error| convert_error(&range, error))?;
            Ok(parts.into_iter().map(|(offset, data)| (offset, Payload::new(data))).collect())
        })
    }

    fn get_window(&self) -> Option<Arc<FetchWindow>> {
        Some(self.node.tier_window.clone())
    }
}
