//! Byte credits for one resource. Requests beyond its window wait in a fair queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use stripefs_layout::BootTime;
use stripefs_runtime::Runtime;
use tokio::sync::oneshot;

use crate::{Class, FairQueue, Flow, MAX_SMALL_BYTES, Window};

/// For this long after an application's request, a background class gets only its weight's share of the window. A program
/// that waits for each reply never has a backlog, so the queue alone would put a full window before each of its calls.
const APPLICATION_ACTIVITY_DURATION: Duration = Duration::from_millis(500);

/// Small requests pass the queue until they hold the largest window divided by this.
const SMALL_SHARE_DIVISOR: u64 = 4;

struct Waiter {
    class: Class,
    size: u64,
    queue_time: BootTime,
    sender: oneshot::Sender<Credit>,
}

struct Account {
    window: Window,
    used_bytes: u64,
    class_bytes: [u64; Class::COUNT],
    /// The part of `used_bytes` that belongs to the small requests of applications.
    small_bytes: u64,
}

fn is_small(class: Class, size: u64) -> bool {
    class == Class::Application && size <= MAX_SMALL_BYTES
}

fn compute_share(size: u64, class: Class, has_applications: bool) -> u64 {
    if has_applications && class.is_background() {
        size * class.get_weight() / (class.get_weight() + Class::Application.get_weight())
    } else {
        size
    }
}

impl Account {
    /// The last request may exceed the window, so none is too large for it.
    fn can_admit(&self, class: Class, has_applications: bool) -> bool {
        self.used_bytes < self.window.size
            && self.class_bytes[class as usize] < compute_share(self.window.size, class, has_applications)
    }
}

struct State {
    account: Account,
    waiters: FairQueue<Waiter>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PoolUsage {
    pub queued_bytes: u64,
    /// How long the oldest request has waited for credit.
    pub queue_age: Duration,
}

pub struct CreditPool {
    runtime: Runtime,
    state: Mutex<State>,
    /// A [`BootTime`].
    application_activity_end: AtomicU64,
}

impl CreditPool {
    pub fn new(runtime: Runtime, window: Window) -> Arc<Self> {
        let account = Account { window, used_bytes: 0, class_bytes: [0; Class::COUNT], small_bytes: 0 };
        let state = Mutex::new(State { account, waiters: FairQueue::default() });
        Arc::new(Self { runtime, state, application_activity_end: AtomicU64::new(0) })
    }

    /// Limits the background classes for a while, because an application has used the resource at `now`.
    pub fn record_application_use(&self, now: BootTime) {
        self.application_activity_end.store((now + APPLICATION_ACTIVITY_DURATION).0, Ordering::Relaxed);
    }

    fn has_applications(&self, now: BootTime) -> bool {
        now.0 < self.application_activity_end.load(Ordering::Relaxed)
    }

    /// The window adapts to the new values with the next completions.
    pub fn set_window_limits(&self, max_size: u64, target_latency: Duration) {
        let window = &mut self.state.lock().account.window;
        (window.max_size, window.target_latency) = (max_size.max(window.min_size), target_latency);
    }

    /// Returns how many bytes `class` may have in flight, if the window is at most `max_bytes`.
    pub fn get_share(&self, class: Class, max_bytes: u64) -> u64 {
        let size = self.state.lock().account.window.size.min(max_bytes);
        compute_share(size, class, self.has_applications(self.runtime.get_boot_time()))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().account.used_bytes
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiters.is_empty()
    }

    pub fn get_usage(&self) -> PoolUsage {
        let (state, now) = (self.state.lock(), self.runtime.get_boot_time());
        let ages = state.waiters.list_items().map(|waiter| now - waiter.queue_time);
        PoolUsage { queued_bytes: state.waiters.get_size(), queue_age: ages.max().unwrap_or_default() }
    }

    pub(crate) fn record_sample(self: &Arc<Self>, sample: Sample, latency: Duration) {
        let (now, mut state) = (self.runtime.get_boot_time(), self.state.lock());
        state.account.window.record_completion(sample.size, sample.in_flight_bytes, latency);
        self.admit_waiters(state, now);
    }

    /// Takes credit even beyond the window, for a request that must not wait.
    pub fn force_credit(self: &Arc<Self>, class: Class, size: u64) -> Credit {
        let now = self.runtime.get_boot_time();
        self.create_credit(&mut self.state.lock().account, class, size, now)
    }

    /// Takes credit from a second window, which the waiting requests cannot use.
    pub(crate) fn try_acquire_reserve(self: &Arc<Self>, class: Class, size: u64) -> Option<Credit> {
        let (now, account) = (self.runtime.get_boot_time(), &mut self.state.lock().account);
        (account.used_bytes < 2 * account.window.size).then(|| self.create_credit(account, class, size, now))
    }

    /// Returns `None` if the request would have to wait.
    pub fn try_acquire_credit(self: &Arc<Self>, class: Class, size: u64) -> Option<Credit> {
        let (now, account) = (self.runtime.get_boot_time(), &mut self.state.lock().account);
        let is_exempt =
            is_small(class, size) && account.small_bytes < account.window.max_size / SMALL_SHARE_DIVISOR;
        // Each release admits all waiters that it can, so this request passes none of its class.
        (is_exempt || account.can_admit(class, self.has_applications(now)))
            .then(|| self.create_credit(account, class, size, now))
    }

    pub async fn acquire_credit(self: &Arc<Self>, flow: Flow, size: u64) -> Credit {
        if let Some(credit) = self.try_acquire_credit(flow.class, size) {
            return credit;
        }
        let (sender, receiver) = oneshot::channel();
        {
            let (now, mut state) = (self.runtime.get_boot_time(), self.state.lock());
            state.waiters.push_item(flow, size, Waiter { class: flow.class, size, queue_time: now, sender });
            self.admit_waiters(state, now);
        }
        receiver.await.expect("the pool drops only the senders of dropped receivers")
    }

    /// Runs `start` on this thread if there is credit now, and otherwise on a task.
    pub fn run_with_credit(
        self: &Arc<Self>,
        flow: Flow,
        size: u64,
        start: impl FnOnce(Credit) + Send + 'static,
    ) {
        if let Some(credit) = self.try_acquire_credit(flow.class, size) {
            return start(credit);
        }
        let pool = self.clone();
        self.runtime.spawn(async move { start(pool.acquire_credit(flow, size).await) });
    }

    fn create_credit(
        self: &Arc<Self>,
        account: &mut Account,
        class: Class,
        size: u64,
        now: BootTime,
    ) -> Credit {
        account.used_bytes += size;
        account.class_bytes[class as usize] += size;
        account.small_bytes += if is_small(class, size) { size } else { 0 };
        let in_flight_bytes = account.used_bytes;
        Credit { pool: self.clone(), class, size, in_flight_bytes, start_time: Some(now), is_complete: false }
    }

    fn admit_waiters(self: &Arc<Self>, mut state: MutexGuard<State>, now: BootTime) {
        let (State { account, waiters }, has_applications) = (&mut *state, self.has_applications(now));
        let mut admitted = Vec::new();
        while let Some(waiter) = waiters.pop_eligible(|class| account.can_admit(class, has_applications)) {
            if !waiter.sender.is_closed() {
                admitted.push((waiter.sender, self.create_credit(account, waiter.class, waiter.size, now)));
            }
        }
        // A failed send drops its credit, which takes the lock.
        drop(state);
        admitted.into_iter().for_each(|(sender, credit)| drop(sender.send(credit)));
    }
}

/// Bytes in flight. Dropping it returns them to the pool.
pub struct Credit {
    pool: Arc<CreditPool>,
    class: Class,
    size: u64,
    in_flight_bytes: u64,
    /// `None` if the holder measures the latency.
    start_time: Option<BootTime>,
    is_complete: bool,
}

/// The load at the start of a request whose latency is not the lifetime of its credit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub size: u64,
    /// Includes `size`.
    pub in_flight_bytes: u64,
}

impl Credit {
    /// Leaves the window's adjustment to [`CreditPool::record_sample`].
    pub(crate) fn take_sample(&mut self) -> Sample {
        self.start_time = None;
        Sample { size: self.size, in_flight_bytes: self.in_flight_bytes }
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Makes this at least `size` bytes, even beyond the window.
    pub fn raise_size(&mut self, size: u64) {
        if size > self.size {
            *self = self.pool.force_credit(self.class, size);
        }
    }

    /// Excludes the time so far from the request's latency, because it has not used the resource yet.
    pub fn restart_timer(&mut self) {
        self.start_time = Some(self.pool.runtime.get_boot_time());
    }

    /// Like [`Self::complete_request`], but the request counts as having taken at least `min_latency`.
    pub(crate) fn complete_with_latency(mut self, min_latency: Duration) {
        let Some(start_time) = self.start_time else { return };
        let (latency, sample) = (self.pool.runtime.get_boot_time() - start_time, self.take_sample());
        let mut state = self.pool.state.lock();
        let Account { window, used_bytes, .. } = &mut state.account;
        // The bytes in flight are too many, so the unused part of the window need not shrink step by step.
        if min_latency > window.target_latency {
            window.size = window.size.min(sample.in_flight_bytes.max(*used_bytes)).max(window.min_size);
        }
        window.record_completion(sample.size, sample.in_flight_bytes, latency.max(min_latency));
    }

    /// Returns the credit of a request that the resource has served. Any other request can only shrink the window.
    pub fn complete_request(mut self) {
        self.is_complete = true;
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        let (now, mut state) = (self.pool.runtime.get_boot_time(), self.pool.state.lock());
        let account = &mut state.account;
        account.used_bytes -= self.size;
        account.class_bytes[self.class as usize] -= self.size;
        account.small_bytes -= if is_small(self.class, self.size) { self.size } else { 0 };
        if let Some(latency) = self.start_time.map(|time| now - time)
            && (self.is_complete || latency > account.window.target_latency)
        {
            account.window.record_completion(self.size, self.in_flight_bytes, latency);
        }
        self.pool.admit_waiters(state, now);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use stripefs_layout::{KIB, MIB};
    use stripefs_runtime::VirtualEnvironment;
    use tokio::time::{Instant, sleep};

    use super::*;

    const TARGET_LATENCY: Duration = Duration::from_millis(100);
    const REQUEST_BYTES: u64 = 256 * KIB;
    const SERVICE_TIME: Duration = Duration::from_millis(2);

    /// Serves one request at a time, in order of arrival.
    struct Device {
        pool: Arc<CreditPool>,
        served_counts: tokio::sync::Mutex<[u64; Class::COUNT]>,
    }

    impl Device {
        fn new(size: u64) -> Arc<Self> {
            let window = Window { size, min_size: MIB, max_size: 256 * MIB, target_latency: TARGET_LATENCY };
            let pool = CreditPool::new(Runtime::new(VirtualEnvironment::new()), window);
            Arc::new(Self { pool, served_counts: Default::default() })
        }

        /// Returns the request's latency.
        async fn run_request(&self, class: Class, size: u64) -> Duration {
            let start_time = Instant::now();
            if class == Class::Application {
                self.pool.record_application_use(self.pool.runtime.get_boot_time());
            }
            let credit = self.pool.acquire_credit(Flow::new(class, 0), size).await;
            let mut served_counts = self.served_counts.lock().await;
            sleep(SERVICE_TIME).await;
            served_counts[class as usize] += 1;
            credit.complete_request();
            start_time.elapsed()
        }

        fn start_load(self: &Arc<Self>, class: Class, task_count: usize) {
            for device in std::iter::repeat_n(self.clone(), task_count) {
                tokio::spawn(async move {
                    loop {
                        device.run_request(class, REQUEST_BYTES).await;
                    }
                });
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_saturated_device_stays_busy_with_a_short_queue_and_is_shared_by_weight() {
        for initial_size in [MIB, 256 * MIB] {
            let device = Device::new(initial_size);
            device.start_load(Class::Application, 1000);
            device.start_load(Class::Drain, 50);
            sleep(Duration::from_secs(10)).await;
            *device.served_counts.lock().await = Default::default();
            let latency = device.run_request(Class::Application, 4 * KIB).await;
            assert!((TARGET_LATENCY / 2..TARGET_LATENCY * 5 / 4).contains(&latency), "{latency:?}");
            sleep(3000 * SERVICE_TIME).await;
            let counts = *device.served_counts.lock().await;
            assert!(
                counts[Class::Application as usize] > 1900 && counts[Class::Drain as usize] > 900,
                "{counts:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn background_work_keeps_only_its_share_in_flight_beside_a_sequential_program() {
        let device = Device::new(MIB);
        device.start_load(Class::Rebalance, 100);
        device.start_load(Class::Application, 1);
        sleep(Duration::from_secs(10)).await;
        assert!(device.run_request(Class::Application, 4 * KIB).await < TARGET_LATENCY / 4);
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_follows_new_limits() {
        let device = Device::new(MIB);
        device.start_load(Class::Application, 1000);
        // The device serves 12.5 MiB in `TARGET_LATENCY`.
        for (max_size, expected_mib) in [(256 * MIB, 45..55), (20 * MIB, 20..21)] {
            device.pool.set_window_limits(max_size, 4 * TARGET_LATENCY);
            sleep(Duration::from_secs(10)).await;
            assert!(expected_mib.contains(&(device.pool.get_used_bytes() / MIB)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_cancelled_request_keeps_no_credit() {
        let (pool, flow) = (Device::new(MIB).pool.clone(), Flow::new(Class::Drain, 0));
        let credit = pool.acquire_credit(flow, 8 * MIB).await;
        assert!(pool.acquire_credit(flow, MIB).now_or_never().is_none());
        let mut admitted = Box::pin(pool.acquire_credit(flow, MIB));
        assert!((&mut admitted).now_or_never().is_none());
        sleep(SERVICE_TIME).await;
        assert_eq!(pool.get_usage().queue_age, SERVICE_TIME);
        drop((credit, admitted));
        assert!(pool.try_acquire_credit(flow.class, MIB).is_some());
    }
}
