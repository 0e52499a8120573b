//! The latest load report of each client and server, and the sums that `stripefs top` shows.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, ServerId, SessionId};
use stripefs_protocol::metadata::*;
use stripefs_protocol::verification::ReportTargets;

/// Further nodes are not listed.
const MAX_NODE_COUNT: usize = 65_536;
const MAX_SLOW_CALL_COUNT: usize = 256;

/// A node that has missed two reports is left out.
fn is_recent(arrival_time: BootTime, now: BootTime) -> bool {
    now - arrival_time < 3 * REPORT_INTERVAL
}

#[derive(Default)]
pub(crate) struct ReportTable {
    clients: BTreeMap<SessionId, (Arc<ReportActivity>, BootTime)>,
    nodes: BTreeMap<SocketAddr, (NodeStatus, BootTime)>,
    target_reports: BTreeMap<ServerId, (ReportTargets, BootTime)>,
    /// With the arrival time, the slowest first.
    slow_calls: Vec<(SessionId, SlowCall, BootTime)>,
}

impl ReportTable {
    /// The session must exist, which bounds the table.
    pub fn record_activity(&mut self, report: ReportActivity, now: BootTime) {
        if report.rows.is_empty() || report.duration.is_zero() {
            self.remove_session(report.session);
        } else {
            self.clients.insert(report.session, (Arc::new(report), now));
        }
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.clients.remove(&session);
    }

    pub fn list_activity(&mut self, now: BootTime) -> Vec<Arc<ReportActivity>> {
        self.clients.retain(|_, (_, arrival_time)| is_recent(*arrival_time, now));
        self.clients.values().map(|(report, _)| report.clone()).collect()
    }

    pub fn record_slow_calls(&mut self, ReportSlowCalls { session, calls }: ReportSlowCalls, now: BootTime) {
        self.slow_calls.retain(|(owner, old, arrival_time)| {
            now - *arrival_time < GetSlowCalls::MAX_AGE
                && (*owner != session || calls.iter().all(|call| call.number != old.number))
        });
        self.slow_calls.extend(calls.into_iter().map(|call| (session, call, now)));
        self.slow_calls.sort_by_key(|(_, call, _)| Reverse(call.duration));
        self.slow_calls.truncate(MAX_SLOW_CALL_COUNT);
    }

    pub fn list_slow_calls(&self, limit: usize, now: BootTime) -> Vec<(SessionId, SlowCall)> {
        let recent =
            self.slow_calls.iter().filter(|(.., arrival_time)| now - *arrival_time < GetSlowCalls::MAX_AGE);
        recent.take(limit).map(|(session, call, _)| (*session, call.clone())).collect()
    }

    pub fn record_node(&mut self, latest: ReportNode, now: BootTime) {
        let previous = self.nodes.remove(&latest.address).map(|(node, _)| node.latest);
        if self.nodes.len() < MAX_NODE_COUNT {
            self.nodes.insert(latest.address, (NodeStatus { latest, previous }, now));
        }
    }

    pub fn record_targets(&mut self, report: ReportTargets, now: BootTime) {
        if self.target_reports.len() < MAX_NODE_COUNT {
            self.target_reports.insert(report.server, (report, now));
        }
    }

    pub fn list_targets(&mut self, now: BootTime) -> Vec<ReportTargets> {
        self.target_reports.retain(|_, (_, arrival_time)| is_recent(*arrival_time, now));
        self.target_reports.values().map(|(report, _)| report.clone()).collect()
    }

    pub fn list_nodes(&mut self, now: BootTime) -> Vec<NodeStatus> {
        self.nodes.retain(|_, (_, arrival_time)| is_recent(*arrival_time, now));
        self.nodes.values().map(|(node, _)| node.clone()).collect()
    }
}

#[derive(Default)]
struct Group {
    /// Rounded only at the end, so that many small rates add up.
    rates: [f64; 5],
    uid: Option<u32>,
    client_count: u32,
    last_session: Option<SessionId>,
}

impl Group {
    fn add_row(&mut self, report: &ReportActivity, uid: Option<u32>, activity: Activity) {
        for (rate, count) in self.rates.iter_mut().zip(activity.to_array()) {
            *rate += count as f64 / report.duration.as_secs_f64();
        }
        self.uid = uid.filter(|_| self.last_session.is_none() || self.uid == uid);
        self.client_count += u32::from(self.last_session.replace(report.session) != Some(report.session));
    }

    fn get_rate(&self) -> Activity {
        Activity::from_array(self.rates.map(|rate| rate.round() as u64))
    }
}

pub(crate) fn summarize_activity(reports: &[Arc<ReportActivity>], request: &GetActivity) -> ActivitySummary {
    let (mut groups, mut total) = (FxHashMap::<Option<u64>, Group>::default(), Group::default());
    for report in reports {
        for &(source, activity) in &report.rows {
            let id = match request.grouping {
                ActivityGrouping::Client => Some(report.session.0),
                ActivityGrouping::User => source.uid.map(u64::from),
                ActivityGrouping::File => source.file.map(|file| file.0),
                ActivityGrouping::Job => source.job.map(u64::from),
            };
            groups.entry(id).or_default().add_row(report, source.uid, activity);
            total.add_row(report, source.uid, activity);
        }
    }
    let group_count = groups.len() as u64;
    let convert_group = |(id, group): (_, Group)| ActivityGroup {
        id,
        uid: group.uid,
        client_count: group.client_count,
        rate: group.get_rate(),
    };
    let mut groups: Vec<_> = groups.into_iter().map(convert_group).collect();
    groups.sort_unstable_by_key(|ActivityGroup { id, rate, .. }| match request.order {
        ActivityOrder::Bytes => (Reverse((rate.get_total_bytes(), rate.get_call_count())), *id),
        ActivityOrder::Calls => (Reverse((rate.get_call_count(), rate.get_total_bytes())), *id),
    });
    groups.truncate(request.limit.into());
    let active_client_count = total.client_count.into();
    ActivitySummary { total_rate: total.get_rate(), active_client_count, group_count, groups }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stripefs_layout::FileId;

    use super::*;

    #[test]
    fn the_rates_of_3000_clients_add_up_by_group_until_they_are_stale() {
        let mut table = ReportTable::default();
        for index in 0..3000 {
            let create_row = |file| {
                let source =
                    ActivitySource { uid: Some(index % 2), job: Some(index % 4), file: Some(FileId(file)) };
                (source, Activity { written_bytes: file, write_count: 1, ..Activity::default() })
            };
            let rows = vec![create_row(8), create_row(4)];
            let report =
                ReportActivity { session: SessionId(index.into()), duration: Duration::from_secs(4), rows };
            table.record_activity(report, BootTime(0));
        }
        let mut summarize = |grouping, now| {
            let request = GetActivity { grouping, order: ActivityOrder::Bytes, limit: 1 };
            summarize_activity(&table.list_activity(now), &request)
        };
        let create_group = |id, uid, client_count, written_bytes, write_count| ActivityGroup {
            id: Some(id),
            uid,
            client_count,
            rate: Activity { written_bytes, write_count, ..Activity::default() },
        };
        let files = summarize(ActivityGrouping::File, BootTime(0));
        assert_eq!(files.groups, [create_group(8, None, 3000, 6000, 750)]);
        assert_eq!(
            (files.group_count, files.active_client_count, files.total_rate.written_bytes),
            (2, 3000, 9000)
        );
        assert_eq!(
            summarize(ActivityGrouping::Job, BootTime(0)).groups,
            [create_group(0, Some(0), 750, 2250, 375)]
        );
        assert_eq!(summarize(ActivityGrouping::Client, BootTime(0) + 3 * REPORT_INTERVAL).group_count, 0);
    }
}
