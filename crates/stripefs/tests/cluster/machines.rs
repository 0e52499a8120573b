//! A cluster that is set up as docs/operator/operations.md describes, with a directory and an address for each machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::fixture::{ClusterPermit, CommandRunner, EXECUTABLE, build_command, expect_success, wait_until};
use crate::lifecycle::{ChildGuard, is_mounted_below};
use crate::workload::send_signal;

pub struct Machines {
    processes: BTreeMap<String, ChildGuard>,
    directory: TempDir,
    subnet: String,
    port: u16,
    _permit: ClusterPermit,
}

impl Machines {
    /// Creates the cluster, with the metadata replicas `m1` to `m3`, and starts them.
    pub fn start() -> Self {
        let mut machines = Self {
            _permit: ClusterPermit::acquire(),
            processes: BTreeMap::new(),
            directory: tempfile::tempdir().unwrap(),
            subnet: format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>()),
            port: rand::random_range(10_000..32_768),
        };
        let Machines { subnet, port, .. } = &machines;
        machines.run_command(&format!("cluster create admin --metadata {subnet}.[1-3]:{port}"));
        machines.run_command("credential issue --role server --hosts m[1-6],s[11-13] issued");
        machines.run_command("credential issue --role client --name compute issued/compute");
        (1..=3).for_each(|index| machines.start_metadata_replica(index, "--new-cluster"));
        machines
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_address(&self, index: usize) -> String {
        format!("{}.{index}:{}", self.subnet, self.port)
    }

    /// Runs the node of the machine `name`, with no flag, as its systemd unit does.
    pub fn start_node(&mut self, name: &str) {
        let verb = if name.starts_with('m') { "metadata" } else { "server" };
        let log = File::create(self.get_path(format!("{name}.log"))).unwrap();
        let child = self.build_command(&format!("--cluster {name} {verb} run")).stderr(log).spawn().unwrap();
        self.processes.insert(name.into(), ChildGuard(child));
    }

    pub fn stop_node(&mut self, name: &str) {
        let mut process = self.processes.remove(name).unwrap();
        send_signal(&process.0, Signal::TERM);
        assert!(process.0.wait().unwrap().success());
    }

    pub fn wait_for_log(&self, name: &str, text: &str) {
        let path = self.get_path(format!("{name}.log"));
        wait_until(&format!("{name} logs {text:?}"), || fs::read_to_string(&path).unwrap().contains(text));
    }

    fn join_machine(&self, kind: &str, name: &str, index: usize, flags: &str) {
        let address = self.get_address(index);
        self.run_command(&format!(
            "--cluster {name} join {kind} --from issued/{name} --address {address} --threads 2 --allow-root-file-system {flags}"
        ));
    }

    pub fn start_metadata_replica(&mut self, index: usize, flags: &str) {
        let name = format!("m{index}");
        fs::create_dir_all(self.get_path(format!("{name}/data"))).unwrap();
        self.join_machine("metadata", &name, index, &format!("--directory {name}/data {flags}"));
        self.start_node(&name);
        self.wait_for_log(&name, "is listening");
    }

    /// `targets` are relative to the test's directory.
    pub fn start_server(&mut self, index: usize, targets: &[&str]) {
        let name = format!("s{index}");
        targets.iter().for_each(|target| fs::create_dir_all(self.get_path(target)).unwrap());
        self.join_machine("server", &name, index, &format!("--target {}", targets.join(" ")));
        self.start_node(&name);
        self.wait_for_log(&name, "is ready");
    }

    /// Returns the command that mount(8) runs for an fstab line that mounts `configuration` on `mnt`.
    pub fn build_helper_command(&self, configuration: &str, options: &str) -> Command {
        let helper = self.get_path("mount.stripefs");
        if !helper.exists() {
            std::os::unix::fs::symlink(EXECUTABLE, &helper).unwrap();
            fs::create_dir(self.get_path("mnt")).unwrap();
        }
        let mut command = Command::new(helper);
        command.current_dir(self.directory.path());
        command.args([configuration, "mnt", "-o", &format!("{options},log=mount.log")]);
        command
    }

    pub fn mount(&self) {
        self.run_command("--cluster client join client --from issued/compute --threads 2");
        expect_success(
            self.build_helper_command("client", "rw,_netdev,nofail,x-systemd.automount").output().unwrap(),
        );
    }

    pub fn unmount(&self) {
        // The mount point itself may be dead.
        let mount_point = self.directory.path().canonicalize().unwrap().join("mnt");
        stripefs_node::mount_table::detach_mounts(&mount_point).unwrap();
    }
}

impl CommandRunner for Machines {
    /// Without `--cluster`, the command runs in the administrator's directory.
    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(arguments.split_whitespace());
        command.env("STRIPEFS_CLUSTER", "admin").current_dir(self.directory.path());
        command
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        if is_mounted_below(&self.get_path("mnt")) {
            self.unmount();
        }
        if std::thread::panicking() {
            for name in self.processes.keys().map(String::as_str).chain(["mount"]) {
                let log = fs::read_to_string(self.get_path(format!("{name}.log"))).unwrap_or_default();
                eprintln!("--- {name}\n{log}");
            }
        }
    }
}
