//! Writers that share one striped file. Writer `w` of `n` owns every `n`-th record, from record `w`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use stripefs_cli_common::progress::wait_for_drain;
use stripefs_cli_common::server_list::select_servers;
use stripefs_client::{FileId, OpenOptions, StripeCount, Striping};
use stripefs_layout::{DEFAULT_STRIPE_SIZE, MIB};
use stripefs_protocol::metadata::{ServerState, SetServerState};
use tokio::sync::oneshot;

use super::jobs::Jobs;
use crate::part::{Part, Workspace};
use crate::run_directory::FILE_MODE;
use crate::simulated_client::SimulatedClient;
use crate::workload::RecordFile;

const FILE_NAME: &str = "checkpoint";
const WRITE_CALL: &str = "checkpoint write";

/// One part's access to the shared file.
#[derive(Clone)]
struct Checkpoint {
    workspace: Workspace,
    file: FileId,
    /// Stands in for the machine's mount if there is none.
    client: SimulatedClient,
    is_stopped: Arc<AtomicBool>,
}

impl Checkpoint {
    async fn create(part: &mut Part, striping: Striping) -> Result<Self> {
        let mut file = None;
        if part.is_coordinator() {
            let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(FILE_MODE) };
            let (file_system, path) = (part.client.get_file_system(), part.directory.join(FILE_NAME));
            file = Some(part.run_with_timeout(file_system.open_file(path, &options)).await??.get_id());
        }
        Ok(Self {
            file: part.broadcast_value(file).await?,
            workspace: part.workspace.clone(),
            client: SimulatedClient::start(part.index, &part.get_client_options())?,
            is_stopped: Arc::default(),
        })
    }

    fn count_records_per_writer(&self) -> u64 {
        let settings = &self.workspace.settings;
        settings.size / settings.record_size / settings.writer_count
    }

    /// Returns the offset and the content of the write with `number`. Each pass over the file is a version.
    fn generate_record(&self, writer: u64, number: u64) -> (u64, bytes::Bytes) {
        let (settings, record_count) = (&self.workspace.settings, self.count_records_per_writer());
        let offset = (number % record_count * settings.writer_count + writer) * settings.record_size;
        (
            offset,
            self.workspace.generate_content(self.file, offset, number / record_count, settings.record_size),
        )
    }

    async fn open_file(&self) -> Option<RecordFile> {
        let Workspace { recorder, mounted_directory, .. } = &self.workspace;
        match mounted_directory {
            Some(path) => {
                recorder.time_call("open", 0, async { RecordFile::open_mounted(&path.join(FILE_NAME)) }).await
            }
            None => {
                let options = OpenOptions::for_writing();
                self.workspace
                    .open_file(&self.client.client, FILE_NAME, &options)
                    .await
                    .map(RecordFile::Library)
            }
        }
    }

    async fn verify_record(&self, file: &RecordFile, writer: u64, number: u64) -> Option<()> {
        let (offset, expected) = self.generate_record(writer, number);
        let read = file.read_record(offset, expected.len() as u64);
        self.workspace.recorder.verify_read("checkpoint read", (FILE_NAME, offset), expected, read).await
    }

    /// Returns the number of writes, or `None` if an error has left the writer's records undefined.
    async fn write_records(self, writer: u64, max_write_count: u64) -> Option<u64> {
        let (file, recorder, mut number) = (self.open_file().await?, &self.workspace.recorder, 0);
        while number < max_write_count && !self.is_stopped.load(Ordering::Relaxed) {
            // An overwrite would hide the loss of the previous version.
            if let Some(previous) = number.checked_sub(self.count_records_per_writer()) {
                self.verify_record(&file, writer, previous).await?;
            }
            let (offset, data) = self.generate_record(writer, number);
            recorder.time_call(WRITE_CALL, data.len() as u64, file.write_record(offset, data)).await?;
            number += 1;
        }
        recorder.time_call("fsync", 0, file.sync_and_close()).await?;
        Some(number)
    }

    async fn verify_records(self, writer: u64, write_count: u64) -> Option<()> {
        let file = self.open_file().await?;
        for number in write_count.saturating_sub(self.count_records_per_writer())..write_count {
            self.verify_record(&file, writer, number).await?;
        }
        Some(())
    }

    /// Returns the number of writes of each of this part's writers, once they have stopped.
    fn start_writers(
        &self,
        part: &Part,
        max_write_count: u64,
    ) -> Result<impl Future<Output = Result<Vec<Option<u64>>>> + use<>> {
        let writers = part.get_share(part.index, part.settings.writer_count);
        spawn_threads(writers.map(|writer| self.clone().write_records(writer, max_write_count)).collect())
    }

    /// Reads what the next part has written.
    async fn verify_file(&self, part: &mut Part, write_counts: Vec<Option<u64>>) -> Result<()> {
        let index = part.get_verified_index();
        let write_counts = part.exchange_values(write_counts).await?.swap_remove(index as usize);
        let writers = part.get_share(index, part.settings.writer_count).zip(write_counts);
        let readers = writers.map(|(writer, count)| self.clone().verify_records(writer, count.unwrap_or(0)));
        part.run_with_timeout(spawn_threads(readers.collect())?).await??;
        part.close_client(&self.client).await;
        Ok(())
    }
}

/// Gives each task a thread, because calls on a mount block.
fn spawn_threads<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    tasks: Vec<F>,
) -> Result<impl Future<Output = Result<Vec<T>>>> {
    let mut receivers = Vec::new();
    for task in tasks {
        let ((sender, receiver), runtime) = (oneshot::channel(), tokio::runtime::Handle::current());
        let thread = std::thread::Builder::new().spawn(move || drop(sender.send(runtime.block_on(task))));
        thread.context("cannot start a thread for a writer")?;
        receivers.push(receiver);
    }
    Ok(async { Ok(try_join_all(receivers).await?) })
}

pub async fn run_bandwidth(part: &mut Part) -> Result<()> {
    // With units of one record, the writers' current records spread over all targets.
    let stripe_size = part.settings.record_size.next_multiple_of(MIB);
    let checkpoint = Checkpoint::create(part, Striping::new(stripe_size, StripeCount::All)).await?;
    part.end_phase("prepare").await?;
    let mut writers = Box::pin(checkpoint.start_writers(part, checkpoint.count_records_per_writer())?);
    let write_counts = match tokio::time::timeout(part.get_duration(), &mut writers).await {
        Ok(result) => result?,
        Err(_) => {
            checkpoint.is_stopped.store(true, Ordering::Relaxed);
            part.run_with_timeout(writers).await??
        }
    };
    let bandwidth = part.end_phase("write").await?.compute_bandwidth(WRITE_CALL);
    part.add_figure("write_bytes_per_second", bandwidth);
    checkpoint.verify_file(part, write_counts).await?;
    part.end_phase("verify").await.map(drop)
}

async fn drain_servers(part: &Part) -> Result<()> {
    let administration = part.client.get_administration();
    let status = administration.get_status().await?;
    let servers = select_servers(&status.servers, &part.settings.drained_servers)?;
    let servers: Vec<_> = servers.iter().map(|server| server.id).collect();
    administration.call(SetServerState { servers: servers.clone(), state: ServerState::Draining }).await?;
    wait_for_drain(&administration, &servers, |_, _| {}).await
}

pub async fn run_checkpoint(part: &mut Part) -> Result<()> {
    let checkpoint = Checkpoint::create(part, part.get_shared_striping(DEFAULT_STRIPE_SIZE)).await?;
    let jobs = Jobs::start(part, 0).await?;
    let writers = checkpoint.start_writers(part, u64::MAX)?;
    tokio::time::sleep(part.get_duration()).await;
    let bandwidth = part.end_phase("write").await?.compute_bandwidth(WRITE_CALL);
    part.add_figure("write_bytes_per_second", bandwidth);
    // A drain outlasts the run, so none starts beside a load that has already failed.
    if !part.settings.drained_servers.is_empty() && bandwidth > 0.0 && part.report.count_errors() == 0 {
        let start_time = Instant::now();
        if part.is_coordinator() {
            // This ends before the other parts' wait does, so that the file is verified in any case.
            let timeout = Duration::from_secs(part.settings.timeout).mul_f64(0.9);
            let result = tokio::time::timeout(timeout, drain_servers(part)).await;
            if let Err(error) =
                result.with_context(|| format!("the drain did not end within {timeout:?}")).flatten()
            {
                part.recorder.record_error("drain", error);
            }
        }
        let drain_duration = start_time.elapsed();
        let bandwidth = part.end_phase("drain").await?.compute_bandwidth(WRITE_CALL);
        part.add_figure("write_during_drain_bytes_per_second", bandwidth);
        part.add_figure("drain_seconds", drain_duration.as_secs_f64());
    } else if !part.settings.drained_servers.is_empty() && part.is_coordinator() {
        part.recorder
            .record_error("drain", "not started, because the load has failed or has written nothing");
    }
    checkpoint.is_stopped.store(true, Ordering::Relaxed);
    let write_counts = part.run_with_timeout(writers).await??;
    checkpoint.verify_file(part, write_counts).await?;
    jobs.stop_and_verify(part).await?;
    part.end_phase("verify").await.map(drop)
}
