//! Stops storage servers of an idle cluster, and compares the status with the layouts and the running processes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use stripefs_client::{Client, Error, FileId, StripingReport};
use stripefs_controller_state::record::FileRecord;
use stripefs_layout::{Generation, Layout, ObjectId, ServerId, TargetId};
use stripefs_protocol::metadata::{
    CheckServerStop, ClusterStatus, GroupReport, ListUnreadableFiles, ObjectReport, ReplicaReport,
    ReplicaRole, ServerState, ServerStatus, ShardReport, ShardState, UnreadableCause,
};

use crate::Violation;
use crate::cluster::Cluster;
use crate::platform::Host;
use crate::workload::{READ_MASK, ROOT_USER, Workload};

/// A leader that is not new may count a silent server as up for this long.
const DETECTION_TIME: Duration = Duration::from_secs(2);
/// The network can deliver a duplicate of a heartbeat this long after a fault, and so revive a stopped server.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(20);
const ACCESS_TIMEOUT: Duration = Duration::from_secs(60);
const COMPARISON_COUNT: usize = 3;

#[derive(PartialEq)]
struct FileLayout {
    file: FileId,
    layout: Layout,
    /// Each with its copy count.
    objects: Vec<(ObjectReport, u8)>,
    /// Only those that are read.
    groups: Vec<GroupReport>,
}

type Layouts = Vec<FileLayout>;

/// What is true while the servers are stopped.
struct Outage {
    /// Each file's objects before the outage. A file whose repack was running then is omitted.
    objects: BTreeSet<ObjectId>,
    /// Each file's generation before the outage. A file whose recode was running then is omitted.
    generations: BTreeMap<FileId, Generation>,
    stopped: BTreeSet<SocketAddr>,
    /// The file and the servers of each object whose replicas were all on stopped servers before they stopped.
    unavailable_objects: Vec<(FileId, Vec<ServerId>)>,
    /// The files with a live reference that has too few fragments on running servers.
    undecodable_files: Vec<FileId>,
    /// The file and the stopped servers of each group with more stopped shards than parities. Its codewords may still
    /// be decodable, which the metadata service cannot know.
    affected_groups: Vec<(FileId, Vec<ServerId>)>,
    /// The files that lack shards, or frozen objects. A finished restripe needs none of those.
    incomplete_files: BTreeSet<FileId>,
}

/// The metadata and the disks at one time, read without asking a server.
struct Snapshot {
    records: BTreeMap<FileId, FileRecord>,
    undecodable_files: Vec<FileId>,
    /// The generation from which each file's last repack has started.
    recode_generations: BTreeMap<FileId, Generation>,
}

impl Snapshot {
    fn new(cluster: &Cluster, stopped: &BTreeSet<SocketAddr>) -> Self {
        let is_running = |host: Host| !stopped.contains(&host.get_address());
        let undecodable =
            cluster.list_coded_files().into_iter().filter(|file| !file.is_decodable(is_running));
        let reports = cluster.list_started_repacks();
        Self {
            recode_generations: reports.iter().map(|report| (report.file, report.old_generation)).collect(),
            records: cluster.list_file_records(),
            undecodable_files: undecodable.map(|file| file.id).collect(),
        }
    }
}

/// Returns the stopped servers of each object and group of `record` that can make a read wait. `servers` has the stopped targets.
fn list_affected_parts(
    record: &FileRecord,
    servers: &BTreeMap<TargetId, ServerId>,
) -> impl Iterator<Item = Vec<ServerId>> {
    let objects =
        record.objects.iter().filter(|object| object.freeze.is_none() || record.are_frozen_objects_read());
    let objects = objects.filter_map(|object| {
        let holders = Vec::from_iter(
            object.replicas.iter().filter_map(|replica| servers.get(&replica.target).copied()),
        );
        let has_running_copy =
            object.list_members().any(|member| member.is_complete && !servers.contains_key(&member.target));
        (!(holders.is_empty() || has_running_copy && object.is_activated)).then_some(holders)
    });
    let groups = record
        .list_groups(false)
        .chain(record.list_groups(true).filter(|_| record.are_frozen_objects_read()));
    objects.chain(groups.filter_map(|group| {
        let shards = group.shards.iter();
        let holders = Vec::from_iter(shards.filter_map(|shard| {
            shard.list_locations().find_map(|location| servers.get(&location.target).copied())
        }));
        (holders.len() > group.geometry.parity_count.into()).then_some(holders)
    }))
}

fn convert_error(error: Error) -> Violation {
    Violation::UnexpectedError(format!("while checking the status: {error:?}"))
}

/// The cluster must have converged.
pub(crate) async fn check_outage_status(workload: &Workload, client: &Client) -> Result<(), Violation> {
    let (cluster, random) = (&workload.cluster, workload.cluster.get_random());
    cluster.executor.sleep(MAX_DUPLICATE_DELAY).await;
    let indexes: BTreeSet<_> =
        (0..random.draw_number(1..=4)).map(|_| random.draw_number(0..cluster.storage_count)).collect();
    let stopped = indexes.iter().map(|&index| Host::Storage(index).get_address()).collect();
    let mut outage =
        Outage::new(cluster, stopped, &fetch_layouts(workload, client).await.map_err(convert_error)?);
    let is_ok_to_stop = outage.is_ok_to_stop(client).await.map_err(convert_error)?;
    tracing::warn!(?indexes, is_ok_to_stop, "stopping storage servers to check the status");
    indexes.iter().for_each(|&index| cluster.crash_host(Host::Storage(index)));
    if random.draw_bool(0.5) {
        cluster.depose_leader();
    } else {
        cluster.executor.sleep(DETECTION_TIME).await;
    }
    for _ in 0..COMPARISON_COUNT {
        outage.compare_status(workload, client).await?;
        cluster.sleep_randomly(10.0..5000.0).await;
    }
    if is_ok_to_stop {
        cluster.recorder.count_event("stopped with permission", indexes.len());
        let access = workload.access_files(client);
        cluster
            .require_progress("reads and writes after ok-to-stop", ACCESS_TIMEOUT, access)
            .await?
            .map_err(convert_error)?;
    }
    indexes.iter().for_each(|&index| cluster.start_storage(index));
    Ok(())
}

async fn fetch_layouts(workload: &Workload, client: &Client) -> Result<Layouts, Error> {
    let mut layouts = Vec::new();
    for file in workload.list_linked_files() {
        if let StripingReport::File { objects, layout, mut groups, copy_count, .. } =
            client.get_striping(file.id).await?
        {
            let record = &workload.cluster.list_file_records()[&file.id];
            let add_copy_count = |report: ObjectReport| {
                let object = record.find_object(report.object);
                (report, object.map_or(copy_count, |object| record.get_object_copy_count(object)))
            };
            let is_retired = |shard: &ShardReport| {
                record.find_shard(shard.shard).is_some_and(|(group, _)| group.is_retired)
            };
            groups.retain(|group| {
                !group.is_frozen || record.are_frozen_objects_read() || group.shards.iter().any(is_retired)
            });
            layouts.push(FileLayout {
                file: file.id,
                layout,
                objects: objects.into_iter().map(add_copy_count).collect(),
                groups,
            });
        }
    }
    Ok(layouts)
}

impl Outage {
    fn new(cluster: &Cluster, stopped: BTreeSet<SocketAddr>, layouts: &Layouts) -> Self {
        let (mut unavailable_objects, mut affected_groups, mut incomplete_files) =
            (Vec::new(), Vec::new(), BTreeSet::new());
        for FileLayout { file, layout, objects, groups } in layouts {
            for group in groups {
                let shards = group.shards.iter().filter(|shard| stopped.contains(&shard.location.address));
                let servers: Vec<_> = shards.map(|shard| shard.server).collect();
                incomplete_files.extend(servers.first().map(|_| *file));
                if servers.len() > group.geometry.parity_count.into() {
                    affected_groups.push((*file, servers));
                }
            }
            for (ObjectReport { object, replicas, .. }, _) in objects {
                if !replicas.iter().all(|replica| stopped.contains(&replica.location.address)) {
                    continue;
                }
                if layout.components.iter().any(|component| component.objects.contains(object)) {
                    unavailable_objects
                        .push((*file, replicas.iter().map(|replica| replica.server).collect()));
                } else {
                    incomplete_files.insert(*file);
                }
            }
        }
        let Snapshot { records, undecodable_files, .. } = Snapshot::new(cluster, &stopped);
        let idle_layouts = layouts.iter().filter(|layout| !records[&layout.file].are_frozen_objects_read());
        let objects = idle_layouts
            .flat_map(|layout| &layout.layout.components)
            .flat_map(|component| component.objects.clone())
            .collect();
        let idle_records = records.iter().filter(|(_, record)| record.get_recode().is_none());
        let generations = idle_records.map(|(file, record)| (*file, record.generation)).collect();
        Self {
            objects,
            generations,
            stopped,
            unavailable_objects,
            undecodable_files,
            affected_groups,
            incomplete_files,
        }
    }

    /// Derives the expectations for the files that an automatic repack has changed from `snapshots`, which are from before
    /// and after the query of `status`. A file must be listed if both require it, and may be if either permits it.
    fn update_repacked_files(&mut self, status: &ClusterStatus, snapshots: [Snapshot; 2]) {
        let stopped = status.servers.iter().filter(|server| self.stopped.contains(&server.address));
        let servers: BTreeMap<_, _> =
            stopped.flat_map(|server| server.targets.iter().map(|target| (target.id, server.id))).collect();
        for (&file, latest) in &snapshots[1].records {
            let is_recoded = |generation| snapshots[1].recode_generations.get(&file) >= Some(generation);
            if latest.list_current_objects().all(|object| self.objects.contains(&object.id))
                && !self.generations.get(&file).is_none_or(is_recoded)
            {
                continue;
            }
            self.incomplete_files.insert(file);
            self.undecodable_files.retain(|other| *other != file);
            let is_undecodable = snapshots.iter().all(|snapshot| snapshot.undecodable_files.contains(&file));
            // A fill may have copied the references of a frozen object.
            self.undecodable_files
                .extend((is_undecodable && !latest.are_frozen_objects_read()).then_some(file));
            self.unavailable_objects.retain(|(other, _)| *other != file);
            self.affected_groups.retain(|(other, _)| *other != file);
            for object in latest.list_current_objects() {
                let holders: Option<Vec<_>> =
                    object.replicas.iter().map(|replica| servers.get(&replica.target).copied()).collect();
                let has_existed = snapshots[0]
                    .records
                    .get(&file)
                    .is_some_and(|record| record.find_object(object.id).is_some());
                self.unavailable_objects
                    .extend(holders.filter(|_| has_existed).map(|holders| (file, holders)));
            }
            for record in snapshots.iter().filter_map(|snapshot| snapshot.records.get(&file)) {
                self.affected_groups
                    .extend(list_affected_parts(record, &servers).map(|holders| (file, holders)));
            }
        }
    }

    async fn is_ok_to_stop(&self, client: &Client) -> Result<bool, Error> {
        let administration = client.get_administration();
        let mut servers = administration.get_status().await?.servers;
        servers
            .retain(|server| server.state != ServerState::Removed && self.stopped.contains(&server.address));
        let mut request =
            CheckServerStop { servers: servers.iter().map(|server| server.id).collect(), after: None };
        loop {
            let check = administration.call(request.clone()).await?;
            if !check.blockers.is_empty() || check.next.is_none() {
                return Ok(check.blockers.is_empty());
            }
            request.after = check.next;
        }
    }

    /// Proves that the status is right to omit the incomplete files other than `unavailable_files`.
    async fn read_files(
        &self,
        workload: &Workload,
        client: &Client,
        unavailable_files: &[FileId],
    ) -> Result<(), Error> {
        let mut files = workload.list_linked_files();
        files
            .retain(|file| self.incomplete_files.contains(&file.id) && !unavailable_files.contains(&file.id));
        for file in &files {
            let handle = client.open_file(&ROOT_USER, file.id, READ_MASK).await?;
            let size = workload.observe_size(file, handle.get_size()).await?;
            workload.read_cells(&handle, file, 0..size + 1).await?;
            handle.close().await?;
        }
        Ok(())
    }

    fn find_wrong_server<'a>(&self, status: &'a ClusterStatus) -> Option<&'a ServerStatus> {
        let mut servers = status.servers.iter().filter(|server| server.state != ServerState::Removed);
        servers.find(|server| server.is_up == self.stopped.contains(&server.address))
    }

    async fn compare_status(&mut self, workload: &Workload, client: &Client) -> Result<(), Violation> {
        let administration = client.get_administration();
        let request = ListUnreadableFiles { cause: UnreadableCause::Unavailable, after: None };
        let queries = async {
            let mut status = administration.get_status().await?;
            let mut layouts = None;
            // A new leader serves no layout while most servers are stopped.
            if status.data.suspension.is_none() && self.find_wrong_server(&status).is_none() {
                let earlier_layouts = fetch_layouts(workload, client).await?;
                status = administration.get_status().await?;
                // A failover or repair between the requests leaves open which layouts the status describes.
                layouts =
                    Some(fetch_layouts(workload, client).await?).filter(|later| *later == earlier_layouts);
            }
            let listed_files = match status.data.suspension {
                None => administration.call(request).await?.files,
                Some(_) => status.data.unavailable_files.clone(),
            };
            Ok((status, listed_files, layouts))
        };
        let earlier = Snapshot::new(&workload.cluster, &self.stopped);
        let (status, listed_files, layouts) = queries.await.map_err(convert_error)?;
        self.update_repacked_files(&status, [earlier, Snapshot::new(&workload.cluster, &self.stopped)]);
        let data = &status.data;
        let report = |expected: String| {
            Err(Violation::WrongStatus(format!(
                "with {:?} stopped, {expected}, but got {data:?}",
                self.stopped
            )))
        };
        if let Some(server) = self.find_wrong_server(&status) {
            return report(format!("expected another is_up in {server:?}"));
        }
        if data.are_counts_outdated {
            return Ok(());
        }
        let required_files =
            self.unavailable_objects.iter().map(|(file, _)| *file).chain(self.undecodable_files.clone());
        let list_expected_files = |reported: &[FileId]| {
            let permitted =
                self.affected_groups.iter().map(|(file, _)| *file).filter(|file| reported.contains(file));
            Vec::from_iter(BTreeSet::from_iter(required_files.clone().chain(permitted)))
        };
        let files = list_expected_files(&data.unavailable_files);
        if data.unavailable_file_count != files.len() as u64
            || data.unavailable_files != files
            || listed_files != list_expected_files(&listed_files)
        {
            return report(format!("expected unavailable files {files:?}, listed {listed_files:?}"));
        }
        if data.suspension.is_none() {
            self.read_files(workload, client, &files).await.map_err(convert_error)?;
        }
        // A failover that was never activated can also make a server without data needed.
        let is_needed = |server: &ServerId| data.needed_servers.contains(server);
        let has_needed_shard = |file: &FileId| {
            self.affected_groups.iter().any(|(other, holders)| other == file && holders.iter().any(is_needed))
        };
        if !self.unavailable_objects.iter().all(|(_, holders)| holders.iter().any(is_needed))
            || !self.undecodable_files.iter().all(has_needed_shard)
            || status.servers.iter().any(|server| is_needed(&server.id) && (server.is_up || files.is_empty()))
        {
            return report(format!(
                "expected a needed server for each of {:?} and {:?}",
                self.unavailable_objects, self.undecodable_files
            ));
        }
        let Some(degraded_count) = layouts.map(|layouts| self.count_degraded_objects(&layouts)) else {
            return Ok(());
        };
        if data.degraded_object_count != degraded_count {
            return report(format!("expected {degraded_count} degraded objects"));
        }
        let kind = if files.is_empty() { "Readable" } else { "Unavailable" };
        workload.cluster.recorder.count_event("compared status", format_args!("{kind}"));
        Ok(())
    }

    fn count_degraded_objects(&self, layouts: &Layouts) -> u64 {
        let is_running_copy = |replica: &&ReplicaReport| {
            replica.is_complete
                && matches!(replica.role, ReplicaRole::Primary | ReplicaRole::Backup)
                && !self.stopped.contains(&replica.location.address)
        };
        let objects = layouts.iter().flat_map(|layout| &layout.objects).filter(|(object, copy_count)| {
            object.replicas.iter().filter(is_running_copy).count() < usize::from(*copy_count)
        });
        let is_missing = |shard: &ShardReport| {
            let mut locations = shard.sources.iter().map(|(source, _)| source).chain([&shard.location]);
            shard.state > ShardState::Moving
                || locations.any(|location| self.stopped.contains(&location.address))
        };
        let groups = layouts
            .iter()
            .flat_map(|layout| &layout.groups)
            .filter(|group| group.shards.iter().any(is_missing));
        (objects.count() + groups.count()) as u64
    }
}
