//! Finds the retention of the trash, which is the longest that any replica is configured with.
//!
//! So the election of a replica with a shorter one deletes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use stripefs_protocol::metadata::GetTrashRetention;
use stripefs_rpc::Lane;

use super::Leader;
use crate::state::Change;
use crate::state::tables::TRASH_RETENTION;

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_secs(3);

impl Leader {
    /// Returns `None` while a replica's retention is unknown, and none is stored. No file expires then.
    pub fn get_trash_retention(&self) -> Option<Duration> {
        *self.trash.retention.lock()
    }

    /// Runs until it is dropped.
    pub async fn maintain_trash_retention(&self) {
        let (mut answers, mut has_warned) = (BTreeMap::new(), false);
        loop {
            let mut followers = self.store.list_replicas();
            followers.retain(|replica| !replica.is_leader);
            let queries = followers.iter().map(async |replica| {
                let reply = self.transport.call(replica.address, Lane::Control, GetTrashRetention);
                Some((replica.address, self.runtime.run_with_timeout(QUERY_TIMEOUT, reply).await.ok()?.ok()?))
            });
            answers.extend(join_all(queries).await.into_iter().flatten());
            answers.retain(|address, _| followers.iter().any(|replica| replica.address == *address));
            let configured = self.trash.configured_retention;
            let longest = answers.values().copied().fold(configured, Duration::max);
            let differs = answers.values().any(|&retention| retention != configured);
            if differs && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    ?configured,
                    ?answers,
                    "the replicas differ in metadata.trash_retention_seconds; the longest applies"
                );
            }
            let read = || self.read_applied_rows(|view| Ok(TRASH_RETENTION.get_row(view, &())?));
            let stored = self.retry_until_success("trash retention", read).await;
            let retention = if answers.len() == followers.len() {
                Some(longest)
            } else {
                stored.map(|stored| stored.max(longest))
            };
            if let Some(retention) = retention.filter(|&retention| Some(retention) != stored)
                && self.controller.get_cluster_version().is_current()
            {
                let commit = || self.commit_change::<()>(Change::SetTrashRetention(retention));
                self.retry_until_success("trash retention", commit).await;
            }
            *self.trash.retention.lock() = retention;
            self.runtime.sleep(QUERY_INTERVAL).await;
        }
    }
}
