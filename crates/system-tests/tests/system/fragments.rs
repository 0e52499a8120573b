//! A storage server's calls for fragments, on a shard that the test creates.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefs_client::*;
use stripefs_engine::{Change, MemoryStore, ShardChange, Store};
use stripefs_layout::{Epoch, Generation, MIB, ReplicaId, ShardId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::coding::{
    FragmentKey, FreeFragments, FreeSurplusFragment, PutFragment, ReadFragment, ShardIdentity, ShardLoad,
};
use stripefs_protocol::metadata::{GetLayout, MetadataRequest, Problem, ServerRequest};
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{
    CopyPriority, DeleteReplicas, FindAbsentReplicas, FindDamagedReplicas, StorageError, StorageRequest,
};
use stripefs_protocol::{Call, Capability, CapabilityKey, Payload};
use stripefs_rpc::{CallError, Lane, Transport};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const SHARD: ShardId = ShardId(5);

struct ShardTest {
    cluster: Cluster,
    client: Client,
    file: Arc<File>,
    client_link: Arc<Link>,
    location: ReplicaLocation,
    capability: Capability,
    disk: Arc<MemoryStore>,
}

async fn get_read_grant(client: &Client, file: &File) -> stripefs_protocol::metadata::LayoutGrant {
    let (file, mode) = (file.get_id(), AccessMode::Read);
    let call = GetLayout { session: None, file, mode, write_range: None, failures: Vec::new() };
    client.get_administration().call(call).await.unwrap()
}

impl ShardTest {
    /// Creates the shard on the target of the primary of a file's only object.
    async fn start(bandwidth_limit: Option<NonZeroU64>) -> Self {
        let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
            (options.bandwidth_limit, options.scrub_interval) = (bandwidth_limit, Duration::from_secs(20))
        })
        .await;
        let (client, client_link) = cluster.start_client(WaitPolicy::Timeout);
        let (file, captured) = (open_striped(&client, 1).await, Arc::new(Mutex::new(None)));
        let slot = captured.clone();
        client_link.set_interceptor(move |request| {
            if let Request::Storage(StorageRequest::Mutate(write)) = request {
                *slot.lock() = Some(write.access.capability);
            }
            Fault::None
        });
        file.write_at(0, create_data(1, 10)).await.unwrap();
        let primary = get_read_grant(&client, &file).await.routes[0].primary;
        let disk =
            cluster.disks.iter().find(|disk| disk.get_replica_info(primary.replica).is_ok()).unwrap().clone();
        let location = ReplicaLocation { replica: ReplicaId(1_000_000), ..primary };
        let capability = captured.lock().unwrap();
        let test = Self { cluster, client, file, client_link, location, capability, disk };
        test.submit_change(ShardChange::Create(ShardIdentity {
            shard: SHARD,
            file: capability.file,
            group: SHARD,
        }));
        test
    }

    fn submit_change(&self, change: ShardChange) {
        self.disk.submit_change(self.location.replica, Change::Shard(change), Box::new(Result::unwrap));
    }

    fn get_key(&self, index: u8) -> FragmentKey {
        FragmentKey { index, stamp: self.capability.generation, ..FragmentKey::default() }
    }

    fn build_put(&self, index: u8, length: u64) -> PutFragment {
        let (key, data) = (self.get_key(index), Payload::new(create_data(index, length)));
        PutFragment {
            location: self.location,
            capability: Some(self.capability),
            priority: None,
            is_overwrite: false,
            spans_pools: false,
            key,
            data,
        }
    }

    fn build_read(&self, index: u8, range: Range<u32>) -> ReadFragment {
        let key = self.get_key(index);
        ReadFragment {
            location: self.location,
            capability: Some(self.capability),
            priority: None,
            key,
            range,
        }
    }

    async fn send_call<C: Call<Error = StorageError>>(
        &self,
        link: &Arc<Link>,
        call: C,
    ) -> Result<C::Response, StorageError> {
        let transport: Arc<dyn Transport> = link.clone();
        transport.call(self.location.address, Lane::Control, call).await.map_err(|error| match error {
            CallError::Service(error) => error,
            CallError::Rpc(error) => panic!("{error}"),
        })
    }

    async fn call_as_client<C: Call<Error = StorageError>>(
        &self,
        call: C,
    ) -> Result<C::Response, StorageError> {
        self.send_call(&self.client_link, call).await
    }

    async fn call_as_server<C: Call<Error = StorageError>>(
        &self,
        call: C,
    ) -> Result<C::Response, StorageError> {
        self.send_call(&self.cluster.server_links[0], call).await
    }
}

#[tokio::test(start_paused = true)]
async fn fragments_are_stored_read_freed_and_deleted_with_their_shard() {
    let test = ShardTest::start(None).await;
    let (location, priority) = (test.location, Some(CopyPriority::Repair));
    let load = test.call_as_client(test.build_put(1, 5000)).await.unwrap();
    assert_eq!(load, ShardLoad { queued_bytes: 0, available_bytes: test.disk.get_usage().available_bytes });
    test.call_as_server(PutFragment { capability: None, priority, ..test.build_put(2, 300) }).await.unwrap();
    assert_eq!(test.disk.take_snapshot().get_shard_info(location.replica).unwrap().stored_bytes, 5300);
    assert_eq!(test.call_as_client(test.build_read(2, 100..300)).await.unwrap().data, create_data(2, 200));
    let copy = ReadFragment { capability: None, priority, ..test.build_read(1, 0..5000) };
    assert_eq!(test.call_as_server(copy).await.unwrap().data, create_data(1, 5000));

    test.call_as_server(FreeFragments {
        parts: Vec::new(),
        location,
        keys: vec![test.get_key(1), test.get_key(9)],
    })
    .await
    .unwrap();
    assert_eq!(test.call_as_client(test.build_read(1, 0..1)).await, Err(StorageError::MissingFragment));
    let (target, replicas) = (location.target, vec![location.replica]);
    let search = FindAbsentReplicas { target, replicas: replicas.clone() };
    assert_eq!(test.call_as_server(search.clone()).await.unwrap(), []);
    test.call_as_server(DeleteReplicas { target, replicas: replicas.clone(), epoch: Epoch(1) })
        .await
        .unwrap();
    assert_eq!(test.call_as_server(search).await.unwrap(), replicas);
    let missing = StorageError::MissingReplica(location.replica);
    assert_eq!(test.call_as_client(test.build_put(3, 10)).await, Err(missing.clone()));
    assert_eq!(test.call_as_client(test.build_read(2, 0..1)).await, Err(missing));
}

#[tokio::test(start_paused = true)]
async fn calls_without_the_right_capability_or_role_are_denied() {
    let test = ShardTest::start(None).await;
    test.call_as_client(test.build_put(1, 10)).await.unwrap();
    let other = test.client.open_path(ROOT, "/other", &OpenOptions::for_creating(0o644)).await.unwrap();
    let Capability { file, generation, mode, .. } = test.capability;
    let forged = CapabilityKey([0; 32]).sign_capability(file, generation, mode);
    let foreign = get_read_grant(&test.client, &other).await.capability;
    let read_only = Some(get_read_grant(&test.client, &test.file).await.capability);
    let denied = Err(StorageError::PermissionDenied);
    for capability in [None, Some(forged), Some(foreign), read_only] {
        assert_eq!(
            test.call_as_client(PutFragment { capability, ..test.build_put(2, 10) }).await.map(drop),
            denied
        );
        let read = test.call_as_client(ReadFragment { capability, ..test.build_read(1, 0..10) }).await;
        assert_eq!(read.map(drop), if capability == read_only { Ok(()) } else { denied.clone() });
    }
    for capability in [forged, foreign].into_iter().chain(read_only) {
        let free = FreeSurplusFragment { location: test.location, capability, key: test.get_key(1) };
        assert_eq!(test.call_as_client(free).await, denied);
    }
    let key = FragmentKey { stamp: generation.get_next(), ..test.get_key(2) };
    let priority = Some(CopyPriority::Repair);
    for put in
        [PutFragment { key, ..test.build_put(2, 10) }, PutFragment { priority, ..test.build_put(2, 10) }]
    {
        assert_eq!(test.call_as_client(put).await.map(drop), denied);
    }
    let free = FreeFragments { parts: Vec::new(), location: test.location, keys: vec![test.get_key(1)] };
    assert_eq!(test.call_as_client(free).await, denied);
    assert_eq!(test.disk.get_shard_info(test.location.replica).unwrap().stored_bytes, 10);
}

#[tokio::test(start_paused = true)]
async fn bad_data_a_full_target_and_the_fence_refuse_a_fragment() {
    let test = ShardTest::start(None).await;
    test.call_as_client(test.build_put(1, 10)).await.unwrap();
    let mut corrupt = test.build_put(2, 10);
    corrupt.data.checksum ^= 1;
    assert_eq!(test.call_as_client(corrupt).await, Err(StorageError::ChecksumMismatch));
    assert!(matches!(test.call_as_client(test.build_put(2, 0)).await, Err(StorageError::InvalidRequest(_))));
    for (start, end) in [(0, 11), (5, 4), (0, u32::MAX)] {
        let result = test.call_as_client(test.build_read(1, start..end)).await;
        assert!(matches!(result, Err(StorageError::InvalidRequest(_))), "{result:?}");
    }
    let fence = Generation(test.capability.generation.0 + 1);
    test.submit_change(ShardChange::RaiseFence(fence));
    assert_eq!(test.call_as_client(test.build_put(2, 10)).await, Err(StorageError::FragmentFenced { fence }));
    test.disk.set_capacity(0);
    assert_eq!(test.call_as_client(test.build_put(2, 10)).await, Err(StorageError::NoSpace));
    assert_eq!(test.call_as_client(test.build_read(1, 0..10)).await.unwrap().data, create_data(1, 10));
}

#[tokio::test(start_paused = true)]
async fn fragments_on_a_limited_link_count_as_load_and_do_not_delay_other_writes() {
    let test = ShardTest::start(NonZeroU64::new(MIB)).await;
    let start_time = Instant::now();
    let puts = join_all((0..8).map(|index| test.call_as_client(test.build_put(index, MIB / 4))));
    let write = async {
        sleep(Duration::from_millis(10)).await;
        test.file.write_at(0, create_data(2, 10)).await.unwrap();
        start_time.elapsed()
    };
    let (loads, write_duration) = tokio::join!(puts, write);
    assert!(write_duration < Duration::from_millis(600), "{write_duration:?}");
    assert!(start_time.elapsed() > Duration::from_millis(1900));
    let queued_counts = loads.into_iter().map(|load| load.unwrap().queued_bytes / (MIB / 4));
    assert!(queued_counts.eq((0..8).rev()));
}

#[tokio::test(start_paused = true)]
async fn a_read_or_the_scrub_reports_a_corrupt_fragment_until_it_is_replaced() {
    for is_read in [true, false] {
        let test = ShardTest::start(None).await;
        let report_count = Arc::new(Mutex::new(0));
        for link in &test.cluster.server_links {
            let report_count = report_count.clone();
            link.set_interceptor(move |request| {
                if let Request::Metadata(MetadataRequest::Server(ServerRequest::ReportProblems(call))) =
                    request
                {
                    let reports = call.reports.iter();
                    *report_count.lock() +=
                        reports.filter(|report| report.problem == Problem::ShardIncomplete(SHARD)).count();
                }
                Fault::None
            });
        }
        test.call_as_client(test.build_put(1, 5000)).await.unwrap();
        assert!(test.disk.corrupt_range(test.location.replica, 100..200));
        if is_read {
            assert_eq!(
                test.call_as_client(test.build_read(1, 50..150)).await,
                Err(StorageError::DataLost(50..150))
            );
        }
        sleep_seconds(if is_read { 5 } else { 50 }).await;
        assert!(*report_count.lock() >= 2);
        let search = FindDamagedReplicas { target: test.location.target, checks_files: false };
        let expected = [(test.location.replica, stripefs_protocol::metadata::DamageState::Damaged)];
        assert_eq!(test.call_as_server(search.clone()).await.unwrap(), expected.into());

        test.call_as_client(test.build_put(1, 5000)).await.unwrap();
        sleep_seconds(40).await;
        assert_eq!(test.call_as_server(search).await.unwrap(), [].into());
    }
}
