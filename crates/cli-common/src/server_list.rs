//! Names storage servers on the command line, and prints them.

use std::ops::RangeInclusive;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use serde_json::{Value, json};
use stripefs_layout::ServerId;
use stripefs_node::monitoring::drains::DrainSummary;
use stripefs_node::monitoring::servers::{Space, count_replicas, describe_slowness, get_state_name};
use stripefs_protocol::metadata::{DiskHealth, ServerStatus, TargetStatus};
use stripefs_terminal::host_list::expand_name;
use stripefs_terminal::output::{escape_text, format_table};
use stripefs_terminal::size::format_size;

const MAX_LISTED_SERVER_COUNT: usize = 65_536;

/// Server IDs in the syntax `1,4-7`, in order and without duplicates.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ServerIds(pub Vec<ServerId>);

fn parse_range(text: &str) -> Option<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?).filter(|range| !range.is_empty())
}

impl FromStr for ServerIds {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut ids = Vec::new();
        for item in text.split(',') {
            let range = parse_range(item)
                .with_context(|| format!("{item:?} is not a server ID or a range such as 4-7"))?;
            ids.extend(range.map(ServerId).take(MAX_LISTED_SERVER_COUNT + 1));
            ensure!(
                ids.len() <= MAX_LISTED_SERVER_COUNT,
                "{text:?} lists over {MAX_LISTED_SERVER_COUNT} servers"
            );
        }
        let mut seen = std::collections::HashSet::new();
        ids.retain(|&id| seen.insert(id));
        Ok(Self(ids))
    }
}

/// Returns the servers that `names` select, each of which is a server's name, a host list or a list of IDs.
pub fn select_servers<'a>(servers: &'a [ServerStatus], names: &[String]) -> Result<Vec<&'a ServerStatus>> {
    let mut expanded_names = Vec::new();
    for name in names {
        let is_literal =
            name.parse::<ServerIds>().is_ok() || servers.iter().any(|server| server.name == *name);
        expanded_names.extend(if is_literal { vec![name.clone()] } else { expand_name(name)? });
    }
    let mut selected = Vec::new();
    for name in &expanded_names {
        // A removed server's name may have been given to a new one.
        let named = servers.iter().filter(|server| server.name == *name).max_by_key(|server| server.id);
        let ids = match (named, name.parse::<ServerIds>()) {
            (Some(server), Ok(ids)) => {
                ensure!(ids.0 == [server.id], "{name:?} is both an ID and the name of server {}", server.id);
                ids.0
            }
            (Some(server), Err(_)) => vec![server.id],
            (None, ids) => ids.ok().with_context(|| format!("storage server {name:?} does not exist"))?.0,
        };
        for id in ids {
            let server = servers.iter().find(|server| server.id == id);
            selected.push(server.with_context(|| format!("storage server {id} does not exist"))?);
        }
    }
    selected.sort_by_key(|server| server.id);
    selected.dedup_by_key(|server| server.id);
    Ok(selected)
}

pub fn convert_to_json(server: &ServerStatus) -> Value {
    let convert_target = |target: &TargetStatus| {
        json!({
            "id": target.id,
            "health": match target.health {
                DiskHealth::Healthy => "healthy",
                DiskHealth::Stalled => "stalled",
                DiskHealth::Failed => "failed",
            },
            "slow_cause": target.slow_cause.map(|cause| cause.to_string()),
            "capacity_bytes": target.usage.capacity_bytes,
            "available_bytes": target.usage.available_bytes,
            "stored_bytes": target.usage.stored_bytes,
            "stored_replica_count": target.usage.replica_count,
            "referenced_replica_count": target.referenced_replica_count,
        })
    };
    json!({
        "id": server.id,
        "name": server.name,
        "address": server.address,
        "failure_domain": server.failure_domain,
        "pool": server.pool,
        "state": get_state_name(server),
        "is_up": server.is_up,
        "drain_blocker": server.drain_blocker,
        "drain": DrainSummary::sum_servers([server]).map(|drain| drain.convert_to_json()),
        "omitted_targets": server.omitted_targets,
        "targets": server.targets.iter().map(convert_target).collect::<Vec<_>>(),
    })
}

pub fn format_servers<'a>(servers: impl IntoIterator<Item = &'a ServerStatus>) -> String {
    let format_row = |server: &ServerStatus| {
        let space = Space::sum_servers([server]);
        let slowness = describe_slowness(server).map(|causes| format!(", slow {causes}")).unwrap_or_default();
        [
            server.id.to_string(),
            escape_text(&server.name),
            server.address.to_string(),
            server.pool.as_ref().map_or_else(|| "-".into(), escape_text),
            format!("{}, {}{slowness}", if server.is_up { "up" } else { "down" }, get_state_name(server)),
            count_replicas(server).to_string(),
            format_size(space.stored_bytes),
            format_size(space.available_bytes),
        ]
    };
    let header = ["ID", "NAME", "ADDRESS", "POOL", "STATE", "REPLICAS", "STORED", "AVAILABLE"];
    format_table(header, servers.into_iter().map(format_row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_are_selected_by_name_host_list_or_id() {
        let mut servers = stripefs_node::monitoring::testing::create_status(4).servers;
        servers[0].name = "a,b".into();
        let select_ids = |name: &str| {
            anyhow::Ok(Vec::from_iter(
                select_servers(&servers, &[name.into()])?.iter().map(|server| server.id.0),
            ))
        };
        for (name, expected) in
            [("s[1-2]", &[1, 2][..]), ("s3,s1", &[1, 3]), ("0,2-3", &[0, 2, 3]), ("a,b", &[0])]
        {
            assert_eq!(select_ids(name).unwrap(), expected, "{name}");
        }
        assert!(select_ids("s[3-4]").unwrap_err().to_string().contains("\"s4\" does not exist"));
    }

    #[test]
    fn lists_keep_their_order_and_are_bounded() {
        assert_eq!("7,2-4,3".parse::<ServerIds>().unwrap().0, [7, 2, 3, 4].map(ServerId));
        for text in ["", "1,", "4-2", "a", "-1", "0-4294967295"] {
            assert!(text.parse::<ServerIds>().is_err(), "{text}");
        }
    }
}
