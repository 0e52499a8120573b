//! Attributes dropped changes to the calls that have dropped them.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use stripefs_layout::BootTime;
use tokio::sync::SetOnce;

thread_local! {
    /// The changes that the innermost tracked call has dropped during its current poll or drop.
    static CURRENT_ENDS: RefCell<Option<ChangeEnds>> = const { RefCell::new(None) };
}

/// When a set of dropped changes can no longer take effect.
#[derive(Clone, Default)]
pub(crate) struct ChangeEnds {
    /// All of their attempts have expired at this local time.
    pub(crate) expiry: BootTime,
    /// A task finishes each change that cannot be withdrawn, and then sets its entry.
    pub(crate) completions: Vec<Arc<SetOnce<()>>>,
}

impl ChangeEnds {
    pub(crate) fn add_ends(&mut self, other: &Self) {
        self.expiry = self.expiry.max(other.expiry);
        if !other.completions.is_empty() {
            self.completions.retain(|completion| !completion.initialized());
            self.completions.extend_from_slice(&other.completions);
        }
    }

    pub(crate) fn has_ended(&self, now: BootTime) -> bool {
        self.expiry < now && self.completions.iter().all(|completion| completion.initialized())
    }

    /// Attributes these changes to the tracked calls that this thread is polling or dropping.
    pub(crate) fn notify_tracked_calls(&self) {
        // A change can be dropped by the destructor of another thread-local value.
        _ = CURRENT_ENDS.try_with(|ends| ends.borrow_mut().as_mut().map(|ends| ends.add_ends(self)));
    }

    /// Runs `function`, and adds the changes that it drops.
    pub(crate) fn track_drops<T>(&mut self, function: impl FnOnce() -> T) -> T {
        let outer_ends = replace_current_ends(Some(Self::default()));
        let _scope = TrackingScope { ends: self, outer_ends };
        function()
    }
}

fn replace_current_ends(ends: Option<ChangeEnds>) -> Option<ChangeEnds> {
    CURRENT_ENDS.try_with(|current| current.replace(ends)).ok().flatten()
}

/// Restores `outer_ends`, also after a panic.
struct TrackingScope<'a> {
    ends: &'a mut ChangeEnds,
    outer_ends: Option<ChangeEnds>,
}

impl Drop for TrackingScope<'_> {
    fn drop(&mut self) {
        let new_ends = replace_current_ends(self.outer_ends.take()).unwrap_or_default();
        new_ends.notify_tracked_calls();
        self.ends.add_ends(&new_ends);
    }
}

/// `pin_project!` cannot parse this bound.
trait DropHandler: FnOnce(ChangeEnds) {}

impl<H: FnOnce(ChangeEnds)> DropHandler for H {}

pin_project_lite::pin_project! {
    /// An `async fn` would store `call` twice.
    struct TrackedCall<F, H: DropHandler> {
        #[pin]
        call: Option<F>,
        ends: ChangeEnds,
        handle_drop: Option<H>,
    }

    impl<F, H: DropHandler> PinnedDrop for TrackedCall<F, H> {
        fn drop(this: Pin<&mut Self>) {
            let mut this = this.project();
            if let Some(handle_drop) = this.handle_drop.take().filter(|_| !std::thread::panicking()) {
                this.ends.track_drops(|| this.call.set(None));
                handle_drop(std::mem::take(this.ends));
            }
        }
    }
}

impl<F: Future, H: FnOnce(ChangeEnds)> Future for TrackedCall<F, H> {
    type Output = (F::Output, ChangeEnds);

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut this = self.project();
        let output = ready!(this.ends.track_drops(|| {
            let call = this.call.as_mut().as_pin_mut().expect("a completed call is not polled again");
            let output = ready!(call.poll(context));
            // A combinator may keep its unfinished futures until it is dropped.
            this.call.set(None);
            Poll::Ready(output)
        }));
        *this.handle_drop = None;
        Poll::Ready((output, std::mem::take(this.ends)))
    }
}

/// Returns the output of `call` and the changes that it has dropped. If the result is dropped earlier, `handle_drop`
/// gets those changes, including the ones that were running.
pub(crate) fn track_call<F: Future>(
    call: F,
    handle_drop: impl FnOnce(ChangeEnds),
) -> impl Future<Output = (F::Output, ChangeEnds)> {
    TrackedCall { call: Some(call), ends: ChangeEnds::default(), handle_drop: Some(handle_drop) }
}
