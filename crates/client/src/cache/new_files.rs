//! The lease of a file's creator, which its own writes do not recall.
//!
//! Any other client's grant for writing does. So what the objects have reported of the size and the times stays exact
//! until this client's next mutation.

use stripefs_layout::{BootTime, FileId, Timestamp};
use stripefs_protocol::metadata::{Attributes, FileKind, LeasedFile, User};

use super::queries::QueryStart;
use super::{Cache, CacheState, CachedFile};
use crate::Result;
use crate::context::Context;

const OWNER_SEARCH_BIT: u16 = 0o100;

/// The attributes that a write changes.
#[derive(Clone, Copy)]
struct Totals {
    size: u64,
    stored_bytes: u64,
    modification_time: Timestamp,
    change_time: Timestamp,
}

impl From<&Attributes> for Totals {
    fn from(&Attributes { size, stored_bytes, modification_time, change_time, .. }: &Attributes) -> Self {
        Self { size, stored_bytes, modification_time, change_time }
    }
}

pub(super) struct OwnWrites {
    totals: Option<Totals>,
    /// No mutation that has ended takes effect after this time.
    end_time: BootTime,
}

impl OwnWrites {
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
        let Some(Totals { size, stored_bytes, modification_time, change_time }) = own_writes.totals else {
            return Attributes { is_exact: false, ..stored };
        };
        let change_time = change_time.max(stored.change_time);
        Attributes { size, stored_bytes, modification_time, change_time, is_exact: true, ..stored }
    }
}

impl CacheState {
    pub(super) fn insert_new_file(&mut self, start: QueryStart, leased: &LeasedFile, creator: &User) {
        let Attributes { file, kind, uid, mode, .. } = leased.attributes;
        if self.files.contains_key(&file) || !self.is_reply_current(start, file) {
            return;
        }
        // Another task may have opened the file and written it before this reply.
        let end_time = self.unleased_mutation_end_time;
        let cached = self.insert_file(leased);
        if kind == FileKind::Regular {
            cached.own_writes = Some(Box::new(OwnWrites { totals: None, end_time }));
            self.record_totals(start, &leased.attributes);
        } else if kind == FileKind::Directory && uid == creator.uid && mode & OWNER_SEARCH_BIT != 0 {
            self.directories.entry(file).or_default().users.push(creator.clone());
        }
    }

    /// Keeps the exact `attributes` of a query, unless a change of this client may have overtaken it.
    fn record_totals(&mut self, start: QueryStart, attributes: &Attributes) {
        let file = attributes.file;
        if self.is_reply_current(start, file)
            && !self.mutation_counts.contains_key(&file)
            && let Some(own_writes) = self.files.get_mut(&file).and_then(|cached| cached.own_writes.as_mut())
            && own_writes.end_time < start.time
        {
            own_writes.totals = Some(attributes.into());
        }
    }
}

impl Cache {
    /// Must precede the first attempt of each mutation of `file`.
    pub(crate) fn begin_mutation(&self, file: FileId) {
        let mut state = self.lock_state();
        *state.mutation_counts.entry(file).or_default() += 1;
        if let Some(own_writes) = state.files.get_mut(&file).and_then(|cached| cached.own_writes.as_mut()) {
            own_writes.totals = None;
        }
    }

    /// The mutation takes effect by `end_time`, or never.
    pub(crate) fn end_mutation(&self, file: FileId, end_time: BootTime) {
        let state = &mut *self.lock_state();
        match state.mutation_counts.get_mut(&file) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = state.mutation_counts.remove(&file),
        }
        let own_writes = state.files.get_mut(&file).and_then(|cached| cached.own_writes.as_mut());
        let time =
            own_writes.map_or(&mut state.unleased_mutation_end_time, |own_writes| &mut own_writes.end_time);
        *time = end_time.max(*time);
    }
}

impl Context {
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
