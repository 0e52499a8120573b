//! The two directions of a TLS connection as byte streams, on the unbuffered interface of rustls.
//!
//! rustls protects the records and updates the keys. This module only moves them, up to 272 KiB per system call,
//! where the streams of rustls read 4 KiB. `journal/transport.md` has the measurements.

mod buffer;
mod reader;
mod session;
#[cfg(test)]
mod tests;
mod writer;

pub(super) use reader::RecordReader;
pub(super) use session::{Endpoint, create_streams};
pub(super) use writer::RecordWriter;

pub(super) const HEADER_SIZE: usize = 5;
const MAX_CONTENT_SIZE: usize = 1 << 14;

/// Returns the size of the record's body.
pub(super) fn parse_body_size(header: &[u8; HEADER_SIZE]) -> usize {
    usize::from(u16::from_be_bytes([header[3], header[4]]))
}
