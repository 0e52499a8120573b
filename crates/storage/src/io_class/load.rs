//! Counts what is written, for the target's I/O classes and for the controller's hot-file policy.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefs_layout::BootTime;
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::Mutation;

use stripefs_protocol::storage::{LoadCounters, MeasureLoad, StorageError};
use stripefs_replication::Record;

use crate::copy::count_data_bytes;
use crate::target::Target;

/// What one record asks of the disk.
#[derive(Clone, Copy)]
pub(crate) struct RecordLoad {
    pub size: u64,
    /// When the record was submitted, if it is an application's write.
    pub write_start: Option<BootTime>,
}

impl RecordLoad {
    pub fn new(record: &Record, now: BootTime) -> Self {
        match record {
            Record::Append(entry) => {
                let size = entry.mutation.get_data().map(Content::get_encoded_size);
                let is_write = size.is_some() && !matches!(entry.mutation, Mutation::Fill { .. });
                Self { size: size.unwrap_or(0), write_start: is_write.then_some(now) }
            }
            Record::Import { extents, .. } => Self { size: count_data_bytes(extents), write_start: None },
            _ => Self { size: 0, write_start: None },
        }
    }

    /// Returns the size of the record's file data.
    pub fn record_completion(self, target: &Target, now: BootTime) -> u64 {
        target.written_bytes.fetch_add(self.size, Ordering::Relaxed);
        if let Some(start_time) = self.write_start {
            target.record_application_use(now);
            target.traffic.writes.record_request(self.size, now - start_time);
        } else {
            target.traffic.record_copy(self.size);
        }
        self.size
    }
}

pub(crate) async fn measure_load(
    target: Arc<Target>,
    call: MeasureLoad,
) -> Result<LoadCounters, StorageError> {
    let query = target.query_replica(call.replica.replica, None, |driver| driver.written_bytes);
    let replica_bytes = query.await?;
    let target_bytes = target.written_bytes.load(Ordering::Relaxed);
    Ok(LoadCounters { time: target.node.runtime.get_boot_time(), replica_bytes, target_bytes })
}
