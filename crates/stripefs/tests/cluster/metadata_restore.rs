//! A cluster continues from a backup after all metadata disks were lost, and starts at new metadata addresses.

mod archived_files;
mod imports;
mod membership;
mod policies;
mod repetition;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt, chown};
use std::path::{Path, PathBuf};

use serde_json::Value;
use stripefs_local::{ClusterOptions, NodeKind, NodeName};
use stripefs_node::configuration::Configuration;

use crate::fixture::{CommandRunner, TestCluster, assert_contains, list_all_nodes, wait_until};
use crate::workload::{KIB, MIB, assert_content, generate_data, list_items};
use stripefs_local::s3_server::{S3Faults, S3Server, SECRET_ACCESS_KEY};

const CODED: &str = "-c 2 --data-count 2 --parity-count 1";

const ACL_NAME: &str = "system.posix_acl_access";
/// `user::rw-,user:7:r--,group::---,mask::r--,other::---`
const ACL: &[u8] = b"\x02\0\0\0\x01\0\x06\0\xff\xff\xff\xff\x02\0\x04\0\x07\0\0\0\x04\0\0\0\xff\xff\xff\xff\
    \x10\0\x04\0\xff\xff\xff\xff\x20\0\0\0\xff\xff\xff\xff";

/// The inode number and the content of each file, by its name.
#[derive(Default)]
struct Model(BTreeMap<&'static str, (u64, Vec<u8>)>);

impl Model {
    fn create_file(&mut self, cluster: &TestCluster, name: &'static str, flags: &str, length: usize) {
        // Each length gives another content.
        let data = cluster.create_striped_file(name, flags, length + self.0.len());
        self.0.insert(name, (fs::metadata(cluster.get_path(0, name)).unwrap().ino(), data));
    }

    /// Three objects use every pair of servers 1 to 3, so the loss of two of them takes exactly one object.
    fn create_file_on_distinct_pairs(&mut self, cluster: &TestCluster, name: &'static str, length: usize) {
        // Placement does not guarantee that.
        wait_until("each object has its own pair of servers", || {
            self.create_file(cluster, name, "-c 3 -S 1M -o 1-3", length);
            let pairs = cluster.list_object_servers(name);
            let has_all_pairs = [[1, 2], [1, 3], [2, 3]].into_iter().all(|pair| pairs.contains(&pair.into()));
            if !has_all_pairs {
                self.0.remove(name);
                cluster.delete_file_and_wait(name);
            }
            has_all_pairs
        });
    }

    fn write_range(&mut self, cluster: &TestCluster, name: &str, offset: usize, length: usize) {
        let (data, (_, content)) = (generate_data(offset as u64, length), self.0.get_mut(name).unwrap());
        cluster.open_file(0, name).write_all_at(&data, offset as u64).unwrap();
        content.resize(content.len().max(offset + length), 0);
        content[offset..offset + length].copy_from_slice(&data);
    }

    fn set_length(&mut self, cluster: &TestCluster, name: &str, length: usize) {
        cluster.open_file(0, name).set_len(length as u64).unwrap();
        self.0.get_mut(name).unwrap().1.resize(length, 0);
    }

    /// Returns the entry of `report` for the file `name`, which is null if the file has kept its name.
    fn find_entry<'a>(&self, report: &'a [Value], name: &str) -> &'a Value {
        report.iter().find(|entry| entry["file"] == self.0[name].0).unwrap_or(&Value::Null)
    }

    fn get_path(&self, cluster: &TestCluster, report: &[Value], name: &str) -> PathBuf {
        cluster.get_path(0, self.find_entry(report, name)["path"].as_str().map_or(name, |path| &path[1..]))
    }

    /// Exactly the files whose name starts with `new` must be in `lost+found`.
    fn verify_files(&self, cluster: &TestCluster, report: &[Value]) {
        for (name, (_, expected)) in &self.0 {
            eprintln!("verifying {name}");
            assert_eq!(
                self.find_entry(report, name)["state"].as_str(),
                name.starts_with("new").then_some("new")
            );
            assert_content(&File::open(self.get_path(cluster, report, name)).unwrap(), expected);
        }
    }
}

impl TestCluster {
    fn release_files(&self, paths: &str) {
        self.run_command(&format!("archive {paths}"));
        self.run_command(&format!("release {paths}"));
    }

    fn destroy_metadata(&self) {
        let replicas = self.list_nodes(NodeKind::Metadata).unwrap();
        self.kill_nodes(&replicas).unwrap();
        for directory in replicas.into_iter().map(|replica| self.get_data_directory(replica)) {
            fs::remove_dir_all(&directory).unwrap();
            fs::create_dir(directory).unwrap();
        }
    }

    /// Kills all nodes, and starts `servers` for a restore.
    fn prepare_restore(&self, servers: impl IntoIterator<Item = usize>) {
        self.kill_nodes(&list_all_nodes(self)).unwrap();
        self.destroy_metadata();
        servers.into_iter().for_each(|server| self.start_node(NodeName::for_storage(server)).unwrap());
    }

    /// Waits until only the servers that are down store replicas.
    fn wait_for_deletions(&self) {
        wait_until("the running servers have no replica", || {
            let status = self.query_json("status");
            let servers = list_items(&status["servers"]).filter(|server| server["is_up"] == true);
            let mut targets = servers.flat_map(|server| list_items(&server["targets"]));
            status["data"]["object_count"] == 0 && targets.all(|target| target["stored_bytes"] == 0)
        });
    }

    /// Kills all nodes, restores with `servers`, and starts the cluster. Returns the report.
    fn restore_metadata(
        &self,
        arguments: &str,
        servers: impl IntoIterator<Item = usize>,
        expected_status: i32,
    ) -> Vec<Value> {
        self.prepare_restore(servers);
        let output = self.build_command(&format!("metadata restore --json {arguments}")).output().unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        eprintln!("{}{report}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(output.status.code(), Some(expected_status));
        self.run_command("cluster start meta-0 meta-1 meta-2 mount-0");
        report.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn change_configurations(&self, change: impl Fn(&mut Configuration)) {
        let nodes = list_all_nodes(self).into_iter().map(|node| self.get_node_directory(node));
        for directory in nodes.chain([self.get_directory().to_owned()]) {
            let mut configuration = Configuration::read(&directory).unwrap();
            change(&mut configuration);
            configuration.save(&directory).unwrap();
        }
    }

    fn delete_file_and_wait(&self, name: &str) {
        let file_count = self.query_json("status")["data"]["file_count"].as_u64();
        self.delete_file(name);
        wait_until("the file and all retired replicas are deleted", || {
            let data = &self.query_json("status")["data"];
            data["file_count"].as_u64() < file_count && data["retired_replica_count"] == 0
        });
    }
}

/// Waits until the label of `server`'s disk has been written `count` more times, each after a heartbeat.
fn wait_for_labels(cluster: &TestCluster, server: usize, count: usize) {
    let path = cluster.get_data_directory(NodeName::for_storage(server)).join("0/label");
    for index in 0..count {
        let label = fs::read(&path).unwrap();
        fs::create_dir(cluster.get_path(0, format!("change-{server}-{index}"))).unwrap();
        wait_until("the disk's label is written", || fs::read(&path).unwrap() != label);
    }
}

/// Returns the complete backups below `directory`, the oldest first.
fn list_backups(directory: &Path) -> Vec<PathBuf> {
    if directory.join("backup-manifest").exists() {
        return vec![directory.to_owned()];
    }
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut backups: Vec<_> = entries.flat_map(|entry| list_backups(&entry.path())).collect();
    backups.sort();
    backups
}

#[test]
fn every_byte_survives_writes_a_drain_restripes_and_releases_after_the_backup() {
    let (cluster, mut model) = (&TestCluster::start(5, 1), Model::default());
    for name in
        ["idle", "overwritten", "restriped", "filling", "released", "archived", "restoring", "deleted"]
    {
        model.create_file(cluster, name, "-c 3 -S 256K -N 2", 2 * MIB);
    }
    model.create_file(cluster, "unmoved", "-o 3,4", KIB);
    model.create_file(cluster, "sparse", "-c 2", 0);
    for name in ["coded", "coded-filling", "coded-released"] {
        model.create_file(cluster, name, CODED, 9 * MIB);
    }
    cluster.release_files("mnt/0/archived mnt/0/restoring");
    rustix::fs::setxattr(cluster.get_path(0, "coded"), ACL_NAME, ACL, rustix::fs::XattrFlags::empty())
        .unwrap();
    cluster.run_command("quota set --bytes 1G mnt/0");
    fs::hard_link(cluster.get_path(0, "deleted"), cluster.get_path(0, "link")).unwrap();
    assert_contains(&cluster.run_command("metadata backup backups"), "wrote and verified");

    fs::remove_file(cluster.get_path(0, "link")).unwrap();
    model.write_range(cluster, "overwritten", MIB + 5, 2 * MIB);
    model.write_range(cluster, "coded", 5 * MIB, 6 * MIB);
    model.write_range(cluster, "released", 77, 3 * MIB);
    model.set_length(cluster, "idle", MIB + 1);
    model.set_length(cluster, "sparse", 20 * MIB);
    model.create_file(cluster, "new", "-c 2", 5 * MIB);
    model.create_file(cluster, "new-coded", CODED, 9 * MIB);
    model.create_file(cluster, "new-released", "-c 1", MIB);
    // Only the file's record has a size that was set before the first write.
    let file = cluster.open_file(0, "new-sparse");
    model.0.insert("new-sparse", (file.metadata().unwrap().ino(), Vec::new()));
    drop(file);
    model.set_length(cluster, "new-sparse", 6 * MIB);
    model.write_range(cluster, "new-sparse", 3, KIB);
    cluster.run_command("server add");
    cluster.run_command("server drain --wait 0,1");
    cluster.run_command("server remove 0");
    cluster.run_command("migrate -c 2 -S 1M -o 4,5 mnt/0/restriped");
    let user = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
    let owner = if user.0 == 0 { (1234, 5678) } else { user };
    for name in ["new", "new-released"] {
        chown(cluster.get_path(0, name), Some(owner.0), Some(owner.1)).unwrap();
    }
    cluster.release_files("mnt/0/released mnt/0/coded-released mnt/0/new-released");
    let last_inode = cluster.open_file(0, "empty").metadata().unwrap().ino();
    cluster.delete_file_and_wait("deleted");
    // These are still running when the metadata is lost.
    cluster.run_command("migrate --detach -c 1 -S 1M -W 1K mnt/0/filling mnt/0/coded-filling");
    cluster.run_command("migrate --detach -W 1K mnt/0/overwritten");
    cluster.run_command("restore --detach -W 1K mnt/0/restoring");
    wait_until("the fills run", || {
        cluster.run_command("migration list --json").matches("\"filling\"").count() == 3
    });
    for name in ["filling", "coded-filling", "restoring", "overwritten", "new-coded"] {
        model.write_range(cluster, name, MIB + 9, 300 * KIB);
    }

    let report = cluster.restore_metadata("backups --removed storage-0", 1..6, 0);
    assert_eq!(model.find_entry(&report, "deleted")["state"], "deleted");
    assert!(!cluster.get_path(0, "deleted").exists() && !cluster.get_path(0, "link").exists());
    model.0.remove("deleted");
    assert_eq!(report.last().unwrap()["summary"]["new_count"], 4);
    model.verify_files(cluster, &report);
    for name in ["new", "new-released"] {
        let path = model.get_path(cluster, &report, name);
        let [file, directory] = [&path, path.parent().unwrap()].map(|path| fs::metadata(path).unwrap());
        assert_eq!(
            ((file.uid(), file.gid()), directory.uid(), directory.mode() & 0o777),
            (owner, owner.0, 0o700)
        );
    }

    let mut acl = [0; ACL.len()];
    rustix::fs::getxattr(cluster.get_path(0, "coded"), ACL_NAME, &mut acl).unwrap();
    assert_eq!(acl, ACL);
    wait_until("the quota counts every file and byte", || {
        let get_bytes =
            |name: &&str| 512 * fs::metadata(model.get_path(cluster, &report, name)).unwrap().blocks();
        let (quota, file_count) =
            (&cluster.query_json("quota show mnt/0")["quotas"][0], model.0.len() as u64);
        let directory_count = 1 + fs::read_dir(cluster.get_path(0, "lost+found")).unwrap().count() as u64;
        quota["file_count"] == file_count + directory_count
            && quota["used_bytes"].as_u64().unwrap().abs_diff(model.0.keys().map(get_bytes).sum())
                < 512 * file_count
    });

    model.create_file(cluster, "later", CODED, 9 * MIB);
    assert!(model.0["later"].0 > last_inode);
    model.write_range(cluster, "coded", 6 * MIB + 1, MIB);
    cluster.release_files("mnt/0/later");
    cluster.run_command("wait");
    // A restore keeps the objects that a release had not freed yet.
    let findings = cluster.build_command("fsck --json --repair --discard-retained").output().unwrap().stdout;
    for line in findings.lines().map(Result::unwrap) {
        assert!(line.contains("\"orphaned\"") || line.contains("summary"), "{line}");
    }
    wait_until("fsck finds nothing", || cluster.build_command("fsck").output().unwrap().status.success());
    cluster.kill_node(NodeName::for_metadata(0)).unwrap();
    cluster.kill_node(NodeName::for_storage(4)).unwrap();
    cluster.run_command("cluster stop mount-0");
    cluster.run_command("cluster start mount-0");
    model.verify_files(cluster, &report);

    // The same backup serves again, although the restored cluster has changed the targets.
    let (_, later) = model.0.remove_entry("later").unwrap();
    model.0.insert("new-later", later);
    model.verify_files(cluster, &cluster.restore_metadata("backups --removed storage-0", 1..6, 0));
}

#[test]
fn data_on_lost_servers_is_reported_and_is_recovered_when_one_returns() {
    let (cluster, mut model) = (&TestCluster::start(5, 1), Model::default());
    model.create_file(cluster, "moved", "-o 0,1", MIB);
    model.create_file(cluster, "intact", "-o 0,1", MIB);
    cluster.run_command("metadata backup tier");
    cluster.run_command("migrate -o 3,4 mnt/0/moved");
    model.write_range(cluster, "moved", 1, KIB);
    model.create_file(cluster, "new-coded", "-c 4 -S 1M -o 1-4 --data-count 2 --parity-count 1", 12 * MIB);
    cluster.create_striped_file("deleted", "-c 1", 1);
    cluster.delete_file_and_wait("deleted");
    let backup = list_backups(&cluster.get_tier_directory()).pop().unwrap().display().to_string();

    let report = cluster.restore_metadata("nodes/archive --lost storage-[3-4]", 0..3, 3);
    for name in ["moved", "new-coded"] {
        assert_eq!(model.find_entry(&report, name)["state"], "damaged", "{name}");
    }
    assert_eq!(model.find_entry(&report, "moved")["old_path"], "/moved");
    assert_eq!(
        fs::read(model.get_path(cluster, &report, "moved")).unwrap_err().raw_os_error(),
        Some(libc::EIO)
    );
    assert_content(&cluster.open_file(0, "intact"), &model.0["intact"].1);
    let returned = NodeName::for_storage(3);
    let start = cluster.start_node(returned).and_then(|()| cluster.wait_until_ready(returned));
    assert_contains(
        &start.unwrap_err().to_string(),
        "was removed; the metadata restore has lacked it, so keep its disks",
    );

    model.verify_files(cluster, &cluster.restore_metadata(&format!("{backup} --lost storage-4"), 0..4, 0));
}

#[test]
fn the_leader_keeps_a_bounded_number_of_backups_without_keys_in_an_s3_tier() {
    let cluster = &TestCluster::create(&ClusterOptions { server_count: 2, ..ClusterOptions::default() });
    cluster.change_configurations(|configuration| {
        configuration.metadata.backup_interval_seconds = Some(1);
        configuration.metadata.backup_count = 2.try_into().ok();
    });
    cluster.start().unwrap();
    let (server, mut model) = (S3Server::start(), Model::default());
    model.create_file(cluster, "released", "-c 1", MIB);
    cluster.run_command(&format!("tier configure {}", server.format_arguments()));
    cluster.release_files("mnt/0/released");
    let mut seen = std::collections::BTreeSet::new();
    wait_until("four backups were written and two are left", || {
        let backups = list_backups(&server.get_bucket_directory());
        seen.extend(backups.iter().cloned());
        seen.len() >= 4 && backups.len() == 2
    });
    server.set_faults(S3Faults { error_interval: 1, ..S3Faults::default() });
    wait_until("the failure is reported", || {
        cluster.list_health_codes().contains(&"METADATA_BACKUP_FAILED".into())
    });
    server.set_faults(S3Faults::default());
    cluster.run_command("metadata backup backups");
    let rows = fs::read(list_backups(&cluster.get_directory().join("backups"))[0].join("part-0")).unwrap();
    assert!(
        String::from_utf8_lossy(&rows).contains("released")
            && !String::from_utf8_lossy(&rows).contains(SECRET_ACCESS_KEY)
    );
    cluster.destroy_metadata();
    assert_contains(&cluster.run_failing_command("metadata restore backups"), "--tier-keys");
    model.verify_files(cluster, &cluster.restore_metadata(&server.format_arguments(), 0..2, 0));
}

#[test]
fn a_restore_gives_the_tier_the_fixed_or_temporary_keys_beside_its_location() {
    for are_temporary in [false, true] {
        let (cluster, server, mut model) = (&TestCluster::start(2, 1), S3Server::start(), Model::default());
        model.create_file(cluster, "released", "-c 1", MIB);
        cluster.run_command(&format!("tier configure {}", server.format_arguments()));
        cluster.release_files("mnt/0/released");
        cluster.run_command("metadata backup backups");
        cluster.destroy_metadata();
        if are_temporary {
            server.set_session_token("session-token");
            server.write_temporary_keys("session-token");
        }
        let arguments = format!("backups --tier {}", server.format_arguments().replace(" --", " --tier-"));
        model.verify_files(cluster, &cluster.restore_metadata(&arguments, 0..2, 0));
    }
}

#[test]
fn a_restore_refuses_bad_input_and_changes_nothing() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    let assert_refusal =
        |arguments: &str, reason| assert_contains(&cluster.run_failing_command(arguments), reason);
    assert_refusal("metadata backup stripefs.toml", "cannot create");
    assert_refusal("metadata backup backups --cluster nodes/mount-0", "administrator's credential");
    cluster.run_command("metadata backup backups");
    assert_refusal("metadata restore backups", "a metadata replica is running");
    cluster.run_command("cluster stop mount-0 meta-0 meta-1 meta-2");
    assert_refusal("metadata restore backups", "already holds a metadata replica");
    cluster.destroy_metadata();
    assert_refusal("metadata restore backups --directory log", "it is not empty");
    assert_refusal("metadata restore backups --cluster nodes/meta-1", "not the first of metadata_addresses");
    assert_refusal("metadata restore log", "no complete metadata backup");

    let [backup] = list_backups(&cluster.get_directory().join("backups")).try_into().unwrap();
    for (name, reason) in
        [("part-0", "part-0 is missing"), ("backup-manifest", "no complete metadata backup")]
    {
        let (path, content) = (backup.join(name), fs::read(backup.join(name)).unwrap());
        fs::write(&path, &content[..content.len() - 2]).unwrap();
        assert_contains(
            &cluster.run_failing_command("metadata restore backups"),
            &format!("{name} is corrupt"),
        );
        fs::remove_file(&path).unwrap();
        assert_refusal("metadata restore backups", reason);
        fs::write(path, content).unwrap();
    }
    let addresses = Configuration::read(cluster.get_directory()).unwrap().metadata_addresses;
    cluster.run_command(&format!("cluster create other --metadata {}", addresses.join(",")));
    cluster.run_command("credential issue --cluster other --role server --name m0 other/m0");
    let settings = format!("--cluster other/m0 --address {} --directory nodes/meta-0/data", addresses[0]);
    assert_refusal(&format!("metadata restore backups {settings}"), "belongs to cluster");

    // Clients could still write to a server that has kept running.
    let mut restore = cluster.build_command("metadata restore backups").spawn().unwrap();
    let mut lines = BufReader::new(restore.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("still serve the earlier cluster")));
    cluster.run_command("cluster kill storage-0 storage-1");
    cluster.run_command("cluster start storage-0");
    assert!(lines.any(|line| line.contains(r#"["storage-1"] have not reported"#)));
    restore.kill().unwrap();
    restore.wait().unwrap();
    cluster.run_command("cluster start storage-1");
    assert_contains(&cluster.run_command("metadata restore backups"), "1 regular files");
    cluster.start().unwrap();
    model.verify_files(cluster, &[]);
}

#[test]
fn the_cluster_starts_after_all_metadata_addresses_have_changed() {
    let (cluster, mut model) = (&TestCluster::start(2, 1), Model::default());
    model.create_file(cluster, "file", "-c 1", MIB);
    cluster.stop().unwrap();
    // No cluster picks 127.255.0.0/16 by itself.
    let change_address =
        |address: &mut String| *address = format!("127.255.{}", address.splitn(3, '.').last().unwrap());
    cluster.change_configurations(|configuration| {
        configuration
            .metadata_addresses
            .iter_mut()
            .chain(&mut configuration.metadata.address)
            .for_each(change_address);
    });
    cluster.start().unwrap();
    cluster.run_command("wait");
    model.verify_files(cluster, &[]);
    let status = cluster.run_command("status --json");
    (0..3).for_each(|index| {
        assert_contains(&status, &cluster.get_address(NodeName::for_metadata(index)).unwrap())
    });
}

#[test]
fn the_intact_stripes_of_a_damaged_file_are_readable_and_wait_names_the_damage() {
    let (cluster, mut model) = (&TestCluster::start(4, 1), Model::default());
    model.create_file_on_distinct_pairs(cluster, "file", 3 * MIB);
    cluster.run_command("metadata backup tier");
    let report = cluster.restore_metadata("nodes/archive --lost storage-[2-3]", 0..2, 3);
    assert_eq!(model.find_entry(&report, "file")["state"], "damaged");
    let file = fs::File::open(model.get_path(cluster, &report, "file")).unwrap();
    let size = file.metadata().unwrap().len() as usize;
    let read_unit = |offset: usize| {
        let mut data = vec![0; MIB];
        let result = std::os::unix::fs::FileExt::read_exact_at(&file, &mut data, offset as u64);
        result.map(|()| assert!(data == model.0["file"].1[offset..offset + MIB], "offset {offset}"))
    };
    let errors = Vec::from_iter((0..size).step_by(MIB).filter_map(|offset| read_unit(offset).err()));
    assert_eq!(size.div_ceil(MIB) - errors.len(), 2, "{errors:?}");
    assert!(errors.iter().all(|error| error.raw_os_error() == Some(libc::EIO)), "{errors:?}");
    assert_contains(&cluster.run_failing_command("wait"), "1 damaged files");
}
