//! Data directories of earlier releases, which every later version must open.
//!
//! A fixture is a tar file with the disks of one metadata replica and three storage servers after a crash, the
//! archive tier, each file's content under `expected/`, and the attributes in `manifest.json`. It has no
//! credential, and its one replica needs no peer, so it runs under a new authority on any addresses.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, XattrFlags, fallocate, lgetxattr, llistxattr, setxattr};
use serde_json::{Value, json};
use stripefs_local::{ClusterOptions, NodeKind, NodeName, ServerOptions};

use crate::fixture::{CommandRunner, TestCluster, expect_success, list_all_nodes, wait_until};
use crate::upgrade::Release;
use crate::workload::{KIB, MIB, assert_content, list_items};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const SERVER_COUNT: usize = 3;
const DISKS: [&str; 5] = [
    "nodes/meta-0/data",
    "nodes/storage-0/data",
    "nodes/storage-1/data",
    "nodes/storage-2/data",
    "nodes/archive",
];
const CODED_NAMES: [&str; 3] = ["overwritten", "archived", "filling"];
const ACL_NAME: &str = "system.posix_acl_access";
/// `u::rw-,u:5001:r--,g::---,m::r--,o::---`, as the version and then each entry's tag, permissions and two halves of an ID.
const ACL_WORDS: [u16; 22] = [2, 0, 1, 6, !0, !0, 2, 4, 5001, 0, 4, 0, !0, !0, 16, 4, !0, !0, 32, 0, !0, !0];
/// Exceeds the changes after which a metadata replica writes a checkpoint.
const CHECKPOINTED_CHANGE_SIZE: usize = 56 * MIB;

/// Returns all paths below `directory` in ascending order.
fn list_tree(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        paths.push(entry.path());
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            paths.extend(list_tree(&entry.path()));
        }
    }
    paths.sort();
    paths
}

fn read_extended_attributes(path: &Path) -> BTreeMap<String, Vec<u8>> {
    let (mut names, mut value) = ([0; 1024], [0; 1024]);
    let length = llistxattr(path, &mut names[..]).unwrap();
    let names = str::from_utf8(&names[..length])
        .unwrap()
        .split('\0')
        .filter(|name| name.starts_with("user.") || *name == ACL_NAME);
    let read_value = |name: &str| {
        let length = lgetxattr(path, name, &mut value[..]).unwrap();
        (name.to_owned(), value[..length].to_vec())
    };
    names.map(read_value).collect()
}

/// Reads no file data, which would restore a released file.
fn describe_tree(cluster: &TestCluster) -> BTreeMap<String, Value> {
    let root = cluster.get_mount_point(0);
    let describe_path = |path: PathBuf| {
        let (name, stat) =
            (path.strip_prefix(&root).unwrap().to_str().unwrap(), path.symlink_metadata().unwrap());
        let query = |command: &str| cluster.run_command(&format!("{command} stripefs:/{name}"));
        let description = json!({
            "inode": stat.ino(),
            "mode": stat.mode(),
            "owner": [stat.uid(), stat.gid()],
            "link_count": stat.nlink(),
            "modification_time": [stat.mtime(), stat.mtime_nsec()],
            "link_target": fs::read_link(&path).ok(),
            "extended_attributes": read_extended_attributes(&path),
            "striping": (!stat.is_symlink()).then(|| [query("getstripe -d -c"), query("getstripe -d -S")]),
            "residency": stat.is_file().then(|| cluster.query_json(&format!("archive-state stripefs:/{name}"))["residency"].clone()),
        });
        (name.to_owned(), description)
    };
    list_tree(&root).into_iter().map(describe_path).collect()
}

/// Applies each change to the mount, and to a local directory that becomes the expected content.
struct Writer<'a> {
    cluster: &'a TestCluster,
    roots: [PathBuf; 2],
}

impl Writer<'_> {
    fn change_path(&self, name: &str, change: impl Fn(&Path) -> std::io::Result<()>) {
        self.roots.iter().for_each(|root| change(&root.join(name)).unwrap());
    }

    fn change_file(&self, name: &str, change: impl Fn(File) -> std::io::Result<()>) {
        self.change_path(name, |path| {
            change(File::options().write(true).create(true).truncate(false).open(path)?)
        });
    }

    /// The data compresses well, yet differs for each file, write and KiB.
    fn write_range(&self, name: &str, offset: usize, length: usize) {
        let format_block = |index| format!("{:.<1023}\n", format!("{name} {offset} {index} "));
        let data: String = (0..length.div_ceil(KIB)).map(format_block).collect();
        self.change_file(name, |file| file.write_all_at(&data.as_bytes()[..length], offset as u64));
    }

    fn write_files(&self, directory: &str) {
        let get_name = |name| format!("{directory}/{name}");
        let run =
            |command: &str, name| self.cluster.run_command(&format!("{command} mnt/0/{directory}/{name}"));
        self.change_path(directory, |path| fs::create_dir(path));
        run("setstripe -c 2 -S 128K", "");
        for name in ["striped", "restriped", "migrated", "archived", "released", "truncated", "deleted"] {
            self.write_range(&get_name(name), 0, 300 * KIB + 1);
        }
        self.write_range(&get_name("striped"), 100 * KIB + 7, 60 * KIB);
        self.write_range(&get_name("small-é"), 0, 100);
        self.write_range(&get_name("empty"), 0, 0);
        run("setstripe -E 1M -c 1 -S 1M -E eof -c 3 -S 64K", "sparse");
        self.write_range(&get_name("sparse"), 5, 64 * KIB);
        self.write_range(&get_name("sparse"), 3 * MIB + 11, 70 * KIB);
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.change_file(&get_name("sparse"), |file| Ok(fallocate(file, punch, 4000, 20_000)?));
        self.change_file(&get_name("truncated"), |file| {
            file.set_len(1000).and_then(|()| file.set_len(200_000))
        });
        self.change_path(&get_name("deleted"), |path| fs::remove_file(path));
        self.change_path(&get_name("hard-link"), |path| fs::hard_link(path.with_file_name("striped"), path));
        self.change_path(&get_name("symbolic-link"), |path| symlink("sparse", path));
        let striped = self.roots[0].join(get_name("striped"));
        setxattr(&striped, "user.unit", b"kelvin\0\xff", XattrFlags::empty()).unwrap();
        fs::set_permissions(&striped, fs::Permissions::from_mode(0o604)).unwrap();
        run("migrate -c 3 -S 64K", "restriped");
        run("migrate", "migrated");
        run("archive", "archived");
        run("archive", "released");
        run("release", "released");
        self.write_coded_files(&get_name("coded"));
        self.change_path(&get_name("limited"), |path| fs::create_dir(path));
        self.write_range(&get_name("limited/file"), 0, 100);
        let acl = ACL_WORDS.map(u16::to_le_bytes).concat();
        setxattr(self.roots[0].join(get_name("limited/file")), ACL_NAME, &acl, XattrFlags::empty()).unwrap();
        run("quota set --files 1", "limited");
    }

    /// `filling` is left in a paused restripe, so it has frozen groups too.
    fn write_coded_files(&self, directory: &str) {
        let (cluster, get_name) = (self.cluster, |name| format!("{directory}/{name}"));
        let run = |command: &str, name| cluster.run_command(&format!("{command} mnt/0/{directory}/{name}"));
        self.change_path(directory, |path| fs::create_dir(path));
        run("setstripe -c 2 -S 512K --data-count 2 --parity-count 1", "");
        for name in CODED_NAMES.into_iter().chain(["released"]) {
            self.write_range(&get_name(name), 0, 100);
            self.write_range(&get_name(name), 4 * MIB, MIB);
        }
        // These replace one codeword, and a part of the other.
        self.write_range(&get_name("overwritten"), 4 * MIB + 512 * KIB, 512 * KIB);
        self.write_range(&get_name("overwritten"), 4 * MIB + 1000, 5 * KIB);
        run("archive", "archived");
        run("archive", "released");
        run("release", "released");
        run("migrate --detach -W 64K -S 256K", "filling");
        let find_fill = || {
            let migrations = cluster.query_json("migration list");
            let mut migrations = list_items(&migrations);
            migrations
                .find(|item| item["phase"] == "filling" && item["wait_reason"].is_null())
                .map(|item| item["id"].clone())
        };
        wait_until("the fill runs", || find_fill().is_some());
        cluster.run_command(&format!("migration pause {}", find_fill().unwrap()));
    }
}

fn write_metadata_checkpoint(cluster: &TestCluster) {
    let state = cluster.get_data_directory(NodeName::for_metadata(0)).join("state");
    let measure_state = || {
        list_tree(&state)
            .iter()
            .filter_map(|path| path.metadata().ok())
            .map(|stat| stat.blocks())
            .sum::<u64>()
    };
    let (initial_size, value) = (measure_state(), [0; 60 * KIB]);
    let paths = (0..CHECKPOINTED_CHANGE_SIZE / value.len())
        .map(|index| cluster.get_path(0, format!("filler-{index}")));
    for path in paths.clone() {
        File::create(&path).unwrap();
        setxattr(&path, "user.filler", &value, XattrFlags::empty()).unwrap();
    }
    paths.for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the metadata checkpoint is written", || {
        let size = measure_state();
        thread::sleep(Duration::from_millis(500));
        size > initial_size && size == measure_state()
    });
}

fn run_tar(cluster: &TestCluster, operation: &str, archive: &Path, arguments: &[&str]) {
    let mut command = Command::new("tar");
    command.current_dir(cluster.get_directory()).args([operation, "--gzip", "--file"]).arg(archive);
    expect_success(command.args(arguments).output().unwrap());
}

fn create_cluster(release: Release) -> TestCluster {
    release.create_cluster(&ClusterOptions { server_count: SERVER_COUNT, ..ClusterOptions::default() })
}

fn write_fixture(archive: &Path, release: Release) {
    let cluster = create_cluster(release);
    cluster.start().unwrap();
    cluster.run_command("metadata remove meta-2");
    cluster.run_command("metadata remove meta-1");
    let writer = Writer {
        cluster: &cluster,
        roots: [cluster.get_mount_point(0), cluster.get_directory().join("expected")],
    };
    fs::create_dir(&writer.roots[1]).unwrap();
    writer.write_files("checkpointed");
    for offset in 0..8 {
        writer.write_range("checkpointed/overwritten", offset, MIB);
    }
    // The targets are idle meanwhile, so they compact the overwritten data and write their checkpoints.
    write_metadata_checkpoint(&cluster);
    writer.write_files("logged");

    let servers = cluster.list_nodes(NodeKind::Storage).unwrap();
    let read_index = |&node: &NodeName| fs::read(cluster.get_data_directory(node).join("0/index")).unwrap();
    let mut manifest = describe_tree(&cluster);
    wait_until("the servers crash with writes that only their logs hold", || {
        cluster.start().unwrap();
        // The first write after a restart waits for old leases, and idle targets write a checkpoint meanwhile.
        writer.write_range("logged/restriped", 0, KIB);
        let indexes: Vec<_> = servers.iter().map(read_index).collect();
        writer.write_range("logged/restriped", rand::random_range(1..KIB), 200 * KIB);
        let stat = cluster.get_path(0, "logged/restriped").metadata().unwrap();
        cluster.kill_nodes(&list_all_nodes(&cluster)).unwrap();
        manifest.get_mut("logged/restriped").unwrap()["modification_time"] =
            json!([stat.mtime(), stat.mtime_nsec()]);
        servers.iter().map(read_index).eq(indexes)
    });
    fs::write(cluster.get_directory().join("manifest.json"), json!(manifest).to_string()).unwrap();
    let options = ["--sparse", "--sort=name", "--owner=0", "--group=0", "expected", "manifest.json"];
    run_tar(&cluster, "--create", archive, &[&options[..], &DISKS].concat());
}

/// Runs `prepare` before the first access to a file.
fn verify_fixture(archive: &Path, release: Release, prepare: impl FnOnce(&TestCluster)) -> TestCluster {
    let cluster = create_cluster(release);
    let directory = cluster.get_directory();
    DISKS.iter().for_each(|disk| fs::remove_dir_all(directory.join(disk)).unwrap());
    run_tar(&cluster, "--extract", archive, &["--no-same-owner"]);
    let mut old_manifests = list_tree(&cluster.get_tier_directory());
    old_manifests.retain(|path| {
        path.ends_with("manifest")
            && path.ancestors().nth(2).is_some_and(|group| group.ends_with("0"))
            && fs::read(path).unwrap().starts_with(b"stripefs-archive 1 ")
    });
    [1, 2].into_iter().for_each(|index| cluster.retire_node(NodeName::for_metadata(index)).unwrap());
    cluster.start().unwrap();
    wait_until("the tier is at its new path", || {
        cluster.query_json("status")["tier"]["location"] == cluster.get_tier_directory().to_str().unwrap()
    });
    prepare(&cluster);

    let expected: BTreeMap<String, Value> =
        serde_json::from_slice(&fs::read(directory.join("manifest.json")).unwrap()).unwrap();
    let actual = describe_tree(&cluster);
    assert_eq!(Vec::from_iter(actual.keys()), Vec::from_iter(expected.keys()));
    expected.iter().for_each(|(name, description)| assert_eq!(&actual[name], description, "{name}"));
    assert_eq!(actual["logged/released"]["residency"], "released");
    wait_until("each manifest of an earlier release has an update", || {
        let has_update = |path: &PathBuf| {
            list_tree(&path.with_file_name("updates")).iter().any(|path| path.ends_with("update"))
        };
        old_manifests.iter().all(has_update)
    });
    // Quotas exist from format version 3.
    for directory in expected.keys().filter(|name| name.ends_with("/limited")) {
        let error = File::create(cluster.get_path(0, directory).join("excess")).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::QuotaExceeded);
    }
    // Format version 1 has no coded files.
    for directory in expected.keys().filter(|name| name.ends_with("/coded")) {
        for name in CODED_NAMES {
            let layout = cluster.query_json(&format!("getstripe stripefs:/{directory}/{name}"));
            let expected_count = if name == "filling" { 2 } else { 1 };
            assert_eq!(list_items(&layout["groups"]).count(), expected_count, "{directory}/{name}");
        }
    }
    for name in expected.iter().filter(|(_, entry)| !entry["residency"].is_null()).map(|(name, _)| name) {
        let content = fs::read(directory.join("expected").join(name)).unwrap();
        assert_content(&File::open(cluster.get_path(0, name)).unwrap(), &content);
    }
    for migration in list_items(&cluster.query_json("migration list")) {
        cluster.run_command(&format!("migration resume {}", migration["id"]));
    }
    cluster.run_command("migration wait");
    cluster.run_command("wait");
    cluster.run_command("mirror verify stripefs:/");
    cluster.run_command("fsck");
    cluster
}

/// Converts two files of a fixture to a code and back, while they are open.
fn convert_files(cluster: &TestCluster) {
    cluster.add_servers(1, &ServerOptions::default()).unwrap();
    for name in ["checkpointed/overwritten", "logged/striped"] {
        let file = File::open(cluster.get_path(0, name)).unwrap();
        let mut content = fs::read(cluster.get_directory().join("expected").join(name)).unwrap();
        let min_shard_bytes = content.len().min(MIB) as u64 * 3 / 2;
        for (flags, is_coded) in [("--data-count 2 --parity-count 1 -S 1M", true), ("-N 2", false)] {
            // A file of up to 4 MiB stays inline.
            content.resize(content.len() + 4 * MIB, 0);
            let writer = File::options().write(true).open(cluster.get_path(0, name)).unwrap();
            writer.write_all_at(b"end", content.len() as u64).unwrap();
            content.extend(b"end");
            cluster.run_command(&format!("migrate {flags} stripefs:/{name}"));
            assert_content(&file, &content);
            // Only the sweep after the seal measures the shards.
            drop(writer);
            wait_until("the shards hold the old data only if the file is coded", || {
                let layout = cluster.query_json(&format!("getstripe stripefs:/{name}"));
                let groups = layout["groups"].as_array().into_iter().flatten();
                let shards = groups.flat_map(|group| group["shards"].as_array().unwrap());
                let shard_bytes: u64 = shards.map(|shard| shard["stored_bytes"].as_u64().unwrap()).sum();
                if is_coded { shard_bytes >= min_shard_bytes } else { shard_bytes == 0 }
            });
            cluster.run_command(&format!("mirror verify stripefs:/{name}"));
        }
    }
    cluster.run_command("fsck");
}

fn finalize_upgrade(cluster: &TestCluster) {
    let is_reported_as_due = || cluster.run_command("status").contains("upgrade: not finalized");
    assert!(is_reported_as_due());
    wait_until("the upgrade is finalized", || {
        cluster.build_command("upgrade finalize").output().unwrap().status.success()
    });
    assert!(!is_reported_as_due());
}

/// Reads the files of one cluster before its finalization, and those of another after it.
fn verify_upgrade(archive: &Path) {
    thread::scope(|scope| {
        scope.spawn(|| convert_files(&verify_fixture(archive, Release::Current, finalize_upgrade)));
        let cluster = verify_fixture(archive, Release::Current, |_| {});
        convert_files(&cluster);
        finalize_upgrade(&cluster);
        cluster.run_command("fsck");
    });
}

fn list_fixtures() -> Vec<PathBuf> {
    let archives = list_tree(Path::new(FIXTURE_DIRECTORY));
    assert!(!archives.is_empty());
    archives
}

#[test]
fn data_directory_of_every_release_opens_with_all_its_bytes_and_converts_online() {
    thread::scope(|scope| {
        for archive in list_fixtures() {
            let thread = thread::Builder::new().name(archive.file_name().unwrap().display().to_string());
            thread.spawn_scoped(scope, move || verify_upgrade(&archive)).unwrap();
        }
    });
}

#[test]
fn previous_release_opens_its_own_fixture() {
    verify_fixture(list_fixtures().last().unwrap(), Release::Previous, |_| {});
}

/// A committed fixture lacks the commands that were added between its creation and its release.
#[test]
fn this_build_opens_a_fixture_that_the_previous_release_writes() {
    let directory = tempfile::tempdir().unwrap();
    let archive = directory.path().join("previous.tar.gz");
    write_fixture(&archive, Release::Previous);
    verify_fixture(&archive, Release::Current, finalize_upgrade);
}

/// With `STRIPEFS_WRITE_FIXTURE` set, the result becomes this version's fixture, unless that exists.
#[test]
fn this_build_reads_the_fixture_that_it_writes() {
    let directory = tempfile::tempdir().unwrap();
    let name = concat!(env!("CARGO_PKG_VERSION"), ".tar.gz");
    let archive = directory.path().join(name);
    write_fixture(&archive, Release::Current);
    verify_fixture(&archive, Release::Current, |_| {});
    if std::env::var_os("STRIPEFS_WRITE_FIXTURE").is_some() {
        let path = Path::new(FIXTURE_DIRECTORY).join(name);
        assert!(!path.exists(), "{path:?} exists; the fixture of a release never changes");
        fs::copy(archive, path).unwrap();
    }
}
