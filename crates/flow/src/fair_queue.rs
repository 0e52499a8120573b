//! A weighted fair queue: by class, then job, then client, then file.
//!
//! Each level is self-clocked: it serves the member whose next item would finish first if all were served at once. So a
//! small item of an idle flow, such as a reference or an activation, passes all bulk data.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use rustc_hash::FxHashMap;
use stripefs_protocol::metadata::JobShare;

use crate::{Class, Flow};

/// What an item costs in addition to its size.
const ITEM_OVERHEAD_BYTES: u64 = 1024;

trait Queue: Default {
    type Item;
    fn push_item(&mut self, flow: Flow, cost: u64, item: Self::Item);
    fn peek_item(&self) -> Option<&(u64, Self::Item)>;
    fn pop_item(&mut self) -> Option<(u64, Self::Item)>;
}

impl<T> Queue for VecDeque<(u64, T)> {
    type Item = T;

    fn push_item(&mut self, _: Flow, cost: u64, item: T) {
        self.push_back((cost, item));
    }

    fn peek_item(&self) -> Option<&(u64, T)> {
        self.front()
    }

    fn pop_item(&mut self) -> Option<(u64, T)> {
        self.pop_front()
    }
}

trait Key: Copy + Eq + Hash {
    fn from_flow(flow: Flow) -> Self;

    fn scale_cost(self, cost: u64) -> u64 {
        cost
    }
}

impl Key for Class {
    fn from_flow(flow: Flow) -> Self {
        flow.class
    }

    fn scale_cost(self, cost: u64) -> u64 {
        cost / self.get_weight()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum JobKey {
    Job(JobShare),
    Client(u64),
}

impl Key for JobKey {
    fn from_flow(flow: Flow) -> Self {
        flow.job.map_or(Self::Client(flow.client), Self::Job)
    }

    fn scale_cost(self, cost: u64) -> u64 {
        match self {
            Self::Job(JobShare { weight, .. }) => {
                cost * u64::from(JobShare::DEFAULT_WEIGHT) / u64::from(weight.clamp(1, JobShare::MAX_WEIGHT))
            }
            Self::Client(_) => cost,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ClientKey(u64);

impl Key for ClientKey {
    fn from_flow(flow: Flow) -> Self {
        Self(flow.client)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct FileKey(u64);

impl Key for FileKey {
    fn from_flow(flow: Flow) -> Self {
        Self(flow.file)
    }
}

/// A virtual finish time, and a number that orders equal ones by arrival.
type Position = (u64, u64);

#[derive(Default)]
struct Member<Q> {
    queue: Q,
    start_time: u64,
    position: Position,
    /// Exceeds that of `position` while a small item has passed a larger one of this member.
    max_finish_time: u64,
}

struct Level<K, Q> {
    /// None is empty.
    members: FxHashMap<K, Member<Q>>,
    schedule: BTreeMap<Position, K>,
    virtual_time: u64,
    scheduled_count: u64,
}

impl<K, Q> Default for Level<K, Q> {
    fn default() -> Self {
        Self { members: FxHashMap::default(), schedule: BTreeMap::new(), virtual_time: 0, scheduled_count: 0 }
    }
}

impl<K: Key, Q: Queue> Level<K, Q> {
    /// Follows every change of the member `key`.
    fn schedule_member(&mut self, key: K) {
        let Some(member) = self.members.get_mut(&key) else { return };
        let finish_time = member.queue.peek_item().map(|(cost, _)| member.start_time + key.scale_cost(*cost));
        if finish_time == Some(member.position.0) {
            return;
        }
        self.schedule.remove(&member.position);
        let Some(finish_time) = finish_time else { return drop(self.members.remove(&key)) };
        self.scheduled_count += 1;
        member.max_finish_time = member.max_finish_time.max(finish_time);
        member.position = (finish_time, self.scheduled_count);
        self.schedule.insert(member.position, key);
    }

    fn pop_eligible(&mut self, is_eligible: impl Fn(K) -> bool) -> Option<(u64, Q::Item)> {
        let key = self.schedule.values().copied().find(|key| is_eligible(*key))?;
        let member = self.members.get_mut(&key)?;
        let item = member.queue.pop_item();
        self.virtual_time = self.virtual_time.max(member.position.0);
        // The item that was passed keeps the time that it has waited.
        let has_passed_item = member.max_finish_time >= self.virtual_time;
        member.start_time = if has_passed_item { member.position.0 } else { self.virtual_time };
        self.schedule_member(key);
        item
    }
}

impl<K: Key, Q: Queue> Queue for Level<K, Q> {
    type Item = Q::Item;

    fn push_item(&mut self, flow: Flow, cost: u64, item: Q::Item) {
        let (key, start_time) = (K::from_flow(flow), self.virtual_time);
        let member = self.members.entry(key).or_insert_with(|| Member { start_time, ..Member::default() });
        member.queue.push_item(flow, cost, item);
        self.schedule_member(key);
    }

    fn peek_item(&self) -> Option<&(u64, Q::Item)> {
        self.members.get(self.schedule.values().next()?)?.queue.peek_item()
    }

    fn pop_item(&mut self) -> Option<(u64, Q::Item)> {
        self.pop_eligible(|_| true)
    }
}

type Files<T> = Level<FileKey, VecDeque<(u64, T)>>;

/// Up to `MAX_UNSORTED_BYTES` leave in order of arrival, which saves sorting a queue that is served all at once.
pub struct FairQueue<T, const MAX_UNSORTED_BYTES: u64 = 0> {
    /// Older than all items in `classes`.
    unsorted: VecDeque<(u64, T)>,
    classes: Level<Class, Level<JobKey, Level<ClientKey, Files<T>>>>,
    size: u64,
}

impl<T, const MAX_UNSORTED_BYTES: u64> Default for FairQueue<T, MAX_UNSORTED_BYTES> {
    fn default() -> Self {
        Self { unsorted: VecDeque::new(), classes: Level::default(), size: 0 }
    }
}

impl<T, const MAX_UNSORTED_BYTES: u64> FairQueue<T, MAX_UNSORTED_BYTES> {
    pub fn is_empty(&self) -> bool {
        self.unsorted.is_empty() && self.classes.members.is_empty()
    }

    /// Returns the sum of the items' sizes.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn push_item(&mut self, flow: Flow, size: u64, item: T) {
        if !self.classes.members.is_empty() || self.size >= MAX_UNSORTED_BYTES {
            return self.push_sorted_item(flow, size, item);
        }
        self.unsorted.push_back((size + ITEM_OVERHEAD_BYTES, item));
        self.size += size;
    }

    /// Lets later items pass `item`, however short the queue is.
    pub fn push_sorted_item(&mut self, flow: Flow, size: u64, item: T) {
        self.classes.push_item(flow, size + ITEM_OVERHEAD_BYTES, item);
        self.size += size;
    }

    /// Returns the item that [`Self::pop_item`] would.
    pub fn peek_item(&self) -> Option<&T> {
        self.unsorted.front().or_else(|| self.classes.peek_item()).map(|(_, item)| item)
    }

    pub fn pop_item(&mut self) -> Option<T> {
        self.pop_eligible(|_| true)
    }

    /// Skips the sorted items of the classes that are not eligible.
    pub(crate) fn pop_eligible(&mut self, is_eligible: impl Fn(Class) -> bool) -> Option<T> {
        let (cost, item) = self.unsorted.pop_front().or_else(|| self.classes.pop_eligible(is_eligible))?;
        self.size -= cost - ITEM_OVERHEAD_BYTES;
        Some(item)
    }

    /// Returns the items in no particular order.
    pub(crate) fn list_items(&self) -> impl Iterator<Item = &T> {
        let jobs = self.classes.members.values().flat_map(|class| class.queue.members.values());
        let clients = jobs.flat_map(|job| job.queue.members.values());
        let files = clients.flat_map(|client| client.queue.members.values());
        self.unsorted.iter().chain(files.flat_map(|file| &file.queue)).map(|(_, item)| item)
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::MIB;

    use super::*;

    fn push_items(queue: &mut FairQueue<Flow>, flow: Flow, count: usize) {
        (0..count).for_each(|_| queue.push_item(flow, MIB, flow));
    }

    #[test]
    fn a_job_gets_its_weight_however_many_clients_it_has() {
        let mut queue = FairQueue::<usize>::default();
        // The last flow has no job.
        let jobs = [(Some(100), 1000), (Some(300), 1), (Some(100), 2), (None, 1)];
        for (index, (weight, client_count)) in jobs.into_iter().enumerate() {
            let subject = stripefs_protocol::metadata::JobSubject::Job(index as u32);
            for number in 0..1000 {
                let flow = Flow::for_client(number % client_count, 0);
                queue.push_item(
                    flow.with_job(weight.map(|weight| JobShare { subject, weight })),
                    1 << 20,
                    index,
                );
            }
        }
        let mut counts = [0; 4];
        (0..600).for_each(|_| counts[queue.pop_item().unwrap()] += 1);
        assert_eq!(counts, [100, 300, 100, 100]);
    }

    #[test]
    fn classes_share_by_weight_then_clients_and_files_equally() {
        let mut queue = FairQueue::default();
        let flows = [
            Flow::for_client(1, 1),
            Flow::for_client(1, 2),
            Flow::for_client(2, 1),
            Flow::new(Class::Drain, 1),
        ];
        // The time for which a flow was idle earns it nothing.
        push_items(&mut queue, flows[0], 500);
        (0..400).for_each(|_| _ = queue.pop_item());
        flows.into_iter().for_each(|flow| push_items(&mut queue, flow, 100));
        let served: Vec<_> = std::iter::from_fn(|| queue.pop_item()).take(120).collect();
        assert_eq!(flows.map(|flow| served.iter().filter(|other| **other == flow).count()), [20, 20, 40, 40]);
    }

    #[test]
    fn a_small_item_passes_the_bulk_data_of_its_own_and_of_other_clients() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|client| push_items(&mut queue, Flow::for_client(client, 1), 3));
        let flow = Flow::for_client(70, 2);
        queue.push_item(flow, 100, flow);
        assert_eq!(queue.pop_item(), Some(flow));
    }

    #[test]
    fn a_stream_of_new_flows_does_not_starve_a_backlog() {
        let mut queue = FairQueue::default();
        push_items(&mut queue, Flow::for_client(0, 0), 10);
        push_items(&mut queue, Flow::for_client(0, 1), 1);
        for file in 2..24 {
            if queue.pop_item().unwrap().file != 0 {
                push_items(&mut queue, Flow::for_client(0, file), 1);
            }
        }
        assert!(queue.list_items().all(|flow| flow.file != 0));
    }

    #[test]
    fn the_items_of_each_flow_keep_their_order() {
        let (mut queue, mut random) = (FairQueue::<_, { 4 * MIB }>::default(), 1_u64);
        let mut expected_sizes: [VecDeque<u64>; 8] = Default::default();
        for _ in 0..100_000 {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            if random >> 63 == 0 {
                let (index, size) = (random >> 60, (random >> 32) % 3 * MIB);
                let class = if index < 4 { Class::Application } else { Class::Scrub };
                expected_sizes[index as usize].push_back(size);
                queue.push_item(
                    Flow { class, job: None, client: index & 1, file: index & 2 },
                    size,
                    (index, size),
                );
            } else if let Some(&(index, size)) = queue.peek_item() {
                assert_eq!(queue.pop_item(), Some((index, size)));
                assert_eq!(expected_sizes[index as usize].pop_front(), Some(size));
            }
            assert_eq!(queue.is_empty(), expected_sizes.iter().all(VecDeque::is_empty));
            assert_eq!(queue.is_empty(), queue.peek_item().is_none());
        }
        assert_eq!(queue.get_size(), expected_sizes.iter().flatten().sum::<u64>());
    }

    #[test]
    fn small_items_of_a_client_do_not_restart_the_wait_of_its_large_one() {
        const LARGE_SIZE: u64 = 256 << 10;
        const OTHER_SIZE: u64 = 32 << 10;
        let mut queue = FairQueue::<u64>::default();
        queue.push_item(Flow::for_client(0, 0), LARGE_SIZE, LARGE_SIZE);
        (0..1000).for_each(|_| queue.push_item(Flow::for_client(1, 0), OTHER_SIZE, OTHER_SIZE));
        let mut preceding_bytes = 0;
        while let Some(size) = queue.pop_item().filter(|size| *size != LARGE_SIZE) {
            preceding_bytes += size;
            if size > 0 {
                queue.push_item(Flow::for_client(0, 1), 0, 0);
            }
        }
        assert!(
            preceding_bytes <= LARGE_SIZE + OTHER_SIZE,
            "{preceding_bytes} bytes of the other client came first"
        );
    }
}
