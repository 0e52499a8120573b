//! `stripefs policy`.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;

use rustix::fs::{AtFlags, CWD, FileType, Mode, Timespec, Timestamps, mknodat, utimensat};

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
        ("purge --age 1d --size 1G", "+1G selects larger files"),
        ("purge --age 1d --interval 60", "needs a unit"),
        ("purge --age 1d --name [[:digit:]]", "depend on the locale"),
        ("archive --name run/*.nc", "only the last component"),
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
    cluster.run_command(&format!("policy add exact purge {root} --age 10d --interval 36h --size 0"));
    let listing = cluster.run_command("policy list");
    assert_contains(&Vec::from_iter(listing.split_whitespace()).join(" "), " 10d 36h max_size_bytes=0 ");
    cluster.run_command("policy remove exact");
    assert_contains(&cluster.run_failing_command("policy run temporary"), "no policy is named");

    cluster.run_command(&format!("undelete {root}/old.tmp"));
    assert_eq!(fs::read_to_string(directory.get_path(1, "old.tmp")).unwrap(), "old.tmp");
}

#[test]
fn an_open_with_no_access_time_leaves_it_and_a_restore_sets_it() {
    let directory = SharedDirectory::create_as_root();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    for name in ["scanned", "read", "staged"] {
        // An open here could count as a read.
        let (path, time) = (directory.get_path(0, name), Timespec::default());
        mknodat(CWD, &path, FileType::RegularFile, Mode::RUSR, 0).unwrap();
        utimensat(CWD, &path, &Timestamps { last_access: time, last_modification: time }, AtFlags::empty())
            .unwrap();
    }
    File::options().read(true).custom_flags(libc::O_NOATIME).open(directory.get_path(1, "scanned")).unwrap();
    File::open(directory.get_path(1, "read")).unwrap();
    cluster.run_command(&format!("restore {root}/staged"));
    let list_unread = || cluster.run_command(&format!("find {root} --type f --atime +30"));
    wait_until("the read is recorded", || !list_unread().contains("/read"));
    assert_eq!(list_unread().trim(), format!("{root}/scanned"));
}

#[test]
fn find_names_the_cause_of_a_condition_that_cannot_match() {
    let directory = SharedDirectory::create_as_root();
    for root in [format!("mnt/0/{}", directory.name), "stripefs:/".into()] {
        for (condition, expected) in [
            ("--pool Flash", "no storage server is in pool \"Flash\""),
            ("--ost 99", "no storage server has"),
            ("--name a/b", "only the last component"),
        ] {
            assert_contains(
                &directory.cluster.run_failing_command(&format!("find {root} {condition}")),
                expected,
            );
        }
    }
}
