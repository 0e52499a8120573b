//! What the mount knows about the age of the size and pages that the kernel caches for a file.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stripefs_client::{Attributes, Timestamp};

/// The interval at which other mounts' changes are pushed into the kernel's cache.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// The time within which the kernel is assumed to apply a reply.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    /// The size and modification time at the latest refresh.
    content_version: Option<(u64, Timestamp)>,
    poll_time: Option<Instant>,
    /// The size of the latest attribute reply.
    reported_size: Option<u64>,
    /// When a reply last reported another size than its predecessor, or a notification was sent.
    change_time: Option<Instant>,
    /// When a reply or notification last made the kernel discard the replies in flight.
    update_time: Option<Instant>,
    /// The thread that has created the file and the reply that it got, until any other attribute reply.
    creation: Option<(u32, Attributes)>,
}

#[derive(Default)]
pub(crate) struct Freshness(Mutex<State>);

impl Freshness {
    pub(crate) fn record_attributes(&self, attributes: &Attributes) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.content_version.get_or_insert((attributes.size, attributes.modification_time));
        if state.reported_size.replace(attributes.size).is_some_and(|size| size != attributes.size) {
            state.change_time = Some(now);
        }
        (state.update_time, state.creation) = (Some(now), None);
    }

    pub(crate) fn record_creation(&self, thread_id: u32, attributes: Attributes) {
        // All threads of other PID namespaces have the ID 0.
        self.0.lock().creation = Some((thread_id, attributes)).filter(|_| thread_id != 0);
    }

    /// Returns the answer to the attribute request with which the kernel ends an `open` that created the file.
    /// It belongs to the same call, so the attributes of the creation are recent enough.
    pub(crate) fn take_creation_attributes(&self, thread_id: u32) -> Option<Attributes> {
        self.0.lock().creation.take_if(|creation| creation.0 == thread_id).map(|creation| creation.1)
    }

    pub(crate) fn record_notification(&self) {
        let (mut state, now) = (self.0.lock(), Some(Instant::now()));
        (state.change_time, state.update_time) = (now, now);
    }

    /// Records the reply to `lseek(SEEK_END)`. Returns whether the kernel may discard it and keep another
    /// size. The caller holds the inode lock, so this reply cannot displace that of another `lseek`.
    pub(crate) fn record_seek(&self, size: u64, is_cached_size: bool) -> bool {
        let mut state = self.0.lock();
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| time.elapsed() < MAX_REPLY_DELAY);
        state.reported_size = Some(size);
        is_recent(state.update_time) && (!is_cached_size || is_recent(state.change_time))
    }

    /// Returns false if another handle of the file has polled within this interval.
    pub(crate) fn begin_poll(&self) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let is_due = state.poll_time.is_none_or(|time| now - time >= REFRESH_INTERVAL);
        if is_due {
            state.poll_time = Some(now);
        }
        is_due
    }

    pub(crate) fn is_current(&self, content_version: (u64, Timestamp)) -> bool {
        self.0.lock().content_version == Some(content_version)
    }

    pub(crate) fn record_refresh(&self, content_version: (u64, Timestamp)) {
        self.0.lock().content_version = Some(content_version);
    }
}
