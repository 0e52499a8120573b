//! Gives the rights of an open file only to a client that proves the open.

use stripefs_protocol::metadata::*;
use stripefs_protocol::{AccessMode, OpenPermit};

use super::Leader;
use crate::failure::{Result, require_condition};

impl Leader {
    pub async fn renew_layout(&self, RenewLayout { request, permit }: RenewLayout) -> Result<LayoutGrant> {
        if self.capability_key.verify_permit(permit, request.file, request.mode) {
            return self.get_layout(request).await;
        }
        // A metadata restore replaces the key.
        let is_current = self.capability_key.verify_permit(permit, request.file, AccessMode::Read);
        require_condition(is_current || permit.is_none(), FileError::StaleHandle)?;
        require_condition(request.mode == AccessMode::Read, FileError::AccessDenied)?;
        let grant = self.get_layout(request).await?;
        Ok(LayoutGrant { capability: self.capability_key.restrict_to_attributes(&grant.capability), ..grant })
    }

    /// Makes a truncate need its user's write permission, unless `permit` proves a handle for writing.
    pub fn verify_write_handle(&self, request: &mut MetadataRequest, permit: Option<OpenPermit>) {
        if let MetadataRequest::Namespace(NamespaceRequest::SetAttributes(request))
        | MetadataRequest::Lease(LeaseRequest::ChangeLeasedFiles(ChangeLeasedFiles {
            change: NamespaceChange::SetAttributes(request),
            ..
        })) = request
            && request.changes.size.is_some()
        {
            request.has_write_handle &=
                self.capability_key.verify_permit(permit, request.file, AccessMode::ReadWrite);
        }
    }
}
