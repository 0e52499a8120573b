//! Blocking administrator requests, and the checks of a cluster's health.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use stripefs_client::{Administration, Client};
use stripefs_local::{Launcher, NodeName};
use stripefs_node::configuration::Configuration;
use stripefs_protocol::Call;
use stripefs_protocol::metadata::{
    ClientDescription, ClusterStatus, DiskHealth, GetStatus, MetadataError, ServerState,
};

use crate::user::run_as_owner;
use crate::workload::ROOT_DIRECTORY_NAME;

/// Longer than the expiry of a killed mount's session, which delays the deletion of replicas.
const HEALING_TIMEOUT: Duration = Duration::from_secs(180);
const DETECTION_DELAY: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Administrator {
    pub requests: Administration,
    runtime: tokio::runtime::Runtime,
    cluster_directory: PathBuf,
}

/// Selects the binary once, so that editing its sources does not fail a run.
pub fn get_launcher() -> Result<Launcher> {
    static LAUNCHER: LazyLock<Result<Launcher>> = LazyLock::new(Launcher::for_tools);
    LAUNCHER.as_ref().cloned().map_err(|error| anyhow!("{error:#}"))
}

/// Returns why the cluster could not survive the loss of any one node.
fn find_redundancy_problem(status: &ClusterStatus) -> Option<String> {
    let mut servers = status.servers.iter().filter(|server| server.state != ServerState::Removed);
    if let Some(replica) =
        status.metadata_replicas.iter().find(|replica| !replica.is_reachable || !replica.is_voter)
    {
        Some(format!("a metadata replica does not vote: {replica:?}"))
    } else if let Some(server) = servers.find(|server| {
        !server.is_up
            || server.targets.iter().any(|target| target.has_damage)
            || server.targets.iter().all(|target| target.health != DiskHealth::Healthy)
    }) {
        Some(format!("a server is unusable: {server:?}"))
    } else {
        find_degraded_data(status)
    }
}

fn find_degraded_data(status: &ClusterStatus) -> Option<String> {
    let is_degraded = status.data.degraded_object_count > 0 || !status.data.damaged_files.is_empty();
    is_degraded.then(|| format!("objects lack copies: {:?}", status.data))
}

/// Returns what still uses space in a cluster without files.
fn find_leak(status: &ClusterStatus) -> Option<String> {
    let data = &status.data;
    if data.object_count
        + data.retired_replica_count
        + data.queued_migration_count
        + data.running_migration_count
        > 0
    {
        return Some(format!("the metadata service still has {data:?}"));
    }
    if let Some(tier) = status.tier.as_ref().filter(|tier| tier.totals != Default::default()) {
        return Some(format!("the archive tier still has {:?}", tier.totals));
    }
    let mut targets = status.servers.iter().filter(|server| server.is_up).flat_map(|server| &server.targets);
    let target = targets.find(|target| {
        target.health != DiskHealth::Failed && target.usage.replica_count + target.usage.stored_bytes > 0
    })?;
    Some(format!("a target still stores data: {target:?}"))
}

impl Administrator {
    pub fn connect(cluster_directory: &Path) -> Result<Self> {
        let options = Configuration::load(cluster_directory)?.get_client_options()?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let requests = runtime.block_on(Client::connect(&options))?.get_administration();
        Ok(Self { requests, runtime, cluster_directory: cluster_directory.into() })
    }

    pub fn block_on<T>(&self, request: impl Future<Output = T>) -> T {
        self.runtime.block_on(request)
    }

    pub fn call<C: Call<Error = MetadataError>>(&self, call: C) -> stripefs_client::Result<C::Response> {
        self.block_on(self.requests.call(call))
    }

    pub fn get_status(&self) -> stripefs_client::Result<ClusterStatus> {
        self.call(GetStatus)
    }

    fn wait_for_status(
        &self,
        find_problem: impl Fn(&ClusterStatus) -> Option<String>,
    ) -> Result<ClusterStatus> {
        let deadline = Instant::now() + HEALING_TIMEOUT;
        loop {
            let problem = match self.get_status().map(|status| (find_problem(&status), status)) {
                Ok((None, status)) => return Ok(status),
                Ok((Some(problem), _)) => problem,
                Err(error) => error.to_string(),
            };
            if Instant::now() > deadline {
                bail!("after {HEALING_TIMEOUT:?}, {problem}");
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    pub fn wait_for_redundancy(&self) -> Result<ClusterStatus> {
        self.wait_for_status(find_redundancy_problem).context("redundancy was not restored")
    }

    /// Waits until all objects have their copies, even if a server is down.
    pub fn wait_for_repair(&self) -> Result<()> {
        // The leader first has to notice the last failure.
        thread::sleep(DETECTION_DELAY);
        self.wait_for_status(find_degraded_data).map(drop).context("the data was not rebuilt")
    }

    fn run_command(&self, arguments: &[&str]) -> Result<Output> {
        let mut command = Command::new(get_launcher()?.executable);
        Ok(command.args(arguments).arg("--cluster").arg(&self.cluster_directory).output()?)
    }

    /// Repeats `wait`, and `ok-to-stop` for `server`, until both succeed.
    pub fn wait_until_stoppable(&self, server: Option<NodeName>) -> Result<()> {
        let deadline = Instant::now() + HEALING_TIMEOUT;
        loop {
            let mut output =
                self.run_command(&["wait", &format!("--timeout={}", HEALING_TIMEOUT.as_secs())])?;
            if let Some(server) = server.filter(|_| output.status.success()) {
                output = self.run_command(&["server", "ok-to-stop", &server.to_string()])?;
            }
            if output.status.success() {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "no node may be stopped after {HEALING_TIMEOUT:?}: {output:?}"
            );
        }
    }

    /// Runs `fsck`, which may find nothing, and returns its summary.
    pub fn check_consistency(&self) -> Result<String> {
        self.run_successful_command(&["fsck"])
    }

    /// Returns the command's output.
    pub fn run_successful_command(&self, arguments: &[&str]) -> Result<String> {
        let Output { status, stdout, stderr } = self.run_command(arguments)?;
        let report = String::from_utf8_lossy(&[stdout, stderr].concat()).trim_end().to_owned();
        ensure!(status.success(), "{} ended with {status}:\n{report}", arguments.join(" "));
        Ok(report)
    }

    /// Requires full redundancy and a clean `fsck`, removes the workloads' files, and requires that nothing stays stored.
    pub fn settle_cluster(&self, mount_point: &Path) -> Result<()> {
        let object_count = self.wait_for_redundancy()?.data.object_count;
        println!("all {object_count} objects have all their copies");
        println!("fsck {}", self.check_consistency()?);
        let directory = mount_point.join(ROOT_DIRECTORY_NAME);
        run_as_owner(&directory, || fs::remove_dir_all(&directory))
            .flatten()
            .with_context(|| format!("cannot remove {directory:?}"))?;
        self.run_successful_command(&["trash", "empty", "stripefs:/"])?;
        let release_and_find_leak = |status: &ClusterStatus| {
            // The open files of a killed mount would otherwise stay for a day. A running client must release its own.
            _ = self.block_on(self.requests.evict_retained_sessions(|client| !is_running_locally(client)));
            find_leak(status)
        };
        self.wait_for_status(release_and_find_leak).context("space was leaked")?;
        println!("no replica remains after the removal of all files");
        Ok(())
    }
}

fn is_running_locally(client: &ClientDescription) -> bool {
    // A zombie has no executable.
    client.host_name == rustix::system::uname().nodename().to_string_lossy()
        && !fs::read_link(format!("/proc/{}/exe", client.pid))
            .is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

#[cfg(test)]
mod tests {
    use stripefs_layout::{ServerId, TargetId};
    use stripefs_protocol::metadata::{ServerStatus, TargetStatus};

    use super::*;

    /// Returns whether the changed status lacks redundancy, and whether it has a leak.
    fn check_status(change: impl FnOnce(&mut ClusterStatus)) -> (bool, bool) {
        let target = TargetStatus {
            slow_cause: None,
            id: TargetId(0),
            health: DiskHealth::Healthy,
            has_damage: false,
            has_repairable_damage: false,
            usage: Default::default(),
            referenced_replica_count: 0,
        };
        let server = ServerStatus {
            id: ServerId(0),
            name: String::new(),
            address: ([127, 0, 0, 1], 1).into(),
            failure_domain: String::new(),
            pool: None,
            state: ServerState::Active,
            is_up: true,
            targets: vec![target],
            omitted_targets: Vec::new(),
            drain_blocker: None,
            drain_progress: None,
        };
        let mut status = ClusterStatus {
            tier: None,
            metadata_replicas: Vec::new(),
            servers: vec![server],
            data: Default::default(),
            file_count: 0,
            session_count: 0,
        };
        change(&mut status);
        (find_redundancy_problem(&status).is_some(), find_leak(&status).is_some())
    }

    #[test]
    fn only_a_live_process_of_this_host_is_running_locally() {
        let is_running = |host_name: &str, pid| {
            is_running_locally(&ClientDescription { host_name: host_name.into(), mount_point: None, pid })
        };
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let results = [is_running(&host_name, child.id()), is_running("another host", child.id())];
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!((results, is_running(&host_name, child.id())), ([true, false], false));
    }

    #[test]
    fn missing_copies_and_leaked_replicas_are_found() {
        assert_eq!(check_status(|_| {}), (false, false));
        assert_eq!(check_status(|status| status.servers[0].is_up = false), (true, false));
        assert_eq!(check_status(|status| status.data.degraded_object_count = 1), (true, false));
        assert_eq!(check_status(|status| status.data.retired_replica_count = 1), (false, true));
        assert_eq!(
            check_status(|status| status.servers[0].targets[0].usage.replica_count = 1),
            (false, true)
        );
    }
}
