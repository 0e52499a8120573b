//! The metadata backups in one directory of a tier.

use std::sync::Arc;

use bytes::Bytes;
use stripefs_protocol::archive::ArchiveError;
use stripefs_protocol::backup::{BackupAction, BackupId, BackupManifest};
use stripefs_protocol::{Payload, compute_checksum};

use crate::manifest::{create_corruption_error, decode_document, encode_document};
use crate::{Result, Tier};

/// Its checksum covers only this part of its key, so a backup can be moved.
const CLAIM_PREFIX: &str = "claim-";
const MANIFEST_NAME: &str = "backup-manifest";

/// One backup's directory.
#[derive(Clone)]
pub struct Backup {
    tier: Arc<dyn Tier>,
    directory: String,
}

impl Backup {
    pub fn new(tier: Arc<dyn Tier>, directory: String) -> Self {
        Self { tier, directory }
    }

    fn get_key(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{name}", self.directory).trim_start_matches('/').into()
    }

    fn get_part_key(&self, index: u64) -> String {
        self.get_key(format_args!("part-{index}"))
    }

    async fn is_complete(&self) -> Result<bool> {
        Ok(self.tier.read_object(&self.get_key(MANIFEST_NAME), None).await?.is_some())
    }

    fn create_conflict_error(&self) -> ArchiveError {
        ArchiveError::BackupExists { directory: self.directory.clone() }
    }

    /// A complete backup accepts only a repetition of its own part.
    async fn write_part(&self, index: u64, rows: Payload) -> Result<()> {
        let key = self.get_part_key(index);
        if !self.is_complete().await? {
            self.tier.write_object(&key, rows.data).await?;
        } else if self.tier.read_object(&key, None).await? != Some(rows.data) {
            return Err(self.create_conflict_error());
        }
        self.read_part(index, rows.checksum).await.map(drop)
    }

    async fn write_manifest(&self, manifest: &BackupManifest) -> Result<()> {
        match self.read_manifest().await {
            Ok(Some(stored)) if stored != *manifest => return Err(self.create_conflict_error()),
            // An earlier attempt has written it, since `write_part` has accepted every part. It may not be durable.
            Ok(_) | Err(ArchiveError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
        let key = self.get_key(MANIFEST_NAME);
        self.tier.write_object(&key, encode_document(MANIFEST_NAME, manifest)).await?;
        self.read_manifest().await?.map(drop).ok_or(ArchiveError::Missing { key })
    }

    /// Returns `None` if the backup is incomplete.
    pub async fn read_manifest(&self) -> Result<Option<BackupManifest>> {
        let key = self.get_key(MANIFEST_NAME);
        let Some(document) = self.tier.read_object(&key, None).await? else { return Ok(None) };
        decode_document(MANIFEST_NAME, &document).map(Some).map_err(|error| match error {
            ArchiveError::Corrupt { reason, .. } => create_corruption_error(&key, reason),
            error => error,
        })
    }

    pub async fn read_part(&self, index: u64, checksum: u32) -> Result<Bytes> {
        let key = self.get_part_key(index);
        match self.tier.read_object(&key, None).await? {
            Some(data) if compute_checksum(&data) == checksum => Ok(data),
            Some(_) => Err(create_corruption_error(&key, "it does not match its checksum")),
            None => Err(ArchiveError::Missing { key }),
        }
    }
}

/// The parent directory of backups.
pub struct BackupDirectory {
    tier: Arc<dyn Tier>,
    directory: String,
}

impl BackupDirectory {
    pub fn new(tier: Arc<dyn Tier>, directory: String) -> Self {
        Self { tier, directory }
    }

    fn get_backup(&self, backup: BackupId) -> Backup {
        Backup::new(self.tier.clone(), format!("{}/{backup}", self.directory).trim_start_matches('/').into())
    }

    /// Returns the newest first, complete or not.
    async fn list_backups(&self) -> Result<Vec<BackupId>> {
        let entries = self.tier.list_directory(&self.directory).await?;
        let mut backups: Vec<_> = entries.iter().filter_map(|(name, _)| BackupId::parse_name(name)).collect();
        backups.sort_by_key(|backup| std::cmp::Reverse(*backup));
        Ok(backups)
    }

    /// Ignores incomplete backups.
    pub async fn find_newest_backup(&self) -> Result<Option<(BackupId, Backup)>> {
        for id in self.list_backups().await? {
            let backup = self.get_backup(id);
            if backup.is_complete().await? {
                return Ok(Some((id, backup)));
            }
        }
        Ok(None)
    }

    /// Returns the highest ID among the backups of `cluster_id` whose manifests are readable.
    pub async fn find_highest_id(&self, cluster_id: &str) -> Result<Option<BackupId>> {
        for id in self.list_backups().await? {
            if let Ok(Some(manifest)) = self.get_backup(id).read_manifest().await
                && manifest.cluster_id == cluster_id
            {
                return Ok(Some(manifest.backup));
            }
        }
        Ok(None)
    }

    /// Fails if another cluster writes a backup with the same ID. Each lists after its own write, so at most one succeeds.
    pub async fn claim_backup(&self, backup: BackupId, cluster_id: &str) -> Result<()> {
        let (backup, own_name) = (self.get_backup(backup), format!("{CLAIM_PREFIX}{cluster_id}"));
        self.tier.write_object(&backup.get_key(&own_name), Bytes::new()).await?;
        let entries = self.tier.list_directory(&backup.directory).await?;
        match entries.iter().any(|(name, _)| name.starts_with(CLAIM_PREFIX) && *name != own_name) {
            true => Err(backup.create_conflict_error()),
            false => Ok(()),
        }
    }

    /// Never overwrites a complete backup.
    pub async fn apply_action(&self, action: BackupAction) -> Result<()> {
        match action {
            BackupAction::WritePart { backup, index, rows } => {
                self.get_backup(backup).write_part(index, rows).await
            }
            BackupAction::WriteManifest(manifest) => {
                self.get_backup(manifest.backup).write_manifest(&manifest).await
            }
            BackupAction::Prune { retained_count, pinned } => {
                self.prune_backups(retained_count.max(1), &pinned).await
            }
        }
    }

    async fn prune_backups(&self, mut retained_count: u32, pinned: &[BackupId]) -> Result<()> {
        for id in self.list_backups().await?.into_iter().filter(|id| !pinned.contains(id)) {
            let backup = self.get_backup(id);
            if retained_count == 0 {
                self.tier.delete_directory(&backup.directory).await?;
            } else if let Ok(Some(_)) = backup.read_manifest().await {
                retained_count -= 1;
            }
        }
        Ok(())
    }
}
