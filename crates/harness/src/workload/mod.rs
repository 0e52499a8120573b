//! A workload of ordinary POSIX calls on several mounts of one machine, with migrations and drains.
//!
//! To add a scenario, write a function that runs one round on a [`Worker`], and list it in [`SCENARIOS`].

mod archive;
mod caller;
mod coded;
mod exchange;
mod import;
mod interfaces;
mod kernel_cache;
mod locks;
mod models;
mod movement;
mod preempted_calls;
mod preemption;
mod purge;
mod saturation;
mod shared_files;
mod trash;
mod worker;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use stripefs_layout::{FileId, Striping};

use self::caller::Caller;
pub use self::caller::serve_requests;
use self::coded::Protection;
use self::worker::Worker;
use crate::administrator::Administrator;
use crate::cell::FileNumber;
use crate::history::{Event, Recorder};
use crate::user::switch_process_user;

/// Under a mount point. It holds the files of all workloads.
pub const ROOT_DIRECTORY_NAME: &str = "harness";
/// The scenarios' threads that do I/O, among which the rate limit is divided.
const IO_THREAD_COUNT: f64 = 25.0;
const MAX_MOUNT_COUNT: usize = 8;
/// How long the scenarios may take to verify their files after the run's duration.
const FINISH_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type Scenario = (&'static str, fn(&mut Worker));

/// Each entry is repeated on its own thread.
const SCENARIOS: &[Scenario] = &[
    ("checkpoint", shared_files::write_checkpoint),
    ("hot", shared_files::overwrite_hot_range),
    ("random", shared_files::access_random_ranges),
    ("truncate", shared_files::truncate_under_writes),
    ("append", shared_files::append_records),
    ("cold", shared_files::revisit_cold_files),
    ("cached", shared_files::change_cached_file),
    ("bytes", models::edit_bytes),
    ("names", models::change_names),
    ("race", models::race_for_ownership),
    ("exchange", exchange::exchange_records),
    ("migrate", movement::migrate_file),
    ("migrate", movement::migrate_file),
    ("restripe", movement::restripe_file),
    ("release", movement::release_file),
    ("archive", archive::archive_and_restore),
    ("drain", movement::drain_server),
    ("rebalance", movement::rebalance_targets),
    ("mirror", movement::mirror_file),
    ("cached-names", models::change_cached_names),
    ("cached-modes", models::change_cached_modes),
    ("locks", locks::increment_counters),
    ("saturate", saturation::saturate_cluster),
    ("watch", saturation::watch_failovers),
    ("idle", shared_files::keep_idle_files),
    ("pages", kernel_cache::read_changed_pages),
    ("mapped", kernel_cache::store_to_shared_pages),
    ("append-flag", kernel_cache::append_with_flag),
    ("coded-checkpoint", coded::write_coded_checkpoints),
    ("convert", movement::convert_file),
    ("import", import::import_file),
    ("undelete", trash::remove_and_undelete),
    ("purge", purge::purge_idle_file),
    ("preempted", preempted_calls::change_beside_preempted_call),
];

/// The options that `run` passes on to its workload.
#[derive(clap::Args, Clone, Debug)]
pub struct LoadOptions {
    /// How long the load lasts
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Selects the calls and the faults, but not their timing
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Limits the bytes read and written to about this many MB/s; 0 is unlimited
    #[arg(long, value_name = "MB/S", default_value_t = 100)]
    pub rate: u32,
    /// Threads without a rate limit, which run for 30 s of every 90 s
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub saturating_threads: usize,
    /// Add the scenario `preempted`, whose calls get no CPU just after a reply; needs root and two CPUs
    #[arg(long)]
    pub preempt_callers: bool,
    /// How many mounts have the option `soft`; they are the last ones
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub soft_mounts: usize,
    /// How many lost disks every file must survive
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub parity_count: u8,
    /// Make the calls with this user and group ID; needs root, and makes `run` squash root
    #[arg(long, value_name = "ID")]
    pub user: Option<u32>,
    /// Scenarios to leave out
    #[arg(long, value_delimiter = ',', value_parser = Vec::from_iter(SCENARIOS.iter().map(|(name, _)| *name)))]
    pub skip: Vec<String>,
}

/// Run the workload on existing mounts, and record its history
#[derive(clap::Args)]
pub struct WorkloadArguments {
    #[command(flatten)]
    load: LoadOptions,
    /// An administrator's directory; without it, nothing is migrated or drained
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// Must differ among the workloads that run at once; only workload 0 drains servers
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..i64::from(exchange::MAX_WORKLOAD_COUNT)))]
    index: u32,
    /// The file to write; it must not be under a mount
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// Mounts of the same cluster on this machine
    #[arg(required = true, num_args = 2..=MAX_MOUNT_COUNT, value_name = "MOUNT_POINT")]
    mount_points: Vec<PathBuf>,
}

pub struct Mount {
    path: PathBuf,
    is_soft: bool,
    /// Changes when a call finds the mount's process dead, which invalidates all its handles.
    generation: AtomicU32,
}

/// A file that may be migrated.
#[derive(Clone, Copy)]
struct LiveFile {
    id: FileId,
    /// The checker expects atomic calls within units of this size.
    stripe_size: u64,
}

pub struct Workload {
    index: u32,
    mounts: Vec<Mount>,
    /// Relative to a mount point.
    directory: PathBuf,
    recorder: Recorder,
    deadline: Instant,
    /// Bytes per second.
    thread_rate: Option<f64>,
    saturating_thread_count: usize,
    /// The number of the last file of the scenario `saturate`.
    saturated_file: AtomicU32,
    /// How many passes of the scenario `coded-checkpoint`, and how many drains, this workload has begun.
    coded_pass_count: AtomicU32,
    drain_count: AtomicU32,
    last_number: AtomicU32,
    live_files: Mutex<BTreeMap<FileNumber, LiveFile>>,
    idle_callers: Mutex<Vec<Caller>>,
    administrator: Option<Administrator>,
    protection: Protection,
}

impl Workload {
    fn is_running(&self) -> bool {
        Instant::now() < self.deadline
    }

    /// Returns a new file number or write ID.
    fn allocate_number(&self) -> u32 {
        self.last_number.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// Returns `false` if `timeout` passes or the run ends first.
    fn wait_until(&self, timeout: Duration, is_satisfied: impl Fn() -> bool) -> bool {
        let deadline = self.deadline.min(Instant::now() + timeout);
        while Instant::now() < deadline {
            if is_satisfied() {
                return true;
            }
            thread::sleep(POLL_INTERVAL);
        }
        false
    }
}

impl WorkloadArguments {
    pub fn run_command(self) -> Result<()> {
        let administrator = self.cluster.as_deref().map(Administrator::connect).transpose()?;
        let recorder = Recorder::create(&self.history)?;
        if self.load.preempt_callers {
            preemption::enable_preemption()?;
        }
        if let Some(user) = self.load.user {
            switch_process_user(user).with_context(|| format!("cannot switch to --user={user}"))?;
        }
        for mount_point in &self.mount_points {
            stripefs_fuse::control::get_file_identity(mount_point)?;
        }
        let directory = Path::new(ROOT_DIRECTORY_NAME).join(self.index.to_string());
        let path = self.mount_points[0].join(&directory);
        let protection = Protection::fetch(administrator.as_ref(), self.load.parity_count)?;
        let root = self.mount_points[0].join(ROOT_DIRECTORY_NAME);
        fs::create_dir_all(&root)?;
        let striping = protection.protect_striping(Striping::default());
        if striping != Striping::default() {
            stripefs_fuse::control::set_striping(&root, Some(&striping))?;
        }
        fs::create_dir(&path)
            .with_context(|| format!("cannot create {path:?}; `settle` removes an earlier run's files"))?;
        let hard_mount_count = self.mount_points.len().saturating_sub(self.load.soft_mounts);
        let build_mount =
            |(index, path)| Mount { path, is_soft: index >= hard_mount_count, generation: 0.into() };
        let mounts = self.mount_points.into_iter().enumerate().map(build_mount).collect();
        let callers = (0..kernel_cache::CALLER_COUNT + preempted_calls::CALLER_COUNT)
            .map(|_| Caller::start_process())
            .collect::<Result<_>>()?;
        let workload = Arc::new(Workload {
            index: self.index,
            mounts,
            directory,
            recorder,
            deadline: Instant::now() + Duration::from_secs(self.load.seconds),
            thread_rate: (self.load.rate > 0).then(|| f64::from(self.load.rate) * 1e6 / IO_THREAD_COUNT),
            saturating_thread_count: self.load.saturating_threads,
            saturated_file: 0.into(),
            coded_pass_count: 0.into(),
            drain_count: 0.into(),
            last_number: 0.into(),
            live_files: Mutex::default(),
            idle_callers: Mutex::new(callers),
            administrator,
            protection,
        });
        for mount_index in hard_mount_count..workload.mounts.len() {
            workload.recorder.record_event(&Event::SoftMount(mount_index));
        }
        let is_enabled = |name: &str| {
            !self.load.skip.iter().any(|skipped| skipped == name)
                && (name != "drain" || self.index == 0)
                && (name != "saturate" || self.load.saturating_threads > 0)
                && (name != "preempted" || self.load.preempt_callers)
        };
        let mut threads = Vec::new();
        for (scenario_index, &(name, run_round)) in
            (0..).zip(SCENARIOS).filter(|(_, (name, _))| is_enabled(name))
        {
            let (workload, seed) =
                (workload.clone(), self.load.seed << 16 | u64::from(self.index) << 8 | scenario_index);
            let run_rounds = move || {
                let mut worker = Worker::new(&workload, seed);
                while workload.is_running() {
                    run_round(&mut worker);
                }
            };
            threads.push((name, thread::Builder::new().name(name.into()).spawn(run_rounds)?));
        }
        let list_unfinished = || {
            Vec::from_iter(threads.iter().filter(|(_, thread)| !thread.is_finished()).map(|(name, _)| name))
        };
        while !list_unfinished().is_empty() && Instant::now() < workload.deadline + FINISH_TIMEOUT {
            thread::sleep(POLL_INTERVAL);
            workload.recorder.flush_events()?;
        }
        let unfinished = list_unfinished();
        ensure!(
            unfinished.is_empty(),
            "the scenarios {unfinished:?} still run {FINISH_TIMEOUT:?} after the end"
        );
        for (name, thread) in threads {
            ensure!(thread.join().is_ok(), "the scenario {name} panicked");
        }
        workload.recorder.record_event(&Event::Finished);
        workload.recorder.flush_events()
    }
}
