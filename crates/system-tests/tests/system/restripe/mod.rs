//! Files whose objects are replaced while clients use them.

mod calls;
mod expiry;
mod fill;
mod handover;

use std::sync::Arc;

use stripefs_archive::{MemoryTier, TierOpener};
use stripefs_client::*;
use stripefs_layout::{ComponentChange, MAX_FILE_SIZE, MigrationId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::{GetMigrations, MigrationPhase, ObjectReport};
use stripefs_runtime::Runtime;

use crate::fixture::*;

/// A bandwidth limit at which the background fill copies nothing.
const STOPPED: Option<u64> = Some(1);

/// A cluster with an administrator who has `/file` open.
struct Setup {
    cluster: Cluster,
    client: Client,
    file: Arc<File>,
}

impl Setup {
    /// The file has three stripes of `UNIT` bytes, and `unit_count` units of ones.
    async fn start(unit_count: u64) -> Self {
        let mut options = MetadataOptions::default();
        options.controller.default_tier = Some(TierLocation::Directory { path: "/tier".into() });
        let tier = Arc::new(MemoryTier::new(Runtime::from_tokio(tokio::runtime::Handle::current())));
        let cluster = Cluster::start_with(options, |_, server| {
            server.tier_opener = TierOpener::from_tier(tier.clone())
        })
        .await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let file = open_striped(&client, 3).await;
        file.write_at(0, create_data(1, unit_count * UNIT)).await.unwrap();
        Self { cluster, client, file }
    }

    /// Each component is given as its end in units or `None`, its stripe size in units, and its stripe count.
    async fn queue_restripe(
        &self,
        components: &[(Option<u64>, u64, u32)],
        limit: Option<u64>,
    ) -> MigrationId {
        let changes = components.iter().map(|&(end, size, count)| ComponentChange {
            end: end.map_or(MAX_FILE_SIZE, |end| end * UNIT),
            stripe_size: Some(size * UNIT),
            stripe_count: Some(StripeCount::AtMost(count)),
        });
        let administration = self.client.get_administration();
        let id =
            administration.start_restripe(self.file.get_id(), changes.collect(), Placement::default(), limit);
        id.await.unwrap()
    }

    /// Returns once a restripe to two stripes of two units has swapped.
    async fn swap_objects(&self, limit: Option<u64>) -> MigrationId {
        let id = self.queue_restripe(&[(None, 2, 2)], limit).await;
        wait_until("the restripe swaps", async || self.get_phase(id).await != MigrationPhase::Queued).await;
        assert!(matches!(self.get_phase(id).await, MigrationPhase::Filling | MigrationPhase::Finished));
        id
    }

    async fn finish_restripe(&self) {
        self.wait_for_end(self.swap_objects(None).await).await;
    }

    async fn get_phase(&self, id: MigrationId) -> MigrationPhase {
        let reports =
            self.client.get_administration().call(GetMigrations { ids: vec![id], waits: false }).await;
        reports.unwrap().remove(0).phase
    }

    async fn wait_for_end(&self, id: MigrationId) {
        wait_until("the migration finishes", async || self.get_phase(id).await == MigrationPhase::Finished)
            .await;
    }

    /// Includes the frozen objects, which come first.
    async fn list_objects(&self) -> Vec<ObjectReport> {
        match self.client.get_striping(self.file.get_id()).await.unwrap() {
            StripingReport::File { objects, .. } => objects,
            report => panic!("expected a file, found {report:?}"),
        }
    }
}
