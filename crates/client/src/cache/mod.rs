//! Attributes, directory entries and file data, cached under read leases.
//!
//! The metadata leader recalls a file's lease before anything changes it. One renewal extends all leases.

mod changes;
mod extents;
mod leases;
mod listings;
mod opens;
mod own_writes;
mod queries;
mod references;

use std::collections::VecDeque;
use std::sync::Weak;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use extents::ExtentCache;
pub(crate) use extents::{Extent, FetchKind};
use listings::Listings;
use opens::RetainedOpen;
pub(crate) use own_writes::OwnVersion;
use own_writes::{Mutations, OwnWrites};
use parking_lot::{Mutex, MutexGuard};
use references::ReferenceCache;
use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::{Attributes, DirectoryPage, LeaseHolder, MAX_NAME_LENGTH, Name, User};
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Cache {
    is_enabled: AtomicBool,
    is_opening_session: AtomicBool,
    /// Ends the pause of the renewals.
    expired_use: Notify,
    state: Mutex<CacheState>,
    listings: Mutex<Listings>,
}

#[derive(Default)]
pub(crate) struct CacheState {
    /// The latest term that a session renewal has reported. Leases of earlier ones are refused.
    leader_term: u64,
    holder: Option<LeaseHolder>,
    recall_count: u64,
    /// The files of the latest recalls, up to number `recall_count`.
    recent_recalls: VecDeque<FileId>,
    /// The number of this client's changes under a suspended lease that have ended.
    change_count: u64,
    /// Later, the entries are kept but not used, until a renewal says which of them were recalled.
    expiry: BootTime,
    last_use_time: BootTime,
    /// Its first renewal counts as a use.
    renewing_session: Option<SessionId>,
    /// The leader bounds their number.
    files: FxHashMap<FileId, CachedFile>,
    last_lease_number: u64,
    directories: FxHashMap<FileId, CachedDirectory>,
    name_count: usize,
    /// The files with a [`RetainedOpen`], and when it ends, in that order.
    retention_queue: VecDeque<(FileId, BootTime)>,
    mutations: Mutations,
    pub(crate) extents: ExtentCache,
    pub(crate) references: ReferenceCache,
}

struct CachedFile {
    attributes: Attributes,
    has_extended_attributes: bool,
    access_acl: Option<bytes::Bytes>,
    /// Distinguishes this lease from the file's earlier and later ones.
    lease_number: u64,
    entry_count: Option<u64>,
    /// This client is changing the file, so nothing that is cached of it may be used.
    is_suspended: bool,
    /// The value of `change_count` after this client's latest change of the file.
    change_number: u64,
    /// Set once this client has created or written the file under this lease, which then covers no extents.
    own_writes: Option<Box<OwnWrites>>,
    retained_open: Option<Box<RetainedOpen>>,
    listener: Option<Weak<dyn LeaseListener>>,
}

/// A cache of the mount that is valid only under a file's read lease.
#[doc(hidden)]
pub trait LeaseListener: Send + Sync {
    /// Runs before the client returns the lease. It must neither wait nor call the client.
    fn handle_lease_end(&self);
}

impl Drop for CachedFile {
    fn drop(&mut self) {
        if let Some(listener) = self.listener.as_ref().and_then(Weak::upgrade) {
            listener.handle_lease_end();
        }
    }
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
    /// The number of `names` that exist, without `.` and `..`.
    entry_count: u64,
    /// By the cookie after which they start and their maximum length.
    pages: FxHashMap<(u64, u32), DirectoryPage>,
    page_entry_count: usize,
    /// Those whom the leader has permitted to list the directory.
    readers: Vec<User>,
}

impl Cache {
    pub(crate) fn enable(&self) {
        self.is_enabled.store(true, Ordering::SeqCst);
        self.expired_use.notify_one();
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.is_enabled.load(Ordering::SeqCst)
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock()
    }

    /// Returns the state if its leases are unexpired at `now`, which must be a time within the user's call.
    pub(crate) fn lock_unexpired_state(&self, now: BootTime) -> Option<MutexGuard<'_, CacheState>> {
        let mut state = self.state.lock();
        state.last_use_time = now;
        if now < state.expiry {
            return Some(state);
        }
        drop(state);
        self.expired_use.notify_one();
        None
    }

    /// Returns the time from `now` until the lease expires. It is not a use that keeps the renewals running.
    pub(crate) fn set_listener(
        &self,
        file: FileId,
        listener: Weak<dyn LeaseListener>,
        now: BootTime,
    ) -> Option<Duration> {
        let mut state = self.state.lock();
        state.files.get_mut(&file).filter(|cached| !cached.is_suspended)?.listener = Some(listener);
        (now < state.expiry).then(|| state.expiry - now)
    }

    pub(crate) fn record_leader_term(&self, term: u64) {
        let mut state = self.state.lock();
        state.leader_term = state.leader_term.max(term);
        if state.holder.is_some_and(|holder| holder.leader_term < term) {
            state.replace_holder(None);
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
            last_use_time: self.last_use_time,
            renewing_session: self.renewing_session,
            last_lease_number: self.last_lease_number,
            change_count: self.change_count,
            mutations: std::mem::take(&mut self.mutations),
            holder,
            ..Self::default()
        };
    }

    fn remove_directory(&mut self, file: FileId) {
        self.name_count -= self
            .directories
            .remove(&file)
            .map_or(0, |directory| directory.names.len() + directory.page_entry_count);
    }

    fn remove_file(&mut self, file: FileId) {
        self.remove_directory(file);
        if let Some(cached) = self.files.remove(&file) {
            self.extents.remove_extents(cached.lease_number);
            self.references.remove_pages(cached.lease_number);
        }
    }

    fn get_file(&self, file: FileId) -> Option<&CachedFile> {
        self.files.get(&file).filter(|cached| !cached.is_suspended)
    }

    fn get_directory(&self, directory: FileId) -> Option<&CachedDirectory> {
        let is_suspended = self.files.get(&directory).is_some_and(|cached| cached.is_suspended);
        self.directories.get(&directory).filter(|_| !is_suspended)
    }

    pub(crate) fn get_lease(&self, file: FileId) -> Option<FileLease> {
        self.get_file(file)
            .filter(|cached| cached.own_writes.is_none())
            .map(|cached| FileLease { lease_number: cached.lease_number, size: cached.attributes.size })
    }
}

impl CachedDirectory {
    /// Returns the number of names that this adds to the cache.
    fn insert_name(&mut self, name: &Name, file: Option<FileId>) -> usize {
        // The copy keeps no frame alive.
        let previous = self.names.insert(Name::from(&*name.0), file);
        if is_entry_name(name) {
            self.entry_count =
                self.entry_count + u64::from(file.is_some()) - u64::from(previous.flatten().is_some());
        }
        previous.is_none().into()
    }
}

/// Returns whether a directory entry can have `name`.
fn is_entry_name(name: &Name) -> bool {
    !matches!(&*name.0, b"" | b"." | b"..")
        && name.0.len() <= MAX_NAME_LENGTH
        && !name.0.iter().any(|byte| matches!(byte, 0 | b'/'))
}
