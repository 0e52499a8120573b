//! One thread's recorded POSIX calls.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::fs::FallocateFlags;
use stripefs_fuse::control::{self, ControlError};
use stripefs_layout::{KIB, MIB, StripeCount, Striping};

use super::caller::{Caller, Request};
use super::{LiveFile, Workload};
use crate::cell::{CELL_SIZE, FileNumber, Run, decode_runs, fill_cells};
use crate::history::{Call, Event, Interface, Operation, PAGE_SIZE, get_unix_time};

/// What a small call costs under the rate limit.
const MIN_CALL_COST: u64 = 16 * KIB;
const FAILURE_DELAY: Duration = Duration::from_millis(50);
const LOGGED_CALL_DURATION: Duration = Duration::from_millis(2500);
/// The file number of calls that concern no declared file.
const NO_FILE: FileNumber = 0;

/// The error of a call, which is already in the history.
#[derive(Debug)]
pub struct CallFailed;
pub type CallResult<T = ()> = Result<T, CallFailed>;

#[derive(Clone, Debug)]
pub struct TestFile {
    pub number: FileNumber,
    /// Relative to a mount point.
    pub path: PathBuf,
    pub stripe_size: u64,
}

/// An open file on one mount.
pub struct Handle {
    pub descriptor: File,
    pub mount_index: usize,
    number: FileNumber,
    mount_generation: u32,
}

/// A file that a [`Caller`] has open on one mount.
pub struct CallerHandle {
    /// Whether its calls get no CPU after each reply.
    pub is_preempted: bool,
    caller: Caller,
    mount_index: usize,
    number: FileNumber,
    mount_generation: u32,
}

/// Keeps the error number of a failed system call.
pub(super) fn convert_error(error: ControlError) -> io::Error {
    match error {
        ControlError::Io { error, .. } => error,
        error => io::Error::other(error),
    }
}

pub struct Worker<'a> {
    pub workload: &'a Workload,
    pub random: SmallRng,
    /// Bytes per second.
    pub rate_limit: Option<f64>,
    buffer: Vec<u8>,
    next_call_time: Instant,
}

impl<'a> Worker<'a> {
    pub fn new(workload: &'a Workload, seed: u64) -> Self {
        Self {
            workload,
            random: SmallRng::seed_from_u64(seed),
            rate_limit: workload.thread_rate,
            buffer: Vec::new(),
            next_call_time: Instant::now(),
        }
    }

    /// Runs `task` with each index below `thread_count` on its own thread.
    pub fn run_threads(&mut self, thread_count: usize, task: impl Fn(&mut Worker, usize) + Sync) {
        thread::scope(|scope| {
            for thread_index in 0..thread_count {
                let (mut worker, task) = (Worker::new(self.workload, self.random.random()), &task);
                scope.spawn(move || task(&mut worker, thread_index));
            }
        });
    }

    pub fn choose_mount(&mut self) -> usize {
        self.random.random_range(0..self.workload.mounts.len())
    }

    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())]
    }

    /// Returns a multiple of the cell size up to `maximum`, with every order of magnitude equally likely.
    pub fn choose_length(&mut self, maximum: u64) -> u64 {
        ((maximum / CELL_SIZE + 1) as f64).powf(self.random.random()) as u64 * CELL_SIZE
    }

    /// Returns a multiple of the cell size below `limit`. Half of them are in its first sixteenth.
    pub fn choose_skewed_offset(&mut self, limit: u64) -> u64 {
        (self.random.random::<f64>().powi(4) * (limit / CELL_SIZE) as f64) as u64 * CELL_SIZE
    }

    pub fn report_mismatch(&self, description: String) {
        eprintln!("{:.3} mismatch: {description}", get_unix_time());
        let recorder = &self.workload.recorder;
        recorder.record_event(&Event::Mismatch { time: recorder.get_time(), description });
    }

    pub fn report_progress(&self, name: &str) {
        self.workload.recorder.record_event(&Event::Progress(name.into()));
    }

    /// Declares that `file` is locked or unlinked, so that its calls may fail when a session is lost.
    pub fn declare_session_file(&self, file: &TestFile) {
        self.workload.recorder.record_event(&Event::SessionFile(file.number));
    }

    /// Repeats `task` until it succeeds, for example after its mount has been restarted.
    pub fn retry_task<T>(&mut self, mut task: impl FnMut(&mut Self) -> CallResult<T>) -> T {
        loop {
            if let Ok(output) = task(self) {
                return output;
            }
        }
    }

    pub fn wait_for_rate_limit(&mut self, byte_count: u64) {
        // The final verification runs at full speed.
        if let Some(rate) = self.rate_limit.filter(|_| self.workload.is_running()) {
            let cost = Duration::from_secs_f64(byte_count.max(MIN_CALL_COST) as f64 / rate);
            thread::sleep(self.next_call_time.saturating_duration_since(Instant::now()));
            self.next_call_time = Instant::now() + cost;
        }
    }

    /// Times `call`, and records it as the operation that `describe` builds from its output.
    fn record_call<T>(
        &self,
        subject: (usize, FileNumber),
        call: impl FnOnce() -> io::Result<T>,
        describe: impl FnOnce(Option<&T>) -> Operation,
    ) -> CallResult<T> {
        self.record_interface_call(subject, Interface::SystemCall, call, describe)
    }

    fn record_interface_call<T>(
        &self,
        (mount_index, file): (usize, FileNumber),
        interface: Interface,
        call: impl FnOnce() -> io::Result<T>,
        describe: impl FnOnce(Option<&T>) -> Operation,
    ) -> CallResult<T> {
        let recorder = &self.workload.recorder;
        let start = recorder.get_time();
        let result = call();
        let end = recorder.get_time();
        let errno = result.as_ref().err().map(|error| error.raw_os_error().unwrap_or(libc::EIO));
        let call = Call {
            start,
            end,
            mount_index,
            file,
            interface,
            operation: describe(result.as_ref().ok()),
            errno,
        };
        let duration = Duration::from_nanos(end - start);
        let is_disconnected = matches!(errno, Some(libc::ENOTCONN | libc::ECONNABORTED));
        let is_slow = duration > LOGGED_CALL_DURATION && call.operation != Operation::WaitForLock;
        if is_slow || (errno.is_some() && !is_disconnected) {
            let operation = format!("{:?}", call.operation);
            eprintln!(
                "{:.3} mount {mount_index} file {file} {interface:?} {operation:.70}: {duration:.2?}, errno {errno:?}",
                get_unix_time()
            );
        }
        recorder.record_event(&Event::Call(call));
        result.map_err(|_| {
            if is_disconnected {
                self.workload.mounts[mount_index].generation.fetch_add(1, Ordering::Relaxed);
            }
            thread::sleep(FAILURE_DELAY);
            CallFailed
        })
    }

    /// Records a call that the checker does not model. `call` gets the mount point.
    pub fn call_on_mount<T>(
        &mut self,
        mount_index: usize,
        name: &str,
        call: impl FnOnce(&Path) -> io::Result<T>,
    ) -> CallResult<T> {
        self.wait_for_rate_limit(0);
        let mount_point = &self.workload.mounts[mount_index].path;
        self.record_call((mount_index, NO_FILE), || call(mount_point), |_| Operation::Other(name.into()))
    }

    /// Like [`Self::call_on_mount`], for a call on a descriptor.
    pub fn call_on_handle<T>(
        &mut self,
        handle: &Handle,
        name: &str,
        call: impl FnOnce(&File) -> io::Result<T>,
    ) -> CallResult<T> {
        self.record_on_handle(handle, Operation::Other(name.into()), call)
    }

    pub fn record_on_handle<T>(
        &mut self,
        handle: &Handle,
        operation: Operation,
        call: impl FnOnce(&File) -> io::Result<T>,
    ) -> CallResult<T> {
        self.wait_for_rate_limit(0);
        self.record_call(self.get_subject(handle)?, || call(&handle.descriptor), |_| operation)
    }

    pub fn get_generation(&self, mount_index: usize) -> u32 {
        self.workload.mounts[mount_index].generation.load(Ordering::Relaxed)
    }

    /// Fails if the mount has been killed since it had `generation`.
    pub fn check_generation(&self, mount_index: usize, generation: u32) -> CallResult {
        (self.get_generation(mount_index) == generation).then_some(()).ok_or(CallFailed)
    }

    fn get_subject(&self, handle: &Handle) -> CallResult<(usize, FileNumber)> {
        self.check_generation(handle.mount_index, handle.mount_generation)?;
        Ok((handle.mount_index, handle.number))
    }

    /// Runs `task` while a child process has `file` open with `flags`. `mount_index` wraps around the hard mounts.
    pub fn use_caller(
        &mut self,
        file: &TestFile,
        mount_index: usize,
        flags: i32,
        task: impl FnOnce(&mut Self, &mut CallerHandle) -> CallResult,
    ) -> CallResult {
        let hard_mount_count = self.workload.mounts.iter().filter(|mount| !mount.is_soft).count();
        let mount_index = mount_index % hard_mount_count.max(1);
        let mount_generation = self.get_generation(mount_index);
        let caller = self.workload.idle_callers.lock().pop().expect("CALLER_COUNT is too small");
        let mut handle =
            CallerHandle { is_preempted: false, caller, mount_index, number: file.number, mount_generation };
        let result = self
            .call_on_mount(mount_index, "open", |root| {
                handle.caller.run_request(&Request::Open { path: root.join(&file.path), flags })
            })
            .and_then(|_| task(self, &mut handle));
        let _ = self.call_on_mount(mount_index, "close", |_| handle.caller.run_request(&Request::Close));
        self.workload.idle_callers.lock().push(handle.caller);
        result
    }

    /// Runs and records `operation`, without the rate limit. The `runs` of a read are filled in.
    pub fn run_operation(
        &mut self,
        handle: &mut CallerHandle,
        interface: Interface,
        mut operation: Operation,
    ) -> CallResult {
        self.check_generation(handle.mount_index, handle.mount_generation)?;
        let request = Request::Call {
            file: handle.number,
            interface,
            operation: operation.clone(),
            is_preempted: handle.is_preempted,
        };
        let describe = |content: Option<&Vec<Run>>| {
            if let Operation::Read { runs, .. } = &mut operation {
                *runs = content.cloned().unwrap_or_default();
            }
            operation
        };
        let subject = (handle.mount_index, handle.number);
        self.record_interface_call(subject, interface, || handle.caller.run_request(&request), describe)
            .map(drop)
    }

    pub fn choose_striping(&mut self) -> Striping {
        let striping = match self.random.random_range(0..4) {
            3 => Striping::default(),
            index => {
                Striping::new((64 * KIB) << (2 * index), StripeCount::AtMost(self.random.random_range(1..=4)))
            }
        };
        Striping { coding: self.choose_coding(0.3), ..self.workload.protection.protect_striping(striping) }
    }

    /// Creates a file, unless another workload has, and offers it for migration. The checker ignores its content.
    pub fn create_common_file(&mut self, path: &str) -> TestFile {
        let identity = self.retry_task(|worker| {
            worker.call_on_mount(0, "create", |root| {
                File::options().write(true).create(true).truncate(false).open(root.join(path))?;
                control::get_file_identity(&root.join(path)).map_err(convert_error)
            })
        });
        let number = self.workload.allocate_number();
        self.workload.live_files.lock().insert(number, LiveFile { id: identity.file, stripe_size: MIB });
        TestFile { number, path: path.into(), stripe_size: MIB }
    }

    /// Creates a file, and offers it for migration. The checker ignores its content.
    pub fn create_undeclared_file(&mut self, prefix: &str, striping: Striping) -> TestFile {
        self.retry_task(|worker| {
            let stripe_size =
                striping.components.iter().map(|component| component.stripe_size).min().unwrap_or(MIB);
            let number = worker.workload.allocate_number();
            let path = worker.workload.directory.join(format!("{prefix}-{number}"));
            let mount_index = worker.choose_mount();
            worker
                .call_on_mount(mount_index, "create", |root| File::create_new(root.join(&path)).map(drop))?;
            let identity = worker.call_on_mount(mount_index, "setstripe", |root| {
                control::set_striping(&root.join(&path), Some(&striping)).map_err(convert_error)?;
                control::get_file_identity(&root.join(&path)).map_err(convert_error)
            })?;
            worker.workload.live_files.lock().insert(number, LiveFile { id: identity.file, stripe_size });
            Ok(TestFile { number, path, stripe_size })
        })
    }

    /// Creates a file with a random striping, whose content and size the checker verifies.
    pub fn create_file(&mut self, prefix: &str) -> TestFile {
        let striping = self.choose_striping();
        self.create_striped_file(prefix, striping)
    }

    pub fn create_striped_file(&mut self, prefix: &str, striping: Striping) -> TestFile {
        let file = self.create_undeclared_file(prefix, striping);
        let (path, stripe_size) = (file.path.display().to_string(), file.stripe_size);
        self.workload.recorder.record_event(&Event::FileDeclared { file: file.number, path, stripe_size });
        file
    }

    pub fn remove_file(&mut self, file: &TestFile) {
        self.workload.live_files.lock().remove(&file.number);
        let mount_index = self.choose_mount();
        // After a failure the name may be gone, so the final cleanup deals with it.
        let _ = self.call_on_mount(mount_index, "unlink", |root| fs::remove_file(root.join(&file.path)));
    }

    /// `mount_index` wraps around. `flags` are added to `O_RDWR`, unless they are `None` for `O_RDONLY`.
    pub fn open_file(
        &mut self,
        file: &TestFile,
        mount_index: usize,
        flags: Option<i32>,
    ) -> CallResult<Handle> {
        let mount_index = mount_index % self.workload.mounts.len();
        let mount_generation = self.get_generation(mount_index);
        let mut options = File::options();
        options.read(true).write(flags.is_some()).custom_flags(flags.unwrap_or(0));
        let descriptor =
            self.call_on_mount(mount_index, "open", |root| options.open(root.join(&file.path)))?;
        Ok(Handle { descriptor, mount_index, number: file.number, mount_generation })
    }

    /// Lends a page-aligned buffer, for which the kernel's request boundaries are known.
    fn use_buffer<T>(&mut self, length: u64, task: impl FnOnce(&Self, &mut [u8]) -> T) -> T {
        self.wait_for_rate_limit(length);
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.resize(buffer.len().max((length + PAGE_SIZE) as usize), 0);
        let start = buffer.as_ptr().align_offset(PAGE_SIZE as usize);
        let output = task(self, &mut buffer[start..][..length as usize]);
        self.buffer = buffer;
        output
    }

    /// Writes new cells at `offset`, or without one through an `O_APPEND` handle.
    pub fn write_cells(&mut self, handle: &Handle, offset: Option<u64>, length: u64) -> CallResult {
        let id = self.workload.allocate_number();
        self.use_buffer(length, |worker, buffer| {
            fill_cells(buffer, handle.number, id);
            let subject = worker.get_subject(handle)?;
            match offset {
                Some(offset) => {
                    let write = || {
                        let count = handle.descriptor.write_at(buffer, offset)?;
                        handle.descriptor.write_all_at(&buffer[count..], offset + count as u64)?;
                        Ok(count < buffer.len())
                    };
                    let is_short =
                        worker.record_call(subject, write, |_| Operation::Write { id, offset, length })?;
                    // A soft mount has timed out after the first request, so `fsync` of this handle must fail.
                    let needs_reopening = is_short && worker.workload.mounts[handle.mount_index].is_soft;
                    if needs_reopening { Err(CallFailed) } else { Ok(()) }
                }
                None => worker.record_call(
                    subject,
                    || (&handle.descriptor).write_all(buffer),
                    |_| Operation::Append { id, length },
                ),
            }
        })
    }

    /// Returns the number of bytes read.
    pub fn read_cells(&mut self, handle: &Handle, offset: u64, length: u64) -> CallResult<u64> {
        self.use_buffer(length, |worker, buffer| {
            let read = || {
                let buffer = buffer;
                let mut count = handle.descriptor.read_at(buffer, offset)?;
                // The kernel returns a short count if a request fails after an earlier one has succeeded.
                while count > 0 && count < buffer.len() && (count as u64).is_multiple_of(MIB) {
                    if !worker.workload.mounts[handle.mount_index].is_soft {
                        handle.descriptor.metadata()?;
                        break;
                    }
                    match handle.descriptor.read_at(&mut buffer[count..], offset + count as u64)? {
                        0 => break,
                        extra_count => count += extra_count,
                    }
                }
                Ok(&buffer[..count])
            };
            let describe = |bytes: Option<&&[u8]>| {
                let runs: Vec<Run> =
                    bytes.map(|bytes| decode_runs(bytes, handle.number, offset)).unwrap_or_default();
                Operation::Read { offset, length, runs }
            };
            worker.record_call(worker.get_subject(handle)?, read, describe).map(|bytes| bytes.len() as u64)
        })
    }

    pub fn get_size(&mut self, handle: &Handle) -> CallResult<u64> {
        self.wait_for_rate_limit(0);
        let describe = |size: Option<&u64>| Operation::Stat { size: size.copied().unwrap_or(0) };
        self.record_call(self.get_subject(handle)?, || Ok(handle.descriptor.metadata()?.len()), describe)
    }

    pub fn truncate_file(&mut self, handle: &Handle, size: u64) -> CallResult {
        self.record_call(
            self.get_subject(handle)?,
            || handle.descriptor.set_len(size),
            |_| Operation::Truncate { size },
        )
    }

    pub fn punch_hole(&mut self, handle: &Handle, offset: u64, length: u64) -> CallResult {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let punch = || Ok(rustix::fs::fallocate(&handle.descriptor, flags, offset, length)?);
        self.record_call(self.get_subject(handle)?, punch, |_| Operation::Punch { offset, length })
    }

    /// Reads all of `file` through a new handle.
    pub fn read_whole_file(&mut self, file: &TestFile) {
        let mut offset = 0;
        self.retry_task(|worker| {
            let mount_index = worker.choose_mount();
            let handle = worker.open_file(file, mount_index, None)?;
            worker.get_size(&handle)?;
            while worker.read_cells(&handle, offset, MIB)? == MIB {
                offset += MIB;
            }
            Ok(())
        });
    }
}
