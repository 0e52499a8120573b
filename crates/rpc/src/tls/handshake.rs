//! Runs the handshake of rustls.

use std::io;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::admission::PADDING;
use super::exit_gate::enter_gate;
use super::record::{Endpoint, HEADER_SIZE, RecordReader, RecordWriter, create_streams, parse_body_size};
use super::wire::{convert_tls_error, create_protocol_error};
use crate::credential::SERVER_NAME;

/// Bounds the records that hold one fragmented handshake message, which rustls limits to 64 KiB.
const MAX_PENDING_SIZE: usize = 128 << 10;

/// Also returns the peer's verified certificate.
pub(super) async fn connect_tls<R: AsyncRead + Unpin, W: AsyncWrite + Unpin>(
    config: Arc<ClientConfig>,
    mut stream: (R, W),
) -> io::Result<((RecordReader<R>, RecordWriter<W>), CertificateDer<'static>)> {
    let server_name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
    let mut connection = {
        let _gate = enter_gate()?;
        UnbufferedClientConnection::new(config, server_name).map_err(convert_tls_error)?
    };
    exchange_records(&mut connection, &mut stream).await?;
    let certificate = get_peer_certificate(&connection)?;
    Ok((create_streams(connection, stream)?, certificate))
}

fn get_peer_certificate(connection: &rustls::CommonState) -> io::Result<CertificateDer<'static>> {
    let certificate = connection.peer_certificates().and_then(<[_]>::first).cloned();
    certificate.ok_or_else(|| create_protocol_error("the peer has no certificate"))
}

/// Also returns the peer's verified certificate.
pub(super) async fn accept_tls<R: AsyncRead + Unpin, W: AsyncWrite + Unpin>(
    config: Arc<ServerConfig>,
    mut stream: (R, W),
) -> io::Result<((RecordReader<R>, RecordWriter<W>), CertificateDer<'static>)> {
    let mut connection = UnbufferedServerConnection::new(config).map_err(convert_tls_error)?;
    exchange_records(&mut connection, &mut stream).await?;
    let certificate = get_peer_certificate(&connection)?;
    Ok((create_streams(connection, stream)?, certificate))
}

/// Reads no byte past the handshake's last record, so the `RecordReader` gets all later ones.
pub(super) async fn exchange_records(
    connection: &mut impl Endpoint,
    (reader, writer): &mut (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    // Set once rustls has seen a record's header, which lets it refuse another protocol at once.
    let mut body_size = None;
    // Padding can precede the first record.
    let mut is_queued = true;
    loop {
        let mut result = Ok(true);
        while let Ok(true) = result {
            result = advance_handshake(connection, &mut input, &mut output);
        }
        // Encodes the alert of a failure. Once that is done, rustls must not see `input` again.
        while connection.wants_write() && advance_handshake(connection, &mut input, &mut output).is_ok() {}
        let written = writer.write_all(&std::mem::take(&mut output)).await;
        result.and(written)?;
        if !connection.is_handshaking() {
            // Later calls could not give rustls the rest of `input` again.
            let create_error = || create_protocol_error("the TLS handshake ends with an incomplete message");
            return input.is_empty().then_some(()).ok_or_else(create_error);
        }
        let start = input.len();
        if start > MAX_PENDING_SIZE {
            return Err(create_protocol_error(format!(
                "a handshake message exceeds {MAX_PENDING_SIZE} bytes"
            )));
        }
        input.resize(start + body_size.unwrap_or(HEADER_SIZE), 0);
        reader.read_exact(&mut input[start..]).await?;
        while is_queued && input[0] == PADDING {
            input.rotate_left(1);
            reader.read_exact(&mut input[HEADER_SIZE - 1..]).await?;
        }
        is_queued = false;
        body_size = input.last_chunk().filter(|_| body_size.is_none()).map(parse_body_size);
    }
}

/// Consumes `input` or appends to `output`. Returns `false` if rustls needs more input or has finished.
fn advance_handshake(
    connection: &mut impl Endpoint,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> io::Result<bool> {
    let _gate = enter_gate()?;
    let UnbufferedStatus { discard, state } = connection.process_records(input);
    let can_advance = match state.map_err(convert_tls_error)? {
        ConnectionState::EncodeTlsData(mut records) => {
            let start = output.len();
            while let Err(error) = records.encode(&mut output[start..]) {
                let EncodeError::InsufficientSize(size) = error else { return Err(io::Error::other(error)) };
                output.resize(start + size.required_size, 0);
            }
            true
        }
        ConnectionState::TransmitTlsData(transmission) => {
            transmission.done();
            true
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => false,
        _ => return Err(io::ErrorKind::UnexpectedEof.into()),
    };
    input.drain(..discard);
    Ok(can_advance)
}
