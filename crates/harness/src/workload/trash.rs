//! A scenario that removes a file through one mount, and undeletes it through another.

use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use rand::RngExt;
use stripefs_client::TrashQuery;
use stripefs_fuse::control::{self, ControlError};
use stripefs_layout::MIB;
use stripefs_protocol::compute_checksum;

use super::models::allow_error;
use super::worker::{Worker, convert_error};

const CYCLE_COUNT: usize = 16;
const SIZE_LIMIT: u64 = 4 * MIB;

/// Returns whether `path` exists afterwards. It may be repeated after a failure.
fn undelete_file(path: &Path) -> io::Result<bool> {
    let (Some(directory), Some(name)) = (path.parent(), path.file_name()) else { return Ok(false) };
    let mut query =
        TrashQuery { name_checksum: Some(compute_checksum(name.as_bytes())), ..TrashQuery::default() };
    loop {
        let page = match control::list_trash(directory, query) {
            // A run with an upgrade.
            Err(ControlError::OutdatedMount) => return Ok(false),
            result => result.map_err(convert_error)?,
        };
        for entry in page.entries.into_iter().filter(|entry| entry.name.0 == name.as_bytes()) {
            let result = control::undelete_files(directory, &[(entry.file, entry.name)]);
            allow_error(result.map_err(convert_error), ErrorKind::NotFound)?;
        }
        query.after = page.next;
        if page.next.is_none() {
            return fs::exists(path);
        }
    }
}

/// The checker requires that the file keeps its content. Other scenarios' trash can evict it, which the report counts.
pub fn remove_and_undelete(worker: &mut Worker) {
    let file = worker.create_file("undelete");
    for _ in 0..CYCLE_COUNT {
        worker.retry_task(|worker| {
            let mount_index = worker.choose_mount();
            let handle = worker.open_file(&file, mount_index, Some(0))?;
            let (offset, length) = (worker.choose_skewed_offset(SIZE_LIMIT), worker.choose_length(MIB));
            worker.write_cells(&handle, Some(offset), length)
        });
        worker.remove_file(&file);
        if !worker.workload.is_running() {
            return;
        }
        thread::sleep(Duration::from_millis(1 << worker.random.random_range(0..12)));
        let is_recovered = worker.retry_task(|worker| {
            let mount_index = worker.choose_mount();
            worker.call_on_mount(mount_index, "undelete", |root| undelete_file(&root.join(&file.path)))
        });
        worker.report_progress(if is_recovered { "files undeleted" } else { "files that the trash lacked" });
        if !is_recovered {
            return;
        }
        worker.read_whole_file(&file);
    }
    worker.remove_file(&file);
}
