//! Restarts, and disks that come back rolled back.

use stripefs_consensus::ReplicatedStore;

use crate::cluster::{Cluster, copy_directory, wait_until};

/// Restarts the replica at `index`, and keeps a copy of its directory.
async fn save_directory(cluster: &mut Cluster, index: usize) {
    cluster.crash_replicas([index]).await;
    copy_directory(&cluster.get_directory(index), &cluster.get_directory(index).with_extension("old"));
    cluster.start_replicas([index]).await;
    cluster.commit_command("saved=yes").await;
    cluster.wait_for_value("saved", "yes").await;
}

async fn roll_back_replica(cluster: &mut Cluster, index: usize) {
    cluster.crash_replicas([index]).await;
    let directory = cluster.get_directory(index);
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(directory.with_extension("old"), directory).unwrap();
    cluster.start_replicas([index]).await;
}

/// Commits `key=kept` on the leader and one follower only. Returns those two and the third replica.
async fn commit_without_one_follower(cluster: &mut Cluster) -> [usize; 3] {
    let [leader, follower, lagging] = cluster.wait_for_roles().await;
    save_directory(cluster, follower).await;
    cluster.network.lock().blocked_data.extend([(leader, lagging)]);
    cluster.commit_command("key=kept").await;
    [leader, follower, lagging]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_restart_recovers_by_itself() {
    for (replica_count, restarted_count) in [(1, 1), (3, 3), (5, 4)] {
        let mut cluster = Cluster::start(replica_count).await;
        cluster.commit_command("key=a").await;
        cluster.crash_replicas(0..replica_count).await;
        cluster.start_replicas(0..restarted_count).await;
        cluster.commit_command("key=b").await;
        cluster.start_replicas(restarted_count..replica_count).await;
        cluster.wait_for_value("key", "ab").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolled_back_replica_waits_for_the_only_holder_of_a_committed_command() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = commit_without_one_follower(&mut cluster).await;
    cluster.crash_replicas([leader]).await;
    roll_back_replica(&mut cluster, follower).await;
    cluster.assert_no_leader().await;
    assert!(cluster.stores[&follower].get_wait_reason().unwrap().contains("--override-startup-probe"));
    cluster.heal_network();
    cluster.start_replicas([leader]).await;
    cluster.wait_for_value("key", "kept").await;
    assert_eq!(cluster.stores[&follower].get_wait_reason(), None);
}

/// The same faults as in the previous test, which therefore fails without the probe.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_override_restores_service_but_can_lose_a_committed_command() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = commit_without_one_follower(&mut cluster).await;
    // Heartbeats tell the lagging replica of the commit.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    cluster.crash_replicas([leader]).await;
    cluster.options.override_startup_probe = true;
    roll_back_replica(&mut cluster, follower).await;
    cluster.commit_command("key=new").await;
    cluster.wait_for_value("key", "new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_behind_its_probe_neither_campaigns_nor_elects_a_lagging_candidate() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = commit_without_one_follower(&mut cluster).await;
    cluster.network.lock().blocked_data.insert((leader, follower));
    roll_back_replica(&mut cluster, follower).await;
    let knows_leader = || cluster.stores[&follower].list_replicas()[leader].is_leader.then_some(());
    wait_until("the probe has completed", knows_leader).await;
    cluster.crash_replicas([leader]).await;
    cluster.assert_no_leader().await;
    cluster.heal_network();
    cluster.start_replicas([leader]).await;
    cluster.wait_for_value("key", "kept").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_repairs_a_follower_whose_log_went_back() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower, _] = commit_without_one_follower(&mut cluster).await;
    let term = cluster.stores[&leader].get_leader_term();
    cluster.heal_network();
    roll_back_replica(&mut cluster, follower).await;
    cluster.wait_for_value("key", "kept").await;
    assert_eq!(cluster.stores[&leader].get_leader_term(), term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_replicas_survive_a_rollback_while_the_leader_is_down() {
    let mut cluster = Cluster::start(5).await;
    let [leader, follower, _, lagging @ ..] = cluster.wait_for_roles::<5>().await;
    save_directory(&mut cluster, follower).await;
    cluster.network.lock().blocked_data.extend(lagging.map(|index| (leader, index)));
    cluster.commit_command("key=kept").await;
    cluster.crash_replicas([leader]).await;
    roll_back_replica(&mut cluster, follower).await;
    cluster.wait_for_value("key", "kept").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_missed_the_probe_cannot_commit_with_a_forgotten_acknowledgement() {
    let mut cluster = Cluster::start(5).await;
    let [leader, follower, others @ ..] = cluster.wait_for_roles::<5>().await;
    save_directory(&mut cluster, follower).await;
    cluster.network.lock().blocked_data.extend(others.map(|index| (leader, index)));
    let proposal = cluster.stores[&leader].propose_command("key=forgotten".into());
    let has_two_copies = || {
        let replicas = cluster.stores[&leader].list_replicas();
        (replicas[others[0]].lag > 0 && replicas[follower].lag == 0).then_some(())
    };
    wait_until("only one follower has acknowledged the entry", has_two_copies).await;
    cluster.network.lock().blocked.extend([(leader, follower), (follower, leader)]);
    roll_back_replica(&mut cluster, follower).await;
    wait_until("the probe has completed", || {
        cluster.stores[&follower].list_replicas()[follower].is_reachable.then_some(())
    })
    .await;
    // Without the fence this third acknowledgement commits an entry that only two replicas hold.
    cluster.network.lock().blocked_data.remove(&(leader, others[0]));
    assert!(proposal.await.is_err());
    cluster.heal_network();
    cluster.commit_command("next=yes").await;
    cluster.wait_for_value("next", "yes").await;
}
