//! A [`Store`] on a directory. docs/internals/storage-format.md describes the files.

mod calibration;
mod damage;
mod direct_reader;
mod engine;
mod erasures;
mod files;
mod flash;
mod fragments;
mod huge_page;
mod index;
mod label;
mod log;
mod maintenance;
mod monitored_files;
mod planned_reads;
mod reads;
mod scheduler;
mod slot_file;
mod space;
mod superblock;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

use stripefs_layout::{ObjectId, ReplicaId, Sequence};
use stripefs_protocol::coding::FragmentKey;
use stripefs_protocol::flash::FlashStatus;
use stripefs_protocol::history::Extent;
use stripefs_protocol::metadata::{DiskHealth, DiskIdentity, DiskLabel, TargetUsage};
use stripefs_protocol::storage::StoredReplica;
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::ReplicaState;

use self::engine::Engine;
use self::files::SystemDirectory;
use self::flash::FlashDevice;
pub use self::flash::{FlashOptions, MountCheck, needs_flash};
use self::log::batch::Operation;
use self::log::blob::{BlobData, BlobReader};
use self::log::pipeline::QueuedOperation;
use self::log::pipeline::STAGE_COUNT;
use self::planned_reads::RunReader;
use self::superblock::FORMAT_VERSION;
use crate::assembly::{
    ReadState, assemble_read, build_replica_info, clip_read_range, collect_extents, collect_mapped_ranges,
    load_tail,
};
use crate::stored_content::convert_record;
use crate::{
    Change, Completion, DamagedRanges, DiskCosts, MappedRange, OverwrittenCodeword, PendingRead, ReadOutput,
    ReadSource, ReplicaInfo, ScrubMark, ShardInfo, Store, StoreError, StoredFragment,
};

/// Releases without this file ignore it, so it needs no format version.
const SCRUB_NAME: &str = "scrub";

const STALL_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskOptions {
    /// Limits the size of the directory. The file system's free space always limits it too.
    pub capacity_bytes: Option<u64>,
    /// Sends all writes through the page cache, and keeps this much of the newest data there, so that it is
    /// read back faster. By default a saturated disk is written directly, which is faster, and 1 GiB of the
    /// other writes stays. Set it if programs read back what they have just written, and that fits into the servers'
    /// memory. See `journal/direct-writes.md`.
    pub write_cache_bytes: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process has locked the target directory")]
    Locked,
    #[error("the directory is neither empty nor a stripefs target: it contains {name:?}")]
    ForeignDirectory { name: String },
    #[error(
        "the target has format version {version}, but this program supports versions 1 to {FORMAT_VERSION}; install the release that the other servers run"
    )]
    UnsupportedVersion { version: u32 },
    #[error("the target is corrupt: {0}")]
    Corrupt(String),
    #[error(
        "the target did not stop cleanly, and its last changes are on flash: {0}. Restore the flash directory; or delete the file {marker} in the target, which discards those changes, so that only the other copies have them",
        marker = flash::MARKER_NAME
    )]
    MissingFlash(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Failed(Arc::new(error))
    }
}

/// Dropping the store completes the submitted changes, writes a checkpoint and unlocks the directory.
pub struct DiskStore {
    engine: Arc<Engine>,
    maintenance_threads: Vec<JoinHandle<()>>,
    log_threads: Vec<JoinHandle<()>>,
}

fn spawn_thread(name: &str, engine: &Arc<Engine>, run: fn(&Engine)) -> io::Result<JoinHandle<()>> {
    let engine = engine.clone();
    thread::Builder::new().name(name.to_owned()).spawn(move || run(&engine))
}

impl DiskStore {
    /// Recovers the target in `directory`, or formats one if `directory` is empty or does not exist.
    pub fn open(directory: impl AsRef<Path>, options: DiskOptions) -> Result<Arc<Self>, OpenError> {
        let store = Self::open_unregistered(directory, options)?;
        store.start_reclamation();
        Ok(store)
    }

    /// Like [`Self::open`], but the durable counter keeps its recovered value until a change is submitted or
    /// [`Self::start_reclamation`] is called.
    pub fn open_unregistered(
        directory: impl AsRef<Path>,
        options: DiskOptions,
    ) -> Result<Arc<Self>, OpenError> {
        Self::open_with_share(directory.as_ref(), options, 1, None)
    }

    /// Like [`Self::open_unregistered`], for one of `target_count` targets on a file system. Each counts only its share of
    /// the size and of the free space.
    pub fn open_with_share(
        directory: &Path,
        options: DiskOptions,
        target_count: u64,
        flash: Option<(FlashOptions, MountCheck)>,
    ) -> Result<Arc<Self>, OpenError> {
        let mut directory = SystemDirectory::lock_path(directory)?;
        directory.target_count = target_count.max(1);
        let mut store = Self::start_log(Engine::recover_with_flash(
            Arc::new(directory),
            &options,
            flash.map(|(options, check_mount)| FlashDevice::new(options, check_mount)),
        )?)?;
        store.engine.is_reclamation_deferred.store(true, Ordering::Release);
        store.start_maintenance()?;
        Ok(Arc::new(store))
    }

    pub fn start_reclamation(&self) {
        self.engine.is_reclamation_deferred.store(false, Ordering::Release);
        self.engine.reclamation_signal.notify_thread();
    }

    /// Makes the target independent of its flash directory, as dropping the store does. Writes to the disk.
    pub fn detach_flash(&self) {
        self.engine.detach_flash();
    }

    /// Calls `observer` with each new durable counter, before the changes complete. Only the first call has an effect.
    pub fn set_flush_observer(&self, observer: impl Fn(u64) + Send + Sync + 'static) {
        _ = self.engine.flush_observer.set(Box::new(observer));
    }

    /// Runs the completions of each batch within one call of `scope`. Only the first call has an effect.
    pub fn set_completion_scope(&self, scope: engine::CompletionScope) {
        _ = self.engine.completion_scope.set(scope);
    }

    fn start_log(engine: Engine) -> io::Result<Self> {
        engine.monitor.reserved_file.finish_start();
        engine.monitor.waits_for_disk.store(true, Ordering::Relaxed);
        let mut store =
            Self { engine: Arc::new(engine), maintenance_threads: Vec::new(), log_threads: Vec::new() };
        store.maintenance_threads.push(spawn_thread("disk-erase", &store.engine, Engine::run_erasure_reads)?);
        store.maintenance_threads.push(spawn_thread(
            "disk-read",
            &store.engine,
            Engine::run_scheduled_loads,
        )?);
        for _ in 0..STAGE_COUNT {
            store
                .log_threads
                .push(spawn_thread("disk-log", &store.engine, |engine| engine.pipeline.run_stages(engine))?);
        }
        Ok(store)
    }

    fn start_maintenance(&mut self) -> io::Result<()> {
        if let Err(error) = self.engine.allocate_reserved_files() {
            tracing::debug!(%error, "cannot reserve space for a full file system");
        }
        self.maintenance_threads.push(spawn_thread(
            "disk-checkpoint",
            &self.engine,
            Engine::run_checkpoints,
        )?);
        self.maintenance_threads.push(spawn_thread("disk-reclaim", &self.engine, Engine::run_reclamation)?);
        if self.engine.flash.device.is_some() {
            self.maintenance_threads.push(spawn_thread("disk-destage", &self.engine, Engine::run_destages)?);
        }
        Ok(())
    }

    fn create_blob_reader(&self) -> BlobReader<'_> {
        BlobReader(self.engine.create_segment_reader())
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        let engine = self.engine.clone();
        let (maintenance_threads, log_threads) =
            (mem::take(&mut self.maintenance_threads), mem::take(&mut self.log_threads));
        let is_in_completion =
            log_threads.iter().any(|handle| handle.thread().id() == thread::current().id());
        let stop_engine = move || {
            engine.monitor.reserved_file.waits_for_space.store(false, Ordering::Relaxed);
            engine.monitor.waits_for_disk.store(false, Ordering::Relaxed);
            // Compaction waits for the log, so it stops first. A thread that panicked has reported it.
            engine.checkpoint_signal.request_stop();
            engine.reclamation_signal.request_stop();
            engine.flash.signal.request_stop();
            engine.erasures.request_stop();
            engine.scheduler.request_stop();
            maintenance_threads.into_iter().for_each(|handle| drop(handle.join()));
            engine.pipeline.request_stop();
            log_threads.into_iter().for_each(|handle| drop(handle.join()));
            // A failure is logged, and recovery replays the log instead.
            let _ = engine.write_checkpoint();
            engine.detach_flash();
        };
        if is_in_completion {
            thread::spawn(stop_engine);
        } else {
            stop_engine();
        }
    }
}

impl Store for DiskStore {
    fn submit_change(&self, replica: ReplicaId, change: Change, completion: Completion) {
        let operation = match change {
            Change::Create(identity) => Operation::Create(identity),
            Change::Apply(record) => Operation::Apply(convert_record(record)),
            Change::Delete => Operation::Delete,
            Change::Label(label) => Operation::Label(label),
            Change::AddDamagedVersions(versions) => Operation::AddDamagedVersions(versions),
            Change::Shard(change) => Operation::Shard(change),
        };
        let mut data_bytes = 0;
        let operation = operation.map_data(|payload| {
            data_bytes += payload.data.len() as u64;
            BlobData::from_payload(payload)
        });
        self.engine.submit_change(QueuedOperation { replica, operation, data_bytes, completion });
    }

    fn commit_entries(&self, replica: ReplicaId, last: Sequence) {
        let mut commits = self.engine.pending_commits.lock();
        commits.entry(replica).and_modify(|pending| *pending = last.max(*pending)).or_insert(last);
        drop(commits);
        self.engine.pipeline.defer_commit(replica, last);
    }

    fn load_replica(&self, replica: ReplicaId) -> Result<ReplicaState, StoreError> {
        let _pin = self.engine.read_epoch.pin_segments();
        let row = self.engine.inspect_replica(replica, |replica| replica.row.clone())?;
        let mut reader = self.create_blob_reader();
        load_tail(row.state.clone(), |run, blob, buffer| reader.append_run(run, blob, buffer))
    }

    fn get_replica_info(&self, replica: ReplicaId) -> Result<ReplicaInfo, StoreError> {
        self.engine.inspect_replica(replica, |replica| {
            let row = &replica.row;
            build_replica_info(
                &row.state,
                row.stored_bytes,
                row.owned_bytes,
                row.coded_bytes,
                row.written_bytes,
                &row.damaged_versions,
                &row.file_label,
            )
        })
    }

    fn read_range_with_copies(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        copies: &[Extent],
    ) -> Result<ReadOutput, StoreError> {
        let engine = &self.engine;
        engine.has_read.store(true, Ordering::Relaxed);
        let _pin = engine.read_epoch.pin_segments();
        let (snapshot, state) = engine.inspect_replica(replica, |replica| {
            let attributes = &replica.row.state.committed.attributes;
            let range = clip_read_range(range, attributes);
            let snapshot = replica.snapshot_runs(&engine.index.get_snapshot(), range, usize::MAX);
            (snapshot, ReadState::new(&replica.row.state, &replica.row.damaged_versions))
        })?;
        let range = snapshot.range.clone();
        let runs: Vec<_> = engine.run_critical_io(|| snapshot.iterate_runs()?.collect())?;
        let mut reader = RunReader::for_runs(engine, &runs);
        assemble_read(range, state, &runs, copies, |run, blob, buffer| {
            let needs_seek = reader.needs_seek(blob);
            reader.append_run(run, blob, buffer)?;
            // Counted at once, because the concurrent reads of a fragmented file all end together.
            if needs_seek {
                engine.seek_count.fetch_add(1, Ordering::Relaxed);
            }
            Ok(())
        })
    }

    fn read_extents(
        &self,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError> {
        self.read_extents_from(ReadSource::Cache, replica, versions, range, max_bytes)
    }

    fn read_extents_from(
        &self,
        source: ReadSource,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError> {
        let _pin = self.engine.read_epoch.pin_segments();
        let runs = self.engine.scan_runs(replica, range.clone());
        let mut reader = match source {
            ReadSource::Cache => RunReader::for_scan(&self.engine),
            ReadSource::Device => RunReader::for_verification(&self.engine),
        };
        collect_extents(versions, range.end, max_bytes, runs, |run, blob, buffer| {
            reader.append_run(run, blob, buffer)
        })
    }

    fn list_runs(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<MappedRange>, u64), StoreError> {
        collect_mapped_ranges(range.end, limit, self.engine.scan_runs(replica, range))
    }

    fn get_shard_info(&self, replica: ReplicaId) -> Result<ShardInfo, StoreError> {
        self.engine.inspect_shard(replica, |replica, shard| shard.state.get_info(replica.row.stored_bytes))
    }

    fn locate_fragment(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
    ) -> Result<Option<Range<u64>>, StoreError> {
        match self.engine.find_fragment(replica, key) {
            Err(StoreError::MissingFragment) => Ok(None),
            result => result.map(|(_, offsets)| Some(offsets)),
        }
    }

    fn read_fragment(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError> {
        self.read_fragment_from(ReadSource::Cache, replica, key, range)
    }

    fn read_fragment_from(
        &self,
        source: ReadSource,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError> {
        self.engine.read_fragment(source, replica, key, range)
    }

    fn list_fragments(
        &self,
        replica: ReplicaId,
        object: Option<ObjectId>,
        after: Option<FragmentKey>,
        limit: usize,
    ) -> Result<Vec<StoredFragment>, StoreError> {
        self.engine.list_fragments(replica, object, after, limit)
    }

    fn list_replicas(
        &self,
        after: Option<ReplicaId>,
        limit: usize,
    ) -> Result<Vec<StoredReplica>, StoreError> {
        self.engine.run_critical_io(|| {
            self.engine.apply_pending_commits()?;
            self.engine.cache.list_replicas(&self.engine.index, after, limit)
        })
    }

    fn find_damaged_ranges(&self, checks_files: bool) -> Result<DamagedRanges, StoreError> {
        self.engine.run_critical_io(|| self.engine.find_damaged_ranges(checks_files))
    }

    fn take_overwritten_codewords(&self) -> Vec<(ReplicaId, OverwrittenCodeword)> {
        self.engine.overwrites.lock().take_codewords()
    }

    fn write_label(&self, label: DiskLabel) -> Result<(), StoreError> {
        self.engine.run_critical_io(|| self.engine.write_label(label))
    }

    fn get_format_version(&self) -> stripefs_layout::ClusterVersion {
        self.engine.superblock.get_version()
    }

    fn raise_format_version(&self) -> Result<(), StoreError> {
        self.engine.raise_format_version()
    }

    fn load_scrub_marks(&self) -> Vec<ScrubMark> {
        let file = self.engine.directory.open_file(SCRUB_NAME).ok().flatten();
        file.and_then(|file| slot_file::read_value(&*file)).unwrap_or_default()
    }

    fn save_scrub_marks(&self, marks: &[ScrubMark]) -> std::io::Result<()> {
        let directory = &self.engine.directory;
        let file = match directory.open_file(SCRUB_NAME)? {
            Some(file) => file,
            None => slot_file::create_file(&**directory, SCRUB_NAME)?,
        };
        slot_file::write_value(&*file, &marks)
    }

    fn take_seek_count(&self) -> u64 {
        self.engine.seek_count.swap(0, Ordering::Relaxed)
    }

    fn find_band_length(&self, replica: ReplicaId, offset: u64) -> Option<u64> {
        self.engine.find_band_length(replica, offset)
    }

    fn is_seek_bound(&self) -> bool {
        self.engine.scheduler.is_seek_bound()
    }

    fn take_sorted_read_totals(&self) -> (u64, u64) {
        self.engine.scheduler.take_load_totals()
    }

    fn schedule_fragment_read(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Option<PendingRead> {
        self.engine.schedule_fragment_read(replica, key, range)
    }

    fn get_disk_costs(&self) -> DiskCosts {
        self.engine.get_disk_costs()
    }

    fn get_flash_status(&self) -> Option<FlashStatus> {
        self.engine.get_flash_status()
    }

    fn get_label(&self) -> DiskLabel {
        self.engine.label.get_label()
    }

    fn get_identity(&self) -> DiskIdentity {
        DiskIdentity { disk: self.engine.disk, durable_counter: self.engine.get_durable_counter() }
    }

    fn get_usage(&self) -> TargetUsage {
        let queued_bytes = self.engine.pipeline.get_queued_bytes();
        self.engine.space.lock().get_usage(queued_bytes)
    }

    fn get_health(&self) -> DiskHealth {
        if self.engine.check_health().is_err() {
            DiskHealth::Failed
        } else if self.engine.damage.is_disk_unreadable()
            || self.engine.pipeline.is_stalled_for(STALL_TIMEOUT)
            || self.engine.destager.is_stalled_for(STALL_TIMEOUT)
            || self.engine.monitor.is_stalled_for(STALL_TIMEOUT)
        {
            DiskHealth::Stalled
        } else {
            DiskHealth::Healthy
        }
    }
}
