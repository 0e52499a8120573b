//! Tests on real processes and mounts. They are one binary, because each binary takes long to link.

mod archive;
mod bench;
mod cli;
mod disk_faults;
mod fixture;
mod lifecycle;
mod migration;
mod recovery;
mod restripe;
mod s3_server;
mod scheduling;
mod workload;
