//! Files whose objects were freed after the backup, and tiers that have moved.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::SystemTime;

use super::*;

fn copy_tree(source: &Path, destination: &Path) {
    // A temporary file of the tier can vanish meanwhile.
    wait_until("the tree is copied", || {
        Command::new("cp").arg("-aT").args([source, destination]).status().unwrap().success()
    });
}

fn set_manifest_field(backup: &Path, name: &str, value: Value) {
    let path = backup.join("backup-manifest");
    let mut manifest: Value =
        serde_json::from_str(fs::read_to_string(&path).unwrap().lines().nth(1).unwrap()).unwrap();
    manifest[name] = value;
    let checksum = stripefs_protocol::compute_checksum(format!("backup-manifest{manifest}\n").as_bytes());
    fs::write(path, format!("stripefs-archive 1 {checksum:08x}\n{manifest}\n")).unwrap();
}

fn get_update_directory(cluster: &TestCluster, name: &str) -> std::path::PathBuf {
    let copy = cluster.query_json(&format!("archive-state stripefs:/{name}"))["copy"].as_u64().unwrap();
    let archive = cluster.query_json("status")["tier"]["archive"].as_str().unwrap().to_owned();
    cluster.get_tier_directory().join(format!("{archive}/0/{copy}/updates"))
}

fn read_update(cluster: &TestCluster, name: &str) -> Value {
    let entries = fs::read_dir(get_update_directory(cluster, name));
    let text = entries
        .into_iter()
        .flatten()
        .flatten()
        .find_map(|entry| fs::read_to_string(entry.path().join("update")).ok());
    text.map_or(Value::Null, |text| serde_json::from_str(text.lines().nth(1).unwrap()).unwrap())
}

#[test]
fn a_released_copy_replaces_the_replica_of_a_server_that_was_down() {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file(cluster, "narrow", "-c 1 -i 0", MIB);
    model.create_file(cluster, "wide", "-c 4 -S 256K", MIB);
    let peer = cluster.list_file_servers("narrow").pop_last().unwrap() as usize;
    cluster.run_command("metadata backup backups");
    cluster.kill_node(NodeName::for_storage(0)).unwrap();
    for name in ["narrow", "wide"] {
        model.write_range(cluster, name, 1, MIB);
    }
    cluster.open_file(0, "wide").set_modified(SystemTime::UNIX_EPOCH).unwrap();
    cluster.release_files("mnt/0/narrow mnt/0/wide");
    cluster.wait_for_deletions();
    let servers = (0..4).filter(|server| *server != peer);
    model.verify_files(
        cluster,
        &cluster.restore_metadata(&format!("backups --lost storage-{peer}"), servers, 0),
    );
}

#[test]
fn a_released_file_keeps_its_striping_truncate_and_owner() {
    let (cluster, mut model) = (&TestCluster::start(3, 1), Model::default());
    for name in ["restriped", "truncated", "emptied"] {
        model.create_file(cluster, name, "-c 1", MIB);
    }
    cluster.release_files("mnt/0/truncated mnt/0/emptied");
    cluster.run_command("archive mnt/0/restriped");
    cluster.run_command("metadata backup backups");
    cluster.run_command("migrate -c 2 -S 256K -N 3 mnt/0/restriped");
    model.create_file(cluster, "new", "-c 2 -S 256K -N 3", MIB);
    cluster.release_files("mnt/0/restriped mnt/0/new");
    cluster.wait_for_deletions();
    for (name, length) in [("truncated", KIB), ("truncated", 2 * KIB), ("emptied", 0)] {
        model.set_length(cluster, name, length);
    }
    let owner = Some(rustix::process::geteuid().as_raw()).filter(|uid| *uid != 0).unwrap_or(1234);
    chown(cluster.get_path(0, "new"), Some(owner), None).unwrap();
    wait_until("the manifests have the changes", || {
        read_update(cluster, "truncated")["label"]["size"] == 2 * KIB
            && read_update(cluster, "emptied")["label"]["size"] == 0
            && read_update(cluster, "new")["uid"] == owner
    });

    let report = cluster.restore_metadata("backups", 0..3, 0);
    model.verify_files(cluster, &report);
    assert_eq!(fs::metadata(model.get_path(cluster, &report, "new")).unwrap().uid(), owner);
    for name in ["restriped", &model.find_entry(&report, "new")["path"].as_str().unwrap()[1..]] {
        assert_eq!(
            Vec::from_iter(cluster.list_object_servers(name).iter().map(|servers| servers.len())),
            [3, 3]
        );
    }
}

#[test]
fn a_released_file_keeps_its_new_copy_count() {
    let (cluster, mut model) = (&TestCluster::start(3, 1), Model::default());
    let cases = [("extended", 2, 3), ("split", 3, 2), ("emptied", 2, 3)];
    for (name, old_count, _) in cases {
        model.create_file(cluster, name, &format!("-c 1 -N {old_count}"), KIB);
    }
    cluster.release_files("mnt/0/extended mnt/0/split mnt/0/emptied");
    cluster.wait_for_deletions();
    model.set_length(cluster, "emptied", 0);
    wait_until("the manifest has the truncate", || read_update(cluster, "emptied")["label"]["size"] == 0);
    cluster.run_command("metadata backup backups");
    cluster.run_command("mirror extend mnt/0/extended");
    cluster.run_command("mirror split mnt/0/split");
    cluster.run_command("migrate -c 2 -N 3 mnt/0/emptied");
    wait_until("the manifests have the copy counts", || {
        cases
            .iter()
            .all(|(name, _, count)| read_update(cluster, name)["label"]["striping"]["copy_count"] == *count)
    });
    model.verify_files(cluster, &cluster.restore_metadata("backups", 0..3, 0));
    for (name, _, expected_count) in cases {
        model.write_range(cluster, name, 0, 1);
        cluster.run_command("wait");
        assert_eq!(cluster.list_object_servers(name)[0].len(), expected_count, "{name}");
    }
}

#[test]
fn the_holes_of_a_released_file_are_not_charged() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    model.write_range(cluster, "file", 8 * MIB, 4 * MIB);
    // Its last chunk is short, and has no hole.
    model.create_file(cluster, "tail", "-c 1", 0);
    model.set_length(cluster, "tail", 0);
    model.write_range(cluster, "tail", 16 * MIB, MIB);
    cluster.run_command("metadata backup backups");
    cluster.release_files("mnt/0/file mnt/0/tail");
    cluster.wait_for_deletions();
    model.set_length(cluster, "file", 6 * MIB);
    wait_until("the manifest has the truncate", || read_update(cluster, "file")["label"]["size"] == 6 * MIB);
    let report = cluster.restore_metadata("backups", 0..2, 0);
    let get_stored_bytes = |name| fs::metadata(cluster.get_path(0, name)).unwrap().blocks() as usize * 512;
    assert_eq!(["file", "tail"].map(get_stored_bytes), [MIB, MIB]);
    assert_eq!(cluster.query_json("status")["data"]["object_count"], 0, "both files are still released");
    model.verify_files(cluster, &report);
}

#[test]
fn a_corrupt_update_fails_the_extraction_and_is_reported_by_the_restore() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    cluster.run_command("metadata backup backups");
    model.create_file(cluster, "new", "-c 1", MIB);
    cluster.release_files("mnt/0/new");
    cluster.wait_for_deletions();
    let directory = get_update_directory(cluster, "new").join("00000000");
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("update"), "corrupt").unwrap();

    let extract = format!("tier extract {} / -o extracted", cluster.get_tier_directory().display());
    let output = cluster.build_command(&extract).output().unwrap();
    assert!(!output.status.success() && !cluster.get_directory().join("extracted").exists());
    assert!(String::from_utf8_lossy(&output.stderr).contains("00000000/update is corrupt"), "{output:?}");
    let report = cluster.restore_metadata("backups", 0..2, 3);
    assert_eq!(model.find_entry(&report, "new")["state"], "outdated");
    assert_content(&File::open(model.get_path(cluster, &report, "new")).unwrap(), &model.0["new"].1);
}

#[test]
fn a_repeated_restore_applies_a_repaired_truncate_although_the_mode_has_changed() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    let names = ["released", "read", "repaired"];
    names.into_iter().for_each(|name| model.create_file(cluster, name, "-c 1", 2 * KIB));
    cluster.run_command("metadata backup backups");
    cluster.release_files("mnt/0");
    cluster.wait_for_deletions();
    let directories = BTreeMap::from(names.map(|name| (name, get_update_directory(cluster, name))));
    let wait_for_update = |name, field: &str| {
        let mut found = None;
        wait_until("the manifest has the change", || {
            let entries = fs::read_dir(&directories[name]).into_iter().flatten().flatten();
            found = entries.map(|entry| entry.path().join("update")).find_map(|path| {
                Some((fs::read_to_string(&path).ok().filter(|text| text.contains(field))?, path))
            });
            found.is_some()
        });
        found.unwrap()
    };
    names.into_iter().for_each(|name| model.set_length(cluster, name, KIB));
    let updates = names.map(|name| wait_for_update(name, "\"valid_length\":1024"));
    cluster.prepare_restore([]);
    // A later update may have replaced each of these before the nodes were killed.
    let entries =
        updates.iter().flat_map(|(_, path)| fs::read_dir(path.ancestors().nth(2).unwrap()).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path().join("update"));
    let updates = Vec::from_iter(paths.filter_map(|path| Some((fs::read(&path).ok()?, path))));
    updates.iter().for_each(|(_, path)| fs::write(path, "corrupt").unwrap());
    let report = cluster.restore_metadata("backups", 0..2, 3);

    let (early, late): (Vec<_>, Vec<_>) =
        updates.into_iter().partition(|(_, path)| path.starts_with(&directories["repaired"]));
    early.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    for name in names {
        assert_eq!(model.find_entry(&report, name)["state"], "outdated");
        fs::set_permissions(model.get_path(cluster, &report, name), fs::Permissions::from_mode(0o700))
            .unwrap();
        wait_for_update(name, &format!("\"mode\":{}", 0o700));
    }
    assert!(fs::read(model.get_path(cluster, &report, "read")).unwrap().len() > KIB);
    cluster.prepare_restore([]);
    late.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    let report = cluster.restore_metadata("backups", 0..2, 0);
    // A read would give the files objects, which store their labels instead.
    let list_copies = format!("tier list --json {}", cluster.get_tier_directory().display());
    wait_until("the manifests have the truncates again", || {
        let output = cluster.build_command(&list_copies).output().unwrap();
        String::from_utf8_lossy(&output.stdout).matches("\"size\":1024").count() == names.len()
    });
    model.verify_files(cluster, &report);
}

#[test]
fn a_backup_follows_those_from_before_a_step_back_of_the_clock() {
    const FUTURE_TIME: u64 = 9_000_000_000_000;
    let cluster = &TestCluster::start(2, 0);
    let tier = cluster.get_tier_directory();
    wait_until("the tier has a backup", || !list_backups(&tier).is_empty());
    cluster.stop().unwrap();
    let backup = list_backups(&tier).pop().unwrap();
    let future_backup = backup.with_file_name(format!("metadata-backup-{FUTURE_TIME}"));
    fs::rename(backup, &future_backup).unwrap();
    cluster.start().unwrap();
    wait_until("the periodic backup is the newest", || list_backups(&tier).last() > Some(&future_backup));
    let periodic_backup = list_backups(&tier).pop().unwrap();
    cluster.run_command("metadata backup backups");
    let last_backup = list_backups(&cluster.get_directory().join("backups")).remove(0);
    assert!(last_backup.file_name() > periodic_backup.file_name());
}

#[test]
fn a_backup_follows_those_in_its_destination_that_the_cluster_does_not_know() {
    const FUTURE_TIME: u64 = 9_000_000_000_000;
    let cluster = &TestCluster::start(2, 0);
    let directory = cluster.get_directory().join("backups");
    cluster.run_command("metadata backup backups");
    let future_backup = directory.join(format!("metadata-backup-{FUTURE_TIME}"));
    fs::rename(list_backups(&directory).remove(0), &future_backup).unwrap();
    set_manifest_field(&future_backup, "backup", FUTURE_TIME.into());
    cluster.run_command("metadata backup backups");
    assert!(list_backups(&directory).last() > Some(&future_backup));
}

#[test]
fn a_file_stays_empty_after_its_restripe_and_a_changed_one_loses_its_set_id_bits() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    for name in ["archived", "plain"] {
        model.create_file(cluster, name, "-c 1", KIB);
    }
    cluster.run_command("archive mnt/0/archived");
    fs::set_permissions(cluster.get_path(0, "plain"), fs::Permissions::from_mode(0o6755)).unwrap();
    cluster.run_command("metadata backup backups");
    for name in ["archived", "plain"] {
        model.set_length(cluster, name, 0);
    }
    cluster.run_command("migrate -c 2 mnt/0");
    wait_until("the old objects are deleted", || {
        let count_objects = |name| cluster.list_object_servers(name).len();
        let data = &cluster.query_json("status")["data"];
        data["object_count"] == count_objects("archived") + count_objects("plain")
            && data["retired_replica_count"] == 0
    });
    model.verify_files(cluster, &cluster.restore_metadata("backups", 0..2, 0));
    assert_eq!(fs::metadata(cluster.get_path(0, "plain")).unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn a_restore_from_a_mirror_of_the_tier_lists_the_tier_itself() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.run_command("metadata backup tier");
    copy_tree(&cluster.get_tier_directory(), &cluster.get_directory().join("mirror"));
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    model.verify_files(cluster, &cluster.restore_metadata("mirror", 0..2, 0));
}

#[test]
fn a_tier_that_was_configured_after_the_backup_must_be_named() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.run_command("metadata backup backups");
    fs::create_dir(cluster.get_directory().join("moved")).unwrap();
    cluster.run_command("tier configure moved");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    cluster.prepare_restore(0..2);
    assert_contains(&cluster.run_failing_command("metadata restore backups"), "name it with --tier");
    model.verify_files(cluster, &cluster.restore_metadata("backups --tier moved", 0..2, 0));
}

#[test]
fn a_restore_without_a_moved_tier_does_not_make_its_repetition_list_the_former_location() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.run_command("metadata backup backups");
    fs::create_dir(cluster.get_directory().join("moved")).unwrap();
    cluster.run_command("tier configure moved");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    cluster.restore_metadata("backups --lost-tier", 0..2, 3);
    assert_contains(&cluster.run_command("status"), "/(lost)");
    cluster.prepare_restore(0..2);
    assert_contains(&cluster.run_failing_command("metadata restore backups"), "name it with --tier");
    model.verify_files(cluster, &cluster.restore_metadata("backups --tier moved", 0..2, 0));
}

#[test]
fn a_restored_cluster_gets_the_named_bucket_and_keeps_the_key_path_of_its_servers() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    let servers = [(); 2].map(|()| stripefs_local::s3_server::S3Server::start());
    servers[0].set_session_token("token");
    servers[0].write_temporary_keys("token");
    cluster.run_command(&format!("tier configure {}", servers[0].format_arguments()));
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    cluster.run_command("metadata backup backups");
    let format_flags = |index: usize| servers[index].format_arguments().replace(" --", " --tier-");

    let own_key_path = cluster.get_directory().join("operator-keys.toml");
    let flags = format_flags(0);
    let (flags, key_path) = flags.split_once("--tier-keys ").unwrap();
    fs::copy(key_path, &own_key_path).unwrap();
    let report = cluster.restore_metadata(
        &format!("backups --tier {flags} --tier-keys {}", own_key_path.display()),
        0..2,
        0,
    );
    fs::remove_file(own_key_path).unwrap();
    cluster.run_command("cluster stop storage-0 storage-1");
    cluster.run_command("cluster start storage-0 storage-1");
    model.verify_files(cluster, &report);

    cluster.release_files("mnt/0/file");
    cluster.run_command("metadata backup backups");
    copy_tree(&servers[0].get_bucket_directory(), &servers[1].get_bucket_directory());
    let report = cluster.restore_metadata(&format!("backups --tier {}", format_flags(1)), 0..2, 0);
    let get_location = || cluster.query_json("status")["tier"]["location"].as_str().unwrap().to_owned();
    assert_contains(&format_flags(0), get_location().rsplit(' ').next().unwrap());
    model.verify_files(cluster, &report);

    cluster.release_files("mnt/0/file");
    cluster.run_command("metadata backup backups");
    cluster.prepare_restore([]);
    let [old_prefix, new_prefix] =
        servers.each_ref().map(|server| server.get_bucket_directory().join("some"));
    fs::remove_dir_all(&new_prefix).unwrap();
    fs::rename(old_prefix, new_prefix).unwrap();
    let report = cluster.restore_metadata(&format!("backups --tier {}", format_flags(1)), 0..2, 0);
    assert_contains(&format_flags(1), get_location().rsplit(' ').next().unwrap());
    model.verify_files(cluster, &report);
}

#[test]
fn a_released_copy_that_has_lost_its_manifest_is_no_unfinished_upload() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.run_command("metadata backup backups");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    fs::remove_file(get_update_directory(cluster, "file").with_file_name("manifest")).unwrap();
    let report = cluster.restore_metadata("backups", 0..2, 3);
    assert_eq!(model.find_entry(&report, "file")["state"], "damaged");
}

#[test]
fn a_replaced_copy_that_a_mirror_has_kept_is_not_taken_for_the_newest() {
    restore_from_mirror_with_replaced_copy(|cluster| drop(cluster.run_command("tier configure mirror")));
}

#[test]
fn a_replaced_copy_is_doubted_in_a_mirror_that_no_disk_has_recorded() {
    restore_from_mirror_with_replaced_copy(|_| ());
}

fn restore_from_mirror_with_replaced_copy(move_tier: impl FnOnce(&TestCluster)) {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    let (tier, mirror) = (cluster.get_tier_directory(), cluster.get_directory().join("mirror"));
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.release_files("mnt/0/file");
    cluster.run_command("metadata backup backups");
    let replaced_copy = get_update_directory(cluster, "file").parent().unwrap().to_owned();
    let saved_copy = cluster.get_directory().join("saved-copy");
    copy_tree(&replaced_copy, &saved_copy);
    model.write_range(cluster, "file", 1, MIB);
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    let manifest = get_update_directory(cluster, "file").with_file_name("manifest");
    copy_tree(&tier, &mirror);
    move_tier(cluster);
    cluster.stop().unwrap();
    // The leader was lost before its search for orphans had found that copy.
    let get_mirrored_path = |path: &Path| mirror.join(path.strip_prefix(&tier).unwrap());
    copy_tree(&saved_copy, &get_mirrored_path(&replaced_copy));
    fs::write(get_mirrored_path(&manifest), "corrupt").unwrap();
    let report = cluster.restore_metadata("backups --tier mirror", 0..2, 3);
    assert_eq!(model.find_entry(&report, "file")["state"], "outdated");
}

#[test]
fn a_mirror_that_is_older_than_the_backup_proves_no_file_unchanged_or_deleted() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "rewritten", "-c 1", MIB);
    cluster.release_files("mnt/0/rewritten");
    copy_tree(&cluster.get_tier_directory(), &cluster.get_directory().join("mirror"));
    model.create_file(cluster, "later", "-c 1", MIB);
    cluster.release_files("mnt/0/later");
    cluster.run_command("metadata backup backups");
    model.write_range(cluster, "rewritten", 1, MIB);
    cluster.release_files("mnt/0/rewritten");
    cluster.wait_for_deletions();
    let report = cluster.restore_metadata("backups --tier mirror", 0..2, 3);
    assert_eq!(model.find_entry(&report, "rewritten")["state"], "outdated");
    assert_ne!(model.find_entry(&report, "later")["state"], "deleted");
}

#[test]
#[should_panic(expected = "deleted file")]
fn a_mirror_that_lacks_only_copies_newer_than_the_backup_proves_no_file_deleted() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "first", "-c 1", MIB);
    cluster.release_files("mnt/0/first");
    model.create_file(cluster, "second", "-c 1", MIB);
    cluster.run_command("metadata backup backups");
    copy_tree(&cluster.get_tier_directory(), &cluster.get_directory().join("mirror"));
    cluster.release_files("mnt/0/second");
    cluster.wait_for_deletions();
    cluster.prepare_restore(0..2);
    let output = cluster.build_command("metadata restore backups --tier mirror").output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(!report.contains("deleted file"), "{report}");
}

#[test]
fn a_symbolic_link_to_the_tier_is_no_mirror() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    for name in ["file", "deleted"] {
        model.create_file(cluster, name, "-c 1", MIB);
        cluster.release_files(&format!("mnt/0/{name}"));
    }
    cluster.run_command("metadata backup backups");
    let copy_directory = get_update_directory(cluster, "deleted").parent().unwrap().to_owned();
    cluster.delete_file_and_wait("deleted");
    model.0.remove("deleted");
    wait_until("the copy is deleted", || !copy_directory.exists());
    std::os::unix::fs::symlink(cluster.get_tier_directory(), cluster.get_directory().join("link")).unwrap();
    model.verify_files(cluster, &cluster.restore_metadata("backups --tier link", 0..2, 0));
}

#[test]
fn a_repeated_restore_returns_from_a_mirror_to_the_tier() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    let [tier, mirror] = [S3Server::start(), S3Server::start()];
    cluster.run_command(&format!("tier configure {}", tier.format_arguments()));
    copy_tree(&tier.get_bucket_directory(), &mirror.get_bucket_directory());
    fs::rename(mirror.get_bucket_directory().join("some"), mirror.get_bucket_directory().join("old"))
        .unwrap();
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    cluster.run_command("metadata backup backups");
    let [tier_arguments, mirror_arguments] = [&tier, &mirror]
        .map(|server| format!("backups --tier {}", server.format_arguments().replace(" --", " --tier-")));
    cluster.restore_metadata(&mirror_arguments.replace("/some/", "/old/"), 0..2, 3);
    (0..2).for_each(|server| wait_for_labels(cluster, server, 2));
    model.verify_files(cluster, &cluster.restore_metadata(&tier_arguments, 0..2, 0));
}

#[test]
fn the_former_location_of_the_tier_is_refused() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.run_command("metadata backup backups");
    copy_tree(&cluster.get_tier_directory(), &cluster.get_directory().join("mirror"));
    cluster.run_command("tier configure mirror");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    (0..2).for_each(|server| wait_for_labels(cluster, server, 2));
    let command = format!("metadata restore backups --tier {}/", cluster.get_tier_directory().display());
    for _ in 0..2 {
        cluster.prepare_restore(0..2);
        assert_contains(&cluster.run_failing_command(&command), "name its new location");
        model.verify_files(cluster, &cluster.restore_metadata("backups --tier mirror", 0..2, 0));
    }
}

#[test]
fn a_listing_that_omits_a_copy_deletes_no_file() {
    restore_with_empty_listing(false);
}

#[test]
fn a_listing_that_omits_a_copy_newer_than_the_backup_deletes_no_file() {
    restore_with_empty_listing(true);
}

fn restore_with_empty_listing(is_copy_newer: bool) {
    use stripefs_local::s3_server::{S3Faults, S3Server};

    let (cluster, mut model, server) = (&TestCluster::start(2, 1), Model::default(), S3Server::start());
    cluster.run_command(&format!("tier configure {}", server.format_arguments()));
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.run_command("metadata backup backups");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    if !is_copy_newer {
        cluster.run_command("metadata backup backups");
    }
    cluster.prepare_restore(0..2);
    let arguments = format!("backups --tier {}", server.format_arguments().replace(" --", " --tier-"));
    server.set_faults(S3Faults { has_empty_listings: true, ..S3Faults::default() });
    assert_contains(&cluster.run_failing_command(&format!("metadata restore {arguments}")), "omits copy");
    server.set_faults(S3Faults::default());
    model.verify_files(cluster, &cluster.restore_metadata(&arguments, 0..2, 0));
}

#[test]
fn a_named_tier_is_used_although_no_backup_or_disk_records_it() {
    let cluster = &TestCluster::create(&ClusterOptions { server_count: 2, ..ClusterOptions::default() });
    cluster.change_configurations(|configuration| configuration.metadata.default_tier = None);
    cluster.start().unwrap();
    let mut model = Model::default();
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.run_command("metadata backup backups");
    cluster.run_command("tier configure nodes/archive");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    wait_until("the tier has a backup", || !list_backups(&cluster.get_tier_directory()).is_empty());
    cluster.stop().unwrap();
    // A corrupt label has no hints, like one before format version 4.
    for server in (0..2).map(NodeName::for_storage) {
        fs::write(cluster.get_data_directory(server).join("0/label"), [1; 8 * KIB]).unwrap();
    }
    cluster.prepare_restore(0..2);
    let refusal = cluster.run_failing_command("metadata restore backups --tier log");
    assert_contains(&refusal, "no metadata backup of this cluster");
    model.verify_files(cluster, &cluster.restore_metadata("backups --tier nodes/archive", 0..2, 0));
}

#[test]
fn a_restore_without_its_tier_keeps_the_released_files_for_its_return() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.release_files("mnt/0/file");
    cluster.run_command("metadata backup backups");
    cluster.prepare_restore(0..2);
    let (tier, absent_tier) = (cluster.get_tier_directory(), cluster.get_directory().join("absent"));
    fs::rename(&tier, &absent_tier).unwrap();
    assert_contains(&cluster.run_failing_command("metadata restore backups"), "--lost-tier");
    let report = cluster.restore_metadata("backups --lost-tier", 0..2, 3);
    assert_eq!(model.find_entry(&report, "file")["state"], "damaged");
    fs::rename(absent_tier, tier).unwrap();
    assert_content(&File::open(model.get_path(cluster, &report, "file")).unwrap(), &model.0["file"].1);
}

#[test]
fn a_file_that_was_released_after_the_backup_is_damaged_without_its_tier() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", KIB);
    model.0.insert("unwritten", (cluster.open_file(0, "unwritten").metadata().unwrap().ino(), Vec::new()));
    cluster.run_command("metadata backup backups");
    model.write_range(cluster, "unwritten", 0, KIB);
    cluster.release_files("mnt/0/file mnt/0/unwritten");
    cluster.wait_for_deletions();
    let report = cluster.restore_metadata("backups --lost-tier", 0..2, 3);
    for name in ["file", "unwritten"] {
        assert_eq!(model.find_entry(&report, name)["state"], "damaged", "{name}");
    }
    let error = fs::read(model.get_path(cluster, &report, "file")).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
    model.verify_files(cluster, &cluster.restore_metadata("backups", 0..2, 0));
}

#[test]
fn a_released_file_whose_copy_was_abandoned_is_damaged() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    let names = ["abandoned", "deleted", "released"];
    names.into_iter().for_each(|name| model.create_file(cluster, name, "-c 1", KIB));
    cluster.run_command("metadata backup earlier");
    cluster.release_files("mnt/0/abandoned");
    fs::create_dir(cluster.get_directory().join("replacement")).unwrap();
    cluster.run_command("tier configure --abandon-copies replacement");
    cluster.run_command("metadata backup later");
    cluster.delete_file_and_wait("deleted");
    cluster.release_files("mnt/0/released");
    cluster.wait_for_deletions();
    // After the earlier backup, the deleted file may have been released to the abandoned location.
    for (source, deleted_state) in [("later", "deleted"), ("earlier", "damaged")] {
        let report = cluster.restore_metadata(&format!("{source} --tier replacement"), 0..2, 3);
        let states = names.map(|name| model.find_entry(&report, name)["state"].as_str());
        assert_eq!(states, [Some("damaged"), Some(deleted_state), None], "{source}");
    }
}

#[test]
fn a_file_is_damaged_if_its_lost_tier_was_replaced() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", KIB);
    cluster.run_command("metadata backup backups");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    cluster.restore_metadata("backups --lost-tier", 0..2, 3);
    fs::create_dir(cluster.get_directory().join("replacement")).unwrap();
    wait_until("the tier is replaced", || {
        cluster
            .build_command("tier configure --abandon-copies replacement")
            .output()
            .unwrap()
            .status
            .success()
    });
    wait_for_labels(cluster, 0, 2);
    let report = cluster.restore_metadata("backups --tier replacement", 0..2, 3);
    assert_eq!(model.find_entry(&report, "file")["state"], "damaged");
}

#[test]
fn a_file_is_damaged_if_its_tier_has_returned_to_an_abandoned_location() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", KIB);
    fs::create_dir(cluster.get_directory().join("replacement")).unwrap();
    cluster.run_command("tier configure --abandon-copies replacement");
    cluster.run_command("metadata backup backups");
    cluster.release_files("mnt/0/file");
    cluster.wait_for_deletions();
    // The marker stays, since a location without it may only be unmounted.
    let archive = cluster.query_json("status")["tier"]["archive"].as_str().unwrap().to_owned();
    fs::remove_dir_all(cluster.get_directory().join(format!("replacement/{archive}/0"))).unwrap();
    cluster.run_command("tier configure nodes/archive");
    wait_for_labels(cluster, 0, 2);
    let report = cluster.restore_metadata("backups --tier nodes/archive", 0..2, 3);
    assert_eq!(model.find_entry(&report, "file")["state"], "damaged");
}

/// A fixture's backup is older than most of its files, which come from the labels and manifests of that release.
fn restore_fixture(release: &str) {
    let cluster = &TestCluster::create(&ClusterOptions { server_count: 3, ..ClusterOptions::default() });
    let directory = cluster.get_directory();
    let fixture = &format!("{}/tests/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    assert!(
        tar.current_dir(directory).args(["-xzf", fixture, "--no-same-owner"]).status().unwrap().success()
    );
    // The fixture has no credential, so its backup needs the ID of this cluster.
    let backup = list_backups(&cluster.get_tier_directory()).pop().unwrap();
    let credential = Configuration::load(directory).unwrap().load_credential().unwrap();
    set_manifest_field(&backup, "cluster_id", credential.get_cluster_id().into());

    let report = cluster.restore_metadata("nodes/archive --tier nodes/archive", 0..3, 0);
    let paths = report.iter().filter_map(|entry| entry["path"].as_str());
    let contents = Vec::from_iter(paths.map(|path| fs::read(cluster.get_path(0, &path[1..])).unwrap()));
    for name in ["striped", "restriped", "sparse", "archived", "released", "coded/released", "coded/filling"]
    {
        for parent in ["checkpointed", "logged"] {
            let expected = fs::read(directory.join(format!("expected/{parent}/{name}"))).unwrap();
            let actual = fs::read(cluster.get_path(0, format!("{parent}/{name}")));
            assert!(
                actual.map_or_else(|_| contents.contains(&expected), |actual| actual == expected),
                "{parent}/{name}"
            );
        }
    }
}

#[test]
fn a_backup_and_copies_of_format_version_1_are_restored() {
    restore_fixture("0.3.0");
}

#[test]
fn a_backup_of_cluster_version_4_is_restored() {
    restore_fixture("0.4.0");
}

#[test]
fn a_backup_of_cluster_version_5_is_restored() {
    restore_fixture("0.5.0");
}
