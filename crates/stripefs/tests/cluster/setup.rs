//! Joining machines, the mount helper, and replacing replicas and disks.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::fs::statfs;
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::process::{Pid, Signal, kill_process};
use stripefs_node::configuration::Configuration;
use stripefs_protocol::storage::{ReadClock, StorageError};
use stripefs_rpc::{CallError, Credential, Lane, TlsTransport, Transport};

use crate::fixture::{
    CONDITION_TIMEOUT, CommandRunner, assert_contains, build_command, expect_success, wait_until,
};
use crate::lifecycle::{ChildGuard, count_processes_using, is_mounted_below};
use crate::machines::Machines;
use crate::workload::{MIB, generate_data};

/// Returns what changes when a file below `directory` is written or replaced.
fn list_file_versions(directory: &Path) -> Vec<(PathBuf, u64, i64)> {
    let mut versions = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        if metadata.is_file() {
            versions.push((entry.path(), metadata.ino(), metadata.mtime_nsec()));
        }
    }
    versions.sort();
    versions
}

#[test]
fn set_up_commands_are_safe_to_repeat_and_refuse_mix_ups() {
    let mut machines = Machines::start();
    machines.start_server(11, &["disk11"]);
    let list_versions = |machines: &Machines| {
        ["admin", "issued/s11", "m1", "s11"].map(|name| list_file_versions(&machines.get_path(name)))
    };
    let versions = list_versions(&machines);
    let addresses = [1, 2, 3].map(|index| machines.get_address(index)).join(" ");
    assert_contains(
        &machines.run_command(&format!("cluster create admin --metadata {}", addresses.replace(' ', ","))),
        "kept",
    );
    let output = machines.run_command("credential issue --role server --hosts s[11-14] issued");
    assert_contains(&output, "wrote 1 and kept 3");
    machines.stop_node("s11");
    machines.start_server(11, &["disk11"]);

    // A replacement disk must rejoin as a new replica, even if a script repeats the first command.
    machines.stop_node("m1");
    fs::remove_dir_all(machines.get_path("m1/data")).unwrap();
    machines.start_metadata_replica(1, "--new-cluster");
    machines.wait_for_log("m1", "this metadata replica is empty");

    machines.run_command("cluster create other --metadata a,b,c");
    machines.run_command("--cluster other credential issue --role server --name s11 other/s11");
    let cases = [
        ("cluster create admin --metadata a,b,c", "already exists"),
        ("credential issue --role client --hosts s11 issued", "with the role Server"),
        ("--cluster s11 join server --from issued/s12", "the name \"s11\""),
        ("--cluster s11 join server --from other/s11", "another cluster"),
        ("--cluster s11 join client", "expected Client"),
        ("--cluster s11 join server --target absent", "not an existing directory"),
        ("--cluster s11 join server --target /", "on the root file system"),
        ("--cluster s11 join server --target disk11 disk11/", "listed twice"),
        ("--cluster s11 join server --target m2/data --allow-root-file-system", "disk11\" holds data"),
        ("--cluster m2 join metadata --directory disk11 --allow-root-file-system", "data\" holds data"),
        ("--cluster m1 join metadata --log-filter verbose", "process.log_filter"),
        ("--cluster s11 status", "s11/credential.pem\" has the role Server"),
        ("--cluster new join server --target disk11", "--from is missing"),
    ];
    for (arguments, expected) in cases {
        assert_contains(&machines.run_failing_command(arguments), expected);
    }
    expect_success(
        machines.build_command("--cluster s11 join server").env("STRIPEFS_LOG", "trace").output().unwrap(),
    );
    assert_eq!(list_versions(&machines), versions);
    machines.run_command("--cluster s11 join server --target other --allow-root-file-system --abandon-data");
}

#[test]
fn nodes_start_in_any_order_and_wait_needs_storage_servers() {
    let mut machines = Machines::start();
    wait_until("`wait` reports that no server has registered", || {
        machines
            .run_failing_command("wait --timeout 0")
            .contains("of the failure domains, 0 can take new data")
    });
    machines.start_server(11, &["disk11"]);
    ["s11", "m1", "m2", "m3"].into_iter().for_each(|name| machines.stop_node(name));

    let socket = UnixDatagram::bind(machines.get_path("notify")).unwrap();
    socket.set_read_timeout(Some(CONDITION_TIMEOUT)).unwrap();
    let mut command = machines.build_command("--cluster s11 server run");
    let _server = ChildGuard(
        command.env("NOTIFY_SOCKET", machines.get_path("notify")).stderr(Stdio::null()).spawn().unwrap(),
    );
    let mut message = [0; 64];
    socket.recv(&mut message).unwrap();
    assert!(message.starts_with(b"READY=1"));
    ["m1", "m2", "m3"].into_iter().for_each(|name| machines.start_node(name));
    machines.start_server(12, &["disk12"]);
    machines.run_command("wait");
}

#[test]
fn files_saved_on_windows_and_the_name_of_a_replaced_replica_cause_no_message() {
    let machines = Machines::start();
    let mut configuration = Configuration::read(&machines.get_path("admin")).unwrap();
    // The wildcard address fails like an unknown name, and needs no name server.
    configuration.metadata_addresses.push("0.0.0.0:7400".into());
    configuration.save(&machines.get_path("admin")).unwrap();
    for path in ["admin/stripefs.toml", "admin/credential.pem"].map(|name| machines.get_path(name)) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    }
    wait_until("`status` succeeds without a message", || {
        let output = machines.build_command("status").output().unwrap();
        output.status.success() && output.stderr.is_empty()
    });
}

#[test]
fn mount_helper_returns_once_mounted_and_its_process_ends_with_the_mount() {
    let mut machines = Machines::start();
    machines.start_server(11, &["disk11"]);
    machines.start_server(12, &["disk12"]);
    machines.mount();
    // systemd finds the options of fstab by this source.
    let expected = format!("client {} fuse.stripefs", machines.get_path("mnt").display());
    assert_contains(&fs::read_to_string("/proc/self/mounts").unwrap(), &expected);
    fs::write(machines.get_path("mnt/file"), "content").unwrap();
    machines.mount();
    let process_count = count_processes_using(&machines.get_path("client"));
    assert_eq!(process_count, 2, "a repeated call adds no process to the supervisor and its worker");
    machines.unmount();
    wait_until("the mount's process has exited", || count_processes_using(&machines.get_path("client")) == 0);

    expect_success(machines.build_helper_command("client", "ro,unknown").arg("-s").output().unwrap());
    assert_eq!(fs::read(machines.get_path("mnt/file")).unwrap(), b"content");
    assert_eq!(fs::write(machines.get_path("mnt/file"), "").unwrap_err().raw_os_error(), Some(libc::EROFS));
    machines.unmount();

    let cases = [("client", "sotf", "\"sotf\""), ("absent", "rw", "absent"), ("s11", "rw", "role may not")];
    for (configuration, options, expected) in cases {
        let output = machines.build_helper_command(configuration, options).output().unwrap();
        assert_eq!(output.status.code(), Some(32));
        assert_contains(&String::from_utf8_lossy(&output.stderr), expected);
        assert!(!is_mounted_below(&machines.get_path("mnt")));
    }
}

#[test]
fn mount_helper_keeps_a_configured_read_only_option() {
    let machines = Machines::start();
    wait_until("a leader answers", || machines.build_command("status").output().unwrap().status.success());
    machines.run_command("--cluster client join client --from issued/compute --threads 2 -o ro");
    expect_success(machines.build_helper_command("client", "rw,_netdev").output().unwrap());
    assert_eq!(fs::create_dir(machines.get_path("mnt/new")).unwrap_err().raw_os_error(), Some(libc::EROFS));
}

#[test]
fn dead_mount_stays_until_its_replacement_can_mount() {
    let machines = Machines::start();
    wait_until("a leader answers", || machines.build_command("status").output().unwrap().status.success());
    machines.mount();
    let read_pid = || machines.query_json("client list")[0]["pid"].as_i64();
    wait_until("the mount has a session", || read_pid().is_some());
    kill_process(Pid::from_raw(read_pid().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    wait_until("the mount is dead", || statfs(machines.get_path("mnt")).err() == Some(Errno::NOTCONN));
    // The metadata service refuses a server's credential.
    assert_eq!(machines.build_helper_command("m1", "rw").output().unwrap().status.code(), Some(32));
    assert_eq!(
        fs::write(machines.get_path("mnt/file"), "").unwrap_err().raw_os_error(),
        Some(libc::ENOTCONN)
    );
    machines.mount();
    fs::write(machines.get_path("mnt/file"), "").unwrap();
}

#[test]
fn nodes_follow_the_replacement_of_all_metadata_replicas() {
    let mut machines = Machines::start();
    machines.start_server(11, &["disk11"]);
    machines.start_server(12, &["disk12"]);
    machines.mount();
    (4..=6).for_each(|index| machines.start_metadata_replica(index, ""));
    let add = |index| {
        machines.build_command(&format!("metadata add {}", machines.get_address(index))).spawn().unwrap()
    };
    for child in [4, 5, 6].map(add) {
        expect_success(child.wait_with_output().unwrap());
    }
    for index in 1..=3 {
        machines.run_command(&format!("metadata remove {}", machines.get_address(index)));
        machines.stop_node(&format!("m{index}"));
    }
    fs::write(machines.get_path("mnt/file"), "content").unwrap();

    // Every configuration still lists only the old replicas.
    machines.unmount();
    machines.stop_node("s11");
    machines.start_node("s11");
    machines.run_command("credential issue --role server --hosts s14 issued");
    machines.start_server(14, &["disk14"]);
    machines.mount();
    machines.run_command("wait");
    assert_eq!(fs::read(machines.get_path("mnt/file")).unwrap(), b"content");
}

#[test]
fn revoked_credential_is_refused_on_open_connections_and_after_a_restart() {
    let mut machines = Machines::start();
    machines.start_server(11, &["disk11"]);
    machines.start_server(12, &["disk12"]);
    machines.mount();
    fs::write(machines.get_path("mnt/file"), "content").unwrap();
    for (name, expected) in
        [("administrator", "own credential"), ("m[2-5]", "metadata remove"), ("s12", "server remove")]
    {
        assert_contains(&machines.run_failing_command(&format!("credential revoke {name}")), expected);
    }
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _context = tokio.enter();
    let transport: Arc<dyn Transport> =
        TlsTransport::new(&Credential::load(machines.get_path("client/credential.pem")).unwrap());
    let address = machines.get_address(11).parse().unwrap();
    let call_server = || tokio.block_on(transport.call(address, Lane::Control, ReadClock)).map(drop);
    let refusal = Err(CallError::Service(StorageError::PermissionDenied));
    assert_eq!(call_server(), Ok(()));

    assert_eq!(machines.run_command("credential revoke compute"), "revoked: compute\n");
    assert_eq!(call_server(), refusal);
    assert_eq!(fs::read(machines.get_path("mnt/file")).unwrap_err().raw_os_error(), Some(libc::EACCES));
    assert_contains(&machines.run_failing_command("--cluster client getstripe stripefs:/file"), "revoked");
    machines.stop_node("s11");
    machines.start_node("s11");
    wait_until("the restarted server answers", || !matches!(call_server(), Err(CallError::Rpc(_))));
    assert_eq!(call_server(), refusal);

    assert_eq!(machines.run_command("credential revoke --undo compute"), "");
    assert_eq!(fs::read(machines.get_path("mnt/file")).unwrap(), b"content");
}

#[test]
fn revocation_reads_a_host_list_and_reports_a_similar_name_that_keeps_its_access() {
    let mut machines = Machines::start();
    machines.start_server(11, &["disk11"]);
    machines.start_server(12, &["disk12"]);
    machines.mount();
    fs::write(machines.get_path("mnt/file"), "content").unwrap();
    let message = machines.run_failing_command("credential revoke Compute.example.org");
    assert_contains(&message, r#"keep their access: ["compute"]"#);
    let output =
        machines.build_command("credential revoke").args(["a\nb", "\u{feff}c\r", "compute\r"]).output();
    let ambiguous = machines.build_command("credential revoke").arg("ops team").output();
    assert_contains(&crate::fixture::expect_failure(ambiguous.unwrap()), "--name");
    let expected_lines =
        ["Compute.example.org", "a", "b", "c", "compute"].map(|name| format!("revoked: {name}\n"));
    assert_eq!(crate::fixture::expect_success(output.unwrap()), expected_lines.concat());
    assert_contains(&machines.run_command("credential revoke --name ops#1"), "revoked: ops#1\n");
    assert_eq!(fs::read(machines.get_path("mnt/file")).unwrap_err().raw_os_error(), Some(libc::EACCES));
}

#[test]
fn a_revoked_list_includes_the_name_with_its_text() {
    let machines = Machines::start();
    let ambiguous = machines.build_command("credential revoke").arg("Smith, Alice").output();
    assert_contains(&crate::fixture::expect_failure(ambiguous.unwrap()), "--name");
    assert_eq!(machines.run_command("credential revoke ops[2]"), "revoked: ops2\nrevoked: ops[2]\n");
    machines.run_command("credential revoke c[1-2]");
    let output = machines.run_command("credential revoke --undo ops[2] c[1-2]");
    assert_eq!(Vec::from_iter(output.lines().filter_map(|line| line.strip_prefix("revoked: "))), ["ops2"]);
}

#[test]
#[should_panic(expected = "the separate revocations are undone")]
fn the_undo_of_a_name_with_a_comma_keeps_separate_revocations() {
    let machines = Machines::start();
    machines.run_command("credential revoke --name a,b");
    machines.run_command("credential revoke a b");
    let output = machines.run_command("credential revoke --undo a,b");
    assert!(output.contains("revoked: a\n"), "the separate revocations are undone");
}

/// A file system that is unmounted when it is dropped.
struct Disk(PathBuf);

impl Disk {
    fn mount_new(mount_point: PathBuf) -> Self {
        fs::create_dir_all(&mount_point).unwrap();
        mount("disk", &mount_point, "tmpfs", MountFlags::empty(), c"size=2g").unwrap();
        Self(mount_point)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        unmount(&self.0, UnmountFlags::DETACH).unwrap();
    }
}

#[test]
fn failed_disk_is_replaced_and_its_empty_mount_point_is_never_formatted() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: mounting a tmpfs needs root");
    }
    let mut machines = Machines::start();
    let [failing, intact] = ["disk0", "disk1"].map(|name| Disk::mount_new(machines.get_path(name)));
    machines.start_server(11, &["disk0", "disk1/target"]);
    machines.start_server(12, &["disk2", "disk3"]);
    machines.mount();
    machines.run_command("setstripe -c -1 -S 64K mnt/file");
    let expected = generate_data(1, MIB);
    fs::write(machines.get_path("mnt/file"), &expected).unwrap();
    let count_targets =
        |machines: &Machines| machines.query_json("server list")[0]["targets"].as_array().unwrap().len();

    // The machine reboots, and one disk does not come back.
    machines.stop_node("s11");
    drop(failing);
    machines.start_node("s11");
    machines.wait_for_log("s11", "its disk is not mounted");
    wait_until("the lost replicas are rebuilt", || count_targets(&machines) == 1);
    machines.run_command("wait");
    assert_contains(&machines.run_command("status"), "disk0 on s11");
    assert_eq!(fs::read_dir(machines.get_path("disk0")).unwrap().count(), 0);

    machines.stop_node("s11");
    let replacement = Disk::mount_new(machines.get_path("disk0"));
    machines.start_node("s11");
    machines.run_command("wait");
    assert_eq!(count_targets(&machines), 2);
    assert_contains(&machines.run_command("status"), "health: ok");
    machines.run_command("fsck");
    machines.run_command("mirror verify stripefs:/file");
    assert!(fs::read(machines.get_path("mnt/file")).unwrap() == expected);

    machines.stop_node("s11");
    drop((replacement, intact));
    assert_contains(&machines.run_failing_command("--cluster s11 server run"), "its disk is not mounted");
}

#[test]
fn man_pages_and_completions_cover_the_commands() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(build_command(["generate", "man"]).arg(directory.path()).output().unwrap());
    let read_page = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    assert_contains(&read_page("stripefs-server-drain.1"), "\nstripefs server drain \\-\\-cancel s7\n");
    assert_contains(&read_page("mount.stripefs.8"), "_netdev");
    let script = directory.path().join("completions");
    fs::write(&script, expect_success(build_command(["generate", "completions", "bash"]).output().unwrap()))
        .unwrap();
    let complete = r#". "$0"; COMP_WORDS=(stripefs server dr); COMP_CWORD=2; _stripefs stripefs dr server; echo $COMPREPLY"#;
    assert_eq!(
        expect_success(Command::new("bash").args(["-c", complete]).arg(script).output().unwrap()),
        "drain\n"
    );
}
