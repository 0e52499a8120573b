//! Clusters with small, unequal disks that fill up and are emptied again.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use stripefs_client::{AccessMode, Client, Error, File, FileError, FileId, StripingReport};
use stripefs_engine::Store;
use stripefs_layout::{Coding, GIB, KIB, MIB, ServerId, StripeCount, Striping};
use stripefs_protocol::metadata::{ServerState, SetServerState};
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::timing::UNREACHABLE_TIMEOUT;

use crate::Violation;
use crate::administration::Administrator;
use crate::cluster::Cluster;
use crate::history::{CELL_SIZE, Cell, STRIPE_SIZE, encode_cells};
use crate::platform::{Host, Random};
use crate::workload::{ROOT_USER, Workload};

const RECORD_CELL_COUNT: Cell = 12;
const RECORD_BYTES: u64 = RECORD_CELL_COUNT as u64 * CELL_SIZE as u64;
/// The cells of a filler are above those of the workload, and of the other fillers.
const CELLS_PER_FILLER: Cell = 1 << 24;
const RECORD_COUNT_AFTER_DELETION: u64 = 4;
/// A target with under 1 MiB free takes no new replica.
const EXPANSION_STEP_BYTES: u64 = 3 * MIB / 2;
const MAX_EXPANSION_BYTES: u64 = 64 * MIB;
const REPORT_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a capacity that the workload does not exhaust.
pub(crate) fn draw_ample_capacity(random: &Random) -> u64 {
    *random.choose_item(&[256 * MIB, 400 * MIB, GIB, 1024 * GIB])
}

impl Cluster {
    /// Leaves each disk at most `max_available_bytes`.
    fn shrink_disks(&self, max_available_bytes: u64) {
        self.has_had_full_disk.store(true, Relaxed);
        for disk in self.machines.lock().iter().flat_map(|machine| &machine.disks) {
            let available_bytes =
                self.get_random().draw_number(max_available_bytes / 4..=max_available_bytes);
            disk.store.set_capacity(disk.get_usage().stored_bytes + available_bytes);
        }
    }

    /// Returns once heartbeats have reported the new capacities.
    pub async fn restore_capacities(&self) {
        for disk in self.machines.lock().iter().flat_map(|machine| &machine.disks) {
            disk.store.set_capacity(draw_ample_capacity(self.get_random()));
        }
        self.executor.sleep(REPORT_DELAY).await;
    }
}

/// Keeps the cluster close to full until the round's faults have ended, so that they meet full disks and pools.
pub(crate) async fn limit_capacities(workload: &Workload) {
    let cluster = &workload.cluster;
    cluster.recorder.count_event("space", format_args!("LimitedRound"));
    while !workload.is_stopping.load(Relaxed) {
        cluster.shrink_disks(*cluster.get_random().choose_item(&[100 * KIB, MIB, 4 * MIB]));
        cluster.sleep_randomly(1000.0..10_000.0).await;
    }
    cluster.restore_capacities().await;
}

fn is_out_of_space(error: &Error) -> bool {
    matches!(error, Error::Storage { error: StorageError::NoSpace, .. } | Error::File(FileError::NoSpace))
}

fn convert_error(error: Error) -> Violation {
    Violation::UnexpectedError(format!("while the cluster fills up: {error:?}"))
}

/// A file that grows by records until the cluster is full.
struct Filler {
    name: String,
    handle: File,
    first_cell: Cell,
    acknowledged_count: AtomicU32,
}

impl Filler {
    async fn create(
        client: &Client,
        cluster: &Cluster,
        index: u32,
        coding: Option<Coding>,
    ) -> Result<Self, Error> {
        let (name, mode) = (format!("filler-{index}"), AccessMode::ReadWrite);
        let striping =
            Striping::new(STRIPE_SIZE, StripeCount::AtMost(cluster.get_random().draw_number(1..=4)));
        let handle = if let Some(coding) = coding {
            let striping = cluster.protect_striping(Striping { coding, ..striping });
            client
                .create_file(&ROOT_USER, FileId::ROOT, name.as_bytes(), 0o666, Some(striping), mode)
                .await?
                .0
        } else {
            cluster.create_protected_file(client, &name, striping, mode).await?.0
        };
        Ok(Self { name, handle, first_cell: (index + 1) * CELLS_PER_FILLER, acknowledged_count: 0.into() })
    }

    fn encode_record(&self, index: u32) -> bytes::Bytes {
        let first_cell = self.first_cell + index * RECORD_CELL_COUNT;
        encode_cells(first_cell..first_cell + RECORD_CELL_COUNT)
    }

    async fn append_record(&self) -> Result<(), Error> {
        let index = self.acknowledged_count.load(Relaxed);
        self.handle.write_at(u64::from(index) * RECORD_BYTES, self.encode_record(index)).await?;
        self.acknowledged_count.store(index + 1, Relaxed);
        Ok(())
    }

    /// Makes all members of the first object fill up at the same time, while other disks have space.
    fn shrink_first_write_set(&self, cluster: &Cluster) {
        let (machines, mut replicas) = (cluster.machines.lock(), Vec::new());
        for disk in machines.iter().flat_map(|machine| &machine.disks) {
            let stored = disk.list_replicas(None, usize::MAX).unwrap_or_default().into_iter();
            let own = stored.filter(|stored| stored.identity.file == self.handle.get_id());
            replicas.extend(own.map(|stored| (stored.identity.object, disk)));
        }
        let first_object = replicas.iter().map(|(object, _)| *object).min();
        for (_, disk) in replicas.iter().filter(|(object, _)| Some(*object) == first_object) {
            disk.store.set_capacity(disk.get_usage().stored_bytes + EXPANSION_STEP_BYTES);
        }
    }

    async fn write_until_full(&self) -> Result<(), Violation> {
        loop {
            match self.append_record().await {
                Err(error) if is_out_of_space(&error) => return Ok(()),
                result => result.map_err(convert_error)?,
            }
        }
    }

    async fn check_record(&self, cluster: &Cluster, index: u32) -> Result<(), Violation> {
        let read = self.handle.read_at(u64::from(index) * RECORD_BYTES, RECORD_BYTES as usize);
        let reason = match cluster.require_progress("a read", UNREACHABLE_TIMEOUT, read).await {
            Ok(Ok(data)) if data == self.encode_record(index) => return Ok(()),
            Ok(Ok(_)) => "the content differs".to_owned(),
            Ok(Err(error)) => error.to_string(),
            Err(violation) => violation.to_string(),
        };
        Err(Violation::UnreadableWhenFull(format!(
            "record {index} of file {}: {reason}",
            self.handle.get_id()
        )))
    }

    /// An object without a complete member serves no read until a copy ends, for which there may be no space.
    async fn check_members(&self, client: &Client) -> Result<(), Violation> {
        let striping = client.get_striping(self.handle.get_id()).await.map_err(convert_error)?;
        let StripingReport::File { objects, .. } = striping else { return Ok(()) };
        match objects.iter().find(|object| !object.replicas.iter().any(|replica| replica.is_complete)) {
            Some(object) => {
                Err(Violation::UnreadableWhenFull(format!("no replica is complete in {object:?}")))
            }
            None => Ok(()),
        }
    }
}

/// Fills a healthy cluster, and empties it again. At most one server is down meanwhile.
pub(crate) struct FillRound<'a, 'b> {
    pub cluster: &'a std::sync::Arc<Cluster>,
    pub administrator: &'a mut Administrator<'b>,
}

impl FillRound<'_, '_> {
    pub async fn run_round(&mut self) -> Result<(), Violation> {
        let (cluster, client, random) = (self.cluster, self.administrator.client, self.cluster.get_random());
        cluster.recorder.count_event("space", format_args!("FillRound"));
        let drained_names = self.drain_server().await.map_err(convert_error)?;
        let fills_write_set = random.draw_bool(0.3);
        let fillers = (0..random.draw_number(1..=5)).map(|index| {
            Filler::create(
                client,
                cluster,
                index,
                (fills_write_set && index == 0).then_some(Coding::Disabled),
            )
        });
        let fillers = try_join_all(fillers).await.map_err(convert_error)?;
        if fills_write_set {
            fillers[0].append_record().await.map_err(convert_error)?;
        }
        cluster.shrink_disks(random.draw_number(5..=12) * MIB);
        if fills_write_set {
            fillers[0].shrink_first_write_set(cluster);
        } else if random.draw_bool(0.1) {
            cluster.shrink_disks(0);
        } else if random.draw_bool(0.5) {
            // Both members of some objects then fill up at the same time, while other disks have space.
            for disk in cluster.machines.lock()[..2].iter().flat_map(|machine| &machine.disks) {
                disk.store.set_capacity(disk.get_usage().stored_bytes + 3 * MIB / 2);
            }
        }
        cluster.executor.sleep(REPORT_DELAY).await;
        let offered_bytes = self.fetch_offered_bytes().await?;

        let (has_ended, restarts_server) = (AtomicBool::new(false), random.draw_bool(0.3));
        let writes = async {
            let writers = try_join_all(fillers.iter().map(Filler::write_until_full));
            try_join(writers, self.disturb_fill(&fillers, restarts_server)).await?;
            has_ended.store(true, Relaxed);
            Ok(())
        };
        let checks = async {
            while !has_ended.load(Relaxed) {
                let filler = random.choose_item(&fillers);
                if let count @ 1.. = filler.acknowledged_count.load(Relaxed) {
                    filler.check_record(cluster, random.draw_number(0..count)).await?;
                }
                // A crash can take the complete member while a full one is being replaced.
                if !restarts_server {
                    filler.check_members(client).await?;
                }
                check_drained_servers(cluster, &drained_names)?;
                cluster.sleep_randomly(5.0..100.0).await;
            }
            Ok(())
        };
        try_join(writes, checks).await?;
        for filler in &fillers {
            for index in 0..filler.acknowledged_count.load(Relaxed) {
                filler.check_record(cluster, index).await?;
            }
        }
        check_drained_servers(cluster, &drained_names)?;
        self.check_deletion(fillers, offered_bytes).await
    }

    /// Drains one server or none, unless one is drained already. Returns the names of the drained servers.
    async fn drain_server(&self) -> Result<Vec<String>, Error> {
        let (cluster, administration) = (self.cluster, self.administrator.client.get_administration());
        let has_drained_server = !self.administrator.list_servers(ServerState::Draining).await?.is_empty();
        if !has_drained_server && cluster.get_random().draw_bool(0.5) {
            let active: Vec<ServerId> = self.administrator.list_servers(ServerState::Active).await?;
            let servers = vec![*cluster.get_random().choose_item(&active)];
            administration.call(SetServerState { servers, state: ServerState::Draining }).await?;
        }
        loop {
            let mut servers = administration.get_status().await?.servers;
            servers.retain(|server| server.state == ServerState::Draining);
            if servers
                .iter()
                .flat_map(|server| &server.targets)
                .all(|target| target.referenced_replica_count == 0)
            {
                let names: Vec<_> = servers.into_iter().map(|server| server.name).collect();
                if check_drained_servers(cluster, &names).is_ok() {
                    return Ok(names);
                }
            }
            cluster.executor.sleep(POLL_INTERVAL).await;
        }
    }

    /// Queues migrations and restripes of the fillers, and may restart one server.
    async fn disturb_fill(&mut self, fillers: &[Filler], restarts_server: bool) -> Result<(), Violation> {
        let (cluster, random) = (self.cluster, self.cluster.get_random());
        for _ in 0..random.draw_number(0..4) {
            cluster.sleep_randomly(10.0..2000.0).await;
            let file = random.choose_item(fillers).handle.get_id();
            if random.draw_bool(0.5) {
                self.administrator.start_migration(file).await.map_err(convert_error)?;
            } else {
                self.administrator.start_restripe(file).await.map_err(convert_error)?;
            }
        }
        if restarts_server {
            cluster.sleep_randomly(10.0..3000.0).await;
            let index = random.draw_number(0..cluster.storage_count);
            cluster.crash_host(Host::Storage(index));
            cluster.sleep_randomly(100.0..2000.0).await;
            cluster.start_storage(index);
        }
        Ok(())
    }

    /// The cluster offers its space at the default code. A third copy takes less than three times as much.
    async fn fetch_offered_bytes(&self) -> Result<u64, Violation> {
        let capacity = self.administrator.client.get_capacity().await.map_err(convert_error)?;
        Ok(capacity.available_bytes / if self.cluster.max_lost_disk_count > 1 { 3 } else { 1 })
    }

    /// Raises each disk's capacity in small steps, until the cluster offers `required_bytes`.
    async fn expand_disks(&self, required_bytes: u64) -> Result<(), Violation> {
        let cluster = self.cluster;
        cluster.recorder.count_event("space", format_args!("Expansion"));
        for _ in 0..MAX_EXPANSION_BYTES / EXPANSION_STEP_BYTES {
            for disk in cluster.machines.lock().iter().flat_map(|machine| &machine.disks) {
                disk.store.set_capacity(disk.get_usage().capacity_bytes + EXPANSION_STEP_BYTES);
            }
            cluster.executor.sleep(REPORT_DELAY).await;
            if self.fetch_offered_bytes().await? >= required_bytes {
                return Ok(());
            }
        }
        Err(Violation::FullAfterDeletion(format!(
            "{required_bytes} bytes are not offered after each disk grew by {MAX_EXPANSION_BYTES} bytes"
        )))
    }

    /// Deletes `fillers`, after which a new file must take [`RECORD_COUNT_AFTER_DELETION`] records. Those within
    /// `offered_bytes`, which were available before the fill, must fit without any change of the capacities. The
    /// workload's own files can leave a small pool less, and the rest must then fit as soon as it is offered.
    async fn check_deletion(&self, fillers: Vec<Filler>, offered_bytes: u64) -> Result<(), Violation> {
        let (cluster, client) = (self.cluster, self.administrator.client);
        let next_index = fillers.len() as u32;
        let files: Vec<_> = fillers.iter().map(|filler| filler.handle.get_id()).collect();
        for filler in fillers {
            delete_filler(client, filler).await.map_err(convert_error)?;
        }
        while has_replicas(cluster, &files) {
            cluster.executor.sleep(POLL_INTERVAL).await;
        }
        let filler = Filler::create(client, cluster, next_index, Some(Coding::Automatic))
            .await
            .map_err(convert_error)?;
        for record_index in 0..RECORD_COUNT_AFTER_DELETION {
            if record_index == offered_bytes / RECORD_BYTES {
                self.expand_disks((RECORD_COUNT_AFTER_DELETION - record_index) * RECORD_BYTES).await?;
            }
            filler
                .append_record()
                .await
                .map_err(|error| Violation::FullAfterDeletion(format!("{error:?}")))?;
        }
        delete_filler(client, filler).await.map_err(convert_error)?;
        cluster.restore_capacities().await;
        Ok(())
    }
}

async fn delete_filler(client: &Client, filler: Filler) -> Result<(), Error> {
    match filler.handle.close().await {
        Ok(()) | Err(Error::EarlierWriteFailed(_)) => {}
        Err(error) => return Err(error),
    }
    client.unlink_file(&ROOT_USER, FileId::ROOT, filler.name.as_bytes()).await
}

fn has_replicas(cluster: &Cluster, files: &[FileId]) -> bool {
    let machines = cluster.machines.lock();
    let disks = machines.iter().flat_map(|machine| &machine.disks);
    let mut replicas = disks.flat_map(|disk| disk.list_replicas(None, usize::MAX).unwrap_or_default());
    replicas.any(|stored| files.contains(&stored.identity.file))
}

fn check_drained_servers(cluster: &Cluster, names: &[String]) -> Result<(), Violation> {
    let machines = cluster.machines.lock();
    let mut drained = machines.iter().filter(|machine| names.contains(&machine.name));
    match drained.find(|machine| machine.disks.iter().any(|disk| disk.get_usage().replica_count > 0)) {
        Some(machine) => Err(Violation::DrainedServerHasData(machine.name.clone())),
        None => Ok(()),
    }
}
