//! Files move to a directory or an S3 server and back while programs use them.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use serde_json::Value;
use stripefs_local::s3_server::{ACCESS_KEY_ID, S3Faults, S3Server, SECRET_ACCESS_KEY};
use stripefs_local::{NodeKind, NodeName};

use crate::fixture::{
    CommandRunner, TestCluster, assert_contains, build_command, expect_failure, expect_success,
    list_all_nodes, wait_until,
};
use crate::workload::{KIB, MIB, assert_content, generate_data};

/// Returns an object's new content, or `None` to delete it.
type Damage<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<u8>>;

/// Returns the files under `directory`, sorted.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// Returns the objects of all copies.
fn list_objects(tier: &Path) -> Vec<PathBuf> {
    let is_backup = |path: &Path| path.to_string_lossy().contains("/metadata-backup-");
    list_files(tier).into_iter().filter(|path| !path.ends_with("marker") && !is_backup(path)).collect()
}

fn get_attributes(file: &File) -> [i64; 6] {
    let stat = file.metadata().unwrap();
    [
        stat.len() as i64,
        stat.blocks() as i64,
        stat.mtime(),
        stat.mtime_nsec(),
        stat.ctime(),
        stat.ctime_nsec(),
    ]
}

fn run_without_cluster(arguments: &str) -> std::process::Output {
    build_command(arguments.split_whitespace()).output().unwrap()
}

impl TestCluster {
    fn get_archive_state(&self, name: &str) -> Value {
        self.query_json(&format!("archive-state stripefs:/{name}"))
    }

    fn archive_and_release(&self, name: &str) {
        self.run_command(&format!("archive mnt/0/{name}"));
        self.run_command(&format!("release mnt/0/{name}"));
    }

    fn wait_for_empty_servers(&self) {
        wait_until("the servers store nothing", || {
            self.sum_target_field("stored_bytes").iter().all(|&bytes| bytes == 0)
        });
    }

    /// Starts a restore whose background fill is too slow to finish.
    fn start_slow_restore(&self, name: &str) {
        self.run_command(&format!("restore --detach -W 1K mnt/0/{name}"));
    }
}

/// Archives, releases and restores a file through descriptors that stay open.
fn check_life_cycle(cluster: &TestCluster, tier: &Path) {
    let mut expected = cluster.create_striped_file("file", "-c 3 -S 1M", 40 * MIB + 123);
    let (writer, reader) = (cluster.open_file(0, "file"), cluster.open_file(1, "file"));
    writer.write_all_at(&expected[..KIB], 0).unwrap();
    let attributes = get_attributes(&reader);
    assert_contains(&cluster.run_failing_command("release mnt/0/file"), "has no archive copy");
    assert_contains(&cluster.run_command("hsm_archive mnt/0/file"), "archived 40");
    cluster.run_command("migrate mnt/0/file");
    cluster.run_command("migrate -c 2 -S 4M mnt/0/file");
    assert_contains(&cluster.run_command("hsm_state mnt/1/file"), "online, archived");
    cluster.run_command("hsm_release mnt/0/file");
    cluster.wait_for_empty_servers();
    assert_eq!(get_attributes(&reader), attributes);
    assert_eq!(cluster.get_archive_state("file")["residency"], "released");
    assert_content(&reader, &expected);
    cluster.run_command("hsm_restore mnt/1/file");
    assert_eq!(get_attributes(&writer), attributes);

    cluster.run_command("release mnt/0/file");
    writer.write_all_at(b"new", 20 * MIB as u64).unwrap();
    expected[20 * MIB..][..3].copy_from_slice(b"new");
    assert_contains(&cluster.run_failing_command("release mnt/0/file"), "has changed since it was archived");
    let old_objects = list_objects(tier);
    cluster.archive_and_release("file");
    assert_content(&reader, &expected);
    wait_until("the old copy is deleted", || !old_objects.iter().any(|object| object.exists()));
    drop((reader, writer));
    cluster.delete_file("file");
    wait_until("the last copy is deleted", || list_objects(tier).is_empty());
    cluster.wait_for_empty_servers();
}

#[test]
fn open_files_work_through_archive_release_and_restore_in_a_directory() {
    let cluster = TestCluster::start(4, 2);
    check_life_cycle(&cluster, &cluster.get_tier_directory());
}

#[test]
fn open_files_work_through_archive_release_and_restore_on_an_unreliable_s3_server() {
    let (cluster, server) = (TestCluster::start(4, 2), S3Server::start());
    let other_object = server.get_bucket_directory().join(format!("some/prefix/{:032x}/0/1/marker", 7));
    fs::create_dir_all(other_object.parent().unwrap()).unwrap();
    fs::write(&other_object, "of another cluster").unwrap();
    cluster.run_command(&format!("tier configure {}", server.format_arguments()));
    server.set_faults(S3Faults {
        bandwidth: None,
        lacks_bulk_delete: false,
        delay: Duration::from_millis(5),
        error_interval: 7,
        corruption_interval: 50,
        ..S3Faults::default()
    });
    check_life_cycle(&cluster, &server.get_bucket_directory());
    assert!(other_object.exists());
}

/// Damages each kind of object of a released file, and repairs it again.
fn check_damage(cluster: &TestCluster, tier: &Path) {
    let expected = cluster.create_striped_file("file", "-c 2 -S 1M", 33 * MIB);
    cluster.archive_and_release("file");
    let [_, chunk, last_chunk, manifest, _update] = list_objects(tier).try_into().unwrap();
    let file = cluster.open_file(0, "file");
    // Another mount's change recalls the reader's lease. Otherwise its cache would return the intact bytes.
    let permissions = file.metadata().unwrap().permissions();
    let recall_lease = || fs::set_permissions(cluster.get_path(1, "file"), permissions.clone()).unwrap();
    let flip_bit = |data: &[u8]| Some([&data[..50], &[data[50] ^ 1], &data[51..]].concat());
    let damages: [(&Path, usize, Damage); 4] = [
        (&manifest, 0, &flip_bit),
        (&chunk, 16 * MIB, &flip_bit),
        (&chunk, 31 * MIB, &|data| Some(data[..MIB].into())),
        (&last_chunk, 32 * MIB, &|_| None),
    ];
    for (index, (object, offset, damage)) in damages.into_iter().enumerate() {
        recall_lease();
        let original = fs::read(object).unwrap();
        damage(&original).map_or_else(|| fs::remove_file(object), |data| fs::write(object, data)).unwrap();
        assert_eq!(file.read_at(&mut [0; 100], offset as u64).unwrap_err().raw_os_error(), Some(libc::EIO));
        let parts: Vec<_> = object.iter().map(|part| part.to_str().unwrap()).collect();
        let key = format!("{} is ", parts[parts.len() - 4..].join("/"));
        assert_contains(&fs::read_to_string(cluster.get_log_path(NodeName::for_mount(0))).unwrap(), &key);
        wait_until("the status names the object", || cluster.run_command("status").contains(&key));
        if index == 1 {
            assert_contains(&cluster.run_failing_command("restore mnt/0/file"), &key);
            file.read_exact_at(&mut [0; 100], (offset + 64 * KIB) as u64).unwrap();
        }
        fs::write(object, original).unwrap();
        cluster.run_command("restore mnt/0/file");
        assert_content(&file, &expected);
        cluster.run_command("release mnt/0/file");
    }
    cluster.run_command("restore mnt/0/file");
    assert_eq!(cluster.list_health_codes(), [""; 0]);
    fs::remove_file(&chunk).unwrap();
    assert_contains(&cluster.run_failing_command("release mnt/0/file"), "/1 is missing");
    cluster.archive_and_release("file");
    recall_lease();
    assert_content(&file, &expected);
}

#[test]
fn a_damaged_object_in_a_directory_is_named_and_never_read_as_zeros() {
    let cluster = TestCluster::start(3, 2);
    check_damage(&cluster, &cluster.get_tier_directory());
}

#[test]
fn a_damaged_object_on_an_s3_server_is_named_and_never_read_as_zeros() {
    let (cluster, server) = (TestCluster::start(3, 2), S3Server::start());
    cluster.run_command(&format!("tier configure {}", server.format_arguments()));
    check_damage(&cluster, &server.get_bucket_directory());
}

fn check_outage(cluster: &TestCluster, set_outage: impl Fn(bool)) {
    let expected = cluster.create_striped_file("file", "-c 2 -S 1M", 3 * MIB);
    cluster.archive_and_release("file");
    set_outage(true);
    thread::scope(|scope| {
        let reader = scope.spawn(|| assert_content(&cluster.open_file(0, "file"), &expected));
        wait_until("the status shows the outage", || {
            cluster.list_health_codes() == ["ARCHIVE_TIER_UNAVAILABLE"]
        });
        let log = cluster.get_log_path(NodeName::for_mount(0));
        wait_until("the mount logs why it waits", || {
            fs::read_to_string(&log).unwrap().contains("tier is unavailable")
        });
        assert!(!reader.is_finished());
        set_outage(false);
    });
}

#[test]
fn reads_wait_for_an_unmounted_directory() {
    let cluster = TestCluster::start(2, 1);
    let (tier, moved_tier) =
        (cluster.get_tier_directory(), cluster.get_tier_directory().with_extension("moved"));
    check_outage(&cluster, |has_outage| {
        if has_outage {
            fs::rename(&tier, &moved_tier).and_then(|()| fs::create_dir(&tier)).unwrap();
            assert_contains(
                &cluster.run_failing_command(&format!("tier configure {}", tier.display())),
                "marker",
            );
        } else {
            cluster.run_command(&format!("tier configure {}", moved_tier.display()));
        }
    });
    cluster.run_command("restore mnt/0/file");
    cluster.run_command(&format!("tier configure --abandon-copies {}", tier.display()));
    assert_contains(&cluster.run_command("archive-state mnt/0/file"), "dirty");
    cluster.run_failing_command("release mnt/0/file");
    cluster.run_command("archive mnt/0/file");
    // This location has the marker, and lacks the new copy.
    let configure = format!("tier configure {}", moved_tier.display());
    assert_contains(&cluster.run_failing_command(&configure), "lacks copy");
    fs::rename(&tier, tier.with_extension("lost")).unwrap();
    cluster.run_command(&configure);
    assert_contains(&cluster.run_failing_command("release mnt/0/file"), "manifest is missing");
}

#[test]
fn reads_wait_for_a_failing_s3_server_whose_keys_stay_secret() {
    let (cluster, server) = (TestCluster::start(2, 1), S3Server::start());
    let configure = format!("tier configure {}", server.format_arguments());
    server.write_keys(SECRET_ACCESS_KEY, 0o640);
    assert_contains(&cluster.run_failing_command(&configure), "expected 0600");
    server.write_keys(&format!("{SECRET_ACCESS_KEY}\" x"), 0o600);
    let mut outputs = vec![cluster.run_failing_command(&configure)];
    server.write_keys(&format!("{SECRET_ACCESS_KEY}-wrong"), 0o600);
    outputs.push(cluster.run_failing_command(&configure));
    assert_contains(&outputs[1], "403");
    server.write_keys(SECRET_ACCESS_KEY, 0o600);
    outputs.push(cluster.run_command(&configure));
    check_outage(&cluster, |has_outage| {
        server.set_faults(S3Faults { error_interval: has_outage.into(), ..S3Faults::default() })
    });
    outputs.push(cluster.run_command("status --json"));
    outputs.extend(
        list_all_nodes(&cluster)
            .into_iter()
            .map(|node| fs::read_to_string(cluster.get_log_path(node)).unwrap()),
    );
    assert!(
        !outputs.iter().any(|output| output.contains(SECRET_ACCESS_KEY) || output.contains(ACCESS_KEY_ID))
    );
    let state_directory = cluster.get_data_directory(NodeName::for_metadata(0));
    assert_eq!(fs::metadata(state_directory).unwrap().mode() & 0o777, 0o700);
}

#[test]
fn many_readers_fetch_each_range_once() {
    let (cluster, server) = (TestCluster::start(3, 2), S3Server::start());
    cluster.run_command(&format!("tier configure {}", server.format_arguments()));
    let expected = cluster.create_striped_file("file", "-c 3 -S 1M", 24 * MIB);
    cluster.archive_and_release("file");
    server.set_faults(S3Faults { delay: Duration::from_millis(80), ..S3Faults::default() });
    server.take_read_bytes();
    thread::scope(|scope| {
        for index in 0..8 {
            let (file, expected) = (cluster.open_file(index % 2, "file"), &expected);
            scope.spawn(move || assert_content(&file, expected));
        }
    });
    cluster.run_command("restore mnt/0/file");
    assert!((24 * MIB..24 * MIB + 8 * KIB).contains(&(server.take_read_bytes() as usize)));
}

#[test]
fn changes_during_a_restore_win_and_survive_failover_drain_and_restart() {
    let cluster = TestCluster::start(4, 1);
    let mut expected = cluster.create_striped_file("file", "-c 2 -S 1M", 20 * MIB);
    cluster.archive_and_release("file");
    let file = cluster.open_file(0, "file");
    // The archived bytes after a truncate must not return when the file grows again.
    for length in [18 * MIB + 5, 19 * MIB] {
        file.set_len(length as u64).unwrap();
        expected.resize(length, 0);
    }
    assert_eq!(cluster.get_archive_state("file")["residency"], "released");
    cluster.start_slow_restore("file");
    for length in [15 * MIB + 7, 20 * MIB] {
        file.set_len(length as u64).unwrap();
        expected.resize(length, 0);
    }
    let mut change_content = |offset: usize| {
        let data = generate_data(offset as u64, MIB + 9);
        file.write_all_at(&data, offset as u64).unwrap();
        expected[offset..][..data.len()].copy_from_slice(&data);
        let hole_start = offset + MIB + 100;
        fallocate(
            &file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            hole_start as u64,
            MIB as u64,
        )
        .unwrap();
        expected[hole_start..][..MIB].fill(0);
    };
    change_content(MIB + 1);
    let get_server = || NodeName::for_storage(*cluster.list_file_servers("file").first().unwrap() as usize);
    let failed_server = get_server();
    cluster.kill_node(failed_server).unwrap();
    change_content(5 * MIB + 1);
    cluster.start_node(failed_server).unwrap();
    cluster.run_command(&format!("server drain --wait {}", get_server()));
    change_content(9 * MIB + 1);
    let servers =
        [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.list_nodes(kind).unwrap()).concat();
    cluster.kill_nodes(&servers).unwrap();
    cluster.start().unwrap();
    assert_eq!(cluster.get_archive_state("file")["residency"], "restoring");
    assert_content(&file, &expected);
    cluster.run_command("restore mnt/0/file");
    fs::remove_dir_all(list_objects(&cluster.get_tier_directory())[0].parent().unwrap()).unwrap();
    assert_content(&file, &expected);
}

#[test]
fn sparse_files_stay_sparse_for_tar_and_for_extraction_without_a_cluster() {
    let cluster = TestCluster::start(3, 1);
    fs::create_dir(cluster.get_path(0, "run")).unwrap();
    let dense = cluster.create_striped_file("run/dense", "-c 2", 5 * MIB);
    cluster.open_file(0, "run/empty");
    let (sparse, record) = (cluster.open_file(0, "run/sparse"), generate_data(1, 8 * KIB));
    let offsets = [4096, (16 << 20) - 4096, 150_000_001_024, 150_000_033_792];
    offsets.iter().for_each(|&offset| sparse.write_all_at(&record, offset).unwrap());
    sparse.set_len(200_000_000_000).unwrap();
    let assert_sparse = |file: &File| {
        let (mut end, mut data) = (0, vec![0; record.len()]);
        for offset in offsets {
            assert_eq!(seek(file, SeekFrom::Data(end)), Ok(offset));
            end = seek(file, SeekFrom::Hole(offset)).unwrap();
            file.read_exact_at(&mut data, offset).unwrap();
            assert!(data == record && end == offset + record.len() as u64);
        }
        assert_eq!(file.metadata().unwrap().len(), 200_000_000_000);
    };
    cluster.archive_and_release("run");
    assert_eq!(cluster.query_json("status")["tier"]["released_file_count"], 2);
    let output = tempfile::tempdir().unwrap();
    let (tier, output_path) = (cluster.get_tier_directory(), output.path().display());
    let script = format!("tar -C mnt/0 --sparse -c run | tar -C {output_path} -x");
    expect_success(
        Command::new("sh").args(["-c", &script]).current_dir(cluster.get_directory()).output().unwrap(),
    );
    cluster.run_command("restore mnt/0/run");
    assert_sparse(&sparse);
    assert_eq!(sparse.metadata().unwrap().blocks() * 512, 4 * record.len() as u64);
    let modification_time = sparse.metadata().unwrap().modified().unwrap();
    drop(sparse);
    fs::rename(cluster.get_path(0, "run"), cluster.get_path(0, "renamed")).unwrap();
    cluster.stop().unwrap();

    assert_eq!(
        expect_success(run_without_cluster(&format!("tier list {} /run", tier.display()))).lines().count(),
        3
    );
    let extract = format!("tier extract {} /run -o {output_path}/extracted", tier.display());
    expect_success(run_without_cluster(&extract));
    assert_contains(&expect_failure(run_without_cluster(&extract)), "already exists");
    for directory in ["run", "extracted"].map(|name| output.path().join(name)) {
        assert_content(&File::open(directory.join("dense")).unwrap(), &dense);
        assert_content(&File::open(directory.join("empty")).unwrap(), &[]);
        assert_sparse(&File::open(directory.join("sparse")).unwrap());
    }
    assert_eq!(
        fs::metadata(output.path().join("extracted/sparse")).unwrap().modified().unwrap(),
        modification_time
    );
    fs::remove_file(list_objects(&tier).iter().find(|object| object.ends_with("0")).unwrap()).unwrap();
    let extract = format!("tier extract {} /run/dense -o {output_path}/damaged", tier.display());
    assert_contains(&expect_failure(run_without_cluster(&extract)), "/0 is missing");
    assert!(!output.path().join("damaged").exists());
}
