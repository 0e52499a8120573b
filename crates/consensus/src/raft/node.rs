//! The parts of a replica that exist before Raft starts.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use stripefs_protocol::Frame;
use stripefs_rpc::{Lane, Transport};

use super::directory::Directory;
use super::log::Log;
use super::message::{MARKER, ProbeReply, Refusal, Request, VERSION};
use super::state::State;
use super::{LeaderId, LogId, Membership, NodeId};
use crate::StoreError;

/// JSON numbers hold 53 bits.
pub(super) fn generate_node_id() -> NodeId {
    rand::random::<u64>() >> 11
}

pub(super) struct Storage {
    pub(super) log: Log,
    pub(super) state: Arc<State>,
    pub(super) directory: Arc<Directory>,
    log_writer: JoinHandle<()>,
}

impl Storage {
    pub(super) fn open(path: &Path) -> Result<Self, StoreError> {
        let directory = Directory::open(path)?;
        let state = State::open(directory.clone())?;
        let (log, log_writer) = Log::open(directory.clone())?;
        Ok(Self { log, state, directory, log_writer })
    }

    /// Releases the directory's lock before it returns. The log must have no clones.
    pub(super) fn close(self) {
        drop(self.log);
        drop(self.log_writer.join());
    }

    /// Returns `None` if the replica has never received an entry or a snapshot.
    pub(super) fn get_last_log_id(&self) -> Option<LogId> {
        self.log.get_last_log_id().max(self.state.get_view().progress.log_id)
    }

    /// Returns the latest membership, which may be uncommitted.
    pub(super) fn get_membership(&self) -> Membership {
        let logged = self.log.get_last_membership();
        let applied = self.state.get_view().progress.membership.clone();
        logged.filter(|logged| logged.log_id() > applied.log_id()).unwrap_or(applied)
    }
}

pub(super) struct Node {
    pub(super) id: NodeId,
    /// See [`super::RaftOptions::address`].
    pub(super) address: Option<SocketAddr>,
    /// The addresses that replace those in the membership.
    pub(super) moved_members: Mutex<BTreeMap<NodeId, SocketAddr>>,
    pub(super) storage: Storage,
    pub(super) transport: Arc<dyn Transport>,
    /// The latest entry that this replica may have acknowledged and then lost, until it has caught up.
    pub(super) probed_log_id: Mutex<Option<LogId>>,
    /// This replica must not lead under this ID or an earlier one.
    pub(super) resigned_leader_id: Mutex<Option<LeaderId>>,
}

impl Node {
    pub(super) async fn call_replica<T: DeserializeOwned>(
        &self,
        address: SocketAddr,
        lane: Lane,
        request: Request,
    ) -> Result<T, Refusal> {
        let reply = self.transport.call_frame(address, lane, Frame::encode(&(MARKER, VERSION, request)));
        reply.await.map_err(Refusal::from_cause)?.decode().map_err(Refusal::from_cause)?
    }

    pub(super) fn create_probe_reply(&self) -> ProbeReply {
        ProbeReply {
            node_id: self.id,
            vote: self.storage.log.read_hard_state(|state| state.vote),
            last_log_id: self.storage.get_last_log_id(),
            membership: self.storage.get_membership(),
        }
    }

    pub(super) fn resign_leadership(&self, leader_id: LeaderId) {
        let mut resigned = self.resigned_leader_id.lock();
        *resigned = (*resigned).max(Some(leader_id));
    }
}
