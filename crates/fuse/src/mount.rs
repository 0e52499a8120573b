//! Mounting and unmounting.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{Session, SessionUnmounter};
use parking_lot::Mutex;
use stripefs_client::Client;
use tokio::sync::SetOnce;

use crate::MountOptions;
use crate::accounting::{Accounting, RequestMetrics};
use crate::descriptor::get_device;
use crate::dispatch::Dispatcher;
use crate::operations::FileSystem;

const DEVICE_PATH: &str = "/dev/fuse";
/// How long [`Mount::unmount`] waits for programs to close their files.
const UNMOUNT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum MountError {
    #[error(
        "FUSE is unavailable: {0}. A mount needs read and write access to {DEVICE_PATH}, and either \
         CAP_SYS_ADMIN or the fusermount3 program"
    )]
    FuseUnavailable(io::Error),
    #[error("cannot mount on {path:?}: {error}")]
    MountFailed { path: PathBuf, error: io::Error },
    #[error("cannot unmount {path:?}: {error}")]
    UnmountFailed { path: PathBuf, error: io::Error },
    #[error("{0:?} is detached, but programs still have files open in it")]
    Busy(PathBuf),
    #[error("the FUSE session of {path:?} failed: {reason}")]
    SessionFailed { path: PathBuf, reason: String },
}

/// A running mount. Dropping it detaches the mount point.
pub struct Mount {
    metrics: RequestMetrics,
    mount_point: PathBuf,
    unmounter: Mutex<SessionUnmounter>,
    session_result: Arc<SetOnce<io::Result<()>>>,
}

/// Mounts the cluster of `client`, by `mount(2)` if the process may and else by `fusermount3`.
///
/// It blocks briefly, and must be called within a tokio runtime, which then runs the requests. `client` must
/// have the policy of [`MountOptions::get_wait_policy`].
pub fn mount_file_system(
    client: Client,
    cluster_id: String,
    mount_point: &Path,
    options: MountOptions,
) -> Result<Mount, MountError> {
    let to_mount_error = |error| MountError::MountFailed { path: mount_point.into(), error };
    if !std::fs::metadata(mount_point).map_err(to_mount_error)?.is_dir() {
        return Err(to_mount_error(io::ErrorKind::NotADirectory.into()));
    }
    let config = options.build_session_config();
    client.enable_cache();
    let accounting = Arc::new(Accounting::start(client.clone()).map_err(to_mount_error)?);
    let metrics = accounting.metrics.clone();
    let file_system = Arc::new(FileSystem::new(client, cluster_id, accounting));
    let mut session = Session::new(
        Dispatcher::new(file_system.clone(), config.n_threads.unwrap_or(1)),
        mount_point,
        &config,
    )
    .map_err(|error| {
        let has_device = std::fs::File::options().read(true).write(true).open(DEVICE_PATH).is_ok();
        // The mount point exists, so `NotFound` refers to fusermount3.
        let lacks_privilege =
            error.kind() == io::ErrorKind::NotFound || error.to_string().contains("not permitted");
        if has_device && !lacks_privilege {
            to_mount_error(error)
        } else {
            MountError::FuseUnavailable(error)
        }
    })?;
    file_system.set_connection(session.notifier(), get_device(mount_point).map_err(to_mount_error)?);
    let mount = Mount {
        metrics,
        mount_point: mount_point.into(),
        unmounter: Mutex::new(session.unmount_callable()),
        session_result: Arc::default(),
    };
    let session_result = mount.session_result.clone();
    std::thread::Builder::new()
        .name("fuse-session".into())
        .spawn(move || session_result.set(session.run()).is_ok())
        .map_err(to_mount_error)?;
    Ok(mount)
}

impl Mount {
    pub fn get_metrics(&self) -> RequestMetrics {
        self.metrics.clone()
    }

    /// Returns once anyone has unmounted the file system and its last file is closed.
    pub async fn wait_for_unmount(&self) -> Result<(), MountError> {
        self.session_result.wait().await.as_ref().copied().map_err(|error| MountError::SessionFailed {
            path: self.mount_point.clone(),
            reason: error.to_string(),
        })
    }

    /// Detaches the mount point, and waits briefly for open files to be closed. After [`MountError::Busy`]
    /// they keep working for as long as this process runs.
    pub async fn unmount(&self) -> Result<(), MountError> {
        self.detach()?;
        tokio::time::timeout(UNMOUNT_TIMEOUT, self.wait_for_unmount())
            .await
            .map_err(|_| MountError::Busy(self.mount_point.clone()))?
    }

    fn detach(&self) -> Result<(), MountError> {
        let result = self.unmounter.lock().unmount();
        result.map_err(|error| MountError::UnmountFailed { path: self.mount_point.clone(), error })
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.detach() {
            tracing::warn!("{error}");
        }
    }
}
