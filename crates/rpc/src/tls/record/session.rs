//! What the two directions of a connection share: the key schedule, which stays in rustls, and its state.

use std::io;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{UnbufferedConnectionCommon, UnbufferedStatus};
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets};

use crate::tls::wire::{convert_tls_error, create_protocol_error};

/// A client's or a server's connection. rustls has no trait for their common methods.
pub(in crate::tls) trait Endpoint:
    Deref<Target = UnbufferedConnectionCommon<Self::Side>>
{
    type Side: Send + 'static;

    fn process_records<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side>;
    fn extract_secrets(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), Error>;
}

impl Endpoint for UnbufferedClientConnection {
    type Side = ClientConnectionData;

    fn process_records<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(input)
    }

    fn extract_secrets(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), Error> {
        self.dangerous_into_kernel_connection()
    }
}

impl Endpoint for UnbufferedServerConnection {
    type Side = ServerConnectionData;

    fn process_records<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(input)
    }

    fn extract_secrets(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), Error> {
        self.dangerous_into_kernel_connection()
    }
}

/// The sequence number of the next record, and the key for it.
pub(super) type TrafficSecret = (u64, ConnectionTrafficSecrets);

pub(super) enum Direction {
    Send,
    Receive,
}

type KeySchedule = Box<dyn FnMut(Direction) -> Result<TrafficSecret, Error> + Send>;

pub(super) struct Session {
    key_schedule: Mutex<KeySchedule>,
    has_failed: AtomicBool,
    /// The peer has asked for a new key for the records that it receives.
    pub is_update_requested: AtomicBool,
}

impl Session {
    pub fn new<Side: Send + 'static>(mut connection: KernelConnection<Side>) -> Self {
        let update_secret = move |direction| match direction {
            Direction::Send => connection.update_tx_secret(),
            Direction::Receive => connection.update_rx_secret(),
        };
        Self {
            key_schedule: Mutex::new(Box::new(update_secret)),
            has_failed: AtomicBool::new(false),
            is_update_requested: AtomicBool::new(false),
        }
    }

    pub fn derive_next_secret(&self, direction: Direction) -> io::Result<TrafficSecret> {
        (self.key_schedule.lock())(direction).map_err(convert_tls_error)
    }

    /// After one error, every call fails: returning later records would cut the refused one out of the stream.
    pub fn run_unless_failed<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if self.has_failed.load(Ordering::Relaxed) {
            return Err(create_protocol_error("an earlier TLS record was refused"));
        }
        operation().inspect_err(|_| self.has_failed.store(true, Ordering::Relaxed))
    }
}
