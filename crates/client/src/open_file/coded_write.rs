//! Stores the data of a large write on the file's shards, so that its attempts carry only a reference.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_coding::{
    Codeword, FragmentChecksums, ShardAccess, accepts_fragment, get_data_count, is_referable,
};
use stripefs_layout::{Generation, ObjectId, subtract_ranges};
use stripefs_protocol::coding::ReferenceSlice;
use stripefs_protocol::storage::Operation;
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::Lane;

use super::OpenFile;
use super::view::LayoutView;

/// A write that the shards have not taken in this many generations stays inline.
const MAX_FAILURE_COUNT: u32 = 2;
/// A write up to this size costs about as much as a reference, so it does not queue behind fragments either.
const MAX_CONTROL_WRITE_SIZE: usize = 4096;

/// Concurrent writers of a growing file pass each other by fewer writes than this.
const MAX_REORDERED_WRITE_COUNT: u32 = 128;

/// Tells whether this client's coded writes are still advancing through the file.
#[derive(Default)]
pub(super) struct WritePattern {
    max_offset: u64,
    /// The writes since `max_offset` has increased.
    later_write_count: u32,
}

impl WritePattern {
    /// Returns whether the write at `offset` probably replaces data.
    fn record_write(&mut self, offset: u64) -> bool {
        self.later_write_count =
            if offset > self.max_offset { 0 } else { self.later_write_count.saturating_add(1) };
        self.max_offset = self.max_offset.max(offset);
        self.later_write_count > MAX_REORDERED_WRITE_COUNT
    }
}

/// What the earlier attempts of one mutation have stored.
#[derive(Default)]
pub(super) struct CodedWrite {
    checksums: FragmentChecksums,
    codeword: Option<Codeword>,
    /// The write's part of a shared codeword. If a fence voids it, the write continues inline.
    pub(super) shared_slice: Option<ReferenceSlice>,
    failed_generation: Option<Generation>,
    failure_count: u32,
}

impl CodedWrite {
    pub(super) fn from_checksums(checksums: FragmentChecksums) -> Self {
        Self { checksums, ..Self::default() }
    }

    /// Returns the operation that replaces `operation` in one attempt with the capability of `view`.
    pub(super) fn refer_to_shared_slice(
        &self,
        view: &LayoutView,
        operation: &Operation,
    ) -> Option<Operation> {
        let slice = self.shared_slice.clone().filter(|slice| is_referable(&view.groups, &slice.reference))?;
        Some(Operation::WriteReference {
            offset: operation.get_overwritten_range()?.start,
            slice,
            is_write_back: false,
        })
    }

    pub(super) fn get_mean_link_wait(&self) -> Duration {
        self.codeword.as_ref().map_or(Duration::ZERO, Codeword::get_mean_link_wait)
    }

    /// Returns the part of the write's `size` bytes that an attempt under `view` must send.
    pub(super) fn count_unstored_bytes(&self, view: &LayoutView, size: u64) -> u64 {
        self.codeword.as_ref().map_or(size, |codeword| codeword.count_unstored_bytes(&view.groups))
    }

    /// Returns whether the next attempt of `operation` on `object` should carry a reference.
    pub(super) fn is_possible(&self, view: &LayoutView, object: ObjectId, operation: &Operation) -> bool {
        let (Operation::Write { data, .. } | Operation::WriteBack { data, read_version: None, .. }) =
            operation
        else {
            return false;
        };
        view.groups.iter().any(|group| get_data_count(group, data.data.len()).is_some())
            && !view.is_replaced(object)
            && self.failed_generation != Some(view.get_generation())
            && self.failure_count < MAX_FAILURE_COUNT
    }
}

impl LayoutView {
    pub(super) fn choose_lane(&self, object: ObjectId, operation: &Operation) -> Lane {
        match operation {
            Operation::WriteReference { .. } => Lane::Control,
            Operation::Write { data, .. }
                if data.data.len() <= MAX_CONTROL_WRITE_SIZE && !self.groups.is_empty() =>
            {
                Lane::Control
            }
            _ => Lane::Data(object.0),
        }
    }
}

impl OpenFile {
    pub(super) fn access_shards<'a>(
        self: &Arc<Self>,
        view: &'a LayoutView,
        object: ObjectId,
    ) -> ShardAccess<'a> {
        // A shard's return revokes no layout.
        if view.list_shards().any(|shard| shard.is_avoided) {
            self.refresh_if_older(SILENCE_TIMEOUT);
        }
        ShardAccess {
            object,
            groups: &view.groups,
            capability: Some(view.capability),
            priority: None,
            is_overwrite: false,
        }
    }

    /// Returns false unless the primary confirms promptly that `range` has no hole.
    async fn has_only_data(self: &Arc<Self>, view: &LayoutView, object: ObjectId, range: Range<u64>) -> bool {
        let query = self.list_changed_ranges(view, object, range.clone(), None);
        let result = self.context.runtime.run_with_timeout(SILENCE_TIMEOUT / 4, query).await;
        matches!(result, Ok(Ok(Some(ranges))) if subtract_ranges(range, ranges.clone()).is_empty())
    }

    /// Returns false after a timeout.
    pub(super) async fn wait_for_next_generation(self: &Arc<Self>, view: &LayoutView) -> bool {
        if self.get_generation() == view.get_generation() {
            self.request_refresh(None);
        }
        let refresh = self.wait_for_view(|current| current.get_generation() > view.get_generation());
        self.context.runtime.run_with_timeout(SILENCE_TIMEOUT, refresh).await.is_ok()
    }

    /// Returns the operation that replaces `operation` in one attempt with the capability of `view`, or `None` if
    /// that attempt carries the bytes or `view` is outdated.
    pub(super) async fn encode_write(
        self: &Arc<Self>,
        view: &LayoutView,
        (object, operation): (ObjectId, &Operation),
        write: &mut CodedWrite,
    ) -> Option<Operation> {
        let (&Operation::Write { offset, ref data } | &Operation::WriteBack { offset, ref data, .. }) =
            operation
        else {
            return None;
        };
        let (is_overwrite, generation) =
            (self.write_pattern.lock().record_write(offset), view.get_generation());
        let mut groups = Cow::Borrowed(&view.groups[..]);
        // A full pool refuses the fragments of a file that spans pools, since its shards cannot tell an overwrite.
        if groups.iter().any(|group| group.spans_pools)
            && self.context.shards.has_recent_refusal()
            && Box::pin(self.has_only_data(view, object, offset..offset + data.data.len() as u64)).await
        {
            groups.to_mut().iter_mut().for_each(|group| group.spans_pools = false);
        }
        let access = ShardAccess { is_overwrite, groups: &groups, ..self.access_shards(view, object) };
        let is_fenced = |shard| {
            let current = self.get_view();
            current.get_generation() > generation && !accepts_fragment(&current.groups, shard, generation)
        };
        let (shards, codeword) = (&self.context.shards, &mut write.codeword);
        let Some(slice) = shards
            .store_data_until_fenced(access, generation, (&data.data, &write.checksums), codeword, &is_fenced)
            .await
        else {
            if write.codeword.as_ref().is_some_and(|codeword| codeword.is_fenced(generation)) {
                view.is_refused.store(true, Relaxed);
                if self.wait_for_next_generation(view).await {
                    return None;
                }
            }
            (write.failed_generation, write.failure_count) = (Some(generation), write.failure_count + 1);
            self.refresh_if_older(SILENCE_TIMEOUT / 2);
            return None;
        };
        let is_write_back = matches!(operation, Operation::WriteBack { .. });
        Some(Operation::WriteReference { offset, slice, is_write_back })
    }
}
