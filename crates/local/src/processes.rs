//! Starts, stops and signals a local cluster's processes.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, set_parent_process_death_signal, setsid};
use stripefs_node::daemon::CLEANER_NAME;
use stripefs_node::mount_table::detach_mounts;
use stripefs_node::pid_file::Process;
use stripefs_terminal::output::{ProgressUnit, create_progress_bar};

use super::{LocalCluster, NodeKind, NodeName, PID_FILE_NAME, lock_directory};

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// A node that has not exited this long after SIGTERM gets SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// A killed or stopped process first completes its disk flushes.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const LOG_TAIL_SIZE: u64 = 2048;

/// A node that is starting.
struct Launch {
    node: NodeName,
    /// Finishes when the process exits. `None` if the node was already running.
    reaper: Option<JoinHandle<()>>,
    log_offset: u64,
}

impl LocalCluster {
    /// Starts the nodes that are not running, and waits until all are ready.
    pub fn start(&self) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        NodeKind::ALL.into_iter().try_for_each(|kind| self.start_nodes(&self.list_nodes(kind)?))
    }

    /// Stops all nodes and unmounts. Keeps the data.
    pub fn stop(&self) -> Result<()> {
        let _lock = lock_directory(&self.directory)?;
        let nodes = self.list_node_directories()?;
        self.signal_nodes(&nodes, Signal::CONT)?;
        // A mount needs the servers to complete its writes and to close its session. A metadata leader would
        // fail over from the storage servers that stop first to those that stop last.
        for kind in [NodeKind::Mount, NodeKind::Metadata, NodeKind::Storage] {
            self.stop_nodes(&Vec::from_iter(nodes.iter().copied().filter(|node| node.kind == kind)))?;
        }
        self.detach_mounts(&nodes)
    }

    /// Sends SIGTERM, and waits for the exits.
    pub fn stop_nodes(&self, nodes: &[NodeName]) -> Result<()> {
        let deadline = Instant::now() + STOP_TIMEOUT;
        for (_, process) in self.signal_nodes(nodes, Signal::TERM)? {
            process.wait_for_exit(deadline.saturating_duration_since(Instant::now()))?;
        }
        self.kill_nodes(nodes)
    }

    /// Starts `node` on its existing disk, unless it is running. Only a mount is waited for until it is
    /// ready, because a path under it would otherwise lead to the local disk.
    pub fn start_node(&self, node: NodeName) -> Result<()> {
        ensure!(!self.is_removed(node), "{node} has been removed from the cluster");
        self.wait_for_launch(self.launch_node(node)?, node.kind == NodeKind::Mount)
    }

    /// Waits until the running `node` listens (metadata), has registered (storage) or is mounted.
    pub fn wait_until_ready(&self, node: NodeName) -> Result<()> {
        self.wait_for_launch(Launch { node, reaper: None, log_offset: 0 }, true)
    }

    /// Sends SIGKILL, and waits for the exit. Succeeds if the node is not running.
    pub fn kill_node(&self, node: NodeName) -> Result<()> {
        self.kill_nodes(&[node])
    }

    /// Like [`Self::kill_node`], but signals all nodes before it waits for any.
    pub fn kill_nodes(&self, nodes: &[NodeName]) -> Result<()> {
        for (_, process) in self.signal_nodes(nodes, Signal::KILL)? {
            let has_exited = process.wait_for_exit(SIGNAL_TIMEOUT)?;
            ensure!(has_exited, "process {} still exists {SIGNAL_TIMEOUT:?} after SIGKILL", process.id);
        }
        Ok(())
    }

    /// Sends SIGSTOP, and waits until every thread has stopped.
    pub fn pause_node(&self, node: NodeName) -> Result<()> {
        let process = self.get_process(node)?;
        // A stopped supervisor starts no other worker.
        pause_process(node, &process)?;
        list_workers(node, &process)?.iter().try_for_each(|worker| pause_process(node, worker))
    }

    /// Sends SIGKILL to the worker of a mount, whose supervisor then starts another.
    pub fn kill_worker(&self, node: NodeName) -> Result<()> {
        self.get_worker(node)?.send_signal(Signal::KILL)
    }

    /// Sends SIGSTOP to the worker of a mount, whose supervisor then replaces it.
    pub fn pause_worker(&self, node: NodeName) -> Result<()> {
        pause_process(node, &self.get_worker(node)?)
    }

    /// Sends SIGHUP to a mount, and waits until its worker has exited.
    pub fn replace_worker(&self, node: NodeName) -> Result<()> {
        let worker = self.get_worker(node)?;
        self.get_process(node)?.send_signal(Signal::HUP)?;
        let log_path = self.get_log_path(node);
        ensure!(
            worker.wait_for_exit(START_TIMEOUT)?,
            "the worker of {node} is not replaced; see {log_path:?}"
        );
        Ok(())
    }

    pub fn get_worker_id(&self, node: NodeName) -> Result<i32> {
        Ok(self.get_worker(node)?.id.as_raw_pid())
    }

    /// Waits for a running replacement to end.
    fn get_worker(&self, node: NodeName) -> Result<Process> {
        ensure!(node.kind == NodeKind::Mount, "{node} is not a mount, and so has no worker");
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            let mut workers = list_workers(node, &self.get_process(node)?)?;
            // A killed worker remains, without its memory, while one of its threads waits for an inode lock.
            workers.retain(|worker| !read_command(worker).is_empty());
            if let Ok([worker]) = <[_; 1]>::try_from(workers)
                && !worker.wait_for_exit(Duration::ZERO)?
            {
                return Ok(worker);
            }
            ensure!(Instant::now() < deadline, "{node} has no single worker after {START_TIMEOUT:?}");
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sends SIGCONT.
    pub fn resume_node(&self, node: NodeName) -> Result<()> {
        self.get_process(node)?;
        self.signal_nodes(&[node], Signal::CONT).map(drop)
    }

    /// Returns `None` if the node is not running.
    pub fn find_process_id(&self, node: NodeName) -> Result<Option<i32>> {
        Ok(self.find_process(node)?.map(|process| process.id.as_raw_pid()))
    }

    /// Starts `nodes` and waits until they are ready.
    pub(super) fn start_nodes(&self, nodes: &[NodeName]) -> Result<()> {
        let progress = create_progress_bar("starting", ProgressUnit::Items, nodes.len() as u64);
        let mut launches = Vec::new();
        let finish = |launch| self.wait_for_launch(launch, true).inspect(|()| progress.inc(1));
        for &node in nodes {
            // A server with data may have to wait for the others, until they have confirmed the metadata together.
            let has_data = fs::read_dir(self.get_data_directory(node).join("0"))
                .is_ok_and(|mut entries| entries.next().is_some());
            let is_new = !has_data && !self.get_node_directory(node).join(PID_FILE_NAME).exists();
            let launch = self.launch_node(node)?;
            // New servers register one at a time, so that `storage-N` gets the server ID N.
            if is_new && node.kind == NodeKind::Storage {
                finish(launch)?;
            } else {
                launches.push(launch);
            }
        }
        launches.into_iter().try_for_each(finish)
    }

    pub(super) fn detach_mounts(&self, nodes: &[NodeName]) -> Result<()> {
        let mut mounts = nodes.iter().filter(|node| node.kind == NodeKind::Mount);
        mounts.try_for_each(|node| detach_mounts(&self.get_mount_point(node.index)))
    }

    fn find_process(&self, node: NodeName) -> Result<Option<Process>> {
        let directory = self.get_node_directory(node);
        ensure!(fs::exists(&directory)?, "the cluster in {:?} has no node {node}", self.directory);
        Process::find(&directory.join(PID_FILE_NAME))
    }

    fn get_process(&self, node: NodeName) -> Result<Process> {
        self.find_process(node)?.with_context(|| format!("{node} is not running"))
    }

    /// Returns the processes that got the signal, which include the workers of mounts.
    fn signal_nodes(&self, nodes: &[NodeName], signal: Signal) -> Result<Vec<(NodeName, Process)>> {
        let mut processes = Vec::new();
        for &node in nodes {
            if let Some(process) = self.find_process(node)? {
                let workers = list_workers(node, &process)?;
                processes.extend([process].into_iter().chain(workers).map(|process| (node, process)));
            }
        }
        processes.iter().try_for_each(|(_, process)| process.send_signal(signal))?;
        Ok(processes)
    }

    /// Returns once the process holds its PID file, so that every later command finds it.
    fn launch_node(&self, node: NodeName) -> Result<Launch> {
        if self.find_process(node)?.is_some() {
            return Ok(Launch { node, reaper: None, log_offset: 0 });
        }
        let log_path = self.get_log_path(node);
        fs::create_dir_all(log_path.with_file_name(""))?;
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {log_path:?}"))?;
        let log_offset = log.metadata()?.len();
        let arguments: &[&str] = match node.kind {
            NodeKind::Metadata => &["metadata", "run"],
            NodeKind::Storage => &["server", "run"],
            NodeKind::Mount => &["mount"],
        };
        let executable = self.get_launch_path(node);
        let mut command = Command::new(&executable);
        command.args(arguments).arg("--config").arg(self.get_node_directory(node));
        command.current_dir("/").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let reaper = spawn_in_new_session(command, self.launcher.stops_with_parent)
            .with_context(|| format!("cannot run {executable:?}"))?;
        while !reaper.is_finished() && self.find_process(node)?.is_none() {
            thread::sleep(Duration::from_millis(1));
        }
        Ok(Launch { node, reaper: Some(reaper), log_offset })
    }

    fn wait_for_launch(&self, launch: Launch, waits_until_ready: bool) -> Result<()> {
        let node = launch.node;
        let deadline = Instant::now() + START_TIMEOUT;
        let failure = loop {
            let has_exited = launch.reaper.as_ref().is_none_or(JoinHandle::is_finished);
            match self.find_process(node)? {
                Some(process) if process.is_ready || !waits_until_ready => return Ok(()),
                None if has_exited => break "has exited".to_owned(),
                _ if Instant::now() > deadline => break format!("is not ready after {START_TIMEOUT:?}"),
                _ => thread::sleep(POLL_INTERVAL),
            }
        };
        let log_path = self.get_log_path(node);
        let mut log = File::open(&log_path)?;
        log.seek(SeekFrom::Start(
            launch.log_offset.max(log.metadata()?.len().saturating_sub(LOG_TAIL_SIZE)),
        ))?;
        let mut tail = Vec::new();
        log.read_to_end(&mut tail)?;
        bail!("{node} {failure}; {log_path:?} ends with:\n{}", String::from_utf8_lossy(&tail).trim_end())
    }
}

fn list_workers(node: NodeName, process: &Process) -> Result<Vec<Process>> {
    let mut children = if node.kind == NodeKind::Mount { process.list_children()? } else { Vec::new() };
    children.retain(|child| !read_command(child).starts_with(CLEANER_NAME.as_bytes()));
    Ok(children)
}

fn read_command(process: &Process) -> Vec<u8> {
    fs::read(format!("/proc/{}/cmdline", process.id)).unwrap_or_default()
}

fn pause_process(node: NodeName, process: &Process) -> Result<()> {
    process.send_signal(Signal::STOP)?;
    let deadline = Instant::now() + SIGNAL_TIMEOUT;
    // A mount calls its own file system, and that thread then waits in the kernel for the stopped ones.
    while process.is_stop_pending(node.kind != NodeKind::Mount) {
        ensure!(Instant::now() < deadline, "{node} still runs {SIGNAL_TIMEOUT:?} after SIGSTOP");
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Returns a thread that waits for the process. The same thread starts it, because the kernel sends the
/// parent-death signal when the starting *thread* exits.
pub fn spawn_in_new_session(mut command: Command, stops_with_parent: bool) -> io::Result<JoinHandle<()>> {
    let prepare_child = move || {
        setsid()?;
        // A node must not keep its caller's pipes, locks or files under a mount open.
        // SAFETY: the call only sets a flag on descriptors.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        Ok(set_parent_process_death_signal(stops_with_parent.then_some(Signal::TERM))?)
    };
    // SAFETY: `prepare_child` only makes system calls, which is safe between fork and exec.
    unsafe { command.pre_exec(prepare_child) };
    let (sender, receiver) = mpsc::channel();
    let reaper = thread::Builder::new().name("reaper".into()).spawn(move || match command.spawn() {
        Ok(mut child) => {
            drop((command, sender.send(Ok(()))));
            let _ = child.wait();
        }
        Err(error) => drop(sender.send(Err(error))),
    })?;
    receiver.recv().map_err(io::Error::other)??;
    Ok(reaper)
}
