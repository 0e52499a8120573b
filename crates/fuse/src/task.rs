//! Starts a future on the calling thread, and moves it to the runtime only when it is woken.

use std::mem;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

enum State {
    FirstPoll,
    Waiting(BoxFuture<'static, ()>),
    Woken,
}

struct DeferredSpawn {
    runtime: Handle,
    state: Mutex<State>,
}

impl Wake for DeferredSpawn {
    fn wake(self: Arc<Self>) {
        let state = mem::replace(&mut *self.state.lock(), State::Woken);
        if let State::Waiting(task) = state {
            self.runtime.spawn(task);
        }
    }
}

/// Spawning `task` at once would wake a worker only to find that `task` still waits for its reply.
pub(crate) fn start_task(runtime: &Handle, mut task: BoxFuture<'static, ()>) {
    let _runtime_context = runtime.enter();
    let spawn = Arc::new(DeferredSpawn { runtime: runtime.clone(), state: Mutex::new(State::FirstPoll) });
    if task.as_mut().poll(&mut Context::from_waker(&Waker::from(spawn.clone()))).is_ready() {
        return;
    }
    let mut state = spawn.state.lock();
    if let State::FirstPoll = *state {
        *state = State::Waiting(task);
    } else {
        drop(state);
        runtime.spawn(task);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn task_finishes_whether_it_is_woken_during_or_after_its_first_poll() {
        for wakes_itself in [false, true] {
            let ((input, receiver), (sender, output)) = (oneshot::channel(), oneshot::channel());
            let mut is_wake_due = wakes_itself;
            let wake_once = std::future::poll_fn(move |context| {
                if !mem::take(&mut is_wake_due) {
                    return std::task::Poll::Ready(());
                }
                context.waker().wake_by_ref();
                std::task::Poll::Pending
            });
            let task = async move {
                wake_once.await;
                sender.send(receiver.await).unwrap();
            };
            start_task(&Handle::current(), Box::pin(task));
            input.send(7).unwrap();
            assert_eq!(output.await, Ok(Ok(7)));
        }
    }
}
