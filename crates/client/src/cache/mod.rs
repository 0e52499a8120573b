//! Attributes, directory entries and file data, cached under read leases.
//!
//! The metadata leader recalls a file's lease before anything changes it. One renewal extends all leases.

mod extents;
mod leases;
mod listings;
mod queries;

use std::sync::atomic::{AtomicBool, Ordering};

use extents::ExtentCache;
pub(crate) use extents::{Extent, FetchKind};
use listings::Listings;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::metadata::{Attributes, DirectoryPage, LeaseHolder, Name, User};
use tokio::sync::SetOnce;

#[derive(Default)]
pub(crate) struct Cache {
    enablement: SetOnce<()>,
    is_opening_session: AtomicBool,
    state: Mutex<CacheState>,
    listings: Mutex<Listings>,
}

#[derive(Default)]
pub(crate) struct CacheState {
    /// The latest term that a session renewal has reported. Leases of earlier ones are refused.
    leader_term: u64,
    holder: Option<LeaseHolder>,
    recall_count: u64,
    /// Later, the entries are kept but not used, until a renewal says which of them were recalled.
    expiry: BootTime,
    /// The leader bounds their number.
    files: FxHashMap<FileId, CachedFile>,
    last_lease_number: u64,
    directories: FxHashMap<FileId, CachedDirectory>,
    name_count: usize,
    pub(crate) extents: ExtentCache,
}

struct CachedFile {
    attributes: Attributes,
    has_extended_attributes: bool,
    /// Distinguishes this lease from the file's earlier and later ones.
    lease_number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileLease {
    pub(crate) lease_number: u64,
    pub(crate) size: u64,
}

#[derive(Default)]
struct CachedDirectory {
    /// `None` is a name that does not exist.
    names: FxHashMap<Name, Option<FileId>>,
    /// Those whom the leader has permitted to search the directory.
    users: Vec<User>,
}

impl Cache {
    pub(crate) fn enable(&self) {
        _ = self.enablement.set(());
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.enablement.initialized()
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock()
    }

    /// Returns the state if its leases are unexpired at `now`, which must be a time within the user's call.
    pub(crate) fn lock_unexpired_state(&self, now: BootTime) -> Option<MutexGuard<'_, CacheState>> {
        Some(self.state.lock()).filter(|state| now < state.expiry)
    }

    pub(crate) fn record_leader_term(&self, term: u64) {
        let mut state = self.state.lock();
        state.leader_term = state.leader_term.max(term);
        if state.holder.is_some_and(|holder| holder.leader_term < term) {
            state.replace_holder(None);
        }
    }

    pub(crate) fn record_listing(&self, directory: FileId, after: u64, page: &DirectoryPage) {
        if self.is_enabled() {
            self.listings.lock().insert_page(directory, after, page);
        }
    }

    /// Returns false if another task is opening the session already.
    fn begin_opening_session(&self) -> bool {
        self.is_enabled() && !self.is_opening_session.swap(true, Ordering::SeqCst)
    }
}

impl CacheState {
    fn replace_holder(&mut self, holder: Option<LeaseHolder>) {
        *self = Self {
            leader_term: self.leader_term,
            last_lease_number: self.last_lease_number,
            holder,
            ..Self::default()
        };
    }

    fn remove_file(&mut self, file: FileId) {
        self.name_count -= self.directories.remove(&file).map_or(0, |directory| directory.names.len());
        if let Some(cached) = self.files.remove(&file) {
            self.extents.remove_extents(cached.lease_number);
        }
    }

    pub(crate) fn get_lease(&self, file: FileId) -> Option<FileLease> {
        self.files
            .get(&file)
            .map(|cached| FileLease { lease_number: cached.lease_number, size: cached.attributes.size })
    }
}
