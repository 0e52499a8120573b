//! Clocks, tasks and randomness behind one trait, so that a simulator can replace them.
//!
//! Code that runs in the simulator gets all of these from a [`Runtime`]. To stay deterministic it uses
//! `tokio::sync` types other than `watch`, `tokio::select!` only with `biased;`, and maps whose
//! iteration order is not random (`BTreeMap` or `FxHashMap`).

mod system;
#[cfg(any(test, feature = "testing"))]
mod virtual_time;

use std::future::Future;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use stripefs_layout::{BootTime, Timestamp};
#[cfg(any(test, feature = "testing"))]
pub use virtual_time::VirtualEnvironment;

/// What a node needs from the operating system, apart from its network and disks.
pub trait Environment: Send + Sync + 'static {
    fn get_boot_time(&self) -> BootTime;
    fn get_wall_time(&self) -> Timestamp;
    /// Returns the CPU time that this process has used. Tasks in virtual time use none.
    fn get_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    fn get_random(&self) -> u64;
    /// Like [`Self::get_random`], for the length of a delay.
    fn get_random_for_jitter(&self) -> u64 {
        self.get_random()
    }
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs `task` on a thread that may block on a disk.
    fn spawn_blocking(&self, task: Box<dyn FnOnce() + Send>);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out after {0:?}")]
pub struct TimeoutError(pub Duration);

/// A shared handle to one node's [`Environment`].
#[derive(Clone)]
pub struct Runtime(Arc<dyn Environment>);

impl Runtime {
    pub fn new(environment: Arc<dyn Environment>) -> Self {
        Self(environment)
    }

    /// Returns the real clocks, with tasks on the tokio runtime of `handle`.
    pub fn from_tokio(handle: tokio::runtime::Handle) -> Self {
        Self(Arc::new(system::SystemEnvironment(handle)))
    }

    pub fn get_boot_time(&self) -> BootTime {
        self.0.get_boot_time()
    }

    pub fn get_cpu_time(&self) -> Duration {
        self.0.get_cpu_time()
    }

    pub fn get_wall_time(&self) -> Timestamp {
        self.0.get_wall_time()
    }

    pub fn get_random(&self) -> u64 {
        self.0.get_random()
    }

    /// Returns between half of `delay` and one and a half times it, so that nodes that react to one event drift apart.
    pub fn add_jitter(&self, delay: Duration) -> Duration {
        delay.mul_f64(0.5 + self.0.get_random_for_jitter() as f64 / u64::MAX as f64)
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(Box::pin(task));
    }

    /// Starts `function`, which may block on a disk.
    pub fn spawn_blocking(&self, function: impl FnOnce() + Send + 'static) {
        self.0.spawn_blocking(Box::new(function));
    }

    /// Returns the result of `function`, which may block on a disk.
    pub async fn run_blocking<T: Send + 'static>(&self, function: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.spawn_blocking(move || drop(sender.send(function())));
        match receiver.await {
            Ok(result) => result,
            // The runtime is shutting down and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    pub async fn run_with_timeout<F: Future>(
        &self,
        timeout: Duration,
        future: F,
    ) -> Result<F::Output, TimeoutError> {
        match select(pin!(future), self.sleep(timeout)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(TimeoutError(timeout)),
        }
    }
}
