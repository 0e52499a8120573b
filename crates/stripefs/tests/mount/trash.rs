//! `trash` and `undelete`, as an ordinary user runs them.

use std::fs::{self, File};
use std::os::unix::fs::symlink;

use crate::fixture::{CommandRunner, assert_contains};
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
    let mut command = std::process::Command::new("bash");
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
