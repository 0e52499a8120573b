use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use stripefs_protocol::Frame;
use stripefs_rpc::{Authority, Credential, Listener, Peer, Responder, Role, Service, TlsTransport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;

pub const ANY_PORT: &str = "127.0.0.1:0";

pub struct Received {
    pub peer: Peer,
    pub frame: Frame,
    pub responder: Option<Responder>,
}

/// Passes every frame to the test.
struct Recorder(mpsc::UnboundedSender<Received>);

impl Service for Recorder {
    fn handle_call(self: Arc<Self>, peer: &Peer, frame: Frame, responder: Responder) {
        let _ = self.0.send(Received { peer: peer.clone(), frame, responder: Some(responder) });
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, frame: Frame) {
        let _ = self.0.send(Received { peer: peer.clone(), frame, responder: None });
    }
}

pub struct Server {
    pub authority: Authority,
    pub address: SocketAddr,
    pub frames: mpsc::UnboundedReceiver<Received>,
    pub task: JoinHandle<()>,
}

impl Server {
    pub fn start() -> Self {
        let authority = Authority::generate().unwrap();
        let (sender, frames) = mpsc::unbounded_channel();
        let (address, task) = start_listener(&authority, Arc::new(Recorder(sender)));
        Self { authority, address, frames, task }
    }

    pub fn issue_credential(&self, role: Role) -> Credential {
        self.authority.issue_credential(role, "node-1").unwrap()
    }

    pub fn create_transport(&self) -> Arc<TlsTransport> {
        TlsTransport::new(&self.issue_credential(Role::Client))
    }

    pub async fn receive_frame(&mut self) -> Received {
        self.frames.recv().await.unwrap()
    }

    /// Replies to the next call with its own frame, and returns its sender.
    pub async fn echo_call(&mut self) -> Peer {
        let Received { peer, frame, responder } = self.receive_frame().await;
        responder.unwrap().respond_with_frame(frame);
        peer
    }
}

pub fn start_listener(authority: &Authority, service: Arc<dyn Service>) -> (SocketAddr, JoinHandle<()>) {
    let credential = authority.issue_credential(Role::Server, "server").unwrap();
    let listener = Listener::bind(ANY_PORT.parse().unwrap(), &credential).unwrap();
    (listener.get_address(), tokio::spawn(listener.serve(service)))
}

/// Returns a frame with one attachment of each size in `sizes`.
pub fn create_frame(index: usize, sizes: &[usize]) -> Frame {
    let create_data =
        |size: &usize| (0..*size).map(|offset| ((offset + index) % 251) as u8).collect::<Bytes>();
    Frame { header: index.to_string().into(), attachments: sizes.iter().map(create_data).collect() }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll).await.expect("the condition stayed false");
}

/// Passes a handshake.
const MTU: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkState {
    Normal,
    /// 16 KiB every 50 ms.
    Slow,
    Stalled,
    /// Stalls each connection at its next full buffer.
    Congested,
    /// Stalls each connection at its next read of over [`MTU`] bytes.
    WrongMtu,
}

/// A TCP proxy that imitates a saturated link or a paused server.
pub struct Proxy {
    pub address: SocketAddr,
    state: watch::Sender<LinkState>,
    byte_count: Arc<AtomicUsize>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind(ANY_PORT).await.unwrap();
        let (state, receiver) = watch::channel(LinkState::Normal);
        let (address, byte_count) = (listener.local_addr().unwrap(), Arc::<AtomicUsize>::default());
        let counter = byte_count.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (client, server) =
                    (client.into_split(), TcpStream::connect(target).await.unwrap().into_split());
                tokio::spawn(forward_bytes(client.0, server.1, receiver.clone(), counter.clone()));
                tokio::spawn(forward_bytes(server.0, client.1, receiver.clone(), counter.clone()));
            }
        });
        Self { address, state, byte_count }
    }

    /// Returns the bytes forwarded in both directions.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    pub fn set_state(&self, state: LinkState) {
        self.state.send_replace(state);
    }
}

async fn forward_bytes(
    mut source: tokio::net::tcp::OwnedReadHalf,
    mut destination: tokio::net::tcp::OwnedWriteHalf,
    mut state: watch::Receiver<LinkState>,
    byte_count: Arc<AtomicUsize>,
) -> anyhow::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let length @ 1.. = source.read(&mut buffer).await? {
        if length > MTU {
            state.wait_for(|state| *state != LinkState::WrongMtu).await?;
        }
        if length == buffer.len() {
            state.wait_for(|state| *state != LinkState::Congested).await?;
        }
        if *state.wait_for(|state| *state != LinkState::Stalled).await? == LinkState::Slow {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        byte_count.fetch_add(length, Ordering::Relaxed);
        destination.write_all(&buffer[..length]).await?;
    }
    Ok(())
}
