//! Verifiable file content and its I/O, for `demo`, `bench` and the benchmarks.

mod content;
mod record_file;

pub use content::{count_wrong_bytes, derive_seed, generate_block};
pub use record_file::RecordFile;
