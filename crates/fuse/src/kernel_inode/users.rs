//! Decides from a file's users whether the kernel has its true size or an inflated one.
//!
//! The kernel serializes the writes that end past its size, and keeping that size true makes each extending write
//! wait for every other mount that has the file open. So the size is inflated if concurrent writers extend the file, or
//! if this mount is slow to learn its size. Only an append's position and the zeros in a cached last page need the true one.

use std::ops::Range;
use std::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum HandleUse {
    Read,
    /// Opened for writing with `O_APPEND`.
    Append,
    Write,
}

/// A thread. A handle stands in for it if its ID is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Writer {
    Thread(u32),
    Handle(u64),
}

impl Writer {
    pub(crate) fn new(thread_id: u32, handle: u64) -> Self {
        if thread_id == 0 { Self::Handle(handle) } else { Self::Thread(thread_id) }
    }

    /// Returns 0 if the thread is unknown.
    pub(super) fn get_thread_id(self) -> u32 {
        if let Self::Thread(thread_id) = self { thread_id } else { 0 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Users {
    reader_count: usize,
    appender_count: usize,
    writer_count: usize,
    /// The appenders and writers that have `O_RDWR`.
    pub(super) mappable_count: usize,
    last_opener: Option<Writer>,
    /// The writer and the end of the latest write.
    last_write: Option<(Writer, u64)>,
    /// The same for the latest extending write. A writer that has waited for the inode lock is no longer at the end.
    last_extension: Option<(Writer, u64)>,
    pub(super) has_concurrent_writers: bool,
    /// A recall has arrived during a write. That write can cause it too, so it inflates no size that a reader sees.
    pub(super) has_recall_during_write: bool,
    /// The kernel may have pages. It does not report when it has dropped the last one.
    pub(super) has_pages: bool,
    /// Until then the mount takes no lease for the size alone, because its queries have delayed other mounts' changes,
    /// or because an object is lost.
    pub(super) lease_backoff_deadline: Option<Instant>,
    /// A write has appended, although its descriptor was opened without `O_APPEND`.
    pub(super) has_appended: bool,
}

impl Users {
    fn get_count(&mut self, usage: HandleUse) -> &mut usize {
        match usage {
            HandleUse::Read => &mut self.reader_count,
            HandleUse::Append => &mut self.appender_count,
            HandleUse::Write => &mut self.writer_count,
        }
    }

    pub(super) fn add_handle(&mut self, usage: HandleUse) {
        *self.get_count(usage) += 1;
    }

    /// Each writer chooses its lock before the mount sees its first write, so the opens must decide.
    pub(super) fn record_write_open(&mut self, opener: Writer) {
        let previous_opener = self.last_opener.replace(opener);
        self.has_concurrent_writers |= self.writer_count > 1 && previous_opener != Some(opener);
    }

    pub(super) fn remove_handle(&mut self, usage: HandleUse) {
        *self.get_count(usage) -= 1;
        if !self.has_handles() {
            *self = Self::default();
        } else if usage == HandleUse::Write && self.writer_count <= 1 {
            (self.has_concurrent_writers, self.has_recall_during_write) = (false, false);
            (self.last_write, self.last_extension) = (None, None);
        }
    }

    pub(super) fn record_write(&mut self, writer: Writer, range: &Range<u64>, extends: bool) {
        let previous_write = self.last_write.replace((writer, range.end));
        if !extends {
            return;
        }
        let previous_extension = self.last_extension.replace((writer, range.end));
        // Threads that continue each other's writes share a file position, which serializes them anyway.
        let is_concurrent = |(previous, end)| previous != writer && end != range.start;
        self.has_concurrent_writers |=
            previous_write.into_iter().chain(previous_extension).any(is_concurrent);
    }

    pub(super) fn has_handles(&self) -> bool {
        self.reader_count > 0 || self.has_writable_handles()
    }

    pub(super) fn has_readers(&self) -> bool {
        self.reader_count > 0
    }

    pub(super) fn has_readable_handles(&self) -> bool {
        self.reader_count + self.mappable_count > 0
    }

    fn has_appenders(&self) -> bool {
        self.appender_count > 0 || self.has_appended
    }

    pub(super) fn has_positional_writers(&self) -> bool {
        self.writer_count > 0
    }

    pub(super) fn has_writable_handles(&self) -> bool {
        self.appender_count + self.writer_count > 0
    }

    pub(super) fn permit_inflation(&self) -> bool {
        let has_remote_writers = self.has_recall_during_write && !self.has_readers();
        (self.has_concurrent_writers || has_remote_writers || self.lease_backoff_deadline.is_some())
            && !self.has_pages
            && !self.has_appenders()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_for_writing(thread_ids: &[u32]) -> Users {
        let mut users = Users::default();
        for thread_id in thread_ids {
            users.add_handle(HandleUse::Write);
            users.record_write_open(Writer::Thread(*thread_id));
        }
        users
    }

    #[test]
    fn opens_by_two_threads_inflate_until_one_closes() {
        assert!(!open_for_writing(&[1]).permit_inflation() && !open_for_writing(&[1, 1]).permit_inflation());
        let mut users = open_for_writing(&[1, 2]);
        for (usage, expected) in [(HandleUse::Read, true), (HandleUse::Append, false)] {
            assert!(users.permit_inflation());
            users.add_handle(usage);
            assert_eq!(users.permit_inflation(), expected);
            users.remove_handle(usage);
        }
        users.remove_handle(HandleUse::Write);
        assert!(!users.permit_inflation());
    }

    #[test]
    fn only_threads_that_extend_at_their_own_offsets_inflate() {
        let inflates = |thread_id, range, extends| {
            let mut users = open_for_writing(&[1]);
            users.record_write(Writer::Thread(1), &(0..10), true);
            users.record_write(Writer::Thread(thread_id), &range, extends);
            users.permit_inflation()
        };
        assert!(inflates(2, 20..30, true));
        assert!(!inflates(1, 20..30, true) && !inflates(2, 10..20, true) && !inflates(2, 0..5, false));
    }

    #[test]
    fn threads_that_extend_after_an_overtaken_write_inflate() {
        let mut users = open_for_writing(&[1]);
        users.record_write(Writer::Thread(1), &(20..30), true);
        users.record_write(Writer::Thread(2), &(0..10), false);
        assert!(!users.permit_inflation());
        users.record_write(Writer::Thread(2), &(40..50), true);
        assert!(users.permit_inflation());
    }
}
