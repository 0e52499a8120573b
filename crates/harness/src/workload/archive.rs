//! A scenario that archives and releases a file between bursts of calls on open handles.

use std::thread;
use std::time::{Duration, Instant};

use rand::RngExt;
use stripefs_client::{Error, FileId};
use stripefs_layout::MIB;
use stripefs_protocol::metadata::{ArchiveAction, GetMigrations, MigrationPhase};

use super::worker::{CallResult, Handle, Worker};
use crate::administrator::Administrator;
use crate::cell::CELL_SIZE;

const CYCLE_COUNT: usize = 8;
const SIZE_LIMIT: u64 = 20 * MIB;
const BURST_DURATION: Duration = Duration::from_millis(700);

/// Returns the outcome of the release. It is not awaited if `races`, so that the next calls race with it.
fn release_file(
    worker: &Worker,
    administrator: &Administrator,
    file: FileId,
    races: bool,
) -> Result<&'static str, Error> {
    let start_action =
        |action| administrator.block_on(administrator.requests.start_archive_action(file, action, None));
    let (archive, release) = (start_action(ArchiveAction::Archive)?, start_action(ArchiveAction::Release)?);
    while worker.workload.is_running() {
        let request = GetMigrations { ids: vec![if races { archive } else { release }], waits: true };
        match administrator.call(request)?.pop().map(|report| report.phase) {
            Some(MigrationPhase::Finished) => {
                return Ok(if races { "releases raced" } else { "releases finished" });
            }
            Some(MigrationPhase::Aborted { .. }) => return Ok("releases aborted"),
            _ => {}
        }
    }
    Ok("releases left running")
}

fn access_file(worker: &mut Worker, handle: &Handle) -> CallResult {
    let (offset, length) = (worker.choose_skewed_offset(SIZE_LIMIT), worker.choose_length(3 * MIB));
    match worker.random.random_range(0..100) {
        0..30 => worker.write_cells(handle, Some(offset), length),
        30..35 => worker.punch_hole(handle, offset, length),
        35..37 => worker.truncate_file(handle, (SIZE_LIMIT - offset) / CELL_SIZE * CELL_SIZE),
        _ => worker.read_cells(handle, offset, length).map(drop),
    }
}

/// Each burst of reads, writes, punches and truncates starts a restore, and runs beside its fill.
pub fn archive_and_restore(worker: &mut Worker) {
    let file = worker.create_file("archive");
    let id = worker.workload.live_files.lock().get(&file.number).map(|live| live.id);
    worker.retry_task(|worker| {
        let handles = [worker.open_file(&file, 0, Some(0))?, worker.open_file(&file, 1, Some(0))?];
        for _ in 0..CYCLE_COUNT {
            let deadline = Instant::now() + BURST_DURATION;
            worker.run_threads(handles.len(), |worker, index| {
                while Instant::now() < deadline && access_file(worker, &handles[index]).is_ok() {}
            });
            // Fails if the burst has ended because a mount was killed.
            handles.iter().try_for_each(|handle| worker.get_size(handle).map(drop))?;
            let races = worker.random.random_ratio(1, 3);
            let Some((administrator, id)) =
                worker.workload.administrator.as_ref().zip(id).filter(|_| worker.workload.is_running())
            else {
                break;
            };
            let outcome = release_file(worker, administrator, id, races);
            worker.report_progress(outcome.unwrap_or("administrator requests that failed"));
            thread::sleep(Duration::from_micros(1 << worker.random.random_range(4..19)));
        }
        Ok(())
    });
    worker.read_whole_file(&file);
    worker.remove_file(&file);
}
