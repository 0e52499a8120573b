//! Elects metadata leaders as Raft would, from which replicas run and which links work.
//!
//! The replicated log itself is not simulated: `stripefs-consensus` tests that.

use std::sync::Arc;
use std::time::Duration;

use stripefs_consensus::LeaderChange;

use crate::cluster::Cluster;
use crate::platform::Host;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Cluster {
    pub async fn run_elections(self: Arc<Self>) {
        loop {
            match self.consensus.get_leader_index() {
                Some(index) if !self.has_quorum(index) => self.depose_leader(),
                Some(_) => {}
                None => {
                    self.sleep_randomly(300.0..1200.0).await;
                    self.elect_leader();
                }
            }
            self.executor.sleep(CHECK_INTERVAL).await;
        }
    }

    pub fn elect_leader(&self) {
        let candidates: Vec<_> = (0..self.metadata_count).filter(|index| self.has_quorum(*index)).collect();
        if !candidates.is_empty() {
            let index = *self.get_random().choose_item(&candidates);
            tracing::info!("elected Metadata({index})");
            self.recorder.count_event("metadata", format_args!("Election"));
            self.consensus.set_commit_latency(self.get_random().draw_duration(0.2..40.0));
            self.consensus.set_leader(Some(index), LeaderChange::default());
        }
    }

    /// Ends the leader's term. It goes on acting as the leader until it has run for a random time.
    pub fn depose_leader(&self) {
        let Some(index) = self.consensus.get_leader_index() else { return };
        tracing::info!("deposed Metadata({index})");
        let process = self.get_process(Host::Metadata(index));
        let commit_pending_proposals = self.get_random().draw_bool(0.5);
        self.consensus.set_leader(None, LeaderChange { commit_pending_proposals, keep_stale_leader: true });
        let (consensus, runtime) = (self.consensus.clone(), process.get_runtime());
        let delay = self.get_random().draw_duration(10.0..2000.0);
        process.spawn_task(async move {
            runtime.sleep(delay).await;
            consensus.notify_stale_leader(index);
        });
    }

    /// Makes a replica whose process has crashed restart as a follower.
    pub fn forget_leadership(&self, index: usize) {
        if self.consensus.get_leader_index() == Some(index) {
            self.depose_leader();
        }
        self.consensus.notify_stale_leader(index);
    }

    fn has_quorum(&self, index: usize) -> bool {
        let is_running = |index| self.get_process(Host::Metadata(index)).is_running();
        let is_voter = |other: &usize| {
            is_running(*other) && self.network.is_connected(Host::Metadata(index), Host::Metadata(*other))
        };
        is_running(index) && (0..self.metadata_count).filter(is_voter).count() > self.metadata_count / 2
    }
}
