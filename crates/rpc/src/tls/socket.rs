//! A TCP stream that records its progress.

use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;

use super::record::{RecordReader, RecordWriter};
use super::usage::{ConnectionGuard, Counter};

const MAX_UNSENT_BYTES: libc::c_int = 512 << 10;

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

/// One direction of a connection.
pub(super) struct Socket<Half> {
    half: Half,
    progress: Arc<Progress>,
    /// Only the read half has it.
    _connection: Option<ConnectionGuard>,
}

pub(super) type SocketPair = (Socket<OwnedReadHalf>, Socket<OwnedWriteHalf>);
pub(super) type TlsStream = (RecordReader<Socket<OwnedReadHalf>>, RecordWriter<Socket<OwnedWriteHalf>>);

/// Keeps a backlog in the outbox, where a small packet can pass it, instead of in the socket.
fn limit_unsent_bytes(stream: &TcpStream) -> io::Result<()> {
    let (value, length) =
        (std::ptr::from_ref(&MAX_UNSENT_BYTES).cast(), size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the option reads one `c_int`.
    match unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, value, length)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(super) fn split_socket(stream: TcpStream, progress: Arc<Progress>) -> io::Result<SocketPair> {
    stream.set_nodelay(true)?;
    limit_unsent_bytes(&stream)?;
    let (reader, writer) = stream.into_split();
    Ok((
        Socket { half: reader, progress: progress.clone(), _connection: Some(ConnectionGuard::new()) },
        Socket { half: writer, progress, _connection: None },
    ))
}

impl AsyncRead for Socket<OwnedReadHalf> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let capacity = output.remaining();
        ready!(Pin::new(&mut self.half).poll_read(context, output))?;
        Counter::ReceivedBytes.add_count(capacity - output.remaining());
        self.progress.received.set();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket<OwnedWriteHalf> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.half).poll_write(context, data))?;
        self.progress.sent.set();
        Counter::SentBytes.add_count(length);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.half).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.half).poll_shutdown(context)
    }
}
