//! The limits and the usage of one subject.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{FileError, Name, QuotaReport, QuotaStatus, QuotaSubject, SetQuota};

use super::charge::update_charges;
use crate::failure::{Result, require_condition};
use crate::namespace::{get_inode, get_path};
use crate::state::tables::{QUOTA_COUNT, QUOTAS, UNCOUNTED_DIRECTORIES};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub bytes: u64,
    /// The part of `bytes` in files without a name.
    pub unlinked_bytes: u64,
    pub file_count: u64,
}

impl Usage {
    pub fn combine_fields(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: combine(self.bytes, other.bytes),
            unlinked_bytes: combine(self.unlinked_bytes, other.unlinked_bytes),
            file_count: combine(self.file_count, other.file_count),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct QuotaRecord {
    pub subject: QuotaSubject,
    pub limit_bytes: Option<NonZeroU64>,
    pub limit_file_count: Option<NonZeroU64>,
    pub usage: Usage,
}

fn get_key(subject: QuotaSubject) -> (u8, u64) {
    match subject {
        QuotaSubject::Tree(directory) => (0, directory.0),
        QuotaSubject::User(uid) => (1, uid.into()),
        QuotaSubject::Group(gid) => (2, gid.into()),
    }
}

impl QuotaRecord {
    pub fn load_record(view: &dyn View, subject: QuotaSubject) -> Result<Self, StoreError> {
        let empty = Self { subject, limit_bytes: None, limit_file_count: None, usage: Usage::default() };
        Ok(QUOTAS.get_row(view, &get_key(subject))?.unwrap_or(empty))
    }

    pub(super) fn save_record(&self, transaction: &mut dyn Transaction) {
        if self.has_limit() || self.usage != Usage::default() {
            QUOTAS.put_row(transaction, &get_key(self.subject), self);
        } else {
            QUOTAS.delete_row(transaction, &get_key(self.subject));
        }
    }

    pub fn has_limit(&self) -> bool {
        self.limit_bytes.is_some() || self.limit_file_count.is_some()
    }
}

pub(crate) fn has_limits(view: &dyn View) -> Result<bool, StoreError> {
    Ok(QUOTA_COUNT.get_row(view, &())?.is_some_and(|count| count > 0))
}

/// Returns whether some charges have outdated trees.
pub(super) fn is_counting(view: &dyn View) -> Result<bool, StoreError> {
    Ok(!UNCOUNTED_DIRECTORIES.scan_rows(view, &(), None, 1)?.is_empty())
}

/// The limits are as in [`SetQuota`].
pub(super) fn change_limits(
    transaction: &mut dyn Transaction,
    subject: QuotaSubject,
    limit_bytes: Option<u64>,
    limit_file_count: Option<u64>,
) -> Result<(), StoreError> {
    let mut record = QuotaRecord::load_record(transaction, subject)?;
    let other_count =
        QUOTA_COUNT.get_row(transaction, &())?.unwrap_or(0).saturating_sub(record.has_limit().into());
    record.limit_bytes = limit_bytes.map_or(record.limit_bytes, NonZeroU64::new);
    record.limit_file_count = limit_file_count.map_or(record.limit_file_count, NonZeroU64::new);
    record.save_record(transaction);
    QUOTA_COUNT.put_row(transaction, &(), &(other_count + u64::from(record.has_limit())));
    Ok(())
}

pub(crate) fn set_quota(transaction: &mut dyn Transaction, request: &SetQuota) -> Result<()> {
    // The first charge of the root starts the count of all files.
    let mut directories = vec![FileId::ROOT];
    if let QuotaSubject::Tree(directory) = request.subject {
        require_condition(get_inode(transaction, directory)?.is_directory(), FileError::NotDirectory)?;
        directories.push(directory);
    }
    change_limits(transaction, request.subject, request.limit_bytes, request.limit_file_count)?;
    update_charges(transaction, directories)?;
    Ok(())
}

/// Reports `subjects`, or else all that have a record.
pub(crate) fn build_report(view: &dyn View, subjects: Option<Vec<QuotaSubject>>) -> Result<QuotaReport> {
    if QUOTA_COUNT.get_row(view, &())?.is_none() {
        return Ok(QuotaReport::default());
    }
    let records: Vec<_> = match subjects {
        Some(subjects) => subjects
            .into_iter()
            .map(|subject| QuotaRecord::load_record(view, subject))
            .collect::<Result<_, _>>()?,
        None => {
            QUOTAS.scan_rows(view, &(), None, usize::MAX)?.into_iter().map(|(_, record)| record).collect()
        }
    };
    let build_status = |QuotaRecord { subject, limit_bytes, limit_file_count, usage }| {
        let path =
            if let QuotaSubject::Tree(directory) = subject { get_path(view, directory)? } else { None };
        Ok(QuotaStatus {
            subject,
            path: path.map(Name),
            used_bytes: usage.bytes,
            limit_bytes: limit_bytes.map(NonZeroU64::get),
            file_count: usage.file_count,
            limit_file_count: limit_file_count.map(NonZeroU64::get),
        })
    };
    Ok(QuotaReport {
        quotas: records.into_iter().map(build_status).collect::<Result<_>>()?,
        is_counting: is_counting(view)?,
    })
}
