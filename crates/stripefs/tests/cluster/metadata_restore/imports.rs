//! A restore of a backup in which a published import is still prepared.

use super::*;

#[test]
fn written_files_survive_a_removal_and_are_published_without_their_source() {
    let (cluster, source) = (&TestCluster::start(3, 1), tempfile::tempdir().unwrap());
    let arguments = format!("{} mnt/0/new", source.path().display());
    fs::write(source.path().join("file"), "old").unwrap();
    cluster.run_command(&format!("import --prepare {arguments}"));
    let id = cluster.query_json("import --status")["id"].to_string();
    assert_contains(&cluster.run_failing_command(&format!("import --publish {id}")), "run its last pass");
    cluster.run_command("metadata backup backups");
    // The last pass must keep the ID of a file whose content has changed.
    fs::write(source.path().join("file"), "changed").unwrap();
    cluster.run_command(&format!("import {arguments}"));
    fs::write(cluster.get_path(0, "new/file"), "written").unwrap();
    drop(source);

    cluster.restore_metadata("backups", 0..3, 0);
    assert_contains(&cluster.run_failing_command(&format!("import --remove {id}")), "may have written");
    cluster.run_command(&format!("import --publish {id}"));
    assert_eq!(fs::read_to_string(cluster.get_path(0, "new/file")).unwrap(), "written");
}

#[test]
fn a_repeated_pass_lists_a_written_file_whose_source_has_changed() {
    let (cluster, source) = (&TestCluster::start(3, 1), tempfile::tempdir().unwrap());
    let arguments = format!("{} mnt/0/new", source.path().display());
    fs::write(source.path().join("file"), "old").unwrap();
    cluster.run_command(&format!("import --prepare {arguments}"));
    cluster.run_command("metadata backup backups");
    cluster.run_command(&format!("import {arguments}"));
    fs::write(cluster.get_path(0, "new/file"), "written").unwrap();
    fs::write(source.path().join("file"), "changed").unwrap();

    cluster.restore_metadata("backups", 0..3, 0);
    assert_contains(&cluster.run_command(&format!("import {arguments}")), "1 names differ");
    assert_eq!(fs::read_to_string(cluster.get_path(0, "new/file")).unwrap(), "written");
}

#[test]
fn an_import_that_is_newer_than_the_backup_is_listed_while_a_file_needs_its_source() {
    let (cluster, source) = (&TestCluster::start(3, 1), tempfile::tempdir().unwrap());
    fs::write(source.path().join("file"), generate_data(1, 64 * MIB)).unwrap();
    cluster.run_command("metadata backup backups");
    cluster.run_command("migration pause --all");
    cluster.run_command(&format!("import --detach {} mnt/0/new", source.path().display()));
    cluster.open_file(0, "new/file").write_all_at(b"written", 0).unwrap();
    let source_path = source.path().to_owned();
    drop(source);

    cluster.restore_metadata("backups", 0..3, 0);
    let status = cluster.query_json("import --status");
    assert_eq!((&status["state"], status["source"].as_str()), (&"filling".into(), source_path.to_str()));
}
