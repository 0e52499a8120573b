//! No mutant of a message or a file may cause a panic or a huge allocation.

#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../../client/tests/system/fixture.rs"]
mod fixture;
#[allow(dead_code, reason = "the consensus tests use the rest")]
#[path = "../../../consensus/tests/raft/cluster.rs"]
mod raft_fixture;

mod files;
mod messages;

use std::cell::Cell;
use std::sync::Once;

#[global_allocator]
static ALLOCATOR: stripefs_fuzz::LimitedAllocator = stripefs_fuzz::LimitedAllocator;

thread_local! {
    static PANIC_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Returns the panics on this thread since the last call, including those that tokio has caught.
fn take_panic_count() -> usize {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let report_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            PANIC_COUNT.set(PANIC_COUNT.get() + 1);
            report_panic(information);
        }));
    });
    PANIC_COUNT.take()
}

/// Runs `run_seed` on a new runtime for each seed, and returns the seeds with a panic in any task.
fn list_failing_seeds(default_count: u64, has_virtual_time: bool, run_seed: impl AsyncFn(u64)) -> Vec<u64> {
    take_panic_count();
    let has_failed = |seed: &u64| {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().start_paused(has_virtual_time).build();
        drop(std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            runtime.unwrap().block_on(run_seed(*seed))
        })));
        let has_failed = take_panic_count() > 0;
        if has_failed {
            eprintln!("seed {seed} has failed");
        }
        has_failed
    };
    stripefs_fuzz::get_seeds(default_count).filter(has_failed).collect()
}

#[test]
fn panic_in_a_detached_task_fails_its_seed() {
    let seeds = stripefs_fuzz::get_seeds(2);
    let failing = list_failing_seeds(2, true, async |seed| {
        let is_first = seed == seeds.start;
        drop(tokio::spawn(async move { assert!(!is_first, "injected") }).await);
    });
    assert_eq!(failing, [seeds.start]);
}
