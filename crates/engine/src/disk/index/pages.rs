//! Stores a checksum for each page of the index, because redb does not verify pages when it reads them.
//!
//! The file is a series of groups: two copies of a checksum table, then the pages that it covers. Everything is
//! aligned to 4 KiB. A flush overwrites the older copy, so no write touches a sector that the last checkpoint needs,
//! except that of redb's header.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fmt;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use stripefs_protocol::compute_checksum;

use crate::disk::damage::is_transient_error;
use crate::disk::files::File;

pub const PAGE_BYTES: usize = 4096;
/// A table also holds its generation and its own checksum.
const GROUP_PAGE_COUNT: u64 = (PAGE_BYTES as u64 - 8 - 4) / 4;
/// A hard disk reads this much in the time of one seek.
const READ_AHEAD_BYTES: u64 = 1 << 20;
const TABLE_COPY_COUNT: u64 = 2;
const STORED_GROUP_PAGE_COUNT: u64 = TABLE_COPY_COUNT + GROUP_PAGE_COUNT;

pub fn compute_page_checksum(page_index: u64, page: &[u8]) -> [u8; 4] {
    (compute_checksum(page) ^ page_index as u32).to_le_bytes()
}

fn locate_table(group: u64, generation: u64) -> u64 {
    (group * STORED_GROUP_PAGE_COUNT + generation % TABLE_COPY_COUNT) * PAGE_BYTES as u64
}

pub fn locate_page(page_index: u64) -> u64 {
    (page_index + (page_index / GROUP_PAGE_COUNT + 1) * TABLE_COPY_COUNT) * PAGE_BYTES as u64
}

/// Verifies the fields of redb's header that have no checksum. With wrong values redb reads the wrong pages, and panics.
pub fn check_header(file: &dyn File) -> io::Result<()> {
    const FLAGS_OFFSET: usize = 9;
    const PRIMARY_SLOT_FLAG: u8 = 1;
    const RECOVERY_FLAG: u8 = 2;
    /// Of the header pages and the data pages of a region, which never change.
    const GEOMETRY_OFFSET: usize = 16;
    /// Of each commit slot.
    const TRANSACTION_ID_OFFSETS: [usize; 2] = [168, 296];

    let header = file.read_bytes(locate_page(0), PAGE_BYTES)?;
    let has_geometry =
        header[GEOMETRY_OFFSET..].starts_with([0_u32, 1 << 20].map(u32::to_le_bytes).as_flattened());
    let ids = TRANSACTION_ID_OFFSETS.map(|offset| u64::from_le_bytes(header[offset..].as_chunks().0[0]));
    let (flags, primary) = (header[FLAGS_OFFSET], usize::from(header[FLAGS_OFFSET] & PRIMARY_SLOT_FLAG));
    // Only a crash during a commit leaves a newer slot than the primary one.
    if !has_geometry || (flags & RECOVERY_FLAG == 0 && ids[primary] < ids[1 - primary]) {
        return Err(io::Error::new(ErrorKind::InvalidData, "the header of the index is corrupt"));
    }
    Ok(())
}

struct ChecksumTable {
    /// That of the newest stored copy.
    generation: u64,
    checksums: Vec<[u8; 4]>,
    is_dirty: bool,
    /// The copy that could not be read may be the newer one.
    has_unread_copy: bool,
}

impl ChecksumTable {
    /// Reads the newest intact copy. Without one, no page of the group verifies until it is written.
    /// Fails if both are unreadable, since the disk may still have them.
    fn load_newest(file: &dyn File, group: u64) -> io::Result<Self> {
        let checksums = vec![[0; 4]; GROUP_PAGE_COUNT as usize];
        let mut table = Self { generation: 0, checksums, is_dirty: false, has_unread_copy: false };
        for copy_index in 0..TABLE_COPY_COUNT {
            let bytes = match file.read_bytes(locate_table(group, copy_index), PAGE_BYTES) {
                Ok(bytes) => bytes,
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => continue,
                Err(error) if is_transient_error(&error) || table.has_unread_copy => return Err(error),
                Err(error) => {
                    table.has_unread_copy = true;
                    tracing::warn!(group, copy_index, %error, "cannot read a checksum table of the index");
                    continue;
                }
            };
            let (body, checksum) = bytes.split_at(PAGE_BYTES - 4);
            let generation = u64::from_le_bytes(body.as_chunks().0[0]);
            if checksum == compute_page_checksum(group, body) && generation > table.generation {
                (table.generation, table.checksums) = (generation, body[8..].as_chunks().0.to_vec());
            }
        }
        Ok(table)
    }

    fn write_copy(&mut self, file: &dyn File, group: u64) -> io::Result<()> {
        if self.has_unread_copy && Self::load_newest(file, group)?.generation > self.generation {
            return Err(io::Error::other(format!(
                "a failed read has hidden the newest checksum table of group {group}"
            )));
        }
        self.has_unread_copy = false;
        (self.generation, self.is_dirty) = (self.generation + 1, false);
        let mut bytes = [&self.generation.to_le_bytes(), self.checksums.as_flattened()].concat();
        bytes.extend(compute_page_checksum(group, &bytes));
        file.write_bytes(locate_table(group, self.generation), &bytes)
    }
}

/// Page 0 has no checksum: it holds the header, which redb writes in part and verifies itself, apart from
/// what [`check_header`] covers.
pub struct ChecksummedPages {
    file: Arc<dyn File>,
    /// By group. All of them take a thousandth of the file's size.
    tables: Mutex<BTreeMap<u64, ChecksumTable>>,
    /// Set during a long scan. The pages that one checkpoint has written are close together, in any order.
    pub reads_ahead: Arc<AtomicBool>,
}

impl fmt::Debug for ChecksummedPages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ChecksummedPages")
    }
}

/// Returns the index of the first page, or `None` for an access to the header.
fn get_page_index(offset: u64, length: usize) -> io::Result<Option<u64>> {
    if offset + length as u64 <= PAGE_BYTES as u64 {
        Ok(None)
    } else if offset > 0 && offset.is_multiple_of(PAGE_BYTES as u64) && length.is_multiple_of(PAGE_BYTES) {
        Ok(Some(offset / PAGE_BYTES as u64))
    } else {
        Err(io::Error::other(format!(
            "index access of {length} bytes at offset {offset} is not page-aligned"
        )))
    }
}

impl ChecksummedPages {
    pub fn new(file: Arc<dyn File>) -> Self {
        Self { file, tables: Mutex::default(), reads_ahead: Arc::default() }
    }

    /// Calls `access` with the table of `page_index`, and the page's index in it.
    fn access_table<T>(
        &self,
        page_index: u64,
        access: impl FnOnce(&mut ChecksumTable, usize) -> T,
    ) -> io::Result<T> {
        let (mut tables, group) = (self.tables.lock(), page_index / GROUP_PAGE_COUNT);
        let table = match tables.entry(group) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(ChecksumTable::load_newest(&*self.file, group)?),
        };
        Ok(access(table, (page_index % GROUP_PAGE_COUNT) as usize))
    }

    pub fn write_page(&self, page_index: u64, page: &[u8], checksum: [u8; 4]) -> io::Result<()> {
        self.access_table(page_index, |table, index| {
            (table.checksums[index], table.is_dirty) = (checksum, true)
        })?;
        self.file.write_bytes(locate_page(page_index), page)
    }

    pub fn set_page_count(&self, page_count: u64) -> io::Result<()> {
        self.tables.lock().split_off(&page_count.div_ceil(GROUP_PAGE_COUNT));
        self.file
            .set_length(page_count.checked_sub(1).map_or(0, |last| locate_page(last) + PAGE_BYTES as u64))
    }

    pub fn flush_pages(&self) -> io::Result<()> {
        for (group, table) in self.tables.lock().iter_mut().filter(|(_, table)| table.is_dirty) {
            table.write_copy(&*self.file, *group)?;
        }
        self.file.flush_data()
    }
}

impl redb::StorageBackend for ChecksummedPages {
    fn len(&self) -> Result<u64, redb::BackendError> {
        let stored_count = self.file.get_length()? / PAGE_BYTES as u64;
        let page_count = stored_count / STORED_GROUP_PAGE_COUNT * GROUP_PAGE_COUNT
            + (stored_count % STORED_GROUP_PAGE_COUNT).saturating_sub(TABLE_COPY_COUNT);
        Ok(page_count * PAGE_BYTES as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), redb::BackendError> {
        let Some(first) = get_page_index(offset, output.len())? else {
            output.copy_from_slice(&self.file.read_bytes(locate_page(0) + offset, output.len())?);
            return Ok(());
        };
        for (page, page_index) in output.chunks_mut(PAGE_BYTES).zip(first..) {
            let position = locate_page(page_index);
            if self.reads_ahead.load(Ordering::Relaxed) && self.file.probe_cache_miss(position) {
                self.file.prefetch_range(position - position % READ_AHEAD_BYTES, READ_AHEAD_BYTES);
            }
            page.copy_from_slice(&self.file.read_bytes(position, PAGE_BYTES)?);
            let expected = self.access_table(page_index, |table, index| table.checksums[index])?;
            if expected != compute_page_checksum(page_index, page) {
                let message = format!("page {page_index} of the index does not match its checksum");
                return Err(io::Error::new(ErrorKind::InvalidData, message).into());
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), redb::BackendError> {
        Ok(self.set_page_count(length.div_ceil(PAGE_BYTES as u64))?)
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        Ok(self.flush_pages()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        let Some(first) = get_page_index(offset, data.len())? else {
            return Ok(self.file.write_bytes(locate_page(0) + offset, data)?);
        };
        for (page, page_index) in data.chunks(PAGE_BYTES).zip(first..) {
            self.write_page(page_index, page, compute_page_checksum(page_index, page))?;
        }
        Ok(())
    }
}
