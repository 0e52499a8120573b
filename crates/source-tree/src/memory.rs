//! A tree in memory, which a test can change at any time.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_layout::Timestamp;
use stripefs_protocol::import::{SourceInode, SourcePath, SourceVersion};
use stripefs_protocol::metadata::{Name, NewFile};

use crate::{Description, OpenDirectory, OpenFile, SourceTree};

const ROOT_INODE: u64 = 1;

#[derive(Debug)]
pub struct MemoryFile {
    pub inode: SourceInode,
    pub access_time: Timestamp,
    /// Its zeros are holes.
    pub content: Vec<u8>,
}

#[derive(Debug, Default)]
struct State {
    /// By the path relative to the root.
    paths: BTreeMap<Vec<u8>, u64>,
    files: BTreeMap<u64, MemoryFile>,
    change_count: i64,
    read_error: Option<i32>,
    unreadable_path: Option<Vec<u8>>,
    mount_points: Vec<u64>,
    open_file_count: usize,
}

/// Ignores the root of each path.
#[derive(Clone, Debug)]
pub struct MemoryTree(Arc<Mutex<State>>);

impl Default for MemoryTree {
    fn default() -> Self {
        let tree = Self(Arc::default());
        tree.create_file("", NewFile::Directory);
        tree
    }
}

fn is_within(path: &[u8], tree: &str) -> bool {
    path.strip_prefix(tree.as_bytes()).is_some_and(|suffix| matches!(suffix, [] | [b'/', ..]))
}

impl MemoryTree {
    pub fn create_file(&self, path: &str, kind: NewFile) {
        let mut state = self.0.lock();
        let number = ROOT_INODE + state.files.len() as u64;
        let inode = SourceInode {
            kind,
            version: SourceVersion { inode: number, ..SourceVersion::default() },
            stored_bytes: 0,
            has_several_links: false,
            mode: 0o755,
            uid: 0,
            gid: 0,
            extended_attributes: Vec::new(),
        };
        state
            .files
            .insert(number, MemoryFile { inode, access_time: Timestamp::default(), content: Vec::new() });
        state.paths.insert(path.into(), number);
    }

    /// Creates the file if it is absent.
    pub fn write_file(&self, path: &str, content: Vec<u8>) {
        if !self.0.lock().paths.contains_key(path.as_bytes()) {
            self.create_file(path, NewFile::Regular { striping: None });
        }
        self.change_file(path, |file| {
            (file.inode.version.size, file.inode.stored_bytes) = (content.len() as u64, content.len() as u64);
            (file.inode.version.modification_time, file.content) = (file.inode.version.change_time, content);
        });
    }

    /// Advances the change time, and then calls `change`.
    pub fn change_file(&self, path: &str, change: impl FnOnce(&mut MemoryFile)) {
        let State { paths, files, change_count, .. } = &mut *self.0.lock();
        let file =
            paths.get(path.as_bytes()).and_then(|inode| files.get_mut(inode)).expect("the file exists");
        *change_count += 1;
        file.inode.version.change_time.seconds = *change_count;
        change(file);
    }

    /// Keeps the change time, as a read does.
    pub fn set_access_time(&self, path: &str, seconds: i64) {
        let State { paths, files, .. } = &mut *self.0.lock();
        files.get_mut(&paths[path.as_bytes()]).expect("the file exists").access_time.seconds = seconds;
    }

    pub fn add_bind_mount(&self, path: &str) {
        let state = &mut *self.0.lock();
        state.mount_points.push(state.paths[path.as_bytes()]);
    }

    pub fn link_file(&self, path: &str, new_path: &str) {
        self.change_file(path, |file| file.inode.has_several_links = true);
        let paths = &mut self.0.lock().paths;
        paths.insert(new_path.into(), paths[path.as_bytes()]);
    }

    pub fn remove_tree(&self, path: &str) {
        self.0.lock().paths.retain(|other, _| !is_within(other, path));
    }

    /// Hides all files behind another root directory, as an unmount does, until the returned function is called.
    pub fn unmount_tree(&self) -> impl FnOnce() + use<> {
        let (tree, paths) = (self.clone(), std::mem::take(&mut self.0.lock().paths));
        self.create_file("", NewFile::Directory);
        move || tree.0.lock().paths = paths
    }

    /// Makes the description of the file at `path` fail.
    pub fn set_unreadable_path(&self, path: Option<&str>) {
        self.0.lock().unreadable_path = path.map(Vec::from);
    }

    pub fn rename_tree(&self, path: &str, new_path: &str) {
        let paths = &mut self.0.lock().paths;
        for (old_path, inode) in Vec::from_iter(paths.extract_if(.., |other, _| is_within(other, path))) {
            paths.insert([new_path.as_bytes(), &old_path[path.len()..]].concat(), inode);
        }
    }

    /// Makes the reads of all files' data fail with `errno`.
    pub fn set_read_error(&self, errno: Option<i32>) {
        self.0.lock().read_error = errno;
    }

    pub fn count_open_files(&self) -> usize {
        self.0.lock().open_file_count
    }

    fn find_inode(&self, path: &SourcePath) -> io::Result<u64> {
        self.0.lock().paths.get(&*path.relative).copied().ok_or(ErrorKind::NotFound.into())
    }
}

impl SourceTree for MemoryTree {
    fn open_directory(&self, path: &SourcePath) -> io::Result<Box<dyn OpenDirectory>> {
        Ok(Box::new(MemoryDirectory { tree: self.clone(), inode: self.find_inode(path)? }))
    }

    fn open_file(&self, path: &SourcePath) -> io::Result<Box<dyn OpenFile>> {
        let inode = self.find_inode(path)?;
        self.0.lock().open_file_count += 1;
        Ok(Box::new(MemoryHandle(self.clone(), inode)))
    }
}

struct MemoryDirectory {
    tree: MemoryTree,
    inode: u64,
}

impl State {
    /// Returns the start of the paths in `directory`.
    fn find_prefix(&self, directory: u64) -> io::Result<Vec<u8>> {
        let (path, _) =
            self.paths.iter().find(|(_, inode)| **inode == directory).ok_or(ErrorKind::NotFound)?;
        Ok(if path.is_empty() { Vec::new() } else { [path, &b"/"[..]].concat() })
    }

    fn describe_inode(&self, inode: u64) -> Description {
        let is_mount_point = self.mount_points.contains(&inode);
        let MemoryFile { inode, access_time, .. } = &self.files[&inode];
        Description {
            inode: inode.clone(),
            access_time: *access_time,
            birth_time: None,
            device: 0,
            is_mount_point,
        }
    }
}

impl OpenDirectory for MemoryDirectory {
    fn describe_directory(&self) -> io::Result<Description> {
        Ok(self.tree.0.lock().describe_inode(self.inode))
    }

    fn list_names(&self, max_count: usize) -> io::Result<Vec<Name>> {
        let state = self.tree.0.lock();
        let prefix = state.find_prefix(self.inode)?;
        let names = state.paths.keys().filter_map(|path| path.strip_prefix(&*prefix));
        let names = names.filter(|name| !name.is_empty() && !name.contains(&b'/'));
        Ok(names.take(max_count).map(Name::from).collect())
    }

    fn describe_entry(&self, name: &Name) -> io::Result<Description> {
        let state = self.tree.0.lock();
        let path = [&state.find_prefix(self.inode)?[..], &name.0].concat();
        if state.unreadable_path.as_ref() == Some(&path) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        Ok(state.describe_inode(*state.paths.get(&path).ok_or(ErrorKind::NotFound)?))
    }
}

struct MemoryHandle(MemoryTree, u64);

impl Drop for MemoryHandle {
    fn drop(&mut self) {
        self.0.0.lock().open_file_count -= 1;
    }
}

impl OpenFile for MemoryHandle {
    fn get_version(&self) -> io::Result<SourceVersion> {
        Ok(self.0.0.lock().files[&self.1].inode.version)
    }

    fn find_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        let content = &self.0.0.lock().files[&self.1].content;
        let find_byte =
            |start: usize, is_zero| (start..content.len()).find(|&index| (content[index] == 0) == is_zero);
        let start = find_byte(offset as usize, false);
        Ok(start.map(|start| start as u64..find_byte(start, true).unwrap_or(content.len()) as u64))
    }

    fn read_exact(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.0.0.lock();
        state.read_error.map_or(Ok(()), |errno| Err(io::Error::from_raw_os_error(errno)))?;
        io::Read::read_exact(
            &mut state.files[&self.1].content.get(offset as usize..).unwrap_or_default(),
            buffer,
        )
    }
}
