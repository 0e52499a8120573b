//! Releases a predecessor's page leases once the kernel has dropped what they protect, so that no writer waits
//! for their expiry.

use std::collections::BTreeMap;
use std::sync::Arc;

use stripefs_handover::Record;
use stripefs_layout::FileId;
use stripefs_protocol::page_lease::ReleasePageLease;

use crate::Client;
use crate::context::Context;
use crate::handover::PageLeaseRecord;
use crate::session::LeaderLease;

impl PageLeaseRecord {
    fn release_lease(&self, context: &Arc<Context>) {
        let Self { coordinator, capability, holder } = *self;
        let (owner, call) = (context.clone(), ReleasePageLease { capability, holder });
        context.runtime.spawn(async move { _ = owner.release_page_lease(coordinator, call).await });
    }
}

/// Keeps other clients' changes of a file waiting for the predecessor's page leases. Dropping it releases those.
#[doc(hidden)]
pub struct RecoveredPageLeases {
    context: Arc<Context>,
    _leader_lease: Option<LeaderLease>,
    records: Vec<PageLeaseRecord>,
}

impl Client {
    /// Returns the leases on each of `files`, which are recovered. It must precede [`Self::resume_session`].
    #[doc(hidden)]
    pub fn recover_page_leases(
        &self,
        files: impl Iterator<Item = FileId>,
    ) -> BTreeMap<FileId, RecoveredPageLeases> {
        let context = &self.context;
        let create_leases = |file| RecoveredPageLeases {
            context: context.clone(),
            _leader_lease: LeaderLease::recover(context, file),
            records: Vec::new(),
        };
        let mut leases = BTreeMap::new();
        files.for_each(|file| _ = leases.entry(file).or_insert_with(|| create_leases(file)));
        let records = context
            .handover
            .get()
            .map(|handover| Vec::from_iter(handover.page_leases.lock().values().map(Record::read)));
        for record in records.into_iter().flatten().filter(|record| record.holder.client != context.id) {
            match leases.get_mut(&record.capability.file) {
                Some(leases) => leases.records.push(record),
                None => record.release_lease(context),
            }
        }
        leases
    }
}

impl Drop for RecoveredPageLeases {
    fn drop(&mut self) {
        self.records.iter().for_each(|record| record.release_lease(&self.context));
    }
}
