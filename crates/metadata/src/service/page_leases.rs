//! Grants page leases with layouts, and makes changes wait for their recall.

use std::time::Duration;

use stripefs_controller_state::get_file_summary;
use stripefs_layout::{ClientId, FileId, SessionId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{AcquirePageLease, LayoutGrant, RenewLayout, WaitForPageRecalls};
use stripefs_protocol::timing::TRUNCATE_RECALL_TIMEOUT;

use super::Leader;
use super::grants::build_layout_request;
use crate::LeaseDefect;
use crate::failure::Result;

/// Most recalls take a round trip. The interval grows with the wait, so that many waiters cost little.
const MIN_RECALL_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_RECALL_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Leader {
    /// Adds a page lease to `grant`, if `session` is a mount and no other client can change the file unnoticed.
    pub fn add_page_lease(&self, session: SessionId, mut grant: LayoutGrant) -> LayoutGrant {
        let (file, generation) = (grant.capability.file, grant.capability.generation);
        grant.has_page_lease = (grant.is_sealed || grant.layout.list_objects().next().is_none())
            && !grant.has_many_writers
            && self.with_sessions(|table| table.grant_page_lease(session, file, generation));
        grant
    }

    /// Starts the recalls that `grant` requires. The writer waits for them after its commit, because a holder
    /// may need a grant for its dirty pages before it can acknowledge.
    pub fn begin_page_recalls(&self, session: SessionId, grant: &mut LayoutGrant) {
        let capability = grant.capability;
        if capability.mode == AccessMode::ReadWrite
            && !grant.is_sealed
            && grant.layout.list_objects().next().is_some()
        {
            grant.has_pending_page_recalls = self.with_sessions(|table| {
                table.recall_page_leases(capability.file, capability.generation, Some(session));
                table.has_pending_page_recall(capability.file, Some(session), self.runtime.get_boot_time())
            });
        }
    }

    pub async fn acquire_page_lease(
        &self,
        AcquirePageLease { session, file, permit }: AcquirePageLease,
    ) -> Result<LayoutGrant> {
        let request = build_layout_request(session, file, AccessMode::Read);
        Ok(self.add_page_lease(session, self.renew_layout(RenewLayout { request, permit }).await?))
    }

    pub async fn wait_for_page_recalls(&self, request: WaitForPageRecalls) -> Result<()> {
        self.recall_page_leases(request, Duration::MAX).await
    }

    /// Starts the recalls, and waits for their end or for `timeout`.
    async fn recall_page_leases(
        &self,
        WaitForPageRecalls { session, file }: WaitForPageRecalls,
        timeout: Duration,
    ) -> Result<()> {
        let summary = self.read_applied_rows(move |view| Ok(get_file_summary(view, file)?)).await?;
        let generation = summary.map(|summary| summary.generation).unwrap_or_default();
        let start_time = self.runtime.get_boot_time();
        loop {
            let now = self.runtime.get_boot_time();
            let is_pending = self.with_sessions(|table| {
                // A session can reassert a lease from an earlier leader meanwhile.
                table.recall_page_leases(file, generation, session);
                table.has_pending_page_recall(file, session, now)
            });
            if !is_pending
                || now - start_time >= timeout
                || self.leases.defect == Some(LeaseDefect::SkipPageRecallWait)
            {
                // A later leader may have extended a lease that has expired here.
                return self.confirm_term().await;
            }
            let interval = ((now - start_time) / 4).clamp(MIN_RECALL_POLL_INTERVAL, MAX_RECALL_POLL_INTERVAL);
            self.runtime.sleep(interval).await;
        }
    }

    /// Follows a truncate by `client` that is in effect.
    pub async fn recall_truncated_file(&self, file: FileId, client: ClientId) -> Result<()> {
        let session = self.with_sessions(|table| table.find_page_lease_holder(file, client));
        self.recall_page_leases(WaitForPageRecalls { session, file }, TRUNCATE_RECALL_TIMEOUT).await
    }
}
