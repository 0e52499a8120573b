//! The first step of a new primary: fence the earlier epochs and select the newest history.

use stripefs_layout::{Epoch, Sequence};
use stripefs_protocol::history::{CommittedPrefix, Entry, Mutation, Placeholder};
use stripefs_protocol::object::{DiskTrust, Member, ObjectConfiguration, PriorWriteSet, ReplicaLocation};
use stripefs_protocol::peer::{Activation, HistoryPosition, PrimaryMessage, Refusal, ReplicaSummary};

use crate::SILENCE_TICKS;
use crate::local::LocalReplica;
use crate::member::includes_commits;
use crate::progress::MemberFailure;
use crate::state::is_placeholder;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Participant {
    member: Member,
    answer: Option<Result<ReplicaSummary, Refusal>>,
}

impl Participant {
    fn get_summary(&self) -> Option<&ReplicaSummary> {
        self.answer.as_ref()?.as_ref().ok()
    }
}

fn is_damaged(entry: &Entry) -> bool {
    is_placeholder(entry) || entry.mutation.get_data().is_some_and(|data| data.is_damaged())
}

/// A member that stored damaged data would count as a copy of it, and the only intact copy could be deleted.
fn replace_damaged_data(entry: &Entry) -> Entry {
    match Placeholder::from_mutation(&entry.mutation).filter(|_| is_damaged(entry)) {
        Some(placeholder) => Entry { mutation: Mutation::Placeholder(placeholder), ..*entry },
        None => entry.clone(),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Fencing {
    configuration: ObjectConfiguration,
    /// Every member of the new and the prior write sets once, the new write set first and in its order.
    participants: Vec<Participant>,
    saved_history: Option<Box<ReplicaSummary>>,
    tick_count: u32,
}

pub(crate) enum Selection {
    Waiting,
    /// One activation per member of the write set, in its order.
    Selected(Vec<Activation>),
    /// The saved history has commits that the newest one lacks, so a later epoch exists.
    Superseded,
}

impl Fencing {
    pub fn start<T>(
        local: &mut LocalReplica<T>,
        configuration: ObjectConfiguration,
        saved_history: Option<Box<ReplicaSummary>>,
    ) -> Self {
        local.fence_epoch(configuration.epoch);
        let prior_members = configuration.prior_write_sets.iter().flat_map(|prior| &prior.members);
        let mut participants: Vec<Participant> = Vec::new();
        for &member in configuration.write_set.iter().chain(prior_members) {
            if participants.iter().all(|known| known.member.location.replica != member.location.replica) {
                participants.push(Participant { member, answer: None });
            }
        }
        // The lowest position makes the summary include this replica's own tail.
        let own_summary = local.create_summary(HistoryPosition::default());
        // Committing a damaged entry would destroy the older bytes of its range.
        let saved_history = saved_history.filter(|history| !history.tail.iter().any(is_damaged));
        let mut fencing = Self { configuration, participants, saved_history, tick_count: 0 };
        fencing.record_answer(local.options.location, Ok(own_summary));
        fencing.send_fences(local);
        fencing
    }

    pub fn get_epoch(&self) -> Epoch {
        self.configuration.epoch
    }

    pub fn record_answer(&mut self, from: ReplicaLocation, answer: Result<ReplicaSummary, Refusal>) {
        let participant =
            self.participants.iter_mut().find(|known| known.member.location.replica == from.replica);
        if let Some(participant) = participant.filter(|participant| participant.get_summary().is_none()) {
            participant.answer = Some(answer);
        }
    }

    pub fn handle_tick<T>(&mut self, local: &mut LocalReplica<T>) {
        self.tick_count = self.tick_count.saturating_add(1);
        self.send_fences(local);
    }

    fn send_fences<T>(&self, local: &mut LocalReplica<T>) {
        // The lowest position asks for every tail, since another may have the data that this one has lost.
        let has_damage = local.state.tail.iter().any(is_damaged);
        let primary_position =
            if has_damage { HistoryPosition::default() } else { local.state.get_position() };
        for Participant { member, .. } in self.participants.iter().filter(|known| known.answer.is_none()) {
            let create = member.is_new.then_some(self.configuration.identity);
            local.send_to_member(
                member.location,
                self.get_epoch(),
                PrimaryMessage::Fence { create, primary_position },
            );
        }
    }

    fn list_participants<'a>(&'a self, members: &'a [Member]) -> impl Iterator<Item = &'a Participant> {
        self.participants.iter().filter(|participant| {
            members.iter().any(|member| member.location.replica == participant.member.location.replica)
        })
    }

    pub fn update_trust(&mut self, prior_write_sets: Vec<PriorWriteSet>) {
        for (known, prior) in self.configuration.prior_write_sets.iter_mut().zip(prior_write_sets) {
            if known.members == prior.members {
                known.trust = prior.trust;
            }
        }
    }

    /// Returns whether the answers include every mutation that `prior` has acknowledged. A member that may have
    /// been rolled back unnoticed needs a second answer, unless no other member can ever give one.
    fn is_fenced(&self, prior: &PriorWriteSet) -> bool {
        let (mut unproven_count, mut awaited_count) = (0, 0);
        for (member, trust) in prior.members.iter().zip(&prior.trust) {
            let participant = self.list_participants(std::slice::from_ref(member)).next();
            let summary = match participant.and_then(|participant| participant.answer.as_ref()) {
                Some(Ok(summary)) => summary,
                // A replica that does not exist confirms no read.
                Some(Err(Refusal::Missing)) if prior.is_read_only => return true,
                Some(Err(Refusal::Missing)) => continue,
                _ => {
                    awaited_count += usize::from(*trust != DiskTrust::Lost);
                    continue;
                }
            };
            let is_reliable = summary.unreliable_before <= prior.epoch;
            match *trust {
                DiskTrust::Full | DiskTrust::Lost if is_reliable => return true,
                DiskTrust::Unproven { sufficient_generation, is_epoch_retained }
                    if is_reliable || is_epoch_retained =>
                {
                    // The tail of an earlier epoch may have been replaced.
                    let generation = if summary.position.activated_epoch >= prior.epoch {
                        summary.last_generation
                    } else {
                        summary.committed.attributes.generation
                    };
                    if sufficient_generation.is_some_and(|sufficient| generation >= sufficient) {
                        return true;
                    }
                    unproven_count += 1;
                }
                _ => {}
            }
        }
        unproven_count > 1 || (unproven_count == 1 && awaited_count == 0)
    }

    /// Returns what keeps the epoch from being activated, once waiting longer is unlikely to help.
    pub fn find_failure(&self) -> Option<MemberFailure> {
        let get_failure = |participant: &Participant| {
            let location = participant.member.location;
            match participant.answer {
                Some(Ok(_)) => None,
                Some(Err(refusal)) => Some(MemberFailure::Refused(location, refusal)),
                None => (self.tick_count >= SILENCE_TICKS).then_some(MemberFailure::Silent(location)),
            }
        };
        let find_prior_failure = |prior: &PriorWriteSet| {
            let unanswered =
                self.list_participants(&prior.members).filter(|known| known.get_summary().is_none());
            let failures: Vec<_> = unanswered.map(get_failure).collect::<Option<_>>()?;
            // A new epoch resolves a refusal of the epoch, so that one is the most useful to report.
            let epoch_refusal = failures
                .iter()
                .find(|failure| matches!(failure, MemberFailure::Refused(_, Refusal::EpochTooOld)));
            // With no failure at all, every member has answered from a rolled-back disk.
            let unreliable = prior.members.first().map(|member| MemberFailure::Unreliable(member.location));
            epoch_refusal.or(failures.first()).copied().or(unreliable)
        };
        self.list_participants(&self.configuration.write_set).find_map(get_failure).or_else(|| {
            let prior_write_sets = self.configuration.prior_write_sets.iter();
            prior_write_sets.filter(|prior| !self.is_fenced(prior)).find_map(find_prior_failure)
        })
    }

    fn list_summaries(&self) -> impl DoubleEndedIterator<Item = &ReplicaSummary> {
        self.participants.iter().filter_map(Participant::get_summary).chain(self.saved_history.as_deref())
    }

    /// Returns `entry`, or if it is damaged, an intact copy from any tail.
    fn find_best_copy<'a>(&'a self, entry: &'a Entry) -> &'a Entry {
        let mut copies = self.list_summaries().flat_map(|summary| &summary.tail);
        let find_intact_copy = || copies.find(|copy| copy.version == entry.version && !is_damaged(copy));
        is_damaged(entry).then(find_intact_copy).flatten().unwrap_or(entry)
    }

    /// Returns a member of the same epoch as `newest` whose history ends before an entry that no tail has intact.
    /// That entry was never acknowledged, and committing it would destroy the older bytes of its range.
    fn find_undamaged_history(
        &self,
        newest: &ReplicaSummary,
        committed: Sequence,
    ) -> Option<&ReplicaSummary> {
        let mut uncommitted = newest.tail.iter().filter(|entry| entry.version.sequence > committed);
        let lost = uncommitted.find(|entry| is_damaged(self.find_best_copy(entry)))?;
        self.list_summaries().find(|summary| {
            summary.position.activated_epoch == newest.position.activated_epoch
                && summary.unreliable_before <= summary.position.activated_epoch
                && (committed..lost.version.sequence).contains(&summary.position.last)
        })
    }

    pub fn select_history(&mut self) -> Selection {
        let ObjectConfiguration { epoch, write_set, prior_write_sets, .. } = &self.configuration;
        let members: Option<Vec<_>> =
            self.list_participants(write_set).map(Participant::get_summary).collect();
        let Some(members) = members.filter(|_| prior_write_sets.iter().all(|prior| self.is_fenced(prior)))
        else {
            return Selection::Waiting;
        };
        // In reverse, so that the primary wins a tie: an equal member has not sent its tail.
        let summaries = || self.list_summaries().rev();
        let newest = summaries().max_by_key(|summary| summary.position);
        let committed =
            summaries().map(|summary| &summary.committed).max_by_key(|committed| committed.sequence);
        let Some((newest, committed)) = newest.zip(committed) else { return Selection::Waiting };
        let selected = self.find_undamaged_history(newest, committed.sequence).unwrap_or(newest);
        let history =
            CommittedPrefix { last: selected.position.last, epoch_starts: selected.epoch_starts.clone() };
        let has_diverged =
            |summary: &ReplicaSummary| !includes_commits(&history, &summary.committed, &summary.epoch_starts);
        // An epoch has continued from a rolled-back disk without this replica, which so is no copy of the object any more.
        // Or a later epoch exists, and then this one commits nothing and its reports are void.
        if let Some(index) =
            self.participants.iter().position(|known| known.get_summary().is_some_and(has_diverged))
        {
            self.participants[index].answer = Some(Err(Refusal::Missing));
            return self.select_history();
        } else if self.saved_history.as_deref().is_some_and(has_diverged) {
            return Selection::Superseded;
        }
        let create_activation = |member: &ReplicaSummary| {
            let matching = member.tail_versions.iter().rfind(|version| history.contains(**version));
            let retained = matching.map(|version| version.sequence).unwrap_or_default();
            let known = retained.max(committed.sequence);
            let entries = newest
                .tail
                .iter()
                .filter(|entry| (known.get_next()..=history.last).contains(&entry.version.sequence));
            Activation {
                epoch: *epoch,
                write_set: write_set.clone(),
                epoch_starts: history.epoch_starts.clone(),
                committed: committed.clone(),
                retained,
                entries: entries.map(|entry| replace_damaged_data(self.find_best_copy(entry))).collect(),
            }
        };
        Selection::Selected(members.into_iter().map(create_activation).collect())
    }
}
