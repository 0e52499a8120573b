//! Visits every file that the backup, a target or the tier knows, in the order of their IDs.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{Table, Transaction, View};
use stripefs_controller_state::record::tables::{Counters, FILES, TARGET_REPLICAS};
use stripefs_controller_state::restore::{FileEvidence, FileOutcome, FoundCopy, RestoredDisks, restore_file};
use stripefs_layout::{FileId, ReplicaId, Timestamp};
use stripefs_protocol::inventory::InventoryEntry;

use super::fragments::check_references;
use crate::failure::Result;
use crate::namespace::import_entries::is_written;
use crate::namespace::imports::find_unpublished_path;
use crate::namespace::lost_files::{LostAndFound, create_unnamed_file, delete_file, remove_privileges};
use crate::namespace::trash::{find_trashed_inode, unpack_regular_file};
use crate::namespace::{find_inode, get_path};
use crate::state::tables::get_counters;

const FILES_PER_TRANSACTION: usize = 256;
/// Ends the name in `lost+found` of a file that was in the trash at the time of the backup.
const REMOVED_SUFFIX: &str = ".removed";

/// Sorts the evidence by file on the disk, because it does not fit in memory. It is empty when a restore ends.
pub(super) const EVIDENCE: Table<(FileId, (u8, u64)), EvidenceRow> = Table::new(127);

#[derive(Serialize, Deserialize)]
pub(super) enum EvidenceRow {
    Replica { disk: u128, entry: InventoryEntry },
    Copy(Box<FoundCopy>),
}

impl EvidenceRow {
    pub fn put_row(&self, transaction: &mut dyn Transaction, file: FileId) {
        let key = match self {
            Self::Replica { entry, .. } => (0, entry.replica.0),
            Self::Copy(copy) => (1, copy.id.0),
        };
        EVIDENCE.put_row(transaction, &(file, key), self);
    }
}

/// What has become of one regular file.
#[derive(Clone, Debug)]
pub struct RestoredFile {
    pub file: FileId,
    pub outcome: FileOutcome,
    /// One of its paths in the backup, if it no longer has that. In a prepared import, the path after the publication.
    pub old_path: Option<Bytes>,
    /// Its path in `lost+found`, if it is there.
    pub new_path: Option<Bytes>,
}

pub(super) struct FileRestorer {
    pub disks: RestoredDisks,
    /// Of the backup.
    last_file: FileId,
    last_replica: ReplicaId,
    now: Timestamp,
    lost_and_found: LostAndFound,
    /// The last file that was visited.
    cursor: FileId,
}

impl FileRestorer {
    /// `view` has the counters of the backup.
    pub fn new(view: &dyn View, disks: RestoredDisks, now: Timestamp) -> Result<Self> {
        let (last_file, last_replica) = (get_counters(view)?.last_file, Counters::load(view)?.last_replica);
        Ok(Self {
            disks,
            last_file,
            last_replica,
            now,
            lost_and_found: LostAndFound::default(),
            cursor: FileId::default(),
        })
    }

    /// Omits the replicas that were garbage at the time of the backup, and those of an unfinished report.
    fn take_evidence(&self, transaction: &mut dyn Transaction, file: FileId) -> Result<FileEvidence> {
        let mut evidence = FileEvidence::default();
        for (key, row) in EVIDENCE.scan_rows(transaction, &file, None, usize::MAX)? {
            EVIDENCE.delete_row(transaction, &key);
            match row {
                EvidenceRow::Copy(copy) => evidence.copies.push(*copy),
                EvidenceRow::Replica { disk, entry } => {
                    if let Some(&target) = self.disks.targets.get(&disk)
                        && (entry.replica > self.last_replica
                            || TARGET_REPLICAS
                                .get_row(transaction, &(target, (file, entry.replica)))?
                                .is_some())
                    {
                        evidence.replicas.push((target, entry));
                    }
                }
            }
        }
        check_references(transaction, file, &mut evidence)?;
        Ok(evidence)
    }

    /// Returns `None` for a file that has no name in the backup, and no data.
    fn restore_file(
        &mut self,
        transaction: &mut dyn Transaction,
        file: FileId,
    ) -> Result<Option<RestoredFile>> {
        let (evidence, is_new) = (self.take_evidence(transaction, file)?, file > self.last_file);
        let mut restored =
            RestoredFile { file, outcome: FileOutcome::Damaged, old_path: None, new_path: None };
        if FILES.get_row(transaction, &file)?.is_none() {
            let Some(owner) = evidence.find_owner()?.filter(|_| is_new) else {
                let has_data = evidence.replicas.iter().any(|(_, entry)| entry.stored_bytes > 0);
                return Ok((is_new && has_data).then_some(restored));
            };
            create_unnamed_file(transaction, file, owner, self.now)?;
        }
        if !is_new
            && find_inode(transaction, file)?.is_none()
            && find_trashed_inode(transaction, file)?.is_none()
        {
            // It had left the trash, and only awaited its deletion.
            return delete_file(transaction, file, self.now).map(|()| None);
        }
        // It may have been undeleted since the backup, so it must not expire.
        let was_removed = unpack_regular_file(transaction, file, self.now)?;
        restored.outcome = restore_file(transaction, file, &evidence, &self.disks, self.now)?;
        if restored.outcome != FileOutcome::Unchanged {
            remove_privileges(transaction, file)?;
        }
        if !is_new
            && !was_removed
            && matches!(restored.outcome, FileOutcome::Unchanged | FileOutcome::Rebuilt)
        {
            return Ok(Some(restored));
        }
        // The import may have been published since the backup.
        let unpublished_path = find_unpublished_path(transaction, file)?;
        let is_unpublished = unpublished_path.is_some();
        restored.old_path = get_path(transaction, file)?.or(unpublished_path);
        if restored.outcome == FileOutcome::Deleted
            || (!is_new && !was_removed && restored.old_path.is_none())
        {
            delete_file(transaction, file, self.now)?;
            return Ok(restored.old_path.is_some().then_some(restored));
        }
        if is_unpublished && !is_written(transaction, file)? {
            // It has nothing that the next pass would not create again.
            return Ok(Some(restored));
        }
        // No program may take doubtful content for that of the old name.
        self.lost_and_found.move_file(
            transaction,
            file,
            if was_removed { REMOVED_SUFFIX } else { "" },
            self.now,
        )?;
        Ok(Some(RestoredFile { new_path: get_path(transaction, file)?, ..restored }))
    }

    /// Returns `None` once no file is left.
    pub fn restore_next_files(
        &mut self,
        transaction: &mut dyn Transaction,
    ) -> Result<Option<Vec<RestoredFile>>> {
        let records = FILES.scan_rows(transaction, &(), Some(&self.cursor), FILES_PER_TRANSACTION)?;
        let after = (self.cursor, (u8::MAX, u64::MAX));
        let evidence = EVIDENCE.scan_rows(transaction, &(), Some(&after), FILES_PER_TRANSACTION)?;
        let pages: [Vec<_>; 2] = [
            records.iter().map(|(file, _)| *file).collect(),
            evidence.iter().map(|((file, _), _)| *file).collect(),
        ];
        // Neither page says anything about the files after its last one.
        let Some(&last) = pages.iter().filter_map(|page| page.last()).min() else { return Ok(None) };
        self.cursor = last;
        let files =
            std::collections::BTreeSet::from_iter(pages.into_iter().flatten().filter(|file| *file <= last));
        files
            .into_iter()
            .filter_map(|file| self.restore_file(transaction, file).transpose())
            .collect::<Result<_>>()
            .map(Some)
    }
}
