//! Tests of the metadata service on the in-memory store, in virtual time.

mod admission;
mod disk_failure;
mod file_locks;
mod fixture;
mod linux_comparison;
mod namespace;
mod overload;
mod retries;
mod sessions;
