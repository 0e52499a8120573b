//! Keeps a call running while its caller does not poll it. See `journal/unpolled-calls.md`.
//!
//! A call holds state that others wait for, such as send credit or its turn in a shared query. A caller may stop
//! polling it and await another call, as the body of a loop over `StreamExt::buffered` does.

use std::cell::Cell;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{self, Poll, Waker, ready};

use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use parking_lot::Mutex;
use stripefs_runtime::Runtime;
use tokio::sync::oneshot;

use crate::drop_tracking::ChangeEnds;

thread_local! {
    /// This thread is polling a background call, whose inner calls need no task of their own.
    static IS_IN_BACKGROUND_CALL: Cell<bool> = const { Cell::new(false) };
}

/// Restores the previous value of [`IS_IN_BACKGROUND_CALL`], also after a panic.
struct BackgroundScope(bool);

impl Drop for BackgroundScope {
    fn drop(&mut self) {
        IS_IN_BACKGROUND_CALL.set(self.0);
    }
}

struct CallState<T> {
    /// `None` once the caller has dropped it.
    call: Option<BoxFuture<'static, T>>,
    dropped_changes: ChangeEnds,
}

impl<T> CallState<T> {
    fn poll_call(&mut self, context: &mut task::Context<'_>) -> Poll<T> {
        let Some(call) = &mut self.call else { return Poll::Pending };
        let _scope = BackgroundScope(IS_IN_BACKGROUND_CALL.replace(true));
        self.dropped_changes.track_drops(|| call.poll_unpin(context))
    }
}

/// Drops the call on its caller's thread, so that its changes count as dropped when that drop returns.
struct CallOwner<T>(Arc<Mutex<CallState<T>>>);

impl<T> Drop for CallOwner<T> {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.call = None;
        state.dropped_changes.notify_tracked_calls();
    }
}

async fn run_in_task<T: Send + 'static>(runtime: &Runtime, call: BoxFuture<'static, T>) -> T {
    let mut state = CallState { call: Some(call), dropped_changes: ChangeEnds::default() };
    // Calls start in the order of their first polls, and one that the cache answers needs no task.
    if let Poll::Ready(output) = state.poll_call(&mut task::Context::from_waker(Waker::noop())) {
        return output;
    }
    let owner = CallOwner(Arc::new(Mutex::new(state)));
    let (state, (mut sender, receiver)) = (owner.0.clone(), oneshot::channel());
    runtime.spawn(async move {
        let output = poll_fn(|context| match sender.poll_closed(context) {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => Poll::Ready(Some(ready!(state.lock().poll_call(context)))),
        });
        if let Some(output) = output.await {
            _ = sender.send(output);
        }
    });
    match receiver.await {
        Ok(output) => output,
        // The runtime has shut down, or the call has panicked and now panics in its caller too.
        Err(_) => poll_fn(|context| owner.0.lock().poll_call(context)).await,
    }
}

/// Runs `call` from the first poll of the result until its drop. A mount polls all its calls, so it needs no task.
pub(crate) fn run_in_background<F>(
    runtime: &Runtime,
    is_mount: bool,
    call: F,
) -> impl Future<Output = F::Output>
where
    F: Future<Output: Send + 'static> + Send + 'static,
{
    // Without the box, the nesting of a caller's future can exceed the compiler's recursion limit.
    let call = call.boxed();
    if is_mount || IS_IN_BACKGROUND_CALL.get() {
        Either::Left(call)
    } else {
        Either::Right(run_in_task(runtime, call))
    }
}
