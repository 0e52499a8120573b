//! Removes one rule of coded files on purpose, so that the simulator can show that its checkers notice.
//!
//! Several nodes keep some of these rules together. The simulator runs all nodes on one thread, so the defect
//! belongs to the thread. Without the feature `fault-injection`, none can be set and each test is a constant.

#[cfg(feature = "fault-injection")]
thread_local! {
    pub static INJECTED_DEFECT: std::cell::Cell<Option<CodingDefect>> = const { std::cell::Cell::new(None) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "fault-injection", derive(clap::ValueEnum))]
pub enum CodingDefect {
    /// A reference is sent once k of its fragments are durable.
    SendReferenceEarly,
    /// A shard gets a new location or fence within the current generation.
    KeepGeneration,
    /// A retry does not send the fragments again that are below their shard's fence.
    KeepFencedFragments,
    /// A primary takes a coded fill from an earlier generation.
    AcceptFencedFill,
    /// References are listed before the object has committed the fence's generation.
    ListBeforeFence,
    ListWhileIncomplete,
    /// A sync also deletes the unreferenced fragments at or above its fence.
    SweepAboveFence,
    /// A sync deletes nothing.
    SkipSweep,
    /// A sync ends with its first object.
    FinishPartialSync,
    /// A sync ends without the frozen objects.
    SkipFrozenObjects,
    /// An object that was synced under an earlier fence or location counts as synced.
    KeepSyncProgress,
    /// A new registration of a shard's server starts no sync.
    SkipRestartSync,
    /// An abort drops the destination without moving its fragments back.
    AbortWithoutReturn,
    /// An overwrite of any part of a codeword frees it.
    FreeLiveCodeword,
    /// The first dead part of a shared codeword frees it.
    FreeSharedCodeword,
    /// The listing of one object decides which shared codewords are garbage.
    SweepSharedCodeword,
    ReadMissingAsHole,
    /// A read that lacks fragments fails without asking for newer references.
    FailReadAtOnce,
    /// A primary commits a recoded range although a write has changed it since its read.
    RecodeChangedRange,
    /// A recode ends with its first object.
    FinishPartialRecode,
    /// A sync deletes a surplus fragment although a regular one is missing.
    DeleteNeededSurplus,
    /// A writer frees a surplus fragment before the last regular one is durable.
    FreeSurplusEarly,
}

impl CodingDefect {
    #[inline]
    pub fn is_injected(self) -> bool {
        #[cfg(feature = "fault-injection")]
        return INJECTED_DEFECT.get() == Some(self);
        #[cfg(not(feature = "fault-injection"))]
        false
    }
}
