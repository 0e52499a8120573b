//! One cluster's objects in a tier.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::archive::{
    AbandonedCopies, ArchiveCopy, ArchiveError, ArchiveId, ChunkRun, ExtentTable,
};

use crate::blocks::{decode_blocks, encode_blocks, get_stored_range};
use crate::chunk::{Chunk, encode_content};
use crate::manifest::{create_corruption_error, decode_document, encode_document};
use crate::{BackupDirectory, Manifest, Result, Tier, get_chunk_range};

/// Copies are grouped by ID, which bounds the size of a directory and of its listing.
pub const COPIES_PER_GROUP: u64 = 4096;

#[derive(Clone)]
pub struct Archive {
    pub(crate) tier: Arc<dyn Tier>,
    id: ArchiveId,
}

/// Returns the subdirectories of `directory` whose names `parse_name` accepts, in ascending order.
async fn list_subdirectories<T: Ord>(
    tier: &dyn Tier,
    directory: &str,
    parse_name: impl Fn(&str) -> Option<T>,
) -> Result<Vec<T>> {
    let entries = tier.list_directory(directory).await?.into_iter().filter(|(_, size)| size.is_none());
    let mut names: Vec<_> = entries.filter_map(|(name, _)| parse_name(&name)).collect();
    names.sort();
    Ok(names)
}

impl Archive {
    pub fn new(tier: Arc<dyn Tier>, id: ArchiveId) -> Self {
        Self { tier, id }
    }

    /// Returns the archives of all clusters that use `tier`.
    pub async fn list_archives(tier: &Arc<dyn Tier>) -> Result<Vec<Self>> {
        let parse_name = |name: &str| u128::from_str_radix(name, 16).ok().filter(|_| name.len() == 32);
        let ids = list_subdirectories(&**tier, "", parse_name).await?;
        Ok(ids.into_iter().map(|id| Self::new(tier.clone(), ArchiveId(id))).collect())
    }

    pub fn get_id(&self) -> ArchiveId {
        self.id
    }

    fn get_marker_key(&self) -> String {
        format!("{}/marker", self.id)
    }

    pub(crate) fn get_directory(&self, copy: ArchiveCopyId) -> String {
        format!("{}/{}/{copy}", self.id, copy.0 / COPIES_PER_GROUP)
    }

    pub(crate) fn get_manifest_key(&self, copy: ArchiveCopyId) -> String {
        format!("{}/manifest", self.get_directory(copy))
    }

    pub async fn write_marker(&self) -> Result<()> {
        let key = self.get_marker_key();
        self.tier.write_object(&key, encode_document(&key, &self.id.to_string())).await
    }

    /// Returns `None` for a marker in cold storage, whose key still identifies the archive.
    async fn read_marker(&self) -> Result<Option<Bytes>> {
        let key = self.get_marker_key();
        match self.tier.read_object(&key, None).await {
            Ok(None) => Err(ArchiveError::Unavailable(format!(
                "it lacks {key}; check that every storage server has it mounted, or can reach the bucket"
            ))),
            Err(ArchiveError::ColdStorage { .. }) => Ok(None),
            result => result,
        }
    }

    /// Returns whether the tier answers, and lacks the marker.
    pub async fn is_absent(&self) -> bool {
        matches!(self.tier.read_object(&self.get_marker_key(), None).await, Ok(None))
    }

    /// Fails unless the tier holds this archive, in a format that this release reads.
    pub async fn check_marker(&self) -> Result<()> {
        let Some(marker) = self.read_marker().await? else { return Ok(()) };
        decode_document::<String>(&self.get_marker_key(), &marker).map(drop)
    }

    fn get_abandoned_copies_key(&self) -> String {
        format!("{}/abandoned-copies", self.id)
    }

    pub async fn write_abandoned_copies(&self, abandoned: AbandonedCopies) -> Result<()> {
        let key = self.get_abandoned_copies_key();
        self.tier.write_object(&key, encode_document(&key, &abandoned)).await
    }

    pub async fn read_abandoned_copies(&self) -> Result<Option<AbandonedCopies>> {
        let key = self.get_abandoned_copies_key();
        match self.read_object(&key, None, |data| decode_document(&key, data)).await {
            Err(ArchiveError::Missing { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Precedes every write, deletion and verdict that an object is missing. An unmounted file system, and a bucket
    /// whose objects were moved, would accept all three.
    pub(crate) async fn check_presence(&self) -> Result<()> {
        self.read_marker().await.map(drop)
    }

    /// Returns the result of `decode` on an object. A failure is reported only the second time, because the
    /// first may come from the network or from a file system that was unmounted for a moment.
    pub(crate) async fn read_object<T>(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        decode: impl Fn(&[u8]) -> Result<T>,
    ) -> Result<T> {
        let read_once = async || match self.tier.read_object(key, range.clone()).await? {
            Some(data) => decode(&data),
            None => self.check_presence().await.and(Err(ArchiveError::Missing { key: key.into() })),
        };
        match read_once().await {
            Err(error) if !matches!(error, ArchiveError::Unavailable(_)) => read_once().await,
            result => result,
        }
    }

    /// Returns the non-empty `range` of a chunk's content.
    pub(crate) async fn read_content(&self, chunk: &Chunk, range: Range<u64>) -> Result<Bytes> {
        let (key, length) = (&chunk.key, chunk.get_content_length());
        let decode = |stored: &[u8]| {
            decode_blocks(key, stored, &range, length).map_err(|reason| create_corruption_error(key, reason))
        };
        self.read_object(key, Some(get_stored_range(&range, length)), decode).await
    }

    /// Stores chunk `index`. `parts` are its data by file offset: ascending, not empty and without overlap.
    pub async fn write_chunk(
        &self,
        copy: ArchiveCopy,
        index: u64,
        parts: Vec<(u64, Bytes)>,
    ) -> Result<ChunkRun> {
        let (table, content) = encode_content(&get_chunk_range(copy, index), &parts);
        let key = Chunk::new(&self.get_directory(copy.id), copy, index, table).key;
        let stored = encode_blocks(&key, &content);
        drop((parts, content));
        self.check_presence().await?;
        self.tier.write_object(&key, stored).await?;
        Ok(ChunkRun { first: index, count: 1, table })
    }

    /// Reads a whole chunk, and checks every block.
    pub async fn verify_chunk(
        &self,
        copy: ArchiveCopy,
        index: u64,
        table: Option<ExtentTable>,
    ) -> Result<()> {
        let chunk = Chunk::new(&self.get_directory(copy.id), copy, index, table);
        self.read_content(&chunk, 0..chunk.get_content_length()).await.map(drop)
    }

    /// Completes a copy whose chunks are stored.
    pub async fn write_manifest(&self, manifest: Manifest) -> Result<()> {
        let key = self.get_manifest_key(manifest.copy.id);
        self.check_presence().await?;
        self.tier.write_object(&key, manifest.encode_manifest(&key)).await
    }

    pub async fn delete_copy(&self, copy: ArchiveCopyId) -> Result<()> {
        self.check_presence().await?;
        self.tier.delete_directory(&self.get_directory(copy)).await
    }

    pub async fn open_backups(&self) -> Result<BackupDirectory> {
        self.check_presence().await?;
        Ok(BackupDirectory::new(self.tier.clone(), self.id.to_string()))
    }

    pub async fn list_groups(&self) -> Result<Vec<u64>> {
        self.check_presence().await?;
        list_subdirectories(&*self.tier, &self.id.to_string(), |name| name.parse().ok()).await
    }

    /// Returns the copies of `group` that have any object, complete or not.
    pub async fn list_copies(&self, group: u64) -> Result<Vec<ArchiveCopyId>> {
        let parse_name = |name: &str| name.parse().ok().map(ArchiveCopyId);
        list_subdirectories(&*self.tier, &format!("{}/{group}", self.id), parse_name).await
    }
}
