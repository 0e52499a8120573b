//! Converts local times to deadlines on the clock of a storage server or of the metadata leader.

use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_flow::Rounds;
use stripefs_layout::BootTime;
use stripefs_protocol::metadata::ReadLeaderClock;
use stripefs_protocol::storage::{ReadClock, ServerClock, StorageError};
use stripefs_protocol::timing::shorten_by_rate_error;
use stripefs_rpc::{CallError, Lane};

use crate::context::Context;

/// Extrapolation shortens an attempt's lifetime in proportion to the sample's age.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(4);
/// The leader's ordinary replies carry no sample, so each one costs a round trip.
const MAX_LEADER_SAMPLE_AGE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    server: ServerClock,
    /// The server read its clock before this local time.
    receive_time: BootTime,
}

impl ClockSample {
    /// Returns a server time that has certainly passed at the local time `expiry`.
    pub(crate) fn get_deadline(&self, expiry: BootTime) -> ServerClock {
        ServerClock {
            time: self.server.time + shorten_by_rate_error(expiry - self.receive_time),
            ..self.server
        }
    }
}

/// The latest sample of one server's clock.
#[derive(Default)]
pub(crate) struct ClockEstimate {
    sample: Mutex<Option<ClockSample>>,
    queries: Rounds<ClockSample, CallError<StorageError>>,
}

impl ClockEstimate {
    pub(crate) fn record_sample(&self, server: ServerClock, receive_time: BootTime) -> ClockSample {
        *self.sample.lock().insert(ClockSample { server, receive_time })
    }

    pub(crate) fn get_sample(&self) -> Option<ClockSample> {
        *self.sample.lock()
    }

    fn get_recent_sample(&self, now: BootTime) -> Option<ClockSample> {
        self.sample.lock().filter(|sample| now - sample.receive_time < MAX_SAMPLE_AGE)
    }

    /// Returns a sample of the metadata leader's clock, and asks for it if there is no recent one.
    pub(crate) async fn fetch_leader_sample(&self, context: &Context) -> crate::Result<ClockSample> {
        let now = context.runtime.get_boot_time();
        let sample = self.sample.lock().filter(|sample| now - sample.receive_time < MAX_LEADER_SAMPLE_AGE);
        if let Some(sample) = sample {
            return Ok(sample);
        }
        let clock = context.call_metadata_once(ReadLeaderClock, None).await?;
        Ok(self.record_sample(clock, context.runtime.get_boot_time()))
    }

    /// Returns a recent sample, and asks the server at `address` if there is none. `lane` is the write's,
    /// so that the query opens no connection of its own.
    pub(crate) async fn fetch_sample(
        &self,
        context: &Context,
        address: SocketAddr,
        lane: Lane,
    ) -> Result<ClockSample, CallError<StorageError>> {
        if let Some(sample) = self.get_recent_sample(context.runtime.get_boot_time()) {
            return Ok(sample);
        }
        let query = async {
            if let Some(sample) = self.get_recent_sample(context.runtime.get_boot_time()) {
                return Ok(sample);
            }
            let server = context.transport.call(address, lane, ReadClock).await?;
            Ok(self.record_sample(server, context.runtime.get_boot_time()))
        };
        self.queries.run(query).await
    }
}

#[cfg(test)]
mod tests {
    use stripefs_protocol::timing::MAX_CLOCK_RATE_ERROR;

    use super::*;

    #[test]
    fn the_slowest_server_clock_reaches_the_deadline_by_the_expiry() {
        let server = ServerClock { time: BootTime(7_000), ..ServerClock::default() };
        let sample = ClockEstimate::default().record_sample(server, BootTime(500));
        let elapsed = Duration::from_secs(8);
        let lifetime = sample.get_deadline(BootTime(500) + elapsed).time - server.time;
        assert!(lifetime <= elapsed.div_f64(1.0 + MAX_CLOCK_RATE_ERROR));
        assert!(lifetime > Duration::from_secs(7));
    }
}
