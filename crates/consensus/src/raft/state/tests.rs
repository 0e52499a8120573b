use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::file::CURRENT_VERSION_FILE;
use lsm_tree::{AbstractTree, SeqNo};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::buffer::Buffer;
use super::tree::{MAX_UNCOMPACTED_RUN_COUNT, Tree};
use super::{Checkpoint, PROGRESS_KEY, Progress};
use crate::overlay::{Changes, RowKey};
use crate::raft::directory::Directory;

fn open_checkpoint(directory: &tempfile::TempDir) -> Checkpoint {
    Checkpoint::load(Tree::open_newest(&Directory::open(directory.path()).unwrap()).unwrap()).unwrap()
}

fn write_changes(
    checkpoint: &Checkpoint,
    changes: impl IntoIterator<Item = (u16, Option<Bytes>)>,
) -> Checkpoint {
    let changes = changes.into_iter().map(|(key, value)| (RowKey::from_slice(&key.to_be_bytes()), value));
    checkpoint.write_changes(changes, &Progress::default()).unwrap();
    Checkpoint::load(checkpoint.tree.clone()).unwrap()
}

fn count_stored_versions(checkpoint: &Checkpoint) -> u64 {
    checkpoint.runs.iter().flatten().map(|table| table.metadata.item_count).sum()
}

#[test]
fn no_deleted_row_returns_while_several_levels_are_compacted() {
    let directory = tempfile::tempdir().unwrap();
    let (mut checkpoint, mut model) = (open_checkpoint(&directory), BTreeMap::new());
    let strategy =
        Arc::new(Leveled::default().with_table_target_size(1024).with_level_ratio_policy(vec![2.0]));
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..100_u64 {
        let mut create_change = |_| {
            let value = Bytes::from_iter(random.random::<[u8; 32]>().repeat(8));
            (random.random_range(0..800), random.random_bool(0.6).then_some(value))
        };
        let changes: BTreeMap<u16, _> = (0..60).map(&mut create_change).collect();
        model.extend(changes.clone());
        checkpoint = write_changes(&checkpoint, changes);
        // The checkpoint keeps reading the tables that these steps replace.
        (0..round % 4).for_each(|_| checkpoint.tree.lsm.compact(strategy.clone(), SeqNo::MAX).unwrap());
        let rows = model
            .iter()
            .filter_map(|(key, value)| Some((Bytes::from_iter(key.to_be_bytes()), value.clone()?)));
        assert!(checkpoint.scan_range(&[0]..PROGRESS_KEY, usize::MAX).unwrap().into_iter().eq(rows));
        for (key, expected) in &model {
            assert_eq!(checkpoint.get_value(&key.to_be_bytes()).unwrap(), *expected);
        }
    }
    assert!(
        checkpoint.tree.lsm.current_version().iter_levels().filter(|level| !level.is_empty()).count() >= 3
    );
}

#[test]
fn deleting_a_row_that_no_checkpoint_holds_stores_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let checkpoint = write_changes(&open_checkpoint(&directory), (0..100).map(|key| (key, None)));
    assert_eq!(count_stored_versions(&checkpoint), 1, "only the progress is stored");
}

#[test]
fn a_queue_of_large_rows_leaves_bounded_garbage() {
    const TABLE_BYTES: u64 = 16 << 10;
    let directory = tempfile::tempdir().unwrap();
    let (mut checkpoint, mut random) = (open_checkpoint(&directory), StdRng::seed_from_u64(1));
    let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
    let mut rows = BTreeMap::new();
    // 64 rows of 4 KiB are live, of 1,000 that are written.
    for first_key in (100..1100_u16).step_by(8) {
        let mut changes = BTreeMap::from([(0, Some(Bytes::from_static(b"counter")))]);
        for key in first_key..first_key + 8 {
            changes.extend([
                (key - 64, None),
                (key, Some(Bytes::from_iter((0..4096).map(|_| random.random())))),
            ]);
        }
        rows.extend(changes.clone());
        checkpoint = write_changes(&checkpoint, changes);
        (0..4).for_each(|_| checkpoint.tree.lsm.compact(strategy.clone(), SeqNo::MAX).unwrap());
        checkpoint.tree.reclaim_deleted_rows(2 * TABLE_BYTES);
    }
    let stored_bytes = checkpoint.tree.lsm.disk_space();
    assert!(stored_bytes < 4 * 64 * 4096, "{stored_bytes}");
    let checkpoint = Checkpoint::load(checkpoint.tree.clone()).unwrap();
    for (key, expected) in rows {
        assert_eq!(checkpoint.get_value(&key.to_be_bytes()).unwrap(), expected);
    }
}

#[test]
fn checkpoints_wait_for_compaction() {
    let directory = tempfile::tempdir().unwrap();
    let mut checkpoint = open_checkpoint(&directory);
    for _ in 0..=MAX_UNCOMPACTED_RUN_COUNT {
        checkpoint = write_changes(&checkpoint, [(0, Some("value".into()))]);
        assert!(checkpoint.runs.len() <= MAX_UNCOMPACTED_RUN_COUNT);
    }
}

#[test]
fn a_corrupt_table_stops_the_replica_instead_of_reaching_another() {
    let directory = tempfile::tempdir().unwrap();
    let checkpoint = Arc::new(write_changes(&open_checkpoint(&directory), [(0, Some("value".into()))]));
    let table = fs::File::options().write(true).open(&*checkpoint.runs[0][0].path).unwrap();
    table.write_all_at(b"damage", 40).unwrap();
    let mut chunks = checkpoint.clone().start_reading();
    let error = std::iter::from_fn(|| chunks.blocking_recv()).find_map(Result::err).unwrap();
    assert!(error.0.contains("fails its checksum"), "{error}");
    assert!(checkpoint.tree.directory.check_failure().is_err());
}

#[test]
fn a_corrupt_manifest_is_refused_and_no_table_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let mut checkpoint = write_changes(&open_checkpoint(&directory), [(0, Some("old".into()))]);
    checkpoint = write_changes(&checkpoint, [(0, Some("new".into()))]);
    let (path, version) = (checkpoint.tree.path.clone(), checkpoint.manifest.version);
    drop(checkpoint);
    let (manifest_path, pointer_path) = (path.join(format!("v{version}")), path.join(CURRENT_VERSION_FILE));
    let (manifest, pointer) = (fs::read(&manifest_path).unwrap(), fs::read(&pointer_path).unwrap());
    let locked_directory = Directory::open(directory.path()).unwrap();
    let is_refused = || Tree::open(&locked_directory, path.clone()).is_err();
    for offset in 0..manifest.len() {
        let mut corrupt_manifest = manifest.clone();
        corrupt_manifest[offset] ^= 2;
        fs::write(&manifest_path, corrupt_manifest).unwrap();
        assert!(is_refused(), "a flipped bit at offset {offset} is accepted");
    }
    fs::write(&manifest_path, manifest).unwrap();
    fs::remove_file(&pointer_path).unwrap();
    assert!(is_refused(), "a tree without a manifest pointer is accepted");
    fs::write(&pointer_path, pointer).unwrap();
    drop(locked_directory);
    assert_eq!(open_checkpoint(&directory).get_value(&[0, 0]).unwrap().unwrap(), "new");
}

#[test]
fn a_buffer_shows_each_version_as_it_was() {
    let (buffer, mut states) = (Buffer::default(), vec![BTreeMap::new()]);
    for version in 1..6_u16 {
        let value = (version != 3).then(|| Bytes::from(version.to_string()));
        let keys = (0..1000_u16).filter(|key| key % (7 - version) == 0);
        let changes: Changes =
            keys.map(|key| (RowKey::from_slice(&key.to_be_bytes()), value.clone())).collect();
        states.push(states[states.len() - 1].clone().into_iter().chain(changes.clone()).collect());
        buffer.insert_changes(version.into(), changes);
    }
    for (version, expected) in (0..).zip(states) {
        assert!(buffer.iterate_changes(&[0]..PROGRESS_KEY, version).eq(expected.clone()));
        for key in (0..1000_u16).map(u16::to_be_bytes) {
            assert_eq!(buffer.get_change(&key, version), expected.get(&key[..]).cloned());
        }
    }
}
