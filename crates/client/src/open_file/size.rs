//! The exact size and times of a file, from its objects.

use std::sync::Arc;

use futures::{StreamExt, stream};
use stripefs_layout::{ObjectId, Timestamp};
use stripefs_protocol::metadata::{Attributes, FileTotals, ResetTimes};
use stripefs_protocol::storage::{Operation, StatObject, StatResponse};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::Lane;

use super::mutate::{Mutation, Outcome};
use super::view::{LayoutView, ObjectView};
use super::{LockEpoch, OpenFile};
use crate::Result;

pub(super) const MAX_CONCURRENT_STAT_COUNT: usize = 256;

/// The answers of all objects in one generation, each given after the query began.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub(super) view: Arc<LayoutView>,
    pub(super) objects: Vec<(ObjectId, StatResponse)>,
    pub(super) size: u64,
}

impl Snapshot {
    fn new(view: Arc<LayoutView>, objects: Vec<(ObjectId, StatResponse)>) -> Self {
        let size = objects.iter().map(|(_, stat)| stat.attributes.size).fold(view.size, u64::max);
        view.raise_known_size(size);
        Self { view, objects, size }
    }

    fn get_write_time(&self) -> Option<Timestamp> {
        self.objects.iter().filter_map(|(_, stat)| stat.attributes.modification_time).max()
    }

    fn complete_attributes(&self, attributes: Attributes) -> Attributes {
        let LayoutView { size, backed_bytes, modification_time, change_time, .. } = *self.view;
        let totals = FileTotals { size, stored_bytes: backed_bytes, modification_time, change_time };
        let totals = totals.include_objects(self.objects.iter().map(|(_, stat)| stat));
        FileTotals { size: self.size, ..totals }.complete_attributes(attributes)
    }

    /// Returns the size that follows from the layout and from all objects but `object`.
    pub(super) fn get_size_without(&self, object: ObjectId) -> u64 {
        let others = self.objects.iter().filter(|(other, _)| *other != object);
        others.map(|(_, stat)| stat.attributes.size).fold(self.view.size, u64::max)
    }
}

impl OpenFile {
    pub(super) async fn query_snapshot(self: &Arc<Self>) -> Result<Arc<Snapshot>> {
        self.context.join_shared_query(|| self.clone().join_snapshot_round()).await
    }

    async fn join_snapshot_round(self: Arc<Self>) -> Result<Arc<Snapshot>> {
        let query = async {
            loop {
                if let Some(snapshot) = self.stat_objects(false).await? {
                    return Ok(Arc::new(snapshot));
                }
            }
        };
        self.snapshots.run(query).await
    }

    /// Returns lower bounds of the size and times, from the objects that are not lost.
    pub(super) async fn query_lower_bounds(self: &Arc<Self>) -> Result<Snapshot> {
        loop {
            if let Some(snapshot) = self.stat_objects(true).await? {
                return Ok(snapshot);
            }
        }
    }

    /// Like [`Self::complete_attributes`] for a file whose end is lost. The result stays inexact.
    pub(crate) async fn estimate_attributes(self: &Arc<Self>, attributes: Attributes) -> Result<Attributes> {
        let snapshot = self.query_lower_bounds().await?;
        let LayoutView { layout, objects, .. } = &*snapshot.view;
        let lost_objects = objects.iter().filter(|object| object.has_no_copy());
        let mut lost_stripes =
            lost_objects.filter_map(|object| layout.find_stripe(object.route.object)).peekable();
        // A program that reads exactly `size` bytes must get an error, instead of a copy that may be short.
        let hides_loss = lost_stripes.peek().is_some()
            && lost_stripes.all(|stripe| stripe.find_owned_range(0..snapshot.size).is_none());
        let record_end = snapshot.find_uncopied_overflow().map_or(0, |(_, range)| range.end);
        let size = record_end.max(snapshot.size + u64::from(hides_loss));
        let attributes = snapshot.complete_attributes(attributes);
        // `tar --sparse` would take the lost bytes for a hole, and succeed.
        let stored_bytes = attributes.stored_bytes.max(size);
        Ok(Attributes { size, stored_bytes, is_exact: false, ..attributes })
    }

    /// Returns the known part of the size, if the last layout shows that a lost object hides the rest.
    pub(crate) fn get_size_lower_bound(&self) -> Option<u64> {
        let view = self.get_view();
        (!view.is_sealed && view.objects.iter().any(ObjectView::has_no_copy)).then(|| view.get_known_size())
    }

    /// Returns `None` if the generation has changed.
    async fn stat_objects(self: &Arc<Self>, omits_lost_objects: bool) -> Result<Option<Snapshot>> {
        let view = self.get_view();
        if view.objects.is_empty() {
            // No object could refuse an old generation, so only the metadata service can confirm it.
            let view = self.fetch_view(None).await?;
            return Ok(view.objects.is_empty().then(|| Snapshot::new(view, Vec::new())));
        }
        let queried = view.objects.iter().filter(|object| !(omits_lost_objects && object.has_no_copy()));
        let ids = Vec::from_iter(queried.map(|object| object.route.object));
        let (object_count, mut objects) = (ids.len(), Vec::with_capacity(ids.len()));
        let mut replies = stream::iter(ids)
            .map(|object| self.stat_object(&view, object))
            .buffer_unordered(MAX_CONCURRENT_STAT_COUNT);
        // Stopping at an outdated reply would restart the timeout of an unreachable object.
        while let Some(reply) = replies.next().await {
            objects.extend(reply?);
        }
        Ok((objects.len() == object_count).then(|| Snapshot::new(view.clone(), objects)))
    }

    pub(super) async fn stat_object(
        self: &Arc<Self>,
        view: &LayoutView,
        object: ObjectId,
    ) -> Result<Option<(ObjectId, StatResponse)>> {
        let response =
            self.query_object(view, object, Lane::Control, |access| StatObject { access }, |_| true).await?;
        Ok(response.map(|response| (object, response)))
    }

    /// Returns a layout that was current during this call, and the file's size in it.
    pub(super) async fn query_layout_and_size(self: &Arc<Self>) -> Result<(Arc<LayoutView>, u64)> {
        let view = self.get_view();
        // No write starts before every object refuses a sealed generation, so one of them confirms it.
        if let Some(object) =
            view.objects.iter().find(|object| !object.route.is_lost).filter(|_| view.is_sealed)
            && self.stat_object(&view, object.route.object).await?.is_some()
        {
            return Ok((view.clone(), view.size));
        }
        let snapshot = self.query_whole_records().await?;
        Ok((snapshot.view.clone(), snapshot.size))
    }

    pub(crate) async fn query_size(self: &Arc<Self>) -> Result<u64> {
        match self.context.find_cached_attributes(self.id).filter(|attributes| attributes.is_exact) {
            Some(attributes) => Ok(attributes.size),
            None => Ok(self.query_layout_and_size().await?.1),
        }
    }

    /// Performs a truncate to `size` if that is the file's size, and returns whether it is. Every rank of an MPI-IO
    /// program sends one. It changes only the times, so one object can record it, and no layout is revoked.
    pub(crate) async fn truncate_to_same_size(
        self: &Arc<Self>,
        size: u64,
        lock_epoch: LockEpoch,
    ) -> Result<bool> {
        let is_possible = |view: &LayoutView| view.is_writable_inline(0..0) && !view.has_privileges;
        let view = self.get_view();
        if !is_possible(&view) || view.objects.is_empty() || view.get_known_size() > size {
            return Ok(false);
        }
        let snapshot = self.query_whole_records().await?;
        let view = &snapshot.view;
        let target = view.objects.first().filter(|_| snapshot.size == size && is_possible(view));
        let Some(route) = target.map(|target| &target.route).filter(|route| !route.is_read_only) else {
            return Ok(false);
        };
        // A size of 0 undoes no truncate that follows the snapshot.
        let operation = Operation::Extend { size: 0 };
        let mutation = Mutation { object: route.object, operation, capability: None, lock_epoch };
        // The mutation waits for a second copy, which the general path does not need.
        let outcome =
            self.context.runtime.run_with_timeout(SILENCE_TIMEOUT, self.apply_mutation(mutation)).await;
        if !matches!(outcome.ok().transpose()?, Some(Outcome::Applied { .. })) {
            return Ok(false);
        }
        self.publish_observed_size(&snapshot).await;
        Ok(true)
    }

    pub(crate) async fn poll_size_and_modification_time(self: &Arc<Self>) -> Result<(u64, Timestamp)> {
        let view = self.get_view();
        if view.is_sealed {
            return Ok((view.size, view.modification_time));
        }
        let snapshot = self.query_whole_records().await?;
        Ok((snapshot.size, snapshot.get_write_time().unwrap_or(snapshot.view.modification_time)))
    }

    /// Replaces the lower bounds in `attributes` with exact values.
    pub(crate) async fn complete_attributes(self: &Arc<Self>, attributes: Attributes) -> Result<Attributes> {
        let snapshot = self.query_whole_records().await?;
        let completed = snapshot.complete_attributes(attributes);
        // The leader may not have reset the file since a step back. Version 4 and its mounts also leave such times.
        if !self.context.write_clock.may_be_in_future(&self.context.runtime, completed.change_time) {
            return Ok(completed);
        }
        let request = ResetTimes {
            file: self.id,
            generation: snapshot.view.get_generation(),
            change_time: completed.change_time,
            write_time: snapshot.get_write_time(),
        };
        match Box::pin(self.context.call_metadata(request)).await? {
            None => Ok(completed),
            Some(stored) if stored.is_exact => Ok(stored),
            Some(stored) => {
                // The objects may not refuse the old generation yet.
                self.fetch_view(None).await?;
                Ok(self.query_whole_records().await?.complete_attributes(stored))
            }
        }
    }
}
