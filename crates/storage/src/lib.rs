//! The storage server: it runs the replicas of its targets, copies data from other servers, and scrubs.
//!
//! The protocol is in `stripefs-replication`. This crate connects it to disks, the network and a clock.

mod archive;
mod backing;
mod client_read;
mod client_requests;
mod compare;
mod completions;
mod controller_link;
mod copy;
mod damage;
mod driver;
mod holes;
mod inventory;
mod io_class;
mod link_check;
mod node;
mod node_meter;
mod options;
mod page_leases;
mod read_only_lease;
mod read_queue;
mod recode;
mod references;
mod registration;
mod repair;
mod scrub;
mod server;
mod shards;
mod space;
mod stall;
mod target;
mod traffic;
mod uncommitted;
mod version;
mod write_admission;

pub use completions::batch_completions;
pub use options::{PageLeaseDefect, StorageOptions};
pub use server::{StartError, StorageServer};
pub use stripefs_replication::Defect;
