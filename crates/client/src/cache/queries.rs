//! Answers lookups and attribute queries from the cache, and fills it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::metadata::*;

use super::{CacheState, CachedFile, is_entry_name};
use crate::Result;
use crate::context::Context;

/// Names that do not exist need no lease of their own, so the leader does not bound them.
pub(super) const MAX_NAME_COUNT: usize = 1 << 19;
const MAX_DIRECTORY_USER_COUNT: usize = 64;

/// What had happened to the cache when a query was sent.
#[derive(Clone, Copy)]
pub(super) struct QueryStart {
    pub(super) holder: LeaseHolder,
    pub(super) recall_count: u64,
    pub(super) time: BootTime,
    change_count: u64,
}

fn insert_user(users: &mut Vec<User>, user: &User) {
    if !users.contains(user) {
        users.truncate(MAX_DIRECTORY_USER_COUNT - 1);
        users.push(user.clone());
    }
}

impl CacheState {
    fn get_attributes(&self, file: FileId) -> Option<Attributes> {
        self.get_file(file).map(CachedFile::get_attributes)
    }

    fn look_up_name(
        &self,
        parent: FileId,
        name: &Name,
        is_caller: impl Fn(&User) -> bool,
    ) -> Option<Result<Attributes>> {
        let directory =
            self.get_directory(parent).filter(|directory| directory.users.iter().any(is_caller))?;
        match directory.names.get(name) {
            Some(Some(file)) => return self.get_attributes(*file).map(Ok),
            Some(None) => {}
            // All entries are cached.
            None if self.get_file(parent)?.entry_count == Some(directory.entry_count)
                && is_entry_name(name) => {}
            None => return None,
        }
        Some(Err(FileError::NotFound.into()))
    }

    pub(crate) fn find_page(&self, request: &ReadDirectory) -> Option<DirectoryPage> {
        let directory =
            self.get_directory(request.directory).filter(|cached| cached.readers.contains(&request.user))?;
        directory.pages.get(&(request.after, request.max_entry_count)).cloned()
    }

    /// Returns false if a recall or a change by this client may have overtaken the reply to a query.
    pub(super) fn is_reply_current(&self, start: QueryStart, file: FileId) -> bool {
        let is_unchanged =
            |cached: &CachedFile| !cached.is_suspended && cached.change_number <= start.change_count;
        self.holder == Some(start.holder)
            && self.files.get(&file).is_none_or(is_unchanged)
            && (self.recall_count.checked_sub(start.recall_count))
                .and_then(|count| self.recent_recalls.len().checked_sub(count as usize))
                .is_some_and(|index| self.recent_recalls.range(index..).all(|recalled| *recalled != file))
    }

    pub(super) fn begin_query(&self, time: BootTime) -> Option<QueryStart> {
        Some(QueryStart {
            holder: self.holder?,
            recall_count: self.recall_count,
            time,
            change_count: self.change_count,
        })
    }

    /// Starts a lease. It may replace one under which this client has written.
    pub(super) fn insert_file(&mut self, leased: &LeasedFile) -> &mut CachedFile {
        self.last_lease_number += 1;
        let cached = CachedFile {
            attributes: leased.attributes.clone(),
            has_extended_attributes: leased.has_extended_attributes,
            access_acl: leased.access_acl.clone(),
            lease_number: self.last_lease_number,
            entry_count: leased.entry_count,
            is_suspended: false,
            change_number: self.files.get(&leased.attributes.file).map_or(0, |cached| cached.change_number),
            own_writes: None,
            retained_open: None,
            listener: None,
        };
        self.files.entry(leased.attributes.file).insert_entry(cached).into_mut()
    }

    fn insert_files(&mut self, start: QueryStart, query: &LeaseQuery, reply: &LeasedFiles) {
        for leased in &reply.files {
            let file = leased.attributes.file;
            if leased.is_leased && self.is_data_current(start, file) && self.get_lease(file).is_none() {
                self.insert_file(leased);
            }
        }
        let is_current =
            |directory: &FileId| reply.is_directory_leased && self.is_reply_current(start, *directory);
        let Some(directory) = query.get_directory().filter(is_current) else { return };
        if self.name_count >= MAX_NAME_COUNT {
            (self.directories, self.name_count) = Default::default();
        }
        let directory = self.directories.entry(directory).or_default();
        match (query, &reply.page) {
            (LeaseQuery::Lookup(request), _) => {
                insert_user(&mut directory.users, &request.user);
                if reply.files.is_empty() {
                    self.name_count += directory.insert_name(&request.name, None);
                }
            }
            (LeaseQuery::Directory(request), _) => insert_user(&mut directory.users, &request.user),
            (LeaseQuery::Listing(request), Some(page)) => {
                insert_user(&mut directory.readers, &request.user);
                if directory.pages.insert((request.after, request.max_entry_count), page.clone()).is_none() {
                    // An empty page takes memory too.
                    directory.page_entry_count += page.entries.len() + 1;
                    self.name_count += page.entries.len() + 1;
                }
            }
            _ => {}
        }
        for leased in &reply.files {
            self.name_count += directory.insert_name(&leased.name, Some(leased.attributes.file));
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
        let start =
            self.lock_unexpired_cache().and_then(|state| state.begin_query(self.runtime.get_boot_time()));
        let Some(start) = start else {
            self.request_session();
            return Ok(None);
        };
        let reply = self.query_metadata(LeaseFiles { holder: start.holder, query: query.clone() }).await?;
        self.cache.lock_state().insert_files(start, &query, &reply);
        Ok(Some(reply))
    }

    async fn query_attributes(self: &Arc<Self>, query: LeaseQuery) -> Result<Option<Attributes>> {
        let Some(mut reply) = self.lease_files(query).await? else { return Ok(None) };
        Ok(Some(reply.files.pop().ok_or(FileError::NotFound)?.attributes))
    }

    /// Returns the attributes that the metadata service has, which may be inexact.
    pub(crate) async fn get_stored_attributes(self: &Arc<Self>, file: FileId) -> Result<Attributes> {
        if let Some(attributes) = self.find_cached_attributes(file) {
            return Ok(attributes);
        }
        // Boxed to keep a hit's future small.
        Box::pin(async {
            match self.query_attributes(LeaseQuery::Attributes(GetAttributes { file })).await? {
                Some(attributes) => Ok(attributes),
                None => self.query_metadata(GetAttributes { file }).await,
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
        let find_cached =
            || self.lock_unexpired_cache()?.look_up_name(parent, &request.name, |cached| cached == user);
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
            let Some(attributes) = self.query_attributes(LeaseQuery::Lookup(request.clone())).await? else {
                return self.query_metadata(request.clone()).await;
            };
            self.cache.listings.lock().record_lookup(parent, name, attributes.file);
            Ok(attributes)
        })
        .await
    }

    /// Answers a lookup from the cache, if the leader has permitted it to `uid` and `gid` with any other groups.
    pub(crate) fn find_cached_name(
        &self,
        (uid, gid): (u32, u32),
        parent: FileId,
        name: &[u8],
    ) -> Option<Result<Attributes>> {
        let name = name.into();
        let result = self
            .lock_unexpired_cache()?
            .look_up_name(parent, &name, |user| (user.uid, user.gid) == (uid, gid));
        result.filter(|result| !result.as_ref().is_ok_and(|attributes| !attributes.is_exact))
    }

    /// The attributes in the page may be inexact.
    pub(crate) async fn read_directory_page(
        self: &Arc<Self>,
        request: ReadDirectory,
    ) -> Result<DirectoryPage> {
        if request.includes_attributes {
            return self.query_metadata(request).await;
        }
        if let Some(page) = self.lock_unexpired_cache().and_then(|state| state.find_page(&request)) {
            return Ok(page);
        }
        let (directory, after) = (request.directory, request.after);
        let page = match self
            .lease_files(LeaseQuery::Listing(request.clone()))
            .await?
            .and_then(|reply| reply.page)
        {
            Some(page) => page,
            None => self.query_metadata(request).await?,
        };
        if self.cache.is_enabled() {
            self.cache.listings.lock().insert_page(directory, after, &page);
        }
        Ok(page)
    }

    /// Returns the file's access ACL, if it has one, or `None` if the client cannot take leases now.
    pub(crate) async fn get_leased_acl(self: &Arc<Self>, file: FileId) -> Result<Option<Option<Bytes>>> {
        let cached =
            self.lock_unexpired_cache().and_then(|state| Some(state.get_file(file)?.access_acl.clone()));
        if cached.is_some() {
            return Ok(cached);
        }
        let reply = Box::pin(self.lease_files(LeaseQuery::Attributes(GetAttributes { file }))).await?;
        Ok(reply.and_then(|mut reply| reply.files.pop()).map(|leased| leased.access_acl))
    }

    /// Returns true only if the cache proves it.
    pub(crate) fn has_no_extended_attributes(&self, file: FileId) -> bool {
        let state = self.lock_unexpired_cache();
        state.is_some_and(|state| state.get_file(file).is_some_and(|cached| !cached.has_extended_attributes))
    }
}
