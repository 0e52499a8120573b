//! What a request is queued as.

use stripefs_layout::KIB;
use stripefs_protocol::metadata::JobShare;
use stripefs_protocol::storage::CopyPriority;

/// An application's request with at most this much file data never waits for credit.
pub const MAX_SMALL_BYTES: u64 = 16 * KIB;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// The calls of programs, and the copies that they wait for.
    Application,
    /// Writes that are forwarded to a migration's destinations.
    Forward,
    Forced,
    Repair,
    Restore,
    Drain,
    Rebalance,
    Scrub,
}

impl Class {
    pub(crate) const COUNT: usize = Self::Scrub as usize + 1;

    pub(crate) fn get_weight(self) -> u64 {
        match self {
            // A write can have two destinations, and is not slowed down if they lag.
            Self::Forward | Self::Forced => 32,
            Self::Application | Self::Repair => 16,
            Self::Restore | Self::Drain => 8,
            Self::Rebalance => 2,
            Self::Scrub => 1,
        }
    }

    pub(crate) fn is_background(self) -> bool {
        self > Self::Forced
    }
}

impl From<CopyPriority> for Class {
    fn from(priority: CopyPriority) -> Self {
        match priority {
            CopyPriority::Blocking => Self::Application,
            CopyPriority::Forced => Self::Forced,
            CopyPriority::Repair => Self::Repair,
            CopyPriority::Restore => Self::Restore,
            CopyPriority::Drain => Self::Drain,
            CopyPriority::Rebalance | CopyPriority::Verification => Self::Rebalance,
        }
    }
}

/// The requests of one flow keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow {
    pub class: Class,
    /// Without one, the client counts as a job of its own.
    pub job: Option<JobShare>,
    /// Any number that distinguishes the clients of one queue.
    pub client: u64,
    /// Any number that distinguishes a client's files, or their objects or shards.
    pub file: u64,
}

impl Flow {
    /// Returns a flow of this node itself.
    pub fn new(class: impl Into<Class>, file: u64) -> Self {
        Self { class: class.into(), job: None, client: 0, file }
    }

    /// Returns a flow of a client's own writes. Each number of earlier attempts gets an equal share of the credit, so a
    /// write does not wait behind all others once for each attempt.
    pub fn for_attempt(file: u64, attempt_count: u64) -> Self {
        Self::for_client(attempt_count, file)
    }

    pub fn for_client(client: u64, file: u64) -> Self {
        Self { class: Class::Application, job: None, client, file }
    }

    pub fn with_job(self, job: Option<JobShare>) -> Self {
        Self { job, ..self }
    }
}
