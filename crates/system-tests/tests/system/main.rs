//! Runs the client against the real servers in one process, in virtual time, and forces the
//! interleavings that random faults rarely produce.

mod append;
mod append_failures;
mod archive;
mod cache;
mod cancellation;
mod capabilities;
mod clock_steps;
mod coded;
mod concurrent_names;
mod failures;
mod files;
mod fixture;
mod flow_control;
mod fragmented_restore;
mod fragments;
mod frequent_truncates;
mod hot_files;
mod inventory;
mod no_spare_domain;
mod old_state;
mod own_changes;
mod page_leases;
mod paths;
mod quotas;
mod rebalance;
mod restripe;
mod scale;
mod scrub;
mod sessions;
mod shard_syncs;
mod slow_disks;
mod space;
mod status;
mod upgrade;
mod worker;
