//! Reads a coded file's live references and stored fragments directly from the metadata state and the disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stripefs_controller_state::record::tables::FILES;
use stripefs_controller_state::record::{FileRecord, ObjectRecord};
use stripefs_engine::Store;
use stripefs_layout::{FileId, MAX_FILE_SIZE, ObjectId, ReplicaId, ShardId};
use stripefs_protocol::coding::{CodewordId, FragmentKey, Reference, ReferenceSlice};
use stripefs_protocol::metadata::DiskHealth;

use crate::cluster::Cluster;
use crate::platform::Disk;

/// One location of a shard.
pub(crate) struct StoredShard {
    pub disk: Arc<Disk>,
    pub replica: ReplicaId,
    pub keys: BTreeSet<FragmentKey>,
}

#[derive(Default)]
pub(crate) struct CodedFile {
    pub id: FileId,
    /// The locations that the layout lists and that exist.
    pub shards: BTreeMap<ShardId, Vec<StoredShard>>,
    /// Of each shard's group.
    pub parity_counts: BTreeMap<ShardId, usize>,
    pub references: BTreeMap<(ObjectId, CodewordId), Arc<Reference>>,
    /// The file bytes that `references` hold.
    pub live_bytes: u64,
    /// `references` omits some object, because no complete replica has committed all of its entries.
    pub has_unsettled_object: bool,
}

impl Cluster {
    /// A failed disk answers no read, but has its data again after a restart, so a snapshot replaces it.
    fn list_disks(&self) -> Vec<Arc<Disk>> {
        let make_readable = |disk: &Arc<Disk>| match disk.get_health() {
            DiskHealth::Failed => Disk::new(disk.store.take_snapshot(), disk.host, self.observer.clone()),
            _ => disk.clone(),
        };
        let (machines, clones) = (self.machines.lock(), self.clones.lock());
        let serving_machines = machines.iter().enumerate().map(|(index, machine)| match clones.get(&index) {
            Some((host, clone)) if self.serving_hosts.lock().contains(host) => clone,
            _ => machine,
        });
        serving_machines.flat_map(|machine| &machine.disks).map(make_readable).collect()
    }

    pub fn list_file_records(&self) -> BTreeMap<FileId, FileRecord> {
        let rows = FILES.scan_rows(&*self.consensus.get_view(), &(), None, usize::MAX);
        rows.expect("a state in memory is readable").into_iter().collect()
    }

    pub fn list_coded_files(&self) -> Vec<CodedFile> {
        let (disks, mut records) = (self.list_disks(), self.list_file_records());
        records.retain(|_, record| !record.striping.groups.is_empty());
        records.iter().map(|(id, record)| CodedFile::load(*id, record, &disks)).collect()
    }
}

impl CodedFile {
    fn load(id: FileId, record: &FileRecord, disks: &[Arc<Disk>]) -> Self {
        let mut file = Self { id, ..Self::default() };
        for (group, shard) in record.list_live_shards() {
            file.parity_counts.insert(shard.id, group.geometry.parity_count.into());
            let locations = shard.list_locations().filter_map(|location| load_shard(location.replica, disks));
            file.shards.insert(shard.id, locations.collect());
        }
        let is_read = |object: &&ObjectRecord| object.freeze.is_none() || record.are_frozen_objects_read();
        for object in record.objects.iter().filter(is_read) {
            let slices = list_live_slices(object, disks);
            file.has_unsettled_object |= slices.is_none();
            for slice in slices.unwrap_or_default() {
                file.live_bytes += slice.range.len() as u64;
                file.references.insert((object.id, slice.reference.codeword), slice.reference);
            }
        }
        file
    }
}

pub(super) fn load_shard(replica: ReplicaId, disks: &[Arc<Disk>]) -> Option<StoredShard> {
    disks.iter().find_map(|disk| {
        let fragments = disk.list_fragments(replica, None, None, usize::MAX).ok()?;
        Some(StoredShard {
            disk: disk.clone(),
            replica,
            keys: fragments.iter().map(|fragment| fragment.key).collect(),
        })
    })
}

/// A crash can lose the record that an entry has committed, so an entry in any tail may have freed a codeword.
fn list_live_slices(object: &ObjectRecord, disks: &[Arc<Disk>]) -> Option<Vec<ReferenceSlice>> {
    let load_replica = |id| disks.iter().find_map(|disk| Some((id, disk, disk.load_replica(id).ok()?)));
    let replicas: Vec<_> = object.replicas.iter().filter_map(|replica| load_replica(replica.id)).collect();
    let last_sequence = replicas.iter().map(|(.., state)| state.get_last_sequence()).max()?;
    let (id, disk, _) = replicas
        .iter()
        .find(|(.., state)| state.is_complete() && state.committed.sequence == last_sequence)?;
    let (ranges, _) = disk.map_range(*id, 0..MAX_FILE_SIZE, usize::MAX).ok()?;
    Some(ranges.into_iter().filter_map(|range| range.reference).collect())
}
