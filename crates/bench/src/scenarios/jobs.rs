//! Other users' jobs: simulated clients with skewed rates, files and ranges.
//!
//! Each client reads a shared data set, rewrites and reads a private file, and creates and deletes files.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use stripefs_client::{File, LockFamily, LockKind, LockRequest, OpenOptions, StripeCount, Striping};
use stripefs_layout::{KIB, MIB};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::part::{Part, Workspace};
use crate::simulated_client::SimulatedClient;

/// Starts the name of every call that counts toward the jobs' throughput.
pub const CALL_PREFIX: &str = "job ";
const BLOCK_SIZE: u64 = 64 * KIB;
const PRIVATE_BLOCK_COUNT: usize = 8;
const SHARED_BLOCK_COUNT: u64 = 64;
const SHARED_STRIPE_COUNT: u32 = 4;
const CLIENTS_PER_SHARED_FILE: u64 = 32;

/// Returns an index below `count`. The first 1% get 22% of the draws, and the first 12.5% get half.
fn draw_skewed_index(count: u64) -> u64 {
    (rand::random::<f64>().powi(3) * count as f64) as u64
}

/// Takes a lock, or takes it again. That fails if the client's session has expired since the first time.
pub async fn check_session(workspace: &Workspace, client: &SimulatedClient, file: &File) -> Option<()> {
    let range = client.index..client.index + 1;
    let request =
        LockRequest { owner: 0, pid: 0, family: LockFamily::Fcntl, kind: LockKind::Exclusive, range };
    let check = async { file.set_lock(request).await.and_then(|()| file.check_locks()) };
    workspace.recorder.time_call("lock", 0, check).await
}

struct Job {
    workspace: Workspace,
    client: SimulatedClient,
    private_file: File,
    /// The version of each block of `private_file`, and whether that version has been read.
    blocks: [(u64, bool); PRIVATE_BLOCK_COUNT],
    shared_files: BTreeMap<u64, File>,
}

fn count_shared_files(workspace: &Workspace) -> u64 {
    workspace.settings.client_count.div_ceil(CLIENTS_PER_SHARED_FILE)
}

impl Job {
    async fn prepare(workspace: Workspace, client: SimulatedClient) -> Option<Self> {
        let (name, blocks) = (format!("private-{}", client.index), (PRIVATE_BLOCK_COUNT as u64, BLOCK_SIZE));
        // Jobs do not all start in the same instant, and `open` measures that case.
        tokio::time::sleep(Duration::from_millis(client.index)).await;
        let private_file = workspace.create_filled_file(&client.client, &name, None, blocks).await?;
        check_session(&workspace, &client, &private_file).await?;
        Some(Self {
            workspace,
            client,
            private_file,
            blocks: Default::default(),
            shared_files: BTreeMap::new(),
        })
    }

    async fn read_shared_block(&mut self) -> Option<()> {
        let index = draw_skewed_index(count_shared_files(&self.workspace));
        let file = match self.shared_files.entry(index) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (name, options) = (format!("shared-{index}"), OpenOptions::for_reading());
                entry.insert(self.workspace.open_file(&self.client.client, &name, &options).await?)
            }
        };
        let offset = draw_skewed_index(SHARED_BLOCK_COUNT) * BLOCK_SIZE;
        self.workspace.verify_block("job read", file, (offset, BLOCK_SIZE), 0).await
    }

    /// Alternates reads and writes of a block, so that every version is verified.
    async fn access_private_block(&mut self, call: &'static str, index: usize) -> Option<()> {
        let ((version, is_verified), range) = (self.blocks[index], (index as u64 * BLOCK_SIZE, BLOCK_SIZE));
        self.blocks[index] = (version + u64::from(is_verified), !is_verified);
        if is_verified {
            self.workspace.write_block("job write", &self.private_file, range, version + 1).await
        } else {
            self.workspace.verify_block(call, &self.private_file, range, version).await
        }
    }

    async fn use_temporary_file(&self) -> Option<()> {
        let (workspace, name, range) =
            (&self.workspace, format!("temporary-{}", self.client.index), (0, 4 * KIB));
        let file = workspace.create_file(&self.client.client, &name, None).await?;
        workspace.write_block("job write", &file, range, 0).await?;
        workspace.verify_block("job read", &file, range, 0).await?;
        let removal = self.client.file_system.remove_entry(workspace.directory.join(name));
        workspace.recorder.time_call("unlink", 0, removal).await
    }

    async fn make_call(&mut self) -> Option<()> {
        match rand::random_range(0..100) {
            0..45 => self.read_shared_block().await,
            45..90 => {
                self.access_private_block("job read", draw_skewed_index(PRIVATE_BLOCK_COUNT as u64) as usize)
                    .await
            }
            90..99 => {
                let query = self.private_file.get_attributes();
                self.workspace.recorder.time_call("stat", 0, query).await.map(drop)
            }
            _ => self.use_temporary_file().await,
        }
    }

    /// Makes `rate` calls per second, or without a rate as many as it can. Stops at its first error, after
    /// which its file's content is undefined.
    async fn run_until_stopped(
        mut self,
        rate: Option<f64>,
        mut is_stopped: watch::Receiver<bool>,
    ) -> Option<Self> {
        while !*is_stopped.borrow() {
            let delay = rate.map(|rate| Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate));
            match delay {
                Some(delay) if tokio::time::timeout(delay, is_stopped.changed()).await.is_ok() => break,
                _ => self.make_call().await?,
            }
        }
        Some(self)
    }

    async fn verify_and_close(mut self) -> Option<()> {
        for index in 0..PRIVATE_BLOCK_COUNT {
            if !self.blocks[index].1 {
                self.access_private_block("verify", index).await?;
            }
        }
        check_session(&self.workspace, &self.client, &self.private_file).await?;
        self.workspace.close_client(&self.client).await;
        Some(())
    }
}

pub struct Jobs {
    is_stopped: Arc<watch::Sender<bool>>,
    tasks: Vec<JoinHandle<Option<Job>>>,
}

impl Jobs {
    /// Ends the phase "prepare", and starts the jobs. Of all clients, `saturating_count` never pause.
    pub async fn start(part: &mut Part, saturating_count: u64) -> Result<Self> {
        let indexes = part.get_share(part.index, count_shared_files(part));
        let create_shared_files = async {
            for index in indexes {
                let striping = Some(Striping::new(MIB, StripeCount::AtMost(SHARED_STRIPE_COUNT)));
                let (name, blocks) = (format!("shared-{index}"), (SHARED_BLOCK_COUNT, BLOCK_SIZE));
                part.create_filled_file(&part.client, &name, striping, blocks).await;
            }
        };
        part.run_with_timeout(create_shared_files).await?;
        let jobs = part.run_tasks(part.start_clients()?, Job::prepare).await?;
        part.end_phase("prepare").await?;

        let is_stopped = Arc::new(watch::Sender::new(false));
        let saturating_count = part.get_share(part.index, saturating_count).count();
        // One client in ten makes 55% of the calls.
        let get_rate =
            |job: &Job| part.settings.call_rate as f64 * if job.client.index % 10 == 9 { 5.5 } else { 0.5 };
        let tasks = jobs.into_iter().enumerate().map(|(index, job)| {
            let rate = (index >= saturating_count).then(|| get_rate(&job));
            tokio::spawn(job.run_until_stopped(rate, is_stopped.subscribe()))
        });
        Ok(Self { tasks: tasks.collect(), is_stopped })
    }

    /// Stops the jobs, which then verify their files and their sessions.
    pub async fn stop_and_verify(self, part: &Part) -> Result<()> {
        self.is_stopped.send_replace(true);
        let jobs = part.run_with_timeout(futures::future::try_join_all(self.tasks)).await??;
        part.run_tasks(jobs.into_iter().flatten(), |_, job| job.verify_and_close()).await.map(drop)
    }
}
