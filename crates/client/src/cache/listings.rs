//! Notices that a program looks up the names that it has listed, as `ls -l` does, or removes those that it has
//! looked up. These are only hints.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{DirectoryPage, ReadDirectory, User};

const MAX_NAME_COUNT: usize = 1 << 18;
/// The number of lookups in a page after which all of it is leased. By then `rm` has changed the directory.
const PREFETCH_MISS_COUNT: u32 = 3;
const RECENT_LOOKUP_COUNT: u64 = 1024;

struct ListedPage {
    after: u64,
    entry_count: u32,
    /// The misses that remain until the page is leased.
    remaining_miss_count: u32,
}

#[derive(Default)]
pub(super) struct Listings {
    pages: Vec<ListedPage>,
    /// The index of the page, by the hash of a directory and a name.
    page_indexes: FxHashMap<u64, usize>,
    name_count: usize,
    /// A page has had [`PREFETCH_MISS_COUNT`] misses since this client's last change, so the next one needs only one.
    is_scanning: bool,
    /// The hash and the file of a recent lookup, by the hash's remainder.
    recent_lookups: FxHashMap<u64, (u64, FileId)>,
}

fn hash_name(directory: FileId, name: &[u8]) -> u64 {
    FxBuildHasher.hash_one((directory, name))
}

impl Listings {
    pub(super) fn record_lookup(&mut self, directory: FileId, name: &[u8], file: FileId) {
        let hash = hash_name(directory, name);
        self.recent_lookups.insert(hash % RECENT_LOOKUP_COUNT, (hash, file));
    }

    pub(super) fn record_change(&mut self) {
        self.is_scanning = false;
    }

    pub(super) fn find_recent_file(&self, directory: FileId, name: &[u8]) -> Option<FileId> {
        let hash = hash_name(directory, name);
        self.recent_lookups
            .get(&(hash % RECENT_LOOKUP_COUNT))
            .filter(|lookup| lookup.0 == hash)
            .map(|lookup| lookup.1)
    }

    fn get_prefetch_miss_count(&self) -> u32 {
        if self.is_scanning { 1 } else { PREFETCH_MISS_COUNT }
    }

    pub(super) fn insert_page(&mut self, directory: FileId, after: u64, page: &DirectoryPage) {
        if page.entries.len() <= self.get_prefetch_miss_count() as usize {
            return;
        } else if self.name_count >= MAX_NAME_COUNT {
            *self = Self::default();
        }
        self.name_count += page.entries.len();
        let index = self.pages.len();
        self.page_indexes
            .extend(page.entries.iter().map(|entry| (hash_name(directory, &entry.name.0), index)));
        let (entry_count, remaining_miss_count) = (page.entries.len() as u32, self.get_prefetch_miss_count());
        self.pages.push(ListedPage { after, entry_count, remaining_miss_count });
    }

    /// Returns the page of `name` if it is now worth leasing.
    pub(super) fn record_miss(
        &mut self,
        user: &User,
        directory: FileId,
        name: &[u8],
    ) -> Option<ReadDirectory> {
        let page = &mut self.pages[self.page_indexes.remove(&hash_name(directory, name))?];
        page.remaining_miss_count = page.remaining_miss_count.checked_sub(1)?;
        self.is_scanning |= page.remaining_miss_count == 0;
        (page.remaining_miss_count == 0).then(|| ReadDirectory {
            user: user.clone(),
            directory,
            after: page.after,
            max_entry_count: page.entry_count,
            includes_attributes: true,
            permit: None,
        })
    }
}
