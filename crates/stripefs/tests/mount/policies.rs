//! `stripefs policy`.

use std::fs;

use crate::fixture::{CommandRunner, assert_contains};
use crate::support::*;

#[test]
fn a_purge_is_previewed_run_and_undone() {
    let directory = SharedDirectory::create_as_root();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    for name in ["old.tmp", "kept.nc"] {
        fs::write(directory.get_path(0, name), name).unwrap();
    }
    for (arguments, expected) in [
        ("purge", "--age"),
        ("purge --age 0", "an age above 0"),
        ("release --high 50 --low 60", "expected low 60 <= high 50"),
        ("archive --to disk", "only `migrate` takes --to"),
        ("migrate --to absent", "no storage server is in pool"),
    ] {
        let (action, options) = arguments.split_once(' ').unwrap_or((arguments, ""));
        assert_contains(
            &cluster.run_failing_command(&format!("policy add bad {action} {root} {options}")),
            expected,
        );
    }
    cluster.run_command(&format!("policy add temporary purge {root} --age 1s --name *.tmp"));
    let preview = || cluster.run_command("policy run --dry-run temporary");
    wait_until("the file is old enough", || preview().contains("/old.tmp\nthe policy would select 1 files"));
    assert_contains(&cluster.run_command("policy run temporary"), "selected 1 files");
    assert_eq!(["old.tmp", "kept.nc"].map(|name| directory.get_path(1, name).exists()), [false, true]);
    assert_eq!(cluster.query_json("policy list")[0]["last_run"]["file_count"], 1);
    assert_contains(&cluster.run_command("policy list"), "name=\"*.tmp\"");
    cluster.run_command("policy remove temporary");
    assert_contains(&cluster.run_failing_command("policy run temporary"), "no policy is named");

    cluster.run_command(&format!("undelete {root}/old.tmp"));
    assert_eq!(fs::read_to_string(directory.get_path(1, "old.tmp")).unwrap(), "old.tmp");
}
