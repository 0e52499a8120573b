//! Compares the recorded usage with a walk, after random changes that overlap the counts.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use stripefs_consensus::{MemoryView, decode_value};
use stripefs_controller_state::command;
use stripefs_controller_state::command::file::{FileChange, UpdateFile};
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::{ClientId, FileId, Timestamp};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::*;

use super::{build_report, list_trees};
use crate::state::tables::INODES;
use crate::state::{Change, Command, Reply};
use crate::{MetadataStateMachine, RootDirectory};

fn apply_change(view: &mut MemoryView, change: Change) -> Reply {
    let command = Command { term: 1, time: Timestamp::default(), change }
        .encode_command(stripefs_layout::ClusterVersion::CURRENT, Default::default())
        .unwrap();
    decode_value(&view.apply_command(&MetadataStateMachine, &command).unwrap()).unwrap()
}

fn unseal_file(view: &mut MemoryView, file: FileId) {
    let revision = FILES.get_row(view, &file).unwrap().unwrap().revision;
    let changes = vec![FileChange::PrepareWrite { components: Vec::new(), uses_draining_servers: false }];
    let update = UpdateFile { file, revision, now: Timestamp::default(), changes };
    view.apply_command(&MetadataStateMachine, &command::Command::UpdateFile(update).encode_command())
        .unwrap();
}

fn choose_change(random: &mut StdRng, view: &MemoryView, number: u64) -> Change {
    let id = RequestId { client: ClientId(1), number, watermark: number };
    let user = User { uid: 0, gid: 0, supplementary_groups: Vec::new() };
    let mut inodes = INODES.scan_rows(view, &(), None, usize::MAX).unwrap();
    let file = inodes.choose(random).unwrap().0;
    inodes.retain(|(_, inode)| inode.is_directory());
    let [(parent, name), (new_parent, new_name)] = [(); 2]
        .map(|()| (inodes.choose(random).unwrap().0, Name::from(&[random.random_range(b'a'..b'e')][..])));
    let mut changes = AttributeChanges::default();
    match random.random_range(0..if number < 100 { 14 } else { 16 }) {
        choice @ 0..5 => {
            let new_file = if choice == 0 { NewFile::Directory } else { NewFile::Regular { striping: None } };
            return Change::Create(Create { id, user, parent, name, mode: 0.into(), new_file, open: None });
        }
        5 => return Change::Link(Link { id, user, file, parent, name }),
        6 | 7 => return Change::Unlink(Unlink { id, user, parent, name, is_directory: random.random() }),
        8 | 9 => {
            let mode = if random.random() { RenameMode::Replace } else { RenameMode::Exchange };
            return Change::Rename(Rename {
                id,
                user,
                old_parent: parent,
                old_name: name,
                new_parent,
                new_name,
                mode,
            });
        }
        10 => return Change::DeleteOrphans(vec![file]),
        11 => (changes.uid, changes.gid) = (Some(random.random_range(0..3)), Some(random.random_range(0..3))),
        12 | 13 => changes.size = Some(number),
        14 if random.random_bool(0.3) => return Change::CountQuotaUsage { after: parent },
        _ => {
            let subject =
                if random.random_bool(0.8) { QuotaSubject::Tree(parent) } else { QuotaSubject::User(1) };
            let limit_file_count = [0, 5, 1000].choose(random).copied();
            return Change::SetQuota(SetQuota { id, subject, limit_bytes: None, limit_file_count });
        }
    }
    Change::SetAttributes(SetAttributes {
        id,
        user,
        file,
        changes,
        has_write_handle: false,
        lock_session: None,
    })
}

/// Returns the bytes and the file count of each subject.
fn compute_usage(view: &MemoryView, sizes: &BTreeMap<FileId, u64>) -> BTreeMap<QuotaSubject, (u64, u64)> {
    let mut usage = BTreeMap::<_, (u64, u64)>::new();
    for (file, inode) in INODES.scan_rows(view, &(), None, usize::MAX).unwrap() {
        let trees = inode.first_link.into_iter().flat_map(|(parent, _)| list_trees(view, parent).unwrap());
        for subject in trees.chain([QuotaSubject::User(inode.uid), QuotaSubject::Group(inode.gid)]) {
            let (bytes, file_count) = usage.entry(subject).or_default();
            (*bytes, *file_count) = (*bytes + sizes.get(&file).unwrap_or(&0), *file_count + 1);
        }
    }
    usage
}

/// A link or a rename relies on them outside a count.
fn assert_stored_trees_are_exact(view: &MemoryView) {
    if !super::has_limits(view).unwrap() || super::record::is_counting(view).unwrap() {
        return;
    }
    let inodes = INODES.scan_rows(view, &(), None, usize::MAX).unwrap();
    for (directory, _) in inodes.into_iter().filter(|(_, inode)| inode.is_directory()) {
        let stored_trees = super::list_entry_trees(view, directory).unwrap().unwrap();
        let stored_trees = Vec::from_iter(stored_trees.into_iter().rev().map(QuotaSubject::Tree));
        assert_eq!(stored_trees, list_trees(view, directory).unwrap());
    }
}

#[test]
fn usage_equals_that_of_a_walk() {
    let mut errors = Vec::new();
    for seed in 0..40 {
        let (mut random, mut view, mut sizes) =
            (StdRng::seed_from_u64(seed), MemoryView::default(), BTreeMap::new());
        apply_change(
            &mut view,
            Change::BeginTerm { root: RootDirectory::default(), new_key: CapabilityKey([0; 32]) },
        )
        .unwrap();
        for number in 0..600 {
            let change = choose_change(&mut random, &view, number);
            let measurement = match &change {
                Change::SetAttributes(request) => request.changes.size.map(|size| (request.file, size)),
                _ => None,
            };
            match (apply_change(&mut view, change), measurement) {
                (Ok(_), Some(measurement)) if super::has_limits(&view).unwrap() => {
                    unseal_file(&mut view, measurement.0);
                    apply_change(&mut view, Change::RecordStoredBytes(vec![measurement])).unwrap();
                    sizes.extend([measurement]);
                }
                (reply, _) => errors.extend(reply.err()),
            }
            assert_stored_trees_are_exact(&view);
        }
        apply_change(&mut view, Change::DeleteOrphans((0..600).map(FileId).collect())).unwrap();
        while build_report(&view, None).unwrap().is_counting {
            apply_change(&mut view, Change::CountQuotaUsage { after: FileId::default() }).unwrap();
        }
        assert_stored_trees_are_exact(&view);
        let quotas = build_report(&view, None).unwrap().quotas.into_iter();
        let usage = quotas.map(|quota| (quota.subject, (quota.used_bytes, quota.file_count)));
        let usage = BTreeMap::from_iter(usage.filter(|(_, usage)| *usage != (0, 0)));
        assert_eq!(usage, compute_usage(&view, &sizes), "seed {seed}");
    }
    for error in [FileError::QuotaExceeded, FileError::CrossesQuotaTrees] {
        assert!(errors.contains(&error.into()), "no change has failed with {error:?}");
    }
}

#[test]
fn a_file_with_an_older_link_outside_its_tree_stays_charged() {
    let (mut view, number) = (MemoryView::default(), std::cell::Cell::new(0));
    let allocate_id =
        || RequestId { client: ClientId(1), number: number.replace(number.get() + 1), watermark: 0 };
    let get_user = || User { uid: 0, gid: 0, supplementary_groups: Vec::new() };
    let [first_name, second_name] = [b"a", b"b"].map(|name| move || Name::from(&name[..]));
    let begin_term = Change::BeginTerm { root: RootDirectory::default(), new_key: CapabilityKey([0; 32]) };
    apply_change(&mut view, begin_term).unwrap();
    let new_files =
        [(first_name(), NewFile::Directory), (second_name(), NewFile::Regular { striping: None })];
    let [tree, file] = new_files.map(|(name, new_file)| {
        let (id, user, parent) = (allocate_id(), get_user(), FileId::ROOT);
        let create = Create { id, user, parent, name, mode: 0.into(), new_file, open: None };
        decode_value::<Attributes>(&apply_change(&mut view, Change::Create(create)).unwrap()).unwrap().file
    });
    let subject = QuotaSubject::Tree(tree);
    let build_link =
        |name| Change::Link(Link { id: allocate_id(), user: get_user(), file, parent: tree, name });
    let build_unlink = |name| {
        Change::Unlink(Unlink {
            id: allocate_id(),
            user: get_user(),
            parent: tree,
            name,
            is_directory: false,
        })
    };
    let mut count_files_after = |change| {
        apply_change(&mut view, change).unwrap();
        while build_report(&view, None).unwrap().is_counting {
            apply_change(&mut view, Change::CountLinkedFiles { after: FileId::default() }).unwrap();
        }
        let quotas = build_report(&view, None).unwrap().quotas;
        quotas.iter().find(|quota| quota.subject == subject).map_or(0, |quota| quota.file_count)
    };
    count_files_after(build_link(first_name()));
    let limit = SetQuota { id: allocate_id(), subject, limit_bytes: None, limit_file_count: Some(9) };
    assert_eq!(count_files_after(Change::SetQuota(limit)), 1);
    let rename = Rename {
        id: allocate_id(),
        user: get_user(),
        old_parent: tree,
        old_name: first_name(),
        new_parent: tree,
        new_name: second_name(),
        mode: RenameMode::Replace,
    };
    let changes = [
        Change::Rename(rename),
        build_link(first_name()),
        build_unlink(second_name()),
        build_unlink(first_name()),
    ];
    assert_eq!(changes.map(count_files_after), [1, 1, 1, 0]);
}
