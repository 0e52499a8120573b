//! `stripefs restore` and `stripefs archive-state`, which need no credential for paths under a mount.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use futures::future::join_all;
use indicatif::ProgressBar;
use serde_json::json;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{FailureCounter, FileAccess, Location};
use stripefs_cli_common::path_list::PathArguments;
use stripefs_protocol::metadata::{ArchiveState, CopyState, Residency};
use stripefs_terminal::output::{
    ProgressUnit, create_progress_bar, escape_text, print_diagnostic, print_json, print_line,
};
use stripefs_terminal::size::format_size;

use crate::commands::placement::migrate::parse_bandwidth;

const CONCURRENT_QUERY_COUNT: usize = 32;
/// Further restores start as these finish.
const MAX_UNFINISHED_COUNT: usize = 256;
const POLL_INTERVALS: Range<Duration> = Duration::from_millis(2)..Duration::from_millis(50);
const WAIT_NOTICE_DELAY: Duration = Duration::from_secs(5);

/// Copy released files back from the archive tier; they are readable meanwhile, and Ctrl-C stops only the wait
#[derive(Args)]
#[command(
    visible_alias = "hsm_restore",
    after_help = "Examples:
  stripefs restore /mnt/scratch/run7
  stripefs restore --detach --files-from paths.txt"
)]
pub struct RestoreArguments {
    /// Limit each file's background copy, in MiB/s unless it has a suffix
    #[arg(short = 'W', long, value_name = "RATE", value_parser = parse_bandwidth)]
    bandwidth_limit: Option<u64>,
    /// Return once the restores have started
    #[arg(long)]
    detach: bool,
    /// Print one line of JSON for each file
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    paths: PathArguments,
}

/// Show whether files are online, released or being restored, and whether they have an archive copy
#[derive(Args)]
#[command(visible_aliases = ["hsm_state", "hsm_action"], after_help = "Examples:
  stripefs archive-state /mnt/scratch/run7")]
pub struct StateArguments {
    /// Print one line of JSON for each file
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    paths: PathArguments,
}

/// Walks directory trees, and queries the state of their files.
struct StateWalk<'a> {
    access: &'a FileAccess,
    pending: VecDeque<Location>,
}

impl StateWalk<'_> {
    /// Returns the next few files, or `None` at the end.
    async fn query_files(&mut self) -> Option<Vec<(Location, Result<ArchiveState>)>> {
        let locations: Vec<_> =
            self.pending.drain(..self.pending.len().min(CONCURRENT_QUERY_COUNT)).collect();
        locations.first()?;
        let results =
            join_all(locations.iter().map(|location| self.access.get_archive_state(location))).await;
        let (mut files, mut children) = (Vec::new(), Vec::new());
        for (location, result) in locations.into_iter().zip(results) {
            match result.transpose() {
                Some(result) => files.push((location, result)),
                None => match self.access.list_directory(&location).await {
                    Ok(entries) => children.extend(entries),
                    Err(error) => files.push((location, Err(error))),
                },
            }
        }
        children.into_iter().rev().for_each(|child| self.pending.push_front(child));
        Some(files)
    }
}

fn format_state(state: &ArchiveState) -> String {
    let mut parts = vec![match &state.residency {
        Residency::Online => "online".into(),
        Residency::Released => "released".into(),
        Residency::Restoring { migration, restored_bytes, wait_reason, error } => {
            let (restored, total) = (format_size(*restored_bytes), format_size(state.stored_bytes));
            let blocker =
                error.as_ref().or(wait_reason.as_ref()).map(|reason| format!("; {}", escape_text(reason)));
            format!("restoring (migration {migration}, {restored} of {total}{})", blocker.unwrap_or_default())
        }
    }];
    parts.push(match state.copy {
        None => "not archived".into(),
        Some(CopyState { id, is_dirty: false }) => format!("archived (copy {id})"),
        Some(CopyState { id, is_dirty: true }) => format!("dirty (changed since copy {id})"),
    });
    parts.extend(state.upload.map(|migration| format!("archiving (migration {migration})")));
    parts.join(", ")
}

fn print_state(location: &Location, state: &ArchiveState, prints_json: bool) -> Result<()> {
    if !prints_json {
        return print_line(format_args!("{}: {}", location.format_argument(), format_state(state)));
    }
    let (residency, restore) = match &state.residency {
        Residency::Online => ("online", None),
        Residency::Released => ("released", None),
        Residency::Restoring { migration, restored_bytes, wait_reason, error } => (
            "restoring",
            Some(
                json!({"migration": migration, "restored_bytes": restored_bytes, "wait_reason": wait_reason, "error": error}),
            ),
        ),
    };
    print_json(&json!({
        "path": location.get_argument().to_string_lossy(),
        "residency": residency,
        "copy": state.copy.map(|copy| copy.id),
        "is_dirty": state.copy.is_some_and(|copy| copy.is_dirty),
        "stored_bytes": state.stored_bytes,
        "archive_migration": state.upload,
        "restore": restore,
    }))
}

impl StateArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let locations = self.paths.read_locations()?;
        let access = FileAccess::new(selector, &locations);
        let mut walk = StateWalk { access: &access, pending: locations.into() };
        let mut failures = FailureCounter::default();
        while let Some(files) = walk.query_files().await {
            for (location, result) in files {
                failures.record_result(
                    &location,
                    result.and_then(|state| print_state(&location, &state, self.json)),
                )?;
            }
        }
        failures.get_result()
    }
}

/// One run of `restore`.
struct Restores<'a> {
    arguments: &'a RestoreArguments,
    access: &'a FileAccess,
    /// With the time of each start.
    unfinished: VecDeque<(Location, Instant)>,
    failures: FailureCounter,
    progress: ProgressBar,
    has_reported_wait: bool,
}

impl Restores<'_> {
    fn finish_file(&mut self, location: &Location, result: Result<ArchiveState>) -> Result<()> {
        self.progress.inc(1);
        self.progress.suspend(|| {
            let result = result.and_then(|state| print_state(location, &state, self.arguments.json));
            self.failures.record_result(location, result)
        })
    }

    async fn start_files(&mut self, files: Vec<(Location, Result<ArchiveState>)>) -> Result<()> {
        self.progress.inc_length(files.len() as u64);
        let start_file = async |(location, state): (Location, Result<ArchiveState>)| {
            let result = match state {
                // The request counts as a use, which keeps the policies from the file until its job starts.
                Ok(state) if state.residency == Residency::Online => {
                    self.access.start_restore(&location, None).await.map(|()| Some(state))
                }
                Ok(_) => {
                    self.access.start_restore(&location, self.arguments.bandwidth_limit).await.map(|()| None)
                }
                Err(error) => Err(error),
            };
            (location, result.transpose())
        };
        for (location, result) in join_all(files.into_iter().map(start_file)).await {
            match result {
                Some(result) => self.finish_file(&location, result)?,
                None => self.unfinished.push_back((location, Instant::now())),
            }
        }
        Ok(())
    }

    /// Returns whether the wait for a file has ended.
    fn check_state(&mut self, location: &Location, state: &ArchiveState, elapsed: Duration) -> Result<bool> {
        let Residency::Restoring { error, wait_reason, .. } = &state.residency else {
            if state.residency == Residency::Released {
                bail!("it was released again");
            }
            return Ok(true);
        };
        if let Some(error) = error {
            bail!("{}", escape_text(error));
        }
        let message = format!("{}: {}", location.format_argument(), format_state(state));
        if self.progress.is_hidden()
            && wait_reason.is_some()
            && elapsed >= WAIT_NOTICE_DELAY
            && !self.has_reported_wait
        {
            print_diagnostic(format_args!("stripefs: {message}; still waiting"));
            self.has_reported_wait = true;
        }
        self.progress.set_message(message);
        Ok(self.arguments.detach)
    }

    /// Polls the oldest restores, which get their slots first.
    async fn wait_for_files(&mut self, allowed_count: usize) -> Result<()> {
        while self.unfinished.len() > allowed_count {
            let files: Vec<_> =
                self.unfinished.drain(..self.unfinished.len().min(CONCURRENT_QUERY_COUNT)).collect();
            let results =
                join_all(files.iter().map(|(location, _)| self.access.get_archive_state(location))).await;
            let (polled_count, mut running) = (files.len(), Vec::new());
            for ((location, start_time), result) in files.into_iter().zip(results) {
                let result = result.and_then(|state| {
                    let Some(state) = state else { bail!("it was replaced by a directory") };
                    Ok(self.check_state(&location, &state, start_time.elapsed())?.then_some(state))
                });
                match result.transpose() {
                    Some(result) => self.finish_file(&location, result)?,
                    None => running.push((location, start_time)),
                }
            }
            if running.len() == polled_count {
                // A small file is restored within a few milliseconds.
                let age = running[0].1.elapsed();
                tokio::time::sleep((age / 8).clamp(POLL_INTERVALS.start, POLL_INTERVALS.end)).await;
            }
            running.into_iter().rev().for_each(|file| self.unfinished.push_front(file));
        }
        Ok(())
    }
}

impl RestoreArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let locations = self.paths.read_locations()?;
        let access = FileAccess::new(selector, &locations);
        let mut walk = StateWalk { access: &access, pending: locations.into() };
        let mut restores = Restores {
            arguments: &self,
            access: &access,
            unfinished: VecDeque::new(),
            failures: FailureCounter::default(),
            progress: create_progress_bar("restoring", ProgressUnit::Items, 0),
            has_reported_wait: false,
        };
        while let Some(files) = walk.query_files().await {
            restores.start_files(files).await?;
            restores.wait_for_files(if self.detach { 0 } else { MAX_UNFINISHED_COUNT }).await?;
        }
        restores.wait_for_files(0).await?;
        restores.failures.get_result()
    }
}
