//! All clients open one file at once. They then keep calling the metadata service, so that a change of its
//! leader in that phase makes all of them reconnect.

use std::time::{Duration, Instant};

use anyhow::Result;
use stripefs_client::{File, OpenOptions};
use stripefs_layout::{KIB, STRIPE_SIZE_ALIGNMENT};

use super::jobs::check_session;
use crate::part::{Part, Workspace};
use crate::simulated_client::SimulatedClient;

pub const FILE_NAME: &str = "shared";
const RECORD_SIZE: u64 = 16 * KIB;

/// A client that holds the shared file open.
pub struct Holder {
    pub client: SimulatedClient,
    pub file: File,
}

/// Returns the offset and the size of the record that belongs to the client with `index`.
pub fn get_record_range(index: u64) -> (u64, u64) {
    (index * RECORD_SIZE, RECORD_SIZE)
}

/// Ends the phase "prepare". Part 0 gets a handle of the file, which has one record for each client.
pub async fn create_shared_file(part: &mut Part) -> Result<Option<File>> {
    let mut file = None;
    if part.is_coordinator() {
        let striping = Some(part.get_shared_striping(STRIPE_SIZE_ALIGNMENT));
        let records = (part.settings.client_count, RECORD_SIZE);
        file = part
            .run_with_timeout(part.create_filled_file(&part.client, FILE_NAME, striping, records))
            .await?;
    }
    part.end_phase("prepare").await?;
    Ok(file)
}

impl Holder {
    /// Opens the file, and verifies the client's record.
    pub async fn open(workspace: Workspace, client: SimulatedClient) -> Option<Self> {
        let file = workspace.open_file(&client.client, FILE_NAME, &OpenOptions::for_writing()).await?;
        workspace.verify_block("read", &file, get_record_range(client.index), 0).await?;
        Some(Self { client, file })
    }

    pub async fn close(workspace: Workspace, holder: Self) -> Option<()> {
        workspace.close_client(&holder.client).await;
        Some(())
    }

    async fn query_metadata(self, workspace: Workspace, end_time: Instant) -> Option<Self> {
        let interval = Duration::from_secs(1) / workspace.settings.call_rate as u32;
        tokio::time::sleep(interval.mul_f64(rand::random())).await;
        while Instant::now() < end_time {
            let query = self.client.client.get_attributes(stripefs_client::FileId::ROOT);
            workspace.recorder.time_call("stat", 0, query).await;
            tokio::time::sleep(interval).await;
        }
        Some(self)
    }
}

pub async fn run_open(part: &mut Part) -> Result<()> {
    let clients = part.start_clients()?;
    let _file = create_shared_file(part).await?;
    let holders = part.run_tasks(clients, Holder::open).await?;
    part.end_phase("open").await?;
    let lock_file = async |workspace: Workspace, holder: Holder| {
        check_session(&workspace, &holder.client, &holder.file).await.map(|()| holder)
    };
    let holders = part.run_tasks(holders, lock_file).await?;
    part.end_phase("lock").await?;
    let end_time = Instant::now() + part.get_duration();
    let queries = holders
        .into_iter()
        .map(|holder| tokio::spawn(holder.query_metadata(part.workspace.clone(), end_time)));
    let holders = futures::future::try_join_all(queries).await?;
    part.end_phase("query").await?;
    let verify_session = async |workspace: Workspace, holder: Holder| {
        workspace.verify_block("read", &holder.file, get_record_range(holder.client.index), 0).await?;
        check_session(&workspace, &holder.client, &holder.file).await?;
        Holder::close(workspace, holder).await
    };
    part.run_tasks(holders.into_iter().flatten(), verify_session).await?;
    part.end_phase("verify").await.map(drop)
}
