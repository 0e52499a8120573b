//! The loaded files, as a function of their numbers, so that any answer can be checked.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stripefs_layout::{DEFAULT_STRIPE_SIZE, FileId, GIB, ReplicaId, TargetId};
use stripefs_protocol::metadata::{DiskIdentity, RegisterServer, TargetUsage};

pub const SERVER_COUNT: u32 = 400;
pub const WIDE_STRIPE_COUNT: usize = 32;
const RACK_SIZE: u32 = 20;
/// The directories repeat in groups: one with half of a group's files, and 100 that share the rest.
pub const GROUP_FILE_COUNT: u64 = 100_000;
const SMALL_DIRECTORY_SIZE: u64 = 500;
pub const GROUP_DIRECTORY_COUNT: u64 = 1 + GROUP_FILE_COUNT / 2 / SMALL_DIRECTORY_SIZE;
const FILE_NAME: &str = "population.json";
pub const USAGE: TargetUsage = TargetUsage {
    capacity_bytes: 65_536 * GIB,
    available_bytes: 32_768 * GIB,
    stored_bytes: 0,
    replica_count: 0,
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Population {
    pub group_count: u64,
    /// One file in this many is large, and has 33 objects. The others have one.
    pub large_file_interval: u64,
    /// Of all storage servers.
    pub server_address: SocketAddr,
}

pub fn hash_number(number: u64) -> u64 {
    let product = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let product = (product ^ (product >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    product ^ (product >> 32)
}

pub fn get_directory_id(index: u64) -> FileId {
    FileId(FileId::ROOT.0 + 1 + index)
}

/// Returns the numbers of the files in the directory with `index`.
pub fn list_directory_files(index: u64) -> Range<u64> {
    let get_start = |index: u64| {
        let offset = (index % GROUP_DIRECTORY_COUNT).checked_sub(1);
        index / GROUP_DIRECTORY_COUNT * GROUP_FILE_COUNT
            + offset.map_or(0, |offset| GROUP_FILE_COUNT / 2 + offset * SMALL_DIRECTORY_SIZE)
    };
    get_start(index)..get_start(index + 1)
}

pub fn get_parent(number: u64) -> FileId {
    let offset = (number % GROUP_FILE_COUNT).checked_sub(GROUP_FILE_COUNT / 2);
    let index = offset.map_or(0, |offset| 1 + offset / SMALL_DIRECTORY_SIZE);
    get_directory_id(number / GROUP_FILE_COUNT * GROUP_DIRECTORY_COUNT + index)
}

pub fn get_name(number: u64) -> String {
    format!("step-{:06}-{:08x}.nc", number % GROUP_FILE_COUNT, hash_number(number) >> 32)
}

/// An object's two copies are in different racks.
pub fn place_replica(number: u64, object_index: usize, copy_index: usize) -> TargetId {
    let hash = hash_number(!number - 1);
    let distance = RACK_SIZE * (1 + (hash >> 40) as u32 % 8);
    TargetId(
        (hash as u32 % SERVER_COUNT + object_index as u32 * 37 + copy_index as u32 * distance) % SERVER_COUNT,
    )
}

impl Population {
    pub fn load(directory: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(directory.join(FILE_NAME))?)?)
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        Ok(std::fs::write(directory.join(FILE_NAME), serde_json::to_vec(self)?)?)
    }

    pub fn get_file_count(&self) -> u64 {
        self.group_count * GROUP_FILE_COUNT
    }

    pub fn get_directory_count(&self) -> u64 {
        self.group_count * GROUP_DIRECTORY_COUNT
    }

    pub fn get_file_id(&self, number: u64) -> FileId {
        get_directory_id(self.get_directory_count() + number)
    }

    pub fn is_large(&self, number: u64) -> bool {
        number.is_multiple_of(self.large_file_interval)
    }

    pub fn get_size(&self, number: u64) -> u64 {
        let hash = hash_number(number);
        if self.is_large(number) { GIB + hash % (10 * GIB) } else { 1 + hash % DEFAULT_STRIPE_SIZE }
    }

    /// Returns the last replica ID of the files before `number`. It bounds their epochs and object IDs too.
    pub fn count_preceding_ids(&self, number: u64) -> u64 {
        u64::from(SERVER_COUNT)
            + 2 * (number + WIDE_STRIPE_COUNT as u64 * number.div_ceil(self.large_file_interval))
    }

    /// Returns the replicas that were loaded on `target`, in ascending order from above `after`.
    pub fn list_replicas(
        &self,
        target: TargetId,
        after: ReplicaId,
    ) -> impl Iterator<Item = (FileId, ReplicaId)> {
        let period_id_count = 2 * (self.large_file_interval + WIDE_STRIPE_COUNT as u64);
        let first_number =
            after.0.saturating_sub(SERVER_COUNT.into()) / period_id_count * self.large_file_interval;
        let list_file_replicas = move |number| {
            let replica_count = 2 * (1 + WIDE_STRIPE_COUNT * usize::from(self.is_large(number)));
            let indexes =
                (0..replica_count).filter(move |index| place_replica(number, index / 2, index % 2) == target);
            indexes.map(move |index| {
                (self.get_file_id(number), ReplicaId(self.count_preceding_ids(number) + 1 + index as u64))
            })
        };
        (first_number..self.get_file_count())
            .flat_map(list_file_replicas)
            .filter(move |(_, replica)| *replica > after)
    }

    /// Every run sends the same registration, which therefore is no restart.
    pub fn build_registration(&self, index: u32) -> RegisterServer {
        RegisterServer {
            omitted_targets: Vec::new(),
            name: format!("server-{index}"),
            incarnation: 1,
            previous_registration: Default::default(),
            address: self.server_address,
            failure_domain: format!("rack-{}", index / RACK_SIZE),
            pool: None,
            disks: vec![(DiskIdentity { disk: index.into(), durable_counter: 0 }, USAGE)],
        }
    }
}
