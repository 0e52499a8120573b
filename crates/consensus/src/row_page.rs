//! A whole state as a sequence of encoded pages, for snapshots and backups.

use std::ops::Range;

use bytes::Bytes;

use crate::{StoreError, decode_value};

/// A page ends once its rows reach this size.
const PAGE_BYTES: usize = 1 << 20;
const MAX_SCAN_ROW_COUNT: usize = 1024;

/// Keys and values in ascending key order.
pub type RowPage = Vec<(Bytes, Bytes)>;

/// Returns the next rows of `scan_range` with a key above `after`. An empty page is the last.
pub fn read_row_page(
    after: &[u8],
    scan_range: impl Fn(Range<&[u8]>, usize) -> Result<RowPage, StoreError>,
) -> Result<RowPage, StoreError> {
    let (mut page, mut size) = (RowPage::new(), 0);
    while size < PAGE_BYTES {
        let start = [page.last().map_or(after, |(key, _)| key), &[0]].concat();
        // The limit grows with the page, so that few large rows are read in vain.
        let rows = scan_range(&start..&[u8::MAX; 2], page.len().clamp(1, MAX_SCAN_ROW_COUNT))?;
        if rows.is_empty() {
            break;
        }
        for (key, value) in rows {
            if size < PAGE_BYTES {
                size += key.len() + value.len();
                page.push((key, value));
            }
        }
    }
    Ok(page)
}

/// Decodes a page whose keys must ascend from `last_key`, which it advances.
pub fn decode_row_page(encoded: &[u8], last_key: &mut Bytes) -> Result<RowPage, StoreError> {
    let page: RowPage = decode_value(encoded)?;
    for (key, _) in &page {
        if *key <= std::mem::replace(last_key, key.clone()) || key.len() > u16::MAX.into() {
            return Err(StoreError(format!("row key {key:?} is out of order or too long")));
        }
    }
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_rows_after_small_ones_overfill_a_page_by_one_row_at_most() {
        const LARGE_ROW_BYTES: usize = 32 << 10;
        let create_row = |index: u32| -> (Bytes, Bytes) {
            (
                index.to_be_bytes().to_vec().into(),
                vec![0; if index < 1024 { 1 } else { LARGE_ROW_BYTES }].into(),
            )
        };
        let rows = RowPage::from_iter((0..2048).map(create_row));
        let scan_range = |range: Range<&[u8]>, limit| {
            Ok(rows.iter().filter(|(key, _)| range.contains(&&key[..])).take(limit).cloned().collect())
        };
        let mut copied = RowPage::new();
        while copied.len() < rows.len() {
            let page = read_row_page(copied.last().map_or(&[], |(key, _)| key), scan_range).unwrap();
            assert!(page.iter().map(|(_, value)| value.len()).sum::<usize>() <= PAGE_BYTES + LARGE_ROW_BYTES);
            copied.extend(page);
        }
        assert!(copied == rows);
    }
}
