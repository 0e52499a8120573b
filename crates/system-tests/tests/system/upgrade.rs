//! The finalization of an upgrade.

use stripefs_client::{Administration, WaitPolicy};
use stripefs_layout::{ClusterVersion, Epoch, ServerId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::*;
use stripefs_rpc::{CallError, Lane, Role, Transport};

use crate::fixture::*;

async fn start_unfinalized() -> (Cluster, Administration) {
    let options = MetadataOptions { starts_unfinalized: true, ..Default::default() };
    let cluster = Cluster::start_with(options, |_, _| {}).await;
    let administration = cluster.start_client(WaitPolicy::Forever).0.get_administration();
    (cluster, administration)
}

fn get_link(cluster: &Cluster) -> std::sync::Arc<dyn Transport> {
    cluster.create_link(Role::Server, METADATA_HOST)
}

async fn join_with_version(
    cluster: &Cluster,
    version: ClusterVersion,
    incarnation: u64,
    previous_registration: Epoch,
) -> Result<Registration, CallError<MetadataError>> {
    let report = ReportServerVersion { incarnation, version };
    get_link(cluster).call(get_address(METADATA_HOST), Lane::Control, report).await?;
    let server = RegisterServer {
        name: "old".into(),
        incarnation,
        previous_registration,
        // The leader checks that the port answers.
        address: get_address(1),
        failure_domain: "old".into(),
        pool: None,
        disks: vec![(DiskIdentity { disk: 50, durable_counter: 0 }, TargetUsage::default())],
        omitted_targets: Vec::new(),
    };
    let request = JoinCluster {
        server,
        disks: vec![Default::default()],
        final_counters: Vec::new(),
        has_pending_targets: false,
    };
    let registration = get_link(cluster).call(get_address(METADATA_HOST), Lane::Control, request).await?;
    let heartbeat = Heartbeat {
        server: registration.server,
        registration: registration.epoch,
        targets: Vec::new(),
        node_speed: Speed::default(),
        round_trip: Default::default(),
        leader_delay: LeaderDelay::Rare,
        tier_revision: 0,
        evidence: MetadataEvidence::default(),
    };
    get_link(cluster).call(get_address(METADATA_HOST), Lane::Control, heartbeat).await?;
    Ok(registration)
}

fn list_blocking_names(status: &UpgradeStatus) -> Vec<&str> {
    status.list_blocking_nodes().filter_map(|node| node.server_name.as_deref()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_server_that_went_back_blocks_the_finalization_and_is_refused_after_it() {
    let (cluster, administration) = start_unfinalized().await;
    // After this, the leader answers at once, and one heartbeat keeps a server up.
    administration.call(GetUpgradeStatus).await.unwrap();
    let upgraded = join_with_version(&cluster, ClusterVersion::CURRENT, 1, Epoch(0)).await.unwrap();
    assert_eq!(list_blocking_names(&administration.call(GetUpgradeStatus).await.unwrap()), [""; 0]);

    let downgraded = join_with_version(&cluster, ClusterVersion::PREVIOUS, 2, upgraded.epoch).await.unwrap();
    let status = administration.call(FinalizeUpgrade).await.unwrap();
    assert_eq!(list_blocking_names(&status), ["old"]);
    assert_eq!(status.list_blocking_nodes().next().unwrap().version, Some(ClusterVersion::PREVIOUS));
    assert_eq!(administration.call(GetClusterVersion).await.unwrap(), ClusterVersion::PREVIOUS);

    let servers: Vec<ServerId> = vec![downgraded.server];
    administration.call(SetServerState { servers, state: ServerState::Removed }).await.unwrap();
    assert!(administration.call(FinalizeUpgrade).await.unwrap().is_finalized());
    let error = join_with_version(&cluster, ClusterVersion::PREVIOUS, 3, downgraded.epoch).await.unwrap_err();
    assert!(error.to_string().contains("install the release that the other servers run"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_client_without_a_report_is_listed_as_outdated_and_blocks_nothing() {
    let (cluster, administration) = start_unfinalized().await;
    let (_file, _) = cluster.open_file().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Version(_)) => Fault::Delay(std::time::Duration::from_secs(3600)),
        _ => Fault::None,
    });
    let old_file = open_striped(&client, 1).await;
    sleep_seconds(2).await;
    let status = administration.call(FinalizeUpgrade).await.unwrap();
    assert!(status.is_finalized());
    let versions: Vec<_> = status.clients.iter().map(|client| client.version).collect();
    assert_eq!(versions, [Some(ClusterVersion::CURRENT), Some(ClusterVersion::UNREPORTED)]);
    old_file.write_at(0, create_data(1, 10)).await.unwrap();
    assert_eq!(read_runs(&old_file).await, [(1, 10)]);
}
