//! Clusters, mounts and files for the tests.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread;

use rustix::mount::{UnmountFlags, unmount};
use stripefs_fuse::control::{ControlError, get_file_identity};
use stripefs_local::{ClusterOptions, NodeKind, NodeName};
use stripefs_node::configuration::Configuration;

use crate::fixture::CommandRunner;
pub use crate::fixture::{TestCluster, wait_until};

pub const MIB: usize = 1 << 20;
const SERVER_COUNT: usize = 3;

/// Starts a cluster for a test that injects faults.
pub fn start_cluster(mount_count: usize) -> TestCluster {
    TestCluster::start(SERVER_COUNT, mount_count)
}

/// Starts a cluster that squashes root, as production does by default, and in whose root directory anyone may write.
/// The first mount has `options`.
pub fn start_squashing_cluster(mount_count: usize, options: &str) -> TestCluster {
    let cluster = TestCluster::create(&ClusterOptions {
        server_count: SERVER_COUNT,
        mount_count,
        ..ClusterOptions::default()
    });
    let change_configuration = |node, change: &dyn Fn(&mut Configuration)| {
        let directory = cluster.get_node_directory(node);
        let mut configuration = Configuration::read(&directory).unwrap();
        change(&mut configuration);
        configuration.save(&directory).unwrap();
    };
    for node in cluster.list_nodes(NodeKind::Metadata).unwrap() {
        change_configuration(node, &|configuration| configuration.metadata.squash_root = None);
    }
    let first_mount = NodeName { kind: NodeKind::Mount, index: 0 };
    change_configuration(first_mount, &|configuration| configuration.mount.options.push(options.into()));
    cluster.start().unwrap();
    let administrator_mount = ExtraMount::start(&cluster, "fsname=setup");
    fs::set_permissions(administrator_mount.get_path(), fs::Permissions::from_mode(0o777)).unwrap();
    assert!(administrator_mount.unmount_externally().success());
    cluster
}

/// Makes this thread, and those that it starts, access files as an ordinary user until it is dropped. They keep
/// `CAP_DAC_OVERRIDE` for the nodes' directories, which the metadata service ignores.
pub struct OrdinaryUser(());

impl OrdinaryUser {
    /// Child processes are root again, whom the cluster squashes to this user.
    pub const ID: u32 = 65_534;

    pub fn switch_thread() -> Self {
        set_file_system_ids(Self::ID, Self::ID);
        let mut sets = rustix::thread::capabilities(None).unwrap();
        sets.effective |= sets.permitted & rustix::thread::CapabilitySet::DAC_OVERRIDE;
        rustix::thread::set_capabilities(None, sets).unwrap();
        Self(())
    }
}

impl Drop for OrdinaryUser {
    fn drop(&mut self) {
        set_file_system_ids(rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
    }
}

/// It has no effect in a test process that is unprivileged already.
fn set_file_system_ids(uid: u32, gid: u32) {
    // SAFETY: the calls have no preconditions.
    unsafe {
        libc::setfsgid(gid);
        libc::setfsuid(uid);
    }
}

/// An empty directory in a cluster with two mounts, which the tests that run at the same time share.
pub struct SharedDirectory {
    /// It is dropped first, because only root can delete the cluster.
    _user: Option<OrdinaryUser>,
    pub cluster: Arc<TestCluster>,
    pub name: String,
}

impl SharedDirectory {
    /// The calling thread becomes an [`OrdinaryUser`], and the cluster squashes root.
    pub fn create() -> Self {
        static CLUSTER: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
        let cluster = share_cluster(&CLUSTER, || start_squashing_cluster(2, "defaults"));
        Self::create_in_cluster(cluster, Some(OrdinaryUser::switch_thread()))
    }

    /// The cluster does not squash root.
    pub fn create_as_root() -> Self {
        static CLUSTER: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
        Self::create_in_cluster(share_cluster(&CLUSTER, || start_cluster(2)), None)
    }

    fn create_in_cluster(cluster: Arc<TestCluster>, user: Option<OrdinaryUser>) -> Self {
        let name = format!("{:?}", thread::current().id());
        fs::create_dir(cluster.get_path(0, &name)).unwrap();
        Self { _user: user, cluster, name }
    }

    pub fn get_path(&self, mount_index: usize, name: &str) -> PathBuf {
        self.cluster.get_path(mount_index, &self.name).join(name)
    }

    pub fn open_on_both_mounts(&self, name: &str) -> [File; 2] {
        [0, 1].map(|mount_index| open_file(&self.get_path(mount_index, name)))
    }
}

fn share_cluster(shared: &Mutex<Weak<TestCluster>>, start: fn() -> TestCluster) -> Arc<TestCluster> {
    let mut shared = shared.lock().unwrap_or_else(PoisonError::into_inner);
    let cluster = shared.upgrade().unwrap_or_else(|| Arc::new(start()));
    *shared = Arc::downgrade(&cluster);
    cluster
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

    /// Starts the mount as the user `id`, who cannot open an inode by its ID.
    pub fn start_as_user(cluster: &TestCluster, id: u32) -> Self {
        let capabilities = "+sys_admin,+dac_override";
        let wrapper = format!(
            "setpriv --reuid={id} --regid={id} --clear-groups --inh-caps={capabilities} --ambient-caps={capabilities}"
        );
        Self::start_with_wrapper(cluster, "rw", &Vec::from_iter(wrapper.split(' ')))
    }

    pub fn start_with_wrapper(cluster: &TestCluster, options: &str, wrapper: &[&str]) -> Self {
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
            match get_file_identity(&mount.path) {
                // The mount admits only its own user.
                Err(ControlError::Io { error, .. }) => error.kind() == std::io::ErrorKind::PermissionDenied,
                result => result.is_ok(),
            }
        });
        mount
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_process_id(&self) -> u32 {
        self.process.id()
    }

    /// Returns the ID of the supervisor's descendant whose name starts with `name`.
    pub fn find_child_id(&self, name: &str) -> u32 {
        // Each has the ID, the name and the parent's ID.
        let processes = Vec::from_iter(fs::read_dir("/proc").unwrap().filter_map(|entry| {
            let line = fs::read_to_string(entry.ok()?.path().join("stat")).ok()?;
            let ((id, name), fields) =
                line.rsplit_once(") ").and_then(|(head, tail)| Some((head.split_once(" (")?, tail)))?;
            Some((id.parse::<u32>().ok()?, name.to_owned(), fields.split(' ').nth(1)?.parse::<u32>().ok()?))
        }));
        let mut parent_ids = vec![self.process.id()];
        loop {
            let parent_id = parent_ids.pop().expect("the mount has no such process");
            for (id, child_name, _) in processes.iter().filter(|process| process.2 == parent_id) {
                if child_name.starts_with(name) {
                    return *id;
                }
                parent_ids.push(*id);
            }
        }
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

pub fn send_signal(process_id: u32, signal: i32) {
    // SAFETY: the call has no preconditions.
    assert_eq!(unsafe { libc::kill(process_id as i32, signal) }, 0);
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
