//! The inputs of one exploration.

use crate::kernel_inode::HandleUse;

/// The length of each `WRITE` request. It exceeds `REQUEST_PAGE_COUNT`, so each may be continued.
pub(super) const REQUEST_LENGTH: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Syscall {
    Open(HandleUse),
    /// `O_CREAT` for a name that another mount has just created.
    Create(HandleUse),
    Close(HandleUse),
    Write {
        offset: u64,
        request_count: u64,
    },
    /// `O_DIRECT` through AIO. It outlives the inode lock unless it extends.
    AsynchronousWrite {
        offset: u64,
        request_count: u64,
    },
    /// `RWF_APPEND` through a descriptor without `O_APPEND`.
    Append {
        request_count: u64,
    },
    Truncate {
        size: u64,
    },
    /// It keeps the mode, and so also stands for `utimensat` and `link`.
    Chmod,
    Allocate {
        end: u64,
    },
    Stat,
    SeekToEnd,
}

/// A change by another mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RemoteChange {
    Write { end: u64 },
    Truncate { size: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// A request gets an error or is cancelled, before or after its commit.
    RequestFailure,
    NotificationFailure,
    LeaseLoss,
    /// It happens only while the worker serves no request, but replies may be unapplied.
    WorkerReplacement,
}

/// Disables one safeguard, by omitting or falsifying a call of `CacheState`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Defect {
    /// An extension counts as applied without a notification.
    AssumeExtension,
    /// A failed notification counts as a raise.
    IgnoreFailedRaise,
    /// The state of a closed file is dropped with its forced reply.
    ForgetClosedFileReply,
    /// The end of the wait for a marker counts as evidence.
    AssumeForcedReply,
    /// A recall is acknowledged although an overtaken extension is unapplied.
    AcknowledgeBeforeExtension,
    /// A forced reply replaces the inflated size of a file with readers before an update has taken the lease.
    SkipLeaseBeforeChmod,
    /// The reply to `CREATE` has no record.
    ForgetCreation,
    /// The mount never takes the inode lock.
    SkipLockCall,
    /// The next worker gets no record of the latest reply.
    ForgetReplyRecord,
    /// A size change that ends between its commit and its reply requests no update.
    IgnoreInterruptedChange,
    /// An inflation leaves the replies in flight valid if the size is inflated already.
    SkipInflationDisplacement,
    /// A write that seems to be an overwrite waits for no measurement.
    SkipMeasurement,
    /// A lost lease inflates the size whatever reply is unapplied.
    InflateBeforeForcedReply,
}

/// A case in which the product is known to violate an invariant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Exception {
    /// A remote write sends no recall if it ends within a local extension, which the kernel may still lack.
    WriteBeforeEarlyRaise,
    /// A forced reply is applied after the loss of the lease, or a truncate or `CREATE` replaces the inflated size.
    UnleasedForcedReply,
    /// A remote truncate overlaps a local write or allocation, whose raise follows the refresh.
    TruncateBesideExtension,
    /// A remote truncate returns without a recall, and an earlier extension is applied after the next refresh.
    UnleasedTruncate,
    /// The notification of an update follows the forced reply that has ended that update.
    ObsoleteRaise,
    /// While the kernel's size is unknown, a local size change defers even the update for a remote extension.
    DeferredExtension,
    /// The lease ends between the choice of an inflation and its notification.
    LeaseLossDuringInflation,
    /// A caller applies the previous worker's extension after the next worker's refresh.
    ExtensionOfPreviousWorker,
    /// An append at the inflated size returns after the refresh that has not waited for it.
    OvertakenInflatedAppend,
}

/// What the order of a reproducer consists of. A number is a thread's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    /// The thread sends the first request of a call.
    Start(usize),
    /// The mount has recorded the thread's write, and may yet wait for a limit.
    StoredWrite(usize),
    Reply(usize),
    ErrorReply(usize),
    Return(usize),
    RemoteCommit,
    RemoteReturn,
    WorkerReplacement,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Scenario {
    pub(super) initial_size: u64,
    /// Each is opened by another thread, so two for writing inflate the size.
    pub(super) initial_handles: Vec<HandleUse>,
    /// The calls of each thread.
    pub(super) programs: Vec<Vec<Syscall>>,
    /// They run one after the other.
    pub(super) remote_changes: Vec<RemoteChange>,
    /// It happens at most once.
    pub(super) fault: Option<Fault>,
    pub(super) defects: Vec<Defect>,
    pub(super) disallowed_exception: Option<Exception>,
    /// A defect's violation counts only after these events have happened in this order. A remote change waits for those
    /// before it.
    pub(super) required_order: Vec<Event>,
}

impl Scenario {
    pub(super) fn has_defect(&self, defect: Defect) -> bool {
        self.defects.contains(&defect)
    }

    pub(super) fn allows_exception(&self, exception: Exception) -> bool {
        self.disallowed_exception != Some(exception)
    }
}
