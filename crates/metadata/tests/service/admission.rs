//! Roles, root squash, limits, leadership and versions.

use stripefs_consensus::{LeaderChange, MemoryView};
use stripefs_layout::{ClientId, SessionId};
use stripefs_metadata::{MetadataOptions, MetadataStateMachine};
use stripefs_protocol::metadata::*;
use stripefs_protocol::{Call, Frame};
use stripefs_rpc::{Peer, Role};

use crate::fixture::*;
use crate::overload::build_poll;

#[tokio::test(start_paused = true)]
async fn each_role_sends_only_its_own_requests() {
    let fixture = Fixture::start();
    for (role, expected) in [
        (Role::Client, [true, false, false]),
        (Role::Administrator, [true, true, false]),
        (Role::Server, [false, false, true]),
    ] {
        let errors = [
            fixture.call_replica(0, role, GetAttributes { file: ROOT }).await.err(),
            fixture.call_replica(0, role, GetStatus).await.err(),
            fixture
                .call_replica(0, role, ReportProblems { padding: Vec::new(), reports: Vec::new() })
                .await
                .err(),
        ];
        assert_eq!(errors, expected.map(|is_permitted| (!is_permitted).then_some(MetadataError::RoleDenied)));
        fixture.call_replica(0, role, CheckLeader).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn root_squash_applies_to_clients_and_not_to_administrators() {
    let fixture = Fixture::start_with_options(MetadataOptions { squashes_root: true, ..Default::default() });
    let create_as_client =
        || fixture.call_replica(0, Role::Client, fixture.build_create(ROOT, "a", NewFile::Directory));
    assert_refused(create_as_client().await, FileError::AccessDenied);
    let changes = AttributeChanges { mode: Some(0o777), ..Default::default() };
    fixture.set_attributes(&build_user(0), ROOT, changes).await.unwrap();
    let attributes = create_as_client().await.unwrap().attributes;
    assert_eq!((attributes.uid, attributes.gid), (65_534, 65_534));
}

#[tokio::test(start_paused = true)]
async fn malformed_and_oversized_requests_are_refused_with_their_cause() {
    let fixture = Fixture::start();
    for (size, expected) in [(3, "malformed"), (9 << 20, "request size")] {
        let frame = Frame { header: vec![0xff; size].into(), attachments: Vec::new() };
        let reply: Result<()> = fixture.call_frame(0, Role::Client, frame).await.decode().unwrap();
        assert!(reply.unwrap_err().to_string().contains(expected));
    }
    let user = User { supplementary_groups: vec![1; 65_537], ..build_user(1) };
    let error = fixture.call(CheckAccess { user, file: ROOT, mask: 4 }).await.unwrap_err();
    assert!(error.to_string().contains("group count 65537"));
}

#[tokio::test(start_paused = true)]
async fn only_the_current_leader_answers_reads() {
    let fixture = Fixture::start();
    fixture.create_file(ROOT, "file").await;
    let read_replica = |index| fixture.call_replica(index, Role::Client, GetAttributes { file: ROOT });
    assert_eq!(read_replica(1).await.unwrap_err(), MetadataError::NotLeader { leader: Some(get_address(0)) });
    fixture.cluster.set_leader(Some(1), LeaderChange { keep_stale_leader: true, ..Default::default() });
    assert!(matches!(read_replica(0).await, Err(MetadataError::NotLeader { .. })));
    fixture.look_up_name(ROOT, "file").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_with_a_frozen_clock_answers_no_read() {
    let fixture = Fixture::start();
    let file = fixture.create_file(ROOT, "file").await;
    fixture.get_attributes(file).await.unwrap();
    fixture.environment.freeze_boot_time();
    fixture.cluster.set_leader(Some(1), LeaderChange { keep_stale_leader: true, ..Default::default() });
    fixture.unlink_file(ROOT, "file").await;
    let result = fixture.call_replica(0, Role::Client, GetAttributes { file }).await;
    assert!(matches!(result, Err(MetadataError::NotLeader { .. })), "{result:?}");
}

#[test]
fn a_command_of_an_unknown_schema_version_is_refused() {
    let error = MemoryView::default().apply_command(&MetadataStateMachine, &[7, 0]).unwrap_err();
    assert!(error.to_string().contains("schema version 7 is not supported"));
}

#[tokio::test(start_paused = true)]
async fn a_relayed_request_gains_no_permission() {
    let fixture = Fixture::start();
    let request = Frame::encode(&MetadataRequest::from(GetStatus)).header;
    for relay in [
        RelayRequest::Forward { leader: get_address(0), request: request.clone() },
        RelayRequest::Deliver { sender_name: "test".into(), request },
    ] {
        let reply = fixture.call_frame(1, Role::Client, Frame::encode(&MetadataRequest::Relay(relay))).await;
        assert_eq!(reply.decode(), Ok(Err::<(), _>(MetadataError::RoleDenied)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_relays_only_to_its_leader() {
    let fixture = Fixture::start();
    let request = Frame::encode(&MetadataRequest::from(CheckLeader)).header;
    let relay = MetadataRequest::Relay(RelayRequest::Forward { leader: get_address(2), request });
    let reply = fixture.call_frame(1, Role::Client, Frame::encode(&relay)).await;
    assert_eq!(reply.decode(), Ok(Err::<(), _>(MetadataError::NotLeader { leader: Some(get_address(0)) })));
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_refuses_a_revoked_name_that_a_stale_filter_has_admitted() {
    let fixture = Fixture::start();
    let request = Frame::encode(&MetadataRequest::from(CheckLeader));
    let relay = RelayRequest::Deliver { sender_name: "c17".into(), request: request.header.clone() };
    let relayed_request = Frame::encode(&MetadataRequest::Relay(relay));
    let set_revocation = |is_revoked| fixture.call(SetRevocation { names: vec!["c17".into()], is_revoked });
    let list_errors = async || {
        let peer = Peer { role: Role::Client, name: "c17".into(), address: get_address(9) };
        let replies = [
            fixture.call_as_peer(1, peer, request.clone()).await,
            fixture.call_frame(1, Role::Server, relayed_request.clone()).await,
        ];
        replies.map(|reply| reply.decode::<Result<<CheckLeader as Call>::Response>>().unwrap().err())
    };
    set_revocation(true).await.unwrap();
    fixture.change_leader();
    assert_eq!(list_errors().await, [Some(MetadataError::Revoked), Some(MetadataError::Revoked)]);
    set_revocation(false).await.unwrap();
    assert_eq!(list_errors().await, [None, None]);
}

#[tokio::test(start_paused = true)]
async fn only_the_credential_that_opened_a_session_can_use_it() {
    let fixture = Fixture::start();
    let (session, file) = (fixture.open_session(1).await, fixture.create_file(ROOT, "file").await);
    let build_lock =
        |kind| FileLock { session, owner: 1, pid: 1, family: LockFamily::Fcntl, kind, range: 0..1 };
    let set_lock =
        |kind| SetFileLock { id: fixture.allocate_id(), file, lock: build_lock(kind), waits: false };
    fixture.call(set_lock(LockKind::Exclusive)).await.unwrap();

    // The second leader has only the stored record of the session.
    for leader_index in [0, 1] {
        let renew_leases = |session, holder| RenewLeases { session, holder, recall_count: 0, is_idle: false };
        let holder = fixture.call(renew_leases(session, None)).await.unwrap().holder;
        let call_as_other = async |request: MetadataRequest| {
            let peer = Peer { role: Role::Client, name: "other".into(), address: get_address(8) };
            fixture.call_as_peer(leader_index, peer, Frame::encode(&request)).await
        };
        let open = OpenSession { client: ClientId(2), description: Default::default() };
        let own_session = call_as_other(open.into()).await.decode::<Result<SessionId>>().unwrap().unwrap();
        for request in [
            CloseSession { session }.into(),
            RenewSession {
                session,
                acknowledged: None,
                updates: Vec::new(),
                uses_page_leases: false,
                successor: None,
            }
            .into(),
            set_lock(LockKind::Unlock).into(),
            Open { user: build_user(0), session, file, mask: 4, holder: None }.into(),
            renew_leases(session, None).into(),
            renew_leases(own_session, Some(holder)).into(),
            build_poll(session).into(),
            WakePoll { session }.into(),
            AcknowledgePageRecalls { session, recalls: Vec::new() }.into(),
            PollSession { leases: Some(renew_leases(own_session, Some(holder))), ..build_poll(own_session) }
                .into(),
        ] {
            let reply: Result<()> = call_as_other(MetadataRequest::clone(&request)).await.decode().unwrap();
            assert_eq!(reply, Err(MetadataError::SessionExpired(session)), "{request:?}");
        }
        let locks = fixture.call(ListLocks { sessions: None, file: Some(file) }).await.unwrap();
        assert_eq!(locks.file_locks, [(file, build_lock(LockKind::Exclusive))]);
        fixture.change_leader();
    }
}
