//! One process of a run, and the steps that it takes together with the others.

use std::ops::{Deref, Range};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_client::{
    Client, ClientOptions, File, FileId, OpenOptions, StripeCount, Striping, TrashQuery, WaitPolicy,
};
use stripefs_protocol::metadata::MAX_TRASH_BATCH_SIZE;

use super::node_usage::{NodeReports, fetch_node_reports, summarize_usage};
use super::rendezvous::Rendezvous;
use super::report::ScenarioReport;
use super::run_directory::FILE_MODE;
use super::settings::Settings;
use super::simulated_client::SimulatedClient;
use super::statistics::{Period, Recorder, STALL_LIMIT};
use crate::workload::{derive_seed, generate_block};

/// How many files one part creates, verifies or deletes at once.
pub const FILE_CONCURRENCY: usize = 32;

/// What the tasks and threads of one scenario share.
#[derive(Clone)]
pub struct Workspace {
    pub settings: Arc<Settings>,
    pub recorder: Recorder,
    /// The scenario's directory inside the cluster.
    pub directory: PathBuf,
    /// The same directory under this machine's mount.
    pub mounted_directory: Option<PathBuf>,
    /// Makes the content of every run and scenario different.
    pub seed: u64,
}

impl Workspace {
    /// Returns the content of one version of the block of `file` at `offset`.
    pub fn generate_content(&self, file: FileId, offset: u64, version: u64, size: u64) -> bytes::Bytes {
        generate_block(derive_seed(&[self.seed, file.0, offset, version]), size)
    }

    pub async fn write_block(
        &self,
        call: &'static str,
        file: &File,
        (offset, size): (u64, u64),
        version: u64,
    ) -> Option<()> {
        let data = self.generate_content(file.get_id(), offset, version, size);
        self.recorder.time_call(call, size, file.write_at(offset, data)).await
    }

    pub async fn verify_block(
        &self,
        call: &'static str,
        file: &File,
        (offset, size): (u64, u64),
        version: u64,
    ) -> Option<()> {
        let expected = self.generate_content(file.get_id(), offset, version, size);
        let subject = format!("file {}", file.get_id());
        self.recorder
            .verify_read(call, (subject, offset), expected, file.read_at(offset, size as usize))
            .await
    }

    pub async fn open_file(&self, client: &Client, name: &str, options: &OpenOptions) -> Option<File> {
        let (call, file_system) =
            (if options.create_mode.is_some() { "create" } else { "open" }, client.get_file_system());
        self.recorder.time_call(call, 0, file_system.open_file(self.directory.join(name), options)).await
    }

    pub async fn create_file(&self, client: &Client, name: &str, striping: Option<Striping>) -> Option<File> {
        self.open_file(client, name, &OpenOptions { striping, ..OpenOptions::for_creating(FILE_MODE) }).await
    }

    /// Creates a file of `block_count` blocks of version 0.
    pub async fn create_filled_file(
        &self,
        client: &Client,
        name: &str,
        striping: Option<Striping>,
        (block_count, block_size): (u64, u64),
    ) -> Option<File> {
        let file = self.create_file(client, name, striping).await?;
        let writes = (0..block_count)
            .map(|index| self.write_block("fill", &file, (index * block_size, block_size), 0));
        let results: Vec<_> = stream::iter(writes).buffer_unordered(FILE_CONCURRENCY).collect().await;
        results.into_iter().collect::<Option<()>>().map(|()| file)
    }

    pub fn get_shared_striping(&self, stripe_size: u64) -> Striping {
        Striping::new(stripe_size, StripeCount::AtMost(self.settings.stripe_count))
    }

    pub async fn close_client(&self, client: &SimulatedClient) {
        self.recorder.time_call("close session", 0, client.client.close()).await;
    }
}

pub struct Part {
    pub index: u64,
    pub count: u64,
    /// Waits through any outage. It prepares and coordinates, and runs no measured load.
    pub client: Client,
    pub client_options: ClientOptions,
    pub workspace: Workspace,
    pub rendezvous: Rendezvous,
    pub report: ScenarioReport,
    /// From the end of the previous phase. Only an administrator in part 0 collects them.
    pub node_reports: Option<NodeReports>,
}

impl Deref for Part {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Part {
    /// Part 0 creates shared files, administers the cluster, and prints the result.
    pub fn is_coordinator(&self) -> bool {
        self.index == 0
    }

    /// Returns the share of `0..total` that belongs to the part with `index`.
    pub fn get_share(&self, index: u64, total: u64) -> Range<u64> {
        total * index / self.count..total * (index + 1) / self.count
    }

    /// Returns the index of the part whose writes this part verifies.
    pub fn get_verified_index(&self) -> u64 {
        (self.index + 1) % self.count
    }

    pub fn get_duration(&self) -> Duration {
        Duration::from_secs(self.settings.duration)
    }

    pub fn get_client_options(&self) -> ClientOptions {
        ClientOptions { wait_policy: WaitPolicy::Timeout, ..self.client_options.clone() }
    }

    /// Starts this part's share of `--clients`.
    pub fn start_clients(&self) -> Result<Vec<SimulatedClient>> {
        let options = self.get_client_options();
        let indexes = self.get_share(self.index, self.settings.client_count);
        indexes.map(|index| SimulatedClient::start(index, &options)).collect()
    }

    /// Fails after `--timeout`, because a mount and [`Self::client`] wait for as long as an outage lasts.
    pub async fn run_with_timeout<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let timeout = self.settings.timeout;
        let result = tokio::time::timeout(Duration::from_secs(timeout), future).await;
        result.with_context(|| format!("a step did not finish within --timeout {timeout}"))
    }

    /// Runs one task for each item, all at once. Omits the tasks that have recorded an error.
    pub async fn run_tasks<I, T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
        &self,
        items: impl IntoIterator<Item = I>,
        create_task: impl Fn(Workspace, I) -> F,
    ) -> Result<Vec<T>> {
        let tasks = items.into_iter().map(|item| tokio::spawn(create_task(self.workspace.clone(), item)));
        let outputs = self.run_with_timeout(futures::future::try_join_all(tasks)).await??;
        Ok(outputs.into_iter().flatten().collect())
    }

    pub async fn exchange_values<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        self.rendezvous.exchange_values(value).await
    }

    /// Returns the value of the one part that passes `Some`.
    pub async fn broadcast_value<T: Serialize + DeserializeOwned>(&mut self, value: Option<T>) -> Result<T> {
        self.exchange_values(value).await?.into_iter().flatten().next().context("no part sent a value")
    }

    /// Waits for all parts, and returns the calls that they have finished since the previous phase.
    pub async fn end_phase(&mut self, name: &'static str) -> Result<Period> {
        self.exchange_values(()).await?;
        let period = self.recorder.take_period();
        if let Some(reports) = &mut self.node_reports {
            // During an outage of the metadata service, the phase gets no figures for the nodes.
            let result =
                tokio::time::timeout(STALL_LIMIT, fetch_node_reports(&self.client.get_administration()))
                    .await;
            let start = std::mem::replace(reports, result.ok().and_then(Result::ok).unwrap_or_default());
            self.report.nodes.extend(
                summarize_usage(&start, reports).into_iter().map(|(role, usage)| (name, role, usage)),
            );
        }
        let period = Period::merge_periods(self.exchange_values(period).await?);
        self.report.phases.push((name, period.clone()));
        Ok(period)
    }

    pub fn add_figure(&mut self, name: impl Into<String>, value: f64) {
        self.report.figures.push((name.into(), value));
    }

    /// Removes the scenario's directory, which has no subdirectories, and deletes its files from the trash.
    pub async fn remove_directory(&self) -> Result<()> {
        let (user, file_system) = (stripefs_client::get_current_user(), self.client.get_file_system());
        let directory = file_system.get_attributes(&self.directory).await?.file;
        let entries = file_system.list_directory(&self.directory).await?;
        let removals = entries.iter().map(|entry| self.client.unlink_file(&user, directory, &entry.name.0));
        stream::iter(removals).buffer_unordered(8 * FILE_CONCURRENCY).try_collect::<()>().await?;
        file_system.remove_entry(&self.directory).await?;
        let mut query = TrashQuery { removed_directory: Some(directory), ..TrashQuery::default() };
        // Otherwise they would evict the user's other files. A cluster may have no trash.
        while let Ok(page) = self.client.list_trash(&user, directory, query).await {
            for batch in page.entries.chunks(MAX_TRASH_BATCH_SIZE) {
                self.client.discard_trash(&user, batch.iter().map(|entry| entry.file).collect()).await?;
            }
            query.after = page.next;
            if page.next.is_none() {
                break;
            }
        }
        Ok(())
    }
}
