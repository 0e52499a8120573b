//! A file's times after a step back of the wall clock.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{FinalizeUpgrade, MetadataRequest, SessionRequest};
use stripefs_protocol::storage::StorageRequest;
use stripefs_runtime::Environment;

use crate::fixture::*;
use crate::worker::Worker;

const STEP_SECONDS: i64 = 3600;
const SEAL_SECONDS: u64 = 120;

/// Returns a file that was written while the clock was ahead, which it still is.
async fn write_in_future(has_cache: bool) -> (Cluster, Client, Arc<File>) {
    let cluster = Cluster::start().await;
    cluster.environment.set_wall_offset(STEP_SECONDS as _);
    let (client, _) =
        if has_cache { cluster.start_mount() } else { cluster.start_client(WaitPolicy::Timeout) };
    let file = open_striped(&client, 3).await;
    sleep_seconds(10).await;
    file.write_at(0, create_data(1, 2 * UNIT)).await.unwrap();
    sleep_seconds(1).await;
    assert!(file.get_attributes().await.unwrap().modification_time.seconds >= STEP_SECONDS);
    (cluster, client, file)
}

async fn correct_clock(cluster: &Cluster) {
    cluster.environment.set_wall_offset(0);
    sleep_seconds(10).await;
}

#[track_caller]
fn assert_current_times(attributes: &Attributes) {
    let times = [attributes.modification_time, attributes.change_time];
    assert!(times.iter().all(|time| (20..STEP_SECONDS).contains(&time.seconds)), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_to_an_open_file_replaces_its_times() {
    // The third object has no time from before the step.
    for (has_cache, offset) in [(false, 0), (true, 0), (true, 2 * UNIT)] {
        let (cluster, _client, file) = write_in_future(has_cache).await;
        correct_clock(&cluster).await;
        let mut last_time = Default::default();
        for _ in 0..2 {
            file.write_at(offset, create_data(2, 1)).await.unwrap();
            let attributes = file.get_attributes().await.unwrap();
            assert_current_times(&attributes);
            assert!(attributes.modification_time.min(attributes.change_time) > last_time);
            last_time = attributes.change_time;
            sleep_seconds(10).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_replaces_the_times_that_have_hidden_a_write() {
    for is_reopened in [false, true] {
        let (cluster, client, mut file) = write_in_future(true).await;
        if is_reopened {
            file.close().await.unwrap();
            sleep_seconds(SEAL_SECONDS).await;
            file = open_striped(&client, 3).await;
        }
        correct_clock(&cluster).await;
        file.write_at(0, create_data(2, 1)).await.unwrap();
        file.close().await.unwrap();
        sleep_seconds(SEAL_SECONDS).await;
        assert_current_times(&client.get_attributes(file.get_id()).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_chmod_replaces_the_change_time() {
    for (has_cache, is_sealed) in [(false, false), (true, false), (false, true), (true, true)] {
        let (cluster, client, file) = write_in_future(has_cache).await;
        let old = file.get_attributes().await.unwrap();
        if is_sealed {
            file.close().await.unwrap();
            sleep_seconds(SEAL_SECONDS).await;
        }
        correct_clock(&cluster).await;
        if is_sealed {
            assert_eq!(client.get_attributes(old.file).await.unwrap(), old);
        }
        let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
        let changed = client.set_attributes(ROOT, old.file, changes, false).await.unwrap();
        assert!(changed.change_time.seconds < STEP_SECONDS, "{changed:?}");
        assert!(!is_sealed || changed.modification_time == old.modification_time);
        sleep_seconds(SEAL_SECONDS).await;
        assert_eq!(client.get_attributes(old.file).await.unwrap(), changed);
    }
}

/// Returns whether a write at `offset`, just after a step of 1 s, advances both times that a write at 0 has set.
async fn advances_times_after_small_step(offset: u64, is_other_client: bool) -> bool {
    let (cluster, _client, file) = write_in_future(false).await;
    let (other_client, _) = cluster.start_client(WaitPolicy::Timeout);
    let writer = if is_other_client { open_striped(&other_client, 3).await } else { file.clone() };
    writer.write_at(offset, create_data(2, 1)).await.unwrap();
    sleep_seconds(5).await;
    file.write_at(0, create_data(2, 1)).await.unwrap();
    let old = file.get_attributes().await.unwrap();
    cluster.environment.set_wall_offset((STEP_SECONDS - 1) as _);
    writer.write_at(offset, create_data(3, 1)).await.unwrap();
    let new = file.get_attributes().await.unwrap();
    new.modification_time > old.modification_time && new.change_time > old.change_time
}

#[tokio::test(start_paused = true)]
async fn a_write_just_after_a_small_step_changes_the_time() {
    for is_other_client in [false, true] {
        assert!(
            advances_times_after_small_step(0, is_other_client).await,
            "is_other_client={is_other_client}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_to_another_object_after_a_small_step_changes_the_time() {
    assert!(advances_times_after_small_step(UNIT, false).await);
}

#[tokio::test(start_paused = true)]
async fn another_clients_write_to_another_object_after_a_small_step_changes_the_time() {
    assert!(advances_times_after_small_step(UNIT, true).await, "the write has kept the times");
}

#[tokio::test(start_paused = true)]
async fn a_write_changes_the_times_without_a_stat_before_the_clock_catches_up() {
    for offset in [0, 2 * UNIT] {
        let (cluster, client, file) = write_in_future(true).await;
        file.write_at(0, create_data(2, 1)).await.unwrap();
        let old = file.get_attributes().await.unwrap();
        cluster.environment.set_wall_offset((STEP_SECONDS - 15) as _);
        sleep_seconds(5).await;
        file.write_at(offset, create_data(3, 1)).await.unwrap();
        sleep_seconds(12).await;
        file.close().await.unwrap();
        sleep_seconds(SEAL_SECONDS).await;
        let new = client.get_attributes(old.file).await.unwrap();
        assert!(
            new.modification_time > old.modification_time && new.change_time > old.change_time,
            "offset={offset}"
        );
    }
}

/// Continues with a leader whose wall clock is `offset_seconds` ahead. Only committed state outlasts a term.
async fn change_leader(cluster: &Cluster, offset_seconds: i64) {
    cluster.consensus.set_leader(None, Default::default());
    sleep_seconds(1).await;
    cluster.environment.set_wall_offset(offset_seconds as _);
    cluster.consensus.set_leader(Some(0), Default::default());
}

async fn change_mode(client: &Client, file: FileId) -> Attributes {
    let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
    client.set_attributes(ROOT, file, changes, false).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_chmod_just_after_a_small_step_advances_the_change_time() {
    let (cluster, client, file) = write_in_future(false).await;
    let old = change_mode(&client, file.get_id()).await;
    cluster.environment.set_wall_offset((STEP_SECONDS - 1) as _);
    assert!(change_mode(&client, old.file).await.change_time > old.change_time);
}

/// Closes a file with future times, and returns its attributes just after the cluster clock has stepped back. The leader
/// resets no file without a writer, so only a client that knows of the step detects those times.
async fn close_before_large_step(delay_milliseconds: u64) -> (Cluster, Client, Attributes) {
    let (cluster, client, file) = write_in_future(false).await;
    // This varies the interval between the step and the client's next periodic renewal.
    tokio::time::sleep(Duration::from_millis(delay_milliseconds)).await;
    file.write_at(0, create_data(2, 1)).await.unwrap();
    let old = file.get_attributes().await.unwrap();
    file.close().await.unwrap();
    cluster.environment.set_wall_offset(0);
    let has_stepped = async || change_mode(&client, FileId::ROOT).await.change_time.seconds < STEP_SECONDS;
    wait_until("the cluster clock has stepped back", has_stepped).await;
    (cluster, client, old)
}

#[tokio::test(start_paused = true)]
async fn a_chmod_just_after_a_large_step_replaces_the_change_time() {
    for delay_milliseconds in [0, 250, 500, 750] {
        let (_cluster, client, old) = close_before_large_step(delay_milliseconds).await;
        let new = change_mode(&client, old.file).await;
        assert!(new.change_time.seconds < STEP_SECONDS, "from {old:?} to {new:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_clients_write_just_after_a_large_step_replaces_the_times() {
    for delay_milliseconds in [0, 250, 500, 750] {
        let (cluster, client, old) = close_before_large_step(delay_milliseconds).await;
        let (file, _) = cluster.open_file().await;
        file.write_at(2 * UNIT, create_data(3, 1)).await.unwrap();
        let new = client.get_attributes(old.file).await.unwrap();
        assert!(new.modification_time.max(new.change_time).seconds < STEP_SECONDS, "from {old:?} to {new:?}");
    }
}

/// Asserts that a mount whose renewals get `renewal_fault` sees another client's write just after a step back.
async fn write_before_reader_knows_of_step(
    renewal_fault: impl Fn() -> Fault + Copy + Send + Sync + 'static,
    is_reopened: bool,
) {
    // This varies the interval between the step and the reader's last renewal.
    for delay_milliseconds in [0, 250, 500, 750] {
        let cluster = Cluster::start().await;
        let ((writer, _), (reader, link)) =
            (cluster.start_client(WaitPolicy::Timeout), cluster.start_mount());
        let mut file = open_striped(&writer, 3).await;
        file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
        // Without a session, the reader would have no estimate of the cluster clock.
        reader.enable_cache();
        let _reader_file = reader.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
        // Only the first object gets a future time, so the leader's state shows none.
        cluster.environment.set_wall_offset(STEP_SECONDS as _);
        sleep_seconds(3).await;
        file.write_at(0, create_data(1, 1)).await.unwrap();
        let old = reader.get_attributes(file.get_id()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(delay_milliseconds)).await;
        if is_reopened {
            file.close().await.unwrap();
        }
        // The leader's own reset would otherwise precede the write.
        cluster.metadata_link.as_ref().unwrap().set_interceptor(|request| match request {
            Request::Storage(StorageRequest::StatObject(_)) => Fault::Refuse,
            _ => Fault::None,
        });
        cluster.environment.set_wall_offset(0);
        sleep_seconds(2).await;
        link.set_interceptor(move |request| match request {
            Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))) => renewal_fault(),
            _ => Fault::None,
        });
        // The cluster clock steps back 3 to 3.25 s after the wall clock.
        tokio::time::sleep(Duration::from_millis(1300)).await;
        if is_reopened {
            (file, _) = cluster.open_file().await;
        }
        file.write_at(2 * UNIT, create_data(2, 1)).await.unwrap();
        let new = reader.get_attributes(old.file).await.unwrap();
        assert!(
            new.modification_time != old.modification_time && new.change_time != old.change_time,
            "delay_milliseconds={delay_milliseconds}: from {old:?} to {new:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_learns_late_of_a_step_back_sees_a_write() {
    write_before_reader_knows_of_step(|| Fault::DelayReply(Duration::from_millis(400)), false).await;
}

#[tokio::test(start_paused = true)]
async fn a_mount_whose_renewals_return_late_sees_a_write_after_a_step_back() {
    for delay in [700, 1000, 1300, 1600, 2000].map(Duration::from_millis) {
        write_before_reader_knows_of_step(move || Fault::DelayReply(delay), false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_misses_a_step_back_sees_a_write() {
    write_before_reader_knows_of_step(|| Fault::Refuse, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_misses_a_step_back_sees_a_new_writers_write() {
    write_before_reader_knows_of_step(|| Fault::Refuse, true).await;
}

#[tokio::test(start_paused = true)]
async fn times_advance_after_a_change_to_a_leader_whose_clock_is_behind() {
    // The write is up to 9 s after the last record of the clock.
    for delay_seconds in 0..10 {
        let (cluster, _client, file) = write_in_future(false).await;
        sleep_seconds(delay_seconds).await;
        file.write_at(0, create_data(2, 1)).await.unwrap();
        let old = file.get_attributes().await.unwrap();
        change_leader(&cluster, STEP_SECONDS - 15).await;
        let (other_client, _) = cluster.start_client(WaitPolicy::Timeout);
        open_striped(&other_client, 3).await.write_at(UNIT, create_data(3, 1)).await.unwrap();
        let new = file.get_attributes().await.unwrap();
        assert!(new.modification_time > old.modification_time, "from {old:?} to {new:?}");
        assert!(change_mode(&other_client, old.file).await.change_time > new.change_time);
    }
}

#[tokio::test(start_paused = true)]
async fn the_clock_continues_across_a_leader_change_just_after_the_finalization() {
    let options = MetadataOptions { starts_unfinalized: true, ..Default::default() };
    let cluster = Cluster::start_with(options, |_, _| {}).await;
    cluster.environment.set_wall_offset(STEP_SECONDS as _);
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    sleep_seconds(2).await;
    client.get_administration().call(FinalizeUpgrade).await.unwrap();
    sleep_seconds(1).await;
    let old = change_mode(&client, FileId::ROOT).await;
    change_leader(&cluster, STEP_SECONDS - 15).await;
    assert!(change_mode(&client, FileId::ROOT).await.change_time > old.change_time);
}

#[tokio::test(start_paused = true)]
async fn times_advance_after_a_restart_of_a_leader_whose_clock_is_behind() {
    let (cluster, client, _file) = write_in_future(false).await;
    // The last record of the clock is then 6 s old.
    sleep_seconds(5).await;
    let old = change_mode(&client, FileId::ROOT).await;
    cluster.environment.set_wall_offset((STEP_SECONDS - 5) as _);
    cluster.restart_metadata();
    let new = change_mode(&client, FileId::ROOT).await;
    assert!(new.change_time > old.change_time, "the change time has not advanced: from {old:?} to {new:?}");
}

#[tokio::test(start_paused = true)]
async fn the_clock_returns_to_the_wall_time_after_a_small_step() {
    let (cluster, client, _file) = write_in_future(false).await;
    cluster.environment.set_wall_offset((STEP_SECONDS - 2) as _);
    sleep_seconds(420).await;
    let change_time = change_mode(&client, FileId::ROOT).await.change_time;
    assert!(change_time <= cluster.environment.get_wall_time(), "{change_time:?}");
}

/// Writes once to the third object through another client, and returns after the clock has caught up.
async fn write_and_wait(cluster: &Cluster) {
    sleep_seconds(10).await;
    let (file, _) = cluster.open_file().await;
    file.write_at(2 * UNIT, create_data(2, 1)).await.unwrap();
    sleep_seconds(SEAL_SECONDS).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_after_a_large_step_changes_the_times_without_a_stat() {
    for changes_leader in [false, true] {
        let (cluster, _client, file) = write_in_future(false).await;
        let old = file.get_attributes().await.unwrap();
        if changes_leader {
            change_leader(&cluster, STEP_SECONDS - 60).await;
        } else {
            cluster.environment.set_wall_offset((STEP_SECONDS - 60) as _);
        }
        write_and_wait(&cluster).await;
        let new = file.get_attributes().await.unwrap();
        assert!(
            new.modification_time != old.modification_time && new.change_time != old.change_time,
            "{new:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_finishes_the_resets_of_a_step() {
    let (cluster, _client, file) = write_in_future(false).await;
    let old = file.get_attributes().await.unwrap();
    let unblock_calls = Vec::from_iter((1..=4).map(|host| cluster.block_port(get_address(host), true)));
    cluster.environment.set_wall_offset((STEP_SECONDS - 60) as _);
    sleep_seconds(5).await;
    change_leader(&cluster, STEP_SECONDS - 60).await;
    unblock_calls.into_iter().for_each(|unblock| unblock());
    write_and_wait(&cluster).await;
    assert_ne!(file.get_attributes().await.unwrap().modification_time, old.modification_time);
}

#[tokio::test(start_paused = true)]
async fn a_large_step_keeps_a_modification_time_that_a_program_has_set() {
    let (cluster, client, file) = write_in_future(false).await;
    let time = Timestamp { seconds: STEP_SECONDS - 5, nanoseconds: 7 };
    let changes = AttributeChanges { modification_time: Some(TimeChange::At(time)), ..Default::default() };
    client.set_attributes(ROOT, file.get_id(), changes, true).await.unwrap();
    correct_clock(&cluster).await;
    let attributes = file.get_attributes().await.unwrap();
    assert_eq!(attributes.modification_time, time);
    assert!(attributes.change_time.seconds < STEP_SECONDS, "{attributes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_replaces_the_future_times_of_version_4() {
    for (is_sealed, is_finalized) in [(false, false), (false, true), (true, false), (true, true)] {
        let options = MetadataOptions { starts_unfinalized: true, ..Default::default() };
        let cluster = Cluster::start_with(options, |_, _| {}).await;
        cluster.environment.set_wall_offset(STEP_SECONDS as _);
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let mut file = open_striped(&client, 3).await;
        file.write_at(0, create_data(1, 2 * UNIT)).await.unwrap();
        assert!(file.get_attributes().await.unwrap().modification_time.seconds >= STEP_SECONDS);
        if is_sealed {
            file.close().await.unwrap();
            sleep_seconds(SEAL_SECONDS).await;
        }
        // Version 4 has no record of the clock, so this leader knows of no step.
        change_leader(&cluster, 0).await;
        sleep_seconds(20).await;
        if is_finalized {
            client.get_administration().call(FinalizeUpgrade).await.unwrap();
        }
        if is_sealed {
            file = open_striped(&client, 3).await;
        }
        file.write_at(2 * UNIT, create_data(2, 1)).await.unwrap();
        if is_sealed {
            file.close().await.unwrap();
            sleep_seconds(SEAL_SECONDS).await;
        }
        assert_current_times(&client.get_attributes(file.get_id()).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_before_the_first_renewal_advances_the_time() {
    let (cluster, _client, file) = write_in_future(false).await;
    let old = file.get_attributes().await.unwrap();
    cluster.environment.set_wall_offset((STEP_SECONDS - 10) as _);
    let (other_client, link) = cluster.start_client(WaitPolicy::Timeout);
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))) => {
            Fault::DelayReply(Duration::from_millis(200))
        }
        _ => Fault::None,
    });
    open_striped(&other_client, 3).await.write_at(2 * UNIT, create_data(2, 1)).await.unwrap();
    assert!(file.get_attributes().await.unwrap().modification_time > old.modification_time);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_leader_continues_after_the_writes_of_the_outage() {
    let (cluster, client, file) = write_in_future(false).await;
    cluster.consensus.set_leader(None, Default::default());
    sleep_seconds(4).await;
    file.write_at(0, create_data(2, 1)).await.unwrap();
    let write_time = cluster.environment.get_wall_time();
    cluster.environment.set_wall_offset((STEP_SECONDS - 10) as _);
    cluster.restart_metadata();
    let change_time = change_mode(&client, FileId::ROOT).await.change_time;
    assert!(change_time > write_time, "change_time={change_time:?}, write_time={write_time:?}");
}

#[tokio::test(start_paused = true)]
async fn a_restarted_leader_continues_after_the_changes_of_a_closed_session() {
    let (cluster, client, file) = write_in_future(false).await;
    sleep_seconds(5).await;
    let old = change_mode(&client, FileId::ROOT).await;
    file.close().await.unwrap();
    client.close().await.unwrap();
    cluster.environment.set_wall_offset((STEP_SECONDS - 5) as _);
    cluster.restart_metadata();
    let new = change_mode(&cluster.start_client(WaitPolicy::Timeout).0, FileId::ROOT).await;
    assert!(new.change_time > old.change_time, "from {old:?} to {new:?}");
}

/// Asserts that a write after a step forward and a `chmod` advances the change time.
async fn write_after_forward_step(renewal_fault: fn() -> Fault) {
    let cluster = Cluster::start().await;
    let ((client, link), (other_client, _)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.start_client(WaitPolicy::Timeout));
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 1)).await.unwrap();
    link.set_interceptor(move |request| match request {
        Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))) => renewal_fault(),
        _ => Fault::None,
    });
    sleep_seconds(3).await;
    cluster.environment.set_wall_offset(STEP_SECONDS as _);
    let old = change_mode(&other_client, file.get_id()).await;
    tokio::time::sleep(Duration::from_millis(1)).await;
    file.write_at(0, create_data(2, 1)).await.unwrap();
    let new = other_client.get_attributes(old.file).await.unwrap();
    assert!(new.change_time > old.change_time, "the change time has not advanced: from {old:?} to {new:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_just_after_a_step_forward_advances_the_change_time() {
    write_after_forward_step(|| Fault::None).await;
}

/// Its last assertion shows a known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the change time has not advanced")]
async fn a_write_of_a_cut_off_client_after_a_step_forward_advances_the_change_time() {
    write_after_forward_step(|| Fault::Refuse).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_workers_write_before_its_first_renewal_advances_the_time() {
    let cluster = Cluster::start().await;
    cluster.environment.set_wall_offset(STEP_SECONDS as _);
    let worker = Worker::start(&cluster).await;
    worker.file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
    sleep_seconds(3).await;
    worker.file.write_at(0, create_data(2, 1)).await.unwrap();
    let old = worker.file.get_attributes().await.unwrap();
    worker.kill_during(async |_| sleep_seconds(1).await).await;
    cluster.environment.set_wall_offset((STEP_SECONDS - 10) as _);
    let worker = worker.replace(&cluster);
    worker.link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))) => {
            Fault::DelayReply(Duration::from_millis(500))
        }
        _ => Fault::None,
    });
    worker.file.write_at(2 * UNIT, create_data(3, 1)).await.unwrap();
    assert!(worker.file.get_attributes().await.unwrap().modification_time > old.modification_time);
}

#[tokio::test(start_paused = true)]
async fn a_write_changes_the_times_if_the_leader_reaches_no_object_until_the_clock_has_caught_up() {
    for changes_leader in [false, true] {
        let (cluster, _client, file) = write_in_future(false).await;
        let old = file.get_attributes().await.unwrap();
        let link = cluster.metadata_link.as_ref().unwrap();
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::StatObject(_)) => Fault::Refuse,
            _ => Fault::None,
        });
        cluster.environment.set_wall_offset((STEP_SECONDS - 60) as _);
        write_and_wait(&cluster).await;
        if changes_leader {
            change_leader(&cluster, STEP_SECONDS - 60).await;
        }
        link.set_interceptor(|_| Fault::None);
        sleep_seconds(10).await;
        let new = file.get_attributes().await.unwrap();
        assert!(
            new.modification_time > old.modification_time && new.change_time > old.change_time,
            "changes_leader={changes_leader}: from {old:?} to {new:?}"
        );
    }
}
