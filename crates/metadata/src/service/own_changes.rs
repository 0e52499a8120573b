//! Makes a change without waiting for its sender's own leases, and leases a new file to its creator.

use stripefs_layout::FileId;
use stripefs_protocol::metadata::*;

use super::Leader;
use crate::failure::Result;
use crate::namespace;
use crate::state::Change;

impl Leader {
    pub async fn change_leased_files(&self, request: ChangeLeasedFiles) -> Result<ChangedFiles> {
        let ChangeLeasedFiles { holder, recall_count, kept_files, removed_files, change } = request;
        {
            let mut table = self.leases.table.lock();
            for &file in kept_files.iter().chain(&removed_files) {
                table.suspend_lease(holder, recall_count, file, change.get_id());
            }
            removed_files.iter().for_each(|&file| table.defer_recall(holder, file));
        }
        let mut result = self.apply_own_change(holder, change).await;
        for file in kept_files {
            match result.as_mut().ok().zip(self.read_kept_file(file)) {
                Some((changed, leased)) => changed.kept_files.push(leased),
                None => self.leases.table.lock().recall_holder_lease(holder, file),
            }
        }
        result
    }

    async fn apply_own_change(&self, holder: LeaseHolder, change: NamespaceChange) -> Result<ChangedFiles> {
        let (names, mut changed) = (change.list_names(), ChangedFiles::default());
        match change {
            NamespaceChange::Create(request) => {
                let lease_file = |file| changed.new_file = self.lease_new_file(holder, file);
                changed.created = Some(self.create_file(request, lease_file).await?);
            }
            NamespaceChange::Unlink(request) => self.remove_name(Change::Unlink(request)).await?,
            NamespaceChange::Rename(request) => self.rename_entry(request).await?,
            NamespaceChange::RemoveDirectory(request, directory) => {
                self.remove_name(Change::RemoveDirectory(request, directory)).await?
            }
            NamespaceChange::RemoveEntry(request, directory, remover) => {
                self.remove_name(Change::RemoveEntry(request, directory, remover)).await?
            }
            NamespaceChange::ReplaceDirectory(request, directory) => {
                self.replace_directory(request, directory).await?
            }
            NamespaceChange::SetAttributes(request) => {
                changed.attributes = Some(self.set_attributes(request).await?)
            }
        }
        // A repeated request gets its first result, and another client may have changed the entries since.
        let view = self.store.get_view();
        let find_file = |(directory, name)| {
            Some(namespace::find_entry(&*view, directory, &name).ok()?.map(|entry| entry.file))
        };
        changed.entries = names.into_iter().map_while(find_file).collect();
        Ok(changed)
    }

    /// Returns `None` if the lease must end.
    fn read_kept_file(&self, file: FileId) -> Option<LeasedFile> {
        let candidate = namespace::read_candidate(&*self.store.get_view(), Name::default(), file).ok()?;
        candidate.can_keep_lease().then_some(candidate.file)
    }

    /// A sealed file has no writer, so the creator is its only one until the lease is recalled.
    fn lease_new_file(&self, holder: LeaseHolder, file: FileId) -> Option<LeasedFile> {
        let start_time = self.runtime.get_boot_time();
        let candidate = namespace::read_candidate(&*self.store.get_view(), Name::default(), file).ok()?;
        let (mut table, now) = (self.leases.table.lock(), self.runtime.get_boot_time());
        (candidate.can_be_leased() && table.grant_lease(holder, file, start_time, now))
            .then_some(candidate.file)
    }
}
