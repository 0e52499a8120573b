//! A single-threaded executor with virtual time. The seed decides the order of runnable tasks.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHasher;
use stripefs_layout::{BootTime, Timestamp};
use stripefs_protocol::Frame;
use stripefs_protocol::timing::{KEEPALIVE_INTERVAL, MAX_CLOCK_RATE_ERROR, SILENCE_TIMEOUT};
use stripefs_runtime::{Environment, Runtime};
use tokio::sync::mpsc;

use super::Random;
use super::cpu::{BLOCKING_TASK_COST, Cpu, POLL_COST, Usage};

/// The true time since the start of the run, which no node can read.
pub(crate) type Time = Duration;

/// More polls than this without an advance of time are a busy loop.
const MAX_POLLS_PER_INSTANT: u64 = 200_000;

pub(crate) struct Executor {
    pub random: Random,
    now_nanoseconds: AtomicU64,
    next_id: AtomicU64,
    runnable: Mutex<Vec<Arc<Task>>>,
    timers: Mutex<BTreeMap<(Time, u64), Waker>>,
    processes: Mutex<Vec<Arc<Process>>>,
    digest: Mutex<FxHasher>,
}

struct Task {
    id: u64,
    process: Weak<Process>,
    is_scheduled: AtomicBool,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if let Some(process) = self.process.upgrade()
            && !self.is_scheduled.swap(true, Relaxed)
        {
            process.executor.runnable.lock().push(self);
        }
    }
}

impl Executor {
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self {
            random: Random::new(seed),
            now_nanoseconds: AtomicU64::new(0),
            next_id: AtomicU64::new(0),
            runnable: Mutex::default(),
            timers: Mutex::default(),
            processes: Mutex::default(),
            digest: Mutex::default(),
        })
    }

    pub fn get_time(&self) -> Time {
        Duration::from_nanos(self.now_nanoseconds.load(Relaxed))
    }

    /// Returns a time that is later than every earlier reading, which orders events of one instant.
    pub fn get_unique_time(&self) -> Time {
        Duration::from_nanos(self.now_nanoseconds.fetch_add(1, Relaxed) + 1)
    }

    pub fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        let key = (self.get_time().saturating_add(duration), self.next_id.fetch_add(1, Relaxed));
        Sleep { executor: self.clone(), key, is_registered: false }
    }

    /// Adds `value` to the digest, which is equal for two runs only if they behaved identically.
    pub fn update_digest(&self, value: impl Hash) {
        value.hash(&mut *self.digest.lock());
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.lock().finish()
    }

    /// Starts a process whose clocks have a random offset, and a rate at or within the permitted limits.
    pub fn start_process(self: &Arc<Self>, name: &str) -> Arc<Process> {
        let limit = MAX_CLOCK_RATE_ERROR * 0.48;
        let rate_error = *self.random.choose_item(&[-limit, limit, self.random.draw_number(-limit..limit)]);
        let process = Arc::new_cyclic(|this| Process {
            this: this.clone(),
            executor: self.clone(),
            span: tracing::error_span!(parent: None, "node", "{name}"),
            clock_rate: 1.0 + rate_error,
            boot_offset: self.random.draw_duration(1.0..1e9),
            wall_offset: Mutex::new(Duration::from_secs(1_800_000_000) + self.random.draw_duration(1.0..1e5)),
            state: Mutex::default(),
            cpu: OnceLock::new(),
        });
        self.processes.lock().push(process.clone());
        process
    }

    /// Runs tasks until `is_finished` returns true. Fails if they spin or all wait forever.
    pub fn run_until(&self, max_poll_count: u64, is_finished: impl Fn() -> bool) -> Result<(), &'static str> {
        let (mut poll_count, mut total_poll_count) = (0, 0);
        while !is_finished() {
            if let Some(task) = self.take_runnable_task() {
                poll_count += 1;
                if poll_count > MAX_POLLS_PER_INSTANT {
                    return Err("tasks keep running while no time passes");
                }
                total_poll_count += 1;
                if total_poll_count > max_poll_count {
                    return Err("the run exceeds its limit of task polls");
                }
                self.poll_task(task);
            } else {
                let ((time, _), waker) = self.timers.lock().pop_first().ok_or("every task waits forever")?;
                self.now_nanoseconds.fetch_max(time.as_nanos() as u64, Relaxed);
                poll_count = 0;
                waker.wake();
            }
        }
        Ok(())
    }

    /// Drops every task, which breaks the reference cycles through the executor.
    pub fn shut_down(&self) {
        let processes = std::mem::take(&mut *self.processes.lock());
        processes.iter().for_each(|process| process.state.lock().has_crashed = true);
        processes.iter().for_each(|process| process.crash());
        drop(std::mem::take(&mut *self.timers.lock()));
        drop(std::mem::take(&mut *self.runnable.lock()));
    }

    fn take_runnable_task(&self) -> Option<Arc<Task>> {
        let mut runnable = self.runnable.lock();
        let index = match runnable.len() {
            0 => return None,
            1 => 0,
            count => self.random.draw_number(0..count),
        };
        Some(runnable.swap_remove(index))
    }

    fn poll_task(&self, task: Arc<Task>) {
        let Some(process) = task.process.upgrade() else { return };
        if let Some(suspended) = &mut process.state.lock().suspended_tasks {
            return suspended.push(task);
        }
        match process.cpu.get() {
            Some((_, run_queue)) => drop(run_queue.send((self.get_time(), task))),
            None => self.run_task(&process, task),
        }
    }

    fn run_task(&self, process: &Process, task: Arc<Task>) {
        let Some(mut future) = task.future.lock().take() else { return };
        self.update_digest((task.id, self.now_nanoseconds.load(Relaxed)));
        task.is_scheduled.store(false, Relaxed);
        let _span = process.span.enter();
        let is_pending = future.as_mut().poll(&mut Context::from_waker(&task.clone().into())).is_pending();
        if is_pending && !process.has_crashed() {
            *task.future.lock() = Some(future);
        } else {
            process.state.lock().tasks.remove(&task.id);
        }
    }
}

pub(crate) struct Sleep {
    executor: Arc<Executor>,
    key: (Time, u64),
    is_registered: bool,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.executor.get_time() >= self.key.0 {
            return Poll::Ready(());
        }
        self.is_registered = true;
        let _previous = self.executor.timers.lock().insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let _waker = self.is_registered.then(|| self.executor.timers.lock().remove(&self.key));
    }
}

/// One run of a node's program, from its start to its crash.
pub(crate) struct Process {
    this: Weak<Process>,
    pub executor: Arc<Executor>,
    span: tracing::Span,
    clock_rate: f64,
    boot_offset: Duration,
    wall_offset: Mutex<Duration>,
    state: Mutex<ProcessState>,
    /// Without it, tasks take no time.
    cpu: OnceLock<(Cpu, RunQueue)>,
}

/// The tasks that wait for a CPU, each with the time of its wake-up.
type RunQueue = mpsc::UnboundedSender<(Time, Arc<Task>)>;

#[derive(Default)]
struct ProcessState {
    tasks: BTreeMap<u64, Arc<Task>>,
    /// `Some` while the process is paused.
    suspended_tasks: Option<Vec<Arc<Task>>>,
    has_crashed: bool,
}

impl Process {
    pub fn get_runtime(self: &Arc<Self>) -> Runtime {
        Runtime::new(self.clone())
    }

    pub fn spawn_task(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn(Box::pin(future));
    }

    /// Makes the tasks of this process run one after another, each for the time that it is charged.
    pub fn limit_cpu(self: &Arc<Self>, cost_factor: u32) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.cpu.get_or_init(|| (Cpu { cost_factor, state: Mutex::default() }, sender));
        let process = self.clone();
        self.executor.start_process("scheduler").spawn_task(async move {
            let (executor, cpu) = (&process.executor, process.get_cpu().expect("the CPU was set above"));
            while let Some((wake_time, task)) = receiver.recv().await {
                cpu.state.lock().queue_delay = executor.get_time() - wake_time;
                cpu.charge_time(POLL_COST);
                executor.run_task(&process, task);
                let busy_time = std::mem::take(&mut cpu.state.lock().pending_time);
                executor.sleep(busy_time).await;
                cpu.state.lock().queue_delay = Duration::ZERO;
            }
        });
    }

    pub(super) fn get_cpu(&self) -> Option<&Cpu> {
        self.cpu.get().map(|(cpu, _)| cpu)
    }

    pub(super) fn charge_message(&self, frame: &Frame) {
        self.get_cpu().inspect(|cpu| cpu.charge_message(frame));
    }

    pub fn get_usage(&self) -> Usage {
        self.get_cpu().map(|cpu| cpu.state.lock().usage).unwrap_or_default()
    }

    /// Returns whether its keepalives, which wait for the CPU like any task, are in time.
    pub(super) fn sends_keepalives(&self) -> bool {
        let is_on_time = |cpu: &Cpu| KEEPALIVE_INTERVAL + cpu.state.lock().queue_delay < SILENCE_TIMEOUT;
        self.is_running() && self.get_cpu().is_none_or(is_on_time)
    }

    pub fn has_crashed(&self) -> bool {
        self.state.lock().has_crashed
    }

    pub fn is_running(&self) -> bool {
        let state = self.state.lock();
        !state.has_crashed && state.suspended_tasks.is_none()
    }

    pub fn step_wall_clock(&self, seconds: f64) {
        let mut offset = self.wall_offset.lock();
        *offset = Duration::from_secs_f64(offset.as_secs_f64() + seconds);
    }

    pub fn pause(&self) {
        self.state.lock().suspended_tasks.get_or_insert_default();
    }

    pub fn resume(&self) {
        let suspended = self.state.lock().suspended_tasks.take();
        self.executor.runnable.lock().extend(suspended.into_iter().flatten());
    }

    /// Drops every task. Their destructors can neither spawn nor send.
    pub fn crash(&self) {
        let crashed = ProcessState { has_crashed: true, ..ProcessState::default() };
        let state = std::mem::replace(&mut *self.state.lock(), crashed);
        for task in state.tasks.into_values() {
            let _future = task.future.lock().take();
        }
    }

    fn get_local_time(&self) -> Duration {
        self.executor.get_time().mul_f64(self.clock_rate)
    }
}

impl Environment for Process {
    fn get_boot_time(&self) -> BootTime {
        BootTime::default() + (self.boot_offset + self.get_local_time())
    }

    fn get_wall_time(&self) -> Timestamp {
        (SystemTime::UNIX_EPOCH + *self.wall_offset.lock() + self.get_local_time()).into()
    }

    fn get_cpu_time(&self) -> Duration {
        self.get_usage().cpu_time
    }

    fn get_random(&self) -> u64 {
        self.executor.random.draw_number(0..=u64::MAX)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        // The margin covers rounding, so the local clock has always advanced by `duration`.
        let seconds = duration.as_secs_f64() / self.clock_rate + 1e-6;
        Box::pin(self.executor.sleep(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)))
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        if self.has_crashed() {
            return;
        }
        let id = self.executor.next_id.fetch_add(1, Relaxed);
        let future = Mutex::new(Some(future));
        let task = Arc::new(Task { id, process: self.this.clone(), is_scheduled: false.into(), future });
        self.state.lock().tasks.insert(id, task.clone());
        task.wake();
    }

    fn spawn_blocking(&self, task: Box<dyn FnOnce() + Send>) {
        if self.get_cpu().is_some() {
            let process = self.this.clone();
            return self.spawn_task(async move {
                process
                    .upgrade()
                    .as_deref()
                    .and_then(Self::get_cpu)
                    .inspect(|cpu| cpu.charge_time(BLOCKING_TASK_COST));
                task();
            });
        }
        let delay = self.executor.sleep(self.executor.random.draw_duration(0.01..10.0));
        self.spawn_task(async move {
            delay.await;
            task();
        });
    }
}
