//! A file of another file system as the source of an import's fill.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_layout::Stripe;
use stripefs_protocol::Payload;
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::import::{ProbeSource, SourceFile, SourcePath};
use stripefs_protocol::storage::{CopyPriority, MapResponse, StorageError};
use stripefs_runtime::Runtime;
use stripefs_source_tree::{ReadError, VerifiedFile, get_absolute_path};
use tokio::sync::Semaphore;

use super::FetchWindow;
use super::source::{Pieces, Source, map_stripe};
use crate::archive::MAX_MAPPED_RANGE_COUNT;
use crate::node::Node;

/// A source that hangs must leave threads for the disks.
const MAX_THREAD_COUNT: usize = 64;

/// What a server's reads of all import sources share.
pub(crate) struct ImportLimits {
    window: Arc<FetchWindow>,
    threads: Arc<Semaphore>,
}

impl ImportLimits {
    pub fn new(runtime: Runtime) -> Self {
        Self { window: FetchWindow::new(runtime), threads: Arc::new(Semaphore::new(MAX_THREAD_COUNT)) }
    }
}

async fn run_on_thread<T: Send + 'static>(node: &Node, access: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = node.import_limits.threads.clone().acquire_owned().await;
    // The thread keeps the permit, since it outlives a caller that has given up.
    node.runtime.run_blocking(move || (access(), permit).0).await
}

pub(crate) async fn probe_source(node: Arc<Node>, call: ProbeSource) -> Result<(), StorageError> {
    let (tree, path) =
        (node.options.source_tree.clone(), SourcePath { root: call.root, relative: "".into() });
    let reason = match run_on_thread(&node, move || tree.open_directory(&path)?.describe_directory()).await {
        Ok(root) if root.inode.version.inode == call.inode => return Ok(()),
        Ok(root) => {
            format!("it has the inode number {} there instead of {}", root.inode.version.inode, call.inode)
        }
        Err(error) => error.to_string(),
    };
    Err(StorageError::InvalidRequest(reason))
}

pub(super) struct ImportedSource {
    node: Arc<Node>,
    source: Arc<SourceFile>,
    /// An open can cost a request to the source's metadata server, so only a failure closes it.
    open_file: Arc<Mutex<Option<Arc<VerifiedFile>>>>,
}

impl ImportedSource {
    pub fn new(node: Arc<Node>, source: SourceFile) -> Self {
        Self { node, source: Arc::new(source), open_file: Arc::default() }
    }

    async fn access_file<T: Send + 'static>(
        &self,
        range: Range<u64>,
        access: impl Fn(&VerifiedFile, Range<u64>) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, StorageError> {
        let (tree, source) = (self.node.options.source_tree.clone(), self.source.clone());
        let (open_file, accessed_range) = (self.open_file.clone(), range.clone());
        let result = run_on_thread(&self.node, move || {
            let cached = open_file.lock().clone();
            // A descriptor can fail for a remount, after which a new one works.
            if let Some(output) = cached.and_then(|file| access(&file, accessed_range.clone()).ok()) {
                return Ok(output);
            }
            *open_file.lock() = None;
            let file = Arc::new(VerifiedFile::open(&*tree, &source)?);
            access(&file, accessed_range).inspect(|_| *open_file.lock() = Some(file))
        });
        result.await.map_err(|error| {
            let (path, server) = (get_absolute_path(&self.source.path), &self.node.options.name);
            let describe =
                |reason| format!("storage server {server:?} cannot read the source {path:?}: {reason}");
            match error {
                ReadError::Unavailable(reason) => ArchiveError::Unavailable(describe(reason)).into(),
                ReadError::Lost(reason) => StorageError::BackingLost { range, reason: describe(reason) },
            }
        })
    }
}

impl Source for ImportedSource {
    fn map_data<'a>(
        &'a self,
        stripe: &'a Stripe,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<MapResponse, StorageError>> {
        let map_file = |file: &VerifiedFile, range| {
            let (data_ranges, end) = file.map_data(range, MAX_MAPPED_RANGE_COUNT)?;
            Ok(MapResponse { data_ranges, end })
        };
        Box::pin(map_stripe(stripe, range, move |range| self.access_file(range, map_file)))
    }

    fn read_data(&self, range: Range<u64>, _: CopyPriority) -> BoxFuture<'_, Result<Pieces, StorageError>> {
        Box::pin(self.access_file(range, |file, range| {
            Ok(file
                .read_data(range)?
                .into_iter()
                .map(|(offset, data)| (offset, Payload::new(data)))
                .collect())
        }))
    }

    fn get_window(&self) -> Option<Arc<FetchWindow>> {
        Some(self.node.import_limits.window.clone())
    }
}
