//! Reads and writes through each [`Interface`] of the kernel.

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::ptr;

use io_uring::{IoUring, opcode, types};
use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use rustix::io::{ReadWriteFlags, pwritev2, retry_on_intr};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

use crate::history::{Interface, PAGE_SIZE};

/// Calls through a mapping must end below this offset.
pub const MAPPING_SIZE: u64 = 4 << 20;
const AIO_READ_OPCODE: u16 = 0;
const AIO_WRITE_OPCODE: u16 = 1;

fn convert_result(result: i64) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// `result` is a byte count or a negated error number.
fn convert_completion(result: i64) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32))
}

/// A shared mapping. Only the kernel accesses it, so that a failed page fault gives `EFAULT` instead of SIGBUS.
struct Mapping(*mut libc::c_void);

// SAFETY: any thread may pass the address to the kernel, or unmap it.
unsafe impl Send for Mapping {}

impl Mapping {
    fn get_address(&self, offset: u64, length: usize) -> *mut libc::c_void {
        assert!(offset + length as u64 <= MAPPING_SIZE, "{length} bytes at {offset} exceed the mapping");
        self.0.wrapping_byte_add(offset as usize)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference points into the mapping.
        let _ = unsafe { munmap(self.0, MAPPING_SIZE as usize) };
    }
}

/// A Linux AIO context.
struct AioContext(libc::c_ulong);

impl AioContext {
    fn new() -> io::Result<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the call writes only `id`.
        convert_result(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut id) })?;
        Ok(Self(id))
    }

    fn run_request(
        &self,
        (opcode, flags): (u16, i32),
        file: &File,
        buffer: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        // SAFETY: the structure consists of integers.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        request.aio_lio_opcode = opcode;
        request.aio_fildes = file.as_raw_fd() as u32;
        request.aio_buf = buffer.as_mut_ptr() as u64;
        request.aio_nbytes = buffer.len() as u64;
        request.aio_offset = offset as i64;
        let flags_index = if cfg!(target_endian = "little") { 3 } else { 2 };
        // SAFETY: that 32-bit word is the private field `aio_rw_flags`.
        unsafe { (&raw mut request).cast::<i32>().add(flags_index).write(flags) };
        let requests = [&raw mut request];
        // The third field of `io_event` is the result.
        let mut event = [0_i64; 4];
        // SAFETY: `request`, `buffer` and `event` outlive the request, for which the second call waits.
        unsafe {
            convert_result(libc::syscall(libc::SYS_io_submit, self.0, 1, requests.as_ptr()))?;
            while libc::syscall(libc::SYS_io_getevents, self.0, 1, 1, event.as_mut_ptr(), 0_usize) != 1 {}
        }
        convert_completion(event[2])
    }
}

/// The kernel objects of one process, which outlive its files.
pub struct Resources {
    aio: AioContext,
    /// Created by its first request, so that files are opened both without and with a ring.
    ring: Option<IoUring>,
    /// The other side of `sendfile` and of the copies from and to a mapping.
    memory_file: File,
}

impl Resources {
    pub fn new() -> io::Result<Self> {
        let memory_file = memfd_create("harness", MemfdFlags::CLOEXEC)?.into();
        Ok(Self { aio: AioContext::new()?, ring: None, memory_file })
    }

    /// # Safety
    ///
    /// The buffer of `entry` must be valid until this returns.
    unsafe fn run_ring_request(&mut self, entry: io_uring::squeue::Entry) -> io::Result<usize> {
        let ring = match &mut self.ring {
            Some(ring) => ring,
            ring => ring.insert(IoUring::new(1)?),
        };
        // SAFETY: the loop below waits for the completion.
        unsafe { ring.submission().push(&entry) }.map_err(io::Error::other)?;
        loop {
            let _ = ring.submit_and_wait(1);
            if let Some(completion) = ring.completion().next() {
                return convert_completion(completion.result().into());
            }
        }
    }
}

pub struct OpenFile {
    mapping: Option<Mapping>,
    pub descriptor: File,
}

impl OpenFile {
    pub fn new(descriptor: File) -> Self {
        Self { mapping: None, descriptor }
    }

    /// The mapping lasts as long as the descriptor, so that its pages can become stale.
    fn get_mapping(&mut self) -> io::Result<&Mapping> {
        match &mut self.mapping {
            Some(mapping) => Ok(mapping),
            mapping => {
                let is_writable =
                    rustix::fs::fcntl_getfl(&self.descriptor)?.contains(rustix::fs::OFlags::RDWR);
                let protection =
                    if is_writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
                // SAFETY: the kernel chooses an unused address.
                let address = unsafe {
                    mmap(
                        ptr::null_mut(),
                        MAPPING_SIZE as usize,
                        protection,
                        MapFlags::SHARED,
                        &self.descriptor,
                        0,
                    )
                }?;
                Ok(mapping.insert(Mapping(address)))
            }
        }
    }

    /// Returns the number of bytes read. Through a mapping, they end at the first page whose fault fails.
    pub fn read_bytes(
        &mut self,
        resources: &mut Resources,
        interface: Interface,
        buffer: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        let mut count = 0;
        match interface {
            Interface::SystemCall => return self.descriptor.read_at(buffer, offset),
            Interface::Aio => {
                return resources.aio.run_request((AIO_READ_OPCODE, 0), &self.descriptor, buffer, offset);
            }
            Interface::IoUring => {
                let descriptor = types::Fd(self.descriptor.as_raw_fd());
                let entry = opcode::Read::new(descriptor, buffer.as_mut_ptr(), buffer.len() as u32);
                // SAFETY: `buffer` is borrowed for the whole call.
                return unsafe { resources.run_ring_request(entry.offset(offset).build()) };
            }
            Interface::Sendfile => {
                resources.memory_file.rewind()?;
                let mut position = offset;
                // Only a result of zero means the end of the file.
                while count < buffer.len() {
                    let remaining_count = buffer.len() - count;
                    let copy = || {
                        sendfile(
                            &resources.memory_file,
                            &self.descriptor,
                            Some(&mut position),
                            remaining_count,
                        )
                    };
                    match retry_on_intr(copy)? {
                        0 => break,
                        extra_count => count += extra_count,
                    }
                }
            }
            Interface::Mapping => {
                let address = self.get_mapping()?.get_address(offset, buffer.len());
                while count < buffer.len() {
                    let page_rest = (PAGE_SIZE - (offset + count as u64) % PAGE_SIZE) as usize;
                    let (source, length) =
                        (address.wrapping_byte_add(count), page_rest.min(buffer.len() - count));
                    // SAFETY: the call only reads the mapping.
                    let result = unsafe {
                        libc::pwrite(resources.memory_file.as_raw_fd(), source, length, count as i64)
                    };
                    match convert_result(result as i64) {
                        Err(error) if error.raw_os_error() == Some(libc::EFAULT) => break,
                        result => count += result?,
                    }
                }
            }
        }
        resources.memory_file.read_exact_at(&mut buffer[..count], 0)?;
        Ok(count)
    }

    /// Writes at `offset`, or without one with `RWF_APPEND`. A write through a mapping ends with `msync`.
    pub fn write_bytes(
        &mut self,
        resources: &mut Resources,
        interface: Interface,
        buffer: &mut [u8],
        offset: Option<u64>,
    ) -> io::Result<()> {
        let flags = if offset.is_some() { ReadWriteFlags::empty() } else { ReadWriteFlags::APPEND };
        let offset = offset.unwrap_or(0);
        let count = match interface {
            Interface::SystemCall => pwritev2(&self.descriptor, &[io::IoSlice::new(buffer)], offset, flags)?,
            Interface::Aio => {
                let request = (AIO_WRITE_OPCODE, flags.bits() as i32);
                resources.aio.run_request(request, &self.descriptor, buffer, offset)?
            }
            Interface::IoUring => {
                let descriptor = types::Fd(self.descriptor.as_raw_fd());
                let entry = opcode::Write::new(descriptor, buffer.as_ptr(), buffer.len() as u32);
                // SAFETY: `buffer` is borrowed for the whole call.
                unsafe {
                    resources.run_ring_request(entry.offset(offset).rw_flags(flags.bits() as i32).build())
                }?
            }
            Interface::Sendfile => return Err(io::ErrorKind::Unsupported.into()),
            Interface::Mapping => {
                resources.memory_file.write_all_at(buffer, 0)?;
                let mapping = self.get_mapping()?;
                let address = mapping.get_address(offset, buffer.len());
                // SAFETY: the calls access only the mapping, into which no reference points.
                unsafe {
                    let result = libc::pread(resources.memory_file.as_raw_fd(), address, buffer.len(), 0);
                    let count = convert_result(result as i64)?;
                    msync(mapping.0, MAPPING_SIZE as usize, MsyncFlags::SYNC)?;
                    count
                }
            }
        };
        if count == buffer.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }
}
