//! What has changed about a file since its manifest was written.
//!
//! A manifest is never overwritten, because the copy is useless without it. Each update is an object of its own,
//! and its fields have versions, so a delayed or failed write undoes nothing.

use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::archive::{ArchiveError, ManifestUpdate};
use stripefs_protocol::compute_checksum;

use crate::manifest::{decode_document, encode_document};
use crate::{Archive, CopyReader, Result};

/// A tier deletes only directories, so each update has one.
const OBJECT_NAME: &str = "update";
const MAX_LISTING_COUNT: usize = 3;

fn merge_updates(first: ManifestUpdate, second: ManifestUpdate) -> ManifestUpdate {
    let is_ordered = (first.version, first.change_time) <= (second.version, second.change_time);
    let (older, newer) = if is_ordered { (first, second) } else { (second, first) };
    let paths = [(older.archived_as, older.path_version), (newer.archived_as, newer.path_version)];
    let last_path =
        paths.into_iter().max_by_key(|(path, version)| path.as_ref().map(|(_, time)| (*version, *time)));
    let (archived_as, path_version) = last_path.unwrap_or_default();
    ManifestUpdate {
        archived_as,
        path_version,
        label: [older.label, newer.label].into_iter().flatten().max_by_key(|label| label.generation),
        ..newer
    }
}

impl Archive {
    fn get_update_directory(&self, copy: ArchiveCopyId) -> String {
        format!("{}/updates", self.get_directory(copy))
    }

    /// Returns `None` if the update is missing or unreadable, as after a write that failed.
    async fn read_update(&self, directory: &str) -> Result<Option<ManifestUpdate>> {
        let key = format!("{directory}/{OBJECT_NAME}");
        match self.read_object(&key, None, |data| decode_document(&key, data)).await {
            Err(error @ ArchiveError::Unavailable(_)) => Err(error),
            result => Ok(result.ok()),
        }
    }

    /// Returns the readable updates of `copy`, each with its directory.
    async fn list_updates(&self, copy: ArchiveCopyId) -> Result<Vec<(String, ManifestUpdate)>> {
        let (parent, mut updates) = (self.get_update_directory(copy), Vec::new());
        // An update that has vanished since the listing was merged into a new one.
        for _ in 0..MAX_LISTING_COUNT {
            let entries = self.tier.list_directory(&parent).await?;
            let expected_count = updates.len() + entries.len();
            for (name, _) in entries {
                let directory = format!("{parent}/{name}");
                updates.extend(self.read_update(&directory).await?.map(|update| (directory, update)));
            }
            if updates.len() == expected_count {
                break;
            }
        }
        Ok(updates)
    }

    /// Like [`Self::open_copy`], but the manifest describes the file as it is now.
    pub async fn open_updated_copy(&self, copy: ArchiveCopyId) -> Result<CopyReader> {
        let mut manifest = self.open_copy(copy).await?.get_manifest().clone();
        let updates = self.list_updates(copy).await?.into_iter().map(|(_, update)| update);
        if let Some(update) = updates.reduce(merge_updates) {
            manifest.apply_update(update);
        }
        Ok(CopyReader::new(self.clone(), manifest))
    }

    /// Replaces the earlier updates, once their merge with `update` has been read back.
    pub async fn update_manifest(&self, copy: ArchiveCopyId, update: ManifestUpdate) -> Result<()> {
        let (old_directories, updates): (Vec<_>, Vec<_>) = self.list_updates(copy).await?.into_iter().unzip();
        let merged = updates.iter().fold(update, |merged, earlier| merge_updates(earlier.clone(), merged));
        let (version, path_version) = (merged.version, merged.path_version);
        if updates
            .into_iter()
            .reduce(merge_updates)
            .is_some_and(|stored| ManifestUpdate { version, path_version, ..stored } == merged)
        {
            return Ok(());
        }
        let name = compute_checksum(&encode_document("", &merged));
        let directory = format!("{}/{name:08x}", self.get_update_directory(copy));
        let key = format!("{directory}/{OBJECT_NAME}");
        self.check_presence().await?;
        self.tier.write_object(&key, encode_document(&key, &merged)).await?;
        if self.read_update(&directory).await? != Some(merged) {
            return Err(ArchiveError::Unavailable(format!("it does not return what was written to {key}")));
        }
        for old_directory in old_directories {
            if old_directory != directory {
                self.tier.delete_directory(&old_directory).await?;
            }
        }
        Ok(())
    }

    /// Writes nothing if the manifest itself has the label of `update`.
    pub async fn update_label(&self, copy: ArchiveCopyId, update: ManifestUpdate) -> Result<()> {
        if self.open_copy(copy).await?.get_manifest().label == update.label {
            return Ok(());
        }
        self.update_manifest(copy, update).await
    }
}
