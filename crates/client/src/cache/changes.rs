//! Creates and removes entries without recalling this client's own leases.
//!
//! The client suspends its leases on the directory and the removed file before it sends the change. The reply
//! updates the directory and resumes its lease. Without a reply the lease stays suspended until it is recalled.

use stripefs_layout::FileId;
use stripefs_protocol::metadata::*;

use super::CacheState;
use super::queries::MAX_NAME_COUNT;
use crate::Result;
use crate::context::Context;

impl CacheState {
    /// Returns the lease's number, or `None` if there is none or another change has suspended it.
    fn suspend_lease(&mut self, file: FileId) -> Option<u64> {
        let cached = self.files.get_mut(&file).filter(|cached| !cached.is_suspended)?;
        cached.is_suspended = true;
        Some(cached.lease_number)
    }

    fn resume_lease(&mut self, lease_number: u64, directory: LeasedFile, name: &Name, file: Option<FileId>) {
        let id = directory.attributes.file;
        let Some(cached) = self.files.get_mut(&id).filter(|cached| cached.lease_number == lease_number)
        else {
            return;
        };
        self.change_count += 1;
        (cached.is_suspended, cached.change_number) = (false, self.change_count);
        (cached.attributes, cached.entry_count) = (directory.attributes, directory.entry_count);
        if let Some(directory) = self.directories.get_mut(&id) {
            directory.pages.clear();
            self.name_count -= std::mem::take(&mut directory.page_entry_count);
            self.name_count += directory.insert_name(name, file);
        }
        if self.name_count >= MAX_NAME_COUNT {
            (self.directories, self.name_count) = Default::default();
        }
    }
}

impl Context {
    /// Returns the request that suspends the leases, and the number of the directory's lease.
    fn suspend_leases(&self, change: &DirectoryChange) -> Option<(ChangeDirectory, Option<u64>)> {
        let (_, directory, name) = change.get_subject();
        let is_unlink = matches!(change, DirectoryChange::Unlink(_));
        let recent_file =
            is_unlink.then(|| self.cache.listings.lock().find_recent_file(directory, &name.0)).flatten();
        let mut state = self.lock_unexpired_cache()?;
        let (holder, recall_count) = (state.holder?, state.recall_count);
        let named_file = state.directories.get(&directory).and_then(|cached| *cached.names.get(name)?);
        let lease_number = state.suspend_lease(directory);
        let removed_file =
            named_file.or(recent_file).filter(|&file| is_unlink && state.suspend_lease(file).is_some());
        let keeps_directory = lease_number.is_some();
        (keeps_directory || removed_file.is_some()).then(|| {
            (
                ChangeDirectory {
                    holder,
                    recall_count,
                    keeps_directory,
                    removed_file,
                    change: change.clone(),
                },
                lease_number,
            )
        })
    }

    /// Returns the new file of a create.
    pub(crate) async fn change_directory(&self, change: DirectoryChange) -> Result<Option<Created>> {
        let id = change.get_subject().0;
        let Some((request, lease_number)) = self.suspend_leases(&change) else {
            return match change {
                DirectoryChange::Create(request) => self.send_change(id, request).await.map(Some),
                DirectoryChange::Unlink(request) => self.send_change(id, request).await.map(|()| None),
            };
        };
        let ChangedDirectory { created, directory } = self.send_change(id, request).await?;
        if let Some((lease_number, directory)) = lease_number.zip(directory) {
            let file = created.as_ref().map(|created| created.attributes.file);
            self.cache.lock_state().resume_lease(lease_number, directory, change.get_subject().2, file);
        }
        Ok(created)
    }

    pub(crate) async fn create_entry(&self, request: Create) -> Result<Created> {
        let created = self.change_directory(DirectoryChange::Create(request)).await?;
        created
            .ok_or_else(|| MetadataError::InvalidRequest("the reply to a create has no file".into()).into())
    }
}
