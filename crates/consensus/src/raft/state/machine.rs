//! The state as openraft sees it. A Raft snapshot is the latest checkpoint.

use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{RaftSnapshotBuilder, Snapshot, SnapshotMeta};
use tokio::task::{block_in_place, spawn_blocking};

use super::transfer::StagedSnapshot;
use super::{Checkpoint, State};
use crate::StateMachine;
use crate::raft::{LogId, Membership, Types};

/// At most this many entries are applied between two checks of the buffer's size.
const APPLY_ENTRY_COUNT: usize = 64;

pub(in crate::raft) enum SnapshotData {
    Local(Arc<Checkpoint>),
    Received(StagedSnapshot),
}

impl SnapshotData {
    pub fn into_snapshot(self) -> SnapshotOf<Types, Self> {
        let progress = match &self {
            Self::Local(checkpoint) => &checkpoint.progress,
            Self::Received(staged) => &staged.progress,
        };
        let meta =
            SnapshotMeta { last_log_id: progress.log_id, last_membership: progress.membership.clone() };
        Snapshot { meta, snapshot: self }
    }
}

#[derive(Clone)]
pub(in crate::raft) struct StateHandle {
    pub state: Arc<State>,
    pub state_machine: Arc<dyn StateMachine>,
}

impl RaftStateMachine<Types> for StateHandle {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let progress = self.state.get_view().progress.clone();
        Ok((progress.log_id, progress.membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut chunks = entries.ready_chunks(APPLY_ENTRY_COUNT);
        while let Some(chunk) = chunks.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) = chunk.into_iter().collect::<io::Result<_>>()?;
            // Unlike with `spawn_blocking`, the entries do not wait for another thread to wake.
            let replies = block_in_place(|| self.state.apply_entries(&*self.state_machine, entries))?;
            for (responder, replies) in responders.into_iter().zip(replies) {
                if let Some(responder) = responder {
                    responder.send(replies);
                }
            }
            self.state.limit_buffer().await;
        }
        Ok(())
    }

    /// A new snapshot purges the log, which the receiver of an older snapshot is about to need.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Self> {
        (force || Arc::strong_count(&self.state.transfer_token) == 1).then(|| self.clone())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, data: SnapshotData) -> io::Result<()> {
        let SnapshotData::Received(staged) = data else {
            return Err(io::Error::other("the checkpoint is newer than the applied state"));
        };
        let guard = self.state.checkpoint_lock.clone().lock_owned().await;
        let install = move || {
            let _guard = guard;
            staged.install()
        };
        Ok(spawn_blocking(install).await??)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        let checkpoint = self.state.get_view().checkpoint.clone();
        Ok(checkpoint.progress.log_id.map(|_| SnapshotData::Local(checkpoint).into_snapshot()))
    }
}

impl RaftSnapshotBuilder<Types> for StateHandle {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        let guard = self.state.checkpoint_lock.clone().lock_owned().await;
        Ok(SnapshotData::Local(self.state.spawn_checkpoint(guard).await??).into_snapshot())
    }
}
