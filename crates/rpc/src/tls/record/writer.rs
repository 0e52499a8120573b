//! Writes records in batches.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;

use super::MAX_CONTENT_SIZE;
use super::buffer::{BUFFER_SIZE, RecordBuffer};
use super::cipher::Encrypter;
use super::session::Session;

/// Leaves space for a full record and key updates.
const BATCH_SIZE: usize = BUFFER_SIZE - MAX_CONTENT_SIZE - 256;

/// Each write starts a record. Records reach `stream` in batches, and at a flush.
pub(in crate::tls) struct RecordWriter<W> {
    stream: W,
    session: Arc<Session>,
    encrypter: Encrypter,
    records: RecordBuffer,
}

impl<W> RecordWriter<W> {
    pub(super) fn new(stream: W, session: Arc<Session>, encrypter: Encrypter) -> Self {
        Self { stream, session, encrypter, records: RecordBuffer::default() }
    }
}

impl<W: AsyncWrite + Unpin> RecordWriter<W> {
    fn poll_write_records(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let RecordBuffer { memory, pending } = &mut self.records;
        while pending.start < pending.end {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &memory[pending.clone()]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => pending.start += length,
            }
        }
        *pending = 0..0;
        Poll::Ready(Ok(()))
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for RecordWriter<W> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        let writer = self.get_mut();
        if writer.records.pending.end >= BATCH_SIZE {
            ready!(writer.poll_write_records(context))?;
        }
        let content = &data[..data.len().min(MAX_CONTENT_SIZE)];
        if !content.is_empty() {
            let output = writer.records.acquire_free_memory();
            let size = writer.encrypter.encrypt_data(&writer.session, content, output)?;
            writer.records.pending.end += size;
        }
        Poll::Ready(Ok(content.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_records(context))?;
        self.records.release_unused_memory();
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Sends no `close_notify`: packets carry their sizes, so a truncated one is never delivered.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_records(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
