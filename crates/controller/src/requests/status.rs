//! Requests about the health of the data.

use std::sync::Arc;
use std::time::Duration;

use stripefs_controller_state::record::archive::ArchiveCounters;
use stripefs_controller_state::record::tables::DAMAGED_FILES;
use stripefs_planning::cluster::ClusterMap;
use stripefs_protocol::metadata::{
    DataStatus, FilePage, ListUnreadableFiles, MetadataError, UnreadableCause,
};

use super::trash::scan_outside_trash;
use crate::Controller;
use crate::conditions::Condition;

const DISCOVERY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// An overloaded leader counts few ticks, and its discovery then takes longer than a client waits.
const MAX_DISCOVERY_WAIT: Duration = Duration::from_secs(2);

impl Controller {
    /// Returns once every storage server has found this leader, or has had the time to.
    pub async fn wait_for_discovery(&self) {
        #[cfg(feature = "fault-injection")]
        if self.options.skips_server_discovery {
            return;
        }
        let wait = async {
            while self.cluster.read().is_discovering() {
                self.runtime.sleep(DISCOVERY_POLL_INTERVAL).await;
            }
        };
        _ = self.runtime.run_with_timeout(MAX_DISCOVERY_WAIT, wait).await;
    }

    /// Returns the map for answers to administrators; see [`ClusterMap::mark_silent_servers`].
    pub(crate) fn get_confirmed_cluster(&self) -> ClusterMap {
        let mut cluster = self.cluster.read().clone();
        #[cfg(feature = "fault-injection")]
        if self.options.skips_server_discovery {
            return cluster;
        }
        cluster.mark_silent_servers();
        cluster
    }

    pub async fn get_data_status(self: &Arc<Self>) -> Result<DataStatus, MetadataError> {
        let (survey, are_counts_current) = self.get_survey().await?;
        let has_pending_domain_check = self.has_pending_domain_check();
        let (suspension, shared_domain_servers) = (self.get_suspension(), self.list_shared_domain_servers());
        let now = self.runtime.get_boot_time();
        let unavailable_pools = self.conditions.list_unavailable_pools(now);
        let repair_blocker = [Condition::RepairBlocked, Condition::InvalidRecord]
            .iter()
            .find_map(|condition| self.conditions.get_reason(condition, now));
        let is_in_trash = self.is_in_trash;
        let mut pools = self.cluster.read().pools.clone();
        pools.retain(|_, pool| pool.space.is_near_limit());
        self.read_state_in_background(move |view, counters| {
            let damaged_files = scan_outside_trash(
                view,
                is_in_trash,
                DAMAGED_FILES,
                None,
                DataStatus::MAX_LISTED_FILE_COUNT,
            )?;
            // An upload stays in its file's queue.
            let upload_count = ArchiveCounters::load(view)?.totals.archiving_file_count;
            Ok(DataStatus {
                object_count: counters.object_count,
                degraded_object_count: survey.degraded_object_count.min(counters.object_count),
                unrepairable_object_count: survey.unrepairable_object_count,
                repair_blocker,
                retired_replica_count: counters.retired_replica_count,
                queued_migration_count: counters.queued_migration_count - upload_count,
                running_migration_count: counters.running_migration_count + upload_count,
                are_migrations_paused: counters.are_migrations_paused,
                suspension,
                shared_domain_servers,
                has_pending_domain_check,
                unavailable_pools,
                nearly_full_pools: pools.into_keys().collect(),
                damaged_file_count: match damaged_files.len() {
                    count @ ..DataStatus::MAX_LISTED_FILE_COUNT => count as u64,
                    count => survey.damaged_file_count.max(count as u64),
                },
                damaged_files: damaged_files.into_iter().map(|(file, ())| file).collect(),
                failed_restore_count: survey.failed_restore_count,
                unavailable_file_count: survey.unavailable_file_count,
                unavailable_files: survey.unavailable_files,
                needed_servers: survey.needed_servers.into_iter().collect(),
                are_counts_outdated: !are_counts_current,
            })
        })
        .await
    }

    pub async fn list_unreadable_files(
        self: &Arc<Self>,
        ListUnreadableFiles { cause, after }: ListUnreadableFiles,
    ) -> Result<FilePage, MetadataError> {
        match cause {
            UnreadableCause::Damaged => {
                let is_in_trash = self.is_in_trash;
                let rows = self.read_state_in_background(move |view, _| {
                    scan_outside_trash(view, is_in_trash, DAMAGED_FILES, after, FilePage::MAX_FILE_COUNT)
                });
                let files: Vec<_> = rows.await?.into_iter().map(|(file, ())| file).collect();
                Ok(FilePage { next: files.get(FilePage::MAX_FILE_COUNT - 1).copied(), files })
            }
            UnreadableCause::Unavailable => {
                self.wait_for_discovery().await;
                self.read_outage_with_damage(move |outage| {
                    let mut files = Vec::new();
                    let next = outage.visit_files(after, |file, _, needed_targets| {
                        files.extend((!needed_targets.is_empty()).then_some(file))
                    })?;
                    files.truncate(FilePage::MAX_FILE_COUNT);
                    Ok(FilePage { next: files.get(FilePage::MAX_FILE_COUNT - 1).copied().or(next), files })
                })
                .await
            }
        }
    }
}
