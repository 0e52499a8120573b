//! The rule by which the attempts of one mutation take effect at most once, as a state machine without I/O.
//!
//! An object recognizes a duplicate by its ID, before it checks the generation. So an attempt without a definite answer
//! ties the mutation to its object, and to the `prior_sequence` that bounds how long the object must remember it.

use stripefs_layout::{Generation, Sequence, Version};
use stripefs_protocol::Capability;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, RpcError};

/// The capability of the next attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CapabilityChoice {
    /// That of the current layout.
    Current,
    Pinned(Capability),
    /// There is no next attempt: the object is replaced, and has not applied the mutation.
    Refused,
}

/// What follows from a failed attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// The attempt may have a version, or may still get one.
    Ambiguous,
    /// This attempt has no effect. The error decides about a retry.
    Rejected,
    /// The next attempt has the object's `committed` sequence as its `prior_sequence`.
    Resequenced { committed: Sequence },
    /// Final: the append's stripe unit is full.
    UnitFull,
    /// Final: the pinned generation has ended.
    GenerationEnded,
    /// Final: the range of a conditional mutation may have newer data.
    Conflict(Version),
}

pub(super) struct ExactlyOnce {
    /// That of an operation which is valid in one generation only.
    required_capability: Option<Capability>,
    /// That of the last attempt that may have a version.
    unresolved_capability: Option<Capability>,
    /// No attempt that may have a version had an earlier generation.
    first_generation: Option<Generation>,
    prior_sequence: Option<Sequence>,
}

/// An attempt in flight.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub(super) capability: Capability,
    pub(super) prior_sequence: Option<Sequence>,
    /// If the attempt succeeds, the mutation took effect in this generation. `None` if an earlier one is possible.
    pub(super) effective_generation: Option<Generation>,
    is_pinned: bool,
}

impl ExactlyOnce {
    /// `recovered` is the capability and the `prior_sequence` of a predecessor's last attempt.
    pub(super) fn new(
        required_capability: Option<Capability>,
        recovered: Option<(Capability, Option<Sequence>)>,
    ) -> Self {
        Self {
            required_capability,
            unresolved_capability: recovered.map(|(capability, _)| capability),
            // The generations of the predecessor's earlier attempts are unknown.
            first_generation: recovered.map(|_| Generation::default()),
            prior_sequence: recovered.and_then(|(_, sequence)| sequence),
        }
    }

    /// Only a replaced object can tell a duplicate of what it has received, and it accepts no later generation.
    pub(super) fn choose_capability(&self, is_object_replaced: bool) -> CapabilityChoice {
        if is_object_replaced {
            self.unresolved_capability.map_or(CapabilityChoice::Refused, CapabilityChoice::Pinned)
        } else {
            self.required_capability.map_or(CapabilityChoice::Current, CapabilityChoice::Pinned)
        }
    }

    /// `is_pinned` tells whether `capability` is from [`CapabilityChoice::Pinned`].
    pub(super) fn begin_attempt(
        &mut self,
        capability: Capability,
        is_pinned: bool,
        get_recent_sequence: impl FnOnce() -> Option<Sequence>,
    ) -> Attempt {
        self.prior_sequence = self.prior_sequence.or_else(get_recent_sequence);
        let first_generation = *self.first_generation.get_or_insert(capability.generation);
        let effective_generation = (first_generation == capability.generation).then_some(first_generation);
        Attempt { capability, prior_sequence: self.prior_sequence, effective_generation, is_pinned }
    }

    /// `was_extended` tells whether an extension of the attempt's deadline was sent.
    pub(super) fn record_failure(
        &mut self,
        attempt: Attempt,
        error: &CallError<StorageError>,
        was_extended: bool,
    ) -> Decision {
        if is_ambiguous(error, was_extended) {
            self.unresolved_capability = Some(attempt.capability);
            return Decision::Ambiguous;
        }
        match *error {
            CallError::Service(StorageError::UnitFull { .. }) => Decision::UnitFull,
            CallError::Service(StorageError::RangeConflict(version)) => Decision::Conflict(version),
            CallError::Service(StorageError::StaleGeneration { .. }) => {
                // The object has found no duplicate, and refuses all earlier attempts from now on.
                (self.unresolved_capability, self.first_generation) = (None, None);
                if attempt.is_pinned { Decision::GenerationEnded } else { Decision::Rejected }
            }
            // An attempt without a `prior_sequence` is never forgotten.
            CallError::Service(StorageError::OutdatedPriorSequence { committed })
                if self.prior_sequence.is_none() || self.unresolved_capability.is_none() =>
            {
                self.prior_sequence = Some(committed);
                Decision::Resequenced { committed }
            }
            _ => Decision::Rejected,
        }
    }
}

fn is_ambiguous(error: &CallError<StorageError>, was_extended: bool) -> bool {
    // These refusals hold for a duplicate only until the original deadline.
    if let CallError::Service(
        StorageError::DeadlineExpired(_)
        | StorageError::NoSpace
        | StorageError::WritablePagesHeld(_)
        | StorageError::LateWriteBack,
    ) = error
    {
        return was_extended;
    }
    matches!(
        error,
        CallError::Rpc(RpcError::ConnectionLost { .. } | RpcError::Malformed(_))
            | CallError::Service(
                StorageError::NotPrimary { .. }
                    | StorageError::NotReady
                    | StorageError::TargetOffline(_)
                    | StorageError::MemberUnreachable(_)
            )
    )
}

#[cfg(test)]
mod tests {
    use stripefs_layout::FileId;
    use stripefs_protocol::{AccessMode, CapabilityKey};

    use super::*;

    const STALE_GENERATION: StorageError = StorageError::StaleGeneration { current: Generation(9) };
    const OUTDATED_SEQUENCE: StorageError = StorageError::OutdatedPriorSequence { committed: Sequence(50) };
    const RESEQUENCED: Decision = Decision::Resequenced { committed: Sequence(50) };

    fn create_capability(generation: u64) -> Capability {
        CapabilityKey([0; 32]).sign_capability(FileId(7), Generation(generation), AccessMode::ReadWrite)
    }

    /// Begins an attempt with the current capability, after the object has committed `sequence`.
    fn begin_attempt(state: &mut ExactlyOnce, generation: u64, sequence: Option<u64>) -> Attempt {
        state.begin_attempt(create_capability(generation), false, || sequence.map(Sequence))
    }

    fn fail_attempt(state: &mut ExactlyOnce, sequence: Option<u64>, error: StorageError) -> Decision {
        let attempt = begin_attempt(state, 1, sequence);
        state.record_failure(attempt, &CallError::Service(error), false)
    }

    #[test]
    fn only_an_ambiguous_attempt_ties_the_mutation_to_a_replaced_object() {
        let mut state = ExactlyOnce::new(None, None);
        assert_eq!(fail_attempt(&mut state, None, StorageError::NoSpace), Decision::Rejected);
        assert_eq!(state.choose_capability(true), CapabilityChoice::Refused);
        assert_eq!(fail_attempt(&mut state, None, StorageError::NotReady), Decision::Ambiguous);
        // The refusal of a later attempt says nothing about the earlier one.
        assert_eq!(fail_attempt(&mut state, None, StorageError::NoSpace), Decision::Rejected);
        assert_eq!(state.choose_capability(true), CapabilityChoice::Pinned(create_capability(1)));
        assert_eq!(state.choose_capability(false), CapabilityChoice::Current);
    }

    #[test]
    fn a_refusal_is_ambiguous_after_an_extension_of_the_deadline() {
        let mut state = ExactlyOnce::new(None, None);
        let attempt = begin_attempt(&mut state, 1, None);
        let error = CallError::Service(StorageError::NoSpace);
        assert_eq!(state.record_failure(attempt, &error, true), Decision::Ambiguous);
    }

    #[test]
    fn a_stale_generation_resolves_all_earlier_attempts() {
        let mut state = ExactlyOnce::new(None, None);
        fail_attempt(&mut state, None, StorageError::NotReady);
        assert_eq!(begin_attempt(&mut state, 2, None).effective_generation, None);
        assert_eq!(fail_attempt(&mut state, None, STALE_GENERATION), Decision::Rejected);
        assert_eq!(state.choose_capability(true), CapabilityChoice::Refused);
        assert_eq!(begin_attempt(&mut state, 9, None).effective_generation, Some(Generation(9)));
    }

    #[test]
    fn the_end_of_a_pinned_generation_is_final() {
        let capability = create_capability(1);
        let mut state = ExactlyOnce::new(Some(capability), None);
        assert_eq!(state.choose_capability(false), CapabilityChoice::Pinned(capability));
        let attempt = state.begin_attempt(capability, true, || None);
        let error = CallError::Service(STALE_GENERATION);
        assert_eq!(state.record_failure(attempt, &error, false), Decision::GenerationEnded);
    }

    #[test]
    fn the_prior_sequence_stays_while_the_object_may_have_forgotten_an_attempt() {
        for (first_sequence, first_error, expected_decision, expected_sequence) in [
            (Some(3), StorageError::NotReady, Decision::Rejected, 3),
            (Some(3), StorageError::NoSpace, RESEQUENCED, 50),
            (None, StorageError::NotReady, RESEQUENCED, 50),
        ] {
            let mut state = ExactlyOnce::new(None, None);
            fail_attempt(&mut state, first_sequence, first_error);
            assert_eq!(fail_attempt(&mut state, None, OUTDATED_SEQUENCE), expected_decision);
            let attempt = begin_attempt(&mut state, 1, Some(60));
            assert_eq!(attempt.prior_sequence, Some(Sequence(expected_sequence)));
        }
    }

    #[test]
    fn a_recovered_attempt_is_ambiguous_and_has_an_unknown_generation() {
        let mut state = ExactlyOnce::new(None, Some((create_capability(1), Some(Sequence(3)))));
        assert_eq!(state.choose_capability(true), CapabilityChoice::Pinned(create_capability(1)));
        let attempt = begin_attempt(&mut state, 1, Some(60));
        assert_eq!((attempt.prior_sequence, attempt.effective_generation), (Some(Sequence(3)), None));
        assert_eq!(fail_attempt(&mut state, None, OUTDATED_SEQUENCE), Decision::Rejected);
    }
}
