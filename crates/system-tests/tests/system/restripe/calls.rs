//! Calls that are in flight during the swap.

use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{ArchiveAction, StartArchiveAction};
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};

use super::Setup;
use crate::fixture::*;

/// Applies `faults` in order to the mutations that `is_selected` accepts.
fn inject_faults(link: &Link, is_selected: fn(&Operation) -> bool, mut faults: Vec<Fault>) {
    faults.reverse();
    link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(Mutate { operation, .. })) if is_selected(operation) => {
            faults.pop().unwrap_or(Fault::None)
        }
        _ => Fault::None,
    });
}

fn delay_by(seconds: u64) -> Fault {
    Fault::Delay(Duration::from_secs(seconds))
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_reply_was_lost_before_the_swap_takes_effect_once() {
    let setup = Setup::start(1).await;
    let (writer, link) = setup.cluster.open_file().await;
    let faults = [Fault::LoseReply(Duration::ZERO), delay_by(3), delay_by(3)];
    inject_faults(&link, |_| true, faults.into());
    let overwrite = async {
        sleep_seconds(1).await;
        setup.finish_restripe().await;
        assert_eq!(read_runs(&setup.file).await, [(2, 10), (1, UNIT - 10)]);
        setup.file.write_at(0, create_data(3, 10)).await.unwrap();
    };
    assert_eq!(tokio::join!(writer.write_at(0, create_data(2, 10)), overwrite).0, Ok(()));
    assert_eq!(read_runs(&writer).await, [(3, 10), (1, UNIT - 10)]);
    wait_until("the old objects are freed", async || setup.list_objects().await.len() == 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_cut_off_during_a_restripe_learns_that_its_write_was_applied() {
    let setup = Setup::start(1).await;
    let (client, link) = setup.cluster.start_client(WaitPolicy::Forever);
    let writer = open_striped(&client, 3).await;
    let mut faults = vec![Fault::LoseReply(Duration::ZERO)];
    link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(_)) => faults.pop().unwrap_or(Fault::Refuse),
        _ => Fault::None,
    });
    let overwrite = async {
        sleep_seconds(1).await;
        setup.finish_restripe().await;
        setup.file.write_at(0, create_data(3, 10)).await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(setup.list_objects().await.len(), 5, "the writer's lock must keep the old objects");
        link.clear_interceptor();
    };
    assert_eq!(tokio::join!(writer.write_at(0, create_data(2, 10)), overwrite).0, Ok(()));
    assert_eq!(read_runs(&writer).await, [(3, 10), (1, UNIT - 10)]);
}

#[tokio::test(start_paused = true)]
async fn the_pieces_of_a_write_that_is_split_again_are_not_duplicates() {
    let setup = Setup::start(4).await;
    setup.finish_restripe().await;
    let (writer, link) = setup.cluster.open_file().await;
    inject_faults(&link, |_| true, vec![Fault::LoseReply(Duration::from_secs(3)), delay_by(2)]);
    let restripe = async { setup.wait_for_end(setup.queue_restripe(&[(None, 1, 1)], None).await).await };
    assert_eq!(tokio::join!(writer.write_at(5, create_data(2, 2 * UNIT - 5)), restripe).0, Ok(()));
    assert_eq!(read_runs(&setup.file).await, [(1, 5), (2, 2 * UNIT - 5), (1, 2 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_punch_is_repeated_only_in_the_units_that_refused_it() {
    let setup = Setup::start(6).await;
    let (writer, link) = setup.cluster.open_file().await;
    inject_faults(&link, |_| true, vec![delay_by(3)]);
    let overwrite = async {
        sleep_seconds(1).await;
        setup.finish_restripe().await;
        setup.file.write_at(UNIT, create_data(3, 10)).await.unwrap();
    };
    assert_eq!(tokio::join!(writer.punch_hole(5..5 * UNIT), overwrite).0, Ok(()));
    assert_eq!(read_runs(&writer).await, [(1, 5), (0, UNIT - 5), (3, 10), (0, 4 * UNIT - 10), (1, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_punch_that_a_release_overtakes_restores_the_file() {
    let setup = Setup::start(1).await;
    let (writer, link) = setup.cluster.open_file().await;
    // The sizes from the old objects arrive after the released layout.
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::StatObject(_)) => Fault::DelayReply(Duration::from_millis(400)),
        _ => Fault::None,
    });
    let release = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let (administration, file) = (setup.client.get_administration(), setup.file.get_id());
        for action in [ArchiveAction::Archive, ArchiveAction::Release] {
            let id = administration.call_with_id(|id| StartArchiveAction {
                id,
                file,
                action,
                bandwidth_limit: None,
            });
            setup.wait_for_end(id.await.unwrap()).await;
        }
    };
    assert_eq!(tokio::join!(writer.punch_hole(5..10), release).0, Ok(()));
    assert_eq!(read_runs(&writer).await, [(1, 5), (0, 5), (1, UNIT - 10)]);
}

#[tokio::test(start_paused = true)]
async fn an_append_whose_reply_was_lost_before_the_swap_is_stored_once() {
    let setup = Setup::start(1).await;
    let (writer, link) = setup.cluster.open_file().await;
    inject_faults(&link, |_| true, vec![Fault::LoseReply(Duration::ZERO), delay_by(3)]);
    let restripe = async {
        sleep_seconds(1).await;
        setup.finish_restripe().await;
    };
    assert_eq!(tokio::join!(writer.append_data(create_data(2, 10)), restripe).0, Ok(UNIT));
    assert_eq!(read_runs(&writer).await, [(1, UNIT), (2, 10)]);
}

/// Appends four units of twos to one unit, and runs `other_calls` while the overflow is not copied.
async fn interrupt_overflow(other_calls: impl AsyncFnOnce(&Setup)) -> Vec<(u8, u64)> {
    let setup = Setup::start(1).await;
    let (writer, link) = setup.cluster.open_file().await;
    inject_faults(&link, |operation| matches!(operation, Operation::CopyOverflow { .. }), vec![delay_by(3)]);
    let other_calls = async {
        sleep_seconds(1).await;
        other_calls(&setup).await;
    };
    assert_eq!(tokio::join!(writer.append_data(create_data(2, 4 * UNIT)), other_calls).0, Ok(UNIT));
    read_runs(&writer).await
}

#[tokio::test(start_paused = true)]
async fn the_swap_completes_an_uncopied_overflow_once() {
    let runs = interrupt_overflow(async |setup| {
        setup.finish_restripe().await;
        assert_eq!(setup.file.append_data(create_data(3, 10)).await, Ok(5 * UNIT));
        setup.file.write_at(2 * UNIT, create_data(4, 10)).await.unwrap();
    });
    assert_eq!(runs.await, [(1, UNIT), (2, UNIT), (4, 10), (2, 3 * UNIT - 10), (3, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_appender_does_not_refill_a_hole_in_its_completed_overflow() {
    for is_copied_before_swap in [false, true] {
        let runs = interrupt_overflow(async |setup| {
            if is_copied_before_swap {
                setup.file.append_data(create_data(3, 10)).await.unwrap();
            }
            setup.finish_restripe().await;
            setup.file.punch_hole(2 * UNIT..5 * UNIT).await.unwrap();
        });
        assert_eq!(runs.await[..3], [(1, UNIT), (2, UNIT), (0, 3 * UNIT)]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_overflow_that_a_write_has_passed_is_copied_to_the_new_objects() {
    let runs = interrupt_overflow(async |setup| {
        setup.file.write_at(5 * UNIT, create_data(3, 10)).await.unwrap();
        setup.finish_restripe().await;
    });
    assert_eq!(runs.await, [(1, UNIT), (2, 4 * UNIT), (3, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_truncate_on_either_side_of_the_swap_discards_an_overflow() {
    for truncates_first in [false, true] {
        let runs = interrupt_overflow(async |setup| {
            setup.file.set_size(if truncates_first { 3 * UNIT } else { 6 * UNIT }).await.unwrap();
            setup.finish_restripe().await;
            setup.file.set_size(if truncates_first { 6 * UNIT } else { 3 * UNIT }).await.unwrap();
            setup.file.set_size(6 * UNIT).await.unwrap();
        });
        assert_eq!(runs.await, [(1, UNIT), (2, 2 * UNIT), (0, 3 * UNIT)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_appender_does_not_refill_a_hole_after_many_later_overflows() {
    // The step before which the file is restriped.
    for restripe_step in [None, Some(0), Some(1)] {
        let setup = Setup::start(1).await;
        let (writer, link) = setup.cluster.open_file().await;
        let is_copy = |operation: &Operation| matches!(operation, Operation::CopyOverflow { .. });
        inject_faults(&link, is_copy, vec![delay_by(20)]);
        let other_calls = async {
            sleep_seconds(1).await;
            for _ in 0..20 {
                setup.file.append_data(create_data(3, 3 * UNIT)).await.unwrap();
            }
            for (step, range) in [2 * UNIT..3 * UNIT, 0..UNIT].into_iter().enumerate() {
                if restripe_step == Some(step) {
                    setup.finish_restripe().await;
                }
                setup.file.punch_hole(range).await.unwrap();
            }
        };
        assert_eq!(tokio::join!(writer.append_data(create_data(2, 3 * UNIT)), other_calls).0, Ok(UNIT));
        assert_eq!(read_runs(&writer).await, [(0, UNIT), (2, UNIT), (0, UNIT), (2, UNIT), (3, 60 * UNIT)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_punch_is_not_repeated_for_each_unit() {
    const UNIT_COUNT: u64 = 6000;
    // One stripe of a sparse file is refused, or all stripes of a file with data in many units.
    for (refused_count, data_interval) in [(1, 3000), (3, 50)] {
        let setup = Setup::start(6).await;
        for index in (0..=UNIT_COUNT).step_by(data_interval) {
            setup.file.write_at(index * UNIT, create_data(1, 3 * UNIT)).await.unwrap();
        }
        let (writer, link) = setup.cluster.open_file().await;
        let punch_count = std::sync::Arc::new(parking_lot::Mutex::new(0));
        let shared_count = punch_count.clone();
        link.set_interceptor(move |request| {
            let mut count = shared_count.lock();
            let is_punch = matches!(request, Request::Storage(StorageRequest::Mutate(_)));
            *count += u64::from(is_punch);
            if is_punch && *count <= refused_count { delay_by(3) } else { Fault::None }
        });
        let restripe = async {
            sleep_seconds(1).await;
            setup.swap_objects(None).await;
        };
        assert_eq!(tokio::join!(writer.punch_hole(5..(UNIT_COUNT + 2) * UNIT), restripe).0, Ok(()));
        assert!(*punch_count.lock() < UNIT_COUNT / 10, "{punch_count:?}");
        assert_eq!(writer.seek_hole(0).await, Ok(Some(5)));
        assert_eq!(writer.seek_data(5).await, Ok(Some((UNIT_COUNT + 2) * UNIT)));
    }
}
