//! The mount's process.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use stripefs_client::{Client, ClientOptions};
use stripefs_fuse::{MountOptions, mount_file_system};
use stripefs_layout::FileId;

use super::run_node;
use crate::configuration::Configuration;
use crate::local::NodeKind;
use crate::monitoring::node_metrics::add_mount_metrics;
use crate::mount_table::{detach_mounts, is_mount_point};

/// Starts the error of a mount that fails because this machine or user has no FUSE.
pub const FUSE_UNAVAILABLE_MESSAGE: &str = "FUSE is unavailable";
/// A session that is not closed in time expires by itself.
const SESSION_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(1);
const SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the canonical path, and whether a killed process has left its mount there.
fn inspect_mount_point(path: &Path) -> Result<(PathBuf, bool)> {
    if rustix::fs::statfs(path).err() == Some(Errno::NOTCONN)
        && let Some((parent, name)) = std::path::absolute(path)?.parent().zip(path.file_name())
    {
        return Ok((parent.canonicalize()?.join(name), true));
    }
    let path = path.canonicalize()?;
    ensure!(!is_mount_point(&path)?, "stripefs is already mounted there");
    Ok((path, false))
}

/// Without a session, an idle mount would be missing from `client list`.
async fn keep_session_open(client: Client) {
    loop {
        if let Err(error) = client.open_session().await {
            tracing::debug!(%error, "cannot open a session");
        }
        tokio::time::sleep(SESSION_CHECK_INTERVAL).await;
    }
}

pub fn run_mount(configuration: &Configuration) -> Result<()> {
    let settings = &configuration.mount;
    let path = settings.mount_point.as_ref().context("MOUNT_POINT or mount.mount_point is missing")?;
    let options: MountOptions = settings.options.join(",").parse()?;
    let cluster_id = configuration.load_credential()?.get_cluster_id().to_owned();
    run_node(NodeKind::Mount, &configuration.process, async |context| {
        let (mount_point, has_dead_mount) =
            inspect_mount_point(path).with_context(|| format!("cannot mount on {path:?}"))?;
        let client_options = ClientOptions {
            wait_policy: options.get_wait_policy(),
            mount_point: Some(mount_point.clone()),
            ..configuration.get_client_options()?
        };
        let client = Client::connect(&client_options).await?;
        // With a refused credential, every call in the mount would fail. An outage only delays them.
        match tokio::time::timeout(FIRST_CONTACT_TIMEOUT, client.get_attributes(FileId::ROOT)).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) if !error.is_retryable() => return Err(error.into()),
            _ => tracing::warn!("the metadata service does not answer yet"),
        }
        // Until now, calls have failed in the dead mount. Without it, they would write to the local disk.
        if has_dead_mount {
            tracing::info!(?mount_point, "replacing a dead mount");
            detach_mounts(&mount_point)?;
        }
        let mount = mount_file_system(client.clone(), cluster_id, &mount_point, options)?;
        let (source, requests) = (client.clone(), mount.get_metrics());
        context.metrics.set_source(move |scrape| {
            add_mount_metrics(&scrape, &source, requests.clone());
            async {}
        });
        context.runtime.spawn(keep_session_open(client.clone()));
        tracing::info!(?mount_point, "the mount is ready");
        context.report_ready()?;
        let result = match context.run_until_signal(mount.wait_for_unmount()).await {
            Some(result) => result,
            None => mount.unmount().await,
        };
        if !matches!(tokio::time::timeout(SESSION_CLOSE_TIMEOUT, client.close()).await, Ok(Ok(()))) {
            tracing::warn!("the session was not closed; its locks remain until it expires");
        }
        Ok(result?)
    })
}
