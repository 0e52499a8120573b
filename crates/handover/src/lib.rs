//! Records in shared memory, through which a mount's worker hands its state to its successor.
//!
//! The supervisor keeps the memory file open. A worker may be killed at any instruction, so every change of a
//! [`Record`] is atomic. Changes make no system call, except to grow or shrink the memory by a segment.

mod blocks;
mod format;
mod mapping;
mod observer;
mod request_pages;

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use crate::blocks::MAX_RECORD_SIZE;
use crate::blocks::{Allocator, Block, SEGMENT_SIZE};
pub use crate::format::{FORMAT_VERSION, StoreError};
use crate::mapping::Mapping;
pub use crate::observer::Observer;

/// The numbers are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Session = 1,
    ClientHandle = 2,
    FileLocks = 3,
    MetadataChange = 4,
    ObjectMutation = 5,
    OpenFile = 6,
    OpenDirectory = 7,
    LockWait = 8,
    PageCopy = 9,
    PageLease = 10,
    JobStatistics = 32,
    AppendOffsets = 11,
    RingPosition = 12,
    UnfinishedRequest = 16,
    DeferredPage = 20,
    PageState = 21,
    DeferredFailure = 22,
    DeferredRefusal = 23,
    UnappliedReply = 24,
    ExposedBytes = 25,
    ThreadLookups = 30,
    LastWorker = 26,
    RefreshCall = 27,
}

/// A value that a [`Record`] can hold. Its encoding has at most [`MAX_RECORD_SIZE`] bytes.
pub trait Persistent: Serialize + DeserializeOwned {
    const KIND: RecordKind;
}

/// The start of the memory, which the supervisor reads too. Fields may only be appended.
#[repr(C)]
pub struct Header {
    format_version: AtomicU64,
    /// A running worker increments it regularly.
    pub heartbeat_count: AtomicU64,
    /// While it is zero, the kernel answers no read from its caches, even if the worker is paused.
    pub readable_handle_count: AtomicU64,
    /// The boot time in nanoseconds at which those caches may be stale, unless the worker is running.
    pub lease_deadline: AtomicU64,
    /// The number of workers that have started.
    pub worker_count: AtomicU64,
    /// For each request page, the ID of the latest request that has got a record instead.
    pub recorded_request_ids: [AtomicU64; request_pages::REQUEST_PAGE_COUNT],
    /// An earlier worker's `lease_deadline`, while the kernel's size of a file still relies on it, and otherwise 0.
    pub unrenewed_lease_deadline: AtomicU64,
    /// The files for which the worker still holds its predecessor's page leases. The supervisor resets it.
    pub inherited_lease_count: AtomicU64,
}

/// The memory file. Any number of processes may have it open.
pub struct SharedMemory {
    file: OwnedFd,
    header: Mapping,
}

impl SharedMemory {
    pub fn create() -> Result<Self, StoreError> {
        let file = rustix::fs::memfd_create("stripefs-state", rustix::fs::MemfdFlags::CLOEXEC)
            .map_err(io::Error::from)?;
        rustix::fs::ftruncate(&file, SEGMENT_SIZE as u64).map_err(io::Error::from)?;
        let memory = Self { header: Mapping::new(&file, 0, size_of::<Header>())?, file };
        memory.get_header().format_version.store(FORMAT_VERSION, Ordering::SeqCst);
        Ok(memory)
    }

    /// Changes nothing, so the predecessor may still be running.
    pub fn open(file: OwnedFd) -> Result<Self, StoreError> {
        let memory = Self { header: Mapping::new(&file, 0, size_of::<Header>())?, file };
        match memory.get_header().format_version.load(Ordering::SeqCst) {
            FORMAT_VERSION => Ok(memory),
            version => Err(StoreError::UnknownVersion(version)),
        }
    }

    pub fn get_header(&self) -> &Header {
        // SAFETY: the mapping is aligned to a page and holds a header, whose fields are all atomic.
        unsafe { self.header.get_start().cast().as_ref() }
    }
}

impl AsFd for SharedMemory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

struct StoreState {
    memory: SharedMemory,
    allocator: Mutex<Allocator>,
    /// The predecessor's records that nobody has taken yet, by kind.
    recovered_blocks: Mutex<BTreeMap<u32, Vec<Block>>>,
    inherited_lease_deadline: u64,
}

/// The records in a [`SharedMemory`]. Clones are cheap.
#[derive(Clone)]
pub struct Store(Arc<StoreState>);

impl Store {
    /// Finds the predecessor's records. No other process may change records from now on.
    ///
    /// Until [`Self::finish_recovery`] no record is deleted, so a process that fails to start loses none.
    pub fn recover(memory: SharedMemory) -> Result<Self, StoreError> {
        let (allocator, blocks) = Allocator::recover(memory.as_fd())?;
        let mut recovered_blocks = BTreeMap::<_, Vec<_>>::new();
        blocks
            .into_iter()
            .for_each(|block| recovered_blocks.entry(block.get_kind()).or_default().push(block));
        let (allocator, recovered_blocks) = (Mutex::new(allocator), Mutex::new(recovered_blocks));
        let inherited_lease_deadline = memory.get_header().lease_deadline.load(Ordering::SeqCst);
        Ok(Self(Arc::new(StoreState { memory, allocator, recovered_blocks, inherited_lease_deadline })))
    }

    /// Returns the predecessor's last [`Header::lease_deadline`].
    pub fn get_inherited_lease_deadline(&self) -> u64 {
        self.0.inherited_lease_deadline
    }

    /// Deletes the records that were dropped so far.
    pub fn finish_recovery(&self) {
        self.0.allocator.lock().enable_deletion();
    }

    pub fn get_header(&self) -> &Header {
        self.0.memory.get_header()
    }

    pub fn insert<T: Persistent>(&self, value: &T) -> Record<T> {
        let block = self.write_block(value);
        block.commit(T::KIND as u32, None);
        Record { store: self.clone(), block, value_type: PhantomData }
    }

    /// Returns the predecessor's records of one kind, in no particular order. A second call returns none.
    pub fn take_records<T: Persistent>(&self) -> Result<Vec<(Record<T>, T)>, StoreError> {
        self.take_record_prefixes()
    }

    /// Like [`Self::take_records`], but decodes only `P`, the first fields of each value.
    pub fn take_record_prefixes<T: Persistent, P: DeserializeOwned>(
        &self,
    ) -> Result<Vec<(Record<T>, P)>, StoreError> {
        let blocks = self.0.recovered_blocks.lock().remove(&(T::KIND as u32)).unwrap_or_default();
        let values = blocks.iter().map(|block| postcard::from_bytes(block.get_payload()));
        let values: Vec<P> = values
            .collect::<Result<_, _>>()
            .map_err(|error| StoreError::Malformed(format!("a record of kind {:?}: {error}", T::KIND)))?;
        let create_record = |block| Record { store: self.clone(), block, value_type: PhantomData };
        Ok(blocks.into_iter().map(create_record).zip(values).collect())
    }

    /// Returns an uncommitted block that holds `value`.
    fn write_block<T: Persistent>(&self, value: &T) -> Block {
        let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
            .expect("postcard encodes every persistent type");
        // Like a failed heap allocation, this ends the process.
        let result = self.0.allocator.lock().allocate_block(self.0.memory.as_fd(), length);
        let mut block = result.expect("cannot grow the mount's state");
        postcard::to_slice(value, block.get_payload_mut()).expect("the block has the encoding's length");
        block
    }
}

/// One stored value. Dropping it deletes the value, so a process that has a successor must not unwind.
pub struct Record<T> {
    store: Store,
    block: Block,
    value_type: PhantomData<fn() -> T>,
}

impl<T: Persistent> Record<T> {
    pub fn read(&self) -> T {
        postcard::from_bytes(self.block.get_payload())
            .expect("this process has encoded or decoded the record")
    }

    /// The successor finds either the old value or the new one.
    pub fn update(&mut self, value: &T) {
        let block = self.store.write_block(value);
        block.commit(T::KIND as u32, Some(&self.block));
        let old_block = std::mem::replace(&mut self.block, block);
        self.store.0.allocator.lock().free_block(&old_block);
    }
}

impl<T> Drop for Record<T> {
    fn drop(&mut self) {
        self.store.0.allocator.lock().delete_block(&self.block);
    }
}

#[cfg(test)]
mod tests;
