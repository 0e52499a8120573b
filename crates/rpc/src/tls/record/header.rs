//! The header of a TLS record.

pub(in crate::tls) const HEADER_SIZE: usize = 5;
pub(super) const MAX_CONTENT_SIZE: usize = 1 << 14;

/// Returns the size of the record's body.
pub(in crate::tls) fn parse_body_size(header: &[u8; HEADER_SIZE]) -> usize {
    usize::from(u16::from_be_bytes([header[3], header[4]]))
}
