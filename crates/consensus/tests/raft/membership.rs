//! Empty disks and membership changes.

use stripefs_consensus::{ConsensusError, ReplicatedStore};
use stripefs_protocol::metadata::ChangeMetadataMembership::{Add, Remove};

use crate::cluster::{Cluster, OBSERVATION_TIME, get_address, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_disk_replaces_the_member_at_its_address_under_a_new_id() {
    let mut cluster = Cluster::format(3).await;
    cluster.options.snapshot_entry_count = 4;
    cluster.start_replicas(0..3).await;
    for (round, index) in (0..3).enumerate() {
        for _ in 0..10 {
            cluster.commit_command("key=x").await;
        }
        let old_id = cluster.stores[&index].get_node_id();
        cluster.crash_replicas([index]).await;
        std::fs::remove_dir_all(cluster.get_directory(index)).unwrap();
        cluster.start_replicas([index]).await;
        assert_ne!(cluster.stores[&index].get_node_id(), old_id);
        cluster.wait_for_membership().await;
        cluster.wait_for_value("key", &"x".repeat(10 * (round + 1))).await;
    }
    cluster.crash_replicas(0..3).await;
    cluster.start_replicas(0..3).await;
    cluster.commit_command("key=y").await;
    cluster.wait_for_value("key", &("x".repeat(30) + "y")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_an_empty_one_has_replaced_can_replace_that_again() {
    let mut cluster = Cluster::start(3).await;
    cluster.commit_command("key=a").await;
    cluster.wait_for_value("key", "a").await;
    let (directory, original) = (cluster.get_directory(0), cluster.get_directory(5));
    cluster.crash_replicas([0]).await;
    std::fs::rename(&directory, &original).unwrap();
    cluster.start_replicas([0]).await;
    cluster.wait_for_membership().await;
    cluster.commit_command("key=b").await;
    cluster.crash_replicas([0]).await;
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(&original, &directory).unwrap();
    cluster.start_replicas([0]).await;
    cluster.wait_for_membership().await;
    cluster.wait_for_value("key", "ab").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_disks_never_form_a_quorum() {
    let mut cluster = Cluster::start(3).await;
    let [_, survivor, _] = cluster.wait_for_roles().await;
    let erased: Vec<_> = (0..3).filter(|index| *index != survivor).collect();
    cluster.crash_replicas(erased.clone()).await;
    erased.iter().for_each(|index| std::fs::remove_dir_all(cluster.get_directory(*index)).unwrap());
    cluster.start_replicas(erased).await;
    cluster.assert_no_leader().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_are_added_and_removed_online_and_idempotently() {
    let mut cluster = Cluster::start(1).await;
    cluster.commit_command("key=a").await;
    cluster.start_replicas(1..4).await;
    for index in [1, 2, 2, 3, 0] {
        cluster.stores[&0].change_membership(Add { address: get_address(index) }).await.unwrap();
        let id = cluster.stores[&index].get_node_id();
        assert!(
            cluster.stores[&0].list_replicas().iter().any(|replica| replica.id == id && replica.is_voter)
        );
    }
    cluster.wait_for_membership().await;
    let removed = cluster.stores.remove(&0).unwrap();
    let id = removed.get_node_id();
    removed.change_membership(Remove { id }).await.unwrap();
    let leader = &cluster.stores[&cluster.wait_for_leader().await];
    leader.change_membership(Remove { id }).await.unwrap();
    cluster.wait_for_membership().await;
    cluster.commit_command("key=b").await;
    cluster.wait_for_value("key", "ab").await;
    assert!(removed.confirm_leadership().await.is_err());
    let error = leader.change_membership(Add { address: get_address(0) }).await.unwrap_err();
    assert!(error.to_string().contains("is not empty"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_that_would_lose_the_quorum_is_refused() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, failed] = cluster.wait_for_roles().await;
    let [leader_id, follower_id, failed_id] =
        [leader, follower, failed].map(|index| cluster.stores[&index].get_node_id());
    cluster.crash_replicas([failed]).await;
    for (change, is_allowed) in [
        (Remove { id: follower_id }, false),
        (Remove { id: leader_id }, false),
        (Add { address: get_address(9) }, false),
        (Remove { id: failed_id }, true),
        (Remove { id: follower_id }, true),
        (Remove { id: leader_id }, false),
    ] {
        match cluster.stores[&leader].change_membership(change.clone()).await {
            Ok(()) => assert!(is_allowed, "{change:?}"),
            Err(error) => assert!(
                !is_allowed && matches!(error, ConsensusError::InvalidMembership(_)),
                "{change:?}: {error}"
            ),
        }
        cluster.commit_command("key=x").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[expect(clippy::await_holding_lock, reason = "the lock blocks only a state machine's thread")]
async fn a_learner_is_promoted_only_once_it_has_applied_the_log() {
    let mut cluster = Cluster::start(1).await;
    for index in 0..40 {
        cluster.commit_command(&format!("key{index}={}", "x".repeat(128 << 10))).await;
    }
    let pause = cluster.apply_pauses[1].clone();
    let guard = pause.lock();
    cluster.start_replicas([1]).await;
    let mut addition = cluster.stores[&0].change_membership(Add { address: get_address(1) });
    assert!(tokio::time::timeout(OBSERVATION_TIME, &mut addition).await.is_err());
    drop(guard);
    addition.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_whose_quorum_needs_a_follower_that_flushes_nothing_is_refused() {
    let cluster = Cluster::start(3).await;
    let [leader, follower, stalled] = cluster.wait_for_roles().await;
    cluster.network.lock().blocked_data.extend([(leader, stalled), (follower, stalled)]);
    let removal =
        cluster.stores[&leader].change_membership(Remove { id: cluster.stores[&follower].get_node_id() });
    let result = tokio::time::timeout(8 * OBSERVATION_TIME, removal).await;
    assert!(matches!(result, Ok(Err(_))), "{result:?}");
    cluster.commit_command("key=x").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_address_of_a_replaced_learner_never_leaves_the_membership() {
    let mut cluster = Cluster::start(1).await;
    cluster.commit_command("key=x").await;
    let store = cluster.stores[&0].clone();
    let has_address = || store.list_replicas().iter().any(|replica| replica.address == get_address(1));
    // A learner that gets no entries is not promoted.
    cluster.network.lock().blocked_data.insert((0, 1));
    cluster.start_replicas([1]).await;
    tokio::select! {
        result = store.change_membership(Add { address: get_address(1) }) => assert!(has_address(), "{result:?}"),
        () = wait_until("the learner is a member", || has_address().then_some(())) => {}
    }
    cluster.crash_replicas([1]).await;
    std::fs::remove_dir_all(cluster.get_directory(1)).unwrap();
    cluster.network.lock().blocked_data.clear();
    let replace_learner = async {
        cluster.start_replicas([1]).await;
        cluster.wait_for_membership().await;
    };
    let wait_for_removal = async {
        while has_address() {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = replace_learner => {}
        () = wait_for_removal => panic!("the membership lacks the learner's address"),
    }
}
