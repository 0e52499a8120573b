//! Drops the kernel's pages in place of a worker that is stopped, dead or still starting.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::BorrowedFd;

use stripefs_client::FileId;
use stripefs_handover::Observer;

use crate::kernel_inode::PageState;

/// `FUSE_NOTIFY_INVAL_INODE`.
const INVALIDATION_CODE: i32 = 2;
/// The size of `fuse_out_header` and `fuse_notify_inval_inode_out`.
const MESSAGE_SIZE: u32 = 40;

fn invalidate_file(device: BorrowedFd, file: FileId) {
    // The request ID is 0, and so are the offset and the length of a whole file.
    let fields = [0, file.0, 0, 0].map(u64::to_ne_bytes);
    let message =
        [&MESSAGE_SIZE.to_ne_bytes(), &INVALIDATION_CODE.to_ne_bytes(), fields.as_flattened()].concat();
    // It fails only if the kernel has no such inode, or the connection has ended.
    _ = rustix::io::write(device, &message);
}

/// Starts to drop the pages of each file in `memory`. Each has a thread, because a dirty or locked page blocks it.
pub fn drop_abandoned_pages(memory: &Observer, device: BorrowedFd<'static>) -> io::Result<()> {
    let states = memory.read_values::<PageState>(PageState::MAX_ENCODED_LENGTH)?;
    for file in BTreeSet::from_iter(states.iter().filter_map(PageState::find_cached_file)) {
        if std::thread::Builder::new().spawn(move || invalidate_file(device, file)).is_err() {
            invalidate_file(device, file);
        }
    }
    Ok(())
}
