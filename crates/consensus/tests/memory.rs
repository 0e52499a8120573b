//! Tests of the leader changes that `MemoryCluster` simulates.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stripefs_consensus::{
    ConsensusError, LeaderChange, MemoryCluster, ReplicatedStore, StateMachine, StoreError, Transaction,
};
use stripefs_runtime::Runtime;

struct KeyWriter;

impl StateMachine for KeyWriter {
    fn apply_command(
        &self,
        transaction: &mut dyn Transaction,
        command: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        transaction.put_value(command.to_vec(), Vec::new());
        Ok(Vec::new())
    }
}

#[tokio::test]
async fn a_stale_leader_keeps_its_term_and_view_while_its_calls_fail() {
    for commit_pending_proposals in [false, true] {
        let addresses = [1, 2].map(|port| ([127, 0, 0, 1], port).into());
        let cluster = MemoryCluster::new(Arc::new(KeyWriter), &addresses);
        let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
        let [old, new] = [0, 1].map(|index| cluster.open_store(index, runtime.clone()));
        cluster.set_leader(Some(0), LeaderChange::default());
        cluster.set_commit_latency(Duration::from_millis(1));
        let term = old.confirm_leadership().await.unwrap();
        let mut leader_change = old.wait_for_leader_change(Some(term));
        let pending = old.propose_command("pending".into());
        cluster.set_leader(Some(1), LeaderChange { commit_pending_proposals, keep_stale_leader: true });

        let not_leader = ConsensusError::NotLeader { leader: Some(addresses[1]) };
        assert_eq!(pending.await, Err(not_leader.clone()));
        assert_eq!(old.confirm_leadership().await, Err(not_leader.clone()));
        new.propose_command("later".into()).await.unwrap();
        assert_eq!(new.get_view().get_value(b"pending").unwrap().is_some(), commit_pending_proposals);
        assert_eq!((old.get_leader_term(), old.get_view().get_value(b"later")), (Ok(term), Ok(None)));
        assert!((&mut leader_change).now_or_never().is_none());

        cluster.notify_stale_leader(0);
        leader_change.await;
        assert_eq!(old.get_leader_term(), Err(not_leader));
    }
}
