//! The TLS 1.3 record layer (RFC 8446, section 5), on the keys of a rustls handshake.
//!
//! The streams of rustls copy each byte once when they send it and three times when they receive it. These
//! encrypt from the caller's buffer and decrypt into it. `journal/write-path.md` has the measurements.

mod buffer;
mod keys;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

pub(super) use keys::KeySchedule;
pub(super) use reader::RecordReader;
pub(super) use writer::RecordWriter;

pub(super) const HEADER_SIZE: usize = 5;
const TAG_SIZE: usize = 16;
const MAX_CONTENT_SIZE: usize = 1 << 14;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

/// A `KeyUpdate` message without its last byte, which is 1 if the receiver must update its own key too.
const KEY_UPDATE_PREFIX: [u8; 4] = [24, 0, 0, 1];

/// Returns the size of the record's body.
pub(super) fn parse_body_size(header: &[u8; HEADER_SIZE]) -> usize {
    usize::from(u16::from_be_bytes([header[3], header[4]]))
}
