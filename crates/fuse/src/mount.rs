//! Mounting and unmounting, which the supervisor does. It reads no request but `INIT`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};

use fuser::{InitFlags, Session};

use crate::MountOptions;
use crate::device::{KernelFeatures, Negotiator, clone_device};
use crate::inspection::get_identity;

pub(crate) const DEVICE_PATH: &str = "/dev/fuse";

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
    #[error("cannot take over the mount")]
    TakeoverFailed(#[from] io::Error),
    #[error(transparent)]
    State(#[from] stripefs_handover::StoreError),
    #[error("the FUSE session of {path:?} failed: {reason}")]
    SessionFailed { path: PathBuf, reason: String },
}

/// A mount and its connection to the kernel. Requests wait until a [`crate::Worker`] serves them. Dropping it
/// detaches the mount point.
pub struct Mount {
    session: Session<Negotiator>,
    mount_point: PathBuf,
    features: KernelFeatures,
    device_number: (u32, u32),
    directory_sockets: [UnixDatagram; 2],
}

impl Mount {
    /// Mounts by `mount(2)` if the process may, and else by `fusermount3`. It blocks briefly.
    pub fn create(mount_point: &Path, options: &MountOptions) -> Result<Self, MountError> {
        let to_mount_error = |error| MountError::MountFailed { path: mount_point.into(), error };
        if !std::fs::metadata(mount_point).map_err(to_mount_error)?.is_dir() {
            return Err(to_mount_error(io::ErrorKind::NotADirectory.into()));
        }
        let (config, negotiator) = (options.build_session_config(), Negotiator::default());
        let session = Session::new(negotiator.clone(), mount_point, &config).map_err(|error| {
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
        let hidden_flags = if options.uses_resend { InitFlags::empty() } else { InitFlags::FUSE_HAS_RESEND };
        let features = negotiator.get_features(&config, hidden_flags).map_err(to_mount_error)?;
        let (device_number, _) = get_identity(mount_point).map_err(to_mount_error)?;
        let directory_sockets = UnixDatagram::pair().map_err(to_mount_error)?.into();
        Ok(Self { session, mount_point: mount_point.into(), features, device_number, directory_sockets })
    }

    /// Returns the major and minor number, which identify the file system after its mount point has changed.
    pub fn get_device_number(&self) -> (u32, u32) {
        self.device_number
    }

    /// Returns the ends of a socket in which workers store a descriptor of a directory of this file system.
    pub fn get_directory_sockets(&self) -> [BorrowedFd<'_>; 2] {
        self.directory_sockets.each_ref().map(AsFd::as_fd)
    }

    pub fn get_features(&self) -> KernelFeatures {
        self.features
    }

    /// Returns the device from which no request is read.
    pub fn get_notification_device(&self) -> BorrowedFd<'_> {
        self.session.as_fd()
    }

    /// Returns a device from which workers read. Closing its last descriptor fails the unanswered requests that
    /// were read from it with `ECONNABORTED`.
    pub fn create_request_device(&self) -> io::Result<OwnedFd> {
        clone_device(self.session.as_fd())
    }

    /// Detaches the mount point. Open files keep working for as long as a worker runs.
    pub fn detach(&mut self) -> Result<(), MountError> {
        let result = self.session.unmount();
        result.map_err(|error| MountError::UnmountFailed { path: self.mount_point.clone(), error })
    }
}
