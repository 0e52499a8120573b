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
