//! `chmod`, `chown`, `utimensat` and `truncate`, with or without a handle.

use std::sync::Arc;

use stripefs_call_journal::ChangeKind;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{AttributeChanges, Attributes, SetAttributes, User};

use crate::context::Context;
use crate::open_file::OpenFile;
use crate::pending_changes::ChangeScope;
use crate::session::{Session, detect_expiry};
use crate::{Client, Error, Result};

impl Context {
    /// Like [`Self::change_metadata`], but a change of size that was sent runs to its end, under any wait policy
    /// and even if it is dropped.
    ///
    /// Writes continue through a metadata outage. A truncate that failed and was committed afterwards would
    /// erase them, and no deadline can withdraw an entry from a deposed leader's log. The wait can outlast
    /// the caller's file locks, so the change fails once their `lock_session` has ended. Each attempt still has a
    /// deadline, because the network can deliver it after this process has died.
    pub(crate) async fn change_attributes(
        self: &Arc<Self>,
        user: &User,
        file: FileId,
        changes: AttributeChanges,
        has_write_handle: bool,
        lock_session: Option<Arc<Session>>,
    ) -> Result<Attributes> {
        let (user, changes_size) = (user.clone(), changes.size.is_some());
        let modification_time = changes.modification_time;
        let session = lock_session.filter(|_| changes_size);
        let lock_session = session.as_ref().map(|session| session.id);
        let build_call = move |id| SetAttributes { id, user, file, changes, has_write_handle, lock_session };
        if !changes_size {
            // Afterwards the objects would refuse this client's generation, and the query would take three requests.
            if let Some(attributes) = modification_time.and_then(|_| self.find_cached_attributes(file)) {
                Client { context: self.clone() }.complete_attributes(attributes).await?;
            }
            let (id, _in_flight) = self.allocate_change_id(ChangeKind::SetAttributes, file);
            return self.set_leased_attributes(build_call(id)).await;
        }
        // Nothing is sent into an outage that has already begun, so that such a call can still be cancelled.
        if self.is_in_outage() {
            self.wait_for_metadata_service().await?;
        }
        let (context, permit) = (self.clone(), self.find_open_file(file).and_then(|file| file.get_permit()));
        let truncate = async move {
            let (id, _in_flight) = context.allocate_change_id(ChangeKind::Truncate, file);
            let (call, send_time) = (build_call(id), context.runtime.get_boot_time());
            let send_truncate =
                || context.send_scoped_change(ChangeScope::Namespace, id, permit, call.clone());
            let result = context.retry_without_timeout(send_truncate).await;
            let has_expired = session.is_some_and(|session| detect_expiry(&session, &result));
            let attributes = if has_expired { Err(Error::LockLost(file)) } else { result }?;
            OpenFile::publish_truncate(&context, file, send_time).await;
            Ok(attributes)
        };
        self.run_irrevocable_change(file, truncate).await
    }
}
