//! The loaded files, as a function of their numbers, so that any answer can be checked.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stripefs_layout::{DEFAULT_STRIPE_SIZE, FileId, GIB, TargetId};
use stripefs_protocol::metadata::{DiskIdentity, RegisterServer, TargetUsage};

pub const SERVER_COUNT: u32 = 400;
const RACK_SIZE: u32 = 20;
const WIDE_STRIPE_COUNT: u32 = 32;
/// The files of one top-level directory. Half are directly in it, and the rest in its subdirectories.
pub const PROJECT_FILE_COUNT: u64 = 100_000;
pub const SUBDIRECTORY_COUNT: u64 = 100;
const PROJECT_ID_COUNT: u64 = PROJECT_FILE_COUNT + SUBDIRECTORY_COUNT;
const FILE_NAME: &str = "population.json";
pub const USAGE: TargetUsage = TargetUsage {
    capacity_bytes: 65_536 * GIB,
    available_bytes: 32_768 * GIB,
    stored_bytes: 0,
    replica_count: 0,
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Population {
    pub project_count: u64,
    /// One file in this many is large, and has 33 objects. The others have one.
    pub large_file_interval: u64,
    /// Of all storage servers.
    pub server_address: SocketAddr,
}

pub struct FileDescription {
    pub file: FileId,
    pub parent: FileId,
    pub name: String,
    pub size: u64,
}

pub fn hash_number(number: u64) -> u64 {
    let product = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let product = (product ^ (product >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    product ^ (product >> 32)
}

impl Population {
    pub fn load(directory: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&std::fs::read(directory.join(FILE_NAME))?)?)
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        Ok(std::fs::write(directory.join(FILE_NAME), serde_json::to_vec(self)?)?)
    }

    pub fn get_file_count(&self) -> u64 {
        self.project_count * PROJECT_FILE_COUNT
    }

    pub fn get_project_directory(&self, project: u64) -> FileId {
        FileId(FileId::ROOT.0 + 1 + project)
    }

    /// Returns the file ID before those of the project's subdirectories and files.
    pub fn get_preceding_file(&self, project: u64) -> FileId {
        FileId(FileId::ROOT.0 + self.project_count + project * PROJECT_ID_COUNT)
    }

    pub fn describe_file(&self, number: u64) -> FileDescription {
        let (project, index) = (number / PROJECT_FILE_COUNT, number % PROJECT_FILE_COUNT);
        let first_subdirectory = self.get_preceding_file(project).0 + 1;
        let hash = hash_number(number);
        FileDescription {
            file: FileId(first_subdirectory + SUBDIRECTORY_COUNT + index),
            parent: match index % 2 {
                0 => self.get_project_directory(project),
                _ => FileId(first_subdirectory + index * SUBDIRECTORY_COUNT / PROJECT_FILE_COUNT),
            },
            name: format!("step-{index:06}-{:08x}.nc", hash >> 32),
            size: match number % self.large_file_interval {
                0 => GIB + hash % (10 * GIB),
                _ => 1 + hash % DEFAULT_STRIPE_SIZE,
            },
        }
    }

    /// Returns the write sets of each component of the default striping. Copies are in different racks.
    pub fn place_file(&self, number: u64) -> Vec<Vec<Vec<TargetId>>> {
        let hash = hash_number(!number - 1);
        let place_object = |index: u32| {
            let primary = (hash as u32 % SERVER_COUNT + index * 37) % SERVER_COUNT;
            let backup = (primary + RACK_SIZE * (1 + (hash >> 40) as u32 % 8)) % SERVER_COUNT;
            vec![TargetId(primary), TargetId(backup)]
        };
        let mut components = vec![vec![place_object(0)]];
        if number.is_multiple_of(self.large_file_interval) {
            components.push((1..=WIDE_STRIPE_COUNT).map(place_object).collect());
        }
        components
    }

    /// Every run sends the same registration, which therefore is no restart.
    pub fn build_registration(&self, index: u32) -> RegisterServer {
        RegisterServer {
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
