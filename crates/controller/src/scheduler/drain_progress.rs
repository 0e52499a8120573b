//! Measures how much of each draining server's data has moved.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::tables::DRAIN_SIZES;
use stripefs_layout::{BootTime, ServerId, TargetId};
use stripefs_protocol::metadata::DrainProgress;

use crate::Controller;

/// The rate is the mean over this time.
const RATE_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Default)]
struct Remainder {
    /// What the server stores, less what the running migrations have copied of it.
    bytes: u64,
    /// `bytes` includes replicas that have moved and await their deletion.
    has_retired_replicas: bool,
}

#[derive(Default)]
pub struct DrainMeter {
    progress: DrainProgress,
    /// The total in the replicated state, from which the next leader continues.
    recorded_bytes: u64,
    /// The remaining bytes within [`RATE_INTERVAL`], the oldest first.
    samples: VecDeque<(BootTime, u64)>,
}

impl DrainMeter {
    /// Reports only the recorded total, so that the next leader reports the same share.
    pub fn get_progress(&self) -> Option<DrainProgress> {
        let total_bytes = Some(self.recorded_bytes).filter(|bytes| *bytes > 0)?;
        let remaining_bytes = self.progress.remaining_bytes.min(total_bytes);
        Some(DrainProgress { total_bytes, remaining_bytes, ..self.progress })
    }

    fn find_unrecorded_total(&self) -> Option<u64> {
        Some(self.progress.total_bytes).filter(|bytes| *bytes > self.recorded_bytes)
    }

    fn record_remainder(&mut self, now: BootTime, remainder: Remainder) {
        let remaining_bytes = match self.samples.back() {
            Some(&(_, previous_bytes)) if remainder.has_retired_replicas => {
                remainder.bytes.min(previous_bytes)
            }
            _ => remainder.bytes,
        };
        self.samples.push_back((now, remaining_bytes));
        self.samples.retain(|(time, _)| now - *time <= RATE_INTERVAL);
        let (start_time, start_bytes) = self.samples[0];
        let moved_bytes = start_bytes.saturating_sub(remaining_bytes);
        self.progress = DrainProgress {
            total_bytes: self.progress.total_bytes.max(self.recorded_bytes).max(remaining_bytes),
            remaining_bytes,
            bytes_per_second: (moved_bytes as f64 / (now - start_time).as_secs_f64().max(1.0)) as u64,
        };
    }
}

impl Controller {
    /// `referenced_counts` has the referenced replicas of at least the draining targets.
    pub(crate) fn measure_drains(
        &self,
        view: &dyn View,
        referenced_counts: &[(TargetId, Option<u64>)],
    ) -> Result<(), StoreError> {
        let mut remainders = BTreeMap::<ServerId, Remainder>::new();
        let cluster = self.cluster.read();
        for &(target, count) in referenced_counts {
            let Some(count) = count.filter(|&count| count > 0 && cluster.is_draining(target)) else {
                continue;
            };
            let (usage, remainder) = (
                cluster.get_target(target).usage,
                remainders.entry(cluster.get_server_id(target)).or_default(),
            );
            // The last report of a target that is down still includes the replicas that were rebuilt since.
            let stored_bytes = if cluster.is_reachable(target) {
                usage.stored_bytes
            } else {
                scale_bytes(usage.stored_bytes, count.min(usage.replica_count), usage.replica_count)
            };
            remainder.bytes = remainder.bytes.saturating_add(stored_bytes);
            remainder.has_retired_replicas |= usage.replica_count > count;
        }
        drop(cluster);
        if !remainders.is_empty() {
            let mailboxes: Vec<_> = self.mailboxes.lock().values().cloned().collect();
            for mailbox in mailboxes {
                let status = mailbox.status.lock();
                let (copied_bytes, sources) =
                    (status.migration_progress.copied_bytes, &status.source_servers);
                for server in sources {
                    remainders.entry(*server).and_modify(|remainder| {
                        remainder.bytes = remainder.bytes.saturating_sub(copied_bytes / sources.len() as u64)
                    });
                }
            }
        }
        self.drain_meters.lock().retain(|server, _| remainders.contains_key(server));
        for (server, remainder) in remainders {
            let recorded_bytes = DRAIN_SIZES.get_row(view, &server)?.unwrap_or(0);
            let mut meters = self.drain_meters.lock();
            let meter = meters.entry(server).or_default();
            meter.recorded_bytes = recorded_bytes;
            meter.record_remainder(self.runtime.get_boot_time(), remainder);
        }
        Ok(())
    }

    /// Returns the command that stores the total of the drain of `server`, if that has grown.
    pub(crate) fn plan_drain_record(&self, server: ServerId) -> Option<Command> {
        let total_bytes = self.drain_meters.lock().get(&server)?.find_unrecorded_total()?;
        Some(Command::RecordDrainSize { server, total_bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_is_reported_only_once_it_is_recorded() {
        let mut meter = DrainMeter::default();
        for bytes in [999, 1000] {
            let get_total =
                |meter: &DrainMeter| meter.get_progress().map_or(0, |progress| progress.total_bytes);
            meter.record_remainder(BootTime(0), Remainder { bytes, has_retired_replicas: false });
            assert_eq!(get_total(&meter), meter.recorded_bytes);
            meter.recorded_bytes = meter.find_unrecorded_total().unwrap();
            assert_eq!(get_total(&meter), bytes);
        }
    }

    #[test]
    fn retired_replicas_do_not_undo_progress_and_a_stall_has_no_rate() {
        let mut meter = DrainMeter::default();
        let mut record_remainder = |seconds, bytes, has_retired_replicas| {
            let now = BootTime(0) + Duration::from_secs(seconds);
            meter.record_remainder(now, Remainder { bytes, has_retired_replicas });
            (
                meter.progress.get_moved_percent(),
                meter.progress.estimate_time_left().map(|time| time.as_secs()),
            )
        };
        assert_eq!(record_remainder(0, 1000, false), (0, None));
        assert_eq!(record_remainder(4, 600, false), (40, Some(6)));
        assert_eq!(record_remainder(8, 1000, true), (40, Some(12)));
        assert_eq!(record_remainder(25, 600, false), (40, None));
        // A migration was aborted.
        assert_eq!(record_remainder(26, 700, false), (30, None));
        assert_eq!(record_remainder(27, 0, false).0, 99);
    }
}
