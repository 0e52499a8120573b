//! A leader whose disk fails during a query.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use stripefs_consensus::{ConsensusError, MemoryStore, ReplicatedStore, StoreError, View};
use stripefs_metadata::{MetadataService, MetadataStateMachine};
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::*;
use stripefs_rpc::{Peer, Responder, Role, Service};
use stripefs_runtime::{Runtime, VirtualEnvironment};

use crate::fixture::{DisconnectedTransport, ROOT, get_address};

/// Like the Raft store, it stops leading at its first failed read.
#[derive(Clone)]
struct FailingStore {
    inner: Arc<MemoryStore>,
    is_corrupt: Arc<AtomicBool>,
    has_failed: Arc<AtomicBool>,
}

impl View for FailingStore {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        if self.is_corrupt.load(Relaxed) {
            self.has_failed.store(true, Relaxed);
            return Err(StoreError("corrupt block".into()));
        }
        self.inner.get_view().get_value(key)
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.inner.get_view().scan_range(range, limit)
    }
}

impl ReplicatedStore for FailingStore {
    fn propose_command(&self, command: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, ConsensusError>> {
        self.inner.propose_command(command)
    }

    fn confirm_leadership(&self) -> BoxFuture<'static, Result<u64, ConsensusError>> {
        self.inner.confirm_leadership()
    }

    fn get_view(&self) -> Arc<dyn View> {
        Arc::new(self.clone())
    }

    fn get_leader_term(&self) -> Result<u64, ConsensusError> {
        if self.has_failed.load(Relaxed) {
            return Err(ConsensusError::NotLeader { leader: None });
        }
        self.inner.get_leader_term()
    }

    fn wait_for_leader_change(&self, known_term: Option<u64>) -> BoxFuture<'static, ()> {
        self.inner.wait_for_leader_change(known_term)
    }

    fn transfer_leadership(&self) -> BoxFuture<'static, ()> {
        self.inner.transfer_leadership()
    }

    fn list_replicas(&self) -> Vec<MetadataReplicaStatus> {
        self.inner.list_replicas()
    }

    fn change_membership(
        &self,
        change: ChangeMetadataMembership,
    ) -> BoxFuture<'static, Result<(), ConsensusError>> {
        self.inner.change_membership(change)
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_that_stops_the_leader_is_repeated_at_the_next_one() {
    let runtime = Runtime::new(VirtualEnvironment::new());
    let inner = MemoryStore::new(runtime.clone(), Arc::new(MetadataStateMachine));
    let store = Arc::new(FailingStore { inner, is_corrupt: Arc::default(), has_failed: Arc::default() });
    let service =
        MetadataService::start(runtime, Arc::new(DisconnectedTransport), store.clone(), Default::default());
    let query_root = async || {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let peer = Peer { role: Role::Client, name: "test".into(), address: get_address(9) };
        let request = Frame::encode(&MetadataRequest::from(GetAttributes { file: ROOT }));
        service.clone().handle_call(&peer, request, Responder::new(|reply| drop(sender.send(reply))));
        receiver.await.unwrap().decode::<Result<Attributes, MetadataError>>().unwrap()
    };
    query_root().await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    store.is_corrupt.store(true, Relaxed);
    assert_eq!(query_root().await, Err(MetadataError::NotLeader { leader: None }));
}
