//! Records each thread's latest lookups, on which the kernel acts although another mount may have changed those names since.
//!
//! `rename` returns 0 without a request if both names resolve to one file. `rmdir` and `rename` mark the directory that
//! they have looked up as deleted.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefs_client::{FileId, FileKind};
use stripefs_handover::{Persistent, Record, RecordKind, Store, StoreError};

/// A thread's record outlasts the lookups of at least this many other threads.
const GENERATION_THREAD_COUNT: usize = 8192;
const ATTRIBUTE_SLOT_COUNT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lookup {
    pub(super) parent: FileId,
    pub(super) name: Box<[u8]>,
    /// Is `None` if the lookup has failed.
    pub(super) result: Option<(FileId, FileKind)>,
}

impl Lookup {
    fn has_name(&self, parent: FileId, name: &[u8]) -> bool {
        self.parent == parent && *self.name == *name
    }

    fn find_directory(&self, parent: FileId, name: &[u8]) -> Option<FileId> {
        let (file, kind) = self.result?;
        (kind == FileKind::Directory && self.has_name(parent, name)).then_some(file)
    }
}

/// It is persistent because the next worker may get the rest of the thread's call.
#[derive(Serialize, Deserialize)]
pub(super) struct ThreadLookups {
    thread_id: u32,
    latest: Lookup,
    /// Is set if `latest` is the target of a `rename`.
    source: Option<Lookup>,
    /// The kernel checks a directory's permissions before each name, except between the two last names of a `rename`.
    has_later_permission_check: bool,
}

impl Persistent for ThreadLookups {
    const KIND: RecordKind = RecordKind::ThreadLookups;
}

/// Omits the thread ID 0, which all callers outside the mount's PID namespace share.
pub(super) struct RecentLookups {
    store: Store,
    /// By thread ID, the newer generation first. The mount does not learn of a thread's exit.
    generations: [FxHashMap<u32, (Record<ThreadLookups>, ThreadLookups)>; 2],
    /// By the remainder of the thread ID, that ID and the file of the latest attribute request.
    attribute_requests: Vec<Option<(u32, FileId)>>,
}

impl RecentLookups {
    pub(super) fn new(store: Store) -> Self {
        Self { store, generations: Default::default(), attribute_requests: vec![None; ATTRIBUTE_SLOT_COUNT] }
    }

    /// Takes over the previous worker's records, as the older generation.
    pub(super) fn restore_records(&mut self) -> Result<(), StoreError> {
        let records = self.store.take_records::<ThreadLookups>()?.into_iter();
        self.generations[1].extend(records.map(|(record, thread)| (thread.thread_id, (record, thread))));
        Ok(())
    }

    fn find_thread(&self, thread_id: u32) -> Option<&ThreadLookups> {
        self.generations.iter().find_map(|threads| threads.get(&thread_id)).map(|(_, thread)| thread)
    }

    fn list_lookups(&self, thread_id: u32) -> impl Iterator<Item = &Lookup> {
        self.find_thread(thread_id)
            .into_iter()
            .flat_map(|thread| thread.source.iter().chain([&thread.latest]))
    }

    /// Returns the files that the thread's call may lock next: it has just looked them up, or checked their permissions.
    pub(super) fn list_recent_files(&self, thread_id: u32) -> Vec<FileId> {
        let request = self.attribute_requests[thread_id as usize % ATTRIBUTE_SLOT_COUNT]
            .filter(|(id, _)| *id == thread_id);
        let results = self.list_lookups(thread_id).filter_map(|lookup| Some(lookup.result?.0));
        results.chain(request.map(|(_, file)| file)).collect()
    }

    pub(super) fn list_recent_parents(&self, thread_id: u32) -> Vec<FileId> {
        self.list_lookups(thread_id).map(|lookup| lookup.parent).collect()
    }

    pub(super) fn record_attribute_request(&mut self, thread_id: u32, file: FileId) {
        self.attribute_requests[thread_id as usize % ATTRIBUTE_SLOT_COUNT] = Some((thread_id, file));
        if let Some((record, thread)) =
            self.generations.iter_mut().find_map(|threads| threads.get_mut(&thread_id))
            && !std::mem::replace(&mut thread.has_later_permission_check, true)
        {
            record.update(thread);
        }
    }

    /// Returns the source of a `rename`, if `latest` is its target and has the same file.
    pub(super) fn record_lookup(&mut self, thread_id: u32, latest: Lookup) -> Option<Lookup> {
        if thread_id == 0 {
            return None;
        }
        let (record, previous) =
            self.generations.iter_mut().find_map(|threads| threads.remove(&thread_id)).unzip();
        let source = previous.filter(|thread| !thread.has_later_permission_check).and_then(|thread| {
            // The kernel repeats a lookup that contradicts its cached entry.
            if thread.latest.has_name(latest.parent, &latest.name) {
                thread.source
            } else {
                Some(thread.latest)
            }
        });
        let alias = source.clone().filter(|source| source.result.is_some() && source.result == latest.result);
        if self.generations[0].len() >= GENERATION_THREAD_COUNT {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        let thread = ThreadLookups { thread_id, latest, source, has_later_permission_check: false };
        let record = match record {
            Some(mut record) => {
                record.update(&thread);
                record
            }
            None => self.store.insert(&thread),
        };
        self.generations[0].insert(thread_id, (record, thread));
        alias
    }

    /// Returns the directory to which the thread's latest lookup has resolved `name`.
    pub(super) fn find_directory(&self, thread_id: u32, parent: FileId, name: &[u8]) -> Option<FileId> {
        self.find_thread(thread_id)?.latest.find_directory(parent, name)
    }

    /// The same for the source of the thread's `rename`.
    pub(super) fn find_source_directory(
        &self,
        thread_id: u32,
        parent: FileId,
        name: &[u8],
    ) -> Option<FileId> {
        self.find_thread(thread_id)?.source.as_ref()?.find_directory(parent, name)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use stripefs_handover::SharedMemory;

    use super::*;

    fn start_worker(memory: SharedMemory) -> RecentLookups {
        let mut lookups = RecentLookups::new(Store::recover(memory).unwrap());
        lookups.restore_records().unwrap();
        lookups.store.finish_recovery();
        lookups
    }

    #[test]
    fn next_worker_recognizes_the_target_of_a_rename() {
        let (memory, source, target) =
            (SharedMemory::create().unwrap(), build_lookup(b"old"), build_lookup(b"new"));
        let open_memory = || SharedMemory::open(memory.as_fd().try_clone_to_owned().unwrap()).unwrap();
        let mut lookups = start_worker(open_memory());
        for thread_id in [1, 2] {
            lookups.record_lookup(thread_id, source.clone());
        }
        lookups.record_attribute_request(2, FileId::ROOT);
        std::mem::forget(lookups);
        let mut lookups = start_worker(open_memory());
        assert_eq!(
            [1, 2].map(|thread_id| lookups.record_lookup(thread_id, target.clone())),
            [Some(source), None]
        );
    }

    fn build_lookup(name: &[u8]) -> Lookup {
        Lookup { parent: FileId::ROOT, name: name.into(), result: Some((FileId(7), FileKind::Directory)) }
    }

    #[test]
    fn only_lookups_of_one_thread_without_a_permission_check_belong_to_a_rename() {
        let (mut lookups, source, target) =
            (start_worker(SharedMemory::create().unwrap()), build_lookup(b"old"), build_lookup(b"new"));
        assert_eq!(lookups.record_lookup(1, source.clone()), None);
        assert_eq!(lookups.record_lookup(2, target.clone()), None);
        for _ in 0..2 {
            assert_eq!(lookups.record_lookup(1, target.clone()), Some(source.clone()));
        }
        lookups.record_attribute_request(1, FileId::ROOT);
        assert_eq!(
            [b"old", b"new"].map(|name| lookups.find_directory(1, FileId::ROOT, name)),
            [None, Some(FileId(7))]
        );
        assert_eq!(lookups.record_lookup(1, source), None);
    }
}
