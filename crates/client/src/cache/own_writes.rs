//! A lease on a file that this client writes. Its own grants for writing do not recall the lease.
//!
//! Any other client's grant for writing does. So what the objects have reported of the size and the times stays exact
//! until this client's next mutation.

use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, FileId, Timestamp};
use stripefs_protocol::metadata::{Attributes, FileKind, FileTotals, LeasedFile, User};

use super::queries::QueryStart;
use super::{Cache, CacheState, CachedFile};
use crate::Result;
use crate::context::Context;

const OWNER_SEARCH_BIT: u16 = 0o100;
const MAX_MUTATED_FILE_COUNT: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Mutations {
    /// The number of running mutations, and the time after which no other one takes effect.
    files: FxHashMap<FileId, (usize, BootTime)>,
    /// That time for all other files.
    forgotten_end_time: BootTime,
}

impl Mutations {
    /// Returns `None` while a mutation is running.
    fn find_end_time(&self, file: FileId) -> Option<BootTime> {
        let (running_count, end_time) = self.files.get(&file).copied().unwrap_or_default();
        (running_count == 0).then_some(end_time.max(self.forgotten_end_time))
    }
}

/// Identifies a content of the file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct OwnVersion {
    lease_number: u64,
    mutation_count: u64,
}

impl OwnVersion {
    pub(crate) fn get_successor(self) -> Self {
        Self { mutation_count: self.mutation_count + 1, ..self }
    }
}

#[derive(Default)]
pub(super) struct OwnWrites {
    totals: Option<FileTotals>,
    mutation_count: u64,
}

impl OwnWrites {
    /// Follows any change at `change_time`, which totals from before a step back of the clock would hide.
    pub(super) fn discard_future_totals(&mut self, change_time: Timestamp) {
        self.totals.take_if(|totals| totals.change_time.is_in_future(change_time));
    }

    /// Follows a change of the modification time, which makes the objects forget theirs.
    pub(super) fn record_times(&mut self, attributes: &Attributes) {
        if let Some(totals) = &mut self.totals {
            (totals.modification_time, totals.change_time) =
                (attributes.modification_time, attributes.change_time);
        }
    }
}

impl CachedFile {
    pub(super) fn get_attributes(&self) -> Attributes {
        let stored = self.attributes.clone();
        let Some(own_writes) = &self.own_writes else { return stored };
        match own_writes.totals {
            Some(totals) => totals.complete_attributes(stored),
            None => Attributes { is_exact: false, ..stored },
        }
    }
}

impl CacheState {
    pub(super) fn insert_new_file(&mut self, start: QueryStart, leased: &LeasedFile, creator: &User) {
        let Attributes { file, kind, uid, mode, .. } = leased.attributes;
        if self.files.contains_key(&file) || !self.is_reply_current(start, file) {
            return;
        }
        let cached = self.insert_file(leased);
        if kind == FileKind::Regular {
            cached.own_writes = Some(Box::default());
            self.record_totals(start, &leased.attributes);
        } else if kind == FileKind::Directory && uid == creator.uid && mode & OWNER_SEARCH_BIT != 0 {
            self.directories.entry(file).or_default().users.push(creator.clone());
        }
    }

    /// Like [`Self::is_reply_current`], and false if a mutation by this client may have overtaken the reply.
    pub(super) fn is_data_current(&self, start: QueryStart, file: FileId) -> bool {
        self.is_reply_current(start, file)
            && self.mutations.find_end_time(file).is_some_and(|time| time < start.time)
    }

    /// Keeps the exact `attributes` of a query, unless a change of this client may have overtaken it.
    fn record_totals(&mut self, start: QueryStart, attributes: &Attributes) {
        let file = attributes.file;
        if self.is_data_current(start, file)
            && let Some(own_writes) = self.files.get_mut(&file).and_then(|cached| cached.own_writes.as_mut())
        {
            own_writes.totals = Some(attributes.into());
        }
    }
}

impl Cache {
    /// Must precede the first attempt of each mutation of `file`.
    pub(crate) fn begin_mutation(&self, file: FileId) {
        let state = &mut *self.lock_state();
        state.mutations.files.entry(file).or_default().0 += 1;
        let Some(cached) = state.files.get_mut(&file) else { return };
        let own_writes = cached.own_writes.get_or_insert_with(|| {
            state.extents.remove_extents(cached.lease_number);
            state.references.remove_pages(cached.lease_number);
            Box::default()
        });
        (own_writes.totals, own_writes.mutation_count) = (None, own_writes.mutation_count + 1);
    }

    /// The mutation takes effect by `end_time`, or never.
    pub(crate) fn end_mutation(&self, file: FileId, end_time: BootTime) {
        let Mutations { files, forgotten_end_time } = &mut self.lock_state().mutations;
        files.entry(file).and_modify(|(count, time)| (*count, *time) = (*count - 1, end_time.max(*time)));
        if files.len() > MAX_MUTATED_FILE_COUNT {
            let times = files.extract_if(|_, (count, _)| *count == 0).map(|(_, (_, time))| time);
            *forgotten_end_time = times.fold(*forgotten_end_time, Ord::max);
        }
    }
}

impl Context {
    /// Returns `None` unless this client is the file's only writer, and none of its mutations can still take effect.
    pub(crate) fn find_own_version(&self, file: FileId) -> Option<OwnVersion> {
        let state = self.cache.is_enabled().then(|| self.lock_unexpired_cache())??;
        let cached = state.get_file(file)?;
        let mutation_count = cached.own_writes.as_ref()?.mutation_count;
        (state.mutations.find_end_time(file)? <= self.runtime.get_boot_time())
            .then_some(OwnVersion { lease_number: cached.lease_number, mutation_count })
    }

    /// The result may be inexact.
    pub(crate) fn find_cached_attributes(&self, file: FileId) -> Option<Attributes> {
        Some(self.lock_unexpired_cache()?.get_file(file)?.get_attributes())
    }

    /// Returns the exact attributes of `file` from the cache, or else from `query`, which asks its objects.
    pub(crate) async fn get_exact_attributes(
        &self,
        file: FileId,
        query: impl Future<Output = Result<Attributes>>,
    ) -> Result<Attributes> {
        if let Some(attributes) = self.find_cached_attributes(file).filter(|attributes| attributes.is_exact) {
            return Ok(attributes);
        }
        let start = self.cache.lock_state().begin_query(self.runtime.get_boot_time());
        let attributes = query.await?;
        start.inspect(|&start| self.cache.lock_state().record_totals(start, &attributes));
        Ok(attributes)
    }
}
