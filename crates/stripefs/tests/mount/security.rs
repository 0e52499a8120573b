//! Roles, root squash and secrets, as the users of a cluster see them.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Output;

use stripefs_client::{Client, ClientOptions, Error, FileError, OpenOptions};
use stripefs_local::NodeKind;
use stripefs_node::configuration::Configuration;

use crate::fixture::{
    CommandRunner, EXECUTABLE, assert_contains, expect_failure, expect_success, list_all_nodes,
};
use crate::support::*;
use crate::system_calls::get_errno;
use crate::threads::run_as_user;

const OWNER: u32 = 5001;
const STRANGER: u32 = 5002;
const NOBODY: u32 = 65_534;

fn get_mode(path: impl AsRef<Path>) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o7777
}

fn set_mode(path: impl AsRef<Path>, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

pub fn load_client_options(directory: &Path) -> ClientOptions {
    Configuration::load(directory).unwrap().get_client_options().unwrap()
}

pub fn run_future<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// Restarts the metadata replicas and the storage servers with changed configurations.
fn reconfigure_servers(cluster: &TestCluster, change: impl Fn(&mut Configuration)) {
    let nodes =
        [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.list_nodes(kind).unwrap()).concat();
    cluster.kill_nodes(&nodes).unwrap();
    for directory in nodes.iter().map(|node| cluster.get_node_directory(*node)) {
        let mut configuration = Configuration::read(&directory).unwrap();
        change(&mut configuration);
        configuration.save(&directory).unwrap();
    }
    cluster.start().unwrap();
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.into()] };
    entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

#[test]
fn library_example_runs() {
    let directory = SharedDirectory::create();
    let options = load_client_options(directory.cluster.get_directory());
    run_future(crate::example::write_and_verify_checkpoint(&options)).unwrap();
}

#[test]
fn client_credential_neither_administers_nor_serves() {
    let cluster = start_cluster(1);
    fs::write(cluster.get_path(0, "file"), "data").unwrap();
    cluster.run_command("credential issue --role client --name node node");
    cluster.run_command("--cluster node getstripe stripefs:/file");
    for command in [
        "status",
        "migrate stripefs:/file",
        "migration list",
        "server drain 0",
        "server remove --force 0",
        "archive stripefs:/file",
        "tier configure node",
    ] {
        assert_contains(&cluster.run_failing_command(&format!("--cluster node {command}")), "role");
    }
    let address = cluster.get_address(cluster.list_nodes(NodeKind::Storage).unwrap()[0]).unwrap();
    for command in ["server run --target node", "metadata run --directory node"] {
        let error = cluster.run_failing_command(&format!("--cluster node {command} --address {address}"));
        assert_contains(&error, "--role server");
    }
    let error =
        cluster.run_failing_command("--cluster node credential issue --role administrator --name x x");
    assert_contains(&error, "can issue credentials");

    set_mode(cluster.get_directory().join("node/credential.pem"), 0o640);
    assert_contains(&cluster.run_failing_command("--cluster node getstripe stripefs:/file"), "expected 0600");
}

#[test]
fn root_is_squashed_unless_the_configuration_says_otherwise() {
    let cluster = start_cluster(1);
    let [private, public] = ["private", "public"].map(|name| cluster.get_path(0, name));
    fs::write(&private, "secret").unwrap();
    chown(&private, Some(OWNER), None).unwrap();
    set_mode(&private, 0o640);
    set_mode(cluster.get_path(0, ""), 0o1777);

    reconfigure_servers(&cluster, |configuration| configuration.metadata.squash_root = None);
    assert_eq!(get_errno(fs::read(&private)), libc::EACCES);
    assert_eq!(get_errno(fs::remove_file(&private)), libc::EPERM);
    assert_eq!(get_errno(chown(&private, Some(0), None)), libc::EPERM);
    fs::write(&public, "text").unwrap();
    assert_eq!(fs::metadata(&public).unwrap().uid(), NOBODY);
    chown(&public, Some(NOBODY), Some(NOBODY)).unwrap();
    let administrator_mount = ExtraMount::start(&cluster, "ro");
    assert_eq!(fs::read(administrator_mount.get_path().join("private")).unwrap(), b"secret");
}

#[test]
fn bench_drains_as_root_under_root_squash_but_not_without_its_load() {
    let cluster = start_cluster(1);
    let private = cluster.get_path(0, "private");
    fs::create_dir(&private).unwrap();
    reconfigure_servers(&cluster, |configuration| configuration.metadata.squash_root = None);
    let flags = "--scenario checkpoint --clients 2 --writers 2 --size 2M --duration 1 --drain 1";

    let read_only_mount = ExtraMount::start(&cluster, "ro");
    let command = format!("bench {} {flags}", read_only_mount.get_path().display());
    let output = cluster.build_command(&command).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "not started, because the load has failed");
    expect_failure(output);
    assert!(!cluster.run_command("server list").contains("drain"));

    cluster.run_command(&format!("bench {} {flags}", private.display()));
    cluster.run_command("server safe-to-destroy 1");
    assert_eq!(fs::read_dir(&private).unwrap().count(), 0);
}

#[test]
fn user_manages_own_files_and_cannot_reach_those_of_others() {
    let cluster = start_cluster(1);
    let (directory, mount_point) = (cluster.get_directory(), cluster.get_path(0, ""));
    set_mode(directory, 0o755);
    set_mode(&mount_point, 0o1777);
    // The build directory may be private.
    let executable = directory.join("stripefs");
    assert!(std::process::Command::new("cp").arg(EXECUTABLE).arg(&executable).status().unwrap().success());
    let run_as = |id: u32, arguments: &str| -> Output {
        let mut command = std::process::Command::new(&executable);
        command.args(arguments.split(' ')).uid(id).gid(id).current_dir(&mount_point);
        command.env("STRIPEFS_CLUSTER", directory).output().unwrap()
    };

    expect_success(run_as(OWNER, "setstripe -c 2 -S 64K file"));
    expect_success(run_as(OWNER, "setstripe -c 2 empty"));
    assert_eq!(expect_success(run_as(OWNER, "getstripe -c file")).trim(), "2");
    run_as_user(OWNER, &[], &mount_point, || {
        set_mode("file", 0o600);
        fs::write("file", "secret").unwrap();
    });
    cluster.run_command("archive mnt/0/file");
    cluster.run_command("release mnt/0/file");
    assert_contains(&expect_failure(run_as(STRANGER, "setstripe -c 1 empty")), "not permitted");
    for command in ["restore file", "migrate file", "getstripe stripefs:/file", "status"] {
        assert_contains(&expect_failure(run_as(STRANGER, command)), "ermission denied");
    }
    expect_success(run_as(OWNER, "restore file"));

    let node_directory = cluster.get_node_directory(cluster.list_nodes(NodeKind::Mount).unwrap()[0]);
    let options = load_client_options(&node_directory);
    run_as_user(STRANGER, &[], &mount_point, || {
        assert!(matches!(run_future(Client::connect(&options)), Err(Error::Credential(_))));
        for path in [directory.join("credential.pem"), directory.join("authority.pem"), node_directory] {
            assert_eq!(get_errno(fs::File::open(path)), libc::EACCES);
        }
        for name in ["identity", "striping", "archive"] {
            let mut value = [0; 4096];
            let length =
                rustix::fs::getxattr("file", format!("system.stripefs.{name}.0"), &mut value).unwrap();
            assert!(!value[..length].windows(6).any(|window| window == b"secret"));
        }
    });

    // A service that has loaded the credential and then dropped its privileges acts as its new user.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(&options)).unwrap();
    let read_as = |id| {
        let file_system = run_as_user(id, &[], &mount_point, || client.get_file_system());
        runtime.block_on(async {
            file_system.open_file("/file", &OpenOptions::for_reading()).await?.read_at(0, 9).await
        })
    };
    assert_eq!(read_as(STRANGER), Err(FileError::AccessDenied.into()));
    assert_eq!(read_as(OWNER).unwrap(), "secret");
}

#[test]
fn secrets_and_file_content_stay_in_private_files_and_out_of_the_logs() {
    const CONTENT: &str = "confidential content";
    let cluster = start_cluster(1);
    reconfigure_servers(&cluster, |configuration| configuration.process.log_filter = Some("trace".into()));
    fs::write(cluster.get_path(0, "file"), CONTENT).unwrap();
    cluster.run_command("migrate mnt/0/file");
    cluster.run_command("archive mnt/0/file");
    let nodes = list_all_nodes(&cluster);
    cluster.kill_nodes(&nodes).unwrap();

    let mut files = list_files(&cluster.get_directory().join("nodes"));
    files.extend(["credential.pem", "authority.pem"].map(|name| cluster.get_directory().join(name)));
    let mut secrets = vec![CONTENT.to_owned(), format!("{:?}", CONTENT.as_bytes()).replace(['[', ']'], "")];
    for path in files.iter().filter(|path| path.extension() == Some("pem".as_ref())) {
        assert_eq!(get_mode(path), 0o600, "{path:?}");
        let text = fs::read_to_string(path).unwrap();
        secrets
            .push(text.lines().skip_while(|line| !line.contains("BEGIN PRIVATE KEY")).nth(2).unwrap().into());
    }
    assert_eq!(secrets.len(), 4 + nodes.len());
    for node in cluster.list_nodes(NodeKind::Metadata).unwrap() {
        assert_eq!(get_mode(cluster.get_node_directory(node).join("data")), 0o700);
    }
    let is_data = |path: &&PathBuf| {
        path.to_string_lossy().contains("/data/0/") || path.starts_with(cluster.get_tier_directory())
    };
    assert!(files.iter().filter(is_data).count() > 3);
    for path in files.iter().filter(is_data) {
        assert_eq!(get_mode(path) & 0o077, 0, "{path:?}");
    }
    let logs: String =
        nodes.iter().map(|node| fs::read_to_string(cluster.get_log_path(*node)).unwrap()).collect();
    assert!(logs.contains("TRACE"));
    assert_eq!(secrets.iter().position(|secret| logs.contains(secret)), None);
}
