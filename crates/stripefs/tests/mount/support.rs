//! Clusters, mounts and files for the tests.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread;

use rustix::mount::{UnmountFlags, unmount};
use stripefs_fuse::control::get_file_identity;
use stripefs_local::NodeKind;

use crate::fixture::CommandRunner;
pub use crate::fixture::{TestCluster, wait_until};

pub const MIB: usize = 1 << 20;
const SERVER_COUNT: usize = 3;

/// Starts a cluster for a test that injects faults.
pub fn start_cluster(mount_count: usize) -> TestCluster {
    TestCluster::start(SERVER_COUNT, mount_count)
}

/// An empty directory in a cluster with two mounts, which the tests that run at the same time share.
pub struct SharedDirectory {
    pub cluster: Arc<TestCluster>,
    pub name: String,
}

impl SharedDirectory {
    pub fn create() -> Self {
        static SHARED_CLUSTER: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
        let mut shared = SHARED_CLUSTER.lock().unwrap_or_else(PoisonError::into_inner);
        let cluster = shared.upgrade().unwrap_or_else(|| Arc::new(start_cluster(2)));
        *shared = Arc::downgrade(&cluster);
        let name = format!("{:?}", thread::current().id());
        fs::create_dir(cluster.get_path(0, &name)).unwrap();
        Self { cluster, name }
    }

    pub fn get_path(&self, mount_index: usize, name: &str) -> PathBuf {
        self.cluster.get_path(mount_index, &self.name).join(name)
    }

    pub fn open_on_both_mounts(&self, name: &str) -> [File; 2] {
        [0, 1].map(|mount_index| open_file(&self.get_path(mount_index, name)))
    }
}

/// Keeps all storage servers stopped until it is dropped.
pub struct StoragePause<'a>(&'a TestCluster);

pub fn pause_storage_servers(cluster: &TestCluster) -> StoragePause<'_> {
    for node in cluster.list_nodes(NodeKind::Storage).unwrap() {
        cluster.pause_node(node).unwrap();
    }
    StoragePause(cluster)
}

impl Drop for StoragePause<'_> {
    fn drop(&mut self) {
        for node in self.0.list_nodes(NodeKind::Storage).unwrap() {
            self.0.resume_node(node).unwrap();
        }
    }
}

/// A `stripefs mount` process with its own options.
pub struct ExtraMount {
    process: Child,
    path: PathBuf,
}

impl ExtraMount {
    pub fn start(cluster: &TestCluster, options: &str) -> Self {
        Self::start_with_wrapper(cluster, options, &[])
    }

    /// Starts the mount in a new PID namespace, in which it cannot see the test's threads.
    pub fn start_in_namespace(cluster: &TestCluster, options: &str) -> Self {
        Self::start_with_wrapper(cluster, options, &["unshare", "--pid", "--kill-child"])
    }

    fn start_with_wrapper(cluster: &TestCluster, options: &str, wrapper: &[&str]) -> Self {
        let path = cluster.get_directory().join(format!("mount-{options}"));
        fs::create_dir(&path).unwrap();
        let mut command = cluster.build_command(&format!("mount -o {options}"));
        if let [program, arguments @ ..] = wrapper {
            let mount_command = std::mem::replace(&mut command, std::process::Command::new(program));
            command.args(arguments).arg(mount_command.get_program()).args(mount_command.get_args());
            command.envs(mount_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        }
        let log = File::create(path.with_extension("log")).unwrap();
        let mut mount = Self { process: command.arg(&path).stderr(log).spawn().unwrap(), path };
        wait_until("the mount answers", || {
            assert_eq!(mount.process.try_wait().unwrap(), None, "the mount has exited");
            get_file_identity(&mount.path).is_ok()
        });
        mount
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn unmount_externally(mut self) -> ExitStatus {
        unmount(&self.path, UnmountFlags::DETACH).unwrap();
        self.process.wait().unwrap()
    }
}

impl Drop for ExtraMount {
    fn drop(&mut self) {
        // The test may have unmounted it already.
        let _ = unmount(&self.path, UnmountFlags::DETACH);
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

/// Opens a file for reading and writing, and creates it if it is missing.
pub fn open_file(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

pub fn open_with_flags(path: &Path, flags: i32) -> File {
    let flags = rustix::fs::OFlags::from_bits_retain((flags | libc::O_CLOEXEC) as u32);
    rustix::fs::open(path, flags, 0o644.into()).unwrap().into()
}

pub fn open_for_appending(path: &Path) -> File {
    File::options().append(true).create(true).open(path).unwrap()
}

/// Reads a whole file with `pread` alone, which does not refresh the kernel's cached size.
pub fn read_content(file: &File) -> Vec<u8> {
    let (mut content, mut buffer) = (Vec::new(), vec![0; MIB]);
    while let length @ 1.. = file.read_at(&mut buffer, content.len() as u64).unwrap() {
        content.extend_from_slice(&buffer[..length]);
    }
    content
}

/// Returns bytes that are never zero, and that differ between seeds and between nearby offsets.
pub fn generate_data(seed: usize, length: usize) -> Vec<u8> {
    (0..length).map(|offset| ((seed * 31 + offset) % 251 + 1) as u8).collect()
}

/// Runs `call` on a new thread for each rank in `0..thread_count`.
pub fn run_in_parallel(thread_count: usize, call: impl Fn(usize) + Sync) {
    let call = &call;
    thread::scope(|scope| (0..thread_count).for_each(|rank| drop(scope.spawn(move || call(rank)))));
}
