//! `stripefs fsck`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use clap::Args;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use serde_json::json;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_cli_common::failure::ExitStatus;
use stripefs_cli_common::named_file::NamedFile;
use stripefs_cli_common::server_list::select_servers;
use stripefs_client::Administration;
use stripefs_layout::{ReplicaId, TargetId};
use stripefs_node::monitoring::servers::is_server_needed;
use stripefs_protocol::metadata::{
    CheckCursor, CheckTarget, EndRestoreRetention, GetRestoreRetention, Inconsistency, InconsistencyKind,
    ListReferringPrimaries, ReplicaOwner, RestoreRetention, ServerStatus,
};
use stripefs_terminal::output::{ProgressUnit, create_progress_bar, escape_text, print_json, print_line};

use crate::commands::nodes::server_checks::is_unknown_request;

/// Bounds the load on the metadata leader, which compares one page for each.
const CONCURRENT_TARGET_COUNT: usize = 8;
/// The leader only relays the check of an object, which waits for the disks of its shards.
const CONCURRENT_OBJECT_COUNT: usize = 64;
const EXIT_INCONSISTENT: u8 = 3;
const EXIT_INCOMPLETE: u8 = 4;

/// Compare the layouts with what the targets hold, while the cluster is in use
///
/// Exits with 0 if they agree, 3 if a replica is missing, damaged, incomplete or orphaned, and otherwise 4 if a
/// target could not be checked. Replicas that are retained for the repetition of a metadata restore are no error.
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs fsck
  stripefs fsck --json s7 s8
  stripefs fsck --repair")]
pub struct FsckArguments {
    /// Start to rebuild the missing replicas and to delete the orphaned ones
    #[arg(long)]
    repair: bool,
    /// Also delete what a repeated metadata restore would need, on all servers; data that the last restore lacked is then lost
    #[arg(long, requires = "repair", conflicts_with = "servers")]
    discard_retained: bool,
    /// Print a line of JSON for each finding, and then one with the totals
    #[arg(long)]
    json: bool,
    /// A name, a host list such as s[4-7], or IDs such as 1,4-7 [default: all]
    #[arg(value_name = "SERVER")]
    servers: Vec<String>,
}

#[derive(Default, Serialize)]
#[serde(tag = "kind", rename = "summary")]
struct Totals {
    checked_target_count: u64,
    unchecked_target_count: u64,
    referenced_replica_count: u64,
    stored_replica_count: u64,
    missing_count: u64,
    damaged_count: u64,
    incomplete_count: u64,
    orphaned_count: u64,
    retained_count: u64,
}

struct Check<'a> {
    arguments: &'a FsckArguments,
    administration: &'a Administration,
    progress: ProgressBar,
    totals: RefCell<Totals>,
    servers: &'a [ServerStatus],
    retention: Option<RestoreRetention>,
    incomplete_shards: RefCell<BTreeSet<ReplicaId>>,
    unchecked_targets: RefCell<BTreeSet<TargetId>>,
}

impl Check<'_> {
    fn print_finding(&self, text: String, value: serde_json::Value) -> Result<()> {
        self.progress.suspend(|| if self.arguments.json { print_json(&value) } else { print_line(text) })
    }

    async fn report_inconsistencies(
        &self,
        checked_server: &ServerStatus,
        mut inconsistencies: Vec<Inconsistency>,
    ) -> Result<()> {
        // Each object that refers to an incomplete shard reports it.
        inconsistencies.retain(|finding| {
            finding.kind != InconsistencyKind::Incomplete
                || self.incomplete_shards.borrow_mut().insert(finding.replica)
        });
        let files = inconsistencies.iter().map(|inconsistency| inconsistency.file).collect();
        let files = NamedFile::look_up_all(self.administration, files).await?;
        for (finding, named) in inconsistencies.into_iter().zip(files) {
            let Inconsistency { kind, file, owner, replica, target } = finding;
            let is_retained =
                self.retention.as_ref().is_some_and(|retention| retention.includes_finding(&finding));
            let totals = &mut *self.totals.borrow_mut();
            let (kind, count) = match kind {
                InconsistencyKind::Missing => ("missing", &mut totals.missing_count),
                InconsistencyKind::Damaged => ("damaged", &mut totals.damaged_count),
                InconsistencyKind::Incomplete => ("incomplete", &mut totals.incomplete_count),
                InconsistencyKind::Orphaned if is_retained => ("retained", &mut totals.retained_count),
                InconsistencyKind::Orphaned => ("orphaned", &mut totals.orphaned_count),
            };
            *count += 1;
            let server =
                self.servers.iter().find(|server| server.targets.iter().any(|known| known.id == target));
            let server = server.unwrap_or(checked_server);
            let (owner, object, shard) = match owner {
                ReplicaOwner::Object(object) => (format!("object {object}"), Some(object), None),
                ReplicaOwner::Shard(Some(shard)) => (format!("shard {shard}"), None, Some(shard)),
                ReplicaOwner::Shard(None) => ("a shard".into(), None, None),
            };
            let (name, path) = (escape_text(&server.name), named.format_path());
            self.print_finding(
                format!("{kind}: replica {replica} of {owner}, target {target} on {name}: {path}"),
                json!({
                    "kind": kind, "server": server.id, "server_name": server.name, "target": target,
                    "file": file, "path": named.get_json_path(), "object": object, "shard": shard,
                    "replica": replica,
                }),
            )?;
        }
        Ok(())
    }

    /// Checks the pages from `cursor` until `is_end` accepts the next one. Returns whether it has reached such a page.
    async fn check_pages(
        &self,
        (server, target): (&ServerStatus, TargetId),
        cursor: CheckCursor,
        is_end: impl Fn(CheckCursor) -> bool,
    ) -> Result<bool> {
        let mut next = Some(cursor);
        while let Some(cursor) = next.filter(|_| !self.unchecked_targets.borrow().contains(&target)) {
            let request = CheckTarget { target, cursor, repairs: self.arguments.repair };
            let page = match retry_query(async || self.administration.call(request.clone()).await).await? {
                Ok(page) => page,
                Err(reason) => return self.report_unchecked_target(server, target, &reason).map(|()| false),
            };
            if let CheckCursor::Referenced { .. } = cursor {
                self.totals.borrow_mut().referenced_replica_count += page.replica_count;
            } else {
                self.totals.borrow_mut().stored_replica_count += page.replica_count;
            }
            self.progress.inc(page.replica_count);
            if !page.inconsistencies.is_empty() {
                self.report_inconsistencies(server, page.inconsistencies).await?;
            }
            if page.next.is_some_and(&is_end) {
                return Ok(true);
            }
            next = page.next;
        }
        Ok(false)
    }

    fn report_unchecked_target(&self, server: &ServerStatus, target: TargetId, reason: &str) -> Result<()> {
        if !self.unchecked_targets.borrow_mut().insert(target) {
            return Ok(());
        }
        self.print_finding(
            format!("unchecked: target {target} on {}: {}", escape_text(&server.name), escape_text(reason)),
            json!({
                "kind": "unchecked", "server": server.id, "server_name": server.name,
                "target": target, "reason": reason,
            }),
        )
    }

    /// Checks the codewords of the primaries on `targets`, in one pass over all files.
    async fn check_fragments(&self, targets: &BTreeMap<TargetId, &ServerStatus>) -> Result<()> {
        let mut request = ListReferringPrimaries { after: None };
        loop {
            let page = retry_query(async || self.administration.call(request.clone()).await).await?;
            let checks = page.primaries.into_iter().filter_map(|(target, cursor)| {
                let is_end = |next| matches!(next, CheckCursor::Fragments { offset: None, .. });
                Some(self.check_pages((targets.get(&target)?, target), cursor, is_end).map_ok(drop))
            });
            stream::iter(checks).buffer_unordered(CONCURRENT_OBJECT_COUNT).try_collect::<()>().await?;
            request.after = page.next;
            if request.after.is_none() {
                return Ok(());
            }
        }
    }

    async fn check_targets(&self, targets: &[(&ServerStatus, TargetId)]) -> Result<()> {
        // The pass over all files would cost more than it saves for a few servers.
        let shares_pass = self.arguments.servers.is_empty();
        let check_target = async |&(server, target): &(_, TargetId)| {
            let is_end = |next| shares_pass && matches!(next, CheckCursor::Fragments { .. });
            let has_fragments = self.check_pages((server, target), CheckCursor::START, is_end).await?;
            anyhow::Ok(has_fragments.then_some((target, server)))
        };
        let checks = stream::iter(targets).map(check_target).buffer_unordered(CONCURRENT_TARGET_COUNT);
        let remaining = BTreeMap::from_iter(checks.try_collect::<Vec<_>>().await?.into_iter().flatten());
        if !remaining.is_empty() {
            self.check_fragments(&remaining).await?;
        }
        let (totals, unchecked_count) =
            (&mut *self.totals.borrow_mut(), self.unchecked_targets.borrow().len());
        totals.unchecked_target_count = unchecked_count as u64;
        totals.checked_target_count = (targets.len() - unchecked_count) as u64;
        Ok(())
    }
}

impl FsckArguments {
    fn print_totals(&self, totals: &Totals) -> Result<()> {
        if self.json {
            return print_json(totals);
        }
        print_line(format_args!(
            "checked {} of {} targets, with {} referenced and {} stored replicas: {} missing, {} orphaned",
            totals.checked_target_count,
            totals.checked_target_count + totals.unchecked_target_count,
            totals.referenced_replica_count,
            totals.stored_replica_count,
            totals.missing_count,
            totals.orphaned_count
        ))?;
        if totals.damaged_count > 0 {
            print_line(format_args!(
                "{} damaged: each is repaired automatically while another copy is intact and reachable",
                totals.damaged_count
            ))?;
        }
        if totals.incomplete_count > 0 {
            print_line(format_args!(
                "{} incomplete: each of these shards lacks fragments that a file refers to",
                totals.incomplete_count
            ))?;
        }
        if totals.retained_count > 0 {
            print_line(format_args!(
                "{} retained: a repetition of the metadata restore may need them, so --repair deletes them only with --discard-retained",
                totals.retained_count
            ))?;
        }
        match (totals.missing_count + totals.incomplete_count + totals.orphaned_count, self.repair) {
            (0, _) => Ok(()),
            (_, false) => print_line("next: stripefs fsck --repair"),
            (_, true) => print_line("the repair has started; next: stripefs wait && stripefs fsck"),
        }
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        if self.discard_retained {
            retry_query(async || administration.call(EndRestoreRetention).await).await?;
        }
        let retention = match retry_query(async || administration.call(GetRestoreRetention).await).await {
            Err(error) if is_unknown_request(&error) => {
                ensure!(
                    !self.repair,
                    "--repair needs a metadata leader of this release, because earlier ones delete what a repeated restore needs"
                );
                None
            }
            result => result?,
        };
        let status = administration.get_status().await?;
        let servers = if self.servers.is_empty() {
            status.servers.iter().filter(|server| server.is_up || is_server_needed(server)).collect()
        } else {
            select_servers(&status.servers, &self.servers)?
        };
        let list_targets =
            || servers.iter().flat_map(|&server| server.targets.iter().map(move |target| (server, target)));
        let expected_count = list_targets()
            .map(|(_, target)| target.referenced_replica_count + target.usage.replica_count)
            .sum();
        let progress = create_progress_bar("checking replicas", ProgressUnit::Items, expected_count);
        let check = Check {
            arguments: &self,
            administration: &administration,
            progress,
            totals: RefCell::default(),
            servers: &status.servers,
            retention,
            incomplete_shards: RefCell::default(),
            unchecked_targets: RefCell::default(),
        };
        check
            .check_targets(&Vec::from_iter(list_targets().map(|(server, target)| (server, target.id))))
            .await?;
        check.progress.finish_and_clear();
        let totals = check.totals.into_inner();
        self.print_totals(&totals)?;
        if totals.missing_count + totals.damaged_count + totals.incomplete_count + totals.orphaned_count > 0 {
            Err(ExitStatus(EXIT_INCONSISTENT).into())
        } else if totals.unchecked_target_count > 0 {
            Err(ExitStatus(EXIT_INCOMPLETE).into())
        } else {
            Ok(())
        }
    }
}
