//! A release reads the whole archive copy before it frees anything.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use stripefs_local::NodeName;
use stripefs_local::s3_server::{S3Faults, S3Server};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};
use crate::workload::{MIB, assert_content};

/// Returns the path of chunk `index` of the cluster's copy with ID `copy`.
fn get_chunk_path(cluster: &TestCluster, copy: u64, index: u64) -> PathBuf {
    let archive = cluster.query_json("status")["tier"]["archive"].as_str().unwrap().to_owned();
    cluster.get_tier_directory().join(format!("{archive}/0/{copy}/{index}"))
}

fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

fn get_residency(cluster: &TestCluster) -> String {
    cluster.query_json("archive-state stripefs:/file")["residency"].as_str().unwrap().into()
}

#[test]
fn a_flipped_bit_refuses_a_release_and_makes_archive_replace_the_copy() {
    let cluster = TestCluster::start(3, 1);
    let expected = cluster.create_striped_file("file", "-c 2 -S 1M", 33 * MIB);
    cluster.run_command("archive mnt/0/file");
    flip_bit(&get_chunk_path(&cluster, 1, 1), 9 * MIB as u64);
    assert_contains(&cluster.run_failing_command("release mnt/0/file"), "/0/1/1 is corrupt");
    assert_eq!(get_residency(&cluster), "online");

    cluster.run_command("archive mnt/0/file");
    flip_bit(&get_chunk_path(&cluster, 2, 2), 0);
    assert_contains(&cluster.run_command("archive mnt/0/file"), "archived 33");
    assert!(get_chunk_path(&cluster, 3, 2).exists());
    cluster.run_command("release mnt/0/file");
    assert_eq!(get_residency(&cluster), "released");
    assert_content(&cluster.open_file(0, "file"), &expected);
}

#[test]
fn a_partly_restored_file_keeps_its_restored_bytes_while_its_copy_is_damaged() {
    let cluster = TestCluster::start(3, 2);
    let expected = cluster.create_striped_file("file", "-c 1", 17 * MIB);
    cluster.run_command("archive mnt/0/file");
    cluster.run_command("release mnt/0/file");
    let chunks = [0, 1].map(|index| get_chunk_path(&cluster, 1, index));
    flip_bit(&chunks[1], 100);
    assert_contains(&cluster.run_failing_command("restore mnt/0/file"), "/0/1/1 is corrupt");
    flip_bit(&chunks[0], 100);
    for command in ["archive", "release"] {
        assert_contains(&cluster.run_failing_command(&format!("{command} mnt/0/file")), "is corrupt");
    }
    let (file, mut restored) = (cluster.open_file(1, "file"), vec![0; MIB]);
    file.read_exact_at(&mut restored, 0).unwrap();
    assert!(restored == expected[..MIB]);

    // The file still counts as archived once the objects are back.
    chunks.iter().for_each(|chunk| flip_bit(chunk, 100));
    cluster.run_command("release mnt/0/file");
    assert_content(&file, &expected);
}

#[test]
fn an_object_in_glacier_refuses_a_release_and_fails_a_read_with_its_cause() {
    let (cluster, server) = (TestCluster::start(3, 2), S3Server::start());
    cluster.run_command(&format!("tier configure {}", server.format_arguments()));
    let expected = cluster.create_striped_file("file", "-c 2 -S 1M", 17 * MIB);
    cluster.run_command("archive mnt/0/file");
    for suffix in ["/manifest", "/0/1/1"] {
        server.set_cold_suffix(Some(suffix));
        let error = cluster.run_failing_command("release mnt/0/file");
        assert_contains(&error, &format!("{suffix} is in a storage class that cannot be read"));
        assert_eq!(get_residency(&cluster), "online");
    }
    server.set_cold_suffix(Some("/marker"));
    cluster.run_command(&format!("tier configure {}", server.format_arguments()));
    cluster.run_command("release mnt/0/file");

    server.set_cold_suffix(Some("/0/1/1"));
    let file = cluster.open_file(1, "file");
    assert_eq!(file.read_at(&mut [0; 100], 16 * MIB as u64).unwrap_err().raw_os_error(), Some(libc::EIO));
    let log = fs::read_to_string(cluster.get_log_path(NodeName::for_mount(1))).unwrap();
    assert_contains(&log, "InvalidObjectState");
    assert_contains(&cluster.run_failing_command("restore mnt/0/file"), "InvalidObjectState");
    assert_contains(&cluster.run_command("status"), "InvalidObjectState");

    server.set_cold_suffix(None);
    cluster.run_command("restore mnt/0/file");
    assert_content(&file, &expected);
    wait_until("the cluster is healthy", || cluster.list_health_codes().is_empty());
}

#[test]
fn a_mirror_in_glacier_is_accepted_only_with_all_chunks() {
    let (cluster, [old, new]) = (TestCluster::start(2, 1), [S3Server::start(), S3Server::start()]);
    cluster.run_command(&format!("tier configure {}", old.format_arguments()));
    cluster.create_striped_file("file", "-c 1", 17 * MIB);
    cluster.run_command("archive mnt/0/file");
    cluster.run_command("release mnt/0/file");
    let buckets = [old.get_bucket_directory(), new.get_bucket_directory()];
    // A temporary file of the tier can vanish meanwhile.
    let copy_bucket = || {
        wait_until("the bucket is copied", || {
            Command::new("cp").arg("-aT").args(&buckets).status().unwrap().success()
        })
    };
    copy_bucket();
    assert!(
        Command::new("find")
            .arg(&buckets[1])
            .args(["-path", "*/0/1/1", "-delete"])
            .status()
            .unwrap()
            .success()
    );
    new.set_cold_suffix(Some("/manifest"));
    let configure = format!("tier configure {}", new.format_arguments());
    assert_contains(&cluster.run_failing_command(&configure), "lacks copy");
    old.set_faults(S3Faults { has_empty_listings: true, ..S3Faults::default() });
    assert_contains(&cluster.run_failing_command(&configure), "lacks copy");
    copy_bucket();
    cluster.run_command(&configure);
}

#[test]
fn setstripe_succeeds_right_after_the_release_of_an_open_file() {
    let cluster = TestCluster::start(2, 1);
    let expected = cluster.create_striped_file("file", "-c 1", MIB);
    let file = cluster.open_file(0, "file");
    for command in ["archive", "release", "setstripe -c 2 -S 256K"] {
        cluster.run_command(&format!("{command} mnt/0/file"));
    }
    assert_content(&file, &expected);
    assert_eq!(cluster.list_object_servers("file").len(), 2);
}

#[test]
fn extraction_omits_no_file_that_was_archived_under_a_reused_path() {
    let (cluster, output) = (TestCluster::start(3, 1), tempfile::tempdir().unwrap());
    for name in ["first", "second"] {
        fs::write(cluster.get_path(0, "checkpoint"), name).unwrap();
        cluster.run_command("archive mnt/0/checkpoint");
        fs::rename(cluster.get_path(0, "checkpoint"), cluster.get_path(0, name)).unwrap();
    }
    let (tier, output) = (cluster.get_tier_directory(), output.path());
    cluster.run_command(&format!("tier extract {} / -o {}", tier.display(), output.display()));
    assert_eq!(fs::read(output.join("checkpoint.copy-1")).unwrap(), b"first");
    assert_eq!(fs::read(output.join("checkpoint")).unwrap(), b"second");
}
