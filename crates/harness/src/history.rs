//! The record of one workload process: every call with its start, end and result.
//!
//! All times in a history come from one monotonic clock, so their order is exact. Histories of different
//! machines are checked separately, and no check compares their clocks.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::cell::{FileNumber, Run, WriteId};

const FORMAT_VERSION: u32 = 2;
pub const PAGE_SIZE: u64 = 4096;
pub const NANOSECONDS_PER_SECOND: f64 = 1e9;

/// Nanoseconds since the history began.
pub type Time = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Write {
        id: WriteId,
        offset: u64,
        length: u64,
    },
    Append {
        id: WriteId,
        length: u64,
    },
    /// `runs` is shorter than `length` at the end of the file.
    Read {
        offset: u64,
        length: u64,
        runs: Vec<Run>,
    },
    Truncate {
        size: u64,
    },
    Punch {
        offset: u64,
        length: u64,
    },
    Stat {
        size: u64,
    },
    /// A blocking request for a file lock.
    WaitForLock,
    /// A call of which the checker uses only the duration and the error.
    Other(String),
}

/// How a call reaches the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interface {
    /// A synchronous call such as `pread` or `ftruncate`.
    SystemCall,
    Aio,
    IoUring,
    Sendfile,
    /// Loads from a shared mapping, or stores to it followed by `msync`.
    Mapping,
}

impl Interface {
    /// Such calls are not atomic.
    pub fn uses_pages(self) -> bool {
        matches!(self, Self::Sendfile | Self::Mapping)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub start: Time,
    pub end: Time,
    pub mount_index: usize,
    pub file: FileNumber,
    pub interface: Interface,
    pub operation: Operation,
    pub errno: Option<i32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The checker verifies the content and size of the files that are declared, which start empty.
    FileDeclared {
        file: FileNumber,
        path: String,
        stripe_size: u64,
    },
    /// Calls on this file may fail when their mount loses its session, because it is locked or unlinked.
    SessionFile(FileNumber),
    /// The index of a mount with the option `soft`.
    SoftMount(usize),
    /// A period in which the workload had no rate limit.
    Saturation(Range<Time>),
    /// The cluster has stopped using a storage server, or has replaced its leader.
    Failover {
        time: Time,
        node: String,
    },
    Call(Call),
    /// A scenario found a wrong result by itself.
    Mismatch {
        time: Time,
        description: String,
    },
    /// Counts something that a run must have exercised, such as a finished migration.
    Progress(String),
    /// The last event of a workload that ran to its end.
    Finished,
}

#[derive(Debug, Default)]
pub struct History {
    /// The Unix time of [`Time`] 0 in seconds. It only relates calls to faults.
    pub unix_origin: f64,
    pub events: Vec<Event>,
}

pub fn get_unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl History {
    pub fn load(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read history {path:?}"))?;
        let ((version, unix_origin), mut rest): ((u32, f64), _) = postcard::take_from_bytes(&bytes)?;
        ensure!(
            version == FORMAT_VERSION,
            "{path:?} has format version {version}; expected {FORMAT_VERSION}"
        );
        let mut events = Vec::new();
        // A truncated history lacks `Event::Finished`, which the checker reports.
        while let Ok((event, next)) = postcard::take_from_bytes(rest) {
            events.push(event);
            rest = next;
        }
        Ok(Self { unix_origin, events })
    }

    pub fn list_calls(&self) -> impl Iterator<Item = &Call> {
        self.events.iter().filter_map(|event| if let Event::Call(call) = event { Some(call) } else { None })
    }

    pub fn convert_to_unix_time(&self, time: Time) -> f64 {
        self.unix_origin + time as f64 / NANOSECONDS_PER_SECOND
    }

    pub fn convert_from_unix_time(&self, unix_time: f64) -> Time {
        ((unix_time - self.unix_origin) * NANOSECONDS_PER_SECOND) as Time
    }
}

pub struct Recorder {
    origin: Instant,
    output: Mutex<BufWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create history {path:?}"))?;
        let output =
            postcard::to_io(&(FORMAT_VERSION, get_unix_time()), BufWriter::with_capacity(1 << 20, file))?;
        Ok(Self { origin: Instant::now(), output: Mutex::new(output) })
    }

    pub fn get_time(&self) -> Time {
        self.origin.elapsed().as_nanos() as Time
    }

    pub fn record_event(&self, event: &Event) {
        postcard::to_io(event, &mut *self.output.lock()).expect("cannot write the history");
    }

    pub fn flush_events(&self) -> Result<()> {
        self.output.lock().flush().context("cannot write the history")
    }
}
