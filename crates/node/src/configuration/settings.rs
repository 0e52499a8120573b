//! The tables of the configuration file, whose keys are also command-line flags.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::{Bandwidth, MetricsAddress};

pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Defines a table of optional settings, each of which is also a command-line flag that overrides it.
macro_rules! define_settings {
    ($name:ident { $($(#[$attribute:meta])* $field:ident: $type:ident<$item:ty>,)* }) => {
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            $(
                $(#[$attribute])*
                #[serde(skip_serializing_if = "is_default")]
                pub $field: $type<$item>,
            )*
        }

        impl $name {
            pub fn apply_overrides(&mut self, overrides: Self) {
                $(if !is_default(&overrides.$field) {
                    self.$field = overrides.$field;
                })*
            }
        }
    };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

define_settings!(ProcessSettings {
    /// Worker threads [default: the CPU count, at most 16]
    #[arg(long = "threads", value_name = "COUNT")]
    thread_count: Option<NonZeroUsize>,
    /// A level, or a list such as info,stripefs_storage=debug [default: warn,stripefs=info]
    #[arg(long, value_name = "FILTER", env = "STRIPEFS_LOG")]
    log_filter: Option<String>,
    /// The format of the log on standard error [default: text]
    #[arg(long, value_name = "FORMAT")]
    log_format: Option<LogFormat>,
    /// Serve Prometheus metrics; without a port, on the first free one from 9740 (metadata), 9750 (storage) or 9760 (mount)
    #[arg(long, value_name = "IP[:PORT]")]
    metrics_address: Option<MetricsAddress>,
    /// A file that the process locks while it runs, and writes its ID to once it is ready
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
});

define_settings!(MetadataSettings {
    /// The address at which this replica listens and other nodes reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// The directory of the replica's log and state
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Treat root on client nodes as `nobody`; set it on all replicas [default: true]
    #[arg(long, value_name = "BOOL")]
    squash_root: Option<bool>,
    /// How long a migration backs off from its file's writes before it aborts [default: 21600]
    #[arg(long = "hot-file-timeout", value_name = "SECONDS")]
    hot_file_timeout_seconds: Option<u32>,
    /// How long after its last change a file is repacked, if that makes it smaller [default: 86400]
    #[arg(long = "repack-age", value_name = "SECONDS")]
    repack_age_seconds: Option<u32>,
    /// How long a removed file can be recovered; 0 turns the trash off; the longest of all replicas applies [default: 86400]
    #[arg(long = "trash-retention", value_name = "SECONDS")]
    trash_retention_seconds: Option<u32>,
    /// A directory that is the archive tier until `tier configure` sets one; set it on all replicas
    #[arg(long, value_name = "DIR")]
    default_tier: Option<PathBuf>,
    /// How often the leader writes a metadata backup to the archive tier; 0 is never [default: 3600]
    #[arg(long = "backup-interval", value_name = "SECONDS")]
    backup_interval_seconds: Option<u32>,
    /// How many metadata backups the archive tier keeps [default: 24]
    #[arg(long, value_name = "COUNT")]
    backup_count: Option<NonZeroU32>,
    /// Makes placement repeat in each run of a test [default: random]
    #[arg(long, value_name = "NUMBER")]
    placement_seed: Option<u32>,
});

define_settings!(ServerSettings {
    /// The address at which this server listens and other nodes reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// An existing directory on one disk; list or repeat it for each disk
    #[arg(long = "target", value_name = "DIR", num_args = 1..)]
    targets: Vec<PathBuf>,
    /// Identifies the server across restarts [default: the name in its credential]
    #[arg(long)]
    name: Option<String>,
    /// No two copies of an object share a failure domain [default: the server's IP address]
    #[arg(long, value_name = "NAME")]
    failure_domain: Option<String>,
    /// The most space that each target may use [default: its file system]
    #[arg(long = "capacity", value_name = "SIZE", value_parser = stripefs_terminal::size::parse_size)]
    #[serde(deserialize_with = "stripefs_terminal::size::deserialize_size")]
    capacity_bytes: Option<u64>,
    /// Turn off direct writes, and keep this much of each target's newest data in the page cache
    #[arg(long = "write-cache", value_name = "SIZE", value_parser = stripefs_terminal::size::parse_size)]
    #[serde(deserialize_with = "stripefs_terminal::size::deserialize_size")]
    write_cache_bytes: Option<u64>,
    /// An existing directory on a flash device, from which the targets confirm writes before their hard disks have them
    #[arg(long, value_name = "DIR")]
    flash_directory: Option<PathBuf>,
    /// The most space that all targets together may use there [default: 256M for each]
    #[arg(long = "flash-capacity", value_name = "SIZE", value_parser = stripefs_terminal::size::parse_size)]
    #[serde(deserialize_with = "stripefs_terminal::size::deserialize_size")]
    flash_capacity_bytes: Option<u64>,
    /// The pool that `setstripe -p` and `migrate -p` select
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// Caps the file data that the server receives and sends, each in MiB/s unless it has a suffix
    #[arg(long, value_name = "RATE")]
    bandwidth_limit: Option<Bandwidth>,
    /// The scrub verifies every stored byte within this many days [default: 14]
    #[arg(long, value_name = "DAYS")]
    scrub_period_days: Option<NonZeroU32>,
});

define_settings!(MountSettings {
    /// An existing directory
    #[arg(value_name = "MOUNT_POINT")]
    mount_point: Option<PathBuf>,
    /// Mount options, separated by commas
    #[arg(short = 'o', long, value_name = "OPTIONS", value_delimiter = ',')]
    options: Vec<String>,
});
