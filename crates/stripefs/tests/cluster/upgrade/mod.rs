//! Clusters that mix this build with the binary of the previous release.

mod finalization;
mod job;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::Instant;

use stripefs_local::{ClusterOptions, NodeKind, NodeName};

use self::job::{Activity, Job, run_beside_job};
use crate::fixture::{CommandRunner, EXECUTABLE, TestCluster, assert_contains, expect_success, wait_until};
use crate::workload::{MIB, assert_content, list_items};

const BINARY_VARIABLE: &str = "STRIPEFS_PREVIOUS_BINARY";
const BUILD_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/upgrade/build-previous-release");
const SERVER_COUNT: usize = 5;
const MOUNT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    Previous,
    Current,
}

impl Release {
    const ALL: [Self; 2] = [Self::Previous, Self::Current];

    /// The first call may build the binary, so it must precede the test's cluster and its timeout.
    pub fn get_executable(self) -> &'static Path {
        static PREVIOUS_EXECUTABLE: LazyLock<PathBuf> = LazyLock::new(|| {
            let path = std::env::var(BINARY_VARIABLE)
                .unwrap_or_else(|_| expect_success(Command::new(BUILD_SCRIPT).output().unwrap()));
            let path = Path::new(path.trim_end());
            path.canonicalize().unwrap_or_else(|error| panic!("{BINARY_VARIABLE} is {path:?}: {error}"))
        });
        match self {
            Self::Previous => &PREVIOUS_EXECUTABLE,
            Self::Current => Path::new(EXECUTABLE),
        }
    }

    /// Starts no node.
    pub fn create_cluster(self, options: &ClusterOptions) -> TestCluster {
        let executable = self.get_executable();
        let mut cluster = TestCluster::create(options);
        if self == Self::Previous {
            // It refuses a setting that it does not know.
            cluster.set_placement_seed(None);
            cluster.install_initial_executable(executable).unwrap();
            cluster.command_executable = executable;
        }
        cluster
    }
}

/// Like [`CommandRunner::run_command`], with the CLI of `release`.
#[track_caller]
fn run_command_of(cluster: &TestCluster, release: Release, arguments: &str) -> String {
    expect_success(cluster.build_command_with(release.get_executable(), arguments).output().unwrap())
}

/// Starts a cluster of the previous release, which is administered with this build's CLI.
fn start_previous_cluster(server_count: usize, mount_count: usize) -> TestCluster {
    let mut cluster =
        Release::Previous.create_cluster(&ClusterOptions { server_count, mount_count, ..Default::default() });
    cluster.command_executable = Release::Current.get_executable();
    cluster.start().unwrap();
    cluster
}

fn get_release(cluster: &TestCluster, node: NodeName) -> Release {
    let is_previous = cluster.get_installed_executable(node).unwrap() == Release::Previous.get_executable();
    if is_previous { Release::Previous } else { Release::Current }
}

fn find_leader(cluster: &TestCluster) -> NodeName {
    let status = cluster.query_json("status");
    let leader =
        list_items(&status["metadata_replicas"]).find(|replica| replica["role"] == "leader").unwrap();
    let mut nodes = cluster.list_nodes(NodeKind::Metadata).unwrap().into_iter();
    nodes.find(|&node| cluster.get_address(node).unwrap() == leader["address"]).unwrap()
}

/// Follows the procedure of docs/operator/operations.md beside a job.
struct Administrator<'a> {
    cluster: &'a TestCluster,
    job: &'a Job<'a>,
    start_time: Instant,
}

impl Administrator<'_> {
    fn finish_step(&self, description: &str) {
        self.cluster.run_command("wait --timeout 90");
        self.job.wait_for_rounds(&Activity::SHORT);
        println!("{:.1?}: {description}", self.start_time.elapsed());
    }

    fn switch_nodes(&self, nodes: impl IntoIterator<Item = NodeName>, release: Release) {
        for node in nodes.into_iter().filter(|&node| get_release(self.cluster, node) != release) {
            if node.kind == NodeKind::Storage {
                // A drain leaves objects without a copy for moments.
                wait_until("the server may stop", || {
                    let mut command = self.cluster.build_command(&format!("server ok-to-stop {node}"));
                    command.output().unwrap().status.success()
                });
            }
            self.cluster.switch_executable(node, release.get_executable()).unwrap();
            self.finish_step(&format!("{node} runs {release:?}"));
        }
    }

    /// Moves both followers to `release`, and restarts the leader with its own binary once one of them leads.
    fn change_leader(&self, release: Release) {
        let leader = find_leader(self.cluster);
        let replicas = self.cluster.list_nodes(NodeKind::Metadata).unwrap();
        self.switch_nodes(replicas.into_iter().filter(|&node| node != leader), release);
        self.cluster.stop_nodes(&[leader]).unwrap();
        assert_eq!(get_release(self.cluster, find_leader(self.cluster)), release);
        self.job.wait_for_rounds(&Activity::SHORT);
        self.cluster.start_node(leader).unwrap();
        self.finish_step(&format!("the leader runs {release:?}"));
    }

    /// Lets every activity run in the current mix of releases, and checks the cluster with the CLI of each.
    fn check_cluster(&self) {
        self.job.wait_for_rounds(&Activity::ALL);
        for release in Release::ALL {
            for command in ["status", "mirror verify stripefs:/idle"] {
                run_command_of(self.cluster, release, command);
            }
        }
    }

    fn compare_states(&self) {
        let marker = self.cluster.start_metadata_checkpoints(&self.cluster.get_mount_point(0)).unwrap();
        let row_count = self.job.pause_calls(|| {
            let row_count = self.cluster.compare_metadata_states(&marker).unwrap();
            self.cluster.run_command("wait --timeout 90");
            row_count
        });
        self.finish_step(&format!("all replicas have the same {row_count} rows"));
    }
}

#[test]
fn job_sees_no_error_while_nodes_roll_forward_and_back_and_the_upgrade_is_finalized() {
    use Release::{Current, Previous};
    let cluster = &start_previous_cluster(SERVER_COUNT, MOUNT_COUNT);
    let idle_content = cluster.create_striped_file("idle", "-c 2 --data-count 2 --parity-count 1", 6 * MIB);
    let (server, mount) = (NodeName::for_storage, NodeName::for_mount);
    run_beside_job(cluster, |job| {
        let administrator = Administrator { cluster, job, start_time: Instant::now() };
        administrator.switch_nodes([server(0), server(1), server(2), mount(0)], Current);
        administrator.change_leader(Current);
        administrator.check_cluster();
        administrator.switch_nodes([server(0), mount(0)], Previous);
        administrator.switch_nodes([mount(1)], Current);
        administrator.change_leader(Previous);
        administrator.check_cluster();
        // A restarted replica replays its log, so each release has applied the commands of both.
        let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
        administrator.switch_nodes([replicas[0]], Previous);
        administrator.switch_nodes([replicas[1]], Current);
        administrator.compare_states();

        administrator.switch_nodes(replicas.into_iter().chain((0..SERVER_COUNT - 1).map(server)), Current);
        assert_contains(
            &cluster.run_failing_command("upgrade finalize"),
            &server(SERVER_COUNT - 1).to_string(),
        );
        administrator.switch_nodes([server(SERVER_COUNT - 1)], Current);
        cluster.run_command("upgrade finalize");
        administrator.finish_step("the upgrade is finalized");
        // The last mount stays on the previous release.
        administrator.switch_nodes([mount(0)], Current);
        administrator.check_cluster();
        administrator.compare_states();
    });
    assert_content(&cluster.open_file(0, "idle"), &idle_content);
    cluster.run_command("fsck");
    cluster.run_command("mirror verify mnt/2");
}

#[test]
fn a_previous_leader_approves_no_server_that_a_restore_may_have_lacked() {
    let cluster = start_previous_cluster(3, 0);
    cluster.kill_node(NodeName::for_storage(2)).unwrap();
    wait_until("the server is down", || {
        list_items(&cluster.query_json("status")["servers"]).any(|server| server["is_up"] == false)
    });
    assert_contains(&cluster.run_failing_command("server remove storage-2"), "upgrade the metadata replicas");
    let verdict = cluster.build_command("server safe-to-destroy storage-2").output().unwrap();
    assert_contains(&String::from_utf8(verdict.stdout).unwrap(), "upgrade the metadata replicas");
}
