//! A local cluster that is deleted when its test ends.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::{Condvar, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use stripefs_local::{ClusterOptions, Launcher, LocalCluster, NodeKind, NodeName};
use stripefs_node::configuration::Configuration;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_stripefs");
const CPUS_PER_CLUSTER: usize = 4;
/// After this, the nodes are killed, which ends the calls that block in a mount.
const TEST_TIMEOUT: Duration = Duration::from_secs(300);
pub const CONDITION_TIMEOUT: Duration = Duration::from_secs(90);
const DEFAULT_PLACEMENT_SEED: u32 = 1;
/// Selects another seed, to find the tests that assume a placement.
const SEED_VARIABLE: &str = "STRIPEFS_PLACEMENT_SEED";
const PRINTED_LOG_LINE_COUNT: usize = 25;

static RUNNING_CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_ENDED: Condvar = Condvar::new();

/// Limits the clusters that run at once. A test holds at most one.
pub struct ClusterPermit(());

impl ClusterPermit {
    pub fn acquire() -> Self {
        let limit = thread::available_parallelism().unwrap().get().div_ceil(CPUS_PER_CLUSTER);
        *CLUSTER_ENDED.wait_while(RUNNING_CLUSTER_COUNT.lock().unwrap(), |count| *count >= limit).unwrap() +=
            1;
        Self(())
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *RUNNING_CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_ENDED.notify_one();
    }
}

/// Dereferences to [`LocalCluster`], which kills, starts, pauses and resumes nodes.
pub struct TestCluster {
    cluster: LocalCluster,
    /// The binary that runs commands.
    pub command_executable: &'static Path,
    directory: TempDir,
    _watchdog: mpsc::Sender<()>,
    _permit: ClusterPermit,
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

pub fn get_launcher() -> Launcher {
    Launcher { executable: EXECUTABLE.into(), stops_with_parent: true }
}

impl TestCluster {
    /// Starts 3 metadata replicas, `server_count` storage servers and `mount_count` mounts.
    pub fn start(server_count: usize, mount_count: usize) -> Self {
        Self::start_with_options(&ClusterOptions { server_count, mount_count, ..ClusterOptions::default() })
    }

    pub fn start_with_options(options: &ClusterOptions) -> Self {
        let fixture = Self::create(options);
        fixture.cluster.start().unwrap();
        fixture
    }

    /// Starts no node.
    pub fn create(options: &ClusterOptions) -> Self {
        let permit = ClusterPermit::acquire();
        let directory = tempfile::Builder::new().prefix("stripefs-test-").tempdir().unwrap();
        let cluster = LocalCluster::create(directory.path(), get_launcher(), options).unwrap();
        let (watchdog, test_ended) = mpsc::channel();
        let watched = cluster.clone();
        thread::spawn(move || {
            if test_ended.recv_timeout(TEST_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
                eprintln!("killing the cluster, because the test has run for {TEST_TIMEOUT:?}");
                watched.kill_nodes(&list_all_nodes(&watched)).unwrap();
            }
        });
        let fixture = Self {
            cluster,
            command_executable: EXECUTABLE.as_ref(),
            directory,
            _watchdog: watchdog,
            _permit: permit,
        };
        let seed = std::env::var(SEED_VARIABLE).map_or(DEFAULT_PLACEMENT_SEED, |text| text.parse().unwrap());
        fixture.set_placement_seed(Some(seed));
        fixture
    }

    /// Takes effect at each metadata replica's next start. `None` selects random placement.
    pub fn set_placement_seed(&self, seed: Option<u32>) {
        for node in self.list_nodes(NodeKind::Metadata).unwrap() {
            let directory = self.get_node_directory(node);
            let mut configuration = Configuration::read(&directory).unwrap();
            configuration.metadata.placement_seed = seed;
            configuration.save(&directory).unwrap();
        }
    }

    /// Waits until all nodes are up, no background work is left, and the servers have reported their usage since.
    /// No file may be open for writing, or be unlinked and open.
    #[track_caller]
    pub fn wait_until_quiescent(&self) {
        self.run_command(&format!("wait --quiescent --timeout {}", CONDITION_TIMEOUT.as_secs()));
    }

    /// Relative paths start at the cluster's directory, as in `getstripe mnt/0/file`.
    pub fn build_command_with(&self, executable: &Path, arguments: &str) -> Command {
        let mut command = build_piped_command(executable, arguments.split_whitespace());
        command.env("STRIPEFS_CLUSTER", self.get_directory()).current_dir(self.get_directory());
        command
    }

    /// Removes `name` through the first mount, and makes it bypass the trash.
    #[track_caller]
    pub fn delete_file(&self, name: &str) {
        std::fs::remove_file(self.get_path(0, name)).unwrap();
        self.run_command("trash empty mnt/0");
    }

    /// Returns the path of `name` under a mount.
    pub fn get_path(&self, mount_index: usize, name: impl AsRef<Path>) -> PathBuf {
        self.get_mount_point(mount_index).join(name)
    }

    /// Opens `name` for reading and writing, and creates it if it is missing.
    pub fn open_file(&self, mount_index: usize, name: &str) -> File {
        let path = self.get_path(mount_index, name);
        File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
    }
}

/// Runs `stripefs` commands in one cluster.
pub trait CommandRunner {
    /// `arguments` is split at white space.
    fn build_command(&self, arguments: &str) -> Command;

    /// Returns the output of a command that must succeed.
    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        expect_success(self.build_command(arguments).output().unwrap())
    }

    /// Returns the error output of a command that must fail.
    #[track_caller]
    fn run_failing_command(&self, arguments: &str) -> String {
        expect_failure(self.build_command(arguments).output().unwrap())
    }

    #[track_caller]
    fn query_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }
}

impl CommandRunner for TestCluster {
    fn build_command(&self, arguments: &str) -> Command {
        self.build_command_with(self.command_executable, arguments)
    }
}

pub fn list_all_nodes(cluster: &LocalCluster) -> Vec<NodeName> {
    NodeKind::ALL.into_iter().flat_map(|kind| cluster.list_nodes(kind).unwrap_or_default()).collect()
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let read_log = |node| (node, fs::read_to_string(self.get_log_path(node)).unwrap_or_default());
        let logs: Vec<_> = list_all_nodes(self).into_iter().map(read_log).collect();
        let has_node_panicked = logs.iter().any(|(_, log)| log.contains("panicked at"));
        if thread::panicking() || has_node_panicked {
            for (node, log) in &logs {
                let lines: Vec<_> = log.lines().collect();
                let tail = &lines[lines.len().saturating_sub(PRINTED_LOG_LINE_COUNT)..];
                eprintln!("--- {node}\n{}", tail.join("\n"));
            }
        }
        let result = self.cluster.delete();
        // A recursive deletion must not enter a mount.
        self.directory.disable_cleanup(result.is_err());
        if !thread::panicking() {
            result.unwrap();
            assert!(!has_node_panicked, "a node has panicked");
        }
    }
}

/// Gives this thread, and those that it starts, their own descriptor table with only the standard streams.
///
/// Files in a mount that a test pauses must be opened in such a thread. Otherwise every child process of
/// every test inherits them, and blocks in `exec` while it closes them.
///
/// # Safety
///
/// The thread must not use or drop any descriptor that was opened before.
pub unsafe fn isolate_descriptors() {
    // SAFETY: the descriptors stay open in all other threads.
    assert_eq!(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) }, 0);
}

/// Returns a `stripefs` command that has no cluster selected.
pub fn build_command(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    build_piped_command(EXECUTABLE.as_ref(), arguments)
}

fn build_piped_command(executable: &Path, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(executable);
    command.args(arguments).env_remove("STRIPEFS_CLUSTER");
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Returns the standard output.
#[track_caller]
pub fn expect_success(output: Output) -> String {
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the error output of a command that exited with an error, and neither panicked nor was killed.
#[track_caller]
pub fn expect_failure(output: Output) -> String {
    assert!(matches!(output.status.code(), Some(1 | 2 | 130)), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

#[track_caller]
pub fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timeout after {CONDITION_TIMEOUT:?} waiting until {description}");
        thread::sleep(Duration::from_millis(50));
    }
}
