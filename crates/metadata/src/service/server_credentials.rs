//! Knows the credential of each storage server, whose own name can differ, and guards it against a revocation.

use stripefs_consensus::View;
use stripefs_layout::ServerId;
use stripefs_protocol::metadata::{MetadataError, ServerState, SetRevocation};

use super::Leader;
use crate::failure::Result;
use crate::list_revoked_names;
use crate::state::Change;
use crate::state::tables::SERVER_CREDENTIALS;

impl Leader {
    pub async fn record_server_credential(&self, server: ServerId, credential_name: &str) -> Result<()> {
        let recorded =
            self.read_applied_rows(move |view| Ok(SERVER_CREDENTIALS.get_row(view, &server)?)).await?;
        if recorded.as_deref() == Some(credential_name) {
            return Ok(());
        }
        self.commit_change(Change::RecordServerCredential(server, credential_name.into())).await
    }

    pub async fn set_revocation(&self, request: SetRevocation) -> Result<()> {
        let (controller, names) = (self.controller.clone(), request.names.clone());
        // Returns the error to report after the revocation.
        let check_servers = move |view: &dyn View| {
            let (revoked_names, mut error) = (list_revoked_names(view)?, None);
            for server in controller.list_servers()? {
                let (name, is_removed) = (server.name, server.state == ServerState::Removed);
                let credential =
                    SERVER_CREDENTIALS.get_row(view, &server.id)?.unwrap_or_else(|| name.clone());
                if names.contains(&credential) && !is_removed {
                    let reason = format!(
                        "{credential:?} is a storage server's credential; run `server remove {name}` first"
                    );
                    return Err(MetadataError::InvalidRequest(reason).into());
                } else if names.contains(&name)
                    && !names.contains(&credential)
                    && !revoked_names.contains(&credential)
                {
                    error = Some(MetadataError::InvalidRequest(format!(
                        "the name {name:?} is revoked, but that storage server keeps its access; revoke its credential {credential:?}"
                    )));
                }
            }
            Ok(error)
        };
        let error = if request.is_revoked { self.read_applied_state(check_servers).await? } else { None };
        self.controller.set_revocation(request).await?;
        error.map_or(Ok(()), |error| Err(error.into()))
    }
}
