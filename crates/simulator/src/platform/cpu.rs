//! A server's single CPU, which runs its tasks in the order of their wake-ups.

use std::iter::Sum;
use std::ops::Sub;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_protocol::Frame;

/// The costs are estimates, with which the leader answers about 16,000 queries a second.
pub(super) const POLL_COST: Duration = Duration::from_micros(2);
pub(super) const BLOCKING_TASK_COST: Duration = Duration::from_micros(20);
pub(super) const HANDSHAKE_COST: Duration = Duration::from_micros(300);
/// At the sender and again at the receiver.
const MESSAGE_COST: Duration = Duration::from_micros(15);
const HEADER_BYTE_COST: Duration = Duration::from_nanos(10);

/// Includes both directions. File data is not counted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub message_count: u64,
    pub header_bytes: u64,
    pub cpu_time: Duration,
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            message_count: self.message_count - other.message_count,
            header_bytes: self.header_bytes - other.header_bytes,
            cpu_time: self.cpu_time - other.cpu_time,
        }
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |sum, usage| Self {
            message_count: sum.message_count + usage.message_count,
            header_bytes: sum.header_bytes + usage.header_bytes,
            cpu_time: sum.cpu_time + usage.cpu_time,
        })
    }
}

#[derive(Default)]
pub(super) struct CpuState {
    pub usage: Usage,
    /// The part of `usage.cpu_time` for which the next task has yet to wait.
    pub pending_time: Duration,
    /// How long the running task has waited for the CPU.
    pub queue_delay: Duration,
}

pub(super) struct Cpu {
    /// Multiplies every cost, so that few clients load a server as many would.
    pub cost_factor: u32,
    pub state: Mutex<CpuState>,
}

impl Cpu {
    pub fn charge_time(&self, cost: Duration) {
        let mut state = self.state.lock();
        state.usage.cpu_time += cost * self.cost_factor;
        state.pending_time += cost * self.cost_factor;
    }

    pub fn charge_message(&self, frame: &Frame) {
        self.charge_time(MESSAGE_COST + HEADER_BYTE_COST * frame.header.len() as u32);
        let usage = &mut self.state.lock().usage;
        usage.message_count += 1;
        usage.header_bytes += frame.header.len() as u64;
    }
}
