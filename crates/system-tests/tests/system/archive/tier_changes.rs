//! Jobs beside a move of the tier, or a replacement of their copy.

use std::sync::Arc;

use stripefs_archive::{MemoryTier, TierOpener};
use stripefs_protocol::archive::{AccessTier, TierAction, TierLocation};
use stripefs_protocol::metadata::ConfigureTier;
use stripefs_runtime::Runtime;

use super::*;

fn get_new_location() -> TierLocation {
    TierLocation::Directory { path: "/new".into() }
}

impl Fixture {
    /// Also returns the empty tier at the new location.
    async fn start_with_two_tiers() -> (Self, MemoryTier) {
        let mut cluster = Cluster::start().await;
        let (old_tier, new_tier) =
            (cluster.tier.clone(), MemoryTier::new(Runtime::new(cluster.environment.clone())));
        let tiers = [old_tier, new_tier.clone()];
        let opener = TierOpener::from_function(move |location| {
            Arc::new(tiers[usize::from(*location == get_new_location())].clone())
        });
        for index in 0..cluster.disks.len() {
            let disk = cluster.disks[index].take_snapshot();
            cluster.restart_server_with(index, disk, |_, options| options.tier_opener = opener.clone()).await;
        }
        sleep_seconds(10).await;
        (Self::create_file(cluster).await, new_tier)
    }

    fn copy_objects(&self, destination: &MemoryTier) {
        let objects = self.cluster.tier.with_objects(|objects| objects.clone());
        destination.with_objects(|copies| *copies = objects);
    }

    async fn configure_new_tier(&self, abandons_copies: bool) -> Result<()> {
        self.client
            .get_administration()
            .call(ConfigureTier { location: get_new_location(), abandons_copies })
            .await
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_and_reads_wait_while_the_objects_are_moved_away() {
    let (fixture, new_tier) = Fixture::start_with_two_tiers().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    fixture.file.write_at(0, create_data(2, SIZE)).await.unwrap();
    fixture.copy_objects(&new_tier);
    fixture.cluster.tier.with_objects(|objects| objects.clear());
    fixture.start_action(ArchiveAction::Archive).await;
    let release = fixture.start_action(ArchiveAction::Release).await;
    sleep_seconds(30).await;
    assert_eq!(fixture.list_objects(), [""; 0]);
    fixture.configure_new_tier(false).await.unwrap();
    fixture.wait_for_migration(release).await.unwrap();

    let objects = new_tier.with_objects(std::mem::take);
    assert!(fixture.file.read_at(0, 1).await.unwrap_err().is_retryable());
    new_tier.with_objects(|current| *current = objects);
    sleep_seconds(10).await;
    assert_eq!(read_runs(&fixture.file).await, [(2, SIZE)]);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_lacks_a_later_copy_is_refused() {
    let (fixture, new_tier) = Fixture::start_with_two_tiers().await;
    fixture.copy_objects(&new_tier);
    fixture.archive_and_release().await;
    let error = fixture.configure_new_tier(false).await.unwrap_err();
    assert!(error.to_string().contains("/new lacks copy"), "{error}");
    fixture.cluster.tier.set_faults(TierFaults { error_percent: 100, ..TierFaults::default() });
    let error = fixture.configure_new_tier(false).await.unwrap_err();
    assert!(error.to_string().contains("--abandon-copies if it is lost"), "{error}");
    fixture.copy_objects(&new_tier);
    fixture.configure_new_tier(false).await.unwrap();
    fixture.cluster.tier.with_objects(|objects| objects.clear());
    sleep_seconds(1).await;
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_mirror_is_refused_while_the_old_tier_is_not_mounted() {
    let (fixture, new_tier) = Fixture::start_with_two_tiers().await;
    fixture.copy_objects(&new_tier);
    fixture.archive_and_release().await;
    let mut objects = fixture.cluster.tier.with_objects(std::mem::take);
    let error = fixture.configure_new_tier(false).await.unwrap_err();
    assert!(error.to_string().contains("mount that location"), "{error}");
    // The marker shows that the copy is lost in both locations.
    objects.retain(|key, _| key.ends_with("/marker"));
    fixture.cluster.tier.with_objects(|current| *current = objects);
    fixture.configure_new_tier(false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_lacks_a_chunk_is_refused_although_the_old_tier_lacks_another() {
    let (fixture, new_tier) = Fixture::start_with_two_tiers().await;
    fixture.archive_and_release().await;
    fixture.copy_objects(&new_tier);
    let remove_chunk = |tier: &MemoryTier, suffix| {
        tier.with_objects(|objects| objects.retain(|key, _| !key.ends_with(suffix)))
    };
    remove_chunk(&fixture.cluster.tier, "/0");
    remove_chunk(&new_tier, "/1");
    let error = fixture.configure_new_tier(false).await.unwrap_err();
    assert!(error.to_string().contains("/new lacks copy"), "{error}");
    remove_chunk(&fixture.cluster.tier, "/1");
    fixture.configure_new_tier(false).await.unwrap();
}

/// The new location lacks the copy, and the old one is lost, between the verification and the commit.
#[tokio::test(start_paused = true)]
async fn a_release_verifies_its_copy_again_after_a_change_of_the_tier() {
    let (fixture, new_tier) = Fixture::start_with_two_tiers().await;
    fixture.copy_objects(&new_tier);
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    fixture.cluster.metadata_link.as_ref().unwrap().set_interceptor(|request| match request {
        Request::Storage(StorageRequest::AccessTier(AccessTier {
            action: TierAction::UpdateManifest(..),
            ..
        })) => Fault::Delay(Duration::from_secs(10)),
        _ => Fault::None,
    });
    let release = fixture.start_action(ArchiveAction::Release).await;
    sleep_seconds(5).await;
    fixture.cluster.tier.with_objects(|objects| objects.clear());
    fixture.configure_new_tier(false).await.unwrap();
    assert!(fixture.wait_for_migration(release).await.unwrap_err().contains("archive the file again"));
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
}

#[tokio::test(start_paused = true)]
async fn a_release_waits_for_the_deletion_of_the_replaced_copy() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    fixture.cluster.tier.set_undeletable(true);
    fixture.file.write_at(0, create_data(2, SIZE)).await.unwrap();
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let release = fixture.start_action(ArchiveAction::Release).await;
    sleep_seconds(60).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);
    fixture.cluster.tier.set_undeletable(false);
    fixture.wait_for_migration(release).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_moved_tier_gets_the_updates_and_deletions_that_its_mirror_has_missed() {
    let (fixture, new_tier) = Fixture::start_with_two_tiers().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let replaced_objects = fixture.cluster.tier.with_objects(|objects| objects.clone());
    fixture.file.write_at(0, create_data(2, SIZE)).await.unwrap();
    fixture.archive_and_release().await;
    // The first search for orphans is over, and the next is due in a day.
    sleep_seconds(60).await;
    fixture.copy_objects(&new_tier);
    new_tier.with_objects(|objects| objects.extend(replaced_objects));
    fixture.file.set_size(1234).await.unwrap();
    sleep_seconds(10).await;
    fixture.configure_new_tier(false).await.unwrap();
    sleep_seconds(60).await;
    let objects = new_tier.with_objects(std::mem::take);
    assert_eq!(objects.keys().filter(|key| key.ends_with("/manifest")).count(), 1);
    assert!(objects.values().any(|data| String::from_utf8_lossy(data).contains("\"valid_length\":1234")));
}
