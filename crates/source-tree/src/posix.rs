//! A tree in a mounted file system.

use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use bytes::Bytes;
use rustix::buffer::{SpareCapacity, spare_capacity};
use rustix::fs::{FileType, Mode, OFlags, ResolveFlags, SeekFrom};
use rustix::io::Errno;
use stripefs_layout::Timestamp;
use stripefs_protocol::import::{SourceInode, SourcePath, SourceVersion};
use stripefs_protocol::metadata::{FileKind, Name, NewFile};

use crate::{Description, OpenFile, SourceTree, get_absolute_path};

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

fn read_extended_attributes(path: &Path) -> io::Result<Vec<(Name, Bytes)>> {
    let names = match read_value(|buffer| rustix::fs::llistxattr(path, buffer)) {
        Err(Errno::OPNOTSUPP) => return Ok(Vec::new()),
        result => result?,
    };
    let mut attributes = Vec::new();
    for name in names.split(|byte| *byte == 0).filter(|name| !name.is_empty()) {
        match read_value(|buffer| rustix::fs::lgetxattr(path, name, buffer)) {
            // Some file systems list the name of an ACL that the file lacks.
            Err(Errno::NODATA) => {}
            result => attributes.push((name.into(), result?)),
        }
    }
    attributes.sort();
    Ok(attributes)
}

fn read_kind(path: &Path, metadata: &Metadata) -> io::Result<NewFile> {
    let kind = match FileType::from_raw_mode(metadata.mode()) {
        FileType::RegularFile => return Ok(NewFile::Regular { striping: None }),
        FileType::Directory => return Ok(NewFile::Directory),
        FileType::Symlink => {
            return Ok(NewFile::SymbolicLink {
                target: fs::read_link(path)?.into_os_string().into_vec().into(),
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

impl SourceTree for PosixTree {
    fn list_names(&self, directory: &SourcePath) -> io::Result<Vec<Name>> {
        let entries = fs::read_dir(get_absolute_path(directory))?;
        entries.map(|entry| Ok(Name(entry?.file_name().into_vec().into()))).collect()
    }

    fn describe_file(&self, path: &SourcePath) -> io::Result<Description> {
        let path = get_absolute_path(path);
        let metadata = fs::symlink_metadata(&path)?;
        let inode = SourceInode {
            kind: read_kind(&path, &metadata)?,
            version: get_version(&metadata),
            // Archivers skip a file without blocks as one hole, but some file systems store data in the inode.
            stored_bytes: metadata.blocks().max(1).saturating_mul(BLOCK_SIZE).min(metadata.size()),
            has_several_links: !metadata.is_dir() && metadata.nlink() > 1,
            mode: metadata.mode() as u16,
            uid: metadata.uid(),
            gid: metadata.gid(),
            extended_attributes: read_extended_attributes(&path)?,
        };
        let access_time = create_timestamp(metadata.atime(), metadata.atime_nsec());
        Ok(Description { inode, access_time, device: metadata.dev() })
    }

    fn open_file(&self, path: &SourcePath) -> io::Result<Box<dyn OpenFile>> {
        let root = rustix::fs::open(&*path.root, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        // A FIFO that has replaced the file must not block the open.
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let resolution = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        let file = rustix::fs::openat2(root, &*path.relative, flags, Mode::empty(), resolution)?;
        rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
        Ok(Box::new(File::from(file)))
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
