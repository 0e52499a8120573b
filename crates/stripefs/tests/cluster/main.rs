//! Tests on real processes and mounts. They are one binary, because each binary takes long to link.

mod archive;
mod archive_verification;
mod bench;
mod cli;
mod coded;
mod disk_faults;
mod extraction;
mod fixture;
mod flash;
mod fsck;
mod lifecycle;
mod machines;
mod metadata_restore;
mod migration;
mod monitoring;
mod old_state;
mod recovery;
mod release_fixture;
mod restripe;
mod rolling_restart;
mod scheduling;
mod setup;
mod space;
mod status;
#[allow(dead_code, reason = "the mount tests use the rest")]
#[path = "../mount/system_calls.rs"]
mod system_calls;
mod tier_keys;
mod upgrade;
mod workload;
