//! What the disks that have not reported, and the parts of the tier that were not listed, may have held.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_consensus::Transaction;
use stripefs_layout::{ArchiveCopyId, DEFAULT_COPY_COUNT, Epoch, ServerId, TargetId};

use super::FileEvidence;
use super::membership::{create_server, create_target};
use crate::record::tables::{SERVERS, TARGETS};
use crate::record::{FileRecord, ServerRecord};

/// A server's failure domain in its record, and in the newest summary on the disks.
type FailureDomain = (String, Option<u32>);

/// The copies that the listing of the tier may lack although their files exist. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct TierLoss {
    /// The copies up to this ID are in a lost tier, or were abandoned after the backup. A mirror can have some of them.
    pub last_hidden_copy: ArchiveCopyId,
    /// The copies up to this ID were abandoned before the backup, which knows each file that needs one.
    pub last_abandoned_copy: ArchiveCopyId,
    /// A copy that is newer than the backup has no readable manifest.
    pub has_unassigned_copy: bool,
    /// The last such copy, if the tier may still have the copy that it has replaced.
    pub last_replacing_copy: ArchiveCopyId,
}

impl TierLoss {
    /// Returns whether the file may have a copy that is newer than those in `evidence`.
    pub(super) fn can_hide_copy(&self, record: &FileRecord, evidence: &FileEvidence) -> bool {
        let newest_copy = evidence.copies.last().map(|copy| copy.id).unwrap_or_default();
        let is_abandoned = |copy| newest_copy < copy && copy <= self.last_abandoned_copy;
        newest_copy < self.last_hidden_copy.max(self.last_replacing_copy)
            || record.get_backing_copy().is_some_and(is_abandoned)
            || (self.has_unassigned_copy && evidence.copies.is_empty())
    }
}

#[derive(Default)]
pub struct RestoredDisks {
    /// By the ID of each disk that has reported.
    pub targets: BTreeMap<u128, TargetId>,
    /// The failure domains in which a disk with data was lost since the backup.
    pub lost_domain_count: usize,
    pub tier_loss: TierLoss,
    /// At least the number of earlier restores since the backup, and higher than in each of them.
    pub earlier_restore_count: u64,
    /// The first epoch of the last restore whose cluster has run.
    pub(super) last_restore_epoch: Epoch,
    /// No target with data is absent, whatever earlier restores have lacked.
    pub(super) has_all_targets: bool,
    pub(super) server_count: u32,
    /// The targets that have reported, and have their ID of the earlier cluster.
    pub(super) present_targets: BTreeSet<TargetId>,
    /// Those of them that an earlier restore has lacked, or that were out of service and had lost all references.
    pub(super) bypassed_targets: BTreeSet<TargetId>,
    /// The targets that were lost before the backup and never rebuilt, in other domains than those above.
    pub(super) earlier_losses: BTreeMap<TargetId, FailureDomain>,
    /// They include the placeholder target of each earlier restore.
    pub(super) earlier_placeholders: BTreeSet<TargetId>,
    /// Holds whatever no disk has. It and its server exist only if a record names it.
    pub placeholder_target: TargetId,
    pub(super) placeholder_server: ServerId,
}

/// What the missing disks mean for one file.
pub(super) struct DiskLoss<'a> {
    disks: &'a RestoredDisks,
    pub has_lost_domain: bool,
    /// A whole write set of the file may be on them.
    pub can_hide_objects: bool,
}

impl RestoredDisks {
    /// Returns whether a whole write set of some file may be on the missing disks.
    pub fn can_hide_objects(&self) -> bool {
        self.lost_domain_count >= DEFAULT_COPY_COUNT.into()
    }

    /// `record` is the file's newest. A disk that was lost before the backup matters only if `backup` references it.
    pub(super) fn assess_loss(&self, record: &FileRecord, backup: &FileRecord) -> DiskLoss<'_> {
        let copy_count = if record.are_frozen_objects_read() {
            DEFAULT_COPY_COUNT
        } else {
            record.get_min_copy_count(DEFAULT_COPY_COUNT)
        };
        let replicas =
            backup.objects.iter().flat_map(|object| &object.replicas).map(|replica| replica.target);
        let mut targets = replicas.chain(backup.list_shards().map(|(_, shard)| shard.location.target));
        let domains =
            BTreeSet::from_iter(targets.clone().filter_map(|target| self.earlier_losses.get(&target)));
        let lost_domain_count = self.lost_domain_count + domains.len();
        let can_hide_objects = lost_domain_count >= copy_count.into()
            || targets.any(|target| self.earlier_placeholders.contains(&target));
        DiskLoss { disks: self, has_lost_domain: lost_domain_count > 0, can_hide_objects }
    }
}

impl DiskLoss<'_> {
    /// `target` is an ID of the earlier cluster.
    pub fn may_be_lost(&self, target: TargetId) -> bool {
        self.has_lost_domain && !self.has_reported(target)
    }

    pub fn has_reported(&self, target: TargetId) -> bool {
        self.disks.present_targets.contains(&target)
    }

    pub fn is_bypassed(&self, target: TargetId) -> bool {
        self.disks.bypassed_targets.contains(&target)
    }

    pub fn use_placeholder_target(&self, transaction: &mut dyn Transaction) -> TargetId {
        let &RestoredDisks { placeholder_target, placeholder_server, .. } = self.disks;
        SERVERS.put_row(transaction, &placeholder_server, &create_server(ServerRecord::PLACEHOLDER_NAME));
        TARGETS.put_row(transaction, &placeholder_target, &create_target(placeholder_server, 0));
        placeholder_target
    }
}
