//! What the clients do. To add a kind of call, extend [`CallKind`], its weights and `run_call`.

mod cancellation;
pub(crate) mod eviction;
mod mount;
pub(crate) mod namespace;
pub(crate) mod purge;
pub(crate) mod trash;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_client::{AccessMode, Client, Error, File, FileError, FileId, User, WaitPolicy};
use stripefs_layout::{ComponentStriping, StripeCount, Striping};
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::timing::{MAX_CLOCK_RATE_ERROR, UNREACHABLE_TIMEOUT, WRITE_ATTEMPT_LIFETIME};

use crate::Violation;
use crate::cluster::Cluster;
use crate::history::{
    CELL_SIZE, CELLS_PER_UNIT, Cell, Event, Operation, STRIPE_SIZE, decode_cells, encode_cells,
};
use crate::platform::{Host, Time};
use crate::workload::eviction::LockedCounter;
use crate::workload::namespace::TestDirectory;

pub(crate) static ROOT_USER: User = User { uid: 0, gid: 0, supplementary_groups: Vec::new() };
/// Calls other than appends stay below this offset.
const CELL_COUNT: usize = 6 * CELLS_PER_UNIT;
pub(crate) const READ_MASK: u8 = 4;
pub(crate) const READ_WRITE_MASK: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallKind {
    Read,
    ReadHotRange,
    ReadEnd,
    GetSize,
    /// Like `stat` on a path, which needs no handle.
    GetAttributes,
    Write,
    /// Enough concurrent writes of one cell that the client stores them in shared codewords.
    WriteBurst,
    Append,
    Punch,
    Truncate,
    Extend,
}

const READ_WEIGHTS: [(CallKind, u32); 4] =
    [(CallKind::Read, 40), (CallKind::ReadEnd, 10), (CallKind::GetSize, 6), (CallKind::GetAttributes, 4)];
const MUTATION_WEIGHTS: [(CallKind, u32); 6] = [
    (CallKind::Write, 40),
    (CallKind::WriteBurst, 3),
    (CallKind::Append, 15),
    (CallKind::Punch, 4),
    (CallKind::Truncate, 3),
    (CallKind::Extend, 1),
];

/// The copy counts that a file may have been given.
pub(crate) struct CopyCounts {
    /// At its creation, or by the last change of the count alone.
    pub requested: u8,
    /// By conversions, each of which may abort.
    pub converted: Vec<u8>,
}

pub(crate) struct TestFile {
    pub id: FileId,
    pub name: String,
    pub copy_counts: Mutex<CopyCounts>,
    pub events: Mutex<Vec<Event>>,
    /// What the kernels of mounts had cached.
    pub cache_observations: Mutex<Vec<Event>>,
    /// Set before the unlink is sent.
    pub is_unlinked: AtomicBool,
    /// While set, clients keep their handles but start no mutation.
    pub are_mutations_paused: AtomicBool,
    /// Its writers are rare and brief, so it is mostly sealed and cached.
    is_read_mostly: bool,
    weights: Vec<(CallKind, u32)>,
    /// Half of the calls go here, so that they conflict.
    hot_offset: usize,
    /// The size that some client saw last.
    recent_size: AtomicUsize,
}

pub(crate) struct Workload {
    pub cluster: Arc<Cluster>,
    /// Includes the unlinked ones.
    pub files: Mutex<Vec<Arc<TestFile>>>,
    pub directory: OnceLock<Arc<TestDirectory>>,
    /// Set during the rounds that evict clients.
    pub counter: Mutex<Option<Arc<LockedCounter>>>,
    /// While set, every call must succeed within 5 s.
    pub is_single_fault: AtomicBool,
    pub is_stopping: AtomicBool,
    /// Each client machine also runs a mount.
    has_mounts: bool,
    /// Each worker holds a clone.
    worker_token: Arc<()>,
    next_cell: AtomicU32,
}

/// Closes the interval of a mutation whose client crashes.
struct RunningMutation<'a> {
    workload: &'a Workload,
    file: &'a TestFile,
    index: usize,
}

impl Drop for RunningMutation<'_> {
    fn drop(&mut self) {
        let event = &mut self.file.events.lock()[self.index];
        // Only a truncate has no deadline.
        if event.end == Time::MAX && !matches!(event.operation, Operation::Truncate { .. }) {
            let lifetime = WRITE_ATTEMPT_LIFETIME.mul_f64(1.0 + 2.0 * MAX_CLOCK_RATE_ERROR);
            event.end = self.workload.cluster.executor.get_time() + lifetime;
        }
    }
}

impl Workload {
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        let (files, is_single_fault, is_stopping, worker_token) = Default::default();
        Arc::new(Self {
            has_mounts: cluster.get_random().draw_bool(0.5),
            cluster,
            files,
            directory: OnceLock::new(),
            counter: Mutex::default(),
            is_single_fault,
            is_stopping,
            worker_token,
            next_cell: AtomicU32::new(1),
        })
    }

    pub fn list_linked_files(&self) -> Vec<Arc<TestFile>> {
        self.files.lock().iter().filter(|file| !file.is_unlinked.load(Relaxed)).cloned().collect()
    }

    pub fn choose_file(&self) -> Arc<TestFile> {
        self.cluster.get_random().choose_item(&self.list_linked_files()).clone()
    }

    pub fn has_workers(&self) -> bool {
        Arc::strong_count(&self.worker_token) > 1
    }

    pub async fn create_file(&self, client: &Client) -> Result<(), Error> {
        let random = self.cluster.get_random();
        let draw_stripe_count = || StripeCount::AtMost(random.draw_number(1..=3));
        let mut striping = Striping::new(STRIPE_SIZE, draw_stripe_count());
        for end in [4 * STRIPE_SIZE, STRIPE_SIZE].into_iter().filter(|_| random.draw_bool(0.4)) {
            striping.components.insert(
                0,
                ComponentStriping { end, stripe_size: STRIPE_SIZE, stripe_count: draw_stripe_count() },
            );
        }
        // The leader chooses the width of a file with these components.
        let default_components = crate::coding::WIDTH_POLICY.list_default_components();
        if striping.components.len() > 1 && striping.components.last() == default_components.last() {
            striping.components = default_components;
        }
        let name = format!("file-{}", self.files.lock().len());
        let (handle, copy_count) =
            self.cluster.create_protected_file(client, &name, striping, AccessMode::Read).await?;
        let file = TestFile {
            id: handle.get_id(),
            name,
            copy_counts: Mutex::new(CopyCounts { requested: copy_count, converted: Vec::new() }),
            events: Mutex::default(),
            cache_observations: Mutex::default(),
            is_unlinked: false.into(),
            are_mutations_paused: false.into(),
            is_read_mostly: random.draw_bool(0.3),
            weights: [READ_WEIGHTS.to_vec(), random.choose_subset(&MUTATION_WEIGHTS)].concat(),
            hot_offset: random.draw_number(0..CELL_COUNT - CELLS_PER_UNIT),
            recent_size: 0.into(),
        };
        self.files.lock().push(Arc::new(file));
        handle.close().await
    }

    /// Reads every file completely, and writes to it.
    pub async fn access_files(&self, client: &Client) -> Result<(), Error> {
        for file in self.list_linked_files() {
            let handle = client.open_file(&ROOT_USER, file.id, READ_WRITE_MASK).await?;
            let size = self.observe_size(&file, handle.get_size()).await?;
            self.read_cells(&handle, &file, 0..size + 1).await?;
            self.run_call(client, &handle, &file, CallKind::Write).await?;
            handle.close().await?;
        }
        Ok(())
    }

    /// Starts a client process whose workers run until `is_stopping`. It then closes its session.
    pub fn start_client(self: &Arc<Self>, index: usize) {
        let random = self.cluster.get_random();
        let wait_policy = *random.choose_item(&[WaitPolicy::Timeout, WaitPolicy::Forever]);
        let client = self.cluster.start_client(Host::Client(index), wait_policy);
        let process = self.cluster.get_process(Host::Client(index));
        if self.has_mounts {
            let mount = self.cluster.add_client(Host::Client(index), wait_policy, Some("/mount".into()));
            let (workload, worker_token) = (self.clone(), self.worker_token.clone());
            process.spawn_task(async move {
                workload.run_mount(&mount, wait_policy).await;
                _ = mount.close().await;
                drop(worker_token);
            });
        }
        let client = Arc::new(client);
        let counter = self.counter.lock().clone();
        let last_index = random.draw_number(1..=2) + usize::from(counter.is_some());
        for worker_index in 0..=last_index {
            let counter = counter.clone().filter(|_| worker_index == last_index);
            let (workload, client, worker_token) = (self.clone(), client.clone(), self.worker_token.clone());
            process.spawn_task(async move {
                if let Some(directory) = workload.directory.get().filter(|_| worker_index == 0) {
                    directory.run_reader(&workload, &client).await;
                }
                if let Some(counter) = counter {
                    counter.run_writer(&workload, &client).await;
                }
                let has_multiple_faults =
                    !workload.is_single_fault.load(Relaxed) && !workload.is_stopping.load(Relaxed);
                if worker_index == 1 && has_multiple_faults && workload.cluster.get_random().draw_bool(0.04) {
                    let file = workload.choose_file();
                    if let Err(error) = workload.cancel_slow_write(Host::Client(index), &client, &file).await
                    {
                        workload.check_error("SlowWrite", &file, &error, wait_policy, false);
                    }
                }
                while !workload.is_stopping.load(Relaxed) {
                    workload.use_file(&client, &workload.choose_file(), wait_policy).await;
                    workload.cluster.sleep_randomly(1.0..2000.0).await;
                }
                if let Some(client) = Arc::into_inner(client) {
                    // A session that cannot be closed expires.
                    let _ = client.close().await;
                }
                drop(worker_token);
            });
        }
    }

    /// Opens `file`, makes a random number of calls, and closes it.
    async fn use_file(&self, client: &Client, file: &TestFile, wait_policy: WaitPolicy) {
        let random = self.cluster.get_random();
        // A client that only reads one range for a long time notices a deposed primary that still answers.
        let polling = (READ_MASK, &[(CallKind::ReadHotRange, 1)][..], 150);
        let brief_writing = (READ_WRITE_MASK, &file.weights[READ_WEIGHTS.len()..], 3);
        let (mask, weights, max_call_count) = random.choose_weighted(&[
            (polling, 1),
            ((READ_MASK, &READ_WEIGHTS[..], 40), 1),
            if file.is_read_mostly {
                (brief_writing, 1)
            } else {
                ((READ_WRITE_MASK, &file.weights[..], 40), 5)
            },
        ]);
        let handle =
            match self.limit_duration("Open", file.id, client.open_file(&ROOT_USER, file.id, mask)).await {
                Ok(handle) => handle,
                Err(error) => return self.check_error("Open", file, &error, wait_policy, false),
            };
        let max_delay_milliseconds = *random.choose_item(&[2.0, 300.0, 300.0, 1500.0]);
        for _ in 0..random.draw_number(1..max_call_count) {
            let kind = random.choose_weighted(if file.are_mutations_paused.load(Relaxed) {
                &READ_WEIGHTS
            } else {
                weights
            });
            let (name, start) = (format!("{kind:?}"), self.cluster.executor.get_time());
            if let Err(error) =
                self.limit_duration(&name, file.id, self.run_call(client, &handle, file, kind)).await
                && !self.is_delayed_loss(&error, kind, start)
            {
                self.check_error(&name, file, &error, wait_policy, true);
            }
            if self.is_stopping.load(Relaxed) {
                break;
            }
            self.cluster.sleep_randomly(0.5..max_delay_milliseconds).await;
        }
        match self.limit_duration("Close", file.id, handle.close()).await {
            Ok(()) | Err(Error::EarlierWriteFailed(_)) => {}
            Err(error) => self.check_error("Close", file, &error, wait_policy, true),
        }
    }

    pub async fn limit_duration<T>(&self, name: &str, file: FileId, call: impl Future<Output = T>) -> T {
        let (executor, recorder) = (&self.cluster.executor, &self.cluster.recorder);
        recorder.count_event("call", format_args!("{name}"));
        if !self.is_single_fault.load(Relaxed) {
            return call.await;
        }
        let start = executor.get_time();
        let timeout = async {
            executor.sleep(UNREACHABLE_TIMEOUT).await;
            recorder.report_violation(Violation::SlowCall(format!("{name} on file {file} from {start:?}")));
            std::future::pending().await
        };
        let output = tokio::select! {
            biased;
            output = call => output,
            output = timeout => output,
        };
        recorder.record_call_duration(executor.get_time() - start);
        output
    }

    /// Several faults that hide intact data can hide every copy, and a call then reports a loss.
    fn is_permitted_loss(&self, error: &Error) -> bool {
        let is_loss = matches!(
            error,
            Error::Storage { error: StorageError::DataLost(_) | StorageError::BackingLost { .. }, .. }
                | Error::Metadata(stripefs_protocol::metadata::MetadataError::ObjectLost { .. })
        );
        is_loss && !self.is_single_fault.load(Relaxed)
    }

    /// A mutation returns its error only after the deadline of its last attempt, when the disks may be back.
    fn is_delayed_loss(&self, error: &Error, kind: CallKind, start: Time) -> bool {
        let fault_end = *self.cluster.hidden_disk_end.lock();
        self.is_permitted_loss(error)
            && MUTATION_WEIGHTS.iter().any(|(mutation, _)| *mutation == kind)
            && start < fault_end
            && self.cluster.executor.get_time() <= fault_end + WRITE_ATTEMPT_LIFETIME
    }

    fn is_caused_by_hidden_disks(&self, error: &Error) -> bool {
        self.is_permitted_loss(error) && self.cluster.hidden_disk_count.load(Relaxed) > 0
    }

    fn check_error(
        &self,
        name: &str,
        file: &TestFile,
        error: &Error,
        wait_policy: WaitPolicy,
        is_open: bool,
    ) {
        let has_multiple_faults = !self.is_single_fault.load(Relaxed);
        tracing::info!("{name} on file {} failed: {error}", file.id);
        let is_expected = match error {
            Error::Unreachable { .. } => has_multiple_faults && wait_policy == WaitPolicy::Timeout,
            Error::Storage { error: StorageError::NoSpace, .. } | Error::File(FileError::NoSpace) => {
                has_multiple_faults
            }
            // A handle keeps an unlinked file only while its session lasts.
            Error::File(FileError::StaleHandle | FileError::NotFound) => {
                file.is_unlinked.load(Relaxed) && (has_multiple_faults || !is_open)
            }
            _ => self.is_caused_by_hidden_disks(error),
        };
        self.cluster.recorder.count_event("expected error in", format_args!("{name}"));
        if !is_expected {
            self.cluster.recorder.report_violation(Violation::UnexpectedError(format!(
                "{name} on file {}: {error:?}",
                file.id
            )));
        }
    }

    pub async fn run_call(
        &self,
        client: &Client,
        handle: &File,
        file: &TestFile,
        kind: CallKind,
    ) -> Result<(), Error> {
        let random = self.cluster.get_random();
        let offset = if random.draw_bool(0.5) {
            file.hot_offset + random.draw_number(0..3)
        } else {
            random.draw_number(0..CELL_COUNT)
        };
        let length = if random.draw_bool(0.1) {
            random.draw_number(1..=2 * CELLS_PER_UNIT)
        } else {
            random.draw_number(1..=3)
        };
        let allocate_cells = || {
            let first = self.next_cell.fetch_add(length as Cell, Relaxed);
            first..first + length as Cell
        };
        match kind {
            CallKind::Read => self.read_cells(handle, file, offset..offset + 2 * length).await,
            CallKind::ReadHotRange => {
                self.read_cells(handle, file, file.hot_offset..file.hot_offset + 2).await
            }
            CallKind::ReadEnd => {
                let offset = file.recent_size.load(Relaxed).saturating_sub(length);
                self.read_cells(handle, file, offset..offset + length + CELLS_PER_UNIT).await
            }
            CallKind::GetSize => self.observe_size(file, handle.get_size()).await.map(drop),
            CallKind::GetAttributes => {
                self.observe_size(file, fetch_exact_size(client, file.id)).await.map(drop)
            }
            CallKind::Write => {
                let cells = allocate_cells();
                let call = handle.write_at(convert_to_bytes(offset), encode_cells(cells.clone()));
                self.run_mutation(client, file, Operation::Write { offset, cells }, call).await
            }
            CallKind::WriteBurst => {
                // The checker's time is exponential in the concurrent calls on one stripe unit.
                let stride = CELLS_PER_UNIT + 1;
                let writes = (0..random.draw_number(11..=16)).map(|index| {
                    let (offset, cell) =
                        ((offset + index * stride) % CELL_COUNT, self.next_cell.fetch_add(1, Relaxed));
                    let call = handle.write_at(convert_to_bytes(offset), encode_cells(cell..cell + 1));
                    self.run_mutation(client, file, Operation::Write { offset, cells: cell..cell + 1 }, call)
                });
                futures::future::join_all(writes).await.into_iter().collect()
            }
            CallKind::Append => {
                let cells = allocate_cells();
                let data = encode_cells(cells.clone());
                let call = async {
                    if offset % 4 == 0 {
                        let size = handle.get_size().await?;
                        if handle.append_data_at(size, data.clone()).await? {
                            return Ok(size);
                        }
                    }
                    handle.append_data(data).await
                };
                self.run_mutation(client, file, Operation::Append { offset: None, cells }, call).await
            }
            CallKind::Punch => {
                let range = offset..offset + length;
                let call = handle.punch_hole(convert_to_bytes(range.start)..convert_to_bytes(range.end));
                self.run_mutation(client, file, Operation::Punch { range }, call).await
            }
            CallKind::Truncate => {
                let size = match (random.draw_bool(0.2), offset % 4) {
                    (true, _) => 0,
                    (false, 0) => file.recent_size.load(Relaxed),
                    (false, _) => offset,
                };
                // As a mount performs `ftruncate`.
                let call = async {
                    let size = convert_to_bytes(size);
                    if handle.truncate_to_same_size(size).await {
                        Ok(())
                    } else {
                        handle.set_size(size).await
                    }
                };
                self.run_mutation(client, file, Operation::Truncate { size }, call).await
            }
            CallKind::Extend => {
                let call =
                    handle.allocate_range(convert_to_bytes(offset)..convert_to_bytes(offset + 1), true);
                self.run_mutation(client, file, Operation::Extend { size: offset + 1 }, call).await
            }
        }
    }

    pub async fn read_cells(&self, handle: &File, file: &TestFile, range: Range<usize>) -> Result<(), Error> {
        let start = self.start_call(file, format_args!("Read {range:?}"));
        let data = handle.read_at(convert_to_bytes(range.start), range.len() * CELL_SIZE).await?;
        match decode_cells(&data) {
            Some(cells) => self.record_observation(file, Operation::Read { range, cells }, start),
            None => self
                .cluster
                .recorder
                .report_violation(Violation::TornData(format!("cells {range:?} of file {}", file.id))),
        }
        Ok(())
    }

    /// Returns the size in cells.
    pub async fn observe_size(
        &self,
        file: &TestFile,
        call: impl Future<Output = Result<u64, Error>>,
    ) -> Result<usize, Error> {
        let start = self.start_call(file, format_args!("GetSize"));
        let size = self.convert_to_cells(call.await?);
        file.recent_size.store(size, Relaxed);
        self.record_observation(file, Operation::GetSize { size }, start);
        Ok(size)
    }

    fn start_call(&self, file: &TestFile, call: impl std::fmt::Debug) -> Time {
        tracing::info!("file {} starts {call:?}", file.id);
        self.cluster.executor.get_unique_time()
    }

    fn record_observation(&self, file: &TestFile, operation: Operation, start: Time) {
        let event = Event {
            operation,
            start,
            end: self.cluster.executor.get_unique_time(),
            has_succeeded: true,
            has_returned: true,
        };
        tracing::info!("file {} returns {event:?}", file.id);
        self.cluster.executor.update_digest(&event);
        file.events.lock().push(event);
    }

    async fn run_mutation(
        &self,
        client: &Client,
        file: &TestFile,
        operation: Operation,
        call: impl Future<Output = Result<impl MutationOutput, Error>>,
    ) -> Result<(), Error> {
        self.run_mutation_until(client, file, operation, call, self.draw_kill_delay()).await
    }

    async fn run_mutation_until(
        &self,
        client: &Client,
        file: &TestFile,
        operation: Operation,
        call: impl Future<Output = Result<impl MutationOutput, Error>>,
        kill_delay: Option<Duration>,
    ) -> Result<(), Error> {
        let start = self.start_call(file, &operation);
        let running = RunningMutation { workload: self, file, index: file.events.lock().len() };
        file.events.lock().push(Event {
            operation,
            start,
            end: Time::MAX,
            has_succeeded: false,
            has_returned: false,
        });
        let result = self.run_or_cancel(client, call, kill_delay).await;
        let mut events = file.events.lock();
        let event = &mut events[running.index];
        (event.has_succeeded, event.has_returned) = (matches!(result, Some(Ok(_))), true);
        if !matches!((&result, &event.operation), (Some(Err(_)), Operation::Truncate { .. })) {
            event.end = self.cluster.executor.get_unique_time();
        }
        if let (Operation::Append { offset, .. }, Some(Ok(output))) = (&mut event.operation, &result) {
            *offset = output.get_offset().map(|offset| self.convert_to_cells(offset));
            file.recent_size.store(offset.unwrap_or_default(), Relaxed);
        }
        tracing::info!("file {} returns {event:?}", file.id);
        if let Operation::Write { cells, .. } | Operation::Append { cells, .. } = &event.operation
            && event.has_succeeded
        {
            let (observer, recorder) = (&self.cluster.observer, &self.cluster.recorder);
            if !cells.clone().all(|cell| observer.is_durable(cell)) {
                recorder.report_violation(Violation::NotDurable(format!("file {}: {event:?}", file.id)));
            }
            if let Some(reference) = observer.find_reference(cells.start) {
                let parity_count = reference.fragments.len() - usize::from(reference.data_count);
                recorder.count_event("coded write", format_args!("{}+{parity_count}", reference.data_count));
            }
        }
        result.transpose().map(drop)
    }

    fn convert_to_cells(&self, bytes: u64) -> usize {
        if !bytes.is_multiple_of(CELL_SIZE as u64) {
            self.cluster
                .recorder
                .report_violation(Violation::WrongSize(format!("{bytes} bytes is not a number of cells")));
        }
        bytes as usize / CELL_SIZE
    }
}

/// A size that is marked as a lower bound is permitted only where an error for a lost object is.
async fn fetch_exact_size(client: &Client, file: FileId) -> Result<u64, Error> {
    let attributes = client.get_attributes(file).await?;
    let error = stripefs_protocol::metadata::MetadataError::ObjectLost { file, object: Default::default() };
    if attributes.is_exact { Ok(attributes.size) } else { Err(Error::Metadata(error)) }
}

trait MutationOutput {
    fn get_offset(&self) -> Option<u64>;
}

impl MutationOutput for () {
    fn get_offset(&self) -> Option<u64> {
        None
    }
}

impl MutationOutput for u64 {
    fn get_offset(&self) -> Option<u64> {
        Some(*self)
    }
}

fn convert_to_bytes(cell_count: usize) -> u64 {
    (cell_count * CELL_SIZE) as u64
}
