//! Many mounts that keep the same files open under page leases, and one writer. Every byte and size is checked.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, ready, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stripefs_client::{
    AccessMode, Bytes, Client, Error, File, FileId, PageCache, PageLease, PageLeaseLevel, PageRecall,
    StripeCount, Striping, WaitPolicy,
};
use stripefs_protocol::timing::STALL_LIMIT;

use crate::cluster::Cluster;
use crate::history::{CELL_SIZE, STRIPE_SIZE, decode_cells, encode_cells};
use crate::platform::{Host, Time};
use crate::workload::{READ_MASK, ROOT_USER};
use crate::{LoadOptions, Violation};

/// Keeps the preparation of a run from overloading the cluster.
const PREPARATION_CONCURRENCY: usize = 8;
/// Each write recalls the leases of all clients.
const WRITE_INTERVAL: Duration = Duration::from_millis(1250);
const READ_INTERVAL: Duration = Duration::from_secs(5);

/// A value that one writer raises: the first cell of a file, or its size in cells.
struct Counter {
    started: AtomicU32,
    acknowledged: AtomicU32,
}

impl Counter {
    fn new(value: u32) -> Self {
        Self { started: value.into(), acknowledged: value.into() }
    }

    /// Returns the output of `call`, and the values that it may have seen.
    async fn observe_call<T>(&self, call: impl Future<Output = T>) -> (T, RangeInclusive<u32>) {
        let min_value = self.acknowledged.load(Relaxed);
        (call.await, min_value..=self.started.load(Relaxed))
    }
}

pub(super) struct SharedFile {
    pub id: FileId,
    /// Keeps the file unsealed.
    pub writer: Option<File>,
    first_cell: Counter,
    cell_count: Counter,
}

/// What a kernel keeps of one file.
#[derive(Default)]
struct CacheContent {
    first_cell: Option<u32>,
    cell_count: Option<u32>,
    recall_count: u64,
}

#[derive(Default)]
struct Cache(Mutex<CacheContent>);

impl PageCache for Cache {
    fn invalidate(&self, recall: PageRecall) -> BoxFuture<'static, ()> {
        let mut content = self.0.lock();
        content.recall_count += 1;
        content
            .first_cell
            .take_if(|_| recall.is_lost || recall.ranges.iter().any(|range| range.start < CELL_SIZE as u64));
        content.cell_count.take_if(|_| recall.is_lost || recall.size.is_some());
        Box::pin(ready(()))
    }
}

pub(super) struct HeldFile {
    file: Arc<SharedFile>,
    lease: PageLease,
    handle: File,
    cache: Arc<Cache>,
}

pub(super) struct Holder {
    pub client: Client,
    /// A prefix of `Holders::files`.
    files: Mutex<Vec<Arc<HeldFile>>>,
}

pub(super) struct Holders {
    pub cluster: Arc<Cluster>,
    unsealed_interval: usize,
    pub files: Vec<Arc<SharedFile>>,
    holders: Mutex<Vec<Arc<Holder>>>,
    /// A call that is still running at this time or later must have started within `STALL_LIMIT`.
    pub recovery_deadline: Mutex<Time>,
}

pub(super) fn convert_error(error: Error) -> Violation {
    Violation::UnexpectedError(format!("{error:?}"))
}

async fn create_file(client: &Client, index: usize, load: LoadOptions) -> Result<Arc<SharedFile>, Error> {
    let object_count = load.object_count;
    let (name, striping) =
        (format!("shared-{index}"), Striping::new(STRIPE_SIZE, StripeCount::AtMost(object_count)));
    let (handle, _) = client
        .create_file(&ROOT_USER, FileId::ROOT, name.as_bytes(), 0o666, Some(striping), AccessMode::ReadWrite)
        .await?;
    let offsets = (0..u64::from(object_count)).map(|stripe| stripe * STRIPE_SIZE);
    try_join_all(offsets.map(|offset| handle.write_at(offset, encode_cells(1..2)))).await?;
    let cell_count = Counter::new((object_count - 1) * (STRIPE_SIZE / CELL_SIZE as u64) as u32 + 1);
    let (id, is_sealed) = (handle.get_id(), !index.is_multiple_of(load.unsealed_interval));
    if is_sealed {
        handle.close().await?;
    }
    Ok(Arc::new(SharedFile {
        id,
        writer: (!is_sealed).then_some(handle),
        first_cell: Counter::new(1),
        cell_count,
    }))
}

impl Holders {
    pub async fn create(
        cluster: &Arc<Cluster>,
        writer: &Client,
        load: LoadOptions,
    ) -> Result<Arc<Self>, Violation> {
        let mut files = Vec::new();
        for index in 0..load.file_count {
            files.push(create_file(writer, index, load).await.map_err(convert_error)?);
        }
        let (holders, recovery_deadline) = (Mutex::default(), Time::MAX.into());
        Ok(Arc::new(Self {
            cluster: cluster.clone(),
            unsealed_interval: load.unsealed_interval,
            files,
            holders,
            recovery_deadline,
        }))
    }

    pub fn get_holder(&self, index: usize) -> Arc<Holder> {
        let holders = self.holders.lock();
        holders[index % holders.len()].clone()
    }

    /// Replaces the running clients, which crash, with ones that hold no file.
    pub fn restart_clients(&self) {
        let (cluster, mut holders) = (&self.cluster, self.holders.lock());
        (0..holders.len()).for_each(|index| cluster.crash_host(Host::Client(index)));
        let start_holder = |index| {
            cluster.start_process(Host::Client(index));
            let client = cluster.add_client(Host::Client(index), WaitPolicy::Forever, Some("/mount".into()));
            Arc::new(Holder { client, files: Mutex::default() })
        };
        *holders = (0..cluster.client_count).map(start_holder).collect();
    }

    pub async fn open_files_gradually(&self, file_count: usize) -> Result<(), Violation> {
        self.open_files(file_count, PREPARATION_CONCURRENCY.max(self.cluster.client_count / 50)).await
    }

    /// Returns once each client caches the first `file_count` files. Each opens one at a time, and `concurrency` clients run at once.
    pub async fn open_files(&self, file_count: usize, concurrency: usize) -> Result<(), Violation> {
        let open_files = async |index| {
            let holder = self.get_holder(index);
            let held_count = holder.files.lock().len();
            for file in &self.files[held_count..file_count] {
                let handle =
                    self.run_call("an open", holder.client.open_file(&ROOT_USER, file.id, READ_MASK)).await?;
                let cache = Arc::<Cache>::default();
                let lease = handle.create_page_lease(cache.clone()).map_err(convert_error)?;
                let held = Arc::new(HeldFile { file: file.clone(), lease, handle, cache });
                holder.files.lock().push(held.clone());
                self.fill_cache(&held).await?;
            }
            Ok(())
        };
        stream::iter(0..self.cluster.client_count)
            .map(open_files)
            .buffer_unordered(concurrency)
            .try_collect()
            .await
    }

    pub async fn run_call<T>(
        &self,
        name: &str,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Violation> {
        let executor = &self.cluster.executor;
        let start_time = executor.get_time();
        let timeout = async {
            executor.sleep(STALL_LIMIT).await;
            while executor.get_time() < *self.recovery_deadline.lock() {
                executor.sleep(STALL_LIMIT / 20).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = call => result.map_err(convert_error),
            () = timeout => Err(Violation::SlowCall(format!("{name} from {start_time:?}"))),
        };
        if *self.recovery_deadline.lock() < Time::MAX {
            self.cluster.recorder.record_call_duration(executor.get_time() - start_time);
        }
        result
    }

    async fn check_read(
        &self,
        file: &SharedFile,
        read: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<u32, Violation> {
        let (data, expected) = file.first_cell.observe_call(self.run_call("a read", read)).await;
        match decode_cells(&data?).as_deref() {
            Some(&[cell]) if expected.contains(&cell) => Ok(cell),
            cells => Err(Violation::NotLinearizable(format!(
                "file {} starts with {cells:?}, not with one of {expected:?}",
                file.id
            ))),
        }
    }

    /// Reads from a primary of the first file.
    pub async fn read_first_file(&self, holder: &Holder) -> Result<(), Violation> {
        let held = holder.files.lock()[0].clone();
        self.check_read(&held.file, held.handle.read_at(0, CELL_SIZE)).await.map(drop)
    }

    async fn fill_cache(&self, HeldFile { file, lease, handle, cache }: &HeldFile) -> Result<(), Violation> {
        let recall_count = cache.0.lock().recall_count;
        let first_cell = self
            .check_read(file, lease.read_pages(handle, PageLeaseLevel::Pages, 0, CELL_SIZE, || ()))
            .await?;
        let (size, expected) =
            file.cell_count.observe_call(self.run_call("a size query", lease.get_size())).await;
        let size = size?;
        let cell_count = (size / CELL_SIZE as u64) as u32;
        if !size.is_multiple_of(CELL_SIZE as u64) || !expected.contains(&cell_count) {
            return Err(Violation::WrongSize(format!(
                "file {} has {size} bytes, not {expected:?} cells",
                file.id
            )));
        }
        let mut content = cache.0.lock();
        if content.recall_count == recall_count {
            (content.first_cell, content.cell_count) = (Some(first_cell), Some(cell_count));
        }
        Ok(())
    }

    /// Overwrites the first cell of the unsealed file `index` or extends it, and checks that no client still caches the old value.
    async fn change_file(&self, index: usize, is_extension: bool) -> Result<(), Violation> {
        let file = &self.files[index];
        let counter = if is_extension { &file.cell_count } else { &file.first_cell };
        let value = counter.started.fetch_add(1, Relaxed) + 1;
        let offset = if is_extension { u64::from(value - 1) * CELL_SIZE as u64 } else { 0 };
        let writer = file.writer.as_ref().expect("the file is unsealed");
        self.run_call("a write", writer.write_at(offset, encode_cells(value..value + 1))).await?;
        counter.acknowledged.store(value, Relaxed);
        for (holder_index, holder) in self.holders.lock().iter().enumerate() {
            let Some(held) = holder.files.lock().get(index).cloned() else { continue };
            let content = held.cache.0.lock();
            let cached = if is_extension { content.cell_count } else { content.first_cell };
            if cached.is_some_and(|cached| cached != value) {
                return Err(Violation::StalePage(format!(
                    "client {holder_index} has {cached:?} instead of {value} in file {}, with is_extension={is_extension}",
                    file.id
                )));
            }
        }
        Ok(())
    }

    /// Checks that the leases still protect the caches.
    pub async fn change_unsealed_files(&self) -> Result<(), Violation> {
        for index in (0..self.files.len()).step_by(self.unsealed_interval) {
            self.change_file(index, false).await?;
            self.change_file(index, true).await?;
        }
        Ok(())
    }

    /// Reads and writes at a constant, low rate. Returns only a violation.
    pub async fn run_background_calls(&self) -> Violation {
        let executor = &self.cluster.executor;
        let write_files = async {
            let unsealed_count = self.files.len().div_ceil(self.unsealed_interval);
            for step in 0.. {
                let interval = executor.sleep(WRITE_INTERVAL);
                self.change_file(step / 2 % unsealed_count * self.unsealed_interval, step % 2 == 1).await?;
                interval.await;
            }
            Ok(())
        };
        let read_files = async |index: usize| {
            executor.sleep(READ_INTERVAL * index as u32 / self.cluster.client_count as u32).await;
            for step in index.. {
                let (interval, holder) = (executor.sleep(READ_INTERVAL), self.get_holder(index));
                let held = holder.files.lock().get(step % self.files.len()).cloned();
                if let Some(held) = held {
                    // A call of a crashed client never returns.
                    let process = self.cluster.get_process(Host::Client(index));
                    let crash = async {
                        while !process.has_crashed() {
                            executor.sleep(STALL_LIMIT / 10).await;
                        }
                    };
                    tokio::select! {
                        biased;
                        () = crash => {}
                        result = self.fill_cache(&held) => result?,
                    }
                }
                interval.await;
            }
            Ok(())
        };
        let reads = stream::iter(0..self.cluster.client_count).map(read_files).buffer_unordered(usize::MAX);
        let result: Result<((), ()), Violation> =
            futures::future::try_join(write_files, reads.try_collect()).await;
        result.expect_err("the loops end only with a violation")
    }
}
