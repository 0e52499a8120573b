//! How a replica answers a primary.

use stripefs_layout::Epoch;
use stripefs_protocol::history::{CommittedPrefix, EpochStarts, ObjectState};
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::peer::{Activation, MemberMessage, PeerBody, PrimaryMessage, Refusal};

use crate::local::LocalReplica;
use crate::{Defect, Output, Record};

/// Returns whether the history `prefix` includes everything that a replica has committed. It does unless
/// a later epoch exists, from which the replica has learned other commits.
pub(crate) fn includes_commits(
    prefix: &CommittedPrefix,
    committed: &ObjectState,
    starts: &EpochStarts,
) -> bool {
    let sequence = committed.sequence;
    let epochs = starts.get_epoch(sequence).zip(prefix.epoch_starts.get_epoch(sequence));
    sequence <= prefix.last && epochs.is_none_or(|(own, other)| own == other)
}

impl<T> LocalReplica<T> {
    pub(crate) fn check_epoch(&self, epoch: Epoch) -> Result<(), Refusal> {
        if epoch < self.state.fenced_epoch && !self.has_defect(Defect::SkipFence) {
            Err(Refusal::Superseded)
        } else if epoch < self.options.registration {
            Err(Refusal::EpochTooOld)
        } else {
            Ok(())
        }
    }

    /// The fence takes effect before its record is durable. A crash cannot lose it, because the restarted
    /// server refuses every epoch below its new registration.
    pub(crate) fn fence_epoch(&mut self, epoch: Epoch) {
        if epoch > self.state.fenced_epoch {
            self.persist_record(Record::Fence(epoch));
        }
    }

    /// `epoch` must have passed [`Self::check_epoch`].
    pub(crate) fn handle_primary_message(
        &mut self,
        primary: ReplicaLocation,
        epoch: Epoch,
        message: PrimaryMessage,
    ) {
        let is_activated = self.state.activated_epoch == epoch;
        match message {
            PrimaryMessage::Fence { primary_position, .. } => {
                self.fence_epoch(epoch);
                let summary = Box::new(self.create_summary(primary_position));
                self.send_to_primary(primary, epoch, MemberMessage::Fenced(summary));
            }
            PrimaryMessage::Activate(_) if is_activated => self.send_acknowledgement(),
            PrimaryMessage::Activate(activation) if self.can_follow(&activation) => {
                self.persist_record(Record::Activate(activation));
            }
            PrimaryMessage::Activate(_) => {
                self.send_to_primary(primary, epoch, MemberMessage::Refuse(Refusal::Superseded));
            }
            PrimaryMessage::Confirm { round } => {
                self.send_to_primary(primary, epoch, MemberMessage::Confirmed { round });
            }
            PrimaryMessage::Probe { .. } if !is_activated => {
                self.send_to_primary(primary, epoch, MemberMessage::Gap { received: None });
            }
            // The next probe finds whatever is dropped here.
            _ if !is_activated => {}
            PrimaryMessage::Append { entry, committed } => {
                self.commit_entries(epoch, committed);
                if entry.version.sequence == self.state.get_last_sequence().get_next() {
                    self.persist_record(Record::Append(entry));
                    if self.has_defect(Defect::AcknowledgeBeforeFlush) {
                        self.send_acknowledgement();
                    }
                }
            }
            PrimaryMessage::Commit { committed } => self.commit_entries(epoch, committed),
            PrimaryMessage::Probe { sent, committed } => {
                self.commit_entries(epoch, committed);
                let received = self.state.get_last_sequence();
                if received < sent {
                    self.send_to_primary(primary, epoch, MemberMessage::Gap { received: Some(received) });
                }
                self.send_acknowledgement();
            }
        }
    }

    /// Tells the primary how much of the current epoch is durable here, if any.
    pub(crate) fn send_acknowledgement(&mut self) {
        let epoch = self.state.activated_epoch;
        let Some(primary) = self.state.write_set.first().map(|member| member.location) else { return };
        if let Some(durable) = self.get_acknowledged_sequence(epoch)
            && self.check_epoch(epoch).is_ok()
            && primary.replica != self.options.location.replica
        {
            // Acknowledgements are cumulative, so this one replaces one that is not sent yet.
            self.outputs.pop_back_if(|output| {
                let Output::Send(message) = output else { return false };
                message.epoch == epoch
                    && matches!(message.body, PeerBody::ToPrimary(MemberMessage::Acknowledge { .. }))
            });
            let (is_complete, is_full) = (self.durable.is_complete, self.conditions.is_full);
            self.send_to_primary(
                primary,
                epoch,
                MemberMessage::Acknowledge { durable, is_complete, is_full },
            );
        }
    }

    fn can_follow(&self, activation: &Activation) -> bool {
        let last = activation.entries.last().map(|entry| entry.version.sequence).unwrap_or_default();
        let last = last.max(activation.retained).max(activation.committed.sequence);
        let history = CommittedPrefix { last, epoch_starts: activation.epoch_starts.clone() };
        includes_commits(&history, &self.state.committed, &self.state.epoch_starts)
    }
}
