//! A TCP stream that reads in large blocks and records its progress.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;

use super::usage::{ConnectionGuard, Counter};

/// rustls reads 4 KiB at a time, which would make system calls the main cost.
const READ_BLOCK_SIZE: usize = 120 << 10;

/// A flag that the socket sets and a timer clears.
#[derive(Default)]
pub(super) struct ProgressFlag {
    is_set: AtomicBool,
    became_set: Notify,
}

impl ProgressFlag {
    fn set(&self) {
        if !self.is_set.swap(true, Ordering::Relaxed) {
            self.became_set.notify_one();
        }
    }

    pub fn take(&self) -> bool {
        self.is_set.swap(false, Ordering::Relaxed)
    }

    pub async fn wait_until_set(&self) {
        while !self.is_set.load(Ordering::Relaxed) {
            self.became_set.notified().await;
        }
    }
}

#[derive(Default)]
pub(super) struct Progress {
    pub received: ProgressFlag,
    pub sent: ProgressFlag,
}

pub(super) struct Socket {
    stream: TcpStream,
    progress: Arc<Progress>,
    block: Vec<u8>,
    block_offset: usize,
    _connection: ConnectionGuard,
}

impl Socket {
    pub fn new(stream: TcpStream, progress: Arc<Progress>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, progress, block: Vec::new(), block_offset: 0, _connection: ConnectionGuard::new() })
    }

    fn poll_read_block(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        ready!(self.stream.poll_read_ready(context))?;
        self.block.reserve_exact(READ_BLOCK_SIZE);
        std::pin::pin!(self.stream.read_buf(&mut self.block)).poll(context)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        if socket.block_offset == socket.block.len() {
            socket.block.clear();
            socket.block_offset = 0;
            if socket.poll_read_block(context)?.is_pending() {
                // An idle connection holds no block.
                socket.block = Vec::new();
                return Poll::Pending;
            }
            socket.progress.received.set();
            Counter::ReceivedBytes.add_count(socket.block.len());
        }
        let unread = &socket.block[socket.block_offset..];
        let length = unread.len().min(output.remaining());
        output.put_slice(&unread[..length]);
        socket.block_offset += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.progress.sent.set();
        Counter::SentBytes.add_count(length);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
