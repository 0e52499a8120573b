//! Terminal output, stop signals, and the syntax of sizes and host lists.

pub mod host_list;
pub mod output;
pub mod signals;
pub mod size;
