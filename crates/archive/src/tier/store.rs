//! The directory and S3 tiers, on `object_store`. They need a tokio runtime.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig, StaticCredentialProvider,
};
use stripefs_protocol::archive::{AccessKeys, ArchiveError, TierLocation};
use tokio::sync::Semaphore;

use super::{Listing, Tier};
use crate::Result;

/// Long enough for a chunk on a slow link. Callers repeat a request that fails.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_RETRY_COUNT: usize = 2;
/// A file system that hangs must not take all blocking threads, which the server's own disks need too.
const MAX_DIRECTORY_REQUEST_COUNT: usize = 64;
/// Each request takes a connection, and a silent service must not take all file descriptors.
const MAX_S3_REQUEST_COUNT: usize = 512;

struct StoreTier {
    store: Box<dyn ObjectStore>,
    directory: Option<PathBuf>,
    /// An S3 server's error messages can repeat these.
    keys: Option<AccessKeys>,
    request_slots: Semaphore,
}

/// Sends no request, but may block on a directory's file system.
pub fn open_tier(location: &TierLocation) -> Result<Arc<dyn Tier>> {
    let convert_error = |error: object_store::Error| ArchiveError::Unavailable(error.to_string());
    match location {
        TierLocation::Directory { path } => {
            let store = LocalFileSystem::new_with_prefix(path).map_err(convert_error)?.with_fsync(true);
            let tier = StoreTier {
                store: Box::new(store),
                directory: Some(path.clone()),
                keys: None,
                request_slots: Semaphore::new(MAX_DIRECTORY_REQUEST_COUNT),
            };
            Ok(Arc::new(tier))
        }
        TierLocation::S3 { endpoint, region, bucket, prefix, keys } => {
            let credential = AwsCredential {
                key_id: keys.access_key_id.clone(),
                secret_key: keys.secret_access_key.clone(),
                token: None,
            };
            let options = ClientOptions::new()
                .with_allow_http(endpoint.starts_with("http://"))
                .with_timeout(REQUEST_TIMEOUT);
            // With a provider and an endpoint, the builder reads no environment and asks no other service.
            let store = AmazonS3Builder::new()
                .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
                .with_endpoint(endpoint)
                .with_region(region)
                .with_bucket_name(bucket)
                .with_client_options(options)
                .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() })
                .build()
                .map_err(convert_error)?;
            let store = Box::new(PrefixStore::new(store, prefix.as_str()));
            Ok(Arc::new(StoreTier {
                store,
                directory: None,
                keys: Some(keys.clone()),
                request_slots: Semaphore::new(MAX_S3_REQUEST_COUNT),
            }))
        }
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

    fn convert_error(&self, error: impl std::error::Error) -> ArchiveError {
        let mut message = error.to_string();
        // A connection error has its reason only in its last source.
        if let Some(cause) = std::iter::successors(error.source(), |cause| cause.source()).last()
            && !message.contains(&cause.to_string())
        {
            message = format!("{message}: {cause}");
        }
        for key in self.keys.iter().flat_map(|keys| [&keys.secret_access_key, &keys.access_key_id]) {
            message = message.replace(key, "<redacted>");
        }
        ArchiveError::Unavailable(message.escape_debug().collect())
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
            let result = self.store.put(&key.into(), data.into()).await;
            result.map(drop).map_err(|error| self.convert_error(error))
        })
    }

    fn read_object<'a>(
        &'a self,
        key: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.run_request(async move {
            let (path, options) = (Path::from(key), GetOptions::new().with_range(range.clone()));
            match async { self.store.get_opts(&path, options).await?.bytes().await }.await {
                Ok(data) => Ok(Some(data)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) if is_cold_storage_error(&error) => {
                    Err(ArchiveError::ColdStorage { key: key.into() })
                }
                // A range that starts after the end of the object has no error variant of its own.
                Err(error) => match range {
                    Some(range)
                        if self.store.head(&path).await.is_ok_and(|head| head.size <= range.start) =>
                    {
                        Ok(Some(Bytes::new()))
                    }
                    _ => Err(self.convert_error(error)),
                },
            }
        })
    }

    fn list_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<Listing>> {
        self.run_request(async move {
            let listing = self.store.list_with_delimiter(Some(&directory.into())).await;
            let listing = listing.map_err(|error| self.convert_error(error))?;
            let objects = listing.objects.into_iter().map(|object| (object.location, Some(object.size)));
            let entries = listing.common_prefixes.into_iter().map(|path| (path, None)).chain(objects);
            let mut entries = Listing::from_iter(
                entries.filter_map(|(path, size)| Some((path.filename()?.to_owned(), size))),
            );
            if let Some(path) = self.directory.as_ref().map(|root| root.join(directory)) {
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

    fn check_presence<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>> {
        self.run_request(async move {
            // A missing bucket fails even an empty listing, but looks like a missing object to a read.
            let Some(root) = &self.directory else {
                return self.list_directory(&format!("{directory}/empty")).await.map(drop);
            };
            let path = root.join(directory);
            let result = tokio::fs::metadata(&path).await;
            result.map(drop).map_err(|error| ArchiveError::Unavailable(format!("{path:?}: {error}")))
        })
    }

    fn delete_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>> {
        self.run_request(async move {
            let Some(root) = &self.directory else {
                let paths = self.store.list(Some(&directory.into())).map_ok(|object| object.location);
                let result = self.store.delete_stream(paths.boxed()).try_for_each(async |_| Ok(())).await;
                return result.map_err(|error| self.convert_error(error));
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
