//! Converts the index of format version 1, in which each page was followed by its checksum.

use std::io;

use super::INDEX_NAME;
use super::pages::{ChecksummedPages, PAGE_BYTES};
use crate::disk::files::{Directory, File};

const CONVERTED_NAME: &str = "index.new";
const OLD_PAGE_BYTES: usize = PAGE_BYTES + 4;
/// Version 1 starts with redb's header, and later versions with a checksum table.
const REDB_MAGIC: &[u8] = b"redb\x1a\x0a\xa9\x0d\x0a";

/// Keeps each checksum, so a corrupt page stays corrupt.
fn copy_pages(old_file: &dyn File, pages: &ChecksummedPages) -> io::Result<()> {
    let page_count = old_file.get_length()? / OLD_PAGE_BYTES as u64;
    pages.set_page_count(page_count)?;
    for page_index in 0..page_count {
        let stored = old_file.read_bytes(page_index * OLD_PAGE_BYTES as u64, OLD_PAGE_BYTES)?;
        // Pages that redb has never written stay holes.
        if let Some((page, checksum)) =
            stored.split_last_chunk().filter(|_| stored.iter().any(|byte| *byte != 0))
        {
            pages.write_page(page_index, page, *checksum)?;
        }
    }
    pages.flush_pages()
}

/// Atomically replaces the index if `file`, its current content, has format version 1. Returns whether it had.
pub fn convert_old_index(directory: &dyn Directory, file: &dyn File) -> io::Result<bool> {
    if !file.read_bytes(0, REDB_MAGIC.len()).is_ok_and(|bytes| bytes == REDB_MAGIC) {
        return Ok(false);
    }
    tracing::info!(length = file.get_length()?, "converting the index from format version 1");
    directory.remove_file(CONVERTED_NAME)?;
    directory.flush_names()?;
    if let Err(error) = copy_pages(file, &ChecksummedPages::new(directory.create_file(CONVERTED_NAME)?)) {
        // The file system may be full.
        _ = directory.remove_file(CONVERTED_NAME);
        return Err(io::Error::new(error.kind(), format!("cannot convert {INDEX_NAME}: {error}")));
    }
    directory.flush_names()?;
    directory.rename_file(CONVERTED_NAME, INDEX_NAME)?;
    Ok(true)
}
