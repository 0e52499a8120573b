//! The latency and CPU cost of creating, looking up and unlinking small files in one directory.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use stripefs_client::{Client, FileId, NewFile, get_current_user};
use stripefs_local::{ClusterOptions, Launcher, LocalCluster};
use stripefs_protocol::AccessMode;

use crate::meter::Meter;
use crate::population::hash_number;

const WARM_UP_FILE_COUNT: u64 = 512;
const FILE_CONTENT: &[u8] = &[7; 1024];

/// Measures calls through the library, on a temporary cluster with 8 storage servers
#[derive(clap::Args)]
pub struct Calls {
    /// The parent of the cluster's temporary directory
    #[arg(long, default_value = "/dev/shm")]
    directory: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "1,24,512")]
    concurrency: Vec<usize>,
    /// The duration of each phase
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
}

pub async fn create_directory(client: &Client) -> Result<FileId> {
    let name = format!("calls-{:016x}", rand::random::<u64>());
    Ok(client
        .create_entry(&get_current_user(), FileId::ROOT, name.as_bytes(), 0o755, NewFile::Directory)
        .await?
        .file)
}

pub async fn create_file(client: &Client, directory: FileId, index: u64, writes: bool) -> Result<()> {
    let (user, name) = (get_current_user(), index.to_string());
    let (file, _) =
        client.create_file(&user, directory, name.as_bytes(), 0o644, None, AccessMode::ReadWrite).await?;
    if writes {
        file.write_at(0, Bytes::from_static(FILE_CONTENT)).await?;
    }
    Ok(file.close().await?)
}

pub async fn measure_changes(meter: &Meter, concurrency: usize, duration: Duration) -> Result<()> {
    let (empty, written) =
        (create_directory(&meter.clients[0]).await?, create_directory(&meter.clients[0]).await?);
    let create = move |client, index| async move { create_file(&client, empty, index, false).await };
    let file_count = meter.measure_calls("create", concurrency, (duration, u64::MAX), create).await?;
    let look_up = move |client: Client, index| async move {
        let name = (hash_number(index) % file_count).to_string();
        let attributes = client.look_up_name(&get_current_user(), empty, name.as_bytes()).await?;
        ensure!(attributes.size == 0 && attributes.link_count == 1, "file {name} has {attributes:?}");
        Ok(())
    };
    meter.measure_calls("lookup", concurrency, (duration / 2, u64::MAX), look_up).await?;
    let unlink = move |client: Client, index: u64| async move {
        Ok(client.unlink_file(&get_current_user(), empty, index.to_string().as_bytes()).await?)
    };
    meter.measure_calls("unlink", concurrency, (duration, file_count), unlink).await?;
    // Opens the connections to the storage servers and between them.
    let warm_up_directory = create_directory(&meter.clients[0]).await?;
    let clients = (0..WARM_UP_FILE_COUNT).zip(meter.clients.iter().take(concurrency).cycle());
    futures::future::try_join_all(
        clients.map(|(index, client)| create_file(client, warm_up_directory, index, true)),
    )
    .await?;
    let write = move |client, index| async move { create_file(&client, written, index, true).await };
    meter.measure_calls("create and write", concurrency, (duration, u64::MAX), write).await.map(drop)
}

impl Calls {
    pub async fn run_scenario(self, launcher: Launcher) -> Result<()> {
        // The seals of one cluster's files would disturb the next measurement.
        for concurrency in self.concurrency {
            let directory =
                tempfile::Builder::new().prefix("metadata-benchmark-").tempdir_in(&self.directory)?;
            let options = ClusterOptions { server_count: 8, mount_count: 0, ..ClusterOptions::default() };
            let cluster = LocalCluster::create(directory.path(), launcher.clone(), &options)?;
            cluster.start()?;
            let meter = Meter::connect(cluster).await?;
            let result =
                measure_changes(&meter, concurrency, Duration::try_from_secs_f64(self.seconds)?).await;
            meter.cluster.delete()?;
            result?;
        }
        Ok(())
    }
}
