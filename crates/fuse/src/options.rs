//! Mount options, as `-o` gives them.

use std::str::FromStr;

use fuser::{Config, MountOption, SessionACL};
use rustix::mount::MountFlags;
use stripefs_client::WaitPolicy;

/// The file system type is `fuse.stripefs`.
const SUBTYPE: &str = "stripefs";
/// A session thread copies and checksums about 1.7 GB/s, so this many fill 100 Gbit/s. Each keeps a request's buffer in memory.
const MAX_SESSION_THREAD_COUNT: usize = 8;
/// Beyond this count, threads are added only with [`CORES_PER_SESSION_THREAD`], since idle ones add wake-up latency.
const BASE_SESSION_THREAD_COUNT: usize = 4;
/// The rest of a write's work occupies about this many. See `journal/data-path.md`.
const CORES_PER_SESSION_THREAD: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MountOptions {
    /// The first column of `/proc/mounts`.
    pub source_name: String,
    /// Calls fail with `EAGAIN` while their data is unreachable, so that a job can end during an outage. It is off by
    /// default, because few programs repeat such a call. Turn it on for those that prefer an error to a wait. See
    /// [`Self::get_wait_policy`] and `journal/fault-audit.md`.
    pub is_soft: bool,
    pub is_read_only: bool,
    /// The default for root. Any other user's mount refuses it.
    pub allows_other_users: bool,
    pub allows_execution: bool,
    pub allows_set_id: bool,
    pub allows_devices: bool,
    /// Processes whose descriptors the mount cannot read in `/proc` may use it. Their `io_uring` requests at the
    /// offset -1 then repeat or overwrite data unnoticed, and two racing renames can both succeed, so it is off by
    /// default. Turn it on where the mount cannot run as root in their PID namespace, and no program depends on either.
    /// See `journal/kernel-cache.md`.
    pub allows_uninspectable_callers: bool,
    /// `noresend` clears it, to test on any kernel how a worker is replaced before Linux 6.9.
    pub uses_resend: bool,
    /// Is false on a mount that version 4 has created. See [`Self::SUPERVISOR_OPTION`].
    pub has_current_supervisor: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "unknown mount option {0:?}; expected soft, hard, ro, rw, exec, noexec, suid, nosuid, dev, nodev, \
     allow_other, noallow_other, allow_uninspectable, noresend or fsname=NAME"
)]
pub struct UnknownMountOption(pub String);

impl Default for MountOptions {
    fn default() -> Self {
        Self {
            source_name: SUBTYPE.into(),
            is_soft: false,
            is_read_only: false,
            allows_other_users: rustix::process::geteuid().is_root(),
            allows_execution: true,
            allows_set_id: false,
            allows_devices: false,
            allows_uninspectable_callers: false,
            uses_resend: true,
            has_current_supervisor: false,
        }
    }
}

impl FromStr for MountOptions {
    type Err = UnknownMountOption;

    /// Parses a comma-separated list. A later option overrides an earlier one.
    fn from_str(list: &str) -> Result<Self, Self::Err> {
        let mut options = Self::default();
        for option in list.split(',') {
            match option {
                "soft" | "hard" => options.is_soft = option == "soft",
                "ro" | "rw" => options.is_read_only = option == "ro",
                "exec" | "noexec" => options.allows_execution = option == "exec",
                "suid" | "nosuid" => options.allows_set_id = option == "suid",
                "dev" | "nodev" => options.allows_devices = option == "dev",
                "allow_other" | "noallow_other" => options.allows_other_users = option == "allow_other",
                "noresend" => options.uses_resend = false,
                "allow_uninspectable" => options.allows_uninspectable_callers = true,
                Self::SUPERVISOR_OPTION => options.has_current_supervisor = true,
                // Every mount already behaves as these request.
                "" | "defaults" | "default_permissions" | "noatime" | "nodiratime" | "sync" | "dirsync" => {}
                // These are addressed to mount(8), or only permit a weaker behaviour.
                "auto" | "noauto" | "nofail" | "_netdev" | "async" | "relatime" | "atime" | "diratime"
                | "lazytime" | "nolazytime" | "nouser" => {}
                _ if ["x-", "X-", "comment="].iter().any(|prefix| option.starts_with(prefix)) => {}
                _ => match option.strip_prefix("fsname=") {
                    Some(name) => options.source_name = name.into(),
                    None => return Err(UnknownMountOption(option.into())),
                },
            }
        }
        Ok(options)
    }
}

impl MountOptions {
    /// The supervisor adds it for its workers. Those of version 4 ignore every option with this prefix.
    pub const SUPERVISOR_OPTION: &str = "x-stripefs.supervisor";

    /// Returns the flags of `mount(2)`, which a remount can change.
    pub fn get_mount_flags(&self) -> MountFlags {
        let mut flags = MountFlags::NOATIME;
        flags.set(MountFlags::RDONLY, self.is_read_only);
        flags.set(MountFlags::NOEXEC, !self.allows_execution);
        flags.set(MountFlags::NOSUID, !self.allows_set_id);
        flags.set(MountFlags::NODEV, !self.allows_devices);
        flags
    }

    /// Returns the options that a remount cannot change.
    pub fn format_fixed_options(&self) -> String {
        let options = [
            Some(if self.is_soft { "soft" } else { "hard" }),
            Some(if self.allows_other_users { "allow_other" } else { "noallow_other" }),
            self.allows_uninspectable_callers.then_some("allow_uninspectable"),
            (!self.uses_resend).then_some("noresend"),
            // Version 4 has made a read-only clone of the mount for the worker's own calls.
            (self.is_read_only && !self.has_current_supervisor).then_some("ro"),
        ];
        Vec::from_iter(options.into_iter().flatten()).join(",")
    }

    /// Returns whether a mount with `fixed_options` can get the comma-separated `options` by a remount.
    pub fn permits_remount(fixed_options: &str, options: &str) -> Result<bool, UnknownMountOption> {
        let mut requested: Self = format!("{fixed_options},{options}").parse()?;
        requested.is_read_only &= fixed_options.parse::<Self>()?.is_read_only;
        Ok(requested.format_fixed_options() == fixed_options)
    }

    /// Returns the policy with which the mount's client must be connected.
    pub fn get_wait_policy(&self) -> WaitPolicy {
        if self.is_soft { WaitPolicy::Timeout } else { WaitPolicy::Forever }
    }

    pub(crate) fn build_session_config(&self) -> Config {
        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName(self.source_name.clone()),
            MountOption::Subtype(SUBTYPE.into()),
            // The metadata service checks permissions too, but the kernel opens FIFOs, sockets and devices
            // without any request.
            MountOption::DefaultPermissions,
            MountOption::NoAtime,
            if self.is_read_only { MountOption::RO } else { MountOption::RW },
            if self.allows_execution { MountOption::Exec } else { MountOption::NoExec },
            if self.allows_set_id { MountOption::Suid } else { MountOption::NoSuid },
            if self.allows_devices { MountOption::Dev } else { MountOption::NoDev },
        ];
        config.acl = if self.allows_other_users { SessionACL::All } else { SessionACL::Owner };
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let min_count = core_count.clamp(2, BASE_SESSION_THREAD_COUNT);
        config.n_threads =
            Some((core_count / CORES_PER_SESSION_THREAD).clamp(min_count, MAX_SESSION_THREAD_COUNT));
        config
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_options_override_earlier_ones() {
        assert_eq!("".parse(), Ok(MountOptions::default()));
        assert_eq!(MountOptions::default().get_wait_policy(), WaitPolicy::Forever);
        let options: MountOptions = "defaults,ro,soft,noexec,rw,fsname=scratch".parse().unwrap();
        let expected = MountOptions {
            source_name: "scratch".into(),
            is_soft: true,
            allows_execution: false,
            ..MountOptions::default()
        };
        assert_eq!(options, expected);
        assert_eq!(options.get_wait_policy(), WaitPolicy::Timeout);
    }

    #[test]
    fn remount_changes_only_the_flags_of_the_kernel() {
        let permits_remount = |options: &str, new_options| {
            let fixed_options = options.parse::<MountOptions>().unwrap().format_fixed_options();
            MountOptions::permits_remount(&fixed_options, new_options).unwrap()
        };
        assert!(permits_remount("soft", "ro,noexec") && permits_remount("soft", "soft"));
        assert!(!permits_remount("soft", "hard") && !permits_remount("", "allow_uninspectable"));
        assert!(permits_remount(&format!("ro,{}", MountOptions::SUPERVISOR_OPTION), "rw"));
        assert!(!permits_remount("ro", "rw") && permits_remount("ro", "ro,noexec"));
    }

    #[test]
    fn unknown_option_is_named() {
        assert_eq!("ro,sotf".parse::<MountOptions>(), Err(UnknownMountOption("sotf".into())));
    }
}
