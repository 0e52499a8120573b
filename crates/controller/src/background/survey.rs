//! Counts what no stored counter can: the objects and files that the targets which are offline now affect.
//!
//! A survey reads the index of each offline target, and the record only of a file that is on two of them or has
//! work outstanding. One runs at a time, and only while the status is requested.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::FileRecord;
use stripefs_controller_state::record::tables::{
    Counters, DAMAGED_FILES, FAILED_RESTORES, FILES, PENDING_FILES, TARGET_REPLICAS, TargetCounts,
};
use stripefs_layout::{FileId, ReplicaId, ServerId, TargetId};
use stripefs_planning::availability::{
    count_repeated_members, count_stalled_moves, count_unrepairable_objects, is_offline, list_needed_targets,
};
use stripefs_planning::cluster::ClusterMap;
use stripefs_protocol::metadata::{DataStatus, MetadataError};
use tokio::sync::Notify;

use super::{PAGE_SIZE, log_failure};
use crate::requests::trash::scan_outside_trash;
use crate::stored_records::find_defect;
use crate::{Controller, TrashLookup};

/// A status request gets the previous result if a survey takes longer.
const MAX_SURVEY_WAIT: Duration = Duration::from_millis(500);
/// Limits surveys to a fifth of one core.
const PAUSE_FACTOR: u32 = 4;

/// One state of the metadata, and the targets that are offline.
pub(crate) struct Outage {
    view: Arc<dyn View>,
    is_in_trash: TrashLookup,
    cluster: ClusterMap,
    damaged_replicas: BTreeMap<TargetId, BTreeSet<ReplicaId>>,
    /// Those that are offline and hold a replica.
    targets: BTreeMap<TargetId, TargetCounts>,
}

#[derive(Clone, Default)]
pub(crate) struct Survey {
    number: u64,
    duration: Duration,
    targets: BTreeSet<TargetId>,
    pub degraded_object_count: u64,
    pub unrepairable_object_count: u64,
    pub damaged_file_count: u64,
    pub failed_restore_count: u64,
    pub unavailable_file_count: u64,
    pub unavailable_files: Vec<FileId>,
    pub needed_servers: BTreeSet<ServerId>,
}

#[derive(Default)]
pub(crate) struct Surveys {
    /// The number of the last survey that has started, and the last result.
    state: Mutex<(u64, Option<Survey>)>,
    demand: Notify,
    end: Notify,
}

impl Outage {
    fn load(view: Arc<dyn View>, is_in_trash: TrashLookup, cluster: ClusterMap) -> Result<Self, StoreError> {
        let mut targets = BTreeMap::new();
        for &target in cluster.targets.keys().filter(|&&target| is_offline(&cluster, target)) {
            let counts = TargetCounts::load(&*view, target)?;
            targets.extend((counts.referenced_replica_count > 0).then_some((target, counts)));
        }
        Ok(Self { view, is_in_trash, cluster, damaged_replicas: BTreeMap::new(), targets })
    }

    fn is_damaged(&self, target: TargetId, replica: ReplicaId) -> bool {
        self.damaged_replicas.get(&target).is_some_and(|replicas| replicas.contains(&replica))
    }

    fn list_needed_targets(&self, file: FileId, record: &FileRecord) -> Result<Vec<TargetId>, StoreError> {
        let seal_end = record.load_seal_end(&*self.view, file)?;
        Ok(list_needed_targets(&self.cluster, record, seal_end, |replica| {
            self.is_damaged(replica.target, replica.id)
        }))
    }

    /// Visits one page of the files after `after` that may have lost more than one copy, in ascending order.
    /// `visit` also gets the offline targets that the file needs. Returns where the next page starts.
    pub fn visit_files(
        &self,
        after: Option<FileId>,
        mut visit: impl FnMut(FileId, &FileRecord, Vec<TargetId>),
    ) -> Result<Option<FileId>, StoreError> {
        let view = &*self.view;
        // A file's value is the target of its first offline or damaged replica, or `None` if it has several.
        let (mut files, mut end) = (BTreeMap::new(), None::<FileId>);
        for &target in self.targets.keys().chain(self.damaged_replicas.keys()) {
            let after = after.map(|file| (target, (file, ReplicaId(u64::MAX))));
            let rows = TARGET_REPLICAS.scan_rows(view, &target, after.as_ref(), PAGE_SIZE)?;
            if let Some(&((_, (last, _)), ())) = rows.get(PAGE_SIZE - 1) {
                end = Some(end.map_or(last, |end| end.min(last)));
            }
            for ((_, (file, replica)), ()) in rows {
                if self.targets.contains_key(&target) || self.is_damaged(target, replica) {
                    files.entry(file).or_insert(Some(target)).take_if(|first| *first != target);
                }
            }
        }
        for (&file, only_target) in files.range(..=end.unwrap_or(FileId(u64::MAX))) {
            if (only_target.is_none() || PENDING_FILES.get_row(view, &file)?.is_some())
                && let Some(record) = FILES.get_row(view, &file)?
                && find_defect(&self.cluster, &record).is_none()
            {
                visit(file, &record, self.list_needed_targets(file, &record)?);
            }
        }
        Ok(end)
    }

    /// Counts the first `limit` damaged files and failed restores, and returns whether those are all. The files in the trash
    /// count nowhere, and so are subtracted from `degraded_object_count`.
    fn count_damage(&self, degraded_object_count: u64, limit: usize) -> Result<(Survey, bool), StoreError> {
        let (view, mut survey) = (&*self.view, Survey { degraded_object_count, ..Survey::default() });
        let damaged_files = DAMAGED_FILES.scan_rows(view, &(), None, limit)?;
        for &(file, ()) in &damaged_files {
            let record =
                FILES.get_row(view, &file)?.filter(|record| find_defect(&self.cluster, record).is_none());
            let object_count = record.map_or(0, |record| count_unrepairable_objects(&self.cluster, &record));
            if (self.is_in_trash)(view, file)? {
                survey.degraded_object_count = survey.degraded_object_count.saturating_sub(object_count);
            } else {
                survey.unrepairable_object_count += object_count;
                survey.damaged_file_count += 1;
            }
        }
        let failure_count = scan_outside_trash(view, self.is_in_trash, FAILED_RESTORES, None, limit)?.len();
        survey.failed_restore_count = failure_count as u64;
        Ok((survey, damaged_files.len().max(failure_count) < limit))
    }

    /// Returns the counts that a few rows give. They are exact if `is_exact` is set, and otherwise lower bounds.
    fn estimate_counts(&self) -> Result<(Survey, bool), StoreError> {
        let member_count = self.targets.values().map(|counts| counts.healthy_member_count).max();
        let degraded_count = Counters::load(&*self.view)?.degraded_object_count + member_count.unwrap_or(0);
        let (survey, is_complete) = self.count_damage(degraded_count, DataStatus::MAX_LISTED_FILE_COUNT)?;
        Ok((survey, is_complete && self.targets.is_empty()))
    }

    fn survey_files(&self) -> Result<Survey, StoreError> {
        let (view, cluster) = (&*self.view, &self.cluster);
        let member_count: u64 = self.targets.values().map(|counts| counts.healthy_member_count).sum();
        let (survey, _) =
            self.count_damage(Counters::load(view)?.degraded_object_count + member_count, usize::MAX)?;
        let mut survey = Survey { targets: self.targets.keys().copied().collect(), ..survey };
        let mut add_file = |file, record: &FileRecord, needed_targets: Vec<TargetId>| {
            let repeated_count = count_repeated_members(cluster, record);
            survey.degraded_object_count = survey.degraded_object_count.saturating_sub(repeated_count)
                + count_stalled_moves(cluster, record);
            if !needed_targets.is_empty() {
                survey.unavailable_file_count += 1;
                survey.unavailable_files.push(file);
                survey.unavailable_files.truncate(DataStatus::MAX_LISTED_FILE_COUNT);
                survey
                    .needed_servers
                    .extend(needed_targets.iter().map(|&target| cluster.get_server_id(target)));
            }
        };
        let mut after = None;
        while let Some(end) = self.visit_files(after, &mut add_file)? {
            after = Some(end);
        }
        Ok(survey)
    }
}

pub async fn run_surveys(controller: Arc<Controller>) {
    let (runtime, surveys) = (&controller.runtime, &controller.surveys);
    loop {
        surveys.demand.notified().await;
        let number = {
            let started_count = &mut surveys.state.lock().0;
            *started_count += 1;
            *started_count
        };
        let start_time = runtime.get_boot_time();
        let result = controller.read_outage_with_damage(Outage::survey_files).await;
        let duration = runtime.get_boot_time() - start_time;
        surveys.state.lock().1 = log_failure("survey the offline targets", result).map(|survey| Survey {
            number,
            duration,
            ..survey
        });
        surveys.end.notify_waiters();
        runtime.sleep(PAUSE_FACTOR * duration).await;
    }
}

impl Controller {
    pub(crate) async fn read_outage_with_damage<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Outage) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, MetadataError> {
        let mut damaged_replicas = self.collect_known_damage().await.into_confirmed_replicas();
        self.read_outage(move |outage| {
            damaged_replicas.retain(|_, replicas| !replicas.is_empty() && !outage.targets.is_empty());
            read(&Outage { damaged_replicas, ..outage })
        })
        .await
    }

    async fn read_outage<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(Outage) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, MetadataError> {
        // The view is taken first, so that the cluster map knows all of its targets.
        let (controller, view) = (self.clone(), self.get_view());
        self.read_state_in_background(move |_, _| {
            read(Outage::load(view, controller.is_in_trash, controller.get_confirmed_cluster())?)
        })
        .await
    }

    /// Returns the counts, and whether they were taken after this call began.
    pub(crate) async fn get_survey(self: &Arc<Self>) -> Result<(Survey, bool), MetadataError> {
        let read = |outage: Outage| {
            Ok((outage.estimate_counts()?, outage.targets.keys().copied().collect::<BTreeSet<_>>()))
        };
        let ((estimate, is_exact), targets) = self.read_outage(read).await?;
        let surveys = &self.surveys;
        let (previous_number, is_slow) = {
            let (started_count, last) = &mut *surveys.state.lock();
            // It would name servers that have returned.
            last.take_if(|last| is_exact || !last.targets.is_subset(&targets));
            (*started_count, last.as_ref().is_some_and(|last| last.duration > MAX_SURVEY_WAIT))
        };
        if is_exact {
            return Ok((estimate, true));
        }
        #[cfg(feature = "fault-injection")]
        if self.options.skips_outage_survey {
            return Ok((estimate, true));
        }
        surveys.demand.notify_one();
        let get_last = || surveys.state.lock().1.clone();
        let wait = async {
            loop {
                let end = surveys.end.notified();
                match get_last().filter(|last| last.number > previous_number) {
                    Some(survey) => return survey,
                    None => end.await,
                }
            }
        };
        if !is_slow && let Ok(survey) = self.runtime.run_with_timeout(MAX_SURVEY_WAIT, wait).await {
            return Ok((survey, true));
        }
        Ok((get_last().filter(|last| last.targets.is_subset(&targets)).unwrap_or(estimate), false))
    }
}
