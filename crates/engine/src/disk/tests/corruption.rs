//! Flipped bits and unreadable sectors.

use rand::SeedableRng;
use rand::rngs::StdRng;
use stripefs_protocol::history::Extent;
use stripefs_protocol::{VersionSet, compute_checksum};

use super::workload::read_contents;
use super::*;
use crate::disk::direct_reader::DirectReader;
use crate::disk::log::batch::{BatchHeader, HEADER_BYTES, WATERMARK_NAME};
use crate::disk::log::segments::{LogPosition, get_segment_name};
use crate::disk::maintenance::WatermarkFlusher;

pub const RECORD_BYTES: u64 = 20_000;
const SECOND_BLOCK: Range<u64> = 4096..8192;

/// Returns a store with the committed records `1..=record_count`, one after the other in the file.
pub fn create_store(record_count: u64) -> (Arc<SimulatedDisk>, DiskStore) {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    for sequence in 1..=record_count {
        write_range(&store, REPLICA, sequence, (sequence - 1) * RECORD_BYTES..sequence * RECORD_BYTES);
    }
    (disk, store)
}

pub fn find_record(disk: &SimulatedDisk, sequence: u64) -> (String, usize) {
    disk.lock_state().image.find_bytes(&create_payload(sequence, 64).data)
}

fn corrupt_second_block(disk: &SimulatedDisk, sequence: u64) {
    let (name, offset) = find_record(disk, sequence);
    disk.lock_state().image.flip_bit(&name, offset + 5000);
}

fn assert_only_second_block_is_corrupt(store: &DiskStore) {
    let result = store.read_range(REPLICA, 0..9000);
    assert!(
        matches!(&result, Err(StoreError::Corrupt { range, sequence: Sequence(1) }) if *range == SECOND_BLOCK),
        "{result:?}"
    );
    let expected = create_payload(1, 9000).data;
    assert_eq!(store.read_range(REPLICA, 100..4096).unwrap().data.data, expected[100..4096]);
    assert_eq!(store.read_range(REPLICA, 8192..9000).unwrap().data.data, expected[8192..]);
}

#[test]
fn a_flipped_bit_costs_one_block_across_restarts_and_compaction_until_it_is_repaired() {
    let (disk, store) = create_store(5);
    corrupt_second_block(&disk, 1);
    assert_only_second_block_is_corrupt(&store);

    let disk = disk.copy_disk();
    let store = open_without_maintenance(&disk).unwrap();
    assert_only_second_block_is_corrupt(&store);
    assert_eq!(store.load_replica(REPLICA).unwrap().get_last_sequence(), Sequence(5));

    let (old_name, _) = find_record(&disk, 1);
    apply_change(&store, REPLICA, create_append(6, Mutation::Punch { range: 0..100 })).unwrap();
    apply_change(&store, REPLICA, create_append(7, Mutation::Punch { range: 9000..u64::MAX })).unwrap();
    store.commit_entries(REPLICA, Sequence(7));
    reclaim_all_space(&store);
    assert!(disk.lock_state().image.list_files(&old_name).is_empty());
    assert_only_second_block_is_corrupt(&store);

    let expected = create_payload(1, 9000).data;
    let data = Some(Payload::new(expected.slice(4096..8192)).into());
    let extents = vec![Extent { sequence: Sequence(1), is_fill: false, range: SECOND_BLOCK, data }];
    apply_change(&store, REPLICA, Change::Apply(Record::Import { extents, versions: VersionSet::default() }))
        .unwrap();
    assert_eq!(store.read_range(REPLICA, 100..9000).unwrap().data.data, expected[100..]);
}

#[test]
fn a_corrupt_tail_entry_is_loaded_as_damaged_and_commits_as_one_corrupt_block() {
    let (disk, _store) = create_store(2);
    corrupt_second_block(&disk, 2);
    // The crash loses the commit of the second record.
    let store = open_without_maintenance(&disk.copy_disk()).unwrap();
    let tail = store.load_replica(REPLICA).unwrap().tail;
    assert_eq!(tail.len(), 1);
    assert_eq!(tail[0].mutation.get_data(), Some(&Payload::new_damaged(RECORD_BYTES as usize).into()));
    store.commit_entries(REPLICA, Sequence(2));
    let expected = RECORD_BYTES + SECOND_BLOCK.start..RECORD_BYTES + SECOND_BLOCK.end;
    let result = store.read_range(REPLICA, 0..2 * RECORD_BYTES);
    assert!(matches!(result, Err(StoreError::Corrupt { range, .. }) if range == expected));
}

#[test]
fn a_damaged_payload_is_stored_as_corrupt() {
    let (_disk, store) = create_store(0);
    let mutation = Mutation::Write { offset: 0, data: Payload::new_damaged(9000).into() };
    apply_change(&store, REPLICA, create_append(1, mutation)).unwrap();
    store.commit_entries(REPLICA, Sequence(1));
    let result = store.read_range(REPLICA, 0..9000);
    assert!(matches!(result, Err(StoreError::Corrupt { range, .. }) if range == (0..9000)));
}

#[test]
fn data_that_changes_in_memory_before_its_write_is_never_acknowledged() {
    for (length, offset) in
        [(1, 0), (4096, 4095), (4097, 4096), (8192, 0), (47_008, 20_000), (1 << 20, 500_000)]
    {
        let (disk, store) = create_store(0);
        write_range(&store, REPLICA, 1, 0..length as u64);
        let payload = create_payload(2, length);
        let mut bytes = payload.data.to_vec();
        bytes[offset] ^= 1;
        let mutation = Mutation::Write { offset: 0, data: Payload { data: bytes.into(), ..payload }.into() };
        let error = apply_change(&store, REPLICA, create_append(2, mutation)).unwrap_err();
        assert!(error.to_string().contains("changed in this server's memory"), "{error}");
        let store = open_without_maintenance(&disk.copy_disk()).unwrap();
        assert_eq!(store.load_replica(REPLICA).unwrap().get_last_sequence(), Sequence(1));
    }
}

#[test]
fn corruption_of_the_last_batch_before_a_pause_is_not_taken_for_a_torn_write() {
    let (disk, store) = create_store(1);
    let mut flusher = WatermarkFlusher::new(0);
    let counter = store.get_identity().durable_counter;
    let recover_counter = || {
        let image = disk.lock_state().image.lose_power(&mut StdRng::seed_from_u64(0), 0.0);
        let disk = SimulatedDisk::from_image(image);
        corrupt_second_block(&disk, 1);
        open_without_maintenance(&disk).unwrap().get_identity().durable_counter
    };
    assert!(recover_counter() < counter, "until the watermark is flushed, the loss must show as a rollback");
    wait_until("the batch survives", || {
        flusher.flush_if_paused(&store.engine).unwrap();
        recover_counter() == counter
    });
}

#[test]
fn later_batches_prove_corruption_if_the_watermark_is_lost() {
    let (disk, _store) = create_store(3);
    disk.open_directory().remove_file(WATERMARK_NAME).unwrap();
    let (name, record_offset) = find_record(&disk, 1);
    let batch_offset = record_offset / 4096 * 4096;
    // The header, and the operations.
    for offset in [batch_offset + 9, batch_offset + 58] {
        let disk = disk.copy_disk();
        disk.lock_state().image.flip_bit(&name, offset);
        assert!(matches!(open_without_maintenance(&disk), Err(OpenError::Corrupt(_))));
    }
    corrupt_second_block(&disk, 1);
    assert_only_second_block_is_corrupt(&open_without_maintenance(&disk.copy_disk()).unwrap());
}

#[test]
fn an_intact_last_batch_with_an_unknown_encoding_is_not_dropped_as_torn() {
    let (disk, _store) = create_store(1);
    let directory = disk.open_directory();
    directory.remove_file(WATERMARK_NAME).unwrap();
    let (name, record_offset) = find_record(&disk, 1);
    let segment = (0..).find(|&segment| get_segment_name(segment) == name).unwrap();
    let position = LogPosition { segment, offset: record_offset as u64 / 4096 * 4096 };
    let file = directory.open_file(&name).unwrap().unwrap();
    let bytes = file.read_bytes(position.offset, HEADER_BYTES).unwrap();
    let nonce = u64::from_le_bytes(bytes.as_chunks().0[0]);
    let mut header = BatchHeader::decode(&bytes, nonce, position).unwrap();
    let operations = vec![0xff; header.operations_length as usize];
    header.operations_checksum = compute_checksum(&operations);
    file.write_bytes(position.offset, &[&header.encode(nonce, position), &operations[..]].concat()).unwrap();
    file.flush_data().unwrap();
    let result = open_without_maintenance(&disk.copy_disk());
    assert!(matches!(result, Err(OpenError::Corrupt(reason)) if reason.contains("unknown encoding")));
}

#[test]
fn a_missing_segment_is_never_read_as_zeros() {
    let (disk, store) = create_store(1);
    let (name, _) = find_record(&disk, 1);
    disk.open_directory().remove_file(&name).unwrap();
    assert!(matches!(store.read_range(REPLICA, 0..100), Err(StoreError::Corrupt { .. })));
    assert!(matches!(open_without_maintenance(&disk.copy_disk()), Err(OpenError::Corrupt(_))));
}

#[test]
fn a_flipped_bit_in_the_index_gives_an_error_or_the_right_contents() {
    let (disk, store) = create_store(20);
    let expected = read_contents(&store).unwrap();
    drop(store);
    let (name, content) = disk.lock_state().image.list_files("index").remove(0);
    let mut error_count = 0;
    for offset in (8192..8192 + 320).step_by(3).chain((0..content.len()).step_by(4096).map(|page| page + 40))
    {
        let disk = disk.copy_disk();
        disk.lock_state().image.flip_bit(&name, offset);
        match open_without_maintenance(&disk).ok().and_then(|store| read_contents(&store).ok()) {
            Some(contents) => assert_eq!(contents, expected, "offset {offset}"),
            None => error_count += 1,
        }
    }
    assert!(error_count > 0);
}

#[test]
fn a_small_read_of_a_large_record_reads_two_blocks_at_most() {
    let (disk, store) = create_store(0);
    write_range(&store, REPLICA, 1, 0..1 << 20);
    store.get_replica_info(REPLICA).unwrap();
    disk.lock_state().read_bytes = 0;
    store.read_range(REPLICA, 500_000..504_096).unwrap();
    assert_eq!(disk.lock_state().read_bytes, 2 * (4096 + 4));
}

#[test]
fn a_direct_read_returns_any_range_and_detects_a_short_file() {
    let directory = tempfile::tempdir().unwrap();
    let (path, content) = (directory.path().join("file"), create_payload(1, 5_000_001).data);
    std::fs::write(&path, &content).unwrap();
    let (file, reader) = (std::fs::File::open(path).unwrap(), DirectReader::default());
    for range in [0..0, 0..4096, 4095..4097, 1..content.len(), 4_999_999..content.len()] {
        let mut output = vec![7];
        reader.read_into(&file, range.start as u64, range.len(), &mut output).unwrap();
        assert!(output[0] == 7 && output[1..] == content[range]);
    }
    let error = reader.read_into(&file, 4_000_000, 1_000_002, &mut Vec::new()).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::UnexpectedEof);
}
