//! Options for connecting and for opening files.

use std::net::SocketAddr;
use std::path::PathBuf;

use stripefs_layout::Striping;
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{ClientDescription, User};

/// What a call does while its data or the metadata service is unreachable. Queueing at a live server is
/// not unreachability.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WaitPolicy {
    /// Returns [`crate::Error::Unreachable`] after 5 s.
    #[default]
    Timeout,
    /// Keeps waiting, and logs why.
    Forever,
}

/// The options that do not depend on the transport.
#[derive(Clone, Debug, Default)]
#[doc(hidden)]
pub struct SessionOptions {
    /// Applies to every call.
    pub wait_policy: WaitPolicy,
    /// Identifies the client to administrators.
    pub description: ClientDescription,
    /// The user to whom the client's requests to the metadata service are attributed. A service that acts for others
    /// has none, and counts its callers' calls in an [`crate::Account`].
    pub uid: Option<u32>,
    /// The Slurm job to which the client's calls are attributed.
    pub job: Option<u32>,
}

/// How [`crate::Client::connect`] reaches a cluster.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The metadata replicas.
    pub metadata_addresses: Vec<SocketAddr>,
    /// A client or administrator credential, with mode 0600.
    pub credential_path: PathBuf,
    /// A file in which the client records the replicas' addresses when they change.
    pub address_file: Option<crate::AddressFile>,
    /// Applies to every call.
    pub wait_policy: WaitPolicy,
    /// Set if the client serves a mount. Its calls are then not attributed to this process's user and Slurm job.
    pub mount_point: Option<PathBuf>,
}

impl ClientOptions {
    /// Returns options with [`WaitPolicy::Timeout`].
    pub fn new(metadata_addresses: Vec<SocketAddr>, credential_path: impl Into<PathBuf>) -> Self {
        Self {
            metadata_addresses,
            credential_path: credential_path.into(),
            address_file: None,
            wait_policy: WaitPolicy::default(),
            mount_point: None,
        }
    }
}

/// How [`crate::FileSystem::open_file`] opens a file.
#[derive(Clone, Debug)]
pub struct OpenOptions {
    /// Whether the handle can write.
    pub access: AccessMode,
    /// Creates a missing file with these permission bits. No umask applies.
    pub create_mode: Option<u16>,
    /// With `create_mode`, fails if the name exists.
    pub is_exclusive: bool,
    /// Empties an existing file.
    pub truncates: bool,
    /// The striping of a created file. `None` takes the directory's default.
    pub striping: Option<Striping>,
}

impl OpenOptions {
    /// Opens an existing file for reading.
    pub fn for_reading() -> Self {
        Self {
            access: AccessMode::Read,
            create_mode: None,
            is_exclusive: false,
            truncates: false,
            striping: None,
        }
    }

    /// Opens an existing file for reading and writing.
    pub fn for_writing() -> Self {
        Self { access: AccessMode::ReadWrite, ..Self::for_reading() }
    }

    /// Opens a file for reading and writing, and creates it with the permission bits `mode` if it is missing.
    pub fn for_creating(mode: u16) -> Self {
        Self { create_mode: Some(mode), ..Self::for_writing() }
    }
}

/// Returns the effective user and groups of this process.
pub fn get_current_user() -> User {
    let groups = rustix::process::getgroups().unwrap_or_default();
    User {
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        supplementary_groups: groups.into_iter().map(|group| group.as_raw()).collect(),
    }
}
