//! Runs random operations on the service and on the kernel's tmpfs, and compares every result and tree.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::fs::{self, AtFlags, FileType, Gid, Mode, OFlags, RenameFlags, Timespec, Timestamps, Uid};
use rustix::io::Errno;
use rustix::{process, thread};
use stripefs_layout::{FileId, Timestamp};
use stripefs_metadata::{MetadataOptions, RootDirectory};
use stripefs_protocol::metadata::*;

use crate::fixture::*;

#[derive(Clone, Debug)]
struct Location {
    parent: FileId,
    parent_path: PathBuf,
    name: &'static str,
}

#[derive(Clone, Debug)]
enum Operation {
    Create(NewFile, u16),
    Link(Location),
    Unlink { is_directory: bool },
    Rename(Location, RenameMode),
    ChangeMode(u16),
    ChangeOwner(Option<u32>, Option<u32>),
    Truncate(u64),
    SetTimes(Option<TimeChange>, Option<TimeChange>),
    CheckAccess(u8),
    SetAcl(&'static [u8], Vec<u8>),
}

const ACL_NAMES: [&[u8]; 2] = [ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE];

/// The type, mode, owner, group, link count, size and ACLs at each path.
type Tree = BTreeMap<PathBuf, (FileType, u16, u32, u32, u32, u64, Vec<Option<Vec<u8>>>)>;

fn get_file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::Regular => FileType::RegularFile,
        FileKind::Directory => FileType::Directory,
        FileKind::SymbolicLink => FileType::Symlink,
        FileKind::Fifo => FileType::Fifo,
        other => panic!("the test creates no {other:?}"),
    }
}

fn get_errno(error: MetadataError) -> Errno {
    let MetadataError::File(error) = error else { panic!("unexpected error: {error}") };
    match error {
        FileError::NotFound => Errno::NOENT,
        FileError::AlreadyExists => Errno::EXIST,
        FileError::NotDirectory => Errno::NOTDIR,
        FileError::IsDirectory => Errno::ISDIR,
        FileError::NotEmpty => Errno::NOTEMPTY,
        FileError::AccessDenied => Errno::ACCESS,
        FileError::NotPermitted => Errno::PERM,
        FileError::InvalidArgument => Errno::INVAL,
        other => panic!("unexpected error: {other}"),
    }
}

fn read_local_tree(directory: &Path, tree: &mut Tree) {
    for entry in std::fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let metadata = path.symlink_metadata().unwrap();
        let (mode, size) = (metadata.mode(), if metadata.is_dir() { 4096 } else { metadata.len() });
        let (uid, gid, link_count) = (metadata.uid(), metadata.gid(), metadata.nlink() as u32);
        let acls = ACL_NAMES.map(|name| {
            let mut value = [0; 256];
            fs::lgetxattr(&path, name, &mut value).ok().map(|length| value[..length].to_vec())
        });
        tree.insert(
            path.clone(),
            (FileType::from_raw_mode(mode), mode as u16 & 0o7777, uid, gid, link_count, size, acls.into()),
        );
        if metadata.is_dir() {
            read_local_tree(&path, tree);
        }
    }
}

/// Also returns every directory.
async fn read_service_tree(fixture: &Fixture, root_path: &Path) -> (Tree, Vec<(FileId, PathBuf)>) {
    let (mut tree, mut directories) = (Tree::new(), vec![(ROOT, root_path.to_owned())]);
    let mut index = 0;
    while let Some((directory, directory_path)) = directories.get(index).cloned() {
        index += 1;
        let user = build_user(0);
        let request = ReadDirectory {
            user,
            directory,
            after: 0,
            max_entry_count: 100,
            includes_attributes: true,
            permit: None,
        };
        for entry in fixture.call(request).await.unwrap().entries {
            let path = directory_path.join(str::from_utf8(&entry.name.0).unwrap());
            let Attributes { kind, mode, uid, gid, link_count, size, .. } = entry.attributes.unwrap();
            let mut acls = Vec::new();
            for name in ACL_NAMES {
                let request =
                    GetExtendedAttribute { user: build_user(1), file: entry.file, name: name.into() };
                acls.push(fixture.call(request).await.ok().map(Vec::from));
            }
            tree.insert(path.clone(), (get_file_type(kind), mode, uid, gid, link_count, size, acls));
            if kind == FileKind::Directory {
                directories.push((entry.file, path));
            }
        }
    }
    (tree, directories)
}

fn convert_time(change: Option<TimeChange>) -> Timespec {
    match change {
        None => Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        Some(TimeChange::Now) => Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW },
        Some(TimeChange::At(time)) => Timespec { tv_sec: time.seconds, tv_nsec: 0 },
    }
}

fn run_system_call(
    parent: &File,
    name: &str,
    new_parent: &File,
    operation: &Operation,
) -> rustix::io::Result<()> {
    let convert_mode = |mode: &u16| Mode::from_raw_mode((*mode).into());
    match operation {
        Operation::Create(NewFile::Directory, mode) => fs::mkdirat(parent, name, convert_mode(mode)),
        Operation::Create(NewFile::SymbolicLink { target }, _) => fs::symlinkat(&target[..], parent, name),
        Operation::Create(NewFile::Regular { .. }, mode) => {
            fs::mknodat(parent, name, FileType::RegularFile, convert_mode(mode), 0)
        }
        Operation::Create(NewFile::Special { kind, .. }, mode) => {
            fs::mknodat(parent, name, get_file_type(*kind), convert_mode(mode), 0)
        }
        Operation::Link(new) => fs::linkat(parent, name, new_parent, new.name, AtFlags::empty()),
        Operation::Unlink { is_directory: true } => fs::unlinkat(parent, name, AtFlags::REMOVEDIR),
        Operation::Unlink { is_directory: false } => fs::unlinkat(parent, name, AtFlags::empty()),
        Operation::Rename(new, mode) => {
            let flags = match mode {
                RenameMode::Replace => RenameFlags::empty(),
                RenameMode::NoReplace => RenameFlags::NOREPLACE,
                RenameMode::Exchange => RenameFlags::EXCHANGE,
            };
            fs::renameat_with(parent, name, new_parent, new.name, flags)
        }
        Operation::ChangeMode(mode) => fs::chmodat(parent, name, convert_mode(mode), AtFlags::empty()),
        Operation::ChangeOwner(uid, gid) => fs::chownat(
            parent,
            name,
            uid.map(Uid::from_raw),
            gid.map(Gid::from_raw),
            AtFlags::SYMLINK_NOFOLLOW,
        ),
        Operation::Truncate(size) => {
            fs::ftruncate(fs::openat(parent, name, OFlags::WRONLY, Mode::empty())?, *size)
        }
        Operation::SetTimes(access, modification) => {
            let times = Timestamps {
                last_access: convert_time(*access),
                last_modification: convert_time(*modification),
            };
            fs::utimensat(parent, name, &times, AtFlags::SYMLINK_NOFOLLOW)
        }
        Operation::SetAcl(attribute, value) => {
            let path = format!("/proc/self/fd/{}/{name}", parent.as_raw_fd());
            fs::lsetxattr(path, *attribute, value, fs::XattrFlags::empty())
        }
        Operation::CheckAccess(mask) => {
            fs::accessat(parent, name, fs::Access::from_bits_retain((*mask).into()), AtFlags::empty())
        }
    }
}

fn run_locally(user: &User, location: &Location, operation: &Operation) -> rustix::io::Result<()> {
    let (Operation::Link(new) | Operation::Rename(new, _)) = operation else {
        return run_as_user(user, location, location, operation);
    };
    run_as_user(user, location, new, operation)
}

fn run_as_user(user: &User, old: &Location, new: &Location, operation: &Operation) -> rustix::io::Result<()> {
    let [parent, new_parent] = [old, new].map(|location| File::open(&location.parent_path).unwrap());
    let run_in_thread = || {
        if user.uid != process::geteuid().as_raw() {
            let groups: Vec<_> = user.supplementary_groups.iter().copied().map(Gid::from_raw).collect();
            thread::set_thread_groups(&groups).unwrap();
            thread::set_thread_gid(Gid::from_raw(user.gid)).unwrap();
            thread::set_thread_uid(Uid::from_raw(user.uid)).unwrap();
        }
        run_system_call(&parent, old.name, &new_parent, operation)
    };
    std::thread::scope(|scope| scope.spawn(run_in_thread).join().unwrap())
}

async fn run_on_service(
    fixture: &Fixture,
    user: User,
    location: &Location,
    operation: Operation,
) -> Result<()> {
    let (id, parent, name) = (fixture.allocate_id(), location.parent, build_name(location.name));
    let lookup = fixture.call(Lookup { user: user.clone(), parent, name: name.clone() }).await;
    let file = lookup.map(|attributes| attributes.file);
    let mut changes = AttributeChanges::default();
    match operation {
        Operation::Create(new_file, mode) => {
            return fixture
                .call(Create { id, user, parent, name, mode: mode.into(), new_file, open: None })
                .await
                .map(drop);
        }
        Operation::Link(new) => {
            let request = Link { id, user, file: file?, parent: new.parent, name: build_name(new.name) };
            return fixture.call(request).await.map(drop);
        }
        Operation::Unlink { is_directory } => {
            return fixture.call(Unlink { id, user, parent, name, is_directory }).await;
        }
        Operation::Rename(new, mode) => {
            let (new_parent, new_name) = (new.parent, build_name(new.name));
            return fixture
                .call(Rename { id, user, old_parent: parent, old_name: name, new_parent, new_name, mode })
                .await;
        }
        Operation::CheckAccess(mask) => return fixture.call(CheckAccess { user, file: file?, mask }).await,
        Operation::SetAcl(name, value) => {
            let change = ExtendedAttributeChange::Set(value.into());
            return fixture
                .call(SetExtendedAttribute { id, user, file: file?, name: name.into(), change })
                .await;
        }
        Operation::ChangeMode(mode) => changes.mode = Some(mode),
        Operation::ChangeOwner(uid, gid) => (changes.uid, changes.gid) = (uid, gid),
        Operation::Truncate(size) => changes.size = Some(size),
        Operation::SetTimes(access, modification) => {
            (changes.access_time, changes.modification_time) = (access, modification);
        }
    }
    fixture.set_attributes(&user, file?, changes).await.map(drop)
}

/// Only root can act as several users.
fn list_users() -> Vec<User> {
    let (uid, gid) = (process::geteuid().as_raw(), process::getegid().as_raw());
    let mut users = vec![User { uid, gid, supplementary_groups: Vec::new() }];
    if uid == 0 {
        users.extend([build_user(1001), build_user(1002)]);
        users.push(User { supplementary_groups: vec![1001], ..build_user(1003) });
    }
    users
}

fn choose_operation(random: &mut StdRng, users: &[User], new: Location) -> Operation {
    // A single unprivileged user must stay able to read the tree.
    let required_bits = if users.len() == 1 || random.random_bool(0.6) { 0o700 } else { 0 };
    let mode =
        random.random_range(0..0o10000) | required_bits | if random.random_bool(0.5) { 0o777 } else { 0 };
    let (uid, gid) = (users.choose(random).unwrap().uid, users.choose(random).unwrap().gid);
    let times = [Some(TimeChange::Now), Some(TimeChange::At(Timestamp::default())), None];
    let rename_modes =
        [RenameMode::Replace, RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
    match random.random_range(0..20) {
        0..3 => Operation::Create(NewFile::Directory, mode),
        3..5 => Operation::Create(NewFile::Regular { striping: None }, mode),
        5 if random.random() => Operation::Create(NewFile::SymbolicLink { target: "missing".into() }, mode),
        5 => Operation::Create(NewFile::Special { kind: FileKind::Fifo, device: 0 }, mode),
        6 => Operation::Link(new),
        7..10 => Operation::Unlink { is_directory: random.random() },
        10..14 => Operation::Rename(new, *rename_modes.choose(random).unwrap()),
        14 => Operation::ChangeMode(mode),
        15 => Operation::ChangeOwner(Some(uid), random.random::<bool>().then_some(gid)),
        16 => Operation::ChangeOwner(None, Some(gid)),
        17 => Operation::Truncate(random.random_range(0..1000)),
        18 => Operation::SetTimes(*times.choose(random).unwrap(), *times[..2].choose(random).unwrap()),
        _ => Operation::CheckAccess(random.random_range(0..8)),
    }
}

/// Returns an ACL, which is sometimes empty or invalid, or a check of the access that ACLs give.
fn choose_acl_operation(random: &mut StdRng, users: &[User]) -> Operation {
    if random.random() {
        return Operation::CheckAccess(random.random_range(1..8));
    }
    let mut value = vec![2, 0, 0, 0];
    for (tag, probability) in
        [(1, 0.97), (2, 0.5), (4, 1.0), (8, 0.5), (8, 0.3), (16, 0.8), (32, 1.0), (2, 0.03)]
    {
        if random.random_bool(probability) {
            let is_unrestricted = tag == 1 && users.len() == 1 || random.random_bool(0.4);
            value.extend([tag, 0, if is_unrestricted { 7 } else { random.random_range(0..8) }, 0]);
            value.extend(users.choose(random).unwrap().uid.to_le_bytes());
        }
    }
    if random.random_bool(0.1) {
        value.truncate(*[4, 7].choose(random).unwrap());
    }
    Operation::SetAcl(ACL_NAMES.choose(random).unwrap(), value)
}

/// Excludes calls that would follow a symbolic link, wait on a FIFO or depend on a kernel setting.
fn is_comparable(operation: &Operation, file_type: Option<FileType>, protects_links: bool) -> bool {
    match (operation, file_type) {
        (
            Operation::ChangeMode(_) | Operation::CheckAccess(_) | Operation::SetAcl(..),
            Some(FileType::Symlink),
        ) => false,
        (Operation::Truncate(_), Some(FileType::Symlink | FileType::Fifo)) => false,
        (Operation::Link(_), _) => protects_links,
        _ => true,
    }
}

#[tokio::test(start_paused = true)]
async fn random_operations_give_the_same_results_as_linux() {
    process::umask(Mode::empty());
    let users = list_users();
    let protects_links =
        std::fs::read_to_string("/proc/sys/fs/protected_hardlinks").is_ok_and(|text| text == "1\n");
    let mut outcomes = BTreeMap::<Option<i32>, u32>::new();
    for seed in 0..24 {
        let mut random = StdRng::seed_from_u64(seed);
        let local_root = tempfile::tempdir_in("/dev/shm").unwrap();
        std::fs::set_permissions(local_root.path(), PermissionsExt::from_mode(0o777)).unwrap();
        let root_directory = RootDirectory { uid: users[0].uid, gid: users[0].gid, mode: 0o777 };
        let fixture = Fixture::start_with_options(MetadataOptions { root_directory, ..Default::default() });
        let (mut tree, mut directories) = read_service_tree(&fixture, local_root.path()).await;
        for step in 0..500 {
            let [location, new] = [(); 2].map(|()| {
                let (parent, parent_path) = directories.choose(&mut random).unwrap().clone();
                Location { parent, parent_path, name: ["a", "b", "c"].choose(&mut random).unwrap() }
            });
            let operation = if seed >= 12 && random.random() {
                choose_acl_operation(&mut random, &users)
            } else {
                choose_operation(&mut random, &users, new)
            };
            let file_type = tree.get(&location.parent_path.join(location.name)).map(|row| row.0);
            if !is_comparable(&operation, file_type, protects_links) {
                continue;
            }
            let user = users.choose(&mut random).unwrap();
            let context = format!("seed {seed}, step {step}: {user:?} {operation:?} at {location:?}");
            let expected = run_locally(user, &location, &operation);
            let actual = run_on_service(&fixture, user.clone(), &location, operation).await;
            assert_eq!(actual.map_err(get_errno), expected, "{context}");
            *outcomes.entry(expected.err().map(Errno::raw_os_error)).or_default() += 1;

            (tree, directories) = read_service_tree(&fixture, local_root.path()).await;
            let mut expected_tree = Tree::new();
            read_local_tree(local_root.path(), &mut expected_tree);
            assert_eq!(tree, expected_tree, "{context}");
        }
    }
    assert!(outcomes[&None] > 900 && outcomes.len() >= 8, "too few kinds of result: {outcomes:?}");
}
