//! A short run of the whole harness on real processes and mounts.

use std::process::Command;

#[test]
fn guarantees_hold_under_random_faults() {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_stripefs-harness"))
        .args(["run", "--seconds=20", "--rate=10", "--servers=4", "--metadata-replicas=3", "--mounts=2"])
        .arg("--faults=kill-storage,pause-storage,kill-leader")
        .arg(directory.path().join("cluster"))
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}\n{}", String::from_utf8_lossy(&output.stderr));
    for expected in [
        "checkpoints: ",
        "large checkpoints with ",
        "conversions ",
        "migrations finished: ",
        "releases ",
        "-storage ",
        "increments under a lock: ",
        "violations: 0",
        "0 missing, 0 orphaned",
        "no replica remains",
    ] {
        assert!(report.contains(expected), "expected {expected:?} in:\n{report}");
    }
}
