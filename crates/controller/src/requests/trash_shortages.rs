//! Decides which files of the trash give up their space to work that lacks it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::FileRecord;
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_layout::{BootTime, FileId, TargetId};
use stripefs_planning::cluster::{ClusterMap, USAGE_DELAY_TICKS};
use stripefs_planning::object_sizes::ObjectSizes;
use stripefs_planning::space::Reservations;
use stripefs_planning::trash_eviction::{SpacePlanner, may_fit_without_trash, select_files};

use crate::Controller;

/// Work repeats its request while it waits.
const MAX_REQUEST_COUNT: usize = 4096;
/// A search reads the next of these numbers of files from each pool's trash while the earlier ones do not suffice.
const CANDIDATE_COUNTS: [usize; 4] = [256, 4096, 65_536, 1_048_576];
/// A writer that lacks space again within this time gets twice the bytes, so that it waits for few evictions.
const WRITE_MEMORY_DURATION: Duration = Duration::from_secs(30);
const VERDICT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const VERDICT_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Shortages {
    /// By the file, and whether a write lacks the space.
    requests: BTreeMap<(FileId, bool), SpacePlanner>,
    /// When and how many bytes were last evicted for the writers of each file.
    write_evictions: BTreeMap<FileId, (BootTime, u64)>,
}

/// Returns up to the given number of files of each pool's trash, in the order of eviction, with their charged bytes.
pub type TrashLister<'a> = &'a dyn Fn(usize) -> Result<Vec<(FileId, u64)>, StoreError>;

fn sum_releasable_bytes(release: &Reservations) -> u64 {
    release.list_reservations().map(|(_, part)| part.releasable_bytes).fold(0, u64::saturating_add)
}

/// The record of an unsealed file has no size, so `charged_bytes` are spread over its targets.
fn compute_release(mut record: FileRecord, charged_bytes: u64) -> Reservations {
    if record.is_immutable() {
        return ObjectSizes::default().compute_release(&record);
    }
    (record.size, record.stored_bytes) = (charged_bytes, charged_bytes);
    let (shares, mut release) = (ObjectSizes::default().compute_release(&record), Reservations::default());
    let total_bytes = sum_releasable_bytes(&shares);
    for (target, share) in shares.list_reservations() {
        release.add_releasable_bytes(target, scale_bytes(charged_bytes, share.releasable_bytes, total_bytes));
    }
    release
}

/// Plans a write to the objects on `full_targets`, or without any to a new object in one of `pools`.
fn plan_write(
    cluster: &ClusterMap,
    full_targets: &[TargetId],
    pools: &BTreeSet<Option<String>>,
) -> Option<Reservations> {
    let has_space = |&target: &TargetId| {
        cluster.get_space(target).has_free_space(0) && !cluster.get_pool(target).space.is_at_limit()
    };
    let is_usable = |&target: &TargetId| {
        pools.contains(&cluster.get_server(target).record.pool)
            && cluster.get_pool(target).space.get_available_bytes() > 0
    };
    let targets = match full_targets {
        [] => cluster.targets.keys().copied().filter(is_usable).filter(has_space).collect(),
        targets => targets.to_vec(),
    };
    let mut plan = Reservations::default();
    targets.iter().for_each(|&target| plan.add_unwritten_bytes(target, 1));
    (!targets.is_empty() && targets.iter().all(has_space)).then_some(plan)
}

impl Controller {
    /// [`ClusterMap::may_evict_trash_for`] has the answer. The caller must not hold the lock of the cluster map.
    pub(crate) fn request_trash_space(&self, file: FileId, is_write: bool, create_plan: SpacePlanner) {
        if !self.cluster.read().may_evict_trash_for(file, is_write) {
            return;
        }
        let requests = &mut self.trash.shortages.lock().requests;
        if requests.len() < MAX_REQUEST_COUNT {
            requests.insert((file, is_write), create_plan);
            self.trash.change.notify_one();
        }
    }

    /// Returns whether a write to `file` should wait for an eviction.
    pub(super) async fn awaits_trash_for_write(
        &self,
        file: FileId,
        full_targets: Vec<TargetId>,
        pools: BTreeSet<Option<String>>,
    ) -> bool {
        let create_plan = move |cluster: &ClusterMap| plan_write(cluster, &full_targets, &pools);
        self.request_trash_space(file, true, Box::new(create_plan));
        // Each removal ends a write's refusal, so a later attempt could miss it.
        let wait_for_refusal = async {
            while self.cluster.read().may_evict_trash_for(file, true) {
                self.runtime.sleep(VERDICT_POLL_INTERVAL).await;
            }
        };
        self.runtime.run_with_timeout(VERDICT_TIMEOUT, wait_for_refusal).await.is_err()
    }

    /// Returns whether [`Self::select_trash_for_shortages`] has work. The usage of the targets must be current for that.
    pub fn has_trash_requests(&self) -> bool {
        let cluster = self.cluster.read();
        cluster.tick >= USAGE_DELAY_TICKS
            && !cluster.has_recent_eviction()
            && !self.trash.shortages.lock().requests.is_empty()
    }

    /// Returns the files whose eviction ends the requested shortages, and refuses the other requests. It blocks.
    pub fn select_trash_for_shortages(
        &self,
        view: &dyn View,
        list_trash: TrashLister,
    ) -> Result<BTreeSet<FileId>, StoreError> {
        let requests = std::mem::take(&mut self.trash.shortages.lock().requests);
        let mut pending_release = self.cluster.read().get_pending_frees();
        for file in self.list_discarded_files().into_iter().filter(|&file| !self.has_stale_copies(file)) {
            let record = self.find_usable_record(view, file)?;
            record
                .into_iter()
                .for_each(|record| pending_release.add_reservations(&compute_release(record, 0)));
        }
        let mut cluster = self.cluster.read().assume_release(&pending_release);
        // The space of a server that is down may return by itself. Only a write cannot wait for that.
        let has_outage = cluster.has_recent_outage(self.options.repair_grace_period);
        let (mut evicted_files, mut candidates, mut releases) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut candidate_counts = CANDIDATE_COUNTS.into_iter();
        for ((file, is_write), create_plan) in requests {
            let min_bytes = if is_write { self.get_min_write_eviction(file) } else { 0 };
            let mut selection = None;
            if (is_write || !has_outage) && may_fit_without_trash(&cluster, &create_plan) {
                loop {
                    selection = select_files(&cluster, &create_plan, &releases, min_bytes)
                        .filter(|indexes| !(is_write && indexes.is_empty()));
                    let Some(count) = selection.is_none().then(|| candidate_counts.next()).flatten() else {
                        break;
                    };
                    (candidates, releases) = (Vec::new(), Vec::new());
                    for (file, charged_bytes) in list_trash(count)? {
                        if let Some(record) =
                            self.find_usable_record(view, file)?.filter(|_| !evicted_files.contains(&file))
                        {
                            candidates.push(file);
                            releases.push(compute_release(record, charged_bytes));
                        }
                    }
                }
            }
            // Work that fits as it is lacks something other than space.
            let expects_release = !pending_release.is_empty() || !evicted_files.is_empty();
            let Some(indexes) = selection.filter(|indexes| !indexes.is_empty() || expects_release) else {
                if !is_write || evicted_files.is_empty() {
                    self.cluster.write().refuse_trash_request(file, is_write);
                }
                continue;
            };
            let mut release = Reservations::default();
            for index in indexes {
                evicted_files.insert(candidates[index]);
                release.add_reservations(&std::mem::take(&mut releases[index]));
            }
            cluster = cluster.assume_release(&release);
            if is_write {
                let eviction = (self.runtime.get_boot_time(), sum_releasable_bytes(&release));
                self.trash.shortages.lock().write_evictions.insert(file, eviction);
            } else if let Some(plan) = create_plan(&cluster) {
                cluster.replace_reservations(&Reservations::default(), &plan);
            }
        }
        if !evicted_files.is_empty() {
            self.cluster.write().record_eviction();
        }
        Ok(evicted_files)
    }

    fn get_min_write_eviction(&self, file: FileId) -> u64 {
        let (evictions, now) =
            (&mut self.trash.shortages.lock().write_evictions, self.runtime.get_boot_time());
        evictions.retain(|_, (time, _)| now - *time < WRITE_MEMORY_DURATION);
        evictions.get(&file).map_or(1, |(_, bytes)| bytes.saturating_mul(2).max(1))
    }
}
