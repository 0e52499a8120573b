//! Tests of `RaftStore` with several replicas in one process.

mod addresses;
mod cluster;
mod leadership;
mod membership;
mod recovery;
mod storage;
