//! `stripefs policy`.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::location::{FileAccess, Location};
use stripefs_cli_common::owner::parse_user;
use stripefs_client::Administration;
use stripefs_protocol::metadata::*;
use stripefs_terminal::output::{
    escape_control_characters, escape_text, format_duration, format_table, print_json, print_line,
};
use stripefs_terminal::size::format_size;

use super::inspection::find::{build_pattern_parser, format_age, parse_age, parse_size_range};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const DEFAULT_INTERVAL_SECONDS: u32 = 3600;
/// Below its high watermark, a release policy scans nothing.
const DEFAULT_RELEASE_INTERVAL_SECONDS: u32 = 60;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Action {
    /// Remove files into the trash
    Purge,
    /// Copy files to the archive tier, unless their copy is current
    Archive,
    /// Free the space of archived files, the least recently used first
    Release,
    /// Move files to another pool
    Migrate,
}

#[derive(Args)]
#[command(after_help = "Examples:
  stripefs policy add scratch purge /mnt/scratch --age 30d
  stripefs policy add outputs archive /mnt/scratch/projects --age 1h --name '*.nc'
  stripefs policy add space release /mnt/scratch --high 90 --low 80
  stripefs policy add cold migrate /mnt/scratch --pool flash --to disk --age 7d")]
pub struct AddArguments {
    #[arg(value_name = "POLICY")]
    policy: String,
    action: Action,
    /// The tree: a path under a mount, or stripefs:/PATH
    #[arg(value_name = "DIR")]
    directory: Location,
    /// Neither changed nor read for this long, in days or with a suffix s, m, h, d, w or y; `archive` ignores reads
    #[arg(long, value_parser = parse_seconds, required_if_eq("action", "purge"))]
    age: Option<u32>,
    /// The time between runs, and before the first, with a suffix s, m, h, d, w or y [default: 1h, and 1m for `release`]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    interval: Option<u32>,
    /// The owner's name or ID
    #[arg(short, long, value_parser = parse_user)]
    user: Option<u32>,
    /// Larger than (+) or smaller than (-) SIZE, or exactly that many bytes
    #[arg(short, long, value_name = "[+-]SIZE", allow_hyphen_values = true, value_parser = parse_size_condition)]
    size: Option<RangeInclusive<u64>>,
    /// The file's name matches this shell pattern of *, ? and [...], without classes such as [:digit:]
    #[arg(short, long, value_name = "PATTERN", value_parser = build_pattern_parser())]
    name: Option<OsString>,
    /// The file has data in this pool; the watermarks of `release` then apply to that pool
    #[arg(short, long)]
    pool: Option<String>,
    /// `release` starts once this share of the space is used
    #[arg(long, value_name = "PERCENT", required_if_eq("action", "release"), requires = "low")]
    high: Option<u8>,
    /// `release` frees space down to this share
    #[arg(long, value_name = "PERCENT", requires = "high")]
    low: Option<u8>,
    /// The pool to which `migrate` moves files
    #[arg(long, value_name = "POOL", required_if_eq("action", "migrate"))]
    to: Option<String>,
}

#[derive(Subcommand)]
pub enum PolicyCommand {
    /// Add a rule that the cluster runs by itself on the regular files of a tree
    Add(Box<AddArguments>),
    /// Show the rules, and the result of each one's last run
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Remove a rule, and stop its run
    Remove { policy: String },
    /// Run a rule now, and wait until it has removed its files or queued their migrations
    ///
    /// This also resumes a rule that a metadata restore has suspended.
    #[command(after_help = "Examples:
  stripefs policy run --dry-run scratch")]
    Run {
        /// Only print the files that a run would select now, and their bytes
        #[arg(long)]
        dry_run: bool,
        /// Print one line of JSON for each file of a dry run, and one for the sum
        #[arg(long)]
        json: bool,
        policy: String,
    },
}

fn parse_seconds(text: &str) -> Result<u32> {
    parse_age(text)?.try_into().ok().context("expected less than 136 years")
}

fn parse_interval(text: &str) -> Result<u32> {
    let seconds = parse_seconds(text)?;
    ensure!(
        text.ends_with(char::is_alphabetic),
        "the interval needs a unit, as in {text}s, {text}m, {text}h or {text}d"
    );
    Ok(seconds)
}

/// Refuses the rounding of `find`, by which `1G` is every size from 1 byte to 1 GiB.
fn parse_size_condition(text: &str) -> Result<RangeInclusive<u64>> {
    let range = parse_size_range(text)?;
    ensure!(
        text.starts_with(['+', '-']) || range.start() == range.end(),
        "the size needs a sign: +{text} selects larger files, and -{text} smaller ones"
    );
    Ok(range)
}

impl AddArguments {
    async fn add_policy(self, selector: &ClusterSelector) -> Result<()> {
        let action = match (self.action, self.high.zip(self.low), self.to) {
            (Action::Purge, None, None) => PolicyAction::Purge,
            (Action::Archive, None, None) => PolicyAction::Archive,
            (Action::Release, Some((high_percent, low_percent)), None) => {
                PolicyAction::Release { high_percent, low_percent }
            }
            (Action::Migrate, None, Some(destination_pool)) => PolicyAction::Migrate { destination_pool },
            _ => bail!("only `release` takes --high and --low, and only `migrate` takes --to"),
        };
        let access = FileAccess::new(selector, std::slice::from_ref(&self.directory));
        access.get_selector().check_administrator()?;
        let is_release = self.action == Action::Release;
        let default_interval =
            if is_release { DEFAULT_RELEASE_INTERVAL_SECONDS } else { DEFAULT_INTERVAL_SECONDS };
        let rule = PolicyRule {
            directory: access
                .get_file_id(&self.directory)
                .await
                .with_context(|| self.directory.format_argument())?,
            action,
            age_seconds: self.age.unwrap_or(0),
            interval_seconds: self.interval.unwrap_or(default_interval),
            uid: self.user,
            size: self.size,
            name_pattern: self.name.map(|pattern| pattern.as_bytes().into()),
            pool: self.pool,
        };
        let (interval, administration) =
            (format_age(rule.interval_seconds), access.get_client().await?.get_administration());
        administration
            .call_with_id(|id| AddPolicy { id, name: self.policy, rule })
            .await
            .context("cannot add the policy")?;
        print_line(format!(
            "added; its first run is in {interval}, and `policy run --dry-run` shows what it selects now"
        ))
    }
}

fn get_action_name(action: &PolicyAction) -> &'static str {
    match action {
        PolicyAction::Purge => "purge",
        PolicyAction::Archive => "archive",
        PolicyAction::Release { .. } => "release",
        PolicyAction::Migrate { .. } => "migrate",
    }
}

/// Returns the rule's options that are set, as keys and values.
fn list_options(rule: &PolicyRule) -> Vec<(&'static str, serde_json::Value)> {
    let mut options = match &rule.action {
        PolicyAction::Release { high_percent, low_percent } => {
            vec![("high_percent", json!(high_percent)), ("low_percent", json!(low_percent))]
        }
        PolicyAction::Migrate { destination_pool } => vec![("to", json!(destination_pool))],
        _ => Vec::new(),
    };
    let size = rule.size.as_ref();
    options.extend([
        ("uid", json!(rule.uid)),
        ("min_size_bytes", json!(size.map(|range| range.start()).filter(|bytes| **bytes > 0))),
        ("max_size_bytes", json!(size.map(|range| range.end()).filter(|bytes| **bytes < u64::MAX))),
        ("name", json!(rule.name_pattern.as_ref().map(|pattern| String::from_utf8_lossy(&pattern.0)))),
        ("pool", json!(rule.pool)),
    ]);
    options.retain(|(_, value)| !value.is_null());
    options
}

fn convert_to_json(policy: &PolicyStatus) -> serde_json::Value {
    let options = list_options(&policy.rule).into_iter().map(|(key, value)| (key.to_owned(), value));
    let last_run = policy.last_run.as_ref().map(|run| {
        json!({ "end_time": run.end_time.seconds, "file_count": run.file_count, "total_bytes": run.bytes, "error": run.error })
    });
    json!({
        "policy": policy.name,
        "action": get_action_name(&policy.rule.action),
        "path": policy.path.as_deref().map(String::from_utf8_lossy),
        "age_seconds": policy.rule.age_seconds,
        "interval_seconds": policy.rule.interval_seconds,
        "options": serde_json::Map::from_iter(options),
        "is_suspended": policy.last_run.as_ref().is_some_and(PolicyRun::is_suspension),
        "last_run": last_run,
    })
}

fn describe_last_run(policy: &PolicyStatus) -> String {
    let Some(run) = policy.last_run.as_ref() else { return "-".into() };
    if run.is_suspension() {
        return PolicyRun::SUSPENSION_ERROR.into();
    }
    let age = format_duration(SystemTime::now().duration_since(run.end_time.into()).unwrap_or_default());
    let error = run.error.as_ref().map(|error| format!(", failed: {error}")).unwrap_or_default();
    escape_text(format!("{age} ago: {} files, {}{error}", run.file_count, format_size(run.bytes)))
}

fn print_policies(policies: &[PolicyStatus]) -> Result<()> {
    let format_row = |policy: &PolicyStatus| {
        let options = list_options(&policy.rule).into_iter().map(|(key, value)| format!("{key}={value}"));
        let options = Vec::from_iter(options).join(" ");
        [
            escape_text(&policy.name),
            get_action_name(&policy.rule.action).into(),
            policy.path.as_ref().map_or_else(|| "(deleted)".into(), escape_text),
            format_age(policy.rule.age_seconds),
            format_age(policy.rule.interval_seconds),
            if options.is_empty() { "-".into() } else { escape_text(options) },
            describe_last_run(policy),
        ]
    };
    if policies.is_empty() {
        return print_line("no policy is set");
    }
    let header = ["POLICY", "ACTION", "PATH", "AGE", "INTERVAL", "OPTIONS", "LAST_RUN"];
    print_line(format_table(header, policies.iter().map(format_row)))
}

/// Prints the files that a run would select, and returns their count and bytes.
async fn preview_policy(administration: &Administration, name: &str, is_json: bool) -> Result<(u64, u64)> {
    let (mut file_count, mut total_bytes) = (0, 0_u64);
    let mut counted_files = HashSet::new();
    let mut print_file = |path: &[u8], &PolicyCandidate { file, bytes, .. }: &PolicyCandidate| {
        file_count += 1;
        // A file with several links is listed for each.
        if counted_files.insert(file) {
            total_bytes = total_bytes.saturating_add(bytes);
        }
        print_line(match is_json {
            true => escape_control_characters(
                &json!({ "path": String::from_utf8_lossy(path), "stored_bytes": bytes }).to_string(),
            ),
            false => format!("{:>10}  {}", format_size(bytes), escape_text(path)),
        })
    };
    let (mut cursors, mut selection, mut release_paths) = (vec![None], None, HashMap::new());
    while let Some(cursor) = cursors.pop() {
        let PolicyPreview { page, paths, required_bytes } =
            retry_query(async || administration.call(PreviewPolicy { name: name.into(), cursor }).await)
                .await?;
        cursors.extend(page.cursors.iter().copied().map(Some));
        let mut files = page.candidates.iter().zip(paths);
        match required_bytes {
            None => files.try_for_each(|(candidate, path)| print_file(&path, candidate))?,
            Some(0) if selection.is_none() => break,
            Some(bytes) => {
                release_paths.extend(files.map(|(candidate, path)| (candidate.file, path)));
                selection.get_or_insert_with(|| ReleaseSelection::new(bytes)).add_page(page);
            }
        }
    }
    for candidate in selection.map(ReleaseSelection::into_candidates).unwrap_or_default() {
        print_file(&release_paths[&candidate.file], &candidate)?;
    }
    Ok((file_count, total_bytes))
}

/// Returns the count and the bytes of the files that the run has acted on.
async fn run_policy(administration: &Administration, name: &str) -> Result<(u64, u64)> {
    let number = administration.call_with_id(|id| RunPolicy { id, name: name.into() }).await?;
    loop {
        let policies = retry_query(async || administration.call(ListPolicies).await).await?;
        let policy =
            policies.into_iter().find(|policy| policy.name == name).context("the policy was removed")?;
        if let Some(run) = policy.last_run.filter(|run| run.request_number >= number) {
            let error = run.error.unwrap_or_default();
            ensure!(error.is_empty(), "the run has failed after {} files: {error}", run.file_count);
            return Ok((run.file_count, run.bytes));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl PolicyCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let connect = async || {
            selector.check_administrator()?;
            anyhow::Ok(selector.connect_client().await?.get_administration())
        };
        match self {
            Self::Add(arguments) => arguments.add_policy(selector).await,
            Self::List { json } => {
                let policies = connect().await?.call(ListPolicies).await?;
                if json {
                    print_json(&Vec::from_iter(policies.iter().map(convert_to_json)))
                } else {
                    print_policies(&policies)
                }
            }
            Self::Remove { policy } => {
                Ok(connect().await?.call_with_id(|id| RemovePolicy { id, name: policy }).await?)
            }
            Self::Run { dry_run, json, policy } => {
                let administration = connect().await?;
                let (file_count, bytes) = match dry_run {
                    true => preview_policy(&administration, &policy, json).await?,
                    false => run_policy(&administration, &policy).await?,
                };
                if json {
                    return print_line(json!({ "file_count": file_count, "total_bytes": bytes }));
                }
                let verb = if dry_run { "would select" } else { "selected" };
                print_line(format!("the policy {verb} {file_count} files with {}", format_size(bytes)))
            }
        }
    }
}
