//! Searches directory trees on the metadata service.

use futures::{StreamExt, TryStreamExt, stream};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{
    FileError, FileFilter, FilterExtension, FindFiles, FindFilesExtended, FoundEntry,
};

use crate::namespace::MAX_CONCURRENT_STAT_COUNT;
use crate::{Client, Error, Result};

impl Client {
    /// Returns one page of a search, in which every `is_match` is set.
    pub async fn find_files(&self, request: FindFiles) -> Result<Vec<FoundEntry>> {
        self.find_files_extended(request, FilterExtension::default()).await
    }

    /// Like [`Self::find_files`], with further conditions.
    pub async fn find_files_extended(
        &self,
        request: FindFiles,
        extension: FilterExtension,
    ) -> Result<Vec<FoundEntry>> {
        let mut entries = if extension == FilterExtension::default() {
            self.context.query_metadata(request.clone()).await?
        } else {
            self.context.query_metadata(FindFilesExtended(request.clone(), extension.clone())).await?
        };
        let is_unresolved = |entry: &FoundEntry| entry.is_match.is_none();
        let files =
            Vec::from_iter(entries.iter().filter(|entry| is_unresolved(entry)).map(|entry| entry.file));
        let results =
            stream::iter(files).map(|file| self.match_unsealed_file(file, &request.filter, &extension));
        let results: Vec<_> = results.buffered(MAX_CONCURRENT_STAT_COUNT).try_collect().await?;
        for (entry, is_match) in entries.iter_mut().filter(|entry| is_unresolved(entry)).zip(results) {
            entry.is_match = Some(is_match);
        }
        Ok(entries)
    }

    async fn match_unsealed_file(
        &self,
        file: FileId,
        filter: &FileFilter,
        extension: &FilterExtension,
    ) -> Result<bool> {
        let result = match self.get_attributes(file).await {
            // As in a lookup, the stored values remain.
            Err(error) if error.is_file_end_lost() => self.context.get_stored_attributes(file).await,
            result => result,
        };
        match result {
            Err(Error::File(FileError::StaleHandle)) => Ok(false),
            result => result.map(|file| {
                filter.matches_size_and_time(file.size, file.modification_time.seconds)
                    && extension.matches_change_time(file.change_time.seconds)
            }),
        }
    }
}
