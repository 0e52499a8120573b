//! Finds the files that a stop of some servers would make unreadable or unwritable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::tables::TARGET_REPLICAS;
use stripefs_controller_state::record::{
    FileRecord, GroupRecord, ObjectRecord, Replica, ShardLocation, ShardRecord,
};
use stripefs_layout::{Coding, Epoch, FileId, Placement, ReplicaId, Striping, TargetId, Timestamp};
use stripefs_planning::availability::{get_shard_state, is_offline, list_live_groups};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::failover::list_unfenced_write_sets;
use stripefs_planning::groups::choose_geometry;
use stripefs_planning::object_sizes::ObjectSizes;
use stripefs_planning::placement::Candidates;
use stripefs_planning::rebuild_check::{RebuildCheck, list_stopped_shards};
use stripefs_planning::trust::{awaits_comparison, can_fence_write_set};
use stripefs_protocol::metadata::{
    CheckServerStop, DamageState, MetadataError, ShardState, StopBlocker, StopCheck,
};

use super::consistency::KnownDamage;
use crate::Controller;
use crate::verification::are_witnesses_sufficient;

const STOP_CHECK_BATCH_SIZE: usize = 4096;
/// Each file costs a random read of its record, so the batches of a page run in parallel.
const STOP_CHECK_BATCH_COUNT: usize = 4;

type Cursor = (TargetId, FileId);

impl Controller {
    pub async fn check_server_stop(
        self: &Arc<Self>,
        request: CheckServerStop,
    ) -> Result<StopCheck, MetadataError> {
        let stopped: BTreeSet<_> = {
            let cluster = self.cluster.read();
            if let Some(&unknown) =
                request.servers.iter().find(|&server| !cluster.servers.contains_key(server))
            {
                return Err(MetadataError::UnknownServer(unknown));
            }
            let targets = cluster.targets.keys().copied();
            targets.filter(|&target| request.servers.contains(&cluster.get_server_id(target))).collect()
        };
        self.wait_for_discovery().await;
        let shared = Arc::new((stopped, self.collect_known_damage().await));
        let reader = shared.clone();
        let page = self.read_state_in_background(move |view, _| list_page(view, &reader.0, request.after));
        let (files, next) = page.await?;
        let checks = files.chunks(STOP_CHECK_BATCH_SIZE).map(|files| {
            let (controller, shared, files) = (self.clone(), shared.clone(), files.to_vec());
            self.read_state_in_background(move |view, _| {
                controller.find_stop_blockers(view, &files, &shared.0, &shared.1)
            })
        });
        let mut blockers = try_join_all(checks).await?.concat();
        if next.is_none() {
            let cluster = self.get_confirmed_cluster();
            if !are_witnesses_sufficient(&cluster, |id, server| {
                server.is_up && !request.servers.contains(&id)
            }) {
                blockers.push((FileId::ROOT, StopBlocker::TooFewWitnesses));
            } else if blocks_new_objects(&cluster, &shared.0, self.options.min_copies) {
                blockers.push((FileId::ROOT, StopBlocker::TooFewDomainsForNewObjects));
            }
        }
        Ok(StopCheck { blockers, next })
    }

    fn find_stop_blockers(
        &self,
        view: &dyn View,
        files: &[FileId],
        stopped: &BTreeSet<TargetId>,
        damage: &KnownDamage,
    ) -> Result<Vec<(FileId, StopBlocker)>, StoreError> {
        let (cluster, mut spare_pools, mut blockers) =
            (self.get_confirmed_cluster(), BTreeMap::new(), Vec::new());
        // Sealed and unsealed files are summed separately, as in `SpareTargets`.
        let mut rebuilds = BTreeMap::new();
        for &file in files {
            let Some(record) = self.find_usable_record(view, file)? else { continue };
            let min_copies = record.get_min_copy_count(self.options.min_copies);
            let seal_end = record.load_seal_end(view, file)?;
            let blocker =
                find_stop_blocker(&cluster, &record, seal_end, stopped, damage, &mut spare_pools, min_copies);
            let blocker = blocker.or_else(|| {
                list_stopped_shards(&record, stopped).next()?;
                let rebuilds = rebuilds
                    .entry(record.is_immutable())
                    .or_insert_with(|| RebuildCheck::new(&cluster, stopped));
                (!rebuilds.reserve_rebuild(&record, file.0)).then_some(StopBlocker::NoSpace)
            });
            blockers.extend(blocker.map(|blocker| (file, blocker)));
        }
        Ok(blockers)
    }
}

/// Returns the files of one page, and the cursor of the next. Only the last page is empty.
fn list_page(
    view: &dyn View,
    stopped: &BTreeSet<TargetId>,
    after: Option<Cursor>,
) -> Result<(Vec<FileId>, Option<Cursor>), StoreError> {
    let after = after.map(|(target, file)| (target, (file, ReplicaId(u64::MAX))));
    let (mut keys, page_size) = (Vec::new(), STOP_CHECK_BATCH_COUNT * STOP_CHECK_BATCH_SIZE);
    for target in stopped.range(after.map_or(TargetId(0), |key| key.0)..) {
        let after = after.filter(|key| key.0 == *target);
        let rows = TARGET_REPLICAS.scan_rows(view, target, after.as_ref(), page_size - keys.len())?;
        keys.extend(rows.into_iter().map(|((target, (file, _)), ())| (target, file)));
        if keys.len() == page_size {
            break;
        }
    }
    let files = BTreeSet::from_iter(keys.iter().map(|&(_, file)| file));
    Ok((files.into_iter().collect(), keys.last().copied()))
}

/// Returns whether the stop ends a pool's ability to take the writes of files without objects, which no target lists.
fn blocks_new_objects(cluster: &ClusterMap, stopped: &BTreeSet<TargetId>, min_copies: u8) -> bool {
    let pools = stopped.iter().map(|&target| cluster.get_server(target).record.pool.clone());
    BTreeSet::from_iter(pools.chain([None])).into_iter().any(|pool| {
        let placement = Placement { pool, ..Placement::default() };
        let mut record = FileRecord::new(&Striping::default(), Timestamp::default());
        record.set_geometry(choose_geometry(cluster, Coding::Automatic, &placement, false));
        let required_count = usize::from(record.get_min_copy_count(min_copies));
        let candidates = Candidates::new(cluster, &placement, 0, false);
        let spare = candidates.list_targets(0).filter(|target| !stopped.contains(target));
        cluster.compute_spread(spare).domain_count < required_count
            && cluster.compute_spread(candidates.list_targets(0)).domain_count >= required_count
    })
}

/// Returns whether every codeword of `group` stays decodable. A moving shard needs all of its locations.
fn can_decode_group(
    cluster: &ClusterMap,
    group: &GroupRecord,
    stopped: &BTreeSet<TargetId>,
    damage: &KnownDamage,
) -> bool {
    let survives = |&ShardLocation { replica, target }: &ShardLocation| {
        !stopped.contains(&target) && cluster.is_available(target) && !damage.may_include(target, replica)
    };
    let is_missing = |shard: &&ShardRecord| {
        get_shard_state(cluster, group, shard) >= ShardState::Checking
            || !shard.list_needed_locations().all(survives)
    };
    let mut locations = group.shards.iter().flat_map(ShardRecord::list_locations);
    !locations.any(|location| stopped.contains(&location.target))
        || group.shards.iter().filter(is_missing).count() <= group.geometry.parity_count.into()
}

fn find_stop_blocker(
    cluster: &ClusterMap,
    record: &FileRecord,
    seal_end: Epoch,
    stopped: &BTreeSet<TargetId>,
    damage: &KnownDamage,
    spare_pools: &mut BTreeMap<Option<String>, SpareTargets>,
    min_copies: u8,
) -> Option<StopBlocker> {
    let survives =
        |replica: &Replica| !stopped.contains(&replica.target) && cluster.is_available(replica.target);
    let can_fail_over = |object: &ObjectRecord| {
        // Bytes that have no intact copy anywhere keep every copy damaged, and no stop makes that worse.
        let is_intact = |member: &Replica| match damage.get_state(member.target, member.id) {
            DamageState::Clean => true,
            // A repair asks only the members.
            DamageState::Unrepairable => {
                !object.damage.is_empty()
                    && !object
                        .list_standbys()
                        .any(|standby| stopped.contains(&standby.target) && !cluster.is_lost(standby.target))
            }
            DamageState::Damaged | DamageState::Unchecked => false,
        };
        let may_be_outdated = |member: &Replica| {
            is_offline(cluster, member.target) && awaits_comparison(cluster, object, member.target)
        };
        object
            .list_members()
            .filter(|member| !may_be_outdated(member))
            .any(|member| survives(member) && cluster.is_complete(object, member) && is_intact(member))
            && list_unfenced_write_sets(cluster, object)
                .all(|write_set| can_fence_write_set(cluster, record, seal_end, object, write_set, survives))
    };
    let mut affected = record
        .objects
        .iter()
        .filter(|object| object.replicas.iter().any(|replica| stopped.contains(&replica.target)));
    if !affected.all(can_fail_over) {
        return Some(StopBlocker::LastCopy);
    }
    if !list_live_groups(record).all(|group| can_decode_group(cluster, group, stopped, damage)) {
        return Some(StopBlocker::TooFewShards);
    }
    let pool = cluster.resolve_placement_pool(&record.get_placement()).clone();
    let spare = spare_pools.entry(pool).or_insert_with_key(|pool| SpareTargets::new(cluster, pool, stopped));
    if spare.best_targets.len() < min_copies.into() {
        return Some(StopBlocker::TooFewDomains);
    }
    // A `RebuildCheck` sums the shards of only one batch of files.
    let lacks_space = (spare.free_bytes < spare.stopped_bytes
        && list_stopped_shards(record, stopped).next().is_some())
        || !can_replace_members(cluster, record, stopped, spare, min_copies);
    lacks_space.then_some(StopBlocker::NoSpace)
}

/// The targets of one pool that can take data after the stop. They are the same for all of the pool's files.
struct SpareTargets {
    /// The one with the most free space in each failure domain.
    best_targets: Vec<TargetId>,
    /// The copy limit of each target, and their sum.
    free_sizes: Vec<(TargetId, u64)>,
    free_bytes: u64,
    /// What the pool's stopped targets store.
    stopped_bytes: u64,
    /// For each failure domain, the sum of its copy limits.
    domain_free_bytes: BTreeMap<String, u64>,
    /// For each failure domain, the replacements of the checked objects that keep a copy there. Sealed and unsealed
    /// files have separate sums, because the estimate for the latter is a mean that includes the former.
    excluded_bytes: BTreeMap<(String, bool), u64>,
}

impl SpareTargets {
    fn new(cluster: &ClusterMap, pool: &Option<String>, stopped: &BTreeSet<TargetId>) -> Self {
        let placement = Placement { pool: pool.clone(), ..Placement::default() };
        // A drain can end at any time, and its server then takes no data.
        let candidates = Candidates::new(cluster, &placement, 0, false);
        let (mut best_targets, mut free_sizes) = (BTreeMap::new(), Vec::new());
        let mut domain_free_bytes = BTreeMap::<String, u64>::new();
        for target in candidates.list_targets(0).filter(|target| !stopped.contains(target)) {
            let space = cluster.get_space(target);
            free_sizes.push((target, space.get_copy_limit()));
            let domain_bytes = domain_free_bytes.entry(cluster.get_domain(target).into()).or_default();
            *domain_bytes = domain_bytes.saturating_add(space.get_copy_limit());
            let ranked = ((space.has_free_space(0), space.get_copy_limit()), target);
            let best = best_targets.entry(cluster.get_domain(target)).or_insert(ranked);
            *best = ranked.max(*best);
        }
        let in_pool = stopped
            .iter()
            .filter(|&&target| pool.is_none() || *pool == cluster.get_server(target).record.pool);
        let stopped_bytes =
            in_pool.map(|&target| cluster.get_space(target).usage.stored_bytes).fold(0, u64::saturating_add);
        let best_targets = best_targets.into_values().map(|(_, target)| target).collect();
        let free_bytes = domain_free_bytes.values().copied().fold(0, u64::saturating_add);
        Self {
            best_targets,
            free_sizes,
            free_bytes,
            stopped_bytes,
            domain_free_bytes,
            excluded_bytes: BTreeMap::new(),
        }
    }

    /// Returns whether the data of the stopped targets fits if all of it is in replicas of `replica_bytes`. A replica is
    /// rebuilt whole, and in any order, so a smaller remainder of a target does not count.
    fn can_take_replicas(&self, replica_bytes: u64) -> bool {
        self.can_store_bytes(self.stopped_bytes, replica_bytes, self.free_bytes, |_| true)
    }

    /// Adds the replacement of an object that keeps a copy in `domain`. Returns whether all of those fit in the other
    /// domains. If not, other replicas must move first, and overwrites can fill a target meanwhile.
    fn reserve_outside_domain(
        &mut self,
        cluster: &ClusterMap,
        domain: &str,
        is_sealed: bool,
        replica_bytes: u64,
    ) -> bool {
        let sum = self.excluded_bytes.entry((domain.into(), is_sealed)).or_default();
        *sum = sum.saturating_add(replica_bytes);
        let required_bytes = *sum;
        let free_bytes =
            self.free_bytes.saturating_sub(self.domain_free_bytes.get(domain).copied().unwrap_or(0));
        self.can_store_bytes(required_bytes, replica_bytes, free_bytes, |target| {
            cluster.get_domain(target) != domain
        })
    }

    /// `free_bytes` is the sum of the copy limits of the targets that `is_usable` accepts.
    fn can_store_bytes(
        &self,
        required_bytes: u64,
        replica_bytes: u64,
        free_bytes: u64,
        is_usable: impl Fn(TargetId) -> bool,
    ) -> bool {
        let Some(surplus_bytes) = free_bytes.checked_sub(required_bytes) else { return false };
        let usable = self.free_sizes.iter().filter(|(target, _)| is_usable(*target));
        // The first condition implies the second, and spares most objects a pass over all targets.
        replica_bytes.saturating_mul(self.free_sizes.len() as u64) <= surplus_bytes
            || usable.map(|(_, bytes)| bytes / replica_bytes).fold(0, u64::saturating_add)
                >= required_bytes / replica_bytes
    }
}

/// Returns whether `spare` has space for all data of the `stopped` targets, and for each replacement that the writes of
/// `record` need.
fn can_replace_members(
    cluster: &ClusterMap,
    record: &FileRecord,
    stopped: &BTreeSet<TargetId>,
    spare: &mut SpareTargets,
    min_copies: u8,
) -> bool {
    record.objects.iter().all(|object| {
        let (leaving, staying): (Vec<&Replica>, _) =
            object.list_copies().partition(|copy| stopped.contains(&copy.target));
        let Some(source) = leaving.first().filter(|_| staying.len() < min_copies.into()) else { return true };
        let mut required_bytes = ObjectSizes::default().get_required_bytes(record, object);
        if !record.is_immutable() {
            // The record has no current size, so the mean of the target's replicas stands in for it.
            let usage = cluster.get_space(source.target).usage;
            required_bytes = required_bytes.max(usage.stored_bytes / usage.replica_count.max(1));
        }
        spare.can_take_replicas(required_bytes)
            && staying.iter().all(|copy| {
                spare.reserve_outside_domain(
                    cluster,
                    cluster.get_domain(copy.target),
                    record.is_immutable(),
                    required_bytes,
                )
            })
            && spare.best_targets.iter().any(|&target| {
                staying.iter().all(|copy| cluster.get_domain(copy.target) != cluster.get_domain(target))
                    && cluster.get_space(target).has_free_space(required_bytes)
            })
    })
}
