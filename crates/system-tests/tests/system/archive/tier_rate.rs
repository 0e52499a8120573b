//! Tiers that are slow, distant or partly broken.

use std::num::NonZeroU64;

use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::ConfigureTier;
use stripefs_protocol::timing::SILENCE_TIMEOUT;

use super::*;

impl Fixture {
    /// Archives `count` further files of `SIZE` bytes.
    async fn archive_other_files(&self, count: usize) -> Vec<FileId> {
        let (administration, mut files) = (self.client.get_administration(), Vec::new());
        for index in 0..count {
            let options = OpenOptions::for_creating(0o644);
            let file = self.client.open_path(ROOT, format!("/other{index}"), &options).await.unwrap();
            file.write_at(0, create_data(2, SIZE)).await.unwrap();
            file.close().await.unwrap();
            let id = administration.start_archive_action(file.get_id(), ArchiveAction::Archive, None).await;
            self.wait_for_migration(id.unwrap()).await.unwrap();
            files.push(file.get_id());
        }
        files
    }

    async fn get_outage(&self) -> Option<String> {
        self.client.get_administration().get_status().await.unwrap().tier.unwrap().outage
    }
}

#[tokio::test(start_paused = true)]
async fn releases_fill_a_slow_link_but_leave_a_reader_its_share() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    let files = fixture.archive_other_files(6).await;
    let tier = &fixture.cluster.tier;
    tier.set_bandwidth(NonZeroU64::new(2 * UNIT));
    let (start_time, start_bytes) = (Instant::now(), tier.get_read_bytes());
    for file in files {
        let administration = fixture.client.get_administration();
        administration.start_archive_action(file, ArchiveAction::Release, None).await.unwrap();
    }
    for _ in 0..40 {
        sleep_seconds(1).await;
        assert!(
            start_time.elapsed().as_secs() < 10 || tier.count_transfers() <= 4,
            "{}",
            tier.count_transfers()
        );
    }
    assert!(tier.get_read_bytes() - start_bytes >= 60 * UNIT);
    let read_time = Instant::now();
    assert_eq!(fixture.file.read_at(0, 10).await.unwrap(), create_data(1, 10));
    assert!(read_time.elapsed() < Duration::from_secs(5), "{:?}", read_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_archive_progresses_without_an_outage_if_a_chunk_takes_minutes() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    fixture.file.write_at(0, create_data(3, 10)).await.unwrap();
    let (tier, start_bytes) = (&fixture.cluster.tier, fixture.cluster.tier.get_written_bytes());
    tier.set_bandwidth(NonZeroU64::new(UNIT / 50));
    let id = fixture.start_action(ArchiveAction::Archive).await;
    let request = GetMigrations { ids: vec![id], waits: false };
    for _ in 0..300 {
        sleep_seconds(10).await;
        assert_eq!(fixture.get_outage().await, None);
        if fixture.client.get_administration().call(request.clone()).await.unwrap()[0].phase
            == MigrationPhase::Finished
        {
            return assert!(tier.get_written_bytes() - start_bytes < SIZE * 3 / 2);
        }
    }
    panic!("the archive has not finished in 1.5 times the link's time");
}

#[tokio::test(start_paused = true)]
async fn files_on_silent_servers_delay_no_other_upload() {
    let fixture = Fixture::create_file(Cluster::start_sized(6, Default::default(), |_, _| {}).await).await;
    let (cluster, administration) = (&fixture.cluster, fixture.client.get_administration());
    let mut files = Vec::new();
    for (index, servers) in [[0, 1]; 20].into_iter().chain([[2, 3]; 2]).enumerate() {
        let placement = Placement { servers: servers.map(ServerId).into(), ..Placement::default() };
        let striping = Some(Striping { placement, ..Striping::new(UNIT, StripeCount::AtMost(1)) });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        let file = fixture.client.open_path(ROOT, format!("/other{index}"), &options).await.unwrap();
        file.write_at(0, create_data(2, SIZE)).await.unwrap();
        file.close().await.unwrap();
        files.push(file.get_id());
    }
    fixture.file.close().await.unwrap();
    cluster.wait_until_quiescent().await;
    let measure_archive = async |file| {
        let start_time = Instant::now();
        let id = administration.start_archive_action(file, ArchiveAction::Archive, None).await;
        fixture.wait_for_migration(id.unwrap()).await.unwrap();
        start_time.elapsed()
    };
    let (base_duration, healthy_file) = (measure_archive(files.pop().unwrap()).await, files.pop().unwrap());
    for host in [1, 2] {
        drop(cluster.disconnect_server(get_address(host)));
    }
    for link in cluster.server_links.iter().chain(&cluster.metadata_link) {
        *link.silent_address.lock() = Some(get_address(1));
    }
    for file in files {
        administration.start_archive_action(file, ArchiveAction::Archive, None).await.unwrap();
    }
    sleep_seconds(10).await;

    let duration = measure_archive(healthy_file).await;
    assert!(duration < base_duration + SILENCE_TIMEOUT, "{duration:?} instead of {base_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_tier_with_a_latency_of_seconds_can_be_configured() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    fixture.cluster.tier.set_faults(TierFaults { max_delay: Duration::from_secs(5), ..SLOW_TIER });
    let location = TierLocation::Directory { path: "/moved".into() };
    fixture
        .client
        .get_administration()
        .call(ConfigureTier { location, abandons_copies: false })
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn failing_deletions_are_reported_while_other_requests_succeed() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    fixture.cluster.tier.set_undeletable(true);
    fixture.file.write_at(0, create_data(3, 10)).await.unwrap();
    for _ in 0..20 {
        sleep_seconds(1).await;
        fixture.run_action(ArchiveAction::Archive).await.unwrap();
    }
    assert!(fixture.get_outage().await.unwrap().contains("delet"));
    fixture.cluster.tier.set_undeletable(false);
    wait_until("the outage ends", async || fixture.get_outage().await.is_none()).await;
}
