//! The watches of coordinators on this server's replicas. A watch extends a subscription for as long as its link is
//! renewed, and each renewal returns what has happened to the replica.
//!
//! A replica reports an event before it reads the link's expiry, so no later expiry is granted without that event.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, ClientId, Epoch, Generation};
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_protocol::lease_channel::{RenewWatches, ReplicaReport, ReplicaReports, ReplicaWatch};
use stripefs_protocol::metadata::DiskHealth;
use stripefs_protocol::page_lease::{MAX_RECALLED_RANGE_COUNT, coalesce_ranges};
use stripefs_protocol::timing::PAGE_LEASE_DURATION;
use stripefs_runtime::Runtime;

use crate::driver::Driver;
use crate::target::Target;

struct Link {
    expiry: BootTime,
    next_number: u64,
    /// A failed target reports nothing, so another failure ends the link.
    failed_target_count: usize,
    reports: ReplicaReports,
}

/// One replica's end of a watch. Dropping it reports its end.
pub(super) struct Watch {
    link: Arc<Mutex<Link>>,
    id: u64,
    pub epoch: Epoch,
    pub generation: Generation,
    pub is_primary: bool,
}

impl Watch {
    fn update_report(&self, update: impl FnOnce(&mut ReplicaReport)) {
        update(self.link.lock().reports.entry(self.id).or_default())
    }

    pub fn get_expiry(&self) -> BootTime {
        self.link.lock().expiry
    }

    pub fn report_size(&self, size: u64) {
        self.update_report(|report| report.size = size);
    }

    pub fn report_range(&self, client: ClientId, range: Range<u64>) {
        self.update_report(|report| {
            let ranges = report.ranges.entry(client).or_default();
            ranges.push(range);
            if ranges.len() > 2 * MAX_RECALLED_RANGE_COUNT {
                *ranges = coalesce_ranges(std::mem::take(ranges));
            }
        });
    }

    /// Returns the time until which holders can still rely on the subscription.
    pub fn end_watch(self) -> BootTime {
        let link = self.link.clone();
        drop(self);
        link.lock().expiry
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.update_report(|report| report.has_ended = true);
    }
}

/// The links of all coordinators to this server.
#[derive(Default)]
pub(crate) struct IncomingLinks(Mutex<BTreeMap<u64, Arc<Mutex<Link>>>>);

impl IncomingLinks {
    pub fn renew_watches(
        &self,
        runtime: &Runtime,
        targets: &[Arc<Target>],
        call: RenewWatches,
    ) -> Option<ReplicaReports> {
        let link = self.extend_link(runtime, targets, &call)?;
        let find_target = |id| targets.iter().find(|target| target.id == id);
        for (id, request) in call.started {
            let (epoch, is_primary) = (request.epoch.unwrap_or_default(), request.epoch.is_none());
            let watch = Watch { link: link.clone(), id, epoch, generation: request.generation, is_primary };
            let Some(target) = find_target(request.location.target) else { continue };
            target.run_action(request.location.replica, None, move |driver| {
                _ = driver.map(|driver| driver.start_watch(&request, watch));
            });
        }
        for (id, location) in call.stopped {
            let (Some(target), link) = (find_target(location.target), link.clone()) else { continue };
            target.run_action(location.replica, None, move |driver| {
                let is_stopped = |watch: &Watch| watch.id == id && Arc::ptr_eq(&watch.link, &link);
                _ = driver.map(|driver| driver.subscriptions.end_watches(is_stopped));
            });
        }
        Some(std::mem::take(&mut link.lock().reports))
    }

    fn extend_link(
        &self,
        runtime: &Runtime,
        targets: &[Arc<Target>],
        call: &RenewWatches,
    ) -> Option<Arc<Mutex<Link>>> {
        let failed_target_count =
            targets.iter().filter(|target| target.store.get_health() == DiskHealth::Failed).count();
        let mut links = self.0.lock();
        if call.number == 0 {
            let now = runtime.get_boot_time();
            links.retain(|_, link| now < link.lock().expiry);
            let (expiry, reports) = (now + PAGE_LEASE_DURATION, ReplicaReports::new());
            let link = Link { expiry, next_number: 0, failed_target_count, reports };
            links.entry(call.link).or_insert_with(|| Arc::new(Mutex::new(link)));
        }
        let shared_link = links.get(&call.link)?;
        let mut link = shared_link.lock();
        // The clock is read under the lock, so a link that a replica has seen expired stays so.
        let now = runtime.get_boot_time();
        (now < link.expiry
            && link.next_number == call.number
            && link.failed_target_count == failed_target_count)
            .then(|| {
                (link.expiry, link.next_number) = (now + PAGE_LEASE_DURATION, call.number + 1);
                shared_link.clone()
            })
    }
}

impl Driver {
    /// Drops `watch` unless this replica is a member of a write set that it does not know to be replaced.
    fn start_watch(&mut self, request: &ReplicaWatch, mut watch: Watch) {
        let (state, node) = (self.replica.get_state(), &self.target.node);
        let (epoch, mut members) = (state.fenced_epoch, state.write_set.iter().map(|member| member.location));
        let is_current = if watch.is_primary {
            // An earlier primary may have acknowledged an inherited entry, which the committed size lacks.
            let is_current_entry = |entry: &Entry| {
                entry.version.epoch == epoch && !matches!(entry.mutation, Mutation::ChangeGeneration(_))
            };
            members.next().is_some_and(|primary| primary.replica == self.id)
                && state.activated_epoch == epoch
                && self.replica.get_generation() == request.generation
                && state.tail.iter().all(is_current_entry)
                // A later epoch need not fence a read-only write set.
                && !node.read_only_lease.is_read_only(self.id, epoch)
        } else {
            epoch == watch.epoch
        };
        if !is_current || epoch < node.registration || state.identity.file != request.file {
            return;
        }
        watch.epoch = epoch;
        watch.update_report(|report| {
            report.start = Some((epoch, members.filter(|_| watch.is_primary).collect()));
            report.size = if watch.is_primary { state.committed.attributes.size } else { 0 };
        });
        self.subscriptions.add_watch(request, watch, self.conditions.now);
    }
}
