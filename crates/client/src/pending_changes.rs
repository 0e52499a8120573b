//! Tracks the changes that can still take effect after their call was dropped, so that whatever releases the
//! caller or its locks can wait for them.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared, join_all};
use parking_lot::Mutex;
use stripefs_layout::{BootTime, FileId};
use tokio::sync::{SetOnce, oneshot};

use crate::context::Context;
use crate::{Error, Result};

const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// When a dropped change can no longer take effect.
#[derive(Clone)]
enum End {
    /// All of its attempts have expired at this local time.
    Expiry(BootTime),
    /// It cannot be withdrawn, so a task finishes it and then sets this.
    Completion(Arc<SetOnce<()>>),
}

#[derive(Default)]
pub(crate) struct PendingChanges {
    dropped: Mutex<DroppedChanges>,
    irrevocable: Mutex<IrrevocableChanges>,
    /// The number of [`Attempts`] values.
    running_count: AtomicUsize,
    /// The latest expiry of any attempt, as a [`BootTime`].
    latest_expiry: AtomicU64,
}

#[derive(Default)]
struct DroppedChanges {
    next_number: u64,
    /// In the order of the drops.
    changes: BTreeMap<u64, (ChangeScope, End)>,
}

/// The changes that a close must complete, whether or not they are dropped.
#[derive(Default)]
struct IrrevocableChanges {
    is_closing: bool,
    changes: Vec<WeakShared<BoxFuture<'static, ()>>>,
}

/// What a change can affect, and so which unlocks wait for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChangeScope {
    Content(FileId),
    /// Any file, because only the leader knows which one has a name.
    Namespace,
    /// Nothing that a file lock protects.
    Other,
}

/// The attempts of one change. Each carries a deadline, after which its server refuses it.
pub(crate) struct Attempts<'a> {
    context: &'a Context,
    scope: ChangeScope,
    /// The latest expiry of the attempts that ended without a definite answer.
    ambiguous_until: BootTime,
    /// The expiry of the attempt in flight.
    current_expiry: BootTime,
}

impl<'a> Attempts<'a> {
    pub(crate) fn new(context: &'a Context, scope: ChangeScope) -> Self {
        context.pending_changes.running_count.fetch_add(1, Ordering::SeqCst);
        if let ChangeScope::Content(file) = scope {
            context.cache.begin_mutation(file);
        }
        let (ambiguous_until, current_expiry) = Default::default();
        Self { context, scope, ambiguous_until, current_expiry }
    }

    /// Must precede the sending of an attempt, or of its extension, that is refused after the local time `expiry`.
    pub(crate) fn begin_attempt(&mut self, expiry: BootTime) -> Result<()> {
        // In this order, a concurrent close either refuses the attempt or waits for it.
        self.context.pending_changes.latest_expiry.fetch_max(expiry.0, Ordering::SeqCst);
        self.context.check_open()?;
        self.current_expiry = expiry;
        Ok(())
    }

    /// `is_ambiguous` means that the attempt may have taken effect, or still may until its expiry.
    pub(crate) fn end_attempt(&mut self, is_ambiguous: bool) {
        let expiry = std::mem::take(&mut self.current_expiry);
        if is_ambiguous {
            self.ambiguous_until = self.ambiguous_until.max(expiry);
        }
    }

    /// Returns once no attempt can take effect. With `is_decided`, the server has given its final answer.
    pub(crate) async fn finish(mut self, is_decided: bool) {
        self.end_attempt(true);
        if !is_decided {
            self.context.sleep_past(self.ambiguous_until).await;
        }
        self.ambiguous_until = BootTime::default();
    }
}

impl Drop for Attempts<'_> {
    fn drop(&mut self) {
        self.end_attempt(true);
        if self.ambiguous_until != BootTime::default() {
            self.context.record_dropped_change(self.scope, End::Expiry(self.ambiguous_until));
        }
        if let ChangeScope::Content(file) = self.scope {
            self.context
                .cache
                .end_mutation(file, self.ambiguous_until.max(self.context.runtime.get_boot_time()));
        }
        self.context.pending_changes.running_count.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Moves `change` to a task if it is dropped before its end.
struct IrrevocableChange<'a, T: Send + 'static> {
    context: &'a Context,
    file: FileId,
    change: Option<BoxFuture<'static, T>>,
}

impl<T: Send + 'static> Drop for IrrevocableChange<'_, T> {
    fn drop(&mut self) {
        // A future that has panicked must not be polled again.
        let Some(change) = self.change.take().filter(|_| !std::thread::panicking()) else { return };
        let completion = Arc::new(SetOnce::new());
        self.context
            .record_dropped_change(ChangeScope::Content(self.file), End::Completion(completion.clone()));
        self.context.runtime.spawn(async move {
            change.await;
            _ = completion.set(());
        });
    }
}

/// Calls its function when it is dropped.
struct DropAction<F: FnOnce()>(Option<F>);

impl<F: FnOnce()> Drop for DropAction<F> {
    fn drop(&mut self) {
        if let Some(action) = self.0.take().filter(|_| !std::thread::panicking()) {
            action();
        }
    }
}

impl Context {
    /// See [`Client::run_with_cleanup`].
    pub(crate) async fn run_with_cleanup<T>(
        self: &Arc<Self>,
        file: FileId,
        change: impl Future<Output = T>,
        create_cleanup: impl FnOnce() -> BoxFuture<'static, ()>,
    ) -> T {
        let get_next_number = || self.pending_changes.dropped.lock().next_number;
        let first_number = AtomicU64::new(0);
        // The two actions enclose the drop of `change`, so its dropped changes have the numbers between them.
        let mut start_cleanup = DropAction(Some(|| {
            let numbers = first_number.load(Ordering::Relaxed)..get_next_number();
            let (context, cleanup) = (self.clone(), create_cleanup());
            let change = Box::pin(async move {
                context.wait_for_dropped_changes(numbers, Some(file)).await;
                cleanup.await;
            });
            drop(IrrevocableChange { context: self, file, change: Some(change) });
        }));
        let change = std::pin::pin!(change);
        let mut record_number = DropAction(Some(|| first_number.store(get_next_number(), Ordering::Relaxed)));
        let result = change.await;
        (start_cleanup.0, record_number.0) = (None, None);
        result
    }

    async fn sleep_past(&self, time: BootTime) {
        while time != BootTime::default() && self.runtime.get_boot_time() <= time {
            self.runtime.sleep(time - self.runtime.get_boot_time() + Duration::from_millis(1)).await;
        }
    }

    fn record_dropped_change(&self, scope: ChangeScope, end: End) {
        let mut dropped = self.pending_changes.dropped.lock();
        let now = self.runtime.get_boot_time();
        dropped.changes.retain(|_, (_, end)| match end {
            End::Expiry(expiry) => now <= *expiry,
            End::Completion(completion) => !completion.initialized(),
        });
        let number = dropped.next_number;
        dropped.next_number += 1;
        dropped.changes.insert(number, (scope, end));
    }

    /// Runs `change` of `file` to its end, even if the result is dropped.
    pub(crate) async fn run_to_completion<T: Send + 'static>(
        &self,
        file: FileId,
        change: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut guard = IrrevocableChange { context: self, file, change: None };
        let result = guard.change.insert(Box::pin(change)).await;
        guard.change = None;
        result
    }

    /// Like [`Self::run_to_completion`], and a close of the client does not end `change` either.
    pub(crate) async fn run_irrevocable_change<T: Send + 'static>(
        &self,
        file: FileId,
        change: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (sender, mut receiver) = oneshot::channel();
        let change = change.map(|result| drop(sender.send(result))).boxed().shared();
        {
            let IrrevocableChanges { is_closing, changes } = &mut *self.pending_changes.irrevocable.lock();
            if *is_closing {
                return Err(Error::Closed);
            }
            changes.retain(|change| change.upgrade().is_some());
            changes.extend(change.downgrade());
        }
        self.run_to_completion(file, change).await;
        receiver.try_recv().unwrap_or(Err(Error::Closed))
    }

    /// Refuses further irrevocable changes, and polls the others to their end, since their callers may not.
    pub(crate) async fn complete_irrevocable_changes(&self) {
        let changes: Vec<_> = {
            let mut irrevocable = self.pending_changes.irrevocable.lock();
            irrevocable.is_closing = true;
            irrevocable.changes.iter().filter_map(WeakShared::upgrade).collect()
        };
        join_all(changes).await;
    }

    /// Waits until no change of this closed client can take effect.
    pub(crate) async fn wait_for_all_changes(&self) {
        let PendingChanges { running_count, latest_expiry, .. } = &self.pending_changes;
        while running_count.load(Ordering::SeqCst) > 0
            && self.runtime.get_boot_time().0 <= latest_expiry.load(Ordering::SeqCst)
        {
            self.runtime.sleep(CLOSE_POLL_INTERVAL).await;
        }
        self.wait_for_dropped_changes(.., None).await;
    }

    /// Waits for the dropped changes with these `numbers`: those of `file`, or with `None` all of them.
    pub(crate) async fn wait_for_dropped_changes(
        &self,
        numbers: impl RangeBounds<u64>,
        file: Option<FileId>,
    ) {
        let ends: Vec<_> = (self.pending_changes.dropped.lock().changes.range(numbers))
            .filter(|(_, (scope, _))| {
                file.is_none_or(|file| [ChangeScope::Content(file), ChangeScope::Namespace].contains(scope))
            })
            .map(|(_, (_, end))| end.clone())
            .collect();
        for end in ends {
            match end {
                End::Expiry(expiry) => self.sleep_past(expiry).await,
                End::Completion(completion) => _ = completion.wait().await,
            }
        }
    }

    /// See [`crate::Client::run_until_cancelled`].
    pub(crate) async fn run_until_cancelled<T>(
        &self,
        call: impl Future<Output = T>,
        cancellation: impl Future<Output = ()>,
    ) -> Option<T> {
        let get_next_number = || self.pending_changes.dropped.lock().next_number;
        let first_number = tokio::select! {
            biased;
            result = call => return Some(result),
            number = async {
                cancellation.await;
                get_next_number()
            } => number,
        };
        self.wait_for_dropped_changes(first_number..get_next_number(), None).await;
        None
    }
}
