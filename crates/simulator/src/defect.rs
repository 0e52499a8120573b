//! The safety rules that a run can remove.

use stripefs_protocol::defect::CodingDefect;

/// A safety rule to remove from the production code, which a checker must then notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Defect {
    SkipFence,
    SkipReadConfirmation,
    AcknowledgeBeforeFlush,
    SkipSwapEpochCheck,
    SkipLeaseRecallWait,
    SkipLeaseGracePeriod,
    SkipEvictionWait,
    SkipMetadataCheck,
    SkipCloneCheck,
    TrustRestartedDisk,
    /// A cancelled caller waits for the lifetime of a first attempt, instead of the real expiry.
    FixedCancellationWait,
    ReplaceLastCompleteMember,
    UseDrainedTargets,
    KeepPoolFull,
    SkipChunkVerification,
    SkipOutageSurvey,
    SkipServerDiscovery,
    SkipLeaderPageRecallWait,
    SkipPageRecallWait,
    SkipSubscriptionHandover,
    SkipChangeLog,
    SendReferenceEarly,
    KeepGeneration,
    KeepFencedFragments,
    AcceptFencedFill,
    ListBeforeFence,
    ListWhileIncomplete,
    SweepAboveFence,
    SkipSweep,
    FinishPartialSync,
    SkipFrozenObjects,
    KeepSyncProgress,
    SkipRestartSync,
    AbortWithoutReturn,
    FreeLiveCodeword,
    ReadMissingAsHole,
    FailReadAtOnce,
}

impl Defect {
    pub(crate) fn get_coding_defect(self) -> Option<CodingDefect> {
        Some(match self {
            Self::SendReferenceEarly => CodingDefect::SendReferenceEarly,
            Self::KeepGeneration => CodingDefect::KeepGeneration,
            Self::KeepFencedFragments => CodingDefect::KeepFencedFragments,
            Self::AcceptFencedFill => CodingDefect::AcceptFencedFill,
            Self::ListBeforeFence => CodingDefect::ListBeforeFence,
            Self::ListWhileIncomplete => CodingDefect::ListWhileIncomplete,
            Self::SweepAboveFence => CodingDefect::SweepAboveFence,
            Self::SkipSweep => CodingDefect::SkipSweep,
            Self::FinishPartialSync => CodingDefect::FinishPartialSync,
            Self::SkipFrozenObjects => CodingDefect::SkipFrozenObjects,
            Self::KeepSyncProgress => CodingDefect::KeepSyncProgress,
            Self::SkipRestartSync => CodingDefect::SkipRestartSync,
            Self::AbortWithoutReturn => CodingDefect::AbortWithoutReturn,
            Self::FreeLiveCodeword => CodingDefect::FreeLiveCodeword,
            Self::ReadMissingAsHole => CodingDefect::ReadMissingAsHole,
            Self::FailReadAtOnce => CodingDefect::FailReadAtOnce,
            _ => return None,
        })
    }
}
