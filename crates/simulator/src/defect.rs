//! The safety rules that a run can remove.

use clap::ValueEnum;
use clap::builder::{PossibleValuesParser, TypedValueParser};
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
    /// The leader extends the leases of a poll without a quorum.
    SkipPollConfirmation,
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
    SkipWatchFence,
    SkipWatchGeneration,
    /// No client closes a session, which also releases the retained files of an expired one.
    SkipSessionClose,
    /// A restore of the metadata takes the tier for empty.
    SkipTierListing,
    /// A restore of the metadata gets no references and no fragments.
    SkipIndexListing,
    /// A reconciler sets no timer for the seal of its file.
    SkipSealTimer,
    /// The source of an import changes a file's content, but not its times.
    HideSourceChange,
    /// Each leader expires the trash by its own retention.
    UseOwnRetention,
    ExpireNonEmptyDirectory,
    EvictDamagedFile,
    #[value(skip)]
    Coding(CodingDefect),
}

impl Defect {
    /// Also accepts the names of [`CodingDefect`].
    pub fn create_parser() -> impl TypedValueParser<Value = Self> {
        let own_names = Self::value_variants().iter().filter_map(Self::to_possible_value);
        let coding_names = CodingDefect::value_variants().iter().filter_map(CodingDefect::to_possible_value);
        PossibleValuesParser::new(own_names.chain(coding_names)).try_map(|name| {
            Self::from_str(&name, false).or_else(|_| CodingDefect::from_str(&name, false).map(Self::Coding))
        })
    }

    pub(crate) fn get_coding_defect(self) -> Option<CodingDefect> {
        if let Self::Coding(defect) = self { Some(defect) } else { None }
    }
}
