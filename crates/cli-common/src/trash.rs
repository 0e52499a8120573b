//! The calls of `trash` and `undelete`, for both kinds of [`Location`].

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::Result;
use stripefs_client::{FileKind, Name, TrashQuery, get_current_user};
use stripefs_fuse::control;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::RemovalPage;

use crate::location::{FailureCounter, FileAccess, Location, run_on_path};

impl FileAccess {
    pub async fn list_removals(&self, directory: &Location, query: TrashQuery) -> Result<RemovalPage> {
        match directory {
            Location::Mounted(path) => {
                run_on_path(path, move |path| control::list_removals(path, query)).await
            }
            Location::InCluster(path) => {
                let directory = self.resolve_path(path).await?;
                Ok(self.get_client().await?.list_removals(&get_current_user(), directory, query).await?)
            }
        }
    }

    pub async fn undelete_files(&self, directory: &Location, entries: Vec<(FileId, Name)>) -> Result<()> {
        match directory {
            Location::Mounted(path) => {
                run_on_path(path, move |path| control::undelete_files(path, &entries)).await
            }
            Location::InCluster(path) => {
                let directory = self.resolve_path(path).await?;
                Ok(self.get_client().await?.undelete_files(&get_current_user(), directory, entries).await?)
            }
        }
    }

    pub async fn discard_trash(
        &self,
        directory: &Location,
        files: Vec<FileId>,
        listing_time: Duration,
    ) -> Result<()> {
        match directory {
            Location::Mounted(path) => {
                run_on_path(path, move |path| control::discard_listed_trash(path, &files, listing_time)).await
            }
            Location::InCluster(_) => Ok(self
                .get_client()
                .await?
                .discard_listed_trash(&get_current_user(), files, listing_time)
                .await?),
        }
    }

    /// Returns false if nothing has the name.
    pub async fn is_directory(&self, location: &Location) -> Result<bool> {
        let result = match location {
            Location::Mounted(path) => {
                run_on_path(path, |path| fs::metadata(path).map(|metadata| metadata.is_dir())).await
            }
            Location::InCluster(path) => {
                let query = async {
                    let attributes =
                        self.get_client().await?.get_attributes(self.resolve_path(path).await?).await?;
                    Ok(attributes.kind == FileKind::Directory)
                };
                query.await
            }
        };
        result.or_else(|error| if FailureCounter::is_missing_file(&error) { Ok(false) } else { Err(error) })
    }

    /// Returns the ID of the file at `location`, or `None` if nothing has the name.
    pub async fn find_file_id(&self, location: &Location) -> Result<Option<FileId>> {
        let result = match location {
            Location::Mounted(path) => {
                run_on_path(path, |path| fs::symlink_metadata(path).map(|metadata| FileId(metadata.ino())))
                    .await
            }
            Location::InCluster(path) => self.resolve_path(path).await,
        };
        result
            .map(Some)
            .or_else(|error| if FailureCounter::is_missing_file(&error) { Ok(None) } else { Err(error) })
    }

    /// A slash at the end follows a link, as it does in a system call.
    pub async fn is_symbolic_link(&self, location: &Location) -> Result<bool> {
        let path = match location {
            Location::InCluster(path) => path,
            Location::Mounted(path) => {
                return run_on_path(path, |path| {
                    fs::symlink_metadata(path).map(|metadata| metadata.is_symlink())
                })
                .await;
            }
        };
        let name = path
            .file_name()
            .map(OsStrExt::as_bytes)
            .filter(|name| path.as_os_str().as_bytes().ends_with(name));
        let Some((parent, name)) = path.parent().zip(name) else { return Ok(false) };
        let parent = self.resolve_path(parent).await?;
        Ok(self.get_client().await?.look_up_inexact(&get_current_user(), parent, name).await?.kind
            == FileKind::SymbolicLink)
    }

    /// Follows no symbolic link.
    pub async fn list_subdirectories(&self, directory: &Location) -> Result<Vec<Name>> {
        let path = match directory {
            Location::InCluster(path) => path,
            Location::Mounted(path) => {
                return run_on_path(path, |path| {
                    let mut children = Vec::new();
                    for entry in fs::read_dir(path)? {
                        let entry = entry?;
                        children.extend(
                            entry.file_type()?.is_dir().then(|| Name::from(entry.file_name().as_bytes())),
                        );
                    }
                    Ok::<_, std::io::Error>(children)
                })
                .await;
            }
        };
        let directory = self.resolve_path(path).await?;
        let entries = self.get_client().await?.list_directory(&get_current_user(), directory, false).await?;
        let entries = entries.iter().filter(|entry| entry.kind == FileKind::Directory);
        Ok(entries.map(|entry| entry.name.clone()).collect())
    }
}
