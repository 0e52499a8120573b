//! Submits the changes of shards to the store, and counts them like the records of replicas.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefs_engine::{Change, ShardChange};
use stripefs_layout::ReplicaId;
use stripefs_protocol::history::Data;
use stripefs_protocol::storage::StorageError;
use tokio::sync::oneshot;

use crate::io_class::RecordLoad;
use crate::target::Target;

impl Target {
    /// Calls `finish` on the store's thread once `change` is durable, unless the server has stopped.
    pub(super) fn submit_shard_change(
        self: &Arc<Self>,
        replica: ReplicaId,
        change: ShardChange,
        is_application_write: bool,
        finish: impl FnOnce(&Target, Result<(), StorageError>) + Send + 'static,
    ) {
        let size = if let ShardChange::Put { data, .. } = &change { data.get_length() } else { 0 };
        let now = self.node.runtime.get_boot_time();
        let load = RecordLoad { size, coded_size: 0, write_start: is_application_write.then_some(now) };
        let number = self.write_meter.start_request(now);
        self.queued_bytes.fetch_add(size, Ordering::Relaxed);
        // The store keeps the completion, so a strong reference would be a cycle.
        let target = Arc::downgrade(self);
        let completion = move |result: Result<(), _>| {
            let Some(target) = target.upgrade() else { return };
            let now = target.node.runtime.get_boot_time();
            target.queued_bytes.fetch_sub(size, Ordering::Relaxed);
            target.write_meter.finish_request(number, size, now);
            if result.is_ok() {
                load.record_completion(&target, now);
            }
            finish(&target, result.map_err(|error| target.convert_error(error)))
        };
        self.store.submit_change(replica, Change::Shard(change), Box::new(completion));
    }

    /// Queues `change` as background work, and returns a future that completes when it is durable.
    pub fn apply_shard_change(
        self: &Arc<Self>,
        replica: ReplicaId,
        change: ShardChange,
    ) -> impl Future<Output = Result<(), StorageError>> + Send + use<> {
        let ((sender, receiver), target) = (oneshot::channel(), self.id);
        self.submit_shard_change(replica, change, false, move |_, result| drop(sender.send(result)));
        async move { receiver.await.unwrap_or(Err(StorageError::TargetOffline(target))) }
    }
}
