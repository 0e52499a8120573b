//! Changes names and attributes without recalling this client's own leases.
//!
//! The client suspends its leases on the files that a change affects before it sends the change. The reply updates
//! those files and resumes their leases. Without a reply a lease stays suspended until it is recalled.

use stripefs_layout::FileId;
use stripefs_protocol::metadata::*;

use super::CacheState;
use super::queries::{MAX_NAME_COUNT, QueryStart};
use crate::context::Context;
use crate::{Error, Result};

/// A [`ChangeLeasedFiles`] in flight.
struct Suspension {
    start: QueryStart,
    /// Each kept file, with the number of its lease.
    leases: Vec<(FileId, u64)>,
}

fn create_reply_error(field: &str) -> Error {
    MetadataError::InvalidRequest(format!("the reply to a change has no {field}")).into()
}

impl CacheState {
    /// Returns the lease's number, or `None` if there is none or another change has suspended it.
    fn suspend_lease(&mut self, file: FileId) -> Option<u64> {
        let cached = self.files.get_mut(&file).filter(|cached| !cached.is_suspended)?;
        cached.is_suspended = true;
        Some(cached.lease_number)
    }

    /// Returns false if the lease was recalled meanwhile.
    fn resume_lease(
        &mut self,
        suspension: &Suspension,
        leased: LeasedFile,
        change: &NamespaceChange,
    ) -> bool {
        let file = leased.attributes.file;
        let Some(cached) = self
            .files
            .get_mut(&file)
            .filter(|cached| suspension.leases.contains(&(file, cached.lease_number)))
        else {
            return false;
        };
        self.change_count += 1;
        (cached.is_suspended, cached.change_number) = (false, self.change_count);
        let get_permissions = |attributes: &Attributes| (attributes.mode, attributes.uid, attributes.gid);
        if get_permissions(&cached.attributes) != get_permissions(&leased.attributes) {
            cached.forget_open_permits();
            if let Some(directory) = self.directories.get_mut(&file) {
                (directory.users, directory.readers) = Default::default();
            }
        }
        if let Some(own_writes) = &mut cached.own_writes
            && matches!(change, NamespaceChange::SetAttributes(request) if request.changes.modification_time.is_some())
        {
            own_writes.record_times(&leased.attributes);
        }
        if let Some(own_writes) = &mut cached.own_writes {
            own_writes.discard_future_totals(leased.attributes.change_time);
        }
        (cached.attributes, cached.entry_count) = (leased.attributes, leased.entry_count);
        (cached.has_extended_attributes, cached.access_acl) =
            (leased.has_extended_attributes, leased.access_acl);
        true
    }

    /// `entry` is `None` if the leader could not read it.
    fn replace_name(&mut self, id: FileId, name: &Name, entry: Option<Option<FileId>>) {
        let Some((directory, file)) = self.directories.get_mut(&id).zip(entry) else {
            return self.remove_directory(id);
        };
        directory.pages.clear();
        self.name_count -= std::mem::take(&mut directory.page_entry_count);
        self.name_count += directory.insert_name(name, file);
        if self.name_count >= MAX_NAME_COUNT {
            (self.directories, self.name_count) = Default::default();
        }
    }

    fn apply_own_change(
        &mut self,
        suspension: &Suspension,
        change: &NamespaceChange,
        changed: &mut ChangedFiles,
    ) {
        let names = change.list_names();
        for leased in std::mem::take(&mut changed.kept_files) {
            let file = leased.attributes.file;
            if self.resume_lease(suspension, leased, change) {
                for (index, (_, name)) in names.iter().enumerate().filter(|(_, (parent, _))| *parent == file)
                {
                    self.replace_name(file, name, changed.entries.get(index).copied());
                }
            }
        }
        if let (Some(leased), NamespaceChange::Create(request)) = (&changed.new_file, change) {
            self.insert_new_file(suspension.start, leased, &request.user);
        }
    }
}

impl Context {
    /// Returns `None` if the change has no use for leases.
    fn suspend_leases(&self, change: &NamespaceChange) -> Option<(ChangeLeasedFiles, Suspension)> {
        let names = change.list_names();
        self.cache.listings.lock().record_change();
        let recent_files = Vec::from_iter(
            names
                .iter()
                .map(|(directory, name)| self.cache.listings.lock().find_recent_file(*directory, &name.0)),
        );
        let mut state = self.lock_unexpired_cache()?;
        let start = state.begin_query(self.runtime.get_boot_time())?;
        let find_file = |index: usize| {
            let (directory, name) = &names[index];
            let entry = state.directories.get(directory).and_then(|cached| cached.names.get(name));
            entry.copied().unwrap_or(recent_files[index])
        };
        let (kept_file, removed_files) = match change {
            NamespaceChange::Create(_) => (None, [None, None]),
            NamespaceChange::Unlink(_)
            | NamespaceChange::RemoveDirectory(..)
            | NamespaceChange::RemoveEntry(..) => (None, [find_file(0), None]),
            NamespaceChange::Rename(_) | NamespaceChange::ReplaceDirectory(..) => match find_file(0) {
                // A directory's `..` changes too.
                Some(file) if state.directories.contains_key(&file) => (None, [Some(file), find_file(1)]),
                file => (file, [None, find_file(1)]),
            },
            NamespaceChange::SetAttributes(request) => (Some(request.file), [None, None]),
        };
        let kept_files = names.iter().map(|(directory, _)| *directory).chain(kept_file);
        let leases = Vec::from_iter(kept_files.filter_map(|file| Some((file, state.suspend_lease(file)?))));
        let removed_files = Vec::from_iter(
            removed_files.into_iter().flatten().filter(|&file| state.suspend_lease(file).is_some()),
        );
        if leases.is_empty() && removed_files.is_empty() && !matches!(change, NamespaceChange::Create(_)) {
            return None;
        }
        let request = ChangeLeasedFiles {
            holder: start.holder,
            recall_count: start.recall_count,
            kept_files: leases.iter().map(|(file, _)| *file).collect(),
            removed_files,
            change: change.clone(),
        };
        Some((request, Suspension { start, leases }))
    }

    pub(crate) async fn change_leased_files(&self, change: NamespaceChange) -> Result<ChangedFiles> {
        let id = change.get_id();
        let Some((request, suspension)) = self.suspend_leases(&change) else {
            let mut changed = ChangedFiles::default();
            match change {
                NamespaceChange::Create(request) => {
                    changed.created = Some(self.send_change(id, request).await?)
                }
                NamespaceChange::Unlink(request) => self.send_change(id, request).await?,
                NamespaceChange::Rename(request) => self.send_change(id, request).await?,
                NamespaceChange::RemoveDirectory(request, directory) => {
                    self.send_change(id, RemoveDirectory(request, directory)).await?
                }
                NamespaceChange::RemoveEntry(request, directory, remover) => {
                    self.send_change(id, RemoveEntry(request, directory, remover)).await?
                }
                NamespaceChange::ReplaceDirectory(request, directory) => {
                    self.send_change(id, ReplaceDirectory(request, directory)).await?
                }
                NamespaceChange::SetAttributes(request) => {
                    changed.attributes = Some(self.send_change(id, request).await?)
                }
            }
            return Ok(changed);
        };
        let mut changed = self.send_change(id, request).await?;
        self.cache.lock_state().apply_own_change(&suspension, &change, &mut changed);
        Ok(changed)
    }

    pub(crate) async fn create_entry(&self, request: Create) -> Result<Created> {
        let changed = self.change_leased_files(NamespaceChange::Create(request)).await?;
        changed.created.ok_or_else(|| create_reply_error("created file"))
    }

    /// `request` keeps the size.
    pub(crate) async fn set_leased_attributes(&self, request: SetAttributes) -> Result<Attributes> {
        let changed = self.change_leased_files(NamespaceChange::SetAttributes(request)).await?;
        changed.attributes.ok_or_else(|| create_reply_error("attributes"))
    }
}
