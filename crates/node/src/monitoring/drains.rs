//! The progress of drains, as commands, metrics and the status page report it.

use serde_json::{Value, json};
use stripefs_protocol::metadata::{DrainProgress, ServerState, ServerStatus};
use stripefs_terminal::output::{escape_text, format_duration};
use stripefs_terminal::size::format_size;

use super::servers::count_replicas;

/// The sum of the drains of one or more servers.
#[derive(Default)]
pub struct DrainSummary {
    pub server_count: usize,
    pub progress: DrainProgress,
    replica_count: u64,
    /// That of the first blocked server.
    blocker: Option<String>,
}

impl DrainSummary {
    /// Returns `None` if none of `servers` is draining or drained.
    pub fn sum_servers<'a>(servers: impl IntoIterator<Item = &'a ServerStatus>) -> Option<Self> {
        let mut sum = Self::default();
        for server in servers.into_iter().filter(|server| server.state == ServerState::Draining) {
            let progress = server.drain_progress.unwrap_or_default();
            sum.server_count += 1;
            sum.replica_count += count_replicas(server);
            sum.progress.total_bytes += progress.total_bytes;
            sum.progress.remaining_bytes += progress.remaining_bytes;
            sum.progress.bytes_per_second += progress.bytes_per_second;
            sum.blocker = sum.blocker.or_else(|| server.drain_blocker.as_ref().map(escape_text));
        }
        (sum.server_count > 0).then_some(sum)
    }

    pub fn is_complete(&self) -> bool {
        self.replica_count == 0
    }

    pub fn get_moved_percent(&self) -> u64 {
        if self.is_complete() { 100 } else { self.progress.get_moved_percent() }
    }

    pub fn convert_to_json(&self) -> Value {
        json!({
            "moved_percent": self.get_moved_percent(),
            "total_bytes": self.progress.total_bytes,
            "remaining_bytes": self.progress.remaining_bytes,
            "bytes_per_second": self.progress.bytes_per_second,
            "remaining_seconds": self.progress.estimate_time_left().map(|time| time.as_secs()),
            "blocker": self.blocker,
            "is_complete": self.is_complete(),
        })
    }

    pub fn format_text(&self) -> String {
        let outlook = match (&self.blocker, self.progress.estimate_time_left()) {
            _ if self.is_complete() => return "safe to switch off".into(),
            (Some(blocker), _) => format!(", waiting: {blocker}"),
            (None, Some(time)) => format!(", {} left", format_duration(time)),
            (None, None) => String::new(),
        };
        let [size, rate] = [self.progress.total_bytes, self.progress.bytes_per_second].map(format_size);
        format!("{}% of {size} moved, {rate}/s{outlook}", self.get_moved_percent())
    }
}

/// Returns a line for each draining server, the least advanced first, after one for their sum if there are several.
pub fn format_drains(servers: &[&ServerStatus]) -> Vec<String> {
    let summarize =
        |server: &&ServerStatus| Some((escape_text(&server.name), DrainSummary::sum_servers([*server])?));
    let mut drains: Vec<_> = servers.iter().filter_map(summarize).collect();
    drains.sort_by_key(|(_, drain)| (drain.blocker.is_none(), drain.get_moved_percent()));
    let total = DrainSummary::sum_servers(servers.iter().copied()).filter(|total| total.server_count > 1);
    let total = total.map(|total| (format!("{} servers", total.server_count), total));
    total
        .into_iter()
        .chain(drains)
        .map(|(name, drain)| format!("drain of {name}: {}", drain.format_text()))
        .collect()
}
