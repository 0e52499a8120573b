//! The writer and the reader against shards in memory, in virtual time.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use stripefs_layout::{Generation, Geometry, ReplicaId, ShardId, TargetId};
use stripefs_protocol::coding::*;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{StorageError, StorageRequest};
use stripefs_protocol::{Frame, Payload};
use stripefs_rpc::{ReplyTiming, RpcError};
use stripefs_runtime::VirtualEnvironment;
use tokio::time::{Instant, sleep};

use super::*;

const FRAGMENT_LENGTH: usize = 1000;
const LATENCY: Duration = Duration::from_millis(5);
const LINK_WAIT: Duration = Duration::from_millis(2);
const STALL: Duration = Duration::from_secs(600);

pub(crate) fn create_data(length: usize) -> Bytes {
    (0..length as u64)
        .map(|index| (index.wrapping_mul(index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

#[derive(Default)]
struct TargetState {
    fragments: BTreeMap<FragmentKey, Bytes>,
    put_count: usize,
    flows: Vec<Flow>,
    is_down: bool,
    fence: Generation,
    extra_delay: Duration,
    /// Requests are served one at a time.
    service_duration: Duration,
    idle_time: Option<Instant>,
}

#[derive(Default)]
struct Network(Mutex<BTreeMap<TargetId, TargetState>>);

impl Transport for Network {
    fn call_frame(
        &self,
        address: SocketAddr,
        _: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        let mut targets = self.0.lock();
        let target = targets.entry(TargetId(address.port().into())).or_default();
        let reply = match request.decode().unwrap() {
            _ if target.is_down => Err(RpcError::ConnectFailed { address, reason: "injected fault".into() }),
            StorageRequest::PutFragment(PutFragment { key, .. }) if key.stamp < target.fence => {
                Ok(Frame::encode(&Err::<ShardLoad, _>(StorageError::FragmentFenced { fence: target.fence })))
            }
            StorageRequest::PutFragment(PutFragment { key, data, .. }) => {
                target.fragments.insert(key, data.data);
                target.put_count += 1;
                Ok(Frame::encode(&Ok::<_, StorageError>(ShardLoad::default())))
            }
            StorageRequest::ReadFragment(ReadFragment { key, range, .. }) => {
                let data = target.fragments.get(&key).ok_or(StorageError::MissingFragment);
                Ok(Frame::encode(
                    &data.map(|data| Payload::new(data.slice(range.start as usize..range.end as usize))),
                ))
            }
            request => panic!("unexpected {request:?}"),
        };
        let now = Instant::now();
        let end_time = target.idle_time.map_or(now, |time| time.max(now)) + target.service_duration;
        target.idle_time = Some(end_time);
        let delay = LATENCY + target.extra_delay + (end_time - now);
        Box::pin(async move {
            sleep(delay).await;
            reply
        })
    }

    fn transfer_frame(
        &self,
        address: SocketAddr,
        transfer: Transfer,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, RpcError>> {
        self.0.lock().entry(TargetId(address.port().into())).or_default().flows.push(transfer.flow);
        let timing = ReplyTiming { queue_time: LINK_WAIT, hold_time: Duration::ZERO };
        Box::pin(self.call_frame(address, transfer.lane, request).inspect_ok(move |_| timing.set_last()))
    }

    fn send_frame(&self, _: SocketAddr, _: Lane, _: Frame) {}
}

fn get_location(target: u64) -> ReplicaLocation {
    let address = ([127, 0, 0, 1], target as u16).into();
    ReplicaLocation { replica: ReplicaId(target), target: TargetId(target as u32), address }
}

/// Each shard is on the target with its number.
struct Fixture {
    network: Arc<Network>,
    client: ShardClient,
    groups: Vec<CodingGroup>,
}

impl Fixture {
    fn new(data_count: u8, parity_count: u8, group_count: u64) -> Self {
        let geometry = Geometry { data_count, parity_count };
        let shard_count = geometry.get_shard_count() as u64;
        let create_route = |number| ShardRoute {
            shard: ShardId(number),
            location: get_location(number),
            sources: Vec::new(),
            fence: Generation(1),
            is_avoided: false,
            has_avoided_source: false,
            is_lost: false,
        };
        let create_group = |index: u64| CodingGroup {
            geometry,
            shards: (index * shard_count..(index + 1) * shard_count).map(create_route).collect(),
            min_fragment_length: FRAGMENT_LENGTH as u32,
            is_frozen: false,
            spans_pools: false,
        };
        let network = Arc::<Network>::default();
        let client = ShardClient::new(Runtime::new(VirtualEnvironment::new()), network.clone());
        Self { network, client, groups: (0..group_count).map(create_group).collect() }
    }

    fn get_access(&self) -> ShardAccess<'_> {
        ShardAccess {
            object: ObjectId(7),
            groups: &self.groups,
            capability: None,
            priority: None,
            is_overwrite: false,
        }
    }

    fn change_target(&self, shard: ShardId, change: impl FnOnce(&mut TargetState)) {
        change(self.network.0.lock().entry(TargetId(shard.0 as u32)).or_default())
    }

    fn count_puts(&self) -> usize {
        self.network.0.lock().values().map(|target| target.put_count).sum()
    }

    async fn write_data(&self, data: &Bytes) -> Option<ReferenceSlice> {
        self.client.store_data(self.get_access(), Generation(1), data, &mut None).await
    }

    async fn read_range(
        &self,
        slice: &ReferenceSlice,
        range: std::ops::Range<u32>,
    ) -> Result<Bytes, ReadError> {
        self.client.read_slice(self.get_access(), &ReferenceSlice { range, ..slice.clone() }).await
    }
}

fn list_shards(slice: &ReferenceSlice) -> Vec<ShardId> {
    slice.reference.fragments.iter().map(|placement| placement.shard).collect()
}

#[tokio::test(start_paused = true)]
async fn the_length_selects_the_data_count_and_small_data_stays_inline() {
    let fixture = Fixture::new(8, 2, 2);
    assert_eq!(fixture.write_data(&create_data(FRAGMENT_LENGTH * 3 / 2)).await, None);
    for (length, data_count) in [(2000, 2), (5500, 5), (7984, 8), (50_001, 8)] {
        let (data, put_count) = (create_data(length), fixture.count_puts());
        let slice = fixture.write_data(&data).await.unwrap();
        assert_eq!(slice.reference.data_count, data_count);
        assert_eq!(fixture.count_puts() - put_count, usize::from(data_count) + 2);
        assert_eq!(fixture.read_range(&slice, 0..length as u32).await, Ok(data));
    }
}

#[tokio::test(start_paused = true)]
async fn every_range_reads_with_any_two_fragments_missing_down_or_stalled() {
    let faults: [fn(&mut TargetState); 3] = [
        |target| target.fragments.clear(),
        |target| target.is_down = true,
        |target| target.extra_delay = STALL,
    ];
    let data = create_data(4001);
    for (first, second, fault_index) in (0..6)
        .flat_map(|first| (0..first).flat_map(move |second| (0..9).map(move |index| (first, second, index))))
    {
        let fixture = Fixture::new(4, 2, 1);
        let slice = fixture.write_data(&data).await.unwrap();
        fixture.change_target(list_shards(&slice)[first], faults[fault_index % 3]);
        fixture.change_target(list_shards(&slice)[second], faults[fault_index / 3]);
        for range in [0..4001, 0..1, 1000..1002, 999..3500, 1001..2002, 4000..4001] {
            let (expected, start_time) =
                (data.slice(range.start as usize..range.end as usize), Instant::now());
            assert_eq!(fixture.read_range(&slice, range).await, Ok(expected));
            assert!(start_time.elapsed() < STALL / 100);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_is_reported_only_if_too_many_fragments_are_known_to_be_missing() {
    let fixture = Fixture::new(4, 1, 1);
    let slice = fixture.write_data(&create_data(4000)).await.unwrap();
    let shards = list_shards(&slice);
    fixture.change_target(shards[0], |target| target.fragments.clear());
    fixture.change_target(shards[4], |target| target.is_down = true);
    assert_eq!(fixture.read_range(&slice, 0..10).await, Err(ReadError::Unavailable));
    fixture.change_target(shards[4], |target| *target = TargetState::default());
    assert_eq!(fixture.read_range(&slice, 0..10).await, Err(ReadError::Missing));
    assert_eq!(fixture.read_range(&slice, 1000..1010).await, Ok(create_data(1010).slice(1000..)));
}

#[tokio::test(start_paused = true)]
async fn a_write_avoids_a_failed_or_stalled_shard_and_never_has_fewer_fragments() {
    let faults: [fn(&mut TargetState); 2] =
        [|target| target.is_down = true, |target| target.extra_delay = STALL];
    for (fault, failed_count, group_count) in
        faults.into_iter().flat_map(|fault| [(fault, 1, 1), (fault, 2, 2), (fault, 2, 1)])
    {
        let (fixture, data) = (Fixture::new(4, 1, group_count), create_data(4000));
        (0..failed_count).for_each(|number| fixture.change_target(ShardId(number), fault));
        let start_time = Instant::now();
        for slice in join_all((0..20).map(|_| fixture.write_data(&data))).await {
            // With two failed shards in its only group, a write is inline or has a narrower code.
            if failed_count == 2 && group_count == 1 {
                assert!(
                    slice.is_none_or(
                        |slice| (slice.reference.data_count, slice.reference.fragments.len()) == (3, 4)
                    )
                );
                continue;
            }
            let slice = slice.unwrap();
            let shards = std::collections::BTreeSet::from_iter(list_shards(&slice));
            assert!(shards.len() == 5 && shards.iter().all(|shard| shard.0 >= failed_count), "{shards:?}");
            assert_eq!(
                fixture.client.verify_codeword(fixture.get_access(), &slice.reference).await,
                Ok(Vec::new())
            );
        }
        assert!(start_time.elapsed() < STALL / 100);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_fragment_has_another_flow_and_a_codeword_knows_its_link_wait() {
    let (fixture, mut codeword) = (Fixture::new(2, 1, 1), None);
    let data = create_data(2 * FRAGMENT_LENGTH);
    let store = fixture.client.store_data(fixture.get_access(), Generation(1), &data, &mut codeword);
    let shards = list_shards(&store.await.unwrap());
    assert_eq!(codeword.as_ref().unwrap().get_mean_link_wait(), LINK_WAIT);
    let mut groups = fixture.groups.clone();
    groups[0].shards.iter_mut().find(|route| route.shard == shards[0]).unwrap().is_lost = true;
    let access = ShardAccess { groups: &groups, ..fixture.get_access() };
    fixture.client.store_data(access, Generation(1), &data, &mut codeword).await.unwrap();
    let targets = fixture.network.0.lock();
    let mut clients: Vec<_> =
        targets.values().flat_map(|target| &target.flows).map(|flow| flow.client).collect();
    clients.sort();
    assert_eq!(clients, [0, 0, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_group_with_too_few_usable_shards_gets_fewer_data_fragments_and_all_parity() {
    let (mut fixture, data) = (Fixture::new(4, 2, 1), create_data(4000));
    for (index, expected) in [Some((4, 6)), Some((3, 5)), Some((2, 4)), None].into_iter().enumerate() {
        fixture.groups[0].shards[index].is_avoided = true;
        let reference = fixture.write_data(&data).await.map(|slice| slice.reference);
        assert_eq!(reference.map(|reference| (reference.data_count, reference.fragments.len())), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fragment_that_is_sent_again_after_a_fence_is_hedged() {
    let (mut fixture, data, mut codeword) = (Fixture::new(4, 1, 1), create_data(4000), None);
    let first = fixture.client.store_data(fixture.get_access(), Generation(1), &data, &mut codeword).await;
    let used_shards = list_shards(&first.unwrap());
    let spare = (0..6).find(|number| !used_shards.contains(&ShardId(*number))).unwrap();
    let load = load::PendingTransfer::new(&fixture.client, TargetId(spare as u32), load::Direction::Write, 1);
    fixture.change_target(used_shards[0], |target| target.extra_delay = STALL);
    fixture.groups[0].shards[used_shards[0].0 as usize].fence = Generation(2);
    let write = fixture.client.store_data(fixture.get_access(), Generation(2), &data, &mut codeword);
    // The load only ranks the spare last. If it lasted, the spare would be slow too.
    let (second, ()) = tokio::join!(biased; write, async { drop(load) });
    assert_eq!(list_shards(&second.unwrap())[0], ShardId(spare));
}

#[tokio::test(start_paused = true)]
async fn a_failed_hedge_is_replaced_without_another_hedge_delay() {
    let faults: [fn(&mut TargetState); 2] =
        [|target| target.fence = Generation(2), |target| target.is_down = true];
    for (fault, has_healthy_spare) in faults.into_iter().flat_map(|fault| [(fault, true), (fault, false)]) {
        let (fixture, data) = (Fixture::new(6, 1, 1), create_data(2 * FRAGMENT_LENGTH));
        // Ranks the shards by number: shards 0 to 2 get the fragments, and shard 7 is the last spare.
        let create_load = |number| {
            load::PendingTransfer::new(
                &fixture.client,
                TargetId(number),
                load::Direction::Write,
                number.into(),
            )
        };
        let _loads: Vec<_> = (0..8).map(create_load).collect();
        fixture.change_target(ShardId(0), |target| target.extra_delay = STALL);
        (3..8 - u64::from(has_healthy_spare))
            .for_each(|number| fixture.change_target(ShardId(number), fault));
        while fixture.client.loads.lock().take_hedge_credit(FRAGMENT_LENGTH as u64 / 10) {}
        let start_time = Instant::now();
        let shard = fixture.write_data(&data).await.map(|slice| list_shards(&slice)[0]);
        assert_eq!(shard, has_healthy_spare.then_some(ShardId(7)));
        assert!(start_time.elapsed() < 2 * MAX_HEDGE_DELAY, "{:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn saturating_calls_pass_a_slow_shard_even_without_a_spare() {
    const CALLER_COUNT: usize = 200;
    const LOAD_DURATION: Duration = Duration::from_secs(8);
    for is_write in [true, false] {
        let (mut fixture, data) = (Fixture::new(4, 1, 1), create_data(4000));
        fixture.groups[0].shards.pop();
        let slice = fixture.write_data(&data).await.unwrap();
        for (shard, milliseconds) in list_shards(&slice).into_iter().zip([30, 2, 2, 2, 2]) {
            fixture
                .change_target(shard, |target| target.service_duration = Duration::from_millis(milliseconds));
        }
        let end_time = Instant::now() + LOAD_DURATION;
        let run_caller = async |_| {
            let mut durations = Vec::new();
            while let start_time = Instant::now()
                && start_time < end_time
            {
                if is_write {
                    fixture.write_data(&data).await.unwrap();
                } else {
                    assert_eq!(fixture.read_range(&slice, 0..4000).await.unwrap(), data);
                }
                durations.push(start_time.elapsed());
            }
            durations
        };
        let durations = join_all((0..CALLER_COUNT).map(run_caller)).await.concat();
        // The fast shards serve 4,000 calls in that time, and the slow one would hold each for 6 s.
        let (call_count, slowest) = (durations.len(), durations.into_iter().max().unwrap());
        assert!(
            call_count > 3200 && slowest < Duration::from_millis(2500),
            "is_write {is_write}: {call_count} calls, {slowest:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn uniformly_slow_shards_get_no_hedges() {
    let (fixture, data) = (Fixture::new(4, 1, 1), create_data(4000));
    (0..6).for_each(|number| fixture.change_target(ShardId(number), |target| target.extra_delay = STALL));
    assert!(join_all((0..30).map(|_| fixture.write_data(&data))).await.iter().all(Option::is_some));
    assert!(fixture.network.0.lock().values().all(|target| target.put_count == 25));
}

#[tokio::test(start_paused = true)]
async fn a_later_attempt_sends_only_the_fragments_below_a_fence() {
    let (mut fixture, data, mut codeword) = (Fixture::new(4, 1, 1), create_data(4000), None);
    let first = fixture.client.store_data(fixture.get_access(), Generation(1), &data, &mut codeword).await;
    let second = fixture.client.store_data(fixture.get_access(), Generation(2), &data, &mut codeword).await;
    assert_eq!((&second, fixture.count_puts()), (&first, 5));

    let route = &mut fixture.groups[0].shards[list_shards(&first.unwrap())[2].0 as usize];
    (route.sources, route.location, route.fence) = (vec![route.location], get_location(99), Generation(3));
    let third =
        fixture.client.store_data(fixture.get_access(), Generation(3), &data, &mut codeword).await.unwrap();
    let stamps: Vec<_> = third.reference.fragments.iter().map(|placement| placement.stamp.0).collect();
    assert_eq!((stamps, fixture.count_puts()), (vec![1, 1, 3, 1, 1], 6));
    for slice in [second.unwrap(), third] {
        assert_eq!(
            fixture.client.verify_codeword(fixture.get_access(), &slice.reference).await,
            Ok(Vec::new())
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_attempt_replaces_a_fragment_whose_disk_is_lost() {
    let (mut fixture, data, mut codeword) = (Fixture::new(4, 1, 1), create_data(4000), None);
    let first = fixture.client.store_data(fixture.get_access(), Generation(1), &data, &mut codeword).await;
    let lost_shard = list_shards(&first.unwrap())[2];
    fixture.groups[0].shards[lost_shard.0 as usize].is_lost = true;
    let second = fixture.client.store_data(fixture.get_access(), Generation(1), &data, &mut codeword).await;
    assert!(!list_shards(&second.unwrap()).contains(&lost_shard));
    assert_eq!(fixture.count_puts(), 6);
}

#[tokio::test(start_paused = true)]
async fn a_fragment_with_other_bytes_is_found_and_rebuilt() {
    for index in 0..6 {
        let (fixture, data) = (Fixture::new(4, 2, 1), create_data(4003));
        let slice = fixture.write_data(&data).await.unwrap();
        let mut original = Bytes::new();
        fixture.change_target(list_shards(&slice)[usize::from(index)], |target| {
            let stored = target.fragments.values_mut().next().unwrap();
            original = std::mem::replace(stored, vec![1; stored.len()].into());
        });
        let (client, access) = (&fixture.client, fixture.get_access());
        assert_eq!(
            client.verify_codeword(access, &slice.reference).await,
            Ok(vec![(index, ReadError::Missing)])
        );
        assert_eq!(
            client.rebuild_fragment(access, &slice.reference, index).await,
            Ok(Payload::new(original))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn reads_avoid_the_silent_source_of_a_moving_shard() {
    // A stalled disk never answers, and the calls to a paused server fail after a timeout.
    for (delay, is_down) in [(STALL, false), (MAX_HEDGE_DELAY + 2 * MIN_LATENESS, true)] {
        let (mut fixture, data) = (Fixture::new(4, 1, 1), create_data(4000));
        let slice = fixture.write_data(&data).await.unwrap();
        let shard = list_shards(&slice)[0];
        let route = &mut fixture.groups[0].shards[shard.0 as usize];
        (route.sources, route.location, route.fence) =
            (vec![route.location], get_location(99), Generation(2));
        fixture.change_target(shard, |target| (target.extra_delay, target.is_down) = (delay, is_down));
        let start_time = Instant::now();
        for _ in 0..48 {
            assert_eq!(fixture.read_range(&slice, 0..4000).await.unwrap(), data);
        }
        assert!(start_time.elapsed() < 4 * MAX_HEDGE_DELAY, "{delay:?}: {:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_a_stalled_shard_asks_one_that_has_returned() {
    let (fixture, data) = (Fixture::new(4, 1, 1), create_data(4000));
    let slice = fixture.write_data(&data).await.unwrap();
    let shards = list_shards(&slice);
    fixture.change_target(shards[0], |target| target.extra_delay = STALL);
    fixture.change_target(shards[1], |target| target.is_down = true);
    let restart = async {
        sleep(STALL / 100).await;
        fixture.change_target(shards[1], |target| target.is_down = false);
    };
    let start_time = Instant::now();
    assert_eq!(tokio::join!(fixture.read_range(&slice, 0..4000), restart).0, Ok(data));
    assert!(start_time.elapsed() < STALL / 50, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn fragments_that_a_new_generation_has_fenced_are_withdrawn() {
    let (fixture, data, mut codeword) = (Fixture::new(4, 1, 1), create_data(4000), None);
    let routes = &fixture.groups[0].shards;
    routes.iter().for_each(|route| fixture.change_target(route.shard, |target| target.extra_delay = STALL));
    let checksums = FragmentChecksums::default();
    let write = fixture.client.store_data_until_fenced(
        fixture.get_access(),
        Generation(1),
        (&data, &checksums),
        &mut codeword,
        &|_| true,
    );
    assert!(tokio::time::timeout(Duration::from_secs(1), write).await.unwrap().is_none());
    let loads = fixture.client.loads.lock();
    assert!(
        routes
            .iter()
            .all(|route| loads.get_rank(route, fixture.client.runtime.get_boot_time()).queued_bytes == 0)
    );
}
