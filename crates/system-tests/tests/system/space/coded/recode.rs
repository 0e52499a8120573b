//! Recodes of checkpoints in nearly full pools. All lengths are an eighth of the defaults.

use std::cell::Cell;

use stripefs_layout::{Coding, Geometry, KIB};
use stripefs_metadata::MetadataOptions;
use tokio::time::sleep;

use super::*;
use crate::coded::create_pattern;

const SCALE_DIVISOR: u64 = 8;
const SMALL_RECORD_BYTES: u64 = 47_008 / SCALE_DIVISOR;
const LARGE_RECORD_BYTES: u64 = MIB / SCALE_DIVISOR;
const RANK_COUNT: u64 = 64;
const TARGET_BYTES: u64 = 24 * MIB;
const REPACK_AGE_SECONDS: u64 = 200;
/// Covers one round for each bucket, with its sweep.
const REBUILD_TIMEOUT: Duration = Duration::from_secs(400);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Access {
    Strided,
    Segmented,
}

struct Checkpoint {
    setup: Setup,
    file: File,
    /// Each record is a part of this, which depends on its offset.
    pattern: Bytes,
    record_bytes: u64,
    /// The distance between the starts of two records.
    stride_bytes: u64,
    record_count: u64,
}

impl Checkpoint {
    async fn start(server_count: u8, record_bytes: u64, coding: Coding) -> Self {
        let mut options = MetadataOptions::default();
        let controller = &mut options.controller;
        (controller.coding.min_fragment_length, controller.coding.inline_length) =
            ((128 * KIB / SCALE_DIVISOR) as u32, 0);
        (controller.repack_age, controller.min_repack_bytes) = (Duration::from_secs(REPACK_AGE_SECONDS), MIB);
        let cluster = Cluster::start_sized(server_count, options, |_, _| {}).await;
        cluster.disks.iter().for_each(|disk| disk.set_capacity(TARGET_BYTES));
        sleep_seconds(1).await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let copy_count = if let Coding::Fixed(geometry) = coding { geometry.parity_count + 1 } else { 2 };
        let striping = Striping::new(4 * MIB / SCALE_DIVISOR, StripeCount::AtMost(server_count.into()));
        let striping = Some(Striping { coding, copy_count, ..striping });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        let file = client.open_path(ROOT, "/checkpoint", &options).await.unwrap();
        let (setup, pattern) = (Setup { cluster, client }, create_pattern(1, MIB));
        Self { setup, file, pattern, record_bytes, stride_bytes: record_bytes, record_count: 0 }
    }

    fn get_record(&self, index: u64) -> Bytes {
        let start = index * 4099 % (MIB - self.record_bytes);
        self.pattern.slice(start as usize..(start + self.record_bytes) as usize)
    }

    async fn write_record(&self, index: u64) {
        let result = self.file.write_at(index * self.stride_bytes, self.get_record(index)).await;
        assert_eq!(result, Ok(()), "record {index}: {:?}", self.setup.list_stored_bytes());
    }

    /// Appends records of about `data_bytes`, with all ranks at once.
    async fn append_records(&mut self, access: Access, data_bytes: u64) {
        let (start, count) = (self.record_count, data_bytes / self.record_bytes);
        self.record_count += count;
        let (test, segment_length) = (&*self, count.div_ceil(RANK_COUNT));
        let run_rank = async |rank| {
            for step in 0..segment_length {
                let index = if access == Access::Strided {
                    step * RANK_COUNT + rank
                } else {
                    rank * segment_length + step
                };
                if index < count {
                    test.write_record(start + index).await;
                }
            }
        };
        join_all((0..RANK_COUNT).map(run_rank)).await;
    }

    /// Appends records until they take `percent` of the offered space.
    async fn fill_pool(&mut self, access: Access, percent: u64) {
        let kept_bytes = self.setup.get_available_bytes().await * (100 - percent) / 100;
        // Small records take more than the offered space counts for them.
        for share_percent in [80, 80, 105] {
            let remaining_bytes = self.setup.get_available_bytes().await.saturating_sub(kept_bytes);
            self.append_records(access, remaining_bytes * share_percent / 100).await;
            sleep_seconds(1).await;
        }
    }

    async fn reopen_file(&mut self, access_mode: u8) {
        self.file.close().await.unwrap();
        self.file = self.setup.client.open_file(ROOT, self.file.get_id(), access_mode).await.unwrap();
    }

    async fn assert_content(&self) {
        let data = self.file.read_at(0, usize::MAX).await.unwrap();
        assert_eq!(data.len() as u64, (self.record_count - 1) * self.stride_bytes + self.record_bytes);
        for (index, chunk) in (0..).zip(data.chunks(self.stride_bytes as usize)) {
            let (record, hole) = chunk.split_at(self.record_bytes as usize);
            assert!(record == self.get_record(index) && hole.iter().all(|&byte| byte == 0), "record {index}");
        }
    }

    /// Overwrites a record every 200 ms until `task` ends.
    async fn overwrite_during<T>(&self, task: impl Future<Output = T>) -> T {
        let is_running = Cell::new(true);
        let writes = async {
            for count in (0..).take_while(|_| is_running.get()) {
                self.write_record(count * 7919 % self.record_count).await;
                sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::join!(async { (task.await, is_running.set(false)).0 }, writes).0
    }

    async fn set_state(&self, server: u32, state: ServerState) {
        let request = SetServerState { servers: vec![ServerId(server)], state };
        self.setup.client.get_administration().call(request).await.unwrap();
    }

    async fn get_drain_blocker(&self) -> Option<String> {
        self.setup.client.get_administration().get_status().await.unwrap().servers.remove(0).drain_blocker
    }

    fn is_drained(&self) -> bool {
        self.setup.cluster.disks[0].get_usage().replica_count == 0
    }

    /// Returns the reason if the drain is refused before it has stored anything.
    async fn drain_server(&self) -> Option<String> {
        let start_bytes = self.setup.count_stored_bytes();
        self.set_state(0, ServerState::Draining).await;
        let has_ended = async || self.is_drained() || self.get_drain_blocker().await.is_some();
        self.overwrite_during(wait_until("the drain ends", has_ended)).await;
        if self.is_drained() {
            return None;
        }
        assert!(self.setup.count_stored_bytes() < start_bytes + MIB, "{:?}", self.get_drain_blocker().await);
        self.get_drain_blocker().await
    }

    /// Returns the duration of the rebuild, or what blocks it. Then reads the file, if rebuilt without a further server.
    async fn rebuild_server(&self, server: u32) -> std::result::Result<Duration, String> {
        let start_time = Instant::now();
        self.setup.stop_server(server as usize).await;
        self.set_state(server, ServerState::Removed).await;
        sleep_seconds(2).await;
        let administration = self.setup.client.get_administration();
        let wait = async {
            while let status = administration.get_status().await.unwrap().data
                && status.degraded_object_count > 0
            {
                if start_time.elapsed() >= REBUILD_TIMEOUT {
                    return Err(status.repair_blocker.expect("the status names the blocker"));
                }
                sleep(Duration::from_millis(100)).await;
            }
            Ok(start_time.elapsed())
        };
        let result = self.overwrite_during(wait).await;
        if result.is_ok() {
            self.setup.stop_server(server as usize + 1).await;
        }
        self.assert_content().await;
        result
    }

    /// Returns the highest stored bytes of the next `seconds`.
    async fn measure_peak_bytes(&self, seconds: u64) -> u64 {
        let mut peak_bytes = 0;
        for _ in 0..seconds * 10 {
            peak_bytes = peak_bytes.max(self.setup.count_stored_bytes());
            sleep(Duration::from_millis(100)).await;
        }
        peak_bytes
    }

    fn get_data_bytes(&self) -> u64 {
        self.record_count * self.record_bytes
    }

    async fn get_generation(&self) -> stripefs_layout::Generation {
        let report = self.setup.client.get_striping(self.file.get_id()).await.unwrap();
        let StripingReport::File { generation, .. } = report else { panic!("not a file: {report:?}") };
        generation
    }

    /// Stops the leader's calls of a recode after the first `call_count`.
    fn refuse_recode_calls(&self, mut call_count: u32) {
        self.setup.cluster.metadata_link.as_ref().unwrap().set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::RecodeSelection(_)) if call_count == 0 => Fault::Refuse,
            Request::Storage(StorageRequest::RecodeSelection(_)) => (Fault::None, call_count -= 1).0,
            _ => Fault::None,
        });
    }

    fn permit_recode_calls(&self) {
        self.setup.cluster.metadata_link.as_ref().unwrap().clear_interceptor();
    }
}

const WIDE_CODE: Coding = Coding::Fixed(Geometry { data_count: 8, parity_count: 2 });

async fn start_main_job(
    (server_count, target_bytes): (u8, u64),
    record_bytes: u64,
    access: Access,
    percent: u64,
) -> Checkpoint {
    let mut test = Checkpoint::start(server_count, record_bytes, Coding::Automatic).await;
    test.setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(target_bytes));
    sleep_seconds(1).await;
    test.fill_pool(access, percent).await;
    let capacity = test.setup.client.get_capacity().await.unwrap();
    let used_percent = 100 - capacity.available_bytes * 100 / capacity.total_bytes;
    println!("{server_count} servers, records of {record_bytes} bytes, {access:?}, {used_percent}% full");
    assert!(used_percent >= percent);
    test
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_of_small_records_is_rebuilt_in_a_nearly_full_pool() {
    start_main_job((6, TARGET_BYTES), SMALL_RECORD_BYTES, Access::Segmented, 95)
        .await
        .rebuild_server(0)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_of_small_records_is_drained_in_a_nearly_full_pool() {
    let test = start_main_job((6, TARGET_BYTES), SMALL_RECORD_BYTES, Access::Segmented, 85).await;
    assert_eq!(test.drain_server().await, None);
    test.setup.stop_server(1).await;
    test.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_fits_on_no_other_target_is_spread_over_new_groups() {
    start_main_job((12, TARGET_BYTES), LARGE_RECORD_BYTES, Access::Strided, 85)
        .await
        .rebuild_server(0)
        .await
        .unwrap();
    let test = start_main_job((12, TARGET_BYTES), LARGE_RECORD_BYTES, Access::Strided, 75).await;
    assert_eq!(test.drain_server().await, None);
    test.assert_content().await;
}

/// `RECODE_CASE` selects one of the 16 cases. `journal/recode-rounds.md` has the results.
#[tokio::test(start_paused = true)]
#[ignore = "takes minutes"]
async fn every_checkpoint_survives_a_drain_and_a_lost_server_in_a_nearly_full_pool() {
    let selected_case = std::env::var("RECODE_CASE").ok().map(|case| case.parse::<usize>().unwrap());
    for case in (0..16).filter(|case| selected_case.is_none_or(|selected| *case == selected)) {
        let (server_count, record_bytes) =
            ([6, 12][case / 8], [SMALL_RECORD_BYTES, LARGE_RECORD_BYTES][case / 4 % 2]);
        let (access, percent) = ([Access::Segmented, Access::Strided][case / 2 % 2], [85, 95][case % 2]);
        for drains_first in [false, true] {
            // From this size on, a target's margin is the usual fraction.
            let test = start_main_job((server_count, 64 * MIB), record_bytes, access, percent).await;
            if drains_first {
                let (start_time, blocker) = (Instant::now(), test.drain_server().await);
                println!("  drain: {:.0?}, blocker: {blocker:?}", start_time.elapsed());
                sleep_seconds(10).await;
            }
            let blocker = test.setup.list_stop_blockers(1).await.into_iter().next();
            println!("  blocker of ok-to-stop: {blocker:?}");
            // After a drain, the pool has no headroom for a refused loss.
            if drains_first && blocker.is_some() {
                test.setup.stop_server(1).await;
                test.assert_content().await;
            } else {
                let result = test.rebuild_server(1).await;
                println!("  rebuild: {result:?}");
                assert!(result.is_ok() || blocker.is_some());
            }
            test.setup.cluster.stop_all_nodes();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_that_loses_its_space_is_reported_and_can_be_cancelled() {
    let mut test = Checkpoint::start(6, SMALL_RECORD_BYTES, Coding::Automatic).await;
    test.fill_pool(Access::Segmented, 30).await;
    test.refuse_recode_calls(12);
    test.set_state(0, ServerState::Draining).await;
    sleep_seconds(10).await;
    // Other users of the targets' file systems take all space but the margins.
    for disk in &test.setup.cluster.disks[1..] {
        disk.set_capacity(disk.get_usage().stored_bytes + 2 * MIB);
    }
    sleep_seconds(1).await;
    test.permit_recode_calls();
    let lacks_space =
        async || test.get_drain_blocker().await.is_some_and(|reason| reason.contains("no space"));
    test.overwrite_during(wait_until("the drain is blocked", lacks_space)).await;
    assert!(!test.is_drained());
    test.set_state(0, ServerState::Active).await;
    test.reopen_file(4).await;
    test.setup.cluster.wait_until_quiescent().await;
    assert!(test.setup.count_stored_bytes() < test.get_data_bytes() * 130 / 100);
    test.setup.stop_server(1).await;
    test.assert_content().await;
}

/// Writes most records at once, and the last twelfth one by one, so that those stay inline and cause a repack.
async fn write_late_records(test: &mut Checkpoint, data_bytes: u64) {
    test.append_records(Access::Segmented, data_bytes * 11 / 12).await;
    for _ in 0..data_bytes / 12 / test.record_bytes {
        test.record_count += 1;
        test.write_record(test.record_count - 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_repack_of_small_records_frees_space_without_a_second_copy() {
    for stride_bytes in [SMALL_RECORD_BYTES, 8 * KIB] {
        let mut test = Checkpoint::start(12, SMALL_RECORD_BYTES, WIDE_CODE).await;
        test.stride_bytes = stride_bytes;
        write_late_records(&mut test, 48 * MIB).await;
        let start_bytes = test.setup.count_stored_bytes();
        let disks = &test.setup.cluster.disks;
        disks.iter().for_each(|disk| disk.set_capacity(disk.get_usage().stored_bytes + 4 * MIB));
        test.reopen_file(4).await;
        let peak_bytes = test.measure_peak_bytes(2 * REPACK_AGE_SECONDS).await;
        let end_bytes = test.setup.count_stored_bytes();
        let sizes =
            format!("stride {stride_bytes}: from {start_bytes} over {peak_bytes} to {end_bytes} bytes");
        println!("{sizes}");
        assert!(
            peak_bytes < start_bytes * 13 / 10 && end_bytes < test.get_data_bytes() * 130 / 100,
            "{sizes}"
        );
        test.assert_content().await;
        test.setup.cluster.stop_all_nodes();
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_whose_codewords_cross_the_chunks_is_repacked_once() {
    let mut test = Checkpoint::start(12, LARGE_RECORD_BYTES, WIDE_CODE).await;
    let (header_bytes, size) = (25 * KIB, 16 * MIB);
    // Each stripe unit gets an inline start, a narrow end, and codewords of which every other one is narrow.
    let mut offset = header_bytes;
    test.file.write_at(0, create_data(1, header_bytes)).await.unwrap();
    for length in [LARGE_RECORD_BYTES, 32 * KIB].into_iter().cycle() {
        test.file.write_at(offset, create_data(1, length.min(size - offset))).await.unwrap();
        offset += length;
        if offset >= size {
            break;
        }
    }
    test.reopen_file(4).await;
    sleep_seconds(2 * REPACK_AGE_SECONDS).await;
    let generation = test.get_generation().await;
    sleep_seconds(2 * REPACK_AGE_SECONDS).await;
    assert_eq!(test.get_generation().await, generation);
    assert!(test.setup.count_stored_bytes() < size * 128 / 100);
    assert_eq!(read_runs(&test.file).await, [(1, size)]);
}

#[tokio::test(start_paused = true)]
async fn a_repack_frees_its_garbage_after_an_outage_of_the_shards() {
    // The longer outage outlasts the recode, so only a later one frees the garbage.
    for (outage_seconds, timeout_seconds) in [(8, 20), (150, 2 * REPACK_AGE_SECONDS)] {
        let mut test = Checkpoint::start(7, LARGE_RECORD_BYTES, Coding::Automatic).await;
        test.append_records(Access::Strided, 16 * MIB).await;
        for offset in (0..16 * MIB).step_by(LARGE_RECORD_BYTES as usize) {
            test.file.punch_hole(offset + LARGE_RECORD_BYTES / 4..offset + LARGE_RECORD_BYTES).await.unwrap();
        }
        let expected = test.file.read_at(0, usize::MAX).await.unwrap();
        let links = test.setup.cluster.server_links.clone();
        for link in &links {
            link.set_interceptor(|request| match request {
                Request::Storage(StorageRequest::ReadFragment(_)) => Fault::Refuse,
                _ => Fault::None,
            });
        }
        test.reopen_file(4).await;
        let administration = test.setup.client.get_administration();
        let is_running = async || administration.get_status().await.unwrap().data.running_migration_count > 0;
        wait_until("the repack runs", is_running).await;
        sleep_seconds(outage_seconds).await;
        links.iter().for_each(|link| link.clear_interceptor());
        sleep_seconds(timeout_seconds).await;
        assert_eq!(test.setup.count_stored_bytes(), 5 * MIB, "after an outage of {outage_seconds} s");
        assert!(test.file.read_at(0, usize::MAX).await.unwrap() == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn servers_that_return_one_by_one_from_a_long_outage_cause_no_narrower_code() {
    let setup = Setup::start([16; 8]).await;
    let (ids, size) = (setup.write_files(12, 2, MIB).await, MIB);
    let expected_bytes = setup.count_stored_bytes();
    let reconnects = Vec::from_iter((1..=8).map(|host| setup.cluster.disconnect_server(get_address(host))));
    sleep_seconds(330).await;
    for reconnect in reconnects {
        reconnect();
        sleep_seconds(4).await;
    }
    setup.cluster.wait_until_quiescent().await;
    assert_eq!(setup.count_stored_bytes(), expected_bytes);
    for id in ids {
        assert_records(&setup.client.open_file(ROOT, id, 4).await.unwrap(), size).await;
    }
}

#[tokio::test(start_paused = true)]
async fn servers_of_the_previous_release_recode_without_rounds() {
    let mut test = Checkpoint::start(6, SMALL_RECORD_BYTES, Coding::Automatic).await;
    test.fill_pool(Access::Segmented, 30).await;
    test.setup.cluster.metadata_link.as_ref().unwrap().set_interceptor(|request| match request {
        Request::Storage(StorageRequest::RecodeSelection(_)) => Fault::UnknownRequest,
        _ => Fault::None,
    });
    test.rebuild_server(0).await.unwrap();
}
