//! Decides how many objects and shards a file with the default striping gets. See `journal/layout-width.md`.

use std::ops::Range;

use stripefs_controller_state::record::FileRecord;
use stripefs_layout::{
    ComponentStriping, DEFAULT_STRIPE_SIZE, DEFAULT_WIDE_STRIPE_COUNT, GIB, MAX_FILE_SIZE, MIB, StripeCount,
    Striping,
};

use crate::cluster::ClusterMap;
use crate::placement::Candidates;

/// Bounds the size of a file's record and layout, at about 30 bytes for each shard.
pub const MAX_SHARD_COUNT: usize = 1024;
/// The bytes per second for which each writer of a shared file gets disks.
const WRITER_RATE: u64 = 256 * MIB;
/// A writer has one codeword in flight, so further disks would be idle.
const MAX_SHARDS_PER_WRITER: u64 = 4;
/// A shard is moved and rebuilt whole, so a file of known size gets one for this many bytes.
const BYTES_PER_SHARD: u64 = 16 * GIB;
const RATE_SAMPLE_COUNT: usize = 15;

#[derive(Clone, Copy, Debug)]
pub struct WidthPolicy {
    /// The stripe size of the default striping, and the end of its first component.
    pub stripe_size: u64,
    /// Of its last component.
    pub stripe_count: u32,
    /// The bytes that are not coded, which one object of a file with one writer gets.
    pub object_length: u64,
    /// A file with one writer stays narrow up to this size. Beyond it, the full width costs little for each byte.
    pub narrow_length: u64,
}

impl Default for WidthPolicy {
    fn default() -> Self {
        Self {
            stripe_size: DEFAULT_STRIPE_SIZE,
            stripe_count: DEFAULT_WIDE_STRIPE_COUNT,
            object_length: 32 * MIB,
            narrow_length: DEFAULT_STRIPE_SIZE + 256 * MIB,
        }
    }
}

impl WidthPolicy {
    fn create_component(&self, end: u64, stripe_count: u32) -> ComponentStriping {
        ComponentStriping {
            end,
            stripe_size: self.stripe_size,
            stripe_count: StripeCount::AtMost(stripe_count),
        }
    }

    pub fn list_default_components(&self) -> Vec<ComponentStriping> {
        vec![
            self.create_component(self.stripe_size, 1),
            self.create_component(MAX_FILE_SIZE, self.stripe_count),
        ]
    }

    fn create_short_component(&self) -> ComponentStriping {
        self.create_component(self.stripe_size + self.object_length, 1)
    }

    /// An object holds only the references of coded data, so one is enough.
    fn create_long_component(&self, is_coded: bool) -> ComponentStriping {
        let length = self.narrow_length - self.create_short_component().end;
        let stripe_count = if is_coded { 1 } else { length.div_ceil(self.object_length) };
        self.create_component(self.narrow_length, stripe_count as u32)
    }

    /// Returns whether `striping` has the default components, or those that [`plan_narrow_components`] made of them.
    pub fn is_automatic(&self, striping: &Striping) -> bool {
        let narrow_components = [
            self.create_component(self.stripe_size, 1),
            self.create_short_component(),
            self.create_long_component(true),
            self.create_long_component(false),
        ];
        let [leading @ .., last] = &striping.components[..] else { return false };
        *last == self.create_component(MAX_FILE_SIZE, self.stripe_count)
            && !leading.is_empty()
            && leading.iter().all(|component| narrow_components.contains(component))
            && striping.placement.servers.is_empty()
            && striping.placement.first_server.is_none()
    }

    /// Only such a write by a single writer lengthens the first component.
    pub(crate) fn has_large_first_write(&self, record: &FileRecord) -> bool {
        let striping = record.get_striping();
        self.is_automatic(&striping) && striping.components[0] == self.create_short_component()
    }

    /// A size that was set in advance shows a large file before its writers do.
    pub(crate) fn is_narrow(&self, record: &FileRecord, writer_count: usize) -> bool {
        writer_count <= 1 && record.size <= self.narrow_length && self.is_automatic(&record.get_striping())
    }
}

/// Returns the components that keep `ranges` out of the wide one, if the file has one writer and grows in order.
pub(crate) fn plan_narrow_components(
    cluster: &ClusterMap,
    record: &FileRecord,
    ranges: &[Range<u64>],
    writer_count: usize,
) -> Option<Vec<ComponentStriping>> {
    let policy = cluster.coding.width;
    let write = ranges.iter().map(|range| range.start).min()?..ranges.iter().map(|range| range.end).max()?;
    if !policy.is_narrow(record, writer_count) || write.end > policy.narrow_length || record.backing.is_some()
    {
        return None;
    }
    let mut components = record.get_striping().components.clone();
    let (wide, short) = (components.pop()?, policy.create_short_component());
    if record.list_current_objects().any(|object| usize::from(object.component_index) == components.len()) {
        return None;
    }
    let min_length = cluster.coding.get_min_codeword_length();
    let is_large = ranges.iter().any(|range| range.end.saturating_sub(range.start) >= min_length);
    // A small first write may be the header of a shared file, or all of a small one.
    if is_large && record.objects.is_empty() {
        components.clear();
    }
    let start = components.last().map_or(0, |component| component.end);
    if write.end <= start || (start < short.end && write.start >= short.end) {
        return None;
    }
    let long = policy.create_long_component(is_large && record.striping.geometry.is_some());
    let needs_long = write.end > short.end;
    components.extend((start < short.end).then_some(short));
    components.extend(needs_long.then_some(long));
    components.push(wide);
    Some(components)
}

/// Returns how many shards `writer_count` writers or `file_size` need, if that exceeds the default stripe count.
pub(crate) fn compute_wide_shard_count(
    cluster: &ClusterMap,
    record: &FileRecord,
    writer_count: usize,
    file_size: u64,
) -> Option<usize> {
    let (policy, striping, writer_count) = (cluster.coding.width, record.get_striping(), writer_count as u64);
    let (default_count, mut shard_count) =
        (u64::from(policy.stripe_count), writer_count * MAX_SHARDS_PER_WRITER);
    if writer_count > 1 && shard_count > default_count {
        let disk_rate = estimate_disk_rate(cluster, &striping).unwrap_or(WRITER_RATE);
        // Behind fast disks, the servers' links and CPUs are the limit, and their rates are unknown.
        shard_count = (writer_count * WRITER_RATE / disk_rate.max(1)).clamp(writer_count, shard_count);
    }
    shard_count = shard_count.max(file_size / BYTES_PER_SHARD);
    // Each growth costs a generation, so it at least doubles.
    (shard_count > default_count && policy.is_automatic(&striping))
        .then(|| (shard_count.min(MAX_SHARD_COUNT as u64) as usize).next_power_of_two())
}

/// Returns the median write rate of a sample of the disks that `striping` may use.
fn estimate_disk_rate(cluster: &ClusterMap, striping: &Striping) -> Option<u64> {
    let candidates = Candidates::new(cluster, &striping.placement, 0, false);
    let sample = candidates.list_targets(0).take(RATE_SAMPLE_COUNT);
    let mut rates: Vec<_> =
        sample.filter_map(|target| cluster.get_target(target).speed.get_write_rate()).collect();
    rates.sort_unstable();
    rates.get(rates.len() / 2).copied()
}
