//! Lets a layout stay in effect between truncates whose barriers are slow, and for clients that are.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_controller::compute_barrier_pause;
use stripefs_layout::{BootTime, FileId};
use stripefs_runtime::Runtime;

/// Slow barriers that are further apart are unrelated.
const MEMORY_DURATION: Duration = Duration::from_secs(5);
/// Half of the longest permitted stall.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy)]
struct SlowBarrier {
    end_time: BootTime,
    pause: Duration,
}

#[derive(Default)]
pub struct BarrierPauses {
    barriers: Mutex<BTreeMap<FileId, SlowBarrier>>,
    hold_ends: Mutex<BTreeMap<FileId, BootTime>>,
}

impl BarrierPauses {
    pub fn hold_generation(&self, file: FileId, duration: Duration, now: BootTime) {
        let mut ends = self.hold_ends.lock();
        let end = ends.entry(file).or_default();
        *end = (*end).max(now + duration.min(MAX_HOLD_DURATION));
    }

    pub fn get_hold_end(&self, file: FileId) -> Option<BootTime> {
        self.hold_ends.lock().get(&file).copied()
    }

    pub fn remove_expired_holds(&self, now: BootTime) {
        self.hold_ends.lock().retain(|_, end| now < *end);
    }

    /// Ignores the holds that begin or are extended during the wait, so that they starve no change.
    pub async fn wait_for_pause(&self, runtime: &Runtime, file: FileId) {
        let hold_end = self.get_hold_end(file);
        let find_end = || self.barriers.lock().get(&file).map(|barrier| barrier.end_time + barrier.pause);
        while let Some(end) = find_end().max(hold_end)
            && let now = runtime.get_boot_time()
            && now < end
        {
            runtime.sleep(end - now).await;
        }
    }

    /// Only the second slow barrier in sequence causes a pause, so that none adds to the stall of a failover.
    pub fn record_barrier(&self, file: FileId, start_time: BootTime, end_time: BootTime) {
        let pause = compute_barrier_pause(end_time - start_time);
        if pause.is_zero() {
            return;
        }
        let mut barriers = self.barriers.lock();
        barriers.retain(|_, barrier| start_time < barrier.end_time + MEMORY_DURATION);
        let is_repeated =
            barriers.get(&file).is_some_and(|last| last.end_time <= start_time || !last.pause.is_zero());
        let pause = if is_repeated { pause } else { Duration::ZERO };
        barriers.insert(file, SlowBarrier { end_time, pause });
    }
}
