//! Lets the kernel cache the attributes and the name of a directory, under that directory's read lease.
//!
//! A path then costs requests only for its last component. A notification invalidates attributes at once, and discards
//! the replies in flight. Invalidating a name would take its parent's lock, whose holder may be waiting for another
//! mount. So names have a short timeout, and the return of the lease waits for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, Timespec, clock_getres, clock_gettime};
use stripefs_client::{Attributes, Client, FileId, FileKind, LeaseListener};
use stripefs_protocol::timing::LEASE_DURATION;

use crate::inspection::Thread;
use crate::kernel_inode::Connection;
use crate::kill_timer::KillTimer;
use crate::request::Caller;

/// Another mount's change of a directory can wait this long. A busy program walks its path again once in this time.
const CACHE_TIMEOUT: Duration = Duration::from_millis(25);
/// The part of the lease that is left for the caller's thread to apply a reply, and for the timeout.
const LEASE_MARGIN: Duration = Duration::from_millis(150);
/// A shorter time for a reply would let an ordinary scheduling delay kill the worker.
const MIN_REPLY_TIME: Duration = Duration::from_millis(400);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The kernel's timeouts count the ticks of this clock.
fn read_clock(read: fn(ClockId) -> Timespec) -> Duration {
    read(ClockId::MonotonicCoarse).try_into().unwrap_or_default()
}

/// Returns when a timeout that has started by now is over. The kernel rounds it up, and includes its last tick.
fn get_expiry() -> Duration {
    read_clock(clock_gettime) + CACHE_TIMEOUT + 2 * read_clock(clock_getres)
}

/// Permits one reply with a timeout. It must be dropped once the reply is sent.
pub(crate) struct CachePermit {
    /// A relative timeout would outlast the lease if the worker were paused before the reply.
    _timer: KillTimer,
    _sending: Option<Arc<()>>,
}

impl CachePermit {
    pub(crate) fn get_timeout(permit: &Option<Self>) -> Duration {
        if permit.is_some() { CACHE_TIMEOUT } else { Duration::ZERO }
    }
}

/// A reply to `LOOKUP` whose timeout may not have started, because the caller's thread starts it when it wakes.
struct UnappliedName {
    directory: FileId,
    /// It is shared until the reply is sent.
    sending: Arc<()>,
    lease_end: Duration,
}

#[derive(Default)]
struct State {
    expiries: FxHashMap<FileId, Duration>,
    /// By thread ID.
    unapplied_names: FxHashMap<u32, UnappliedName>,
    /// Those of directories whose lease has ended, with the thread's CPU time at the first check.
    recalled_names: FxHashMap<u32, (UnappliedName, Option<u64>)>,
    /// The latest expiry of a name whose lease has ended.
    recalled_expiry: Duration,
}

pub(crate) struct DirectoryCache {
    connection: Arc<Connection>,
    state: Mutex<State>,
}

impl DirectoryCache {
    pub(crate) fn new(connection: Arc<Connection>) -> Self {
        // The previous worker's names count as recalled.
        Self { connection, state: Mutex::new(State { recalled_expiry: get_expiry(), ..State::default() }) }
    }

    /// Records a request of a thread, which has therefore applied its previous reply.
    pub(crate) fn record_request(&self, thread_id: u32) {
        let state = &mut *self.state.lock();
        if let Some(name) = state.unapplied_names.remove(&thread_id) {
            // This takes constant time per insertion.
            if state.expiries.len() == state.expiries.capacity() {
                let now = read_clock(clock_gettime);
                state.expiries.retain(|_, expiry| *expiry > now);
                state.expiries.reserve(state.expiries.len());
            }
            state.expiries.insert(name.directory, get_expiry());
        } else if state.recalled_names.remove(&thread_id).is_some() {
            state.recalled_expiry = get_expiry();
        }
    }

    fn start_timer(client: &Client, attributes: &Attributes, parent: Option<FileId>) -> Option<KillTimer> {
        let now = read_clock(|_| clock_gettime(ClockId::Boottime));
        let reply_time = client.watch_lease(attributes, parent)?.checked_sub(LEASE_MARGIN)?;
        (reply_time >= MIN_REPLY_TIME).then(|| KillTimer::start(now + reply_time))?.ok()
    }

    /// Precedes the reply to `GETATTR`. That to `LOOKUP` may create the inode after its invalidation.
    pub(crate) fn permit_attributes(&self, client: &Client, attributes: &Attributes) -> Option<CachePermit> {
        (attributes.kind == FileKind::Directory).then_some(())?;
        Some(CachePermit { _timer: Self::start_timer(client, attributes, None)?, _sending: None })
    }

    /// Precedes the reply to `LOOKUP`. A rename or a removal of the directory recalls its lease.
    pub(crate) fn permit_name(
        &self,
        client: &Client,
        caller: &Caller,
        parent: FileId,
        attributes: &Attributes,
    ) -> Option<CachePermit> {
        (attributes.kind == FileKind::Directory && caller.get_thread().is_inspectable()).then_some(())?;
        let (sending, now) = (Arc::new(()), read_clock(clock_gettime));
        let name = UnappliedName {
            directory: attributes.file,
            sending: sending.clone(),
            lease_end: now + LEASE_DURATION,
        };
        {
            // In this order, the end of the lease either finds the name or prevents its timeout.
            let names = &mut self.state.lock().unapplied_names;
            if names.len() == names.capacity() {
                names.retain(|_, name| name.lease_end > now);
                names.reserve(names.len());
            }
            names.insert(caller.thread_id, name);
        }
        let timer = Self::start_timer(client, attributes, Some(parent));
        if timer.is_none() {
            self.state.lock().unapplied_names.remove(&caller.thread_id);
        }
        Some(CachePermit { _timer: timer?, _sending: Some(sending) })
    }

    /// Returns whether the kernel may use a name whose lease has ended.
    fn has_recalled_name(&self) -> bool {
        let (state, now) = (&mut *self.state.lock(), read_clock(clock_gettime));
        let old_count = state.recalled_names.len();
        state.recalled_names.retain(|&thread_id, (name, first_tick_count)| {
            let is_sent = Arc::strong_count(&name.sending) == 1;
            now < name.lease_end && !(is_sent && Thread(thread_id).has_run(first_tick_count))
        });
        if state.recalled_names.len() < old_count {
            state.recalled_expiry = get_expiry();
        }
        !state.recalled_names.is_empty() || now < state.recalled_expiry
    }
}

impl LeaseListener for DirectoryCache {
    fn handle_own_change(&self, directory: FileId) {
        // It fails only if the kernel has no such inode.
        _ = self.connection.displace_replies(directory);
    }

    fn handle_lease_end(&self, directory: FileId) {
        self.handle_own_change(directory);
        let state = &mut *self.state.lock();
        state.recalled_expiry =
            state.recalled_expiry.max(state.expiries.remove(&directory).unwrap_or_default());
        let names = state.unapplied_names.extract_if(|_, name| name.directory == directory);
        state.recalled_names.extend(names.map(|(thread_id, name)| (thread_id, (name, None))));
    }

    fn wait_for_invalidation(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            while self.has_recalled_name() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        })
    }
}
