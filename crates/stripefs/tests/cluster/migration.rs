//! Files move while programs use them.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use stripefs_client::{Client, get_current_user};
use stripefs_layout::{ClientId, Timestamp};
use stripefs_local::NodeName;
use stripefs_protocol::history::WriteId;
use stripefs_protocol::metadata::{GetLayout, LayoutGrant, Open, OpenSession, Route, StripingReport};
use stripefs_protocol::storage::{Mutate, ObjectAccess, Operation, ReadClock, StorageError};
use stripefs_protocol::{AccessMode, Capability, Payload};
use stripefs_rpc::{CallError, Credential, Lane, TlsTransport, Transport};

use crate::fixture::{
    CommandRunner, TestCluster, assert_contains, expect_failure, isolate_descriptors, wait_until,
};
use crate::workload::{KIB, MIB, StopGuard, assert_content, generate_data, send_signal};

/// Records are not aligned to stripe units, and each spans 4 or 5 of them.
const RECORD_SIZE: usize = 200_008;
const WORD_SIZE: usize = 8;

/// Each word holds the version in its low half, and a hash of that version and its position.
fn encode_word(record_index: usize, word_index: usize, version: u64) -> [u8; WORD_SIZE] {
    let position = (record_index * RECORD_SIZE + word_index) as u64 + 1;
    let hash = (position + (version << 40)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> 32 << 32) | version).to_le_bytes()
}

fn encode_record(record_index: usize, version: u64) -> Vec<u8> {
    (0..RECORD_SIZE / WORD_SIZE)
        .flat_map(|word_index| encode_word(record_index, word_index, version))
        .collect()
}

/// Returns whether every word is intact and has a version in `versions`.
fn is_record_valid(data: &[u8], record_index: usize, versions: std::ops::RangeInclusive<u64>) -> bool {
    data.as_chunks::<WORD_SIZE>().0.iter().enumerate().all(|(word_index, word)| {
        let version = u64::from_le_bytes(*word) & u64::from(u32::MAX);
        versions.contains(&version) && *word == encode_word(record_index, word_index, version)
    })
}

#[test]
fn record_check_rejects_stale_zero_and_misplaced_data() {
    let mut record = encode_record(3, 5);
    assert!(is_record_valid(&record, 3, 5..=6));
    assert!(!is_record_valid(&record, 3, 6..=7));
    assert!(!is_record_valid(&record, 4, 5..=6));
    record[64..72].fill(0);
    assert!(!is_record_valid(&record, 3, 0..=6));
}

#[test]
fn file_migrated_50_times_under_writers_and_readers_matches_its_reference() {
    const WRITER_COUNT: usize = 4;
    const READER_COUNT: usize = 2;
    const MIGRATION_COUNT: usize = 50;
    const MAX_RECORD_COUNT: usize = 2 * WRITER_COUNT + MIGRATION_COUNT / 2;
    let cluster = TestCluster::start(6, 2);
    cluster.run_command("setstripe -c 3 -S 64K mnt/0/file");
    let reference = tempfile::tempfile().unwrap();
    // Each record has one writer. Version 0 is not written yet.
    let acknowledged_versions: [AtomicU64; MAX_RECORD_COUNT] = std::array::from_fn(|_| AtomicU64::new(0));
    // The file grows during the migrations.
    let record_count = AtomicU64::new(2 * WRITER_COUNT as u64);
    let (write_count, read_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let is_stopped = AtomicBool::new(false);
    let pick_record =
        |random: &mut SmallRng| random.random_range(0..record_count.load(Ordering::SeqCst)) as usize;

    let run_writer = |writer_index: usize| {
        let _guard = StopGuard(&is_stopped);
        let file = cluster.open_file(writer_index % 2, "file");
        let mut random = SmallRng::seed_from_u64(writer_index as u64);
        while !is_stopped.load(Ordering::SeqCst) {
            let index = pick_record(&mut random);
            if index % WRITER_COUNT == writer_index {
                let version = acknowledged_versions[index].load(Ordering::SeqCst) + 1;
                let (record, offset) = (encode_record(index, version), (index * RECORD_SIZE) as u64);
                file.write_all_at(&record, offset).unwrap();
                acknowledged_versions[index].store(version, Ordering::SeqCst);
                reference.write_all_at(&record, offset).unwrap();
                write_count.fetch_add(1, Ordering::SeqCst);
            }
        }
    };
    let run_reader = |reader_index: usize| {
        let _guard = StopGuard(&is_stopped);
        let file = cluster.open_file(reader_index % 2, "file");
        let mut random = SmallRng::seed_from_u64(100 + reader_index as u64);
        let mut record = vec![0; RECORD_SIZE];
        while !is_stopped.load(Ordering::SeqCst) {
            let index = pick_record(&mut random);
            let oldest = acknowledged_versions[index].load(Ordering::SeqCst);
            if oldest > 0 {
                file.read_exact_at(&mut record, (index * RECORD_SIZE) as u64).unwrap();
                let versions = oldest..=acknowledged_versions[index].load(Ordering::SeqCst) + 1;
                assert!(
                    is_record_valid(&record, index, versions.clone()),
                    "record {index} is not in {versions:?}"
                );
                read_count.fetch_add(1, Ordering::SeqCst);
            }
        }
    };
    thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        (0..WRITER_COUNT).for_each(|index| drop(scope.spawn(move || run_writer(index))));
        (0..READER_COUNT).for_each(|index| drop(scope.spawn(move || run_reader(index))));
        let get_counts = || [&write_count, &read_count].map(|count| count.load(Ordering::SeqCst));
        for migration_index in 0..MIGRATION_COUNT {
            let [old_write_count, old_read_count] = get_counts();
            wait_until("writers and readers progress", || {
                assert!(!is_stopped.load(Ordering::SeqCst), "a writer or reader has failed");
                matches!(get_counts(), [writes, reads] if writes > old_write_count && reads > old_read_count)
            });
            let old_servers = cluster.list_object_servers("file");
            let report = cluster.query_json("migrate mnt/0/file");
            assert!(report["new_generation"].as_u64() > report["old_generation"].as_u64(), "{report}");
            assert_ne!(cluster.list_object_servers("file"), old_servers);
            record_count.fetch_add(migration_index as u64 % 2, Ordering::SeqCst);
        }
    });

    let mut expected = vec![0; reference.metadata().unwrap().len() as usize];
    reference.read_exact_at(&mut expected, 0).unwrap();
    (0..2).for_each(|mount_index| assert_content(&cluster.open_file(mount_index, "file"), &expected));
}

/// Sends writes directly to storage servers, as a client does.
struct DirectWriter {
    transport: Arc<dyn Transport>,
    write_count: u64,
}

impl DirectWriter {
    async fn write_byte(
        &mut self,
        route: Route,
        capability: Capability,
        offset: u64,
    ) -> Result<(), StorageError> {
        let location = route.primary;
        let mut deadline = self.transport.call(location.address, Lane::Control, ReadClock).await.unwrap();
        deadline.time = deadline.time + Duration::from_secs(5);
        self.write_count += 1;
        let call = Mutate {
            access: ObjectAccess {
                target: location.target,
                replica: location.replica,
                epoch: route.epoch,
                capability,
            },
            id: WriteId { client: ClientId(1), number: self.write_count, watermark: self.write_count },
            deadline,
            page_ordering: Default::default(),
            prior_sequence: None,
            modification_time: Timestamp::default(),
            operation: Operation::Write { offset, data: Payload::new(vec![0xee].into()) },
        };
        match self.transport.call(location.address, Lane::Data(0), call).await {
            Ok(_) => Ok(()),
            Err(CallError::Service(error)) => Err(error),
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_with_an_old_generation_is_refused_by_old_new_and_unmoved_objects() {
    const STRIPE_SIZE: usize = 64 * KIB;
    let cluster = TestCluster::start(6, 1);
    let mut expected = cluster.create_striped_file("file", "-c 6 -S 64K", 12 * STRIPE_SIZE);
    // A writer keeps the file unsealed, so only the swap changes the generation.
    let mounted_file = cluster.open_file(0, "file");
    mounted_file.write_all_at(&expected[..1], 0).unwrap();

    let options = cluster.get_client_options().unwrap();
    let client = Client::connect(&options).await.unwrap();
    let file = client.resolve_path(&get_current_user(), "/file").await.unwrap();
    let administration = client.get_administration();
    let transport: Arc<dyn Transport> =
        TlsTransport::new(&Credential::load(&options.credential_path).unwrap());
    let mut writer = DirectWriter { transport, write_count: 0 };
    let session = administration
        .call(OpenSession { client: ClientId(1), description: Default::default() })
        .await
        .unwrap();
    administration
        .call(Open { user: get_current_user(), session, file, mask: 6, holder: None })
        .await
        .unwrap();
    let get_grant = async || -> LayoutGrant {
        let call = GetLayout {
            session: Some(session),
            file,
            mode: AccessMode::ReadWrite,
            write_range: None,
            failures: Vec::new(),
        };
        administration.call(call).await.unwrap()
    };
    let old_grant = get_grant().await;
    let get_offset = |route: &Route| {
        (old_grant.layout.list_objects().position(|object| object == route.object).unwrap() * STRIPE_SIZE)
            as u64
    };
    // The same request succeeds while its generation is current.
    for route in &old_grant.routes {
        writer.write_byte(*route, old_grant.capability, get_offset(route)).await.unwrap();
        expected[get_offset(route) as usize] = 0xee;
    }

    let StripingReport::File { objects, .. } = client.get_striping(file).await.unwrap() else {
        unreachable!()
    };
    let drained_server = objects[0].replicas[0].server;
    let old_servers = cluster.list_object_servers("file");
    cluster.run_command(&format!("server drain --wait {drained_server}"));
    wait_until("the migration has finished", || cluster.query_json("migration list")[0].is_null());
    let new_servers = cluster.list_object_servers("file");
    let moved_count = old_servers.iter().zip(&new_servers).filter(|(old, new)| old != new).count();
    assert!((1..old_servers.len()).contains(&moved_count), "some objects must move, and some must stay");
    let new_grant = get_grant().await;
    assert!(new_grant.capability.generation > old_grant.capability.generation);

    for (old_route, new_route) in old_grant.routes.iter().zip(&new_grant.routes) {
        let offset = get_offset(old_route) + 1;
        let result = writer.write_byte(*new_route, old_grant.capability, offset).await;
        assert!(matches!(result, Err(StorageError::StaleGeneration { .. })), "{new_route:?}: {result:?}");
        let result = writer.write_byte(*old_route, old_grant.capability, offset).await;
        let is_refused =
            matches!(result, Err(StorageError::StaleGeneration { .. } | StorageError::NotPrimary { .. }));
        assert!(is_refused, "{old_route:?}: {result:?}");
    }
    assert_content(&mounted_file, &expected);
}

#[test]
fn client_stopped_through_a_swap_delays_nobody_and_loses_no_write() {
    const REGION_SIZE: usize = 300 * KIB;
    const INITIAL_REGION_COUNT: usize = 4;
    let cluster = TestCluster::start(4, 2);
    let mut expected =
        cluster.create_striped_file("file", "-c 2 -S 64K -o 0,1", INITIAL_REGION_COUNT * REGION_SIZE);
    let running_file = cluster.open_file(0, "file");
    let write_region = |file: &File, region_index: usize| {
        let data = generate_data(region_index as u64, REGION_SIZE);
        file.write_all_at(&data, (region_index * REGION_SIZE) as u64).unwrap();
    };
    let region_count = AtomicUsize::new(INITIAL_REGION_COUNT);
    let (is_overwritten, is_stopped) = (AtomicBool::new(false), AtomicBool::new(false));
    // It extends the file, so that each of its writes remains to be checked.
    let run_stopped_client = || {
        // SAFETY: this thread uses only the file that it opens.
        unsafe { isolate_descriptors() };
        let file = cluster.open_file(1, "file");
        assert_content(&file, &expected);
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_stopped.load(Ordering::SeqCst) {
                    write_region(&file, region_count.load(Ordering::SeqCst));
                    region_count.fetch_add(1, Ordering::SeqCst);
                }
            });
            // This read starts while the mount is stopped.
            wait_until("region 1 is overwritten", || is_overwritten.load(Ordering::SeqCst));
            let mut region = vec![0; REGION_SIZE];
            file.read_exact_at(&mut region, REGION_SIZE as u64).unwrap();
            assert!(region == generate_data(1, REGION_SIZE), "the resumed client read old data");
        });
    };
    let wait_for_appends = || {
        let old_count = region_count.load(Ordering::SeqCst);
        wait_until("the writer progresses", || region_count.load(Ordering::SeqCst) >= old_count + 2);
    };
    thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        scope.spawn(run_stopped_client);
        wait_for_appends();
        cluster.pause_node(NodeName::for_mount(1)).unwrap();

        let find_session = || {
            let clients = cluster.query_json("client list");
            let is_stopped_mount = |client: &&serde_json::Value| {
                client["mount_point"].as_str() == cluster.get_mount_point(1).to_str()
            };
            clients
                .as_array()
                .unwrap()
                .iter()
                .find(is_stopped_mount)
                .filter(|client| client["state"] != "expired")
                .map(|client| client["session"].clone())
        };
        let session = find_session().unwrap();
        cluster.run_command("migrate -o 2,3 mnt/0/file");
        assert_eq!(cluster.list_file_servers("file"), BTreeSet::from([2, 3]));
        write_region(&running_file, 1);
        assert_eq!(
            find_session(),
            Some(session),
            "the migration or the write waited for the session to expire"
        );
        is_overwritten.store(true, Ordering::SeqCst);
        thread::sleep(Duration::from_millis(200));

        cluster.resume_node(NodeName::for_mount(1)).unwrap();
        wait_for_appends();
    });

    expected[REGION_SIZE..2 * REGION_SIZE].copy_from_slice(&generate_data(1, REGION_SIZE));
    let appended_indexes = INITIAL_REGION_COUNT..region_count.into_inner();
    expected.extend(appended_indexes.flat_map(|index| generate_data(index as u64, REGION_SIZE)));
    cluster.kill_nodes(&[0, 1].map(NodeName::for_storage)).unwrap();
    assert_content(&running_file, &expected);
    assert_content(&cluster.open_file(1, "file"), &expected);
}

#[test]
fn aborted_migration_leaves_the_old_layout_and_no_leaked_space() {
    let cluster = TestCluster::start(4, 1);
    let mut expected = cluster.create_striped_file("file", "-c 2 -S 1M -o 0,1", 32 * MIB);
    let file = cluster.open_file(0, "file");
    file.write_all_at(&expected[..1], 0).unwrap();
    let (old_servers, old_generation) = (cluster.list_object_servers("file"), cluster.get_generation("file"));
    let size = expected.len() as u64;

    for uses_signal in [false, true] {
        let (child, id) = cluster.start_slow_migration("file");
        wait_until("the destinations hold data", || cluster.sum_target_field("stored_bytes")[2..] != [0, 0]);
        let update = generate_data(id, 3 * MIB);
        file.write_all_at(&update, 12_345).unwrap();
        expected[12_345..][..update.len()].copy_from_slice(&update);
        if uses_signal {
            send_signal(&child, Signal::INT);
        } else {
            cluster.run_command(&format!("migration cancel {id}"));
        }
        assert_contains(&expect_failure(child.wait_with_output().unwrap()), "was aborted");

        assert_eq!(cluster.list_object_servers("file"), old_servers);
        assert_eq!(cluster.get_generation("file"), old_generation);
        wait_until("the destinations are deleted", || {
            cluster.sum_target_field("stored_replica_count") == [2, 2, 0, 0]
                && cluster.sum_target_field("stored_bytes") == [size, size, 0, 0]
        });
        assert_content(&file, &expected);
    }
}

#[test]
fn drained_servers_can_be_killed_and_their_space_is_freed() {
    let cluster = TestCluster::start(2, 2);
    let expected = cluster.create_striped_file("file", "-c 2 -S 64K", 3 * MIB + 17);
    cluster.run_command("server add --count 2");
    assert_contains(&cluster.run_command("server drain --wait 0 storage-1"), "drained storage-0, storage-1");
    assert_eq!(cluster.list_file_servers("file"), BTreeSet::from([2, 3]));
    cluster.wait_until_quiescent();
    assert_eq!(cluster.sum_target_field("stored_bytes")[..2], [0, 0]);
    cluster.kill_nodes(&[0, 1].map(NodeName::for_storage)).unwrap();
    assert_content(&cluster.open_file(1, "file"), &expected);
    assert_eq!(cluster.list_health_codes(), [""; 0]);
}
