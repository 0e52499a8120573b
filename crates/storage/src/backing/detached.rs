//! Requests to the archive tier or an import's source that outlive their callers, who give up on a silent one and then try again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_protocol::storage::StorageError;
use tokio::sync::SetOnce;

use super::FetchWindow;
use crate::node::Node;

/// How long an answer is kept for a caller that does not return.
pub(super) const RETENTION_TIME: Duration = Duration::from_secs(30);

type Answer<T> = Arc<SetOnce<Result<T, StorageError>>>;

/// The requests of one kind, by the start and the end of their range.
pub(super) struct DetachedRequests<T>(Arc<Mutex<AnswerTable<T>>>);

type AnswerTable<T> = BTreeMap<(u64, u64), Answer<T>>;

impl<T: Clone + Send + Sync + 'static> DetachedRequests<T> {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    /// Returns the answer of the running request for `range`, or else of `request`.
    pub async fn join_request(
        &self,
        node: &Node,
        window: Arc<FetchWindow>,
        range: Range<u64>,
        request: impl Future<Output = Result<T, StorageError>> + Send + 'static,
    ) -> Result<T, StorageError> {
        let (key, new_answer) = ((range.start, range.end), Answer::default());
        let answer = self.0.lock().entry(key).or_insert(new_answer.clone()).clone();
        if Arc::ptr_eq(&answer, &new_answer) {
            let (answers, runtime) = (self.0.clone(), node.runtime.clone());
            let running_fetch = window.start_fetch(0);
            node.runtime.spawn(async move {
                _ = new_answer.set(request.await);
                let unclaimed = Arc::downgrade(&new_answer);
                drop((running_fetch, new_answer));
                runtime.sleep(RETENTION_TIME).await;
                if unclaimed.strong_count() > 0 {
                    answers.lock().remove(&key);
                }
            });
        }
        let result = answer.wait().await.clone();
        self.0.lock().remove(&key);
        result
    }
}
