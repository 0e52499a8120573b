//! Hides the sizes that a file has while an append across a stripe unit's end is being copied.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_flow::Backoff;
use stripefs_protocol::timing::SILENCE_TIMEOUT;

use super::OpenFile;
use super::size::Snapshot;
use crate::Result;

const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(50));

impl Snapshot {
    /// The object that stores the append may have answered before it, so this needs no uncopied overflow.
    fn ends_with_copied_unit(&self) -> bool {
        let mut copies = self.objects.iter().filter_map(|(_, stat)| stat.attributes.copied_overflows.last());
        self.view.is_unit_boundary(self.size) && copies.any(|copy| copy.end == self.size)
    }
}

impl OpenFile {
    /// Like [`Self::query_snapshot`], but its size lies within no append, unless that takes over `SILENCE_TIMEOUT`.
    /// A reader cannot complete the append of a dead client, and must not wait for it.
    pub(super) async fn query_whole_records(self: &Arc<Self>) -> Result<Arc<Snapshot>> {
        let snapshot = self.query_snapshot().await?;
        if snapshot.view.is_sealed || !snapshot.view.is_unit_boundary(snapshot.size) {
            return Ok(snapshot);
        }
        Box::pin(self.wait_for_record_end(snapshot)).await
    }

    async fn wait_for_record_end(self: &Arc<Self>, mut snapshot: Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        let runtime = &self.context.runtime;
        let (deadline, mut delay) = (runtime.get_boot_time() + SILENCE_TIMEOUT, Duration::ZERO);
        loop {
            let record_end = snapshot.find_uncopied_overflow().map(|(_, range)| range.end);
            if runtime.get_boot_time() >= deadline {
                self.stalled_append_end.store(record_end.unwrap_or(0), Relaxed);
                return Ok(snapshot);
            }
            match record_end {
                Some(end) if end != self.stalled_append_end.load(Relaxed) => {
                    delay = POLL_BACKOFF.increase_delay(delay);
                    runtime.sleep(delay).await;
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
