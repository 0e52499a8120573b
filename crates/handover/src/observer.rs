//! Reads the memory from a process other than the worker, which may be stopped at any instruction or still running.

use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use crate::blocks::read_payloads;
use crate::{Header, Persistent, SharedMemory, Store};

/// A read-only descriptor of a [`SharedMemory`].
pub struct Observer(pub File);

impl SharedMemory {
    pub fn open_observer(&self) -> io::Result<Observer> {
        File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd())).map(Observer)
    }
}

impl Store {
    pub fn open_observer(&self) -> io::Result<Observer> {
        self.0.memory.open_observer()
    }
}

impl Observer {
    /// Returns [`Header::lease_deadline`].
    pub fn read_lease_deadline(&self) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, offset_of!(Header, lease_deadline) as u64)?;
        Ok(u64::from_ne_bytes(bytes))
    }

    /// Returns the values of one kind, whose encodings have at most `max_length` bytes. A value that changes meanwhile
    /// can be missing, repeated or torn.
    pub fn read_values<T: Persistent>(&self, max_length: usize) -> io::Result<Vec<T>> {
        let payloads = read_payloads(&self.0, T::KIND as u32, max_length)?;
        Ok(payloads.iter().filter_map(|payload| postcard::from_bytes(payload).ok()).collect())
    }
}
