use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use stripefs_protocol::Frame;
use stripefs_rpc::*;

use crate::support::{Server, create_frame, wait_until};

fn create_large_frame(size_in_mebibytes: usize) -> Frame {
    Frame { header: Bytes::new(), attachments: vec![Bytes::from(vec![7; 1 << 20]); size_in_mebibytes] }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frames_of_mixed_sizes_arrive_in_order_and_intact() {
    let mut server = Server::start();
    let transport = server.create_transport();
    let shapes: [&[usize]; 7] =
        [&[], &[0], &[1, 0, 9000], &[47_008], &[16_384; 3], &[1 << 20, 3], &[10; 3000]];
    let frames: Vec<_> = (0..70).map(|index| create_frame(index, shapes[index % shapes.len()])).collect();
    let mut replies = Vec::new();
    for frame in &frames {
        transport.send_frame(server.address, Lane::Data(1), frame.clone());
        replies.push(transport.call_frame(server.address, Lane::Data(1), frame.clone()));
    }
    let mut calls = Vec::new();
    for frame in &frames {
        let message = server.receive_frame().await;
        assert!(message.frame == *frame && message.responder.is_none());
        calls.push(server.receive_frame().await);
    }
    for call in calls.into_iter().rev() {
        call.responder.unwrap().respond_with_frame(call.frame);
    }
    assert!(join_all(replies).await.into_iter().map(Result::unwrap).eq(frames));
}

#[tokio::test]
async fn a_small_attachment_owns_a_buffer_of_its_own_size() {
    let mut server = Server::start();
    server.create_transport().send_frame(server.address, Lane::Control, create_frame(0, &[100, 1 << 20]));
    let attachment = server.receive_frame().await.frame.attachments.remove(0);
    assert_eq!(attachment.try_into_mut().unwrap().capacity(), 100);
}

#[tokio::test]
async fn a_dropped_responder_fails_only_its_call() {
    let mut server = Server::start();
    let transport = server.create_transport();
    let [dropped, answered] =
        [0, 1].map(|index| transport.call_frame(server.address, Lane::Control, create_frame(index, &[])));
    drop(server.receive_frame().await);
    assert!(matches!(dropped.await, Err(RpcError::ConnectionLost { .. })));
    server.echo_call().await;
    assert_eq!(answered.await, Ok(create_frame(1, &[])));
}

#[tokio::test]
async fn oversized_requests_and_replies_are_refused() {
    let mut server = Server::start();
    let transport = server.create_transport();
    let large_header = Frame { header: vec![0; MAX_HEADER_SIZE + 1].into(), attachments: Vec::new() };
    for (frame, limit) in [(create_large_frame(66), MAX_CLIENT_FRAME_SIZE), (large_header, MAX_HEADER_SIZE)] {
        let result = transport.call_frame(server.address, Lane::Control, frame).await;
        assert!(
            matches!(result, Err(RpcError::Refused { reason, .. }) if reason.contains(&limit.to_string()))
        );
    }
    let reply = transport.call_frame(server.address, Lane::Control, Frame::default());
    server.receive_frame().await.responder.unwrap().respond_with_frame(create_large_frame(161));
    assert!(matches!(reply.await, Err(RpcError::Refused { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_stops_reading_while_it_holds_too_many_calls() {
    let mut server = Server::start();
    let transport = server.create_transport();
    let replies: Vec<_> =
        (0..10_000).map(|_| transport.call_frame(server.address, Lane::Control, Frame::default())).collect();
    wait_until(|| server.frames.len() >= 8192).await;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert_eq!(server.frames.len(), 8192);
    for _ in &replies {
        server.echo_call().await;
    }
    assert!(join_all(replies).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn connections_are_bounded_and_closed_when_idle() {
    let mut server = Server::start();
    let options = TransportOptions {
        data_connection_count: 3.try_into().unwrap(),
        idle_timeout: Duration::from_secs(1),
    };
    let transport = TlsTransport::with_options(&server.issue_credential(Role::Client), options);
    for _ in 0..2 {
        assert_eq!(transport.get_connection_count(), 0);
        for key in 0..60 {
            transport.send_frame(server.address, Lane::Data(key * 3), Frame::default());
        }
        let mut source_addresses = BTreeSet::new();
        for _ in 0..60 {
            source_addresses.insert(server.receive_frame().await.peer.address);
        }
        assert_eq!(source_addresses.len(), 3);
        wait_until(|| transport.get_connection_count() == 0).await;
    }
}

#[tokio::test]
async fn transfers_wait_for_credit_that_a_stalled_server_and_an_idle_caller_cannot_keep() {
    const TRANSFER_COUNT: usize = 8;
    let mut server = Server::start();
    let transport = server.create_transport();
    let transfer =
        Transfer { lane: Lane::Data(0), flow: stripefs_flow::Flow::for_client(0, 0), reply_size: 0 };
    for (transfer, frame) in
        [(transfer, create_large_frame(1)), (Transfer { reply_size: 1 << 20, ..transfer }, Frame::default())]
    {
        let replies =
            [(); TRANSFER_COUNT].map(|()| transport.transfer_frame(server.address, transfer, frame.clone()));
        // It takes the same connection, so it follows only the transfers that have credit.
        transport.send_frame(server.address, transfer.lane, Frame::default());
        let mut frames = Vec::new();
        while frames.len() <= TRANSFER_COUNT {
            frames.push(server.receive_frame().await);
        }
        assert_eq!(frames.iter().position(|frame| frame.responder.is_none()), Some(2));
        let responders = frames.into_iter().filter_map(|frame| frame.responder);
        responders.for_each(|responder| responder.respond_with_frame(Frame::default()));
        assert!(join_all(replies).await.iter().all(Result::is_ok));
    }
}
