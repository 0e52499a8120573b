//! The log's files: checksummed records, appended in batches with one flush each.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, fadvise};
use stripefs_protocol::compute_checksum;

use crate::raft::directory::{create_directory, sync_directory};

/// Four little-endian `u32`: the length, the offset of the record's batch, the checksum of the record and
/// the checksum of those three.
const HEADER_SIZE: usize = 16;
/// A file grows by writing this many zeros, so that most flushes need no file system journal commit.
const GROWTH_SIZE: usize = 256 << 10;

/// Stays readable after its file is deleted.
#[derive(Clone)]
pub(super) struct Location {
    file: Arc<File>,
    offset: usize,
    pub(super) length: usize,
}

impl Location {
    pub(super) fn read_record(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; HEADER_SIZE + self.length];
        self.file.read_exact_at(&mut bytes, self.offset as u64)?;
        parse_record(&bytes).map(|(record, _)| record.to_vec()).ok_or_else(|| {
            io::Error::other(format!("the log record at offset {} fails its checksum", self.offset))
        })
    }
}

/// Returns the record at the start of `bytes` and the offset of its batch, if it is intact.
fn parse_record(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_SIZE>()?;
    let get_field = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
    let record = rest.get(..get_field(0) as usize).filter(|record| !record.is_empty())?;
    (get_field(3) == compute_checksum(&header[..12]) && get_field(2) == compute_checksum(record))
        .then_some((record, get_field(1) as usize))
}

struct Segment {
    number: u64,
    file: Arc<File>,
    /// The highest log index in the file.
    last_index: Option<u64>,
}

pub(super) struct Segments {
    directory: PathBuf,
    /// Never empty. The remaining fields describe the last segment.
    segments: VecDeque<Segment>,
    flushed_size: usize,
    file_size: usize,
    batch: Vec<u8>,
}

impl Segments {
    /// Passes each record to `replay_record`, which returns its log index if it has one, and drops a
    /// torn last batch.
    pub(super) fn open(
        directory: &Path,
        mut replay_record: impl FnMut(&[u8], Location) -> io::Result<Option<u64>>,
    ) -> io::Result<Self> {
        create_directory(directory)?;
        let mut numbers = Vec::new();
        for entry in fs::read_dir(directory)? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        let mut log = Self {
            directory: directory.to_owned(),
            segments: VecDeque::new(),
            flushed_size: 0,
            file_size: 0,
            batch: Vec::new(),
        };
        let last_number = numbers.last().copied().unwrap_or(0);
        for number in numbers.first().copied().unwrap_or(0)..=last_number {
            let path = log.get_path(number);
            if !numbers.is_empty() && !path.exists() {
                return Err(io::Error::other(format!("log file {path:?} is missing")));
            }
            let (file, mut last_index, mut offset) = (log.open_file(number)?, None, 0);
            // A killed process leaves dirty pages in the cache, and a failed flush leaves clean ones that
            // never reached the disk.
            file.sync_data()?;
            fadvise(&*file, 0, None, Advice::DontNeed)?;
            let (bytes, mut last_batch_offset) = (fs::read(&path)?, 0);
            while let Some((record, batch_offset)) = parse_record(&bytes[offset..]) {
                last_batch_offset = batch_offset.min(offset);
                let location = Location { file: file.clone(), offset, length: record.len() };
                last_index = last_index.max(replay_record(record, location)?);
                offset += HEADER_SIZE + record.len();
            }
            // A batch is written only after the previous one is flushed, so only the last can be torn.
            let is_corrupt = if number == last_number {
                (offset..bytes.len()).any(|start| {
                    parse_record(&bytes[start..]).is_some_and(|(_, batch_offset)| batch_offset > offset)
                })
            } else {
                bytes[offset..].iter().any(|byte| *byte != 0)
            };
            if is_corrupt {
                return Err(io::Error::other(format!("log file {path:?} is corrupt at offset {offset}")));
            }
            if number == last_number {
                if bytes[offset..].iter().any(|byte| *byte != 0) {
                    tracing::warn!(?path, offset, "dropped a torn batch at the end of the log");
                }
                // The kernel keeps the pages that another process uses, so only a write proves them durable.
                file.write_all_at(&bytes[last_batch_offset..offset], last_batch_offset as u64)?;
            }
            log.segments.push_back(Segment { number, file, last_index });
            (log.flushed_size, log.file_size) = (offset, offset);
        }
        let file = log.get_last_segment().file.clone();
        file.set_len(log.file_size as u64)?;
        file.sync_all()?;
        sync_directory(directory)?;
        Ok(log)
    }

    pub(super) fn get_segment_size(&self) -> usize {
        self.flushed_size + self.batch.len()
    }

    /// Adds `record` to the batch. The location is valid after [`Self::flush_batch`].
    pub(super) fn append_record(&mut self, record: &[u8], log_index: Option<u64>) -> Location {
        let (offset, start) = (self.get_segment_size(), self.batch.len());
        for field in [record.len() as u32, self.flushed_size as u32, compute_checksum(record)] {
            self.batch.extend(field.to_le_bytes());
        }
        self.batch.extend(compute_checksum(&self.batch[start..]).to_le_bytes());
        self.batch.extend_from_slice(record);
        let segment = self.get_last_segment();
        segment.last_index = segment.last_index.max(log_index);
        Location { file: segment.file.clone(), offset, length: record.len() }
    }

    pub(super) fn flush_batch(&mut self) -> io::Result<()> {
        let (file, end) = (self.get_last_segment().file.clone(), self.get_segment_size());
        if end > self.file_size {
            self.file_size = end.next_multiple_of(GROWTH_SIZE);
            self.batch.resize(self.file_size - self.flushed_size, 0);
        }
        file.write_all_at(&self.batch, self.flushed_size as u64)?;
        file.sync_data()?;
        self.flushed_size = end;
        self.batch.clear();
        Ok(())
    }

    /// Starts a file with `first_record`. The batch must be empty.
    pub(super) fn start_segment(&mut self, first_record: &[u8]) -> io::Result<()> {
        let number = self.get_last_segment().number + 1;
        self.segments.push_back(Segment { number, file: self.open_file(number)?, last_index: None });
        (self.flushed_size, self.file_size) = (0, 0);
        self.append_record(first_record, None);
        self.flush_batch()?;
        sync_directory(&self.directory)
    }

    /// Deletes the oldest files, while they hold no entry after `purged_index`.
    pub(super) fn delete_segments(&mut self, purged_index: Option<u64>) -> io::Result<()> {
        while self.segments.len() > 1
            && let Some(segment) = self.segments.pop_front_if(|segment| segment.last_index <= purged_index)
        {
            fs::remove_file(self.get_path(segment.number))?;
            sync_directory(&self.directory)?;
        }
        Ok(())
    }

    fn get_last_segment(&mut self) -> &mut Segment {
        self.segments.back_mut().expect("`open` creates a segment and the last one is never deleted")
    }

    fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{number:012}"))
    }

    fn open_file(&self, number: u64) -> io::Result<Arc<File>> {
        File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.get_path(number))
            .map(Arc::new)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const SECTOR_SIZE: usize = 512;

    fn open_segments(directory: &Path) -> io::Result<(Segments, Vec<u8>)> {
        let mut first_bytes = Vec::new();
        let segments = Segments::open(directory, |record, location| {
            assert_eq!(location.read_record()?, record);
            first_bytes.push(record[0]);
            Ok(Some(record[0].into()))
        })?;
        Ok((segments, first_bytes))
    }

    /// Writes record 1 and then records 2 and 3 in one batch. Each record fills two sectors.
    fn write_two_batches(directory: &Path) -> PathBuf {
        let (mut segments, _) = open_segments(directory).unwrap();
        for batch in [&[1][..], &[2, 3]] {
            for byte in batch {
                segments.append_record(&[*byte; 2 * SECTOR_SIZE - HEADER_SIZE], Some((*byte).into()));
            }
            segments.flush_batch().unwrap();
        }
        segments.get_path(0)
    }

    fn erase_sector(path: &Path, sector: usize) {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0; SECTOR_SIZE], (sector * SECTOR_SIZE) as u64).unwrap();
    }

    #[test]
    fn a_torn_last_batch_leaves_a_prefix_that_can_be_extended() {
        for (sector, expected) in [(2, &[1, 9][..]), (3, &[1, 9]), (4, &[1, 2, 9]), (5, &[1, 2, 9])] {
            let directory = tempfile::tempdir().unwrap();
            erase_sector(&write_two_batches(directory.path()), sector);
            let (mut segments, _) = open_segments(directory.path()).unwrap();
            segments.append_record(&[9; 2 * SECTOR_SIZE - HEADER_SIZE], Some(9));
            segments.flush_batch().unwrap();
            assert_eq!(open_segments(directory.path()).unwrap().1, expected);
        }
    }

    #[test]
    fn corruption_before_the_last_batch_is_an_error() {
        for sector in [0, 1] {
            let directory = tempfile::tempdir().unwrap();
            erase_sector(&write_two_batches(directory.path()), sector);
            let error = open_segments(directory.path()).err().unwrap();
            assert!(error.to_string().contains("corrupt at offset 0"), "{error}");
        }
    }

    /// An ext4 file system in the file `image`, which is mounted at `path`.
    struct LoopMount {
        path: PathBuf,
    }

    impl LoopMount {
        fn mount_image(image: &Path, path: &Path) -> Option<Self> {
            let status = Command::new("mount").args(["-o", "loop"]).args([image, path]).status();
            status.is_ok_and(|status| status.success()).then(|| Self { path: path.to_owned() })
        }
    }

    impl Drop for LoopMount {
        fn drop(&mut self) {
            Command::new("umount").arg(&self.path).status().unwrap();
        }
    }

    #[test]
    fn a_restart_replays_no_cached_record_that_the_disk_lacks() {
        let directory = tempfile::tempdir().unwrap();
        let [image, path] = ["image", "mount"].map(|name| directory.path().join(name));
        fs::create_dir(&path).unwrap();
        File::create(&image).unwrap().set_len(8 << 20).unwrap();
        drop(Command::new("mkfs.ext4").args(["-q", "-b", "4096"]).arg(&image).output());
        let Some(mount) = LoopMount::mount_image(&image, &path) else {
            return eprintln!("skipped: mounting a loop device needs root and mkfs.ext4");
        };
        write_two_batches(&path);
        // As after a failed flush, the second batch is in clean pages of the cache but not on the disk.
        let sectors = fs::read(&image).unwrap();
        let index = sectors.chunks(SECTOR_SIZE).position(|sector| sector == [2; SECTOR_SIZE]).unwrap();
        (index - 1..index + 3).for_each(|sector| erase_sector(&image, sector));
        assert_eq!(open_segments(&path).unwrap().1, [1]);

        drop(mount);
        let _mount = LoopMount::mount_image(&image, &path).unwrap();
        assert_eq!(open_segments(&path).unwrap().1, [1]);
    }

    #[test]
    fn only_fully_purged_segments_are_deleted() {
        let directory = tempfile::tempdir().unwrap();
        write_two_batches(directory.path());
        let (mut segments, _) = open_segments(directory.path()).unwrap();
        segments.start_segment(&[4]).unwrap();
        for (purged_index, expected) in [(2, &[1, 2, 3, 4][..]), (3, &[4]), (9, &[4])] {
            segments.delete_segments(Some(purged_index)).unwrap();
            assert_eq!(open_segments(directory.path()).unwrap().1, expected);
        }
    }
}
