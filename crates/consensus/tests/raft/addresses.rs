//! Replicas that keep their disks and change their addresses.

use stripefs_consensus::ReplicatedStore;

use crate::cluster::{Cluster, copy_directory, get_address, wait_until};

/// Stops all replicas, and starts the disk of each first index in `moves` at the address of the second.
async fn move_replicas(cluster: &mut Cluster, moves: &[(usize, usize)]) {
    cluster.crash_replicas(Vec::from_iter(cluster.stores.keys().copied())).await;
    for &(old_index, new_index) in moves {
        std::fs::rename(cluster.get_directory(old_index), cluster.get_directory(new_index)).unwrap();
    }
    cluster.options.seed_addresses = moves.iter().map(|(_, index)| get_address(*index)).collect();
    cluster.start_replicas(moves.iter().map(|(_, index)| *index)).await;
}

fn is_address_recorded(cluster: &Cluster, index: usize) -> bool {
    let expected = (cluster.stores[&index].get_node_id(), get_address(index));
    cluster
        .stores
        .values()
        .all(|store| store.list_replicas().iter().any(|replica| (replica.id, replica.address) == expected))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_elect_a_leader_after_all_addresses_have_changed() {
    let mut cluster = Cluster::start(3).await;
    cluster.commit_command("key=x").await;
    // In the second round, two replicas take over the address of another.
    for (moves, expected) in [([(0, 3), (1, 4), (2, 5)], "xx"), ([(3, 2), (4, 3), (5, 4)], "xxx")] {
        move_replicas(&mut cluster, &moves).await;
        let are_recorded = || moves.iter().all(|(_, index)| is_address_recorded(&cluster, *index));
        wait_until("the membership has the new addresses", || are_recorded().then_some(())).await;
        cluster.commit_command("key=x").await;
        cluster.wait_for_value("key", expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_a_running_replica_does_not_take_over_its_membership() {
    let mut cluster = Cluster::format(3).await;
    copy_directory(&cluster.get_directory(2), &cluster.get_directory(3));
    cluster.options.seed_addresses = (0..4).map(get_address).collect();
    cluster.start_replicas(0..3).await;
    cluster.commit_command("key=x").await;
    cluster.start_replicas([3]).await;
    cluster.crash_replicas([0]).await;
    cluster.start_replicas([0]).await;
    cluster.wait_for_leader().await;
    cluster.commit_command("key=x").await;
    let copy = cluster.stores.remove(&3).unwrap();
    cluster.wait_for_value("key", "xx").await;
    assert!(is_address_recorded(&cluster, 2));
    assert_eq!(copy.get_view().get_value(b"key").unwrap(), None);
}
