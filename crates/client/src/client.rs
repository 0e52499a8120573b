//! The entry point of the library.
#![allow(unused_variables, missing_docs)]

use std::net::SocketAddr;
use std::sync::Arc;

use stripefs_layout::{FileId, Striping};
use stripefs_protocol::metadata::{Attributes, FileError, MetadataError, RequestId, User};
use stripefs_protocol::{AccessMode, Call};
use stripefs_rpc::Transport;
use stripefs_runtime::Runtime;

use crate::{ClientOptions, File, Result, SessionOptions};

pub(crate) struct Context;

impl Context {
    pub(crate) async fn call_metadata<C: Call<Error = MetadataError>>(&self, call: C) -> Result<C::Response> {
        Err(FileError::Unsupported.into())
    }
    pub(crate) async fn change_metadata<C: Call<Error = MetadataError>>(
        &self,
        build_call: impl FnOnce(RequestId) -> C,
    ) -> Result<C::Response> {
        Err(FileError::Unsupported.into())
    }
}

/// A connection to one cluster. Clones are cheap and share one session.
#[derive(Clone)]
pub struct Client {
    pub(crate) context: Arc<Context>,
}

impl Client {
    /// Loads the credential. Connections and the session are opened on demand, on the current tokio runtime.
    pub async fn connect(options: &ClientOptions) -> Result<Self> {
        Err(FileError::Unsupported.into())
    }

    /// Returns a client on any runtime and transport.
    pub fn start(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        metadata_addresses: Vec<SocketAddr>,
        options: SessionOptions,
    ) -> Self {
        Self { context: Arc::new(Context) }
    }

    /// Opens a regular file. `mask` has the bits of `access(2)`: 4 read, 2 write, 1 execute.
    pub async fn open(&self, user: &User, file: FileId, mask: u8) -> Result<File> {
        Err(FileError::Unsupported.into())
    }

    /// Creates and opens a regular file, whatever `mode` permits. Fails if `name` exists.
    pub async fn create_file(
        &self,
        user: &User,
        parent: FileId,
        name: &[u8],
        mode: u16,
        striping: Option<Striping>,
        access: AccessMode,
    ) -> Result<(File, Attributes)> {
        Err(FileError::Unsupported.into())
    }

    /// Ends the session, which releases its locks. Open files stop working.
    pub async fn close(&self) -> Result<()> {
        Ok(())
    }

    pub(crate) async fn complete_attributes(&self, attributes: Attributes) -> Result<Attributes> {
        Ok(attributes)
    }
}
