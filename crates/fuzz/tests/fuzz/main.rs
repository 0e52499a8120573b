//! No mutant of a message or a file may cause a panic or a huge allocation.

#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../../system-tests/tests/system/fixture.rs"]
mod fixture;
#[allow(dead_code, reason = "the consensus tests use the rest")]
#[path = "../../../consensus/tests/raft/cluster.rs"]
mod raft_fixture;

mod files;
mod messages;

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Once};

use tokio::runtime::Builder;

#[global_allocator]
static ALLOCATOR: stripefs_fuzz::LimitedAllocator = stripefs_fuzz::LimitedAllocator;

thread_local! {
    /// A test's thread shares it with the threads of its runtime.
static PANIC_COUNT: RefCell<Arc<AtomicUsize>> = RefCell::default();
}

/// Returns the panics in this test since the last call, including those that tokio has caught.
fn take_panic_count() -> usize {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let report_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            PANIC_COUNT.with_borrow(|count| count.fetch_add(1, Ordering::Relaxed));
            report_panic(information);
        }));
    });
    PANIC_COUNT.with_borrow(|count| count.swap(0, Ordering::Relaxed))
}

/// Runs `run_seed` on a new runtime for each seed, and returns the seeds with a panic in any task.
fn list_failing_seeds(default_count: u64, has_virtual_time: bool, run_seed: impl AsyncFn(u64)) -> Vec<u64> {
    take_panic_count();
    let has_failed = |seed: &u64| {
        // Virtual time needs one thread, and the Raft store needs a runtime with worker threads.
        let mut builder =
            if has_virtual_time { Builder::new_current_thread() } else { Builder::new_multi_thread() };
        let panic_count = PANIC_COUNT.with_borrow(Arc::clone);
        builder.worker_threads(1).on_thread_start(move || PANIC_COUNT.set(panic_count.clone()));
        let runtime = builder.enable_all().start_paused(has_virtual_time).build();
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
    for has_virtual_time in [true, false] {
        let failing = list_failing_seeds(2, has_virtual_time, async |seed| {
            let is_first = seed == seeds.start;
            drop(tokio::spawn(async move { assert!(!is_first, "injected") }).await);
        });
        assert_eq!(failing, [seeds.start]);
    }
}
