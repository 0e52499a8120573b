//! An immutable snapshot of a file's layout and routes.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use stripefs_layout::{BootTime, Generation, Layout, ObjectId, Sequence, Timestamp};
use stripefs_protocol::coding::{CodingGroup, GroupThreshold, ShardRoute};
use stripefs_protocol::metadata::{LayoutGrant, Route};
use stripefs_protocol::storage::ObjectAccess;
use stripefs_protocol::{AccessMode, Capability};

use crate::numbers::InFlightNumbers;
use crate::server::ServerView;
use crate::{Error, Result};

/// A write whose reply is lost fails if thousands of clients have written since its `prior_sequence`, so that must be recent.
const SEQUENCE_LIFETIME: std::time::Duration = std::time::Duration::from_secs(2);

pub(super) struct ObjectView {
    pub(super) route: Route,
    /// The primary's server.
    pub(super) server: Arc<ServerView>,
    pub(super) write_numbers: Arc<InFlightNumbers>,
    /// The `prior_sequence` of new mutations, once the object has asked for one, and the time of that reply.
    pub(super) committed_sequence: parking_lot::Mutex<Option<(Sequence, BootTime)>>,
}

impl ObjectView {
    pub(super) fn has_no_copy(&self) -> bool {
        self.route.is_lost && !self.route.has_partial_copy
    }

    pub(super) fn get_recent_sequence(&self, now: BootTime) -> Option<Sequence> {
        let (sequence, time) = (*self.committed_sequence.lock())?;
        (now - time < SEQUENCE_LIFETIME).then_some(sequence)
    }

    pub(super) fn create_access(&self, capability: Capability) -> ObjectAccess {
        let Route { epoch, primary, .. } = self.route;
        ObjectAccess { target: primary.target, replica: primary.replica, epoch, capability }
    }
}

/// A [`LayoutGrant`], merged with the earlier ones.
pub(super) struct LayoutView {
    pub(super) capability: Capability,
    pub(super) layout: Layout,
    /// Sorted by object ID.
    pub(super) objects: Vec<ObjectView>,
    /// The objects that a restripe has replaced, sorted by object ID.
    pub(super) frozen_objects: Vec<ObjectView>,
    pub(super) groups: Vec<CodingGroup>,
    pub(super) group_threshold: Option<GroupThreshold>,
    /// The metadata service is unreachable, so writes do without the groups of `group_threshold`.
    pub(super) skips_groups: AtomicBool,
    pub(super) is_sealed: bool,
    pub(super) has_many_writers: bool,
    pub(super) has_privileges: bool,
    pub(super) is_released: bool,
    pub(super) size: u64,
    pub(super) modification_time: Timestamp,
    pub(super) change_time: Timestamp,
    pub(super) backed_bytes: u64,
    /// A size that the file has reached in this generation, within which it never shrinks.
    known_size: Arc<AtomicU64>,
    /// An object or a shard has refused this generation.
    pub(super) is_refused: Arc<AtomicBool>,
}

impl LayoutView {
    /// `previous` is not of a newer generation than `grant`.
    pub(super) fn new(
        grant: LayoutGrant,
        previous: Option<&Self>,
        get_server: impl Fn(SocketAddr) -> Arc<ServerView>,
    ) -> Self {
        let objects = grant.routes.into_iter().map(|route| {
            let old = previous.and_then(|previous| previous.get_object(route.object).ok());
            let route = old.map(|old| old.route).filter(|old| old.epoch > route.epoch).unwrap_or(route);
            let write_numbers = old.map(|old| old.write_numbers.clone()).unwrap_or_default();
            let committed_sequence = old.and_then(|old| *old.committed_sequence.lock()).into();
            ObjectView { route, server: get_server(route.primary.address), write_numbers, committed_sequence }
        });
        // IDs ascend, so the layout's objects are newer than those that they replaced.
        let first_current = grant.layout.list_objects().min().unwrap_or(ObjectId(u64::MAX));
        let (objects, frozen_objects) = objects.partition(|object| object.route.object >= first_current);
        let peer = previous.filter(|previous| previous.get_generation() == grant.capability.generation);
        let privilege_source = if grant.capability.mode == AccessMode::ReadWrite { peer } else { previous };
        Self {
            capability: peer
                .map(|peer| peer.capability)
                .filter(|capability| capability.mode > grant.capability.mode)
                .unwrap_or(grant.capability),
            layout: grant.layout,
            objects,
            frozen_objects,
            groups: grant.groups,
            backed_bytes: grant.backed_bytes,
            group_threshold: grant.group_threshold,
            skips_groups: AtomicBool::new(false),
            is_sealed: grant.is_sealed,
            has_many_writers: grant.has_many_writers,
            has_privileges: grant.has_privileges || privilege_source.is_some_and(|view| view.has_privileges),
            is_released: grant.is_released,
            size: grant.size,
            modification_time: grant.modification_time,
            change_time: grant.change_time,
            known_size: peer.map(|peer| peer.known_size.clone()).unwrap_or_default(),
            is_refused: peer.map(|peer| peer.is_refused.clone()).unwrap_or_default(),
        }
    }

    pub(super) fn get_generation(&self) -> Generation {
        self.capability.generation
    }

    /// Returns whether the file is sealed, and has an object that answers no request.
    pub(super) fn is_sealed_with_lost_object(&self) -> bool {
        self.is_sealed && self.objects.iter().any(ObjectView::has_no_copy)
    }

    pub(super) fn list_shards(&self) -> impl Iterator<Item = &ShardRoute> {
        self.groups.iter().flat_map(|group| &group.shards)
    }

    /// Also finds a frozen object.
    pub(super) fn get_object(&self, object: ObjectId) -> Result<&ObjectView> {
        let objects = if self.is_replaced(object) { &self.frozen_objects } else { &self.objects };
        let index = objects.binary_search_by_key(&object, |view| view.route.object);
        Ok(&objects[index.map_err(|_| Error::ObjectFreed { file: self.capability.file, object })?])
    }

    /// Returns whether `object`, which is from this layout or an earlier one, has left the layout.
    pub(super) fn is_replaced(&self, object: ObjectId) -> bool {
        self.objects.first().is_none_or(|first| object < first.route.object)
    }

    /// Returns whether a call still needs a frozen object to learn what it has done.
    pub(super) fn uses_frozen_objects(&self) -> bool {
        self.frozen_objects.iter().any(|object| !object.write_numbers.is_empty())
    }

    pub(super) fn is_writable(&self, range: Range<u64>) -> bool {
        let needs_groups = self.group_threshold.is_some_and(|threshold| threshold.is_reached_by(&range));
        (!needs_groups || self.skips_groups.load(Ordering::Relaxed)) && self.is_writable_inline(range)
    }

    pub(super) fn is_writable_inline(&self, range: Range<u64>) -> bool {
        self.capability.mode == AccessMode::ReadWrite
            && !self.is_sealed
            && self.layout.list_components(range).all(|component| !component.objects.is_empty())
    }

    pub(super) fn get_known_size(&self) -> u64 {
        self.known_size.load(Ordering::SeqCst).max(self.size)
    }

    pub(super) fn raise_known_size(&self, size: u64) {
        if size > self.get_known_size() {
            self.known_size.fetch_max(size, Ordering::SeqCst);
        }
    }

    /// Returns whether a request that failed under `other` would go out differently under this view.
    pub(super) fn differs_for(&self, other: &Self, object: ObjectId) -> bool {
        let get_route = |view: &Self| view.get_object(object).ok().map(|object| object.route);
        self.get_generation() != other.get_generation() || get_route(self) != get_route(other)
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::{Epoch, FileId, ReplicaId, Striping, TargetId};
    use stripefs_protocol::CapabilityKey;
    use stripefs_protocol::object::ReplicaLocation;

    use super::*;

    fn merge_grant(
        previous: Option<&LayoutView>,
        generation: u64,
        epoch: u64,
        mode: AccessMode,
    ) -> LayoutView {
        let address = ([127, 0, 0, 1], 1).into();
        let primary = ReplicaLocation { replica: ReplicaId(epoch), target: TargetId(0), address };
        let mut layout = Layout::new(&Striping::default());
        layout.components[0].objects.push(ObjectId(1));
        let grant = LayoutGrant {
            capability: CapabilityKey([0; 32]).sign_capability(FileId(2), Generation(generation), mode),
            permit: None,
            layout,
            routes: vec![Route {
                object: ObjectId(1),
                epoch: Epoch(epoch),
                primary,
                is_damaged: false,
                is_lost: false,
                has_partial_copy: false,
                is_full: false,
                is_read_only: false,
            }],
            groups: Vec::new(),
            group_threshold: None,
            is_sealed: false,
            is_released: false,
            size: 10,
            modification_time: Timestamp::default(),
            change_time: Timestamp::default(),
            backed_bytes: 0,
            has_page_lease: false,
            has_pending_page_recalls: false,
            has_many_writers: false,
            has_privileges: false,
            read_source: None,
            quota_revision: Default::default(),
        };
        LayoutView::new(grant, previous, |_| Arc::default())
    }

    #[test]
    fn a_delayed_grant_lowers_neither_the_epoch_nor_the_mode() {
        let first = merge_grant(None, 1, 9, AccessMode::ReadWrite);
        let second = merge_grant(Some(&first), 1, 8, AccessMode::Read);
        assert_eq!(second.objects[0].route, first.objects[0].route);
        assert_eq!(second.capability.mode, AccessMode::ReadWrite);
    }

    #[test]
    fn the_known_size_ends_with_its_generation() {
        let first = merge_grant(None, 1, 1, AccessMode::Read);
        first.raise_known_size(500);
        assert_eq!(merge_grant(Some(&first), 1, 2, AccessMode::Read).get_known_size(), 500);
        assert_eq!(merge_grant(Some(&first), 2, 2, AccessMode::Read).get_known_size(), 10);
    }
}
