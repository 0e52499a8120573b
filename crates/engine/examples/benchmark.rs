//! Measures the engine alone: writers in a closed loop, each write durable on two stores if there are two.
//!
//! `cargo run --release -p stripefs-engine --example benchmark -- DIRECTORY`

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, process, thread};

use clap::{Parser, ValueEnum};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use stripefs_engine::{Change, DiskOptions, DiskStore, Store};
use stripefs_layout::{Epoch, ReplicaId, Sequence, Version};
use stripefs_protocol::Payload;
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_replication::Record;

/// The distinct payloads exceed the CPU's caches.
const PAYLOAD_POOL_BYTES: u64 = 128 << 20;
const SMALL_OBJECT_BYTES: usize = 1024;
const SMALL_OBJECT_GROUP_SIZE: u64 = 1000;

#[derive(Clone, Copy, ValueEnum)]
enum Pattern {
    Sequential,
    Uniform,
    /// 90% of the writes go to every tenth record
    Skewed,
}

#[derive(Parser)]
struct Arguments {
    /// The stores are created in this directory, which must not exist, and deleted at the end
    directory: PathBuf,
    #[arg(long, default_value_t = 8)]
    store_count: u64,
    #[arg(long, default_value_t = 8)]
    object_count: u64,
    /// Objects of 1 KiB that each store gets first
    #[arg(long, default_value_t = 0)]
    small_object_count: u64,
    /// Concurrent writes in total
    #[arg(long, default_value_t = 128)]
    writer_count: u64,
    /// Concurrent reads in total
    #[arg(long, default_value_t = 64)]
    reader_count: u64,
    #[arg(long, default_value_t = 1 << 20)]
    record_bytes: u64,
    #[arg(long, default_value_t = 4096)]
    file_mib: u64,
    /// Every pass after the first overwrites as many records as the file has
    #[arg(long, default_value_t = 2)]
    pass_count: u64,
    #[arg(long)]
    capacity_mib: Option<u64>,
    #[arg(long)]
    write_cache_mib: Option<u64>,
    /// The order of the overwrites
    #[arg(long, value_enum, default_value_t = Pattern::Sequential)]
    pattern: Pattern,
    /// Exits directly after the last write, as in a crash, and keeps the stores
    #[arg(long)]
    crash: bool,
    /// Only opens and deletes the stores that `--crash` has left
    #[arg(long)]
    restart: bool,
}

fn create_write(sequence: u64, offset: u64, data: Payload) -> Change {
    let version = Version { epoch: Epoch(1), sequence: Sequence(sequence) };
    let mutation = Mutation::Write { offset, data: data.into() };
    Change::Apply(Record::Append(Entry { version, write_id: None, modification_time: None, mutation }))
}

struct Object<'a> {
    arguments: &'a Arguments,
    payloads: &'a [Payload],
    replica: ReplicaId,
    stores: Vec<&'a DiskStore>,
    /// The last write of each record.
    sequences: Vec<AtomicU64>,
}

impl Object<'_> {
    fn get_payload(&self, sequence: u64) -> &Payload {
        let index = sequence * self.arguments.object_count + self.replica.0;
        &self.payloads[(index % self.payloads.len() as u64) as usize]
    }

    fn choose_record(&self, sequence: u64, random: &mut StdRng) -> u64 {
        let count = self.sequences.len() as u64;
        match if sequence <= count { Pattern::Sequential } else { self.arguments.pattern } {
            Pattern::Sequential => (sequence - 1) % count,
            Pattern::Skewed if random.random_bool(0.9) => random.random_range(0..count) / 10 * 10,
            Pattern::Uniform | Pattern::Skewed => random.random_range(0..count),
        }
    }

    /// Returns the latency of each write.
    fn write_pass(&self, pass: u64) -> Vec<Duration> {
        let (count, depth) =
            (self.sequences.len() as u64, self.arguments.writer_count.div_ceil(self.arguments.object_count));
        let mut random = StdRng::seed_from_u64(pass << 32 | self.replica.0);
        let channels: Vec<_> = self.stores.iter().map(|_| mpsc::channel()).collect();
        let (first, mut starts, mut latencies) = (pass * count + 1, Vec::new(), Vec::new());
        for index in 0..count {
            for sequence in first + starts.len() as u64..first + count.min(index + depth) {
                starts.push(Instant::now());
                let record = self.choose_record(sequence, &mut random);
                self.sequences[record as usize].store(sequence, Ordering::Relaxed);
                let offset = record * self.arguments.record_bytes;
                for (store, (sender, _)) in self.stores.iter().zip(&channels) {
                    let (change, sender) =
                        (create_write(sequence, offset, self.get_payload(sequence).clone()), sender.clone());
                    store.submit_change(
                        self.replica,
                        change,
                        Box::new(move |result| drop(sender.send(result))),
                    );
                }
            }
            for (_, receiver) in &channels {
                receiver.recv().expect("the completion runs").expect("the write succeeds");
            }
            self.stores.iter().for_each(|store| store.commit_entries(self.replica, Sequence(first + index)));
            latencies.push(starts[index as usize].elapsed());
        }
        latencies
    }

    /// Verifies one of `part_count` contiguous parts in the first store, and returns the latency of each read.
    fn read_part(&self, part: u64, part_count: u64) -> Vec<Duration> {
        let (count, record_bytes) = (self.sequences.len() as u64, self.arguments.record_bytes);
        let read_record = |record: u64| {
            let start = Instant::now();
            let output =
                self.stores[0].read_range(self.replica, record * record_bytes..(record + 1) * record_bytes);
            let expected = self.get_payload(self.sequences[record as usize].load(Ordering::Relaxed));
            assert_eq!(output.expect("the read succeeds").data.checksum, expected.checksum);
            start.elapsed()
        };
        (count * part / part_count..count * (part + 1) / part_count).map(read_record).collect()
    }
}

/// Returns the number after `name` in a file of `/proc/self`.
fn read_process_counter(file_name: &str, name: &str) -> f64 {
    let text = fs::read_to_string(Path::new("/proc/self").join(file_name)).expect("/proc is mounted");
    let value = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    value.and_then(|value| value.parse().ok()).expect("the counter exists")
}

/// Calls `run` on `thread_count` threads. It returns one latency for each transfer of `record_bytes`.
fn measure_phase(
    name: &str,
    record_bytes: u64,
    thread_count: u64,
    run: impl Fn(u64) -> Vec<Duration> + Sync,
) {
    let get_io_bytes = || read_process_counter("io", "wchar:") + read_process_counter("io", "read_bytes:");
    let (start, start_io_bytes, run) = (Instant::now(), get_io_bytes(), &run);
    let mut latencies: Vec<_> = thread::scope(|scope| {
        let handles: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || run(index))).collect();
        handles.into_iter().flat_map(|handle| handle.join().expect("the phase succeeds")).collect()
    });
    let (seconds, bytes) = (start.elapsed().as_secs_f64(), (latencies.len() as u64 * record_bytes) as f64);
    latencies.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{name}: {:.0} MiB/s in {seconds:.1} s, median {median:.2?}, p99 {p99:.2?}, max {max:.2?}, {:.2} bytes of I/O per byte, peak RSS {:.0} MiB",
        bytes / seconds / f64::from(1 << 20),
        (get_io_bytes() - start_io_bytes) / bytes,
        read_process_counter("status", "VmHWM:") / 1024.0,
    );
}

/// Returns the latency of each group of objects.
fn create_small_objects(store: &DiskStore, first_id: u64, count: u64) -> Vec<Duration> {
    let data = Payload::new(vec![1; SMALL_OBJECT_BYTES].into());
    let create_group = |group: u64| {
        let (start, (sender, receiver)) = (Instant::now(), mpsc::channel());
        for id in (first_id + group * SMALL_OBJECT_GROUP_SIZE..)
            .take(SMALL_OBJECT_GROUP_SIZE as usize)
            .map(ReplicaId)
        {
            let sender = sender.clone();
            store.submit_change(id, Change::Create(ObjectIdentity::default()), Box::new(drop));
            let completion = move |result: Result<_, _>| drop(sender.send(result.map(|()| id)));
            store.submit_change(id, create_write(1, 0, data.clone()), Box::new(completion));
        }
        drop(sender);
        receiver
            .into_iter()
            .for_each(|id| store.commit_entries(id.expect("the write succeeds"), Sequence(1)));
        start.elapsed()
    };
    (0..count.div_ceil(SMALL_OBJECT_GROUP_SIZE)).map(create_group).collect()
}

fn evict_page_cache(directory: &Path) -> Result<(), Box<dyn Error>> {
    for store in fs::read_dir(directory)? {
        for entry in fs::read_dir(store?.path())? {
            // Reclamation may have deleted the file.
            if let Ok(file) = fs::File::open(entry?.path()) {
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
            }
        }
    }
    Ok(())
}

fn run_phases(arguments: &Arguments, stores: &[Arc<DiskStore>]) -> Result<(), Box<dyn Error>> {
    let Arguments { object_count, record_bytes, small_object_count, .. } = *arguments;
    if small_object_count > 0 {
        let group_bytes = SMALL_OBJECT_BYTES as u64 * SMALL_OBJECT_GROUP_SIZE;
        measure_phase("groups of small objects", group_bytes, arguments.store_count, |index| {
            create_small_objects(&stores[index as usize], object_count, small_object_count)
        });
    }
    let create_payload = |_| {
        let mut bytes = vec![0; record_bytes as usize];
        rand::fill(bytes.as_mut_slice());
        Payload::new(bytes.into())
    };
    let payloads: Vec<_> = (0..PAYLOAD_POOL_BYTES.div_ceil(record_bytes)).map(create_payload).collect();
    let create_object = |index: u64| {
        let stores: Vec<_> = stores
            .iter()
            .cycle()
            .skip(index as usize)
            .take(stores.len().min(2))
            .map(|store| &**store)
            .collect();
        for store in &stores {
            store.submit_change(ReplicaId(index), Change::Create(ObjectIdentity::default()), Box::new(drop));
        }
        let record_count = (arguments.file_mib << 20).div_ceil(object_count * record_bytes);
        let sequences = (0..record_count).map(|_| AtomicU64::new(0)).collect();
        Object { arguments, payloads: &payloads, replica: ReplicaId(index), stores, sequences }
    };
    let objects: Vec<_> = (0..object_count).map(create_object).collect();
    for pass in 0..arguments.pass_count {
        let name = if pass == 0 { "write" } else { "overwrite" };
        measure_phase(name, record_bytes, object_count, |index| objects[index as usize].write_pass(pass));
    }
    if arguments.crash {
        process::exit(0);
    }
    let part_count = arguments.reader_count.div_ceil(object_count);
    let read_part =
        |index: u64| objects[(index / part_count) as usize].read_part(index % part_count, part_count);
    measure_phase("read", record_bytes, object_count * part_count, read_part);
    evict_page_cache(&arguments.directory)?;
    measure_phase("cold read", record_bytes, object_count * part_count, read_part);
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    if !arguments.restart {
        fs::create_dir(&arguments.directory)?;
    }
    let options = DiskOptions {
        capacity_bytes: arguments.capacity_mib.map(|mib| mib << 20),
        write_cache_bytes: arguments.write_cache_mib.map(|mib| mib << 20),
    };
    let (start, directories) =
        (Instant::now(), (0..arguments.store_count).map(|index| arguments.directory.join(index.to_string())));
    let stores: Vec<_> =
        directories.clone().map(|directory| DiskStore::open(directory, options)).collect::<Result<_, _>>()?;
    if arguments.restart {
        let peak_mib = read_process_counter("status", "VmHWM:") / 1024.0;
        println!(
            "restart: {:.2?} for each store, peak RSS {peak_mib:.0} MiB",
            start.elapsed() / stores.len() as u32
        );
    } else {
        run_phases(&arguments, &stores)?;
    }
    drop(stores);
    directories.into_iter().try_for_each(fs::remove_dir_all)?;
    Ok(fs::remove_dir(&arguments.directory)?)
}
