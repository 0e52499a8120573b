//! Compares the layouts with what the disks hold, once faults and clients have stopped.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_client::{Client, StripingReport};
use stripefs_controller_state::record::tables::SAVED_HISTORY_PARTS;
use stripefs_controller_state::record::{FileRecord, GroupRecord};
use stripefs_engine::Store;
use stripefs_layout::{MAX_FILE_SIZE, ReplicaId};
use stripefs_protocol::metadata::{GetRebalance, ObjectReport, ReplicaRole, ServerState};

use crate::administration::archive::find_leaked_object;
use crate::administration::remove_replaced_servers;
use crate::platform::Disk;
use crate::workload::{TestFile, Workload};

/// Each stored replica, with its server's index and its disk.
type StoredReplicas<'a> = BTreeMap<ReplicaId, (usize, &'a Disk)>;

/// Returns why the cluster is not yet fully redundant, with equal replicas and no leaked ones.
pub(crate) async fn check_convergence(workload: &Workload, client: &Client) -> Result<(), String> {
    remove_replaced_servers(&workload.cluster, client).await.map_err(|error| error.to_string())?;
    let status = client.get_administration().get_status().await.map_err(|error| error.to_string())?;
    let data = &status.data;
    let counts = [
        data.degraded_object_count,
        data.retired_replica_count,
        data.queued_migration_count,
        data.running_migration_count,
    ];
    if counts != [0; 4] || !data.damaged_files.is_empty() {
        return Err(format!("the status is {data:?}"));
    }
    let rebalance =
        client.get_administration().call(GetRebalance).await.map_err(|error| error.to_string())?;
    if rebalance.is_running {
        return Err(format!("the rebalance is {rebalance:?}"));
    }
    for server in &status.servers {
        let is_referenced = server.targets.iter().any(|target| target.referenced_replica_count > 0);
        if (server.state != ServerState::Active && is_referenced)
            || (server.state != ServerState::Removed && !server.is_up)
        {
            return Err(format!("the status has {server:?}"));
        }
    }

    if let Some(key) = find_leaked_object(workload) {
        return Err(format!("archive object {key} is leaked"));
    }

    let parts = SAVED_HISTORY_PARTS.scan_rows(&*workload.cluster.consensus.get_view(), &(), None, 1);
    if let Some((key, _)) = parts.expect("a state in memory is readable").first() {
        return Err(format!("part {key:?} of a saved history is leaked"));
    }

    let mut layouts = Vec::new();
    for file in workload.list_linked_files() {
        match client.get_striping(file.id).await {
            Ok(StripingReport::File { objects, .. }) => layouts.push((file, objects)),
            other => return Err(format!("the striping of file {} is {other:?}", file.id)),
        }
    }
    for file in workload.cluster.list_coded_files() {
        file.check_fragment_counts(0)?;
        file.check_garbage()?;
        file.check_fragment_data()?;
    }
    let machines = workload.cluster.machines.lock();
    let mut stored = StoredReplicas::new();
    for (index, machine) in machines.iter().enumerate() {
        for disk in &machine.disks {
            let replicas = disk.list_replicas(None, usize::MAX).map_err(|error| error.to_string())?;
            stored.extend(replicas.iter().map(|stored| (stored.replica, (index, &**disk))));
        }
    }
    let records = workload.cluster.list_file_records();
    for (file, objects) in layouts {
        let record = &records[&file.id];
        check_copy_count(&file, record)?;
        for object in &objects {
            let current = record.find_object(object.object).ok_or("an object was freed during the check")?;
            check_object(object, record.get_object_copy_count(current), &mut stored)
                .map_err(|reason| format!("file {}: {reason} in {object:?}", file.id))?;
        }
    }
    for (file, record) in &records {
        for group in &record.striping.groups {
            let is_read = !group.is_frozen || record.are_frozen_objects_read();
            check_group(group, is_read, &mut stored)
                .map_err(|reason| format!("file {file}: {reason} in {group:?}"))?;
        }
    }
    stored.first_key_value().map_or(Ok(()), |(replica, (index, _))| {
        Err(format!("replica {replica} is leaked on Storage({index})"))
    })
}

/// A file has the copies that were requested, and more than the parities of its references.
fn check_copy_count(file: &TestFile, record: &FileRecord) -> Result<(), String> {
    let (counts, requested) = (file.copy_counts.lock(), record.get_striping().copy_count);
    let has_enough_copies = record.list_live_shards().all(|(group, _)| {
        let mut objects = record.list_referring_objects(group);
        objects.all(|object| record.get_object_copy_count(object) > group.geometry.parity_count)
    });
    let reference_copy_count = record.striping.geometry.map_or(0, |geometry| geometry.parity_count + 1);
    if (requested == counts.requested || counts.converted.contains(&requested))
        && record.get_copy_count() == requested.max(reference_copy_count)
        && has_enough_copies
    {
        Ok(())
    } else {
        Err(format!("file {} has a wrong copy count in {:?}", file.id, record.striping))
    }
}

/// Removes the shards of `group` from `stored`. A group that is not read only waits to be freed.
fn check_group(group: &GroupRecord, is_read: bool, stored: &mut StoredReplicas) -> Result<(), String> {
    let shards = group.shards.iter().filter_map(|shard| stored.remove(&shard.location.replica));
    let server_indexes: BTreeSet<_> = shards.map(|(server_index, _)| server_index).collect();
    if is_read && server_indexes.len() < group.shards.len() {
        Err("a shard is missing, or two are on one server".into())
    } else if is_read && group.shards.iter().any(|shard| !shard.sources.is_empty()) {
        Err("a shard still has a source".into())
    } else {
        Ok(())
    }
}

/// Removes the replicas of `object` from `stored`.
fn check_object(object: &ObjectReport, copy_count: u8, stored: &mut StoredReplicas) -> Result<(), String> {
    if object.replicas.len() != usize::from(copy_count) {
        return Err(format!("expected {copy_count} replicas"));
    }
    let (mut server_indexes, mut first_content) = (Vec::new(), None);
    for report in &object.replicas {
        let replica = report.location.replica;
        let (server_index, disk) = stored.remove(&replica).ok_or(format!("replica {replica} is missing"))?;
        let describe_error = |error| format!("replica {replica}: {error}");
        let state = disk.load_replica(replica).map_err(describe_error)?;
        if !state.is_complete() || !matches!(report.role, ReplicaRole::Primary | ReplicaRole::Backup) {
            return Err(format!("replica {replica} is incomplete or outside the write set"));
        }
        if server_indexes.contains(&server_index) {
            return Err(format!("two replicas are on Storage({server_index})"));
        }
        server_indexes.push(server_index);
        let mut output = disk.read_range(replica, 0..MAX_FILE_SIZE).map_err(describe_error)?;
        // A copy can split an extent, which changes no byte's reference.
        output.references.dedup_by(|(offset, slice), (previous_offset, previous)| {
            let is_continuation = slice.reference == previous.reference
                && slice.range.start == previous.range.end
                && *offset == *previous_offset + previous.range.len() as u64;
            if is_continuation {
                previous.range.end = slice.range.end;
            }
            is_continuation
        });
        let content = (state.committed, output.data, output.references);
        let first_content = first_content.get_or_insert_with(|| content.clone());
        if *first_content != content {
            return Err(format!("replica {replica} has {content:?}, but the primary has {first_content:?}"));
        }
    }
    Ok(())
}
