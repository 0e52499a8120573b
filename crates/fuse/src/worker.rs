//! Serves a mount's requests, from where the previous worker process has stopped.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stripefs_client::Client;
use stripefs_flow::Backoff;
use stripefs_handover::Store;
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::accounting::{Accounting, RequestMetrics};
use crate::device::{KernelFeatures, Negotiator, SocketSession};
use crate::dispatch::Dispatcher;
use crate::inspection::Thread;
use crate::kernel_inode::{Connection, Context, SecretDirectory};
use crate::lock_waits::LockWait;
use crate::operations::{BlockedThreadScanner, FileSystem};
use crate::request::RequestRunner;
use crate::request_buffers::RequestBuffers;
use crate::{MountError, MountOptions};

/// The longest time for which one attempt to drain delays new requests.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(1500);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const DRAIN_BACKOFF: Backoff = Backoff::new(DRAIN_TIMEOUT, Duration::from_secs(60));

/// What becomes of the requests that the previous worker has read and not answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Predecessor {
    /// There are none, except the waits for locks that it has stored. This also describes a new mount.
    Drained,
    /// The kernel sends them again.
    Resent,
    /// The supervisor fails them after [`Worker::fence_predecessor`].
    Aborted,
}

/// Descriptors of the connection to the kernel; see [`crate::Mount`].
pub struct Devices {
    pub requests: OwnedFd,
    pub notifications: OwnedFd,
    /// See [`crate::Mount::get_directory_sockets`].
    pub directory_sockets: [OwnedFd; 2],
    /// See [`crate::Mount::get_device_number`].
    pub device_number: (u32, u32),
}

pub struct Worker {
    file_system: Arc<FileSystem>,
    runner: Arc<RequestRunner>,
    mount_point: PathBuf,
    secret_directory: Arc<SecretDirectory>,
    session_result: Arc<SetOnce<io::Result<()>>>,
}

impl Worker {
    /// Fails if this build cannot serve a mount with these `features`.
    pub fn check_features(features: &KernelFeatures, options: &MountOptions) -> Result<(), MountError> {
        Ok(features.check_compatibility(&options.build_session_config())?)
    }

    /// Restores the state in `store`, and starts to serve requests. It waits for no server.
    ///
    /// It blocks briefly, and must be called within a tokio runtime, which then runs the requests. `client` must
    /// have no session, and the policy of [`MountOptions::get_wait_policy`].
    pub fn start(
        (client, cluster_id): (Client, String),
        (mount_point, options): (&Path, &MountOptions),
        (features, devices): (&KernelFeatures, Devices),
        store: Store,
        predecessor: Predecessor,
    ) -> Result<Self, MountError> {
        let config = options.build_session_config();
        let (notifier, notifier_descriptor) = {
            let SocketSession { session, socket, .. } =
                SocketSession::new(Negotiator::default(), features, &config)?;
            socket.switch_to_device(devices.notifications.as_fd(), &[])?;
            (session.notifier(), session.as_fd().as_raw_fd())
        };
        let accounting = Arc::new(Accounting::start(client.clone())?);
        let secret_directory =
            Arc::new(SecretDirectory::new(devices.device_number, devices.directory_sockets));
        let connection = Connection::new(
            (notifier.clone(), notifier_descriptor),
            devices.notifications,
            secret_directory.clone(),
        );
        let context =
            Context { client: client.clone(), store: store.clone(), connection: Arc::new(connection) };
        let scanner = BlockedThreadScanner::start(devices.device_number)?;
        let file_system =
            Arc::new(FileSystem::new(context, cluster_id, accounting.clone(), scanner, options));
        let thread_count = config.n_threads.unwrap_or(1);
        let runner = Arc::new(RequestRunner::new(client.clone(), accounting, thread_count));
        let buffers = RequestBuffers::new(thread_count, store.clone());
        let mut requests = buffers.list_initial_requests();
        let SocketSession { session, socket, .. } = SocketSession::new(
            Dispatcher::new(file_system.clone(), runner.clone(), buffers),
            features,
            &config,
        )?;
        client.enable_cache();
        file_system.restore_handles()?;
        file_system.restore_unfinished_requests(predecessor == Predecessor::Aborted)?;
        if store.get_header().worker_count.fetch_add(1, Ordering::SeqCst) > 0 {
            file_system.record_unknown_directories();
        } else if !features.can_resend() && rustix::process::geteuid().is_root() {
            // It stays open, for the drain of a mount whose mount point gets covered.
            drop(secret_directory.add_reference(Thread(0)));
        }
        secret_directory.start_mount_table_watch()?;
        let lock_waits = store.take_records::<LockWait>()?.into_iter();
        let lock_waits = lock_waits.filter(|_| predecessor == Predecessor::Drained);
        requests.extend(lock_waits.map(|(_, wait)| wait.encode_request()));
        // The records must outlive this process even if it ends with an error.
        std::mem::forget(file_system.clone());
        store.finish_recovery();
        file_system.record_worker();
        if predecessor == Predecessor::Resent {
            // This must precede the first read, whose request would be resent too.
            notifier.resend()?;
        }
        let session_result = Arc::<SetOnce<_>>::default();
        let result_sender = session_result.clone();
        std::thread::Builder::new()
            .name("fuse-session".into())
            .spawn(move || result_sender.set(session.run()).is_ok())?;
        socket.switch_to_device(devices.requests.as_fd(), &requests)?;
        client.resume_session();
        Ok(Self { file_system, runner, mount_point: mount_point.into(), secret_directory, session_result })
    }

    pub fn get_metrics(&self) -> RequestMetrics {
        self.file_system.accounting.metrics.clone()
    }

    /// Returns once no request of an [aborted](Predecessor::Aborted) predecessor can take effect.
    pub async fn fence_predecessor(&self) {
        self.file_system.client.cancel_recovered_calls().await;
    }

    /// Returns once anyone has unmounted the file system and its last file is closed.
    pub async fn wait_for_unmount(&self) -> Result<(), MountError> {
        self.session_result.wait().await.as_ref().copied().map_err(|error| MountError::SessionFailed {
            path: self.mount_point.clone(),
            reason: error.to_string(),
        })
    }

    /// Must precede the exit. The kernel takes these pages for stored, so an unmount does not wait for them.
    pub async fn wait_for_deferred_pages(&self) {
        self.file_system.wait_for_deferred_pages().await;
    }

    /// Stops reading requests for good, and returns once this process is a [drained](Predecessor::Drained)
    /// predecessor. If requests are slow, as in an outage, it keeps serving and tries again later.
    pub async fn drain_requests(&self) {
        let mut backoff = DRAIN_BACKOFF.min_delay;
        loop {
            self.runner.threads.set_paused(true);
            if self.wait_until_drained().await {
                return;
            }
            self.runner.threads.set_paused(false);
            tracing::warn!(
                ?backoff,
                "the replacement of the worker waits for requests that are still running"
            );
            sleep(backoff).await;
            backoff = DRAIN_BACKOFF.increase_delay(backoff);
        }
    }

    /// Returns false after [`DRAIN_TIMEOUT`].
    async fn wait_until_drained(&self) -> bool {
        let (file_system, deadline) = (&self.file_system, Instant::now() + DRAIN_TIMEOUT);
        let mut probe: Option<std::thread::JoinHandle<()>> = None;
        while Instant::now() < deadline {
            if self.runner.threads.count_reading_threads() > 0 {
                if probe.as_ref().is_none_or(std::thread::JoinHandle::is_finished) {
                    // Nothing else ends an idle session thread's `read`.
                    probe = self.secret_directory.start_probe().ok();
                }
            } else if file_system
                .lock_waits
                .try_hand_over(&file_system.store, || self.runner.count_requests())
            {
                return true;
            }
            sleep(DRAIN_POLL_INTERVAL).await;
        }
        false
    }
}
