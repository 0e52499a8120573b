//! The program that mount(8) runs for the type `stripefs`: this binary under the name `mount.stripefs`.
//!
//! A remount without a line in fstab uses the kernel's name of the type, and so runs `mount.fuse.stripefs`.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{CommandFactory, Parser};
use stripefs_fuse::MountOptions;
use stripefs_fuse::control::{get_file_identity, get_fixed_options};
use stripefs_local::spawn_in_new_session;
use stripefs_node::configuration::Configuration;
use stripefs_node::mount_table::find_mount;
use stripefs_terminal::output::{print_diagnostic, print_line};

use super::unmount_helper;

const PROGRAM_NAME: &str = "mount.stripefs";
/// The kernel lists them for every FUSE mount, so mount(8) passes them to a remount.
const KERNEL_OPTION_PREFIXES: [&str; 2] = ["user_id=", "group_id="];
const LOG_DIRECTORY: &str = "/var/log/stripefs";
/// As in the systemd units.
const OOM_SCORE_ADJUSTMENT: &str = "-900";
const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// What mount(8) calls a mount failure.
const EXIT_MOUNT_FAILURE: u8 = 32;

/// Mount a stripefs cluster, and return once it is mounted; umount ends the process that serves it
#[derive(Parser)]
#[command(
    name = PROGRAM_NAME,
    version,
    after_help = "Examples:
  mount -t stripefs /etc/stripefs /mnt/scratch
  /etc/stripefs /mnt/scratch stripefs _netdev 0 0    # in /etc/fstab"
)]
struct HelperArguments {
    /// The directory that holds stripefs.toml, or the file itself
    #[arg(value_name = "CONFIGURATION")]
    configuration: PathBuf,
    /// An existing directory
    mount_point: PathBuf,
    /// Separated by commas: soft, ro, noexec, suid, dev, allow_other, their opposites, remount, the options of
    /// fstab(5), and log=FILE [default: /var/log/stripefs/mount-MOUNT_POINT.log]
    #[arg(short, value_name = "OPTIONS", value_delimiter = ',')]
    options: Vec<String>,
    /// Ignore unknown options
    #[arg(short = 's')]
    is_sloppy: bool,
    /// Check the arguments, but do not mount
    #[arg(short = 'f')]
    is_fake: bool,
    /// Print the log's path
    #[arg(short = 'v')]
    is_verbose: bool,
    /// No effect
    #[arg(short = 'n')]
    _skips_mtab: bool,
}

pub fn build_command() -> clap::Command {
    HelperArguments::command()
}

fn open_log(path: &Path) -> io::Result<File> {
    fs::create_dir_all(path.with_file_name(""))?;
    File::options().create(true).read(true).append(true).mode(0o640).open(path)
}

/// Starts `command`, and waits until it reports that it is ready in the protocol of sd_notify(3).
fn start_daemon(mut command: Command, log_path: &Path) -> Result<()> {
    let mut log = open_log(log_path).with_context(|| format!("cannot open the log {log_path:?}"))?;
    let log_offset = log.metadata()?.len();
    let socket_directory = tempfile::tempdir()?;
    let socket_path = socket_directory.path().join("notify");
    let socket = UnixDatagram::bind(&socket_path)?;
    socket.set_read_timeout(Some(EXIT_CHECK_INTERVAL))?;
    command.env("NOTIFY_SOCKET", socket_path).current_dir("/");
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log.try_clone()?);
    let reaper = spawn_in_new_session(command, false)?;
    while socket.recv(&mut [0; 64]).is_err() {
        if reaper.is_finished() {
            let mut output = Vec::new();
            log.seek(io::SeekFrom::Start(log_offset))?;
            log.read_to_end(&mut output)?;
            bail!("the mount process has exited:\n{}", String::from_utf8_lossy(&output).trim_end());
        }
    }
    Ok(())
}

impl HelperArguments {
    /// Returns the options that apply unless a remount names their opposites.
    fn get_remount_defaults(&self) -> String {
        // Without a line in fstab, mount(8) passes the kernel's options with the changes, but none of the three below.
        let has_option = |prefix| self.options.iter().any(|option| option.starts_with(prefix));
        if KERNEL_OPTION_PREFIXES.into_iter().chain(["noatime"]).all(has_option) {
            return "exec,suid,dev".into();
        }
        // Only a mount that this program has started has its configuration as its source.
        let configuration = Configuration::load(&self.configuration);
        configuration.map(|configuration| configuration.mount.options.join(",")).unwrap_or_default()
    }

    fn remount(&self) -> Result<()> {
        let is_mount_option = |option: &&str| {
            *option != "remount"
                && !KERNEL_OPTION_PREFIXES.iter().chain(&["log="]).any(|prefix| option.starts_with(prefix))
                && (!self.is_sloppy || option.parse::<MountOptions>().is_ok())
        };
        let options =
            Vec::from_iter(self.options.iter().map(String::as_str).filter(is_mount_option)).join(",");
        let mount_point = &self.mount_point;
        let fixed_options = get_fixed_options(mount_point).with_context(|| {
            format!("{mount_point:?} is not a stripefs mount, or needs a SIGHUP to run the installed version")
        })?;
        ensure!(
            MountOptions::permits_remount(&fixed_options, &options)?,
            "a remount cannot change the options {fixed_options:?} to {options:?}; unmount and mount again"
        );
        let defaults = self.get_remount_defaults();
        let flags: MountOptions = format!("{defaults},{options}").parse()?;
        // mount(8) adds `rw` to every line of fstab without `ro`, so it must not override the configuration.
        ensure!(
            flags.is_read_only || !defaults.parse::<MountOptions>()?.is_read_only,
            "mount.options in {:?} has \"ro\"; remove it there, or add it to the options {options:?}",
            self.configuration
        );
        if !self.is_fake {
            rustix::mount::mount_remount(mount_point, flags.get_mount_flags(), "")
                .with_context(|| format!("cannot remount {mount_point:?}"))?;
        }
        Ok(())
    }

    fn run_command(self) -> Result<()> {
        if self.options.iter().any(|option| option == "remount") {
            return self.remount();
        }
        let configuration = Configuration::load(&self.configuration)?;
        let mount_point: PathBuf = std::path::absolute(&self.mount_point)?.components().collect();
        let log_name = format!("mount{}.log", mount_point.to_string_lossy().replace('/', "-"));
        let mut log_path = Path::new(LOG_DIRECTORY).join(log_name);
        let mut options = configuration.mount.options.clone();
        for option in self.options {
            match option.strip_prefix("log=") {
                Some(path) => log_path = std::path::absolute(path)?,
                // mount(8) adds it to every line without `ro`, so it must not override the configuration.
                None if option == "rw" => {}
                None if self.is_sloppy && option.parse::<MountOptions>().is_err() => {}
                None => options.push(option),
            }
        }
        // systemd sees `_netdev` only if the mount has the source that mount(8) has recorded. Otherwise it takes the
        // mount for a local one, and stops the network before it unmounts.
        let source = self.configuration.to_string_lossy();
        ensure!(!source.contains(','), "the path {source:?} contains a comma, which a mount's source cannot");
        options.push(format!("fsname={source}"));
        let options = options.join(",");
        options.parse::<MountOptions>()?;
        // A dead mount does not answer, and is replaced.
        let cluster_id = configuration.load_credential()?.get_cluster_id().to_owned();
        let is_mounted = find_mount(&mount_point).is_ok_and(|mount| mount.mount_point == mount_point)
            && get_file_identity(&mount_point).is_ok_and(|identity| identity.cluster_id == cluster_id);
        if self.is_fake || is_mounted {
            return Ok(());
        }
        let mut command = Command::new(std::env::current_exe()?);
        std::os::unix::process::CommandExt::arg0(&mut command, "stripefs");
        command.arg("mount").arg("--config").arg(std::path::absolute(&self.configuration)?);
        command.arg(format!("--options={options}")).arg(&mount_point);
        // The mount inherits it, so that a job that exhausts the memory does not take the mount with it. Lowering
        // the score needs CAP_SYS_RESOURCE, which a container may lack.
        _ = fs::write("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT);
        start_daemon(command, &log_path)?;
        if self.is_verbose {
            print_line(format_args!("mounted {mount_point:?}; the log is {log_path:?}"))?;
        }
        Ok(())
    }
}

/// Returns the exit status, if `program` is the name of a helper of mount(8) or umount(8).
pub fn run_helper(program: &Path) -> Option<u8> {
    let name = program.file_name()?.to_str()?;
    let result = match name {
        PROGRAM_NAME | "mount.fuse.stripefs" => HelperArguments::parse().run_command().map(|()| 0),
        unmount_helper::PROGRAM_NAME => unmount_helper::run_command(),
        _ => return None,
    };
    Some(result.unwrap_or_else(|error| {
        print_diagnostic(format_args!("{name}: {error:#}"));
        EXIT_MOUNT_FAILURE
    }))
}
