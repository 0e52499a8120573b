//! Measures the engine alone: writers in a closed loop, each write durable on two stores.
//!
//! `cargo run --release -p stripefs-engine --example benchmark -- DIRECTORY`

use std::error::Error;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use stripefs_engine::{Change, DiskOptions, DiskStore, Store};
use stripefs_layout::{Epoch, ReplicaId, Sequence, Version};
use stripefs_protocol::Payload;
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_replication::Record;

/// The number of distinct payloads is chosen so that they exceed the CPU's caches.
const PAYLOAD_POOL_BYTES: u64 = 512 << 20;

#[derive(Parser)]
struct Arguments {
    /// The stores are created in a temporary directory below this one
    directory: PathBuf,
    #[arg(long, default_value_t = 8)]
    store_count: u64,
    #[arg(long, default_value_t = 8)]
    object_count: u64,
    /// Concurrent writes in total
    #[arg(long, default_value_t = 512)]
    writer_count: u64,
    #[arg(long, default_value_t = 1 << 20)]
    record_bytes: u64,
    #[arg(long, default_value_t = 4096)]
    file_mib: u64,
    /// Every pass after the first overwrites the file
    #[arg(long, default_value_t = 2)]
    pass_count: u64,
    #[arg(long)]
    capacity_mib: Option<u64>,
    /// Overwrites records in a scattered order
    #[arg(long)]
    scatter: bool,
}

struct Object<'a> {
    arguments: &'a Arguments,
    payloads: &'a [Payload],
    replica: ReplicaId,
    stores: [&'a DiskStore; 2],
    record_count: u64,
}

impl Object<'_> {
    fn get_payload(&self, sequence: u64) -> &Payload {
        &self.payloads[((sequence * self.arguments.object_count + self.replica.0)
            % self.payloads.len() as u64) as usize]
    }

    /// Each pass writes every record once, because the stride is prime.
    fn get_offset(&self, sequence: u64) -> u64 {
        let pass = (sequence - 1) / self.record_count;
        let stride = if self.arguments.scatter { [1, 1_000_003, 15_485_863][(pass % 3) as usize] } else { 1 };
        (sequence - 1) * stride % self.record_count * self.arguments.record_bytes
    }

    /// Returns the latency of each write.
    fn write_pass(&self, pass: u64) -> Vec<Duration> {
        let depth = self.arguments.writer_count.div_ceil(self.arguments.object_count);
        let channels = [mpsc::channel(), mpsc::channel()];
        let (first, mut starts, mut latencies) = (pass * self.record_count + 1, Vec::new(), Vec::new());
        for index in 0..self.record_count {
            for sequence in first + starts.len() as u64..first + self.record_count.min(index + depth) {
                starts.push(Instant::now());
                let mutation = Mutation::Write {
                    offset: self.get_offset(sequence),
                    data: self.get_payload(sequence).clone(),
                };
                let version = Version { epoch: Epoch(1), sequence: Sequence(sequence) };
                let entry = Entry { version, write_id: None, modification_time: None, mutation };
                for (store, (sender, _)) in self.stores.iter().zip(&channels) {
                    let (change, sender) = (Change::Apply(Record::Append(entry.clone())), sender.clone());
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

    /// Verifies the last pass, and returns the latency of each read.
    fn read_records(&self) -> Vec<Duration> {
        let last = self.arguments.pass_count * self.record_count;
        let read_record = |sequence| {
            let (offset, start) = (self.get_offset(sequence), Instant::now());
            let output =
                self.stores[0].read_range(self.replica, offset..offset + self.arguments.record_bytes);
            assert_eq!(output.expect("the read succeeds").data.checksum, self.get_payload(sequence).checksum);
            start.elapsed()
        };
        (last - self.record_count + 1..=last).map(read_record).collect()
    }
}

fn measure_phase(name: &str, objects: &[Object<'_>], run: impl Fn(&Object<'_>) -> Vec<Duration> + Sync) {
    let start = Instant::now();
    let mut latencies: Vec<_> = thread::scope(|scope| {
        let handles: Vec<_> = objects.iter().map(|object| scope.spawn(|| run(object))).collect();
        handles.into_iter().flat_map(|handle| handle.join().expect("the phase succeeds")).collect()
    });
    let bytes = latencies.len() as u64 * objects[0].arguments.record_bytes;
    let bandwidth = bytes as f64 / 1e9 / start.elapsed().as_secs_f64();
    latencies.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{name}: {bandwidth:.3} GB/s of file data, median {median:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let options = DiskOptions { capacity_bytes: arguments.capacity_mib.map(|mib| mib << 20) };
    let stores: Vec<Arc<DiskStore>> = (0..arguments.store_count)
        .map(|index| DiskStore::open(directory.path().join(index.to_string()), options.clone()))
        .collect::<Result<_, _>>()?;
    let create_payload = |_| {
        let mut bytes = vec![0; arguments.record_bytes as usize];
        rand::fill(bytes.as_mut_slice());
        Payload::new(bytes.into())
    };
    let payloads: Vec<_> =
        (0..PAYLOAD_POOL_BYTES.min(arguments.file_mib << 20).div_ceil(arguments.record_bytes))
            .map(create_payload)
            .collect();
    let create_object = |index: u64| {
        let stores = [index, index + 1].map(|index| &*stores[index as usize % stores.len()]);
        for store in stores {
            store.submit_change(ReplicaId(index), Change::Create(ObjectIdentity::default()), Box::new(drop));
        }
        let record_count =
            (arguments.file_mib << 20).div_ceil(arguments.object_count * arguments.record_bytes);
        Object { arguments: &arguments, payloads: &payloads, replica: ReplicaId(index), stores, record_count }
    };
    let objects: Vec<_> = (0..arguments.object_count).map(create_object).collect();
    for pass in 0..arguments.pass_count {
        measure_phase(if pass == 0 { "write" } else { "overwrite" }, &objects, |object| {
            object.write_pass(pass)
        });
    }
    measure_phase("read", &objects, |object| object.read_records());
    Ok(())
}
