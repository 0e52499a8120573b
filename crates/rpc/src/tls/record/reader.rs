//! Decrypts records.

use std::io;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use aws_lc_rs::aead::Aad;
use rustls::AlertDescription;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::buffer::{acquire_buffer, release_buffer};
use super::keys::{KeySchedule, TrafficKey};
use super::{
    ALERT, APPLICATION_DATA, HANDSHAKE, HEADER_SIZE, KEY_UPDATE_PREFIX, MAX_CONTENT_SIZE, TAG_SIZE,
    parse_body_size,
};
use crate::tls::wire::{convert_tls_error, create_protocol_error};

/// A body is the content, its type, optional padding and the tag.
const BODY_SIZES: Range<usize> = 1 + TAG_SIZE..MAX_CONTENT_SIZE + 2 + TAG_SIZE;

pub(in crate::tls) struct RecordReader<R> {
    stream: R,
    key: TrafficKey,
    schedule: Arc<KeySchedule>,
    block: Vec<u8>,
    /// Where in `block` the next record starts.
    record_offset: usize,
    /// The part of `block` that is decrypted but not yet returned.
    plaintext: Range<usize>,
    /// A record was refused. Returning the later ones would cut it out of the stream.
    has_failed: bool,
}

/// What a record holds.
enum Content {
    Data { size: usize },
    KeyUpdate { is_update_requested: bool },
}

fn parse_plaintext(plaintext: &[u8]) -> io::Result<Content> {
    let size = plaintext.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    match (plaintext[size], &plaintext[..size]) {
        (APPLICATION_DATA, _) => Ok(Content::Data { size }),
        (HANDSHAKE, [prefix @ .., request @ (0 | 1)]) if *prefix == KEY_UPDATE_PREFIX => {
            Ok(Content::KeyUpdate { is_update_requested: *request == 1 })
        }
        (ALERT, &[_, description]) => Err(match AlertDescription::from(description) {
            AlertDescription::CloseNotify => io::ErrorKind::UnexpectedEof.into(),
            description => convert_tls_error(rustls::Error::AlertReceived(description)),
        }),
        (content_type, _) => {
            Err(create_protocol_error(format!("unexpected TLS record with content type {content_type}")))
        }
    }
}

impl<R> RecordReader<R> {
    pub(super) fn new(stream: R, key: TrafficKey, schedule: Arc<KeySchedule>) -> Self {
        Self {
            stream,
            key,
            schedule,
            block: Vec::new(),
            record_offset: 0,
            plaintext: 0..0,
            has_failed: false,
        }
    }

    /// Decrypts the next record, into `output` if it fits there. Returns `false` if it is incomplete.
    fn open_record(&mut self, output: &mut ReadBuf<'_>) -> io::Result<bool> {
        let Some((header, rest)) = self.block[self.record_offset..].split_first_chunk_mut() else {
            return Ok(false);
        };
        let body_size = parse_body_size(header);
        if !BODY_SIZES.contains(&body_size) {
            return Err(create_protocol_error(format!("a TLS record has the invalid size {body_size}")));
        }
        let Some(body) = rest.get_mut(..body_size) else { return Ok(false) };
        let (text, tag) = body.split_at_mut(body_size - TAG_SIZE);
        // The tag covers the header, so its type and version need no check.
        let (nonce, cipher, header) = (self.key.take_nonce(), &self.key.cipher, Aad::from(*header));
        let fits_output = text.len() <= output.remaining();
        let plaintext = if fits_output {
            let plaintext = output.initialize_unfilled_to(text.len());
            cipher.open_separate_gather(nonce, header, text, tag, plaintext).map(|()| plaintext)
        } else {
            cipher.open_in_place_separate_tag(nonce, header, tag, text)
        };
        let start = self.record_offset + HEADER_SIZE;
        self.record_offset = start + body_size;
        match parse_plaintext(plaintext.map_err(|_| convert_tls_error(rustls::Error::DecryptError))?)? {
            Content::Data { size } if fits_output => output.advance(size),
            Content::Data { size } => self.plaintext = start..start + size,
            Content::KeyUpdate { is_update_requested } => {
                self.key = self.schedule.derive_receive_key()?;
                self.schedule.is_update_requested.fetch_or(is_update_requested, Ordering::Relaxed);
            }
        }
        Ok(true)
    }

    #[cfg(test)]
    pub(super) fn get_key(&mut self) -> &mut TrafficKey {
        &mut self.key
    }
}

impl<R: AsyncRead + Unpin> RecordReader<R> {
    fn poll_read_block(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.block.drain(..std::mem::take(&mut self.record_offset));
        acquire_buffer(&mut self.block);
        let result = pin!(self.stream.read_buf(&mut self.block)).poll(context)?;
        release_buffer(&mut self.block);
        result.map(|length| if length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for RecordReader<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (reader, capacity) = (self.get_mut(), output.remaining());
        if reader.has_failed {
            return Poll::Ready(Err(create_protocol_error("an earlier TLS record was refused")));
        }
        while capacity > 0 && output.remaining() == capacity {
            if !reader.plaintext.is_empty() {
                let length = reader.plaintext.len().min(capacity);
                output.put_slice(&reader.block[reader.plaintext.start..][..length]);
                reader.plaintext.start += length;
            } else if !reader.open_record(output).inspect_err(|_| reader.has_failed = true)? {
                ready!(reader.poll_read_block(context))?;
            }
        }
        Poll::Ready(Ok(()))
    }
}
