//! The process that serves a mount until its supervisor replaces it.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::process::{Pid, Signal, getppid, kill_process};
use stripefs_client::{Client, ClientOptions};
use stripefs_fuse::{Devices, MountOptions, Predecessor, Worker};
use stripefs_handover::{SharedMemory, Store};
use stripefs_layout::FileId;
use stripefs_protocol::timing::{WORKER_HEARTBEAT_INTERVAL, WORKER_SILENCE_TIMEOUT};
use stripefs_runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use super::channel::{Channel, MountDescription, SupervisorMessage, WorkerMessage};
use super::worker_process::WORKER_NAME;
use crate::configuration::{Configuration, MetricsAddress, ProcessSettings};
use crate::daemon::{NodeContext, run_node};
use crate::kind::NodeKind;
use crate::monitoring::metrics::MetricsEndpoint;
use crate::monitoring::node_metrics::add_mount_metrics;

/// A session that is not closed in time expires by itself.
const SESSION_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(1);
const SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const LISTEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub fn run_worker(configuration: &Configuration) -> Result<()> {
    // The predecessor still listens on the metrics address.
    let settings = ProcessSettings { pid_file: None, metrics_address: None, ..configuration.process.clone() };
    run_node(NodeKind::Mount, &settings, async |context| {
        let channel = Channel::new(std::io::stdin().as_fd().try_clone_to_owned()?)?;
        match serve_mount(configuration, context, &channel).await {
            // The supervisor reports it.
            Err(error) => channel.send_message(&WorkerMessage::Failed(format!("{error:#}")), &[]),
            Ok(()) => Ok(()),
        }
    })
}

async fn serve_mount(configuration: &Configuration, context: &NodeContext, channel: &Channel) -> Result<()> {
    let supervisor = getppid().context("the worker has no supervisor")?;
    for kind in [Signal::HUP, Signal::INT, Signal::TERM] {
        forward_signal(kind, supervisor)?;
    }
    // From now on, SIGHUP is safe to send to a process of this name.
    rustix::thread::set_name(WORKER_NAME)?;

    let (SupervisorMessage::Prepare { mount, checks_credential }, descriptors) =
        channel.receive_message().await?
    else {
        bail!("the supervisor's first message is not Prepare");
    };
    let [memory] = take_descriptors(descriptors)?;
    let memory = SharedMemory::open(memory)?;
    let options: MountOptions = mount.options.parse()?;
    mount.features.iter().try_for_each(|features| Worker::check_features(features, &options))?;
    let client = connect_client(configuration, &mount, &options, supervisor).await?;
    if checks_credential {
        check_credential(&client).await?;
    }
    let metrics_address = configuration.process.metrics_address;
    if mount.features.is_none() {
        context.metrics.listen(metrics_address).await?;
    }
    channel.send_message(&WorkerMessage::Prepared, &[])?;

    let (SupervisorMessage::Start { features, predecessor, device_number }, descriptors) =
        channel.receive_message().await?
    else {
        bail!("the supervisor's second message is not Start");
    };
    let [requests, notifications, sender, receiver] = take_descriptors(descriptors)?;
    let store = Store::recover(memory)?;
    context.runtime.spawn(send_heartbeats(context.runtime.clone(), client.clone(), store.clone()));
    let worker = Worker::start(
        (client.clone(), mount.cluster_id.clone()),
        (&mount.get_mount_point(), &options),
        (
            &features,
            Devices { requests, notifications, directory_sockets: [sender, receiver], device_number },
        ),
        store,
        predecessor,
    )?;
    channel.send_message(&WorkerMessage::Started, &[])?;
    let (source, requests) = (client.clone(), worker.get_metrics());
    context.metrics.set_source(move |scrape| {
        add_mount_metrics(&scrape, &source, requests.clone());
        async {}
    });
    if mount.features.is_some() {
        context.runtime.spawn(listen_for_scrapes(context.metrics.clone(), metrics_address));
    }
    context.runtime.spawn(keep_session_open(client.clone()));

    let result = tokio::select! {
        result = worker.wait_for_unmount() => result.map_err(anyhow::Error::from),
        result = obey_supervisor(&worker, channel, predecessor) => result,
    };
    worker.wait_for_deferred_pages().await;
    result?;
    if !matches!(timeout(SESSION_CLOSE_TIMEOUT, client.close()).await, Ok(Ok(()))) {
        tracing::warn!("the session was not closed; its locks remain until it expires");
    }
    Ok(())
}

/// Returns when the supervisor sends `Stop`.
async fn obey_supervisor(worker: &Worker, channel: &Channel, predecessor: Predecessor) -> Result<()> {
    let drain_request = tokio::sync::Notify::new();
    let run_commands = async {
        if predecessor == Predecessor::Aborted {
            worker.fence_predecessor().await;
            channel.send_message(&WorkerMessage::Fenced, &[])?;
        }
        drain_request.notified().await;
        worker.drain_requests().await;
        channel.send_message(&WorkerMessage::Drained, &[])?;
        std::future::pending().await
    };
    let receive_commands = async {
        loop {
            match channel.receive_message().await?.0 {
                SupervisorMessage::Drain => drain_request.notify_one(),
                SupervisorMessage::Stop => return Ok(()),
                message => bail!("the supervisor has sent {message:?} to a running worker"),
            }
        }
    };
    tokio::select! {
        result = run_commands => result,
        result = receive_commands => result,
    }
}

fn take_descriptors<const N: usize>(descriptors: Vec<OwnedFd>) -> Result<[OwnedFd; N]> {
    let count = descriptors.len();
    descriptors.try_into().map_err(|_| anyhow!("the supervisor has sent {count} descriptors instead of {N}"))
}

/// A terminal and systemd signal both processes, and an administrator may signal either.
fn forward_signal(kind: Signal, supervisor: Pid) -> Result<()> {
    let mut signals = signal(SignalKind::from_raw(kind.as_raw()))?;
    tokio::spawn(async move {
        while signals.recv().await.is_some() {
            // If the supervisor has exited, this process is being killed.
            _ = kill_process(supervisor, kind);
        }
    });
    Ok(())
}

async fn connect_client(
    configuration: &Configuration,
    mount: &MountDescription,
    options: &MountOptions,
    supervisor: Pid,
) -> Result<Client> {
    let (path, cluster_id) = (&configuration.credential, &mount.cluster_id);
    ensure!(
        configuration.load_credential()?.get_cluster_id() == cluster_id,
        "credential {path:?} is not of the mounted cluster {cluster_id}"
    );
    let client_options = ClientOptions {
        wait_policy: options.get_wait_policy(),
        mount_point: Some(mount.get_mount_point()),
        ..configuration.get_client_options()?
    };
    Ok(Client::connect_for_process(&client_options, supervisor.as_raw_pid() as u32).await?)
}

/// With a refused credential or wire version, every call in the mount would fail. An outage only delays them.
async fn check_credential(client: &Client) -> Result<()> {
    match timeout(FIRST_CONTACT_TIMEOUT, client.get_attributes(FileId::ROOT)).await {
        Ok(Ok(_)) => {}
        Ok(Err(error)) if !error.is_retryable() => return Err(error.into()),
        _ => tracing::warn!("the metadata service does not answer yet"),
    }
    Ok(())
}

/// It is a task, so that it also stops if the runtime is blocked.
async fn send_heartbeats(runtime: Runtime, client: Client, store: Store) {
    let header = store.get_header();
    loop {
        // A lease that is acquired before the next heartbeat lasts longer than this default.
        let deadline =
            runtime.get_boot_time() + client.get_page_lease_timeout().unwrap_or(WORKER_SILENCE_TIMEOUT);
        header.lease_deadline.store(deadline.0, Ordering::SeqCst);
        header.heartbeat_count.fetch_add(1, Ordering::SeqCst);
        sleep(WORKER_HEARTBEAT_INTERVAL).await;
    }
}

/// A killed predecessor keeps its port until its last thread has left the kernel.
async fn listen_for_scrapes(metrics: Arc<MetricsEndpoint>, address: Option<MetricsAddress>) {
    while let Err(error) = metrics.listen(address).await {
        tracing::warn!("{error:#}");
        sleep(LISTEN_RETRY_INTERVAL).await;
    }
}

/// Without a session, an idle mount would be missing from `client list`.
async fn keep_session_open(client: Client) {
    loop {
        if let Err(error) = client.open_session().await {
            tracing::debug!(%error, "cannot open a session");
        }
        sleep(SESSION_CHECK_INTERVAL).await;
    }
}
