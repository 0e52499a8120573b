//! The program that umount(8) runs for a stripefs mount: this binary under the name `umount.fuse.stripefs`.
//!
//! The kernel sends no request for an unmount, and takes the pages for stored whose write-backs were answered early.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser};
use rustix::fs::CWD;
use rustix::mount::{OpenTreeFlags, open_tree};
use stripefs_fuse::control::wait_for_stored_pages;

pub const PROGRAM_NAME: &str = "umount.fuse.stripefs";

/// Unmount a stripefs cluster, and return once all stores through mappings are durable
#[derive(Parser)]
#[command(name = PROGRAM_NAME, version, after_help = "Examples:\n  umount /mnt/scratch")]
struct HelperArguments {
    /// The directory to unmount
    mount_point: PathBuf,
    /// Abort the waiting calls, and do not wait
    #[arg(short = 'f')]
    is_forced: bool,
    /// Detach the mount even if it is busy, and do not wait
    #[arg(short = 'l')]
    is_lazy: bool,
    /// Unmount in this mount namespace, and do not wait
    #[arg(short = 'N')]
    namespace: Option<String>,
    /// As for umount(8), like -c, -r, -t and -v
    #[arg(short = 'n', short_aliases = ['c', 'r', 'v'], action = clap::ArgAction::Count)]
    _other_flag_count: u8,
    #[arg(short = 't', hide = true)]
    _file_system_type: Option<String>,
}

pub fn build_command() -> clap::Command {
    HelperArguments::command()
}

fn wait_for_pages(mount_point: &Path) -> Result<()> {
    match wait_for_stored_pages(mount_point) {
        // A dead mount, a worker of version 4 and another user's mount cannot wait, and must still be unmounted.
        Err(error)
            if matches!(error.raw_os_error(), Some(libc::ENOTCONN | libc::EOPNOTSUPP | libc::EACCES)) =>
        {
            Ok(())
        }
        result => result.context("cannot wait for the mount's pages"),
    }
}

/// Returns the exit status.
pub fn run_command() -> Result<u8> {
    let arguments = HelperArguments::parse();
    let waits = !arguments.is_forced && !arguments.is_lazy && arguments.namespace.is_none();
    // A clone keeps the worker reachable after the unmount, when no program can add pages, and makes nothing busy.
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let clone = waits.then(|| open_tree(CWD, &arguments.mount_point, flags).ok()).flatten();
    if waits && clone.is_none() {
        wait_for_pages(&arguments.mount_point)?;
    }
    // The calling umount(8) has resolved the path, and omits `-c`. Another resolution would wait for the cluster.
    let status = Command::new("/bin/umount").args(["-i", "-c"]).args(std::env::args_os().skip(1)).status();
    let status = status.context("cannot run /bin/umount")?;
    if let Some(clone) = clone.filter(|_| status.success()) {
        wait_for_pages(format!("/proc/self/fd/{}", clone.as_raw_fd()).as_ref())?;
    }
    Ok(status.code().context("a signal has ended /bin/umount")? as u8)
}
