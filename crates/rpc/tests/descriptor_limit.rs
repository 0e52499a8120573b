//! Lowers the process's descriptor limit, so it has a process of its own.

use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stripefs_protocol::Frame;
use stripefs_rpc::*;

#[tokio::test]
async fn idle_connections_are_closed_before_descriptors_run_out() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(256), ..getrlimit(Resource::Nofile) }).unwrap();
    let authority = Authority::generate().unwrap();
    let [server, client] =
        [Role::Server, Role::Client].map(|role| authority.issue_credential(role, "node").unwrap());
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), &server).unwrap();
    let address = listener.get_address();
    tokio::spawn(listener.serve(Arc::new(EchoService)));
    let transports: Vec<_> = (0..200).map(|_| TlsTransport::new(&client)).collect();
    for transport in &transports {
        assert_eq!(
            transport.call_frame(address, Lane::Control, Frame::default()).await,
            Ok(Frame::default())
        );
        // A connection counts as idle from its next tick.
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    assert_eq!(transports[0].get_connection_count(), 0);
    assert_eq!(transports[199].get_connection_count(), 1);
}
