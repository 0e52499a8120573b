//! Finds where the time of a slow call went, logs it, and keeps the slowest calls for `stripefs top`.
//!
//! Code that waits holds a [`Wait`], which registers with the call that its thread is polling. While that call is
//! pending, its time goes to its oldest wait: the outermost of nested ones, and the longest of concurrent ones. A call
//! that completes in its first poll reads no clock and sets no timer.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{DelayCause, DelayPart, ReportSlowCalls, SlowCall};
use stripefs_rpc::{Lane, ReplyTiming, RpcError, Transfer, Transport};
use stripefs_runtime::Runtime;

/// A call that takes this long is slow. While it waits, it is recorded again at this interval.
const SLOW_CALL_DURATION: Duration = Duration::from_secs(1);
/// Within this time after a log line, only a call that is [`LOG_GROWTH_FACTOR`] times as slow gets another.
const LOG_INTERVAL: Duration = Duration::from_secs(5);
const LOG_GROWTH_FACTOR: f64 = 1.25;

/// With the address of a storage server.
type Cause = (DelayCause, Option<SocketAddr>);

#[derive(Default)]
struct Trace {
    /// By number, the oldest first.
    waits: Vec<(u64, Cause)>,
    wait_count: u64,
    parts: Vec<(Cause, Duration)>,
}

impl Trace {
    fn get_cause(&self) -> Cause {
        self.waits.first().map_or((DelayCause::Client, None), |(_, cause)| *cause)
    }

    fn get_part(&mut self, cause: Cause) -> &mut Duration {
        let index = self.parts.iter().position(|(other, _)| *other == cause).unwrap_or_else(|| {
            self.parts.push((cause, Duration::ZERO));
            self.parts.len() - 1
        });
        &mut self.parts[index].1
    }

    /// Moves the time that a reply explains out of the wait for its server.
    fn record_reply(&mut self, address: SocketAddr, timing: ReplyTiming) {
        for (cause, duration) in
            [(DelayCause::Disk, timing.hold_time), (DelayCause::Queue, timing.queue_time)]
        {
            let unexplained = self.get_part((DelayCause::Server, Some(address)));
            let moved = duration.min(*unexplained);
            *unexplained -= moved;
            *self.get_part((cause, Some(address))) += moved;
        }
    }
}

#[derive(Default)]
struct Scope {
    /// Is allocated by the first wait.
    trace: Option<Arc<Mutex<Trace>>>,
    file: Option<FileId>,
}

thread_local! {
    /// The call that this thread is polling.
    static SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
}

/// Lends a call's scope to the thread, also if the poll panics.
struct ScopeGuard<'a>(&'a mut Scope);

impl<'a> ScopeGuard<'a> {
    fn enter(scope: &'a mut Scope) -> Self {
        SCOPE.set(Some(std::mem::take(scope)));
        Self(scope)
    }
}

impl Drop for ScopeGuard<'_> {
    fn drop(&mut self) {
        *self.0 = SCOPE.take().unwrap_or_default();
    }
}

/// Gives the time of the current call, if there is one, to a cause until it is dropped.
#[must_use]
pub(crate) struct Wait(Option<(Arc<Mutex<Trace>>, u64)>);

impl Wait {
    pub(crate) fn begin(cause: DelayCause) -> Self {
        Self::begin_for_server(cause, None)
    }

    pub(crate) fn begin_for_server(cause: DelayCause, address: Option<SocketAddr>) -> Self {
        Self(SCOPE.with_borrow_mut(|scope| {
            let shared = scope.as_mut()?.trace.get_or_insert_default();
            let mut trace = shared.lock();
            trace.wait_count += 1;
            let number = trace.wait_count;
            trace.waits.push((number, (cause, address)));
            Some((shared.clone(), number))
        }))
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        if let Some((trace, number)) = &self.0 {
            trace.lock().waits.retain(|(other, _)| other != number);
        }
    }
}

/// Holds a [`Wait`] during each request to a storage server.
pub(crate) struct TracedTransport(pub(crate) Arc<dyn Transport>);

type Reply = BoxFuture<'static, Result<Frame, RpcError>>;

fn trace_reply(address: SocketAddr, mut reply: Reply) -> Reply {
    let mut wait = Wait::begin_for_server(DelayCause::Server, Some(address));
    if wait.0.is_none() {
        return reply;
    }
    Box::pin(poll_fn(move |context| {
        // A background task has taken over, so the call no longer waits for this reply.
        if SCOPE.with_borrow(Option::is_none) {
            wait = Wait(None);
        }
        ReplyTiming::clear_last();
        let result = ready!(reply.as_mut().poll(context));
        if let (Some((trace, _)), Some(timing)) = (&wait.0, ReplyTiming::get_last()) {
            trace.lock().record_reply(address, timing);
        }
        wait = Wait(None);
        Poll::Ready(result)
    }))
}

impl Transport for TracedTransport {
    fn call_frame(&self, address: SocketAddr, lane: Lane, request: Frame) -> Reply {
        trace_reply(address, self.0.call_frame(address, lane, request))
    }

    fn transfer_frame(&self, address: SocketAddr, transfer: Transfer, request: Frame) -> Reply {
        trace_reply(address, self.0.transfer_frame(address, transfer, request))
    }

    fn send_frame(&self, address: SocketAddr, lane: Lane, message: Frame) {
        self.0.send_frame(address, lane, message);
    }

    fn probe_port(&self, address: SocketAddr) -> BoxFuture<'static, bool> {
        self.0.probe_port(address)
    }
}

#[derive(Default)]
struct LogLimiter {
    /// The time of the last line, and the duration of its call.
    last_line: Option<(BootTime, Duration)>,
    omitted_count: u64,
}

impl LogLimiter {
    /// Returns the number of lines that were omitted before this one, or `None` to omit it too.
    fn admit_line(&mut self, now: BootTime, duration: Duration) -> Option<u64> {
        if self.last_line.is_some_and(|(time, last_duration)| {
            now - time < LOG_INTERVAL && duration < last_duration.mul_f64(LOG_GROWTH_FACTOR)
        }) {
            self.omitted_count += 1;
            return None;
        }
        self.last_line = Some((now, duration));
        Some(std::mem::take(&mut self.omitted_count))
    }
}

pub(crate) struct CallTracer {
    pub(crate) runtime: Runtime,
    transport: Arc<dyn Transport>,
    slow_call_count: AtomicU64,
    /// For the calls that have ended, and for those that wait.
    log_limiters: Mutex<[LogLimiter; 2]>,
    unreported_calls: Mutex<Vec<SlowCall>>,
}

impl CallTracer {
    pub(crate) fn new(runtime: Runtime, transport: Arc<dyn Transport>) -> Self {
        let (slow_call_count, log_limiters, unreported_calls) = Default::default();
        Self { runtime, transport, slow_call_count, log_limiters, unreported_calls }
    }

    /// Runs `call`. Within another traced call, it only supplies `file` if that call lacks one.
    ///
    /// `name` may be the type name of a closure, of which the enclosing function is shown.
    pub(crate) fn trace_call<F: Future>(
        &self,
        name: &'static str,
        file: Option<FileId>,
        call: F,
    ) -> TracedCall<'_, F> {
        TracedCall { call, tracer: self, name, scope: Scope { trace: None, file }, progress: None }
    }

    pub(crate) fn take_slowest_calls(&self) -> Vec<SlowCall> {
        std::mem::take(&mut self.unreported_calls.lock())
    }

    fn record_slow_call(&self, name: &str, scope: &Scope, progress: &mut Progress, is_waiting: bool) {
        let mut parts = scope.trace.as_ref().map_or_else(Vec::new, |trace| trace.lock().parts.clone());
        let duration = progress.last_time - progress.start_time;
        parts.sort_by_key(|(_, duration)| Reverse(*duration));
        parts.retain(|(_, part)| *part >= duration / 100);
        parts.truncate(SlowCall::MAX_PART_COUNT);
        let describe_server = |address| match self.transport.find_peer_name(address) {
            Some(name) => name.to_string(),
            None => address.to_string(),
        };
        let create_part = |((cause, address), duration): (Cause, _)| DelayPart {
            cause,
            server: address.map(describe_server),
            duration,
        };
        let call = SlowCall {
            number: *progress
                .number
                .get_or_insert_with(|| self.slow_call_count.fetch_add(1, Ordering::Relaxed)),
            name: name.rsplit("::").find(|segment| !segment.starts_with('{')).unwrap_or(name).into(),
            file: scope.file,
            duration,
            is_waiting,
            parts: parts.into_iter().map(create_part).collect(),
        };
        let admission =
            self.log_limiters.lock()[usize::from(is_waiting)].admit_line(progress.last_time, duration);
        if let Some(omitted_count) = admission {
            let (name, verb) = (&call.name, if is_waiting { "has waited" } else { "took" });
            let (file, seconds) = (call.file.map(|file| file.0), duration.as_secs_f64());
            tracing::info!(
                file,
                omitted_count,
                "slow call: {name} {verb} {seconds:.1} s: {}",
                call.format_parts()
            );
        }
        let mut calls = self.unreported_calls.lock();
        calls.retain(|other| other.number != call.number);
        let index = calls.partition_point(|other| other.duration >= duration);
        calls.insert(index, call);
        calls.truncate(ReportSlowCalls::MAX_CALL_COUNT);
    }
}

/// Exists once a call has been pending.
struct Progress {
    start_time: BootTime,
    /// The parts cover the time until then.
    last_time: BootTime,
    cause: Cause,
    timer: BoxFuture<'static, ()>,
    number: Option<u64>,
}

impl Progress {
    /// Gives the time since the last change to the current cause, and replaces that.
    fn change_cause(&mut self, scope: &mut Scope, now: BootTime, get_cause: fn(&Trace) -> Cause) {
        let mut trace = scope.trace.get_or_insert_default().lock();
        *trace.get_part(self.cause) += now - std::mem::replace(&mut self.last_time, now);
        self.cause = get_cause(&trace);
    }
}

pin_project_lite::pin_project! {
    /// An `async fn` would store `call` twice.
    pub(crate) struct TracedCall<'a, F> {
        #[pin]
        call: F,
        tracer: &'a CallTracer,
        name: &'static str,
        scope: Scope,
        progress: Option<Progress>,
    }
}

impl<F: Future> Future for TracedCall<'_, F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let adopt_file = |outer: &mut Scope| outer.file = outer.file.or(this.scope.file);
        if SCOPE.with_borrow_mut(|outer| outer.as_mut().map(adopt_file)).is_some() {
            return this.call.poll(context);
        }
        let runtime = &this.tracer.runtime;
        if let Some(progress) = this.progress {
            progress.change_cause(this.scope, runtime.get_boot_time(), |_| (DelayCause::Client, None));
        }
        let guard = ScopeGuard::enter(this.scope);
        let result = this.call.poll(context);
        drop(guard);
        if result.is_ready() && this.progress.is_none() {
            return result;
        }
        let now = runtime.get_boot_time();
        let progress = this.progress.get_or_insert_with(|| Progress {
            start_time: now,
            last_time: now,
            cause: (DelayCause::Client, None),
            timer: runtime.sleep(SLOW_CALL_DURATION),
            number: None,
        });
        progress.change_cause(this.scope, now, Trace::get_cause);
        if result.is_ready() && now - progress.start_time >= SLOW_CALL_DURATION {
            this.tracer.record_slow_call(this.name, this.scope, progress, false);
        }
        while result.is_pending() && progress.timer.as_mut().poll(context).is_ready() {
            this.tracer.record_slow_call(this.name, this.scope, progress, true);
            progress.timer = runtime.sleep(SLOW_CALL_DURATION);
        }
        result
    }
}

impl crate::Client {
    /// Runs `call`, and logs where its time went if it is slow. `name` may be the type name of a closure.
    #[doc(hidden)]
    pub fn trace_call<F: Future>(&self, name: &'static str, call: F) -> impl Future<Output = F::Output> {
        self.context.tracer.trace_call(name, None, call)
    }

    /// `file` is the parent directory in a call that has a name.
    pub(crate) fn trace_file_call<F: Future>(
        &self,
        name: &'static str,
        file: FileId,
        call: F,
    ) -> TracedCall<'_, F> {
        self.context.tracer.trace_call(name, Some(file), call)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_slow_calls_logs_few_lines_including_the_slowest() {
        let (mut limiter, mut lines) = (LogLimiter::default(), Vec::new());
        for index in 0..10_000 {
            let duration = Duration::from_millis(if index == 7000 { 9000 } else { 1000 + index % 1000 });
            let now = BootTime::default() + Duration::from_millis(index);
            lines.extend(limiter.admit_line(now, duration).map(|omitted_count| (duration, omitted_count)));
        }
        assert!(lines.len() < 10 && lines.iter().any(|(duration, _)| duration.as_secs() == 9), "{lines:?}");
        assert_eq!(lines.iter().map(|(_, count)| count + 1).sum::<u64>() + limiter.omitted_count, 10_000);
    }

    #[test]
    fn a_reply_explains_at_most_the_wait_for_its_server() {
        let (mut trace, address) = (Trace::default(), SocketAddr::from(([127, 0, 0, 1], 1)));
        *trace.get_part((DelayCause::Server, Some(address))) = Duration::from_secs(5);
        let timing = ReplyTiming { queue_time: Duration::from_secs(4), hold_time: Duration::from_secs(3) };
        trace.record_reply(address, timing);
        let parts =
            Vec::from_iter(trace.parts.iter().map(|((cause, _), duration)| (*cause, duration.as_secs())));
        assert_eq!(parts, [(DelayCause::Server, 0), (DelayCause::Disk, 3), (DelayCause::Queue, 2)]);
    }
}
