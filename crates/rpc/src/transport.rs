//! The interface between services and the network.

use std::cell::Cell;
use std::future::Future;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use rustc_hash::FxBuildHasher;
use stripefs_flow::{Credit, Flow};
use stripefs_protocol::{Call, DecodeError, Frame};

/// Selects one of the connections to a peer, so that small messages never queue behind file data.
/// Frames on one lane arrive in order, unless the connection breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    /// A call that the service holds until an event occurs. It shares the connection of `Control`, but costs no
    /// keepalives, so a silent peer is noticed up to `POLL_QUIET_DURATION` later.
    Poll,
    /// Application data. The transport maps each key to one of a bounded number of connections.
    Data(u64),
    Background,
}

/// How a call that may carry or fetch file data waits for the network.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub lane: Lane,
    pub flow: Flow,
    /// The file data that the reply is expected to have.
    pub reply_size: u64,
}

/// The parts of a call's duration that were not spent in the network.
#[derive(Clone, Copy, Debug)]
pub struct ReplyTiming {
    /// The request waited in this process for link credit, a connection or the socket.
    pub queue_time: Duration,
    /// The peer had the request.
    pub hold_time: Duration,
}

thread_local! {
    static LAST_REPLY_TIMING: Cell<Option<ReplyTiming>> = const { Cell::new(None) };
}

impl ReplyTiming {
    /// Returns the timing of the call whose future has just completed on this thread, if its transport measures it.
    pub fn get_last() -> Option<Self> {
        LAST_REPLY_TIMING.get()
    }

    /// Precedes the poll of a call whose transport may not measure it.
    pub fn clear_last() {
        LAST_REPLY_TIMING.set(None);
    }

    pub fn set_last(self) {
        LAST_REPLY_TIMING.set(Some(self));
    }
}

/// What a certificate entitles its holder to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    Client,
    Administrator,
    Server,
}

/// The authenticated sender of a frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub role: Role,
    pub name: Arc<str>,
    pub address: SocketAddr,
}

impl Peer {
    /// Returns a number that all connections of one credential on one machine share.
    pub fn get_host_key(&self) -> u64 {
        FxBuildHasher.hash_one((self.address.ip(), &self.name))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    /// The request was not sent.
    #[error("cannot connect to {address}: {reason}")]
    ConnectFailed { address: SocketAddr, reason: String },
    /// The request may have been executed.
    #[error("lost the connection to {address}: {reason}")]
    ConnectionLost { address: SocketAddr, reason: String },
    /// The credential, wire version or frame size was refused. A retry cannot succeed.
    #[error("{address} refused the request: {reason}")]
    Refused { address: SocketAddr, reason: String },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError<E> {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Service(E),
}

/// Sends frames to other nodes, connecting on demand.
pub trait Transport: Send + Sync + 'static {
    /// Queues `request` before it returns. The call has no timeout while the peer shows signs of life,
    /// and fails once the peer has been silent for `SILENCE_TIMEOUT`.
    fn call_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>>;

    /// Like [`Self::call_frame`], but a large transfer first waits for the credit of the network's links, so later
    /// frames can pass it.
    fn transfer_frame(
        &self,
        address: SocketAddr,
        transfer: Transfer,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        self.call_frame(address, transfer.lane, request)
    }

    /// Queues a one-way message without blocking. It is dropped if the connection fails.
    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame);

    /// Returns whether `address` accepts a new connection. The future has no timeout.
    fn probe_port(&self, _address: SocketAddr) -> BoxFuture<'static, bool> {
        Box::pin(std::future::ready(true))
    }

    /// Returns the name in the credential of the last peer at `address`.
    fn find_peer_name(&self, _address: SocketAddr) -> Option<Arc<str>> {
        None
    }
}

impl dyn Transport {
    /// See [`Transport::transfer_frame`].
    pub fn transfer_data<C: Call>(
        &self,
        address: SocketAddr,
        transfer: Transfer,
        call: C,
    ) -> impl Future<Output = Result<C::Response, CallError<C::Error>>> + Send + use<C> {
        let reply = self.transfer_frame(address, transfer, Frame::encode::<C::Request>(&call.into()));
        async move { decode_reply::<C>(reply.await?) }
    }

    pub fn call<C: Call>(
        &self,
        address: SocketAddr,
        lane: Lane,
        call: C,
    ) -> impl Future<Output = Result<C::Response, CallError<C::Error>>> + Send + use<C> {
        let reply = self.call_frame(address, lane, Frame::encode::<C::Request>(&call.into()));
        async move { decode_reply::<C>(reply.await?) }
    }
}

pub(crate) fn decode_reply<C: Call>(reply: Frame) -> Result<C::Response, CallError<C::Error>> {
    let result: Result<C::Response, C::Error> = reply.decode().map_err(RpcError::from)?;
    result.map_err(CallError::Service)
}

/// Answers one call, from any thread. Dropping it fails the call with [`RpcError::ConnectionLost`].
pub struct Responder {
    send_reply: Box<dyn FnOnce(Frame) + Send + Sync>,
    connection: Option<Weak<dyn Send + Sync>>,
}

impl Responder {
    pub fn new(send_reply: impl FnOnce(Frame) + Send + Sync + 'static) -> Self {
        Self { send_reply: Box::new(send_reply), connection: None }
    }

    /// The call counts as abandoned once `connection` is dropped.
    pub fn with_connection(self, connection: Weak<dyn Send + Sync>) -> Self {
        Self { connection: Some(connection), ..self }
    }

    /// Returns whether no reply can reach the caller any more.
    pub fn is_abandoned(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.strong_count() == 0)
    }

    pub fn respond<C: Call>(self, result: Result<C::Response, C::Error>) {
        self.respond_with_frame(Frame::encode(&result));
    }

    pub fn respond_with_frame(self, reply: Frame) {
        (self.send_reply)(reply);
    }
}

/// Receives frames. Its methods run on the connection's reader, in order, and must not block.
pub trait Service: Send + Sync + 'static {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder);
    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame);

    /// Gets the messages with file data. `credit` limits the listener's memory, so keep it until that data is stored.
    fn handle_data_message(self: Arc<Self>, peer: &Peer, message: Frame, _credit: Credit) {
        self.handle_message(peer, message);
    }

    /// Returns the most file data that the reply to `request` can have. The call waits until the listener has that memory.
    fn estimate_reply_size(&self, _request: &Frame) -> u64 {
        0
    }

    /// Gets samples of how long the file data of `peer` has waited in sockets and on links.
    fn record_transit_delay(&self, _peer: &Peer, _delay: Duration) {}
}

/// Replies to each call with its request, for tests of a transport or of a wrapping service.
#[cfg(any(test, feature = "testing"))]
pub struct EchoService;

#[cfg(any(test, feature = "testing"))]
impl Service for EchoService {
    fn handle_call(self: Arc<Self>, _: &Peer, request: Frame, responder: Responder) {
        responder.respond_with_frame(request);
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}
