//! The interface to a store of objects, and its implementations.

mod http;
pub mod keys;
#[cfg(any(test, feature = "testing"))]
pub mod memory;
pub mod opener;
mod repetition;
pub mod store;

use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::Result;

/// The names of the entries directly in a directory, with the size of each that is an object.
pub type Listing = Vec<(String, Option<u64>)>;

/// Keys are paths with `/` as the separator. A directory is a key prefix, without the trailing `/`.
pub trait Tier: Send + Sync + 'static {
    /// Creates or replaces an object atomically. It is durable when this returns.
    fn write_object<'a>(&'a self, key: &'a str, data: Bytes) -> BoxFuture<'a, Result<()>>;

    /// Returns an object, or the part of the non-empty `range` that it has. `None` if it does not exist.
    fn read_object<'a>(
        &'a self,
        key: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>>;

    fn list_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<Listing>>;

    /// Deletes everything under `directory`, which need not exist.
    fn delete_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>>;
}
