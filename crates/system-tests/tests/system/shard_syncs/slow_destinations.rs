//! Moves of a file under continuous writes, to servers that are a tenth as fast.

use std::cell::Cell;
use std::num::NonZeroU64;

use futures::future::join_all;
use stripefs_consensus::LeaderChange;
use stripefs_protocol::metadata::{CancelMigration, WaitReason};

use super::*;

const WRITER_COUNT: u64 = 8;
const WRITE_INTERVAL: Duration = Duration::from_millis(250);

async fn start_servers() -> Setup {
    let mut options = MetadataOptions::default();
    (options.controller.coding.min_fragment_length, options.controller.coding.inline_length) =
        (8 * KIB as u32, 0);
    let cluster = Cluster::start_sized(12, options, |host, options| {
        options.bandwidth_limit = NonZeroU64::new(if host <= 6 { 20 * UNIT } else { 2 * UNIT });
    });
    let cluster = cluster.await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    Setup { cluster, client }
}

/// Runs `task` beside writers that have had 5 s to reach their rate. They count their calls in `write_count`.
async fn run_beside_writers<T>(
    file: &CodedFile,
    write_count: &Cell<u64>,
    task: impl Future<Output = T>,
) -> T {
    let is_running = &Cell::new(true);
    let writers = (0..WRITER_COUNT).map(async |first_index| {
        let indexes = (first_index..UNIT_COUNT).step_by(WRITER_COUNT as usize).cycle();
        for index in indexes.take_while(|_| is_running.get()) {
            tokio::join!(file.write_unit(index, write_count.get() as u8), sleep(WRITE_INTERVAL));
            write_count.set(write_count.get() + 1);
        }
    });
    let task = async {
        sleep_seconds(5).await;
        (task.await, is_running.set(false)).0
    };
    tokio::join!(task, join_all(writers)).0
}

async fn wait_for_back_off(setup: &Setup, id: MigrationId) {
    let is_backed_off =
        async || matches!(setup.get_report(id).await.wait_reason, Some(WaitReason::HotFile { .. }));
    wait_until("the migration backs off", is_backed_off).await;
}

#[tokio::test(start_paused = true)]
async fn a_back_off_returns_new_fragments_to_their_origins_until_the_writes_end() {
    for is_drain in [false, true] {
        let (setup, write_count) = (start_servers().await, Cell::new(0));
        let file = setup.create_file(0..6).await;
        run_beside_writers(&file, &write_count, async {
            let initial_count = write_count.get();
            if is_drain {
                setup.set_state(0..6, ServerState::Draining).await;
            } else {
                setup.start_migration(&file, create_placement(6..12), None).await;
            }
            sleep_seconds(1).await;
            wait_for_back_off(&setup, MigrationId(1)).await;
            sleep_seconds(5).await;
            write_count.set(0);
            sleep_seconds(5).await;
            assert!(write_count.get() * 10 >= initial_count * 8, "{write_count:?} of {initial_count} writes");
        })
        .await;
        assert_eq!(setup.wait_for_migration(MigrationId(1)).await, MigrationPhase::Finished);
        setup.wait_until_empty(&Vec::from_iter(0..6)).await;
        setup.assert_redundancy(&file, [6]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backed_off_move_of_shards_survives_a_cancel_a_new_leader_and_a_lost_server() {
    for event in ["cancel", "new leader", "lost origin", "lost destination"] {
        let (setup, write_count) = (start_servers().await, Cell::new(0));
        let geometry = Geometry { data_count: 3, parity_count: 1 };
        let file = setup.create_named_file("/file", Coding::Fixed(geometry), create_placement(0..5)).await;
        let id = run_beside_writers(&file, &write_count, async {
            let id = setup.start_migration(&file, create_placement(6..12), None).await;
            wait_for_back_off(&setup, id).await;
            sleep_seconds(3).await;
            match event {
                "cancel" => {
                    drop(setup.client.get_administration().call(CancelMigration { id }).await.unwrap())
                }
                "new leader" => setup.cluster.consensus.set_leader(Some(0), LeaderChange::default()),
                "lost origin" => setup.destroy_servers(&[0]).await,
                _ => setup.destroy_servers(&[setup.list_shard_servers().pop_last().unwrap()]).await,
            }
            sleep_seconds(5).await;
            id
        })
        .await;
        let is_cancelled = event == "cancel";
        let phase = setup.wait_for_migration(id).await;
        assert_eq!(phase == MigrationPhase::Finished, !is_cancelled, "{event}: {phase:?}");
        setup.wait_until_empty(&Vec::from_iter(if is_cancelled { 6..12 } else { 1..6 })).await;
        setup.assert_redundancy(&file, if is_cancelled { [1, 2] } else { [6, 7] }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_destination_of_a_backed_off_move_can_be_drained() {
    let (setup, write_count) = (start_servers().await, Cell::new(0));
    let geometry = Geometry { data_count: 3, parity_count: 1 };
    let file = setup.create_named_file("/file", Coding::Fixed(geometry), create_placement(0..5)).await;
    run_beside_writers(&file, &write_count, async {
        wait_for_back_off(&setup, setup.start_migration(&file, create_placement(6..12), None).await).await;
        let destination = setup.list_shard_servers().pop_last().unwrap();
        setup.set_state([destination], ServerState::Draining).await;
        setup.wait_until_empty(&[destination]).await;
    })
    .await;
    assert_eq!(setup.wait_for_migration(MigrationId(1)).await, MigrationPhase::Finished);
    setup.assert_redundancy(&file, [6, 7]).await;
}
