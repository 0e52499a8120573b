//! Requests about one file's layout.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stripefs_controller_state::record::{FileRecord, ObjectRecord, SealState, SyncReason};
use stripefs_layout::{FileId, Generation};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::failover::is_epoch_stale;
use stripefs_planning::groups::{SHARED_WRITER_COUNT, get_growth_threshold, may_be_whole_file, needs_groups};
use stripefs_protocol::AccessMode;
use stripefs_protocol::coding::GroupThreshold;
use stripefs_protocol::lease_channel::{CoordinatorList, MAX_COORDINATOR_COUNT};
use stripefs_protocol::metadata::{FileError, GetLayout, LayoutGrant, MetadataError, Route, ServerState};

use crate::Controller;
use crate::reconciler::{Demand, Mailbox, Progress};
use crate::routes::{build_route, choose_read_source, describe_groups};

/// After this long a request fails with `Unavailable`, and its sender repeats it.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(1);
/// How long a layout that is in effect is held back while some of its routes are being repaired.
const ROUTE_WAIT: Duration = Duration::from_millis(250);
/// Keeps a request from spinning on work that the reconciler has found impossible.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A request's view of the file's reconciler.
pub(crate) struct Subscription {
    mailbox: Arc<Mailbox>,
    number: u64,
    progress: Progress,
}

impl Subscription {
    pub(crate) fn new((mailbox, number): (Arc<Mailbox>, u64)) -> Self {
        Self { mailbox, number, progress: Progress::default() }
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.progress.settled_number >= self.number
    }

    /// Returns why the submission's write or restore cannot be prepared.
    pub(crate) fn get_failure(&self) -> Option<MetadataError> {
        let (failed_number, error) = self.progress.write_failure.as_ref()?;
        (*failed_number >= self.number).then(|| error.clone())
    }

    pub(crate) async fn wait_for_progress(&mut self) {
        let signal = self.mailbox.progress_signal.notified();
        if *self.mailbox.progress.lock() == self.progress {
            signal.await;
        }
        self.progress = self.mailbox.progress.lock().clone();
    }
}

fn get_committed_generation(subscription: Option<&Subscription>) -> Generation {
    subscription.map_or(Generation::default(), |subscription| subscription.progress.committed_generation)
}

fn requests_groups(
    cluster: &ClusterMap,
    record: &FileRecord,
    request: &GetLayout,
    writer_count: usize,
) -> bool {
    request.write_range.as_ref().is_some_and(|range| needs_groups(cluster, record, range, writer_count))
}

fn list_usable_pools(cluster: &ClusterMap, record: &FileRecord) -> BTreeSet<Option<String>> {
    let file_pool = &record.get_striping().placement.pool;
    cluster.pools.keys().filter(|name| file_pool.is_none() || *name == file_pool).cloned().collect()
}

impl Controller {
    /// Decides only the width of new objects and groups.
    pub(crate) fn estimate_writer_count(&self, file: FileId) -> usize {
        self.locks.estimate_writer_count(file).unwrap_or(SHARED_WRITER_COUNT)
    }

    /// Returns the file's layout once it is in effect. A sealed layout's capability permits only reads.
    pub async fn get_layout(self: &Arc<Self>, request: &GetLayout) -> Result<LayoutGrant, MetadataError> {
        let answer = async {
            let mut result = self.wait_for_layout(request).await;
            let lacks_space = match &result {
                Ok(grant) => grant.routes.iter().any(|route| route.is_full),
                Err(error) => *error == FileError::NoSpace.into(),
            };
            // The controller's own requests write nothing.
            let is_write = request.session.is_some() && request.mode == AccessMode::ReadWrite;
            let list_full_objects = |grant: &LayoutGrant| {
                Vec::from_iter(grant.routes.iter().filter(|route| route.is_full).map(|route| route.object))
            };
            if lacks_space
                && is_write
                && self
                    .awaits_frees(request.file, result.as_ref().map(list_full_objects).unwrap_or_default())
                    .await
            {
                match &mut result {
                    Ok(grant) => grant.routes.iter_mut().for_each(|route| route.is_full = false),
                    Err(error) => *error = MetadataError::AwaitingDeletion,
                }
            }
            result
        };
        self.run_until_stopped(answer).await?
    }

    /// Boxed, because the measurement of an unlinked file gets its layout.
    fn awaits_frees(
        self: &Arc<Self>,
        file: FileId,
        full_objects: Vec<stripefs_layout::ObjectId>,
    ) -> futures::future::BoxFuture<'_, bool> {
        Box::pin(async move {
            let Ok(record) = self.load_file(file) else { return false };
            let pools = list_usable_pools(&self.cluster.read(), &record);
            if self.expects_space(file, &pools).await {
                return true;
            }
            if record.get_restore().is_some() && record.seal_state != SealState::Unsealed {
                // The write needs the whole restore, which has made its own request.
                return self.cluster.read().may_evict_trash_for(file, false);
            }
            let objects = full_objects.iter().filter_map(|&id| record.find_object(id));
            let targets = objects.flat_map(|object| object.list_copies()).map(|copy| copy.target).collect();
            // A file may have left the trash for another reason meanwhile.
            self.awaits_trash_for_write(file, targets, pools.clone()).await
                || self.expects_space(file, &pools).await
        })
    }

    async fn wait_for_layout(self: &Arc<Self>, request: &GetLayout) -> Result<LayoutGrant, MetadataError> {
        let start_time = self.runtime.get_boot_time();
        let mut subscription: Option<Subscription> = None;
        let writer_count =
            if request.write_range.is_some() { self.estimate_writer_count(request.file) } else { 0 };
        loop {
            let record = self.load_file(request.file)?;
            let elapsed = self.runtime.get_boot_time() - start_time;
            let pending_write = request.write_range.clone().filter(|range| !record.is_writable(range));
            let is_grantable = pending_write.is_none()
                && record.is_in_effect(get_committed_generation(subscription.as_ref()));
            let has_good_routes = match &subscription {
                Some(subscription) => subscription.is_settled() || elapsed >= ROUTE_WAIT,
                None => !self.needs_reconciler(&record, request, writer_count),
            };
            if is_grantable && has_good_routes {
                return Ok(self.build_grant(request, &record, writer_count));
            } else if let Some(error) = subscription.as_ref().and_then(Subscription::get_failure)
                && pending_write.is_some()
            {
                self.runtime.sleep(RETRY_DELAY).await;
                return Err(error);
            } else if elapsed >= MAX_WAIT {
                return Err(Self::describe_blocker(&record));
            } else if subscription.take_if(|current| current.progress.has_ended).is_some() {
                self.runtime.sleep(RETRY_DELAY).await;
                continue;
            }
            // A write that was prepared is undone if the file is sealed again before this request looks.
            subscription.take_if(|current| current.is_settled() && pending_write.is_some());
            let subscription = subscription.get_or_insert_with(|| {
                let failures = request.failures.iter().copied().map(Demand::RouteFailure);
                let group_demand = request
                    .write_range
                    .clone()
                    .filter(|_| requests_groups(&self.cluster.read(), &record, request, writer_count));
                let demands =
                    failures.chain([pending_write.or(group_demand).map_or(Demand::Check, Demand::Write)]);
                Subscription::new(self.submit_demands(request.file, demands, None))
            });
            let timeout = if elapsed < ROUTE_WAIT { ROUTE_WAIT } else { MAX_WAIT } - elapsed;
            _ = self.runtime.run_with_timeout(timeout, subscription.wait_for_progress()).await;
        }
    }

    fn describe_blocker(record: &FileRecord) -> MetadataError {
        MetadataError::Unavailable(match record.objects.iter().find(|object| !object.is_activated) {
            Some(object) => format!("object {} has not activated epoch {}", object.id, object.get_epoch()),
            None => format!("not every object has committed generation {}", record.generation),
        })
    }

    fn needs_reconciler(&self, record: &FileRecord, request: &GetLayout, writer_count: usize) -> bool {
        let cluster = self.cluster.read();
        let needs_attention = |object: &ObjectRecord| {
            !object.is_activated
                || is_epoch_stale(&cluster, object)
                || object.list_members().any(|member| !cluster.is_available(member.target))
                || request.failures.iter().any(|failure| {
                    failure.object == object.id
                        && (failure.is_unreachable || failure.epoch == object.get_epoch())
                })
        };
        record.confirmed_generation < record.generation
            || record.objects.iter().any(needs_attention)
            || requests_groups(&cluster, record, request, writer_count)
            || record.list_shards().any(|(_, shard)| shard.sync == Some(SyncReason::Creation))
    }

    /// `writer_count` is from the arrival of `request`. Writers that have come since may need further groups.
    fn build_grant(&self, request: &GetLayout, record: &FileRecord, writer_count: usize) -> LayoutGrant {
        let has_groups = !record.striping.groups.is_empty();
        let current_writer_count =
            if has_groups { self.estimate_writer_count(request.file) } else { writer_count };
        let mailbox = self.mailboxes.lock().get(&request.file).cloned();
        let full_objects =
            mailbox.map(|mailbox| mailbox.status.lock().full_objects.clone()).unwrap_or_default();
        let cluster = self.cluster.read();
        let is_sealed = record.seal_state == SealState::Sealed;
        let mode = if is_sealed { AccessMode::Read } else { request.mode };
        let inline_write = request.write_range.as_ref().filter(|range| may_be_whole_file(&cluster, range));
        let inline_end = inline_write.map_or(0, |range| range.end);
        let describe_object = |object: &ObjectRecord| Route {
            is_full: full_objects.contains(&object.id),
            ..build_route(&cluster, object)
        };
        LayoutGrant {
            capability: self.capability_key.sign_capability(request.file, record.generation, mode),
            permit: None,
            layout: record.get_layout(),
            routes: record.objects.iter().map(describe_object).collect(),
            groups: describe_groups(&cluster, record),
            // If this request could not get groups, its client does without them until its next one.
            group_threshold: get_growth_threshold(&cluster, record, current_writer_count)
                .filter(|_| !requests_groups(&cluster, record, request, writer_count))
                .map(|threshold| GroupThreshold {
                    inline_length: threshold.inline_length.max(inline_end),
                    ..threshold
                }),
            is_sealed,
            is_released: record.is_released(),
            size: record.size,
            modification_time: record.modification_time,
            change_time: record.change_time,
            backed_bytes: record.get_backed_bytes(),
            has_page_lease: false,
            has_pending_page_recalls: false,
            has_many_writers: false,
            has_privileges: false,
            read_source: request.session.and_then(|session| choose_read_source(&cluster, record, session)),
            quota_revision: Default::default(),
        }
    }

    /// Waits until the file's committed truncates and time changes are in effect on all of its objects.
    /// After `MAX_WAIT` it fails with what they wait for.
    pub async fn wait_until_in_effect(self: &Arc<Self>, file: FileId) -> Result<(), MetadataError> {
        match self.runtime.run_with_timeout(MAX_WAIT, self.wait_for_barrier(file)).await {
            Ok(result) => result,
            Err(_) => Err(Self::describe_blocker(&self.load_file(file)?)),
        }
    }

    async fn wait_for_barrier(self: &Arc<Self>, file: FileId) -> Result<(), MetadataError> {
        let barrier = self.load_file(file)?.barrier_generation;
        let mut subscription: Option<Subscription> = None;
        loop {
            let record = self.load_file(file)?;
            let committed = get_committed_generation(subscription.as_ref()).max(record.confirmed_generation);
            if record.is_in_effect(committed) || (committed >= barrier && record.barrier_generation > barrier)
            {
                return Ok(());
            } else if subscription.take_if(|current| current.progress.has_ended).is_some() {
                self.runtime.sleep(RETRY_DELAY).await;
                continue;
            }
            let subscription = subscription
                .get_or_insert_with(|| Subscription::new(self.submit_demands(file, [Demand::Check], None)));
            self.run_until_stopped(subscription.wait_for_progress()).await?;
        }
    }

    /// Returns the same few running servers to every client, since a change is published to each one in use.
    pub fn list_coordinators(&self) -> CoordinatorList {
        let cluster = self.cluster.read();
        let mut servers = Vec::from_iter(
            cluster
                .servers
                .iter()
                .filter(|(_, server)| server.is_up && server.record.state != ServerState::Removed),
        );
        // Neighboring IDs often share a failure domain.
        servers.sort_by_key(|(id, server)| {
            (server.record.state != ServerState::Active, id.0.wrapping_mul(0x9E37_79B9))
        });
        servers.iter().take(MAX_COORDINATOR_COUNT).map(|(_, server)| server.record.address).collect()
    }

    pub fn notify_owner_changed(self: &Arc<Self>, file: FileId) {
        if self.load_file(file).is_ok_and(|record| !record.objects.is_empty()) {
            self.submit_demands(file, [Demand::Relabel], None);
        }
    }

    /// Call after a change of the file's owner, mode or ACL.
    pub fn notify_permissions_changed(&self) {
        self.manifest_queue_change.notify_one();
    }

    /// Call after a command of the namespace has changed or deleted the file, or queued a migration of it.
    pub fn notify_file_changed(self: &Arc<Self>, file: FileId) {
        let Ok(record) = self.load_file(file) else {
            self.release_reservations(file);
            self.record_file_deletion(file);
            return self.wake_reconciler(file);
        };
        self.locks.revoke_locks(file, record.generation);
        if record.archive.stored.is_some() {
            self.manifest_queue_change.notify_one();
        }
        if !record.queued_migrations.is_empty() {
            self.queue_change.notify_waiters();
        }
        if record.has_outstanding_work() {
            self.submit_demands(file, [Demand::Check], None);
        } else {
            self.wake_reconciler(file);
        }
    }

    fn wake_reconciler(&self, file: FileId) {
        let mailboxes = self.mailboxes.lock();
        mailboxes.get(&file).inspect(|mailbox| mailbox.wake_signal.notify_one());
        let idle_state = self.idle_files.lock().remove_file(file);
        drop(mailboxes);
        if idle_state.is_some_and(|state| state.next_sweep_time.is_some()) {
            self.replace_busy_targets(file, BTreeSet::new(), None);
        }
    }
}
