//! A short run of the whole harness on real processes and mounts.

use std::process::Command;
use std::sync::Mutex;

/// Returns the report of a run that has no violation.
fn run_command(arguments: &[&str]) -> String {
    // Two clusters at once would overload a machine with two cores.
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_stripefs-harness"))
        .args(arguments)
        .arg(directory.path().join("cluster"))
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}\n{}", String::from_utf8_lossy(&output.stderr));
    report.into_owned()
}

fn run_harness(faults: &str, options: &[&str]) -> String {
    let arguments =
        ["run", "--seconds=20", "--rate=10", "--servers=4", "--metadata-replicas=3", "--mounts=2"];
    run_command(&[&arguments[..], &["--faults", faults], options].concat())
}

#[test]
fn guarantees_hold_under_random_faults() {
    let report = run_harness("kill-storage,pause-storage,kill-leader", &[]);
    for expected in [
        "checkpoints: ",
        "large checkpoints with ",
        "conversions ",
        "migrations finished: ",
        "releases ",
        "-storage ",
        "increments under a lock: ",
        "violations: 0",
        "all metadata replicas have the same ",
        "0 missing, 0 orphaned",
        "no replica remains",
    ] {
        assert!(report.contains(expected), "expected {expected:?} in:\n{report}");
    }
}

#[test]
fn guarantees_hold_while_a_mount_loses_its_worker() {
    let report = run_harness("kill-worker", &[]);
    assert!(report.lines().any(|line| line.starts_with("kill-worker ")), "{report}");
}

#[test]
fn guarantees_hold_for_an_ordinary_user_under_root_squash() {
    let uid = rustix::process::geteuid();
    let option = format!("--user={}", if uid.is_root() { 5001 } else { uid.as_raw() });
    let report = run_harness("kill-storage,kill-worker", &[&option]);
    for expected in ["checkpoints: ", "kill-worker ", "violations: 0", "no replica remains"] {
        assert!(report.contains(expected), "expected {expected:?} in:\n{report}");
    }
}

#[test]
fn no_file_disappears_or_reverts_under_policies_and_metadata_restores() {
    let report = run_command(&["lifecycle", "--rounds=2"]);
    for expected in ["purges", "metadata restores", "tier moves"] {
        assert!(report.contains(expected), "expected {expected:?} in:\n{report}");
    }
}
