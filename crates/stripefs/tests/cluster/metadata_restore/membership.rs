//! Servers, disks, replicas and credentials that have changed since the backup.

use super::*;

#[test]
fn servers_that_joined_after_the_backup_are_awaited_and_keep_their_ids() {
    let cluster = &TestCluster::start(2, 1);
    cluster.run_command("metadata backup backups");
    cluster.run_command("server add --count 3");
    cluster.run_command("server drain --wait storage-2");
    cluster.run_command("server remove storage-2");
    wait_for_labels(cluster, 4, 3);
    let list_ids =
        || {
            let status = cluster.query_json("status");
            let servers = list_items(&status["servers"]).filter(|server| server["state"] == "active");
            Vec::from_iter(servers.map(|server| {
                [&server["name"], &server["id"], &server["targets"][0]["id"]].map(Value::clone)
            }))
        };
    let expected = list_ids();
    cluster.prepare_restore([0, 1, 4]);
    let mut restore = cluster.build_command("metadata restore backups --removed storage-2").spawn().unwrap();
    let mut lines = BufReader::new(restore.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("1 of the storage servers that joined after the backup")));
    restore.kill().unwrap();
    restore.wait().unwrap();
    cluster.restore_metadata("backups --removed storage-2", [0, 1, 3, 4], 0);
    assert_eq!(list_ids(), expected);
}

#[test]
fn a_new_owner_survives_the_loss_of_the_primary() {
    let (cluster, mut model) = (&TestCluster::start(3, 1), Model::default());
    cluster.run_command("metadata backup backups");
    model.create_file(cluster, "new", "-c 1 -i 0", KIB);
    // The restripe seals the file, so that no later generation takes the label to the members.
    cluster.run_command("migrate -S 1M mnt/0/new");
    cluster.run_command("wait");
    // Only root can give a file away.
    let owner = Some(rustix::process::geteuid().as_raw()).filter(|uid| *uid != 0).unwrap_or(1234);
    chown(cluster.get_path(0, "new"), Some(owner), None).unwrap();
    wait_for_labels(cluster, 1, 3);
    let report = cluster.restore_metadata("backups --lost storage-0", 1..3, 0);
    assert_eq!(fs::metadata(model.get_path(cluster, &report, "new")).unwrap().uid(), owner);
}

#[test]
fn a_partly_deleted_file_makes_no_disk_look_failed() {
    let cluster = &TestCluster::start(4, 1);
    cluster.create_striped_file("file", "-c 4 -S 256K", MIB);
    // The seal tells every label that all objects exist.
    cluster.run_command("migrate -S 128K mnt/0/file");
    cluster.run_command("metadata backup backups");
    cluster.kill_node(NodeName::for_storage(1)).unwrap();
    cluster.delete_file("file");
    cluster.wait_for_deletions();
    cluster.restore_metadata("backups", 0..4, 3);
    wait_until("all servers are up", || !cluster.list_health_codes().contains(&"SERVER_DOWN".into()));
    assert!(!cluster.list_health_codes().contains(&"TARGET_FAILED".into()));
}

#[test]
fn a_file_that_was_undeleted_since_the_backup_does_not_expire() {
    let cluster = &TestCluster::start(2, 1);
    let path = cluster.get_path(0, "file");
    fs::write(&path, "data").unwrap();
    let inode = std::os::unix::fs::MetadataExt::ino(&fs::metadata(&path).unwrap());
    fs::remove_file(&path).unwrap();
    cluster.wait_until_quiescent();
    cluster.run_command("metadata backup backups");
    cluster.run_command("undelete mnt/0/file");
    cluster.restore_metadata("backups", 0..2, 0);
    let name = format!("lost+found/{}/{inode}.removed", rustix::process::geteuid().as_raw());
    assert_eq!(fs::read_to_string(cluster.get_path(0, name)).unwrap(), "data");
}

#[test]
fn a_credential_stays_revoked() {
    let cluster = &TestCluster::start(2, 1);
    cluster.run_command("credential issue --role administrator --name former former");
    cluster.run_command("metadata backup backups");
    cluster.run_command("credential revoke former");
    let path = cluster.get_node_directory(NodeName::for_storage(0)).join("revoked-names");
    wait_until("a server has recorded the name", || path.exists());
    cluster.restore_metadata("backups", 0..2, 0);
    assert_contains(&cluster.run_failing_command("server list --cluster former"), "revoked");
}

#[test]
fn a_configuration_with_a_retired_replica_is_refused() {
    let cluster = &TestCluster::start(2, 1);
    let configured = Configuration::read(cluster.get_directory()).unwrap().metadata_addresses;
    cluster.run_command("metadata remove meta-2");
    cluster.run_command("metadata backup backups");
    cluster.change_configurations(|configuration| configuration.metadata_addresses = configured.clone());
    cluster.prepare_restore(0..2);
    assert_contains(&cluster.run_failing_command("metadata restore backups"), "--replicas");
    cluster.run_command(&format!("metadata restore backups --replicas {}", configured[..2].join(",")));
    cluster.start().unwrap();
    cluster.run_command("wait");
}

#[test]
fn lost_servers_that_no_longer_share_a_failure_domain_count_as_two() {
    let cluster = &TestCluster::create(&ClusterOptions { server_count: 4, ..ClusterOptions::default() });
    let set_failure_domain = |name: &str| {
        let directory = cluster.get_node_directory(NodeName::for_storage(0));
        let mut configuration = Configuration::read(&directory).unwrap();
        configuration.server.failure_domain = Some(name.into());
        configuration.save(&directory).unwrap();
    };
    set_failure_domain("storage-1");
    cluster.start().unwrap();
    let mut model = Model::default();
    model.create_file(cluster, "file", "-c 1 -o 2,3", KIB);
    cluster.run_command("metadata backup backups");
    cluster.run_command("cluster stop storage-0");
    set_failure_domain("storage-0");
    cluster.run_command("cluster start storage-0");
    cluster.run_command("migrate -o 0,1 mnt/0/file");
    cluster.wait_until_quiescent();
    // The repetition reads the labels that the restored cluster has written.
    for _ in 0..2 {
        wait_for_labels(cluster, 2, 3);
        let report = cluster.restore_metadata("backups --lost storage-[0-1]", 2..4, 3);
        assert_eq!(model.find_entry(&report, "file")["state"], "damaged");
    }
}

#[test]
fn absent_disks_whose_data_was_rebuilt_are_no_loss() {
    let mut options = ClusterOptions { server_count: 2, ..ClusterOptions::default() };
    options.server.target_count = 2;
    let (cluster, mut model) = (&TestCluster::create(&options), Model::default());
    cluster.start().unwrap();
    model.create_file(cluster, "file", "-c 2 -S 256K", MIB);
    for server in (0..2).map(NodeName::for_storage) {
        cluster.run_command(&format!("cluster stop {server}"));
        fs::write(cluster.get_data_directory(server).join("1/stripefs-target"), "corrupt").unwrap();
        cluster.run_command(&format!("cluster start {server}"));
        cluster.run_command("wait");
    }
    cluster.run_command("metadata backup backups");
    cluster.release_files("mnt/0/file");
    wait_for_labels(cluster, 0, 3);
    model.verify_files(cluster, &cluster.restore_metadata("backups --lost storage-[0-1]", 0..2, 0));
}

#[test]
fn a_read_of_a_damaged_file_waits_for_the_server_of_an_intact_stripe() {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file_on_distinct_pairs(cluster, "file", KIB);
    let lost_servers = Vec::from_iter(cluster.list_object_servers("file").remove(1));
    let survivor = (1..4).find(|server| !lost_servers.contains(&(*server as u64))).unwrap();
    cluster.run_command("metadata backup backups");
    cluster.prepare_restore([0, survivor]);
    let command = format!(
        "metadata restore --json backups --lost storage-{},storage-{}",
        lost_servers[0], lost_servers[1]
    );
    let output = cluster.build_command(&command).output().unwrap().stdout;
    let report = Vec::from_iter(output.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()));
    cluster.kill_node(NodeName::for_storage(survivor)).unwrap();
    cluster.run_command("cluster start meta-0 meta-1 meta-2 mount-0");
    let path = model.get_path(cluster, &report, "file");
    let reader = std::thread::spawn(move || File::open(path)?.read_exact_at(&mut [0], 0));
    // The leader answers a layout request sooner. The result must not depend on this duration.
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.run_command(&format!("cluster start storage-{survivor}"));
    reader.join().unwrap().unwrap();
}
