//! The state of rustls, which the two directions of a connection share. It is locked for one record at a time.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus};

use crate::tls::wire::{convert_tls_error, create_protocol_error};

/// The type and version of every record after the handshake. rustls authenticates these, and not the received ones.
const PROTECTED_RECORD_PREFIX: [u8; 3] = [23, 3, 3];

/// A client's or a server's connection. rustls has no trait for their common method.
pub(in crate::tls) trait Endpoint:
    Deref<Target = UnbufferedConnectionCommon<Self::Side>> + Send + 'static
{
    type Side;

    fn process_records<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side>;
}

impl Endpoint for UnbufferedClientConnection {
    type Side = ClientConnectionData;

    fn process_records<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(input)
    }
}

impl Endpoint for UnbufferedServerConnection {
    type Side = ServerConnectionData;

    fn process_records<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(input)
    }
}

/// After one error, every call fails: returning later records would cut the refused one out of the stream.
pub(super) trait Session: Send + Sync {
    /// Writes a record with `content` to `output`, after a key update if one is due. Returns their size.
    fn encrypt_record(&self, content: &[u8], output: &mut [u8]) -> io::Result<usize>;
    /// Passes the application data of one whole `record`, if it has any, to `consume_data`.
    fn decrypt_record(&self, record: &mut [u8], consume_data: &mut dyn FnMut(&[u8])) -> io::Result<()>;
}

/// `None` after an error, because rustls can panic if it then gets other input.
struct SharedEndpoint<E>(Mutex<Option<E>>);

impl<E> SharedEndpoint<E> {
    fn use_endpoint<T>(&self, operation: impl FnOnce(&mut E) -> io::Result<T>) -> io::Result<T> {
        let mut slot = self.0.lock();
        let endpoint =
            slot.as_mut().ok_or_else(|| create_protocol_error("an earlier TLS record was refused"))?;
        operation(endpoint).inspect_err(|_| *slot = None)
    }
}

impl<E: Endpoint> Session for SharedEndpoint<E> {
    fn encrypt_record(&self, content: &[u8], output: &mut [u8]) -> io::Result<usize> {
        self.use_endpoint(|endpoint| {
            match endpoint.process_records(&mut []).state.map_err(convert_tls_error)? {
                ConnectionState::WriteTraffic(mut traffic) => {
                    traffic.encrypt(content, output).map_err(io::Error::other)
                }
                state => Err(create_protocol_error(format!("cannot send in the TLS state {state:?}"))),
            }
        })
    }

    fn decrypt_record(&self, record: &mut [u8], consume_data: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let record_size = record.len();
        self.use_endpoint(|endpoint| {
            if !record.starts_with(&PROTECTED_RECORD_PREFIX) {
                return Err(create_protocol_error("a TLS record has an unexpected type or version"));
            }
            let UnbufferedStatus { mut discard, state } = endpoint.process_records(record);
            match state.map_err(convert_tls_error)? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(data) = traffic.next_record().transpose().map_err(convert_tls_error)? {
                        discard += data.discard;
                        consume_data(data.payload);
                    }
                }
                ConnectionState::WriteTraffic(_) => {}
                _ => return Err(io::ErrorKind::UnexpectedEof.into()),
            }
            // rustls would need the rest again in each call, also in those that send.
            if discard != record_size {
                return Err(create_protocol_error("a TLS message after the handshake spans several records"));
            }
            Ok(())
        })
    }
}

pub(super) fn create_session(endpoint: impl Endpoint) -> Arc<dyn Session> {
    Arc::new(SharedEndpoint(Mutex::new(Some(endpoint))))
}
