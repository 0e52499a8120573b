//! The conditions that `status` reports. They are kept in memory, and no decision depends on them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, ServerId};

/// A drain or repair that is still blocked reports its blocker again within this time.
const BLOCKER_LIFETIME: Duration = Duration::from_secs(10);
/// Outlasts the interval of the scan that visits the files with writers.
const POOL_SHORTAGE_LIFETIME: Duration = Duration::from_secs(15);
/// Work that waits for the tier reports its outage again within this time.
pub const OUTAGE_LIFETIME: Duration = Duration::from_secs(5);
/// A failure that a retry overcomes is no outage.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// The server's drain failed to move a replica.
    DrainBlocked(ServerId),
    /// A repair found no destination.
    RepairBlocked,
    /// A write found too few servers in the pool.
    PoolShortage(String),
    TierOutage,
    /// Uploads of chunks fail, whether or not other requests succeed.
    TierUploadFailed,
    /// The same for deletions of copies.
    TierDeletionFailed,
    BackupFailed,
    /// A stored file record is unusable.
    InvalidRecord,
}

impl Condition {
    /// Returns how long a report stays valid, or `None` if it does until it is removed.
    fn get_lifetime(&self) -> Option<Duration> {
        match self {
            Self::DrainBlocked(_) | Self::RepairBlocked | Self::InvalidRecord => Some(BLOCKER_LIFETIME),
            Self::PoolShortage(_) => Some(POOL_SHORTAGE_LIFETIME),
            Self::TierOutage | Self::TierUploadFailed | Self::TierDeletionFailed => Some(OUTAGE_LIFETIME),
            Self::BackupFailed => None,
        }
    }
}

struct Entry {
    reason: String,
    /// The condition is hidden until it is known to have lasted until this time.
    activation_time: BootTime,
    last_report_time: BootTime,
}

impl Entry {
    fn is_active(&self, condition: &Condition, now: BootTime) -> bool {
        let confirmed_time = if condition.get_lifetime().is_some() { self.last_report_time } else { now };
        !self.has_expired(condition, now) && confirmed_time >= self.activation_time
    }

    fn has_expired(&self, condition: &Condition, now: BootTime) -> bool {
        condition.get_lifetime().is_some_and(|lifetime| now >= self.last_report_time + lifetime)
    }
}

#[derive(Default)]
pub struct ConditionTable(Mutex<BTreeMap<Condition, Entry>>);

impl ConditionTable {
    pub fn report_condition(&self, condition: Condition, reason: String, now: BootTime) {
        let is_outage = matches!(
            condition,
            Condition::TierOutage | Condition::TierUploadFailed | Condition::TierDeletionFailed
        );
        let delay = if is_outage { MIN_OUTAGE_DURATION } else { Duration::ZERO };
        self.report_with_delay(condition, reason, now, delay);
    }

    /// The condition becomes active `delay` after the first of an uninterrupted series of reports.
    pub fn report_with_delay(&self, condition: Condition, reason: String, now: BootTime, delay: Duration) {
        let mut entries = self.0.lock();
        let (activation_time, last_report_time) = match entries.get(&condition) {
            Some(entry) if !entry.has_expired(&condition, now) => {
                (entry.activation_time, entry.last_report_time.max(now))
            }
            _ => (now + delay, now),
        };
        entries.insert(condition, Entry { reason, activation_time, last_report_time });
    }

    pub fn remove_condition(&self, condition: &Condition) {
        self.0.lock().remove(condition);
    }

    pub fn remove_drain_blockers(&self) {
        self.0.lock().retain(|condition, _| !matches!(condition, Condition::DrainBlocked(_)));
    }

    /// Returns the last reported reason, if `condition` is active.
    pub fn get_reason(&self, condition: &Condition, now: BootTime) -> Option<String> {
        let entries = self.0.lock();
        entries
            .get(condition)
            .filter(|entry| entry.is_active(condition, now))
            .map(|entry| entry.reason.clone())
    }

    pub fn list_unavailable_pools(&self, now: BootTime) -> Vec<String> {
        let entries = self.0.lock();
        let pools = entries.iter().filter_map(|(condition, entry)| match condition {
            Condition::PoolShortage(pool) if entry.is_active(condition, now) => Some(pool.clone()),
            _ => None,
        });
        pools.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(seconds: u64) -> BootTime {
        BootTime::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn each_condition_expires_after_its_lifetime() {
        let table = ConditionTable::default();
        table.report_condition(Condition::RepairBlocked, "first".into(), get_time(0));
        table.report_condition(Condition::RepairBlocked, "second".into(), get_time(5));
        table.report_condition(Condition::PoolShortage("flash".into()), String::new(), get_time(5));
        assert_eq!(table.get_reason(&Condition::RepairBlocked, get_time(14)).as_deref(), Some("second"));
        assert_eq!(table.get_reason(&Condition::RepairBlocked, get_time(15)), None);
        assert_eq!(table.list_unavailable_pools(get_time(19)), ["flash"]);
        assert!(table.list_unavailable_pools(get_time(20)).is_empty());
    }

    #[test]
    fn tier_outage_needs_reports_that_span_the_minimum_duration() {
        let table = ConditionTable::default();
        let report_outage =
            |seconds| table.report_condition(Condition::TierOutage, "down".into(), get_time(seconds));
        let is_active = |seconds| table.get_reason(&Condition::TierOutage, get_time(seconds)).is_some();
        report_outage(0);
        assert!(!is_active(4));
        report_outage(4);
        assert!(is_active(8));
        report_outage(9);
        assert!(!is_active(9), "a report after the expiry starts a new series");
    }

    #[test]
    fn backup_failure_lasts_from_its_delay_until_its_removal() {
        let table = ConditionTable::default();
        let is_active = |seconds| table.get_reason(&Condition::BackupFailed, get_time(seconds)).is_some();
        for seconds in [0, 30] {
            table.report_with_delay(
                Condition::BackupFailed,
                "full".into(),
                get_time(seconds),
                Duration::from_secs(60),
            );
        }
        assert_eq!([59, 60, 100_000].map(is_active), [false, true, true]);
        table.remove_condition(&Condition::BackupFailed);
        assert!(!is_active(60));
    }

    #[test]
    fn removal_of_drain_blockers_keeps_other_conditions() {
        let (table, now) = (ConditionTable::default(), get_time(0));
        let conditions = [Condition::DrainBlocked(ServerId(1)), Condition::RepairBlocked];
        conditions.iter().for_each(|condition| table.report_condition(condition.clone(), "full".into(), now));
        table.remove_drain_blockers();
        assert_eq!(conditions.map(|condition| table.get_reason(&condition, now).is_some()), [false, true]);
    }
}
