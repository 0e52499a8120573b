//! Test data, and queries that several modules share.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::fixture::{CommandRunner, TestCluster, wait_until};

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;

pub fn generate_data(seed: u64, length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data
}

/// Compares the whole file, including its size, without printing megabytes on a mismatch.
#[track_caller]
pub fn assert_content(file: &File, expected: &[u8]) {
    assert_eq!(file.metadata().unwrap().len(), expected.len() as u64, "the size differs");
    let mut actual = vec![0; expected.len()];
    file.read_exact_at(&mut actual, 0).unwrap();
    let first_difference = actual.iter().zip(expected).position(|(actual, expected)| actual != expected);
    assert_eq!(first_difference, None, "the content differs at this offset");
    assert_eq!(file.read_at(&mut [0], expected.len() as u64).unwrap(), 0, "data follows the end");
}

pub fn list_items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().unwrap().iter()
}

pub fn send_signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_child(child), signal).unwrap();
}

/// Sets the flag when it is dropped, so that worker threads also stop after a failed assertion.
pub struct StopGuard<'a>(pub &'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

impl TestCluster {
    /// Creates `name` through mount 0 with the `setstripe` flags, and returns its random content.
    pub fn create_striped_file(&self, name: &str, flags: &str, length: usize) -> Vec<u8> {
        self.run_command(&format!("setstripe {flags} mnt/0/{name}"));
        let data = generate_data(length as u64, length);
        self.open_file(0, name).write_all_at(&data, 0).unwrap();
        data
    }

    pub fn get_layout(&self, name: &str) -> Value {
        self.query_json(&format!("getstripe stripefs:/{name}"))
    }

    pub fn get_generation(&self, name: &str) -> u64 {
        self.get_layout(name)["generation"].as_u64().unwrap()
    }

    /// Returns the servers of each object of `name`.
    pub fn list_object_servers(&self, name: &str) -> Vec<BTreeSet<u64>> {
        let layout = self.get_layout(name);
        let objects =
            list_items(&layout["components"]).flat_map(|component| list_items(&component["objects"]));
        let get_server = |replica: &Value| replica["server"].as_u64().unwrap();
        objects.map(|object| list_items(&object["replicas"]).map(get_server).collect()).collect()
    }

    pub fn list_file_servers(&self, name: &str) -> BTreeSet<u64> {
        self.list_object_servers(name).into_iter().flatten().collect()
    }

    /// Returns the sum of a field of `server list --json` over each server's targets.
    pub fn sum_target_field(&self, field: &str) -> Vec<u64> {
        let sum = |server: &Value| {
            list_items(&server["targets"]).map(|target| target[field].as_u64().unwrap()).sum()
        };
        list_items(&self.query_json("server list")).map(sum).collect()
    }

    pub fn list_health_codes(&self) -> Vec<String> {
        let status = self.query_json("status");
        list_items(&status["health"]["checks"])
            .map(|check| check["code"].as_str().unwrap().to_owned())
            .collect()
    }

    /// Starts a migration to servers 2 and 3 that is too slow to finish. Returns once it has copied data.
    pub fn start_slow_migration(&self, name: &str) -> (Child, u64) {
        let mut child = self.build_command(&format!("migrate -o 2,3 -W 64K mnt/0/{name}")).spawn().unwrap();
        let mut report = Value::Null;
        wait_until("the migration has copied data", || {
            assert_eq!(child.try_wait().unwrap(), None, "the migration has ended");
            report = self.query_json("migration list")[0].clone();
            report["copied_bytes"].as_u64() > Some(0)
        });
        (child, report["id"].as_u64().unwrap())
    }
}
