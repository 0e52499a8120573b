//! Stops storage servers of an idle cluster, and compares the status with the layouts and the running processes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_client::{Client, Error, FileId, StripingReport};
use stripefs_layout::{Layout, ServerId};
use stripefs_protocol::metadata::{
    ClusterStatus, ListUnreadableFiles, ObjectReport, ReplicaReport, ReplicaRole, ServerState, ServerStatus,
    UnreadableCause,
};

use crate::Violation;
use crate::platform::Host;
use crate::workload::{READ_MASK, ROOT_USER, Workload};

/// A leader that is not new may count a silent server as up for this long.
const DETECTION_TIME: Duration = Duration::from_secs(2);
/// The network can deliver a duplicate of a heartbeat this long after a fault, and so revive a stopped server.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(20);
const COMPARISON_COUNT: usize = 3;

/// Each file with its copy count, its objects and its layout.
type Layouts = Vec<(FileId, u8, Vec<ObjectReport>, Layout)>;

/// What is true while the servers are stopped.
struct Outage {
    stopped: BTreeSet<SocketAddr>,
    /// The file and the servers of each object whose replicas were all on stopped servers before they stopped.
    unavailable_objects: Vec<(FileId, Vec<ServerId>)>,
    /// The files in which that is true of frozen objects only. Their restripe has finished, so no read needs them.
    readable_files: BTreeSet<FileId>,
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
    let outage = Outage::new(stopped, &fetch_layouts(workload, client).await.map_err(convert_error)?);
    tracing::warn!(?indexes, "stopping storage servers to check the status");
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
    indexes.iter().for_each(|&index| cluster.start_storage(index));
    Ok(())
}

async fn fetch_layouts(workload: &Workload, client: &Client) -> Result<Layouts, Error> {
    let mut layouts = Vec::new();
    for file in workload.list_linked_files() {
        if let StripingReport::File { objects, layout, .. } = client.get_striping(file.id).await? {
            layouts.push((file.id, file.copy_count.load(Relaxed), objects, layout));
        }
    }
    Ok(layouts)
}

impl Outage {
    fn new(stopped: BTreeSet<SocketAddr>, layouts: &Layouts) -> Self {
        let (mut unavailable_objects, mut readable_files) = (Vec::new(), BTreeSet::new());
        for (file, _, objects, layout) in layouts {
            for ObjectReport { object, replicas, .. } in objects {
                if !replicas.iter().all(|replica| stopped.contains(&replica.location.address)) {
                    continue;
                }
                if layout.components.iter().any(|component| component.objects.contains(object)) {
                    unavailable_objects
                        .push((*file, replicas.iter().map(|replica| replica.server).collect()));
                } else {
                    readable_files.insert(*file);
                }
            }
        }
        unavailable_objects.iter().for_each(|(file, _)| _ = readable_files.remove(file));
        Self { stopped, unavailable_objects, readable_files }
    }

    /// Proves that the status is right to omit `readable_files`.
    async fn read_files(&self, workload: &Workload, client: &Client) -> Result<(), Error> {
        for file in workload.list_linked_files().iter().filter(|file| self.readable_files.contains(&file.id))
        {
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

    async fn compare_status(&self, workload: &Workload, client: &Client) -> Result<(), Violation> {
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
        let (status, listed_files, layouts) = queries.await.map_err(convert_error)?;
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
        let files =
            Vec::from_iter(BTreeSet::from_iter(self.unavailable_objects.iter().map(|(file, _)| *file)));
        if data.unavailable_file_count != files.len() as u64
            || data.unavailable_files != files
            || listed_files != files
        {
            return report(format!("expected unavailable files {files:?}, listed {listed_files:?}"));
        }
        if data.suspension.is_none() {
            self.read_files(workload, client).await.map_err(convert_error)?;
        }
        // A failover that was never activated can also make a server without data needed.
        let is_needed = |server: &ServerId| data.needed_servers.contains(server);
        if !self.unavailable_objects.iter().all(|(_, holders)| holders.iter().any(is_needed))
            || status.servers.iter().any(|server| is_needed(&server.id) && (server.is_up || files.is_empty()))
        {
            return report(format!("expected a needed server for each of {:?}", self.unavailable_objects));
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
        let objects = layouts.iter().flat_map(|(_, copy_count, objects, _)| {
            objects.iter().filter(|object| {
                object.replicas.iter().filter(is_running_copy).count() < usize::from(*copy_count)
            })
        });
        objects.count() as u64
    }
}
