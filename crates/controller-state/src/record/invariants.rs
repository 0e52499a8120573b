//! The conditions that every stored file record satisfies.

use std::collections::BTreeSet;

use super::{FileRecord, ObjectRecord, Role, SealState};

/// Returns the description of the first condition that does not hold.
fn check_conditions<const N: usize>(conditions: [(bool, &str); N]) -> Result<(), String> {
    conditions.iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, violation)| Err((*violation).into()))
}

fn are_distinct<T: PartialEq>(items: &[T]) -> bool {
    items.iter().enumerate().all(|(index, item)| !items[..index].contains(item))
}

impl FileRecord {
    /// Returns the first violation. A record with one would make its file wait forever, or lose a change.
    pub fn check_invariants(&self) -> Result<(), String> {
        let (changes, queue) = (&self.pending_changes, &self.queued_migrations);
        let mut running = self.migration.iter().chain(self.get_fill()).chain(self.get_recode());
        let is_moving = self.migration.as_ref().is_some_and(|migration| migration.swap_generation.is_none());
        let mut replicas = self.objects.iter().flat_map(|object| &object.replicas);
        let mut freezes = self.objects.iter().filter_map(|object| object.freeze);
        let has_current_objects = self.list_current_objects().next().is_some();
        let is_unsealed = self.seal_state == SealState::Unsealed;
        check_conditions([
            (self.confirmed_generation <= self.generation, "confirmed_generation exceeds generation"),
            (self.barrier_generation <= self.generation, "barrier_generation exceeds generation"),
            (changes.is_sorted_by_key(|change| change.generation), "pending_changes is not sorted"),
            (
                changes.last().is_none_or(|change| change.generation <= self.generation),
                "a pending change is newer than generation",
            ),
            (self.objects.is_sorted_by(|left, right| left.id < right.id), "objects is not sorted by ID"),
            (
                self.objects.is_sorted_by_key(|object| object.freeze.is_none()),
                "a frozen object is newer than an object of the layout",
            ),
            (freezes.all(|freeze| freeze.generation <= self.generation), "a freeze is newer than generation"),
            (!(self.is_released() && has_current_objects), "a released file has objects in its layout"),
            (!(is_unsealed && self.get_clean_copy().is_some()), "an unsealed file has a clean archive copy"),
            (!(self.is_released() && self.get_recode().is_some()), "a released file is being recoded"),
            (BTreeSet::from_iter(queue).len() == queue.len(), "a migration is queued twice"),
            (running.all(|migration| !queue.contains(&migration.id)), "a running migration is queued"),
            (
                is_moving
                    || replicas.all(|replica| matches!(replica.role, Role::Copy | Role::Abandoned { .. })),
                "a replica is a source or destination, but no migration precedes its swap",
            ),
        ])?;
        self.objects.iter().try_for_each(|object| {
            object.check_invariants().map_err(|violation| format!("object {}: {violation}", object.id))
        })
    }
}

impl ObjectRecord {
    fn check_invariants(&self) -> Result<(), String> {
        let (members, priors) = (&self.write_set.members, &self.prior_write_sets);
        let mut write_sets = priors.iter().chain([&self.write_set]);
        check_conditions([
            (
                self.replicas.iter().all(|replica| self.count_replicas(replica) == 1),
                "a replica is listed twice",
            ),
            (are_distinct(members), "a member is listed twice"),
            (self.list_copies().next().is_some(), "the write set has no copy"),
            (
                write_sets.all(|write_set| self.list_replicas(write_set).count() == write_set.members.len()),
                "a member of an unfenced write set is retired",
            ),
            (self.list_members().all(|member| !member.is_abandoned()), "a member is abandoned"),
            (
                priors.iter().all(|prior| prior.epoch <= self.get_epoch()),
                "a prior write set has a later epoch",
            ),
            (
                !self.is_activated || self.write_set.is_read_only() || priors.is_empty(),
                "an activated write set that takes writes has prior write sets",
            ),
            (
                self.list_destinations().all(|destination| {
                    self.list_copies().any(|copy| destination.get_source() == Some(copy.id))
                }),
                "the source of a destination is not a member",
            ),
        ])
    }

    fn count_replicas(&self, replica: &super::Replica) -> usize {
        self.replicas.iter().filter(|other| other.id == replica.id).count()
    }
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::{MemoryView, StateMachine, StoreError, Transaction};
    use stripefs_layout::*;

    use super::*;
    use crate::record::tables::FILES;
    use crate::record::update::refuse_violation;
    use crate::record::{AccessMode, FileUpdate, Replica, WriteSet};

    const FILE: FileId = FileId(2);

    fn create_record() -> FileRecord {
        let mut record = FileRecord::new(&Striping::default(), Timestamp::default());
        record.objects.push(ObjectRecord {
            id: ObjectId(1),
            component_index: 0,
            stripe_index: 0,
            stripe: Stripe::new(&record.get_layout().components[0], 0, 1),
            replicas: [1, 2].map(|id| Replica::new(ReplicaId(id), TargetId(id as u32))).into(),
            write_set: WriteSet {
                epoch: Epoch(1),
                members: vec![ReplicaId(1), ReplicaId(2)],
                mode: AccessMode::ReadWrite,
            },
            is_activated: true,
            prior_write_sets: Vec::new(),
            failover_time: None,
            damage: Default::default(),
            freeze: None,
        });
        record
    }

    struct TestCommand(fn(&mut dyn Transaction));

    impl StateMachine for TestCommand {
        fn apply_command(&self, transaction: &mut dyn Transaction, _: &[u8]) -> Result<Vec<u8>, StoreError> {
            FILES.put_row(transaction, &FILE, &create_record());
            self.0(transaction);
            Ok(Vec::new())
        }
    }

    fn run_command(command: fn(&mut dyn Transaction)) {
        MemoryView::default().apply_command(&TestCommand(command), &[]).unwrap();
    }

    #[test]
    fn each_corruption_is_a_violation() {
        assert_eq!(create_record().check_invariants(), Ok(()));
        let cases: [(fn(&mut FileRecord), _); 7] = [
            (|record| record.confirmed_generation = Generation(9), "confirmed_generation exceeds"),
            (|record| record.objects.push(record.objects[0].clone()), "not sorted by ID"),
            (|record| record.queued_migrations = vec![MigrationId(1); 2], "queued twice"),
            (|record| record.objects[0].replicas[0].role = Role::Source, "no migration precedes"),
            (|record| record.objects[0].write_set.members.clear(), "has no copy"),
            (|record| _ = record.objects[0].replicas.pop(), "is retired"),
            (
                |record| record.objects[0].replicas[1].role = Role::Abandoned { was_source: false },
                "abandoned",
            ),
        ];
        for (corrupt_record, expected) in cases {
            let mut record = create_record();
            corrupt_record(&mut record);
            let violation = record.check_invariants().unwrap_err();
            assert!(violation.contains(expected), "{violation}");
        }
    }

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic(expected = "barrier_generation exceeds generation")]
    fn the_store_of_a_corrupt_record_panics_in_tests() {
        run_command(|transaction| {
            let mut update = FileUpdate::load(transaction, FILE).unwrap();
            update.record.barrier_generation = Generation(9);
            _ = update.store_record();
        });
    }

    #[test]
    fn only_the_current_version_refuses_a_violation_and_only_a_new_one() {
        run_command(|transaction| {
            crate::version::raise_cluster_version(transaction, ClusterVersion(4)).unwrap();
            assert_eq!(refuse_violation(transaction, FILE, "test"), Ok(()));
            crate::version::raise_cluster_version(transaction, ClusterVersion::CURRENT).unwrap();
            assert!(matches!(
                refuse_violation(transaction, FILE, "test"),
                Err(crate::UpdateError::Refused(_))
            ));
            FILES.put_row(transaction, &FILE, &FileRecord { generation: Generation(0), ..create_record() });
            assert_eq!(refuse_violation(transaction, FILE, "test"), Ok(()));
        });
    }
}
