//! Reads records in batches, and returns their data.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};

use super::buffer::RecordBuffer;
use super::session::Session;
use super::{HEADER_SIZE, parse_body_size};

pub(in crate::tls) struct RecordReader<R> {
    stream: R,
    session: Arc<dyn Session>,
    records: RecordBuffer,
    /// The data of the last record that did not fit the caller's buffer.
    overflow: Vec<u8>,
    /// The part of `overflow` that is not yet returned.
    unread: Range<usize>,
}

impl<R> RecordReader<R> {
    pub(super) fn new(stream: R, session: Arc<dyn Session>) -> Self {
        Self { stream, session, records: RecordBuffer::default(), overflow: Vec::new(), unread: 0..0 }
    }

    /// Decrypts the next record into `output`, as far as it fits. Returns `false` if it is incomplete.
    fn decrypt_record(&mut self, output: &mut ReadBuf<'_>) -> io::Result<bool> {
        let pending = &mut self.records.memory[self.records.pending.clone()];
        let size = pending.first_chunk().map(|header| HEADER_SIZE + parse_body_size(header));
        let Some(record) = size.and_then(|size| pending.get_mut(..size)) else { return Ok(false) };
        self.session.decrypt_record(record, &mut |data| {
            let (fitting, rest) = data.split_at(data.len().min(output.remaining()));
            output.put_slice(fitting);
            (self.overflow, self.unread) = (rest.to_vec(), 0..rest.len());
        })?;
        self.records.pending.start += record.len();
        Ok(true)
    }
}

impl<R: AsyncRead + Unpin> RecordReader<R> {
    fn poll_read_records(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.overflow = Vec::new();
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
                output.put_slice(&reader.overflow[reader.unread.start..][..length]);
                reader.unread.start += length;
            } else if !reader.decrypt_record(output)? {
                ready!(reader.poll_read_records(context))?;
            }
        }
        Poll::Ready(Ok(()))
    }
}
