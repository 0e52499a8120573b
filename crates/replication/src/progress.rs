//! What a primary knows about one other member of its write set.

use stripefs_layout::{Epoch, Sequence};
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::peer::{Activation, MemberMessage, PrimaryMessage, Refusal};
use stripefs_protocol::storage::StorageError;

use crate::SILENCE_TICKS;
use crate::local::LocalReplica;

/// The first tick can follow a message at once, so only the second shows a delay.
const RETRY_TICKS: u32 = 2;

/// Why an epoch cannot make progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum MemberFailure {
    Silent(ReplicaLocation),
    Refused(ReplicaLocation, Refusal),
    /// The member's disk was rolled back, and no other member of its write set can answer instead.
    Unreliable(ReplicaLocation),
}

impl MemberFailure {
    pub fn get_problem(self) -> Problem {
        match self {
            Self::Silent(location) => Problem::MemberUnreachable(location),
            Self::Refused(location, Refusal::Missing | Refusal::Offline) => Problem::MemberMissing(location),
            Self::Refused(_, Refusal::EpochTooOld | Refusal::Superseded) => Problem::EpochTooOld,
            Self::Unreliable(_) => Problem::NotReady,
        }
    }

    pub fn get_error(self) -> StorageError {
        match self {
            Self::Silent(location) => StorageError::MemberUnreachable(location),
            Self::Refused(location, Refusal::Missing | Refusal::Offline) => {
                StorageError::MissingReplica(location.replica)
            }
            Self::Refused(location, _) => StorageError::EpochTooOld(location.target),
            Self::Unreliable(_) => StorageError::NotReady,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct MemberProgress {
    pub location: ReplicaLocation,
    /// `None` until the member has acknowledged the epoch.
    pub durable: Option<Sequence>,
    pub confirmed_round: u64,
    pub is_complete: bool,
    pub is_full: bool,
    /// The highest commit that was sent to the member.
    pub announced: Sequence,
    /// Kept for retransmission until it is acknowledged.
    activation: Option<Box<Activation>>,
    refusal: Option<Refusal>,
    /// Ticks for which the member has owed an answer and sent nothing at all.
    silent_ticks: u32,
    /// Ticks since `durable` advanced or a probe was sent.
    probe_ticks: u32,
    /// Allows one retransmission per probe, however many replies report the same gap.
    may_retransmit: bool,
}

impl MemberProgress {
    /// Sends `activation`, or without one asks the member what it has.
    pub fn start<T>(
        local: &mut LocalReplica<T>,
        location: ReplicaLocation,
        activation: Option<Activation>,
        round: u64,
    ) -> Self {
        let mut progress = Self {
            location,
            durable: None,
            confirmed_round: round,
            is_complete: false,
            is_full: false,
            announced: local.state.committed.sequence,
            activation: activation.map(Box::new),
            refusal: None,
            silent_ticks: 0,
            probe_ticks: 0,
            may_retransmit: false,
        };
        let epoch = local.state.activated_epoch;
        match progress.activation.clone() {
            Some(activation) => local.send_to_member(location, epoch, PrimaryMessage::Activate(activation)),
            None => progress.send_probe(local, epoch),
        }
        progress
    }

    pub fn find_failure(&self) -> Option<MemberFailure> {
        let refused = self.refusal.map(|refusal| MemberFailure::Refused(self.location, refusal));
        refused.or((self.silent_ticks >= SILENCE_TICKS).then_some(MemberFailure::Silent(self.location)))
    }

    pub fn handle_message<T>(&mut self, local: &mut LocalReplica<T>, epoch: Epoch, message: MemberMessage) {
        self.silent_ticks = 0;
        match message {
            MemberMessage::Acknowledge { durable, is_complete, is_full } => {
                if self.durable < Some(durable) {
                    (self.durable, self.probe_ticks) = (Some(durable), 0);
                }
                self.is_complete |= is_complete;
                self.is_full = is_full;
                self.activation = None;
            }
            MemberMessage::Gap { received } if self.may_retransmit => {
                self.may_retransmit = false;
                self.retransmit_entries(local, epoch, received);
            }
            MemberMessage::Confirmed { round } => self.confirmed_round = self.confirmed_round.max(round),
            MemberMessage::Refuse(refusal) => self.refusal = Some(refusal),
            MemberMessage::Gap { .. } | MemberMessage::Fenced(_) => {}
        }
    }

    fn retransmit_entries<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        epoch: Epoch,
        received: Option<Sequence>,
    ) {
        if received.is_none() && self.durable.is_none() {
            match self.activation.clone() {
                Some(activation) => {
                    local.send_to_member(self.location, epoch, PrimaryMessage::Activate(activation))
                }
                // The primary was unloaded before the member activated, so only a new epoch can help.
                None => return self.refusal = Some(Refusal::EpochTooOld),
            }
        }
        let (known, committed) = (received.max(self.durable), local.state.committed.sequence);
        // An activation carries the entries of earlier epochs.
        let entries = local.state.tail.iter().filter(|entry| entry.version.epoch == epoch);
        let missing: Vec<_> = entries.filter(|entry| Some(entry.version.sequence) > known).cloned().collect();
        for entry in missing {
            local.send_to_member(self.location, epoch, PrimaryMessage::Append { entry, committed });
        }
    }

    /// `round` is the latest confirmation round. `needs_space` asks a full member whether it still is.
    pub fn handle_tick<T>(
        &mut self,
        local: &mut LocalReplica<T>,
        epoch: Epoch,
        round: u64,
        needs_space: bool,
    ) {
        let is_behind = self.durable < Some(local.state.get_last_sequence()) || (self.is_full && needs_space);
        self.probe_ticks = if is_behind { self.probe_ticks + 1 } else { 0 };
        if self.probe_ticks >= RETRY_TICKS {
            self.send_probe(local, epoch);
        }
        let owes_answer = is_behind || self.confirmed_round < round;
        self.silent_ticks = if owes_answer { self.silent_ticks.saturating_add(1) } else { 0 };
        // Unlike a probe, a confirmation does not queue behind file data, so a slow member still answers it.
        if self.silent_ticks >= RETRY_TICKS || self.confirmed_round < round {
            local.send_to_member(self.location, epoch, PrimaryMessage::Confirm { round });
        }
        let committed = local.state.committed.sequence;
        if self.announced < committed {
            self.announced = committed;
            local.send_to_member(self.location, epoch, PrimaryMessage::Commit { committed });
        }
    }

    pub fn send_probe<T>(&mut self, local: &mut LocalReplica<T>, epoch: Epoch) {
        (self.probe_ticks, self.may_retransmit) = (0, true);
        let (sent, committed) = (local.state.get_last_sequence(), local.state.committed.sequence);
        local.send_to_member(self.location, epoch, PrimaryMessage::Probe { sent, committed });
    }
}
