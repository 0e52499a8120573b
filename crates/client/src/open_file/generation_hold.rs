//! Asks the leader to keep a generation when they follow each other faster than this client can finish a call.

use std::sync::Arc;
use std::time::Duration;

use stripefs_layout::{BootTime, Generation};
use stripefs_protocol::metadata::HoldGeneration;
use stripefs_protocol::timing::UNREACHABLE_TIMEOUT;

use super::OpenFile;

/// The round trips that suffice for the layout and for the longest sequence of requests in a call.
const HOLD_ROUND_TRIP_COUNT: u32 = 8;

/// The latest generation that an object has refused, and when one first did.
pub(super) type LastRefusal = Option<(Generation, BootTime)>;

impl OpenFile {
    /// Follows the refusal of `generation` in an attempt that took `round_trip_time`.
    pub(super) fn record_stale_generation(
        self: &Arc<Self>,
        generation: Generation,
        round_trip_time: Duration,
    ) {
        let (now, duration) = (self.context.runtime.get_boot_time(), HOLD_ROUND_TRIP_COUNT * round_trip_time);
        let mut last_refusal = self.last_refusal.lock();
        if last_refusal.is_some_and(|(refused, _)| generation <= refused) {
            return;
        }
        if last_refusal.replace((generation, now)).is_some_and(|(_, time)| now - time < 2 * duration) {
            let (context, call) = (self.context.clone(), HoldGeneration { file: self.id, duration });
            self.context
                .runtime
                .spawn(async move { _ = context.call_metadata_once(call, Some(UNREACHABLE_TIMEOUT)).await });
        }
    }
}
