//! Reads records in batches, and returns their data.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};

use super::buffer::RecordBuffer;
use super::cipher::{Decrypter, get_plaintext_size};
use super::session::Session;
use super::{HEADER_SIZE, parse_body_size};

pub(in crate::tls) struct RecordReader<R> {
    stream: R,
    session: Arc<Session>,
    decrypter: Decrypter,
    records: RecordBuffer,
    /// The data in `records` that was decrypted in place, and is not yet returned.
    unread: Range<usize>,
}

impl<R> RecordReader<R> {
    pub(super) fn new(stream: R, session: Arc<Session>, decrypter: Decrypter) -> Self {
        Self { stream, session, decrypter, records: RecordBuffer::default(), unread: 0..0 }
    }

    /// Decrypts the next record into `output` if it fits, and otherwise in place. Returns `false` if it is incomplete.
    fn decrypt_record(&mut self, output: &mut ReadBuf<'_>) -> io::Result<bool> {
        let pending = &mut self.records.memory[self.records.pending.clone()];
        let size = pending.first_chunk().map(|header| HEADER_SIZE + parse_body_size(header));
        let Some(record) = size.and_then(|size| pending.get_mut(..size)) else { return Ok(false) };
        let plaintext_size = get_plaintext_size(record.len());
        if plaintext_size <= output.remaining() {
            // SAFETY: the decrypter reads only the bytes that it has written, and initializes all of them if it succeeds.
            let size = unsafe {
                let plaintext = output.unfilled_mut()[..plaintext_size].assume_init_mut();
                let size = self.decrypter.decrypt_record(&self.session, record, Some(plaintext))?;
                output.assume_init(size);
                size
            };
            output.advance(size);
        } else {
            let start = self.records.pending.start + HEADER_SIZE;
            self.unread = start..start + self.decrypter.decrypt_record(&self.session, record, None)?;
        }
        self.records.pending.start += record.len();
        Ok(true)
    }
}

impl<R: AsyncRead + Unpin> RecordReader<R> {
    fn poll_read_records(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.records.move_pending_to_start();
        let mut input = ReadBuf::new(self.records.acquire_free_memory());
        let result = Pin::new(&mut self.stream).poll_read(context, &mut input)?;
        let length = input.filled().len();
        self.records.pending.end += length;
        self.records.release_unused_memory();
        result.map(|()| if length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for RecordReader<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (reader, capacity) = (self.get_mut(), output.remaining());
        while capacity > 0 && output.remaining() == capacity {
            if !reader.unread.is_empty() {
                let length = reader.unread.len().min(capacity);
                output.put_slice(&reader.records.memory[reader.unread.start..][..length]);
                reader.unread.start += length;
            } else if !reader.decrypt_record(output)? {
                ready!(reader.poll_read_records(context))?;
            }
        }
        Poll::Ready(Ok(()))
    }
}
