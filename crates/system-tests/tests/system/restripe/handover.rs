//! Calls that a mount's next worker repeats after a restripe.

use std::time::Duration;

use stripefs_client::*;

use super::Setup;
use crate::fixture::*;
use crate::worker::{INFINITE_DELAY, Worker};

/// Runs `call` in a worker that is killed after `delivered_count` mutations have arrived without a reply, then
/// `other_calls`, and then `call` in the next worker. The file starts with six units of ones.
async fn repeat_call(
    delivered_count: usize,
    call: impl AsyncFn(&File) -> Result<()>,
    other_calls: impl AsyncFnOnce(&Setup),
) -> Vec<(u8, u64)> {
    let setup = Setup::start(6).await;
    let worker = Worker::start(&setup.cluster).await;
    worker.inject_faults((0..delivered_count).map(|_| Fault::DelayReply(INFINITE_DELAY)));
    worker.kill_during(&call).await;
    other_calls(&setup).await;
    worker.replace(&setup.cluster).repeat_call(&call).await.unwrap();
    read_runs(&setup.file).await
}

#[tokio::test(start_paused = true)]
async fn a_repeated_punch_erases_only_the_units_that_the_first_did_not() {
    for is_restriped in [false, true] {
        for delivered_count in 0..=3 {
            let mut expected = Vec::new();
            let runs = repeat_call(
                delivered_count,
                async |file| file.punch_hole(0..6 * UNIT).await,
                async |setup| {
                    if is_restriped {
                        setup.finish_restripe().await;
                    }
                    let content = setup.file.read_at(0, usize::MAX).await.unwrap();
                    expected = content.iter().map(|byte| if *byte == 0 { 3 } else { 0 }).collect();
                    setup.file.write_at(0, create_data(3, 6 * UNIT)).await.unwrap();
                },
            );
            assert_eq!(runs.await, list_runs(&expected));
            let kept_length = expected.iter().filter(|byte| **byte == 3).count();
            assert_eq!(kept_length, 2 * delivered_count * UNIT as usize);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_allocation_does_not_undo_a_later_truncate() {
    let runs = repeat_call(
        1,
        async |file| file.allocate_range(0..8 * UNIT, true).await,
        async |setup| {
            setup.finish_restripe().await;
            assert_eq!(setup.file.get_size().await, Ok(8 * UNIT));
            setup.file.set_size(10).await.unwrap();
        },
    );
    assert_eq!(runs.await, [(1, 10)]);
}

/// A `copy_file_range` whose source has shrunk behaves like this.
#[tokio::test(start_paused = true)]
async fn a_mutation_that_the_repeated_call_does_not_send_is_cancelled() {
    let setup = Setup::start(1).await;
    let worker = Worker::start(&setup.cluster).await;
    worker.inject_faults([Fault::Delay(Duration::from_secs(3))].into_iter());
    worker.kill_during(async |file| file.write_at(0, create_data(2, 20)).await).await;
    let worker = worker.replace(&setup.cluster);
    worker.repeat_call(async |file| file.write_at(0, create_data(3, 10)).await).await.unwrap();
    sleep_seconds(3).await;
    assert_eq!(read_runs(&setup.file).await, [(3, 10), (1, UNIT - 10)]);
}
