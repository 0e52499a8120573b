//! Ends the queries of other servers that wait for a stalled disk.
//!
//! The connection of a running server never times out, so the caller would not try another source by itself.

use std::time::Duration;

use stripefs_engine::Store;
use stripefs_protocol::metadata::DiskHealth;
use stripefs_protocol::storage::StorageError;
use stripefs_runtime::Runtime;

use crate::target::Target;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns once two consecutive polls find `store`  stalled. A disk whose writes alone hang has answered by then.
async fn wait_for_stall(runtime: &Runtime, store: &dyn Store) {
    let mut was_stalled = false;
    loop {
        runtime.sleep(POLL_INTERVAL).await;
        let is_stalled = store.get_health() != DiskHealth::Healthy;
        if std::mem::replace(&mut was_stalled, is_stalled) && is_stalled {
            return;
        }
    }
}

impl Target {
    pub async fn run_until_stalled<T>(
        &self,
        query: impl Future<Output = Result<T, StorageError>>,
    ) -> Result<T, StorageError> {
        tokio::select! {
            biased;
            result = query => result,
            () = wait_for_stall(&self.node.runtime, &*self.store) => Err(StorageError::TargetOffline(self.id)),
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_engine::MemoryStore;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_stalled_disk_ends_the_wait() {
        let (runtime, store) = (Runtime::from_tokio(tokio::runtime::Handle::current()), MemoryStore::new(1));
        for (health, is_expected) in [(DiskHealth::Healthy, false), (DiskHealth::Stalled, true)] {
            store.set_health(health);
            let result = tokio::time::timeout(10 * POLL_INTERVAL, wait_for_stall(&runtime, &*store)).await;
            assert_eq!(result.is_ok(), is_expected);
        }
    }
}
