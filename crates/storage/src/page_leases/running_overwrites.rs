//! The writes and punches that a primary has announced or admitted, and not yet answered.
//!
//! A writable page that is filled between the recall before such a commit and the commit is stale once any reader has
//! seen the commit. A store of its old value would equal its copy and be omitted, so its fill waits for the commit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use stripefs_layout::{BootTime, ClientId, intersect_ranges};
use stripefs_protocol::page_lease::CheckOverwrites;
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, SILENCE_TIMEOUT};

/// How long a reservation outlasts its last request. It bounds the delay that a dead holder causes.
const RESERVATION_DURATION: Duration = Duration::from_millis(500);

/// A client and its write number.
pub(crate) type OverwriteId = (ClientId, u64);

struct RunningOverwrite {
    range: Range<u64>,
    /// Bounds the delay that a dead or blocked writer causes.
    expiry: BootTime,
    /// Its writer was told to recall the range, and does not repeat that at this primary.
    is_announced: bool,
}

/// A range in which no further overwrite is announced, so that its fill does not starve.
struct Reservation {
    client: ClientId,
    range: Range<u64>,
    start_time: BootTime,
    expiry: BootTime,
}

#[derive(Default)]
pub(crate) struct RunningOverwrites {
    overwrites: BTreeMap<OverwriteId, RunningOverwrite>,
    reservations: Vec<Reservation>,
}

impl RunningOverwrites {
    pub fn begin_overwrite(&mut self, id: OverwriteId, range: Range<u64>, is_announced: bool, now: BootTime) {
        if is_announced {
            self.overwrites.retain(|_, overwrite| now < overwrite.expiry);
        }
        let expiry = now + PAGE_LEASE_DURATION;
        self.overwrites.entry(id).or_insert(RunningOverwrite { range, expiry, is_announced }).is_announced |=
            is_announced;
    }

    /// `is_repeated` tells that the writer sends it again in the next generation.
    pub fn end_overwrite(&mut self, id: OverwriteId, is_repeated: bool) {
        if !(is_repeated && self.overwrites.get(&id).is_some_and(|overwrite| overwrite.is_announced)) {
            self.overwrites.remove(&id);
        }
    }

    /// Returns whether an overwrite of `range` by `writer` waits for another client's fill. Those that have begun to wait
    /// after its `arrival_time` do not count, so that they do not starve it.
    pub fn is_reserved(
        &self,
        writer: ClientId,
        range: &Range<u64>,
        arrival_time: BootTime,
        now: BootTime,
    ) -> bool {
        now < arrival_time + SILENCE_TIMEOUT
            && self.reservations.iter().any(|reservation| {
                reservation.client != writer
                    && reservation.start_time <= arrival_time
                    && now < reservation.expiry
                    && !intersect_ranges(&reservation.range, range).is_empty()
            })
    }

    /// Applies the reservation of `call`, and returns whether another client is overwriting a part of its range.
    pub fn check_overwrites(&mut self, call: &CheckOverwrites, now: BootTime) -> bool {
        let (client, range) = (call.client, &call.range);
        self.reservations.retain(|reservation| now < reservation.expiry);
        let is_same =
            |reservation: &mut Reservation| (reservation.client, &reservation.range) == (client, range);
        let previous = self.reservations.extract_if(.., is_same).next();
        if call.reserves_range {
            let start_time = previous.map_or(now, |reservation| reservation.start_time);
            let expiry = now + RESERVATION_DURATION;
            self.reservations.push(Reservation { client, range: range.clone(), start_time, expiry });
        }
        self.overwrites.iter().any(|((writer, _), overwrite)| {
            *writer != client
                && now < overwrite.expiry
                && !intersect_ranges(&overwrite.range, range).is_empty()
        })
    }
}
