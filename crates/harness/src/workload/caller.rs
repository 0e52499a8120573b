//! A child process that makes the calls on one open file.
//!
//! A mapping holds the lock of its address space while it waits for a mount, and would stall the workload's calls on
//! other mounts. A mount also treats a process with an `io_uring` differently from one without.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::{ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use rustix::fs::{FallocateFlags, chmod, fallocate};
use serde::{Deserialize, Serialize};

use super::interfaces::{OpenFile, Resources};
use super::preemption::run_preempted_call;
use crate::cell::{FileNumber, Run, decode_runs, fill_cells};
use crate::history::{Interface, Operation, PAGE_SIZE};

/// The name of the [`Operation::Other`] that sets the file's mode.
pub const MODE_CHANGE_NAME: &str = "chmod";

#[derive(Serialize, Deserialize)]
pub enum Request {
    Open { path: PathBuf, flags: i32 },
    Call { file: FileNumber, interface: Interface, operation: Operation, is_preempted: bool },
    Close,
}

/// The content of a read, or an error number.
type Response = Result<Vec<Run>, i32>;

pub struct Caller {
    requests: ChildStdin,
    responses: BufReader<ChildStdout>,
}

impl Caller {
    /// No file of a mount may be open, because the child would close it. The child exits at the end of its input.
    pub fn start_process() -> Result<Self> {
        // `--user` may lack access to the directory of the executable.
        let mut command = Command::new("/proc/self/exe");
        let child = command.arg("caller").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (requests, responses) =
            child.stdin.zip(child.stdout).context("the caller process has no pipes")?;
        Ok(Self { requests, responses: BufReader::new(responses) })
    }

    pub fn run_request(&mut self, request: &Request) -> io::Result<Vec<Run>> {
        send_message(&mut self.requests, request)?;
        let mut line = String::new();
        self.responses.read_line(&mut line)?;
        serde_json::from_str::<Response>(&line)?.map_err(io::Error::from_raw_os_error)
    }
}

fn send_message(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    output.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

fn run_operation(
    resources: &mut Resources,
    (file, number): (&mut OpenFile, FileNumber),
    interface: Interface,
    operation: Operation,
) -> io::Result<Vec<Run>> {
    let mut memory = Vec::new();
    // The kernel's request boundaries are known for a page-aligned buffer.
    fn allocate_buffer(memory: &mut Vec<u8>, length: u64) -> &mut [u8] {
        memory.resize((length + PAGE_SIZE) as usize, 0);
        let start = memory.as_ptr().align_offset(PAGE_SIZE as usize);
        &mut memory[start..][..length as usize]
    }
    let mut write_cells = |id, offset, length| {
        let buffer = allocate_buffer(&mut memory, length);
        fill_cells(buffer, number, id);
        file.write_bytes(resources, interface, buffer, offset)
    };
    match operation {
        Operation::Write { id, offset, length } => write_cells(id, Some(offset), length)?,
        Operation::Append { id, length } => write_cells(id, None, length)?,
        Operation::Read { offset, length, .. } => {
            let buffer = allocate_buffer(&mut memory, length);
            let count = file.read_bytes(resources, interface, buffer, offset)?;
            return Ok(decode_runs(&buffer[..count], number, offset));
        }
        Operation::Truncate { size } => file.descriptor.set_len(size)?,
        Operation::Punch { offset, length } => fallocate(
            &file.descriptor,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length,
        )?,
        Operation::Other(name) if name == MODE_CHANGE_NAME => {
            // `fchmod` refuses a descriptor with `O_PATH`.
            chmod(format!("/proc/self/fd/{}", file.descriptor.as_raw_fd()), 0o644.into())?
        }
        Operation::Stat { .. } | Operation::WaitForLock | Operation::Other(_) => {
            return Err(io::ErrorKind::Unsupported.into());
        }
    }
    Ok(Vec::new())
}

/// The main function of the child process.
pub fn serve_requests() -> Result<()> {
    let (mut resources, mut open_file) = (Resources::new()?, None);
    for line in io::stdin().lines() {
        let result = match serde_json::from_str(&line?)? {
            Request::Open { path, flags } => {
                let mut options = File::options();
                options.read(flags & libc::O_WRONLY == 0).write(flags & libc::O_ACCMODE != 0);
                options.custom_flags(flags).open(path).map(|descriptor| {
                    open_file = Some(OpenFile::new(descriptor));
                    Vec::new()
                })
            }
            Request::Call { file, interface, operation, is_preempted } => {
                let open_file = open_file.as_mut().context("no file is open")?;
                let call = || run_operation(&mut resources, (open_file, file), interface, operation);
                if is_preempted { run_preempted_call(call) } else { call() }
            }
            Request::Close => {
                open_file = None;
                Ok(Vec::new())
            }
        };
        let response: Response = result.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO));
        send_message(&mut io::stdout(), &response)?;
    }
    Ok(())
}
