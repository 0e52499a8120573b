//! Extends read leases to the cache of a mount's kernel.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::Attributes;

use super::{Cache, CachedFile};
use crate::Client;

const SEARCH_BITS: u16 = 0o111;

/// A cache that is valid only under the leases of [`Client::watch_lease`]. Its handlers must neither wait nor call
/// the client.
#[doc(hidden)]
pub trait LeaseListener: Send + Sync {
    /// Precedes a change by this client, which keeps the lease.
    fn handle_own_change(&self, file: FileId);
    fn handle_lease_end(&self, file: FileId);
    /// The client returns the leases that have ended only after this.
    fn wait_for_invalidation(&self) -> BoxFuture<'_, ()>;
}

impl Drop for CachedFile {
    fn drop(&mut self) {
        self.listener.iter().for_each(|listener| listener.handle_lease_end(self.attributes.file));
    }
}

impl Cache {
    /// Must precede whatever tells a leader that leases have ended.
    pub(crate) async fn wait_for_listener(&self) {
        if let Some(listener) = self.listener.get() {
            listener.wait_for_invalidation().await;
        }
    }
}

impl Client {
    /// Only the first call has an effect.
    #[doc(hidden)]
    pub fn set_lease_listener(&self, listener: Arc<dyn LeaseListener>) {
        self.context.cache.listener.get_or_init(|| listener);
    }

    /// Reports the events of a file's lease to the listener from now on, and returns the time until it expires.
    /// Returns `None` unless the lease covers exactly `attributes`, and anyone may search `parent`.
    #[doc(hidden)]
    pub fn watch_lease(&self, attributes: &Attributes, parent: Option<FileId>) -> Option<Duration> {
        let context = &self.context;
        let mut state = context.lock_unexpired_cache()?;
        // The kernel lets root search any directory, and the metadata service may not.
        let is_public = |cached: &CachedFile| {
            cached.attributes.mode & SEARCH_BITS == SEARCH_BITS && cached.access_acl.is_none()
        };
        parent.is_none_or(|parent| state.get_file(parent).is_some_and(is_public)).then_some(())?;
        let cached = state.files.get_mut(&attributes.file);
        let cached = cached.filter(|cached| !cached.is_suspended && cached.attributes == *attributes)?;
        cached.listener = Some(context.cache.listener.get()?.clone());
        Some(state.expiry - context.runtime.get_boot_time())
    }
}
