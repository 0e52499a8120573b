//! Page leases, under which a mount's kernel keeps a file's size and pages. `docs/internals/leases.md` describes them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefs_layout::{FileId, MAX_FILE_SIZE};
use stripefs_page_lease::PageCache;
use stripefs_protocol::metadata::DelayCause;
use stripefs_protocol::page_lease::PageLeaseLevel;

use crate::context::Context;
use crate::open_file::{LeaseHolder, OpenFile};
use crate::slow_calls::Wait;
use crate::{Client, Error, File, Result};

/// Makes other clients' changes of one file wait for a [`PageCache`]. Dropping it releases it.
pub struct PageLease {
    context: Arc<Context>,
    file: FileId,
    cache: Arc<dyn PageCache>,
    /// `None` while it is released.
    holder: Mutex<Option<Arc<LeaseHolder>>>,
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
        let _wait = Wait::begin(DelayCause::Lease);
        loop {
            let holder = match &mut *self.holder.lock() {
                Some(holder) => holder.clone(),
                vacant => vacant.insert(LeaseHolder::new(self.get_open_file()?, self.cache.clone())).clone(),
            };
            if let Some(loss_count) = holder.acquire_level(level).await? {
                return Ok((holder.number, loss_count));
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

    /// Tells that a call waits for the lease. If that is lost, it is renewed before those of idle files.
    pub fn prioritize_renewal(&self) {
        let holder = self.holder.lock().clone();
        holder.inspect(|holder| holder.prioritize_renewal());
    }

    /// Returns once a recall may be waiting for a parked read. Writes wait for recalls, so that read must not wait for them.
    pub async fn wait_for_blocked_recall(&self) {
        let holder = self.holder.lock().clone();
        match holder {
            Some(holder) => holder.wait_for_blocked_recall().await,
            None => std::future::pending().await,
        }
    }

    /// Ends the lease until the next [`Self::acquire`] or [`Self::read_pages`]. No change waits for it meanwhile.
    pub fn release(&self) {
        let Some(holder) = self.holder.lock().take() else { return };
        self.context.lease_holders.remove_holder(holder.number);
        holder.release_lease();
    }

    /// Returns a size that includes every change that has returned, on any client.
    pub async fn get_size(&self) -> Result<u64> {
        let holder = self.holder.lock().clone();
        match holder.and_then(|holder| holder.get_granted_size()) {
            Some(size) => Ok(size),
            None => self.get_open_file()?.query_size().await,
        }
    }

    /// Like [`File::read_at`] on a handle of the leased file, but a later change of the result is recalled.
    ///
    /// A read of writable pages first waits for other clients' running overwrites, and those for their recalls. So an
    /// invalidation must omit the read's pages while a result of `park_read` exists. The data is fetched afterwards.
    pub async fn read_pages<G>(
        &self,
        file: &File,
        level: PageLeaseLevel,
        offset: u64,
        length: usize,
        mut park_read: impl FnMut() -> G,
    ) -> Result<Bytes> {
        let level = level.max(PageLeaseLevel::Pages);
        let mut period = self.acquire_level(level).await?;
        loop {
            let holder = self.holder.lock().clone();
            if level == PageLeaseLevel::WritablePages
                && let Some(holder) = holder.filter(|holder| !holder.excludes_other_writers())
            {
                let range = offset..offset.saturating_add(length as u64).min(MAX_FILE_SIZE);
                Box::pin(self.get_open_file()?.wait_for_overwrites(&holder, range, &mut park_read)).await?;
            }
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
        let deadline = self.context.lease_holders.get_first_deadline()?;
        Some(deadline - self.context.runtime.get_boot_time())
    }
}
