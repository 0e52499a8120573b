//! Page leases, under which a mount's kernel keeps a file's size and pages. `docs/internals/leases.md` describes them.

mod state;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
pub(crate) use state::{LeaseState, ObjectReplies};
use stripefs_layout::{BootTime, FileId};
pub use stripefs_protocol::page_lease::PageLeaseLevel;
use stripefs_protocol::timing::PAGE_LEASE_MARGIN;

use crate::clock::shorten_by_rate_error;
use crate::context::Context;
pub use crate::open_file::PageOrigin;
use crate::open_file::{LeaseHolder, OpenFile};
use crate::{Client, Error, File, Result};

/// Returns the local time at which the invalidation must start, for a lease that a server extends by `duration`
/// from a time after `send_time`.
pub(crate) fn get_deadline(send_time: BootTime, duration: Duration) -> BootTime {
    send_time + shorten_by_rate_error(duration).saturating_sub(PAGE_LEASE_MARGIN)
}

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

/// The cache that a [`PageLease`] protects.
pub trait PageCache: Send + Sync + 'static {
    /// Must not block. The end of the future acknowledges the recall, and several may run at once.
    ///
    /// Other clients' changes wait for the future. So it may wait for [`PageLease::read_pages`], for
    /// [`File::write_back`] and for queries, but not for any other change.
    fn invalidate(&self, recall: PageRecall) -> BoxFuture<'static, ()>;
}

/// The holders of one client, by number.
#[derive(Default)]
pub(crate) struct LeaseHolders(Mutex<(u64, BTreeMap<u64, Weak<LeaseHolder>>)>);

/// Makes other clients' changes of one file wait for a [`PageCache`]. Dropping it releases it.
pub struct PageLease {
    context: Arc<Context>,
    file: FileId,
    cache: Arc<dyn PageCache>,
    /// `None` while it is released.
    holder: Mutex<Option<(u64, Arc<LeaseHolder>)>>,
}

impl PageLease {
    pub(crate) fn new(file: &OpenFile, cache: Arc<dyn PageCache>) -> Self {
        Self { context: file.context.clone(), file: file.id, cache, holder: Mutex::default() }
    }

    fn get_open_file(&self) -> Result<Arc<OpenFile>> {
        self.context.sessions.layout_locks.lock().get_file(self.file).ok_or(Error::Closed)
    }

    /// Returns the holder's number and its count of losses. The lease is continuous while both stay the same.
    async fn acquire_level(&self, level: PageLeaseLevel) -> Result<(u64, u64)> {
        loop {
            let (number, holder) = match &mut *self.holder.lock() {
                Some(holder) => holder.clone(),
                vacant => {
                    let holder = LeaseHolder::new(self.get_open_file()?, self.cache.clone());
                    let (last_number, holders) = &mut *self.context.lease_holders.0.lock();
                    *last_number += 1;
                    holders.insert(*last_number, Arc::downgrade(&holder));
                    vacant.insert((*last_number, holder)).clone()
                }
            };
            if let Some(loss_count) = holder.acquire_level(level).await? {
                return Ok((number, loss_count));
            }
        }
    }

    /// Returns once the lease covers `level`, which it then keeps until it is released. It waits neither for a
    /// writer nor for an invalidation, and sends no request while no other client may write.
    ///
    /// The client must have the file open, and the lease keeps it open.
    pub async fn acquire(&self, level: PageLeaseLevel) -> Result<()> {
        self.acquire_level(level).await.map(drop)
    }

    /// Ends the lease until the next [`Self::acquire`] or [`Self::read_pages`]. No change waits for it meanwhile.
    pub fn release(&self) {
        let Some((number, holder)) = self.holder.lock().take() else { return };
        self.context.lease_holders.0.lock().1.remove(&number);
        holder.release_lease();
    }

    /// Returns a size that includes every change that has returned, on any client.
    pub async fn get_size(&self) -> Result<u64> {
        let holder = self.holder.lock().clone();
        match holder.and_then(|(_, holder)| holder.get_granted_size()) {
            Some(size) => Ok(size),
            None => self.get_open_file()?.query_size().await,
        }
    }

    /// Like [`File::read_at`] on a handle of the leased file, but a later change of the result is recalled.
    pub async fn read_pages(
        &self,
        file: &File,
        level: PageLeaseLevel,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let level = level.max(PageLeaseLevel::Pages);
        let mut period = self.acquire_level(level).await?;
        loop {
            let data = file.read_at(offset, length).await?;
            // The invalidation after a loss does not wait for pending reads.
            if std::mem::replace(&mut period, self.acquire_level(level).await?) == period {
                return Ok(data);
            }
        }
    }
}

impl Drop for PageLease {
    fn drop(&mut self) {
        self.release();
    }
}

impl Client {
    /// Returns the time until the first page lease expires unless it is renewed, or `None` if none is held.
    /// Other clients wait `PAGE_LEASE_MARGIN` longer.
    #[doc(hidden)]
    pub fn get_page_lease_timeout(&self) -> Option<Duration> {
        let holders: Vec<_> =
            self.context.lease_holders.0.lock().1.values().filter_map(Weak::upgrade).collect();
        let deadline = holders.iter().filter_map(|holder| holder.get_deadline()).min()?;
        Some(deadline - self.context.runtime.get_boot_time())
    }
}
