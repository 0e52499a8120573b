//! `stripefs bench`, and the verifiable workloads that `stripefs demo` and the benchmarks in `examples/` share.

mod command;
mod node_usage;
mod part;
mod rendezvous;
mod report;
mod run_directory;
mod scenarios;
mod settings;
mod simulated_client;
mod statistics;
pub mod workload;

pub use command::BenchArguments;
