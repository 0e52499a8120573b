//! Hides the sizes that a file has while an append across a stripe unit's end is being copied.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_flow::Backoff;
use stripefs_protocol::metadata::{CompleteAppend, GetClusterVersion, LostOverflow};
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::timing::SILENCE_TIMEOUT;

use super::OpenFile;
use super::size::Snapshot;
use crate::{Error, Result};

const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(50));

impl Snapshot {
    /// The object that stores the append may have answered before it, so this needs no uncopied overflow.
    fn ends_with_copied_unit(&self) -> bool {
        let mut copies = self.objects.iter().filter_map(|(_, stat)| stat.attributes.copied_overflows.last());
        self.view.is_unit_boundary(self.size) && copies.any(|copy| copy.end == self.size)
    }
}

impl OpenFile {
    /// Like [`Self::query_snapshot`], but its size lies within no append.
    pub(super) async fn query_whole_records(self: &Arc<Self>) -> Result<Arc<Snapshot>> {
        let snapshot = self.query_snapshot().await?;
        if snapshot.view.is_sealed || !snapshot.view.is_unit_boundary(snapshot.size) {
            return Ok(snapshot);
        }
        Box::pin(async {
            tokio::select! {
                biased;
                result = self.wait_for_record_end(snapshot) => result,
                result = self.complete_stalled_appends() => {
                    result?;
                    let snapshot = self.query_snapshot().await?;
                    let record_end = snapshot.find_uncopied_overflow().map_or(0, |(_, range)| range.end);
                    self.stalled_append_end.store(record_end, Relaxed);
                    Ok(snapshot)
                }
            }
        })
        .await
    }

    /// Makes the leader copy the overflow after each `SILENCE_TIMEOUT`. It succeeds only before the finalization of
    /// cluster version 5, when nobody may complete the append of a dead client.
    async fn complete_stalled_appends(&self) -> Result<()> {
        let context = &self.context;
        context.runtime.sleep(SILENCE_TIMEOUT).await;
        // A client without a session has not learned the version.
        if !context.get_cluster_version().is_current() {
            let version = context.call_metadata_once(GetClusterVersion, Some(SILENCE_TIMEOUT)).await;
            if !version.is_ok_and(|version| version.is_current()) {
                return Ok(());
            }
        }
        loop {
            let file = self.id;
            if let Some(LostOverflow { object, range }) =
                context.call_metadata(CompleteAppend { file }).await?
            {
                return Err(Error::Storage { file, object, error: StorageError::DataLost(range) });
            }
            context.runtime.sleep(SILENCE_TIMEOUT).await;
        }
    }

    async fn wait_for_record_end(self: &Arc<Self>, mut snapshot: Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        let mut delay = Duration::ZERO;
        loop {
            let record_end = snapshot.find_uncopied_overflow().map(|(_, range)| range.end);
            let is_current = self.context.get_cluster_version().is_current();
            match record_end {
                _ if snapshot.view.is_sealed => return Ok(snapshot),
                Some(end) if is_current || end != self.stalled_append_end.load(Relaxed) => {
                    delay = POLL_BACKOFF.increase_delay(delay);
                    self.context.runtime.sleep(delay).await;
                }
                None if snapshot.ends_with_copied_unit() => {}
                _ => return Ok(snapshot),
            }
            let next = self.query_snapshot().await?;
            if next.view.get_generation() == snapshot.view.get_generation() {
                match record_end {
                    // The file had this size during the call. A later append may be running by now.
                    Some(size) if size <= next.size => {
                        return Ok(Arc::new(Snapshot { size, ..(*next).clone() }));
                    }
                    None if next.size == snapshot.size && next.find_uncopied_overflow().is_none() => {
                        return Ok(next);
                    }
                    _ => {}
                }
            }
            snapshot = next;
        }
    }
}
