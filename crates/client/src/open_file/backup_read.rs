//! Spreads the readers of one small file over its copies.

use std::ops::Range;

use bytes::Bytes;
use stripefs_layout::Generation;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{ObjectAccess, Read};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::Lane;

use super::OpenFile;
use super::view::LayoutView;

/// A longer read needs the flow control of the primary's connection.
const MAX_READ_SIZE: u64 = 128 << 10;

/// The `read_source` of a grant that was requested under a lease, and so has the leased data.
#[derive(Clone, Copy)]
pub(crate) struct ReadSource {
    pub(crate) lease_number: u64,
    pub(crate) generation: Generation,
    pub(crate) location: ReplicaLocation,
}

impl OpenFile {
    pub(crate) fn set_read_source(&self, source: Option<ReadSource>) {
        self.lease_requests.lock().read_source = source;
    }

    /// Returns `None` if the primary must answer, which it also does for all later reads after a failure.
    pub(super) async fn read_from_backup(
        &self,
        view: &LayoutView,
        lease_number: u64,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let source = self.lease_requests.lock().read_source.filter(|source| {
            (source.lease_number, source.generation) == (lease_number, view.get_generation())
                && range.end - range.start <= MAX_READ_SIZE
        })?;
        let (object, ReplicaLocation { target, replica, address }) = (view.objects.first()?, source.location);
        let access = ObjectAccess { target, replica, ..object.create_access(view.capability) };
        let call = Read { access, range, is_leased: true };
        let reply = self.context.transport.call(address, Lane::Data(object.route.object.0), call);
        match Box::pin(self.context.runtime.run_with_timeout(2 * SILENCE_TIMEOUT, reply)).await {
            Ok(Ok(response)) if response.data.is_intact() && response.references.is_empty() => {
                Some(response.data.data)
            }
            _ => {
                self.set_read_source(None);
                None
            }
        }
    }
}
