//! An experiment: segments with `O_DIRECT`, written by a pool of threads or through io_uring.

use std::alloc::{Layout, alloc};
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock, mpsc};
use std::{env, fs, mem, slice, thread};

use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;

use super::files::File;

/// `buffered`, `threads` or `uring`.
pub static WRITE_MODE: LazyLock<String> =
    LazyLock::new(|| env::var("STRIPEFS_WRITE_MODE").unwrap_or("buffered".into()));
/// `plain`, `prefetch` or `direct`.
pub static READ_MODE: LazyLock<String> =
    LazyLock::new(|| env::var("STRIPEFS_READ_MODE").unwrap_or("prefetch".into()));

const BUFFER_BYTES: usize = 4 << 20;
type Buffer = &'static mut [u8];
static FREE_BUFFERS: Mutex<Vec<Buffer>> = Mutex::new(Vec::new());

fn take_buffer() -> Buffer {
    FREE_BUFFERS.lock().pop().unwrap_or_else(|| {
        // SAFETY: the allocation is never freed, and is initialized before the slice is made.
        unsafe {
            let pointer = alloc(Layout::from_size_align(BUFFER_BYTES, 2 << 20).unwrap());
            rustix::mm::madvise(pointer.cast(), BUFFER_BYTES, rustix::mm::Advice::LinuxHugepage).unwrap();
            pointer.write_bytes(0, BUFFER_BYTES);
            slice::from_raw_parts_mut(pointer, BUFFER_BYTES)
        }
    })
}

type Job = Box<dyn FnOnce() + Send>;
static JOBS: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Job>();
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..32 {
        let receiver = receiver.clone();
        thread::spawn(move || {
            loop {
                let job = receiver.lock().recv().unwrap();
                job();
            }
        });
    }
    sender
});

enum PendingWrite {
    Thread(mpsc::Receiver<io::Result<()>>),
    Ring(u64, Buffer),
}

pub struct DirectFile {
    file: Arc<fs::File>,
    ring: Option<IoUring>,
    pending: Mutex<Vec<PendingWrite>>,
    completed_offsets: Mutex<Vec<u64>>,
}

impl DirectFile {
    pub fn new(file: fs::File, is_head: bool) -> io::Result<Self> {
        if is_head {
            rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, 67 << 20)?;
        }
        let ring = (is_head && *WRITE_MODE == "uring").then(|| IoUring::new(256)).transpose()?;
        Ok(Self {
            file: Arc::new(file),
            ring,
            pending: Mutex::default(),
            completed_offsets: Mutex::default(),
        })
    }
}

impl File for DirectFile {
    fn read_into(&self, offset: u64, length: usize, output: &mut Vec<u8>) -> io::Result<()> {
        let (buffer, skipped) = (take_buffer(), offset as usize % 4096);
        self.file.read_exact_at(
            &mut buffer[..(skipped + length).next_multiple_of(4096)],
            offset - skipped as u64,
        )?;
        output.extend_from_slice(&buffer[skipped..skipped + length]);
        FREE_BUFFERS.lock().push(buffer);
        Ok(())
    }

    fn write_slices(&self, offset: u64, slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        let (buffer, mut length) = (take_buffer(), 0);
        for slice in slices {
            buffer[length..length + slice.len()].copy_from_slice(slice);
            length += slice.len();
        }
        let write = if let Some(ring) = &self.ring {
            let entry = opcode::Write::new(types::Fd(self.file.as_raw_fd()), buffer.as_ptr(), length as u32);
            // SAFETY: one thread at a time writes, and the buffer is not reused before the completion.
            unsafe { ring.submission_shared().push(&entry.offset(offset).build().user_data(offset)) }
                .unwrap();
            ring.submit()?;
            PendingWrite::Ring(offset, buffer)
        } else {
            let (file, (sender, receiver)) = (self.file.clone(), mpsc::channel());
            let job = move || {
                let (buffer,) = (buffer,);
                _ = sender.send(file.write_all_at(&buffer[..length], offset));
                FREE_BUFFERS.lock().push(buffer);
            };
            JOBS.send(Box::new(job)).unwrap();
            PendingWrite::Thread(receiver)
        };
        self.pending.lock().push(write);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn flush_data(&self) -> io::Result<()> {
        let writes = mem::take(&mut *self.pending.lock());
        for write in writes {
            match write {
                PendingWrite::Thread(receiver) => receiver.recv().unwrap()?,
                PendingWrite::Ring(offset, buffer) => {
                    let (ring, mut completed) = (self.ring.as_ref().unwrap(), self.completed_offsets.lock());
                    while !completed.contains(&offset) {
                        // SAFETY: this submits nothing, and one thread at a time flushes.
                        let entries = unsafe {
                            _ = ring.submitter().enter::<()>(0, 1, 1, None);
                            ring.completion_shared()
                        };
                        completed.extend(
                            entries
                                .inspect(|entry| assert!(entry.result() > 0))
                                .map(|entry| entry.user_data()),
                        );
                    }
                    FREE_BUFFERS.lock().push(buffer);
                }
            }
        }
        self.file.sync_data()
    }

    fn prefetch_range(&self, _offset: u64, _length: u64) {}

    fn evict_cache(&self) -> io::Result<()> {
        self.file.evict_cache()
    }
}
