//! Builds a large state without the Raft log, from copies of the rows that the service's commands write.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use serde_json::json;
use stripefs_consensus::{StateImport, StoreError, Transaction};
use stripefs_layout::{FileId, ReplicaId, TargetId, Timestamp};
use stripefs_local::{ClusterOptions, Launcher, LocalCluster, NodeName};
use stripefs_metadata::synthetic::{self, InodeTemplate, RecordTemplate};
use stripefs_protocol::CapabilityKey;

use crate::population::*;

/// The IDs of the file and the replica, for each replica of each target. Short IDs halve the memory.
type ReplicaLists = Vec<Vec<(u32, u32)>>;

/// Creates a stopped cluster of three metadata replicas that share their table files
#[derive(clap::Args)]
pub struct Load {
    directory: PathBuf,
    /// Rounded up to a multiple of 100,000
    #[arg(long, default_value_t = 100_000_000)]
    file_count: u64,
    /// One file in this many has 33 objects, and the others have one
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..))]
    large_file_interval: u64,
    #[arg(long, default_value_t = 8)]
    thread_count: u64,
}

/// Files are created 0.3 s apart on average.
fn get_creation_time(number: u64) -> Timestamp {
    let offset = Duration::from_nanos(number * 300_000_000 + hash_number(number) % 300_000_000);
    (SystemTime::UNIX_EPOCH + Duration::from_secs(1_700_000_000) + offset).into()
}

fn create_cluster(transaction: &mut dyn Transaction, population: &Population) -> Result<()> {
    synthetic::create_root(transaction, CapabilityKey(rand::random()), get_creation_time(0))?;
    for index in 0..SERVER_COUNT {
        synthetic::register_server(transaction, population.build_registration(index))?;
    }
    Ok(())
}

/// Puts the files of the directories with `indexes`.
fn load_files(import: &StateImport, population: &Population, indexes: Range<u64>) -> Result<ReplicaLists> {
    let (inode, mut records) = import.simulate_update(|transaction| {
        create_cluster(transaction, population)?;
        let (inode, small) = InodeTemplate::create_file(transaction, b"small"[..].into())?;
        let (_, large) = InodeTemplate::create_file(transaction, b"large"[..].into())?;
        let small = RecordTemplate::write_file(transaction, small, &[1])?;
        anyhow::Ok((inode, [small, RecordTemplate::write_file(transaction, large, &[1, WIDE_STRIPE_COUNT])?]))
    })?;
    let mut replicas = vec![Vec::new(); SERVER_COUNT as usize];
    let mut last_id = population.count_preceding_ids(list_directory_files(indexes.start).start);
    import.import_sorted_rows(indexes, |transaction, index| {
        let describe_file = |number| {
            (population.get_file_id(number), get_name(number).as_bytes().into(), get_creation_time(number))
        };
        inode.put_copies(
            transaction,
            get_directory_id(index),
            list_directory_files(index).map(describe_file),
        );
        for number in list_directory_files(index) {
            let file = population.get_file_id(number);
            let attributes = (file, population.get_size(number), get_creation_time(number + 1));
            let record = &mut records[usize::from(population.is_large(number))];
            record.put_copy(transaction, attributes, &mut last_id, |object_index, copy_index, replica| {
                let target = place_replica(number, object_index, copy_index);
                replicas[target.0 as usize].push((file.0 as u32, replica.0 as u32));
                target
            });
        }
    })?;
    Ok(replicas)
}

fn load_index(import: &StateImport, parts: &[ReplicaLists], targets: Range<u64>) -> Result<()> {
    let lists = targets
        .flat_map(|target| parts.iter().map(move |part| (TargetId(target as u32), &part[target as usize])));
    let batches = lists.flat_map(|(target, list)| list.chunks(4096).map(move |batch| (target, batch)));
    Ok(import.import_sorted_rows(batches, |transaction, (target, batch)| {
        for &(file, replica) in batch {
            synthetic::put_index_entry(transaction, target, FileId(file.into()), ReplicaId(replica.into()));
        }
    })?)
}

fn load_directories(
    transaction: &mut dyn Transaction,
    population: &Population,
    replica_counts: &[u64],
) -> Result<()> {
    create_cluster(transaction, population)?;
    for index in 0..population.get_directory_count() {
        let (name, files) = (format!("run-{index}"), list_directory_files(index));
        synthetic::create_directory(
            transaction,
            name.as_bytes().into(),
            files.end - files.start,
            get_creation_time(files.start),
        )?;
    }
    synthetic::set_last_file(transaction, population.get_file_id(population.get_file_count() - 1))?;
    Ok(synthetic::put_totals(
        transaction,
        population.count_preceding_ids(population.get_file_count()),
        replica_counts,
    )?)
}

/// Splits `0..count` among threads, and returns their results in order.
fn run_in_parallel<T: Send>(
    thread_count: u64,
    count: u64,
    run: impl Fn(Range<u64>) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let get_bound = |index| count * index / thread_count;
        let ranges = (0..thread_count).map(|index| get_bound(index)..get_bound(index + 1));
        let threads: Vec<_> = ranges.map(|range| scope.spawn(|| run(range))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a loader thread does not panic")).collect()
    })
}

/// Copies a replica's `state`. Tables never change, so they are linked. Returns the size in bytes.
fn copy_state(source: &Path, destination: &Path) -> Result<u64> {
    fs::create_dir(destination)?;
    let mut size = 0;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let copy = destination.join(entry.file_name());
        size += if entry.file_type()?.is_dir() {
            copy_state(&entry.path(), &copy)?
        } else if source.ends_with("tables") {
            fs::hard_link(entry.path(), copy)?;
            entry.metadata()?.len()
        } else {
            fs::copy(entry.path(), copy)?
        };
    }
    Ok(size)
}

impl Load {
    pub fn run_scenario(self, launcher: Launcher) -> Result<()> {
        ensure!(
            self.file_count > 0 && self.thread_count > 0,
            "--file-count and --thread-count must be positive"
        );
        let start_time = Instant::now();
        let options = ClusterOptions { server_count: 2, mount_count: 0, ..ClusterOptions::default() };
        let cluster = LocalCluster::create(&self.directory, launcher, &options)?;
        let population = Population {
            group_count: self.file_count.div_ceil(GROUP_FILE_COUNT),
            large_file_interval: self.large_file_interval,
            server_address: cluster.get_address(NodeName::for_storage(0))?.parse()?,
        };
        let get_directory = |index| cluster.get_data_directory(NodeName::for_metadata(index));
        let id_count = population.count_preceding_ids(population.get_file_count());
        ensure!(id_count <= u32::MAX.into(), "{id_count} replicas exceed the loader's limit of 2^32");
        let import = StateImport::open(&get_directory(0))?;
        let parts = run_in_parallel(self.thread_count, population.get_directory_count(), |indexes| {
            load_files(&import, &population, indexes)
        })?;
        run_in_parallel(self.thread_count, SERVER_COUNT.into(), |targets| {
            load_index(&import, &parts, targets)
        })?;
        let count_replicas = |target| parts.iter().map(|part| Vec::len(&part[target]) as u64).sum();
        let replica_counts: Vec<u64> = (0..SERVER_COUNT as usize).map(count_replicas).collect();
        import.finish_import(|transaction| {
            load_directories(transaction, &population, &replica_counts)
                .map_err(|error| StoreError(error.to_string()))
        })?;
        let mut state_bytes = 0;
        for index in 1..options.metadata_replica_count {
            let destination = get_directory(index).join("state");
            fs::remove_dir_all(&destination)?;
            state_bytes = copy_state(&get_directory(0).join("state"), &destination)?;
        }
        population.save(&self.directory)?;
        let report = json!({
            "file_count": population.get_file_count(),
            "object_count": replica_counts.iter().sum::<u64>() / 2,
            "state_bytes": state_bytes,
            "load_s": start_time.elapsed().as_secs(),
        });
        println!("{report}");
        Ok(())
    }
}
