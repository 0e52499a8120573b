//! A primary that has selected its history: it assigns versions, commits them and confirms reads.

use std::collections::VecDeque;
use std::ops::Range;

use stripefs_layout::{BootTime, Epoch, Generation, MIB, Sequence, TargetId, Timestamp, Version};
use stripefs_protocol::coding::Content;
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::history::{Data, Entry, Mutation, ObjectAttributes, WriteId, WriteStatus};
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::peer::{Activation, MemberMessage, PrimaryMessage};
use stripefs_protocol::storage::{Operation, ServerClock, StorageError};

use crate::local::LocalReplica;
use crate::overflow::RangeWatches;
use crate::progress::{MemberFailure, MemberProgress};
use crate::requests::{Blocker, Requests, Uncommitted, UnconfirmedRead};
use crate::{Defect, MutationRequest, RecodeRequest, Record, Reply, Request, RequestKind};

/// The tail is held in memory and sent whole in an activation, so new mutations wait at these limits.
const MAX_TAIL_BYTES: u64 = 16 * MIB;
const MAX_TAIL_LENGTH: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Primary {
    pub epoch: Epoch,
    /// The write set is too small to commit anything. Mutations wait, and reads include the tail, since any
    /// part of it may have been acknowledged in an earlier epoch.
    pub is_provisional: bool,
    /// Reads wait too, because the loss of this write set would undo the tail that they see.
    pub is_history_unsaved: bool,
    members: Vec<MemberProgress>,
    /// The attributes after the whole tail.
    head: ObjectAttributes,
    /// Every read waits for this to commit: the inherited tail, and the latest generation change.
    read_barrier: Sequence,
    /// The data size and deadline of each entry in the tail.
    tail: VecDeque<(u64, BootTime)>,
    tail_bytes: u64,
    /// The latest confirmation round that was started.
    round: u64,
    range_watches: RangeWatches,
}

fn get_data_size(entry: &Entry) -> u64 {
    entry.mutation.get_data().map_or(0, Content::get_encoded_size)
}

impl Primary {
    /// Starts to serve the replica's activated epoch. `activations` has one element for each other
    /// member, or none if the replica was the primary already before it was unloaded.
    pub fn start<T>(local: &mut LocalReplica<T>, mut activations: impl Iterator<Item = Activation>) -> Self {
        // Starting from the clock keeps rounds unique when the replica is loaded again in the same epoch.
        let round = local.conditions.now.0;
        let locations: Vec<_> = local.state.write_set.iter().skip(1).map(|member| member.location).collect();
        let members = locations
            .into_iter()
            .map(|to| MemberProgress::start(local, to, activations.next(), round))
            .collect();
        let state = &local.state;
        let mut head = state.committed.attributes.clone();
        state.tail.iter().for_each(|entry| head.apply_entry(entry));
        Self {
            epoch: state.activated_epoch,
            is_provisional: false,
            is_history_unsaved: false,
            members,
            head,
            read_barrier: state.get_last_sequence(),
            tail: state.tail.iter().map(|entry| (get_data_size(entry), BootTime::default())).collect(),
            tail_bytes: state.tail.iter().map(get_data_size).sum(),
            round,
            range_watches: RangeWatches::default(),
        }
    }

    pub fn find_failure(&self) -> Option<MemberFailure> {
        self.members.iter().find_map(MemberProgress::find_failure)
    }

    pub fn has_work<T>(&self, local: &LocalReplica<T>) -> bool {
        let committed = local.state.committed.sequence;
        let last = local.state.get_last_sequence();
        (!self.tail.is_empty() && !self.is_provisional)
            || self.members.iter().any(|member| member.durable < Some(last) || member.announced < committed)
    }

    pub fn handle_member_message<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        from: ReplicaLocation,
        message: MemberMessage,
    ) {
        if let Some(member) = self.members.iter_mut().find(|member| member.location.replica == from.replica) {
            member.handle_message(local, self.epoch, message);
        }
    }

    pub fn handle_tick<T>(&mut self, local: &mut LocalReplica<T>, requests: &mut Requests<T>) {
        let needs_space = requests.find_oldest_deferred(Blocker::NoSpace).is_some();
        self.members
            .iter_mut()
            .for_each(|member| member.handle_tick(local, self.epoch, self.round, needs_space));
        self.retry_deferred(local, requests);
    }

    pub fn find_space_problem<T>(&self, local: &LocalReplica<T>) -> Option<Problem> {
        let full_member = self.members.iter().find(|member| member.is_full).map(|member| member.location);
        local.conditions.is_full.then_some(local.options.location).or(full_member).map(Problem::MemberFull)
    }

    /// Returns whether `request` would store data on a full member.
    fn lacks_space<T>(&self, local: &LocalReplica<T>, request: &Request<T>) -> bool {
        self.find_space_problem(local).is_some()
            && match &request.kind {
                RequestKind::Mutate(mutation) => {
                    let needs_space = match mutation.operation {
                        Operation::Punch { .. } => mutation.exceeds_punch_allowance,
                        // An overflow completes an append that has checked the space, and that no error can withdraw.
                        Operation::Extend { .. }
                        | Operation::CopyOverflow { .. }
                        | Operation::WatchRange { .. } => false,
                        _ => true,
                    };
                    // A duplicate or a stale request stores nothing, and its client needs the true answer.
                    needs_space
                        && request.generation == self.head.generation
                        && matches!(find_original(local, mutation.id), Ok(None))
                }
                // A recoded reference frees more space than it takes.
                kind => matches!(
                    kind,
                    RequestKind::Fill(Mutation::Fill { .. })
                        | RequestKind::Recode(RecodeRequest::Write { data: Content::Bytes(_), .. })
                ),
            }
    }

    /// Marks the members as full for whose target `is_full` holds, and asks them whether they still are.
    pub fn mark_full_members<T>(&mut self, local: &mut LocalReplica<T>, is_full: impl Fn(TargetId) -> bool) {
        for member in
            self.members.iter_mut().filter(|member| !member.is_full && is_full(member.location.target))
        {
            member.is_full = true;
            member.send_probe(local, self.epoch);
        }
    }

    pub fn retry_deferred<T>(&mut self, local: &mut LocalReplica<T>, requests: &mut Requests<T>) {
        for deferred in std::mem::take(&mut requests.deferred) {
            self.admit_request(local, requests, deferred.request, deferred.tick_count);
        }
    }

    /// `tick_count` is how long the request has been deferred so far.
    pub fn admit_request<T>(
        &self,
        local: &LocalReplica<T>,
        requests: &mut Requests<T>,
        request: Request<T>,
        tick_count: u32,
    ) {
        let skips_fence =
            request.kind == RequestKind::ReadReferences && local.has_defect(Defect::ListBeforeFence);
        let skips_completion =
            request.kind == RequestKind::ReadReferences && CodingDefect::ListWhileIncomplete.is_injected();
        if self.is_history_unsaved || request.generation > self.head.generation && !skips_fence {
            return requests.defer_request(request, Blocker::NotReady, tick_count);
        }
        match &request.kind {
            RequestKind::Mutate(_) | RequestKind::Fill(_) | RequestKind::Recode(_) if self.is_provisional => {
                requests.defer_request(request, Blocker::NotReady, tick_count);
            }
            _ if self.lacks_space(local, &request) => {
                requests.defer_request(request, Blocker::NoSpace, tick_count);
            }
            RequestKind::ReadData | RequestKind::ReadReferences | RequestKind::Recode(_)
                if local.durable.get_complete_epoch() != Some(self.epoch) && !skips_completion =>
            {
                requests.defer_request(request, Blocker::NotReady, tick_count);
            }
            RequestKind::Mutate(_) | RequestKind::Fill(_) | RequestKind::Recode(_) => {
                requests.unassigned.push_back(request)
            }
            RequestKind::ReadData | RequestKind::ReadReferences | RequestKind::ReadAttributes => {
                // A write that is past its deadline may have been reported as failed, and must not take
                // effect after a read that began later.
                let expired_count = self
                    .tail
                    .iter()
                    .rposition(|(_, deadline)| *deadline < local.conditions.now)
                    .map_or(0, |index| index + 1);
                let required =
                    Sequence(local.state.committed.sequence.0 + expired_count as u64).max(self.read_barrier);
                requests.reads.push(UnconfirmedRead { request, round: self.round + 1, required });
            }
        }
    }

    /// Returns the last version that reads see, and the attributes after it. `None` while a provisional
    /// primary's tail is not durable, since a restart would then undo what a read has seen.
    fn get_visible_state<'a, T>(
        &'a self,
        local: &'a LocalReplica<T>,
    ) -> Option<(Sequence, &'a ObjectAttributes)> {
        if !self.is_provisional {
            return Some((local.state.committed.sequence, &local.state.committed.attributes));
        }
        let last = local.state.get_last_sequence();
        (self.get_durable_sequence(local) == Some(last)).then_some((last, &self.head))
    }

    /// Returns the last version that the whole write set has, once all of it has activated the epoch.
    fn get_durable_sequence<T>(&self, local: &LocalReplica<T>) -> Option<Sequence> {
        let own = local.get_acknowledged_sequence(self.epoch);
        self.members.iter().map(|member| member.durable).fold(own, Option::min)
    }

    /// Does everything that the last input has made possible.
    pub fn advance_requests<T>(&mut self, local: &mut LocalReplica<T>, requests: &mut Requests<T>) {
        let is_active = self.advance_commit(local, requests);
        if !requests.generation_changes.is_empty() {
            self.assign_generation_changes(local, requests);
        }
        // Until the epoch is active a later one may select another history, so no refusal would be final.
        while is_active
            && self.tail_bytes < MAX_TAIL_BYTES
            && self.tail.len() < MAX_TAIL_LENGTH
            && let Some(request) = requests.unassigned.pop_front()
        {
            match request.kind {
                // The writes that were queued before it may have filled a member.
                _ if self.lacks_space(local, &request) => {
                    requests.defer_request(request, Blocker::NoSpace, 0)
                }
                // The fences of a later generation may have voided its fragments.
                RequestKind::Fill(Mutation::Fill { data: Content::Reference(_), .. })
                    if request.generation < self.head.generation
                        && !CodingDefect::AcceptFencedFill.is_injected() =>
                {
                    local.send_reply(
                        request.token,
                        Err(StorageError::StaleGeneration { current: self.head.generation }),
                    )
                }
                RequestKind::Fill(mutation) => self.assign_fill(local, requests, request.token, mutation),
                RequestKind::Recode(_) => self.assign_recode(local, requests, request),
                _ => self.assign_mutation(local, requests, request),
            }
        }
        if !requests.reads.is_empty() {
            self.advance_reads(local, requests, is_active);
        }
        if is_active && !requests.configure_calls.is_empty() {
            self.answer_configure_calls(local, requests);
        }
    }

    /// Returns whether the whole write set has activated the epoch.
    fn advance_commit<T>(&mut self, local: &mut LocalReplica<T>, requests: &mut Requests<T>) -> bool {
        let Some(durable) = self.get_durable_sequence(local) else { return false };
        if self.is_provisional {
            return true;
        }
        local.commit_entries(self.epoch, durable);
        let committed_count = self.tail.len().saturating_sub(local.state.tail.len());
        self.tail_bytes -= self.tail.drain(..committed_count).map(|(size, _)| size).sum::<u64>();
        let committed = local.state.committed.sequence;
        while let Some(write) = requests.uncommitted.pop_front_if(|write| write.version.sequence <= committed)
        {
            local.send_reply(write.token, write.result);
        }
        true
    }

    fn assign_generation_changes<T>(&mut self, local: &mut LocalReplica<T>, requests: &mut Requests<T>) {
        for change in std::mem::take(&mut requests.generation_changes) {
            if change.generation > self.head.generation {
                let mutation = Mutation::ChangeGeneration(change);
                self.read_barrier = self.append_entry(local, None, mutation, BootTime::default()).sequence;
            }
        }
        self.retry_deferred(local, requests);
    }

    fn assign_mutation<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        requests: &mut Requests<T>,
        request: Request<T>,
    ) {
        let Request { token, generation, kind: RequestKind::Mutate(request), .. } = request else { return };
        let is_conditional = matches!(
            request.operation,
            Operation::Append { .. }
                | Operation::CopyOverflow { .. }
                | Operation::WriteBack { .. }
                | Operation::WriteReference { is_write_back: true, .. }
                | Operation::WatchRange { .. }
        );
        // The duplicate check comes first: an original that has a version is not undone by any refusal.
        let original = find_original(local, request.id).transpose();
        let (version, result) = match original
            .unwrap_or_else(|| self.assign_version(local, requests, generation, request))
        {
            Ok((version, offset)) => (version, Ok(Reply::Mutated { offset })),
            // A refused append moves to another object, which cannot detect a duplicate. So the entries
            // that caused the refusal must commit first, and then refuse any delayed attempt too. After a
            // conflict, the client examines the committed entries.
            Err(error) => {
                (local.state.tail.back().filter(|_| is_conditional).map(|entry| entry.version), Err(error))
            }
        };
        let Some(version) = version else { return local.send_reply(token, result) };
        let index = requests.uncommitted.partition_point(|write| write.version.sequence <= version.sequence);
        requests.uncommitted.insert(index, Uncommitted { token, version, result });
    }

    fn assign_fill<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        requests: &mut Requests<T>,
        token: T,
        mutation: Mutation,
    ) {
        // The history of a filled object may have to stay as it is: it can be frozen, or read-only.
        let version = if self.head.backed_range.is_empty() {
            local.state.tail.back().map(|entry| entry.version)
        } else {
            // A fill changes no byte of the file, so no read has to wait for it.
            Some(self.append_entry(local, None, mutation, BootTime(u64::MAX)))
        };
        let result = Ok(Reply::Mutated { offset: 0 });
        match version {
            Some(version) => requests.uncommitted.push_back(Uncommitted { token, version, result }),
            None => local.send_reply(token, result),
        }
    }

    fn assign_recode<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        requests: &mut Requests<T>,
        request: Request<T>,
    ) {
        let Request { token, route_epoch, generation, kind: RequestKind::Recode(recode) } = request else {
            return;
        };
        // A later generation may have truncated the range, fenced the fragments, or ended the recode.
        if generation != self.head.generation {
            return local
                .send_reply(token, Err(StorageError::StaleGeneration { current: self.head.generation }));
        } else if route_epoch != self.epoch {
            return local.refuse_as_not_primary(token);
        }
        let last = Version { epoch: self.epoch, sequence: local.state.get_last_sequence() };
        let result = match recode {
            RecodeRequest::Watch(range) if range.is_empty() => Err(StorageError::RangeConflict(last)),
            RecodeRequest::Watch(range) => Err(self.start_watch(local, range)),
            RecodeRequest::Write { offset, data, fallback, watch } => {
                let range = offset..offset.saturating_add(data.get_length());
                let mut parts = self.range_watches.end_watch(watch, &range);
                // A write raises the size, which must not come to include the overflow of an append.
                parts.retain(|part| part.end <= self.head.size);
                let (data, parts, result) =
                    if parts.first() == Some(&range) || CodingDefect::RecodeChangedRange.is_injected() {
                        (Some(data), vec![range], Ok(Reply::Mutated { offset }))
                    } else {
                        (fallback.map(Content::Bytes), parts, Err(StorageError::RangeConflict(last)))
                    };
                for (data, part) in data.iter().cycle().zip(parts) {
                    let data = data.select_part(part.start - offset..part.end - offset);
                    // It changes no byte of the file, so no read has to wait for it.
                    self.append_entry(
                        local,
                        None,
                        Mutation::Write { offset: part.start, data },
                        BootTime(u64::MAX),
                    );
                }
                result
            }
        };
        match local.state.tail.back().map(|entry| entry.version) {
            Some(version) => requests.uncommitted.push_back(Uncommitted { token, version, result }),
            None => local.send_reply(token, result),
        }
    }

    fn assign_version<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        requests: &mut Requests<T>,
        generation: Generation,
        request: MutationRequest,
    ) -> Result<(Option<Version>, u64), StorageError> {
        // Each later refusal tells the client that no attempt was applied.
        let committed = &local.state.committed;
        let is_known_to_be_new = match request.prior_sequence {
            Some(sequence) => !committed.writes.may_have_forgotten(sequence),
            None => committed.writes.can_pin_write(local.state.tail.len()),
        };
        if !is_known_to_be_new {
            return Err(StorageError::OutdatedPriorSequence { committed: committed.sequence });
        }
        if generation < self.head.generation {
            return Err(StorageError::StaleGeneration { current: self.head.generation });
        }
        let clock = ServerClock { registration: local.options.registration, time: local.conditions.now };
        if request.deadline.registration != clock.registration
            || requests.has_expired(request.get_attempt_id(), clock.time)
        {
            return Err(StorageError::DeadlineExpired(clock));
        }
        if request.exceeds_budget {
            requests.refused_attempts.insert(request.get_attempt_id());
            local.report_problem(Problem::BudgetExhausted);
            return Err(StorageError::NoSpace);
        }
        let Some(mutation) = self.create_mutation(local, request.operation)? else {
            return Ok((None, local.state.get_last_sequence().0));
        };
        let offset = mutation.get_offset();
        let origin = Some((request.id, request.modification_time));
        Ok((Some(self.append_entry(local, origin, mutation, request.deadline.time)), offset))
    }

    fn start_watch<T>(&mut self, local: &LocalReplica<T>, range: Range<u64>) -> StorageError {
        let version = Version { epoch: self.epoch, sequence: local.state.get_last_sequence() };
        self.range_watches.start_watch(version, range);
        StorageError::RangeConflict(version)
    }

    /// Returns `None` for an operation that changes nothing.
    fn create_mutation<T>(
        &mut self,
        local: &LocalReplica<T>,
        operation: Operation,
    ) -> Result<Option<Mutation>, StorageError> {
        Ok(Some(match operation {
            Operation::CheckSpace => return Ok(None),
            Operation::WatchRange { range } => return Err(self.start_watch(local, range)),
            Operation::WriteBack { offset, data, read_version, .. } => {
                let range = offset..offset.saturating_add(data.get_length());
                if read_version.is_some_and(|version| !self.range_watches.is_unchanged(version, &range)) {
                    return Err(self.start_watch(local, range));
                }
                Mutation::Write { offset, data: data.into() }
            }
            Operation::Write { offset, data } => Mutation::Write { offset, data: data.into() },
            Operation::WriteReference { offset, slice, .. } => {
                Mutation::Write { offset, data: Content::Reference(slice) }
            }
            Operation::Append { minimum_offset, is_exact, unit_end, data } => {
                let offset = minimum_offset.max(self.head.size).max(self.head.append_end);
                let overflows_at = |offset: u64| offset.saturating_add(data.get_length()) > unit_end;
                let is_unprepared = overflows_at(offset) && !overflows_at(minimum_offset);
                if offset >= unit_end || is_unprepared || is_exact && offset > minimum_offset {
                    return Err(StorageError::UnitFull { size: local.state.committed.attributes.size });
                }
                Mutation::Append { offset, data: data.into(), unit_end }
            }
            Operation::CopyOverflow { offset, data, is_appender, mapped_version } => {
                let end = offset.saturating_add(data.get_length());
                // Another client copies only the bytes after the end of the file, which are a suffix.
                let copies = self.head.copied_overflows.iter().filter(|copied| copied.end == end);
                let uncopied_end = copies.map(|copied| copied.start).fold(end, u64::min);
                if uncopied_end <= offset || (!is_appender && end <= self.head.append_end) {
                    return Ok(Some(Mutation::Extend { size: end }));
                }
                let is_hole = |version| self.range_watches.is_unchanged(version, &(offset..uncopied_end));
                if offset < self.head.size && !mapped_version.is_some_and(is_hole) {
                    return Err(self.start_watch(local, offset..end));
                }
                Mutation::CopyOverflow {
                    offset,
                    data: Content::Bytes(data).select_part(0..uncopied_end - offset),
                }
            }
            Operation::Punch { range } => Mutation::Punch { range },
            Operation::Extend { size } => Mutation::Extend { size },
        }))
    }

    fn append_entry<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        origin: Option<(WriteId, Timestamp)>,
        mutation: Mutation,
        deadline: BootTime,
    ) -> Version {
        let version = Version { epoch: self.epoch, sequence: local.state.get_last_sequence().get_next() };
        let (write_id, request_time) = origin.unzip();
        // An object keeps its latest time, which after a step back of the clock would hide this write.
        let modification_time = request_time
            .map(|time| self.head.modification_time.map_or(time, |previous| time.advance_past(previous)));
        let entry = Entry { version, write_id, modification_time, mutation };
        if self.head.generation == local.state.committed.attributes.generation
            && matches!(entry.mutation, Mutation::ChangeGeneration(_))
        {
            // Only the committed state merges old truncates.
            self.head.truncates.clone_from(&local.state.committed.attributes.truncates);
        }
        self.head.apply_entry(&entry);
        if let Some(effect) = entry.mutation.get_effect().filter(|_| origin.is_some()) {
            self.range_watches.record_change(&effect.get_range());
        }
        self.tail.push_back((get_data_size(&entry), deadline));
        self.tail_bytes += get_data_size(&entry);
        let committed = local.state.committed.sequence;
        for member in &mut self.members {
            member.announced = committed;
            local.send_to_member(
                member.location,
                self.epoch,
                PrimaryMessage::Append { entry: entry.clone(), committed },
            );
        }
        local.persist_record(Record::Append(entry));
        version
    }

    fn advance_reads<T>(&mut self, local: &mut LocalReplica<T>, requests: &mut Requests<T>, is_active: bool) {
        let get_confirmed_round = |primary: &Self| {
            primary.members.iter().map(|member| member.confirmed_round).min().unwrap_or(primary.round)
        };
        // One round is in flight at a time, and serves all reads that arrived before it.
        if get_confirmed_round(self) >= self.round
            && requests.reads.iter().any(|read| read.round > self.round)
        {
            self.round += 1;
            for member in &self.members {
                local.send_to_member(
                    member.location,
                    self.epoch,
                    PrimaryMessage::Confirm { round: self.round },
                );
            }
        }
        let confirmed_round =
            if local.has_defect(Defect::SkipReadConfirmation) { u64::MAX } else { get_confirmed_round(self) };
        let Some((visible, attributes)) = self.get_visible_state(local) else { return };
        let is_ready = |read: &mut UnconfirmedRead<T>| {
            is_active && read.round <= confirmed_round && read.required <= visible
        };
        let (committed, attributes) = (local.state.committed.sequence, attributes.clone());
        for UnconfirmedRead { request, required, .. } in requests.reads.extract_if(.., is_ready) {
            let is_listing = request.kind == RequestKind::ReadReferences;
            let result = if is_listing && committed < visible {
                // A later epoch may commit the tail's references, or drop its generation.
                Err(StorageError::NotReady)
            } else if request.generation < attributes.generation && !is_listing {
                Err(StorageError::StaleGeneration { current: attributes.generation })
            } else {
                let extents = local.state.tail.iter().filter_map(Entry::get_extent);
                // A fill changes no byte of the file.
                let uncommitted =
                    (committed < visible).then(|| extents.filter(|extent| !extent.is_fill).collect());
                let required = if self.is_provisional { committed } else { required };
                let begins_backing =
                    attributes.backed_range.end > local.state.committed.attributes.backed_range.end;
                Ok(Reply::Readable { attributes: attributes.clone(), required, uncommitted, begins_backing })
            };
            local.send_reply(request.token, result);
        }
    }

    fn answer_configure_calls<T>(&self, local: &mut LocalReplica<T>, requests: &mut Requests<T>) {
        let Some((visible, attributes)) = self.get_visible_state(local) else { return };
        let (committed, attributes) = (local.state.committed.sequence, attributes.clone());
        let reports_writes = requests.reports_writes && committed == visible;
        let own = local.durable.is_complete.then_some(local.options.location.replica);
        let others =
            self.members.iter().filter(|member| member.is_complete).map(|member| member.location.replica);
        let complete_replicas: Vec<_> = own.into_iter().chain(others).collect();
        let is_ready = visible >= self.read_barrier;
        for (token, _) in requests
            .configure_calls
            .extract_if(.., |(_, generation)| is_ready && *generation <= attributes.generation)
        {
            let (attributes, complete_replicas) = (attributes.clone(), complete_replicas.clone());
            let writes = reports_writes.then(|| local.state.committed.writes.clone());
            let unsaved_history =
                self.is_history_unsaved.then(|| Box::new(local.create_summary(Default::default())));
            local.send_reply(
                token,
                Ok(Reply::Configured { committed, attributes, complete_replicas, writes, unsaved_history }),
            );
        }
    }
}

/// Returns the offset of an earlier attempt of `id`, with its version if it is not committed yet.
fn find_original<T>(
    local: &LocalReplica<T>,
    id: WriteId,
) -> Result<Option<(Option<Version>, u64)>, StorageError> {
    match local.state.committed.writes.get_status(id) {
        WriteStatus::Applied(write) => Ok(Some((None, write.offset))),
        WriteStatus::Obsolete => Err(StorageError::ObsoleteWrite),
        WriteStatus::Unknown => {
            let is_original = |entry: &&Entry| {
                entry.write_id.is_some_and(|other| (other.client, other.number) == (id.client, id.number))
            };
            Ok(local
                .state
                .tail
                .iter()
                .find(is_original)
                .map(|entry| (Some(entry.version), entry.mutation.get_offset())))
        }
    }
}
