//! Tracks the changes that can still take effect after their call was dropped, so that whatever releases the
//! caller or its locks can wait for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared, join_all};
use parking_lot::Mutex;
use stripefs_layout::{BootTime, FileId};
use tokio::sync::{SetOnce, oneshot};

use crate::context::Context;
use crate::drop_tracking::{ChangeEnds, track_call};
use crate::{Error, Result};

const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct PendingChanges {
    dropped: Mutex<Vec<(ChangeScope, ChangeEnds)>>,
    irrevocable: Mutex<IrrevocableChanges>,
    /// The number of [`Attempts`] values.
    running_count: AtomicUsize,
    /// The latest expiry of any attempt, as a [`BootTime`].
    latest_expiry: AtomicU64,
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
            let ends = ChangeEnds { expiry: self.ambiguous_until, completions: Vec::new() };
            self.context.record_dropped_change(self.scope, ends);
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
        self.context.delay_unlocks(self.file, change.map(drop));
    }
}

impl Context {
    /// Runs `change` in a task as a dropped change, for which the requests that can release a lock on `file` wait.
    pub(crate) fn delay_unlocks(&self, file: FileId, change: impl Future<Output = ()> + Send + 'static) {
        let completion = Arc::new(SetOnce::new());
        let ends = ChangeEnds { expiry: BootTime::default(), completions: vec![completion.clone()] };
        self.record_dropped_change(ChangeScope::Content(file), ends);
        self.runtime.spawn(async move {
            change.await;
            _ = completion.set(());
        });
    }

    /// See [`Client::run_with_cleanup`].
    pub(crate) fn run_with_cleanup<T>(
        self: &Arc<Self>,
        file: FileId,
        change: impl Future<Output = T>,
        create_cleanup: impl FnOnce() -> BoxFuture<'static, ()>,
    ) -> impl Future<Output = T> {
        let start_cleanup = move |ends| {
            let (context, cleanup) = (self.clone(), create_cleanup());
            self.delay_unlocks(file, async move {
                context.wait_for_ends(ends).await;
                cleanup.await;
            });
        };
        track_call(change, start_cleanup).map(|(output, _)| output)
    }

    pub(crate) async fn wait_for_ends(&self, ends: ChangeEnds) {
        self.sleep_past(ends.expiry).await;
        for completion in ends.completions {
            completion.wait().await;
        }
    }

    async fn sleep_past(&self, time: BootTime) {
        while time != BootTime::default() && self.runtime.get_boot_time() <= time {
            self.runtime.sleep(time - self.runtime.get_boot_time() + Duration::from_millis(1)).await;
        }
    }

    fn record_dropped_change(&self, scope: ChangeScope, ends: ChangeEnds) {
        ends.notify_tracked_calls();
        let mut dropped = self.pending_changes.dropped.lock();
        let now = self.runtime.get_boot_time();
        dropped.retain(|(_, ends)| !ends.has_ended(now));
        dropped.push((scope, ends));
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
        self.wait_for_dropped_changes(None).await;
    }

    /// Waits for the dropped changes of `file`, or with `None` for all of them.
    pub(crate) async fn wait_for_dropped_changes(&self, file: Option<FileId>) {
        let all_ends: Vec<_> = (self.pending_changes.dropped.lock().iter())
            .filter(|(scope, _)| {
                file.is_none_or(|file| [ChangeScope::Content(file), ChangeScope::Namespace].contains(scope))
            })
            .map(|(_, ends)| ends.clone())
            .collect();
        for ends in all_ends {
            self.wait_for_ends(ends).await;
        }
    }

    /// See [`crate::Client::run_until_cancelled`].
    pub(crate) async fn run_until_cancelled<T>(
        &self,
        call: impl Future<Output = T>,
        cancellation: impl Future<Output = ()>,
    ) -> Option<T> {
        let mut cancelled_ends = ChangeEnds::default();
        let result = tokio::select! {
            biased;
            result = track_call(call, |ends| cancelled_ends = ends) => Some(result),
            () = cancellation => None,
        };
        let (output, ends) = result.unzip();
        // A mount's completed call has dropped only changes that may follow its reply.
        if output.is_none() || !self.is_mount() {
            self.wait_for_ends(ends.unwrap_or(cancelled_ends)).await;
        }
        output
    }
}
