//! `stripefs bench`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, value_parser};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{FileAccess, Location};
use stripefs_client::{Client, ClientOptions, WaitPolicy};
use stripefs_node::mount_table::find_mount;
use stripefs_rpc::Role;
use stripefs_terminal::output::{escape_path, print_diagnostic, print_json, print_line};
use stripefs_terminal::signals::{Interrupted, StopSignals};

use crate::part::{Part, Workspace};
use crate::rendezvous::{RemoteFailure, Rendezvous};
use crate::report::ScenarioReport;
use crate::run_directory::{INNER_DIRECTORY_MODE, create_run_directory};
use crate::settings::{MAX_COUNT, Settings};
use crate::statistics::Recorder;
use crate::workload::derive_seed;

const RENDEZVOUS_FILE_NAME: &str = "rendezvous";

/// Load the cluster from one or many machines, verify every byte, and report one result
///
/// Start it once on each machine, with the same flags. It fails on a wrong byte, an error, or a call that
/// takes more than 5 s. Counts and sizes are totals for all machines.
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs bench /mnt/scratch
  stripefs bench /mnt/scratch --clients 3000 --writers 512 --size 200G   # under srun
  stripefs bench /mnt/scratch --name trial --count 32 --index 7 --json   # under pdsh, with --index %n
  stripefs bench /mnt/scratch --scenario checkpoint --drain 1-20")]
pub struct BenchArguments {
    /// A directory under a mount, or stripefs:/PATH to use only the client library
    path: Location,
    /// This part's index, from 0
    #[arg(long, env = "SLURM_PROCID", default_value = "0")]
    index: u64,
    /// The number of parts
    #[arg(long, env = "SLURM_STEP_NUM_TASKS", default_value = "1", value_parser = value_parser!(u64).range(1..=MAX_COUNT))]
    count: u64,
    /// Identifies the run; several parts need it [default: Slurm's job and step]
    #[arg(long)]
    name: Option<String>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    settings: Settings,
}

/// What each part tells the others first.
#[derive(Serialize, Deserialize)]
struct Introduction {
    count: u64,
    settings: Settings,
    seed: u64,
    is_administrator: bool,
}

/// Returns the path inside the cluster of `location`, and its path under a mount.
async fn resolve_location(access: &FileAccess, location: &Location) -> Result<(PathBuf, Option<PathBuf>)> {
    let file = access.get_file_id(location).await?;
    match location {
        Location::InCluster(path) => Ok((path.clone(), None)),
        Location::Mounted(path) => {
            let path = path.canonicalize()?;
            let inner_path = Path::new("/").join(path.strip_prefix(find_mount(&path)?.mount_point)?);
            let inner_file = access.get_file_id(&Location::InCluster(inner_path.clone())).await;
            ensure!(inner_file.ok() == Some(file), "its mount does not start at the file system's root");
            Ok((inner_path, Some(path)))
        }
    }
}

impl BenchArguments {
    fn get_directory_name(&self) -> Result<String> {
        let [job, step] = ["SLURM_JOB_ID", "SLURM_STEP_ID"].map(|name| std::env::var(name).ok());
        let name = match (&self.name, job.zip(step)) {
            (Some(name), _) => name.clone(),
            _ if self.count == 1 => format!("{:08x}", rand::random::<u32>()),
            (None, Some((job, step))) => format!("{job}.{step}"),
            (None, None) => bail!("--count {} needs a --name that all parts share", self.count),
        };
        ensure!(!name.contains('/'), "--name {name:?} contains a slash");
        Ok(format!("stripefs-bench-{name}"))
    }

    fn validate_counts(&self) -> Result<()> {
        let (Self { index, count, .. }, Settings { size, writer_count, record_size, .. }) =
            (self, &self.settings);
        ensure!(index < count, "--index {index} is not below --count {count}");
        ensure!(
            *size >= writer_count * record_size,
            "--size {size} is less than --writers {writer_count} times --record-size {record_size}"
        );
        if let Some(receiver_count) = self.settings.receiver_count {
            ensure!(receiver_count < *count, "--receivers {receiver_count} is not below --count {count}");
        }
        Ok(())
    }

    /// Returns whether every scenario has passed.
    async fn run_scenarios(
        &self,
        part: &mut Part,
        is_administrator: bool,
        results: &mut Vec<Value>,
    ) -> Result<bool> {
        let (count, settings) = (self.count, self.settings.clone());
        let introductions = part
            .exchange_values(Introduction { count, settings, seed: rand::random(), is_administrator })
            .await?;
        for (index, other) in introductions.iter().enumerate() {
            ensure!(
                (other.count, &other.settings) == (count, &self.settings),
                "parts {index} and {} were started with different flags",
                self.index
            );
        }
        let scenarios = self.settings.select_scenarios(introductions[0].is_administrator, count)?;
        part.node_reports = (part.is_coordinator() && is_administrator).then(Default::default);
        let (root, mut has_passed) = (part.workspace.clone(), true);
        for (scenario, number) in scenarios.into_iter().zip(0..) {
            let name = scenario.get_name();
            let directory_name = format!("{number}-{name}");
            part.workspace = Workspace {
                directory: root.directory.join(&directory_name),
                mounted_directory: root.mounted_directory.as_ref().map(|path| path.join(&directory_name)),
                seed: derive_seed(&[introductions[0].seed, number]),
                ..root.clone()
            };
            if part.is_coordinator() {
                let file_system = part.client.get_file_system();
                part.run_with_timeout(file_system.create_directory(&part.directory, INNER_DIRECTORY_MODE))
                    .await??;
            }
            part.exchange_values(()).await?;
            part.recorder.take_period();
            let outcome = scenario.run_scenario(part).await;
            let report = ScenarioReport { is_aborted: outcome.is_err(), ..std::mem::take(&mut part.report) };
            results.push(report.convert_to_json(&name));
            if part.is_coordinator() && !self.json {
                print_line(report.format_text(&name))?;
            }
            outcome.with_context(|| format!("scenario {name}"))?;
            if part.is_coordinator() && report.has_passed() {
                part.run_with_timeout(part.remove_directory()).await??;
            }
            has_passed &= report.has_passed();
        }
        Ok(has_passed)
    }

    async fn join_run(&self, access: &FileAccess, client_options: ClientOptions) -> Result<Part> {
        let name = self.get_directory_name()?;
        let (parent, mounted_parent) = resolve_location(access, &self.path).await?;
        let directory = parent.join(&name);
        let creation = create_run_directory(access.get_client().await?, &directory);
        creation.await.with_context(|| format!("cannot create {name:?}"))?;
        let client = Client::connect(&client_options).await?;
        let (path, timeout) =
            (directory.join(RENDEZVOUS_FILE_NAME), Duration::from_secs(self.settings.timeout));
        let rendezvous = Rendezvous::open(&client, &path, self.index, self.count, timeout);
        let rendezvous = tokio::time::timeout(timeout, rendezvous).await??;
        let workspace = Workspace {
            settings: Arc::new(self.settings.clone()),
            recorder: Recorder::new(),
            directory,
            mounted_directory: mounted_parent.map(|path| path.join(name)),
            seed: 0,
        };
        let Self { index, count, .. } = *self;
        Ok(Part {
            index,
            count,
            client,
            client_options,
            workspace,
            rendezvous,
            report: Default::default(),
            node_reports: None,
        })
    }

    async fn run_part(&self, selector: &ClusterSelector) -> Result<()> {
        self.validate_counts()?;
        self.get_directory_name()?;
        let access = FileAccess::new(selector, std::slice::from_ref(&self.path));
        let configuration = access.get_selector().load_configuration()?;
        let is_administrator = configuration.load_credential()?.get_role() == Role::Administrator;
        let client_options =
            ClientOptions { wait_policy: WaitPolicy::Forever, ..configuration.get_client_options()? };
        let mut part =
            self.join_run(&access, client_options).await.with_context(|| self.path.format_argument())?;
        let (directory, mut signals) = (part.directory.clone(), StopSignals::install()?.include_hangup()?);
        let mut results = Vec::new();
        let result = tokio::select! {
            result = self.run_scenarios(&mut part, is_administrator, &mut results) => result,
            () = signals.wait_for_signal() => Err(Interrupted.into()),
        };
        let finish = async {
            match &result {
                Ok(true) if part.is_coordinator() => {
                    let file_system = part.client.get_file_system();
                    file_system.remove_entry(directory.join(RENDEZVOUS_FILE_NAME)).await?;
                    file_system.remove_entry(&directory).await?;
                }
                Err(error) if !error.is::<RemoteFailure>() => {
                    part.rendezvous.abort_run(format!("{error:#}")).await?
                }
                _ => {}
            }
            anyhow::Ok(part.client.close().await?)
        };
        let finish_result = tokio::select! {
            result = part.run_with_timeout(finish) => result.flatten(),
            () = signals.wait_for_signal() => Err(Interrupted.into()),
        };
        if part.is_coordinator() && self.json {
            print_json(&json!({
                "passed": matches!(result, Ok(true)),
                "error": result.as_ref().err().map(|error| format!("{error:#}")),
                "part_count": self.count,
                "settings": self.settings,
                "scenarios": results,
            }))?;
        }
        if part.is_coordinator() && !matches!(result, Ok(true)) {
            print_diagnostic(format_args!(
                "stripefs: the run's files remain in stripefs:{}",
                escape_path(&directory)
            ));
        }
        ensure!(result?, "the run found a wrong byte, an error or a stall");
        finish_result
    }

    pub fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let result = runtime.block_on(self.run_part(selector));
        // After a failure, writers may still be blocked in a mount or use the runtime's timers.
        std::mem::forget(runtime);
        result
    }
}
