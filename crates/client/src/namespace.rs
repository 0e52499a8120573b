//! Calls that address a file by its ID, or by its parent's ID and its name.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_call_journal::ChangeKind;
use stripefs_layout::{FileId, Striping};
use stripefs_protocol::OpenPermit;
use stripefs_protocol::metadata::*;

use crate::{Client, Error, Result};

/// The number of files of one directory page whose objects are queried at once.
pub(crate) const MAX_CONCURRENT_STAT_COUNT: usize = 32;
const DIRECTORY_PAGE_ENTRY_COUNT: u32 = 1024;

impl Client {
    /// Returns the attributes of the entry `name`, which may be `.` or `..`. They are exact, unless the file's
    /// end is lost: its name must still resolve, so that it can be deleted.
    pub async fn look_up_name(&self, user: &User, parent: FileId, name: &[u8]) -> Result<Attributes> {
        self.trace_file_call("look_up_name", parent, async {
            loop {
                let stored = self.look_up_inexact(user, parent, name).await?;
                match self.complete_attributes(stored.clone()).await {
                    Err(error) if error.is_file_end_lost() => return Ok(stored),
                    // The entry was removed or replaced between the two steps.
                    Err(Error::File(FileError::StaleHandle)) => {}
                    result => return result,
                }
            }
        })
        .await
    }

    /// Returns the result of [`Self::look_up_name`] if it is cached, for a caller that has itself checked the search
    /// permission of a user with these user and group IDs. That spares it finding the supplementary groups.
    #[doc(hidden)]
    pub fn find_cached_name(
        &self,
        ids: (u32, u32),
        parent: FileId,
        name: &[u8],
    ) -> Option<Result<Attributes>> {
        self.context.find_cached_name(ids, parent, name)
    }

    /// Like [`Self::look_up_name`], without asking any storage server for the size and times.
    #[doc(hidden)]
    pub async fn look_up_inexact(&self, user: &User, parent: FileId, name: &[u8]) -> Result<Attributes> {
        self.context.look_up_name(user, parent, name).await
    }

    /// Returns whether both entries, each a parent and a name, have had one file at the same time during the call.
    /// A concurrent change of that file's names can make the result false.
    #[doc(hidden)]
    pub async fn are_hard_links(&self, user: &User, entries: [(FileId, &[u8]); 2]) -> Result<bool> {
        let request = CompareEntries {
            user: user.clone(),
            entries: entries.map(|(parent, name)| (parent, name.into())),
        };
        match self.context.query_metadata(request).await {
            // A leader of the previous release lacks the request.
            Err(Error::Metadata(MetadataError::InvalidRequest(_))) => {}
            result => return result,
        }
        loop {
            let first = self.look_up_inexact(user, entries[0].0, entries[0].1).await?;
            let second = self.look_up_inexact(user, entries[1].0, entries[1].1).await?;
            // Unlike a write, a rename updates the stored change time, unless that is slightly in the future.
            // So does `chmod`, so different times prove nothing.
            if first.file != second.file || first.change_time == second.change_time {
                return Ok(first.file == second.file);
            }
        }
    }

    /// See [`ListAncestors`].
    #[doc(hidden)]
    pub async fn list_ancestors(&self, user: &User, directory: FileId) -> Result<Vec<(FileId, Name)>> {
        self.context.query_metadata(ListAncestors { user: user.clone(), directory }).await
    }

    /// Returns exact attributes. It asks the file's objects if it has writers.
    pub async fn get_attributes(&self, file: FileId) -> Result<Attributes> {
        self.trace_file_call("get_attributes", file, async {
            self.complete_attributes(self.context.get_stored_attributes(file).await?).await
        })
        .await
    }

    /// Returns whether the metadata service does not even answer the session's renewals.
    #[doc(hidden)]
    pub fn is_in_outage(&self) -> bool {
        self.context.is_in_outage()
    }

    /// Returns whether a call has recently kept failing to reach an object of an open file.
    #[doc(hidden)]
    pub fn is_file_in_outage(&self, file: FileId) -> bool {
        let open_file = self.context.sessions.layout_locks.lock().get_file(file);
        open_file.is_some_and(|open_file| open_file.is_in_outage())
    }

    /// Like [`Self::get_privileges`], with the state of the set-group-ID bit.
    #[doc(hidden)]
    pub async fn describe_privileges(&self, user: &User, file: FileId) -> Result<PrivilegeDetails> {
        self.context.query_metadata(DescribePrivileges { user: user.clone(), file }).await
    }

    /// Waits for an outage of the metadata service, and then returns the exact size of an open file from its objects.
    #[doc(hidden)]
    pub async fn query_size_in_outage(&self, file: FileId) -> Option<u64> {
        if !self.context.is_in_outage() {
            self.context.wait_for_outage().await;
        }
        let open_file = self.context.sessions.layout_locks.lock().get_file(file)?;
        open_file.query_size().await.ok()
    }

    /// With `has_write_handle`, a new size needs no write permission.
    ///
    /// A new size fails with [`Error::LockLost`] while `user` has a handle open whose exclusive lock on `file` was lost.
    pub async fn set_attributes(
        &self,
        user: &User,
        file: FileId,
        changes: AttributeChanges,
        has_write_handle: bool,
    ) -> Result<Attributes> {
        self.trace_file_call("set_attributes", file, async {
            let open_file = self.context.sessions.layout_locks.lock().get_file(file);
            // In this order, a session that ends in between fails the check.
            let lock_session = open_file.and_then(|open_file| open_file.get_lock_session());
            if changes.size.is_some() {
                self.check_lost_locks(user, file)?;
            }
            self.complete_attributes(
                self.context.change_attributes(user, file, changes, has_write_handle, lock_session).await?,
            )
            .await
        })
        .await
    }

    /// A truncate by path has no handle that tells whether its caller relies on a lost lock, so any of that user may.
    pub(crate) fn check_lost_locks(&self, user: &User, file: FileId) -> Result<()> {
        let Some(file) = self.context.sessions.layout_locks.lock().get_file(file) else { return Ok(()) };
        let handles: Vec<_> = file.locking_handles.lock().values().copied().collect();
        handles
            .into_iter()
            .filter(|(uid, _)| *uid == user.uid)
            .try_for_each(|(_, epoch)| file.check_locks(epoch).map(drop))
    }

    /// `mask` has the bits of `access(2)`: 4 read, 2 write, 1 execute.
    pub async fn check_access(&self, user: &User, file: FileId, mask: u8) -> Result<()> {
        self.trace_file_call("check_access", file, async {
            self.context.query_metadata(CheckAccess { user: user.clone(), file, mask }).await
        })
        .await
    }

    /// Creates a file of any kind without opening it. Fails if `name` exists.
    pub async fn create_entry(
        &self,
        user: &User,
        parent: FileId,
        name: &[u8],
        mode: impl Into<CreationMode>,
        new_file: NewFile,
    ) -> Result<Attributes> {
        self.trace_file_call("create_entry", parent, async {
            let (id, _in_flight) = self.context.allocate_change_id(ChangeKind::Create, parent);
            let request = Create {
                id,
                user: user.clone(),
                parent,
                name: name.into(),
                mode: mode.into(),
                new_file,
                open: None,
            };
            // A new file is empty, so its attributes are exact.
            Ok(Attributes { is_exact: true, ..self.context.create_entry(request).await?.attributes })
        })
        .await
    }

    /// Adds the hard link `name` to `file`.
    pub async fn create_link(
        &self,
        user: &User,
        file: FileId,
        parent: FileId,
        name: &[u8],
    ) -> Result<Attributes> {
        self.trace_file_call("create_link", parent, async {
            let build_call = |id| Link { id, user: user.clone(), file, parent, name: name.into() };
            self.complete_attributes(self.context.change_file(ChangeKind::Link, file, build_call).await?)
                .await
        })
        .await
    }

    /// Removes an entry that is not a directory. Open handles on any client keep working.
    pub async fn unlink_file(&self, user: &User, parent: FileId, name: &[u8]) -> Result<()> {
        self.remove_entry(user, parent, name, false, None, Some(self.get_remover())).await
    }

    /// Removes an empty directory.
    pub async fn remove_directory(&self, user: &User, parent: FileId, name: &[u8]) -> Result<()> {
        self.remove_entry(user, parent, name, true, None, Some(self.get_remover())).await
    }

    fn get_remover(&self) -> Remover {
        Remover {
            process: stripefs_protocol::compute_checksum(&self.context.id.0.to_le_bytes()).into(),
            is_directory_open: false,
        }
    }

    /// Removes an entry on behalf of the process `remover`. Fails with `StaleHandle` if `expected_directory` would still
    /// exist afterwards.
    #[doc(hidden)]
    pub async fn remove_entry(
        &self,
        user: &User,
        parent: FileId,
        name: &[u8],
        is_directory: bool,
        expected_directory: Option<FileId>,
        remover: Option<Remover>,
    ) -> Result<()> {
        self.trace_file_call("remove_entry", parent, async {
            let (id, _in_flight) = self.context.allocate_change_id(ChangeKind::Unlink, parent);
            let request = Unlink { id, user: user.clone(), parent, name: name.into(), is_directory };
            let remover = remover.filter(|_| self.context.get_cluster_version().is_current());
            let change = match (remover, expected_directory) {
                (Some(remover), _) => NamespaceChange::RemoveEntry(request, expected_directory, remover),
                (None, Some(directory)) => NamespaceChange::RemoveDirectory(request, directory),
                (None, None) => NamespaceChange::Unlink(request),
            };
            self.context.change_leased_files(change).await.map(drop)
        })
        .await
    }

    /// Renames an entry atomically.
    pub async fn rename_entry(
        &self,
        user: &User,
        old_parent: FileId,
        old_name: &[u8],
        new_parent: FileId,
        new_name: &[u8],
        mode: RenameMode,
    ) -> Result<()> {
        self.trace_file_call("rename_entry", old_parent, async {
            self.rename_over_expected_directory(
                user,
                (old_parent, old_name),
                (new_parent, new_name),
                mode,
                None,
            )
            .await
        })
        .await
    }

    /// Like [`Self::rename_entry`], but fails with `StaleHandle` if `directory` would still exist afterwards.
    #[doc(hidden)]
    pub async fn rename_over_expected_directory(
        &self,
        user: &User,
        (old_parent, old_name): (FileId, &[u8]),
        (new_parent, new_name): (FileId, &[u8]),
        mode: RenameMode,
        directory: Option<FileId>,
    ) -> Result<()> {
        let (user, old_name, new_name) = (user.clone(), old_name.into(), new_name.into());
        let (id, _in_flight) = self.context.allocate_change_id(ChangeKind::Rename, old_parent);
        let request = Rename { id, user, old_parent, old_name, new_parent, new_name, mode };
        let change = match directory {
            Some(directory) => NamespaceChange::ReplaceDirectory(request, directory),
            None => NamespaceChange::Rename(request),
        };
        self.context.change_leased_files(change).await.map(drop)
    }

    /// Returns the target of a symbolic link.
    pub async fn read_link(&self, file: FileId) -> Result<Bytes> {
        self.trace_file_call("read_link", file, async {
            self.context.query_metadata(ReadLink { file }).await
        })
        .await
    }

    /// Returns the entries whose cookie is above `after`, which is 0 for the first page. `.` and `..` are
    /// not listed. An entry has no attributes without search permission, or if it was just deleted.
    pub async fn read_directory(
        &self,
        user: &User,
        directory: FileId,
        after: u64,
        max_entry_count: u32,
        includes_attributes: bool,
    ) -> Result<DirectoryPage> {
        self.trace_file_call("read_directory", directory, async {
            let call = ReadDirectory {
                user: user.clone(),
                directory,
                after,
                max_entry_count,
                includes_attributes,
                permit: None,
            };
            let page = self.context.read_directory_page(call).await?;
            if !includes_attributes {
                return Ok(page);
            }
            let entries = stream::iter(page.entries).map(|entry| self.complete_entry(entry));
            Ok(DirectoryPage {
                entries: entries.buffered(MAX_CONCURRENT_STAT_COUNT).try_collect().await?,
                ..page
            })
        })
        .await
    }

    /// Checks that the user of `first_page` may read it, and returns the permit for [`Self::read_open_directory`].
    #[doc(hidden)]
    pub async fn open_directory(&self, first_page: ReadDirectory) -> Result<Option<OpenPermit>> {
        // The first read finds this page in the cache, unless the directory is changing and gets no lease.
        let page = match self.context.find_cached_attributes(first_page.directory) {
            Some(_) => self.context.read_directory_page(first_page).await?,
            None => self.context.query_metadata(ReadDirectory { max_entry_count: 1, ..first_page }).await?,
        };
        Ok(page.permit)
    }

    /// Reads a page with a permit. It is not cached, because its user may have lost the read permission.
    #[doc(hidden)]
    pub async fn read_open_directory(&self, request: ReadDirectory) -> Result<DirectoryPage> {
        self.context.query_metadata(request).await
    }

    async fn complete_entry(&self, mut entry: DirectoryEntry) -> Result<DirectoryEntry> {
        if let Some(attributes) = entry.attributes.take() {
            match self.complete_attributes(attributes).await {
                Ok(attributes) => entry.attributes = Some(attributes),
                Err(Error::File(FileError::StaleHandle)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(entry)
    }

    /// Returns the entries of all pages of [`Self::read_directory`].
    pub async fn list_directory(
        &self,
        user: &User,
        directory: FileId,
        includes_attributes: bool,
    ) -> Result<Vec<DirectoryEntry>> {
        let mut entries = Vec::<DirectoryEntry>::new();
        loop {
            let after = entries.last().map_or(0, |entry| entry.cookie);
            let page = self
                .read_directory(user, directory, after, DIRECTORY_PAGE_ENTRY_COUNT, includes_attributes)
                .await?;
            entries.extend(page.entries);
            if page.is_last {
                return Ok(entries);
            }
        }
    }

    /// Returns the value of an extended attribute.
    pub async fn get_extended_attribute(&self, user: &User, file: FileId, name: &[u8]) -> Result<Bytes> {
        self.trace_file_call("get_extended_attribute", file, async {
            // The kernel reads this in each permission check.
            if name == ACCESS_ACL_ATTRIBUTE
                && let Some(acl) = self.context.get_leased_acl(file).await?
            {
                return Ok(acl.ok_or(FileError::NoAttribute)?);
            }
            // Anyone may read these. The kernel reads the first before a write.
            if matches!(name, b"security.capability" | DEFAULT_ACL_ATTRIBUTE)
                && self.context.has_no_extended_attributes(file)
            {
                return Err(FileError::NoAttribute.into());
            }
            self.context
                .query_metadata(GetExtendedAttribute { user: user.clone(), file, name: name.into() })
                .await
        })
        .await
    }

    /// Returns the names of the extended attributes that `user` may see.
    pub async fn list_extended_attributes(&self, user: &User, file: FileId) -> Result<Vec<Name>> {
        self.trace_file_call("list_extended_attributes", file, async {
            if self.context.has_no_extended_attributes(file) {
                return Ok(Vec::new());
            }
            self.context.query_metadata(ListExtendedAttributes { user: user.clone(), file }).await
        })
        .await
    }

    /// Sets or removes an extended attribute.
    pub async fn set_extended_attribute(
        &self,
        user: &User,
        file: FileId,
        name: &[u8],
        change: ExtendedAttributeChange,
    ) -> Result<()> {
        self.trace_file_call("set_extended_attribute", file, async {
            let build_call =
                |id| SetExtendedAttribute { id, user: user.clone(), file, name: name.into(), change };
            self.context.change_file(ChangeKind::SetExtendedAttribute, file, build_call).await
        })
        .await
    }

    /// Returns the size and the free space of all pools.
    pub async fn get_capacity(&self) -> Result<Capacity> {
        self.trace_file_call("get_capacity", FileId::ROOT, async {
            self.context.query_metadata(GetCapacity).await
        })
        .await
    }

    /// Returns the figures of `statfs(2)`: those of the pool to which `file`, or a directory's default striping, is
    /// limited. Without one, they are those of all pools.
    pub async fn get_file_capacity(&self, file: FileId) -> Result<Capacity> {
        self.trace_file_call("get_capacity", file, self.context.query_metadata(GetFileCapacity { file }))
            .await
    }

    /// Returns the quotas of the trees that contain `file` or start there, of `user`, and of that user's groups.
    pub async fn get_quotas(&self, user: &User, file: FileId) -> Result<QuotaReport> {
        self.trace_file_call("get_quotas", file, async {
            self.context.query_metadata(GetQuotas { user: user.clone(), file }).await
        })
        .await
    }

    /// Returns a file's layout, or a directory's default for new files.
    pub async fn get_striping(&self, file: FileId) -> Result<StripingReport> {
        self.trace_file_call("get_striping", file, async {
            self.context.query_metadata(GetStriping { file }).await
        })
        .await
    }

    /// Sets a directory's default for new files, or the striping of a file that was never written. `None`
    /// restores the cluster's default.
    pub async fn set_striping(&self, user: &User, file: FileId, striping: Option<Striping>) -> Result<()> {
        self.trace_file_call("set_striping", file, async {
            let build_call = |id| SetStriping { id, user: user.clone(), file, striping };
            self.context.change_file(ChangeKind::SetStriping, file, build_call).await
        })
        .await
    }
}
