//! A scenario in which a policy purges an idle file, and must spare one that keeps changing.

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::thread;
use std::time::{Duration, Instant};

use stripefs_fuse::control;
use stripefs_protocol::metadata::{AddPolicy, PolicyAction, PolicyRule, RemovePolicy};

use super::models::allow_error;
use super::worker::{CallResult, Worker, convert_error};

const AGE: Duration = Duration::from_secs(4);
const CHANGE_INTERVAL: Duration = Duration::from_millis(500);

pub fn purge_idle_file(worker: &mut Worker) {
    thread::sleep(CHANGE_INTERVAL);
    let Some(administrator) = &worker.workload.administrator else { return };
    let name = format!("purge-{}-{}", worker.workload.index, worker.workload.allocate_number());
    let directory = worker.workload.directory.join(&name);
    let start_time = Instant::now();
    let creation = worker.call_on_mount(0, "create", |root| {
        fs::create_dir_all(root.join(&directory))?;
        ["idle", "changed"]
            .iter()
            .try_for_each(|file| fs::File::create(root.join(&directory).join(file)).map(drop))?;
        control::get_file_identity(&root.join(&directory)).map_err(convert_error)
    });
    let Ok(identity) = creation else { return };
    let rule = PolicyRule {
        directory: identity.file,
        action: PolicyAction::Purge,
        age_seconds: AGE.as_secs() as u32,
        interval_seconds: 1,
        uid: None,
        size: None,
        name_pattern: None,
        pool: None,
    };
    let requests = &administrator.requests;
    if administrator.block_on(requests.call_with_id(|id| AddPolicy { id, name: name.clone(), rule })).is_ok()
    {
        _ = watch_directory(worker, &directory, start_time);
    }
    _ = administrator.block_on(requests.call_with_id(|id| RemovePolicy { id, name }));
    _ = worker.call_on_mount(0, "remove", |root| {
        allow_error(fs::remove_dir_all(root.join(&directory)), ErrorKind::NotFound)
    });
}

fn watch_directory(worker: &mut Worker, directory: &std::path::Path, mut change_time: Instant) -> CallResult {
    while worker.workload.is_running() {
        let (mount_index, start_time) = (worker.choose_mount(), Instant::now());
        let (is_changed, has_idle_file) = worker.call_on_mount(mount_index, "chmod", |root| {
            let result =
                fs::set_permissions(root.join(directory).join("changed"), Permissions::from_mode(0o600));
            let is_changed = match result {
                Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => false,
                result => allow_error(result, ErrorKind::NotFound)?.is_some(),
            };
            Ok((is_changed, fs::exists(root.join(directory).join("idle"))?))
        })?;
        if !is_changed && change_time.elapsed() < AGE {
            worker
                .report_mismatch(format!("a purge took a file {:?} after its change", change_time.elapsed()));
        }
        if !is_changed || !has_idle_file {
            worker.report_progress("files purged");
            break;
        }
        change_time = start_time;
        thread::sleep(CHANGE_INTERVAL);
    }
    Ok(())
}
