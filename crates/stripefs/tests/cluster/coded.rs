//! Erasure-coded files on real processes and mounts.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use serde_json::{Value, json};
use stripefs_local::{ClusterOptions, NodeName, ServerOptions};

use crate::disk_faults::corrupt_pattern;
use crate::fixture::{CommandRunner, TestCluster, assert_contains, list_all_nodes, wait_until};
use crate::workload::{MIB, StopGuard, assert_content, generate_data, list_items};

const FILE_SIZE: usize = 24 * MIB;
const WRITER_COUNT: usize = 4;
const SINGLE_PARITY: &str = "-c 2 --data-count 2 --parity-count 1";
const DOUBLE_PARITY: &str = "-c 2 --data-count 3 --parity-count 2";

impl TestCluster {
    fn list_shards(&self, name: &str) -> Vec<Value> {
        let layout = self.get_layout(name);
        list_items(&layout["groups"]).flat_map(|group| list_items(&group["shards"])).cloned().collect()
    }

    fn list_shard_servers(&self, name: &str) -> BTreeSet<u64> {
        self.list_shards(name).iter().map(|shard| shard["server"].as_u64().unwrap()).collect()
    }

    /// Returns the servers of the shards by descending size, once the sweep after the seal has measured them.
    fn wait_for_sweep(&self, name: &str) -> Vec<u64> {
        let get_bytes = |shard: &Value| shard["stored_bytes"].as_u64().unwrap();
        let mut shards = Vec::new();
        wait_until("the shards are swept", || {
            shards = self.list_shards(name);
            shards.iter().all(|shard| shard["state"] == "complete")
                && shards.iter().map(get_bytes).sum::<u64>() >= FILE_SIZE as u64
        });
        shards.sort_by_key(|shard| std::cmp::Reverse(get_bytes(shard)));
        shards.iter().map(|shard| shard["server"].as_u64().unwrap()).collect()
    }

    /// Waits until the servers store from `ratio` to 1.1 times `ratio` bytes for each byte of the only file.
    #[track_caller]
    fn wait_for_storage_ratio(&self, ratio: f64) {
        wait_until(&format!("the servers store {ratio} times the file"), || {
            let stored_bytes: u64 = self.sum_target_field("stored_bytes").iter().sum();
            (ratio..=1.1 * ratio).contains(&(stored_bytes as f64 / FILE_SIZE as f64))
        });
    }

    fn kill_servers(&self, servers: &[u64]) {
        let nodes = Vec::from_iter(servers.iter().map(|&server| NodeName::for_storage(server as usize)));
        self.kill_nodes(&nodes).unwrap();
        wait_until("the servers are down", || {
            let list = self.query_json("server list");
            servers.iter().all(|&server| list[server as usize]["is_up"] == false)
        });
    }

    fn destroy_servers(&self, servers: &[u64]) {
        self.kill_servers(servers);
        for &server in servers {
            fs::remove_dir_all(self.get_data_directory(NodeName::for_storage(server as usize))).unwrap();
        }
    }

    /// Returns why `server CHECK` refuses `servers`, or an empty string.
    fn get_refusal(&self, check: &str, servers: &[u64]) -> String {
        let ids = Vec::from_iter(servers.iter().map(u64::to_string)).join(",");
        let output = self.build_command(&format!("server {check} --json {ids}")).output().unwrap();
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(answer["is_safe"], output.status.success());
        Vec::from_iter(list_items(&answer["reasons"]).map(|reason| reason.as_str().unwrap())).join("\n")
    }

    /// Reads through a new worker of mount 1, which has cached nothing.
    #[track_caller]
    fn assert_stored_content(&self, name: &str, expected: &[u8]) {
        self.replace_worker(NodeName::for_mount(1)).unwrap();
        assert_content(&fs::File::open(self.get_path(1, name)).unwrap(), expected);
    }

    #[track_caller]
    fn assert_consistency(&self, name: &str) {
        self.run_command("wait --timeout 90");
        self.run_command("fsck");
        self.run_command(&format!("mirror verify stripefs:/{name}"));
    }

    /// Runs `action` while threads on two mounts rewrite `name` in records of 1 MiB, and returns the last content.
    /// Each record is compared before it is overwritten. `action` gets a function that waits for one more pass.
    fn run_during_checkpoints(&self, name: &str, action: impl FnOnce(&dyn Fn())) -> Vec<u8> {
        let pass_counts: [AtomicU64; WRITER_COUNT] = Default::default();
        let is_stopped = AtomicBool::new(false);
        let generate_record = |index: usize, pass: u64| generate_data(pass << 32 | index as u64, MIB);
        let run_writer = |rank: usize| {
            let _guard = StopGuard(&is_stopped);
            let (file, mut record) = (self.open_file(rank % 2, name), vec![0; MIB]);
            while !is_stopped.load(Ordering::SeqCst) {
                let pass = pass_counts[rank].load(Ordering::SeqCst);
                for index in (rank..FILE_SIZE / MIB).step_by(WRITER_COUNT) {
                    if pass > 0 {
                        file.read_exact_at(&mut record, (index * MIB) as u64).unwrap();
                        assert!(
                            record == generate_record(index, pass - 1),
                            "record {index} differs in pass {pass}"
                        );
                    }
                    file.write_all_at(&generate_record(index, pass), (index * MIB) as u64).unwrap();
                }
                file.sync_all().unwrap();
                pass_counts[rank].fetch_add(1, Ordering::SeqCst);
            }
        };
        let count_passes = || pass_counts.iter().map(|count| count.load(Ordering::SeqCst)).min();
        let wait_for_pass = || {
            let old_count = count_passes();
            wait_until("every writer has finished a pass", || {
                assert!(!is_stopped.load(Ordering::SeqCst), "a writer has failed");
                count_passes() > old_count
            });
        };
        thread::scope(|scope| {
            let _guard = StopGuard(&is_stopped);
            (0..WRITER_COUNT).for_each(|rank| drop(scope.spawn(move || run_writer(rank))));
            wait_for_pass();
            action(&wait_for_pass);
        });
        let get_last_pass = |index: usize| pass_counts[index % WRITER_COUNT].load(Ordering::SeqCst) - 1;
        (0..FILE_SIZE / MIB).flat_map(|index| generate_record(index, get_last_pass(index))).collect()
    }
}

#[test]
fn six_servers_code_large_files_by_default_and_the_commands_say_so() {
    let cluster = TestCluster::start(6, 2);
    let expected = generate_data(1, FILE_SIZE);
    // With a raised `fs.fuse.max_pages_limit`, one call would also code the file's start.
    let mut file = fs::File::create(cluster.get_path(0, "file")).unwrap();
    expected.chunks(1 << 20).for_each(|chunk| std::io::Write::write_all(&mut file, chunk).unwrap());
    drop(file);
    assert_eq!(cluster.get_layout("file")["code"], json!({"data_count": 4, "parity_count": 1}));
    assert_contains(&cluster.run_command("getstripe mnt/1/file"), "code 4+1");
    assert_eq!(cluster.run_command("getstripe --parity-count mnt/1/file"), "1\n");
    assert_eq!(cluster.list_shard_servers("file").len(), 6);
    // After a large first write, only the first MiB has two copies.
    cluster.wait_for_storage_ratio((2.0 + 23.0 * 1.25) / 24.0);
    cluster.wait_for_sweep("file");
    assert_eq!(fs::metadata(cluster.get_path(1, "file")).unwrap().blocks() * 512, FILE_SIZE as u64);
    cluster.assert_stored_content("file", &expected);
    cluster.assert_consistency("file");

    assert_contains(&cluster.run_command("df -h"), "with code 4+1");
    let space = cluster.query_json("df");
    let raw_bytes =
        space["total"]["capacity_bytes"].as_f64().unwrap() - space["headroom_bytes"].as_f64().unwrap();
    let mounted = rustix::fs::statvfs(cluster.get_mount_point(0)).unwrap();
    let ratio = raw_bytes / (mounted.f_blocks * mounted.f_frsize) as f64;
    assert!((1.24..1.26).contains(&ratio), "statvfs divides the capacity by {ratio}: {space}");

    cluster.delete_file("file");
    cluster.wait_for_storage_ratio(0.0);
    cluster.create_striped_file("copies", "-N 2", FILE_SIZE);
    assert_eq!(cluster.get_layout("copies")["code"], Value::Null);
    cluster.wait_for_storage_ratio(2.0);
}

#[test]
fn impossible_codes_are_refused_with_their_reason() {
    let cluster = TestCluster::start(4, 1);
    cluster.create_striped_file("file", SINGLE_PARITY, FILE_SIZE);
    let cases = [
        ("--data-count 4 --parity-count 1", "failure domains"),
        ("--data-count 1 --parity-count 1", "data count in 2..=32"),
        ("--data-count 2 --parity-count 0", "parity count in 1..=4"),
        ("--data-count 2 --parity-count 2 -N 2", "the copy count is 2"),
        ("--data-count 2", "--parity-count"),
    ];
    for (flags, expected) in cases {
        for command in
            ["setstripe mnt/0/new", "setstripe stripefs:/new", "setstripe mnt/0", "migrate mnt/0/file"]
        {
            assert_contains(&cluster.run_failing_command(&format!("{command} {flags}")), expected);
        }
        assert!(!cluster.get_path(0, "new").exists(), "{flags} has left a file");
    }
    assert_contains(&cluster.run_failing_command("mirror extend mnt/0/file"), "--parity-count");
}

#[test]
fn checkpoint_continues_while_two_of_its_servers_are_drained() {
    // Of six servers, too few remain for the file's groups.
    for server_count in [8, 6] {
        let cluster = TestCluster::start(server_count, 2);
        let mut drained = Vec::new();
        let expected = cluster.run_during_checkpoints("file", |_| {
            drained.extend(cluster.list_shard_servers("file").into_iter().take(2));
            cluster.run_command(&format!("server drain --wait {},{}", drained[0], drained[1]));
            assert_eq!(cluster.get_refusal("safe-to-destroy", &drained), "");
            cluster.destroy_servers(&drained);
        });
        cluster.assert_stored_content("file", &expected);
        cluster.assert_consistency("file");
        cluster.kill_servers(&cluster.wait_for_sweep("file")[..1]);
        cluster.assert_stored_content("file", &expected);
    }
}

#[test]
fn checkpoint_continues_while_each_server_is_killed_and_survives_a_kill_of_all() {
    let cluster = TestCluster::start(6, 2);
    let expected = cluster.run_during_checkpoints("file", |wait_for_pass| {
        for server in 0..6 {
            cluster.kill_servers(&[server]);
            wait_for_pass();
            cluster.run_command(&format!("cluster start storage-{server}"));
            cluster.run_command("wait --timeout 90");
        }
    });
    cluster.kill_nodes(&list_all_nodes(&cluster)).unwrap();
    cluster.run_command("cluster up");
    cluster.assert_stored_content("file", &expected);
    cluster.assert_consistency("file");
}

#[test]
fn two_parities_survive_two_destroyed_servers_and_two_more_after_the_repair() {
    let cluster = TestCluster::start(8, 2);
    let mut expected = cluster.create_striped_file("file", DOUBLE_PARITY, FILE_SIZE);
    let servers = cluster.wait_for_sweep("file");
    assert_eq!(cluster.get_refusal("ok-to-stop", &servers[..2]), "");
    assert_contains(&cluster.get_refusal("ok-to-stop", &servers[..3]), "/file");
    cluster.destroy_servers(&servers[..2]);
    cluster.assert_stored_content("file", &expected);
    assert_eq!(cluster.list_health_codes(), ["SERVER_DOWN", "DATA_DEGRADED"]);
    assert_contains(&cluster.get_refusal("ok-to-stop", &servers[2..3]), "/file");
    expected[..8 * MIB].copy_from_slice(&generate_data(2, 8 * MIB));
    cluster.open_file(0, "file").write_all_at(&expected[..8 * MIB], 0).unwrap();

    cluster.run_command(&format!("server remove {},{}", servers[0], servers[1]));
    cluster.assert_consistency("file");
    assert_eq!(cluster.list_health_codes(), [""; 0]);
    assert_eq!(cluster.get_refusal("safe-to-destroy", &servers[..2]), "");
    cluster.destroy_servers(&servers[2..4]);
    cluster.assert_stored_content("file", &expected);
}

/// Returns the content, and two servers that hold shards of the file but none of its objects.
fn create_file_with_separate_shards(cluster: &TestCluster) -> (Vec<u8>, Vec<u64>) {
    let expected = cluster.create_striped_file("file", "-c 1 --data-count 3 --parity-count 1", FILE_SIZE);
    let (mut servers, object_servers) = (cluster.wait_for_sweep("file"), cluster.list_file_servers("file"));
    servers.retain(|server| !object_servers.contains(server));
    (expected, servers[..2].to_vec())
}

#[test]
fn status_and_checks_follow_the_outage_of_servers_that_hold_only_shards() {
    let cluster = TestCluster::start(6, 2);
    let (expected, servers) = create_file_with_separate_shards(&cluster);
    assert_eq!(cluster.get_refusal("ok-to-stop", &servers[..1]), "");
    assert_contains(&cluster.get_refusal("ok-to-stop", &servers), "/file: too few of its shards");

    cluster.kill_servers(&servers[..1]);
    assert_eq!(cluster.list_health_codes(), ["SERVER_DOWN", "DATA_DEGRADED"]);
    assert_contains(&cluster.run_command("getstripe mnt/0/file"), "offline");
    assert_contains(&cluster.get_refusal("ok-to-stop", &servers[1..]), "/file: too few of its shards");
    assert_contains(&cluster.run_failing_command("mirror verify mnt/0/file"), "shard");

    cluster.kill_servers(&servers[1..]);
    let data = &cluster.query_json("status")["data"];
    assert_eq!((&data["degraded_object_count"], &data["unavailable_file_count"]), (&json!(1), &json!(1)));
    assert_eq!(data["needed_servers"], json!(BTreeSet::from_iter(&servers)));
    assert_eq!(cluster.run_command("status --list-files"), "unavailable: /file\n");
    assert_contains(&cluster.run_failing_command(&format!("server remove {}", servers[0])), "/file");

    cluster.run_command("cluster up");
    cluster.assert_consistency("file");
    assert_eq!(cluster.list_health_codes(), [""; 0]);
    cluster.assert_stored_content("file", &expected);
}

#[test]
fn file_that_has_lost_more_shards_than_parities_is_listed_and_returns_no_wrong_byte() {
    let cluster = TestCluster::start(6, 2);
    let (expected, servers) = create_file_with_separate_shards(&cluster);
    cluster.destroy_servers(&servers);
    cluster.run_command(&format!("server remove --force {},{}", servers[0], servers[1]));
    wait_until("the file is listed", || cluster.run_command("status --list-files") == "damaged: /file\n");
    let (file, mut record) = (fs::File::open(cluster.get_path(1, "file")).unwrap(), vec![0; MIB]);
    let mut failure_count = 0;
    for (index, expected) in expected.chunks(MIB).enumerate() {
        match file.read_at(&mut record, (index * MIB) as u64) {
            Ok(length) => {
                assert!(length > 0 && record[..length] == expected[..length], "record {index} differs")
            }
            Err(error) => {
                assert_eq!(error.raw_os_error(), Some(libc::EIO));
                failure_count += 1;
            }
        }
    }
    assert!(failure_count > 0);
}

#[test]
fn both_locations_of_a_moving_shard_are_needed_until_its_abort_has_ended() {
    let cluster = TestCluster::start(8, 2);
    let mut expected = cluster.create_striped_file("file", &format!("{SINGLE_PARITY} -o 0-3"), FILE_SIZE);
    let id = cluster.query_json("migrate --detach -o 4-7 -W 64K mnt/0/file")["id"].clone();
    wait_until("all shards move", || {
        cluster.list_shards("file").iter().all(|shard| shard["state"] == "moving")
    });
    // These fragments exist only on the destinations.
    expected[8 * MIB..16 * MIB].copy_from_slice(&generate_data(2, 8 * MIB));
    cluster.open_file(0, "file").write_all_at(&expected[8 * MIB..16 * MIB], 8 * MIB as u64).unwrap();
    // Writers choose shards by load, so one may have so few fragments that its copy ends at once.
    let mut stored_bytes = Vec::new();
    wait_until("the sources have reported their fragments", || {
        stored_bytes = cluster.sum_target_field("stored_bytes");
        stored_bytes[..4].iter().sum::<u64>() >= FILE_SIZE as u64
    });
    let source = (0..4).max_by_key(|&server| stored_bytes[server as usize]).unwrap();
    let mut other_shards = cluster.list_shards("file");
    other_shards.retain(|shard| shard["sources"][0] != source);
    assert_eq!(other_shards.len(), 3);
    for other_destination in other_shards.iter().map(|shard| shard["server"].as_u64().unwrap()) {
        let refusal = cluster.get_refusal("ok-to-stop", &[source, other_destination]);
        assert_contains(&refusal, "too few of its shards");
    }
    for server in 0..8 {
        assert_contains(&cluster.get_refusal("safe-to-destroy", &[server]), "that files depend on");
    }
    wait_until("the migration counts the fragments", || {
        cluster.query_json("migration list")[0]["total_bytes"].as_u64() >= Some(FILE_SIZE as u64 / 2)
    });

    cluster.run_command(&format!("migration cancel {id}"));
    cluster.run_command("migration wait");
    assert_eq!(cluster.list_shard_servers("file"), BTreeSet::from([0, 1, 2, 3]));
    cluster.destroy_servers(&[4, 5, 6, 7]);
    cluster.assert_stored_content("file", &expected);
}

#[test]
fn getstripe_follows_the_drains_that_narrow_a_code_to_whole_copies() {
    let cluster = TestCluster::start(5, 2);
    let expected = cluster.create_striped_file("file", DOUBLE_PARITY, FILE_SIZE);
    for (server, description, ratio) in [(0, "code 2+2 with 3 copies", 2.0), (1, "3 copies of all data", 3.0)]
    {
        cluster.run_command(&format!("server drain --wait {server}"));
        cluster.wait_for_storage_ratio(ratio);
        assert_contains(&cluster.run_command("getstripe mnt/0/file"), description);
        cluster.assert_stored_content("file", &expected);
    }
}

#[test]
fn migrate_converts_between_copies_and_codes() {
    let cluster = TestCluster::start(6, 2);
    cluster.run_command("setstripe -c 2 -N 2 mnt/0/file");
    let conversions = [
        ("--data-count 4 --parity-count 1", json!({"data_count": 4, "parity_count": 1}), 1.25),
        ("-N 3", Value::Null, 3.0),
        ("--data-count 2 --parity-count 2", json!({"data_count": 2, "parity_count": 2}), 2.0),
        ("--repack", json!({"data_count": 2, "parity_count": 2}), 2.0),
    ];
    let convert_file = |flags: &str, code: &Value| {
        cluster.run_command(&format!("migrate {flags} mnt/0/file"));
        assert_eq!(&cluster.get_layout("file")["code"], code, "{flags}");
    };
    let expected = cluster.run_during_checkpoints("file", |_| {
        conversions.iter().for_each(|(flags, code, _)| convert_file(flags, code));
    });
    for (flags, code, ratio) in &conversions {
        convert_file(flags, code);
        cluster.wait_for_storage_ratio(*ratio);
        cluster.assert_stored_content("file", &expected);
        cluster.assert_consistency("file");
    }
}

#[test]
fn released_file_frees_its_shards_and_is_restored_with_its_code() {
    let cluster = TestCluster::start(4, 2);
    let expected = cluster.create_striped_file("file", SINGLE_PARITY, FILE_SIZE);
    cluster.run_command("archive mnt/0/file");
    cluster.run_command("release mnt/0/file");
    cluster.wait_for_storage_ratio(0.0);
    assert_eq!(cluster.list_shard_servers("file"), BTreeSet::new());
    cluster.assert_stored_content("file", &expected);
    cluster.run_command("restore mnt/0/file");
    cluster.wait_for_storage_ratio(1.5);
    cluster.assert_consistency("file");
    cluster.kill_servers(&cluster.wait_for_sweep("file")[..1]);
    cluster.assert_stored_content("file", &expected);
}

#[test]
fn mirror_verify_reports_and_repairs_a_corrupt_fragment() {
    let cluster = TestCluster::start(4, 2);
    let expected = cluster.create_striped_file("file", SINGLE_PARITY, FILE_SIZE);
    cluster.wait_for_sweep("file");
    let pattern = &expected[10 * MIB + 1000..][..32];
    assert_eq!((0..4).map(|server| corrupt_pattern(&cluster, server, pattern)).max(), Some(1));
    let error = cluster.run_failing_command("mirror verify stripefs:/file");
    assert_contains(&error, "is missing or corrupt");
    assert_contains(&cluster.run_command("mirror verify stripefs:/file"), "verified the parity of");
    wait_until("fsck finds no damage", || cluster.build_command("fsck").output().unwrap().status.success());
    cluster.assert_stored_content("file", &expected);
}

#[test]
fn overwrites_of_several_times_the_capacity_reuse_the_space_of_freed_fragments() {
    const CAPACITY_BYTES: usize = 64 * MIB;
    let server = ServerOptions { capacity_bytes: Some(CAPACITY_BYTES as u64), ..ServerOptions::default() };
    let cluster = TestCluster::start_with_options(&ClusterOptions {
        server_count: 4,
        mount_count: 2,
        server,
        ..ClusterOptions::default()
    });
    cluster.create_striped_file("file", SINGLE_PARITY, FILE_SIZE);
    let pass_count = 2 * 4 * CAPACITY_BYTES / FILE_SIZE;
    let expected =
        cluster.run_during_checkpoints("file", |wait_for_pass| (0..pass_count).for_each(|_| wait_for_pass()));
    cluster.wait_for_storage_ratio(1.5);
    cluster.assert_stored_content("file", &expected);
}

#[test]
fn wait_ends_although_a_limited_move_still_names_a_removed_source() {
    let cluster = TestCluster::start(8, 2);
    let expected = cluster.create_striped_file("file", &format!("{SINGLE_PARITY} -o 0-3"), FILE_SIZE);
    cluster.run_command("migrate --detach -o 4-7 -W 64K mnt/0/file");
    wait_until("all shards move", || {
        cluster.list_shards("file").iter().all(|shard| shard["state"] == "moving")
    });
    cluster.destroy_servers(&[0]);
    cluster.run_command("server remove --force 0");
    cluster.run_command("wait --timeout 40");
    cluster.assert_stored_content("file", &expected);
}
