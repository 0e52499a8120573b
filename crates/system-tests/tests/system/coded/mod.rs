//! Files whose large writes are erasure-coded.

mod fills;
mod frees;
mod group_commit;
mod placement;
mod reads;
mod repack;
mod shard_sync;
mod surplus;
mod verification;
mod width;
mod writes;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use stripefs_client::*;
use stripefs_engine::{MemoryStore, Store};
use stripefs_layout::{Coding, Geometry, ShardId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::coding::{ListReferences, ReferenceSlice, ShardRoute};
use stripefs_protocol::metadata::{GetLayout, LayoutGrant};
use stripefs_protocol::storage::{ObjectAccess, StorageRequest};
use stripefs_rpc::{Lane, Transport};

use crate::fixture::*;

/// A stripe unit is one codeword of four data fragments.
pub const FRAGMENT_LENGTH: u64 = UNIT / 4;

/// A cluster with an administrator who has `/file` open. The file is coded, and has three stripes of `UNIT` bytes.
pub struct CodedFile {
    pub cluster: Cluster,
    pub client: Client,
    pub link: Arc<Link>,
    pub file: Arc<File>,
}

/// Returns bytes that differ between fragments and between seeds.
pub fn create_pattern(seed: u64, length: u64) -> Bytes {
    let get_byte = |index: u64| {
        let value = (index + (seed << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 56) as u8
    };
    (0..length).map(get_byte).collect()
}

/// Returns a function that counts the requests on `link` that `is_counted` has accepted since its last call.
pub fn count_requests(link: &Link, is_counted: fn(&StorageRequest) -> bool) -> impl Fn() -> usize + use<> {
    let count = Arc::new(AtomicUsize::new(0));
    let shared_count = count.clone();
    link.set_interceptor(move |request| {
        if matches!(request, Request::Storage(request) if is_counted(request)) {
            shared_count.fetch_add(1, Ordering::Relaxed);
        }
        Fault::None
    });
    move || count.swap(0, Ordering::Relaxed)
}

impl CodedFile {
    /// The code has four data fragments.
    pub async fn start(server_count: u8, parity_count: u8) -> Self {
        let mut options = MetadataOptions::default();
        options.controller.coding.min_fragment_length = FRAGMENT_LENGTH as u32;
        options.controller.coding.inline_length = 0;
        let cluster = Cluster::start_sized(server_count, options, |_, _| {}).await;
        let (client, link) = cluster.start_client(WaitPolicy::Timeout);
        let striping = Some(Striping {
            coding: Coding::Fixed(Geometry { data_count: 4, parity_count }),
            copy_count: parity_count + 1,
            ..Striping::new(UNIT, StripeCount::AtMost(3))
        });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        let file = Arc::new(client.open_path(ROOT, "/file", &options).await.unwrap());
        Self { cluster, client, link, file }
    }

    /// Writes `unit_count` codewords from offset 0, and returns their data.
    pub async fn write_units(&self, seed: u64, unit_count: u64) -> Bytes {
        let data = create_pattern(seed, unit_count * UNIT);
        self.file.write_at(0, data.clone()).await.unwrap();
        assert!(self.count_coded_bytes().await >= unit_count * UNIT, "a write was not coded");
        data
    }

    pub async fn get_grant(&self) -> LayoutGrant {
        let (file, mode) = (self.file.get_id(), AccessMode::Read);
        let call = GetLayout { session: None, file, mode, write_range: None, failures: Vec::new() };
        self.client.get_administration().call(call).await.unwrap()
    }

    pub async fn list_shards(&self) -> Vec<ShardRoute> {
        self.get_grant().await.groups.into_iter().flat_map(|group| group.shards).collect()
    }

    pub async fn get_shard(&self, shard: ShardId) -> ShardRoute {
        self.list_shards().await.into_iter().find(|route| route.shard == shard).unwrap()
    }

    /// Returns the index in `cluster.disks` of the shard's location.
    pub fn get_server_index(&self, route: &ShardRoute) -> usize {
        (1..).position(|host| get_address(host) == route.location.address).unwrap()
    }

    pub fn get_disk(&self, route: &ShardRoute) -> &Arc<MemoryStore> {
        &self.cluster.disks[self.get_server_index(route)]
    }

    /// Returns the live references by file offset, each with its object.
    pub async fn list_references(&self) -> Vec<(u64, ObjectId, ReferenceSlice)> {
        let (grant, mut references) = (self.get_grant().await, Vec::new());
        let transport: Arc<dyn Transport> = self.link.clone();
        for route in grant.routes {
            let (primary, epoch, capability) = (route.primary, route.epoch, grant.capability);
            let access = ObjectAccess { target: primary.target, replica: primary.replica, epoch, capability };
            let call = ListReferences { access, shard: None, offset: 0 };
            let page = transport.call(primary.address, Lane::Control, call).await.unwrap();
            references.extend(page.slices.into_iter().map(|(offset, slice)| (offset, route.object, slice)));
        }
        references.sort_by_key(|reference| reference.0);
        references
    }

    pub async fn count_coded_bytes(&self) -> u64 {
        self.list_references().await.iter().map(|(_, _, slice)| slice.range.len() as u64).sum()
    }

    pub fn count_stored_bytes(&self) -> u64 {
        self.cluster.disks.iter().map(|disk| disk.get_usage().stored_bytes).sum()
    }

    /// Reads the file through a new client.
    pub async fn assert_content(&self, expected: &[u8]) {
        let content = self.cluster.open_file().await.0.read_at(0, usize::MAX).await.unwrap();
        let wrong_offset = content.iter().zip(expected).position(|(actual, expected)| actual != expected);
        assert_eq!((content.len(), wrong_offset), (expected.len(), None));
    }
}
