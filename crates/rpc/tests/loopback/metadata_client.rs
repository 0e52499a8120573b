use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{
    CheckLeader, GetStatus, ListAppliedRevocations, MetadataError, MetadataRequest, SessionRequest,
};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::*;
use stripefs_runtime::Runtime;

use crate::support::{ANY_PORT, LinkState, Proxy, start_listener, wait_until};

/// The leader answers every request other than a probe with `RoleDenied`.
#[derive(Default)]
struct Replica {
    /// `None` on the leader.
    error: Mutex<Option<MetadataError>>,
    probe_count: AtomicUsize,
    /// Set while the replica answers nothing.
    unanswered_calls: Mutex<Option<Vec<Responder>>>,
}

impl Replica {
    fn follow_leader(&self, leader: Option<SocketAddr>) {
        *self.error.lock() = Some(MetadataError::NotLeader { leader });
    }
}

impl Service for Replica {
    fn handle_call(self: Arc<Self>, _: &Peer, request: Frame, responder: Responder) {
        if let Some(calls) = &mut *self.unanswered_calls.lock() {
            return calls.push(responder);
        }
        let is_probe = matches!(
            request.decode(),
            Ok(MetadataRequest::Session(
                SessionRequest::CheckLeader(_) | SessionRequest::WaitForLeadership(_)
            ))
        );
        self.probe_count.fetch_add(is_probe.into(), Ordering::Relaxed);
        let error = self.error.lock().clone().or((!is_probe).then_some(MetadataError::RoleDenied));
        responder.respond::<CheckLeader>(error.map_or(Ok(()), Err));
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}

fn start_replica(authority: &Authority) -> (Arc<Replica>, SocketAddr) {
    let replica = Arc::new(Replica::default());
    (replica.clone(), start_listener(authority, replica).0)
}

fn create_client(authority: &Authority, addresses: Vec<SocketAddr>) -> MetadataClient {
    let transport = TlsTransport::new(&authority.issue_credential(Role::Client, "client").unwrap());
    MetadataClient::new(Runtime::from_tokio(tokio::runtime::Handle::current()), transport, addresses)
}

async fn assert_leader_answers(client: &MetadataClient) {
    assert_eq!(client.call(GetStatus, None).await.err(), Some(CallError::Service(MetadataError::RoleDenied)));
}

#[tokio::test]
async fn concurrent_callers_share_one_discovery_and_learn_hinted_addresses() {
    let authority = Authority::generate().unwrap();
    let [(follower, follower_address), (leader, leader_address)] =
        [(); 2].map(|()| start_replica(&authority));
    follower.follow_leader(Some(leader_address));
    let client = create_client(&authority, vec![follower_address]);
    join_all((0..50).map(|_| assert_leader_answers(&client))).await;
    assert_eq!(leader.probe_count.load(Ordering::Relaxed), 1);
    assert_eq!(client.get_addresses(), [follower_address, leader_address]);
}

#[tokio::test]
async fn a_paused_leader_and_a_stale_hint_do_not_hide_the_new_leader() {
    let authority = Authority::generate().unwrap();
    let [old, follower, new] = [(); 3].map(|()| start_replica(&authority));
    let proxy = Proxy::start(old.1).await;
    follower.0.follow_leader(Some(proxy.address));
    new.0.follow_leader(Some(proxy.address));
    let client = create_client(&authority, vec![proxy.address, follower.1, new.1]);
    assert_leader_answers(&client).await;

    proxy.set_state(LinkState::Stalled);
    *new.0.error.lock() = None;
    let old_probe_count = new.0.probe_count.load(Ordering::Relaxed);
    join_all((0..50).map(|_| assert_leader_answers(&client))).await;
    assert!(new.0.probe_count.load(Ordering::Relaxed) <= old_probe_count + 2);
}

#[tokio::test]
async fn a_call_without_a_leader_ends_at_its_timeout() {
    let authority = Authority::generate().unwrap();
    let (follower, address) = start_replica(&authority);
    follower.follow_leader(None);
    let result =
        create_client(&authority, vec![address]).call(GetStatus, Some(Duration::from_millis(300))).await;
    assert_eq!(result.err(), Some(CallError::Service(MetadataError::NotLeader { leader: None })));
}

#[tokio::test]
async fn a_refusal_is_final_only_if_no_replica_accepts_the_credential() {
    let [authority, other_authority] = [(); 2].map(|()| Authority::generate().unwrap());
    let [own_address, other_address] =
        [&authority, &other_authority].map(|authority| start_replica(authority).1);
    assert_leader_answers(&create_client(&authority, vec![other_address, own_address])).await;
    let result = create_client(&authority, vec![other_address]).call(GetStatus, None).await;
    assert!(matches!(result, Err(CallError::Rpc(RpcError::Refused { .. }))));
}

#[tokio::test]
async fn another_cluster_at_a_former_address_does_not_turn_an_outage_into_a_refusal() {
    let [authority, other_authority] = [(); 2].map(|()| Authority::generate().unwrap());
    let proxy = Proxy::start(start_replica(&authority).1).await;
    let client = create_client(&authority, vec![start_replica(&other_authority).1, proxy.address]);
    assert_leader_answers(&client).await;

    proxy.set_state(LinkState::Stalled);
    // The second call starts without a leader, so it reports the error of the discovery.
    for timeout in [3 * SILENCE_TIMEOUT, SILENCE_TIMEOUT / 4] {
        let error = client.call(GetStatus, Some(timeout)).await.unwrap_err();
        assert!(!matches!(error, CallError::Rpc(RpcError::Refused { .. })), "{error}");
    }
}

#[tokio::test]
async fn calls_leave_a_former_leader_that_sends_only_keepalives() {
    for call_timeout in [None, Some(SILENCE_TIMEOUT / 4)] {
        let authority = Authority::generate().unwrap();
        let [old, new] = [(); 2].map(|()| start_replica(&authority));
        new.0.follow_leader(Some(old.1));
        let client = create_client(&authority, vec![old.1, new.1]);
        assert_leader_answers(&client).await;

        *old.0.unanswered_calls.lock() = Some(Vec::new());
        *new.0.error.lock() = None;
        let expected = Some(CallError::Service(MetadataError::RoleDenied));
        let repeat_call = async { while client.call(GetStatus, call_timeout).await.err() != expected {} };
        tokio::time::timeout(30 * SILENCE_TIMEOUT, repeat_call).await.unwrap();
    }
}

/// Lists `revoked_names`, and passes other requests to `replica`.
struct RevocationList {
    revoked_names: Vec<String>,
    replica: Arc<Replica>,
}

impl Service for RevocationList {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        if request.header == Frame::encode(&MetadataRequest::from(ListAppliedRevocations)).header {
            responder.respond::<ListAppliedRevocations>(Ok(self.revoked_names.iter().cloned().collect()));
        } else {
            self.replica.clone().handle_call(peer, request, responder);
        }
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}

#[tokio::test]
async fn a_new_client_does_not_take_a_revoked_server_for_the_leader() {
    let authority = Authority::generate().unwrap();
    let replicas = [("old", "member"), ("member", "old"), ("member", "old")].map(|(name, revoked_name)| {
        let credential = authority.issue_credential(Role::Server, name).unwrap();
        let listener = Listener::bind(ANY_PORT.parse().unwrap(), &credential).unwrap();
        let (replica, address) = (Arc::<Replica>::default(), listener.get_address());
        let service = RevocationList { revoked_names: vec![revoked_name.into()], replica: replica.clone() };
        tokio::spawn(listener.serve(Arc::new(service)));
        (replica, address)
    });
    *replicas[0].0.error.lock() = Some(MetadataError::Unavailable("a reply of the revoked server".into()));
    replicas[1..].iter().for_each(|(replica, _)| replica.follow_leader(None));
    let client = MetadataClient::with_tls(
        Runtime::from_tokio(tokio::runtime::Handle::current()),
        TlsTransport::new(&authority.issue_credential(Role::Client, "client").unwrap()),
        replicas.iter().map(|(_, address)| *address).collect(),
    );
    let elect_leader = async {
        wait_until(|| replicas[1].0.probe_count.load(Ordering::Relaxed) > 0).await;
        *replicas[1].0.error.lock() = None;
    };
    tokio::join!(assert_leader_answers(&client), elect_leader);
}
