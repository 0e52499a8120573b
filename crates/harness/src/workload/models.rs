//! Scenarios that compare each result with a model by themselves. Consecutive calls use random mounts.
//! A failed call leaves the model uncertain, and ends the round.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::RngExt;
use stripefs_layout::KIB;

use super::worker::{CallResult, TestFile, Worker};

const STEP_COUNT: usize = 500;
const CACHED_MODE_COUNT: usize = 64;
const MODE_CHANGE_INTERVAL: Duration = Duration::from_millis(20);
const NAME_COUNT: u32 = 8;
/// Exceeds the time after a change in which no read lease is granted.
const IDLE_DURATION: Duration = Duration::from_millis(1100);
const CACHED_STEP_COUNT: usize = 60;
const RACER_COUNT: usize = 3;

/// Turns the error `expected` into `None`.
pub fn allow_error<T>(result: io::Result<T>, expected: ErrorKind) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == expected => Ok(None),
        result => result.map(Some),
    }
}

/// Writes, truncates and reads at any byte offset. The file is unlinked halfway, and stays open.
pub fn edit_bytes(worker: &mut Worker) {
    let striping = worker.choose_striping();
    let file = worker.create_undeclared_file("bytes", striping);
    let mut is_linked = true;
    let _ = compare_bytes(worker, &file, Vec::new(), &mut is_linked);
    if is_linked {
        worker.remove_file(&file);
    }
}

/// `model` is the content of `file`.
pub(super) fn compare_bytes(
    worker: &mut Worker,
    file: &TestFile,
    mut model: Vec<u8>,
    is_linked: &mut bool,
) -> CallResult {
    let handles = [worker.open_file(file, 0, Some(0))?, worker.open_file(file, 1, Some(0))?];
    for step_index in 0..STEP_COUNT {
        if !worker.workload.is_running() {
            break;
        }
        if step_index == STEP_COUNT / 2 && std::mem::take(is_linked) {
            worker.declare_session_file(file);
            worker.remove_file(file);
        }
        let handle = &handles[worker.random.random_range(0..handles.len())];
        let offset = worker.random.random_range(0..300 * KIB as usize);
        let mut bytes =
            vec![0; 1 + worker.random.random_range(0..1 << 17) % (1 << worker.random.random_range(0..17))];
        let end = offset + bytes.len();
        match worker.random.random_range(0..20) {
            0 => {
                worker.call_on_handle(handle, "ftruncate", |file| file.set_len(offset as u64))?;
                model.resize(offset, 0);
            }
            1..10 => {
                worker.random.fill(&mut bytes[..]);
                worker.call_on_handle(handle, "pwrite", |file| file.write_all_at(&bytes, offset as u64))?;
                model.resize(model.len().max(end), 0);
                model[offset..end].copy_from_slice(&bytes);
            }
            _ => {
                let count =
                    worker.call_on_handle(handle, "pread", |file| file.read_at(&mut bytes, offset as u64))?;
                if bytes[..count] != model[offset.min(model.len())..end.min(model.len())] {
                    let (path, size) = (&file.path, model.len());
                    worker.report_mismatch(format!(
                        "{path:?} of size {size}: wrong {count} bytes in {offset}..{end}"
                    ));
                    break;
                }
            }
        }
    }
    Ok(())
}

/// Creates, renames, unlinks, reads and lists small files in one directory.
pub fn change_names(worker: &mut Worker) {
    let _ = compare_names(worker, false);
}

/// Like [`change_names`], with pauses and bursts of queries in which the mounts fill their caches.
pub fn change_cached_names(worker: &mut Worker) {
    let _ = compare_names(worker, true);
}

fn compare_names(worker: &mut Worker, fills_caches: bool) -> CallResult {
    let directory = &worker.workload.directory.join(format!("names-{}", worker.workload.allocate_number()));
    let mount_index = worker.choose_mount();
    worker.call_on_mount(mount_index, "mkdir", |root| fs::create_dir(root.join(directory)))?;
    let mut model: BTreeMap<OsString, String> = BTreeMap::new();
    for step_index in 0..STEP_COUNT {
        if !worker.workload.is_running() {
            break;
        }
        if fills_caches && step_index % CACHED_STEP_COUNT == 0 {
            std::thread::sleep(IDLE_DURATION);
        }
        let is_query_only = fills_caches && step_index % CACHED_STEP_COUNT < CACHED_STEP_COUNT / 2;
        let mount_index = worker.choose_mount();
        let [name, new_name] =
            [(); 2].map(|()| OsString::from(worker.random.random_range(0..NAME_COUNT).to_string()));
        let get_path = |root: &Path, name: &OsString| root.join(directory).join(name);
        let (operation, is_correct) = match worker.random.random_range(if is_query_only {
            4..7
        } else {
            0..7
        }) {
            0 | 1 => {
                let content = worker.workload.allocate_number().to_string();
                let generation = worker.get_generation(mount_index);
                let file =
                    worker.call_on_mount(mount_index, "creat", |root| File::create(get_path(root, &name)))?;
                let writer_index = worker.choose_mount();
                worker.call_on_mount(writer_index, "pwrite", |root| {
                    if writer_index == mount_index {
                        return file.write_all_at(content.as_bytes(), 0);
                    }
                    File::options()
                        .write(true)
                        .open(get_path(root, &name))?
                        .write_all_at(content.as_bytes(), 0)
                })?;
                worker.check_generation(mount_index, generation)?;
                let size = worker.call_on_mount(mount_index, "fstat", |_| file.metadata())?.len();
                let is_correct = size == content.len() as u64;
                model.insert(name.clone(), content);
                ("fstat after the creation", is_correct)
            }
            2 => {
                let rename = |root: &Path| {
                    allow_error(
                        fs::rename(get_path(root, &name), get_path(root, &new_name)),
                        ErrorKind::NotFound,
                    )
                };
                let result = worker.call_on_mount(mount_index, "rename", rename)?;
                let content = model.remove(&name);
                let is_correct = result.is_some() == content.is_some();
                model.extend(content.map(|content| (new_name, content)));
                ("rename", is_correct)
            }
            3 => {
                let unlink =
                    |root: &Path| allow_error(fs::remove_file(get_path(root, &name)), ErrorKind::NotFound);
                (
                    "unlink",
                    worker.call_on_mount(mount_index, "unlink", unlink)?.is_some()
                        == model.remove(&name).is_some(),
                )
            }
            4 => {
                let read =
                    |root: &Path| allow_error(fs::read_to_string(get_path(root, &name)), ErrorKind::NotFound);
                (
                    "read",
                    worker.call_on_mount(mount_index, "open and read", read)?.as_ref() == model.get(&name),
                )
            }
            5 => {
                let stat =
                    |root: &Path| allow_error(fs::metadata(get_path(root, &name)), ErrorKind::NotFound);
                let size = worker.call_on_mount(mount_index, "stat", stat)?.map(|metadata| metadata.len());
                ("stat", size == model.get(&name).map(|content| content.len() as u64))
            }
            _ => {
                let list = |root: &Path| {
                    fs::read_dir(root.join(directory))?.map(|entry| Ok(entry?.file_name())).collect()
                };
                let mut names: Vec<_> = worker.call_on_mount(mount_index, "readdir", list)?;
                names.sort();
                ("readdir", names.iter().eq(model.keys()))
            }
        };
        if !is_correct {
            // Under a mount that is being replaced, every path is missing.
            worker.call_on_mount(mount_index, "stat", |root| fs::metadata(root.join(directory)))?;
            worker.report_mismatch(format!(
                "{operation} of {name:?} in {directory:?} on mount {mount_index} contradicts {model:?}"
            ));
            break;
        }
    }
    for name in model.keys() {
        worker
            .call_on_mount(mount_index, "unlink", |root| fs::remove_file(root.join(directory).join(name)))?;
    }
    worker.call_on_mount(mount_index, "rmdir", |root| fs::remove_dir(root.join(directory)))
}

/// Changes the modes of cached files in turn, and checks each at once on another mount. If that mount is paused,
/// only a change that has waited for the recall is visible in time.
pub fn change_cached_modes(worker: &mut Worker) {
    let _ = compare_modes(worker);
}

fn compare_modes(worker: &mut Worker) -> CallResult {
    let directory = &worker.workload.directory.join(format!("modes-{}", worker.workload.allocate_number()));
    let (writer_index, reader_index) = (worker.choose_mount(), worker.choose_mount());
    worker.call_on_mount(writer_index, "mkdir", |root| fs::create_dir(root.join(directory)))?;
    let paths: Vec<_> = (0..CACHED_MODE_COUNT).map(|index| directory.join(index.to_string())).collect();
    for path in &paths {
        worker.call_on_mount(writer_index, "creat", |root| File::create(root.join(path)).map(drop))?;
    }
    let get_mode = |worker: &mut Worker, path: &Path| {
        worker.call_on_mount(reader_index, "stat", |root| Ok(fs::metadata(root.join(path))?.mode() & 0o777))
    };
    std::thread::sleep(IDLE_DURATION);
    paths.iter().try_for_each(|path| get_mode(worker, path).map(drop))?;
    for path in &paths {
        std::thread::sleep(MODE_CHANGE_INTERVAL);
        let change_mode = |root: &Path| fs::set_permissions(root.join(path), Permissions::from_mode(0o700));
        worker.call_on_mount(writer_index, "chmod", change_mode)?;
        let mode = get_mode(worker, path)?;
        if mode != 0o700 {
            worker.report_mismatch(format!("{path:?} has mode {mode:o} on mount {reader_index}, not 700"));
        }
    }
    for path in &paths {
        worker.call_on_mount(writer_index, "unlink", |root| fs::remove_file(root.join(path)))?;
    }
    worker.call_on_mount(writer_index, "rmdir", |root| fs::remove_dir(root.join(directory)))
}

/// Threads on different mounts race to create one name with `O_EXCL`, and then to lock the file.
pub fn race_for_ownership(worker: &mut Worker) {
    let number = worker.workload.allocate_number();
    let file =
        TestFile { number, path: worker.workload.directory.join(format!("race-{number}")), stripe_size: 0 };
    let [creator_count, holder_count, writer_count, failure_count] = [0; 4].map(AtomicUsize::new);
    let barrier = Barrier::new(RACER_COUNT);
    worker.wait_for_rate_limit(128 * KIB);
    worker.run_threads(RACER_COUNT, |worker, thread_index| {
        let mount_index = thread_index % worker.workload.mounts.len();
        let create =
            |root: &Path| allow_error(File::create_new(root.join(&file.path)), ErrorKind::AlreadyExists);
        barrier.wait();
        let result = worker.call_on_mount(mount_index, "create", create).and_then(|created| {
            creator_count.fetch_add(created.is_some().into(), Ordering::Relaxed);
            let handle = worker.open_file(&file, mount_index, Some(0))?;
            let is_locked = worker.call_on_handle(&handle, "flock", |file| match file.try_lock() {
                Ok(()) => Ok(true),
                Err(TryLockError::WouldBlock) => Ok(false),
                Err(TryLockError::Error(error)) => Err(error),
            })?;
            holder_count.fetch_add(is_locked.into(), Ordering::Relaxed);
            Ok((handle, is_locked))
        });
        failure_count.fetch_add(result.is_err().into(), Ordering::Relaxed);
        // The lock is held until every thread has tried.
        barrier.wait();
        // An earlier holder may have lost its session, but then its writes fail.
        if let Ok((handle, true)) = &result {
            let mut write_byte = || {
                worker.declare_session_file(&file);
                worker.call_on_handle(handle, "pwrite", |file| file.write_at(&[1], 0))
            };
            let has_lock = holder_count.load(Ordering::Relaxed) == 1 || write_byte().is_ok();
            writer_count.fetch_add(has_lock.into(), Ordering::Relaxed);
            failure_count.fetch_add((!has_lock).into(), Ordering::Relaxed);
        }
    });
    let has_failed = failure_count.into_inner() > 0;
    for (count, subject) in [(creator_count.into_inner(), "created"), (writer_count.into_inner(), "locked")] {
        if count > 1 || (count == 0 && !has_failed) {
            worker.report_mismatch(format!("{count} threads {subject} {:?}; expected 1", file.path));
        }
    }
    if !has_failed {
        worker.remove_file(&file);
    }
}
