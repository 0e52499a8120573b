//! A deterministic tier in memory, with injected faults.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefs_protocol::archive::ArchiveError;
use stripefs_runtime::Runtime;

use super::{Listing, Tier};
use crate::Result;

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

    /// Gives `change` the objects, without delay or faults.
    pub fn with_objects<T>(&self, change: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        change(&mut self.state.lock().objects)
    }

    /// Without the updates of manifests, which their writer reads back.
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
        Box::pin(self.run_request(move |state| {
            if !state.objects.contains_key(key) && self.draw_event(state.faults.write_corruption_percent) {
                let mut corrupt = data.to_vec();
                let index = self.runtime.get_random() as usize % corrupt.len().max(1);
                corrupt.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
                data = corrupt.into();
            }
            state.written_bytes += data.len() as u64;
            state.objects.insert(key.into(), data);
        }))
    }

    fn read_object<'a>(
        &'a self,
        key: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, Result<Option<Bytes>>> {
        Box::pin(self.run_request(move |state| {
            let (object, range) = (state.objects.get(key)?, range.unwrap_or(0..u64::MAX));
            let clamp = |offset: u64| offset.min(object.len() as u64) as usize;
            let data = object.slice(clamp(range.start)..clamp(range.end));
            state.read_bytes += if key.ends_with("/update") { 0 } else { data.len() as u64 };
            Some(data)
        }))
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

    fn check_presence<'a>(&'a self, _: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.run_request(|_| ()))
    }

    fn delete_directory<'a>(&'a self, directory: &'a str) -> BoxFuture<'a, Result<()>> {
        let prefix = format!("{directory}/");
        Box::pin(self.run_request(move |state| state.objects.retain(|key, _| !key.starts_with(&prefix))))
    }
}
