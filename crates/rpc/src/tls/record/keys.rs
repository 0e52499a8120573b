//! Traffic keys and their nonces. rustls derives every key.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use aws_lc_rs::aead::{AES_128_GCM, LessSafeKey, Nonce, UnboundKey};
use parking_lot::Mutex;
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

use crate::tls::wire::create_protocol_error;

/// A sequence number and the secrets for it.
type Secrets = (u64, ConnectionTrafficSecrets);

/// The key of one direction.
pub(super) struct TrafficKey {
    pub cipher: LessSafeKey,
    iv: Iv,
    pub sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): Secrets) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(create_protocol_error("the negotiated cipher is not AES-128-GCM"));
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(io::Error::other)?;
        Ok(Self { cipher: LessSafeKey::new(key), iv, sequence })
    }

    /// Returns the nonce of the next record, and never the same one twice.
    pub fn take_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence).0;
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Hides whether a `KernelConnection` is a client's or a server's.
trait DeriveSecrets: Send {
    fn derive_send_secrets(&mut self) -> Result<Secrets, rustls::Error>;
    fn derive_receive_secrets(&mut self) -> Result<Secrets, rustls::Error>;
}

impl<Side: Send> DeriveSecrets for KernelConnection<Side> {
    fn derive_send_secrets(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_tx_secret()
    }

    fn derive_receive_secrets(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_rx_secret()
    }
}

/// What the two directions of a connection share.
pub(in crate::tls) struct KeySchedule {
    connection: Mutex<Box<dyn DeriveSecrets>>,
    /// The number of records that one key may encrypt.
    pub(super) max_record_count: u64,
    /// The peer has asked for a new send key.
    pub(super) is_update_requested: AtomicBool,
}

impl KeySchedule {
    /// Returns the two directions of a connection whose handshake is complete.
    pub fn create_streams<R, W, Side: Send + 'static>(
        (secrets, connection): (ExtractedSecrets, KernelConnection<Side>),
        (reader, writer): (R, W),
    ) -> io::Result<(super::RecordReader<R>, super::RecordWriter<W>)> {
        let suite = connection.negotiated_cipher_suite().tls13();
        let suite = suite.ok_or_else(|| create_protocol_error("the negotiated version is not TLS 1.3"))?;
        let schedule = Arc::new(Self {
            connection: Mutex::new(Box::new(connection)),
            max_record_count: suite.common.confidentiality_limit,
            is_update_requested: AtomicBool::new(false),
        });
        Ok((
            super::RecordReader::new(reader, TrafficKey::new(secrets.rx)?, schedule.clone()),
            super::RecordWriter::new(writer, TrafficKey::new(secrets.tx)?, schedule),
        ))
    }

    pub(super) fn derive_send_key(&self) -> io::Result<TrafficKey> {
        TrafficKey::new(self.connection.lock().derive_send_secrets().map_err(io::Error::other)?)
    }

    pub(super) fn derive_receive_key(&self) -> io::Result<TrafficKey> {
        TrafficKey::new(self.connection.lock().derive_receive_secrets().map_err(io::Error::other)?)
    }
}
