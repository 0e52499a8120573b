//! `stripefs df`.

use anyhow::{Result, ensure};
use clap::{ArgAction, Args};
use serde_json::json;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_layout::KIB;
use stripefs_node::monitoring::servers::{Space, get_state_name, list_targets};
use stripefs_protocol::metadata::{
    DiskHealth, GetCapacity, PoolCapacity, ServerState, ServerStatus, TargetStatus,
};
use stripefs_terminal::output::{escape_text, format_table, print_json, print_line};
use stripefs_terminal::size::format_size;

/// Show the space of each target, and of the whole cluster
#[derive(Args)]
#[command(disable_help_flag = true, after_help = "Examples:\n  stripefs df -h\n  stripefs df -i -p flash")]
pub struct DfArguments {
    /// Print sizes with a unit, instead of in KiB
    #[arg(short, long)]
    human_readable: bool,
    /// Count replicas and files, instead of bytes
    #[arg(short, long)]
    inodes: bool,
    /// Show only the servers of this pool
    #[arg(short, long, value_name = "NAME")]
    pool: Option<String>,
    /// Print JSON, with both bytes and counts
    #[arg(long)]
    json: bool,
    /// Print help
    #[arg(long, action = ArgAction::Help)]
    help: Option<bool>,
}

fn get_target_state(server: &ServerStatus, target: &TargetStatus) -> &'static str {
    match target.health {
        DiskHealth::Failed => "failed",
        _ if !server.is_up => "down",
        DiskHealth::Stalled => "stalled",
        DiskHealth::Healthy => get_state_name(server),
    }
}

impl DfArguments {
    fn format_bytes(&self, bytes: u64) -> String {
        if self.human_readable { format_size(bytes) } else { bytes.div_ceil(KIB).to_string() }
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let mut status = administration.get_status().await?;
        let mut pools = administration.call(GetCapacity).await?.pools;
        if let Some(pool) = &self.pool {
            status.servers.retain(|server| server.pool == self.pool && server.state != ServerState::Removed);
            pools.retain(|capacity| capacity.pool == self.pool);
            ensure!(!status.servers.is_empty(), "no storage server is in pool {pool:?}");
        }
        let total = Space::sum_servers(&status.servers);
        let usable_bytes = pools.iter().map(|pool| pool.available_bytes).fold(0, u64::saturating_add);
        let headroom_bytes = pools.iter().map(|pool| pool.headroom_bytes).fold(0, u64::saturating_add);
        let targets = list_targets(&status.servers)
            .map(|(server, target)| (server, target, Space::default().add_target(server, target)));
        if self.json {
            let targets = targets.map(|(server, target, space)| {
                let state = get_target_state(server, target);
                json!({
                    "id": target.id, "server": server.id, "server_name": server.name,
                    "pool": server.pool, "state": state, "space": space,
                })
            });
            return print_json(&json!({
                "targets": targets.collect::<Vec<_>>(),
                "total": total,
                "pools": pools.iter().map(convert_capacity).collect::<Vec<_>>(),
                "usable_bytes": usable_bytes,
                "headroom_bytes": headroom_bytes,
                "file_count": status.file_count,
            }));
        }
        let rows = targets.map(|(server, target, space)| {
            let pool = server.pool.as_ref().map_or_else(|| "-".into(), escape_text);
            (
                [
                    target.id.to_string(),
                    escape_text(&server.name),
                    pool,
                    get_target_state(server, target).into(),
                ],
                space,
            )
        });
        let rows = rows.chain([(["total", "-", "-", "-"].map(String::from), total)]);
        if self.inodes {
            let rows = rows.map(|([id, server, pool, state], space)| {
                [id, server, pool, state, space.replica_count.to_string()]
            });
            print_line(format_table(["TARGET", "SERVER", "POOL", "STATE", "REPLICAS"], rows))?;
            return print_line(format_args!("the cluster has {} files and directories", status.file_count));
        }
        let rows = rows.map(|([id, server, pool, state], space)| {
            let [size, stored, available] = [space.capacity_bytes, space.stored_bytes, space.available_bytes]
                .map(|bytes| self.format_bytes(bytes));
            [id, server, pool, state, size, stored, available, format!("{}%", space.get_used_percent())]
        });
        let size_header = if self.human_readable { "SIZE" } else { "1K-BLOCKS" };
        print_line(format_table(
            ["TARGET", "SERVER", "POOL", "STATE", size_header, "STORED", "AVAILABLE", "USE%"],
            rows,
        ))?;
        if headroom_bytes > 0 {
            print_line(format_args!(
                "{} are headroom for the loss of a failure domain",
                format_size(headroom_bytes)
            ))?;
        }
        pools.iter().try_for_each(|pool| print_line(format_capacity(pool)))
    }
}

fn format_capacity(capacity: &PoolCapacity) -> String {
    let pool =
        capacity.pool.as_ref().map(|name| format!(" in pool {}", escape_text(name))).unwrap_or_default();
    let (size, copy_count) = (format_size(capacity.available_bytes), capacity.copy_count);
    match capacity.geometry {
        Some(geometry) => format!(
            "{size} of new files fit{pool}, with code {geometry}, or {} of small writes with {copy_count} copies",
            format_size(capacity.inline_available_bytes)
        ),
        None => format!("{size} of new files fit{pool}, with {copy_count} copies"),
    }
}

fn convert_capacity(capacity: &PoolCapacity) -> serde_json::Value {
    json!({
        "pool": capacity.pool, "code": capacity.geometry, "mirror_count": capacity.copy_count,
        "usable_bytes": capacity.available_bytes, "uncoded_usable_bytes": capacity.inline_available_bytes,
    })
}
