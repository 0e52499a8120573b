//! `stripefs rebalance`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_client::Administration;
use stripefs_layout::MIB;
use stripefs_protocol::metadata::{
    CancelRebalance, GetRebalance, PlanRebalance, RebalanceStatus, StartRebalance, TargetPlan,
};
use stripefs_terminal::output::{
    ProgressUnit, create_progress_bar, format_table, print_diagnostic, print_json, print_line,
};
use stripefs_terminal::size::format_size;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Move replicas until the targets of each pool are equally full, while programs keep using them
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs rebalance --dry-run
  stripefs rebalance --wait --pool flash
  stripefs rebalance --status")]
pub struct RebalanceArguments {
    /// Balance only this pool
    #[arg(short, long, value_name = "NAME")]
    pool: Option<String>,
    /// Leave a pool alone if no target deviates from its share by more than this percentage of it
    #[arg(long, value_name = "PERCENT", default_value = "5", value_parser = clap::value_parser!(u8).range(..=100))]
    threshold: u8,
    /// Show what each target holds now and afterwards, and move nothing
    #[arg(short = 'n', long, conflicts_with_all = ["wait", "status", "cancel"])]
    dry_run: bool,
    /// Wait until the rebalance ends; Ctrl-C ends only the wait
    #[arg(short, long)]
    wait: bool,
    /// Show the running or the last rebalance, and start none
    #[arg(long, conflicts_with_all = ["pool", "threshold", "cancel"])]
    status: bool,
    /// End the running rebalance; what has moved stays where it is
    #[arg(long, conflicts_with_all = ["pool", "threshold"])]
    cancel: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn sum_excess_bytes(plans: &[TargetPlan]) -> u64 {
    plans.iter().map(|plan| plan.stored_bytes.saturating_sub(plan.planned_bytes)).sum()
}

/// Reports what a finished rebalance has left unbalanced, and fails if it moved less than that.
fn check_outcome(status: &RebalanceStatus, remaining_bytes: u64) -> Result<()> {
    if remaining_bytes < MIB {
        return Ok(());
    }
    let message = format!(
        "{} remain above their targets' shares: their replicas are too large for the other targets' shares, are \
         bound to their servers or failure domains, or their migrations were aborted",
        format_size(remaining_bytes)
    );
    ensure!(status.moved_bytes >= remaining_bytes, "rebalance {} is incomplete; {message}", status.number);
    print_diagnostic(format_args!("stripefs: {message}"));
    Ok(())
}

fn print_plan(plans: &[TargetPlan], is_json: bool) -> Result<()> {
    let moving_bytes = sum_excess_bytes(plans);
    if is_json {
        return print_json(&json!({"moving_bytes": moving_bytes, "targets": plans}));
    }
    let format_row = |plan: &TargetPlan| {
        let format_fill = |bytes| {
            format!(
                "{} ({:.1}%)",
                format_size(bytes),
                100.0 * bytes as f64 / plan.capacity_bytes.max(1) as f64
            )
        };
        let sign = if plan.planned_bytes < plan.stored_bytes { '-' } else { '+' };
        let change = format!("{sign}{}", format_size(plan.planned_bytes.abs_diff(plan.stored_bytes)));
        [
            plan.server.to_string(),
            plan.target.to_string(),
            format_fill(plan.stored_bytes),
            format_fill(plan.planned_bytes),
            change,
        ]
    };
    print_line(format_table(
        ["SERVER", "TARGET", "STORED", "PLANNED", "CHANGE"],
        plans.iter().map(format_row),
    ))?;
    print_line(format_args!("a rebalance would move about {}", format_size(moving_bytes)))
}

fn format_status(status: &RebalanceStatus) -> String {
    let state = match (status.is_running, status.is_cancelled) {
        _ if status.number == 0 => return "no rebalance has run".into(),
        _ if status.planned_bytes == 0 => return "the targets are balanced".into(),
        (true, false) => "is running",
        (true, true) => "is being cancelled",
        (false, true) => "was cancelled",
        (false, false) => "has finished",
    };
    format!(
        "{}rebalance {} {state}: moved {} of about {}; migrations: {} finished, {} unfinished, {} aborted",
        if status.is_automatic { "automatic " } else { "" },
        status.number,
        format_size(status.moved_bytes),
        format_size(status.planned_bytes),
        status.finished_migration_count,
        status.unfinished_migration_count,
        status.aborted_migration_count,
    )
}

async fn wait_for_rebalance(
    administration: &Administration,
    mut status: RebalanceStatus,
) -> Result<RebalanceStatus> {
    let progress = create_progress_bar("rebalancing", ProgressUnit::Bytes, status.planned_bytes);
    while status.is_running {
        progress.set_position(status.moved_bytes);
        tokio::time::sleep(POLL_INTERVAL).await;
        let current = retry_query(async || administration.call(GetRebalance).await).await?;
        status = if current.number == status.number {
            current
        } else {
            RebalanceStatus { is_running: false, ..status }
        };
    }
    Ok(status)
}

impl RebalanceArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let request = PlanRebalance { pool: self.pool, threshold_percent: self.threshold };
        if self.dry_run {
            return print_plan(&administration.call(request).await?, self.json);
        }
        let mut status = administration.call(GetRebalance).await?;
        if self.cancel {
            ensure!(status.is_running, "no rebalance is running");
            status = administration.call(CancelRebalance { number: status.number }).await?;
        } else if !self.status {
            if status.is_running {
                ensure!(
                    self.wait,
                    "rebalance {} is still running; pass --wait to follow it with this one",
                    status.number
                );
                print_diagnostic(format_args!(
                    "stripefs: waiting for rebalance {} to end first",
                    status.number
                ));
                wait_for_rebalance(&administration, status).await?;
            }
            status = administration.call(StartRebalance(request.clone())).await?;
        }
        if self.wait {
            status = wait_for_rebalance(&administration, status).await?;
        }
        if self.json { print_json(&status) } else { print_line(format_status(&status)) }?;
        ensure!(
            self.cancel || !self.wait || !status.is_cancelled,
            "rebalance {} was cancelled",
            status.number
        );
        if !self.wait || self.cancel {
            return Ok(());
        }
        // Data that was deleted meanwhile needed no move, so a new plan limits the remainder if the request is known.
        let mut remaining_bytes = status.planned_bytes.saturating_sub(status.moved_bytes);
        if !self.status && remaining_bytes > 0 {
            remaining_bytes = remaining_bytes.min(sum_excess_bytes(&administration.call(request).await?));
        }
        check_outcome(&status, remaining_bytes)
    }
}
