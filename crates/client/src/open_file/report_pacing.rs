//! Spaces out the layout requests of calls that wait for a primary, so that a slow server does not overload the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use stripefs_layout::{BootTime, ObjectId};
use stripefs_protocol::metadata::RouteFailure;
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_runtime::Runtime;

/// How long a server that has just been silent gets to answer, before it is reported again.
pub(super) const SUSPECT_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// The controller forgets a report after this time, which exceeds the longest interval with its jitter.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);

/// Returns the interval between the requests of a wait that has lasted `elapsed`. It prolongs that wait by a fixed
/// share at most, whereas an exponential back-off could double it.
pub(super) fn get_poll_interval(elapsed: Duration, min_interval: Duration) -> Duration {
    (elapsed / 4).clamp(min_interval, SILENCE_TIMEOUT)
}

struct Report {
    failure: RouteFailure,
    first_time: BootTime,
    next_time: BootTime,
}

/// The recent reports of unreachable primaries, of all calls on one file.
#[derive(Default)]
pub(super) struct ReportPacer(BTreeMap<ObjectId, Report>);

impl ReportPacer {
    /// Returns whether `failure` is to be reported now, which a new one always is.
    pub(super) fn admit_report(&mut self, failure: RouteFailure, runtime: &Runtime) -> bool {
        let now = runtime.get_boot_time();
        let previous = self.0.get(&failure.object);
        let previous =
            previous.filter(|report| report.failure == failure && now - report.next_time < REPORT_LIFETIME);
        if previous.is_some_and(|report| now < report.next_time) {
            return false;
        }
        let first_time = previous.map_or(now, |report| report.first_time);
        let next_time = now + runtime.add_jitter(get_poll_interval(now - first_time, SUSPECT_REPLY_TIMEOUT));
        self.0.insert(failure.object, Report { failure, first_time, next_time });
        true
    }
}
