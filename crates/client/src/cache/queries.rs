//! Answers lookups and attribute queries from the cache, and fills it.

use std::sync::Arc;

use parking_lot::MutexGuard;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::*;

use super::{CacheState, CachedFile};
use crate::Result;
use crate::context::Context;

/// Names that do not exist need no lease of their own, so the leader does not bound them.
const MAX_NAME_COUNT: usize = 1 << 19;
const MAX_DIRECTORY_USER_COUNT: usize = 64;

impl CacheState {
    fn get_attributes(&self, file: FileId) -> Option<Attributes> {
        self.files.get(&file).map(|cached| cached.attributes.clone())
    }

    fn look_up_name(&self, request: &Lookup) -> Option<Result<Attributes>> {
        let directory = self.directories.get(&request.parent)?;
        match *directory.names.get(&request.name).filter(|_| directory.users.contains(&request.user))? {
            Some(file) => self.get_attributes(file).map(Ok),
            None => Some(Err(FileError::NotFound.into())),
        }
    }

    fn insert_files(&mut self, query: &LeaseQuery, reply: &LeasedFiles) {
        for leased in reply.files.iter().filter(|leased| leased.is_leased) {
            self.last_lease_number += 1;
            self.files.entry(leased.attributes.file).or_insert_with(|| CachedFile {
                attributes: leased.attributes.clone(),
                has_extended_attributes: leased.has_extended_attributes,
                lease_number: self.last_lease_number,
            });
        }
        let (directory, user, missing_name) = match query {
            LeaseQuery::Lookup(Lookup { user, parent, name }) if reply.is_directory_leased => {
                (*parent, user, reply.files.is_empty().then_some(name))
            }
            LeaseQuery::Directory(request) if reply.is_directory_leased => {
                (request.directory, &request.user, None)
            }
            _ => return,
        };
        if self.name_count >= MAX_NAME_COUNT {
            (self.directories, self.name_count) = Default::default();
        }
        let directory = self.directories.entry(directory).or_default();
        if !directory.users.contains(user) {
            directory.users.truncate(MAX_DIRECTORY_USER_COUNT - 1);
            directory.users.push(user.clone());
        }
        let existing_names = reply.files.iter().map(|leased| (&leased.name, Some(leased.attributes.file)));
        for (name, file) in existing_names.chain(missing_name.map(|name| (name, None))) {
            // The copy keeps no frame alive.
            self.name_count += usize::from(directory.names.insert(Name::from(&*name.0), file).is_none());
        }
    }
}

impl Context {
    pub(crate) fn lock_unexpired_cache(&self) -> Option<MutexGuard<'_, CacheState>> {
        let now = self.runtime.get_boot_time();
        // The leader forgets the leases of a closed session at once.
        self.cache.lock_unexpired_state(now).filter(|_| self.check_open().is_ok())
    }

    /// Answers `query` and caches the result. Returns `None` if the client cannot take leases now.
    pub(crate) async fn lease_files(self: &Arc<Self>, query: LeaseQuery) -> Result<Option<LeasedFiles>> {
        let position =
            self.lock_unexpired_cache().and_then(|state| Some((state.holder?, state.recall_count)));
        let Some((holder, recall_count)) = position else {
            self.request_session();
            return Ok(None);
        };
        let reply = self.call_metadata(LeaseFiles { holder, query: query.clone() }).await?;
        let mut state = self.cache.lock_state();
        // A recall of one of these leases may have overtaken the reply.
        if (state.holder, state.recall_count) == (Some(holder), recall_count) {
            state.insert_files(&query, &reply);
        }
        Ok(Some(reply))
    }

    async fn query_attributes(self: &Arc<Self>, query: LeaseQuery) -> Result<Option<Attributes>> {
        let Some(mut reply) = self.lease_files(query).await? else { return Ok(None) };
        Ok(Some(reply.files.pop().ok_or(FileError::NotFound)?.attributes))
    }

    /// Returns the attributes that the metadata service has, which may be inexact.
    pub(crate) async fn get_stored_attributes(self: &Arc<Self>, file: FileId) -> Result<Attributes> {
        if let Some(attributes) = self.lock_unexpired_cache().and_then(|state| state.get_attributes(file)) {
            return Ok(attributes);
        }
        // Boxed to keep a hit's future small.
        Box::pin(async {
            match self.query_attributes(LeaseQuery::Attributes(GetAttributes { file })).await? {
                Some(attributes) => Ok(attributes),
                None => self.call_metadata(GetAttributes { file }).await,
            }
        })
        .await
    }

    pub(crate) async fn look_up_name(
        self: &Arc<Self>,
        user: &User,
        parent: FileId,
        name: &[u8],
    ) -> Result<Attributes> {
        let request = Lookup { user: user.clone(), parent, name: name.into() };
        let find_cached = || self.lock_unexpired_cache()?.look_up_name(&request);
        if let Some(result) = find_cached() {
            return result;
        }
        Box::pin(async {
            let page = self.cache.listings.lock().record_miss(user, parent, name);
            // Without a lease on the directory, which is then changing, each name needs a request anyway.
            if let Some(page) = page.filter(|_| self.cache.lock_state().directories.contains_key(&parent)) {
                match self.lease_files(LeaseQuery::Directory(page)).await {
                    Err(error) if error.is_retryable() => return Err(error),
                    _ => {}
                }
                if let Some(result) = find_cached() {
                    return result;
                }
            }
            match self.query_attributes(LeaseQuery::Lookup(request.clone())).await? {
                Some(attributes) => Ok(attributes),
                None => self.call_metadata(request.clone()).await,
            }
        })
        .await
    }

    /// Returns true only if the cache proves it.
    pub(crate) fn has_no_extended_attributes(&self, file: FileId) -> bool {
        let state = self.lock_unexpired_cache();
        state
            .is_some_and(|state| state.files.get(&file).is_some_and(|cached| !cached.has_extended_attributes))
    }
}
