//! What the cluster's nodes used during one phase, from the reports that they send to the leader.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Result;
use serde::Serialize;
use stripefs_client::Administration;
use stripefs_protocol::metadata::{ListNodes, ProcessUsage, ReportNode};

/// Each node's role and latest report.
pub type NodeReports = BTreeMap<SocketAddr, (&'static str, ReportNode)>;

pub async fn fetch_node_reports(administration: &Administration) -> Result<NodeReports> {
    let (status, nodes) = tokio::try_join!(administration.get_status(), administration.call(ListNodes))?;
    let leader = status.metadata_replicas.iter().find(|replica| replica.is_leader);
    let get_role = |report: &ReportNode| match report.server {
        Some(_) => "storage",
        None if leader.is_some_and(|leader| leader.address == report.address) => "leader",
        None => "follower",
    };
    Ok(nodes.into_iter().map(|node| (node.latest.address, (get_role(&node.latest), node.latest))).collect())
}

/// The highest values among the nodes of one role. Rates are means over the phase; the rest is from its end.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct RoleUsage {
    pub node_count: u64,
    pub cpu_cores: f64,
    pub messages_per_second: f64,
    pub resident_bytes: u64,
    pub descriptor_count: u64,
    pub connection_count: u64,
}

/// Omits a node that has restarted, or has not reported, between `start` and `end`.
pub fn summarize_usage(start: &NodeReports, end: &NodeReports) -> BTreeMap<&'static str, RoleUsage> {
    let mut roles = BTreeMap::<_, RoleUsage>::new();
    let count_messages =
        |process: &ProcessUsage| process.network.sent_message_count + process.network.received_message_count;
    for (address, (role, last)) in end {
        let Some((_, first)) = start.get(address).filter(|(_, first)| first.time < last.time) else {
            continue;
        };
        let cpu_time = last.process.cpu_time.checked_sub(first.process.cpu_time);
        let message_count = count_messages(&last.process).checked_sub(count_messages(&first.process));
        let Some((cpu_time, message_count)) = cpu_time.zip(message_count) else { continue };
        let (usage, seconds) = (roles.entry(*role).or_default(), (last.time - first.time).as_secs_f64());
        usage.node_count += 1;
        usage.cpu_cores = usage.cpu_cores.max(cpu_time.as_secs_f64() / seconds);
        usage.messages_per_second = usage.messages_per_second.max(message_count as f64 / seconds);
        usage.resident_bytes = usage.resident_bytes.max(last.process.resident_bytes);
        usage.descriptor_count = usage.descriptor_count.max(last.process.descriptor_count);
        usage.connection_count = usage.connection_count.max(last.process.network.connection_count);
    }
    roles
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stripefs_layout::BootTime;

    use super::*;

    /// Each node has a time and a CPU time in seconds.
    fn create_reports(nodes: [(u64, u64); 4]) -> NodeReports {
        let create_report = |((time, cpu_time), port)| {
            let address = SocketAddr::from(([127, 0, 0, 1], port));
            let process = ProcessUsage { cpu_time: Duration::from_secs(cpu_time), ..ProcessUsage::default() };
            let time = BootTime::default() + Duration::from_secs(time);
            (
                address,
                (
                    "storage",
                    ReportNode {
                        name: String::new(),
                        address,
                        server: None,
                        time,
                        process,
                        traffic: Default::default(),
                    },
                ),
            )
        };
        nodes.into_iter().zip(1..).map(create_report).collect()
    }

    #[test]
    fn the_busiest_node_counts_and_restarted_or_silent_ones_do_not() {
        let (start, end) = (create_reports([(2, 5); 4]), create_reports([(6, 6), (4, 6), (6, 1), (2, 5)]));
        let expected = RoleUsage { node_count: 2, cpu_cores: 0.5, ..RoleUsage::default() };
        assert_eq!(summarize_usage(&start, &end), [("storage", expected)].into());
    }
}
