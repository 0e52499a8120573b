//! The names whose credentials every node refuses.

use std::collections::BTreeSet;

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_protocol::metadata::{MetadataError, SetRevocation};

use crate::UpdateError;
use crate::record::tables::REVOKED_NAMES;

/// Each storage server fetches the whole set every few seconds.
const MAX_REVOKED_NAME_COUNT: usize = 4096;
const MAX_NAME_LENGTH: usize = 255;

pub fn list_revoked_names(view: &dyn View) -> Result<BTreeSet<String>, StoreError> {
    Ok(REVOKED_NAMES.get_row(view, &())?.unwrap_or_default())
}

pub fn set_revocation(transaction: &mut dyn Transaction, request: SetRevocation) -> Result<(), UpdateError> {
    let mut names = list_revoked_names(transaction)?;
    if request.is_revoked {
        names.extend(request.names);
    } else {
        request.names.iter().for_each(|name| _ = names.remove(name));
    }
    if names.len() > MAX_REVOKED_NAME_COUNT || names.iter().any(|name| name.len() > MAX_NAME_LENGTH) {
        let reason =
            format!("at most {MAX_REVOKED_NAME_COUNT} names of up to {MAX_NAME_LENGTH} bytes can be revoked");
        return Err(MetadataError::InvalidRequest(reason).into());
    }
    REVOKED_NAMES.put_row(transaction, &(), &names);
    Ok(())
}
