//! Finds `F_SETLEASE` leases, for which FUSE has no request.

use stripefs_client::FileId;

use super::{Device, Thread, get_identity, run_blocking};

/// Bounds the search in a process with many descriptors.
const MAX_DESCRIPTOR_COUNT: usize = 256;

/// Returns whether `file` is known to have a lease. `opener` has created its only open file description.
pub(crate) async fn has_file_lease(opener: Thread, device: Device, file: FileId) -> bool {
    let read_descriptor_locks = move || {
        let find_identity = |descriptor| get_identity(&opener.find_path(&format!("fd/{descriptor}"))?).ok();
        let mut descriptors = opener.list_descriptors().take(MAX_DESCRIPTOR_COUNT);
        let descriptor = descriptors.find(|&descriptor| find_identity(descriptor) == Some((device, file)))?;
        std::fs::read_to_string(opener.find_path(&format!("fdinfo/{descriptor}"))?).ok()
    };
    // A read of `/proc/locks` can wait for an RCU grace period.
    let read_locks = move || read_descriptor_locks().or_else(|| std::fs::read_to_string("/proc/locks").ok());
    let locks = run_blocking(read_locks).await.unwrap_or_default();
    let identity = format!(" {:02x}:{:02x}:{} ", device.0, device.1, file.0);
    locks.lines().any(|line| line.contains(" LEASE ") && line.contains(&identity))
}
