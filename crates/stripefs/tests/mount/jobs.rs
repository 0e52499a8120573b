//! The limits and statistics of Slurm jobs.

use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::json;
use stripefs_fuse::control;
use stripefs_protocol::metadata::CallKind;

use crate::fixture::{CommandRunner, assert_contains, expect_failure};
use crate::support::*;
use crate::threads::run_as_user;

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
