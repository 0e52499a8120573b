//! The methods that answer requests. A read is linearizable if its caller has confirmed the leadership first.

mod administration;
pub(crate) mod appends;
mod codewords;
mod consistency;
mod copy_count;
pub(crate) mod layout;
mod pool_usage;
pub(crate) mod registration;
mod scheduling;
mod server;
mod status;
mod stop_check;
mod striping;
mod totals;
pub(crate) mod trash;
pub(crate) mod trash_shortages;
mod truncated_files;
pub(crate) mod unlinked_files;
