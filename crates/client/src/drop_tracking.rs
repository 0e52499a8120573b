//! Attributes dropped changes to the calls that have dropped them.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;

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

struct TrackedCall<'a, F, H: FnOnce(ChangeEnds)> {
    call: Pin<&'a mut Option<F>>,
    ends: ChangeEnds,
    handle_drop: Option<H>,
}

impl<F, H: FnOnce(ChangeEnds)> Drop for TrackedCall<'_, F, H> {
    fn drop(&mut self) {
        if let Some(handle_drop) = self.handle_drop.take().filter(|_| !std::thread::panicking()) {
            self.ends.track_drops(|| self.call.set(None));
            handle_drop(std::mem::take(&mut self.ends));
        }
    }
}

/// Returns the output of `call` and the changes that it has dropped. If the result is dropped after its first poll,
/// `handle_drop` gets those changes, including the ones that were running.
pub(crate) async fn track_call<F: Future>(
    call: F,
    handle_drop: impl FnOnce(ChangeEnds),
) -> (F::Output, ChangeEnds) {
    let call = pin!(Some(call));
    let mut tracked = TrackedCall { call, ends: ChangeEnds::default(), handle_drop: Some(handle_drop) };
    let TrackedCall { call, ends, .. } = &mut tracked;
    let output = poll_fn(|context| {
        ends.track_drops(|| call.as_mut().as_pin_mut().expect("call is set until the drop").poll(context))
    })
    .await;
    // A combinator may keep its unfinished futures until it is dropped.
    ends.track_drops(|| call.set(None));
    tracked.handle_drop = None;
    (output, std::mem::take(&mut tracked.ends))
}
