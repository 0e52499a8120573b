//! The read leases that one leader has granted, and the changes that conflict with them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use stripefs_layout::{BootTime, ClientId, FileId, SessionId};
use stripefs_protocol::metadata::{LeaseHolder, LeaseRenewal, RenewLeases, RequestId};
use stripefs_protocol::timing::LEASE_DURATION;
use tokio::sync::Notify;

/// A file gets no lease for this long after a change that recalled one, so a busy file costs at most one
/// recall per interval.
const CHANGE_COOLDOWN: Duration = Duration::from_secs(1);
/// How long after its expiry, or its last idle renewal, a holder can still renew its leases.
const HOLDER_RETENTION: Duration = Duration::from_secs(10);
/// Bounds a client's cache of attributes. A holder that reaches it loses all of its leases.
const MAX_HOLDER_LEASE_COUNT: usize = 1 << 18;
/// Bounds the leader's memory. Above it, so does a holder with more than its share.
const MAX_LEASE_COUNT: usize = 1 << 22;

struct Holder {
    session: SessionId,
    expiry: BootTime,
    renewal_time: BootTime,
    files: FxHashSet<FileId>,
    /// The recalls after the first `acknowledged_count`.
    recalls: VecDeque<FileId>,
    acknowledged_count: u64,
    /// A renewal is answered at once until this many recalls are acknowledged.
    awaited_count: u64,
    signal: Arc<Notify>,
    /// Fires when the holder loses any lease.
    release_signal: Arc<Notify>,
}

impl Holder {
    /// Every later renewal carries the recall, so the lease cannot be used after the current expiry.
    fn queue_recall(&mut self, file: FileId, lease: &mut Lease) {
        if lease.recall_deadline.is_none() {
            self.recalls.push_back(file);
            lease.recall_deadline = Some(self.expiry);
        }
    }

    /// Also ends the wait of the holder's renewal.
    fn recall_lease(&mut self, file: FileId, lease: &mut Lease) {
        self.queue_recall(file, lease);
        lease.is_awaited = true;
        self.awaited_count = self.acknowledged_count + self.recalls.len() as u64;
        self.signal.notify_waiters();
    }
}

/// Selects the leases that a change does not recall.
#[derive(Clone, Copy)]
pub(crate) enum Exemption {
    /// Those that are suspended for this request.
    Request(RequestId),
    /// That of the session that writes. It knows its own changes.
    Writer(SessionId),
}

struct Lease {
    holder: u64,
    recall_deadline: Option<BootTime>,
    /// The recall counts in the holder's `awaited_count`.
    is_awaited: bool,
    /// The holder's session at the grant.
    session: SessionId,
    /// The holder's `acknowledged_count` at the grant.
    grant_count: u64,
    /// The holder's latest change for which it has suspended this lease: its client and its number.
    suspension: Option<(ClientId, u64)>,
}

#[derive(Default)]
struct Changes {
    running_count: usize,
    end_time: BootTime,
    needs_cooldown: bool,
    cooldown_end: BootTime,
}

#[derive(Default)]
pub(crate) struct LeaseTable {
    term: u64,
    holders: BTreeMap<u64, Holder>,
    last_holder: u64,
    /// Sorted by holder.
    leases: FxHashMap<FileId, Vec<Lease>>,
    lease_count: usize,
    /// The files with a change that is running or that ended within the cooldown.
    changes: FxHashMap<FileId, Changes>,
}

impl LeaseTable {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    fn get_holder(&mut self, id: LeaseHolder) -> Option<&mut Holder> {
        self.holders.get_mut(&id.number).filter(|_| id.leader_term == self.term)
    }

    pub fn get_session(&mut self, id: LeaseHolder) -> Option<SessionId> {
        self.get_holder(id).map(|holder| holder.session)
    }

    fn remove_leases(&mut self, holder: u64, files: impl IntoIterator<Item = FileId>) {
        for file in files {
            let Some(leases) = self.leases.get_mut(&file) else { continue };
            if let Ok(index) = leases.binary_search_by_key(&holder, |lease| lease.holder) {
                leases.remove(index);
                self.lease_count -= 1;
            }
            if leases.is_empty() {
                self.leases.remove(&file);
            }
        }
    }

    fn remove_holders(&mut self, is_removed: impl Fn(&Holder) -> bool) {
        let holders: Vec<_> = self.holders.extract_if(.., |_, holder| is_removed(holder)).collect();
        for (number, holder) in holders {
            self.remove_leases(number, holder.files);
            holder.release_signal.notify_waiters();
        }
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.remove_holders(|holder| holder.session == session);
    }

    pub fn remove_expired_entries(&mut self, now: BootTime) {
        self.remove_holders(|holder| now - holder.expiry.max(holder.renewal_time) > HOLDER_RETENTION);
        self.changes
            .retain(|_, changes| changes.running_count > 0 || now - changes.end_time < CHANGE_COOLDOWN);
    }

    /// Returns whether the holder had recalls that a change may wait for.
    pub fn acknowledge_recalls(&mut self, request: &RenewLeases) -> bool {
        let Some((id, holder)) = request.holder.and_then(|id| Some((id, self.get_holder(id)?))) else {
            return false;
        };
        let has_recalls = holder.awaited_count > holder.acknowledged_count;
        let count =
            request.recall_count.saturating_sub(holder.acknowledged_count).min(holder.recalls.len() as u64);
        if count > 0 {
            holder.acknowledged_count += count;
            let files: Vec<_> = holder.recalls.drain(..count as usize).collect();
            files.iter().for_each(|file| _ = holder.files.remove(file));
            holder.release_signal.notify_waiters();
            self.remove_leases(id.number, files);
        }
        has_recalls
    }

    pub fn is_unexpired(&mut self, id: LeaseHolder, now: BootTime) -> bool {
        self.get_holder(id).is_some_and(|holder| now < holder.expiry)
    }

    /// Extends the holder's leases, or creates a holder. The caller has confirmed the term, unless it is idle.
    pub fn extend_leases(&mut self, request: &RenewLeases, now: BootTime) -> LeaseHolder {
        let expiry = if request.is_idle { BootTime::default() } else { now + LEASE_DURATION };
        if let Some((id, holder)) = request.holder.and_then(|id| Some((id, self.get_holder(id)?))) {
            // The end of an earlier session must not remove leases that are in use.
            (holder.session, holder.expiry) = (request.session, holder.expiry.max(expiry));
            holder.renewal_time = now;
            return id;
        }
        self.last_holder += 1;
        let (files, recalls, acknowledged_count, signal) = Default::default();
        let holder = Holder {
            session: request.session,
            expiry,
            renewal_time: now,
            files,
            recalls,
            acknowledged_count,
            awaited_count: 0,
            signal,
            release_signal: Arc::default(),
        };
        self.holders.insert(self.last_holder, holder);
        LeaseHolder { leader_term: self.term, number: self.last_holder }
    }

    /// Returns a future that completes at the holder's next recall, or `None` if it has one already.
    pub fn wait_for_recall(&mut self, id: LeaseHolder) -> Option<impl Future<Output = ()> + use<>> {
        let holder =
            self.get_holder(id).filter(|holder| holder.awaited_count <= holder.acknowledged_count)?;
        Some(holder.signal.clone().notified_owned())
    }

    pub fn answer_renewal(&mut self, id: LeaseHolder) -> Option<LeaseRenewal> {
        let holder = self.get_holder(id)?;
        Some(LeaseRenewal {
            holder: id,
            recalled_files: holder.recalls.iter().copied().collect(),
            recall_count: holder.acknowledged_count + holder.recalls.len() as u64,
        })
    }

    /// Returns whether no change of `file` has run since `start_time`.
    pub fn is_unchanged(&self, file: FileId, start_time: BootTime, now: BootTime) -> bool {
        now - start_time < CHANGE_COOLDOWN
            && self
                .changes
                .get(&file)
                .is_none_or(|changes| changes.running_count == 0 && changes.end_time < start_time)
    }

    pub fn is_in_cooldown(&self, file: FileId, now: BootTime) -> bool {
        self.changes.get(&file).is_some_and(|changes| now < changes.cooldown_end)
    }

    /// Starts the cooldown at the end of the running change of `file`.
    pub fn require_cooldown(&mut self, file: FileId) {
        self.changes.entry(file).and_modify(|changes| changes.needs_cooldown = true);
    }

    fn get_lease(&mut self, id: LeaseHolder, file: FileId) -> Option<&mut Lease> {
        find_lease(&mut self.leases, file, id.number).filter(|_| id.leader_term == self.term)
    }

    /// Returns whether `id` has a lease on `file` that no change has recalled.
    pub fn has_lease(&mut self, id: LeaseHolder, file: FileId) -> bool {
        self.get_lease(id, file).is_some_and(|lease| lease.recall_deadline.is_none())
    }

    /// Exempts the lease from recalls by `request`, unless it was granted after the recall that followed
    /// the first `recall_count`. Then `request` was delayed, and the holder is using the lease.
    pub fn suspend_lease(&mut self, id: LeaseHolder, recall_count: u64, file: FileId, request: RequestId) {
        if let Some(lease) = self.get_lease(id, file).filter(|lease| lease.grant_count <= recall_count) {
            lease.suspension = Some((request.client, request.number));
        }
    }

    fn get_holder_and_lease(&mut self, id: LeaseHolder, file: FileId) -> Option<(&mut Holder, &mut Lease)> {
        let holder = self.holders.get_mut(&id.number).filter(|_| id.leader_term == self.term);
        holder.zip(find_lease(&mut self.leases, file, id.number))
    }

    pub fn recall_holder_lease(&mut self, id: LeaseHolder, file: FileId) {
        if let Some((holder, lease)) = self.get_holder_and_lease(id, file) {
            holder.recall_lease(file, lease);
        }
    }

    /// Recalls a lease that its holder no longer uses. Such recalls share a renewal, unless a change waits for one.
    pub fn defer_recall(&mut self, id: LeaseHolder, file: FileId) {
        if let Some((holder, lease)) = self.get_holder_and_lease(id, file) {
            holder.queue_recall(file, lease);
        }
    }

    /// Returns whether `id` now has a lease on what was read of `file` after `start_time`.
    pub fn grant_lease(
        &mut self,
        id: LeaseHolder,
        file: FileId,
        start_time: BootTime,
        now: BootTime,
    ) -> bool {
        if !self.is_unchanged(file, start_time, now) {
            return false;
        }
        let is_full = self.lease_count >= MAX_LEASE_COUNT;
        let limit =
            if is_full { MAX_LEASE_COUNT / self.holders.len().max(1) } else { MAX_HOLDER_LEASE_COUNT };
        let Some(holder) = self.holders.get_mut(&id.number).filter(|_| id.leader_term == self.term) else {
            return false;
        };
        if let Some(lease) = find_lease(&mut self.leases, file, id.number) {
            return lease.recall_deadline.is_none();
        } else if holder.files.len() >= limit.min(MAX_HOLDER_LEASE_COUNT) {
            if holder.awaited_count <= holder.acknowledged_count {
                for file in holder.files.iter().copied().collect::<Vec<_>>() {
                    if let Some(lease) = find_lease(&mut self.leases, file, id.number) {
                        holder.recall_lease(file, lease);
                    }
                }
            }
            return false;
        }
        holder.files.insert(file);
        let leases = self.leases.entry(file).or_insert_with(|| Vec::with_capacity(1));
        let index = leases.partition_point(|lease| lease.holder < id.number);
        leases.insert(
            index,
            Lease {
                holder: id.number,
                recall_deadline: None,
                is_awaited: false,
                session: holder.session,
                grant_count: holder.acknowledged_count,
                suspension: None,
            },
        );
        self.lease_count += 1;
        true
    }

    /// Refuses leases on `files` until [`Self::end_change`].
    pub fn begin_change(&mut self, files: &[FileId]) {
        files.iter().for_each(|&file| self.changes.entry(file).or_default().running_count += 1);
    }

    pub fn end_change(&mut self, files: &[FileId], now: BootTime) {
        for &file in files {
            self.changes.entry(file).and_modify(|changes| {
                (changes.running_count, changes.end_time) = (changes.running_count - 1, now);
                if std::mem::take(&mut changes.needs_cooldown) {
                    changes.cooldown_end = now + CHANGE_COOLDOWN;
                }
            });
        }
    }

    /// Recalls the leases on `files`. Returns the time after which none of the recalled ones can be used.
    pub fn recall_leases(&mut self, files: &[FileId], exemption: Option<Exemption>) -> BootTime {
        self.start_recalls(files, exemption).map_or(BootTime::default(), |(deadline, _)| deadline)
    }

    /// Like [`Self::recall_leases`], with a future that completes before that time can change. It waits only for the
    /// holder of the last deadline: thousands of changes must not each visit thousands of leases after every release.
    pub fn recall_and_watch_leases(
        &mut self,
        files: &[FileId],
        exemption: Option<Exemption>,
    ) -> Option<(BootTime, impl Future<Output = ()> + use<>)> {
        let (deadline, holder) = self.start_recalls(files, exemption)?;
        let signal = self.holders.get(&holder).map(|holder| holder.release_signal.clone());
        Some((deadline, signal.unwrap_or_default().notified_owned()))
    }

    /// Returns the last deadline of the recalled leases, with its holder.
    fn start_recalls(&mut self, files: &[FileId], exemption: Option<Exemption>) -> Option<(BootTime, u64)> {
        let mut last = None;
        let is_exempt = |lease: &Lease| match exemption {
            Some(Exemption::Request(id)) => lease.suspension == Some((id.client, id.number)),
            Some(Exemption::Writer(session)) => lease.session == session,
            None => false,
        };
        for &file in files {
            let mut has_recalled = false;
            for lease in self.leases.get_mut(&file).into_iter().flatten().filter(|lease| !is_exempt(lease)) {
                // Every waiting change repeats this loop, so a recalled lease costs no lookup.
                if !lease.is_awaited
                    && let Some(holder) = self.holders.get_mut(&lease.holder)
                {
                    holder.recall_lease(file, lease);
                }
                if let Some(lease_deadline) = lease.recall_deadline {
                    last = last.max(Some((lease_deadline, lease.holder)));
                    has_recalled = true;
                }
            }
            if has_recalled {
                self.require_cooldown(file);
            }
        }
        last
    }
}

fn find_lease(leases: &mut FxHashMap<FileId, Vec<Lease>>, file: FileId, holder: u64) -> Option<&mut Lease> {
    let leases = leases.get_mut(&file)?;
    let index = leases.binary_search_by_key(&holder, |lease| lease.holder).ok()?;
    Some(&mut leases[index])
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const FILE: FileId = FileId(7);
    const START_TIME: BootTime = BootTime(1);

    fn renew_leases(
        table: &mut LeaseTable,
        holder: Option<LeaseHolder>,
        recall_count: u64,
        now: BootTime,
    ) -> LeaseRenewal {
        let request = RenewLeases { session: SessionId(1), holder, recall_count, is_idle: false };
        table.acknowledge_recalls(&request);
        let holder = table.extend_leases(&request, now);
        table.answer_renewal(holder).unwrap()
    }

    fn create_table() -> (LeaseTable, LeaseHolder) {
        let mut table = LeaseTable::new(1);
        let holder = renew_leases(&mut table, None, 0, START_TIME).holder;
        assert!(table.grant_lease(holder, FILE, START_TIME, START_TIME));
        (table, holder)
    }

    #[test]
    fn a_renewal_without_the_acknowledgement_does_not_delay_a_change() {
        let (mut table, holder) = create_table();
        assert_eq!(table.recall_leases(&[FILE], None), START_TIME + LEASE_DURATION);
        let now = START_TIME + Duration::from_secs(1);
        assert_eq!(renew_leases(&mut table, Some(holder), 0, now).recalled_files, [FILE]);
        assert_eq!(table.recall_leases(&[FILE], None), START_TIME + LEASE_DURATION);
        assert!(!table.grant_lease(holder, FILE, now, now));
        assert_eq!(renew_leases(&mut table, Some(holder), 1, now).recalled_files, []);
        assert_eq!(table.recall_leases(&[FILE], None), BootTime::default());
    }

    #[test]
    fn a_waiting_change_wakes_only_when_its_deadline_can_change() {
        let (mut table, first) = create_table();
        let holders = Vec::from_iter((1..100).map(|index| {
            let now = START_TIME + Duration::from_millis(index);
            let holder = renew_leases(&mut table, None, 0, now).holder;
            assert!(table.grant_lease(holder, FILE, now, now));
            holder
        }));
        let (deadline, release) = table.recall_and_watch_leases(&[FILE], None).unwrap();
        assert_eq!(deadline, START_TIME + Duration::from_millis(99) + LEASE_DURATION);
        let mut release = std::pin::pin!(release);
        for holder in holders {
            assert_eq!(release.as_mut().now_or_never(), None);
            renew_leases(&mut table, Some(holder), 1, START_TIME);
        }
        assert_eq!(release.now_or_never(), Some(()));

        let (deadline, release) = table.recall_and_watch_leases(&[FILE], None).unwrap();
        assert_eq!(deadline, START_TIME + LEASE_DURATION);
        let session = table.get_session(first).unwrap();
        table.remove_session(session);
        assert_eq!(release.now_or_never(), Some(()));
        assert!(table.recall_and_watch_leases(&[FILE], None).is_none());
    }

    #[test]
    fn a_changed_file_gets_no_lease_for_an_older_read() {
        let (mut table, holder) = create_table();
        table.begin_change(&[FILE]);
        assert!(!table.grant_lease(holder, FILE, START_TIME, START_TIME));
        table.end_change(&[FILE], START_TIME);
        for now in [START_TIME + CHANGE_COOLDOWN / 2, START_TIME + CHANGE_COOLDOWN] {
            table.remove_expired_entries(now);
            assert!(!table.grant_lease(holder, FILE, START_TIME, now));
            assert!(table.grant_lease(holder, FILE, now, now));
        }
    }

    #[test]
    fn only_the_suspending_request_skips_the_recall_and_the_cooldown() {
        let (mut table, holder) = create_table();
        let request = RequestId { client: ClientId(1), number: 5, watermark: 0 };
        let run_change = |table: &mut LeaseTable, request| {
            table.begin_change(&[FILE]);
            let waits = table.recall_leases(&[FILE], Some(Exemption::Request(request))) > START_TIME;
            table.end_change(&[FILE], START_TIME);
            (waits, table.is_in_cooldown(FILE, START_TIME))
        };
        table.suspend_lease(holder, 0, FILE, request);
        assert_eq!(run_change(&mut table, request), (false, false));
        assert_eq!(run_change(&mut table, RequestId { number: 6, ..request }), (true, true));

        let now = START_TIME + CHANGE_COOLDOWN;
        assert!(!table.is_in_cooldown(FILE, now));
        renew_leases(&mut table, Some(holder), 1, now);
        assert!(table.grant_lease(holder, FILE, now, now));
        table.suspend_lease(holder, 0, FILE, request);
        assert!(run_change(&mut table, request).0, "a delayed request cannot suspend a later lease");
    }

    #[test]
    fn a_holder_at_its_limit_loses_its_leases_and_starts_again() {
        let (mut table, holder) = create_table();
        let files = (100..).map(FileId);
        let count = files.take_while(|&file| table.grant_lease(holder, file, START_TIME, START_TIME)).count();
        assert_eq!(count + 1, MAX_HOLDER_LEASE_COUNT);
        let recall_count = renew_leases(&mut table, Some(holder), 0, START_TIME).recall_count;
        renew_leases(&mut table, Some(holder), recall_count, START_TIME);
        assert_eq!((table.lease_count, table.leases.len()), (0, 0));
        assert!(table.grant_lease(holder, FILE, START_TIME, START_TIME));
    }
}
