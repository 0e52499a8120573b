//! Space that stays allocated until another program fills the file system. Deletions, checkpoints, a start and the new epochs
//! that reads need must still be written then.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use crate::disk::Engine;
use crate::disk::files::{Directory, File};

/// The file is unlinked at once, so its space is free for the next start.
const RESERVED_FILE_NAME: &str = "reserved-space";
/// A start writes checkpoints before it can delete anything. No other program can take the space of this file.
const START_FILE_NAME: &str = "start-reserve";
/// The other program may take whatever is released.
const RELEASE_STEP_BYTES: u64 = 32 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

struct Allocation {
    file: Arc<dyn File>,
    length: u64,
    /// This much is never released.
    min_length: u64,
}

#[derive(Default)]
pub struct ReservedFile {
    /// The unlinked file and the start's file, in the order of their release.
    allocations: [Mutex<Option<Allocation>>; 2],
    /// False during a start and a stop, which fail instead.
    pub waits_for_space: AtomicBool,
}

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl ReservedFile {
    /// Lets a start use the file that an earlier process has left in `directory`, which must not be monitored.
    pub fn open_start_file(&self, directory: &dyn Directory) {
        // A target starts without it if its file system has space.
        let file = directory.open_file(START_FILE_NAME).ok().flatten();
        *self.allocations[1].lock() =
            file.and_then(|file| Some(Allocation { length: file.get_length().ok()?, file, min_length: 0 }));
    }

    /// Keeps half of what the start has left for the next one. From now on, a write waits for space.
    pub fn finish_start(&self) {
        self.allocations[1].lock().iter_mut().for_each(|start| start.min_length = start.length / 2);
        self.waits_for_space.store(true, Ordering::Relaxed);
    }

    /// Returns whether any space was left.
    fn release_space(&self) -> bool {
        self.allocations.iter().any(|allocation| {
            allocation
                .lock()
                .as_mut()
                .filter(|allocation| allocation.length > allocation.min_length)
                .is_some_and(|Allocation { file, length, .. }| {
                    *length = length.saturating_sub(RELEASE_STEP_BYTES);
                    file.set_length(*length).is_ok()
                })
        })
    }

    pub fn retry_while_full<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut has_waited = false;
        loop {
            let result = write();
            let Some(error) = result.as_ref().err().filter(|error| is_out_of_space(error)) else {
                return result;
            };
            if self.release_space() {
                continue;
            } else if !self.waits_for_space.load(Ordering::Relaxed) {
                return result;
            } else if !std::mem::replace(&mut has_waited, true) {
                tracing::error!(%error, "a target's file system is full; its changes wait until space is freed");
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

impl Engine {
    /// Allocates the reserved files, or what was released of them, if the file system has that much to spare.
    pub fn allocate_reserved_files(&self) -> io::Result<()> {
        // A monitored call could release space, which takes the lock that is held here.
        let (directory, length) =
            (&self.unmonitored_directory, self.space.lock().get_reserved_file_bytes() as u64);
        let [unlinked, start] = &self.monitor.reserved_file.allocations;
        for (allocation, name, min_length) in
            [(unlinked, RESERVED_FILE_NAME, 0), (start, START_FILE_NAME, length / 2)]
        {
            if !self.space.lock().has_space_above_floor(2 * length) {
                break;
            }
            let mut allocation = allocation.lock();
            if allocation.is_none() {
                let file = directory.create_file(name)?;
                if name == RESERVED_FILE_NAME {
                    directory.remove_file(name)?;
                }
                *allocation = Some(Allocation { file, length: 0, min_length });
            }
            if let Some(allocation) = allocation.as_mut().filter(|allocation| allocation.length < length) {
                // Set in any case, since a failure can allocate a part.
                (allocation.length, allocation.min_length) = (length, min_length);
                allocation.file.allocate_bytes(length)?;
            }
        }
        Ok(())
    }
}
