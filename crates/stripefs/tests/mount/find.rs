//! Commands that walk directory trees.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::Command;
use std::time::{Duration, SystemTime};

use stripefs_client::{FileFilter, FileId, SearchCursor, SubtreeStatus};
use stripefs_fuse::control::find_files;

use crate::fixture::{CommandRunner, assert_contains, expect_success};
use crate::support::*;
use crate::threads::run_as_user;

fn sort_paths(output: &str) -> Vec<&str> {
    let mut paths = Vec::from_iter(output.split_terminator('\0'));
    paths.sort_unstable();
    paths
}

#[test]
fn find_prints_the_same_paths_as_gnu_find() {
    let directory = SharedDirectory::create_as_root();
    let (cluster, root) = (&directory.cluster, directory.get_path(0, "tree"));
    // The tree needs several pages, both for its depth and for the length of its names.
    fs::create_dir_all(root.join("d/".repeat(70))).unwrap();
    run_in_parallel(8, |depth| {
        for index in 0..80 {
            symlink("..", root.join(format!("{}{index:0250}", "d/".repeat(depth)))).unwrap();
        }
    });
    for (name, size, age_hours) in [("empty", 0, 1), ("d/new\nline", 1024, 30), ("d/d/old", 1025, 50)] {
        let file = File::create(root.join(name)).unwrap();
        file.set_len(size).unwrap();
        let time = SystemTime::now() - Duration::from_hours(age_hours);
        file.set_times(fs::FileTimes::new().set_modified(time).set_accessed(time)).unwrap();
    }
    chown(root.join("d/d/old"), Some(5001), None).unwrap();
    let _writer = open_file(&root.join("open"));
    fs::write(root.join("open"), [1; 2000]).unwrap();
    for conditions in [
        "",
        "--type d",
        "--type l",
        "--uid 5001",
        "--size +1k",
        "--size 2k",
        "--size 1k --type f",
        "--mtime +1",
        "--atime +1",
        "--ctime -1 --type f",
        "--name o*",
        "--name *[1-3]5 --type l",
        "--mtime 1",
        "--mtime -1 --type f",
    ] {
        let mut command = Command::new("find");
        command.arg(&root).args(conditions.replace("--", "-").split_whitespace()).arg("-print0");
        let expected = expect_success(command.output().unwrap());
        assert!(!expected.is_empty(), "{conditions}");
        let root = root.to_str().unwrap();
        for argument in [root, &format!("stripefs:/{}/tree", directory.name)] {
            let actual = cluster.run_command(&format!("find {argument} {conditions} --print0"));
            assert_eq!(sort_paths(&actual.replace(argument, root)), sort_paths(&expected), "{conditions}");
        }
    }
    for (arguments, expected) in [
        ("mnt/0 --type x", "expected f, d"),
        ("mnt/0 --size +1Q", "is not a number"),
        ("mnt/0 --mtime 1.5", "expected a whole number"),
        ("mnt/0 --user no-such-user", "neither a user name"),
        ("stripefs:/missing", "no such file"),
        ("log", "not in a stripefs mount"),
    ] {
        assert_contains(&cluster.run_failing_command(&format!("find {arguments}")), expected);
    }
}

#[test]
fn find_shows_only_what_the_user_may_list() {
    let directory = SharedDirectory::create_as_root();
    let root = directory.get_path(0, "");
    for mode in [0o700, 0o711, 0o744, 0o755] {
        fs::create_dir_all(root.join(format!("{mode:o}/child-{mode:o}/leaf-{mode:o}"))).unwrap();
        fs::set_permissions(root.join(format!("{mode:o}")), Permissions::from_mode(mode)).unwrap();
    }
    let list_matches = |filter: FileFilter, cursor| {
        let entries =
            run_as_user(5001, &[], &root, || find_files(".".as_ref(), &filter, &Default::default(), cursor))
                .unwrap();
        let denied_count =
            entries.iter().filter(|entry| entry.subtree == SubtreeStatus::AccessDenied).count();
        let matches =
            entries.iter().filter(|entry| entry.is_match == Some(true) && entry.name.0.contains(&b'-'));
        let mut names = Vec::from_iter(matches.map(|entry| String::from_utf8_lossy(&entry.name.0)));
        names.sort_unstable();
        (names.join(" "), denied_count)
    };
    assert_eq!(list_matches(FileFilter::default(), None), ("child-744 child-755 leaf-755".into(), 3));
    let owner_filter = FileFilter { uid: Some(0), ..FileFilter::default() };
    assert_eq!(list_matches(owner_filter, None), ("child-755 leaf-755".into(), 3));
    for path in ["700/child-700", "711/child-711"] {
        let cursor = SearchCursor::for_directory(FileId(fs::metadata(root.join(path)).unwrap().ino()));
        assert_eq!(list_matches(FileFilter::default(), Some(cursor)), (String::new(), 1));
    }
}

#[test]
fn find_selects_files_by_the_servers_of_their_replicas_and_shards() {
    let cluster = start_cluster(1);
    cluster.run_command("setstripe -c 1 -o 0,1 mnt/0/copies");
    cluster.run_command("setstripe -c 1 --data-count 2 --parity-count 1 mnt/0/coded");
    for name in ["copies", "coded"] {
        fs::write(cluster.get_path(0, name), generate_data(0, 16 * MIB)).unwrap();
    }
    cluster.run_command("server add");
    cluster.run_command("wait");
    // Two servers have the replicas of `coded`, and the first three have its shards.
    for (servers, expected_count) in [("0", 2), ("1", 2), ("2", 1), ("2,7-9", 1), ("3", 0)] {
        let output = cluster.run_command(&format!("find mnt/0 --ost {servers} -0"));
        assert_eq!(sort_paths(&output), ["mnt/0/coded", "mnt/0/copies"][..expected_count], "{servers}");
    }
}

#[test]
fn migrate_skips_files_of_a_tree_that_are_deleted_meanwhile() {
    let cluster = start_cluster(1);
    fs::create_dir(cluster.get_path(0, "tree")).unwrap();
    for name in ["tree/deleted", "tree/kept"] {
        fs::write(cluster.get_path(0, name), name).unwrap();
    }
    cluster.run_command("migration pause --all");
    let migration = cluster.build_command("migrate mnt/0/tree").spawn().unwrap();
    wait_until("the file is queued", || cluster.run_command("migration list").contains("tree/deleted"));
    fs::remove_file(cluster.get_path(0, "tree/deleted")).unwrap();
    wait_until("one migration is left", || {
        let migrations = cluster.query_json("migration list");
        migrations.as_array().unwrap().len() == 1 && migrations.to_string().contains("kept")
    });
    cluster.run_command("migration resume --all");
    let output = migration.wait_with_output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    assert_contains(&expect_success(output), "tree/kept: copied");
}
