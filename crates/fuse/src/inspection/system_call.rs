//! The system call in which a thread waits.

use std::fs::File;
use std::io::Read;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use super::buffers::{Buffer, fits_one_request, read_buffers};
use super::mappings::ReadArguments;
use super::{Thread, Transfer, WriteCall};

/// The caller sleeps right after it has queued its request, unless the thread that it woke has preempted it.
const MAX_YIELD_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that has run for less, or a mount that was paused, does not show that the caller will not sleep.
const MIN_CPU_TIME: Duration = Duration::from_millis(10);
/// The default of `fs.aio-max-nr`.
const MAX_BATCH_LENGTH: u64 = 65_536;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const AIO_WRITE_OPCODES: [u16; 2] = [1, 8];
/// The kernel's `aio_rw_flags`, which `libc::iocb` does not expose.
const AIO_FLAGS_OFFSET: usize = if cfg!(target_endian = "little") { 12 } else { 8 };

/// The system call numbers of one ABI.
struct Abi {
    /// In both lists, the calls at the indexes 0 and 2 use the file position.
    reads: [libc::c_long; 5],
    /// Those without flags.
    writes: [libc::c_long; 4],
    pwritev2: libc::c_long,
    splices: &'static [libc::c_long],
    truncates: &'static [libc::c_long],
    fallocate: libc::c_long,
    io_submit: libc::c_long,
    mmap: libc::c_long,
    pointer_size: usize,
}

/// `/proc` does not name the ABI. In the other one, none of these numbers is a call that changes a file's content.
const ABIS: &[Abi] = &[
    Abi {
        reads: [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2],
        writes: [libc::SYS_write, libc::SYS_pwrite64, libc::SYS_writev, libc::SYS_pwritev],
        pwritev2: libc::SYS_pwritev2,
        splices: &[libc::SYS_sendfile, libc::SYS_splice, libc::SYS_copy_file_range],
        truncates: &[libc::SYS_ftruncate],
        fallocate: libc::SYS_fallocate,
        io_submit: libc::SYS_io_submit,
        mmap: libc::SYS_mmap,
        pointer_size: size_of::<usize>(),
    },
    #[cfg(target_arch = "x86_64")]
    Abi {
        reads: [3, 180, 145, 333, 378],
        writes: [4, 181, 146, 334],
        pwritev2: 379,
        splices: &[187, 239, 313, 377],
        truncates: &[93, 194],
        fallocate: 324,
        io_submit: 248,
        mmap: 192,
        pointer_size: 4,
    },
    #[cfg(target_arch = "aarch64")]
    Abi {
        reads: [3, 180, 145, 361, 392],
        writes: [4, 181, 146, 362],
        pwritev2: 393,
        splices: &[187, 239, 340, 391],
        truncates: &[93, 194],
        fallocate: 352,
        io_submit: 246,
        mmap: 192,
        pointer_size: 4,
    },
];
/// The numbers from here on belong to x32, which [`ABIS`] lacks.
const FIRST_X32_NUMBER: libc::c_long = 0x4000_0000;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum SystemCall {
    Read {
        descriptor: i32,
        arguments: Option<ReadArguments>,
        uses_position: bool,
    },
    Write {
        descriptor: i32,
        flags: i32,
        uses_position: bool,
    },
    /// `sendfile`, `splice` or `copy_file_range`.
    Splice,
    Truncate,
    Allocate,
    Submit(Batch),
    /// `mmap` of a file with `MAP_SHARED`.
    SharedMap,
    /// `fcntl` of the native ABI, with its third argument.
    Control {
        address: u64,
    },
    /// `io_uring_enter`, or a kernel thread of `io_uring`.
    Ring,
    /// No call, or one that transfers no data.
    Other,
}

/// The arguments of `io_submit`.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Batch {
    length: u64,
    address: u64,
    pointer_size: usize,
}

/// Returns `None` if the mount may not trace the thread, or the thread runs for longer than `timeout`.
pub(super) async fn read_call<T>(
    thread: Thread,
    timeout: Duration,
    parse_line: fn(&str) -> Option<T>,
) -> Option<T> {
    let path = thread.find_path("syscall")?;
    let (mut buffer, deadline) = ([0; 256], Instant::now() + timeout);
    let mut first_cpu_time = None;
    for attempt_index in 0.. {
        let length = File::open(&path).ok()?.read(&mut buffer).ok()?;
        match str::from_utf8(&buffer[..length]).ok()? {
            "running\n" if attempt_index < MAX_YIELD_COUNT => std::thread::yield_now(),
            "running\n" if !timeout.is_zero() => {
                let cpu_time = thread.find_cpu_time();
                let is_starved =
                    cpu_time.is_some_and(|time| time < *first_cpu_time.get_or_insert(time) + MIN_CPU_TIME);
                (is_starved || Instant::now() < deadline).then_some(())?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            line => return parse_line(line),
        }
    }
    None
}

impl SystemCall {
    /// Returns `None` like [`read_call`], and if the mount lacks the thread's ABI.
    pub(super) async fn read(thread: Thread, timeout: Duration) -> Option<Self> {
        read_call(thread, timeout, Self::parse_line).await
    }

    /// `line` has the number, the arguments if that is not -1, the stack pointer and the program counter.
    fn parse_line(line: &str) -> Option<Self> {
        let mut fields = line.split_whitespace();
        let number = fields.next()?.parse().ok()?;
        // A kernel thread has no program counter.
        if fields.next_back()? == "0x0" || number == libc::SYS_io_uring_enter {
            return Some(Self::Ring);
        }
        let mut arguments = [0; 6];
        for (argument, field) in arguments.iter_mut().zip(fields) {
            *argument = u64::from_str_radix(field.strip_prefix("0x")?, 16).ok()?;
        }
        if number == libc::SYS_fcntl {
            return Some(Self::Control { address: arguments[2] });
        }
        // On x86-64, `fchown` has the number of the 32-bit `ftruncate`, which refuses the length -1.
        if number == libc::SYS_fchown && arguments[1] as i32 == -1 {
            return Some(Self::Other);
        }
        let has_all_abis = ABIS.len() > 1 && number < FIRST_X32_NUMBER;
        ABIS.iter().find_map(|abi| abi.decode_call(number, arguments)).or(has_all_abis.then_some(Self::Other))
    }
}

impl Abi {
    fn decode_call(&self, number: libc::c_long, arguments: [u64; 6]) -> Option<SystemCall> {
        let descriptor = arguments[0] as i32;
        let uses_position = [self.reads[0], self.reads[2], self.writes[0], self.writes[2]].contains(&number)
            || [self.reads[4], self.pwritev2].contains(&number)
                && arguments[3] == u64::MAX >> (64 - 8 * self.pointer_size);
        Some(match number {
            _ if self.reads.contains(&number) => SystemCall::Read {
                arguments: ReadArguments::decode_call(number, arguments),
                descriptor,
                uses_position,
            },
            _ if self.writes.contains(&number) => SystemCall::Write { descriptor, flags: 0, uses_position },
            _ if number == self.pwritev2 => {
                SystemCall::Write { descriptor, flags: arguments[5] as i32, uses_position }
            }
            _ if self.splices.contains(&number) => SystemCall::Splice,
            _ if self.truncates.contains(&number) => SystemCall::Truncate,
            _ if number == self.fallocate => SystemCall::Allocate,
            _ if number == self.io_submit => {
                let [_, length, address, ..] = arguments;
                SystemCall::Submit(Batch { length, address, pointer_size: self.pointer_size })
            }
            _ if number == self.mmap => {
                match arguments[3] as i32 & (libc::MAP_SHARED | libc::MAP_ANONYMOUS) {
                    libc::MAP_SHARED => SystemCall::SharedMap,
                    _ => SystemCall::Other,
                }
            }
            _ => return None,
        })
    }
}

impl Batch {
    /// Returns the batch's writes to the file of `transfer`. It blocks.
    pub(super) fn list_write_calls(&self, thread: Thread, transfer: Transfer) -> Option<Vec<WriteCall>> {
        (self.length <= MAX_BATCH_LENGTH).then_some(())?;
        let memory = File::open(thread.find_path("mem")?).ok()?;
        let mut pointers = vec![0; self.length as usize * self.pointer_size];
        memory.read_exact_at(&mut pointers, self.address).ok()?;
        let mut calls = Vec::new();
        for pointer in pointers.chunks(self.pointer_size) {
            let address = match pointer.try_into() {
                Ok(bytes) => u32::from_ne_bytes(bytes).into(),
                Err(_) => u64::from_ne_bytes(pointer.try_into().ok()?),
            };
            let mut request = [0; size_of::<libc::iocb>()];
            memory.read_exact_at(&mut request, address).ok()?;
            let opcode =
                u16::from_ne_bytes(*request[offset_of!(libc::iocb, aio_lio_opcode)..].first_chunk()?);
            let descriptor =
                i32::from_ne_bytes(*request[offset_of!(libc::iocb, aio_fildes)..].first_chunk()?);
            if AIO_WRITE_OPCODES.contains(&opcode) && thread.has_descriptor(descriptor, transfer) {
                let flags = i32::from_ne_bytes(*request[AIO_FLAGS_OFFSET..].first_chunk()?);
                let [address, length] = [offset_of!(libc::iocb, aio_buf), offset_of!(libc::iocb, aio_nbytes)]
                    .map(|offset| request[offset..].first_chunk().copied().map(u64::from_ne_bytes));
                let buffer = Buffer { address: address?, length: length? };
                let has_parallel_requests = if opcode == AIO_WRITE_OPCODES[0] {
                    !fits_one_request([buffer])
                } else {
                    self.pointer_size != size_of::<u64>()
                        || !read_buffers(thread, buffer).is_some_and(fits_one_request)
                };
                calls.push(WriteCall { flags, has_parallel_requests });
            }
        }
        Some(calls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_call(number: libc::c_long, program_counter: u64) -> Option<SystemCall> {
        SystemCall::parse_line(&format!("{number} 0x7 0x1 0x2 0x0 0x0 0x10 0x7ffc {program_counter:#x}\n"))
    }

    #[test]
    fn only_pwritev2_has_flags() {
        let append = Some(SystemCall::Write { descriptor: 7, flags: libc::RWF_APPEND, uses_position: false });
        assert_eq!(parse_call(libc::SYS_pwritev2, 1), append);
        #[cfg(target_arch = "x86_64")]
        assert_eq!(parse_call(379, 1), append);
        assert_eq!(
            parse_call(libc::SYS_pwritev, 1),
            Some(SystemCall::Write { descriptor: 7, flags: 0, uses_position: false })
        );
    }

    #[test]
    fn call_of_an_unknown_abi_is_unknown() {
        assert_eq!(parse_call(0x4000_0223, 1), None);
        assert_eq!(parse_call(libc::SYS_write, 0), Some(SystemCall::Ring));
        assert_eq!(SystemCall::parse_line("-1 0x7ffc 0x1\n"), Some(SystemCall::Other));
        assert_eq!(SystemCall::parse_line("running\n"), None);
    }
}
