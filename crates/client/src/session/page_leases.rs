//! The page leases that the metadata leader has granted. They are part of the layout locks, and last
//! `PAGE_LEASE_DURATION` from each renewal of the session that does not recall them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefs_layout::{BootTime, FileId, Generation};
use stripefs_page_lease::get_deadline;
use stripefs_protocol::metadata::{LayoutGrant, Renewal};
use stripefs_protocol::page_lease::SizeBound;
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, RENEWAL_SLACK};

use super::layout_locks::LayoutLockTable;
use crate::context::Context;

struct Reference {
    number: u64,
    generation: Generation,
    /// `Some` once it is recalled: the deadline that it had then.
    final_deadline: Option<BootTime>,
}

/// One file's part.
#[derive(Default)]
pub(super) struct FileLeases {
    /// A lease that is not recalled, with the file's size at its grant.
    available: Option<SizeBound>,
    references: Vec<Reference>,
    /// The leases of earlier generations are recalled.
    recalled_generation: Generation,
    /// The value of [`SessionLeases::event_count`] after which no update of this file was sent.
    pub(super) last_event: u64,
}

impl FileLeases {
    pub(super) fn new(session: &SessionLeases) -> Self {
        Self { last_event: session.event_count, ..Self::default() }
    }

    /// Returns the generation of the oldest lease in use. Leaving a recalled one out acknowledges the recall.
    pub(super) fn get_oldest_generation(&self) -> Option<Generation> {
        let references = self.references.iter().map(|reference| reference.generation);
        references.chain(self.available.map(|lease| lease.generation)).min()
    }
}

#[derive(Default)]
pub(super) struct SessionLeases {
    deadline: BootTime,
    /// If no renewal has returned by then, the leases may be about to expire.
    overdue_time: BootTime,
    /// Counts the renewals with updates, and the finished recalls.
    pub(super) event_count: u64,
    reference_count: usize,
    last_reference_number: u64,
    /// The recalls of which no lease is in use any more, until the leader is told.
    finished_recalls: BTreeMap<FileId, Generation>,
}

impl SessionLeases {
    fn finish_recall(&mut self, file: FileId, generation: Generation) {
        // Like an update, it voids the grant of a create that is on its way.
        self.event_count += 1;
        self.finished_recalls.insert(file, generation);
    }

    pub(super) fn take_finished_recalls(&mut self) -> Vec<(FileId, Generation)> {
        std::mem::take(&mut self.finished_recalls).into_iter().collect()
    }
}

/// Is taken before a request that can grant a lease. An update that is sent while the grant is on its way does not
/// list the lease, and can end it. The grant is then not used.
#[derive(Clone, Copy)]
pub(crate) struct GrantTicket(Option<u64>);

impl LayoutLockTable {
    /// The caller holds a reference to the file's layout lock.
    pub(crate) fn record_page_lease(&mut self, grant: &LayoutGrant, ticket: GrantTicket) {
        let lease = SizeBound { generation: grant.capability.generation, size: grant.size };
        if let Some(entry) = self.entries.get_mut(&grant.capability.file).map(|entry| &mut entry.page_leases)
            && grant.has_page_lease
            && ticket.0.is_some_and(|event_count| entry.last_event <= event_count)
            && lease.generation >= entry.recalled_generation
        {
            entry.available = entry.available.max(Some(lease));
        }
    }

    pub(super) fn uses_page_leases(&self) -> bool {
        self.page_leases.reference_count > 0
    }

    pub(crate) fn is_renewal_overdue(&self, now: BootTime) -> bool {
        now >= self.page_leases.overdue_time
    }

    /// Applies the `recalls` of a renewal, and then extends the other leases. Returns whether a recall can be
    /// acknowledged at once.
    fn renew_page_leases(
        &mut self,
        recalls: &[(FileId, Generation)],
        lease_start: BootTime,
        hold: Duration,
        now: BootTime,
    ) -> bool {
        let mut has_acknowledgement = false;
        for &(file, generation) in recalls {
            let mut is_in_use = false;
            if let Some(entry) = self.entries.get_mut(&file).map(|entry| &mut entry.page_leases) {
                entry.recalled_generation = entry.recalled_generation.max(generation);
                entry.available.take_if(|lease| lease.generation < generation);
                for reference in
                    entry.references.iter_mut().filter(|reference| reference.generation < generation)
                {
                    reference.final_deadline.get_or_insert(self.page_leases.deadline);
                    is_in_use = true;
                }
            }
            if !is_in_use {
                self.page_leases.finish_recall(file, generation);
                self.changed_files.insert(file);
                has_acknowledgement = true;
            }
        }
        self.page_leases.deadline = get_deadline(lease_start, PAGE_LEASE_DURATION);
        // A renewal can return after the deadline that it grants.
        self.page_leases.overdue_time = self.page_leases.deadline.min(now + hold + RENEWAL_SLACK);
        has_acknowledgement
    }
}

impl Context {
    /// The leader may hold the next renewal for `hold`.
    pub(super) fn apply_page_renewal(&self, renewal: &Renewal, lease_start: BootTime, hold: Duration) {
        // A leader that does not know the leases extends none.
        if renewal.id.is_none() {
            return;
        }
        let mut table = self.sessions.layout_locks.lock();
        let now = self.runtime.get_boot_time();
        let mut changed_files: Vec<_> = renewal.page_recalls.iter().map(|(file, _)| *file).collect();
        // A caller that has seen the previous deadline expire waits for this renewal, without a timer.
        if table.is_renewal_overdue(now) {
            let leased_files =
                table.entries.iter().filter(|(_, entry)| !entry.page_leases.references.is_empty());
            changed_files.extend(leased_files.map(|(file, _)| *file));
        }
        if table.renew_page_leases(&renewal.page_recalls, lease_start, hold, now) {
            self.sessions.notify_finished_recall();
        }
        let files: Vec<_> =
            changed_files.into_iter().filter_map(|file| table.get_shared_file(file)).collect();
        drop(table);
        files.iter().for_each(|file| file.notify_lease_change());
    }

    pub(crate) fn create_grant_ticket(&self) -> GrantTicket {
        let table = self.sessions.layout_locks.lock();
        GrantTicket((!table.is_reasserting()).then_some(table.page_leases.event_count))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct LeaderLeaseStatus {
    pub(crate) deadline: BootTime,
    /// `None` once the lease is recalled.
    pub(crate) overdue_time: Option<BootTime>,
}

/// Keeps a recall of the lease unacknowledged until it is dropped. Its owner holds the file's layout lock.
pub(crate) struct LeaderLease {
    context: Arc<Context>,
    file: FileId,
    number: u64,
    /// The file's generation and size at the grant.
    pub(crate) size: SizeBound,
}

impl LeaderLease {
    /// Returns the lease on `file` that is granted and not recalled.
    pub(crate) fn find_available(context: &Arc<Context>, file: FileId) -> Option<Self> {
        let table = &mut *context.sessions.layout_locks.lock();
        let size = table.entries.get(&file)?.page_leases.available?;
        Self::add_reference(context, table, file, size, None)
    }

    /// Stands for any lease that a predecessor may have had on `file`, as if it were recalled.
    pub(crate) fn recover(context: &Arc<Context>, file: FileId) -> Option<Self> {
        let table = &mut *context.sessions.layout_locks.lock();
        Self::add_reference(context, table, file, SizeBound::default(), Some(BootTime::default()))
    }

    fn add_reference(
        context: &Arc<Context>,
        table: &mut LayoutLockTable,
        file: FileId,
        size: SizeBound,
        final_deadline: Option<BootTime>,
    ) -> Option<Self> {
        let entry = &mut table.entries.get_mut(&file)?.page_leases;
        table.page_leases.reference_count += 1;
        table.page_leases.last_reference_number += 1;
        let number = table.page_leases.last_reference_number;
        entry.references.push(Reference { number, generation: size.generation, final_deadline });
        Some(Self { context: context.clone(), file, number, size })
    }

    pub(crate) fn get_status(&self) -> LeaderLeaseStatus {
        let table = self.context.sessions.layout_locks.lock();
        let mut references =
            table.entries.get(&self.file).into_iter().flat_map(|entry| &entry.page_leases.references);
        let reference = references.find(|reference| reference.number == self.number);
        match reference.map_or(Some(BootTime::default()), |reference| reference.final_deadline) {
            Some(deadline) => LeaderLeaseStatus { deadline, overdue_time: None },
            None => LeaderLeaseStatus {
                deadline: table.page_leases.deadline,
                overdue_time: Some(table.page_leases.overdue_time),
            },
        }
    }
}

impl Drop for LeaderLease {
    fn drop(&mut self) {
        let table = &mut *self.context.sessions.layout_locks.lock();
        table.page_leases.reference_count -= 1;
        let Some(entry) = table.entries.get_mut(&self.file) else { return };
        let references = &mut entry.page_leases.references;
        let own = references.extract_if(.., |reference| reference.number == self.number).next();
        if own.is_some_and(|reference| reference.final_deadline.is_some()) {
            let generation = entry.page_leases.recalled_generation;
            if entry.page_leases.get_oldest_generation().is_none_or(|oldest| oldest >= generation) {
                table.page_leases.finish_recall(self.file, generation);
            }
            table.changed_files.insert(self.file);
            self.context.sessions.notify_finished_recall();
        }
    }
}
