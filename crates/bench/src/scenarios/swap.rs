//! Migrates a file whose layout lock all clients hold, while some of them are paused.
//!
//! Paused clients run on a runtime with one thread, which then blocks: like a stopped process, they send
//! nothing, read no socket and run no timer.

use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures::future::join_all;
use stripefs_client::{ClientOptions, File, Generation, Placement, Timestamp};
use stripefs_protocol::metadata::GetLayoutLocks;
use stripefs_protocol::timing::SESSION_POLL_INTERVAL;
use tokio::sync::oneshot;

use super::open::{Holder, create_shared_file, get_record_range};
use super::wait_for_migrations;
use crate::part::{Part, Workspace};
use crate::simulated_client::SimulatedClient;
use crate::statistics::{STALL_LIMIT, get_unix_time};

/// Every client whose index is a multiple of this is paused.
const PAUSE_STRIDE: u64 = 30;
const REVOCATION_POLL_INTERVAL: Duration = Duration::from_millis(2);

fn is_paused(index: u64) -> bool {
    index.is_multiple_of(PAUSE_STRIDE)
}

/// Reads and writes with the old layout. Returns the stale requests that were sent, and that were accepted.
async fn wake_holder(workspace: &Workspace, holder: &Holder, generation: Generation) -> (u64, u64) {
    let Holder { client, file } = holder;
    client.set_current_generation(generation);
    // A live client has rewritten that record since the swap.
    let live_index = if client.index == 0 { 1 } else { client.index - 1 };
    tokio::join!(
        workspace.verify_block("stale read", file, get_record_range(live_index), 1),
        workspace.write_block("stale write", file, get_record_range(client.index), 1)
    );
    workspace.close_client(client).await;
    let counters = client.get_counters();
    (counters.stale_count.load(Ordering::Relaxed), counters.accepted_stale_count.load(Ordering::Relaxed))
}

struct PausedClients {
    wake_sender: mpsc::Sender<Generation>,
    counts: oneshot::Receiver<Vec<(u64, u64)>>,
}

impl PausedClients {
    /// Returns once the clients have opened the file and are paused.
    async fn start(workspace: Workspace, options: ClientOptions, indexes: Vec<u64>) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (wake_sender, wake_receiver) = mpsc::channel();
        let ((pause_sender, pause_receiver), (count_sender, counts)) =
            (oneshot::channel(), oneshot::channel());
        let run_clients = async move {
            let clients: Result<Vec<_>> =
                indexes.iter().map(|&index| SimulatedClient::start(index, &options)).collect();
            let holders = match clients {
                Ok(clients) => {
                    join_all(clients.into_iter().map(|client| Holder::open(workspace.clone(), client))).await
                }
                Err(error) => return drop(pause_sender.send(Err(error))),
            };
            let _ = pause_sender.send(Ok(()));
            let Ok(generation) = wake_receiver.recv() else { return };
            let wakes = holders.iter().flatten().map(|holder| wake_holder(&workspace, holder, generation));
            let _ = count_sender.send(join_all(wakes).await);
        };
        std::thread::Builder::new().spawn(move || runtime.block_on(run_clients))?;
        pause_receiver.await??;
        Ok(Self { wake_sender, counts })
    }

    async fn wake_clients(self, generation: Generation) -> Result<Vec<(u64, u64)>> {
        self.wake_sender.send(generation)?;
        Ok(self.counts.await?)
    }
}

/// Returns the Unix time at which the last of `holders`, which make no calls, has replaced its layout.
async fn wait_for_revocations(holders: &[Holder], old_generation: Generation) -> Duration {
    for holder in holders {
        while holder.file.get_generation() <= old_generation {
            tokio::time::sleep(REVOCATION_POLL_INTERVAL).await;
        }
    }
    get_unix_time()
}

fn convert_time(time: Timestamp) -> Option<Duration> {
    SystemTime::from(time).duration_since(SystemTime::UNIX_EPOCH).ok()
}

/// Returns the new generation, and the leader's Unix times of the swap's proposal and the migration's end.
async fn migrate_file(part: &Part, file: &File) -> Result<(Generation, Duration, Duration)> {
    let administration = part.client.get_administration();
    let id = administration.start_migration(file.get_id(), Placement::default(), None).await?;
    let report = wait_for_migrations(&administration, &[id]).await?.swap_remove(0);

    let get_swap =
        || Some((report.new_generation?, convert_time(report.swap_time?)?, convert_time(report.end_time?)?));
    get_swap().context("the file did not move, because the cluster has no other server for it")
}

pub async fn run_swap(part: &mut Part) -> Result<()> {
    let file = create_shared_file(part).await?;
    let old_generation = part.broadcast_value(file.as_ref().map(File::get_generation)).await?;
    let mut clients = part.start_clients()?;
    let paused_indexes =
        clients.extract_if(.., |client| is_paused(client.index)).map(|client| client.index).collect();
    let holders = part.run_tasks(clients, Holder::open).await?;
    part.end_phase("open").await?;
    let paused_clients =
        PausedClients::start(part.workspace.clone(), part.get_client_options(), paused_indexes).await?;
    part.end_phase("pause").await?;

    let migration = async {
        match &file {
            Some(file) => migrate_file(part, file).await.map(Some).context("cannot migrate the file"),
            None => Ok(None),
        }
    };
    let revocations =
        async { Ok((!holders.is_empty()).then_some(wait_for_revocations(&holders, old_generation).await)) };
    let (swap, revocation_time) =
        part.run_with_timeout(async { tokio::try_join!(migration, revocations) }).await??;
    let (generation, swap_time, end_time) = part.broadcast_value(swap).await?;
    let revocation_time =
        part.exchange_values(revocation_time).await?.into_iter().flatten().max().unwrap_or(swap_time);
    for (name, time) in [("all_objects_refuse_ms", end_time), ("all_live_locks_revoked_ms", revocation_time)]
    {
        part.add_figure(name, time.saturating_sub(swap_time).as_secs_f64() * 1000.0);
    }
    if let Some(file) = &file {
        let administration = part.client.get_administration();
        // The acknowledgements follow the new layouts, with the clients' next renewals.
        tokio::time::sleep(SESSION_POLL_INTERVAL).await;
        let locks =
            part.run_with_timeout(administration.call(GetLayoutLocks { file: file.get_id() })).await??;
        if let Some(time) = locks.last_revocation_time.and_then(convert_time) {
            part.add_figure(
                "last_revocation_acknowledged_ms",
                time.saturating_sub(swap_time).as_secs_f64() * 1000.0,
            );
        }
        part.add_figure("unacknowledged_revocations", locks.outdated_holder_count as f64);
    }
    if part.is_coordinator() && end_time.saturating_sub(swap_time) > STALL_LIMIT {
        part.recorder.record_error("swap", format_args!("the swap took more than {STALL_LIMIT:?}"));
    }
    let rewrite_record = async |workspace: Workspace, holder: Holder| {
        workspace
            .write_block("write", &holder.file, get_record_range(holder.client.index), 1)
            .await
            .map(|()| holder)
    };
    let holders = part.run_tasks(holders, rewrite_record).await?;
    part.end_phase("swap").await?;

    let counts = part.run_with_timeout(paused_clients.wake_clients(generation)).await??;
    if let Some((_, accepted_count)) = counts.iter().find(|(_, accepted_count)| *accepted_count > 0) {
        part.recorder
            .record_error("swap", format_args!("{accepted_count} stale requests of a client were accepted"));
    }
    let counts = part.exchange_values(counts).await?.concat();
    part.add_figure("paused_clients", counts.len() as f64);
    part.add_figure("stale_requests", counts.iter().map(|counts| counts.0).sum::<u64>() as f64);
    part.add_figure("accepted_stale_requests", counts.iter().map(|counts| counts.1).sum::<u64>() as f64);
    part.end_phase("wake").await?;

    // Each client reads its predecessor's record and its successor's, which covers those of the paused clients.
    let verify_neighbors = async |workspace: Workspace, holder: Holder| {
        let count = workspace.settings.client_count;
        for index in [holder.client.index + count - 1, holder.client.index + 1] {
            workspace.verify_block("verify", &holder.file, get_record_range(index % count), 1).await?;
        }
        Holder::close(workspace, holder).await
    };
    part.run_tasks(holders, verify_neighbors).await?;
    part.end_phase("verify").await.map(drop)
}
