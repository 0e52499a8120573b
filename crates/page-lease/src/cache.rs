//! The interface of the cache that a page lease protects.

use std::ops::Range;

use futures::future::BoxFuture;

/// What a kernel must forget. It can be more than has changed, and can include this client's own changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageRecall {
    /// The pages to write back and drop. `0..u64::MAX` is the whole file.
    pub ranges: Vec<Range<u64>>,
    /// A size that the file has reached.
    pub size: Option<u64>,
    /// A truncate may have cut the file to this offset, so the size can be lower than before.
    pub truncate_offset: Option<u64>,
    /// The lease has expired. A recall with a size follows once it is renewed.
    pub is_lost: bool,
}

/// The cache that a `PageLease` protects.
pub trait PageCache: Send + Sync + 'static {
    /// Must not block. The end of the future acknowledges the recall, and several may run at once.
    ///
    /// Other clients' changes wait for the future. So it may wait for `PageLease::read_pages`, for
    /// `File::write_back` and for queries, but not for any other change.
    fn invalidate(&self, recall: PageRecall) -> BoxFuture<'static, ()>;
}
