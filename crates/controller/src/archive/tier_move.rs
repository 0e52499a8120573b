//! Checks that a change of the tier's location leaves no copy behind.

use std::net::SocketAddr;

use futures::{StreamExt, stream};
use stripefs_controller_state::record::tables::{ARCHIVE_COPIES, FILES};
use stripefs_layout::{ArchiveCopyId, FileId};
use stripefs_protocol::archive::{FindIncompleteCopies, FindOmittedCopy, ProbeTier, TierConfiguration};
use stripefs_protocol::metadata::MetadataError;

use crate::Controller;

/// Each server checks one batch at a time.
const BATCH_SIZE: usize = FindIncompleteCopies::MAX_COPY_COUNT;

type Server = (String, SocketAddr);

impl Controller {
    /// Fails if `old` has any part of a copy that `new` lacks, as a mirror does that was made before the last upload. The
    /// marker proves nothing then, because it was mirrored too.
    pub(super) async fn check_moved_copies(
        &self,
        servers: &[Server],
        old: &TierConfiguration,
        new: &TierConfiguration,
    ) -> Result<(), MetadataError> {
        let mut cursor = None;
        loop {
            let limit = BATCH_SIZE * servers.len();
            let rows =
                self.read_state(|view, _| ARCHIVE_COPIES.scan_rows(view, &(), cursor.as_ref(), limit))?;
            let Some(&(last, _)) = rows.last() else { return Ok(()) };
            cursor = Some(last);
            let checks = servers.iter().zip(rows.chunks(BATCH_SIZE)).map(|(server, rows)| {
                self.find_omitted_copy(server, old, new, rows.iter().map(|(copy, _)| *copy).collect())
            });
            let results: Vec<_> =
                stream::iter(Vec::from_iter(checks)).buffered(servers.len()).collect().await;
            for result in results {
                let Some(omitted) = result? else { continue };
                let files =
                    rows.iter().filter(|(copy, _)| *copy == omitted).map(|(_, file)| file.to_string());
                return Err(MetadataError::InvalidRequest(format!(
                    "{} lacks copy {omitted} of file {}, which {} has; run `stripefs migration pause --all`, copy the \
                     remaining objects, and repeat this command",
                    new.location,
                    String::from_iter(files),
                    old.location
                )));
            }
        }
    }

    async fn find_omitted_copy(
        &self,
        server: &Server,
        old: &TierConfiguration,
        new: &TierConfiguration,
        copies: Vec<ArchiveCopyId>,
    ) -> Result<Option<ArchiveCopyId>, MetadataError> {
        let call = FindIncompleteCopies { tier: new.clone(), copies };
        let missing = self.probe_server(server, &new.location, call).await.map_err(|error| match error {
            MetadataError::InvalidRequest(reason) if !self.get_cluster_version().is_current() => {
                MetadataError::InvalidRequest(format!(
                    "{reason}; a move of the tier needs this release on every storage server"
                ))
            }
            error => error,
        })?;
        if missing.is_empty() {
            return Ok(None);
        }
        // An object that both locations lack must not keep the others from being read.
        let call = FindOmittedCopy { old: old.clone(), new: new.clone(), copies: missing.clone() };
        let omitted = self.probe_server(server, &old.location, call).await.map_err(|error| {
            MetadataError::InvalidRequest(format!(
                "{} lacks copy {}, and {error}; repeat this command once that location answers, or pass \
                 --abandon-copies if it is lost",
                new.location, missing[0]
            ))
        })?;
        if let (None, Some((copy, file))) = (omitted, self.find_backing_copy(&missing)?) {
            // A file system that is not mounted looks like a location whose objects were moved.
            let probe = ProbeTier { tier: old.clone(), writes_marker: false };
            self.probe_server(server, &old.location, probe).await.map_err(|error| {
                MetadataError::InvalidRequest(format!(
                    "{} lacks or cannot read copy {copy}, which released file {file} needs, and {error}; mount that location and repeat \
                     this command, or if the copy is lost, copy {}/marker back to it",
                    new.location, old.archive
                ))
            })?;
        }
        Ok(omitted)
    }

    /// Returns one of `copies` that has the only instance of some of its file's bytes.
    fn find_backing_copy(
        &self,
        copies: &[ArchiveCopyId],
    ) -> Result<Option<(ArchiveCopyId, FileId)>, MetadataError> {
        self.read_state(|view, _| {
            for &copy in copies {
                if let Some(file) = ARCHIVE_COPIES.get_row(view, &copy)?
                    && FILES
                        .get_row(view, &file)?
                        .is_some_and(|record| record.get_backing_copy() == Some(copy))
                {
                    return Ok(Some((copy, file)));
                }
            }
            Ok(None)
        })
    }
}
