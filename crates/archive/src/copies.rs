//! Opens and checks the copies of an archive.

use std::collections::BTreeMap;

use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::archive::{ArchiveCopy, ArchiveError, ChunkRun};

use crate::blocks::get_stored_length;
use crate::manifest::create_corruption_error;
use crate::{Archive, CopyReader, Manifest, Result};

impl Archive {
    pub async fn open_copy(&self, copy: ArchiveCopyId) -> Result<CopyReader> {
        let key = self.get_manifest_key(copy);
        let manifest =
            self.read_object(&key, None, |data| Manifest::decode_manifest(&key, copy, data)).await?;
        Ok(CopyReader::new(self.clone(), manifest))
    }

    /// Returns the chunks with data. Fails if the manifest describes another file size or chunk size.
    pub async fn list_chunks(&self, copy: ArchiveCopy) -> Result<Vec<ChunkRun>> {
        let reader = self.open_copy(copy.id).await?;
        let Manifest { copy: stored, chunks, .. } = reader.get_manifest();
        if *stored != copy {
            let reason = format!("it describes {stored:?}, expected {copy:?}");
            return Err(create_corruption_error(&self.get_manifest_key(copy.id), reason));
        }
        Ok(chunks.clone())
    }

    /// Returns the sizes of the manifest and the chunks by their keys. Unlike a read, this works in cold storage.
    async fn list_object_sizes(&self, copy: ArchiveCopyId) -> Result<BTreeMap<String, u64>> {
        let directory = self.get_directory(copy);
        let entries = self.tier.list_directory(&directory).await?.into_iter();
        Ok(entries.filter_map(|(name, size)| Some((format!("{directory}/{name}"), size?))).collect())
    }

    async fn may_have_manifest(&self, copy: ArchiveCopyId) -> Result<bool> {
        match self.open_copy(copy).await {
            Ok(_) | Err(ArchiveError::ColdStorage { .. }) => Ok(true),
            Err(error @ ArchiveError::Unavailable(_)) => Err(error),
            Err(_) => Ok(false),
        }
    }

    /// Returns whether this archive has the manifest or a chunk of `copy`, which `mirror` lacks.
    pub async fn has_unmirrored_part(&self, mirror: &Self, copy: ArchiveCopyId) -> Result<bool> {
        if !mirror.may_have_manifest(copy).await? {
            // Without any, the upload is unfinished.
            return self.may_have_manifest(copy).await;
        }
        let (sizes, mirrored_sizes) =
            (self.list_object_sizes(copy).await?, mirror.list_object_sizes(copy).await?);
        if sizes.iter().any(|(key, size)| mirrored_sizes.get(key) != Some(size)) {
            return Ok(true);
        }
        // A listing can be incomplete, so only a read shows that this archive lacks a chunk too.
        let reader = match self.open_copy(copy).await {
            Err(error @ ArchiveError::Unavailable(_)) => return Err(error),
            Err(_) => return Ok(false),
            Ok(reader) => reader,
        };
        for chunk in reader.list_chunks(0..u64::MAX).filter(|chunk| !sizes.contains_key(&chunk.key)) {
            let length = chunk.get_content_length();
            if mirrored_sizes.get(&chunk.key) != Some(&get_stored_length(length)) {
                match self.read_content(&chunk, length - 1..length).await {
                    Err(error @ ArchiveError::Unavailable(_)) => return Err(error),
                    Err(_) => {}
                    Ok(_) => return Ok(true),
                }
            }
        }
        Ok(false)
    }

    /// Checks the manifest, and that every chunk exists with its size. It reads no chunk.
    pub async fn check_copy(&self, copy: ArchiveCopyId) -> Result<()> {
        let (reader, sizes) = (self.open_copy(copy).await?, self.list_object_sizes(copy).await?);
        for chunk in reader.list_chunks(0..u64::MAX) {
            let length = chunk.get_content_length();
            if sizes.get(&chunk.key) != Some(&get_stored_length(length)) {
                // A read distinguishes a damaged chunk from an incomplete listing.
                self.read_content(&chunk, length - 1..length).await?;
            }
        }
        Ok(())
    }
}
