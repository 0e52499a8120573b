//! A model of a mount's kernel, which keeps one file's pages and size under a page lease.
//!
//! An observer that never pauses looks at that cache. Each look is recorded as a read that started with the oldest
//! mutation that had not returned, so the history is linearizable only if no returned change left the cache stale.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_client::{Client, Error, File, PageCache, PageLease, PageLeaseLevel, PageRecall, WaitPolicy};
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, PAGE_LEASE_MARGIN, WORKER_HEARTBEAT_INTERVAL};

use super::{
    CELL_COUNT, READ_MASK, READ_WEIGHTS, READ_WRITE_MASK, ROOT_USER, TestFile, Workload, convert_to_bytes,
};
use crate::history::{CELL_SIZE, Cell, Event, Operation, decode_cells};
use crate::platform::{Host, Time};

const CELLS_PER_PAGE: usize = 2;
const PAGE_COUNT: usize = CELL_COUNT / CELLS_PER_PAGE + 4;
const PAGE_LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A cached value, and the index of its last observation.
type Cached<T> = (T, Option<usize>);

#[derive(Default)]
struct CacheContent {
    pages: BTreeMap<usize, Cached<Vec<Cell>>>,
    /// The page that a fault is filling.
    locked_page: Option<usize>,
    size: Option<Cached<usize>>,
    /// Counts the losses of the whole cache, which end the queries that they overlap.
    loss_count: u64,
    /// This mount's own change is running, which no lease recalls.
    is_changing: bool,
    /// When the supervisor has replaced a silent worker and emptied the cache.
    supervisor_deadline: Option<Time>,
}

impl CacheContent {
    fn clear_cache(&mut self) {
        (self.size, self.loss_count) = (None, self.loss_count + 1);
        self.pages.clear();
    }
}

struct Inode {
    workload: Arc<Workload>,
    client: Client,
    file: Arc<TestFile>,
    lease: OnceLock<PageLease>,
    content: Mutex<CacheContent>,
    size_update: tokio::sync::Mutex<()>,
}

/// Lets recalls omit the page that a fault is filling.
struct ParkedRead<'a>(&'a Inode, Option<usize>);

impl Drop for ParkedRead<'_> {
    fn drop(&mut self) {
        self.0.content.lock().locked_page = self.1;
    }
}

struct Listener(Weak<Inode>);

impl PageCache for Listener {
    fn invalidate(&self, recall: PageRecall) -> BoxFuture<'static, ()> {
        let inode = self.0.upgrade();
        Box::pin(async move {
            if let Some(inode) = inode {
                inode.apply_recall(recall).await;
            }
        })
    }
}

impl Inode {
    fn get_lease(&self) -> &PageLease {
        self.lease.get().expect("the lease is created with the inode")
    }

    async fn apply_recall(&self, recall: PageRecall) {
        let cluster = &self.workload.cluster;
        tracing::info!("file {} applies {recall:?}", self.file.id);
        cluster
            .recorder
            .count_event("page recall", format_args!("{}", if recall.is_lost { "Lost" } else { "Changed" }));
        cluster.sleep_randomly(0.01..5.0).await;
        if recall.is_lost {
            return self.content.lock().clear_cache();
        }
        for page in 0..PAGE_COUNT {
            let Range { start, end } = get_cells(page);
            if recall
                .ranges
                .iter()
                .any(|range| range.start < convert_to_bytes(end) && convert_to_bytes(start) < range.end)
            {
                while self.content.lock().locked_page == Some(page) {
                    cluster.executor.sleep(PAGE_LOCK_POLL_INTERVAL).await;
                }
                self.content.lock().pages.remove(&page);
            }
        }
        if recall.size.is_some() {
            self.update_size().await;
        }
    }

    async fn update_size(&self) {
        let _update = self.size_update.lock().await;
        let loss_count = self.content.lock().loss_count;
        let size =
            self.get_lease().get_size().await.ok().map(|size| (self.workload.convert_to_cells(size), None));
        self.send_heartbeat();
        let mut content = self.content.lock();
        if content.loss_count == loss_count && content.supervisor_deadline.is_some() {
            content.size = size;
        }
    }

    async fn fill_page(&self, handle: &File, level: PageLeaseLevel, page: usize) -> Result<(), Error> {
        self.content.lock().locked_page = Some(page);
        let offset = convert_to_bytes(get_cells(page).start);
        let park_read = || ParkedRead(self, self.content.lock().locked_page.take());
        let result =
            self.get_lease().read_pages(handle, level, offset, CELLS_PER_PAGE * CELL_SIZE, park_read).await;
        self.send_heartbeat();
        let mut content = self.content.lock();
        content.locked_page = None;
        content.pages.extend(decode_cells(&result?).map(|cells| (page, (cells, None))));
        Ok(())
    }

    fn send_heartbeat(&self) {
        // The rest of the margin covers the difference between the clocks.
        let timeout = self.client.get_page_lease_timeout().map(|timeout| timeout + PAGE_LEASE_MARGIN / 2);
        let now = self.workload.cluster.executor.get_time();
        let mut content = self.content.lock();
        if content.supervisor_deadline.is_some_and(|deadline| deadline <= now) || timeout.is_none() {
            content.clear_cache();
        }
        content.supervisor_deadline = timeout.map(|timeout| now + timeout);
    }

    fn observe_cache(&self) {
        let (executor, content) = (&self.workload.cluster.executor, &mut *self.content.lock());
        let end = executor.get_unique_time();
        if content.is_changing || content.supervisor_deadline.is_none_or(|deadline| deadline <= end) {
            return;
        }
        let events = self.file.events.lock();
        let start = events
            .iter()
            .filter(|event| may_be_unrecalled(event, end))
            .map(|event| event.start)
            .fold(end, Time::min);
        let end = executor.get_unique_time();
        let mut observations = self.file.cache_observations.lock();
        // The last observation of a value is the strictest.
        let mut record = |index: &mut Option<usize>, operation| {
            let event = Event { operation, start, end, has_succeeded: true, has_returned: true };
            match *index {
                Some(index) => observations[index] = event,
                None => {
                    *index = Some(observations.len());
                    observations.push(event);
                }
            }
        };
        for (&page, (cells, index)) in &mut content.pages {
            record(index, Operation::Read { range: get_cells(page), cells: cells.clone() });
        }
        if let Some((size, index)) = &mut content.size {
            record(index, Operation::GetSize { size: *size });
        }
    }
}

fn get_cells(page: usize) -> Range<usize> {
    page * CELLS_PER_PAGE..(page + 1) * CELLS_PER_PAGE
}

/// A mutation that has failed, or whose client has died, is recalled by the next renewal of each lease.
fn may_be_unrecalled(event: &Event, now: Time) -> bool {
    match event.operation {
        Operation::Read { .. } | Operation::GetSize { .. } => false,
        _ if event.has_succeeded => false,
        // A restripe can complete its overflow at any time.
        Operation::Append { .. } => true,
        _ => now.saturating_sub(2 * PAGE_LEASE_DURATION) < event.end,
    }
}

impl Workload {
    /// Uses one file after another through `client`, which is a mount, until `is_stopping`.
    pub(super) async fn run_mount(self: &Arc<Self>, client: &Client, wait_policy: WaitPolicy) {
        while !self.is_stopping.load(Relaxed) {
            let file = self.choose_file();
            let is_writable = self.cluster.get_random().draw_bool(0.4);
            let open =
                client.open_file(&ROOT_USER, file.id, if is_writable { READ_WRITE_MASK } else { READ_MASK });
            match self.limit_duration("Open", file.id, open).await {
                Ok(handle) => {
                    if let Err(error) = self.map_file(client, &handle, &file, is_writable).await {
                        self.check_error("Map", &file, &error, wait_policy, true);
                    }
                }
                Err(error) => self.check_error("Open", &file, &error, wait_policy, false),
            }
            self.cluster.sleep_randomly(1.0..500.0).await;
        }
    }

    async fn map_file(
        self: &Arc<Self>,
        client: &Client,
        handle: &File,
        file: &Arc<TestFile>,
        is_writable: bool,
    ) -> Result<(), Error> {
        let (cluster, random) = (&self.cluster, self.cluster.get_random());
        let (lease, content, size_update) = Default::default();
        let inode = Arc::new(Inode {
            workload: self.clone(),
            client: client.clone(),
            file: file.clone(),
            lease,
            content,
            size_update,
        });
        _ = inode.lease.set(handle.create_page_lease(Arc::new(Listener(Arc::downgrade(&inode))))?);
        let observed = Arc::downgrade(&inode);
        let observer = cluster.clone();
        cluster.get_process(Host::Administrator).spawn_task(async move {
            while observed.upgrade().map(|inode| inode.observe_cache()).is_some() {
                observer.sleep_randomly(1.0..60.0).await;
            }
        });
        let send_heartbeats = async {
            loop {
                inode.send_heartbeat();
                cluster.executor.sleep(WORKER_HEARTBEAT_INTERVAL).await;
            }
        };
        let page_level = if is_writable { PageLeaseLevel::WritablePages } else { PageLeaseLevel::Pages };
        let (fault_rate, change_rate) =
            (*random.choose_item(&[0.0, 0.1, 0.8]), *random.choose_item(&[0.0, 0.2]));
        let use_mapping = async {
            self.limit_duration("AcquireSize", file.id, inode.get_lease().acquire(PageLeaseLevel::Size))
                .await?;
            inode.update_size().await;
            for _ in 0..random.draw_number(1..100) {
                if self.is_stopping.load(Relaxed) {
                    break;
                } else if random.draw_bool(fault_rate) {
                    let hot_page = file.hot_offset / CELLS_PER_PAGE;
                    let page = *random.choose_item(&[hot_page, random.draw_number(0..PAGE_COUNT)]);
                    if !inode.content.lock().pages.contains_key(&page) {
                        self.limit_duration("FillPage", file.id, inode.fill_page(handle, page_level, page))
                            .await?;
                    }
                } else if is_writable
                    && random.draw_bool(change_rate)
                    && !file.are_mutations_paused.load(Relaxed)
                {
                    let kind = random.choose_weighted(&file.weights[READ_WEIGHTS.len()..]);
                    inode.content.lock().is_changing = true;
                    self.limit_duration("MappedChange", file.id, self.run_call(client, handle, file, kind))
                        .await?;
                    inode.content.lock().pages.clear();
                    inode.update_size().await;
                    inode.content.lock().is_changing = false;
                }
                cluster.sleep_randomly(0.5..200.0).await;
            }
            Ok(())
        };
        let result = tokio::select! {
            biased;
            result = use_mapping => result,
            never = send_heartbeats => never,
        };
        inode.content.lock().is_changing = true;
        inode.get_lease().release();
        result
    }
}
