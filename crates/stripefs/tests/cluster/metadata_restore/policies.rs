//! The policies and access times of a backup.

use rustix::fs::{AtFlags, CWD, FileType, Mode, Timespec, Timestamps, UTIME_OMIT, mknodat, utimensat};

use super::*;

#[test]
fn a_restore_suspends_the_rules_and_counts_as_a_use_of_every_file() {
    let cluster = &TestCluster::start(2, 1);
    // The leader's first sweep would update the access time of a file that is open.
    let (path, epoch) = (cluster.get_path(0, "input"), Timespec::default());
    mknodat(CWD, &path, FileType::RegularFile, Mode::RUSR, 0).unwrap();
    let last_modification = Timespec { tv_nsec: UTIME_OMIT, ..epoch };
    utimensat(CWD, &path, &Timestamps { last_access: epoch, last_modification }, AtFlags::empty()).unwrap();
    cluster.run_command("policy add removed purge mnt/0 --age 30d --interval 1s");
    cluster.run_command("policy add kept archive mnt/0 --name absent --interval 1s");
    let list_unread = || cluster.run_command("find stripefs:/ --type f --atime +30");
    assert_contains(&list_unread(), "input");
    cluster.run_command("metadata backup backups");
    cluster.run_command("policy remove removed");

    cluster.restore_metadata("backups", 0..2, 0);
    assert_eq!(list_unread(), "");
    assert_contains(&cluster.run_command("policy list"), "suspended by a metadata restore");
    cluster.run_command("policy run kept");
    let get_end_time = || cluster.query_json("policy list")[0]["last_run"]["end_time"].as_i64();
    let resumption_time = get_end_time();
    wait_until("the resumed rule runs by itself", || get_end_time() > resumption_time);
    let policies = cluster.query_json("policy list");
    assert_eq!([0, 1].map(|index| policies[index]["is_suspended"].as_bool()), [Some(false), Some(true)]);
}
