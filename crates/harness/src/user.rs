//! Accesses mounts as an ordinary user, whose permissions are checked.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use rustix::process::{
    DumpableBehavior, geteuid, parent_process_death_signal, set_dumpable_behavior,
    set_parent_process_death_signal,
};

/// Sets the user and group ID of all threads to `id`, and drops all privileges.
pub fn switch_process_user(id: u32) -> io::Result<()> {
    if geteuid().as_raw() == id {
        return Ok(());
    }
    let death_signal = parent_process_death_signal()?;
    // SAFETY: `setgroups` does not read an empty list, and the other calls take no pointer.
    if unsafe { libc::setgroups(0, std::ptr::null()) != 0 || libc::setgid(id) != 0 || libc::setuid(id) != 0 }
    {
        return Err(io::Error::last_os_error());
    }
    // A change of the IDs resets both settings.
    set_dumpable_behavior(DumpableBehavior::Dumpable)?;
    Ok(set_parent_process_death_signal(death_signal)?)
}

/// Runs `action` as the owner of `directory`, because the cluster may squash root.
pub fn run_as_owner<T>(directory: &Path, action: impl FnOnce() -> T) -> io::Result<T> {
    // SAFETY: the call has no preconditions, and affects only this thread.
    let set_file_system_uid = |uid| unsafe { libc::setfsuid(uid) }.cast_unsigned();
    let previous_uid = set_file_system_uid(fs::metadata(directory)?.uid());
    let result = action();
    set_file_system_uid(previous_uid);
    Ok(result)
}
