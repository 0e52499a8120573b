//! Directories that another mount has renamed.

use std::fs;

use crate::support::{SharedDirectory, run_in_parallel};
use crate::workers::{REPLACE, inject_fault, run_with_cluster};

#[test]
fn directory_is_renamed_from_the_name_that_another_mount_has_given_it() {
    run_with_cluster("defaults", |cluster| {
        for path in ["queued/job", "running", "done"] {
            fs::create_dir_all(cluster.get_path(0, path)).unwrap();
        }
        let move_job = |mount_index, parents: [&str; 2]| {
            let [old_path, new_path] =
                parents.map(|parent| cluster.get_path(mount_index, parent).join("job"));
            fs::rename(old_path, new_path).unwrap();
        };
        move_job(1, ["queued", "running"]);
        move_job(0, ["running", "done"]);
        inject_fault(cluster, REPLACE);
        move_job(1, ["done", "queued"]);
        move_job(0, ["queued", "done"]);
        assert!(cluster.get_path(1, "done/job").is_dir());
    });
}

#[test]
fn parent_of_the_working_directory_follows_a_rename_on_another_mount() {
    run_with_cluster("defaults", |cluster| {
        for parent in ["old", "new/nested"] {
            fs::create_dir_all(cluster.get_path(1, parent)).unwrap();
            fs::write(cluster.get_path(1, parent).join("name"), parent).unwrap();
        }
        fs::create_dir(cluster.get_path(1, "old/job")).unwrap();
        std::env::set_current_dir(cluster.get_path(0, "old/job")).unwrap();
        assert_eq!(fs::read_to_string("../name").unwrap(), "old");
        fs::rename(cluster.get_path(1, "old/job"), cluster.get_path(1, "new/nested/moved")).unwrap();
        assert_eq!(fs::read_to_string("../name").unwrap(), "new/nested");
        assert!(std::env::current_dir().unwrap().ends_with("new/nested/moved"));
    });
}

#[test]
fn working_directory_follows_a_rename_within_its_parent() {
    run_with_cluster("defaults", |cluster| {
        fs::create_dir(cluster.get_path(1, "first")).unwrap();
        std::env::set_current_dir(cluster.get_path(0, "first")).unwrap();
        for (old_name, new_name, resolves_old_name) in [("first", "second", false), ("second", "third", true)]
        {
            fs::rename(cluster.get_path(1, old_name), cluster.get_path(1, new_name)).unwrap();
            fs::create_dir(cluster.get_path(1, old_name)).unwrap();
            // That lookup makes the kernel unhash the entry of the working directory.
            assert!(!resolves_old_name || cluster.get_path(0, old_name).is_dir());
            assert!(!fs::exists("missing").unwrap());
            assert_eq!(std::env::current_dir().unwrap().file_name().unwrap(), new_name);
        }
    });
}

#[test]
fn directory_opens_while_another_mount_replaces_it() {
    let directory = SharedDirectory::create();
    fs::create_dir(directory.get_path(1, "entry")).unwrap();
    let replace_entry = |rank: usize| {
        for _ in 0..50 {
            let path = directory.get_path(1, &rank.to_string());
            fs::create_dir(&path).unwrap();
            fs::rename(path, directory.get_path(1, "entry")).unwrap();
        }
    };
    std::thread::scope(|scope| {
        let replacer = scope.spawn(|| run_in_parallel(4, replace_entry));
        while !replacer.is_finished() {
            fs::File::open(directory.get_path(0, "entry")).unwrap();
        }
    });
}
