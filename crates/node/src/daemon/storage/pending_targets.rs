//! Lets a storage server start without the targets that do not answer, and start again once they do.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use stripefs_engine::Store;
use stripefs_protocol::metadata::DiskHealth;
use stripefs_storage::StorageServer;

const TIMEOUT_VARIABLE: &str = "STRIPEFS_TARGET_TIMEOUT_SECONDS";
const DEFAULT_TIMEOUT_SECONDS: u32 = 20;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PendingTargets {
    timeout_seconds: u32,
    /// Each returns whether its target is usable.
    threads: Vec<(PathBuf, JoinHandle<bool>)>,
    /// Outlasts a registration, so that targets that stall together share one timeout.
    stalled_durations: BTreeMap<PathBuf, Duration>,
}

fn join_thread<T>(thread: JoinHandle<T>) -> T {
    thread.join().expect("a panic aborts the process")
}

impl PendingTargets {
    pub fn new() -> Result<Self> {
        let timeout_seconds = match std::env::var(TIMEOUT_VARIABLE) {
            Ok(text) => text.parse().with_context(|| format!("invalid {TIMEOUT_VARIABLE} {text:?}"))?,
            Err(_) => DEFAULT_TIMEOUT_SECONDS,
        };
        Ok(Self { timeout_seconds, ..Self::default() })
    }

    pub fn list_directories(&self) -> impl Iterator<Item = &PathBuf> {
        self.threads.iter().map(|(directory, _)| directory)
    }

    /// Runs `step` for all `directories` in parallel. After the timeout, and once one has succeeded, the unfinished ones
    /// become pending.
    pub fn run_step<T: Send + 'static, E: Send + 'static>(
        &mut self,
        directories: Vec<PathBuf>,
        step: impl Fn(&Path) -> Result<T, E> + Clone + Send + 'static,
    ) -> Vec<(PathBuf, Result<T, E>)> {
        let (sender, receiver) = std::sync::mpsc::channel();
        let start_thread = |(index, directory): (usize, &PathBuf)| {
            let (step, sender, path) = (step.clone(), sender.clone(), directory.clone());
            std::thread::spawn(move || {
                let result = step(&path);
                let is_usable = result.is_ok();
                _ = sender.send((index, (path, result)));
                is_usable
            })
        };
        let threads: Vec<_> = directories.iter().enumerate().map(start_thread).collect();
        let timeout = Duration::from_secs(self.timeout_seconds.into());
        let (mut results, start_time) = (BTreeMap::new(), Instant::now());
        while results.len() < directories.len()
            && let Ok((index, result)) = receiver.recv_timeout(timeout.saturating_sub(start_time.elapsed()))
        {
            results.insert(index, result);
        }
        for (_, directory) in directories.iter().enumerate().filter(|(index, _)| !results.contains_key(index))
        {
            tracing::warn!(?directory, ?timeout, "a target does not answer");
        }
        while results.len() < directories.len() && !results.values().any(|(_, result)| result.is_ok()) {
            results.extend(receiver.recv());
        }
        let threads = directories.into_iter().zip(threads).enumerate();
        self.threads
            .extend(threads.filter(|(index, _)| !results.contains_key(index)).map(|(_, thread)| thread));
        results.into_values().collect()
    }

    /// Runs `registration`, which writes to all `targets`. If one of them stalls for the timeout beside a healthy one, makes
    /// it pending, removes it from `targets` and returns `None`.
    pub async fn run_registration<T>(
        &mut self,
        targets: &mut Vec<(PathBuf, Arc<impl Store>)>,
        registration: impl Future<Output = T>,
    ) -> Option<T> {
        let index = tokio::select! {
            biased;
            result = registration => return Some(result),
            index = self.wait_for_stalled_target(targets) => index,
        };
        let (directory, store) = targets.remove(index);
        let thread = std::thread::spawn(move || {
            while store.get_health() == DiskHealth::Stalled {
                std::thread::sleep(POLL_INTERVAL);
            }
            store.get_health() != DiskHealth::Failed
        });
        self.threads.push((directory, thread));
        None
    }

    async fn wait_for_stalled_target(&mut self, targets: &[(PathBuf, Arc<impl Store>)]) -> usize {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let healths: Vec<_> = targets.iter().map(|(_, store)| store.get_health()).collect();
            for (index, (directory, _)) in targets.iter().enumerate() {
                let duration = self.stalled_durations.entry(directory.clone()).or_default();
                let is_stalled = healths[index] == DiskHealth::Stalled;
                *duration = if is_stalled { *duration + POLL_INTERVAL } else { Duration::ZERO };
                if duration.as_secs() > self.timeout_seconds.into() && healths.contains(&DiskHealth::Healthy)
                {
                    return index;
                }
            }
        }
    }

    /// Returns once a pending target is usable and no disk hangs, because `execve` waits for every thread.
    pub async fn wait_for_answers(&mut self, server: &StorageServer) {
        let mut has_usable_target = false;
        loop {
            for (directory, thread) in self.threads.extract_if(.., |(_, thread)| thread.is_finished()) {
                let is_usable = join_thread(thread);
                tracing::info!(?directory, is_usable, "a target has answered after the start");
                has_usable_target |= is_usable;
            }
            let is_stalled = server.list_stores().any(|(_, store)| store.get_health() == DiskHealth::Stalled);
            match (self.threads.is_empty(), has_usable_target) {
                (true, true) if !is_stalled => return,
                (true, false) => std::future::pending().await,
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Replaces this process by a new one. The doubled timeout keeps a slow disk from causing restarts forever.
    pub fn restart_process(&self) -> anyhow::Error {
        // Its path keeps the process's name, but is gone after an upgrade.
        let program = std::env::current_exe()
            .ok()
            .filter(|path| path.exists())
            .unwrap_or_else(|| "/proc/self/exe".into());
        let (mut command, mut arguments) = (Command::new(program), std::env::args_os());
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        command.env(TIMEOUT_VARIABLE, self.timeout_seconds.max(1).saturating_mul(2).to_string());
        anyhow::Error::new(command.exec()).context("cannot restart with the targets that have answered")
    }
}

#[cfg(test)]
mod tests {
    use stripefs_engine::MemoryStore;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_stalled_target_beside_a_healthy_one_ends_a_registration() {
        let mut pending = PendingTargets { timeout_seconds: DEFAULT_TIMEOUT_SECONDS, ..Default::default() };
        let stores = [MemoryStore::new(1), MemoryStore::new(2)];
        let mut targets = vec![("first".into(), stores[0].clone()), ("second".into(), stores[1].clone())];
        for (healths, expected) in [
            ([DiskHealth::Healthy, DiskHealth::Healthy], None),
            ([DiskHealth::Stalled, DiskHealth::Stalled], None),
            ([DiskHealth::Healthy, DiskHealth::Stalled], Some(None)),
        ] {
            stores.iter().zip(healths).for_each(|(store, health)| store.set_health(health));
            let registration = pending.run_registration(&mut targets, std::future::pending::<()>());
            assert_eq!(tokio::time::timeout(Duration::from_secs(60), registration).await.ok(), expected);
        }
        assert!(targets.iter().map(|(directory, _)| directory).eq([Path::new("first")]));
        assert!(pending.list_directories().eq([Path::new("second")]));

        stores[1].set_health(DiskHealth::Healthy);
        assert!(join_thread(pending.threads.remove(0).1));
    }

    #[tokio::test(start_paused = true)]
    async fn targets_that_stall_together_share_one_timeout() {
        let mut pending = PendingTargets { timeout_seconds: DEFAULT_TIMEOUT_SECONDS, ..Default::default() };
        let stores = [1, 2, 3].map(MemoryStore::new);
        let mut targets: Vec<_> =
            ["a", "b", "c"].map(PathBuf::from).into_iter().zip(stores.clone()).collect();
        stores[1..].iter().for_each(|store| store.set_health(DiskHealth::Stalled));
        let start_time = tokio::time::Instant::now();
        for _ in 0..2 {
            pending.run_registration(&mut targets, std::future::pending::<()>()).await;
        }
        assert!(start_time.elapsed() < Duration::from_secs(30));
        stores.iter().for_each(|store| store.set_health(DiskHealth::Healthy));
    }
}
