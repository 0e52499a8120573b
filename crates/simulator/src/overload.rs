//! Saturates the storage servers' links, beside the checked calls.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_client::{AccessMode, Bytes, Client, Error, File, FileId, StripeCount, Striping};
use stripefs_layout::{KIB, MIB};

use crate::workload::{ROOT_USER, Workload};
use crate::{Fault, Violation};

/// Bytes per second in each direction of a healthy storage server.
pub(crate) const LINK_RATE: u64 = 25 * MIB;
/// Each of these is a single failure.
pub(crate) const OVERLOAD_FAULT_WEIGHTS: [(Fault, u32); 4] =
    [(Fault::DelayedServer, 3), (Fault::ThrottledServer, 3), (Fault::Crash, 2), (Fault::LeaderChange, 1)];
const FILE_NAME: &str = "saturated";
const RECORD_SIZE: u64 = 256 * KIB;
/// Their records occupy the links of the smallest cluster for about a second.
const WRITER_COUNT: u64 = 96;
const STALL_LIMIT: Duration = Duration::from_secs(5);

/// Overwrites a file without a pause until the round ends, and then deletes it.
pub(crate) async fn saturate_links(workload: &Workload, client: &Client) -> Result<(), Error> {
    let striping = Striping::new(RECORD_SIZE, StripeCount::AtMost(workload.cluster.storage_count as u32));
    let (file, _) =
        workload.cluster.create_protected_file(client, FILE_NAME, striping, AccessMode::ReadWrite).await?;
    try_join_all((0..WRITER_COUNT).map(|index| overwrite_record(workload, &file, index))).await?;
    file.close().await?;
    client.unlink_file(&ROOT_USER, FileId::ROOT, FILE_NAME.as_bytes()).await
}

async fn overwrite_record(workload: &Workload, file: &File, index: u64) -> Result<(), Error> {
    let (cluster, offset, mut value) = (&workload.cluster, index * RECORD_SIZE, index as u8);
    loop {
        let (data, start_time) =
            (Bytes::from(vec![value; RECORD_SIZE as usize]), cluster.executor.get_time());
        file.write_at(offset, data.clone()).await?;
        let duration = cluster.executor.get_time() - start_time;
        cluster.recorder.record_call_duration(duration);
        if duration > STALL_LIMIT {
            let call =
                format!("a saturating write to file {} from {start_time:?}, for {duration:?}", file.get_id());
            cluster.recorder.report_violation(Violation::SlowCall(call));
        }
        if workload.is_stopping.load(Relaxed) {
            if file.read_at(offset, data.len()).await? != data {
                let reason =
                    format!("the record at offset {offset} of file {} is not its last write", file.get_id());
                cluster.recorder.report_violation(Violation::Divergence(reason));
            }
            return Ok(());
        }
        value = value.wrapping_add(1);
    }
}
