//! A restore that follows one without some servers.

use super::*;

const LOST: &str = "backups --lost storage-[2-3]";

#[test]
fn returned_replicas_replace_the_old_copy_that_an_earlier_restore_has_read() {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file(cluster, "file", "-c 1 -o 2,3", MIB);
    cluster.run_command("archive mnt/0/file");
    let old_content = model.0["file"].1.clone();
    model.write_range(cluster, "file", 1, KIB);
    cluster.run_command("metadata backup backups");
    let report = cluster.restore_metadata(LOST, 0..2, 3);
    assert_content(&File::open(model.get_path(cluster, &report, "file")).unwrap(), &old_content);
    model.verify_files(cluster, &cluster.restore_metadata("backups", 0..4, 0));
}

/// `bypass_servers` makes the cluster continue without servers 2 and 3, and returns the path of `file`.
fn check_bypassed_replicas(bypass_servers: impl Fn(&TestCluster, &Model) -> PathBuf) {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file(cluster, "file", "-c 1 -o 2,3", KIB);
    model.create_file(cluster, "intact", "-c 1 -o 0,1", KIB);
    cluster.run_command("archive mnt/0/file");
    cluster.run_command("metadata backup backups");
    let path = bypass_servers(cluster, &model);
    fs::write(&path, "new content").unwrap();
    cluster.release_files(path.to_str().unwrap());
    wait_until("the file's replicas are deleted", || {
        let data = &cluster.query_json("status")["data"];
        data["object_count"] == 1 && data["retired_replica_count"] == 0
    });
    wait_for_labels(cluster, 0, 3);
    let report = cluster.restore_metadata("backups --lost-tier", 0..4, 3);
    assert_eq!(model.find_entry(&report, "file")["state"], "outdated");
    model.0.remove("file");
    model.verify_files(cluster, &report);
}

#[test]
fn replicas_that_an_earlier_restore_has_lacked_are_outdated_without_the_tier() {
    check_bypassed_replicas(|cluster, model| {
        model.get_path(cluster, &cluster.restore_metadata(LOST, 0..2, 3), "file")
    });
}

#[test]
fn replicas_of_removed_servers_are_outdated_without_the_tier() {
    check_bypassed_replicas(|cluster, _| {
        let servers = [2, 3].map(NodeName::for_storage);
        cluster.kill_nodes(&servers).unwrap();
        cluster.run_command("server remove --force storage-2 storage-3");
        for server in servers {
            // The marker keeps a local cluster from starting the server.
            fs::remove_file(cluster.get_node_directory(server).join("removed")).unwrap();
        }
        cluster.run_command("release mnt/0/file");
        cluster.get_path(0, "file")
    });
}

#[test]
fn a_later_backup_keeps_lost_data_unreadable_and_refuses_the_servers_that_have_it() {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file(cluster, "file", "-c 4 -S 256K", MIB);
    let lost_servers = cluster.list_object_servers("file").remove(0);
    let names = Vec::from_iter(lost_servers.iter().map(|server| format!("storage-{server}"))).join(",");
    let servers = (0..4).filter(|server| !lost_servers.contains(&(*server as u64)));
    cluster.run_command("metadata backup backups");
    let first_backup = list_backups(&cluster.get_directory().join("backups")).remove(0);
    cluster.restore_metadata(&format!("backups --lost {names}"), servers.clone(), 3);
    cluster.run_command("metadata backup backups");

    let report = cluster.restore_metadata("backups", servers, 3);
    let file = File::open(model.get_path(cluster, &report, "file"));
    let error = file.and_then(|file| file.read_at(&mut [0], 0)).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
    cluster.prepare_restore(0..4);
    let refusal = cluster.run_failing_command("metadata restore backups");
    assert_contains(&refusal, &format!("restore {}", first_backup.file_name().unwrap().display()));
}

#[test]
fn the_backup_of_an_abandoned_restore_is_used_only_by_its_own_path() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    cluster.run_command("metadata backup backups");
    cluster.restore_metadata("backups", 0..2, 0);
    model.create_file(cluster, "named", "-c 1", KIB);
    cluster.run_command("metadata backup backups");
    let [first, abandoned] = list_backups(&cluster.get_directory().join("backups")).try_into().unwrap();
    cluster.restore_metadata(first.to_str().unwrap(), 0..2, 0);
    model.create_file(cluster, "new", "-c 1", KIB);
    wait_for_labels(cluster, 0, 1);

    cluster.prepare_restore(0..2);
    let refusal = cluster.run_failing_command("metadata restore backups");
    assert_contains(&refusal, &format!("restore {}", first.file_name().unwrap().display()));
    model.verify_files(cluster, &cluster.restore_metadata(abandoned.to_str().unwrap(), 0..2, 3));
    // The cluster now descends from that backup.
    wait_for_labels(cluster, 0, 1);
    model.verify_files(cluster, &cluster.restore_metadata("backups", 0..2, 0));
}

#[test]
fn a_damaged_file_gets_its_exact_size_when_its_servers_return() {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file_on_distinct_pairs(cluster, "file", KIB);
    let lost_servers = cluster.list_object_servers("file").remove(1);
    let names = Vec::from_iter(lost_servers.iter().map(|server| format!("storage-{server}"))).join(",");
    cluster.run_command("metadata backup backups");
    for _ in 0..2 {
        let servers = (0..4).filter(|server| !lost_servers.contains(&(*server as u64)));
        let report = cluster.restore_metadata(&format!("backups --lost {names}"), servers, 3);
        let file = File::open(model.get_path(cluster, &report, "file")).unwrap();
        assert_eq!(file.metadata().unwrap().len(), MIB as u64 + 1);
        // The first object stores its new label before it serves a read.
        file.read_exact_at(&mut [0], 0).unwrap();
    }
    model.verify_files(cluster, &cluster.restore_metadata("backups", 0..4, 0));
}

#[test]
fn disks_that_an_earlier_restore_has_lacked_stay_lost() {
    let mut options = ClusterOptions { server_count: 2, ..ClusterOptions::default() };
    options.server.target_count = 2;
    let cluster = &TestCluster::create(&options);
    cluster.start().unwrap();
    cluster.run_command("metadata backup backups");
    cluster.stop().unwrap();
    for server in (0..2).map(NodeName::for_storage) {
        fs::write(cluster.get_data_directory(server).join("1/stripefs-target"), "corrupt").unwrap();
    }
    cluster.restore_metadata("backups --lost storage-[0-1]", 0..2, 3);
    wait_for_labels(cluster, 0, 3);
    cluster.restore_metadata("backups --lost storage-[0-1]", 0..2, 3);
}

#[test]
fn a_backup_that_an_earlier_restore_has_skipped_is_refused() {
    let cluster = &TestCluster::start(2, 1);
    for _ in 0..2 {
        cluster.run_command("metadata backup backups");
    }
    let first = list_backups(&cluster.get_directory().join("backups")).remove(0);
    cluster.restore_metadata(first.to_str().unwrap(), 0..2, 0);
    wait_for_labels(cluster, 0, 1);
    cluster.prepare_restore(0..2);
    let refusal = cluster.run_failing_command("metadata restore backups");
    assert_contains(&refusal, &format!("restore {}", first.file_name().unwrap().display()));
}

#[test]
fn the_directories_of_another_restore_are_a_rollback() {
    let cluster = &TestCluster::start(2, 1);
    cluster.run_command("metadata backup backups");
    cluster.prepare_restore(0..2);
    cluster.run_command("metadata restore backups");
    // This cluster has not run, so its random epochs can be above or below those of the next one.
    let directory = cluster.get_data_directory(cluster.list_nodes(NodeKind::Metadata).unwrap()[0]);
    let first_directory = cluster.get_directory().join("first");
    fs::rename(&directory, &first_directory).unwrap();
    fs::create_dir(&directory).unwrap();
    cluster.restore_metadata("backups", 0..2, 0);
    (0..2).for_each(|server| wait_for_labels(cluster, server, 2));

    cluster.prepare_restore(0..2);
    fs::rename(first_directory, directory).unwrap();
    for replica in cluster.list_nodes(NodeKind::Metadata).unwrap() {
        cluster.start_node(replica).unwrap();
    }
    wait_until("the rollback is reported", || {
        let output = cluster.build_command("status").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("METADATA_ROLLED_BACK")
    });
}

#[test]
fn a_repack_after_a_doubtful_restore_keeps_the_shards_that_absent_replicas_refer_to() {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file(cluster, "file", "-c 1 --data-count 2 --parity-count 1", 8 * MIB);
    let peer = cluster.list_object_servers("file").remove(0).pop_first().unwrap() as usize;
    // This server has no shard, so each codeword lacks at most one fragment without it and `peer`.
    cluster.add_servers(1, &Default::default()).unwrap();
    cluster.run_command("metadata backup backups");
    let stale_servers = (0..4).filter(|server| *server != peer);
    cluster.kill_nodes(&Vec::from_iter(stale_servers.clone().map(NodeName::for_storage))).unwrap();
    model.write_range(cluster, "file", 1, KIB);

    let list_shards = |path: &Path| {
        cluster.query_json(&format!("getstripe {}", path.display()))["groups"][0]["shards"].clone()
    };
    let arguments = format!("backups --lost storage-{peer},storage-4");
    let report = cluster.restore_metadata(&arguments, stale_servers, 3);
    let path = model.get_path(cluster, &report, "file");
    wait_until("a repack has dropped the group of four shards", || {
        list_items(&list_shards(&path)).count() == 3
    });
    cluster.wait_until_quiescent();

    let report = cluster.restore_metadata("backups", 0..5, 3);
    assert_content(&File::open(model.get_path(cluster, &report, "file")).unwrap(), &model.0["file"].1);
}

#[test]
fn only_an_explicit_flag_gives_up_what_a_repetition_needs() {
    let (cluster, mut model) = (&TestCluster::start(5, 1), Model::default());
    cluster.run_command("metadata backup backups");
    model.create_file(cluster, "new", "-c 1 --data-count 2 --parity-count 1", 8 * MIB);
    cluster.wait_until_quiescent();
    let lost_servers = cluster.list_object_servers("new").remove(0);
    let names = Vec::from_iter(lost_servers.iter().map(|server| format!("storage-{server}")));
    let servers = Vec::from_iter((0..5).filter(|server| !lost_servers.contains(&(*server as u64))));
    let restore_without_servers = || {
        cluster.restore_metadata(&format!("backups --lost {}", names.join(",")), servers.clone(), 3);
        wait_until("fsck reaches all targets", || {
            cluster.build_command("fsck").output().unwrap().status.success()
        });
    };

    restore_without_servers();
    let report = cluster.run_command("fsck --repair");
    assert!(report.contains("retained: replica") && !report.contains("next:"), "{report}");
    let holder = report.split_once(" on ").unwrap().1.split_once(':').unwrap().0;
    let expected = "a repetition of the metadata restore needs";
    cluster.run_command("setstripe -c -1 -S 64K mnt/0/other");
    fs::write(cluster.get_path(0, "other"), vec![1; MIB]).unwrap();
    cluster.wait_until_quiescent();
    cluster.run_command(&format!("cluster stop {holder}"));
    wait_until("the server is down", || cluster.list_health_codes().iter().any(|code| code == "SERVER_DOWN"));
    assert_contains(&cluster.run_failing_command(&format!("server remove {holder}")), expected);
    cluster.run_command(&format!("cluster start {holder}"));
    fs::remove_file(cluster.get_path(0, "other")).unwrap();
    cluster.run_command("trash empty mnt/0");
    cluster.wait_until_quiescent();
    assert_contains(&cluster.run_command(&format!("server drain --wait {holder}")), expected);
    for command in [
        format!("remove {holder}"),
        format!("safe-to-destroy {holder}"),
        format!("safe-to-destroy {}", names[0]),
    ] {
        let output = cluster.build_command(&format!("server {command}")).output().unwrap();
        assert!(!output.status.success(), "{command}");
        assert_contains(&String::from_utf8_lossy(&[output.stdout, output.stderr].concat()), expected);
    }
    cluster.wait_until_quiescent();
    model.verify_files(cluster, &cluster.restore_metadata("backups", 0..5, 0));

    restore_without_servers();
    cluster.build_command("fsck --repair --discard-retained").output().unwrap();
    cluster.wait_until_quiescent();
    assert_contains(&cluster.run_command("fsck"), "0 stored replicas");
    cluster.run_command(&format!("server safe-to-destroy {}", names[0]));
}
