//! The limits and statistics of Slurm jobs.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use serde_json::json;
use stripefs_fuse::control;
use stripefs_protocol::metadata::CallKind;

use crate::fixture::{CommandRunner, assert_contains, expect_failure};
use crate::helpers::run_with_own_descriptors;
use crate::support::*;
use crate::threads::run_as_user;

const LIMITED_USER: u32 = 5001;

/// Threads of the limited user, which repeat a call with the number of the completed ones.
struct LimitedThreads {
    threads: Vec<JoinHandle<()>>,
    call_count: Arc<AtomicUsize>,
    is_stopped: Arc<AtomicBool>,
}

impl LimitedThreads {
    fn start(directory: &Path, thread_count: usize, call: impl Fn(usize) + Send + Sync + 'static) -> Self {
        let (call, call_count, is_stopped) =
            (Arc::new(call), Arc::<AtomicUsize>::default(), Arc::<AtomicBool>::default());
        let start_thread = |_| {
            let (directory, call, call_count, is_stopped) =
                (directory.to_owned(), call.clone(), call_count.clone(), is_stopped.clone());
            let repeat_call = move || {
                while !is_stopped.load(Ordering::SeqCst) {
                    call(call_count.load(Ordering::SeqCst));
                    call_count.fetch_add(1, Ordering::SeqCst);
                }
            };
            thread::spawn(move || run_as_user(LIMITED_USER, &[], &directory, repeat_call))
        };
        Self { threads: (0..thread_count).map(start_thread).collect(), call_count, is_stopped }
    }

    /// Returns once no call has completed for half a second, and `is_expected` holds for the number of calls.
    fn wait_until_throttled(&self, is_expected: impl Fn(usize) -> bool) {
        let mut last_change = (usize::MAX, Instant::now());
        wait_until("the calls wait for their limit", || {
            assert!(!self.threads.iter().any(JoinHandle::is_finished), "a limited call has failed");
            let count = self.call_count.load(Ordering::SeqCst);
            if count != last_change.0 {
                last_change = (count, Instant::now());
            }
            last_change.1.elapsed() >= Duration::from_millis(500) && is_expected(count)
        });
    }
}

/// `test` gets the cluster and the root of its first mount, and returns its threads.
fn run_with_limit(limit: &str, test: impl Fn(&TestCluster, &Path) -> Vec<LimitedThreads> + Sync) {
    let (cluster, groups) = (start_cluster(2), Mutex::new(Vec::new()));
    let directory = cluster.get_path(0, "");
    fs::set_permissions(&directory, Permissions::from_mode(0o777)).unwrap();
    cluster.run_command(&format!("job limit --user {LIMITED_USER} {limit}"));
    run_with_own_descriptors(|| *groups.lock().unwrap() = test(&cluster, &directory));
    let groups = groups.into_inner().unwrap();
    groups.iter().for_each(|group| group.is_stopped.store(true, Ordering::SeqCst));
    cluster.run_command(&format!("job limit --user {LIMITED_USER} --rate 0 --calls 0"));
    groups.into_iter().flat_map(|group| group.threads).for_each(|thread| thread.join().unwrap());
}

fn create_limited_file(directory: &Path, name: &str) -> File {
    run_as_user(LIMITED_USER, &[], directory, || open_file(name.as_ref()))
}

#[track_caller]
fn assert_call_returns(description: &str, call: impl FnOnce() + Send + 'static) {
    let thread = thread::spawn(call);
    wait_until(description, || thread.is_finished());
    thread.join().unwrap();
}

#[test]
fn a_limited_write_waits_before_its_effect_and_yields_the_lock_to_other_users() {
    run_with_limit("--rate 1", |cluster, directory| {
        let file = create_limited_file(directory, "file");
        let writer = LimitedThreads::start(directory, 1, move |count| {
            file.write_all_at(&(count + 1).to_ne_bytes().repeat(512), 0).unwrap()
        });
        let has_only_completed_writes =
            |count: usize| fs::read(cluster.get_path(1, "file")).unwrap().starts_with(&count.to_ne_bytes());
        writer.wait_until_throttled(has_only_completed_writes);
        let path = directory.join("file");
        assert_call_returns("another user's fsync returns", move || {
            // A close waits for the writes of its own descriptor table, which no other user's process shares.
            run_with_own_descriptors(|| File::open(&path).unwrap().sync_all().unwrap())
        });
        writer.wait_until_throttled(has_only_completed_writes);
        let path = directory.join("file");
        assert_call_returns("another user's unlink returns", move || fs::remove_file(path).unwrap());
        vec![writer]
    });
}

#[test]
fn a_limited_copy_delays_no_refresh_of_the_size() {
    run_with_limit("--rate 1", |cluster, directory| {
        fs::write(directory.join("source"), [1; 4096]).unwrap();
        let (source, destination) =
            (File::open(directory.join("source")).unwrap(), create_limited_file(directory, "file"));
        let copier = LimitedThreads::start(directory, 1, move |_| {
            assert_eq!(
                rustix::fs::copy_file_range(&source, Some(&mut 0), &destination, None, 4096),
                Ok(4096)
            );
        });
        copier.wait_until_throttled(|_| true);
        let paths = [0, 1].map(|index| cluster.get_path(index, "file"));
        assert_call_returns("another mount's truncate and a stat return", move || {
            open_file(&paths[1]).set_len(10).unwrap();
            fs::metadata(&paths[0]).unwrap();
        });
        vec![copier]
    });
}

#[test]
fn a_rename_that_waits_for_a_call_limit_delays_no_rename_of_another_user() {
    run_with_limit("--calls 1", |_, directory| {
        let [old, new, other_old, other_new] = ["a", "b", "c", "d"].map(|name| {
            fs::create_dir(directory.join(name)).unwrap();
            fs::set_permissions(directory.join(name), Permissions::from_mode(0o777)).unwrap();
            File::open(directory.join(name)).unwrap()
        });
        fs::write(directory.join("c/file"), "").unwrap();
        // Each further call waits for minutes behind these listings.
        let listers = LimitedThreads::start(directory, 200, |_| {
            control::list_trash(".".as_ref(), Default::default()).unwrap();
        });
        listers.wait_until_throttled(|_| true);
        let mover = LimitedThreads::start(directory, 1, move |_| {
            assert_eq!(rustix::fs::renameat(&old, "absent", &new, "absent"), Err(rustix::io::Errno::NOENT));
        });
        mover.wait_until_throttled(|_| true);
        assert_call_returns("another user's rename returns", move || {
            rustix::fs::renameat(other_old, "file", other_new, "file").unwrap();
        });
        vec![listers, mover]
    });
}

#[test]
fn a_file_whose_opener_has_exited_counts_for_its_job_after_a_reload() {
    let cluster = start_cluster(1);
    let mount = ExtraMount::start(&cluster, "rw");
    let mut launcher = Command::new("sh");
    launcher.args(["-c", r#"exec 3<&0 >"$0"; cat <&3 &"#]).arg(mount.get_path().join("output"));
    let mut launcher = launcher.env("SLURM_JOB_ID", "4244").stdin(Stdio::piped()).spawn().unwrap();
    let mut input = launcher.stdin.take().unwrap();
    assert!(launcher.wait().unwrap().success());
    let worker_id = mount.find_child_id("stripefs-worker");
    send_signal(mount.get_process_id(), libc::SIGHUP);
    wait_until("the worker has exited", || !Path::new(&format!("/proc/{worker_id}")).exists());
    wait_until("the job has a write", || {
        input.write_all(b"line\n").unwrap();
        control::get_job(mount.get_path(), 4244).unwrap().statistics.latencies[CallKind::Write as usize]
            != Default::default()
    });
}

#[test]
fn a_limited_job_waits_and_only_its_user_sees_its_statistics() {
    let cluster = start_cluster(1);
    assert_contains(&cluster.run_command("job limit 4242 --calls 20 --weight 50"), "4242");
    cluster.run_command("job limit 4242 --rate 1M --weight 0");
    let limits = json!([
        { "type": "job", "id": 4242, "weight": null, "bytes_per_second": MIB, "calls_per_second": 20 }
    ]);
    assert_eq!(cluster.query_json("job limits")["limits"], limits);
    let error = expect_failure(cluster.build_command("job show 4242 --mount mnt/0").output().unwrap());
    assert_contains(&error, "job 4242 has reported no call");

    let directory = cluster.get_path(0, "");
    let get_statistics = || control::get_job(&directory, 4242).unwrap().statistics;
    wait_until("a write of the job has waited for its limit", || {
        let mut writer = Command::new("dd");
        writer.args(["if=/dev/zero", "bs=64K", "count=16", "status=none"]).env("SLURM_JOB_ID", "4242");
        assert!(
            writer.arg(format!("of={}", cluster.get_path(0, "file").display())).status().unwrap().success()
        );
        get_statistics().throttled_time.as_millis() > 100
    });
    for arguments in ["", "--mount mnt/0"] {
        let report = cluster.query_json(&format!("job show 4242 {arguments}"));
        assert_eq!((&report["write"]["bytes"]["max"], &report["limits"]), (&json!(65_536), &limits));
    }
    assert_contains(&cluster.run_command("job show 4242"), "64 KiB");
    let report = run_as_user(5001, &[], &directory, || control::get_job(".".as_ref(), 4242).unwrap());
    assert_eq!(report, Default::default());
    assert_contains(&cluster.run_command("job limit 4242 --calls 0 --rate 0"), "no limit is set");
}

#[test]
fn a_file_that_a_launcher_has_opened_counts_for_the_job_that_it_then_executes() {
    let cluster = start_cluster(1);
    let directory = cluster.get_path(0, "");
    let script = r#"exec >"$0"; sleep 0.1; SLURM_JOB_ID=4243 exec cat"#;
    let mut launcher = Command::new("sh");
    launcher.args(["-c", script]).arg(directory.join("output")).env_remove("SLURM_JOB_ID");
    let mut program = launcher.stdin(Stdio::piped()).spawn().unwrap();
    wait_until("the job has a write", || {
        program.stdin.as_ref().unwrap().write_all(b"line\n").unwrap();
        control::get_job(&directory, 4243).unwrap().statistics.latencies[CallKind::Write as usize]
            != Default::default()
    });
    assert!(program.wait().unwrap().success());
}
