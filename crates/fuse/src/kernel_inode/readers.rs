//! Keeps the kernel's size inflated while another client could extend the file unnoticed.
//!
//! The kernel then sends every asynchronous read and `copy_file_range`, and an `RWF_APPEND` write shows in its
//! offset. A read lease makes that unnecessary, because the size is inflated before the lease is returned.
//!
//! It applies to files with a read-only handle, and to those with asynchronous I/O, of which `O_DIRECT` is a sign.
//! Other files keep their true size, which the position after `RWF_APPEND` and loop devices depend on. So does a
//! file with a write-only handle, such as a redirected standard output, on which `make` sets `O_APPEND` unnoticed.

use std::time::Instant;

use stripefs_client::LeaseListener;

use super::{KernelInode, State};

/// The properties of a handle that decide about its file's inflation.
#[derive(Clone, Copy)]
pub(crate) struct HandleUse {
    /// Opened with `O_APPEND`.
    pub(crate) appends: bool,
    /// Opened with `O_RDONLY`, and not by `execve`.
    pub(crate) only_reads: bool,
    /// Opened with `O_WRONLY`.
    pub(crate) only_writes: bool,
    pub(crate) has_direct_flag: bool,
    /// Opened with `O_NOATIME`, as overlayfs opens the files of its layers.
    pub(crate) may_be_stacked: bool,
}

#[derive(Default)]
pub(super) struct Readers {
    handle_count: usize,
    read_only_handle_count: usize,
    write_only_handle_count: usize,
    has_asynchronous_writes: bool,
    has_lost_lease: bool,
    /// An opener is outside the mount's PID namespace or behind overlayfs, so its `lseek` could not be given the true size.
    has_unknown_opener: bool,
    /// The thread of the latest `lseek(SEEK_END)`, until that is known to have returned.
    seeking_thread: Option<u32>,
    /// An inflation may have made the kernel discard the reply to the next `lseek(SEEK_END)`.
    may_displace_seek: bool,
    /// When the latest reply was sent that the kernel has to apply, until a refresh has followed it.
    pub(super) suspension_time: Option<Instant>,
}

impl Readers {
    pub(super) fn has_read_only_handles(&self) -> bool {
        self.read_only_handle_count > 0
    }

    /// Records a request that holds the kernel's inode lock, as `lseek(SEEK_END)` does until it returns.
    pub(super) fn end_seek(&mut self) {
        self.seeking_thread = None;
    }
}

impl State {
    fn needs_inflation(&self) -> bool {
        let readers = &self.readers;
        let has_asynchronous_io = self.uses_direct_flag || readers.has_asynchronous_writes;
        (readers.has_read_only_handles() && readers.write_only_handle_count == 0
            || has_asynchronous_io && readers.handle_count > 0)
            && readers.has_lost_lease
            && !readers.has_unknown_opener
            && self.can_inflate()
    }
}

impl KernelInode {
    pub(crate) fn record_open(&self, handle: HandleUse, thread_id: u32) {
        let mut state = self.state.lock();
        state.append_handle_count += usize::from(handle.appends);
        state.uses_direct_flag |= handle.has_direct_flag;
        state.readers.handle_count += 1;
        state.readers.read_only_handle_count += usize::from(handle.only_reads);
        state.readers.write_only_handle_count += usize::from(handle.only_writes);
        state.readers.has_unknown_opener |= thread_id == 0 || handle.may_be_stacked;
    }

    pub(crate) fn record_close(&self, handle: HandleUse) {
        let mut state = self.state.lock();
        state.append_handle_count -= usize::from(handle.appends);
        state.readers.handle_count -= 1;
        state.readers.read_only_handle_count -= usize::from(handle.only_reads);
        state.readers.write_only_handle_count -= usize::from(handle.only_writes);
        if state.readers.handle_count == state.readers.read_only_handle_count {
            // No write is running, so each later `O_APPEND` open would pause writes for nothing.
            state.last_write = None;
        }
        if handle.appends || handle.only_writes {
            self.inflate_for_readers(&mut state);
        }
    }

    /// Inflates the size if readers need that, and no caller needs the true one.
    pub(super) fn inflate_for_readers(&self, state: &mut State) {
        let readers = &state.readers;
        if state.needs_inflation() && readers.seeking_thread.is_none() && readers.suspension_time.is_none() {
            state.readers.may_displace_seek = true;
            self.inflate_size(state);
        }
    }

    /// Like [`Self::inflate_for_readers`], for a pending write. Its completion displaces older replies anyway.
    pub(super) fn inflate_under_inode_lock(&self, state: &mut State) {
        if !state.is_inflated && state.needs_inflation() {
            self.inflate_size(state);
        }
    }

    /// Records a pending write that may have `RWF_APPEND`, so that later ones show it in their offset.
    pub(crate) fn record_asynchronous_write(&self) {
        let mut state = self.state.lock();
        (state.readers.has_asynchronous_writes, state.readers.has_lost_lease) = (true, true);
        state.readers.end_seek();
        self.inflate_under_inode_lock(&mut state);
    }

    /// Records any request of a thread, which proves that its previous call has returned.
    pub(crate) fn record_request(&self, thread_id: u32) {
        let mut state = self.state.lock();
        if state.readers.seeking_thread.take_if(|thread| *thread == thread_id && thread_id != 0).is_some() {
            self.inflate_for_readers(&mut state);
        }
    }

    /// Suspends inflation for `lseek(SEEK_END)`. Returns whether the kernel may discard the reply because of one.
    pub(crate) fn begin_seek(&self, thread_id: u32) -> bool {
        let readers = &mut self.state.lock().readers;
        readers.seeking_thread = Some(thread_id);
        std::mem::take(&mut readers.may_displace_seek)
    }

    /// Suspends inflation for a reply that the kernel applies in any case, at an unknown time.
    pub(crate) fn suspend_inflation(&self) {
        let mut state = self.state.lock();
        (state.is_inflated, state.readers.suspension_time) = (false, Some(Instant::now()));
    }

    /// Returns the time of the suspension that keeps the size from being inflated.
    pub(crate) fn find_suspension(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.readers.suspension_time.filter(|_| state.needs_inflation())
    }

    /// Records that the kernel has been given attributes since the suspension at `time`.
    pub(crate) fn end_suspension(&self, time: Instant) {
        let mut state = self.state.lock();
        state.readers.suspension_time.take_if(|latest_time| *latest_time == time);
        self.inflate_for_readers(&mut state);
    }

    /// Repeats the inflation for readers, after a reply that has replaced it.
    pub(crate) fn repeat_inflation(&self) {
        let mut state = self.state.lock();
        state.is_inflated = false;
        self.inflate_for_readers(&mut state);
    }
}

impl LeaseListener for KernelInode {
    fn handle_lease_end(&self) {
        let mut state = self.state.lock();
        state.readers.has_lost_lease = true;
        if !state.is_inflated {
            self.inflate_for_readers(&mut state);
        }
    }
}
