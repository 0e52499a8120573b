//! Admits a higher copy count only if the further copies fit. They are then added like a repair, which may take the headroom.

use std::sync::Arc;

use stripefs_layout::FileId;
use stripefs_planning::allocation::can_add_copies;
use stripefs_planning::cluster::{Pool, TICK_INTERVAL, USAGE_DELAY_TICKS};
use stripefs_protocol::metadata::MetadataError;

use super::layout::{MAX_WAIT, Subscription};
use crate::Controller;
use crate::reconciler::Demand;

impl Controller {
    /// Runs `commit`, which gives `file` the count `copy_count`, unless that would take the headroom.
    pub async fn admit_copy_count<E: From<MetadataError>>(
        self: &Arc<Self>,
        file: FileId,
        copy_count: u8,
        commit: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let guard = self.run_until_stopped(self.lock_copy_space(file, copy_count)).await??;
        commit.await?;
        let mut subscription = Subscription::new(self.submit_demands(file, [Demand::Check], None));
        let wait_for_reservations = async {
            while guard.is_some() && !subscription.is_settled() {
                subscription.wait_for_progress().await;
            }
        };
        _ = self.runtime.run_with_timeout(MAX_WAIT, wait_for_reservations).await;
        Ok(())
    }

    /// Returns `None` if the command adds no copy. It refuses a coded file itself.
    async fn lock_copy_space(
        self: &Arc<Self>,
        file: FileId,
        copy_count: u8,
    ) -> Result<Option<tokio::sync::MutexGuard<'_, ()>>, MetadataError> {
        let Ok(mut record) = self.load_file(file) else { return Ok(None) };
        let added_count = copy_count.saturating_sub(record.get_copy_count());
        let pool = stripefs_layout::Placement { servers: Vec::new(), ..record.get_placement() };
        let domain_count = self.cluster.read().get_spread(&pool).domain_count;
        if added_count == 0 || !record.striping.groups.is_empty() {
            return Ok(None);
        } else if domain_count < copy_count.into() {
            return Err(MetadataError::InvalidRequest(format!(
                "{copy_count} copies need as many failure domains, and the file may use {domain_count}"
            )));
        } else if !record.is_immutable()
            && let Some(totals) = self.query_file_totals(file).await
        {
            (record.size, record.stored_bytes) = (totals.size, totals.stored_bytes);
        }
        let start_time = self.runtime.get_boot_time();
        loop {
            let guard = self.copy_count_lock.lock().await;
            let (has_space, is_account_exact) = {
                let cluster = self.cluster.read();
                // At first the account lacks the copies of earlier leaders.
                let is_complete = cluster.tick >= USAGE_DELAY_TICKS;
                let is_exact = |pool: &Pool| !pool.expects_space(0) && pool.get_unreported_bytes() == 0;
                (
                    is_complete && can_add_copies(&cluster, &record, added_count),
                    is_complete && cluster.pools.values().all(is_exact),
                )
            };
            if has_space {
                return Ok(Some(guard));
            } else if is_account_exact || self.runtime.get_boot_time() - start_time >= MAX_WAIT {
                return Err(MetadataError::InvalidRequest(format!(
                    "{copy_count} copies of {} bytes do not fit in the failure domains that are up, without the headroom",
                    record.stored_bytes
                )));
            }
            drop(guard);
            self.runtime.sleep(TICK_INTERVAL).await;
        }
    }
}
