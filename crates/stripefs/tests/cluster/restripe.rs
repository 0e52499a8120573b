//! Files get another striping while programs use them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use stripefs_local::{ClusterOptions, NodeName, ServerOptions};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, expect_success, wait_until};
use crate::workload::{KIB, MIB, assert_content, generate_data, list_items};

const SPARSE_FILE_SIZE: u64 = 200_000_000_000;
const RECORD_COUNT: u64 = 1000;
/// Not a multiple of a stripe size, so the records visit every stripe, and some cross a unit's end.
const RECORD_STRIDE: u64 = SPARSE_FILE_SIZE / RECORD_COUNT - 1;
const RECORD_SIZE: usize = 30_001;
const WRITER_COUNT: u64 = 4;

/// The seed of each record that was written, by its offset.
type Records = BTreeMap<u64, u64>;

/// Writes and reads this writer's records at random until `is_stopping`. Returns its slowest call.
fn run_writer(
    cluster: &TestCluster,
    writer_index: u64,
    records: &mut Records,
    is_stopping: &AtomicBool,
) -> Duration {
    let (writer, reader) = (cluster.open_file(0, "sparse"), cluster.open_file(1, "sparse"));
    let mut random = SmallRng::seed_from_u64(writer_index + records.len() as u64);
    let mut slowest_call = Duration::ZERO;
    while !is_stopping.load(Ordering::Relaxed) || records.len() < 50 {
        let offset = (random.random_range(0..RECORD_COUNT / WRITER_COUNT) * WRITER_COUNT + writer_index)
            * RECORD_STRIDE;
        let (start, seed) = (Instant::now(), random.random());
        assert_record(&reader, offset, records.insert(offset, seed));
        let read_duration = start.elapsed();
        writer.write_all_at(&generate_data(seed, RECORD_SIZE), offset).unwrap();
        slowest_call = slowest_call.max(read_duration).max(start.elapsed() - read_duration);
    }
    slowest_call
}

fn assert_record(file: &File, offset: u64, seed: Option<u64>) {
    let mut data = vec![1; RECORD_SIZE];
    file.read_exact_at(&mut data, offset).unwrap();
    let expected = seed.map_or(vec![0; RECORD_SIZE], |seed| generate_data(seed, RECORD_SIZE));
    assert!(data == expected, "the record at offset {offset} differs");
}

/// Reads all data, and checks that everything else is a hole.
fn assert_sparse_content(file: &File, records: &[Records]) {
    assert_eq!(file.metadata().unwrap().len(), SPARSE_FILE_SIZE);
    let mut end = 0;
    for (&offset, &seed) in records.iter().flatten().collect::<BTreeMap<_, _>>() {
        assert_eq!(seek(file, SeekFrom::Data(end)), Ok(offset));
        end = offset + RECORD_SIZE as u64;
        assert_record(file, offset, Some(seed));
        assert_eq!(seek(file, SeekFrom::Hole(offset)), Ok(end));
    }
    assert_eq!(seek(file, SeekFrom::Data(end)), Err(Errno::NXIO));
}

#[test]
fn a_sparse_200_gb_file_migrates_and_is_restriped_under_writes() {
    let server = ServerOptions { target_count: 8, ..ServerOptions::default() };
    let cluster = TestCluster::start_with_options(&ClusterOptions {
        mount_count: 2,
        server,
        ..ClusterOptions::default()
    });
    cluster.run_command("setstripe -c 32 -S 1M mnt/0/sparse");
    cluster.open_file(0, "sparse").set_len(SPARSE_FILE_SIZE).unwrap();
    let mut records = vec![Records::new(); WRITER_COUNT as usize];
    let steps = [("getstripe", 32), ("migrate", 32), ("migrate -c 12 -S 4M", 12)];
    for (command, expected_object_count) in steps {
        let (cluster, is_stopping) = (&cluster, &AtomicBool::new(false));
        thread::scope(|scope| {
            let writers = (0..).zip(&mut records);
            let writers: Vec<_> = writers
                .map(|(index, records)| scope.spawn(move || run_writer(cluster, index, records, is_stopping)))
                .collect();
            let start = Instant::now();
            let output = cluster.build_command(&format!("{command} mnt/0/sparse")).output();
            let duration = start.elapsed();
            is_stopping.store(true, Ordering::Relaxed);
            expect_success(output.unwrap());
            let slowest_call = writers.into_iter().map(|writer| writer.join().unwrap()).max().unwrap();
            println!("{command}: {duration:.2?}, slowest call {slowest_call:.2?}");
        });
        assert_eq!(cluster.list_object_servers("sparse").len(), expected_object_count);
    }
    assert_sparse_content(&cluster.open_file(1, "sparse"), &records);
    let stored_bytes = 2 * (records.iter().flatten().count() * RECORD_SIZE) as u64;
    println!("{} bytes of data", stored_bytes / 2);
    wait_until("only the new objects store data, and no zeros", || {
        cluster.sum_target_field("stored_bytes").iter().sum::<u64>() == stored_bytes
    });
}

#[test]
fn a_restripe_survives_a_rename_and_a_restart_of_every_server() {
    let cluster = TestCluster::start(4, 1);
    let expected = cluster.create_striped_file("old", "-c 3 -S 128K", 6 * MIB + 5);
    let get_attributes = |name| {
        let metadata = fs::metadata(cluster.get_path(0, name)).unwrap();
        (metadata.len(), metadata.blocks(), metadata.modified().unwrap())
    };
    let attributes = get_attributes("old");
    let error = cluster.run_failing_command("migrate -E 1M -S 64K mnt/0/old");
    assert_contains(&error, "-E eof");

    let mut child = cluster.build_command("migrate -W 1 -E 1M -c 1 -E eof -S 64K mnt/0/old").spawn().unwrap();
    let get_migrations = || cluster.query_json("migration list");
    wait_until("the fill has begun", || get_migrations()[0]["copied_bytes"].as_u64() > Some(0));
    assert_eq!(get_migrations()[0]["phase"], "filling");
    child.kill().unwrap();
    child.wait().unwrap();
    fs::rename(cluster.get_path(0, "old"), cluster.get_path(0, "new")).unwrap();
    assert_eq!(get_attributes("new"), attributes);
    let nodes: Vec<_> = (0..4).map(NodeName::for_storage).chain((0..3).map(NodeName::for_metadata)).collect();
    cluster.kill_nodes(&nodes).unwrap();
    cluster.start().unwrap();
    wait_until("the fill has ended", || list_items(&get_migrations()).count() == 0);

    assert_eq!(get_attributes("new"), attributes);
    assert_content(&cluster.open_file(0, "new"), &expected);
    let layout = cluster.get_layout("new");
    let components = list_items(&layout["components"]);
    let stripings: Vec<_> =
        components.map(|item| (item["stripe_size"].as_u64(), item["stripe_count"].as_u64())).collect();
    assert_eq!(stripings, [(Some(128 * KIB as u64), Some(1)), (Some(64 * KIB as u64), Some(3))]);
}
