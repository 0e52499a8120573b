//! Presents the age of the data that the scrub has left unverified for longest.

use std::time::Duration;

use stripefs_layout::TargetId;
use stripefs_protocol::metadata::ClusterStatus;
use stripefs_protocol::verification::ReportTargets;
use stripefs_terminal::output::escape_text;

pub struct UnverifiedData<'a> {
    pub server: &'a str,
    pub target: TargetId,
    pub age: Duration,
    pub period: Duration,
}

impl UnverifiedData<'_> {
    pub fn format_text(&self) -> String {
        let [age, period] = [self.age, self.period].map(|duration| duration.as_secs_f64() / 86_400.0);
        format!("target {} on {} ({age:.1} of {period} days)", self.target, escape_text(self.server))
    }
}

/// Returns one entry for each target that has reported, oldest first.
pub fn list_unverified_data<'a>(
    status: &'a ClusterStatus,
    reports: &[ReportTargets],
) -> Vec<UnverifiedData<'a>> {
    let mut entries = Vec::new();
    for ReportTargets { server, period, unverified_ages, .. } in reports {
        let Some(server) = status.servers.iter().find(|status| status.id == *server) else { continue };
        let create_entry =
            |&(target, age)| UnverifiedData { server: &server.name, target, age, period: *period };
        entries.extend(unverified_ages.iter().map(create_entry));
    }
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.age));
    entries
}
