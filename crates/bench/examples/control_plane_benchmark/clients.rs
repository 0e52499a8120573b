//! The process of one group of clients. It answers each line of standard input with one line.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stripefs_client::{
    Bytes, Client, File, LockFamily, LockKind, LockRequest, OpenOptions, get_current_user,
};
use stripefs_layout::{FileId, KIB};
use stripefs_node::configuration::Configuration;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

pub const GROUP_SIZE: usize = 100;
pub const SHARED_PATH: &str = "/shared";
pub const STRIPE_COUNT: u64 = 32;
pub const STRIPE_SIZE: u64 = 64 * KIB;
pub const BLOCK_SIZE: u64 = 4 * KIB;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Operation {
    Open,
    Read,
    Write,
    Stat,
    Lock,
    /// Creates and writes a file in the directory that all clients have looked into.
    Create,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    RunOnce(Operation),
    /// Each client repeats the operation at this mean interval.
    Repeat(Operation, Duration),
    /// Ends the repetitions, and is answered with the [`Totals`] since the last one.
    Report,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Totals {
    pub call_count: u64,
    pub slowest_call: Duration,
    pub error_count: u64,
    pub last_error: Option<String>,
}

struct Job {
    index: u64,
    client: Client,
    file: OnceCell<File>,
    totals: Arc<Mutex<Totals>>,
}

impl Job {
    async fn run_operation(&self, operation: Operation) -> stripefs_client::Result<()> {
        let (user, options) = (get_current_user(), OpenOptions::for_creating(0o644));
        let open_options = OpenOptions::for_writing();
        let file = self.file.get_or_try_init(|| self.client.open_path(&user, SHARED_PATH, &open_options));
        let file = file.await?;
        let offset = (self.index % STRIPE_COUNT) * STRIPE_SIZE;
        let block = Bytes::from_static(&[1; BLOCK_SIZE as usize]);
        match operation {
            Operation::Open => Ok(()),
            Operation::Read => file.read_at(offset, block.len()).await.map(drop),
            Operation::Write => file.write_at(offset, block).await,
            Operation::Stat => self.client.get_attributes(FileId::ROOT).await.map(drop),
            Operation::Lock => {
                let (family, kind, range) =
                    (LockFamily::Fcntl, LockKind::Exclusive, self.index..self.index + 1);
                file.set_lock(LockRequest { owner: 0, pid: 0, family, kind, range }).await
            }
            Operation::Create => {
                let path = format!("/{:x}", rand::random::<u64>());
                self.client.open_path(&user, path, &options).await?.write_at(0, block).await
            }
        }
    }

    async fn time_operation(&self, operation: Operation) {
        let start_time = Instant::now();
        let result = self.run_operation(operation).await;
        let mut totals = self.totals.lock().expect("a panic ends the process");
        totals.call_count += 1;
        totals.slowest_call = totals.slowest_call.max(start_time.elapsed());
        if let Err(error) = result {
            (totals.error_count, totals.last_error) = (totals.error_count + 1, Some(error.to_string()));
        }
    }

    async fn repeat_operation(
        self: Arc<Self>,
        operation: Operation,
        interval: Duration,
        end: Arc<OnceCell<()>>,
    ) {
        while !end.initialized() {
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.0..2.0))).await;
            self.time_operation(operation).await;
        }
    }
}

pub async fn run_group(directory: &Path, group_index: usize, enables_cache: bool) -> Result<()> {
    let mut options = Configuration::load(directory)?.get_client_options()?;
    options.mount_point = enables_cache.then(|| "/mnt".into());
    let (mut jobs, totals) = (Vec::new(), Arc::<Mutex<Totals>>::default());
    for index in group_index * GROUP_SIZE..(group_index + 1) * GROUP_SIZE {
        let client = Client::connect(&options).await?;
        if enables_cache {
            client.enable_cache();
        }
        jobs.push(Arc::new(Job {
            index: index as u64,
            client,
            file: OnceCell::new(),
            totals: totals.clone(),
        }));
    }
    println!("null");
    let (mut repetitions, mut end) = (JoinSet::new(), Arc::<OnceCell<()>>::default());
    while let Some(line) = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await? {
        let mut answer = None;
        match serde_json::from_str(&line?)? {
            Order::RunOnce(operation) => {
                drop(join_all(jobs.iter().map(|job| job.time_operation(operation))).await)
            }
            Order::Repeat(operation, interval) => {
                for job in &jobs {
                    repetitions.spawn(job.clone().repeat_operation(operation, interval, end.clone()));
                }
            }
            Order::Report => {
                std::mem::take(&mut end).set(())?;
                std::mem::take(&mut repetitions).join_all().await;
                answer = Some(std::mem::take(&mut *totals.lock().expect("a panic ends the process")));
            }
        }
        println!("{}", serde_json::to_string(&answer)?);
    }
    Ok(())
}
