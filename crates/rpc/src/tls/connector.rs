//! The connecting side: one queue and one task for each connection in use.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, select_all};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use rustls::ClientConfig;
use stripefs_flow::{LinkCredit, LinkCredits, MAX_SMALL_BYTES};
use stripefs_protocol::Frame;
use stripefs_protocol::timing::{CONGESTION_TIMEOUT, POLL_QUIET_DURATION, SILENCE_TIMEOUT};
use stripefs_runtime::Runtime;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot, watch};

use super::admission::SERVER_MARKER;
use super::bulk_queue::BulkQueue;
use super::descriptors::{SocketGuard, wait_for_eviction};
use super::handshake::connect_tls;
use super::outbox::Outbox;
use super::socket::{Progress, SocketPair, TlsStream, split_socket};
use super::transit::{get_milliseconds, get_time_since};
use super::wire::{self, Kind, MAX_FRAME_SIZE, Packet};
use super::{TICK_INTERVAL, count_ticks, create_ticker};
use crate::credential::parse_identity;
use crate::{Credential, Lane, ReplyTiming, Role, RpcError, Transfer, Transport};

const RECONNECT_DELAY: Duration = Duration::from_millis(10);
/// The kernel repeats a lost SYN only after `SILENCE_TIMEOUT`, so further sockets try meanwhile.
const CONNECT_DELAYS: [Duration; 2] = [Duration::from_millis(300), Duration::from_millis(600)];
/// Calls fail after each `SILENCE_TIMEOUT` of a handshake, but the handshake continues for this many.
/// Otherwise a server with a backlog of handshakes would only ever complete abandoned ones.
const HANDSHAKE_TIMEOUT_COUNT: usize = 4;
/// Fills a jumbo frame. A path with a wrong MTU passes small packets, and would otherwise be taken for a congested one.
static PING_PADDING: [u8; 9000] = [0; _];

#[derive(Clone, Copy, Debug)]
pub struct TransportOptions {
    /// The number of connections to one peer that [`Lane::Data`] uses at most.
    pub data_connection_count: NonZeroU64,
    /// An unused connection is closed after this time.
    pub idle_timeout: Duration,
}

impl Default for TransportOptions {
    fn default() -> Self {
        Self {
            data_connection_count: const { NonZeroU64::new(4).unwrap() },
            idle_timeout: Duration::from_secs(30),
        }
    }
}

/// The [`Transport`] of a production node.
pub struct TlsTransport(Arc<Shared>);

struct Shared {
    config: Arc<ClientConfig>,
    options: TransportOptions,
    request_limit: usize,
    is_server: bool,
    runtime: tokio::runtime::Handle,
    bulk_queue: BulkQueue,
    send_credits: LinkCredits,
    receive_credits: LinkCredits,
    revoked_names: watch::Sender<BTreeSet<String>>,
    peer_names: Mutex<FxHashMap<SocketAddr, Arc<str>>>,
    /// Packets are queued under this lock, so a task can remove its empty channel without a race.
    channels: RwLock<FxHashMap<(SocketAddr, Lane), Arc<Channel>>>,
}

struct PendingReply {
    /// Also gets the `send_time` of the reply's packet.
    sender: oneshot::Sender<(Result<Frame, RpcError>, Option<u32>)>,
    /// The `send_time` of the request's packet.
    request_time: Arc<OnceLock<u32>>,
    /// With the `reply_size` of its [`Transfer`]. The connection holds it, because the caller may stop polling.
    credit: Option<Box<(LinkCredit, u64)>>,
}

impl PendingReply {
    /// `send_time` is that of the reply's packet.
    fn deliver_result(self, result: Result<Frame, RpcError>, send_time: u32) {
        // A refusal, or a read at the end of a file, says nothing about the link.
        if let (Some((credit, reply_size)), Ok(reply)) = (self.credit.map(|credit| *credit), &result)
            && 2 * reply.get_size() as u64 >= reply_size
        {
            credit.complete_transfer(get_time_since(send_time));
        }
        _ = self.sender.send((result, Some(send_time)));
    }
}

/// The state of one lane to one peer, across reconnections.
struct Channel {
    address: SocketAddr,
    state: Mutex<ChannelState>,
    /// Packets enter and are discarded under the lock of `state`.
    outbox: Arc<Outbox>,
    became_busy: Notify,
    received_packet_count: AtomicU64,
}

#[derive(Default)]
struct ChannelState {
    calls: FxHashMap<u64, PendingReply>,
    polls: FxHashMap<u64, PendingReply>,
    call_count: u64,
    message_count: u64,
    acknowledged_message_count: u64,
}

impl ChannelState {
    /// Returns whether the peer owes an acknowledgment, or a reply to anything but a poll.
    fn is_busy(&self) -> bool {
        !self.calls.is_empty() || self.message_count > self.acknowledged_message_count
    }

    fn is_unused(&self) -> bool {
        !self.is_busy() && self.polls.is_empty()
    }
}

impl TlsTransport {
    /// Returns a transport whose connections run on the current tokio runtime.
    pub fn new(credential: &Credential) -> Arc<Self> {
        Self::with_options(credential, TransportOptions::default())
    }

    pub fn with_options(credential: &Credential, options: TransportOptions) -> Arc<Self> {
        let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
        Arc::new(Self(Arc::new(Shared {
            config: credential.client_config.clone(),
            options,
            request_limit: wire::get_request_limit(credential.get_role()),
            is_server: credential.get_role() == Role::Server,
            runtime: tokio::runtime::Handle::current(),
            bulk_queue: BulkQueue::new(&tokio::runtime::Handle::current()),
            send_credits: LinkCredits::new(runtime.clone()),
            receive_credits: LinkCredits::new(runtime),
            revoked_names: Default::default(),
            peer_names: Mutex::default(),
            channels: RwLock::default(),
        })))
    }

    /// Refuses to send to servers with these credential names, also on open connections.
    pub fn set_revoked_names(&self, names: &BTreeSet<String>) {
        if *self.0.revoked_names.borrow() != *names {
            self.0.revoked_names.send_replace(names.clone());
        }
    }

    /// Returns the number of connections that are open or being opened.
    pub fn get_connection_count(&self) -> usize {
        self.0.channels.read().len()
    }

    fn start_call(
        &self,
        address: SocketAddr,
        lane: Lane,
        transfer: Option<Transfer>,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        if let Err(error) = wire::check_frame(&request, self.0.request_limit) {
            return Box::pin(std::future::ready(Err(RpcError::Refused {
                address,
                reason: error.to_string(),
            })));
        }
        let ((sender, receiver), request_time) = (oneshot::channel(), Arc::<OnceLock<u32>>::default());
        let (start_time, reply) = (
            get_milliseconds() as u32,
            PendingReply { sender, request_time: request_time.clone(), credit: None },
        );
        let request_size = (request.get_size() - request.header.len()) as u64;
        if let Some(Transfer { flow, reply_size, .. }) = transfer
            && request_size.max(reply_size) > MAX_SMALL_BYTES
        {
            let transport = Self(self.0.clone());
            let credits =
                if reply_size > request_size { &self.0.receive_credits } else { &self.0.send_credits };
            credits.admit_transfer(address, flow, request_size.max(reply_size), move |credit| {
                if !reply.sender.is_closed() {
                    let reply = PendingReply { credit: Some(Box::new((credit, reply_size))), ..reply };
                    transport.queue_frame(address, lane, request, Some(reply)).outbox.start_writing();
                }
            });
        } else {
            self.queue_frame(address, lane, request, Some(reply)).outbox.start_writing();
        }
        Box::pin(async move {
            let (result, reply_time) = receiver.await.map_err(|_| RpcError::ConnectionLost {
                address,
                reason: "the transport has stopped".to_owned(),
            })?;
            if let Some((&request_time, reply_time)) = request_time.get().zip(reply_time) {
                let measure_time = |start: u32, end: u32| {
                    Duration::from_millis((end.wrapping_sub(start) as i32).max(0) as u64)
                };
                ReplyTiming {
                    queue_time: measure_time(start_time, request_time),
                    hold_time: measure_time(request_time, reply_time),
                }
                .set_last();
            }
            result
        })
    }

    /// The caller must start the result's outbox, which it can do without the lock of `channels`.
    fn queue_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        frame: Frame,
        reply: Option<PendingReply>,
    ) -> Arc<Channel> {
        let kind = match (&reply, lane) {
            (None, _) => Kind::Message,
            (Some(_), Lane::Poll) => Kind::Poll,
            (Some(_), _) => Kind::Call,
        };
        let flow_key = if let Lane::Data(key) = lane { key } else { 0 };
        let lane = match lane {
            Lane::Poll => Lane::Control,
            Lane::Data(key) => Lane::Data(mix_bits(key) % self.0.options.data_connection_count),
            other => other,
        };
        self.use_channel(address, lane, |channel| channel.queue_frame(kind, flow_key, frame, reply))
    }

    /// Asks for a keepalive on the control connection, and returns the number of packets that have arrived on it.
    fn ping_peer(&self, address: SocketAddr, is_padded: bool) -> u64 {
        let header = Bytes::from_static(if is_padded { &PING_PADDING } else { &[] });
        let channel = self.use_channel(address, Lane::Control, |channel| {
            channel.queue_frame(Kind::Ping, 0, Frame { header, attachments: Vec::new() }, None)
        });
        channel.outbox.start_writing();
        channel.received_packet_count.load(Ordering::Relaxed)
    }

    fn use_channel(
        &self,
        address: SocketAddr,
        lane: Lane,
        queue_packet: impl FnOnce(&Channel),
    ) -> Arc<Channel> {
        if let Some(channel) = self.0.channels.read().get(&(address, lane)) {
            queue_packet(channel);
            return channel.clone();
        }
        let mut channels = self.0.channels.write();
        let channel = channels.entry((address, lane)).or_insert_with(|| {
            let channel = Arc::new(Channel {
                address,
                state: Mutex::default(),
                outbox: Arc::default(),
                became_busy: Notify::new(),
                received_packet_count: AtomicU64::new(0),
            });
            self.0.runtime.spawn(self.0.clone().run_channel(channel.clone(), lane));
            channel
        });
        queue_packet(channel);
        channel.clone()
    }
}

/// Spreads keys with a common stride, such as the IDs of one server's objects, over all connections.
fn mix_bits(key: u64) -> u64 {
    let mixed = (key ^ (key >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mixed >> 32
}

impl Transport for TlsTransport {
    fn call_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        self.start_call(address, lane, None, request)
    }

    fn transfer_frame(
        &self,
        address: SocketAddr,
        transfer: Transfer,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        self.start_call(address, transfer.lane, Some(transfer), request)
    }

    fn probe_port(&self, address: SocketAddr) -> BoxFuture<'static, bool> {
        Box::pin(async move {
            let _socket_guard = SocketGuard::new();
            connect_socket(address).await.is_ok()
        })
    }

    fn find_peer_name(&self, address: SocketAddr) -> Option<Arc<str>> {
        self.0.peer_names.lock().get(&address).cloned()
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        match wire::check_frame(&message, self.0.request_limit) {
            Ok(()) => self.queue_frame(address, lane, message, None).outbox.start_writing(),
            Err(error) => tracing::error!(%address, %error, "dropped a message"),
        }
    }
}

impl Shared {
    async fn run_channel(self: Arc<Self>, channel: Arc<Channel>, lane: Lane) {
        loop {
            let (progress, _socket_guard) = (Arc::new(Progress::default()), SocketGuard::new());
            let ping_peer = |is_padded| {
                if lane == Lane::Control {
                    0
                } else {
                    TlsTransport(self.clone()).ping_peer(channel.address, is_padded)
                }
            };
            let connection = Box::pin(self.connect(&channel, &progress)).await;
            let record_name = |(_, name): &(_, Arc<str>)| {
                drop(self.peer_names.lock().insert(channel.address, name.clone()))
            };
            let result = match connection.inspect(record_name) {
                Ok((stream, name)) => tokio::select! {
                    biased;
                    () = self.wait_for_revocation(&name) => {
                        let reason = format!("its credential {name:?} is revoked");
                        Err(RpcError::ConnectionLost { address: channel.address, reason })
                    }
                    result = channel.run_connection(stream, &progress, &self, ping_peer) => result,
                },
                Err(error) => Err(convert_connect_error(channel.address, &error)),
            };
            if let Err(error) = result {
                tracing::debug!(?lane, %error, "a connection failed");
                channel.fail_calls(&error);
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
            let mut channels = self.channels.write();
            if channel.state.lock().is_unused() {
                channels.remove(&(channel.address, lane));
                return;
            }
        }
    }

    async fn wait_for_revocation(&self, name: &str) {
        drop(self.revoked_names.subscribe().wait_for(|names| names.contains(name)).await);
    }

    /// Also returns the name in the server's credential.
    async fn connect(
        &self,
        channel: &Channel,
        progress: &Arc<Progress>,
    ) -> io::Result<(TlsStream, Arc<str>)> {
        let is_expected = || {
            channel.check_calls();
            true
        };
        let mut stream = tokio::select! {
            biased;
            stream = connect_socket(channel.address) => stream?,
            _ = wait_for_silence(progress, is_expected, |_| 0) => return Err(create_silence_error()),
        };
        if self.is_server {
            stream.write_u8(SERVER_MARKER).await?;
        }
        let mut handshake = pin!(self.run_handshake(split_socket(stream, progress.clone())?));
        for _ in 0..HANDSHAKE_TIMEOUT_COUNT {
            tokio::select! {
                biased;
                stream = &mut handshake => return stream,
                _ = wait_for_silence(progress, is_expected, |_| 0) => {}
            }
            channel.fail_calls(&convert_connect_error(channel.address, &create_silence_error()));
        }
        Err(create_silence_error())
    }

    async fn run_handshake(&self, socket: SocketPair) -> io::Result<(TlsStream, Arc<str>)> {
        let ((mut reader, mut writer), certificate) = connect_tls(self.config.clone(), socket).await?;
        let (_, name) =
            parse_identity(&certificate).map_err(|cause| wire::create_protocol_error(cause.to_string()))?;
        // In TLS 1.3, a refusal of this side's certificate arrives only here.
        let version = reader.read_u32().await?;
        wire::write_version(&mut writer).await?;
        wire::check_version(version)?;
        Ok(((reader, writer), name))
    }
}

impl Channel {
    fn queue_frame(&self, kind: Kind, flow_key: u64, frame: Frame, reply: Option<PendingReply>) {
        let mut state = self.state.lock();
        let was_busy = state.is_busy();
        let send_time_cell = reply.as_ref().map(|reply| reply.request_time.clone());
        let id = match reply {
            Some(reply) => {
                state.call_count += 1;
                let id = state.call_count;
                if kind == Kind::Poll { &mut state.polls } else { &mut state.calls }.insert(id, reply);
                id
            }
            None => {
                state.message_count += 1;
                0
            }
        };
        self.outbox.push_packet(Packet { send_time_cell, ..Packet::new(kind, id, frame) }, flow_key, None);
        drop(state);
        if !was_busy {
            self.became_busy.notify_one();
        }
    }

    /// Runs at each tick while the connection is busy or being opened, and returns whether it is still busy.
    fn check_calls(&self) -> bool {
        let mut state = self.state.lock();
        let credits = state.calls.values_mut().filter_map(|call| call.credit.as_deref_mut());
        credits.for_each(|(credit, _)| credit.release_if_overdue());
        state.is_busy()
    }

    /// Fails every call and drops every queued message.
    fn fail_calls(&self, error: &RpcError) {
        let mut state = self.state.lock();
        let ChannelState { calls, polls, .. } = std::mem::take(&mut *state);
        self.outbox.discard_packets();
        drop(state);
        for reply in calls.into_values().chain(polls.into_values()) {
            let _ = reply.sender.send((Err(error.clone()), None));
        }
    }

    /// Returns `Ok` once the connection has been unused for `idle_timeout`, or its descriptor is needed.
    async fn run_connection(
        &self,
        (reader, writer): TlsStream,
        progress: &Progress,
        Shared { options, bulk_queue, .. }: &Shared,
        ping_peer: impl Fn(bool) -> u64,
    ) -> Result<(), RpcError> {
        let result = tokio::select! {
            Err(error) = self.receive_replies(reader, bulk_queue) => Err(error),
            Err(error) = self.outbox.run_writer(writer, bulk_queue) => Err(error),
            result = self.monitor_peer(progress, options.idle_timeout, ping_peer) => result,
        };
        result.map_err(|error| {
            let reason = match error.kind() {
                io::ErrorKind::UnexpectedEof => "the peer closed the connection".to_owned(),
                _ => error.to_string(),
            };
            RpcError::ConnectionLost { address: self.address, reason }
        })
    }

    async fn receive_replies(
        &self,
        mut reader: impl AsyncRead + Unpin,
        bulk_queue: &BulkQueue,
    ) -> io::Result<Infallible> {
        let address = self.address;
        loop {
            let prefix = wire::read_prefix(&mut reader, MAX_FRAME_SIZE).await?;
            bulk_queue.wait_for_admission(prefix.attached_size).await;
            let send_time = prefix.send_time;
            let Packet { kind, id, frame, .. } = prefix.read_frame(&mut reader).await?;
            self.received_packet_count.fetch_add(1, Ordering::Relaxed);
            let result = match kind {
                Kind::Reply => Ok(frame),
                Kind::Abandoned => Err(RpcError::ConnectionLost {
                    address,
                    reason: "the service dropped the call".to_owned(),
                }),
                Kind::Refusal => {
                    Err(RpcError::Refused { address, reason: String::from_utf8_lossy(&frame.header).into() })
                }
                Kind::Keepalive => {
                    self.state.lock().acknowledged_message_count = id;
                    continue;
                }
                Kind::Call | Kind::Message | Kind::Poll | Kind::Ping => {
                    return Err(wire::create_protocol_error(format!("unexpected packet kind {kind:?}")));
                }
            };
            let reply = {
                let mut state = self.state.lock();
                state.calls.remove(&id).or_else(|| state.polls.remove(&id))
            };
            if let Some(reply) = reply {
                reply.deliver_result(result, send_time);
            }
        }
    }

    /// Runs a timer only while the connection is busy, so idle connections cost no CPU time.
    async fn monitor_peer(
        &self,
        progress: &Progress,
        idle_timeout: Duration,
        ping_peer: impl Fn(bool) -> u64,
    ) -> io::Result<()> {
        loop {
            if wait_for_silence(progress, || self.check_calls(), &ping_peer).await {
                return Err(create_silence_error());
            }
            let has_polls = !self.state.lock().polls.is_empty();
            tokio::select! {
                biased;
                () = self.became_busy.notified() => continue,
                () = tokio::time::sleep(if has_polls { POLL_QUIET_DURATION } else { idle_timeout }) => {}
                () = wait_for_eviction(), if !has_polls => {}
            }
            let mut state = self.state.lock();
            if !state.polls.is_empty() {
                drop(state);
                self.queue_frame(Kind::Ping, 0, Frame::default(), None);
                self.outbox.start_writing();
            } else if !has_polls && state.is_unused() {
                // The next connection counts its messages from zero.
                *state = ChannelState::default();
                // A call that is written to this connection would never get its reply.
                self.outbox.drop_writer();
                return Ok(());
            }
        }
    }
}

async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let connect_after = async |delay| {
        tokio::time::sleep(delay).await;
        let _socket_guard = SocketGuard::new();
        match TcpStream::connect(address).await {
            Ok(stream) => stream,
            // The first socket reports errors. This one may only have lacked a descriptor.
            Err(_) => std::future::pending().await,
        }
    };
    tokio::select! {
        biased;
        result = TcpStream::connect(address) => result,
        (stream, ..) = select_all(CONNECT_DELAYS.map(|delay| Box::pin(connect_after(delay)))) => Ok(stream),
    }
}

/// Returns `true` once nothing has arrived for `SILENCE_TIMEOUT`, or `false` once nothing is expected.
///
/// `ping_peer` returns the number of packets from the peer on another connection. While that rises, the timeout is
/// `CONGESTION_TIMEOUT`. Only its first call pads the ping, since the later ones cannot pass that.
async fn wait_for_silence(
    progress: &Progress,
    is_busy: impl Fn() -> bool,
    ping_peer: impl Fn(bool) -> u64,
) -> bool {
    let mut ticker = create_ticker(TICK_INTERVAL);
    let (mut silent_tick_count, mut timeout_ticks, mut packet_count) =
        (0, count_ticks(SILENCE_TIMEOUT), None);
    progress.received.take();
    while is_busy() {
        if silent_tick_count >= count_ticks(SILENCE_TIMEOUT / 2) {
            let new_count = ping_peer(packet_count.is_none());
            if packet_count.replace(new_count).is_some_and(|count| count < new_count) {
                timeout_ticks =
                    (silent_tick_count + count_ticks(SILENCE_TIMEOUT)).min(count_ticks(CONGESTION_TIMEOUT));
            }
        }
        if silent_tick_count >= timeout_ticks {
            return true;
        }
        ticker.tick().await;
        silent_tick_count += 1;
        if progress.received.take() {
            (silent_tick_count, timeout_ticks, packet_count) = (0, count_ticks(SILENCE_TIMEOUT), None);
        }
    }
    false
}

fn create_silence_error() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("the peer was silent for {SILENCE_TIMEOUT:?}"))
}

fn convert_connect_error(address: SocketAddr, error: &io::Error) -> RpcError {
    let reason = match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
        Some(rustls::Error::InvalidCertificate(cause)) => {
            format!("its certificate is not a server certificate of this credential's cluster ({cause})")
        }
        Some(rustls::Error::AlertReceived(alert)) => {
            format!("it does not accept this credential (TLS alert {alert:?})")
        }
        Some(cause) => format!("it is not a stripefs server ({cause})"),
        None if error.kind() == io::ErrorKind::Unsupported => error.to_string(),
        None => return RpcError::ConnectFailed { address, reason: error.to_string() },
    };
    RpcError::Refused { address, reason }
}
