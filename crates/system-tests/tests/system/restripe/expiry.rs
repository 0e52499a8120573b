//! Calls whose session expires while a restripe replaces and frees their objects.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::storage::StorageRequest;

use super::Setup;
use crate::fixture::*;

async fn wait_until_freed(setup: &Setup) {
    sleep_seconds(40).await;
    wait_until("the old objects are freed", async || setup.list_objects().await.len() == 2).await;
}

/// Cuts off `call` at its first mutation of `mutation_index`, which arrives if `is_delivered`. Runs `other_calls`
/// before and after a restripe, and lets `call` finish once the old objects are freed.
async fn cut_off_during_restripe(
    (mutation_index, is_delivered): (usize, bool),
    call: impl AsyncFnOnce(&File),
    other_calls: impl AsyncFn(&File, bool),
) -> Vec<(u8, u64)> {
    let setup = Setup::start(1).await;
    let (client, link) = setup.cluster.start_client(WaitPolicy::Forever);
    let (writer, mut mutation_count) = (open_striped(&client, 3).await, 0);
    link.set_interceptor(move |request| {
        let is_mutation = matches!(request, Request::Storage(StorageRequest::Mutate(_)));
        mutation_count += usize::from(is_mutation);
        match mutation_count.checked_sub(mutation_index) {
            None | Some(0) => Fault::None,
            Some(1) if is_mutation => {
                Fault::LoseReply(Duration::from_secs(if is_delivered { 0 } else { 1000 }))
            }
            Some(_) => Fault::Refuse,
        }
    });
    let restripe = async {
        sleep_seconds(1).await;
        other_calls(&setup.file, false).await;
        setup.finish_restripe().await;
        other_calls(&setup.file, true).await;
        wait_until_freed(&setup).await;
        link.clear_interceptor();
    };
    tokio::join!(call(&writer), restripe);
    read_runs(&setup.file).await
}

#[tokio::test(start_paused = true)]
async fn a_write_that_stalls_across_a_restripe_causes_few_metadata_calls() {
    let setup = Setup::start(1).await;
    let (client, link) = setup.cluster.start_client(WaitPolicy::Forever);
    let (writer, call_count) = (open_striped(&client, 3).await, Arc::new(AtomicUsize::new(0)));
    let counter = call_count.clone();
    link.set_interceptor(move |request| match request {
        Request::Storage(_) => Fault::Delay(Duration::from_secs(1000)),
        Request::Metadata(_) => {
            counter.fetch_add(1, Relaxed);
            Fault::None
        }
    });
    let count_calls = async {
        sleep_seconds(1).await;
        setup.finish_restripe().await;
        call_count.store(0, Relaxed);
        sleep_seconds(10).await;
        call_count.load(Relaxed)
    };
    tokio::select! {
        result = writer.write_at(0, create_data(2, 10)) => panic!("the write has ended: {result:?}"),
        count = count_calls => assert!(count < 100, "{count} calls in 10 s"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_takes_effect_once() {
    for (is_delivered, expected) in [(true, 3), (false, 2)] {
        let runs = cut_off_during_restripe(
            (0, is_delivered),
            async |file| file.write_at(0, create_data(2, 10)).await.unwrap(),
            async |file, _| file.write_at(0, create_data(3, 10)).await.unwrap(),
        );
        assert_eq!(runs.await, [(expected, 10), (1, UNIT - 10)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_freed_object_refused_for_space_is_repeated() {
    let setup = Setup::start(1).await;
    let (client, link) = setup.cluster.start_client(WaitPolicy::Forever);
    let (writer, mut is_cut_off) = (open_striped(&client, 3).await, false);
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    link.set_interceptor(move |request| {
        let fault = if is_cut_off { Fault::Refuse } else { Fault::None };
        is_cut_off |= matches!(request, Request::Storage(StorageRequest::Mutate(_)));
        fault
    });
    setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(0));
    // Once heartbeats show that no disk has space, the controller keeps the primary.
    sleep_seconds(2).await;
    let restripe = async {
        sleep_seconds(10).await;
        setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(1 << 30));
        sleep_seconds(1).await;
        setup.finish_restripe().await;
        wait_until_freed(&setup).await;
        assert_eq!(read_runs(&setup.file).await, [(1, UNIT)]);
        link.clear_interceptor();
    };
    assert_eq!(tokio::join!(writer.write_at(UNIT, create_data(2, 10)), restripe).0, Ok(()));
    assert_eq!(read_runs(&setup.file).await, [(1, UNIT), (2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn an_append_takes_effect_once() {
    for is_delivered in [true, false] {
        let runs = cut_off_during_restripe(
            (0, is_delivered),
            async |file| assert_eq!(file.append_data(create_data(2, 10)).await, Ok(UNIT)),
            async |_, _| {},
        );
        assert_eq!(runs.await, [(1, UNIT), (2, 10)]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_overflow_is_copied_up_to_a_truncate_of_the_freed_objects() {
    // One space check precedes the append.
    let runs = cut_off_during_restripe(
        (1, true),
        async |file| assert_eq!(file.append_data(create_data(2, 3 * UNIT / 2)).await, Ok(UNIT)),
        async |file, is_restriped| {
            file.set_size(if is_restriped { 3 * UNIT } else { 2 * UNIT + 10 }).await.unwrap();
        },
    );
    assert_eq!(runs.await, [(1, UNIT), (2, UNIT + 10), (0, UNIT - 10)]);
}

#[tokio::test(start_paused = true)]
async fn an_overflow_does_not_refill_a_hole_in_the_freed_objects() {
    // Two space checks precede the append. The hole spans the origin and both other objects.
    let runs = cut_off_during_restripe(
        (2, true),
        async |file| assert_eq!(file.append_data(create_data(2, 7 * UNIT)).await, Ok(UNIT)),
        async |file, is_restriped| {
            if !is_restriped {
                assert_eq!(file.append_data(create_data(3, 10)).await, Ok(8 * UNIT));
                file.punch_hole(2 * UNIT + 5..7 * UNIT).await.unwrap();
            }
        },
    );
    assert_eq!(runs.await, [(1, UNIT), (2, UNIT + 5), (0, 5 * UNIT - 5), (2, UNIT), (3, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_write_succeeds_after_a_partition_of_over_a_day() {
    let setup = Setup::start(1).await;
    let (client, link) = setup.cluster.start_client(WaitPolicy::Forever);
    let (writer, mut is_cut_off) = (open_striped(&client, 3).await, false);
    link.set_interceptor(move |request| match request {
        _ if is_cut_off => Fault::Refuse,
        Request::Storage(StorageRequest::Mutate(_)) => {
            is_cut_off = true;
            Fault::LoseReply(Duration::ZERO)
        }
        _ => Fault::None,
    });
    let restripe_twice = async {
        sleep_seconds(1).await;
        for hour in [0, 25] {
            setup.cluster.environment.set_wall_offset(hour * 3600);
            setup.wait_for_end(setup.queue_restripe(&[(None, 2 + hour, 2)], None).await).await;
            wait_until_freed(&setup).await;
        }
        link.clear_interceptor();
    };
    let (result, ()) = tokio::join!(writer.write_at(0, create_data(2, 10)), restripe_twice);
    assert_eq!(read_runs(&setup.file).await, [(2, 10), (1, UNIT - 10)]);
    assert_eq!(result, Ok(()));
}
