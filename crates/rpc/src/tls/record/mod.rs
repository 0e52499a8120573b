//! The two directions of a TLS connection as byte streams.
//!
//! rustls runs the handshake and derives every key. This module encrypts from the caller's buffer and decrypts into it,
//! where rustls copies each record twice, and moves up to 272 KiB per system call. `journal/data-path.md` has the measurements.

mod buffer;
mod cipher;
mod header;
mod reader;
mod session;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::sync::Arc;

use cipher::{Decrypter, Encrypter};
use header::MAX_CONTENT_SIZE;
pub(super) use header::{HEADER_SIZE, parse_body_size};
pub(super) use reader::RecordReader;
pub(super) use session::Endpoint;
use session::Session;
pub(super) use writer::RecordWriter;

use super::wire::{convert_tls_error, create_protocol_error};

/// Returns the two directions of `endpoint`, whose handshake is complete.
pub(super) fn create_streams<R, W>(
    endpoint: impl Endpoint,
    (reader, writer): (R, W),
) -> io::Result<(RecordReader<R>, RecordWriter<W>)> {
    let (secrets, connection) = endpoint.extract_secrets().map_err(convert_tls_error)?;
    let suite = connection.negotiated_cipher_suite().tls13();
    let suite = suite.ok_or_else(|| create_protocol_error("the negotiated version is not TLS 1.3"))?;
    let (session, record_limit) = (Arc::new(Session::new(connection)), suite.common.confidentiality_limit);
    Ok((
        RecordReader::new(reader, session.clone(), Decrypter::new(secrets.rx)?),
        RecordWriter::new(writer, session, Encrypter::new(secrets.tx, record_limit)?),
    ))
}
