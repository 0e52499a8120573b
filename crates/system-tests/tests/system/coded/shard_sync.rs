//! A storage server's `SyncShard`, called as the controller would for a move to a location that the test chooses.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::ObjectId;
use stripefs_engine::{Change, FragmentWriter, ShardChange, Store};
use stripefs_layout::{Epoch, Generation, ReplicaId};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{
    FragmentKey, SHARED_OWNER, ShardIdentity, ShardRoute, SyncShard, SyncStatus,
};
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CopyPriority, StorageError, StorageRequest};
use stripefs_protocol::verification::RestoreFragment;
use stripefs_rpc::{CallError, Lane, Transport};

use super::{CodedFile, FRAGMENT_LENGTH, count_requests};
use crate::fixture::*;

const UNIT_COUNT: u64 = 90;

struct SyncTest {
    coded: CodedFile,
    source: ShardRoute,
    destination: ShardRoute,
    call: SyncShard,
}

impl SyncTest {
    async fn start() -> Self {
        Self::start_after(async |_| {}).await
    }

    /// Writes the file, runs `overwrite`, and creates the destination of its first shard on the same target.
    async fn start_after(overwrite: impl AsyncFnOnce(&CodedFile)) -> Self {
        let coded = CodedFile::start(6, 1).await;
        coded.write_units(1, UNIT_COUNT + 1).await;
        overwrite(&coded).await;
        // The truncate raises the generation above every stamp.
        coded.file.set_size(UNIT_COUNT * UNIT).await.unwrap();
        sleep_seconds(5).await;
        let grant = coded.get_grant().await;
        let (mut group, capability) = (grant.groups[0].clone(), grant.capability);
        let source = group.shards[0].clone();
        let location = ReplicaLocation { replica: ReplicaId(0), ..source.location };
        let destination =
            ShardRoute { location, sources: vec![source.location], fence: capability.generation, ..source };
        group.shards[0] = destination.clone();
        let call = SyncShard {
            identity: ShardIdentity { shard: source.shard, file: capability.file, group: source.shard },
            group,
            omits_disks: false,
            create: None,
            capability,
            referring_objects: grant.routes.iter().map(|route| route.object).collect(),
            objects: grant.routes,
            priority: CopyPriority::Drain,
            bandwidth_limit: None,
            duration: Duration::from_secs(10),
        };
        let test = Self { coded, source, destination, call };
        assert_eq!(test.send_call(|_| {}).await.unwrap_err(), StorageError::MissingReplica(location.replica));
        test.send_call(|call| (call.create, call.objects) = (Some(Epoch(u64::MAX)), Vec::new()))
            .await
            .unwrap();
        test
    }

    fn get_link(&self) -> &Arc<Link> {
        &self.coded.cluster.server_links[self.coded.get_server_index(&self.source)]
    }

    async fn send_call(&self, change: impl FnOnce(&mut SyncShard)) -> Result<SyncStatus, StorageError> {
        let (mut call, transport) = (self.call.clone(), self.get_link().clone() as Arc<dyn Transport>);
        change(&mut call);
        transport.call(self.source.location.address, Lane::Control, call).await.map_err(|error| match error {
            CallError::Service(error) => error,
            CallError::Rpc(error) => panic!("{error}"),
        })
    }

    /// Returns the fragments at the location of `route` in the order in which they were stored.
    fn list_fragments(&self, route: &ShardRoute) -> Vec<(FragmentKey, Payload)> {
        let (disk, replica) = (self.coded.get_disk(route).take_snapshot(), route.location.replica);
        let mut fragments = disk.list_fragments(replica, None, None, usize::MAX).unwrap();
        fragments.sort_by_key(|fragment| fragment.offsets.start);
        let keys = fragments.into_iter().map(|fragment| fragment.key);
        keys.map(|key| (key, disk.read_fragment(replica, key, 0..u32::MAX).unwrap())).collect()
    }

    fn list_objects(&self) -> Vec<ObjectId> {
        self.call.objects.iter().map(|route| route.object).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_reads_each_fragment_once_in_the_order_of_the_source() {
    let test = SyncTest::start().await;
    let count_reads =
        count_requests(test.get_link(), |request| matches!(request, StorageRequest::ReadFragment(_)));
    let (status, expected) = (test.send_call(|_| {}).await.unwrap(), test.list_fragments(&test.source));
    assert_eq!((test.list_fragments(&test.destination), count_reads()), (expected.clone(), expected.len()));
    let size = expected.len() as u64 * FRAGMENT_LENGTH;
    assert_eq!(
        (status.synced_objects, status.copied_bytes, status.stored_bytes),
        (test.list_objects(), size, size)
    );
    assert_eq!(
        (test.send_call(|_| {}).await.unwrap().synced_objects, count_reads()),
        (test.list_objects(), 0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_sync_without_a_source_decodes_and_an_unavailable_object_blocks_no_other() {
    let test = SyncTest::start().await;
    let status = test.send_call(|call| {
        call.group.shards[0].sources.clear();
        call.objects[0].primary.address = get_address(99);
    });
    let (status, objects) = (status.await.unwrap(), test.list_objects());
    assert_eq!((&status.unavailable_objects[..], &status.synced_objects[..]), objects.split_at(1));
    let [mut expected, mut actual] =
        [&test.source, &test.destination].map(|route| test.list_fragments(route));
    expected.retain(|(key, _)| key.object != objects[0]);
    [&mut expected, &mut actual].into_iter().for_each(|fragments| fragments.sort_by_key(|(key, _)| *key));
    assert_eq!(actual, expected);
}

#[tokio::test(start_paused = true)]
async fn fragments_count_as_lost_only_after_a_second_attempt_in_which_every_shard_answers() {
    let mut test = SyncTest::start().await;
    test.call.group.shards[0].sources.clear();
    test.call.group.shards[1].location.address = get_address(99);
    for _ in 0..3 {
        let status = test.send_call(|_| {}).await.unwrap();
        assert!(
            status.synced_objects.is_empty() && status.lost_ranges.is_empty() && status.missing_bytes > 0
        );
    }
    test.call.group.shards[1].is_lost = true;
    assert_eq!(test.send_call(|_| {}).await.unwrap().lost_ranges, []);
    let status = test.send_call(|_| {}).await.unwrap();
    let lost_count =
        status.lost_ranges.iter().map(|(_, range)| (range.end - range.start) / UNIT).sum::<u64>();
    let [source_count, stored_count] =
        [&test.source, &test.destination].map(|route| test.list_fragments(route).len());
    assert_eq!(
        (status.synced_objects, lost_count as usize),
        (test.list_objects(), source_count - stored_count)
    );
}

#[tokio::test(start_paused = true)]
async fn a_sync_deletes_only_the_unreferenced_fragments_of_its_objects_below_the_fence() {
    let test = SyncTest::start().await;
    let (fence, objects) = (test.destination.fence, test.list_objects());
    let below_fence = Generation(fence.0 - 1);
    let keys = [(objects[0], below_fence), (objects[0], fence), (objects[1], below_fence)]
        .map(|(object, stamp)| FragmentKey { object, stamp, ..FragmentKey::default() });
    let (disk, replica) = (test.coded.get_disk(&test.destination), test.destination.location.replica);
    for key in keys {
        let put =
            ShardChange::Put { key, writer: FragmentWriter::Sync, data: Payload::new(create_data(1, 10)) };
        disk.submit_change(replica, Change::Shard(put), Box::new(Result::unwrap));
    }
    test.send_call(|call| call.objects.truncate(1)).await.unwrap();
    assert_eq!(keys.map(|key| disk.locate_fragment(replica, key).unwrap().is_some()), [false, true, true]);
    let result = test.send_call(|call| call.group.shards[0].fence = fence.get_next()).await;
    assert!(matches!(result, Err(StorageError::InvalidRequest(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_sync_obeys_its_bandwidth_limit_pauses_without_calls_and_needs_space() {
    let test = SyncTest::start().await;
    let limit = Some(10 * FRAGMENT_LENGTH);
    test.send_call(|call| (call.bandwidth_limit, call.duration) = (limit, Duration::from_secs(1)))
        .await
        .unwrap();
    sleep_seconds(20).await;
    assert!((10..=15).contains(&test.list_fragments(&test.destination).len()));
    let disk = test.coded.get_disk(&test.destination);
    let usage = disk.get_usage();
    disk.set_capacity(usage.stored_bytes + 10 * FRAGMENT_LENGTH);
    assert_eq!(test.send_call(|_| {}).await.unwrap_err(), StorageError::NoSpace);
    disk.set_capacity(usage.capacity_bytes);
    assert_eq!(test.send_call(|_| {}).await.unwrap().synced_objects, test.list_objects());
    // An object whose attempt the lack of space has ended is copied after the others.
    let [copied, expected] = [&test.destination, &test.source].map(|route| {
        let mut fragments = test.list_fragments(route);
        fragments.sort_by_key(|(key, _)| *key);
        fragments
    });
    assert_eq!(copied, expected);
}

#[tokio::test(start_paused = true)]
async fn a_shared_fragment_is_copied_once_and_swept_only_after_all_objects_are_listed() {
    let test = SyncTest::start_after(async |coded| coded.write_records(1).await).await;
    let count_reads =
        count_requests(test.get_link(), |request| matches!(request, StorageRequest::ReadFragment(_)));
    assert!(!test.send_call(|_| {}).await.unwrap().lacks_listings);
    let expected = test.list_fragments(&test.destination);
    assert!(expected.iter().any(|(key, _)| key.object == SHARED_OWNER));
    assert_eq!([count_reads(), test.list_fragments(&test.source).len()], [expected.len(); 2]);

    let (location, key) =
        (test.destination.location, FragmentKey { object: SHARED_OWNER, ..FragmentKey::default() });
    let garbage = RestoreFragment { location, key, data: Payload::new(create_data(1, 1)) };
    (test.get_link().clone() as Arc<dyn Transport>)
        .call(location.address, Lane::Control, garbage)
        .await
        .unwrap();
    for (index, route) in test.call.objects.iter().enumerate().rev() {
        let status = test.send_call(|call| call.objects = vec![*route]).await.unwrap();
        let garbage_count = test.list_fragments(&test.destination).len() - expected.len();
        assert_eq!((status.lacks_listings, garbage_count), (index > 0, index.min(1)));
    }
    assert_eq!(test.list_fragments(&test.destination), expected);
}
