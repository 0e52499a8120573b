//! Tests with peers that do not follow the protocol.

use std::sync::Arc;

use stripefs_protocol::{Frame, WIRE_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::credential::SERVER_NAME;
use crate::{Authority, Credential, EchoService, Lane, Role, RpcError, Transport};

const OWN_VERSIONS: (u16, u16) = (WIRE_VERSION, WIRE_VERSION);
const UNKNOWN_VERSIONS: (u16, u16) = (999, 1000);

/// Returns the result of a call to a server that presents a certificate of `role` and sends `versions`.
async fn call_server(role: Role, versions: (u16, u16)) -> Result<Frame, RpcError> {
    let credential = Authority::generate().unwrap().issue_credential(role, "node").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let reply = TlsTransport::new(&credential).call_frame(
        listener.local_addr().unwrap(),
        Lane::Control,
        Frame::default(),
    );
    tokio::spawn(async move {
        let mut socket = listener.accept().await?.0;
        admission::read_server_marker(&mut socket).await?;
        let mut stream = TlsAcceptor::from(credential.server_config).accept(socket).await?;
        stream.write_u32(wire::encode_version_range(versions.0, versions.1)).await?;
        stream.read_u32().await
    });
    reply.await
}

#[tokio::test]
async fn a_client_refuses_a_server_without_the_server_role() {
    let result = call_server(Role::Administrator, OWN_VERSIONS).await;
    assert!(
        matches!(result, Err(RpcError::Refused { reason, .. }) if reason.contains("not a server certificate"))
    );
}

#[tokio::test]
async fn a_client_refuses_an_unknown_wire_version() {
    let result = call_server(Role::Server, UNKNOWN_VERSIONS).await;
    assert!(matches!(result, Err(RpcError::Refused { reason, .. }) if reason.contains("wire version 999")));
}

#[tokio::test]
async fn a_later_release_that_supports_this_wire_version_is_accepted() {
    let versions = (WIRE_VERSION, 999);
    assert_eq!(send_raw_call(|_| {}, versions, 0, 0).await.unwrap().kind, wire::Kind::Reply);
    // This server closes the connection after the handshake.
    assert!(matches!(call_server(Role::Server, versions).await, Err(RpcError::ConnectionLost { .. })));
}

#[tokio::test]
async fn a_queued_client_keeps_waiting_while_a_server_skips_the_queue() {
    let authority = Authority::generate().unwrap();
    let [server, client] =
        [Role::Server, Role::Client].map(|role| authority.issue_credential(role, "node").unwrap());
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), &server).unwrap();
    let (address, queue) = (listener.get_address(), listener.handshakes.clone());
    let permits = queue.0.acquire_many(queue.0.available_permits() as u32).await;
    tokio::spawn(listener.serve(Arc::new(EchoService)));
    let call =
        |credential| TlsTransport::new(credential).call_frame(address, Lane::Control, Frame::default());
    let mut client_reply = call(&client);
    assert_eq!(call(&server).await, Ok(Frame::default()));
    assert!(
        tokio::time::timeout(2 * stripefs_protocol::timing::SILENCE_TIMEOUT, &mut client_reply)
            .await
            .is_err()
    );
    drop(permits);
    assert_eq!(client_reply.await, Ok(Frame::default()));
}

/// Sends `versions` and one call with the given sizes but no content, and returns the first packet back.
async fn send_raw_call(
    change_credential: impl FnOnce(&mut Credential),
    versions: (u16, u16),
    header_size: usize,
    attachment_size: usize,
) -> std::io::Result<wire::Packet> {
    let authority = Authority::generate().unwrap();
    let [server, mut client] =
        [Role::Server, Role::Client].map(|role| authority.issue_credential(role, "node").unwrap());
    change_credential(&mut client);
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), &server)?;
    let socket = TcpStream::connect(listener.get_address()).await?;
    tokio::spawn(listener.serve(Arc::new(EchoService)));
    let mut stream =
        TlsConnector::from(client.client_config).connect(SERVER_NAME.try_into().unwrap(), socket).await?;
    stream.read_u32().await?;
    let version = wire::encode_version_range(versions.0, versions.1);
    let sizes = [header_size as u32, 1, 0, attachment_size as u32].map(u32::to_be_bytes).concat();
    stream.write_all(&[&version.to_be_bytes()[..], &[0; 9], &sizes].concat()).await?;
    wire::read_packet(&mut stream, MAX_FRAME_SIZE).await
}

#[tokio::test]
async fn a_server_closes_the_connection_after_an_unknown_version_or_an_oversized_prefix() {
    assert_eq!(send_raw_call(|_| {}, OWN_VERSIONS, 0, 0).await.unwrap().kind, wire::Kind::Reply);
    assert!(send_raw_call(|_| {}, UNKNOWN_VERSIONS, 0, 0).await.is_err());
    assert!(send_raw_call(|_| {}, OWN_VERSIONS, MAX_HEADER_SIZE + 1, 0).await.is_err());
    assert!(send_raw_call(|_| {}, OWN_VERSIONS, 0, MAX_CLIENT_FRAME_SIZE + 1).await.is_err());
}

#[derive(Debug)]
struct NoCertificate;

impl rustls::client::ResolvesClientCert for NoCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[rustls::SignatureScheme]) -> Option<Arc<rustls::sign::CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

#[tokio::test]
async fn a_server_refuses_a_client_without_a_certificate() {
    let remove_certificate = |credential: &mut Credential| {
        Arc::make_mut(&mut credential.client_config).client_auth_cert_resolver = Arc::new(NoCertificate);
    };
    let error = send_raw_call(remove_certificate, OWN_VERSIONS, 0, 0).await.unwrap_err();
    assert!(error.to_string().contains("CertificateRequired"), "{error}");
}

/// Passes each call's responder to the test.
struct HoldingService(tokio::sync::mpsc::UnboundedSender<crate::Responder>);

impl crate::Service for HoldingService {
    fn handle_call(self: Arc<Self>, _: &crate::Peer, request: Frame, responder: crate::Responder) {
        if request.attachments.is_empty() {
            responder.respond_with_frame(request)
        } else {
            _ = self.0.send(responder)
        }
    }

    fn handle_data_message(self: Arc<Self>, _: &crate::Peer, _: Frame, credit: stripefs_flow::Credit) {
        _ = self.0.send(crate::Responder::new(|_| drop(credit)));
    }

    fn handle_message(self: Arc<Self>, _: &crate::Peer, _: Frame) {}
}

#[tokio::test]
async fn clients_that_ignore_credits_share_one_memory_limit_and_get_keepalives() {
    const CALL_SIZE: usize = 1 << 20;
    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credential).unwrap();
    listener.max_data_bytes = 2 * CALL_SIZE as u64;
    let (address, (sender, mut responders)) =
        (listener.get_address(), tokio::sync::mpsc::unbounded_channel());
    tokio::spawn(listener.serve(Arc::new(HoldingService(sender))));
    let request = Frame { attachments: vec![vec![1; CALL_SIZE].into()], ..Frame::default() };
    let clients = [(); 8].map(|()| TlsTransport::new(&credential));
    let replies = clients.each_ref().map(|client| client.call_frame(address, Lane::Data(0), request.clone()));
    let held = [responders.recv().await.unwrap(), responders.recv().await.unwrap()];
    tokio::time::sleep(2 * stripefs_protocol::timing::SILENCE_TIMEOUT).await;
    clients[0].call_frame(address, Lane::Control, Frame::default()).await.unwrap();
    assert!(responders.is_empty());
    held.into_iter().for_each(|responder| responder.respond_with_frame(Frame::default()));
    for _ in 2..clients.len() {
        responders.recv().await.unwrap().respond_with_frame(Frame::default());
    }
    futures::future::try_join_all(replies).await.unwrap();
}

#[tokio::test]
async fn messages_wait_for_memory_without_being_lost() {
    const MESSAGE_SIZE: usize = 1 << 20;
    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credential).unwrap();
    listener.max_data_bytes = MESSAGE_SIZE as u64;
    let (transport, (sender, mut messages)) =
        (TlsTransport::new(&credential), tokio::sync::mpsc::unbounded_channel());
    let message = Frame { attachments: vec![vec![1; MESSAGE_SIZE].into()], ..Frame::default() };
    (0..2).for_each(|_| transport.send_frame(listener.get_address(), Lane::Data(0), message.clone()));
    tokio::spawn(listener.serve(Arc::new(HoldingService(sender))));
    let held = messages.recv().await;
    tokio::time::sleep(2 * stripefs_protocol::timing::SILENCE_TIMEOUT).await;
    assert!(messages.is_empty());
    drop(held);
    assert!(messages.recv().await.is_some());
}

/// Answers each call with `REPLY_SIZE` bytes, and passes the test a signal for each.
struct ReadService(tokio::sync::mpsc::UnboundedSender<()>);

/// More than the buffers of a socket pair hold.
const REPLY_SIZE: usize = 64 << 20;

impl crate::Service for ReadService {
    fn handle_call(self: Arc<Self>, _: &crate::Peer, _: Frame, responder: crate::Responder) {
        _ = self.0.send(());
        let attachments = vec![bytes::Bytes::from(vec![1; 1 << 20]); REPLY_SIZE >> 20];
        responder.respond_with_frame(Frame { attachments, ..Frame::default() })
    }

    fn handle_message(self: Arc<Self>, _: &crate::Peer, _: Frame) {}

    fn estimate_reply_size(&self, _: &Frame) -> u64 {
        REPLY_SIZE as u64
    }
}

#[tokio::test]
async fn a_stalled_client_holds_memory_only_until_another_needs_it() {
    let authority = Authority::generate().unwrap();
    let [server, client] =
        [Role::Server, Role::Client].map(|role| authority.issue_credential(role, "node").unwrap());
    // One client reads no reply, and the other stops before its call's data.
    for sizes in [&[0, 0, 0][..], &[0, 1, 0, REPLY_SIZE as u32]] {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &server).unwrap();
        listener.max_data_bytes = REPLY_SIZE as u64;
        let (address, (sender, calls)) = (listener.get_address(), tokio::sync::mpsc::unbounded_channel());
        tokio::spawn(listener.serve(Arc::new(ReadService(sender))));
        let (socket, name) = (TcpStream::connect(address).await.unwrap(), SERVER_NAME.try_into().unwrap());
        let mut stream =
            TlsConnector::from(client.client_config.clone()).connect(name, socket).await.unwrap();
        wire::write_version(&mut stream).await.unwrap();
        let prefix: Vec<_> =
            [0; 9].into_iter().chain(sizes.iter().flat_map(|size| size.to_be_bytes())).collect();
        stream.write_all(&prefix.repeat(2)).await.unwrap();
        tokio::time::sleep(3 * TICK_INTERVAL).await;
        assert!(calls.len() <= 1, "a second reply exceeds the limit");
        let reply = TlsTransport::new(&client).call_frame(address, Lane::Data(0), Frame::default());
        let reply = tokio::time::timeout(super::listener::INACTIVITY_TIMEOUT / 2, reply).await;
        assert_eq!(reply.unwrap().unwrap().get_size(), REPLY_SIZE);
    }
}

#[global_allocator]
static ALLOCATOR: stripefs_fuzz::LimitedAllocator = stripefs_fuzz::LimitedAllocator;

#[tokio::test]
async fn a_mutated_packet_is_refused_or_within_the_size_limit() {
    const SIZE_LIMIT: usize = 1 << 20;
    let frame = Frame { header: "header".into(), attachments: vec!["first".into(), "second".into()] };
    let mut stream = Vec::new();
    wire::write_packets(&mut stream, [wire::Packet::new(wire::Kind::Call, 1, frame)]).await.unwrap();
    for seed in stripefs_fuzz::get_seeds(20_000) {
        let mutant = stripefs_fuzz::Mutator::new(seed).mutate_bytes(&stream);
        let result = wire::read_packet(&mut &mutant[..], SIZE_LIMIT).await;
        assert!(result.ok().is_none_or(|packet| packet.frame.get_size() < mutant.len()), "seed {seed}");
    }
}

#[tokio::test]
async fn a_mutated_or_fragmented_handshake_fails_without_a_panic() {
    let mut credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    for fragment_size in [None, Some(32)] {
        Arc::make_mut(&mut credential.client_config).max_fragment_size = fragment_size;
        Arc::make_mut(&mut credential.server_config).max_fragment_size = fragment_size;
        let (client, server) = tokio::io::duplex(1 << 20);
        let connect = handshake::connect_tls(credential.client_config.clone(), tokio::io::split(client));
        let accept = handshake::accept_tls(credential.server_config.clone(), tokio::io::split(server));
        assert!(tokio::try_join!(connect, accept).is_ok());

        // Each peer's first flight, which ends when it finds its input empty.
        let (mut request, mut reply) = (Vec::new(), Vec::new());
        _ = handshake::connect_tls(credential.client_config.clone(), (&[][..], &mut request)).await;
        _ = handshake::accept_tls(credential.server_config.clone(), (&request[..], &mut reply)).await;
        assert!(!reply.is_empty());
        for seed in stripefs_fuzz::get_seeds(1000) {
            let mut mutator = stripefs_fuzz::Mutator::new(seed);
            let (request, reply) = (mutator.mutate_bytes(&request), mutator.mutate_bytes(&reply));
            let accept = handshake::accept_tls(credential.server_config.clone(), (&request[..], Vec::new()));
            let connect = handshake::connect_tls(credential.client_config.clone(), (&reply[..], Vec::new()));
            assert!(accept.await.is_err() && connect.await.is_err(), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_dropped_syn_does_not_fail_the_call() {
    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    // The kernel drops each SYN while this connection fills the listener's queue.
    let _queued = TcpStream::connect(address).await.unwrap();
    let reply = TlsTransport::new(&credential).call_frame(address, Lane::Control, Frame::default());
    tokio::time::sleep(TICK_INTERVAL).await;
    listener.accept().await.unwrap();
    tokio::select! {
        biased;
        result = reply => panic!("the call ended without a connection: {result:?}"),
        result = listener.accept() => drop(result.unwrap()),
    }
}

#[tokio::test]
async fn a_service_gets_the_transit_delay_of_file_data_only() {
    #[derive(Default)]
    struct Recorder(parking_lot::Mutex<Vec<Role>>);

    impl crate::Service for Recorder {
        fn handle_call(self: Arc<Self>, _: &crate::Peer, request: Frame, responder: crate::Responder) {
            responder.respond_with_frame(request);
        }

        fn handle_message(self: Arc<Self>, _: &crate::Peer, _: Frame) {}

        fn record_transit_delay(&self, peer: &crate::Peer, _: std::time::Duration) {
            self.0.lock().push(peer.role);
        }
    }

    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), &credential).unwrap();
    let (address, recorder, transport) =
        (listener.get_address(), Arc::new(Recorder::default()), TlsTransport::new(&credential));
    tokio::spawn(listener.serve(recorder.clone()));
    for (attachments, expected) in [(vec![], vec![]), (vec!["data".into()], vec![Role::Server])] {
        transport
            .call_frame(address, Lane::Control, Frame { attachments, ..Frame::default() })
            .await
            .unwrap();
        assert_eq!(*recorder.0.lock(), expected);
    }
}
