//! The log: batches of operations and their file data, appended to segment files.

pub(super) mod batch;
pub(super) mod blob;
mod change_queue;
pub mod checksums;
pub mod device_windows;
mod flush;
pub(super) mod pipeline;
pub(super) mod read_history;
pub(super) mod recovery;
pub(super) mod segment_file;
pub(super) mod segment_reader;
pub(super) mod segments;
pub(super) mod writer;
