//! A process that exits while its runtime still opens connections.

use std::process::Command;
use std::thread;
use std::time::Duration;

use stripefs_protocol::Frame;
use stripefs_rpc::{Authority, Credential, Lane, Role, TlsTransport, Transport};

const CHILD_VARIABLE: &str = "STRIPEFS_TEST_EXITS";

/// Lengthens the time between AWS-LC's destructors and the end of the process. The priority makes it run last.
#[used]
#[unsafe(link_section = ".fini_array.00101")]
static DELAY_EXIT: extern "C" fn() = {
    extern "C" fn delay_exit() {
        thread::sleep(Duration::from_millis(200));
    }
    delay_exit
};

/// Begins a handshake on a new thread, with a peer that closes the connection.
fn start_handshake(credential: &Credential) -> thread::JoinHandle<()> {
    let credential = credential.clone();
    let run_handshake = async move {
        let transport = TlsTransport::new(&credential);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let reply = transport.call_frame(listener.local_addr().unwrap(), Lane::Control, Frame::default());
        tokio::spawn(async move { while listener.accept().await.is_ok() {} });
        assert!(reply.await.is_err());
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    thread::spawn(move || runtime.block_on(run_handshake))
}

#[test]
fn exit_during_handshakes_does_not_abort() {
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let output =
            Command::new(std::env::current_exe().unwrap()).env(CHILD_VARIABLE, "1").output().unwrap();
        assert_eq!(output.status.code(), Some(7), "{output:?}");
        return;
    }
    let credential = Authority::generate().unwrap().issue_credential(Role::Client, "node").unwrap();
    start_handshake(&credential).join().unwrap();
    thread::spawn(move || {
        loop {
            start_handshake(&credential);
            thread::sleep(Duration::from_millis(10));
        }
    });
    std::process::exit(7);
}
