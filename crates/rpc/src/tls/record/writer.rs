//! Encrypts records.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use aws_lc_rs::aead::Aad;
use rustls::crypto::cipher::make_tls13_aad;
use tokio::io::AsyncWrite;

use super::buffer::{BUFFER_SIZE, acquire_buffer, release_buffer};
use super::keys::{KeySchedule, TrafficKey};
use super::{APPLICATION_DATA, HANDSHAKE, KEY_UPDATE_PREFIX, MAX_CONTENT_SIZE, TAG_SIZE};

/// Leaves room for a full record and a key update.
const BATCH_SIZE: usize = BUFFER_SIZE - MAX_CONTENT_SIZE - 64;

/// Each write starts a record. Records reach `stream` in batches, and at a flush.
pub(in crate::tls) struct RecordWriter<W> {
    stream: W,
    key: TrafficKey,
    schedule: Arc<KeySchedule>,
    records: Vec<u8>,
    written_size: usize,
}

impl<W> RecordWriter<W> {
    pub(super) fn new(stream: W, key: TrafficKey, schedule: Arc<KeySchedule>) -> Self {
        Self { stream, key, schedule, records: Vec::new(), written_size: 0 }
    }

    pub(super) fn seal_record(&mut self, content_type: u8, content: &[u8]) -> io::Result<()> {
        acquire_buffer(&mut self.records);
        let header = make_tls13_aad(content.len() + 1 + TAG_SIZE);
        self.records.extend_from_slice(&header);
        let (nonce, cipher) = (self.key.take_nonce(), &self.key.cipher);
        cipher
            .seal_out_of_place_append(nonce, Aad::from(header), content, &[content_type], &mut self.records)
            .map_err(io::Error::other)
    }

    fn update_key_if_due(&mut self) -> io::Result<()> {
        let is_requested = &self.schedule.is_update_requested;
        // The update is the old key's last record.
        if self.key.sequence + 1 >= self.schedule.max_record_count || is_requested.load(Ordering::Relaxed) {
            is_requested.store(false, Ordering::Relaxed);
            self.seal_record(HANDSHAKE, &[&KEY_UPDATE_PREFIX[..], &[0]].concat())?;
            self.key = self.schedule.derive_send_key()?;
        }
        Ok(())
    }

    #[cfg(test)]
    pub(super) fn get_key(&mut self) -> &mut TrafficKey {
        &mut self.key
    }
}

impl<W: AsyncWrite + Unpin> RecordWriter<W> {
    fn poll_write_records(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_size < self.records.len() {
            let unwritten = &self.records[self.written_size..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.written_size += length,
            }
        }
        self.records.clear();
        self.written_size = 0;
        Poll::Ready(Ok(()))
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for RecordWriter<W> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        let writer = self.get_mut();
        if writer.records.len() >= BATCH_SIZE {
            ready!(writer.poll_write_records(context))?;
        }
        let content = &data[..data.len().min(MAX_CONTENT_SIZE)];
        if !content.is_empty() {
            writer.update_key_if_due()?;
            writer.seal_record(APPLICATION_DATA, content)?;
        }
        Poll::Ready(Ok(content.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_records(context))?;
        release_buffer(&mut self.records);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Sends no `close_notify`: packets carry their sizes, so a truncated one is never delivered.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_records(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
