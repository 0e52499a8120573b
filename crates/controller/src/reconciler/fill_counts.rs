//! Counts the bytes of a backed file: those that its objects have filled, and those that are still in the backing.
//!
//! These calls copy no data, so they run while the fill is paused, or waits for slots or space.

use std::time::Duration;

use stripefs_controller_state::record::ObjectRecord;
use stripefs_layout::{BootTime, Epoch, Generation};
use stripefs_protocol::backing::{FillObject, FillStatus, MapBacking};
use stripefs_protocol::storage::CopyPriority;

use super::fill::CALL_DURATION;
use super::generation::can_commit_generation;
use super::{Backoff, CallResult, Event, Reconciler, Step};

/// Reads store parts of a restore that waits for space, and so lower the space that it needs.
const RESTORE_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(10);

pub enum CountResult {
    Map(CallResult<Option<u64>>),
    Measurement(CallResult<FillStatus>),
}

#[derive(Default)]
pub struct CountState {
    is_mapping: bool,
    map_backoff: Backoff,
    map_start_time: Option<BootTime>,
    mapped_end: u64,
    is_mapped: bool,
    is_measuring: bool,
    needs_measurement: bool,
    next_measurement_time: BootTime,
}

impl CountState {
    /// The answer to a `Configure` does not separate the filled bytes from the unfilled ones.
    pub fn request_measurement(&mut self) {
        self.needs_measurement = true;
    }

    pub fn restart_map(&mut self) {
        (self.mapped_end, self.is_mapped) = (0, false);
    }
}

fn needs_map(step: &Step) -> bool {
    step.record.get_fill().is_some() && step.record.get_backed_bytes() > 0
}

impl Reconciler {
    /// `generation` has made the objects backed.
    pub(super) fn start_count_calls(&mut self, step: &mut Step, generation: Generation) {
        let awaits_space = step.record.get_restore().is_some() && !self.has_restore_space();
        let objects = self.list_unfilled_objects(step.record).into_iter();
        for object in objects.filter(|object| object.is_activated && object.get_primary().is_complete) {
            let state = &mut self.get_tracker(object).fill.counts;
            let primary = step.cluster.get_location(object.get_primary());
            let (id, epoch) = (object.id, object.get_epoch());
            let create_event = move |result| Event::FillCount { object: id, epoch, result };
            if !state.is_measuring
                && (state.needs_measurement || (awaits_space && step.is_due(state.next_measurement_time)))
            {
                (state.is_measuring, state.needs_measurement) = (true, false);
                state.next_measurement_time = step.now + RESTORE_MEASUREMENT_INTERVAL;
                let call = FillObject {
                    primary,
                    generation,
                    priority: CopyPriority::Repair,
                    bandwidth_limit: None,
                    duration: Duration::ZERO,
                    permits_inline: false,
                };
                step.call_storage(primary.address, call, move |result| {
                    create_event(CountResult::Measurement(result))
                });
            }
            // A fill that ends with its first call needs no map.
            let start_time = *state.map_start_time.get_or_insert(step.now + CALL_DURATION);
            if needs_map(step)
                && !state.is_mapped
                && !state.is_mapping
                && step.is_due(start_time.max(state.map_backoff.next_attempt))
            {
                state.is_mapping = true;
                let call = MapBacking { primary, generation, offset: state.mapped_end };
                step.call_storage(primary.address, call, move |result| {
                    create_event(CountResult::Map(result))
                });
            }
        }
    }

    pub(super) fn handle_count_result(
        &mut self,
        object: &ObjectRecord,
        epoch: Epoch,
        result: CountResult,
        now: BootTime,
    ) {
        let state = &mut self.get_tracker(object).fill.counts;
        match result {
            CountResult::Map(result) => {
                state.is_mapping = false;
                match result {
                    Ok(_) if epoch != object.get_epoch() => {}
                    Ok(Some(end)) => (state.mapped_end, state.map_backoff) = (end, Backoff::default()),
                    Ok(None) => state.is_mapped = true,
                    Err(_) => state.map_backoff.record_failure(now),
                }
            }
            CountResult::Measurement(result) => {
                state.is_measuring = false;
                if let Ok(status) = result {
                    self.space.sizes.record_measurement(object.id, status.stored_bytes, status.coded_bytes);
                }
            }
        }
    }

    pub(super) fn can_finish_map(&self, step: &Step) -> bool {
        let is_mapped = |object: &ObjectRecord| {
            self.objects.get(&object.id).is_some_and(|tracker| tracker.fill.counts.is_mapped)
        };
        needs_map(step)
            && self.list_unfilled_objects(step.record).into_iter().all(is_mapped)
            && can_commit_generation(step)
    }
}
