//! Lists, recovers and discards removed files.

use std::time::Duration;

use stripefs_call_journal::ChangeKind;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{
    DiscardListedTrash, DiscardTrash, ListRemovals, ListTrash, MetadataError, Name, RemovalPage, TrashPage,
    TrashQuery, Undelete, User,
};

use crate::{Client, Error, Result};

impl Client {
    /// Returns one page of the files that lost their last name in `directory`, and that `user` owns or has removed.
    pub async fn list_trash(&self, user: &User, directory: FileId, query: TrashQuery) -> Result<TrashPage> {
        let request = ListTrash { user: user.clone(), directory, query };
        self.trace_file_call("list_trash", directory, self.context.query_metadata(request)).await
    }

    /// Like [`Self::list_trash`], with the cause of each removal, and the removed names that the trash lacks.
    pub async fn list_removals(
        &self,
        user: &User,
        directory: FileId,
        query: TrashQuery,
    ) -> Result<RemovalPage> {
        let request = ListRemovals(ListTrash { user: user.clone(), directory, query });
        match self.trace_file_call("list_removals", directory, self.context.query_metadata(request)).await {
            // A leader of the previous release lacks the request.
            Err(Error::Metadata(MetadataError::InvalidRequest(_))) => {
                self.list_trash(user, directory, query).await.map(Into::into)
            }
            result => result,
        }
    }

    /// Like [`Self::discard_trash`], but keeps a file that was removed again after the service time `listing_time`.
    pub async fn discard_listed_trash(
        &self,
        user: &User,
        files: Vec<FileId>,
        listing_time: Duration,
    ) -> Result<()> {
        let build_call = |id| {
            DiscardListedTrash(DiscardTrash { id, user: user.clone(), files: files.clone() }, listing_time)
        };
        match self.context.change_metadata(build_call).await {
            // A leader of the previous release lacks the request.
            Err(Error::Metadata(MetadataError::InvalidRequest(_))) => self.discard_trash(user, files).await,
            result => result,
        }
    }

    /// Gives each file of the trash of `directory` the name beside it, or else changes nothing. A directory comes back
    /// empty and with a new ID, and its own trash has its entries.
    pub async fn undelete_files(
        &self,
        user: &User,
        directory: FileId,
        entries: Vec<(FileId, Name)>,
    ) -> Result<()> {
        let build_call = |id| Undelete { id, user: user.clone(), directory, entries };
        let change = self.context.change_file(ChangeKind::Link, directory, build_call);
        self.trace_file_call("undelete_files", directory, change).await
    }

    /// Deletes those of `files` from the trash that `user` owns, except for directories that still have trash.
    pub async fn discard_trash(&self, user: &User, files: Vec<FileId>) -> Result<()> {
        self.context.change_metadata(|id| DiscardTrash { id, user: user.clone(), files }).await
    }
}
