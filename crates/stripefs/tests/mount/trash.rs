//! `trash` and `undelete`, as an ordinary user runs them.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use crate::fixture::{CommandRunner, assert_contains, wait_until};
use crate::support::*;

/// Returns the IDs and the paths below `root` in the order of the paths, and of one path the last removal first.
fn list_trash(directory: &SharedDirectory, root: &str) -> Vec<(u64, String)> {
    let output = directory.cluster.run_command(&format!("trash list --recursive --json {root}"));
    let parse_line = |line| {
        let entry: serde_json::Value = serde_json::from_str(line).unwrap();
        (entry["id"].as_u64().unwrap(), entry["path"].as_str().unwrap()[root.len() + 1..].to_owned())
    };
    output.lines().map(parse_line).collect()
}

#[test]
fn undelete_recovers_a_tree_that_a_process_still_has_open() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    let (tree, data) = (directory.get_path(0, "tree"), generate_data(1, 300_000));
    fs::create_dir_all(tree.join("a/b/empty")).unwrap();
    fs::write(tree.join("a/b/file"), &data).unwrap();
    symlink("a/b/file", tree.join("link")).unwrap();
    let _handles = [File::open(tree.join("a")).unwrap(), File::open(tree.join("link")).unwrap()];
    fs::remove_dir_all(&tree).unwrap();
    let paths = Vec::from_iter(list_trash(&directory, &root).into_iter().map(|(_, path)| path));
    assert_eq!(paths, ["tree", "tree/a", "tree/a/b", "tree/a/b/empty", "tree/a/b/file", "tree/link"]);
    assert!(!directory.get_path(1, "tree").exists());

    assert_contains(&cluster.run_command(&format!("undelete {root}/tree/a/b/file")), "recovered: 4");
    assert_contains(&cluster.run_command(&format!("undelete {root}/tree")), "recovered: 2");
    for mount_index in 0..2 {
        assert!(fs::read(directory.get_path(mount_index, "tree/link")).unwrap() == data);
        fs::write(directory.get_path(mount_index, "tree/a/new"), "new").unwrap();
    }
    assert!(tree.join("a/b/empty").is_dir() && list_trash(&directory, &root).is_empty());

    fs::remove_dir_all(&tree).unwrap();
    cluster.run_command(&format!("trash empty {root}"));
    assert_contains(&cluster.run_command(&format!("trash list {root}")), "has nothing");
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/tree")), "no such file of yours");
}

#[test]
fn undelete_within_an_age_omits_earlier_removals() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    fs::write(directory.get_path(0, "file"), "data").unwrap();
    fs::remove_file(directory.get_path(0, "file")).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_contains(&cluster.run_command(&format!("undelete --within 1s {root}")), "recovered: 0");
    assert_contains(&cluster.run_command(&format!("undelete --within 1h {root}")), "recovered: 1");
}

#[test]
fn undelete_recovers_any_version_that_a_rename_has_replaced() {
    let directory = SharedDirectory::create_as_root();
    let (cluster, root) = (&directory.cluster, format!("stripefs:/{}", directory.name));
    for content in ["first", "second", "third"] {
        fs::write(directory.get_path(0, "new"), content).unwrap();
        fs::rename(directory.get_path(0, "new"), directory.get_path(0, "file")).unwrap();
    }
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/file")), "pass --as NAME");
    let first_id = list_trash(&directory, &root)[1].0;
    cluster.run_command(&format!("undelete --id {first_id} --as first {root}/file"));
    cluster.run_command(&format!("undelete --as second {root}/file"));
    for (name, expected) in [("first", "first"), ("second", "second"), ("file", "third")] {
        assert_eq!(fs::read_to_string(directory.get_path(1, name)).unwrap(), expected);
    }
    assert_contains(&cluster.run_failing_command("trash list log"), "not in a stripefs mount");
}

fn run_shell(directory: &SharedDirectory, script: &str) {
    let mut command = Command::new("bash");
    assert!(command.args(["-ec", script]).current_dir(directory.get_path(0, "")).status().unwrap().success());
}

fn list_names(directory: &SharedDirectory, path: &str) -> Vec<String> {
    let entries = fs::read_dir(directory.get_path(1, path)).unwrap();
    let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn undelete_of_a_removed_directory_omits_what_was_removed_before() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(
        &directory,
        "mkdir -p run/old; cd run; touch db flag own old/file a b; rm flag; rm -r old; mv a b; mv b c",
    );
    fs::remove_file(directory.get_path(0, "run/own")).unwrap();
    fs::remove_dir_all(directory.get_path(0, "run")).unwrap();
    cluster.run_command(&format!("undelete {root}/run"));
    assert_eq!(list_names(&directory, "run"), ["c", "db"]);
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/run")), "only earlier removals");
    cluster.run_command(&format!("undelete --all {root}/run"));
    assert_eq!(list_names(&directory, "run"), ["b", "c", "db", "flag", "old", "own"]);
}

/// Unlinks `names` in this order, from one process that is not the test's.
fn remove_names(directory: &SharedDirectory, names: &str) {
    run_shell(directory, &format!("cd run; rm {names}"));
}

#[test]
fn undelete_returns_no_journal_beside_a_new_database() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(&directory, "mkdir run; touch run/{input,db,db-wal,db-shm,result}; rm -r run");
    cluster.run_command(&format!("undelete {root}/run/input"));
    run_shell(&directory, "touch run/db");
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/run")), "db-wal: not recovered");
    assert_eq!(list_names(&directory, "run"), ["db", "input", "result"]);
    cluster.run_command(&format!("undelete --as old {root}/run/db"));
    assert_eq!(list_names(&directory, "run"), ["db", "input", "old", "old-shm", "old-wal", "result"]);
}

#[test]
fn undelete_of_a_database_returns_its_journal_or_names_it() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(&directory, "mkdir run; echo data | tee run/db run/db-journal >/dev/null");
    remove_names(&directory, "db db-journal");
    assert_contains(
        &cluster.run_command(&format!("undelete {root}/run/db {root}/run/db-journal")),
        "recovered: 2",
    );
    // One process that removes the journal first may have changed the database in between.
    for removals in [&["db-journal db"][..], &["db-journal", "db"]] {
        removals.iter().for_each(|names| remove_names(&directory, names));
        assert_contains(
            &cluster.run_failing_command(&format!("undelete {root}/run/db")),
            "db-journal: not recovered",
        );
        assert_eq!(list_names(&directory, "run"), ["db"]);
        cluster.run_command(&format!("undelete {root}/run/db-journal"));
        assert_eq!(list_names(&directory, "run"), ["db", "db-journal"]);
    }
}

#[test]
fn undelete_returns_a_walked_journal_only_if_its_database_has_not_changed_since() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(
        &directory,
        "echo data | tee backup kept kept-wal renamed renamed-wal replaced replaced-wal >/dev/null",
    );
    let mut entries = fs::read_dir(directory.get_path(0, "")).unwrap();
    entries.next().unwrap().unwrap();
    let remove_file = |name| fs::remove_file(directory.get_path(0, name)).unwrap();
    ["kept-wal", "renamed-wal", "replaced-wal"].into_iter().for_each(remove_file);
    // A restored backup has an earlier modification time.
    run_shell(&directory, "echo backup >replaced; touch -d 2001-01-01 replaced; mv backup renamed");
    ["kept", "renamed", "replaced"].into_iter().for_each(remove_file);
    cluster.run_command(&format!("undelete {root}/kept"));
    for name in ["renamed", "replaced"] {
        assert_contains(&cluster.run_failing_command(&format!("undelete {root}/{name}")), "not recovered");
    }
    assert_eq!(list_names(&directory, ""), ["kept", "kept-wal", "renamed", "replaced"]);
}

#[test]
#[should_panic(expected = "the stale journal has returned")]
fn undelete_returns_no_walked_journal_whose_database_was_renamed_away() {
    let directory = SharedDirectory::create();
    run_shell(&directory, "echo data | tee backup db db-wal >/dev/null");
    let mut entries = fs::read_dir(directory.get_path(0, "")).unwrap();
    entries.next().unwrap().unwrap();
    fs::remove_file(directory.get_path(0, "db-wal")).unwrap();
    run_shell(&directory, "mv db broken; mv backup db");
    fs::remove_file(directory.get_path(0, "db")).unwrap();
    directory.cluster.build_command(&format!("undelete mnt/0/{}/db", directory.name)).output().unwrap();
    assert!(!directory.get_path(0, "db-wal").exists(), "the stale journal has returned");
}

#[test]
fn undelete_returns_no_journal_whose_remover_had_the_database_open() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    for (name, arguments) in [("first", "first first-journal"), ("second", "second-wal second")] {
        run_shell(&directory, &format!("touch {arguments}; rm {arguments} <{name}"));
        assert_contains(&cluster.run_failing_command(&format!("undelete {root}/{name}")), "not recovered");
    }
    assert_eq!(list_names(&directory, ""), ["first", "second"]);
}

#[test]
fn undelete_puts_no_file_beside_a_later_journal_or_database() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(
        &directory,
        "touch first second-wal third third-wal; rm first second-wal third; touch first-wal second",
    );
    for name in ["first", "second-wal"] {
        assert_contains(&cluster.run_failing_command(&format!("undelete {root}/{name}")), "another database");
    }
    cluster.run_command(&format!("undelete {root}/third"));
    assert_eq!(list_names(&directory, ""), ["first-wal", "second", "third", "third-wal"]);
}

#[test]
fn undelete_omits_the_journal_of_a_successor() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    let get_path = |name| directory.get_path(0, name);
    fs::write(get_path("db"), "earlier").unwrap();
    fs::remove_file(get_path("db")).unwrap();
    ["db", "db-journal"].into_iter().for_each(|name| fs::write(get_path(name), "later").unwrap());
    fs::remove_file(get_path("db-journal")).unwrap();
    fs::rename(get_path("db"), get_path("final")).unwrap();
    cluster.run_command(&format!("undelete {root}"));
    assert_eq!(list_names(&directory, ""), ["db", "final"]);
}

#[test]
fn undelete_omits_a_journal_that_was_removed_while_its_directory_was_open() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(&directory, "mkdir run; echo data | tee run/db run/db-journal >/dev/null");
    let _handle = File::open(directory.get_path(0, "run")).unwrap();
    let database = File::open(directory.get_path(0, "run/db")).unwrap();
    fs::remove_file(directory.get_path(0, "run/db-journal")).unwrap();
    drop(database);
    fs::remove_dir_all(directory.get_path(0, "run")).unwrap();
    cluster.run_command(&format!("undelete {root}/run"));
    assert_eq!(list_names(&directory, "run"), ["db"]);
}

#[test]
fn undelete_names_a_journal_that_was_removed_before_its_tree() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(&directory, "mkdir run; echo data | tee run/db run/db-wal >/dev/null; rm -r run/db-wal run");
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/run")), "db-wal: not recovered");
    assert_eq!(list_names(&directory, "run"), ["db"]);
}

#[test]
fn a_listing_by_another_process_splits_no_removal() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(&directory, "mkdir run; touch run/{first,second}");
    let mut command = Command::new("rm");
    command.args(["-di", "run/first", "run/second", "run"]).current_dir(directory.get_path(0, ""));
    let mut remover = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut answers = remover.stdin.take().unwrap();
    answers.write_all(b"y\n").unwrap();
    wait_until("the first removal", || !directory.get_path(0, "run/first").exists());
    let mut entries = fs::read_dir(directory.get_path(0, "run")).unwrap();
    entries.next().unwrap().unwrap();
    answers.write_all(b"y\ny\n").unwrap();
    assert!(remover.wait().unwrap().success());
    cluster.run_command(&format!("undelete {root}/run"));
    assert_eq!(list_names(&directory, "run"), ["first", "second"]);
}

#[test]
fn undelete_returns_no_earlier_file_of_a_name_that_the_directory_has_forgotten() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(
        &directory,
        "touch name other; rm name; for link in name {1..20}; do ln other $link; rm $link; done",
    );
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/name")), "it was a hard link");
    run_shell(&directory, "touch name; rm name");
    cluster.run_command(&format!("undelete {root}/name"));
}

#[test]
fn undelete_lists_several_removals_and_recovers_the_chosen_one() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(&directory, "touch a1 a2 b; rm a1 a2; rm b");
    let output = cluster.run_failing_command(&format!("undelete {root}"));
    assert!(list_names(&directory, "").is_empty());
    let row = output.lines().find(|line| line.ends_with("/a2")).unwrap_or_else(|| panic!("{output}"));
    cluster.run_command(&format!("undelete --removal {} {root}", row.split_whitespace().next().unwrap()));
    assert_eq!(list_names(&directory, ""), ["a1", "a2"]);
}

#[test]
fn undelete_names_a_hard_link_and_follows_no_symbolic_link() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    run_shell(
        &directory,
        "mkdir target; touch target/file name; rm target/file name; ln -s target link; touch other; ln other name; rm name",
    );
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/name")), "it was a hard link");
    assert_contains(&cluster.run_failing_command(&format!("undelete {root}/link")), "no such file");
    assert!(list_names(&directory, "target").is_empty());
}

#[test]
fn undelete_and_trash_empty_reach_files_deeper_than_path_max() {
    let directory = SharedDirectory::create();
    let (cluster, root) = (&directory.cluster, format!("mnt/0/{}", directory.name));
    let descend = |command: &str| {
        format!("cd tree; name=$(printf %0250d 0); for _ in $(seq 40); do {command} cd $name; done")
    };
    run_shell(&directory, &format!("mkdir tree; ({}; echo data >file); rm -r tree", descend("mkdir $name;")));
    assert_contains(&cluster.run_command(&format!("undelete {root}/tree")), "recovered: 42");
    run_shell(&directory, &format!("{}; read -r line <file; [ $line = data ]; rm file", descend("")));
    assert_eq!(list_trash(&directory, &root).len(), 1);
    cluster.run_command(&format!("trash empty {root}"));
    assert!(list_trash(&directory, &root).is_empty());
}
