//! Checks that a file lock excludes other writers while its holders are evicted.
//!
//! Each holder reads a counter once, and then writes ever higher values. A write that lands after its lock
//! has moved makes two holders write the same value.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_client::{AccessMode, Client, Error, FileId, LockFamily, LockKind, LockRequest};
use stripefs_protocol::metadata::{EvictSession, ListLocks};

use crate::Violation;
use crate::workload::{READ_WRITE_MASK, ROOT_USER, Workload};

const FILE_NAME: &[u8] = b"counter";
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct LockedCounter {
    file: FileId,
    written_values: Mutex<BTreeSet<u64>>,
}

impl LockedCounter {
    pub async fn create(client: &Client) -> Result<Arc<Self>, Error> {
        let (handle, _) =
            client.create_file(&ROOT_USER, FileId::ROOT, FILE_NAME, 0o666, None, AccessMode::Read).await?;
        Ok(Arc::new(Self { file: handle.get_id(), written_values: Mutex::default() }))
    }

    pub async fn delete(client: &Client) -> Result<(), Error> {
        client.unlink_file(&ROOT_USER, FileId::ROOT, FILE_NAME).await
    }

    pub async fn run_writer(&self, workload: &Workload, client: &Client) {
        while !workload.is_stopping.load(Relaxed) {
            if let Err(Error::LockLost(_)) = self.increment_under_lock(workload, client).await {
                workload.cluster.recorder.count_event("lock", format_args!("Lost"));
            }
            workload.cluster.sleep_randomly(1.0..200.0).await;
        }
    }

    async fn increment_under_lock(&self, workload: &Workload, client: &Client) -> Result<(), Error> {
        let cluster = &workload.cluster;
        // A new owner cannot inherit a lock whose request failed without an answer.
        let owner = cluster.get_random().draw_number(0..u64::MAX);
        let request =
            LockRequest { owner, pid: 1, family: LockFamily::Fcntl, kind: LockKind::Exclusive, range: 0..8 };
        let stop = async {
            while !workload.is_stopping.load(Relaxed) {
                cluster.executor.sleep(POLL_INTERVAL).await;
            }
        };
        let handle = client.open_file(&ROOT_USER, self.file, READ_WRITE_MASK).await?;
        handle.wait_for_lock(request, stop).await?;
        let start = handle.read_at(0, 8).await?[..].try_into().map_or(0, u64::from_le_bytes);
        for value in start + 1..start + cluster.get_random().draw_number(2..60) {
            handle.write_at(0, value.to_le_bytes().to_vec().into()).await?;
            if !self.written_values.lock().insert(value) {
                let reason = format!("two holders wrote the value {value} to file {}", self.file);
                cluster.recorder.report_violation(Violation::LockNotExclusive(reason));
            }
            cluster.sleep_randomly(1.0..150.0).await;
        }
        handle.close().await
    }

    /// `client` is the administrator's.
    pub async fn evict_holders(&self, workload: &Workload, client: &Client) -> Result<(), Error> {
        let administration = client.get_administration();
        while !workload.is_stopping.load(Relaxed) {
            workload.cluster.sleep_randomly(500.0..6000.0).await;
            let locks = administration.call(ListLocks { sessions: None, file: Some(self.file) }).await?;
            for (_, lock) in locks.file_locks {
                administration.call(EvictSession { session: lock.session }).await?;
            }
        }
        Ok(())
    }
}
