//! Calls that address a file by its path. Every path starts at the file system's root, and so does an
//! absolute target of a symbolic link.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use stripefs_layout::FileId;
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{Attributes, FileError, FileKind, NewFile, RenameMode, User};

use crate::{Client, Error, File, OpenOptions, Result};

/// The limit of Linux.
const MAX_SYMBOLIC_LINK_COUNT: usize = 40;

/// The last component of a path.
struct ResolvedPath {
    parent: FileId,
    name: Vec<u8>,
    /// `None` if the entry does not exist. The size and times may be inexact.
    attributes: Option<Attributes>,
    /// The path ends with a slash.
    requires_directory: bool,
}

impl ResolvedPath {
    fn get_attributes(self) -> Result<Attributes> {
        Ok(self.attributes.ok_or(FileError::NotFound)?)
    }
}

/// Returns the components of `path` in reverse order. The root is `.`.
fn split_path(path: &[u8]) -> Vec<Vec<u8>> {
    let names: Vec<_> =
        path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(<[u8]>::to_vec).collect();
    if names.is_empty() { vec![b".".to_vec()] } else { names }
}

/// Repeats `call` while it fails because a file was removed or replaced after the lookup of its name.
pub(crate) async fn retry_stale_handle<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    loop {
        match call().await {
            Err(Error::File(FileError::StaleHandle)) => {}
            result => return result,
        }
    }
}

impl Client {
    async fn walk_path(&self, user: &User, path: &Path, follows_last_link: bool) -> Result<ResolvedPath> {
        retry_stale_handle(|| self.try_walk_path(user, path, follows_last_link)).await
    }

    async fn try_walk_path(&self, user: &User, path: &Path, follows_last_link: bool) -> Result<ResolvedPath> {
        let path = path.as_os_str().as_bytes();
        let mut requires_directory = path.ends_with(b"/");
        let mut names = split_path(path);
        let mut parent = FileId::ROOT;
        let mut link_count = 0;
        while let Some(name) = names.pop().filter(|_| !path.is_empty()) {
            let is_last = names.is_empty();
            let attributes = match self.look_up_inexact(user, parent, &name).await {
                Err(Error::File(FileError::NotFound)) if is_last => {
                    return Ok(ResolvedPath { parent, name, attributes: None, requires_directory });
                }
                result => result?,
            };
            if attributes.kind == FileKind::SymbolicLink && (!is_last || follows_last_link) {
                link_count += 1;
                if link_count > MAX_SYMBOLIC_LINK_COUNT {
                    return Err(FileError::SymbolicLinkLoop.into());
                }
                let target = self.read_link(attributes.file).await?;
                if target.starts_with(b"/") {
                    parent = FileId::ROOT;
                }
                requires_directory |= is_last && target.ends_with(b"/");
                names.extend(split_path(&target));
            } else if attributes.kind != FileKind::Directory && (!is_last || requires_directory) {
                return Err(FileError::NotDirectory.into());
            } else if is_last {
                return Ok(ResolvedPath { parent, name, attributes: Some(attributes), requires_directory });
            } else {
                parent = attributes.file;
            }
        }
        Err(FileError::NotFound.into())
    }

    /// Returns the ID of the file at `path`, following symbolic links. It asks no storage server.
    pub async fn resolve_path(&self, user: &User, path: impl AsRef<Path>) -> Result<FileId> {
        self.trace_call("resolve_path", async {
            Ok(self.walk_path(user, path.as_ref(), true).await?.get_attributes()?.file)
        })
        .await
    }

    /// Returns the attributes of the file at `path`, following symbolic links like `stat(2)`.
    pub async fn stat_path(&self, user: &User, path: impl AsRef<Path>) -> Result<Attributes> {
        let path = path.as_ref();
        self.trace_call(
            "stat_path",
            retry_stale_handle(|| async {
                self.complete_attributes(self.walk_path(user, path, true).await?.get_attributes()?).await
            }),
        )
        .await
    }

    /// Opens the regular file at `path`, following symbolic links.
    pub async fn open_path(
        &self,
        user: &User,
        path: impl AsRef<Path>,
        options: &OpenOptions,
    ) -> Result<File> {
        self.trace_call("open_path", async {
            let is_exclusive = options.is_exclusive && options.create_mode.is_some();
            loop {
                let resolved = self.walk_path(user, path.as_ref(), !is_exclusive).await?;
                let result = match (resolved.attributes, options.create_mode) {
                    (Some(_), _) if is_exclusive => Err(FileError::AlreadyExists.into()),
                    (Some(attributes), _) => self.open_existing(user, attributes.file, options).await,
                    (None, None) => Err(FileError::NotFound.into()),
                    (None, Some(_)) if resolved.requires_directory => Err(FileError::IsDirectory.into()),
                    (None, Some(mode)) => {
                        let striping = options.striping.clone();
                        let created = self.create_file(
                            user,
                            resolved.parent,
                            &resolved.name,
                            mode,
                            striping,
                            options.access,
                        );
                        created.await.map(|(file, _)| file)
                    }
                };
                match result {
                    // Another client created or removed the entry after the lookup.
                    Err(Error::File(FileError::AlreadyExists)) if !is_exclusive => {}
                    Err(Error::File(FileError::StaleHandle)) => {}
                    result => return result,
                }
            }
        })
        .await
    }

    async fn open_existing(&self, user: &User, file: FileId, options: &OpenOptions) -> Result<File> {
        let mask = if options.access == AccessMode::Read { libc::R_OK } else { libc::R_OK | libc::W_OK };
        let file = self.open_file(user, file, mask as u8).await?;
        if options.truncates {
            self.check_lost_locks(user, file.get_id())?;
            file.set_size(0).await?;
        }
        Ok(file)
    }

    /// Creates a file of any kind without opening it. Fails if `path` exists.
    pub async fn create_path(
        &self,
        user: &User,
        path: impl AsRef<Path>,
        mode: u16,
        new_file: NewFile,
    ) -> Result<Attributes> {
        let path = path.as_ref();
        self.trace_call(
            "create_path",
            retry_stale_handle(|| async {
                let resolved = self.walk_path(user, path, false).await?;
                if resolved.attributes.is_some() {
                    return Err(FileError::AlreadyExists.into());
                }
                if resolved.requires_directory && new_file != NewFile::Directory {
                    return Err(FileError::NotFound.into());
                }
                self.create_entry(user, resolved.parent, &resolved.name, mode, new_file.clone()).await
            }),
        )
        .await
    }

    /// Removes a file, a symbolic link or an empty directory.
    pub async fn remove_path(&self, user: &User, path: impl AsRef<Path>) -> Result<()> {
        let path = path.as_ref();
        self.trace_call(
            "remove_path",
            retry_stale_handle(|| async {
                let ResolvedPath { parent, name, attributes, .. } = self.walk_path(user, path, false).await?;
                let result = match attributes.ok_or(FileError::NotFound)?.kind {
                    FileKind::Directory => self.remove_directory(user, parent, &name).await,
                    _ => self.unlink_file(user, parent, &name).await,
                };
                match result {
                    // A file of another kind has replaced the entry after the lookup.
                    Err(Error::File(FileError::IsDirectory | FileError::NotDirectory)) => {
                        Err(FileError::StaleHandle.into())
                    }
                    result => result,
                }
            }),
        )
        .await
    }

    /// Renames an entry atomically. Neither last component is followed.
    pub async fn rename_path(
        &self,
        user: &User,
        old_path: impl AsRef<Path>,
        new_path: impl AsRef<Path>,
        mode: RenameMode,
    ) -> Result<()> {
        let (old_path, new_path) = (old_path.as_ref(), new_path.as_ref());
        self.trace_call(
            "rename_path",
            retry_stale_handle(|| async {
                let old = self.walk_path(user, old_path, false).await?;
                let new = self.walk_path(user, new_path, false).await?;
                let moves_file =
                    old.attributes.is_some_and(|attributes| attributes.kind != FileKind::Directory);
                if moves_file && new.requires_directory && mode != RenameMode::Exchange {
                    return Err(FileError::NotDirectory.into());
                }
                self.rename_entry(user, old.parent, &old.name, new.parent, &new.name, mode).await
            }),
        )
        .await
    }
}
