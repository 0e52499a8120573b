//! Keeps the data of a `read` whose buffer is a shared mapping of one of this mount's files.
//!
//! The kernel pins the buffer's pages before it sends the request. An invalidation, such as that of each `mmap`, removes
//! them from the file nevertheless, and the reply then fills pages that are never written back. So the mount first stores
//! the data through the caller's mapping.

use std::io;

use fuser::Errno;
use stripefs_client::ByteChain;

use super::page_copies::{get_copy_count, get_last_serial_number};
use super::{KernelInode, Result};
use crate::inspection::{Thread, Transfer};

/// That store pins pages too, so it is verified and repeated in small pieces.
const PIECE_SIZE: usize = 64 << 10;
const MAX_ATTEMPT_COUNT: usize = 100;

/// Returns whether the memory of `thread` has `data` at `address` after an attempt to store it there. It blocks.
fn try_store(thread: Thread, address: u64, data: &[u8]) -> io::Result<bool> {
    let mut loaded = vec![0_u8; data.len()];
    let [source, remote, destination] = [data.as_ptr().cast_mut(), address as *mut u8, loaded.as_mut_ptr()]
        .map(|start| libc::iovec { iov_base: start.cast(), iov_len: data.len() });
    let thread_id = thread.0 as libc::pid_t;
    // SAFETY: both local buffers have that length, and the kernel validates the remote one.
    let has_failed = unsafe {
        libc::process_vm_writev(thread_id, &source, 1, &remote, 1, 0) < 0
            || libc::process_vm_readv(thread_id, &destination, 1, &remote, 1, 0) < 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(loaded == data) }
}

fn store_data(thread: Thread, address: u64, data: &[u8]) -> io::Result<()> {
    for (address, piece) in (address..).step_by(PIECE_SIZE).zip(data.chunks(PIECE_SIZE)) {
        let mut results = (0..MAX_ATTEMPT_COUNT).map(|_| try_store(thread, address, piece));
        let result = results.find(|result| !matches!(result, Ok(false)));
        result.ok_or_else(|| {
            io::Error::other(format!("its pages were dropped in {MAX_ATTEMPT_COUNT} attempts"))
        })??;
    }
    Ok(())
}

impl KernelInode {
    /// Precedes the reply to a direct read of this file.
    pub(crate) async fn fill_mapped_buffers(
        &self,
        caller: Thread,
        transfer: Transfer,
        data: &ByteChain,
    ) -> Result<()> {
        if get_copy_count() == 0 {
            return Ok(());
        }
        let connection = &self.context.connection;
        let transfer = Transfer { length: data.len() as u64, ..transfer };
        let buffers = Box::pin(caller.list_mapped_buffers(
            connection.secret_directory.device,
            transfer,
            get_last_serial_number(),
        ))
        .await;
        let Some(buffers) = buffers.filter(|buffers| !buffers.is_empty()) else { return Ok(()) };
        let data = data.clone().into_bytes();
        let store_all = move || {
            buffers.into_iter().try_for_each(|(address, indices)| store_data(caller, address, &data[indices]))
        };
        connection.run_blocking(store_all).await.map_err(|error| {
            tracing::warn!(file = %self.file, thread = caller.0, "cannot read into a mapping: {error}");
            Errno::EIO
        })
    }
}
