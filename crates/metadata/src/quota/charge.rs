//! What each file adds to the usage of its subjects.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_controller_state::get_file_summary;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::QuotaSubject;

use super::record::{QuotaRecord, Usage, change_limits};
use crate::namespace::Inode;
use crate::state::tables::{CHARGES, INODES, ORPHANS, UNCOUNTED_DIRECTORIES};

type Result<T> = std::result::Result<T, StoreError>;

const MAX_SCANNED_ORPHAN_COUNT: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Charge {
    uid: u32,
    gid: u32,
    /// The directories with a quota above the file's first link.
    trees: Vec<FileId>,
    is_tree_root: bool,
    is_unlinked: bool,
    /// The stored bytes at the last seal or measurement.
    bytes: u64,
}

impl Charge {
    fn compute_charge(
        view: &dyn View,
        inode: &Inode,
        previous: Option<&Self>,
        last_parent: Option<FileId>,
        measured_bytes: Option<u64>,
    ) -> Result<Self> {
        let trees = match inode.first_link {
            Some((parent, _)) => list_entry_trees(view, parent)?,
            None => {
                let trees = last_parent.map(|parent| list_entry_trees(view, parent)).transpose()?;
                trees.flatten().or_else(|| previous.map(|charge| charge.trees.clone()))
            }
        };
        let summary = if inode.is_regular() { get_file_summary(view, inode.file)? } else { None };
        let is_unlinked = inode.link_count == 0;
        let bytes = summary.map_or(0, |summary| match summary.is_exact {
            true => measured_bytes.filter(|_| is_unlinked).unwrap_or(summary.stored_bytes),
            false => measured_bytes.or(previous.map(|charge| charge.bytes)).unwrap_or(summary.stored_bytes),
        });
        Ok(Self {
            uid: inode.uid,
            gid: inode.gid,
            trees: trees.unwrap_or_default(),
            is_tree_root: inode.is_directory()
                && QuotaRecord::load_record(view, QuotaSubject::Tree(inode.file))?.has_limit(),
            is_unlinked,
            bytes,
        })
    }

    fn list_subjects(&self) -> impl Iterator<Item = QuotaSubject> {
        let trees = self.trees.iter().copied().map(QuotaSubject::Tree);
        trees.chain([QuotaSubject::User(self.uid), QuotaSubject::Group(self.gid)])
    }

    fn get_usage(&self) -> Usage {
        let unlinked_bytes = if self.is_unlinked { self.bytes } else { 0 };
        Usage { bytes: self.bytes, unlinked_bytes, file_count: (!self.is_unlinked).into() }
    }
}

/// Returns the trees to which the entries of `directory` are charged, or `None` if it is deleted or not counted yet.
pub(crate) fn list_entry_trees(view: &dyn View, directory: FileId) -> Result<Option<Vec<FileId>>> {
    Ok(CHARGES.get_row(view, &directory)?.map(|mut charge| {
        charge.trees.extend(charge.is_tree_root.then_some(directory));
        charge.trees
    }))
}

/// Returns no subjects if `file` is deleted or not counted yet.
pub(crate) fn list_subjects(view: &dyn View, file: FileId) -> Result<Vec<QuotaSubject>> {
    Ok(CHARGES.get_row(view, &file)?.iter().flat_map(Charge::list_subjects).collect())
}

/// Returns what `file` adds to the usage of each of its subjects.
pub(crate) fn get_file_usage(view: &dyn View, file: FileId) -> Result<Usage> {
    Ok(CHARGES.get_row(view, &file)?.map(|charge| charge.get_usage()).unwrap_or_default())
}

/// Returns unlinked files whose bytes are charged to one of `subjects`.
pub(crate) fn list_charged_orphans(view: &dyn View, subjects: &[QuotaSubject]) -> Result<Vec<FileId>> {
    let is_charged = |charge: Charge| {
        charge.bytes > 0 && charge.list_subjects().any(|subject| subjects.contains(&subject))
    };
    let mut files = Vec::new();
    for (file, ()) in ORPHANS.scan_rows(view, &(), None, MAX_SCANNED_ORPHAN_COUNT)? {
        files.extend(CHARGES.get_row(view, &file)?.is_some_and(is_charged).then_some(file));
    }
    Ok(files)
}

/// The sums of the old and of the new charges of the files that one command changes.
#[derive(Default)]
struct UsageChanges(BTreeMap<QuotaSubject, [Usage; 2]>);

impl UsageChanges {
    fn update_charge(
        &mut self,
        transaction: &mut dyn Transaction,
        file: FileId,
        last_parent: Option<FileId>,
        measured_bytes: Option<u64>,
    ) -> Result<()> {
        let (old, inode) = (CHARGES.get_row(transaction, &file)?, INODES.get_row(transaction, &file)?);
        let compute_charge =
            |inode| Charge::compute_charge(transaction, inode, old.as_ref(), last_parent, measured_bytes);
        let new = inode.as_ref().map(compute_charge).transpose()?;
        if old == new {
            return Ok(());
        }
        if let Some(new) = &new {
            CHARGES.put_row(transaction, &file, new);
            let keeps_trees = old
                .as_ref()
                .is_some_and(|old| old.trees == new.trees && old.is_tree_root == new.is_tree_root);
            if !keeps_trees && inode.as_ref().is_some_and(Inode::has_entries) {
                UNCOUNTED_DIRECTORIES.put_row(transaction, &file, &0);
            }
        } else {
            CHARGES.delete_row(transaction, &file);
            if old.as_ref().is_some_and(|old| old.is_tree_root) {
                change_limits(transaction, QuotaSubject::Tree(file), Some(0), Some(0))?;
            }
        }
        for (index, charge) in [old, new].into_iter().enumerate() {
            let Some(charge) = charge else { continue };
            for subject in charge.list_subjects() {
                let sum = &mut self.0.entry(subject).or_default()[index];
                *sum = sum.combine_fields(charge.get_usage(), u64::saturating_add);
            }
        }
        Ok(())
    }

    /// Returns whether a usage has grown, and is above its limit.
    fn save_usage(self, transaction: &mut dyn Transaction) -> Result<bool> {
        let mut is_exceeded = false;
        for (subject, [old, new]) in self.0.into_iter().filter(|(_, [old, new])| old != new) {
            let record = QuotaRecord::load_record(transaction, subject)?;
            let usage = record
                .usage
                .combine_fields(old, u64::saturating_sub)
                .combine_fields(new, u64::saturating_add);
            QuotaRecord { usage, ..record }.save_record(transaction);
            let exceeds_limit =
                |value, limit: Option<NonZeroU64>| limit.is_some_and(|limit| limit.get() < value);
            is_exceeded |= new.bytes > old.bytes && exceeds_limit(usage.bytes, record.limit_bytes)
                || new.file_count > old.file_count
                    && exceeds_limit(usage.file_count, record.limit_file_count);
        }
        Ok(is_exceeded)
    }
}

/// Makes the charges of `files` follow their rows. Returns whether that raises a usage above its limit.
pub(super) fn update_charges(
    transaction: &mut dyn Transaction,
    files: impl IntoIterator<Item = FileId>,
) -> Result<bool> {
    update_measured_charges(transaction, files.into_iter().map(|file| (file, None)))
}

/// Like [`update_charges`], with the stored bytes of the files that were measured.
pub(super) fn update_measured_charges(
    transaction: &mut dyn Transaction,
    files: impl IntoIterator<Item = (FileId, Option<u64>)>,
) -> Result<bool> {
    let mut changes = UsageChanges::default();
    files.into_iter().try_for_each(|(file, bytes)| changes.update_charge(transaction, file, None, bytes))?;
    changes.save_usage(transaction)
}

/// Charges each orphan to the trees of the directory beside it, unless that is deleted.
pub(super) fn update_orphan_charges(
    transaction: &mut dyn Transaction,
    orphans: &[(FileId, FileId)],
) -> Result<()> {
    let mut changes = UsageChanges::default();
    orphans
        .iter()
        .try_for_each(|&(file, parent)| changes.update_charge(transaction, file, Some(parent), None))?;
    changes.save_usage(transaction).map(drop)
}

/// Records the stored bytes of files. A sealed one with a name keeps the figure of its seal.
pub(crate) fn record_measurements(
    transaction: &mut dyn Transaction,
    measurements: Vec<(FileId, u64)>,
) -> Result<()> {
    update_measured_charges(transaction, measurements.into_iter().map(|(file, bytes)| (file, Some(bytes))))
        .map(drop)
}
