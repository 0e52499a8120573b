//! Enforces a bandwidth limit that an operator has set.

use std::time::Duration;

use stripefs_layout::BootTime;

/// A transfer may start while the balance is not negative, and is charged in full. So none is too large.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// When the balance is zero. A new bucket is empty at its first use.
    ready_time: Option<BootTime>,
}

fn get_transfer_time(size: u64, rate: u64) -> Duration {
    Duration::from_secs_f64(size as f64 / rate.max(1) as f64)
}

impl TokenBucket {
    /// Returns the earliest start of the next transfer.
    pub fn get_ready_time(&self) -> BootTime {
        self.ready_time.unwrap_or_default()
    }

    /// Charges a transfer that began at `start_time`. `rate` is in bytes per second, and the bucket holds the tokens of
    /// `burst_duration`.
    pub fn charge_bytes(&mut self, size: u64, rate: u64, start_time: BootTime, burst_duration: Duration) {
        let earliest = BootTime(start_time.0.saturating_sub(burst_duration.as_nanos() as u64));
        let ready_time = self.ready_time.unwrap_or(start_time).max(earliest);
        self.ready_time = Some(ready_time + get_transfer_time(size, rate));
    }

    /// Charges a transfer only if the balance covers it, which can exceed a burst. Otherwise returns when it will.
    pub fn try_charge_bytes(
        &mut self,
        size: u64,
        rate: u64,
        now: BootTime,
        burst_duration: Duration,
    ) -> Result<(), BootTime> {
        self.charge_bytes(size, rate, now, burst_duration + get_transfer_time(size, rate));
        let ready_time = self.get_ready_time();
        if ready_time <= now {
            return Ok(());
        }
        self.refund_bytes(size, rate);
        Err(ready_time)
    }

    /// Makes the rest of the earlier transfers' debt last as long as it takes at `new_rate`.
    pub fn change_rate(&mut self, old_rate: u64, new_rate: u64, now: BootTime) {
        if let Some(ready_time) = self.ready_time.as_mut().filter(|time| **time > now) {
            let debt = (*ready_time - now).as_secs_f64() * old_rate as f64;
            *ready_time = now + Duration::from_secs_f64(debt / new_rate.max(1) as f64);
        }
    }

    pub fn refund_bytes(&mut self, size: u64, rate: u64) {
        let nanoseconds = get_transfer_time(size, rate).as_nanos() as u64;
        self.ready_time = self.ready_time.map(|time| BootTime(time.0.saturating_sub(nanoseconds)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_period_earns_at_most_one_burst() {
        let (mut bucket, second) = (TokenBucket::default(), Duration::from_secs(1));
        let get_time = |seconds| BootTime::default() + second * seconds;
        bucket.charge_bytes(200, 100, get_time(10), second);
        assert_eq!(bucket.get_ready_time(), get_time(12));
        bucket.charge_bytes(500, 100, get_time(60), second);
        bucket.refund_bytes(100, 100);
        assert_eq!(bucket.get_ready_time(), get_time(63));
    }
}
