//! Protects records as in section 5.2 of RFC 8446, with AES-128-GCM and without a copy.

use std::io;
use std::sync::atomic::Ordering;

use aws_lc_rs::aead::{self, AES_128_GCM, Aad, LessSafeKey, TlsProtocolId, TlsRecordSealingKey, UnboundKey};
use rustls::crypto::cipher::{AeadKey, Iv, Nonce, make_tls13_aad};
use rustls::{AlertDescription, ConnectionTrafficSecrets, ContentType, Error};

use super::session::{Direction, Session, TrafficSecret};
use super::{HEADER_SIZE, MAX_CONTENT_SIZE};
use crate::tls::wire::{convert_tls_error, create_protocol_error};

const TAG_SIZE: usize = 16;
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
/// The receiver must answer it with a [`KEY_UPDATE`].
const KEY_UPDATE_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

struct NonceSequence {
    iv: Iv,
    sequence: u64,
}

impl NonceSequence {
    fn take_nonce(&mut self) -> aead::Nonce {
        let nonce = Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        aead::Nonce::assume_unique_for_key(nonce.0)
    }
}

fn split_secret((sequence, secrets): TrafficSecret) -> io::Result<(AeadKey, NonceSequence)> {
    match secrets {
        ConnectionTrafficSecrets::Aes128Gcm { key, iv } => Ok((key, NonceSequence { iv, sequence })),
        _ => Err(create_protocol_error("the negotiated cipher is not AES-128-GCM")),
    }
}

pub(super) struct Encrypter {
    /// It refuses a nonce that does not follow the previous one.
    key: TlsRecordSealingKey,
    nonces: NonceSequence,
    /// The number of records that one key may protect.
    record_limit: u64,
}

impl Encrypter {
    pub fn new(secret: TrafficSecret, record_limit: u64) -> io::Result<Self> {
        let (key, nonces) = split_secret(secret)?;
        let key = TlsRecordSealingKey::new(&AES_128_GCM, TlsProtocolId::TLS13, key.as_ref());
        Ok(Self { key: key.map_err(io::Error::other)?, nonces, record_limit })
    }

    /// Writes a record with `content` to `output`, after a key update if one is due. Returns their size.
    pub fn encrypt_data(
        &mut self,
        session: &Session,
        content: &[u8],
        output: &mut [u8],
    ) -> io::Result<usize> {
        session.run_unless_failed(|| {
            let mut size = 0;
            if session.is_update_requested.swap(false, Ordering::Relaxed)
                || self.nonces.sequence + 1 >= self.record_limit
            {
                size = self.seal_record(ContentType::Handshake, &KEY_UPDATE, output)?;
                *self = Self::new(session.derive_next_secret(Direction::Send)?, self.record_limit)?;
            }
            Ok(size + self.seal_record(ContentType::ApplicationData, content, &mut output[size..])?)
        })
    }

    fn seal_record(&mut self, kind: ContentType, content: &[u8], output: &mut [u8]) -> io::Result<usize> {
        let body_size = content.len() + 1 + TAG_SIZE;
        let (header, nonce) = (make_tls13_aad(body_size), self.nonces.take_nonce());
        output[..HEADER_SIZE].copy_from_slice(&header);
        let (ciphertext, trailer) = output[HEADER_SIZE..][..body_size].split_at_mut(content.len());
        self.key
            .seal_out_of_place_scatter(nonce, Aad::from(header), content, ciphertext, &[kind.into()], trailer)
            .map_err(|_| convert_tls_error(Error::EncryptError))?;
        Ok(HEADER_SIZE + body_size)
    }
}

pub(super) struct Decrypter {
    key: LessSafeKey,
    nonces: NonceSequence,
}

/// Returns the size of the content, the content type and the padding of a record with `record_size` bytes.
pub(super) fn get_plaintext_size(record_size: usize) -> usize {
    record_size.saturating_sub(HEADER_SIZE + TAG_SIZE)
}

impl Decrypter {
    pub fn new(secret: TrafficSecret) -> io::Result<Self> {
        let (key, nonces) = split_secret(secret)?;
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(io::Error::other)?;
        Ok(Self { key: LessSafeKey::new(key), nonces })
    }

    /// Decrypts one whole `record` to `output`, or else in place after its header. Returns the size of the application
    /// data, with which the plaintext starts. `output` has [`get_plaintext_size`] bytes, and is written before it is read.
    pub fn decrypt_record(
        &mut self,
        session: &Session,
        record: &mut [u8],
        output: Option<&mut [u8]>,
    ) -> io::Result<usize> {
        session.run_unless_failed(|| {
            let plaintext_size = get_plaintext_size(record.len());
            if !(1..=MAX_CONTENT_SIZE + 1).contains(&plaintext_size) {
                return Err(create_protocol_error(format!("a TLS record has {} bytes", record.len())));
            }
            let (header, body) = record.split_at_mut(HEADER_SIZE);
            if *header != make_tls13_aad(body.len()) {
                return Err(create_protocol_error("a TLS record has an unexpected type or version"));
            }
            let (ciphertext, tag) = body.split_at_mut(plaintext_size);
            let (nonce, header) = (self.nonces.take_nonce(), Aad::from(header));
            let plaintext = match output {
                Some(output) => {
                    self.key.open_separate_gather(nonce, header, ciphertext, tag, output).map(|()| output)
                }
                None => self.key.open_in_place_separate_tag(nonce, header, tag, ciphertext),
            };
            self.handle_plaintext(session, plaintext.map_err(|_| convert_tls_error(Error::DecryptError))?)
        })
    }

    fn handle_plaintext(&mut self, session: &Session, plaintext: &[u8]) -> io::Result<usize> {
        // The content type is the last byte before the padding.
        let size = plaintext.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        match (ContentType::from(plaintext[size]), &plaintext[..size]) {
            (ContentType::ApplicationData, _) => Ok(size),
            (ContentType::Handshake, message) if message == KEY_UPDATE || message == KEY_UPDATE_REQUEST => {
                *self = Self::new(session.derive_next_secret(Direction::Receive)?)?;
                session.is_update_requested.fetch_or(message == KEY_UPDATE_REQUEST, Ordering::Relaxed);
                Ok(0)
            }
            (ContentType::Alert, &[_, description]) => Err(match description.into() {
                AlertDescription::CloseNotify => io::ErrorKind::UnexpectedEof.into(),
                description => convert_tls_error(Error::AlertReceived(description)),
            }),
            // Servers issue no session tickets.
            (kind, _) => Err(create_protocol_error(format!(
                "unexpected TLS message of type {kind:?} with {size} bytes"
            ))),
        }
    }
}
