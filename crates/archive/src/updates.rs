//! What has changed about a file since its manifest was written.
//!
//! A manifest is never overwritten, because the copy is useless without it. Each update is an object of its own,
//! and its fields have versions, so a delayed or failed write undoes nothing.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::archive::{ArchiveError, CopyLabel, ManifestUpdate};
use stripefs_protocol::compute_checksum;

use crate::manifest::{decode_document, encode_document};
use crate::{Archive, CopyReader, Result};

/// A tier deletes only directories, so each update has one.
const OBJECT_NAME: &str = "update";
const MAX_LISTING_COUNT: usize = 10;
const MAX_WRITE_COUNT: usize = 3;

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

    async fn read_update(&self, directory: &str) -> Result<ManifestUpdate> {
        let key = format!("{directory}/{OBJECT_NAME}");
        self.read_object(&key, None, |data| decode_document(&key, data)).await
    }

    /// Overwrites a corrupt write at once, because the caller's next attempt can have another directory.
    async fn write_update(&self, directory: &str, update: &ManifestUpdate) -> Result<()> {
        let key = format!("{directory}/{OBJECT_NAME}");
        for _ in 0..MAX_WRITE_COUNT {
            self.check_presence().await?;
            self.tier.write_object(&key, encode_document(&key, update)).await?;
            match self.read_update(directory).await {
                Ok(stored) if stored == *update => return Ok(()),
                Err(error @ ArchiveError::Unavailable(_)) => return Err(error),
                _ => {}
            }
        }
        Err(ArchiveError::Unavailable(format!("it does not return what was written to {key}")))
    }

    /// Returns the updates of `copy` by directory. An unreadable one has its error.
    async fn list_updates(&self, copy: ArchiveCopyId) -> Result<BTreeMap<String, Result<ManifestUpdate>>> {
        let (parent, mut updates) = (self.get_update_directory(copy), BTreeMap::new());
        let mut empty_directories = BTreeSet::new();
        for _ in 0..MAX_LISTING_COUNT {
            let previous_directories = std::mem::take(&mut empty_directories);
            for (name, size) in self.tier.list_directory(&parent).await? {
                if size.is_some() {
                    continue;
                }
                let directory = format!("{parent}/{name}");
                match self.read_update(&directory).await {
                    Err(error @ ArchiveError::Unavailable(_)) => return Err(error),
                    // It was merged into a new one, or, if it is listed again, its write has not finished.
                    Err(ArchiveError::Missing { .. }) => _ = empty_directories.insert(directory),
                    result => _ = updates.insert(directory, result),
                }
            }
            if empty_directories.is_empty() || empty_directories == previous_directories {
                return Ok(updates);
            }
        }
        if updates.is_empty() {
            return Err(ArchiveError::Unavailable(format!(
                "{parent} has changed during each attempt to read it"
            )));
        }
        Ok(updates)
    }

    /// Tells a copy that has lost its manifest from an unfinished upload. A release leaves an update, and one without
    /// any chunk beside it has outlasted the copy's deletion.
    pub async fn was_copy_complete(&self, copy: ArchiveCopyId) -> Result<bool> {
        let entries = self.tier.list_directory(&self.get_directory(copy)).await?;
        Ok(entries.iter().any(|(_, size)| size.is_some()) && !self.list_updates(copy).await?.is_empty())
    }

    /// Also returns the label of each readable update, and the error of an unreadable one.
    pub async fn open_copy_with_readable_updates(
        &self,
        copy: ArchiveCopyId,
    ) -> Result<(CopyReader, Vec<CopyLabel>, Option<ArchiveError>)> {
        let mut manifest = self.open_copy(copy).await?.get_manifest().clone();
        let updates = self.list_updates(copy).await?;
        if let Some(update) = updates.values().flatten().cloned().reduce(merge_updates) {
            manifest.apply_update(update);
        }
        let labels = updates.values().flatten().filter_map(|update| update.label.clone()).collect();
        Ok((CopyReader::new(self.clone(), manifest), labels, updates.into_values().find_map(Result::err)))
    }

    /// Like [`Self::open_copy`], but the manifest describes the file as it is now.
    pub async fn open_updated_copy(&self, copy: ArchiveCopyId) -> Result<CopyReader> {
        match self.open_copy_with_readable_updates(copy).await? {
            (reader, _, None) => Ok(reader),
            (_, _, Some(error)) => Err(error),
        }
    }

    /// Replaces the earlier updates, once their merge with `update` has been read back.
    pub async fn update_manifest(&self, copy: ArchiveCopyId, update: ManifestUpdate) -> Result<()> {
        let mut replaced = self.list_updates(copy).await?;
        // An unreadable update shows that fields are lost, so only an update with all fields replaces it.
        replaced
            .retain(|_, earlier| earlier.is_ok() || (update.archived_as.is_some() && update.label.is_some()));
        let updates = Vec::from_iter(replaced.values().flatten().cloned());
        let merged = updates.iter().fold(update, |merged, earlier| merge_updates(earlier.clone(), merged));
        let (version, path_version) = (merged.version, merged.path_version);
        if replaced.values().all(Result::is_ok)
            && updates
                .into_iter()
                .reduce(merge_updates)
                .is_some_and(|stored| ManifestUpdate { version, path_version, ..stored } == merged)
        {
            return Ok(());
        }
        let name = compute_checksum(&encode_document("", &merged));
        let directory = format!("{}/{name:08x}", self.get_update_directory(copy));
        self.write_update(&directory, &merged).await?;
        let get_branch = |update: &ManifestUpdate| Some(update.label.as_ref()?.generation.get_branch());
        for (old_directory, earlier) in replaced {
            // The restore that started the newer branch may not have read it, so a repeated restore needs it.
            let earlier_branch = earlier.as_ref().ok().and_then(get_branch);
            if old_directory != directory
                && (earlier_branch.is_none() || earlier_branch == get_branch(&merged))
            {
                self.tier.delete_directory(&old_directory).await?;
            }
        }
        Ok(())
    }

    /// Writes nothing if the manifest itself has the label of `update`. Only a leader of version 5 asks for this.
    pub async fn update_label(&self, copy: ArchiveCopyId, update: ManifestUpdate) -> Result<()> {
        if self.open_copy(copy).await?.get_manifest().label == update.label {
            return Ok(());
        }
        self.update_manifest(copy, update).await
    }
}
