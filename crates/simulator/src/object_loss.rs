//! Loses all copies of an object during each operation on a file.

use std::time::Duration;

use stripefs_client::{AccessMode, Client, Error, File, FileId};
use stripefs_layout::{Coding, Placement, StripeCount, Striping, StripingChange};
use stripefs_protocol::metadata::{
    ArchiveAction, GetMigrations, MigrationPhase, ServerState, SetServerState,
};

use crate::Violation;
use crate::cluster::Cluster;
use crate::history::{CELL_SIZE, Cell, STRIPE_SIZE, encode_cells};
use crate::platform::Host;
use crate::scenario::PROGRESS_TIMEOUT;
use crate::workload::{READ_WRITE_MASK, ROOT_USER};

const FILE_NAME: &[u8] = b"lost";
const UNIT_COUNT: u64 = 6;
const CELLS_PER_UNIT: Cell = (STRIPE_SIZE / CELL_SIZE as u64) as Cell;
/// Keeps an operation running until the loss.
const BANDWIDTH_LIMIT: u64 = STRIPE_SIZE;
/// Covers the registrations, and the failovers of the other objects.
const DETECTION_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Write,
    Seal,
    Truncate,
    Migration,
    Restripe,
    Archive,
    Release,
    Restore,
}

const OPERATIONS: [Operation; 8] = {
    use Operation::*;
    [Write, Seal, Truncate, Migration, Restripe, Archive, Release, Restore]
};

fn encode_unit(index: u64) -> bytes::Bytes {
    let first_cell = 1 + index as Cell * CELLS_PER_UNIT;
    encode_cells(first_cell..first_cell + CELLS_PER_UNIT)
}

fn convert_error(error: Error) -> Violation {
    Violation::UnexpectedError(format!("around the loss of an object: {error:?}"))
}

/// No other file may have data, because whole disks are lost.
pub(crate) struct LossRound<'a> {
    pub cluster: &'a std::sync::Arc<Cluster>,
    pub client: &'a Client,
}

impl LossRound<'_> {
    pub async fn run_round(&self) -> Result<(), Violation> {
        let (cluster, random) = (self.cluster, self.cluster.get_random());
        let operation = *random.choose_item(&OPERATIONS);
        cluster.recorder.count_event("object loss", format_args!("{operation:?}"));
        let writer = cluster
            .require_progress("a new file", PROGRESS_TIMEOUT, self.prepare_file(operation))
            .await?
            .map_err(convert_error)?;
        let file = writer.get_id();
        let loss = async {
            cluster.sleep_randomly(0.5..6000.0).await;
            self.lose_object(file);
            cluster.executor.sleep(DETECTION_DELAY).await;
        };
        // The loss may fail it, but must not make it wait.
        let start = cluster.require_progress(
            "an operation",
            PROGRESS_TIMEOUT,
            self.start_operation(&writer, operation),
        );
        _ = tokio::join!(start, loss).0?;

        self.check_reads(file, false).await?;
        if cluster.list_file_records()[&file].get_clean_copy().is_some() {
            let release = self.run_action(file, ArchiveAction::Release);
            let phase = cluster.require_progress("a recovery", PROGRESS_TIMEOUT, release).await?;
            if phase != Ok(MigrationPhase::Finished) {
                return Err(Violation::UnexpectedError(format!(
                    "the recovery after {operation:?}: {phase:?}"
                )));
            }
            cluster.recorder.count_event("object loss", format_args!("Recovery"));
            self.check_reads(file, true).await?;
        }
        _ = writer.close().await;
        self.client.unlink_file(&ROOT_USER, FileId::ROOT, FILE_NAME).await.map(drop).map_err(convert_error)
    }

    async fn prepare_file(&self, operation: Operation) -> Result<File, Error> {
        let (random, administration) = (self.cluster.get_random(), self.client.get_administration());
        // The drains may have left too few failure domains for a new file.
        let servers = administration.get_status().await?.servers.into_iter();
        let servers =
            servers.filter(|server| server.state == ServerState::Draining).map(|server| server.id).collect();
        administration.call(SetServerState { servers, state: ServerState::Active }).await?;
        let stripe_count = StripeCount::AtMost(random.draw_number(2..=4));
        let striping = Some(Striping {
            coding: Coding::Disabled,
            copy_count: self.cluster.max_lost_disk_count + 1,
            ..Striping::new(STRIPE_SIZE, stripe_count)
        });
        let (writer, _) = self
            .client
            .create_file(&ROOT_USER, FileId::ROOT, FILE_NAME, 0o666, striping, AccessMode::ReadWrite)
            .await?;
        for index in 0..UNIT_COUNT {
            writer.write_at(index * STRIPE_SIZE, encode_unit(index)).await?;
        }
        if matches!(operation, Operation::Release | Operation::Restore) || random.draw_bool(0.5) {
            self.run_action(writer.get_id(), ArchiveAction::Archive).await?;
        }
        if operation == Operation::Restore {
            self.run_action(writer.get_id(), ArchiveAction::Release).await?;
        }
        Ok(writer)
    }

    /// None of them changes the content.
    async fn start_operation(&self, writer: &File, operation: Operation) -> Result<(), Error> {
        let (administration, file, limit) =
            (self.client.get_administration(), writer.get_id(), Some(BANDWIDTH_LIMIT));
        let (change, placement) = (StripingChange::default(), Placement::default());
        match operation {
            Operation::Write => writer.write_at(0, encode_unit(0)).await,
            Operation::Seal => writer.close().await,
            Operation::Truncate => writer.set_size(UNIT_COUNT * STRIPE_SIZE).await,
            Operation::Migration => administration.start_migration(file, placement, limit).await.map(drop),
            Operation::Restripe => {
                administration.start_conversion(file, change, placement, limit).await.map(drop)
            }
            Operation::Archive => {
                administration.start_archive_action(file, ArchiveAction::Archive, limit).await.map(drop)
            }
            Operation::Release => {
                administration.start_archive_action(file, ArchiveAction::Release, limit).await.map(drop)
            }
            Operation::Restore => self.client.start_restore(file, limit).await.map(drop),
        }
    }

    async fn run_action(&self, file: FileId, action: ArchiveAction) -> Result<MigrationPhase, Error> {
        let administration = self.client.get_administration();
        let ids = vec![administration.start_archive_action(file, action, None).await?];
        loop {
            let report =
                administration.call(GetMigrations { ids: ids.clone(), waits: true }).await?.remove(0);
            if report.phase.has_ended() {
                return Ok(report.phase);
            }
        }
    }

    /// Replaces each disk with a replica of one object, which may be frozen, by an empty one.
    fn lose_object(&self, file: FileId) {
        let cluster = self.cluster;
        let objects = cluster.list_file_records()[&file].objects.clone();
        if objects.is_empty() {
            return;
        }
        let replicas = &cluster.get_random().choose_item(&objects).replicas;
        let has_replica = |disk: &crate::platform::Disk| {
            let stored = stripefs_engine::Store::list_replicas(disk, None, usize::MAX).unwrap_or_default();
            stored.iter().any(|stored| replicas.iter().any(|replica| replica.id == stored.replica))
        };
        let machines = cluster.machines.lock().clone();
        for (index, machine) in machines.iter().enumerate() {
            let disk_indexes =
                Vec::from_iter((0..machine.disks.len()).filter(|&index| has_replica(&machine.disks[index])));
            if !disk_indexes.is_empty() {
                cluster.crash_host(Host::Storage(index));
                for disk_index in disk_indexes {
                    cluster.machines.lock()[index].disks[disk_index] = cluster.create_disk(index);
                }
                cluster.start_storage(index);
            }
        }
    }

    /// Each read returns the right bytes or `EIO`, and the latter only if its object or its source is damaged.
    async fn check_reads(&self, file: FileId, is_recovered: bool) -> Result<(), Violation> {
        let cluster = self.cluster;
        let open = self.client.open_file(&ROOT_USER, file, READ_WRITE_MASK);
        let reader = cluster
            .require_progress("an open after a loss", PROGRESS_TIMEOUT, open)
            .await?
            .map_err(convert_error)?;
        for index in 0..UNIT_COUNT {
            let read = reader.read_at(index * STRIPE_SIZE, STRIPE_SIZE as usize);
            let result = cluster.require_progress("a read after a loss", PROGRESS_TIMEOUT, read).await?;
            let record = &cluster.list_file_records()[&file];
            let owner = record.get_layout().get_unit(index * STRIPE_SIZE).and_then(|unit| unit.object);
            let may_be_lost = record.objects.iter().any(|object| {
                (Some(object.id) == owner || object.freeze.is_some()) && !object.damage.is_empty()
            });
            match result {
                Ok(data) if data == encode_unit(index) => {}
                Ok(_) => return Err(Violation::TornData(format!("unit {index} after a loss"))),
                Err(error) if may_be_lost && !is_recovered && !error.is_retryable() => {}
                Err(error) => return Err(convert_error(error)),
            }
        }
        reader.close().await.map_err(convert_error)
    }
}
