//! Counts what is written, for the target's I/O classes and for the controller's hot-file policy.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefs_layout::BootTime;
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::Data;

use stripefs_protocol::storage::{LoadCounters, MeasureLoad, StorageError};
use stripefs_replication::Record;

use crate::copy::count_data_bytes;
use crate::target::Target;

/// What one record asks of the disk.
#[derive(Clone, Copy)]
pub(crate) struct RecordLoad {
    pub size: u64,
    /// The file data that an application's write refers to.
    pub coded_size: u64,
    /// When the record was submitted, if it is an application's write.
    pub write_start: Option<BootTime>,
}

impl RecordLoad {
    pub fn new(record: &Record, now: BootTime) -> Self {
        match record {
            Record::Append(entry) => {
                let size = entry.mutation.get_data().map(Content::get_encoded_size);
                let is_write = size.is_some() && entry.write_id.is_some();
                let coded_size = match entry.mutation.get_data() {
                    Some(Content::Reference(slice)) if is_write => slice.get_length(),
                    _ => 0,
                };
                Self { size: size.unwrap_or(0), coded_size, write_start: is_write.then_some(now) }
            }
            Record::Import { extents, .. } => {
                Self { size: count_data_bytes(extents), coded_size: 0, write_start: None }
            }
            _ => Self { size: 0, coded_size: 0, write_start: None },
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

/// A move of shards takes the writes from its start, so the rate before it must be known in retrospect.
#[derive(Clone, Copy)]
pub(crate) struct CodedWriteMeter {
    total_bytes: u64,
    /// Two earlier totals, the older first.
    samples: [(BootTime, u64); 2],
}

impl CodedWriteMeter {
    const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

    pub fn new(now: BootTime) -> Self {
        Self { total_bytes: 0, samples: [(now, 0); 2] }
    }

    pub fn record_write(&mut self, size: u64, now: BootTime) {
        if now - self.samples[1].0 >= Self::SAMPLE_INTERVAL {
            self.samples = [self.samples[1], (now, self.total_bytes)];
        }
        self.total_bytes += size;
    }

    fn compute_rate(&self, now: BootTime) -> u64 {
        let (time, total_bytes) = self.samples[0];
        ((self.total_bytes - total_bytes) as f64 / (now - time).max(Self::SAMPLE_INTERVAL).as_secs_f64())
            as u64
    }
}

pub(crate) async fn measure_load(
    target: Arc<Target>,
    call: MeasureLoad,
) -> Result<LoadCounters, StorageError> {
    let (replica_bytes, coded_writes) = if call.is_shard {
        (0, CodedWriteMeter::new(BootTime::default()))
    } else {
        target
            .query_replica(call.replica.replica, None, |driver| (driver.written_bytes, driver.coded_writes))
            .await?
    };
    let time = target.node.runtime.get_boot_time();
    Ok(LoadCounters {
        time,
        replica_bytes,
        target_bytes: target.written_bytes.load(Ordering::Relaxed),
        coded_bytes: coded_writes.total_bytes,
        recent_coded_rate: coded_writes.compute_rate(time),
    })
}
