//! The submission entries of a process's `io_uring` instances.
//!
//! The kernel leaves an entry in its slot after it has copied it, until the program reuses that slot.

use std::cell::LazyCell;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::LazyLock;

use rustix::mm::{MapFlags, ProtFlags};

use super::buffers::{Buffer, REQUEST_PAGE_COUNT, fits_one_request, read_buffers};
use super::{Direction, Thread, Transfer, WriteCall, copy_descriptor};

/// `IORING_OFF_SQES`.
const ENTRIES_OFFSET: u64 = 0x1000_0000;
/// `IORING_MAX_ENTRIES`.
const MAX_ENTRY_COUNT: u32 = 32_768;
/// `IOSQE_FIXED_FILE`: the entry names a registered file in place of a descriptor.
const FIXED_FILE_FLAG: u8 = 1;
/// `IORING_OP_FTRUNCATE`.
const FTRUNCATE_OPCODE: u8 = 55;
/// The offset of an entry that uses the file position.
const POSITION_OFFSET: u64 = u64::MAX;

/// `struct io_uring_sqe`, as reads and writes use it.
#[repr(C)]
#[derive(Clone, Copy)]
struct RawEntry {
    opcode: u8,
    entry_flags: u8,
    priority: u16,
    descriptor: i32,
    offset: u64,
    address: u64,
    length: u32,
    flags: i32,
    rest: [u64; 4],
}

/// An entry from which a request may come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RingEntry {
    pub(crate) call: WriteCall,
    /// `None` for a registered file.
    pub(crate) descriptor: Option<i32>,
    /// The offset is -1.
    pub(crate) uses_position: bool,
    /// No later request belongs to the same entry.
    pub(crate) ends_with_request: bool,
    /// The entry fits one request, but has another length. Only a size limit or a bad buffer explains that.
    pub(crate) has_other_length: bool,
    /// The entry is vectored and ends before the request, unless the program has changed its array.
    pub(crate) is_past_buffers: bool,
    pub(crate) id: EntryId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct EntryId {
    /// The ring's inode number.
    pub(crate) ring: u64,
    /// The number of earlier entries of the ring. It wraps.
    pub(crate) sequence: u32,
}

/// What the rings of a process show about a request.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct RingScan {
    /// The entries that may have caused it, the latest of each ring first. They may have completed long ago.
    pub(crate) entries: Vec<RingEntry>,
    /// Some entry for the same file has an explicit offset.
    pub(crate) has_explicit_offsets: bool,
    /// There are rings, and each still has all entries that were submitted, none of which has the offset -1.
    pub(crate) is_complete: bool,
    /// Some entry truncates the file to the request's offset.
    pub(super) has_truncate: bool,
}

/// Where this kernel keeps the tail and the entry count in a ring's first page. `None` if it lacks `io_uring`.
static FIELD_OFFSETS: LazyLock<Option<[usize; 2]>> = LazyLock::new(|| {
    // `struct io_uring_params`, whose `sq_off` begins at index 10.
    let mut parameters = [0u32; 30];
    // SAFETY: `parameters` has the size of the structure that the kernel fills.
    let ring = unsafe { libc::syscall(libc::SYS_io_uring_setup, 1, parameters.as_mut_ptr()) };
    // SAFETY: nothing else owns the new descriptor.
    (ring >= 0).then(|| drop(unsafe { OwnedFd::from_raw_fd(ring as i32) }))?;
    Some([parameters[11], parameters[13]].map(|offset| offset as usize))
});

/// Returns false if no process of this machine can create an `io_uring` instance.
pub(crate) fn are_rings_enabled() -> bool {
    !std::fs::read("/proc/sys/kernel/io_uring_disabled").is_ok_and(|value| value == b"2\n")
}

/// A read-only mapping of a part of a ring.
struct RingMapping {
    address: *mut std::ffi::c_void,
    length: usize,
}

impl RingMapping {
    fn new(ring: &OwnedFd, offset: u64, length: usize) -> Option<Self> {
        let address = std::ptr::null_mut();
        // SAFETY: the kernel chooses the address.
        let result =
            unsafe { rustix::mm::mmap(address, length, ProtFlags::READ, MapFlags::SHARED, ring, offset) };
        Some(Self { address: result.ok()?, length })
    }

    /// `T` must be valid for all bit patterns.
    fn read_value<T: Copy>(&self, offset: usize) -> T {
        assert!(offset + size_of::<T>() <= self.length && offset.is_multiple_of(align_of::<T>()));
        // SAFETY: the value is aligned and within the mapping. Its owner may change it at any time.
        unsafe { self.address.byte_add(offset).cast::<T>().read_volatile() }
    }
}

impl Drop for RingMapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping exists. The call fails only for a wrong range.
        let _ = unsafe { rustix::mm::munmap(self.address, self.length) };
    }
}

impl RawEntry {
    /// Returns the direction, and whether `length` counts buffers and not bytes.
    fn decode_opcode(&self) -> Option<(Direction, bool)> {
        match self.opcode {
            // `READV` and `READV_FIXED`; `READ_FIXED` and `READ`; and the same for writes.
            1 | 60 => Some((Direction::Read, true)),
            4 | 22 => Some((Direction::Read, false)),
            2 | 61 => Some((Direction::Write, true)),
            5 | 23 => Some((Direction::Write, false)),
            _ => None,
        }
    }

    /// Returns `None` for a registered file.
    fn get_descriptor(&self) -> Option<i32> {
        (self.entry_flags & FIXED_FILE_FLAG == 0).then_some(self.descriptor)
    }

    /// The entry must name the request's file.
    fn match_request(&self, id: EntryId, thread: Thread, transfer: Transfer) -> Option<RingEntry> {
        let (_, is_vectored) =
            self.decode_opcode().filter(|(direction, _)| *direction == transfer.direction)?;
        let descriptor = self.get_descriptor();
        let buffer = Buffer { address: self.address, length: self.length.into() };
        let buffers =
            LazyCell::new(|| if is_vectored { read_buffers(thread, buffer) } else { Some(vec![buffer]) });
        let start = match (self.offset, descriptor) {
            _ if self.flags & libc::RWF_APPEND != 0 => transfer.offset,
            (POSITION_OFFSET, Some(descriptor)) if !transfer.is_at_old_position => {
                thread.find_position(descriptor)?
            }
            (POSITION_OFFSET, _) => transfer.offset,
            (start, _) => start,
        };
        let distance = transfer.offset.checked_sub(start)?;
        let is_past_buffers = distance > 0
            && distance >= buffers.iter().flatten().map(|buffer| buffer.length).fold(0, u64::saturating_add);
        // The program may have reused its array of buffers.
        (is_vectored || !is_past_buffers).then_some(())?;
        // The kernel ends a request early only if it has no page left. Each buffer can have two partial pages.
        let buffer_count = if is_vectored { self.length.into() } else { 1 };
        let ends_with_request = transfer.length / (rustix::param::page_size() as u64) + 2 * buffer_count
            < REQUEST_PAGE_COUNT
            || !is_vectored && transfer.length == u64::from(self.length);
        let has_parallel_requests = if is_vectored {
            (transfer.direction == Direction::Write || self.offset == POSITION_OFFSET)
                && !buffers.clone().is_some_and(fits_one_request)
        } else {
            !fits_one_request([buffer])
        };
        Some(RingEntry {
            call: WriteCall { flags: self.flags, has_parallel_requests },
            descriptor,
            uses_position: self.offset == POSITION_OFFSET,
            ends_with_request,
            has_other_length: !is_vectored && !has_parallel_requests && transfer.length != buffer.length,
            is_past_buffers,
            id,
        })
    }
}

pub(super) fn is_ring(thread: Thread, descriptor: i32) -> bool {
    let target = thread.find_path(&format!("fd/{descriptor}")).and_then(|path| path.read_link().ok());
    target.is_some_and(|target| target.as_os_str() == "anon_inode:[io_uring]")
}

/// Returns `None` if one of `ring_descriptors` cannot be read. It blocks.
pub(super) fn scan_rings(thread: Thread, ring_descriptors: &[i32], transfer: Transfer) -> Option<RingScan> {
    let (mut scan, mut descriptor_matches) = (RingScan::default(), rustc_hash::FxHashMap::default());
    let mut has_file = |descriptor| {
        *descriptor_matches.entry(descriptor).or_insert_with(|| thread.has_descriptor(descriptor, transfer))
    };
    scan.is_complete = !ring_descriptors.is_empty();
    for &descriptor in ring_descriptors {
        // The process may have closed the ring, and mapping a file of this mount would send a request.
        let ring = match copy_descriptor(thread, descriptor) {
            Ok(ring) if is_ring(Thread(std::process::id()), ring.as_raw_fd()) => ring,
            Err(error) if error.raw_os_error() != Some(libc::EBADF) => return None,
            _ => continue,
        };
        let header = RingMapping::new(&ring, 0, rustix::param::page_size())?;
        let [tail, entry_count] = (*FIELD_OFFSETS)?.map(|offset| header.read_value::<u32>(offset));
        (1..=MAX_ENTRY_COUNT).contains(&entry_count).then_some(())?;
        scan.is_complete &= tail <= entry_count;
        let slots = RingMapping::new(&ring, ENTRIES_OFFSET, entry_count as usize * size_of::<RawEntry>())?;
        let ring = rustix::fs::fstat(&ring).ok()?.st_ino;
        for sequence in (1..=entry_count).map(|age| tail.wrapping_sub(age)) {
            let entry: RawEntry = slots.read_value((sequence % entry_count) as usize * size_of::<RawEntry>());
            scan.has_truncate |= (entry.opcode, entry.offset) == (FTRUNCATE_OPCODE, transfer.offset)
                && entry.get_descriptor().is_none_or(&mut has_file);
            scan.is_complete &= entry.offset != POSITION_OFFSET;
            if entry.decode_opcode().is_some() && entry.get_descriptor().is_none_or(&mut has_file) {
                scan.has_explicit_offsets |= entry.offset != POSITION_OFFSET;
                scan.entries.extend(entry.match_request(EntryId { ring, sequence }, thread, transfer));
            }
        }
    }
    Some(scan)
}
