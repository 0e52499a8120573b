//! A tree in a mounted file system.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};

use bytes::Bytes;
use rustix::buffer::{SpareCapacity, spare_capacity};
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, SeekFrom, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use stripefs_layout::Timestamp;
use stripefs_protocol::import::{SourceInode, SourcePath, SourceVersion};
use stripefs_protocol::metadata::{FileKind, Name, NewFile};

use crate::{Description, OpenDirectory, OpenFile, SourceTree};

const BLOCK_SIZE: u64 = 512;
/// Linux's `XATTR_SIZE_MAX` and `XATTR_LIST_MAX`.
const MAX_VALUE_SIZE: usize = 64 << 10;

#[derive(Debug)]
pub struct PosixTree;

fn create_timestamp(seconds: i64, nanoseconds: i64) -> Timestamp {
    Timestamp { seconds, nanoseconds: nanoseconds as u32 }
}

fn get_version(metadata: &Metadata) -> SourceVersion {
    SourceVersion {
        inode: metadata.ino(),
        size: metadata.size(),
        modification_time: create_timestamp(metadata.mtime(), metadata.mtime_nsec()),
        change_time: create_timestamp(metadata.ctime(), metadata.ctime_nsec()),
    }
}

fn read_value(read: impl FnOnce(SpareCapacity<u8>) -> Result<usize, Errno>) -> Result<Bytes, Errno> {
    let mut value = Vec::with_capacity(MAX_VALUE_SIZE);
    read(spare_capacity(&mut value)).map(|_| Bytes::copy_from_slice(&value))
}

fn read_extended_attributes(file: &File) -> io::Result<Vec<(Name, Bytes)>> {
    // `fgetxattr` refuses a descriptor with `O_PATH`. This link leads to the file itself, even if that is a symbolic link.
    let path = &format!("/proc/self/fd/{}", file.as_raw_fd());
    let names = match read_value(|buffer| rustix::fs::listxattr(path, buffer)) {
        Err(Errno::OPNOTSUPP) => return Ok(Vec::new()),
        result => result?,
    };
    let mut attributes = Vec::new();
    for name in names.split(|byte| *byte == 0).filter(|name| !name.is_empty()) {
        match read_value(|buffer| rustix::fs::getxattr(path, name, buffer)) {
            // Some file systems list the name of an ACL that the file lacks.
            Err(Errno::NODATA) => {}
            result => attributes.push((name.into(), result?)),
        }
    }
    attributes.sort();
    Ok(attributes)
}

fn read_kind(file: &File, metadata: &Metadata) -> io::Result<NewFile> {
    let kind = match FileType::from_raw_mode(metadata.mode()) {
        FileType::RegularFile => return Ok(NewFile::Regular { striping: None }),
        FileType::Directory => return Ok(NewFile::Directory),
        FileType::Symlink => {
            return Ok(NewFile::SymbolicLink {
                target: rustix::fs::readlinkat(file, "", Vec::new())?.into_bytes().into(),
            });
        }
        FileType::Fifo => FileKind::Fifo,
        FileType::Socket => FileKind::Socket,
        FileType::CharacterDevice => FileKind::CharacterDevice,
        FileType::BlockDevice => FileKind::BlockDevice,
        FileType::Unknown => return Err(io::Error::other(format!("unknown mode {:o}", metadata.mode()))),
    };
    // The kernel's device numbers have 32 bits, in the encoding of FUSE.
    Ok(NewFile::Special { kind, device: metadata.rdev() as u32 })
}

/// Linux reports this since version 5.8.
fn is_mount_point(file: &File) -> io::Result<bool> {
    match rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::empty()) {
        Err(Errno::NOSYS) => Ok(false),
        result => Ok(result?.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)),
    }
}

fn describe_file(file: &File) -> io::Result<Description> {
    let metadata = file.metadata()?;
    let inode = SourceInode {
        kind: read_kind(file, &metadata)?,
        version: get_version(&metadata),
        // Archivers skip a file without blocks as one hole, but some file systems store data in the inode.
        stored_bytes: metadata.blocks().max(1).saturating_mul(BLOCK_SIZE).min(metadata.size()),
        has_several_links: !metadata.is_dir() && metadata.nlink() > 1,
        mode: metadata.mode() as u16,
        uid: metadata.uid(),
        gid: metadata.gid(),
        extended_attributes: read_extended_attributes(file)?,
    };
    let access_time = create_timestamp(metadata.atime(), metadata.atime_nsec());
    Ok(Description {
        inode,
        access_time,
        birth_time: metadata.created().ok(),
        device: metadata.dev(),
        is_mount_point: is_mount_point(file)?,
    })
}

fn open_entry(directory: &File, name: &[u8], flags: OFlags) -> io::Result<File> {
    if name == b".." {
        return Err(Errno::XDEV.into());
    }
    Ok(rustix::fs::openat(directory, name, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// Opens one component at a time, because systemd's `RestrictSUIDSGID` and some container runtimes refuse `openat2`.
fn open_path(path: &SourcePath, flags: OFlags) -> io::Result<File> {
    let parent_flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut directory = File::from(rustix::fs::open(&*path.root, parent_flags, Mode::empty())?);
    let mut names = path.relative.split(|byte| *byte == b'/');
    let last_name = names.next_back().filter(|_| !path.relative.is_empty()).unwrap_or(b".");
    for name in names {
        directory = open_entry(&directory, name, parent_flags)?;
    }
    open_entry(&directory, last_name, flags)
}

impl SourceTree for PosixTree {
    fn open_directory(&self, path: &SourcePath) -> io::Result<Box<dyn OpenDirectory>> {
        Ok(Box::new(open_path(path, OFlags::RDONLY | OFlags::DIRECTORY)?))
    }

    fn open_file(&self, path: &SourcePath) -> io::Result<Box<dyn OpenFile>> {
        // A FIFO that has replaced the file must not block the open.
        let file = open_path(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY)?;
        rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
        Ok(Box::new(file))
    }
}

impl OpenDirectory for File {
    fn describe_directory(&self) -> io::Result<Description> {
        describe_file(self)
    }

    fn list_names(&self, max_count: usize) -> io::Result<Vec<Name>> {
        let names = Dir::read_from(self)?.map(|entry| Ok(Name::from(entry?.file_name().to_bytes())));
        let is_dot_name = |name: &Name| matches!(&*name.0, b"." | b"..");
        names.filter(|name| !name.as_ref().is_ok_and(is_dot_name)).take(max_count).collect()
    }

    fn describe_entry(&self, name: &Name) -> io::Result<Description> {
        describe_file(&open_entry(self, &name.0, OFlags::PATH)?)
    }
}

impl OpenFile for File {
    fn get_version(&self) -> io::Result<SourceVersion> {
        Ok(get_version(&self.metadata()?))
    }

    fn find_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        let start = match rustix::fs::seek(self, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => return Ok(None),
            result => result?,
        };
        let end = rustix::fs::seek(self, SeekFrom::Hole(start))?;
        Ok(Some(start..end.max(start + 1)))
    }

    fn read_exact(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::ffi::OsStrExt;
    use std::os::unix::fs::symlink;
    use std::path::Path;

    use super::*;

    fn open_directory(root: &Path, relative: &'static str) -> io::Result<Box<dyn OpenDirectory>> {
        let root = Bytes::copy_from_slice(root.as_os_str().as_bytes());
        PosixTree.open_directory(&SourcePath { root, relative: relative.into() })
    }

    #[test]
    fn no_component_of_a_directory_is_a_symbolic_link_or_leaves_the_root() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("directory/inner")).unwrap();
        symlink("directory", root.path().join("link")).unwrap();
        assert!(open_directory(root.path(), "directory/inner").is_ok());
        for path in ["link", "link/inner", "..", "directory/../directory", "/tmp"] {
            assert!(open_directory(root.path(), path).is_err(), "{path}");
        }
    }

    #[test]
    fn an_open_directory_describes_its_own_entries_after_an_exchange() {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in [("own", "x"), ("other", "secret")] {
            fs::create_dir(root.path().join(name)).unwrap();
            fs::write(root.path().join(name).join("file"), content).unwrap();
        }
        let directory = open_directory(root.path(), "own").unwrap();
        fs::rename(root.path().join("own"), root.path().join("moved")).unwrap();
        symlink("other", root.path().join("own")).unwrap();
        assert_eq!(directory.list_names(usize::MAX).unwrap(), [b"file"[..].into()]);
        assert_eq!(directory.describe_entry(&b"file"[..].into()).unwrap().inode.version.size, 1);
    }

    #[test]
    fn a_symbolic_link_lacks_the_attributes_of_its_target() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("file"), "").unwrap();
        rustix::fs::setxattr(root.path().join("file"), "user.key", b"1", rustix::fs::XattrFlags::empty())
            .unwrap();
        symlink("file", root.path().join("link")).unwrap();
        let directory = open_directory(root.path(), "").unwrap();
        let has_attribute = |name: &[u8]| {
            let attributes = directory.describe_entry(&name.into()).unwrap().inode.extended_attributes;
            attributes.iter().any(|(name, _)| name.0 == "user.key")
        };
        assert_eq!((has_attribute(b"file"), has_attribute(b"link")), (true, false));
    }

    #[test]
    fn a_mount_point_is_recognized_without_its_device() {
        let root = open_directory(Path::new("/"), "").unwrap();
        assert!(root.describe_entry(&b"proc"[..].into()).unwrap().is_mount_point);
        let process = open_directory(Path::new("/proc/self"), "").unwrap();
        assert!(!process.describe_entry(&b"fd"[..].into()).unwrap().is_mount_point);
    }
}
