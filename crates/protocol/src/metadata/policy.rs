//! Rules by which the cluster purges, archives, releases and migrates files by itself.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, Timestamp};

use super::{Name, RequestId, SearchCursor};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyAction {
    /// Removes files into the trash.
    Purge,
    Archive,
    /// Once the rule's pool, or else the cluster, is `high_percent` full, releases the archived files that have been
    /// unused the longest, until it is `low_percent` full.
    Release {
        high_percent: u8,
        low_percent: u8,
    },
    Migrate {
        destination_pool: String,
    },
}

/// Selects the sealed regular files of a tree that meet every condition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyRule {
    pub directory: FileId,
    pub action: PolicyAction,
    /// Since the last change, and except for [`PolicyAction::Archive`] since the last read.
    pub age_seconds: u32,
    /// From the end of one run to the start of the next.
    pub interval_seconds: u32,
    pub uid: Option<u32>,
    pub size: Option<RangeInclusive<u64>>,
    /// See [`super::matches_pattern`].
    pub name_pattern: Option<Name>,
    /// The file has a replica or a shard in this pool.
    pub pool: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddPolicy {
    pub id: RequestId,
    pub name: String,
    pub rule: PolicyRule,
}

/// A run stops with its next batch. The migrations that it has queued remain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemovePolicy {
    pub id: RequestId,
    pub name: String,
}

/// Returns the [`PolicyRun::request_number`] of the run that it causes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunPolicy {
    pub id: RequestId,
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPolicies;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PolicyRun {
    /// Of the last [`RunPolicy`] before its start.
    pub request_number: u64,
    pub end_time: Timestamp,
    /// The files that it has removed, or queued a migration of, since the last leader change.
    pub file_count: u64,
    pub bytes: u64,
    pub error: Option<String>,
}

impl PolicyRun {
    /// The `error` of the run with which a metadata restore suspends a rule. A state of version 5 has no other field for
    /// that. Stored rows have this text, so it must not change.
    pub const SUSPENSION_ERROR: &str = "suspended by a metadata restore until `stripefs policy run`";

    pub fn is_suspension(&self) -> bool {
        self.error.as_deref() == Some(Self::SUSPENSION_ERROR)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyStatus {
    pub name: String,
    pub rule: PolicyRule,
    /// `None` if the directory is deleted.
    pub path: Option<Bytes>,
    pub last_run: Option<PolicyRun>,
}

/// Returns one page of the files that a run would consider now, and changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreviewPolicy {
    pub name: String,
    /// `None` starts at the rule's directory.
    pub cursor: Option<SearchCursor>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyCandidate {
    pub parent: FileId,
    pub name: Name,
    pub file: FileId,
    /// As `du` counts them.
    pub bytes: u64,
    /// What a release frees, with every copy counted. It is 0 for other actions.
    pub freed_bytes: u64,
    pub last_use_seconds: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PolicyPage {
    pub candidates: Vec<PolicyCandidate>,
    /// The `freed_bytes` of the files whose release is queued already.
    pub queued_bytes: u64,
    /// Each continues the scan.
    pub cursors: Vec<SearchCursor>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyPreview {
    pub page: PolicyPage,
    /// Of each candidate.
    pub paths: Vec<Bytes>,
    /// What a release must free to reach its low watermark. It is `None` for other actions.
    pub required_bytes: Option<u64>,
}

/// Keeps the least recently used candidates that free `required_bytes` between them.
pub struct ReleaseSelection {
    required_bytes: u64,
    freed_bytes: u64,
    candidates: std::collections::BTreeMap<(i64, FileId), PolicyCandidate>,
}

impl ReleaseSelection {
    /// Bounds the leader's memory.
    pub const MAX_FILE_COUNT: usize = 1 << 20;

    pub fn new(required_bytes: u64) -> Self {
        Self { required_bytes, freed_bytes: 0, candidates: Default::default() }
    }

    pub fn add_page(&mut self, page: PolicyPage) {
        self.required_bytes = self.required_bytes.saturating_sub(page.queued_bytes);
        for candidate in page.candidates {
            let freed_bytes = candidate.freed_bytes;
            // A file with several links is listed for each.
            if self.candidates.insert((candidate.last_use_seconds, candidate.file), candidate).is_none() {
                self.freed_bytes = self.freed_bytes.saturating_add(freed_bytes);
            }
        }
        while let Some((_, last)) = self.candidates.last_key_value()
            && let remaining_bytes = self.freed_bytes.saturating_sub(last.freed_bytes)
            && (remaining_bytes >= self.required_bytes || self.candidates.len() > Self::MAX_FILE_COUNT)
        {
            self.freed_bytes = remaining_bytes;
            self.candidates.pop_last();
        }
    }

    /// Returns the least recently used first.
    pub fn into_candidates(self) -> Vec<PolicyCandidate> {
        self.candidates.into_values().collect()
    }
}
