//! The leader's syncs of shards.

mod background_admission;
mod migration;
mod placement;
mod read_errors;
mod recode;
mod repair;
mod repair_priority;
mod slow_destinations;

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_client::*;
use stripefs_engine::{MemoryStore, Store};
use stripefs_layout::{Coding, Geometry, KIB, MigrationId, ServerId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{
    ClusterStatus, GetMigrations, MigrationPhase, MigrationReport, ServerState, SetServerState,
};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const UNIT_COUNT: u64 = 60;
const GEOMETRY: Geometry = Geometry { data_count: 4, parity_count: 1 };
/// What the shards of one file store at `GEOMETRY`.
const CODED_BYTES: u64 = UNIT_COUNT * UNIT * 5 / 4;
/// Far above any wait of the leader, in virtual time.
const TIMEOUT: Duration = Duration::from_secs(120);

struct Setup {
    cluster: Cluster,
    client: Client,
}

/// A file with the value that each of its stripe units must have.
struct CodedFile {
    file: File,
    values: Mutex<Vec<u8>>,
}

fn create_placement(servers: impl IntoIterator<Item = usize>) -> Placement {
    Placement {
        servers: servers.into_iter().map(|index| ServerId(index as u32)).collect(),
        ..Placement::default()
    }
}

/// Returns each shard's file and stored bytes.
fn list_shards(disk: &MemoryStore) -> Vec<(FileId, u64)> {
    let replicas = disk.list_replicas(None, usize::MAX).unwrap_or_default().into_iter();
    let shards = replicas.filter_map(|stored| disk.get_shard_info(stored.replica).ok());
    shards.map(|info| (info.identity.file, info.stored_bytes)).collect()
}

impl CodedFile {
    async fn write_unit(&self, index: u64, value: u8) {
        self.file.write_at(index * UNIT, create_data(value, UNIT)).await.unwrap();
        self.values.lock()[index as usize] = value;
    }

    /// Overwrites the first third of the file until `task` ends. The rest stays where it was first written.
    async fn write_during<T>(&self, task: impl Future<Output = T>) -> T {
        let is_running = std::cell::Cell::new(true);
        let writes = async {
            for count in (0..).take_while(|_| is_running.get()) {
                self.write_unit(count % (UNIT_COUNT / 3), (count % 251) as u8).await;
                sleep(Duration::from_millis(30)).await;
            }
        };
        let task = async { (task.await, is_running.set(false)).0 };
        tokio::join!(task, writes).0
    }

    async fn assert_content(&self) {
        let data = self.file.read_at(0, usize::MAX).await.unwrap();
        let expected: Vec<_> = self.values.lock().iter().map(|&value| vec![(value, UNIT)]).collect();
        assert_eq!(data.chunks(UNIT as usize).map(list_runs).collect::<Vec<_>>(), expected);
    }
}

impl Setup {
    async fn start(server_count: u8) -> Self {
        Self::start_with(server_count, |_| {}).await
    }

    async fn start_with(server_count: u8, configure: impl FnOnce(&mut MetadataOptions)) -> Self {
        let mut options = MetadataOptions::default();
        (options.controller.coding.min_fragment_length, options.controller.coding.inline_length) =
            (8 * KIB as u32, 0);
        configure(&mut options);
        let cluster = Cluster::start_sized(server_count, options, |_, _| {}).await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        Self { cluster, client }
    }

    async fn create_file(&self, servers: impl IntoIterator<Item = usize>) -> CodedFile {
        self.create_named_file("/file", Coding::Fixed(GEOMETRY), create_placement(servers)).await
    }

    async fn create_named_file(&self, path: &str, coding: Coding, placement: Placement) -> CodedFile {
        let copy_count = if let Coding::Fixed(geometry) = coding { geometry.parity_count + 1 } else { 2 };
        let striping =
            Some(Striping { placement, coding, copy_count, ..Striping::new(UNIT, StripeCount::AtMost(3)) });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        let file = self.client.open_path(ROOT, path, &options).await.unwrap();
        let file = CodedFile { file, values: Mutex::new(vec![0; UNIT_COUNT as usize]) };
        for index in 0..UNIT_COUNT {
            file.write_unit(index, index as u8 + 1).await;
        }
        file
    }

    /// Returns the file open for reading, once it is sealed and swept.
    async fn seal_file(&self, CodedFile { file, values }: CodedFile) -> CodedFile {
        let id = file.get_id();
        file.close().await.unwrap();
        drop(file);
        sleep_seconds(60).await;
        CodedFile { file: self.client.open_file(ROOT, id, libc::R_OK as u8).await.unwrap(), values }
    }

    fn count_shard_bytes(&self, servers: impl IntoIterator<Item = usize>) -> u64 {
        let shards = servers.into_iter().flat_map(|index| list_shards(&self.cluster.disks[index]));
        shards.map(|(_, stored_bytes)| stored_bytes).sum()
    }

    fn list_shard_servers(&self) -> BTreeSet<usize> {
        let disks = self.cluster.disks.iter().enumerate();
        disks.filter(|(_, disk)| !list_shards(disk).is_empty()).map(|(index, _)| index).collect()
    }

    fn disconnect_server(&self, index: usize) -> Box<dyn FnOnce()> {
        self.cluster.disconnect_server(get_address(index as u8 + 1))
    }

    async fn get_status(&self) -> ClusterStatus {
        self.client.get_administration().get_status().await.unwrap()
    }

    async fn set_state(&self, servers: impl IntoIterator<Item = usize>, state: ServerState) {
        let servers = servers.into_iter().map(|index| ServerId(index as u32)).collect();
        self.client.get_administration().call(SetServerState { servers, state }).await.unwrap();
    }

    async fn destroy_servers(&self, servers: &[usize]) {
        servers.iter().for_each(|&index| drop(self.disconnect_server(index)));
        self.set_state(servers.to_vec(), ServerState::Removed).await;
    }

    async fn wait_until_empty(&self, servers: &[usize]) {
        let is_empty = |&index: &usize| self.cluster.disks[index].get_usage().replica_count == 0;
        wait_until("the servers are empty", async || servers.iter().all(is_empty)).await;
    }

    async fn wait_until_redundant(&self) {
        sleep_seconds(2).await;
        wait_until("nothing is degraded", async || self.get_status().await.data.degraded_object_count == 0)
            .await;
    }

    async fn start_migration(
        &self,
        file: &CodedFile,
        placement: Placement,
        bandwidth_limit: Option<u64>,
    ) -> MigrationId {
        self.client
            .get_administration()
            .start_migration(file.file.get_id(), placement, bandwidth_limit)
            .await
            .unwrap()
    }

    async fn get_report(&self, id: MigrationId) -> MigrationReport {
        let request = GetMigrations { ids: vec![id], waits: false };
        self.client.get_administration().call(request).await.unwrap().remove(0)
    }

    async fn wait_for_migration(&self, id: MigrationId) -> MigrationPhase {
        wait_until("the migration ends", async || self.get_report(id).await.phase.has_ended()).await;
        self.get_report(id).await.phase
    }

    /// Reads the file without each of `servers` in turn, which needs every fragment on the others.
    async fn assert_redundancy(&self, file: &CodedFile, servers: impl IntoIterator<Item = usize>) {
        for index in servers {
            let connect = self.disconnect_server(index);
            file.assert_content().await;
            connect();
            self.wait_until_redundant().await;
        }
    }
}
