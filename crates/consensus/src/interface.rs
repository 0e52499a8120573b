//! What the metadata service needs from consensus.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use stripefs_protocol::metadata::{ChangeMetadataMembership, MetadataReplicaStatus};

/// The local disk failed or holds data that cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("metadata store: {0}")]
pub struct StoreError(pub String);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsensusError {
    /// A proposal that fails with this error may still be committed.
    #[error("this replica is not the leader")]
    NotLeader { leader: Option<SocketAddr> },
    #[error("invalid membership change: {0}")]
    InvalidMembership(String),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// A consistent state of the store. A key has 1 to 65,535 bytes, and its first byte is below 255.
pub trait View: Send + Sync {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError>;
    /// Returns the first `limit` pairs in `range`, in ascending key order.
    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError>;
}

/// A view that includes its own changes.
pub trait Transaction: View {
    fn put_value(&mut self, key: Vec<u8>, value: Vec<u8>);
    fn delete_value(&mut self, key: Vec<u8>);
    /// Discards the changes of the current command.
    fn roll_back_command(&mut self);
}

/// Applies committed commands. The result must depend only on the command and the transaction.
pub trait StateMachine: Send + Sync + 'static {
    /// Returns the proposer's reply. An error stops the replica.
    fn apply_command(&self, transaction: &mut dyn Transaction, command: &[u8])
    -> Result<Vec<u8>, StoreError>;
}

/// One replica's handle to the store.
pub trait ReplicatedStore: Send + Sync + 'static {
    /// Commits `command` and returns its reply once [`Self::get_view`] includes it. Concurrent proposals
    /// share log entries and flushes.
    fn propose_command(&self, command: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, ConsensusError>>;

    /// Confirms with a quorum, after this call began, that the replica leads, and returns its term.
    /// A later view includes every command that was committed before the call. Concurrent calls share
    /// one round of messages.
    fn confirm_leadership(&self) -> BoxFuture<'static, Result<u64, ConsensusError>>;

    /// Returns a snapshot of the applied state. A read that fails on the disk stops the replica.
    fn get_view(&self) -> Arc<dyn View>;

    /// Returns the term in which this replica believes that it leads, once it has applied all commands
    /// of earlier terms. Terms increase, and one that has ended never resumes.
    fn get_leader_term(&self) -> Result<u64, ConsensusError>;

    /// Completes when `get_leader_term().ok()` differs from `known_term`.
    fn wait_for_leader_change(&self, known_term: Option<u64>) -> BoxFuture<'static, ()>;

    /// Asks another replica to lead, if this one leads and a follower can take over.
    fn transfer_leadership(&self) -> BoxFuture<'static, ()>;

    fn list_replicas(&self) -> Vec<MetadataReplicaStatus>;

    /// Returns the free space of this replica's file system, or `None` if that is unknown.
    fn measure_free_bytes(&self) -> BoxFuture<'static, Option<u64>> {
        Box::pin(std::future::ready(None))
    }

    fn change_membership(
        &self,
        change: ChangeMetadataMembership,
    ) -> BoxFuture<'static, Result<(), ConsensusError>>;
}
