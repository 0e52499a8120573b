//! Decodes a request, and applies the rules that need no state: roles, limits and root squash.

use stripefs_protocol::Frame;
use stripefs_protocol::metadata::*;
use stripefs_rpc::Role;

use crate::limits::{MAX_GROUP_COUNT, MAX_REQUEST_SIZE, check_limit, check_request_limits};

const NOBODY: u32 = 65_534;

fn is_permitted(role: Role, request: &MetadataRequest) -> bool {
    match request {
        MetadataRequest::Session(
            SessionRequest::CheckLeader(_)
            | SessionRequest::WaitForLeadership(_)
            | SessionRequest::ListMetadataAddresses(_),
        )
        | MetadataRequest::Relay(RelayRequest::Forward { .. }) => true,
        MetadataRequest::Layout(LayoutRequest::GetLayout(_)) => role == Role::Administrator,
        MetadataRequest::Namespace(_)
        | MetadataRequest::Session(_)
        | MetadataRequest::Layout(_)
        | MetadataRequest::Deadline(_)
        | MetadataRequest::Lease(_) => {
            matches!(role, Role::Client | Role::Administrator)
        }
        MetadataRequest::Server(_) | MetadataRequest::Relay(RelayRequest::Deliver { .. }) => {
            role == Role::Server
        }
        MetadataRequest::Administration(
            AdministrationRequest::ListRevokedNames(_) | AdministrationRequest::ListAppliedRevocations(_),
        ) => true,
        MetadataRequest::Administration(_) => role == Role::Administrator,
        MetadataRequest::Version(request) => match request {
            VersionRequest::GetReplicaVersion(_)
            | VersionRequest::GetClusterVersion(_)
            | VersionRequest::GetTrashRetention(_)
            | VersionRequest::GetReplicaFreeBytes(_) => true,
            VersionRequest::ReportServerVersion(_) => role == Role::Server,
            VersionRequest::ReportClientVersion(_) | VersionRequest::ReportClock(_) => {
                matches!(role, Role::Client | Role::Administrator)
            }
            VersionRequest::GetUpgradeStatus(_) | VersionRequest::FinalizeUpgrade(_) => {
                role == Role::Administrator
            }
        },
    }
}

/// Has no wildcard arm, so that a new request with a user cannot escape root squash.
fn get_user(request: &mut MetadataRequest) -> Option<&mut User> {
    use NamespaceRequest as Namespace;
    match request {
        MetadataRequest::Namespace(request) => match request {
            Namespace::Lookup(Lookup { user, .. })
            | Namespace::SetAttributes(SetAttributes { user, .. })
            | Namespace::CheckAccess(CheckAccess { user, .. })
            | Namespace::Create(Create { user, .. })
            | Namespace::Open(Open { user, .. })
            | Namespace::Link(Link { user, .. })
            | Namespace::Unlink(Unlink { user, .. })
            | Namespace::Rename(Rename { user, .. })
            | Namespace::RemoveDirectory(RemoveDirectory(Unlink { user, .. }, _))
            | Namespace::ReplaceDirectory(ReplaceDirectory(Rename { user, .. }, _))
            | Namespace::FindFiles(FindFiles { user, .. })
            | Namespace::FindFilesExtended(FindFilesExtended(FindFiles { user, .. }, _))
            | Namespace::GetPrivileges(GetPrivileges { user, .. })
            | Namespace::DescribePrivileges(DescribePrivileges { user, .. })
            | Namespace::CompareEntries(CompareEntries { user, .. })
            | Namespace::ListAncestors(ListAncestors { user, .. })
            | Namespace::GetQuotas(GetQuotas { user, .. })
            | Namespace::ListTrash(ListTrash { user, .. })
            | Namespace::ListRemovals(ListRemovals(ListTrash { user, .. }))
            | Namespace::DiscardListedTrash(DiscardListedTrash(DiscardTrash { user, .. }, _))
            | Namespace::RemoveEntry(RemoveEntry(Unlink { user, .. }, ..))
            | Namespace::Undelete(Undelete { user, .. })
            | Namespace::DiscardTrash(DiscardTrash { user, .. })
            | Namespace::ReadDirectory(ReadDirectory { user, .. })
            | Namespace::GetExtendedAttribute(GetExtendedAttribute { user, .. })
            | Namespace::ListExtendedAttributes(ListExtendedAttributes { user, .. })
            | Namespace::SetExtendedAttribute(SetExtendedAttribute { user, .. }) => Some(user),
            Namespace::GetAttributes(_)
            | Namespace::ReadLink(_)
            | Namespace::GetCapacity(_)
            | Namespace::GetFileCapacity(_) => None,
        },
        MetadataRequest::Lease(LeaseRequest::LeaseFiles(LeaseFiles { query, .. })) => match query {
            LeaseQuery::Lookup(Lookup { user, .. })
            | LeaseQuery::Directory(ReadDirectory { user, .. })
            | LeaseQuery::Listing(ReadDirectory { user, .. }) => Some(user),
            LeaseQuery::Attributes(_) | LeaseQuery::Data(_) => None,
        },
        MetadataRequest::Lease(LeaseRequest::ChangeLeasedFiles(ChangeLeasedFiles { change, .. })) => {
            match change {
                NamespaceChange::Create(Create { user, .. })
                | NamespaceChange::Rename(Rename { user, .. })
                | NamespaceChange::RemoveDirectory(Unlink { user, .. }, _)
                | NamespaceChange::RemoveEntry(Unlink { user, .. }, ..)
                | NamespaceChange::ReplaceDirectory(Rename { user, .. }, _)
                | NamespaceChange::SetAttributes(SetAttributes { user, .. })
                | NamespaceChange::Unlink(Unlink { user, .. }) => Some(user),
            }
        }
        MetadataRequest::Layout(LayoutRequest::SetStriping(SetStriping { user, .. })) => Some(user),
        MetadataRequest::Layout(
            LayoutRequest::GetLayout(_)
            | LayoutRequest::RenewLayout(_)
            | LayoutRequest::GetStriping(_)
            | LayoutRequest::RestoreFile(_)
            | LayoutRequest::FindFreedWrite(_)
            | LayoutRequest::ListFreedErasures(_)
            | LayoutRequest::ResetTimes(_)
            | LayoutRequest::CompleteAppend(_)
            | LayoutRequest::ListCoordinators(_)
            | LayoutRequest::GetArchiveState(_),
        )
        | MetadataRequest::Lease(LeaseRequest::RenewLeases(_) | LeaseRequest::RequestSeal(_))
        | MetadataRequest::Session(_)
        | MetadataRequest::Server(_)
        | MetadataRequest::Relay(_)
        | MetadataRequest::Deadline(_)
        | MetadataRequest::Version(_)
        | MetadataRequest::Administration(_) => None,
    }
}

pub(super) fn decode_request(frame: Frame) -> Result<MetadataRequest, MetadataError> {
    check_limit("request size", frame.get_size(), MAX_REQUEST_SIZE)?;
    let request = frame.decode().map_err(|error| MetadataError::InvalidRequest(error.to_string()))?;
    check_request_limits(&request)?;
    Ok(request)
}

/// Returns the request that `attempt` carries.
pub(super) fn decode_attempt(attempt: &EncodedAttempt) -> Result<MetadataRequest, MetadataError> {
    match decode_request(attempt.get_frame())? {
        MetadataRequest::Deadline(_) | MetadataRequest::Relay(_) => {
            Err(MetadataError::InvalidRequest("an attempt cannot carry an attempt or a relay".into()))
        }
        request => Ok(request),
    }
}

pub(super) fn admit_request(
    role: Role,
    frame: Frame,
    squashes_root: bool,
) -> Result<MetadataRequest, MetadataError> {
    let mut request = apply_rules(role, decode_request(frame)?, squashes_root)?;
    if let MetadataRequest::Deadline(DeadlineRequest::EncodedAttempt(attempt)) = &mut request {
        attempt.request = Frame::encode(&apply_rules(role, decode_attempt(attempt)?, squashes_root)?).header;
    }
    Ok(request)
}

fn apply_rules(
    role: Role,
    mut request: MetadataRequest,
    squashes_root: bool,
) -> Result<MetadataRequest, MetadataError> {
    if !is_permitted(role, &request) {
        return Err(MetadataError::RoleDenied);
    }
    if let Some(User { uid, gid, supplementary_groups }) = get_user(&mut request) {
        check_limit("supplementary group count", supplementary_groups.len(), MAX_GROUP_COUNT)?;
        if squashes_root && role == Role::Client {
            let ids = [uid, gid].into_iter().chain(supplementary_groups);
            ids.filter(|id| **id == 0).for_each(|id| *id = NOBODY);
        }
    }
    Ok(request)
}
