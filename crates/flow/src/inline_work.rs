//! Lets a connection's thread run the work that its packet has caused, instead of waking another thread.

use std::cell::RefCell;
use std::sync::LazyLock;

type Work = Box<dyn FnOnce()>;

static IS_ENABLED: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("STRIPEFS_RUN_TO_COMPLETION").is_some());

thread_local! {
    static WORK: RefCell<Option<Vec<Work>>> = const { RefCell::new(None) };
}

pub fn begin_inline_work() {
    WORK.set(IS_ENABLED.then(Vec::new));
}

/// Returns whether this thread will run `work`.
pub fn add_inline_work(work: impl FnOnce() + 'static) -> bool {
    WORK.with_borrow_mut(|list| list.as_mut().map(|list| list.push(Box::new(work))).is_some())
}

pub fn run_inline_work() {
    WORK.take().into_iter().flatten().for_each(|work| work());
}
