//! A [`Transport`] with seeded latency, loss, duplication, reordering and partitions.
//!
//! It is harsher than TCP: a frame can arrive long after its call has failed, and more than once.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{MetadataRequest, SessionRequest};
use stripefs_protocol::storage::StorageRequest;
use stripefs_protocol::timing::{POLL_QUIET_DURATION, SILENCE_TIMEOUT};
use stripefs_rpc::{Lane, Peer, Responder, Role, RpcError, Service, Transport};
use tokio::sync::mpsc;

use super::link::{Direction, HostLink, LinkDelay};
use super::listener::{Connections, Delivery, Listener};
use super::trace::{describe_message, describe_reply, describe_request};
use super::{DiskObserver, Executor, Process, Time};

const TICK_COUNT: u32 = 10;
const DATA_CONNECTION_COUNT: u64 = 4;
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

/// A machine. Its address is only a label, and never reaches a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Host {
    Metadata(usize),
    Storage(usize),
    Client(usize),
    Administrator,
}

impl Host {
    pub fn get_address(self) -> SocketAddr {
        let (group, index) = match self {
            Self::Metadata(index) => (1, index),
            Self::Storage(index) => (2, index),
            Self::Client(index) => (3, index),
            Self::Administrator => (4, 0),
        };
        ([127, (index >> 8) as u8, group, index as u8], 1).into()
    }

    fn from_address(address: SocketAddr) -> Self {
        match address {
            SocketAddr::V4(address) if address.ip().octets()[2] == 1 => {
                Self::Metadata(address.ip().octets()[3].into())
            }
            SocketAddr::V4(address) if address.ip().octets()[2] == 2 => {
                Self::Storage(address.ip().octets()[3].into())
            }
            // The server that stands for the lost disks after a restore never listens.
            _ if address.ip().is_unspecified() => Self::Storage(u8::MAX.into()),
            _ => panic!("no server has the address {address}"),
        }
    }

    pub(super) fn get_role(self) -> Role {
        match self {
            Self::Metadata(_) | Self::Storage(_) => Role::Server,
            Self::Client(_) => Role::Client,
            Self::Administrator => Role::Administrator,
        }
    }
}

/// Probabilities for each frame.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PacketFaults {
    pub loss: f64,
    pub duplication: f64,
    pub delay: f64,
}

#[derive(Default)]
struct NetworkState {
    listeners: FxHashMap<Host, Listener>,
    /// How many faults block each direction of a link.
    blocked_links: FxHashMap<(Host, Host), usize>,
    last_arrivals: FxHashMap<(Host, Host, Lane), Time>,
    faults: PacketFaults,
    /// The current delay of each host that has had one.
    slow_uplinks: FxHashMap<Host, SlowUplink>,
    links: FxHashMap<Host, HostLink>,
}

/// Delays a host's requests, while their connections show signs of life.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SlowUplink {
    pub delay: Duration,
    /// Otherwise only the data connections are slow.
    pub includes_control: bool,
    /// `None` delays the requests to all hosts.
    pub only_destination: Option<Host>,
}

pub(crate) struct Network {
    executor: Arc<Executor>,
    /// Runs the frames in flight, which outlive their senders.
    process: Arc<Process>,
    max_latency_milliseconds: f64,
    drops_session_closes: bool,
    observer: Arc<DiskObserver>,
    state: Mutex<NetworkState>,
}

impl Network {
    pub fn new(
        executor: &Arc<Executor>,
        observer: Arc<DiskObserver>,
        drops_session_closes: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            executor: executor.clone(),
            process: executor.start_process("network"),
            drops_session_closes,
            observer,
            max_latency_milliseconds: *executor.random.choose_item(&[0.2, 2.0, 15.0]),
            state: Mutex::default(),
        })
    }

    pub fn create_transport(self: &Arc<Self>, host: Host, process: &Arc<Process>) -> Arc<dyn Transport> {
        let peer =
            Peer { role: host.get_role(), name: format!("{host:?}").into(), address: host.get_address() };
        Arc::new(Endpoint {
            network: self.clone(),
            host,
            peer,
            process: process.clone(),
            connections: Connections::default(),
        })
    }

    /// Passes the frames for `host` to `service` until `process` crashes.
    pub fn start_listener(&self, host: Host, process: &Arc<Process>, service: Arc<dyn Service>) {
        let _previous = self.state.lock().listeners.insert(host, Listener::start(process, service));
    }

    pub fn set_packet_faults(&self, faults: PacketFaults) {
        self.state.lock().faults = faults;
    }

    pub fn set_slow_uplink(&self, host: Host, uplink: SlowUplink) {
        self.state.lock().slow_uplinks.insert(host, uplink);
    }

    pub fn set_link_rate(&self, host: Host, rate: Option<u64>) {
        self.state.lock().links.entry(host).or_default().rate = rate;
    }

    pub fn set_send_delay(&self, host: Host, delay: Duration) {
        self.state.lock().links.entry(host).or_default().send_delay = delay;
    }

    /// Returns how long `frame` spends on the links of both hosts.
    fn queue_on_links(
        &self,
        route @ (source, destination, lane): (Host, Host, Lane),
        frame: Option<&Frame>,
    ) -> LinkDelay {
        let size =
            frame.filter(|_| lane != Lane::Control).map_or(0, |frame| frame.get_size() - frame.header.len());
        let (now, links) = (self.executor.get_time(), &mut self.state.lock().links);
        let [sent, received] =
            [(source, Direction::Send), (destination, Direction::Receive)].map(|(host, direction)| {
                links.entry(host).or_default().queue_frame(direction, route, size as u64, now)
            });
        LinkDelay { queueing: sent.max(received), constant: links[&source].send_delay }
    }

    /// Returns whether any client has a slow link now.
    pub fn has_slow_uplink(&self) -> bool {
        self.state.lock().slow_uplinks.values().any(|uplink| !uplink.delay.is_zero())
    }

    fn get_uplink_delay(&self, (source, destination, lane): (Host, Host, Lane)) -> Duration {
        let uplink = self.state.lock().slow_uplinks.get(&source).copied();
        let uplink = uplink.filter(|uplink| uplink.only_destination.is_none_or(|host| host == destination));
        let uplink = uplink.filter(|uplink| uplink.includes_control || matches!(lane, Lane::Data(_)));
        uplink.unwrap_or_default().delay
    }

    pub fn block_link(&self, source: Host, destination: Host) {
        *self.state.lock().blocked_links.entry((source, destination)).or_default() += 1;
    }

    pub fn unblock_link(&self, source: Host, destination: Host) {
        self.state.lock().blocked_links.entry((source, destination)).and_modify(|count| *count -= 1);
    }

    pub fn is_connected(&self, first: Host, second: Host) -> bool {
        !self.is_blocked(first, second) && !self.is_blocked(second, first)
    }

    fn is_blocked(&self, source: Host, destination: Host) -> bool {
        self.state.lock().blocked_links.get(&(source, destination)).is_some_and(|count| *count > 0)
    }

    fn find_listener(&self, host: Host) -> Option<Listener> {
        self.state.lock().listeners.get(&host).filter(|listener| !listener.process.has_crashed()).cloned()
    }

    /// Runs `on_arrival` each time that the frame arrives. Its argument is `false` if the frame was lost.
    fn transmit_frame(
        self: &Arc<Self>,
        route: (Host, Host, Lane),
        link_delay: LinkDelay,
        on_arrival: impl FnOnce(bool) + Clone + Send + 'static,
    ) {
        let (random, now) = (&self.executor.random, self.executor.get_time());
        let uplink_delay = self.get_uplink_delay(route);
        let mut state = self.state.lock();
        let faults = state.faults;
        let last_arrival = state.last_arrivals.entry(route).or_default();
        let arrival =
            now + link_delay.get_total() + random.draw_duration(0.05..self.max_latency_milliseconds);
        *last_arrival = arrival.max(*last_arrival + Duration::from_micros(1));
        let mut latency = *last_arrival - now + uplink_delay;
        drop(state);
        if random.draw_bool(faults.duplication) {
            self.schedule_arrival(
                route,
                latency + random.draw_duration(1.0..20_000.0),
                false,
                on_arrival.clone(),
            );
        }
        if random.draw_bool(faults.delay) {
            latency += random.draw_duration(1.0..3000.0);
        }
        self.schedule_arrival(route, latency, random.draw_bool(faults.loss), on_arrival);
    }

    fn schedule_arrival(
        self: &Arc<Self>,
        (source, destination, _): (Host, Host, Lane),
        latency: Duration,
        is_lost: bool,
        on_arrival: impl FnOnce(bool) + Send + 'static,
    ) {
        let (network, flight) = (self.clone(), self.executor.sleep(latency));
        self.process.spawn_task(async move {
            flight.await;
            while network.is_blocked(source, destination) {
                if network.executor.random.draw_bool(0.15) {
                    return on_arrival(false);
                }
                network.executor.sleep(RETRANSMISSION_INTERVAL).await;
            }
            on_arrival(!is_lost);
        });
    }
}

/// One process's transport.
struct Endpoint {
    network: Arc<Network>,
    host: Host,
    peer: Peer,
    process: Arc<Process>,
    connections: Connections,
}

/// What the caller's side learns about a call.
enum CallEvent {
    Accepted(Arc<Process>),
    /// No keepalive follows.
    Lost,
    Finished(Result<Frame, RpcError>),
}

/// The way back to a caller.
#[derive(Clone)]
struct ReturnPath {
    network: Arc<Network>,
    route: (Host, Host, Lane),
    events: mpsc::UnboundedSender<CallEvent>,
}

impl ReturnPath {
    fn send_result(&self, result: Result<Frame, RpcError>) {
        let events = self.events.clone();
        let link_delay = self.network.queue_on_links(self.route, result.as_ref().ok());
        self.network.transmit_frame(self.route, link_delay, move |has_arrived| {
            let _ = events.send(if has_arrived { CallEvent::Finished(result) } else { CallEvent::Lost });
        });
    }

    fn create_reset_error(&self) -> RpcError {
        RpcError::ConnectionLost { address: self.route.0.get_address(), reason: "connection reset".into() }
    }
}

/// Answers the call when it is dropped, unless its process has crashed.
struct PendingCall {
    path: ReturnPath,
    process: Arc<Process>,
    request: Option<Frame>,
    reply: Option<Frame>,
}

impl PendingCall {
    fn send_reply(mut self, reply: Frame) {
        self.process.charge_message(&reply);
        self.reply = Some(reply);
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        if self.process.has_crashed() {
            return;
        }
        let (server, caller, _) = self.path.route;
        if let Some((request, reply)) = self.request.as_ref().zip(self.reply.as_ref()) {
            tracing::trace!("replies to {caller:?}: {}", describe_reply(server, request, reply));
        }
        self.path.send_result(self.reply.take().ok_or_else(|| self.path.create_reset_error()));
    }
}

impl Endpoint {
    fn get_route(&self, address: SocketAddr, lane: Lane) -> (Host, Host, Lane) {
        let lane = match lane {
            Lane::Data(key) => Lane::Data(key % DATA_CONNECTION_COUNT),
            Lane::Poll => Lane::Control,
            other => other,
        };
        (self.host, Host::from_address(address), lane)
    }
}

impl Transport for Endpoint {
    fn call_frame(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        if self.process.has_crashed()
            || self.network.drops_session_closes && is_session_close(address, &request)
        {
            return Box::pin(std::future::pending());
        }
        let timeout = SILENCE_TIMEOUT + if lane == Lane::Poll { POLL_QUIET_DURATION } else { Duration::ZERO };
        let route @ (caller, server, lane) = self.get_route(address, lane);
        self.network.executor.update_digest(&request.header);
        self.process.charge_message(&request);
        if matches!(server, Host::Storage(_))
            && !matches!(caller, Host::Storage(_) | Host::Metadata(_))
            && let Ok(StorageRequest::PutFragment(call)) = request.clone().decode()
        {
            self.network.observer.record_sent_fragment(call.key, &call.data.data);
        }
        if matches!((caller, server), (Host::Metadata(_), Host::Storage(_)))
            && let Ok(StorageRequest::SyncShard(call)) = request.clone().decode()
        {
            self.network.observer.record_group(&call.group);
        }
        let (events, receiver) = mpsc::unbounded_channel();
        let path = ReturnPath { network: self.network.clone(), route: (server, caller, lane), events };
        let connections = self.connections.clone();
        let reply = Box::pin(wait_for_reply(
            path.clone(),
            self.process.clone(),
            connections.clone(),
            receiver,
            timeout,
        ));
        let link_delay = self.network.queue_on_links(route, Some(&request));
        if !(link_delay.get_total() + self.network.get_uplink_delay(route)).is_zero()
            && let Some(listener) = self.network.find_listener(server)
        {
            let _ = path.events.send(CallEvent::Accepted(listener.process));
        }
        // A refused connect promises that no other copy of the request has arrived or is in flight.
        let (peer, has_copy_arrived) = (self.peer.clone(), Arc::new(AtomicBool::new(false)));
        self.network.transmit_frame(route, link_delay, move |has_arrived| {
            let is_only_copy =
                !has_copy_arrived.swap(true, Relaxed) && Arc::strong_count(&has_copy_arrived) == 1;
            match path.network.find_listener(server) {
                _ if !has_arrived => drop(path.events.send(CallEvent::Lost)),
                None if is_only_copy => {
                    path.send_result(Err(RpcError::ConnectFailed {
                        address,
                        reason: "connection refused".into(),
                    }));
                }
                None => path.send_result(Err(path.create_reset_error())),
                Some(listener) => {
                    let process = listener.process.clone();
                    let _ = path.events.send(CallEvent::Accepted(process.clone()));
                    let delivery: Delivery = Box::new(move |service| {
                        process.charge_message(&request);
                        tracing::trace!("call from {caller:?}: {}", describe_request(server, &request));
                        let traced_request =
                            tracing::enabled!(tracing::Level::TRACE).then(|| request.clone());
                        let call = PendingCall { path, process, request: traced_request, reply: None };
                        report_transit_delay(&*service, &peer, &request, link_delay);
                        service.handle_call(&peer, request, Responder::new(|reply| call.send_reply(reply)));
                    });
                    connections.deliver_frame(route, &listener, delivery);
                }
            }
        });
        reply
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        if self.process.has_crashed() {
            return;
        }
        let route @ (_, server, _) = self.get_route(address, lane);
        self.network.executor.update_digest(&message.header);
        self.process.charge_message(&message);
        let (network, peer, connections) =
            (self.network.clone(), self.peer.clone(), self.connections.clone());
        let link_delay = self.network.queue_on_links(route, Some(&message));
        self.network.transmit_frame(route, link_delay, move |has_arrived| {
            if let Some(listener) = network.find_listener(server).filter(|_| has_arrived) {
                let process = listener.process.clone();
                let delivery: Delivery = Box::new(move |service| {
                    process.charge_message(&message);
                    tracing::trace!("message from {}: {}", peer.name, describe_message(&message));
                    report_transit_delay(&*service, &peer, &message, link_delay);
                    service.handle_message(&peer, message);
                });
                connections.deliver_frame(route, &listener, delivery);
            }
        });
    }
}

fn is_session_close(address: SocketAddr, request: &Frame) -> bool {
    matches!(Host::from_address(address), Host::Metadata(_))
        && matches!(request.clone().decode(), Ok(MetadataRequest::Session(SessionRequest::CloseSession(_))))
}

/// The production transport cannot see a constant delay, because it does not compare clocks.
fn report_transit_delay(service: &dyn Service, peer: &Peer, frame: &Frame, delay: LinkDelay) {
    if !frame.attachments.is_empty() {
        service.record_transit_delay(peer, delay.queueing);
    }
}

/// Counts the ticks in which the production transport would receive no keepalive.
async fn wait_for_reply(
    path: ReturnPath,
    process: Arc<Process>,
    connections: Connections,
    mut events: mpsc::UnboundedReceiver<CallEvent>,
    timeout: Duration,
) -> Result<Frame, RpcError> {
    let (network, (server, caller, lane), runtime) = (&path.network, path.route, process.get_runtime());
    let (mut server_process, mut is_lost, mut silent_tick_count) = (None, false, 0);
    while SILENCE_TIMEOUT / TICK_COUNT * silent_tick_count < timeout {
        match runtime.run_with_timeout(SILENCE_TIMEOUT / TICK_COUNT, events.recv()).await {
            Ok(Some(CallEvent::Finished(result))) => {
                return result.inspect(|reply| process.charge_message(reply));
            }
            Ok(Some(CallEvent::Accepted(process))) => server_process = Some(process),
            Ok(Some(CallEvent::Lost) | None) => is_lost = true,
            Err(_) => {
                let is_connected = network.is_connected(caller, server);
                let has_crashed = server_process.as_ref().is_some_and(|process| process.has_crashed());
                if is_connected && (has_crashed || (is_lost && network.executor.random.draw_bool(0.3))) {
                    return Err(path.create_reset_error());
                }
                let is_running = server_process.as_ref().is_some_and(|process| process.sends_keepalives());
                silent_tick_count =
                    if is_connected && is_running && !is_lost { 0 } else { silent_tick_count + 1 };
            }
        }
    }
    connections.close_connection(server, lane);
    Err(RpcError::ConnectionLost { address: server.get_address(), reason: "the peer is silent".into() })
}
