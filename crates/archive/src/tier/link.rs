//! Simulates one network link between all processes of a machine and a directory tier.
//!
//! `object_store`'s own throttle limits each request separately, so parallel requests would exceed a total.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use stripefs_protocol::archive::{ArchiveError, SimulatedLink};

use super::{Listing, Tier};
use crate::Result;

/// Holds the wall time until which the link is reserved, in nanoseconds.
const RESERVATION_FILE_NAME: &str = "simulated-link";
/// Concurrent transfers alternate in slices of this size, as TCP connections share a link.
const SLICE_SIZE: usize = 256 << 10;

pub struct ThrottledTier<T> {
    tier: T,
    link: SimulatedLink,
    reservation_path: PathBuf,
}

/// Reserves the link for `duration`, and returns the time until that reservation starts.
fn reserve_link(path: &Path, duration: Duration) -> io::Result<Duration> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock()?;
    let mut stored = [0; 8];
    file.read_at(&mut stored, 0)?;
    let now = SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?;
    let start = Duration::from_nanos(u64::from_le_bytes(stored)).max(now);
    file.write_all_at(&((start + duration).as_nanos() as u64).to_le_bytes(), 0)?;
    Ok(start - now)
}

impl<T> ThrottledTier<T> {
    pub fn new(tier: T, link: SimulatedLink, directory: &Path) -> Self {
        Self { tier, link, reservation_path: directory.join(RESERVATION_FILE_NAME) }
    }

    async fn wait_for_transfer(&self, length: usize) -> Result<()> {
        let (SimulatedLink { bandwidth, request_delay }, path) = (self.link, self.reservation_path.clone());
        // A thread's sleep is more precise than tokio's timer, which rounds up to a millisecond.
        let transfer = tokio::task::spawn_blocking(move || {
            std::thread::sleep(request_delay);
            let Some(bandwidth) = bandwidth else { return Ok(()) };
            for offset in (0..length).step_by(SLICE_SIZE) {
                let seconds = SLICE_SIZE.min(length - offset) as f64 / bandwidth.get() as f64;
                let duration = Duration::from_secs_f64(seconds);
                std::thread::sleep(reserve_link(&path, duration)? + duration);
            }
            Ok(())
        });
        let result = transfer.await.map_err(io::Error::other).flatten();
        result.map_err(|error| ArchiveError::Unavailable(format!("{:?}: {error}", self.reservation_path)))
    }
}

impl<T: Tier> Tier for ThrottledTier<T> {
    fn write_object<'a>(&'a self, key: &'a str, data: Bytes) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            self.wait_for_transfer(data.len()).await?;
            self.tier.write_object(key, data).await
        })
    }

    fn read_object<'a>(
        &'a self,
        key: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(async move {
            let data = self.tier.read_object(key, range).await?;
            self.wait_for_transfer(data.as_ref().map_or(0, Bytes::len)).await?;
            Ok(data)
        })
    }

    fn list_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<Listing>> {
        Box::pin(async move {
            self.wait_for_transfer(0).await?;
            self.tier.list_directory(directory).await
        })
    }

    fn check_presence<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>> {
        self.tier.check_presence(directory)
    }

    fn delete_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            self.wait_for_transfer(0).await?;
            self.tier.delete_directory(directory).await
        })
    }
}
