//! What replaces the operating system: tasks, clocks, the network and disks.

mod cpu;
mod disk;
mod executor;
mod link;
mod listener;
mod network;
mod observer;
mod random;
mod trace;

pub(crate) use cpu::Usage;
pub(crate) use disk::Disk;
pub(crate) use executor::{Executor, Process, Time};
pub(crate) use network::{Host, Network, PacketFaults, SlowUplink};
pub(crate) use observer::DiskObserver;
pub(crate) use random::Random;
pub(crate) use trace::create_trace_subscriber;
