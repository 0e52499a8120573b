//! Reads exactly the version of a file that was imported.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use rustix::io::Errno;
use stripefs_protocol::import::{SourceFile, SourceVersion};

use crate::{OpenFile, SourceTree};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// The same read may succeed later.
    Unavailable(String),
    /// The file is absent, changed or unreadable, until an administrator acts.
    Lost(String),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        const TRANSIENT_ERRORS: [Errno; 7] = [
            Errno::AGAIN,
            Errno::INTR,
            Errno::MFILE,
            Errno::NFILE,
            Errno::NOMEM,
            Errno::SHUTDOWN,
            Errno::TIMEDOUT,
        ];
        match Errno::from_io_error(&error) {
            Some(errno) if TRANSIENT_ERRORS.contains(&errno) => Self::Unavailable(error.to_string()),
            _ if error.kind() == ErrorKind::UnexpectedEof => Self::Lost("it is shorter than its size".into()),
            _ => Self::Lost(error.to_string()),
        }
    }
}

pub struct VerifiedFile {
    file: Box<dyn OpenFile>,
    version: SourceVersion,
}

impl VerifiedFile {
    pub fn open(tree: &dyn SourceTree, source: &SourceFile) -> Result<Self, ReadError> {
        let file = Self { file: tree.open_file(&source.path)?, version: source.version };
        file.check_version().map(|()| file)
    }

    /// Follows every read, because a write sets the times before it changes a byte.
    fn check_version(&self) -> Result<(), ReadError> {
        let (found, expected) = (self.file.get_version()?, self.version);
        let differences = [
            (found.inode != expected.inode, "inode number"),
            (found.size != expected.size, "size"),
            (found.modification_time != expected.modification_time, "modification time"),
            (found.change_time != expected.change_time, "change time"),
        ];
        match differences.into_iter().find(|(differs, _)| *differs) {
            Some((_, field)) => Err(ReadError::Lost(format!("its {field} has changed since the import"))),
            None => Ok(()),
        }
    }

    fn list_data_ranges(
        &self,
        mut range: Range<u64>,
        max_count: usize,
    ) -> io::Result<(Vec<Range<u64>>, u64)> {
        let mut ranges = Vec::new();
        while !range.is_empty()
            && let Some(data) = self.file.find_data(range.start)?.filter(|data| data.start < range.end)
        {
            if ranges.len() == max_count {
                return Ok((ranges, data.start));
            }
            range.start = data.end.min(range.end);
            ranges.push(data.start..range.start);
        }
        Ok((ranges, range.end))
    }

    /// Returns the first data within `range`, and the offset up to which that list is complete.
    pub fn map_data(&self, range: Range<u64>, max_count: usize) -> Result<(Vec<Range<u64>>, u64), ReadError> {
        let result = self.list_data_ranges(range, max_count);
        self.check_version().and(Ok(result?))
    }

    /// Returns the data within `range` with its offsets, and leaves out the holes.
    pub fn read_data(&self, range: Range<u64>) -> Result<Vec<(u64, Bytes)>, ReadError> {
        let read_range = |range: Range<u64>| {
            let mut data = vec![0; (range.end - range.start) as usize];
            self.file.read_exact(range.start, &mut data).map(|()| (range.start, data.into()))
        };
        let result = self
            .list_data_ranges(range, usize::MAX)
            .and_then(|(ranges, _)| ranges.into_iter().map(read_range).collect());
        self.check_version()?;
        Ok(result?)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::ffi::OsStrExt;
    use std::os::unix::fs::{FileExt, symlink};
    use std::path::Path;

    use stripefs_layout::{FileId, MIB};
    use stripefs_protocol::import::SourcePath;

    use super::*;
    use crate::PosixTree;

    /// Creates `directory/file`, with one byte at 1 MiB and one at 3 MiB.
    fn create_source(root: &Path) -> SourceFile {
        fs::create_dir(root.join("directory")).unwrap();
        let file = fs::File::create(root.join("directory/file")).unwrap();
        [MIB, 3 * MIB].into_iter().for_each(|offset| file.write_all_at(b"x", offset).unwrap());
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        let root = Bytes::copy_from_slice(root.as_os_str().as_bytes());
        let path = SourcePath { root, relative: "directory/file".into() };
        SourceFile { import: FileId(2), version: file.get_version().unwrap(), path }
    }

    #[test]
    fn holes_are_neither_mapped_nor_read() {
        let root = tempfile::tempdir().unwrap();
        let file = VerifiedFile::open(&PosixTree, &create_source(root.path())).unwrap();
        let (ranges, end) = file.map_data(0..4 * MIB, 1).unwrap();
        assert_eq!((ranges.len(), ranges[0].start, end), (1, MIB, 3 * MIB));
        assert_eq!(file.read_data(2 * MIB..4 * MIB), Ok(vec![(3 * MIB, "x".into())]));
        assert_eq!(file.read_data(0..MIB), Ok(Vec::new()));
    }

    #[test]
    fn a_change_after_the_open_fails_each_read() {
        let changes: [fn(&fs::File); 2] =
            [|file| file.write_all_at(b"y", MIB).unwrap(), |file| file.set_len(MIB).unwrap()];
        for change_file in changes {
            let root = tempfile::tempdir().unwrap();
            let file = VerifiedFile::open(&PosixTree, &create_source(root.path())).unwrap();
            change_file(&fs::File::options().write(true).open(root.path().join("directory/file")).unwrap());
            assert!(matches!(file.read_data(MIB..MIB + 1), Err(ReadError::Lost(_))));
            assert!(matches!(file.map_data(0..4 * MIB, 9), Err(ReadError::Lost(_))));
        }
    }

    #[test]
    fn a_symbolic_link_is_not_followed_even_to_the_same_file() {
        let root = tempfile::tempdir().unwrap();
        let source = create_source(root.path());
        fs::rename(root.path().join("directory"), root.path().join("moved")).unwrap();
        symlink("moved", root.path().join("directory")).unwrap();
        assert!(matches!(VerifiedFile::open(&PosixTree, &source), Err(ReadError::Lost(_))));
    }
}
