//! Asks the metadata leader before writes, while the cluster has quotas.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_call_journal::Journal;
use stripefs_layout::{BootTime, SessionId};
use stripefs_protocol::metadata::{
    ALLOWANCE_DURATION, FileError, QuotaDecision, QuotaRevision, RequestAllowance,
};
use stripefs_protocol::timing::{SESSION_TIMEOUT, shorten_by_rate_error};

use super::OpenFile;
use crate::Result;

const MIN_ALLOWANCE_BYTES: u64 = 256 << 10;
const MAX_ALLOWANCE_BYTES: u64 = 4 << 30;
/// A client asks for this multiple of what it has written, so that small files leave the quota to large ones.
const ALLOWANCE_GROWTH_FACTOR: u64 = 8;
const DELETION_TIMEOUT: Duration = Duration::from_secs(4);
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Balance {
    revision: QuotaRevision,
    session: Option<SessionId>,
    remaining_bytes: u64,
    /// Below this, one write asks for the next allowance while the others use the rest.
    renewal_threshold_bytes: u64,
    /// The allowance ends once the lease of the session reaches beyond this.
    max_lease_end: BootTime,
    written_bytes: u64,
}

/// What this client may write to one file without a request.
#[derive(Default)]
pub(super) struct Allowance {
    balance: Mutex<Balance>,
    /// Held by the write that asks for the next allowance. The others ask only for their own bytes.
    renewal_lock: tokio::sync::Mutex<()>,
}

impl OpenFile {
    /// The leader tracks a file only while it has a writer, so no allowance may outlast the layout lock for writing.
    pub(crate) fn end_allowance(&self) {
        self.allowance.balance.lock().remaining_bytes = 0;
    }

    /// Precedes a write of `write_bytes` to `ranges`, which is empty for an append. `elapsed_wait` counts towards
    /// [`DELETION_TIMEOUT`].
    pub(super) async fn charge_write(
        self: &Arc<Self>,
        write_bytes: u64,
        ranges: &[Range<u64>],
        elapsed_wait: Duration,
    ) -> Result<()> {
        let revision = self.context.sessions.get_quota_revision();
        // A client that has taken over a session knows no revision until its first renewal.
        let may_have_limits = revision.has_limits || revision == QuotaRevision::default();
        if !may_have_limits || write_bytes == 0 {
            return Ok(());
        }
        let (session, lease_end) = self.get_session_lease().unzip();
        let renewal_guard = {
            let mut balance = self.allowance.balance.lock();
            balance.written_bytes = balance.written_bytes.saturating_add(write_bytes);
            if balance.revision != revision
                || balance.session != session
                || lease_end > Some(balance.max_lease_end)
            {
                balance.remaining_bytes = 0;
            }
            let is_low = balance.remaining_bytes < balance.renewal_threshold_bytes + write_bytes;
            let renewal_guard = is_low.then(|| self.allowance.renewal_lock.try_lock().ok()).flatten();
            if renewal_guard.is_some() {
                balance.remaining_bytes = balance.remaining_bytes.min(balance.renewal_threshold_bytes);
            } else if balance.remaining_bytes >= write_bytes {
                balance.remaining_bytes -= write_bytes;
                return Ok(());
            }
            renewal_guard
        };
        // A predecessor has charged the call, and may have stored a part of it.
        if Journal::is_repeated_append(self.id).is_some() {
            return Ok(());
        }
        // Boxed to keep this rare path out of every write's future.
        Box::pin(self.wait_for_permission(write_bytes, ranges, elapsed_wait, renewal_guard.is_some())).await
    }

    fn get_session_lease(&self) -> Option<(SessionId, BootTime)> {
        self.context.sessions.get_current().map(|session| (session.id, session.get_lease_end()))
    }

    async fn wait_for_permission(
        self: &Arc<Self>,
        mut write_bytes: u64,
        ranges: &[Range<u64>],
        elapsed_wait: Duration,
        is_renewal: bool,
    ) -> Result<()> {
        if !ranges.is_empty() {
            if let QuotaDecision::Granted { .. } =
                self.request_allowance(write_bytes, true, is_renewal).await?
            {
                return Ok(());
            }
            write_bytes = self.count_hole_bytes(ranges).await?;
            if write_bytes == 0 {
                return Ok(());
            }
        }
        let runtime = &self.context.runtime;
        let deadline = runtime.get_boot_time() + DELETION_TIMEOUT.saturating_sub(elapsed_wait);
        loop {
            match self.request_allowance(write_bytes, false, is_renewal).await? {
                QuotaDecision::Granted { .. } => return Ok(()),
                QuotaDecision::AwaitingDeletion if runtime.get_boot_time() < deadline => {
                    runtime.sleep(DELETION_POLL_INTERVAL).await;
                }
                _ => return Err(FileError::QuotaExceeded.into()),
            }
        }
    }

    async fn request_allowance(
        &self,
        write_bytes: u64,
        may_overwrite: bool,
        is_renewal: bool,
    ) -> Result<QuotaDecision> {
        let revision = self.context.sessions.get_quota_revision();
        let max_lease_end = self.context.runtime.get_boot_time()
            + shorten_by_rate_error(SESSION_TIMEOUT)
            + ALLOWANCE_DURATION;
        let allowance_bytes = is_renewal.then(|| {
            let balance = self.allowance.balance.lock();
            balance
                .written_bytes
                .saturating_mul(ALLOWANCE_GROWTH_FACTOR)
                .clamp(MIN_ALLOWANCE_BYTES, MAX_ALLOWANCE_BYTES)
        });
        let build_call = |session| RequestAllowance {
            session,
            file: self.id,
            write_bytes,
            may_overwrite,
            allowance_bytes,
        };
        let decision = self.context.call_in_session(build_call).await?;
        if is_renewal {
            let allowance_bytes =
                if let QuotaDecision::Granted { allowance_bytes } = decision { allowance_bytes } else { 0 };
            let (session, _) = self.get_session_lease().unzip();
            let mut balance = self.allowance.balance.lock();
            balance.session = session;
            (balance.revision, balance.remaining_bytes) = (revision, allowance_bytes);
            balance.renewal_threshold_bytes = allowance_bytes / 3;
            balance.max_lease_end =
                if allowance_bytes == u64::MAX { BootTime(u64::MAX) } else { max_lease_end };
        }
        Ok(decision)
    }
}
