//! The two directions of a TLS connection as byte streams, on the unbuffered interface of rustls.
//!
//! rustls protects the records and updates the keys. This module only moves them, up to 272 KiB per system call,
//! where the streams of rustls read 4 KiB. `journal/transport.md` has the measurements.

mod buffer;
mod header;
mod reader;
mod session;
#[cfg(test)]
mod tests;
mod writer;

use header::MAX_CONTENT_SIZE;
pub(super) use header::{HEADER_SIZE, parse_body_size};
pub(super) use reader::RecordReader;
pub(super) use session::Endpoint;
pub(super) use writer::RecordWriter;

/// Returns the two directions of `endpoint`, whose handshake is complete.
pub(super) fn create_streams<R, W>(
    endpoint: impl Endpoint,
    (reader, writer): (R, W),
) -> (RecordReader<R>, RecordWriter<W>) {
    let session = session::create_session(endpoint);
    (RecordReader::new(reader, session.clone()), RecordWriter::new(writer, session))
}
