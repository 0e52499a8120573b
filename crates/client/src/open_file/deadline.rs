//! The deadline of a mutation's attempt. It is extended while the caller waits, so a long queue sends no data twice, and
//! a cancelled caller still waits for only one lifetime.

use std::sync::Arc;
use std::time::Duration;

use stripefs_layout::BootTime;
use stripefs_protocol::metadata::DelayCause;
use stripefs_protocol::storage::{ExtendDeadline, Mutate};
use stripefs_protocol::timing::{DEADLINE_EXTENSION_INTERVAL, WRITE_ATTEMPT_LIFETIME};
use stripefs_rpc::Lane;

use super::view::ObjectView;
use super::{LockEpoch, OpenFile};
use crate::Result;
use crate::retry::{MIN_ATTEMPT_LIFETIME, create_unreachable_error};
use crate::slow_calls::Wait;

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Of one attempt in flight.
pub(super) struct DeadlineExtension {
    call: ExtendDeadline,
    lock_epoch: LockEpoch,
    /// When the attempt or its last extension was sent.
    send_time: BootTime,
    pub(super) was_sent: bool,
}

impl DeadlineExtension {
    pub(super) fn new(attempt: &Mutate, lock_epoch: LockEpoch, send_time: BootTime) -> Self {
        let Mutate { access, id, deadline, .. } = *attempt;
        let call = ExtendDeadline { access, id, original_deadline: deadline.time, deadline };
        Self { call, lock_epoch, send_time, was_sent: false }
    }
}

impl OpenFile {
    /// Returns the local time at which an attempt must expire, or `None` if the lease that protects the
    /// file's locks is too close to its end.
    pub(super) fn get_expiry(&self, lock_epoch: LockEpoch, lifetime: Duration) -> Result<Option<BootTime>> {
        self.context.check_open()?;
        let now = self.context.runtime.get_boot_time();
        let expiry =
            self.check_locks(lock_epoch)?.map_or(now + lifetime, |lease_end| lease_end.min(now + lifetime));
        Ok((expiry - now >= MIN_ATTEMPT_LIFETIME).then_some(expiry))
    }

    /// No session expires during a metadata outage, so the next renewal decides whether the locks are held.
    pub(super) async fn wait_for_lease(&self) {
        let _wait = Wait::begin(DelayCause::Lease);
        self.context.log_wait(|| {
            let reason = format!("writes to file {} need a renewal of the lease on its locks", self.id);
            create_unreachable_error("the metadata service", reason)
        });
        self.context.runtime.sleep(LEASE_POLL_INTERVAL).await;
    }

    /// Sends an extension if one is due and `record_expiry` accepts its local expiry.
    pub(super) fn extend_deadline(
        self: &Arc<Self>,
        target: &ObjectView,
        extension: &mut DeadlineExtension,
        record_expiry: impl FnOnce(BootTime) -> Result<()>,
    ) {
        let (runtime, server) = (self.context.runtime.clone(), target.server.clone());
        let now = runtime.get_boot_time();
        if now - extension.send_time >= DEADLINE_EXTENSION_INTERVAL
            && let Some(sample) = server.clock.get_sample()
            && let Ok(Some(expiry)) = self.get_expiry(extension.lock_epoch, WRITE_ATTEMPT_LIFETIME)
            && record_expiry(expiry).is_ok()
        {
            (extension.send_time, extension.was_sent) = (now, true);
            let call = ExtendDeadline { deadline: sample.get_deadline(expiry), ..extension.call };
            let reply = self.context.transport.call(target.route.primary.address, Lane::Control, call);
            self.context.runtime.spawn(async move {
                if let Ok(clock) = reply.await {
                    server.clock.record_sample(clock, runtime.get_boot_time());
                }
            });
        }
    }
}
