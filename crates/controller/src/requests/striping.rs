//! Reports a file's objects and shards to users.

use stripefs_controller_state::record::{GroupRecord, ObjectRecord, ShardLocation, ShardRecord};
use stripefs_layout::FileId;
use stripefs_planning::availability::get_shard_state;
use stripefs_planning::cluster::ClusterMap;
use stripefs_protocol::metadata::{
    GroupReport, MetadataError, ObjectReport, ReplicaReport, ReplicaRole, ShardReport, StripingReport,
};
use stripefs_protocol::object::ReplicaLocation;

use crate::Controller;

fn report_group(cluster: &ClusterMap, group: &GroupRecord) -> GroupReport {
    let report_location = |&ShardLocation { replica, target }: &ShardLocation| {
        let address = cluster.get_server(target).record.address;
        (ReplicaLocation { replica, target, address }, cluster.get_server_id(target))
    };
    let report_shard = |shard: &ShardRecord| {
        let (location, server) = report_location(&shard.location);
        ShardReport {
            shard: shard.id,
            location,
            server,
            sources: shard.sources.iter().map(report_location).collect(),
            state: get_shard_state(cluster, group, shard),
            is_idle: shard.is_idle(),
            stored_bytes: shard.stored_bytes,
        }
    };
    GroupReport {
        geometry: group.geometry,
        is_frozen: !group.is_open(),
        shards: group.shards.iter().map(report_shard).collect(),
    }
}

impl Controller {
    pub fn get_striping(&self, file: FileId) -> Result<StripingReport, MetadataError> {
        let record = self.load_file(file)?;
        let cluster = self.cluster.read();
        let report_object = |object: &ObjectRecord| {
            let others = object.replicas.iter().filter(|replica| !object.is_member(replica.id));
            let replicas =
                object.list_members().chain(others).enumerate().map(|(index, replica)| ReplicaReport {
                    location: cluster.get_location(replica),
                    server: cluster.get_server_id(replica.target),
                    role: match index {
                        0 => ReplicaRole::Primary,
                        _ if object.is_member(replica.id) => ReplicaRole::Backup,
                        _ if replica.is_destination() => ReplicaRole::Destination,
                        _ if replica.is_abandoned() => ReplicaRole::Retiring,
                        _ => ReplicaRole::Standby,
                    },
                    is_complete: cluster.is_complete(object, replica) && !cluster.is_lost(replica.target),
                });
            let is_read = object.freeze.is_none() || record.are_frozen_objects_read();
            let copy_count = if is_read { record.get_object_copy_count(object) } else { 0 };
            ObjectReport {
                object: object.id,
                copy_count,
                epoch: object.get_epoch(),
                replicas: replicas.collect(),
            }
        };
        Ok(StripingReport::File {
            striping: record.get_striping().into_owned(),
            generation: record.generation,
            layout: record.get_layout(),
            objects: record.objects.iter().map(report_object).collect(),
            geometry: record.striping.geometry,
            copy_count: record.get_copy_count(),
            groups: record.striping.groups.iter().map(|group| report_group(&cluster, group)).collect(),
            migration: record
                .get_fill()
                .or(record.migration.as_ref())
                .or(record.get_recode())
                .map(|migration| migration.id),
        })
    }
}
