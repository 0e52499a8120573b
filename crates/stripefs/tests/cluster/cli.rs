//! The output and the errors of commands.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;

use stripefs_local::{ClusterOptions, LocalCluster};

use crate::fixture::{
    CommandRunner, TestCluster, assert_contains, build_command, expect_failure, expect_success, get_launcher,
    wait_until,
};
use crate::workload::{MIB, assert_content};

#[test]
fn striping_is_set_and_shown_through_mounts_and_cluster_paths() {
    let cluster = TestCluster::start(4, 1);
    fs::create_dir(cluster.get_path(0, "run")).unwrap();
    cluster.run_command("setstripe -c 3 -S 128K stripefs:/run");
    fs::write(cluster.get_path(0, "run/file"), "data").unwrap();
    assert_eq!(cluster.run_command("getstripe -c mnt/0/run/file"), "3\n");
    assert_eq!(cluster.run_command("getstripe -S stripefs:/run/file"), "131072\n");
    assert_eq!(
        cluster.run_command("getstripe -r -c -N stripefs:/run"),
        "stripefs:/run: stripe_count=3 mirror_count=2\nstripefs:/run/file: stripe_count=3 mirror_count=2\n"
    );
    cluster.run_command("setstripe -d mnt/0/run");
    assert_eq!(cluster.query_json("getstripe mnt/0/run")["is_cluster_default"], true);

    cluster.create_striped_file("placed", "-c 1 -i 2 -N 3", 1);
    assert_eq!(cluster.run_command("getstripe -i mnt/0/placed"), "2\n");
    assert_eq!(cluster.list_file_servers("placed").len(), 3);

    assert_contains(&cluster.run_failing_command("setstripe -c 2 mnt/0/run/file"), "has been written");
    assert_eq!(fs::read(cluster.get_path(0, "run/file")).unwrap(), b"data");
    assert_contains(&cluster.run_failing_command("setstripe -c 2 outside"), "not in a stripefs mount");
    assert!(!cluster.get_directory().join("outside").exists());
    assert_contains(
        &cluster.run_failing_command("setstripe -p absent mnt/0/new"),
        "mnt/0/new: the cluster refuses",
    );
    // A bad value creates no node, whose configuration would fail all later commands.
    assert_contains(&cluster.run_failing_command("server add --capacity 0"), "server.capacity_bytes");
    cluster.run_command("cluster up --servers 4");

    // One bad path does not keep the others from being shown.
    let output = cluster.build_command("getstripe -c mnt/0/missing mnt/0/run/file").output().unwrap();
    assert_eq!(output.stdout, b"mnt/0/run/file: stripe_count=3\n");
    assert_contains(&expect_failure(output), "mnt/0/missing");
}

#[test]
fn names_are_escaped_and_a_closed_pipe_is_silent() {
    let cluster = TestCluster::start(2, 1);
    fs::write(cluster.get_path(0, OsStr::from_bytes(b"a\x1b[2J\n\xff")), "data").unwrap();
    assert_contains(&cluster.run_command("getstripe -r mnt/0"), r"mnt/0/a\u{1b}[2J\n\xff: generation");
    for arguments in ["status", "getstripe -r mnt/0"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = cluster.build_command(arguments).stdout(writer).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 141)) && output.stderr.is_empty(), "{output:?}");
    }
}

#[test]
fn setstripe_keeps_the_pool_and_statvfs_reports_it() {
    let cluster = TestCluster::start(2, 1);
    cluster.run_command("server add --count 2 --pool flash --capacity 1G");
    let get_pool = |name| cluster.run_command(&format!("getstripe -p mnt/0/{name}")).trim().to_owned();
    fs::create_dir(cluster.get_path(0, "run")).unwrap();
    let no_pool = get_pool("run");
    cluster.run_command("setstripe -p flash mnt/0/run");
    cluster.run_command("setstripe -c 1 mnt/0/run");
    cluster.run_command("setstripe -c 2 mnt/0/run/mounted stripefs:/run/direct");
    cluster.run_command("setstripe -S 1M mnt/0/run/mounted stripefs:/run/direct");
    assert_eq!(["run", "run/mounted", "run/direct"].map(get_pool), ["flash"; 3]);
    fs::write(cluster.get_path(0, "run/mounted"), "data").unwrap();
    assert_eq!(cluster.list_file_servers("run/mounted"), BTreeSet::from([2, 3]));
    cluster.run_command("setstripe --no-pool mnt/0/run/direct mnt/0/run/unlimited");
    cluster.run_command("setstripe -o 0,1 mnt/0/run/listed");
    assert_eq!(["run/direct", "run/unlimited", "run/listed"].map(get_pool), [no_pool.as_str(); 3]);

    let get_total_mib = |name| {
        let statistics = rustix::fs::statvfs(cluster.get_path(0, name)).unwrap();
        assert!(statistics.f_bavail <= statistics.f_blocks);
        statistics.f_blocks * statistics.f_frsize / MIB as u64
    };
    assert_eq!(["run", "run/mounted"].map(get_total_mib), [1024; 2]);
    assert!(["", "run/unlimited"].map(get_total_mib).iter().all(|&total_mib| total_mib > 1024));
}

#[test]
fn migrate_finds_the_cluster_of_a_mount_and_refuses_another() {
    let cluster = TestCluster::start(2, 1);
    let expected = cluster.create_striped_file("file", "-c 2 -S 64K", MIB);
    cluster.run_command("server add --count 2 --pool flash");
    let output = build_command(["migrate", "-p", "flash"]).arg(cluster.get_path(0, "file")).output().unwrap();
    assert_contains(&expect_success(output), "generation");
    assert_eq!(cluster.list_file_servers("file"), BTreeSet::from([2, 3]));
    assert_content(&cluster.open_file(0, "file"), &expected);

    LocalCluster::create(&cluster.get_directory().join("other"), get_launcher(), &ClusterOptions::default())
        .unwrap();
    assert_contains(&cluster.run_failing_command("--cluster other migrate mnt/0/file"), "another cluster");
    assert_contains(&cluster.run_failing_command("migrate -p missing mnt/0/file"), "missing");
    assert_contains(&cluster.run_failing_command("migrate -o 8,9 mnt/0/file"), "8");
    assert_contains(&cluster.run_command("migrate mnt/0"), "mnt/0/file: nothing was copied");
    assert_contains(&cluster.run_failing_command("migration cancel 999999"), "999999");
}

#[test]
fn blocked_drain_is_reported_and_can_be_cancelled() {
    let cluster = TestCluster::start(2, 1);
    cluster.create_striped_file("file", "-c 1", MIB);
    cluster.run_command("server add");
    cluster.run_command("cluster kill storage-2");
    wait_until("the spare server is down", || cluster.list_health_codes() == ["SERVER_DOWN"]);
    let drain = cluster.build_command("server drain --wait 0").spawn().unwrap();
    wait_until("the drain is blocked", || cluster.list_health_codes().contains(&"DRAIN_BLOCKED".into()));
    assert_contains(&cluster.run_command("status"), "up, draining");
    cluster.run_command("server drain --cancel 0");
    assert_contains(&expect_failure(drain.wait_with_output().unwrap()), "was cancelled");
    assert_contains(&cluster.run_failing_command("server drain 7"), "server 7 does not exist");
}

#[test]
fn status_names_a_metadata_outage() {
    let directory = tempfile::tempdir().unwrap();
    LocalCluster::create(directory.path(), get_launcher(), &ClusterOptions::default()).unwrap();
    let output = build_command(["status", "--json", "--cluster"]).arg(directory.path()).output().unwrap();
    let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(status["health"]["checks"][0]["code"], "METADATA_UNAVAILABLE");
    expect_failure(output);
}

#[test]
fn bad_arguments_are_named_and_overwrite_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| {
        build_command(arguments.split_whitespace()).current_dir(&directory).output().unwrap()
    };
    const CREATE: &str = "cluster create admin --metadata 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3";
    expect_success(run(CREATE));
    let authority_path = directory.path().join("admin/authority.pem");
    let authority = fs::read(&authority_path).unwrap();
    assert_eq!(fs::metadata(&authority_path).unwrap().permissions().mode() & 0o077, 0);
    let cases = [
        ("cluster create admin --metadata 127.0.0.1:[2-4]", "already exists"),
        ("cluster up admin", "already exists"),
        ("cluster down admin --delete-data", "holds no local cluster"),
        ("--cluster admin credential issue --role client --name c admin", "already exists"),
        ("cluster create even --metadata 127.0.0.1:1,127.0.0.1:2", "expected 3 or 5"),
        ("cluster up small --servers 1", "at least 2"),
        ("cluster up", "DIR is missing"),
        ("--cluster missing status", "missing/stripefs.toml"),
        ("--cluster admin server run --address 127.0.0.1:4 --target absent", "\"absent\""),
        ("--cluster admin server run --address 127.0.0.1:4 --target .", "--role server"),
        ("--cluster admin mount -o sotf .", "sotf"),
        ("migrate -W 0 file", "above 0"),
    ];
    for (arguments, expected) in cases {
        assert_contains(&expect_failure(run(arguments)), expected);
    }
    assert_eq!(fs::read(&authority_path).unwrap(), authority);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn an_unknown_id_does_not_keep_other_migrations_from_being_cancelled() {
    let cluster = TestCluster::start(3, 1);
    cluster.create_striped_file("file", "-c 1", 1);
    cluster.run_command("migration pause --all");
    cluster.run_command("migrate --detach mnt/0/file");
    let id = cluster.query_json("migration list")[0]["id"].as_u64().unwrap();
    assert_contains(&cluster.run_failing_command(&format!("migration cancel 0 {id}")), "migration 0");
    assert_contains(&cluster.run_command(&format!("migration list {id}")), "aborted");
}

#[test]
fn getstripe_skips_files_that_are_deleted_during_its_walk() {
    let cluster = TestCluster::start(2, 1);
    for argument in ["mnt/0/tree", "stripefs:/tree"] {
        // The long paths fill the pipe, which holds the command before its last queries.
        let directory = cluster.get_path(0, "tree").join(vec!["d".repeat(250); 8].join("/"));
        fs::create_dir_all(&directory).unwrap();
        (0..600).for_each(|index| fs::write(directory.join(format!("file-{index}")), "").unwrap());
        let mut command = cluster.build_command(&format!("getstripe -r --json {argument}"));
        let mut child = command.stderr(std::process::Stdio::null()).spawn().unwrap();
        let mut lines = std::io::BufRead::lines(std::io::BufReader::new(child.stdout.take().unwrap()));
        lines.find(|line| line.as_ref().unwrap().contains("file-")).unwrap().unwrap();
        fs::remove_dir_all(&directory).unwrap();
        // The command queries listed files by ID, which stays valid until the leader deletes the unlinked file.
        cluster.wait_until_quiescent();
        assert!(lines.count() < 599);
        crate::fixture::expect_success(child.wait_with_output().unwrap());
    }
}
