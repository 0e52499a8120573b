//! The kernel caches directories, and no change leaves it a stale one.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use stripefs_local::{NodeKind, NodeName};

use crate::support::*;
use crate::system_calls::get_errno;

const INNER_PATH: &str = "a/b/c/d/e/f/g/h";

fn count_context_switches() -> i64 {
    // SAFETY: `rusage` is plain data, which the call fills.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nvcsw + usage.ru_nivcsw
    }
}

/// Returns once a `stat` of `directory` has waited for no request.
fn fill_cache(base: &File, directory: impl AsRef<Path>) {
    let is_cached = || {
        let old_count = count_context_switches();
        rustix::fs::statat(base, directory.as_ref(), rustix::fs::AtFlags::empty()).unwrap();
        count_context_switches() == old_count
    };
    wait_until("the kernel has cached the path", || is_cached() || is_cached());
}

/// Returns a new directory on both mounts, and a descriptor of it on the first.
fn create_tree(cluster: &TestCluster, name: &str) -> ([PathBuf; 2], File) {
    let paths = [0, 1].map(|mount_index| cluster.get_path(mount_index, name));
    fs::create_dir_all(paths[0].join(INNER_PATH)).unwrap();
    let base = File::open(&paths[0]).unwrap();
    (paths, base)
}

#[test]
fn cached_directory_shows_each_change_of_either_mount() {
    let directory = SharedDirectory::create();
    let changes: [fn(&Path) -> std::io::Result<()>; 6] = [
        |root| fs::create_dir(root.join(INNER_PATH).join("new")),
        |root| fs::write(root.join(INNER_PATH).join("new"), ""),
        |root| fs::set_permissions(root.join(INNER_PATH), Permissions::from_mode(0o700)),
        |root| fs::remove_dir(root.join(INNER_PATH)),
        |root| fs::rename(root.join("a/b"), root.join("moved")),
        |root| {
            fs::rename(root.join("a"), root.join("moved"))
                .and_then(|()| fs::create_dir_all(root.join(INNER_PATH)))
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        for mount_index in [0, 1] {
            let (roots, base) =
                create_tree(&directory.cluster, &format!("{}/{index}-{mount_index}", directory.name));
            fill_cache(&base, INNER_PATH);
            change(&roots[mount_index]).unwrap();
            let [local, remote] = roots.map(|root| {
                let status = fs::metadata(root.join(INNER_PATH)).ok()?;
                Some((
                    status.ino(),
                    status.mode(),
                    status.nlink(),
                    status.modified().unwrap(),
                    status.ctime_nsec(),
                ))
            });
            assert_eq!(local, remote, "change {index} on mount {mount_index}");
        }
    }
}

#[test]
fn name_keeps_no_timeout_after_an_own_rename_and_a_remote_one() {
    let directory = SharedDirectory::create();
    let ([local, remote], base) = create_tree(&directory.cluster, &format!("{}/tree", directory.name));
    fill_cache(&base, INNER_PATH);
    fs::rename(local.join("a"), local.join("second")).unwrap();
    fs::rename(remote.join("second"), remote.join("third")).unwrap();
    assert_eq!(get_errno(fs::metadata(local.join("second/b"))), libc::ENOENT);
}

#[test]
fn paused_mount_has_no_stale_name_when_it_resumes() {
    let cluster = start_cluster(2);
    let ([local, remote], base) = create_tree(&cluster, "tree");
    let mount = NodeName { kind: NodeKind::Mount, index: 0 };
    fill_cache(&base, INNER_PATH);
    cluster.pause_node(mount).unwrap();
    fs::rename(remote.join("a"), remote.join("moved")).unwrap();
    cluster.resume_node(mount).unwrap();
    assert_eq!(get_errno(fs::metadata(local.join(INNER_PATH))), libc::ENOENT);
}
