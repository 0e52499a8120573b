//! Limits the page copies of all files. The kernel does not report the pages that it drops, so the mount drops some.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Weak};

use parking_lot::Mutex;
use stripefs_client::FileId;

use super::KernelInode;
use super::page_copies::get_copy_count;

/// The copies take at most this part of the memory.
const MEMORY_DIVISOR: usize = 8;
/// The most pages that one eviction drops.
const EVICTION_PAGE_COUNT: usize = 4096;

static MAX_COPY_COUNT: LazyLock<usize> = LazyLock::new(|| {
    // SAFETY: the call has no preconditions.
    usize::try_from(unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) }).unwrap_or(0) / MEMORY_DIVISOR
});
/// The inodes of this process that may have copies.
static INODES: Mutex<BTreeMap<FileId, Weak<KernelInode>>> = Mutex::new(BTreeMap::new());

impl KernelInode {
    /// Follows the creation of copies. Above the limit, it evicts from the file that has the most.
    pub(super) fn limit_page_copies(self: &Arc<Self>) {
        let inodes = {
            let mut inodes = INODES.lock();
            inodes.insert(self.file, Arc::downgrade(self));
            if get_copy_count() <= *MAX_COPY_COUNT {
                return;
            }
            Vec::from_iter(inodes.values().filter_map(Weak::upgrade))
        };
        let Some(inode) = inodes.into_iter().max_by_key(|inode| inode.pages.lock().copies.get_count()) else {
            return;
        };
        // That file may be unreachable, so a large reader evicts its own pages too once the excess grows.
        let is_behind = get_copy_count() > *MAX_COPY_COUNT + 2 * EVICTION_PAGE_COUNT;
        if is_behind && self.pages.lock().copies.get_count() > EVICTION_PAGE_COUNT {
            self.start_eviction();
        }
        inode.start_eviction();
    }

    fn start_eviction(self: &Arc<Self>) {
        let mut pages = self.pages.lock();
        if pages.is_evicting {
            return;
        }
        let Some(eviction) = pages.copies.begin_eviction(EVICTION_PAGE_COUNT) else { return };
        pages.is_evicting = true;
        let inode = self.clone();
        tokio::spawn(async move {
            inode.invalidate_pages(eviction.range.clone()).await;
            let mut pages = inode.pages.lock();
            pages.copies.end_eviction(eviction);
            pages.is_evicting = false;
        });
    }

    /// Follows the release of the last handle.
    pub(super) fn remove_page_copies(&self) {
        INODES.lock().remove(&self.file);
        let mut pages = self.pages.lock();
        pages.persistent_state.set_has_pages(&self.context.store, false);
        pages.exposed_pages = Default::default();
        if pages.copies.get_count() > 0 {
            // Freeing gigabytes takes longer than the supervisor waits for a heartbeat.
            let copies = pages.copies.take_all();
            tokio::task::spawn_blocking(move || drop(copies));
        }
    }
}
