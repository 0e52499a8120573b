//! Syncs whose sources are unreadable, absent or silent for a while.

use stripefs_engine::StoredFragment;
use stripefs_layout::ReplicaId;
use stripefs_protocol::metadata::{DiskHealth, PauseMigrations};
use stripefs_protocol::storage::StorageRequest;

use super::repair::choose_unpaired_servers;
use super::*;

impl Setup {
    /// Returns the fragments of all shards on `server`.
    fn list_fragments(&self, server: usize) -> Vec<(ReplicaId, StoredFragment)> {
        let disk = &self.cluster.disks[server];
        let replicas = disk.list_replicas(None, usize::MAX).unwrap().into_iter().map(|stored| stored.replica);
        let list_shard = |replica| {
            let fragments = disk.list_fragments(replica, None, None, usize::MAX).unwrap_or_default();
            fragments.into_iter().map(move |fragment| (replica, fragment))
        };
        replicas.flat_map(list_shard).collect()
    }

    /// Corrupts the first block of each fragment on `server`.
    fn corrupt_first_blocks(&self, server: usize) {
        for (replica, StoredFragment { offsets, .. }) in self.list_fragments(server) {
            self.cluster.disks[server].corrupt_range(replica, offsets.start..offsets.start + 1);
        }
    }

    /// Returns whether any target has damage, and whether any has repairable damage.
    async fn get_damage_flags(&self) -> (bool, bool) {
        let servers = self.get_status().await.servers;
        let targets = || servers.iter().flat_map(|server| &server.targets);
        (targets().any(|target| target.has_damage), targets().any(|target| target.has_repairable_damage))
    }

    /// Delays the servers' reads of the fragments on `servers`.
    fn delay_fragment_reads(&self, servers: impl IntoIterator<Item = usize>, delay: Duration) {
        let addresses = Vec::from_iter(servers.into_iter().map(|index| get_address(index as u8 + 1)));
        for link in &self.cluster.server_links {
            let addresses = addresses.clone();
            link.set_interceptor(move |request| match request {
                Request::Storage(StorageRequest::ReadFragment(call))
                    if addresses.contains(&call.location.address) =>
                {
                    Fault::Delay(delay)
                }
                _ => Fault::None,
            });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_keeps_the_sources_that_it_could_not_read() {
    for (fault_seconds, is_finished) in [(3, true), (100, false)] {
        let setup = Setup::start(12).await;
        let file = setup.create_file(0..6).await;
        setup.cluster.disks[..2].iter().for_each(|disk| disk.set_read_errors(true));
        let id = setup.start_migration(&file, create_placement(6..12), None).await;
        sleep_seconds(fault_seconds).await;
        setup.cluster.disks[..2].iter().for_each(|disk| disk.set_read_errors(false));

        let phase = setup.wait_for_migration(id).await;
        file.assert_content().await;
        assert_eq!(phase == MigrationPhase::Finished, is_finished, "{phase:?}");
        setup.wait_until_redundant().await;
        setup.assert_redundancy(&file, 0..12).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_does_not_end_while_another_shard_is_unreadable() {
    let setup = Setup::start(8).await;
    let file = setup.seal_file(setup.create_file(0..6).await).await;
    setup.cluster.disks[1].set_read_errors(true);
    setup.destroy_servers(&[0]).await;
    setup.set_state([1], ServerState::Draining).await;
    sleep_seconds(100).await;
    assert!(setup.count_shard_bytes([1]) > 0);

    setup.cluster.disks[1].set_read_errors(false);
    setup.wait_until_empty(&[1]).await;
    setup.wait_until_redundant().await;
    setup.assert_redundancy(&file, 2..8).await;
}

#[tokio::test(start_paused = true)]
async fn an_omitted_disk_that_returns_during_an_attempt_keeps_its_shard() {
    // Each attempt takes 2 s, so the disk returns in the first and in the second.
    for absence_seconds in [1, 3, 5] {
        let mut setup = Setup::start(8).await;
        let file = setup.seal_file(setup.create_file(0..6).await).await;
        let [omitted, destroyed] = choose_unpaired_servers(&setup, &file).await;
        let disk = setup.cluster.disks[omitted].take_snapshot();
        setup.delay_fragment_reads(0..6, Duration::from_secs(2));
        let empty_disk = MemoryStore::new(100);
        empty_disk.set_capacity(0);
        setup.cluster.restart_server(omitted, empty_disk).await;
        setup.destroy_servers(&[destroyed]).await;
        sleep_seconds(absence_seconds).await;
        setup.cluster.restart_server(omitted, disk).await;

        setup.wait_until_redundant().await;
        sleep_seconds(60).await;
        setup.assert_redundancy(&file, (0..8).filter(|&index| index != destroyed)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_decodes_the_fragments_of_a_stalled_disk() {
    let setup = Setup::start(7).await;
    let _file = setup.seal_file(setup.create_file([]).await).await;
    let stalled = *setup.list_shard_servers().first().unwrap();
    setup.delay_fragment_reads([stalled], 100 * TIMEOUT);
    setup.cluster.disks[stalled].set_health(DiskHealth::Stalled);
    sleep_seconds(2).await;
    setup.set_state([stalled], ServerState::Draining).await;
    let others = (0..7).filter(|&index| index != stalled);
    wait_until("the shard is rebuilt", async || setup.count_shard_bytes(others.clone()) == CODED_BYTES).await;
}

#[tokio::test(start_paused = true)]
async fn the_shard_of_a_stalled_disk_counts_as_degraded() {
    let setup = Setup::start(6).await;
    let _file = setup.seal_file(setup.create_file([]).await).await;
    setup.cluster.disks[0].set_health(DiskHealth::Stalled);
    sleep_seconds(5).await;
    assert!(setup.get_status().await.data.degraded_object_count > 0);
    setup.cluster.disks[0].set_health(DiskHealth::Healthy);
    setup.wait_until_redundant().await;
}

#[tokio::test(start_paused = true)]
async fn corrupt_blocks_at_different_offsets_of_a_codeword_are_all_repaired() {
    let setup = Setup::start(6).await;
    let file = setup.seal_file(setup.create_file([]).await).await;
    let list_fragments = |disk: &MemoryStore| {
        let replicas = disk.list_replicas(None, usize::MAX).unwrap().into_iter();
        let mut shards = replicas.filter_map(|stored| {
            Some((stored.replica, disk.list_fragments(stored.replica, None, None, usize::MAX).ok()?))
        });
        shards.next().unwrap()
    };
    for (disk, offset) in setup.cluster.disks.iter().zip([0, 8 * KIB]) {
        let (replica, fragments) = list_fragments(disk);
        for start in fragments.iter().map(|fragment| fragment.offsets.start + offset) {
            disk.corrupt_range(replica, start..start + 1);
        }
    }
    file.assert_content().await;
    let is_intact = |disk: &std::sync::Arc<MemoryStore>| {
        let (replica, fragments) = list_fragments(disk);
        fragments.iter().all(|fragment| disk.read_fragment(replica, fragment.key, 0..u32::MAX).is_ok())
    };
    wait_until("all fragments are intact", async || setup.cluster.disks.iter().all(is_intact)).await;
}

/// Loses bytes to bad blocks and a lost disk, runs `action`, and expects a rebuild after the overwrite of those bytes.
/// Unless `removes_server`, that disk could return, so no sync gives up its fragments.
async fn assert_rebuild_after_overwrite(removes_server: bool, action: impl AsyncFnOnce(&Setup, &CodedFile)) {
    const BLOCK_BYTES: u64 = 4 * KIB;
    let mut setup = Setup::start(8).await;
    let file = setup.create_file(0..6).await;
    sleep_seconds(5).await;
    setup.corrupt_first_blocks(1);
    if removes_server {
        setup.destroy_servers(&[0]).await;
    } else {
        setup.cluster.restart_server(0, MemoryStore::new(100)).await;
    }
    sleep_seconds(30).await;
    assert_eq!(setup.get_status().await.data.damaged_file_count, 1);
    action(&setup, &file).await;

    // The first block of each data fragment.
    for offset in (0..UNIT_COUNT * UNIT).step_by(UNIT as usize / 4) {
        file.file.write_at(offset, create_data((offset / UNIT) as u8 + 1, BLOCK_BYTES)).await.unwrap();
    }
    file.assert_content().await;
    setup.wait_until_redundant().await;
    wait_until("nothing is damaged", async || setup.get_status().await.data.damaged_file_count == 0).await;
    setup.assert_redundancy(&file, 1..8).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_ends_once_the_lost_bytes_of_a_codeword_are_overwritten() {
    assert_rebuild_after_overwrite(true, async |_, _| {}).await;
}

#[tokio::test(start_paused = true)]
async fn the_move_back_of_an_undecodable_fragment_does_not_block_its_repack() {
    assert_rebuild_after_overwrite(false, async |setup, _| {
        setup.set_state([1], ServerState::Draining).await;
        sleep_seconds(5).await;
        setup.set_state([1], ServerState::Active).await;
    })
    .await;
    assert_rebuild_after_overwrite(false, async |setup, file| {
        let id = setup.start_migration(file, create_placement(2..8), None).await;
        let phase = setup.wait_for_migration(id).await;
        assert!(matches!(phase, MigrationPhase::Aborted { .. }), "{phase:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn corrupt_fragments_on_the_source_of_a_paused_move_are_replaced() {
    let setup = Setup::start(12).await;
    let file = setup.seal_file(setup.create_file(0..6).await).await;
    let migration = setup.start_migration(&file, create_placement(6..12), Some(UNIT)).await;
    sleep_seconds(10).await;
    let pause = |id| PauseMigrations { id, ids: Some(vec![migration]), is_paused: true };
    setup.client.get_administration().call_with_id(pause).await.unwrap();
    setup.corrupt_first_blocks(0);
    file.assert_content().await;
    wait_until("the damage is reported", async || setup.get_damage_flags().await.0).await;
    wait_until("the damage is repaired", async || !setup.get_damage_flags().await.0).await;

    let fragments = setup.list_fragments(0);
    assert!(!fragments.is_empty());
    for (replica, fragment) in fragments {
        setup.cluster.disks[0].read_fragment(replica, fragment.key, 0..u32::MAX).unwrap();
    }
    assert_eq!(setup.get_report(migration).await.phase, MigrationPhase::Copying);
}

#[tokio::test(start_paused = true)]
async fn the_fragments_of_undecodable_codewords_do_not_count_as_repairable() {
    let setup = Setup::start(6).await;
    let file = setup.seal_file(setup.create_file([]).await).await;
    (0..2).for_each(|server| setup.corrupt_first_blocks(server));
    assert!(file.file.read_at(0, usize::MAX).await.is_err());
    sleep_seconds(40).await;
    for _ in 0..60 {
        assert!(file.file.read_at(0, usize::MAX).await.is_err());
        assert_eq!(setup.get_damage_flags().await, (true, false));
        sleep_seconds(1).await;
    }
    assert_eq!(setup.get_status().await.data.damaged_file_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_read_across_fragments_needs_no_other_block_while_a_server_is_down() {
    const FRAGMENT_BYTES: u64 = UNIT / 4;
    let setup = Setup::start(6).await;
    let file = setup.seal_file(setup.create_file([]).await).await;
    drop(setup.disconnect_server(0));
    for (replica, StoredFragment { offsets, .. }) in setup.list_fragments(1) {
        let middle = offsets.start.midpoint(offsets.end);
        setup.cluster.disks[1].corrupt_range(replica, middle..middle + 1);
    }
    for boundary in (0..UNIT_COUNT * UNIT).step_by(FRAGMENT_BYTES as usize).filter(|offset| offset % UNIT > 0)
    {
        let expected = create_data((boundary / UNIT) as u8 + 1, 200);
        assert_eq!(file.file.read_at(boundary - 100, 200).await, Ok(expected), "boundary = {boundary}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repack_continues_after_a_lost_codeword() {
    let setup = Setup::start(6).await;
    let coding = Coding::Fixed(Geometry { data_count: 5, parity_count: 1 });
    let striping = Some(Striping { coding, ..Striping::new(UNIT, StripeCount::AtMost(2)) });
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
    let offsets = (0..200).map(|index| index * UNIT);
    for offset in offsets.clone() {
        file.write_at(offset, create_data(1, UNIT)).await.unwrap();
    }
    let disk = &setup.cluster.disks[0];
    let mut replicas = disk.list_replicas(None, usize::MAX).unwrap().into_iter().map(|stored| stored.replica);
    disk.corrupt_range(replicas.find(|replica| disk.get_shard_info(*replica).is_ok()).unwrap(), 0..1);
    for index in [1, 2] {
        setup.destroy_servers(&[index]).await;
        sleep_seconds(30).await;
    }
    let mut lost_count = 0;
    for offset in offsets {
        lost_count += u32::from(file.read_at(offset, UNIT as usize).await != Ok(create_data(1, UNIT)));
    }
    assert_eq!(lost_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_file_is_damaged_until_the_last_of_many_lost_ranges_is_overwritten() {
    let setup = Setup::start(8).await;
    let file = setup.create_file(0..6).await;
    // The last units are further apart than one read of a probe reaches.
    let mut offsets = Vec::from_iter((0..UNIT_COUNT * 4).map(|index| index * UNIT));
    offsets.extend((0..30).map(|index| 2 * stripefs_layout::MAX_STRIPE_SIZE + index * UNIT));
    for &offset in &offsets {
        file.file.write_at(offset, create_data(1, UNIT)).await.unwrap();
    }
    setup.destroy_servers(&super::repair::choose_unpaired_servers(&setup, &file).await).await;
    sleep_seconds(30).await;
    let mut lost_offsets = Vec::new();
    for offset in offsets {
        lost_offsets.extend(file.file.read_at(offset, UNIT as usize).await.err().map(|_| offset));
    }
    let (last_offset, other_offsets) = lost_offsets.split_last().unwrap();
    assert!(other_offsets.len() > 100, "lost_offsets = {lost_offsets:?}");
    for &offset in other_offsets {
        file.file.write_at(offset, create_data(2, UNIT)).await.unwrap();
    }
    for _ in 0..60 {
        assert_eq!(setup.get_status().await.data.damaged_files, [file.file.get_id()]);
        sleep_seconds(1).await;
    }
    file.file.write_at(*last_offset, create_data(2, UNIT)).await.unwrap();
    wait_until("no file is damaged", async || setup.get_status().await.data.damaged_files.is_empty()).await;
}
