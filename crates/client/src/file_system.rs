//! Calls by path, with the identity of this process.

use std::path::Path;

use crate::path::retry_stale_handle;
use crate::{
    Attributes, Client, DirectoryEntry, File, FileId, NewFile, OpenOptions, RenameMode, Result, Striping,
    StripingReport, User, get_current_user,
};

/// The namespace as one user sees it. Every path starts at the file system's root.
#[derive(Clone)]
pub struct FileSystem {
    client: Client,
    user: User,
}

impl Client {
    /// Returns the namespace with the effective user and groups that this process has now.
    pub fn get_file_system(&self) -> FileSystem {
        FileSystem { client: self.clone(), user: get_current_user() }
    }
}

impl FileSystem {
    /// Runs `call` with the file at `path`.
    async fn run_with_file<T, F>(&self, path: &Path, call: impl Fn(FileId) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        retry_stale_handle(|| async { call(self.client.resolve_path(&self.user, path).await?).await }).await
    }

    /// Opens or creates a regular file, following symbolic links.
    pub async fn open_file(&self, path: impl AsRef<Path>, options: &OpenOptions) -> Result<File> {
        self.client.open_path(&self.user, path, options).await
    }

    /// Returns exact attributes, following symbolic links like `stat(2)`.
    pub async fn get_attributes(&self, path: impl AsRef<Path>) -> Result<Attributes> {
        self.client.stat_path(&self.user, path).await
    }

    /// Creates a directory with the permission bits `mode`. No umask applies.
    pub async fn create_directory(&self, path: impl AsRef<Path>, mode: u16) -> Result<Attributes> {
        self.client.create_path(&self.user, path, mode, NewFile::Directory).await
    }

    /// Returns all entries of a directory, without their attributes.
    pub async fn list_directory(&self, path: impl AsRef<Path>) -> Result<Vec<DirectoryEntry>> {
        self.run_with_file(path.as_ref(), |file| self.client.list_directory(&self.user, file, false)).await
    }

    /// Renames an entry atomically.
    pub async fn rename_entry(
        &self,
        old_path: impl AsRef<Path>,
        new_path: impl AsRef<Path>,
        mode: RenameMode,
    ) -> Result<()> {
        self.client.rename_path(&self.user, old_path, new_path, mode).await
    }

    /// Removes a file, a symbolic link or an empty directory.
    pub async fn remove_entry(&self, path: impl AsRef<Path>) -> Result<()> {
        self.client.remove_path(&self.user, path).await
    }

    /// Returns a file's layout, or a directory's default for new files.
    pub async fn get_striping(&self, path: impl AsRef<Path>) -> Result<StripingReport> {
        self.run_with_file(path.as_ref(), |file| self.client.get_striping(file)).await
    }

    /// Sets a directory's default for new files, or the striping of a file that was never written. `None`
    /// restores the cluster's default.
    pub async fn set_striping(&self, path: impl AsRef<Path>, striping: Option<Striping>) -> Result<()> {
        self.run_with_file(path.as_ref(), |file| self.client.set_striping(&self.user, file, striping.clone()))
            .await
    }
}
