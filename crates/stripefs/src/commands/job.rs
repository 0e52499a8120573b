//! `stripefs job`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, Subcommand, value_parser};
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::owner::parse_user;
use stripefs_fuse::control;
use stripefs_node::mount_table::list_mounts;
use stripefs_protocol::metadata::{
    Distribution, JobLimits, JobReport, JobShare, JobSubject, ListJobLimits, REPORT_INTERVAL, SetJobLimits,
};
use stripefs_terminal::output::{format_table, print_json, print_line};
use stripefs_terminal::size::{format_size, parse_size};

/// By `CallKind`.
const CALL_NAMES: [&str; 3] = ["read", "write", "metadata"];

#[derive(Args)]
#[command(
    group = ArgGroup::new("subject").required(true),
    group = ArgGroup::new("limits").required(true).multiple(true),
    after_help = "Examples:
  stripefs job limit 4242 --rate 2G --calls 20000
  stripefs job limit --user 1001 --weight 50
  stripefs job limit 4242 --weight 0 --rate 0 --calls 0"
)]
pub struct LimitArguments {
    /// A Slurm job ID
    #[arg(group = "subject")]
    job: Option<u32>,
    /// All processes of this user, by name or ID
    #[arg(short, long, group = "subject", value_parser = parse_user)]
    user: Option<u32>,
    /// The share of a saturated resource, relative to the default of 100; 0 restores that
    #[arg(long, group = "limits", value_parser = value_parser!(u16).range(..=i64::from(JobShare::MAX_WEIGHT)))]
    weight: Option<u16>,
    /// The limit on bytes read and written per second, over all clients; 0 removes it
    #[arg(long, value_name = "SIZE", group = "limits", value_parser = parse_size)]
    rate: Option<u64>,
    /// The limit on calls per second, over all clients; 0 removes it
    #[arg(long, value_name = "COUNT", group = "limits")]
    calls: Option<u64>,
}

#[derive(Args)]
#[command(after_help = "Examples:
  stripefs job show 4242
  stripefs job show --wait --json --mount /mnt/scratch 4242")]
pub struct ShowArguments {
    /// A Slurm job ID
    #[arg(env = "SLURM_JOB_ID")]
    job: u32,
    /// Ask through the mount that contains DIR, which needs no credential
    /// [default: this machine's only mount, without an administrator's credential]
    #[arg(long, value_name = "DIR")]
    mount: Option<PathBuf>,
    /// First wait 3 s for the last reports of the job's clients, as an epilog should
    #[arg(long)]
    wait: bool,
    /// Print JSON, which includes the histograms
    #[arg(long)]
    json: bool,
}

#[derive(Subcommand)]
pub enum JobCommand {
    /// Set the weight, the rate or the call rate of a Slurm job or a user
    Limit(LimitArguments),
    /// List the weights and limits of all jobs and users
    Limits {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show the bytes, call sizes and latencies of a Slurm job
    Show(ShowArguments),
}

fn describe_subject(subject: JobSubject) -> (&'static str, u32) {
    match subject {
        JobSubject::Job(job) => ("job", job),
        JobSubject::User(uid) => ("user", uid),
    }
}

fn list_values(JobLimits { weight, rates }: JobLimits) -> [Option<u64>; 3] {
    [weight.into(), rates[0], rates[1]].map(|value| (value > 0).then_some(value))
}

fn convert_limits_to_json(limits: &[(JobSubject, JobLimits)]) -> serde_json::Value {
    let convert_row = |&(subject, limits)| {
        let ((kind, id), [weight, byte_rate, call_rate]) = (describe_subject(subject), list_values(limits));
        json!({ "type": kind, "id": id, "weight": weight, "bytes_per_second": byte_rate, "calls_per_second": call_rate })
    };
    limits.iter().map(convert_row).collect()
}

fn print_limits(limits: &[(JobSubject, JobLimits)]) -> Result<()> {
    if limits.is_empty() {
        return print_line("no limit is set");
    }
    let format_row = |&(subject, limits)| {
        let ((kind, id), [weight, byte_rate, call_rate]) = (describe_subject(subject), list_values(limits));
        let format_number = |value: Option<u64>| value.map_or("-".into(), |value| value.to_string());
        let byte_rate = byte_rate.map_or("-".into(), format_size);
        [kind.into(), id.to_string(), format_number(weight), byte_rate, format_number(call_rate)]
    };
    print_line(format_table(["TYPE", "ID", "WEIGHT", "BYTES/S", "CALLS/S"], limits.iter().map(format_row)))
}

fn convert_distribution_to_json(distribution: &Distribution) -> serde_json::Value {
    let buckets = distribution.list_buckets().map(|(bound, count)| json!({ "up_to": bound, "count": count }));
    json!({ "sum": distribution.sum, "max": distribution.max, "buckets": Vec::from_iter(buckets) })
}

fn convert_report_to_json(
    job: u32,
    JobReport { client_count, statistics, limits }: &JobReport,
) -> serde_json::Value {
    let mut value = json!({
        "job": job,
        "client_count": client_count,
        "throttled_seconds": statistics.throttled_time.as_secs_f64(),
        "limits": convert_limits_to_json(limits),
    });
    for (index, (name, latencies)) in CALL_NAMES.into_iter().zip(&statistics.latencies).enumerate() {
        value[name] = json!({
            "call_count": latencies.get_count(),
            "bytes": statistics.sizes.get(index).map(convert_distribution_to_json),
            "microseconds": convert_distribution_to_json(latencies),
        });
    }
    value
}

fn print_report(job: u32, JobReport { client_count, statistics, limits }: &JobReport) -> Result<()> {
    let format_row = |(index, latencies): (usize, &Distribution)| {
        let describe_sizes = |get_size: fn(&Distribution) -> u64| {
            statistics.sizes.get(index).map_or("-".into(), |sizes| format_size(get_size(sizes)))
        };
        let describe_latency =
            |percentage| format!("{:.1?}", Duration::from_micros(latencies.get_percentile(percentage)));
        [
            CALL_NAMES[index].into(),
            latencies.get_count().to_string(),
            describe_sizes(|sizes| sizes.sum),
            describe_sizes(|sizes| sizes.get_percentile(50)),
            describe_sizes(|sizes| sizes.max),
            describe_latency(50),
            describe_latency(99),
            describe_latency(100),
        ]
    };
    let header = ["CALL", "COUNT", "BYTES", "SIZE_P50", "SIZE_MAX", "TIME_P50", "TIME_P99", "TIME_MAX"];
    print_line(format_args!(
        "job: {job}\nclients: {client_count}\nthrottled: {:.1?}\n",
        statistics.throttled_time
    ))?;
    print_line(format_table(header, statistics.latencies.iter().enumerate().map(format_row)))?;
    if limits.is_empty() { Ok(()) } else { print_line("").and_then(|()| print_limits(limits)) }
}

impl ShowArguments {
    async fn fetch_report(&self, selector: &ClusterSelector) -> Result<JobReport> {
        let directory = match &self.mount {
            Some(directory) => directory.clone(),
            None if selector.check_administrator().is_ok() => {
                let client = selector.connect_client().await?;
                return retry_query(async || client.get_job(self.job, 0).await).await;
            }
            None => match &list_mounts()?[..] {
                [mount] => mount.mount_point.clone(),
                mounts => {
                    anyhow::bail!("this machine has {} stripefs mounts; pass --mount DIR", mounts.len())
                }
            },
        };
        let job = self.job;
        Ok(tokio::task::spawn_blocking(move || control::get_job(&directory, job)).await??)
    }

    async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        if self.wait {
            tokio::time::sleep(REPORT_INTERVAL * 3 / 2).await;
        }
        let (job, report) = (self.job, self.fetch_report(selector).await?);
        ensure!(report.client_count > 0, "job {job} has reported no call, or belongs to another user");
        if self.json { print_json(&convert_report_to_json(job, &report)) } else { print_report(job, &report) }
    }
}

async fn fetch_limits(
    selector: &ClusterSelector,
    change: Option<(JobSubject, &LimitArguments)>,
) -> Result<Vec<(JobSubject, JobLimits)>> {
    selector.check_administrator()?;
    let administration = selector.connect_client().await?.get_administration();
    if let Some((subject, &LimitArguments { weight, rate, calls, .. })) = change {
        let build_call = |id| SetJobLimits { id, subject, weight, rates: [rate, calls] };
        administration.call_with_id(build_call).await.context("cannot set the limits")?;
    }
    retry_query(async || administration.call(ListJobLimits).await).await
}

impl JobCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        match self {
            Self::Limit(arguments) => {
                let subject = arguments.job.map(JobSubject::Job).or(arguments.user.map(JobSubject::User));
                let subject = subject.context("pass JOB or --user")?;
                let mut limits = fetch_limits(selector, Some((subject, &arguments))).await?;
                limits.retain(|(other, _)| *other == subject);
                print_limits(&limits)
            }
            Self::Limits { json: false } => print_limits(&fetch_limits(selector, None).await?),
            Self::Limits { json: true } => {
                print_json(&json!({ "limits": convert_limits_to_json(&fetch_limits(selector, None).await?) }))
            }
            Self::Show(arguments) => arguments.run_command(selector).await,
        }
    }
}
