//! `stripefs getstripe`.

use std::collections::HashMap;

use anyhow::{Context, Result};
use clap::Args;
use futures::future::join_all;
use serde::Serialize;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{CONCURRENT_PATH_COUNT, FailureCounter, FileAccess, Location};
use stripefs_layout::{
    Coding, Epoch, Generation, Geometry, MAX_FILE_SIZE, MigrationId, ObjectId, ServerId, StripeCount,
    TargetId,
};
use stripefs_protocol::metadata::{ObjectReport, ReplicaReport, ReplicaRole, StripingReport};
use stripefs_terminal::output::{escape_text, format_table, join_items, print_json, print_line};
use stripefs_terminal::size::format_size;

use super::groups::GroupView;

/// Show a file's layout, or a directory's default striping
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs getstripe /mnt/scratch/checkpoint
  stripefs getstripe -c /mnt/scratch/checkpoint
  stripefs getstripe -r --json stripefs:/run7")]
pub struct GetstripeArguments {
    #[command(flatten)]
    fields: FieldSelection,
    /// Show a directory itself and not its contents, which is the default
    #[arg(short, long, conflicts_with = "recursive")]
    directory: bool,
    /// Also show everything below a directory
    #[arg(short, long)]
    recursive: bool,
    /// Print one line of JSON for each path
    #[arg(long, conflicts_with = "FieldSelection")]
    json: bool,
    /// A path under a mount, or stripefs:/PATH
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Location>,
}

#[derive(Args)]
struct FieldSelection {
    /// Print only the stripe count of the last written component
    #[arg(short = 'c', long)]
    stripe_count: bool,
    /// Print only its stripe size in bytes
    #[arg(short = 'S', long)]
    stripe_size: bool,
    /// Print only the server of its first stripe
    #[arg(short = 'i', long)]
    stripe_index: bool,
    /// Print only the pool
    #[arg(short, long)]
    pool: bool,
    /// Print only the number of copies
    #[arg(short = 'N', long)]
    mirror_count: bool,
    /// Print only the code's data count, which is 0 without a code
    #[arg(long)]
    data_count: bool,
    /// Print only its parity count
    #[arg(long)]
    parity_count: bool,
    /// Print only the layout generation
    #[arg(short, long)]
    generation: bool,
}

#[derive(Serialize)]
struct ReplicaView {
    server: ServerId,
    target: TargetId,
    role: &'static str,
    is_complete: bool,
}

#[derive(Serialize)]
struct ObjectView {
    id: ObjectId,
    epoch: Epoch,
    replicas: Vec<ReplicaView>,
}

#[derive(Serialize)]
struct ComponentView {
    start: u64,
    /// `None` at the end of the file.
    end: Option<u64>,
    stripe_size: u64,
    /// The number of objects, or the requested number until the first write. -1 is all targets.
    stripe_count: i64,
    objects: Vec<ObjectView>,
}

#[derive(Serialize)]
struct StripingView {
    path: String,
    is_directory: bool,
    is_cluster_default: bool,
    generation: Option<Generation>,
    migration: Option<MigrationId>,
    mirror_count: u8,
    /// `None` for whole copies, and until an automatic code is chosen.
    code: Option<Geometry>,
    is_code_automatic: bool,
    pool: Option<String>,
    servers: Vec<ServerId>,
    first_server: Option<ServerId>,
    components: Vec<ComponentView>,
    groups: Vec<GroupView>,
}

fn convert_object(object: &ObjectReport) -> ObjectView {
    let convert_replica = |replica: &ReplicaReport| ReplicaView {
        server: replica.server,
        target: replica.location.target,
        role: match replica.role {
            ReplicaRole::Primary => "primary",
            ReplicaRole::Backup => "backup",
            ReplicaRole::Destination => "destination",
            ReplicaRole::Standby => "standby",
            ReplicaRole::Retiring => "retiring",
        },
        is_complete: replica.is_complete,
    };
    ObjectView {
        id: object.object,
        epoch: object.epoch,
        replicas: object.replicas.iter().map(convert_replica).collect(),
    }
}

impl StripingView {
    fn new(location: &Location, report: &StripingReport) -> Self {
        let (StripingReport::Directory { striping, .. } | StripingReport::File { striping, .. }) = report;
        let mut start = 0;
        let components = striping.components.iter().map(|component| ComponentView {
            start: std::mem::replace(&mut start, component.end),
            end: Some(component.end).filter(|&end| end != MAX_FILE_SIZE),
            stripe_size: component.stripe_size,
            stripe_count: if let StripeCount::AtMost(count) = component.stripe_count {
                count.into()
            } else {
                -1
            },
            objects: Vec::new(),
        });
        let mut view = Self {
            path: location.get_argument().to_string_lossy().into(),
            is_directory: matches!(report, StripingReport::Directory { .. }),
            is_cluster_default: matches!(report, StripingReport::Directory { is_set: false, .. }),
            generation: None,
            migration: None,
            mirror_count: striping.copy_count,
            code: if let Coding::Fixed(geometry) = striping.coding { Some(geometry) } else { None },
            is_code_automatic: striping.get_coding() == Coding::Automatic,
            pool: striping.placement.pool.clone(),
            servers: striping.placement.servers.clone(),
            first_server: striping.placement.first_server,
            components: components.collect(),
            groups: Vec::new(),
        };
        if let StripingReport::File {
            generation,
            layout,
            objects,
            geometry,
            copy_count,
            groups,
            migration,
            ..
        } = report
        {
            (view.generation, view.migration) = (Some(*generation), *migration);
            if !objects.is_empty() {
                (view.code, view.mirror_count) = (*geometry, *copy_count);
            }
            view.groups = groups.iter().map(GroupView::new).collect();
            let objects: HashMap<_, _> = objects.iter().map(|object| (object.object, object)).collect();
            for (view, component) in view.components.iter_mut().zip(&layout.components) {
                view.objects = component
                    .objects
                    .iter()
                    .filter_map(|id| objects.get(id).copied())
                    .map(convert_object)
                    .collect();
                if !component.objects.is_empty() {
                    view.stripe_count = component.objects.len() as i64;
                }
            }
        }
        view
    }

    /// Returns the selected fields as pairs of name and value.
    fn select_fields(&self, selection: &FieldSelection) -> Result<Vec<(&'static str, String)>> {
        let written = self.components.iter().rfind(|component| !component.objects.is_empty());
        let component = written.or(self.components.last()).context("the layout has no component")?;
        let first_replica = component.objects.first().and_then(|object| object.replicas.first());
        let first_server = first_replica.map(|replica| replica.server).or(self.first_server);
        let fields = [
            (selection.stripe_count, "stripe_count", component.stripe_count.to_string()),
            (selection.stripe_size, "stripe_size", component.stripe_size.to_string()),
            (
                selection.stripe_index,
                "stripe_index",
                first_server.map_or(-1, |id| i64::from(id.0)).to_string(),
            ),
            (selection.pool, "pool", self.pool.as_ref().map(escape_text).unwrap_or_default()),
            (selection.mirror_count, "mirror_count", self.mirror_count.to_string()),
            (selection.data_count, "data_count", self.code.map_or(0, |code| code.data_count).to_string()),
            (
                selection.parity_count,
                "parity_count",
                self.code.map_or(0, |code| code.parity_count).to_string(),
            ),
            (selection.generation, "generation", self.generation.unwrap_or_default().to_string()),
        ];
        Ok(fields
            .into_iter()
            .filter_map(|(is_selected, name, value)| is_selected.then_some((name, value)))
            .collect())
    }

    fn describe_redundancy(&self) -> String {
        let is_unwritten = self.components.iter().all(|component| component.objects.is_empty());
        match self.code {
            Some(code) if !is_unwritten && self.groups.is_empty() => {
                format!("{} copies of all data, no groups of code {code} yet", self.mirror_count)
            }
            Some(code) => format!("code {code} with {} copies of small writes", self.mirror_count),
            None if self.is_code_automatic && is_unwritten => {
                format!("{} copies or the pool's code", self.mirror_count)
            }
            None => format!("{} copies", self.mirror_count),
        }
    }

    fn print_layout(&self, location: &Location) -> Result<()> {
        let properties = [
            self.is_cluster_default.then(|| "the cluster's default".to_owned()),
            self.generation.map(|generation| format!("generation {generation}")),
            Some(self.describe_redundancy()),
            self.pool.as_ref().map(|pool| format!("pool {}", escape_text(pool))),
            (!self.servers.is_empty()).then(|| format!("servers {}", join_items(&self.servers, ","))),
            self.first_server.map(|server| format!("first server {server}")),
            self.migration.map(|id| format!("migration {id} in progress")),
        ];
        print_line(format_args!(
            "{}: {}",
            location.format_argument(),
            join_items(properties.iter().flatten(), ", ")
        ))?;
        for component in &self.components {
            print_line(format_args!(
                "from {} to {}: stripe count {}, stripe size {}{}",
                format_size(component.start),
                component.end.map_or_else(|| "eof".into(), format_size),
                component.stripe_count,
                format_size(component.stripe_size),
                if self.is_directory || !component.objects.is_empty() { "" } else { ", not written yet" },
            ))?;
            if !component.objects.is_empty() {
                let rows = component.objects.iter().enumerate().map(|(index, object)| {
                    let servers = join_items(object.replicas.iter().map(format_replica), ", ");
                    [index.to_string(), object.id.to_string(), object.epoch.to_string(), servers]
                });
                print_line(format_table(["STRIPE", "OBJECT", "EPOCH", "SERVERS"], rows))?;
            }
        }
        self.groups.iter().enumerate().try_for_each(|(index, group)| print_line(group.format_text(index)))
    }
}

fn format_replica(replica: &ReplicaView) -> String {
    format!("{} ({}{})", replica.server, replica.role, if replica.is_complete { "" } else { ", incomplete" })
}

impl GetstripeArguments {
    fn print_view(&self, location: &Location, view: &StripingView) -> Result<()> {
        if self.json {
            return print_json(view);
        }
        match view.select_fields(&self.fields)?.as_slice() {
            [] => view.print_layout(location),
            [(_, value)] if self.paths.len() == 1 && !self.recursive => print_line(value),
            fields => {
                let fields = fields.iter().map(|(name, value)| format!("{name}={value}"));
                print_line(format_args!("{}: {}", location.format_argument(), join_items(fields, " ")))
            }
        }
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let access = FileAccess::new(selector, &self.paths);
        let mut failures = FailureCounter::for_trees(&self.paths);
        // A stack, whose top entries have their reports.
        let mut pending: Vec<_> = self.paths.iter().rev().map(|location| (location.clone(), None)).collect();
        loop {
            let queries =
                pending.iter_mut().rev().take(CONCURRENT_PATH_COUNT).take_while(|entry| entry.1.is_none());
            join_all(
                queries.map(async |(location, report)| *report = Some(access.get_striping(location).await)),
            )
            .await;
            let Some((location, Some(report))) = pending.pop() else { break };
            let visit = async {
                let view = StripingView::new(&location, &report?);
                self.print_view(&location, &view)?;
                if self.recursive && view.is_directory {
                    pending.extend(
                        access.list_directory(&location).await?.into_iter().rev().map(|child| (child, None)),
                    );
                }
                Ok(())
            };
            failures.record_result(&location, visit.await)?;
        }
        failures.get_result()
    }
}
