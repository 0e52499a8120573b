//! Storage servers serve a request only with a capability for its file and access mode.

use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_client::*;
use stripefs_layout::{Generation, ShardId};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::coding::{CodewordId, FragmentPlacement, Reference, ReferenceSlice};
use stripefs_protocol::metadata::GetLayout;
use stripefs_protocol::storage::{
    DeleteReplicas, ListReplicas, Operation, Read, StorageError, StorageRequest,
};
use stripefs_rpc::{CallError, Lane, Transport};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn storage_server_checks_the_capability_and_the_role() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    let other = client.open_path(ROOT, "/other", &OpenOptions::for_creating(0o644)).await.unwrap();
    let captured = Arc::new(Mutex::new(None));
    let slot = captured.clone();
    link.set_interceptor(move |request| {
        if let Request::Storage(StorageRequest::Mutate(write)) = request {
            *slot.lock() = Some(write.clone());
        }
        Fault::None
    });
    file.write_at(0, create_data(1, 10)).await.unwrap();
    link.clear_interceptor();
    let mut write = captured.lock().take().unwrap();
    let get_read_grant = async |file| {
        let call = GetLayout {
            session: None,
            file,
            mode: AccessMode::Read,
            write_range: None,
            failures: Vec::new(),
        };
        client.get_administration().call(call).await.unwrap()
    };
    let grant = get_read_grant(file.get_id()).await;
    let (transport, address): (Arc<dyn Transport>, _) = (link, grant.routes[0].primary.address);
    let denied = Err(CallError::Service(StorageError::PermissionDenied));

    let forged = CapabilityKey([0; 32]).sign_capability(
        file.get_id(),
        grant.capability.generation,
        AccessMode::ReadWrite,
    );
    let mut upgraded = grant.capability;
    upgraded.mode = AccessMode::ReadWrite;
    let foreign = get_read_grant(other.get_id()).await.capability;
    for capability in [grant.capability, forged, upgraded, foreign] {
        write.access.capability = capability;
        assert_eq!(transport.call(address, Lane::Control, write.clone()).await.map(drop), denied);
        let read = transport
            .call(address, Lane::Control, Read { access: write.access, range: 0..10, is_leased: false })
            .await;
        assert_eq!(read.map(drop), if capability == grant.capability { Ok(()) } else { denied.clone() });
    }

    let (target, epoch) = (write.access.target, write.access.epoch);
    let deletion = DeleteReplicas { target, replicas: vec![write.access.replica], epoch };
    assert_eq!(transport.call(address, Lane::Control, deletion).await, denied);
    assert_eq!(
        transport.call(address, Lane::Control, ListReplicas { target, after: None }).await.map(drop),
        denied
    );
    assert_eq!(read_runs(&file).await, [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_reference_without_parity_is_refused() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let (file, (sender, writes)) = (open_striped(&client, 1).await, std::sync::mpsc::channel());
    link.set_interceptor(move |request| {
        if let Request::Storage(StorageRequest::Mutate(write)) = request {
            sender.send(write.clone()).unwrap();
        }
        Fault::None
    });
    file.write_at(0, create_data(1, 10)).await.unwrap();
    link.clear_interceptor();
    let place_fragment =
        |shard| FragmentPlacement { shard: ShardId(shard), stamp: Generation(1), checksum: 0 };
    let fragments = (0..2).map(place_fragment).collect();
    let reference = Arc::new(Reference {
        codeword: CodewordId([1; 16]),
        is_shared: false,
        data_count: 2,
        length: 10,
        fragments,
    });
    let mut write = writes.try_iter().last().unwrap();
    write.id.number += 1;
    write.operation = Operation::WriteReference {
        offset: 0,
        is_write_back: false,
        slice: ReferenceSlice { reference, range: 0..10 },
    };
    let StripingReport::File { objects, .. } = client.get_striping(file.get_id()).await.unwrap() else {
        panic!("not a file")
    };
    let transport: Arc<dyn Transport> = link;
    let result = transport.call(objects[0].replicas[0].location.address, Lane::Control, write).await;
    assert!(matches!(result, Err(CallError::Service(StorageError::InvalidRequest(_)))), "{result:?}");
    assert_eq!(read_runs(&file).await, [(1, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_checks_the_credentials_of_the_servers() {
    let cluster = Cluster::start().await;
    let administration = cluster.start_client(WaitPolicy::Timeout).0.get_administration();
    for (name, expected) in
        [("test", "run `server remove server-1` first"), ("server-2", "revoke its credential \"test\"")]
    {
        let request =
            stripefs_protocol::metadata::SetRevocation { names: vec![name.into()], is_revoked: true };
        let error = administration.call(request).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_permit_of_an_open_gives_access_to_data() {
    use stripefs_protocol::metadata::{MetadataError, Open, RenewLayout};
    use stripefs_protocol::storage::{ObjectAccess, StatObject};

    let cluster = Cluster::start().await;
    let ((writer, _), (client, link)) =
        (cluster.open_file().await, cluster.start_client(WaitPolicy::Timeout));
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    let other = client.open_path(ROOT, "/other", &OpenOptions::for_creating(0o644)).await.unwrap();
    let (file, session) = (writer.get_id(), client.open_session().await.unwrap());
    let (administration, transport): (_, Arc<dyn Transport>) = (client.get_administration(), link);
    let open_for_reading = async |file| {
        let call = Open { user: ROOT.clone(), session, file, mask: 4, holder: None };
        administration.call(call).await.unwrap().grant.permit
    };
    let renew_layout = async |permit, mode| {
        let request =
            GetLayout { session: Some(session), file, mode, write_range: None, failures: Vec::new() };
        administration.call(RenewLayout { request, permit }).await
    };
    let (read_permit, foreign_permit) =
        (open_for_reading(file).await, open_for_reading(other.get_id()).await);
    for permit in [None, read_permit] {
        let grant = renew_layout(permit, AccessMode::Read).await.unwrap();
        let (primary, epoch) = (grant.routes[0].primary, grant.routes[0].epoch);
        let access = ObjectAccess {
            target: primary.target,
            replica: primary.replica,
            epoch,
            capability: grant.capability,
        };
        transport.call(primary.address, Lane::Control, StatObject { access }).await.unwrap();
        let read =
            transport.call(primary.address, Lane::Control, Read { access, range: 0..10, is_leased: false });
        let expected_error = permit.is_none().then_some(CallError::Service(StorageError::PermissionDenied));
        assert_eq!(read.await.err(), expected_error);
        assert_eq!(renew_layout(permit, AccessMode::ReadWrite).await, Err(FileError::AccessDenied.into()));
    }
    assert_eq!(renew_layout(foreign_permit, AccessMode::Read).await, Err(FileError::StaleHandle.into()));

    let call =
        GetLayout { session: None, file, mode: AccessMode::Read, write_range: None, failures: Vec::new() };
    let client_link: Arc<dyn Transport> = cluster.create_link(stripefs_rpc::Role::Client, 201);
    let result = client_link.call(get_address(METADATA_HOST), Lane::Control, call).await;
    assert_eq!(result, Err(CallError::Service(MetadataError::RoleDenied)));
}

#[tokio::test(start_paused = true)]
async fn a_truncate_that_claims_a_handle_for_writing_needs_one() {
    let cluster = Cluster::start().await;
    let ((file, _), (client, _)) = (cluster.open_file().await, cluster.start_client(WaitPolicy::Timeout));
    let user = &User { uid: 5, gid: 5, supplementary_groups: Vec::new() };
    let changes = AttributeChanges { size: Some(7), ..Default::default() };
    let _reader = client.open_file(user, file.get_id(), 4).await.unwrap();
    let result = client.set_attributes(user, file.get_id(), changes.clone(), true).await;
    assert_eq!(result, Err(FileError::AccessDenied.into()));
    assert_eq!(file.set_attributes(user, changes).await.unwrap().size, 7);
}
