//! Read leases, under which a client caches a file's attributes, its directory entries and its data.

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, SessionId};

use super::{Attributes, GetAttributes, Lookup, MetadataError, MetadataRequest, Name, ReadDirectory};
use crate::define_requests;

define_requests! {
    LeaseRequest within MetadataRequest::Lease, MetadataError {
        RenewLeases => LeaseRenewal,
        LeaseFiles => LeasedFiles,
    }
}

/// Names one set of leases in one leader's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseHolder {
    pub leader_term: u64,
    pub number: u64,
}

/// Extends all of a holder's leases, and waits briefly for recalls.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLeases {
    pub session: SessionId,
    pub holder: Option<LeaseHolder>,
    /// The [`LeaseRenewal::recall_count`] that the client has applied.
    pub recall_count: u64,
}

/// The client applies this before it extends its leases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseRenewal {
    /// If it differs from the request's, the client has no leases.
    pub holder: LeaseHolder,
    /// Every recall that the client has not acknowledged.
    pub recalled_files: Vec<FileId>,
    /// The number of recalls since the holder was created.
    pub recall_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseQuery {
    Attributes(GetAttributes),
    /// A missing name gives no files instead of an error.
    Lookup(Lookup),
    Directory(ReadDirectory),
}

/// Answers `query`, and leases those of its files that nobody is changing.
///
/// The leases of `holder` must be unexpired when the call begins. That proves that no later leader has
/// changed anything, so the leader can answer without a quorum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseFiles {
    pub holder: LeaseHolder,
    pub query: LeaseQuery,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeasedFile {
    /// Empty for [`LeaseQuery::Attributes`].
    pub name: Name,
    pub attributes: Attributes,
    pub has_extended_attributes: bool,
    pub is_leased: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeasedFiles {
    pub is_directory_leased: bool,
    pub files: Vec<LeasedFile>,
}

impl LeaseQuery {
    /// Returns the directory whose entries the query reads.
    pub fn get_directory(&self) -> Option<FileId> {
        match self {
            Self::Attributes(_) => None,
            Self::Lookup(request) => Some(request.parent),
            Self::Directory(request) => Some(request.directory),
        }
    }
}
