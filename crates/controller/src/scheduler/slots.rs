//! Bounds the background work that runs on each target, and admits waiting work by priority.
//!
//! A file takes its slots on all of its targets at once, so while it waits for one target it holds up no
//! work on others. Less urgent work does not count against it, and each priority keeps one slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_layout::TargetId;
use stripefs_protocol::storage::CopyPriority;
use tokio::sync::oneshot;

/// Copying a small file costs round trips rather than bandwidth, so up to this many share a slot.
const SMALL_FILES_PER_SLOT: usize = 64;
/// The concurrent calls without file data that share a slot. A shard lists this many objects at once.
const CALLS_PER_SLOT: usize = 16;
/// A small file counts once for each of these bytes. A saturated link or CPU divides itself by the bytes in flight.
const SMALL_FILE_UNIT_BYTES: u64 = 16 << 10;
/// The targets of a wide file may never be free at once. After this many attempts it may double their load.
const MAX_MISS_COUNT: u32 = 8;

/// What a file's work puts on each of its targets. The variants differ in duration by orders of magnitude, so each has
/// slots of its own.
#[derive(Clone, Copy, Debug)]
pub enum Load {
    LargeCopy,
    SmallCopy {
        size: u64,
    },
    /// A new epoch or generation.
    Configuration,
    /// A shard's comparison with the references of `object_count` objects.
    Listing {
        object_count: usize,
    },
}

impl Load {
    fn get_index(self) -> usize {
        match self {
            Self::LargeCopy => 0,
            Self::SmallCopy { .. } => 1,
            Self::Configuration => 2,
            Self::Listing { .. } => 3,
        }
    }

    fn get_units_per_slot(self) -> usize {
        match self {
            Self::LargeCopy => 1,
            Self::SmallCopy { .. } => SMALL_FILES_PER_SLOT,
            Self::Configuration | Self::Listing { .. } => CALLS_PER_SLOT,
        }
    }

    fn count_units(self) -> usize {
        let unit_count = match self {
            Self::LargeCopy | Self::Configuration => 1,
            Self::SmallCopy { size } => (size / SMALL_FILE_UNIT_BYTES) as usize,
            Self::Listing { object_count } => object_count,
        };
        unit_count.clamp(1, self.get_units_per_slot())
    }
}

#[derive(Clone, Debug)]
pub struct SlotRequest {
    pub targets: BTreeSet<TargetId>,
    pub priority: CopyPriority,
    pub load: Load,
}

struct Waiter {
    request: SlotRequest,
    miss_count: u32,
    sender: oneshot::Sender<SlotPermit>,
}

#[derive(Default)]
struct Class {
    running_count: usize,
    /// By ticket number. Each waiter is listed under one target that has no free slot for it.
    waiters: BTreeMap<u64, Waiter>,
}

struct Table {
    slot_count: usize,
    last_ticket: u64,
    /// By target, and the index of the load.
    classes: BTreeMap<(TargetId, usize), BTreeMap<CopyPriority, Class>>,
}

impl Table {
    fn get_class(&mut self, target: TargetId, request: &SlotRequest) -> &mut Class {
        self.classes
            .entry((target, request.load.get_index()))
            .or_default()
            .entry(request.priority)
            .or_default()
    }

    fn has_free_slot(&self, target: TargetId, request: &SlotRequest, miss_count: u32) -> bool {
        let Some(classes) = self.classes.get(&(target, request.load.get_index())) else { return true };
        let units_per_slot = request.load.get_units_per_slot();
        let slot_count = self.slot_count * if miss_count < MAX_MISS_COUNT { 1 } else { 2 };
        let running_count: usize =
            classes.range(..=request.priority).map(|(_, class)| class.running_count).sum();
        running_count < slot_count * units_per_slot
            || classes.get(&request.priority).is_none_or(|class| class.running_count < units_per_slot)
    }

    fn take_slots(&mut self, request: &SlotRequest) {
        request
            .targets
            .iter()
            .for_each(|&target| self.get_class(target, request).running_count += request.load.count_units());
    }

    /// Returns the waiter if it now has its slots, and otherwise the target for which it waits.
    fn try_to_admit(&mut self, ticket: u64, waiter: Waiter) -> Result<Waiter, TargetId> {
        let Waiter { request, miss_count, .. } = &waiter;
        let Some(&target) =
            request.targets.iter().find(|&&target| !self.has_free_slot(target, request, *miss_count))
        else {
            self.take_slots(request);
            return Ok(waiter);
        };
        self.get_class(target, &waiter.request).waiters.insert(ticket, waiter);
        Err(target)
    }

    /// Removes the most urgent, then oldest waiter for which one of the targets of `released` has a free slot.
    fn pop_waiter(&mut self, released: &SlotRequest) -> Option<(u64, Waiter)> {
        let load_index = released.load.get_index();
        let heads = released.targets.iter().filter_map(|&target| {
            let classes = self.classes[&(target, load_index)].values();
            let mut heads = classes.filter_map(|class| class.waiters.first_key_value());
            let (&ticket, waiter) =
                heads.find(|(_, waiter)| self.has_free_slot(target, &waiter.request, 0))?;
            Some((waiter.request.priority, ticket, target))
        });
        let (priority, _, target) = heads.min()?;
        self.classes.get_mut(&(target, load_index))?.get_mut(&priority)?.waiters.pop_first()
    }

    /// Returns the waiters that have taken the slots over.
    fn release_slots(&mut self, request: &SlotRequest) -> Vec<Waiter> {
        request
            .targets
            .iter()
            .for_each(|&target| self.get_class(target, request).running_count -= request.load.count_units());
        let mut admitted = Vec::new();
        while let Some((ticket, mut waiter)) = self.pop_waiter(request) {
            waiter.miss_count = waiter.miss_count.saturating_add(1);
            if !waiter.sender.is_closed() {
                admitted.extend(self.try_to_admit(ticket, waiter));
            }
        }
        admitted
    }
}

#[derive(Clone)]
pub struct TargetSlots(Arc<Mutex<Table>>);

/// Releases its slots when it is dropped.
pub struct SlotPermit {
    slots: TargetSlots,
    request: SlotRequest,
}

impl Drop for SlotPermit {
    fn drop(&mut self) {
        let admitted = self.slots.0.lock().release_slots(&self.request);
        admitted.into_iter().for_each(|waiter| self.slots.send_permit(waiter));
    }
}

/// A position in the queue, which is given up when it is dropped.
pub struct SlotTicket {
    slots: TargetSlots,
    request: SlotRequest,
    number: u64,
    receiver: oneshot::Receiver<SlotPermit>,
    /// The first target that had no free slot.
    pub busy_target: Option<TargetId>,
}

impl SlotTicket {
    /// Cancelling the wait keeps the position. Must not be called again after it has returned.
    pub async fn wait_for_permit(&mut self) -> SlotPermit {
        (&mut self.receiver).await.expect("a waiter is kept until it is admitted or its ticket is dropped")
    }

    /// Returns whether at least `count` copies of the same priority wait ahead of this one for one target.
    pub fn is_behind(&self, count: usize) -> bool {
        let mut table = self.slots.0.lock();
        self.request.targets.iter().any(|&target| {
            let waiters = &table.get_class(target, &self.request).waiters;
            waiters.contains_key(&self.number) && waiters.range(..self.number).take(count).count() == count
        })
    }
}

impl Drop for SlotTicket {
    fn drop(&mut self) {
        if self.busy_target.is_some() {
            let mut table = self.slots.0.lock();
            for &target in &self.request.targets {
                table.get_class(target, &self.request).waiters.remove(&self.number);
            }
        }
    }
}

impl TargetSlots {
    pub fn new(slot_count: u16) -> Self {
        let table = Table { slot_count: slot_count.max(1).into(), last_ticket: 0, classes: BTreeMap::new() };
        Self(Arc::new(Mutex::new(table)))
    }

    pub fn request_slots(&self, request: SlotRequest) -> SlotTicket {
        let (sender, receiver) = oneshot::channel();
        let mut table = self.0.lock();
        table.last_ticket += 1;
        let number = table.last_ticket;
        let result = table.try_to_admit(number, Waiter { request: request.clone(), miss_count: 0, sender });
        drop(table);
        let busy_target = result.map(|waiter| self.send_permit(waiter)).err();
        SlotTicket { slots: self.clone(), request, number, receiver, busy_target }
    }

    /// Counts a copy that is already running, even if its targets have no free slot.
    pub fn take_slots(&self, request: SlotRequest) -> SlotPermit {
        self.0.lock().take_slots(&request);
        SlotPermit { slots: self.clone(), request }
    }

    fn send_permit(&self, Waiter { request, sender, .. }: Waiter) {
        _ = sender.send(SlotPermit { slots: self.clone(), request });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use stripefs_protocol::storage::CopyPriority::{Drain, Rebalance, Repair};

    use super::*;

    fn request_slots(slots: &TargetSlots, targets: &[u32], priority: CopyPriority) -> SlotTicket {
        let targets = targets.iter().copied().map(TargetId).collect();
        slots.request_slots(SlotRequest { targets, priority, load: Load::LargeCopy })
    }

    fn poll_ticket(ticket: &mut SlotTicket) -> Option<SlotPermit> {
        ticket.wait_for_permit().now_or_never()
    }

    fn get_permit(slots: &TargetSlots, targets: &[u32], priority: CopyPriority) -> SlotPermit {
        poll_ticket(&mut request_slots(slots, targets, priority)).expect("the targets have free slots")
    }

    #[test]
    fn a_copy_that_waits_for_one_target_blocks_no_other_target() {
        let slots = TargetSlots::new(1);
        let running = get_permit(&slots, &[2], Drain);
        let mut waiting = request_slots(&slots, &[1, 2], Drain);
        assert_eq!(waiting.busy_target, Some(TargetId(2)));
        let other = get_permit(&slots, &[1, 3], Drain);
        drop(running);
        assert!(poll_ticket(&mut waiting).is_none());
        drop(other);
        assert!(poll_ticket(&mut waiting).is_some());
    }

    #[test]
    fn urgent_copies_never_wait_for_others_and_leave_them_one_slot() {
        let slots = TargetSlots::new(2);
        let mut rebalances = vec![get_permit(&slots, &[1], Rebalance), get_permit(&slots, &[1], Rebalance)];
        let mut waiting = request_slots(&slots, &[1], Rebalance);
        let _repairs = [get_permit(&slots, &[1], Repair), get_permit(&slots, &[1], Repair)];
        rebalances.pop();
        assert!(poll_ticket(&mut waiting).is_none());
        rebalances.pop();
        assert!(poll_ticket(&mut waiting).is_some());
    }

    #[test]
    fn the_oldest_waiter_of_any_released_target_is_admitted_first() {
        let slots = TargetSlots::new(1);
        let running = get_permit(&slots, &[1, 2], Drain);
        let mut older = request_slots(&slots, &[2], Drain);
        let _newer = request_slots(&slots, &[1, 2], Drain);
        drop(running);
        assert!(poll_ticket(&mut older).is_some());
    }

    #[test]
    fn small_files_share_a_slot_by_their_size() {
        for (size, expected_count) in [(0, 64), (16 << 10, 64), (256 << 10, 4), (4 << 20, 1)] {
            let slots = TargetSlots::new(1);
            let request = SlotRequest {
                targets: [TargetId(1)].into(),
                priority: Drain,
                load: Load::SmallCopy { size },
            };
            let tickets = [(); 100].map(|()| slots.request_slots(request.clone()));
            assert_eq!(tickets.iter().filter(|ticket| ticket.busy_target.is_none()).count(), expected_count);
        }
    }

    #[test]
    fn a_wide_file_is_not_starved_by_narrow_ones() {
        let slots = TargetSlots::new(1);
        let mut running = [1, 2].map(|target| get_permit(&slots, &[target], Drain));
        let mut wide = request_slots(&slots, &[1, 2], Drain);
        for index in (0..2).cycle().take(MAX_MISS_COUNT as usize - 1) {
            let mut next = request_slots(&slots, &[index as u32 + 1], Drain);
            running[index] = get_permit(&slots, &[10 + index as u32], Drain);
            running[index] = poll_ticket(&mut next).unwrap();
        }
        assert!(poll_ticket(&mut wide).is_none());
        running[1] = get_permit(&slots, &[20], Drain);
        assert!(poll_ticket(&mut wide).is_some());
    }

    #[test]
    fn a_dropped_ticket_leaves_the_queue_and_leaks_no_slot() {
        let slots = TargetSlots::new(1);
        let running = get_permit(&slots, &[1], Drain);
        let [first, second, mut third] = [(); 3].map(|()| request_slots(&slots, &[1], Drain));
        assert!(third.is_behind(2));
        drop(first);
        assert!(!third.is_behind(2));
        drop((running, second));
        assert!(poll_ticket(&mut third).is_some());
    }
}
