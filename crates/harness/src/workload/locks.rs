//! Checks that `fcntl` locks guard data, across machines and without their clocks.
//!
//! One file holds a counter for each mount of each workload. A lock's holder reads all counters, increments
//! its own, and writes them all back, as MPI-IO does for strided writes. A second holder, a stale read or a
//! late write therefore resets another thread's counter, which that thread notices.

use std::os::unix::fs::FileExt;

use rand::RngExt;
use rustix::fs::{FlockOperation, fcntl_lock};

use super::exchange::MAX_WORKLOAD_COUNT;
use super::worker::{CallResult, TestFile, Worker};
use super::{MAX_MOUNT_COUNT, ROOT_DIRECTORY_NAME};
use crate::history::Operation;

const COUNTER_COUNT: usize = MAX_WORKLOAD_COUNT as usize * MAX_MOUNT_COUNT;
/// The counters are followed by the file's size before and after the last holder's truncate.
const RECORD_SIZE: usize = 4 * (COUNTER_COUNT + 2);
const MAX_SIZE: u32 = 6 << 20;

type Record = [[u8; 4]; COUNTER_COUNT + 2];

/// What one thread knows about its counter.
#[derive(Debug, Default)]
struct Counter {
    index: usize,
    acknowledged: u32,
    attempted: u32,
}

impl Counter {
    fn accepts_record(&self, record: &Record, size: u64) -> bool {
        let get_field = |index: usize| u32::from_le_bytes(record[index]);
        (self.acknowledged..=self.attempted).contains(&get_field(self.index))
            && [COUNTER_COUNT, COUNTER_COUNT + 1].iter().any(|&index| u64::from(get_field(index)) == size)
    }
}

/// A process's `fcntl` locks conflict only between mounts, so each mount gets one thread.
pub fn increment_counters(worker: &mut Worker) {
    let file = worker.create_common_file(&format!("{ROOT_DIRECTORY_NAME}/counters"));
    worker.declare_session_file(&file);
    worker.run_threads(worker.workload.mounts.len(), |worker, mount_index| {
        let index = worker.workload.index as usize * MAX_MOUNT_COUNT + mount_index;
        let mut counter = Counter { index, ..Counter::default() };
        while worker.workload.is_running() {
            let _ = increment_counter(worker, &file, mount_index, &mut counter);
        }
    });
}

fn increment_counter(
    worker: &mut Worker,
    file: &TestFile,
    mount_index: usize,
    counter: &mut Counter,
) -> CallResult {
    let handle = worker.open_file(file, mount_index, Some(0))?;
    worker.record_on_handle(&handle, Operation::WaitForLock, |file| {
        Ok(fcntl_lock(file, FlockOperation::LockExclusive)?)
    })?;
    let mut record: Record = [[0; 4]; _];
    worker.call_on_handle(&handle, "pread", |file| file.read_at(record.as_flattened_mut(), 0))?;
    let size = worker.call_on_handle(&handle, "fstat", |file| file.metadata())?.len();
    let is_correct = counter.accepts_record(&record, size);
    let [value, sizes @ ..] =
        [counter.index, COUNTER_COUNT, COUNTER_COUNT + 1].map(|index| u32::from_le_bytes(record[index]));
    let old_size = (size as u32).max(RECORD_SIZE as u32);
    let truncates = worker.random.random_bool(0.2);
    let new_size =
        if truncates { worker.random.random_range(RECORD_SIZE as u32..MAX_SIZE) } else { old_size };
    let description =
        format!("{:?} has size {size}, sizes {sizes:?} and value {value} for {counter:?}", file.path);
    counter.attempted += 1;
    record[counter.index] = counter.attempted.to_le_bytes();
    record[COUNTER_COUNT..].copy_from_slice(&[old_size, new_size].map(u32::to_le_bytes));
    worker.call_on_handle(&handle, "pwrite", |file| file.write_all_at(record.as_flattened(), 0))?;
    counter.acknowledged = counter.attempted;
    // Only the write's success proves that the lock was still held during the reads.
    if !is_correct {
        worker.report_mismatch(description);
    }
    if truncates {
        worker.call_on_handle(&handle, "ftruncate", |file| file.set_len(new_size.into()))?;
    }
    worker.report_progress("increments under a lock");
    // Otherwise the close releases the lock.
    if worker.random.random() {
        worker.call_on_handle(&handle, "unlock", |file| Ok(fcntl_lock(file, FlockOperation::Unlock)?))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_increment_and_a_late_truncate_are_rejected() {
        let counter = Counter { index: 3, acknowledged: 7, attempted: 8 };
        let check_record = |value: u32, size| {
            let mut record: Record = [[0; 4]; _];
            record[3] = value.to_le_bytes();
            record[COUNTER_COUNT..].copy_from_slice(&[1000, 2000].map(u32::to_le_bytes));
            counter.accepts_record(&record, size)
        };
        assert!(check_record(7, 1000) && check_record(8, 2000));
        assert!(!check_record(6, 1000) && !check_record(9, 1000) && !check_record(7, 1500));
    }
}
