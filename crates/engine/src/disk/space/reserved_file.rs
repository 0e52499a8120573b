//! Space that stays allocated until another program fills the file system. Deletions, checkpoints and the new epochs that
//! reads need must still be written then.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use crate::disk::Engine;
use crate::disk::files::File;

/// The file is unlinked at once, so its space is free for the next start.
const RESERVED_FILE_NAME: &str = "reserved-space";
const MAX_RESERVED_BYTES: u64 = 8 << 20;
/// The other program may take whatever is released.
const RELEASE_STEP_BYTES: u64 = 32 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ReservedFile {
    /// With its length.
    file: Mutex<Option<(Arc<dyn File>, u64)>>,
    /// False during a start and a stop, which fail instead.
    pub waits_for_space: AtomicBool,
}

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl ReservedFile {
    /// Returns whether any space was left.
    fn release_space(&self) -> bool {
        self.file.lock().as_mut().filter(|(_, length)| *length > 0).is_some_and(|(file, length)| {
            *length = length.saturating_sub(RELEASE_STEP_BYTES);
            file.set_length(*length).is_ok()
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
    /// Allocates the reserved file, or what was released of it, if the file system has that much to spare.
    pub fn allocate_reserved_file(&self) -> io::Result<()> {
        let (reserved, length) =
            (&self.monitor.reserved_file.file, self.limits.segment_bytes.min(MAX_RESERVED_BYTES));
        if !self.space.lock().has_space_above_margin(length) {
            return Ok(());
        }
        if reserved.lock().is_none() {
            let file = self.directory.create_file(RESERVED_FILE_NAME)?;
            self.directory.remove_file(RESERVED_FILE_NAME)?;
            *reserved.lock() = Some((file, 0));
        }
        if let Some((file, allocated_length)) =
            reserved.lock().as_mut().filter(|(_, allocated)| *allocated < length)
        {
            // Set in any case, since a failure can allocate a part.
            *allocated_length = length;
            file.allocate_bytes(length)?;
        }
        Ok(())
    }
}
