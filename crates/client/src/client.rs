//! The entry point of the library.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use stripefs_call_journal::ChangeKind;
use stripefs_flow::SendCredits;
use stripefs_layout::{FileId, SessionId, Striping};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{
    Activity, Attributes, Create, FileError, FileKind, GetPrivileges, NO_ACCESS_TIME_FLAG, NewFile, Open,
    Privileges, User,
};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{Credential, MetadataClient, TlsTransport, Transport};
use stripefs_runtime::Runtime;

use crate::context::Context;
use crate::open_file::OpenFile;
use crate::session::LayoutLockReference;
use crate::{Account, ClientDescription, ClientOptions, Error, File, Result, SessionOptions, find_slurm_job};

/// A program is read to be executed.
const READ_MASK: u8 = (libc::R_OK | libc::X_OK) as u8;
const WRITE_MASK: u8 = libc::W_OK as u8;

/// A connection to one cluster. Clones are cheap and share one session.
#[derive(Clone)]
pub struct Client {
    pub(crate) context: Arc<Context>,
}

/// Unless it is disarmed, drops the layout lock that an unanswered create may have taken.
struct UnansweredCreate<'a>(Option<&'a Context>);

impl Drop for UnansweredCreate<'_> {
    fn drop(&mut self) {
        if let Some(context) = self.0 {
            context.sessions.layout_locks.lock().request_reassertion();
        }
    }
}

impl Client {
    /// It asks no storage server, and takes no lease.
    #[doc(hidden)]
    pub async fn get_privileges(&self, user: &User, file: FileId) -> Result<Privileges> {
        self.context.call_metadata(GetPrivileges { user: user.clone(), file }).await
    }

    /// Loads the credential. Connections and the session are opened on demand, on the current tokio runtime.
    pub async fn connect(options: &ClientOptions) -> Result<Self> {
        Self::connect_for_process(options, std::process::id()).await
    }

    /// Like [`Self::connect`], but `stripefs client list` shows the process `pid`.
    #[doc(hidden)]
    pub async fn connect_for_process(options: &ClientOptions, pid: u32) -> Result<Self> {
        let credential = Credential::load(&options.credential_path)
            .map_err(|error| Error::Credential(error.to_string()))?;
        let description = ClientDescription {
            host_name: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            mount_point: options.mount_point.as_ref().map(|path| path.to_string_lossy().into_owned()),
            pid,
        };
        let uid = options.mount_point.is_none().then(|| rustix::process::geteuid().as_raw());
        let job = uid.and_then(|_| find_slurm_job("/proc/self".as_ref()));
        let transport = TlsTransport::new(&credential);
        let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
        let metadata =
            MetadataClient::with_tls(runtime.clone(), transport.clone(), options.metadata_addresses.clone());
        let session_options = SessionOptions { wait_policy: options.wait_policy, description, uid, job };
        let client = Self {
            context: Arc::new(Context::new(runtime, transport.clone(), metadata.clone(), session_options)),
        };
        let context = Arc::downgrade(&client.context);
        let is_needed = move || context.upgrade().is_some_and(|context| context.check_open().is_ok());
        tokio::spawn(stripefs_rpc::follow_revoked_servers(metadata.clone(), transport, is_needed.clone()));
        tokio::spawn(stripefs_rpc::follow_membership(metadata, options.address_file.clone(), is_needed));
        Ok(client)
    }

    /// Returns a client on any runtime and transport.
    #[doc(hidden)]
    pub fn start(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        metadata_addresses: Vec<SocketAddr>,
        options: SessionOptions,
    ) -> Self {
        let metadata = MetadataClient::new(runtime.clone(), transport.clone(), metadata_addresses);
        Self { context: Arc::new(Context::new(runtime, transport, metadata, options)) }
    }

    /// Caches attributes, directory entries and the data of sealed files under read leases. No answer changes.
    ///
    /// The client then keeps a session. If it ends without [`Self::close`], or is paused, a change to a file
    /// that it has cached waits for up to 1.5 s. So this is off by default, and suits a long-running process.
    /// See `journal/client-caching.md` for the gains.
    pub fn enable_cache(&self) {
        self.context.cache.enable();
    }

    /// Opens the session, if there is none, and returns its ID, which `stripefs client list` shows.
    pub async fn open_session(&self) -> Result<SessionId> {
        Ok(self.context.get_session().await?.id)
    }

    /// Returns whether the client has a session whose lease has not ended.
    #[doc(hidden)]
    pub fn has_lease(&self) -> bool {
        let now = self.context.runtime.get_boot_time();
        self.context.sessions.get_current().is_some_and(|session| now < session.get_lease_end())
    }

    /// Opens a regular file. `mask` has the bits of `access(2)`: 4 read, 2 write, 1 execute. With 8, as with `O_NOATIME`,
    /// the open sets no access time. Without 4 or 1, reads fail with [`FileError::AccessDenied`].
    pub async fn open_file(&self, user: &User, file: FileId, mut mask: u8) -> Result<File> {
        self.trace_file_call("open_file", file, async {
            let mode = if mask & WRITE_MASK == 0 { AccessMode::Read } else { AccessMode::ReadWrite };
            let layout_lock = LayoutLockReference::new(&self.context, file, mode);
            // A mount also reads through write-only handles, to fill and compare pages.
            let is_readable = mask & READ_MASK != 0 || self.context.is_mount();
            loop {
                let result = if mode == AccessMode::Read {
                    OpenFile::open_for_reading(&self.context, user, file, mask).await
                } else {
                    let build_call = |session| Open { user: user.clone(), session, file, mask, holder: None };
                    let ticket = self.context.create_grant_ticket();
                    let result = self.context.call_in_session(build_call).await;
                    result.map(|opened| OpenFile::attach(&self.context, opened.grant, ticket))
                };
                match result {
                    // The leader may have the previous release.
                    Err(Error::File(FileError::InvalidArgument)) if mask & NO_ACCESS_TIME_FLAG != 0 => {
                        mask &= !NO_ACCESS_TIME_FLAG
                    }
                    result => return Ok(File::new(result?, layout_lock, user.clone(), is_readable)),
                }
            }
        })
        .await
    }

    /// Creates and opens a regular file, whatever `mode` permits. Fails if `name` exists.
    pub async fn create_file(
        &self,
        user: &User,
        parent: FileId,
        name: &[u8],
        mode: impl Into<crate::CreationMode>,
        striping: Option<Striping>,
        access: AccessMode,
    ) -> Result<(File, Attributes)> {
        self.trace_file_call("create_file", parent, async {
            let (id, _in_flight) = self.context.allocate_change_id(ChangeKind::Create, parent);
            let call = Create {
                id,
                user: user.clone(),
                parent,
                name: name.into(),
                mode: mode.into(),
                new_file: NewFile::Regular { striping },
                open: None,
            };
            let ticket = self.context.create_grant_ticket();
            let mut unanswered = UnansweredCreate(Some(&self.context));
            let result = self
                .context
                .run_in_session(|session| {
                    self.context.create_entry(Create { open: Some((session, access)), ..call.clone() })
                })
                .await;
            unanswered.0.take_if(|_| !result.as_ref().is_err_and(Error::is_retryable));
            let created = result?;
            let file = created.attributes.file;
            let layout_lock = LayoutLockReference::new(&self.context, file, access);
            let grant = created.grant.ok_or(FileError::StaleHandle)?;
            let open_file = OpenFile::attach(&self.context, grant, ticket);
            if let Some(session) = self.context.sessions.get_current() {
                self.context.retain_new_file(open_file.clone(), session.id);
            }
            let file = File::new(open_file, layout_lock, user.clone(), true);
            // A new file is empty, so its attributes are exact.
            Ok((file, Attributes { is_exact: true, ..created.attributes }))
        })
        .await
    }

    /// Ends the session, which releases its locks, once no write of this client can take effect any more. Calls
    /// in flight may fail with [`Error::Closed`], and later ones do. A change of size, or an append across a stripe
    /// unit's end, that was sent is completed first, however long that takes.
    pub async fn close(&self) -> Result<()> {
        self.context.close_session().await
    }

    /// Returns an account for one caller. [`crate::File::set_opener`] gives its job to a handle.
    #[doc(hidden)]
    pub fn create_account(&self, uid: u32) -> Account {
        Account::new(&self.context.meter, uid, None, None)
    }

    /// Waits until the limits of `account` permit a call or `exemption` completes, and charges it with `size` bytes.
    #[doc(hidden)]
    pub async fn wait_for_limits(
        &self,
        account: &Account,
        size: u64,
        exemption: impl Future<Output = ()>,
    ) -> crate::LimitCharge {
        account.wait_for_limits(&self.context.runtime, size, exemption).await
    }

    /// Returns the state of flow control, for monitoring.
    #[doc(hidden)]
    pub fn get_send_credits(&self) -> &SendCredits {
        &self.context.shards.credits
    }

    /// Returns the calls of all accounts since the client was created.
    pub fn get_total_activity(&self) -> Activity {
        self.context.meter.get_total()
    }

    /// Runs `change` of `file`. If the result is dropped, a cleanup runs once nothing that `change` has sent can take
    /// effect any more. Whatever waits for dropped changes waits for the cleanup too.
    #[doc(hidden)]
    pub fn run_with_cleanup<T>(
        &self,
        file: FileId,
        change: impl Future<Output = T>,
        create_cleanup: impl FnOnce() -> BoxFuture<'static, ()>,
    ) -> impl Future<Output = T> {
        self.context.run_with_cleanup(file, change, create_cleanup)
    }

    /// Runs `call`, which uses this client, until it ends or `cancellation` completes.
    ///
    /// After a cancellation it returns `None`, as soon as nothing that `call` has sent can take effect any more.
    /// That takes up to 4 s. A change of size, and an append across a stripe unit's end, cannot be withdrawn, so it
    /// waits for their outcome.
    ///
    /// It also waits for the changes that `call` has dropped itself, even if `call` ends. It covers no future that
    /// `call` only borrows, and no task that it spawns.
    pub async fn run_until_cancelled<T>(
        &self,
        call: impl Future<Output = T>,
        cancellation: impl Future<Output = ()>,
    ) -> Option<T> {
        self.context.run_until_cancelled(call, cancellation).await
    }

    /// Adds what the objects of a file with writers know. The result is exact unless the file's end is lost.
    pub(crate) async fn complete_attributes(&self, attributes: Attributes) -> Result<Attributes> {
        if attributes.is_exact || attributes.kind != FileKind::Regular {
            return Ok(attributes);
        }
        let file = attributes.file;
        let stored = attributes.clone();
        let query = async {
            let open_file = OpenFile::fetch_for_query(&self.context, file).await?;
            match open_file.complete_attributes(attributes.clone()).await {
                // The permit and the capability of a handle from before a metadata restore are refused for good.
                Err(
                    Error::File(FileError::StaleHandle)
                    | Error::Storage { error: StorageError::PermissionDenied, .. },
                ) if open_file.get_permit().is_some() => {
                    let query_file = OpenFile::fetch_without_permit(&self.context, file).await?;
                    query_file.complete_attributes(attributes).await
                }
                result => result,
            }
        };
        match Box::pin(self.context.get_exact_attributes(file, query)).await {
            Err(error) if error.is_file_end_lost() => {
                let estimate = async {
                    OpenFile::fetch_for_query(&self.context, file).await?.estimate_attributes(stored).await
                };
                Box::pin(estimate).await
            }
            result => result,
        }
    }
}
