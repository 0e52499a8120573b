//! Builds the first replica of a cluster from rows, without the log.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::tree::{COMPACTION_POLL_INTERVAL, Tree, create_staging_directory};
use super::{Progress, State};
use crate::overlay::Overlay;
use crate::raft::node::{Storage, generate_node_id};
use crate::raft::{LeaderId, LogId, Membership, Vote};
use crate::{StoreError, Transaction, View};

/// Its directory holds an empty replica until [`Self::found_cluster`] returns, so an interrupted restore leaves nothing.
pub struct StateBuilder {
    storage: Storage,
    staged: Arc<State>,
}

impl StateBuilder {
    /// Refuses a directory that is in use, or whose replica has any entry.
    pub fn create(directory: &Path) -> Result<Self, StoreError> {
        let storage = Storage::open(directory)?;
        if storage.get_last_log_id().is_some() {
            return Err(StoreError("the directory already holds a metadata replica".into()));
        }
        let tree = Tree::open_or_create(&storage.directory, create_staging_directory(&storage.directory)?)?;
        tree.is_obsolete.store(true, Ordering::SeqCst);
        Ok(Self { staged: State::from_tree(tree)?, storage })
    }

    pub fn get_view(&self) -> Arc<dyn View> {
        self.staged.get_view()
    }

    /// Applies the changes of `update` unless it fails. Concurrent calls must not read each other's rows.
    pub fn update_rows<T, E: From<StoreError>>(
        &self,
        update: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
        let view = self.staged.get_view();
        let mut overlay = Overlay::new(&*view);
        let output = update(&mut overlay)?;
        self.staged.buffer_changes(overlay.into_changes(), Progress::default())?;
        let _guard = self.staged.checkpoint_lock.blocking_lock();
        if self.staged.get_view().active_size >= super::BUFFER_SIZE {
            self.staged.write_checkpoint()?;
        }
        Ok(output)
    }

    /// Makes the replica at `address` the only voter. Empty replicas at `other_addresses` join it by themselves.
    /// `term` must exceed every term of the earlier cluster, whose surviving replicas then find that they are no members.
    pub fn found_cluster(
        self,
        address: SocketAddr,
        other_addresses: &[SocketAddr],
        term: u64,
    ) -> Result<(), StoreError> {
        let Self { storage, staged } = self;
        let leader_id = LeaderId { term, node_id: generate_node_id() };
        let learners = other_addresses.iter().map(|address| (generate_node_id(), *address));
        let nodes = BTreeMap::from_iter(learners.chain([(leader_id.node_id, address)]));
        let membership = openraft::Membership::new(vec![[leader_id.node_id].into()], nodes);
        // A state that is ahead of the log makes Raft purge the log, so a new replica gets a snapshot.
        let log_id = Some(LogId::new(leader_id, 1));
        let membership = Membership::new(log_id, membership.map_err(|error| StoreError(error.to_string()))?);
        staged.buffer_changes(Vec::new(), Progress { log_id, membership, leader_count: term })?;
        let mut shared_tree = staged.write_checkpoint()?.tree.clone();
        drop(staged);
        shared_tree.is_obsolete.store(false, Ordering::SeqCst);
        let path = shared_tree.path.clone();
        // A compaction step must not outlive the tree's path.
        while let Err(tree) = Arc::try_unwrap(shared_tree) {
            shared_tree = tree;
            std::thread::sleep(COMPACTION_POLL_INTERVAL);
        }
        storage.directory.check_failure()?;
        futures::executor::block_on(storage.log.update_hard_state(|state| {
            (state.node_id, state.vote) =
                (Some(leader_id.node_id), Some(Vote { leader_id, committed: false }));
        }))?;
        storage.state.get_view().checkpoint.tree.replace_with(&path)?;
        let directory = storage.directory.clone();
        storage.close();
        // The deletion of the replaced tree keeps the directory locked.
        while Arc::strong_count(&directory) > 1 {
            std::thread::sleep(COMPACTION_POLL_INTERVAL);
        }
        Ok(())
    }
}
