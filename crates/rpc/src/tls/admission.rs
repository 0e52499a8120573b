//! Keeps a burst of handshakes from delaying established connections and other servers.
//!
//! Before TLS, a server that connects sends [`SERVER_MARKER`], and skips the queue. The marker is not
//! authenticated, so it decides nothing else. A queued peer receives [`PADDING`] as a sign of life.

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::create_ticker;

/// No TLS record starts with either byte.
pub(super) const SERVER_MARKER: u8 = 1;
pub(super) const PADDING: u8 = 0;
const PADDING_INTERVAL: Duration = Duration::from_millis(300);
/// The handshakes that may start before every other task that is ready has run.
const HANDSHAKE_BATCH_SIZE: usize = 16;

/// Waits for the peer's first byte, and consumes it if it is the marker.
pub(super) async fn read_server_marker(stream: &mut TcpStream) -> io::Result<bool> {
    let mut first_byte = [0];
    stream.peek(&mut first_byte).await?;
    Ok(first_byte == [SERVER_MARKER] && stream.read_u8().await? == SERVER_MARKER)
}

pub(super) struct HandshakeQueue(pub Semaphore);

impl Default for HandshakeQueue {
    fn default() -> Self {
        Self(Semaphore::new(HANDSHAKE_BATCH_SIZE))
    }
}

impl HandshakeQueue {
    /// No permit is held during a round trip, so a slow peer delays no other.
    pub async fn wait_for_admission(&self, stream: &mut TcpStream) -> io::Result<()> {
        let (mut acquisition, mut ticker) = (pin!(self.0.acquire()), create_ticker(PADDING_INTERVAL));
        let _permit = loop {
            tokio::select! {
                biased;
                permit = &mut acquisition => break permit,
                _ = ticker.tick() => stream.write_u8(PADDING).await?,
            }
        };
        tokio::task::yield_now().await;
        Ok(())
    }
}
