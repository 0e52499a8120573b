//! The directory and S3 tiers, on `object_store`. They need a tokio runtime.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use stripefs_flow::AdaptiveTimeout;
use stripefs_protocol::archive::{ArchiveError, TierLocation};
use stripefs_runtime::Runtime;
use tokio::sync::Semaphore;

use super::http::Connector;
use super::keys::KeyProvider;
use super::{Listing, Tier};
use crate::Result;

/// An S3 request fails once no byte of its response has arrived for this long. Callers repeat it.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_MESSAGE_LENGTH: usize = 1024;
const MAX_RETRY_COUNT: usize = 2;
/// A file system that hangs must not take all blocking threads, which the server's own disks need too.
const MAX_DIRECTORY_REQUEST_COUNT: usize = 64;
/// Each request takes a connection, and a silent service must not take all file descriptors.
const MAX_S3_REQUEST_COUNT: usize = 512;

struct Bucket {
    /// Deletes each object with a request of its own.
    store: Arc<dyn ObjectStore>,
    keys: Arc<KeyProvider>,
    /// Has no timeout of its own, since a response begins only after the whole upload.
    upload_store: Arc<dyn ObjectStore>,
    upload_timeout: AdaptiveTimeout,
    lacks_bulk_delete: AtomicBool,
}

enum Backend {
    Directory(PathBuf),
    Bucket(Bucket),
}

struct StoreTier {
    backend: Backend,
    request_slots: Semaphore,
}

fn open_directory(path: &std::path::Path) -> object_store::Result<Arc<dyn ObjectStore>> {
    Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

/// Sends no request, but may block on the file system of a directory or a key file.
pub fn open_tier(location: &TierLocation) -> Result<Arc<dyn Tier>> {
    let convert_error = |error: object_store::Error| ArchiveError::Unavailable(error.to_string());
    let (endpoint, region, bucket, prefix, keys) = match location {
        TierLocation::Directory { path } => {
            open_directory(path).map_err(convert_error)?;
            return Ok(Arc::new(StoreTier {
                backend: Backend::Directory(path.clone()),
                request_slots: Semaphore::new(MAX_DIRECTORY_REQUEST_COUNT),
            }));
        }
        TierLocation::S3 { endpoint, region, bucket, prefix, keys } => {
            (endpoint, region, bucket, prefix, KeyProvider::from_keys(keys.clone()))
        }
        TierLocation::S3WithKeyFile { endpoint, region, bucket, prefix, key_path } => (
            endpoint,
            region,
            bucket,
            prefix,
            KeyProvider::from_file(key_path).map_err(ArchiveError::Unavailable)?,
        ),
    };
    let keys = Arc::new(keys);
    // With a provider and an endpoint, the builder reads no environment and asks no other service.
    let builder = AmazonS3Builder::new()
        .with_credentials(keys.clone())
        .with_endpoint(endpoint)
        .with_region(region)
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() });
    let build_store = |builder: AmazonS3Builder, read_timeout| -> Result<Arc<dyn ObjectStore>> {
        let store = builder.with_http_connector(Connector { read_timeout }).build().map_err(convert_error)?;
        Ok(Arc::new(PrefixStore::new(store, prefix.as_str())))
    };
    let upload_store = build_store(builder.clone(), None)?;
    let store = build_store(builder.with_disable_bulk_delete(true), Some(SILENCE_TIMEOUT))?;
    let (upload_timeout, lacks_bulk_delete) = Default::default();
    Ok(Arc::new(StoreTier {
        backend: Backend::Bucket(Bucket { store, keys, upload_store, upload_timeout, lacks_bulk_delete }),
        request_slots: Semaphore::new(MAX_S3_REQUEST_COUNT),
    }))
}

async fn delete_objects(store: &dyn ObjectStore, directory: &str) -> object_store::Result<()> {
    let paths = store.list(Some(&directory.into())).map_ok(|object| object.location);
    store.delete_stream(paths.boxed()).try_for_each(async |_| Ok(())).await
}

impl Bucket {
    /// Runs `request`, which uses `upload_store`, with a timeout that follows the duration of earlier ones.
    async fn run_upload<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
        let start_time = runtime.get_boot_time();
        let timeout = self.upload_timeout.get_timeout(SILENCE_TIMEOUT, start_time);
        let result = runtime.run_with_timeout(timeout, request).await;
        self.upload_timeout.record_request(start_time, runtime.get_boot_time());
        result.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?
    }

    /// Services without `DeleteObjects` refuse it in many ways, so any error leads to single deletions.
    async fn delete_directory(&self, directory: &str) -> object_store::Result<()> {
        if !self.lacks_bulk_delete.load(Ordering::Relaxed)
            && self.run_upload(delete_objects(&*self.upload_store, directory)).await.is_ok()
        {
            return Ok(());
        }
        let result = delete_objects(&*self.store, directory).await;
        self.lacks_bulk_delete.store(result.is_ok(), Ordering::Relaxed);
        result
    }
}

/// S3 answers with status 403, as for wrong keys. `object_store` exposes the code only in its message.
fn is_cold_storage_error(error: &object_store::Error) -> bool {
    error.to_string().contains("<Code>InvalidObjectState</Code>")
}

impl StoreTier {
    fn run_request<'a, T>(&'a self, request: impl Future<Output = T> + Send + 'a) -> BoxFuture<'a, T> {
        Box::pin(async move {
            let _slot = self.request_slots.acquire().await;
            request.await
        })
    }

    /// A store resolves a directory's symbolic links only once, so each request gets its own.
    async fn get_store(&self) -> Result<Arc<dyn ObjectStore>> {
        match &self.backend {
            Backend::Bucket(bucket) => Ok(bucket.store.clone()),
            Backend::Directory(path) => {
                let path = path.clone();
                let result = tokio::task::spawn_blocking(move || open_directory(&path)).await;
                result.map_err(|error| self.convert_error(error))?.map_err(|error| self.convert_error(error))
            }
        }
    }

    fn convert_error(&self, error: impl std::error::Error) -> ArchiveError {
        let mut message = error.to_string();
        // A connection error has its reason only in its last source.
        if let Some(cause) = std::iter::successors(error.source(), |cause| cause.source()).last()
            && !message.contains(&cause.to_string())
        {
            message = format!("{message}: {cause}");
        }
        if let Backend::Bucket(bucket) = &self.backend {
            message = bucket.keys.prepare_error_message(message);
        }
        ArchiveError::Unavailable(message.escape_debug().take(MAX_MESSAGE_LENGTH).collect())
    }
}

/// Includes one that is deleted meanwhile. `object_store` omits that, so it can list neither a directory nor its replacement.
fn read_subdirectories(path: &std::path::Path) -> io::Result<Listing> {
    let mut names = Listing::new();
    for entry in std::fs::read_dir(path)? {
        let entry = entry?;
        // The type needs a `stat` only on a file system whose entries lack it.
        if entry
            .file_type()
            .map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |kind| kind.is_dir())
        {
            names.extend(entry.file_name().into_string().map(|name| (name, None)));
        }
    }
    Ok(names)
}

impl Tier for StoreTier {
    fn write_object<'a>(&'a self, key: &'a str, data: Bytes) -> BoxFuture<'a, Result<()>> {
        self.run_request(async move {
            let (path, payload) = (key.into(), data.into());
            let result = match &self.backend {
                Backend::Directory(_) => self.get_store().await?.put(&path, payload).await,
                Backend::Bucket(bucket) => bucket.run_upload(bucket.upload_store.put(&path, payload)).await,
            };
            result.map(drop).map_err(|error| self.convert_error(error))
        })
    }

    fn read_object<'a>(
        &'a self,
        key: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.run_request(async move {
            let store = self.get_store().await?;
            let (path, options) = (Path::from(key), GetOptions::new().with_range(range.clone()));
            match async { store.get_opts(&path, options).await?.bytes().await }.await {
                Ok(data) => Ok(Some(data)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) if is_cold_storage_error(&error) => {
                    Err(ArchiveError::ColdStorage { key: key.into() })
                }
                // A range that starts after the end of the object has no error variant of its own.
                Err(error) => match range {
                    Some(range) if store.head(&path).await.is_ok_and(|head| head.size <= range.start) => {
                        Ok(Some(Bytes::new()))
                    }
                    _ => Err(self.convert_error(error)),
                },
            }
        })
    }

    fn list_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<Listing>> {
        self.run_request(async move {
            let listing = self.get_store().await?.list_with_delimiter(Some(&directory.into())).await;
            let listing = listing.map_err(|error| self.convert_error(error))?;
            let objects = listing.objects.into_iter().map(|object| (object.location, Some(object.size)));
            let entries = listing.common_prefixes.into_iter().map(|path| (path, None)).chain(objects);
            let mut entries = Listing::from_iter(
                entries.filter_map(|(path, size)| Some((path.filename()?.to_owned(), size))),
            );
            if let Backend::Directory(root) = &self.backend {
                let path = root.join(directory);
                let result = tokio::task::spawn_blocking(move || read_subdirectories(&path)).await;
                match result.map_err(io::Error::other).flatten() {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => {
                        return Err(self.convert_error(error));
                    }
                    result => entries.extend(result.unwrap_or_default()),
                }
                entries.sort();
                entries.dedup();
            }
            Ok(entries)
        })
    }

    fn delete_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>> {
        self.run_request(async move {
            let root = match &self.backend {
                Backend::Directory(root) => root,
                Backend::Bucket(bucket) => {
                    let result = bucket.delete_directory(directory).await;
                    return result.map_err(|error| self.convert_error(error));
                }
            };
            // A listing omits the temporary file of a write that a crash interrupted.
            let path = root.join(directory);
            let result = tokio::task::spawn_blocking(|| std::fs::remove_dir_all(path)).await;
            match result.map_err(io::Error::other).flatten() {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(self.convert_error(error)),
                _ => Ok(()),
            }
        })
    }
}
