//! Keeps a leased file open for a short time, so that opening it again for reading needs no request.
//!
//! The retained layout lock keeps the file if it is unlinked later, and the lease covers its permissions.

use std::sync::Arc;
use std::time::Duration;

use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::{LayoutGrant, Open, User};

use super::{Cache, CacheState, CachedFile};
use crate::Result;
use crate::context::Context;
use crate::session::{GrantTicket, SharedFile};

/// It counts from the request, so the leader's rate of opens bounds the retained locks of all clients.
const RETENTION_TIME: Duration = Duration::from_secs(10);
const MAX_RETAINED_FILE_COUNT: usize = 4096;
const MAX_PERMIT_COUNT: usize = 16;

pub(super) struct RetainedOpen {
    file: Arc<dyn SharedFile>,
    /// The session that has the layout lock.
    session: SessionId,
    /// The users and access masks that the leader has permitted under this lease.
    permits: Vec<(User, u8)>,
}

impl CachedFile {
    pub(super) fn forget_open_permits(&mut self) {
        self.retained_open.iter_mut().for_each(|retained| retained.permits.clear());
    }
}

impl CacheState {
    fn release_oldest_open(&mut self) {
        if let Some(cached) = self.retention_queue.pop_front().and_then(|(file, _)| self.files.get_mut(&file))
        {
            cached.retained_open = None;
        }
    }

    fn retain_open(&mut self, lease_number: u64, open: RetainedOpen, now: BootTime) {
        let RetainedOpen { file, session, permits } = open;
        let Some(cached) =
            self.files.get_mut(&file.get_id()).filter(|cached| cached.lease_number == lease_number)
        else {
            return;
        };
        let retained = cached.retained_open.get_or_insert_with(|| {
            self.retention_queue.push_back((file.get_id(), now + RETENTION_TIME));
            Box::new(RetainedOpen { file, session, permits: Vec::new() })
        });
        retained.permits.truncate(MAX_PERMIT_COUNT - 1);
        retained.permits.extend(permits);
        if self.retention_queue.len() > MAX_RETAINED_FILE_COUNT {
            self.release_oldest_open();
        }
    }
}

impl Cache {
    /// Releases `file` if it has no handle, which spares the request for a layout that is revoked.
    pub(crate) fn release_unused_open(&self, file: FileId) {
        if let Some(cached) = self.lock_state().files.get_mut(&file) {
            cached.retained_open.take_if(|retained| Arc::strong_count(&retained.file) == 1);
        }
    }

    /// Releases the files whose retention ends by `time`.
    pub(crate) fn release_retained_opens(&self, time: BootTime) {
        let mut state = self.lock_state();
        while state.retention_queue.front().is_some_and(|(_, end_time)| *end_time <= time) {
            state.release_oldest_open();
        }
    }
}

impl Context {
    /// Keeps the layout and the page lease of a file that this client has created, for a `stat` or an open after its close.
    pub(crate) fn retain_new_file(&self, file: Arc<dyn SharedFile>, session: SessionId) {
        let mut state = self.cache.lock_state();
        if let Some(cached) = state.get_file(file.get_id()).filter(|_| self.check_open().is_ok()) {
            let (lease_number, open) =
                (cached.lease_number, RetainedOpen { file, session, permits: Vec::new() });
            state.retain_open(lease_number, open, self.runtime.get_boot_time());
        }
    }

    /// The caller holds a reference to the file's layout lock. `mask` has no write bit. `attach_file` gets
    /// the number of the lease that preceded the grant.
    pub(crate) async fn open_for_reading(
        self: &Arc<Self>,
        user: &User,
        file: FileId,
        mask: u8,
        attach_file: impl FnOnce(LayoutGrant, GrantTicket, Option<u64>) -> Arc<dyn SharedFile>,
    ) -> Result<Arc<dyn SharedFile>> {
        let session = self.sessions.get_current().map(|session| session.id);
        // Without a quorum a deposed leader can grant the lock, so the list that its successor gets must have it.
        // This precedes the lease check, because the successor's reply empties the cache first.
        let needs_quorum = self.sessions.layout_locks.lock().is_reasserting();
        let mut lease = None;
        if let Some(state) = self.lock_unexpired_cache()
            && let Some(cached) = state.get_file(file)
        {
            if let Some(retained) = &cached.retained_open
                && Some(retained.session) == session
                && retained.permits.iter().any(|permit| permit.0 == *user && permit.1 == mask)
            {
                return Ok(retained.file.clone());
            }
            lease = state.begin_query(self.runtime.get_boot_time()).zip(Some(cached.lease_number));
        }
        let (start, lease_number) = lease.unzip();
        let holder = start.map(|start| start.holder).filter(|_| !needs_quorum);
        let build_call = |session| Open { user: user.clone(), session, file, mask, holder };
        let ticket = self.create_grant_ticket();
        let grant = Box::pin(self.call_in_session(build_call)).await?.grant;
        let open_file = attach_file(grant, ticket, lease_number);
        if let Some((lease_number, session)) = lease_number.zip(session) {
            let now = self.runtime.get_boot_time();
            let mut state = self.cache.lock_state();
            // This client may have changed the permissions meanwhile, and kept its lease.
            if self.check_open().is_ok() && start.is_some_and(|start| state.is_reply_current(start, file)) {
                let permits = vec![(user.clone(), mask)];
                state.retain_open(
                    lease_number,
                    RetainedOpen { file: open_file.clone(), session, permits },
                    now,
                );
            }
        }
        Ok(open_file)
    }
}
