//! Advances the file position after an `io_uring` request at the offset -1, which the kernel omits on a direct handle.
//!
//! The mount calls `lseek` on a copy of the caller's descriptor. After a read it does so before the reply. After an
//! extending write that would be undone, because the kernel then stores the old position. So the mount starts
//! `lseek(SEEK_DATA)` before the reply: that call takes the position's lock, which holds back the program's own
//! calls, waits for the write's inode lock, and sets the position that the mount answers.
//!
//! `io_uring` ignores the position's lock, so its next request can still have the old offset, and is moved. The
//! next worker does the same if this one dies before its `lseek` has returned.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::SeekFrom;
use serde::{Deserialize, Serialize};
use stripefs_handover::{Persistent, Record, RecordKind, Store};
use tokio::sync::watch;

use crate::inspection::{Direction, RingEntry, Thread, Transfer, copy_descriptor};
use crate::isolated_thread::retain_descriptors;
use crate::request::Caller;
use crate::ring_entries::MatchedEntries;

/// The offset of the mount's own `lseek(SEEK_DATA)`. It is past the largest file size.
pub(crate) const POSITION_QUERY_OFFSET: u64 = i64::MAX as u64 - 1;
const MAX_STORED_POSITION_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_micros(50);
/// A writer that keeps running for this time has left its write.
const WRITER_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    /// The mount's `lseek(SEEK_DATA)` will set the position to the value that `target` has then.
    Waiting,
    /// The mount's `lseek` has its value, and waits for no request.
    Setting,
}

#[derive(Default)]
struct State {
    phase: Phase,
    target: u64,
    /// The positions that a request may have read in place of `target`.
    old_positions: Vec<u64>,
    /// The thread that may still store an old position.
    writer: Option<Thread>,
    record: Option<Record<PositionRecord>>,
    /// The last write of the previous worker, until the next advance.
    restored_write: Option<PositionRecord>,
}

impl State {
    /// Returns whether the previous worker has died before it has advanced `position`.
    fn lacks_advance(&self, position: u64) -> bool {
        self.restored_write.as_ref().is_some_and(|write| !write.has_advanced)
            && self.old_positions.contains(&position)
    }
}

/// The latest write at the position of a handle.
#[derive(Serialize, Deserialize)]
pub(crate) struct PositionRecord {
    pub(crate) handle: u64,
    request_id: u64,
    /// Where the data is in the file.
    offset: u64,
    target: u64,
    old_positions: Vec<u64>,
    has_advanced: bool,
    matched_entries: MatchedEntries,
}

impl Persistent for PositionRecord {
    const KIND: RecordKind = RecordKind::RingPosition;
}

/// The position of one open file description.
pub(crate) struct RingPosition {
    state: watch::Sender<State>,
    pub(crate) matched_entries: Mutex<MatchedEntries>,
    store: Store,
    handle: u64,
}

/// A request after which the position must advance.
pub(crate) struct Advance {
    request_id: u64,
    thread: Thread,
    descriptor: i32,
    transfer: Transfer,
    /// The position when the request began.
    position: u64,
}

impl RingPosition {
    pub(crate) fn new(store: Store, handle: u64) -> Self {
        Self { state: watch::Sender::default(), matched_entries: Mutex::default(), store, handle }
    }

    pub(crate) fn restore_state(&self, record: Record<PositionRecord>, write: PositionRecord) {
        *self.matched_entries.lock() = write.matched_entries.clone();
        let (target, old_positions) = (write.target, write.old_positions.clone());
        let (record, restored_write) = (Some(record), Some(write));
        self.state.send_replace(State { target, old_positions, record, restored_write, ..State::default() });
    }

    /// Returns whether `offset` may be a position that the previous worker has not advanced.
    pub(crate) fn lacks_advance(&self, offset: u64) -> bool {
        self.state.borrow().lacks_advance(offset)
    }

    pub(crate) fn was_position(&self, offset: u64) -> bool {
        self.state.borrow().old_positions.contains(&offset)
    }

    async fn wait_until_set(&self) {
        // `self` is the sender.
        _ = self.state.subscribe().wait_for(|state| state.phase != Phase::Setting).await;
    }

    /// Returns the offset at which the request of `entry` belongs, or why it is refused.
    pub(crate) async fn find_offset(
        &self,
        caller: &Caller,
        entry: RingEntry,
        transfer: Transfer,
    ) -> Result<(u64, Advance), &'static str> {
        let descriptor = entry.descriptor.ok_or("its file is registered")?;
        self.wait_until_set().await;
        let state = self.state.borrow();
        let (thread, request_id) = (caller.get_thread(), caller.request_id);
        if let Some(write) = state.restored_write.as_ref().filter(|write| write.request_id == request_id) {
            return Ok((
                write.offset,
                Advance { request_id, thread, descriptor, transfer, position: write.offset },
            ));
        }
        let position = match state.phase {
            Phase::Idle => match thread.find_position(descriptor).ok_or("its descriptor is closed")? {
                position if state.lacks_advance(position) => state.target,
                position => position,
            },
            Phase::Waiting | Phase::Setting => state.target,
        };
        let is_outdated = position == state.target && state.old_positions.contains(&transfer.offset);
        let offset = if is_outdated { position } else { transfer.offset };
        // The requests of a long call run in any order, and none tells where the call begins or ends.
        let is_whole_call = offset == position && entry.ends_with_request;
        if !is_whole_call && (is_outdated || transfer.direction == Direction::Write) {
            return Err("the kernel has split it, as it does above 1 MiB");
        }
        Ok((offset, Advance { request_id, thread, descriptor, transfer, position }))
    }

    /// Returns once no call of the program can use a position below `end`, except for its next ring request.
    pub(crate) async fn advance_position(self: &Arc<Self>, advance: Advance, end: u64) -> io::Result<()> {
        let is_write = advance.transfer.direction == Direction::Write;
        let mut previous_phase = Phase::Setting;
        while previous_phase == Phase::Setting {
            self.wait_until_set().await;
            self.state.send_modify(|state| {
                previous_phase = state.phase;
                match state.phase {
                    Phase::Setting => return,
                    Phase::Waiting => state.target = state.target.max(end),
                    Phase::Idle => {
                        let phase = if is_write { Phase::Waiting } else { Phase::Setting };
                        let record = state.record.take().filter(|_| is_write);
                        *state = State { phase, target: end, record, ..State::default() };
                    }
                }
                if is_write {
                    state.old_positions.extend([advance.transfer.offset, advance.position]);
                    state.old_positions.dedup();
                    state.writer = Some(advance.thread);
                    self.persist_write(state, &advance, end);
                }
            });
        }
        if previous_phase == Phase::Waiting {
            return Ok(());
        }
        let position = self.clone();
        tokio::task::spawn_blocking(move || position.start_seek(advance, end)).await?
    }

    fn persist_write(&self, state: &mut State, advance: &Advance, end: u64) {
        let write = PositionRecord {
            handle: self.handle,
            request_id: advance.request_id,
            offset: end - advance.transfer.length,
            target: state.target,
            old_positions: state
                .old_positions
                .iter()
                .rev()
                .take(MAX_STORED_POSITION_COUNT)
                .copied()
                .collect(),
            has_advanced: false,
            matched_entries: self.matched_entries.lock().clone(),
        };
        match &mut state.record {
            Some(record) => record.update(&write),
            None => state.record = Some(self.store.insert(&write)),
        }
    }

    /// Blocks until the mount's `lseek` has returned, or waits for the inode lock.
    fn start_seek(self: Arc<Self>, advance: Advance, end: u64) -> io::Result<()> {
        let Advance { thread, descriptor, transfer, .. } = advance;
        let ((id_sender, id_receiver), (result_sender, result_receiver)) = (mpsc::channel(), mpsc::channel());
        // Closing the copy sends a request, and a thread without descriptors cannot wake the runtime.
        let seek = move || {
            let copy = retain_descriptors([]).and_then(|()| copy_descriptor(thread, descriptor));
            _ = id_sender.send(Thread(get_thread_id()));
            let result = copy.as_ref().map_err(|error| error.kind().into()).and_then(|copy| {
                let flags = rustix::fs::AtFlags::EMPTY_PATH | rustix::fs::AtFlags::STATX_DONT_SYNC;
                if rustix::fs::statx(copy, "", flags, rustix::fs::StatxFlags::INO)?.stx_ino != transfer.file.0
                {
                    return Err(io::Error::other("the program has reused the descriptor"));
                }
                let target = match transfer.direction {
                    Direction::Write => SeekFrom::Data(POSITION_QUERY_OFFSET),
                    Direction::Read => SeekFrom::Start(end.max(rustix::fs::tell(copy)?)),
                };
                Ok(rustix::fs::seek(copy, target).map(drop)?)
            });
            _ = result_sender.send(result);
        };
        let end_seek = move || {
            self.state.send_modify(|state| {
                state.phase = Phase::Idle;
                if let Some(record) = &mut state.record {
                    record.update(&PositionRecord { has_advanced: true, ..record.read() });
                }
            })
        };
        let spawn_result = std::thread::Builder::new().name("fuse-position".into()).spawn(seek);
        let seeker = spawn_result.and_then(|_| id_receiver.recv().map_err(io::Error::other));
        let result = seeker.and_then(|seeker| {
            loop {
                match result_receiver.recv_timeout(POLL_INTERVAL) {
                    Ok(result) => return result.map(|()| true),
                    Err(mpsc::RecvTimeoutError::Disconnected) => {
                        return Err(io::Error::other("the seek panicked"));
                    }
                    Err(_)
                        if transfer.direction == Direction::Write
                            && seeker.waits_for_lock_in_lseek() == Some(true) =>
                    {
                        return Ok(false);
                    }
                    Err(_) => {}
                }
            }
        });
        if let Ok(false) = result {
            tokio::task::spawn_blocking(move || {
                _ = result_receiver.recv();
                end_seek();
            });
        } else {
            end_seek();
        }
        result.map(drop)
    }

    /// Answers the mount's own `lseek(SEEK_DATA)`, which holds the inode lock.
    pub(crate) async fn answer_query(&self) -> Option<u64> {
        let writer = self.state.borrow().writer?;
        // The writer has released the inode lock, and stores its position before it next sleeps.
        let wait_for_writer = move || {
            let deadline = Instant::now() + WRITER_TIMEOUT;
            while writer.is_running() == Some(true) && Instant::now() < deadline {
                std::thread::sleep(POLL_INTERVAL);
            }
        };
        tokio::task::spawn_blocking(wait_for_writer).await.ok()?;
        let mut target = None;
        self.state.send_modify(|state| {
            if state.phase == Phase::Waiting {
                (state.phase, target) = (Phase::Setting, Some(state.target));
            }
        });
        target
    }
}

fn get_thread_id() -> u32 {
    // SAFETY: the call has no preconditions.
    unsafe { libc::gettid() as u32 }
}
