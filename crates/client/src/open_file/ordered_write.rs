//! Orders a write with the concurrent calls on other stripe units. `STRIPEFS_WRITE_ORDER` selects the design.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use stripefs_protocol::metadata::{FileError, LockFamily, LockKind};

use super::OpenFile;
use super::locks::LockRequest;
use crate::{Error, Result};

static DESIGN: LazyLock<String> = LazyLock::new(|| std::env::var("STRIPEFS_WRITE_ORDER").unwrap_or_default());

/// Separates these locks from the finite ranges that programs lock.
const LOCK_OFFSET: u64 = 1 << 63;

impl OpenFile {
    pub(crate) async fn run_ordered_write(
        self: &Arc<Self>,
        handle: u64,
        range: Range<u64>,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let view = self.get_view();
        let spans_units = view.layout.get_unit(range.start).is_some_and(|unit| range.end > unit.range.end);
        match DESIGN.as_str() {
            "lock-spanning" if spans_units => {}
            "lock-all" => {}
            "complete-append" if range.end > view.get_known_size() => {
                Box::pin(self.complete_last_append()).await?;
                return write.await;
            }
            _ => return write.await,
        }
        let lock = LockRequest {
            owner: self.context.runtime.get_random(),
            pid: 0,
            family: LockFamily::Fcntl,
            kind: LockKind::Exclusive,
            range: LOCK_OFFSET + range.start..LOCK_OFFSET + range.end,
        };
        loop {
            match Box::pin(self.set_lock(handle, &lock, true)).await {
                Err(Error::File(FileError::WouldBlock)) => {}
                result => break result?,
            }
        }
        let result = write.await;
        // The caller does not wait for the release, which only delays an overlapping write.
        let (file, release) = (self.clone(), LockRequest { kind: LockKind::Unlock, ..lock });
        self.context.runtime.spawn(async move { _ = file.set_lock(handle, &release, false).await });
        result
    }
}
