//! Every kind of call gives a coded file the content that it gives a local one.

use std::fs::File;
use std::io::IoSlice;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rustix::fs::{FallocateFlags, copy_file_range, fallocate};
use rustix::io::{ReadWriteFlags, pwritev2};
use stripefs_local::NodeName;

use crate::fixture::CommandRunner;
use crate::support::*;
use crate::system_calls::*;

const MIN_SIZE: usize = 6 * MIB;
const MAX_LENGTH: usize = 2 * MIB;

struct Model {
    files: [File; 2],
    content: Vec<u8>,
    random: SmallRng,
}

impl Model {
    fn create(cluster: &TestCluster, seed: u64) -> Self {
        cluster.run_command(&format!("setstripe -c 3 -S 1M --data-count 3 --parity-count 1 mnt/0/{seed}"));
        let files = [0, 1].map(|mount_index| cluster.open_file(mount_index, &seed.to_string()));
        let mut model = Self { files, content: vec![0; MIN_SIZE], random: SmallRng::seed_from_u64(seed) };
        model.random.fill_bytes(&mut model.content);
        model.files[0].write_all_at(&model.content, 0).unwrap();
        assert!(cluster.query_json(&format!("getstripe mnt/0/{seed}"))["groups"][0].is_object());
        model
    }

    /// Returns a range that starts in the file. One in three is too short to be coded.
    fn choose_range(&mut self) -> Range<usize> {
        let start = self.random.random_range(0..self.content.len());
        let max_length = if self.random.random_ratio(1, 3) { 10_000 } else { MAX_LENGTH };
        start..start + self.random.random_range(1..=max_length)
    }

    fn record_write(&mut self, offset: usize, data: &[u8]) {
        self.content.resize(self.content.len().max(offset + data.len()), 0);
        self.content[offset..][..data.len()].copy_from_slice(data);
    }

    /// Returns the first changed offset.
    fn change_file(&mut self, mount_index: usize) -> usize {
        let (range, size) = (self.choose_range(), self.content.len());
        let (file, mut offset, mut data) = (&self.files[mount_index], range.start, vec![0; range.len()]);
        self.random.fill_bytes(&mut data);
        match self.random.random_range(0..9) {
            0 => {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(file, flags, offset as u64, data.len() as u64).unwrap();
                data = vec![0; range.end.min(size) - offset];
            }
            1 => {
                let new_size = self.random.random_range(MIN_SIZE..2 * MIN_SIZE);
                file.set_len(new_size as u64).unwrap();
                self.content.resize(new_size, 0);
                return size.min(new_size);
            }
            2 => {
                assert_eq!(pwritev2(file, &[IoSlice::new(&data)], 0, ReadWriteFlags::APPEND), Ok(data.len()));
                offset = size;
            }
            3 => {
                offset = offset.max(MAX_LENGTH);
                let length =
                    copy_file_range(file, Some(&mut 0), file, Some(&mut (offset as u64)), data.len());
                data = self.content[..length.unwrap()].to_vec();
            }
            4 => {
                let mapping = Mapping::new(file, size);
                mapping.store_byte(offset, data[0]);
                mapping.sync_pages();
                data.truncate(1);
            }
            5 => assert_eq!(write_asynchronously(file, offset as u64, Some(&data)).unwrap(), data.len()),
            _ => file.write_all_at(&data, offset as u64).unwrap(),
        }
        self.record_write(offset, &data);
        offset
    }

    fn assert_range(&mut self, mount_index: usize, range: Range<usize>) {
        let (file, offsets) = (&self.files[mount_index], range.start as u64..range.end as u64);
        let (call, actual) = match self.random.random_range(0..3) {
            0 => ("sendfile", read_with_sendfile(file, offsets.start, range.len())),
            1 => ("AIO", read_asynchronously(file, offsets)),
            _ => ("io_uring", read_with_ring(file, offsets)),
        };
        let expected = &self.content[range.start..range.end.min(self.content.len())];
        let difference = actual.iter().zip(expected).position(|(actual, expected)| actual != expected);
        assert_eq!((actual.len(), difference), (expected.len(), None), "{call} of {range:?}");
    }

    fn run_step(&mut self) {
        let mount_index = self.random.random_range(0..2);
        let start = self.change_file(mount_index).saturating_sub(5000);
        self.assert_range(1 - mount_index, start..start + MAX_LENGTH);
        let range = self.choose_range();
        self.assert_range(mount_index, range);
    }
}

/// Runs at least 100 calls on each of two files, and continues until `action` has returned.
fn run_random_calls(action: fn(&TestCluster)) {
    let cluster = TestCluster::start(7, 2);
    let models = [0, 1].map(|seed| Model::create(&cluster, seed));
    thread::scope(|scope| {
        let action = scope.spawn(|| action(&cluster));
        thread::scope(|scope| {
            for mut model in models {
                let action = &action;
                scope.spawn(move || {
                    (0..)
                        .take_while(|step| *step < 100 || !action.is_finished())
                        .for_each(|_| model.run_step());
                    assert!(model.files.iter().all(|file| read_content(file) == model.content));
                });
            }
        });
    });
    cluster.run_command("wait --timeout 90");
    cluster.run_command("mirror verify stripefs:/");
}

#[test]
fn random_calls_match_their_model_during_migrations_and_repacks() {
    run_random_calls(|cluster| {
        for flags in ["", "--repack", "-o 0-4", "-c 2 --data-count 2 --parity-count 2", "-o 2-6"].repeat(3) {
            cluster.run_command(&format!("migrate {flags} stripefs:/"));
        }
    });
}

#[test]
fn random_calls_match_their_model_while_workers_are_replaced() {
    run_random_calls(|cluster| {
        for round in 0..10 {
            thread::sleep(Duration::from_millis(300));
            cluster.replace_worker(NodeName::for_mount(round % 2)).unwrap();
        }
    });
}
