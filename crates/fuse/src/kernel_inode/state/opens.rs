//! Records what an open learns about the file.

use std::time::Instant;

use super::replies::choose_confirmation_step;
use super::{CacheState, Call, Step};

/// The reply to `CREATE`, until it is known to be applied. It is forced, but its caller holds no lock of the inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Creation {
    pub(super) call: Call,
    size: u64,
    time: Instant,
    /// Something else may have changed the size before or after it, so an update must follow the evidence.
    pub(super) is_overtaken: bool,
}

impl CacheState {
    /// Returns the size for the reply. Another name or thread may have opened the file before, and the kernel keeps
    /// its size then, unless the open `is_truncating`.
    pub(crate) fn record_creation(
        &mut self,
        size: u64,
        is_truncating: bool,
        call: Call,
        now: Instant,
    ) -> u64 {
        self.abandon_creation();
        let is_overtaken = self.has_handles();
        let size =
            self.find_stable_size().filter(|_| is_overtaken && !is_truncating).map_or(size, |(size, _)| size);
        if is_overtaken {
            self.is_size_unknown |= std::mem::take(&mut self.is_inflated);
            self.update = None;
            self.request_update();
        }
        self.unapplied_reply.iter_mut().for_each(|reply| reply.may_lack_marker = true);
        self.creation = Some(Creation { call, size, time: now, is_overtaken });
        self.record_sent_size(size);
        self.widen_size(size);
        size
    }

    pub(super) fn record_applied_creation(&mut self) {
        if let Some(creation) = self.creation.take().filter(|creation| creation.is_overtaken) {
            self.widen_size(creation.size);
            self.repair_size();
        }
    }

    /// Records that the request `call` has no reply with attributes.
    pub(crate) fn cancel_creation(&mut self, call: Call) {
        if self.creation.is_some_and(|creation| creation.call == call) {
            self.abandon_creation();
        }
    }

    /// Ends the wait for a marker that cannot be seen.
    pub(super) fn abandon_creation(&mut self) {
        self.creation.iter_mut().for_each(|creation| creation.is_overtaken = true);
        self.record_applied_creation();
    }

    /// Returns a wait if the reply to `CREATE` could undo a change of the size.
    pub(super) fn wait_for_creation(&self, now: Instant) -> Option<Step> {
        self.creation.map(|creation| choose_confirmation_step(creation.time, now))
    }

    /// Records that many other mounts have the file open for writing.
    pub(crate) fn record_remote_writers(&mut self) {
        self.users.has_concurrent_writers = true;
    }
}
