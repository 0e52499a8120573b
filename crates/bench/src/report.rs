//! The merged result of one scenario, as text and as JSON.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use stripefs_terminal::output::{escape_text, format_table};
use stripefs_terminal::size::format_size;

use super::node_usage::RoleUsage;
use super::statistics::{CallStatistics, Period, STALL_LIMIT};

#[derive(Default)]
pub struct ScenarioReport {
    /// An error has ended the scenario before its last phase.
    pub is_aborted: bool,
    pub phases: Vec<(&'static str, Period)>,
    /// Each name ends with its unit, unless the value is a count.
    pub figures: Vec<(String, f64)>,
    /// By phase and role.
    pub nodes: Vec<(&'static str, &'static str, RoleUsage)>,
}

fn convert_to_milliseconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1000.0
}

fn format_figure((name, value): &(String, f64)) -> [String; 2] {
    let (name, value) = if let Some(name) = name.strip_suffix("_bytes_per_second") {
        (name, format!("{}/s", format_size(*value as u64)))
    } else if let Some(name) = name.strip_suffix("_bytes") {
        (name, format_size(*value as u64))
    } else {
        (name.as_str(), ((value * 100.0).round() / 100.0).to_string())
    };
    [name.replace('_', " "), value]
}

impl ScenarioReport {
    fn list_calls(&self) -> impl Iterator<Item = (&'static str, f64, &String, &CallStatistics)> {
        self.phases.iter().flat_map(|(phase, period)| {
            period.calls.iter().map(|(name, statistics)| (*phase, period.seconds, name, statistics))
        })
    }

    fn merge_calls(&self) -> CallStatistics {
        let mut total = CallStatistics::default();
        self.list_calls().for_each(|(.., statistics)| total.merge_statistics(statistics.clone()));
        total
    }

    pub fn count_errors(&self) -> u64 {
        self.merge_calls().error_count
    }

    pub fn has_passed(&self) -> bool {
        let total = self.merge_calls();
        !self.is_aborted && total.wrong_byte_count + total.error_count + total.stall_count == 0
    }

    pub fn format_text(&self, scenario: &str) -> String {
        let total = self.merge_calls();
        let mut sections = vec![format!(
            "{scenario}: {}: {} wrong bytes, {} errors, {} calls over {} s",
            if self.has_passed() { "passed" } else { "FAILED" },
            total.wrong_byte_count,
            total.error_count,
            total.stall_count,
            STALL_LIMIT.as_secs()
        )];
        let format_latency = |microseconds| format!("{:.1} ms", convert_to_milliseconds(microseconds));
        let rows = self.list_calls().map(|(phase, seconds, name, statistics)| {
            [
                phase.into(),
                format!("{seconds:.1} s"),
                escape_text(name),
                statistics.count_calls().to_string(),
                format!("{}/s", format_size((statistics.byte_count as f64 / seconds) as u64)),
                format_latency(statistics.compute_quantile(0.5)),
                format_latency(statistics.compute_quantile(0.99)),
                format_latency(statistics.max_microseconds),
            ]
        });
        sections.push(format_table(
            ["PHASE", "TIME", "CALL", "COUNT", "BANDWIDTH", "MEDIAN", "P99", "MAX"],
            rows,
        ));
        if !self.nodes.is_empty() {
            let rows = self.nodes.iter().map(|(phase, role, usage)| {
                [
                    phase.to_string(),
                    format!("{role} (of {})", usage.node_count),
                    format!("{:.2}", usage.cpu_cores),
                    format!("{:.0}/s", usage.messages_per_second),
                    format_size(usage.resident_bytes),
                    usage.descriptor_count.to_string(),
                    usage.connection_count.to_string(),
                ]
            });
            sections.push(format_table(
                ["PHASE", "BUSIEST NODE", "CORES", "MESSAGES", "MEMORY", "DESCRIPTORS", "CONNECTIONS"],
                rows,
            ));
        }
        if !self.figures.is_empty() {
            sections.push(format_table(["FIGURE", "VALUE"], self.figures.iter().map(format_figure)));
        }
        for (phase, _, name, statistics) in self.list_calls() {
            let format_message =
                |message| format!("  {}", escape_text(format!("{phase}, {name}: {message}")));
            sections.extend(statistics.messages.iter().map(format_message));
        }
        sections.join("\n") + "\n"
    }

    pub fn convert_to_json(&self, scenario: &str) -> Value {
        let calls = self.list_calls().map(|(phase, seconds, name, statistics)| {
            let timeline = statistics.timeline.iter().map(|(second, (byte_count, microseconds))| {
                json!({ "time": second, "bytes": byte_count, "max_ms": convert_to_milliseconds(*microseconds) })
            });
            json!({
                "phase": phase,
                "seconds": seconds,
                "call": name,
                "count": statistics.count_calls(),
                "bytes": statistics.byte_count,
                "median_ms": convert_to_milliseconds(statistics.compute_quantile(0.5)),
                "p99_ms": convert_to_milliseconds(statistics.compute_quantile(0.99)),
                "max_ms": convert_to_milliseconds(statistics.max_microseconds),
                "messages": statistics.messages,
                "timeline": Value::from_iter(timeline),
            })
        });
        let nodes = self
            .nodes
            .iter()
            .map(|(phase, role, usage)| json!({ "phase": phase, "role": role, "max": usage }));
        let total = self.merge_calls();
        json!({
            "scenario": scenario,
            "passed": self.has_passed(),
            "wrong_byte_count": total.wrong_byte_count,
            "error_count": total.error_count,
            "stall_count": total.stall_count,
            "max_ms": convert_to_milliseconds(total.max_microseconds),
            "figures": BTreeMap::from_iter(self.figures.iter().cloned()),
            "calls": Value::from_iter(calls),
            "nodes": Value::from_iter(nodes),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_byte_error_or_stall_fails_a_scenario() {
        let changes: [fn(&mut CallStatistics); 4] = [
            |_| {},
            |call| call.wrong_byte_count = 1,
            |call| call.error_count = 1,
            |call| call.stall_count = 1,
        ];
        let verdicts = changes.map(|change| {
            let mut period = Period::default();
            change(period.calls.entry("read".into()).or_default());
            ScenarioReport { phases: vec![("verify", period)], ..Default::default() }.has_passed()
        });
        assert_eq!(verdicts, [true, false, false, false]);
    }
}
