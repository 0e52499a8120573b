//! Read leases, under which a client caches a file's attributes, its directory entries and its data.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, SessionId};

use super::{
    Attributes, Create, Created, DirectoryPage, GetAttributes, Lookup, MetadataError, MetadataRequest, Name,
    ReadDirectory, RequestId, Unlink,
};
use crate::define_requests;

define_requests! {
    LeaseRequest within MetadataRequest::Lease, MetadataError {
        RenewLeases => LeaseRenewal,
        LeaseFiles => LeasedFiles,
        ChangeDirectory => ChangedDirectory,
        RequestSeal => (),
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
    /// Extends nothing, but keeps the leases renewable. It waits for recalls only until they expire.
    pub is_idle: bool,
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
    /// Gives the files of one page.
    Directory(ReadDirectory),
    /// Gives the page itself, and no files.
    Listing(ReadDirectory),
    /// Like `Attributes`, for a client that is reading the file. It is leased even just after a change.
    Data(FileId),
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
    /// The value of [`super::ACCESS_ACL_ATTRIBUTE`].
    pub access_acl: Option<Bytes>,
    /// Of a directory.
    pub entry_count: Option<u64>,
    pub is_leased: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeasedFiles {
    pub is_directory_leased: bool,
    pub files: Vec<LeasedFile>,
    pub page: Option<DirectoryPage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryChange {
    Create(Create),
    Unlink(Unlink),
}

/// Makes `change` without waiting for the sender's own leases, which it has suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeDirectory {
    pub holder: LeaseHolder,
    /// The recalls that the client had applied when it suspended the leases. Later leases are not suspended.
    pub recall_count: u64,
    /// The lease on the directory is suspended until the reply. If the change fails, it is recalled.
    pub keeps_directory: bool,
    /// The file that the name probably has. Its lease is suspended until the recall that this request causes.
    pub removed_file: Option<FileId>,
    pub change: DirectoryChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedDirectory {
    pub created: Option<Created>,
    /// The directory after the change, if the client keeps its lease.
    pub directory: Option<LeasedFile>,
}

/// Asks that `file` be sealed as soon as it has no writer, so that a reader can cache it. It is only a hint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestSeal {
    pub file: FileId,
    /// The caller's session, if it has the file open for writing but has only read it.
    pub idle_writer: Option<SessionId>,
}

impl DirectoryChange {
    /// Returns the request's ID, its directory and its name.
    pub fn get_subject(&self) -> (RequestId, FileId, &Name) {
        match self {
            Self::Create(Create { id, parent, name, .. }) | Self::Unlink(Unlink { id, parent, name, .. }) => {
                (*id, *parent, name)
            }
        }
    }
}

impl LeaseQuery {
    /// Returns the directory whose entries the query reads.
    pub fn get_directory(&self) -> Option<FileId> {
        match self {
            Self::Attributes(_) | Self::Data(_) => None,
            Self::Lookup(request) => Some(request.parent),
            Self::Directory(request) | Self::Listing(request) => Some(request.directory),
        }
    }
}
