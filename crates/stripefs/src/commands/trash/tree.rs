//! Lists the trash of a tree of directories, which exist or were removed themselves.

use std::cmp::Reverse;
use std::ffi::OsStr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, stream};
use rustix::fs::{Mode, OFlags};
use stripefs_cli_common::location::{CONCURRENT_PATH_COUNT, FailureCounter, FileAccess, Location};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{FileKind, LostFile, Name, Removal, TrashEntry, TrashQuery};

/// Leaves room for a name below `PATH_MAX`.
const MAX_PATH_LENGTH: usize = 2048;

pub fn join_name(directory: &Location, name: &Name) -> Location {
    directory.get_argument().join(OsStr::from_bytes(&name.0)).into_os_string().into()
}

/// Returns the directory of `location`, and its name there.
pub fn split_name(location: &Location) -> Option<(Location, Name)> {
    let (Location::Mounted(path) | Location::InCluster(path)) = location;
    let parent = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new(".")).to_owned();
    let name = Name::from(path.file_name()?.as_bytes());
    Some(match location {
        Location::Mounted(_) => (Location::Mounted(parent), name),
        Location::InCluster(_) => (Location::InCluster(parent), name),
    })
}

/// Addresses an existing directory at any depth.
#[derive(Clone)]
pub struct DirectoryHandle {
    pub location: Location,
    /// An ancestor through whose descriptor `location` leads.
    ancestor: Option<Arc<OwnedFd>>,
}

impl DirectoryHandle {
    pub fn new(location: Location) -> Self {
        Self { location, ancestor: None }
    }

    pub fn open_child(&self, name: &Name) -> Result<Self> {
        match join_name(&self.location, name) {
            Location::Mounted(path) if path.as_os_str().len() > MAX_PATH_LENGTH => {
                let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                let descriptor =
                    rustix::fs::open(path, flags, Mode::empty()).map_err(std::io::Error::from)?;
                let path = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
                Ok(Self { location: Location::Mounted(path), ancestor: Some(Arc::new(descriptor)) })
            }
            location => Ok(Self { location, ancestor: self.ancestor.clone() }),
        }
    }
}

pub struct Directory {
    pub handle: DirectoryHandle,
    /// What messages call it.
    pub path: Location,
    /// The removal from which it was last undeleted.
    pub recovered_removal: Option<Removal>,
}

impl Directory {
    pub fn new(path: &Location) -> Self {
        Self { handle: DirectoryHandle::new(path.clone()), path: path.clone(), recovered_removal: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Parent {
    /// An index into [`TrashTree::directories`].
    Existing(usize),
    /// An index into [`TrashTree::files`], which is lower than the file's own.
    Removed(usize),
}

pub enum Content {
    Kept(TrashEntry),
    Lost(LostFile),
}

pub struct RemovedFile {
    pub parent: Parent,
    pub removal: Removal,
    pub content: Content,
    /// The highest file ID at the removal, if the cluster has recorded it.
    pub max_file_id: Option<FileId>,
    pub data_change_time: Option<Timestamp>,
    /// Comes from the leader's service time, which no step of a wall clock changes.
    pub age: Duration,
    pub listing_time: Instant,
}

impl RemovedFile {
    pub fn get_name(&self) -> &Name {
        let (Content::Kept(TrashEntry { name, .. }) | Content::Lost(LostFile { name, .. })) = &self.content;
        name
    }

    pub fn get_entry(&self) -> Option<&TrashEntry> {
        if let Content::Kept(entry) = &self.content { Some(entry) } else { None }
    }

    pub fn is_directory(&self) -> bool {
        self.get_entry().is_some_and(|entry| entry.kind == FileKind::Directory)
    }
}

/// Returns all files for `query`, the last removal first, and the removal from which their directory was undeleted.
pub async fn list_files(
    access: &FileAccess,
    directory: &DirectoryHandle,
    parent: Parent,
    mut query: TrashQuery,
) -> Result<(Vec<RemovedFile>, Option<Removal>)> {
    let (mut files, mut recovered_removal) = (Vec::new(), None);
    loop {
        let reply = access.list_removals(&directory.location, query).await?;
        let (page, listing_time) = (reply.page, Instant::now());
        let build_file = |removal: Removal, content, (max_file_id, data_change_time)| {
            let age = page.service_time.saturating_sub(removal.service_time);
            RemovedFile { parent, removal, content, max_file_id, data_change_time, age, listing_time }
        };
        let details = reply.max_file_ids.into_iter().zip(reply.data_change_times);
        files.extend(page.entries.into_iter().zip(reply.causes).zip(details).map(
            |((entry, cause), details)| {
                build_file(Removal { cause, service_time: entry.service_time }, Content::Kept(entry), details)
            },
        ));
        let lost_files = reply.lost_files.into_iter();
        files.extend(lost_files.map(|file| build_file(file.removal, Content::Lost(file), (None, None))));
        (query.after, recovered_removal) = (page.next, recovered_removal.or(reply.recovered_removal));
        if page.next.is_none() {
            files.sort_by_key(|file| {
                Reverse((file.removal.service_time, file.get_entry().map(|entry| entry.file)))
            });
            return Ok((files, recovered_removal));
        }
    }
}

/// No file has its path, whose bytes would grow with the square of the depth.
#[derive(Default)]
pub struct TrashTree {
    pub directories: Vec<Directory>,
    pub files: Vec<RemovedFile>,
}

impl TrashTree {
    /// Lists what was removed from `directory` itself.
    pub async fn load_directory(access: &FileAccess, directory: Directory) -> Result<Self> {
        let (files, recovered_removal) =
            list_files(access, &directory.handle, Parent::Existing(0), TrashQuery::default()).await?;
        Ok(Self { directories: vec![Directory { recovered_removal, ..directory }], files })
    }

    /// Adds all that was removed below the files from the index `start` on, and returns where each level ends. The tree
    /// must have one directory.
    pub async fn load_descendants(&mut self, access: &FileAccess, mut start: usize) -> Result<Vec<usize>> {
        let (handle, mut level_ends) = (&self.directories[0].handle, Vec::new());
        while start < self.files.len() {
            let parents = self.files.iter().enumerate().skip(start).filter(|(_, file)| file.is_directory());
            let parents =
                Vec::from_iter(parents.filter_map(|(index, file)| Some((index, file.get_entry()?.file))));
            start = self.files.len();
            level_ends.push(start);
            let list_parent = |(index, file)| {
                let query = TrashQuery { removed_directory: Some(file), ..TrashQuery::default() };
                list_files(access, handle, Parent::Removed(index), query)
            };
            let mut listings = stream::iter(parents).map(list_parent).buffered(CONCURRENT_PATH_COUNT);
            while let Some(result) = listings.next().await {
                match result {
                    // It has left the trash since its parent was listed.
                    Err(error) if FailureCounter::is_missing_file(&error) => {}
                    result => self.files.extend(result?.0),
                }
            }
        }
        Ok(level_ends)
    }

    /// Returns the trash of all directories at and below `root`, and the failure to list any of them.
    pub async fn load_tree(access: &FileAccess, root: &Location) -> (Self, Result<()>) {
        let tree = std::cell::RefCell::new(Self::default());
        let add_directory = async |directory| {
            let mut part = Self::load_directory(access, directory).await?;
            part.load_descendants(access, 0).await?;
            tree.borrow_mut().append_tree(part);
            Ok(())
        };
        let result = visit_directories(access, root, add_directory).await;
        (tree.into_inner(), result)
    }

    fn append_tree(&mut self, other: Self) {
        if other.files.is_empty() {
            return;
        }
        let (directory_count, file_count) = (self.directories.len(), self.files.len());
        self.directories.extend(other.directories);
        self.files.extend(other.files.into_iter().map(|file| {
            let parent = match file.parent {
                Parent::Existing(index) => Parent::Existing(index + directory_count),
                Parent::Removed(index) => Parent::Removed(index + file_count),
            };
            RemovedFile { parent, ..file }
        }));
    }

    /// Returns the former path of the file at `index`.
    pub fn build_path(&self, index: usize) -> Location {
        let (mut parent, mut names) = (Parent::Removed(index), Vec::new());
        loop {
            match parent {
                Parent::Removed(index) => {
                    names.push(&self.files[index].get_name().0[..]);
                    parent = self.files[index].parent;
                }
                Parent::Existing(index) => {
                    names.reverse();
                    return join_name(&self.directories[index].path, &names.join(&b'/')[..].into());
                }
            }
        }
    }
}

/// Calls `visit` on each directory of the tree at `root`.
pub async fn visit_directories(
    access: &FileAccess,
    root: &Location,
    visit: impl AsyncFn(Directory) -> Result<()>,
) -> Result<()> {
    let mut failures = FailureCounter::for_trees(std::slice::from_ref(root));
    let mut directories = vec![Directory::new(root)];
    while !directories.is_empty() {
        let visit_directory = async |directory: Directory| {
            let (handle, path) = (directory.handle.clone(), directory.path.clone());
            let result = visit(directory).await;
            let names = access.list_subdirectories(&handle.location).await;
            (handle, path, result, names)
        };
        let level = std::mem::take(&mut directories);
        let mut visits = stream::iter(level).map(visit_directory).buffered(CONCURRENT_PATH_COUNT);
        while let Some((handle, path, result, names)) = visits.next().await {
            for name in names.iter().flatten() {
                let path = join_name(&path, name);
                match handle.open_child(name) {
                    Ok(handle) => directories.push(Directory { handle, path, recovered_removal: None }),
                    Err(error) => failures.record_result(&path, Err(error))?,
                }
            }
            failures.record_result(&path, result.and(names.map(drop)))?;
        }
    }
    failures.get_result()
}
