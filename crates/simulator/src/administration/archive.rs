//! The administrator's archive, release and restore, and the checks that only they need.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_archive::TierFaults;
use stripefs_client::{Error, FileId};
use stripefs_layout::{KIB, MigrationId};
use stripefs_protocol::metadata::{ArchiveAction, GetMigrations, MetadataError, Residency};

use crate::administration::Administrator;
use crate::workload::Workload;

/// The tier's behaviour outside a fault.
pub(crate) const HEALTHY_TIER: TierFaults =
    TierFaults { max_delay: Duration::from_millis(30), error_percent: 0, write_corruption_percent: 3 };

/// Returns `None` for a refusal that faults or other commands can cause.
fn accept_refusal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(
            Error::Metadata(MetadataError::InvalidRequest(_))
            | Error::File(stripefs_client::FileError::NoSpace),
        ) => Ok(None),
        result => result.map(Some),
    }
}

impl Administrator<'_> {
    pub async fn queue_archive_action(
        &mut self,
        file: FileId,
        action: ArchiveAction,
    ) -> Result<Option<MigrationId>, Error> {
        let random = self.workload.cluster.get_random();
        let bandwidth_limit = random.draw_bool(0.1).then(|| random.draw_number(256..4096) * KIB);
        let administration = self.client.get_administration();
        let id = accept_refusal(administration.start_archive_action(file, action, bandwidth_limit).await)?;
        self.migrations.extend(id);
        Ok(id)
    }

    /// Any write aborts an archive, so the file's clients only read for a while. They resume at a time that
    /// makes their first write race with the release.
    pub async fn archive_and_release(&mut self) -> Result<(), Error> {
        let (cluster, file) = (&self.workload.cluster, self.workload.choose_file());
        file.are_mutations_paused.store(true, Relaxed);
        cluster.sleep_randomly(1.0..300.0).await;
        let archive = self.queue_archive_action(file.id, ArchiveAction::Archive).await?;
        let release = self.queue_archive_action(file.id, ArchiveAction::Release).await?;
        let awaited = if cluster.get_random().draw_bool(0.5) { archive } else { release };
        for _ in 0..4 {
            let request = GetMigrations { ids: awaited.into_iter().collect(), waits: true };
            self.client.get_administration().call(request).await?;
        }
        cluster.sleep_randomly(0.1..200.0).await;
        file.are_mutations_paused.store(false, Relaxed);
        self.record_residency(file.id).await.map(drop)
    }

    pub async fn record_residency(&self, file: FileId) -> Result<Residency, Error> {
        let residency = self.client.get_archive_state(file).await?.residency;
        let name = match residency {
            Residency::Online => "Online",
            Residency::Released => "Released",
            Residency::Restoring { .. } => "Restoring",
        };
        self.workload.cluster.recorder.count_event("residency after a release", format_args!("{name}"));
        Ok(residency)
    }

    pub async fn start_restore(&self) -> Result<(), Error> {
        let random = self.workload.cluster.get_random();
        let bandwidth_limit = random.draw_bool(0.7).then(|| random.draw_number(64..1024) * KIB);
        accept_refusal(self.client.start_restore(self.workload.choose_file().id, bandwidth_limit).await)
            .map(drop)
    }
}

/// Returns an object that the tier still has although all files are deleted.
pub(crate) fn find_leaked_object(workload: &Workload) -> Option<String> {
    let has_files = !workload.list_linked_files().is_empty();
    let tier = &workload.cluster.tier;
    tier.with_objects(|objects| objects.keys().find(|key| !has_files && !key.ends_with("/marker")).cloned())
}
