use std::os::unix::fs::PermissionsExt;

use stripefs_protocol::Frame;
use stripefs_rpc::*;

use crate::support::{ANY_PORT, Server};

#[tokio::test]
async fn saved_credentials_are_private_and_carry_role_and_name() {
    let mut server = Server::start();
    let directory = tempfile::tempdir().unwrap();
    let [authority_path, path] = ["authority.pem", "node.pem"].map(|name| directory.path().join(name));
    server.authority.save(&authority_path).unwrap();
    for role in [Role::Client, Role::Administrator, Role::Server] {
        Authority::load(&authority_path)
            .unwrap()
            .issue_credential(role, "nœud, OU=server")
            .unwrap()
            .save(&path)
            .unwrap();
        let transport = TlsTransport::new(&Credential::load(&path).unwrap());
        transport.send_frame(server.address, Lane::Control, Frame::default());
        let peer = server.receive_frame().await.peer;
        assert_eq!((peer.role, &*peer.name), (role, "nœud, OU=server"));
    }
    for path in [authority_path, path] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn invalid_credential_files_get_an_error_that_names_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.pem");
    Authority::generate().unwrap().issue_credential(Role::Client, "node").unwrap().save(&path).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    let without_key = text.split("-----BEGIN PRIVATE").next().unwrap();
    for (content, expected) in [
        ("", "expected the first line"),
        (&text.replace("version 1", "version 2"), "version \"2\" is unsupported"),
        (without_key, "private key is missing"),
    ] {
        std::fs::write(&path, content).unwrap();
        let error = Credential::load(&path).unwrap_err().to_string();
        assert!(error.contains(expected) && error.contains("node.pem"), "{error}");
    }
}

#[tokio::test]
async fn a_credential_of_another_cluster_is_refused() {
    let (server, other_cluster) = (Server::start(), Server::start());
    let result =
        other_cluster.create_transport().call_frame(server.address, Lane::Control, Frame::default()).await;
    assert!(matches!(result, Err(RpcError::Refused { reason, .. }) if reason.contains("cluster")));
    assert!(server.frames.is_empty());
}

#[tokio::test]
async fn a_server_refuses_a_certificate_of_another_authority() {
    let (server, other_cluster) = (Server::start(), Server::start());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.pem");
    let [own, other] = [&server, &other_cluster].map(|cluster| {
        cluster.issue_credential(Role::Client).save(&path).unwrap();
        std::fs::read_to_string(&path).unwrap()
    });
    // This credential trusts the server, so the refusal comes from the server.
    let separator = "-----END CERTIFICATE-----";
    let mixed =
        [own.split_once(separator).unwrap().0, other.split_once(separator).unwrap().1].join(separator);
    std::fs::write(&path, mixed).unwrap();
    let transport = TlsTransport::new(&Credential::load(&path).unwrap());
    let result = transport.call_frame(server.address, Lane::Control, Frame::default()).await;
    assert!(matches!(result, Err(RpcError::Refused { reason, .. }) if reason.contains("does not accept")));
    assert!(server.frames.is_empty());
}

#[tokio::test]
async fn only_a_server_credential_can_listen() {
    let credential = Server::start().issue_credential(Role::Administrator);
    let error = Listener::bind(ANY_PORT.parse().unwrap(), &credential).err().unwrap();
    assert!(error.to_string().contains("role Server"));
}

#[test]
fn the_cluster_id_depends_only_on_the_authority() {
    let [first, second] = [(); 2].map(|()| Authority::generate().unwrap());
    let get_id = |authority: &Authority, role| {
        authority.issue_credential(role, "node").unwrap().get_cluster_id().to_owned()
    };
    assert_eq!(get_id(&first, Role::Client), get_id(&first, Role::Server));
    assert_ne!(get_id(&first, Role::Client), get_id(&second, Role::Client));
}

#[tokio::test]
async fn a_revoked_server_gets_no_call_on_an_open_or_a_new_connection() {
    let authority = Authority::generate().unwrap();
    let (address, _) = crate::support::start_listener(&authority, std::sync::Arc::new(EchoService));
    let transport = TlsTransport::new(&authority.issue_credential(Role::Client, "client").unwrap());
    let call_server = |lane| transport.call_frame(address, lane, Frame::default());
    call_server(Lane::Control).await.unwrap();
    transport.set_revoked_names(&["server".into()].into());
    for lane in [Lane::Control, Lane::Background] {
        let error = call_server(lane).await.unwrap_err();
        assert!(error.to_string().contains("is revoked"), "{error}");
    }
    transport.set_revoked_names(&Default::default());
    call_server(Lane::Control).await.unwrap();
}
