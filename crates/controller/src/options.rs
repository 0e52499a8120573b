//! The settings of a controller.

use std::time::Duration;

use stripefs_planning::cluster::SpaceDefect;
use stripefs_planning::groups::CodingPolicy;
use stripefs_protocol::archive::TierLocation;

/// A safety rule to break on purpose.
#[cfg(feature = "fault-injection")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RollbackDefect {
    /// Ignores the evidence that the metadata was rolled back.
    SkipMetadataCheck,
    /// Lets a copy of a running server replace it.
    SkipCloneCheck,
    /// Relies on a restarted disk alone.
    TrustRestartedDisk,
}

#[derive(Clone, Debug)]
pub struct ControllerOptions {
    /// The smallest write set that takes writes. With 1, writes continue on one disk when no other failure
    /// domain is available, and the loss of that disk loses them.
    pub min_copies: u8,
    /// How often the shards of a file that is being written are swept for garbage.
    pub sweep_interval: Duration,
    pub coding: CodingPolicy,
    /// How long a failed replica may take to return before its data is rebuilt from the other copies.
    pub repair_grace_period: Duration,
    /// How long after its last writer leaves a file is sealed.
    pub seal_delay: Duration,
    /// How many large files of one priority may be copied from or to one target at once.
    pub target_slot_count: u16,
    /// How many migrations may begin each second while clients use the metadata service, unless it is congested.
    pub busy_migration_rate: u32,
    /// How many files each scan (of a target, of the migration queue, of unfinished work) handles at once.
    pub scan_concurrency: usize,
    /// How long after its first back-off a migration that is still backed off aborts.
    pub hot_file_timeout: Duration,
    /// How long the record of a finished or aborted migration is kept.
    pub migration_retention: Duration,
    /// The interval between searches of a target for replicas that no layout references. A target is also
    /// searched after each registration.
    pub orphan_scan_interval: Duration,
    /// How long after its last change a file is repacked, if large codewords would make it smaller.
    pub repack_age: Duration,
    /// A repack starts by itself only if it frees this many bytes.
    pub min_repack_bytes: u64,
    /// The archive tier, unless an administrator configures one.
    pub default_tier: Option<TierLocation>,
    /// The interval between searches of the archive tier for copies that no file references.
    pub tier_search_interval: Duration,
    /// The bytes of a file that each object of a new archive copy covers. At most 64 MiB.
    pub archive_chunk_size: u32,
    /// Derives the random choices of placement from this and the file's ID, so that a test's placement repeats.
    pub placement_seed: Option<u64>,
    /// Swaps on a readiness report from any epoch, and frees the sources on the strength of it. This loses
    /// acknowledged writes.
    #[cfg(feature = "fault-injection")]
    pub skips_swap_epoch_check: bool,
    /// Releases a file without reading the chunks of its archive copy. This loses data if one is damaged.
    #[cfg(feature = "fault-injection")]
    pub skips_chunk_verification: bool,
    /// Counts an object once for each member that is offline, and no file as unavailable.
    #[cfg(feature = "fault-injection")]
    pub skips_outage_survey: bool,
    /// Reports a server as up before this leader has heard from it.
    #[cfg(feature = "fault-injection")]
    pub skips_server_discovery: bool,
    /// Panics if a file has work, but no call, timer or reason to wait.
    #[cfg(feature = "fault-injection")]
    pub checks_liveness: bool,
    /// Sets no timer for the seal of a file, which that check must notice.
    #[cfg(feature = "fault-injection")]
    pub skips_seal_timer: bool,
    /// Backs off without cause, about once in this many steps of a mirroring migration.
    #[cfg(feature = "fault-injection")]
    pub random_back_off_interval: Option<u64>,
    /// Queues a recode without cause, about once in this many changes of a file that clients use.
    #[cfg(feature = "fault-injection")]
    pub random_recode_interval: Option<u64>,
    /// Has no effect without the `fault-injection` feature.
    pub space_defect: Option<SpaceDefect>,
    #[cfg(feature = "fault-injection")]
    pub rollback_defect: Option<RollbackDefect>,
}

impl Default for ControllerOptions {
    fn default() -> Self {
        Self {
            min_copies: 2,
            sweep_interval: Duration::from_secs(600),
            coding: CodingPolicy::default(),
            repair_grace_period: Duration::from_secs(300),
            seal_delay: Duration::from_secs(5),
            target_slot_count: 4,
            busy_migration_rate: 500,
            scan_concurrency: 1024,
            hot_file_timeout: Duration::from_secs(6 * 3600),
            migration_retention: Duration::from_secs(3600),
            orphan_scan_interval: Duration::from_secs(6 * 3600),
            repack_age: Duration::from_secs(24 * 3600),
            min_repack_bytes: 16 << 20,
            default_tier: None,
            tier_search_interval: Duration::from_secs(24 * 3600),
            archive_chunk_size: 16 << 20,
            placement_seed: None,
            #[cfg(feature = "fault-injection")]
            skips_swap_epoch_check: false,
            #[cfg(feature = "fault-injection")]
            skips_chunk_verification: false,
            #[cfg(feature = "fault-injection")]
            skips_outage_survey: false,
            #[cfg(feature = "fault-injection")]
            skips_server_discovery: false,
            #[cfg(feature = "fault-injection")]
            checks_liveness: false,
            #[cfg(feature = "fault-injection")]
            skips_seal_timer: false,
            #[cfg(feature = "fault-injection")]
            random_back_off_interval: None,
            #[cfg(feature = "fault-injection")]
            random_recode_interval: None,
            space_defect: None,
            #[cfg(feature = "fault-injection")]
            rollback_defect: None,
        }
    }
}
