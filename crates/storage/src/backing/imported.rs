//! A file of another file system as the source of an import's fill.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_layout::Stripe;
use stripefs_protocol::Payload;
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::import::{ProbeSource, SourceFile, SourcePath};
use stripefs_protocol::storage::{CopyPriority, MapResponse, StorageError};
use stripefs_runtime::Runtime;
use stripefs_source_tree::{ReadError, VerifiedFile, get_absolute_path};
use tokio::sync::{Semaphore, oneshot};

use super::FetchWindow;
use super::source::{Pieces, Source, map_stripe};
use crate::archive::MAX_MAPPED_RANGE_COUNT;
use crate::node::Node;

const MAX_SOURCE_THREAD_COUNT: usize = 64;
/// Sources that hang keep their threads, so all of them have a common limit.
const SHARED_THREAD_COUNT: usize = 256;
/// Of each source, beyond the common limit.
const RESERVED_THREAD_COUNT: usize = 2;
/// An open can cost a request to the source's metadata server. Further files are opened for each access.
const MAX_CACHED_FILE_COUNT: usize = 256;
/// A cached descriptor keeps the source from being unmounted, and another file from being cached.
const FILE_CACHE_DURATION: Duration = Duration::from_secs(2);

/// What a server's reads of all import sources share.
pub(crate) struct ImportLimits {
    runtime: Runtime,
    /// By root.
    sources: Mutex<BTreeMap<Bytes, Weak<SourceLimits>>>,
    shared_threads: Arc<Semaphore>,
    cached_files: Arc<Semaphore>,
}

/// What the reads of one source share, so that a source that hangs delays no other.
struct SourceLimits {
    runtime: Runtime,
    window: Arc<FetchWindow>,
    threads: Arc<Semaphore>,
    reserved_threads: Arc<Semaphore>,
    shared_threads: Arc<Semaphore>,
    cached_files: Arc<Semaphore>,
}

impl ImportLimits {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            sources: Mutex::default(),
            shared_threads: Arc::new(Semaphore::new(SHARED_THREAD_COUNT)),
            cached_files: Arc::new(Semaphore::new(MAX_CACHED_FILE_COUNT)),
        }
    }

    fn get_source_limits(&self, root: &[u8]) -> Arc<SourceLimits> {
        let mut sources = self.sources.lock();
        sources.get(root).and_then(Weak::upgrade).unwrap_or_else(|| {
            let limits = Arc::new(SourceLimits {
                runtime: self.runtime.clone(),
                window: FetchWindow::new(self.runtime.clone()),
                threads: Arc::new(Semaphore::new(MAX_SOURCE_THREAD_COUNT)),
                reserved_threads: Arc::new(Semaphore::new(RESERVED_THREAD_COUNT)),
                shared_threads: self.shared_threads.clone(),
                cached_files: self.cached_files.clone(),
            });
            sources.retain(|_, limits| limits.strong_count() > 0);
            sources.insert(Bytes::copy_from_slice(root), Arc::downgrade(&limits));
            limits
        })
    }
}

#[derive(Default)]
struct CachedFile {
    file: Weak<VerifiedFile>,
    /// Its drop closes the file early.
    _close_sender: Option<oneshot::Sender<()>>,
}

impl SourceLimits {
    async fn run_on_thread<T: Send + 'static>(
        self: &Arc<Self>,
        access: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let source_permit = self.threads.clone().acquire_owned().await;
        let permit = tokio::select! {
            biased;
            permit = self.reserved_threads.clone().acquire_owned() => permit,
            permit = self.shared_threads.clone().acquire_owned() => permit,
        };
        // The thread keeps its permits and their limits, since it outlives a caller that has given up.
        let guards = (source_permit, permit, self.clone());
        self.runtime.run_blocking(move || (access(), guards).0).await
    }

    /// Call on one of the source's threads, because a close can hang too.
    fn cache_file(self: Arc<Self>, file: VerifiedFile) -> CachedFile {
        let Ok(permit) = self.cached_files.clone().try_acquire_owned() else { return CachedFile::default() };
        let (file, (sender, receiver)) = (Arc::new(file), oneshot::channel());
        let cached = CachedFile { file: Arc::downgrade(&file), _close_sender: Some(sender) };
        self.runtime.clone().spawn(async move {
            _ = self.runtime.run_with_timeout(FILE_CACHE_DURATION, receiver).await;
            self.run_on_thread(move || drop((file, permit))).await;
        });
        cached
    }
}

pub(crate) async fn probe_source(node: Arc<Node>, call: ProbeSource) -> Result<(), StorageError> {
    let limits = node.import_limits.get_source_limits(&call.root);
    let (tree, path) =
        (node.options.source_tree.clone(), SourcePath { root: call.root, relative: "".into() });
    let reason = match limits.run_on_thread(move || tree.open_directory(&path)?.describe_directory()).await {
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
    limits: Arc<SourceLimits>,
    open_file: Arc<Mutex<CachedFile>>,
}

impl ImportedSource {
    pub fn new(node: Arc<Node>, source: SourceFile) -> Self {
        let limits = node.import_limits.get_source_limits(&source.path.root);
        Self { node, source: Arc::new(source), limits, open_file: Arc::default() }
    }

    async fn access_file<T: Send + 'static>(
        &self,
        range: Range<u64>,
        access: impl Fn(&VerifiedFile, Range<u64>) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, StorageError> {
        let (tree, source) = (self.node.options.source_tree.clone(), self.source.clone());
        let (limits, open_file, accessed_range) =
            (self.limits.clone(), self.open_file.clone(), range.clone());
        let result = self.limits.run_on_thread(move || {
            let cached = open_file.lock().file.upgrade();
            // A descriptor can fail for a remount, after which a new one works.
            if let Some(output) = cached.and_then(|file| access(&file, accessed_range.clone()).ok()) {
                return Ok(output);
            }
            *open_file.lock() = CachedFile::default();
            let file = VerifiedFile::open(&*tree, &source)?;
            let output = access(&file, accessed_range)?;
            let cached = limits.cache_file(file);
            *open_file.lock() = cached;
            Ok(output)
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
        Some(self.limits.window.clone())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use parking_lot::RwLock;
    use stripefs_source_tree::{PosixTree, SourceTree};

    use super::*;

    #[tokio::test]
    async fn all_sources_together_cache_a_bounded_number_of_files() {
        let limits = ImportLimits::new(Runtime::from_tokio(tokio::runtime::Handle::current()));
        let path = SourcePath { root: env!("CARGO_MANIFEST_DIR").into(), relative: "Cargo.toml".into() };
        let version = PosixTree.open_file(&path).unwrap().get_version().unwrap();
        let source = SourceFile { import: Default::default(), path, version };
        let cache_file = |root| {
            limits.get_source_limits(&[root]).cache_file(VerifiedFile::open(&PosixTree, &source).unwrap())
        };
        let files = Vec::from_iter((0..8).cycle().take(1000).map(cache_file));
        assert_eq!(
            files.iter().filter(|cached| cached.file.strong_count() > 0).count(),
            MAX_CACHED_FILE_COUNT
        );
    }

    #[test]
    fn hung_sources_delay_no_other_and_take_a_bounded_number_of_threads() {
        let tokio_runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _context = tokio_runtime.enter();
        let limits = ImportLimits::new(Runtime::from_tokio(tokio_runtime.handle().clone()));
        let outage = Arc::new(RwLock::new(()));
        let _outage_guard = outage.write();
        for root in (0..8).cycle().take(1000) {
            let (source, outage) = (limits.get_source_limits(&[root]), outage.clone());
            assert_eq!(source.run_on_thread(move || drop(outage.read())).now_or_never(), None);
        }
        assert_eq!(Arc::strong_count(&outage) - 1, SHARED_THREAD_COUNT + 8 * RESERVED_THREAD_COUNT);

        let _fetch = limits.get_source_limits(&[0]).window.clone().start_fetch(0);
        let healthy_source = limits.get_source_limits(b"/healthy");
        assert!(limits.get_source_limits(&[0]).window.check_silence(Duration::ZERO).is_err());
        assert!(healthy_source.window.check_silence(Duration::ZERO).is_ok());
        let access = tokio::time::timeout(Duration::from_secs(60), healthy_source.run_on_thread(|| ()));
        assert!(tokio_runtime.block_on(access).is_ok());
    }
}
