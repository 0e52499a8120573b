//! Compares the layouts with what a target holds, while both change.
//!
//! A replica's life has a fixed order, and its ID is never reused: referenced, created, seen to exist,
//! retired, deleted, forgotten. Each report rests on three observations whose order excludes every
//! point of that life:
//!
//! - Missing: seen to exist in one state, then absent from the target, then still referenced.
//! - Orphaned: on the target, then neither referenced nor retired, then still on the target.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::tables::{
    FILES, LAST_RETAINED_REPLICA, RETIRED_REPLICAS, TARGET_REPLICAS,
};
use stripefs_controller_state::record::{FileRecord, ObjectRecord, ShardLocation};
use stripefs_layout::{Epoch, FileId, ReplicaId, ShardId, TargetId};
use stripefs_protocol::Call;
use stripefs_protocol::metadata::*;
use stripefs_protocol::object::{ObjectIdentity, ReplicaLocation};
use stripefs_protocol::storage::{FindAbsentReplicas, FindDamagedReplicas, ListReplicas, StorageError};
use stripefs_protocol::verification::{CodewordDefect, VerificationDepth, VerifyCodewords};
use stripefs_rpc::Lane;

use crate::Controller;
use crate::replica_index::list_unreferenced_replicas;

const PAGE_SIZE: usize = 1024;
const MAX_PRIMARY_COUNT: usize = 16 * PAGE_SIZE;

#[derive(Debug, thiserror::Error)]
enum CheckError {
    #[error(transparent)]
    Metadata(#[from] MetadataError),
    #[error("{0}")]
    Target(CheckFailure),
}

enum Owner {
    Object(Box<ObjectRecord>),
    Shard(ShardId),
}

/// Returns the owner of a member of a write set, or of a shard's location, that has been seen to exist. Other
/// replicas are not created yet, or are known not to count as a copy.
fn find_owner(view: &dyn View, (file, replica): (FileId, ReplicaId)) -> Result<Option<Owner>, StoreError> {
    let Some(record) = FILES.get_row(view, &file)? else { return Ok(None) };
    let shard = record
        .list_live_shards()
        .find(|(_, shard)| shard.location.replica == replica && shard.sync.is_none());
    let shard = shard.map(|(_, shard)| Owner::Shard(shard.id));
    let is_owner =
        |object: &ObjectRecord| object.list_members().any(|member| member.id == replica && !member.is_new);
    Ok(shard.or_else(|| record.objects.into_iter().find(is_owner).map(|object| Owner::Object(object.into()))))
}

/// Returns whether no replica can supply what the primary lacks.
fn lacks_history(object: &ObjectRecord) -> bool {
    !object.get_primary().is_complete && !object.damage.is_empty()
}

/// Returns the object, if the replica is its primary, and may hold references or lacks a part of the history.
fn find_referring_object(
    controller: &Controller,
    view: &dyn View,
    (file, replica): (FileId, ReplicaId),
) -> Result<Option<ObjectRecord>, StoreError> {
    let Some(record) = controller.read_record(view, file)? else { return Ok(None) };
    Ok(list_referring_objects(record).find(|object| object.get_primary().id == replica))
}

fn list_referring_objects(record: FileRecord) -> impl Iterator<Item = ObjectRecord> {
    let has_groups = !record.striping.groups.is_empty();
    record.objects.into_iter().filter(move |object| has_groups || lacks_history(object))
}

/// The damaged replicas of the targets that have any. `None` is a target that has not named them.
pub(crate) struct KnownDamage(BTreeMap<TargetId, Option<BTreeMap<ReplicaId, DamageState>>>);

impl KnownDamage {
    /// Returns the damaged replicas of each target that has answered.
    pub fn into_confirmed_replicas(self) -> BTreeMap<TargetId, BTreeSet<ReplicaId>> {
        self.0
            .into_iter()
            .filter_map(|(target, replicas)| Some((target, replicas?.into_keys().collect())))
            .collect()
    }

    pub fn may_include(&self, target: TargetId, replica: ReplicaId) -> bool {
        self.get_state(target, replica) != DamageState::Clean
    }

    pub fn get_state(&self, target: TargetId, replica: ReplicaId) -> DamageState {
        match self.0.get(&target) {
            None => DamageState::Clean,
            Some(None) => DamageState::Unchecked,
            Some(Some(states)) => states.get(&replica).copied().unwrap_or(DamageState::Clean),
        }
    }
}

impl Controller {
    /// Asks the available targets whose heartbeat does not rule out damage.
    pub(crate) async fn collect_known_damage(&self) -> KnownDamage {
        let targets: Vec<_> = {
            let cluster = self.cluster.read();
            let targets = cluster.targets.iter();
            targets
                .filter(|(id, target)| target.damage != DamageState::Clean && cluster.is_available(**id))
                .map(|(id, _)| *id)
                .collect()
        };
        let calls = targets
            .into_iter()
            .map(|target| async move { (target, self.find_damaged_replicas(target, false).await.ok()) });
        KnownDamage(join_all(calls).await.into_iter().collect())
    }

    async fn find_damaged_replicas(
        &self,
        target: TargetId,
        checks_files: bool,
    ) -> Result<BTreeMap<ReplicaId, DamageState>, CheckError> {
        if self.cluster.read().is_lost(target) {
            return Ok(BTreeMap::new());
        }
        self.call_target(target, FindDamagedReplicas { target, checks_files }).await
    }

    pub async fn check_target(
        self: &Arc<Self>,
        request: CheckTarget,
    ) -> Result<Result<CheckedPage, CheckFailure>, MetadataError> {
        let CheckTarget { target, cursor, repairs } = request;
        if !self.read_state(|_, _| Ok(self.cluster.read().targets.contains_key(&target)))? {
            return Err(MetadataError::InvalidRequest(format!("target {target} does not exist")));
        }
        let result = match cursor {
            CheckCursor::Referenced { after } => self.find_missing_replicas(target, after, repairs).await,
            CheckCursor::Stored { after } => self.find_orphaned_replicas(target, after, repairs).await,
            CheckCursor::Fragments { after, offset } => {
                self.find_incomplete_shards(target, after, offset, repairs).await
            }
        };
        match result {
            Ok(page) => Ok(Ok(page)),
            Err(CheckError::Target(failure)) => Ok(Err(failure)),
            Err(CheckError::Metadata(error)) => Err(error),
        }
    }

    pub async fn end_restore_retention(self: &Arc<Self>) -> Result<(), MetadataError> {
        self.propose_command(&Command::EndRestoreRetention).await.map(drop)
    }

    pub async fn list_referring_primaries(
        self: &Arc<Self>,
        ListReferringPrimaries { after }: ListReferringPrimaries,
    ) -> Result<ReferringPrimaries, MetadataError> {
        let reader = self.clone();
        self.read_state_in_background(move |view, _| {
            let mut page = ReferringPrimaries::default();
            for (file, record) in FILES.scan_rows(view, &(), after.as_ref(), PAGE_SIZE)? {
                reader.check_record(file, &record)?;
                page.primaries.extend(list_referring_objects(record).map(|object| {
                    let primary = object.get_primary();
                    (
                        primary.target,
                        CheckCursor::Fragments { after: Some((file, primary.id)), offset: Some(0) },
                    )
                }));
                page.next = Some(file);
                if page.primaries.len() >= MAX_PRIMARY_COUNT {
                    break;
                }
            }
            Ok(page)
        })
        .await
    }

    async fn call_target<C: Call<Error = StorageError>>(
        &self,
        target: TargetId,
        call: C,
    ) -> Result<C::Response, CheckError> {
        let address = self.cluster.read().get_server(target).record.address;
        let result = self.call_storage(address, Lane::Background, call).await;
        result.map_err(|error| CheckError::Target(error.to_string()))
    }

    async fn find_absent_replicas(
        &self,
        target: TargetId,
        replicas: Vec<ReplicaId>,
    ) -> Result<BTreeSet<ReplicaId>, CheckError> {
        if replicas.is_empty() || self.cluster.read().is_lost(target) {
            return Ok(replicas.into_iter().collect());
        }
        Ok(self.call_target(target, FindAbsentReplicas { target, replicas }).await?.into_iter().collect())
    }

    async fn find_missing_replicas(
        self: &Arc<Self>,
        target: TargetId,
        after: Option<(FileId, ReplicaId)>,
        repairs: bool,
    ) -> Result<CheckedPage, CheckError> {
        let view = self.get_view();
        let earlier_view = view.clone();
        let rows = self.read_state_in_background(move |_, _| {
            TARGET_REPLICAS.scan_rows(&*view, &target, after.map(|key| (target, key)).as_ref(), PAGE_SIZE)
        });
        let mut keys: Vec<_> = rows.await?.into_iter().map(|((_, key), ())| key).collect();
        let replica_count = keys.len() as u64;
        let next = match keys.get(PAGE_SIZE - 1) {
            Some(&last) => Some(CheckCursor::Referenced { after: Some(last) }),
            None if self.cluster.read().is_lost(target) => None,
            None => Some(CheckCursor::Stored { after: None }),
        };
        let absent = self.find_absent_replicas(target, keys.iter().map(|key| key.1).collect()).await?;
        let damaged = self.find_damaged_replicas(target, after.is_none()).await?;
        keys.retain(|(_, replica)| absent.contains(replica) || damaged.contains_key(replica));
        if !keys.is_empty() {
            self.confirm_leadership().await?;
        }
        let missing = self.read_state_in_background(move |view, _| {
            let mut missing = Vec::new();
            for key in keys {
                if find_owner(&*earlier_view, key)?.is_some() {
                    missing.extend(find_owner(view, key)?.map(|owner| (key, owner)));
                }
            }
            Ok(missing)
        });
        let mut inconsistencies = Vec::new();
        for ((file, replica), owner) in missing.await? {
            let is_missing = absent.contains(&replica);
            let kind = if is_missing { InconsistencyKind::Missing } else { InconsistencyKind::Damaged };
            let (owner, identity, epoch, problems) = match owner {
                Owner::Object(object) => {
                    let address = self.cluster.read().get_server(target).record.address;
                    // A report is void if the server has restarted since the object's epoch. The activation
                    // of a new epoch then finds the replica missing.
                    let problems = vec![
                        Problem::MemberMissing(ReplicaLocation { replica, target, address }),
                        Problem::EpochTooOld,
                    ];
                    (ReplicaOwner::Object(object.id), object.get_identity(file), object.get_epoch(), problems)
                }
                Owner::Shard(shard) => {
                    let identity = ObjectIdentity { file, ..ObjectIdentity::default() };
                    (
                        ReplicaOwner::Shard(Some(shard)),
                        identity,
                        Epoch::default(),
                        vec![Problem::ShardIncomplete(shard)],
                    )
                }
            };
            inconsistencies.push(Inconsistency { kind, file, owner, replica, target });
            // A target repairs its damaged replicas by itself.
            if repairs && is_missing {
                let reports =
                    problems.into_iter().map(|problem| ProblemReport { identity, epoch, problem }).collect();
                self.report_problems(ReportProblems { padding: Vec::new(), reports })?;
            }
        }
        Ok(CheckedPage { replica_count, inconsistencies, next })
    }

    async fn find_incomplete_shards(
        self: &Arc<Self>,
        target: TargetId,
        after: Option<(FileId, ReplicaId)>,
        offset: Option<u64>,
        repairs: bool,
    ) -> Result<CheckedPage, CheckError> {
        let reader = self.clone();
        let search = self.read_state_in_background(move |view, _| {
            if let Some(key) = after.filter(|_| offset.is_some()) {
                return Ok(Some((key, find_referring_object(&reader, view, key)?)));
            }
            let rows = TARGET_REPLICAS.scan_rows(
                view,
                &target,
                after.map(|key| (target, key)).as_ref(),
                PAGE_SIZE,
            )?;
            for &((_, key), ()) in &rows {
                if let Some(object) = find_referring_object(&reader, view, key)? {
                    return Ok(Some((key, Some(object))));
                }
            }
            Ok(rows.get(PAGE_SIZE - 1).map(|&((_, key), ())| (key, None)))
        });
        let mut page = CheckedPage { replica_count: 0, inconsistencies: Vec::new(), next: None };
        let Some((key @ (file, _), object)) = search.await? else { return Ok(page) };
        page.next = Some(CheckCursor::Fragments { after: Some(key), offset: None });
        let Some(object) = object else { return Ok(page) };
        if lacks_history(&object) {
            let (kind, owner) = (InconsistencyKind::Incomplete, ReplicaOwner::Object(object.id));
            page.inconsistencies.push(Inconsistency { kind, file, owner, replica: key.1, target });
            return Ok(page);
        }
        let request = VerifyCodewords {
            file,
            object: object.id,
            offset: offset.unwrap_or(0),
            depth: VerificationDepth::Existence,
        };
        let (record, check) = match self.check_codewords(&request).await {
            Ok(Some(result)) => result,
            Ok(None) => return Ok(page),
            Err(MetadataError::Unavailable(reason)) => return Err(CheckError::Target(reason)),
            Err(error) => return Err(error.into()),
        };
        page.next = Some(CheckCursor::Fragments { after: Some(key), offset: check.next_offset });
        // The check of its own target reports a shard that does not answer.
        for (_, shard) in record.list_shards() {
            if check.defects.iter().any(|(_, defect)| *defect == CodewordDefect::MissingFragment(shard.id)) {
                let (ShardLocation { replica, target }, owner) =
                    (shard.location, ReplicaOwner::Shard(Some(shard.id)));
                page.inconsistencies.push(Inconsistency {
                    kind: InconsistencyKind::Incomplete,
                    file,
                    owner,
                    replica,
                    target,
                });
            }
        }
        if repairs {
            self.repair_codewords(file, &record, &check).await?;
        }
        Ok(page)
    }

    async fn find_orphaned_replicas(
        self: &Arc<Self>,
        target: TargetId,
        after: Option<ReplicaId>,
        repairs: bool,
    ) -> Result<CheckedPage, CheckError> {
        let page = self.call_target(target, ListReplicas { target, after }).await?;
        let replica_count = page.len() as u64;
        let next = page.last().map(|last| CheckCursor::Stored { after: Some(last.replica) });
        let next = next.or(Some(CheckCursor::Fragments { after: None, offset: None }));
        self.confirm_leadership().await?;
        let unknown = self.read_state_in_background(move |view, _| {
            let keys = page.iter().map(|stored| (stored.identity.file, stored.replica));
            let (unreferenced, mut unknown) =
                (list_unreferenced_replicas(view, target, keys.collect())?, Vec::new());
            for stored in page {
                let (file, object, replica) = (stored.identity.file, stored.identity.object, stored.replica);
                if unreferenced.binary_search(&(file, replica)).is_ok()
                    && RETIRED_REPLICAS.get_row(view, &(target, replica))?.is_none()
                {
                    let is_shard = stored.identity == ObjectIdentity { file, ..ObjectIdentity::default() };
                    let owner =
                        if is_shard { ReplicaOwner::Shard(None) } else { ReplicaOwner::Object(object) };
                    unknown.push(Inconsistency {
                        kind: InconsistencyKind::Orphaned,
                        file,
                        owner,
                        replica,
                        target,
                    });
                }
            }
            Ok(unknown)
        });
        let mut inconsistencies = unknown.await?;
        let replicas = inconsistencies.iter().map(|orphan| orphan.replica).collect();
        let absent = self.find_absent_replicas(target, replicas).await?;
        inconsistencies.retain(|orphan| !absent.contains(&orphan.replica));
        // Only a restore raises this ID, and no leader outlasts one.
        let last_retained = self.read_state(|view, _| LAST_RETAINED_REPLICA.get_row(view, &()))?;
        let mut replicas = Vec::from_iter(inconsistencies.iter().map(|orphan| (orphan.file, orphan.replica)));
        replicas.retain(|&(_, replica)| Some(replica) > last_retained);
        if repairs && !replicas.is_empty() {
            self.propose_command(&Command::RetireOrphans { target, replicas }).await?;
        }
        Ok(CheckedPage { replica_count, inconsistencies, next })
    }
}
