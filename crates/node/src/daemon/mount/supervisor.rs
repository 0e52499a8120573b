//! The process that holds a mount's connection to the kernel and its state, and replaces its worker.

use std::num::NonZeroUsize;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::io::Errno;
use stripefs_fuse::{Mount, MountError, MountOptions, Predecessor};
use stripefs_handover::SharedMemory;
use stripefs_protocol::timing::{STALL_LIMIT, WORKER_HEARTBEAT_INTERVAL, WORKER_SILENCE_TIMEOUT};
use stripefs_runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Interval, MissedTickBehavior, sleep, timeout};

use super::channel::{MountDescription, SupervisorMessage, WorkerMessage};
use super::cleaner::start_cleaner;
use super::connections::record_connections;
use super::worker_process::{Executable, WorkerEnd, WorkerProcess};
use crate::configuration::{Configuration, ProcessSettings};
use crate::daemon::run_node;
use crate::kind::NodeKind;
use crate::mount_table::{detach_mounts, is_mount_point};

/// How long a stop waits for programs to close their files, and then for the worker to close its session.
const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(5);
const WORKER_STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers slow name resolution, and the recovery of a large state.
const WORKER_START_TIMEOUT: Duration = Duration::from_secs(30);
/// Once its leases have ended, a worker is replaced after this much silence.
const MIN_SILENCE: Duration = Duration::from_millis(300);
/// Replaces `WORKER_SILENCE_TIMEOUT` for a worker that is short of CPU time, since its successor would need more.
const BUSY_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Failures of workers that have run for less than this count as consecutive.
const STABLE_RUN_TIME: Duration = Duration::from_secs(10);
/// After this many consecutive failures, a resent request may be their cause, so it is aborted instead.
const MAX_RESEND_FAILURE_COUNT: u32 = 3;
/// After this many the mount ends, so that its callers get an error instead of waiting forever.
const MAX_FAILURE_COUNT: u32 = 30;
const RESTART_DELAY: Duration = Duration::from_secs(1);

pub fn run_supervisor(configuration: &Configuration) -> Result<()> {
    let settings = &configuration.mount;
    let path = settings.mount_point.as_ref().context("MOUNT_POINT or mount.mount_point is missing")?;
    let option_list = format!("{},{}", settings.options.join(","), MountOptions::SUPERVISOR_OPTION);
    let options: MountOptions = option_list.parse()?;
    ensure!(
        !options.allows_other_users || rustix::process::geteuid().is_root(),
        "allow_other needs root, because the mount must reach every directory whose permissions it refreshes"
    );
    let cluster_id = configuration.load_credential()?.get_cluster_id().to_owned();
    let process_settings = ProcessSettings {
        thread_count: Some(NonZeroUsize::MIN),
        metrics_address: None,
        ..configuration.process.clone()
    };
    run_node(NodeKind::Mount, &process_settings, async |context| {
        let hangups = signal(SignalKind::hangup())?;
        let (mount_point, has_dead_mount) =
            inspect_mount_point(path).with_context(|| format!("cannot mount on {path:?}"))?;
        let mut description = MountDescription {
            mount_point: mount_point.as_os_str().as_bytes().into(),
            options: option_list,
            cluster_id,
            features: None,
        };
        let memory = SharedMemory::create()?;
        let executable = Executable::open("/proc/self/exe".as_ref())?;
        let worker = prepare_worker(&executable, &description, &memory, true).await?;
        // Until now, calls have failed in the dead mount. Without it, they would write to the local disk.
        if has_dead_mount {
            tracing::info!(?mount_point, "replacing a dead mount");
            detach_mounts(&mount_point)?;
        }
        let mount = Mount::create(&mount_point, &options)?;
        record_connections(&[mount.get_device_number()]);
        start_cleaner(mount.create_request_device()?, &memory).context("cannot start the cleaner process")?;
        description.features = Some(mount.get_features());
        for feature in mount.get_features().list_missing_features() {
            tracing::warn!("the kernel lacks {feature}");
        }
        let mut supervisor = Supervisor {
            device: mount.create_request_device()?,
            aborted_devices: Vec::new(),
            watchdog: Watchdog::new(context.runtime.clone(), mount.get_features().can_resend()),
            // Unlike `/proc/self/exe`, this path follows a symbolic link that an upgrade changes.
            installed_path: std::path::absolute(std::ffi::OsStr::from_bytes(
                rustix::param::linux_execfn().to_bytes(),
            ))?,
            start_time: Instant::now(),
            failure_count: 0,
            mount,
            description,
            memory,
            executable,
            worker,
            hangups,
        };
        supervisor.start_worker(Predecessor::Drained).await?;
        tracing::info!(?mount_point, "the mount is ready");
        context.report_ready()?;
        match context.run_until_signal(supervisor.supervise_workers()).await {
            Some(Ok(())) => Ok(()),
            Some(Err(error)) => {
                // The dead mount stays, so that programs get an error instead of writing to the local disk.
                std::mem::forget(supervisor);
                Err(error)
            }
            None => supervisor.stop().await,
        }
    })
}

/// Returns the canonical path, and whether a killed process has left its mount there.
fn inspect_mount_point(path: &Path) -> Result<(PathBuf, bool)> {
    // The call fails with the second error if the killed worker exits during it.
    if matches!(rustix::fs::statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED))
        && let Some((parent, name)) = std::path::absolute(path)?.parent().zip(path.file_name())
    {
        return Ok((parent.canonicalize()?.join(name), true));
    }
    let path = path.canonicalize()?;
    ensure!(!is_mount_point(&path)?, "stripefs is already mounted there");
    Ok((path, false))
}

/// Returns a worker that has checked that it can take over. The current one is not disturbed.
async fn prepare_worker(
    executable: &Executable,
    mount: &MountDescription,
    memory: &SharedMemory,
    checks_credential: bool,
) -> Result<WorkerProcess, WorkerEnd> {
    let mut worker =
        WorkerProcess::spawn(executable).map_err(|error| WorkerEnd::Failed(format!("{error:#}")))?;
    worker.send_message(
        &SupervisorMessage::Prepare { mount: mount.clone(), checks_credential },
        &[memory.as_fd()],
    );
    expect_message(&mut worker, WorkerMessage::Prepared).await.map(|()| worker)
}

async fn expect_message(worker: &mut WorkerProcess, expected: WorkerMessage) -> Result<(), WorkerEnd> {
    match timeout(WORKER_START_TIMEOUT, worker.receive_message()).await {
        Ok(Ok(message)) if message == expected => Ok(()),
        Ok(Err(end @ (WorkerEnd::Killed | WorkerEnd::Failed(_)))) => Err(end),
        _ => Err(WorkerEnd::Failed(format!(
            "the worker has not sent {expected:?} within {WORKER_START_TIMEOUT:?}"
        ))),
    }
}

/// Notices a worker that is paused or blocked, while the kernel may answer reads from its caches.
struct Watchdog {
    runtime: Runtime,
    can_resend: bool,
    ticks: Interval,
    heartbeat_count: u64,
    /// Counted in ticks, so that a pause of both processes does not count.
    silence: Duration,
    /// In ticks too. A replacement starts it, and each further silence restarts it.
    grace_period: Duration,
}

impl Watchdog {
    fn new(runtime: Runtime, can_resend: bool) -> Self {
        let mut ticks = tokio::time::interval(WORKER_HEARTBEAT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            runtime,
            can_resend,
            ticks,
            heartbeat_count: 0,
            silence: Duration::ZERO,
            grace_period: Duration::ZERO,
        }
    }

    /// Counts one tick, and returns whether the worker must be replaced.
    fn check_heartbeat(&mut self, memory: &SharedMemory, is_runnable: impl Fn() -> bool) -> bool {
        let header = memory.get_header();
        let count = header.heartbeat_count.load(Ordering::SeqCst);
        let has_heartbeat = std::mem::replace(&mut self.heartbeat_count, count) != count;
        self.silence = if has_heartbeat { Duration::ZERO } else { self.silence + WORKER_HEARTBEAT_INTERVAL };
        let may_be_stale = header.readable_handle_count.load(Ordering::SeqCst) > 0
            && self.runtime.get_boot_time().0 >= header.lease_deadline.load(Ordering::SeqCst);
        self.grace_period = self.grace_period.saturating_sub(WORKER_HEARTBEAT_INTERVAL);
        let is_stuck = || self.silence >= BUSY_SILENCE_TIMEOUT || !is_runnable();
        // If a successor lacks CPU time too, so would the next one, and none would answer. The cleaner drops the pages.
        let is_urgent =
            may_be_stale && self.silence >= MIN_SILENCE && (self.grace_period.is_zero() || is_stuck());
        // Without resending, a kill fails the calls in flight. Only a wrong answer is worse.
        let is_replaced =
            is_urgent || self.can_resend && self.silence >= WORKER_SILENCE_TIMEOUT && is_stuck();
        if is_replaced || !self.grace_period.is_zero() && self.silence >= MIN_SILENCE {
            self.grace_period = STABLE_RUN_TIME;
        }
        is_replaced
    }

    /// Returns the worker's next message. Dropping the call loses none.
    async fn watch_worker(
        &mut self,
        worker: &mut WorkerProcess,
        memory: &SharedMemory,
    ) -> Result<WorkerMessage, WorkerEnd> {
        loop {
            tokio::select! {
                biased;
                result = worker.receive_message() => return result,
                _ = self.ticks.tick() => {}
            }
            if self.check_heartbeat(memory, || worker.is_runnable()) {
                return Err(WorkerEnd::Unresponsive);
            } else if self.silence >= MIN_SILENCE && worker.is_exiting() {
                return Err(WorkerEnd::Killed);
            }
        }
    }
}

/// Delays the planned replacement of a worker that has started at `start_time`, until it has released its predecessor's
/// page leases or those have expired. Its successor would start that work, and each wait for those leases, from the beginning.
async fn wait_for_inherited_leases(memory: &SharedMemory, start_time: Instant) {
    while memory.get_header().inherited_lease_count.load(Ordering::SeqCst) > 0
        && start_time.elapsed() < STALL_LIMIT
    {
        sleep(WORKER_HEARTBEAT_INTERVAL / 10).await;
    }
}

struct Supervisor {
    mount: Mount,
    description: MountDescription,
    memory: SharedMemory,
    /// The device from which the worker reads.
    device: OwnedFd,
    /// The devices of dead workers. Closing them fails their requests.
    aborted_devices: Vec<OwnedFd>,
    installed_path: PathBuf,
    /// The binary of the last worker that has started. It replaces a worker that fails.
    executable: Executable,
    worker: WorkerProcess,
    watchdog: Watchdog,
    hangups: Signal,
    start_time: Instant,
    failure_count: u32,
}

impl Supervisor {
    /// Returns once the file system is unmounted.
    async fn supervise_workers(&mut self) -> Result<()> {
        loop {
            let (end, successor) = self.wait_for_end_or_successor().await;
            match &end {
                Some(WorkerEnd::Unmounted) => return Ok(()),
                Some(end) => tracing::warn!(worker = self.worker.id, "{end}; starting another worker"),
                None => {}
            }
            self.replace_worker(end, successor).await?;
        }
    }

    /// Returns when the worker has ended, or when SIGHUP has led to a successor that can take over now.
    async fn wait_for_end_or_successor(&mut self) -> (Option<WorkerEnd>, Option<WorkerProcess>) {
        let Self { memory, description, installed_path, worker, watchdog, hangups, start_time, .. } = self;
        let mut preparation = None;
        let mut successor = None;
        loop {
            tokio::select! {
                biased;
                result = watchdog.watch_worker(worker, memory) => match result {
                    Ok(WorkerMessage::Fenced) => self.aborted_devices.clear(),
                    Ok(WorkerMessage::Drained) => return (None, successor),
                    Ok(message) => tracing::warn!(?message, "the worker has sent an unexpected message"),
                    Err(end) => {
                        if preparation.is_some() {
                            // The request is handled again after the restart.
                            _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::HUP);
                        }
                        return (Some(end), successor);
                    }
                },
                _ = hangups.recv(), if preparation.is_none() && successor.is_none() => {
                    tracing::info!(path = ?installed_path, "replacing the worker");
                    preparation = Some(Box::pin(async {
                        wait_for_inherited_leases(memory, *start_time).await;
                        anyhow::Ok(prepare_worker(&Executable::open(installed_path)?, description, memory, true).await?)
                    }));
                }
                Some(result) = futures::future::OptionFuture::from(preparation.as_mut()) => {
                    preparation = None;
                    match result {
                        Ok(prepared) if watchdog.can_resend => return (None, Some(prepared)),
                        Ok(prepared) => {
                            successor = Some(prepared);
                            worker.send_message(&SupervisorMessage::Drain, &[]);
                        }
                        Err(error) => tracing::error!("the worker is not replaced, and keeps running: {error:#}"),
                    }
                }
            }
        }
    }

    /// Kills the worker and starts `successor`, or else as many workers as it takes. `end` is `None` in a
    /// planned replacement.
    async fn replace_worker(
        &mut self,
        mut end: Option<WorkerEnd>,
        mut successor: Option<WorkerProcess>,
    ) -> Result<()> {
        if self.start_time.elapsed() >= STABLE_RUN_TIME {
            self.failure_count = 0;
        }
        loop {
            self.worker.kill().await;
            if let Some(WorkerEnd::Failed(reason)) = &end {
                self.failure_count += 1;
                if self.failure_count >= MAX_FAILURE_COUNT {
                    bail!("{MAX_FAILURE_COUNT} workers have failed in a row, the last because {reason}");
                } else if self.failure_count > MAX_RESEND_FAILURE_COUNT {
                    sleep(RESTART_DELAY).await;
                }
            }
            let predecessor = self.choose_predecessor(end.as_ref())?;
            let result = async {
                self.worker = match successor.take() {
                    Some(successor) => successor,
                    None => prepare_worker(&self.executable, &self.description, &self.memory, false).await?,
                };
                self.start_worker(predecessor).await
            };
            let Err(error) = result.await else { return Ok(()) };
            tracing::error!("cannot start a worker: {error}");
            end = Some(error);
        }
    }

    fn choose_predecessor(&mut self, end: Option<&WorkerEnd>) -> Result<Predecessor> {
        let has_failed_repeatedly =
            matches!(end, Some(WorkerEnd::Failed(_))) && self.failure_count >= MAX_RESEND_FAILURE_COUNT;
        // Requests that a worker has begun to fence must not be resent.
        if self.aborted_devices.is_empty() {
            if self.watchdog.can_resend && !has_failed_repeatedly {
                return Ok(Predecessor::Resent);
            } else if end.is_none() {
                return Ok(Predecessor::Drained);
            }
        }
        let device = self.mount.create_request_device().context("cannot open another FUSE device")?;
        self.aborted_devices.push(std::mem::replace(&mut self.device, device));
        Ok(Predecessor::Aborted)
    }

    async fn start_worker(&mut self, predecessor: Predecessor) -> Result<(), WorkerEnd> {
        let (features, device_number) = (self.mount.get_features(), self.mount.get_device_number());
        let [sender, receiver] = self.mount.get_directory_sockets();
        self.memory.get_header().inherited_lease_count.store(0, Ordering::SeqCst);
        self.worker.send_message(
            &SupervisorMessage::Start { features, predecessor, device_number },
            &[self.device.as_fd(), self.mount.get_notification_device(), sender, receiver],
        );
        expect_message(&mut self.worker, WorkerMessage::Started).await?;
        tracing::info!(worker = self.worker.id, ?predecessor, "a worker has started");
        self.executable = self.worker.executable.clone();
        (self.start_time, self.watchdog.silence) = (Instant::now(), Duration::ZERO);
        Ok(())
    }

    /// Detaches the mount point, and waits briefly for open files to be closed.
    async fn stop(&mut self) -> Result<()> {
        self.mount.detach()?;
        if let Ok(result) = timeout(UNMOUNT_TIMEOUT, self.supervise_workers()).await {
            return result;
        }
        self.worker.send_message(&SupervisorMessage::Stop, &[]);
        // A worker that still has a heartbeat is storing the pages of mappings.
        let get_heartbeat_count = || self.memory.get_header().heartbeat_count.load(Ordering::SeqCst);
        loop {
            let heartbeat_count = get_heartbeat_count();
            let exit = async { while self.worker.receive_message().await.is_ok() {} };
            if timeout(WORKER_STOP_TIMEOUT, exit).await.is_ok() || get_heartbeat_count() == heartbeat_count {
                break;
            }
        }
        Err(MountError::Busy(self.description.get_mount_point()).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the silence after which a worker is replaced.
    fn measure_silence(memory: &SharedMemory, is_runnable: bool) -> Duration {
        let mut watchdog = Watchdog::new(Runtime::from_tokio(tokio::runtime::Handle::current()), true);
        while !watchdog.check_heartbeat(memory, || is_runnable) {}
        watchdog.silence
    }

    #[tokio::test]
    async fn a_worker_that_waits_for_a_cpu_stays_unless_its_pages_may_be_stale() {
        let memory = SharedMemory::create().unwrap();
        assert_eq!(measure_silence(&memory, false), WORKER_SILENCE_TIMEOUT);
        assert_eq!(measure_silence(&memory, true), BUSY_SILENCE_TIMEOUT);
        memory.get_header().readable_handle_count.store(1, Ordering::SeqCst);
        assert_eq!(measure_silence(&memory, true), MIN_SILENCE);
    }

    #[tokio::test]
    async fn a_slow_successor_of_a_silent_worker_stays_until_the_heartbeats_were_regular() {
        let memory = SharedMemory::create().unwrap();
        memory.get_header().readable_handle_count.store(1, Ordering::SeqCst);
        let mut watchdog = Watchdog::new(Runtime::from_tokio(tokio::runtime::Handle::current()), true);
        let mut measure_silence = |regular_duration: Duration, is_runnable| {
            for _ in 0..=regular_duration.as_millis() / WORKER_HEARTBEAT_INTERVAL.as_millis() {
                memory.get_header().heartbeat_count.fetch_add(1, Ordering::SeqCst);
                assert!(!watchdog.check_heartbeat(&memory, || is_runnable));
            }
            while !watchdog.check_heartbeat(&memory, || is_runnable) {}
            watchdog.silence
        };
        assert_eq!(measure_silence(Duration::ZERO, true), MIN_SILENCE);
        assert_eq!(measure_silence(Duration::ZERO, true), BUSY_SILENCE_TIMEOUT);
        assert_eq!(measure_silence(Duration::ZERO, false), MIN_SILENCE);
        assert_eq!(measure_silence(STABLE_RUN_TIME, true), MIN_SILENCE);
    }
}
