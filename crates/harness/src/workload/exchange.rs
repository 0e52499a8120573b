//! Checks freshness across machines without their clocks.
//!
//! All workloads write interleaved records of one file. After each pass, a workload publishes the pass's
//! number in a second file. Whoever has read that number must then find it, or a later one, in the records.

use std::os::unix::fs::FileExt;

use rand::RngExt;

use super::ROOT_DIRECTORY_NAME;
use super::worker::{CallResult, TestFile, Worker};
use crate::cell::{Content, Run, decode_runs, fill_cells};

pub const MAX_WORKLOAD_COUNT: u32 = 16;
const RECORD_SIZE: u64 = 70_000;
const RECORD_COUNT: u64 = 12;

fn get_record_offset(workload_index: u32, record_index: u64) -> u64 {
    (record_index * u64::from(MAX_WORKLOAD_COUNT) + u64::from(workload_index)) * RECORD_SIZE
}

fn is_record_fresh(runs: &[Run], offset: u64, pass_number: u32) -> bool {
    let is_fresh = |run: &Run| matches!(run.content, Content::Written { id, origin } if id >= pass_number && origin == offset as i64);
    runs.iter().all(is_fresh) && runs.iter().map(|run| run.length).sum::<u64>() == RECORD_SIZE
}

pub fn exchange_records(worker: &mut Worker) {
    let files =
        ["records", "passes"].map(|name| worker.create_common_file(&format!("{ROOT_DIRECTORY_NAME}/{name}")));
    let mut pass_number = 0;
    while worker.workload.is_running() {
        pass_number += 1;
        let _ = run_pass(worker, &files, pass_number);
    }
}

fn run_pass(worker: &mut Worker, [records, passes]: &[TestFile; 2], pass_number: u32) -> CallResult {
    let own_index = worker.workload.index;
    let mount_index = worker.choose_mount();
    let (records, passes) = (
        worker.open_file(records, mount_index, Some(0))?,
        worker.open_file(passes, mount_index + 1, Some(0))?,
    );
    let mut buffer = vec![0; RECORD_SIZE as usize];
    fill_cells(&mut buffer, own_index, pass_number);
    for record_index in 0..RECORD_COUNT {
        worker.call_on_handle(&records, "pwrite", |file| {
            file.write_all_at(&buffer, get_record_offset(own_index, record_index))
        })?;
    }
    worker.call_on_handle(&passes, "pwrite", |file| {
        file.write_all_at(&pass_number.to_le_bytes(), u64::from(own_index) * 4)
    })?;
    let mut published = [[0; 4]; MAX_WORKLOAD_COUNT as usize];
    worker.call_on_handle(&passes, "pread", |file| file.read_at(published.as_flattened_mut(), 0))?;
    for (workload_index, pass_number) in
        (0..).zip(published.map(u32::from_le_bytes)).filter(|(_, number)| *number > 0)
    {
        // The last record is the most recent one.
        for record_index in [RECORD_COUNT - 1, worker.random.random_range(0..RECORD_COUNT)] {
            let offset = get_record_offset(workload_index, record_index);
            let count = worker.call_on_handle(&records, "pread", |file| file.read_at(&mut buffer, offset))?;
            let runs = decode_runs(&buffer[..count], workload_index, offset);
            if !is_record_fresh(&runs, offset, pass_number) {
                worker.report_mismatch(format!(
                    "workload {workload_index} published pass {pass_number}, but offset {offset} has {runs:?}"
                ));
            }
        }
        if workload_index != own_index {
            worker.report_progress("passes of other workloads verified");
        }
    }
    worker.wait_for_rate_limit(RECORD_COUNT * RECORD_SIZE / 2);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_or_short_record_is_not_fresh() {
        let build_runs = |length, id| [Run { length, content: Content::Written { id, origin: 0 } }];
        assert!(is_record_fresh(&build_runs(RECORD_SIZE, 6), 0, 5));
        assert!(!is_record_fresh(&build_runs(RECORD_SIZE, 4), 0, 5));
        assert!(!is_record_fresh(&build_runs(16, 5), 0, 5));
    }
}
