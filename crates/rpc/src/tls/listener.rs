//! The accepting side: authenticates peers, passes their frames to a service and returns its replies.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rustls::ServerConfig;
use stripefs_flow::MAX_SMALL_BYTES;
use stripefs_protocol::Frame;
use stripefs_protocol::timing::{KEEPALIVE_INTERVAL, SILENCE_TIMEOUT};
use stripefs_runtime::Runtime;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::admission::{HandshakeQueue, read_server_marker};
use super::bulk_queue::BulkQueue;
use super::descriptors::{DESCRIPTOR_LIMIT, SocketGuard, has_spare_descriptor, wait_for_eviction};
use super::handshake::accept_tls;
use super::memory::{CallCredit, ConnectionMemory, ListenerMemory, MAX_DATA_BYTES};
use super::outbox::Outbox;
use super::send_batch::{batch_sends, finish_packet};
use super::socket::{Progress, SocketPair, TlsStream, split_socket};
use super::transit::{TransitMeter, get_milliseconds};
use super::wire::{self, Kind, MAX_FRAME_SIZE, Packet};
use super::{TICK_INTERVAL, count_ticks, create_ticker, sleep_in_ticks};
use crate::credential::parse_identity;
use crate::{Credential, Peer, Responder, Role, Service};

/// The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
/// A peer in the backlog gets no sign of life, so this many are accepted before other tasks run.
const ACCEPT_BATCH_SIZE: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection without progress is closed. The connecting side closes an idle one earlier.
pub(super) const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(90);

/// A listening socket for mutual TLS.
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    config: Arc<ServerConfig>,
    pub(super) handshakes: Arc<HandshakeQueue>,
    pub(super) max_data_bytes: u64,
    stall_signal: Arc<Notify>,
}

impl Listener {
    /// Listens on `address`, on the current tokio runtime. `credential` must have [`Role::Server`].
    pub fn bind(address: SocketAddr, credential: &Credential) -> io::Result<Self> {
        let role = credential.get_role();
        if role != Role::Server {
            let reason = format!("listening needs a credential with role Server, but its role is {role:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let socket = socket.listen(ACCEPT_BACKLOG)?;
        Ok(Self {
            address: socket.local_addr()?,
            socket,
            config: credential.server_config.clone(),
            handshakes: Arc::default(),
            max_data_bytes: MAX_DATA_BYTES,
            stall_signal: Arc::default(),
        })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns a signal that wakes its waiters while no connection could be accepted for `SILENCE_TIMEOUT`.
    pub fn get_stall_signal(&self) -> Arc<Notify> {
        self.stall_signal.clone()
    }

    /// Never returns. Dropping the future closes the socket and all its connections.
    pub async fn serve(self, service: Arc<dyn Service>) {
        self.serve_with_client_runtime(service, Handle::current()).await;
    }

    /// Like [`Self::serve`], but only the connections of servers run on the current runtime.
    pub async fn serve_with_client_runtime(self, service: Arc<dyn Service>, client_runtime: Handle) {
        let Self { socket, address, config, handshakes, max_data_bytes, stall_signal } = self;
        let memory = ListenerMemory::new(Runtime::from_tokio(Handle::current()), max_data_bytes);
        let bulk_queue = BulkQueue::new(&client_runtime);
        let shared = Arc::new(Shared { config, handshakes, bulk_queue, memory, service, client_runtime });
        let (mut connections, mut stalled_tick_count) = (JoinSet::new(), 0);
        let wait_for_tick = |stalled_tick_count: &mut u128| {
            *stalled_tick_count += 1;
            if *stalled_tick_count > count_ticks(SILENCE_TIMEOUT) {
                stall_signal.notify_waiters();
            }
            tokio::time::sleep(TICK_INTERVAL)
        };
        loop {
            for _ in 0..ACCEPT_BATCH_SIZE {
                while connections.try_join_next().is_some() {}
                if !has_spare_descriptor() {
                    let limit = *DESCRIPTOR_LIMIT;
                    tracing::warn!(%address, limit, "accepting no connections; raise the limit of open files");
                }
                while !has_spare_descriptor() {
                    wait_for_tick(&mut stalled_tick_count).await;
                }
                match tokio::task::unconstrained(socket.accept()).await {
                    Ok((stream, address)) => {
                        stalled_tick_count = 0;
                        connections.spawn(accept_connection(
                            shared.clone(),
                            stream,
                            address,
                            SocketGuard::new(),
                        ));
                    }
                    Err(error) => {
                        tracing::warn!(%address, %error, "cannot accept a connection");
                        wait_for_tick(&mut stalled_tick_count).await;
                    }
                }
            }
            tokio::task::yield_now().await;
        }
    }
}

struct Shared {
    config: Arc<ServerConfig>,
    handshakes: Arc<HandshakeQueue>,
    bulk_queue: BulkQueue,
    memory: ListenerMemory,
    service: Arc<dyn Service>,
    client_runtime: Handle,
}

async fn accept_connection(
    shared: Arc<Shared>,
    mut stream: TcpStream,
    address: SocketAddr,
    _guard: SocketGuard,
) {
    let serve = async {
        let is_server = tokio::select! {
            biased;
            result = read_server_marker(&mut stream) => result?,
            () = sleep_in_ticks(HANDSHAKE_TIMEOUT) => return Err(io::ErrorKind::TimedOut.into()),
        };
        if is_server {
            return Box::pin(serve_connection(&shared, stream, address)).await;
        }
        let (stream, client_runtime, mut task) =
            (stream.into_std()?, shared.client_runtime.clone(), JoinSet::new());
        let serve_client = async move {
            let mut stream = TcpStream::from_std(stream)?;
            shared.handshakes.wait_for_admission(&mut stream).await?;
            serve_connection(&shared, stream, address).await
        };
        task.spawn_on(serve_client, &client_runtime);
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    };
    let Err(error) = serve.await;
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::Unsupported => {
            tracing::warn!(%address, %error, "refused a connection");
        }
        _ => tracing::debug!(%address, %error, "a connection ended"),
    }
}

async fn serve_connection(shared: &Shared, stream: TcpStream, address: SocketAddr) -> io::Result<Infallible> {
    let progress = Arc::new(Progress::default());
    let socket = split_socket(stream, progress.clone())?;
    let ((reader, writer), peer) = tokio::select! {
        biased;
        result = Box::pin(run_handshake(shared.config.clone(), socket, address)) => result?,
        () = sleep_in_ticks(HANDSHAKE_TIMEOUT) => return Err(io::ErrorKind::TimedOut.into()),
    };
    let connection = Arc::new(Connection::new(shared.memory.add_connection(&peer)));
    let mut receive = pin!(connection.receive_requests(reader, &peer, shared));
    tokio::select! {
        result = poll_fn(|context| batch_sends(|| receive.as_mut().poll(context))) => result,
        result = connection.outbox.run_writer(writer, &shared.bulk_queue) => result,
        result = connection.send_keepalives(&progress, peer.role) => result,
    }
}

async fn run_handshake(
    config: Arc<ServerConfig>,
    socket: SocketPair,
    address: SocketAddr,
) -> io::Result<(TlsStream, Peer)> {
    let ((mut reader, mut writer), certificate) = accept_tls(config, socket).await?;
    let (role, name) =
        parse_identity(&certificate).map_err(|cause| wire::create_protocol_error(cause.to_string()))?;
    wire::write_version(&mut writer).await?;
    wire::check_version(reader.read_u32().await?)?;
    Ok(((reader, writer), Peer { role, name, address }))
}

struct Connection {
    outbox: Arc<Outbox>,
    memory: ConnectionMemory,
    message_count: AtomicU64,
    packet_count: AtomicU64,
    /// The part of the held memory that belongs to unanswered polls.
    poll_size: AtomicU64,
    /// A call has credit, and has not arrived completely.
    is_receiving_call: AtomicBool,
}

impl Connection {
    fn new(memory: ConnectionMemory) -> Self {
        let (outbox, message_count, packet_count, poll_size, is_receiving_call) = Default::default();
        Self { outbox, memory, message_count, packet_count, poll_size, is_receiving_call }
    }

    async fn receive_requests(
        self: &Arc<Self>,
        mut reader: impl AsyncRead + Unpin,
        peer: &Peer,
        Shared { service, bulk_queue, .. }: &Shared,
    ) -> io::Result<Infallible> {
        let mut transit = TransitMeter::default();
        loop {
            let prefix = wire::read_prefix(&mut reader, wire::get_request_limit(peer.role)).await?;
            let (send_time, prefix_time) = (prefix.send_time, get_milliseconds());
            transit.record_prefix(send_time, prefix_time);
            let mut credit = None;
            if matches!(prefix.kind, Kind::Call | Kind::Poll) || prefix.attached_size > 0 {
                let credit = credit.insert(self.memory.admit_call(prefix.get_frame_size()).await);
                self.memory.reserve_data(credit, prefix.attached_size as u64).await;
                transit.record_pause(prefix_time, get_milliseconds());
            }
            bulk_queue.wait_for_admission(prefix.attached_size).await;
            self.is_receiving_call.store(credit.is_some(), Ordering::Relaxed);
            let read_time = get_milliseconds();
            let Packet { kind, id, frame, .. } = prefix.read_frame(&mut reader).await?;
            // The wait for credit is part of the time for which this side holds the call.
            let time_offset = send_time.wrapping_sub((prefix_time + get_milliseconds() - read_time) as u32);
            self.is_receiving_call.store(false, Ordering::Relaxed);
            self.packet_count.fetch_add(1, Ordering::Relaxed);
            let has_data = !frame.attachments.is_empty();
            if has_data && let Some(delay) = transit.take_delay(send_time, get_milliseconds()) {
                service.record_transit_delay(peer, delay);
            }
            match (kind, credit) {
                (Kind::Call | Kind::Poll, Some(mut credit)) => {
                    if !has_data {
                        self.memory.reserve_data(&mut credit, service.estimate_reply_size(&frame)).await;
                        transit.record_pause(prefix_time, get_milliseconds());
                    }
                    let poll_size = if kind == Kind::Poll { credit.get_size() } else { 0 };
                    self.poll_size.fetch_add(poll_size, Ordering::Relaxed);
                    let (connection, credit) = (Arc::downgrade(self), Some(credit));
                    let call = PendingCall { connection, id, time_offset, poll_size, reply: None, credit };
                    let connection = call.connection.clone();
                    let responder =
                        Responder::new(|reply| call.send_reply(reply)).with_connection(connection);
                    service.clone().handle_call(peer, frame, responder);
                }
                (Kind::Ping, _) => drop(self.message_count.fetch_add(1, Ordering::Relaxed)),
                (Kind::Message, credit) => {
                    self.message_count.fetch_add(1, Ordering::Relaxed);
                    match credit.and_then(CallCredit::into_data_credit) {
                        Some(credit) => service.clone().handle_data_message(peer, frame, credit),
                        None => service.clone().handle_message(peer, frame),
                    }
                }
                _ => return Err(wire::create_protocol_error(format!("unexpected packet kind {kind:?}"))),
            }
            finish_packet(has_data);
        }
    }

    /// Shows that this process runs while the peer waits for a reply or sends data.
    async fn send_keepalives(&self, progress: &Progress, role: Role) -> io::Result<Infallible> {
        let mut ticker = create_ticker(TICK_INTERVAL);
        let (mut inactive_tick_count, mut stalled_tick_count) = (0, 0);
        let (mut acknowledged_count, mut last_packet_count) = (0, 0);
        // The peer has waited for a sign of life since `quiet_since` at most.
        let (mut tick_time, mut quiet_since) = (Instant::now(), Instant::now());
        while inactive_tick_count < count_ticks(INACTIVITY_TIMEOUT) {
            ticker.tick().await;
            let (has_received, has_sent) = (progress.received.take(), progress.sent.take());
            inactive_tick_count = if has_received || has_sent { 0 } else { inactive_tick_count + 1 };
            let is_stalled = (self.is_receiving_call.load(Ordering::Relaxed) && !has_received)
                || (self.outbox.has_packets() && !has_sent);
            stalled_tick_count = if is_stalled { stalled_tick_count + 1 } else { 0 };
            if stalled_tick_count >= count_ticks(SILENCE_TIMEOUT) && self.memory.is_exhausted() {
                let reason = "the peer has stalled while other connections wait for memory";
                return Err(io::Error::new(io::ErrorKind::TimedOut, reason));
            }
            let message_count = self.message_count.load(Ordering::Relaxed);
            let held_bytes = self.memory.get_held_bytes();
            let has_pending_reply = held_bytes > self.poll_size.load(Ordering::Relaxed);
            let last_tick_time = std::mem::replace(&mut tick_time, Instant::now());
            if has_sent {
                quiet_since = last_tick_time;
            }
            let packet_count = self.packet_count.load(Ordering::Relaxed);
            let has_new_packet = std::mem::replace(&mut last_packet_count, packet_count) != packet_count;
            // The next part of a packet on a congested link may be late, so it gets its keepalive at once.
            let needs_keepalive = (has_received && !has_new_packet && !has_sent)
                || (has_pending_reply && tick_time - quiet_since >= KEEPALIVE_INTERVAL);
            if (needs_keepalive || message_count > acknowledged_count) && !self.outbox.has_queued_keepalive()
            {
                acknowledged_count = message_count;
                self.queue_packet(Packet::new(Kind::Keepalive, message_count, Frame::default()), None);
            } else if !(has_received || has_sent || has_pending_reply) {
                let wait = tokio::time::timeout(INACTIVITY_TIMEOUT, progress.received.wait_until_set());
                tokio::select! {
                    biased;
                    result = wait => result?,
                    // A client repeats a call that crosses the close. A server's message would be lost.
                    () = wait_for_eviction(), if role != Role::Server && held_bytes == 0 => break,
                }
                ticker.reset();
                (tick_time, quiet_since) = (Instant::now(), Instant::now());
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    fn queue_packet(&self, packet: Packet, mut credit: Option<CallCredit>) {
        let size = packet.frame.get_size() as u64;
        credit.iter_mut().for_each(|credit| credit.cover_reply(size));
        // Replies need no order, so the small ones have a flow of their own.
        self.outbox.push_packet(packet, (size > MAX_SMALL_BYTES).into(), credit);
        self.outbox.start_writing();
    }
}

/// Queues the call's one answer when it is dropped.
struct PendingCall {
    connection: std::sync::Weak<Connection>,
    id: u64,
    time_offset: u32,
    poll_size: u64,
    reply: Option<Frame>,
    credit: Option<CallCredit>,
}

impl PendingCall {
    fn send_reply(mut self, reply: Frame) {
        self.reply = Some(reply);
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        let Some(connection) = self.connection.upgrade() else { return };
        connection.poll_size.fetch_sub(self.poll_size, Ordering::Relaxed);
        let (kind, frame) = match self.reply.take() {
            None => (Kind::Abandoned, Frame::default()),
            Some(reply) => match wire::check_frame(&reply, MAX_FRAME_SIZE) {
                Ok(()) => (Kind::Reply, reply),
                Err(error) => {
                    let header = format!("in its reply, {error}").into();
                    (Kind::Refusal, Frame { header, attachments: Vec::new() })
                }
            },
        };
        connection.queue_packet(
            Packet { time_offset: self.time_offset, ..Packet::new(kind, self.id, frame) },
            self.credit.take(),
        );
    }
}
