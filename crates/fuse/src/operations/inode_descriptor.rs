//! Opens an inode that the kernel has, so that the mount can make calls on it.
//!
//! Opening it by its ID needs `CAP_DAC_READ_SEARCH`. Any other mount gives a file an alias in the secret directory. A
//! directory can have only one name, so it is opened by its path.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags};
use stripefs_client::{Attributes, FileId, FileKind, User};

use super::FileSystem;
use super::moved_directories::open_by_id;
use crate::isolated_thread::run_isolated;
use crate::request::Caller;

/// The ancestors of a directory, the parent first, each with the name of its child.
type Ancestors = Vec<(FileId, PathBuf)>;

fn get_inode_number(descriptor: &OwnedFd) -> Option<FileId> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    Some(FileId(rustix::fs::statx(descriptor, "", flags, StatxFlags::INO).ok()?.stx_ino))
}

/// Opens `directory`, if `start` is that directory or one of its `ancestors`.
fn open_descendant(start: OwnedFd, directory: FileId, ancestors: &Ancestors) -> Option<OwnedFd> {
    let start_id = get_inode_number(&start)?;
    if start_id == directory {
        return Some(start);
    }
    let index = ancestors.iter().position(|(ancestor, _)| *ancestor == start_id)?;
    let path = PathBuf::from_iter(ancestors[..=index].iter().rev().map(|(_, name)| name));
    let flags = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let descriptor = rustix::fs::openat2(start, path, OFlags::PATH, Mode::empty(), flags).ok()?;
    (get_inode_number(&descriptor)? == directory).then_some(descriptor)
}

fn to_path(name: &[u8]) -> PathBuf {
    Path::new(OsStr::from_bytes(name)).into()
}

impl FileSystem {
    /// Runs `call` with an `O_PATH` descriptor of the inode, on a thread that can wait for this mount's replies.
    pub(super) async fn run_with_inode<T: Send + 'static>(
        &self,
        caller: &Caller,
        &Attributes { file, kind, .. }: &Attributes,
        call: impl FnOnce(OwnedFd) -> io::Result<T> + Copy + Send + 'static,
    ) -> io::Result<T> {
        let (secret_directory, thread) =
            (self.context.connection.secret_directory.clone(), caller.get_thread());
        let _reference = secret_directory.add_reference(thread);
        if rustix::process::geteuid().is_root() {
            match secret_directory.run_call(move |mount| call(open_by_id(mount, file)?)).await {
                // The root of a user namespace lacks the capability.
                Err(error) if error.raw_os_error() == Some(libc::EPERM) => {}
                result => return result,
            }
        }
        if kind != FileKind::Directory {
            let (alias, flags) =
                (format!("{}-{}", secret_directory.get_name(), file.0), OFlags::PATH | OFlags::NOFOLLOW);
            return secret_directory
                .run_call(move |mount| call(rustix::fs::openat(mount, alias, flags, Mode::empty())?))
                .await;
        }
        // The caller may have the directory itself open.
        let ancestors = self.list_ancestors(&caller.get_user(), file).await.unwrap_or_default();
        run_isolated([], move || {
            let mut starts = secret_directory.list_directories([thread].into_iter());
            call(
                starts
                    .find_map(|start| open_descendant(start, file, &ancestors))
                    .ok_or(io::ErrorKind::NotFound)?,
            )
        })
        .await
    }

    /// Returns the file of a name in the secret directory, if that is an alias.
    pub(super) fn parse_alias(&self, name: &[u8]) -> Option<FileId> {
        let suffix =
            str::from_utf8(name).ok()?.strip_prefix(self.context.connection.secret_directory.get_name())?;
        suffix.strip_prefix('-')?.parse().ok().map(FileId)
    }

    async fn list_ancestors(&self, user: &User, directory: FileId) -> Option<Ancestors> {
        let mut ancestors = Ancestors::new();
        let entries = match self.client.list_ancestors(user, directory).await {
            Ok(entries) => entries,
            // The request needs search permission, which the new mode may deny.
            Err(_) => {
                let (parent, name) = self.find_kernel_entry(directory)?;
                // The kernel would take the directory for deleted if its name no longer resolved to it.
                self.client
                    .look_up_inexact(user, parent, &name)
                    .await
                    .ok()
                    .filter(|entry| entry.file == directory)?;
                ancestors.push((parent, to_path(&name)));
                self.client.list_ancestors(user, parent).await.ok()?
            }
        };
        ancestors.extend(entries.into_iter().map(|(parent, name)| (parent, to_path(&name.0))));
        Some(ancestors)
    }
}
