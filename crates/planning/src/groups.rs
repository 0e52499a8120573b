//! Chooses a file's code, and the targets of its coding groups.

use std::ops::Range;

use stripefs_controller_state::command::shard::GroupPlan;
use stripefs_controller_state::record::{FileRecord, compute_coded_size};
use stripefs_layout::{Coding, Geometry, KIB, MIB, Placement, Striping, TargetId};
use stripefs_protocol::coding::GroupThreshold;

use crate::capacity::RebuildCodes;
use crate::cluster::{ClusterMap, Spread};
use crate::hash::hash_pair;
use crate::placement::{Candidates, Load, SEARCH_WIDTH};
use crate::width::{MAX_SHARD_COUNT, WidthPolicy, compute_wide_shard_count};

const NARROW_GEOMETRY: Geometry = Geometry { data_count: 4, parity_count: 1 };
const WIDE_GEOMETRY: Geometry = Geometry { data_count: 8, parity_count: 2 };
/// A pool with fewer targets or failure domains gets one parity.
const MIN_WIDE_TARGET_COUNT: usize = 16;
const MIN_WIDE_DOMAIN_COUNT: usize = 8;
const MIN_DATA_COUNT: u8 = 2;
/// The mean count of a file's shards per server must reach this part of the highest.
const MIN_EVENNESS_PERCENT: usize = 85;
/// Each shard costs a creation, a sweep and a deletion, which a short file would not repay with bandwidth.
const SINGLE_GROUP_LENGTH_FACTOR: u64 = 16;
/// A file that began with a large write and continues so is coded after this fraction of the inline length.
const EARLY_GROUP_DIVISOR: u64 = 4;
/// A file that has several groups gets further ones only if they add this much, so that a few absent disks cause none.
const MIN_GROWTH_PERCENT: usize = 25;
/// A file gets at most this many times its usual groups in order to load its targets equally.
const MAX_EVEN_GROUP_FACTOR: usize = 16;
/// The writer count of a file that is shared, but needs no more than the default width.
pub const SHARED_WRITER_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct CodingPolicy {
    /// Without it, only a file with a fixed code has groups.
    pub codes_by_default: bool,
    /// A codeword gets as many data fragments as keeps them about this large.
    pub min_fragment_length: u32,
    /// A file gets no groups while its large writes end within this many bytes.
    pub inline_length: u64,
    pub width: WidthPolicy,
}

impl Default for CodingPolicy {
    fn default() -> Self {
        Self {
            codes_by_default: true,
            min_fragment_length: 128 * KIB as u32,
            inline_length: 4 * MIB,
            width: WidthPolicy::default(),
        }
    }
}

impl CodingPolicy {
    /// A file has one group while its large writes end within this many bytes.
    fn get_single_group_length(&self, record: &FileRecord, writer_count: usize) -> u64 {
        match self.width.is_narrow(record, writer_count) {
            true => self.width.narrow_length,
            false => self.inline_length.saturating_mul(SINGLE_GROUP_LENGTH_FACTOR),
        }
    }

    pub(crate) fn get_min_codeword_length(&self) -> u64 {
        u64::from(MIN_DATA_COUNT) * u64::from(self.min_fragment_length)
    }

    pub fn choose_rebuild_codes(&self, spread: Spread) -> Option<RebuildCodes> {
        let original = self.choose_default_geometry(spread)?;
        Some(RebuildCodes { original, rebuilt: narrow_geometry(original, spread.domain_count - 1)? })
    }

    /// Returns the code of a new file without a requested one, or `None` for whole copies.
    pub fn choose_default_geometry(&self, Spread { domain_count, target_count }: Spread) -> Option<Geometry> {
        if !self.codes_by_default {
            None
        } else if domain_count >= MIN_WIDE_DOMAIN_COUNT && target_count >= MIN_WIDE_TARGET_COUNT {
            // One domain stays free, so that its drain or loss needs no repack.
            narrow_geometry(WIDE_GEOMETRY, domain_count - 1)
        } else {
            (domain_count >= NARROW_GEOMETRY.get_shard_count()).then_some(NARROW_GEOMETRY)
        }
    }
}

/// Returns which writes give `record` its first group, or `None` if its data is never coded.
pub fn get_group_threshold(cluster: &ClusterMap, record: &FileRecord) -> Option<GroupThreshold> {
    let (inline_length, min_length) =
        (cluster.coding.inline_length, cluster.coding.get_min_codeword_length());
    // A codeword lies within one stripe unit.
    let has_large_units =
        record.get_striping().components.iter().any(|component| component.stripe_size >= min_length);
    (record.striping.geometry.is_some() && has_large_units)
        .then_some(GroupThreshold { inline_length, min_length })
}

/// Returns which writes give `record` its first group or further ones, or `None` if `writer_count` writers get no more.
pub fn get_growth_threshold(
    cluster: &ClusterMap,
    record: &FileRecord,
    writer_count: usize,
) -> Option<GroupThreshold> {
    let (threshold, group_count) = (get_group_threshold(cluster, record)?, record.list_open_groups().count());
    if group_count == 0 {
        let divisor =
            if cluster.coding.width.has_large_first_write(record) { EARLY_GROUP_DIVISOR } else { 1 };
        return Some(GroupThreshold { inline_length: threshold.inline_length / divisor, ..threshold });
    }
    let wide_count = compute_wide_shard_count(cluster, record, writer_count, 0);
    if group_count > 1 && wide_count.is_none() {
        return None;
    }
    let spread = cluster.get_spread(&record.get_striping().placement);
    let (_, max_group_count) = choose_shape(record, record.striping.geometry?, spread, wide_count);
    let inline_length = cluster.coding.get_single_group_length(record, writer_count);
    (max_group_count * 100 >= group_count * (100 + MIN_GROWTH_PERCENT))
        .then_some(GroupThreshold { inline_length, ..threshold })
}

/// A small file that one call writes, such as a chunk of an array, gets no groups.
pub fn may_be_whole_file(cluster: &ClusterMap, write_range: &Range<u64>) -> bool {
    write_range.start == 0 && write_range.end <= cluster.coding.inline_length
}

pub fn needs_groups(
    cluster: &ClusterMap,
    record: &FileRecord,
    write_range: &Range<u64>,
    writer_count: usize,
) -> bool {
    if may_be_whole_file(cluster, write_range) {
        return false;
    }
    get_growth_threshold(cluster, record, writer_count)
        .is_some_and(|threshold| threshold.is_reached_by(write_range))
}

/// Lowers the data count until a group with its spare fits in `domain_count` failure domains.
fn narrow_geometry(geometry: Geometry, domain_count: usize) -> Option<Geometry> {
    let mut geometries =
        (MIN_DATA_COUNT..=geometry.data_count).map(|data_count| Geometry { data_count, ..geometry });
    geometries.rfind(|geometry| geometry.get_shard_count() <= domain_count)
}

/// Returns the code of a file's new objects, or `None` for whole copies. If they replace objects with groups, a
/// pool that has become too small gets a narrower code, because whole copies might not fit.
pub fn choose_geometry(
    cluster: &ClusterMap,
    coding: Coding,
    placement: &Placement,
    replaces_groups: bool,
) -> Option<Geometry> {
    match coding {
        Coding::Fixed(geometry) if replaces_groups => {
            // The user's parity count stays, and the group does without its spare.
            let max_count =
                cluster.get_spread(placement).domain_count.saturating_sub(geometry.parity_count.into());
            let data_count = max_count.max(MIN_DATA_COUNT.into()).min(geometry.data_count.into());
            Some(Geometry { data_count: data_count as u8, ..geometry })
        }
        Coding::Fixed(geometry) => Some(geometry),
        Coding::Disabled => None,
        Coding::Automatic => {
            let spread = cluster.get_spread(placement);
            let narrowed = narrow_geometry(NARROW_GEOMETRY, spread.domain_count).filter(|_| replaces_groups);
            cluster.coding.choose_default_geometry(spread).or(narrowed)
        }
    }
}

/// Returns the code of the objects with `striping` that replace those of `record`. A default code keeps its parity
/// count in a pool that has shrunk, because nothing would restore that count when the pool grows again.
pub fn choose_replacement_geometry(
    cluster: &ClusterMap,
    record: &FileRecord,
    striping: &Striping,
) -> Option<Geometry> {
    let (coding, placement) = (striping.get_coding(), &striping.placement);
    let chosen = choose_geometry(cluster, coding, placement, !record.striping.groups.is_empty());
    let previous = record.get_striping();
    // Another pool or list of servers has its own default.
    let keeps_default = [coding, previous.get_coding()] == [Coding::Automatic; 2]
        && placement.pool == previous.placement.pool
        && (placement.servers.is_empty() || placement.servers == previous.placement.servers);
    match record.striping.geometry {
        Some(current)
            if keeps_default && current.parity_count > chosen.unwrap_or(NARROW_GEOMETRY).parity_count =>
        {
            narrow_geometry(current, cluster.get_spread(placement).domain_count)
                .or(Some(Geometry { data_count: MIN_DATA_COUNT, ..current }))
        }
        _ => chosen,
    }
}

/// Returns the fewest groups that cover `stripe_count` of `target_count` targets about evenly.
fn count_groups(shard_count: usize, stripe_count: usize, target_count: usize) -> usize {
    let min_count = stripe_count.min(target_count).div_ceil(shard_count).max(1);
    let is_even = |group_count: &usize| {
        let total_count = group_count * shard_count;
        total_count <= target_count
            || total_count * 100 >= MIN_EVENNESS_PERCENT * total_count.next_multiple_of(target_count)
    };
    (min_count..=target_count).find(is_even).unwrap_or(min_count)
}

fn get_max_stripe_count(record: &FileRecord) -> usize {
    let striping = record.get_striping();
    striping.components.iter().map(|component| component.stripe_count.get_limit() as usize).max().unwrap_or(1)
}

/// Returns the number of shards in a group, and the number of groups that a large file gets. `wide_count` is from
/// [`compute_wide_shard_count`].
fn choose_shape(
    record: &FileRecord,
    geometry: Geometry,
    spread: Spread,
    wide_count: Option<usize>,
) -> (usize, usize) {
    let shard_count = spread.domain_count.clamp(geometry.get_fragment_count(), geometry.get_shard_count());
    if spread.domain_count < shard_count {
        return (shard_count, 0);
    }
    let group_count = count_groups(shard_count, get_max_stripe_count(record), spread.target_count);
    (shard_count, group_count.max(wide_count.unwrap_or(0).min(spread.target_count) / shard_count))
}

/// Places the groups that a fill or a recode of `file_size` bytes needs, and gives `data_bytes`.
pub fn plan_groups(
    cluster: &ClusterMap,
    record: &FileRecord,
    file_size: u64,
    data_bytes: u64,
    seed: u64,
) -> GroupPlan {
    plan_missing_groups(cluster, record, (file_size, data_bytes), SHARED_WRITER_COUNT, seed)
}

/// Like [`plan_groups`], with as many more and smaller shards as give each target the same number.
pub(crate) fn plan_even_groups(
    cluster: &ClusterMap,
    record: &FileRecord,
    sizes: (u64, u64),
    seed: u64,
) -> GroupPlan {
    let target_count = cluster.get_spread(&record.get_placement()).target_count;
    place_groups(cluster, record, sizes, SHARED_WRITER_COUNT, seed, |shard_count, usual_count| {
        let max_count =
            (usual_count * MAX_EVEN_GROUP_FACTOR).min(MAX_SHARD_COUNT / shard_count).max(usual_count);
        (usual_count..max_count)
            .find(|count| (count * shard_count).is_multiple_of(target_count))
            .unwrap_or(max_count)
    })
}

/// Places the groups that `record` lacks at `file_size`, of which a fill gives them `data_bytes`. They lack the spare if
/// no failure domain is up for it. With still fewer domains there are none.
pub(crate) fn plan_missing_groups(
    cluster: &ClusterMap,
    record: &FileRecord,
    sizes: (u64, u64),
    writer_count: usize,
    seed: u64,
) -> GroupPlan {
    place_groups(cluster, record, sizes, writer_count, seed, |_, usual_count| usual_count)
}

/// `choose_group_count` gets the number of shards in a group, and the usual number of groups.
fn place_groups(
    cluster: &ClusterMap,
    record: &FileRecord,
    (file_size, data_bytes): (u64, u64),
    writer_count: usize,
    seed: u64,
    choose_group_count: impl FnOnce(usize, usize) -> usize,
) -> GroupPlan {
    let Some(geometry) = record.striping.geometry else { return GroupPlan::default() };
    let placement = record.get_placement();
    // Writers avoid a slow disk while it is slow, and the group outlives that.
    let candidates = Candidates::new(cluster, &placement, 0, false)
        .include_slow_targets(true)
        .include_full_pools(data_bytes > 0);
    // But a shard on one whose repair has begun would cause the next repair or repack at once.
    let is_usable = |target| candidates.is_listed(target) && !cluster.needs_repair(target);
    let wide_count = compute_wide_shard_count(cluster, record, writer_count, data_bytes);
    let compute_spread = |limit| {
        cluster.compute_spread(candidates.list_targets(0).filter(|&target| is_usable(target)).take(limit))
    };
    // Further targets would not change the shape, so its cost does not grow with the cluster.
    let limit = get_max_stripe_count(record).max(wide_count.unwrap_or(0)) + SEARCH_WIDTH;
    let spread = Some(compute_spread(limit))
        .filter(|spread| spread.domain_count >= geometry.get_shard_count())
        .unwrap_or_else(|| compute_spread(usize::MAX));
    let (shard_count, max_group_count) = choose_shape(record, geometry, spread, wide_count);
    let is_large = file_size > cluster.coding.get_single_group_length(record, writer_count);
    let group_count = choose_group_count(shard_count, if is_large { max_group_count.max(1) } else { 1 });
    let shard_bytes = compute_coded_size(geometry, data_bytes) / (group_count * shard_count) as u64;
    let mut load = Load::default();
    for shard in record.list_open_groups().flat_map(|group| &group.shards) {
        load.add_target(cluster, shard.location.target);
    }
    let plan_group = |group_index| {
        let mut targets: Vec<TargetId> = Vec::new();
        for _ in 0..shard_count {
            let choose_target = |skips_used: bool| {
                candidates.choose_target(&targets, hash_pair(seed, group_index as u64), |target| {
                    let (is_full, counts) = (
                        !load.has_free_space(cluster, target, shard_bytes),
                        load.get_counts(cluster, target),
                    );
                    let penalty = (is_full, counts, cluster.busy_targets.contains_target(target));
                    (!(skips_used && (is_full || counts.1 > 0)) && is_usable(target)).then_some(penalty)
                })
            };
            // The shards of a wide file could occupy all targets that one choice compares.
            let is_wide = group_count * shard_count > SEARCH_WIDTH;
            let target = is_wide.then(|| choose_target(true)).flatten().or_else(|| choose_target(false))?;
            load.add_target(cluster, target);
            load.reserve_space(target, shard_bytes);
            targets.push(target);
        }
        Some(targets)
    };
    GroupPlan {
        geometry: Some(geometry),
        groups: (record.list_open_groups().count()..group_count).map_while(plan_group).collect(),
    }
}
