//! A deterministic tier in memory, with injected faults.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_layout::BootTime;
use stripefs_protocol::archive::ArchiveError;
use stripefs_runtime::Runtime;

use super::{Listing, Tier};
use crate::Result;

/// Concurrent transfers alternate in slices of this size, as connections share a link.
const SLICE_SIZE: u64 = 1024;

#[derive(Clone, Copy, Debug, Default)]
pub struct TierFaults {
    /// A request waits up to this long before it takes effect, and again before it returns.
    pub max_delay: Duration,
    /// The share of requests that fail, before or after they take effect.
    pub error_percent: u8,
    /// The share of writes that report success but store a flipped bit, unless the object exists.
    pub write_corruption_percent: u8,
}

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Bytes>,
    faults: TierFaults,
    is_full: bool,
    is_undeletable: bool,
    bandwidth: Option<NonZeroU64>,
    /// Of the link for reads, and of that for writes.
    idle_times: [BootTime; 2],
    /// Each running transfer has a clone.
    transfer_token: Arc<()>,
    read_bytes: u64,
    written_bytes: u64,
}

/// Clones share their objects.
#[derive(Clone)]
pub struct MemoryTier {
    runtime: Runtime,
    state: Arc<Mutex<State>>,
}

impl MemoryTier {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, state: Arc::default() }
    }

    pub fn set_faults(&self, faults: TierFaults) {
        self.state.lock().faults = faults;
    }

    pub fn set_full(&self, is_full: bool) {
        self.state.lock().is_full = is_full;
    }

    pub fn set_undeletable(&self, is_undeletable: bool) {
        self.state.lock().is_undeletable = is_undeletable;
    }

    /// All transfers in one direction share `bytes_per_second`.
    pub fn set_bandwidth(&self, bytes_per_second: Option<NonZeroU64>) {
        self.state.lock().bandwidth = bytes_per_second;
    }

    pub fn count_transfers(&self) -> usize {
        Arc::strong_count(&self.state.lock().transfer_token) - 1
    }

    /// Less than a slice takes no time.
    async fn wait_for_link(&self, is_write: bool, length: usize) {
        let _token = self.state.lock().transfer_token.clone();
        for _ in 0..length as u64 / SLICE_SIZE {
            let delay = {
                let (mut state, now) = (self.state.lock(), self.runtime.get_boot_time());
                let Some(bandwidth) = state.bandwidth else { return };
                let idle_time = &mut state.idle_times[usize::from(is_write)];
                *idle_time =
                    now.max(*idle_time) + Duration::from_secs_f64(SLICE_SIZE as f64 / bandwidth.get() as f64);
                *idle_time - now
            };
            self.runtime.sleep(delay).await;
        }
    }

    /// Gives `change` the objects, without delay or faults.
    pub fn with_objects<T>(&self, change: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        change(&mut self.state.lock().objects)
    }

    /// Without the marker and the updates of manifests, which writers read.
    pub fn get_read_bytes(&self) -> u64 {
        self.state.lock().read_bytes
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.state.lock().written_bytes
    }

    fn draw_event(&self, percent: u8) -> bool {
        percent > 0 && self.runtime.get_random() % 100 < percent.into()
    }

    async fn wait_for_delay(&self, max_delay: Duration) {
        if !max_delay.is_zero() {
            self.runtime.sleep(max_delay * (self.runtime.get_random() % 1001) as u32 / 1000).await;
        }
    }

    async fn run_request<T>(&self, apply: impl FnOnce(&mut State) -> T) -> Result<T> {
        let faults = self.state.lock().faults;
        let fails = self.draw_event(faults.error_percent);
        self.wait_for_delay(faults.max_delay).await;
        let output = (!fails || self.draw_event(50)).then(|| apply(&mut self.state.lock()));
        self.wait_for_delay(faults.max_delay).await;
        output.filter(|_| !fails).ok_or_else(|| ArchiveError::Unavailable("injected error".into()))
    }
}

impl Tier for MemoryTier {
    fn write_object<'a>(&'a self, key: &'a str, mut data: Bytes) -> BoxFuture<'a, Result<()>> {
        if self.state.lock().is_full {
            return Box::pin(std::future::ready(Err(ArchiveError::Unavailable("no space is left".into()))));
        }
        let transfer = self.wait_for_link(true, data.len());
        let request = self.run_request(move |state| {
            if !state.objects.contains_key(key) && self.draw_event(state.faults.write_corruption_percent) {
                let mut corrupt = data.to_vec();
                let index = self.runtime.get_random() as usize % corrupt.len().max(1);
                corrupt.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
                data = corrupt.into();
            }
            state.written_bytes += data.len() as u64;
            state.objects.insert(key.into(), data);
        });
        Box::pin(transfer.then(|()| request))
    }

    fn read_object<'a>(
        &'a self,
        key: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        let request = self.run_request(move |state| {
            let (object, range) = (state.objects.get(key)?, range.unwrap_or(0..u64::MAX));
            let clamp = |offset: u64| offset.min(object.len() as u64) as usize;
            let data = object.slice(clamp(range.start)..clamp(range.end));
            state.read_bytes +=
                if key.ends_with("/update") || key.ends_with("/marker") { 0 } else { data.len() as u64 };
            Some(data)
        });
        Box::pin(async move {
            let data = request.await?;
            self.wait_for_link(false, data.as_ref().map_or(0, Bytes::len)).await;
            Ok(data)
        })
    }

    fn list_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<Listing>> {
        Box::pin(self.run_request(move |state| {
            let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
            let entries = state.objects.iter().filter_map(|(key, data)| {
                let name = key.strip_prefix(&prefix)?;
                Some(match name.split_once('/') {
                    Some((subdirectory, _)) => (subdirectory.to_owned(), None),
                    None => (name.to_owned(), Some(data.len() as u64)),
                })
            });
            let mut entries: Vec<_> = entries.collect();
            entries.dedup();
            entries
        }))
    }

    fn delete_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>> {
        if self.state.lock().is_undeletable {
            return Box::pin(std::future::ready(Err(ArchiveError::Unavailable("access is denied".into()))));
        }
        let prefix = format!("{directory}/");
        Box::pin(self.run_request(move |state| state.objects.retain(|key, _| !key.starts_with(&prefix))))
    }
}
