use std::time::{Duration, Instant};

use futures::future::join_all;
use stripefs_protocol::Frame;
use stripefs_protocol::timing::{POLL_QUIET_DURATION, SILENCE_TIMEOUT};
use stripefs_rpc::{Lane, ReplyTiming, RpcError, TlsTransport, Transport};

use crate::support::{LinkState, Proxy, Server, create_frame, wait_until};

const EMPTY_PACKET_SIZE: usize = 39;

#[tokio::test]
async fn a_slow_service_does_not_fail_the_call() {
    let mut server = Server::start();
    let proxy = Proxy::start(server.address).await;
    let reply = server.create_transport().call_frame(proxy.address, Lane::Control, Frame::default());
    let call = server.receive_frame().await;
    let (start_count, start_time) = (proxy.get_byte_count(), Instant::now());
    tokio::time::sleep(SILENCE_TIMEOUT * 3).await;
    let keepalive_count = (proxy.get_byte_count() - start_count) / EMPTY_PACKET_SIZE;
    assert!(keepalive_count as f64 <= 3.0 * start_time.elapsed().as_secs_f64(), "{keepalive_count}");
    call.responder.unwrap().respond_with_frame(call.frame);
    assert_eq!(reply.await, Ok(Frame::default()));
}

#[tokio::test]
async fn a_saturated_link_does_not_fail_the_call() {
    let mut server = Server::start();
    let proxy = Proxy::start(server.address).await;
    proxy.set_state(LinkState::Slow);
    let (frame, start) = (create_frame(0, &[512 << 10]), Instant::now());
    let reply = server.create_transport().call_frame(proxy.address, Lane::Data(0), frame.clone());
    server.echo_call().await;
    assert!(reply.await.unwrap() == frame);
    assert!(start.elapsed() > SILENCE_TIMEOUT * 3);
}

#[tokio::test]
async fn a_stalled_data_connection_to_a_live_peer_fails_later() {
    let server = Server::start();
    let proxy = Proxy::start(server.address).await;
    proxy.set_state(LinkState::Congested);
    let (frame, start_time) = (create_frame(0, &[512 << 10]), Instant::now());
    let result = server.create_transport().call_frame(proxy.address, Lane::Data(0), frame).await;
    assert!(matches!(result, Err(RpcError::ConnectionLost { .. })));
    assert!(start_time.elapsed() > SILENCE_TIMEOUT * 3);
}

#[tokio::test]
async fn a_path_that_drops_large_packets_passes_no_ping() {
    let server = Server::start();
    let options =
        stripefs_rpc::TransportOptions { idle_timeout: Duration::from_secs(3600), ..Default::default() };
    let transport = stripefs_rpc::TlsTransport::with_options(
        &server.issue_credential(stripefs_rpc::Role::Client),
        options,
    );
    let proxy = Proxy::start(server.address).await;
    proxy.set_state(LinkState::WrongMtu);
    let result = transport.call_frame(proxy.address, Lane::Data(0), create_frame(0, &[512 << 10])).await;
    assert!(matches!(result, Err(RpcError::ConnectionLost { .. })));
    // Only a connection without an answer to its pings is closed before the idle timeout.
    wait_until(|| transport.get_connection_count() == 0).await;
}

#[tokio::test]
async fn a_silent_peer_fails_calls_and_handshakes_until_it_returns() {
    let mut server = Server::start();
    let (proxy, transport) = (Proxy::start(server.address).await, server.create_transport());
    let reply = transport.call_frame(proxy.address, Lane::Control, Frame::default());
    let _unanswered = server.receive_frame().await;
    proxy.set_state(LinkState::Stalled);
    assert!(matches!(reply.await, Err(RpcError::ConnectionLost { reason, .. }) if reason.contains("silent")));

    let start = Instant::now();
    let result = transport.call_frame(proxy.address, Lane::Control, create_frame(1, &[])).await;
    assert!(matches!(result, Err(RpcError::ConnectFailed { .. })));
    assert!(start.elapsed() >= SILENCE_TIMEOUT);

    proxy.set_state(LinkState::Normal);
    let reply = transport.call_frame(proxy.address, Lane::Control, create_frame(2, &[]));
    server.echo_call().await;
    assert_eq!(reply.await, Ok(create_frame(2, &[])), "a call that failed to connect was sent later");
}

#[tokio::test]
async fn messages_keep_a_live_connection_and_replace_a_silent_one() {
    let mut server = Server::start();
    let (proxy, transport) = (Proxy::start(server.address).await, server.create_transport());
    transport.send_frame(proxy.address, Lane::Control, Frame::default());
    let first_address = server.receive_frame().await.peer.address;
    tokio::time::sleep(SILENCE_TIMEOUT * 2).await;
    transport.send_frame(proxy.address, Lane::Control, Frame::default());
    assert_eq!(server.receive_frame().await.peer.address, first_address);

    proxy.set_state(LinkState::Stalled);
    let data = bytes::Bytes::from(vec![0; 1 << 20]);
    for _ in 0..100 {
        let frame = Frame { attachments: vec![data.clone()], ..Frame::default() };
        transport.send_frame(proxy.address, Lane::Control, frame);
    }
    wait_until(|| transport.get_connection_count() == 0).await;
    assert!(data.is_unique(), "the queue of a failed connection was not dropped");
}

#[tokio::test]
async fn a_stopped_caller_does_not_fail_its_own_calls() {
    let mut server = Server::start();
    let reply = server.create_transport().call_frame(server.address, Lane::Control, Frame::default());
    let call = server.receive_frame().await;
    // This runtime has one thread, so no keepalive is sent or received during the sleep.
    std::thread::sleep(SILENCE_TIMEOUT * 2);
    tokio::time::sleep(Duration::from_millis(300)).await;
    call.responder.unwrap().respond_with_frame(call.frame);
    assert_eq!(reply.await, Ok(Frame::default()));
}

#[tokio::test]
async fn a_stopped_listener_closes_its_connections() {
    let mut server = Server::start();
    let reply = server.create_transport().call_frame(server.address, Lane::Control, Frame::default());
    let _unanswered = server.receive_frame().await;
    server.task.abort();
    assert!(
        matches!(reply.await, Err(RpcError::ConnectionLost { reason, .. }) if !reason.contains("silent"))
    );
}

#[tokio::test]
async fn a_refused_connect_fails_without_a_timeout() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(crate::support::ANY_PORT.parse().unwrap()).unwrap();
    let transport = Server::start().create_transport();
    let result = transport.call_frame(socket.local_addr().unwrap(), Lane::Control, Frame::default()).await;
    assert!(matches!(result, Err(RpcError::ConnectFailed { reason, .. }) if reason.contains("refused")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_clients_can_connect_at_once() {
    let mut server = Server::start();
    let (address, credential) = (server.address, server.issue_credential(stripefs_rpc::Role::Client));
    tokio::spawn(async move {
        loop {
            server.echo_call().await;
        }
    });
    let calls =
        (0..200).map(|_| TlsTransport::new(&credential).call_frame(address, Lane::Control, Frame::default()));
    assert_eq!(join_all(calls).await, vec![Ok(Frame::default()); 200]);
}

#[tokio::test]
async fn a_held_poll_costs_few_packets_and_still_notices_a_silent_peer() {
    let mut server = Server::start();
    let (proxy, transport) = (Proxy::start(server.address).await, server.create_transport());
    let mut reply = transport.call_frame(proxy.address, Lane::Poll, Frame::default());
    let _unanswered = server.receive_frame().await;
    let (start_count, start_time) = (proxy.get_byte_count(), Instant::now());
    assert!(tokio::time::timeout(SILENCE_TIMEOUT * 3, &mut reply).await.is_err());
    // Only a poll that is overdue costs a ping and its answer.
    let packet_count = (proxy.get_byte_count() - start_count) / EMPTY_PACKET_SIZE;
    assert!(
        packet_count as f64 <= 2.0 * start_time.elapsed().div_duration_f64(POLL_QUIET_DURATION),
        "{packet_count}"
    );
    proxy.set_state(LinkState::Stalled);
    assert!(matches!(reply.await, Err(RpcError::ConnectionLost { reason, .. }) if reason.contains("silent")));
}

#[tokio::test]
async fn a_reply_tells_how_long_the_service_held_the_call() {
    let mut server = Server::start();
    let (transport, start_time) = (server.create_transport(), Instant::now());
    let reply = transport.call_frame(server.address, Lane::Control, Frame::default());
    let call = server.receive_frame().await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    call.responder.unwrap().respond_with_frame(call.frame);
    reply.await.unwrap();
    let ReplyTiming { queue_time, hold_time } = ReplyTiming::get_last().unwrap();
    // Each time is rounded to milliseconds.
    let rounding = Duration::from_millis(4);
    assert!(hold_time + rounding >= Duration::from_millis(300), "{hold_time:?}");
    assert!(queue_time + hold_time <= start_time.elapsed() + rounding, "{queue_time:?}, {hold_time:?}");
    assert!(transport.find_peer_name(server.address).is_some());
}
