//! Stores each page of the index with a checksum, because redb does not verify pages when it reads them.

use std::fmt;
use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;

use stripefs_protocol::compute_checksum;

use crate::disk::files::File;

const PAGE_BYTES: usize = 4096;
const STORED_PAGE_BYTES: usize = PAGE_BYTES + 4;

/// Page 0 is stored unchanged: it holds the header, which redb writes in part and verifies itself.
pub struct ChecksummedPages(pub Arc<dyn File>);

impl fmt::Debug for ChecksummedPages {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ChecksummedPages")
    }
}

fn compute_page_checksum(page_index: u64, page: &[u8]) -> [u8; 4] {
    (compute_checksum(page) ^ page_index as u32).to_le_bytes()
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

impl redb::StorageBackend for ChecksummedPages {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.0.get_length()? / STORED_PAGE_BYTES as u64 * PAGE_BYTES as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), redb::BackendError> {
        let Some(first) = get_page_index(offset, output.len())? else {
            output.copy_from_slice(&self.0.read_bytes(offset, output.len())?);
            return Ok(());
        };
        let stored_length = output.len() / PAGE_BYTES * STORED_PAGE_BYTES;
        let stored = self.0.read_bytes(first * STORED_PAGE_BYTES as u64, stored_length)?;
        let pages = stored.chunks(STORED_PAGE_BYTES).zip(output.chunks_mut(PAGE_BYTES));
        for ((stored, output), page_index) in pages.zip(first..) {
            let (page, checksum) = stored.split_at(PAGE_BYTES);
            if checksum != compute_page_checksum(page_index, page) {
                let message = format!("page {page_index} of the index does not match its checksum");
                return Err(io::Error::new(ErrorKind::InvalidData, message).into());
            }
            output.copy_from_slice(page);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), redb::BackendError> {
        Ok(self.0.set_length(length.div_ceil(PAGE_BYTES as u64) * STORED_PAGE_BYTES as u64)?)
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        Ok(self.0.flush_data()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        let Some(first) = get_page_index(offset, data.len())? else {
            return Ok(self.0.write_bytes(offset, data)?);
        };
        let pages = data.chunks(PAGE_BYTES).zip(first..);
        let pages: Vec<_> = pages.map(|(page, index)| (page, compute_page_checksum(index, page))).collect();
        let mut slices: Vec<_> =
            pages.iter().flat_map(|(page, checksum)| [IoSlice::new(page), IoSlice::new(checksum)]).collect();
        Ok(self.0.write_slices(first * STORED_PAGE_BYTES as u64, &mut slices)?)
    }
}
