//! Decides a staged write whose client has not, by asking the shards for its fragments.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_coding::{ReadError, ShardAccess};
use stripefs_layout::{BootTime, Epoch, Generation, ObjectId, ReplicaId, Version};
use stripefs_protocol::coding::{CodingGroup, FragmentKey, FragmentPlacement, ShardRoute};
use stripefs_protocol::history::Mutation;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::staging::{DecideWrite, FindFragment, FragmentPresence, StagedWrite};
use stripefs_protocol::storage::{Configure, CopyPriority, StorageError};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_replication::{FragmentState, Record, Verdict, WriteDecision, WriteOutcome, judge_staged_write};
use stripefs_rpc::{CallError, Lane, Responder};

use crate::client_requests::respond_with_error;
use crate::driver::Driver;
use crate::node::Node;
use crate::target::Target;

/// Reads wait for the decision, which needs no answer from as many shards as the code has parities.
const FIRST_QUERY_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After this many, a decodable codeword is committed as it is, and the next sync of its shards completes it. A repair
/// that would give the group usable shards again waits for the decision.
const MAX_FAILED_ENCODING_COUNT: u32 = 10;

pub(crate) struct ShardQuery {
    pub target: Arc<Target>,
    pub replica: ReplicaId,
    pub object: ObjectId,
    /// The epoch of the primary that asks.
    pub epoch: Epoch,
    pub version: Version,
    pub write: Box<StagedWrite>,
    pub proof_time: BootTime,
}

impl ShardQuery {
    pub async fn decide_write(self) {
        let (runtime, mut failed_encoding_count) = (&self.target.node.runtime, 0);
        for round in 0u32.. {
            let Some((generation, groups)) = self.get_groups(round > 1).await else { return };
            let timeout = if round <= 1 { FIRST_QUERY_TIMEOUT } else { SILENCE_TIMEOUT * 2 };
            let is_proof = runtime.get_boot_time() >= self.proof_time;
            let outcome = match self.find_group(generation, &groups) {
                Some(group) => {
                    let states = self.query_fragments(group, timeout).await;
                    let routes = (generation, &groups[..], group);
                    self.choose_outcome(routes, &states, is_proof, &mut failed_encoding_count).await
                }
                None => None,
            };
            if let Some(outcome) = outcome {
                let decision = WriteDecision { codeword: self.write.get_codeword(), outcome };
                tracing::debug!(object = %self.object, version = ?self.version, ?decision, "decided a staged write");
                return self.target.run_action(self.replica, None, move |driver| {
                    driver.map_or((), |driver| driver.replica.handle_decision(driver.conditions, decision))
                });
            }
            runtime
                .sleep(if is_proof { RETRY_DELAY } else { self.proof_time - runtime.get_boot_time() })
                .await;
        }
    }

    fn get_stamp(&self) -> Generation {
        self.write.slice.reference.fragments.iter().map(|placement| placement.stamp).max().unwrap_or_default()
    }

    /// Returns `None` once the query is obsolete. Missing groups, and with `needs_refresh` any, are requested again.
    async fn get_groups(&self, needs_refresh: bool) -> Option<(Generation, Vec<CodingGroup>)> {
        let (epoch, sequence, stamp) = (self.epoch, self.version.sequence, self.get_stamp());
        let query = self.target.query_replica(self.replica, None, move |driver| {
            driver.replica.awaits_decision(epoch, sequence).then(|| {
                if needs_refresh || driver.group_generation < stamp {
                    let identity = driver.replica.get_state().identity;
                    driver.target.node.problems.add_report(identity, epoch, Problem::NotReady);
                }
                (driver.group_generation, driver.groups.clone())
            })
        });
        query.await.ok().flatten()
    }

    /// Returns `None` for the groups of an earlier generation, whose locations may have been dropped. The inner value is
    /// `None` if a restore of the metadata lacks the group.
    fn find_group<'a>(
        &self,
        generation: Generation,
        groups: &'a [CodingGroup],
    ) -> Option<Option<&'a CodingGroup>> {
        let shard = self.write.slice.reference.fragments.first().map(|placement| placement.shard);
        let has_shard = |group: &&CodingGroup| group.shards.iter().any(|route| Some(route.shard) == shard);
        (generation >= self.get_stamp()).then(|| groups.iter().find(has_shard))
    }

    async fn query_fragments(&self, group: Option<&CodingGroup>, timeout: Duration) -> Vec<FragmentState> {
        let (reference, routes) = (&self.write.slice.reference, group.map_or(&[][..], |group| &group.shards));
        let fragments = reference.list_fragments(self.object).zip(&self.write.replicas);
        let mut queries: Vec<_> = fragments
            .map(|(fragment, replica)| self.query_fragment(routes, fragment, *replica, timeout))
            .collect();
        // A surplus fragment is freed once the others are durable, so those are looked up after it.
        let required_count = group.map_or(queries.len(), |group| group.count_required_fragments(reference));
        let surplus = join_all(queries.split_off(required_count.min(queries.len()))).await;
        [join_all(queries).await, surplus].concat()
    }

    async fn query_fragment(
        &self,
        routes: &[ShardRoute],
        (key, placement): (FragmentKey, FragmentPlacement),
        replica: ReplicaId,
        timeout: Duration,
    ) -> FragmentState {
        let route = routes.iter().find(|route| route.shard == placement.shard && !route.is_lost);
        let location = route.and_then(|route| {
            route
                .sources
                .iter()
                .chain([&route.location])
                .find(|location| location.replica == replica)
                .copied()
        });
        let Some(location) = location else { return FragmentState::Unknown };
        let node = &self.target.node;
        let reply = node.transport.call(location.address, Lane::Control, FindFragment { location, key });
        match node.runtime.run_with_timeout(timeout, reply).await {
            Ok(Ok(FragmentPresence { exists: true, .. })) => FragmentState::Present,
            Ok(Ok(presence)) if presence.rollback_epoch <= self.version.epoch => FragmentState::Absent,
            Ok(Ok(_) | Err(CallError::Service(StorageError::MissingReplica(_)))) => FragmentState::Unknown,
            Ok(Err(_)) | Err(_) => FragmentState::Silent,
        }
    }

    async fn choose_outcome(
        &self,
        (generation, groups, group): (Generation, &[CodingGroup], Option<&CodingGroup>),
        states: &[FragmentState],
        is_proof: bool,
        failed_encoding_count: &mut u32,
    ) -> Option<WriteOutcome> {
        let (slice, shards) = (&self.write.slice, &self.target.node.shard_client);
        let required_count =
            group.map_or(states.len(), |group| group.count_required_fragments(&slice.reference));
        let mut verdict = judge_staged_write(states, slice.reference.data_count.into(), required_count);
        let present_count = states.iter().filter(|state| **state == FragmentState::Present).count();
        // Until then, the client's fragments may still be arriving.
        if !is_proof && present_count < required_count {
            return None;
        }
        if verdict == Verdict::Reencode {
            let priority = Some(CopyPriority::Blocking);
            let access =
                ShardAccess { object: self.object, groups, capability: None, priority, is_overwrite: false };
            match shards.read_slice(access, slice).await {
                Ok(data) => {
                    let copy = shards.store_data(access, generation, &data, &mut None).await;
                    *failed_encoding_count += 1;
                    let has_given_up = *failed_encoding_count >= MAX_FAILED_ENCODING_COUNT;
                    return copy
                        .map(WriteOutcome::Reencoded)
                        .or(has_given_up.then_some(WriteOutcome::Committed));
                }
                Err(ReadError::Unavailable) => return None,
                Err(ReadError::Unreadable | ReadError::Missing) => {
                    verdict = judge_staged_write(states, usize::MAX, required_count);
                }
            }
        }
        match verdict {
            Verdict::Commit => Some(WriteOutcome::Committed),
            Verdict::Abort => Some(WriteOutcome::Aborted),
            Verdict::Reencode | Verdict::Wait => None,
        }
    }
}

impl Target {
    /// The capability's signature and mode must have been checked.
    pub fn decide_write(self: &Arc<Self>, call: DecideWrite, responder: Responder) {
        let outcome = if call.is_committed { WriteOutcome::Committed } else { WriteOutcome::Aborted };
        self.run_action(call.access.replica, None, move |driver| match driver {
            Ok(driver) if driver.replica.get_state().identity.file == call.access.capability.file => {
                driver
                    .replica
                    .handle_decision(driver.conditions, WriteDecision { codeword: call.codeword, outcome });
                responder.respond::<DecideWrite>(Ok(()));
            }
            Ok(_) => respond_with_error(responder, StorageError::PermissionDenied),
            Err(error) => respond_with_error(responder, error),
        });
    }

    pub async fn find_fragment(&self, call: FindFragment) -> Result<FragmentPresence, StorageError> {
        let offsets =
            self.read_store(move |store| store.locate_fragment(call.location.replica, call.key)).await;
        let exists = offsets.map_err(|error| self.convert_error(error))?.is_some();
        Ok(FragmentPresence { exists, rollback_epoch: self.rollback_epoch })
    }
}

impl Node {
    /// `generation` is that of the request's capability.
    pub fn check_staged_write(
        &self,
        write: &StagedWrite,
        generation: Generation,
    ) -> Result<(), StorageError> {
        let reference = &write.slice.reference;
        if reference.is_shared
            || write.slice.range != (0..reference.length)
            || write.replicas.len() != reference.fragments.len()
            || reference.fragments.iter().any(|placement| placement.stamp != generation)
        {
            return Err(StorageError::InvalidRequest(format!(
                "a staged write needs a whole unshared codeword, and for each fragment a replica and the stamp {generation}"
            )));
        }
        if self.get_cluster_version().is_current() { Ok(()) } else { Err(StorageError::NotReady) }
    }
}

impl Driver {
    /// A delayed call may name locations that were dropped since.
    pub fn update_groups(&mut self, configure: &mut Configure) {
        let generation =
            configure.generation_changes.last().map(|change| change.generation).unwrap_or_default();
        if generation >= self.group_generation {
            (self.group_generation, self.groups) = (generation, std::mem::take(&mut configure.groups));
        }
    }

    /// Precedes the submission of `record` to the store.
    pub fn prepare_staged_writes(&mut self, record: &Record) {
        let entries = match record {
            Record::Append(entry) => std::slice::from_ref(entry),
            Record::Activate(activation) => &activation.entries,
            _ => &[],
        };
        for entry in entries {
            match entry.mutation {
                // The primary has learned of the finalization before this server. A failure has failed the target.
                Mutation::StageWrite(_) | Mutation::DecideWrite { .. }
                    if !self.target.store.get_format_version().is_current() =>
                {
                    _ = self.target.store.raise_format_version();
                }
                Mutation::DecideWrite { sequence, slice: None } => {
                    let staged = self.replica.get_state().find_entry(sequence).map(|entry| &entry.mutation);
                    if let Some(Mutation::StageWrite(write)) = staged {
                        self.subscriptions.overwrites.remove_staged_overwrite(write.get_codeword());
                    }
                }
                _ => {}
            }
        }
    }
}
