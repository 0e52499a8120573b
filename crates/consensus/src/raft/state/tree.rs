//! One LSM tree on disk, in the directory `state/NUMBER`. The highest number is the replica's state.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lsm_tree::checksum::ChecksummedWriter;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{CompressionPolicy, PinningPolicy};
use lsm_tree::file::CURRENT_VERSION_FILE;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, DescriptorTable, SeqNo, SequenceNumberCounter, Table,
};
use parking_lot::Mutex;

use crate::StoreError;
use crate::raft::directory::{Directory, create_directory, sync_directory};

const BLOCK_CACHE_SIZE: u64 = 512 << 20;
const MAX_OPEN_FILE_COUNT: usize = 512;
const TABLE_SIZE: u64 = 32 << 20;
const MIN_RECLAIMED_BYTES: u64 = 2 * TABLE_SIZE;
/// The tombstones of smaller rows fill their level in time.
const MIN_LARGE_ROW_BYTES: u64 = 512;
/// Checkpoints wait while this many await compaction. Each slows reads, and the manifest holds only 255.
pub(super) const MAX_UNCOMPACTED_RUN_COUNT: usize = 64;
pub(super) const COMPACTION_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl From<lsm_tree::Error> for StoreError {
    fn from(error: lsm_tree::Error) -> Self {
        Self(format!("cannot access the state: {error}"))
    }
}

pub(super) struct Tree {
    pub lsm: AnyTree,
    pub path: PathBuf,
    /// Stays locked while the tree is open.
    pub directory: Arc<Directory>,
    /// The files are deleted when the tree is dropped.
    pub is_obsolete: AtomicBool,
    reclamation_lock: Mutex<()>,
}

impl Tree {
    /// Opens the newest tree, or an empty one, and deletes what a crash has left of others.
    pub fn open_newest(directory: &Arc<Directory>) -> Result<Arc<Self>, StoreError> {
        let parent = directory.path.join("state");
        create_directory(&parent)?;
        let paths: Vec<_> =
            fs::read_dir(&parent)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
        let newest =
            paths.iter().filter_map(|path| Some((parse_number(path)?, path))).max().map(|(_, path)| path);
        // A rename that a killed process made must be durable before the tree that it replaced is deleted.
        sync_directory(&parent)?;
        paths.iter().filter(|path| Some(*path) != newest).try_for_each(fs::remove_dir_all)?;
        match newest {
            Some(path) => Self::open(directory, path.clone()),
            None => {
                // A tree whose creation was interrupted cannot be opened, so it gets its number last.
                let staging_path = create_staging_directory(directory)?;
                drop(Self::open_or_create(directory, staging_path.clone())?);
                Self::publish(directory, &staging_path, 0)
            }
        }
    }

    pub fn open(directory: &Arc<Directory>, path: PathBuf) -> Result<Arc<Self>, StoreError> {
        verify_manifest(&path)
            .map_err(|error| StoreError(format!("cannot verify the manifest in {path:?}: {error}")))?;
        // A manifest that a killed process named must be durable before the older ones' files are deleted.
        sync_directory(&path)?;
        Self::open_or_create(directory, path)
    }

    pub fn open_or_create(directory: &Arc<Directory>, path: PathBuf) -> Result<Arc<Self>, StoreError> {
        let sequence = SequenceNumberCounter::default();
        let lsm = lsm_tree::Config::new(&path, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(BLOCK_CACHE_SIZE)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILE_COUNT))))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            // A whole file's filter is too large for a shard of the cache, so every lookup would load it again.
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .open()?;
        sequence.set(lsm.get_highest_seqno().map_or(1, |highest| highest + 1));
        Ok(Arc::new(Self {
            lsm,
            path,
            directory: directory.clone(),
            is_obsolete: false.into(),
            reclamation_lock: Mutex::default(),
        }))
    }

    /// Atomically makes the tree in `staging_path` the replica's state, and retires this one.
    pub fn replace_with(&self, staging_path: &Path) -> Result<Arc<Self>, StoreError> {
        let tree = Self::publish(&self.directory, staging_path, parse_number(&self.path).unwrap_or(0) + 1)?;
        self.is_obsolete.store(true, Ordering::SeqCst);
        Ok(tree)
    }

    fn publish(
        directory: &Arc<Directory>,
        staging_path: &Path,
        number: u64,
    ) -> Result<Arc<Self>, StoreError> {
        let path = staging_path.with_file_name(number.to_string());
        fs::rename(staging_path, &path)?;
        sync_directory(&directory.path.join("state"))?;
        Self::open(directory, path)
    }

    /// Compacts on a new thread until no step is left that another thread is not already taking.
    pub fn start_compaction(self: &Arc<Self>) {
        let tree = Arc::downgrade(self);
        std::thread::spawn(move || {
            while tree.upgrade().is_some_and(|tree| tree.run_compaction_step()) {}
            tree.upgrade().inspect(|tree| tree.reclaim_deleted_rows(MIN_RECLAIMED_BYTES));
        });
    }

    /// Returns whether the tree has changed.
    pub fn run_compaction_step(&self) -> bool {
        let version = self.lsm.current_version().id();
        let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_SIZE));
        // A checkpoint holds the tables that it reads, so no older version of a row is needed.
        let result = self.lsm.compact(strategy, SeqNo::MAX);
        let result =
            result.map_err(|error| self.directory.report_failure(format_args!("cannot compact: {error}")));
        result.is_ok() && self.lsm.current_version().id() != version
    }

    /// Estimates the size of the large rows that tombstones in newer tables have deleted.
    fn estimate_deleted_bytes(tables: &[Table]) -> lsm_tree::Result<u64> {
        let mut deleted_bytes = 0;
        for (index, table) in tables.iter().enumerate() {
            let (metadata, mut deleted_count) = (&table.metadata, 0);
            let row_bytes = metadata.file_size / metadata.item_count.max(1);
            let may_delete = |newer: &&Table| {
                row_bytes >= MIN_LARGE_ROW_BYTES
                    && newer.tombstone_count() > 0
                    && newer.metadata.key_range.overlaps_with_key_range(&metadata.key_range)
            };
            for newer in tables[..index].iter().filter(may_delete) {
                let keys = metadata.key_range.min().clone()..=metadata.key_range.max().clone();
                // The bound keeps this cheap for a table whose range has many small rows in other levels.
                for row in newer.range(keys).take(2 * metadata.item_count as usize) {
                    deleted_count += u64::from(row?.is_tombstone());
                }
            }
            deleted_bytes += row_bytes * deleted_count.min(metadata.item_count);
        }
        Ok(deleted_bytes)
    }

    /// Rewrites the tree if deleted large rows take half of it and `min_bytes`. A level is compacted for its size, to which
    /// their tombstones add too little ever to reach them.
    pub fn reclaim_deleted_rows(&self, min_bytes: u64) {
        let Some(_guard) = self.reclamation_lock.try_lock() else { return };
        let reclaim = || {
            let tables = Vec::from_iter(self.lsm.current_version().iter_tables().cloned());
            let total_bytes: u64 = tables.iter().map(|table| table.metadata.file_size).sum();
            let deleted_bytes =
                if total_bytes < min_bytes { 0 } else { Self::estimate_deleted_bytes(&tables)? };
            drop(tables);
            // The old tables stay until the new ones are complete, and a full disk stops the replica.
            let has_space = |free_bytes: u64| free_bytes / 2 >= total_bytes - deleted_bytes;
            if deleted_bytes < min_bytes.max(total_bytes / 2)
                || !self.directory.measure_free_bytes().is_some_and(has_space)
            {
                return Ok(());
            }
            self.lsm.major_compact(TABLE_SIZE, SeqNo::MAX)
        };
        _ = reclaim().map_err(|error| self.directory.report_failure(format_args!("cannot compact: {error}")));
    }

    /// Blocks until another run may be added.
    pub fn wait_for_compaction(&self) -> Result<(), StoreError> {
        while self.lsm.l0_run_count() >= MAX_UNCOMPACTED_RUN_COUNT {
            self.directory.check_failure()?;
            if !self.run_compaction_step() {
                std::thread::sleep(COMPACTION_POLL_INTERVAL);
            }
        }
        Ok(())
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut() {
            delete_directory(&self.directory, self.path.clone());
        }
    }
}

/// lsm-tree stores the manifest's checksum but never compares it. It would delete the tables that a corrupt
/// manifest omits, and take a directory without a manifest pointer for a new tree.
fn verify_manifest(tree_path: &Path) -> io::Result<()> {
    let pointer = fs::read(tree_path.join(CURRENT_VERSION_FILE))?;
    let (version, checksum) = pointer.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
    let mut hasher = ChecksummedWriter::new(io::sink());
    hasher.write_all(&fs::read(tree_path.join(format!("v{}", u64::from_le_bytes(*version))))?)?;
    if !checksum.starts_with(&hasher.checksum().into_u128().to_le_bytes()) {
        return Err(io::Error::other("it fails its checksum"));
    }
    Ok(())
}

fn parse_number(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.parse().ok()
}

pub(super) fn create_staging_directory(directory: &Directory) -> io::Result<PathBuf> {
    let path = directory.path.join(format!("state/new-{:016x}", rand::random::<u64>()));
    create_directory(&path).map(|()| path)
}

/// Deletes `path` in the background.
pub(super) fn delete_directory(directory: &Arc<Directory>, path: PathBuf) {
    let directory = directory.clone();
    std::thread::spawn(move || {
        if let Err(error) = fs::remove_dir_all(&path) {
            directory.report_failure(format_args!("cannot delete the obsolete state {path:?}: {error}"));
        }
    });
}
