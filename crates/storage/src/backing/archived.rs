//! An archive copy as the source of a restore.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use stripefs_layout::{ArchiveCopyId, Stripe};
use stripefs_protocol::Call;
use stripefs_protocol::archive::{ArchiveError, MapCopy, ReadCopy};
use stripefs_protocol::storage::{CopyPriority, MapResponse, StorageError};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::{CallError, Lane};

use super::FetchWindow;
use super::source::{Pieces, Source, map_stripe};
use crate::archive::{map_copy, read_copy};
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(4);
/// A request is repeated from this age on although the tier answers others, because its own connection may be dead.
const FIRST_REPETITION_AGE: Duration = Duration::from_secs(60);

pub(super) struct ArchiveSource {
    pub node: Arc<Node>,
    pub copy: ArchiveCopyId,
    pub peers: Vec<SocketAddr>,
}

fn convert_error(range: &Range<u64>, error: StorageError) -> StorageError {
    match error {
        StorageError::Archive(error) if !matches!(error, ArchiveError::Unavailable(_)) => {
            StorageError::BackingLost { range: range.clone(), reason: error.to_string() }
        }
        error => error,
    }
}

fn is_unavailable<T>(result: &Result<T, StorageError>) -> bool {
    matches!(result, Err(StorageError::Archive(ArchiveError::Unavailable(_))))
}

impl ArchiveSource {
    /// Returns the first answer to `send_request`, which it repeats after an outage. The earlier attempts continue,
    /// so a slow tier is not mistaken for a dead one.
    async fn repeat_request<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> Result<T, StorageError> {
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

    /// Answers `call` with `serve`, or through a relay. After an error or a silence it tries the other route too.
    async fn run_request<C, F>(
        &self,
        call: C,
        serve: fn(Arc<Node>, C) -> F,
    ) -> Result<C::Response, StorageError>
    where
        C: Call<Error = StorageError> + Clone,
        F: Future<Output = Result<C::Response, StorageError>>,
    {
        let (node, call) = (&self.node, &call);
        let send_request = |relay: Option<SocketAddr>| async move {
            let Some(relay) = relay else { return serve(node.clone(), call.clone()).await };
            node.transport.call(relay, Lane::Data(self.copy.0), call.clone()).await.map_err(|error| {
                match error {
                    CallError::Service(error) => error,
                    CallError::Rpc(error) => {
                        ArchiveError::Unavailable(format!("its relay has failed: {error}")).into()
                    }
                }
            })
        };
        let first_relay = node.get_tier_relay(&self.peers);
        let first = self.repeat_request(|| send_request(first_relay));
        let try_other_route = || async move {
            let relay = node.choose_tier_relay(&self.peers).await;
            if relay == first_relay { None } else { Some(self.repeat_request(|| send_request(relay)).await) }
        };
        let hedge = async {
            loop {
                node.runtime.sleep(SILENCE_TIMEOUT).await;
                if let Some(result) = try_other_route().await.filter(|result| !is_unavailable(result)) {
                    return result;
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = first => result,
            result = hedge => {
                node.archive.forget_pending_reader(self.copy);
                result
            }
        };
        if is_unavailable(&result) { try_other_route().await.unwrap_or(result) } else { result }
    }
}

impl Source for ArchiveSource {
    fn map_data<'a>(
        &'a self,
        stripe: &'a Stripe,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<MapResponse, StorageError>> {
        Box::pin(async move {
            let map_file = |range| {
                let call =
                    MapCopy { tier_revision: self.node.archive.get_revision(), copy: self.copy, range };
                self.run_request(call, map_copy)
            };
            map_stripe(stripe, range.clone(), map_file).await.map_err(|error| convert_error(&range, error))
        })
    }

    fn read_data(&self, range: Range<u64>, _: CopyPriority) -> BoxFuture<'_, Result<Pieces, StorageError>> {
        Box::pin(async move {
            let call = ReadCopy {
                tier_revision: self.node.archive.get_revision(),
                copy: self.copy,
                range: range.clone(),
            };
            let pieces =
                self.run_request(call, read_copy).await.map_err(|error| convert_error(&range, error))?;
            // A relay has computed the checksums.
            if pieces.iter().all(|(_, data)| data.is_intact()) {
                Ok(pieces)
            } else {
                Err(StorageError::NotReady)
            }
        })
    }

    fn get_window(&self) -> Option<Arc<FetchWindow>> {
        Some(self.node.tier_window.clone())
    }
}
