//! System calls that the standard library lacks.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::ptr::null_mut;

use io_uring::{IoUring, opcode, squeue, types};
use rustix::mm::{MapFlags, ProtFlags, mmap};

fn check_result(result: i64) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// Returns the errno of a call that must have failed.
#[track_caller]
pub fn get_errno<T>(result: Result<T, impl Into<io::Error>>) -> i32 {
    result.err().expect("the call succeeded").into().raw_os_error().unwrap()
}

/// Runs one Linux AIO request on the buffer at `address`, and waits for it.
fn run_asynchronous_request(
    file: &File,
    (opcode, flags): (u16, i32),
    address: usize,
    range: Range<u64>,
) -> io::Result<usize> {
    // SAFETY: `iocb` is plain data.
    let mut request: libc::iocb = unsafe { std::mem::zeroed() };
    request.aio_lio_opcode = opcode;
    // SAFETY: the private field `aio_rw_flags` is the fourth 32-bit word, on a little-endian machine.
    unsafe { (&raw mut request).cast::<i32>().add(3).write(flags) };
    request.aio_fildes = file.as_raw_fd() as u32;
    request.aio_buf = address as u64;
    request.aio_nbytes = range.end - range.start;
    request.aio_offset = range.start as i64;
    let (mut context, mut event) = (0usize, [0i64; 4]);
    // SAFETY: the kernel validates the buffer's address. The other pointers outlive the context, and `event`
    // has the layout of `io_event`.
    unsafe {
        check_result(libc::syscall(libc::SYS_io_setup, 1, &raw mut context))?;
        let result = check_result(libc::syscall(libc::SYS_io_submit, context, 1, &&request)).and_then(|_| {
            // The end of one of this thread's rings interrupts the wait.
            loop {
                match check_result(libc::syscall(
                    libc::SYS_io_getevents,
                    context,
                    1,
                    1,
                    &raw mut event,
                    0usize,
                )) {
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    result => break result,
                }
            }
        });
        libc::syscall(libc::SYS_io_destroy, context);
        result?;
    }
    usize::try_from(event[2]).map_err(|_| io::Error::from_raw_os_error(-event[2] as i32))
}

pub fn read_asynchronously(file: &File, range: Range<u64>) -> Vec<u8> {
    let mut data = vec![0; (range.end - range.start) as usize];
    let length = run_asynchronous_request(file, (0, 0), data.as_mut_ptr() as usize, range).unwrap();
    data.truncate(length);
    data
}

/// `None` passes an unmapped buffer of one page.
pub fn write_asynchronously(file: &File, offset: u64, data: Option<&[u8]>) -> io::Result<usize> {
    let (address, length) = data.map_or((4096, 4096), |data| (data.as_ptr() as usize, data.len()));
    run_asynchronous_request(file, (1, 0), address, offset..offset + length as u64)
}

/// Runs one Linux AIO write with `RWF_APPEND`.
pub fn append_asynchronously(file: &File, data: &[u8]) -> io::Result<usize> {
    run_asynchronous_request(file, (1, libc::RWF_APPEND), data.as_ptr() as usize, 0..data.len() as u64)
}

/// Runs one `io_uring` request, in the submitting thread or in a kernel worker, and waits for it.
fn run_ring_request(request: squeue::Entry, uses_worker: bool) -> io::Result<usize> {
    let flags = if uses_worker { squeue::Flags::ASYNC } else { squeue::Flags::empty() };
    run_in_ring(&mut IoUring::new(1)?, request.flags(flags))
}

/// The first submission on a mount waits for the answer to a `poll`, unless this call has preceded it.
pub fn poll_file(file: &File) {
    let mut entry = libc::pollfd { fd: file.as_raw_fd(), events: libc::POLLOUT, revents: 0 };
    // SAFETY: the array has one entry.
    assert_eq!(unsafe { libc::poll(&raw mut entry, 1, 0) }, 1);
}

pub fn run_in_ring(ring: &mut IoUring, request: squeue::Entry) -> io::Result<usize> {
    // SAFETY: the kernel validates the buffer's address, and the buffer outlives this call.
    unsafe { ring.submission().push(&request) }.unwrap();
    ring.submit()?;
    // The end of one of this thread's earlier rings interrupts the wait.
    while ring.completion().is_empty() {
        ring.submit_and_wait(1)
            .or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(0) } else { Err(error) })?;
    }
    let result = ring.completion().next().unwrap().result();
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))
}

pub fn write_bad_buffer_with_ring(file: &File, offset: u64, uses_worker: bool) -> io::Result<usize> {
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), 4096 as *const u8, 4096);
    run_ring_request(write.offset(offset).build(), uses_worker)
}

/// `flags` are `RWF_` flags.
pub fn write_with_ring(file: &File, offset: u64, data: &[u8], flags: i32) -> io::Result<usize> {
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32);
    run_ring_request(write.offset(offset).rw_flags(flags).build(), false)
}

pub fn read_with_ring(file: &File, range: Range<u64>) -> Vec<u8> {
    try_read_with_ring(file, range.start, (range.end - range.start) as usize).unwrap()
}

pub fn try_read_with_ring(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut data = vec![0; length];
    let read = opcode::Read::new(types::Fd(file.as_raw_fd()), data.as_mut_ptr(), length as u32);
    let length = run_ring_request(read.offset(offset).build(), false)?;
    data.truncate(length);
    Ok(data)
}

/// Returns whether the kernel's cached size is past the largest file size.
pub fn is_inflated(file: &File) -> bool {
    get_cached_size(file) > 1 << 62
}

pub fn get_cached_size(file: &File) -> u64 {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap().stx_size
}

/// Returns what `sendfile` copies from `offset` to the end of the file, up to `max_length` bytes.
pub fn read_with_sendfile(file: &File, mut offset: u64, max_length: usize) -> Vec<u8> {
    let mut copy = tempfile::tempfile().unwrap();
    let mut length = 0;
    while let copied_length @ 1.. =
        rustix::fs::sendfile(&copy, file, Some(&mut offset), max_length - length).unwrap()
    {
        length += copied_length;
    }
    io::Seek::rewind(&mut copy).unwrap();
    let mut data = Vec::new();
    io::Read::read_to_end(&mut copy, &mut data).unwrap();
    data
}

/// Calls `fcntl` with a lock of `range`, and returns the lock structure afterwards.
pub fn control_lock(file: &File, command: i32, lock_type: i32, range: Range<i64>) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: lock_type as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: range.start,
        l_len: range.end - range.start,
        l_pid: 0,
    };
    // SAFETY: every lock command takes a pointer to `flock`.
    check_result(unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) }.into()).map(|_| lock)
}

/// Sends `SIGUSR1`, with a handler that lets it interrupt system calls, to a thread of this process.
pub fn interrupt_thread(thread_id: i32) {
    extern "C" fn ignore_signal(_: i32) {}
    // SAFETY: `sigaction` is plain data, and the handler does nothing.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = ignore_signal as *const () as usize;
        assert_eq!(libc::sigaction(libc::SIGUSR1, &action, null_mut()), 0);
        assert_eq!(libc::syscall(libc::SYS_tgkill, libc::getpid(), thread_id, libc::SIGUSR1), 0);
    }
}

/// A shared, writable mapping of the start of a file.
pub struct Mapping {
    address: *mut u8,
    length: usize,
}

// SAFETY: every access to the mapping is a volatile one of a single byte, and one thread makes them at a time.
unsafe impl Sync for Mapping {}
// SAFETY: any thread may unmap it.
unsafe impl Send for Mapping {}

impl Mapping {
    pub fn new(file: &File, length: usize) -> Self {
        Self::map_file(file, length, MapFlags::SHARED).unwrap()
    }

    /// Keeps `file` open without a descriptor. The mapping is private before Linux 6.6, which refuses a shared one.
    pub fn hold_file(file: &File) -> Self {
        match Self::map_file(file, 1, MapFlags::SHARED) {
            Err(rustix::io::Errno::NODEV) => Self::map_file(file, 1, MapFlags::PRIVATE).unwrap(),
            result => result.unwrap(),
        }
    }

    fn map_file(file: &File, length: usize, flags: MapFlags) -> rustix::io::Result<Self> {
        // SAFETY: the kernel chooses the address.
        let address =
            unsafe { mmap(null_mut(), length, ProtFlags::READ | ProtFlags::WRITE, flags, file, 0) }?;
        Ok(Self { address: address.cast(), length })
    }

    /// # Safety
    ///
    /// Nothing may change the mapped bytes while the result exists.
    pub unsafe fn as_slice(&self) -> &[u8] {
        // SAFETY: the range is the mapping.
        unsafe { std::slice::from_raw_parts(self.address, self.length) }
    }

    /// A child process of another test would otherwise keep the mount busy.
    pub fn exclude_from_forks(&self) {
        // SAFETY: the range is the mapping.
        unsafe { rustix::mm::madvise(self.address.cast(), self.length, rustix::mm::Advice::LinuxDontFork) }
            .unwrap();
    }

    /// The kernel hides the failure of a read-ahead.
    pub fn disable_read_ahead(&self) {
        // SAFETY: the range is the mapping.
        unsafe { rustix::mm::madvise(self.address.cast(), self.length, rustix::mm::Advice::Random) }.unwrap();
    }

    /// Maps `file` at the same addresses.
    pub fn replace_file(&self, file: &File) {
        let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_FIXED);
        // SAFETY: this value owns the addresses, and no reference points to them.
        let address =
            unsafe { libc::mmap(self.address as _, self.length, protection, flags, file.as_raw_fd(), 0) };
        assert_ne!(address, libc::MAP_FAILED);
    }

    pub fn load_byte(&self, offset: usize) -> u8 {
        assert!(offset < self.length);
        // SAFETY: `offset` is within the mapping.
        unsafe { self.address.add(offset).read_volatile() }
    }

    /// Lets the kernel copy `range`, so that a failed page fault is an error instead of `SIGBUS`.
    pub fn try_read(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        assert!(range.end <= self.length && range.len() <= libc::PIPE_BUF);
        let (mut reader, writer) = io::pipe()?;
        // SAFETY: `range` is within the mapping.
        let result =
            unsafe { libc::write(writer.as_raw_fd(), self.address.add(range.start).cast(), range.len()) };
        let mut data = vec![0; check_result(result as i64)?];
        io::Read::read_exact(&mut reader, &mut data)?;
        Ok(data)
    }

    pub fn store_byte(&self, offset: usize, byte: u8) {
        assert!(offset < self.length);
        // SAFETY: `offset` is within the mapping.
        unsafe { self.address.add(offset).write_volatile(byte) }
    }

    /// Calls `pread` with the start of the mapping as its buffer.
    pub fn fill_from_file(&self, file: &File, offset: i64, length: usize) -> io::Result<usize> {
        assert!(length <= self.length);
        // SAFETY: the buffer is within the mapping.
        check_result(unsafe { libc::pread(file.as_raw_fd(), self.address.cast(), length, offset) } as i64)
    }

    pub fn count_cached_pages(&self) -> usize {
        let mut flags = vec![0_u8; self.length.div_ceil(rustix::param::page_size())];
        // SAFETY: `flags` has a byte for each page.
        assert_eq!(unsafe { libc::mincore(self.address.cast(), self.length, flags.as_mut_ptr()) }, 0);
        flags.iter().filter(|flag| **flag & 1 != 0).count()
    }

    pub fn sync_pages(&self) {
        // SAFETY: the range is the mapping.
        unsafe { rustix::mm::msync(self.address.cast(), self.length, rustix::mm::MsyncFlags::SYNC) }.unwrap();
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping exists.
        unsafe { rustix::mm::munmap(self.address.cast(), self.length) }.unwrap();
    }
}
