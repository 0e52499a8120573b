//! The settings of a storage server.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use stripefs_archive::TierOpener;
use stripefs_layout::MIB;
use stripefs_protocol::inventory::LearnedSettings;
use stripefs_protocol::metadata::FinalCounter;
use stripefs_replication::Defect;
use stripefs_source_tree::{PosixTree, SourceTree};

#[derive(Clone, Debug)]
pub struct StorageOptions {
    /// Identifies the server across restarts and disk replacements.
    pub name: String,
    /// The address at which other nodes reach the server.
    pub address: SocketAddr,
    /// No two replicas of an object are placed in one failure domain.
    pub failure_domain: String,
    pub pool: Option<String>,
    /// The configured directories that could not be opened, for `status` to report.
    pub omitted_targets: Vec<String>,
    /// Some of those are still being opened.
    pub has_pending_targets: bool,
    /// What earlier processes have recorded about the disks. Without it, a restart proves less.
    pub final_counters: Vec<FinalCounter>,
    /// For a restore of the metadata.
    pub learned_settings: LearnedSettings,
    /// Bytes per second of file data that the server receives, and as many that it sends.
    pub bandwidth_limit: Option<NonZeroU64>,
    /// An unused replica leaves memory after this.
    pub idle_timeout: Duration,
    /// The scrub verifies every stored byte within this.
    pub scrub_period: Duration,
    /// The longest pause of the scrub after a pass that has verified all data.
    pub scrub_interval: Duration,
    /// Bytes per second and target. The scrub is faster if `scrub_period` requires that.
    pub min_scrub_rate: u64,
    /// An overwritten codeword is freed after one to two times this, so that few running reads must start again.
    pub free_delay: Duration,
    pub tier_opener: TierOpener,
    /// Has the sources of imports.
    pub source_tree: Arc<dyn SourceTree>,
    /// For testing the checkers; see [`Defect`].
    pub defect: Option<Defect>,
    pub page_lease_defect: Option<PageLeaseDefect>,
}

/// A rule of page leases to break, which tests the checkers. It has no effect without the feature `fault-injection`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageLeaseDefect {
    /// A coordinator answers a writer before the holders have acknowledged.
    SkipRecallWait,
    /// A new primary does not learn the subscriptions of the old one.
    SkipHandover,
    /// A primary does not remember the changes that a dead writer has not published.
    SkipChangeLog,
    /// A member that a later epoch has fenced keeps confirming its watches.
    SkipWatchFence,
    /// A watch outlasts its generation.
    SkipWatchGeneration,
}

impl StorageOptions {
    /// Returns the defaults, with the server as its own failure domain.
    pub fn new(name: String, address: SocketAddr) -> Self {
        Self {
            failure_domain: name.clone(),
            name,
            address,
            pool: None,
            omitted_targets: Vec::new(),
            has_pending_targets: false,
            final_counters: Vec::new(),
            learned_settings: LearnedSettings::default(),
            bandwidth_limit: None,
            idle_timeout: Duration::from_secs(10),
            scrub_interval: Duration::from_secs(3600),
            scrub_period: Duration::from_hours(14 * 24),
            min_scrub_rate: 16 * MIB,
            free_delay: Duration::from_secs(2),
            tier_opener: TierOpener::default(),
            source_tree: Arc::new(PosixTree),
            defect: None,
            page_lease_defect: None,
        }
    }

    pub(crate) fn has_defect(&self, defect: PageLeaseDefect) -> bool {
        cfg!(feature = "fault-injection") && self.page_lease_defect == Some(defect)
    }
}
