//! The cases that only a crash at one moment, or a server that was down, can leave on the targets.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use stripefs_consensus::{MemoryView, StateMachine, StoreError, Transaction};
use stripefs_layout::*;
use stripefs_protocol::VersionSet;
use stripefs_protocol::archive::{ArchiveCopy, CopyLabel, FileDescription};
use stripefs_protocol::history::CommittedPrefix;
use stripefs_protocol::inventory::{
    ExtentVersion, InventoryContent, InventoryEntry, MembershipSummary, ObjectInventory, RestoreHints,
    ServerContent,
};
use stripefs_protocol::metadata::{JoinCluster, RegisterServer};

use super::*;
use crate::record::archive::StoredCopy;
use crate::record::tables::{COUNTERS, Counters, FILES, RETIRED_COPIES, SERVERS};
use crate::record::{
    BackingRecord, ComponentObjects, FileOwner, FileRecord, GroupRecord, LayoutSummary, MigrationIntent,
    MigrationKind, RunningMigration, SourceRecord,
};

const FILE: FileId = FileId(2);
const COPY: ArchiveCopy = ArchiveCopy { id: ArchiveCopyId(7), size: 100, chunk_size: 4096 };
const PLACEHOLDER_TARGET: TargetId = TargetId(99);
const RESTORED_EPOCH: u64 = 1000;

struct Restorer(FileEvidence, RestoredDisks, OnceLock<FileOutcome>);

impl StateMachine for Restorer {
    fn apply_command(&self, transaction: &mut dyn Transaction, _: &[u8]) -> Result<Vec<u8>, StoreError> {
        let now = Timestamp::default();
        crate::create_file(transaction, FILE, &Striping::default(), now).unwrap();
        self.2.set(restore_file(transaction, FILE, &self.0, &self.1, now).unwrap()).unwrap();
        Ok(Vec::new())
    }
}

/// Returns the label of a file with the objects 1 to `object_count`.
fn create_summary(object_count: u16, is_new: bool) -> LayoutSummary {
    let striping = Striping::new(MIB, StripeCount::All);
    let record = FileRecord { generation: Generation(5), ..FileRecord::new(&striping, Timestamp::default()) };
    let component = ComponentObjects {
        component_index: 0,
        first_object: ObjectId(1),
        object_count,
        freeze_generation: None,
        is_new,
    };
    LayoutSummary { components: vec![component], ..LayoutSummary::new(&record, FileOwner::default(), 0) }
}

/// Each of `replicas` belongs to object 1, and is its ID and target, its epoch, and that epoch's write set.
fn create_evidence(
    summary: &LayoutSummary,
    replicas: &[(u32, u64, [u32; 2])],
    has_copy: bool,
) -> FileEvidence {
    let create_entry = |&(id, epoch, members): &(u32, u64, [u32; 2])| {
        // Each epoch has committed one version. One after a restore has continued the first version.
        let mut committed = CommittedPrefix::default();
        for epoch in (1..=epoch).filter(|earlier| epoch < RESTORED_EPOCH || [1, epoch].contains(earlier)) {
            committed.last = committed.last.get_next();
            committed.epoch_starts.record_version(Version { epoch: Epoch(epoch), sequence: committed.last });
        }
        let content = InventoryContent::Object(Box::new(ObjectInventory {
            object: ObjectId(1),
            label: summary.encode_label(Timestamp::default()),
            activated_epoch: Epoch(epoch),
            fenced_epoch: Epoch(epoch),
            generation: Generation(5),
            write_set: members.map(|id| (ReplicaId(id.into()), TargetId(id))).to_vec(),
            last_sequence: committed.last,
            covered: VersionSet::from_prefix(committed.last),
            committed,
            is_complete: true,
            ..ObjectInventory::default()
        }));
        (TargetId(id), InventoryEntry { file: FILE, replica: ReplicaId(id.into()), stored_bytes: 1, content })
    };
    let copy = FoundCopy {
        id: COPY.id,
        data_bytes: COPY.size,
        label: None,
        update_labels: Vec::new(),
        has_unreadable_update: false,
        manifest: Some((COPY, FileDescription::default())),
    };
    FileEvidence {
        replicas: replicas.iter().map(create_entry).collect(),
        copies: Vec::from_iter(has_copy.then_some(copy)),
        ..FileEvidence::default()
    }
}

fn restore_replicas(
    summary: &LayoutSummary,
    replicas: &[(u32, u64, [u32; 2])],
    has_copy: bool,
    lost_domain_count: usize,
) -> (FileOutcome, FileRecord) {
    restore_evidence(create_evidence(summary, replicas, has_copy), lost_domain_count)
}

fn restore_evidence(evidence: FileEvidence, lost_domain_count: usize) -> (FileOutcome, FileRecord) {
    let disks = RestoredDisks {
        lost_domain_count,
        placeholder_target: PLACEHOLDER_TARGET,
        ..RestoredDisks::default()
    };
    let (restorer, mut view) = (Restorer(evidence, disks, OnceLock::new()), MemoryView::default());
    view.apply_command(&restorer, &[]).unwrap();
    (restorer.2.into_inner().unwrap(), FILES.get_row(&view, &FILE).unwrap().unwrap())
}

#[test]
fn a_released_file_with_an_unreadable_update_continues_in_a_new_branch() {
    for has_unreadable_update in [false, true] {
        let manifest = Some((COPY, FileDescription::default()));
        let copy = FoundCopy {
            id: COPY.id,
            data_bytes: COPY.size,
            label: None,
            update_labels: Vec::new(),
            has_unreadable_update,
            manifest,
        };
        let evidence = FileEvidence { copies: vec![copy], ..FileEvidence::default() };
        let mut view = MemoryView::default();
        view.apply_command(&Restorer(evidence, RestoredDisks::default(), OnceLock::new()), &[]).unwrap();
        let record = FILES.get_row(&view, &FILE).unwrap().unwrap();
        assert!(record.is_released());
        assert_eq!(record.generation.get_branch(), u64::from(has_unreadable_update));
    }
}

#[test]
fn a_replica_of_an_earlier_epoch_is_kept_but_is_no_member() {
    let replicas = [(1, 3, [1, 2]), (2, 4, [2, 3]), (3, 4, [2, 3])];
    let (outcome, record) = restore_replicas(&create_summary(1, false), &replicas, true, 0);
    assert_eq!(outcome, FileOutcome::Rebuilt);
    assert_eq!(record.objects[0].write_set.members, [ReplicaId(2), ReplicaId(3)]);
    assert!(record.objects[0].find_replica(ReplicaId(1)).unwrap().is_abandoned());
    assert_eq!(record.archive.stored, Some(StoredCopy { copy: COPY, is_dirty: true }));
}

#[test]
fn a_replica_whose_peer_is_gone_is_current_only_if_one_lost_domain_explains_that() {
    let outcomes =
        [0, 1, 2].map(|count| restore_replicas(&create_summary(1, false), &[(1, 3, [1, 2])], false, count).0);
    assert_eq!(outcomes, [FileOutcome::Outdated, FileOutcome::Rebuilt, FileOutcome::Outdated]);
}

#[test]
fn a_returned_object_is_not_outdated_by_the_generations_that_omitted_it() {
    let mut summary = create_summary(1, false);
    summary.record.seal_state = crate::record::SealState::Sealed;
    let branch_start = Generation(5).get_next_branch_start();
    for (generation, lost_domain_count, expected) in [
        (Generation(6), 1, FileOutcome::Outdated),
        (branch_start, 1, FileOutcome::Rebuilt),
        (branch_start, 2, FileOutcome::Outdated),
    ] {
        (summary.record.generation, summary.record.confirmed_generation) = (generation, generation);
        assert_eq!(restore_replicas(&summary, &[(1, 3, [1, 2])], false, lost_domain_count).0, expected);
    }
}

#[test]
fn a_copy_replaces_a_leftover_replica_unless_the_label_has_it_as_dirty() {
    let mut summary = create_summary(1, false);
    let (outcome, record) = restore_replicas(&summary, &[(1, 3, [1, 2])], true, 0);
    assert_eq!((outcome, record.is_released(), record.size), (FileOutcome::Rebuilt, true, COPY.size));
    summary.record.archive.stored = Some(StoredCopy { copy: COPY, is_dirty: true });
    let (outcome, record) = restore_replicas(&summary, &[(1, 3, [1, 2])], true, 0);
    assert_eq!((outcome, record.is_released()), (FileOutcome::Outdated, false));
}

#[test]
fn an_absent_object_is_a_hole_only_if_it_was_never_created() {
    for (is_new, lost_domain_count, is_lost) in [(true, 0, false), (false, 0, true), (true, 2, true)] {
        let replicas = [(1, 3, [1, 2]), (2, 3, [1, 2])];
        let (outcome, record) =
            restore_replicas(&create_summary(2, is_new), &replicas, false, lost_domain_count);
        assert_eq!(outcome, if is_lost { FileOutcome::Damaged } else { FileOutcome::Rebuilt });
        assert_eq!(record.objects[1].get_primary().target == PLACEHOLDER_TARGET, is_lost);
    }
}

#[test]
fn a_returned_replica_that_an_earlier_restore_has_bypassed_is_not_referenced_for_deletion() {
    let replicas = [(2, 2, [2, 3]), (4, RESTORED_EPOCH, [4, 5]), (5, RESTORED_EPOCH, [4, 5])];
    let (outcome, record) = restore_replicas(&create_summary(1, false), &replicas, false, 0);
    assert_eq!((outcome, record.objects[0].find_replica(ReplicaId(2))), (FileOutcome::Outdated, None));
}

#[test]
fn a_copy_without_a_generation_is_doubtful_beside_a_replica_whose_peer_is_lost() {
    let mut summary = create_summary(1, false);
    let (outcome, record) = restore_replicas(&summary, &[(1, 3, [1, 2])], true, 1);
    assert_eq!((outcome, record.is_released()), (FileOutcome::Rebuilt, false), "it has the replica's time");
    summary.record.modification_time.seconds += 1;
    let (outcome, record) = restore_replicas(&summary, &[(1, 3, [1, 2])], true, 1);
    assert_eq!((outcome, record.is_released()), (FileOutcome::Outdated, true));
}

struct TestCommand(fn(&mut dyn Transaction));

impl StateMachine for TestCommand {
    fn apply_command(&self, transaction: &mut dyn Transaction, _: &[u8]) -> Result<Vec<u8>, StoreError> {
        self.0(transaction);
        Ok(Vec::new())
    }
}

fn run_transaction(test: fn(&mut dyn Transaction)) {
    MemoryView::default().apply_command(&TestCommand(test), &[]).unwrap();
}

#[test]
fn a_copy_that_the_restore_has_not_seen_is_never_collected() {
    run_transaction(|transaction| {
        HighestIds::default().raise_counters(transaction, 1000).unwrap();
        crate::command::tier::retire_copies(transaction, &[COPY.id]).unwrap();
        assert_eq!(RETIRED_COPIES.get_row(transaction, &COPY.id), Ok(None));
    });
}

#[test]
fn a_copy_that_a_restore_leaves_in_the_tier_is_deleted_before_its_file() {
    run_transaction(|transaction| {
        let now = Timestamp::default();
        crate::version::raise_cluster_version(transaction, ClusterVersion::CURRENT).unwrap();
        crate::create_file(transaction, FILE, &Striping::default(), now).unwrap();
        let mut evidence = create_evidence(&create_summary(1, false), &[], true);
        let copy = ArchiveCopy { id: COPY.id.get_next(), ..COPY };
        let manifest = Some((copy, FileDescription::default()));
        evidence.copies.push(FoundCopy { id: copy.id, manifest, ..evidence.copies[0].clone() });
        restore_file(transaction, FILE, &evidence, &RestoredDisks::default(), now).unwrap();
        assert_eq!(crate::record::archive::list_stale_copies(transaction, FILE), Ok(vec![COPY.id]));
    });
}

#[test]
fn a_label_of_the_same_generation_is_newer_than_a_backup_without_the_manifest_queue() {
    run_transaction(|transaction| {
        let (now, disks) = (Timestamp::default(), RestoredDisks::default());
        let copy = FoundCopy {
            id: COPY.id,
            data_bytes: COPY.size,
            label: None,
            update_labels: Vec::new(),
            has_unreadable_update: false,
            manifest: Some((COPY, FileDescription::default())),
        };
        let mut evidence = FileEvidence { copies: vec![copy], ..FileEvidence::default() };
        crate::create_file(transaction, FILE, &Striping::default(), now).unwrap();
        let mut update = crate::record::FileUpdate::load(transaction, FILE).unwrap();
        copies::NewestCopy::find_copy(&update.record, &evidence).unwrap().release_record(&mut update.record);
        let striping = Striping { copy_count: 3, ..Striping::default() };
        evidence.copies[0].label = Some(CopyLabel { striping, ..update.record.build_copy_label(false) });
        update.store_record().unwrap();

        restore_file(transaction, FILE, &evidence, &disks, now).unwrap();
        assert_eq!(FILES.get_row(transaction, &FILE).unwrap().unwrap().get_copy_count(), 3);
    });
}

#[test]
fn a_removed_server_is_a_lost_domain_unless_it_was_empty() {
    run_transaction(|transaction| {
        let cases = [(ServerContent::Empty, 0), (ServerContent::Referenced, 1), (ServerContent::Lost, 1)];
        for (content, expected_count) in cases {
            SERVERS.put_row(transaction, &ServerId(0), &membership::create_server("removed"));
            let report = create_report(MembershipSummary { servers: vec![content], ..Default::default() });
            let absent = AbsentServers { removed: ["removed".into()].into(), ..AbsentServers::default() };
            assert_eq!(
                restore_membership(transaction, &[report], &absent).unwrap().lost_domain_count,
                expected_count
            );
        }
    });
}

/// Returns the report of a server without disks.
fn create_report(summary: MembershipSummary) -> ServerReport {
    let server = RegisterServer {
        name: "present".into(),
        incarnation: 1,
        previous_registration: Epoch::default(),
        address: ([127, 0, 0, 1], 1).into(),
        failure_domain: "present".into(),
        pool: None,
        disks: Vec::new(),
        omitted_targets: Vec::new(),
    };
    ServerReport {
        request: JoinCluster {
            server,
            disks: Vec::new(),
            final_counters: Vec::new(),
            has_pending_targets: false,
        },
        hints: vec![RestoreHints { membership: Some(summary), ..RestoreHints::default() }],
        unusable_disks: [].into(),
    }
}

#[test]
fn the_placeholders_of_earlier_restores_are_no_absent_disks() {
    run_transaction(|transaction| {
        for (empty_targets, expected) in [(0b011, false), (0b111, true)] {
            let summary = MembershipSummary {
                target_count: 3,
                rebuilt_targets: vec![empty_targets],
                ..Default::default()
            };
            let disks = restore_membership(transaction, &[create_report(summary)], &AbsentServers::default());
            assert_eq!(disks.unwrap().has_all_targets, expected);
        }
    });
}

#[test]
fn a_returned_object_is_no_other_history_if_it_was_replaced_before_the_earlier_restore() {
    let create_entry = |object: u64, generation| {
        let mut summary = create_summary(1, false);
        (summary.components[0].first_object, summary.record.generation) = (ObjectId(object), generation);
        let (replica, label) = (ReplicaId(object), summary.encode_label(Timestamp::default()));
        let inventory = ObjectInventory { object: ObjectId(object), label, ..ObjectInventory::default() };
        let content = InventoryContent::Object(Box::new(inventory));
        (TargetId(0), InventoryEntry { file: FILE, replica, stored_bytes: 1, content })
    };
    let (backup, generation) = (FileRecord::new(&Striping::default(), Timestamp::default()), Generation(5));
    for (successor, has_diverged) in [(2, false), (2 + MIN_SKIPPED_ID_COUNT, true)] {
        let replicas =
            vec![create_entry(1, generation), create_entry(successor, generation.get_next_branch_start())];
        let evidence = FileEvidence { replicas, ..FileEvidence::default() };
        assert_eq!(
            branches::select_branch(&backup, &evidence, &RestoredDisks::default()).unwrap().has_diverged,
            has_diverged
        );
    }
}

/// `earlier` and `newest` are each a size and a valid length, and `truncate_count` is that of the newest branch.
/// Returns those that a repeated restore uses, and whether it lists the file.
fn merge_branch_labels(
    backup_size: u64,
    earlier: (u64, u64),
    newest: (u64, u64),
    truncate_count: u64,
) -> ((u64, u64), bool) {
    let backup =
        FileRecord { size: backup_size, ..FileRecord::new(&Striping::default(), Timestamp::default()) };
    let create_label = |generation, (size, valid_length)| CopyLabel {
        generation,
        size,
        valid_length,
        ..backup.build_copy_label(false)
    };
    let copy = FoundCopy {
        id: COPY.id,
        data_bytes: COPY.size,
        label: Some(create_label(Generation(Generation::BRANCH_LENGTH + 1 + truncate_count), newest)),
        update_labels: vec![create_label(Generation(5), earlier)],
        has_unreadable_update: false,
        manifest: Some((COPY, FileDescription::default())),
    };
    let evidence = FileEvidence { copies: vec![copy], ..FileEvidence::default() };
    let branches::Branch { evidence, has_diverged, .. } =
        branches::select_branch(&backup, &evidence, &RestoredDisks::default()).unwrap();
    (evidence.copies[0].label.as_ref().map(|label| (label.size, label.valid_length)).unwrap(), has_diverged)
}

#[test]
fn a_repeated_restore_keeps_a_truncate_back_to_the_size_of_the_copy() {
    assert_eq!(merge_branch_labels(100, (200, 100), (100, 100), 1), ((100, 100), true));
}

#[test]
fn a_repeated_restore_applies_a_missed_truncate_to_the_size_of_the_backup() {
    assert_eq!(merge_branch_labels(60, (30, 30), (60, 60), 0), ((30, 30), false));
}

#[test]
fn a_repeated_restore_applies_a_missed_extension() {
    assert_eq!(merge_branch_labels(100, (200, 100), (100, 100), 0), ((200, 100), false));
}

#[test]
fn a_repeated_restore_reuses_no_generation_of_an_unread_label() {
    // Two lost domains make the file start a branch.
    for (lost_domain_count, expected_step) in [(0, 1 << 20), (2, Generation::BRANCH_LENGTH)] {
        let [first, second] = [0, 1].map(|earlier_restore_count| {
            let disks =
                RestoredDisks { lost_domain_count, earlier_restore_count, ..RestoredDisks::default() };
            let mut view = MemoryView::default();
            view.apply_command(&Restorer(FileEvidence::default(), disks, OnceLock::new()), &[]).unwrap();
            FILES.get_row(&view, &FILE).unwrap().unwrap().generation.0
        });
        assert_eq!(second - first, expected_step);
    }
}

#[test]
fn repeated_restores_are_counted_and_exhaust_no_counter() {
    run_transaction(|transaction| {
        let mut highest_ids = HighestIds::default();
        for restore_count in 0..100 {
            COUNTERS.put_row(transaction, &(), &Counters::default());
            let gap = highest_ids.raise_counters(transaction, MIN_SKIPPED_ID_COUNT).unwrap();
            assert_eq!(gap.get_max_earlier_restore_count(), restore_count);
            let Counters { last_epoch, last_object, last_replica, .. } = Counters::load(transaction).unwrap();
            let expected_id = (restore_count + 1) * MIN_SKIPPED_ID_COUNT;
            assert_eq!([last_epoch.0, last_object.0, last_replica.0], [expected_id; 3]);
            // No disk reports the highest replica ID.
            (highest_ids.epoch, highest_ids.object) = (last_epoch, last_object);
        }
    });
}

#[test]
fn a_missed_truncate_keeps_a_later_extension_to_the_size_of_the_copy() {
    assert_eq!(merge_branch_labels(100, (30, 30), (100, 60), 2), ((100, 30), true));
}

#[test]
fn a_label_gets_the_groups_into_which_a_later_branch_has_recoded_its_objects() {
    let create_label = |first_shard| {
        let (mut summary, geometry) = (create_summary(1, false), Geometry { data_count: 2, parity_count: 1 });
        let (shards, last_write_generation) = (Vec::new(), Generation(5));
        let group =
            GroupRecord { geometry, shards, is_frozen: false, is_retired: false, last_write_generation };
        (summary.record.striping.groups, summary.groups) = (vec![group], vec![(ShardId(first_shard), 4)]);
        summary
    };
    let (mut original, mut restriped) = (create_label(10), create_label(30));
    restriped.components[0].first_object.0 += 100;
    [create_label(10), create_label(20), restriped]
        .iter()
        .for_each(|later| original.add_branch_groups(later));
    assert_eq!(original.groups, [(ShardId(10), 4), (ShardId(20), 4)]);
    assert_eq!(
        Vec::from_iter(original.record.striping.groups.iter().map(|group| group.is_retired)),
        [false, true]
    );
}

/// The file has 100 bytes in four shards of a 2+1 code, and one of its two replicas is on a lost disk.
/// `shard_sizes` are those of the shards that were found, and `is_decodable` is the result of the check of their indexes.
fn restore_coded_file(shard_sizes: &[u64], is_decodable: bool, has_copy: bool) -> (FileOutcome, FileRecord) {
    let (mut summary, geometry) = (create_summary(1, false), Geometry { data_count: 2, parity_count: 1 });
    let group = GroupRecord {
        geometry,
        shards: Vec::new(),
        is_frozen: false,
        is_retired: false,
        last_write_generation: Generation(5),
    };
    summary.record.set_geometry(Some(geometry));
    (summary.record.striping.groups, summary.groups) = (vec![group], vec![(ShardId(10), 4)]);
    let mut evidence = create_evidence(&summary, &[(1, 3, [1, 2])], has_copy);
    evidence.copies.iter_mut().for_each(|copy| {
        copy.label = Some(CopyLabel {
            size: COPY.size,
            valid_length: COPY.size,
            ..summary.record.build_copy_label(false)
        })
    });
    let extent = ExtentVersion { range: 90..100, sequence: Sequence(1) };
    evidence.undecodable_extents.extend((!is_decodable).then_some((ReplicaId(1), vec![extent])));
    evidence.replicas.extend((10..).zip(shard_sizes).map(|(id, &stored_bytes)| {
        let content = InventoryContent::Shard(ShardId(id));
        (TargetId(id as u32), InventoryEntry { file: FILE, replica: ReplicaId(id), stored_bytes, content })
    }));
    restore_evidence(evidence, 1)
}

#[test]
fn a_copy_replaces_a_leftover_replica_whose_fragments_were_freed() {
    for (shard_sizes, is_released) in [(&[][..], true), (&[38], true), (&[38; 3], false)] {
        let (outcome, record) = restore_coded_file(shard_sizes, !is_released, true);
        assert_eq!((outcome, record.is_released()), (FileOutcome::Rebuilt, is_released));
    }
}

#[test]
fn the_empty_destinations_of_lost_shards_hide_no_damage() {
    assert_eq!(restore_coded_file(&[38, 38, 0, 0], false, false).0, FileOutcome::Damaged);
}

#[test]
fn a_shard_that_was_never_created_is_no_loss() {
    assert_eq!(restore_coded_file(&[50, 50], true, false).0, FileOutcome::Rebuilt);
    assert_eq!(restore_coded_file(&[38, 38], false, false).0, FileOutcome::Damaged);
}

/// Of ten codewords, nine have two fragments on the first two shards, and the last has only one.
#[test]
fn garbage_in_the_remaining_shards_hides_no_damage() {
    const GARBAGE_BYTES: u64 = 5;
    assert_eq!(restore_coded_file(&[50 + GARBAGE_BYTES, 45, 0, 0], false, false).0, FileOutcome::Damaged);
}

#[test]
fn a_copy_replaces_a_leftover_replica_beside_a_large_shard() {
    let (outcome, record) = restore_coded_file(&[200], false, true);
    assert_eq!((outcome, record.is_released()), (FileOutcome::Rebuilt, true));
}

#[test]
fn an_undecodable_extent_is_no_damage_if_a_new_member_has_replaced_all_of_it() {
    for (overwrites, expected) in [
        (vec![(15..30, 2), (0..15, 3)], FileOutcome::Rebuilt),
        (vec![(0..15, 3), (16..30, 2)], FileOutcome::Damaged),
        (vec![(0..15, 3), (15..30, 1)], FileOutcome::Damaged),
    ] {
        let mut evidence =
            create_evidence(&create_summary(1, false), &[(1, 1, [1, 2]), (3, 3, [2, 3])], false);
        let InventoryContent::Object(member) = &mut evidence.replicas[1].1.content else { unreachable!() };
        member.is_complete = false;
        let create_extent = |(range, sequence)| ExtentVersion { range, sequence: Sequence(sequence) };
        evidence.undecodable_extents.insert(ReplicaId(1), vec![create_extent((10..20, 1))]);
        evidence.overwrites.insert(ReplicaId(3), overwrites.into_iter().map(create_extent).collect());
        assert_eq!(restore_evidence(evidence, 1).0, expected);
    }
}

#[test]
fn a_repeated_restore_creates_an_object_that_the_returned_disks_have_never_activated() {
    for (was_new, expected) in [(true, FileOutcome::Rebuilt), (false, FileOutcome::Damaged)] {
        let mut summary = create_summary(2, false);
        summary.record.generation = Generation(5).get_next_branch_start();
        let mut evidence = create_evidence(&summary, &[(1, 3, [1, 2]), (2, 3, [1, 2])], false);
        let label = create_summary(2, was_new).encode_label(Timestamp::default());
        let inventory = ObjectInventory { object: ObjectId(2), label, ..ObjectInventory::default() };
        let content = InventoryContent::Object(Box::new(inventory));
        evidence.replicas.push((
            TargetId(3),
            InventoryEntry { file: FILE, replica: ReplicaId(3), stored_bytes: 0, content },
        ));
        assert_eq!(restore_evidence(evidence, 0).0, expected);
    }
}

#[test]
fn a_repeated_restore_replaces_a_stale_history_by_that_of_the_returned_replicas() {
    for (generation_offset, expected) in [(1, FileOutcome::Rebuilt), (2, FileOutcome::Outdated)] {
        let mut summary = create_summary(1, false);
        let mut evidence = create_evidence(&summary, &[(2, 2, [2, 3]), (3, 2, [2, 3])], false);
        summary.record.generation = Generation(Generation::BRANCH_LENGTH + generation_offset);
        let stale_replicas = [(4, RESTORED_EPOCH, [4, 5]), (5, RESTORED_EPOCH, [4, 5])];
        evidence.replicas.extend(create_evidence(&summary, &stale_replicas, false).replicas);
        let (outcome, record) = restore_evidence(evidence, 0);
        assert_eq!(record.objects[0].write_set.members, [ReplicaId(2), ReplicaId(3)]);
        assert_eq!((outcome, record.objects[0].replicas.len()), (expected, 2));
    }
}

/// Two objects of 100 bytes. A restore has continued a stale history of the first, and the last one of the second.
fn create_partial_fork(original: &LayoutSummary, continued: &LayoutSummary) -> FileEvidence {
    let mut evidence = create_evidence(original, &[(2, 2, [2, 3]), (3, 2, [2, 3])], false);
    let replicas = [(4, [4, 5]), (5, [4, 5]), (6, [6, 7]), (7, [6, 7])];
    let replicas = replicas.map(|(id, members)| (id, RESTORED_EPOCH, members));
    evidence.replicas.extend(create_evidence(continued, &replicas, false).replicas);
    change_inventories(&mut evidence, 2..=7, |inventory| inventory.size = 100);
    change_inventories(&mut evidence, 6..=7, |inventory| inventory.object = ObjectId(2));
    evidence
}

fn change_inventories(
    evidence: &mut FileEvidence,
    ids: RangeInclusive<u64>,
    change: impl Fn(&mut ObjectInventory),
) {
    for (_, entry) in evidence.replicas.iter_mut().filter(|(_, entry)| ids.contains(&entry.replica.0)) {
        let InventoryContent::Object(inventory) = &mut entry.content else { unreachable!() };
        change(inventory);
    }
}

fn create_branch_summary(generation_offset: u64) -> LayoutSummary {
    let mut summary = create_summary(2, false);
    summary.record.generation = Generation(Generation::BRANCH_LENGTH + generation_offset);
    summary
}

/// Returns the outcome, and the ID of each object's primary.
fn restore_primaries(evidence: FileEvidence, lost_domain_count: usize) -> (FileOutcome, Vec<u64>) {
    let (outcome, record) = restore_evidence(evidence, lost_domain_count);
    (outcome, record.objects.iter().map(|object| object.get_primary().id.0).collect())
}

#[test]
fn a_repeated_restore_replaces_only_the_objects_that_have_forked() {
    for (generation_offset, lost_domain_count, expected) in
        [(1, 0, FileOutcome::Rebuilt), (2, 0, FileOutcome::Outdated), (1, 2, FileOutcome::Outdated)]
    {
        let evidence =
            create_partial_fork(&create_summary(2, false), &create_branch_summary(generation_offset));
        assert_eq!(restore_primaries(evidence, lost_domain_count), (expected, vec![2, 6]));
    }
}

#[test]
fn a_returned_write_set_whose_writes_are_only_in_its_tails_has_forked() {
    let mut evidence = create_partial_fork(&create_summary(2, false), &create_branch_summary(1));
    let create_prefix = |epochs: &[u64]| {
        let mut prefix = CommittedPrefix::default();
        for &epoch in epochs {
            prefix.last = prefix.last.get_next();
            prefix.epoch_starts.record_version(Version { epoch: Epoch(epoch), sequence: prefix.last });
        }
        prefix
    };
    change_inventories(&mut evidence, 2..=3, |inventory| inventory.committed = create_prefix(&[1]));
    change_inventories(&mut evidence, 4..=5, |inventory| {
        inventory.activated_epoch = Epoch(2 * MIN_SKIPPED_ID_COUNT);
        inventory.committed = create_prefix(&[1, 2 * MIN_SKIPPED_ID_COUNT]);
    });
    assert_eq!(restore_primaries(evidence.clone(), 0), (FileOutcome::Rebuilt, vec![2, 6]));

    // Without their fragments, the file keeps the stale history and is listed.
    let extent = ExtentVersion { range: 0..10, sequence: Sequence(1) };
    evidence.undecodable_extents.extend([2, 3].map(|id| (ReplicaId(id), vec![extent.clone()])));
    assert_eq!(restore_primaries(evidence, 0), (FileOutcome::Outdated, vec![4, 6]));
}

#[test]
fn a_partial_fork_is_listed_if_an_object_may_have_skipped_a_truncate() {
    for (offset, returned_size, expected) in
        [(100, 100, FileOutcome::Rebuilt), (50, 100, FileOutcome::Rebuilt), (50, 50, FileOutcome::Outdated)]
    {
        let mut original = create_summary(2, false);
        original.record.add_pending_change(Some(offset), true);
        let mut evidence = create_partial_fork(&original, &create_branch_summary(1));
        change_inventories(&mut evidence, 2..=3, |inventory| inventory.size = returned_size);
        assert_eq!(restore_primaries(evidence, 0), (expected, vec![2, 6]), "{offset} {returned_size}");
    }
}

#[test]
fn a_partial_fork_does_not_undo_a_part_of_the_later_changes() {
    let (original, mut continued) = (create_summary(2, false), create_branch_summary(2));
    let later_time = Timestamp { seconds: 1, ..Timestamp::default() };
    let mut written = create_partial_fork(&original, &continued);
    change_inventories(&mut written, 4..=5, |inventory| inventory.modification_time = Some(later_time));
    continued.record.change_time = later_time;
    for evidence in [written, create_partial_fork(&original, &continued)] {
        assert_eq!(restore_primaries(evidence, 0), (FileOutcome::Outdated, vec![4, 6]));
    }
}

fn restore_with_disks(evidence: FileEvidence, disks: RestoredDisks) -> FileOutcome {
    let restorer = Restorer(evidence, disks, OnceLock::new());
    MemoryView::default().apply_command(&restorer, &[]).unwrap();
    restorer.2.into_inner().unwrap()
}

#[test]
fn replicas_that_an_earlier_restore_has_not_continued_are_outdated_without_the_tier() {
    for (last_restore_epoch, expected) in
        [(Epoch(2), FileOutcome::Rebuilt), (Epoch(4), FileOutcome::Outdated)]
    {
        let evidence = create_evidence(&create_summary(1, false), &[(1, 3, [1, 2]), (2, 3, [1, 2])], false);
        let tier_loss = TierLoss { last_hidden_copy: ArchiveCopyId(u64::MAX), ..TierLoss::default() };
        let disks = RestoredDisks { last_restore_epoch, tier_loss, ..RestoredDisks::default() };
        assert_eq!(restore_with_disks(evidence, disks), expected);
    }
}

#[test]
fn a_source_that_an_earlier_restore_has_left_behind_proves_no_unwritten_fill() {
    for (last_restore_epoch, expected) in
        [(Epoch(2), FileOutcome::Rebuilt), (Epoch(4), FileOutcome::Outdated)]
    {
        let mut summary = create_summary(1, false);
        let new_objects =
            ComponentObjects { first_object: ObjectId(2), is_new: true, ..summary.components[0] };
        summary.components[0].freeze_generation = Some(Generation(4));
        summary.components.push(new_objects);
        let source = SourceRecord::Objects { layout: summary.record.get_layout(), overflow: None };
        let migration = Some(RunningMigration {
            id: MigrationId(1),
            intent: MigrationIntent::new(MigrationKind::Restore, None),
            retry_count: 0,
            swap_generation: Some(Generation(5)),
        });
        summary.record.backing = Some(BackingRecord { source, length: 100, stored_bytes: 100, migration });
        let evidence = create_evidence(&summary, &[(1, 3, [1, 2]), (2, 3, [1, 2])], false);
        let disks = RestoredDisks { last_restore_epoch, ..RestoredDisks::default() };
        assert_eq!(restore_with_disks(evidence, disks), expected);
    }
}

#[test]
fn a_repeated_restore_with_all_disks_creates_the_objects_of_a_fill_that_was_starting() {
    for (has_all_targets, expected) in [(true, FileOutcome::Rebuilt), (false, FileOutcome::Damaged)] {
        let mut summary = create_branch_summary(1);
        summary.record.add_pending_change(None, false);
        summary.record.pending_changes[0].backing_length = Some(100);
        let evidence = create_evidence(&summary, &[(1, 3, [1, 2]), (2, 3, [1, 2])], false);
        let disks = RestoredDisks {
            has_all_targets,
            placeholder_target: PLACEHOLDER_TARGET,
            ..RestoredDisks::default()
        };
        assert_eq!(restore_with_disks(evidence, disks), expected);
    }
}

#[test]
fn a_repeated_restore_applies_a_truncate_that_the_objects_of_the_first_have_missed() {
    let mut backup =
        FileRecord { size: COPY.size, ..FileRecord::new(&Striping::default(), Timestamp::default()) };
    let source = SourceRecord::Archive(COPY.id);
    backup.backing = Some(BackingRecord { source, length: COPY.size, stored_bytes: 0, migration: None });
    backup.archive.stored = Some(StoredCopy { copy: COPY, is_dirty: true });
    for (continued_size, selects_copy) in [(COPY.size, true), (200, false)] {
        let mut summary = create_branch_summary(2);
        (summary.record.size, summary.record.archive.stored) = (continued_size, backup.archive.stored);
        let mut evidence = create_evidence(&summary, &[(1, 3, [1, 2]), (2, 3, [1, 2])], true);
        let label = create_summary(1, false).record.build_copy_label(false);
        evidence.copies[0].label = Some(CopyLabel { size: 30, valid_length: 30, ..label });
        let branch = branches::select_branch(&backup, &evidence, &RestoredDisks::default()).unwrap();
        let has_label = branch.evidence.decode_newest_label().unwrap().is_some();
        assert_eq!((branch.has_diverged, has_label), (true, !selects_copy));
    }
}

#[test]
fn a_replica_that_was_never_a_member_proves_no_empty_file_without_the_tier() {
    let mut evidence = create_evidence(&create_summary(1, true), &[(1, 3, [1, 2])], false);
    change_inventories(&mut evidence, 1..=1, |inventory| inventory.write_set.clear());
    let tier_loss = TierLoss { last_hidden_copy: ArchiveCopyId(u64::MAX), ..TierLoss::default() };
    let disks = RestoredDisks { tier_loss, ..RestoredDisks::default() };
    assert_eq!(restore_with_disks(evidence, disks), FileOutcome::Outdated);
}

#[test]
fn a_restripe_whose_label_still_has_its_freed_source_does_not_hide_the_returned_replicas() {
    const NEW_OBJECT: ObjectId = ObjectId(2 * MIN_SKIPPED_ID_COUNT);
    let swap_generation = Generation(Generation::BRANCH_LENGTH + 3);
    // The restripe has started after the first restore, or before it. Its last label can show the fill as running or ended.
    for (freeze_generation, has_backing, expected) in [
        (swap_generation, true, (FileOutcome::Outdated, vec![2])),
        (swap_generation, false, (FileOutcome::Outdated, vec![2])),
        (Generation(4), false, (FileOutcome::Rebuilt, vec![4])),
    ] {
        let mut summary = create_summary(1, false);
        let mut evidence = create_evidence(&summary, &[(2, 2, [2, 3]), (3, 2, [2, 3])], false);
        summary.components.push(ComponentObjects { first_object: NEW_OBJECT, ..summary.components[0] });
        summary.components[0].freeze_generation = Some(freeze_generation);
        summary.record.generation = swap_generation;
        let source = SourceRecord::Objects { layout: summary.record.get_layout(), overflow: None };
        let migration = Some(RunningMigration {
            id: MigrationId(1),
            intent: MigrationIntent::new(MigrationKind::Restore, None),
            retry_count: 0,
            swap_generation: Some(swap_generation),
        });
        summary.record.backing =
            has_backing.then_some(BackingRecord { source, length: 100, stored_bytes: 100, migration });
        let new_replicas = [(4, RESTORED_EPOCH, [4, 5]), (5, RESTORED_EPOCH, [4, 5])];
        evidence.replicas.extend(create_evidence(&summary, &new_replicas, false).replicas);
        change_inventories(&mut evidence, 4..=5, |inventory| {
            (inventory.object, inventory.generation) = (NEW_OBJECT, swap_generation);
        });
        let (outcome, record) = restore_evidence(evidence, 0);
        let primaries = record.list_current_objects().map(|object| object.get_primary().id.0);
        assert_eq!((outcome, Vec::from_iter(primaries)), expected);
    }
}

#[test]
fn a_third_restore_does_not_return_to_the_history_that_the_second_has_rejected() {
    let branch_start = Generation(5).get_next_branch_start();
    for (offset, expected_object) in [(1, 1), (1 + branches::SKIPPED_GENERATION_COUNT, 9)] {
        let mut summary = create_summary(1, false);
        let mut evidence = create_evidence(&summary, &[(1, 3, [1, 2]), (2, 3, [1, 2])], false);
        summary.components[0].first_object = ObjectId(9 + 2 * MIN_SKIPPED_ID_COUNT);
        summary.record.generation = Generation(branch_start.0 + offset);
        for mut replica in create_evidence(&summary, &[(3, 3, [3, 4]), (4, 3, [3, 4])], false).replicas {
            let InventoryContent::Object(inventory) = &mut replica.1.content else { unreachable!() };
            inventory.object = summary.components[0].first_object;
            evidence.replicas.push(replica);
        }
        let (outcome, record) = restore_evidence(evidence, 0);
        assert_eq!(
            (outcome, record.objects[0].id.0 % MIN_SKIPPED_ID_COUNT),
            (FileOutcome::Outdated, expected_object)
        );
    }
}

#[test]
fn a_member_that_its_activation_has_not_created_yet_is_no_later_write_set() {
    let mut evidence = create_evidence(&create_summary(1, false), &[(1, 3, [1, 2]), (3, 3, [1, 3])], false);
    change_inventories(&mut evidence, 1..=1, |primary| primary.activated_epoch = Epoch(4));
    let outcomes = [(0, 2), (2, 2), (0, 1)].map(|(lost_domain_count, last_target)| {
        let present_targets = (1..=last_target).map(TargetId).collect();
        let disks = RestoredDisks { lost_domain_count, present_targets, ..RestoredDisks::default() };
        let restorer = Restorer(evidence.clone(), disks, OnceLock::new());
        MemoryView::default().apply_command(&restorer, &[]).unwrap();
        restorer.2.into_inner().unwrap()
    });
    assert_eq!(outcomes, [FileOutcome::Rebuilt, FileOutcome::Outdated, FileOutcome::Outdated]);

    evidence.replicas.pop();
    let disks = RestoredDisks { present_targets: (1..=3).map(TargetId).collect(), ..Default::default() };
    assert_eq!(restore_with_disks(evidence, disks), FileOutcome::Outdated, "the earlier member was deleted");
}

#[test]
fn an_undecodable_extent_is_no_damage_if_the_kept_tail_of_a_former_member_has_replaced_it() {
    for (sequence, expected) in [(2, FileOutcome::Rebuilt), (3, FileOutcome::Damaged)] {
        let mut evidence =
            create_evidence(&create_summary(1, false), &[(1, 2, [1, 2]), (3, 3, [2, 3])], false);
        change_inventories(&mut evidence, 3..=3, |member| member.is_complete = false);
        let create_extent = |sequence| ExtentVersion { range: 10..20, sequence: Sequence(sequence) };
        evidence.undecodable_extents.insert(ReplicaId(1), vec![create_extent(1)]);
        evidence.overwrites.insert(ReplicaId(1), vec![create_extent(sequence)]);
        assert_eq!(restore_evidence(evidence, 1).0, expected, "the newest history has version {sequence}");
    }
}

#[test]
fn a_label_that_an_earlier_restore_has_left_behind_proves_no_empty_file() {
    for (last_restore_epoch, expected) in
        [(Epoch(2), FileOutcome::Rebuilt), (Epoch(4), FileOutcome::Outdated)]
    {
        let mut evidence = create_evidence(&create_summary(1, true), &[(1, 3, [1, 2])], false);
        change_inventories(&mut evidence, 1..=1, |inventory| inventory.write_set.clear());
        let disks = RestoredDisks { last_restore_epoch, ..RestoredDisks::default() };
        assert_eq!(restore_with_disks(evidence, disks), expected);
    }
}

#[test]
fn a_later_object_whose_first_activation_has_not_ended_outdates_nothing() {
    for (is_peer_active, expected) in [(false, FileOutcome::Rebuilt), (true, FileOutcome::Outdated)] {
        let replicas = [(1, 3, [1, 2]), (2, 3, [1, 2]), (3, 3, [3, 4]), (4, 3, [3, 4])];
        let mut evidence = create_evidence(&create_summary(1, false), &replicas, false);
        change_inventories(&mut evidence, 3..=4, |found| {
            (found.object, found.committed) = (ObjectId(2), CommittedPrefix::default())
        });
        if !is_peer_active {
            change_inventories(&mut evidence, 4..=4, |peer| {
                (peer.write_set, peer.label) = Default::default()
            });
        }
        assert_eq!(restore_evidence(evidence, 0).0, expected);
    }
}

#[test]
fn a_missed_copy_does_not_lead_back_to_objects_that_the_later_branch_has_freed() {
    let mut summary = create_summary(2, false);
    summary.record.archive.stored = Some(StoredCopy { copy: COPY, is_dirty: true });
    let mut evidence = create_evidence(&summary, &[(1, 3, [1, 2])], true);
    let mut summary = create_summary(1, false);
    (summary.components[0].first_object, summary.record.generation) =
        (ObjectId(9), Generation(5).get_next_branch_start());
    for mut replica in create_evidence(&summary, &[(3, 3, [3, 4]), (4, 3, [3, 4])], false).replicas {
        let InventoryContent::Object(inventory) = &mut replica.1.content else { unreachable!() };
        inventory.object = ObjectId(9);
        evidence.replicas.push(replica);
    }
    let (outcome, record) = restore_evidence(evidence, 0);
    assert_eq!((outcome, record.objects[0].id), (FileOutcome::Outdated, ObjectId(9)));
}

#[test]
fn a_copy_in_a_mirror_of_an_abandoned_tier_is_outdated() {
    for (last_hidden_copy, expected) in
        [(COPY.id.get_next(), FileOutcome::Outdated), (COPY.id, FileOutcome::Rebuilt)]
    {
        let evidence = create_evidence(&create_summary(1, false), &[], true);
        let tier_loss = TierLoss { last_hidden_copy, ..TierLoss::default() };
        let restorer =
            Restorer(evidence, RestoredDisks { tier_loss, ..RestoredDisks::default() }, OnceLock::new());
        MemoryView::default().apply_command(&restorer, &[]).unwrap();
        assert_eq!(restorer.2.into_inner().unwrap(), expected);
    }
}

#[test]
fn a_replaced_copy_beside_an_unreadable_newer_one_is_outdated() {
    let evidence = create_evidence(&create_summary(1, false), &[], true);
    let last_replacing_copy = ArchiveCopyId(u64::MAX);
    let tier_loss = TierLoss { has_unassigned_copy: true, last_replacing_copy, ..TierLoss::default() };
    let restorer =
        Restorer(evidence, RestoredDisks { tier_loss, ..RestoredDisks::default() }, OnceLock::new());
    MemoryView::default().apply_command(&restorer, &[]).unwrap();
    assert_eq!(restorer.2.into_inner().unwrap(), FileOutcome::Outdated);
}

#[test]
fn a_file_without_data_is_unchanged_only_if_nothing_can_hide_a_later_write() {
    let lost_tier = TierLoss { last_hidden_copy: ArchiveCopyId(u64::MAX), ..TierLoss::default() };
    for (lost_domain_count, tier_loss, expected) in [
        (1, TierLoss::default(), FileOutcome::Unchanged),
        (2, TierLoss::default(), FileOutcome::Damaged),
        (0, lost_tier, FileOutcome::Damaged),
        (0, TierLoss { has_unassigned_copy: true, ..TierLoss::default() }, FileOutcome::Damaged),
    ] {
        let disks = RestoredDisks { lost_domain_count, tier_loss, ..RestoredDisks::default() };
        let restorer = Restorer(FileEvidence::default(), disks, OnceLock::new());
        MemoryView::default().apply_command(&restorer, &[]).unwrap();
        assert_eq!(restorer.2.into_inner().unwrap(), expected, "{lost_domain_count} {tier_loss:?}");
    }
}
