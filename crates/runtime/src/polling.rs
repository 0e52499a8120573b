//! Lets a thread poll briefly before it sleeps, because a wake-up takes longer than a small write does.
//!
//! A thread polls only while its waits are short and the machine has idle CPUs. See `journal/data-path.md`.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// Covers the round trip of a small write while its threads still sleep.
const MAX_POLL_DURATION: Duration = Duration::from_millis(1);
/// A thread polls after this many consecutive waits that polling would have covered. One writer of large records causes
/// fewer, and gains nothing from polling.
const MIN_SHORT_WAIT_COUNT: u32 = 16;
/// A thread that has found no idle CPUs does not look again for this long.
const CONTENTION_BACKOFF: Duration = Duration::from_millis(5);

static CPU_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static LOAD_FILE: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/loadavg").ok());

/// Returns the number of runnable threads on this machine, which includes those that poll.
fn count_runnable_threads() -> Option<usize> {
    let mut buffer = [0; 128];
    let length = LOAD_FILE.as_ref()?.read_at(&mut buffer, 0).ok()?;
    parse_runnable_count(str::from_utf8(&buffer[..length]).ok()?)
}

fn parse_runnable_count(load_text: &str) -> Option<usize> {
    let (prefix, _) = load_text.split_once('/')?;
    prefix.rsplit(' ').next()?.parse().ok()
}

/// The other half may be the siblings of busy cores.
fn has_idle_cpus() -> bool {
    count_runnable_threads().is_some_and(|count| 2 * count <= *CPU_COUNT)
}

/// One thread's recent waits.
#[derive(Clone, Copy, Default)]
struct WaitHistory {
    wait_start: Option<Instant>,
    short_wait_count: u32,
    backoff_end: Option<Instant>,
}

thread_local! {
    static HISTORY: Cell<WaitHistory> = Cell::default();
}

impl WaitHistory {
    /// Returns whether the wait that begins at `now` should poll.
    fn begin_wait(&mut self, now: Instant, has_idle_cpus: impl FnOnce() -> bool) -> bool {
        self.wait_start = Some(now);
        if self.short_wait_count < MIN_SHORT_WAIT_COUNT || self.backoff_end.is_some_and(|end| now < end) {
            return false;
        }
        self.backoff_end = (!has_idle_cpus()).then_some(now + CONTENTION_BACKOFF);
        self.backoff_end.is_none()
    }

    fn end_wait(&mut self, now: Instant) {
        if let Some(start) = self.wait_start.take() {
            self.short_wait_count =
                if now - start < MAX_POLL_DURATION { self.short_wait_count.saturating_add(1) } else { 0 };
        }
    }
}

/// Permits one call of [`Self::poll_until`].
pub struct PollPermit {
    deadline: Instant,
}

impl PollPermit {
    /// Returns once `is_ready` returns true, or the thread should sleep instead.
    pub fn poll_until(self, mut is_ready: impl FnMut() -> bool) {
        while !is_ready() && Instant::now() < self.deadline {
            // The scheduler often queues a thread that this one has woken on the same CPU.
            std::thread::yield_now();
        }
    }
}

/// Records that this thread has no work. Returns `None` if it should sleep at once. [`end_wait`] must follow.
pub fn begin_wait() -> Option<PollPermit> {
    let (mut history, now) = (HISTORY.get(), Instant::now());
    let should_poll = history.begin_wait(now, has_idle_cpus);
    HISTORY.set(history);
    should_poll.then_some(PollPermit { deadline: now + MAX_POLL_DURATION })
}

pub fn end_wait() {
    let mut history = HISTORY.get();
    history.end_wait(Instant::now());
    HISTORY.set(history);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of `wait_count` consecutive waits of `duration` poll.
    fn count_polls(
        (history, now): &mut (WaitHistory, Instant),
        wait_count: u32,
        duration: Duration,
        has_idle_cpus: bool,
    ) -> u32 {
        let run_wait = |_| {
            let should_poll = history.begin_wait(*now, || has_idle_cpus);
            *now += duration;
            history.end_wait(*now);
            u32::from(should_poll)
        };
        (0..wait_count).map(run_wait).sum()
    }

    #[test]
    fn a_thread_polls_only_during_short_waits_on_idle_cpus() {
        let (mut state, short_wait) = ((WaitHistory::default(), Instant::now()), MAX_POLL_DURATION / 2);
        assert_eq!(count_polls(&mut state, 100, short_wait, true), 100 - MIN_SHORT_WAIT_COUNT);
        assert_eq!(count_polls(&mut state, 100, MAX_POLL_DURATION, true), 1);
        assert_eq!(count_polls(&mut state, 100, short_wait, false), 0);
        assert!((90..=100).contains(&count_polls(&mut state, 100, short_wait, true)));
    }

    #[test]
    fn polling_ends_without_an_event() {
        let deadline = Instant::now() + MAX_POLL_DURATION;
        PollPermit { deadline }.poll_until(|| false);
        assert!(Instant::now() >= deadline);
    }

    #[test]
    fn the_runnable_count_is_the_fourth_field() {
        assert_eq!(parse_runnable_count("0.20 0.18 0.12 17/80 11206\n"), Some(17));
        assert_eq!(parse_runnable_count("0.20"), None);
    }
}
