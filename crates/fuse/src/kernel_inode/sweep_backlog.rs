//! Drops the pages of all files in one pass when many leases end at once.
//!
//! Each file's own sweep takes several tasks and threads, so those of tens of thousands would outlast `PAGE_LEASE_MARGIN`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use super::Context;
use crate::abandoned_pages::list_cached_files;

/// The unfinished sweeps that start the pass.
const MIN_BACKLOG_COUNT: usize = 256;

static SWEEP_COUNT: AtomicUsize = AtomicUsize::new(0);
static HAS_RUNNING_PASS: AtomicBool = AtomicBool::new(false);

/// The sweep of one file after the loss of its lease.
pub(super) struct CountedSweep(Arc<Context>);

impl CountedSweep {
    pub(super) fn begin(context: &Arc<Context>) -> Self {
        context.record_progress();
        if SWEEP_COUNT.fetch_add(1, SeqCst) + 1 == MIN_BACKLOG_COUNT && !HAS_RUNNING_PASS.swap(true, SeqCst) {
            // A task would queue behind those of the other files.
            let (context, runtime) = (context.clone(), tokio::runtime::Handle::current());
            tokio::task::spawn_blocking(move || {
                if let Err(error) = runtime.block_on(context.drop_all_pages()) {
                    tracing::warn!("cannot drop the pages of all files at once: {error}");
                }
                HAS_RUNNING_PASS.store(false, SeqCst);
            });
        }
        Self(context.clone())
    }
}

impl Drop for CountedSweep {
    fn drop(&mut self) {
        self.0.record_progress();
        SWEEP_COUNT.fetch_sub(1, SeqCst);
    }
}

impl Context {
    /// The heartbeat's task can queue behind those of all files. The supervisor must not take that for a hang, because the
    /// next worker would start from the beginning.
    pub(super) fn record_progress(&self) {
        self.store.get_header().heartbeat_count.fetch_add(1, SeqCst);
    }

    async fn drop_all_pages(&self) -> std::io::Result<()> {
        let (files, connection) = (list_cached_files(&self.store.open_observer()?)?, self.connection.clone());
        let invalidate_files = move || {
            connection.invalidate_around_blocked_pages(&files, || {});
            Ok(())
        };
        self.connection.run_blocking(invalidate_files).await
    }
}
