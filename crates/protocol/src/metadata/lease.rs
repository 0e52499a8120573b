//! Read leases, under which a client caches a file's attributes, its directory entries and its data.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, SessionId};

use super::{
    Attributes, Create, Created, DirectoryPage, GetAttributes, Lookup, MetadataError, MetadataRequest, Name,
    ReadDirectory, Rename, RequestId, SetAttributes, Unlink,
};
use crate::define_requests;

define_requests! {
    LeaseRequest within MetadataRequest::Lease, MetadataError {
        RenewLeases => LeaseRenewal,
        LeaseFiles => LeasedFiles,
        ChangeLeasedFiles => ChangedFiles,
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
pub enum NamespaceChange {
    Create(Create),
    Unlink(Unlink),
    Rename(Rename),
    SetAttributes(SetAttributes),
    /// See [`super::RemoveDirectory`].
    RemoveDirectory(Unlink, FileId),
    ReplaceDirectory(Rename, FileId),
    /// See [`super::RemoveEntry`].
    RemoveEntry(Unlink, Option<FileId>, super::Remover),
}

/// Makes `change` without waiting for the sender's own leases, which it has suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeLeasedFiles {
    pub holder: LeaseHolder,
    /// The recalls that the client had applied when it suspended the leases. Later leases are not suspended.
    pub recall_count: u64,
    /// Their leases are suspended until the reply. Those that it omits are recalled, and all if the change fails.
    pub kept_files: Vec<FileId>,
    /// Their leases are suspended until the recall that this request causes.
    pub removed_files: Vec<FileId>,
    pub change: NamespaceChange,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChangedFiles {
    /// The response to [`Create`].
    pub created: Option<Created>,
    /// The response to [`SetAttributes`].
    pub attributes: Option<Attributes>,
    /// The created file, if it is leased. The grants for writing of the holder's session do not recall that lease.
    pub new_file: Option<LeasedFile>,
    pub kept_files: Vec<LeasedFile>,
    /// The file that each of [`NamespaceChange::list_names`] has now.
    pub entries: Vec<Option<FileId>>,
}

/// Asks that `file` be sealed as soon as it has no writer, so that a reader can cache it. It is only a hint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestSeal {
    pub file: FileId,
    /// The caller's session, if it has the file open for writing but has only read it.
    pub idle_writer: Option<SessionId>,
}

impl NamespaceChange {
    pub fn get_id(&self) -> RequestId {
        match self {
            Self::Create(Create { id, .. })
            | Self::Unlink(Unlink { id, .. })
            | Self::Rename(Rename { id, .. })
            | Self::RemoveDirectory(Unlink { id, .. }, _)
            | Self::RemoveEntry(Unlink { id, .. }, ..)
            | Self::ReplaceDirectory(Rename { id, .. }, _)
            | Self::SetAttributes(SetAttributes { id, .. }) => *id,
        }
    }

    /// Returns the directory and the name of each entry that it changes, a rename's old one first.
    pub fn list_names(&self) -> Vec<(FileId, Name)> {
        match self {
            Self::Create(Create { parent, name, .. })
            | Self::Unlink(Unlink { parent, name, .. })
            | Self::RemoveEntry(Unlink { parent, name, .. }, ..)
            | Self::RemoveDirectory(Unlink { parent, name, .. }, _) => {
                vec![(*parent, name.clone())]
            }
            Self::Rename(Rename { old_parent, old_name, new_parent, new_name, .. })
            | Self::ReplaceDirectory(Rename { old_parent, old_name, new_parent, new_name, .. }, _) => {
                vec![(*old_parent, old_name.clone()), (*new_parent, new_name.clone())]
            }
            Self::SetAttributes(_) => Vec::new(),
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
