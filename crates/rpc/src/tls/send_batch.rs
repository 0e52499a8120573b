//! Lets a thread queue packets under its locks, and write them itself once it has released those.

use std::cell::RefCell;
use std::sync::Arc;

use super::outbox::Outbox;

#[derive(Default)]
struct SendBatch {
    is_open: bool,
    outboxes: Vec<Arc<Outbox>>,
}

thread_local! {
    static BATCH: RefCell<SendBatch> = RefCell::default();
}

/// Runs `work`, and then starts to write the frames that it has sent, with one system call per connection
/// if they are small. The caller must hold no lock that other senders need.
pub fn batch_sends<T>(work: impl FnOnce() -> T) -> T {
    let _guard = BatchGuard { was_open: BATCH.with_borrow_mut(|batch| std::mem::replace(&mut batch.is_open, true)) };
    work()
}

struct BatchGuard {
    was_open: bool,
}

impl Drop for BatchGuard {
    fn drop(&mut self) {
        if !self.was_open {
            BATCH.with_borrow_mut(|batch| batch.is_open = false);
            write_batch(crate::knob!("K_BATCH", 128 << 10));
        }
    }
}

/// Starts to write what this thread has queued so far, oldest first.
pub(super) fn write_batch(max_size: usize) {
    while let Some(outbox) = BATCH.with_borrow_mut(|batch| (!batch.outboxes.is_empty()).then(|| batch.outboxes.remove(0))) {
        outbox.write_directly(max_size);
    }
}

/// Returns `false` unless this thread is within [`batch_sends`].
pub(super) fn add_to_batch(outbox: &Arc<Outbox>) -> bool {
    BATCH.with_borrow_mut(|batch| {
        let is_open = batch.is_open && crate::knob!("K_BATCH", 1) > 0;
        if is_open && !batch.outboxes.iter().any(|other| Arc::ptr_eq(other, outbox)) {
            batch.outboxes.push(outbox.clone());
        }
        is_open
    })
}
