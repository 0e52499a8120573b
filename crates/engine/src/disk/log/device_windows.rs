//! Read-ahead for verification, which bypasses the page cache. Without it a hard disk seeks for each blob.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A hard disk reads this much in the time of one seek.
const WINDOW_BYTES: u64 = 1 << 20;
const MAX_WINDOW_COUNT: usize = 8;
/// An older window no longer counts as a read of the device.
const WINDOW_LIFETIME: Duration = Duration::from_secs(2);

struct Window {
    /// The segment and the offset.
    position: (u64, u64),
    time: Instant,
    /// Empty if the read has failed.
    bytes: Arc<Vec<u8>>,
}

/// The aligned ranges that were last read from the device. They may lack what the log has written since.
#[derive(Default)]
pub struct DeviceWindows(Mutex<VecDeque<Window>>);

impl DeviceWindows {
    fn find_window(&self, position: (u64, u64)) -> Option<Arc<Vec<u8>>> {
        let mut windows = self.0.lock();
        windows.retain(|window| window.time.elapsed() < WINDOW_LIFETIME);
        windows.iter().find(|window| window.position == position).map(|window| window.bytes.clone())
    }

    /// Appends the bytes at `offsets` to `buffer`, or returns `false` and leaves it unchanged. `read_device` returns a
    /// range of `segment`, up to its end.
    pub fn read_into(
        &self,
        segment: u64,
        offsets: &Range<u64>,
        buffer: &mut Vec<u8>,
        read_device: impl Fn(Range<u64>) -> Option<Vec<u8>>,
    ) -> bool {
        let buffer_length = buffer.len();
        for start in
            (offsets.start - offsets.start % WINDOW_BYTES..offsets.end).step_by(WINDOW_BYTES as usize)
        {
            let bytes = self.find_window((segment, start)).unwrap_or_else(|| {
                let bytes = Arc::new(read_device(start..start + WINDOW_BYTES).unwrap_or_default());
                let mut windows = self.0.lock();
                windows.truncate(MAX_WINDOW_COUNT - 1);
                windows.push_front(Window {
                    position: (segment, start),
                    time: Instant::now(),
                    bytes: bytes.clone(),
                });
                bytes
            });
            let part =
                offsets.start.saturating_sub(start) as usize..WINDOW_BYTES.min(offsets.end - start) as usize;
            let Some(part) = bytes.get(part) else {
                buffer.truncate(buffer_length);
                return false;
            };
            buffer.extend_from_slice(part);
        }
        true
    }
}
