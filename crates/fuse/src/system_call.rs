//! The system call in which a thread waits for its reply, which tells what the request omits.

use std::fs::File;
use std::io::Read;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// The caller sleeps right after it has queued its request, unless the thread that it woke has preempted it.
const MAX_YIELD_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Bounds the requests of one `io_submit` that are read.
const MAX_BATCH_LENGTH: u64 = 64;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const AIO_WRITE_OPCODES: [u16; 2] = [1, 8];
/// The kernel's `aio_rw_flags`, which `libc::iocb` does not expose.
const AIO_FLAGS_OFFSET: usize = if cfg!(target_endian = "little") { 12 } else { 8 };

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct SystemCall {
    thread_id: u32,
    /// `None` for a worker of `io_uring`, which has no program counter.
    number: Option<libc::c_long>,
    arguments: [u64; 6],
}

impl SystemCall {
    /// Returns `None` if the thread is outside the mount's PID namespace, or the mount may not trace it.
    pub(crate) async fn read(thread_id: u32) -> Option<Self> {
        let path = format!("/proc/{thread_id}/syscall");
        let mut buffer = [0; 256];
        for attempt_index in 0.. {
            let length = File::open(&path).ok()?.read(&mut buffer).ok()?;
            match str::from_utf8(&buffer[..length]).ok()? {
                "running\n" if attempt_index < MAX_YIELD_COUNT => std::thread::yield_now(),
                "running\n" => tokio::time::sleep(POLL_INTERVAL).await,
                line => return Self::parse_line(thread_id, line),
            }
        }
        None
    }

    /// `line` has the number, the arguments if that is not -1, the stack pointer and the program counter.
    fn parse_line(thread_id: u32, line: &str) -> Option<Self> {
        let mut fields = line.split_whitespace();
        let number = fields.next()?.parse().ok()?;
        let number = (fields.next_back()? != "0x0").then_some(number);
        let mut arguments = [0; 6];
        for (argument, field) in arguments.iter_mut().zip(fields) {
            *argument = u64::from_str_radix(field.strip_prefix("0x")?, 16).ok()?;
        }
        Some(Self { thread_id, number, arguments })
    }

    pub(crate) fn is_ftruncate(&self) -> bool {
        self.number == Some(libc::SYS_ftruncate)
    }

    pub(crate) fn is_ring_call(&self) -> bool {
        self.number.is_none_or(|number| number == libc::SYS_io_uring_enter)
    }

    /// Returns whether the call's write has the `RWF_` flag `flag`, or `None` if that cannot be told.
    pub(crate) async fn has_write_flag(self, flag: i32) -> Option<bool> {
        match self.number? {
            libc::SYS_pwritev2 => Some(self.arguments[5] as i32 & flag != 0),
            libc::SYS_io_submit => {
                // Reading the memory waits for another thread's `mmap`, which can wait for a request.
                let flags =
                    tokio::task::spawn_blocking(move || self.list_submitted_write_flags()).await.ok()??;
                let has_flag = flags.first()? & flag != 0;
                flags.iter().all(|flags| (flags & flag != 0) == has_flag).then_some(has_flag)
            }
            // The kernel has copied the request, and the program may have reused its entry.
            libc::SYS_io_uring_enter => None,
            _ => Some(false),
        }
    }

    fn list_submitted_write_flags(&self) -> Option<Vec<i32>> {
        let [_, request_count, list_address, ..] = self.arguments;
        (request_count <= MAX_BATCH_LENGTH).then_some(())?;
        let memory = File::open(format!("/proc/{}/mem", self.thread_id)).ok()?;
        let mut flags = Vec::new();
        for index in 0..request_count {
            let address = read_memory(&memory, list_address, index as usize * size_of::<usize>())?;
            let address = usize::from_ne_bytes(address) as u64;
            let opcode = read_memory(&memory, address, offset_of!(libc::iocb, aio_lio_opcode))?;
            if AIO_WRITE_OPCODES.contains(&u16::from_ne_bytes(opcode)) {
                flags.push(i32::from_ne_bytes(read_memory(&memory, address, AIO_FLAGS_OFFSET)?));
            }
        }
        Some(flags)
    }
}

fn read_memory<const LENGTH: usize>(memory: &File, address: u64, offset: usize) -> Option<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    memory.read_exact_at(&mut bytes, address.checked_add(offset as u64)?).ok().map(|()| bytes)
}
