//! Hides the sizes that a file has while an append across a stripe unit's end is being copied.

use std::sync::Arc;
use std::time::Duration;

use stripefs_flow::Backoff;
use stripefs_protocol::metadata::{CompleteAppend, LostOverflow};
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
                Err(error) = self.complete_stalled_appends() => Err(error),
            }
        })
        .await
    }

    /// Makes the leader copy the overflow after each `SILENCE_TIMEOUT`.
    async fn complete_stalled_appends(&self) -> Result<std::convert::Infallible> {
        let context = &self.context;
        loop {
            context.runtime.sleep(SILENCE_TIMEOUT).await;
            let file = self.id;
            if let Some(LostOverflow { object, range }) =
                context.call_metadata(CompleteAppend { file }).await?
            {
                return Err(Error::Storage { file, object, error: StorageError::DataLost(range) });
            }
        }
    }

    async fn wait_for_record_end(self: &Arc<Self>, mut snapshot: Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        let mut delay = Duration::ZERO;
        loop {
            let record_end = snapshot.find_uncopied_overflow().map(|(_, range)| range.end);
            match record_end {
                _ if snapshot.view.is_sealed => return Ok(snapshot),
                Some(_) => {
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
